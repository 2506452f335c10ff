//! Whether the copies of each group are the same, on the drives themselves.
//!
//! Invariant: it asks no running shard. It opens a private image of each drive, as a start would.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};

use crate::Failure;
use crate::dice::millis;
use crate::excuses::LostBlocks;
use crate::opened::{Contents, Held, Opened};
use crate::world::World;

pub(super) struct Compared {
    pub lost: LostBlocks,
    /// Whether a surplus copy waits for its bad sectors to be read. It must go once they can be.
    pub keeps_a_copy: bool,
}

impl World<'_> {
    /// Guests are at rest. Only erasing a surplus copy, or a repair, may still be under way.
    pub(super) fn await_identical_copies(&mut self) -> Result<Compared, Failure> {
        for _ in 0..5 {
            self.await_balance()?;
            if let Ok(compared @ Compared { keeps_a_copy: false, .. }) = self.compare_copies() {
                return Ok(compared);
            }
            self.run_for(millis(1000))?;
        }
        let compared = self.compare_copies()?;
        if compared.keeps_a_copy {
            self.tally.add("judged", "copy-kept-for-bad-sectors", 1);
            let status = self.status()?;
            if !status.problems.iter().any(|it| it.what.contains("whose reads fail")) {
                return Err(self.failure("status gives no reason", format!("{status:?}")));
            }
        }
        Ok(compared)
    }

    /// No bad sector is left, so nothing allows a surplus copy any longer.
    pub(super) fn await_end_of_kept_copies(&mut self) -> Result<(), Failure> {
        self.insist("a read that failed is not tried again", |world| {
            let mut copies = world.drive_reports().into_iter().flat_map(|(_, it)| it.copies);
            Ok(copies.all(|it| it.failed_readers.is_empty()).then_some(()))
        })?;
        self.await_identical_copies().map(drop)
    }

    /// Whether only a bad sector keeps the drive from giving a block that the group has lost.
    fn hides_a_lost_block(&self, group: GroupId, drive: DriveId, lost: &LostBlocks) -> bool {
        let has = |opened: Result<Opened, String>| {
            let contents = opened.and_then(|mut it| it.contents(group)).unwrap_or_default();
            let sound = contents.into_iter().filter(|(_, held)| *held != Held::Lost);
            BTreeSet::from_iter(sound.map(|(place, _)| place))
        };
        let slots = (0..self.slots.len()).filter(|&slot| self.drive_in(slot) == Some(drive));
        slots.map(|slot| &self.slots[slot].drive).any(|it| {
            let cured = has(Opened::of(it.image().clone(), Vec::new()));
            (cured.difference(&has(Opened::new(it))))
                .any(|(object, index)| lost.contains(&(object.volume, object.volume_block(*index))))
        })
    }

    fn compare_copies(&mut self) -> Result<Compared, Failure> {
        let mut copies = BTreeMap::<(GroupId, DriveId), Contents>::new();
        for (number, slot) in self.slots.iter().enumerate() {
            if self.shelved.contains(&self.machine_of_slot(number)) {
                continue;
            }
            let read = Opened::new(&slot.drive).and_then(|mut opened| {
                for group in opened.store.groups() {
                    copies.insert((group, opened.store.identity().drive), opened.contents(group)?);
                }
                Ok(())
            });
            if let Err(error) = read {
                return Err(
                    self.failure("a drive cannot be opened", format!("slot{number}: {error}"))
                );
            }
        }
        let (records, mut compared, mut lost) = (self.groups(), 0, LostBlocks::new());
        for record in &records {
            let (group, primary) = (record.id, record.primary);
            let truth = copies.remove(&(group, primary)).unwrap_or_default();
            for drive in record.counted().filter(|&drive| drive != primary) {
                let other = copies.remove(&(group, drive)).unwrap_or_default();
                let mut places = truth.keys().chain(other.keys());
                if let Some(place) = places.find(|place| truth.get(place) != other.get(place)) {
                    let (ours, theirs) = (truth.get(place), other.get(place));
                    let details = format!(
                        "{group} {place:?}: {primary} has {ours:?}, {drive} has {theirs:?}"
                    );
                    return Err(self.explain("copies differ", details));
                }
                compared += other.len() as u64;
            }
            for (place, held) in &truth {
                let deleted = |disk: &crate::guest::Disk| {
                    disk.deleted && disk.info.id == self.mover.owner_of(place.0.volume)
                };
                if self.disks.iter().any(deleted) && !self.is_read_by_a_clone(place.0) {
                    return Err(
                        self.failure("a deleted volume remains", format!("{group} {place:?}"))
                    );
                }
                let block = (place.0.volume, place.0.volume_block(place.1));
                if *held == Held::Lost
                    && lost.insert(block)
                    && !self.excuses_lost_block(group, block)
                {
                    return Err(self
                        .failure("a block was lost without cause", format!("{group} {place:?}")));
                }
            }
        }
        // A drive also keeps metadata of its own, under numbers that no group has.
        let mut keeps_a_copy = false;
        for &(group, drive) in copies.keys() {
            let Some(record) = records.iter().find(|record| record.id == group) else { continue };
            if !record.may_hold_blocks(drive) || !self.hides_a_lost_block(group, drive, &lost) {
                let details = format!("{drive} still holds {group}");
                return Err(self.explain("a surplus copy is never erased", details));
            }
            keeps_a_copy = true;
        }
        self.tally.add("judged", "blocks-compared", compared);
        Ok(Compared { lost, keeps_a_copy })
    }
}
