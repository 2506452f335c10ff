//! A guest's thread: its connections, and the requests in flight on them.
//!
//! Invariant: a request is in the history before its first byte is sent, and an answer enters it
//! only after its last byte has arrived.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::time::{Duration, Instant};

use holdfast_checker::{ConnectionId, OpId, Request};
use holdfast_nbd::client::{self, Answer, Client, Completion, Options, Uri};
use holdfast_nbd::{Command, Zeroing};
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::recorder::Recorder;
use crate::workload::Generator;
use crate::{Activity, Progress, Workload};

const TICK: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };
const REDIAL: Duration = Duration::from_millis(20);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A wait this long suggests a fault. The guest then probes the disk, and later audits it.
const SUSPICIOUS: Duration = Duration::from_millis(100);
const MAXIMUM_PROBES: usize = 256;

pub(crate) enum Order {
    Report,
    ForgetWaits,
    Do(Activity),
    ReadBack,
    /// Forget everything in flight, as a host does when it loses power.
    Reboot,
    /// Another guest has the volume. Keep the connections that there are, and make no more.
    Deposed,
}

#[derive(Default)]
pub(crate) struct FlushGauge {
    pub in_flight: AtomicUsize,
    pub succeeded: AtomicU64,
    pub within_reach: AtomicUsize,
}

struct Flight {
    op: OpId,
    request: Request,
    /// When it was first sent, on this connection or a lost one.
    since: Instant,
}

struct Link {
    client: Client,
    id: ConnectionId,
    flights: FxHashMap<u64, Flight>,
}

pub(crate) struct Driver {
    uri: Uri,
    workload: Workload,
    generator: Generator,
    recorder: Recorder,
    activity: Activity,
    deposed: bool,
    links: Vec<Link>,
    /// What lost connections left unanswered. It goes first, in order, and on one connection.
    resends: BTreeMap<OpId, Flight>,
    /// Read-backs. They go ahead of new load.
    backlog: VecDeque<Request>,
    /// New load waits until all that is in the backlog has been answered.
    reading_back: bool,
    audit_due: bool,
    cookie: u64,
    last_sent: Instant,
    next_due: Instant,
    next_dial: Instant,
    progress: Progress,
    pub gauge: Arc<FlushGauge>,
    /// The first cookie that a flush must have to save the last write that was answered, until one has.
    dirty_before: Option<u64>,
}

impl Driver {
    pub fn new(uri: Uri, workload: Workload, generator: Generator, recorder: Recorder) -> Self {
        let now = Instant::now();
        Self {
            uri,
            workload,
            generator,
            recorder,
            activity: Activity::Mixed,
            deposed: false,
            links: Vec::new(),
            resends: BTreeMap::new(),
            backlog: VecDeque::new(),
            reading_back: false,
            audit_due: false,
            cookie: 0,
            last_sent: now,
            next_due: now,
            next_dial: now,
            progress: Progress::default(),
            gauge: Arc::default(),
            dirty_before: None,
        }
    }

    /// Answers each order with a report. Returns when no more can come, or the server breaks NBD.
    pub fn run(
        mut self,
        orders: &Receiver<Order>,
        reports: &Sender<Progress>,
    ) -> Result<(), client::Error> {
        loop {
            match orders.try_recv() {
                Ok(order) => {
                    self.obey(order);
                    // Whoever gave the order may have gone, which the next turn finds out.
                    let _ = reports.send(self.report());
                }
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            self.dial();
            self.issue();
            self.gauge.within_reach.store(self.flushes_within_reach(), Ordering::Relaxed);
            self.exchange()?;
        }
    }

    /// A queue that is full of other requests has no room for flushes, and a clean disk needs none.
    fn flushes_within_reach(&self) -> usize {
        let (flushes, depth) = (self.gauge.in_flight.load(Ordering::Relaxed), self.workload.depth);
        if self.activity != Activity::Commits || self.dirty_before.is_none() || self.reading_back {
            return flushes;
        }
        let others = self.in_flight() - flushes + self.backlog.len();
        flushes.max(depth.saturating_sub(others.max(depth / 16)))
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::ForgetWaits => self.progress.longest_wait = Duration::ZERO,
            Order::Report => {}
            Order::Do(activity) => self.activity = activity,
            Order::ReadBack => self.read_back(),
            Order::Reboot => {
                self.links.clear();
                self.gauge.in_flight.store(0, Ordering::Relaxed);
                self.resends.clear();
                self.backlog.clear();
                self.recorder.with(|history, _| history.guest_died());
                self.read_back();
            }
            Order::Deposed => {
                self.deposed = true;
                self.recorder.with(|history, _| history.guest_died());
            }
        }
    }

    pub fn read_back(&mut self) {
        self.backlog.extend(self.generator.read_back());
        self.reading_back = true;
    }

    fn report(&self) -> Progress {
        let flights = self.links.iter().flat_map(|link| link.flights.values());
        Progress {
            outstanding: self.in_flight() + self.resends.len() + self.backlog.len(),
            oldest_unanswered: flights.map(|flight| flight.since).min(),
            ..self.progress.clone()
        }
    }

    fn in_flight(&self) -> usize {
        self.links.iter().map(|link| link.flights.len()).sum()
    }

    fn dial(&mut self) {
        while !self.deposed
            && self.links.len() < self.workload.connections
            && self.next_dial <= Instant::now()
        {
            let options = Options { timeout: HANDSHAKE_TIMEOUT, ..Options::default() };
            match Client::connect_with(&self.uri, &options) {
                Ok(client) => {
                    let id = self.recorder.with(|history, _| history.connect());
                    self.links.push(Link { client, id, flights: FxHashMap::default() });
                }
                Err(error) => {
                    self.progress.last_error = Some(format!("cannot connect: {error}"));
                    self.next_dial = Instant::now() + REDIAL;
                    return;
                }
            }
        }
    }

    fn issue(&mut self) {
        if self.links.is_empty() {
            return;
        }
        for Flight { op, request, since } in std::mem::take(&mut self.resends).into_values() {
            let op = self.recorder.with(|history, now| history.resend(now, self.links[0].id, op));
            self.transmit(0, Flight { op, request, since });
        }
        // In a storm of commits every wait is long, and audits would leave no room for flushes.
        let may_audit = self.activity != Activity::Commits;
        if may_audit && std::mem::take(&mut self.audit_due) && self.backlog.len() < MAXIMUM_PROBES {
            self.backlog.extend(self.generator.audit());
        }
        self.reading_back &= self.in_flight() + self.backlog.len() > 0;
        let now = Instant::now();
        while self.in_flight() < self.workload.depth {
            let Some(request) = self.backlog.pop_front().or_else(|| self.new_load(now)) else {
                break;
            };
            self.send(request, now);
        }
        // A stall fills the queue with requests from before it, which say nothing of promise 5.
        if now.saturating_duration_since(self.last_sent) > SUSPICIOUS
            && (self.workload.depth..self.workload.depth + MAXIMUM_PROBES)
                .contains(&self.in_flight())
        {
            match self.activity {
                Activity::Mixed if !self.reading_back => {
                    let probe = self.generator.probe();
                    self.send(probe, now);
                }
                Activity::Flushes => self.send(Request::Flush, now),
                Activity::Reads => {
                    let probe = self.generator.read();
                    self.send(probe, now);
                }
                _ => {}
            }
        }
    }

    fn new_load(&mut self, now: Instant) -> Option<Request> {
        if self.reading_back || self.next_due > now {
            return None;
        }
        let request = match self.activity {
            Activity::Mixed => self.generator.next(),
            Activity::Flushes => Request::Flush,
            Activity::Reads => self.generator.read(),
            Activity::Commits => {
                let others = self.in_flight() - self.gauge.in_flight.load(Ordering::Relaxed);
                match others < self.workload.depth / 16 {
                    true => self.generator.next(),
                    false => self.dirty_before.map(|_| Request::Flush)?,
                }
            }
            Activity::Idle => return None,
        };
        if let Some(rate) = self.workload.rate {
            let longest_burst = Duration::from_millis(10);
            self.next_due = self.next_due.max(now - longest_burst) + Duration::from_secs(1) / rate;
        }
        Some(request)
    }

    fn send(&mut self, request: Request, since: Instant) {
        let index = self.cookie as usize % self.links.len();
        let op =
            self.recorder.with(|history, now| history.send(now, self.links[index].id, request));
        self.transmit(index, Flight { op, request, since });
    }

    fn transmit(&mut self, index: usize, Flight { op, request, since }: Flight) {
        self.cookie += 1;
        self.last_sent = Instant::now();
        let link = &mut self.links[index];
        let (offset, length) = request.extent().map_or((0, 0), |it| (it.offset, it.length as u32));
        let command = match request {
            Request::Read(_) => Command::Read { offset, length },
            Request::Write { fua, .. } => {
                let mut data = vec![0; length as usize];
                self.recorder.with(|history, _| history.fill(op, &mut data));
                Command::Write { offset, data: data.into(), fua }
            }
            Request::Zero { extent, fua } if self.generator.should_trim(extent) => {
                Command::trim(offset, length, fua)
            }
            Request::Zero { fua, .. } => {
                let kind = if self.cookie.is_multiple_of(4) {
                    Zeroing::Allocated
                } else {
                    Zeroing::Sparse
                };
                Command::Zero { offset, length, fua, kind }
            }
            Request::Flush => Command::Flush,
        };
        self.gauge.in_flight.fetch_add(usize::from(request == Request::Flush), Ordering::Relaxed);
        link.client.submit(self.cookie, command);
        link.flights.insert(self.cookie, Flight { op, request, since });
    }

    fn exchange(&mut self) -> Result<(), client::Error> {
        let mut answered = false;
        for index in (0..self.links.len()).rev() {
            match self.pump(index) {
                Ok(any) => answered |= any,
                Err(error @ client::Error::Protocol(_)) => return Err(error),
                Err(_) => self.lose(index),
            }
        }
        if !answered {
            let mut descriptors: Vec<_> = (self.links.iter().map(|link| &link.client))
                .map(|client| match client.has_output() {
                    true => PollFd::new(client, PollFlags::IN | PollFlags::OUT),
                    false => PollFd::new(client, PollFlags::IN),
                })
                .collect();
            // An interrupted wait is only a short one.
            let _ = rustix::event::poll(&mut descriptors, Some(&TICK));
        }
        Ok(())
    }

    fn pump(&mut self, index: usize) -> Result<bool, client::Error> {
        // The last answers of a server that has gone still count, so a failed send waits for them.
        let sent = self.links[index].client.send();
        let mut answered = false;
        while self.links[index].client.receive()? {
            while let Some(completion) = self.links[index].client.next_completion()? {
                self.complete(index, completion);
                answered = true;
            }
        }
        sent.map(|_| answered)
    }

    fn complete(&mut self, index: usize, Completion { cookie, result }: Completion) {
        let flight = self.links[index].flights.remove(&cookie);
        let Flight { op, request, since } = flight.expect("the client checks cookies");
        self.recorder.with(|history, now| match &result {
            Ok(Answer::Data(data)) => history.returned(now, op, data),
            Ok(_) => history.succeeded(now, op),
            Err(_) => history.failed(now, op),
        });
        if request == Request::Flush {
            self.gauge.in_flight.fetch_sub(1, Ordering::Relaxed);
            self.gauge.succeeded.fetch_add(result.is_ok().into(), Ordering::Relaxed);
        }
        match request {
            Request::Flush => drop(self.dirty_before.take_if(|first| cookie >= *first)),
            Request::Write { fua: false, .. } => self.dirty_before = Some(self.cookie + 1),
            _ => {}
        }
        let (progress, waited) = (&mut self.progress, since.elapsed());
        progress.longest_wait = progress.longest_wait.max(waited);
        self.audit_due |= waited > SUSPICIOUS && request.modifies();
        match (result, request) {
            (Err(failure), _) => {
                progress.failed += 1;
                progress.last_error = Some(format!("{request}: {failure}"));
            }
            (Ok(_), Request::Read(_)) => progress.reads += 1,
            (Ok(_), Request::Flush) => progress.flushes += 1,
            (Ok(_), _) => progress.writes += 1,
        }
    }

    fn lose(&mut self, index: usize) {
        let link = self.links.remove(index);
        self.recorder.with(|history, _| history.connection_lost(link.id));
        self.progress.connections_lost += 1;
        for flight in link.flights.into_values() {
            let flushes = usize::from(flight.request == Request::Flush);
            self.gauge.in_flight.fetch_sub(flushes, Ordering::Relaxed);
            self.resends.insert(flight.op, flight);
        }
        self.audit_due = true;
    }
}
