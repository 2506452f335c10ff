//! When a flush may succeed, and what it may cost.

use std::collections::{HashMap, HashSet};
use std::sync::mpsc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use holdfast_campaign::{Cluster, Drives, PATIENCE, Spec, eventually};
use holdfast_drive::sim;
use holdfast_nbd::client::Uri;
use holdfast_verify::Activity;

use crate::support::{BLOCK, MIB, connect, loaded, noise, save, spec};

/// Well beyond the time in which servers and gateways give each other up.
const OUTAGE: Duration = Duration::from_secs(4);

/// Takes out each pair of servers in turn, so that the one left is primary of some groups and
/// follower in others. One guest only flushes, which leaves the gateway nothing but silence to go by.
fn two_of_three(strike: impl Fn(&mut Cluster, &[&str]) -> Result<()>) -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    for pair in [["server1", "server2"], ["server2", "server3"], ["server3", "server1"]] {
        load.guests[0].drain(PATIENCE)?;
        load.guests[0].set_activity(Activity::Flushes)?;
        sleep(Duration::from_millis(200));
        strike(&mut cluster, &pair)?;
        load.outage_began();
        sleep(OUTAGE);
        let status =
            eventually("bad news", || Ok(Some(cluster.status()?).filter(|it| !it.healthy)))?;
        assert!(status.problems.iter().any(|it| !it.what.is_empty() && !it.remedy.is_empty()));
        load.outage_ended();
        cluster.start(&pair)?;
        load.set_activity(Activity::Mixed)?;
        load.wait_for_service()?;
        cluster.wait_healthy()?;
    }
    assert!(load.conclude(cluster)?.counts.sent_during_outages > 30);
    Ok(())
}

#[test]
fn nothing_succeeds_with_two_of_three_copies_stopped() -> Result<()> {
    two_of_three(|cluster, pair| cluster.kill(pair))
}

#[test]
fn nothing_succeeds_with_two_of_three_copies_frozen() -> Result<()> {
    two_of_three(|cluster, pair| cluster.freeze(pair))
}

/// Commits on a new connection, strikes, and sends up to two flushes, one after the other. For each
/// that succeeds within three seconds, gives how long after the strike it was sent.
fn flushes_that_succeed(uri: &Uri, strike: impl FnOnce() -> Result<()>) -> Result<Vec<Duration>> {
    let mut disk = connect(uri)?;
    (0..100).try_for_each(|_| save(&mut disk, &noise(1, BLOCK)))?;
    strike()?;
    let (struck, (successes, seen)) = (Instant::now(), mpsc::channel());
    spawn(move || {
        (0..2).try_for_each(|_| {
            let delay = struck.elapsed();
            disk.flush().ok().and_then(|()| successes.send(delay).ok())
        })
    });
    sleep(Duration::from_secs(3));
    Ok(seen.try_iter().collect())
}

/// The copies may have been heard between the last commit's answer and their end, and that word is
/// fresh for 2 ms. But it answers only one flush, however soon the next follows.
#[test]
fn the_first_flush_after_two_copies_freeze_waits() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let uri = cluster.volume("disk", "--size 16M")?;
    for pair in [["server1", "server2"], ["server2", "server3"], ["server3", "server1"]] {
        let pair = [cluster.process(pair[0])?, cluster.process(pair[1])?];
        for lull in [Duration::ZERO, Duration::from_millis(3)] {
            let strike = || cluster.freeze_at_once(&pair).map(|()| sleep(lull));
            match flushes_that_succeed(&uri, strike)?[..] {
                [] => {}
                [delay] if lull + delay <= Duration::from_millis(2) => {}
                ref delays => bail!("{lull:?} after the freeze, flushes succeeded: {delays:?}"),
            }
            cluster.thaw_at_once(&pair)?;
            cluster.wait_healthy()?;
        }
    }
    cluster.finish()
}

#[test]
fn a_flush_waits_once_idle_drives_have_hung_for_a_second() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (uri, drives) = (cluster.volume("disk", "--size 16M")?, cluster.drive_paths()?);
    let set_all = |faults| drives.iter().try_for_each(|drive| sim::set_faults(drive, faults));
    let successes = flushes_that_succeed(&uri, || {
        // By then the last writes have settled, so nothing else asks anything of the drives.
        sleep(Duration::from_secs(2));
        set_all(sim::Faults::hung())?;
        sleep(Duration::from_secs(1));
        Ok(())
    })?;
    assert!(successes.is_empty(), "flushes succeeded after {successes:?}");
    set_all(sim::Faults::default())?;
    cluster.wait_healthy()?;
    connect(&uri)?.flush()?;
    cluster.finish()
}

#[test]
fn clean_flushes_cause_no_drive_io() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let mut disk = connect(&cluster.volume("disk", "--size 64M")?)?;
    let drives = cluster.drive_paths()?;
    let count = |which: fn(sim::Counters) -> u64| -> Result<u64> {
        Ok(drives.iter().map(|path| sim::counters(path).map(which)).sum::<Result<_, _>>()?)
    };
    let (writes, reads) = (|| count(|it| it.blocks_written), || count(|it| it.reads));
    let saves = || count(|it| it.barriers + it.fua_writes);
    let at_first = writes()?;
    save(&mut disk, &noise(1, 16 * MIB))?;
    assert!(writes()? > at_first, "the counters must be seen to move");

    // Checkpoints and scrubs come and go by themselves. But if flushes cost anything, even in
    // batches, there is never a long spell of flushing with no I/O but the probes of idle drives.
    eventually("two seconds of flushes without drive I/O", || {
        let (start, before, mut flushes) = (Instant::now(), (saves()?, writes()?, reads()?), 0);
        while flushes < 2000 || start.elapsed() < Duration::from_secs(2) {
            disk.flush()?;
            flushes += 1;
        }
        let after = (saves()?, writes()?, reads()?);
        let one_each = |ms| (start.elapsed().as_millis() as u64 / ms + 1) * drives.len() as u64;
        // Each drive's mark is also read once a second.
        let (probes, marks) = (one_each(200), one_each(1000));
        let is_idle = after.1 - before.1 <= probes && after.2 - before.2 <= probes + marks;
        Ok((after.0 == before.0 && is_idle).then_some(()))
    })?;
    cluster.finish()
}

/// Looks beneath Holdfast altogether: at what got through a cache that is not ours.
#[test]
fn a_flush_reaches_the_media() -> Result<()> {
    let mut cluster = Cluster::up(Spec { drives: Drives::Cached, drives_per_server: 1, ..spec() })?;
    let data = noise(1, 4 * MIB);
    save(&mut connect(&cluster.volume("disk", "--size 4M")?)?, &data)?;
    cluster.cut_servers(0)?;
    let mut copies: HashMap<_, _> = data.chunks(BLOCK).map(|block| (block, 0)).collect();
    for drive in cluster.drive_paths()? {
        let medium = std::fs::read(cluster.medium(&drive))?;
        let held: HashSet<_> = medium.chunks(BLOCK).collect();
        copies.iter_mut().for_each(|(block, count)| *count += usize::from(held.contains(block)));
    }
    // On a busy machine a copy may be dropped from the count, but never two.
    assert!(copies.values().all(|&count| count >= 2));
    cluster.finish()
}
