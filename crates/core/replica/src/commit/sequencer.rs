//! Numbering an epoch's operations, and knowing how far every awaited drive has got with them.
//!
//! Invariant: an operation gets its number only when every awaited drive has room for it. It is held,
//! or durable, only when it is so on all of those. Other copies get it afterwards.

mod change;

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::{DriveId, Epoch, ObjectKey, Time, Version, VolumeId};
use holdfast_map::{MIN_COUNTED, MapVersion};
use holdfast_wire::peer::{Ack, AppendHeader, Follow, Lineage, Operation, Room, Stint};
use holdfast_wire::slow_commits::DriveWait;
use holdfast_wire::stream::Stints;

use self::change::Changes;
pub use self::change::Readiness;
use super::backlog::Backlog;
use super::follower::{Follower, Prodding};
use super::host::PrimaryHost;
use super::stopwatch::Stopwatch;
use super::trailer::Trailer;

/// Bounds the operations that carry no data, which no credits cover.
const MAX_IN_FLIGHT: usize = 4096;

pub struct Sequencer {
    epoch: Epoch,
    started: Time,
    /// The history before this epoch.
    lineage: Lineage,
    /// Writes wait for these, whatever the group's record says: the counted copies and the witnesses.
    pub(super) awaited: Vec<Follower>,
    /// A healthy group has none.
    pub(super) trailers: Vec<Trailer>,
    changes: Changes,
    last: u64,
    /// Operations up to here have been handed out by `next_held` and `next_durable`.
    held: u64,
    durable: u64,
    /// When the newest of those was sent.
    held_sent: Time,
    /// Those after `durable`.
    in_flight: VecDeque<InFlight>,
    /// Operations up to here are durable on two awaited drives.
    twice_durable: u64,
    /// How long the latest operation took to become durable everywhere.
    latency: Duration,
    stopwatch: Stopwatch,
    /// As of the last `Append`.
    map_version: Option<MapVersion>,
    is_read_only: bool,
}

/// Proof that an epoch may serve. Writes will wait for each of its followers.
pub struct Activated {
    pub epoch: Epoch,
    pub lineage: Lineage,
    pub followers: Vec<Follower>,
}

/// Whom to tell about an operation.
#[derive(Clone, Copy)]
pub enum Origin {
    Write {
        volume: VolumeId,
        stream: u64,
        number: u64,
        blocks: u32,
        report_held: bool,
    },
    /// Whoever cares watches the watermark.
    Group,
}

struct InFlight {
    origin: Origin,
    writes: Option<ObjectKey>,
    blocks: u32,
    sent: Time,
    twice_durable_at: Option<Time>,
}

/// The oldest operation is waiting for one copy alone.
pub struct Straggler {
    pub drive: DriveId,
    pub others_took: Duration,
    pub others_done: Time,
    pub waited: Duration,
}

impl Sequencer {
    pub fn new(now: Time, Activated { epoch, lineage, followers }: Activated) -> Self {
        Self {
            epoch,
            started: now,
            lineage,
            awaited: followers,
            trailers: Vec::new(),
            changes: Changes::none(now),
            last: 0,
            held: 0,
            durable: 0,
            held_sent: now,
            in_flight: VecDeque::new(),
            twice_durable: 0,
            latency: Duration::ZERO,
            stopwatch: Stopwatch::default(),
            map_version: None,
            is_read_only: false,
        }
    }

    /// It has no followers, and numbers nothing.
    pub fn read_only(now: Time, epoch: Epoch, lineage: Lineage) -> Self {
        let activated = Activated { epoch, lineage, followers: Vec::new() };
        Self { is_read_only: true, ..Self::new(now, activated) }
    }

    pub fn prefetch(&self) {
        holdfast_block::prefetch(&self.awaited[..]);
        holdfast_block::prefetch_front(&self.in_flight);
        self.stopwatch.prefetch();
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn started(&self) -> Time {
        self.started
    }

    /// The number of the latest operation.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// Operations up to here are saved.
    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn latency(&self) -> Duration {
        self.latency
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn awaited(&self) -> impl Iterator<Item = &Follower> {
        self.awaited.iter()
    }

    /// Those that the awaited copies have given, in answer to orders that were sent then or later.
    pub(super) fn stints_since(&self, since: Time) -> Stints {
        Stints::of(self.awaited().map(|copy| copy.stint_since(since)))
    }

    pub(super) fn stints_of_all_held(&self) -> Stints {
        self.stints_since(self.held_sent)
    }

    /// Each with its backlog, unless writes wait for it.
    pub fn followers(&self) -> impl Iterator<Item = (&Follower, Option<&Backlog>)> {
        let trailers = self.trailers.iter().map(|it| (&it.follower, Some(&it.backlog)));
        self.awaited().map(|follower| (follower, None)).chain(trailers)
    }

    pub fn follower(&self, drive: DriveId) -> Option<(&Follower, Option<&Backlog>)> {
        let leaving = self.leaving().map(|follower| (follower, None));
        self.followers().chain(leaving).find(|(follower, _)| follower.drive() == drive)
    }

    /// Of the last saved operation or a later one, which must not be a change that has yet to be numbered.
    pub fn version(&self, number: u64) -> Version {
        match number {
            0 => self.lineage.last(),
            _ => self.epoch.at_after(number, self.changes.up_to(number)),
        }
    }

    pub fn settled(&self) -> Version {
        self.version(self.durable)
    }

    pub fn lineage(&self) -> Lineage {
        self.lineage.clone().extended_to(self.version(self.last))
    }

    /// That of the fullest awaited drive.
    pub fn room(&self) -> Room {
        self.awaited().map(|follower| follower.space().room).max().unwrap_or_default()
    }

    /// The objects that the unsaved operations after this one write.
    pub fn written_after(&self, sequence: u64) -> impl Iterator<Item = ObjectKey> {
        let later = self.in_flight.iter().rev().take((self.last - sequence) as usize);
        later.filter_map(|it| it.writes)
    }

    /// Whether an operation with this much data can be numbered now. If not, asks for the room.
    pub fn make_room(&mut self, cx: &mut impl PrimaryHost, blocks: u64) -> bool {
        let header = self.header(cx);
        let mut fits = self.in_flight.len() < MAX_IN_FLIGHT && !self.is_read_only;
        fits &= !self.changes.holds_writes_back;
        fits &= !self.trailers.iter().any(|it| it.backlog.holds_writes_back());
        for follower in self.awaited.iter_mut().filter(|it| !it.has_room_for(blocks)) {
            fits = false;
            follower.ask_for_room(cx, header, blocks);
        }
        fits
    }

    /// Needs a successful `make_room` first.
    pub fn append(
        &mut self,
        cx: &mut impl PrimaryHost,
        operation: Operation,
        origin: Origin,
    ) -> u64 {
        assert_eq!(
            self.durable + self.in_flight.len() as u64,
            self.last,
            "the numbering has a gap"
        );
        assert!(self.awaited.len() >= MIN_COUNTED, "a write was numbered for one drive");
        self.last += 1;
        let (mut header, blocks) = (self.header(cx), operation.data_blocks() as u32);
        if std::mem::replace(&mut self.map_version, header.map_version) == header.map_version {
            header.map_version = None;
        }
        let writes = match &operation {
            Operation::Write { extent, .. } => Some(extent.object),
            _ => None,
        };
        let sent = cx.now();
        self.in_flight.push_back(InFlight { origin, writes, blocks, sent, twice_durable_at: None });
        let report_held = matches!(origin, Origin::Write { report_held: true, .. });
        let mut operations =
            std::iter::repeat_n(operation, self.awaited.len() + self.trailers.len());
        for (follower, operation) in self.awaited.iter_mut().zip(&mut operations) {
            follower.append(cx, (header, operation), report_held);
        }
        for (trailer, operation) in self.trailers.iter_mut().zip(operations) {
            trailer.backlog.push(header, operation);
            trailer.drain(cx);
        }
        self.stopwatch.start(sent, blocks, self.awaited.len());
        self.last
    }

    /// Gives every drive something to flush, if there is nothing, so that they can be compared.
    pub fn sound_out(&mut self, cx: &mut impl PrimaryHost) {
        if self.is_idle() && !self.is_read_only {
            self.append(cx, Operation::Nothing, Origin::Group);
        }
    }

    fn header(&self, cx: &impl PrimaryHost) -> AppendHeader {
        AppendHeader {
            sequence: self.last,
            settled: self.settled(),
            sent: cx.now().0,
            map_version: cx.newest_map_version(),
        }
    }

    fn follower_mut(&mut self, drive: DriveId, incarnation: u64) -> Option<&mut Follower> {
        let trailers = self.trailers.iter_mut().map(|it| &mut it.follower);
        let leaving = &mut self.changes.leaving;
        self.awaited.iter_mut().chain(trailers).chain(leaving).find(|it| it.is(drive, incarnation))
    }

    pub fn handle_ack(
        &mut self,
        cx: &mut impl PrimaryHost,
        from: DriveId,
        incarnation: u64,
        ack: Ack,
    ) {
        let (now, last) = (cx.now(), self.last);
        let Some(follower) = self.follower_mut(from, incarnation) else { return };
        if ack.durable > ack.held || ack.held > last || ack.durable < follower.durable() {
            return;
        }
        let first_timed = follower.awaited_from.max(follower.durable() + 1);
        follower.handle_ack(now, ack);
        if let Some(sent) = ack.echo {
            follower.note_word(cx, ack.stint, Time(sent));
        }
        let (durable, drive_time) = (follower.durable(), follower.drive_time());
        if let Some(trailer) = self.trailers.iter_mut().find(|it| it.follower.drive() == from) {
            return trailer.note_progress(cx);
        }
        self.stopwatch.stop(cx, first_timed..=durable, from, drive_time);
        self.changes.let_leave();
        self.twice_durable = self.twice_durable.max(self.durable);
        while self.awaited().filter(|it| it.durable() > self.twice_durable).count() >= 2 {
            self.in_flight[(self.twice_durable - self.durable) as usize].twice_durable_at =
                Some(now);
            self.twice_durable += 1;
        }
    }

    /// The copy has answered a check of its own, which was sent at that time.
    pub fn handle_checked(
        &mut self,
        cx: &mut impl PrimaryHost,
        from: DriveId,
        incarnation: u64,
        (stint, sent): (Stint, Time),
    ) {
        if let Some(follower) = self.follower_mut(from, incarnation) {
            follower.note_word(cx, stint, sent);
        }
    }

    /// Adds a copy that writes do not wait for. It is told to follow once all before it is saved.
    pub fn enlist(
        &mut self,
        cx: &mut impl PrimaryHost,
        (drive, incarnation): (DriveId, u64),
        follow: Follow,
        is_on_probation: bool,
    ) {
        assert!(self.follower(drive).is_none(), "a copy follows only once");
        let follower = Follower::new(cx.now(), self.epoch, (drive, incarnation), &follow);
        let mut trailer = Trailer::new(follower, Backlog::new(Some(follow), is_on_probation));
        trailer.backlog.note_saved(self.durable);
        trailer.drain(cx);
        self.trailers.push(trailer);
    }

    /// Stops sending to a copy that writes do not wait for. Says whether there was one.
    pub fn dismiss(&mut self, drive: DriveId) -> bool {
        self.trailers.extract_if(.., |it| it.follower.drive() == drive).next().is_some()
    }

    /// The next operation that every awaited drive has come to hold.
    pub(super) fn next_held(&mut self) -> Option<Origin> {
        self.held = self.held.max(self.durable);
        let lacks_it = |follower: &Follower| follower.held() <= self.held;
        if self.held == self.last || self.awaited().any(lacks_it) || self.leaving().any(lacks_it) {
            return None;
        }
        assert!(self.held < self.last, "no copy holds what has no number");
        self.held += 1;
        let held = &self.in_flight[(self.held - self.durable - 1) as usize];
        self.held_sent = held.sent;
        Some(held.origin)
    }

    /// The next operation that every awaited drive has durably flushed.
    pub(super) fn next_durable(&mut self, cx: &mut impl PrimaryHost) -> Option<Origin> {
        let has_it = |follower: &Follower| follower.durable() > self.durable;
        if !self.awaited().all(has_it) || !self.leaving().all(has_it) {
            return None;
        }
        let done = self.in_flight.pop_front()?;
        self.durable += 1;
        (self.latency, self.held_sent) = (cx.now() - done.sent, self.held_sent.max(done.sent));
        for trailer in &mut self.trailers {
            trailer.note_saved(cx, self.durable, done.blocks, self.latency);
        }
        Some(done.origin)
    }

    /// Of the operation that has just become durable.
    pub(super) fn drive_wait(&self) -> Option<DriveWait> {
        let slowest = self.awaited().max_by_key(|it| it.progress.drive_micros)?;
        let took = slowest.drive_time().min(self.latency);
        (took >= DriveWait::NOTEWORTHY)
            .then_some(DriveWait { micros: took.as_micros() as u32, drive: slowest.drive() })
    }

    pub fn straggler(&self, now: Time) -> Option<Straggler> {
        let oldest = self.in_flight.front()?;
        let follower = self.awaited().find(|follower| follower.durable() <= self.durable)?;
        let others_done = oldest.twice_durable_at?;
        Some(Straggler {
            drive: follower.drive(),
            others_took: others_done - oldest.sent,
            others_done,
            waited: now - others_done,
        })
    }

    /// Every awaited drive has acknowledged an order that was sent at this time, or since.
    pub fn confirmed(&self) -> Option<Time> {
        self.awaited().map(Follower::echo).min().flatten()
    }

    pub fn ask_to_confirm(&self, cx: &mut impl PrimaryHost) {
        let header = self.header(cx);
        self.awaited().for_each(|follower| follower.confirm(cx, header));
    }

    /// Prods quiet copies, in case a message was lost unnoticed.
    pub fn tick(&mut self, cx: &mut impl PrimaryHost) {
        let is_asking = self.followers().any(|(follower, _)| follower.owes_credits());
        let group = Prodding { header: self.header(cx), is_idle: self.is_idle(), is_asking };
        for follower in &mut self.awaited {
            if follower.is_due_a_prod(cx, group, false) {
                follower.confirm(cx, group.header);
            }
        }
        for trailer in &mut self.trailers {
            if trailer.follower.is_due_a_prod(cx, group, true) {
                trailer.confirm(cx, group.header);
            }
        }
    }
}

#[cfg(test)]
mod tests;
