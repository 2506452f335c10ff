//! A drive obeys no manager whose map lacks what the drive has seen.

use holdfast_block::{DriveId, Time};
use holdfast_map::{GroupRecord, MapVersion, RackId, Route, Site, VersionVector, WriterId};
use holdfast_wire::control::{FromManager, Orders};
use holdfast_wire::{Message, Node};

use crate::scrub::{GROUP, MANAGER, enrol, trimmed_drive};
use crate::{BLOCKS, new_shard, run};

/// A later config of the drive's group, which leaves the drive out.
fn eviction() -> Route {
    let drives = [2, 3, 4].map(DriveId);
    let founded = GroupRecord::found(GROUP, &drives.map(|it| (it, RackId(it.0))));
    let shard = holdfast_map::ShardId { server: holdfast_map::ServerId::named("other"), index: 0 };
    let sites = drives.map(|drive| Site { drive, shard, address: ([127, 0, 0, 1], 1).into() });
    Route { record: GroupRecord { config: 9, ..founded }, sites: sites.into(), sites_revision: 0 }
}

#[test]
fn a_copy_is_not_erased_on_the_word_of_a_fork() {
    let (mut shard, mut drives, mut now) = (new_shard(), [trimmed_drive()], Time(0));
    shard.add_drive("trimmed".into(), BLOCKS);
    for _ in 0..3 {
        run(&mut shard, &mut drives, &mut now);
        enrol(&mut shard, now);
    }
    let [seen, forked] = [(10, 1), (1000, 2)]
        .map(|(revision, writer)| MapVersion { revision, writer: WriterId(writer) });
    let mut copies_after = |latest: &[MapVersion], routes| {
        let versions = VersionVector { horizon: 0, latest: latest.to_vec() };
        let orders = FromManager::Orders(Orders { versions, routes, ..Orders::default() });
        shard.handle_message(now, MANAGER, Message::FromManager(orders));
        run(&mut shard, &mut drives, &mut now);
        shard.report().drives[0].copies.len()
    };
    assert_eq!(copies_after(&[seen], Vec::new()), 1);
    assert_eq!(copies_after(&[forked], vec![eviction()]), 1);
    assert_eq!(copies_after(&[seen, forked], vec![eviction()]), 0);
}
