//! One copy in one epoch: it applies the primary's operations and says how far it has got.
//!
//! Invariant: operations are applied in sequence with no gap, and `durable` only ever comes from the
//! store's own proof.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::{Epoch, Extent, Payload, Time, Version};
use holdfast_store::{Change, Refusal, Ticket, Unsettled};
use holdfast_wire::peer::{AppendHeader, Body, Room};

use super::ack::{self, CopyProgress, CopyStatus, Space, Standing};
use super::credits::Credits;
use super::host::CopyHost;
use crate::context::{Presence, Rare};

pub struct Applier {
    incarnation: u64,
    _presence: Presence,
    epoch: Epoch,
    changes: u32,
    /// `held`, `durable` and `echo` run ahead of the last ack.
    progress: CopyProgress,
    /// As of the last ack.
    space: Space,
    unflushed: VecDeque<Unflushed>,
    credits: Credits,
    /// The latest that the primary has called settled.
    settled: Version,
    ack_due: bool,
    /// A guest waits to hear that an operation is held. On a quick drive that news waits for the ack
    /// which calls it durable.
    owes_held: bool,
}

struct Unflushed {
    ticket: Ticket,
    sequence: u64,
    credits_used: u64,
    applied: Time,
}

/// How far a copy has followed its epoch.
#[derive(Clone, Copy)]
pub struct Position {
    pub epoch: Epoch,
    pub held: u64,
    /// Of members, among those operations.
    pub changes: u32,
}

impl Position {
    /// Of the last operation, or else the start of the epoch.
    pub fn version(self) -> Version {
        self.epoch.at_after(self.held, self.changes)
    }

    /// Whether the write of this version lies behind us, so that it will not arrive by itself.
    pub fn has_passed(self, version: Version) -> bool {
        version <= self.version()
    }
}

/// Why a copy cannot take an order. It must leave the epoch.
#[derive(Debug, PartialEq)]
pub enum Fault {
    Gap,
    Overdrawn,
    Store(Refusal),
}

impl Applier {
    /// It takes its epoch's operations from there on.
    pub fn start(
        cx: &impl CopyHost,
        Position { epoch, held, changes }: Position,
        incarnation: u64,
    ) -> Self {
        Self {
            incarnation,
            _presence: cx.presence(),
            epoch,
            changes,
            progress: CopyProgress::starting_after(held),
            space: Space::default(),
            unflushed: VecDeque::new(),
            credits: Credits::default(),
            settled: Version::ZERO,
            ack_due: true,
            owes_held: false,
        }
    }

    pub fn end(self, cx: &mut impl CopyHost) {
        self.credits.end(cx);
    }

    pub fn prefetch(&self) {
        holdfast_block::prefetch_front(&self.unflushed);
    }

    pub fn position(&self) -> Position {
        Position { epoch: self.epoch, held: self.progress.held, changes: self.changes }
    }

    pub fn settled(&self) -> Version {
        self.settled
    }

    pub fn is_flushed(&self) -> bool {
        self.unflushed.is_empty()
    }

    /// The oldest operation that is not durable, and when it was applied.
    pub fn oldest_unflushed(&self) -> Option<(Ticket, Time)> {
        self.unflushed.front().map(|oldest| (oldest.ticket, oldest.applied))
    }

    pub fn is_busy(&self) -> bool {
        self.owes_held || self.space.room == Room::Reclaiming
    }

    pub fn has_room(&self) -> bool {
        self.space.room == Room::Plenty && !self.credits.is_short()
    }

    /// The header of an append, which must come before its operation is applied.
    pub fn expect(&mut self, cx: &mut impl CopyHost, header: AppendHeader) -> Result<(), Fault> {
        self.take_header(cx, header, self.progress.held + 1)
    }

    /// An ack is due, with more credits if there is room.
    pub fn confirm(
        &mut self,
        cx: &mut impl CopyHost,
        header: AppendHeader,
        (wanted, spent): (u64, u64),
    ) -> Result<(), Fault> {
        self.take_header(cx, header, self.progress.held)?;
        self.credits.want(wanted);
        if self.is_flushed() {
            self.credits.take_back(cx, spent);
        }
        self.ack_due = true;
        Ok(())
    }

    pub fn answer_check(&self, cx: &mut impl CopyHost, sent: u64) {
        let answer = Body::Checked { incarnation: self.incarnation, sent, stint: cx.stint() };
        cx.tell_primary(self.epoch, answer);
    }

    fn take_header(
        &mut self,
        cx: &mut impl CopyHost,
        header: AppendHeader,
        expected: u64,
    ) -> Result<(), Fault> {
        if header.sequence > expected {
            cx.count(Rare::GapInOperations);
            return Err(Fault::Gap);
        }
        cx.note_map_version(header.map_version);
        self.progress.echo = self.progress.echo.max(Some(header.sent));
        self.settled = self.settled.max(header.settled);
        Ok(())
    }

    /// A guest's write, on a whole copy. The store keeps the blocks beneath it until it is settled.
    pub fn write(
        &mut self,
        cx: &mut impl CopyHost,
        (sequence, report_held): (u64, bool),
        extent: Extent,
        payload: Payload,
    ) -> Result<(), Fault> {
        self.apply(cx, (sequence, report_held), extent.count.into(), |cx, version, terms| {
            cx.note_guest();
            cx.submit(Change::Write { extent, version, payload }, version, terms)
        })
    }

    /// The next operation is a change of members.
    pub fn count_change(&mut self) {
        self.changes += 1;
    }

    /// Any operation, of so many blocks. `submit` must give it to the store, with its version as the
    /// head, and is told the terms on which the store may keep what lies beneath.
    pub fn apply<Host: CopyHost>(
        &mut self,
        cx: &mut Host,
        (sequence, report_held): (u64, bool),
        blocks: u64,
        submit: impl FnOnce(&mut Host, Version, Unsettled) -> Result<Ticket, Refusal>,
    ) -> Result<(), Fault> {
        if !self.credits.spend(cx, blocks) {
            return Err(Fault::Overdrawn);
        }
        assert!(sequence > self.progress.held, "an operation is applied only once");
        let terms = Unsettled { settled: self.settled, complete_through: None };
        let ticket =
            submit(cx, self.epoch.at_after(sequence, self.changes), terms).map_err(Fault::Store)?;
        self.progress.held = sequence;
        let (credits_used, applied) = (self.credits.used(), cx.now());
        self.unflushed.push_back(Unflushed { ticket, sequence, credits_used, applied });
        self.owes_held |= report_held;
        Ok(())
    }

    /// Returns how long the drive has had the oldest operation that was not durable.
    pub fn note_durable(&mut self, cx: &mut impl CopyHost) -> Duration {
        let oldest_applied = self.unflushed.front().map_or(cx.now(), |oldest| oldest.applied);
        let (drive_time, durable_before) = (cx.now() - oldest_applied, self.progress.durable);
        let is_flushed = |next: &mut Unflushed| cx.is_durable(next.ticket);
        while let Some(flushed) = self.unflushed.pop_front_if(is_flushed) {
            assert!(flushed.sequence > self.progress.durable, "operations become durable in order");
            self.progress.durable = flushed.sequence;
            self.credits.note_flushed(flushed.credits_used);
            self.ack_due = true;
        }
        if self.progress.durable > durable_before {
            cx.save_time().note(drive_time);
        }
        self.ack_due |= self.owes_held && !cx.save_time().is_nearly_over(drive_time);
        drive_time
    }

    /// Room can come and go without any message.
    pub fn tick(&mut self, cx: &mut impl CopyHost) {
        self.ack_due |=
            cx.space() != self.space || (self.credits.is_short() && self.credits.renew(cx));
    }

    /// For news that is not the commit path's own.
    pub fn owe_ack(&mut self) {
        self.ack_due = true;
    }

    pub fn is_ack_due(&self) -> bool {
        self.ack_due
    }

    pub fn send_ack(&mut self, cx: &mut impl CopyHost, standing: Standing, drive_time: Duration) {
        assert!(self.progress.durable <= self.progress.held, "only what is held can be durable");
        self.credits.renew(cx);
        self.progress = CopyProgress {
            serial: self.progress.serial + 1,
            drive_micros: drive_time.as_micros().try_into().unwrap_or(u32::MAX),
            credits: self.credits.granted(),
            stint: cx.stint(),
            ..self.progress
        };
        self.space = cx.space();
        (self.ack_due, self.owes_held) = (false, false);
        let status = CopyStatus { standing, space: self.space, embargo: cx.embargo() };
        let ack = ack::join(self.progress, status);
        cx.tell_primary(self.epoch, Body::Ack { incarnation: self.incarnation, ack });
    }
}

#[cfg(test)]
mod tests;
