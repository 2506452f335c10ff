//! The drive's free space, as promised to primaries.
//!
//! Invariant: the credits outstanding never add up to more than the store will accept, and new
//! writes stop while there is still a reserve for resends and for peering. Copies that are catching
//! up stop well before that, and so leave headroom for guests. The last of the reserve is only for
//! what makes room, so a full drive can always be emptied.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{GroupId, OBJECT_BLOCKS, Time, VolumeId};
use holdfast_store::Space;
use holdfast_wire::control::{Headroom, Shortage};
use holdfast_wire::peer::{FenceRoom, Reserve, Room};
use holdfast_wire::stream::MAX_WRITE_BLOCKS;

use super::purge_wait::PurgeWait;

/// The most that one group may have on its way to this drive: 4 MiB.
const MAX_WINDOW_BLOCKS: u64 = 1024;
/// Rows kept for the metadata that peering needs.
const SPARE_ROWS: u64 = 32;
/// Deleting a volume that a group has never heard of can take a row.
const ROWS_FOR_DELETES: u64 = 32;
/// With this much above the reserve, a large write fits beside what idle groups are granted unasked.
const ROOM_FOR_A_WRITE: u64 = 2 * MAX_WRITE_BLOCKS as u64;

/// Each is enough for several trims, which give back more than they took.
const LAST_BLOCKS: u64 = 4;

/// The most of a reserve that resends and syncs share: 256 MiB.
const MOST_SHARED: u64 = 1 << 16;
/// What a large drive's reserve has besides: 1 GiB. A group's tail is at most about 9 MiB.
const MOST_FOR_TAILS: u64 = 1 << 18;

/// Longer than the time between two reports.
const FULL_REPORTED_FOR: Duration = Duration::from_secs(3);
/// A write that waits is noted again at every tick. One that was refused must last until the next report.
const WAIT_REPORTED_FOR: Duration = Duration::from_millis(250);
const REFUSAL_REPORTED_FOR: Duration = Duration::from_millis(1500);
const MOST_REPORTED: usize = 1024;
const TRIM_REPORTED_FOR: Duration = Duration::from_secs(10);

/// Managers plan copies up to 90% of a drive, so these apply only if guests have added data since.
const LOW_PERCENT: u64 = 92;
const CRITICAL_PERCENT: u64 = 95;

/// What may use a drive's reserve. Each leaves some of it to those after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// Trims that free nothing. They can be refused.
    Markers,
    /// Writes that a guest was told had succeeded, and writes to a copy that nobody waits for.
    Resends,
    /// Syncs. They must not keep the drive's other groups from merging.
    Syncs,
    /// A lone voter's last writes and its delta. Not even a trim is served until they fit, so no catch-up may take their room.
    Tails,
    /// Merges, which free more than they take, and syncs that may have a merge's last step to bring.
    Upkeep,
    /// Trims that free data, and the catalog, which every delete must pass through.
    Freeing,
}

impl Tier {
    /// How much of the reserve is not for this tier.
    pub fn must_leave(self, reserve: Reserve) -> u64 {
        let Reserve { size, for_a_merge, groups, .. } = reserve;
        let shared = size.saturating_sub(for_a_merge);
        let for_tails = shared.saturating_sub(MOST_SHARED);
        if for_tails > 0 {
            let of_the_rest = self.must_leave(Reserve { size: size - for_tails, ..reserve });
            return of_the_rest + if self < Self::Tails { for_tails } else { 0 };
        }
        match self {
            Self::Markers => size - shared.div_ceil(2),
            Self::Resends => {
                size - shared + (shared / 4).min(shared.saturating_sub(MAX_WRITE_BLOCKS.into()))
            }
            // A group whose merge is suspended holds an object's room, so each gets one if there is enough.
            Self::Syncs | Self::Tails if for_a_merge > 0 => {
                let most = Self::Resends.must_leave(reserve).saturating_sub(2 * LAST_BLOCKS);
                groups.min(most / for_a_merge).max(1) * for_a_merge + 2 * LAST_BLOCKS
            }
            Self::Syncs | Self::Tails | Self::Upkeep => LAST_BLOCKS,
            Self::Freeing => 0,
        }
    }
}

#[derive(Default)]
pub struct Reservations {
    outstanding: u64,
    pub groups: usize,
    /// Since when the drive has had no room for new writes.
    short_since: Option<Time>,
    /// That has lasted so long that the credits still outstanding will not be handed back.
    are_credits_stuck: bool,
    pub purge_wait: PurgeWait,
    /// When a primary was last told that it is full.
    full_at: Cell<Option<Time>>,
    /// In the groups that this drive leads: the markers, or the blocks of resends, that each volume has
    /// been allowed out of the copies' reserves since they last had plenty of room.
    pub reserve_used: BTreeMap<GroupId, BTreeMap<(VolumeId, Tier), u64>>,
    /// Likewise when each volume last had a trim that may hide data in a layer beneath.
    hiding_trims: BTreeMap<VolumeId, Time>,
    /// Likewise until when each is reported to have a write that lacks room.
    held_up: BTreeMap<(GroupId, VolumeId), Time>,
}

impl Reservations {
    /// For new writes whose room has been granted already.
    pub fn room(&self, space: Space) -> Room {
        self.room_for(space, 0)
    }

    /// The same, for an ack. Guests' writes are refused on the strength of that.
    pub fn tell_room(&self, now: Time, space: Space) -> Room {
        let room = self.room(space);
        if room == Room::Full {
            self.full_at.set(Some(now));
        }
        room
    }

    /// For the drive's report. At the brim, room comes and goes many times between two of those.
    pub fn has_been_full(&self, now: Time, space: Space) -> bool {
        let is_recent = self.full_at.get().is_some_and(|at| now - at < FULL_REPORTED_FOR);
        self.is_full(space) || (is_recent && self.headroom(space) != Headroom::Enough)
    }

    /// What `room` would say if this much more were granted.
    pub fn room_for(&self, space: Space, blocks: u64) -> Room {
        if self.spare(space) >= reserve(space) + blocks {
            return Room::Plenty;
        }
        if self.is_full(space) { Room::Full } else { Room::Reclaiming }
    }

    /// Idle groups hand their credits back as soon as room is short. No guest may be refused for want
    /// of that room.
    fn expects_credits_back(&self, space: Space) -> bool {
        space.writable >= reserve(space) + ROOM_FOR_A_WRITE && !self.are_credits_stuck
    }

    /// The primary of a group that has stalled hands nothing back, so the wait has an end.
    pub fn tick(&mut self, now: Time, patience: Duration, space: Space) {
        let is_short = self.spare(space) < reserve(space);
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
        self.are_credits_stuck = self.short_since.is_some_and(|since| now - since > patience);
        self.purge_wait.tick(now, self.short_since, self.full_at.get(), space.reclaiming);
        self.hiding_trims.retain(|_, at| now - *at < TRIM_REPORTED_FOR);
        self.held_up.retain(|_, until| now < *until);
    }

    /// Whether writes are refused, or the next large one may be.
    pub fn is_full(&self, space: Space) -> bool {
        self.is_out_of_room(space) && !self.purge_wait.is_on()
    }

    fn is_out_of_room(&self, space: Space) -> bool {
        !space.reclaiming && !self.expects_credits_back(space)
    }

    /// `room` is what a guest's write with data has found, which is less than plenty.
    pub fn note_held_up(&mut self, now: Time, write: (GroupId, VolumeId), room: Room) {
        if self.held_up.len() < MOST_REPORTED || self.held_up.contains_key(&write) {
            let lasts = if room == Room::Full { REFUSAL_REPORTED_FOR } else { WAIT_REPORTED_FOR };
            let until = self.held_up.entry(write).or_default();
            *until = (now + lasts).max(*until);
        }
    }

    /// For the drive's report.
    pub fn shortage(&self, space: Space) -> Shortage {
        let held_up = self.held_up.keys().copied().collect();
        Shortage { is_out_of_room: self.is_out_of_room(space), held_up }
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

    /// `None` while there is plenty of room.
    pub fn reserve(&self, space: Space) -> Option<Reserve> {
        (self.room(space) != Room::Plenty).then(|| self.state_of_reserve(space))
    }

    fn state_of_reserve(&self, space: Space) -> Reserve {
        let (left, groups) = (self.spare(space), self.groups as u64);
        Reserve { size: reserve(space), for_a_merge: room_for_a_merge(space), left, groups }
    }

    /// Even while there is plenty of room here: another copy may have none, or none again in a moment.
    pub fn note_hiding_trim(&mut self, now: Time, volume: VolumeId) {
        if self.hiding_trims.len() < MOST_REPORTED || self.hiding_trims.contains_key(&volume) {
            self.hiding_trims.insert(volume, now);
        }
    }

    /// For the drive's report.
    pub fn hiding_trims(&self) -> BTreeMap<VolumeId, u64> {
        self.hiding_trims.iter().map(|(&volume, at)| (volume, at.0)).collect()
    }

    /// What has not been granted, and is open to this tier.
    pub fn spare_for(&self, space: Space, tier: Tier) -> u64 {
        self.spare(space).saturating_sub(tier.must_leave(self.state_of_reserve(space)))
    }

    /// A standby gives up before its drive's own guests would be refused anything, and its writes are
    /// then erased as soon as the group serves without it.
    pub fn has_room_to_witness(&self, space: Space) -> bool {
        self.room_for(space, reserve(space) - room_for_a_merge(space)) == Room::Plenty
            && space.used < space.capacity * CRITICAL_PERCENT / 100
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

/// Nearly 1% of the drive, and always enough for one resend and the tiers after it.
fn reserve(space: Space) -> u64 {
    share_for_reserve(space).max(u64::from(MAX_WRITE_BLOCKS) + 2 * LAST_BLOCKS)
        + room_for_a_merge(space)
        + room_for_tails(space)
}

/// Only a drive of over 37.5 GiB has any.
fn room_for_tails(space: Space) -> u64 {
    (space.capacity / 150).saturating_sub(MOST_SHARED).min(MOST_FOR_TAILS)
}

/// A merge frees nothing until it has moved a whole object. A drive of under 32 MiB, which only a test
/// would use, cannot spare that much.
fn room_for_a_merge(space: Space) -> u64 {
    let object = u64::from(OBJECT_BLOCKS);
    if space.capacity >= 32 * object { object } else { 0 }
}

fn share_for_reserve(space: Space) -> u64 {
    (space.capacity / 150).min(MOST_SHARED)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: u64 = 60_000;
    const PATIENCE: Duration = Duration::from_secs(1);

    fn with_writable(writable: u64) -> Space {
        Space { capacity: CAPACITY, used: CAPACITY - writable, writable, reclaiming: false }
    }

    /// Idle groups were granted 1,000 blocks while the drive had room, and busy ones have filled it.
    fn beside_idle_groups() -> (Reservations, Space) {
        let mut reservations = Reservations::default();
        assert!(reservations.try_reserve(with_writable(CAPACITY), 1000));
        (reservations, with_writable(1000 + reserve(with_writable(0)) - 1))
    }

    #[test]
    fn no_write_is_refused_for_room_that_idle_groups_are_about_to_hand_back() {
        let (mut reservations, space) = beside_idle_groups();
        reservations.tick(Time(0), PATIENCE, space);
        assert_eq!(reservations.room(space), Room::Reclaiming);
        assert!(!reservations.is_full(space));
        reservations.release(1000);
        assert_eq!(reservations.room(space), Room::Plenty);
    }

    #[test]
    fn room_that_is_not_handed_back_is_not_waited_for_for_ever() {
        let (mut reservations, space) = beside_idle_groups();
        reservations.tick(Time(0), PATIENCE, space);
        reservations.tick(Time(1) + PATIENCE, PATIENCE, space);
        assert_eq!(reservations.room(space), Room::Full);
        assert!(reservations.is_full(space));
    }

    #[test]
    fn a_drive_that_has_refused_a_write_is_still_full_once_its_credits_are_back() {
        for writable in 1000..2000 {
            let (mut reservations, space) =
                (beside_idle_groups().0, with_writable(writable - 1000));
            let has_refused = reservations.room(space) == Room::Full;
            reservations.release(1000);
            assert_eq!(reservations.is_full(space), has_refused);
        }
    }

    #[test]
    fn each_tier_leaves_some_of_the_reserve_to_the_next_and_one_resend_always_fits() {
        for capacity in (500..100_000).step_by(50).chain([1 << 32]) {
            let it =
                Reservations::default().state_of_reserve(Space { capacity, ..with_writable(0) });
            let tiers = [Tier::Markers, Tier::Resends, Tier::Upkeep, Tier::Freeing];
            assert!(tiers.map(|tier| tier.must_leave(it)).is_sorted_by(|a, b| a > b));
            assert!(it.size - Tier::Resends.must_leave(it) >= MAX_WRITE_BLOCKS.into());
            let for_merges = Tier::Resends.must_leave(it) - Tier::Upkeep.must_leave(it);
            assert!(capacity < 8192 || for_merges >= OBJECT_BLOCKS.into());
            let for_merges = Tier::Syncs.must_leave(it) - Tier::Upkeep.must_leave(it);
            assert!(capacity < 8192 || for_merges >= OBJECT_BLOCKS.into());
            assert!(Tier::Syncs.must_leave(it) <= Tier::Resends.must_leave(it));
        }
    }

    #[test]
    fn the_room_for_tails_is_taken_from_no_other_tier() {
        let reservations = Reservations { groups: 32, ..Reservations::default() };
        let of = |capacity| reservations.state_of_reserve(Space { capacity, ..with_writable(0) });
        let open_to = |tier: Tier, it: Reserve| it.size - tier.must_leave(it);
        let without = of(150 * MOST_SHARED);
        for (capacity, for_tails) in [(150 * (MOST_SHARED + 1), 1), (1 << 32, MOST_FOR_TAILS)] {
            let gain = |tier| open_to(tier, of(capacity)) - open_to(tier, without);
            assert_eq!([Tier::Markers, Tier::Resends, Tier::Syncs].map(gain), [0; 3]);
            assert_eq!([Tier::Tails, Tier::Upkeep, Tier::Freeing].map(gain), [for_tails; 3]);
        }
    }

    /// The drive has 40 GiB, or more.
    #[test]
    fn a_large_drive_can_merge_while_all_its_other_groups_have_stopped_half_way() {
        for (groups, capacity) in (1..=64).flat_map(|it| [(it, 10 << 20), (it, 1 << 32)]) {
            let reservations = Reservations { groups, ..Reservations::default() };
            let it = reservations.state_of_reserve(Space { capacity, ..with_writable(0) });
            assert!(Tier::Tails.must_leave(it) <= Tier::Syncs.must_leave(it));
            let for_merges = Tier::Tails.must_leave(it) - Tier::Upkeep.must_leave(it);
            assert!(for_merges >= groups as u64 * u64::from(OBJECT_BLOCKS) + LAST_BLOCKS);
            assert!(Tier::Syncs.must_leave(it) <= Tier::Resends.must_leave(it));
        }
    }

    #[test]
    fn a_drive_that_refuses_writes_between_its_reports_is_reported_as_full() {
        let (reservations, full) = (Reservations::default(), with_writable(0));
        let (reclaiming, soon) = (Space { reclaiming: true, ..full }, Time(0) + PATIENCE);
        assert!(!reservations.has_been_full(Time(0), reclaiming));
        assert_eq!(reservations.tell_room(Time(0), full), Room::Full);
        assert!(reservations.has_been_full(soon, reclaiming));
        assert!(!reservations.has_been_full(soon, with_writable(CAPACITY / 2)));
        assert!(!reservations.has_been_full(Time(0) + FULL_REPORTED_FOR, reclaiming));
    }

    /// Guests are promised 85% of a drive, and rebuilds may take it to 90%.
    #[test]
    fn a_standby_has_room_until_its_drive_is_nearly_full() {
        let has_room = |free| {
            Reservations::default().has_room_to_witness(with_writable(CAPACITY * free / 100))
        };
        assert!(has_room(15) && has_room(6));
        assert!(!has_room(5));
    }
}
