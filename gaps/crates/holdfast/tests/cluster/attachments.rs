//! Who may use a volume: second guests, disks that are plugged in again, named attachments, and dead
//! hypervisors. The guests are real QEMU processes.

use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, PATIENCE, Role, eventually, shell};
use holdfast_vhost::{Client, Command, Outcome};

use crate::qemu::{
    FRONTENDS, INCOMING, Qemu, arguments, attachment_at, await_holder, expect_refusal,
};
use crate::support::{BLOCK, MIB, connect, expect_at, json, noise, open, refused, spec_with};

fn with_disk(gateways: usize) -> Result<Cluster> {
    let cluster = Cluster::up(spec_with(&format!("--gateways {gateways}")))?;
    cluster.volume("disk", "--size 8M")?;
    Ok(cluster)
}

#[test]
fn a_second_qemu_on_the_holders_host_is_refused() -> Result<()> {
    let mut cluster = with_disk(1)?;
    let disks = [arguments(&cluster, 1, "")?, arguments(&cluster, 1, "--vhost-user")?];
    for first in &disks {
        let mut guest = Qemu::with(first, "")?;
        for restarts in [false, true] {
            if restarts {
                cluster.kill(&["gateway1"])?;
                cluster.start(&["gateway1"])?;
                arguments(&cluster, 1, "")?;
            }
            for second in &disks {
                expect_refusal(&cluster, 1, || Qemu::with(second, ""), "Stop")?;
            }
        }
        if first == &disks[0] {
            guest.fill(1)?;
        }
        drop(guest);
        Qemu::with(&disks[0], "")?.expect(1)?;
    }
    cluster.finish()
}

#[test]
fn a_tool_may_have_several_connections() -> Result<()> {
    let cluster = with_disk(1)?;
    let (file, data) = (cluster.dir().join("image"), noise(1, 8 * MIB));
    std::fs::write(&file, &data)?;
    let uri = cluster.run("volume uri disk")?.trim().to_owned();
    let copy = r#"nbdcopy --connections 4 --threads 4 --flush "$1" "$2""#;
    shell::script(copy, [file.display().to_string(), uri])?;
    expect_at(&mut open(&cluster, "disk")?, 0, &data)?;
    cluster.run("volume delete disk")?;
    cluster.finish()
}

#[test]
fn a_guest_migrates_within_one_host() -> Result<()> {
    let mut cluster = with_disk(1)?;
    let disk = arguments(&cluster, 1, "")?;
    let mut guest = Qemu::with(&disk, "")?;
    for round in 1..4 {
        guest.fill(round)?;
        drop(Qemu::with(&disk, INCOMING)?);
        let mut destination = Qemu::with(&disk, INCOMING)?;
        guest.expect(round)?;
        guest.migrate_to(&mut destination)?;
        if round == 2 {
            cluster.kill(&["gateway1"])?;
            cluster.start(&["gateway1"])?;
        }
        destination.expect(round)?;
        destination.fill(10 + round)?;
        guest.monitor("cont")?;
        guest.expect_errors()?;
        destination.expect(10 + round)?;
        guest = destination;
    }
    cluster.finish()
}

#[test]
fn a_vhost_user_guest_migrates_within_one_host() -> Result<()> {
    for holder in ["", "--holder vm-7"] {
        let cluster = Cluster::up(spec_with("--gateways 1"))?;
        cluster.run("volume create disk --size 8M")?;
        let disk = arguments(&cluster, 1, &format!("--vhost-user {holder}"))?;
        let mut guest = Qemu::with(&disk, "")?;
        for _ in 0..2 {
            let mut destination = Qemu::with(&disk, INCOMING)?;
            guest.migrate_to(&mut destination)?;
            std::mem::replace(&mut guest, destination).quit()?;
        }
        expect_refusal(&cluster, 1, || Qemu::with(&disk, ""), "Stop")?;
        drop(guest);
        cluster.finish()?;
    }
    Ok(())
}

/// As Cinder and CSI do, by the bare name.
#[test]
fn a_disk_is_unplugged_used_elsewhere_and_plugged_in_again() -> Result<()> {
    let mut cluster = with_disk(2)?;
    let plug = |cluster: &Cluster, guest: &mut Qemu, gateway: usize| {
        let uri = cluster.run(&format!("volume uri disk --gateway gateway{gateway}"))?;
        let (_, socket) = uri.trim().split_once("socket=").expect("it is a Unix socket");
        let server = format!("server.type=unix,server.path={socket},reconnect-delay=86400");
        let said =
            guest.monitor(&format!("drive_add 0 if=none,id=d,driver=nbd,export=disk,{server}"))?;
        ensure!(said.contains("OK"), "the disk was not plugged in: {said}");
        Ok(())
    };
    let (mut guests, mut last) = ([Qemu::start(&[])?, Qemu::start(&[])?], 0);
    for detaches in [false, true] {
        for host in [0, 1, 0, 1] {
            plug(&cluster, &mut guests[host], host + 1)?;
            guests[host].expect(last)?;
            last += 1;
            guests[host].fill(last)?;
            guests[host].monitor("drive_del d")?;
            if detaches {
                cluster.run("volume detach disk")?;
            }
        }
    }

    // An idle QEMU has no connection after a restart, so its gateway cannot hear it let go.
    plug(&cluster, &mut guests[0], 1)?;
    guests[0].fill(20)?;
    cluster.kill(&["gateway1"])?;
    cluster.start(&["gateway1"])?;
    guests[0].monitor("drive_del d")?;
    plug(&cluster, &mut guests[0], 1)?;
    guests[0].expect(20)?;
    guests[0].monitor("drive_del d")?;
    refused(&mut cluster.command("volume detach disk"), "holdfast volume release")?;
    cluster.run(&format!("volume release {}", attachment_at(&cluster, 1)?))?;
    plug(&cluster, &mut guests[1], 2)?;
    guests[1].expect(20)?;
    cluster.finish()
}

#[test]
fn a_named_attachment_is_in_use_until_it_is_released() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 8M")?;
    let named =
        |cluster: &Cluster, frontend| arguments(cluster, 1, &format!("--holder vm-7 {frontend}"));
    let disks = [named(&cluster, "")?, named(&cluster, "--vhost-user")?];
    let id = attachment_at(&cluster, 1)?;
    Qemu::with(&disks[0], "")?.fill(1)?;
    for command in ["volume detach disk", "volume delete disk"] {
        refused(&mut cluster.command(command), "volume release")?;
    }
    let bare =
        [disks[0].replace(&format!("~{id}"), ""), disks[1].replace(&format!("~{id}"), "disk")];
    for disk in &bare {
        expect_refusal(&cluster, 1, || Qemu::with(disk, ""), "full name")?;
    }

    cluster.kill(&["gateway1"])?;
    cluster.start(&["gateway1"])?;
    named(&cluster, "")?;
    let managers = cluster.having(Role::Manager)?;
    cluster.kill(&managers)?;
    Qemu::with(&disks[1], "")?.quit()?;
    let mut guest = Qemu::with(&disks[0], "")?;
    guest.expect(1)?;
    cluster.start(&managers)?;

    guest.can("write -P 2")?;
    cluster.run(&format!("volume release {id}"))?;
    guest.expect_errors()?;
    Qemu::at(&cluster, 2, "")?.expect(2)?;
    cluster.run("volume delete disk")?;
    cluster.finish()
}

#[test]
fn a_named_attachment_follows_its_guest() -> Result<()> {
    for frontend in FRONTENDS {
        let cluster = Cluster::up(spec_with("--gateways 3"))?;
        cluster.run("volume create disk --size 8M")?;
        let disk = |gateway| arguments(&cluster, gateway, &format!("--holder vm-7 {frontend}"));
        let (mut guest, mut host) = (Qemu::with(&disk(1)?, "")?, 1);
        for next in [2, 3, 1] {
            let source = attachment_at(&cluster, host)?;
            let mut destination = Qemu::with(&disk(next)?, INCOMING)?;
            guest.migrate_to(&mut destination)?;
            std::mem::replace(&mut guest, destination).quit()?;
            cluster.run(&format!("volume release {source}"))?;
            await_holder(&cluster, next)?;
            if frontend.is_empty() {
                guest.fill(next as u8)?;
            }
            host = next;
        }
        drop(guest);
        cluster.finish()?;
    }
    Ok(())
}

/// The host is only cut off, and returns with its guest still running.
#[test]
fn one_command_frees_all_that_a_dead_hypervisor_had() -> Result<()> {
    let mut cluster = with_disk(2)?;
    cluster.run("volume create named --size 8M")?;
    let named = cluster.run("volume uri named --gateway gateway1 --holder vm-7")?;
    let mut client = connect(&named.trim().parse()?)?;
    client.write(0, vec![3; BLOCK]).and_then(|()| client.flush())?;
    let mut stale = Qemu::at(&cluster, 1, "")?;
    stale.fill(1)?;
    cluster.freeze(&["gateway1"])?;

    eventually("the managers to miss the gateway", || {
        let said =
            shell::attempt(&mut cluster.command("volume qemu-args disk --gateway gateway2"))?;
        Ok((said.code == Some(1)).then_some(()))
    })?;
    let began = Instant::now();
    let mut offer = cluster.command("volume qemu-args disk --gateway gateway2");
    refused(&mut offer, "gateway evacuate gateway1")?;
    ensure!(began.elapsed() < Duration::from_secs(10), "it did not say so at once");

    cluster.run("gateway evacuate gateway1")?;
    let mut restarted = Qemu::at(&cluster, 2, "")?;
    restarted.expect(1)?;
    restarted.fill(2)?;
    let named = cluster.run("volume uri named --gateway gateway2 --holder vm-7")?;
    expect_at(&mut connect(&named.trim().parse()?)?, 0, &[3; BLOCK])?;

    cluster.start(&["gateway1"])?;
    stale.expect_errors()?;
    ensure!(client.flush().is_err(), "a fenced client can flush");
    restarted.expect(2)?;

    cluster.kill(&["gateway1"])?;
    let is_listed = || anyhow::Ok(json(&cluster, "gateway list")?.to_string().contains("gateway1"));
    ensure!(is_listed()?);
    eventually("its removal", || cluster.run("gateway remove gateway1").map(Some))?;
    ensure!(!is_listed()?);
    refused(&mut cluster.command("gateway remove gateway2"), "gateway2")?;
    cluster.finish()
}

/// A paused vhost-user guest migrates without a message, so nothing else would stop it.
#[test]
fn no_destination_starts_while_a_deposed_vhost_user_guest_runs() -> Result<()> {
    let cluster = with_disk(3)?;
    let deposed = Qemu::with(&arguments(&cluster, 1, "--vhost-user")?, "-S")?;
    cluster.run("volume attach disk --gateway gateway2 --force")?;
    let mut guest = Qemu::at(&cluster, 2, "")?;
    guest.fill(1)?;
    for frontend in FRONTENDS {
        let disk = arguments(&cluster, 3, frontend)?;
        expect_refusal(&cluster, 3, || Qemu::with(&disk, INCOMING), "volume release")?;
    }

    let from = format!("--from {}", attachment_at(&cluster, 2)?);
    let mut destination = Qemu::with(&arguments(&cluster, 3, &from)?, INCOMING)?;
    guest.migrate_to(&mut destination)?;
    destination.fill(2)?;
    drop((guest, deposed));
    let mut last = Qemu::at(&cluster, 1, INCOMING)?;
    destination.migrate_to(&mut last)?;
    last.expect(2)?;
    last.fill(3)?;
    cluster.finish()
}

#[test]
fn a_named_vhost_user_guest_gets_errors_if_its_disk_is_taken_while_it_has_no_connection()
-> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 8M")?;
    let disk = arguments(&cluster, 1, "--holder vm-7 --vhost-user")?;
    let socket =
        disk.split("path=").nth(1).and_then(|it| it.split(',').next()).expect("it has one");
    let mut guest = Client::connect(socket.as_ref())?;
    let write = |guest: &mut Client| {
        guest.submit(0, Command::Write { offset: 0, data: vec![1; BLOCK].into(), fua: false });
        anyhow::Ok(guest.wait(PATIENCE)?.map(|(_, outcome)| outcome))
    };
    assert_eq!(write(&mut guest)?, Some(Outcome::Done));
    cluster.kill(&["gateway1"])?;
    cluster.run("volume attach disk --gateway gateway2 --force")?;
    cluster.start(&["gateway1"])?;
    guest.reconnect(eventually("its socket", || Ok(UnixStream::connect(socket).ok()))?)?;
    assert_eq!(write(&mut guest)?, Some(Outcome::Failed));
    cluster.finish()
}

#[test]
fn a_named_migration_that_cannot_begin_leaves_nothing_behind() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 8M")?;
    let uri = cluster.run("volume attach disk --gateway gateway1 --holder vm-7")?;
    cluster.kill(&["gateway1"])?;
    let mut attach = cluster.command("volume attach disk --gateway gateway2 --holder vm-7");
    refused(&mut attach, "gateway evacuate gateway1")?;
    cluster.start(&["gateway1"])?;
    let volume = json(&cluster, "volume show disk")?;
    ensure!(volume["attachments"].as_array().is_some_and(|it| it.len() == 1), "{volume}");
    eventually("its guest to be let in", || connect(&uri.trim().parse()?).map(Some))?;
    cluster.finish()
}
