//! Names the blocks in which a scrub has found two copies to hold different writes.
//!
//! Invariant: one drive's word is enough, since only one side of a comparison sees the difference.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::BLOCK_BYTES;

use super::some;
use crate::api::{LostBlock, Status};
use crate::fleet::View;

pub fn examine(view: View, status: &mut Status) {
    let bays = view.reports().flat_map(|(_, report)| &report.drives);
    let mut by_volume = BTreeMap::<_, BTreeSet<_>>::new();
    for (volume, block) in bays.flat_map(|bay| &bay.disagreements) {
        if let Some(volume) = view.map.volume_with_body(*volume) {
            let offset = block.saturating_mul(BLOCK_BYTES as u64);
            by_volume.entry(&volume.spec.name).or_default().insert(offset);
        }
    }
    for (volume, offsets) in by_volume {
        let offsets: Vec<_> = offsets.into_iter().collect();
        let places = some("offset", &offsets);
        status.critical(
            format!("The copies of volume {volume} hold different writes in the 4K at {places}."),
            "A read there may give older data. This should be impossible, so report it, with the \
             servers' logs, which name the drives. Have the volume's owner check that data. Writing \
             it again makes the copies the same.",
        );
        let disputed = |offset_bytes| LostBlock { volume: volume.clone(), offset_bytes };
        status.disputed_blocks.extend(offsets.into_iter().map(disputed));
    }
}
