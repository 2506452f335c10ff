//! `holdfast status` and `holdfast wait`.
//!
//! Invariant: `status` succeeds whenever a manager answers, however ill the cluster is; `wait`
//! succeeds only on reports written after it was run.

use std::path::Path;
use std::time::Duration;

use holdfast_manager::api::{
    DEFAULT_POOL, DriveCondition, DriveStatus, Duty, PeerStatus, Severity, Status,
};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use crate::listing::{print_json, print_table, table, word};
use crate::units::{format_size, parse_duration};

/// In a larger cluster only the drives in trouble are listed, unless all are asked for.
const FEW_DRIVES: usize = 36;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    json: bool,
    /// List every drive, however many there are.
    #[arg(long)]
    drives: bool,
}

#[derive(clap::Subcommand)]
pub enum Wait {
    /// Until every group serves with all three of its copies counted.
    Healthy {
        #[arg(long, default_value = "120s", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Until every manager and etcd member is ready. Run it before you stop one of them.
    ControlPlane {
        #[arg(long, default_value = "120s", value_parser = parse_duration)]
        timeout: Duration,
    },
    /// Until it is healthy, drains have finished, and the balancer has nothing more to do.
    Balanced {
        #[arg(long, default_value = "120s", value_parser = parse_duration)]
        timeout: Duration,
    },
}

pub fn run(args: Args, cluster: Option<&Path>) -> anyhow::Result<()> {
    let status = Client::new(&ClusterFile::find(cluster)?).status(false)?;
    if args.json {
        return print_json(&status);
    }
    print_table(summary(&status).into_iter().map(|line| [line]))?;
    let has_pools = status.pools.iter().any(|it| it.name != DEFAULT_POOL);
    if has_pools {
        print_table([Default::default()].into_iter().chain(super::pool::table(&status.pools)))?;
    }
    let all = args.drives || status.drives.len() <= FEW_DRIVES;
    let troubled = |drive: &DriveStatus| state(drive) != word(&DriveCondition::Up);
    let rows: Vec<_> = status.drives.iter().filter(|d| all || troubled(d)).map(row).collect();
    if rows.is_empty() {
        return Ok(());
    }
    let heading =
        ["RACK", "SERVER", "STATE", "USED", "SIZE", "GROUPS", "LEADS", "REPAIRED", "SLOT"];
    let lines = table([heading.map(String::from)].into_iter().chain(rows));
    let listed = status.drives.iter().filter(|d| all || troubled(d));
    let pools = ["POOL"].into_iter().chain(listed.map(|it| it.pool.as_deref().unwrap_or("-")));
    let row = |(line, pool): (&str, &str)| {
        [line.to_owned(), if has_pools { pool } else { "" }.to_owned()]
    };
    print_table([Default::default()].into_iter().chain(lines.lines().zip(pools).map(row)))
}

pub fn wait(wait: Wait, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let mut said = None;
    let mut say = |reason: Option<&String>| {
        if reason != said.as_ref() {
            reason.iter().for_each(|reason| eprintln!("Waiting: {reason}"));
            said = reason.cloned();
        }
    };
    match wait {
        Wait::Healthy { timeout } => {
            let status = client.wait_healthy(timeout, |status| say(ailment(status)))?;
            eprintln!("Healthy: all {} groups have three copies.", status.groups.total);
            if !status.control_plane_whole {
                eprintln!(
                    "But not every manager and etcd member is ready. Stop none of them until \
                     `holdfast wait control-plane` succeeds."
                );
            }
        }
        Wait::ControlPlane { timeout } => {
            let status = client.wait_control_plane(timeout, |status| {
                say(status
                    .problems
                    .first()
                    .filter(|_| !status.control_plane_whole)
                    .map(|it| &it.what));
            })?;
            let (managers, members) = (status.managers.len(), status.etcd_members.len());
            eprintln!("Ready: all {managers} managers and all {members} etcd members.");
        }
        Wait::Balanced { timeout } => {
            let status = client.wait_balanced(timeout, |status| {
                say(status.notes.last().filter(|_| !status.balanced).or(ailment(status)));
            })?;
            eprintln!("Balanced: all {} groups are where they should be.", status.groups.total);
        }
    }
    Ok(())
}

fn ailment(status: &Status) -> Option<&String> {
    status.problems.first().filter(|_| !status.healthy).map(|problem| &problem.what)
}

fn summary(status: &Status) -> Vec<String> {
    let groups = status.groups;
    let up = status.drives.iter().filter(|drive| drive.condition == DriveCondition::Up);
    let total = |bytes: fn(&DriveStatus) -> u64| format_size(up.clone().map(bytes).sum());
    let verdict = match (status.healthy, status.problems.is_empty()) {
        (true, true) => "Healthy.",
        (true, false) => "Every group has its three copies, but:",
        (false, _) => "Not healthy:",
    };
    let mut lines = vec![verdict.to_owned()];
    for problem in status.problems.iter().filter(|it| !status.consequences.contains(&it.what)) {
        let mark = if problem.severity == Severity::Critical { "!!" } else { " !" };
        lines.extend([format!("{mark} {}", problem.what), format!("   {}", problem.remedy)]);
    }
    lines.extend(status.notes.iter().map(|note| format!(" - {note}")));
    lines.extend([
        String::new(),
        format!(
            "groups    {} healthy, {} degraded, {} not serving",
            groups.healthy, groups.degraded, groups.not_serving
        ),
        format!(
            "drives    {} of {} up, {} of {} used",
            up.clone().count(),
            status.drives.len(),
            total(|drive| drive.used_bytes),
            total(|drive| drive.capacity_bytes)
        ),
        format!(
            "gateways  {} of {} up",
            status.gateways.iter().filter(|gateway| gateway.up).count(),
            status.gateways.len()
        ),
        format!("managers  {}", readiness(&status.managers)),
        format!(
            "etcd      {}{}",
            readiness(&status.etcd_members),
            etcd_usage(status).unwrap_or_default()
        ),
        format!(
            "volumes   {} with {} in all, {} attached, {} in the trash, {} being purged",
            status.volumes,
            format_size(status.provisioned_bytes),
            status.attached_volumes,
            status.trashed_volumes,
            status.purging_volumes
        ),
        format!("room      {} more for guests", format_size(status.room_bytes)),
        format!("release   {} is active", status.active_release),
    ]);
    lines.extend(
        status.builds.iter().map(|(build, count)| format!("          {count} running {build}")),
    );
    lines
}

fn readiness(peers: &[PeerStatus]) -> String {
    format!("{} of {} ready", peers.iter().filter(|peer| peer.is_ready()).count(), peers.len())
}

fn etcd_usage(status: &Status) -> Option<String> {
    let databases = status.etcd_members.iter().filter_map(|member| member.state.database);
    let used = databases.map(|database| database.used_bytes).max()?;
    Some(format!(", {} of {} used", format_size(used), format_size(status.etcd_quota_bytes)))
}

fn state(drive: &DriveStatus) -> String {
    let condition = if drive.full { "full".to_owned() } else { word(&drive.condition) };
    match drive.duty {
        Duty::InService => condition,
        duty => format!("{condition}, {}", word(&duty)),
    }
}

fn row(drive: &DriveStatus) -> [String; 9] {
    [
        drive.rack.clone(),
        drive.server.clone(),
        state(drive),
        format_size(drive.used_bytes),
        format_size(drive.capacity_bytes),
        drive.groups.to_string(),
        drive.leading.to_string(),
        drive.counters.repaired_blocks.to_string(),
        drive.slot.clone(),
    ]
}
