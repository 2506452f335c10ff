//! Whether bulk work on a shard is in anyone's way, and how many share what is left for it.
//!
//! Invariant: this only advises gateways. No request is refused or reordered because of it.

use holdfast_block::{Time, VolumeId};
use holdfast_map::LaneId;

use crate::{Census, Crowd};

#[derive(Default)]
pub struct Rivals {
    light: Crowd,
    heavy: Census,
}

impl Rivals {
    pub fn note_request(&mut self, now: Time, lane: LaneId, volume: VolumeId, is_heavy: bool) {
        if is_heavy {
            // Many lanes may read one snapshot.
            self.heavy.note(now, [volume.0, lane.gateway.0 ^ u64::from(lane.index) << 16]);
        } else {
            self.light.note_light(now, volume);
        }
    }

    pub fn of(&self, now: Time, volume: VolumeId) -> u8 {
        if self.light.surrounds(now, volume) { self.heavy.count(now).max(1) } else { 0 }
    }
}
