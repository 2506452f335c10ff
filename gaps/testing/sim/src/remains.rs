//! Whether a block that the copies have lost was still on some drive when the harm was over.
//!
//! Invariant: a block may be lost only if no drive that still exists held it, whatever was harmed,
//! since a copy that is erased or overwritten afterwards is our own doing. Only a revived copy is excused.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{Content, DriveId, GroupId, ObjectKey, Version};
use holdfast_drive::sim::Image;
use holdfast_map::GroupRecord;

use crate::Failure;
use crate::opened::Opened;
use crate::world::{Slot, World};

pub struct Remains {
    /// Each drive's image, and its bad sectors.
    drives: Vec<(Image, Vec<u64>)>,
    harmed: BTreeSet<DriveId>,
    /// What an operator had been told was empty, and had asked to remove.
    removed: Vec<String>,
    records: Vec<GroupRecord>,
    /// What the drive that has just been destroyed held, of the groups that counted it.
    last_held: Vec<Write>,
}

/// One write's block.
pub type Write = (GroupId, ObjectKey, u16, Version);

impl Remains {
    pub fn of(world: &World) -> Self {
        let remains = |slot: &Slot| (slot.drive.image().clone(), slot.drive.unreadable().collect());
        let drives = world.slots.iter().map(remains).collect();
        let (harmed, records) = (world.nemesis.harmed.clone(), world.auditor.records());
        let removed = world.nemesis.places_removed.clone();
        Self { drives, harmed, removed, records, last_held: Vec::new() }
    }

    /// A successor's marker names no write. What the destroyed drive held shows which one was lost.
    /// Only its top layer is taken, since a merge can move a marker down onto a block that it hid.
    pub fn after_loss_of(self, drive: DriveId, before: &Self) -> Self {
        let counted = |group| self.records.iter().any(|it| it.id == group && it.counts(drive));
        let held = before.writes(|_| true).into_iter();
        let held = held.filter(|&(holder, (group, ..))| holder == drive && counted(group));
        let by_place =
            held.map(|(_, it @ (_, object, index, _))| ((object.volume, object.index, index), it));
        Self { last_held: BTreeMap::from_iter(by_place).into_values().collect(), ..self }
    }

    /// Those that can still be opened.
    pub fn drives(&self) -> Vec<DriveId> {
        let opened =
            self.drives.iter().flat_map(|(image, bad)| Opened::of(image.clone(), bad.clone()));
        opened.map(|it| it.store.identity().drive).collect()
    }

    /// Whether a higher layer has a block in the same place that is intact on no drive.
    pub fn has_lost_a_block_above(&self, (group, object, index, _): Write) -> bool {
        let intact: BTreeSet<_> = self.writes(is_intact).into_iter().map(|it| it.1).collect();
        self.writes(|content| *content == Content::Lost).into_iter().any(|(_, lost)| {
            let place = ObjectKey { layer: object.layer, ..lost.1 };
            (lost.0, place, lost.2) == (group, object, index)
                && lost.1.layer > object.layer
                && !intact.contains(&lost)
        })
    }

    /// An old image can bring back a copy that was rightly erased before there was any loss. So can a power
    /// cut, and then it is erased again if an operator had already set about removing its drive.
    fn is_revived(&self, drive: DriveId, group: GroupId) -> bool {
        let relies = |it: &GroupRecord| it.member(drive).is_some() || it.is_witness(drive);
        (self.harmed.contains(&drive) || self.removed.contains(&format!("drive {drive}")))
            && !self.records.iter().any(|it| it.id == group && relies(it))
    }

    /// Of the drives that can still be read.
    fn writes(&self, is_wanted: fn(&Content) -> bool) -> Vec<(DriveId, Write)> {
        let mut writes = Vec::new();
        for (image, unreadable) in &self.drives {
            let Ok(mut opened) = Opened::of(image.clone(), unreadable.clone()) else { continue };
            let drive = opened.store.identity().drive;
            for group in opened.store.groups() {
                // A store that has failed answers no more.
                let Ok(blocks) = opened.blocks(group) else { break };
                for ((object, index), block) in blocks {
                    let write = (group, object, index, block.version);
                    writes.extend(is_wanted(&block.content).then_some((drive, write)));
                }
            }
        }
        writes
    }
}

fn is_intact(content: &Content) -> bool {
    matches!(content, Content::Zero | Content::Data { .. })
}

impl World<'_> {
    /// The writes that a counted copy lacks now, each with a drive that held it.
    pub fn needless_losses(&mut self, remains: &Remains) -> Vec<(DriveId, Write)> {
        let now = Remains::of(self);
        let counts = |drive, group| now.records.iter().any(|it| it.id == group && it.counts(drive));
        let of_counted = |writes: Vec<(DriveId, Write)>| -> BTreeSet<Write> {
            writes.into_iter().filter(|&(drive, it)| counts(drive, it.0)).map(|it| it.1).collect()
        };
        let marked = of_counted(now.writes(|content| *content == Content::Lost));
        let places: BTreeSet<_> = marked.iter().map(|it| (it.0, it.1, it.2)).collect();
        let is_lost = |write @ &(group, object, index, _): &Write| {
            marked.contains(write)
                || places.contains(&(group, object, index)) && remains.last_held.contains(write)
        };
        let drives = now.drives();
        let was_needless = |&(drive, write @ (group, object, ..)): &(DriveId, Write)| {
            is_lost(&write)
                && drives.contains(&drive)
                && !self.excuses.given_up.contains(&(group, object.volume))
                && !self.excuses.revived_copy(remains.is_revived(drive, group))
        };
        remains.writes(is_intact).into_iter().filter(was_needless).collect()
    }

    /// Those of the last calm.
    pub fn check_that_no_drive_had_lost_blocks(
        &mut self,
        remains: &Remains,
    ) -> Result<(), Failure> {
        let lost = self.excuses.lost_blocks();
        if lost == 0 {
            return Ok(());
        }
        if let Some((drive, write)) = self.needless_losses(remains).first() {
            let details = format!("{drive}: {write:?}");
            return Err(self.explain("a block was lost that a drive held", details));
        }
        self.tally.add("judged", "lost-blocks-sought-on-every-drive", lost as u64);
        Ok(())
    }
}
