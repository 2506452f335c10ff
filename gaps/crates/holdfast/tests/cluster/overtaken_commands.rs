//! Commands of several steps, with something else happening between two of them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, eventually, shell};
use rustix::process::Signal;

use crate::support::{MIB, expect_at, json, noise, open, refused, save, spec};

fn await_volume(cluster: &Cluster, field: &str, value: impl Into<serde_json::Value>) -> Result<()> {
    let value = value.into();
    eventually(&format!("{field} to be {value}"), || {
        Ok((json(cluster, "volume show disk")?[field] == value).then_some(()))
    })
}

fn succeeds(cluster: &Cluster, arguments: &str) -> bool {
    shell::attempt(&mut cluster.command(arguments)).unwrap().code == Some(0)
}

/// A stand-in for `qemu-img` plays the operator who starts afresh while the copy is held up.
#[test]
fn an_import_that_fails_spares_the_next_volume_of_its_name() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (dir, path) = (cluster.dir().display(), std::env::var("PATH")?);
    let holdfast = format!("'{}' --cluster '{dir}/cluster.toml'", spec().program.display());
    let stand_in = format!(
        "#!/bin/sh -e
        PATH='{path}'
        [ $1 = convert ] || exec qemu-img \"$@\"
        {holdfast} volume delete _importing.disk --force
        {holdfast} volume import '{dir}/right.raw' disk
        {holdfast} volume create _importing.disk --size 1M
        exit 1"
    );
    fs::write(cluster.dir().join("qemu-img"), stand_in)?;
    fs::set_permissions(cluster.dir().join("qemu-img"), Permissions::from_mode(0o755))?;
    fs::write(cluster.dir().join("wrong.raw"), noise(1, MIB))?;
    fs::write(cluster.dir().join("right.raw"), noise(2, MIB))?;
    let mut import = cluster.command(&format!("volume import {dir}/wrong.raw disk"));
    refused(import.env("PATH", format!("{dir}:{path}")), "nothing was imported")?;
    cluster.run("volume show _importing.disk")?;
    expect_at(&mut open(&cluster, "disk")?, 0, &noise(2, MIB))?;
    cluster.finish()
}

#[test]
fn a_delete_spares_a_snapshot_that_is_taken_while_it_waits() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.volume("disk", "--size 4M")?;
    let mut guest = open(&cluster, "disk")?;
    save(&mut guest, &noise(1, MIB))?;
    await_volume(&cluster, "clients", 1)?;
    scope(|scope| {
        let delete = scope.spawn(|| succeeds(&cluster, "volume delete disk"));
        sleep(Duration::from_millis(300));
        let taken = cluster.run("snapshot create disk@last");
        guest.disconnect();
        ensure!(!delete.join().unwrap(), "the snapshot has been deleted");
        taken
    })?;
    expect_at(&mut open(&cluster, "disk@last")?, 0, &noise(1, MIB))?;
    cluster.finish()
}

#[test]
fn a_delete_goes_on_if_its_command_is_killed_but_not_if_that_gives_up() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.volume("disk", "--size 4M")?;
    cluster.volume("spared", "--size 4M")?;
    cluster.freeze(&["gateway1"])?;
    let command = shell::Running::start(&mut cluster.command("volume delete disk"))?;
    let failure = shell::attempt(&mut cluster.command("volume delete spared --timeout 1s"))?;
    assert_eq!(failure.code, Some(1));
    await_volume(&cluster, "state", "detaching")?;
    drop(command);
    let jobs = json(&cluster, "job list --project default")?;
    assert!(jobs[0]["subject"] == "disk" && jobs[1].is_null(), "{jobs}");
    let job = jobs[0]["id"].as_str().unwrap();
    refused(&mut cluster.command(&format!("job watch {job} --timeout 0s")), "gateway1 to let go")?;
    cluster.kill(&["manager1", "manager2", "manager3"])?;
    cluster.start(&cluster.out_of_action())?;
    cluster.run(&format!("job watch {job}"))?;
    refused(&mut cluster.command(&format!("job cancel {job}")), "too late")?;
    assert_eq!(json(&cluster, "volume list")?[0]["name"], "spared");
    cluster.finish()
}

#[test]
fn an_export_waits_to_hear_whether_the_volume_is_in_use() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.volume("disk", "--size 4M")?;
    let mut guest = open(&cluster, "disk")?;
    save(&mut guest, &noise(1, MIB))?;
    await_volume(&cluster, "clients", 1)?;
    cluster.freeze(&["gateway1"])?;
    await_volume(&cluster, "state", "unconfirmed")?;
    let export = format!("volume export disk {}/out.raw", cluster.dir().display());
    refused(&mut cluster.command(&format!("{export} --timeout 1s")), "may be in use")?;
    refused(&mut cluster.command("volume detach disk --timeout 1s"), "has not let go")?;
    refused(&mut cluster.command(&format!("{export} --timeout 1s")), "may be in use")?;
    let mut export = cluster.command(&export);
    scope(|scope| {
        let export = scope.spawn(|| refused(&mut export, "is in use"));
        sleep(Duration::from_millis(300));
        cluster.start(&["gateway1"])?;
        export.join().unwrap()
    })?;
    cluster.finish()
}

#[test]
fn a_detach_succeeds_only_if_the_gateway_has_let_go() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    for force in [Some("detach"), Some("attach"), None] {
        cluster.run("volume attach disk")?;
        cluster.freeze(&["gateway1"])?;
        let mut detach = cluster.command("volume detach disk --timeout 170s");
        let mut detach = shell::Running::start(&mut detach)?;
        await_volume(&cluster, "state", "detaching")?;
        // So that it sees nothing but the outcome.
        detach.freeze()?;
        if let Some(verb) = force {
            let generation = json(&cluster, "volume show disk")?["generation"].take();
            let mut forced = cluster.command(&format!("volume {verb} disk --force --timeout 1s"));
            // An attach then waits in vain for the gateway.
            shell::attempt(&mut forced)?;
            let now = json(&cluster, "volume show disk")?;
            assert!(now["state"] == "detached" || now["generation"] != generation, "{now}");
        }
        cluster.start(&["gateway1"])?;
        if force.is_none() {
            await_volume(&cluster, "state", "detached")?;
            cluster.run("volume attach disk")?;
        }
        detach.signal(Signal::CONT)?;
        let code = eventually("the detach to end", || detach.exit_code())?;
        assert_eq!(code, i32::from(force.is_some()), "forced by {force:?}");
    }
    cluster.finish()
}

#[test]
fn of_two_changes_at_once_each_that_succeeds_takes_effect() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let both = |first: String, second: String| {
        scope(|scope| {
            let first = scope.spawn(|| succeeds(&cluster, &first));
            (succeeds(&cluster, &second), first.join().unwrap())
        })
    };
    for number in 0..20 {
        cluster.run(&format!("volume create v{number} --size 1M"))?;
        let change = |verb, how| format!("volume {verb} v{number} {how}");
        let (has_bandwidth, has_iops) =
            both(change("limit", "--iops 500"), change("limit", "--bandwidth 10M"));
        let (by_two, by_one) = both(change("resize", "--size +1M"), change("resize", "--size +2M"));
        let volume = json(&cluster, &format!("volume show v{number}"))?;
        assert_eq!(!volume["limits"]["iops"].is_null(), has_iops);
        assert_eq!(!volume["limits"]["bytes_per_second"].is_null(), has_bandwidth);
        let mebibytes = 1 + usize::from(by_one) + 2 * usize::from(by_two);
        assert_eq!(volume["size_bytes"], mebibytes * MIB);
        let (larger, _) = both(change("resize", "--size 8M"), change("resize", "--size 9M"));
        assert!(larger, "a size that is given outright depends on no other");
    }
    cluster.finish()
}
