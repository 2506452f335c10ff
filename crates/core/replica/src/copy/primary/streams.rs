//! Gateways' streams in one epoch: taking their writes in turn, and handing them to the commit path.
//!
//! Invariant: a stream's writes are numbered by the group in the gateway's order, without a gap.

mod admission;
mod opening;
mod special;

use std::collections::VecDeque;

use holdfast_block::{Block, Epoch, LayerId, Version, VolumeId};
use holdfast_map::{LaneId, Scope, Stripe};
use holdfast_wire::peer::Operation;
use holdfast_wire::stream::{Closure, Reply, StreamId, Write};
use rustc_hash::FxHashMap;

pub use self::opening::Opening;
use self::special::Turn;
use super::copy_ups::CopyUps;
use super::fences::Fences;
use super::need::{Beneath, Need, Survey};
use super::padded_write;
use super::reads::GuestRead;
use crate::commit::{OpenStreams, Reporter, Reports, Sequencer};
use crate::context::Context;

#[derive(Default)]
pub struct Streams {
    streams: FxHashMap<VolumeId, Box<Stream>>,
    /// Volumes whose stream waits for its fence.
    fencing: Vec<VolumeId>,
    /// Volumes with queued writes, served one write each in turn.
    turns: VecDeque<VolumeId>,
    reports: Reports,
    /// A gateway has shown that the group lacks this saved write.
    pub behind: Option<Version>,
}

pub struct Stream {
    reporter: Reporter,
    handed_over: bool,
    scope: Scope,
    stripe: Stripe,
    state: State,
    queue: VecDeque<Write>,
    /// For the first in the queue, if that is a trim that has had to wait for the index.
    beneath: Option<Beneath>,
    /// The same, if it is a trim and room is short.
    survey: Option<Survey>,
    /// The numbers of the queued writes that had only zeros until they were merged, as the ends of a trim do.
    zeroings: Vec<u64>,
    copy_ups: CopyUps,
    /// The group's operation that is this stream's latest write, or else `opened_after`.
    last_numbered: u64,
    /// The group's last operation before this stream, which may be a write that it sends again.
    opened_after: u64,
    /// The version in the receipt that it was opened with.
    shown: Version,
    pub read_blocks: u32,
}

#[derive(PartialEq)]
enum State {
    Fencing,
    Open,
    Closed,
}

impl Stream {
    fn take_first(&mut self) -> Write {
        (self.beneath, self.survey) = (None, None);
        let write = self.queue.pop_front().expect("the caller looked at it");
        self.zeroings.retain(|&number| number > write.number);
        write
    }

    pub fn reply(&self, cx: &mut Context, reply: Reply) {
        self.reporter.reply(cx, reply);
    }

    pub fn close(&mut self, cx: &mut Context, closure: Closure) {
        if std::mem::replace(&mut self.state, State::Closed) != State::Closed {
            (self.queue, self.copy_ups) = Default::default();
            // Its gateway may not hear this, and must not go on flushing by other groups' word.
            if matches!(closure, Closure::Fenced | Closure::Deleted) {
                cx.shared.word.end_stint();
            }
            self.reply(cx, Reply::Closed(closure));
        }
    }

    /// Takes the blocks that the padded write of this number has been waiting for.
    pub fn merge(&mut self, cx: &mut Context, number: u64, found: &[Block]) {
        let position = self.queue.binary_search_by_key(&number, |write| write.number);
        let position = position.expect("a padded write stays queued until it is merged");
        if self.queue[position].payload.iter().all(|it| it.bytes.iter().all(|&byte| byte == 0)) {
            self.zeroings.push(number);
        }
        if !padded_write::merge(cx, &mut self.queue[position], found) {
            self.reporter.forget(&self.queue[position]);
            self.queue.remove(position);
            self.zeroings.pop_if(|it| *it == number);
        }
    }
}

impl Streams {
    /// The stream, if it is open.
    pub fn get(&mut self, id: StreamId) -> Option<&mut Stream> {
        let stream = &mut **self.streams.get_mut(&id.volume)?;
        holdfast_block::prefetch(stream);
        (stream.reporter.id() == id && stream.state == State::Open).then_some(stream)
    }

    /// The stream that a request belongs to. If there is none, the sender is told.
    pub fn addressed(
        &mut self,
        cx: &mut Context,
        lane: LaneId,
        id: StreamId,
        epoch: Epoch,
    ) -> Option<&mut Stream> {
        let is_current = |stream: &&mut Stream| stream.reporter.epoch() == epoch;
        let mut found = self.get(id).filter(is_current);
        if found.take_if(|it| it.reporter.lane().gateway != lane.gateway).is_some() {
            cx.shared.post.note_refusal(
                cx.shared.now,
                lane,
                id.volume,
                "the stream is another gateway's",
            );
        }
        if found.is_none() {
            cx.reply(lane, id, Reply::Closed(Closure::Reset));
        }
        found
    }

    fn replace(&mut self, cx: &mut Context, sequencer: &Sequencer, opening: Opening) {
        let Opening { lane, id, handed_over, scope, stripe, .. } = opening;
        let stream = Stream {
            reporter: Reporter::new(lane, id, cx.shared.nonce(), sequencer.epoch()),
            handed_over,
            scope,
            stripe,
            state: State::Fencing,
            queue: VecDeque::new(),
            beneath: None,
            survey: None,
            zeroings: Vec::new(),
            copy_ups: CopyUps::default(),
            last_numbered: sequencer.last(),
            opened_after: sequencer.last(),
            shown: opening.saved.version,
            read_blocks: 0,
        };
        if let Some(mut old) = self.streams.insert(id.volume, Box::new(stream))
            && old.reporter.id().claim < id.claim
        {
            old.close(cx, Closure::Fenced);
        }
        self.turns.retain(|&volume| volume != id.volume);
        if !self.fencing.contains(&id.volume) {
            self.fencing.push(id.volume);
        }
    }

    /// Queues a write. If it is padded, returns the read that it waits for.
    pub fn write(
        &mut self,
        cx: &mut Context,
        lane: LaneId,
        id: StreamId,
        mut write: Write,
    ) -> Option<GuestRead> {
        let stream = self.addressed(cx, lane, id, write.epoch)?;
        holdfast_block::prefetch_front(&stream.queue);
        if write.number <= stream.reporter.received() {
            return None;
        }
        if !stream.may_take(cx, lane, &write) {
            stream.close(cx, Closure::Reset);
            return None;
        }
        stream.check_proof(cx, &mut write);
        let read = GuestRead::of_padding(lane, id, &write);
        cx.shared.rivals.note_request(cx.shared.now, lane, id.volume, write.heavy);
        stream.reporter.receive(&write);
        stream.queue.push_back(write);
        if stream.queue.len() == 1 && !self.turns.contains(&id.volume) {
            self.turns.push_back(id.volume);
        }
        read
    }

    pub fn is_waiting(&self) -> bool {
        !(self.fencing.is_empty() && self.turns.is_empty())
    }

    pub fn advance(&mut self, cx: &mut Context, sequencer: &mut Sequencer, fences: &mut Fences) {
        self.report_progress(cx, sequencer);
        self.fencing.retain(|volume| {
            let stream = self.streams.get_mut(volume).expect("it has a stream");
            stream.fence_in(cx, sequencer, fences);
            stream.state == State::Fencing
        });
        self.take_turns(cx, sequencer, fences);
    }

    /// False if no trim asked for that read.
    pub fn handle_trims_read(
        &mut self,
        id: u64,
        blocks: &[Block],
        top_layer: Option<LayerId>,
    ) -> bool {
        self.turns.iter().any(|volume| {
            let Some(Stream { beneath, survey, .. }) =
                self.streams.get_mut(volume).map(Box::as_mut)
            else {
                return false;
            };
            beneath.as_mut().is_some_and(|it| it.handle_answer(id, top_layer))
                || survey.as_mut().is_some_and(|it| it.handle_answer(id, blocks))
        })
    }

    fn take_turns(&mut self, cx: &mut Context, sequencer: &mut Sequencer, fences: &Fences) {
        // Volumes that have had to pass since the last write went out.
        let mut passed = 0;
        // Smaller writes must not keep using up the room that a larger one waits for.
        let mut waiting_for_room = None;
        while passed < self.turns.len() {
            let volume = self.turns.pop_front().expect("checked above");
            let stream = self.streams.get_mut(&volume).expect("it has a stream");
            if stream.queue.is_empty() {
                continue;
            }
            let turn = match stream.is_plain(cx, sequencer, fences) {
                true => Turn::Go(None),
                false => stream.special_turn(cx, sequencer, fences),
            };
            match turn {
                Turn::Go(special) => {
                    let blocks = special.map_or(stream.queue[0].extent.count.into(), Need::blocks);
                    let may_go = blocks == 0 || waiting_for_room.is_none();
                    if may_go && sequencer.make_room(cx, blocks) {
                        replicate(cx, sequencer, stream, special);
                        passed = 0;
                    } else {
                        waiting_for_room = waiting_for_room.or(may_go.then_some(volume));
                        passed += 1;
                    }
                }
                Turn::Pass => passed += 1,
                Turn::Refused => passed = 0,
                Turn::Closed => {}
            }
            if !stream.queue.is_empty() {
                self.turns.push_back(volume);
            }
        }
        if let Some(first) = self.turns.iter().position(|&volume| Some(volume) == waiting_for_room)
        {
            self.turns.rotate_left(first);
        }
    }

    fn report_progress(&mut self, cx: &mut Context, sequencer: &mut Sequencer) {
        for volume in self.reports.collect(cx, sequencer, &mut self.streams) {
            let stream = self.streams.get_mut(&volume).expect("it has a stream");
            let clone = (volume, stream.scope.copies_since);
            if let Some(receipt) = stream.copy_ups.receipt(cx, clone, stream.reporter.durable()) {
                stream.reply(cx, Reply::Copied(receipt));
            }
            stream.reporter.report(cx, sequencer);
        }
    }
}

impl OpenStreams for FxHashMap<VolumeId, Box<Stream>> {
    fn reporter(&mut self, volume: VolumeId) -> Option<&mut Reporter> {
        self.get_mut(&volume).filter(|it| it.state == State::Open).map(|it| &mut it.reporter)
    }
}

/// `special` is the write's need, unless it is plain.
fn replicate(
    cx: &mut Context,
    sequencer: &mut Sequencer,
    stream: &mut Stream,
    special: Option<Need>,
) {
    assert!(stream.state == State::Open, "only a stream that is fenced in may write");
    let write = stream.take_first();
    stream.last_numbered = match special {
        None => {
            stream.reporter.append(cx, sequencer, write, |Write { extent, payload, .. }| {
                Operation::Write { extent, payload: payload.expect("a plain write has data") }
            })
        }
        Some(need) => stream.append_special(cx, sequencer, write, need),
    };
}
