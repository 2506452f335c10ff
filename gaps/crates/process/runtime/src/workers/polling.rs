//! When a thread should keep looking for work instead of going to sleep.
//!
//! Invariant: it looks only if waits of the same kind have lately been short, so an idle process never
//! spins. journal/polling.md has the measurements.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_gateway::Outlook;

/// More than one commit brings, so that rare commits cannot pass for load.
const WAITS_AVERAGED: u32 = 16;
/// In units of the limit. It lets spinning resume after a few dozen requests, however long the lull.
const LONGEST_WAIT_COUNTED: u32 = 8;
/// A guest that is about to ask again does so quickly, so it gets only this share of the limit.
const GUESTS_DIVISOR: u32 = 2;

pub(super) struct Polling {
    limit: Duration,
    /// For each outlook.
    mean_waits: [Duration; 3],
    /// The present wait, which began when the last guest's work was done.
    wait: Option<(Time, Outlook)>,
}

impl Polling {
    /// Spins for at most `limit` before each sleep.
    pub fn new(limit: Duration) -> Self {
        Self { limit, mean_waits: [limit.saturating_mul(LONGEST_WAIT_COUNTED); _], wait: None }
    }

    /// For a thread whose loops expect these things.
    pub fn is_worth_spinning(
        &mut self,
        now: Time,
        outlooks: impl Iterator<Item = Outlook>,
    ) -> bool {
        let Some(awaited) = outlooks.min() else { return false };
        let (since, awaited) = *self.wait.get_or_insert((now, awaited));
        self.mean_waits[awaited as usize].max(now - since) < self.allowance(awaited)
    }

    /// Call it when work has come for a guest. Heartbeats and the thread's own timers are no sign of
    /// load: they would cut one long wait into several that look short.
    pub fn end_wait(&mut self, now: Time) {
        let Some((since, awaited)) = self.wait.take() else { return };
        let waited =
            (now - since).min(self.allowance(awaited).saturating_mul(LONGEST_WAIT_COUNTED));
        let mean = &mut self.mean_waits[awaited as usize];
        *mean = *mean - *mean / WAITS_AVERAGED + waited / WAITS_AVERAGED;
    }

    /// The longest that it may spin.
    fn allowance(&self, awaited: Outlook) -> Duration {
        if awaited == Outlook::Answer { self.limit } else { self.limit / GUESTS_DIVISOR }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(1);

    /// Waits for so long, and returns whether it began by spinning.
    fn wait(polling: &mut Polling, now: &mut Time, outlook: Outlook, span: Duration) -> bool {
        let spins = polling.is_worth_spinning(*now, [outlook].into_iter());
        *now = *now + span;
        polling.end_wait(*now);
        spins
    }

    #[test]
    fn load_starts_it_and_heartbeats_do_not_keep_it_going() {
        let (mut polling, mut now) = (Polling::new(LIMIT), Time(0));
        let mut wait = |span| wait(&mut polling, &mut now, Outlook::Answer, span);
        (0..100).for_each(|_| _ = wait(LIMIT / 2));
        for round in 0..100 {
            let spins = wait(LIMIT * 25);
            assert!(if round == 0 { spins } else { round < 4 || !spins });
            wait(LIMIT * 25);
            (0..8).for_each(|_| _ = wait(Duration::ZERO));
        }
    }

    #[test]
    fn timers_between_rare_messages_do_not_pass_for_load() {
        let (mut polling, mut now) = (Polling::new(LIMIT), Time(0));
        for _message in 0..100 {
            for _timer in 0..4 {
                assert!(!polling.is_worth_spinning(now, [Outlook::Answer].into_iter()));
                now = now + LIMIT / 2;
            }
            polling.end_wait(now);
        }
    }

    #[test]
    fn quick_answers_are_awaited_and_rare_requests_are_not() {
        let (mut polling, mut now) = (Polling::new(LIMIT), Time(0));
        let waits = [(Outlook::Request, 5), (Outlook::Answer, 1), (Outlook::Flush, 1)];
        for round in 0..100 {
            for (outlook, eighths) in waits {
                let spins = wait(&mut polling, &mut now, outlook, LIMIT * eighths / 8);
                assert!(round < 90 || spins == (outlook != Outlook::Request));
            }
        }
    }

    #[test]
    fn it_is_off_when_told_so() {
        let mut polling = Polling::new(Duration::ZERO);
        assert!((0..2).all(|_| !wait(&mut polling, &mut Time(0), Outlook::Answer, Duration::ZERO)));
    }
}
