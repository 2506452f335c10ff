//! Calls to the managers that the story does not wait for, so that they race its own and each other.
//!
//! Invariant: an errand is given to one manager at a time, and again to another until it has a final
//! answer, as the commands do it.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_manager::api::{CallId, Error, ErrorKind, Request, Response};
use holdfast_manager::etcd::Revision;

use crate::dice::millis;
use crate::trace::trace;
use crate::world::{Event, Input, Pid, Role, World};

pub type Answer = Result<Response, Error>;
pub type ErrandId = u64;

/// A try that got no final answer is repeated after this long.
const RETRY_AFTER: Duration = millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The story collects its answer.
    Race,
    /// The [eager operator](crate::eager) acts on it.
    Advice,
    /// It is tried once, and nobody listens.
    Stray,
}

struct Errand {
    request: Request,
    seen: Option<Revision>,
    purpose: Purpose,
    /// The call that is under way, and the life of the manager that has it.
    call: Option<(CallId, Pid, u32)>,
}

#[derive(Default)]
pub struct Errands {
    open: BTreeMap<ErrandId, Errand>,
    /// To those of a race.
    pub answers: BTreeMap<ErrandId, Answer>,
}

impl World<'_> {
    pub fn send_errand(
        &mut self,
        delay: Duration,
        request: Request,
        seen: Option<Revision>,
        purpose: Purpose,
    ) -> ErrandId {
        let id = self.fresh_number();
        self.errands.open.insert(id, Errand { request, seen, purpose, call: None });
        self.after(delay, Event::Errand(id));
        id
    }

    pub(crate) fn run_errand(&mut self, id: ErrandId) {
        let Some(mut errand) = self.errands.open.remove(&id) else { return };
        if errand.call.is_none_or(|(_, pid, life)| self.processes[pid].life != life) {
            let manager = self.dice.pick(&self.machines_of(Role::Manager));
            let (pid, call) = (self.machines[manager].pids.start, self.fresh_number());
            let manager = &self.processes[pid];
            errand.call = manager.core.as_ref().map(|_| (call, pid, manager.life));
            trace!(self, "colleague", "asks {}: {:?}", manager.name, errand.request);
            self.give(pid, Input::Errand(call, errand.request.clone(), errand.seen));
        }
        if errand.purpose != Purpose::Stray {
            self.errands.open.insert(id, errand);
            self.after(RETRY_AFTER, Event::Errand(id));
        }
    }

    pub(crate) fn answer_errand(&mut self, call: CallId, answer: Answer) {
        trace!(self, "colleague", "is told {answer:?}");
        let mut open = self.errands.open.iter_mut();
        let Some((&id, errand)) = open.find(|(_, it)| it.call.is_some_and(|it| it.0 == call))
        else {
            return;
        };
        errand.call = None;
        if answer.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable) {
            return;
        }
        match self.errands.open.remove(&id).map(|errand| errand.purpose) {
            Some(Purpose::Advice) => self.follow_advice(answer),
            _ => drop(self.errands.answers.insert(id, answer)),
        }
    }
}
