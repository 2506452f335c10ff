//! Gateways' streams in one epoch: taking their writes in turn, and reporting how far those have got.
//!
//! Invariant: a stream's writes are numbered by the group in the gateway's order, without a gap.

mod admission;
mod opening;

use std::collections::VecDeque;

use holdfast_block::{Block, Epoch, LayerId, Version, VolumeId};
use holdfast_map::{LaneId, SavedReceipt, Scope, Stripe};
use holdfast_wire::peer::{Operation, Room};
use holdfast_wire::stream::{Closure, ParentRelation, Progress, Reply, StreamId, Write};
use rustc_hash::FxHashMap;

use self::admission::is_sealed;
pub use self::opening::Opening;
use super::copy_ups::CopyUps;
use super::fences::Fences;
use super::need::{Beneath, Need, Survey};
use super::padded_write;
use super::reads::GuestRead;
use super::sequencer::{Origin, Sequencer};
use crate::context::{Context, Rare};

#[derive(Default)]
pub struct Streams {
    streams: FxHashMap<VolumeId, Box<Stream>>,
    /// Volumes whose stream waits for its fence.
    fencing: Vec<VolumeId>,
    /// Volumes with queued writes, served one write each in turn.
    turns: VecDeque<VolumeId>,
    /// Volumes with progress to report.
    to_report: Vec<VolumeId>,
    /// A gateway has shown that the group lacks this saved write.
    pub behind: Option<Version>,
}

pub struct Stream {
    lane: LaneId,
    id: StreamId,
    /// Tells it from the volume's earlier streams.
    serial: u64,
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
    received: u64,
    /// The group's last operation before this stream, which may be a write that it sends again.
    opened_after: u64,
    /// The version in the receipt that it was opened with.
    shown: Version,
    progress: Progress,
    write_blocks: u32,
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

    /// Of the first in the queue. `None` while it waits for the store.
    fn need(&mut self, cx: &mut Context, sequencer: &Sequencer) -> Option<Need> {
        let write = self.queue.front().filter(|write| write.merge.is_none())?;
        let has_markers =
            || self.copy_ups.proven.get(&write.number).is_some_and(|it| !it.markers.is_empty());
        let is_end_of_trim = write.extent.count == 1 && self.zeroings.contains(&write.number);
        let is_trim = |need| is_end_of_trim || need == Need::Marker;
        match (Need::of(cx, sequencer, write, self.beneath.as_ref()), &self.survey) {
            (None, _) => {
                self.beneath
                    .get_or_insert_with(|| Beneath::ask(cx, sequencer, write.extent.object));
                None
            }
            (Some(Need::LossMarkers { .. }), _) if !has_markers() => Some(Need::Nothing),
            (Some(need), Some(survey)) if need != Need::Nothing => {
                Need::surveyed(cx, write, survey)
            }
            (Some(need), None)
                if matches!(need, Need::LossMarkers { .. })
                    || (is_trim(need) && sequencer.room() != Room::Plenty) =>
            {
                if sequencer.applied(cx) >= self.last_numbered {
                    self.survey = Some(Survey::ask(cx, write.extent));
                }
                None
            }
            (need, _) => need,
        }
    }

    pub fn reply(&self, cx: &mut Context, reply: Reply) {
        cx.reply(self.lane, self.id, reply);
    }

    pub fn close(&mut self, cx: &mut Context, closure: Closure) {
        if std::mem::replace(&mut self.state, State::Closed) != State::Closed {
            (self.queue, self.copy_ups) = Default::default();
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
            self.write_blocks -= window_cost(&self.queue[position]);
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
        (stream.id == id && stream.state == State::Open).then_some(stream)
    }

    /// The stream that a request belongs to. If there is none, the sender is told.
    pub fn addressed(
        &mut self,
        cx: &mut Context,
        lane: LaneId,
        id: StreamId,
        epoch: Epoch,
    ) -> Option<&mut Stream> {
        let is_current = |stream: &&mut Stream| stream.progress.epoch == epoch;
        let mut found = self.get(id).filter(is_current);
        if found.take_if(|it| it.lane.gateway != lane.gateway).is_some() {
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
            lane,
            id,
            serial: cx.shared.nonce(),
            handed_over,
            scope,
            stripe,
            state: State::Fencing,
            queue: VecDeque::new(),
            beneath: None,
            survey: None,
            zeroings: Vec::new(),
            copy_ups: CopyUps::default(),
            last_numbered: sequencer.last,
            received: 0,
            opened_after: sequencer.last,
            shown: opening.saved.version,
            progress: Progress {
                epoch: sequencer.epoch,
                held: 0,
                durable: 0,
                refused: 0,
                drive_wait: None,
                saved: SavedReceipt::NONE,
                rivals: 0,
            },
            write_blocks: 0,
            read_blocks: 0,
        };
        if let Some(mut old) = self.streams.insert(id.volume, Box::new(stream))
            && old.id.claim < id.claim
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
        if write.number <= stream.received {
            return None;
        }
        if !stream.may_take(cx, lane, &write) {
            stream.close(cx, Closure::Reset);
            return None;
        }
        stream.check_proof(cx, &mut write);
        let read = GuestRead::of_padding(lane, id, &write);
        cx.shared.rivals.note_request(cx.shared.now, lane, id.volume, write.heavy);
        stream.received = write.number;
        stream.write_blocks += window_cost(&write);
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
            let Some(need) = stream.need(cx, sequencer) else {
                self.turns.push_back(volume);
                passed += 1;
                continue;
            };
            let write = &stream.queue[0];
            let (blocks, room) = (need.blocks(), need.room(cx, sequencer, write));
            if room != Room::Plenty && !stream.zeroings.contains(&write.number) {
                need.note_shortage(cx, write, room);
            }
            let room = if stream.has_void_copy(cx, fences) { Room::Full } else { room };
            // The guest may read whatever a refusal leaves in place, so that must be durable.
            let may_refuse = sequencer.durable >= stream.opened_after;
            let may_go = room == Room::Plenty && (blocks == 0 || waiting_for_room.is_none());
            if is_sealed(cx, fences, write) {
                stream.close(cx, Closure::Sealed);
            } else if room == Room::Full && may_refuse {
                refuse(cx, stream);
                passed = 0;
            } else if room == Room::Reclaiming
                && write.acknowledged
                && sequencer.room() == Room::Full
                && sequencer.durable >= stream.last_numbered
            {
                stream.close(cx, Closure::NoRoomToResend);
            } else if may_go && sequencer.make_room(cx, blocks) {
                replicate(cx, sequencer, stream, need);
                passed = 0;
            } else {
                waiting_for_room = waiting_for_room.or(may_go.then_some(volume));
                passed += 1;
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
        while let Some(origin) = sequencer.next_held() {
            if let Origin::Write { volume, stream, number, report_held: true, .. } = origin
                && let Some(stream) = self.note_progress(volume, stream)
            {
                stream.progress.held = number;
            }
        }
        while let Some(origin) = sequencer.next_durable(cx) {
            cx.shared.note_write_delay(sequencer.latency);
            if let Origin::Write { volume, stream, number, blocks, .. } = origin
                && let Some(stream) = self.note_progress(volume, stream)
            {
                assert!(number > stream.progress.durable, "a stream's writes are saved in order");
                stream.progress.held = stream.progress.held.max(number);
                stream.progress.durable = number;
                stream.progress.drive_wait = stream.progress.drive_wait.max(sequencer.drive_wait());
                stream.write_blocks -= blocks;
            }
        }
        for volume in self.to_report.drain(..) {
            let stream = self.streams.get_mut(&volume).expect("it has a stream");
            let clone = (volume, stream.scope.copies_since);
            if let Some(receipt) = stream.copy_ups.receipt(cx, clone, stream.progress.durable) {
                stream.reply(cx, Reply::Copied(receipt));
            }
            let rivals = cx.shared.rivals.of(cx.now(), volume);
            let saved = cx.shared.receipts.sign(cx.group(), sequencer.settled());
            stream.reply(cx, Reply::Progress(Progress { saved, rivals, ..stream.progress }));
            stream.progress.drive_wait = None;
        }
    }

    fn note_progress(&mut self, volume: VolumeId, serial: u64) -> Option<&mut Stream> {
        let is_same = |stream: &&mut Stream| stream.serial == serial && stream.state == State::Open;
        let stream = self.streams.get_mut(&volume).map(Box::as_mut).filter(is_same)?;
        if !self.to_report.contains(&volume) {
            self.to_report.push(volume);
        }
        Some(stream)
    }
}

fn window_cost(write: &Write) -> u32 {
    if write.payload.is_some() { write.extent.count.into() } else { 1 }
}

fn refuse(cx: &mut Context, stream: &mut Stream) {
    let write = stream.take_first();
    assert!(!write.acknowledged, "a write that succeeded for its guest is never refused");
    cx.count(Rare::WriteRefusedFull);
    stream.copy_ups.proven.remove(&write.number);
    stream.write_blocks -= window_cost(&write);
    stream.progress.refused += 1;
    stream.reply(cx, Reply::NoSpace { epoch: write.epoch, number: write.number });
}

fn replicate(cx: &mut Context, sequencer: &mut Sequencer, stream: &mut Stream, need: Need) {
    let write = stream.take_first();
    let blocks = window_cost(&write);
    need.charge_to_reserve(cx, sequencer, &write);
    let is_copy_up = write.parent_relation == ParentRelation::CopyUp;
    let mut markers = if is_copy_up { stream.copy_ups.begin(write.number) } else { Vec::new() };
    let Write { number, extent, payload, merge, report_held, .. } = write;
    assert!(merge.is_none(), "only whole blocks are numbered");
    assert!(stream.state == State::Open, "only a stream that is fenced in may write");
    assert_eq!(extent.object.volume, stream.id.volume, "a stream writes only its own volume");
    let operation = match (payload, need) {
        (Some(payload), Need::Data { .. } | Need::EndOfTrim { .. }) => {
            Operation::Write { extent, payload }
        }
        (None, Need::LossMarkers { blocks }) => {
            cx.count(Rare::LossCopiedUp);
            markers.retain(|&(index, _)| blocks.contains(index));
            Operation::Set { object: extent.object, blocks: markers }
        }
        (None, Need::Marker) => Operation::Zero { extent },
        (None, Need::Freeing) => {
            cx.count(Rare::TrimUsedReserve);
            Operation::Zero { extent }
        }
        _ => Operation::Nothing,
    };
    if matches!(need, Need::Nothing) && extent.object.layer > LayerId(0) {
        cx.count(Rare::MarkerSpared);
    }
    let origin = Origin::Write {
        volume: stream.id.volume,
        stream: stream.serial,
        number,
        blocks,
        report_held,
    };
    stream.last_numbered = sequencer.append(cx, operation, origin);
}
