//! A volume's project, labels and protection, and choosing volumes by them.
//!
//! Invariant: labels are bounded, since each change of a volume saves them again. They are only ever text.

use holdfast_block::VolumeId;
use holdfast_map::GatewayId;

use super::{Step, checks, lookup, projects, sets, states};
use crate::api::{Error, ErrorKind, Labels, Listing, PAGE_ITEMS, VolumeSettings};
use crate::fleet::View;
use crate::mirror::{MIXED_LABEL, Record, Tenancy, VolumeRecord};

const MOST_LABELS: usize = 32;
const LONGEST_KEY: usize = 63;
const LONGEST_VALUE: usize = 255;
const MOST_BACKUP_FOLDERS: usize = 8;

pub fn new(
    view: View,
    project: &str,
    labels: &Labels,
    is_protected: bool,
) -> Result<Tenancy, Error> {
    check_labels(labels)?;
    let (project, created_at) =
        (projects::find(view.map, project)?.name, Some(view.fleet.unix_time));
    Ok(Tenancy {
        project,
        labels: labels.clone(),
        schedules: Default::default(),
        created_at,
        is_protected,
        backup_folders: Default::default(),
        sets: Default::default(),
    })
}

pub fn set<'a>(
    view: View<'a>,
    name: &str,
    settings: &VolumeSettings,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let map = view.map;
    let volume = lookup::volume(map, name)?;
    let mut tenancy = Tenancy { labels: volume.owners_labels(), ..volume.tenancy.clone() };
    tenancy.schedules.change(settings, view.fleet.unix_time)?;
    let folders = &mut *tenancy.backup_folders;
    if let Some(new) = settings.backup_folder
        && !folders.contains(&new)
    {
        folders.push(new);
        folders.drain(..folders.len().saturating_sub(MOST_BACKUP_FOLDERS));
    }
    for (key, value) in &settings.labels {
        check_key(key)?;
        match value {
            Some(value) => tenancy.labels.insert(key.clone(), value.clone()),
            None => tenancy.labels.remove(key),
        };
    }
    check_labels(&tenancy.labels)?;
    tenancy.labels.extend(volume.tenancy.labels.clone().remove_entry(MIXED_LABEL));
    tenancy.is_protected = settings.protected.unwrap_or(tenancy.is_protected);
    if let Some(project) = &settings.project {
        tenancy.project = projects::find(map, project)?.name;
    }
    let mut spec = volume.spec.clone();
    if let Some(serial) = &settings.serial {
        checks::check_serial(serial)?;
        if *serial != spec.serial_number() {
            checks::check_detached(map, volume)?;
        }
        *spec.serial = Some(serial.clone());
    }
    let of_partners = sets::change(view, volume, &mut tenancy, settings)?;
    if (&tenancy, &spec) == (&volume.tenancy, &volume.spec) && of_partners.0.is_empty() {
        return Ok(Step::Done(volume));
    }
    // As in a creation, swapping the counter keeps the project from being deleted meanwhile.
    let moves = tenancy.project != volume.tenancy.project;
    let counter =
        if moves { map.put(Record::LastVolume(map.last_volume)) } else { Default::default() };
    // Whoever began a job may have no say in the new project.
    let errand = volume.errand.clone().filter(|it| !moves || it.work.only_tidies());
    let mut next = VolumeRecord { spec, tenancy, errand, ..volume.clone() };
    if moves {
        *next.history.birth = Some(volume.birth());
    }
    Ok(Step::Edit(counter.and(projects::save_within_quota(map, next)?).and(of_partners)))
}

pub fn check_unprotected(volume: &VolumeRecord) -> Result<(), Error> {
    if !volume.tenancy.is_protected {
        return Ok(());
    }
    Err(ErrorKind::Conflict.because(format!(
        "{0} is protected; if you mean this, first run `holdfast volume unprotect {0}`",
        volume.spec.name
    )))
}

fn check_key(key: &str) -> Result<(), Error> {
    if key == MIXED_LABEL {
        return Err(ErrorKind::Invalid.because(format!("the label {key} is kept for the managers")));
    }
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:/".contains(&byte);
    ((1..=LONGEST_KEY).contains(&key.len()) && key.bytes().all(is_plain)).then_some(()).ok_or_else(
        || {
            ErrorKind::Invalid.because(format!(
            "{key:?} cannot name a label; use 1 to {LONGEST_KEY} letters, digits and any of `-_.:/`"
        ))
        },
    )
}

fn check_labels(labels: &Labels) -> Result<(), Error> {
    if labels.len() > MOST_LABELS {
        return Err(
            ErrorKind::Invalid.because(format!("a volume can have {MOST_LABELS} labels at most"))
        );
    }
    labels.keys().try_for_each(|key| check_key(key))?;
    let is_odd = |value: &str| value.len() > LONGEST_VALUE || value.chars().any(char::is_control);
    labels.iter().find(|(_, value)| is_odd(value)).map_or(Ok(()), |(key, _)| {
        Err(ErrorKind::Invalid.because(format!(
            "the label {key} must be one line of at most {LONGEST_VALUE} bytes, with no control characters"
        )))
    })
}

/// In the order of their names. The caller takes a [page](page_items).
pub fn chosen<'a>(
    view: View<'a>,
    listing: &'a Listing,
) -> Result<impl Iterator<Item = &'a VolumeRecord>, Error> {
    let (map, after) = (view.map, listing.after.as_deref());
    let split = |it: &'a String| {
        it.split_once('=').map_or((&it[..], None), |(key, value)| (key, Some(value)))
    };
    let labels = Vec::from_iter(listing.labels.iter().map(split));
    labels.iter().try_for_each(|(key, _)| check_key(key))?;
    if labels.len() > MOST_LABELS {
        return Err(ErrorKind::Invalid.because(format!("ask for {MOST_LABELS} labels at most")));
    }
    let volumes: Box<dyn Iterator<Item = _>> = match &listing.project {
        Some(name) if map.charged_to(name).volumes > 0 || map.project(name).is_some() => {
            Box::new(map.volumes_of(name, after).filter(|it| it.trashed.is_none()))
        }
        Some(name) => return Err(projects::no_such(name)),
        None => Box::new(map.volumes_after(after)),
    };
    let id = listing.search.as_ref().and_then(|it| it.parse::<VolumeId>().ok());
    let gateway = listing.gateway.as_deref().map(GatewayId::named);
    Ok(volumes.filter(move |volume| {
        let has = |&(key, wanted): &(&str, Option<&str>)| {
            volume.tenancy.labels.get(key).is_some_and(|value| wanted.is_none_or(|it| it == value))
        };
        labels.iter().all(has)
            && listing
                .search
                .as_ref()
                .is_none_or(|it| volume.spec.name.contains(it) || id == Some(volume.spec.id))
            && gateway.is_none_or(|it| volume.attachments.at(it).is_some())
            && listing.state.is_none_or(|it| states::of(view, volume).0 == it)
    }))
}

pub fn page_items(listing: &Listing) -> usize {
    listing.limit.map_or(PAGE_ITEMS, |limit| limit.get().min(PAGE_ITEMS))
}
