//! The room that a guest's write or trim takes on each copy.
//!
//! Invariant: all that makes a store grow is charged to the credits. A copy that had to refuse a
//! numbered operation would end the epoch, and the resend would end the next one too.

use holdfast_block::{LayerId, ObjectKey, VolumeId};
use holdfast_store::Peek;
use holdfast_wire::peer::{Operation, Room};
use holdfast_wire::stream::{ParentRelation, Write};

use super::sequencer::Sequencer;
use crate::context::{Context, Purpose, Rare};

#[derive(Clone, Copy)]
pub enum Need {
    Data {
        blocks: u16,
    },
    Markers {
        is_new_object: bool,
    },
    /// A clone that is being flattened records that its parent has lost these blocks.
    LossMarkers {
        blocks: u16,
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
        Self { read: Some(id), top_layer: sequencer.top_unapplied_layer(cx, object) }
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
            return Some(Self::LossMarkers { blocks: write.extent.count });
        }
        let top_layer = match sequencer.top_layer(cx, object) {
            Peek::Unknown => beneath.filter(|it| it.read.is_none())?.top_layer,
            Peek::Nothing => None,
            Peek::Layer(layer) => Some(layer),
        };
        let is_new_object = top_layer != Some(object.layer);
        let must_hide = || {
            write.parent_relation == ParentRelation::Covering
                || has_lost_data
                || top_layer.is_some()
        };
        if is_new_object && !must_hide() {
            return Some(Self::Nothing);
        }
        Some(Self::Markers { is_new_object })
    }

    pub fn blocks(self) -> u64 {
        match self {
            Self::Data { blocks } => blocks.into(),
            Self::Markers { .. } => Operation::credits_for_markers(1),
            Self::LossMarkers { blocks } => Operation::credits_for_markers(blocks.into()),
            Self::Nothing => 0,
        }
    }

    /// A write that its guest was told had succeeded is never refused, and may use the reserve. But
    /// only the gateway knows which writes those are, so beyond its volume's share it waits.
    pub fn room_in_reserve(self, cx: &Context, sequencer: &Sequencer, volume: VolumeId) -> Room {
        let used =
            cx.local.reservations.reserve_used.get(&cx.group()).and_then(|it| it.get(&volume));
        match used.zip(sequencer.reserve_share()) {
            Some((&used, share)) if used > share && self.blocks() > 0 => Room::Reclaiming,
            _ => Room::Plenty,
        }
    }

    pub fn charge_to_reserve(self, cx: &mut Context, sequencer: &Sequencer, volume: VolumeId) {
        if sequencer.reserve_share().is_some() {
            let group = cx.local.reservations.reserve_used.entry(cx.route.record.id).or_default();
            *group.entry(volume).or_default() += self.blocks();
        }
    }

    /// A trim that may free something can use the reserve. One that only adds markers is a write
    /// like any other.
    pub fn room(self, sequencer: &Sequencer) -> Room {
        match self {
            Self::Data { .. }
            | Self::LossMarkers { .. }
            | Self::Markers { is_new_object: true } => sequencer.room(),
            Self::Markers { .. } | Self::Nothing => Room::Plenty,
        }
    }
}
