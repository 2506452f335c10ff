//! `holdfast-lab simulate-fleet`. Invariant: it succeeds only if every promise and budget was kept.

use std::time::Duration;

use anyhow::{Error, Result, ensure};
use clap::{Args, value_parser};
use holdfast_sim::{Costs, Fleet, StaggeredCut};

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
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Print a line of JSON for each stretch of the run, and one for the outcome.
    #[arg(long)]
    json: bool,
}

impl SimulateFleet {
    pub fn run(self) -> Result<()> {
        let Self {
            racks,
            servers,
            drives_per_server: drives,
            gateways,
            volumes,
            going_dark,
            seed,
            json,
        } = self;
        ensure!((3..=servers).contains(&racks), "give at least 3 racks, and a server for each");
        ensure!(gateways > 0 && volumes > 0, "give at least one gateway and one volume");
        let fleet = Fleet { racks, servers, drives, gateways, volumes, going_dark, seed };
        let mut tell = |costs: &Costs| match json {
            true => println!("{}", serde_json::json!(costs)),
            false => print_costs(costs, servers),
        };
        let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
        let report = fleet.simulate(&mut tell).map_err(Error::msg)?;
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
        Ok(())
    }
}

fn print_staggered_cut(cut: StaggeredCut) {
    println!(
        "In the staggered cut {} groups dropped a copy, and {} began to rebuild from a single one. \
         Then {} drives never returned, which left {} groups with one counted copy. {} groups lost \
         two drives, and {} wait for an operator, with {} volumes. \
         All other guests were served {:.1} s after the power returned.",
        cut.groups_degraded,
        cut.groups_rebuilding_from_one_copy,
        cut.drives_lost,
        cut.groups_left_with_one_voter,
        cut.groups_that_lost_two_drives,
        cut.groups_waiting,
        cut.volumes_waiting,
        cut.restart_s
    );
}

fn print_costs(costs: &Costs, servers: usize) {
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
