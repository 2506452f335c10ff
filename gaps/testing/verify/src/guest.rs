//! The handle by which a test steers one guest.
//!
//! Invariant: when a method returns, the guest's thread has already acted on it. So a fault that
//! is injected or undone afterwards has its right place in the history.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use holdfast_checker::{BLOCK, Extent, History, OutageId, Scope};
use holdfast_nbd::Command;
use holdfast_nbd::client::{self, Client, Uri};

use crate::Workload;
use crate::driver::{Driver, FlushGauge, Order};
use crate::recorder::Recorder;
use crate::workload::{Generator, pieces};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    Mixed,
    Reads,
    Flushes,
    /// A few requests as in `Mixed`, and the rest of the queue full of flushes.
    Commits,
    Idle,
}

/// A guest's totals since it started. The first three count successes.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub reads: u64,
    pub writes: u64,
    pub flushes: u64,
    pub failed: u64,
    pub connections_lost: u64,
    /// Requests that are unanswered, or waiting to be sent.
    pub outstanding: usize,
    /// When the oldest request in flight was first sent.
    pub oldest_unanswered: Option<Instant>,
    pub longest_wait: Duration,
    pub last_error: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {uri}: {cause}")]
    Nbd { uri: String, cause: client::Error },
    #[error(
        "cannot verify {0}: it must be writable, in 4K blocks, and the span at least one block"
    )]
    Unsuitable(String),
    #[error("the guest of {uri} was not served within {waited:?}: {progress:?}")]
    Stalled { uri: String, waited: Duration, progress: Box<Progress> },
    #[error("the guest of {0} has stopped")]
    Stopped(String),
}

/// A thread that keeps one volume under load. Dropping it ends the thread.
pub struct Guest {
    uri: Uri,
    workload: Workload,
    recorder: Recorder,
    gauge: Arc<FlushGauge>,
    orders: Sender<Order>,
    reports: Receiver<Progress>,
    thread: Option<JoinHandle<Result<(), client::Error>>>,
}

impl Guest {
    /// Zeroes the workload's span, whatever it holds, and starts the load. Times in the history
    /// count from `origin`.
    pub fn start(uri: &Uri, workload: &Workload, origin: Instant) -> Result<Self, Error> {
        let mut client = connect(uri, workload)?;
        erase(&mut client, workload.span).map_err(|cause| nbd_error(uri, cause))?;
        let name = if uri.export.is_empty() { uri.to_string() } else { uri.export.clone() };
        let history = History::new(name, rand::random()).write_through(workload.write_through);
        Ok(Self::spawn(uri, workload, client, Recorder::new(history, origin)))
    }

    /// Starts the guest that takes over, through `uri`, from one that was [deposed](Self::depose).
    /// The two share one history.
    pub fn successor(&self, uri: &Uri) -> Result<Self, Error> {
        Self::resume(uri, &self.workload, self.recorder())
    }

    /// Starts a guest on a volume whose contents `recorder` already accounts for.
    pub fn resume(uri: &Uri, workload: &Workload, recorder: Recorder) -> Result<Self, Error> {
        Ok(Self::spawn(uri, workload, connect(uri, workload)?, recorder))
    }

    pub fn recorder(&self) -> Recorder {
        self.recorder.clone()
    }

    /// The flushes in flight, and those that have succeeded. It does not wait for the thread.
    pub fn flush_gauge(&self) -> (usize, u64) {
        (self.gauge.in_flight.load(Ordering::Relaxed), self.gauge.succeeded.load(Ordering::Relaxed))
    }

    /// At least this many flushes will be in flight if nothing more is answered.
    pub fn flushes_within_reach(&self) -> usize {
        self.gauge.within_reach.load(Ordering::Relaxed)
    }

    fn spawn(uri: &Uri, workload: &Workload, client: Client, recorder: Recorder) -> Self {
        let connections = if client.info().can_multi_conn { workload.connections } else { 1 };
        let workload = Workload { connections, ..workload.clone() };
        let generator = Generator::new(&workload, client.info().clone());
        client.disconnect();
        let mut driver = Driver::new(uri.clone(), workload.clone(), generator, recorder.clone());
        driver.read_back();
        let gauge = driver.gauge.clone();
        let ((orders, inbox), (outbox, reports)) = (mpsc::channel(), mpsc::channel());
        let thread = Some(thread::spawn(move || driver.run(&inbox, &outbox)));
        Self { uri: uri.clone(), workload, recorder, gauge, orders, reports, thread }
    }

    pub fn progress(&mut self) -> Result<Progress, Error> {
        self.order(Order::Report)
    }

    /// [`Progress::longest_wait`] begins again from zero.
    pub fn forget_waits(&mut self) -> Result<(), Error> {
        self.order(Order::ForgetWaits).map(drop)
    }

    pub fn set_activity(&mut self, activity: Activity) -> Result<(), Error> {
        self.order(Order::Do(activity)).map(drop)
    }

    /// The guest's host lost power, along with its gateway. Call this before they start again. The
    /// new guest reads everything back before it writes.
    pub fn reboot(&mut self) -> Result<(), Error> {
        self.order(Order::Reboot).map(drop)
    }

    /// Call this just before a forced takeover. The guest carries on, unaware of it.
    pub fn depose(&mut self) -> Result<(), Error> {
        self.order(Order::Deposed).map(drop)
    }

    /// Too few copies are reachable. Call this once the fault is surely in force.
    pub fn outage_began(&self) -> OutageId {
        self.recorder.with(|history, now| history.outage_began(now, Scope::Volume))
    }

    /// Call this before starting to undo the fault.
    pub fn outage_ended(&self, outage: OutageId) {
        self.recorder.with(|history, _| history.outage_ended(outage));
    }

    /// From now on, reads that touch `scope` may fail.
    pub fn damaged(&self, scope: Scope) {
        self.recorder.with(|history, _| history.damaged(scope));
    }

    /// Waits until `done` holds of the guest's totals.
    pub fn wait_until(
        &mut self,
        patience: Duration,
        done: impl Fn(&Progress) -> bool,
    ) -> Result<Progress, Error> {
        let start = Instant::now();
        loop {
            let progress = self.progress()?;
            if done(&progress) {
                return Ok(progress);
            }
            if start.elapsed() > patience {
                let (uri, progress) = (self.uri.to_string(), Box::new(progress));
                return Err(Error::Stalled { uri, waited: patience, progress });
            }
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Stops the load and waits for every request to be answered.
    pub fn drain(&mut self, patience: Duration) -> Result<Progress, Error> {
        self.set_activity(Activity::Idle)?;
        self.wait_until(patience, |progress| progress.outstanding == 0)
    }

    /// Stops the load, and reads the whole span.
    pub fn read_back(&mut self, patience: Duration) -> Result<Progress, Error> {
        self.drain(patience)?;
        self.order(Order::ReadBack)?;
        self.drain(patience)
    }

    /// The history so far.
    pub fn history(&self) -> History {
        self.recorder.with(|history, _| history.clone())
    }

    fn order(&mut self, order: Order) -> Result<Progress, Error> {
        if self.orders.send(order).is_ok()
            && let Ok(progress) = self.reports.recv()
        {
            return Ok(progress);
        }
        Err(match self.thread.take().map(JoinHandle::join) {
            Some(Ok(Err(cause))) => nbd_error(&self.uri, cause),
            _ => Error::Stopped(self.uri.to_string()),
        })
    }
}

/// Whether [`Guest::start`] would destroy anything.
pub fn holds_data(uri: &Uri, workload: &Workload) -> Result<bool, Error> {
    let mut client = connect(uri, workload)?;
    for Extent { offset, length } in pieces(workload.span, client.info()) {
        let data = client.read(offset, length as u32).map_err(|cause| nbd_error(uri, cause))?;
        if data.iter().any(|&byte| byte != 0) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn connect(uri: &Uri, workload: &Workload) -> Result<Client, Error> {
    let client = Client::connect(uri).map_err(|cause| nbd_error(uri, cause))?;
    let export = client.info();
    let suitable = !export.read_only
        && workload.span.min(export.size) >= BLOCK
        && (export.minimum_block.into()..=export.maximum_payload.into()).contains(&BLOCK);
    if suitable { Ok(client) } else { Err(Error::Unsuitable(uri.to_string())) }
}

fn erase(client: &mut Client, span: u64) -> Result<(), client::Error> {
    for Extent { offset, length } in pieces(span, client.info()) {
        if client.info().can_write_zeroes {
            let length = length as u32;
            client.call(Command::zero(offset, length, false))?;
        } else {
            client.write(offset, vec![0; length as usize])?;
        }
    }
    if client.info().can_flush { client.flush() } else { Ok(()) }
}

fn nbd_error(uri: &Uri, cause: client::Error) -> Error {
    Error::Nbd { uri: uri.to_string(), cause }
}
