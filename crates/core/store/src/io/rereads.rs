//! The one rule by which a read error is believed: it must last, and belong to its sector.
//!
//! A cable or a controller can fail reads of blocks that are sound. So a block that fails is read
//! again and again, and each failure is followed by a *control*, which is a read of a superblock.
//!
//! Invariant: nobody is told that a block is unreadable until it has failed ten times running while
//! every control succeeded. If a drive fails any share of its reads at random, that befalls a sound
//! block about twice in a million.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use holdfast_block::Time;

const FAILURES_TO_BELIEVE: u32 = 10;
/// Pauses double while the controls agree, up to this many times. So ten failures of a sector take half a
/// second, and a drive that fails at random is hardly waited for.
const DOUBLINGS: u32 = 8;
const MOST_KNOWN_BAD: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Reading,
    Control(u64),
    /// Until then, once a poll has given the time.
    Pausing(Option<Time>),
}

struct Reread {
    block: u64,
    step: Step,
    /// How many controls running have ended as the last did.
    streak: u32,
    /// The latest failures, back to the last whose control failed too.
    own_failures: u32,
    failed_controls: u32,
    since: Option<Time>,
}

#[derive(Default)]
pub struct Rereads {
    /// Whichever has failed last is at the end, since it may be a bad sector itself.
    controls: Vec<u64>,
    /// By the tag of the request, which its repeats and controls use in turn.
    reads: BTreeMap<u64, Reread>,
    /// Blocks whose errors have been believed, and that have not been written or read alone since.
    known_bad: BTreeSet<u64>,
}

impl Rereads {
    pub fn new(blocks: u64) -> Self {
        let controls = vec![0, blocks.saturating_sub(1), 1, blocks.saturating_sub(2)];
        Self { controls, ..Self::default() }
    }

    /// For when no superblock is known to be sound. Nobody else may be writing the block.
    pub fn add_control(&mut self, block: u64) {
        self.controls.push(block);
    }

    /// Returns the block to read as a control.
    pub fn fail(
        &mut self,
        tag: u64,
        block: u64,
        is_being_written: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let control = self.controls.iter().copied().find(|&it| !is_being_written(it));
        let step = control.map_or(Step::Pausing(None), Step::Control);
        let first =
            Reread { block, step, streak: 0, own_failures: 0, failed_controls: 0, since: None };
        self.reads.entry(tag).or_insert(first).step = step;
        control
    }

    pub fn is_control(&self, tag: u64) -> bool {
        self.reads.get(&tag).is_some_and(|read| matches!(read.step, Step::Control(_)))
    }

    /// Says whether the error is now believed.
    pub fn finish_control(&mut self, tag: u64, has_succeeded: bool) -> bool {
        let read = self.reads.get_mut(&tag).expect("a control follows a failure");
        let control = std::mem::replace(&mut read.step, Step::Pausing(None));
        let agrees = has_succeeded == (read.own_failures > 0);
        read.streak = if agrees { read.streak.saturating_add(1) } else { 1 };
        read.own_failures += 1;
        if !has_succeeded {
            (read.own_failures, read.failed_controls) = (0, read.failed_controls.saturating_add(1));
            self.controls.sort_by_key(|&block| Step::Control(block) == control);
        }
        let is_believed = read.own_failures == FAILURES_TO_BELIEVE;
        if is_believed && self.known_bad.len() < MOST_KNOWN_BAD {
            self.known_bad.insert(read.block);
        }
        is_believed
    }

    /// A later error in these blocks must be seen to last anew.
    pub fn note_sound(&mut self, blocks: Range<u64>) {
        while let Some(&block) = self.known_bad.range(blocks.clone()).next() {
            self.known_bad.remove(&block);
        }
    }

    /// Ends the pauses for errors that have already been seen to last. They must still fail ten times.
    pub fn hurry_known_bad(&mut self) {
        for read in self.reads.values_mut() {
            if matches!(read.step, Step::Pausing(_))
                && read.own_failures > 0
                && self.known_bad.contains(&read.block)
            {
                read.step = Step::Pausing(Some(Time(0)));
            }
        }
    }

    pub fn end(&mut self, tag: u64) {
        self.reads.remove(&tag);
    }

    /// The tags and blocks of the reads whose pauses are over. Without a clock there are no pauses.
    pub fn due(&mut self, now: Option<Time>) -> impl Iterator<Item = (u64, u64)> {
        self.reads.iter_mut().filter_map(move |(&tag, read)| {
            let Step::Pausing(until) = &mut read.step else { return None };
            read.since = read.since.or(now);
            let pause = Duration::from_millis(1 << read.streak.saturating_sub(1).min(DOUBLINGS));
            now.is_none_or(|now| *until.get_or_insert(now + pause) <= now).then(|| {
                read.step = Step::Reading;
                (tag, read.block)
            })
        })
    }

    pub fn wake_at(&self) -> Option<Time> {
        let ends = self.reads.values().filter_map(|read| match read.step {
            Step::Pausing(until) => Some(until.unwrap_or_default()),
            Step::Reading | Step::Control(_) => None,
        });
        ends.min()
    }

    pub fn has_control_in(&self, blocks: Range<u64>) -> bool {
        self.reads.values().any(|it| matches!(it.step, Step::Control(at) if blocks.contains(&at)))
    }

    /// Since when a read has waited whose last control failed too.
    pub fn erratic_since(&self) -> Option<Time> {
        self.reads.values().filter(|it| it.own_failures == 0).filter_map(|it| it.since).min()
    }

    pub fn failed_controls(&self, tag: u64) -> u32 {
        self.reads.get(&tag).map_or(0, |read| read.failed_controls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn millis_paused(controls: impl Iterator<Item = bool>) -> u128 {
        let (mut rereads, mut now) = (Rereads::new(1024), Time(0));
        for has_succeeded in controls {
            rereads.fail(0, 100, |_| false);
            assert!(!rereads.finish_control(0, has_succeeded));
            while rereads.due(Some(now)).count() == 0 {
                now = rereads.wake_at().unwrap();
            }
        }
        (now - Time(0)).as_millis()
    }

    #[test]
    fn only_an_error_that_has_lasted_before_is_hurried() {
        let mut rereads = Rereads::new(1024);
        let millis_to_believe = |rereads: &mut Rereads| {
            let (mut now, mut failures) = (Time(0), 0);
            loop {
                rereads.fail(0, 100, |_| false);
                failures += 1;
                if rereads.finish_control(0, true) {
                    rereads.end(0);
                    assert_eq!(failures, FAILURES_TO_BELIEVE);
                    return (now - Time(0)).as_millis();
                }
                rereads.hurry_known_bad();
                while rereads.due(Some(now)).count() == 0 {
                    now = rereads.wake_at().unwrap();
                }
            }
        };
        assert_eq!(millis_to_believe(&mut rereads), 511);
        assert_eq!(millis_to_believe(&mut rereads), 0);
        rereads.note_sound(99..102);
        assert_eq!(millis_to_believe(&mut rereads), 511);
    }

    #[test]
    fn only_a_steady_fault_is_waited_for() {
        assert_eq!(millis_paused((0..9).map(|_| true)), 511);
        assert_eq!(millis_paused((0..9).map(|_| false)), 511);
        assert!(millis_paused((0..20).map(|it| it % 3 == 0)) < 30);
    }
}
