//! The drive's free space, as promised to primaries.
//!
//! Invariant: the credits outstanding never add up to more than the store will accept, and new
//! writes stop while there is still a reserve for resends and for peering. Copies that are catching
//! up stop well before that, and so leave headroom for guests.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, VolumeId};
use holdfast_plant::planted;
use holdfast_store::Space;
use holdfast_wire::control::Headroom;
use holdfast_wire::peer::{FenceRoom, Room};
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

/// The most that one group may have on its way to this drive: 4 MiB.
const MAX_WINDOW_BLOCKS: u64 = 1024;
/// Rows kept for the metadata that peering needs.
const SPARE_ROWS: u64 = 32;
/// Deleting a volume that a group has never heard of can take a row.
const ROWS_FOR_DELETES: u64 = 32;
const FULLEST_WITNESS_PERCENT: u64 = 85;

/// Managers plan copies up to 90% of a drive, so these apply only if guests have added data since.
const LOW_PERCENT: u64 = 92;
const CRITICAL_PERCENT: u64 = 95;

#[derive(Default)]
pub struct Reservations {
    outstanding: u64,
    pub groups: usize,
    /// A primary has been told to refuse writes, and little room has come back since.
    pub has_refused: bool,
    /// In the groups that this drive leads: the blocks that each volume has been allowed out of the
    /// copies' reserves, since they last had plenty of room.
    pub reserve_used: BTreeMap<GroupId, BTreeMap<VolumeId, u64>>,
}

impl Reservations {
    /// For new writes whose room has been granted already.
    pub fn room(&self, space: Space) -> Room {
        self.room_for(space, 0)
    }

    /// What `room` would say if this much more were granted.
    pub fn room_for(&self, space: Space, blocks: u64) -> Room {
        if self.spare(space) >= reserve(space) + blocks {
            Room::Plenty
        } else if space.reclaiming {
            Room::Reclaiming
        } else {
            Room::Full
        }
    }

    /// For status. A drive at rest gets a little room back, from idle groups and from its index. That
    /// must not hide from the operator that guests were refused, and soon will be again.
    pub fn is_full(&mut self, space: Space) -> bool {
        self.has_refused &= self.spare(space) < reserve(space) + 3 * share_for_reserve(space);
        // The room that a large write asks for is handed back once it has been refused.
        self.has_refused || self.room_for(space, MAX_WRITE_BLOCKS.into()) == Room::Full
    }

    /// Sparse data and markers use up a drive's room before its blocks, so both count.
    pub fn headroom(&self, space: Space) -> Headroom {
        let above_reserve = self.spare(space).saturating_sub(reserve(space));
        let is_within = |percent_used: u64, least_room: u64| {
            space.used * 100 > space.capacity * percent_used || above_reserve < least_room
        };
        // Room that overwritten blocks still take comes back by itself.
        if is_within(CRITICAL_PERCENT, share_for_reserve(space) / 2) && !space.reclaiming {
            Headroom::Critical
        } else if is_within(LOW_PERCENT, share_for_reserve(space)) {
            Headroom::Low
        } else {
            Headroom::Enough
        }
    }

    /// A volume that goes on taking its share in every group stops with half of the reserve left.
    pub fn reserve_share(&self, space: Space) -> Option<u64> {
        let is_short = self.room(space) != Room::Plenty;
        is_short.then(|| self.spare(space) / self.groups.max(1) as u64)
    }

    /// A standby gives up well before its drive's own guests would be refused anything.
    pub fn has_room_to_witness(&self, space: Space) -> bool {
        if planted("witness-fills-its-drive") {
            return true;
        }
        self.room_for(space, reserve(space)) == Room::Plenty
            && space.used < space.capacity * FULLEST_WITNESS_PERCENT / 100
    }

    /// Each group may add a few more after it has been told of the last room.
    pub fn room_for_fences(&self, metadata_free: u64) -> FenceRoom {
        let on_their_way = (self.groups * FenceRoom::AT_ONCE) as u64;
        match metadata_free.saturating_sub(SPARE_ROWS + on_their_way) {
            0 => FenceRoom::Full,
            left if left <= ROWS_FOR_DELETES => FenceRoom::OnlyForDeletes,
            _ => FenceRoom::Plenty,
        }
    }

    /// What a group is granted unasked. Idle groups sit on theirs, so it is a small share.
    pub fn window(&self, space: Space) -> u64 {
        let above_reserve = self.spare(space).saturating_sub(reserve(space));
        let pool = (above_reserve / 2).min(space.capacity / 48);
        (pool / self.groups.max(1) as u64).min(MAX_WINDOW_BLOCKS)
    }

    pub fn spare(&self, space: Space) -> u64 {
        space.writable.saturating_sub(self.outstanding)
    }

    /// All or nothing, so that groups cannot starve each other with halves.
    pub fn try_reserve(&mut self, space: Space, blocks: u64) -> bool {
        let fits = blocks <= self.spare(space);
        self.outstanding += if fits { blocks } else { 0 };
        fits
    }

    pub fn release(&mut self, blocks: u64) {
        self.outstanding -= blocks;
    }
}

/// Nearly 1% of the drive, and always enough for one resend.
fn reserve(space: Space) -> u64 {
    share_for_reserve(space).max(MAX_WRITE_BLOCKS.into())
}

fn share_for_reserve(space: Space) -> u64 {
    (space.capacity / 150).min(1 << 16)
}
