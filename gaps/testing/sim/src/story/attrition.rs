//! Two or three drives are destroyed or lose blocks, one after another, in a storm of long outages.
//!
//! Invariant: but for one old image, the harm is of kinds that are always noticed. So no answer may be
//! wrong, and nothing may be lost that was still on some drive after the last of it.

use holdfast_drive::Drive;
use holdfast_drive::sim::Image;
use holdfast_map::GroupRecord;

use super::snapshots::Deed;
use crate::Failure;
use crate::dice::millis;
use crate::opened::Opened;
use crate::remains::Remains;
use crate::trace::trace;
use crate::world::World;

const MOST_ROTTED: usize = 12;

impl World<'_> {
    pub(super) fn wear_down(&mut self) -> Result<(), Failure> {
        self.write_everything();
        self.await_balance()?;
        self.work()?;
        self.nemesis.guests_rest = false;
        self.perhaps_change_snapshots()?;
        let (mut victims, mut remains) = (Vec::new(), Remains::of(self));
        let harms = self.dice.pick(&[2, 2, 2, 3]);
        let old_image_at = self.dice.chance(0.3).then(|| self.dice.below(harms));
        self.nemesis.may_have_an_old_image = old_image_at.is_some();
        for harm in 0..harms {
            if old_image_at == Some(harm) {
                self.await_a_bad_moment()?;
                (0..self.slots.len()).for_each(|slot| self.take_snapshot(slot));
            }
            if victims.is_empty() || self.dice.chance(0.7) {
                self.await_a_bad_moment()?;
            }
            let Some(slot) = self.pick_victim(&victims) else { break };
            victims.push(slot);
            remains = match old_image_at == Some(harm) {
                true => self.take_back(slot),
                false => self.wear_out(slot),
            };
        }
        self.wait_out_storm()?;
        self.nemesis.remains = Some(remains);
        self.settle_archive()
    }

    fn perhaps_change_snapshots(&mut self) -> Result<(), Failure> {
        if self.scenario.meddling {
            self.perform(Deed::Snapshot)?;
            self.rush(300)?;
            self.perform(Deed::Snapshot)?;
            self.rush(300)?;
            self.perform(Deed::DeleteSnapshot)?;
        }
        Ok(())
    }

    /// Mostly, some time after the group has changed its members.
    fn await_a_bad_moment(&mut self) -> Result<(), Failure> {
        if self.nemesis.faults_left == 0 {
            self.start_storm();
        }
        if self.scenario.seed.is_multiple_of(3) {
            // So that copies are on the move, or excused.
            self.reshape()?;
        }
        let config = self.watched_group().config + self.dice.within(0..=4);
        self.run_until(millis(15_000), |world| world.watched_group().config >= config)?;
        let events = self.dice.scale(1, 3000);
        self.run_events(events)
    }

    /// Managers may all be down.
    pub(super) fn watched_group(&self) -> &GroupRecord {
        self.auditor.record(self.disks[0].info.groups[0])
    }

    /// A drive of the first group, and mostly one that its writes wait for.
    fn pick_victim(&mut self, earlier: &[usize]) -> Option<usize> {
        let record = self.watched_group().clone();
        let drives: Vec<_> = match self.dice.below(4) {
            0 => record.drives().collect(),
            1 => record.awaited().collect(),
            _ => record.counted().collect(),
        };
        let is_fit = |slot: &usize| {
            !earlier.contains(slot)
                && self.drive_kept_in(*slot).is_some_and(|it| drives.contains(&it))
        };
        let slots: Vec<_> = (0..self.slots.len()).filter(is_fit).collect();
        (!slots.is_empty()).then(|| self.dice.pick(&slots))
    }

    /// The protocol allows for one old image. The operator knows of it, and trusts no survivor.
    fn take_back(&mut self, slot: usize) -> Remains {
        let drive = self.drive_kept_in(slot).expect("it was picked for that");
        trace!(self, "nemesis", "RESTORES {drive} in slot{slot}");
        self.tally.add("fault", "old-image-restored", 1);
        self.list_as_harmed(slot, drive);
        self.nemesis.operator_knows_of_old_image = true;
        let image = self.slots[slot].snapshot.take().expect("one was taken of every drive");
        let span = self.dice.span(millis(1), millis(5000));
        self.swap_image(slot, image, span);
        Remains::of(self)
    }

    fn wear_out(&mut self, slot: usize) -> Remains {
        let drive = self.drive_kept_in(slot).expect("it was picked for that");
        self.list_as_harmed(slot, drive);
        if self.dice.chance(0.7) {
            trace!(self, "nemesis", "DESTROYS {drive} in slot{slot}");
            self.tally.add("fault", "drive-destroyed", 1);
            let (before, span) = (Remains::of(self), self.dice.span(millis(1), millis(14_000)));
            self.swap_image(slot, Image::blank(self.slots[slot].drive.blocks()), span);
            Remains::of(self).after_loss_of(drive, &before)
        } else {
            trace!(self, "nemesis", "ROTS {drive} in slot{slot}");
            self.rot_data(slot);
            Remains::of(self)
        }
    }

    /// Only blocks whose loss the drive will notice, even after a power cut.
    fn rot_data(&mut self, slot: usize) {
        let (group, drive) = (self.watched_group().id, &mut self.slots[slot].drive);
        let written = drive.image().written();
        let drawn = (0..MOST_ROTTED).map(|_| self.dice.pick(&written));
        let live: Vec<_> =
            drawn.filter(|&it| Opened::would_surely_miss(drive, it, group)).collect();
        self.tally.add("fault", "data-rotted", live.len() as u64);
        live.into_iter().for_each(|block| drive.rot(block));
    }
}
