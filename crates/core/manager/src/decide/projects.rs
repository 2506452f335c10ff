//! The life of a project, and its quota.
//!
//! Invariant: every edit that adds to what a project's quota limits swaps its tally, so of two that race, one is
//! judged again with the other counted. A change of the project swaps the counter of ids, as each creation does.

use std::collections::{BTreeMap, BTreeSet};

use super::tokens::Token;
use super::{Step, checks, layers, pools, usage};
use crate::api::{
    Charge, DEFAULT_PROJECT, Error, ErrorKind, NewProject, PAGE_ITEMS, ProjectInfo, ProjectRequest,
    ProjectSettings, Quota, Response, TierUse,
};
use crate::fleet::View;
use crate::format_size;
use crate::mirror::{Edit, Key, Mirror, ProjectRecord, Record, VolumeRecord};

const LONGEST_TRASH_S: u64 = 3650 * 24 * 3600;

/// `entropy` is fresh for each call.
pub fn decide(
    view: View,
    request: &ProjectRequest,
    entropy: u64,
    first_id: &mut Option<u64>,
) -> Result<Step<Response>, Error> {
    let map = view.map;
    let shown = |project| Response::Project(describe(view, project, &pools::room_by_tier(view)));
    Ok(match request {
        ProjectRequest::Create(new) => create(map, new, entropy)?.map(shown),
        ProjectRequest::Show { name } => Step::Done(shown(find(map, name)?)),
        ProjectRequest::Set { name, settings } => set(map, name, settings)?.map(shown),
        ProjectRequest::Delete { name } => delete(map, name, first_id)?.map(|()| Response::Done {}),
        ProjectRequest::List { after, only } => {
            let is_wanted = |it: &ProjectRecord| {
                Some(&it.name) > after.as_ref() && only.as_ref().is_none_or(|only| *only == it.name)
            };
            let page = all(map).filter(is_wanted).take(PAGE_ITEMS);
            Step::Done(Response::Projects(describe_each(view, page)))
        }
    })
}

/// In the order of their names.
pub fn all(map: &Mirror) -> impl Iterator<Item = ProjectRecord> {
    let names = map.projects.values().map(|it| it.name.as_str()).chain([DEFAULT_PROJECT]);
    BTreeSet::from_iter(names).into_iter().filter_map(|name| map.project(name))
}

pub fn find(map: &Mirror, name: &str) -> Result<ProjectRecord, Error> {
    map.project(name).ok_or_else(|| no_such(name))
}

pub fn no_such(name: &str) -> Error {
    ErrorKind::NotFound
        .because(format!("there is no project named {name:?}; see `holdfast project list`"))
}

pub fn id_of(project: &ProjectRecord) -> String {
    format!("{}:{:016x}", project.name, project.id)
}

pub fn describe_each(
    view: View,
    projects: impl Iterator<Item = ProjectRecord>,
) -> Vec<ProjectInfo> {
    let rooms = pools::room_by_tier(view);
    projects.map(|it| describe(view, it, &rooms)).collect()
}

fn describe(view: View, project: ProjectRecord, rooms: &BTreeMap<String, u64>) -> ProjectInfo {
    let tiers = rooms.keys().chain(project.tier_quotas.keys()).map(|tier| {
        let charged = view.map.promised_in_tier(&project.name, tier);
        let usage = TierUse {
            charged_bytes: charged.try_into().unwrap_or(u64::MAX),
            quota_bytes: project.tier_quotas.get(tier).copied(),
            room_bytes: rooms.get(tier).copied().unwrap_or(0),
        };
        (tier.clone(), usage)
    });
    ProjectInfo {
        tiers: tiers.collect(),
        id: id_of(&project),
        quota: project.quota,
        charged: view.map.charged_to(&project.name),
        used_bytes: view
            .map
            .volumes_of(&project.name, None)
            .try_fold(0, |sum: u64, it| Some(sum.saturating_add(usage::used_bytes(view, it)?))),
        room_bytes: rooms.values().copied().fold(0, u64::saturating_add),
        trash_seconds: project.trash_seconds,
        name: project.name,
    }
}

fn create(map: &Mirror, new: &NewProject, entropy: u64) -> Result<Step<ProjectRecord>, Error> {
    checks::check_name(&new.name, "project")?;
    let token = Token::new(new.token.unwrap_or(entropy), &(new.quota, new.trash_seconds));
    let token = token.and_if(!new.tier_quotas.is_empty(), &new.tier_quotas);
    if let Some(made) = map.project(&new.name) {
        let why = format!("a project named {:?} already exists; choose another name", new.name);
        let is_repeat = made.name != DEFAULT_PROJECT && token.is_repeat_of(&[made.token])?;
        return is_repeat.then_some(Step::Done(made)).ok_or(ErrorKind::Conflict.because(why));
    }
    let mut project = ProjectRecord::blank(&new.name);
    (project.id, project.token, project.quota) = (entropy, token.stamp, new.quota);
    project.trash_seconds = new.trash_seconds.unwrap_or(project.trash_seconds);
    new.tier_quotas.keys().try_for_each(|it| pools::check_tier(map, it))?;
    *project.tier_quotas = new.tier_quotas.clone();
    save(map, project)
}

fn set(map: &Mirror, name: &str, settings: &ProjectSettings) -> Result<Step<ProjectRecord>, Error> {
    let old = find(map, name)?;
    let trash_seconds = settings.trash_seconds.unwrap_or(old.trash_seconds);
    let mut new =
        ProjectRecord { quota: settings.quota.over(old.quota), trash_seconds, ..old.clone() };
    for (tier, &most) in &settings.tier_quotas {
        match most {
            Some(most) => {
                pools::check_tier(map, tier)?;
                new.tier_quotas.insert(tier.clone(), most)
            }
            None => new.tier_quotas.remove(tier),
        };
    }
    if new == old { Ok(Step::Done(old)) } else { save(map, new) }
}

fn save(map: &Mirror, project: ProjectRecord) -> Result<Step<ProjectRecord>, Error> {
    if project.trash_seconds > LONGEST_TRASH_S {
        return Err(ErrorKind::Invalid.because("a trash can be kept for 3650 days at most"));
    }
    Ok(Step::Edit(
        map.put(Record::LastVolume(map.last_volume)).and(map.put(Record::Project(project))),
    ))
}

/// `first_id` remembers the project that this request found.
fn delete(map: &Mirror, name: &str, first_id: &mut Option<u64>) -> Result<Step<()>, Error> {
    if first_id.is_some() && *first_id != map.project(name).map(|it| it.id) {
        return Ok(Step::Done(()));
    }
    *first_id = Some(find(map, name)?.id);
    if name == DEFAULT_PROJECT {
        let why = "the default project cannot be deleted; to keep it empty, give it a quota of no volumes";
        return Err(ErrorKind::Conflict.because(why));
    } else if map.promised_to(name).volumes > 0 {
        return Err(ErrorKind::Conflict.because(format!(
            "{name} still has volumes; move or purge those in `holdfast volume list --project {name}` and \
             `holdfast trash list --project {name}`"
        )));
    }
    let slot = ProjectRecord::slot(name);
    let edit = map.delete(Key::Project(slot)).and(map.delete(Key::Tally(slot)));
    Ok(Step::Edit(edit.and(map.put(Record::LastVolume(map.last_volume)))))
}

/// Saves a volume that may count for more than it did.
pub fn save_within_quota(map: &Mirror, volume: VolumeRecord) -> Result<Edit, Error> {
    let project = map.project_of(&volume);
    let added = volume.charge().beyond(map.charge_for(volume.spec.id, &project.name));
    for pool in map.pools_charged_for(&volume).into_iter().flatten() {
        check_tier_quota(map, &project, &map.tier_of(pool), added.size_bytes)?;
    }
    Ok(admit(map, &project, added)?.and(layers::save(map, volume)))
}

pub fn check_tier_quota(
    map: &Mirror,
    project: &ProjectRecord,
    tier: &str,
    added: u128,
) -> Result<(), Error> {
    let Some(&most) = project.tier_quotas.get(tier).filter(|_| added > 0) else { return Ok(()) };
    let total = map.promised_in_tier(&project.name, tier) + added;
    if total <= most.into() {
        return Ok(());
    }
    Err(ErrorKind::OverQuota.because(format!(
        "project {0} would have {1} of volumes in the tier {tier}, and its quota there is {2}. Its trash \
         counts too. Purge something, or have the quota raised with `holdfast project set {0}`",
        project.name,
        format_size(total.try_into().unwrap_or(u64::MAX)),
        format_size(most)
    )))
}

/// What must go with an edit that adds so much to the project. The tally is swapped only if the quota limits that.
pub fn admit(map: &Mirror, project: &ProjectRecord, added: Charge) -> Result<Edit, Error> {
    check_quota(map, project, added)?;
    let Quota { size_bytes, volumes, snapshots } = project.quota;
    let is_limited = ((size_bytes.is_some() || !project.tier_quotas.is_empty())
        && added.size_bytes > 0)
        || (volumes.is_some() && added.volumes > 0)
        || (snapshots.is_some() && added.snapshots > 0);
    Ok(tally(project)
        .filter(|_| is_limited)
        .map(|it| map.put(Record::Tally(it)))
        .unwrap_or_default())
}

/// The one that an edit must swap if it adds to the project.
pub fn tally(project: &ProjectRecord) -> Option<u64> {
    (project.quota != Quota::default() || !project.tier_quotas.is_empty())
        .then(|| ProjectRecord::slot(&project.name))
}

pub fn check_quota(map: &Mirror, project: &ProjectRecord, added: Charge) -> Result<(), Error> {
    if tally(project).is_none() {
        return Ok(());
    }
    let (quota, total) = (project.quota, map.promised_to(&project.name).plus(added));
    let of_size =
        quota.size_bytes.filter(|&most| added.size_bytes > 0 && total.size_bytes > most.into());
    let of_volumes = quota.volumes.filter(|&most| added.volumes > 0 && total.volumes > most);
    let of_snapshots =
        quota.snapshots.filter(|&most| added.snapshots > 0 && total.snapshots > most);
    let bytes = format_size(total.size_bytes.try_into().unwrap_or(u64::MAX));
    let excess = (of_size.map(|most| (format!("{bytes} of volumes"), format_size(most))))
        .or(of_volumes.map(|most| (format!("{} volumes", total.volumes), most.to_string())))
        .or(of_snapshots.map(|most| (format!("{} snapshots", total.snapshots), most.to_string())));
    let Some((wanted, most)) = excess else { return Ok(()) };
    Err(ErrorKind::OverQuota.because(format!(
        "project {0} would have {wanted}, and its quota is {most}. Its trash counts too. Purge something, \
         or have the quota raised with `holdfast project set {0}`",
        project.name
    )))
}
