//! More damage than three copies can survive.
//!
//! Invariant: before and after an operator accepts a loss, guests get right answers, errors or
//! nothing. The damage is of kinds that can be noticed: nothing survives every copy lying in the same way.

use holdfast_drive::sim::Image;

use super::snapshots::Deed;
use crate::dice::millis;
use crate::remains::Remains;
use crate::trace::trace;
use crate::world::{Role, World};
use crate::{Failure, Profile};

impl World<'_> {
    pub(super) fn disaster(&mut self) -> Result<(), Failure> {
        self.work_with_snapshots(10)?;
        self.rush(1500)?;
        self.quiesce()?;
        // A restart after the snapshots is what lets the start counts expose them.
        (0..self.slots.len()).for_each(|slot| self.take_snapshot(slot));
        let restarted = self.dice.chance(0.7);
        if restarted {
            self.machines_of(Role::Server).into_iter().for_each(|id| self.cut_for(id, millis(1)));
            self.await_health()?;
        }
        self.nemesis.guests_rest = false;
        self.work_with_snapshots(5)?;
        self.rush(1500)?;
        self.quiesce()?;
        // An idle store seals its journal, after which damage cannot pass for a torn tail.
        self.run_for(millis(2000))?;

        trace!(self, "nemesis", "DISASTER");
        let (share, mostly) = (self.dice.pick(&[0.7, 1.0]), self.dice.below(3));
        let drives: Vec<_> = (0..self.slots.len()).map(|slot| self.drive_in(slot)).collect();
        for (slot, drive) in drives.into_iter().enumerate() {
            let Some(drive) = drive.filter(|_| self.dice.chance(share)) else { continue };
            self.list_as_harmed(slot, drive);
            let span = self.dice.span(millis(1), millis(2000));
            let kind = if self.dice.chance(0.7) { mostly } else { self.dice.below(3) };
            match (kind, self.slots[slot].snapshot.take()) {
                (0, _) => {
                    self.swap_image(slot, Image::blank(self.scenario.topology.drive_blocks), span)
                }
                (1, Some(image)) if restarted => self.swap_image(slot, image, span),
                _ => self.rot_blocks(slot),
            }
        }
        self.nemesis.remains = Some(Remains::of(self));
        if self.dice.chance(0.5) {
            self.machines_of(Role::Gateway).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        }
        self.read_back(true);
        self.nemesis.guests_rest = false;
        self.wait_out_storm()?;
        self.run_for(millis(3000))?;
        self.calm()?;
        if self.scenario.profile == Profile::Loss {
            // The calm ended by making bad sectors readable, so some lost blocks can be repaired.
            self.scrub()?;
        }
        self.work_with_snapshots(16)?;
        self.check_that_losses_are_named()
    }

    /// Does up to this many things to snapshots and clones, and then reads them all.
    fn work_with_snapshots(&mut self, most_deeds: u64) -> Result<(), Failure> {
        if self.scenario.profile != Profile::Loss {
            return Ok(());
        }
        let deeds = [
            (Deed::Snapshot, 5),
            (Deed::Clone, 5),
            (Deed::DeleteSnapshot, 3),
            (Deed::Flatten, 2),
            (Deed::Rollback, 1),
            (Deed::Grow, 1),
        ];
        for _ in 0..self.dice.within(most_deeds / 2..=most_deeds) {
            let deed = self.dice.weighted(&deeds);
            self.perform(deed)?;
            self.run_for(self.scenario.timers.shard.silence / 4)?;
        }
        self.settle_archive()
    }

    /// If a volume's blocks read as errors, status must name it for an accepted loss, or else name
    /// blocks that have no good copy.
    fn check_that_losses_are_named(&mut self) -> Result<(), Failure> {
        self.disks.iter_mut().for_each(|disk| disk.met_damage = false);
        self.quiesce()?;
        for disk in self.live_disks() {
            if !self.disks[disk].met_damage {
                continue;
            }
            let name = self.disks[disk].info.name.clone();
            let how = self.insist("status does not name a lost block", |world| {
                let status = world.status()?;
                let is_named = status.damaged.volumes.contains(&name);
                let lost_blocks = (!status.lost_blocks.is_empty()).then_some("saw-lost-blocks");
                Ok(is_named.then_some("saw-damaged-volume").or(lost_blocks))
            })?;
            self.tally.add("operator", how, 1);
        }
        Ok(())
    }
}
