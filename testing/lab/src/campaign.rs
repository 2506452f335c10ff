//! `holdfast-lab campaign` and `holdfast-lab stall`.
//!
//! Invariant: each makes a throwaway cluster of its own, and never touches the one that is named.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, ValueEnum, value_parser};
use holdfast_campaign::stall::{self, Failure};
use holdfast_campaign::{Drives, Spec, campaign};
use holdfast_verify::Workload;

use holdfast::units::parse_size;

#[derive(Args)]
pub struct Campaign {
    /// Chooses the faults and the requests. Timing still differs from run to run.
    #[arg(long)]
    seed: u64,
    /// How long to go on starting rounds of faults.
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Stop sooner, after this many rounds.
    #[arg(long)]
    rounds: Option<u64>,
    /// `cached` is the production path over nbdkit's write-back cache, which a power cut drops.
    #[arg(long, default_value = "sim")]
    drive_kind: CuttableDrives,
    /// Do without network namespaces, which need root.
    #[arg(long)]
    no_partitions: bool,
    /// Do without the operator who makes, reads, clones and deletes snapshots all the while.
    #[arg(long)]
    no_snapshots: bool,
    /// Every third one is write-through.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    volumes: u16,
    /// Requests per second on each volume, at most.
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    shape: Shape,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Stall {
    /// Commits per second over all volumes. The budgets are for half of the peak rate.
    #[arg(long)]
    rate: f64,
    /// What to break; by default, all that the drives allow.
    #[arg(long = "failure", value_name = "FAILURE", value_parser = failure_parser())]
    failures: Vec<Failure>,
    /// How often to try each.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    tries: u16,
    /// Only a simulated drive can be made silent or slow.
    #[arg(long, default_value = "sim")]
    drive_kind: TimedDrives,
    /// How many volumes share the load.
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    volumes: u16,
    #[command(flatten)]
    shape: Shape,
    /// Print every try as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
#[command(next_help_heading = "The cluster")]
struct Shape {
    /// Where to make its folder, which is kept if the run fails [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[arg(long, default_value_t = 3)]
    racks: usize,
    #[arg(long, default_value_t = 1)]
    servers_per_rack: usize,
    #[arg(long, default_value_t = 2)]
    drives_per_server: usize,
    #[arg(long, default_value = "512M" , value_parser = parse_size)]
    drive_size: u64,
    /// Further options for `holdfast local up`.
    #[arg(last = true)]
    options: Vec<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum CuttableDrives {
    Sim,
    // Tests the production drive path, under a cache that is not our code; the gain was not
    // measured. No reason for the default is recorded, but this needs nbdkit and nbdfuse. Choose it
    // after a change to that path. journal/independent-check.md lists its runs.
    Cached,
}

#[derive(Clone, Copy, ValueEnum)]
enum TimedDrives {
    Sim,
    File,
}

fn failure_parser() -> impl TypedValueParser<Value = Failure> {
    PossibleValuesParser::new(Failure::ALL.map(Failure::name)).try_map(|name| {
        Failure::ALL.into_iter().find(|failure| failure.name() == name).ok_or("unknown failure")
    })
}

impl Shape {
    fn spec(self, drives: Drives, namespaces: bool) -> anyhow::Result<Spec> {
        let Self { dir, racks, servers_per_rack, drives_per_server, drive_size, options } = self;
        Ok(Spec {
            program: crate::product()?,
            etcd_in_memory: dir.is_none(),
            parent: dir.unwrap_or_else(std::env::temp_dir),
            racks,
            servers_per_rack,
            drives_per_server,
            drive_bytes: drive_size,
            drives,
            cut: Default::default(),
            namespaces,
            logs_activity: false,
            options,
        })
    }
}

impl Campaign {
    pub fn run(self) -> anyhow::Result<()> {
        let drives = match self.drive_kind {
            CuttableDrives::Sim => Drives::Sim,
            CuttableDrives::Cached => Drives::Cached,
        };
        let report = campaign::run(&campaign::Plan {
            spec: self.shape.spec(drives, !self.no_partitions)?,
            volumes: self.volumes.into(),
            workload: Workload { seed: self.seed, rate: Some(self.rate), ..Workload::default() },
            duration: self.duration,
            rounds: self.rounds.unwrap_or(u64::MAX),
            snapshots: !self.no_snapshots,
        })?;
        if self.json {
            println!("{}", serde_json::to_string_pretty(&report)?);
            return Ok(());
        }
        println!("seed {} passed {} rounds of faults:", report.seed, report.rounds);
        for (kind, count) in report.faults.iter().chain(&report.deeds) {
            println!("{count:6}  {kind}");
        }
        println!("{}", report.verdict);
        Ok(())
    }
}

impl Stall {
    pub fn run(mut self) -> anyhow::Result<()> {
        let drives = match self.drive_kind {
            TimedDrives::Sim => Drives::Sim,
            TimedDrives::File => Drives::File,
        };
        if self.failures.is_empty() {
            self.failures.extend(Failure::ALL);
            self.failures.retain(|it| drives == Drives::Sim || !it.needs_simulated_drives());
        }
        let results = stall::run(&stall::Plan {
            spec: self.shape.spec(drives, false)?,
            volumes: self.volumes.into(),
            rate: self.rate,
            tries: self.tries.into(),
            failures: self.failures,
        })?;
        let worst = |tries: &[u64]| tries.iter().copied().max().unwrap_or(0);
        if self.json {
            println!("{}", serde_json::to_string_pretty(&results)?);
        } else {
            println!(
                "Longest stall in ms, worst of {} tries at {} commits/s",
                self.tries, self.rate
            );
            println!("{:20}{:>12}{:>12}{:>12}", "failure", "on failure", "on return", "budget");
            for stalls in &results {
                let (name, budget) = (stalls.failure.name(), stalls.failure.budget().as_millis());
                let (failed, back) = (worst(&stalls.on_failure_ms), worst(&stalls.on_return_ms));
                println!("{name:20}{failed:12}{back:12}{budget:12}");
            }
        }
        let within = |it: &stall::Stalls| {
            Duration::from_millis(worst(&it.on_failure_ms)) <= it.failure.budget()
        };
        ensure!(results.iter().all(within), "a stall was over its budget");
        Ok(())
    }
}
