//! All of etcd is lost. A current backup brings the cluster back, and an old one is refused.

use std::fs;
use std::process::Command;

use anyhow::Result;
use holdfast_campaign::{Cluster, Role, eventually, shell};

use crate::support::{MIB, connect, expect_at, json, loaded, noise, open, refused, save, spec};

fn map(cluster: &Cluster, action: &str, file: &str) -> Command {
    let mut command = cluster.command(&format!("map {action}"));
    command.arg(cluster.dir().join(file));
    command
}

/// Leaves it stopped, with nothing to show that it ever ran.
fn destroy_etcd(cluster: &mut Cluster) -> Result<Vec<String>> {
    let members = cluster.having(Role::Etcd)?;
    cluster.kill(&members)?;
    fs::remove_dir_all(cluster.dir().join("etcd"))?;
    Ok(members)
}

fn restore(cluster: &Cluster, file: &str) -> Result<()> {
    // Until the servers have reported, it has too few witnesses.
    eventually("the restore", || shell::run(&mut map(cluster, "restore", file)).map(Some))?;
    cluster.wait_healthy()
}

fn await_refusal(cluster: &Cluster, file: &str, reason: &str) -> Result<()> {
    eventually(reason, || {
        let shell::Finished { code, stderr, .. } =
            shell::attempt(&mut map(cluster, "restore", file))?;
        assert_ne!(code, Some(0), "it was restored");
        anyhow::ensure!(stderr.contains(reason), stderr);
        Ok(Some(()))
    })
}

/// Returns once every drive has heard of the map as it is now, and has had time to make that durable.
fn let_the_drives_hear(cluster: &Cluster) -> Result<()> {
    cluster.run("scrub --wait")?;
    cluster.wait_healthy()
}

#[test]
fn managers_that_outlive_etcd_give_the_map_back_under_load() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    cluster.run("balancer pause")?;
    eventually("a current backup to be kept out of an etcd that is in use", || {
        shell::run(&mut map(&cluster, "backup", "backup"))?;
        refused(&mut map(&cluster, "restore", "backup"), "holds a map already").map(Some)
    })?;
    for round in 0..2 {
        cluster.volume(&format!("new{round}"), "--size 1M")?;
        let members = destroy_etcd(&mut cluster)?;
        cluster.start(&members)?;
        await_refusal(&cluster, "backup", "could undo saved writes")?;
        shell::run(&mut map(&cluster, "backup", "backup"))?;
        restore(&cluster, "backup")?;

        // Failovers, and a gateway's new grants, both need the map to work.
        for name in ["server1", "gateway1"] {
            cluster.kill(&[name])?;
            cluster.start(&[name])?;
            cluster.wait_healthy()?;
            load.wait_for_service()?;
        }
        json(&cluster, &format!("volume show new{round}"))?;
    }
    load.conclude(cluster).map(drop)
}

#[test]
fn after_every_process_has_restarted_the_drives_expose_an_old_backup() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("balancer pause")?;
    let follower = shell::Running::start(map(&cluster, "backup", "current").arg("--follow"))?;
    let (before, after) = (noise(1, 4 * MIB), noise(2, 4 * MIB));
    let mut disk = connect(&cluster.volume("disk", "--size 4M")?)?;
    save(&mut disk, &before)?;
    cluster.volume("doomed", "--size 1M")?;
    shell::run(&mut map(&cluster, "backup", "old"))?;
    // No group changes, and the old map would not read the layer that these writes go to.
    cluster.run("snapshot create disk@then")?;
    save(&mut disk, &after)?;
    cluster.run("volume delete doomed")?;
    eventually("the purge", || {
        Ok((json(&cluster, "status")?["purging_volumes"] == 0).then_some(()))
    })?;
    let_the_drives_hear(&cluster)?;
    eventually("the follower to catch up", || {
        shell::run(&mut map(&cluster, "backup", "fresh"))?;
        let [fresh, followed] = ["fresh", "current"].map(|it| fs::read(cluster.dir().join(it)));
        Ok((fresh? == followed?).then_some(()))
    })?;

    drop(disk);
    cluster.cut_everything(1)?;
    destroy_etcd(&mut cluster)?;
    let late = ["server2".to_owned(), "server3".to_owned()];
    cluster.start(&cluster.names(|process| !late.contains(&process.name))?)?;
    await_refusal(&cluster, "current", "Start the servers")?;
    cluster.start(&late)?;
    await_refusal(&cluster, "old", "could undo saved writes")?;
    let mut bytes = fs::read(cluster.dir().join("current"))?;
    *bytes.iter_mut().rfind(|byte| byte.is_ascii_digit()).expect("it is hexadecimal") ^= 1;
    fs::write(cluster.dir().join("damaged"), bytes)?;
    await_refusal(&cluster, "damaged", "is damaged")?;

    restore(&cluster, "current")?;
    expect_at(&mut open(&cluster, "disk")?, 0, &after)?;
    expect_at(&mut open(&cluster, "disk@then")?, 0, &before)?;
    expect_at(&mut connect(&cluster.volume("later", "--size 4M")?)?, 0, &vec![0; 4 * MIB])?;
    assert!(!cluster.run("volume list")?.contains("doomed"));
    drop(follower);
    cluster.finish()
}

#[test]
fn an_old_copy_of_etcds_own_data_is_refused_too() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let [data, old] = ["etcd", "old-etcd"].map(|it| cluster.dir().join(it));
    let members = cluster.having(Role::Etcd)?;
    cluster.kill(&members)?;
    shell::run(Command::new("cp").arg("-a").args([&data, &old]))?;
    cluster.start(&members)?;
    cluster.volume("precious", "--size 1M")?;
    let_the_drives_hear(&cluster)?;

    cluster.cut_everything(1)?;
    fs::remove_dir_all(&data)?;
    fs::rename(old, data)?;
    cluster.start(&cluster.names(|process| process.role != Role::Gateway)?)?;
    eventually("the managers to refuse", || {
        Ok(cluster.run("status")?.contains("the map has gone backwards").then_some(()))
    })?;
    cluster.finish()
}
