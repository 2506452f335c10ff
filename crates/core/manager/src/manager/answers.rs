//! Holding a call until most managers have vouched for the map, before it is decided and after.
//!
//! Beyond a split in the network, a manager's own etcd may be a fork that looks current. But any two
//! majorities of the managers share one, and that one knows. testing/model/src/answers.rs checks this.
//!
//! Invariant: a call is decided only once most managers, asked after it arrived, have acted on nothing that
//! the map lacks. It succeeds only once the drives have noted its change, and most managers, asked after
//! that, follow the map that the answer came from.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;

use super::tasks::TASK_LIFE;
use super::{Call, Manager};
use crate::api::{CallId, Error, ErrorKind, Request, Response};
use crate::decide::quorum::Quorum;
use crate::decide::volumes;
use crate::etcd::Revision;
use crate::mirror::Mirror;

/// Managers that run have testified long before this, and the caller then tries another.
const LONGEST_UNDECIDED: Duration = Duration::from_secs(1);
const MOST_UNDECIDED: usize = 1 << 16;

#[derive(Default)]
pub struct Answers {
    /// In order of arrival, each with the time of the first question that counts for it.
    undecided: VecDeque<(Time, Call)>,
    decided: VecDeque<Decided>,
}

struct Decided {
    id: CallId,
    response: Box<Response>,
    /// Of the map that it came from.
    revision: Revision,
    awaits: Awaited,
    deadline: Time,
}

#[derive(Clone, Copy)]
enum Awaited {
    /// To note this revision.
    Drives(Revision),
    /// To answer a question from this time on.
    Managers(Time),
}

impl Answers {
    pub fn are_held(&self) -> bool {
        !self.undecided.is_empty() || !self.decided.is_empty()
    }

    pub fn wake_at(&self) -> Option<Time> {
        let undecided = self.undecided.front().map(|&(since, _)| since + LONGEST_UNDECIDED);
        undecided.into_iter().chain(self.decided.front().map(|it| it.deadline)).min()
    }
}

/// These say nothing about any volume, and an operator needs them most when managers are missing.
/// And nobody can testify to a map without groups.
fn needs_no_majority(map: &Mirror, request: &Request) -> bool {
    (map.groups.is_empty() && request.founds_a_pool())
        || matches!(
            request,
            Request::Status { .. }
                | Request::ShowRevision
                | Request::ConfirmMap
                | Request::GiveUpManagers
        )
}

fn no_majority(consequence: &str) -> Error {
    ErrorKind::Unavailable.because(format!(
        "too few of the other managers vouch for this one's map, so {consequence}. More than half \
         of the managers must run, and reach etcd and each other; see `holdfast status`"
    ))
}

impl Manager {
    pub(super) fn decide_once_vouched_for(&mut self, now: Time, call: Call) {
        // An intruder must be shut out now, and no map makes that wrong.
        let is_urgent = matches!(call.request, Request::Revoke { .. });
        if is_urgent || needs_no_majority(&self.map, &call.request) || self.is_most_by_itself() {
            self.take_up(now, call);
        } else if self.answers.undecided.len() < MOST_UNDECIDED {
            self.answers.undecided.push_back((self.testimonies.call_for(now), call));
        } else {
            let busy = ErrorKind::Unavailable.because("too many calls are waiting; try again");
            self.responses.push_back((call.id, Err(busy)));
        }
    }

    pub(super) fn release_calls(&mut self, now: Time) {
        while let Some((since, call)) = self.answers.undecided.pop_front() {
            let error = if !self.session.has_map() {
                self.unavailable(now)
            } else if self.do_most_managers_follow(0, since) {
                self.take_up(now, call);
                continue;
            } else if now < since + LONGEST_UNDECIDED {
                return self.answers.undecided.push_front((since, call));
            } else if !self.session.is_usable(now) {
                self.unavailable(now)
            } else if self.map.groups.is_empty() {
                volumes::no_groups()
            } else {
                no_majority("it has not acted on the request")
            };
            self.responses.push_back((call.id, Err(error)));
        }
    }

    pub(super) fn answer_once_noted(
        &mut self,
        now: Time,
        call: &Call,
        response: Result<Response, Error>,
    ) {
        match response {
            Ok(response) if !needs_no_majority(&self.map, &call.request) => {
                let to_note = call.revision_to_note(&self.map).unwrap_or(0);
                self.seek_note_of(to_note, Quorum::Write);
                self.answers.decided.push_back(Decided {
                    id: call.id,
                    response: Box::new(response),
                    revision: self.map.version().map_or(0, |it| it.revision),
                    awaits: Awaited::Drives(to_note),
                    deadline: now + TASK_LIFE,
                });
            }
            response => self.responses.push_back((call.id, response)),
        }
    }

    /// Those that are overdue fail. So do all if the map is in doubt, since it may be another by now.
    pub(super) fn release_answers(&mut self, now: Time) {
        let has_map = self.session.has_map();
        let waits_on = |it: &Decided| {
            now < it.deadline
                && matches!(it.awaits, Awaited::Drives(it) if !self.noting.has(it, Quorum::Write))
        };
        // Most turns bring nothing for hundreds that wait for the same round of noting.
        if has_map && self.answers.decided.iter().all(waits_on) {
            return;
        }
        for mut it in std::mem::take(&mut self.answers.decided) {
            if matches!(it.awaits, Awaited::Drives(it) if self.noting.has(it, Quorum::Write)) {
                it.awaits = Awaited::Managers(self.testimonies.call_for(now));
            }
            let response = match it.awaits {
                Awaited::Managers(since) if has_map && self.do_most_managers_follow(it.revision, since) => {
                    Ok(*it.response)
                }
                _ if has_map && now < it.deadline => {
                    self.answers.decided.push_back(it);
                    continue;
                }
                Awaited::Managers(_) if !has_map => Err(self.unavailable(now)),
                Awaited::Managers(_) => {
                    Err(no_majority("any change that the command has made may not last"))
                }
                Awaited::Drives(_) => Err(ErrorKind::Unavailable.because(
                    "the change has been made, but too few drives have noted it for it to outlast a \
                     loss of etcd. Repeat the command when more are running; see `holdfast status`",
                )),
            };
            self.responses.push_back((it.id, response));
        }
    }
}
