//! Asking the group's drives for their `ReplicaInfo`, and knowing when to stop waiting.
//!
//! Invariant: a verdict is given only when each drive that writes wait for has answered or been
//! given up, and only on answers to this prepare round from drives that still seem to be running.
//! Standbys are asked only when a copy is missing, so a whole group needs no connection to them.
//! A drive that is merely slow is let go only for a witness, unless the group has no standby at all.

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_map::{GroupRecord, Route};
use holdfast_wire::peer::{Body, ReplicaInfo};

use super::tail::first_await_the_missing;
use super::votes::{self, Verdict};
use crate::context::Context;

#[derive(Clone, Copy)]
pub enum Question {
    Prepare(Epoch),
    Poll { adrift: bool },
}

pub struct PrepareRound {
    question: Question,
    nonce: u64,
    pub started: Time,
    /// Since when the group has been held up. A poll leaves that to its owner, since the group serves.
    pub held_up_since: Time,
    standbys_asked: Option<Time>,
    ask_at: Time,
    answers: Vec<Answer>,
    unavailable: Vec<DriveId>,
    /// The copies that have been asked a second time, and have yet to answer again.
    unconfirmed: Option<Vec<DriveId>>,
}

pub struct Answer {
    pub drive: DriveId,
    pub incarnation: Option<u64>,
    pub info: ReplicaInfo,
}

impl PrepareRound {
    pub fn start(cx: &mut Context, question: Question) -> Self {
        let (nonce, now) = (cx.shared.nonce(), cx.now());
        let (answers, unavailable, standbys_asked) = Default::default();
        let mut prepare_round = Self {
            question,
            nonce,
            started: now,
            held_up_since: now,
            standbys_asked,
            ask_at: now,
            answers,
            unavailable,
            unconfirmed: None,
        };
        prepare_round.tick(cx);
        prepare_round
    }

    pub fn asked(&self, nonce: u64) -> bool {
        nonce == self.nonce
    }

    /// Answers go stale, so a poll that leads nowhere is started afresh.
    pub fn is_stale(&self, cx: &Context) -> bool {
        cx.now() - self.started > cx.shared.links.long_silence(cx.timing()) * 2
    }

    pub fn record(&mut self, answer: Answer) {
        self.forget(answer.drive);
        self.unavailable.retain(|&drive| drive != answer.drive);
        self.unconfirmed.iter_mut().for_each(|it| it.retain(|&drive| drive != answer.drive));
        self.answers.push(answer);
    }

    pub fn record_unavailable(&mut self, drive: DriveId) {
        self.forget(drive);
        if !self.unavailable.contains(&drive) {
            self.unavailable.push(drive);
        }
    }

    /// The copy may have restarted, so it is asked again.
    pub fn forget(&mut self, drive: DriveId) {
        self.answers.retain(|answer| answer.drive != drive);
    }

    pub fn answer(&self, drive: DriveId) -> Option<&Answer> {
        self.answers.iter().find(|answer| answer.drive == drive)
    }

    pub fn replica_infos_mut(&mut self) -> impl Iterator<Item = &mut ReplicaInfo> {
        self.answers.iter_mut().map(|it| &mut it.info)
    }

    pub fn replica_infos(&self) -> Vec<(DriveId, &ReplicaInfo)> {
        self.answers.iter().map(|it| (it.drive, &it.info)).collect()
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.answers.retain(|answer| !cx.suspects(answer.drive));
        let record = &cx.route.record;
        // So that their answers are in by the time that the drive is given up.
        let is_in_doubt = |drive| self.answer(drive).is_none() && cx.doubts(drive);
        if !cx.local.patience.lasts(cx.now()) && record.awaited().any(is_in_doubt) {
            self.ask_standbys(cx);
        }
        if cx.now() >= self.ask_at {
            self.ask_at = cx.now() + cx.repeat_after(cx.timing().retry(), cx.now() - self.started);
            let is_asked = |&drive: &DriveId| self.asked_since(cx, drive).is_some();
            let drives: Vec<_> = record.drives().filter(is_asked).collect();
            self.ask_each(cx, drives);
            self.ask_unconfirmed(cx);
        }
    }

    fn ask_standbys(&mut self, cx: &mut Context) {
        if self.standbys_asked.is_none() {
            self.standbys_asked = Some(cx.now());
            let record = &cx.route.record;
            self.ask_each(cx, record.pure_standbys().filter(|&it| !record.is_witness(it)));
        }
    }

    fn ask_each(&self, cx: &mut Context, drives: impl IntoIterator<Item = DriveId>) {
        // Whoever still heard the primary may have given it up since, as we have.
        let may_change = |it: &Answer| it.info.hears_primary;
        let is_vacant = cx.suspects(cx.route.record.primary);
        for drive in drives {
            if self.answer(drive).is_none_or(|it| is_vacant && may_change(it))
                && !cx.suspects(drive)
            {
                ask(cx, drive, self.question, self.nonce);
            }
        }
    }

    fn asked_since(&self, cx: &Context, drive: DriveId) -> Option<Time> {
        let record = &cx.route.record;
        let is_always_asked = record.member(drive).is_some() || record.is_witness(drive);
        if is_always_asked { Some(self.started) } else { self.standbys_asked }
    }

    pub fn verdict(&mut self, cx: &mut Context) -> Option<Verdict> {
        let record = &cx.route.record;
        if !record.awaited().all(|drive| self.is_decided(cx, drive)) {
            return None;
        }
        let answers = self.replica_infos();
        let verdict = match votes::judge(record, &answers) {
            Verdict::Stalled(it) => Verdict::Stalled(first_await_the_missing(record, &answers, it)),
            verdict => verdict,
        };
        // Other drives' answers matter only when these are not enough.
        if let Verdict::Recruit { .. } | Verdict::Succeed(_) | Verdict::Stalled(_) = verdict {
            return self.has_tried_every_drive(cx).then_some(verdict);
        }
        Some(verdict)
    }

    pub fn has_tried_every_drive(&mut self, cx: &mut Context) -> bool {
        self.ask_standbys(cx);
        cx.route.record.drives().all(|drive| self.is_decided(cx, drive))
    }

    /// The copies to count and the witnesses to name, so as to go on from `counted`. If no witness can be
    /// had, the copy on probation is called back, provided that it has caught up. `None` means to wait.
    pub fn crew_for(
        &mut self,
        cx: &mut Context,
        mut counted: Vec<DriveId>,
        too_slow: &[DriveId],
    ) -> Option<(Vec<DriveId>, Vec<DriveId>)> {
        let witnesses = self.witnesses_for(cx, &counted, None, too_slow)?;
        if let Some(limper) = limper_to_call_back(&cx.route.record, &counted, &witnesses) {
            if !self.is_decided(cx, limper) {
                return None;
            }
            let heads = counted.iter().filter_map(|&it| Some(self.answer(it)?.info.head.epoch));
            let last_written = heads.max().unwrap_or_default();
            let is_fit = |it: &Answer| !it.info.resting && it.info.caught_up_in >= last_written;
            counted.extend(self.answer(limper).is_some_and(is_fit).then_some(limper));
        }
        Some((counted, witnesses))
    }

    /// The witnesses that make `counted` up to three drives, as far as there are any: `recruit`
    /// first, then the present ones, then a standby, but any on a copy's server last. A present one that is excused stays until another
    /// can take its place, and an excused standby is the last resort. `None` while an answer is worth waiting for, or a slow drive is.
    pub fn witnesses_for(
        &mut self,
        cx: &mut Context,
        counted: &[DriveId],
        recruit: Option<DriveId>,
        too_slow: &[DriveId],
    ) -> Option<Vec<DriveId>> {
        let (record, wanted) =
            (&cx.route.record, cx.route.record.witnesses_wanted(counted.iter().copied()));
        if wanted == 0 {
            return Some(recruit.into_iter().collect());
        }
        if !record.witnesses().all(|drive| self.is_decided(cx, drive)) {
            return None;
        }
        let can_serve = |drive| {
            self.answer(drive).is_some_and(|it| !too_slow.contains(&drive) && !it.info.resting)
        };
        let is_fit = |drive| {
            let is_needed = record.member(drive).is_some() && !record.suffices(counted);
            (is_needed && self.answer(drive).is_some())
                || (can_serve(drive) && !record.excused.contains(&drive))
        };
        let route = cx.route;
        let is_beside =
            |drive| is_beside_a_copy(route, counted.iter().copied().chain(recruit), drive);
        let candidates =
            recruit.into_iter().chain(record.witnesses()).chain(record.pure_standbys());
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|&drive| is_beside(drive));
        let mut chosen = Vec::new();
        for drive in candidates {
            if chosen.len() < wanted && !chosen.contains(&drive) && !counted.contains(&drive) {
                chosen.extend(is_fit(drive).then_some(drive));
            }
        }
        if chosen.iter().copied().any(is_beside)
            && record.pure_standbys().any(|it| !is_beside(it) && !self.is_decided(cx, it))
        {
            self.ask_standbys(cx);
            return None;
        }
        if chosen.len() == wanted {
            return Some(chosen);
        }
        let is_left_over = |drive: &DriveId| !chosen.contains(drive) && !counted.contains(drive);
        let excused = record.witnesses().filter(|drive| can_serve(*drive) && is_left_over(drive));
        let staying: Vec<_> = excused.take(wanted - chosen.len()).collect();
        chosen.extend(staying);
        self.ask_standbys(cx);
        let is_decided = record.pure_standbys().all(|drive| self.is_decided(cx, drive));
        if is_decided && record.awaited().any(|it| cx.suspects(it) && !counted.contains(&it)) {
            // A rest only spares guests some stalls. It holds while the group serves, so that a standby
            // which gets stuck is not named again and again.
            let is_able = |drive: &DriveId| {
                self.answer(*drive).is_some_and(|it| !it.info.declines)
                    && ![&chosen, too_slow, &record.excused].iter().any(|it| it.contains(drive))
            };
            let resting = record.pure_standbys().filter(is_able).take(wanted - chosen.len());
            chosen.extend(resting.collect::<Vec<_>>());
        }
        let is_kept = |drive| counted.contains(&drive) || chosen.contains(&drive);
        let is_missed = |drive| !is_kept(drive) && self.is_merely_slow(cx, drive, too_slow);
        let has_standby = record.pure_standbys().next().is_some();
        if chosen.len() < wanted && has_standby && record.awaited().any(is_missed) {
            return None;
        }
        // A third drive comes before speed, and before maintenance. But one excused drive never takes
        // another's place, or a rack that has both could not be stopped.
        let has_failed = |drive: DriveId| {
            ![counted, &chosen, &record.excused].iter().any(|it| it.contains(&drive))
        };
        if record.members.iter().map(|it| it.drive).chain(record.witnesses()).any(has_failed) {
            let excused = record.pure_standbys().filter(|it| !chosen.contains(it));
            let answers = |&drive: &DriveId| {
                self.answer(drive).is_some_and(|it| !too_slow.contains(&drive) && !it.info.resting)
            };
            let last_resort = Vec::from_iter(excused.filter(answers).take(wanted - chosen.len()));
            chosen.extend(last_resort);
        }
        (is_decided && self.are_still_there(cx, counted)).then_some(chosen)
    }

    /// Without such a drive, writes would reach only two, and a power cut from which one did not return
    /// would need an operator. One that has hung is withdrawn by its own server, within a second.
    fn is_merely_slow(&self, cx: &Context, drive: DriveId, too_slow: &[DriveId]) -> bool {
        (too_slow.contains(&drive) || self.answer(drive).is_none())
            && !self.unavailable.contains(&drive)
            && !cx.suspects(drive)
            && cx.now() - self.held_up_since <= cx.timing().patience()
    }

    /// A standby that is silent may have lost power together with a copy that had already answered.
    /// Counting on that copy with no witness would leave nobody to second the other. But two copies in
    /// different racks are enough: a third that stays counted while a recruit is added may be dead.
    fn are_still_there(&mut self, cx: &mut Context, counted: &[DriveId]) -> bool {
        if cx.route.record.pure_standbys().all(|drive| self.answer(drive).is_some()) {
            return true;
        }
        if self.unconfirmed.is_none() {
            self.unconfirmed = Some(counted.to_vec());
            self.ask_unconfirmed(cx);
        }
        let is_confirmed =
            |drive: &DriveId| self.unconfirmed.iter().flatten().all(|it| it != drive);
        let heard = counted.iter().copied().filter(|&it| self.answer(it).is_some());
        counted.iter().all(is_confirmed)
            || cx.route.record.suffices(&Vec::from_iter(heard.filter(is_confirmed)))
    }

    fn ask_unconfirmed(&self, cx: &mut Context) {
        for &drive in self.unconfirmed.iter().flatten() {
            if !cx.suspects(drive) {
                ask(cx, drive, self.question, self.nonce);
            }
        }
    }

    fn is_decided(&self, cx: &Context, drive: DriveId) -> bool {
        self.answer(drive).is_some() || self.gives_up_on(cx, drive)
    }

    fn gives_up_on(&self, cx: &Context, drive: DriveId) -> bool {
        let patience = cx.patience_with(&[drive], cx.shared.links.long_silence(cx.timing()));
        let is_overdue = |since| cx.now() - since > patience;
        let gone = self.unavailable.contains(&drive)
            || cx.suspects(drive)
            || self.asked_since(cx, drive).is_some_and(is_overdue);
        gone && !cx.local.patience.lasts(cx.now())
    }
}

/// Whether it is a standby that would be lost together with one of `counted`, or with a member that is a witness.
pub fn is_beside_a_copy(
    route: &Route,
    counted: impl Iterator<Item = DriveId>,
    drive: DriveId,
) -> bool {
    let is_member = |it: &DriveId| route.record.member(*it).is_some();
    !is_member(&drive)
        && route.shares_a_server(drive, counted.chain(route.record.witnesses().filter(is_member)))
}

/// The copy that is left out for limping, if writes would reach only two racks without it. A group that
/// has no standby at all leaves it out on purpose.
pub fn limper_to_call_back(
    record: &GroupRecord,
    counted: &[DriveId],
    witnesses: &[DriveId],
) -> Option<DriveId> {
    let limper = record.on_probation.filter(|&it| !record.awaits(it))?;
    let wanted = |more: Option<_>| record.witnesses_wanted(counted.iter().copied().chain(more));
    let has_standby = !record.standbys.is_empty();
    let is_short = witnesses.is_empty() && wanted(None) > 0;
    (has_standby && is_short && wanted(Some(limper)) == 0).then_some(limper)
}

pub fn ask(cx: &mut Context, drive: DriveId, question: Question, nonce: u64) {
    let route = Box::new(cx.route.clone());
    match question {
        Question::Prepare(epoch) => cx.send(drive, epoch, Body::Prepare { route, nonce }),
        Question::Poll { adrift } => {
            cx.send(drive, Epoch::ZERO, Body::Poll { route, nonce, adrift })
        }
    }
}

#[cfg(test)]
mod tests;
