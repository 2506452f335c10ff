//! etcd is lost, or comes back old. `holdfast map rebuild` brings the cluster back from its drives.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::{Context, Result, ensure};
use holdfast_campaign::{Cluster, Role, eventually, shell};

use crate::support::{
    MIB, connect, expect_at, json, loaded, noise, one_drive_each, open, refused, save, spec,
};

const SIZE: usize = 4 * MIB;

/// Leaves it stopped, with nothing to show that it ever ran.
pub fn destroy_etcd(cluster: &mut Cluster) -> Result<Vec<String>> {
    let members = cluster.having(Role::Etcd)?;
    cluster.kill(&members)?;
    cluster.wipe_all_of_etcd()?;
    Ok(members)
}

fn start_all_but(cluster: &mut Cluster, absent: &[&str]) -> Result<()> {
    let mut names = cluster.out_of_action();
    names.retain(|name| !absent.contains(&name.as_str()));
    cluster.start(&names)
}

fn await_refusal_of_the_map(cluster: &Cluster) -> Result<()> {
    eventually("the managers to refuse the map", || {
        Ok(cluster.run("status")?.contains("holdfast map rebuild").then_some(()))
    })
}

/// Returns what it says that it found.
pub fn rebuild(cluster: &Cluster) -> Result<String> {
    await_refusal_of_the_map(cluster)?;
    cluster.run("map rebuild --yes")
}

fn names(cluster: &Cluster, listing: &str) -> Result<Vec<String>> {
    let listed = json(cluster, listing)?;
    let all = listed.as_array().context("a listing is an array")?.iter();
    Ok(all.filter_map(|it| it["name"].as_str().map(String::from)).collect())
}

fn expect_blank_volume(cluster: &Cluster) -> Result<()> {
    expect_at(&mut connect(&cluster.volume("newcomer", "--size 4M")?)?, 0, &vec![0; SIZE])
}

#[test]
fn running_guests_outlive_etcd_and_the_rebuild() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    ensure!(cluster.run("map rebuild --yes")?.is_empty(), "a current map was rebuilt");
    for round in 0..2 {
        cluster.volume(&format!("new{round}"), "--size 1M")?;
        let members = destroy_etcd(&mut cluster)?;
        cluster.start(&members)?;
        ensure!(rebuild(&cluster)?.contains(&format!("new{round}")), "it was not shown");
        cluster.wait_healthy()?;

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
fn everything_comes_back_after_all_of_etcd_and_every_process_is_lost() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (first, second, third) = (noise(1, SIZE), noise(2, SIZE), noise(3, SIZE));
    let mut disk = connect(&cluster.volume("db", "--size 4M")?)?;
    save(&mut disk, &first)?;
    cluster.run("snapshot create db@first")?;
    save(&mut disk, &second)?;
    cluster.run("snapshot create db@second")?;
    save(&mut disk, &third)?;
    cluster.run("snapshot create db@doomed")?;
    drop(disk);
    for command in [
        "volume clone db@second copy",
        "snapshot rollback db@first",
        "snapshot delete db@doomed",
        "volume create doomed --size 1M",
        "volume delete doomed --purge",
        "volume limit db --iops 9000",
    ] {
        cluster.run(command)?;
    }

    cluster.freeze_servers_while_healthy()?;
    cluster.cut_everything(1)?;
    destroy_etcd(&mut cluster)?;
    start_all_but(&mut cluster, &["server2", "server3"])?;
    for needed in ["server2", "server3"] {
        refused(&mut cluster.command("map rebuild --yes"), needed)?;
    }
    cluster.start(&["server2"])?;
    refused(cluster.command("map rebuild").stdin(Stdio::null()), "nothing was changed; give")?;
    rebuild(&cluster)?;

    // One rack is still dark.
    for (name, data) in
        [("db", &first), ("db@first", &first), ("db@second", &second), ("copy", &second)]
    {
        expect_at(&mut open(&cluster, name)?, 0, data)?;
    }
    assert_eq!(names(&cluster, "volume list")?, ["copy", "db"]);
    assert_eq!(names(&cluster, "snapshot list")?, ["first", "second"]);
    assert_eq!(json(&cluster, "volume show db")?["limits"]["iops"], 9000);
    assert_eq!(json(&cluster, "snapshot list db")?[1]["clones"][0], "copy");
    expect_blank_volume(&cluster)?;
    cluster.start(&["server3"])?;
    cluster.wait_healthy()?;

    // The rebuilt map knows what the clone needs.
    cluster.run("volume delete db --with-snapshots --purge --force")?;
    let is_freed = || Ok((json(&cluster, "job list")? == serde_json::json!([])).then_some(()));
    eventually("the parent's other layers to be freed", is_freed)?;
    expect_at(&mut open(&cluster, "copy")?, 0, &second)?;
    cluster.finish()
}

#[test]
fn a_revoked_credential_stays_revoked_when_only_the_drives_remember() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("credential issue admin mallory")?;
    let mut list = cluster.command("volume list");
    list.env("HOLDFAST_CREDENTIAL", cluster.dir().join("credentials/admin-mallory.pem"));
    shell::run(&mut list)?;
    cluster.run("credential revoke admin-mallory")?;

    cluster.cut_everything(1)?;
    destroy_etcd(&mut cluster)?;
    // Each process keeps a list of its own too, but a machine that is installed afresh has none.
    shell::script(r#"find "$1" -name '*.revoked' -delete"#, [cluster.dir()])?;
    start_all_but(&mut cluster, &[])?;
    ensure!(rebuild(&cluster)?.contains("1 revoked credentials"), "it was not found");
    cluster.wait_healthy()?;
    eventually("every manager to refuse it", || Ok(refused(&mut list, "revoked").ok()))?;
    cluster.finish()
}

#[test]
fn no_snapshot_that_was_confirmed_is_lost_however_fast_they_come() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("db", "--size 4M")?, noise(1, SIZE));
    save(&mut connect(&uri)?, &data)?;
    let (confirmed, is_cut) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let commands: Vec<Vec<_>> = (0..4)
        .map(|caller| {
            let names = (0..240).map(|number| format!("s{caller}-{number}"));
            names.map(|it| (cluster.command(&format!("snapshot create db@{it}")), it)).collect()
        })
        .collect();
    thread::scope(|scope| {
        for commands in commands {
            scope.spawn(|| {
                for (mut command, name) in
                    commands.into_iter().take_while(|_| !is_cut.load(Relaxed))
                {
                    if shell::run(&mut command).is_ok() {
                        confirmed.lock().expect("no panic").push(name);
                    }
                }
            });
        }
        let count = || confirmed.lock().expect("no panic").len();
        let outcome = eventually("snapshots", || Ok((count() >= 40).then_some(())));
        let outcome = outcome.and_then(|()| cluster.cut_everything(1));
        is_cut.store(true, Relaxed);
        // The commands that were cut off go on trying, through the rebuild.
        outcome?;
        destroy_etcd(&mut cluster)?;
        start_all_but(&mut cluster, &[])?;
        rebuild(&cluster)
    })?;

    cluster.wait_healthy()?;
    let (listed, confirmed) = (names(&cluster, "snapshot list db")?, confirmed.into_inner()?);
    ensure!(confirmed.iter().all(|name| listed.contains(name)), "{confirmed:?} became {listed:?}");
    for name in ["db".to_owned(), format!("db@{}", confirmed[confirmed.len() - 1])] {
        expect_at(&mut open(&cluster, &name)?, 0, &data)?;
    }
    cluster.finish()
}

/// Makes changes that a copy of etcd from before will lack. Returns what `db` now holds.
fn move_on(cluster: &Cluster) -> Result<Vec<u8>> {
    cluster.run("snapshot create db@hourly")?;
    cluster.run("volume resize db --size 8M")?;
    let data = noise(2, 2 * SIZE);
    save(&mut open(cluster, "db")?, &data)?;
    save(&mut connect(&cluster.volume("tenant", "--size 4M")?)?, &noise(3, SIZE))?;
    cluster.run("volume delete doomed --purge")?;
    Ok(data)
}

fn with_an_older_past() -> Result<Cluster> {
    let cluster = Cluster::up(spec())?;
    save(&mut connect(&cluster.volume("db", "--size 4M")?)?, &noise(1, SIZE))?;
    cluster.run("volume create doomed --size 1M")?;
    Ok(cluster)
}

/// Gateways start before the servers, so that they write to the old map first if they are let.
fn expect_the_present_back(cluster: &mut Cluster, absent: &[&str], data: &[u8]) -> Result<()> {
    start_all_but(cluster, &[absent, &["server1", "server2", "server3"]].concat())?;
    start_all_but(cluster, absent)?;
    rebuild(cluster)?;
    cluster.wait_healthy()?;
    assert_eq!(names(cluster, "volume list")?, ["db", "tenant"]);
    expect_at(&mut open(cluster, "db")?, 0, data)?;
    expect_at(&mut open(cluster, "db@hourly")?, 0, &noise(1, SIZE))?;
    expect_at(&mut open(cluster, "tenant")?, 0, &noise(3, SIZE))?;
    expect_blank_volume(cluster)
}

#[test]
fn an_old_copy_of_etcds_data_is_refused_and_then_rebuilt() -> Result<()> {
    let mut cluster = with_an_older_past()?;
    let [current, old] = ["etcd", "old-etcd"].map(|it| cluster.etcd_dir().with_file_name(it));
    let members = cluster.having(Role::Etcd)?;
    cluster.kill(&members)?;
    shell::run(Command::new("cp").arg("-a").args([&current, &old]))?;
    cluster.start(&members)?;
    let data = move_on(&cluster)?;

    cluster.cut_everything(1)?;
    fs::remove_dir_all(&current)?;
    fs::rename(old, current)?;
    expect_the_present_back(&mut cluster, &[], &data)?;
    cluster.finish()
}

#[test]
fn an_old_member_that_is_forced_to_go_on_alone_is_refused_and_then_rebuilt() -> Result<()> {
    let mut cluster = with_an_older_past()?;
    let pid = cluster.process("etcd3")?.pid.context("it runs")?;
    let line = fs::read_to_string(format!("/proc/{pid}/cmdline"))?;
    cluster.stop(&["etcd3"])?;
    let data = move_on(&cluster)?;

    cluster.cut_everything(1)?;
    let mut words = line.split_terminator('\0');
    let mut alone = Command::new(words.next().context("it has a name")?);
    alone.args(words).arg("--force-new-cluster").current_dir(cluster.dir()).stderr(Stdio::null());
    let alone = shell::Running::start(&mut alone)?;
    expect_the_present_back(&mut cluster, &["etcd1", "etcd2", "etcd3"], &data)?;
    drop(alone);
    cluster.finish()
}

/// Does what `status` advises until every group serves.
fn follow_advice(cluster: &Cluster) -> Result<()> {
    eventually("the groups to serve", || {
        let status = cluster.status()?;
        for command in ["map confirm", "trust-survivor --all --yes", "accept-loss --all --yes"] {
            let name = format!("holdfast {}", command.trim_end_matches(" --all --yes"));
            if status.problems.iter().any(|it| it.remedy.contains(&name)) {
                shell::attempt(&mut cluster.command(command))?;
            }
        }
        Ok(status.healthy.then_some(()))
    })
}

/// The gateway remembers later configs than the one drive that is left, and the rebuilt map knows only that.
#[test]
fn a_running_guest_goes_on_after_the_loss_of_etcd_and_of_the_only_current_copies() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let (mut disk, drives) =
        (connect(&cluster.volume("db", "--size 4M")?)?, cluster.drive_paths()?);
    save(&mut disk, &noise(1, SIZE))?;
    cluster.freeze(&cluster.having(Role::Server)?)?;
    cluster.save_drive(&drives[2])?;
    start_all_but(&mut cluster, &[])?;
    for round in 0..8 {
        cluster.kill(&["server3"])?;
        save(&mut disk, &noise(2 + round, SIZE))?;
        cluster.start(&["server3"])?;
        cluster.wait_healthy()?;
    }
    save(&mut disk, &noise(10, SIZE))?;

    cluster.cut_servers(1)?;
    cluster.kill(&cluster.having(Role::Manager)?)?;
    destroy_etcd(&mut cluster)?;
    drives[..2].iter().try_for_each(|drive| cluster.wipe_drive(drive))?;
    cluster.roll_back_drive(&drives[2])?;
    start_all_but(&mut cluster, &["server1", "server2"])?;
    await_refusal_of_the_map(&cluster)?;
    cluster.run("map rebuild --yes --accept-missing")?;
    start_all_but(&mut cluster, &[])?;
    follow_advice(&cluster)?;

    let data = noise(11, SIZE);
    thread::scope(|scope| {
        let guest = scope.spawn(|| save(&mut disk, &data));
        while !guest.is_finished() {
            follow_advice(&cluster)?;
        }
        guest.join().expect("no panic")
    })?;
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_command_that_a_rebuild_could_undo_says_so() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    cluster.volume("db", "--size 4M")?;
    let warns = |cluster: &Cluster, command| -> Result<bool> {
        let finished = shell::attempt(&mut cluster.command(command))?;
        ensure!(finished.code == Some(0), "{command}: {}", finished.stderr);
        Ok(finished.stderr.contains("to be saved"))
    };
    // On a busy machine even groups that serve may take too long, so the command is repeated.
    eventually("a saved pause", || Ok((!warns(&cluster, "balancer pause")?).then_some(())))?;
    cluster.kill(&["server1", "server2"])?;
    for command in ["volume detach db --force", "balancer resume", "scrub"] {
        ensure!(warns(&cluster, command)?, "{command} gave no warning");
    }
    start_all_but(&mut cluster, &[])?;
    cluster.wait_healthy()?;
    cluster.finish()
}
