//! `holdfast-lab`: experiments on Holdfast, for its developers. It is not packaged.
//!
//! Invariant: no experiment touches an existing cluster. Each one simulates its own, or starts a
//! throwaway one with the `holdfast` program that was built beside this one.

mod campaign;
mod disaster;
mod figures;
mod fleet;
mod guest_options;
mod guests;
mod large_map;
mod migrations;
mod simulate;
mod simulate_fleet;
mod simulate_overload;
mod upgrade;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;
use holdfast::{LogFormat, start_logging};

/// The same as the product's, so that simulations take the same time and memory as in a server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Experiments on Holdfast: simulations, fault injection and measurements at scale.
#[derive(Parser)]
#[command(name = "holdfast-lab", version)]
enum Experiment {
    /// Break a throwaway cluster in ways drawn from a seed, under verified load.
    Campaign(campaign::Campaign),
    /// Cut a throwaway cluster's power in a flush storm, in compaction or in a rebuild.
    Disaster(disaster::Disaster),
    /// Cut a throwaway cluster's power under a database in a real virtual machine.
    Guests(guests::Guests),
    /// Migrate a real virtual machine back and forth on a throwaway cluster, while things fail.
    Migrations(migrations::Migrations),
    /// Time how long guests wait when a drive, server or rack of a throwaway cluster fails.
    Stall(campaign::Stall),
    /// Upgrade a throwaway cluster, roll it back, upgrade it again and finish, under verified load.
    Upgrade(upgrade::Upgrade),
    /// Run 300 servers and 40,000 volumes on this machine, and time the managers and etcd.
    Fleet(fleet::Fleet),
    /// Give a small cluster 40,000 volumes of 100 snapshots, cut its power, and time the managers.
    LargeMap(large_map::LargeMap),
    /// Run whole clusters through faults in virtual time, each from one seed.
    Simulate(simulate::Simulate),
    /// Count what idling and power cuts cost a fleet of hundreds of servers, in virtual time.
    SimulateFleet(simulate_fleet::SimulateFleet),
    /// Offer a fleet more than its network carries, in virtual time.
    SimulateOverload(simulate_overload::SimulateOverload),
}

impl Experiment {
    fn run(self) -> Result<()> {
        match self {
            Self::Campaign(experiment) => experiment.run(),
            Self::Disaster(experiment) => experiment.run(),
            Self::Guests(experiment) => experiment.run(),
            Self::Migrations(experiment) => experiment.run(),
            Self::Stall(experiment) => experiment.run(),
            Self::Upgrade(experiment) => experiment.run(),
            Self::Fleet(experiment) => experiment.run(),
            Self::LargeMap(experiment) => experiment.run(),
            Self::Simulate(experiment) => experiment.run(),
            Self::SimulateOverload(experiment) => experiment.run(),
            Self::SimulateFleet(experiment) => experiment.run(),
        }
    }
}

fn main() -> ExitCode {
    start_logging(LogFormat::Text);
    match Experiment::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("holdfast-lab: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// The `holdfast` program that experiments on real processes run.
fn product() -> Result<PathBuf> {
    let program = std::env::current_exe()?.with_file_name("holdfast");
    ensure!(program.exists(), "{} is missing; `cargo build --release` makes it", program.display());
    Ok(program)
}
