//! Starting an epoch: collect promises, choose the history, and make it durable on every counted
//! copy. docs/protocol.md numbers the steps.
//!
//! Invariant: only [`Outcome::Activated`] lets a group serve, and it needs every counted copy of a
//! closed vote to have durably activated this epoch.

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_plant::planted;
use holdfast_wire::control::Stall;
use holdfast_wire::peer::{Ack, Follow, Lineage, Order};

use super::seat::Seat;
use crate::context::{Context, Rare};
use crate::copy::canvass::{Answer, Canvass, Question};
use crate::copy::petition::Petition;
use crate::copy::votes::{self, Source, Verdict};

/// In units of the timing's silence. A read error may pass, so damage is looked at again.
const REREAD_AFTER: u32 = 32;

pub struct Peering {
    pub epoch: Epoch,
    /// Sources that a copy has objected to since the group last served.
    pub damaged: Vec<DriveId>,
    canvass: Canvass,
    syncing: Option<Syncing>,
    petition: Petition,
    stall: Option<Stall>,
}

struct Syncing {
    follow: Follow,
    seats: Vec<Seat>,
    /// The counted copies that are left out have yet to be dropped.
    is_recruiting: bool,
    enough_ready_since: Option<Time>,
}

/// Proof that an epoch may serve.
pub struct Activated {
    pub epoch: Epoch,
    pub lineage: Lineage,
    pub seats: Vec<Seat>,
}

pub enum Outcome {
    Pending,
    Restart,
    Activated(Activated),
}

impl Peering {
    pub fn start(cx: &mut Context, above: Epoch, damaged: Vec<DriveId>) -> Self {
        let config = cx.route.record.config;
        let epoch =
            Epoch { config, round: if above.config == config { above.round + 1 } else { 1 } };
        let canvass = Canvass::start(cx, Question::Prepare(epoch));
        Self { epoch, damaged, canvass, syncing: None, petition: Petition::default(), stall: None }
    }

    pub fn stall(&self, cx: &Context) -> Option<Stall> {
        self.stall.clone().or_else(|| self.petition.stall(cx))
    }

    /// If the copy has promised too much to take this epoch, returns what it has promised.
    pub fn handle_answer(&mut self, nonce: u64, answer: Answer) -> Option<Epoch> {
        if !self.canvass.asked(nonce) {
            return None;
        }
        if answer.pledge.is_none() {
            return Some(answer.standing.promised);
        }
        self.canvass.record(answer);
        None
    }

    pub fn handle_ack(&mut self, now: Time, from: DriveId, pledge: u64, ack: Ack) {
        let mut seats = self.syncing.iter_mut().flat_map(|syncing| &mut syncing.seats);
        if let Some(seat) = seats.find(|seat| seat.is(from, pledge)) {
            seat.handle_ack(now, ack);
        }
    }

    pub fn seat(&self, drive: DriveId) -> Option<&Seat> {
        self.syncing.as_ref()?.seats.iter().find(|seat| seat.drive == drive)
    }

    pub fn canvass(&mut self) -> &mut Canvass {
        &mut self.canvass
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.canvass.tick(cx);
        let Some(Syncing { follow, seats, .. }) = &mut self.syncing else { return };
        for seat in seats.iter_mut().filter(|seat| !seat.ack.ready) {
            if seat.needs_prod(cx.now(), cx.timing().retry()) {
                seat.order(cx, self.epoch, Order::Follow(follow.clone()));
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Outcome {
        if self.syncing.is_none() {
            self.act_on_verdict(cx);
        }
        if matches!(self.stall, Some(Stall::NewestIsDamaged { .. }))
            && cx.now() - self.canvass.started > cx.timing().silence * REREAD_AFTER
        {
            self.damaged.clear();
            return Outcome::Restart;
        }
        let Some(syncing) = &mut self.syncing else { return Outcome::Pending };
        if syncing.seats.iter().any(|seat| cx.suspects(seat.drive)) {
            return Outcome::Restart;
        }
        if syncing.seats.iter().any(|seat| seat.ack.objects) {
            cx.count(Rare::DamagedSourcePassedOver);
            self.damaged.push(syncing.follow.source);
            return Outcome::Restart;
        }
        let ready: Vec<_> =
            syncing.seats.iter().filter(|seat| seat.ack.ready).map(|seat| seat.drive).collect();
        let all_ready = ready.len() == syncing.seats.len();
        if syncing.is_recruiting {
            // A copy that returns is quicker than a recruit that is still being filled.
            let has_returned = !matches!(
                self.canvass.verdict(cx),
                None | Some(Verdict::Recruit { .. } | Verdict::Stalled(_))
            );
            return if all_ready || has_returned { Outcome::Restart } else { Outcome::Pending };
        }
        if all_ready && cx.route.record.open_vote {
            self.petition.close_vote(cx);
        } else if all_ready {
            let Syncing { follow, seats, .. } = self.syncing.take().expect("checked above");
            return Outcome::Activated(Activated {
                epoch: self.epoch,
                lineage: follow.lineage,
                seats,
            });
        } else if cx.route.record.suffices(&ready) {
            // A copy is late only by comparison, so a cluster that is slow all over drops nobody.
            let since = *syncing.enough_ready_since.get_or_insert(cx.now());
            let others_took = (since - self.canvass.started).min(cx.timing().patience());
            if cx.now() - since > cx.timing().silence.max(others_took) {
                self.petition.recount(cx, ready, Rare::LateCopyDropped);
            }
        }
        Outcome::Pending
    }

    fn act_on_verdict(&mut self, cx: &mut Context) {
        let Some(verdict) = self.canvass.verdict(cx) else { return };
        let last_stall = self.stall.take();
        let sole = |drive| Source { drive, has_understudy: false };
        match verdict {
            Verdict::Proceed { authority } => {
                let (record, answers) = (&cx.route.record, self.canvass.standings());
                match votes::source(record, &answers, authority, &self.damaged) {
                    Ok(source) => self.sync(cx, source, record.counted().collect(), false),
                    Err(stall) => self.stall = Some(stall),
                }
            }
            Verdict::Recruit { authority, recruit } => {
                cx.count(Rare::SecondCopyRecruited);
                self.sync(cx, sole(authority), vec![authority, recruit], true);
            }
            Verdict::Recount { counted } if planted("serves-before-the-swap") => {
                let heard =
                    counted.into_iter().filter(|&drive| self.canvass.answer(drive).is_some());
                self.sync(cx, sole(cx.me()), heard.collect(), false);
            }
            Verdict::Recount { counted } => {
                self.petition.recount(cx, counted, Rare::AbsentCopyDropped);
            }
            Verdict::Stalled(stall) => self.stall = Some(stall),
        }
        if let Some(stall) = self.stall.as_ref().filter(|_| self.stall != last_stall) {
            cx.count(Rare::StalledForVotes);
            tracing::warn!(group = %cx.group(), ?stall, "the group cannot serve");
        }
    }

    fn sync(&mut self, cx: &mut Context, source: Source, crew: Vec<DriveId>, is_recruiting: bool) {
        let Source { drive: source, has_understudy: may_object } = source;
        let answer = |drive| self.canvass.answer(drive).expect("a verdict names only those heard");
        let lineage = answer(source).standing.lineage.clone();
        let follow = Follow { source, lineage, after: 0, background: false, may_object };
        let seat = |drive| {
            let pledge = answer(drive).pledge.expect("only promises are recorded");
            Seat::offer(cx, self.epoch, drive, pledge, follow.clone())
        };
        let seats = crew.into_iter().map(seat).collect();
        self.petition = Petition::default();
        self.syncing = Some(Syncing { follow, seats, is_recruiting, enough_ready_since: None });
    }
}
