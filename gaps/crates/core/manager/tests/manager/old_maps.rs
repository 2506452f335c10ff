//! An etcd that is old or has forked is noticed, however high its revision has been pushed.

use holdfast_block::DriveId;
use holdfast_manager::api::{ErrorKind, Request, SnapshotName};
use holdfast_manager::etcd::{self, Change, Swap};
use holdfast_map::{Endpoint, KnownVersions};
use holdfast_wire::Node;
use holdfast_wire::catalog::Saved;
use holdfast_wire::control::{DriveState, GatewayInfo, ToManager};

use crate::announcements::try_to_start;
use crate::etcd::Etcd;
use crate::intents::{assert_waits, snapshot};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::server::{Bay, proposing};
use crate::snapshots::{clone, run};
use crate::volumes::{attach, grants, lane, start};
use crate::world::{ManagerNode, World, assert_says, create};

const UNCONFIRMED: &str = "until the drives have confirmed";
const REBUILD: &str = "holdfast map rebuild";

/// Makes a change that touches no group, and gives etcd as it was before. Another program has then
/// written to that copy, until its revision is far ahead.
fn change_and_copy(world: &mut World) -> Etcd {
    copy_before(world, create("db", 1 << 30, 1))
}

fn copy_before(world: &mut World, change: Request) -> Etcd {
    let mut old = world.etcd.clone();
    world.call(0, change).unwrap();
    world.run(2);
    for value in 0..100 {
        let writes = vec![Change { key: "other/key".into(), value: Some(vec![value]) }];
        old.transact(&[Swap { guards: Vec::new(), writes }]);
    }
    old
}

pub fn restart_managers(world: &mut World) {
    world.managers.fill_with(|| ManagerNode::new(world.now));
}

pub fn set_up(world: &mut World, is_up: impl Fn(usize) -> bool) {
    world.servers.iter_mut().enumerate().for_each(|(number, server)| server.up = is_up(number));
}

#[track_caller]
fn assert_all_refuse(world: &mut World, words: &str) {
    let revision = world.etcd.revision();
    for manager in 0..3 {
        let gateway = GatewayInfo {
            name: "a".into(),
            host: 1,
            incarnation: Default::default(),
            lanes: 1,
            socket_dir: String::new(),
        };
        let start = ToManager::StartLane { nonce: 1, gateway, receipt: None, old_guests: vec![] };
        world.tell(manager, Endpoint::Lane(lane("a")), start);
        for request in [create("new", 1 << 30, 2), Request::List(Default::default())] {
            assert_eq!(world.call(manager, request).unwrap_err().kind, ErrorKind::Unavailable);
        }
        let status = world.status(manager);
        assert!(!status.healthy);
        assert_says(&status, words);
    }
    assert_eq!((world.etcd.revision(), &world.to_lanes[..]), (revision, &[][..]));
}

#[test]
fn running_drives_expose_an_old_map_whose_revision_has_overtaken_theirs() {
    let mut world = World::healthy(3, 3, 1);
    let old = change_and_copy(&mut world);
    let right = std::mem::replace(&mut world.etcd, old);
    restart_managers(&mut world);
    world.run(3);
    assert_all_refuse(&mut world, REBUILD);
    world.etcd = right;
    world.run_until_healthy(10);
}

#[test]
fn a_manager_changes_nothing_until_most_drives_have_spoken() {
    let mut world = World::healthy(3, 3, 1);
    // The first server is away for the change, so it sees nothing wrong with the old map.
    set_up(&mut world, |server| server > 0);
    let old = change_and_copy(&mut world);
    world.etcd = old;
    restart_managers(&mut world);
    for servers in 0..2 {
        set_up(&mut world, |server| server < servers);
        world.run(3);
        assert_all_refuse(&mut world, UNCONFIRMED);
    }
    set_up(&mut world, |server| server < 2);
    world.run(3);
    assert_all_refuse(&mut world, REBUILD);
    assert!(world.call(0, Request::ConfirmMap).is_err());
}

#[test]
fn a_dark_rack_and_dead_drives_do_not_hold_up_the_confirmation() {
    let mut world = World::new(3, 12, 4);
    // The rack that goes dark has more drives than the two others together.
    for server in world.servers.iter_mut().step_by(3) {
        let first = server.bays[0].drive.0;
        server.bays.extend((4..12).map(|bay| Bay::blank(DriveId(first + bay))));
    }
    world.run_until_healthy(30);
    set_up(&mut world, |server| server % 3 != 0 && server != 1);
    restart_managers(&mut world);
    world.run(1);
    world.volume(0, create("db", 1 << 30, 1));
}

#[test]
fn only_an_operator_gives_up_most_drives_even_if_they_have_failed_or_been_replaced() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[0].bays[0] = Bay::blank(DriveId(99));
    world.servers[1].bays[0].state = DriveState::Failed("it is broken".into());
    restart_managers(&mut world);
    world.run(6);
    assert_all_refuse(&mut world, "holdfast map confirm");
    world.call(0, Request::ConfirmMap).unwrap();
    assert!(world.call(0, Request::List(Default::default())).is_ok());
}

#[test]
fn an_operator_can_confirm_the_map_in_the_place_of_silent_drives() {
    let mut world = World::healthy(3, 3, 1);
    set_up(&mut world, |server| server == 0);
    restart_managers(&mut world);
    world.run(1);
    assert!(world.call(0, Request::ConfirmMap).is_err(), "running drives may not have spoken yet");
    world.run(5);
    assert_all_refuse(&mut world, "holdfast map confirm");
    world.call(0, Request::ConfirmMap).unwrap();
    assert!(world.call(0, Request::List(Default::default())).is_ok());
}

/// With no drive to say so, and before the manager has had time to notice.
#[test]
fn a_running_manager_writes_nothing_to_an_etcd_that_is_swapped_beneath_it() {
    let mut world = World::healthy(3, 3, 1);
    set_up(&mut world, |_| false);
    // No volume can be created while no drive could save it.
    let old = copy_before(&mut world, Request::PauseBalancer { paused: true });
    let version = old.version();
    world.etcd = old;
    world.managers.iter_mut().for_each(|node| node.watch_stalled = true);
    // A proposal goes to etcd at once, and the group's record is the same in both maps.
    let group = world.groups()[0].clone();
    world.tell(
        2,
        Endpoint::Shard(world.servers[0].id),
        proposing(vec![crate::map::without(&group, 1)]),
    );
    world.run(3);
    assert_eq!(world.etcd.version(), version);
    assert_all_refuse(&mut world, "which this manager has seen");
}

#[test]
fn a_manager_that_was_out_of_touch_has_the_map_confirmed_again() {
    let mut world = World::healthy(3, 3, 1);
    world.managers[2].cut_from_etcd = true;
    world.managers[2].deaf_to = (0..3).collect();
    let old = change_and_copy(&mut world);
    let version = old.version();
    world.run(5);
    world.etcd = old;
    world.managers[2].cut_from_etcd = false;
    world.run(10);
    assert!(world.call(2, Request::Scrub).is_err());
    assert_eq!(world.etcd.version(), version);
}

#[test]
fn of_two_forks_the_one_that_the_drives_did_not_follow_is_refused() {
    let mut world = World::healthy(3, 3, 1);
    world.managers[2].fork = Some(world.etcd.clone());
    world.managers[2].deaf_to = (0..3).collect();
    world.volume(0, create("db", 1 << 30, 1));
    world.run(2);
    for _ in 0..10 {
        world.call(2, Request::Scrub).unwrap();
    }
    world.managers[2].deaf_to.clear();
    world.run(3);
    assert_says(&world.status(2), "has forked");
    assert!(world.status(0).healthy);
    assert!(world.servers.iter().all(|server| server.scrub_round == 0));
}

#[test]
fn writers_are_forgotten_and_a_drive_that_knew_only_those_is_still_welcome() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[0].up = false;
    for _ in 0..1100 {
        // A writer whose transaction may have failed is never used again.
        world.managers[0].answers_lost = 1;
        world.call(0, Request::Scrub).unwrap();
    }
    let writers = world.etcd.entries.keys().filter(|key| key.starts_with("holdfast/writers/"));
    assert!((1024..1060).contains(&writers.count()));
    world.servers[0].up = true;
    world.run_until_healthy(20);
}

/// Manager 2 is on a fork, and has heard nothing of a change that the other side has finished.
fn fork_and_change() -> World {
    let mut world = World::healthy(3, 3, 1);
    world.managers[2].fork = Some(world.etcd.clone());
    world.script.nobody_reports = true;
    world.volume(0, create("db", 1 << 30, 1));
    world
}

fn tell_of_the_save(world: &mut World) {
    let (&(group, _), entry) = world.catalogs.entries.first_key_value().unwrap();
    let saved = Saved { map_version: Some(world.etcd.version()), ..entry.saved_in(group) };
    world.tell(2, Endpoint::Shard(world.servers[0].id), ToManager::Saved(vec![saved]));
}

#[track_caller]
fn assert_gives_no_answer(world: &mut World) {
    let error = world.call(2, Request::Show { name: "db".into() }).unwrap_err();
    assert!(error.message.contains("has forked"), "{error}");
}

#[test]
fn a_fork_stops_answering_once_a_drive_has_saved_the_other_sides_change() {
    let mut world = fork_and_change();
    tell_of_the_save(&mut world);
    assert_gives_no_answer(&mut world);
}

#[test]
fn a_call_does_not_overtake_a_doubt_whose_question_to_etcd_is_lost() {
    let mut world = fork_and_change();
    tell_of_the_save(&mut world);
    world.managers[2].cut_from_etcd = true;
    world.tick();
    world.managers[2].cut_from_etcd = false;
    assert_gives_no_answer(&mut world);
}

#[test]
fn a_version_that_primaries_pass_on_does_not_hide_the_other_side_of_a_fork() {
    let mut world = fork_and_change();
    for _ in 0..5 {
        world.call(2, Request::Scrub).unwrap();
    }
    // Some primary obeyed the second side first, and its higher version has spread to every drive.
    let second = world.managers[2].fork.take().unwrap();
    assert!(second.version() > world.etcd.version());
    for bay in world.servers.iter_mut().flat_map(|server| &mut server.bays) {
        bay.map_versions = bay.map_versions.hearing(Some(second.version()));
    }
    (world.etcd, world.script.nobody_reports) = (second, false);
    restart_managers(&mut world);
    world.run(3);
    assert_all_refuse(&mut world, REBUILD);
}

/// Both sides change one volume at one revision, and every manager hears what the drives have saved.
#[test]
fn a_fork_does_not_take_the_other_sides_entry_for_its_own() {
    let mut world = World::healthy(3, 3, 1);
    let volume = world.volume(0, create("db", 1 << 30, 1));
    world.run(2);
    world.managers[2].fork = Some(world.etcd.clone());
    world.script.nobody_reports = true;
    let resize = |size_bytes| Request::Resize { name: "db".into(), size_bytes };
    world.volume(0, resize(2 << 30));
    world.catalogs.deaf_groups.extend(&volume.groups);
    let call = world.ask(2, resize(3 << 30));
    (0..5).for_each(|_| world.tick());
    let before = world.managers[2].fork.as_ref().unwrap().version();
    // As if the drives that had not yet heard the first side were a write quorum too.
    let known = KnownVersions { newest: Some(before), ..KnownVersions::default() };
    for server in 0..3 {
        let (from, drive) = (world.servers[server].id, world.servers[server].bays[0].drive);
        world.tell(2, Endpoint::Shard(from), ToManager::Announced(vec![(drive, known)]));
    }
    world.tick();

    let map_version = Some(world.etcd.version());
    let entries = world.catalogs.entries.iter();
    let saved = entries.map(|(&(group, _), it)| Saved { map_version, ..it.saved_in(group) });
    world.tell(2, Endpoint::Shard(world.servers[0].id), ToManager::Saved(saved.collect()));
    assert_eq!(world.answer(call).unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(world.managers[2].fork.as_ref().unwrap().version(), before);
}

/// The first two servers go on alone. Then etcd is taken back, and only the others are started.
fn assert_that_the_others_cannot_confirm(world: &mut World) {
    world.run(2);
    let old = world.etcd.clone();
    set_up(world, |server| server < 2);
    world.call(0, Request::Scrub).unwrap();
    world.run(2);
    world.etcd = old;
    restart_managers(world);
    set_up(world, |server| server >= 2);
    world.run(3);
    assert_all_refuse(world, UNCONFIRMED);
}

#[test]
fn the_half_that_was_dark_cannot_confirm_the_map_that_it_remembers() {
    let mut world = World::healthy(4, 4, 3);
    let copies = |world: &World, servers: std::ops::Range<usize>| -> usize {
        world.servers[servers].iter().flat_map(|it| &it.bays).map(|it| world.load(it.drive)).sum()
    };
    assert_eq!(copies(&world, 0..2), copies(&world, 2..4));
    assert_that_the_others_cannot_confirm(&mut world);
}

/// Two racks of five can do nothing that the other three could undo, and three leave the other two behind.
#[test]
fn racks_that_were_dark_cannot_confirm_a_map_that_lacks_a_change() {
    let mut world = World::healthy(5, 5, 3);
    start(&mut world, 0, "a", 1);
    world.volume(0, create("db", 1 << 30, 1));
    world.run(2);
    let (old, entries) = (world.etcd.clone(), world.catalogs.entries.clone());
    set_up(&mut world, |server| server < 2);
    assert_waits(&mut world, snapshot("first"));
    world.to_lanes.clear();
    assert!((0..50).all(|_| try_to_start(&mut world, 2).is_none()));
    assert!(world.catalogs.entries == entries);

    world.servers[2].up = true;
    world.call(0, snapshot("second")).unwrap();
    (world.etcd, world.to_lanes) = (old, Vec::new());
    restart_managers(&mut world);
    set_up(&mut world, |server| server >= 3);
    world.run(3);
    assert_all_refuse(&mut world, UNCONFIRMED);
}

/// The manager was frozen, and finds the reports in its sockets.
#[test]
fn reports_from_before_the_map_was_read_do_not_confirm_it() {
    let mut world = World::healthy(3, 3, 1);
    let working = world.servers.iter().flat_map(|it| it.working()).collect();
    let reports = world.servers.iter().map(|it| (it.id, it.report(&working, &world.script)));
    let reports = Vec::from_iter(reports);
    world.etcd = change_and_copy(&mut world);
    set_up(&mut world, |_| false);
    restart_managers(&mut world);
    world.run(1);
    for (shard, report) in reports {
        world.tell(0, Endpoint::Shard(shard), ToManager::Report(report));
    }
    world.run(1);
    assert_all_refuse(&mut world, UNCONFIRMED);
}

/// The four that run hold enough groups to save the change, but the five could confirm a map without it.
#[test]
fn a_change_is_neither_saved_nor_done_while_a_read_quorum_is_dark() {
    let mut world = World::healthy(3, 9, 1);
    world.volume(0, create("db", 1 << 30, 1));
    world.run(2);
    let entries = world.catalogs.entries.clone();
    let is_dark = |server| [1, 3, 4, 6, 7].contains(&server);
    set_up(&mut world, |server| !is_dark(server));
    assert_waits(&mut world, snapshot("first"));
    assert!(world.catalogs.entries == entries);

    // One more makes a write quorum, and so one of the five knows.
    world.servers[1].up = true;
    world.run(2);
    assert_eq!(world.volume(0, Request::Show { name: "db".into() }).snapshots, 1);
}

/// The power goes before any drive could have heard of the change in answer to a report.
#[test]
fn no_read_quorum_confirms_a_map_without_a_change_that_was_done() {
    let mut world = World::healthy(3, 9, 1);
    world.volume(0, create("db", 1 << 30, 1));
    world.run(2);
    let old = world.etcd.clone();
    world.script.nobody_reports = true;
    world.volume(0, Request::Resize { name: "db".into(), size_bytes: 2 << 30 });
    let version = old.version();
    let bays = world.servers.iter().flat_map(|server| &server.bays);
    assert!(bays.into_iter().all(|bay| bay.map_versions.newest > Some(version)));

    (world.etcd, world.script.nobody_reports) = (old, false);
    restart_managers(&mut world);
    world.run(3);
    assert_all_refuse(&mut world, REBUILD);
}

/// The managers follow the restored etcd as if it were the empty one's future, by its watch or a load.
#[test]
fn the_confirmation_of_an_empty_etcd_does_not_cover_a_map_that_replaces_it() {
    for is_watched in [true, false] {
        let mut world = World::healthy(3, 3, 1);
        let old = std::mem::take(&mut world.etcd);
        set_up(&mut world, |_| false);
        restart_managers(&mut world);
        world.run(2);
        world.etcd = old;
        world.managers.iter_mut().for_each(|node| node.watch_stalled = !is_watched);
        world.run(3);
        assert_all_refuse(&mut world, UNCONFIRMED);
        set_up(&mut world, |_| true);
        world.run_until_healthy(10);
    }
}

/// Nothing shows whether the etcd that it was copied from went on to report the change as done.
#[test]
fn a_copy_from_the_middle_of_a_change_does_not_deny_that_change() {
    let mut world = World::healthy(3, 3, 1);
    let groups = world.volume(0, create("db", 1 << 30, 1)).groups;
    world.catalogs.deaf_groups.extend(groups);
    assert_waits(&mut world, snapshot("first"));
    restart_managers(&mut world);
    world.run(2);
    let snapshot = SnapshotName { volume: "db".into(), name: "first".into() };
    assert_waits(&mut world, Request::ShowSnapshot { snapshot });
    assert!(world.call(0, Request::List(Default::default())).is_ok(), "it waits only once");

    world.catalogs.deaf_groups.clear();
    assert_eq!(world.volume(0, Request::Show { name: "db".into() }).snapshots, 1);
}

#[test]
fn a_blank_drive_that_enrolled_in_an_emptied_etcd_enrols_again() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[2].bays[0] = Bay { known_starts: Some(1), ..Bay::blank(DriveId(99)) };
    world.run(2);
    world.run_until_healthy(20);
    assert!(world.load(DriveId(99)) > 0);
}

/// It was sent before the copy's last moment, and has been on its way ever since.
#[test]
fn a_late_transaction_does_not_make_an_old_map_current() {
    repeat_a_transaction_late(|_, _| 100);
}

#[test]
fn a_late_transaction_does_not_pass_for_the_lost_one_whose_revision_it_takes() {
    repeat_a_transaction_late(|old, lost| lost.version().revision - old.revision() - 1);
}

/// Another program first writes so many keys to the copy.
fn repeat_a_transaction_late(foreign_writes: impl Fn(&Etcd, &Etcd) -> u64) {
    let mut world = World::healthy(3, 3, 1);
    world.managers.truncate(1);
    world.call(0, Request::Scrub).unwrap();
    world.run(2);
    let mut old = world.etcd.clone();
    world.ask(0, Request::Scrub);
    let (node, mut late) = (&mut world.managers[0], Vec::new());
    while late.is_empty() {
        node.core.advance(world.now);
        let Some(etcd::Request::Transact { id, swaps, .. }) = node.core.poll_etcd() else {
            panic!()
        };
        world.etcd.transact(&swaps);
        node.core.handle_etcd(world.now, etcd::Event::Done { id, revision: world.etcd.revision() });
        late = swaps;
    }
    (0..3).for_each(|_| drop(world.call(0, Request::Scrub).unwrap()));
    world.run(2);
    for value in 0..foreign_writes(&old, &world.etcd) {
        let writes = vec![Change { key: "other/key".into(), value: Some(vec![value as u8]) }];
        old.transact(&[Swap { guards: Vec::new(), writes }]);
    }
    old.transact(&late);
    world.etcd = old;
    restart_managers(&mut world);
    world.run(3);
    assert_says(&world.status(0), REBUILD);
}

/// Each side of the fork reaches half of the drives, and either half is a write quorum.
#[test]
fn the_sides_of_a_live_fork_cannot_both_change_one_volume() {
    let mut world = World::healthy(6, 6, 1);
    world.volume(0, create("db", 1 << 30, 1));
    world.run(2);
    (world.managers[2].fork, world.script.nobody_reports) = (Some(world.etcd.clone()), true);
    set_up(&mut world, |server| server < 3);
    let is_grown =
        world.call(0, Request::Resize { name: "db".into(), size_bytes: 2 << 30 }).is_ok();
    set_up(&mut world, |server| server >= 3);
    let is_taken = world.call(2, snapshot("first")).is_ok();

    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |_| true);
    world.script.nobody_reports = false;
    rebuild(&mut world, 0, APPLY);
    let found = world.volume(0, Request::Show { name: "db".into() });
    assert!(
        (!is_grown || found.size_bytes == 2 << 30) && (!is_taken || found.snapshots == 1),
        "a command that succeeded was undone"
    );
}

/// The copy has the snapshot's intent, and not the transaction that ended it.
#[test]
fn a_forced_detach_cancels_no_finished_change_in_a_copy_from_its_middle() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    let groups = world.volume(0, create("db", 1 << 30, 1)).groups;
    world.volume(0, attach("a", false));
    world.run(2);
    world.script.nobody_reports = true;
    let call = world.ask(0, snapshot("first"));
    while !world.etcd.entries.keys().any(|key| key.contains("volume-intents")) {
        world.tick();
    }
    let old = world.etcd.clone();
    world.answer(call).unwrap();

    (world.etcd, world.script.nobody_reports) = (old, false);
    world.catalogs.deaf_groups.extend(groups);
    restart_managers(&mut world);
    world.run(2);
    let is_detached = world.call(0, Request::Detach { name: "db".into(), force: true }).is_ok();
    world.catalogs.deaf_groups.clear();
    world.run(2);
    let is_undone =
        is_detached && world.volume(0, Request::Show { name: "db".into() }).snapshots == 0;
    assert!(!is_undone, "a command that succeeded was undone");
}

/// Gives a copy of etcd that has the call's intent. The drives note that, and nothing afterwards.
fn copy_from_the_middle(world: &mut World, request: Request) -> (u64, Etcd) {
    world.run(2);
    world.script.nobody_reports = true;
    let (saved, call) = (world.catalogs.entries.clone(), world.ask(0, request));
    while world.catalogs.entries == saved {
        world.tick();
    }
    assert!(world.etcd.entries.keys().any(|key| key.contains("volume-intents")));
    (call, world.etcd.clone())
}

/// In that copy, a delete of its parent would cancel the clone.
#[test]
fn no_copy_from_the_middle_of_a_command_that_succeeded_is_confirmed() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", 1 << 30, 1));
    run(&mut world, [snapshot("gold")]);
    let (call, old) = copy_from_the_middle(&mut world, clone("db@gold", "copy"));
    world.answer(call).unwrap();

    (world.etcd, world.script.nobody_reports) = (old, false);
    restart_managers(&mut world);
    world.run(3);
    assert_all_refuse(&mut world, REBUILD);
}

/// That copy would not list the volume until its groups served.
#[test]
fn no_copy_from_the_middle_of_a_creation_that_succeeded_is_confirmed() {
    let mut world = World::healthy(3, 3, 1);
    let (call, old) = copy_from_the_middle(&mut world, create("db", 1 << 30, 1));
    world.answer(call).unwrap();

    (world.etcd, world.script.nobody_reports) = (old, false);
    restart_managers(&mut world);
    world.run(3);
    assert_all_refuse(&mut world, REBUILD);
}

/// The guest has been moved to a new layer, and the drives that took its writes there are dark.
#[test]
fn a_forced_detach_keeps_a_change_that_a_guest_may_depend_on() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    let groups = world.volume(0, create("db", 1 << 30, 1)).groups;
    world.volume(0, attach("a", false));
    let (call, old) = copy_from_the_middle(&mut world, snapshot("first"));
    set_up(&mut world, |_| false);
    assert_eq!(world.answer(call).unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(grants(&mut world, "a")[0].volume.layer.0, 1);

    (world.etcd, world.script.nobody_reports) = (old, false);
    world.catalogs.deaf_groups.extend(groups);
    set_up(&mut world, |_| true);
    restart_managers(&mut world);
    world.run(2);
    assert_eq!(world.volume(0, Request::Detach { name: "db".into(), force: true }).gateway, None);
    world.catalogs.deaf_groups.clear();
    world.run(2);
    let found = world.volume(0, Request::Show { name: "db".into() });
    assert_eq!((found.snapshots, found.gateway), (1, None));
}

#[test]
fn map_confirm_is_remembered_when_the_managers_restart() {
    let mut world = World::healthy(3, 3, 1);
    set_up(&mut world, |server| server == 0);
    restart_managers(&mut world);
    world.run(6);
    world.call(0, Request::ConfirmMap).unwrap();
    world.call(0, Request::List(Default::default())).unwrap();

    restart_managers(&mut world);
    world.run(10);
    let status = world.status(0);
    let asks_again = status.problems.iter().any(|it| it.remedy.contains("holdfast map confirm"));
    assert!(!asks_again, "the managers ask for the operator's word again");
}
