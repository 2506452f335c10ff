//! After a forced takeover the old gateway can neither write nor read stale data.

use std::fs::File;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::shell::Running;
use holdfast_campaign::{Cluster, Load, PATIENCE, Role, Site, Spec, eventually};
use holdfast_verify::{Activity, Guest};
use rustix::process::Signal;

use crate::support::{is_root, refused, spec_with, workload};

/// Moves the volume to a new guest on gateway2, which rewrites most of it. Returns the old guest.
fn take_over(cluster: &Cluster, load: &mut Load) -> Result<Guest> {
    refused(&mut cluster.command("volume attach vol0 --gateway gateway2"), "--force")?;
    load.guests[0].depose()?;
    let uri = cluster.run("volume attach vol0 --gateway gateway2 --force")?.trim().parse()?;
    let successor = eventually("the new gateway", || Ok(Some(load.guests[0].successor(&uri)?)))?;
    let deposed = std::mem::replace(&mut load.guests[0], successor);
    load.guests[0].wait_until(PATIENCE, |progress| progress.writes > 5000)?;
    Ok(deposed)
}

fn expect_errors(mut deposed: Guest) -> Result<()> {
    deposed.wait_until(PATIENCE, |progress| progress.failed + progress.connections_lost > 0)?;
    Ok(())
}

#[test]
fn from_a_running_gateway() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    let mut load = Load::start(&cluster, 1, &workload())?;
    expect_errors(take_over(&cluster, &mut load)?)?;
    load.conclude(cluster).map(drop)
}

/// `absent` sleeps through the takeover with its connections open, and wakes while no manager can
/// tell it anything.
fn slept_through(activity: Activity, absent: &[&str]) -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    let mut load = Load::start(&cluster, 1, &workload())?;
    load.set_activity(activity)?;
    sleep(Duration::from_millis(200));
    cluster.freeze(absent)?;
    let deposed = take_over(&cluster, &mut load)?;

    cluster.freeze(&cluster.having(Role::Manager)?)?;
    cluster.start(absent)?;
    sleep(Duration::from_secs(2));
    cluster.start(&cluster.out_of_action())?;
    expect_errors(deposed)?;
    load.wait_for_service()?;
    load.conclude(cluster).map(drop)
}

#[test]
fn from_a_frozen_gateway_that_keeps_its_connections() -> Result<()> {
    slept_through(Activity::Mixed, &["gateway1"])
}

#[test]
fn from_a_reader_that_was_frozen_along_with_a_primary() -> Result<()> {
    slept_through(Activity::Reads, &["gateway1", "server1"])
}

/// Nobody tells the old gateway: the servers have lost its connections, and the managers are away
/// when it wakes. Only the fence on the drives stands in its way.
#[test]
fn from_a_frozen_gateway() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    let mut load = Load::start(&cluster, 1, &workload())?;
    cluster.freeze(&["gateway1"])?;
    let others = cluster.names(|it| matches!(it.role, Role::Server | Role::Manager))?;
    cluster.cut_power(&others, 1)?;
    cluster.start(&others)?;
    let deposed = take_over(&cluster, &mut load)?;

    cluster.freeze(&cluster.having(Role::Manager)?)?;
    cluster.start(&["gateway1"])?;
    sleep(Duration::from_secs(3));
    cluster.start(&cluster.out_of_action())?;
    expect_errors(deposed)?;
    load.wait_for_service()?;
    load.conclude(cluster).map(drop)
}

/// The old gateway shares a rack with some of its primaries, and none of them learns that it has
/// been deposed. Only the read lease stands in their way.
#[test]
fn from_a_reader_that_is_cut_off_together_with_its_primaries() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let mut cluster = Cluster::up(Spec { namespaces: true, ..spec_with("--gateways 2") })?;
    let island = Site::Rack(1);
    cluster.kill(&["gateway1"])?;
    let gateway = cluster.process("gateway1")?;
    let mut command = cluster.command_at(island, "gateway --config");
    command.args(gateway.config).stderr(File::options().append(true).open(gateway.log)?);
    let gateway = Running::start(&mut command)?;
    let mut load = Load::start(&cluster, 1, &workload())?;
    load.guests[0].drain(PATIENCE)?;
    load.set_activity(Activity::Reads)?;

    // Frozen, they do not even notice the time pass.
    cluster.freeze(&["server1"])?;
    gateway.signal(Signal::STOP)?;
    for mainland in [Site::Rack(2), Site::Rack(3), Site::Hypervisor] {
        cluster.drop_packets(island, mainland, 100)?;
        cluster.drop_packets(mainland, island, 100)?;
    }
    let deposed = take_over(&cluster, &mut load)?;
    gateway.signal(Signal::CONT)?;
    cluster.start(&["server1"])?;
    sleep(Duration::from_secs(3));
    cluster.heal_network()?;
    expect_errors(deposed)?;
    drop(gateway);
    load.conclude(cluster).map(drop)
}

#[test]
fn force_succeeds_only_once_the_gateway_or_the_groups_have_shut_the_guest_out() -> Result<()> {
    let mut cluster = Cluster::up(crate::support::spec())?;
    cluster.volume("heard", "--size 4M")?;
    cluster.volume("unheard", "--size 4M")?;
    let servers = cluster.having(holdfast_campaign::Role::Server)?;
    cluster.kill(&servers)?;
    cluster.run("volume detach heard --force")?;
    cluster.kill(&["gateway1"])?;
    crate::support::refused(
        &mut cluster.command("volume detach unheard --force"),
        "can write until",
    )?;
    cluster.start(&servers)?;
    holdfast_campaign::eventually("the fences", || {
        cluster.run("gateway evacuate gateway1").map(Some)
    })?;
    cluster.start(&["gateway1"])?;
    cluster.finish()
}
