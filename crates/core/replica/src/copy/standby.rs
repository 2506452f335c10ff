//! A standby that is not a witness now, and may still hold the writes of a time when it was.
//!
//! Invariant: it erases them only once every drive that writes wait for has durably served. Until
//! then a vote may reach back to its term, and an empty drive would seem to show that nothing was
//! saved during it. It also keeps them while they are the third copy of saved writes, unless its drive
//! is short of room, and until it has been asked for every block that a counted copy lacks, and has not failed to read one.
//! The copies may lack blocks without knowing it, so one that has taken any write also waits for a manager's release.

use holdfast_block::{Time, Version};
use holdfast_map::Term;
use holdfast_wire::control::Headroom;

use super::prepare_round::{Answer, PrepareRound, Question};
use crate::context::Context;

#[derive(Default)]
pub struct Standby {
    poll: Option<PrepareRound>,
    /// Managers repeat a release for as long as it holds.
    released_at: Option<Time>,
}

impl Standby {
    pub fn handle_answer(&mut self, nonce: u64, answer: Answer) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.asked(nonce)) {
            poll.record(answer);
        }
    }

    pub fn handle_release(&mut self, cx: &Context, edition: u32) {
        if edition == cx.route.record.edition() {
            self.released_at = Some(cx.now());
        }
    }

    /// Says whether it holds something that it may now erase.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        if !cx.local.store.has_group(cx.group()) || was_let_go(cx) || is_the_third_copy(cx) {
            self.poll = None;
            return false;
        }
        let is_released =
            self.released_at.is_some_and(|at| cx.now() - at <= cx.timing().patience());
        if !is_released && cx.local.store.head(cx.group()) != Version::ZERO {
            self.poll = None;
            return false;
        }
        if self.poll.as_ref().is_some_and(|poll| is_relieved(cx, poll) && !is_needed(cx, poll)) {
            return true;
        }
        self.poll.take_if(|poll| poll.is_stale(cx));
        self.poll.get_or_insert_with(|| PrepareRound::start(cx, Question::Poll { adrift: false }));
        false
    }
}

/// Whether it holds something that the record has forgotten. No copy would ask it for that, so it
/// waits until a manager releases it.
pub fn was_let_go(cx: &Context) -> bool {
    cx.local.store.has_group(cx.group()) && !cx.route.record.may_hold_blocks(cx.me())
}

fn is_the_third_copy(cx: &Context) -> bool {
    let record = &cx.route.record;
    let has_room =
        cx.local.has_room_to_witness(cx.now()) && cx.local.headroom() == Headroom::Enough;
    !record.is_counted_in_three_racks() && has_room
}

fn is_needed(cx: &Context, poll: &PrepareRound) -> bool {
    let mut counted = cx.route.record.counted();
    counted.any(|drive| poll.answer(drive).is_none_or(|it| it.info.needs.contains(&cx.me())))
}

/// A witness's own head may be only in its cache. What a counted copy calls settled is not.
fn is_relieved(cx: &Context, poll: &PrepareRound) -> bool {
    let (record, answers) = (&cx.route.record, poll.replica_infos());
    let has_served = |Term { drive, since, .. }| match record.counts(drive) {
        true => answers.iter().any(|&(it, said)| it == drive && said.config() >= since),
        false => answers.iter().any(|(_, said)| said.settled.config() >= since),
    };
    record.present_terms().all(has_served)
}

#[cfg(test)]
mod tests {
    use holdfast_block::{DriveId, Epoch, VolumeId};
    use holdfast_map::Proposal;
    use holdfast_wire::peer::{Body, Fence, ReplicaInfo};

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, W, record};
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

    /// `W` was the witness in config 2, and has been relieved by `counted`. They say that they `need` it.
    fn erases(counted: &[DriveId], needs: &[DriveId]) -> bool {
        erases_after(counted, needs, |_, _| {})
    }

    fn erases_after(
        counted: &[DriveId],
        needs: &[DriveId],
        prepare: impl Fn(&mut Context, &mut Standby),
    ) -> bool {
        let witnessed = record(&[A, B], &[W]);
        let (group, counted, witnesses) = (witnessed.id, counted.to_vec(), Vec::new());
        let relief =
            Proposal { group, config: 2, primary: A, counted, witnesses, close_vote: true };
        let (mut it, mut standby) =
            (Fixture::new(witnessed.after(&relief).unwrap()), Standby::default());
        it.local.id = W;
        prepare(&mut it.cx(), &mut standby);
        saved_fences::set(&mut it.cx(), VolumeId(1), Some(Fence::default()), None).unwrap();
        standby.tick(&mut it.cx());
        for (drive, body) in it.sent() {
            let Body::Poll { nonce, .. } = body else { continue };
            let (activated, needs) = (Epoch { config: 3, round: 1 }, needs.to_vec());
            let info = ReplicaInfo { activated, needs, ..ReplicaInfo::default() };
            standby.handle_answer(nonce, Answer { drive, incarnation: None, info });
        }
        standby.tick(&mut it.cx())
    }

    #[test]
    fn a_standby_keeps_saved_writes_until_three_copies_serve_and_none_needs_it() {
        assert!(erases(&[A, B, C], &[]));
        assert!(!erases(&[A, B], &[]));
        assert!(!erases(&[A, B, C], &[W]));
    }

    #[test]
    fn a_standby_that_has_taken_writes_erases_them_only_if_it_is_released_in_this_config() {
        for config in [2, 3] {
            let has_erased = erases_after(&[A, B, C], &[], |cx, standby| {
                let head = Epoch { config: 2, round: 1 }.at(1);
                saved_fences::set(cx, VolumeId(2), Some(Fence::default()), Some(head)).unwrap();
                standby.handle_release(cx, config);
            });
            assert_eq!(has_erased, config == 3);
        }
    }
}
