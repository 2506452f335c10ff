//! How far each group is known to have got. It is kept away from the group's drives, so it shows when they go back.
//!
//! Invariant: a mark is of a saved write, and only rises. So anyone's is true, however old, and none needs consensus.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, Version};
use serde::{Deserialize, Serialize};

use crate::GroupRecord;

/// A mark says nothing of another group with the same id, nor of what follows an accepted loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct History {
    group: GroupId,
    origin: u32,
    from: u32,
}

impl History {
    fn of(record: &GroupRecord) -> Self {
        Self { group: record.id, origin: record.origin, from: record.history_from }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Pairs", into = "Pairs")]
pub struct ProgressMarks(BTreeMap<History, Version>);

/// JSON has no map with such keys.
type Pairs = Vec<(History, Version)>;

impl From<Pairs> for ProgressMarks {
    fn from(pairs: Pairs) -> Self {
        Self(pairs.into_iter().collect())
    }
}

impl From<ProgressMarks> for Pairs {
    fn from(marks: ProgressMarks) -> Self {
        marks.0.into_iter().collect()
    }
}

impl ProgressMarks {
    /// Zero if it has none.
    pub fn of(&self, record: &GroupRecord) -> Version {
        self.0.get(&History::of(record)).copied().unwrap_or_default()
    }

    pub fn raise(&mut self, record: &GroupRecord, saved: Version) {
        self.raise_in(History::of(record), saved);
    }

    /// Says whether any has risen.
    pub fn merge(&mut self, other: &Self) -> bool {
        other.0.iter().fold(false, |any, (&history, &saved)| self.raise_in(history, saved) || any)
    }

    pub fn only_of<'a>(&self, records: impl IntoIterator<Item = &'a GroupRecord>) -> Self {
        let mut some = Self::default();
        records.into_iter().for_each(|record| some.raise(record, self.of(record)));
        some
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_the_groups_of(&self, other: &Self) -> bool {
        self.0.keys().eq(other.0.keys())
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(GroupId) -> bool) {
        self.0.retain(|history, _| keeps(history.group));
    }

    fn raise_in(&mut self, history: History, saved: Version) -> bool {
        if saved == Version::ZERO {
            return false;
        }
        let mark = self.0.entry(history).or_default();
        std::mem::replace(mark, saved.max(*mark)) < saved
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{DriveId, Epoch};

    use super::*;
    use crate::RackId;

    #[test]
    fn a_mark_only_rises_and_belongs_to_one_history() {
        let found = |drives: [u64; 2]| {
            GroupRecord::found(GroupId(0), &drives.map(|it| (DriveId(it), RackId(it))))
        };
        let (record, epoch) = (found([1, 2]), Epoch { config: 1, round: 1 });
        let [mut low, mut high] = <[ProgressMarks; 2]>::default();
        low.raise(&record, epoch.at(3));
        high.raise(&record, epoch.at(7));
        assert!(!high.merge(&low) && low.merge(&high));
        assert_eq!([low.of(&record), high.of(&record)], [epoch.at(7); 2]);
        let after_loss = record.after_accepting_loss(&[1, 2].map(DriveId)).unwrap();
        assert_eq!([high.of(&after_loss), high.of(&found([3, 4]))], [Version::ZERO; 2]);
    }
}
