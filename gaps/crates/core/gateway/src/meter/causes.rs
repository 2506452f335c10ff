//! Works out where a slow request waited, from the last few things that held its volume up.
//!
//! Invariant: the parts add up to the wait. Nothing is worked out for a request that was quick.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::slow_commits::{Causes, DriveWait, SlowCommit, Slowest};

/// A request that is taken this soon after a limit has let go was waiting for that.
const TAKEN_WITHIN: Duration = Duration::from_millis(5);
const MOST_REMEMBERED: usize = 8;

/// One request's wait.
#[derive(Clone, Copy)]
pub struct Wait {
    /// Before it arrived, for a limit.
    pub unread: Duration,
    pub arrived: Time,
    /// When its last piece left the gateway for the last time. A flush has none.
    pub sent: Option<Time>,
    pub answered: Time,
}

#[derive(Default)]
pub struct Holdups {
    /// When a limit last kept the volume's requests unread.
    pub limited: Range<Time>,
    /// When some group was not serving it, in order. No two touch.
    failovers: VecDeque<Range<Time>>,
    /// With when each ended. Each is shorter than the one before, which it would otherwise outweigh.
    drive_waits: VecDeque<(Time, DriveWait)>,
    of_window: Option<SlowCommit>,
    slowest: Slowest,
}

impl Wait {
    pub fn since_arrival(&self) -> Duration {
        self.answered - self.arrived
    }
}

impl Holdups {
    /// For how long a request that arrives now can have lain unread. The guest was last answered at `moved_at`.
    pub fn unread_for(&self, now: Time, moved_at: Time) -> Duration {
        let was_held = !self.limited.is_empty() && now < self.limited.end + TAKEN_WITHIN;
        if was_held { now - self.limited.start.max(moved_at) } else { Duration::ZERO }
    }

    /// The span ends now.
    pub fn note_failover(&mut self, mut span: Range<Time>) {
        while let Some(earlier) = self.failovers.pop_back_if(|it| it.end >= span.start) {
            span.start = span.start.min(earlier.start);
        }
        if self.failovers.len() == MOST_REMEMBERED {
            self.failovers.pop_front();
        }
        self.failovers.push_back(span);
    }

    fn failing_over(&self, from: Time, until: Time) -> Duration {
        self.failovers.iter().map(|it| it.end.min(until) - it.start.max(from)).sum()
    }

    pub fn note_drive_wait(&mut self, now: Time, wait: DriveWait) {
        while self.drive_waits.pop_back_if(|it| it.1.micros <= wait.micros).is_some() {}
        if self.drive_waits.len() == MOST_REMEMBERED {
            self.drive_waits.pop_front();
        }
        self.drive_waits.push_back((now, wait));
    }

    /// A commit has ended with `last`, which waited for the drives. Its `write` did not.
    pub fn note_commit(&mut self, write: Option<Wait>, last: Wait) {
        let waits = || write.into_iter().chain([last]);
        let total: Duration = waits().map(|it| it.unread + it.since_arrival()).sum();
        if total < SlowCommit::LEAST || self.of_window.is_some_and(|it| total <= it.causes.total())
        {
            return;
        }
        let [mut limit, mut failover, mut share, mut beyond, mut in_drives] = [Duration::ZERO; 5];
        let mut slowest = None;
        for wait in waits() {
            let sent = wait.sent.unwrap_or_default().max(wait.arrived);
            // A write needs only its own group once it has been sent, but a flush needs them all.
            let (before, after) = match wait.sent {
                Some(_) => (self.failing_over(wait.arrived, sent), Duration::ZERO),
                None => (Duration::ZERO, self.failing_over(sent, wait.answered)),
            };
            let away = (wait.answered - sent) - after;
            let overlaps = self.drive_waits.iter().map(|&(ended, it)| {
                let began = ended.earlier_by(Duration::from_micros(it.micros.into()));
                // A write that is answered before it is durable has not waited for that.
                let span =
                    if ended <= wait.answered { ended - began.max(sent) } else { Duration::ZERO };
                (span.min(away), it.drive)
            });
            let longest = overlaps.max().filter(|it| !it.0.is_zero());
            limit += wait.unread;
            failover += before + after;
            share += (sent - wait.arrived) - before;
            beyond += away;
            in_drives += longest.map_or(Duration::ZERO, |it| it.0);
            slowest = slowest.max(longest);
        }
        let causes = Causes {
            limit: micros(limit),
            share: micros(share),
            failover: micros(failover),
            network: micros(beyond - in_drives),
            drive: slowest.map(|(_, drive)| DriveWait { micros: micros(in_drives), drive }),
        };
        self.of_window = Some(SlowCommit { ended: last.answered.0, causes });
    }

    /// The window's slowest commit, if the managers would keep it.
    pub fn close_window(&mut self, now: Time) -> Option<SlowCommit> {
        self.of_window.take().filter(|&it| self.slowest.offer(now, it))
    }
}

pub fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}
