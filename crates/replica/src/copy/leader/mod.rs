//! The primary's office: peer, serve, and peer again when anything breaks.
//!
//! Invariant: all that is known of an epoch is dropped when it ends, and it ends whenever a counted
//! copy may have restarted or missed a message.

mod peering;
mod reads;
mod roster;
mod seat;
mod sequencer;
mod streams;

use std::collections::BTreeMap;

use holdfast_block::{Block, DriveId, Epoch, ObjectKey, VolumeId};
use holdfast_map::LaneId;
use holdfast_wire::control::{CopyState, Stall};
use holdfast_wire::peer::Ack;
use holdfast_wire::stream::{Closure, Reply, Request, StreamId, WINDOW_BLOCKS};

use self::peering::{Outcome, Peering};
use self::reads::{GuestRead, Reads};
use self::roster::Roster;
use self::seat::Seat;
use self::sequencer::Sequencer;
use self::streams::{Opening, Streams};
use super::canvass::Answer;
use super::member::Damage;
use crate::context::{Context, Rare};

pub struct Leader {
    phase: Phase,
    /// Gateways that asked while the group was peering: the highest stream of each volume.
    waiting: BTreeMap<VolumeId, Opening>,
}

enum Phase {
    Peering(Peering),
    Serving(Serving),
}

struct Serving {
    sequencer: Sequencer,
    streams: Streams,
    reads: Reads,
    roster: Roster,
}

impl Leader {
    pub fn start(cx: &mut Context, above: Epoch) -> Self {
        Self {
            phase: Phase::Peering(Peering::start(cx, above, Vec::new())),
            waiting: BTreeMap::new(),
        }
    }

    pub fn resign(mut self, cx: &mut Context, closure: &Closure) {
        if let Phase::Serving(serving) = &mut self.phase {
            serving.streams.close_all(cx, None, closure);
        }
        for Opening { lane, id, .. } in self.waiting.into_values() {
            cx.reply(lane, id, Reply::Closed(closure.clone()));
        }
    }

    fn epoch(&self) -> Epoch {
        match &self.phase {
            Phase::Peering(peering) => peering.epoch,
            Phase::Serving(serving) => serving.sequencer.epoch,
        }
    }

    fn seat(&self, drive: DriveId) -> Option<&Seat> {
        match &self.phase {
            Phase::Peering(peering) => peering.seat(drive),
            Phase::Serving(serving) => serving.sequencer.seats.iter().find(|it| it.drive == drive),
        }
    }

    fn restart(&mut self, cx: &mut Context, above: Epoch) {
        let damaged = match &mut self.phase {
            Phase::Peering(peering) => std::mem::take(&mut peering.damaged),
            Phase::Serving(serving) => {
                serving.streams.close_all(cx, None, &Closure::Reset);
                Vec::new()
            }
        };
        self.phase = Phase::Peering(Peering::start(cx, above.max(self.epoch()), damaged));
    }

    /// The copy may no longer be following.
    pub fn lose(&mut self, cx: &mut Context, drive: DriveId) {
        let counted = self.seat(drive).map(|seat| seat.counted);
        match (&mut self.phase, counted) {
            (Phase::Peering(peering), None) => peering.canvass().forget(drive),
            (Phase::Serving(serving), None | Some(false)) => {
                serving.roster.dismiss(cx, &mut serving.sequencer, drive);
            }
            _ => self.restart(cx, Epoch::ZERO),
        }
    }

    pub fn handle_leave(&mut self, cx: &mut Context, from: DriveId, pledge: u64) {
        if self.seat(from).is_some_and(|seat| seat.is(from, pledge)) {
            self.lose(cx, from);
        }
    }

    pub fn handle_unavailable(&mut self, cx: &mut Context, from: DriveId, epoch: Epoch) {
        if epoch == self.epoch() {
            self.lose(cx, from);
            if let Phase::Peering(peering) = &mut self.phase {
                peering.canvass().record_unavailable(from);
            }
        }
    }

    pub fn handle_answer(&mut self, cx: &mut Context, nonce: u64, answer: Answer) {
        let outbid = match &mut self.phase {
            Phase::Peering(peering) => peering.handle_answer(nonce, answer),
            Phase::Serving(Serving { roster, sequencer, .. }) => {
                roster.handle_answer(cx, sequencer, nonce, answer)
            }
        };
        if let Some(promised) = outbid.filter(|promised| promised.config == self.epoch().config) {
            cx.count(Rare::RoundOutbid);
            self.restart(cx, promised);
        }
    }

    pub fn handle_ack(&mut self, cx: &mut Context, from: DriveId, pledge: u64, ack: Ack) {
        match &mut self.phase {
            Phase::Peering(peering) => peering.handle_ack(cx.now(), from, pledge, ack),
            Phase::Serving(serving) => serving.sequencer.handle_ack(cx.now(), from, pledge, ack),
        }
    }

    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        lane: LaneId,
        id: StreamId,
        request: Request,
    ) {
        match (&mut self.phase, request) {
            (Phase::Serving(serving), request) => serving.handle_request(cx, lane, id, request),
            (Phase::Peering(_), Request::Open { saved }) => {
                let opening = Opening { lane, id, saved };
                let highest = self.waiting.entry(id.volume).or_insert(opening);
                if (id.claim, id.number) > (highest.id.claim, highest.id.number) {
                    *highest = opening;
                }
            }
            (Phase::Peering(_), _) => cx.reply(lane, id, Reply::Closed(Closure::Reset)),
        }
    }

    pub fn handle_blocks(
        &mut self,
        cx: &mut Context,
        id: u64,
        blocks: Vec<Block>,
        damage: &mut Damage,
    ) {
        if let Phase::Serving(Serving { sequencer, streams, reads, .. }) = &mut self.phase {
            reads.handle_blocks(cx, sequencer, streams, id, blocks, damage);
        }
    }

    pub fn handle_fetched(&mut self, object: ObjectKey, blocks: &[(u16, Block)]) {
        if let Phase::Serving(serving) = &mut self.phase {
            serving.reads.handle_fetched(object, blocks);
        }
    }

    pub fn handle_lane_down(&mut self, cx: &mut Context, lane: LaneId) {
        self.waiting.retain(|_, opening| opening.lane != lane);
        if let Phase::Serving(serving) = &mut self.phase {
            serving.streams.close_all(cx, Some(lane), &Closure::Reset);
        }
    }

    /// Managers repeat the order, so it is not kept across peering.
    pub fn purge(&mut self, cx: &mut Context, volume: VolumeId) {
        if let Phase::Serving(serving) = &mut self.phase {
            serving.streams.purge(cx, volume);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, damage: &Damage) {
        if let Phase::Peering(peering) = &mut self.phase {
            match peering.advance(cx) {
                Outcome::Pending => {}
                Outcome::Restart => self.restart(cx, Epoch::ZERO),
                Outcome::Activated(activated) => {
                    self.serve(cx, Sequencer::new(cx.now(), activated))
                }
            }
        }
        if let Phase::Serving(Serving { sequencer, streams, reads, .. }) = &mut self.phase {
            streams.advance(cx, sequencer);
            reads.advance(cx, sequencer, streams, damage);
        }
    }

    fn serve(&mut self, cx: &mut Context, sequencer: Sequencer) {
        tracing::debug!(group = %cx.group(), epoch = ?sequencer.epoch, "serving");
        let mut streams = Streams::default();
        for opening in std::mem::take(&mut self.waiting).into_values() {
            streams.open(cx, &sequencer, opening);
        }
        let (reads, roster) = (Reads::default(), Roster::new(cx));
        self.phase = Phase::Serving(Serving { sequencer, streams, reads, roster });
        cx.shared.post.has_news = true;
    }

    /// Runs timers, and says whether any of them is close.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        match &mut self.phase {
            Phase::Peering(peering) => peering.tick(cx),
            Phase::Serving(it) if it.sequencer.counted().any(|seat| cx.suspects(seat.drive)) => {
                self.restart(cx, Epoch::ZERO);
            }
            Phase::Serving(Serving { sequencer, streams, reads, roster }) => {
                sequencer.tick(cx);
                roster.tick(cx, sequencer);
                let is_waiting = streams.is_waiting() || reads.is_waiting();
                return is_waiting || !sequencer.is_idle() || roster.is_busy(sequencer);
            }
        }
        true
    }

    pub fn state(&self, cx: &Context) -> CopyState {
        match &self.phase {
            Phase::Peering(peering) => {
                peering.stall(cx).map_or(CopyState::Peering, CopyState::Stalled)
            }
            Phase::Serving(it) if it.streams.is_behind => CopyState::Stalled(Stall::BehindGateway),
            Phase::Serving(_) => CopyState::Serving,
        }
    }
}

impl Serving {
    fn handle_request(
        &mut self,
        cx: &mut Context,
        lane: LaneId,
        stream: StreamId,
        request: Request,
    ) {
        match request {
            Request::Open { saved } => {
                self.streams.open(cx, &self.sequencer, Opening { lane, id: stream, saved });
            }
            Request::Write(write) => self.streams.write(cx, lane, stream, write),
            Request::Read { epoch, id, extent, with_data } => {
                let Some(open) = self.streams.addressed(cx, lane, stream, epoch) else { return };
                let read = GuestRead { stream, id, extent, with_data };
                open.read_blocks += read.window_cost();
                let is_sound = extent.is_valid() && extent.object.volume == stream.volume;
                if is_sound && open.read_blocks <= WINDOW_BLOCKS {
                    self.reads.start(cx, &mut self.sequencer, read);
                } else {
                    open.close(cx, Closure::Reset);
                }
            }
            Request::Locate { .. } => cx.reply(lane, stream, Reply::Located(cx.route.clone())),
        }
    }
}
