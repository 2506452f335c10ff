//! A silence of etcd stops nothing for long if nothing was lost in it, and hides nothing that was.

use holdfast_manager::api::Request;

use crate::announcements::{gone_on_alone, with_survivors_that_go_on};
use crate::old_maps::{restart_managers, set_up};
use crate::world::{ManagerNode, World, assert_says};

const UNCONFIRMED: &str = "until the drives have confirmed";

fn pause_etcd(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    world.managers.iter_mut().for_each(|node| node.cut_from_etcd = true);
    world.run(4);
    meanwhile(world);
    world.run(3);
    world.managers.iter_mut().for_each(|node| node.cut_from_etcd = false);
    world.run(8);
}

/// The others are no read quorum, and are too few to make themselves one.
fn mostly_dark() -> World {
    let mut world = World::healthy(3, 6, 1);
    world.introduce_managers();
    set_up(&mut world, |server| server < 2);
    world.run(4);
    world
}

#[test]
fn managers_go_on_after_a_pause_of_etcd_beside_dark_servers() {
    let mut world = mostly_dark();
    for _ in 0..2 {
        pause_etcd(&mut world, |_| {});
        (0..3).for_each(|manager| drop(world.call(manager, Request::Scrub).unwrap()));
    }
}

#[test]
fn a_pause_of_etcd_does_not_hold_back_lone_survivors() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    world.introduce_managers();
    set_up(&mut world, |server| server != 1 && server != 2);
    pause_etcd(&mut world, |_| {});
    world.run(20);
    assert!(gone_on_alone(&world).iter().any(|group| !group.unannounced));
}

#[test]
fn a_pause_of_etcd_does_not_release_survivors_that_were_held_back_before_it() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    set_up(&mut world, |server| server != 1 && server != 2);
    restart_managers(&mut world);
    world.introduce_managers();
    world.run(2);
    pause_etcd(&mut world, |_| {});
    world.run(20);
    assert_eq!(gone_on_alone(&world), []);
}

#[test]
fn a_pause_of_etcd_does_not_confirm_a_map_that_was_not_confirmed_before_it() {
    let mut world = mostly_dark();
    restart_managers(&mut world);
    world.introduce_managers();
    pause_etcd(&mut world, |_| {});
    assert_says(&world.status(0), UNCONFIRMED);
}

/// The first manager makes a change with the servers that had been dark, out of the others' hearing.
/// Then those servers go dark again, and etcd loses the change.
fn assert_that_a_lost_change_is_not_overlooked(befall_the_first: impl FnOnce(&mut World)) {
    let mut world = mostly_dark();
    let old = world.etcd.clone();
    for node in &mut world.managers[1..] {
        (node.cut_from_etcd, node.deaf_to) = (true, (3..6).collect());
    }
    (world.managers[0].is_mute, world.managers[0].is_walled_off) = (true, true);
    set_up(&mut world, |server| server >= 3);
    world.call(0, Request::Scrub).unwrap_err();
    assert_ne!(world.etcd.version(), old.version());
    world.run(2);
    world.managers[0].cut_from_etcd = true;
    set_up(&mut world, |_| false);
    befall_the_first(&mut world);
    world.managers[0].deaf_to = (0..6).collect();
    set_up(&mut world, |server| server < 3);
    world.run(5);

    let version = old.version();
    world.etcd = old;
    world.managers[1..].iter_mut().for_each(|node| node.cut_from_etcd = false);
    world.run(15);
    for manager in 1..3 {
        assert!(world.call(manager, Request::Scrub).is_err());
        assert_says(&world.status(manager), UNCONFIRMED);
    }
    assert_eq!(world.etcd.version(), version);
}

#[test]
fn a_manager_that_has_acted_on_a_lost_change_testifies_against_the_map() {
    assert_that_a_lost_change_is_not_overlooked(|world| world.managers[0].is_mute = false);
}

#[test]
fn a_testimony_from_before_the_silence_ended_does_not_count() {
    assert_that_a_lost_change_is_not_overlooked(|_| {});
}

#[test]
fn a_manager_that_restarted_during_the_silence_cannot_testify() {
    assert_that_a_lost_change_is_not_overlooked(|world| {
        world.managers[0] = ManagerNode::new(world.now);
    });
}

/// The second silence begins after the restart, but the first has never been accounted for.
#[test]
fn a_second_silence_does_not_cover_the_first() {
    let mut world = mostly_dark();
    pause_etcd(&mut world, |world| world.managers[0] = ManagerNode::new(world.now));
    pause_etcd(&mut world, |_| {});
    assert_says(&world.status(1), UNCONFIRMED);
}
