//! A volume that is moving, and so has streams to two bodies. journal/moving-a-volume.md argues the rules.
//!
//! Invariant: each body is asked only for the layers whose home it is, and always on a stream, where the read
//! follows any resend. With layers in both, nothing new is sent until every group of both has fenced this claim in.

use holdfast_block::{Extent, GroupId, ObjectKey, VolumeId};
use holdfast_map::VolumeSpec;
use holdfast_wire::stream::{Closure, Reply, StreamId};

use super::Volume;
use crate::Origin;
use crate::context::{Context, Rare};
use crate::parent_read::{ParentRead, any_absent};
use crate::stream::{Beneath, Piece, Revocation, Sight, Stream, Work};

fn addresses(spec: &VolumeSpec) -> impl Iterator<Item = (VolumeId, GroupId)> {
    spec.all_bodies().flat_map(|(body, groups)| groups.iter().map(move |&group| (body, group)))
}

impl Volume {
    /// Adds those that the grant calls for.
    pub(super) fn open_streams(&mut self, cx: &mut Context) {
        let (spec, handed_over) = (&self.grant.volume, self.grant.attachments.is_handed_over);
        for address in addresses(spec).skip(self.streams.all().len()) {
            self.streams
                .push(spec.id, |key| Stream::new(cx, key, address, self.claim, handed_over));
        }
        self.streams.use_first(spec.homes().map(|(_, groups)| groups.len()).sum());
        self.review_fences(cx);
    }

    /// The grant has just changed from one with these bodies.
    pub(super) fn follow_bodies(&mut self, cx: &mut Context, old: &VolumeSpec) {
        if self.failure.is_some() || old.bodies == self.spec().bodies {
            return;
        }
        if !self.outstanding.requests.is_empty() {
            cx.rare.count(Rare::TurnedUnderLoad);
        }
        let first = if old.body_id() == self.spec().body_id() { 0 } else { old.groups.len() };
        let known = self.streams.all()[first..].iter().map(Stream::address);
        let kept =
            first..first + known.zip(addresses(self.spec())).take_while(|(a, b)| a == b).count();
        // A move ends only once this gateway has vacated the layers that it leaves behind.
        let left = self.streams.all().iter().enumerate().filter(|it| !kept.contains(&it.0));
        if left.map(|it| it.1).any(Stream::has_writes) {
            let why = "the map has lost a step of the volume's move. Restart the gateway";
            return self.stop(cx, why.to_owned());
        }
        self.flushes.keep(kept.clone());
        let reads = Vec::from_iter(self.streams.keep(kept).into_iter().flat_map(|it| it.end(cx)));
        self.open_streams(cx);
        self.enqueue(cx, reads);
        self.answer_flushes(cx);
    }

    /// A deposed gateway could otherwise go on in the one body, while this one wrote in the other.
    pub(super) fn review_fences(&mut self, cx: &mut Context) {
        let must_wait =
            self.spec().second_home().is_some() && self.streams.iter().any(|it| !it.has_opened);
        if must_wait && !self.awaits_fences {
            cx.rare.count(Rare::AwaitedFences);
        }
        if std::mem::replace(&mut self.awaits_fences, must_wait) || must_wait {
            self.streams.iter_mut().for_each(|stream| stream.hold_back(cx, must_wait));
        }
    }

    /// The body that it is moving to, if it could turn without making its guest wait.
    pub fn has_opened(&self) -> Option<VolumeId> {
        let new = self.spec().new_body().filter(|_| self.failure.is_none())?;
        self.streams.all().iter().all(Stream::is_open).then_some(new.body.id)
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        id: StreamId,
        reply: Reply,
    ) -> Option<Revocation> {
        let spec = self.spec();
        let position = addresses(spec).position(|it| it == (id.volume, id.group))?;
        let reply = match reply {
            // The move may have ended, and then a new grant is on its way.
            Reply::Closed(Closure::Deleted) if id.volume != spec.writing_body().0 => {
                Reply::Closed(Closure::Reset)
            }
            reply => reply,
        };
        self.with_stream(cx, position, |stream, cx, outstanding| {
            stream.handle_reply(cx, outstanding, id, reply)
        })
    }

    /// Sends it for the next run of the volume's own layers. It is returned if it needs no more of those.
    pub fn read_run(&mut self, cx: &mut Context, read: ParentRead) -> Option<ParentRead> {
        let Some(run) = read.runs.front().filter(|_| any_absent(&read.blocks)) else {
            return Some(read);
        };
        if self.failure.is_some() {
            return None;
        }
        cx.rare.count(Rare::ReadOtherBody);
        let layer = read.extent.object.layer.max(self.vacated_below);
        let extent = Extent { object: ObjectKey { layer, ..read.extent.object }, ..read.missing() };
        let (beneath, class) = (Beneath::only(run.clone()), read.class);
        let work = Work::Read { with_data: read.with_data, reader: Origin::Remote };
        let piece = Piece::new(self.outstanding.requests.begin_probe(read), extent, work, &beneath);
        self.outstanding.requests.add_piece(piece.request, 0);
        self.enqueue(cx, [Piece { sight: Sight::Run, class, ..piece }]);
        None
    }
}
