//! The steps of `holdfast backup run`.
//!
//! Invariant: it keeps nothing of its own. A volume stays due until its backup has been made,
//! so the next run, on any machine, takes up what this one has left.

use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use holdfast_backup::{Backup, KeptAreDamaged, Repository, Retention};
use holdfast_manager::api::{Listing, VolumeInfo, VolumeSettings};
use holdfast_trust::unix_time;
use rayon::prelude::*;

use super::gateway::Gateway;
use super::{Named, create, describe};
use crate::commands::images::if_found;
use crate::listing::print_json;

pub fn run(
    repository: &Repository,
    gateway: &Gateway,
    listing: &Listing,
    jobs: NonZeroUsize,
    json: bool,
) -> Result<()> {
    let mut due = gateway.client.list_some(listing)?;
    due.retain(is_due);
    due.sort_by_key(|it| it.schedules.backed_up_at);
    let attempt = |volume: &VolumeInfo| {
        let made = back_up(repository, gateway, volume).transpose()?;
        let made = made.inspect_err(|error| eprintln!("holdfast: {}: {error:#}", volume.name));
        Some(made.map(|it| describe(&volume.name, &it)))
    };
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(jobs.get().min(due.len() + 1)).build()?;
    let outcomes: Vec<_> = pool.install(|| due.iter().par_bridge().filter_map(attempt).collect());
    let made = Vec::from_iter(outcomes.iter().flatten());
    if json {
        print_json(&made)?;
    }
    let summary =
        format!("{} of the {} backups that were due have been made", made.len(), outcomes.len());
    ensure!(made.len() == outcomes.len(), "only {summary}");
    eprintln!("{summary}");
    Ok(())
}

fn is_due(VolumeInfo { id, schedules, .. }: &VolumeInfo) -> bool {
    schedules.backups.is_some_and(|it| it.is_due(*id, schedules.backed_up_at, unix_time()))
}

/// Hours may pass between the steps, so each looks at the schedule afresh.
fn back_up(
    repository: &Repository,
    gateway: &Gateway,
    volume: &VolumeInfo,
) -> Result<Option<Backup>> {
    let (client, name) = (gateway.client.about(volume), &volume.name);
    if !if_found(client.show(name))?.as_ref().is_some_and(is_due) {
        return Ok(None);
    }
    let named = Named { volume: name.clone(), name: None };
    let backup = create::run(repository, gateway, &named, false)?;
    let pruned = client.show(name)?.schedules.backups.map_or(Ok(0), |schedule| {
        let series = repository.series(name)?;
        let retention = Retention { last: schedule.keep.get().into(), ..Retention::default() };
        series.prune(&retention.expired(&series.backups()?))
    });
    let damaged = pruned.as_ref().err().and_then(|it| it.downcast_ref::<KeptAreDamaged>());
    if damaged.is_some_and(|it| it.backups.contains(&backup)) {
        create::run(repository, gateway, &named, true)?;
    }
    // Were it to stay due, a backup every few minutes would push the older ones out.
    let backed_up_at = Some(backup.origin.unix_time);
    client.set(name, &VolumeSettings { backed_up_at, ..VolumeSettings::default() })?;
    pruned.and(Ok(Some(backup)))
}
