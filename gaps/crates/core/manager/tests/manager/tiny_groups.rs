//! A nearly empty cluster, in which only some copies report the little that they hold.

use std::collections::BTreeSet;

use crate::server::DRIVE_BLOCKS;
use crate::world::World;

#[test]
fn a_group_whose_new_copy_reports_no_blocks_is_not_moved_back() {
    let mut world = World::healthy(3, 3, 2);
    let groups = world.groups();
    let drive = groups[0].members[0].drive;
    let is_there = |it: &&holdfast_map::GroupRecord| it.member(drive).is_some();
    world.script.sizes = groups.iter().map(|it| (it.id, DRIVE_BLOCKS / 50)).collect();
    world.script.checkpointed = Some(groups.iter().map(|it| (it.id, drive)).collect());
    world.run(150);
    let mut layouts = BTreeSet::new();
    for _ in 0..100 {
        world.run(1);
        layouts.insert(Vec::from_iter(world.groups().iter().filter(is_there).map(|it| it.id)));
    }
    assert_eq!(layouts.len(), 1, "{layouts:?}");
}
