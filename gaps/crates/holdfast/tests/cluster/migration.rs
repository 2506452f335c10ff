//! Volumes and guests that move between gateways.

mod namesakes;
mod redials;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_campaign::guests::migrations::{self, Moment, Plan, Trouble};
use holdfast_campaign::guests::{Frontend, Image, Machine};
use holdfast_campaign::{Cluster, Role, eventually, shell};
use holdfast_nbd::client::Client;

use crate::qemu::{
    FRONTENDS, INCOMING, Qemu, arguments, attachment_at, await_holder, expect_refusal,
};
use crate::support::{BLOCK, MIB, connect, expect_at, json, noise, spec, spec_with};

fn image() -> Result<Image> {
    Image::beside(&spec().program)
}

fn with_disk(gateways: usize) -> Result<Cluster> {
    let cluster = Cluster::up(spec_with(&format!("--gateways {gateways}")))?;
    cluster.volume("disk", "--size 1M")?;
    Ok(cluster)
}

pub fn open_at(cluster: &Cluster, gateway: usize) -> Result<Client> {
    connect(&cluster.run(&format!("volume uri disk --gateway gateway{gateway}"))?.trim().parse()?)
}

/// As the destination of a migration from the other of two gateways.
fn follow_to(cluster: &Cluster, gateway: usize) -> Result<Client> {
    let from = attachment_at(cluster, 3 - gateway)?;
    let uri = cluster.run(&format!("volume uri disk --gateway gateway{gateway} --from {from}"))?;
    connect(&uri.trim().parse()?)
}

fn await_note(cluster: &Cluster, note: &str) -> Result<()> {
    eventually(&format!("status to say `{note}`"), || {
        Ok(shell::attempt(&mut cluster.command("status"))?.stdout.contains(note).then_some(()))
    })
}

/// With `--no-capture`, it says how long the first write at each destination took.
#[test]
fn both_ends_are_connected_and_the_first_write_takes_the_volume() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 64M")?;
    let (mut source, mut waits) = (open_at(&cluster, 1)?, Vec::new());
    for round in 0..20 {
        let mut destination = follow_to(&cluster, 2 - round as usize % 2)?;
        let data = noise(round, 2 * MIB);
        source.write(0, data.clone())?;
        ensure!(destination.read(512, (2 * MIB - 512) as u32)? == data[512..], "a stale read");
        ensure!(
            destination.block_status(0, 4 * MIB as u32)?
                == source.block_status(0, 4 * MIB as u32)?
        );
        std::thread::sleep(Duration::from_millis(50));

        let began = Instant::now();
        destination.write(0, vec![7; BLOCK])?;
        waits.push(began.elapsed());
        ensure!(source.flush().is_err(), "a stale source could migrate again");
        ensure!(source.write(0, vec![8; BLOCK]).is_err() && source.read(0, 512).is_err());
        expect_at(&mut destination, 0, &[&[7; BLOCK], &data[BLOCK..]].concat())?;
        std::mem::replace(&mut source, destination).disconnect();
    }
    waits.sort();
    eprintln!("the first write took {:?} at the median and {:?} at most", waits[10], waits[19]);

    let _reader = follow_to(&cluster, 2)?;
    source.disconnect();
    await_holder(&cluster, 2)?;
    cluster.finish()
}

#[test]
fn neither_a_second_guest_nor_a_tool_takes_the_volume_from_a_guest() -> Result<()> {
    let cluster = Cluster::up(spec_with("--gateways 2"))?;
    cluster.run("volume create disk --size 64M")?;
    let boot = |gateway| {
        Machine::boot(
            &image()?,
            &cluster,
            &Frontend::Nbd.disks(&cluster, &["disk"], Some(gateway))?,
        )
    };
    let write = "yes | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct";
    let mut first = boot("gateway1")?;
    first.run(write)?;
    for refusal in [open_at(&cluster, 2).err(), boot("gateway2").err()] {
        let said = format!("{:#}", refusal.context("a second user was let in")?);
        ensure!(said.contains("in use by another guest"), "it says: {said}");
    }
    await_note(&cluster, "on gateway2 has lately been refused")?;
    let disk = arguments(&cluster, 2, "--vhost-user")?;
    expect_refusal(&cluster, 2, || Qemu::with(&disk, ""), "in use by another guest")?;
    first.run(write)?;

    drop(first);
    boot("gateway2")?.run(write)?;
    cluster.finish()
}

/// Nothing tells that destination from one that restores a saved guest, so it is given the volume.
#[test]
fn a_source_that_starts_after_its_destination_is_refused() -> Result<()> {
    let cluster = with_disk(2)?;
    for frontend in FRONTENDS {
        let _early = Qemu::with(&arguments(&cluster, 2, frontend)?, INCOMING)?;
        await_holder(&cluster, 2)?;
        let disk = arguments(&cluster, 1, frontend)?;
        expect_refusal(&cluster, 1, || Qemu::with(&disk, ""), "in use by another guest")?;
        cluster.run("volume attach disk --gateway gateway1 --force")?;
    }
    let mut source = Qemu::at(&cluster, 1, "")?;
    source.fill(1)?;
    let mut destination = Qemu::at(&cluster, 2, INCOMING)?;
    source.migrate_to(&mut destination)?;
    destination.expect(1)?;
    destination.fill(2)?;
    source.monitor("cont")?;
    source.expect_errors()?;
    destination.expect(2)?;
    cluster.finish()
}

/// The guest passes through the second host without writing.
#[test]
fn one_migration_is_open_at_a_time_and_no_source_can_be_continued() -> Result<()> {
    let cluster = with_disk(3)?;
    let mut first = Qemu::at(&cluster, 1, "")?;
    first.fill(1)?;
    let early = [arguments(&cluster, 3, "")?, arguments(&cluster, 3, "--vhost-user")?];
    let mut second = Qemu::at(&cluster, 2, INCOMING)?;
    first.migrate_to(&mut second)?;
    for disk in &early {
        expect_refusal(&cluster, 3, || Qemu::with(disk, INCOMING), "--from ID")?;
    }

    let from = format!("--from {}", attachment_at(&cluster, 2)?);
    let mut third = Qemu::with(&arguments(&cluster, 3, &from)?, INCOMING)?;
    second.migrate_to(&mut third)?;
    third.expect(1)?;
    third.fill(3)?;
    for source in [&mut first, &mut second] {
        source.monitor("cont")?;
        source.expect_errors()?;
    }
    third.expect(3)?;
    cluster.finish()
}

/// Its destination runs but has not written, which only QEMU knows.
#[test]
fn of_a_continued_source_and_its_destination_only_one_writes_afterwards() -> Result<()> {
    let cluster = with_disk(2)?;
    let mut source = Qemu::at(&cluster, 1, "")?;
    let mut destination = Qemu::at(&cluster, 2, INCOMING)?;
    source.migrate_to(&mut destination)?;
    source.monitor("cont")?;
    source.fill(1)?;
    let (mut winner, mut loser) = match destination.can("write -f -P 2")? {
        true => (destination, source),
        false => (source, destination),
    };
    winner.fill(3)?;
    loser.expect_errors()?;
    winner.expect(3)?;
    cluster.finish()
}

#[test]
fn a_volume_follows_an_idle_guest_whose_source_ended_while_its_gateway_was_down() -> Result<()> {
    let mut cluster = with_disk(2)?;
    let source = Qemu::at(&cluster, 1, "")?;
    let _destination = Qemu::at(&cluster, 2, INCOMING)?;
    cluster.kill(&["gateway1"])?;
    drop(source);
    cluster.start(&["gateway1"])?;
    await_holder(&cluster, 2)?;
    cluster.finish()
}

/// The destination's QEMU must not start before `release` has run. Returns how it fares afterwards.
fn starts_after(disk: String, release: impl FnOnce() -> Result<()>) -> Result<Result<Qemu>> {
    let starting = thread::spawn(move || Qemu::with(&disk, INCOMING));
    thread::sleep(Duration::from_secs(3));
    let has_ended = starting.is_finished();
    release()?;
    let started = starting.join().expect("it does not panic");
    ensure!(!has_ended || started.is_err(), "its guest could arrive unknown to the holder");
    Ok(started)
}

/// Over vhost-user QEMU reads nothing as it starts, so nothing else would make it wait.
#[test]
fn a_destination_does_not_start_until_the_managers_and_the_holder_have_heard_of_it() -> Result<()> {
    let mut cluster = with_disk(2)?;
    let mut source = Qemu::at(&cluster, 1, "")?;
    for absent in [cluster.having(Role::Manager)?, vec!["gateway1".into()]] {
        for frontend in FRONTENDS {
            let disk = eventually("an offer", || arguments(&cluster, 2, frontend).map(Some))?;
            cluster.freeze(&absent)?;
            drop(starts_after(disk, || cluster.start(&absent))??);
            source.fill(1)?;
        }
    }
    cluster.finish()
}

/// The guest has moved on without writing, and is to come back.
#[test]
fn arguments_that_are_printed_on_the_holder_wait_for_the_outcome() -> Result<()> {
    let cluster = with_disk(2)?;
    let mut source = Qemu::at(&cluster, 1, "")?;
    let mut middle = Qemu::at(&cluster, 2, INCOMING)?;
    source.migrate_to(&mut middle)?;
    let mut offer = cluster.command("volume qemu-args disk --gateway gateway1");
    let printing = thread::spawn(move || shell::run(&mut offer));
    thread::sleep(Duration::from_secs(1));
    source.quit()?;
    let mut last = Qemu::with(&printing.join().expect("it does not panic")?, INCOMING)?;
    middle.migrate_to(&mut last)?;
    last.fill(1)?;
    await_holder(&cluster, 1)?;
    cluster.finish()
}

/// The guest has moved to gateway2, which is about to take the volume, and its next destination is on gateway1.
#[test]
fn a_destination_does_not_start_while_its_host_hands_the_volume_over() -> Result<()> {
    let mut cluster = with_disk(2)?;
    let disk = arguments(&cluster, 1, "--vhost-user")?;
    let (_source, mut guest) = (open_at(&cluster, 1)?, follow_to(&cluster, 2)?);
    cluster.freeze(&["gateway1"])?;
    let writing = thread::spawn(move || guest.write(0, vec![1; BLOCK]).map(|()| guest));
    await_note(&cluster, "to hand over to gateway gateway2")?;
    cluster.freeze(&["gateway2"])?;
    cluster.start(&["gateway1"])?;
    await_note(&cluster, "gateway gateway2 to take over")?;
    // Its host's attachment ends, so it needs a new offer.
    let release = || {
        cluster.start(&["gateway2"])?;
        await_holder(&cluster, 2)?;
        arguments(&cluster, 1, "").map(drop)
    };
    // It may have used up its tries by then.
    let _next = starts_after(disk.clone(), release)?.or_else(|_| Qemu::with(&disk, INCOMING))?;
    let shown = json(&cluster, "volume show disk")?;
    assert_eq!(shown["attachments"][1]["state"], "incoming", "the next holder has not heard of it");
    writing.join().expect("it does not panic")?;
    cluster.finish()
}

/// The guest migrates and stays idle. While no manager runs another tries to boot on the host that it has
/// left, and that host's gateway then dies. The volume is forced across, or else the gateway returns.
#[test]
fn no_guest_boots_behind_one_that_has_migrated() -> Result<()> {
    let mut cluster = with_disk(2)?;
    let managers = cluster.having(Role::Manager)?;
    for is_forced in [true, false] {
        cluster.run("volume detach disk --force")?;
        let disk = arguments(&cluster, 1, "")?;
        let mut source = Qemu::with(&disk, "")?;
        source.fill(1)?;
        let mut destination = Qemu::at(&cluster, 2, INCOMING)?;
        source.migrate_to(&mut destination)?;
        cluster.kill(&managers)?;
        drop(source);
        let booting = thread::spawn(move || Qemu::with(&disk, "")?.fill(2));
        thread::sleep(Duration::from_secs(3));
        cluster.kill(&["gateway1"])?;
        cluster.start(&managers)?;
        if is_forced {
            let force = || cluster.run("volume attach disk --gateway gateway2 --force");
            eventually("the volume to be forced across", || force().map(Some))?;
        }
        cluster.start(&["gateway1"])?;
        destination.expect(1)?;
        destination.fill(3)?;
        ensure!(booting.join().expect("it does not panic").is_err(), "a second guest wrote");
        destination.expect(3)?;
    }
    cluster.finish()
}

const THERE_AND_BACK: [Trouble; 3] = [Trouble::SourceGateway, Trouble::Server, Trouble::Cancel];
const TWICE_ROUND: [Trouble; 6] = [
    Trouble::DestinationGateway,
    Trouble::Manager,
    Trouble::SourceGateway,
    Trouble::Servers,
    Trouble::SourceGateway,
    Trouble::DestinationGateway,
];

fn migrate(frontend: Frontend, hosts: usize, troubles: &[Trouble]) -> Result<()> {
    migrate_at(frontend, hosts, troubles, &[Moment::Copying, Moment::Between, Moment::Handover])
}

fn migrate_at(
    frontend: Frontend,
    hosts: usize,
    troubles: &[Trouble],
    moments: &[Moment],
) -> Result<()> {
    let plan = Plan {
        spec: spec(),
        image: image()?,
        frontend,
        seed: 1,
        hosts,
        migrations: troubles.len() as u32,
        troubles: troubles.into(),
        moments: moments.into(),
        database: false,
    };
    migrations::run(&plan).map(drop)
}

#[test]
fn a_guest_migrates_over_nbd_while_things_fail() -> Result<()> {
    migrate(Frontend::Nbd, 2, &THERE_AND_BACK)
}

#[test]
fn a_guest_migrates_over_vhost_user_while_things_fail() -> Result<()> {
    migrate(Frontend::VhostUser, 2, &THERE_AND_BACK)
}

#[test]
fn a_guest_goes_round_three_hosts_over_nbd_while_things_fail() -> Result<()> {
    migrate(Frontend::Nbd, 3, &TWICE_ROUND)
}

#[test]
fn a_guest_goes_round_three_hosts_over_vhost_user_while_things_fail() -> Result<()> {
    migrate(Frontend::VhostUser, 3, &TWICE_ROUND)
}

#[test]
fn a_guest_keeps_what_it_read_though_its_gateway_goes_late_in_a_migration() -> Result<()> {
    let troubles = [Trouble::SourceGateway, Trouble::SourceReload, Trouble::CallOff];
    migrate_at(Frontend::VhostUser, 2, &troubles, &[Moment::LatePass])
}
