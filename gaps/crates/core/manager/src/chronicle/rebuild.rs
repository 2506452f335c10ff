//! How far the copies that are catching up have got.
//!
//! Invariant: what is done comes from the drives' own counters, and what is left from comparing
//! each such copy's size with its primary's. So a manager that starts midway still knows the rest.

use std::collections::BTreeMap;

use holdfast_block::{BLOCK_BYTES, DriveId, Time};
use holdfast_map::GroupRecord;

use crate::api::Rebuild;
use crate::fleet::View;

/// The rate is a mean over about this many observations.
const SMOOTHING: f64 = 8.0;

#[derive(Default)]
pub struct Progress {
    observed_at: Time,
    caught_up_blocks: BTreeMap<DriveId, u64>,
    rebuild: Option<Rebuild>,
    observations: u32,
}

impl Progress {
    pub fn rebuild(&self) -> Option<Rebuild> {
        self.rebuild
    }

    pub fn observe(&mut self, view: View) {
        let seconds = (view.now - self.observed_at).as_secs_f64();
        self.observed_at = view.now;
        let copied = bytes(self.blocks_copied(view));
        let lacking = view.map.irregular_groups().flat_map(|group| blocks_lacking(view, group));
        let (copies_left, blocks_left) = lacking
            .fold((0, 0u64), |(copies, blocks), lacks| (copies + 1, blocks.saturating_add(lacks)));
        if copies_left == 0 {
            (self.rebuild, self.observations) = (None, 0);
            return;
        }
        let before = self.rebuild.unwrap_or_default();
        self.observations += u32::from(before.bytes_done > 0 || copied > 0);
        let weight = 1.0 / f64::from(self.observations).clamp(1.0, SMOOTHING);
        let rate =
            before.bytes_per_second as f64 * (1.0 - weight) + copied as f64 / seconds * weight;
        let (bytes_left, bytes_per_second) = (bytes(blocks_left), rate as u64);
        self.rebuild = Some(Rebuild {
            copies_left,
            bytes_done: before.bytes_done.saturating_add(copied),
            bytes_left,
            bytes_per_second,
            seconds_left: (bytes_per_second > 0).then(|| bytes_left.div_ceil(bytes_per_second)),
        });
    }

    /// Since the last observation.
    fn blocks_copied(&mut self, view: View) -> u64 {
        let bays = view.reports().flat_map(|(_, report)| &report.drives);
        let counters = bays.filter_map(|bay| Some((bay.drive?, bay.counters.caught_up_blocks)));
        let before = std::mem::replace(&mut self.caught_up_blocks, counters.collect());
        let gains = self.caught_up_blocks.iter().map(|(drive, &blocks)| {
            // A counter that has fallen belongs to a server that has restarted.
            before.get(drive).map_or(0, |&then| blocks.checked_sub(then).unwrap_or(blocks))
        });
        gains.fold(0, u64::saturating_add)
    }
}

/// For each member that is up and does not count yet.
fn blocks_lacking(view: View, group: &GroupRecord) -> impl Iterator<Item = u64> {
    let size = move |drive| {
        let copies = view.bay(drive).map_or(&[][..], |bay| &bay.copies);
        copies.iter().find(|copy| copy.group == group.id).map_or(0, |copy| copy.blocks)
    };
    let joining = group.members.iter().filter(|member| member.counted_since.is_none());
    let drives = joining.map(|member| member.drive);
    drives
        .filter(move |drive| view.is_up(*drive) && !group.excused.contains(drive))
        .map(move |drive| size(group.primary).saturating_sub(size(drive)))
}

fn bytes(blocks: u64) -> u64 {
    blocks.saturating_mul(BLOCK_BYTES as u64)
}
