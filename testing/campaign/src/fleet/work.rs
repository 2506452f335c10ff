//! How much of a core the busiest manager takes over one phase.
//!
//! Invariant: the thread that decides is counted apart, since that one cannot be given a second core.

use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::Serialize;

use super::timed;
use crate::{Cluster, Process, Role};

#[derive(Clone, Copy, Serialize)]
pub struct Work {
    pub phase: &'static str,
    pub took_s: f64,
    pub busiest_cpu_s: f64,
    /// The same manager's other threads.
    pub beside_it_cpu_s: f64,
}

impl Work {
    pub fn of(
        cluster: &Cluster,
        phase: &'static str,
        act: &dyn Fn() -> Result<()>,
    ) -> Result<Self> {
        let mut managers = cluster.processes()?;
        managers.retain(|it| it.role == Role::Manager);
        let used = || managers.iter().map(cpu_time).collect::<Option<Vec<_>>>();
        let (before, took, after) = (used(), timed(act)?, used());
        let (before, after) = before.zip(after).context("a manager has stopped")?;
        let busiest = after
            .into_iter()
            .zip(before)
            .map(|(after, before)| [0, 1].map(|it| after[it].saturating_sub(before[it])))
            .max();
        let [busiest_cpu_s, beside_it_cpu_s] =
            busiest.unwrap_or_default().map(|it| it.as_secs_f64());
        Ok(Self { phase, took_s: took.as_secs_f64(), busiest_cpu_s, beside_it_cpu_s })
    }
}

/// Of its first thread, and of all the others.
fn cpu_time(process: &Process) -> Option<[Duration; 2]> {
    let of = |task: PathBuf| {
        let figures = fs::read_to_string(task.join("schedstat")).ok()?;
        Some(Duration::from_nanos(figures.split(' ').next()?.parse().ok()?))
    };
    let folder = PathBuf::from(format!("/proc/{}", process.pid?));
    let tasks = fs::read_dir(folder.join("task")).ok()?;
    let first = of(folder)?;
    Some([first, tasks.filter_map(|it| of(it.ok()?.path())).sum::<Duration>() - first])
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { phase, took_s, busiest_cpu_s, beside_it_cpu_s } = self;
        write!(
            f,
            "{phase}: {took_s:.1} s, of which the busiest manager decided for {busiest_cpu_s:.2}, and its other threads ran for {beside_it_cpu_s:.2}"
        )
    }
}
