//! Power cuts and crashes under load leave a clean history.

use anyhow::Result;
use holdfast_campaign::{Cluster, Drives, Role, Spec};
use holdfast_verify::Activity;

use crate::support::{loaded, spec};

const ROUNDS: u64 = 6;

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
    let unanswered = guests_survive(spec(), Cluster::cut_servers)?;
    assert_eq!(unanswered, 0, "the guests' connections should have held");
    Ok(())
}

#[test]
fn all_servers_lose_power_on_the_real_drive_path() -> Result<()> {
    let spec = Spec { drives: Drives::Cached, drives_per_server: 1, ..spec() };
    guests_survive(spec, Cluster::cut_servers).map(drop)
}

#[test]
fn the_gateway_is_killed() -> Result<()> {
    guests_survive(spec(), |cluster, _| cluster.kill(&["gateway1"])).map(drop)
}

#[test]
fn the_gateway_and_all_servers_die_together() -> Result<()> {
    // Slow drives leave more writes acknowledged but not durable, which only the gateway's
    // retained copies can bring back.
    let spec = crate::support::spec_with("--sim-latency 20ms");
    guests_survive(spec, |cluster, round| {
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
    let (mut cluster, mut load) = loaded(crate::support::spec_with("--sim-latency 2ms"))?;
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
