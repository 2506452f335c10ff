//! A group that is short of copies keeps serving, and the usual disaster needs no operator.

use anyhow::Result;
use holdfast_campaign::{Cluster, Role, Spec, eventually, shell};
use holdfast_nbd::client::Client;

use crate::support::{MIB, connect, expect_at, noise, one_drive_each, save, spec_with};

fn two_servers_in_each_rack() -> Spec {
    Spec { servers_per_rack: 2, ..one_drive_each() }
}

fn servers_in(cluster: &Cluster, rack: usize) -> Result<Vec<String>> {
    cluster.names(|it| it.role == Role::Server && it.is_in_rack(rack))
}

/// One rack loses power before the others, and a server of another rack never comes back.
#[test]
fn a_staggered_cut_and_a_dead_server_need_no_operator() -> Result<()> {
    let mut cluster = Cluster::up(two_servers_in_each_rack())?;
    let uri = cluster.volume("disk", "--size 32M")?;
    let mut disk = connect(&uri)?;
    let mut data = noise(1, 32 * MIB);
    save(&mut disk, &data)?;
    let dead = servers_in(&cluster, 2)?.remove(0);
    cluster.cut_power(&servers_in(&cluster, 1)?, 1)?;
    data[..16 * MIB].copy_from_slice(&noise(2, 16 * MIB));
    save(&mut disk, &data[..16 * MIB])?;

    cluster.cut_everything(2)?;
    cluster.start(&cluster.names(|it| it.name != dead)?)?;
    let mut disk = eventually("the gateway", || connect(&uri).map(Some))?;
    expect_at(&mut disk, 0, &data)?;
    save(&mut disk, &noise(3, 16 * MIB))?;
    cluster.finish()
}

/// The same, but two drives of two other racks are destroyed. Some groups counted only those.
#[test]
fn an_old_copy_and_a_witness_make_up_for_two_dead_drives() -> Result<()> {
    let mut cluster = Cluster::up(two_servers_in_each_rack())?;
    let uri = cluster.volume("disk", "--size 32M")?;
    let mut disk = connect(&uri)?;
    let mut data = noise(1, 32 * MIB);
    save(&mut disk, &data)?;
    let dead = [servers_in(&cluster, 2)?.remove(0), servers_in(&cluster, 3)?.remove(0)];
    cluster.cut_power(&servers_in(&cluster, 1)?, 1)?;
    data[..16 * MIB].copy_from_slice(&noise(2, 16 * MIB));
    save(&mut disk, &data[..16 * MIB])?;

    cluster.cut_everything(2)?;
    for server in &dead {
        cluster.wipe_drive(&cluster.process(server)?.drives.remove(0))?;
    }
    cluster.start(&cluster.names(|_| true)?)?;
    eventually("status to advise joining them", || {
        Ok(format!("{:?}", cluster.status()?).contains("an old copy and a witness").then_some(()))
    })?;
    eventually("the cluster to heal", || {
        shell::attempt(&mut cluster.command("trust-survivor --all --yes"))?;
        Ok(cluster.status()?.healthy.then_some(()))
    })?;
    let mut disk = eventually("the gateway", || connect(&uri).map(Some))?;
    expect_at(&mut disk, 0, &data)?;
    save(&mut disk, &noise(3, 16 * MIB))?;
    cluster.finish()
}

#[test]
fn a_witness_gives_its_space_back_when_the_copy_returns() -> Result<()> {
    let mut cluster = Cluster::up(two_servers_in_each_rack())?;
    let mut disk = connect(&cluster.volume("disk", "--size 32M")?)?;
    let used_mib = |cluster: &Cluster| {
        let status = cluster.status()?;
        let up = status.drives.iter().filter(|drive| drive.condition == "up");
        anyhow::Ok(up.map(|drive| drive.used_bytes as usize).sum::<usize>() / MIB)
    };
    let rack = servers_in(&cluster, 1)?;
    cluster.cut_power(&rack, 1)?;
    save(&mut disk, &noise(1, 32 * MIB))?;
    eventually("each write to be on three drives", || {
        Ok((used_mib(&cluster)? >= 96).then_some(()))
    })?;
    cluster.start(&rack)?;
    cluster.wait_healthy()?;
    eventually("the witnesses to erase theirs", || Ok((used_mib(&cluster)? < 100).then_some(())))?;
    cluster.finish()
}

/// Two of three drives die, and there is no other. Then one is replaced by a blank drive, which
/// takes far longer to fill than a write may wait.
fn go_on_from_one_copy() -> Result<(Cluster, Client, Vec<u8>)> {
    let mut cluster = Cluster::up(Spec { drives_per_server: 1, ..spec_with("--sim-latency hdd") })?;
    let uri = cluster.volume("disk", "--size 128M")?;
    let (mut disk, mut data) = (connect(&uri)?, noise(1, 128 * MIB));
    save(&mut disk, &data)?;
    cluster.cut_power(&["server2", "server3"], 1)?;
    expect_at(&mut disk, 0, &data)?;

    data[..4096].copy_from_slice(&noise(2, 4096));
    cluster.wipe_drive(&cluster.process("server2")?.drives.remove(0))?;
    cluster.start(&["server2"])?;
    // The two could return and confirm a copy of etcd, so only an operator may go on without them.
    eventually("the dead drives to be given up", || {
        cluster.run("map confirm")?;
        let problems = cluster.status()?.problems;
        Ok(problems.iter().all(|it| !it.remedy.contains("holdfast map confirm")).then_some(()))
    })?;
    save(&mut disk, &data[..4096])?;
    let status = cluster.status()?;
    let blank = status.drives.iter().find(|it| it.server == "server2" && it.condition == "up");
    assert!(blank.is_none_or(|drive| (drive.used_bytes as usize) < data.len()), "it is whole");
    Ok((cluster, disk, data))
}

#[test]
fn a_lone_survivor_answers_reads_at_once_and_writes_before_it_is_copied() -> Result<()> {
    let (mut cluster, mut disk, data) = go_on_from_one_copy()?;
    // The new drive is not whole, and yet it vouches for the survivor.
    cluster.cut_power(&["server1", "server2"], 2)?;
    cluster.start(&["server1", "server2"])?;
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}

/// The new drive has the last write and little else. The copy that returns has all but that write.
#[test]
fn an_old_copy_and_the_new_drive_make_up_for_a_lost_survivor() -> Result<()> {
    let (mut cluster, mut disk, data) = go_on_from_one_copy()?;
    cluster.cut_power(&["server1"], 2)?;
    cluster.start(&["server3"])?;
    expect_at(&mut disk, 0, &data)?;
    save(&mut disk, &noise(3, MIB))?;
    cluster.finish()
}
