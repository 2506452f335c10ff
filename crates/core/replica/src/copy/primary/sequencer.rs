//! Numbering an epoch's operations, and knowing how far every counted copy has got with them.
//!
//! Invariant: an operation gets its number only when every counted copy and every witness has room
//! for it. It is held, or durable, only when it is so on all of those. Other copies get it afterwards.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::{DriveId, Epoch, LayerId, ObjectKey, Time, Version, VolumeId};
use holdfast_map::{MIN_COUNTED, MapVersion};
use holdfast_store::Peek;
use holdfast_wire::peer::{Ack, AppendHeader, Lineage, Operation, Room};
use holdfast_wire::slow_commits::DriveWait;

use super::backlog::Backlog;
use super::manager_lease::ManagerLease;
use super::peering::Activated;
use super::progress::{Allowance, FollowerProgress};
use super::stopwatch::{Saved, Stopwatch};
use crate::config::LEASE;
use crate::context::{Context, Tier};

/// Bounds the operations that carry no data, which no credits cover.
const MAX_IN_FLIGHT: usize = 4096;

pub struct Sequencer {
    pub epoch: Epoch,
    pub started: Time,
    /// The history before this epoch.
    lineage: Lineage,
    pub followers: Vec<FollowerProgress>,
    pub last: u64,
    /// Operations up to here have been handed out by `next_held` and `next_durable`.
    held: u64,
    pub durable: u64,
    /// Those after `durable`.
    in_flight: VecDeque<InFlight>,
    /// Operations up to here are durable on two counted copies.
    twice_durable: u64,
    /// How long the latest operation took to become durable everywhere.
    pub latency: Duration,
    stopwatch: Stopwatch,
    lease_asked: Option<Time>,
    /// As of the last `Append`.
    map_version: Option<MapVersion>,
    /// Only a lone survivor has one. It has no followers, and numbers nothing.
    pub manager_lease: Option<ManagerLease>,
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
            followers,
            last: 0,
            held: 0,
            durable: 0,
            in_flight: VecDeque::new(),
            twice_durable: 0,
            latency: Duration::ZERO,
            stopwatch: Stopwatch::default(),
            lease_asked: None,
            map_version: None,
            manager_lease: None,
        }
    }

    pub fn read_only(now: Time, epoch: Epoch, lineage: Lineage) -> Self {
        let manager_lease = Some(ManagerLease::default());
        Self {
            manager_lease,
            ..Self::new(now, Activated { epoch, lineage, followers: Vec::new() })
        }
    }

    pub fn prefetch(&self) {
        holdfast_block::prefetch(&self.followers[..]);
        holdfast_block::prefetch_front(&self.in_flight);
        self.stopwatch.prefetch();
    }

    pub fn is_read_only(&self) -> bool {
        self.manager_lease.is_some()
    }

    pub fn awaited(&self) -> impl Iterator<Item = &FollowerProgress> {
        self.followers.iter().filter(|progress| progress.is_awaited)
    }

    fn version(&self, sequence: u64) -> Version {
        if sequence == 0 { self.lineage.last() } else { self.epoch.at(sequence) }
    }

    pub fn settled(&self) -> Version {
        self.version(self.durable)
    }

    pub fn lineage(&self) -> Lineage {
        self.lineage.clone().extended_to(self.version(self.last))
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn room(&self) -> Room {
        self.awaited().map(|progress| progress.ack.room).max().unwrap_or_default()
    }

    /// `None` while every counted copy has plenty of room.
    pub fn allowance(&self, tier: Tier) -> Option<Allowance> {
        let least = |a: Allowance, b: Allowance| Allowance {
            blocks: a.blocks.min(b.blocks),
            share: a.share.min(b.share),
        };
        self.awaited().filter_map(|progress| progress.allowance(tier)).reduce(least)
    }

    /// Whether a drive that is short of room is large enough to have kept a whole object's for merges.
    pub fn keeps_room_for_a_merge(&self) -> bool {
        self.awaited().filter_map(|it| it.ack.reserve).any(|reserve| reserve.for_a_merge > 0)
    }

    pub fn lacks_headroom(&self) -> bool {
        self.awaited().any(|progress| progress.ack.lacks_headroom)
    }

    /// The last operation that is in this copy's store.
    pub fn applied(&self, cx: &Context) -> u64 {
        let head = cx.local.store.head(cx.group());
        if head.epoch == self.epoch { head.sequence } else { 0 }
    }

    /// The highest layer, from the object's own down, that has anything at its place, or will once
    /// this copy has applied all that is numbered.
    pub fn top_layer(&self, cx: &Context, object: ObjectKey) -> Peek {
        let stored = cx.local.store.top_layer(cx.group(), object);
        match (stored, self.top_unapplied_layer(cx, object)) {
            (Peek::Layer(stored), Some(written)) => Peek::Layer(stored.max(written)),
            (Peek::Nothing, Some(written)) => Peek::Layer(written),
            (stored, _) => stored,
        }
    }

    /// The same for the writes alone that are numbered but not yet in this copy's store.
    pub fn top_unapplied_layer(&self, cx: &Context, object: ObjectKey) -> Option<LayerId> {
        let unapplied = self.in_flight.iter().rev().take((self.last - self.applied(cx)) as usize);
        let keys = ObjectKey { layer: LayerId(0), ..object }..=object;
        let written = unapplied.filter_map(|it| it.writes).filter(|key| keys.contains(key));
        written.map(|key| key.layer).max()
    }

    /// Whether an operation with this much data can be numbered now. If not, asks for the room.
    pub fn make_room(&mut self, cx: &mut Context, blocks: u64) -> bool {
        let header = self.header(cx);
        let mut fits = self.in_flight.len() < MAX_IN_FLIGHT && !self.is_read_only();
        let mut backlogs = self.followers.iter().filter_map(|it| it.backlog.as_ref());
        fits &= !backlogs.any(Backlog::holds_writes_back);
        let lacks_room = |it: &&mut FollowerProgress| it.is_awaited && !it.has_room_for(blocks);
        for progress in self.followers.iter_mut().filter(lacks_room) {
            fits = false;
            progress.ask_for_room(cx, self.epoch, header, blocks);
        }
        fits
    }

    /// Needs a successful `make_room` first.
    pub fn append(&mut self, cx: &mut Context, operation: Operation, origin: Origin) -> u64 {
        assert_eq!(
            self.durable + self.in_flight.len() as u64,
            self.last,
            "the numbering has a gap"
        );
        assert!(self.awaited().count() >= MIN_COUNTED, "a write was numbered for one drive");
        self.last += 1;
        let (mut header, blocks) = (self.header(cx), operation.data_blocks() as u32);
        if std::mem::replace(&mut self.map_version, header.map_version) == header.map_version {
            header.map_version = None;
        }
        let writes = match &operation {
            Operation::Write { extent, .. } => Some(extent.object),
            _ => None,
        };
        self.in_flight.push_back(InFlight {
            origin,
            writes,
            blocks,
            sent: cx.now(),
            twice_durable_at: None,
        });
        let report_held = matches!(origin, Origin::Write { report_held: true, .. });
        let operations = std::iter::repeat_n(operation, self.followers.len());
        for (progress, operation) in self.followers.iter_mut().zip(operations) {
            if let Some(backlog) = &mut progress.backlog {
                backlog.push(header, operation);
                progress.drain_backlog(cx, self.epoch);
            } else {
                progress.append(cx, self.epoch, (header, operation), report_held);
            }
        }
        self.stopwatch.start(cx.now(), blocks, self.awaited().count());
        self.last
    }

    /// Gives every drive something to flush, if there is nothing, so that they can be compared.
    pub fn sound_out(&mut self, cx: &mut Context) {
        if self.is_idle() && !self.is_read_only() {
            self.append(cx, Operation::Nothing, Origin::Group);
        }
    }

    fn header(&self, cx: &Context) -> AppendHeader {
        AppendHeader {
            sequence: self.last,
            settled: self.settled(),
            sent: cx.now().0,
            map_version: cx.local.map_versions.newest,
        }
    }

    pub fn handle_ack(&mut self, cx: &mut Context, from: DriveId, incarnation: u64, ack: Ack) {
        let Some(progress) =
            self.followers.iter_mut().find(|progress| progress.is(from, incarnation))
        else {
            return;
        };
        if ack.durable > ack.held || ack.held > self.last || ack.durable < progress.ack.durable {
            return;
        }
        let (now, first_timed) = (cx.now(), progress.ack.durable + 1);
        progress.handle_ack(now, ack);
        if let Some(sent) = ack.echo {
            progress.note_word(cx, ack.stint, Time(sent));
        }
        let (durable, drive_time) = (progress.ack.durable, progress.drive_time());
        match progress.is_awaited {
            true => self.stopwatch.stop(cx, first_timed..=durable, from, drive_time),
            false => progress.latecomer.stop(cx, durable, from, drive_time),
        }
        progress.drain_backlog(cx, self.epoch);
        self.twice_durable = self.twice_durable.max(self.durable);
        while self.awaited().filter(|progress| progress.ack.durable > self.twice_durable).count()
            >= 2
        {
            self.in_flight[(self.twice_durable - self.durable) as usize].twice_durable_at =
                Some(now);
            self.twice_durable += 1;
        }
    }

    /// Adds a copy that writes do not wait for.
    pub fn enlist(&mut self, cx: &mut Context, mut progress: FollowerProgress) {
        progress.backlog.iter_mut().for_each(|backlog| backlog.note_saved(self.durable));
        progress.drain_backlog(cx, self.epoch);
        self.followers.push(progress);
    }

    /// Stops sending to a copy that writes do not wait for. Says whether there was one.
    pub fn dismiss(&mut self, drive: DriveId) -> bool {
        let is_it =
            |progress: &mut FollowerProgress| progress.drive == drive && !progress.is_awaited;
        self.followers.extract_if(.., is_it).next().is_some()
    }

    /// The next operation that every counted copy has come to hold.
    pub fn next_held(&mut self) -> Option<Origin> {
        self.held = self.held.max(self.durable);
        if self.held == self.last || self.awaited().any(|progress| progress.ack.held <= self.held) {
            return None;
        }
        assert!(self.held < self.last, "no copy holds what has no number");
        self.held += 1;
        Some(self.in_flight[(self.held - self.durable - 1) as usize].origin)
    }

    /// The next operation that every counted copy has durably flushed.
    pub fn next_durable(&mut self, cx: &mut Context) -> Option<Origin> {
        let has_it = |progress: &FollowerProgress| progress.ack.durable > self.durable;
        if !self.awaited().all(has_it) {
            return None;
        }
        let done = self.in_flight.pop_front()?;
        self.durable += 1;
        self.latency = cx.now() - done.sent;
        for progress in &mut self.followers {
            let Some(backlog) = &mut progress.backlog else { continue };
            backlog.note_saved(self.durable);
            let (sequence, blocks, others_took) = (self.durable, done.blocks, self.latency);
            let leeway = if progress.ack.ready { Duration::ZERO } else { cx.timing().retry() };
            progress.latecomer.start(Saved { sequence, blocks, at: cx.now(), others_took, leeway });
            progress.drain_backlog(cx, self.epoch);
        }
        Some(done.origin)
    }

    /// Of the operation that has just become durable.
    pub fn drive_wait(&self) -> Option<DriveWait> {
        let slowest = self.awaited().max_by_key(|it| it.ack.drive_micros)?;
        let took = slowest.drive_time().min(self.latency);
        (took >= DriveWait::NOTEWORTHY)
            .then_some(DriveWait { micros: took.as_micros() as u32, drive: slowest.drive })
    }

    pub fn straggler(&self, now: Time) -> Option<Straggler> {
        let oldest = self.in_flight.front()?;
        let progress = self.awaited().find(|progress| progress.ack.durable <= self.durable)?;
        let others_done = oldest.twice_durable_at?;
        Some(Straggler {
            drive: progress.drive,
            others_took: others_done - oldest.sent,
            others_done,
            waited: now - others_done,
        })
    }

    /// Whether no later epoch can have let another gateway in. Renews the lease in good time.
    pub fn holds_lease(&mut self, cx: &mut Context) -> bool {
        let confirmed = match &self.manager_lease {
            Some(lease) => lease.confirmed,
            None => self.awaited().map(|progress| progress.ack.echo).min().flatten().map(Time),
        };
        let age = confirmed.map_or(Duration::MAX, |sent| cx.now() - sent);
        let is_asking = self.lease_asked.is_some_and(|at| cx.now() - at < cx.timing().retry());
        if age > LEASE / 2 && !is_asking {
            self.lease_asked = Some(cx.now());
            let header = self.header(cx);
            for progress in self.awaited() {
                progress.confirm(cx, self.epoch, header);
            }
            if let Some(lease) = &mut self.manager_lease {
                lease.ask(cx);
            }
        }
        age < LEASE
    }

    /// Prods quiet copies, soon if they owe an answer, in case a message was lost unnoticed.
    pub fn tick(&mut self, cx: &mut Context) {
        let header = self.header(cx);
        let is_asking =
            self.followers.iter().any(|progress| progress.ack.credits < progress.wanted);
        for progress in &mut self.followers {
            let owes = progress.ack.durable < self.last
                || progress.ack.credits < progress.wanted
                || progress.ack.room != Room::Plenty
                || progress.told_settled < header.settled
                || !progress.is_awaited;
            let span = if owes { cx.timing().heartbeat } else { cx.timing().idle_check() };
            // Idle groups must not sit on the last of a drive's room. One that waits for another
            // copy's grant keeps its own until the next prod.
            let hoards = progress.ack.room != Room::Plenty
                && self.in_flight.is_empty()
                && progress.spent < progress.ack.credits;
            if progress.needs_prod(cx.now(), span) || (hoards && !is_asking) {
                if hoards {
                    progress.spent = progress.ack.credits;
                }
                progress.told_settled = header.settled;
                progress.confirm(cx, self.epoch, header);
            }
        }
    }
}

#[cfg(test)]
mod tests;
