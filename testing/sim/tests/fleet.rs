//! The fleet's story, at a fiftieth of its size.

use std::time::Duration;

use holdfast_sim::{Costs, Fleet, Hints, Peak};

fn small_fleet() -> Fleet {
    Fleet {
        racks: 5,
        servers: 15,
        drives: 4,
        gateways: 20,
        volumes: 800,
        going_dark: Duration::from_secs(10),
        copysets: None,
        fewest_groups_per_volume: None,
        groups_per_volume: None,
        instant_drives: false,
        seed: 0,
    }
}

#[test]
fn a_fleet_is_quiet_when_idle_and_keeps_its_promises_through_cuts() {
    let fleet = small_fleet();
    let mut stretches = Vec::new();
    let report = fleet.simulate(&mut |costs| stretches.push(costs.clone())).unwrap();
    assert!(report.lost_from_caches > 0);
    // The rack has a manager, so this fails if proposals are sent there and have to be repeated.
    assert!(report.rack_cut_wait < Duration::from_millis(250), "{:?}", report.rack_cut_wait);
    assert!(report.staggered_cut.groups_left_with_one_voter > 0);
    assert_eq!(report.staggered_cut.groups_waiting, 0);

    let stretch = |name| stretches.iter().find(|costs| costs.name == name).unwrap();
    let for_each_drive = |costs: &Costs| {
        (costs.total().messages - costs.checks.messages) as f64 / costs.seconds / 60.0
    };
    // A clean flush asks one primary, which asks two followers. Nothing else sends a check.
    assert_eq!(stretch("idle").checks.messages, 0);
    let flushing = stretch("flushing");
    let for_each_flush = flushing.checks.messages as f64 / flushing.flushes as f64;
    assert!((2.0..6.05).contains(&for_each_flush), "{flushing:?}");
    assert!(for_each_drive(stretch("idle")) < 40.0, "{:?}", stretch("idle"));
    assert!(for_each_drive(stretch("flushing")) < 300.0, "{:?}", stretch("flushing"));
    assert_eq!(stretch("idle").etcd_transactions + stretch("working").etcd_transactions, 0);
    assert!(stretch("a rack's cut").etcd_transactions > 0);
}

/// As in the full fleet, there are 11 volumes and one copyset for each drive. Each gateway has one
/// volume, so that volumes share no word there.
#[test]
fn at_peak_a_commit_takes_six_messages_and_an_empty_flush_at_most_3_6() {
    let fleet = Fleet {
        drives: 2,
        volumes: 333,
        gateways: 333,
        instant_drives: true,
        copysets: Some(30),
        ..small_fleet()
    };
    let (costs, _) = fleet.simulate_peak(Peak::default(), &mut |_| {}).unwrap();
    assert!((5.8..6.1).contains(&costs.replication_for_a_commit()), "{costs:?}");
    assert!((1.9..=3.6).contains(&costs.checks_for_an_empty_flush()), "{costs:?}");
}

/// With over a hundred drives, the staggered cut takes two.
#[test]
fn a_group_that_loses_both_counted_copies_in_a_staggered_cut_is_restored() {
    let fleet = Fleet { drives: 7, gateways: 5, volumes: 200, ..small_fleet() };
    let cut = fleet.simulate(&mut |_| {}).unwrap().staggered_cut;
    assert!(cut.groups_restored_from_a_witness > 0 && cut.groups_lost == 0, "{cut:?}");
}

#[test]
fn a_return_from_a_cut_needs_no_operator_with_a_dark_rack_or_with_dead_servers() {
    let fleet =
        Fleet { racks: 15, servers: 105, drives: 1, gateways: 5, volumes: 100, ..small_fleet() };
    let returns = fleet.simulate_partial_returns().unwrap();
    assert!(returns.iter().all(|&(_, groups_waiting)| groups_waiting == 0), "{returns:?}");
}

/// With so few servers many groups have two copies that limp, and can leave out only one. So commits do
/// not get all their speed back.
#[test]
fn a_fleet_keeps_its_promises_and_regains_speed_while_three_servers_limp() {
    let (limping, _) =
        Fleet { drives: 2, volumes: 400, ..small_fleet() }.simulate_limps(&mut |_| {}).unwrap();
    assert!(limping.first_p99 > limping.calm_p99 * 2, "{limping:?}");
    assert!(limping.settled_p99 < limping.first_p99, "{limping:?}");
}

/// Guests ask for about fifteen times what the slowest machine carries. It is the messages that ask after
/// late answers which could fill the network, and so make more answers late.
#[test]
fn a_full_network_carries_commits_and_deposes_nobody() {
    let fleet = Fleet {
        servers: 24,
        racks: 15,
        drives: 3,
        gateways: 24,
        volumes: 3192,
        instant_drives: true,
        groups_per_volume: Some(4),
        copysets: Some(288),
        ..small_fleet()
    };
    let costs = fleet.simulate_overload(40_000, &mut |_| {}).unwrap();
    println!("{costs:?}");
    let useful = costs.replication.messages + costs.checks.messages;
    assert!(useful > costs.total().messages * 8 / 10, "{costs:?}");
    assert!(costs.writes > 24 * 3000 && costs.longest_wait < Duration::from_secs(1), "{costs:?}");
}

/// The slowest has 36 copies. Each may be given one more chance.
#[test]
fn a_slow_machine_stays_through_jitter_and_is_left_out_when_it_cannot_keep_up() {
    let fleet = Fleet {
        servers: 9,
        racks: 3,
        drives: 2,
        gateways: 9,
        volumes: 540,
        instant_drives: true,
        groups_per_volume: Some(4),
        ..small_fleet()
    };
    let [carried, too_much] = fleet.simulate_uneven().unwrap();
    assert_eq!(carried.changes, 0);
    assert!(too_much.changes >= 36 && too_much.copies_let_back <= 36, "{too_much:?}");
}

/// As in the full fleet, a gateway has 40 volumes, and few of its 160 groups meet on three shards by chance.
#[test]
fn one_check_serves_the_empty_flushes_of_a_hypervisors_volumes() {
    let fleet = Fleet {
        racks: 15,
        servers: 60,
        drives: 3,
        gateways: 25,
        volumes: 1000,
        instant_drives: true,
        groups_per_volume: Some(4),
        copysets: Some(180),
        ..small_fleet()
    };
    for (percent_migrated, most) in [(0, 0.5), (20, 1.2)] {
        let hints = Some(Hints { percent_migrated, ..Hints::default() });
        let (costs, _) =
            fleet.simulate_peak(Peak { hints, ..Peak::default() }, &mut |_| {}).unwrap();
        println!("{percent_migrated}%: {}", costs.checks_for_an_empty_flush());
        assert!(costs.checks_for_an_empty_flush() <= most && costs.flushes > 19_000, "{costs:?}");
    }
}
