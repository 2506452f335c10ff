//! A standby that is not a witness now, and may still hold the writes of a time when it was.
//!
//! Invariant: it erases them only once every drive that writes wait for has durably served. Until
//! then a vote may reach back to its term, and an empty drive would seem to show that nothing was
//! saved during it.

use holdfast_block::Version;
use holdfast_map::Term;
use holdfast_plant::planted;

use super::notes::HardState;
use super::prepare_round::{Answer, PrepareRound, Question};
use crate::context::Context;

#[derive(Default)]
pub struct Standby {
    poll: Option<PrepareRound>,
}

impl Standby {
    pub fn handle_answer(&mut self, nonce: u64, answer: Answer) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.asked(nonce)) {
            poll.record(answer);
        }
    }

    /// Says whether it holds something that it may now erase.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        if holds_nothing(cx) {
            self.poll = None;
            return false;
        }
        if self.poll.as_ref().is_some_and(|poll| is_relieved(cx, poll)) {
            return true;
        }
        self.poll.take_if(|poll| poll.is_stale(cx));
        self.poll.get_or_insert_with(|| PrepareRound::start(cx, Question::Poll { adrift: false }));
        false
    }
}

fn holds_nothing(cx: &Context) -> bool {
    let (store, group) = (&cx.local.store, cx.group());
    store.head(group) == Version::ZERO
        && store.blocks_of(group) == 0
        && HardState::load(store, group) == HardState::default()
}

/// A witness's own head may be only in its cache. What a counted copy calls settled is not.
fn is_relieved(cx: &Context, poll: &PrepareRound) -> bool {
    if planted("standby-erases-at-once") {
        return true;
    }
    let (record, answers) = (&cx.route.record, poll.standings());
    let has_served = |Term { drive, since, .. }| match record.counts(drive) {
        true => answers.iter().any(|&(it, said)| it == drive && said.activated.config >= since),
        false => answers.iter().any(|(_, said)| said.settled.epoch.config >= since),
    };
    record.present_terms().all(has_served)
}
