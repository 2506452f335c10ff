//! A second thread for an event loop that is short of time. It takes over the loop's transport, and so its
//! sockets, TLS and encoding, which are nearly half of the work. journal/couriers.md has the measurements.
//!
//! Neither thread sleeps meanwhile, so neither has to wake the other: a loop takes its transport back first.
//!
//! Invariant: the transport belongs to one thread at a time, and messages keep their order each way as it
//! changes hands. The courier reads ahead of its loop by about [`MOST_UNTAKEN_BYTES`] at most.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::Duration;
use std::{io, mem, thread};

use holdfast_block::Time;
use holdfast_wire::Outgoing;

use crate::transport::{Advice, Transport};
use crate::workers::crowding::{Crowding, RunQueueClock};
use crate::{Incoming, now};

/// More would be out of the cache by the time that it is used.
const MOST_UNTAKEN_BYTES: u64 = 512 << 10;
/// If the sockets were last read longer ago, the loop could see a silence while its peers' messages lie
/// unread. The shortest silence that counts is ten times this.
const LONGEST_UNHEARD: Duration = Duration::from_millis(5);
const YIELD_EVERY: Duration = Duration::from_micros(10);

/// The loop's end. Its thread is parked while it has no transport, and ends when this is dropped.
pub(crate) struct Courier {
    desk: Arc<Desk>,
    lend: mpsc::Sender<Box<Transport>>,
    returns: mpsc::Receiver<Box<Transport>>,
    unposted: Vec<Outgoing>,
}

#[derive(Default)]
struct Desk {
    outgoing: Tray<Vec<Outgoing>>,
    incoming: Tray<Arrivals>,
    /// Either end may set it.
    is_over: Apart<AtomicBool>,
    /// All that had come by this time has been read, as far as a turn would have read it.
    heard_at: Apart<AtomicU64>,
    busy_nanos: Apart<AtomicU64>,
    /// Its core is wanted by others until then.
    rests_until: AtomicU64,
}

#[derive(Default)]
struct Arrivals {
    messages: VecDeque<Incoming>,
    advice: Advice,
}

/// In a cache line of its own, so that writing it does not slow the polling of its neighbours.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

/// The flag spares a poller the lock.
#[derive(Default)]
#[repr(align(128))]
struct Tray<T> {
    is_filled: AtomicBool,
    contents: Mutex<T>,
}

impl<T> Tray<T> {
    fn is_filled(&self) -> bool {
        self.is_filled.load(Ordering::Acquire)
    }

    /// For filling it, or else for emptying it.
    fn open(&self, to_fill: bool) -> MutexGuard<'_, T> {
        let contents = self.contents.lock().expect("a panic ends the process");
        self.is_filled.store(to_fill, Ordering::Release);
        contents
    }
}

impl Courier {
    pub fn start() -> io::Result<Self> {
        let (desk, (lend, loans), (give_back, returns)) =
            (Arc::<Desk>::default(), mpsc::channel::<Box<Transport>>(), mpsc::channel());
        let own_desk = desk.clone();
        thread::Builder::new().name("courier".into()).spawn(move || {
            let (mut crowding, clock) = (Crowding::default(), RunQueueClock::of_this_thread());
            for mut transport in loans {
                crowding.resume(now(), clock.read());
                own_desk.carry(&mut transport, |now| crowding.is_crowded(now, || clock.read()));
                own_desk.rests_until.store(crowding.rests_until().0, Ordering::Relaxed);
                give_back.send(transport).ok();
            }
        })?;
        Ok(Self { desk, lend, returns, unposted: Vec::new() })
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now.0 < self.desk.rests_until.load(Ordering::Relaxed)
    }

    pub fn lend(&mut self, transport: Box<Transport>) {
        self.desk.is_over.0.store(false, Ordering::Relaxed);
        self.desk.heard_at.0.store(now().0, Ordering::Relaxed);
        self.lend.send(transport).expect("its thread lasts as long as it does");
    }

    /// Waits for the courier's present round to end. What has arrived is still to be [taken](Self::take).
    pub fn recall(&mut self) -> Box<Transport> {
        self.desk.is_over.0.store(true, Ordering::Relaxed);
        let mut transport = self.returns.recv().expect("its thread lasts as long as it does");
        self.post();
        self.desk.outgoing.open(false).drain(..).for_each(|it| transport.send(it));
        transport.end_loan(now());
        transport
    }

    /// Whether it has given up, or has not kept up with the sockets.
    pub fn must_be_recalled(&self, now: Time) -> bool {
        let heard_at = Time(self.desk.heard_at.0.load(Ordering::Acquire));
        self.desk.is_over.0.load(Ordering::Relaxed) || now - heard_at > LONGEST_UNHEARD
    }

    pub fn has_arrivals(&self) -> bool {
        self.desk.incoming.is_filled()
    }

    pub fn take(&mut self, messages: &mut VecDeque<Incoming>, advice: &mut Advice) {
        if self.has_arrivals() {
            let mut arrivals = self.desk.incoming.open(false);
            move_all(&mut arrivals.messages, messages);
            advice.update(mem::take(&mut arrivals.advice));
        }
    }

    /// Queues it until the next [`post`](Self::post).
    pub fn send(&mut self, outgoing: Outgoing) {
        self.unposted.push(outgoing);
    }

    pub fn post(&mut self) {
        if !self.unposted.is_empty() {
            self.desk.outgoing.open(true).append(&mut self.unposted);
        }
    }

    /// The time that it has worked, since the last call.
    pub fn take_busy(&self) -> Duration {
        Duration::from_nanos(self.desk.busy_nanos.0.swap(0, Ordering::Relaxed))
    }
}

impl Desk {
    /// The courier's work, for one loan.
    fn carry(&self, transport: &mut Transport, mut is_crowded: impl FnMut(Time) -> bool) {
        let (mut batch, mut yield_at) = (Vec::new(), Time(0));
        let mut taken_through = transport.bytes_read;
        while !self.is_over.0.load(Ordering::Relaxed) {
            let began = now();
            let mut has_worked = self.outgoing.is_filled();
            if has_worked {
                mem::swap(&mut batch, &mut self.outgoing.open(false));
                batch.drain(..).for_each(|it| transport.send(it));
            }
            transport.flush();
            if !self.incoming.is_filled() {
                taken_through = transport.bytes_read;
            }
            has_worked |= transport.look_aside();
            if transport.bytes_read - taken_through < MOST_UNTAKEN_BYTES {
                if transport.wake_at().is_some_and(|at| at <= began) {
                    transport.advance(now());
                    self.hand_in(transport);
                    has_worked = true;
                }
                self.heard_at.0.store(began.0, Ordering::Release);
            }
            transport.sweep(began);
            if has_worked {
                self.busy_nanos.0.fetch_add((now() - began).as_nanos() as u64, Ordering::Relaxed);
            } else if began >= yield_at {
                thread::yield_now();
                yield_at = began + YIELD_EVERY;
            }
            if is_crowded(began) {
                self.is_over.0.store(true, Ordering::Relaxed);
            }
        }
    }

    fn hand_in(&self, transport: &mut Transport) {
        if !transport.inbox.is_empty() || transport.advice != Advice::default() {
            let mut arrivals = self.incoming.open(true);
            move_all(&mut transport.inbox, &mut arrivals.messages);
            arrivals.advice.update(mem::take(&mut transport.advice));
        }
    }
}

fn move_all<T>(from: &mut VecDeque<T>, to: &mut VecDeque<T>) {
    if to.is_empty() { mem::swap(from, to) } else { to.append(from) }
}

#[cfg(test)]
mod tests;
