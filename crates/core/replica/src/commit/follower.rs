//! What a primary knows of one copy that follows it, and the orders that it sends there.
//!
//! Invariant: everything here comes from acks under one incarnation, so it can never describe an
//! earlier life of the copy. It does not say whether writes wait for the copy, which the sequencer does.

use std::time::Duration;

use holdfast_block::{DriveId, Epoch, Time, Version};
use holdfast_wire::peer::{Ack, AppendHeader, Body, Follow, Operation, Order, Room, Stint};

use super::ack::{self, CopyProgress, CopyStatus, Space, Standing};
use super::host::PrimaryHost;

pub struct Follower {
    drive: DriveId,
    incarnation: u64,
    epoch: Epoch,
    /// What it was told when it began to follow.
    may_use_headroom: bool,
    pub(super) progress: CopyProgress,
    pub(super) status: CopyStatus,
    /// It has followed under that stint of its shard, at that time or since.
    word: Option<(Stint, Time)>,
    /// When it was last sent a check of its own.
    checked_at: Option<Time>,
    /// Of the credits.
    pub(super) spent: u64,
    /// The last credits asked for.
    pub(super) wanted: u64,
    /// The `settled` that it was last prodded with.
    pub(super) told_settled: Version,
    /// The first operation that has waited for it since it was numbered.
    pub(super) awaited_from: u64,
    /// When it last said something or was prodded to.
    quiet_since: Time,
}

/// The state of the group, as far as it bears on whether a quiet copy is prodded.
#[derive(Clone, Copy)]
pub(super) struct Prodding {
    pub header: AppendHeader,
    pub is_idle: bool,
    /// Some copy has yet to grant the credits that it was asked for.
    pub is_asking: bool,
}

impl Follower {
    /// Tells the copy to follow at once.
    pub fn offer(
        cx: &mut impl PrimaryHost,
        epoch: Epoch,
        (drive, incarnation): (DriveId, u64),
        follow: Follow,
    ) -> Self {
        let follower = Self::new(cx.now(), epoch, (drive, incarnation), &follow);
        follower.order(cx, Order::Follow(follow));
        follower
    }

    /// The last primary has told the copy to follow.
    pub fn inherit(now: Time, epoch: Epoch, copy: (DriveId, u64)) -> Self {
        Self::new(now, epoch, copy, &Follow { may_use_headroom: true, ..Follow::default() })
    }

    pub(super) fn new(
        now: Time,
        epoch: Epoch,
        (drive, incarnation): (DriveId, u64),
        follow: &Follow,
    ) -> Self {
        Self {
            drive,
            incarnation,
            epoch,
            may_use_headroom: follow.may_use_headroom,
            progress: CopyProgress::starting_after(follow.after),
            status: CopyStatus::default(),
            word: None,
            checked_at: None,
            spent: 0,
            wanted: 0,
            told_settled: Version::ZERO,
            awaited_from: 0,
            quiet_since: now,
        }
    }

    pub fn drive(&self) -> DriveId {
        self.drive
    }

    pub fn is(&self, drive: DriveId, incarnation: u64) -> bool {
        (self.drive, self.incarnation) == (drive, incarnation)
    }

    pub fn may_use_headroom(&self) -> bool {
        self.may_use_headroom
    }

    pub fn has_answered(&self) -> bool {
        self.progress.serial > 0
    }

    pub fn held(&self) -> u64 {
        self.progress.held
    }

    pub fn durable(&self) -> u64 {
        self.progress.durable
    }

    /// When the latest order that it has acknowledged was sent.
    pub fn echo(&self) -> Option<Time> {
        self.progress.echo.map(Time)
    }

    pub fn drive_time(&self) -> Duration {
        Duration::from_micros(self.progress.drive_micros.into())
    }

    pub fn standing(&self) -> Standing {
        self.status.standing
    }

    pub fn space(&self) -> &Space {
        &self.status.space
    }

    pub fn unspent_credits(&self) -> u64 {
        self.progress.credits.saturating_sub(self.spent)
    }

    /// Whether it has yet to grant the credits that it was asked for.
    pub fn owes_credits(&self) -> bool {
        self.progress.credits < self.wanted
    }

    pub(super) fn has_room_for(&self, blocks: u64) -> bool {
        self.spent.checked_add(blocks).is_some_and(|spent| spent <= self.progress.credits)
    }

    pub fn handle_ack(&mut self, now: Time, ack: Ack) {
        if ack.serial > self.progress.serial {
            (self.progress, self.status) = ack::split(ack);
            self.quiet_since = now;
        }
    }

    /// Repeats the offer, at most once in each `span` of silence.
    pub fn offer_again(&mut self, cx: &mut impl PrimaryHost, span: Duration, follow: Follow) {
        if self.needs_prod(cx.now(), span) {
            self.order(cx, Order::Follow(follow));
        }
    }

    pub fn order(&self, cx: &mut impl PrimaryHost, order: Order) {
        cx.send(self.drive, self.epoch, Body::Order { incarnation: self.incarnation, order });
    }

    pub(super) fn confirm(&self, cx: &mut impl PrimaryHost, header: AppendHeader) {
        self.order(cx, Order::Confirm { header, wanted: self.wanted, spent: self.spent });
    }

    /// Asks for this many more credits than have been spent, unless it has been asked already. A drive
    /// that is short of room may never grant that, so a smaller request takes its place.
    pub(super) fn ask_for_room(
        &mut self,
        cx: &mut impl PrimaryHost,
        header: AppendHeader,
        blocks: u64,
    ) {
        let wanted = self.spent.saturating_add(blocks);
        if !self.owes_credits() || (wanted < self.wanted && self.space().room != Room::Plenty) {
            self.wanted = wanted;
            self.confirm(cx, header);
        }
    }

    pub(super) fn append(
        &mut self,
        cx: &mut impl PrimaryHost,
        (header, operation): (AppendHeader, Operation),
        report_held: bool,
    ) {
        let blocks = operation.data_blocks();
        assert!(self.has_room_for(blocks), "a write was sent to a copy that has no room for it");
        self.spent += blocks;
        if self.progress.durable + 1 == header.sequence {
            self.quiet_since = cx.now();
        }
        self.order(cx, Order::Append { header, operation, report_held });
    }

    /// Says whether it is time to ask it to confirm: soon if it owes an answer or `is_watched`.
    pub(super) fn is_due_a_prod(
        &mut self,
        cx: &impl PrimaryHost,
        group: Prodding,
        is_watched: bool,
    ) -> bool {
        let is_short = self.space().room != Room::Plenty;
        let owes = self.progress.durable < group.header.sequence
            || self.owes_credits()
            || is_short
            || self.told_settled < group.header.settled;
        let span =
            if owes || is_watched { cx.timing().heartbeat } else { cx.timing().idle_check() };
        // Idle groups must not sit on the last of a drive's room. One that waits for another
        // copy's grant keeps its own until the next prod.
        let hoards = is_short && group.is_idle && self.unspent_credits() > 0;
        let is_due = self.needs_prod(cx.now(), span) || (hoards && !group.is_asking);
        if is_due {
            self.spent = if hoards { self.progress.credits } else { self.spent };
            self.told_settled = group.header.settled;
        }
        is_due
    }

    /// True at most once in each `span` of silence.
    fn needs_prod(&mut self, now: Time, span: Duration) -> bool {
        let due = now - self.quiet_since >= span;
        if due {
            self.quiet_since = now;
        }
        due
    }

    /// It has answered an order that was sent at `as_of`.
    pub(super) fn note_word(&mut self, cx: &mut impl PrimaryHost, stint: Stint, as_of: Time) {
        if self.word.is_none_or(|(_, known)| known <= as_of) {
            self.word = Some((stint, as_of));
        }
        cx.note_word_of_shard(self.drive, stint, as_of);
    }

    /// The copy has followed at this time, or since.
    pub(super) fn word(&self, cx: &impl PrimaryHost) -> Option<Time> {
        let (_, own) = self.word?;
        Some(self.word_of_shard(cx).map_or(own, |shared| shared.max(own)))
    }

    /// The stint that it last gave, unless that was in answer to an older order.
    pub(super) fn stint_since(&self, since: Time) -> Option<Stint> {
        self.word.filter(|&(_, as_of)| as_of >= since).map(|(stint, _)| stint)
    }

    /// `None` unless its shard speaks for it.
    fn word_of_shard(&self, cx: &impl PrimaryHost) -> Option<Time> {
        let ((followed_under, _), (stint, as_of)) = (self.word?, cx.word_of_shard(self.drive)?);
        (stint == followed_under).then_some(as_of)
    }

    /// Seeks word as of `needs`, of its shard or else of the copy, unless it was asked for `since`.
    pub(super) fn ask_for_word(&mut self, cx: &mut impl PrimaryHost, needs: Time, since: Time) {
        if self.word_of_shard(cx).is_some() {
            cx.await_word_of_shard(self.drive, needs, since);
        } else if self.checked_at < Some(since) {
            let now = cx.now();
            self.checked_at = Some(now);
            self.order(cx, Order::Check { sent: now.0 });
        }
    }
}
