//! After a forced takeover the old gateway can neither write nor read stale data.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::{Cluster, Load, PATIENCE, Role, eventually};
use holdfast_verify::Activity;

use crate::support::{refused, spec_with, workload};

/// `absent` picks what is frozen during the takeover, and so does not hear of it.
fn take_over(activity: Activity, absent: &[&str]) -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    let mut load = Load::start(&cluster, 1, &workload())?;
    refused(&mut cluster.command("volume attach vol0 --gateway gateway2"), "--force")?;
    load.set_activity(activity)?;
    sleep(Duration::from_millis(200));

    cluster.freeze(absent)?;
    load.guests[0].depose()?;
    cluster.run("volume attach vol0 --gateway gateway2 --force")?;
    let uri = cluster.run("volume uri vol0")?.trim().parse()?;
    let successor = eventually("the new gateway", || Ok(Some(load.guests[0].successor(&uri)?)))?;
    let mut deposed = std::mem::replace(&mut load.guests[0], successor);
    load.guests[0].wait_until(PATIENCE, |progress| progress.writes > 5000)?;

    // With no manager to tell it, the old gateway has only the servers' refusal to stop it.
    cluster.freeze(&cluster.having(Role::Manager)?)?;
    cluster.start(absent)?;
    sleep(Duration::from_secs(2));
    cluster.start(&cluster.out_of_action())?;
    deposed.wait_until(PATIENCE, |progress| progress.failed + progress.connections_lost > 0)?;
    load.wait_for_service()?;
    drop(deposed);
    load.conclude(cluster).map(drop)
}

#[test]
fn from_a_running_gateway() -> Result<()> {
    take_over(Activity::Mixed, &[])
}

#[test]
fn from_a_frozen_gateway() -> Result<()> {
    take_over(Activity::Mixed, &["gateway1"])
}

#[test]
fn from_a_reader_that_was_frozen_along_with_a_primary() -> Result<()> {
    take_over(Activity::Reads, &["gateway1", "server1"])
}
