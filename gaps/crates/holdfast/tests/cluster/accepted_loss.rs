//! After an accepted loss, every block gives the right data or an error, and all who lost data are named.

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, Spec, eventually, shell};
use holdfast_nbd::client::Client;
use serde_json::json;

use crate::support::*;

const SIZE: usize = 4 * MIB;

fn expect_errors(disk: &mut Client, offsets: &[usize]) -> Result<()> {
    for &offset in offsets {
        let outcome = disk.read(offset as u64, BLOCK as u32).map(drop);
        ensure!(outcome.is_err(), "the lost block at {offset} was served");
    }
    Ok(())
}

const SERVERS: [&str; 3] = ["server1", "server2", "server3"];

/// The restart afterwards is what lets the managers notice when the images are restored.
fn take_images(cluster: &mut Cluster) -> Result<()> {
    cluster.freeze(&SERVERS)?;
    cluster.drive_paths()?.iter().try_for_each(|drive| cluster.save_drive(drive))?;
    cluster.start(&SERVERS)?;
    cluster.cut_servers(1)?;
    cluster.start(&SERVERS)?;
    cluster.wait_healthy()
}

fn restore_images(cluster: &mut Cluster) -> Result<()> {
    cluster.cut_servers(2)?;
    cluster.drive_paths()?.iter().try_for_each(|drive| cluster.roll_back_drive(drive))?;
    cluster.start(&SERVERS)?;
    await_stalled_groups(cluster)
}

/// `image` is cloned as `early`, later as `vm`, and that as `nested`. Every drive then goes back to
/// when only `early` had been made, and nothing written to it. The managers notice that.
fn lose_the_newest_data(cluster: &mut Cluster) -> Result<()> {
    let mut image = connect(&cluster.volume("image", "--size 4M")?)?;
    save(&mut image, &noise(0, SIZE))?;
    cluster.run("snapshot create image@first")?;
    cluster.run("volume clone image@first early")?;
    save(&mut image, &noise(1, SIZE / 2))?;
    take_images(cluster)?;
    save(&mut image, &noise(2, SIZE))?;
    save(&mut open(cluster, "early")?, &noise(4, MIB))?;
    cluster.run("snapshot create image@gold")?;
    cluster.run("volume clone image@gold vm")?;
    cluster.run("snapshot create vm@later")?;
    cluster.run("volume clone vm@later nested")?;
    restore_images(cluster)
}

#[test]
fn lost_blocks_are_errors_until_rewritten() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    lose_the_newest_data(&mut cluster)?;
    let warning = shell::attempt(&mut cluster.command("accept-loss --all"))?.stderr;
    assert!(warning.contains("image nested vm") && warning.contains("image@gold vm@later"));
    refused(&mut cluster.command("trust-survivor g0 --yes"), "no counted copy")?;
    cluster.run("accept-loss --all --yes")?;
    cluster.wait_healthy()?;
    // This merges two layers that both hold outdated blocks.
    cluster.run("volume delete early --force --purge")?;
    cluster.run("snapshot delete image@first")?;
    await_merge(&cluster, "image")?;
    let damaged =
        json!({"volumes": ["image", "nested", "vm"], "snapshots": ["image@gold", "vm@later"]});
    assert_eq!(json(&cluster, "status")?["damaged"], damaged);
    refused(&mut cluster.command("scrub --wait"), "accepted loss")?;

    // A clone made now has lost nothing of its own, and must keep its parent's loss when flattened.
    cluster.run("volume clone image@gold fresh")?;
    for name in ["image@gold", "vm@later", "image", "vm", "nested", "fresh"] {
        expect_errors(&mut open(&cluster, name)?, &[0, MIB, 3 * MIB])?;
    }
    for name in ["image", "nested", "fresh"] {
        let (mut disk, mut data) = (open(&cluster, name)?, vec![0; SIZE]);
        change(&mut disk, &mut data, 0, 2 * BLOCK, Some(3))?;
        change(&mut disk, &mut data, 3 * MIB, BLOCK, None)?;
        cluster.run(&format!("snapshot create {name}@passing"))?;
        cluster.run(&format!("snapshot delete {name}@passing"))?;
        cluster.run(&format!("volume flatten {name}"))?;
        await_merge(&cluster, name)?;
        expect_at(&mut disk, 0, &data[..2 * BLOCK])?;
        expect_at(&mut disk, 3 * MIB, &[0; BLOCK])?;
        expect_errors(&mut disk, &[2 * BLOCK, MIB, 3 * MIB + BLOCK])?;
    }
    cluster.run("snapshot rollback image@gold --purge")?;
    expect_errors(&mut open(&cluster, "image")?, &[0, 3 * MIB])?;

    expect_at(&mut connect(&cluster.volume("new", "--size 4M")?)?, 0, &vec![0; SIZE])?;
    cluster.run("dismiss-loss image vm")?;
    assert_eq!(json(&cluster, "status")?["damaged"]["volumes"], json!(["fresh", "nested"]));
    cluster.finish()
}

#[test]
fn a_loss_that_one_flatten_copied_does_not_hold_up_the_next() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    lose_the_newest_data(&mut cluster)?;
    cluster.run("accept-loss --all --yes")?;
    cluster.wait_healthy()?;
    for (parent, clone) in [("image@gold", "child"), ("child@flat", "grandchild")] {
        cluster.run(&format!("volume clone {parent} {clone}"))?;
        let mut disk = open(&cluster, clone)?;
        cluster.run(&format!("volume flatten {clone}"))?;
        await_merge(&cluster, clone)?;
        assert_eq!(json(&cluster, &format!("volume show {clone}"))?["parents"], json!([]));
        expect_errors(&mut disk, &[0, MIB, 3 * MIB])?;
        cluster.run(&format!("snapshot create {clone}@flat"))?;
    }
    cluster.finish()
}

#[test]
fn old_data_can_be_salvaged_on_request() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    lose_the_newest_data(&mut cluster)?;
    cluster.run("accept-loss --all --keep-old-data --yes")?;
    cluster.wait_healthy()?;
    let mut disk = open(&cluster, "image")?;
    expect_at(&mut disk, 0, &noise(1, SIZE / 2))?;
    // The parent's data is there again, but must not stand in for what the clone wrote over it.
    let mut clone = open(&cluster, "early")?;
    expect_errors(&mut clone, &[0])?;
    cluster.run("volume flatten early")?;
    expect_errors(&mut clone, &[0])?;
    cluster.finish()
}

/// The old images have a layer that a rollback has dropped since. Rewritten blocks are merged to
/// beneath it, so no later rollback may make the volume read it again.
#[test]
fn a_layer_that_the_loss_brought_back_hides_no_rewritten_block() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let uri = cluster.volume("disk", "--size 4M")?;
    cluster.run("snapshot create disk@0")?;
    save(&mut connect(&uri)?, &noise(1, BLOCK))?;
    take_images(&mut cluster)?;
    cluster.run("snapshot rollback disk@0 --purge")?;
    await_merge(&cluster, "disk")?;
    restore_images(&mut cluster)?;
    cluster.run("accept-loss --all --yes")?;
    cluster.wait_healthy()?;

    save(&mut open(&cluster, "disk")?, &noise(2, BLOCK))?;
    cluster.run("snapshot create disk@1")?;
    cluster.run("snapshot delete disk@0")?;
    await_merge(&cluster, "disk")?;
    for number in 1..=17 {
        cluster.run(&format!("snapshot rollback disk@{number} --purge"))?;
        cluster.run(&format!("snapshot create disk@{}", number + 1))?;
    }
    expect_at(&mut open(&cluster, "disk")?, 0, &noise(2, BLOCK))?;
    cluster.finish()
}

/// Two drives go back to images from since their last start, which only the gateway can notice. The volume
/// has one object, so only one group loses anything.
#[test]
fn a_group_that_is_behind_waits_and_goes_on_from_the_copy_that_was_away() -> Result<()> {
    let mut cluster = Cluster::up(Spec { drives_per_server: 1, ..spec() })?;
    let mut disk = connect(&cluster.volume("db", "--size 1M")?)?;
    save(&mut disk, &noise(0, MIB))?;
    let (servers, drives) = (&SERVERS[..2], &cluster.drive_paths()?[..2]);
    cluster.freeze(&SERVERS)?;
    drives.iter().try_for_each(|drive| cluster.save_drive(drive))?;
    cluster.start(&SERVERS)?;
    cluster.wait_healthy()?;
    save(&mut disk, &noise(1, MIB))?;
    cluster.cut_servers(1)?;
    drives.iter().try_for_each(|drive| cluster.roll_back_drive(drive))?;
    crate::gone_back::lose_the_marks(&mut cluster)?;

    let await_only = |cluster: &Cluster, words: &str| {
        eventually(&format!("status to say {words:?}"), || {
            let problems = cluster.status()?.problems;
            let mut stalls = problems.iter().filter(|it| it.what.contains("No service")).peekable();
            Ok((stalls.peek().is_some() && stalls.all(|it| it.what.contains(words))).then_some(()))
        })
    };
    cluster.start(servers)?;
    await_only(&cluster, "saved writes that no answering copy has")?;
    cluster.start(&SERVERS[2..])?;
    await_only(&cluster, "which a copy that was away has")?;
    cluster.run("accept-loss --all --keep-old-data --yes")?;
    expect_at(&mut disk, 0, &noise(1, MIB))?;
    cluster.finish()
}
