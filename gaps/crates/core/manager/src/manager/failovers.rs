//! Timing the map's changes when copies fail, since guests wait for them.
//!
//! Invariant: a failover begins with a proposal after a quiet spell, and takes
//! in every change to a group until the next quiet spell, whichever manager made it.

use std::time::Duration;

use holdfast_block::Time;

use crate::api::Failover;

const SWING: Duration = Duration::from_millis(50);
/// Operators must still be told what is wrong with a fleet that never comes to rest.
const LONGEST_PRECEDENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Failovers(Option<Run>);

struct Run {
    began: Time,
    last_change: Time,
    last_heard: Time,
    changes: usize,
    longest_wait: Duration,
}

impl Failovers {
    pub fn note_proposal(&mut self, now: Time) {
        match self.current(now) {
            Some(run) => run.last_heard = now,
            None => {
                let (changes, longest_wait) = (0, Duration::ZERO);
                self.0 = Some(Run {
                    began: now,
                    last_change: now,
                    last_heard: now,
                    changes,
                    longest_wait,
                });
            }
        }
    }

    pub fn note_answer(&mut self, now: Time, waited: Duration) {
        if let Some(run) = self.current(now) {
            run.longest_wait = run.longest_wait.max(waited);
        }
    }

    pub fn note_changes(&mut self, now: Time, changes: usize) {
        if let Some(run) = self.current(now).filter(|_| changes > 0) {
            (run.last_change, run.last_heard, run.changes) = (now, now, run.changes + changes);
        }
    }

    /// More proposals are likely to arrive at any moment, so long tasks should wait.
    pub fn is_in_full_swing(&self, now: Time) -> bool {
        self.0.as_ref().is_some_and(|run| now - run.last_change < SWING)
    }

    /// Whether a look at the whole map should wait.
    pub fn has_precedence(&self, now: Time) -> bool {
        self.is_in_full_swing(now)
            && self.0.as_ref().is_some_and(|run| now - run.began < LONGEST_PRECEDENCE)
    }

    pub fn last(&self, now: Time) -> Option<Failover> {
        self.0.as_ref().map(|run| Failover {
            seconds_ago: (now - run.last_change).as_secs(),
            changes: run.changes,
            took_ms: (run.last_change - run.began).as_millis() as u64,
            longest_wait_ms: run.longest_wait.as_millis() as u64,
        })
    }

    fn current(&mut self, now: Time) -> Option<&mut Run> {
        self.0.as_mut().filter(|run| now - run.last_heard < Failover::GAP)
    }
}
