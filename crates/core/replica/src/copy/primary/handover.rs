//! Passing the lead to another counted copy, together with the open streams.
//!
//! Invariant: the old primary numbers and reads nothing more once it has given the order. The new one does neither
//! until every counted copy has durably activated its epoch, with every operation of the old.

use std::collections::BTreeMap;

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_map::Route;
use holdfast_wire::peer::{Ack, HandedStream, Handover, Lineage, Order};
use holdfast_wire::stream::{Closure, Reply};

use super::serving::Serving;
use crate::commit::{Activated, Follower};
use crate::context::{Context, Rare};
use crate::copy::plan::Early;

/// So that the order fits a frame. Any others are closed.
const MOST_STREAMS: usize = 2048;

/// The next primary, until it serves.
pub struct Heir {
    pub epoch: Epoch,
    lineage: Lineage,
    pub followers: Vec<Follower>,
    pub streams: Vec<HandedStream>,
    pub early: Early,
    since: Time,
}

/// Ends the epoch.
pub fn hand_over(cx: &mut Context, serving: &mut Serving, route: &Route) {
    cx.count(Rare::HandedOver);
    let (sequencer, mut streams) = (&serving.sequencer, serving.streams.give_up(MOST_STREAMS));
    let lanes = BTreeMap::from_iter(streams.iter().map(|it| (it.lane, it.id)));
    let order = Handover {
        route: route.clone(),
        incarnation: cx.shared.nonce(),
        lineage: sequencer.lineage(),
        settled: sequencer.settled(),
        streams: Vec::new(),
    };
    for follower in sequencer.awaited() {
        let is_heir = follower.drive() == route.record.primary;
        let streams = if is_heir { std::mem::take(&mut streams) } else { Vec::new() };
        follower.order(cx, Order::Handover(Box::new(Handover { streams, ..order.clone() })));
    }
    for (lane, stream) in lanes {
        let (from, route) = (sequencer.epoch(), Box::new(route.clone()));
        cx.reply(lane, stream, Reply::HandedOver { from, route });
    }
    serving.close_all(cx, &Closure::NotPrimary(Some(Box::new(route.clone()))));
}

impl Heir {
    pub fn new(cx: &Context, handover: Handover, mut early: Early) -> Self {
        let (record, now) = (&cx.route.record, cx.now());
        let (epoch, acks) = (Epoch::handed_over(record.config), std::mem::take(&mut early.acks));
        let Handover { incarnation, lineage, streams, .. } = handover;
        let follower = |drive| Follower::inherit(now, epoch, (drive, incarnation));
        let followers = record.awaited().map(follower).collect();
        let mut heir = Self { epoch, lineage, followers, streams, early, since: now };
        acks.into_iter()
            .for_each(|(from, incarnation, ack)| heir.handle_ack(now, from, incarnation, ack));
        heir
    }

    pub fn handle_ack(&mut self, now: Time, from: DriveId, incarnation: u64, ack: Ack) {
        let follower = self.followers.iter_mut().find(|it| it.is(from, incarnation));
        // No operation has been numbered yet.
        if let Some(follower) = follower.filter(|_| (ack.held, ack.durable) == (0, 0)) {
            follower.handle_ack(now, ack);
        }
    }

    pub fn take_activated(&mut self) -> Option<Activated> {
        self.followers.iter().all(|it| it.standing().ready).then(|| Activated {
            epoch: self.epoch,
            lineage: std::mem::take(&mut self.lineage),
            followers: std::mem::take(&mut self.followers),
        })
    }

    pub fn is_overdue(&self, cx: &Context) -> bool {
        cx.now() - self.since > cx.time_for_a_step()
            || self.followers.iter().any(|it| cx.suspects(it.drive()))
    }

    /// It will not serve.
    pub fn close_streams(&mut self, cx: &mut Context, closure: &Closure) {
        for HandedStream { lane, id, .. } in self.streams.drain(..) {
            cx.reply(lane, id, Reply::Closed(closure.clone()));
        }
        std::mem::take(&mut self.early).refuse_all(cx);
    }
}
