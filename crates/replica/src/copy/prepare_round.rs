//! Asking every member for its `ReplicaInfo`, and knowing when to stop waiting.
//!
//! Invariant: a verdict is given only when each counted copy has answered or been given up, and
//! only on answers to this prepare round from copies that still seem to be running.

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_wire::peer::{Body, ReplicaInfo};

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
    ask_at: Time,
    answers: Vec<Answer>,
    unavailable: Vec<DriveId>,
}

pub struct Answer {
    pub drive: DriveId,
    pub incarnation: Option<u64>,
    pub info: ReplicaInfo,
}

impl PrepareRound {
    pub fn start(cx: &mut Context, question: Question) -> Self {
        let (nonce, now) = (cx.shared.nonce(), cx.now());
        let (answers, unavailable) = Default::default();
        let mut prepare_round =
            Self { question, nonce, started: now, ask_at: now, answers, unavailable };
        prepare_round.tick(cx);
        prepare_round
    }

    pub fn asked(&self, nonce: u64) -> bool {
        nonce == self.nonce
    }

    pub fn record(&mut self, answer: Answer) {
        self.forget(answer.drive);
        self.unavailable.retain(|&drive| drive != answer.drive);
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

    pub fn standings(&self) -> Vec<(DriveId, &ReplicaInfo)> {
        self.answers.iter().map(|it| (it.drive, &it.info)).collect()
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.answers.retain(|answer| !cx.suspects(answer.drive));
        if cx.now() < self.ask_at {
            return;
        }
        self.ask_at = cx.now() + cx.timing().retry();
        for member in &cx.route.record.members {
            if self.answer(member.drive).is_none() && !cx.suspects(member.drive) {
                ask(cx, member.drive, self.question, self.nonce);
            }
        }
    }

    pub fn verdict(&self, cx: &Context) -> Option<Verdict> {
        let record = &cx.route.record;
        let is_decided = |drive| self.answer(drive).is_some() || self.gives_up_on(cx, drive);
        if !record.counted().all(is_decided) {
            return None;
        }
        let verdict = votes::judge(record, &self.standings());
        // An uncounted member's answer matters only when the counted ones are not enough.
        let settled = matches!(verdict, Verdict::Proceed { .. } | Verdict::Recount { .. });
        (settled || record.members.iter().all(|member| is_decided(member.drive))).then_some(verdict)
    }

    fn gives_up_on(&self, cx: &Context, drive: DriveId) -> bool {
        let gone = self.unavailable.contains(&drive)
            || cx.suspects(drive)
            || cx.now() - self.started > cx.timing().silence;
        gone && cx.now() >= cx.local.patient_until
    }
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
