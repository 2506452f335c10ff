//! A transaction that is tried several times can land in two etcds. They must not share a version.

use holdfast_manager::api::Request;
use holdfast_manager::etcd::{self, Change, Swap, attempt};
use holdfast_map::{MapVersion, VersionVector};
use holdfast_wire::Node;

use crate::etcd::Etcd;
use crate::old_maps::restart_managers;
use crate::world::World;

/// Which attempt lands in the etcd that is lost, and which in the one that is restored.
const ATTEMPTS: [[u16; 2]; 3] = [[0, 1], [1, 0], [1, 2]];

/// Manager 1's transaction is planned just before manager 0's change lands. A copy of etcd has neither,
/// but another program writes so many keys to it, and then another attempt at the transaction arrives.
/// Gives the copy, and the request that is still to be answered.
fn land_twice(world: &mut World, attempts: [u16; 2], foreign_writes: u8) -> (Etcd, u64) {
    world.run(5);
    let mut old = world.etcd.clone();
    // No catalog saves the pause, so no transaction follows it.
    world.catalogs.deaf_groups.extend(world.groups().iter().map(|group| group.id));
    world.ask(0, Request::Scrub);
    world.ask(1, Request::PauseBalancer { paused: true });
    let [(first, _, scrub), (id, requires, pause)] = [0, 1].map(|it| next_change(world, it));
    world.etcd.transact(&scrub);
    world.etcd.transact(&attempt(&pause, attempts[0]));
    let done = etcd::Event::Done { id: first, revision: world.etcd.revision() };
    world.managers[0].core.handle_etcd(world.now, done);

    for value in 0..foreign_writes {
        let writes = vec![Change { key: "other/key".into(), value: Some(vec![value]) }];
        old.transact(&[Swap { guards: Vec::new(), writes }]);
    }
    assert!(old.has(&requires));
    old.transact(&attempt(&pause, attempts[1]));
    (old, id)
}

/// Holds back the manager's next transaction that writes: its id, what it requires, and its swaps.
fn next_change(world: &mut World, manager: usize) -> (u64, Vec<(String, u64)>, Vec<Swap>) {
    let core = &mut world.managers[manager].core;
    loop {
        core.advance(world.now);
        let Some(etcd::Request::Transact { id, requires, swaps, .. }) = core.poll_etcd() else {
            panic!("the manager plans no change")
        };
        if !swaps.is_empty() {
            return (id, requires, swaps);
        }
        core.handle_etcd(world.now, etcd::Event::Done { id, revision: world.etcd.revision() });
    }
}

#[test]
fn a_repeat_that_lands_on_its_own_revision_does_not_make_an_old_map_current() {
    for attempts in ATTEMPTS {
        let mut world = World::healthy(3, 3, 1);
        let (old, id) = land_twice(&mut world, attempts, 1);
        let done = etcd::Event::Done { id, revision: world.etcd.revision() };
        world.managers[1].core.handle_etcd(world.now, done);
        world.run(2);
        assert!(world.servers.iter().all(|server| server.scrub_round == 1));
        assert_eq!(old.revision(), world.etcd.revision());

        world.etcd = old;
        restart_managers(&mut world);
        world.run(3);
        assert!(!world.status(0).map_current, "a map that lacks a change is confirmed");
    }
}

/// The transaction's manager hears only from the copy, and changes it again before any drive reports.
#[test]
fn a_manager_that_saw_another_attempt_land_does_not_cover_the_lost_one() {
    for attempts in ATTEMPTS {
        let mut world = World::healthy(3, 3, 1);
        let (old, id) = land_twice(&mut world, attempts, 3);
        let done = etcd::Event::Done { id, revision: old.revision() };
        let (lost, node) = (world.etcd.version(), &mut world.managers[1]);
        (node.fork, node.deaf_to) = (Some(old.clone()), (0..3).collect());
        node.core.handle_etcd(world.now, done);
        // The drives follow only the other etcd, so they know its last version and nothing later.
        world.servers.iter_mut().for_each(|server| server.up = false);
        world.call(1, Request::Scrub).ok();
        let old = world.managers[1].fork.take().unwrap();
        assert!(old.version().revision > lost.revision + 2, "it has gone on");
        world.servers.iter_mut().for_each(|server| server.up = true);
        world.managers.truncate(1);
        world.run(2);
        assert_eq!(world.etcd.version(), lost);

        world.etcd = old;
        restart_managers(&mut world);
        world.run(3);
        assert!(!world.status(0).map_current, "a map that lacks a change is confirmed");
    }
}

#[test]
fn a_drive_does_not_take_one_attempt_for_the_successor_of_another() {
    for attempts in ATTEMPTS {
        let mut world = World::healthy(3, 3, 1);
        let latest: Vec<MapVersion> = vec![land_twice(&mut world, attempts, 3).0.version()];
        let orders = VersionVector { latest, ..VersionVector::default() };
        assert!(!orders.contains(world.etcd.version()));
    }
}

/// A record that is absent again would otherwise be created a second time.
#[test]
fn only_one_attempt_takes_effect_in_one_etcd() {
    for [first, second] in ATTEMPTS {
        let mut world = World::healthy(3, 3, 1);
        world.ask(0, Request::Scrub);
        let (_, _, swaps) = next_change(&mut world, 0);
        let revision = world.etcd.revision();
        world.etcd.transact(&attempt(&swaps, first));
        world.etcd.transact(&attempt(&swaps, second));
        assert_eq!(world.etcd.revision(), revision + 1);
    }
}

/// Both are the second attempts of one writer.
#[test]
fn a_late_repeat_does_not_pass_for_that_of_the_next_transaction() {
    let mut world = World::healthy(3, 3, 1);
    world.run(5);
    let mut old = world.etcd.clone();
    world.catalogs.deaf_groups.extend(world.groups().iter().map(|group| group.id));
    world.ask(0, Request::PauseBalancer { paused: true });
    let (id, requires, first) = next_change(&mut world, 0);
    world.etcd.transact(&first);
    let done = etcd::Event::Done { id, revision: world.etcd.revision() };
    world.managers[0].core.handle_etcd(world.now, done);
    (0..5).for_each(|_| world.tick());
    world.ask(0, Request::Scrub);
    let (id, _, second) = next_change(&mut world, 0);
    world.etcd.transact(&attempt(&second, 1));
    let done = etcd::Event::Done { id, revision: world.etcd.revision() };
    world.managers[0].core.handle_etcd(world.now, done);
    world.run(2);
    assert!(world.servers.iter().all(|server| server.scrub_round == 1));
    while old.revision() + 1 < world.etcd.revision() {
        let writes =
            vec![Change { key: "other/key".into(), value: Some(vec![old.revision() as u8]) }];
        old.transact(&[Swap { guards: Vec::new(), writes }]);
    }
    assert!(old.has(&requires));
    old.transact(&attempt(&first, 1));
    world.etcd = old;
    restart_managers(&mut world);
    world.run(3);
    assert!(!world.status(0).map_current, "a map that lacks a change is confirmed");
}
