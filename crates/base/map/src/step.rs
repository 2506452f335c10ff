//! The new configs that a serving group takes up without peering.
//!
//! Invariant: a planned config follows its predecessor at once, and either moves the lead alone, or counts or
//! drops at most one copy and stops waiting for at most one drive, which has not failed.

use std::collections::BTreeSet;

use holdfast_block::DriveId;

use crate::GroupRecord;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The epoch goes on, and waits for other drives.
    Change,
    /// Another counted copy begins an epoch where this one ends.
    Handover,
}

impl GroupRecord {
    /// How an epoch that serves under `previous` can come to this record, if managers have planned that.
    pub fn step_after(&self, previous: &Self) -> Option<Step> {
        self.possible_step_after(previous).filter(|_| *self.planned == self.config)
    }

    /// The same, if they would.
    pub fn possible_step_after(&self, previous: &Self) -> Option<Step> {
        let is_next = previous.config.checked_add(1) == Some(self.config)
            && (self.origin, self.history_from) == (previous.origin, previous.history_from);
        if !is_next || !self.is_untroubled() || !previous.is_untroubled() {
            return None;
        }
        let counted = |it: &Self| BTreeSet::from_iter(it.counted());
        let recounted = counted(self).symmetric_difference(&counted(previous)).count();
        if self.primary != previous.primary {
            let has_witnesses = !self.witnesses.is_empty() || !previous.witnesses.is_empty();
            return (recounted == 0 && !has_witnesses).then_some(Step::Handover);
        }
        let leaving = Vec::from_iter(previous.awaited().filter(|&drive| !self.awaits(drive)));
        let may_leave = |drive| {
            previous.is_witness(drive)
                || self.excused.contains(&drive)
                || self.has_moved_from(drive)
        };
        let is_sound = match leaving[..] {
            [] => self.awaited().any(|drive| !previous.awaits(drive)),
            [drive] => may_leave(drive),
            _ => false,
        };
        (is_sound && recounted <= 1).then_some(Step::Change)
    }

    /// Whether a move has put another counted copy in this one's place, so that writes need not wait for it.
    pub fn has_moved_from(&self, drive: DriveId) -> bool {
        self.moving.is_some_and(|it| it.from == drive && self.counts(it.to))
            && self.witnesses_wanted(self.counted().filter(|&it| it != drive)) == 0
    }

    /// It has two whole copies, no witness that is catching up, and waits for no manager or operator.
    fn is_untroubled(&self) -> bool {
        !(self.open_vote
            || self.unannounced
            || self.copies_written_off
            || self.has_one_whole_copy())
            && self.trusted.is_none()
            && self.behind.is_none()
            && self.tail_given_up_on.is_empty()
            && self.witnesses().all(|drive| self.member(drive).is_none())
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::GroupId;

    use super::*;
    use crate::{Proposal, RackId};

    /// Drives 1 to 3 are counted, 3 is excused, and 4 stands by.
    fn whole() -> GroupRecord {
        let members = [1, 2, 3].map(|drive| (DriveId(drive), RackId(drive)));
        let (standbys, excused) = (vec![DriveId(4)], vec![DriveId(3)]);
        GroupRecord {
            open_vote: false,
            standbys,
            excused,
            ..GroupRecord::found(GroupId(0), &members)
        }
    }

    /// The first of `counted` leads.
    fn after(record: &GroupRecord, counted: &[u64], witnesses: &[u64]) -> GroupRecord {
        let [counted, witnesses] =
            [counted, witnesses].map(|it| Vec::from_iter(it.iter().copied().map(DriveId)));
        let (group, config, primary) = (record.id, record.config, counted[0]);
        record
            .after(&Proposal { group, config, primary, counted, witnesses, close_vote: false })
            .unwrap()
    }

    #[test]
    fn only_one_drive_changes_at_a_time_and_none_that_has_failed() {
        let step = |record: &_, counted: &[_], witnesses: &[_]| {
            after(record, counted, witnesses).possible_step_after(record)
        };
        let (whole, witnessed) = (whole(), after(&whole(), &[1, 2], &[4]));
        assert_eq!(step(&whole, &[1, 2], &[4]), Some(Step::Change));
        assert_eq!(step(&witnessed, &[1, 2, 3], &[]), Some(Step::Change));
        assert_eq!(step(&whole, &[2, 1, 3], &[]), Some(Step::Handover));
        assert_eq!(step(&whole, &[1, 3], &[4]), None, "drive 2 is not excused");
        assert_eq!(step(&whole, &[2, 1], &[4]), None, "both at once");
        assert_eq!(step(&witnessed, &[2, 1], &[4]), None, "a witness would have to move its delta");
        assert_eq!(step(&whole, &[1], &[2]), None, "a lone survivor");
    }

    #[test]
    fn an_epoch_takes_up_only_the_very_next_config() {
        let next = after(&whole(), &[1, 2], &[4]);
        assert_eq!(next.step_after(&whole()), None);
        for (config, step) in [(2, Some(Step::Change)), (3, None)] {
            let next = GroupRecord { config, planned: config.into(), ..next.clone() };
            assert_eq!(next.step_after(&whole()), step);
        }
    }
}
