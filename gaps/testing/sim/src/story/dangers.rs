//! Three failures that only bite at scale: a power cut in a storm of flushes, in compaction, and in
//! a rebuild and the journal replay after it.
//!
//! Invariant: a seed that never reaches its dangerous state fails.

use super::PATIENCE;
use super::snapshots::Deed;
use crate::Failure;
use crate::dice::millis;
use crate::guest::Workload;
use crate::nemesis::{Danger, Fault, Tripwire};
use crate::world::{MachineId, Role, World};

const CUTS_PER_SEED: usize = 3;
/// Far more than it takes to reach any of the states.
const MOST_EVENTS: u64 = 500_000;
const NEVER_REACHED: &str = "the dangerous state was never reached";

impl World<'_> {
    pub(super) fn cut_under_load(&mut self, danger: Danger) -> Result<(), Failure> {
        for _ in 0..CUTS_PER_SEED {
            // A hypervisor that stays up resends what the drives lost, and so hides a false flush.
            let victims = match danger == Danger::FlushStorm || self.dice.chance(0.7) {
                true => (0..self.machines.len()).collect(),
                false => self.machines_of(Role::Server),
            };
            let chance = self.dice.pick(&[1.0, 0.3, 0.1, 0.03]);
            self.nemesis.tripwire = Some(Tripwire { danger, victims, chance, then: None });
            let end = self.events + MOST_EVENTS;
            self.nemesis.guests_rest = false;
            self.rush_for(MOST_EVENTS);
            self.run_until(PATIENCE * 10, |it| it.nemesis.tripwire.is_none() || it.events >= end)?;
            // Flushes that return too soon never pile up. A cut all the same shows the worse news.
            let missed = self.nemesis.tripwire.take().inspect(|wire| self.trip(wire));
            self.nemesis.guests_rest = true;
            self.await_answers()?;
            if missed.is_some() {
                return Err(self.explain(NEVER_REACHED, String::new()));
            }
        }
        self.calm()
    }

    /// A drive is wiped, and the operator never stops while it is rebuilt. A rebuild that outruns
    /// the dice is followed by another.
    pub(super) fn cut_during_recovery(&mut self) -> Result<(), Failure> {
        let server = self.dice.pick(&self.machines_of(Role::Server));
        let victims: Vec<MachineId> = match self.dice.below(4) {
            0 => (0..self.machines.len()).collect(),
            1 => self.machines_of(Role::Server),
            _ => self.rack_of(server),
        };
        let mut chance = self.dice.pick(&[0.3, 0.1, 0.03, 0.01]);
        for attempt in 0..10 {
            self.rush(1000)?;
            (0..3).try_for_each(|_| self.perform(Deed::Snapshot))?;
            let (victims, then) = (victims.clone(), Some(Danger::Replay));
            self.nemesis.tripwire = Some(match attempt == 0 && self.scenario.seed % 256 >= 240 {
                true => {
                    Tripwire { danger: Danger::RebuildAndIndexWrite, victims, chance: 1.0, then }
                }
                false => Tripwire { danger: Danger::Rebuild, victims, chance, then },
            });
            self.choose_a_drive_to_lose();
            self.harm_drive(Fault::WipeDrive, self.nemesis.victim, millis(1));
            self.race_the_rebuild()?;
            let missed = self.nemesis.tripwire.take();
            self.settle_archive()?;
            if missed.is_none() {
                return self.give_everything_back();
            }
            chance = (chance * 5.0).min(1.0);
        }
        Err(self.explain(NEVER_REACHED, String::new()))
    }

    /// With few groups for each volume, most drives hold nothing to rebuild.
    fn choose_a_drive_to_lose(&mut self) {
        let slots = 0..self.slots.len();
        let mut objects: Vec<_> =
            slots.clone().map(|slot| self.activity_of(slot).objects).collect();
        let holders: Vec<_> = slots.filter(|&slot| objects[slot] > 0).collect();
        self.nemesis.victim = match holders.is_empty() {
            true => self.dice.below(objects.len()),
            false => self.dice.pick(&holders),
        };
        objects[self.nemesis.victim] = 0;
        self.nemesis.objects_after_the_wipe = objects;
    }

    fn race_the_rebuild(&mut self) -> Result<(), Failure> {
        let end = self.now + self.scenario.timers.shard.silence * 20 + millis(1000);
        let mut after_the_cuts = 0;
        for _ in 0..200 {
            if self.live_disks().len() < 2 {
                let workload = Workload::draw(&mut self.dice);
                self.create_volume(workload)?;
            }
            let deeds = [(Deed::Snapshot, 3), (Deed::DeleteSnapshot, 3), (Deed::DeleteVolume, 1)];
            let deed = self.dice.weighted(&deeds);
            self.perform(deed)?;
            after_the_cuts += u32::from(self.nemesis.tripwire.is_none());
            if after_the_cuts > 3 || self.now > end {
                break;
            }
        }
        Ok(())
    }
}
