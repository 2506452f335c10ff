//! Whether a block that the copies have lost was still on some drive when the harm was over.
//!
//! Invariant: a block may be lost only if no drive that still exists held it. Nothing excuses that,
//! whatever was harmed, since a copy that is erased or overwritten afterwards is our own doing.

use std::collections::BTreeSet;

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
    records: Vec<GroupRecord>,
}

/// One write's block.
type Write = (GroupId, ObjectKey, u16, Version);

impl Remains {
    pub fn of(world: &World) -> Self {
        let remains = |slot: &Slot| (slot.drive.image().clone(), slot.drive.unreadable().collect());
        let drives = world.slots.iter().map(remains).collect();
        Self { drives, harmed: world.nemesis.harmed.clone(), records: world.groups() }
    }

    /// An old image can bring back a copy that was rightly erased before there was any loss.
    fn is_revived(&self, drive: DriveId, group: GroupId) -> bool {
        let relies = |it: &GroupRecord| it.member(drive).is_some() || it.is_witness(drive);
        self.harmed.contains(&drive) && !self.records.iter().any(|it| it.id == group && relies(it))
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

impl World<'_> {
    /// Those of the last calm.
    pub(super) fn check_that_no_drive_had_lost_blocks(
        &mut self,
        remains: &Remains,
    ) -> Result<(), Failure> {
        let lost = self.excuses.lost_blocks();
        if lost == 0 {
            return Ok(());
        }
        let marked = Remains::of(self).writes(|content| *content == Content::Lost);
        let marked: BTreeSet<_> = marked.into_iter().map(|(_, write)| write).collect();
        let intact =
            remains.writes(|content| matches!(content, Content::Zero | Content::Data { .. }));
        let exists = |drive| (0..self.slots.len()).any(|slot| self.drive_in(slot) == Some(drive));
        let was_needless = |&(drive, write @ (group, object, ..)): &(DriveId, Write)| {
            marked.contains(&write)
                && exists(drive)
                && !remains.is_revived(drive, group)
                && !self.excuses.given_up.contains(&(group, object.volume))
        };
        match intact.into_iter().find(was_needless) {
            Some((drive, write)) => {
                Err(self
                    .explain("a block was lost that a drive held", format!("{drive}: {write:?}")))
            }
            None => {
                self.tally.add("judged", "lost-blocks-sought-on-every-drive", lost as u64);
                Ok(())
            }
        }
    }
}
