//! Restarts every process in turn, as docs/guides/upgrading.md does.
//!
//! Invariant: each is back, and the cluster whole, before the next is touched.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use crate::{Cluster, Process, Role, eventually};

pub fn in_order(cluster: &Cluster) -> Result<Vec<Process>> {
    let order = [Role::Etcd, Role::Manager, Role::Server, Role::Gateway];
    let mut processes = cluster.processes()?;
    processes.sort_by_key(|process| order.iter().position(|&role| role == process.role));
    Ok(processes)
}

pub fn restart(cluster: &mut Cluster, process: &Process) -> Result<()> {
    let name = &process.name;
    let stop_and_start = |cluster: &mut Cluster| {
        cluster.stop(&[name])?;
        cluster.start(&[name])
    };
    match process.role {
        Role::Etcd | Role::Manager => stop_and_start(cluster)?,
        Role::Server => {
            cluster.run(&format!("maintenance start --server {name} --timeout 170s"))?;
            stop_and_start(cluster)?;
            cluster.run(&format!("maintenance end --server {name}"))?;
        }
        Role::Gateway => reload(process)?,
    }
    cluster.wait_healthy()
}

/// Returns once the gateway's new program has started.
pub fn reload(gateway: &Process) -> Result<()> {
    let starts =
        || anyhow::Ok(std::fs::read_to_string(&gateway.log)?.matches("volumes will be").count());
    let before = starts()?;
    kill_process(gateway.pid.and_then(Pid::from_raw).context("it is not running")?, Signal::HUP)?;
    eventually("the gateway to start again", || Ok((starts()? > before).then_some(())))
}
