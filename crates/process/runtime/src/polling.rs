//! When a thread should keep looking for work instead of going to sleep.
//!
//! Invariant: it looks only if waits of the same kind have lately been short, and only while the
//! machine has cores to spare. So an idle process never spins, and a crowded one takes nobody's
//! turn. journal/polling.md has the measurements.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_gateway::Outlook;

/// More than the answers to one round of heartbeats, so that those cannot pass for load.
const WAITS_AVERAGED: u32 = 16;
/// In units of the limit. It lets spinning resume after a few dozen requests, however long the lull.
const LONGEST_WAIT_COUNTED: u32 = 8;
const COUNT_RUNNABLE_EVERY: Duration = Duration::from_millis(10);
/// A guest that is about to ask again does so quickly, so it gets only this share of the limit.
const GUESTS_DIVISOR: u32 = 2;
/// By default the kernel lets a sleep last this much longer.
const TIMER_SLACK: Duration = Duration::from_micros(50);

/// What to do before sleeping until the next event.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Prelude {
    None,
    SpinUntil(Time),
    /// Sleep through events for this long, so that they gather and nobody pays for a wake-up.
    Nap(Duration),
}

pub(crate) struct Polling {
    limit: Duration,
    /// Of the next wait.
    pub outlook: Outlook,
    /// For answers, for flushes and for other requests.
    mean_waits: [Duration; 3],
    turn_began: Time,
    /// Since the work that the last event brought was done. A timer does not end a wait.
    waiting_since: Option<Time>,
    cores: usize,
    load: Option<File>,
    has_spare_cores: bool,
    counted_at: Time,
}

impl Polling {
    /// Spins for at most `limit` before each sleep.
    pub fn new(limit: Duration) -> Self {
        Self {
            limit,
            outlook: Outlook::Answer,
            mean_waits: [limit.saturating_mul(LONGEST_WAIT_COUNTED); _],
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            load: File::open("/proc/loadavg").ok(),
            has_spare_cores: false,
            counted_at: Time(0),
            turn_began: Time(0),
            waiting_since: None,
        }
    }

    pub fn prelude(&mut self, now: Time) -> Prelude {
        let since = *self.waiting_since.get_or_insert(now);
        if let Outlook::Flood(turn) = self.outlook {
            let rest = turn.checked_sub(now - self.turn_began + TIMER_SLACK);
            return rest.map_or(Prelude::None, Prelude::Nap);
        }
        let Some(allowance) = self.allowance() else { return Prelude::None };
        if now - self.counted_at >= COUNT_RUNNABLE_EVERY {
            self.counted_at = now;
            self.has_spare_cores = self.runnable().is_some_and(|it| leaves_room(it, self.cores));
        }
        if self.has_spare_cores { Prelude::SpinUntil(since + allowance) } else { Prelude::None }
    }

    pub fn begin_turn(&mut self, now: Time) {
        self.turn_began = now;
    }

    /// Call it when something has come from outside. The thread's own timers are no sign of load:
    /// a few follow each message, and would cut one long wait into several that look short.
    pub fn end_wait(&mut self, now: Time) {
        if let Some(since) = self.waiting_since.take() {
            self.record_wait(now - since);
        }
    }

    fn record_wait(&mut self, waited: Duration) {
        let Some((kind, allowance)) = self.kind() else { return };
        let waited = waited.min(allowance.saturating_mul(LONGEST_WAIT_COUNTED));
        let mean = &mut self.mean_waits[kind];
        *mean = *mean - *mean / WAITS_AVERAGED + waited / WAITS_AVERAGED;
    }

    /// The next wait's place in `mean_waits`, and the longest that it may spin.
    fn kind(&self) -> Option<(usize, Duration)> {
        match self.outlook {
            Outlook::Answer => Some((0, self.limit)),
            Outlook::Flush => Some((1, self.limit / GUESTS_DIVISOR)),
            Outlook::Request => Some((2, self.limit / GUESTS_DIVISOR)),
            Outlook::Flood(_) => None,
        }
    }

    /// How long to spin, if that is likely to be long enough.
    fn allowance(&self) -> Option<Duration> {
        let (kind, allowance) = self.kind()?;
        (self.mean_waits[kind] < allowance).then_some(allowance)
    }

    /// The threads that want a core at this instant on the whole machine, this one included.
    fn runnable(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.load.as_ref()?.read_at(&mut line, 0).ok()?;
        let field = str::from_utf8(&line[..length]).ok()?.split(' ').nth(3)?;
        field.split_once('/')?.0.parse().ok()
    }
}

fn leaves_room(runnable: usize, cores: usize) -> bool {
    runnable + 2 + cores / 8 <= cores
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(1);

    #[test]
    fn load_starts_it_and_heartbeats_do_not_keep_it_going() {
        let mut polling = Polling::new(LIMIT);
        (0..100).for_each(|_| polling.record_wait(LIMIT / 2));
        assert!(polling.allowance().is_some());
        for round in 0..100 {
            (0..2).for_each(|_| polling.record_wait(LIMIT * 25));
            (0..8).for_each(|_| polling.record_wait(Duration::ZERO));
            assert!(round < 3 || polling.allowance().is_none());
        }
    }

    #[test]
    fn timers_between_rare_messages_do_not_pass_for_load() {
        let (mut polling, mut now) = (Polling::new(LIMIT), Time(0));
        for _message in 0..100 {
            for _timer in 0..4 {
                polling.prelude(now);
                now = now + LIMIT / 2;
            }
            polling.end_wait(now);
        }
        assert!(polling.allowance().is_none());
    }

    #[test]
    fn quick_answers_are_awaited_and_rare_requests_are_not() {
        let mut polling = Polling::new(LIMIT);
        let waits = [(Outlook::Request, 5), (Outlook::Answer, 1), (Outlook::Flush, 1)];
        for round in 0..100 {
            for (outlook, eighths) in waits {
                polling.outlook = outlook;
                assert!(
                    round < 90 || polling.allowance().is_some() == (outlook != Outlook::Request)
                );
                polling.record_wait(LIMIT * eighths / 8);
            }
        }
    }

    #[test]
    fn it_is_off_when_told_so_and_on_small_or_crowded_machines() {
        let mut polling = Polling::new(Duration::ZERO);
        polling.record_wait(Duration::ZERO);
        assert!(polling.allowance().is_none());
        assert!(polling.runnable().is_some_and(|count| count >= 1));
        assert!(!leaves_room(1, 2) && !leaves_room(30, 32) && leaves_room(16, 32));
    }
}
