//! `holdfast-lab simulate-overload`. Invariant: it succeeds only if every promise was kept, and every guest answered.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Error, Result, ensure};
use clap::{Args, value_parser};
use holdfast_sim::{Capacity, Congested, Congestion, Costs, Fleet};

use crate::simulate_fleet::print_costs;

#[derive(Args)]
pub struct SimulateOverload {
    /// Each has a gateway beside it.
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u16).range(3..))]
    servers: u16,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    drives_per_server: u16,
    #[arg(long, default_value_t = 133, value_parser = value_parser!(u16).range(2..))]
    volumes_per_gateway: u16,
    /// Of one queue that all traffic shares.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    megabits: Option<u64>,
    /// What that queue carries in a second, however small they are.
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u64).range(1..))]
    packets: u64,
    /// What each machine sends and receives in a second.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    machine_packets: Option<u64>,
    /// Of the way to and from one rack's servers.
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    slow_rack_megabits: Option<u64>,
    /// A queue drops what it would keep waiting for longer.
    #[arg(long, default_value = "90ms", value_parser = humantime::parse_duration)]
    depth: Duration,
    /// The share of packets that is lost besides.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Of the empty network.
    #[arg(long, default_value = "0ms", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    /// The share of the time for which a process has no core.
    #[arg(long, default_value_t = 0.0)]
    stolen: f64,
    /// So many machines have half the speed, and stop for 50 to 300 ms in a third of the time.
    #[arg(long, default_value_t = 0)]
    starved_machines: usize,
    /// What a shard or a lane computes for each message.
    #[arg(long, default_value = "0us", value_parser = humantime::parse_duration)]
    for_each_message: Duration,
    /// What each drive does in a second.
    #[arg(long)]
    drive_requests: Option<NonZeroU32>,
    /// Commits offered in each second.
    #[arg(long, default_value_t = 25_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long to wait for the last answers after that.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// Cut one server's power half way through.
    #[arg(long)]
    cut_a_server: bool,
    /// Begin the load as the site returns from a power cut, with one server limping and 1% of the drives dead.
    #[arg(long)]
    site_returns: bool,
    /// Let one guest on each gateway come late and write one request at a time, as `holdfast verify` does at first.
    #[arg(long)]
    visitors_erase: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl SimulateOverload {
    pub fn run(self) -> Result<()> {
        let (servers, depth) = (usize::from(self.servers), self.depth);
        let fleet = Fleet {
            racks: servers.min(12),
            servers,
            drives: self.drives_per_server,
            gateways: servers,
            volumes: servers * usize::from(self.volumes_per_gateway),
            going_dark: Duration::ZERO,
            copysets: None,
            fewest_groups_per_volume: None,
            groups_per_volume: Some(4),
            instant_drives: true,
            seed: self.seed,
        };
        let of_bytes = |megabits| Capacity { megabits, packets: self.packets, depth };
        let congestion = Congestion {
            shared: self.megabits.map(of_bytes),
            each_machine: self.machine_packets.map(|packets| Capacity {
                megabits: 10_000,
                packets,
                depth,
            }),
            slow_rack: self.slow_rack_megabits.map(of_bytes),
            loss: self.loss,
            round_trip: self.round_trip,
            stolen: self.stolen,
            starved_machines: self.starved_machines,
            for_each_message: self.for_each_message,
            drive_requests: self.drive_requests,
            site_returns: self.site_returns,
            visitors_erase: self.visitors_erase,
            commits: self.rate,
            lasts: self.duration,
            cuts_a_server: self.cut_a_server,
            patience: self.patience,
        };
        let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
        let tell = &mut |costs: &Costs| print_costs(costs, servers);
        let outcome = fleet.simulate_congestion(congestion, tell).map_err(Error::msg)?;
        print_outcome(&outcome);
        ensure!(outcome.gateways_stuck == 0, "{} gateways never answered", outcome.gateways_stuck);
        ensure!(
            outcome.groups_not_serving == 0,
            "{} groups do not serve",
            outcome.groups_not_serving
        );
        Ok(())
    }
}

fn print_outcome(it: &Congested) {
    let (load, proposals) = (&it.under_load, it.proposals.values().sum::<u64>());
    println!("Proposals: {proposals} for {} groups {:?}", it.groups, it.proposals);
    println!(
        "Under load: {:.0} commits a second; {} packets, {} lost; {} connections broken; managers {:.0}% busy",
        it.commits as f64 / load.seconds,
        load.packets,
        load.packets_lost,
        load.connections_broken,
        load.managers_time.as_secs_f64() / load.seconds / 3.0 * 100.0
    );
    println!(
        "Waits: p50 {:.1?}, p90 {:.1?}, p99 {:.1?}; longest stall {:.2?}; the last visitor's first commit {:.1?}",
        it.waits[0], it.waits[1], it.waits[2], it.longest_stall, it.visitors_commit
    );
    if it.groups_struck > 0 {
        println!("The dead drives were in {} groups.", it.groups_struck);
    }
    if let Some((goodput, least)) = it.goodput.zip(it.least_drain) {
        println!(
            "Goodput: {:.0}% of the wire. The unanswered writes needed {least:.1?} of it.",
            goodput * 100.0
        );
    }
    println!("Drained: {:.1} s", it.draining.seconds);
    if let Some(failover) = it.failover {
        println!("Failover: {failover:.2?}");
    }
}
