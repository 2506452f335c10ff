//! One guest for each volume, with one request at a time unless it surges.
//!
//! Invariant: every request and answer goes into the guest's history, errors included.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{Time, VolumeId};
use holdfast_checker::{BLOCK, ConnectionId, History, OpId, Request};
use holdfast_gateway::{
    self as volume, Answer, ClientId, Completion, GuestId, Hello, Lane, Verdict,
};

use super::surge::Surge;
use crate::dice::{Dice, millis};

/// One block in each of as many objects, so in every group of the volume.
pub const PLACES: usize = 16;
pub const OBJECT_BYTES: u64 = 1 << 20;
/// Of a request that is no surge's. It may still be under way when one begins.
const LONE_TAG: u64 = u64::MAX;

#[derive(Clone, Copy, PartialEq)]
pub enum Mood {
    Resting,
    /// Flushes with nothing to save. Each costs a check, and there are only a few a second.
    Flushing,
    /// Those, and some reads and commits.
    Working,
    /// Nothing but commits.
    Committing,
    /// Harrowgate's peak: a flush every 5 ms, of which every fourth is a commit's.
    Peak,
    ReadingBack,
}

pub struct Guest {
    pub volume: VolumeId,
    pub history: History,
    pub due: Time,
    /// Its next request is a write, whatever its mood.
    pub must_write: bool,
    /// When its last answered flush was sent.
    pub flushed: Time,
    pub longest_wait: Duration,
    /// From each write until its flush was answered, while committing.
    pub commit_waits: Vec<Duration>,
    pub errors: u64,
    /// Sent in the present stretch.
    pub flushes: u64,
    pub writes: u64,
    /// While it has one, that decides what it sends.
    pub surge: Option<Box<Surge>>,
    client: ClientId,
    /// `None` while its handshake waits.
    pub verdict: Option<Verdict>,
    connection: ConnectionId,
    unanswered: Option<(OpId, Request, Time)>,
    /// When the write was sent that has yet to be flushed.
    dirty_since: Option<Time>,
    written: BTreeSet<u64>,
}

impl Guest {
    /// `client` is its place among its lane's guests.
    pub fn connect(lane: &mut Lane, client: ClientId, volume: VolumeId) -> Self {
        let hello = Hello::local(volume, GuestId(volume.number().into()));
        let verdict = lane.greet(client, hello);
        let mut history = History::new(volume.to_string(), volume.number().into());
        Self {
            connection: history.connect(),
            volume,
            history,
            due: Time(0),
            must_write: false,
            flushed: Time(0),
            longest_wait: Duration::ZERO,
            commit_waits: Vec::new(),
            errors: 0,
            flushes: 0,
            writes: 0,
            surge: None,
            client,
            verdict,
            unanswered: None,
            dirty_since: None,
            written: BTreeSet::new(),
        }
    }

    pub fn is_admitted(&self) -> bool {
        self.verdict.inspect(|&it| assert_eq!(it, Verdict::Admitted)).is_some()
    }

    pub fn waiting_since(&self) -> Option<Time> {
        self.unanswered.map(|(.., since)| since)
    }

    pub fn has_read_all_back(&self) -> bool {
        self.written.is_empty() && self.unanswered.is_none()
    }

    /// Returns when it next wants to send something.
    pub fn act(&mut self, now: Time, mood: Mood, lane: &mut Lane, dice: &mut Dice) -> Option<Time> {
        if let Some(mut surge) = self.surge.take() {
            let due = surge.act(now, self, lane, dice);
            self.surge = Some(surge);
            return due;
        }
        if self.unanswered.is_some() || mood == Mood::Resting || !self.is_admitted() {
            return None;
        }
        if now < self.due {
            return Some(self.due);
        }
        let (place, kind) = (dice.below(PLACES) as u64 * OBJECT_BYTES, dice.below(16));
        let request = match mood {
            Mood::ReadingBack => Request::read(self.written.pop_first()?, BLOCK),
            _ if self.dirty_since.is_some() => Request::Flush,
            _ if std::mem::take(&mut self.must_write) => Request::write(place, BLOCK),
            Mood::Committing => Request::write(place, BLOCK),
            Mood::Peak if kind < 4 => Request::write(place, BLOCK),
            Mood::Working if kind == 0 => Request::write(place, BLOCK),
            Mood::Working if kind == 1 => {
                Request::read(self.written.range(place..).next().map_or(place, |&it| it), BLOCK)
            }
            _ => Request::Flush,
        };
        self.unanswered = Some((self.send(now, lane, LONE_TAG, request), request, now));
        None
    }

    pub fn send(&mut self, now: Time, lane: &mut Lane, tag: u64, request: Request) -> OpId {
        let op = self.history.send(now - Time(0), self.connection, request);
        let translated = match request {
            Request::Read(it) => {
                volume::Request::Read { offset: it.offset, length: it.length as u32 }
            }
            Request::Write { extent, fua } => {
                let mut data = vec![0; extent.length as usize];
                self.history.fill(op, &mut data);
                self.written.extend(
                    (extent.offset..).step_by(BLOCK as usize).take(data.len() / BLOCK as usize),
                );
                volume::Request::Write { offset: extent.offset, data: data.into(), fua }
            }
            Request::Zero { extent, fua } => {
                let (length, kind) = (extent.length as u32, volume::Zeroing::Sparse);
                volume::Request::Zero { offset: extent.offset, length, fua, kind }
            }
            _ => volume::Request::Flush,
        };
        self.flushes += u64::from(request == Request::Flush);
        self.writes += u64::from(request.modifies());
        lane.submit(now, self.client, tag, translated);
        op
    }

    pub fn record(&mut self, now: Time, op: OpId, done: Completion) {
        match done.result {
            Ok(Answer::Data(data)) => self.history.returned(now - Time(0), op, &data.joined()),
            Ok(_) => self.history.succeeded(now - Time(0), op),
            Err(_) => {
                self.errors += 1;
                self.history.failed(now - Time(0), op);
            }
        }
    }

    pub fn handle(&mut self, now: Time, mood: Mood, done: Completion, dice: &mut Dice) {
        if let Some(mut surge) = self.surge.take_if(|_| done.tag != LONE_TAG) {
            surge.handle(now, self, done);
            (self.surge, self.due) = (Some(surge), now);
            return;
        }
        let (op, request, since) = self.unanswered.take().expect("answered only once");
        self.longest_wait = self.longest_wait.max(now - since);
        self.record(now, op, done);
        if request == Request::Flush {
            self.flushed = since;
        }
        let began = std::mem::replace(&mut self.dirty_since, request.modifies().then_some(since));
        self.commit_waits.extend(began.filter(|_| mood == Mood::Committing).map(|it| now - it));
        let is_hurried = self.dirty_since.is_some() || mood == Mood::ReadingBack;
        self.due = match mood {
            _ if is_hurried => now,
            Mood::Peak => began.unwrap_or(since) + Duration::from_micros(dice.within(2500..=7500)),
            _ => now + millis(dice.within(100..=500)),
        };
    }
}
