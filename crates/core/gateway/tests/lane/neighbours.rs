//! What tenants feel of each other. docs/design/sharing.md has the rules.

use std::time::Duration;

use crate::town::*;

const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// About 700 MiB/s.
const QUICK: Physics = Physics {
    unit: micros(5),
    round_trip: micros(200),
    flush: micros(20),
    jitter: Duration::ZERO,
    turn: Duration::ZERO,
};
const SLOW_DRIVES: Physics = Physics { flush: micros(2000), ..QUICK };
/// 2,500 commits a second.
const THIN: Physics = Physics { unit: micros(100), ..QUICK };

const SCAN: Job = Job { lane: 0, volume: 0, op: Op::Read, blocks: 256, depth: 8, pace: None };
const LOAD: Job = Job { op: Op::Write, ..SCAN };

fn commits(per_second: u64) -> Job {
    let pace = Some((1, micros(1_000_000 / per_second)));
    Job { op: Op::Commit, blocks: 1, depth: 128, pace, ..SCAN }
}

/// Four databases on the first lane, which have been running for a while.
fn town(lanes: usize, physics: Physics) -> (Town, Duration) {
    let mut town = Town::new(lanes, physics);
    town.add(4, 0..1, commits(500));
    let calm = p99(&town.run(600));
    (town, calm)
}

#[test]
fn no_flood_delays_commits_much_however_it_is_cut_or_flushed() {
    let floods = [
        SCAN,
        LOAD,
        Job { blocks: 1, depth: 64, ..SCAN },
        Job { blocks: 1, depth: 8, ..SCAN },
        Job { blocks: 16, depth: 1, ..SCAN },
        Job { op: Op::Commit, blocks: 1, depth: 64, ..SCAN },
        Job { op: Op::Append, blocks: 64, depth: 1, ..SCAN },
    ];
    for (number, flood) in floods.into_iter().enumerate() {
        let (mut town, calm) = town(1, QUICK);
        town.add(24, 0..1, flood);
        // Shallow ones take this long to give themselves away.
        town.run(if flood.blocks == 256 { 0 } else { 100 });
        let got = town.run(400);
        let (wait, share) = (p99(&got[..4]), share(&got[4..]));
        assert!(wait < calm + micros(1200) && share > 0.6, "{number}: {wait:?} {share}");
    }
}

#[test]
fn a_burst_makes_way_from_its_first_request() {
    for flood in [SCAN, LOAD] {
        let (mut town, calm) = town(1, QUICK);
        town.add(1, 0..1, Job { depth: 16, pace: Some((16, micros(400_000))), ..flood });
        let wait = p99(&town.run(2000)[..4]);
        assert!(wait < calm + micros(600), "{wait:?}");
    }
}

#[test]
fn bulk_work_alone_has_the_whole_server_even_if_that_is_far_or_slow() {
    let far = Physics { round_trip: micros(3000), ..QUICK };
    for (physics, flood) in [(QUICK, SCAN), (far, SCAN), (SLOW_DRIVES, LOAD)] {
        let mut town = Town::new(1, physics);
        town.add(1, 0..1, flood);
        let share = share(&town.run(400));
        assert!(share > 0.95, "{share}");
    }
}

#[test]
fn floods_of_small_requests_do_not_make_way_for_each_other() {
    let mut town = Town::new(2, Physics { unit: micros(1), round_trip: micros(500), ..QUICK });
    town.add(8, 0..2, Job { blocks: 1, depth: 32, ..SCAN });
    let share = share(&town.run(500));
    assert!(share > 0.95, "{share}");
}

#[test]
fn on_slow_drives_a_load_keeps_its_rate_beside_commits() {
    let (mut town, calm) = town(1, SLOW_DRIVES);
    town.add(8, 0..1, LOAD);
    let got = town.run(500);
    let (wait, share) = (p99(&got[..4]), share(&got[4..]));
    assert!(wait < calm * 2 && share > 0.6, "{calm:?} {wait:?} {share}");
}

#[test]
fn floods_get_equal_costs_whatever_their_requests_and_depths() {
    let (mut town, _) = town(1, QUICK);
    town.add(1, 0..1, Job { blocks: 16, depth: 256, ..SCAN });
    town.add(1, 0..1, Job { blocks: 1, depth: 64, ..SCAN });
    town.run(100);
    let got = town.run(300);
    assert!(
        (0.9..1.1).contains(&(got[4].share / got[5].share)),
        "{} {}",
        got[4].share,
        got[5].share
    );
}

#[test]
fn floods_on_many_gateways_make_no_more_queue_than_on_a_few() {
    let (mut town, calm) = town(33, QUICK);
    town.add(32, 1..33, SCAN);
    town.run(300);
    let got = town.run(600);
    let (wait, share) = (p99(&got[..4]), share(&got[4..]));
    // One piece from each would take 3 ms.
    assert!(wait < calm + micros(1500) && share > 0.6, "{wait:?} {share}");
    assert!(got[4..].iter().all(|it| it.share > share / 64.0), "one has under half its share");
}

#[test]
fn a_flood_gains_little_by_having_a_gateway_to_itself() {
    let (mut town, _) = town(3, QUICK);
    town.add(1, 1..2, SCAN);
    town.add(7, 2..3, SCAN);
    town.run(200);
    let got = town.run(500);
    let ratio = got[4].share / (share(&got[5..]) / 7.0);
    assert!((0.5..2.0).contains(&ratio), "{ratio}");
}

#[test]
fn in_an_overload_those_that_did_not_surge_go_on_as_before() {
    // The steady volumes ask for half of what the network carries, and all for 1.3 or 5 times it.
    for surge in [50, 280] {
        let mut town = Town::new(4, THIN);
        town.add(16, 0..4, commits(78));
        town.run(3000);
        town.add(40, 0..4, commits(surge));
        let got = town.run(30_000);
        let (wait, steady, all) = (p99(&got[..16]), share(&got[..16]), share(&got));
        assert!(wait < micros(50_000) && steady > 0.49 && all > 0.95, "{wait:?} {steady} {all}");
        assert!(town.longest_queue < micros(100_000), "{:?}", town.longest_queue);
    }
}

#[test]
fn a_network_that_shrinks_below_what_was_earned_gets_no_long_queue() {
    let mut town = Town::new(4, Physics { unit: micros(25), ..THIN });
    town.add(16, 0..4, commits(400));
    town.run(2000);
    town.physics = THIN;
    let share = share(&town.run(5000));
    assert!(
        share > 0.95 && town.longest_queue < micros(100_000),
        "{share} {:?}",
        town.longest_queue
    );
}

#[test]
fn a_server_that_often_stalls_is_not_taken_for_an_overloaded_one() {
    let mut town = Town::new(1, QUICK);
    town.add(16, 0..1, commits(1000));
    town.add(4, 0..1, LOAD);
    for _ in 0..30 {
        town.stall(micros(20_000));
        let wait = p99(&town.run(60)[..16]);
        assert!(wait < micros(40_000), "commits wait {wait:?} for a stall of 20 ms");
    }
}

#[test]
fn a_log_passes_its_own_volumes_checkpoint() {
    let mut town = Town::new(1, QUICK);
    town.add(1, 0..1, Job { op: Op::Append, blocks: 4, depth: 1, ..commits(200) });
    let calm = p99(&town.run(600));
    town.add_beside(Job { blocks: 2, depth: 512, ..LOAD });
    let got = town.run(1000);
    let wait = p99(&got[..1]);
    // The checkpoint's queue is of 13 ms.
    assert!(wait < calm + micros(1200) && got[1].share > 0.6, "{wait:?} {}", got[1].share);
}

#[test]
fn a_log_passes_a_file_that_its_own_guest_copies() {
    for (blocks, depth) in [(256, 8), (256, 1), (64, 8), (16, 16)] {
        let [in_order, scattered] = [Op::Copy, Op::Write].map(|op| {
            let mut town = Town::new(1, QUICK);
            town.add(1, 0..1, Job { op: Op::Append, depth: 1, ..commits(500) });
            town.run(600);
            town.add_beside(Job { op, blocks, depth, ..LOAD });
            town.run(100);
            let got = town.run(1000);
            (p99(&got[..1]), got[1].share)
        });
        println!("{blocks} x {depth}: {in_order:?} in order, and {scattered:?} scattered");
        assert!(in_order.0 < scattered.0 * 2 && in_order.1 > 0.5, "{blocks} x {depth}");
    }
}

#[test]
fn a_busy_database_waits_for_no_scan() {
    let (mut town, _) = town(1, QUICK);
    town.add(24, 0..1, LOAD);
    town.add(1, 0..1, Job { blocks: 2, ..commits(12_000) });
    let got = town.run(500);
    let busy = &got[28..];
    assert!(p99(busy) < micros(3000) && share(busy) > 0.29, "{:?} {}", p99(busy), share(busy));
}

/// Volumes of which a few are far busier than the rest, as in `holdfast bench --shape skewed`.
fn add_skewed(town: &mut Town, volumes: u32, per_second: f64) {
    let weights = (1..=volumes).map(|rank| f64::from(rank).powf(-0.9));
    let total: f64 = weights.clone().sum();
    weights.for_each(|it| town.add(1, 0..1, commits((per_second * it / total) as u64)));
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    let jittery = Physics { round_trip: micros(2000), jitter: micros(10_000), ..QUICK };
    let [(_, least), (mut town, wait)] =
        [Town::lawless(jittery), Town::new(1, jittery)].map(|mut town| {
            add_skewed(&mut town, 133, 6667.0);
            town.run(500);
            let wait = p99(&town.run(2000));
            (town, wait)
        });
    assert!(wait < least * 21 / 20, "{wait:?}, and {least:?} with no scheduler");
    town.add(1, 0..1, SCAN);
    let got = town.run(1000);
    let (wait, share) = (p99(&got[..8]), got[133].share);
    assert!(wait < least * 3 / 2 && share > 0.2, "{wait:?} {share}");
}

#[test]
fn machines_that_have_become_late_still_carry_a_busy_volume() {
    let late = Physics { round_trip: micros(10_000), jitter: micros(17_000), ..QUICK };
    let [least, wait] = [Town::lawless(QUICK), Town::new(1, QUICK)].map(|mut town| {
        add_skewed(&mut town, 16, 300.0);
        town.run(1000);
        town.physics = late;
        add_skewed(&mut town, 133, 3000.0);
        town.run(3000);
        p99(&town.run(2000))
    });
    assert!(wait < least * 5 / 4, "{wait:?}, and {least:?} with no scheduler");
}

/// The busiest of a host's databases: its log, its pages' reads, its small writes and its checkpoints.
fn add_busy_database(town: &mut Town) {
    town.add(1, 0..1, Job { op: Op::GroupCommit, blocks: 5, depth: 1, ..commits(3400) });
    town.add_beside(Job { op: Op::Read, blocks: 2, ..commits(1900) });
    town.add_beside(commits(400));
    town.add_beside(Job { blocks: 2, depth: 32, pace: Some((500, micros(500_000))), ..LOAD });
}

#[test]
fn a_database_that_has_been_kept_waiting_is_not_taken_for_a_flood() {
    let (mut town, _) = town(1, QUICK);
    add_busy_database(&mut town);
    town.run(1000);
    town.add(24, 0..1, SCAN);
    town.add(8, 0..1, LOAD);
    town.stall(micros(50_000));
    town.run(300);
    let got = town.run(700);
    let (wait, share) = (p99(&got[4..7]), share(&got[8..]));
    assert!(wait < micros(3000) && share > 0.5, "{wait:?} {share}");
}

#[test]
fn a_path_that_has_become_slower_still_carries_a_growing_load() {
    let jittery = Physics { round_trip: micros(2000), jitter: micros(10_000), ..QUICK };
    let busy = Physics { round_trip: micros(5000), turn: micros(10_000), ..QUICK };
    for physics in [jittery, busy, Physics { round_trip: micros(6000), ..QUICK }] {
        let mut town = Town::new(1, QUICK);
        add_skewed(&mut town, 16, 1000.0);
        town.run(1000);
        town.physics = physics;
        add_skewed(&mut town, 16, 6000.0);
        town.run(500);
        // It looks like an overload for a moment.
        town.physics.round_trip += micros(20_000);
        town.run(200);
        town.physics = physics;
        town.run(2000);
        let wait = p99(&town.run(1000));
        // A commit takes up to three round trips here.
        let longest = physics.round_trip + physics.jitter * 2 + physics.turn;
        assert!(wait < longest * 3 + micros(1000), "{wait:?}");
    }
}

#[test]
fn a_floods_own_queue_never_becomes_the_usual_delay() {
    let (mut town, _) = town(1, Physics { unit: micros(20), round_trip: micros(500), ..QUICK });
    town.add(4, 0..1, Job { blocks: 2, depth: 256, ..LOAD });
    let [early, _, late] = [2000, 28_000, 2000].map(|span| p99(&town.run(span)[..4]));
    assert!(late < early * 5 / 4, "{early:?} {late:?}");
}

#[test]
#[should_panic = "as the surge began"]
fn known_bug_steady_volumes_wait_as_an_overload_begins() {
    let mut town = Town::new(4, THIN);
    town.add(16, 0..4, commits(78));
    town.run(3000);
    town.add(40, 0..4, commits(280));
    let wait = p99(&town.run(1000)[..16]);
    assert!(wait < micros(50_000), "{wait:?} as the surge began");
}

/// What twelve volumes get that start on a full network. They ask for 37% of it.
fn latecomers(crowd: usize, job: Job) -> Vec<Outcome> {
    let mut town = Town::new(4, THIN);
    town.add(4, 0..4, commits(50));
    town.run(1000);
    town.add(crowd, 0..4, job);
    town.run(1000);
    town.add(12, 0..4, commits(78));
    town.run(3000).split_off(4 + crowd)
}

#[test]
fn scans_yield_to_volumes_that_have_earned_no_rate() {
    let share = share(&latecomers(4, SCAN));
    assert!(share > 0.35, "{share}");
}

#[test]
#[should_panic = "with no rate earned"]
fn known_bug_volumes_that_start_in_an_overload_fall_behind() {
    let wait = p99(&latecomers(40, commits(280)));
    assert!(wait < micros(200_000), "{wait:?} with no rate earned");
}
