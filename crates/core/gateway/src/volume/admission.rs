//! When a volume's work may start: within the operator's limits, and within its fair share.
//!
//! Invariant: pieces reach their streams in the order in which they arrived. One is held back only
//! while a write is in flight, whose end will look at it again.

use holdfast_block::Time;
use holdfast_plant::planted;
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use super::Volume;
use crate::Request;
use crate::context::{Context, Rare, Sleeper};
use crate::stream::Stream;

/// Smaller pieces would cost the servers more than they spare other tenants.
const LEAST_PIECE_BLOCKS: u32 = 8;

impl Volume {
    /// Whether its guests' next requests should stay unread for now.
    pub fn must_wait(&self, now: Time) -> bool {
        self.failure.is_none() && (!self.held_back.is_empty() || now < self.throttle.opens_at())
    }

    pub(super) fn charge(&mut self, cx: &mut Context, request: &Request) {
        self.outstanding.share.note_request(request);
        self.throttle.charge(cx.now, self.grant.volume.limits, request);
        if cx.now < self.throttle.opens_at() {
            self.wake_when_open(cx);
        }
    }

    pub(super) fn forgive(&mut self, cx: &mut Context) {
        self.throttle.forgive(cx.now);
        self.wake_when_open(cx);
    }

    fn wake_when_open(&mut self, cx: &mut Context) {
        let (at, sleeper) = (self.throttle.opens_at(), Sleeper::Throttle(self.spec().id));
        cx.timers.wake_by(at, sleeper, &mut self.throttle.alarm);
    }

    /// Returns whether the throttle has opened.
    pub fn handle_timeout(&mut self, cx: &mut Context, at: Time) -> bool {
        let (is_ours, is_open) = (self.throttle.alarm.take(at), cx.now >= self.throttle.opens_at());
        if is_ours && !is_open {
            self.wake_when_open(cx);
        }
        is_ours && is_open
    }

    /// A restrained volume's writes are cut smaller, or one piece would overshoot its window.
    pub(super) fn piece_blocks(&self, cx: &Context) -> u16 {
        let half =
            self.outstanding.share.window(cx.now).map_or(u32::MAX, |window| window.div_ceil(2));
        half.clamp(LEAST_PIECE_BLOCKS, MAX_WRITE_BLOCKS.into()) as u16
    }

    /// Hands the streams all that may go now.
    pub(super) fn admit(&mut self, cx: &mut Context) {
        let share = &mut self.outstanding.share;
        if share.review(cx.now) {
            self.streams.iter_mut().for_each(|stream| stream.set_heavy(!share.is_light()));
        }
        let window = share.window(cx.now).filter(|_| !planted("flood-unrestrained"));
        let is_full = |streams: &[Stream]| {
            window.is_some_and(|it| streams.iter().map(Stream::blocks_in_flight).sum::<u32>() >= it)
        };
        while let Some(piece) = self
            .held_back
            .pop_front_if(|it| it.is_read() || share.has_credit(cx.now) || !is_full(&self.streams))
        {
            if !piece.is_read() {
                share.note_admitted(cx.now, piece.window_blocks());
            }
            self.streams[self.grant.volume.stripe_of(piece.extent.object.index)].enqueue(cx, piece);
        }
        if !self.held_back.is_empty() {
            let is_in_flight = self.streams.iter().any(|stream| stream.blocks_in_flight() > 0);
            assert!(is_in_flight, "a piece is held back, and no write will end to release it");
            share.note_held_back();
            cx.rare.count(Rare::FloodRestrained);
        }
    }
}
