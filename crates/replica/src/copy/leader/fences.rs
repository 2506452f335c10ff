//! Each volume's fence, as the primary has numbered it.
//!
//! Invariant: what this says of a volume includes every operation numbered so far, even those that
//! the primary's own store has not yet seen.

use std::collections::BTreeMap;

use holdfast_block::VolumeId;
use holdfast_wire::peer::{Fence, Operation};

use super::sequencer::{Origin, Sequencer};
use crate::context::Context;
use crate::copy::notes;

/// Kept for the notes that peering needs.
const SPARE_NOTES: u64 = 32;

/// Those numbered in this epoch.
#[derive(Default)]
pub struct Fences(BTreeMap<VolumeId, Fence>);

impl Fences {
    pub fn get(&self, cx: &Context, volume: VolumeId) -> Fence {
        self.of_this_epoch(volume).or_else(|| notes::fence(cx, volume)).unwrap_or_default()
    }

    pub fn of_this_epoch(&self, volume: VolumeId) -> Option<Fence> {
        self.0.get(&volume).copied()
    }

    pub fn is_durable(&self, sequencer: &Sequencer, volume: VolumeId) -> bool {
        self.of_this_epoch(volume).is_none_or(|fence| fence.version.sequence <= sequencer.durable)
    }

    /// Numbers a change to the fence, unless there is no room for one now.
    pub fn change(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        volume: VolumeId,
        change: impl FnOnce(&mut Fence),
    ) {
        let old = self.get(cx, volume);
        // A copy that cannot store a new fence would end the epoch, and harm every other volume.
        let fits = old != Fence::default() || cx.local.store.notes_free() > SPARE_NOTES;
        if fits && sequencer.make_room(cx, 0) {
            let mut fence = Fence { version: sequencer.epoch.at(sequencer.last + 1), ..old };
            change(&mut fence);
            sequencer.append(cx, Operation::Fence { volume, fence }, Origin::Group);
            self.0.insert(volume, fence);
        }
    }
}
