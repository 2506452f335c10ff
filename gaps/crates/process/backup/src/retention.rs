//! Which backups have expired.
//!
//! Invariant: their order is the catalog's, and never their dates'. One backup, whatever its date, counts
//! for no more than one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::Backup;

const DAY: u64 = 24 * 60 * 60;

/// A backup stays if any rule keeps it, and the newest always does. Volumes that have shared a name,
/// in one cluster or in several, are each counted by themselves.
#[derive(Clone, Copy, Default)]
pub struct Retention {
    pub last: usize,
    /// Likewise, but all that a schedule made in one period count as one.
    pub periods: usize,
    /// Counted back from the earlier of the two newest. So backups which have stopped do not all expire,
    /// nor can one date expire them.
    pub within: Option<Duration>,
    /// The last of each of this many days, or weeks, that have a backup. Days are UTC's, and a week
    /// begins on Monday.
    pub daily: usize,
    pub weekly: usize,
}

impl Retention {
    /// Those that no rule keeps. Both lists are oldest first.
    pub fn expired(&self, backups: &[Backup]) -> Vec<Backup> {
        let mut by_volume = BTreeMap::<_, Vec<_>>::new();
        for backup in backups {
            by_volume.entry(backup.origin.volume()).or_default().push(backup);
        }
        let mut expired = Vec::from_iter(by_volume.values().flat_map(|it| self.expired_of_one(it)));
        expired.sort_by_key(|it| it.number);
        expired
    }

    fn expired_of_one(&self, backups: &[&Backup]) -> Vec<Backup> {
        let recent = backups.iter().rev().take(2).map(|it| it.origin.unix_time).min().unwrap_or(0);
        let (mut days, mut weeks) = (Slots::new(self.daily), Slots::new(self.weekly));
        let (mut periods, mut expired) = (Slots::new(self.periods), Vec::new());
        for (rank, &backup) in backups.iter().rev().enumerate() {
            let time = backup.origin.unix_time;
            let rules = [
                rank < self.last.max(1),
                periods.admit(backup.origin.period_end().ok_or(backup.number)),
                self.within.is_some_and(|it| recent.saturating_sub(time) <= it.as_secs()),
                days.admit_one(time / DAY),
                // 1970 began on a Thursday.
                weeks.admit_one((time / DAY + 3) / 7),
            ];
            if !rules.contains(&true) {
                expired.insert(0, backup.clone());
            }
        }
        expired
    }
}

/// Room for so many different days, weeks or periods.
struct Slots<T> {
    count: usize,
    taken: BTreeSet<T>,
    last: Option<T>,
}

impl<T: Copy + Ord> Slots<T> {
    fn new(count: usize) -> Self {
        Self { count, taken: BTreeSet::new(), last: None }
    }

    fn admit(&mut self, slot: T) -> bool {
        if self.taken.len() < self.count {
            self.taken.insert(slot);
        }
        self.taken.contains(&slot)
    }

    /// Only the first of those that come in a row. So one that is dated back does not take another's place.
    fn admit_one(&mut self, slot: T) -> bool {
        self.last.replace(slot) != Some(slot) && self.admit(slot)
    }
}
