use holdfast_block::{Extent, GroupId, LayerId, Layers, ObjectKey};
use holdfast_map::{
    AcceptedLoss, Claim, GatewayId, GroupRecord, MapVersion, Permit, SavedReceipt, Scope, WriterId,
};
use holdfast_wire::Message;
use holdfast_wire::control::Stall;
use holdfast_wire::peer::{Body, Fence, Holder, Lineage, Order, ReplicaInfo};
use holdfast_wire::stream::{Read, Request, StreamId};

use super::*;
use crate::commit::Activated;
use crate::context::fixture::{A, B, C, Fixture, record};
use crate::copy::saved_fences;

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
    Opening {
        lane,
        id,
        saved,
        handed_over: false,
        scope: Scope::default(),
        stripe,
        permitted_at: 0,
    }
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
    primary.serve(&mut it.cx(), sequencer, Vec::new());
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

/// The lineage that the copies are told to follow, if all of them have this one.
fn after_peering(lineage: Lineage, has_kept_running: bool) -> Lineage {
    let mut it = Fixture::new(record(&[A, B, C], &[]));
    let head = lineage.last();
    let mut primary = Primary::start(&mut it.cx(), head.epoch);
    let nonce = it.shared.last_nonce;
    for drive in [A, B, C] {
        let (activated, unbroken) = (head.epoch, has_kept_running && drive == B);
        let info = ReplicaInfo {
            activated,
            head,
            lineage: lineage.clone(),
            unbroken,
            ..ReplicaInfo::default()
        };
        primary.handle_answer(&mut it.cx(), nonce, Answer { drive, incarnation: Some(1), info });
    }
    primary.advance(&mut it.cx(), &Damage::default());
    let told = it.sent().into_iter().find_map(|(_, body)| match body {
        Body::Order { order: Order::Follow(follow), .. } => Some(follow.lineage),
        _ => None,
    });
    told.expect("they all vote")
}

/// What a lane with this receipt is told, and whether the group finds itself behind.
fn showing(saved: Version, lineage: Lineage) -> (Vec<Reply>, bool) {
    let mut it = Fixture::new(record(&[A, B, C], &[]));
    let mut primary = Primary::start(&mut it.cx(), Epoch::ZERO);
    let opening = opening(1, it.shared.receipts.sign(GroupId(0), saved));
    let fence = Fence { holder: Holder::Gateway(opening.id.claim), ..Fence::default() };
    saved_fences::set(&mut it.cx(), opening.id.volume, Some(fence), None).unwrap();
    primary.waiting.insert(opening.id.volume, opening);
    let epoch = Epoch { round: u32::MAX / 2, ..EPOCH };
    let sequencer =
        Sequencer::new(it.shared.now, Activated { epoch, lineage, followers: Vec::new() });
    primary.serve(&mut it.cx(), sequencer, Vec::new());
    let is_behind = primary.proven_loss().is_some();
    primary.advance(&mut it.cx(), &Damage::default());
    let replies = it.shared.post.outgoing.iter().filter_map(|it| match &it.message {
        Message::ToLane(to) => Some(to.reply.clone()),
        _ => None,
    });
    (replies.collect(), is_behind)
}

/// The copy that the group went on from never heard that the older permit had been ended.
#[test]
fn a_permit_from_before_an_accepted_loss_opens_no_stream() {
    for (permitted_at, is_refused) in [(6, true), (7, false)] {
        let (last_volume, grown) = (VolumeId(1), Vec::new());
        let lost = Some(AcceptedLoss { last_volume, believed_from: 2, permits_from: 7, grown });
        let mut it = Fixture::new(GroupRecord { lost, ..record(&[A, B, C], &[]) });
        let mut primary = Primary::start(&mut it.cx(), Epoch::ZERO);
        let opening = Opening { permitted_at, ..opening(1, SavedReceipt::NONE) };
        let fence = Fence { holder: Holder::Gateway(opening.id.claim), ..Fence::default() };
        saved_fences::set(&mut it.cx(), opening.id.volume, Some(fence), None).unwrap();
        primary.waiting.insert(opening.id.volume, opening);
        let activated =
            Activated { epoch: EPOCH, lineage: Lineage::default(), followers: Vec::new() };
        let sequencer = Sequencer::new(it.shared.now, activated);
        primary.serve(&mut it.cx(), sequencer, Vec::new());
        primary.advance(&mut it.cx(), &Damage::default());
        let reply = it.shared.post.outgoing.iter().find_map(|it| match &it.message {
            Message::ToLane(to) => Some(&to.reply),
            _ => None,
        });
        match is_refused {
            true => assert_eq!(reply, Some(&Reply::Closed(Closure::Reset))),
            false => assert!(matches!(reply, Some(Reply::Opened { .. })), "{reply:?}"),
        }
    }
}

/// Nor that the snapshot had been deleted. An export of a clone's reads its parents with a pass.
#[test]
fn an_export_from_before_an_accepted_loss_reads_nothing_and_gets_no_pass() {
    let object = ObjectKey { volume: VolumeId(1), index: 0, layer: LayerId(0) };
    let extent = Extent { object, first: 0, count: 1 };
    let read = Read {
        id: 1,
        extent,
        below: Layers::default(),
        with_data: true,
        heavy: false,
        looks_ahead: false,
    };
    let requests = [
        Request::ReadSealed { read, shape: 0, attest: false, pass: None },
        Request::Countersign { challenge: Default::default(), shape: 0 },
    ];
    for (request, revision) in requests.iter().flat_map(|it| [(it.clone(), 6), (it.clone(), 7)]) {
        let (last_volume, grown) = (object.volume, Vec::new());
        let lost = Some(AcceptedLoss { last_volume, believed_from: 2, permits_from: 7, grown });
        let mut it = Fixture::new(GroupRecord { lost, ..record(&[A, B, C], &[]) });
        let fence = Fence { sealed_below: LayerId(1), ..Fence::default() };
        saved_fences::set(&mut it.cx(), object.volume, Some(fence), None).unwrap();
        let mut primary = Primary::start(&mut it.cx(), Epoch::ZERO);
        let sequencer = Sequencer::read_only(it.shared.now, EPOCH, Lineage::default());
        let mut serving =
            primary.let_guests_in(&mut it.cx(), sequencer, Fences::default(), Vec::new());
        serving.lease.of_managers.confirmed = Some(it.shared.now);
        primary.read_only = Some(serving);

        let Opening { lane, id: stream, .. } = opening(1, SavedReceipt::NONE);
        let permit = Some(Box::new(it.shared.permits.sign(Permit {
            gateway: lane.gateway,
            volume: object.volume,
            groups: vec![stream.group],
            right: holdfast_map::Right::Export { layers: Layers::up_to(LayerId(0)), shape: 0 },
            peers: Vec::new(),
            map_version: Some(MapVersion { revision, writer: WriterId(1) }),
        })));
        primary.handle_request(
            &mut it.cx(),
            lane,
            ToPrimary { drive: A, start: Default::default(), stream, request, permit },
        );
        let is_refused = it.shared.post.outgoing.iter().any(|it| {
            matches!(&it.message, Message::ToLane(to) if to.reply == Reply::Closed(Closure::Reset))
        });
        assert_eq!(is_refused, revision < 7);
    }
}

/// Each of so many epochs takes one write.
fn after_epochs(count: u32, mut lineage: Lineage, has_kept_running: bool) -> Lineage {
    for _ in 0..count {
        let epoch = Epoch { round: lineage.last().epoch.round + 1, ..EPOCH };
        lineage = after_peering(lineage, has_kept_running).extended_to(epoch.at(1));
    }
    lineage
}

fn at_the_fifth_write() -> Lineage {
    Lineage::default().extended_to(EPOCH.at(5))
}

/// Every drive went back to the fifth write, and the gateway was cut off while many epochs took writes.
#[test]
fn a_receipt_proves_a_loss_however_many_epochs_old_it_is() {
    let lineage = after_epochs(100, after_epochs(1, at_the_fifth_write(), false), true);
    assert!(showing(EPOCH.at(9), lineage.clone()).1, "the guest is given older data");
    assert!(matches!(showing(EPOCH.at(5), lineage).0[..], [Reply::Opened { .. }]));
}

#[test]
fn a_receipt_that_can_no_longer_be_checked_stops_only_its_own_lane() {
    let lineage = after_epochs(Lineage::BREAKS as u32 + 1, at_the_fifth_write(), false);
    assert_eq!(showing(EPOCH.at(9), lineage), (vec![Reply::Closed(Closure::Behind)], false));
}

/// Nothing was lost, but the group has forgotten the breaks that would show it.
#[test]
#[should_panic(expected = "its guests wait until it is restarted")]
fn known_bug_a_gateway_that_misses_two_dozen_restarts_of_a_group_is_refused() {
    let lineage = after_epochs(Lineage::BREAKS as u32 + 1, at_the_fifth_write(), false);
    let is_open = matches!(showing(EPOCH.at(5), lineage).0[..], [Reply::Opened { .. }, ..]);
    assert!(is_open, "its guests wait until it is restarted");
}

#[test]
fn an_idle_lane_is_given_a_new_receipt_before_its_own_is_too_old() {
    let lineage = after_epochs(2, at_the_fifth_write(), false);
    let (replies, _) = showing(EPOCH.at(5), lineage.clone());
    let [Reply::Opened { .. }, Reply::Progress(progress)] = replies[..] else {
        panic!("{replies:?}")
    };
    assert_eq!(progress.saved.version, lineage.last());
}

/// The image is from before the second round, in which a lane was given its receipt.
#[test]
fn a_primary_that_has_gone_back_in_time_uses_no_epoch_again() {
    let epoch_in_start = |starts, above| {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        it.local.store.set_starts(starts).unwrap();
        Primary::start(&mut it.cx(), above).epoch()
    };
    let first = epoch_in_start(1, Epoch::ZERO);
    assert!(epoch_in_start(2, first) > epoch_in_start(1, first));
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
