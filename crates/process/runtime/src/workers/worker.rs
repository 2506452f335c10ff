//! One thread, and the event loops that it has at present.
//!
//! Invariant: it sleeps only when none of its loops has anything to do, and a loop's sockets are
//! looked at just before each of its turns. After a pause, a loop would otherwise see a long silence
//! while its peers' messages lay unread.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, mem, thread};

use holdfast_block::Time;
use holdfast_gateway::Outlook;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use smallvec::SmallVec;

use super::seat::Seat;
use super::staffing::needs_courier;
use super::{BUSY_NANOS, EventLoop, Next, Pool, Waiting};
use crate::{Reactor, now};

/// Long enough that a database's checkpoint does not pass for a lasting load.
const REPORT_LOAD_EVERY: Duration = Duration::from_millis(100);
/// A yield takes longer than a look at every loop, and a request that comes meanwhile waits for it.
const YIELD_EVERY: Duration = Duration::from_micros(10);

/// A loop, and what its worker knows of it.
pub(super) struct Slot<L> {
    pub index: usize,
    event_loop: L,
    /// What the loop last asked for.
    wake_at: Option<Time>,
    /// That, or its reactor's own need if that comes sooner.
    deadline: Option<Time>,
    outlook: Outlook,
    /// The time that its turns have taken since `reported_at`.
    busy: Duration,
    reported_at: Time,
    has_ended: bool,
}

impl<L: EventLoop> Slot<L> {
    pub fn new(index: usize, event_loop: L) -> Self {
        let now = now();
        Self {
            index,
            event_loop,
            wake_at: Some(now),
            deadline: Some(now),
            outlook: Outlook::Request,
            busy: Duration::ZERO,
            reported_at: now,
            has_ended: false,
        }
    }

    fn reactor(&mut self) -> &Reactor {
        self.event_loop.reactor()
    }

    fn recall_transport(&mut self) {
        if self.event_loop.reactor().recall_transport() {
            self.deadline = Some(Time(0));
        }
    }

    fn is_due(&self, now: Time) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }
}

pub(super) struct Worker<L> {
    index: usize,
    pool: Arc<Pool<L>>,
    arrivals: mpsc::Receiver<Slot<L>>,
    slots: Vec<Slot<L>>,
    seat: Seat,
}

impl<L: EventLoop> Worker<L> {
    /// Call it on the worker's own thread.
    pub fn new(
        index: usize,
        pool: Arc<Pool<L>>,
        arrivals: mpsc::Receiver<Slot<L>>,
        waiting: &Waiting,
    ) -> io::Result<Self> {
        Ok(Self { index, pool, arrivals, slots: Vec::new(), seat: Seat::take(waiting, index)? })
    }

    pub fn run(mut self) -> io::Result<Infallible> {
        let mut yield_at = Time(0);
        loop {
            self.exchange_loops()?;
            let now = now();
            let may_spin = self.seat.may_spin(now, self.slots.iter().map(|slot| slot.outlook));
            if !may_spin {
                self.slots.iter_mut().for_each(Slot::recall_transport);
            }
            if !may_spin && !self.slots.iter().any(|slot| slot.is_due(now)) {
                self.sleep(now)?;
            } else if self.look_at_all()? {
                // The kernel often puts a thread that we have just woken on our own core.
                yield_at = now;
            } else if now >= yield_at {
                thread::yield_now();
                yield_at = now + YIELD_EVERY;
            }
        }
    }

    /// Takes in the loops that it has been sent, and sends away those that belong elsewhere. It
    /// stays here while it has none.
    fn exchange_loops(&mut self) -> io::Result<()> {
        self.slots.retain(|slot| !slot.has_ended);
        loop {
            self.slots.extend(self.arrivals.try_iter());
            let pool = &self.pool;
            for slot in self.slots.extract_if(.., |slot| pool.worker_for(slot) != self.index) {
                pool.hand_over(pool.worker_for(&slot), slot)?;
            }
            if !self.slots.is_empty() {
                return Ok(());
            }
            self.slots.push(self.arrivals.recv().expect("the pool keeps a sender"));
        }
    }

    /// Returns whether any loop had a turn.
    fn look_at_all(&mut self) -> io::Result<bool> {
        let mut any = false;
        for place in 0..self.slots.len() {
            any |= self.look(place)?;
        }
        Ok(any)
    }

    /// Sleeps until some loops have work, and gives them their turns.
    fn sleep(&mut self, now: Time) -> io::Result<()> {
        for slot in &mut self.slots {
            if !slot.event_loop.may_sleep() {
                slot.deadline = Some(now);
                return Ok(());
            }
        }
        if let [only] = &mut self.slots[..] {
            only.event_loop.reactor().sleep(only.wake_at)?;
            return self.give_turn(0);
        }
        for slot in &mut self.slots {
            slot.event_loop.reactor().set_alarm(slot.deadline)?;
        }
        for place in self.wait_for_any()? {
            self.look(place)?;
        }
        Ok(())
    }

    /// Returns the places of the loops whose reactors have events.
    fn wait_for_any(&mut self) -> io::Result<SmallVec<[usize; 8]>> {
        let watch = |slot| PollFd::new(Slot::reactor(slot), PollFlags::IN);
        let mut reactors: SmallVec<[_; 8]> = self.slots.iter_mut().map(watch).collect();
        match poll(&mut reactors, None) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let ready = reactors.iter().enumerate().filter(|(_, it)| !it.revents().is_empty());
        Ok(ready.map(|(place, _)| place).collect())
    }

    /// Gives a loop a turn if it has work. Returns whether it did.
    fn look(&mut self, place: usize) -> io::Result<bool> {
        let slot = &mut self.slots[place];
        let has_events = slot.event_loop.reactor().collect_events()?;
        if !has_events && !slot.event_loop.has_work() && !slot.is_due(now()) {
            return Ok(false);
        }
        self.give_turn(place).map(|()| true)
    }

    /// For a loop whose events have just been collected.
    fn give_turn(&mut self, place: usize) -> io::Result<()> {
        let slot = &mut self.slots[place];
        let (began, has_work) = (now(), slot.event_loop.has_work());
        let heard_at = slot.event_loop.reactor().read_sockets();
        let ControlFlow::Continue(Next { wake_at, outlook }) = slot.event_loop.turn(heard_at)
        else {
            slot.has_ended = true;
            return Ok(());
        };
        let reactor = slot.event_loop.reactor();
        reactor.end_turn(heard_at);
        if reactor.take_sign_of_load() || has_work {
            self.seat.end_wait(began);
        }
        (slot.wake_at, slot.deadline) = (wake_at, reactor.deadline(wake_at));
        slot.outlook = outlook;
        let ended = now();
        slot.busy += ended - began;
        if ended - slot.reported_at >= REPORT_LOAD_EVERY {
            let span = ended - mem::replace(&mut slot.reported_at, ended);
            let reactor = slot.event_loop.reactor();
            slot.busy += reactor.take_couriers_time();
            BUSY_NANOS.fetch_add(slot.busy.as_nanos() as u64, Ordering::Relaxed);
            let load = mem::take(&mut slot.busy).div_duration_f64(span);
            if !needs_courier(load, reactor.has_lent_transport()) {
                slot.recall_transport();
            } else if self.pool.has_spare_cores && self.seat.can_poll() {
                reactor.lend_transport(ended);
            }
            self.pool.report(ended, slot.index, load, self.seat.can_poll())?;
        }
        Ok(())
    }
}
