//! Checking, for the scrub, that another counted copy has the same writes in one object.
//!
//! A checksum cannot show that a block is an older write's. Each counted copy compares itself with
//! the next, in a ring, so any difference among them shows at one that has the object.
//!
//! Invariant: a block is in dispute only if no operation that either side had applied explains the
//! difference. Nothing is mended, since versions do not tell a missed write from one that was cut off.

use std::collections::BTreeMap;

use holdfast_block::{Block, BlockSet, Content, DriveId, ObjectKey, Time, Version, VolumeId};
use holdfast_store::Change;
use holdfast_wire::peer::{Pulled, Query, SourceKind};

use super::pull::Asking;
use crate::commit::Position;
use crate::context::{Context, Purpose};
use crate::copy::{metadata, saved_fences};

const MAX_OBJECTS: usize = 256;

/// What the scrub wants compared next. It outlasts a change of primary, which ends any [`Comparison`].
pub enum NextComparison {
    None,
    Wanted {
        object: ObjectKey,
        until: Time,
    },
    /// Later objects are not waited for, or a stalled group would hold up the whole drive's scrub.
    GivenUp,
}

impl NextComparison {
    pub fn is_wanted(&self) -> bool {
        matches!(self, Self::Wanted { .. })
    }

    pub fn want(&mut self, cx: &mut Context, object: ObjectKey) {
        let until = match *self {
            Self::None => cx.now() + cx.timing().patience(),
            Self::GivenUp => cx.now(),
            Self::Wanted { until, .. } => {
                cx.local.counters.uncompared_objects += 1;
                until
            }
        };
        *self = Self::Wanted { object, until };
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        begin: impl FnOnce(&mut Context, ObjectKey) -> bool,
    ) {
        let Self::Wanted { object, until } = *self else { return };
        if !cx.route.record.counts(cx.me()) || begin(cx, object) {
            *self = Self::None;
        } else if cx.now() >= until {
            cx.local.counters.uncompared_objects += 1;
            *self = Self::GivenUp;
        }
    }
}

pub struct Comparison {
    pub object: ObjectKey,
    other: DriveId,
    started: Time,
    asking: Asking,
    own: Option<Vec<Option<Version>>>,
    /// With the other copy's head.
    theirs: Option<(Vec<Option<Version>>, Version)>,
    /// By operations since this copy's side was read.
    touched: BlockSet,
    /// It has taken so long that the scrub no longer waits for it.
    pub is_stuck: bool,
}

/// The blocks that were in dispute when they were last compared, as far as there is room to remember.
#[derive(Default)]
pub struct Disagreements {
    objects: BTreeMap<ObjectKey, BlockSet>,
    /// The first of them outlasts a restart. That keeps up the alarm, and the next scrub finds the rest.
    saved: Option<(ObjectKey, BlockSet)>,
}

pub fn versions_of(blocks: &[Block]) -> Vec<Option<Version>> {
    blocks.iter().map(|block| (block.content != Content::Lost).then_some(block.version)).collect()
}

impl Comparison {
    /// `None` unless this copy and another are counted.
    pub fn start(cx: &mut Context, object: ObjectKey) -> Option<Self> {
        let (record, me) = (&cx.route.record, cx.me());
        let mut ring = record.counted().chain(record.counted()).skip_while(|&drive| drive != me);
        let other = ring.nth(1).filter(|&drive| drive != me)?;
        let (asking, started, touched) = (Asking::new(cx), cx.now(), BlockSet::EMPTY);
        cx.local.read(record.id, object, BlockSet::ALL, false, Purpose::OwnSide { id: asking.id });
        Some(Self {
            object,
            other,
            started,
            asking,
            own: None,
            theirs: None,
            touched,
            is_stuck: false,
        })
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.asking.id == id
    }

    pub fn touch(&mut self, object: ObjectKey, blocks: BlockSet) {
        if object == self.object {
            self.touched = self.touched.union(blocks);
        }
    }

    pub fn handle_own_blocks(&mut self, blocks: &[Block]) {
        self.own = Some(versions_of(blocks));
    }

    pub fn handle_pulled(&mut self, cx: &Context, answer: Option<Pulled>) {
        match answer {
            Some(Pulled::Versions { versions, as_of }) => self.theirs = Some((versions, as_of)),
            _ => self.asking.ask_again_soon(cx),
        }
    }

    /// Says whether it is finished.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        position: Position,
        found: &mut Disagreements,
    ) -> bool {
        let object = self.object;
        if saved_fences::is_deleted(cx, object.volume) {
            return true;
        }
        self.is_stuck = cx.now() - self.started > cx.timing().patience();
        let Some((theirs, as_of)) = &self.theirs else {
            let source = (self.other, SourceKind::Whole { at_least: position.held });
            self.asking.send_if_due(cx, position.epoch, source, || Query::Versions { object });
            return false;
        };
        let Some(own) = self.own.as_ref().filter(|_| position.has_passed(*as_of)) else {
            return false;
        };
        let pairs = BlockSet::ALL.iter().zip(own.iter().zip(theirs));
        let differing =
            pairs.filter(|(_, (own, theirs))| own.zip(**theirs).is_some_and(|(a, b)| a != b));
        let blocks = differing.map(|(index, _)| index).collect::<BlockSet>().without(self.touched);
        if !blocks.is_empty() {
            let (group, drives) = (cx.group(), [cx.me(), self.other]);
            tracing::error!(%group, ?drives, ?object, ?blocks, "two copies hold different writes");
            cx.shared.post.has_news = true;
        }
        found.record(cx, object, blocks);
        true
    }
}

impl Disagreements {
    pub fn load(cx: &Context) -> Self {
        let saved = metadata::load(&cx.local.store, cx.group(), metadata::DISAGREEMENT);
        Self { objects: saved.into_iter().collect(), saved }
    }

    pub fn save(&mut self, cx: &mut Context) {
        let first = self.objects.first_key_value().map(|(&object, &blocks)| (object, blocks));
        if first != self.saved {
            let (name, value) =
                (metadata::DISAGREEMENT, first.map(|it| metadata::encode(cx.release(), &it)));
            // Without room it is tried again.
            if cx.submit(Change::Metadata { name, value }, None).is_ok() {
                self.saved = first;
            }
        }
    }

    fn record(&mut self, cx: &Context, object: ObjectKey, blocks: BlockSet) {
        self.objects.retain(|&it, _| it != object && !saved_fences::is_deleted(cx, it.volume));
        if !blocks.is_empty() && self.objects.len() < MAX_OBJECTS {
            self.objects.insert(object, blocks);
        }
    }

    pub fn overwritten(&mut self, object: ObjectKey, blocks: BlockSet) {
        if let Some(rest) = self.objects.remove(&object).map(|known| known.without(blocks))
            && !rest.is_empty()
        {
            self.objects.insert(object, rest);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    /// Each with its number in its volume.
    pub fn blocks(&self) -> impl Iterator<Item = (VolumeId, u64)> {
        self.objects.iter().flat_map(|(&object, blocks)| {
            blocks.iter().map(move |index| (object.volume, object.volume_block(index)))
        })
    }
}

#[cfg(test)]
mod tests;
