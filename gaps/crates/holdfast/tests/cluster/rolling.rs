//! Planned restarts. `holdfast-lab stall --failure rolling-restart` times them.

use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use holdfast_campaign::{Cluster, eventually, rolling};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{MIB, connect, expect_at, loaded, noise, spec};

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
