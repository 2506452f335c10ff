//! What comes before a drive's recovery: is it this server's, and is nobody else using it?
//!
//! Invariant: nothing is written to a drive that belongs to another server or host, or whose identity is in
//! use elsewhere. A server formats nothing, and takes no drive but one that release 1 left without an owner.

use holdfast_block::{ChecksumKey, DriveId, Time};
use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Operation, Request};
use holdfast_map::ManagerId;
use holdfast_store::{Failure, Identify, Label, Mark, OpenError, Owner};
use holdfast_wire::control::{self, Holder};

use super::alarm::{Alarm, MARK_TAG, mark_in};
use super::contest::{Contest, Verdict};
use crate::config::Config;
use crate::context::Shared;

pub struct Arrival {
    own: Mark,
    /// Known from `ReadingMark` on.
    label: Option<Label>,
    found: Option<Mark>,
    step: Step,
    /// The next request for the mark, and when it is due.
    due: Option<(Operation, Time)>,
}

/// In their order.
enum Step {
    Identifying(Box<Identify>),
    ReadingMark,
    Asking(Contest),
    Answered(Verdict),
    /// Only a drive without an owner takes these two. A server of release 1 may be using it.
    Claiming,
    CheckingClaim,
    Marking,
    Ended(Outcome),
}

pub enum Outcome {
    /// It may be recovered.
    Admitted(Alarm),
    /// It is not for this server, until an operator formats or adopts it.
    Declined(String),
    Failed(String),
    /// Its reads fail for the moment, and nothing is in flight.
    Erratic,
    /// The drive is in use on another machine that has this server's name.
    NameTaken(String),
}

impl Arrival {
    pub fn new(config: &Config, blocks: u64) -> Self {
        let address =
            ChecksumKey::new([0; 32]).of_bytes(config.address.ip().to_string().as_bytes());
        Self {
            own: Mark { is_claim: false, place: config.own_place(), address: address.0 },
            label: None,
            found: None,
            step: Step::Identifying(Box::new(Identify::new(blocks, Some(config.cluster)))),
            due: None,
        }
    }

    pub fn report(&self) -> Option<control::Arrival> {
        let is_admitted = matches!(self.step, Step::Claiming | Step::CheckingClaim | Step::Marking);
        self.label.as_ref().map(|label| control::Arrival { drive: label.drive, is_admitted })
    }

    pub fn wake_at(&self) -> Option<Time> {
        match &self.step {
            Step::Asking(contest) => Some(contest.wake_at()),
            _ => self.due.as_ref().map(|(_, at)| *at),
        }
    }

    pub fn poll_io(&mut self, now: Time) -> Option<Request> {
        if let Step::Identifying(identify) = &mut self.step {
            return identify.poll_io();
        }
        let (operation, _) = self.due.take_if(|(_, at)| *at <= now)?;
        Some(Request { tag: MARK_TAG, operation })
    }

    pub fn handle_completion(&mut self, now: Time, completion: Completion) {
        self.step = match self.step {
            Step::Identifying(ref mut identify) => return identify.handle_completion(completion),
            Step::ReadingMark => {
                self.found = mark_in(&completion);
                let is_elsewhere = |it: Mark| ![0, self.own.address].contains(&it.address);
                let is_new = self.label.as_ref().is_some_and(|label| label.is_new);
                Step::Asking(Contest::new(now, !is_new && self.found.is_some_and(is_elsewhere)))
            }
            Step::Claiming => {
                self.due = Some((Mark::read(), now + Mark::RELEASE_1_LETS_GO));
                Step::CheckingClaim
            }
            Step::CheckingClaim if mark_in(&completion) == Some(self.claim()) => self.mark(now),
            Step::CheckingClaim => Step::Ended(Outcome::Failed(
                "release 1 left it without an owner, and it has not kept this server's claim. If \
                 another server lists the same device, list it on one only. Otherwise check the \
                 kernel log. Then restart this server"
                    .into(),
            )),
            // If the write has failed, the recovery will show whether the drive has.
            Step::Marking => Step::Ended(Outcome::Admitted(Alarm::new(now, self.own, self.found))),
            Step::Asking(_) | Step::Answered(_) | Step::Ended(_) => {
                unreachable!("these steps have nothing in flight")
            }
        };
    }

    pub fn handle_holder(&mut self, now: Time, from: ManagerId, holder: Option<&Holder>) {
        if let Step::Asking(contest) = &mut self.step
            && let Some(verdict) = contest.hear(now, from, holder)
        {
            self.step = Step::Answered(verdict);
        }
    }

    /// `may_write` is asked when the drive is known to be this server's.
    pub fn advance(
        &mut self,
        shared: &mut Shared,
        config: &Config,
        slot: &str,
        may_write: impl FnOnce(DriveId) -> bool,
    ) -> Option<Outcome> {
        match (std::mem::replace(&mut self.step, Step::ReadingMark), &self.label) {
            (Step::Identifying(mut identify), _) => match identify.poll_done() {
                None => self.step = Step::Identifying(identify),
                Some(Ok(label)) => {
                    (self.label, self.due) = (Some(label), Some((Mark::read(), shared.now)));
                }
                Some(Err(error)) => return Some(unidentified(&error, config, slot)),
            },
            (Step::Asking(mut contest), Some(label)) => {
                contest.ask_if_due(shared, config, slot, label.drive);
                self.step = Step::Asking(contest);
            }
            (Step::Answered(Verdict::InUse(holder)), Some(label)) => {
                return Some(in_use(label, &holder, config));
            }
            (Step::Answered(Verdict::Free), Some(label)) => {
                if let Some(owner) = label.other_owner(&config.owner()) {
                    return Some(Outcome::Declined(belongs_to(owner, config, slot)));
                }
                shared.post.has_news = true;
                self.step = match (may_write(label.drive), &label.owner) {
                    (false, _) => Step::Answered(Verdict::Free),
                    (true, Some(_)) => self.mark(shared.now),
                    (true, None) => {
                        tracing::info!(
                            slot,
                            "release 1 recorded no owner; waiting 10 s, this once"
                        );
                        self.due = Some((self.claim().write(), shared.now));
                        Step::Claiming
                    }
                };
            }
            (Step::Ended(outcome), _) => return Some(outcome),
            (step, _) => self.step = step,
        }
        None
    }

    fn claim(&self) -> Mark {
        Mark { is_claim: true, ..self.own }
    }

    fn mark(&mut self, now: Time) -> Step {
        self.due = Some((self.own.write(), now));
        Step::Marking
    }
}

fn unidentified(error: &OpenError, config: &Config, slot: &str) -> Outcome {
    let what = match error {
        OpenError::Blank => "it is blank",
        OpenError::HalfFormatted => "its format was cut short",
        OpenError::Failed(Failure::ErraticReads) => return Outcome::Erratic,
        _ => return Outcome::Failed(error.to_string()),
    };
    Outcome::Declined(format!("{what}. To use it, {}", command("format", config, slot)))
}

fn belongs_to(owner: &Owner, config: &Config, slot: &str) -> String {
    format!(
        "it belongs to {owner}, and nothing has been written to it. If it is a copy of a drive that \
         is still there, take it out. If it has been moved here, or this server has been renamed or \
         reinstalled, {}",
        command("adopt", config, slot)
    )
}

pub fn advice_on_duplicate(config: &Config, slot: &str) -> String {
    format!(
        "it was copied from another device or file, which may have later writes. Start the server \
         that has the original, and nothing is lost. If the original has not run since it was copied, \
         or is gone for good, stop this server and {}. Any later writes are then lost",
        command("adopt --newest", config, slot)
    )
}

pub fn advice_on_displaced(config: &Config, slot: &str) -> String {
    format!(
        "a copy of it has run in its place, and may have later writes. Start the server that has the \
         copy, and nothing is lost. To go back to this one, stop this server and all that have such \
         copies, {}, and accept the loss. Every write that was saved on the copy is then lost",
        command("adopt --newest", config, slot)
    )
}

fn command(verb: &str, config: &Config, slot: &str) -> String {
    let Config { server, host, .. } = config;
    let path = shlex::try_quote(slot).unwrap_or_default();
    format!("run `holdfast drive {verb} {path} --name {server} --host-id {host}` on its machine")
}

/// Nothing here shows which of two copies is the newer, so the advice erases neither.
fn in_use(label: &Label, holder: &Holder, config: &Config) -> Outcome {
    let Holder { server, slot, address, .. } = holder;
    let at = address.map(|address| format!(" at {address}")).unwrap_or_default();
    let why = format!(
        "drive {} is in use as {server}:{slot}{at}. These are two copies of it, or two paths to it, \
         and nothing has been written here. Take this one out of this server, but keep it if it is \
         the original: it may have newer data",
        label.drive
    );
    match label.other_owner(&config.owner()) {
        _ if *server == config.server => Outcome::NameTaken(why),
        Some(_) => Outcome::Declined(why),
        // It must not step in when the other is restarted.
        None => Outcome::Failed(why),
    }
}
