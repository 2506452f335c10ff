//! When copies were verified, and when drives returned.
//!
//! Invariant: a drive that returns is not erased on a verification that had ended before then.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_wire::control::CopyReport;
use rustc_hash::FxHashMap;

use crate::fleet::REPORT_LIFE;

/// By then a verification no longer counts, and a report has said so.
pub const LAPSED_AFTER: Duration = Duration::from_secs(12);

#[derive(Clone, Default)]
pub struct Verifications(FxHashMap<DriveId, Run>);

/// An unbroken run of reports in which a drive is up.
#[derive(Clone)]
struct Run {
    first: Time,
    last: Time,
    /// Since when each of these copies has been reported as verified.
    verified: BTreeMap<GroupId, Time>,
}

impl Verifications {
    /// The drive is up. `are_as_before` says that its copies are those of the report before.
    pub fn hear(&mut self, now: Time, drive: DriveId, copies: &[CopyReport], are_as_before: bool) {
        if let Some(run) =
            self.0.get_mut(&drive).filter(|it| are_as_before && now - it.last < REPORT_LIFE)
        {
            run.last = now;
            return;
        }
        let groups = copies.iter().filter(|it| it.is_verified).map(|it| it.group);
        let verified =
            groups.map(|group| (group, self.since(drive, group).unwrap_or(now))).collect();
        self.0.insert(drive, Run { first: self.returned(now, drive), last: now, verified });
    }

    pub fn forget(&mut self, drive: DriveId) {
        self.0.remove(&drive);
    }

    /// Whether the verification that `reader` reports has ended since `surplus` returned.
    pub fn follows_return_of(
        &self,
        now: Time,
        (reader, group): (DriveId, GroupId),
        surplus: DriveId,
    ) -> bool {
        let returned = self.returned(now, surplus);
        self.since(reader, group) > Some(returned) || now - returned >= LAPSED_AFTER
    }

    fn since(&self, drive: DriveId, group: GroupId) -> Option<Time> {
        self.0.get(&drive)?.verified.get(&group).copied()
    }

    fn returned(&self, now: Time, drive: DriveId) -> Time {
        self.0.get(&drive).filter(|it| now - it.last < REPORT_LIFE).map_or(now, |it| it.first)
    }
}
