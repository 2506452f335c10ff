//! Whether a flood on this shard is in anyone's way.
//!
//! Invariant: this only advises gateways. No write is refused or reordered because of it.

use std::time::Duration;

use holdfast_block::{Time, VolumeId};

/// How long one light write keeps its shard crowded.
const MEMORY: Duration = Duration::from_millis(250);

/// The light volume that wrote last, and when.
#[derive(Default)]
pub struct Crowd(Option<(VolumeId, Time)>);

impl Crowd {
    pub fn note_light_write(&mut self, now: Time, volume: VolumeId) {
        self.0 = Some((volume, now));
    }

    pub fn surrounds(&self, now: Time, volume: VolumeId) -> bool {
        self.0.is_some_and(|(light, at)| light != volume && now - at < MEMORY)
    }
}
