//! Snapshots and backups that are made by themselves.
//!
//! Invariant: time is cut into periods, each of which is to have one. They begin at another moment for each
//! volume, so that a cluster's work is spread out. A time in the future counts as a time in the past does.

use std::num::{NonZeroU16, NonZeroU32};
use std::ops::Range;

use holdfast_block::VolumeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Error, ErrorKind, VolumeSettings};

const LEAST_SECONDS: u32 = 60;
const MOST_KEPT: u16 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    #[schemars(range(min = 60, max = 4_294_967_295u32))]
    pub every_seconds: NonZeroU32,
    /// How many of the newest stay.
    #[schemars(range(max = 500))]
    pub keep: NonZeroU16,
}

/// Times are in seconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Schedules {
    /// The managers follow this one.
    pub snapshots: Option<Schedule>,
    /// `holdfast backup run` follows this one.
    pub backups: Option<Schedule>,
    /// When each was begun.
    pub snapshots_since: u64,
    pub backups_since: u64,
    /// The time of the snapshot that the last scheduled backup is a copy of.
    pub backed_up_at: Option<u64>,
}

/// A list of volumes for each of the two schedules.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "PerSchedule")]
pub struct PerSchedule<T> {
    pub snapshots: Vec<T>,
    pub backups: Vec<T>,
}

impl<T> Default for PerSchedule<T> {
    fn default() -> Self {
        Self { snapshots: Vec::new(), backups: Vec::new() }
    }
}

impl Schedule {
    /// The one that has this time. Volumes that are scheduled together go by the lowest of their ids.
    pub fn period(self, volume: VolumeId, time: u64) -> Range<u64> {
        let every = u64::from(self.every_seconds.get());
        let gone = (time % every + XxHash3_64::oneshot(&volume.0.to_le_bytes()) % every) % every;
        time.saturating_sub(gone)..time.saturating_add(every - gone)
    }

    pub fn is_due(self, volume: VolumeId, last: Option<u64>, now: u64) -> bool {
        last.is_none_or(|last| self.period(volume, last) != self.period(volume, now))
    }

    /// A whole period has gone by without one.
    pub fn is_overdue(self, since: u64, last: Option<u64>, now: u64) -> bool {
        let is_long_ago = |time: u64| now.abs_diff(time) > 2 * u64::from(self.every_seconds.get());
        is_long_ago(since) && last.is_none_or(is_long_ago)
    }
}

impl Schedules {
    /// No later time can be printed.
    pub(crate) const END_OF_9999: u64 = 253_402_300_799;

    pub(crate) fn change(&mut self, settings: &VolumeSettings, now: u64) -> Result<(), Error> {
        let Self { snapshots, backups, snapshots_since, backups_since, backed_up_at } = self;
        for (old, since, new) in [
            (snapshots, snapshots_since, settings.snapshot_schedule),
            (backups, backups_since, settings.backup_schedule),
        ] {
            let Some(new) = new else { continue };
            if new.is_some_and(|it| {
                it.every_seconds.get() < LEAST_SECONDS || it.keep.get() > MOST_KEPT
            }) {
                let why = format!(
                    "a schedule runs at most every {LEAST_SECONDS} seconds, and keeps at most {MOST_KEPT}"
                );
                return Err(ErrorKind::Invalid.because(why));
            }
            if old.is_none() && new.is_some() {
                *since = now;
            }
            *old = new;
        }
        if settings.backed_up_at > Some(Self::END_OF_9999) {
            return Err(ErrorKind::Invalid.because("give backed_up_at in seconds since 1970"));
        }
        *backed_up_at = settings.backed_up_at.or(*backed_up_at);
        Ok(())
    }
}
