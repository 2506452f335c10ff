//! Repeating a request until a manager answers it.
//!
//! Invariant: every try of a change names the revision from before its command's first look, or first try.
//! That is never renewed once a try may have taken effect, and any error from then on says that one may have.

use std::thread;
use std::time::Instant;

use holdfast_manager::api::{Error, ErrorKind, MapRevision};
use serde::de::DeserializeOwned;
use ureq::http::Method;

use super::{CALL_TIMEOUT, Call, Client, PATIENCE, RETRY_AFTER};

/// What is known of the tries of a request that has failed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Effect {
    None,
    Unknown,
}

impl Client {
    /// For a command that looks before it changes anything. Its change names what it has looked at.
    pub fn as_of_now(&self) -> Result<Self, Error> {
        Ok(Self { seen: Some(self.revision()?), ..self.clone() })
    }

    /// Likewise, unless its caller has begun to look already.
    pub(super) fn looking(&self) -> Result<Self, Error> {
        self.seen.map_or_else(|| self.as_of_now(), |_| Ok(self.clone()))
    }

    pub(super) fn revision(&self) -> Result<u64, Error> {
        self.call(&Call::get("revision")).map(|MapRevision { revision }| revision)
    }

    /// For a question, or for a change that is never too late.
    pub(super) fn call<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        self.repeat(call).map_err(with_its_effect)
    }

    /// Fails if what the call depends on changes before it has taken effect.
    pub(super) fn change<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        self.try_change(call)?.map_err(with_its_effect)
    }

    /// For a change that takes nothing from anyone. If it is known to have been overtaken, it is asked for anew.
    pub(super) fn add<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        let give_up_at = Instant::now() + PATIENCE;
        loop {
            match self.try_change(call)? {
                Err((Error { kind: ErrorKind::Outdated, .. }, Effect::None))
                    if self.seen.is_none() && Instant::now() < give_up_at => {}
                outcome => return outcome.map_err(with_its_effect),
            }
        }
    }

    /// For a change that its caller can go without, and so does not wait for.
    pub(super) fn change_once<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        self.call_once(&Call { seen: self.looking()?.seen, ..call.clone() })
    }

    /// The outer error is from before the first try.
    fn try_change<T: DeserializeOwned>(
        &self,
        call: &Call,
    ) -> Result<Result<T, (Error, Effect)>, Error> {
        let seen = self.seen.map_or_else(|| self.revision(), Ok)?;
        // A manager refuses the change if the name passes to another volume after that revision.
        if let Some((name, _)) = &self.subject {
            self.show(name)?;
        }
        Ok(self.repeat(&Call { seen: Some(seen), ..call.clone() }))
    }

    fn repeat<T: DeserializeOwned>(&self, call: &Call) -> Result<T, (Error, Effect)> {
        let (give_up_at, mut of_all) = (Instant::now() + PATIENCE, Effect::None);
        loop {
            let (error, effect) = match self.try_once(call) {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            if call.method != Method::GET {
                of_all = of_all.max(effect);
            }
            if error.kind != ErrorKind::Unavailable || Instant::now() >= give_up_at {
                return Err((error, of_all));
            }
            thread::sleep(RETRY_AFTER);
        }
    }

    /// For a question.
    pub(super) fn call_once<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        self.try_once(call).map_err(|(error, _)| error)
    }

    fn try_once<T: DeserializeOwned>(&self, call: &Call) -> Result<T, (Error, Effect)> {
        let chosen = *self.chosen.lock().expect("no panic under this lock");
        let manager = chosen.map_or_else(|| self.choose(), Ok).map_err(|it| (it, Effect::None))?;
        let outcome = self.exchange(manager, call, CALL_TIMEOUT).and_then(|answer| {
            answer.map_err(|error| match error.kind {
                ErrorKind::Unavailable => (error, Effect::Unknown),
                _ => (error, Effect::None),
            })
        });
        let failed = outcome.as_ref().is_err_and(|(error, _)| error.kind == ErrorKind::Unavailable);
        self.remember((!failed).then_some(manager));
        outcome
    }
}

fn with_its_effect((error, effect): (Error, Effect)) -> Error {
    match effect {
        Effect::None => error,
        Effect::Unknown => error.kind.because(format!(
            "{error}\nThis or an earlier try got no clear answer, so the change may have been made, or \
             may yet be. Look before you rely on either outcome."
        )),
    }
}
