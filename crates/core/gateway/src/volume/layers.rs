//! A volume's place in its history: the layer it writes, what shows through, and what it rests on.
//!
//! Invariant: a request works wholly in the layer that was current when it was submitted. So a
//! snapshot holds exactly the writes submitted before one instant, and nobody waits for it.

use std::sync::Arc;

use holdfast_block::{Extent, LayerId, Layers, ObjectKey};
use holdfast_map::{Baseline, Grant, Source};

use super::Volume;
use crate::context::{Context, Rare};
use crate::flow::Class;
use crate::parent_read::{Obstacle, ParentRead, Purpose};
use crate::stream::{Beneath, Piece, Work};
use crate::{Error, Origin};

pub fn sources_of(grant: &Grant) -> Option<Arc<[Source]>> {
    Some(&grant.backing.sources[..]).filter(|it| !it.is_empty()).map(Arc::from)
}

/// Whether they are the same snapshots, and some volume of theirs has moved.
fn have_moved(old: &[Source], new: &[Source]) -> bool {
    old.len() == new.len() && old.iter().zip(new).any(|(old, new)| old.volume < new.volume)
}

impl Volume {
    pub(super) fn sources(&self) -> Option<Arc<[Source]>> {
        self.sources.clone()
    }

    /// What showed through `layer` while it was being written.
    pub(super) fn beneath(&self, layer: LayerId) -> Option<Arc<Beneath>> {
        match layer == self.spec().layer {
            true => self.beneath.clone(),
            false => Beneath::new(self.spec(), layer, self.sources()),
        }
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
        if self.spec().is_export() {
            self.outstanding.requests.forget_voids();
        }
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
        let have_parents_moved = have_moved(&self.grant.backing.sources, &grant.backing.sources);
        if scope(&grant) != scope(&self.grant) || have_parents_moved {
            // A body that it has left has no permit.
            let is_kept = |body| grant.volume.all_bodies().any(|it| it.0 == body);
            let kept = self.streams.iter_mut().filter(|it| is_kept(it.address().0));
            kept.for_each(|stream| stream.show_new_permit(cx));
        }
        // A clone's sources can only move, or end.
        let parents = self.sources().filter(|_| !grant.volume.is_export() && !have_parents_moved);
        self.sources = match parents {
            Some(parents) if grant.backing.sources.is_empty() => {
                self.former_parents = Some(Arc::downgrade(&parents));
                None
            }
            parents => parents.or_else(|| sources_of(&grant)),
        };
        self.beneath = Beneath::new(&grant.volume, grant.volume.layer, self.sources());
        if grant.volume.limits != old.limits {
            self.forgive(cx);
        }
        let old = std::mem::replace(&mut self.grant, grant);
        self.follow_bodies(cx, &old.volume);
        self.resume(cx);
    }

    /// Tries again whatever was set aside. Called with each grant, and about once a second.
    pub fn resume(&mut self, cx: &mut Context) {
        for parent_read in std::mem::take(&mut self.outdated) {
            if self.spec().is_export() {
                let ParentRead { extent, with_data, purpose, class, .. } = parent_read;
                self.read_parent(cx, extent, with_data, purpose, class);
            } else if let Some(parent_read) = self.follow_parents(cx, parent_read) {
                self.prove_attachment(cx, parent_read, 0);
            }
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
        if self.awaits_fences {
            self.review_fences(cx);
        }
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
                    _ => (spec.body_id(), spec.groups[spec.stripe_of(index)], challenge),
                });
                return cx.parent_reads.push_back(parent_read);
            }
            Some(_) if self.spec().is_export() => return self.set_aside(cx, parent_read),
            Some(Obstacle::Reshaped(shape)) => {
                return self.prove_attachment(cx, parent_read, shape);
            }
            // The clone's stream is about to be told the same, and that ends the attachment.
            Some(Obstacle::Fenced) => return self.prove_attachment(cx, parent_read, 0),
            // Either it has moved, or the clone has been taken from this gateway. The next try shows which.
            Some(Obstacle::Gone) => {
                let waiting = self.follow_parents(cx, parent_read);
                return self.outdated.extend(waiting);
            }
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
                let stripe = self.spec().place_of(extent.object);
                self.with_stream(cx, stripe, |stream, cx, outstanding| {
                    stream.hear_parents(cx, outstanding, (request, extent), (&blocks, empty_after));
                });
            }
            Purpose::Flatten => self.underlay(cx, extent, &blocks, attestations),
        }
        self.note_progress(cx);
    }

    /// For a clone's read that has found a body gone. It is returned if the grant knows of no other place.
    fn follow_parents(&mut self, cx: &mut Context, mut read: ParentRead) -> Option<ParentRead> {
        let has_clone_moved = read.detour.is_some_and(|it| it.0 != self.spec().body_id());
        match self.sources() {
            Some(sources) if has_clone_moved || have_moved(&read.sources, &sources) => {
                cx.rare.count(Rare::ParentMoved);
                read.follow(sources);
            }
            Some(_) => return Some(read),
            None if matches!(read.purpose, Purpose::Flatten) => read.give_up(),
            // It has been flattened meanwhile.
            None => {
                read.follow(Arc::default());
                read.runs = [Layers::up_to(LayerId(0))].into();
            }
        }
        cx.parent_reads.push_back(read);
        None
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
        let stripe = self.spec().place_of(object);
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
