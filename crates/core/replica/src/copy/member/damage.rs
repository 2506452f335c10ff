//! The blocks of this copy that are, or may be, damaged.
//!
//! Invariant: the store is the judge of each block, but no damage that has been noticed is forgotten.
//! A span of objects that covers all of it is saved, and is searched again after a restart. So the
//! copy can always say which drives it may still need, and those are not erased. A read that
//! failed shows nothing about its block, so such blocks are kept apart, to be tried again.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{
    Block, BlockSet, Content, DriveId, LayerId, OBJECT_BLOCKS, ObjectKey, VolumeId,
};
use holdfast_map::GroupRecord;
use holdfast_store::Change;
use serde::{Deserialize, Serialize};

use crate::context::{Context, before_volume};
use crate::copy::metadata;

use super::comparison::Disagreements;

const MAX_OBJECTS: usize = 4096;
/// Guests may wait for the repair of these.
const MOST_ASKED_FOR: usize = 64;

#[derive(Default)]
pub struct Damage {
    /// To be repaired.
    suspects: BTreeMap<ObjectKey, BlockSet>,
    /// Some of those, whose damage another copy's pull has met.
    asked_for: BTreeSet<ObjectKey>,
    /// No drive that answered had these when last asked.
    lost: BTreeMap<ObjectKey, BlockSet>,
    /// Those of them that some drive failed to read then, by that drive.
    unreadable: BTreeMap<DriveId, BTreeMap<ObjectKey, BlockSet>>,
    /// The drives that failed to read a block for which there was no room in the list.
    unreadable_in_overflow: BTreeSet<DriveId>,
    pub disagreements: Disagreements,
    /// It may hold more of those, for which there was no room in the list.
    overflow: Option<Span>,
    /// It may hold damage that is on neither list.
    forgotten: Option<Span>,
    /// The drives that did not answer when they were asked for some block that is lost.
    unasked: BTreeSet<DriveId>,
    /// The suspects that one of those has yet to be asked for, now that it answers.
    to_ask_again: BTreeMap<ObjectKey, BlockSet>,
    saved: Option<Span>,
    /// What a repair has just been sent. It is current only until the next write, so take it at once.
    pub fetched: Option<(ObjectKey, Vec<(u16, Block)>)>,
}

/// The objects that follow `after`, up to `last`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    after: Option<ObjectKey>,
    last: ObjectKey,
}

impl Span {
    fn of(object: ObjectKey) -> Self {
        let after = match (object.index.checked_sub(1), object.layer.0.checked_sub(1)) {
            (_, Some(layer)) => Some(ObjectKey { layer: LayerId(layer), ..object }),
            (Some(index), None) => Some(ObjectKey { index, layer: LayerId(u32::MAX), ..object }),
            (None, None) => before_volume(object.volume),
        };
        Self { after, last: object }
    }

    fn around(spans: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let join =
            |a: Self, b: Self| Self { after: a.after.min(b.after), last: a.last.max(b.last) };
        spans.into_iter().flatten().reduce(join)
    }
}

impl Damage {
    pub fn load(cx: &Context) -> Self {
        let saved = metadata::load(&cx.local.store, cx.group(), metadata::DAMAGE);
        Self { forgotten: saved, saved, disagreements: Disagreements::load(cx), ..Self::default() }
    }

    /// Must come before any record that would keep a later sync from meeting the damage again.
    pub fn save(&mut self, cx: &mut Context) {
        self.disagreements.save(cx);
        let ends = [&self.suspects, &self.lost].map(|it| [it.keys().next(), it.keys().next_back()]);
        let listed = ends.into_iter().flatten().map(|end| end.copied().map(Span::of));
        let span = Span::around(listed.chain([self.overflow, self.forgotten]));
        if span != self.saved {
            let value = span.as_ref().map(|it| metadata::encode(cx.release(), it));
            // Without room it is tried again. A store that has failed reports that by itself.
            if cx.submit(Change::Metadata { name: metadata::DAMAGE, value }, None).is_ok() {
                self.saved = span;
            }
        }
    }

    /// Where the search for forgotten damage must go on, if it must.
    pub fn forgotten_after(&self) -> Option<Option<ObjectKey>> {
        self.forgotten.map(|span| span.after)
    }

    /// That search has found `next` to be the first object that follows `after`.
    pub fn recall(&mut self, after: Option<ObjectKey>, next: Option<ObjectKey>) {
        if let Some(span) = self.forgotten.take_if(|span| span.after == after)
            && let Some(object) = next.filter(|&object| object <= span.last)
        {
            self.insist(object, BlockSet::ALL);
            self.forgotten = (object < span.last).then_some(Span { after: next, ..span });
        }
    }

    /// The drives that may have a block which this copy lacks, and have yet to be asked for it.
    pub fn needs(&self, record: &GroupRecord) -> Vec<DriveId> {
        if !self.to_ask_again.is_empty() || self.has_new_damage() {
            record.drives().filter(|&drive| record.may_hold_blocks(drive)).collect()
        } else {
            self.unasked(record)
        }
    }

    /// Whether there may be damage that no repair has been tried on.
    pub fn has_new_damage(&self) -> bool {
        let is_new = |(object, blocks): (_, &BlockSet)| {
            !blocks.without(self.lost.get(object).copied().unwrap_or_default()).is_empty()
        };
        self.forgotten.is_some() || self.suspects.iter().any(is_new)
    }

    pub fn unasked(&self, record: &GroupRecord) -> Vec<DriveId> {
        let unasked = self.unasked.iter().copied().filter(|_| self.has_lost_blocks());
        unasked.filter(|&drive| record.may_hold_blocks(drive)).collect()
    }

    /// A drive may have just been taken back, with blocks that nobody has asked it for.
    pub fn note_members(&mut self, record: &GroupRecord) {
        if self.has_lost_blocks() {
            let members = record.drives().filter(|&drive| record.may_hold_blocks(drive));
            self.unasked.extend(members.filter(|&drive| !record.counts(drive)));
        }
    }

    /// One of those answers now.
    pub fn ask_again(&mut self) {
        self.try_again();
        self.search_overflow();
        (self.unasked, self.to_ask_again) = (BTreeSet::new(), self.suspects.clone());
    }

    fn search_overflow(&mut self) {
        self.forgotten = Span::around([self.forgotten, self.overflow.take()]);
        self.unreadable_in_overflow.clear();
    }

    /// The lost blocks that some drive has failed to read. Nothing may make their loss final.
    pub fn unreadable(&self, object: ObjectKey) -> BlockSet {
        if !self.unreadable_in_overflow.is_empty() {
            return BlockSet::ALL;
        }
        let by_drive = self.unreadable.values().filter_map(|it| it.get(&object));
        by_drive.fold(BlockSet::EMPTY, |all, &blocks| all.union(blocks))
    }

    pub fn failed_readers(&self) -> BTreeSet<DriveId> {
        self.unreadable.keys().chain(&self.unreadable_in_overflow).copied().collect()
    }

    /// Nothing announces that read errors have passed.
    pub fn read_again(&mut self) {
        for (&object, &blocks) in self.unreadable.values().flatten() {
            add(&mut self.suspects, object, blocks);
        }
        if !self.unreadable_in_overflow.is_empty() {
            self.search_overflow();
        }
    }

    fn has_lost_blocks(&self) -> bool {
        !self.lost.is_empty() || self.overflow.is_some()
    }

    /// Whether it lists any block that a write would make good.
    pub fn watches_writes(&self) -> bool {
        !(self.lost.is_empty() && self.unreadable.is_empty() && self.disagreements.is_empty())
    }

    pub fn is_empty(&self) -> bool {
        !self.has_suspects() && !self.has_lost_blocks() && self.forgotten.is_none()
    }

    pub fn suspect(&mut self, object: ObjectKey, blocks: BlockSet) {
        if self.suspects.len() < MAX_OBJECTS {
            self.insist(object, blocks);
        } else if !blocks.is_empty() {
            self.forgotten = Span::around([self.forgotten, Some(Span::of(object))]);
        }
    }

    /// Must come before `blocks` are stored.
    pub fn note_markers(&mut self, cx: &mut Context, object: ObjectKey, blocks: &[(u16, Block)]) {
        let markers =
            blocks.iter().filter(|(at, it)| it.content == Content::Lost && *at < OBJECT_BLOCKS);
        self.suspect(object, markers.map(|&(index, _)| index).collect());
        self.save(cx);
    }

    /// For damage met while answering another copy, which must not start them asking each other
    /// for ever.
    pub fn suspect_unless_lost(&mut self, object: ObjectKey, blocks: BlockSet) {
        let blocks = blocks.without(self.beyond_repair(object));
        self.suspect(object, blocks);
        if !blocks.is_empty() && self.asked_for.len() < MOST_ASKED_FOR {
            self.asked_for.insert(object);
        }
    }

    /// Damage that another copy has met here, and that no repair has dealt with since.
    pub fn take_asked_for(&mut self) -> Option<(ObjectKey, BlockSet)> {
        let mut objects = std::iter::from_fn(|| self.asked_for.pop_first());
        objects.find_map(|object| Some((object, *self.suspects.get(&object)?)))
    }

    /// For a guest's read, which waits for the repair and so bounds itself.
    pub fn insist(&mut self, object: ObjectKey, blocks: BlockSet) {
        add(&mut self.suspects, object, blocks);
    }

    /// A new epoch, or a change, may count a copy that has what the others lost.
    pub fn try_again(&mut self) {
        for (&object, &blocks) in &self.lost {
            add(&mut self.suspects, object, blocks);
        }
    }

    pub fn suspects(&self) -> impl Iterator<Item = (ObjectKey, BlockSet)> {
        self.suspects.iter().map(|(&object, &blocks)| (object, blocks))
    }

    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    pub fn is_repairing(&self, object: ObjectKey) -> bool {
        self.suspects.contains_key(&object)
    }

    /// An object can stay under repair for ever, if its other blocks are suspected anew during each attempt.
    pub fn is_repairing_any(&self, objects: &[ObjectKey], blocks: BlockSet) -> bool {
        let mut suspects = objects.iter().filter_map(|object| self.suspects.get(object));
        suspects.any(|it| !it.intersection(blocks).is_empty())
    }

    /// The blocks that no drive had when last asked, as far as there is room to remember.
    pub fn beyond_repair(&self, object: ObjectKey) -> BlockSet {
        if self.lost.len() >= MAX_OBJECTS {
            return BlockSet::ALL;
        }
        self.lost.get(&object).copied().unwrap_or_default()
    }

    /// A repair has dealt with `tried`, and `lost` of them are beyond it. The `unasked` did not answer.
    pub fn conclude(
        &mut self,
        object: ObjectKey,
        tried: BlockSet,
        lost: BlockSet,
        unasked: &[DriveId],
        failed_reads: &[(DriveId, BlockSet)],
    ) {
        if !self.has_lost_blocks() {
            self.unasked.clear();
        }
        remove(&mut self.suspects, object, tried);
        remove(&mut self.to_ask_again, object, tried);
        self.asked_for.remove(&object);
        self.overwritten(object, tried);
        let failed = failed_reads.iter().map(|&(drive, blocks)| (drive, blocks.intersection(lost)));
        let failed = failed.filter(|(_, blocks)| !blocks.is_empty());
        if self.lost.len() < MAX_OBJECTS {
            add(&mut self.lost, object, lost);
            for (drive, blocks) in failed {
                add(self.unreadable.entry(drive).or_default(), object, blocks);
            }
        } else if !lost.is_empty() {
            self.unreadable_in_overflow.extend(failed.map(|(drive, _)| drive));
            self.overflow = Span::around([self.overflow, Some(Span::of(object))]);
        }
        self.unasked.extend(unasked.iter().filter(|_| !lost.is_empty()));
    }

    pub fn overwritten(&mut self, object: ObjectKey, blocks: BlockSet) {
        remove(&mut self.lost, object, blocks);
        self.unreadable.retain(|_, objects| {
            remove(objects, object, blocks);
            !objects.is_empty()
        });
    }

    pub fn retain_volumes(&mut self, keep: impl Fn(VolumeId) -> bool) {
        self.lost.retain(|object, _| keep(object.volume));
        self.unreadable.retain(|_, objects| {
            objects.retain(|object, _| keep(object.volume));
            !objects.is_empty()
        });
    }

    pub fn lost(&self) -> impl Iterator<Item = (ObjectKey, u16)> {
        self.lost
            .iter()
            .flat_map(|(&object, blocks)| blocks.iter().map(move |index| (object, index)))
    }
}

fn add(sets: &mut BTreeMap<ObjectKey, BlockSet>, object: ObjectKey, blocks: BlockSet) {
    if !blocks.is_empty() {
        let set = sets.entry(object).or_default();
        *set = set.union(blocks);
    }
}

fn remove(sets: &mut BTreeMap<ObjectKey, BlockSet>, object: ObjectKey, blocks: BlockSet) {
    if let Some(set) = sets.remove(&object) {
        add(sets, object, set.without(blocks));
    }
}

#[test]
fn golden_bytes() {
    holdfast_golden::values::<Span>("copy-damage");
}
