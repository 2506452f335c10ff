//! A cluster grows, shrinks and is serviced under load, and its guests notice nothing but time.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, Load, Spec, eventually, fleet};
use serde_json::Value;

use crate::support::{MIB, expect_at, json, loaded, noise, open, refused, save, spec, spec_with};

const BALLAST: usize = 96 * MIB;

fn drives(cluster: &Cluster) -> Result<Vec<Value>> {
    Ok(json(cluster, "status")?["drives"].as_array().cloned().unwrap_or_default())
}

fn total(cluster: &Cluster, server: &str, field: &str) -> Result<u64> {
    let own = drives(cluster)?.into_iter().filter(|drive| drive["server"] == server);
    Ok(own.filter_map(|drive| drive[field].as_u64()).sum())
}

fn with_ballast(spec: Spec) -> Result<(Cluster, Load, Vec<u8>)> {
    let (cluster, load) = loaded(spec)?;
    let data = noise(1, BALLAST);
    cluster.run(&format!("volume create ballast --size {BALLAST}"))?;
    save(&mut open(&cluster, "ballast")?, &data)?;
    Ok((cluster, load, data))
}

#[test]
fn a_local_server_is_not_blamed_for_a_silent_etcd() -> Result<()> {
    let cluster = Cluster::up(Spec { racks: 4, ..spec() })?;
    cluster.run("drain --server server4")?;
    cluster.run("remove --server server4 --timeout 170s")?;
    let etcd = [cluster.process("etcd1")?, cluster.process("etcd2")?, cluster.process("etcd3")?];
    cluster.freeze_at_once(&etcd)?;
    let mut removal = cluster.command("local remove server4").spawn()?;
    sleep(Duration::from_secs(8));
    cluster.thaw_at_once(&etcd)?;
    ensure!(removal.wait()?.success(), "the removal failed");
    cluster.finish()
}

#[test]
fn every_server_is_replaced_by_a_new_one() -> Result<()> {
    let (mut cluster, mut load, data) = with_ballast(spec())?;
    refused(&mut cluster.command("drain --rack rack1"), "only 2 racks")?;
    refused(&mut cluster.command("local remove server1"), "holdfast remove")?;
    for rack in ["rack2", "rack3", "rack4"] {
        cluster.run(&format!("local add --rack {rack} --drives 2 --drive-size 512M"))?;
    }
    eventually("the new drives", || {
        let up = drives(&cluster)?.into_iter().filter(|drive| drive["condition"] == "up");
        Ok((up.count() == 12).then_some(()))
    })?;
    cluster.run("drain --rack rack1")?;

    // The first moves meet a power cut of both their ends.
    let is_moving = |status: Value| status["groups"]["moving"].as_u64() > Some(0);
    eventually("a move", || Ok(is_moving(json(&cluster, "status")?).then_some(())))?;
    cluster.cut_servers(1)?;
    cluster.start(&cluster.out_of_action())?;
    load.wait_for_service()?;

    cluster.run("drain --server server2")?;
    cluster.run("drain --server server3")?;
    for place in ["--rack rack1", "--server server2", "--server server3"] {
        cluster.run(&format!("remove {place} --timeout 170s"))?;
    }
    for server in ["server1", "server2", "server3"] {
        cluster.run(&format!("local remove {server}"))?;
    }
    load.wait_for_service()?;
    expect_at(&mut open(&cluster, "ballast")?, 0, &data)?;
    load.conclude(cluster).map(drop)
}

#[test]
fn a_new_drive_is_given_its_share_of_the_data() -> Result<()> {
    let (mut cluster, mut load, data) = with_ballast(spec())?;
    let server = cluster.run("local add --server server1 --drives 1 --drive-size 512M")?;
    cluster.kill(&[server.trim()])?;
    cluster.start(&[server.trim()])?;
    load.wait_for_service()?;
    eventually("the new drive to hold a third of its rack's data, or more", || {
        cluster.run("wait balanced --timeout 170s")?;
        let new = drives(&cluster)?.into_iter().filter(|it| it["server"] == "server1").nth(2);
        let used = new.and_then(|drive| drive["used_bytes"].as_u64()).unwrap_or(0);
        Ok((used * 3 > total(&cluster, "server2", "used_bytes")?).then_some(()))
    })?;
    expect_at(&mut open(&cluster, "ballast")?, 0, &data)?;
    load.conclude(cluster).map(drop)
}

#[test]
fn servers_in_maintenance_hand_over_and_are_not_rebuilt() -> Result<()> {
    let spec = Spec { racks: 4, drives_per_server: 1, ..spec_with("--rebuild-grace 4s") };
    let (mut cluster, mut load) = loaded(spec)?;
    for server in ["server1", "server2"] {
        cluster.run(&format!("maintenance start --server {server} --timeout 170s"))?;
        refused(&mut cluster.command("maintenance start --rack rack4"), "another rack")?;
        let groups = total(&cluster, server, "groups")?;
        ensure!(total(&cluster, server, "leading")? == 0, "{server} still leads a group");
        cluster.cut_power(&[server], 1)?;
        sleep(Duration::from_secs(7));
        load.wait_for_service()?;
        ensure!(total(&cluster, server, "groups")? >= groups, "{server} was rebuilt");
        cluster.start(&[server])?;
        cluster.run(&format!("maintenance end --server {server}"))?;
        cluster.wait_healthy()?;
    }
    load.conclude(cluster).map(drop)
}

/// `holdfast-lab fleet` is a measurement. This only shows that it works.
#[test]
fn a_small_fleet_keeps_its_samples() -> Result<()> {
    let (spec, servers_patience) = (spec_with("--gateways=2"), Duration::ZERO);
    let plan = fleet::Plan {
        spec,
        volumes: 300,
        attached: 300,
        callers: 8,
        rack_failures: 0,
        servers_patience,
        fullest_used_limit: 1.1,
    };
    let report = fleet::run(&plan)?;
    ensure!(report.groups == 12 && report.fullest_used.is_some_and(|it| it < 1.1));
    Ok(())
}
