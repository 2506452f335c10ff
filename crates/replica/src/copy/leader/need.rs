//! The room that a guest's write or trim takes on each copy.
//!
//! Invariant: all that makes a store grow is charged to the allowance. A copy that had to refuse a
//! numbered operation would end the epoch, and the resend would end the next one too.

use holdfast_plant::planted;
use holdfast_wire::stream::{Footing, Write};

use super::sequencer::Sequencer;
use crate::context::Context;

#[derive(Clone, Copy)]
pub enum Need {
    Data {
        blocks: u16,
    },
    Markers {
        room: u8,
        is_new_object: bool,
    },
    /// Zeros over nothing, with nothing beneath to hide.
    Nothing,
}

impl Need {
    pub fn of(cx: &Context, sequencer: &Sequencer, write: &Write) -> Self {
        if write.payload.is_some() {
            return Self::Data { blocks: write.extent.count };
        }
        let is_new_object = !sequencer.may_hold(cx, write.extent.object);
        let must_hide = write.footing == Footing::Covering && !planted("trim-uncovers-ancestor");
        if is_new_object && !must_hide {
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
            Self::Nothing => 0,
        }
    }

    /// Whether a full drive refuses it. A trim that may free something can use the reserve.
    pub fn only_grows(self) -> bool {
        matches!(self, Self::Data { .. } | Self::Markers { is_new_object: true, .. })
    }
}
