//! A standby that is not a witness now, and may still hold the writes of a time when it was.
//!
//! Invariant: it erases them only once every drive that writes wait for has durably served. Until
//! then a vote may reach back to its term, and an empty drive would seem to show that nothing was
//! saved during it.

use holdfast_map::Term;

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
        if !cx.local.store.has_group(cx.group()) {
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

/// A witness's own head may be only in its cache. What a counted copy calls settled is not.
fn is_relieved(cx: &Context, poll: &PrepareRound) -> bool {
    let (record, answers) = (&cx.route.record, poll.replica_infos());
    let has_served = |Term { drive, since, .. }| match record.counts(drive) {
        true => answers.iter().any(|&(it, said)| it == drive && said.activated.config >= since),
        false => answers.iter().any(|(_, said)| said.settled.epoch.config >= since),
    };
    record.present_terms().all(has_served)
}

#[cfg(test)]
mod tests {
    use holdfast_block::VolumeId;
    use holdfast_wire::peer::Fence;

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};
    use crate::copy::saved_fences;

    /// It was a new member for a moment, and had pulled only the fences.
    #[test]
    fn a_standby_that_holds_only_metadata_asks_whether_it_may_erase_it() {
        let (mut fixture, mut standby) =
            (Fixture::new(record(&[A, B, C], &[])), Standby::default());
        standby.tick(&mut fixture.cx());
        assert!(standby.poll.is_none());
        saved_fences::set(&mut fixture.cx(), VolumeId(1), Some(Fence::default()), None).unwrap();
        standby.tick(&mut fixture.cx());
        assert!(standby.poll.is_some());
    }
}
