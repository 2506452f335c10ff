//! Power cuts that wait for a dangerous state, whatever the operator is doing meanwhile.
//!
//! Invariant: the state is measured and the power cut within one event, so what is tallied is what
//! the cut really met.

use holdfast_replica::Activity;
use holdfast_store::Store;

use crate::dice::{micros, millis};
use crate::trace::trace;
use crate::world::{MachineId, World};

const FLUSHES_IN_FLIGHT: usize = 4000;
const PERCENT_REWRITING: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Danger {
    /// A flush has just returned, and thousands more are in flight.
    FlushStorm,
    /// Compaction has moved a good share of all objects, and the checkpoint is not durable.
    Compaction,
    /// The victim's lost drive is being rebuilt, and the operator is in the middle of a deed.
    Rebuild,
    /// The same, while one of the victims writes its index. That lasts for microseconds.
    RebuildAndIndexWrite,
    /// One of the victims is replaying its journal.
    Replay,
}

pub struct Tripwire {
    pub danger: Danger,
    pub victims: Vec<MachineId>,
    /// At each event in the dangerous state.
    pub chance: f64,
    /// What it then waits for, with the same victims.
    pub then: Option<Danger>,
}

impl Danger {
    pub fn name(self) -> &'static str {
        match self {
            Self::FlushStorm => "after-a-flush-with-4000-in-flight",
            Self::Compaction => "with-5%-of-objects-being-rewritten",
            Self::Rebuild | Self::RebuildAndIndexWrite => "during-a-rebuild",
            Self::Replay => "during-journal-replay",
        }
    }
}

impl World<'_> {
    pub(super) fn check_tripwire(&mut self) {
        let flush_returned = std::mem::take(&mut self.nemesis.flush_returned);
        let Some(mut wire) = self.nemesis.tripwire.take() else { return };
        let all = 0..self.slots.len();
        let of_victims = |slot: &usize| wire.victims.contains(&self.machine_of_slot(*slot));
        let is_dangerous = match wire.danger {
            Danger::FlushStorm => {
                flush_returned
                    && self.guests().map(|it| it.flushes_in_flight()).sum::<usize>()
                        >= FLUSHES_IN_FLIGHT
            }
            Danger::Compaction => {
                let sum =
                    |sums: (u64, u64), it: Activity| (sums.0 + it.rewriting, sums.1 + it.objects);
                let (rewriting, objects) = self.activities(all).fold((0, 0), sum);
                rewriting > 0 && rewriting * 100 >= objects * PERCENT_REWRITING
            }
            Danger::Rebuild => self.is_rebuilding_amid_a_deed(),
            Danger::RebuildAndIndexWrite => {
                let mut stores = all.filter(of_victims).filter_map(|it| self.store_in(it));
                stores.any(|it| it.activity().writing_index) && self.is_rebuilding_amid_a_deed()
            }
            Danger::Replay => self.activities(all.filter(of_victims)).any(|it| it.replaying),
        };
        if is_dangerous && self.dice.chance(wire.chance) {
            self.tally.add("cut", wire.danger.name(), 1);
            self.trip(&wire);
            let Some(next) = wire.then.take() else { return };
            wire.danger = next;
        }
        self.nemesis.tripwire = Some(wire);
    }

    fn is_rebuilding_amid_a_deed(&self) -> bool {
        self.nemesis.deed.is_some() && (0..self.slots.len()).any(|slot| self.is_rebuilding(slot))
    }

    fn store_in(&self, slot: usize) -> Option<&Store> {
        self.bay_of(slot).and_then(|(shard, bay)| shard.store(bay))
    }

    /// The lost drive's copies go to its successor, or to another server if that is slow to start.
    /// Its neighbours restarted with it, and merely catch up.
    fn is_rebuilding(&self, slot: usize) -> bool {
        let (victim, activity) = (self.nemesis.victim, self.activity_of(slot));
        (slot == victim || self.machine_of_slot(slot) != self.machine_of_slot(victim))
            && activity.rebuilding > 0
            && activity.objects > self.nemesis.objects_after_the_wipe[slot]
    }

    pub fn activity_of(&self, slot: usize) -> Activity {
        self.bay_of(slot).map(|(shard, bay)| shard.activity(bay)).unwrap_or_default()
    }

    fn activities(&self, slots: impl Iterator<Item = usize>) -> impl Iterator<Item = Activity> {
        slots.map(|slot| self.activity_of(slot))
    }

    fn tally_work_on_indexes(&mut self, victims: &[MachineId]) {
        for slot in 0..self.slots.len() {
            let store =
                self.store_in(slot).filter(|_| victims.contains(&self.machine_of_slot(slot)));
            let Some(now) = store.map(Store::activity) else { continue };
            self.tally.add("cut-raced", "checkpoint", now.checkpoint.into());
            self.tally.add("cut-raced", "index-write", now.writing_index.into());
            self.tally.add("cut-raced", "index-read", now.reading_index.into());
        }
    }

    pub fn trip(&mut self, wire: &Tripwire) {
        trace!(self, "nemesis", "CUT {}", wire.danger.name());
        if let Some(deed) = self.nemesis.deed {
            self.tally.add("cut-raced", deed, 1);
        }
        self.tally_work_on_indexes(&wire.victims);
        if (0..self.slots.len()).all(|slot| wire.victims.contains(&self.machine_of_slot(slot))) {
            self.cut_cluster(&wire.victims);
        } else {
            let longest = self.dice.pick(&[millis(3), self.scenario.timers.shard.silence * 4]);
            let span = self.dice.span(micros(100), longest);
            wire.victims.iter().for_each(|&id| self.cut_for(id, span));
        }
        // New writes would paper over those that were lost.
        self.nemesis.guests_rush = false;
        self.read_back(true);
    }
}
