//! A server is restarted while one of its threads waits in the kernel, where no signal reaches it, or
//! before its drives are there.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result};
use holdfast_campaign::shell::{self, Cleanup, Running};
use holdfast_campaign::{Cluster, Drives, Spec, eventually};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{MIB, connect, expect_at, is_root, json, noise, save, spec};

fn has_a_stuck_thread(pid: i32) -> Result<bool> {
    let is_stuck = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("stat")).is_ok_and(|stat| stat.contains(") D "))
    };
    Ok(fs::read_dir(format!("/proc/{pid}/task"))?.flatten().any(is_stuck))
}

/// Of the first server's drives, in order.
fn await_conditions(cluster: &Cluster, wanted: [&str; 2]) -> Result<()> {
    eventually(&format!("server1's drives to be {wanted:?}"), || {
        let status = json(cluster, "status")?;
        let all = status["drives"].as_array().context("no drives")?;
        let mut drives: Vec<_> = all.iter().filter(|it| it["server"] == "server1").collect();
        drives.sort_by_key(|drive| drive["slot"].as_str());
        Ok(drives.iter().map(|drive| &drive["condition"]).eq(&wanted).then_some(()))
    })
}

/// The hung drive is a file on a frozen file system. SIGKILL leaves the server no say in what follows.
#[test]
fn a_server_whose_drive_hangs_can_be_killed_and_started_again() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let mut cluster = Cluster::up(Spec { drives: Drives::File, drive_bytes: 64 << 20, ..spec() })?;
    let mut disk = connect(&cluster.volume("disk", "--size 32M")?)?;
    cluster.stop(&["server1"])?;
    let (server, mount) = (cluster.process("server1")?, cluster.dir().join("mount"));
    let config = server.config.context("a server has a file of settings")?;
    let thaw = Cleanup::new(r#"fsfreeze --unfreeze "$1"; umount --lazy "$1""#, [&mount])?;
    let run = |script| {
        shell::run(Command::new("sh").args(["-ec", script, "sh"]).args([&mount, &server.drives[0]]))
    };
    run(r#"truncate -s 128M "$1.img"; mkfs.ext4 -q -b 4096 "$1.img"; mkdir "$1"
           mount -o loop "$1.img" "$1"; mv "$2" "$1/drive"; ln -s "$1/drive" "$2""#)?;
    cluster.run("local start server1")?;
    cluster.wait_healthy()?;

    run(r#"fsfreeze --freeze "$1""#)?;
    let old = cluster.process("server1")?.pid.context("the server runs")?;
    save(&mut disk, &noise(1, 32 * MIB))?;
    await_conditions(&cluster, ["hung", "up"])?;
    kill_process(Pid::from_raw(old).context("a pid")?, Signal::KILL)?;
    await_conditions(&cluster, ["silent", "silent"])?;
    assert!(has_a_stuck_thread(old)?);

    let mut command = Command::new(&cluster.spec().program);
    let mut new = Running::start(command.args(["server", "--config"]).arg(config))?;
    eventually("the sound drive to serve again", || {
        anyhow::ensure!(!new.has_ended()?, "the new server could not start");
        let status = json(&cluster, "status")?;
        let is_back = |it: &serde_json::Value| it["server"] == "server1" && it["condition"] == "up";
        Ok(status["drives"].as_array().is_some_and(|all| all.iter().any(is_back)).then_some(()))
    })?;
    let hung = fs::File::open(&server.drives[0])?;
    assert!(hung.try_lock().is_err(), "its last writes could land after the next server's");
    drop((new, hung, thaw));
    cluster.finish()
}

/// After a power cut an SSD can take minutes to appear. Here no group has two copies without the late ones.
#[test]
fn drives_that_appear_after_their_servers_have_started_are_taken_into_service() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (mut disk, data) = (connect(&cluster.volume("disk", "--size 4M")?)?, noise(1, 4 * MIB));
    save(&mut disk, &data)?;
    let servers = ["server1", "server2"];
    cluster.stop(&servers)?;
    let mut late = cluster.process(servers[0])?.drives;
    late.extend(cluster.process(servers[1])?.drives);
    for drive in &late {
        fs::rename(drive, drive.with_extension("late"))?;
    }
    let mut started = Vec::new();
    for server in servers {
        let config = cluster.process(server)?.config.context("a server has a file of settings")?;
        let mut command = Command::new(&cluster.spec().program);
        started.push(Running::start(command.args(["server", "--config"]).arg(config))?);
    }
    eventually("status to name them", || {
        let status = json(&cluster, "status")?.to_string();
        Ok((status.matches("cannot be opened").count() == late.len()).then_some(()))
    })?;
    late.iter().try_for_each(|drive| fs::rename(drive.with_extension("late"), drive))?;
    cluster.wait_healthy()?;
    expect_at(&mut disk, 0, &data)?;
    drop(started);
    cluster.finish()
}
