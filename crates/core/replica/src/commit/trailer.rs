//! A follower that writes do not wait for: it is catching up, or is on probation.
//!
//! Invariant: it hears of an operation only by way of its backlog, and only once that is saved or it is to be awaited.

use std::time::Duration;

use holdfast_wire::peer::{AppendHeader, Order};

use super::backlog::Backlog;
use super::follower::Follower;
use super::host::PrimaryHost;
use super::stopwatch::{Latecomer, Saved};

pub(super) struct Trailer {
    pub follower: Follower,
    pub backlog: Backlog,
    latecomer: Latecomer,
}

impl Trailer {
    pub fn new(follower: Follower, backlog: Backlog) -> Self {
        Self { follower, backlog, latecomer: Latecomer::default() }
    }

    /// The others have saved the operation, of so many blocks, in this time.
    pub fn note_saved(
        &mut self,
        cx: &mut impl PrimaryHost,
        sequence: u64,
        blocks: u32,
        others_took: Duration,
    ) {
        self.backlog.note_saved(sequence);
        let is_ready = self.follower.standing().ready;
        let leeway = if is_ready { Duration::ZERO } else { cx.timing().retry() };
        self.latecomer.start(Saved { sequence, blocks, at: cx.now(), others_took, leeway });
        self.drain(cx);
    }

    /// After its follower has taken an ack.
    pub fn note_progress(&mut self, cx: &mut impl PrimaryHost) {
        let follower = &self.follower;
        self.latecomer.stop(cx, follower.durable(), follower.drive(), follower.drive_time());
        self.drain(cx);
    }

    pub fn confirm(&self, cx: &mut impl PrimaryHost, header: AppendHeader) {
        if self.backlog.has_begun() {
            self.follower.confirm(cx, self.backlog.header_before().unwrap_or(header));
        }
    }

    /// Sends the whole backlog, for which it must have room. Writes wait for it from this operation on.
    pub fn into_awaited(self, cx: &mut impl PrimaryHost, from: u64) -> Follower {
        let Self { mut follower, mut backlog, .. } = self;
        while let Some(operation) = backlog.pop() {
            follower.append(cx, operation, true);
        }
        follower.awaited_from = from;
        follower
    }

    /// Sends as much of the backlog as is saved and there are credits for, and asks for more credits.
    pub fn drain(&mut self, cx: &mut impl PrimaryHost) {
        let Self { follower, backlog, .. } = self;
        if let Some(follow) = backlog.take_follow() {
            follower.order(cx, Order::Follow(follow));
        }
        while let Some((blocks, header)) = backlog.next_blocks().zip(backlog.header_before()) {
            if !follower.has_room_for(blocks) {
                return follower.ask_for_room(cx, header, blocks);
            }
            let (header, operation) = backlog.pop().expect("it has a next");
            assert!(
                backlog.is_saved(header.sequence),
                "an unsaved write was sent to a copy that writes do not wait for"
            );
            follower.append(cx, (header, operation), false);
        }
    }
}
