//! `holdfast scrub` and `holdfast accept-loss`.
//!
//! Invariant: a scrub succeeds only if every copy was checked and no block is lost, and a loss is
//! accepted only for groups that the operator has named and confirmed.

use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use holdfast_block::GroupId;
use holdfast_manager::api::Status;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::manager::Client;
use humantime::parse_duration;

#[derive(clap::Args)]
pub struct Scrub {
    /// Wait for the end, and fail if anything could not be checked or repaired.
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long. The scrub goes on.
    #[arg(long, requires = "wait", value_parser = parse_duration)]
    timeout: Option<Duration>,
}

#[derive(clap::Args)]
pub struct AcceptLoss {
    /// As `holdfast status` names them, such as g12.
    #[arg(value_parser = parse_group, required_unless_present = "all")]
    groups: Vec<GroupId>,
    /// Every group that has lost its vote.
    #[arg(long, conflicts_with = "groups")]
    all: bool,
    /// Do it. Without this, the command only says which volumes could lose data.
    #[arg(long)]
    yes: bool,
}

pub fn scrub(args: Scrub, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let before = client.status(false)?;
    let round = client.start_scrub()?;
    eprintln!("Scrub {round} has begun.");
    if !args.wait {
        return Ok(());
    }
    let mut said = 0;
    let status = client.wait_scrubbed(round, args.timeout.unwrap_or(Duration::MAX), |status| {
        let left = status.unscrubbed(round).count();
        if std::mem::replace(&mut said, left) != left && left > 0 {
            eprintln!("Waiting for {left} of {} drives.", status.drives.len());
        }
    })?;
    let repaired = |status: &Status| -> u64 {
        status.drives.iter().map(|drive| drive.counters.repaired_blocks).sum()
    };
    eprintln!(
        "Blocks repaired meanwhile: {}.",
        repaired(&status).saturating_sub(repaired(&before))
    );
    for lost in &status.lost_blocks {
        eprintln!("Lost: 4K of {} at offset {}.", lost.volume, lost.offset_bytes);
    }
    ensure!(
        status.lost_blocks.is_empty(),
        "some blocks have no good copy; write them again, from a backup if you have one"
    );
    let unscrubbed = status.unscrubbed(round).map(|d| format!("{}:{}", d.server, d.slot));
    let unscrubbed = unscrubbed.collect::<Vec<_>>().join(", ");
    ensure!(unscrubbed.is_empty(), "not scrubbed: {unscrubbed}; see `holdfast status`");
    ensure!(status.map_current, "etcd does not answer; see `holdfast status`");
    Ok(())
}

pub fn accept_loss(args: AcceptLoss, cluster: Option<&Path>) -> anyhow::Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let groups = if args.all { client.status(true)?.stalled_groups } else { args.groups };
    ensure!(!groups.is_empty(), "no group has lost its vote; see `holdfast status`");
    let mut volumes = client.list()?;
    volumes.retain(|volume| volume.groups.iter().any(|group| groups.contains(group)));
    let names: Vec<_> = volumes.iter().map(|volume| volume.name.as_str()).collect();
    eprintln!("Groups: {groups:?}\nVolumes that may lose saved writes: {}", names.join(" "));
    if !args.yes {
        bail!(
            "nothing was done. This cannot be undone, even if the missing drives return. Stop \
             those volumes' guests, then repeat it with --yes"
        );
    }
    // Each call waits for a round of reports, so they share the wait.
    for batch in groups.chunks(64) {
        std::thread::scope(|scope| {
            let accept = |&group| client.accept_loss(group).map(|()| group);
            let calls: Vec<_> = batch.iter().map(|id| scope.spawn(move || accept(id))).collect();
            calls.into_iter().try_for_each(|call| {
                let group = call.join().expect("the client does not panic")?;
                eprintln!("{group} goes on with the best copy that is left.");
                anyhow::Ok(())
            })
        })?;
    }
    Ok(())
}

fn parse_group(text: &str) -> Result<GroupId, String> {
    let number = text.strip_prefix('g').unwrap_or(text).parse();
    number.map(GroupId).map_err(|_| format!("`{text}` is not a group; write one like g12"))
}
