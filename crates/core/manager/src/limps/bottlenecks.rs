//! Tells when a rack is late because the network is full. Of links that are about equally busy, the fullest
//! has nearly all of the queue, so the rest of the fleet need not be late at all.
//!
//! Invariant: it takes every timed server of a rack, and two at least, so one slow server never passes for it.
//! Nor does a rack that is late while the fleet carries much less than it has been seen to.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::RackId;
use holdfast_wire::lateness::Lateness;

use super::evidence::Host;
use super::{ROUND, WINDOW};

/// The other racks' links are busy too if one write in so many between them reaches the first threshold.
const ONE_IN: u64 = 10;

#[derive(Clone, Default)]
pub struct Bottlenecks {
    round: Round,
    /// The most blocks that have gone between racks in a second.
    peak: f64,
    last_seen: BTreeMap<RackId, Time>,
}

/// Of the writes between racks.
#[derive(Clone, Default)]
struct Round {
    blocks: u64,
    /// Those that each follower was the last to save.
    late: BTreeMap<Host, Tally>,
    /// Those that were slow on the way, in all and to or from each rack.
    slow: Tally,
    slow_by_rack: BTreeMap<RackId, Tally>,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    some: u64,
    all: u64,
}

impl Tally {
    fn add(&mut self, some: u32, all: u32) {
        self.some += u64::from(some);
        self.all += u64::from(all);
    }
}

impl Round {
    /// Among equals, nobody is the last with most of its writes.
    fn late_racks(&self) -> impl Iterator<Item = RackId> {
        let mut racks = BTreeMap::<_, Tally>::new();
        for (host, late) in &self.late {
            racks.entry(host.rack).or_default().add((late.some * 2 > late.all).into(), 1);
        }
        racks.into_iter().filter(|(_, it)| it.all > 1 && it.some == it.all).map(|it| it.0)
    }

    fn has_queues_outside(&self, rack: RackId) -> bool {
        let own = self.slow_by_rack[&rack];
        (self.slow.some - own.some) * ONE_IN > self.slow.all - own.all
    }
}

impl Bottlenecks {
    pub fn hear(&mut self, primary: Host, follower: Host, lateness: &Lateness) {
        let &Lateness { operations, blocks, on_the_way, .. } = lateness;
        if operations > 0 && follower.rack != primary.rack {
            let round = &mut self.round;
            round.blocks += u64::from(blocks);
            round.late.entry(follower).or_default().add(on_the_way.late[0], operations);
            round.slow.add(on_the_way.took[0], operations);
            for rack in [primary.rack, follower.rack] {
                round.slow_by_rack.entry(rack).or_default().add(on_the_way.took[0], operations);
            }
        }
    }

    pub fn end_round(&mut self, now: Time, lasted: Duration, gateways_hold_back: bool) {
        let round = std::mem::take(&mut self.round);
        let carried = round.blocks as f64 / lasted.max(ROUND).as_secs_f64();
        self.peak = self.peak.max(carried);
        if carried * 2.0 >= self.peak {
            let full =
                round.late_racks().filter(|&it| gateways_hold_back || round.has_queues_outside(it));
            self.last_seen.extend(full.map(|rack| (rack, now)));
        }
        eprintln!("{}", format!("TRM {}", self.last_seen.values().filter(|&&it| it == now).count()));
        self.last_seen.retain(|_, at| now - *at <= WINDOW);
    }

    /// Whether its link has been full in a round of which evidence is still kept.
    pub fn includes(&self, rack: RackId) -> bool {
        self.last_seen.contains_key(&rack)
    }
}
