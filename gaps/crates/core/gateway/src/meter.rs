//! Counts guests' requests and times their commits, for operators.
//!
//! Invariant: it only watches. A request costs it two lookups, and it reads no clock of its own.
//!
//! A **commit** is a write with FUA, or a flush that follows writes. Its wait is that of the flush
//! and of the last write before it, so the time that the guest spends between them is left out.

mod causes;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use holdfast_block::{Time, VolumeId};
use holdfast_wire::slow_commits::DriveWait;
use holdfast_wire::traffic::{Counts, Traffic, VolumeTraffic, Waits};
use rustc_hash::FxHashMap;

use self::causes::{Holdups, Wait, micros};
use crate::guest::NOBODY;
use crate::{ClientId, Request};

/// Longer than any wait of a guest whose cluster is well.
const STALL: Duration = Duration::from_millis(500);
/// One request that has waited this long is a stall too, although others are answered meanwhile.
const LEFT_BEHIND: Duration = Duration::from_secs(5);
/// A guest that a refusal pauses has sent its last request by then.
const PAUSED_WITHIN: Duration = Duration::from_millis(50);
/// A write that still waits for space has been refused again by then.
const RETRIED_WITHIN: Duration = Duration::from_secs(3);
/// It outlasts the time between two scrapes.
const ERROR_IS_RECENT: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Meter {
    volumes: FxHashMap<VolumeId, Gauge>,
    window_began: Time,
    last_window: Traffic,
    /// Of all closed windows.
    commits: Waits,
    /// Of any volume. A guest that has lost its own gets errors when that is no longer here.
    failed_at: Option<Time>,
    /// When a primary last answered a write, and when that had been sent.
    answered_write: (Time, Time),
}

/// What a request carries from its arrival to its answer.
#[derive(Clone, Copy)]
pub struct Stamp {
    volume: VolumeId,
    kind: Kind,
    bytes: u32,
    arrived: Time,
    unread_micros: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Read,
    Write,
    DurableWrite,
    Flush,
}

#[derive(Default)]
struct Gauge {
    window: Counts,
    window_commits: Waits,
    totals: Totals,
    /// Counts the unanswered requests that arrived in the open window.
    young: u64,
    /// Counts the others, by the end of the window in which they arrived. No count is zero.
    old: BTreeMap<Time, u64>,
    /// The last answer, or the arrival that ended an idle spell.
    moved_at: Time,
    /// Of the last write since the last flush.
    write_wait: Option<Wait>,
    holdups: Holdups,
    failed_at: Option<Time>,
    refused: Option<Refused>,
}

/// A guest's write found no space. QEMU pauses such a guest, and vhost-user tries the write again.
struct Refused {
    client: ClientId,
    first: Time,
    last: Time,
    /// It has read or written since the last.
    has_run: bool,
}

/// Of one volume, from its first request here until the last closed window.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub counts: Counts,
    pub commits: u64,
    pub commit_waits: Duration,
    pub stalled_for: Option<Duration>,
    pub has_recent_errors: bool,
}

fn is_recent(failed_at: Option<Time>, now: Time) -> bool {
    failed_at.is_some_and(|at| now < at + ERROR_IS_RECENT)
}

impl Gauge {
    fn is_idle(&self) -> bool {
        self.young == 0 && self.old.is_empty()
    }

    /// The count of the requests that arrived then.
    fn cohort(&mut self, arrived: Time) -> &mut u64 {
        self.old.range_mut(arrived..).next().map_or(&mut self.young, |(_, count)| count)
    }

    fn note_commit(&mut self, write: Option<Wait>, last: Wait) {
        let before = write.map_or(Duration::ZERO, |it| it.since_arrival());
        self.window_commits.record(before + last.since_arrival());
        self.holdups.note_commit(write, last);
    }

    fn strike_off(&mut self, stamp: Stamp) {
        match self.old.range_mut(stamp.arrived..).next() {
            Some((&end, 1)) => _ = self.old.remove(&end),
            Some((_, count)) => *count -= 1,
            None => self.young = self.young.saturating_sub(1),
        }
    }

    fn stalled_for(&mut self, now: Time) -> Option<Duration> {
        if self.young > 0 {
            *self.old.entry(now).or_default() += std::mem::take(&mut self.young);
        }
        let (quiet, oldest) = (now - self.moved_at, now - *self.old.keys().next()?);
        let of_all = (quiet >= STALL).then_some(quiet);
        of_all.max((oldest >= LEFT_BEHIND).then_some(oldest))
    }
}

impl Meter {
    pub fn arrive(&mut self, now: Time, volume: VolumeId, request: &Request) -> Stamp {
        let gauge = self.volumes.entry(volume).or_default();
        let unread_micros = micros(gauge.holdups.unread_for(now, gauge.moved_at));
        if gauge.is_idle() {
            gauge.moved_at = now;
        }
        *gauge.cohort(now) += 1;
        let write = |fua| if fua { Kind::DurableWrite } else { Kind::Write };
        let (kind, bytes) = match *request {
            Request::Read { length, .. } => (Kind::Read, length),
            Request::Status { .. } | Request::Changes { .. } => (Kind::Read, 0),
            Request::Write { ref data, fua, .. } => (write(fua), data.len() as u32),
            Request::Zero { fua, .. } => (write(fua), 0),
            Request::Flush => (Kind::Flush, 0),
        };
        Stamp { volume, kind, bytes, arrived: now, unread_micros }
    }

    pub fn answer(&mut self, now: Time, stamp: Stamp, succeeded: bool) {
        if !succeeded {
            self.failed_at = Some(now);
        }
        let Some(gauge) = self.volumes.get_mut(&stamp.volume) else { return };
        gauge.strike_off(stamp);
        gauge.moved_at = now;
        // QEMU flushes as it pauses a guest.
        if let Some(it) = gauge.refused.as_mut().filter(|_| succeeded && stamp.kind != Kind::Flush)
        {
            it.has_run |= stamp.arrived >= it.last + PAUSED_WITHIN;
        }
        let (answered, sent) = self.answered_write;
        let sent = (answered == now && stamp.kind != Kind::Flush).then_some(sent);
        let unread = Duration::from_micros(stamp.unread_micros.into());
        let wait = Wait { unread, arrived: stamp.arrived, sent, answered: now };
        let counts = &mut gauge.window;
        match stamp.kind {
            _ if !succeeded => {
                counts.errors += 1;
                gauge.failed_at = Some(now);
            }
            Kind::Read => {
                counts.reads += 1;
                counts.read_bytes += u64::from(stamp.bytes);
            }
            Kind::Write | Kind::DurableWrite => {
                counts.writes += 1;
                counts.written_bytes += u64::from(stamp.bytes);
                match stamp.kind {
                    Kind::Write => gauge.write_wait = Some(wait),
                    _ => gauge.note_commit(None, wait),
                }
            }
            Kind::Flush => {
                counts.flushes += 1;
                if let Some(write_wait) = gauge.write_wait.take() {
                    gauge.note_commit(Some(write_wait), wait);
                }
            }
        }
    }

    /// Call it just before the write's request may be answered.
    pub fn note_answered_write(&mut self, now: Time, sent_at: Time) {
        self.answered_write = (now, sent_at);
    }

    pub fn note_limited(&mut self, volume: VolumeId, span: Range<Time>) {
        self.volumes.entry(volume).and_modify(|it| it.holdups.limited = span);
    }

    pub fn note_failover(&mut self, volume: VolumeId, span: Range<Time>) {
        self.volumes.entry(volume).and_modify(|it| it.holdups.note_failover(span));
    }

    pub fn note_drive_wait(&mut self, now: Time, volume: VolumeId, wait: DriveWait) {
        self.volumes.entry(volume).and_modify(|it| it.holdups.note_drive_wait(now, wait));
    }

    /// The volume counts as stalled from now on, until its guest runs again or this client leaves.
    pub fn refuse_for_space(&mut self, now: Time, stamp: Stamp, client: ClientId) {
        if let Some(gauge) = self.volumes.get_mut(&stamp.volume).filter(|_| client != NOBODY) {
            let first = gauge.refused.as_ref().map_or(now, |it| it.first);
            gauge.refused = Some(Refused { client, first, last: now, has_run: false });
        }
    }

    /// The client's guest was stopped for space before it made this connection.
    pub fn recall_refusal(&mut self, now: Time, volume: VolumeId, client: ClientId) {
        let refused = Refused { client, first: now, last: now, has_run: false };
        self.volumes.entry(volume).or_default().refused.get_or_insert(refused);
    }

    /// The client whose write found no space, until its guest runs again.
    pub fn refused_client(&self, volume: VolumeId) -> Option<ClientId> {
        Some(self.volumes.get(&volume)?.refused.as_ref()?.client)
    }

    pub fn forget_clients(&mut self, is_here: impl Fn(ClientId) -> bool) {
        self.volumes.values_mut().for_each(|it| _ = it.refused.take_if(|it| !is_here(it.client)));
    }

    pub fn is_stopped_for_space(&self, volume: VolumeId) -> bool {
        let gauge = self.volumes.get(&volume);
        gauge.is_some_and(|it| it.refused.is_some() && it.totals.stalled_for.is_some())
    }

    /// Its guest has gone, so it will get no answer.
    pub fn abandon(&mut self, stamp: Stamp) {
        if let Some(gauge) = self.volumes.get_mut(&stamp.volume) {
            gauge.strike_off(stamp);
        }
    }

    /// Called about once a second. It forgets the volumes that are no longer here.
    pub fn close_window(&mut self, now: Time, is_here: impl Fn(VolumeId) -> bool) {
        let millis = (now - self.window_began).as_millis().max(1) as u64;
        let rate = |count: u64| (count * 1000 + millis / 2) / millis;
        let rates = |counts: Counts| counts.combine(counts, |count, _| rate(count));
        let (mut all, mut traffic) = (Counts::default(), Traffic::default());
        for (&volume, gauge) in &mut self.volumes {
            gauge.refused.take_if(|it| it.has_run && now - it.last >= RETRIED_WITHIN);
            let refused_for = gauge.refused.as_ref().map(|it| now - it.first);
            gauge.totals.stalled_for =
                gauge.stalled_for(now).max(refused_for.filter(|&it| it >= LEFT_BEHIND));
            gauge.totals.has_recent_errors = is_recent(gauge.failed_at, now);
            let (counts, totals) = (std::mem::take(&mut gauge.window), &mut gauge.totals);
            if counts == Counts::default() && totals.stalled_for.is_none() {
                continue;
            }
            totals.counts = totals.counts.plus(counts);
            totals.commits += gauge.window_commits.count();
            totals.commit_waits += gauge.window_commits.sum();
            all = all.plus(counts);
            traffic.commits.add(&gauge.window_commits);
            traffic.busiest.push(VolumeTraffic {
                volume,
                per_second: rates(counts),
                commit_p99: gauge.window_commits.quantile(0.99),
                stalled_for: totals.stalled_for,
            });
            gauge.window_commits.clear();
            traffic.slow_commits.extend(gauge.holdups.close_window(now).map(|it| (volume, it)));
        }
        self.volumes.retain(|&volume, _| is_here(volume));
        traffic.busiest.sort_unstable_by_key(|volume| Reverse(volume.interest()));
        traffic.busiest.truncate(Traffic::MOST_BUSIEST);
        traffic.per_second = rates(all);
        traffic.commits_per_second = rate(traffic.commits.count());
        self.commits.add(&traffic.commits);
        (self.window_began, self.last_window) = (now, traffic);
    }

    pub fn last_window(&self) -> &Traffic {
        &self.last_window
    }

    pub fn has_recent_errors(&self) -> bool {
        is_recent(self.failed_at, self.window_began)
    }

    pub fn commits(&self) -> &Waits {
        &self.commits
    }

    pub fn totals(&self) -> impl Iterator<Item = (VolumeId, Totals)> {
        self.volumes.iter().map(|(&volume, gauge)| (volume, gauge.totals))
    }
}

#[cfg(test)]
mod tests;
