//! `holdfast scrub`.
//!
//! Invariant: a scrub succeeds only if every copy was checked and no block is lost.

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use crate::units::parse_duration;
use anyhow::ensure;
use holdfast_manager::api::DriveStatus;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

#[derive(clap::Args)]
pub struct Scrub {
    /// Wait for the end, and fail if anything could not be checked or repaired.
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long. The scrub goes on.
    #[arg(long, requires = "wait", value_parser = parse_duration)]
    timeout: Option<Duration>,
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
    // A restart sets a drive's counters back to zero.
    let meanwhile = |count: fn(&DriveStatus) -> u64| -> u64 {
        let before: HashMap<_, _> = before.drives.iter().map(|it| (&it.id, count(it))).collect();
        let since = |it: &DriveStatus| count(it).checked_sub(*before.get(&it.id)?);
        status.drives.iter().map(|it| since(it).unwrap_or(count(it))).sum()
    };
    eprintln!("Blocks repaired meanwhile: {}.", meanwhile(|it| it.counters.repaired_blocks));
    for lost in &status.lost_blocks {
        eprintln!("Lost: 4K of {} at offset {}.", lost.volume, lost.offset_bytes);
    }
    ensure!(
        status.lost_blocks.is_empty(),
        "some blocks cannot be read; `holdfast status` says whether a drive may still have them"
    );
    ensure!(
        status.drives_awaiting_repair.is_empty(),
        "some damaged blocks are not repaired yet; see `holdfast status`"
    );
    ensure!(
        status.disputed_blocks.is_empty(),
        "the copies of some blocks hold different writes; see `holdfast status`"
    );
    ensure!(
        status.damaged.volumes.is_empty(),
        "an accepted loss took data from {}; see `holdfast status`",
        status.damaged.volumes.join(", ")
    );
    let unscrubbed = status.unscrubbed(round).map(|d| format!("{}:{}", d.server, d.slot));
    let unscrubbed = unscrubbed.collect::<Vec<_>>().join(", ");
    ensure!(unscrubbed.is_empty(), "not scrubbed: {unscrubbed}; see `holdfast status`");
    let uncompared = meanwhile(|it| it.counters.uncompared_objects);
    ensure!(
        uncompared == 0,
        "objects that were read but not compared with another copy: {uncompared}. Their groups were \
         not serving, or had one copy. Scrub again once the cluster is healthy"
    );
    ensure!(status.map_current, "the manager has no current map; see `holdfast status`");
    Ok(())
}
