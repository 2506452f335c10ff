//! Counting a copy again, and handing it the lead, wait their turn unless the group lacks something.

use holdfast_block::DriveId;
use holdfast_map::{Endpoint, GroupRecord, Proposal};
use holdfast_wire::Node;
use holdfast_wire::control::ToManager;

use crate::server::{latest_start, proposing};
use crate::world::World;

/// Servers report as usual, but only the test proposes.
fn world_of(servers: usize, drives: u64) -> World {
    let mut world = World::healthy(6, servers, drives);
    world.managers.truncate(1);
    world.run(30);
    world.script.nobody_proposes = true;
    world
}

fn proposal(group: &GroupRecord, counted: Vec<DriveId>, witnesses: Vec<DriveId>) -> Proposal {
    let GroupRecord { id, config, .. } = *group;
    Proposal { group: id, config, primary: counted[0], counted, witnesses, close_vote: false }
}

/// Each is dropped from its groups for a witness, although it runs.
fn drop_first_members(world: &mut World, is_dropped: impl Fn(DriveId) -> bool) {
    let groups = world.groups().into_iter().filter(|it| is_dropped(it.members[0].drive));
    let without = |it: GroupRecord| {
        let others = it.members[1..].iter().map(|it| it.drive).collect();
        proposal(&it, others, it.pure_standbys().take(1).collect())
    };
    world.tell(0, Endpoint::Shard(world.servers[0].id), proposing(groups.map(without).collect()));
    world.run(1);
}

/// Gives how many groups then lack a copy, and how many are not led by their first.
fn suggest_for(world: &mut World, tenths: usize) -> (usize, usize) {
    let is_led = |it: &GroupRecord| it.primary == it.members[0].drive;
    for _ in 0..tenths {
        for group in world.groups().iter().filter(|it| !is_led(it)) {
            let mut next =
                proposal(group, group.members.iter().map(|it| it.drive).collect(), vec![]);
            if group.counted().count() < 3 {
                next.primary = group.primary;
            }
            let from = Endpoint::Shard(world.servers[0].id);
            world.tell(0, from, ToManager::Suggest(latest_start(group.primary), next));
        }
        (0..10).for_each(|_| world.tick());
    }
    let groups = world.groups();
    let short = groups.iter().filter(|it| it.counted().count() < 3).count();
    (short, groups.iter().filter(|it| !is_led(it)).count())
}

#[test]
fn a_server_that_is_dropped_again_and_again_must_stay_for_longer_each_time() {
    let mut world = world_of(6, 12);
    let waits = [(); 3].map(|()| {
        drop_first_members(&mut world, |drive| drive.0 < 256);
        let left = Vec::from_iter((0..20).map(|_| suggest_for(&mut world, 10)));
        [left.iter().position(|it| it.0 == 0), left.iter().position(|it| it.1 == 0)]
            .map(Option::unwrap)
    });
    assert_eq!(waits, [[0, 2], [2, 6], [10, 14]]);
}

#[test]
fn returns_share_the_fleets_rate_but_a_group_that_lacks_a_drive_goes_first() {
    let mut world = world_of(24, 12);
    drop_first_members(&mut world, |_| true);
    let all = world.groups().len();
    let (after_one, _) = suggest_for(&mut world, 10);
    let (after_three, _) = suggest_for(&mut world, 20);
    assert!(all > 2500 && (900..1200).contains(&(all - after_one)), "{after_one} of {all}");
    assert!((150..250).contains(&(after_one - after_three)), "{after_one}, and then {after_three}");

    let waiting = world.groups().into_iter().rfind(|it| it.counted().count() < 3).unwrap();
    let server = world.servers[waiting.witnesses().next().unwrap().0 as usize / 256].id;
    world.managers[0].core.handle_link_down(world.now, Endpoint::Shard(server));
    suggest_for(&mut world, 1);
    assert_eq!(world.groups()[waiting.id.0 as usize].counted().count(), 3);
}
