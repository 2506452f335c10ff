//! More damage than three copies can survive.
//!
//! Invariant: until an operator accepts a loss, guests get right answers, errors or nothing. The
//! damage is of kinds that can be noticed: nothing survives every copy lying in the same way.

use holdfast_drive::sim::Image;

use crate::Failure;
use crate::dice::millis;
use crate::trace::trace;
use crate::world::{Role, World};

impl World<'_> {
    pub(super) fn disaster(&mut self) -> Result<(), Failure> {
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
        if self.dice.chance(0.5) {
            self.machines_of(Role::Gateway).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        }
        self.read_back(true);
        self.nemesis.guests_rest = false;
        self.wait_out_storm()?;
        self.run_for(millis(3000))?;
        self.judge()?;
        self.calm()?;
        self.check_that_losses_are_named()
    }

    /// If blocks read as errors, status must name lost blocks.
    fn check_that_losses_are_named(&mut self) -> Result<(), Failure> {
        let errors = |world: &Self| world.tally.count("guest-error", "damaged");
        let before = errors(self);
        self.quiesce()?;
        if errors(self) != before {
            self.insist("status does not name a lost block", |world| {
                Ok((!world.status()?.lost_blocks.is_empty()).then_some(()))
            })?;
            self.tally.add("operator", "saw-lost-blocks", 1);
        }
        Ok(())
    }
}
