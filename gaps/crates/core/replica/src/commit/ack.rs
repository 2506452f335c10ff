//! The two halves of an [`Ack`]: progress, which moves with every commit, and status, which seldom does.
//!
//! Invariant: only this file knows that they travel together.

use holdfast_map::MapVersion;
use holdfast_wire::peer::{Ack, FenceRoom, Reserve, Room, Stint};

/// How far a copy has got. [`Ack`] describes each field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyProgress {
    pub serial: u64,
    pub held: u64,
    pub durable: u64,
    pub drive_micros: u32,
    pub credits: u64,
    pub echo: Option<u64>,
    pub stint: Stint,
}

/// What the commit path carries for others: peering, the roster, admission and the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyStatus {
    pub standing: Standing,
    pub space: Space,
    pub embargo: Option<MapVersion>,
}

/// How far it is from holding all that went before its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    pub ready: bool,
    pub owes_delta: bool,
    pub source_is_damaged: bool,
}

/// How full its drive is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    pub room: Room,
    pub reserve: Option<Reserve>,
    pub lacks_headroom: bool,
    pub room_for_fences: FenceRoom,
}

impl CopyProgress {
    /// Of a copy that is to apply the operations after this one.
    pub fn starting_after(sequence: u64) -> Self {
        Self { held: sequence, durable: sequence, ..Self::default() }
    }
}

pub fn split(ack: Ack) -> (CopyProgress, CopyStatus) {
    let Ack { serial, held, durable, drive_micros, credits, echo, stint, .. } = ack;
    let Ack { ready, owes_delta, source_is_damaged, embargo, .. } = ack;
    let Ack { room, reserve, lacks_headroom, room_for_fences, .. } = ack;
    let standing = Standing { ready, owes_delta, source_is_damaged };
    let space = Space { room, reserve, lacks_headroom, room_for_fences };
    let progress = CopyProgress { serial, held, durable, drive_micros, credits, echo, stint };
    (progress, CopyStatus { standing, space, embargo })
}

pub fn join(progress: CopyProgress, CopyStatus { standing, space, embargo }: CopyStatus) -> Ack {
    let CopyProgress { serial, held, durable, drive_micros, credits, echo, stint } = progress;
    let Standing { ready, owes_delta, source_is_damaged } = standing;
    let Space { room, reserve, lacks_headroom, room_for_fences } = space;
    Ack {
        serial,
        ready,
        owes_delta,
        source_is_damaged,
        held,
        durable,
        drive_micros,
        credits,
        room,
        reserve,
        lacks_headroom,
        room_for_fences,
        echo,
        stint,
        embargo,
    }
}
