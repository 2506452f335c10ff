//! `holdfast drive`. Invariant: it takes the drive's lock, so it cannot run beside a server, and it
//! erases nothing without `--force`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, value_parser};
use holdfast_block::{BLOCK_BYTES, DriveId};
use holdfast_drive::{Kind, sim};
use holdfast_map::PoolId;
use holdfast_offline::bench::{self, Load, Plan, Report, Timings};
use holdfast_offline::{NewStore, Summary};
use holdfast_runtime::{ClusterFile, entropy};
use holdfast_store::{Audit, Identity, Owner};
use holdfast_trust::Role;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;

use super::host_id::HostIdFlag;
use super::sync_method::SyncMethodFlag;
use super::tears::{CutFlag, Tears};
use crate::units::{format_size, parse_size};

/// More damaged objects than this are listed only with `--json`.
const MOST_LISTED: usize = 20;
/// From here on a drive has all its rows of metadata, and room for a paused merge in each of its groups.
const SMALLEST_FOR_SERVICE: u64 = 32 << 30;

#[derive(Args)]
pub struct Drive {
    #[command(subcommand)]
    action: Action,
    /// Print the result as JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Action {
    /// Write an empty store for this cluster, and give the drive to this machine.
    Format {
        /// A block device or a file.
        path: PathBuf,
        /// Make a new file of this size first, such as 2G.
        #[arg(long, value_parser = parse_size)]
        size: Option<u64>,
        /// Erase whatever the drive holds.
        #[arg(long)]
        force: bool,
        /// The pool that it is in until it is formatted again. [default: `default`, unless it replaces a drive of another]
        #[arg(long, value_name = "NAME", value_parser = super::pool::parse_name)]
        pool: Option<String>,
        /// What a power cut leaves on this model. `holdfast drive pull-test` finds out.
        #[arg(long, value_enum, default_value_t)]
        tears: Tears,
        #[command(flatten)]
        owner: NewOwner,
    },
    /// Change what drives are declared to do in a power cut. They keep all that they hold. Their
    /// server must be off.
    Set {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        #[arg(long, value_enum)]
        tears: Tears,
    },
    /// Give drives to this server, with all that they hold: after they have been moved here, or the
    /// server has been renamed or reinstalled. The server that had them must be off.
    Adopt {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// They were copied from other devices or files, which have not run since. If those have,
        /// saved blocks can read as older data.
        // Lets a cluster start whose drives have all been copied. Off because nothing else shows that a
        // duplicate is current (journal/whose-drive-it-is.md). Give it when `status` asks, and it is true.
        #[arg(long)]
        newest: bool,
        #[command(flatten)]
        owner: NewOwner,
    },
    /// Show whose drive it is and what it holds. Changes nothing.
    Inspect { path: PathBuf },
    /// Verify every block and the free-space accounting. Changes nothing; fails if anything is wrong.
    Check {
        path: PathBuf,
        /// Read only the index, not the data.
        #[arg(long)]
        quick: bool,
    },
    /// Keep, drop or tear what is in the caches of simulated drives, whose server has been killed.
    PowerCut {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        #[command(flatten)]
        kind: CutFlag,
    },
    /// Measure the store alone, in steady state, on a scratch file.
    Bench(Bench),
    /// Find out whether a spare drive lies about flushes or tears dirtily, by pulling its plug.
    #[command(subcommand)]
    PullTest(super::pull_test::Step),
}

#[derive(Args)]
struct NewOwner {
    /// The server that is to have it. [default: the first on this machine that lists it]
    #[arg(long, value_parser = |name: &str| holdfast_trust::Identity::new(Role::Server, name))]
    name: Option<holdfast_trust::Identity>,
    #[command(flatten)]
    host: HostIdFlag,
}

impl NewOwner {
    fn get(&self) -> Result<Owner> {
        Ok(Owner { host: self.host.get()?, server: self.name.as_ref().map(|it| it.name().into()) })
    }
}

#[derive(Args)]
struct Bench {
    /// Where to make the scratch file.
    dir: PathBuf,
    #[arg(long, value_parser = parse_size, default_value = "5.25G")]
    size: u64,
    /// The share of the capacity to fill.
    #[arg(long, value_name = "PERCENT", default_value_t = 80, value_parser = value_parser!(u64).range(1..100))]
    fill: u64,
    /// How many times to overwrite the data at random before measuring.
    #[arg(long, value_name = "TIMES", default_value_t = 2.0)]
    overwrites: f64,
    /// Measure what compaction is worth, by going without it.
    // Small writes were faster without it: 80,667 a second against 74,293 at depth 64, in one run
    // each of an earlier design (journal/store-compaction.md). Compaction stays, because a store
    // without it never recovers once a flood has scattered its free space
    // (journal/store-ageing.md). Give this only to repeat that comparison.
    #[arg(long)]
    no_compaction: bool,
    /// Numbers of 4 KiB writes to keep outstanding.
    #[arg(long, value_delimiter = ',', default_value = "64,16,1", value_parser = value_parser!(u16).range(1..))]
    depth: Vec<u16>,
    /// Numbers of 4 KiB writes to start each second, whether or not earlier ones are done.
    #[arg(long, value_delimiter = ',', default_value = "20000,1670", value_parser = value_parser!(u32).range(1..))]
    rate: Vec<u32>,
    /// How long to measure each.
    #[arg(long, value_parser = crate::units::parse_duration, default_value = "10s")]
    duration: Duration,
    #[command(flatten)]
    sync: SyncMethodFlag,
}

impl Drive {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        match self.action {
            Action::Format { path, size, force, pool, tears, owner } => {
                let summary = format(
                    &path,
                    size,
                    force,
                    (owner.get()?, pool.unwrap_or_default()),
                    tears,
                    &ClusterFile::find(cluster)?,
                )?;
                if summary.size_bytes < SMALLEST_FOR_SERVICE {
                    eprintln!(
                        "warning: a drive under {} is only for trials. It keeps less room in reserve, \
                         so its groups can stall when it is full or has many volumes",
                        format_size(SMALLEST_FOR_SERVICE)
                    );
                }
                show(self.json, json!(summary), || print_summary(&summary));
            }
            Action::Adopt { paths, newest, owner } => {
                adopt(&paths, &owner.get()?, newest, &ClusterFile::find(cluster)?, self.json)?;
            }
            Action::Set { paths, tears } => declare(&paths, tears, self.json)?,
            Action::Inspect { path } => {
                let summary = holdfast_offline::inspect(&mut *open(&path)?)
                    .with_context(|| format!("cannot inspect {}", path.display()))?;
                show(self.json, json!(summary), || print_summary(&summary));
            }
            Action::Check { path, quick } => check(&path, !quick, self.json)?,
            Action::PowerCut { paths, kind } => {
                let mut report = sim::CutReport::default();
                for path in paths {
                    report += sim::power_cut(&path, kind.get(), entropy())?;
                }
                show(self.json, json!(report), || println!("{report}"));
            }
            Action::PullTest(step) => step.run(self.json)?,
            Action::Bench(bench) => {
                let report = bench.run()?;
                show(self.json, json!(report), || print_report(&report));
            }
        }
        Ok(())
    }
}

fn open(path: &Path) -> Result<Box<dyn holdfast_drive::Drive + Send>> {
    Ok(holdfast_drive::open(path, Kind::File)?)
}

fn show(as_json: bool, value: serde_json::Value, print_text: impl FnOnce()) {
    if as_json { println!("{value:#}") } else { print_text() }
}

fn format(
    path: &Path,
    size: Option<u64>,
    force: bool,
    (owner, pool): (Owner, String),
    tears: Tears,
    cluster: &ClusterFile,
) -> Result<Summary> {
    if let Some(bytes) = size {
        holdfast_drive::create(path, bytes, Kind::File)?;
    }
    let identity =
        Identity { cluster: cluster.id, drive: DriveId(entropy()), key: cluster.checksum_key() };
    let new = NewStore { identity, owner, pool, tears_cleanly: tears == Tears::Cleanly };
    holdfast_offline::format(&mut *open(path)?, new, force)
        .with_context(|| format!("cannot format {}", path.display()))
}

fn adopt(
    paths: &[PathBuf],
    owner: &Owner,
    is_newest: bool,
    cluster: &ClusterFile,
    as_json: bool,
) -> Result<()> {
    change_each(paths, "adopt", as_json, |path| {
        let was = holdfast_offline::adopt(&mut *open(path)?, cluster.id, owner, is_newest)?;
        let (path, drive) = (path.display().to_string(), was.drive.to_string());
        let said =
            format!("{path} belongs to {owner}. A server that lists it takes it up by itself.");
        Ok((said, json!({ "path": path, "drive": drive, "owner": owner, "was": was.owner })))
    })
}

fn declare(paths: &[PathBuf], tears: Tears, as_json: bool) -> Result<()> {
    let now = match tears {
        Tears::Dirtily => holdfast_offline::Tears::Dirtily,
        Tears::Cleanly => holdfast_offline::Tears::Cleanly,
    };
    change_each(paths, "change", as_json, |path| {
        let was = holdfast_offline::declare(&mut *open(path)?, tears == Tears::Cleanly)?;
        let path = path.display().to_string();
        let said = format!("{path} is taken to tear {}.", describe(now));
        Ok((said, json!({ "path": path, "tears": now, "was": was })))
    })
}

/// Each drive waits a few seconds, so they wait together. One that fails does not stop the others.
fn change_each(
    paths: &[PathBuf],
    verb: &str,
    as_json: bool,
    change: impl Fn(&Path) -> Result<(String, serde_json::Value)> + Sync,
) -> Result<()> {
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(paths.iter().map(|path| scope.spawn(|| change(path))));
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
    });
    let (mut changed, mut failures) = (Vec::new(), Vec::new());
    for (path, outcome) in paths.iter().zip(outcomes) {
        match outcome {
            Ok((said, result)) => {
                eprintln!("{said}");
                changed.push(result);
            }
            Err(error) => failures.push(format!("cannot {verb} {}: {error:#}", path.display())),
        }
    }
    show(as_json, json!(changed), || {});
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn check(path: &Path, with_data: bool, as_json: bool) -> Result<()> {
    let style =
        ProgressStyle::with_template("checking {wide_bar} {pos}/{len} objects, {eta} left")?;
    let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
    let progress = move |done, all| {
        bar.set_length(all);
        bar.set_position(done);
    };
    let (summary, audit) = holdfast_offline::check(&mut *open(path)?, with_data, progress)
        .with_context(|| format!("cannot check {}", path.display()))?;
    show(as_json, json!({ "store": summary, "audit": audit }), || print_audit(&audit));
    ensure!(
        audit.is_sound(),
        "the drive's space accounting is wrong. Keep an image of it for a bug report, then format \
         it with --force so that the other copies rebuild it"
    );
    ensure!(
        audit.is_intact(),
        "the drive has damage. Start its server and run `holdfast scrub --wait` to repair it from \
         the other copies, and replace the drive if damage returns"
    );
    Ok(())
}

impl Bench {
    fn run(self) -> Result<Report> {
        let path = self.dir.join(format!("holdfast-bench-{}", std::process::id()));
        eprintln!("writing a {} file", format_size(self.size));
        holdfast_drive::create(&path, self.size, Kind::File)?;
        let drive = open(&path);
        // It stays open, and is gone however this process ends.
        std::fs::remove_file(&path)?;
        let mut drive = drive?;
        let sync_method = drive.sync_method(self.sync.wanted());
        eprintln!("committing by {sync_method}");
        let depths = self.depth.into_iter().map(|depth| Load::Depth(depth.into()));
        let plan = Plan {
            fill_percent: self.fill,
            overwrites: self.overwrites,
            compaction: !self.no_compaction,
            loads: depths.chain(self.rate.into_iter().map(Load::Rate)).collect(),
            duration: self.duration,
            sync_method,
        };
        Ok(bench::run(&mut *drive, &plan, |stage| eprintln!("{stage}"))?)
    }
}

fn describe(tears: holdfast_offline::Tears) -> &'static str {
    match tears {
        holdfast_offline::Tears::Dirtily => "dirtily, so a commit takes two flushes",
        holdfast_offline::Tears::Cleanly => "cleanly, so a commit takes one flush",
        holdfast_offline::Tears::FoundDirty => {
            "dirtily, although declared otherwise, so a commit takes two flushes"
        }
    }
}

fn print_summary(summary: &Summary) {
    println!(
        "drive     {} of cluster {}, format {}",
        summary.drive, summary.cluster, summary.format
    );
    match &summary.owner {
        Some(owner) => println!("owner     {owner}"),
        None => println!("owner     none yet; it goes to the first server that lists it"),
    }
    if summary.pool != PoolId::DEFAULT_NAME {
        println!("pool      {}", summary.pool);
    }
    println!("size      {}", format_size(summary.size_bytes));
    println!(
        "used      {} of {}",
        format_size(summary.used_bytes),
        format_size(summary.capacity_bytes)
    );
    println!(
        "commits   by {}, unless the server's --sync-method says otherwise",
        summary.sync_method
    );
    println!("tears     {}", describe(summary.tears));
    println!("objects   about {}", summary.objects);
    println!("starts    {}", summary.starts);
    let memory = summary.peak_memory_bytes.map_or("?".into(), format_size);
    println!("opened    in {:.2}s, with {memory} of memory", summary.open_seconds);
    for group in &summary.groups {
        println!(
            "group     g{} at {}, {} rows of metadata",
            group.group, group.head, group.metadata_rows
        );
    }
}

fn print_audit(audit: &Audit) {
    let size = |blocks: u64| format_size(blocks * BLOCK_BYTES as u64);
    let (data, index) = (size(audit.data_blocks), size(audit.index_blocks));
    println!("{} objects, with {data} of data and {index} of index", audit.objects);
    let findings = [
        (audit.leaked, "blocks are allocated, yet unused"),
        (audit.wrong_sums, "saved sums disagree with the index"),
        (audit.lost_nodes, "index nodes have lost both copies"),
        (audit.doubly_used, "blocks are used twice"),
        (audit.unallocated, "blocks are used, yet free"),
        (
            audit.damaged_copies,
            "copies of superblocks, journal blocks, index nodes or pages are damaged",
        ),
        (audit.damaged.len() as u64, "objects are damaged"),
    ];
    for (count, finding) in findings.into_iter().filter(|(count, _)| *count > 0) {
        println!("{count} {finding}");
    }
    for (group, object) in audit.damaged.iter().take(MOST_LISTED) {
        println!(
            "  {group}: volume {}, layer {}, MiB {}",
            object.volume, object.layer, object.index
        );
    }
    if audit.is_sound() && audit.is_intact() {
        println!("no errors");
    }
}

fn print_report(report: &Report) {
    let timings = |name: String, t: &Timings| {
        format!(
            "{name:12} {:9.0} {:7} {:7} {:8} {:7} {:7.1}",
            t.writes_per_second,
            t.p50_micros,
            t.p99_micros,
            t.p999_micros,
            t.max_micros,
            t.cpu_micros_per_write
        )
    };
    println!(
        "load          writes/s  p50 µs  p99 µs p99.9 µs  max µs  CPU µs  written  (journal index  \
         moved)  requests"
    );
    println!("{}", timings("bare drive".into(), &report.bare_drive));
    for load in &report.loads {
        let name = match load.load {
            Load::Depth(depth) => format!("depth {depth}"),
            Load::Rate(rate) => format!("{rate}/s"),
        };
        println!(
            "{} {:7.2}× {:9.2} {:5.2} {:6.2} {:10.2}",
            timings(name, &load.timings),
            load.device_bytes_per_guest_byte,
            load.of_which_journal,
            load.of_which_index,
            load.of_which_compaction,
            load.requests_per_write
        );
    }
}
