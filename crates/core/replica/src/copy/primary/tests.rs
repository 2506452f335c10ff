use holdfast_block::GroupId;
use holdfast_map::{Claim, GatewayId, GroupRecord, Permit, SavedReceipt, Scope};
use holdfast_wire::Message;
use holdfast_wire::control::Stall;
use holdfast_wire::peer::{Body, Lineage, ReplicaInfo};
use holdfast_wire::stream::StreamId;

use super::peering::Activated;
use super::*;
use crate::context::fixture::{A, B, C, Fixture, record};

const EARLIER: Epoch = Epoch { config: 1, round: 1 };
const EPOCH: Epoch = Epoch { config: 2, round: 1 };
const SAVED: Version = EARLIER.at(9);
const BEHIND: CopyState = CopyState::Stalled(Stall::BehindGateway { saved: SAVED, holder: None });

fn opening(volume: u64, saved: SavedReceipt) -> Opening {
    let (lane, volume) = (LaneId { gateway: GatewayId(1), index: 0 }, VolumeId(volume));
    let id = StreamId { group: GroupId(0), volume, claim: Claim::default(), number: 1 };
    let right = holdfast_map::Right::Attachment { generation: 0, scope: Scope::default() };
    let (gateway, groups, peers) = (lane.gateway, vec![id.group], Vec::new());
    let permit = Permit { gateway, volume, groups, right, peers, map_version: None };
    let stripe = permit.stripe_in(id.group).unwrap();
    Opening { lane, id, saved, handed_over: false, scope: Scope::default(), stripe }
}

/// All three copies answer that they vote. Says whether any is then told to follow.
fn peers(it: &mut Fixture, primary: &mut Primary) -> bool {
    let nonce = it.shared.last_nonce;
    for drive in [A, B, C] {
        let info = ReplicaInfo { activated: EPOCH, ..ReplicaInfo::default() };
        primary.handle_answer(&mut it.cx(), nonce, Answer { drive, incarnation: Some(1), info });
    }
    primary.advance(&mut it.cx(), &Damage::default());
    it.sent().iter().any(|(_, body)| matches!(body, Body::Order { .. }))
}

#[test]
fn a_receipt_for_writes_that_are_gone_stops_every_volume_in_every_later_epoch() {
    let mut it = Fixture::new(record(&[A, B, C], &[]));
    let mut primary = Primary::start(&mut it.cx(), Epoch::ZERO);
    let receipt = it.shared.receipts.sign(GroupId(0), SAVED);
    for opening in [opening(1, SavedReceipt::NONE), opening(2, receipt)] {
        primary.waiting.insert(opening.id.volume, opening);
    }
    let lineage = Lineage::default().extended_to(EARLIER.at(5));
    let activated = Activated { epoch: EPOCH, lineage, followers: Vec::new() };
    let sequencer = Sequencer::new(it.shared.now, activated);
    primary.serve(&mut it.cx(), sequencer);
    primary.advance(&mut it.cx(), &Damage::default());
    let closed = it.shared.post.outgoing.iter().filter(
        |it| matches!(&it.message, Message::ToLane(to) if matches!(to.reply, Reply::Closed(_))),
    );
    assert_eq!(closed.count(), 2);

    for _ in 0..8 {
        primary.restart(&mut it.cx(), Epoch::ZERO);
        assert!(!peers(&mut it, &mut primary));
        assert_eq!(primary.state(&it.cx()), BEHIND);
    }
}

/// Every drive went back to the fifth write, and the gateway was cut off while four epochs took writes.
#[test]
#[should_panic(expected = "the guest is given older data")]
fn known_bug_a_receipt_that_is_four_epochs_old_proves_nothing() {
    let mut it = Fixture::new(record(&[A, B, C], &[]));
    let mut primary = Primary::start(&mut it.cx(), Epoch::ZERO);
    let opening = opening(1, it.shared.receipts.sign(GroupId(0), SAVED));
    primary.waiting.insert(opening.id.volume, opening);
    let later = (2..6).map(|round| Epoch { round, ..EARLIER }.at(1));
    let lineage = later.fold(Lineage::default().extended_to(EARLIER.at(5)), Lineage::extended_to);
    let activated = Activated { epoch: EPOCH, lineage, followers: Vec::new() };
    let sequencer = Sequencer::new(it.shared.now, activated);
    primary.serve(&mut it.cx(), sequencer);
    assert!(primary.proven_loss().is_some(), "the guest is given older data");
}

#[test]
fn no_primary_starts_an_epoch_while_the_record_says_that_the_group_is_behind() {
    for behind in [None, Some(SAVED)] {
        let mut it = Fixture::new(GroupRecord { behind, ..record(&[A, B, C], &[]) });
        let mut primary = Primary::start(&mut it.cx(), Epoch::ZERO);
        assert_eq!(peers(&mut it, &mut primary), behind.is_none());
        assert_eq!(primary.state(&it.cx()) == BEHIND, behind.is_some());
    }
}
