//! `holdfast manager`. Invariant: it keeps nothing, so it may be stopped at any moment.

use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Duration;

use holdfast_manager::Config;
use holdfast_map::ManagerId;
use holdfast_runtime::manager::Process;
use holdfast_runtime::{ClusterFile, become_daemon};

use crate::units::{parse_duration, parse_size};

#[derive(clap::Args)]
pub struct Args {
    /// Which of the cluster file's managers this is, counting from 0.
    #[arg(long)]
    index: u16,
    /// How long a drive may be away before its copies are rebuilt elsewhere. [default: 10m]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    rebuild_grace: Option<Duration>,
    /// The same, for a group that takes no writes until it has another copy. [default: 10s]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    urgent_grace: Option<Duration>,
    /// How long a drive or server that has limped must keep up before it is counted again.
    /// [default: 20s]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    probation: Option<Duration>,
    /// How long the drives must have been uneven before copies are moved. [default: 10s]
    #[arg(long, value_parser = parse_duration, value_name = "DURATION")]
    balance_after: Option<Duration>,
    /// The most copies that one drive pulls, or supplies, for drains and balancing. [default: 2]
    #[arg(long, value_name = "N")]
    moves_per_drive: Option<NonZeroUsize>,
    /// etcd's --quota-backend-bytes. New volumes and snapshots are refused once three quarters of
    /// it are in use. [default: 8G]
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    etcd_quota: Option<u64>,
    #[command(flatten)]
    metrics: super::Metrics,
}

pub fn run(args: Args, cluster: Option<&Path>) -> anyhow::Result<()> {
    let cluster = ClusterFile::find(cluster)?;
    let mut config = Config { build: holdfast_runtime::own_build(), ..Config::default() };
    config.rebuild_grace = args.rebuild_grace.unwrap_or(config.rebuild_grace);
    config.urgent_grace = args.urgent_grace.unwrap_or(config.urgent_grace);
    config.probation = args.probation.unwrap_or(config.probation);
    config.balance_after = args.balance_after.unwrap_or(config.balance_after);
    config.moves_per_drive = args.moves_per_drive.map_or(config.moves_per_drive, usize::from);
    config.etcd_quota_bytes = args.etcd_quota.unwrap_or(config.etcd_quota_bytes);
    let mut termination = become_daemon()?;
    let mut process =
        Process::start(&cluster, ManagerId(args.index), config, args.metrics.metrics_listen)?;
    while !termination.requested() {
        process.turn()?;
    }
    Ok(())
}
