use holdfast_block::LayerId;
use holdfast_wire::peer::Query;

use super::*;
use crate::context::fixture::{A, B, Fixture, record};

const EPOCH: Epoch = Epoch { config: 2, round: 1 };

/// A lone survivor's witness catches up while it follows, and may have to second it afterwards.
#[test]
fn the_end_of_a_sync_forgets_no_prune_that_came_meanwhile() {
    let (mut it, volume) = (Fixture::new(record(&[A, B], &[])), VolumeId(1));
    let (mut history, mut damage) = (History::new(HardState::default()), Damage::default());
    let follow = Follow {
        source: B,
        lineage: Lineage::default(),
        after: 5,
        background: true,
        may_object: false,
        may_use_headroom: true,
        roll_forward: Vec::new(),
        base: None,
    };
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
