//! The watch that a counted follower, or a member that is a witness, keeps over its primary.
//!
//! Invariant: it proposes to drop the primary only after a poll has shown that the primary does not
//! answer and that the copies which do are enough. So an isolated copy deposes nobody.

use std::time::Duration;

use holdfast_block::{DriveId, Time, VolumeId};
use holdfast_map::LaneId;
use holdfast_plant::planted;
use holdfast_wire::control::Stall;

use super::config_proposal::ConfigProposal;
use super::prepare_round::{Answer, PrepareRound, Question};
use super::successor::Succession;
use super::votes::Verdict;
use crate::context::{Context, Rare};

#[derive(Default)]
pub struct Watch {
    poll: Option<PrepareRound>,
    /// The primary answered a poll, so rumours are ignored until then.
    calm_until: Time,
    /// Since when the polls have found no primary.
    vacant_since: Option<Time>,
    /// When gateways began to say that they cannot hear the primary, and when one last did.
    complained: Option<(Time, Time)>,
    /// When the primary last answered a poll.
    answered: Time,
    config_proposal: ConfigProposal,
    stall: Option<Stall>,
}

impl Watch {
    pub fn is_polling(&self) -> bool {
        self.poll.is_some()
    }

    pub fn stall(&self, cx: &Context) -> Option<Stall> {
        self.stall.clone().or_else(|| self.config_proposal.stall(cx))
    }

    /// Something suggests that the primary is gone, so check on it.
    pub fn handle_rumour(&mut self, cx: &mut Context, adrift: bool) {
        if cx.now() >= self.calm_until {
            self.start_poll(cx, adrift);
        }
    }

    /// A gateway is waiting for the primary. If only their link is broken, it would wait for ever.
    pub fn handle_complaint(
        &mut self,
        cx: &mut Context,
        (lane, volume): (LaneId, VolumeId),
        unheard_for: Duration,
        adrift: bool,
    ) {
        self.handle_rumour(cx, adrift);
        let (now, timing) = (cx.now(), cx.timing());
        // After a power cut, gateways find the servers again in no particular order.
        if unheard_for < timing.heartbeat * 2 || now < cx.local.patient_until {
            return;
        }
        // A gateway that noticed later must not restart the clock for one that is still waiting.
        self.complained.take_if(|(_, last)| now - *last > unheard_for);
        let since = self.complained.map_or(now, |(since, _)| since);
        self.complained = Some((since, now));
        // One complaint proves nothing: the gateway may itself have been paused.
        let is_lasting = unheard_for > timing.silence && now - since > timing.heartbeat * 2;
        if !is_lasting || self.answered <= since || adrift {
            return;
        }
        let mut has_budget =
            cx.local.stand_ins.admit(now, cx.shared.timing.silence, &cx.route.record, lane.gateway);
        if planted("complaints-unlimited") {
            has_budget = true;
        }
        if has_budget {
            self.config_proposal.hand_over(cx, cx.me(), Rare::PrimaryMovedForGateway);
        } else {
            let why = "it has complained of one primary after another";
            cx.shared.post.note_refusal(now, lane, volume, why);
        }
    }

    pub fn handle_unavailable(&mut self, cx: &mut Context, drive: DriveId, adrift: bool) {
        if drive == cx.route.record.primary {
            self.start_poll(cx, adrift);
        }
        if let Some(poll) = &mut self.poll {
            poll.record_unavailable(drive);
            self.decide(cx);
        }
    }

    pub fn handle_answer(&mut self, cx: &mut Context, nonce: u64, answer: Answer) {
        let Some(poll) = self.poll.as_mut().filter(|poll| poll.asked(nonce)) else { return };
        if answer.drive == cx.route.record.primary {
            let (calm_until, answered) = (cx.now() + cx.timing().heartbeat, cx.now());
            *self = Self { calm_until, answered, complained: self.complained, ..Self::default() };
        } else {
            poll.record(answer);
            self.decide(cx);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, adrift: bool, last_contact: Time) {
        let (now, silence) = (cx.now(), cx.timing().silence);
        let neglected =
            now - last_contact > if adrift { silence } else { cx.timing().idle_check() * 2 };
        let stale = self.poll.take_if(|poll| poll.is_stale(cx)).is_some();
        if stale || cx.suspects(cx.route.record.primary) || (neglected && now >= self.calm_until) {
            self.start_poll(cx, adrift);
        }
        if let Some(poll) = &mut self.poll {
            poll.tick(cx);
            self.decide(cx);
        }
    }

    fn start_poll(&mut self, cx: &mut Context, adrift: bool) {
        if self.poll.is_none() {
            self.poll = Some(PrepareRound::start(cx, Question::Poll { adrift }));
        }
    }

    fn decide(&mut self, cx: &mut Context) {
        let Some(poll) = &mut self.poll else { return };
        let Some(verdict) = poll.verdict(cx) else { return };
        let (me, record) = (cx.me(), &cx.route.record);
        // The followers take turns, so that one failure usually makes one proposal.
        let ahead = record.counted().take_while(|&drive| drive != me);
        let turn = ahead.filter(|&drive| poll.answer(drive).is_some()).count() as u32;
        let vacant_since = *self.vacant_since.get_or_insert(cx.now());
        let last_stall = self.stall.take();
        match verdict {
            Verdict::Stalled(stall) => {
                cx.shared.post.has_news |= last_stall.is_none();
                self.stall = Some(stall);
            }
            _ if cx.now() < vacant_since + cx.timing().retry() * turn => {}
            Verdict::Succeed(Succession { successor, .. }) => {
                if poll.standings().iter().all(|&(it, said)| it == me || !said.hears_primary) {
                    self.config_proposal.count_successor(cx, successor, successor);
                }
            }
            // Some voter answers, and keeps its own watch.
            _ if !record.counts(me) => {}
            Verdict::Recount { counted } => {
                if let Some(witnesses) = poll.witnesses_for(cx, &counted, None, &[]) {
                    self.config_proposal.recount(cx, counted, witnesses, Rare::TakeoverProposed);
                }
            }
            Verdict::Recruit { authority, recruit: other }
            | Verdict::RollForward { authority, second: other } => {
                // If the other hears the primary, only our link is broken, and the primary is
                // already doing what we would do.
                if poll.answer(other).is_some_and(|answer| !answer.info.hears_primary) {
                    self.config_proposal.hand_over(cx, authority, Rare::TakeoverProposed);
                }
            }
            Verdict::Proceed { .. } => unreachable!("the primary is counted and has not answered"),
        }
    }
}
