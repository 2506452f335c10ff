//! Corrupt data is repaired from a good copy, or reported; it is never returned. These tests
//! scribble on drive files that were installed in the normal way, beneath the production path.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, bail};
use holdfast_block::{Epoch, Extent, ObjectKey, Time, VolumeId};
use holdfast_campaign::shell::Running;
use holdfast_campaign::{Cluster, Drives, Role, Spec, eventually, shell};
use holdfast_drive::blocking;
use holdfast_nbd::Errno;
use holdfast_nbd::client::{Client, Error};
use holdfast_store::{Change, Entry, OpenOptions, Recovery};

use crate::support::{
    BLOCK, MIB, await_merge, await_stalled_groups, connect, expect_at, json, noise, open,
    proposals, refused, save, spec, undisturbed,
};

const SIZE: usize = 16 * MIB;
/// So much of a block tells it from the others.
const HEAD: usize = 16;

struct Scene {
    cluster: Cluster,
    disk: Client,
    data: Vec<u8>,
}

impl Scene {
    fn new() -> Result<Self> {
        Self::on(Cluster::up(files())?)
    }

    fn on(cluster: Cluster) -> Result<Self> {
        let mut disk = connect(&cluster.volume("precious", &format!("--size {SIZE}"))?)?;
        let data = noise(1, SIZE);
        save(&mut disk, &data)?;
        Ok(Self { cluster, disk, data })
    }

    /// Each place where a drive holds one of the volume's blocks at `offsets`, with that offset.
    fn find(&self, drive: &Path, offsets: &[usize]) -> Result<Vec<(u64, usize)>> {
        let wanted: HashMap<_, _> =
            offsets.iter().map(|&at| (&self.data[at..][..HEAD], at)).collect();
        let (file, mut piece, mut found) = (File::open(drive)?, vec![0; MIB], Vec::new());
        for start in (0..file.metadata()?.len()).step_by(MIB) {
            file.read_exact_at(&mut piece, start)?;
            for (place, block) in (start..).step_by(BLOCK).zip(piece.chunks(BLOCK)) {
                let is_whole = |&&at: &&usize| block == &self.data[at..][..BLOCK];
                found.extend(wanted.get(&block[..HEAD]).filter(is_whole).map(|&at| (place, at)));
            }
        }
        Ok(found)
    }

    /// Flips a bit wherever each drive holds one of its blocks, and returns how many each held. The
    /// servers are frozen for that instant, or one could repair a copy before the next is damaged.
    fn corrupt_if_held(&self, blocks: &[(usize, Vec<usize>)]) -> Result<Vec<usize>> {
        let (drives, mut servers) = (self.cluster.drive_paths()?, self.cluster.processes()?);
        servers.retain(|it| it.role == Role::Server);
        let mut targets = Vec::new();
        for (drive, offsets) in blocks {
            let file = File::options().write(true).open(&drives[*drive])?;
            targets.push((file, self.find(&drives[*drive], offsets)?));
        }
        self.cluster.freeze_at_once(&servers)?;
        for (file, found) in &targets {
            for &(place, at) in found {
                file.write_all_at(&[self.data[at + 77] ^ 1], place + 77)?;
            }
        }
        self.cluster.thaw_at_once(&servers)?;
        let count = |(file, found): &(File, Vec<(u64, usize)>)| {
            file.sync_all()?;
            Ok(found.iter().map(|it| it.1).collect::<HashSet<_>>().len())
        };
        targets.iter().map(count).collect()
    }

    /// The same, once each drive has all its blocks. One that was late for a write soon catches up.
    fn corrupt_each(&self, blocks: &[(usize, Vec<usize>)]) -> Result<()> {
        for (drive, offsets) in blocks {
            eventually("a drive to have the blocks", || {
                Ok((self.held(*drive, offsets)?.len() == offsets.len()).then_some(()))
            })?;
        }
        let wanted: Vec<_> = blocks.iter().map(|it| it.1.len()).collect();
        assert_eq!(self.corrupt_if_held(blocks)?, wanted, "a drive lacks some of the blocks");
        Ok(())
    }

    fn corrupt(&self, drives: Range<usize>, offsets: &[usize]) -> Result<()> {
        self.corrupt_each(&Vec::from_iter(drives.map(|drive| (drive, offsets.to_vec()))))
    }

    /// Corrupts a block on those of the drives that hold it, and returns how many do.
    fn corrupt_on(&self, drives: impl Iterator<Item = usize>, offset: usize) -> Result<usize> {
        let blocks = Vec::from_iter(drives.map(|drive| (drive, vec![offset])));
        Ok(self.corrupt_if_held(&blocks)?.iter().sum())
    }

    /// Those of the blocks that the drive holds undamaged.
    fn held(&self, drive: usize, offsets: &[usize]) -> Result<HashSet<usize>> {
        let found = self.find(&self.cluster.drive_paths()?[drive], offsets)?;
        Ok(found.into_iter().map(|it| it.1).collect())
    }

    fn holds(&self, drive: usize, offset: usize) -> Result<bool> {
        Ok(!self.held(drive, &[offset])?.is_empty())
    }

    /// Corrupts two copies of many blocks. Each drive keeps the last good copy of a third of them,
    /// which are those that are spared on the drive `shift` after it.
    fn corrupt_two_copies(&self, shift: usize) -> Result<()> {
        let others = |drive| [1, 2].map(|step| spared_on((drive + shift + step) % 3)).concat();
        self.corrupt_each(&[0, 1, 2].map(|drive| (drive, others(drive))))
    }
}

fn files() -> Spec {
    Spec { drives: Drives::File, drives_per_server: 1, ..spec() }
}

fn spared_on(drive: usize) -> Vec<usize> {
    (drive * 8 * BLOCK..SIZE).step_by(MIB).collect()
}

#[test]
fn a_read_is_repaired_from_the_last_good_copy() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.corrupt_two_copies(0)?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    eventually("the repairs to be counted", || {
        let repaired =
            scene.cluster.status()?.drives.into_iter().map(|it| it.counters.repaired_blocks);
        Ok((repaired.sum::<u64>() >= 32).then_some(()))
    })?;
    scene.cluster.finish()
}

#[test]
fn a_scrub_repairs_what_nobody_reads() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.corrupt_two_copies(0)?;
    scene.cluster.run("scrub --wait")?;
    // This finds every copy whole again, and leaves only one that the scrub repaired.
    scene.corrupt_two_copies(2)?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

#[test]
fn the_background_scrub_needs_no_command() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.cluster.kill(&["server1"])?;
    let mut hurried = scene.cluster.command("server --scrub-period 5s --config");
    let server = Running::start(hurried.args(scene.cluster.process("server1")?.config))?;
    // Only now, or recovery might come across the damage first.
    scene.cluster.wait_healthy()?;
    scene.corrupt(0..1, &spared_on(1))?;
    eventually("the scrub to find and repair the damage", || {
        let drives = scene.cluster.status()?.drives;
        Ok(drives.iter().any(|it| it.counters.repaired_blocks >= 16).then_some(()))
    })?;
    drop(server);
    scene.cluster.finish()
}

#[test]
fn with_no_good_copy_only_that_block_fails() -> Result<()> {
    const LOST: usize = 5 * MIB + 3 * BLOCK;
    let mut scene = Scene::new()?;
    // There is an older version too, which must never be uncovered.
    scene.data[LOST..][..BLOCK].copy_from_slice(&noise(2, BLOCK));
    scene.disk.write(LOST as u64, scene.data[LOST..][..BLOCK].to_vec())?;
    scene.disk.flush()?;
    // A store that has been idle for a moment knows that this write was no torn tail.
    std::thread::sleep(std::time::Duration::from_secs(2));
    scene.corrupt(0..3, &[LOST])?;

    let Scene { mut cluster, mut disk, mut data } = scene;
    for restarted in [false, true] {
        match disk.read(LOST as u64, BLOCK as u32) {
            Err(Error::Failed(failure)) => assert_eq!(failure.errno, Errno::Io),
            other => {
                bail!("the lost block gave {:?} (restarted: {restarted})", other.map(|it| it.len()))
            }
        }
        expect_at(&mut disk, 0, &data[..LOST])?;
        expect_at(&mut disk, LOST + BLOCK, &data[LOST + BLOCK..])?;
        assert_eq!(shell::attempt(&mut cluster.command("scrub --wait"))?.code, Some(1));
        let lost = eventually("status to name the block", || {
            Ok(Some(cluster.status()?.lost_blocks).filter(|lost| !lost.is_empty()))
        })?;
        let lost: Vec<_> = lost.iter().map(|it| (&it.volume[..], it.offset_bytes)).collect();
        assert_eq!(lost, [("precious", LOST as u64)]);
        cluster.kill(&["server1", "server2", "server3"])?;
        cluster.start(&cluster.out_of_action())?;
        cluster.wait_healthy()?;
    }

    data[LOST..][..BLOCK].copy_from_slice(&noise(3, BLOCK));
    disk.write(LOST as u64, data[LOST..][..BLOCK].to_vec())?;
    disk.flush()?;
    expect_at(&mut disk, 0, &data)?;
    cluster.run("scrub --wait")?;
    eventually("status to forget the block", || {
        Ok(cluster.status()?.lost_blocks.is_empty().then_some(()))
    })?;
    cluster.finish()
}

/// Journals a trim on this drive alone, as if from long ago, in an object that nobody has written.
fn forge_an_old_trim(path: &Path, index: u32) -> Result<()> {
    let (mut drive, mut now) = (holdfast_drive::real::open(path, None)?, Time(0));
    let recovery = Recovery::new(drive.blocks(), OpenOptions::default());
    let mut store = blocking::run(&mut *drive, &mut now, recovery)?;
    let with_volume = |group| Some((group, store.next_volume(group, VolumeId(1))?));
    let (group, volume) = store.groups().into_iter().find_map(with_volume).expect("it has data");
    let object = ObjectKey { volume, index, ..ObjectKey::default() };
    let extent = Extent { object, first: 0, count: 1 };
    let change = Change::Zero { extent, version: Epoch::ZERO.at(1) };
    let ticket = store.submit(Entry { group, change, head: None }).expect("it has room");
    while !store.durable().covers(ticket) {
        std::iter::from_fn(|| store.poll_io(now)).for_each(|it| drive.submit(now, it));
        match blocking::wait(&mut *drive, &mut now) {
            Some(completion) => store.handle_completion(now, completion),
            None => now = now.max(store.wake_at().expect("it has more to do")),
        }
    }
    Ok(())
}

/// Every checksum is right, and a sync passes over an object with nothing recent in it.
#[test]
fn a_scrub_finds_copies_that_hold_different_writes() -> Result<()> {
    let Scene { mut cluster, .. } = Scene::new()?;
    cluster.run("scrub --wait")?;
    cluster.kill(&["server1"])?;
    forge_an_old_trim(&cluster.drive_paths()?[0], 99)?;
    cluster.start(&["server1"])?;
    cluster.wait_healthy()?;
    assert_eq!(shell::attempt(&mut cluster.command("scrub --wait"))?.code, Some(1));
    let named = format!("precious hold different writes in the 4K at offset {}", 99 * MIB);
    assert!(cluster.status()?.problems.iter().any(|problem| problem.what.contains(&named)));
    cluster.finish()
}

#[test]
fn a_lost_block_is_named_after_a_restart_without_being_read() -> Result<()> {
    let mut scene = Scene::new()?;
    std::thread::sleep(std::time::Duration::from_secs(2));
    scene.corrupt(0..3, &[5 * MIB])?;
    assert_eq!(shell::attempt(&mut scene.cluster.command("scrub --wait"))?.code, Some(1));
    scene.cluster.kill(&["server1", "server2", "server3"])?;
    scene.cluster.start(&scene.cluster.out_of_action())?;
    scene.cluster.wait_healthy()?;
    let lost =
        eventually("status to name the block", || Ok(scene.cluster.status()?.lost_blocks.pop()))?;
    assert_eq!(lost.offset_bytes, 5 * MIB as u64);
    scene.cluster.finish()
}

#[test]
fn damage_on_a_drive_in_maintenance_is_not_called_a_loss() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.cluster.run("maintenance start --server server3")?;
    scene.corrupt(2..3, &[5 * MIB])?;
    assert_eq!(shell::attempt(&mut scene.cluster.command("scrub --wait"))?.code, Some(1));
    let status = scene.cluster.status()?;
    assert!(status.lost_blocks.is_empty(), "{:?}", status.problems);
    assert!(status.problems.iter().any(|it| it.what.contains("not repaired yet")));

    scene.cluster.run("maintenance end --server server3")?;
    scene.cluster.wait_healthy()?;
    scene.cluster.run("scrub --wait")?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

impl Scene {
    /// Waits until `status` has a problem that says all of these.
    fn await_problem(&self, words: &[&str]) -> Result<()> {
        let says_it = |what: &str| words.iter().all(|it| what.contains(it));
        let look = || Ok(self.cluster.status()?.problems.into_iter().find(|it| says_it(&it.what)));
        eventually(&format!("status to say {words:?}"), look).map(drop)
    }
}

#[test]
fn a_lost_block_of_a_parent_does_not_keep_a_flattening_from_ending() -> Result<()> {
    const REWRITTEN: usize = 5 * MIB;
    const LOST: usize = 9 * MIB + BLOCK;
    let mut scene = Scene::new()?;
    scene.cluster.run("snapshot create precious@gold")?;
    scene.cluster.run("volume clone precious@gold vm")?;
    scene.corrupt(0..3, &[REWRITTEN, LOST])?;
    let mut vm = open(&scene.cluster, "vm")?;
    scene.data[REWRITTEN..][..BLOCK].fill(7);
    vm.write(REWRITTEN as u64, vec![7; BLOCK])?;

    scene.cluster.run("volume flatten vm")?;
    scene.cluster.run("volume delete precious --with-snapshots --force --purge")?;
    expect_at(&mut vm, 0, &scene.data[..LOST])?;
    assert!(vm.read(LOST as u64, BLOCK as u32).is_err());
    expect_at(&mut vm, LOST + BLOCK, &scene.data[LOST + BLOCK..])?;
    scene.await_problem(&["Volume vm has no good copy", &LOST.to_string()])?;
    scene.cluster.finish()
}

#[test]
fn a_flattening_waits_for_the_drive_that_has_a_block_and_can_be_called_off() -> Result<()> {
    const LOST: usize = 5 * MIB;
    // Without a fourth drive as the witness, it would wait before it had met that block.
    let mut scene = Scene::on(Cluster::up(Spec { racks: 4, ..files() })?)?;
    scene.cluster.run("snapshot create precious@gold")?;
    scene.cluster.run("volume clone precious@gold vm")?;
    let mut vm = open(&scene.cluster, "vm")?;
    let mut away = 0;
    while !scene.holds(away, LOST)? {
        away += 1;
    }
    let name = format!("server{}", away + 1);
    scene.cluster.kill(&[&name])?;
    assert_eq!(scene.corrupt_on(away + 1..4, LOST)?, 2);
    std::thread::scope(|scope| {
        let mut flatten = scene.cluster.command("volume flatten vm");
        let waiting = scope.spawn(move || refused(&mut flatten, "called off"));
        scene.await_problem(&["Flattening has paused for volume vm", "damaged block"])?;
        scene.cluster.run("volume flatten vm --cancel")?;
        waiting.join().unwrap()
    })?;
    assert_eq!(json(&scene.cluster, "volume show vm")?["flattening"], false);
    assert!(scene.cluster.run("status")?.contains("had copied is kept"));
    assert_eq!(json(&scene.cluster, "volume show vm")?["parents"][0], "precious@gold");
    scene.data[..BLOCK].fill(7);
    save(&mut vm, &scene.data[..BLOCK])?;

    scene.cluster.start(&[&name])?;
    scene.cluster.run("volume flatten vm")?;
    scene.cluster.run("volume delete precious --with-snapshots --force --purge")?;
    expect_at(&mut vm, 0, &scene.data)?;
    scene.cluster.finish()
}

#[test]
fn status_names_a_merge_that_waits_for_the_drive_that_has_a_block() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.cluster.run("snapshot create precious@old")?;
    scene.data = noise(2, SIZE);
    save(&mut scene.disk, &scene.data)?;
    scene.cluster.kill(&["server3"])?;
    scene.corrupt(0..2, &[5 * MIB])?;
    scene.cluster.run("snapshot delete precious@old")?;
    scene.await_problem(&["deleted snapshots has paused for volume precious", "is out"])?;
    scene.cluster.start(&["server3"])?;
    await_merge(&scene.cluster, "precious")?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

/// The merge begins once the absent copy has been rebuilt, from damaged ones.
#[test]
fn status_names_a_merge_that_waits_at_a_damaged_block() -> Result<()> {
    const LOST: usize = 5 * MIB;
    let options = vec!["--rebuild-grace=2s".to_owned()];
    let mut scene = Scene::on(Cluster::up(Spec { racks: 4, options, ..files() })?)?;
    scene.cluster.run("snapshot create precious@old")?;
    scene.data = noise(2, SIZE);
    save(&mut scene.disk, &scene.data)?;
    scene.cluster.wait_healthy()?;
    let mut away = 0;
    while !scene.holds(away, LOST)? {
        away += 1;
    }
    scene.corrupt_on(away + 1..4, LOST)?;
    let name = format!("server{}", away + 1);
    scene.cluster.kill(&[&name])?;
    scene.cluster.run("snapshot delete precious@old")?;
    scene.await_problem(&["deleted snapshots has paused for volume precious", "damaged block"])?;
    scene.cluster.start(&[&name])?;
    await_merge(&scene.cluster, "precious")?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

/// The group is rebuilt from a damaged copy while the two good ones are away.
#[test]
fn old_copies_are_kept_until_they_have_been_asked_for_a_lost_block() -> Result<()> {
    const LOST: usize = 5 * MIB;
    let options = vec!["--rebuild-grace=2s".to_owned()];
    let mut scene = Scene::on(Cluster::up(Spec { servers_per_rack: 2, options, ..files() })?)?;
    std::thread::sleep(std::time::Duration::from_secs(2));
    let mut holders = Vec::new();
    for drive in 0..6 {
        if holders.is_empty() && scene.corrupt_on(drive..drive + 1, LOST)? == 1
            || scene.holds(drive, LOST)?
        {
            holders.push(format!("server{}", drive + 1));
        }
    }
    scene.cluster.kill(&holders[1..])?;
    eventually("the rebuild", || {
        let problems = scene.cluster.status()?.problems;
        Ok(problems.iter().any(|it| it.what.contains("An old copy is kept")).then_some(()))
    })?;
    scene.cluster.start(&holders[1..])?;
    scene.cluster.wait_healthy()?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

/// A server is dark as it is removed, and only then do the other copies of a block turn out to be damaged.
/// Gives its name, and the command that was refused.
fn remove_the_last_good_copy(scene: &mut Scene) -> Result<(String, String)> {
    const LOST: usize = 5 * MIB;
    let mut dark = 0;
    while !scene.holds(dark, LOST)? {
        dark += 1;
    }
    scene.corrupt_on((0..6).filter(|&drive| drive != dark), LOST)?;
    let name = format!("server{}", dark + 1);
    scene.cluster.kill(&[&name])?;
    let remove = format!("remove --server {name} --timeout 170s");
    refused(&mut scene.cluster.command(&remove), "blocks that the others lack")?;
    Ok((name, remove))
}

#[test]
fn a_removal_gives_up_no_block_that_the_operator_has_not_been_told_of() -> Result<()> {
    let mut scene = Scene::on(Cluster::up(Spec { servers_per_rack: 2, ..files() })?)?;
    let (name, remove) = remove_the_last_good_copy(&mut scene)?;
    let drain = format!("drain --server {name} --wait");
    refused(&mut scene.cluster.command(&drain), "blocks that the others lack")?;
    scene.cluster.start(&[&name])?;
    eventually("the repair", || {
        let status = json(&scene.cluster, "status")?;
        Ok((status["drains"][0]["may_have_lost_blocks"] == false).then_some(()))
    })?;
    scene.cluster.wait_healthy()?;
    scene.cluster.run(&remove)?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

#[test]
fn a_removal_gives_up_a_block_only_when_it_is_told_to() -> Result<()> {
    let mut scene = Scene::on(Cluster::up(Spec { servers_per_rack: 2, ..files() })?)?;
    let (name, remove) = remove_the_last_good_copy(&mut scene)?;
    let line = format!("POST /v1/servers/{name}/remove");
    crate::api::refuses(
        &scene.cluster,
        &line,
        serde_json::Value::Null,
        409,
        "?give_up_blocks=true",
    )?;
    // This is also what a first try finds after a plain `drain`, or after one that was interrupted.
    refused(&mut scene.cluster.command(&remove), "--give-up-blocks")?;
    scene.cluster.run(&format!("{remove} --give-up-blocks"))?;
    scene.await_problem(&["has no good copy"])?;
    scene.cluster.finish()
}

/// The group had three sound copies when it let the drive go, and all of them have lost a block since.
#[test]
fn a_drive_that_was_let_go_while_dark_brings_back_a_block_that_was_lost_meanwhile() -> Result<()> {
    const LOST: usize = 5 * MIB;
    let options = vec!["--rebuild-grace=2s".to_owned()];
    let mut scene = Scene::on(Cluster::up(Spec { servers_per_rack: 2, options, ..files() })?)?;
    let mut dark = 0;
    while !scene.holds(dark, LOST)? {
        dark += 1;
    }
    let name = format!("server{}", dark + 1);
    scene.cluster.kill(&[&name])?;
    eventually("the drive to be let go", || {
        let drives = scene.cluster.status()?.drives;
        Ok(drives.iter().all(|it| it.server != name || it.groups == 0).then_some(()))
    })?;
    scene.corrupt_on((0..6).filter(|&drive| drive != dark), LOST)?;
    scene.cluster.run("scrub")?;
    scene.await_problem(&["a drive that is away may have it"])?;
    scene.cluster.start(&[&name])?;
    eventually("the repair", || Ok(scene.cluster.status()?.lost_blocks.is_empty().then_some(())))?;
    scene.cluster.wait_healthy()?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

/// A marker that has been moved has a version by which no drive could prove its block.
#[test]
fn a_merge_waits_for_a_drive_that_was_let_go_and_may_have_a_lost_block() -> Result<()> {
    const LOST: usize = 5 * MIB;
    let options = vec!["--rebuild-grace=2s".to_owned()];
    let mut scene = Scene::on(Cluster::up(Spec { servers_per_rack: 2, options, ..files() })?)?;
    scene.cluster.run("snapshot create precious@old")?;
    scene.data = noise(2, SIZE);
    save(&mut scene.disk, &scene.data)?;
    let mut dark = 0;
    while !scene.holds(dark, LOST)? {
        dark += 1;
    }
    let name = format!("server{}", dark + 1);
    scene.cluster.kill(&[&name])?;
    eventually("the drive to be let go", || {
        let drives = scene.cluster.status()?.drives;
        Ok(drives.iter().all(|it| it.server != name || it.groups == 0).then_some(()))
    })?;
    scene.corrupt_on((0..6).filter(|&drive| drive != dark), LOST)?;
    scene.cluster.run("snapshot delete precious@old")?;
    scene.await_problem(&["a drive that is away may have it"])?;
    eventually("the merge to pause or to end", || {
        let has_paused =
            scene.cluster.status()?.problems.iter().any(|it| it.what.contains("has paused"));
        let has_ended = json(&scene.cluster, "volume show precious")?["merging"] == false;
        Ok((has_paused || has_ended).then_some(()))
    })?;
    scene.cluster.start(&[&name])?;
    await_merge(&scene.cluster, "precious")?;
    scene.cluster.wait_healthy()?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}

/// Two drives are replaced, and the survivor has rotted. One of the two is then put back. It has a last
/// write that the survivor lacks, and the only good copy of an older block.
#[test]
fn a_drive_whose_newer_writes_are_given_up_first_brings_back_a_lost_block() -> Result<()> {
    const LOST: usize = 5 * MIB;
    let servers = ["server1", "server2", "server3"];
    let (cluster, (disk, data, drives, destroyed)) = undisturbed(|| {
        let mut scene = Scene::new()?;
        let drives = scene.cluster.drive_paths()?;
        let destroyed = crate::support::drive_id(&scene.cluster, "server2")?;
        // A store that has been idle for a moment knows that its last write was no torn tail.
        std::thread::sleep(std::time::Duration::from_secs(2));
        scene.cluster.freeze_servers_while_healthy()?;
        let before = proposals(&scene.cluster)?;
        scene.cluster.save_drive(&drives[0])?;
        scene.cluster.start(&servers)?;
        scene.cluster.wait_healthy()?;
        scene.disk.write((LOST + BLOCK) as u64, noise(2, BLOCK))?;
        scene.disk.flush()?;
        // So no gateway remembers that write.
        scene.cluster.run("volume detach precious --force")?;

        // Otherwise the last to die can drop the first, which then is no survivor.
        scene.cluster.freeze(&servers)?;
        scene.cluster.kill(&servers)?;
        Ok((scene.cluster, before, (scene.disk, scene.data, drives, destroyed)))
    })?;
    let mut scene = Scene { cluster, disk, data };
    crate::gone_back::lose_the_marks(&mut scene.cluster)?;
    scene.cluster.roll_back_drive(&drives[0])?;
    scene.corrupt(0..1, &[LOST])?;
    scene.cluster.save_drive(&drives[2])?;
    drives[1..].iter().try_for_each(|drive| scene.cluster.wipe_drive(drive))?;
    scene.cluster.start(&servers)?;
    crate::gone_back::confirm_the_map_from_one_drive(&scene.cluster)?;
    await_stalled_groups(&scene.cluster)?;
    eventually("the groups to go on", || {
        shell::attempt(&mut scene.cluster.command("trust-survivor --all --yes"))?;
        Ok((json(&scene.cluster, "status")?["groups"]["not_serving"] == 0).then_some(()))
    })?;
    scene.await_problem(&["An old copy is kept"])?;
    scene.cluster.run(&format!("remove --drive {destroyed} --give-up-blocks"))?;
    scene.await_problem(&["a drive that is away may have it"])?;

    scene.cluster.kill(&["server3"])?;
    scene.cluster.roll_back_drive(&drives[2])?;
    scene.cluster.start(&["server3"])?;
    scene.await_problem(&["without writes that are back on drive"])?;
    assert!(!scene.cluster.status()?.lost_blocks.is_empty());
    scene.cluster.run("accept-loss --discard-newer --all --yes")?;
    scene.cluster.wait_healthy()?;
    eventually("the repair", || Ok(scene.cluster.status()?.lost_blocks.is_empty().then_some(())))?;
    scene.cluster.run("volume attach precious")?;
    let uri = scene.cluster.run("volume uri precious")?.trim().parse()?;
    expect_at(&mut connect(&uri)?, 0, &scene.data)?;
    scene.cluster.finish()
}

/// A rack is out, so each block is on two copies and a witness. Each of them rots in other blocks.
#[test]
fn a_witness_repairs_its_blocks_and_reports_none_as_lost() -> Result<()> {
    let mut cluster = Cluster::up(Spec { servers_per_rack: 2, ..files() })?;
    cluster.kill(&cluster.names(|it| it.role == Role::Server && it.is_in_rack(1))?)?;
    let scene = Scene::on(cluster)?;
    // A witness that is replaced keeps its blocks for a while, and nobody repairs those.
    let offsets: Vec<_> = (0..6).flat_map(spared_on).collect();
    let await_three_sound_drives = || {
        let lost = eventually("three drives to have each object undamaged", || {
            let held = (0..6).map(|it| scene.held(it, &offsets)).collect::<Result<Vec<_>>>()?;
            let is_on_three = |object| {
                let blocks = || offsets.iter().filter(move |&at| at / MIB == object);
                held.iter().filter(|it| blocks().all(|at| it.contains(at))).count() >= 3
            };
            let (is_sound, lost) =
                ((0..SIZE / MIB).all(is_on_three), scene.cluster.status()?.lost_blocks.len());
            Ok((is_sound || lost > 0).then_some(lost))
        })?;
        assert_eq!(lost, 0, "blocks that two copies have are reported as lost");
        anyhow::Ok(())
    };
    await_three_sound_drives()?;
    let blocks = Vec::from_iter((0..6).map(|drive| (drive, spared_on(drive))));
    assert!(scene.corrupt_if_held(&blocks)?.iter().sum::<usize>() >= 3 * SIZE / MIB);
    scene.cluster.run("scrub")?;
    await_three_sound_drives()?;
    // A loss would be in the report that ends a drive's scrub.
    eventually("the drives to report on their scrubs", || {
        let status = json(&scene.cluster, "status")?;
        let drives = status["drives"].as_array().into_iter().flatten();
        let mut running = drives.filter(|it| it["condition"] == "up");
        Ok(running.all(|it| it["scrubbed_round"] == status["scrub_round"]).then_some(()))
    })?;
    await_three_sound_drives()?;
    scene.cluster.finish()
}

#[test]
fn backups_go_on_once_a_lost_block_is_rewritten() -> Result<()> {
    let (scene, lost) = (Scene::new()?, 6 * MIB);
    scene.corrupt(0..3, &[lost])?;
    let Scene { cluster, mut disk, data } = scene;
    let place = format!("--to {}/backups", cluster.dir().display());
    let create = format!("backup create precious {place}");
    for _ in 0..3 {
        refused(&mut cluster.command(&create), "EIO")?;
        assert!(json(&cluster, "snapshot list")?[1].is_null());
    }
    save(&mut disk, &data[..lost + BLOCK])?;
    cluster.run(&create)?;
    cluster.run(&format!("backup restore precious back {place}"))?;
    expect_at(&mut open(&cluster, "back")?, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_tiny_scrub_period_is_served() -> Result<()> {
    let cluster = Cluster::up(crate::support::spec_with("--set server.scrub-period=1ns"))?;
    cluster.wait_healthy()?;
    cluster.finish()
}

#[test]
fn a_flattening_waits_for_an_absent_copy_that_has_no_witness() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.cluster.run("snapshot create precious@gold")?;
    scene.cluster.run("volume clone precious@gold vm")?;
    let mut clone = open(&scene.cluster, "vm")?;
    scene.cluster.stop(&["server3"])?;
    let _flatten = Running::start(&mut scene.cluster.command("volume flatten vm"))?;
    let is_flat = |it: &Cluster| anyhow::Ok(json(it, "volume show vm")?["parents"][0].is_null());
    eventually("the flattening to pause or to end", || {
        let problems = scene.cluster.status()?.problems;
        let has_paused = problems.iter().any(|it| it.what.contains("is out"));
        Ok((has_paused || is_flat(&scene.cluster)?).then_some(()))
    })?;
    // Time for a flattening that has not really paused to copy something.
    std::thread::sleep(std::time::Duration::from_secs(2));
    scene.corrupt(0..2, &spared_on(2))?;
    scene.cluster.start(&["server3"])?;
    eventually("the flattening to end", || Ok(is_flat(&scene.cluster)?.then_some(())))?;
    scene.cluster.wait_healthy()?;
    expect_at(&mut clone, 0, &scene.data)?;
    scene.cluster.finish()
}

#[test]
fn a_lost_block_beneath_a_deleted_snapshot_is_forgotten_once_it_is_rewritten() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.cluster.run("snapshot create precious@once")?;
    scene.cluster.run("snapshot delete precious@once")?;
    scene.corrupt(0..3, &[0])?;
    refused(&mut scene.cluster.command("scrub --wait"), "cannot be read")?;
    save(&mut scene.disk, &scene.data[..BLOCK])?;
    eventually("the alarm to end", || {
        Ok(scene.cluster.status()?.lost_blocks.is_empty().then_some(()))
    })?;
    scene.cluster.run("scrub --wait")?;
    expect_at(&mut scene.disk, 0, &scene.data)?;
    scene.cluster.finish()
}
