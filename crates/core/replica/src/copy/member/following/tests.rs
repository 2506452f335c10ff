use holdfast_block::{GroupId, LayerId};
use holdfast_map::Proposal;
use holdfast_wire::peer::Query;

use super::*;
use crate::context::fixture::{A, B, C, Fixture, record};

const EPOCH: Epoch = Epoch { config: 2, round: 1 };

fn catching_up() -> Follow {
    Follow {
        source: B,
        lineage: Lineage::default(),
        after: 5,
        background: true,
        may_object: false,
        may_use_headroom: true,
        roll_forward: Vec::new(),
        base: None,
    }
}

/// A lone survivor's witness catches up while it follows, and may have to second it afterwards.
#[test]
fn the_end_of_a_sync_forgets_no_prune_that_came_meanwhile() {
    let (mut it, volume) = (Fixture::new(record(&[A, B], &[])), VolumeId(1));
    let (mut history, mut damage) = (History::new(HardState::default()), Damage::default());
    let follow = catching_up();
    let mut following =
        Following::start(&mut it.cx(), EPOCH, 1, &follow, &history, &ReplicaInfo::default());
    let header = AppendHeader { sequence: 6, settled: EPOCH.at(5), sent: 0, map_version: None };
    let operation = Operation::Prune { object: ObjectKey { volume, index: 0, layer: LayerId(1) } };
    let prune = Order::Append { header, operation, report_held: false };
    following.handle_order(&mut it.cx(), prune, &mut history, &mut damage).unwrap();

    // The source is in the middle of a merge, and lists nothing.
    while matches!(following.stage, Stage::Syncing(_)) {
        following.advance(&mut it.cx(), &mut history, &mut damage).unwrap();
        for (_, body) in it.sent() {
            let Body::Pull { id, query, .. } = body else { continue };
            let answer = if matches!(query, Query::Fences { .. }) {
                let fence = Fence { merged: Version::MAX, ..Fence::default() };
                Pulled::Fences { fences: vec![(volume, fence)], more: false }
            } else {
                following.handle_own_side(id, Found::Objects { objects: Vec::new(), more: false });
                Pulled::Objects { objects: Vec::new(), more: false }
            };
            following.handle_pulled(&mut it.cx(), id, Some(answer), &mut damage).unwrap();
        }
    }
    assert_eq!(history.hard_state.pruned_through, EPOCH.at(5));
}

#[test]
fn a_member_without_room_stays_a_witness_only_for_a_lone_survivor() {
    for (counted, stays) in [(&[B][..], true), (&[B, C], false)] {
        let (group, witnesses) = (GroupId(0), vec![A]);
        let counted = counted.to_vec();
        let proposal =
            Proposal { group, config: 2, primary: B, counted, witnesses, close_vote: true };
        let mut it = Fixture::new(record(&[A, B, C], &[]).after(&proposal).unwrap());
        it.local.no_witness_until = it.shared.now + Duration::from_secs(1);
        let (mut history, own) = (History::new(HardState::default()), ReplicaInfo::default());
        let mut following =
            Following::start(&mut it.cx(), EPOCH, 1, &catching_up(), &history, &own);
        let outcome = following.advance(&mut it.cx(), &mut history, &mut Damage::default());
        assert_eq!(outcome.is_ok(), stays);
    }
}
