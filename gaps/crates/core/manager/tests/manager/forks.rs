//! What is done under one map harms nothing that has succeeded under another.

use holdfast_block::{GroupId, VolumeId};
use holdfast_manager::api::{MapRebuildState as State, Peer, PeerState, Request, VolumeInfo};
use holdfast_map::{MapVersion, WriterId};
use holdfast_wire::notice::Serial;

use crate::intents::assert_waits;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, names, rebuild};
use crate::old_maps::{restart_managers, set_up};
use crate::world::{ManagerNode, World, assert_says, create};

const SIZE: u64 = 1 << 30;

/// `begin` has the last manager begin to write a rebuilt map to an etcd of its own, while the others serve.
/// They are given a command at each step of that rebuild in turn.
fn assert_that_no_command_is_undone(begin: impl Fn(&mut World)) {
    let (mut succeeded, mut failed) = (0, 0);
    for delay in 0.. {
        let mut world = World::healthy(3, 3, 1);
        begin(&mut world);
        (0..delay).for_each(|_| world.tick());
        if state(&world) != State::Writing {
            break;
        }
        world.managers[2].cut_from_etcd = true;
        let is_created = world.call(0, create("new", SIZE, 2)).is_ok();
        world.managers[2].cut_from_etcd = false;
        world.run(15);
        assert_eq!(state(&world), State::Done);

        world.etcd = world.managers[2].fork.take().unwrap();
        restart_managers(&mut world);
        world.run_until_healthy(20);
        let is_kept = names(&mut world).contains(&"new".to_owned());
        assert!(is_kept || !is_created, "a command that succeeded was undone");
        *(if is_created { &mut succeeded } else { &mut failed }) += 1;
    }
    assert!(succeeded > 0 && failed > 0, "{succeeded} succeeded, and {failed} failed");
}

fn state(world: &World) -> State {
    world.managers[2].core.map_rebuild().state
}

fn survey(world: &mut World) {
    world.run(3);
    world.managers[2].core.rebuild_map(world.now, APPLY);
    while state(world) == State::Surveying {
        world.tick();
    }
}

#[test]
fn a_rebuild_undoes_no_command_that_succeeds_meanwhile_under_another_etcd() {
    assert_that_no_command_is_undone(|world| {
        world.managers[2].fork = Some(world.etcd.clone());
        world.volume(0, create("db", SIZE, 1));
        survey(world);
    });
}

/// That map's versions are far above the first embargo.
#[test]
fn nor_one_under_a_map_that_has_been_rebuilt_since_its_first_survey() {
    assert_that_no_command_is_undone(|world| {
        lose_etcd_and_managers(world);
        world.managers[2].fork = Some(world.etcd.clone());
        survey(world);
        world.managers[2].cut_from_etcd = true;
        assert_eq!(rebuild(world, 0, APPLY).state, State::Done);
        world.run(2);
        world.managers[2].cut_from_etcd = false;
        while world.managers[2].fork.as_ref().unwrap().entries.is_empty() {
            world.tick();
        }
    });
}

/// The operator has stopped the etcd whose last change has reached one drive. The others confirm the map
/// that is left, or have done so already, before that drive's next report.
#[test]
fn a_rebuild_is_not_called_needless_before_every_running_drive_has_reported() {
    for has_restarted in [true, false] {
        let mut world = World::healthy(5, 5, 1);
        let known = &mut world.servers[4].bays[0].map_versions;
        *known = known.hearing(Some(MapVersion { revision: 1000, writer: WriterId(7) }));
        if has_restarted {
            restart_managers(&mut world);
        }
        world.managers[0].deaf_to.insert(4);
        world.managers[0].core.rebuild_map(world.now, APPLY);
        (0..99).for_each(|_| world.tick());
        world.managers[0].deaf_to.clear();
        world.run(15);
        assert_eq!(world.managers[0].core.map_rebuild().state, State::Done);
    }
}

/// The last manager has an etcd of its own, and has heard no server for a while.
fn beyond_a_split() -> World {
    let mut world = World::healthy(3, 3, 1);
    world.introduce_managers();
    world.volume(0, create("db", SIZE, 1));
    world.run(3);
    let node = &mut world.managers[2];
    (node.fork, node.deaf_to, node.is_walled_off) =
        (Some(world.etcd.clone()), [0, 1, 2].into(), true);
    world.run(5);
    world
}

fn grow() -> Request {
    Request::Resize { name: "db".into(), size_bytes: 2 * SIZE }
}

#[track_caller]
fn assert_that_the_last_manager_only_gives_its_status(world: &mut World) {
    let version = world.managers[2].fork.as_ref().unwrap().version();
    let (db, gone) = (|| "db".to_owned(), "gone".to_owned());
    for request in [
        Request::Show { name: db() },
        Request::Show { name: gone },
        Request::List(Default::default()),
        Request::Delete { name: db(), id: None, with_snapshots: true },
        create("new", SIZE, 2),
    ] {
        let error = world.call(2, request).expect_err("a stale answer");
        assert!(error.message.contains("it has not acted on the request"), "{error:?}");
    }
    assert_eq!(world.managers[2].fork.as_ref().unwrap().version(), version);
    world.status(2);
}

#[test]
fn a_manager_beyond_a_split_shows_no_volume_as_it_was() {
    for are_managers_parted in [false, true] {
        let mut world = beyond_a_split();
        world.wall = are_managers_parted.then_some(3);
        world.volume(0, grow());
        assert_that_the_last_manager_only_gives_its_status(&mut world);
    }
}

#[test]
fn nor_does_it_on_the_word_of_one_that_has_restarted_and_forgotten() {
    let mut world = beyond_a_split();
    world.volume(0, grow());
    world.managers[0].is_mute = true;
    world.managers[1] = ManagerNode::new(world.now);
    world.managers[1].cut_from_etcd = true;
    assert_that_the_last_manager_only_gives_its_status(&mut world);
}

/// The other two agree to all that the first one had, and so do they to the fork.
#[test]
fn a_change_does_not_succeed_until_most_managers_follow_it() {
    let mut world = beyond_a_split();
    world.managers[1].cut_from_etcd = true;
    let error = world.call(0, grow()).unwrap_err();
    assert!(error.message.contains("may not last"), "{error:?}");
    world.managers[1].cut_from_etcd = false;
    world.run(3);
    assert_eq!(world.volume(0, grow()).size_bytes, 2 * SIZE);
}

#[test]
fn one_manager_alone_still_revokes_confirms_and_starts_a_gateway() {
    let mut world = World::healthy(3, 3, 1);
    world.introduce_managers();
    [1, 2].into_iter().for_each(|it| world.managers[it].is_mute = true);
    world.run(6);
    world.call(0, Request::ConfirmMap).unwrap();
    world.call(0, Request::ShowRevision).unwrap();
    crate::volumes::start(&mut world, 0, "host", 1);
    world.call(0, Request::Revoke { serials: [Serial(7)].into() }).unwrap_err();
    assert_eq!(world.managers[0].core.poll_revocations(), Some(&[Serial(7)].into()));
}

fn delete(volume: &VolumeInfo) -> Request {
    Request::Delete { name: volume.name.clone(), id: Some(volume.id), with_snapshots: true }
}

fn is_in_a_gap(world: &World, volume: VolumeId) -> bool {
    let fences = world.catalogs.fences.values().flat_map(|it| it.values());
    fences.filter_map(|it| it.holder.gap()).any(|gap| gap.contains(volume))
}

/// Two servers of five run, which is enough for some groups. They are then dark while the others confirm a
/// copy of etcd from before. There the next id is given out again.
#[test]
fn a_delete_that_few_drives_know_of_takes_no_volume_from_the_map_that_replaces_its_own() {
    let mut world = World::healthy(5, 5, 1);
    let db = world.volume(0, create("db", SIZE, 1));
    world.run(2);
    let old = world.etcd.clone();
    set_up(&mut world, |server| server < 2);
    world.run(5);
    for name in ["stuck", "stuck-too"] {
        assert_waits(&mut world, create(name, SIZE, 2));
    }
    world.call(0, delete(&db)).unwrap_err();
    world.run(2);

    set_up(&mut world, |server| server >= 2);
    world.etcd = old;
    restart_managers(&mut world);
    world.run(5);
    world.volume(0, create("new", SIZE, 3));
    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |_| true);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run(3);
    assert_eq!(names(&mut world), ["db", "new"]);
}

/// The delete in the middle has been noted, but no group has heard of it yet.
#[test]
fn a_gap_covers_no_other_delete_and_no_id_that_the_drives_have_yet_to_note() {
    let mut world = World::healthy(3, 3, 1);
    let [below, middle, above] = ["a", "b", "c"].map(|it| world.volume(0, create(it, SIZE, 1)));
    world.script.nobody_reports = true;
    world.call(0, delete(&middle)).unwrap();
    let set_noting = |world: &mut World, notes| {
        world.servers.iter_mut().for_each(|server| server.bays[0].notes_versions = notes);
    };
    set_noting(&mut world, false);
    world.ask(0, delete(&below));
    world.ask(0, delete(&above));
    (0..10).for_each(|_| world.tick());
    world.script.nobody_reports = false;
    world.run(3);
    assert!(is_in_a_gap(&world, middle.id));
    assert!(!is_in_a_gap(&world, below.id) && !is_in_a_gap(&world, above.id));

    set_noting(&mut world, true);
    world.run(3);
    assert!(is_in_a_gap(&world, below.id) && is_in_a_gap(&world, above.id));

    let last = world.volume(0, create("d", SIZE, 1));
    world.script.nobody_reports = true;
    world.call(0, delete(&last)).unwrap();
    set_noting(&mut world, false);
    world.ask(0, create("stuck", SIZE, 1));
    (0..10).for_each(|_| world.tick());
    world.script.nobody_reports = false;
    world.run(3);
    let next = VolumeId::new(last.id.number() + 1, 0);
    assert!(is_in_a_gap(&world, last.id) && !is_in_a_gap(&world, next));
}

#[test]
fn status_names_a_copy_that_keeps_to_another_history() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[1].bays[0].estranged.push(GroupId(2));
    let status = world.status(0);
    assert_says(&status, "Copies of group g2 on drive");
    assert_says(&status, "server1:slot0");
}

/// As when a firewall lets only servers and gateways reach the managers' wire ports.
#[test]
fn a_manager_that_reaches_only_the_others_http_ports_says_so() {
    let mut world = World::healthy(3, 3, 1);
    world.introduce_managers();
    let addresses = [0, 1, 2].map(|it| (Peer::Manager(it), format!("manager{it}")));
    world.managers[0].core.expect_peers(0, addresses.into());
    for are_reached in [true, false] {
        [1, 2].into_iter().for_each(|it| world.managers[it].is_mute = !are_reached);
        world.run(3);
        let (now, core) = (world.now, &mut world.managers[0].core);
        [1, 2]
            .into_iter()
            .for_each(|it| core.handle_probe(Peer::Manager(it), now, PeerState::ready()));
        let status = core.status(now);
        assert_eq!([status.control_plane_whole, core.unreadiness(now).is_none()], [are_reached; 2]);
        if !are_reached {
            assert_says(&status, "reaches too few of the others");
        }
    }
}
