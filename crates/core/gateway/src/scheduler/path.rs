//! Whether the way to a shard has a queue, and whether it is overloaded.
//!
//! Invariant: only a long delay of every answer is an overload. Jitter and busy machines delay many
//! answers, but only so far, and sending less would not help. An overload's queue grows until it is stopped.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_share::Baseline;

/// No path in a data centre is longer. So a queue that never drains is not taken for distance.
const LONGEST_PATH: Duration = Duration::from_millis(20);
/// The queue that an overloaded path is held to, if the path is short.
const SHORT_QUEUE: Duration = Duration::from_millis(4);
/// A queue that stands at this length is an overload's.
const LONG_QUEUE: Duration = Duration::from_millis(18);
/// What any path may have on average. It is far less than any peer's patience.
const LONGEST_QUEUE: Duration = Duration::from_millis(25);
/// A queue stands when it has delayed so many answers in a row, for so long.
const ANSWERS_IN_A_ROW: u32 = 8;
const STANDS_AFTER: Duration = Duration::from_millis(100);
const STANDS_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Path {
    baseline: Baseline,
    /// The answers that have met any queue, and a long one.
    queued: Run,
    long_queued: Run,
    stands_until: Time,
}

/// How many answers in a row have been late, and when the first of them came.
#[derive(Default)]
struct Run(Option<(u32, Time)>);

impl Run {
    fn note(&mut self, now: Time, is_late: bool) {
        let (count, since) = self.0.unwrap_or((0, now));
        self.0 = is_late.then_some((count.saturating_add(1), since));
    }

    fn has_lasted(&self, now: Time) -> Option<Duration> {
        self.0.filter(|it| it.0 >= ANSWERS_IN_A_ROW).map(|(_, since)| now - since)
    }
}

impl Path {
    pub fn note_answer(&mut self, now: Time, took: Duration, is_held: bool) {
        if is_held {
            self.baseline.hold(now);
        }
        self.baseline.note(now, took);
        let queue = took.saturating_sub(self.distance());
        self.queued.note(now, queue > self.short_queue() * 5 / 8);
        self.long_queued.note(now, queue > LONG_QUEUE);
        if self.queued.has_lasted(now) >= Some(STANDS_AFTER) {
            self.stands_until = now + STANDS_FOR;
        }
    }

    /// It counts only if the request that `took` so long was sent since. Others may just have met a stall.
    pub fn long_queue_has_lasted(&self, now: Time, took: Duration) -> Duration {
        self.long_queued.has_lasted(now).filter(|&it| it >= took).unwrap_or_default()
    }

    /// What an answer may take with no queue: as far above the usual time as the quickest is below it.
    pub fn distance(&self) -> Duration {
        (self.baseline.quickest() + self.baseline.spread().unwrap_or_default() * 2)
            .min(LONGEST_PATH)
    }

    fn short_queue(&self) -> Duration {
        (self.distance() * 2).clamp(SHORT_QUEUE, LONGEST_QUEUE)
    }

    /// It has a standing queue, or seems about to.
    pub fn is_congested(&self, now: Time) -> bool {
        now < self.stands_until || self.queued.has_lasted(now).is_some()
    }

    pub fn allowed_queue(&self, now: Time, is_held: bool) -> Duration {
        if is_held && self.is_congested(now) { self.short_queue() } else { LONGEST_QUEUE }
    }
}
