//! Planned restarts. `holdfast-lab stall --failure rolling-restart` times them.

use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use holdfast_campaign::{Cluster, Role, eventually, rolling};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{BLOCK, MIB, await_reload, connect, expect_at, loaded, noise, save, spec};

#[test]
fn every_process_restarts_under_load() -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    for process in rolling::in_order(&cluster)? {
        rolling::restart(&mut cluster, &process)?;
        load.wait_for_service()?;
    }
    assert_eq!(load.conclude(cluster)?.counts.failed, 0);
    Ok(())
}

#[test]
fn a_gateway_survives_being_told_to_reload_while_it_reloads() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let uri = cluster.volume("disk", "--size 4M")?;
    let gateway = cluster.process("gateway1")?.pid.and_then(Pid::from_raw).expect("it runs");
    for _ in 0..500 {
        kill_process(gateway, Signal::HUP)?;
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    eventually("the gateway to serve", || Ok(Some(connect(&uri)?.flush()?)))?;
    cluster.finish()
}

#[test]
fn a_gateway_that_reloads_refuses_no_caller_and_keeps_unflushed_writes() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 4M")?, noise(1, MIB));
    connect(&uri)?.write(0, data.clone())?;
    let socket = uri.to_string().split_once("socket=").expect("it is local").1.to_owned();
    let (gateway, is_over) = (cluster.process("gateway1")?, AtomicBool::new(false));
    std::thread::scope(|scope| {
        let caller = scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                UnixStream::connect(&socket)?;
                std::thread::sleep(std::time::Duration::from_micros(200));
            }
            anyhow::Ok(())
        });
        let reloads = (0..10).try_for_each(|_| rolling::reload(&gateway));
        is_over.store(true, Ordering::Relaxed);
        reloads.and(caller.join().expect("it does not panic"))
    })?;
    expect_at(&mut connect(&uri)?, 0, &data)?;
    cluster.finish()
}

/// Like the kernel's, this client never connects again. Its writes are large, so most reloads cut one in two.
#[test]
fn a_busy_connection_outlasts_reloads() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let mut disk = connect(&cluster.volume("disk", "--size 4M")?)?;
    let (gateway, is_over) = (cluster.process("gateway1")?, AtomicBool::new(false));
    std::thread::scope(|scope| {
        let guest = scope.spawn(|| {
            for seed in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let data = noise(seed, 2 * MIB);
                disk.write(0, data.clone())?;
                expect_at(&mut disk, 0, &data)?;
            }
            anyhow::Ok(disk.flush()?)
        });
        let reloads = (0..10).try_for_each(|_| {
            std::thread::sleep(std::time::Duration::from_millis(200));
            rolling::reload(&gateway)
        });
        is_over.store(true, Ordering::Relaxed);
        reloads.and(guest.join().expect("it does not panic"))
    })?;
    cluster.finish()
}

#[test]
fn a_connection_does_not_outlast_a_rollback_in_the_middle_of_a_reload() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let uri = cluster.volume("disk", "--size 4M")?;
    cluster.run("snapshot create disk@blank")?;
    let mut disk = connect(&uri)?;
    save(&mut disk, &noise(1, BLOCK))?;
    // The new program cannot start without them, and is then kept from hearing of their return.
    let mut managers = cluster.processes()?;
    managers.retain(|it| it.role == Role::Manager);
    let gateway = [cluster.process("gateway1")?];
    cluster.freeze_at_once(&managers)?;
    await_reload(&uri, || cluster.reload(&["gateway1"]))?;
    cluster.freeze_at_once(&gateway)?;
    cluster.thaw_at_once(&managers)?;
    eventually("the rollback", || Ok(cluster.run("snapshot rollback disk@blank --force").ok()))?;
    cluster.thaw_at_once(&gateway)?;
    assert!(disk.read(0, BLOCK as u32).is_err(), "it has been given another disk");
    cluster.finish()
}
