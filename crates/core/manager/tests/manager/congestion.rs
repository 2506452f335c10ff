//! Overload is no failure, and changes that can wait share one rate. The reports here are made up.

use holdfast_manager::api::LimpKind;
use holdfast_map::Endpoint;
use holdfast_wire::control::{Backlog, LaneReport, ToManager};
use holdfast_wire::lateness::{Lateness, Stage};

use crate::limps::{
    PUNCTUAL, SLOW_DRIVE, Timing, all_well, blamed, copies_out, only_if, report_drops, run,
    server0_limps,
};
use crate::server::DRIVE_BLOCKS;
use crate::volumes::lane;
use crate::world::{GRACE_S, World, assert_says};

const GRAVE: Stage = Stage { took: [100; 6], late: [100; 6] };
const QUEUED: Stage = Stage { took: [90, 90, 80, 60, 30, 10], late: [5, 5, 5, 5, 5, 5] };

/// The first server has the longest queue.
fn overloaded(_: usize, to: usize, _: usize) -> Lateness {
    Lateness { on_the_way: if to == 0 { GRAVE } else { QUEUED }, ..PUNCTUAL }
}

#[test]
fn the_latest_of_an_overloaded_fleet_is_blamed_only_if_it_stays_late_by_itself() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 12, &all_well);
    let before = world.groups();
    run(&mut world, 30, &overloaded);
    assert_says(&world.status(0), "Most servers are late together");
    // Its queue is the last to empty.
    run(&mut world, 4, &|_, to, _| only_if(to == 0, Lateness { on_the_way: GRAVE, ..PUNCTUAL }));
    run(&mut world, 15, &all_well);
    assert!(world.groups() == before && world.status(0).problems.is_empty());

    run(&mut world, 10, &overloaded);
    run(&mut world, 15, &server0_limps);
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

#[test]
fn one_rack_that_is_gravely_late_is_no_overload() {
    let mut world = World::healthy(3, 3, 2);
    let slow = Lateness { on_the_way: GRAVE, ..PUNCTUAL };
    run(&mut world, 5, &|from, to, _| only_if((from == 0) != (to == 0), slow));
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

#[test]
fn drives_that_are_all_slow_hide_no_slow_link() {
    let mut world = World::healthy(3, 6, 2);
    let in_drive = Stage { took: [50; 6], late: [0; 6] };
    run(&mut world, 10, &|from, to, bay| Lateness { in_drive, ..server0_limps(from, to, bay) });
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

#[test]
fn an_overload_neither_uses_up_a_probation_nor_ends_it() {
    let mut world = World::healthy(3, 6, 1);
    run(&mut world, 8, &server0_limps);
    world.script.slow_catch_up = true;
    let before = world.groups();
    run(&mut world, GRACE_S * 3, &overloaded);
    assert_eq!(world.groups(), before);
    world.script.slow_catch_up = false;
    run(&mut world, 30, &all_well);
    assert!(world.status(0).healthy && world.load(world.servers[0].bays[0].drive) > 0);
}

#[test]
fn an_overload_of_the_drives_convicts_none_and_uses_up_no_probation() {
    let full =
        |_, to: usize, _| Lateness { in_drive: if to == 1 { GRAVE } else { QUEUED }, ..PUNCTUAL };
    let mut world = World::healthy(3, 6, 1);
    run(&mut world, 30, &full);
    assert_eq!(blamed(&mut world), []);
    run(&mut world, 10, &all_well);
    run(&mut world, 8, &server0_limps);
    world.script.slow_catch_up = true;
    let before = world.groups();
    run(&mut world, GRACE_S * 3, &full);
    assert_eq!(world.groups(), before);
}

#[test]
fn drops_during_an_overload_are_never_held_against_anybody() {
    let mut world = World::healthy(3, 6, 2);
    for drops in 1..=6 {
        report_drops(&mut world, (0, 0), &[0, 1], drops);
        run(&mut world, 4, &overloaded);
    }
    run(&mut world, 8, &all_well);
    for drops in 7..=10 {
        assert_eq!(blamed(&mut world), []);
        report_drops(&mut world, (0, 0), &[0, 1], drops);
        run(&mut world, 4, &all_well);
    }
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

#[test]
fn three_slow_drives_do_not_hide_each_other() {
    let mut world = World::healthy(3, 6, 2);
    let slow = Stage { took: [100, 100, 100, 0, 0, 0], late: [55, 55, 55, 0, 0, 0] };
    run(&mut world, 6, &|_, to, bay| {
        only_if(to < 3 && bay == 1, Lateness { in_drive: slow, ..PUNCTUAL })
    });
    let names = ["server0:slot1", "server1:slot1", "server2:slot1"];
    assert_eq!(blamed(&mut world), names.map(|it| (LimpKind::Drive, it.into())));
}

#[test]
fn a_quarter_of_the_drives_that_are_only_somewhat_slower_are_let_be() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 15, &|_, to, bay| only_if(to < 3 && bay == 1, SLOW_DRIVE));
    assert_eq!(blamed(&mut world), []);
}

/// The rack has 3,840 copies. A burst is 2,048 changes, of which renaming standbys may take half.
#[test]
fn a_slow_rack_goes_on_probation_at_one_rate_for_all_managers() {
    let mut world = World::healthy(3, 12, 30);
    let slow =
        |_, to: usize, _| only_if(to.is_multiple_of(3), Lateness { in_drive: GRAVE, ..PUNCTUAL });
    run(&mut world, 8, &slow);
    let first = copies_out(&world);
    run(&mut world, 5, &slow);
    let more = copies_out(&world) - first;
    assert!((1024..3000).contains(&first) && (300..=700).contains(&more), "{first}, then {more}");
    run(&mut world, 25, &slow);
    assert_eq!(copies_out(&world), world.groups().len());
}

/// Of five busy gateways, so many hold work back.
fn run_behind_gateways(world: &mut World, seconds: u64, standing: usize, timing: Timing) {
    for _ in 0..seconds {
        for (number, name) in ["a", "b", "c", "d", "e"].into_iter().enumerate() {
            let backlog = if number < standing { Backlog::Standing } else { Backlog::Clear }.into();
            let report = ToManager::LaneReport(LaneReport { backlog, ..<_>::default() });
            (0..3).for_each(|it| world.tell(it, Endpoint::Lane(lane(name)), report.clone()));
        }
        run(world, 1, timing);
    }
}

#[test]
fn no_balancing_begins_while_most_gateways_hold_work_back() {
    let mut world = World::healthy(3, 6, 2);
    world.fill(0.6);
    world.run_until_balanced(300);
    run_behind_gateways(&mut world, 3, 3, &all_well);
    world.add_server(0, 2, DRIVE_BLOCKS);
    let new = world.servers[6].bays[0].drive;
    run_behind_gateways(&mut world, 60, 3, &all_well);
    assert_eq!(world.load(new), 0);
    run_behind_gateways(&mut world, 60, 2, &all_well);
    assert!(world.load(new) > 0);
}

#[test]
fn short_queues_are_an_overload_only_while_gateways_keep_them_short() {
    let short = Stage { took: [90, 80, 30, 0, 0, 0], late: [5, 5, 0, 0, 0, 0] };
    let held =
        |_, to: usize, _| Lateness { on_the_way: if to == 0 { GRAVE } else { short }, ..PUNCTUAL };
    let mut world = World::healthy(3, 6, 2);
    run_behind_gateways(&mut world, 20, 5, &held);
    assert_eq!(blamed(&mut world), []);
    run_behind_gateways(&mut world, 20, 2, &held);
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

/// With three racks, every write may wait for it.
#[test]
fn gateways_that_one_limper_holds_back_do_not_hide_it() {
    let mut world = World::healthy(3, 3, 2);
    let slow = Lateness { on_the_way: GRAVE, ..PUNCTUAL };
    run_behind_gateways(&mut world, 5, 5, &|from, to, _| only_if((from == 0) != (to == 0), slow));
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

/// Both servers of the first rack are late by 8 ms, and find everyone slow. `others` is the way between the other racks.
fn first_rack_is_late(blocks: u32, others: Stage) -> impl Fn(usize, usize, usize) -> Lateness {
    let took = [99, 99, 95, 85, 0, 0];
    move |from, to, _| {
        let on_the_way = match (from % 3, to % 3) {
            (0, 0) => PUNCTUAL.on_the_way,
            (_, 0) => Stage { took, late: [95, 90, 80, 10, 0, 0] },
            (0, _) => Stage { took, late: [0; 6] },
            _ => others,
        };
        Lateness { blocks, on_the_way, ..PUNCTUAL }
    }
}

fn run_behind_one_gateway(world: &mut World, seconds: u64, timing: Timing) {
    for _ in 0..seconds {
        let report = LaneReport { backlog: Backlog::Standing.into(), ..<_>::default() };
        let report = ToManager::LaneReport(report);
        (0..3).for_each(|it| world.tell(it, Endpoint::Lane(lane("a")), report.clone()));
        run(world, 1, timing);
    }
}

fn first_rack() -> [(LimpKind, String); 2] {
    ["server0", "server3"].map(|it| (LimpKind::Server, it.into()))
}

fn sorted_blamed(world: &mut World) -> Vec<(LimpKind, String)> {
    let mut blamed = blamed(world);
    blamed.sort_by(|a, b| a.1.cmp(&b.1));
    blamed
}

/// The figures are from three racks behind equal links, which were offered twice what they carry.
#[test]
fn the_rack_with_the_fullest_link_is_not_blamed() {
    let mut world = World::healthy(3, 6, 2);
    let before = world.groups();
    // Guests that wait for each answer fill the network, and no gateway holds them back.
    let busy = Stage { took: [50, 20, 0, 0, 0, 0], late: [0; 6] };
    run(&mut world, 15, &first_rack_is_late(200, busy));
    assert_eq!(blamed(&mut world), []);
    run(&mut world, 4, &all_well);
    run_behind_one_gateway(&mut world, 20, &first_rack_is_late(200, PUNCTUAL.on_the_way));
    for _ in 0..15 {
        assert_eq!(blamed(&mut world), []);
        run(&mut world, 1, &all_well);
    }
    assert!(world.groups() == before);
}

#[test]
fn a_late_rack_is_blamed_if_nothing_else_shows_an_overload() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 5, &first_rack_is_late(100, PUNCTUAL.on_the_way));
    assert_eq!(sorted_blamed(&mut world), first_rack());
}

#[test]
fn a_rack_whose_link_has_shrunk_is_blamed_although_gateways_hold_back() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 5, &|_, _, _| Lateness { blocks: 300, ..PUNCTUAL });
    run_behind_one_gateway(&mut world, 8, &first_rack_is_late(100, PUNCTUAL.on_the_way));
    assert_eq!(sorted_blamed(&mut world), first_rack());
}

#[test]
fn a_server_that_is_late_without_its_neighbour_is_blamed_although_gateways_hold_back() {
    let mut world = World::healthy(3, 6, 2);
    let slow = Lateness { on_the_way: GRAVE, ..PUNCTUAL };
    run_behind_one_gateway(&mut world, 5, &|from, to, _| only_if((from == 0) != (to == 0), slow));
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}
