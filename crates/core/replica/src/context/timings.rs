//! What the shard's primaries have measured of their followers, until the managers are told.
//!
//! Invariant: this only counts. It judges nobody, because one shard cannot tell a slow follower
//! from its own slow network.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::RackId;
use holdfast_wire::lateness::{Histogram, Lateness, LatenessReport, THRESHOLDS};
use rustc_hash::FxHashMap;

/// Lateness of this much is remembered for this long.
const GRAVE: Duration = Duration::from_millis(32);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Timings {
    drives: FxHashMap<DriveId, Lateness>,
    last_grave: FxHashMap<DriveId, (Time, Measurement)>,
    keeping_up: BTreeSet<GroupId>,
}

/// Of one operation on one copy.
#[derive(Clone, Copy)]
pub struct Measurement {
    pub blocks: u32,
    pub took: Duration,
    /// The part of that which the copy says its drive took.
    pub drive_time: Duration,
    /// After all the other copies, if it kept them waiting.
    pub late_by: Option<Duration>,
}

impl Timings {
    pub fn note(&mut self, now: Time, drive: DriveId, measurement: Measurement) {
        if measurement.late_by >= Some(GRAVE) {
            self.last_grave.retain(|_, (at, _)| now - *at < REMEMBERED_FOR);
            self.last_grave.insert(drive, (now, measurement));
        }
        self.tally(drive, measurement);
    }

    /// A drive that has been dropped again and again is sent nothing while it rests, so it cannot
    /// be timed. If it was lately very late, it is taken to be so still.
    pub fn note_resting(&mut self, now: Time, drive: DriveId) {
        if let Some(&(at, measurement)) = self.last_grave.get(&drive)
            && now - at < REMEMBERED_FOR
        {
            self.tally(drive, measurement);
        }
    }

    fn tally(&mut self, drive: DriveId, measurement: Measurement) {
        let Measurement { blocks, took, drive_time, late_by } = measurement;
        let tally = self.drives.entry(drive).or_default();
        tally.operations = tally.operations.saturating_add(1);
        tally.blocks = tally.blocks.saturating_add(blocks);
        count(&mut tally.in_drive.took, drive_time.min(took));
        count(&mut tally.on_the_way.took, took.saturating_sub(drive_time));
        if let Some(by) = late_by {
            let stage =
                if drive_time > took / 2 { &mut tally.in_drive } else { &mut tally.on_the_way };
            count(&mut stage.late, by);
        }
    }

    pub fn note_keeping_up(&mut self, group: GroupId) {
        self.keeping_up.insert(group);
    }

    /// `None` if there is nothing to say.
    pub fn take_report(&mut self, rack: RackId) -> Option<LatenessReport> {
        let drives: Vec<_> = self.drives.drain().collect();
        let keeping_up: Vec<_> = take(&mut self.keeping_up).into_iter().collect();
        (!drives.is_empty() || !keeping_up.is_empty()).then_some(LatenessReport {
            rack,
            drives,
            keeping_up,
        })
    }
}

fn count(histogram: &mut Histogram, span: Duration) {
    for (count, _) in histogram.iter_mut().zip(THRESHOLDS).take_while(|&(_, least)| span >= least) {
        *count = count.saturating_add(1);
    }
}
