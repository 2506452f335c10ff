//! Between its whole reports, a shard or a lane tells only what has changed.
//!
//! Invariant: such a report is joined only to the very one that it was made from. The result is the whole report,
//! except for figures that every write raises, which may be as old as the last whole one.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::GroupId;
use serde::{Deserialize, Serialize};

use super::{CopyReport, CopyState, DriveReport, Report};

/// The least time between regular reports that are whole, in a map with so many groups. So managers hear of each group
/// at most 4,000 times a second, until that pause is ten seconds. In a small cluster every regular report is whole.
pub fn pause_between_whole_reports(groups: u32) -> Duration {
    (Duration::from_micros(250) * groups).min(Duration::from_secs(10))
}

/// A report's place among its sender's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequel {
    /// The sender's clock.
    pub number: u64,
    /// If this is set, the copies or volumes that are left out are as they were in that report.
    pub follows: Option<u64>,
}

impl Report {
    /// `None` if a drive or a copy has come or gone. Copies must be in the same order in both.
    pub fn changes_since(&self, last: &Self) -> Option<Self> {
        let sequel = Sequel { follows: Some(last.sequel.number), ..*self.sequel }.into();
        let drives = self.drives.iter().zip(&last.drives).map(|(new, old)| new.changes_since(old));
        let drives =
            drives.collect::<Option<_>>().filter(|_| self.drives.len() == last.drives.len())?;
        Some(Self { server: self.server.clone(), place: self.place, drives, sequel })
    }

    /// As [`pause_between_whole_reports`], by the map that its drives know.
    pub fn pause(&self) -> Duration {
        let groups = self.drives.iter().map(|it| it.map_versions.groups).max();
        pause_between_whole_reports(groups.unwrap_or(0))
    }

    /// Whether this has only changes, and they are to that report.
    pub fn follows(&self, last: &Self) -> bool {
        (self.place, self.sequel.follows) == (last.place, Some(last.sequel.number))
            && self.drives.iter().map(|it| it.drive).eq(last.drives.iter().map(|it| it.drive))
    }

    /// It must follow `last`, whose copies must be in the order of their groups.
    pub fn complete_from(&mut self, last: Self) {
        for (new, mut old) in self.drives.iter_mut().zip(last.drives) {
            let changed = std::mem::replace(&mut new.copies, old.copies);
            if changed.is_empty() && new.marks.has_the_groups_of(&old.marks) {
                continue;
            }
            let groups = BTreeSet::from_iter(changed.iter().map(|it| it.group));
            let at =
                |copies: &[CopyReport], group| copies.binary_search_by_key(&group, |it| it.group);
            for copy in changed {
                match at(&new.copies, copy.group) {
                    Ok(at) => new.copies[at] = copy,
                    Err(at) => new.copies.insert(at, copy),
                }
            }
            let serves = |group| at(&new.copies, group).is_ok_and(|at| new.copies[at].serves());
            old.marks.retain(|group| !groups.contains(&group) && serves(group));
            old.marks.merge(&new.marks);
            new.marks = old.marks;
        }
    }
}

impl DriveReport {
    fn changes_since(&self, last: &Self) -> Option<Self> {
        let groups = |it: &Self| Vec::from_iter(it.copies.iter().map(|it| it.group));
        let is_same = (&self.slot, self.drive, self.start) == (&last.slot, last.drive, last.start)
            && groups(self) == groups(last)
            && groups(self).is_sorted_by(|a, b| a < b);
        let mut changes = is_same.then(|| self.clone())?;
        let (mut before, mut left_out) = (last.copies.iter(), BTreeSet::<GroupId>::new());
        changes.copies.retain(|copy| {
            let is_news = before.next().is_none_or(|old| copy.is_news_after(old));
            left_out.extend((!is_news && copy.serves()).then_some(copy.group));
            is_news
        });
        changes.marks.retain(|group| !left_out.contains(&group));
        Some(changes)
    }
}

impl CopyReport {
    fn serves(&self) -> bool {
        self.state == CopyState::Serving
    }

    /// Its size, in steps of 2 or 3%.
    fn rough_size(&self) -> u64 {
        let blocks = self.blocks.saturating_add(1024);
        let ignored = blocks.ilog2() - 5;
        blocks >> ignored << ignored
    }

    /// Further writes of the same epoch are no news, unless they change its size enough to mislead the balancer.
    fn is_news_after(&self, old: &Self) -> bool {
        let is_alike = (self.head.epoch, self.rough_size()) == (old.head.epoch, old.rough_size());
        match self.state {
            CopyState::Serving | CopyState::Following if is_alike => {
                Self { head: old.head, blocks: old.blocks, ..self.clone() } != *old
            }
            _ => self != old,
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{DriveId, Epoch};
    use holdfast_map::{GroupRecord, RackId};

    use super::*;
    use crate::control::DriveState;

    /// Each copy has so many writes, and those that serve have a mark there.
    fn report(number: u64, states: &[CopyState], writes: u64) -> Report {
        let head = Epoch { config: 1, round: 1 }.at(writes);
        let mut bay = DriveReport::of_slot("a".into(), DriveState::Up);
        for (group, state) in (0..).map(GroupId).zip(states.iter().cloned()) {
            if state == CopyState::Serving {
                let drives = [1, 2].map(|it| (DriveId(it), RackId(it)));
                bay.marks.raise(&GroupRecord::found(group, &drives), head);
            }
            bay.copies.push(CopyReport {
                group,
                route: (1, 0),
                state,
                head,
                blocks: writes,
                stands_in: false,
                needs: Vec::new(),
                awaits_repair: false,
                is_damaged: false,
                failed_readers: Vec::new(),
                is_verified: false,
            });
        }
        let sequel = Sequel { number, follows: None }.into();
        Report { server: "s".into(), place: 1, drives: vec![bay], sequel }
    }

    #[test]
    fn changes_and_the_last_report_make_the_whole_one() {
        use CopyState::{Following, Peering, Serving};
        let last = report(1, &[Serving, Serving, Following, Peering], 5);
        let whole = report(2, &[Serving, Peering, Following, Serving], 5);
        let mut changes = whole.changes_since(&last).unwrap();
        assert_eq!(Vec::from_iter(changes.drives[0].copies.iter().map(|it| it.group.0)), [1, 3]);
        assert!(changes.follows(&last) && !changes.follows(&whole) && !whole.follows(&last));
        changes.complete_from(last);
        assert_eq!(changes.drives, whole.drives);
    }

    #[test]
    fn writes_are_news_only_in_a_copy_that_is_not_at_work_and_a_lost_copy_needs_a_whole_report() {
        let states = [CopyState::Serving, CopyState::Following, CopyState::Peering];
        let (last, whole) = (report(1, &states, 5), report(2, &states, 9));
        let changes = whole.changes_since(&last).unwrap().drives.remove(0);
        assert_eq!(
            (&changes.copies[..], &*changes.marks),
            (&whole.drives[0].copies[2..], &<_>::default())
        );
        assert_eq!(report(2, &states[..2], 5).changes_since(&last), None);
        let told = |it| report(2, &states, it).changes_since(&report(1, &states, 1 << 20));
        assert_eq!(
            [1_050_000, 1_090_000].map(|it| told(it).unwrap().drives[0].copies.len()),
            [1, 3]
        );
    }
}
