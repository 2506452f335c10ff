//! The watch that a counted follower keeps over its primary. While the group has a witness, the
//! uncounted members keep one too, since they may have to succeed the counted copies.
//!
//! Invariant: it proposes to drop the primary only after a poll has shown that the primary does not
//! answer and that the copies which do are enough. So an isolated copy deposes nobody.

use std::time::Duration;

use holdfast_block::{DriveId, Time, VolumeId};
use holdfast_map::LaneId;
use holdfast_wire::control::Stall;

use super::config_proposal::ConfigProposal;
use super::prepare_round::{Answer, PrepareRound, Question};
use super::successor::Succession;
use super::votes::Verdict;
use crate::context::{Context, Rare, Shared};

#[derive(Default)]
pub struct Watch {
    poll: Option<PrepareRound>,
    /// The primary answered a poll, so rumours are ignored until then.
    calm_until: Time,
    /// Since when the polls have found no primary.
    vacant_since: Option<Time>,
    /// When the primary last answered a poll.
    answered: Time,
    config_proposal: ConfigProposal,
    stall: Option<Stall>,
}

impl Watch {
    pub fn is_polling(&self) -> bool {
        self.poll.is_some()
    }

    pub fn has_found_no_primary(&self) -> bool {
        self.vacant_since.is_some()
    }

    pub fn stall(&self, cx: &Context) -> Option<Stall> {
        self.stall.clone().or_else(|| self.config_proposal.stall(cx))
    }

    /// Something suggests that the primary is gone, so check on it. In an overload every group has such
    /// rumours. Those whose primaries have lately been in contact then share one ping.
    pub fn handle_rumour(&mut self, cx: &mut Context, adrift: bool, last_contact: Time) {
        let Shared { links, now, timing, post, .. } = &mut *cx.shared;
        if links.is_congested(timing)
            && !adrift
            && *now - last_contact < links.long_silence(timing)
            && let Some(site) = cx.route.site(cx.route.record.primary)
        {
            links.look_in_on(*now, site.shard, post);
        } else if cx.now() >= self.calm_until {
            self.start_poll(cx, adrift);
        }
    }

    /// A gateway has long been waiting for the primary, and has said so `since` then. If only their
    /// link is broken, it would wait for ever. The primary last gave this copy an order at `ordered`.
    pub fn handle_lasting_complaint(
        &mut self,
        cx: &mut Context,
        (lane, volume): (LaneId, VolumeId),
        since: Time,
        ordered: Time,
    ) {
        // A primary that is silent to its followers too is dropped, and not just relieved.
        if self.answered.max(ordered) <= since {
            return;
        }
        let now = cx.now();
        let is_admitted =
            cx.local.stand_ins.admit(now, cx.shared.timing.silence, &cx.route.record, lane.gateway);
        if is_admitted {
            self.config_proposal.hand_over(cx, cx.me(), Rare::PrimaryMovedForGateway);
        } else {
            let why = "it has complained of one primary after another, and must wait some seconds";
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
            // A copy in maintenance hears nothing else from its primary for hours.
            let is_awaited = cx.route.record.awaits(cx.me());
            let calm = if is_awaited { cx.timing().heartbeat } else { cx.timing().idle_check() };
            let (calm_until, answered) =
                (cx.now() + cx.repeat_after(calm, Duration::ZERO), cx.now());
            *self = Self { calm_until, answered, ..Self::default() };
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
            // The primary would start afresh with a copy that says so, and it may have left this one out.
            let adrift = adrift && cx.route.record.awaits(cx.me());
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
                // Gateways show their receipts only to a primary.
                let answers = poll.replica_infos();
                if matches!(stall, Stall::TailInDoubt { .. })
                    && record.counts(me)
                    && cx.now() >= vacant_since + cx.timing().retry() * turn
                    && answers.iter().any(|(_, said)| !said.doubted_writers.is_empty())
                    && answers.iter().all(|(_, said)| !said.hears_primary)
                {
                    self.config_proposal.hand_over(cx, me, Rare::TakeoverProposed);
                }
                cx.shared.post.has_news |= last_stall.is_none();
                self.stall = Some(stall);
            }
            _ if cx.now() < vacant_since + cx.timing().retry() * turn => {}
            Verdict::Succeed(Succession { successor, .. }) => {
                if poll.replica_infos().iter().all(|&(it, said)| it == me || !said.hears_primary) {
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

/// Notes a gateway's complaint that it cannot hear the primary. Returns when such complaints began, if
/// they have lasted. A copy that is not yet counted notes them too, since it soon may be.
pub fn note_complaint(cx: &mut Context, unheard_for: Duration) -> Option<Time> {
    let (now, heartbeat) = (cx.now(), cx.timing().heartbeat);
    let silence = cx.shared.links.long_silence(cx.timing());
    // After a power cut, gateways find the servers again in no particular order.
    if unheard_for < heartbeat * 2 || cx.local.patience.lasts(now) {
        return None;
    }
    let (group, about) = (cx.group(), cx.route.site(cx.route.record.primary)?.shard.server);
    let since = cx.local.stand_ins.note_complaint(now, group, about, unheard_for);
    // One complaint proves nothing: the gateway may itself have been paused.
    (unheard_for > silence && now - since > heartbeat * 2).then_some(since)
}

#[cfg(test)]
mod tests {
    use holdfast_map::{GroupRecord, ServerId};

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};

    #[test]
    fn complaints_outlast_a_config_but_not_a_change_of_the_primarys_server() {
        let mut it = Fixture::new(GroupRecord { primary: B, ..record(&[A, B, C], &[]) });
        let (long, began) = (Duration::from_secs(1), it.shared.now);
        assert_eq!(note_complaint(&mut it.cx(), long), None);
        it.pass(long / 4);
        it.route.record.config += 1;
        assert_eq!(note_complaint(&mut it.cx(), long), Some(began));
        it.route.sites[1].shard.server = ServerId(2);
        assert_eq!(note_complaint(&mut it.cx(), long), None);
    }
}
