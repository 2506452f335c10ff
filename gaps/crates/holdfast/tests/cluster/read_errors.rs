//! A read that fails shows nothing about its block, so nothing gives the block up on that evidence.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use holdfast_campaign::shell::Running;
use holdfast_campaign::{Cluster, Spec, eventually};
use holdfast_drive::sim::UNREADABLE;
use holdfast_nbd::Command;
use holdfast_nbd::client::Client;

use crate::support::{
    BLOCK, MIB, await_merge, connect, drive_id, expect_at, json, noise, one_drive_each, open, save,
};

const AT: usize = 3 * BLOCK;
const PAUSED: &str = "a drive has, but fails to read";

/// One block of a volume has rotted on two drives. The third has it, but fails to read it.
struct Scene {
    cluster: Cluster,
    disk: Client,
    data: Vec<u8>,
    /// That drive, and where it has the block.
    last_copy: (File, u64),
}

impl Scene {
    /// The block was written after the snapshot `before`, and before the snapshot `after`.
    fn new(failing: usize) -> Result<Self> {
        let cluster = Cluster::up(Spec { drive_bytes: 128 << 20, ..one_drive_each() })?;
        let mut disk = connect(&cluster.volume("db", "--size 1M")?)?;
        save(&mut disk, &noise(1, MIB))?;
        cluster.run("snapshot create db@before")?;
        let data = noise(2, MIB);
        save(&mut disk, &data)?;
        cluster.run("snapshot create db@after")?;
        let mut copies = Vec::new();
        for (drive, path) in cluster.drive_paths()?.iter().enumerate() {
            let at = fs::read(path)?.chunks(BLOCK).position(|it| it == &data[AT..][..BLOCK]);
            let at = (at.context("a drive lacks the block")? * BLOCK) as u64;
            let file = File::options().write(true).open(path)?;
            file.write_all_at(if drive == failing { &UNREADABLE } else { b"rot" }, at)?;
            copies.push((file, at));
        }
        Ok(Self { cluster, disk, data, last_copy: copies.swap_remove(failing) })
    }

    fn let_errors_pass(&self) -> Result<()> {
        let (drive, at) = &self.last_copy;
        Ok(drive.write_all_at(&self.data[AT..][..BLOCK], *at)?)
    }

    fn says(&self, words: &str) -> Result<bool> {
        Ok(self.cluster.status()?.problems.iter().any(|it| it.what.contains(words)))
    }

    /// Then leaves time for the work to go on wrongly.
    fn await_pause(&self) -> Result<()> {
        eventually("a pause", || Ok(self.says(PAUSED)?.then_some(())))?;
        sleep(Duration::from_secs(3));
        Ok(())
    }

    fn is(&self, volume: &str, state: &str) -> Result<bool> {
        Ok(json(&self.cluster, &format!("volume show {volume}"))?[state] == true)
    }

    fn flatten_a_clone(&self) -> Result<(Client, Running)> {
        self.cluster.run("volume clone db@after copy")?;
        let clone = open(&self.cluster, "copy")?;
        let mut flatten = Running::start(&mut self.cluster.command("volume flatten copy"))?;
        eventually("a pause", || Ok((flatten.has_ended()? || self.says(PAUSED)?).then_some(())))?;
        sleep(Duration::from_secs(3));
        assert!(!flatten.has_ended()?, "the flattening has not waited");
        Ok((clone, flatten))
    }
}

/// Each drive takes its turn, since a primary learns of its own errors in another way.
#[test]
fn a_merge_waits_until_read_errors_pass() -> Result<()> {
    for failing in 0..3 {
        let mut scene = Scene::new(failing)?;
        scene.cluster.run("snapshot delete db@before")?;
        scene.await_pause()?;
        scene.let_errors_pass()?;
        await_merge(&scene.cluster, "db")?;
        expect_at(&mut scene.disk, 0, &scene.data)?;
        scene.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_flattening_waits_until_read_errors_pass() -> Result<()> {
    for failing in 0..3 {
        let scene = Scene::new(failing)?;
        let (mut clone, _flatten) = scene.flatten_a_clone()?;
        scene.let_errors_pass()?;
        eventually("the flattening", || Ok((!scene.is("copy", "flattening")?).then_some(())))?;
        expect_at(&mut clone, 0, &scene.data)?;
        scene.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_merge_goes_on_once_nobody_reads_the_block() -> Result<()> {
    for is_trimmed in [false, true] {
        let mut scene = Scene::new(0)?;
        scene.cluster.run("snapshot delete db@before")?;
        scene.await_pause()?;
        scene.data[AT..][..BLOCK].fill(if is_trimmed { 0 } else { 7 });
        match is_trimmed {
            true => drop(scene.disk.call(Command::trim(AT as u64, BLOCK as u32, false))?),
            false => scene.disk.write(AT as u64, vec![7; BLOCK])?,
        }
        scene.disk.flush()?;
        sleep(Duration::from_secs(3));
        assert!(scene.is("db", "merging")?, "a snapshot still reads the block");
        scene.cluster.run("snapshot delete db@after")?;
        await_merge(&scene.cluster, "db")?;
        expect_at(&mut scene.disk, 0, &scene.data)?;
        scene.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_merge_goes_on_once_the_drive_is_replaced_and_removed() -> Result<()> {
    let mut scene = Scene::new(0)?;
    let old = drive_id(&scene.cluster, "server1")?;
    scene.cluster.run("snapshot delete db@before")?;
    scene.await_pause()?;
    scene.cluster.kill(&["server1"])?;
    let drive = &scene.last_copy.0;
    let bytes = drive.metadata()?.len();
    [0, bytes].into_iter().try_for_each(|length| drive.set_len(length))?;
    scene.cluster.start(&["server1"])?;
    eventually("the advice", || Ok(scene.says("a drive that is away may have it")?.then_some(())))?;
    assert!(scene.is("db", "merging")?, "the old drive may only be late");
    scene.cluster.run(&format!("remove --drive {old} --give-up-blocks"))?;
    await_merge(&scene.cluster, "db")?;
    assert!(scene.disk.read(AT as u64, BLOCK as u32).is_err());
    scene.cluster.finish()
}

/// A snapshot and the volume have parted at the block, and each has its own rewrite or none.
#[test]
fn a_merge_goes_on_once_every_branch_of_a_rollback_has_rewritten_the_block() -> Result<()> {
    let mut scene = Scene::new(0)?;
    save(&mut scene.disk, &noise(3, MIB))?;
    scene.cluster.run("snapshot create db@branch")?;
    scene.disk.disconnect();
    scene.cluster.run("snapshot rollback db@after --purge")?;
    scene.disk = open(&scene.cluster, "db")?;
    scene.cluster.run("snapshot delete db@before")?;
    scene.cluster.run("snapshot delete db@after")?;
    scene.await_pause()?;
    assert!(scene.is("db", "merging")?, "the volume still reads the block");
    save(&mut scene.disk, &noise(4, MIB))?;
    await_merge(&scene.cluster, "db")?;
    expect_at(&mut scene.disk, 0, &noise(4, MIB))?;
    expect_at(&mut open(&scene.cluster, "db@branch")?, 0, &noise(3, MIB))?;
    scene.cluster.finish()
}

#[test]
fn a_merge_that_waits_holds_up_no_other_volumes() -> Result<()> {
    let mut scene = Scene::new(0)?;
    scene.cluster.run("snapshot delete db@before")?;
    scene.await_pause()?;
    // It is large enough to have a part in every group.
    let mut other = connect(&scene.cluster.volume("other", "--size 1T")?)?;
    for (seed, name) in [(3, "a"), (4, "b")] {
        save(&mut other, &noise(seed, MIB))?;
        scene.cluster.run(&format!("snapshot create other@{name}"))?;
    }
    scene.cluster.run("snapshot delete other@a")?;
    await_merge(&scene.cluster, "other")?;
    assert!(scene.is("db", "merging")?, "the volume still reads the block");
    scene.let_errors_pass()?;
    await_merge(&scene.cluster, "db")?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

#[test]
fn status_forgets_read_errors_that_have_passed() -> Result<()> {
    let mut scene = Scene::new(0)?;
    assert!(scene.disk.read(AT as u64, BLOCK as u32).is_err());
    eventually("the warning", || Ok(scene.says("whose reads fail may have it")?.then_some(())))?;
    scene.let_errors_pass()?;
    let passed = Instant::now();
    eventually("its end", || {
        assert!(passed.elapsed() < Duration::from_secs(60), "the block is not read again");
        Ok(scene.cluster.status()?.lost_blocks.is_empty().then_some(()))
    })?;
    scene.cluster.finish()
}

#[test]
#[should_panic(expected = "the flattening waits for a block that nobody reads")]
fn known_bug_a_flattening_waits_for_an_unreadable_block_that_its_clone_has_rewritten() {
    let scene = Scene::new(0).unwrap();
    let (mut clone, flatten) = scene.flatten_a_clone().unwrap();
    clone.write(AT as u64, vec![7; BLOCK]).unwrap();
    clone.flush().unwrap();
    sleep(Duration::from_secs(10));
    let is_waiting = scene.is("copy", "flattening").unwrap();
    drop((clone, flatten));
    scene.cluster.finish().unwrap();
    assert!(!is_waiting, "the flattening waits for a block that nobody reads");
}
