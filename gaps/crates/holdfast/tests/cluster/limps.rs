//! A drive that works, but slowly, is named and left out, and comes back once it is cured.

use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::{Cluster, Spec, eventually};
use holdfast_drive::sim::{Faults, set_faults};

use crate::support::{
    MIB, connect, expect_at, json, noise, one_drive_each, refused, save, spec_with,
};

#[test]
fn a_limping_drive_is_left_out_until_it_keeps_up_again() -> Result<()> {
    let spec = Spec { servers_per_rack: 2, ..spec_with("--set=manager.probation=1s") };
    let cluster = Cluster::up(Spec { drives_per_server: 1, ..spec })?;
    let mut disk = connect(&cluster.volume("disk", "--size 16M")?)?;
    let mut data = noise(1, 16 * MIB);
    save(&mut disk, &data)?;
    let mut round = 1;
    // A block in each object, and so in each group.
    let mut commit_until = |what: &str, is_done: &dyn Fn(&str) -> bool| {
        eventually(what, || {
            round += 1;
            for offset in (0..data.len()).step_by(MIB) {
                let block = noise(round, 4096);
                data[offset..][..block.len()].copy_from_slice(&block);
                disk.write(offset as u64, block)?;
                disk.flush()?;
            }
            let status = cluster.command("status").output()?.stdout;
            Ok(is_done(&String::from_utf8_lossy(&status)).then_some(()))
        })
    };

    // Too little for a primary to drop it on its own.
    let drive = cluster.process("server2")?.drives.remove(0);
    set_faults(&drive, Faults::slow(Duration::from_millis(15)))?;
    commit_until("the drive to be left out", &|status| {
        let is_about_it = |line: &&str| line.contains("The drive server2:");
        status.lines().filter(is_about_it).any(|line| line.contains("No write waits for it"))
    })?;
    set_faults(&drive, Faults::default())?;
    commit_until("the drive to return", &|status| !status.contains("limping"))?;
    cluster.wait_healthy()?;
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}

#[test]
fn volume_slow_says_where_commits_waited() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let mut disk = connect(&cluster.volume("disk", "--size 16M")?)?;
    refused(&mut cluster.command("volume slow dusk"), "no volume named")?;
    let mut commit_until = |cause: &str| {
        eventually(cause, || {
            save(&mut disk, &noise(1, 4096))?;
            let commits = json(&cluster, "volume slow disk")?;
            let is_it = |it: &&serde_json::Value| {
                it[cause].as_u64() > it["wait_us"].as_u64().map(|wait| (wait / 2).max(20_000))
            };
            Ok(commits.as_array().into_iter().flatten().find(is_it).cloned())
        })
    };
    let drive = cluster.process("server2")?.drives.remove(0);
    // A commit waits for it twice, the second time for its seal.
    set_faults(&drive, Faults::slow(Duration::from_millis(15)))?;
    let commit = commit_until("drive_us")?;
    assert!(commit["drive"].as_str().is_some_and(|it| it.starts_with("server2:")), "{commit}");
    set_faults(&drive, Faults::default())?;
    json(&cluster, "volume limit disk --iops 2")?;
    commit_until("limit_us")?;
    let table = cluster.command("volume slow disk").output()?.stdout;
    assert!(String::from_utf8(table)?.contains("server2:"));
    cluster.finish()
}
