//! The record of one volume: what its clients sent, what they got back, and the faults that change
//! what they may expect.
//!
//! Invariant: the order of the calls that build a history is the order of events. Record a request
//! before sending it and an answer after receiving it. Times serve only promise 5's delay and the
//! explanations, so equal times are fine.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::pattern::{self, Seen, Stamp};
use crate::snapshot::Snapshot;
use crate::{Extent, Image, Request, SECTOR};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OpId(pub(crate) u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutageId(usize);

/// The part of a volume that a fault concerns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Scope {
    Volume,
    Extents(Vec<Extent>),
}

impl Scope {
    pub(crate) fn touches(&self, extent: Extent) -> bool {
        match self {
            Self::Volume => true,
            Self::Extents(extents) => extents.iter().any(|part| part.overlaps(extent)),
        }
    }
}

/// A place in the order of events.
pub(crate) type Step = u64;

/// Precedes every event: when the contents that a guest finds were put there.
pub(crate) const ORIGIN: Step = 1;
pub(crate) const NEVER: Step = Step::MAX;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub step: Step,
    nanos: u64,
}

impl Moment {
    pub fn time(self) -> Duration {
        Duration::from_nanos(self.nanos)
    }
}

/// Consecutive sectors of a read that hold the same thing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub end_sector: u64,
    pub seen: Seen,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Unanswered,
    Failed(Moment),
    Succeeded(Moment),
    Returned(Moment, SmallVec<[Run; 1]>),
    /// Its connection was lost, and it was sent again as a new request.
    Repeated,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Op {
    pub connection: ConnectionId,
    pub request: Request,
    pub sent: Moment,
    /// When and where it was sent again, after lost connections.
    #[serde(default)]
    resent: Vec<(Moment, ConnectionId)>,
    pub outcome: Outcome,
}

impl Op {
    /// Oldest first.
    pub fn sendings(&self) -> impl DoubleEndedIterator<Item = (Moment, ConnectionId)> {
        [(self.sent, self.connection)].into_iter().chain(self.resent.iter().copied())
    }

    pub fn success(&self) -> Option<Moment> {
        match self.outcome {
            Outcome::Succeeded(at) | Outcome::Returned(at, _) => Some(at),
            Outcome::Unanswered | Outcome::Repeated | Outcome::Failed(_) => None,
        }
    }

    pub fn answer(&self) -> Option<Moment> {
        match self.outcome {
            Outcome::Failed(at) => Some(at),
            _ => self.success(),
        }
    }

    pub fn covers(&self, sector: u64) -> bool {
        self.request.extent().is_some_and(|extent| extent.sectors().contains(&sector))
    }

    pub fn runs(&self) -> &[Run] {
        match &self.outcome {
            Outcome::Returned(_, runs) => runs,
            _ => &[],
        }
    }

    /// What a successful read found in `sector`, which it must cover.
    pub fn seen(&self, sector: u64) -> Seen {
        let runs = self.runs();
        runs[runs.partition_point(|run| run.end_sector <= sector)].seen
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Connection {
    guest: u32,
    lost: Step,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Outage {
    pub scope: Scope,
    pub began: Moment,
    pub ended: Step,
}

/// The record of one volume, which starts out as zeros or as an [`Image`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    name: String,
    key: u64,
    write_through: bool,
    last_step: Step,
    connections: Vec<Connection>,
    /// When each guest but the current one was given up for dead.
    pub(crate) guest_deaths: Vec<Step>,
    pub(crate) ops: Vec<Op>,
    pub(crate) outages: Vec<Outage>,
    pub(crate) damage: Vec<(Step, Scope)>,
    /// The first requests stand for what the volume began with. These are their first sectors, and
    /// what their data really says.
    pub(crate) inherited: Vec<(u64, Stamp)>,
    pub(crate) snapshots: Vec<Snapshot>,
}

impl History {
    /// `key` goes into every sector written. Give each volume, in each run, its own.
    pub fn new(name: impl Into<String>, key: u64) -> Self {
        Self {
            name: name.into(),
            key,
            write_through: false,
            last_step: ORIGIN,
            connections: Vec::new(),
            guest_deaths: Vec::new(),
            ops: Vec::new(),
            outages: Vec::new(),
            damage: Vec::new(),
            inherited: Vec::new(),
            snapshots: Vec::new(),
        }
    }

    /// For a clone, or a volume that was rolled back: it begins as exactly `image`, and as zeros
    /// wherever that was never read.
    pub fn starting_from(mut self, image: &Image) -> Self {
        assert!(self.ops.is_empty(), "the history has already begun");
        let data = image.sectors.iter().filter_map(|(&sector, &stamp)| Some((sector, stamp?)));
        let (data, connection): (Vec<_>, _) = (data.collect(), self.connect());
        for run in data.chunk_by(|a, b| (a.0 + 1, a.1) == *b) {
            let write = Request::write_fua(run[0].0 * SECTOR, run.len() as u64 * SECTOR);
            let op = self.send(Duration::ZERO, connection, write);
            self.succeeded(Duration::ZERO, op);
            self.inherited.push(run[0]);
        }
        self
    }

    /// Declares that every successful write is saved at once, as if it had FUA.
    pub fn write_through(self, write_through: bool) -> Self {
        Self { write_through, ..self }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// A new connection of the current guest. Both ends of a live migration are one guest.
    pub fn successful_writes(&self) -> usize {
        self.ops.iter().filter(|op| op.request.modifies() && op.success().is_some()).count()
    }

    pub fn connect(&mut self) -> ConnectionId {
        let guest = self.guest_deaths.len() as u32;
        self.connections.push(Connection { guest, lost: NEVER });
        ConnectionId(self.connections.len() as u32 - 1)
    }

    /// Another connection of the guest that has this one, even if that has since died.
    pub fn connect_beside(&mut self, other: ConnectionId) -> ConnectionId {
        let (guest, id) = (self.connections[other.0 as usize].guest, self.connect());
        self.connections[id.0 as usize].guest = guest;
        id
    }

    /// The disk's end of the connection is gone. Its unanswered writes may or may not have landed,
    /// but none may land after a request that is sent from now on, unless it is resent.
    pub fn connection_lost(&mut self, connection: ConnectionId) {
        let step = self.step();
        let lost = &mut self.connections[connection.0 as usize].lost;
        *lost = step.min(*lost);
    }

    /// The guest's host died, or a forced takeover is about to begin. Writes that are not saved
    /// may be lost, and later connections belong to a new guest. Should the old guest live on, its
    /// requests may fail, but it may neither read stale data nor overwrite the new guest's.
    pub fn guest_died(&mut self) {
        let step = self.step();
        self.guest_deaths.push(step);
    }

    pub fn send(&mut self, now: Duration, connection: ConnectionId, request: Request) -> OpId {
        assert!(request.extent().is_none_or(Extent::is_well_formed), "cannot judge a {request}");
        let id = OpId(u32::try_from(self.ops.len()).expect("a history holds 2^32 requests"));
        let sent = self.moment(now);
        self.ops.push(Op {
            connection,
            request,
            sent,
            resent: Vec::new(),
            outcome: Outcome::Unanswered,
        });
        id
    }

    /// Sends again a request that a lost connection left unanswered. A guest never learns of the
    /// loss, so a write stays one write, with the same data: it may take effect only once. Anything
    /// else is recorded as a new request. Returns the id under which to record the answer.
    pub fn resend(&mut self, now: Duration, connection: ConnectionId, id: OpId) -> OpId {
        let op = self.op(id);
        assert!(op.answer().is_none(), "only an unanswered request is resent");
        let is_same_guest = self.guest(op) == self.connections[connection.0 as usize].guest;
        if !op.request.modifies() || !is_same_guest {
            let request = op.request;
            self.ops[id.0 as usize].outcome = Outcome::Repeated;
            return self.send(now, connection, request);
        }
        let at = self.moment(now);
        self.ops[id.0 as usize].resent.push((at, connection));
        id
    }

    /// Produces the payload of a write that was recorded with `send`.
    pub fn fill(&self, write: OpId, payload: &mut [u8]) {
        let Request::Write { extent, .. } = self.op(write).request else {
            panic!("only a write has a payload");
        };
        assert_eq!(payload.len() as u64, extent.length);
        pattern::fill(self.key, extent.sectors().start, write, payload);
    }

    /// A write, a zeroing or a flush succeeded.
    pub fn succeeded(&mut self, now: Duration, op: OpId) {
        assert!(!matches!(self.op(op).request, Request::Read(_)), "a read returns data");
        let at = self.moment(now);
        self.conclude(op, Outcome::Succeeded(at));
    }

    /// A read succeeded.
    pub fn returned(&mut self, now: Duration, read: OpId, data: &[u8]) {
        let Request::Read(extent) = self.op(read).request else {
            panic!("only a read returns data");
        };
        assert_eq!(data.len() as u64, extent.length, "the read returned the wrong length");
        let mut runs = SmallVec::<[Run; 1]>::new();
        for (bytes, sector) in data.chunks_exact(SECTOR as usize).zip(extent.sectors()) {
            let seen = self.identify(sector, bytes);
            match runs.last_mut() {
                Some(run) if run.seen == seen => run.end_sector += 1,
                _ => runs.push(Run { end_sector: sector + 1, seen }),
            }
        }
        let at = self.moment(now);
        self.conclude(read, Outcome::Returned(at, runs));
    }

    /// The request was answered with an error. Each block of a failed write may or may not have
    /// landed, but none may land after a request that the same guest sends from now on.
    pub fn failed(&mut self, now: Duration, op: OpId) {
        let at = self.moment(now);
        self.conclude(op, Outcome::Failed(at));
    }

    /// Too few copies of `scope` are reachable. Call this once the fault is surely in force.
    pub fn outage_began(&mut self, now: Duration, scope: Scope) -> OutageId {
        let began = self.moment(now);
        self.outages.push(Outage { scope, began, ended: NEVER });
        OutageId(self.outages.len() - 1)
    }

    /// Call this before starting to undo the fault.
    pub fn outage_ended(&mut self, outage: OutageId) {
        self.outages[outage.0].ended = self.step();
    }

    /// `scope` may have lost its last good copy, so from now on reads that touch it may fail.
    pub fn damaged(&mut self, scope: Scope) {
        let step = self.step();
        self.damage.push((step, scope));
    }

    /// Whether a history that was loaded from elsewhere can be judged.
    pub fn is_well_formed(&self) -> bool {
        let has_its_data = |op: &Op| match (op.request, &op.outcome) {
            (Request::Read(extent), Outcome::Returned(_, runs)) => {
                runs.is_sorted_by(|a, b| a.end_sector < b.end_sector)
                    && runs.last().is_some_and(|run| run.end_sector == extent.sectors().end)
                    && runs[0].end_sector > extent.sectors().start
            }
            (Request::Read(_), Outcome::Succeeded(_)) | (_, Outcome::Returned(..)) => false,
            _ => true,
        };
        self.connections.iter().all(|each| each.guest as usize <= self.guest_deaths.len())
            && self.inherited.len() <= self.ops.len()
            && self.ops.is_sorted_by_key(|op| op.sent.step)
            && self.ops.iter().all(|op| {
                op.sendings().all(|(_, on)| (on.0 as usize) < self.connections.len())
                    && op.request.extent().is_none_or(Extent::is_well_formed)
                    && has_its_data(op)
            })
    }

    pub(crate) fn identify(&self, sector: u64, bytes: &[u8]) -> Seen {
        match pattern::stamp(bytes) {
            Ok(None) => Seen::Zeros,
            Ok(Some((stamp, place))) if place == sector => self.recognise(stamp, sector),
            Ok(Some((stamp, sector))) => {
                Seen::Misplaced { same_volume: stamp.volume == self.key, sector }
            }
            Err(pattern::Garbage) => Seen::Garbage,
        }
    }

    /// Which of this volume's writes left `stamp` in `sector`.
    pub(crate) fn recognise(&self, stamp: Stamp, sector: u64) -> Seen {
        if stamp.volume == self.key {
            return Seen::Write(stamp.write);
        }
        match self.inherited.partition_point(|&(first, _)| first <= sector).checked_sub(1) {
            Some(run) if self.inherited[run].1 == stamp && self.ops[run].covers(sector) => {
                Seen::Write(OpId(run as u32))
            }
            _ => Seen::Misplaced { same_volume: false, sector },
        }
    }

    pub(crate) fn op(&self, id: OpId) -> &Op {
        &self.ops[id.0 as usize]
    }

    pub(crate) fn ops(&self) -> impl Iterator<Item = (OpId, &Op)> {
        (0..).map(OpId).zip(&self.ops)
    }

    pub(crate) fn guest(&self, op: &Op) -> u32 {
        self.connections[op.connection.0 as usize].guest
    }

    /// The step by which `op` has taken effect, if it ever does.
    pub(crate) fn deadline(&self, op: &Op) -> Step {
        self.end_of_sending(op, op.sendings().next_back().expect("it was sent"))
    }

    /// When one sending of `op` was answered, or was lost with its connection.
    pub(crate) fn end_of_sending(
        &self,
        op: &Op,
        (sent, connection): (Moment, ConnectionId),
    ) -> Step {
        let lost = self.connections[connection.0 as usize].lost;
        let is_last = op.resent.last().is_none_or(|(last, _)| last.step == sent.step);
        let answer = op.answer().filter(|_| is_last);
        answer.map_or(if lost > sent.step { lost } else { NEVER }, |at| at.step)
    }

    pub(crate) fn needs_no_flush(&self, op: &Op) -> bool {
        self.write_through || op.request.is_fua()
    }

    /// One request in words, for explanations.
    pub(crate) fn describe(&self, id: OpId) -> String {
        let op = self.op(id);
        if (id.0 as usize) < self.inherited.len() {
            return format!("the {} that the volume inherited from its snapshot", op.request);
        }
        let outcome = match op.outcome {
            Outcome::Unanswered | Outcome::Repeated => "never answered".to_owned(),
            Outcome::Failed(at) => format!("failed at {:.6?}", at.time()),
            Outcome::Succeeded(at) | Outcome::Returned(at, _) => {
                format!("succeeded at {:.6?}", at.time())
            }
        };
        let (guest, connection, sent) = (self.guest(op), op.connection.0, op.sent.time());
        format!(
            "#{} [{}, guest {guest}, connection {connection}, sent at {sent:.6?}, {outcome}]",
            id.0, op.request
        )
    }

    fn conclude(&mut self, id: OpId, outcome: Outcome) {
        let op = &mut self.ops[id.0 as usize];
        assert!(op.answer().is_none(), "a {} was answered twice", op.request);
        op.outcome = outcome;
    }

    pub(crate) fn step(&mut self) -> Step {
        self.last_step += 1;
        self.last_step
    }

    fn moment(&mut self, now: Duration) -> Moment {
        Moment { step: self.step(), nanos: now.as_nanos() as u64 }
    }
}
