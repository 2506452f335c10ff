//! How much of a core the busiest manager takes over one phase.
//!
//! Invariant: only the thread that decides is counted, since that one cannot be given a second core.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;

use super::timed;
use crate::{Cluster, Process, Role};

#[derive(Clone, Copy, Serialize)]
pub struct Work {
    pub phase: &'static str,
    pub took_s: f64,
    pub busiest_cpu_s: f64,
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
        let busiest = after.into_iter().zip(before).map(|(after, before)| after - before).max();
        let busiest_cpu_s = busiest.unwrap_or_default().as_secs_f64();
        Ok(Self { phase, took_s: took.as_secs_f64(), busiest_cpu_s })
    }
}

/// Of its first thread.
fn cpu_time(process: &Process) -> Option<Duration> {
    let figures = std::fs::read_to_string(format!("/proc/{}/schedstat", process.pid?)).ok()?;
    Some(Duration::from_nanos(figures.split(' ').next()?.parse().ok()?))
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { phase, took_s, busiest_cpu_s } = self;
        write!(f, "{phase}: {took_s:.1} s, of which the busiest manager ran for {busiest_cpu_s:.2}")
    }
}
