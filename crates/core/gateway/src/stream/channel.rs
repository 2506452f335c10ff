//! The means to send reads and writes.
//!
//! Invariant: only an open stream has one. The rest of the lane knows blocks by their volume's id, and servers by
//! their body's.

use holdfast_block::{ChecksumKey, Epoch, Extent, ObjectKey, Payload};
use holdfast_map::Site;
use holdfast_wire::stream::{Request, StreamId};

use crate::context::Context;
use crate::shared_word::Place;
use crate::timers::StreamKey;

pub struct Channel {
    pub key: StreamKey,
    pub site: Site,
    pub id: StreamId,
    pub epoch: Epoch,
    /// The primary is a lone survivor, so the group could save nothing.
    pub is_read_only: bool,
}

impl Channel {
    pub fn place(&self) -> Place {
        (self.id.group, self.epoch)
    }

    pub fn in_body(&self, extent: Extent) -> Extent {
        Extent { object: ObjectKey { volume: self.id.volume, ..extent.object }, ..extent }
    }

    /// With the checksums that it has in the body.
    pub fn payload(&self, key: &ChecksumKey, extent: Extent, payload: &Payload) -> Payload {
        let mut payload = payload.clone();
        if self.id.volume != extent.object.volume {
            for (checksum, index) in payload.checksums.iter_mut().zip(extent.indices()) {
                *checksum = key.moved(*checksum, (extent.object, index), self.id.volume);
            }
        }
        payload
    }

    pub fn ask(&self, cx: &mut Context, request: Request) {
        cx.outbox.ask(&self.site, self.id, request);
    }
}
