//! Which changes to a group's record must be announced before the group serves.
//!
//! Any two of the drives that writes wait for can serve a group. If only one of them is dropped, every
//! such pair still has a drive that knows of the change. If two are dropped, they could come back with
//! an old map and serve old data, and neither would know better. docs/design/old-maps.md has the argument.
//! Under a fork, a drive that needs a newcomer in order to go on could have a rival that does the same.
//!
//! Invariant: between one config that served and the next, either writes have stopped waiting for at
//! most one drive and the others suffice, or the record has been `unannounced`.

use holdfast_block::DriveId;
use serde::{Deserialize, Serialize};

use crate::GroupRecord;

/// A drive that writes have stopped waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    pub drive: DriveId,
    /// The first config that went without it.
    pub since: u32,
}

impl GroupRecord {
    /// The drop that must be *endorsed* before any copy is activated under this record: most managers must
    /// have sent it. Otherwise the dropped drive could go on too, or answer reads, under a fork.
    /// A record that waits for its vote to be closed, or to be announced, has that instead.
    pub fn drop_to_endorse(&self) -> Option<Dropped> {
        let is_held_anyway = self.open_vote || self.unannounced;
        self.last_drop.filter(|it| it.since > self.served_in && !is_held_anyway)
    }

    /// This record as it must be written in the place of `previous`. `served_in` is the last config in
    /// which the group is known to have served. Knowing too little only costs an announcement.
    pub fn succeeding(mut self, previous: &Self, served_in: u32) -> Self {
        self.served_in = served_in.max(previous.served_in);
        let mut dropped: Vec<_> = previous.awaited().filter(|&it| !self.awaits(it)).collect();
        let Some(&drive) = dropped.first() else {
            if previous.unannounced && !self.unannounced {
                self.served_in = previous.config;
            }
            return self;
        };
        // Until the group has served, the drives that it kept may not have heard of the earlier drop.
        let earlier = previous.last_drop.filter(|it| it.since > self.served_in);
        dropped.extend(earlier.map(|it| it.drive).filter(|&it| it != drive && !self.awaits(it)));
        // Nor may the dropped one have heard of those that have joined.
        let old = previous.present_terms().filter(|term| term.since <= self.served_in);
        // A dropped member may still take a witness for a mere standby, which would be no rival.
        let is_a_standby = previous.member(drive).is_none();
        let is_a_copy = |it| previous.counts(it) && self.counts(it);
        let stays = |&it: &DriveId| is_a_copy(it) || (is_a_standby && self.awaits(it));
        let kept = Vec::from_iter(old.map(|term| term.drive).filter(stays));
        self.unannounced |= dropped.len() > 1 || !self.suffices(&kept);
        self.last_drop = (!self.unannounced).then_some(Dropped { drive, since: self.config });
        self
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::GroupId;

    use super::*;
    use crate::{Member, Proposal, RackId};

    /// Drives 1 to 3 are counted, and drive 4 is a new member.
    fn growing() -> GroupRecord {
        let members = [1, 2, 3].map(|drive| (DriveId(drive), RackId(drive)));
        let mut record = GroupRecord::found(GroupId(0), &members);
        record.members.push(Member::uncounted(DriveId(4), RackId(4)));
        record
    }

    fn count(record: &GroupRecord, counted: &[u64], served_in: u32) -> GroupRecord {
        let (group, config, primary) = (record.id, record.config, DriveId(3));
        let (counted, witnesses) = (counted.iter().copied().map(DriveId).collect(), Vec::new());
        let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: false };
        record.after(&proposal).unwrap().succeeding(record, served_in)
    }

    #[test]
    fn one_drop_needs_no_announcement_and_two_do() {
        assert!(!count(&growing(), &[2, 3], 0).unannounced);
        assert!(count(&growing(), &[3, 4], 1).unannounced);
    }

    #[test]
    fn a_second_drop_is_announced_unless_the_group_has_served_since_the_first() {
        let recruited = count(&count(&growing(), &[2, 3], 1), &[2, 3, 4], 1);
        assert!(!recruited.unannounced);
        assert!(count(&recruited, &[3, 4], 1).unannounced);
        assert!(count(&recruited, &[3, 4], 0).unannounced);
        assert!(!count(&recruited, &[3, 4], 3).unannounced);
        let returned = count(&count(&growing(), &[2, 3], 1), &[1, 2, 3], 2);
        assert!(!count(&returned, &[2, 3], 2).unannounced, "the first was back");
    }

    #[test]
    fn two_drops_of_four_are_announced_although_two_are_left() {
        let first = count(&count(&growing(), &[1, 2, 3, 4], 1), &[2, 3, 4], 2);
        assert!(!first.unannounced && count(&first, &[3, 4], 2).unannounced);
    }

    #[test]
    fn a_drop_is_announced_if_the_rest_would_not_suffice_without_a_newcomer() {
        let recruited = count(&count(&growing(), &[2, 3], 1), &[2, 3, 4], 2);
        assert!(count(&recruited, &[3, 4], 2).unannounced);
        assert!(!count(&recruited, &[2, 3], 2).unannounced);
    }

    #[test]
    fn a_witness_is_not_kept_by_being_counted_in_the_very_change_that_drops_a_copy() {
        let mut witnessed = count(&growing(), &[2, 3], 1);
        witnessed.witnesses.push(crate::Witness { drive: DriveId(4), since: witnessed.config });
        assert!(count(&witnessed, &[3, 4], witnessed.config).unannounced);
    }

    /// Managers rely on this when they help the survivor of two drives. Drive 2 hears of no change here,
    /// so the group serves in none of these configs.
    #[test]
    fn no_series_of_proposals_leaves_one_of_two_drives_behind_unannounced() {
        fn explore(record: &GroupRecord, served_in: u32, depth: u32) {
            assert!(record.awaits(DriveId(2)) || record.unannounced, "{record:?}");
            if depth == 0 || record.unannounced {
                return;
            }
            // Each of the four members is left out, counted or a witness.
            for roles in 0..3u64.pow(4) {
                let those = |role| {
                    let has_it = |drive: &u32| roles / 3u64.pow(drive - 1) % 3 == role;
                    Vec::from_iter((1..=4).filter(has_it).map(|it| DriveId(it.into())))
                };
                let (group, config) = (record.id, record.config);
                let (counted, witnesses) = (those(1), those(2));
                let Some(&primary) = counted.first() else { continue };
                let proposal =
                    Proposal { group, config, primary, counted, witnesses, close_vote: true };
                if let Ok(next) = record.after(&proposal) {
                    explore(&next.succeeding(record, served_in), served_in, depth - 1);
                }
            }
        }
        let two = count(&growing(), &[2, 3], 1);
        (1..=two.config).for_each(|served_in| explore(&two, served_in, 4));
    }
}
