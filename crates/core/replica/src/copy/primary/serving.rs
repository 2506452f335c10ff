//! The parts of a primary whose epoch serves, and the way of each request to its part.

use holdfast_block::DriveId;
use holdfast_map::{GroupRecord, LaneId, Route};
use holdfast_wire::peer::{Operation, Room};
use holdfast_wire::stream::{Closure, Reply, Request, ToPrimary};

use super::cataloguer::Cataloguer;
use super::fences::Fences;
use super::giver::Giver;
use super::layer_tasks::LayerTasks;
use super::lease::Lease;
use super::reads::{self, GuestRead, Judges, Reads, Right};
use super::roster::Roster;
use super::streams::Streams;
use crate::commit::{Checks, Readiness, Sequencer};
use crate::context::{Context, Rare};
use crate::copy::member::Damage;

pub struct Serving {
    pub sequencer: Sequencer,
    pub lease: Lease,
    pub streams: Streams,
    pub fences: Fences,
    pub reads: Reads,
    pub layer_tasks: LayerTasks,
    pub cataloguer: Cataloguer,
    pub giver: Giver,
    pub roster: Roster,
    pub checks: Checks,
}

impl Serving {
    pub fn handle_request(&mut self, cx: &mut Context, lane: LaneId, message: ToPrimary) {
        let Self { sequencer, lease, streams, fences, reads, .. } = self;
        let stream = message.stream;
        let read = match message.request {
            Request::Open { .. } => return,
            Request::Countersign { .. } | Request::ReadSealed { .. }
                if message.permit.as_ref().is_some_and(|it| reads::has_lapsed(cx, &it.permit)) =>
            {
                return cx.reply(lane, stream, Reply::Closed(Closure::Reset));
            }
            Request::Write(write) => match streams.write(cx, lane, stream, write) {
                Some(read_of_padding) => read_of_padding,
                None => return,
            },
            Request::Locate { .. } => {
                return cx.reply(lane, stream, Reply::Located(Box::new(cx.route.clone())));
            }
            Request::Check { epoch, id, within } => {
                if streams.addressed(cx, lane, stream, epoch).is_some() {
                    self.checks.add(cx, sequencer, lane, stream, id, within);
                }
                return;
            }
            Request::Read { epoch, read } => {
                let open = streams.addressed(cx, lane, stream, epoch);
                if !open.is_some_and(|it| it.may_read(cx, read.extent.object.layer, &read.below)) {
                    return;
                }
                GuestRead::new(lane, stream, Right::OpenStream, read)
            }
            Request::Countersign { challenge, shape } => {
                let right = message.permit.expect("the shard has checked it").permit.right;
                let (fence, holder) =
                    (fences.get(cx, stream.volume), (lane.gateway, stream.volume));
                let reply = match reads::has_ended(&right, shape, &fence) {
                    Some(closure) => Reply::Closed(closure),
                    // A deposed primary would never hear that the grant has ended.
                    None if !lease.holds(cx, sequencer) => Reply::Closed(Closure::Reset),
                    None => Reply::Countersigned(cx.shared.permits.countersign(
                        holder,
                        challenge,
                        fence.least_shape,
                    )),
                };
                return cx.reply(lane, stream, reply);
            }
            Request::ReadSealed { read, shape, attest, .. } => {
                let right = message.permit.map(|signed| signed.permit.right);
                let (size_bytes, attest) = match right {
                    Some(holdfast_map::Right::Parent { size_bytes, is_flattening, .. }) => {
                        (size_bytes, attest && is_flattening)
                    }
                    _ => (u64::MAX, false),
                };
                let permitted = right.and_then(|it| it.shape()).expect("the shard has checked it");
                GuestRead::new(
                    lane,
                    stream,
                    Right::SealedLayers { shape, permitted, size_bytes, attest },
                    read,
                )
            }
        };
        reads.add(cx, &mut Judges { sequencer, lease, streams, fences }, read);
    }

    pub fn advance(&mut self, cx: &mut Context, damage: &Damage) {
        if self.is_ahead_of_its_route(cx) {
            return;
        }
        let Self { sequencer, lease, streams, fences, reads, layer_tasks, cataloguer, .. } = self;
        let was_changing = sequencer.is_changing();
        streams.advance(cx, sequencer, fences);
        cx.shared.post.has_news |= was_changing && !sequencer.is_changing();
        self.checks.advance(cx, sequencer);
        cataloguer.advance(cx, sequencer, damage);
        if layer_tasks.is_waiting() {
            for volume in layer_tasks.advance(cx, sequencer, (fences, streams), damage) {
                streams.forget_deleted(cx, volume);
            }
        }
        self.giver.advance(cx, sequencer, fences);
        if reads.is_waiting() {
            reads.advance(cx, &mut Judges { sequencer, lease, streams, fences }, damage);
            // A repair may have completed the merge that a write was waiting for.
            streams.advance(cx, sequencer, fences);
        }
    }

    /// The epoch goes on under a record that follows `earlier`.
    pub fn reconsider(&mut self, cx: &mut Context, earlier: &GroupRecord) {
        self.roster.reconsider(cx, &mut self.sequencer, earlier);
        let record = &cx.route.record;
        // It may have taken a loss for final. Managers repeat its task.
        if !record.may_merge() || (record.may_have_old_copies() && !earlier.may_have_old_copies()) {
            self.layer_tasks.layer_merge = None;
        }
        if record.config != earlier.config {
            self.streams.tell_lanes_the_route(cx);
        }
    }

    /// Numbers the change to a planned route, if every drive is ready for it.
    pub fn change_to(&mut self, cx: &mut Context, next: &Route) -> Readiness {
        let (record, sequencer) = (&next.record, &mut self.sequencer);
        let newcomers = Vec::from_iter(record.awaited().filter(|&it| !cx.route.record.awaits(it)));
        let is_fit = |&drive: &DriveId| {
            sequencer.follower(drive).is_some_and(|(it, _)| match record.counts(drive) {
                true => it.standing().ready,
                false => it.has_answered() && !it.standing().owes_delta && !it.standing().ready,
            })
        };
        if !newcomers.iter().all(is_fit) {
            return Readiness::Never;
        }
        let readiness = sequencer.prepare_change(cx, &newcomers);
        if readiness == Readiness::Now {
            cx.count(Rare::ChangedInEpoch);
            let change = Operation::Change(Box::new(next.clone()));
            sequencer.append_change(cx, change, |drive| record.awaits(drive));
        }
        readiness
    }

    /// Whether it has numbered a change that its own copy has yet to take. It numbers nothing more until then,
    /// since the route says what may be.
    pub fn is_ahead_of_its_route(&self, cx: &Context) -> bool {
        self.sequencer.config() > cx.route.record.config
    }

    pub fn tick(&mut self, cx: &mut Context) -> bool {
        if self.is_ahead_of_its_route(cx) {
            return true;
        }
        let reading_since = self.reads.in_store_since();
        let is_overdue =
            |since| cx.now() - since > (cx.drive_silence(cx.me()) / 4).min(cx.timing().retry());
        if reading_since.is_some_and(is_overdue) {
            self.sequencer.sound_out(cx);
        }
        if self.sequencer.room() == Room::Plenty {
            cx.local.reservations.reserve_used.remove(&cx.route.record.id);
        }
        self.layer_tasks.tick(cx);
        self.sequencer.tick(cx);
        self.roster.tick(cx, &mut self.sequencer);
        self.is_busy()
    }

    pub fn is_busy(&self) -> bool {
        let is_waiting =
            self.streams.is_waiting() || self.reads.is_waiting() || self.layer_tasks.is_waiting();
        self.checks.is_waiting()
            || is_waiting
            || self.cataloguer.is_waiting()
            || self.giver.is_busy()
            || self.reads.in_store_since().is_some()
            || !self.sequencer.is_idle()
            || self.roster.is_busy(&self.sequencer)
    }

    pub fn close_all(&mut self, cx: &mut Context, closure: &Closure) {
        self.streams.close_all(cx, None, closure);
        self.reads.close_all(cx, closure);
    }
}
