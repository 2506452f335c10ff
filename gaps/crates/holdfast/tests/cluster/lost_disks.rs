//! A node that returns with an empty or old disk catches up before it votes or answers.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::{Cluster, Problem, Role, Status, eventually, shell};
use holdfast_nbd::Command;
use holdfast_nbd::client::{Answer, Client, Completion, Options};

use crate::support::{
    MIB, await_stalled_groups, connect, expect_at, json, loaded, noise, one_drive_each, proposals,
    refused, save, spec, undisturbed,
};

const STALL: Duration = Duration::from_secs(5);

/// Reads from every mebibyte, so from every group, and checks that none answers for a while.
fn expect_no_answers(disk: &mut Client, mebibytes: u64) -> Result<()> {
    for index in 0..mebibytes {
        disk.submit(index, Command::Read { offset: index << 20, length: 4096 });
    }
    let answer = disk.wait(STALL)?.map(|completion| (completion.cookie, completion.result.is_ok()));
    assert_eq!(answer, None, "a group answered without enough copies that can vouch for it");
    Ok(())
}

/// Every server in turn, so that in the end no original copy is left.
#[test]
fn blank_drives_are_rebuilt_under_load() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    for name in cluster.having(Role::Server)? {
        cluster.kill(&[&name])?;
        cluster.process(&name)?.drives.iter().try_for_each(|drive| cluster.wipe_drive(drive))?;
        cluster.start(&[&name])?;
        cluster.wait_healthy()?;
        load.wait_for_service()?;
    }
    load.conclude(cluster).map(drop)
}

#[test]
fn outdated_drives_are_rebuilt_under_load() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    for name in cluster.having(Role::Server)? {
        let drives = cluster.process(&name)?.drives;
        cluster.kill(&[&name])?;
        drives.iter().try_for_each(|drive| cluster.save_drive(drive))?;
        cluster.start(&[&name])?;
        cluster.wait_healthy()?;
        load.wait_for_service()?;
        cluster.cut_servers(1)?;
        drives.iter().try_for_each(|drive| cluster.roll_back_drive(drive))?;
        cluster.start(&cluster.out_of_action())?;
        cluster.wait_healthy()?;
        load.wait_for_service()?;
    }
    load.conclude(cluster).map(drop)
}

/// Only server1 and server2 ever hold the newest data. Then server2's disk is spoilt, and it is
/// left alone with server3, which is merely behind. Together they are a majority, and wrong.
fn a_spoilt_copy_does_not_vote(spoil: impl Fn(&mut Cluster, &Path) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let uri = cluster.volume("disk", "--size 16M")?;
    let drive = cluster.process("server2")?.drives.remove(0);
    let mut disk = connect(&uri)?;
    save(&mut disk, &noise(1, 16 * MIB))?;
    cluster.freeze(&["server2"])?;
    cluster.save_drive(&drive)?;
    cluster.start(&["server2"])?;
    cluster.wait_healthy()?;
    cluster.kill(&["server3"])?;
    let newest = noise(2, 16 * MIB);
    save(&mut disk, &newest)?;

    cluster.cut_everything(1)?;
    spoil(&mut cluster, &drive)?;
    cluster.start(&cluster.names(|it| it.name != "server1")?)?;
    // One drive of the three confirms no map, but the copies must not rely on that.
    eventually("the map to be confirmed", || {
        let problems = cluster.status()?.problems;
        if problems.iter().any(|it| it.what.contains("have 33% of the votes")) {
            shell::attempt(&mut cluster.command("map confirm"))?;
        }
        Ok(cluster.run("volume list").ok())
    })?;
    expect_no_answers(&mut eventually("the gateway", || connect(&uri).map(Some))?, 16)?;

    // One copy that has restarted cannot prove that it is not an old image, so it may take an
    // operator's word. Either way the newest data must be what comes back.
    cluster.start(&["server1"])?;
    eventually("the groups to serve", || {
        let status = cluster.status()?;
        if status.drives.iter().any(|it| it.server == "server1" && it.condition == "up") {
            std::thread::sleep(STALL);
            shell::attempt(&mut cluster.command("trust-survivor --all --yes"))?;
        }
        Ok(status.healthy.then_some(()))
    })?;
    expect_at(&mut connect(&uri)?, 0, &newest)?;
    cluster.finish()
}

#[test]
fn a_blank_copy_does_not_vote() -> Result<()> {
    a_spoilt_copy_does_not_vote(Cluster::wipe_drive)
}

#[test]
fn an_outdated_copy_does_not_vote() -> Result<()> {
    a_spoilt_copy_does_not_vote(Cluster::roll_back_drive)
}

#[test]
fn only_an_operator_trusts_a_lone_survivor() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let uri = cluster.volume("disk", "--size 16M")?;
    let data = noise(1, 16 * MIB);
    save(&mut connect(&uri)?, &data)?;
    cluster.freeze_servers_while_healthy()?;
    cluster.cut_servers(1)?;
    cluster.drive_paths()?[..2].iter().try_for_each(|drive| cluster.wipe_drive(drive))?;
    cluster.start(&cluster.out_of_action())?;

    eventually("status to ask for a decision", || {
        let asks = |it: &Status| it.problems.iter().any(|it| it.remedy.contains("trust-survivor"));
        Ok(Some(cluster.status()?).filter(asks))
    })?;
    expect_no_answers(&mut connect(&uri)?, 16)?;
    await_stalled_groups(&cluster)?;
    refused(&mut cluster.command("accept-loss g0 --yes"), "trust-survivor")?;
    refused(&mut cluster.command("trust-survivor --all"), "restored from an image")?;
    cluster.run("trust-survivor --all --yes")?;
    cluster.wait_healthy()?;
    // The one copy that is left had everything, so in fact nothing was lost.
    expect_at(&mut connect(&uri)?, 0, &data)?;
    cluster.finish()
}

/// One drive is replaced, and an operator trusts the second while the third is off.
fn trust_without_the_third(is_an_image: bool) -> Result<Cluster> {
    let (mut cluster, drives) = undisturbed(|| {
        let mut cluster = Cluster::up(one_drive_each())?;
        let (uri, drives) = (cluster.volume("disk", "--size 16M")?, cluster.drive_paths()?);
        // All of them, or a group might drop the one, and its image would then have no vote.
        cluster.freeze_servers_while_healthy()?;
        let before = proposals(&cluster)?;
        cluster.save_drive(&drives[1])?;
        cluster.start(&cluster.out_of_action())?;
        cluster.wait_healthy()?;
        save(&mut connect(&uri)?, &noise(1, 16 * MIB))?;
        // So no gateway remembers the writes. An idle group soon records that they are settled.
        cluster.run("volume detach disk")?;
        std::thread::sleep(Duration::from_secs(2));
        cluster.cut_servers(1)?;
        Ok((cluster, before, drives))
    })?;
    cluster.wipe_drive(&drives[0])?;
    if is_an_image {
        crate::gone_back::lose_the_marks(&mut cluster)?;
        cluster.roll_back_drive(&drives[1])?;
    }
    cluster.start(&["server1", "server2"])?;
    if is_an_image {
        crate::gone_back::confirm_the_map_from_one_drive(&cluster)?;
    }
    await_stalled_groups(&cluster)?;
    // The command passes over a group that is being given its new member at that moment.
    eventually("the groups to go on", || {
        shell::attempt(&mut cluster.command("trust-survivor --all --yes"))?;
        Ok((json(&cluster, "status")?["groups"]["not_serving"] == 0).then_some(()))
    })?;
    cluster.start(&["server3"])?;
    Ok(cluster)
}

#[test]
fn a_drive_that_returns_with_no_more_than_the_survivor_had_just_catches_up() -> Result<()> {
    let cluster = trust_without_the_third(false)?;
    cluster.wait_healthy()?;
    cluster.finish()
}

#[test]
fn a_drive_that_returns_with_newer_writes_is_left_alone_until_an_operator_says() -> Result<()> {
    let cluster = trust_without_the_third(true)?;
    eventually("status to name the drive", || {
        let names_it = |it: &Problem| it.remedy.contains("--discard-newer");
        Ok(cluster.status()?.problems.iter().any(names_it).then_some(()))
    })?;
    refused(&mut cluster.command("accept-loss --discard-newer --all"), "nothing was done")?;
    let status = cluster.status()?;
    assert!(!status.healthy && status.drives.iter().any(|it| it.used_bytes >= 16 * MIB as u64));
    cluster.run("accept-loss --discard-newer --all --yes")?;
    cluster.wait_healthy()?;
    cluster.finish()
}

/// Every member in turn, so that in the end the map survives only through those that caught up.
#[test]
fn wiped_etcd_members_catch_up() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    for name in cluster.having(Role::Etcd)? {
        cluster.kill(&[&name])?;
        cluster.wipe_etcd(&name)?;
        cluster.volume(&format!("without-{name}"), "--size 1M")?;
        cluster.start(&[&name])?;
        cluster.wait_healthy()?;
    }
    cluster.cut_everything(1)?;
    load.reboot()?;
    cluster.run_local_up()?;
    load.wait_for_service()?;
    assert_eq!(cluster.run("volume list")?.matches("without-").count(), 3);
    load.conclude(cluster).map(drop)
}

/// As for drives: a member that missed a change, and one that has forgotten it, must not agree
/// that it never happened.
#[test]
fn a_wiped_etcd_member_does_not_vote() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    cluster.kill(&["etcd3"])?;
    cluster.volume("precious", "--size 1M")?;
    cluster.kill(&["etcd1", "etcd2"])?;
    cluster.wipe_etcd("etcd2")?;
    cluster.start(&["etcd3"])?;
    refused(&mut cluster.command("local start etcd2"), "caught up")?;
    cluster.start(&["etcd1"])?;
    cluster.start(&["etcd2"])?;
    cluster.wait_healthy()?;
    cluster.kill(&cluster.having(Role::Manager)?)?;
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;
    assert!(cluster.run("volume list")?.contains("precious"));
    cluster.finish()
}

fn blames_map(problem: &Problem) -> bool {
    problem.what.contains("map")
}

/// All of etcd is restored from a backup, in which server3 still counts and the volume has had
/// fewer attachments. The cluster may stall, but it may not believe that map over its drives.
#[test]
fn a_map_that_goes_backwards_gives_no_wrong_answer() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let uri = cluster.volume("disk", "--size 16M")?;
    save(&mut connect(&uri)?, &noise(1, 16 * MIB))?;
    let etcd = cluster.having(Role::Etcd)?;
    cluster.kill(&etcd)?;
    shell::script(r#"cp -a --sparse=always "$1" "$1.old""#, [cluster.etcd_dir()])?;
    cluster.start(&etcd)?;
    cluster.wait_healthy()?;

    cluster.run("volume detach disk")?;
    cluster.run("volume attach disk")?;
    cluster.kill(&["server3"])?;
    let newest = noise(2, 16 * MIB);
    save(&mut connect(&uri)?, &newest)?;
    cluster.cut_everything(1)?;
    shell::script(r#"rm -r "$1"; mv "$1.old" "$1""#, [cluster.etcd_dir()])?;
    cluster.start(&cluster.out_of_action())?;

    // If the managers notice first, the gateway is never even given the volume.
    let mut disk = None;
    eventually("the gateway to serve, or the map to be refused", || {
        disk = Client::connect_with(&uri, &Options { timeout: STALL, ..Options::default() }).ok();
        let is_refused = || cluster.status().map(|status| status.problems.iter().any(blames_map));
        Ok((disk.is_some() || is_refused()?).then_some(()))
    })?;
    let mut served = 0;
    if let Some(mut disk) = disk {
        for index in 0..16 {
            disk.submit(index, Command::Read { offset: index << 20, length: 4096 });
        }
        while let Ok(Some(Completion { cookie, result })) = disk.wait(STALL) {
            if let Ok(Answer::Data(data)) = result {
                assert!(data == newest[cookie as usize * MIB..][..4096], "old data came back");
                served += 1;
            }
        }
    }
    if served < 16 {
        // Accepting a loss would make server3's old copy the truth, so it must not be advised.
        eventually("status to blame the map, and nothing else", || {
            let problems = cluster.status()?.problems;
            let advises_loss = problems.iter().any(|it| it.remedy.contains("accept-loss"));
            anyhow::ensure!(problems.iter().any(blames_map) && !advises_loss, "{problems:#?}");
            Ok(Some(()))
        })?;
        refused(&mut cluster.command("accept-loss --all --yes"), "holdfast: ")?;
    }
    cluster.finish()
}
