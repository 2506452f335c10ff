//! Starting an epoch: collect promises, choose the history, and make it durable on every counted
//! copy. docs/protocol.md numbers the steps.
//!
//! Invariant: only [`Outcome::Activated`] lets a group serve, and it needs every counted copy of a
//! closed vote to have durably activated this epoch.

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_plant::planted;
use holdfast_wire::control::Stall;
use holdfast_wire::peer::{Ack, Follow, Lineage, Order};

use super::progress::FollowerProgress;
use crate::context::{Context, Rare};
use crate::copy::config_proposal::ConfigProposal;
use crate::copy::prepare_round::{Answer, PrepareRound, Question};
use crate::copy::votes::{self, Source, Verdict};

/// In units of the timing's silence. A read error may pass, so damage is looked at again.
const REREAD_AFTER: u32 = 32;
/// Only a peer that names an absurd round gets a group beyond this. The primary then asks for no
/// promise, and proposes a new config, in which rounds start again from 1.
const LAST_ROUND: u32 = u32::MAX - 1;

pub struct Peering {
    pub epoch: Epoch,
    /// Sources that a copy has objected to since the group last served.
    damaged: Vec<DriveId>,
    prepare_round: PrepareRound,
    syncing: Option<Syncing>,
    config_proposal: ConfigProposal,
    stall: Option<Stall>,
    /// Why the last attempt stalled. An operator's decision may arrive while damage is read again.
    earlier_stall: Option<Stall>,
}

struct Syncing {
    follow: Follow,
    followers: Vec<FollowerProgress>,
    /// The counted copies that are left out have yet to be dropped.
    is_recruiting: bool,
    enough_ready_since: Option<Time>,
}

/// Proof that an epoch may serve.
pub struct Activated {
    pub epoch: Epoch,
    pub lineage: Lineage,
    pub followers: Vec<FollowerProgress>,
}

pub enum Outcome {
    Pending,
    Restart,
    Activated(Activated),
}

impl Peering {
    pub fn start(cx: &mut Context, above: Epoch, last_attempt: Option<&Self>) -> Self {
        let config = cx.route.record.config;
        if planted("largest-round-overflows") {
            std::hint::black_box(above.round + 1);
        }
        let round = if above.config == config { above.round.saturating_add(1) } else { 1 };
        let epoch = Epoch { config, round };
        let question = if round > LAST_ROUND {
            Question::Poll { adrift: false }
        } else {
            Question::Prepare(epoch)
        };
        let prepare_round = PrepareRound::start(cx, question);
        let earlier_stall =
            last_attempt.and_then(|it| it.stall.clone().or(it.earlier_stall.clone()));
        Self {
            epoch,
            damaged: last_attempt.map_or(Vec::new(), |it| it.damaged.clone()),
            prepare_round,
            syncing: None,
            config_proposal: ConfigProposal::default(),
            stall: None,
            earlier_stall: earlier_stall.filter(|it| matches!(it, Stall::NewestIsDamaged { .. })),
        }
    }

    pub fn stall(&self, cx: &Context) -> Option<Stall> {
        if planted("stall-forgotten-while-rereading") {
            return self.stall.clone().or_else(|| self.config_proposal.stall(cx));
        }
        self.stall.clone().or_else(|| self.config_proposal.stall(cx)).or(self.earlier_stall.clone())
    }

    /// If the copy has promised too much to take this epoch, returns what it has promised.
    pub fn handle_answer(&mut self, nonce: u64, answer: Answer) -> Option<Epoch> {
        if !self.prepare_round.asked(nonce) || self.epoch.round > LAST_ROUND {
            return None;
        }
        if answer.incarnation.is_none() {
            return Some(answer.info.promised);
        }
        self.prepare_round.record(answer);
        None
    }

    pub fn handle_ack(&mut self, now: Time, from: DriveId, incarnation: u64, ack: Ack) {
        // No operation has been numbered yet.
        if (ack.held, ack.durable) != (0, 0) {
            return;
        }
        let mut followers = self.syncing.iter_mut().flat_map(|syncing| &mut syncing.followers);
        if let Some(progress) = followers.find(|progress| progress.is(from, incarnation)) {
            progress.handle_ack(now, ack);
        }
    }

    pub fn progress(&self, drive: DriveId) -> Option<&FollowerProgress> {
        self.syncing.as_ref()?.followers.iter().find(|progress| progress.drive == drive)
    }

    pub fn prepare_round(&mut self) -> &mut PrepareRound {
        &mut self.prepare_round
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.prepare_round.tick(cx);
        let Some(Syncing { follow, followers, .. }) = &mut self.syncing else { return };
        for progress in followers.iter_mut().filter(|progress| !progress.ack.ready) {
            if progress.needs_prod(cx.now(), cx.timing().retry()) {
                progress.order(cx, self.epoch, Order::Follow(follow.clone()));
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Outcome {
        if self.epoch.round > LAST_ROUND {
            self.config_proposal.renew(cx);
            return Outcome::Pending;
        }
        if self.syncing.is_none() {
            self.act_on_verdict(cx);
        }
        if matches!(self.stall, Some(Stall::NewestIsDamaged { .. }))
            && cx.now() - self.prepare_round.started > cx.timing().silence * REREAD_AFTER
        {
            self.damaged.clear();
            return Outcome::Restart;
        }
        let Some(syncing) = &mut self.syncing else { return Outcome::Pending };
        if syncing.followers.iter().any(|progress| cx.suspects(progress.drive)) {
            return Outcome::Restart;
        }
        if syncing.followers.iter().any(|progress| progress.ack.source_is_damaged) {
            cx.count(Rare::DamagedSourcePassedOver);
            self.damaged.push(syncing.follow.source);
            return Outcome::Restart;
        }
        let ready: Vec<_> = syncing
            .followers
            .iter()
            .filter(|progress| progress.ack.ready)
            .map(|progress| progress.drive)
            .collect();
        let all_ready = ready.len() == syncing.followers.len();
        if syncing.is_recruiting {
            // A copy that returns is quicker than a recruit that is still being filled.
            let has_returned = !matches!(
                self.prepare_round.verdict(cx),
                None | Some(Verdict::Recruit { .. } | Verdict::Stalled(_))
            );
            return if all_ready || has_returned { Outcome::Restart } else { Outcome::Pending };
        }
        if all_ready && cx.route.record.open_vote {
            self.config_proposal.close_vote(cx);
        } else if all_ready {
            let Syncing { follow, followers, .. } = self.syncing.take().expect("checked above");
            return Outcome::Activated(Activated {
                epoch: self.epoch,
                lineage: follow.lineage,
                followers,
            });
        } else if cx.route.record.suffices(&ready) {
            // A copy is late only by comparison, so a cluster that is slow all over drops nobody.
            let since = *syncing.enough_ready_since.get_or_insert(cx.now());
            let others_took = (since - self.prepare_round.started).min(cx.timing().patience());
            if cx.now() - since > cx.timing().silence.max(others_took) {
                self.config_proposal.recount(cx, ready, Rare::LateCopyDropped);
            }
        }
        Outcome::Pending
    }

    fn act_on_verdict(&mut self, cx: &mut Context) {
        let Some(verdict) = self.prepare_round.verdict(cx) else { return };
        let last_stall = self.stall.take();
        self.earlier_stall.take_if(|_| !matches!(verdict, Verdict::Proceed { .. }));
        let sole = |drive| Source { drive, has_fallback_source: false };
        match verdict {
            Verdict::Proceed { authority } => {
                let (record, answers) = (&cx.route.record, self.prepare_round.standings());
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
                    counted.into_iter().filter(|&drive| self.prepare_round.answer(drive).is_some());
                self.sync(cx, sole(cx.me()), heard.collect(), false);
            }
            Verdict::Recount { counted } => {
                self.config_proposal.recount(cx, counted, Rare::AbsentCopyDropped);
            }
            Verdict::Stalled(stall) => self.stall = Some(stall),
        }
        if let Some(stall) = self.stall.as_ref().filter(|_| self.stall != last_stall) {
            cx.count(Rare::StalledForVotes);
            tracing::warn!(group = %cx.group(), ?stall, "the group cannot serve");
        }
    }

    fn sync(&mut self, cx: &mut Context, source: Source, crew: Vec<DriveId>, is_recruiting: bool) {
        let Source { drive: source, has_fallback_source: may_object } = source;
        let answer =
            |drive| self.prepare_round.answer(drive).expect("a verdict names only those heard");
        let lineage = answer(source).info.lineage.clone();
        let follow = Follow {
            source,
            lineage,
            after: 0,
            background: false,
            may_object,
            may_use_headroom: true,
        };
        let progress = |drive| {
            let incarnation = answer(drive).incarnation.expect("only promises are recorded");
            FollowerProgress::offer(cx, self.epoch, drive, incarnation, follow.clone())
        };
        let followers = crew.into_iter().map(progress).collect();
        self.config_proposal = ConfigProposal::default();
        self.syncing = Some(Syncing { follow, followers, is_recruiting, enough_ready_since: None });
    }
}
