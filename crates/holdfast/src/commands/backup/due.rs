//! The steps of `holdfast backup run`.
//!
//! Invariant: it keeps nothing of its own. A volume stays due until its backup has been made,
//! so the next run, on any machine, takes up what this one has left. Only the cluster's clock is asked.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use holdfast_backup::{Backup, Repository, Retention};
use holdfast_block::VolumeId;
use holdfast_manager::api::{Listing, Schedule, VolumeInfo, VolumeSettings};
use rayon::prelude::*;
use serde_json::Value;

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
    let listed = gateway.client.list_some(listing)?;
    let clock = &gateway.client.clock()?;
    let names_listed = HashSet::from_iter(listed.iter().map(|it| it.name.as_str()));
    let mut due = one_of_each_due_set(&listed, clock);
    due.sort_by_key(|it| it.schedules.backed_up_at);
    let attempt = |volume: &&VolumeInfo| {
        let names = Vec::from_iter(set_of(volume).map(String::as_str));
        match back_up(repository, gateway, clock, &names_listed, volume) {
            Ok(made) => made.into_iter().map(Some).collect(),
            Err(error) => {
                eprintln!("holdfast: {}: {error:#}", names.join(" and "));
                vec![None; names.len()]
            }
        }
    };
    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(jobs.get().min(due.len() + 1)).build()?;
    let outcomes: Vec<_> =
        pool.install(|| due.iter().par_bridge().flat_map_iter(attempt).collect());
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

/// Its own name, and then its partners'.
fn set_of(volume: &VolumeInfo) -> impl Iterator<Item = &String> {
    [&volume.name].into_iter().chain(volume.scheduled_with.iter().flat_map(|it| &it.backups))
}

/// A set that is only partly listed is taken to be due, until it has been looked at.
fn one_of_each_due_set<'a>(listed: &'a [VolumeInfo], clock: Clock) -> Vec<&'a VolumeInfo> {
    let by_name = HashMap::<_, _>::from_iter(listed.iter().map(|it| (&it.name, it)));
    let mut met = HashSet::new();
    let is_due = |volume: &&'a VolumeInfo| {
        let set = set_of(volume).map(|it| by_name.get(it).copied()).collect::<Option<Vec<_>>>();
        let is_first = !met.contains(&volume.name);
        met.extend(set_of(volume));
        is_first && set.is_none_or(|set| schedule_if_due(&set, clock).is_some())
    };
    listed.iter().filter(is_due).collect()
}

/// With the id that its periods go by.
fn schedule_if_due(set: &[&VolumeInfo], clock: Clock) -> Option<(Schedule, VolumeId)> {
    let (schedule, id) = (set[0].schedules.backups?, set.iter().map(|it| it.id).min()?);
    let is_due = set
        .iter()
        .any(|VolumeInfo { schedules, .. }| schedule.is_due(id, schedules.backed_up_at, clock()));
    is_due.then_some((schedule, id))
}

/// The volume and its partners. Hours may pass between the steps, so each looks at the schedule afresh.
fn back_up(
    repository: &Repository,
    gateway: &Gateway,
    clock: Clock,
    names_listed: &HashSet<&str>,
    volume: &VolumeInfo,
) -> Result<Vec<Value>> {
    let client = &gateway.client;
    let Some(volume) = if_found(client.about(volume).show(&volume.name))? else {
        return Ok(Vec::new());
    };
    let partners = set_of(&volume).skip(1).map(|it| client.show(it));
    let mut set = partners.collect::<Result<Vec<_>, _>>()?;
    set.insert(0, volume);
    let Some((schedule, id)) = schedule_if_due(&Vec::from_iter(&set), clock) else {
        return Ok(Vec::new());
    };
    for member in &set {
        ensure!(
            names_listed.contains(member.name.as_str()),
            "they are backed up only together, and this run does not cover {}. Give all of them the label",
            member.name
        );
        folders::check_has_backups_of(repository, member)?;
    }
    let period = |time| schedule.period(id, time);
    let create =
        |orders: &[Order]| create::run(repository, gateway, orders, Some(&|| period(clock()).end));
    let order = |volume| Order { volume, snapshot: None, full: false };
    let mut orders = Vec::from_iter(set.into_iter().map(order));
    let mut backups = create(&orders)?;
    // The manager that dated the snapshot may be the one whose clock is wrong.
    let time_of = |backup: &Backup| {
        let served = period(backup.origin.period_end().expect("a schedule asked for it") - 1);
        backup.origin.unix_time.clamp(served.start, served.end - 1)
    };
    let mut all_pruned = Ok(());
    for (Order { volume, full, .. }, backup) in orders.iter_mut().zip(&backups) {
        let (name, series) = (&volume.name, repository.series(&volume.name)?);
        let schedule = client.about(volume).show(name)?.schedules.backups;
        let pruned = schedule.map_or(Ok(()), |it| prune(repository, name, backup, it));
        // A backup that cannot be restored does not count. The prune may have met damage.
        let damage = match (&pruned, volume.schedules.backed_up_at) {
            (Ok(_), _) if backup.is_full => None,
            (Ok(_), Some(last)) => series.scrub(backup, last..time_of(backup))?,
            _ => series.verify(Some(backup), |_, _| ())?.pop().and_then(|mut it| it.1.pop()),
        };
        if let Some(damage) = damage {
            eprintln!(
                "warning: {name} gets a full backup, because {damage}. `holdfast backup verify {name}` names those that need it"
            );
            *full = true;
        }
        all_pruned = all_pruned.and(pruned);
    }
    if orders.iter().any(|it| it.full) {
        backups = create(&orders)?;
    }
    let settings =
        VolumeSettings { backed_up_at: Some(time_of(&backups[0])), ..VolumeSettings::default() };
    for Order { volume, .. } in &orders {
        client.about(volume).set(&volume.name, &settings)?;
    }
    let made = orders.iter().zip(&backups).map(|(order, it)| describe(&order.volume.name, it));
    all_pruned.and(Ok(made.collect()))
}

fn prune(repository: &Repository, name: &str, newest: &Backup, schedule: Schedule) -> Result<()> {
    let (series, mut sets) = (repository.series(name)?, repository.sets());
    let retention = Retention { periods: schedule.keep.get().into(), ..Retention::default() };
    let expired = sets.expired(&retention, &series.of_same_volume_as(&newest.name())?)?;
    sets.check_partners_can_do_without(&expired)?;
    series.prune(&expired).map(drop)
}
