//! `holdfast-lab simulate-fleet`. Invariant: it succeeds only if every promise and budget was kept.

use std::time::Duration;

use anyhow::{Error, Result, ensure};
use clap::{Args, value_parser};
use holdfast_sim::{Costs, Fleet, Hints, Limping, Peak, Spread, StaggeredCut};

const RACK_BUDGET: Duration = Duration::from_millis(500);
/// What a server that falls silent may cost a guest. One that limps must cost no more.
const SERVER_BUDGET: Duration = Duration::from_millis(150);

#[derive(Args)]
#[command(after_help = "docs/scale.md says how much time and memory it takes.")]
pub struct SimulateFleet {
    #[arg(long, default_value_t = 15)]
    racks: usize,
    #[arg(long, default_value_t = 300)]
    servers: usize,
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u16).range(1..))]
    drives_per_server: u16,
    #[arg(long, default_value_t = 1000)]
    gateways: usize,
    #[arg(long, default_value_t = 40_000)]
    volumes: usize,
    /// How long the last cut takes from its first rack to its last.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    going_dark: Duration,
    /// Make three servers limp while every guest commits, and cut no power.
    // Measures limps at full size: commit p99 was 7.6 ms before, 30 at first and 7.2 after ten
    // seconds. Off because it takes the place of the power cuts. Turn it on after a change to how
    // limps are handled. No journal entry covers this run; the figures are in docs/scale.md, and
    // the design is in journal/limping.md.
    #[arg(long)]
    limps: bool,
    /// Count the messages of a moment at peak load, with a flush every 5 ms on every volume, and cut no power.
    #[arg(long, conflicts_with = "limps")]
    peak: bool,
    /// Each volume names its hypervisor as it is created.
    #[arg(long, requires = "peak")]
    hints: bool,
    /// This share of the volumes is attached to another hypervisor than the one that it named.
    #[arg(long, requires = "hints", default_value_t = 0, value_name = "PERCENT")]
    migrated: usize,
    /// Each hypervisor gets all its volumes before the next gets any.
    #[arg(long, requires = "hints")]
    one_after_another: bool,
    /// Between any two processes.
    #[arg(long, requires = "peak", default_value = "100us", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    /// Drives take no time, where they would take 0.5 to 4 ms to flush.
    #[arg(long)]
    instant_drives: bool,
    /// How many copysets managers found, or one for each drive if that is more. A very large number
    /// gives each group its own [default: 3600]
    #[arg(long)]
    copysets: Option<usize>,
    /// With 16, a large cluster stripes volumes as widely as a small one [default: 4]
    #[arg(long)]
    fewest_groups_per_volume: Option<usize>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Print a line of JSON for each stretch of the run, and one for the outcome.
    #[arg(long)]
    json: bool,
}

impl SimulateFleet {
    pub fn run(self) -> Result<()> {
        let Self { racks, servers, gateways, volumes, json, .. } = self;
        ensure!((3..=servers).contains(&racks), "give at least 3 racks, and a server for each");
        ensure!(gateways > 0 && volumes > 0, "give at least one gateway and one volume");
        let fleet = Fleet {
            racks,
            servers,
            drives: self.drives_per_server,
            gateways,
            volumes,
            going_dark: self.going_dark,
            copysets: self.copysets,
            fewest_groups_per_volume: self.fewest_groups_per_volume,
            groups_per_volume: None,
            instant_drives: self.instant_drives,
            seed: self.seed,
        };
        let mut tell = |costs: &Costs| match json {
            true => println!("{}", serde_json::json!(costs)),
            false => print_costs(costs, servers),
        };
        let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
        if self.peak {
            let Self { migrated: percent_migrated, one_after_another, round_trip, .. } = self;
            let hints = self.hints.then_some(Hints { percent_migrated, one_after_another });
            return peak(fleet, Peak { hints, round_trip }, &mut tell, json);
        }
        if self.limps { limp(fleet, &mut tell, json) } else { cut_power(fleet, &mut tell, json) }
    }
}

fn cut_power(fleet: Fleet, tell: &mut dyn FnMut(&Costs), json: bool) -> Result<()> {
    let report = fleet.simulate(tell).map_err(Error::msg)?;
    if json {
        let outcome = serde_json::json!({
            "fleet": fleet,
            "groups": report.groups,
            "lost_from_caches": report.lost_from_caches,
            "restart_s": report.restart.as_secs_f64(),
            "staggered_cut": report.staggered_cut,
            "verdict": report.verdict,
        });
        println!("{outcome}");
    } else {
        println!(
            "{} groups. The cuts took {} writes from drives' caches. All guests were served \
             {:.1?} after the power returned.",
            report.groups, report.lost_from_caches, report.restart
        );
        print_staggered_cut(report.staggered_cut);
        println!("{}", report.verdict);
    }
    hold_to("the longest wait after a rack's cut", report.rack_cut_wait, RACK_BUDGET)
}

fn peak(fleet: Fleet, peak: Peak, tell: &mut dyn FnMut(&Costs), json: bool) -> Result<()> {
    let (costs, spread) = fleet.simulate_peak(peak, tell).map_err(Error::msg)?;
    if json {
        println!("{}", serde_json::json!({"fleet": fleet, "spread": spread}));
        return Ok(());
    }
    let (commit, flush) = (costs.replication_for_a_commit(), costs.checks_for_an_empty_flush());
    let Spread { fullest_drive, volumes_of_a_server: (mean, most), .. } = spread;
    println!(
        "A commit took {commit:.2} messages, and an empty flush {flush:.2}. There were {} commits and \
         {} flushes.\nThe fullest drive has {fullest_drive:.3} of the mean. A server has a part of \
         {mean:.0} volumes, and at most of {most}, or of {} of one gateway's.",
        costs.writes, costs.flushes, spread.most_of_a_gateway_on_a_server
    );
    Ok(())
}

fn limp(fleet: Fleet, tell: &mut dyn FnMut(&Costs), json: bool) -> Result<()> {
    let (limping, verdict) = fleet.simulate_limps(tell).map_err(Error::msg)?;
    let Limping { volumes_touched, calm_p99, first_p99, settled_p99, longest_wait } = limping;
    if json {
        println!("{}", serde_json::json!({"fleet": fleet, "limping": limping, "verdict": verdict}));
    } else {
        println!(
            "Three limping servers touched {volumes_touched} volumes. Their commit p99 went from \
             {calm_p99:.1?} to {first_p99:.1?}, and was {settled_p99:.1?} after ten seconds. No \
             request waited over {longest_wait:.1?}.\n{verdict}"
        );
    }
    hold_to("commit p99", settled_p99, calm_p99 * 2)?;
    hold_to("the longest wait", longest_wait, SERVER_BUDGET)
}

fn hold_to(what: &str, took: Duration, budget: Duration) -> Result<()> {
    ensure!(took <= budget, "{what} was {took:?}, against a budget of {budget:?}");
    Ok(())
}

fn print_staggered_cut(cut: StaggeredCut) {
    println!(
        "In the staggered cut {} groups dropped a copy, and {} began to rebuild from a single one. \
         There were {} sets of three drives whose loss would have lost data. \
         Then {} drives never returned, which left {} groups with one counted copy. {} groups lost \
         two drives, and {} wait for an operator, with {} volumes. \
         All other guests were served {:.1} s after the power returned. \
         Once the operator had trusted what was left, {} groups had been restored from an old copy \
         and a witness, and {} were lost.",
        cut.groups_degraded,
        cut.groups_rebuilding_from_one_copy,
        cut.fatal_triples,
        cut.drives_lost,
        cut.groups_left_with_one_voter,
        cut.groups_that_lost_two_drives,
        cut.groups_waiting,
        cut.volumes_waiting,
        cut.restart_s,
        cut.groups_restored_from_a_witness,
        cut.groups_lost
    );
}

pub fn print_costs(costs: &Costs, servers: usize) {
    let Costs { name, seconds, longest_wait, connections, dials, .. } = costs;
    println!(
        "{name}: {seconds:.1} s; longest wait {longest_wait:.1?}; {dials} dials, {connections} \
         connections ({} of gateways); etcd {} transactions, {} bytes written, {} loaded",
        costs.gateway_connections,
        costs.etcd_transactions,
        costs.etcd_written_bytes,
        costs.etcd_loaded_bytes
    );
    let server_seconds = seconds * servers as f64;
    for (kind, count) in costs.kinds().into_iter().chain([("all", costs.total())]) {
        println!(
            "  {kind:12}{:>11} messages{:>9.1} MB; for each server{:>8.0} a second{:>9.1} kB/s",
            count.messages,
            count.bytes as f64 / 1e6,
            count.messages as f64 / server_seconds,
            count.bytes as f64 / 1e3 / server_seconds
        );
    }
    println!();
}
