//! What a leader knows of one copy that follows it.
//!
//! Invariant: everything here comes from acks under one pledge, so it can never describe an
//! earlier life of the copy.

use std::time::Duration;

use holdfast_block::{DriveId, Epoch, Time, Version};
use holdfast_wire::peer::{Ack, Body, Follow, Order, Pulse};

use crate::context::Context;

pub struct Seat {
    pub drive: DriveId,
    pub pledge: u64,
    pub counted: bool,
    pub ack: Ack,
    /// Of the allowance.
    pub spent: u64,
    /// The last allowance asked for.
    pub wanted: u64,
    /// The `settled` that it was last prodded with.
    pub told_settled: Version,
    /// When it last said something or was prodded to.
    pub quiet_since: Time,
    /// Time for which the group has waited for this copy alone, less what has been forgiven.
    pub debt: Duration,
}

impl Seat {
    pub fn offer(
        cx: &mut Context,
        epoch: Epoch,
        drive: DriveId,
        pledge: u64,
        follow: Follow,
    ) -> Self {
        let seat = Self {
            drive,
            pledge,
            counted: cx.route.record.counts(drive),
            ack: Ack { held: follow.after, durable: follow.after, ..Ack::default() },
            spent: 0,
            wanted: 0,
            told_settled: Version::ZERO,
            quiet_since: cx.now(),
            debt: Duration::ZERO,
        };
        seat.order(cx, epoch, Order::Follow(follow));
        seat
    }

    pub fn order(&self, cx: &mut Context, epoch: Epoch, order: Order) {
        cx.send(self.drive, epoch, Body::Order { pledge: self.pledge, order });
    }

    pub fn confirm(&self, cx: &mut Context, epoch: Epoch, pulse: Pulse) {
        self.order(cx, epoch, Order::Confirm { pulse, wanted: self.wanted, spent: self.spent });
    }

    pub fn is(&self, drive: DriveId, pledge: u64) -> bool {
        (self.drive, self.pledge) == (drive, pledge)
    }

    pub fn handle_ack(&mut self, now: Time, ack: Ack) {
        if ack.serial > self.ack.serial {
            (self.ack, self.quiet_since) = (ack, now);
        }
    }

    pub fn has_room_for(&self, blocks: u64) -> bool {
        self.spent + blocks <= self.ack.allowance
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
