//! When a volume's requests are taken, and on what terms: the operator's limits, and their class.
//!
//! Invariant: a class decides only how long a request's pieces wait in their streams, and how they
//! are cut. The streams keep the order of those that overlap, whatever their classes.

use std::ops::Range;

use holdfast_block::{BLOCK_BYTES, OBJECT_BYTES, Time, VolumeId};
use holdfast_map::ShardId;

use super::Volume;
use crate::Request;
use crate::context::Context;
use crate::flow::{self, Class, Conditions, Kind, Treatment};
use crate::parent_read::RequestKey;
use crate::scheduler::Direction;
use crate::stream::{Caller, Piece, Sight, Work};
use crate::timers::Sleeper;

/// The cost of the writes that are taken beyond those that can be on their way. Taking one costs the
/// lane time, so it looks further only if a log's append may be behind them.
const TAKEN_AHEAD: u32 = 256;
const TAKEN_AHEAD_FOR_A_LOG: u32 = 4096;
/// A volume's requests that are taken in one turn of the lane, over all its connections. Each costs
/// its neighbours some microseconds, so it is fewer while any of those is waiting for an answer.
const TAKEN_IN_A_TURN: u32 = 256;
const TAKEN_IN_A_SHARED_TURN: u32 = 16;
/// No volume has this id, so every volume's bulk work makes way for it.
const ANY_LOG: VolumeId = VolumeId(u64::MAX);

impl Volume {
    /// Whether its guests' next requests should stay unread for now.
    pub fn must_wait(&self, cx: &Context) -> bool {
        if self.has_had_its_turn(cx) {
            return true;
        }
        let ahead = if self.appends.may_have_log() { TAKEN_AHEAD_FOR_A_LOG } else { TAKEN_AHEAD };
        let taken = |kind| self.outstanding.requests.unanswered_cost(kind);
        let is_blocked =
            [Kind::SmallWrites, Kind::Checkpoint, Kind::OtherWrites, Kind::LongerAppends]
                .map(taken)
                .iter()
                .sum::<u32>()
                > cx.scheduler.bulk_window(Direction::Write) + ahead
                && cx.scheduler.holds_back_writes_of(self.spec().id);
        self.failure.is_none() && (is_blocked || cx.now < self.throttle.opens_at())
    }

    fn has_had_its_turn(&self, cx: &Context) -> bool {
        let (turn, taken) = self.taken;
        turn == cx.turn
            && taken >= TAKEN_IN_A_SHARED_TURN
            && (taken >= TAKEN_IN_A_TURN || cx.scheduler.is_crowded(cx.now, self.spec().id, None))
    }

    /// Whether all that its guests have lately asked for is bulk work, which is in a neighbour's way in this lane.
    pub fn makes_way(&self, cx: &Context) -> bool {
        self.urgency.is_all_bulk(cx.now) && cx.scheduler.is_crowded(cx.now, self.spec().id, None)
    }

    /// Whether a visitor's read should go unanswered for now. It is asked again.
    pub fn visitor_must_wait(&self, now: Time) -> bool {
        now < self.throttle.opens_to_visitors_at()
    }

    pub(super) fn charge(&mut self, cx: &mut Context, caller: Caller, request: &Request) {
        self.taken = (cx.turn, if self.taken.0 == cx.turn { self.taken.1 + 1 } else { 1 });
        self.throttle.charge(cx.now, self.grant.volume.limits, request);
        if caller.client().is_none() && *request != Request::Flush {
            self.throttle.note_visitor();
        }
        if cx.now < self.throttle.opens_at() {
            cx.meter.note_limited(self.spec().id, cx.now..self.throttle.opens_at());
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

    pub(super) fn kind_of_write(&self, bytes: &Range<u64>, is_append: bool) -> Kind {
        let is_idle = |kind| self.outstanding.requests.unanswered_cost(kind) == 0;
        let kind = Kind::of_write(bytes, self.appends.has_log());
        // A log that goes on in a new file continues nothing.
        let may_have_moved = self.appends.has_log()
            && kind == Kind::OtherWrites
            && is_idle(Kind::Appends)
            && is_idle(kind);
        if (is_append || may_have_moved) && self.appends.dwarfs_a_log(bytes) {
            return Kind::LongerAppends;
        }
        let is_append = is_append && (self.appends.is_steady() || is_idle(Kind::Appends));
        if is_append || may_have_moved { Kind::Appends } else { kind }
    }

    /// Call it once for each request, when that has just begun.
    pub(super) fn judge(
        &mut self,
        cx: &mut Context,
        (request, kind): (RequestKey, Kind),
        bytes: &Range<u64>,
        moves_data: bool,
    ) -> Treatment {
        let direction = if kind.is_read() { Direction::Read } else { Direction::Write };
        let (id, shard) = (self.spec().id, self.shard_at(cx, bytes.start));
        let unsaved = match kind {
            Kind::SmallWrites | Kind::Checkpoint | Kind::OtherWrites => {
                (self.outstanding.retention.used_bytes() / BLOCK_BYTES) as u32
            }
            _ => 0,
        };
        let conditions = Conditions {
            unsaved,
            is_committing: self.appends.is_committing(),
            ..cx.scheduler.conditions(cx.now, shard, direction)
        };
        let blocks = (bytes.end - bytes.start).div_ceil(BLOCK_BYTES as u64) as u32;
        let weight = (kind, flow::cost(blocks, moves_data));
        let class = self.outstanding.requests.classify(cx.now, request, weight, conditions);
        self.urgency.note(cx.now, class);
        if !class.is_heavy() {
            let is_log = kind == Kind::Appends && self.appends.is_steady();
            cx.scheduler.note_light(cx.now, if is_log { ANY_LOG } else { id });
        }
        if class < Class::Bulk {
            return Treatment { class, piece_blocks: None, makes_way: false };
        }
        let piece_blocks =
            moves_data.then(|| cx.scheduler.piece_blocks(cx.now, (id, shard), direction));
        Treatment { class, piece_blocks, makes_way: cx.scheduler.is_crowded(cx.now, id, shard) }
    }

    /// The shard that is asked first about the byte at `offset`.
    fn shard_at(&self, cx: &Context, offset: u64) -> Option<ShardId> {
        let (spec, object) = (self.spec(), (offset / OBJECT_BYTES as u64) as u32);
        let group = match spec.is_export() {
            true => self.grant.backing.sources.first()?.group_of(object),
            false => {
                let (_, groups) = spec.writing_body();
                groups[object as usize % groups.len()]
            }
        };
        Some(cx.routes.reachable_primary(group)?.shard)
    }

    pub(super) fn enqueue(&mut self, cx: &mut Context, pieces: impl IntoIterator<Item = Piece>) {
        for piece in pieces {
            let stream = &mut self.streams[self.grant.volume.place_of(piece.object())];
            match piece.work {
                Work::Patch { .. } => {
                    stream.enqueue_patch(cx, &mut self.outstanding.requests, piece)
                }
                _ if piece.sight == Sight::Run => stream.enqueue_run(cx, piece),
                _ => stream.enqueue(cx, piece),
            }
        }
    }

    /// The scheduler has called that stream.
    pub fn dispatch(&mut self, cx: &mut Context, stripe: usize) {
        if let Some(stream) = self.streams.get_mut(stripe) {
            stream.take_turn(cx);
        }
    }
}
