//! vhost-user-blk on a running cluster, with a real guest and with our own client.

use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_campaign::guests::{Frontend, Image, Machine};
use holdfast_campaign::{Cluster, PATIENCE, Role, Spec, eventually, shell};
use holdfast_drive::sim::{Faults, set_faults};
use holdfast_nbd::client::{Address, Uri};
use holdfast_vhost::{Client, Command, Outcome, SOCKET_EXTENSION};

use crate::space::{DRIVE, fill};
use crate::support::{BLOCK, MIB, connect, expect_at, json, noise, open, save, spec, used_bytes};

const GATEWAY: [&str; 1] = ["gateway1"];

fn socket(uri: &Uri) -> PathBuf {
    let Address::Unix(path) = &uri.address else { unreachable!("the gateway is local") };
    path.with_extension(SOCKET_EXTENSION)
}

/// Offers a write for each block, and gives their number.
fn offer(disk: &mut Client, data: &[u8]) -> Result<usize> {
    for (offset, block) in (0..).step_by(BLOCK).zip(data.chunks(BLOCK)) {
        disk.submit(offset, Command::Write { offset, data: block.to_vec().into(), fua: false });
    }
    disk.send()?;
    Ok(data.len() / BLOCK)
}

fn await_answers(disk: &mut Client, count: usize) -> Result<()> {
    for _ in 0..count {
        let (_, outcome) = disk.wait(PATIENCE)?.context("a request went unanswered")?;
        ensure!(outcome == Outcome::Done, "a request ended in {outcome:?}");
    }
    Ok(())
}

fn write(disk: &mut Client, data: &[u8]) -> Result<()> {
    let count = offer(disk, data)?;
    await_answers(disk, count)
}

#[test]
fn status_names_a_queue_that_its_guest_has_broken() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let volume = cluster.volume("disk", "--size 1M")?;
    cluster.run("snapshot create disk@monday")?;
    let snapshot = cluster.run("volume uri disk@monday")?.trim().parse()?;
    let await_status = |words: &str, is_said: bool| {
        eventually(words, || {
            let text = cluster.run("status")?;
            Ok((text.contains(words) == is_said).then_some(()))
        })
    };
    for (uri, words) in [(volume, "queue 0 of disk,"), (snapshot, "queue 0 of disk@monday,")] {
        let mut disk = Client::connect(&socket(&uri))?;
        // Its ring has 256 entries, and this is the count of those that are offered.
        disk.memory().write_all_at(&1000_u16.to_le_bytes(), 4096 + 2)?;
        // A request would mend that count, so it is the ring's start that has the gateway look.
        disk.reconnect(UnixStream::connect(socket(&uri))?)?;
        await_status(words, true)?;
        disk.stop()?;
        await_status(words, false)?;
    }
    cluster.finish()
}

#[test]
fn linux_gets_queues_trims_growth_and_a_read_only_snapshot() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    connect(&cluster.volume("old", "--size 1M")?)?.write(0, vec![b'x'; BLOCK])?;
    cluster.run("snapshot create old@monday")?;
    cluster.volume("disk", "--size 64M")?;
    let mut disks = Frontend::VhostUser.disk(&cluster, "disk")?;
    let snapshot = json(&cluster, "volume qemu-args old@monday --vhost-user --target vdb")?;
    disks.extend(serde_json::from_value::<Vec<String>>(snapshot)?);
    let mut guest = Machine::boot(&Image::beside(&spec().program)?, &cluster, &disks)?;

    let facts = "cd /sys/block; echo $(ls vda/mq) $(cat vda/serial) $(cat vda/cache_type vd?/ro)";
    assert_eq!(guest.run(facts)?, "0 1 disk write back 0 1");
    guest.run("if echo write through >/sys/block/vda/cache_type; then false; fi")?;
    assert_eq!(guest.run("head -c 3 /dev/vdb")?, "xxx");

    // One writer on each processor, and so on each queue.
    guest.run("head -c 16777216 /dev/urandom >/tmp/data")?;
    let half = |n: u8| {
        format!(
            "taskset {} dd if=/tmp/data of=/dev/vda bs=8M count=1 skip={n} seek={n} oflag=direct",
            n + 1
        )
    };
    guest.run(&format!(
        "{} & {}; wait $!; cmp -n 16777216 /tmp/data /dev/vda",
        half(0),
        half(1)
    ))?;
    let await_use = |is_right: fn(usize) -> bool| {
        eventually("the space", || Ok(is_right(used_bytes(&cluster)?).then_some(())))
    };
    await_use(|used| used >= 16 * MIB)?;
    guest.run("blkdiscard /dev/vda; cmp -n 16777216 /dev/zero /dev/vda")?;
    await_use(|used| used < 8 * MIB)?;
    // Linux zeroes the journal and the inode tables with write-zeroes, which take no space.
    guest.run("mkfs.ext4 -q -b 4096 -J size=16 -E nodiscard,lazy_journal_init=0 /dev/vda; sync")?;
    guest
        .run("[ $(cat /sys/block/vda/queue/write_zeroes_max_bytes) -gt 0 ]; e2fsck -fn /dev/vda")?;
    await_use(|used| used < 8 * MIB)?;

    let mut await_size = |mib: usize| {
        eventually("the guest to see its disk grow", || {
            let sectors = guest.run("cat /sys/block/vda/size")?;
            Ok((sectors == (mib * MIB / 512).to_string()).then_some(()))
        })
    };
    cluster.run("volume resize disk --size 96M")?;
    await_size(96)?;
    cluster.kill(&GATEWAY)?;
    // It may give up waiting for the gateway, but the record has changed.
    shell::attempt(&mut cluster.command("volume resize disk --size 128M --timeout 1s"))?;
    cluster.start(&GATEWAY)?;
    await_size(128)?;
    guest.run("dd if=/tmp/data of=/dev/vda bs=1M seek=112 conv=fsync")?;
    cluster.finish()
}

#[test]
fn requests_in_flight_outlive_their_gateway_and_are_answered_once() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, MIB / 2));
    let (mut disk, servers) = (Client::connect(&socket(&uri))?, cluster.having(Role::Server)?);
    cluster.freeze(&servers)?;
    let count = offer(&mut disk, &data)?;
    // The gateway refuses this by itself, which leaves a gap before it in the order of answers.
    disk.submit(1, Command::Read { offset: 1 << 40, length: 512 });
    assert_eq!(disk.wait(PATIENCE)?, Some((1, Outcome::Failed)));
    cluster.kill(&GATEWAY)?;
    cluster.start(&servers)?;
    cluster.start(&GATEWAY)?;
    disk.reconnect(eventually("the socket", || Ok(UnixStream::connect(socket(&uri)).ok()))?)?;
    await_answers(&mut disk, count)?;
    assert_eq!(disk.wait(Duration::from_millis(200))?, None);
    expect_at(&mut connect(&uri)?, 0, &data)?;
    cluster.finish()
}

/// Nobody flushes, and the drives lag, so whatever is only cached is lost with the gateway's host.
fn survives_the_host(act: impl FnOnce(PathBuf, &[u8]) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, MIB / 4));
    let set_drives = |cluster: &Cluster, faults| -> Result<()> {
        Ok(cluster.drive_paths()?.iter().try_for_each(|drive| set_faults(drive, faults))?)
    };
    // This opens the streams, which takes barriers of its own.
    save(&mut connect(&uri)?, &noise(2, data.len()))?;
    set_drives(&cluster, Faults::slow(Duration::from_millis(400)))?;
    let processes = cluster.processes()?;
    act(socket(&uri), &data)?;
    // On a busy machine the command that cuts the power takes longer to start than the drives lag.
    cluster.freeze_at_once(&processes)?;
    cluster.cut_everything(1)?;
    set_drives(&cluster, Faults::default())?;
    cluster.run_local_up()?;
    expect_at(&mut eventually("the gateway", || connect(&uri).map(Some))?, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_guest_that_cannot_flush_loses_nothing() -> Result<()> {
    survives_the_host(|socket, data| write(&mut Client::connect_without_flush(&socket)?, data))
}

#[test]
fn a_guest_that_has_been_stopped_leaves_nothing_in_its_host() -> Result<()> {
    survives_the_host(|socket, data| {
        let mut disk = Client::connect(&socket)?;
        write(&mut disk, data)?;
        Ok(disk.stop()?)
    })
}

#[test]
fn writes_wait_for_space() -> Result<()> {
    let cluster = Cluster::up(Spec { drives_per_server: 1, drive_bytes: DRIVE as u64, ..spec() })?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, 32 * MIB));
    fill(&cluster, connect(&cluster.volume("hog", "--size 1G")?)?)?;
    let mut disk = Client::connect(&socket(&uri))?;
    let mut left = offer(&mut disk, &data)?;
    while let Some((_, outcome)) = disk.wait(Duration::from_secs(3))? {
        assert_eq!(outcome, Outcome::Done);
        left -= 1;
    }
    assert!(left > 0, "the drives should be full");
    cluster.run("volume delete hog --force --purge")?;
    await_answers(&mut disk, left)?;
    expect_at(&mut connect(&uri)?, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_snapshot_has_all_of_a_write_that_waits_for_space_or_none() -> Result<()> {
    snapshot_beside_half_refused_writes(false)
}

#[test]
fn a_write_that_waits_for_space_stays_whole_through_a_restart() -> Result<()> {
    snapshot_beside_half_refused_writes(true)
}

/// One group's drives are full, and each write spans two objects, so some writes are half refused.
fn snapshot_beside_half_refused_writes(restarts: bool) -> Result<()> {
    const HALF: usize = 16 * BLOCK;
    let mut cluster = Cluster::up(Spec { drives_per_server: 4, drive_bytes: 64 << 20, ..spec() })?;
    cluster.run("balancer pause")?;
    let uri = cluster.volume("disk", "--size 1G")?;
    let mut hog = connect(&cluster.volume("hog", "--size 4T")?)?;
    let groups =
        json(&cluster, "volume show hog")?["groups"].as_array().context("no groups")?.len();
    // Otherwise managers spread it over more groups within seconds, and its drives have room again.
    let all = json(&cluster, "status")?["groups"]["total"].as_u64().context("no total")?;
    ensure!(2 * groups as u64 > all, "the hog could be spread");
    let objects = (0..100).map(|row| row * groups * MIB);
    let mut places = objects.flat_map(|start| (start..start + MIB).step_by(HALF));
    // A little room comes back in the first seconds after a refusal.
    let mut is_refused = |at| {
        (0..16).all(|_| {
            let is_refused = hog.write(at as u64, vec![1; HALF]).is_err();
            std::thread::sleep(Duration::from_millis(if is_refused { 250 } else { 0 }));
            is_refused
        })
    };
    places.find(|&at| is_refused(at)).context("the drives should be full")?;
    hog.disconnect();

    let (mut disk, mut reader) = (Client::connect(&socket(&uri))?, connect(&uri)?);
    let starts: Vec<_> = (1..100).map(|object| (object * MIB - HALF) as u64).collect();
    for &offset in &starts {
        let mut data = vec![2; 2 * HALF];
        for half in [0, HALF] {
            data[half + 8..][..8].copy_from_slice(&(offset + half as u64).to_le_bytes());
        }
        disk.submit(offset, Command::Write { offset, data: data.into(), fua: false });
    }
    disk.send()?;
    let halves = |disk: &mut holdfast_nbd::client::Client| -> Result<usize> {
        let found: Result<Vec<_>, _> =
            starts.iter().map(|&at| disk.read(at, 2 * HALF as u32)).collect();
        Ok(found?.iter().filter(|data| data[0] != data[2 * HALF - 1]).count())
    };
    // A read would wait for the other half. So each half has its offset in it, and is sought on the drives.
    let drives = cluster.drive_paths()?;
    let half_done = || -> Result<BTreeSet<u64>> {
        let mut landed = BTreeSet::new();
        for drive in &drives {
            let medium = std::fs::read(drive)?;
            let ours = medium.chunks(BLOCK).filter(|block| block[..8] == [2; 8]);
            landed.extend(
                ours.filter_map(|block| Some(u64::from_le_bytes(*block[8..].first_chunk()?))),
            );
        }
        let is_half = |at: &u64| landed.contains(at) != landed.contains(&(at + HALF as u64));
        Ok(starts.iter().copied().filter(is_half).collect())
    };
    let mut before = BTreeSet::new();
    eventually("a write to stay half done", || {
        std::thread::sleep(Duration::from_secs(1));
        let earlier = std::mem::replace(&mut before, half_done()?);
        Ok((!before.is_disjoint(&earlier)).then_some(()))
    })?;

    let mut creating = cluster.command("snapshot create disk@s").spawn()?;
    eventually("the snapshot to be recorded", || {
        Ok(cluster.run("snapshot list disk")?.contains("disk@s").then_some(()))
    })?;
    if restarts {
        cluster.kill(&GATEWAY)?;
        cluster.start(&GATEWAY)?;
        reader = eventually("the gateway", || Ok(connect(&uri).ok()))?;
    }
    // Time for a gateway that would not wait for the rest to show that.
    std::thread::sleep(Duration::from_secs(2));
    if restarts {
        disk.reconnect(eventually("the socket", || Ok(UnixStream::connect(socket(&uri)).ok()))?)?;
    }
    let after = half_done()?;
    ensure!(!before.is_disjoint(&after), "no write has stayed half done beside the snapshot");
    cluster.run("volume delete hog --force --purge")?;
    await_answers(&mut disk, starts.len())?;
    ensure!(creating.wait()?.success(), "the snapshot was not taken");
    assert_eq!((halves(&mut open(&cluster, "disk@s")?)?, halves(&mut reader)?), (0, 0));
    cluster.finish()
}

/// All are on one volume, and so on one thread.
#[test]
fn clients_that_stall_shrink_or_hang_up_harm_nobody() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, 4 * MIB));
    let mut stalled = UnixStream::connect(socket(&uri))?;
    stalled.write_all(&[1, 0, 0, 0, 1])?;
    let mut honest = Client::connect(&socket(&uri))?;
    let [mut shrunk, mut gone] = [Client::connect(&socket(&uri))?, Client::connect(&socket(&uri))?];
    write(&mut honest, &data)?;

    cluster.freeze(&GATEWAY)?;
    offer(&mut gone, &noise(2, BLOCK))?;
    drop(gone);
    offer(&mut shrunk, &noise(3, BLOCK))?;
    // The ring and the request's header are left, and its data is not.
    shrunk.memory().set_len(4 * 4096)?;
    cluster.start(&GATEWAY)?;
    assert!(matches!(shrunk.wait(PATIENCE), Err(holdfast_vhost::Error::Closed)));

    honest.submit(0, Command::Read { offset: 0, length: MIB as u32 });
    assert!(honest.wait(PATIENCE)? == Some((0, Outcome::Data(data[..MIB].to_vec().into()))));
    cluster.finish()
}

#[test]
fn the_benchmark_reads_back_by_nbd_what_it_wrote_by_vhost_user() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let options = "--vhost-user --shape database --volumes 2 --span 16M --rate 300 --duration 2s";
    let report = json(&cluster, &format!("bench {options}"))?;
    assert!(report["writes_s"].as_f64() > Some(0.0) && report["read_back_bytes"] == 32 * MIB);
    cluster.finish()
}

/// It makes no request between the loss of its disk and its leaving, so only the last flush can tell.
#[test]
fn a_guest_that_has_lost_its_disk_does_not_get_it_back_by_migrating() -> Result<()> {
    let cluster = Cluster::up(crate::support::spec_with("--gateways 3"))?;
    cluster.run("volume create disk --size 8M")?;
    let uri = |gateway: usize| -> Result<Uri> {
        Ok(cluster.run(&format!("volume uri disk --gateway gateway{gateway}"))?.trim().parse()?)
    };
    let first = socket(&uri(1)?);
    let mut deposed = Client::connect(&first)?;
    write(&mut deposed, &[1; BLOCK])?;
    cluster.run("volume attach disk --force --gateway gateway2")?;
    let mut rightful = connect(&uri(2)?)?;
    rightful.write(0, vec![2; BLOCK])?;
    rightful.flush()?;
    eventually("the news to arrive", || Ok((!first.exists()).then_some(())))?;

    deposed.stop()?;
    // The operator's word is false, so only the mark in the guest's memory stands in its way.
    let from = crate::qemu::attachment_at(&cluster, 2)?;
    let third = cluster.run(&format!("volume uri disk --gateway gateway3 --from {from}"))?;
    deposed.reconnect(UnixStream::connect(socket(&third.trim().parse()?))?)?;
    offer(&mut deposed, &[3; BLOCK])?;
    let answer = deposed.wait(PATIENCE)?.context("a request went unanswered")?;
    ensure!(answer.1 == Outcome::Failed, "a deposed guest has written");
    expect_at(&mut rightful, 0, &[2; BLOCK])?;
    cluster.finish()
}
