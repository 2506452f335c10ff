//! How streams begin and end.
//!
//! Invariant: each volume has one stream, which opens only once its claim is durably fenced in. A stream
//! that has ended is remembered until the epoch or its volume does, so a delayed message cannot bring it back.

use std::collections::BTreeMap;

use holdfast_block::VolumeId;
use holdfast_map::{LaneId, Right, SavedReceipt, Scope, Stripe};
use holdfast_wire::peer::{HandedStream, Holder};
use holdfast_wire::stream::{Closure, Reply, Request, StreamId, ToPrimary};

use super::{State, Stream, Streams};
use crate::commit::Sequencer;
use crate::config::LEASE_WAIT;
use crate::context::{Context, Rare};
use crate::copy::primary::copy_ups::CopyUps;
use crate::copy::primary::fences::Fences;

/// A gateway's request to open a stream.
#[derive(Clone)]
pub struct Opening {
    pub lane: LaneId,
    pub id: StreamId,
    pub saved: SavedReceipt,
    pub handed_over: bool,
    pub scope: Scope,
    pub stripe: Stripe,
    /// The revision of the map that gave its permit.
    pub permitted_at: u64,
}

impl Opening {
    /// The shard has checked the permit.
    pub fn asked(lane: LaneId, message: &ToPrimary) -> Option<Self> {
        let (id, permit) = (message.stream, &message.permit.as_ref()?.permit);
        match (&message.request, &permit.right) {
            (&Request::Open { saved, handed_over }, Right::Attachment { scope, .. }) => {
                Some(Self {
                    lane,
                    id,
                    saved,
                    handed_over,
                    scope: scope.clone(),
                    stripe: permit.stripe_in(id.group)?,
                    permitted_at: permit.map_version.map_or(0, |version| version.revision),
                })
            }
            _ => None,
        }
    }
}

impl Stream {
    /// A lane that writes nothing would otherwise keep its receipt until the group could not check it.
    fn renew_old_receipt(&self, cx: &mut Context, sequencer: &Sequencer) {
        if sequencer.lineage().has_break_beyond(self.shown) && !sequencer.is_read_only() {
            self.reporter.renew_receipt(cx, sequencer);
        }
    }

    pub(super) fn fence_in(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        fences: &mut Fences,
    ) {
        let StreamId { volume, claim, .. } = self.reporter.id();
        let fence = fences.get(cx, volume);
        match fence.holder {
            _ if self.state != State::Fencing => {}
            Holder::Nobody(_) => self.close(cx, Closure::Deleted),
            Holder::Gateway(fenced) if fenced > claim => self.close(cx, Closure::Fenced),
            Holder::Gateway(fenced) if fenced == claim => {
                if fences.is_durable(sequencer, volume) {
                    self.state = State::Open;
                    self.reply(cx, opened(sequencer));
                    self.renew_old_receipt(cx, sequencer);
                    if sequencer.config() > sequencer.epoch().config {
                        self.reply(cx, Reply::Located(Box::new(cx.route.clone())));
                    }
                }
            }
            // Only the generation that yielded is known to have stopped reading. A manager's
            // end of a generation does not wait for that, and hides who held the volume before.
            Holder::Gateway(fenced)
                if (fenced.is_end()
                    || (fenced.generation == claim.generation
                        && fenced.start < self.scope.tenure)
                    || fenced.generation
                        < claim.generation.saturating_sub(self.handed_over.into()))
                    && cx.now() - sequencer.started() < LEASE_WAIT =>
            {
                cx.count(Rare::TakeoverWaitedForLease);
            }
            _ if !fences.has_room_for(cx, sequencer, volume) => {
                cx.count(Rare::VolumeRefused);
                self.close(cx, Closure::TooManyVolumes);
            }
            _ => fences.change(cx, sequencer, volume, |it| it.holder = Holder::Gateway(claim)),
        }
    }
}

impl Streams {
    pub fn open(
        &mut self,
        cx: &mut Context,
        sequencer: &Sequencer,
        fences: &Fences,
        opening: Opening,
    ) {
        let Opening { lane, id, saved, .. } = opening;
        if let Some(stream) = self.streams.get_mut(&id.volume).filter(|it| it.reporter.id() == id) {
            if opening.scope.copies_since > stream.scope.copies_since {
                stream.copy_ups = CopyUps::default();
            }
            stream.scope.widen(&opening.scope);
        }
        let current = self.streams.get(&id.volume);
        let asking =
            current.map_or(Holder::Unclaimed, |stream| Holder::Gateway(stream.reporter.id().claim));
        let highest = fences.get(cx, id.volume).holder.max(asking);
        let is_forgiven = saved.version.epoch.config < cx.route.record.history_from;
        let refusal = match current {
            _ if highest.is_nobody() => Closure::Deleted,
            _ if highest > Holder::Gateway(id.claim) => {
                cx.count(Rare::ClaimFenced);
                Closure::Fenced
            }
            Some(stream)
                if stream.reporter.id().claim == id.claim
                    && stream.reporter.id().number >= id.number =>
            {
                match stream.state {
                    State::Fencing if stream.reporter.id() == id => return,
                    State::Open if stream.reporter.id() == id => {
                        return stream.reply(cx, opened(sequencer));
                    }
                    _ => Closure::Reset,
                }
            }
            // If the volume is still the lane's, a manager gives it a new permit.
            _ if opening.permitted_at < cx.route.record.permits_from() => Closure::Reset,
            _ if !is_forgiven && !sequencer.lineage().contains(saved.version) => {
                self.judge_claim_of_loss(cx, &opening)
            }
            _ if !is_forgiven && sequencer.lineage().has_forgotten(saved.version) => {
                let why = "it has been away for so many restarts of a group that its receipt for saved \
                           writes cannot be checked. Restart it, unless drives were restored from images";
                cx.shared.post.note_refusal(cx.shared.now, lane, id.volume, why);
                Closure::Behind
            }
            _ => return self.replace(cx, sequencer, opening),
        };
        cx.reply(lane, id, Reply::Closed(refusal));
    }

    /// Ends so many of the open streams without a word, for the next primary to go on with.
    pub fn give_up(&mut self, most: usize) -> Vec<HandedStream> {
        let open = self.streams.values_mut().filter(|it| it.state == State::Open);
        let give_up = |stream: &mut Box<Stream>| {
            stream.state = State::Closed;
            let (lane, id) = (stream.reporter.lane(), stream.reporter.id());
            HandedStream {
                lane,
                id,
                scope: std::mem::take(&mut stream.scope),
                stripe: stream.stripe,
            }
        };
        open.take(most).map(give_up).collect()
    }

    /// The last primary has judged its permit and its receipt. Its claim is judged again.
    pub fn inherit(&mut self, cx: &mut Context, sequencer: &Sequencer, stream: HandedStream) {
        let HandedStream { lane, id, scope, stripe } = stream;
        let (saved, handed_over, permitted_at) = (SavedReceipt::NONE, false, u64::MAX);
        self.replace(
            cx,
            sequencer,
            Opening { lane, id, saved, handed_over, scope, stripe, permitted_at },
        );
    }

    /// A lane learns of new members from a new epoch, unless it is told. It must know them if the primary fails.
    pub fn tell_lanes_the_route(&self, cx: &mut Context) {
        let open = self.streams.values().filter(|it| it.state == State::Open);
        for (lane, id) in BTreeMap::from_iter(open.map(|it| (it.reporter.lane(), it.reporter.id())))
        {
            cx.reply(lane, id, Reply::Located(Box::new(cx.route.clone())));
        }
    }

    fn judge_claim_of_loss(&mut self, cx: &mut Context, opening: &Opening) -> Closure {
        let is_genuine = cx.shared.receipts.has_signed(cx.group(), opening.saved);
        self.behind = self.behind.max(is_genuine.then_some(opening.saved.version));
        let (closure, why) = match is_genuine {
            true => (Closure::Behind, "it has a receipt for saved writes that the group lacks"),
            false => (Closure::Forbidden, "its receipt for saved writes is forged"),
        };
        cx.shared.post.note_refusal(cx.shared.now, opening.lane, opening.id.volume, why);
        closure
    }

    pub fn close_deleted(&mut self, cx: &mut Context, volume: VolumeId) {
        if let Some(stream) = self.streams.get_mut(&volume) {
            stream.close(cx, Closure::Deleted);
        }
    }

    /// Closes the volume's stream if this holder shuts it out.
    pub fn close_below(&mut self, cx: &mut Context, volume: VolumeId, holder: Holder) {
        let stream = self.streams.get_mut(&volume);
        if let Some(stream) = stream.filter(|it| Holder::Gateway(it.reporter.id().claim) < holder) {
            stream.close(cx, Closure::Fenced);
        }
    }

    /// Its fence refuses whatever may still come.
    pub fn forget_deleted(&mut self, cx: &mut Context, volume: VolumeId) {
        self.close_deleted(cx, volume);
        self.streams.remove(&volume);
        self.fencing.retain(|&other| other != volume);
        self.turns.retain(|&other| other != volume);
    }

    pub fn close_all(&mut self, cx: &mut Context, lane: Option<LaneId>, closure: &Closure) {
        let concerned = self
            .streams
            .values_mut()
            .filter(|it| lane.is_none_or(|lane| it.reporter.lane() == lane));
        concerned.for_each(|stream| stream.close(cx, closure.clone()));
    }
}

fn opened(sequencer: &Sequencer) -> Reply {
    let epoch = sequencer.epoch();
    if sequencer.is_read_only() {
        Reply::OpenedForReading { epoch }
    } else {
        Reply::Opened { epoch }
    }
}
