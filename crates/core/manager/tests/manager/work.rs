//! A manager's work follows what has changed, and not the fleet's size. These count it, and time nothing.

use holdfast_block::GroupId;
use holdfast_manager::api::{Attach, NewVolume, Request, Response, VolumeState};
use holdfast_map::{Endpoint, GroupRecord, Proposal};
use holdfast_wire::control::{self, CopyState, LaneReport, Sequel, ToManager};
use holdfast_wire::{Message, Node};

use crate::server::proposing;
use crate::volumes::{lane, start, volume_report};
use crate::world::{World, create};

fn attach(number: usize) -> Request {
    let how = Attach { gateway: Some("a".into()), ..Attach::default() };
    Request::Attach { name: format!("v{number}"), how }
}

fn call_at_once(world: &mut World, requests: impl Iterator<Item = Request>) {
    let calls = Vec::from_iter(requests.map(|it| world.ask(0, it)));
    calls.into_iter().for_each(|it| drop(world.answer_soon(it).unwrap()));
}

/// The first so many are attached.
fn world_with(volumes: usize, attached: usize) -> World {
    let mut world = World::healthy(3, 6, 2);
    start(&mut world, 0, "a", 1);
    call_at_once(&mut world, (0..volumes).map(|it| create(&format!("v{it}"), 1 << 30, 1)));
    call_at_once(&mut world, (0..attached).map(attach));
    world.run(2);
    world
}

fn records_read(world: &mut World, act: impl FnOnce(&mut World)) -> u64 {
    let before = world.managers[0].core.records_read();
    act(world);
    world.managers[0].core.records_read() - before
}

fn propose_a_drop(world: &mut World, number: usize) {
    let before = world.groups().remove(number);
    let GroupRecord { id: group, config, primary, .. } = before;
    let (counted, witnesses) = (before.counted().take(2).collect(), Vec::new());
    let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: false };
    world.tell(0, Endpoint::Shard(world.servers[0].id), proposing(vec![proposal]));
}

#[test]
fn attaches_to_one_gateway_share_their_transactions() {
    let mut world = world_with(100, 0);
    let before = world.etcd.revision();
    call_at_once(&mut world, (0..100).map(attach));
    assert!(world.etcd.revision() - before <= 4, "{}", world.etcd.revision() - before);
}

#[test]
fn an_attach_reads_as_much_however_many_volumes_its_gateway_has() {
    let [few, many] = [10, 1000].map(|attached| {
        let mut world = world_with(1100, attached);
        // The gateway has said nothing, so it is sent one whole list for all of these.
        let busy = records_read(&mut world, |world| {
            (1000..1100).for_each(|it| _ = world.ask(0, attach(it)));
            world.run(4);
        });
        busy.saturating_sub(records_read(&mut world, |world| world.run(4))) / 100
    });
    assert!(few > 0 && many <= few * 2, "{few} records, and then {many}");
}

#[test]
fn a_list_of_jobs_reads_as_much_however_many_volumes_there_are() {
    let [few, many] = [10, 1000].map(|volumes| {
        let mut world = world_with(volumes, 0);
        let list = Request::Job(holdfast_manager::api::JobRequest::List(Default::default()));
        let busy = records_read(&mut world, |world| {
            (0..100).for_each(|_| _ = world.ask(0, list.clone()));
            world.run(4);
        });
        busy.saturating_sub(records_read(&mut world, |world| world.run(4))) / 100
    });
    assert!(few > 0 && many <= few * 2, "{few} records, and then {many}");
}

#[test]
fn a_report_reads_as_much_however_many_servers_there_are() {
    let [few, many] = [12, 60].map(|servers| {
        let mut world = World::healthy(6, servers, 4);
        let working = world.servers.iter().flat_map(|it| it.working()).collect();
        let (from, report) =
            (world.servers[0].id, world.servers[0].report(&working, &world.script));
        records_read(&mut world, |it| it.tell(0, Endpoint::Shard(from), ToManager::Report(report)))
    });
    assert!(many <= few, "{few} records, and then {many}");
}

#[test]
fn a_failover_overtakes_more_commands_than_etcd_can_be_sent() {
    let mut world = world_with(1100, 0);
    let calls = Vec::from_iter((0..1100).map(|it| world.ask(0, attach(it))));
    world.tick();
    world.managers[0].held_edits = Some(Vec::new());
    (0..10).for_each(|_| world.tick());

    let config = world.groups()[0].config;
    let held = world.managers[0].held_edits.take();
    propose_a_drop(&mut world, 0);
    world.tick();
    assert_eq!(world.groups()[0].config, config + 1);

    world.managers[0].held_edits = held;
    world.release_edits(0);
    calls.into_iter().for_each(|it| drop(world.answer_soon(it).unwrap()));
}

#[test]
fn calls_for_the_status_share_one_look_and_wait_for_a_failover() {
    let mut world = World::healthy(3, 6, 2);
    world.run(2);
    let status = || Request::Status { fresh: false };
    let one = records_read(&mut world, |world| drop(world.managers[0].core.status(world.now)));
    let before = world.managers[0].records_read_aside;
    call_at_once(&mut world, (0..50).map(|_| status()));
    let many = world.managers[0].records_read_aside - before;
    assert!(one <= many && many < one * 3, "{one} records, and then {many}");

    let call = world.ask(0, status());
    for number in 0..20 {
        propose_a_drop(&mut world, number);
        world.tick();
    }
    assert!(world.answer_if_given(call).is_none());
    assert!(matches!(world.answer(call), Ok(Response::Status(_))));
}

#[test]
fn the_deciding_thread_reads_as_much_for_a_status_however_many_servers_there_are() {
    let [few, many] = [12, 60].map(|servers| {
        let mut world = World::healthy(6, servers, 4);
        world.script.nobody_reports = true;
        // Whatever the reports have put on its agenda.
        (0..30).for_each(|_| world.tick());
        let mut read = |act: &dyn Fn(&mut World)| {
            records_read(&mut world, |world| {
                act(world);
                (0..10).for_each(|_| world.tick());
            })
        };
        let asked = read(&|world| _ = world.ask(0, Request::Status { fresh: false }));
        let looked = asked.saturating_sub(read(&|_| {}));
        (looked, records_read(&mut world, |world| drop(world.managers[0].core.status(world.now))))
    });
    assert!(many.1 > few.1 * 4 && many.0 < few.1 / 2, "{few:?} records, and then {many:?}");
}

#[test]
fn a_failover_and_a_command_go_on_while_a_look_is_under_way() {
    let mut world = world_with(1, 0);
    let config = world.groups()[0].config;
    world.managers[0].holds_looks = true;
    let call = world.ask(0, Request::Status { fresh: false });
    world.run(1);
    propose_a_drop(&mut world, 0);
    world.tick();
    assert_eq!(world.groups()[0].config, config + 1);
    world.call(0, attach(0)).unwrap();
    assert!(world.answer_if_given(call).is_none());
    world.managers[0].holds_looks = false;
    assert!(matches!(world.answer(call), Ok(Response::Status(_))));
}

#[test]
fn only_copies_that_have_changed_are_checked_however_many_there_are() {
    for servers in [12, 60] {
        let mut world = World::healthy(6, servers, 4);
        world.script.standbys_report = true;
        world.run(30);
        let mut checked = |act: &dyn Fn(&mut World)| {
            let before = world.managers[0].core.copies_checked();
            act(&mut world);
            world.run(3);
            world.managers[0].core.copies_checked() - before
        };
        assert_eq!(checked(&|_| {}), 0);
        let after_a_drop = checked(&|world| propose_a_drop(world, 0));
        assert!((5..=30).contains(&after_a_drop), "{after_a_drop} among {servers} servers");
    }
}

#[test]
fn a_manager_that_has_missed_a_report_asks_for_a_whole_one() {
    let mut world = world_with(1, 1);
    let working = world.servers.iter().flat_map(|it| it.working()).collect();
    let sequel = Sequel { number: 9, follows: Some(8) }.into();
    let report = control::Report { sequel, ..world.servers[0].report(&working, &world.script) };
    for (from, message) in [
        (Endpoint::Shard(world.servers[0].id), ToManager::Report(report)),
        (Endpoint::Lane(lane("a")), ToManager::LaneReport(LaneReport { sequel, ..<_>::default() })),
    ] {
        world.tell(0, from, message);
        let mut sent = std::iter::from_fn(|| world.managers[0].core.poll_message());
        assert!(sent.any(|it| it.to == from && matches!(it.message, Message::Ping { .. })));
    }
}

#[test]
fn a_shards_changes_count_only_with_the_report_that_they_follow() {
    let mut world = World::healthy(3, 6, 2);
    let working = world.servers.iter().flat_map(|it| it.working()).collect();
    let from = Endpoint::Shard(world.servers[0].id);
    let mut reports = [1, 2, 3].map(|number| control::Report {
        sequel: Sequel { number, follows: None }.into(),
        ..world.servers[0].report(&working, &world.script)
    });
    let mut copies = reports[2].drives[0].copies.iter_mut();
    copies.find(|it| it.state == CopyState::Serving).unwrap().state = CopyState::Peering;
    let mut not_serving_after = |report| {
        world.tell(0, from, ToManager::Report(report));
        world.managers[0].core.status(world.now).groups.not_serving
    };
    let [second, third] = [1, 2].map(|it| reports[it].changes_since(&reports[it - 1]).unwrap());
    assert_eq!(third.drives.iter().map(|it| it.copies.len()).sum::<usize>(), 1);
    let told = [reports[0].clone(), third.clone(), second, third];
    assert_eq!(told.map(&mut not_serving_after), [0, 0, 0, 1]);
}

#[test]
fn a_lanes_changes_count_only_with_the_report_that_they_follow() {
    let mut world = world_with(2, 2);
    let show = |world: &mut World, name: &str| world.volume(0, Request::Show { name: name.into() });
    let volumes = ["v0", "v1"].map(|name| show(&mut world, name));
    let mut states_after = |number, follows, told: usize, state: control::VolumeState| {
        let report = LaneReport {
            volumes: volumes[..told].iter().map(|it| volume_report(it, state.clone())).collect(),
            sequel: Sequel { number, follows }.into(),
            ..LaneReport::default()
        };
        world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
        ["v0", "v1"].map(|name| show(&mut world, name).state)
    };
    let (waiting, serving) = (VolumeState::Waiting, VolumeState::Serving);
    assert_eq!(states_after(1, None, 2, control::VolumeState::Waiting), [waiting; 2]);
    assert_eq!(states_after(3, Some(2), 1, control::VolumeState::Serving), [waiting; 2]);
    assert_eq!(states_after(2, Some(1), 1, control::VolumeState::Serving), [serving, waiting]);
}

#[test]
fn a_new_volume_reads_as_much_however_many_pools_share_its_batch() {
    let [one, four] = [1, 4].map(|used| {
        let names = ["a", "b", "c", "d"];
        let mut world = crate::pools::world_of(&names.map(|it| (it, "nvme", 24)));
        let create = |number: usize| {
            let Request::Create(new) = create(&format!("v{number}"), 1 << 20, 1) else { panic!() };
            Request::Create(NewVolume { pool: Some(names[number % used].into()), ..new })
        };
        (0..32).for_each(|it| _ = world.ask(0, create(it)));
        records_read(&mut world, World::tick)
    });
    assert!(four <= one * 3 / 2, "{one} records, and then {four}");
}

/// The pause between whole reports is two seconds here.
#[test]
fn a_large_fleet_repeats_for_a_searching_lane_only_what_has_changed() {
    let mut world = World::healthy(6, 64, 12);
    start(&mut world, 0, "a", 1);
    call_at_once(&mut world, (0..5).map(|it| create(&format!("v{it}"), 1 << 30, 1)));
    call_at_once(&mut world, (0..5).map(attach));
    world.run(2);
    let (from, revision) = (Endpoint::Lane(lane("a")), world.etcd.revision());
    // Gives the number of grants and of routes in the answer.
    let search = |world: &mut World, groups: u32| {
        world.to_lanes.clear();
        let lost_groups = (0..groups).map(GroupId).collect();
        let report = LaneReport { revision, lost_groups, ..LaneReport::default() };
        world.tell(0, from, ToManager::LaneReport(report));
        (0..5).for_each(|_| world.tick());
        world.to_lanes.iter().find_map(|(_, it)| match it {
            control::FromManager::Grants { grants, routes, .. } => {
                Some((grants.len(), routes.len()))
            }
            _ => None,
        })
    };
    assert_eq!(search(&mut world, 3), Some((5, 3)));
    assert_eq!(search(&mut world, 3), None);
    assert_eq!(search(&mut world, 4), Some((0, 1)));
    let group = world.groups().remove(0);
    world.put_group(&GroupRecord { config: group.config + 1, ..group });
    world.tick();
    assert_eq!(search(&mut world, 4), Some((0, 1)));

    world.managers[0].core.handle_link_down(world.now, from);
    assert_eq!(search(&mut world, 4), Some((5, 4)));
    world.servers[0].bays[0].starts += 1;
    world.servers[0].bays[0].known_starts = None;
    world.run(1);
    assert_eq!(search(&mut world, 4), Some((0, 4)), "a drive has started again");
    world.run(1);
    assert_eq!(search(&mut world, 4), Some((5, 4)));
}

#[test]
fn superseded_reports_are_checked_with_the_one_that_follows_them() {
    let mut world = World::healthy(3, 6, 2);
    world.script.nobody_reports = true;
    let working = world.servers.iter().flat_map(|it| it.working()).collect();
    let (shard, now) = (world.servers[0].id, world.now);
    let mut last = world.servers[0].report(&working, &world.script);
    last.drives.iter_mut().for_each(|it| it.copies.sort_by_key(|it| it.group));
    let core = &mut world.managers[0].core;
    let mut checked = |report: control::Report, is_superseded| {
        let before = core.copies_checked();
        match is_superseded {
            true => core.handle_superseded_report(now, shard, report),
            false => core.handle_message(
                now,
                Endpoint::Shard(shard),
                Message::ToManager(ToManager::Report(report)),
            ),
        }
        core.copies_checked() - before
    };
    let all = checked(last.clone(), false);
    let unchanged = last.changes_since(&last).unwrap();
    let at_rest = checked(unchanged.clone(), false);
    assert!(at_rest + 2 < all, "{at_rest} of {all}");
    for copy in [0, 1] {
        let mut next = last.clone();
        next.drives[0].copies[copy].is_damaged = true;
        assert_eq!(checked(next.changes_since(&last).unwrap(), true), 0);
        last = next;
    }
    assert_eq!(checked(unchanged.clone(), false), at_rest + 2);
    assert_eq!(checked(last, true), 0);
    assert_eq!(checked(unchanged, false), all);
}
