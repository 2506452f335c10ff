//! `holdfast bench`. Invariant: figures are printed only after the read-back has passed.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use holdfast_load::{
    Bench, Bound, Error, Frontend, Problem, Report, Setup, Shape, WatchedProcess, Workload,
    highest_rate,
};
use holdfast_local::LocalCluster;
use holdfast_map::CacheMode;
use holdfast_nbd::client::Uri;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::{Client, Deletion};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use crate::units::{format_size, parse_duration, parse_size};

const GATEWAY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// The volumes to OVERWRITE, on any NBD server. An n in curly braces stands for 0, 1, ... up to
    /// --volumes. With none, it makes volumes on the cluster and deletes them afterwards.
    #[arg(value_name = "URI")]
    uris: Vec<String>,
    /// How many volumes to make, or how many a URI with an n in curly braces stands for.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    volumes: u16,
    /// Print JSON, which adds each volume's figures and a time series.
    #[arg(long)]
    json: bool,
    /// Overwrite volumes even if they hold data that no benchmark wrote.
    #[arg(long)]
    force: bool,
    /// Measure over vhost-user-blk instead of NBD. The volumes must be a Holdfast gateway's, on this host.
    // The median commit was 11 to 17% shorter than over NBD. Off because NBD works with any server.
    // Turn it on to measure what vhost-user guests get. See journal/vhost-user.md.
    #[arg(long)]
    vhost_user: bool,

    /// `uniform` or `skewed` commits of 4 KiB, or a `database`'s log, checkpoints and reads.
    #[arg(long, default_value = "skewed", help_heading = "Workload")]
    shape: Shape,
    /// Commits due per second, over all volumes. A search starts from it.
    #[arg(long, default_value_t = 2000.0, help_heading = "Workload")]
    rate: f64,
    /// Reads for each commit [default: 0.1, or 0.5 for a database].
    #[arg(long, help_heading = "Workload")]
    reads: Option<f64>,
    /// How often per second each volume flushes, if it has nothing to flush.
    #[arg(long, default_value_t = 20.0, value_name = "RATE", help_heading = "Workload")]
    clean_flushes: f64,
    /// The most that a volume has outstanding. Further work waits, with its clock running.
    #[arg(long, default_value_t = 128, help_heading = "Workload")]
    depth: usize,
    /// The most bytes to use of each volume [default: 1G, or 64M for the volumes that it makes].
    #[arg(long, value_parser = parse_size, help_heading = "Workload")]
    span: Option<u64>,
    /// Do not write the whole span first. Reads then go to what the run itself wrote.
    // Saves the time of the fill, which was not measured. No reason for the default is recorded,
    // but without a fill, reads reach only what the run wrote. Give it for volumes that are filled
    // already. No journal entry covers it; see docs/guides/benchmarking.md.
    #[arg(long, help_heading = "Workload")]
    no_fill: bool,
    /// Fixes the due times. The data is new in every run regardless.
    #[arg(long, default_value_t = 1, help_heading = "Workload")]
    seed: u64,

    /// How long to measure (each trial of a search).
    #[arg(long, default_value = "10s", value_parser = parse_duration, help_heading = "Measuring")]
    duration: Duration,
    /// How long to run before measuring.
    #[arg(long, default_value = "1s", value_parser = parse_duration, help_heading = "Measuring")]
    warmup: Duration,
    /// Begin the warm-up at this Unix time, so that several machines measure together.
    #[arg(long, value_name = "SECONDS", value_parser = parse_moment, help_heading = "Measuring")]
    start_at: Option<SystemTime>,
    /// Add each point's histogram to the time series, so that machines' results can be merged.
    #[arg(long, requires = "json", help_heading = "Measuring")]
    histograms: bool,
    /// Search for the highest rate whose commit p99 is within this, such as 1ms.
    #[arg(long, value_name = "WAIT", value_parser = parse_duration, help_heading = "Measuring")]
    max_p99: Option<Duration>,
    /// Hold the worst volume to --max-p99, rather than all commits together.
    // Finds the rate that the unluckiest volume bears. Off because that volume's p99 is mostly
    // noise in a short run: 787 µs against 397 overall, from 170 commits. Turn it on in runs that
    // are long enough for the quietest volume. See journal/main-job.md.
    #[arg(long, requires = "max_p99", help_heading = "Measuring")]
    per_volume: bool,
    /// The width of a point in the time series [default: 100ms, or a thousandth of a long run].
    #[arg(long, value_parser = parse_duration, help_heading = "Measuring")]
    interval: Option<Duration>,
    /// Also report this process's CPU per write. Repeat it; those that share a name are summed.
    #[arg(long, value_name = "[NAME=]PID", help_heading = "Measuring")]
    pid: Vec<WatchedProcess>,
    /// Generator threads [default: one per 10,000 commits/s, up to a quarter of the cores].
    #[arg(long, help_heading = "Measuring")]
    threads: Option<usize>,
    /// Poll instead of sleeping: more punctual, but each thread takes a whole core.
    // At 2,000 commits a second it cut the generator's p99 lateness from 112 to 16 µs. Off because
    // its CPU for each write rose from 60 to 498 µs, which swamps the machine's figure. Turn it on
    // when waits matter and CPU does not. See journal/main-job.md.
    #[arg(long, help_heading = "Measuring")]
    spin: bool,
    /// Fail if a request goes unanswered for this long, reconnections included.
    #[arg(long, default_value = "120s", value_parser = parse_duration, help_heading = "Measuring")]
    patience: Duration,
}

pub fn run(mut args: Args, cluster: Option<&Path>) -> anyhow::Result<()> {
    args.workload(args.rate).check()?;
    if !args.uris.is_empty() {
        return measure(&args, args.expand_uris()?, args.span.unwrap_or(1 << 30));
    }
    let path = ClusterFile::locate(cluster).context("name some NBD URIs, or a cluster")?;
    let mut scratch =
        Scratch { client: Client::new(&ClusterFile::find(Some(&path))?), names: vec![] };
    if args.pid.is_empty() {
        args.pid = local_processes(&std::path::absolute(&path)?.with_file_name(""));
    }
    let span = args.span.unwrap_or(64 << 20);
    let uris = (0..args.volumes).map(|n| scratch.add(n, span)).collect::<Result<_, _>>()?;
    let outcome = measure(&args, uris, span);
    if let Err(error) = &outcome
        && let Some(Error::Volume { problem: Problem::WrongData { .. }, .. }) = error.downcast_ref()
    {
        eprintln!("Kept as evidence: {}", std::mem::take(&mut scratch.names).join(" "));
    }
    outcome
}

/// Volumes made for one benchmark, and deleted with it.
struct Scratch {
    client: Client,
    names: Vec<String>,
}

impl Scratch {
    fn add(&mut self, n: u16, size: u64) -> anyhow::Result<Uri> {
        let name = format!("bench-{}-{n}", std::process::id());
        self.client.create(&name, size, CacheMode::WriteBack)?;
        self.names.push(name.clone());
        Ok(self.client.uri(&name, GATEWAY_TIMEOUT)?.parse()?)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        while let Some(name) = self.names.last() {
            if let Err(error) = self.client.delete(
                name,
                Deletion { force: true, with_snapshots: false, purge: true },
                GATEWAY_TIMEOUT,
            ) {
                let left = self.names.join(" ");
                return eprintln!(
                    "{error}\nUse `holdfast volume delete --purge` on each of: {left}"
                );
            }
            self.names.pop();
        }
    }
}

/// The running processes by role, if the folder is that of a cluster on this machine.
fn local_processes(dir: &Path) -> Vec<WatchedProcess> {
    let processes = LocalCluster::open(dir).map(|cluster| cluster.list()).unwrap_or_default();
    let watched = processes.iter().filter_map(|process| {
        Some(WatchedProcess { name: process.role.to_string(), pid: process.pid?.try_into().ok()? })
    });
    watched.collect()
}

fn measure(args: &Args, uris: Vec<Uri>, span: u64) -> anyhow::Result<()> {
    let setup = Setup {
        span,
        threads: args.threads,
        spin: args.spin,
        patience: args.patience,
        force: args.force,
        watched: args.pid.clone(),
    };
    let mut bench = Bench::open(uris, setup)?;
    bench.set_frontend(if args.vhost_user { Frontend::VhostUser } else { Frontend::Nbd });
    if !args.no_fill {
        bench.fill(progress("filling", bench.span()))?;
    }
    if let Some(wait) = args.start_at.and_then(|at| at.duration_since(SystemTime::now()).ok()) {
        std::thread::sleep(wait);
    }
    let mut trials = Vec::new();
    let report = match args.max_p99 {
        Some(p99) => search(&mut bench, args, p99, &mut trials)?,
        None => {
            eprintln!("running for {:?}", args.warmup + args.duration);
            Some(bench.run(&args.workload(args.rate))?)
        }
    };
    let checked = bench.read_back(progress("reading back", bench.span()))?;
    let mut report = report.context("no rate that was tried met the bound; raise --max-p99")?;
    if !args.histograms {
        report.series.iter_mut().for_each(|point| point.histogram_us.clear());
    }
    if args.json {
        let mut json = serde_json::to_value(&report)?;
        json["read_back_bytes"] = checked.into();
        json["caveat"] = report.caveat().into();
        json["trials"] = trials.into();
        println!("{json}");
    } else {
        println!("{report}\nread back       {}, all correct", format_size(checked));
    }
    Ok(())
}

fn search(
    bench: &mut Bench,
    args: &Args,
    p99: Duration,
    trials: &mut Vec<serde_json::Value>,
) -> anyhow::Result<Option<Report>> {
    let bound = Bound { p99, per_volume: args.per_volume };
    highest_rate(args.rate, |rate| {
        let report = bench.run(&args.workload(rate))?;
        let (met, worst_p99_us) = (bound.is_met_by(&report), report.worst_volume.commit.p99_us);
        eprintln!(
            "{rate:>9.0} commits/s: p99 {} µs, on the worst volume {worst_p99_us} µs: {}",
            report.commit.p99_us,
            if met { "within the bound" } else { "too slow" },
        );
        if let Some(caveat) = report.caveat().filter(|_| !met) {
            eprintln!("          but {caveat}");
        }
        trials.push(json!({
            "offered_commits_s": rate,
            "commits_s": report.commits_s,
            "commit": report.commit,
            "worst_volume_p99_us": worst_p99_us,
            "lateness": report.lateness,
            "generator_busy_percent": report.generator_busy_percent,
            "met": met,
        }));
        Ok(met.then_some(report))
    })
}

impl Args {
    fn expand_uris(&self) -> anyhow::Result<Vec<Uri>> {
        let mut uris = Vec::new();
        for text in &self.uris {
            for n in 0..if text.contains("{n}") { self.volumes } else { 1 } {
                uris.push(text.replace("{n}", &n.to_string()).parse()?);
            }
        }
        Ok(uris)
    }

    fn workload(&self, rate: f64) -> Workload {
        Workload {
            shape: self.shape,
            rate,
            reads_per_commit: self.reads.unwrap_or(if self.shape == Shape::Database {
                0.5
            } else {
                0.1
            }),
            clean_flush_rate: self.clean_flushes,
            depth: self.depth,
            warmup: self.warmup,
            duration: self.duration,
            interval: self.interval.unwrap_or(Duration::from_millis(100).max(self.duration / 1000)),
            seed: self.seed,
        }
    }
}

fn parse_moment(text: &str) -> Result<SystemTime, &'static str> {
    let since = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    since.and_then(|it| SystemTime::UNIX_EPOCH.checked_add(it)).ok_or("give what `date +%s` prints")
}

fn progress(doing: &'static str, bytes: u64) -> impl FnMut(u64) {
    let style =
        ProgressStyle::with_template("{msg} {wide_bar} {binary_bytes}/{binary_total_bytes}");
    let bar = ProgressBar::new(bytes).with_style(style.expect("the template is valid"));
    let bar = bar.with_message(doing).with_finish(ProgressFinish::AndClear);
    move |done| bar.set_position(done)
}
