//! Holding back a drive's answer to a rebuild of the map.
//!
//! Invariant: a question that brings an embargo is answered only once that is durable. A drive that
//! forgot it in a power cut would obey another etcd again, and the rebuild would undo what followed.

use holdfast_map::{ManagerId, MapVersion};
use holdfast_store::Ticket;
use holdfast_wire::catalog::Inquiry;

use crate::context::Local;

#[derive(Default)]
pub struct Embargo {
    /// The drive knows of this one or a newer version, once the ticket is durable.
    saved: Option<(MapVersion, Ticket)>,
    /// One is enough, since a manager repeats the questions that go unanswered.
    held: Option<(ManagerId, Inquiry)>,
}

impl Embargo {
    /// Gives the question back if it may be answered now.
    pub fn admit(
        &mut self,
        local: &mut Local,
        manager: ManagerId,
        inquiry: Inquiry,
    ) -> Option<(ManagerId, Inquiry)> {
        let Some(embargo) = inquiry.embargo else { return Some((manager, inquiry)) };
        if self.saved.is_none_or(|(saved, _)| saved < embargo) {
            let known = local.map_versions.hearing(Some(embargo));
            self.saved = Some((embargo, local.save_map_versions(known).ok()?));
        }
        self.held = Some((manager, inquiry));
        self.release(local)
    }

    pub fn release(&mut self, local: &Local) -> Option<(ManagerId, Inquiry)> {
        self.held.take_if(|_| self.saved.is_some_and(|it| local.store.durable().covers(it.1)))
    }
}
