//! `holdfast local` itself: what it keeps, what it refuses, and what it leaves behind.

use std::fs;
use std::process::Stdio;

use anyhow::Result;
use holdfast_campaign::{Cluster, eventually, shell};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{MIB, connect, expect_at, noise, refused, save, spec};

fn running(cluster: &Cluster) -> Result<usize> {
    Ok(cluster.names(|process| process.pid.is_some())?.len())
}

#[test]
fn down_leaves_nothing_running_and_up_brings_it_all_back() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("kept", "--size 4M")?, noise(1, MIB));
    save(&mut connect(&uri)?, &data)?;
    let addresses = |cluster: &Cluster| -> Result<Vec<_>> {
        Ok(cluster.processes()?.into_iter().map(|process| process.addresses).collect())
    };
    let before = addresses(&cluster)?;
    let settings: toml::Table =
        fs::read_to_string(cluster.process("gateway1")?.config.unwrap())?.parse()?;
    let retain_dir = settings["retain-dir"].as_str().unwrap();
    assert!(fs::exists(retain_dir)?);

    cluster.freeze(&["server2", "etcd1"])?;
    cluster.run("local down")?;
    assert_eq!((running(&cluster)?, fs::exists(retain_dir)?), (0, false));

    cluster.run_local_up()?;
    assert_eq!(addresses(&cluster)?, before);
    expect_at(&mut connect(&uri)?, 0, &data)?;
    cluster.finish()
}

#[test]
fn in_the_foreground_it_stops_on_a_signal() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("local down")?;
    let mut up = cluster.command("local up").stdout(Stdio::null()).spawn()?;
    eventually("everything to start", || Ok((running(&cluster)? == 10).then_some(())))?;
    kill_process(Pid::from_child(&up), Signal::INT)?;
    assert!(up.wait()?.success());
    assert_eq!(running(&cluster)?, 0);
    cluster.run_local_up()?;
    cluster.finish()
}

#[test]
fn an_outdated_etcd_member_does_not_vote() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let data = cluster.process("etcd2")?.data_dir.unwrap();
    let old = cluster.etcd_dir().with_file_name("old");
    cluster.kill(&["etcd2"])?;
    shell::run(std::process::Command::new("cp").arg("-a").args([&data, &old]))?;
    cluster.start(&["etcd2"])?;
    cluster.kill(&["etcd3"])?;
    cluster.volume("precious", "--size 1M")?;
    cluster.kill(&["etcd1", "etcd2"])?;
    cluster.wipe_etcd("etcd2")?;
    fs::rename(old, data)?;

    cluster.start(&["etcd3"])?;
    refused(&mut cluster.command("local start etcd2"), "caught up")?;
    cluster.start(&["etcd1", "etcd2"])?;
    cluster.kill(&["etcd1"])?;
    cluster.volume("later", "--size 1M")?;
    assert!(cluster.run("volume list")?.contains("precious"));
    cluster.finish()
}

#[test]
fn a_drive_that_cannot_be_opened_spares_its_neighbour() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("kept", "--size 32M")?, noise(2, 32 * MIB));
    let drive = cluster.process("server1")?.drives.remove(0);
    cluster.kill(&["server1"])?;
    fs::remove_file(&drive)?;
    fs::create_dir(&drive)?;
    cluster.start(&["server1"])?;
    eventually("status to tell the two drives apart", || {
        let json = shell::attempt(&mut cluster.command("status --json"))?.stdout;
        let up = json.matches(r#""condition": "up""#).count();
        Ok((up == 5 && json.contains("neither a block device nor a file")).then_some(()))
    })?;
    save(&mut connect(&uri)?, &data)?;
    cluster.finish()
}

/// Every flush of etcd's takes 400 ms, which is longer than its usual elections.
#[test]
fn it_starts_on_a_slow_disk_and_says_so() -> Result<()> {
    const SLOW_ETCD: &str = r#"mkdir "$1/slow" && cd "$1/slow"
        printf '#!/bin/sh\nexec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync \
            -e inject=fsync,fdatasync:delay_exit=400ms %s "$@"\n' "$(command -v etcd)" >etcd
        chmod +x etcd
        printf %s "$PWD:$PATH""#;
    let cluster = Cluster::unmade(spec())?;
    let path = shell::script(SLOW_ETCD, [cluster.dir()])?;
    let mut up = cluster.command("local up --detach --drives-per-server 1 --drive-size 256M --dir");
    let shell::Finished { code, stderr, .. } =
        shell::attempt(up.arg(cluster.dir()).env("PATH", path))?;
    assert_eq!(code, Some(0), "{stderr}");
    assert!(stderr.contains("/etcd is slow: etcd takes"), "{stderr}");

    let (mut disk, data) = (connect(&cluster.volume("disk", "--size 4M")?)?, noise(1, MIB));
    save(&mut disk, &data)?;
    expect_at(&mut disk, 0, &data)?;

    let timeout = || -> Result<String> {
        let pid = cluster.process("etcd1")?.pid.unwrap();
        let line = fs::read_to_string(format!("/proc/{pid}/cmdline"))?;
        Ok(line.split('\0').find_map(|it| it.strip_prefix("--election-timeout=")).unwrap().into())
    };
    assert!(timeout()?.parse::<u32>()? >= 2000);
    cluster.run("local down")?;
    cluster.run("local start")?;
    assert_eq!(timeout()?, "150");
    cluster.finish()
}
