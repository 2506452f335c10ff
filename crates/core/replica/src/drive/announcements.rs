//! Taking an announcement of the managers', or noting a version of the map for them.
//! docs/design/old-maps.md says what both are for.
//!
//! Invariant: a drive notes an announcement only behind all the routes that came with it, and tells the
//! managers so only once a power cut cannot take that back.

use std::collections::VecDeque;

use holdfast_map::KnownVersions;
use holdfast_store::Ticket;

use super::copies::Copies;
use crate::context::{Local, Shared};

#[derive(Default)]
pub struct Announcements {
    /// What the drive will be able to vouch for as each ticket becomes durable.
    unconfirmed: VecDeque<(Ticket, KnownVersions)>,
}

impl Announcements {
    /// A drive that has no room to note it stays silent, and is told again.
    pub fn take(&mut self, copies: &mut Copies, revision: u64) {
        let is_under_way = self.unconfirmed.back().is_some_and(|it| it.1.announcement >= revision);
        if !is_under_way
            && copies.save_routes().is_ok()
            && let Ok(ticket) = copies.local.note_announcement(revision)
        {
            self.unconfirmed.push_back((ticket, copies.local.map_versions));
        }
    }

    /// Likewise for the version of the map that the drive has just obeyed.
    pub fn note_version(&mut self, local: &mut Local) {
        let is_under_way = self.unconfirmed.back().is_some_and(|it| it.1 == local.map_versions);
        if !is_under_way && let Ok(ticket) = local.ticket_for_map_versions() {
            local.store.await_unhurried();
            self.unconfirmed.push_back((ticket, local.map_versions));
        }
    }

    pub fn is_under_way(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn advance(&mut self, shared: &mut Shared, local: &Local) {
        let durable = || self.unconfirmed.pop_front_if(|it| is_durable(local, it.0));
        let newest = std::iter::from_fn(durable).last();
        shared.post.announced.extend(newest.map(|(_, known)| (local.id, known)));
    }
}

fn is_durable(local: &Local, ticket: Ticket) -> bool {
    local.store.durable().covers(ticket)
}
