//! Injects faults into a cluster of real processes, under verified load.
//!
//! Invariant: it treats Holdfast as an operator would, through the command line, signals and the
//! drive files. The exceptions are the simulated drive's fault switch, and the HTTP API for [`fleet`].
//!
//! - [`Cluster`] runs a cluster and breaks it; [`Load`] keeps guests on it. The tests use both.
//! - [`campaign`] draws faults from a seed, and [`stall`] times the guests' wait after one fault.
//! - [`disaster`] cuts the power at three dangerous moments.
//! - [`guests`] cuts it under PostgreSQL in a real virtual machine, and migrates that machine.
//! - [`fleet`] measures the managers and etcd with hundreds of servers.

pub mod campaign;
mod cluster;
pub mod disaster;
pub mod fleet;
pub mod guests;
mod load;
mod operator;
pub mod rolling;
pub mod shell;
pub mod stall;

use std::time::{Duration, Instant};

pub use cluster::{
    Cluster, DriveStatus, Drives, Lookout, Problem, Process, Role, Site, Spec, Status,
};
pub use load::Load;

/// The limit on anything that should finish soon. Only a hang reaches it, even on two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// Polls until `attempt` gives something. Its errors count as "not yet".
pub fn eventually<T>(
    what: &str,
    mut attempt: impl FnMut() -> anyhow::Result<Option<T>>,
) -> anyhow::Result<T> {
    let start = Instant::now();
    loop {
        let gave_up = || format!("waited {PATIENCE:?} in vain for {what}");
        match attempt() {
            Ok(Some(value)) => return Ok(value),
            Ok(None) if start.elapsed() > PATIENCE => anyhow::bail!(gave_up()),
            Err(error) if start.elapsed() > PATIENCE => return Err(error.context(gave_up())),
            _ => {}
        }
        let pause = start.elapsed() / 10;
        std::thread::sleep(pause.clamp(Duration::from_millis(1), Duration::from_millis(500)));
    }
}
