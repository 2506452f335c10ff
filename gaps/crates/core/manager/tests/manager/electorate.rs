//! Who has a vote does not depend on where the copies are, and changes only with a quorum's knowledge.

use holdfast_block::DriveId;
use holdfast_manager::api::{ErrorKind, MapRebuildState as State, Place, PlaceKind, Request};
use holdfast_map::Endpoint;
use holdfast_wire::control::{DriveState, ToManager};

use crate::announcements::{gone_on_alone, try_to_start, with_survivors_that_go_on};
use crate::intents::{assert_waits, snapshot};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, names, rebuild};
use crate::old_maps::{restart_managers, set_up};
use crate::server::{Bay, Server};
use crate::world::{GRACE_S, World, assert_says, create};

const SIZE: u64 = 1 << 30;
const UNCONFIRMED: &str = "until the drives have confirmed";

fn with_a_volume(racks: usize, servers: usize) -> World {
    let mut world = World::healthy(racks, servers, 1);
    world.volume(0, create("db", SIZE, 1));
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    world
}

fn rebuild_without(world: &mut World, server: usize) {
    world.servers[server].up = false;
    world.run(GRACE_S + 20);
    assert_eq!(world.load(world.servers[server].bays[0].drive), 0);
}

/// Their racks' other servers have been rebuilt onto them, and have come back empty.
#[test]
fn four_servers_of_six_go_on_although_the_other_two_hold_most_copies() {
    let mut world = with_a_volume(3, 6);
    for server in [3, 4] {
        rebuild_without(&mut world, server);
        world.servers[server].up = true;
        world.run_until_healthy(10);
    }
    (world.script.slow_catch_up, world.script.survivors_go_on) = (true, true);
    world.introduce_managers();
    world.run(1);
    set_up(&mut world, |server| server > 1);
    world.run(20);
    let alone = gone_on_alone(&world);
    assert!(alone.len() == world.groups().len() && alone.iter().all(|it| !it.unannounced));
    world.call(0, snapshot("first")).unwrap();
}

#[test]
fn a_dead_server_that_has_been_rebuilt_is_not_waited_for_beside_a_dark_rack() {
    let mut world = with_a_volume(3, 6);
    rebuild_without(&mut world, 4);
    set_up(&mut world, |server| server % 3 != 0 && server != 4);
    restart_managers(&mut world);
    world.run(2);
    world.call(0, snapshot("first")).unwrap();
}

/// Six are to be added to the three. Racks of their own make them a read quorum by themselves.
fn add_six_servers(world: &mut World) {
    world.servers.extend((3..9).map(|number| Server::new(number, number, 1)));
}

#[test]
fn new_servers_are_no_quorum_until_the_old_ones_have_noted_them() {
    let mut world = with_a_volume(3, 3);
    world.servers[..2].iter_mut().for_each(|server| server.bays[0].notes_versions = false);
    add_six_servers(&mut world);
    world.run(5);
    set_up(&mut world, |server| server >= 2);
    assert_waits(&mut world, snapshot("first"));
    assert_eq!(try_to_start(&mut world, 1), None);
}

/// The old servers take the copy's electorate for the present one, and the new ones have gone on.
#[test]
fn a_copy_from_the_middle_of_a_change_of_the_electorate_needs_both_to_confirm_it() {
    let mut world = with_a_volume(3, 3);
    world.run(2);
    world.catalogs.deaf_groups.extend(world.groups().iter().map(|group| group.id));
    add_six_servers(&mut world);
    // Their enrolments are made together, so that one change takes them all in.
    for server in 3..9 {
        let (from, enrolment) = (world.servers[server].id, world.servers[server].enrolment(0));
        world.tell(0, Endpoint::Shard(from), ToManager::Enrol(enrolment));
    }
    (0..5).for_each(|_| world.tick());
    let working = world.servers.iter().flat_map(Server::working).collect();
    for (manager, server) in (0..3).flat_map(|it| (3..9).map(move |server| (it, server))) {
        let report = world.servers[server].report(&working, &world.script);
        world.tell(manager, Endpoint::Shard(world.servers[server].id), ToManager::Report(report));
    }
    world.run(1);
    restart_managers(&mut world);
    set_up(&mut world, |server| server < 3);
    world.run(3);
    assert_says(&world.status(0), UNCONFIRMED);
}

/// The old servers hold every copy that they know of, but the others could have founded more groups.
#[test]
fn a_rebuild_needs_a_read_quorum_of_the_electorate_that_the_catalogs_hold() {
    let mut world = with_a_volume(3, 3);
    // So small that no group is founded on them.
    add_six_servers(&mut world);
    world.servers[3..].iter_mut().for_each(|server| server.bays[0].blocks = 1);
    world.run(2);
    assert!(world.servers[3..].iter().all(|server| world.load(server.bays[0].drive) == 0));
    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |server| server < 4);
    let refused = rebuild(&mut world, 0, APPLY);
    assert_eq!(refused.state, State::Refused);
    assert!(refused.findings.unwrap().needed_drives.iter().any(|it| it.server == "server8"));

    world.servers[4].up = true;
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert_eq!(names(&mut world), ["db"]);
}

/// The other five could confirm a copy of etcd from before, and serve the same groups.
#[test]
fn four_servers_of_nine_give_no_group_a_new_member() {
    let mut world = with_survivors_that_go_on(3, 9, 1);
    set_up(&mut world, |server| ![1, 3, 4, 6, 7].contains(&server));
    world.run(GRACE_S + 10);
    assert_eq!(world.most_members(), 3);
}

#[test]
fn half_of_the_servers_change_no_volume_without_most_managers_and_say_so() {
    let mut world = with_a_volume(3, 6);
    set_up(&mut world, |server| server < 3);
    world.run(6);
    assert_waits(&mut world, snapshot("first"));
    assert_says(&world.status(0), "no volume can be changed");
    world.call(0, Request::ConfirmMap).unwrap();
    world.call(1, snapshot("second")).unwrap();
}

/// The first try was held up on its way, and the operator's second has long been overtaken.
#[test]
fn drives_that_were_given_up_are_waited_for_again_once_they_have_returned() {
    let mut world = with_a_volume(3, 3);
    set_up(&mut world, |server| server == 0);
    world.run(6);
    let seen = world.status(0).revision;
    world.call_as_of(0, Request::ConfirmMap, seen).unwrap();
    set_up(&mut world, |_| true);
    world.run_until_healthy(10);

    set_up(&mut world, |server| server == 0);
    for restarts in [false, true] {
        if restarts {
            restart_managers(&mut world);
        }
        world.run(7);
        let late = world.call_as_of(0, Request::ConfirmMap, seen).unwrap_err();
        assert_eq!(late.kind, ErrorKind::Outdated);
        assert_says(&world.status(0), "holdfast map confirm");
    }
}

/// A copy of etcd has the operator's word, and the drives that were given up return without the others.
#[test]
fn drives_that_were_given_up_cannot_go_on_behind_the_others_backs() {
    let mut world = with_a_volume(6, 6);
    set_up(&mut world, |server| server < 2);
    world.run(6);
    world.call(0, Request::ConfirmMap).unwrap();
    world.run(2);
    set_up(&mut world, |server| server >= 2);
    world.run(6);
    assert_waits(&mut world, snapshot("first"));

    // The operator can change sides.
    world.call(0, Request::ConfirmMap).unwrap();
    world.call(0, snapshot("second")).unwrap();
}

/// Drives that have restarted are not up until the map has been confirmed, and blank ones are not in it.
#[test]
fn an_operator_confirms_the_map_after_a_power_cut_in_which_most_drives_were_destroyed() {
    for destroyed in [2, 3] {
        let mut world = with_a_volume(3, 3);
        for server in &mut world.servers[..destroyed] {
            server.bays[0] = Bay::blank(DriveId(server.bays[0].drive.0 + 1));
            server.routes.clear();
        }
        world.servers[2].bays[0].known_starts = None;
        restart_managers(&mut world);
        for _ in 1..destroyed {
            world.run(7);
            assert_says(&world.status(0), "holdfast map confirm");
            world.call(0, Request::ConfirmMap).unwrap();
        }
        world.run(2);
        let problems = world.status(0).problems;
        assert!(problems.iter().all(|it| !it.remedy.contains("map confirm")), "{problems:#?}");
    }
}

/// Its predecessors must not keep most of its server's vote, for then one more loss leaves no quorum.
#[test]
fn a_drive_that_is_replaced_again_and_again_has_its_servers_whole_vote() {
    let mut world = with_a_volume(3, 3);
    for number in [2, 2, 2, 1] {
        let server = &mut world.servers[number];
        server.bays[0] = Bay::blank(DriveId(server.bays[0].drive.0 + 1));
        server.routes.clear();
        (0..90).for_each(|_| world.tick());
    }
    world.run(15);
    let problems = world.status(0).problems;
    assert!(problems.iter().all(|it| !it.remedy.contains("map confirm")), "{problems:#?}");
}

/// The report makes managers suspect a twin, whose slot shows nothing.
#[test]
fn a_replaced_drive_regains_no_vote_by_a_late_report() {
    let mut world = with_a_volume(3, 3);
    let server = &mut world.servers[2];
    let (from, late) =
        (Endpoint::Shard(server.id), server.report(&Default::default(), &world.script));
    server.bays[0] = Bay::blank(DriveId(server.bays[0].drive.0 + 1));
    server.routes.clear();
    world.run(3);
    (0..3).for_each(|manager| world.tell(manager, from, ToManager::Report(late.clone())));
    world.run(3);
    world.servers[1].up = false;
    world.run(10);
    let problems = world.status(0).problems;
    assert!(problems.iter().all(|it| !it.remedy.contains("map confirm")), "{problems:#?}");
}

fn server(number: usize) -> Place {
    Place { kind: PlaceKind::Server, name: format!("server{number}") }
}

#[test]
fn servers_that_have_been_drained_can_be_switched_off() {
    let mut world = with_a_volume(3, 6);
    (0..3).for_each(|it| drop(world.call(0, Request::Drain { place: server(it) }).unwrap()));
    world.run(120);
    set_up(&mut world, |server| server >= 3);
    world.call(0, snapshot("first")).unwrap();
}

#[test]
fn managers_that_disagree_about_an_empty_drive_do_not_fight_over_its_vote() {
    let mut world = with_a_volume(3, 6);
    rebuild_without(&mut world, 4);
    (world.servers[4].up, world.managers[2].deaf_to) = (true, [4].into());
    world.run(GRACE_S + 5);
    let before = world.etcd.revision();
    world.run(20);
    assert!(world.etcd.revision() - before < 10);
}

/// Two drives of three fail. They could work again after all, and confirm a copy of etcd from now while
/// the third is dark. So nothing may be done that such a copy would undo.
#[test]
fn drives_that_had_failed_return_and_confirm_no_old_map() {
    for are_replaced in [false, true] {
        let mut world = with_a_volume(3, 3);
        try_to_start(&mut world, 1);
        world.run(2);
        let old = world.etcd.clone();
        let spare = |it: &mut Server| {
            let mut bay = Bay::blank(DriveId(it.bays[0].drive.0 + u64::from(are_replaced)));
            if !are_replaced {
                (bay.state, bay.known_starts) = (DriveState::Failed("broken".into()), Some(1));
                (bay.takes_announcements, bay.notes_versions) = (false, false);
            }
            (std::mem::replace(&mut it.bays[0], bay), it.routes.clone())
        };
        let taken_out = Vec::from_iter(world.servers[1..].iter_mut().map(spare));
        world.run(GRACE_S + 10);
        let has_started = (0..20).any(|_| try_to_start(&mut world, 2).is_some());
        let status = world.status(0);

        for (server, (bay, routes)) in world.servers[1..].iter_mut().zip(taken_out) {
            (server.bays[0], server.routes) = (bay, routes);
        }
        world.etcd = old;
        restart_managers(&mut world);
        set_up(&mut world, |server| server > 0);
        world.run(3);
        assert!(!(has_started && world.status(0).map_current), "an old map is confirmed");
        assert_says(&status, "holdfast map confirm");
    }
}

/// They may have dropped the third copy under a map that etcd has lost, and may work again.
#[test]
fn a_survivor_waits_for_copies_that_had_failed_before_the_map_was_read() {
    let mut world = with_survivors_that_go_on(3, 12, 1);
    let group = world.groups().remove(0);
    for member in &group.members[1..] {
        world.servers[member.drive.0 as usize / 256].bays[0].state = DriveState::Failed("?".into());
    }
    restart_managers(&mut world);
    world.run(20);
    assert_eq!(gone_on_alone(&world), []);
    assert_says(&world.status(0), "may know of a newer one");

    world.call(0, Request::ConfirmMap).unwrap();
    world.run(5);
    assert!(gone_on_alone(&world).iter().any(|it| it.id == group.id && !it.unannounced));
}

#[test]
fn a_failed_drive_leaves_its_share_to_the_others_of_its_server() {
    let mut world = World::healthy(3, 3, 2);
    world.script.slow_catch_up = true;
    world.servers[1].bays[0].state = DriveState::Failed("broken".into());
    world.run(5);
    set_up(&mut world, |server| server > 0);
    restart_managers(&mut world);
    world.run(2);
    assert!(world.status(0).map_current);
}

fn half_that_has_gone_on(half: fn(usize) -> bool) -> World {
    let mut world = with_a_volume(3, 6);
    world.introduce_managers();
    set_up(&mut world, half);
    world.run(20);
    world
}

#[test]
fn either_half_of_the_servers_makes_itself_a_majority_until_the_other_returns() {
    let halves: [fn(usize) -> bool; 2] = [|it| it < 3, |it| it >= 3];
    for (half, other) in [(halves[0], halves[1]), (halves[1], halves[0])] {
        let mut world = half_that_has_gone_on(half);
        restart_managers(&mut world);
        world.run(2);
        world.call(0, snapshot("first")).unwrap();

        set_up(&mut world, |_| true);
        world.introduce_managers();
        world.run_until_healthy(20);
        set_up(&mut world, other);
        world.run(10);
        world.call(0, snapshot("second")).unwrap();
    }
}

#[test]
fn the_half_that_was_dark_confirms_no_map_and_starts_no_gateway() {
    let mut world = half_that_has_gone_on(|it| it < 3);
    set_up(&mut world, |it| it >= 3);
    world.run(10);
    assert_eq!(try_to_start(&mut world, 1), None);
    restart_managers(&mut world);
    world.run(3);
    assert_says(&world.status(0), UNCONFIRMED);
}

/// Each half has an etcd of its own, and two of the three managers follow the first.
#[test]
fn only_one_side_of_a_fork_takes_the_casting_vote() {
    let mut world = with_a_volume(3, 6);
    world.introduce_managers();
    world.managers[2].fork = Some(world.etcd.clone());
    world.managers[2].deaf_to = (0..3).collect();
    world.managers[..2].iter_mut().for_each(|node| node.deaf_to = (3..6).collect());
    world.managers.iter_mut().for_each(|node| node.is_walled_off = true);
    world.run(15);
    world.call(0, snapshot("first")).unwrap();
    assert!(world.call(2, snapshot("second")).is_err(), "both sides change a volume");
    assert_says(&world.status(2), "no more than half of the votes");
}

/// The other five could confirm a copy of etcd from before, and give the same numbers to other groups.
#[test]
fn four_servers_of_nine_found_no_groups() {
    let mut world = with_a_volume(3, 9);
    let before = world.groups().len();
    set_up(&mut world, |server| ![1, 3, 4, 6, 7].contains(&server));
    world.run(5);
    world.servers.extend((9..18).map(|number| Server::new(number, number % 3, 2)));
    world.run(30);
    assert_eq!(world.groups().len(), before, "groups are founded without a write quorum");

    world.servers[1].up = true;
    world.run(30);
    assert!(world.groups().len() > before);
}
