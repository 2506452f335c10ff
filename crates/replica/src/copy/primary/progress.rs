//! What a primary knows of one copy that follows it.
//!
//! Invariant: everything here comes from acks under one incarnation, so it can never describe an
//! earlier life of the copy.

use std::time::Duration;

use holdfast_block::{DriveId, Epoch, Time, Version};
use holdfast_wire::peer::{Ack, AppendHeader, Body, Follow, Order};

use crate::context::Context;

pub struct FollowerProgress {
    pub drive: DriveId,
    pub incarnation: u64,
    /// Writes wait for it: it is a counted copy or a witness.
    pub is_awaited: bool,
    pub ack: Ack,
    /// Of the credits.
    pub spent: u64,
    /// The last credits asked for.
    pub wanted: u64,
    /// The `settled` that it was last prodded with.
    pub told_settled: Version,
    /// When it last said something or was prodded to.
    pub quiet_since: Time,
    /// Time for which the group has waited for this copy alone, less what has been forgiven.
    pub debt: Duration,
}

impl FollowerProgress {
    pub fn offer(
        cx: &mut Context,
        epoch: Epoch,
        drive: DriveId,
        incarnation: u64,
        follow: Follow,
    ) -> Self {
        let progress = Self {
            drive,
            incarnation,
            is_awaited: cx.route.record.awaits(drive),
            ack: Ack { held: follow.after, durable: follow.after, ..Ack::default() },
            spent: 0,
            wanted: 0,
            told_settled: Version::ZERO,
            quiet_since: cx.now(),
            debt: Duration::ZERO,
        };
        progress.order(cx, epoch, Order::Follow(follow));
        progress
    }

    pub fn order(&self, cx: &mut Context, epoch: Epoch, order: Order) {
        cx.send(self.drive, epoch, Body::Order { incarnation: self.incarnation, order });
    }

    pub fn confirm(&self, cx: &mut Context, epoch: Epoch, header: AppendHeader) {
        self.order(cx, epoch, Order::Confirm { header, wanted: self.wanted, spent: self.spent });
    }

    pub fn is(&self, drive: DriveId, incarnation: u64) -> bool {
        (self.drive, self.incarnation) == (drive, incarnation)
    }

    pub fn handle_ack(&mut self, now: Time, ack: Ack) {
        if ack.serial > self.ack.serial {
            (self.ack, self.quiet_since) = (ack, now);
        }
    }

    pub fn has_room_for(&self, blocks: u64) -> bool {
        self.spent.checked_add(blocks).is_some_and(|spent| spent <= self.ack.credits)
    }

    /// True at most once in each `span` of silence.
    pub fn needs_prod(&mut self, now: Time, span: Duration) -> bool {
        let due = now - self.quiet_since >= span;
        if due {
            self.quiet_since = now;
        }
        due
    }
}
