//! What an answer takes when there is no queue, against which a window measures its delay.
//!
//! Invariant: it falls at once and rises slowly, so a sender's own queue does not raise it.

use std::time::Duration;

use holdfast_block::Time;

/// The quickest answer may rise by a quarter in each of these.
const PERIOD: Duration = Duration::from_secs(5);
/// The mean of so many answers varies little, however much each of them does.
const BATCH: u32 = 32;
/// Answers that take this many times the quickest on average have queued, even if they always have.
const MOST_SPREAD: u32 = 8;

/// The least time that an answer has lately taken, which is what one takes with no queue. It
/// rises only slowly, so that a queue which never drains is not soon taken for the way things are.
#[derive(Default)]
pub struct Quickest {
    known: Option<Duration>,
    in_period: Option<Duration>,
    period_ends: Time,
}

impl Quickest {
    pub fn get(&self) -> Duration {
        self.known.unwrap_or_default()
    }

    pub fn note(&mut self, now: Time, took: Duration) -> Duration {
        if now >= self.period_ends {
            self.known = self.in_period.take().min(self.known.map(|it| it * 5 / 4));
            self.period_ends = now + PERIOD;
        }
        for least in [&mut self.known, &mut self.in_period] {
            *least = Some(least.map_or(took, |it| it.min(took)));
        }
        self.get()
    }
}

/// The least that answers have lately taken on average. On a path with jitter that is far more than
/// the quickest, and sending less would not shorten it.
#[derive(Default)]
pub struct Baseline {
    answers: Quickest,
    batches: Quickest,
    /// Of the batch that is not yet whole.
    count: u32,
    sum: Duration,
}

impl Baseline {
    pub fn note(&mut self, now: Time, took: Duration) {
        self.note_unusual(now, took);
        (self.count, self.sum) = (self.count + 1, self.sum + took);
        if self.count == BATCH {
            let mean = std::mem::take(&mut self.sum) / std::mem::take(&mut self.count);
            self.batches.note(now, mean);
        }
    }

    /// Keeps it from rising for a while. For a sender that is getting plenty, and so may be making a queue.
    pub fn hold(&mut self, now: Time) {
        (self.answers.period_ends, self.batches.period_ends) = (now + PERIOD, now + PERIOD);
    }

    /// For an answer that has probably queued behind its sender's other work.
    pub fn note_unusual(&mut self, now: Time, took: Duration) {
        self.answers.note(now, took);
    }

    pub fn quickest(&self) -> Duration {
        self.answers.get()
    }

    /// How much longer than the quickest they usually take.
    pub fn spread(&self) -> Option<Duration> {
        let mean = self.batches.known.or_else(|| self.sum.checked_div(self.count))?;
        Some(mean.min(self.quickest() * MOST_SPREAD).saturating_sub(self.quickest()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_is_usual_and_a_later_queue_is_not() {
        let (mut baseline, ms) = (Baseline::default(), Duration::from_millis);
        (0..320).for_each(|it| baseline.note(Time(it), ms(2 + it % 2 * 20)));
        (320..9000).for_each(|it| baseline.note(Time(it), ms(50)));
        assert_eq!((baseline.quickest(), baseline.spread()), (ms(2), Some(ms(10))));
    }
}
