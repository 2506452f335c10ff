//! The steps of `holdfast backup run`.
//!
//! Invariant: it keeps nothing of its own. A volume stays due until its backup has been made,
//! so the next run, on any machine, takes up what this one has left. Only the cluster's clock is asked.

use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use holdfast_backup::{Backup, Repository, Retention};
use holdfast_manager::api::{Listing, Schedule, VolumeInfo, VolumeSettings};
use rayon::prelude::*;

use super::create::{self, Order};
use super::gateway::Gateway;
use super::{describe, folders};
use crate::commands::images::if_found;
use crate::listing::print_json;

type Clock<'a> = &'a dyn Fn() -> u64;

pub fn run(
    repository: &Repository,
    gateway: &Gateway,
    listing: &Listing,
    jobs: NonZeroUsize,
    json: bool,
) -> Result<()> {
    ensure!(
        !gateway.client.is_hypervisor(),
        "a hypervisor's own credential cannot see what is due; set HOLDFAST_CREDENTIAL to an administrator's or a project's"
    );
    folders::check_is_mounted(repository, &gateway.client)?;
    let mut due = gateway.client.list_some(listing)?;
    let clock = &gateway.client.clock()?;
    due.retain(|it| schedule_if_due(it, clock).is_some());
    due.sort_by_key(|it| it.schedules.backed_up_at);
    let attempt = |volume: &VolumeInfo| {
        let made = back_up(repository, gateway, clock, volume).transpose()?;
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

fn schedule_if_due(
    VolumeInfo { id, schedules, .. }: &VolumeInfo,
    clock: Clock,
) -> Option<Schedule> {
    schedules.backups.filter(|it| it.is_due(*id, schedules.backed_up_at, clock()))
}

/// Hours may pass between the steps, so each looks at the schedule afresh.
fn back_up(
    repository: &Repository,
    gateway: &Gateway,
    clock: Clock,
    volume: &VolumeInfo,
) -> Result<Option<Backup>> {
    let (client, name) = (gateway.client.about(volume), &volume.name);
    let Some(volume) = if_found(client.show(name))? else { return Ok(None) };
    let Some(schedule) = schedule_if_due(&volume, clock) else { return Ok(None) };
    let (series, period) = (repository.series(name)?, |time| schedule.period(volume.id, time));
    let order = Order::Scheduled(&|| period(clock()).end);
    let mut backup = create::run(repository, gateway, &volume, order, false)?;
    let pruned = client.show(name)?.schedules.backups.map_or(Ok(0), |schedule| {
        let retention = Retention { periods: schedule.keep.get().into(), ..Retention::default() };
        series.prune(&retention.expired(&series.of_same_volume_as(&backup.name())?))
    });
    // The manager that dated the snapshot may be the one whose clock is wrong.
    let time_of = |backup: &Backup| {
        let served = period(backup.origin.period_end().expect("a schedule asked for it") - 1);
        backup.origin.unix_time.clamp(served.start, served.end - 1)
    };
    // A backup that cannot be restored does not count. The prune may have met damage.
    let damage = match (&pruned, volume.schedules.backed_up_at) {
        (Ok(_), _) if backup.is_full => None,
        (Ok(_), Some(last)) => series.scrub(&backup, last..time_of(&backup))?,
        _ => series.verify(Some(&backup), |_, _| ())?.pop().and_then(|mut it| it.1.pop()),
    };
    if let Some(damage) = damage {
        eprintln!(
            "warning: {name} gets a full backup, because {damage}. `holdfast backup verify {name}` names those that need it"
        );
        backup = create::run(repository, gateway, &volume, order, true)?;
    }
    let backed_up_at = Some(time_of(&backup));
    client.set(name, &VolumeSettings { backed_up_at, ..VolumeSettings::default() })?;
    pruned.and(Ok(Some(backup)))
}
