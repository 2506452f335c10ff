//! The loop that drives one thread's volumes.
//!
//! Invariant: it blocks only in `epoll`, and never past the moment when more work is due.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use holdfast_nbd::client::Answer;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};

use crate::link::{Link, Outstanding};
use crate::{Error, Nanos, Problem, nanos};

const REDIAL_CHECK: Nanos = 1_000_000;
const PATIENCE_CHECK: Nanos = 100_000_000;

/// A source of requests for one volume.
pub trait Traffic {
    /// What it needs to remember about a request.
    type Tag;
    /// Where it puts its measurements. One thread's volumes share it.
    type Tally;

    /// Submits all that is due and has room. Says when to call again, even if nothing is answered.
    fn advance(&mut self, now: Nanos, link: &mut Link<Self::Tag>, tally: &mut Self::Tally)
    -> Nanos;

    fn answered(
        &mut self,
        now: Nanos,
        request: Outstanding<Self::Tag>,
        answer: Answer,
        link: &mut Link<Self::Tag>,
        tally: &mut Self::Tally,
    ) -> Result<(), Problem>;

    /// Whether it will submit nothing more, except in response to an answer.
    fn is_exhausted(&self) -> bool;
}

pub struct Lane<T: Traffic> {
    pub link: Link<T::Tag>,
    pub traffic: T,
}

/// What the threads of one phase share.
pub struct Phase {
    pub start: Instant,
    pub patience: Duration,
    pub spin: bool,
    /// Set by the first thread to fail, so that the others stop too.
    pub failed: AtomicBool,
    /// The largest part of its time that any thread spent working. A thread that cannot keep up
    /// leaves answers unread, which would otherwise pass for a slow server.
    pub busiest_percent: AtomicU64,
}

impl Phase {
    pub fn now(&self) -> Nanos {
        nanos(self.start.elapsed())
    }

    pub fn drive<T: Traffic>(
        &self,
        lanes: &mut [Lane<T>],
        tally: &mut T::Tally,
    ) -> Result<(), Error> {
        self.run(lanes, tally).inspect_err(|_| self.failed.store(true, Relaxed))
    }

    fn run<T: Traffic>(&self, lanes: &mut [Lane<T>], tally: &mut T::Tally) -> Result<(), Error> {
        // By default the kernel may add 50 µs to every sleep.
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let mut events = Vec::with_capacity(lanes.len().max(1));
        let mut wake_at = vec![0; lanes.len()];
        let (mut check_at, mut busy) = (0, 0);
        let is_done = |lane: &Lane<T>| lane.traffic.is_exhausted() && lane.link.in_flight() == 0;

        while !lanes.iter().all(is_done) && !self.failed.load(Relaxed) {
            let mut now = self.now();
            if now >= check_at {
                self.check_patience(now, lanes)?;
                check_at = now + PATIENCE_CHECK;
            }
            let next = wake_at.iter().fold(check_at, |soonest, at| soonest.min(*at));
            let sleep = if self.spin { 0 } else { next.saturating_sub(now) };
            let timeout = Timespec { tv_sec: 0, tv_nsec: sleep as _ };
            match epoll::wait(&poller, spare_capacity(&mut events), Some(&timeout)) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
            let woke = self.now();
            if events.is_empty() && woke < next {
                continue;
            }
            for event in events.drain(..) {
                let index = event.data.u64() as usize;
                let lane = &mut lanes[index];
                self.collect(lane, tally).map_err(|problem| problem.on(&lane.link.uri))?;
                wake_at[index] = 0;
            }
            now = self.now();
            for (index, wake_at) in wake_at.iter_mut().enumerate() {
                if *wake_at > now {
                    continue;
                }
                let Lane { link, traffic } = &mut lanes[index];
                *wake_at = traffic.advance(now, link, tally);
                link.send(&poller, index as u64)?;
                now = self.now();
                if link.is_dialling() {
                    *wake_at = (now + REDIAL_CHECK).min(*wake_at);
                }
            }
            busy += now - woke;
        }
        self.busiest_percent.fetch_max(busy / (self.now() / 100).max(1), Relaxed);
        Ok(())
    }

    fn collect<T: Traffic>(&self, lane: &mut Lane<T>, tally: &mut T::Tally) -> Result<(), Problem> {
        lane.link.receive();
        let now = self.now();
        while let Some((request, answer)) = lane.link.next_answer()? {
            lane.traffic.answered(now, request, answer, &mut lane.link, tally)?;
        }
        Ok(())
    }

    fn check_patience<T: Traffic>(&self, now: Nanos, lanes: &[Lane<T>]) -> Result<(), Error> {
        let too_old = |since| now - since > nanos(self.patience);
        match lanes.iter().find(|lane| lane.link.oldest().is_some_and(too_old)) {
            Some(lane) => Err(Problem::Stuck(self.patience).on(&lane.link.uri)),
            None => Ok(()),
        }
    }
}
