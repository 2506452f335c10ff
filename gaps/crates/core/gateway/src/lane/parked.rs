//! Guests' requests that have yet to start: they wait for a handover to be decided, for the
//! answer to a write that they overlap, or for shared memory.
//!
//! Invariant: none has had any effect, and each volume's keep their order. Each is charged the most
//! that it can cost once it has started, because they may all start together.

use std::collections::{BTreeMap, VecDeque};

use holdfast_block::VolumeId;

use crate::stream::Waiting;

/// Each volume's, and what they cost together.
#[derive(Default)]
pub struct Parked(BTreeMap<VolumeId, (VecDeque<Waiting>, usize)>);

impl Parked {
    pub fn push(&mut self, volume: VolumeId, waiting: Waiting) {
        let (queue, used_bytes) = self.0.entry(volume).or_default();
        *used_bytes += waiting.cost_bytes();
        queue.push_back(waiting);
    }

    pub fn take(&mut self, volume: VolumeId) -> VecDeque<Waiting> {
        self.0.remove(&volume).unwrap_or_default().0
    }

    pub fn of(&self, volume: VolumeId) -> impl Iterator<Item = &Waiting> {
        self.0.get(&volume).into_iter().flat_map(|(queue, _)| queue)
    }

    pub fn used_bytes(&self, volume: VolumeId) -> usize {
        self.0.get(&volume).map_or(0, |&(_, used_bytes)| used_bytes)
    }
}
