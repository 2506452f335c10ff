//! Power cuts and crashes under load leave a clean history.

use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::{Cluster, Drives, Role, Spec};
use holdfast_drive::sim::{Cut, Faults, counters, set_faults};
use holdfast_verify::Activity;

use crate::support::{loaded, spec, spec_with};

const ROUNDS: u64 = 6;

/// A promise that is made too early is broken only if the cut comes before the drives have caught
/// up with it. At the default latency that is one write or so, and the planted bugs went unnoticed.
fn slow_flushes() -> Spec {
    spec_with("--sim-latency 40ms")
}

/// Strikes again and again. The guests survive, so they keep even their unflushed writes.
fn guests_survive(spec: Spec, strike: impl Fn(&mut Cluster, u64) -> Result<()>) -> Result<u64> {
    let (mut cluster, mut load) = loaded(spec)?;
    for round in 0..ROUNDS {
        strike(&mut cluster, round)?;
        cluster.start(&cluster.out_of_action())?;
        load.wait_for_service()?;
    }
    Ok(load.conclude(cluster)?.counts.unanswered)
}

#[test]
fn all_servers_lose_power() -> Result<()> {
    let unanswered = guests_survive(slow_flushes(), Cluster::cut_servers)?;
    assert_eq!(unanswered, 0, "the guests' connections should have held");
    Ok(())
}

#[test]
fn all_servers_lose_power_on_drives_that_tear_cleanly() -> Result<()> {
    let spec = Spec { cut: Cut::Clean, ..spec_with("--sim-latency 40ms --tears cleanly") };
    let strike = |cluster: &mut Cluster, round| {
        let status = cluster.status()?;
        let mut tears = status.drives.iter().filter_map(|it| it.tears.as_deref()).peekable();
        assert!(tears.peek().is_some() && tears.all(|it| it == "cleanly"), "{status:?}");
        cluster.cut_servers(round)
    };
    guests_survive(spec, strike).map(drop)
}

#[test]
fn all_servers_lose_power_on_the_real_drive_path() -> Result<()> {
    let spec = Spec { drives: Drives::Cached, drives_per_server: 1, ..spec() };
    guests_survive(spec, Cluster::cut_servers).map(drop)
}

#[test]
fn all_servers_lose_power_while_committing_with_fua() -> Result<()> {
    let spec = spec_with("--sim-latency 40ms --set server.sync-method=fua");
    let strike = |cluster: &mut Cluster, round| {
        let drives = cluster.drive_paths()?;
        let fua_writes = drives.iter().map(|path| Ok(counters(path)?.fua_writes));
        assert!(fua_writes.sum::<Result<u64>>()? > 0, "the servers did not commit with FUA");
        cluster.cut_servers(round)
    };
    guests_survive(spec, strike).map(drop)
}

/// Slow flushes keep the gateway waiting. Fast ones keep it retaining and releasing.
#[test]
fn the_gateway_is_killed_over_fast_drives() -> Result<()> {
    guests_survive(spec(), |cluster, _| cluster.kill(&["gateway1"])).map(drop)
}

#[test]
fn the_gateway_is_killed() -> Result<()> {
    guests_survive(slow_flushes(), |cluster, _| cluster.kill(&["gateway1"])).map(drop)
}

#[test]
fn the_gateway_and_all_servers_die_together() -> Result<()> {
    guests_survive(slow_flushes(), |cluster, round| {
        let servers = cluster.having(Role::Server)?;
        cluster.freeze(&[&servers[..], &["gateway1".into()]].concat())?;
        cluster.kill(&["gateway1"])?;
        cluster.cut_servers(round)
    })
    .map(drop)
}

#[test]
fn everything_loses_power_and_starts_in_any_order() -> Result<()> {
    use Role::*;
    let (mut cluster, mut load) = loaded(slow_flushes())?;
    cluster.cut_servers(0)?;
    cluster.start(&cluster.out_of_action())?;
    load.wait_for_service()?;
    let orders = [
        [Etcd, Manager, Server, Gateway],
        [Gateway, Server, Manager, Etcd],
        [Server, Etcd, Gateway, Manager],
        [Manager, Gateway, Etcd, Server],
    ];
    for (seed, order) in (1..).zip(orders) {
        cluster.cut_everything(seed)?;
        load.reboot()?;
        for role in order {
            cluster.having(role)?.iter().try_for_each(|name| cluster.start(&[name]))?;
        }
        load.wait_for_service()?;
    }
    // Once more, with nothing in flight to hide a loss behind.
    load.read_back()?;
    cluster.cut_everything(5)?;
    load.reboot()?;
    cluster.run_local_up()?;
    load.set_activity(Activity::Mixed)?;
    load.wait_for_service()?;
    load.conclude(cluster).map(drop)
}

/// A flush must wait for the slowest copy, since the fastest may be the one that never comes back.
#[test]
fn everything_loses_power_and_the_fastest_server_stays_off() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    for round in 0..ROUNDS {
        let fastest = format!("server{}", round % 3 + 1);
        for process in cluster.processes()? {
            let delay = Duration::from_millis(if process.name == fastest { 0 } else { 15 });
            process.drives.iter().try_for_each(|drive| set_faults(drive, Faults::slow(delay)))?;
        }
        load.wait_for_service()?;
        cluster.freeze_servers_while_healthy()?;
        cluster.cut_everything(round)?;
        load.reboot()?;
        cluster.drive_paths()?.iter().try_for_each(|drive| set_faults(drive, Faults::default()))?;
        cluster.start(&cluster.names(|process| process.name != fastest)?)?;
        load.wait_for_service()?;
        cluster.start(&[fastest])?;
        cluster.wait_healthy()?;
    }
    load.conclude(cluster).map(drop)
}
