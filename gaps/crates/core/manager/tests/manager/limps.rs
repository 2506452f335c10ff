//! Who is blamed for lateness, and what follows. The reports here are made up.

use holdfast_manager::api::{Duty, LimpAction, LimpKind, Place, PlaceKind, Request};
use holdfast_map::{Endpoint, GatewayId, GroupRecord, LaneId, Proposal, RackId};
use holdfast_wire::control::{Headroom, ToManager};
use holdfast_wire::lateness::{Lateness, LatenessReport, Stage};

use crate::server::latest_start;
use crate::world::{GRACE_S, World, assert_says};

const QUICK: Stage = Stage { took: [0; 6], late: [0; 6] };
pub const PUNCTUAL: Lateness =
    Lateness { operations: 100, blocks: 100, in_drive: QUICK, on_the_way: QUICK };
/// A tenth of the writes are 8 ms late.
const LATE: Stage = Stage { took: [10, 10, 10, 0, 0, 0], late: [10, 10, 10, 0, 0, 0] };
pub const SLOW_DRIVE: Lateness = Lateness { in_drive: LATE, ..PUNCTUAL };
const SLOW_WAY: Lateness = Lateness { on_the_way: LATE, ..PUNCTUAL };

/// What the server numbered `from` finds of a bay of the server numbered `to`.
pub type Timing<'a> = &'a dyn Fn(usize, usize, usize) -> Lateness;

fn report(world: &World, from: usize, timing: Timing) -> ToManager {
    let servers = world.servers.iter().enumerate();
    let drives = servers.flat_map(|(to, server)| {
        server.bays.iter().enumerate().map(move |(bay, it)| (it.drive, timing(from, to, bay)))
    });
    let on_probation = world.groups().into_iter().filter(|group| group.on_probation.is_some());
    let keeping_up = on_probation.map(|group| group.id).filter(|_| !world.script.slow_catch_up);
    ToManager::Lateness(LatenessReport {
        drives: drives.collect(),
        keeping_up: keeping_up.collect(),
        ..LatenessReport::empty(RackId::named(&world.servers[from].rack))
    })
}

pub fn run(world: &mut World, seconds: u64, timing: Timing) {
    for _ in 0..seconds {
        for from in 0..world.servers.len() {
            let (report, from) = (report(world, from, timing), world.servers[from].id);
            (0..3).for_each(|manager| world.tell(manager, Endpoint::Shard(from), report.clone()));
        }
        world.run(1);
    }
}

pub fn only_if(is_slow: bool, slow: Lateness) -> Lateness {
    if is_slow { slow } else { PUNCTUAL }
}

/// Its link is bad, so it finds everyone late, and everyone finds it late.
pub fn server0_limps(from: usize, to: usize, _: usize) -> Lateness {
    only_if((from == 0) != (to == 0), SLOW_WAY)
}

pub fn all_well(_: usize, _: usize, _: usize) -> Lateness {
    PUNCTUAL
}

pub fn blamed(world: &mut World) -> Vec<(LimpKind, String)> {
    world.status(0).limps.into_iter().map(|limp| (limp.kind, limp.name)).collect()
}

pub fn copies_out(world: &World) -> usize {
    world.groups().iter().map(|group| group.members.len() - group.counted().count()).sum()
}

#[test]
fn a_server_with_a_bad_link_is_blamed_and_not_those_that_it_accuses() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 10, &server0_limps);
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
    assert_says(&world.status(0), "No write waits for it");
    let drives: Vec<_> = world.servers[0].working().collect();
    let groups = world.groups();
    assert!(groups.iter().all(|it| drives.iter().all(|&drive| !it.awaits(drive))));
    assert!(groups.iter().all(|it| drives.iter().all(|drive| !it.standbys.contains(drive))));
}

#[test]
fn a_slow_drive_is_blamed_and_not_its_server() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 10, &|_, to, bay| only_if((to, bay) == (1, 1), SLOW_DRIVE));
    assert_eq!(blamed(&mut world), [(LimpKind::Drive, "server1:slot1".into())]);
    assert_eq!(copies_out(&world), world.load(world.servers[1].bays[1].drive));
}

#[test]
fn what_one_rack_alone_says_moves_primaries_and_drops_nobody() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 10, &|from, to, _| only_if(from % 3 == 0 && to == 1, SLOW_WAY));
    assert_eq!(blamed(&mut world), [(LimpKind::Path, "from rack rack0 to server server1".into())]);
    assert_eq!(copies_out(&world), 0);
    run(&mut world, 30, &all_well);
    let server_of = |drive: holdfast_block::DriveId| drive.0 / 256;
    for group in world.groups().iter().filter(|it| it.counted().any(|it| server_of(it) == 1)) {
        assert_eq!(server_of(group.members[0].drive) % 3, 2, "{group:?}");
    }
}

#[test]
fn nobody_is_blamed_when_all_are_slow_or_one_is_busy_or_has_a_hiccup() {
    let mut world = World::healthy(3, 6, 2);
    let hiccup = Lateness { in_drive: Stage { took: [100; 6], late: [100; 6] }, ..PUNCTUAL };
    let busy = Lateness { blocks: 10_000, ..SLOW_DRIVE };
    let stretches: [(u64, Timing); 4] = [
        (2, &|_, to, _| only_if(to == 0, hiccup)),
        (15, &|_, _, _| Lateness { in_drive: LATE, ..SLOW_WAY }),
        (15, &all_well),
        (15, &|_, to, _| only_if(to == 0, busy)),
    ];
    for (seconds, timing) in stretches {
        run(&mut world, seconds, timing);
        assert_eq!(blamed(&mut world), []);
    }
}

#[test]
fn one_write_in_200_convicts_a_server_only_if_it_is_far_later_than_a_busy_one_would_be() {
    for (late, convicted) in [([5, 5, 0, 0, 0, 0], 0), ([5, 5, 5, 5, 0, 0], 1)] {
        let mut world = World::healthy(3, 6, 2);
        let slow =
            Lateness { operations: 1000, on_the_way: Stage { took: late, late }, ..PUNCTUAL };
        run(&mut world, 15, &|_, to, _| only_if(to == 0, slow));
        assert_eq!(blamed(&mut world).len(), convicted);
    }
}

#[test]
fn lateness_that_is_lost_in_everyones_tail_is_let_be() {
    let mut world = World::healthy(3, 6, 2);
    let noisy = Lateness { on_the_way: Stage { late: QUICK.late, ..LATE }, ..PUNCTUAL };
    run(&mut world, 15, &|_, to, _| if to == 0 { SLOW_WAY } else { noisy });
    assert_eq!(blamed(&mut world), []);
}

/// The figures are from six servers that shared four cores, and were offered more than they could do.
#[test]
fn the_unluckiest_of_a_slow_fleet_is_not_blamed() {
    let mut world = World::healthy(3, 6, 2);
    let usual = Stage { took: [85, 70, 40, 12, 1, 0], late: [20, 17, 10, 3, 0, 0] };
    let unlucky = Stage { took: [90, 80, 65, 30, 4, 0], late: [45, 42, 38, 19, 3, 0] };
    run(&mut world, 15, &|_, to, _| {
        let stage = if to == 5 { unlucky } else { usual };
        Lateness { in_drive: stage, on_the_way: stage, ..PUNCTUAL }
    });
    assert_eq!(blamed(&mut world), []);
}

#[test]
fn a_lossy_primary_gets_nobody_else_blamed_however_little_the_other_racks_say() {
    let mut world = World::healthy(3, 6, 1);
    let few_but_slow = Lateness {
        operations: 1,
        blocks: 1,
        on_the_way: Stage { took: [1, 0, 0, 0, 0, 0], ..QUICK },
        ..PUNCTUAL
    };
    run(&mut world, 15, &|from, to, _| match (from % 3, to) {
        (2, 1) => few_but_slow,
        _ => only_if(from == 0 && to != 0, SLOW_WAY),
    });
    assert_eq!(blamed(&mut world), []);
}

#[test]
fn a_server_that_only_one_rack_writes_to_is_convicted_by_its_own_timings() {
    let mut world = World::healthy(3, 6, 1);
    let both_followers_wait =
        Lateness { on_the_way: Stage { late: QUICK.late, ..LATE }, ..PUNCTUAL };
    run(&mut world, 10, &|from, to, _| match (from, to) {
        (0, 1..) => both_followers_wait,
        (2 | 5, 0) => Lateness::default(),
        _ => only_if(to == 0 && from != 0, SLOW_WAY),
    });
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

/// It leads every group that is written, so nobody else times it, and its own word convicts nobody.
#[test]
fn a_limping_server_that_leads_all_its_busy_groups_is_led_from_elsewhere_and_then_found() {
    let mut world = World::healthy(3, 6, 1);
    let both_followers_wait =
        Lateness { on_the_way: Stage { late: QUICK.late, ..LATE }, ..PUNCTUAL };
    run(&mut world, 10, &|from, to, _| match (from, to) {
        (0, 1..) => both_followers_wait,
        (1.., 0) => Lateness::default(),
        _ => PUNCTUAL,
    });
    assert_eq!(blamed(&mut world), [(LimpKind::Path, "from rack rack2 to server server0".into())]);
    assert_eq!(copies_out(&world), 0);
    let drive = world.servers[0].bays[0].drive;
    assert!(world.groups().iter().all(|group| group.members[0].drive != drive));
    run(&mut world, 10, &|from, to, _| match (from, to) {
        (0, _) | (2 | 5, 0) => Lateness::default(),
        _ => only_if(to == 0, SLOW_WAY),
    });
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
}

/// Only a copy that is left out is said to keep up.
#[test]
fn a_limping_copy_that_no_witness_relieves_is_said_to_be_waited_for_and_can_pass_its_probation() {
    let mut world = World::healthy(3, 6, 1);
    (world.script.standbys_are_unfit, world.script.slow_catch_up) = (true, true);
    run(&mut world, 10, &server0_limps);
    assert_says(&world.status(0), "wait for a limping copy, until a standby");
    run(&mut world, 35, &all_well);
    assert_eq!(blamed(&mut world), []);
}

/// A primary that finds no standby at all lets a slow copy go without a witness.
#[test]
fn a_standby_that_limps_stays_if_there_is_no_other() {
    let mut world = World::healthy(4, 4, 1);
    run(&mut world, 10, &|_, to, _| only_if(to == 0, SLOW_DRIVE));
    assert_eq!(blamed(&mut world), [(LimpKind::Drive, "server0:slot0".into())]);
    assert!(world.groups().iter().all(|group| group.pure_standbys().count() == 1));
}

#[test]
fn a_drive_with_no_room_to_catch_up_is_relieved_and_does_not_stay_on_probation() {
    let mut world = World::healthy(3, 6, 1);
    world.servers[0].bays[0].headroom = Headroom::Critical;
    world.script.slow_catch_up = true;
    run(&mut world, 10, &server0_limps);
    assert_eq!(world.most_members(), 4);
    run(&mut world, 35, &all_well);
    assert_eq!(blamed(&mut world), []);
}

#[test]
fn what_relapses_again_and_again_is_rebuilt_elsewhere() {
    let mut world = World::healthy(3, 6, 1);
    let drive = world.servers[0].bays[0].drive;
    for _ in 0..5 {
        assert!(world.status(0).healthy && world.load(drive) > 0);
        run(&mut world, 8, &server0_limps);
        assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
        run(&mut world, 35, &all_well);
    }
    run(&mut world, 60, &all_well);
    assert!(world.status(0).healthy);
    assert_eq!(world.load(drive), 0);
}

#[test]
fn a_gateway_is_not_believed() {
    let mut world = World::healthy(3, 6, 2);
    let lane = Endpoint::Lane(LaneId { gateway: GatewayId::named("liar"), index: 0 });
    for _ in 0..10 {
        for from in 0..6 {
            world.tell(0, lane, report(&world, from, &server0_limps));
        }
        world.run(1);
    }
    assert_eq!(blamed(&mut world), []);
}

#[test]
fn at_most_one_copy_of_a_group_and_one_racks_worth_are_out() {
    let mut world = World::healthy(12, 24, 1);
    run(&mut world, 12, &|_, to, _| only_if(to < 3, SLOW_DRIVE));
    let status = world.status(0);
    assert_eq!(status.drives.iter().filter(|drive| drive.duty == Duty::Limping).count(), 2);
    assert_eq!(status.limps.iter().filter(|it| it.action == LimpAction::StillCounted).count(), 1);
    assert!(world.groups().iter().all(|group| group.counted().count() >= 2));
}

#[test]
fn a_limping_copy_is_counted_again_when_its_group_needs_it() {
    let mut world = World::healthy(3, 3, 1);
    run(&mut world, 10, &server0_limps);
    assert_eq!(copies_out(&world), 3);
    let maintenance = holdfast_manager::api::Maintenance { seconds: 600, token: Some(1) };
    let place = Place { kind: PlaceKind::Server, name: "server1".into() };
    world.call(0, Request::StartMaintenance { place, maintenance }).unwrap();
    run(&mut world, 5, &server0_limps);
    assert_eq!(world.status(0).maintenance[0].groups_relying, 0);
}

#[test]
fn a_probation_needs_the_copies_to_keep_up_and_is_longer_after_four_relapses() {
    let mut world = World::healthy(3, 3, 1);
    run(&mut world, 8, &server0_limps);
    world.script.slow_catch_up = true;
    run(&mut world, 40, &all_well);
    world.script.slow_catch_up = false;
    run(&mut world, 15, &all_well);
    assert_eq!(copies_out(&world), 3);
    run(&mut world, 10, &all_well);
    assert!(world.status(0).healthy);

    for clean_seconds in [25, 25, 25, 645] {
        run(&mut world, 8, &server0_limps);
        run(&mut world, clean_seconds, &all_well);
        assert_eq!(copies_out(&world), 3);
        run(&mut world, 10, &all_well);
        assert!(world.status(0).healthy);
    }
}

#[test]
fn what_keeps_limping_is_rebuilt_elsewhere_and_stays_empty_until_it_is_let_back() {
    let mut world = World::healthy(3, 6, 1);
    run(&mut world, GRACE_S + 25, &server0_limps);
    run(&mut world, 60, &all_well);
    assert!(world.status(0).healthy);
    assert_eq!(world.load(world.servers[0].bays[0].drive), 0);
    assert_says(&world.status(0), "drain --cancel");
    let place = Place { kind: PlaceKind::Server, name: "server0".into() };
    world.call(0, Request::Undrain { place }).unwrap();
    run(&mut world, 30, &all_well);
    assert!(world.load(world.servers[0].bays[0].drive) > 0);
}

#[test]
fn what_is_let_back_is_judged_by_new_evidence_alone() {
    let mut world = World::healthy(3, 6, 1);
    let let_back =
        Request::Undrain { place: Place { kind: PlaceKind::Server, name: "server0".into() } };
    run(&mut world, 10, &server0_limps);
    world.call(0, let_back.clone()).unwrap();
    run(&mut world, 15, &all_well);
    assert_eq!((blamed(&mut world), copies_out(&world)), (vec![], 0));

    run(&mut world, 10, &server0_limps);
    world.call(0, let_back).unwrap();
    run(&mut world, 15, &server0_limps);
    let copies = world.load(world.servers[0].bays[0].drive);
    assert_eq!(copies_out(&world), copies, "it was not mended after all");
}

/// A server that pauses is late in its drives too.
#[test]
fn the_drives_of_a_server_that_is_let_back_are_not_convicted_on_its_old_evidence() {
    let mut world = World::healthy(3, 6, 2);
    run(&mut world, 10, &|from, to, bay| Lateness {
        in_drive: if to == 0 { LATE } else { QUICK },
        ..server0_limps(from, to, bay)
    });
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
    let place = Place { kind: PlaceKind::Server, name: "server0".into() };
    world.call(0, Request::Undrain { place }).unwrap();
    for _ in 0..15 {
        run(&mut world, 1, &all_well);
        assert_eq!(blamed(&mut world), []);
    }
    run(&mut world, 10, &|_, to, bay| only_if((to, bay) == (0, 1), SLOW_DRIVE));
    assert_eq!(blamed(&mut world), [(LimpKind::Drive, "server0:slot1".into())]);
}

#[test]
fn a_brief_limp_during_a_drain_is_soon_forgotten() {
    let mut world = World::healthy(3, 6, 1);
    run(&mut world, 8, &server0_limps);
    let place = Place { kind: PlaceKind::Server, name: "server0".into() };
    world.call(0, Request::Drain { place }).unwrap();
    run(&mut world, 45, &all_well);
    assert_eq!(world.load(world.servers[0].bays[0].drive), 0);
    assert_eq!(blamed(&mut world), []);
}

#[test]
fn a_drive_that_is_replaced_during_its_servers_probation_is_rebuilt() {
    let mut world = World::healthy(3, 6, 1);
    run(&mut world, 8, &server0_limps);
    world.servers[0].bays[0] = crate::server::Bay::blank(holdfast_block::DriveId(9));
    run(&mut world, 50, &all_well);
    assert!(world.status(0).healthy);
}

#[test]
fn with_nowhere_else_to_go_a_limping_copy_stays_a_member() {
    let mut world = World::healthy(3, 3, 2);
    run(&mut world, GRACE_S + 25, &server0_limps);
    assert_eq!(world.most_members(), 3);
}

#[test]
fn a_probation_is_cut_short_for_a_far_graver_limp_in_the_same_groups() {
    const GRAVE: Stage = Stage { took: [100; 6], late: [100; 6] };
    let mut world = World::healthy(3, 6, 1);
    let mild = |_, to, _| only_if(to == 0, SLOW_DRIVE);
    run(&mut world, 10, &mild);
    let [first, second] = [0, 1].map(|server| world.servers[server].bays[0].drive);
    let is_shared = |it: &GroupRecord| it.on_probation == Some(first) && it.counts(second);
    assert!(world.groups().iter().any(is_shared));
    let both = |from, to, bay| match to {
        1 => Lateness { in_drive: GRAVE, ..PUNCTUAL },
        _ => mild(from, to, bay),
    };
    run(&mut world, 10, &both);
    assert!(world.groups().iter().all(|it| !it.awaits(second)));
    // The first is soon left out again, wherever it can be spared.
    run(&mut world, 20, &both);
    let settled = world.groups();
    assert!(settled.iter().all(|it| !it.counts(first) || it.on_probation == Some(second)));
    run(&mut world, 20, &both);
    assert_eq!(world.groups(), settled);
}

/// The first is so slow that its primaries stop sending to it, and the evidence against it runs out.
#[test]
fn a_limper_that_is_too_slow_to_be_timed_does_not_make_way_for_a_milder_one() {
    const GRAVE: Stage = Stage { took: [100; 6], late: [100; 6] };
    let mut world = World::healthy(3, 6, 1);
    world.script.slow_catch_up = true;
    run(&mut world, 10, &|_, to, _| only_if(to == 0, Lateness { in_drive: GRAVE, ..PUNCTUAL }));
    let [first, second] = [0, 1].map(|server| world.servers[server].bays[0].drive);
    let is_shared = |it: &GroupRecord| it.on_probation == Some(first) && it.counts(second);
    let untimed = |_, to, _| match to {
        0 => Lateness::default(),
        _ => only_if(to == 1, SLOW_DRIVE),
    };
    for _ in 0..30 {
        run(&mut world, 1, &untimed);
        assert!(world.groups().iter().any(is_shared));
    }
    assert_eq!(blamed(&mut world).len(), 2);

    // Once it keeps up, it makes way without serving out its probation.
    world.script.slow_catch_up = false;
    run(&mut world, 10, &|_, to, _| only_if(to == 1, SLOW_DRIVE));
    assert!(world.groups().iter().all(|it| !it.awaits(second)));
}

#[test]
fn a_group_that_has_dropped_a_copy_for_a_slow_path_is_led_from_its_third_rack_too() {
    let mut world = World::healthy(3, 6, 1);
    let drive = world.servers[1].bays[0].drive;
    world.script.slow_catch_up = true;
    world.servers[1].up = false;
    world.run(5);
    world.servers[1].up = true;
    run(&mut world, 15, &|from, to, _| only_if(from % 3 == 0 && to == 1, SLOW_WAY));
    for group in world.groups().iter().filter(|it| it.member(drive).is_some()) {
        assert!(!group.counts(drive));
        assert_eq!(group.members[0].drive.0 / 256 % 3, 2, "{group:?}");
    }
}

/// The milder limper is slow to catch up, so its groups go on counting the graver one for a while.
#[test]
fn no_probation_begins_in_the_way_of_a_graver_limp() {
    const GRAVE: Stage = Stage { took: [100; 6], late: [100; 6] };
    let mut world = World::healthy(3, 6, 1);
    // Its server is convicted first. The same evidence must not then convict its drive.
    let mild = |from, to, _| match to {
        0 if from != 0 => Lateness { in_drive: LATE, on_the_way: LATE, ..PUNCTUAL },
        _ => PUNCTUAL,
    };
    run(&mut world, 10, &mild);
    assert_eq!(blamed(&mut world), [(LimpKind::Server, "server0".into())]);
    world.script.slow_catch_up = true;
    let both = |from, to, bay| match to {
        1 => Lateness { in_drive: GRAVE, ..PUNCTUAL },
        _ => mild(from, to, bay),
    };
    run(&mut world, 10, &both);
    let settled = world.groups();
    run(&mut world, 10, &both);
    assert_eq!(world.groups(), settled);
}

#[test]
fn a_copy_that_was_called_back_is_not_dropped_again_beside_another_limper() {
    let mut world = World::healthy(3, 6, 1);
    let one = |_, to, _| only_if(to == 0, SLOW_DRIVE);
    let both = |_, to, _| only_if(to <= 1, SLOW_DRIVE);
    run(&mut world, 10, &one);
    let [first, second] = [0, 1].map(|server| world.servers[server].bays[0].drive);
    let shared = |world: &World| {
        let has_both = |it: &GroupRecord| it.member(first).and(it.member(second)).is_some();
        Vec::from_iter(world.groups().into_iter().filter(has_both))
    };
    assert!(!shared(&world).is_empty() && shared(&world).iter().all(|it| !it.counts(first)));
    world.script.standbys_are_unfit = true;
    run(&mut world, 10, &both);
    assert!(shared(&world).iter().all(|it| it.counts(first) && it.counts(second)));
    world.script.standbys_are_unfit = false;
    run(&mut world, 3, &both);
    let settled = shared(&world);
    assert!(settled.iter().all(|it| it.counts(first) && !it.counts(second)));
    run(&mut world, 20, &both);
    assert_eq!(shared(&world), settled);
}

/// The group has lost a copy, its standbys have hung, and the limping server has its only other drive.
#[test]
fn a_limping_drive_is_offered_as_the_witness_of_last_resort() {
    let mut world = World::healthy(3, 6, 1);
    let limper = world.servers[0].bays[0].drive;
    run(&mut world, 10, &server0_limps);
    assert_eq!(blamed(&mut world).len(), 1);
    let before = world.groups().into_iter().find(|it| !it.lists(limper)).unwrap();
    let GroupRecord { id: group, config, primary, .. } = before;
    let others = before.counted().filter(|&it| it != primary);
    let (counted, witnesses) = ([primary].into_iter().chain(others.take(1)).collect(), Vec::new());
    let drop = Proposal { group, config, primary, counted, witnesses, close_vote: false };
    let from = world.servers.iter().find(|it| it.bays[0].drive == primary).unwrap().id;
    world.tell(
        0,
        Endpoint::Shard(from),
        ToManager::ProposeUnwitnessed(latest_start(drop.primary), drop),
    );
    (0..5).for_each(|_| world.tick());
    let offered = world.groups().into_iter().find(|it| it.id == group).unwrap();
    assert!(offered.standbys.contains(&limper), "writes reach only two drives: {offered:?}");
}

/// The server numbered `from` says that these bays of the one numbered `of` have been dropped so often.
pub fn report_drops(world: &mut World, (from, of): (usize, usize), bays: &[usize], drops: u8) {
    let dropped = bays.iter().map(|&bay| (world.servers[of].bays[bay].drive, drops)).collect();
    tell_all(world, from, LatenessReport { dropped, ..LatenessReport::empty(RackId(0)) });
}

fn tell_all(world: &mut World, from: usize, report: LatenessReport) {
    let from = Endpoint::Shard(world.servers[from].id);
    (0..3).for_each(|manager| world.tell(manager, from, ToManager::Lateness(report.clone())));
}

#[test]
fn whatever_flaps_is_named_and_kept_out_until_it_is_steady() {
    let culprits = [(LimpKind::Server, "server0"), (LimpKind::Drive, "server0:slot1")];
    for (bays, (kind, name)) in [&[0, 1][..], &[1]].into_iter().zip(culprits) {
        let mut world = World::healthy(3, 6, 2);
        report_drops(&mut world, (0, 0), bays, 3);
        report_drops(&mut world, (1, 0), bays, 9);
        run(&mut world, 3, &all_well);
        assert_eq!(blamed(&mut world), []);
        report_drops(&mut world, (0, 0), bays, 4);
        for _ in 0..6 {
            run(&mut world, 8, &all_well);
            let out_of_touch = world.groups().iter().map(|it| it.id).collect();
            tell_all(
                &mut world,
                1,
                LatenessReport { out_of_touch, ..LatenessReport::empty(RackId(0)) },
            );
        }
        assert_eq!(blamed(&mut world), [(kind, name.into())]);
        assert_says(&world.status(0), "flapping: it dropped out 4 times in ten minutes. No write");
        run(&mut world, 25, &all_well);
        assert_eq!(blamed(&mut world), []);
    }
}

#[test]
fn nobody_flaps_where_most_servers_are_dropped_now_and_then() {
    let mut world = World::healthy(3, 6, 2);
    for (server, drops) in [7, 2, 1, 1].into_iter().enumerate() {
        report_drops(&mut world, (server, server), &[0, 1], drops);
    }
    run(&mut world, 5, &all_well);
    assert_eq!(blamed(&mut world), []);
}

#[test]
fn the_last_to_finish_a_burst_is_not_blamed_once_the_others_lateness_is_forgotten() {
    let mut world = World::healthy(3, 6, 2);
    let queued = Lateness { on_the_way: Stage { took: [100; 6], late: [30; 6] }, ..PUNCTUAL };
    let idle = Lateness { operations: 5, blocks: 5, ..PUNCTUAL };
    let rest = Lateness { on_the_way: Stage { took: [5; 6], late: [5; 6] }, ..idle };
    run(&mut world, 10, &|_, _, _| queued);
    run(&mut world, 3, &|_, to, _| if to == 0 { rest } else { idle });
    for _ in 0..15 {
        run(&mut world, 1, &|_, _, _| idle);
        assert_eq!(blamed(&mut world), []);
    }
}
