//! The changes to a group's record that end no epoch.
//!
//! Invariant: advice never alters who leads, whom writes wait for, or anything that a vote is judged by.

use holdfast_block::DriveId;

use crate::{GroupRecord, Member};

/// A route's `sites_revision` has its record's advice above these.
const BITS_FOR_MOVES: u32 = 32;

/// The [edition](GroupRecord::edition) of the record in a route of this [freshness](crate::Route::freshness).
pub fn edition_of((config, sites_revision): (u32, u64)) -> u32 {
    config.wrapping_add((sites_revision >> BITS_FOR_MOVES) as u32)
}

impl GroupRecord {
    /// Rises with every change, advice or not.
    pub fn edition(&self) -> u32 {
        self.config.wrapping_add(*self.advice)
    }

    /// For its route, if its drives have changed their addresses so many times in all.
    pub fn sites_revision(&self, moves: u64) -> u64 {
        (u64::from(*self.advice) << BITS_FOR_MOVES) + moves
    }

    /// Whether they differ only in standbys, excuses, moves, the order of the members, and the members that
    /// writes do not wait for. Neither's `config` is looked at.
    pub fn differs_only_in_advice(&self, other: &Self) -> bool {
        self.without_advice() == other.without_advice()
    }

    fn without_advice(&self) -> (Self, [bool; 2]) {
        let is_awaited = |it: &Member| self.awaits(it.drive);
        let mut members = Vec::from_iter(self.members.iter().copied().filter(is_awaited));
        members.sort_by_key(|it| it.drive);
        let rest = Self {
            config: 0,
            advice: 0.into(),
            members,
            served_in: 0,
            moving: None,
            onward: Vec::new(),
            excused: Vec::new(),
            on_probation: None,
            standbys: Vec::new(),
            // Those of a drive go when it is no longer listed.
            past_terms: Vec::new(),
            let_go: Vec::new(),
            ..self.clone()
        };
        (rest, [self.may_merge(), self.may_flatten()])
    }

    /// This record, which has the config after `previous`'s, as advice if it can be that. A group that
    /// waits for the managers has no epoch to spare.
    pub fn as_advice_after(self, previous: &Self) -> Self {
        let is_held = previous.open_vote || previous.unannounced || previous.has_one_whole_copy();
        match !is_held && self.differs_only_in_advice(previous) {
            true => Self { config: previous.config, advice: (*previous.advice + 1).into(), ..self },
            false => self,
        }
    }

    /// Whether a primary that serves has this uncounted member catch up. A copy in maintenance is left in
    /// peace only while the group has two others.
    pub fn invites(&self, drive: DriveId) -> bool {
        self.member(drive).is_some_and(|it| it.counted_since.is_none())
            && !self.has_moved_from(drive)
            && (!self.excused.contains(&drive)
                || self.on_probation == Some(drive)
                || self.has_one_whole_copy())
    }

    /// Whether a drive that follows an epoch under `earlier` has the same part in it under this advice.
    pub fn keeps_the_part_of(&self, drive: DriveId, earlier: &Self) -> bool {
        let part = |it: &Self| (it.invites(drive), it.on_probation == Some(drive));
        self.awaits(drive) || (self.lists(drive) && part(self) == part(earlier))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::GroupId;

    use super::*;
    use crate::{RackId, Witness};

    const SPARE: DriveId = DriveId(4);

    fn serving() -> GroupRecord {
        let members = [1, 2, 3].map(|drive| (DriveId(drive), RackId(drive)));
        GroupRecord { open_vote: false, ..GroupRecord::found(GroupId(0), &members) }
    }

    fn is_advice(previous: &GroupRecord, change: impl Fn(&mut GroupRecord)) -> bool {
        let mut next = GroupRecord { config: previous.config + 1, ..previous.clone() };
        change(&mut next);
        let next = next.as_advice_after(previous);
        assert_eq!(next.edition(), previous.edition() + 1);
        assert_eq!(edition_of((next.config, next.sites_revision(9))), next.edition());
        next.config == previous.config
    }

    #[test]
    fn standbys_excuses_and_uncounted_members_are_advice() {
        let record = serving();
        assert!(is_advice(&record, |it| it.standbys.push(SPARE)));
        assert!(is_advice(&record, |it| it.excused.push(DriveId(1))));
        assert!(is_advice(&record, |it| it.members.swap(0, 2)));
        assert!(is_advice(&record, |it| it.members.push(Member::uncounted(SPARE, RackId(4)))));
    }

    #[test]
    fn advice_changes_nobody_that_writes_wait_for() {
        let mut record = serving();
        assert!(!is_advice(&record, |it| it.members[2].counted_since = None));
        assert!(!is_advice(&record, |it| it.members.truncate(2)));
        assert!(!is_advice(&record, |it| it.members[2].rack = RackId(9)));
        assert!(!is_advice(&record, |it| it.primary = DriveId(2)));
        assert!(!is_advice(&record, |it| it.trusted = Some(DriveId(2))));
        (record.standbys, record.witnesses) =
            (vec![SPARE], vec![Witness { drive: SPARE, since: 1 }]);
        assert!(!is_advice(&record, |it| it.members.push(Member::uncounted(SPARE, RackId(4)))));
    }
}
