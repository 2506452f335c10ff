//! Tells when most machines are late together. That is overload, and no fault of whichever is latest.
//!
//! Invariant: it takes the word of most servers that lead writes, in two racks, each about most of its followers. So
//! neither one slow server nor one slow rack passes for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::lateness::{Stage, THRESHOLDS};

use super::evidence::Host;

/// A follower is late if one write in so many has spent 32 ms in the stage that is watched. Not far beyond that, the thresholds could no
/// longer show that a suspect doubles the tail.
const ONE_IN: u64 = 4;
const LATE: usize = THRESHOLDS.len() - 2;
/// Gateways that hold work back keep the queues short. While most say that they do, 8 ms is late.
const LATE_BEHIND_GATEWAYS: usize = 2;
/// Queues empty one after another, and the last would stand out.
pub const DRAINS_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Congestion {
    /// For each primary's server in this round: of how many followers in other racks it has told, and how many were late by each measure.
    round: BTreeMap<Host, (u32, [u32; 2])>,
    last_seen: Option<Time>,
}

impl Congestion {
    pub fn hear(&mut self, primary: Host, follower: Host, operations: u32, stage: &Stage) {
        if operations > 0 && follower.rack != primary.rack {
            let (all, late) = self.round.entry(primary).or_default();
            *all += 1;
            for (late, level) in late.iter_mut().zip([LATE, LATE_BEHIND_GATEWAYS]) {
                *late += u32::from(u64::from(stage.took[level]) * ONE_IN >= operations.into());
            }
        }
    }

    pub fn end_round(&mut self, now: Time, gateways_hold_back: bool) {
        let round = std::mem::take(&mut self.round);
        let waiting = round
            .iter()
            .filter(|(_, (all, late))| late[usize::from(gateways_hold_back)] * 2 > *all);
        let racks = BTreeSet::from_iter(waiting.clone().map(|(host, _)| host.rack));
        if waiting.count() * 2 > round.len() && racks.len() > 1 {
            self.last_seen = Some(now);
        }
        self.last_seen.take_if(|at| now - *at > DRAINS_WITHIN);
    }

    pub fn is_on(&self) -> bool {
        self.last_seen.is_some()
    }
}
