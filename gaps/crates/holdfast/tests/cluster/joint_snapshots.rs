//! One snapshot across all of a guest's disks.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use holdfast_campaign::Cluster;

use crate::support::{BLOCK, connect, json, one_drive_each, open, refused};

const DISKS: u64 = 16;

fn of_all(name: &str) -> String {
    (0..DISKS).fold("snapshot create".to_owned(), |line, disk| format!("{line} d{disk}@{name}"))
}

/// Write number n goes to disk n % 16, so at any instant the disks hold 16 numbers in a row.
#[test]
fn it_holds_a_prefix_of_writes_that_go_to_the_disks_in_turn() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let make = |disk| connect(&cluster.volume(&format!("d{disk}"), "--size 1M")?);
    let (mut disks, is_over) =
        ((0..DISKS).map(make).collect::<Result<Vec<_>>>()?, AtomicBool::new(false));
    let mut write =
        |n: u64| disks[(n % DISKS) as usize].write(0, n.to_be_bytes().repeat(BLOCK / 8));
    (0..DISKS).try_for_each(&mut write)?;
    std::thread::scope(|scope| {
        let guest =
            scope.spawn(|| (DISKS..).take_while(|_| !is_over.load(Relaxed)).try_for_each(write));
        let taken = (0..3).try_for_each(|round| {
            cluster.run(&of_all(&format!("s{round}")))?;
            cluster.cut_servers(round)?;
            cluster.start(&cluster.out_of_action())
        });
        is_over.store(true, Relaxed);
        guest.join().unwrap()?;
        taken
    })?;
    for round in 0..3 {
        let read = |disk| {
            Ok(bytes::Buf::get_u64(
                &mut open(&cluster, &format!("d{disk}@s{round}"))?.read(0, 512)?,
            ))
        };
        let mut numbers = (0..DISKS).map(read).collect::<Result<Vec<_>>>()?;
        numbers.sort_unstable();
        assert!(numbers[0] > 0 && numbers.is_sorted_by(|a, b| a + 1 == *b), "{numbers:?}");
    }
    cluster.finish()
}

#[test]
fn it_is_taken_of_all_or_of_none() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    cluster.run("project create other --max-snapshots 1")?;
    for volume in ["a", "b", "x --project other", "y --project other"] {
        cluster.run(&format!("volume create {volume} --size 1M"))?;
    }
    let detached = json(&cluster, "snapshot create a@cold b@cold")?;
    assert!(detached[0]["instant"].is_u64() && detached[0]["instant"] == detached[1]["instant"]);
    cluster.run("snapshot delete a@cold")?;
    refused(&mut cluster.command("snapshot create a@cold b@cold"), "b@cold already exists")?;
    cluster.run("volume attach a")?;
    for (names, why) in [
        ("a@s b@s", "one gateway"),
        ("a@s a@s", "named twice"),
        ("a@s b@t", "the same name"),
        ("a@s x@s", "project default has no volume"),
        ("x@s y@s", "its quota is 1"),
    ] {
        refused(&mut cluster.command(&format!("snapshot create {names}")), why)?;
    }
    refused(&mut cluster.command(&(of_all("s") + " a@s")), "at most 16")?;

    // A gateway that starts after the order cannot say when its predecessor left the old layers.
    cluster.run("volume attach b")?;
    cluster.kill(&["gateway1"])?;
    refused(&mut cluster.command("snapshot create a@s b@s --timeout 1s"), "still waiting")?;
    cluster.start(&["gateway1"])?;
    let state = holdfast_campaign::eventually("its outcome", || {
        Ok(Some(json(&cluster, "snapshot list a")?[0]["state"].take()).filter(|it| it != "pending"))
    })?;
    assert_eq!(state, "failed");
    refused(&mut cluster.command("volume clone a@s c"), "missed the instant")?;
    cluster.run("snapshot delete a@s")?;
    cluster.run("snapshot delete b@s")?;
    cluster.run("snapshot create a@s b@s")?;
    cluster.finish()
}
