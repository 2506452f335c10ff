//! Full drives wedge nothing, lose nothing, and a delete brings service back.

use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::{Cluster, PATIENCE, Spec, eventually};
use holdfast_nbd::client::Client;
use holdfast_nbd::{Command, Errno};

use crate::support::{
    BLOCK, MIB, await_merge, connect, expect_at, noise, refused, save, spec, used_bytes,
};

pub const DRIVE: usize = 256 * MIB;

/// Writes until the drives are full, and says how many mebibytes were taken.
pub fn fill(cluster: &Cluster, mut disk: Client) -> Result<usize> {
    for index in 0..DRIVE / MIB {
        let data = noise(index as u64, MIB).into();
        disk.submit(0, Command::Write { offset: (index * MIB) as u64, data, fua: true });
        // A guest may be refused, or made to wait.
        let taken = eventually("a write to end, or the drives to be full", || {
            Ok(match disk.wait(Duration::from_secs(5))? {
                Some(completion) => Some(completion.result.map_err(|failure| failure.errno)),
                None if is_full(cluster)? => Some(Err(Errno::NoSpace)),
                None => None,
            })
        })?;
        if let Err(errno) = taken {
            assert_eq!(errno, Errno::NoSpace);
            return Ok(index);
        }
    }
    anyhow::bail!("the drives took more than they can hold")
}

fn is_full(cluster: &Cluster) -> Result<bool> {
    Ok(cluster.status()?.drives.iter().any(|drive| drive.full))
}

#[test]
fn deleting_brings_a_full_cluster_back() -> Result<()> {
    let spec = Spec { drives_per_server: 1, drive_bytes: DRIVE as u64, ..spec() };
    let mut cluster = Cluster::up(spec)?;
    let mut neighbour = connect(&cluster.volume("neighbour", "--size 1G")?)?;
    let data = noise(u64::MAX, 8 * MIB);
    save(&mut neighbour, &data)?;

    let hog = cluster.volume("hog", "--size 1G")?;
    let taken = fill(&cluster, connect(&hog)?)?;
    eprintln!("drives of {} MiB were full after {} MiB", DRIVE / MIB, taken + 8);
    assert!(taken * MIB > DRIVE / 3);
    eventually("status to say so", || Ok(is_full(&cluster)?.then_some(())))?;
    assert!(cluster.status()?.problems.iter().any(|problem| problem.what.contains("No space")));
    expect_at(&mut neighbour, 0, &data)?;

    // Full drives must still be able to recover, and to start a new epoch.
    cluster.cut_servers(1)?;
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;
    expect_at(&mut neighbour, 0, &data)?;
    let mut disk = connect(&hog)?;
    (0..taken)
        .try_for_each(|index| expect_at(&mut disk, index * MIB, &noise(index as u64, MIB)))?;
    disk.disconnect();

    cluster.run("volume detach hog")?;
    cluster.run("volume delete hog --purge")?;
    eventually("the space to return", || {
        let drives = cluster.status()?.drives;
        Ok(drives.iter().all(|it| !it.full && it.used_bytes < DRIVE as u64 / 4).then_some(()))
    })?;
    let more = noise(u64::MAX - 1, taken * MIB * 3 / 4);
    save(&mut neighbour, &more)?;
    expect_at(&mut neighbour, 0, &more)?;

    // The name is free again, and nothing of the old volume shows through.
    expect_at(&mut connect(&cluster.volume("hog", "--size 1G")?)?, 0, &vec![0; 16 * MIB])?;
    cluster.finish()
}

/// Returns the first refusal.
fn trim(disk: &mut Client, gibibytes: u64) -> Option<Errno> {
    (0..gibibytes).find_map(|at| {
        disk.submit(0, Command::trim(at << 30, 1 << 30, false));
        let answer = disk.wait(PATIENCE).expect("the gateway runs").expect("a trim is answered");
        answer.result.err().map(|failure| failure.errno)
    })
}

/// As `mkfs` does.
#[test]
fn vast_trims_over_a_snapshot_or_a_parent_leave_next_to_nothing() -> Result<()> {
    let spec = Spec { drives_per_server: 1, drive_bytes: DRIVE as u64, ..spec() };
    let cluster = Cluster::up(spec)?;
    let mut disk = connect(&cluster.volume("vast", "--size 64G")?)?;
    let data = noise(1, 8 * MIB);
    save(&mut disk, &data)?;
    cluster.run("snapshot create vast@image")?;
    cluster.run("volume clone vast@image clone")?;
    cluster.run("volume attach clone")?;
    let mut clone = connect(&cluster.run("volume uri clone")?.trim().parse()?)?;
    expect_at(&mut clone, 0, &data)?;

    for disk in [&mut disk, &mut clone] {
        let began = std::time::Instant::now();
        assert_eq!(trim(disk, 64), None);
        disk.flush()?;
        eprintln!("64 GiB were trimmed in {:.1?}", began.elapsed());
        expect_at(disk, 0, &vec![0; 16 * MIB])?;
    }
    expect_at(&mut connect(&cluster.run("volume uri vast@image")?.trim().parse()?)?, 0, &data)?;
    save(&mut clone, &data)?;
    cluster.finish()
}

/// Over each snapshot every mebibyte with data leaves a marker, which takes only a few bytes.
#[test]
fn trims_over_many_snapshots_stop_no_volume() -> Result<()> {
    let spec = Spec { drives_per_server: 1, drive_bytes: DRIVE as u64, ..spec() };
    let cluster = Cluster::up(spec)?;
    let mut neighbour = connect(&cluster.volume("neighbour", "--size 1G")?)?;
    let data = noise(1, 8 * MIB);
    save(&mut neighbour, &data)?;
    let mut disk = connect(&cluster.volume("vast", "--size 1G")?)?;
    for index in 0..512 {
        let (offset, data) = ((index * MIB) as u64, noise(2, 4096).into());
        disk.submit(0, Command::Write { offset, data, fua: false });
        assert!(disk.wait(PATIENCE)?.expect("a write is answered").result.is_ok());
    }

    for round in 0..10 {
        cluster.run(&format!("snapshot create vast@{round}"))?;
        assert_eq!(trim(&mut disk, 1), None);
    }
    disk.flush()?;
    expect_at(&mut neighbour, 0, &data)?;
    assert!(!is_full(&cluster)?);
    let more = noise(3, DRIVE / 2);
    save(&mut neighbour, &more)?;
    expect_at(&mut neighbour, 0, &more)?;
    cluster.finish()
}

#[test]
fn unaligned_trims_work_on_full_drives() -> Result<()> {
    let cluster = Cluster::up(Spec { drives_per_server: 1, drive_bytes: 64 << 20, ..spec() })?;
    let (mut disk, mut data) = (connect(&cluster.volume("db", "--size 4M")?)?, noise(1, MIB));
    save(&mut disk, &data)?;
    data.resize(2 * MIB, 0);
    let (mut hog, mut at) = (connect(&cluster.volume("hog", "--size 1G")?)?, 0);
    for bytes in [MIB, BLOCK, BLOCK] {
        while hog.write(at, noise(3, bytes)).is_ok() {
            at += bytes as u64;
        }
    }
    // None frees a block. The second half of them are where nothing was ever written.
    for start in (3584..2 * MIB).step_by(8 * BLOCK) {
        disk.call(Command::trim(start as u64, BLOCK as u32, false))?;
        data[start..start + BLOCK].fill(0);
    }
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}

/// As `fstrim` does over a snapshot. Each trim hides a block and frees nothing.
#[test]
fn small_trims_on_a_full_drive_leave_room_to_trim_and_to_delete() -> Result<()> {
    const OBJECTS: usize = 64;
    let spec = Spec { drives_per_server: 1, drive_bytes: DRIVE as u64 / 2, ..spec() };
    let cluster = Cluster::up(spec)?;
    let mut disk = connect(&cluster.volume("db", "--size 1G")?)?;
    save(&mut disk, &noise(1, OBJECTS * MIB))?;
    cluster.run("snapshot create db@nightly")?;
    (0..OBJECTS).try_for_each(|index| disk.write((index * MIB) as u64, noise(2, BLOCK)))?;
    disk.flush()?;
    let neighbour = cluster.volume("neighbour", "--size 1G")?;
    fill(&cluster, connect(&neighbour)?)?;

    let mut trim_block = |offset: usize| {
        let trim = Command::trim(offset as u64, BLOCK as u32, false);
        disk.submit(0, trim);
        let answer = disk.wait(PATIENCE)?.expect("a trim is answered");
        anyhow::Ok(answer.result.err().map(|failure| failure.errno))
    };
    let mut places = (1..256).flat_map(|at| (0..OBJECTS).map(move |it| it * MIB + at * BLOCK));
    let refusal = places.find_map(|offset| trim_block(offset).transpose());
    assert_eq!(refusal.transpose()?, Some(Errno::NoSpace));
    // The same volume may still trim what it has trimmed before, and what frees its own data.
    assert_eq!([trim_block(BLOCK)?, trim_block(0)?], [None; 2]);
    cluster.run("snapshot delete db@nightly")?;
    let mut neighbour = connect(&neighbour)?;
    assert_eq!(trim(&mut neighbour, 1), None);
    eventually("the space to return", || Ok((!is_full(&cluster)?).then_some(())))?;
    save(&mut neighbour, &noise(3, 8 * MIB))?;
    expect_at(&mut disk, 0, &vec![0; 2 * BLOCK])?;
    cluster.finish()
}

/// Its blocks lie in the layer that the snapshot left, beneath the one that the trim goes to.
#[test]
fn trimming_a_volume_that_once_had_a_snapshot_empties_a_full_drive() -> Result<()> {
    let spec = Spec { drives_per_server: 1, drive_bytes: DRIVE as u64, ..spec() };
    let cluster = Cluster::up(spec)?;
    let mut disk = connect(&cluster.volume("db", "--size 1G")?)?;
    save(&mut disk, &noise(1, 100 * MIB))?;
    cluster.run("snapshot create db@backup")?;
    cluster.run("snapshot delete db@backup")?;
    let other = cluster.volume("other", "--size 1G")?;
    fill(&cluster, connect(&other)?)?;
    eventually("status to say so", || Ok(is_full(&cluster)?.then_some(())))?;
    await_merge(&cluster, "db")?;

    assert_eq!(trim(&mut disk, 1), None);
    eventually("the space to return", || Ok((used_bytes(&cluster)? < 130 * MIB).then_some(())))?;
    expect_at(&mut disk, 0, &vec![0; 100 * MIB])?;
    save(&mut disk, &noise(2, 50 * MIB))?;
    cluster.finish()
}

/// A merge moves a whole object down before it frees any of it, and 1% of this drive is less than one.
/// All the groups begin at once.
#[test]
fn a_merge_on_a_small_full_drive_ends() -> Result<()> {
    let spec = Spec { drives_per_server: 1, drive_bytes: 64 * MIB as u64, ..spec() };
    let cluster = Cluster::up(spec)?;
    let mut disk = connect(&cluster.volume("db", "--size 16M")?)?;
    for (name, bytes) in [("a", BLOCK), ("b", 16 * MIB)] {
        save(&mut disk, &noise(1, bytes))?;
        cluster.run(&format!("snapshot create db@{name}"))?;
    }
    fill(&cluster, connect(&cluster.volume("other", "--size 1G")?)?)?;
    cluster.run("snapshot delete db@a")?;
    await_merge(&cluster, "db")?;
    expect_at(&mut disk, 0, &noise(1, 16 * MIB))?;
    cluster.finish()
}

/// Until its layers are merged, the volume takes twice its size. The managers are held up, so that the guest
/// is sure to outrun them.
#[test]
#[should_panic(expected = "an overwrite is refused")]
fn known_bug_overwrites_that_outrun_a_merge_are_refused_for_a_while() {
    let is_refused = || {
        let spec = Spec { drives_per_server: 1, drive_bytes: 64 * MIB as u64, ..spec() };
        let mut cluster = Cluster::up(spec)?;
        let (mut disk, data) = (connect(&cluster.volume("db", "--size 32M")?)?, noise(2, 32 * MIB));
        save(&mut disk, &noise(1, data.len()))?;
        cluster.run("snapshot create db@backup")?;
        cluster.run("snapshot delete db@backup")?;
        let managers = cluster.names(|it| it.name.starts_with("manager"))?;
        cluster.kill(&managers)?;
        let is_refused = save(&mut disk, &data).is_err();
        cluster.start(&managers)?;

        // Writes resume by themselves.
        for (at, piece) in (0..).step_by(MIB).zip(data.chunks(MIB)) {
            eventually("room", || Ok(disk.write(at, piece.to_vec()).ok()))?;
        }
        expect_at(&mut disk, 0, &data)?;
        cluster.finish().map(|()| is_refused)
    };
    assert!(!is_refused().unwrap(), "an overwrite is refused");
}

/// The drives have no room for a second copy of the image, so the flattening pauses.
#[test]
fn a_flattening_that_is_called_off_gives_its_room_back() -> Result<()> {
    let spec = Spec { drives_per_server: 1, drive_bytes: 64 * MIB as u64, ..spec() };
    let (cluster, data) = (Cluster::up(spec)?, noise(1, 32 * MIB));
    save(&mut connect(&cluster.volume("image", "--size 32M")?)?, &data)?;
    cluster.run("snapshot create image@gold")?;
    cluster.run("volume clone image@gold vm")?;
    cluster.run("volume attach vm")?;
    std::thread::scope(|scope| {
        let mut flatten = cluster.command("volume flatten vm");
        let waiting = scope.spawn(move || refused(&mut flatten, "called off"));
        eventually("it to take room", || Ok((used_bytes(&cluster)? > 44 * MIB).then_some(())))?;
        cluster.run("volume flatten vm --cancel")?;
        waiting.join().unwrap()
    })?;
    await_merge(&cluster, "vm")?;
    eventually("the room to return", || Ok((used_bytes(&cluster)? < 33 * MIB).then_some(())))?;
    expect_at(&mut connect(&cluster.run("volume uri vm")?.trim().parse()?)?, 0, &data)?;
    cluster.finish()
}

/// Each block is alone in its object and layer. A directory of fixed size once ran out at 6%.
#[test]
fn scattered_writes_and_snapshots_fill_most_of_a_drive() -> Result<()> {
    const ROUNDS: usize = 12;
    const WRITES: usize = DRIVE * 7 / 10 / 4096 / ROUNDS;
    let spec = Spec { drives_per_server: 1, drive_bytes: DRIVE as u64, ..spec() };
    let cluster = Cluster::up(spec)?;
    let mut neighbour = connect(&cluster.volume("neighbour", "--size 1G")?)?;
    save(&mut neighbour, &noise(1, MIB))?;
    let mut disk = connect(&cluster.volume("thin", "--size 500G")?)?;
    for round in 0..ROUNDS {
        for index in 0..WRITES {
            let offset = (index * 131 * MIB + round * 4096) as u64;
            disk.submit(
                index as u64,
                Command::Write { offset, data: noise(2, 4096).into(), fua: false },
            );
        }
        for _ in 0..WRITES {
            let answer = disk.wait(PATIENCE)?.expect("a write is answered");
            assert!(answer.result.is_ok(), "in round {round}: {:?}", answer.result);
        }
        cluster.run(&format!("snapshot create thin@{round}"))?;
    }
    save(&mut neighbour, &noise(3, MIB))?;
    expect_at(&mut neighbour, 0, &noise(3, MIB))?;
    expect_at(&mut disk, 131 * MIB, &noise(2, 4096))?;
    cluster.finish()
}

/// Managers send a replacement drive all that the old one held, so here only its server can stop.
#[test]
fn a_rebuild_stops_before_it_fills_a_drive() -> Result<()> {
    let spec = Spec { drives_per_server: 1, drive_bytes: DRIVE as u64, ..spec() };
    let mut cluster = Cluster::up(spec)?;
    let mut disk = connect(&cluster.volume("db", "--size 160M")?)?;
    let data = noise(1, 160 * MIB);
    save(&mut disk, &data)?;
    cluster.kill(&["server3"])?;
    let drive = cluster.process("server3")?.drives.remove(0);
    cluster.wipe_drive(&drive)?;
    std::fs::File::options().write(true).open(&drive)?.set_len(DRIVE as u64 / 2)?;
    cluster.start(&["server3"])?;

    let mut last_used = 0;
    eventually("the rebuild to stop", || {
        // Longer than the time between two reports.
        std::thread::sleep(Duration::from_millis(1500));
        let status = cluster.status()?;
        let used = status.drives.iter().map(|drive| drive.used_bytes).sum();
        let says_so = status.problems.iter().any(|it| it.what.contains("nearly full drive"));
        Ok((std::mem::replace(&mut last_used, used) == used && says_so).then_some(()))
    })?;
    assert!(!is_full(&cluster)?, "the rebuild took the room that guests need");
    save(&mut disk, &data[..8 * MIB])?;
    cluster.run("volume delete db --force --purge")?;
    cluster.wait_healthy()?;
    cluster.finish()
}
