//! Ordinary mistakes with attachments, made with real QEMU processes.

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, eventually, shell};

use crate::qemu::{INCOMING, Qemu, arguments, attachment_at, expect_refusal};
use crate::support::{json, spec_with};

fn with_disk() -> Result<Cluster> {
    let cluster = Cluster::up(spec_with("--gateways 3"))?;
    cluster.run("volume create disk --size 8M")?;
    Ok(cluster)
}

fn uri(cluster: &Cluster, gateway: usize) -> Result<String> {
    Ok(cluster.run(&format!("volume uri disk --gateway gateway{gateway}"))?.trim().into())
}

#[test]
fn a_tool_does_not_pass_for_the_destination_of_a_cancelled_migration() -> Result<()> {
    let cluster = with_disk()?;
    let mut guest = Qemu::at(&cluster, 1, "")?;
    guest.fill(1)?;
    let from = format!("--from {}", attachment_at(&cluster, 1)?);
    Qemu::with(&arguments(&cluster, 2, &from)?, INCOMING)?.quit()?;
    let offer = eventually("the destination to withdraw", || {
        let other = json(&cluster, "volume show disk")?["attachments"][1].take();
        Ok((other["state"] == "offered").then_some(other))
    })?;
    let offer = offer["uri"].as_str().expect("it has one");
    let wrote = shell::script(r#"qemu-io -f raw -c 'write -P 9 0 4k' "$1""#, [offer]);
    ensure!(wrote.is_err(), "a tool has taken the volume from its guest");
    guest.expect(1)?;

    let mut destination = Qemu::with(&arguments(&cluster, 2, &from)?, INCOMING)?;
    guest.migrate_to(&mut destination)?;
    destination.fill(2)?;
    cluster.finish()
}

/// QEMU does not flush such a disk, so nothing would fail as the guest left.
#[test]
fn a_deposed_guest_with_a_read_only_disk_finds_no_destination() -> Result<()> {
    let cluster = with_disk()?;
    let read_only = |gateway| {
        // Otherwise its firmware's reads pause it.
        let disk = arguments(&cluster, gateway, "")?.replace("rerror=stop", "rerror=report");
        anyhow::Ok(disk.replace("driver=nbd,", "driver=nbd,read-only=on,"))
    };
    let mut deposed = Qemu::with(&read_only(1)?, "")?;
    deposed.expect(0)?;
    cluster.run("volume attach disk --gateway gateway2 --force")?;
    let mut guest = Qemu::at(&cluster, 2, "")?;
    guest.fill(1)?;
    let disk = read_only(3)?;
    expect_refusal(&cluster, 3, || Qemu::with(&disk, INCOMING), "a guest that has lost it")?;

    deposed.quit()?;
    let mut destination = Qemu::at(&cluster, 3, INCOMING)?;
    guest.migrate_to(&mut destination)?;
    destination.fill(2)?;
    cluster.finish()
}

/// The gateway sees what it would if the first disk had reconnected, and had then been unplugged.
#[test]
fn a_second_opening_says_no_goodbye_for_a_disk_that_has_not_reconnected() -> Result<()> {
    let mut cluster = with_disk()?;
    // Paused, so that its firmware does not reconnect the disk.
    let mut guest = Qemu::at(&cluster, 1, "-S")?;
    guest.fill(1)?;
    cluster.kill(&["gateway1"])?;
    cluster.start(&["gateway1"])?;
    guest.monitor(&format!("drive_add 0 if=none,id=e,format=raw,file={}", uri(&cluster, 1)?))?;
    guest.monitor("drive_del e")?;
    expect_refusal(&cluster, 2, || Qemu::at(&cluster, 2, ""), "holdfast volume release")?;
    let said = format!("{:#}", cluster.run("volume detach disk").expect_err("it is in use"));
    ensure!(said.contains("holdfast volume release"), "it says: {said}");

    cluster.run(&format!("volume release {}", attachment_at(&cluster, 1)?))?;
    let mut second = Qemu::at(&cluster, 2, "")?;
    second.fill(2)?;
    second.quit()?;
    shell::script(r#"qemu-io -f raw -c 'read -P 2 0 4k' "$1""#, [uri(&cluster, 1)?])?;
    guest.expect_errors()?;
    cluster.finish()
}

/// A paused vhost-user guest migrates without a message.
#[test]
fn a_repeated_release_does_not_let_a_guest_that_still_runs_migrate() -> Result<()> {
    let cluster = with_disk()?;
    let named = |gateway| arguments(&cluster, gateway, "--holder vm-7 --vhost-user");
    let deposed = Qemu::with(&named(1)?, "-S")?;
    let release = format!("volume release {}", attachment_at(&cluster, 1)?);
    cluster.run(&release)?;
    cluster.run(&release)?;
    let _guest = Qemu::with(&named(2)?, "")?;
    ensure!(named(3).is_err(), "a destination is made, though a deposed guest could come to it");
    drop(deposed);
    eventually("a destination to be made", || named(3).map(Some))?;
    cluster.finish()
}
