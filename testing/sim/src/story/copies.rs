//! Whether the copies of each group are the same, on the drives themselves.
//!
//! Invariant: it asks no running shard. It opens a private image of each drive, as a start would.

use std::collections::BTreeMap;

use holdfast_block::{DriveId, GroupId};

use crate::Failure;
use crate::dice::millis;
use crate::excuses::LostBlocks;
use crate::opened::{Contents, Held, Opened};
use crate::world::World;

impl World<'_> {
    /// Guests are at rest. Only erasing a surplus copy, or a repair, may still be under way.
    /// Returns the blocks that are lost.
    pub(super) fn await_identical_copies(&mut self) -> Result<LostBlocks, Failure> {
        for _ in 0..5 {
            self.await_balance()?;
            if let Ok(lost) = self.compare_copies() {
                return Ok(lost);
            }
            self.run_for(millis(1000))?;
        }
        self.compare_copies()
    }

    fn compare_copies(&mut self) -> Result<LostBlocks, Failure> {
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
        let exists = |group| records.iter().any(|record| record.id == group);
        if let Some((group, drive)) = copies.keys().find(|(group, _)| exists(*group)) {
            let details = format!("{drive} still holds {group}");
            return Err(self.explain("a surplus copy is never erased", details));
        }
        self.tally.add("judged", "blocks-compared", compared);
        Ok(lost)
    }
}
