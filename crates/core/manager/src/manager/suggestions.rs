//! Counting a copy again, and handing it the lead back, while the group is well without that.
//!
//! Each such change pauses a group, and a server that is dropped again undoes them all. So they share the fleet's
//! [rate](super::pace), and a server that has been dropped must first stay for a while.
//!
//! Invariant: a group that lacks anything is never put off. How long a server must stay follows what its next drop
//! would cost, so it is hardly anything in a small cluster, and it has a bound.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{GroupRecord, Proposal, ServerId, ShardId};
use holdfast_wire::control::Author;

use super::Manager;
use super::upkeep::lacks_nothing;
use crate::mirror::Mirror;

/// Of a server. With twelve drives that makes 3.8 s.
const STAY_PER_GROUP: Duration = Duration::from_millis(10);
const MOST_DOUBLINGS: u32 = 3;
/// One fault drops a server from all its groups within this.
const ONE_FAULT: Duration = Duration::from_secs(2);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

/// When each server was last dropped from a group, and how many faults it has had lately. Every manager sees the same.
#[derive(Default)]
pub struct Drops(BTreeMap<ServerId, (Time, u32)>);

impl Drops {
    pub fn note(&mut self, now: Time, server: ServerId) {
        let last = self.0.get(&server).filter(|it| now - it.0 < FORGOTTEN_AFTER);
        let faults =
            last.map_or(1, |&(at, faults)| faults.saturating_add((now - at >= ONE_FAULT).into()));
        self.0.insert(server, (now, faults));
    }

    /// A first fault costs it only the lead. Each further one doubles both waits.
    fn has_stayed(&self, now: Time, map: &Mirror, drive: DriveId, is_to_lead: bool) -> bool {
        let Some(server) = map.server_of(drive) else { return true };
        self.0.get(&server).is_none_or(|&(at, faults)| {
            let groups: usize =
                map.placements.drives_of(server).iter().map(|&it| map.load(it)).sum();
            let times = (1 << (faults - 1).min(MOST_DOUBLINGS)) - u32::from(!is_to_lead);
            now - at >= STAY_PER_GROUP * groups as u32 * times
        })
    }
}

impl Manager {
    pub(super) fn handle_suggestion(
        &mut self,
        now: Time,
        from: ShardId,
        author: Author,
        proposal: Proposal,
    ) {
        // Any other is answered as usual.
        let group = self.map.groups.get(&proposal.group).filter(|it| it.config == proposal.config);
        let group = group.filter(|it| lacks_nothing(self.view(now), it));
        let is_trusted = group.map(|it| self.is_trusted_again(now, it, &proposal));
        if is_trusted.is_none_or(|it| it && self.upkeep.pace.takes_a_suggestion(now)) {
            self.proposals.push(from, author, proposal);
        }
    }

    fn is_trusted_again(&self, now: Time, group: &GroupRecord, proposal: &Proposal) -> bool {
        let mut returning = proposal.counted.iter().filter(|&&it| !group.counts(it));
        returning.all(|&it| self.drops.has_stayed(now, &self.map, it, false))
            && (proposal.primary == group.primary
                || self.drops.has_stayed(now, &self.map, proposal.primary, true))
    }
}
