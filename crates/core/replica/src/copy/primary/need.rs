//! The room that a guest's write or trim takes on each copy.
//!
//! Invariant: all that makes a store grow is charged to the credits. A copy that had to refuse a
//! numbered operation would end the epoch, and the resend would end the next one too. Only a trim
//! that is known to free data may use the last of a drive's reserve.

use holdfast_block::{Block, BlockSet, Content, Extent, LayerId, ObjectKey};
use holdfast_store::Peek;
use holdfast_wire::peer::{Operation, Room};
use holdfast_wire::stream::{ParentRelation, Write};

use super::space;
use crate::commit::Sequencer;
use crate::context::{Context, Purpose, Rare, Tier};

/// As [`Operation::credits_for_markers`] counts them.
const MARKERS_IN_A_BLOCK: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Data {
        blocks: u16,
    },
    /// A trim that is not known to free anything.
    Marker,
    /// A trim of data in its own layer. Its marker takes less than that gives back.
    Freeing,
    /// The part of a block at either end of a trim, which has to be written as data. If it `replaces`
    /// data in its own layer, it soon gives back what it takes.
    EndOfTrim {
        replaces: bool,
    },
    /// A clone that is being flattened records that its parent has lost these blocks.
    LossMarkers {
        blocks: BlockSet,
    },
    /// Zeros over nothing, with nothing beneath to hide; or a parent's blocks that must not show.
    Nothing,
}

/// What lies at and beneath a trim, where the store has to read its index to tell. The answer is
/// kept here, because the store's cache may have dropped those nodes again by the trim's next turn.
///
/// It stays true while the trim waits. The volume's later writes wait behind the trim, and a merge
/// of layers puts nothing where there was nothing.
pub struct Beneath {
    /// The store's read, until it has been answered.
    read: Option<u64>,
    top_layer: Option<LayerId>,
}

impl Beneath {
    pub fn ask(cx: &mut Context, sequencer: &Sequencer, object: ObjectKey) -> Self {
        let (id, group) = (cx.shared.nonce(), cx.group());
        cx.count(Rare::TrimWaitedForIndex);
        cx.local.load_layers(group, object, Purpose::Trim { id });
        Self { read: Some(id), top_layer: top_unapplied_layer(cx, sequencer, object) }
    }

    /// False if that is not the answer to this read.
    pub fn handle_answer(&mut self, id: u64, top_layer: Option<LayerId>) -> bool {
        let is_awaited = self.read.take_if(|read| *read == id).is_some();
        if is_awaited {
            self.top_layer = self.top_layer.max(top_layer);
        }
        is_awaited
    }
}

/// What the blocks of a write without data hold. A trim asks only while room is short. It stays true as
/// [`Beneath`] does.
pub struct Survey {
    /// Of the trim's layer, and through all layers, until they have been answered.
    reads: [Option<u64>; 2],
    extent: Extent,
    has_data: bool,
    /// The blocks that have a trim's marker in this layer already.
    trimmed: BlockSet,
    /// Those that have anything at all, in this layer or beneath it.
    present: BlockSet,
}

impl Survey {
    /// The store must have all the volume's earlier writes.
    pub fn ask(cx: &mut Context, extent: Extent) -> Self {
        let (group, [own, all]) = (cx.group(), [cx.shared.nonce(), cx.shared.nonce()]);
        cx.local.read(group, extent.object, extent.blocks(), false, Purpose::Trim { id: own });
        cx.local.load_layers(group, extent.object, Purpose::Trim { id: all });
        let (has_data, trimmed, present) = Default::default();
        Self { reads: [Some(own), Some(all)], extent, has_data, trimmed, present }
    }

    /// False if that is not the answer to one of its reads.
    pub fn handle_answer(&mut self, id: u64, blocks: &[Block]) -> bool {
        if self.reads[0].take_if(|read| *read == id).is_some() {
            self.has_data = blocks.iter().any(|it| matches!(it.content, Content::Data { .. }));
            let trimmed =
                self.extent.indices().zip(blocks).filter(|(_, it)| it.content == Content::Zero);
            self.trimmed = trimmed.map(|(index, _)| index).collect();
        } else if self.reads[1].take_if(|read| *read == id).is_some() {
            let is_present = |&index: &u16| blocks[usize::from(index)].content != Content::Absent;
            self.present = self.extent.indices().filter(is_present).collect();
        } else {
            return false;
        }
        true
    }
}

impl Need {
    /// `None` for a trim that has to wait until the store has read what lies beneath it.
    pub fn of(
        cx: &Context,
        sequencer: &Sequencer,
        write: &Write,
        beneath: Option<&Beneath>,
    ) -> Option<Self> {
        let object = write.extent.object;
        let has_lost_data = cx.route.record.loss_of(object.volume).is_some();
        let is_copy_up = write.parent_relation == ParentRelation::CopyUp;
        // The parent's blocks would show through where the clone's own are lost.
        if is_copy_up && has_lost_data {
            return Some(Self::Nothing);
        } else if write.payload.is_some() {
            return Some(Self::Data { blocks: write.extent.count });
        } else if is_copy_up {
            return Some(Self::LossMarkers { blocks: write.extent.blocks() });
        }
        let top_layer = match top_layer(cx, sequencer, object) {
            Peek::Unknown => beneath.filter(|it| it.read.is_none())?.top_layer,
            Peek::Nothing => None,
            Peek::Layer(layer) => Some(layer),
        };
        let must_hide = write.parent_relation == ParentRelation::Covering
            || has_lost_data
            || top_layer.is_some();
        Some(if must_hide { Self::Marker } else { Self::Nothing })
    }

    pub fn blocks(self) -> u64 {
        match self {
            Self::Data { blocks } => blocks.into(),
            Self::Marker | Self::Freeing => Operation::credits_for_markers(1),
            Self::LossMarkers { blocks } => Operation::credits_for_markers(blocks.len() as u64),
            Self::EndOfTrim { .. } => 1,
            Self::Nothing => 0,
        }
    }

    /// What a trim, or a write that would leave markers, really needs, now that its blocks have been looked at.
    /// `None` until they have.
    pub fn surveyed(cx: &Context, write: &Write, survey: &Survey) -> Option<Self> {
        if survey.reads != [None; 2] {
            return None;
        }
        // After an accepted loss, even an old marker may read as an error.
        let has_lost_data = cx.route.record.loss_of(write.extent.object.volume).is_some();
        if let Some(payload) = &write.payload {
            // A clone's padded write is merged only with a block that the clone itself has.
            let is_void = survey.present.without(survey.trimmed).is_empty()
                && payload.bytes.iter().all(|&byte| byte == 0);
            let end = Self::EndOfTrim { replaces: survey.has_data };
            return Some(if is_void && !has_lost_data { Self::Nothing } else { end });
        }
        // An earlier try may have copied the block before the parent lost it.
        if write.parent_relation == ParentRelation::CopyUp {
            let blocks = write.extent.blocks().without(survey.present);
            return Some(if blocks.is_empty() {
                Self::Nothing
            } else {
                Self::LossMarkers { blocks }
            });
        }
        let is_covering = write.parent_relation == ParentRelation::Covering;
        let showing = if is_covering { write.extent.blocks() } else { survey.present };
        Some(match has_lost_data || !showing.without(survey.trimmed).is_empty() {
            _ if survey.has_data => Self::Freeing,
            true => Self::Marker,
            false => Self::Nothing,
        })
    }

    /// The tier of the reserve that it may use a share of.
    fn shared_tier(self, write: &Write) -> Option<Tier> {
        match self {
            Self::Nothing | Self::Freeing => None,
            _ if write.acknowledged => Some(Tier::Resends),
            Self::Marker | Self::EndOfTrim { replaces: false } => Some(Tier::Markers),
            Self::Data { .. } | Self::EndOfTrim { .. } | Self::LossMarkers { .. } => None,
        }
    }

    /// A write that its guest was told had succeeded is never refused, and may use the reserve. But
    /// only the gateway knows which writes those are, so beyond its volume's share it waits. A trim
    /// that frees nothing has a share too, and beyond that is a write like any other.
    pub fn room(self, cx: &Context, sequencer: &Sequencer, write: &Write) -> Room {
        let is_within_share = |tier| {
            let group = cx.local.reservations.reserve_used.get(&cx.group());
            let used = group.and_then(|it| it.get(&(write.extent.object.volume, tier)));
            let used = used.copied().unwrap_or(0);
            let used =
                if tier == Tier::Markers { Operation::credits_for_markers(used) } else { used };
            space::allowance(sequencer, tier)
                .is_none_or(|it| used <= it.share && self.blocks() <= it.blocks)
        };
        let is_copy_up = write.parent_relation == ParentRelation::CopyUp;
        match self {
            Self::Nothing | Self::Freeing => Room::Plenty,
            Self::EndOfTrim { replaces: true }
                if space::allowance(sequencer, Tier::Upkeep).is_none_or(|it| it.blocks > 0) =>
            {
                Room::Plenty
            }
            _ if self.shared_tier(write).is_some_and(is_within_share) => Room::Plenty,
            _ if write.acknowledged => Room::Reclaiming,
            // Flattening can wait, and tries again by itself.
            _ if is_copy_up && space::lacks_headroom(sequencer) => Room::Full,
            _ => sequencer.room(),
        }
    }

    /// For a write that has found less than plenty of room. Only a guest's data is worth its project's trash.
    #[cold]
    pub fn note_shortage(self, cx: &mut Context, write: &Write, room: Room) {
        if matches!(self, Self::Data { .. }) && write.parent_relation != ParentRelation::CopyUp {
            let (now, group) = (cx.now(), cx.group());
            cx.local.reservations.note_held_up(now, (group, write.extent.object.volume), room);
        }
    }

    pub fn charge_to_reserve(self, cx: &mut Context, sequencer: &Sequencer, write: &Write) {
        // A trim that frees its own layer's data may hide more beneath.
        if matches!(self, Self::Marker | Self::Freeing) {
            let now = cx.now();
            cx.local.reservations.note_hiding_trim(now, write.extent.object.volume);
        }
        let Some(tier) = self.shared_tier(write) else { return };
        let Some(allowance) = space::allowance(sequencer, tier) else { return };
        assert!(
            self.blocks() <= allowance.blocks,
            "a write took room that is kept for making room"
        );
        let group = cx.local.reservations.reserve_used.entry(cx.route.record.id).or_default();
        let is_among_markers = tier == Tier::Markers && write.payload.is_some();
        let charge = if is_among_markers { MARKERS_IN_A_BLOCK } else { self.blocks() };
        *group.entry((write.extent.object.volume, tier)).or_default() += charge;
    }
}

/// The last operation that is in this copy's store.
pub fn applied(cx: &Context, sequencer: &Sequencer) -> u64 {
    let head = cx.local.store.head(cx.group());
    if head.epoch == sequencer.epoch() { head.number() } else { 0 }
}

/// The highest layer, from the object's own down, that has anything at its place, or will once
/// this copy has applied all that is numbered.
fn top_layer(cx: &Context, sequencer: &Sequencer, object: ObjectKey) -> Peek {
    let stored = cx.local.store.top_layer(cx.group(), object);
    match (stored, top_unapplied_layer(cx, sequencer, object)) {
        (Peek::Layer(stored), Some(written)) => Peek::Layer(stored.max(written)),
        (Peek::Nothing, Some(written)) => Peek::Layer(written),
        (stored, _) => stored,
    }
}

/// The same for the writes alone that are numbered but not yet in this copy's store.
fn top_unapplied_layer(cx: &Context, sequencer: &Sequencer, object: ObjectKey) -> Option<LayerId> {
    let keys = ObjectKey { layer: LayerId(0), ..object }..=object;
    let written = sequencer.written_after(applied(cx, sequencer));
    written.filter(|key| keys.contains(key)).map(|key| key.layer).max()
}

#[cfg(test)]
mod tests;
