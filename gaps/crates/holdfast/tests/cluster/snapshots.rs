//! A snapshot is its volume at one instant, for ever, and its space comes back when it is deleted.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, Role, Spec, eventually, shell};
use holdfast_nbd::client::{Answer, Client, Options};
use holdfast_nbd::{Command, DIRTY_BITMAP, Extent};
use serde_json::Value;

use crate::support::*;

const SIZE: usize = 16 * MIB;

/// A volume `db`, full of noise.
fn filled() -> Result<(Cluster, Client, Vec<u8>)> {
    filled_on(spec())
}

fn filled_on(spec: Spec) -> Result<(Cluster, Client, Vec<u8>)> {
    let cluster = Cluster::up(spec)?;
    let mut disk = connect(&cluster.volume("db", "--size 16M")?)?;
    let data = noise(0, SIZE);
    save(&mut disk, &data)?;
    Ok((cluster, disk, data))
}

fn expect(cluster: &Cluster, name: &str, data: &[u8]) -> Result<()> {
    expect_at(&mut open(cluster, name)?, 0, data).map_err(|error| error.context(name.to_owned()))
}

fn await_space_below(cluster: &Cluster, bytes: usize) -> Result<()> {
    eventually("space to come back", || {
        let used = used_bytes(cluster)?;
        ensure!(used < bytes, "{used} bytes are in use, not under {bytes}");
        Ok(Some(()))
    })
}

#[test]
fn snapshots_keep_their_data_through_writes_deletes_and_power_cuts() -> Result<()> {
    let (mut cluster, mut disk, mut data) = filled()?;
    let mut kept = Vec::new();
    for n in 0..6 {
        // Nothing is flushed: a snapshot holds every write that was acknowledged before it.
        change(&mut disk, &mut data, n * MIB + BLOCK, 2 * MIB, Some(n as u64 + 1))?;
        change(&mut disk, &mut data, 9 * MIB + n * 512, 1024, Some(n as u64 + 11))?;
        change(&mut disk, &mut data, (10 + n) * MIB - 512, MIB, None)?;
        cluster.run(&format!("snapshot create db@s{n}"))?;
        kept.push((format!("db@s{n}"), data.clone()));
    }
    change(&mut disk, &mut data, 0, MIB, Some(99))?;
    assert_eq!(json(&cluster, "snapshot list db")?.as_array().unwrap().len(), 6);
    assert!(cluster.run("snapshot list")?.contains("db@s5"));

    for (round, doomed) in [2, 0, 3, 1, 0, 0].into_iter().enumerate() {
        kept.iter().try_for_each(|(name, data)| expect(&cluster, name, data))?;
        let (name, _) = kept.remove(doomed);
        let mut reader = open(&cluster, &name)?;
        cluster.run(&format!("snapshot delete {name}"))?;
        if round % 3 == 1 {
            cluster.cut_servers(round as u64)?;
            cluster.start(&cluster.out_of_action())?;
        }
        expect_at(&mut disk, 0, &data)?;
        await_merge(&cluster, "db")?;
        eventually("its export to end", || Ok(reader.read(0, 512).err()))?;
    }
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_copy_that_missed_a_merge_does_not_bring_old_layers_back() -> Result<()> {
    let (mut cluster, mut disk, _) = filled_on(one_drive_each())?;
    for n in 1..3 {
        cluster.run(&format!("snapshot create db@s{n}"))?;
        save(&mut disk, &noise(n, SIZE))?;
    }
    // Later work in every group, and a stop instead of a kill, leave the copy sure that it has
    // all of this. Otherwise it would compare those objects anyway.
    cluster.run("snapshot create db@s3")?;
    cluster.wait_healthy()?;
    // Merges wait for a copy unless its drive seems to be destroyed.
    let (drive, aside) = (cluster.drive_paths()?.remove(0), cluster.dir().join("aside"));
    cluster.stop(&["server1"])?;
    std::fs::rename(&drive, &aside)?;
    std::fs::write(&drive, "destroyed")?;
    cluster.start(&["server1"])?;
    save(&mut disk, &noise(3, SIZE))?;
    (1..4).try_for_each(|n| cluster.run(&format!("snapshot delete db@s{n}")).map(drop))?;
    await_merge(&cluster, "db")?;
    cluster.stop(&["server1"])?;
    std::fs::rename(&aside, &drive)?;
    for other in ["server2", "server3"] {
        cluster.start(&cluster.out_of_action())?;
        cluster.wait_healthy()?;
        cluster.kill(&[other])?;
        expect_at(&mut disk, 0, &noise(3, SIZE))?;
    }
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;
    await_space_below(&cluster, SIZE + 4 * MIB)?;
    cluster.finish()
}

/// The witnesses wait for the rebuild, and the rebuild for room, so merges must not wait for the witnesses.
#[test]
fn deleting_snapshots_makes_room_for_a_rebuild() {
    let is_rebuilt = || {
        let mut cluster = Cluster::up(Spec { drive_bytes: 128 << 20, ..spec() })?;
        let mut disk = connect(&cluster.volume("db", "--size 32M")?)?;
        // Merging the first two frees next to nothing. All five are too much for one drive.
        for (n, mib) in [1, 32, 32, 32, 32].into_iter().enumerate() {
            save(&mut disk, &noise(n as u64, mib * MIB))?;
            cluster.run(&format!("snapshot create db@s{n}"))?;
        }
        let drive = cluster.process("server3")?.drives.remove(0);
        cluster.kill(&["server3"])?;
        std::fs::write(drive, "destroyed")?;
        cluster.start(&["server3"])?;
        save(&mut disk, &noise(5, MIB))?;
        eventually("the rebuild to run out of room", || {
            let said = shell::attempt(&mut cluster.command("status"))?.stdout;
            Ok((said.contains("cannot be rebuilt") && !said.contains("no witness")).then_some(()))
        })?;
        (0..4).try_for_each(|n| cluster.run(&format!("snapshot delete db@s{n}")).map(drop))?;
        let is_rebuilt = cluster.run("wait healthy --timeout 20s").is_ok();
        cluster.finish().map(|()| is_rebuilt)
    };
    assert!(is_rebuilt().unwrap(), "the rebuild waits for merges that wait for it");
}

/// Writes 1, 2, 3... each to the next of many objects, and each only after the last was answered.
fn count(disk: &mut Client, stop: &AtomicBool) -> Result<()> {
    for number in (1u64..).take_while(|_| !stop.load(Ordering::Relaxed)) {
        // Across two objects, and partial at both ends.
        let at = (number % 15 + 1) * MIB as u64 - 512;
        disk.write(at, number.to_le_bytes().repeat(128))?;
    }
    Ok(())
}

#[test]
fn a_snapshot_of_a_busy_volume_is_one_instant() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let mut disk = connect(&cluster.volume("db", "--size 16M")?)?;
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let guest = scope.spawn(|| count(&mut disk, &stop));
        let taken =
            (0..20).try_for_each(|n| cluster.run(&format!("snapshot create db@s{n}")).map(drop));
        stop.store(true, Ordering::Relaxed);
        guest.join().unwrap().and(taken)
    })?;
    let mut newest = Vec::new();
    for n in 0..20 {
        let mut snapshot = open(&cluster, &format!("db@s{n}"))?;
        let mut numbers = Vec::new();
        for object in 1..16 {
            let data = snapshot.read(object * MIB as u64 - 512, 1024)?;
            assert_eq!(data[..512], data[512..], "s{n} holds half a write");
            numbers.push(u64::from_le_bytes(data[..8].try_into()?));
        }
        numbers.sort_unstable();
        assert!(
            numbers.windows(2).all(|pair| pair[1] <= pair[0] + 1),
            "s{n} has gaps: {numbers:?}"
        );
        newest.push(numbers[14]);
    }
    assert!(newest.is_sorted() && newest[0] < newest[19], "{newest:?}");
    cluster.finish()
}

#[test]
fn rollback_keeps_later_snapshots_and_spares_a_guest() -> Result<()> {
    let (cluster, mut disk, first) = filled()?;
    cluster.run("snapshot create db@first")?;
    let mut second = first.clone();
    change(&mut disk, &mut second, MIB, 3 * MIB, Some(1))?;
    cluster.run("snapshot create db@second")?;
    disk.write(0, noise(2, 8 * MIB))?;
    refused(&mut cluster.command("snapshot rollback db@first"), "in use")?;
    disk.disconnect();

    cluster.run("snapshot rollback db@first")?;
    assert!(json(&cluster, "volume show db")?["gateway"].is_string());
    let (mut disk, mut third) = (open(&cluster, "db")?, first.clone());
    change(&mut disk, &mut third, 2 * MIB + 512, 4 * MIB, Some(3))?;
    expect_at(&mut disk, 0, &third)?;
    refused(&mut cluster.command("volume detach db"), "in use")?;
    disk.disconnect();
    cluster.run("volume detach db")?;
    cluster.run("snapshot create db@third")?;

    cluster.run("snapshot rollback db@second")?;
    cluster.run("snapshot delete db@first")?;
    await_merge(&cluster, "db")?;
    expect(&cluster, "db", &second)?;
    expect(&cluster, "db@second", &second)?;
    expect(&cluster, "db@third", &third)?;
    cluster.finish()
}

#[test]
fn a_snapshot_waits_for_a_dead_gateway_or_its_forced_detach() -> Result<()> {
    let (mut cluster, mut disk, mut data) = filled()?;
    let gateways = cluster.having(Role::Gateway)?;
    let is_ready = |cluster: &Cluster, n: usize| {
        Ok((json(cluster, "snapshot list")?[n]["state"] == "ready").then_some(()))
    };
    change(&mut disk, &mut data, 0, MIB, Some(1))?;
    cluster.kill(&gateways)?;
    refused(&mut cluster.command("snapshot create db@a --timeout 1s"), "still waiting")?;
    refused(&mut cluster.command("volume clone db@a copy"), "still waiting")?;
    cluster.start(&gateways)?;
    eventually("the snapshot", || is_ready(&cluster, 0))?;
    expect(&cluster, "db@a", &data)?;

    open(&cluster, "db")?.flush()?;
    cluster.kill(&gateways)?;
    refused(&mut cluster.command("snapshot create db@b --timeout 1s"), "still waiting")?;
    cluster.run("volume detach db --force")?;
    eventually("the snapshot", || is_ready(&cluster, 1))?;
    cluster.start(&gateways)?;
    expect(&cluster, "db@b", &data)?;
    cluster.finish()
}

/// Does `change` while the gateway is frozen, and wakes it to servers but no managers. Returns what
/// it then answers to `command`, if anything.
fn behind_its_back(
    cluster: &mut Cluster,
    change: impl FnOnce(&Cluster) -> Result<()>,
    (client, command): (&mut Client, Command),
) -> Result<Option<Answer>> {
    let managers = cluster.having(Role::Manager)?;
    cluster.freeze(&["gateway1"])?;
    // Or the news would be waiting in its sockets.
    cluster.kill(&managers)?;
    cluster.start(&managers)?;
    change(cluster)?;
    cluster.freeze(&managers)?;
    cluster.start(&["gateway1"])?;
    client.submit(0, command);
    let answer = client.wait(Duration::from_secs(5))?;
    cluster.start(&managers)?;
    Ok(answer.and_then(|completion| completion.result.ok()))
}

#[test]
fn a_gateway_that_was_given_up_on_cannot_write_into_a_snapshot() -> Result<()> {
    let (mut cluster, mut disk, data) = filled()?;
    let take = |cluster: &Cluster| {
        cluster.run("volume detach db --force")?;
        cluster.run("snapshot create db@a").map(drop)
    };
    let write = Command::Write { offset: 0, data: noise(1, BLOCK).into(), fua: true };
    assert_eq!(behind_its_back(&mut cluster, take, (&mut disk, write))?, None);
    expect(&cluster, "db@a", &data)?;
    cluster.finish()
}

#[test]
fn a_gateway_that_has_not_heard_of_a_delete_shows_no_other_data() -> Result<()> {
    let (mut cluster, mut disk, _) = filled()?;
    cluster.run("snapshot create db@a")?;
    disk.write(0, noise(1, BLOCK))?;
    cluster.run("snapshot create db@b")?;
    let mut export = open(&cluster, "db@a")?;
    let delete = |cluster: &Cluster| {
        cluster.run("snapshot delete db@a")?;
        await_merge(cluster, "db")
    };
    let read = Command::Read { offset: 0, length: BLOCK as u32 };
    assert!(behind_its_back(&mut cluster, delete, (&mut export, read))?.is_none());
    cluster.finish()
}

#[test]
fn backup_tools_read_the_changes_between_two_snapshots() -> Result<()> {
    let (cluster, mut disk, mut data) = filled()?;
    cluster.run("snapshot create db@monday")?;
    change(&mut disk, &mut data, MIB - BLOCK, 3 * BLOCK, Some(1))?;
    cluster.run("snapshot create db@passing")?;
    change(&mut disk, &mut data, 5 * MIB + 512, 512, Some(2))?;
    change(&mut disk, &mut data, 8 * MIB, 2 * MIB, None)?;
    cluster.run("snapshot create db@tuesday")?;
    disk.write(12 * MIB as u64, noise(3, MIB))?;
    cluster.run("snapshot delete db@passing")?;
    await_merge(&cluster, "db")?;

    let uri = |name| {
        Ok::<_, anyhow::Error>(cluster.run(&format!("volume uri db@{name}"))?.trim().to_owned())
    };
    let (monday, tuesday) = (uri("monday")?, uri("tuesday")?);
    let runs = |script: &str, start: &str, is_dirty: &dyn Fn(&Value) -> bool| -> Result<Vec<_>> {
        let socket = tuesday.split_once("socket=").unwrap().1;
        let map: Vec<Value> =
            serde_json::from_str(&shell::script(script, [&tuesday, socket, &monday])?)?;
        let number = |value: &Value| value.as_u64().unwrap() as usize;
        Ok(map
            .iter()
            .filter(|run| is_dirty(run))
            .map(|run| (number(&run[start]), number(&run["length"])))
            .collect())
    };
    let changed = [(MIB - BLOCK, 3 * BLOCK), (5 * MIB, BLOCK), (8 * MIB, 2 * MIB)];
    let is_dirty = |run: &Value| run["description"] == "dirty";
    assert_eq!(
        runs(r#"nbdinfo --json --map=qemu:dirty-bitmap:monday "$1""#, "offset", &is_dirty)?,
        changed
    );
    assert_eq!(
        runs(r#"nbdinfo --json --map=qemu:dirty-bitmap:tuesday "$3""#, "offset", &is_dirty)?,
        changed
    );
    let qemu = r#"qemu-img map --output json --image-opts \
        "driver=nbd,server.type=unix,server.path=$2,x-dirty-bitmap=qemu:dirty-bitmap:monday""#;
    assert_eq!(runs(qemu, "start", &|run| run["data"] == false)?, changed);
    assert_eq!(
        runs(r#"nbdinfo --json --map "$1""#, "offset", &|run| run["type"] == 3)?,
        [changed[2]]
    );

    // Backup programs ask for both contexts at once.
    let both = r#"nbdsh --opt-mode -u "$1" -c 'h.add_meta_context("base:allocation")' \
        -c 'h.add_meta_context("qemu:dirty-bitmap:monday")' -c 'h.opt_go()' \
        -c 'h.block_status(1 << 20, 8 << 20, lambda name, at, runs, error: print(name, runs))'"#;
    assert_eq!(
        shell::script(&format!("PATH=/usr/bin:$PATH; {both}"), [&tuesday])?,
        "base:allocation [1048576, 3]\nqemu:dirty-bitmap:monday [1048576, 1]\n"
    );

    shell::script(r#"nbdinfo --is read-only "$1""#, [&tuesday])?;
    assert!(open(&cluster, "db@tuesday")?.write(0, vec![1; BLOCK]).is_err());
    cluster.run("volume detach db@tuesday")?;
    eventually("the export to end", || Ok(connect(&tuesday.parse()?).err()))?;
    cluster.finish()
}

#[test]
fn a_backup_that_outlasts_its_baseline_fails_though_the_name_is_used_again() -> Result<()> {
    let (cluster, mut disk, _) = filled()?;
    cluster.run("snapshot create db@last")?;
    save(&mut disk, &noise(1, SIZE))?;
    cluster.run("snapshot create db@nightly")?;
    let uri = cluster.run("volume uri db@nightly")?.trim().parse()?;
    let options = Options { context: format!("{DIRTY_BITMAP}last"), ..Options::default() };
    let all = |flags| vec![Extent { length: SIZE as u32, flags }];
    let mut backup = Client::connect_with(&uri, &options)?;
    assert_eq!(backup.block_status(0, SIZE as u32)?, all(Extent::DIRTY));

    cluster.run("snapshot delete db@last")?;
    cluster.run("snapshot create db@last")?;
    eventually("a new backup to be given the new baseline", || {
        let changes = Client::connect_with(&uri, &options)?.block_status(0, SIZE as u32)?;
        Ok((changes == all(0)).then_some(()))
    })?;
    assert!(backup.block_status(0, SIZE as u32).is_err());
    cluster.finish()
}

#[test]
fn an_old_uri_reads_its_own_snapshot_or_nothing() -> Result<()> {
    let (cluster, mut disk, data) = filled()?;
    cluster.run("snapshot create db@nightly")?;
    let old = cluster.run("volume uri db@nightly")?.trim().parse()?;
    cluster.run("volume detach db@nightly")?;
    eventually("the export to end", || Ok(connect(&old).err()))?;
    let uri = cluster.run("volume uri db@nightly")?;
    let read = |uri: &str| shell::script(r#"qemu-io -r -f raw -c 'read 0 4k' "$1""#, [uri]);
    expect_at(&mut connect(&old)?, 0, &data)?;
    read(uri.trim())?;

    save(&mut disk, &noise(1, SIZE))?;
    cluster.run("snapshot delete db@nightly")?;
    cluster.run("snapshot create db@nightly")?;
    read(cluster.run("volume uri db@nightly")?.trim())?;
    assert!(read(uri.trim()).is_err());
    cluster.finish()
}

/// A new cluster has written its catalogs several times. The overwritten blocks count until a drive's next checkpoint.
fn settled_bytes(cluster: &Cluster) -> Result<usize> {
    let mut last_change = (used_bytes(cluster)?, Instant::now());
    eventually("the space in use to settle", || {
        let used = used_bytes(cluster)?;
        if used != last_change.0 {
            last_change = (used, Instant::now());
        }
        Ok((last_change.1.elapsed() > Duration::from_secs(5)).then_some(used))
    })
}

#[test]
fn space_comes_back() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (empty, slack) = (settled_bytes(&cluster)?, 4 * MIB);
    let mut disk = connect(&cluster.volume("db", "--size 16M")?)?;
    for n in 0..4 {
        save(&mut disk, &noise(n, SIZE))?;
        cluster.run(&format!("snapshot create db@s{n}"))?;
    }
    eventually("four copies", || Ok((used_bytes(&cluster)? >= empty + 4 * SIZE).then_some(())))?;
    save(&mut disk, &noise(4, SIZE))?;
    (0..4).try_for_each(|n| cluster.run(&format!("snapshot delete db@s{n}")).map(drop))?;
    await_space_below(&cluster, empty + SIZE + slack)?;
    expect_at(&mut disk, 0, &noise(4, SIZE))?;

    // What the deleted snapshots left is now hidden by a trim, and goes when asked.
    change(&mut disk, &mut vec![0; SIZE], 0, SIZE, None)?;
    cluster.run("volume flatten db")?;
    await_space_below(&cluster, empty + slack)?;

    cluster.run("snapshot create db@blank")?;
    save(&mut disk, &noise(5, SIZE))?;
    disk.disconnect();
    cluster.run("snapshot rollback db@blank --purge")?;
    await_merge(&cluster, "db")?;
    await_space_below(&cluster, empty + slack)?;
    cluster.run("volume delete db --with-snapshots --force --purge")?;
    await_space_below(&cluster, empty + MIB / 4)?;
    cluster.finish()
}

#[test]
fn mistakes_are_refused_with_reasons() -> Result<()> {
    let (cluster, _disk, data) = filled()?;
    let long = "n".repeat(48);
    cluster.run(&format!("snapshot create db@{long}"))?;
    cluster.run("snapshot create db@a")?;
    for (command, reason) in [
        ("snapshot create db", "VOLUME@NAME"),
        ("snapshot create db@a", "already exists"),
        ("snapshot create db@a/b", "cannot name a snapshot"),
        ("snapshot create other@a", "no volume named"),
        ("snapshot list other", "no volume named"),
        ("snapshot delete db@b", "no snapshot db@b"),
        ("snapshot rollback db@b --force", "no snapshot db@b"),
        ("volume uri db@b", "no snapshot db@b"),
        ("volume clone db@a db", "already exists"),
        ("volume clone db@a x@y", "cannot name a volume"),
        ("volume delete db --purge", "has snapshots"),
    ] {
        refused(&mut cluster.command(command), reason)?;
    }
    expect(&cluster, &format!("db@{long}"), &data)?;
    cluster.finish()
}
