//! Drives go back to images from since their last start, which their counts of starts cannot show.

use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use holdfast_campaign::{Cluster, Role, eventually};
use holdfast_nbd::client::Client;

use crate::support::*;

const SERVERS: [&str; 3] = ["server1", "server2", "server3"];

/// The images have `noise(0)`, and the drives `noise(1)`. The volume has one object, so one group differs.
/// `cut` ends with the servers stopped.
fn imaged(cut: impl Fn(&mut Cluster, &mut Client) -> Result<()>) -> Result<(Cluster, Client)> {
    undisturbed(|| {
        let mut cluster = Cluster::up(one_drive_each())?;
        let mut disk = connect(&cluster.volume("db", "--size 1M")?)?;
        save(&mut disk, &noise(0, MIB))?;
        cluster.freeze_servers_while_healthy()?;
        let before = proposals(&cluster)?;
        cluster.drive_paths()?.iter().try_for_each(|drive| cluster.save_drive(drive))?;
        cluster.start(&SERVERS)?;
        cluster.wait_healthy()?;
        save(&mut disk, &noise(1, MIB))?;
        cut(&mut cluster, &mut disk)?;
        Ok((cluster, before, disk))
    })
}

fn cut_servers_and_gateway(cluster: &mut Cluster) -> Result<()> {
    cluster.cut_power(&[&SERVERS[..], &["gateway1"]].concat(), 1)
}

fn start_all_but_the_third_on_two_images(cluster: &mut Cluster) -> Result<()> {
    cluster.drive_paths()?[..2].iter().try_for_each(|drive| cluster.roll_back_drive(drive))?;
    let mut stopped = cluster.out_of_action();
    stopped.retain(|name| name != SERVERS[2]);
    cluster.start(&stopped)
}

/// Restarts the managers without their marks, while the servers are down.
pub fn lose_the_marks(cluster: &mut Cluster) -> Result<()> {
    let managers = cluster.having(Role::Manager)?;
    cluster.kill(&managers)?;
    for index in 0..managers.len() {
        fs::write(cluster.dir().join(format!("state/manager-{index}.marks")), "")?;
    }
    cluster.start(&managers)
}

/// Managers that have restarted need an operator's word for that.
pub fn confirm_the_map_from_one_drive(cluster: &Cluster) -> Result<()> {
    eventually("a survivor to be offered", || {
        holdfast_campaign::shell::attempt(&mut cluster.command("map confirm"))?;
        let status = json(cluster, "status").ok();
        Ok(status.filter(|it| !it["groups_with_survivor"][0].is_null()).map(drop))
    })
}

pub fn await_stall(cluster: &Cluster, words: &str) -> Result<()> {
    eventually(&format!("status to say {words:?}"), || {
        let mut problems = cluster.status().into_iter().flat_map(|it| it.problems);
        Ok(problems.any(|it| it.what.contains(words)).then_some(()))
    })
}

fn cut_once_the_marks_are_saved(cluster: &mut Cluster, disk: &mut Client) -> Result<()> {
    // The first change of the files may be of earlier writes.
    for _ in 0..2 {
        let read = |it| fs::read(cluster.dir().join(format!("state/manager-{it}.marks"))).ok();
        let before = [0, 1, 2].map(read);
        save(disk, &noise(1, MIB))?;
        eventually("new marks", || Ok((0..3).all(|it| read(it) != before[it]).then_some(())))?;
    }
    cluster.cut_everything(1)
}

/// An empty file stands for that of a manager which has been off.
#[test]
fn a_manager_with_old_marks_lets_no_drive_start_until_it_has_those_of_most() -> Result<()> {
    let (mut cluster, _disk) = imaged(cut_once_the_marks_are_saved)?;
    fs::write(cluster.dir().join("state/manager-2.marks"), "")?;
    cluster.drive_paths()?.iter().try_for_each(|drive| cluster.roll_back_drive(drive))?;
    let mut stopped = cluster.out_of_action();
    stopped.retain(|name| !["manager1", "manager2"].contains(&name.as_str()));
    cluster.start(&stopped)?;
    eventually("the drives", || Ok(cluster.status().ok().filter(|it| it.drives.len() == 3)))?;
    // Time enough for every drive to start, if it may.
    thread::sleep(Duration::from_secs(3));
    let drives = cluster.status()?.drives;
    assert!(drives.iter().all(|it| it.condition != "up"), "they serve on old marks");
    cluster.start(&["manager1"])?;
    await_stall(&cluster, "have gone back")?;
    cluster.start(&["manager2"])?;
    cluster.run("accept-loss --all --keep-old-data --yes")?;
    cluster.wait_healthy()?;
    cluster.finish()
}

#[test]
fn after_a_cut_of_the_site_two_images_wait_for_the_intact_third() -> Result<()> {
    let (mut cluster, _disk) = imaged(cut_once_the_marks_are_saved)?;
    start_all_but_the_third_on_two_images(&mut cluster)?;
    await_stall(&cluster, "have gone back")?;
    cluster.start(&SERVERS[2..])?;
    cluster.wait_healthy()?;
    expect_at(&mut open(&cluster, "db")?, 0, &noise(1, MIB))?;
    cluster.finish()
}

fn decide_between_two_histories(option: &str, expected: u64) -> Result<()> {
    let (mut cluster, _disk) = imaged(|cluster, disk| {
        // A copy records what is settled with a write, once a second.
        thread::sleep(Duration::from_millis(1100));
        save(disk, &noise(1, MIB))?;
        save(disk, &noise(1, MIB))?;
        cut_servers_and_gateway(cluster)
    })?;
    lose_the_marks(&mut cluster)?;
    start_all_but_the_third_on_two_images(&mut cluster)?;
    save(&mut open(&cluster, "db")?, &noise(2, MIB))?;

    cluster.start(&SERVERS[2..])?;
    await_stall(&cluster, "which a copy that was away has")?;
    cluster.run(&format!("accept-loss --all {option} --yes"))?;
    expect_at(&mut open(&cluster, "db")?, 0, &noise(expected, MIB))?;
    cluster.finish()
}

#[test]
fn a_group_stops_for_newer_saved_writes_and_can_go_back_to_them() -> Result<()> {
    decide_between_two_histories("--keep-old-data", 1)
}

#[test]
fn a_group_stops_for_newer_saved_writes_and_can_go_on_without_them() -> Result<()> {
    decide_between_two_histories("--discard-newer", 2)
}

#[test]
fn a_gateways_receipts_outlast_its_reloads() -> Result<()> {
    let (mut cluster, _disk) = imaged(|cluster, _| {
        for _ in 0..2 {
            let uri = cluster.run("volume uri db")?.trim().parse()?;
            await_reload(&uri, || cluster.reload(&["gateway1"]))?;
        }
        cluster.cut_servers(1)
    })?;
    lose_the_marks(&mut cluster)?;
    start_all_but_the_third_on_two_images(&mut cluster)?;
    await_stall(&cluster, "a gateway was told of saved writes")?;
    cluster.finish()
}

/// Losing the marks stands for the second or so in which the managers have yet to hear of a write.
#[test]
#[should_panic(expected = "saved blocks read as older data")]
fn known_bug_drives_that_all_go_back_before_a_mark_pass_for_current() {
    let (mut cluster, _disk) = imaged(|cluster, _| cut_servers_and_gateway(cluster)).unwrap();
    lose_the_marks(&mut cluster).unwrap();
    cluster.roll_back_drive(&cluster.drive_paths().unwrap()[2]).unwrap();
    start_all_but_the_third_on_two_images(&mut cluster).unwrap();
    cluster.start(&SERVERS[2..]).unwrap();
    let is_older = expect_at(&mut open(&cluster, "db").unwrap(), 0, &noise(0, MIB)).is_ok();
    cluster.finish().unwrap();
    assert!(!is_older, "saved blocks read as older data");
}
