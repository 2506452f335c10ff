//! Creating volumes, many in one swap.
//!
//! Invariant: one batch is under way at a time, because each swaps the counter of ids. It may be
//! planned from an old mirror, which that swap then exposes, but is answered only from a current one.

use holdfast_block::Time;

use super::tasks::TASK_LIFE;
use super::{Call, Job, Manager, Task};
use crate::api::{Request, Response};
use crate::decide::confinement;
use crate::decide::volumes::{self, Creation};
use crate::mirror::Edit;

/// etcd limits the operations of a swap.
const BATCH: usize = 100;
const MOST_WAITING: usize = 4096;

#[derive(Default)]
pub struct Creations {
    waiting: Vec<Call>,
    under_way: bool,
}

impl Manager {
    pub(super) fn queue_creation(&mut self, now: Time, call: Call) {
        if self.creations.waiting.len() < MOST_WAITING {
            self.creations.waiting.push(call);
        } else {
            self.give_up(now, &call);
        }
    }

    pub(super) fn begin_creations(&mut self, now: Time) {
        while !self.creations.under_way && !self.creations.waiting.is_empty() {
            let count = self.creations.waiting.len().min(BATCH);
            let batch = self.creations.waiting.drain(..count).collect();
            self.creations.under_way = true;
            self.begin(now, Job::Create(batch));
        }
    }

    /// Those that wait behind it would fare no better.
    pub(super) fn abandon_creations(&mut self, now: Time, batch: Vec<Call>) {
        for call in batch.into_iter().chain(std::mem::take(&mut self.creations).waiting) {
            self.give_up(now, &call);
        }
    }

    pub(super) fn plan_creations(
        &mut self,
        now: Time,
        batch: &mut Vec<Call>,
        current: bool,
    ) -> Option<Edit> {
        // These wait for their own groups by themselves, and hold up nobody.
        let ordered: Vec<_> =
            batch.extract_if(.., |it| it.lock_awaited(&self.map).is_some()).collect();
        for call in ordered {
            let job = Job::Call(Box::new(call));
            self.step(now, Task { job, deadline: now + TASK_LIFE, current, place: None });
        }
        let entropy = batch.first().map_or(self.entropy, |call| self.token_for(call));
        let mut creation = Creation::new(self.view(now), batch.len(), &self.config, entropy);
        let mut answers = Vec::new();
        for mut call in std::mem::take(batch) {
            // The swap would not expose a revocation that the mirror lacks.
            if !current && call.unchecked_serials.is_some() {
                batch.push(call);
                continue;
            }
            let own = match call.check_credential(&self.map).and_then(|()| call.confine(&self.map))
            {
                Ok(own) => own,
                Err(error) => {
                    answers.push((call, Err(error)));
                    continue;
                }
            };
            let Request::Create(new) = &call.request else { unreachable!("only these are queued") };
            let in_time = match self.map.volume_named(&new.name) {
                Some(_) => Ok(()),
                None => call.check_in_time(self.view(now), &Edit::default()),
            };
            let token = new.token.unwrap_or(self.token_for(&call));
            let outcome = in_time.and_then(|()| creation.add(new, token, call.seen)).transpose();
            let Some(outcome) = outcome.filter(|_| current) else {
                batch.push(call);
                continue;
            };
            let shown = outcome.map(|volume| volumes::describe(self.view(now), volume));
            let redact = |response| match &own {
                Some(own) => confinement::redact(&self.map, own, response),
                None => response,
            };
            answers.push((call, shown.map(Response::Volume).map(redact)));
        }
        let edit = creation.into_edit();
        for (call, response) in answers {
            self.answer_once_noted(now, &call, response);
        }
        self.creations.under_way = !batch.is_empty();
        self.creations.under_way.then_some(edit)
    }
}
