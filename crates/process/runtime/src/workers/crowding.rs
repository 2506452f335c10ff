//! Whether other threads want this thread's core.
//!
//! Invariant: it goes only by how long the thread itself has waited for a core. The machine's load
//! says nothing about a process that has been given some cores of a busy host.

use std::fs::File;
use std::mem;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use holdfast_block::Time;

const JUDGE_EVERY: Duration = Duration::from_millis(20);
/// A thread that shares its core with one other waits half the time. One that is interrupted by a
/// daemon, or by its own drives' helpers, waits far less.
const CROWDED_SHARE: f64 = 0.3;
/// A thread that sleeps is seldom kept waiting, so only polling shows whether the crowd has gone.
/// With this rest between them, such trials take under a hundredth of the time.
const LONGEST_REST: Duration = Duration::from_secs(5);
/// Reached by four bad trials in a row.
const LASTING_REST: Duration = JUDGE_EVERY.saturating_mul(8);

/// The time for which one thread has been ready to run, and has had no core.
pub(crate) struct RunQueueClock(Option<File>);

impl RunQueueClock {
    pub fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// `None` if the kernel keeps no such count.
    pub fn read(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut line, 0).ok()?;
        let field = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
        field.parse().ok().map(Duration::from_nanos)
    }
}

#[derive(Default)]
pub(crate) struct Crowding {
    judged_at: Time,
    /// The thread's whole wait until then.
    waited: Duration,
    /// It doubles whenever the core is found crowded, and halves whenever a trial finds it free.
    rest: Duration,
    rests_until: Time,
}

impl Crowding {
    /// A thread that cannot tell takes its core for crowded.
    pub fn is_crowded(&mut self, now: Time, waited: impl FnOnce() -> Option<Duration>) -> bool {
        if now - self.judged_at >= JUDGE_EVERY {
            let since = mem::replace(&mut self.judged_at, now);
            let lately = waited().map(|all| all - mem::replace(&mut self.waited, all));
            if lately.is_none_or(|it| it.div_duration_f64(now - since) > CROWDED_SHARE) {
                self.rest = (self.rest * 2).clamp(JUDGE_EVERY, LONGEST_REST);
                self.rests_until = now + self.rest;
            } else if since >= self.rests_until {
                self.rest /= 2;
            }
        }
        now < self.rests_until
    }

    /// For a thread that has been parked, which says nothing about its core.
    pub fn resume(&mut self, now: Time, waited: Option<Duration>) {
        (self.judged_at, self.waited) = (now, waited.unwrap_or_default());
    }

    pub fn rests_until(&self) -> Time {
        self.rests_until
    }

    /// Whether it is more than a passing visitor.
    pub fn is_lasting(&self) -> bool {
        self.rest >= LASTING_REST
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::thread;

    use rustix::thread::sched_getcpu;

    use super::*;
    use crate::now;
    use crate::workers::cores::pin;

    const STEP: Duration = Duration::from_millis(1);

    #[derive(Default)]
    struct Thread {
        crowding: Crowding,
        now: Time,
        waited: Duration,
    }

    impl Thread {
        /// It waits for this share of each step in which it polls. Returns how many those were.
        fn run(&mut self, steps: usize, share: f64) -> usize {
            let polls = |_: &usize| {
                self.now = self.now + STEP;
                let polls = !self.crowding.is_crowded(self.now, || Some(self.waited));
                self.waited += STEP.mul_f64(if polls { share } else { 0.0 });
                polls
            };
            (0..steps).filter(polls).count()
        }
    }

    #[test]
    fn it_gives_way_to_a_crowd_and_returns_when_that_has_gone() {
        let mut thread = Thread::default();
        assert_eq!(thread.run(1000, 0.1), 1000);
        thread.run(10_000, 0.5);
        assert!(thread.crowding.is_lasting());
        assert!(thread.run(100_000, 0.5) < 1000);
        thread.run(5200, 0.0);
        assert!(!thread.crowding.is_lasting());
        assert_eq!(thread.run(1000, 0.0), 1000);
    }

    #[test]
    fn a_visitor_costs_one_short_rest() {
        let mut thread = Thread::default();
        for _ in 0..10 {
            thread.run(10, 1.0);
            assert_eq!(thread.run(990, 0.0), 970);
        }
    }

    #[test]
    fn a_thread_that_cannot_tell_never_polls() {
        let mut crowding = Crowding::default();
        assert!((100..20_000).all(|step| crowding.is_crowded(Time(0) + STEP * step, || None)));
    }

    #[test]
    fn the_kernel_reports_a_rival_on_the_same_core() {
        pin(sched_getcpu()).unwrap();
        let (clock, mut crowding) = (RunQueueClock::of_this_thread(), Crowding::default());
        assert!(clock.read().is_some());
        let (is_over, give_up_at) = (AtomicBool::new(false), now() + Duration::from_secs(30));
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            });
            while !crowding.is_lasting() && now() < give_up_at {
                crowding.is_crowded(now(), || clock.read());
            }
            is_over.store(true, Ordering::Relaxed);
        });
        assert!(crowding.is_lasting());
    }
}
