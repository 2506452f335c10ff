//! How long guests wait when one thing fails.
//!
//! Invariant: each try starts from a healthy cluster under open-loop load, and the fault is not
//! mended until that load has ended. So the figure is that of failing over, never of coming back,
//! which is timed separately.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_drive::sim::{Faults, set_faults};
use holdfast_load::{Bench, Setup, Shape, Workload};
use serde::Serialize;

use crate::{Cluster, Drives, PATIENCE, Process, Role, Spec, rolling};

const SPAN: u64 = 32 << 20;
const BEFORE_FAULT: Duration = Duration::from_secs(1);
const AFTER_FAULT: Duration = Duration::from_secs(3);
/// Longer than a server takes to hand over, restart and catch up.
const AFTER_RESTART: Duration = Duration::from_secs(12);
const SLOW_DRIVE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Failure {
    /// The same load with no fault, to show what the machine itself adds.
    Nothing,
    KilledServer,
    SilentDrive,
    SlowDrive,
    SilentServer,
    /// A rack whose etcd member is a follower.
    SilentRack,
    SilentLeaderRack,
    /// Every process in turn, as in an upgrade.
    RollingRestart,
}

impl Failure {
    pub const ALL: [Self; 8] = [
        Self::Nothing,
        Self::KilledServer,
        Self::SilentDrive,
        Self::SlowDrive,
        Self::SilentServer,
        Self::SilentRack,
        Self::SilentLeaderRack,
        Self::RollingRestart,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Nothing => "nothing",
            Self::KilledServer => "killed-server",
            Self::SilentDrive => "silent-drive",
            Self::SlowDrive => "slow-drive",
            Self::SilentServer => "silent-server",
            Self::SilentRack => "silent-rack",
            Self::SilentLeaderRack => "silent-leader-rack",
            Self::RollingRestart => "rolling-restart",
        }
    }

    pub fn budget(self) -> Duration {
        match self {
            Self::Nothing | Self::KilledServer | Self::RollingRestart => Duration::from_millis(250),
            _ => Duration::from_secs(1),
        }
    }

    pub fn needs_simulated_drives(self) -> bool {
        matches!(self, Self::SilentDrive | Self::SlowDrive)
    }
}

pub struct Plan {
    pub spec: Spec,
    pub volumes: usize,
    /// Commits per second, over all volumes.
    pub rate: f64,
    pub tries: usize,
    pub failures: Vec<Failure>,
}

/// The longest that any request went unanswered, in each try.
#[derive(Serialize)]
pub struct Stalls {
    pub failure: Failure,
    pub on_failure_ms: Vec<u64>,
    pub on_return_ms: Vec<u64>,
}

pub fn run(plan: &Plan) -> Result<Vec<Stalls>> {
    ensure!(
        plan.spec.drives == Drives::Sim
            || !plan.failures.iter().any(|it| it.needs_simulated_drives()),
        "only a simulated drive can be made silent or slow"
    );
    let mut cluster = Cluster::up(plan.spec.clone())?;
    let create = |index| cluster.volume(&format!("vol{index}"), &format!("--size {SPAN}"));
    let uris = (0..plan.volumes).map(create).collect::<Result<_>>()?;
    let (threads, watched) = (None, Vec::new());
    let setup =
        Setup { span: SPAN, threads, spin: false, patience: PATIENCE, force: false, watched };
    let mut bench = Bench::open(uris, setup)?;
    bench.fill(|_| {})?;

    let mut results = Vec::new();
    for &failure in &plan.failures {
        let mut stalls = Stalls { failure, on_failure_ms: Vec::new(), on_return_ms: Vec::new() };
        for turn in 0..plan.tries {
            let (on_failure, on_return) = try_once(&mut cluster, &mut bench, plan, failure, turn)?;
            eprintln!("{}: {on_failure} ms, and {on_return} ms on its return", failure.name());
            stalls.on_failure_ms.push(on_failure);
            stalls.on_return_ms.push(on_return);
        }
        results.push(stalls);
    }
    bench.read_back(|_| {})?;
    cluster.finish()?;
    Ok(results)
}

fn try_once(
    cluster: &mut Cluster,
    bench: &mut Bench,
    plan: &Plan,
    failure: Failure,
    turn: usize,
) -> Result<(u64, u64)> {
    if failure == Failure::RollingRestart {
        return Ok((roll(cluster, bench, plan, turn)?, 0));
    }
    let processes = cluster.processes()?;
    let servers: Vec<&Process> = processes.iter().filter(|it| it.role == Role::Server).collect();
    let server = servers[turn % servers.len()];
    let drive = &server.drives[turn / servers.len() % server.drives.len()];
    let leader = cluster.etcd_leader()?;
    let wants_leader = failure == Failure::SilentLeaderRack;
    let racks = (1..=plan.spec.racks).filter(|&rack| leader.is_in_rack(rack) == wants_leader);
    let rack = racks.cycle().nth(turn).context("etcd's leader is in no rack")?;
    let rack = cluster.names(|process| process.is_in_rack(rack))?;

    let on_failure = longest_stall(bench, plan, turn, || match failure {
        Failure::Nothing | Failure::RollingRestart => Ok(()),
        Failure::KilledServer => cluster.kill(&[&server.name]),
        Failure::SilentDrive => Ok(set_faults(drive, Faults::hung())?),
        Failure::SlowDrive => Ok(set_faults(drive, Faults::slow(SLOW_DRIVE))?),
        Failure::SilentServer => cluster.freeze(&[&server.name]),
        Failure::SilentRack | Failure::SilentLeaderRack => cluster.freeze(&rack),
    })?;
    let on_return = longest_stall(bench, plan, turn, || {
        if failure.needs_simulated_drives() {
            set_faults(drive, Faults::default())?;
        }
        cluster.start(&cluster.out_of_action())
    })?;
    cluster.wait_healthy()?;
    Ok((on_failure, on_return))
}

fn roll(cluster: &mut Cluster, bench: &mut Bench, plan: &Plan, turn: usize) -> Result<u64> {
    let mut longest = 0;
    for process in rolling::in_order(cluster)? {
        let after = if process.role == Role::Server { AFTER_RESTART } else { AFTER_RESTART / 2 };
        let stall = longest_stall_until(bench, plan, turn, after, || {
            let began = Instant::now();
            rolling::restart(cluster, &process)?;
            ensure!(began.elapsed() < after, "{} restarted after the load", process.name);
            Ok(())
        })?;
        eprintln!("  {}: {stall} ms", process.name);
        longest = longest.max(stall);
    }
    Ok(longest)
}

fn longest_stall(
    bench: &mut Bench,
    plan: &Plan,
    turn: usize,
    event: impl FnOnce() -> Result<()>,
) -> Result<u64> {
    longest_stall_until(bench, plan, turn, AFTER_FAULT, event)
}

fn longest_stall_until(
    bench: &mut Bench,
    plan: &Plan,
    turn: usize,
    after: Duration,
    event: impl FnOnce() -> Result<()>,
) -> Result<u64> {
    let workload = Workload {
        shape: Shape::Skewed,
        rate: plan.rate,
        reads_per_commit: 0.2,
        clean_flush_rate: 200.0,
        depth: 128,
        warmup: BEFORE_FAULT / 2,
        duration: BEFORE_FAULT / 2 + after,
        interval: Duration::from_secs(1),
        seed: turn as u64,
    };
    thread::scope(|scope| {
        let load = scope.spawn(|| bench.run(&workload));
        thread::sleep(BEFORE_FAULT);
        event()?;
        Ok(load.join().expect("the load does not panic")?.longest_stall_us.div_ceil(1000))
    })
}
