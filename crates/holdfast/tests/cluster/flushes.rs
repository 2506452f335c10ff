//! When a flush may succeed, and what it may cost.

use std::collections::{HashMap, HashSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_campaign::{Cluster, Drives, PATIENCE, Spec, eventually};
use holdfast_drive::sim;
use holdfast_verify::Activity;

use crate::support::{BLOCK, MIB, connect, loaded, noise, save, spec};

/// Well beyond the second for which a flush with nothing to save may go on succeeding.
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

#[test]
fn clean_flushes_cause_no_drive_io() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let mut disk = connect(&cluster.volume("disk", "--size 64M")?)?;
    let drives = cluster.drive_paths()?;
    let requests = || -> Result<u64> {
        let each = drives.iter().map(|path| sim::counters(path));
        Ok(each.map(|it| it.map(|it| it.reads + it.writes + it.barriers)).sum::<Result<_, _>>()?)
    };
    let at_first = requests()?;
    save(&mut disk, &noise(1, 16 * MIB))?;
    assert!(requests()? > at_first, "the counters must be seen to move");

    // Checkpoints and scrubs come and go by themselves. But if flushes cost anything, even in
    // batches, there is never a long spell of flushing with no I/O at all.
    eventually("two seconds of flushes without drive I/O", || {
        let (before, start, mut flushes) = (requests()?, Instant::now(), 0);
        while flushes < 2000 || start.elapsed() < Duration::from_secs(2) {
            disk.flush()?;
            flushes += 1;
        }
        Ok((requests()? == before).then_some(()))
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
