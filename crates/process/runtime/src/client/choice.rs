//! Which manager a client speaks to.
//!
//! Invariant: while the first that it asks answers promptly, no other hears of it. Most commands are a process of
//! their own, and a handshake with every manager would cost each of them more than the command does.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use holdfast_manager::api::{Error, ErrorKind};
use serde::de::IgnoredAny;

use super::{Call, Client, READY_TIMEOUT};
use crate::entropy;

/// A frozen manager accepts connections and then says nothing, so the next is asked after this.
const HEAD_START: Duration = Duration::from_millis(100);

/// The outer error is for no answer, the inner for the manager's refusal.
type Readiness = Result<Result<IgnoredAny, Error>, Error>;

impl Client {
    /// It begins anywhere, so that the managers share the calls.
    pub(super) fn choose(&self) -> Result<SocketAddr, Error> {
        let (mut managers, client) = (self.managers.clone(), self.clone());
        managers.rotate_left(entropy() as usize % self.managers.len().max(1));
        first_ready(managers, HEAD_START, move |it| {
            client.send(it, &Call::get("ready"), READY_TIMEOUT)
        })
    }
}

/// One that answers but is not ready is the last resort: it can still say what is wrong.
fn first_ready(
    managers: Vec<SocketAddr>,
    head_start: Duration,
    ask: impl Fn(SocketAddr) -> Readiness + Clone + Send + 'static,
) -> Result<SocketAddr, Error> {
    let (sender, answers) = mpsc::channel();
    let in_turn = managers.into_iter().filter_map(|manager| {
        let (ask, sender) = (ask.clone(), sender.clone());
        thread::spawn(move || drop(sender.send((manager, ask(manager)))));
        answers.recv_timeout(head_start).ok()
    });
    let (mut unready, mut failures) = (None, Vec::new());
    let mut if_ready = |(manager, answer): (_, Readiness)| {
        match answer {
            Ok(Ok(_)) => return Some(manager),
            Ok(Err(_)) => unready = Some(manager),
            Err(error) => failures.push(error),
        }
        None
    };
    let prompt = { in_turn }.find_map(&mut if_ready);
    drop(sender);
    if let Some(manager) = prompt.or_else(|| answers.into_iter().find_map(if_ready)) {
        return Ok(manager);
    }
    if unready.is_none() && failures.iter().all(|it| it.kind == ErrorKind::Unauthorized) {
        return Err(failures.swap_remove(0));
    }
    let mut failures: Vec<_> = failures.into_iter().map(|error| error.message).collect();
    failures.sort();
    unready.ok_or_else(|| {
        let failures = failures.join("; ");
        ErrorKind::Unavailable.because(format!("no manager answers ({failures}); start one"))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use super::*;

    /// Each is ready, not ready, dead or frozen. Gives the one that is chosen, and how many were asked.
    fn choose_among(states: &'static str, head_start: Duration) -> (Option<u16>, usize) {
        let (asked, ice) = (Arc::new(Mutex::new(0)), Arc::new(Mutex::new(())));
        let (counter, _until_the_end) = (asked.clone(), ice.lock().unwrap());
        let (managers, ice) = ((0..3).map(|port| ([127, 0, 0, 1], port).into()), ice.clone());
        let chosen = first_ready(managers.collect(), head_start, move |manager| {
            *counter.lock().unwrap() += 1;
            let trouble = ErrorKind::Unavailable.because("trouble");
            match states.as_bytes()[usize::from(manager.port())] {
                b'r' => Ok(Ok(IgnoredAny)),
                b'n' => Ok(Err(trouble)),
                b'd' => Err(trouble),
                _ => Err((ice.lock(), trouble).1),
            }
        });
        (chosen.ok().map(|it| it.port()), *asked.lock().unwrap())
    }

    #[test]
    fn another_manager_is_asked_only_if_the_last_has_failed_to_help() {
        let choose = |states| choose_among(states, Duration::from_secs(3600));
        assert_eq!(choose("rrr"), (Some(0), 1));
        assert_eq!(choose("nrr"), (Some(1), 2));
        assert_eq!(choose("dnr"), (Some(2), 3));
        assert_eq!(choose("dnd"), (Some(1), 3));
        assert_eq!(choose("ddd"), (None, 3));
    }

    #[test]
    fn frozen_managers_are_not_waited_for() {
        assert_eq!(choose_among("ffr", Duration::from_millis(1)).0, Some(2));
    }
}
