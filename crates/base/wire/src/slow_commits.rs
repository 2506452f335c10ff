//! A volume's slowest commits, and where each waited.
//!
//! Invariant: nothing is ever decided from these, so any of them may be lost or repeated.

use std::cmp::Reverse;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use serde::{Deserialize, Serialize};

/// The copy whose drive took longest to make some writes durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DriveWait {
    pub micros: u32,
    pub drive: DriveId,
}

impl DriveWait {
    /// A shorter one is not reported, so a commit on quick drives pays nothing.
    pub const NOTEWORTHY: Duration = Duration::from_micros(250);
}

/// The parts of a wait, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Causes {
    pub limit: u32,
    pub share: u32,
    pub failover: u32,
    pub network: u32,
    pub drive: Option<DriveWait>,
}

impl Causes {
    pub fn total(&self) -> Duration {
        let drive = self.drive.map_or(0, |it| it.micros);
        let parts = [self.limit, self.share, self.failover, self.network, drive];
        Duration::from_micros(parts.into_iter().map(u64::from).sum())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowCommit {
    /// By the lane's clock. It tells a commit that is reported again from another.
    pub ended: u64,
    pub causes: Causes,
}

impl SlowCommit {
    /// No quicker commit is slow.
    pub const LEAST: Duration = Duration::from_millis(1);
}

/// The slowest first, each with when it was offered.
#[derive(Clone, Default)]
pub struct Slowest(Vec<(Time, SlowCommit)>);

impl Slowest {
    pub const MOST: usize = 10;
    pub const KEPT_FOR: Duration = Duration::from_secs(600);

    /// Says whether it is new, and among the slowest.
    pub fn offer(&mut self, now: Time, commit: SlowCommit) -> bool {
        self.expire(now);
        if self.0.iter().any(|it| it.1 == commit) {
            return false;
        }
        self.0.push((now, commit));
        self.0.sort_by_key(|it| Reverse(it.1.causes.total()));
        self.0.len() <= Self::MOST || self.0.pop().is_some_and(|it| it.1 != commit)
    }

    /// Says whether any is left.
    pub fn expire(&mut self, now: Time) -> bool {
        self.0.retain(|it| now - it.0 < Self::KEPT_FOR);
        !self.0.is_empty()
    }

    /// Each with its age.
    pub fn list(&self, now: Time) -> impl Iterator<Item = (Duration, Causes)> {
        let all = self.0.iter().map(move |it| (now - it.0, it.1.causes));
        all.filter(|it| it.0 < Self::KEPT_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_are_kept_once_each_and_for_a_while() {
        let commit =
            |network| SlowCommit { ended: 1, causes: Causes { network, ..Causes::default() } };
        let mut slowest = Slowest::default();
        assert!((1..=20).all(|it| slowest.offer(Time(0), commit(it))));
        assert!(!slowest.offer(Time(0), commit(20)) && !slowest.offer(Time(0), commit(3)));
        assert!(slowest.list(Time(0)).map(|it| it.1.network).eq((11..=20).rev()));
        let later = Time(0) + Slowest::KEPT_FOR;
        assert_eq!(slowest.list(later).count(), 0);
        assert!(slowest.offer(later, commit(3)));
    }
}
