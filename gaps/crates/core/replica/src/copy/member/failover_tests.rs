//! What guests wait for in a failover, counted in commits and ticks.

use std::time::Duration;

use holdfast_block::{Block, BlockSet, Content};
use holdfast_map::GroupRecord;
use holdfast_wire::peer::{Ack, AppendHeader, Follow, Lineage, Operation};

use super::*;
use crate::context::fixture::{A, B, C, Fixture, record};

const EARLIER: Epoch = Epoch { config: 1, round: 1 };
const EPOCH: Epoch = Epoch { config: 2, round: 1 };

/// A counted copy that has promised the epoch to `B`.
struct Follower {
    it: Fixture,
    member: Member,
    token: u64,
}

impl Follower {
    fn new() -> Self {
        let mut it = Fixture::new(GroupRecord { primary: B, ..record(&[A, B, C], &[]) });
        let mut member = Member::load(&it.cx());
        member.handle_prepare(&mut it.cx(), B, EPOCH, 1);
        let [(_, Body::Answer { incarnation: Some(token), .. })] = it.sent()[..] else { panic!() };
        Self { it, member, token }
    }

    fn order(&mut self, order: Order) {
        self.member.handle_order(&mut self.it.cx(), B, EPOCH, self.token, order);
        self.member.advance(&mut self.it.cx());
    }

    fn follow(&mut self, source: DriveId, lineage: Lineage) {
        self.order(Order::Follow(Follow {
            source,
            lineage,
            after: 0,
            background: false,
            may_object: false,
            may_use_headroom: true,
            roll_forward: Vec::new(),
            tail_after: None,
            check_after: None,
            base: None,
            settled: Version::ZERO,
            shared_by_three: Version::ZERO,
            pruned_through: Version::ZERO,
        }));
    }

    fn commit(&mut self) {
        for (purpose, found) in self.it.found() {
            self.member.handle_found(&mut self.it.cx(), purpose, found);
        }
        self.member.advance(&mut self.it.cx());
    }

    fn last_ack(&mut self) -> Option<Ack> {
        self.it.sent().into_iter().rev().find_map(|(_, body)| match body {
            Body::Ack { ack, .. } => Some(ack),
            _ => None,
        })
    }
}

#[test]
fn a_pull_that_came_before_its_source_was_whole_is_answered_without_a_repeat() {
    let answers = |promise_ends: bool| {
        let mut copy = Follower::new();
        let (kind, query) = (SourceKind::Whole { at_least: 0 }, Query::Fences { after: None });
        copy.member.handle_pull(&mut copy.it.cx(), C, EPOCH, 7, kind, query);
        if promise_ends {
            copy.member.end_incarnation(&mut copy.it.cx());
        }
        copy.follow(A, Lineage::default());
        Vec::from_iter(copy.it.sent().into_iter().filter_map(|sent| match sent {
            (C, Body::Pulled { id: 7, answer, .. }) => Some(answer.is_some()),
            _ => None,
        }))
    };
    assert_eq!([false, true].map(answers), [vec![false, true], vec![false]]);
}

#[test]
fn a_syncs_last_blocks_and_its_activation_share_one_commit() {
    let (mut copy, written) = (Follower::new(), EARLIER.at(1));
    copy.follow(B, Lineage::default().extended_to(written));
    for _ in 0..3 {
        copy.commit();
        let pull = copy.it.sent().into_iter().find(|(_, it)| matches!(it, Body::Pull { .. }));
        let Some((_, Body::Pull { id, query, .. })) = pull else { panic!("it asks for more") };
        let answer = match query {
            Query::Fences { .. } => Pulled::Fences { fences: Vec::new(), more: false },
            Query::Objects { .. } => {
                Pulled::Objects { objects: vec![ObjectKey::default()], more: false }
            }
            _ => Pulled::Blocks {
                marked: BlockSet::EMPTY,
                blocks: vec![(0, Block { version: written, content: Content::Zero })],
                rest: BlockSet::EMPTY,
                unreadable: BlockSet::EMPTY,
                settled: Version::ZERO,
            },
        };
        copy.member.handle_pulled(&mut copy.it.cx(), id, Some(answer), written);
        copy.member.advance(&mut copy.it.cx());
    }
    assert!(copy.last_ack().is_none_or(|ack| !ack.ready), "nothing is durable yet");
    copy.commit();
    assert!(copy.last_ack().is_some_and(|ack| ack.ready));
}

#[test]
fn a_copy_says_how_long_its_drive_has_kept_another_groups_write() {
    let reported = |millis| {
        let mut copy = Follower::new();
        copy.follow(A, Lineage::default());
        copy.commit();
        let ticket = copy.it.cx().submit(metadata::nothing(), None).unwrap();
        copy.it.local.note_unsaved(ticket, copy.it.shared.now);
        copy.it.pass(Duration::from_millis(millis));
        let header = AppendHeader { sequence: 1, settled: EPOCH.at(0), sent: 0, map_version: None };
        copy.order(Order::Append { header, operation: Operation::Nothing, report_held: false });
        copy.it.sent();
        copy.member.tick(&mut copy.it.cx());
        copy.member.advance(&mut copy.it.cx());
        copy.last_ack().map(|ack| ack.drive_micros / 1000)
    };
    assert_eq!([70, 80, 450].map(reported), [None, Some(80), None]);
}
