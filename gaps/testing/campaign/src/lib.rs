//! Injects faults into a cluster of real processes, under verified load.
//!
//! Invariant: it treats Holdfast as an operator would, through the command line, signals and the
//! drive files. The exceptions are the simulated drive's fault switch, and the HTTP API for [`fleet`].
//!
//! - [`Cluster`] runs a cluster and breaks it; [`Load`] keeps guests on it. The tests use both.
//! - [`campaign`] draws faults from a seed, and [`stall`] times the guests' wait after one fault.
//! - [`disaster`] cuts the power at three dangerous moments.
//! - [`upgrade`] goes from one release to the next, back, and forward again.
//! - [`guests`] cuts it under PostgreSQL in a real virtual machine, and migrates that machine.
//! - [`fleet`] measures the managers and etcd with hundreds of servers, and [`large_map`] with
//!   millions of snapshots, which it writes into etcd itself.

pub mod campaign;
mod cluster;
pub mod disaster;
pub mod fleet;
pub mod guests;
pub mod large_map;
mod load;
mod operator;
pub mod rolling;
pub mod shell;
pub mod stall;
pub mod upgrade;

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

pub use cluster::{
    Cache, Cluster, DriveStatus, Drives, Lookout, Problem, Process, Role, Site, Spec, Status,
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

/// Acts on each number in turn, on so many threads, until one fails.
fn in_parallel(
    threads: usize,
    range: Range<usize>,
    act: impl Fn(usize) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let next = AtomicUsize::new(range.start);
    let work = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let outcome = numbers.take_while(|&number| number < range.end).try_for_each(&act);
        outcome.inspect_err(|_| next.store(range.end, Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let callers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        callers.into_iter().try_for_each(|caller| caller.join().expect("it does not panic"))
    })
}
