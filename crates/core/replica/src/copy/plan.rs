//! A planned route that a copy has heard of, and takes up when its primary's order for that comes.
//!
//! Invariant: until then the copy acts on its old route, just as if the news were late. If the order does not
//! come in time, the copy takes the route like any other, which ends its epoch.

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_map::{LaneId, Route, Step};
use holdfast_wire::peer::Ack;
use holdfast_wire::stream::{Closure, Reply, Request, ToPrimary, WINDOW_BLOCKS};

use crate::context::Context;

/// Of data. A request without any counts as one.
const MOST_EARLY_BLOCKS: u32 = 4 * WINDOW_BLOCKS;

pub struct Plan {
    pub route: Route,
    pub step: Step,
    pub since: Time,
    /// The copy leads, and cannot carry it out.
    pub is_off: bool,
    pub early: Early,
}

/// What has come for the primary of a handed-over epoch before that could serve.
#[derive(Default)]
pub struct Early {
    /// The latest of each drive, with its incarnation.
    pub acks: Vec<(DriveId, u64, Ack)>,
    pub requests: Vec<(LaneId, ToPrimary)>,
    blocks: u32,
}

impl Plan {
    pub fn new(now: Time, route: Route, step: Step) -> Self {
        Self { route, step, since: now, is_off: false, early: Early::default() }
    }

    /// Whether it makes this drive the primary of that epoch.
    pub fn bequeaths(&self, drive: DriveId, epoch: Option<Epoch>) -> bool {
        let record = &self.route.record;
        self.step == Step::Handover
            && record.primary == drive
            && epoch == Some(Epoch::handed_over(record.config))
    }
}

/// Given for the requests of an open stream.
pub fn epoch_of(request: &Request) -> Option<Epoch> {
    match *request {
        Request::Write(ref write) => Some(write.epoch),
        Request::Read { epoch, .. } | Request::Check { epoch, .. } => Some(epoch),
        _ => None,
    }
}

impl Early {
    pub fn keep_ack(&mut self, from: DriveId, incarnation: u64, ack: Ack) {
        self.acks.retain(|it| it.0 != from || it.2.serial > ack.serial);
        if self.acks.iter().all(|it| it.0 != from) {
            self.acks.push((from, incarnation, ack));
        }
    }

    /// A request that does not fit ends its stream.
    pub fn keep_request(&mut self, cx: &mut Context, lane: LaneId, message: ToPrimary) {
        let bytes = match &message.request {
            Request::Write(write) => write.payload.as_ref().map_or(0, |it| it.bytes.len()),
            _ => 0,
        };
        let blocks = self.blocks + bytes.div_ceil(holdfast_block::BLOCK_BYTES).max(1) as u32;
        if blocks > MOST_EARLY_BLOCKS {
            return cx.reply(lane, message.stream, Reply::Closed(Closure::Reset));
        }
        self.blocks = blocks;
        self.requests.push((lane, message));
    }

    pub fn refuse_all(self, cx: &mut Context) {
        for (lane, message) in self.requests {
            cx.reply(lane, message.stream, Reply::Closed(Closure::Reset));
        }
    }
}
