//! A clone starts as its snapshot, goes its own way, and can be made independent of it.

use anyhow::Result;
use holdfast_campaign::{Cluster, Role, eventually};
use holdfast_nbd::client::Client;

use crate::support::*;

/// A snapshot `base@gold` whose volume has since been overwritten. Its last 2 MiB are a hole.
fn with_image() -> Result<(Cluster, Vec<u8>)> {
    let cluster = Cluster::up(spec())?;
    let mut base = connect(&cluster.volume("base", "--size 8M")?)?;
    let image = [noise(0, 6 * MIB), vec![0; 2 * MIB]].concat();
    save(&mut base, &image[..6 * MIB])?;
    cluster.run("snapshot create base@gold")?;
    save(&mut base, &noise(1, 8 * MIB))?;
    Ok((cluster, image))
}

fn scribble(disk: &mut Client, model: &mut [u8], n: usize) -> Result<()> {
    change(disk, model, n * MIB + 3 * BLOCK, MIB / 2, Some(10 + n as u64))?;
    change(disk, model, (n + 1) * MIB - 512, 1024, Some(20 + n as u64))?;
    change(disk, model, (n + 2) * MIB + 512, 9 * BLOCK, None)
}

#[test]
fn clones_of_clones_read_through_and_need_no_manager() -> Result<()> {
    let (mut cluster, image) = with_image()?;
    cluster.run("volume clone base@gold child")?;
    cluster.run("volume resize child --size 12M")?;
    let (mut child, mut data) =
        (open(&cluster, "child")?, [image.clone(), vec![0; 4 * MIB]].concat());
    let holes: Vec<_> =
        child.block_status(0, 12 << 20)?.iter().map(|it| (it.length >> 20, it.flags)).collect();
    assert_eq!(holes, [(6, 0), (6, 3)]);
    [0, 7].into_iter().try_for_each(|n| scribble(&mut child, &mut data, n))?;
    cluster.run("snapshot create child@tuned")?;
    cluster.run("volume clone child@tuned grandchild")?;
    let (mut grandchild, mut tuned) = (open(&cluster, "grandchild")?, data.clone());
    let mut export = open(&cluster, "child@tuned")?;
    expect_at(&mut export, 0, &tuned)?;
    assert_eq!(
        json(&cluster, "volume show grandchild")?["parents"],
        serde_json::json!(["child@tuned", "base@gold"])
    );

    // The parent is reshaped, and its layers are merged, beneath its readers.
    cluster.run("snapshot create base@passing")?;
    cluster.run("snapshot delete base@passing")?;
    await_merge(&cluster, "base")?;
    expect_at(&mut export, 0, &tuned)?;

    cluster.cut_servers(1)?;
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;
    expect_at(&mut grandchild, 0, &tuned)?;
    let managers = cluster.having(Role::Manager)?;
    cluster.kill(&managers)?;
    scribble(&mut child, &mut data, 1)?;
    scribble(&mut grandchild, &mut tuned, 3)?;
    expect_at(&mut child, 0, &data)?;
    expect_at(&mut grandchild, 0, &tuned)?;
    cluster.start(&managers)?;

    cluster.kill(&cluster.having(Role::Server)?[..1])?;
    expect_at(&mut grandchild, 0, &tuned)?;
    expect_at(&mut open(&cluster, "base@gold")?, 0, &image)?;
    cluster.start(&cluster.out_of_action())?;

    cluster.run("snapshot delete child@tuned")?;
    cluster.run("volume delete base --with-snapshots --force --purge")?;
    cluster.cut_everything(2)?;
    cluster.start(&cluster.out_of_action())?;
    expect_at(&mut open(&cluster, "child")?, 0, &data)?;
    expect_at(&mut open(&cluster, "grandchild")?, 0, &tuned)?;
    cluster.finish()
}

#[test]
fn a_flattened_clone_outlives_its_parent() -> Result<()> {
    let (cluster, image) = with_image()?;
    cluster.run("volume clone base@gold busy")?;
    cluster.run("volume clone base@gold idle")?;
    cluster.run("volume clone base@gold gone")?;
    let (mut busy, mut data) = (open(&cluster, "busy")?, image.clone());
    scribble(&mut busy, &mut data, 0)?;
    cluster.run("snapshot create busy@early")?;
    let (mut export, early) = (open(&cluster, "busy@early")?, data.clone());
    std::thread::scope(|scope| {
        let flattening = scope.spawn(|| cluster.run("volume flatten busy"));
        (1..5).try_for_each(|n| scribble(&mut busy, &mut data, n))?;
        flattening.join().unwrap()
    })?;
    refused(&mut cluster.command("volume flatten idle --gateway other"), "no gateway named")?;
    cluster.run("volume flatten idle")?;
    assert_eq!(json(&cluster, "volume show idle")?["state"], "detached");
    cluster.run("volume delete gone --purge")?;
    cluster.run("snapshot delete base@gold")?;
    cluster.run("volume delete base --purge")?;

    expect_at(&mut export, 0, &early)?;
    cluster.run("snapshot delete busy@early")?;
    await_merge(&cluster, "busy")?;
    expect_at(&mut busy, 0, &data)?;
    expect_at(&mut open(&cluster, "idle")?, 0, &image)?;
    cluster.finish()
}

#[test]
fn a_flatten_command_that_is_given_no_time_still_ends() -> Result<()> {
    let (cluster, _) = with_image()?;
    cluster.run("volume clone base@gold copy")?;
    cluster.run("volume attach copy")?;
    let mut hasty = cluster.command("volume flatten copy --timeout 0s").spawn()?;
    let ended = eventually("the command to end", || Ok(hasty.try_wait()?));
    hasty.kill()?;
    hasty.wait()?;
    ended?;
    cluster.finish()
}

#[test]
fn flattening_goes_on_after_everything_loses_power() -> Result<()> {
    let (mut cluster, mut data) = with_image()?;
    cluster.run("volume clone base@gold copy")?;
    let mut copy = open(&cluster, "copy")?;
    scribble(&mut copy, &mut data, 0)?;
    copy.flush()?;
    // Too few copies answer, so it is sure to be unfinished.
    cluster.kill(&["server1", "server2"])?;
    refused(&mut cluster.command("volume flatten copy --timeout 2s"), "will go on")?;
    assert_eq!(json(&cluster, "volume show copy")?["parents"][0], "base@gold");
    cluster.cut_everything(1)?;
    cluster.start(&cluster.out_of_action())?;
    cluster.wait_healthy()?;
    cluster.run("volume delete base --with-snapshots --force --purge")?;
    eventually("the parent to be free", || {
        Ok(json(&cluster, "trash list")?[0].is_null().then_some(()))
    })?;
    expect_at(&mut open(&cluster, "copy")?, 0, &data)?;
    cluster.finish()
}

#[test]
fn a_hypervisor_is_given_no_attachment_that_is_to_end_with_a_flattening() -> Result<()> {
    let (mut cluster, _) = with_image()?;
    cluster.run("volume clone base@gold copy")?;
    // So it is sure to be unfinished.
    cluster.kill(&["gateway1"])?;
    refused(&mut cluster.command("volume flatten copy --timeout 1s"), "copy")?;
    let uri = "volume uri copy --timeout 1s";
    refused(&mut acting_as(&cluster, "hypervisor-gateway1", uri), "only to be flattened")?;
    refused(&mut cluster.command("volume attach copy --timeout 1s"), "does not answer")?;
    refused(&mut acting_as(&cluster, "hypervisor-gateway1", uri), "does not answer")?;
    cluster.start(&["gateway1"])?;
    cluster.finish()
}

#[test]
fn a_clone_that_is_asked_for_while_it_is_flattened_stays_attached() -> Result<()> {
    let (mut cluster, _) = with_image()?;
    cluster.run("volume clone base@gold copy")?;
    // So it is sure to be unfinished.
    cluster.kill(&["gateway1"])?;
    for command in ["flatten", "uri"] {
        refused(&mut cluster.command(&format!("volume {command} copy --timeout 1s")), "copy")?;
    }
    cluster.start(&["gateway1"])?;
    eventually("its job to end", || {
        Ok((!cluster.run("job list")?.contains("flatten")).then_some(()))
    })?;
    let copy = json(&cluster, "volume show copy")?;
    assert!(copy["parents"][0].is_null() && copy["attachments"][0]["state"] == "active", "{copy}");
    cluster.finish()
}
