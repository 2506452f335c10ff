//! Fleets that are offered about seven times what their networks carry.

use std::time::Duration;

use holdfast_sim::{Capacity, Congested, Congestion, Costs, Fleet};

const SHARED: Capacity =
    Capacity { megabits: 190, packets: 1_000_000, depth: Duration::from_millis(90) };
const OVERLOAD: Congestion = Congestion {
    shared: Some(SHARED),
    each_machine: None,
    slow_rack: None,
    loss: 0.0,
    round_trip: Duration::ZERO,
    stolen: 0.0,
    starved_machines: 0,
    for_each_message: Duration::ZERO,
    drive_requests: None,
    site_returns: false,
    visitors_erase: false,
    commits: 12_500,
    lasts: Duration::from_secs(3),
    cuts_a_server: false,
    patience: Duration::from_secs(30),
};

fn simulate(congestion: Congestion) -> Congested {
    simulate_seed(congestion, 0)
}

fn simulate_seed(congestion: Congestion, seed: u64) -> Congested {
    let fleet = Fleet {
        racks: 12,
        servers: 12,
        drives: 2,
        gateways: 12,
        volumes: 12 * 133,
        going_dark: Duration::ZERO,
        copysets: None,
        fewest_groups_per_volume: None,
        groups_per_volume: Some(4),
        instant_drives: true,
        seed,
    };
    let outcome = fleet.simulate_congestion(congestion, &mut |_| {}).unwrap();
    println!("\nOUT {} {:?}", outcome.commits, outcome.proposals.values().collect::<Vec<_>>());
    assert_eq!(outcome.gateways_stuck, 0, "{outcome:?}");
    outcome
}

fn assert_stays_whole(it: &Congested) {
    assert!(it.proposals.values().sum::<u64>() * 100 < it.groups as u64, "{it:?}");
    assert!(it.draining.seconds < it.least_drain.unwrap().as_secs_f64() * 1.5, "{it:?}");
}

#[test]
fn an_overloaded_fleet_slows_down_and_stays_whole() {
    let it = simulate(OVERLOAD);
    assert_stays_whole(&it);
    assert!(it.goodput > Some(0.75) && it.under_load.packets_lost == 0, "{it:?}");
    // A volume's share is about one write a second.
    assert!(it.longest_stall < Duration::from_secs(3), "{it:?}");
    assert!(it.visitors_commit.is_some_and(|it| it < OVERLOAD.lasts), "{it:?}");
}

/// It comes after a second, and makes 16 writes in turn. An equal share of the writes would give it one a second.
#[test]
fn a_guest_that_waits_for_each_answer_does_not_wait_behind_backlogs() {
    let lasts = Duration::from_secs(8);
    let it = simulate(Congestion { visitors_erase: true, lasts, ..OVERLOAD });
    assert_stays_whole(&it);
    assert!(it.visitors_commit.is_some() && it.longest_stall < Duration::from_secs(3), "{it:?}");
}

#[test]
fn a_long_way_is_not_taken_for_a_full_one() {
    let (round_trip, lasts) = (Duration::from_millis(80), Duration::from_secs(6));
    let it = simulate(Congestion { shared: None, round_trip, commits: 2000, lasts, ..OVERLOAD });
    assert!(it.proposals.is_empty() && it.commits > 10_000 && it.draining.seconds < 1.5, "{it:?}");
}

/// Even the gateways' first requests overflow the queue, and connections break.
#[test]
fn a_fleet_stays_whole_on_a_network_that_drops_much_of_what_it_is_given() {
    let shared = Some(Capacity { megabits: 40, ..SHARED });
    let it = simulate(Congestion { shared, commits: 2000, ..OVERLOAD });
    assert_stays_whole(&it);
    assert!(it.under_load.connections_broken > 0, "{it:?}");
}

/// The silence takes 0.4 s, and a takeover some fifteen round trips through the queue.
#[test]
fn a_server_that_goes_dark_in_an_overload_is_failed_over_and_no_other() {
    let it = simulate(Congestion { cuts_a_server: true, ..OVERLOAD });
    assert!(it.failover <= Some(Duration::from_secs(1)), "{it:?}");
    // It has a copy of a quarter of the groups.
    assert!(it.under_load.group_changes + it.draining.group_changes < it.groups / 3, "{it:?}");
}

#[test]
fn a_site_that_returns_into_an_overload_settles_by_itself() {
    let lasts = Duration::from_secs(6);
    let it = simulate(Congestion { site_returns: true, commits: 7500, lasts, ..OVERLOAD });
    assert!(it.groups_not_serving == 0 && it.groups_struck > 0, "{it:?}");
    assert!(
        it.under_load.group_changes + it.draining.group_changes <= it.groups_struck * 2,
        "{it:?}"
    );
    assert!(it.draining.seconds < it.least_drain.unwrap().as_secs_f64() * 1.5, "{it:?}");
}

#[test]
fn an_overload_of_cores_or_of_drives_changes_no_group() {
    let (unlimited, for_each_message) =
        (Congestion { shared: None, ..OVERLOAD }, Duration::from_micros(600));
    let drive_requests = std::num::NonZeroU32::new(40);
    for it in
        [Congestion { for_each_message, ..unlimited }, Congestion { drive_requests, ..unlimited }]
    {
        let it = simulate(it);
        assert!(it.proposals.is_empty(), "{it:?}");
    }
}

/// It is known only from reports of losses, which take seconds.
#[test]
#[should_panic = "of all packets"]
fn known_bug_a_short_queue_drops_many_packets_as_an_overload_begins() {
    let shared = Some(Capacity { depth: Duration::from_millis(5), ..SHARED });
    let Costs { packets, packets_lost, .. } =
        simulate(Congestion { shared, ..OVERLOAD }).under_load;
    assert!(
        packets_lost * 20 < packets,
        "it lost {packets_lost} of all packets, and carried {packets}"
    );
}

/// About two seeds in three show it, and the first ends the test.
#[test]
#[should_panic = "changed groups"]
fn known_bug_an_overload_of_cores_drops_the_busiest_follower() {
    let for_each_message = Duration::from_micros(600);
    for seed in 1..=12 {
        let it = simulate_seed(Congestion { shared: None, for_each_message, ..OVERLOAD }, seed);
        assert!(it.proposals.is_empty(), "seed {seed} changed groups: {:?}", it.proposals);
    }
}
