//! Guests are served while a part of the cluster is away, and the part catches up on its return.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use holdfast_campaign::{Cluster, Role, Site, Spec, eventually, shell};
use holdfast_drive::sim::{Faults, set_faults};

use crate::support::{
    BLOCK, MIB, connect, expect_at, is_root, loaded, noise, save, spec, spec_with,
};

/// Each rack suffers in turn, so the copies that serve in one round are those that caught up in
/// the last.
fn each_rack_in_turn(spec: Spec, strike: impl Fn(&mut Cluster, usize) -> Result<()>) -> Result<()> {
    let (mut cluster, mut load) = loaded(spec)?;
    for rack in 1..=3 {
        strike(&mut cluster, rack)?;
        load.wait_for_service()?;
        cluster.heal_network()?;
        cluster.drive_paths()?.iter().try_for_each(|path| set_faults(path, Faults::default()))?;
        cluster.start(&cluster.out_of_action())?;
        cluster.wait_healthy()?;
    }
    load.conclude(cluster).map(drop)
}

#[test]
fn a_server_is_killed() -> Result<()> {
    each_rack_in_turn(spec(), |cluster, rack| cluster.kill(&[format!("server{rack}")]))
}

#[test]
fn a_server_freezes() -> Result<()> {
    each_rack_in_turn(spec(), |cluster, rack| cluster.freeze(&[format!("server{rack}")]))
}

#[test]
fn a_drive_hangs_behind_a_healthy_server() -> Result<()> {
    each_rack_in_turn(spec(), |cluster, rack| {
        Ok(set_faults(&cluster.process(&format!("server{rack}"))?.drives[0], Faults::hung())?)
    })
}

#[test]
fn a_rack_loses_power() -> Result<()> {
    each_rack_in_turn(spec(), |cluster, rack| {
        cluster.cut_power(&cluster.names(|it| it.is_in_rack(rack))?, rack as u64)
    })
}

#[test]
fn the_rack_of_etcds_leader_freezes() -> Result<()> {
    each_rack_in_turn(spec(), |cluster, _| {
        let leader = cluster.etcd_leader()?;
        cluster.freeze(&cluster.names(|it| it.rack == leader.rack)?)
    })
}

#[test]
fn a_rack_is_cut_off_both_ways_or_one() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    each_rack_in_turn(Spec { namespaces: true, ..spec() }, |cluster, rack| {
        let others = (1..=3).filter(|&other| other != rack).map(Site::Rack);
        for other in others.chain([Site::Hypervisor]) {
            if rack != 1 {
                cluster.drop_packets(Site::Rack(rack), other, 100)?;
            }
            if rack != 2 {
                cluster.drop_packets(other, Site::Rack(rack), 100)?;
            }
        }
        Ok(())
    })
}

#[test]
fn volumes_work_with_etcd_and_every_manager_down() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    let control = cluster.names(|it| matches!(it.role, Role::Etcd | Role::Manager))?;
    for strike in [Cluster::kill, Cluster::freeze] {
        strike(&mut cluster, &control[..])?;
        // Long enough for any lease or session to run out.
        for _ in 0..15 {
            sleep(Duration::from_secs(1));
            load.wait_for_service()?;
        }
        cluster.start(&control)?;
        cluster.wait_healthy()?;
    }
    load.conclude(cluster).map(drop)
}

#[test]
fn a_server_that_stays_away_is_rebuilt_elsewhere() -> Result<()> {
    let spec =
        Spec { servers_per_rack: 2, drives_per_server: 1, ..spec_with("--rebuild-grace 3s") };
    let (mut cluster, mut load) = loaded(spec)?;
    cluster.kill(&["server1"])?;
    eventually("server1 to be relieved of its groups", || {
        let status = cluster.status()?;
        let held = status.drives.iter().filter(|it| it.server == "server1").map(|it| it.groups);
        Ok((held.sum::<usize>() == 0 && status.healthy).then_some(()))
    })?;
    // Now every group needs the copy in rack 1.
    cluster.kill(&["server2", "server5"])?;
    load.wait_for_service()?;
    cluster.start(&cluster.out_of_action())?;
    load.conclude(cluster).map(drop)
}

/// What the kernel has delivered on a process's open TCP connections.
fn bytes_received(pid: i32) -> Result<usize> {
    let sockets =
        shell::run(Command::new("ss").args(["--tcp", "--info", "--processes", "--oneline"]))?;
    let own = sockets.lines().filter(|line| line.contains(&format!("pid={pid},")));
    let fields = own.flat_map(str::split_whitespace);
    Ok(fields.flat_map(|field| field.strip_prefix("bytes_received:")?.parse::<usize>().ok()).sum())
}

#[test]
fn a_server_away_for_a_minute_receives_only_what_changed() -> Result<()> {
    const SIZE: usize = 96 * MIB;
    const STRIDE: usize = 16 * BLOCK;
    const CHANGED: usize = SIZE / STRIDE * BLOCK;
    const METADATA: usize = SIZE / 100;
    let mut cluster = Cluster::up(spec())?;
    let mut disk = connect(&cluster.volume("disk", &format!("--size {SIZE}"))?)?;
    let mut data = noise(0, SIZE);
    save(&mut disk, &data)?;

    // Every object changes a little, and every changed block changes three times.
    cluster.kill(&["server3"])?;
    for pass in 1..=3 {
        for offset in (0..SIZE).step_by(STRIDE) {
            let block = noise((offset + pass) as u64, BLOCK);
            data[offset..][..BLOCK].copy_from_slice(&block);
            disk.write(offset as u64, block)?;
        }
        disk.flush()?;
        sleep(Duration::from_secs(20));
    }
    cluster.start(&["server3"])?;
    cluster.wait_healthy()?;

    let received = bytes_received(cluster.process("server3")?.pid.expect("it runs"))?;
    let drives = cluster.status()?.drives.into_iter().filter(|it| it.server == "server3");
    let pulled = drives.map(|it| it.counters.caught_up_blocks as usize * BLOCK).sum::<usize>();
    eprintln!("{CHANGED} bytes changed; server3 pulled {pulled}, and received {received} in all");
    assert!((CHANGED..=2 * CHANGED).contains(&pulled));
    assert!(received > 0 && received <= 2 * CHANGED + METADATA);

    cluster.kill(&["server1"])?;
    expect_at(&mut disk, 0, &data)?;
    cluster.finish()
}
