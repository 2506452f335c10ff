//! What the shard's primaries have measured of their followers, until the managers are told.
//!
//! Invariant: this only counts. It judges nobody, because one shard cannot tell a slow follower
//! from its own slow network.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::RackId;
use holdfast_wire::lateness::{DROPS_COUNT_FOR, Histogram, Lateness, LatenessReport, THRESHOLDS};
use rustc_hash::FxHashMap;

/// Lateness of this much is remembered for this long.
const GRAVE: Duration = Duration::from_millis(32);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// One hiccup, or the moments before an outage is noticed, are over sooner than this.
const LASTING: Duration = Duration::from_secs(1);
/// One fault drops a drive from all its groups, and it has heard of them all within this time.
const ONE_FAULT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Timings {
    drives: FxHashMap<DriveId, Lateness>,
    grave_spells: FxHashMap<DriveId, Spell>,
    keeping_up: BTreeSet<GroupId>,
    out_of_touch: BTreeSet<GroupId>,
    /// When each drive last held a group up for long enough to be dropped.
    overdue: FxHashMap<DriveId, Time>,
    /// Of the shard's own drives, one for each fault.
    drops: Vec<(DriveId, Time)>,
    dropped: Vec<(DriveId, u8)>,
}

/// A time in which one drive was very late, again and again.
struct Spell {
    began: Time,
    last_at: Time,
    last: Measurement,
    /// How many more of its operations have been very late than not. With none more, the spell is over.
    surplus: u64,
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
            self.grave_spells.retain(|_, spell| now - spell.last_at < REMEMBERED_FOR);
            let so_far = self.grave_spells.get(&drive).map(|spell| (spell.began, spell.surplus));
            let (began, surplus) = so_far.map_or((now, 1), |(began, surplus)| (began, surplus + 1));
            self.grave_spells
                .insert(drive, Spell { began, last_at: now, last: measurement, surplus });
        } else if let Some(spell) = self.grave_spells.get_mut(&drive) {
            spell.surplus -= 1;
            if spell.surplus == 0 {
                self.grave_spells.remove(&drive);
            }
        }
        self.tally(drive, measurement);
    }

    /// A drive that has been dropped again and again is sent nothing while it rests, so it cannot
    /// be timed. If it was lately very late for a while, it is taken to be so still.
    pub fn note_resting(&mut self, now: Time, drive: DriveId) {
        if let Some(spell) = self.grave_spells.get(&drive)
            && now - spell.last_at < REMEMBERED_FOR
            && spell.last_at - spell.began >= LASTING
        {
            self.tally(drive, spell.last);
        }
    }

    fn tally(&mut self, drive: DriveId, measurement: Measurement) {
        let Measurement { blocks, took, drive_time, late_by } = measurement;
        let tally = self.drives.entry(drive).or_default();
        tally.operations = tally.operations.saturating_add(1);
        tally.blocks = tally.blocks.saturating_add(blocks);
        count(&mut tally.in_drive.took, drive_time.min(took));
        // The drive was timed by another clock, which may run a fifth slower than ours.
        count(&mut tally.on_the_way.took, took.saturating_sub(drive_time * 5 / 4));
        if let Some(by) = late_by {
            let stage =
                if drive_time > took / 2 { &mut tally.in_drive } else { &mut tally.on_the_way };
            count(&mut stage.late, by);
        }
    }

    pub fn note_overdue(&mut self, now: Time, drive: DriveId) {
        self.overdue.retain(|_, at| now - *at < REMEMBERED_FOR);
        self.overdue.insert(drive, now);
    }

    pub fn was_overdue_within(&self, now: Time, span: Duration, drive: DriveId) -> bool {
        self.overdue.get(&drive).is_some_and(|&at| now - at < span)
    }

    /// A group has gone on without one of the shard's own drives.
    pub fn note_dropped(&mut self, now: Time, drive: DriveId) {
        self.drops.retain(|it| now - it.1 < DROPS_COUNT_FOR);
        if !self.drops.iter().any(|it| it.0 == drive && now - it.1 < ONE_FAULT) {
            self.drops.push((drive, now));
            let count = self.drops.iter().filter(|it| it.0 == drive).count();
            self.dropped.push((drive, count.try_into().unwrap_or(u8::MAX)));
        }
    }

    pub fn note_out_of_touch(&mut self, group: GroupId) {
        self.out_of_touch.insert(group);
    }

    pub fn note_keeping_up(&mut self, group: GroupId) {
        self.keeping_up.insert(group);
    }

    /// `None` if there is nothing to say.
    pub fn take_report(&mut self, rack: RackId) -> Option<LatenessReport> {
        let report = LatenessReport {
            rack,
            drives: self.drives.drain().collect(),
            keeping_up: take(&mut self.keeping_up).into_iter().collect(),
            out_of_touch: take(&mut self.out_of_touch).into_iter().collect(),
            dropped: take(&mut self.dropped),
        };
        (report != LatenessReport::empty(rack)).then_some(report)
    }
}

fn count(histogram: &mut Histogram, span: Duration) {
    for (count, _) in histogram.iter_mut().zip(THRESHOLDS).take_while(|&(_, least)| span >= least) {
        *count = count.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_drive_on_a_slow_clock_does_not_make_the_way_to_it_slow() {
        let (mut timings, took) = (Timings::default(), Duration::from_millis(25));
        let measurement = Measurement { blocks: 1, took, drive_time: took * 4 / 5, late_by: None };
        timings.note(Time(0), DriveId(1), measurement);
        let report = timings.take_report(RackId(1)).unwrap();
        assert_eq!(report.drives[0].1.on_the_way.took, Histogram::default());
    }

    #[test]
    fn hiccups_with_quick_writes_between_them_make_no_spell() {
        let (mut timings, drive, took) = (Timings::default(), DriveId(1), GRAVE * 2);
        let late = Measurement { blocks: 1, took, drive_time: took, late_by: Some(took) };
        for now in [Time(0), Time(0) + LASTING] {
            timings.note(now, drive, Measurement { late_by: None, ..late });
            timings.note(now, drive, late);
        }
        timings.take_report(RackId(1));
        timings.note_resting(Time(0) + LASTING, drive);
        assert_eq!(timings.take_report(RackId(1)), None);
    }

    #[test]
    fn a_resting_drive_is_not_held_to_be_late_for_one_hiccup() {
        let (mut timings, drive, took) = (Timings::default(), DriveId(1), GRAVE * 2);
        let late = Measurement { blocks: 1, took, drive_time: took, late_by: Some(took) };
        for (now, is_reported) in [(Time(0), false), (Time(0) + LASTING, true)] {
            timings.note(now, drive, late);
            timings.take_report(RackId(1));
            timings.note_resting(now + GRAVE, drive);
            assert_eq!(timings.take_report(RackId(1)).is_some(), is_reported);
        }
    }
}
