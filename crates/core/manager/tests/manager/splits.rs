//! Two etcds run at once, and the network is split between them. No group may go on in both parts.

use std::ops::Range;

use holdfast_block::DriveId;
use holdfast_manager::api::{MapRebuildState, Request};
use holdfast_map::{Endpoint, GroupRecord, Proposal};
use holdfast_wire::control::ToManager;

use crate::announcements::{gone_on_alone, with_survivors_that_go_on};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::old_maps::set_up;
use crate::world::{ManagerNode, World, assert_says};

/// The last manager has an etcd of its own, and reaches only the servers from `first` on. Each part runs
/// in turn, so that its servers take the others for dead. Gives the groups under that manager's map.
fn split(world: &mut World, first: usize, servers: usize) -> Vec<GroupRecord> {
    world.managers[2].fork = Some(world.etcd.clone());
    world.managers[2].deaf_to = (0..first).collect();
    world.managers[..2].iter_mut().for_each(|node| node.deaf_to = (first..servers).collect());
    world.managers.iter_mut().for_each(|node| node.is_walled_off = true);
    run_only(world, first..servers);
    world.managers[2].core.groups().cloned().collect()
}

fn run_only(world: &mut World, servers: Range<usize>) {
    set_up(world, |server| servers.contains(&server));
    world.run(20);
}

fn assert_that_none_has_parted(
    before: &[GroupRecord],
    ours: &[GroupRecord],
    theirs: &[GroupRecord],
) {
    let mut rivals = 0;
    for ((old, a), b) in before.iter().zip(ours).zip(theirs) {
        let are_apart = a.awaited().all(|drive| !b.awaits(drive));
        if a.config > old.config && b.config > old.config && are_apart {
            assert!(a.unannounced || b.unannounced, "a group has gone on under both maps");
            rivals += 1;
        }
    }
    assert!(rivals > 0, "no group has tried to");
}

#[test]
fn no_group_goes_on_in_both_parts_whether_or_not_they_are_halves() {
    for first in [3, 4] {
        let mut world = with_survivors_that_go_on(6, 6, 1);
        let before = world.groups();
        let theirs = split(&mut world, first, 6);
        run_only(&mut world, 0..first);
        assert_that_none_has_parted(&before, &world.groups(), &theirs);
    }
}

#[test]
fn a_rebuild_after_the_split_sets_aside_the_survivors_that_were_held_back() {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    split(&mut world, 4, 6);
    run_only(&mut world, 0..4);
    assert!(world.groups().iter().any(|it| it.unannounced));
    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |_| true);
    let rebuilt = rebuild(&mut world, 0, APPLY);
    assert_eq!(rebuilt.state, MapRebuildState::Done, "{rebuilt:?}");
}

/// It has forgotten the failovers that it made under the other etcd.
#[test]
fn a_manager_that_has_restarted_on_this_side_does_not_release_a_survivor() {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    let before = world.groups();
    let theirs = split(&mut world, 4, 6);
    world.managers[2] = ManagerNode::new(world.now);
    run_only(&mut world, 0..4);
    assert_that_none_has_parted(&before, &world.groups(), &theirs);
}

/// A rack is dark, so each group waits for only two drives. The split parts those.
#[test]
fn two_copies_do_not_each_go_on_without_the_other() {
    let mut world = with_survivors_that_go_on(5, 5, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    run_only(&mut world, 0..4);
    world.call(0, Request::ConfirmMap).unwrap();
    world.run(5);
    let before = world.groups();
    let theirs = split(&mut world, 2, 4);
    run_only(&mut world, 0..2);
    assert_that_none_has_parted(&before, &world.groups(), &theirs);
}

#[test]
fn a_survivor_that_waits_for_a_manager_goes_on_once_a_copy_returns_or_an_operator_says_so() {
    for is_confirmed in [false, true] {
        let mut world = with_survivors_that_go_on(3, 12, 2);
        (world.managers[2].is_mute, world.managers[2].cut_from_etcd) = (true, true);
        set_up(&mut world, |server| server != 1 && server != 2);
        world.run(25);
        let waiting = gone_on_alone(&world);
        assert!(!waiting.is_empty() && waiting.iter().all(|it| it.unannounced));
        assert_says(&world.status(0), "another manager is silent");

        match is_confirmed {
            true => drop(world.call(0, Request::ConfirmMap).unwrap()),
            false => world.servers[1].up = true,
        }
        world.run(5);
        assert!(world.groups().iter().all(|it| !it.unannounced));
    }
}

/// The first drop never reaches the second copy, which goes on with the first under the other etcd.
fn drop_two_without_serving(do_managers_restart: bool) {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    let before = world.groups();
    let theirs = split(&mut world, 4, 6);
    let is_theirs = |drive: &DriveId| drive.0 >= 4 * 256;
    let group = before.iter().find(|it| it.counted().filter(is_theirs).count() == 2).unwrap();
    let primary = group.counted().find(|it| !is_theirs(it)).unwrap();
    let counted = vec![primary, group.counted().find(is_theirs).unwrap()];
    let (group, config, witnesses) = (group.id, group.config, Vec::new());
    let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: false };
    let from = Endpoint::Shard(world.servers[primary.0 as usize / 256].id);
    world.tell(0, from, ToManager::Propose(vec![proposal]));
    run_only(&mut world, 0..4);
    if do_managers_restart {
        for node in &mut world.managers[..2] {
            *node = ManagerNode::new(world.now);
        }
        world.run(10);
    }
    assert_that_none_has_parted(&before, &world.groups(), &theirs);
}

#[test]
fn a_survivor_that_dropped_its_copies_one_by_one_waits_too() {
    drop_two_without_serving(false);
}

#[test]
#[should_panic(expected = "a group has gone on under both maps")]
fn known_bug_managers_that_restart_in_a_split_forget_that_a_drop_never_served() {
    drop_two_without_serving(true);
}
