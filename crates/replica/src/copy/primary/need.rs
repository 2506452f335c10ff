//! The room that a guest's write or trim takes on each copy.
//!
//! Invariant: all that makes a store grow is charged to the credits. A copy that had to refuse a
//! numbered operation would end the epoch, and the resend would end the next one too.

use holdfast_block::{LayerId, VolumeId};
use holdfast_plant::planted;
use holdfast_wire::peer::{Ack, Operation, Room};
use holdfast_wire::stream::{ParentRelation, Write};

use super::sequencer::Sequencer;
use crate::context::Context;

/// The objects that one stream's trims may add on the smallest drives, and still count as modest.
const MODEST: u64 = 32;

#[derive(Clone, Copy)]
pub enum Need {
    Data {
        blocks: u16,
    },
    Markers {
        room: u8,
        is_new_object: bool,
    },
    /// A clone that is being flattened records that its parent has lost these blocks.
    LossMarkers,
    /// Zeros over nothing, with nothing beneath to hide; or a parent's blocks that must not show.
    Nothing,
}

impl Need {
    pub fn of(cx: &Context, sequencer: &Sequencer, write: &Write) -> Self {
        let object = write.extent.object;
        let has_lost_data = cx.route.record.loss_of(object.volume).is_some();
        let is_copy_up = write.parent_relation == ParentRelation::CopyUp;
        // The parent's blocks would show through where the clone's own are lost.
        if is_copy_up && has_lost_data && !planted("flatten-fills-lost-blocks") {
            return Self::Nothing;
        } else if write.payload.is_some() {
            return Self::Data { blocks: write.extent.count };
        } else if is_copy_up {
            return Self::LossMarkers;
        }
        let is_new_object = !sequencer.may_hold(cx, object, object.layer);
        let must_hide = || {
            let has_beneath = write.parent_relation == ParentRelation::Covering
                || has_lost_data
                || sequencer.may_hold(cx, object, LayerId(0))
                || (object.layer > LayerId(0) && planted("markers-over-nothing"));
            has_beneath && !planted("trim-uncovers-ancestor")
        };
        if is_new_object && !must_hide() {
            return Self::Nothing;
        } else if planted("markers-take-no-room") {
            return Self::Markers { room: 0, is_new_object: false };
        }
        let room = cx.local.store.room_to_zero(cx.group(), write.extent);
        Self::Markers { room: room.try_into().expect("an object has two maps"), is_new_object }
    }

    pub fn blocks(self) -> u64 {
        match self {
            Self::Data { blocks } => blocks.into(),
            Self::Markers { room, .. } => room.into(),
            Self::LossMarkers => Operation::MAPS_OF_AN_OBJECT,
            Self::Nothing => 0,
        }
    }

    /// A write that its guest was told had succeeded is never refused, and may use the reserve. But
    /// only the gateway knows which writes those are, so beyond its volume's share it waits.
    pub fn room_in_reserve(self, cx: &Context, sequencer: &Sequencer, volume: VolumeId) -> Room {
        if planted("reserve-unshared") {
            return Room::Plenty;
        }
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

    /// A trim that may free something can use the reserve. One that only adds an object is refused
    /// before writes are, since one request can add thousands. It does not wait for the drive to
    /// reclaim space, which never ends while others write. The volumes whose trims have added many
    /// objects are refused first, so that their neighbours' occasional zeroing goes on.
    pub fn room(self, cx: &Context, sequencer: &Sequencer, objects_added: u64) -> Room {
        let is_crowded = || {
            let is_modest = objects_added < (cx.local.store.layout().max_objects >> 12).max(MODEST);
            let refuses = |ack: Ack| if is_modest { ack.is_overcrowded } else { ack.is_crowded };
            sequencer.awaited().any(|progress| refuses(progress.ack))
                && !planted("markers-fill-the-directory")
        };
        match self {
            Self::Markers { is_new_object: true, .. } if is_crowded() => Room::Full,
            Self::Data { .. } | Self::LossMarkers | Self::Markers { is_new_object: true, .. } => {
                sequencer.room()
            }
            Self::Markers { .. } | Self::Nothing => Room::Plenty,
        }
    }
}
