//! The means to send reads and writes.
//!
//! Invariant: only an open stream has one.

use holdfast_block::Epoch;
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

    pub fn ask(&self, cx: &mut Context, request: Request) {
        cx.outbox.ask(&self.site, self.id, request);
    }
}
