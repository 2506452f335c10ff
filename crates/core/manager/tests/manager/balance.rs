use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_manager::api::{Duty, ErrorKind, Maintenance, Place, PlaceKind, Request};
use holdfast_wire::control::DriveState;

use crate::server::{DRIVE_BLOCKS, Server};
use crate::world::{GRACE_S, World, assert_notes, assert_says, create};

fn place(kind: PlaceKind, name: &str) -> Place {
    Place { kind, name: name.to_owned() }
}

fn server(name: &str) -> Place {
    place(PlaceKind::Server, name)
}

fn maintenance(place: Place, seconds: u64, token: u64) -> Request {
    Request::StartMaintenance { place, maintenance: Maintenance { seconds, token: Some(token) } }
}

fn copies(world: &World) -> BTreeSet<(GroupId, DriveId)> {
    let groups = world.groups().into_iter();
    groups.flat_map(|it| it.members.into_iter().map(move |member| (it.id, member.drive))).collect()
}

impl World {
    /// Groups differ by a factor of three, and the mean drive is this full.
    pub fn fill(&mut self, share: f64) {
        let groups = self.groups();
        let capacity: u64 = self.servers.iter().flat_map(|it| &it.bays).map(|it| it.blocks).sum();
        let mean = capacity as f64 * share / 3.0 / groups.len() as f64;
        let size = |id: GroupId| (mean * (0.5 + f64::from(id.0 * 7919 % 101) / 100.0)) as u64;
        self.script.sizes = groups.iter().map(|group| (group.id, size(group.id))).collect();
    }

    fn fills(&self) -> BTreeMap<DriveId, f64> {
        let bays = self.servers.iter().filter(|it| it.up).flat_map(|it| &it.bays);
        let mut held: BTreeMap<_, _> = bays.map(|bay| (bay.drive, (0, bay.blocks))).collect();
        for (group, drive) in copies(self) {
            held.entry(drive).and_modify(|it| it.0 += self.script.size(group));
        }
        held.into_iter().map(|(drive, (held, of))| (drive, held as f64 / of as f64)).collect()
    }

    /// The emptiest and the fullest drive, against the mean.
    fn spread(&self) -> (f64, f64) {
        let fills: Vec<_> = self.fills().into_values().collect();
        let mean = fills.iter().sum::<f64>() / fills.len() as f64;
        let ratios = || fills.iter().map(|fill| fill / mean);
        (ratios().fold(f64::MAX, f64::min), ratios().fold(0.0, f64::max))
    }

    /// Gives the blocks that were copied. No group may be short of a copy at any moment.
    pub fn run_until_balanced(&mut self, seconds: u64) -> u64 {
        let (mut seen, mut copied) = (copies(self), 0);
        for step in 0..seconds * 10 {
            (0..10).for_each(|_| self.tick());
            for group in self.groups() {
                let counted = group.members.iter().filter(|it| it.counted_since.is_some());
                let group =
                    holdfast_map::GroupRecord { members: counted.copied().collect(), ..group };
                assert!(self.racks_of(&group) >= 3, "{group:?}");
            }
            let now = copies(self);
            copied += now.difference(&seen).map(|&(id, _)| self.script.size(id)).sum::<u64>();
            seen = now;
            if step > 20 && step % 10 == 0 && self.managers[0].core.status(self.now).balanced {
                return copied;
            }
        }
        panic!("{:#?}", self.status(0));
    }

    pub fn add_server(&mut self, rack: usize, drives: u64, blocks: u64) {
        let mut server = Server::new(self.servers.len(), rack, drives);
        server.bays.iter_mut().for_each(|bay| bay.blocks = blocks);
        self.servers.push(server);
    }
}

#[test]
fn a_survey_that_is_overtaken_undoes_no_change_of_a_group() {
    let mut world = World::healthy(3, 6, 2);
    world.managers.truncate(1);
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    for _ in 0..3 {
        world.managers[0].holds_looks = true;
        world.run(2);
        world.managers[0].holds_looks = false;
        world.tick();
        // The survey waited behind that look, and is under way now.
        world.managers[0].holds_looks = true;
        for mut group in world.groups() {
            group.config += 2;
            world.put_group(&group);
        }
        world.tick();
        world.managers[0].holds_looks = false;
        world.run(1);
    }
    world.run_until_balanced(120);
    assert_eq!(world.load(world.servers[0].bays[0].drive), 0);
}

#[test]
fn the_order_in_which_drives_arrive_leaves_no_trace() {
    for first in 3..=6 {
        let mut world = World::healthy(3, first, 2);
        for number in first..6 {
            world.add_server(number % 3, 2, DRIVE_BLOCKS);
            world.run(3);
        }
        world.run_until_balanced(120);
        assert_eq!(world.groups().len(), 48);
        for drive in world.status(0).drives {
            assert!((11..=13).contains(&drive.groups) && (3..=5).contains(&drive.leading));
        }
    }
}

#[test]
fn growth_evens_out_data_with_little_movement() {
    for (racks, servers, added) in [(3, 12, 3), (5, 20, 1), (5, 20, 10), (4, 8, 8)] {
        let mut world = World::healthy(racks, servers, 4);
        world.fill(0.6);
        world.run_until_balanced(300);
        let (groups, data) = (world.groups().len(), world.script.sizes.values().sum::<u64>());
        (0..added).for_each(|number| world.add_server(number % racks, 4, DRIVE_BLOCKS));
        let copied = world.run_until_balanced(600) as f64;
        let least = 3.0 * data as f64 * added as f64 / (servers + added) as f64;
        let (emptiest, fullest) = world.spread();
        println!(
            "{servers} + {added} servers: copied {:.2} of the least; {emptiest:.3} to {fullest:.3}",
            copied / least
        );
        assert!(copied < least * 1.15 && emptiest > 0.92 && fullest < 1.08);
        assert!(world.groups().len() > groups);

        let settled = world.groups();
        world.run(30);
        assert_eq!(world.groups(), settled);
    }
}

#[test]
fn large_drives_take_more() {
    let mut world = World::healthy(4, 8, 4);
    world.fill(0.7);
    for rack in 0..4 {
        world.add_server(rack, 2, DRIVE_BLOCKS * if rack < 2 { 3 } else { 2 });
    }
    world.run_until_balanced(600);
    let (emptiest, fullest) = world.spread();
    println!("drives of three sizes: {emptiest:.3} to {fullest:.3}");
    assert!(emptiest > 0.92 && fullest < 1.08);
    for drive in world.status(0).drives {
        assert!(drive.leading.abs_diff(drive.groups / 3) <= 1 + drive.groups / 15, "{drive:?}");
    }
}

/// No move can help, so none is made.
#[test]
fn one_huge_group_is_left_in_peace() {
    let mut world = World::healthy(4, 4, 2);
    world.script.sizes.insert(GroupId(0), DRIVE_BLOCKS / 2);
    assert_eq!(world.run_until_balanced(60), 0);
}

#[test]
fn a_drive_that_returns_after_its_rebuild_gets_its_share_back() {
    let mut world = World::healthy(3, 3, 2);
    world.fill(0.3);
    world.servers[1].bays[0].state = DriveState::Failed("an error".into());
    world.run_until_healthy(10);
    world.servers[1].bays[0].state = DriveState::Up;
    world.run_until_balanced(60);
    assert_eq!(world.groups().len(), 12);
    assert!(world.spread().0 > 0.85);
}

#[test]
fn a_paused_balancer_only_drains() {
    let mut world = World::healthy(4, 4, 2);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    world.fill(0.5);
    let before = copies(&world);
    world.add_server(0, 2, DRIVE_BLOCKS);
    world.run(60);
    assert!(copies(&world).is_superset(&before) && !world.status(0).balanced);
    world.call(1, Request::Drain { place: server("server1") }).unwrap();
    world.run(120);
    assert_eq!(world.status(2).drains[0].copies_left, 0);
}

#[test]
fn a_drain_leaves_a_primary_that_keeps_the_lead_for_later() {
    let mut world = World::healthy(4, 4, 2);
    (world.script.primaries_stand_in, world.script.slow_catch_up) = (true, true);
    world.run(2);
    let led = world.groups().into_iter().map(|group| (group.id, group.primary));
    let led: Vec<_> = led.collect();
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run(10);
    let moves = world.groups().into_iter().filter_map(|it| Some((it.id, it.moving?.from)));
    let moves: Vec<_> = moves.collect();
    assert!(!moves.is_empty() && moves.iter().all(|it| !led.contains(it)), "{moves:?}");
}

#[test]
fn a_rack_is_drained_and_removed_and_its_name_is_used_again() {
    let mut world = World::healthy(5, 10, 2);
    world.fill(0.5);
    let rack = place(PlaceKind::Rack, "rack0");
    let remove = Request::Remove { place: rack.clone(), give_up_blocks: false };
    assert_eq!(world.call(0, remove.clone()).unwrap_err().kind, ErrorKind::Conflict);
    for manager in 0..2 {
        world.call(manager, Request::Drain { place: rack.clone() }).unwrap();
    }
    world.run_until_balanced(300);
    for manager in 0..2 {
        world.call(manager, remove.clone()).unwrap();
    }
    world.add_server(0, 2, DRIVE_BLOCKS);
    world.run_until_balanced(300);
    for drive in world.status(0).drives {
        let is_old = drive.rack == "rack0" && drive.server != "server10";
        assert_eq!((drive.duty == Duty::Removed, drive.groups == 0), (is_old, is_old));
    }
}

#[test]
fn undraining_a_rack_does_not_bring_back_its_removed_server() {
    let mut world = World::healthy(3, 6, 1);
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run_until_balanced(300);
    world.call(0, Request::Remove { place: server("server0"), give_up_blocks: false }).unwrap();
    for (place, removed) in [(place(PlaceKind::Rack, "rack0"), 1), (server("server0"), 0)] {
        world.call(0, Request::Undrain { place }).unwrap();
        let drives = world.status(0).drives;
        assert_eq!(drives.iter().filter(|it| it.duty == Duty::Removed).count(), removed);
    }
}

#[test]
fn an_empty_server_that_its_rack_needs_is_not_removed() {
    let mut world = World::healthy(3, 6, 1);
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run_until_balanced(300);
    // One operator is about to remove it, when another ends its drain.
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    world.call(0, Request::Undrain { place: server("server0") }).unwrap();
    let remove = Request::Remove { place: server("server0"), give_up_blocks: false };
    world.servers[3].up = false;
    world.run(10);
    world.call(0, remove.clone()).unwrap_err();
    let drain = Request::Drain { place: server("server0") };
    let refusal = world.call(0, drain.clone()).unwrap_err();
    assert!(refusal.message.contains("only 2 racks"), "{refusal}");
    world.servers[3].up = true;
    world.run(10);
    world.call(0, drain).unwrap();
    world.run(10);
    world.call(0, remove).unwrap();
}

/// One that is dead needs no drain, but is refused wherever a drain would be.
#[test]
fn a_dead_server_that_its_rack_needs_is_not_removed() {
    let mut world = World::healthy(3, 6, 1);
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run_until_balanced(300);
    world.servers[0].up = false;
    world.run(10);
    world.call(0, Request::Undrain { place: server("server0") }).unwrap();
    world.servers[3].bays[0].state = DriveState::Failed("it broke".into());
    world.run(10);
    let remove = Request::Remove { place: server("server0"), give_up_blocks: false };
    let refusal = world.call(0, remove.clone()).unwrap_err();
    assert!(refusal.message.contains("only 2 racks"), "{refusal}");
    world.servers[3].bays[0].state = DriveState::Up;
    world.run(10);
    world.call(0, remove).unwrap();
}

/// Its last copy has only just gone, and the election that follows is slow to be saved.
#[test]
fn a_server_is_not_removed_until_it_has_lost_its_vote() {
    let mut world = World::healthy(4, 8, 1);
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    let drive = world.servers[0].bays[0].drive;
    while world.load(drive) > 0 {
        world.tick();
    }
    world.catalogs.deaf_groups = world.groups().iter().map(|it| it.id).collect();
    let remove = Request::Remove { place: server("server0"), give_up_blocks: false };
    let refusal = world.call(0, remove.clone()).unwrap_err();
    assert!(refusal.kind == ErrorKind::Unavailable && refusal.message.contains("votes"));
    world.catalogs.deaf_groups.clear();
    world.run(10);
    world.call(0, remove).unwrap();
}

/// Two empty racks are removed and switched off, and a third server fails before the next election.
#[test]
fn an_empty_drive_that_is_not_draining_is_not_removed_with_its_vote() {
    let mut world = World::healthy(5, 5, 1);
    let places = ["server3", "server4"].map(server);
    for place in places.clone() {
        world.call(0, Request::Drain { place }).unwrap();
        world.run_until_balanced(300);
    }
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let remove = |place| Request::Remove { place, give_up_blocks: false };
    for place in places.clone() {
        world.call(0, Request::Undrain { place: place.clone() }).unwrap();
        world.run(10);
        let refusal = world.call(0, remove(place.clone())).unwrap_err();
        assert!(refusal.message.contains("still in service"), "{refusal}");
        world.call(0, Request::Drain { place }).unwrap();
    }
    world.run(10);
    let calls = places.map(|place| world.ask(0, remove(place)));
    calls.into_iter().for_each(|call| drop(world.answer_soon(call).unwrap()));
    world.servers[2..].iter_mut().for_each(|it| it.up = false);
    world.run(GRACE_S + 20);
    world.call(0, create("db", 1 << 30, 1)).expect("the managers wait for removed drives");
}

#[test]
fn a_drain_that_cannot_finish_is_refused() {
    let mut world = World::healthy(3, 3, 2);
    let mut refusal = |place| world.call(0, Request::Drain { place }).unwrap_err().message;
    assert!(refusal(server("server9")).contains("there is no server"));
    assert!(refusal(server("server0")).contains("only 2 racks"));
    world.fill(0.6);
    world.run(2);
    let drain = Request::Drain { place: place(PlaceKind::Drive, "server0:slot1") };
    assert!(world.call(0, drain).unwrap_err().message.contains("% full"));
}

#[test]
fn draining_a_dead_server_rebuilds_it_without_the_grace_period() {
    let mut world = World::healthy(4, 4, 2);
    world.servers[0].up = false;
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run_until_healthy(GRACE_S / 2);
    world.call(0, Request::Remove { place: server("server0"), give_up_blocks: false }).unwrap();
    assert!(world.status(0).problems.is_empty());
}

#[test]
fn a_move_is_called_off_if_its_new_drive_fills() {
    let mut world = World::healthy(3, 3, 2);
    world.script.slow_catch_up = true;
    let before = world.groups();
    world.call(0, Request::Drain { place: place(PlaceKind::Drive, "server0:slot0") }).unwrap();
    world.run(10);
    let status = world.status(0);
    assert!(status.healthy && !status.balanced && status.groups.moving == 2);
    world.servers[0].bays[1].full = true;
    world.run(5);
    assert!(world.groups().iter().map(|it| &it.members).eq(before.iter().map(|it| &it.members)));
    assert_says(&world.status(0), "nowhere to go");
}

#[test]
fn maintenance_holds_off_a_rebuild_until_it_runs_out() {
    let mut world = World::healthy(4, 8, 1);
    let before = copies(&world);
    world.call(0, maintenance(server("server0"), 3 * GRACE_S, 1)).unwrap();
    world.call(1, maintenance(server("server4"), 5, 2)).unwrap();
    let refused = world.call(2, maintenance(server("server1"), 5, 3)).unwrap_err();
    assert!(refused.message.contains("another rack"));
    world.run(3);
    assert!(world.status(0).maintenance.iter().all(|it| it.groups_relying == 0));
    world.servers[0].up = false;
    world.run(2 * GRACE_S);
    assert_eq!(copies(&world), before);
    assert_says(&world.status(0), "in maintenance");

    // A repeat does not start the time again.
    world.call(1, maintenance(server("server0"), 3 * GRACE_S, 1)).unwrap();
    world.run_until_healthy(GRACE_S + 10);
    assert_eq!(world.load(world.servers[0].bays[0].drive), 0);
}

#[test]
fn a_server_is_not_safe_to_stop_while_a_group_has_only_one_other_copy() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[1].up = false;
    world.run(3);
    world.call(0, maintenance(server("server0"), 600, 1)).unwrap();
    world.run(10);
    assert_eq!(world.status(0).maintenance[0].groups_relying, 3);
    world.servers[1].up = true;
    world.run(10);
    assert_eq!(world.status(0).maintenance[0].groups_relying, 0);
}

/// While it was rebooted, another copy failed. The survivor went on with a new member as its witness.
#[test]
fn a_server_is_not_safe_to_stop_while_a_group_of_its_has_only_one_whole_copy() {
    let mut world = World::healthy(5, 10, 1);
    world.call(0, maintenance(server("server0"), 600, 1)).unwrap();
    world.run(3);
    assert_notes(&world.status(0), "It can be stopped");
    let drive = world.servers[0].bays[0].drive;
    let group = world.groups().into_iter().find(|it| it.member(drive).is_some()).unwrap();
    let failing = group.counted().last().unwrap().0 as usize / 256;
    (world.script.slow_catch_up, world.script.survivors_go_on) = (true, true);
    world.servers[0].up = false;
    world.servers[failing].bays[0].state = DriveState::Failed("worn out".into());
    world.run(20);
    world.servers[0].up = true;
    world.run(5);
    let status = world.status(0);
    assert!(status.groups.not_serving == 0 && world.groups().iter().all(|it| !it.awaits(drive)));
    assert_says(&status, "Only one whole copy");
    assert_notes(&status, "Do not stop it yet");
}

/// The balancer has work too, but is paused. The drain's own moves take a while.
#[test]
fn status_says_what_a_drain_waits_for_while_its_copies_are_being_made() {
    let mut world = World::healthy(4, 8, 2);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    world.fill(0.4);
    world.script.slow_catch_up = true;
    world.call(0, Request::Drain { place: place(PlaceKind::Drive, "server0:slot0") }).unwrap();
    world.run(20);
    let status = world.status(0);
    assert!(status.drains[0].copies_left > 0 && status.groups.moving > 0);
    assert!(status.problems.is_empty(), "{:?}", status.problems);
    assert_notes(&status, "Waiting for new copies to be made on drive");
}

#[test]
fn a_drain_does_not_wait_out_the_grace_period_of_a_new_drive_that_vanishes() {
    let mut world = World::healthy(3, 9, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    world.script.slow_catch_up = true;
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run(10);
    (world.servers[3].up, world.script.slow_catch_up) = (false, false);
    world.run(GRACE_S - 10);
    assert_eq!(world.status(0).drains[0].copies_left, 0);
}

#[test]
fn status_does_not_ask_for_drives_while_a_drain_waits_for_a_stand_in() {
    let mut world = World::healthy(4, 4, 2);
    world.script.primaries_stand_in = true;
    world.run(2);
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run(60);
    let waiting = world.status(0);
    assert!(waiting.drains[0].copies_left > 0);
    assert_notes(&waiting, "cannot reach the usual primary");

    world.script.primaries_stand_in = false;
    world.run(60);
    assert_eq!(world.status(0).drains[0].copies_left, 0);
    assert!(
        !waiting.problems.iter().any(|it| it.remedy.contains("Add drives")),
        "status asks for drives that the drain does not need"
    );
}

#[test]
fn a_server_that_died_in_maintenance_is_drained_without_waiting_for_the_window() {
    let mut world = World::healthy(4, 8, 1);
    world.call(0, maintenance(server("server0"), 86_400, 1)).unwrap();
    world.run(3);
    world.call(0, Request::Drain { place: server("server0") }).unwrap();
    world.run(10);
    assert_notes(&world.status(0), "until a maintenance has ended");
    world.servers[0].up = false;
    world.run_until_healthy(GRACE_S / 2);
    world.call(0, Request::Remove { place: server("server0"), give_up_blocks: false }).unwrap();
}

#[test]
fn a_racks_maintenance_or_drain_cannot_seem_to_end_for_one_of_its_servers() {
    let mut world = World::healthy(4, 8, 1);
    let rack = || place(PlaceKind::Rack, "rack0");
    let ends: [fn(Place) -> Request; 2] =
        [|place| Request::EndMaintenance { place }, |place| Request::Undrain { place }];
    for (start, end) in
        [maintenance(rack(), 600, 1), Request::Drain { place: rack() }].into_iter().zip(ends)
    {
        world.call(0, start).unwrap();
        let refusal = world.call(0, end(server("server0"))).unwrap_err();
        assert!(refusal.message.contains("as a part of rack rack0"), "{refusal}");
        world.call(0, end(server("server1"))).unwrap();
        world.call(0, end(rack())).unwrap();
        assert!(world.status(0).drives.iter().all(|it| it.duty == Duty::InService));
    }
}

#[test]
fn the_drain_that_status_advises_for_dark_racks_is_accepted() {
    for (racks, fullness) in [(4, 0.1), (6, 0.7)] {
        let mut world = World::healthy(racks, racks * 2, 1);
        world.introduce_managers();
        world.fill(fullness);
        world.run_until_balanced(300);
        [0, 1, racks, racks + 1].into_iter().for_each(|server| world.servers[server].up = false);
        world.run(5);
        assert_says(&world.status(0), "`holdfast drain` ends the wait");
        world.call(0, Request::Drain { place: place(PlaceKind::Rack, "rack0") }).unwrap();
        world.run(20);
        assert_eq!(world.status(0).groups.not_serving, 0);
    }
}

#[test]
fn status_advises_no_drain_if_no_rack_is_left_for_a_second_copy() {
    let mut world = World::healthy(3, 6, 1);
    [0, 1, 3, 4].into_iter().for_each(|server| world.servers[server].up = false);
    world.run(5);
    let status = world.status(0);
    assert_says(&status, "no second copy");
    assert!(!status.problems.iter().any(|it| it.remedy.contains("holdfast drain")));
}
