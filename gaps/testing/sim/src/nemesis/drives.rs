//! What can go wrong with a drive.
//!
//! Invariant: a drive is on the list of the harmed before its contents are touched.

use std::time::Duration;

use holdfast_block::{DriveId, ObjectKey};
use holdfast_drive::Drive;
use holdfast_drive::sim::{Faults, Image};
use holdfast_replica::{Bay, Shard};
use holdfast_store::Store;

use super::{Fault, Undo};
use crate::Failure;
use crate::dice::millis;
use crate::opened::Opened;
use crate::trace::trace;
use crate::world::{Core, World};

impl World<'_> {
    /// Loses nothing, so any number of drives may suffer it.
    pub(super) fn hinder_drive(&mut self, fault: Fault, span: Duration) {
        let slot = self.dice.below(self.slots.len());
        let faults = match fault {
            Fault::HangDrive => Faults::hung(),
            _ => Faults::slow(self.dice.span(millis(1), self.scenario.timers.shard.silence * 3)),
        };
        self.afflict(slot, faults, span);
    }

    pub fn afflict(&mut self, slot: usize, faults: Faults, span: Duration) {
        trace!(self, "nemesis", "slot{slot} {faults:?}");
        self.slots[slot].drive.set_faults(faults);
        self.undo_after(span, Undo::Drive(slot));
    }

    /// Known only while its store is open.
    pub fn drive_in(&self, slot: usize) -> Option<DriveId> {
        let (shard, bay) = self.bay_of(slot)?;
        Some(shard.store(bay)?.identity().drive)
    }

    /// Even if its server is off.
    pub fn drive_kept_in(&self, slot: usize) -> Option<DriveId> {
        let opened = || Opened::new(&self.slots[slot].drive).ok();
        self.drive_in(slot).or_else(|| Some(opened()?.store.identity().drive))
    }

    pub fn bay_of(&self, slot: usize) -> Option<(&Shard, Bay)> {
        let process = &self.processes[self.slots[slot].pid];
        let Some(Core::Shard(shard)) = &process.core else { return None };
        Some((shard, Bay(slot - process.slots.start)))
    }

    /// Those that are open.
    pub fn stores(&self) -> impl Iterator<Item = &Store> {
        let bays = (0..self.slots.len()).filter_map(|slot| self.bay_of(slot));
        bays.filter_map(|(shard, bay)| shard.store(bay))
    }

    /// The objects on each drive that is serving, by group and then ascending. A running store
    /// cannot be asked, since its index is not all in memory.
    pub fn objects_on_drives(&self) -> Result<Vec<Vec<ObjectKey>>, Failure> {
        let is_serving =
            |slot: &usize| self.bay_of(*slot).is_some_and(|(it, bay)| it.store(bay).is_some());
        let objects_on = |slot: usize| {
            let mut opened = Opened::new(&self.slots[slot].drive)?;
            let groups = opened.store.groups().into_iter().map(|group| opened.objects(group));
            Ok(groups.collect::<Result<Vec<_>, String>>()?.concat())
        };
        let all = (0..self.slots.len()).filter(is_serving).map(objects_on);
        all.collect::<Result<_, _>>()
            .map_err(|error| self.failure("a drive cannot be opened", error))
    }

    pub fn list_as_harmed(&mut self, slot: usize, drive: DriveId) {
        self.nemesis.harmed.insert(drive);
        self.excuses.note_harmed(slot, drive);
        for process in &self.processes {
            if let Some(Core::Manager(manager)) = &process.core {
                self.nemesis.watch(manager.groups(), &mut self.excuses);
            }
        }
    }

    pub fn harm_drive(&mut self, fault: Fault, slot: usize, span: Duration) {
        let Some(drive) = self.drive_in(slot) else { return };
        trace!(self, "nemesis", "harms {drive} in slot{slot}");
        self.list_as_harmed(slot, drive);
        self.nemesis.may_have_an_old_image |= fault != Fault::WipeDrive;
        let chance = self.dice.pick(&[0.02, 0.2, 1.0]);
        let none = Faults::default();
        match fault {
            Fault::FailDrive => {
                let faults = self.dice.pick(&[
                    Faults::dead(),
                    Faults { read_error: chance, ..none },
                    Faults { write_error: chance, ..none },
                    Faults { barrier_error: chance, ..none },
                ]);
                self.afflict(slot, faults, span);
            }
            Fault::LyingDrive => {
                let faults = self.dice.pick(&[
                    Faults { ignored_barrier: 1.0, ..none },
                    Faults { ignored_barrier: 1.0, ..none },
                    Faults { lost_write: chance, ..none },
                    Faults { misdirected_write: chance / 2.0, ..none },
                ]);
                self.afflict(slot, faults, span);
            }
            Fault::RotDrive => self.rot(slot, chance, span),
            Fault::WipeDrive => {
                let blank = Image::blank(self.slots[slot].drive.blocks());
                self.swap_image(slot, blank, span);
                // It is another drive now, and one that is not on the list.
                self.slots[slot].drive.set_faults(none);
            }
            _ => match self.slots[slot].snapshot.take() {
                Some(image) => {
                    self.tally.add("fault", "old-image-restored", 1);
                    self.swap_image(slot, image, span);
                }
                None => self.take_snapshot(slot),
            },
        }
    }

    pub fn take_snapshot(&mut self, slot: usize) {
        self.slots[slot].snapshot = Some(self.slots[slot].drive.image().clone());
    }

    fn rot(&mut self, slot: usize, chance: f64, span: Duration) {
        if self.dice.chance(0.3) {
            return self.afflict(slot, Faults { bit_rot: chance / 2.0, ..Faults::default() }, span);
        }
        self.rot_blocks(slot);
    }

    pub fn rot_blocks(&mut self, slot: usize) {
        let drive = &mut self.slots[slot].drive;
        let written = drive.image().written();
        for _ in 0..self.dice.scale(1, 1 + written.len() as u64 / 4).min(written.len() as u64) {
            match (self.dice.pick(&written), self.dice.chance(0.7)) {
                (block, true) => drive.rot(block),
                (block, false) => drive.make_unreadable(block),
            }
        }
    }

    pub fn blocks_written_since(&self, slot: usize, before: &Image) -> Vec<u64> {
        let now = self.slots[slot].drive.image();
        now.written().into_iter().filter(|&at| now.block(at) != before.block(at)).collect()
    }

    /// The server is down meanwhile.
    pub fn swap_image(&mut self, slot: usize, image: Image, span: Duration) {
        self.cut_for(self.machine_of_slot(slot), span);
        self.slots[slot].drive.restore(image);
        self.slots[slot].snapshot = None;
    }
}

impl Fault {
    pub fn harms_a_drive(self) -> bool {
        use Fault::{FailDrive, LyingDrive, RollBackDrive, RotDrive, WipeDrive};
        matches!(self, FailDrive | LyingDrive | RollBackDrive | RotDrive | WipeDrive)
    }
}
