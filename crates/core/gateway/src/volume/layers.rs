//! A volume's place in its history: the layer it writes, what shows through, and what it rests on.
//!
//! Invariant: a request works wholly in the layer that was current when it was submitted. So a
//! snapshot holds exactly the writes submitted before one instant, and nobody waits for it.

use std::sync::Arc;

use holdfast_block::{Extent, ObjectKey};
use holdfast_map::{Baseline, Grant, Source};

use super::Volume;
use crate::context::{Context, Rare};
use crate::flow::Class;
use crate::parent_read::{Obstacle, ParentRead, Purpose};
use crate::stream::{Beneath, Piece, Work};
use crate::{Error, Origin};

impl Volume {
    pub(super) fn sources(&self) -> Option<Arc<[Source]>> {
        self.beneath.as_ref()?.sources.clone()
    }

    /// What a read that is under way in a clone may yet fall through to.
    pub fn parents_in_use(&self) -> Option<Arc<[Source]>> {
        let granted = self.sources().filter(|_| !self.spec().is_export());
        granted.or_else(|| self.former_parents.as_ref()?.upgrade())
    }

    /// The lane has obeyed a newer list, in which this volume's grant is as it was.
    pub fn note_receipt(&mut self, cx: &Context) {
        self.outstanding.retention.note_receipt(cx)
    }

    /// Obeys a newer grant of the same attachment.
    pub fn follow(&mut self, cx: &mut Context, mut grant: Grant) {
        self.outstanding.retention.note_receipt(cx);
        self.outstanding.retention.follow(&grant);
        self.join_meeting(cx, &grant);
        let old = &self.grant.volume;
        grant.volume.size_bytes = grant.volume.size_bytes.max(old.size_bytes);
        if grant.volume.layer > old.layer && !self.outstanding.requests.is_empty() {
            cx.rare.count(Rare::LayerLeftUnderLoad);
        }
        let copying = |it: &Grant| (it.backing.copies_since, it.backing.key_edition);
        if copying(&grant) != copying(&self.grant) {
            self.copied = None;
        }
        let scope = |it: &Grant| {
            (it.volume.size_bytes, it.volume.layer, it.backing.flatten, it.backing.copies_since)
        };
        if scope(&grant) != scope(&self.grant) {
            self.streams.iter_mut().for_each(|stream| stream.show_new_permit(cx));
        }
        // A clone's sources can only end.
        let parents = self.sources().filter(|_| !grant.volume.is_export());
        self.beneath = match parents {
            Some(parents) if grant.backing.sources.is_empty() => {
                self.former_parents = Some(Arc::downgrade(&parents));
                Beneath::granted(&grant)
            }
            Some(parents) => Beneath::new(&grant.volume.below, Some(parents)),
            None => Beneath::granted(&grant),
        };
        if grant.volume.limits != old.limits {
            self.forgive(cx);
        }
        self.grant = grant;
        self.resume(cx);
    }

    /// Tries again whatever was set aside. Called with each grant, and about once a second.
    pub fn resume(&mut self, cx: &mut Context) {
        for parent_read in std::mem::take(&mut self.outdated) {
            let ParentRead { extent, with_data, purpose, class, .. } = parent_read;
            self.read_parent(cx, extent, with_data, purpose, class);
        }
        self.resume_flattening(cx);
        self.note_progress(cx);
    }

    pub fn has_set_aside(&self) -> bool {
        // Nothing says when a pin is dropped.
        let may_be_pinned = self.vacated_below < self.spec().layer;
        !self.outdated.is_empty() || self.flattening.is_some() || may_be_pinned
    }

    /// Notices what a manager is waiting to hear of.
    pub(super) fn note_progress(&mut self, cx: &mut Context) {
        self.review_meeting(cx);
        let layer = self.spec().layer;
        if self.vacated_below < layer
            && self.failure.is_none()
            && !self.streams.iter().any(|stream| stream.has_work_below(layer))
            && self.outstanding.requests.unpin_below(layer)
        {
            (self.vacated_below, cx.has_news) = (layer, true);
        }
        if self.flattening.is_some() {
            self.flatten(cx);
        }
        cx.has_news |= self.former_parents.take_if(|it| it.strong_count() == 0).is_some();
    }

    /// Starts a read of the sources alone.
    pub(super) fn read_parent(
        &mut self,
        cx: &mut Context,
        at: Extent,
        with_data: bool,
        purpose: Purpose,
        class: Class,
    ) {
        let sources = match &purpose {
            Purpose::Changes(request, since) => {
                let backing = &self.grant.backing;
                let baseline = backing.baselines.iter().find(|it| it.id == *since);
                let Some((Baseline { layers, .. }, own)) = baseline.zip(backing.sources.first())
                else {
                    return self.outstanding.requests.finish(cx, *request, Err(Error::NoBaseline));
                };
                Arc::from([Source { layers: layers.clone(), ..own.clone() }])
            }
            _ => self.sources().unwrap_or_default(),
        };
        let looks_ahead = match purpose {
            Purpose::Read(request) | Purpose::Changes(request, _) | Purpose::Piece(request) => {
                self.outstanding.requests.looks_ahead(request, at)
            }
            Purpose::Flatten => true,
        };
        let mut read = ParentRead::new(at, with_data, purpose, class, sources);
        read.ahead = looks_ahead.then_some(u32::MAX);
        cx.parent_reads.push_back(read);
    }

    pub fn finish_parent_read(&mut self, cx: &mut Context, mut parent_read: ParentRead) {
        match parent_read.obstacle.take() {
            _ if self.failure.is_some() => return,
            Some(Obstacle::Challenged(challenge)) => {
                let (spec, index) = (self.spec(), parent_read.extent.object.index);
                parent_read.detour = Some(match &parent_read.sources[0] {
                    own if spec.is_export() => (own.volume, own.group_of(index), challenge),
                    _ => (spec.id, spec.groups[spec.stripe_of(index)], challenge),
                });
                return cx.parent_reads.push_back(parent_read);
            }
            Some(_) if self.spec().is_export() => return self.set_aside(cx, parent_read),
            Some(Obstacle::Reshaped(shape)) => {
                return self.prove_attachment(cx, parent_read, shape);
            }
            // The clone's stream is about to be told the same, and that ends the attachment.
            Some(Obstacle::Fenced) => return self.prove_attachment(cx, parent_read, 0),
            // Only a clone that has been taken from this gateway can have lost a parent.
            Some(Obstacle::Gone) => parent_read.give_up(),
            None => {}
        }
        let empty_after = parent_read.empty_after();
        let ParentRead { extent, purpose, blocks, attestations, .. } = parent_read;
        drop(parent_read.sources);
        match purpose {
            Purpose::Read(request) | Purpose::Changes(request, _) => {
                self.outstanding.requests.finish_read(cx, request, extent, &blocks, empty_after);
            }
            Purpose::Piece(request) => {
                let stripe = self.spec().stripe_of(extent.object.index);
                self.with_stream(cx, stripe, |stream, cx, outstanding| {
                    stream.hear_parents(cx, outstanding, (request, extent), (&blocks, empty_after));
                });
            }
            Purpose::Flatten => self.underlay(cx, extent, &blocks, attestations),
        }
        self.note_progress(cx);
    }

    /// A clone's snapshot can be deleted only after this gateway has let go of it or been fenced
    /// out. So an answer from one of the clone's own groups shows, with no manager, that the
    /// snapshot still existed in a shape that was heard of before.
    fn prove_attachment(&mut self, cx: &mut Context, mut parent_read: ParentRead, shape: u64) {
        cx.rare.count(Rare::ParentReshaped);
        parent_read.proven_shape = Some(shape);
        let object = ObjectKey { layer: self.spec().layer, ..parent_read.extent.object };
        let extent = Extent { object, count: 1, ..parent_read.extent };
        let work = Work::Read { with_data: false, reader: Origin::Remote };
        let probe =
            Piece::new(self.outstanding.requests.begin_probe(parent_read), extent, work, &None);
        self.outstanding.requests.add_piece(probe.request, 0);
        // At the front, since what is queued may be waiting for this very parent read.
        let stripe = self.spec().stripe_of(object.index);
        self.streams[stripe].enqueue_first(cx, probe);
    }

    /// It starts again from the top: what it found missing there may since have been copied up.
    fn set_aside(&mut self, cx: &mut Context, parent_read: ParentRead) {
        let granted = &self.grant.backing.sources;
        let is_granted = |old: &Source| {
            granted.iter().any(|it| (it.volume, it.shape) == (old.volume, old.shape))
        };
        if parent_read.sources.iter().all(is_granted) {
            cx.rare.count(Rare::SourceOutdated);
            cx.routes.report_lost(parent_read.sources[0].group_of(parent_read.extent.object.index));
            self.outdated.push(parent_read);
        } else {
            let ParentRead { extent, with_data, purpose, class, .. } = parent_read;
            self.read_parent(cx, extent, with_data, purpose, class);
        }
    }
}
