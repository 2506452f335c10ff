//! The life of a volume: create, grow, and be erased. [`super::trash`] deletes it.
//!
//! Invariant: an id is never reused.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{BLOCK_BYTES, GroupId, LayerId, Layers, VolumeId};
use holdfast_map::{Attachments, BodyRef, GatewayId, PoolId, RateLimits, VolumeSpec};
use holdfast_wire::control;

use super::stripes::{Placer, stripes_for};
use super::tokens::Token;
use super::{
    Step, attachments, checks, layers, lookup, loss, moves, names, pools, projects, states,
    tenancy, usage,
};
use crate::Config;
use crate::api::{
    Charge, DEFAULT_PROJECT, Error, ErrorKind, NewLimits, NewVolume, Use, VolumeInfo,
};
use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{
    Birth, Deleted, Edit, History, Key, Mirror, Record, Saving, VolumeRecord, Work, shuffle,
};

const LARGEST_BYTES: u64 = 256 << 40;
/// At this rate the largest request already takes half a minute.
const LEAST_BYTES_PER_SECOND: u64 = 1 << 20;
const LONGEST_BURST_S: u64 = 24 * 3600;
/// Of volumes and tallies. etcd limits the operations of a swap.
const MOST_RECORDS: usize = 100;

type Outcome<'a> = Result<Step<&'a VolumeRecord>, Error>;

/// New volumes that are to be saved together. Each is placed as if the earlier ones were there.
pub struct Creation<'a> {
    view: View<'a>,
    config: Config,
    entropy: u64,
    most_volumes: usize,
    placers: BTreeMap<PoolId, Placer<'a>>,
    volumes: Vec<VolumeRecord>,
    tallies: BTreeSet<u64>,
}

impl<'a> Creation<'a> {
    pub fn new(view: View<'a>, most_volumes: usize, config: &Config, entropy: u64) -> Self {
        Self {
            view,
            config: config.clone(),
            entropy,
            most_volumes,
            placers: BTreeMap::new(),
            volumes: Vec::new(),
            tallies: BTreeSet::new(),
        }
    }

    /// Gives the volume if an earlier try has made it. Otherwise ask again once the edit has been tried.
    pub fn add(
        &mut self,
        new: &NewVolume,
        token: u64,
        seen: Option<Revision>,
    ) -> Result<Option<&'a VolumeRecord>, Error> {
        check_size(new.size_bytes)?;
        check_limits(new.limits)?;
        // If etcd has been emptied, "no such project" or "no such tier" would be a lie.
        if self.view.map.groups.is_empty() {
            return Err(no_groups());
        }
        let token = Token::new(
            token,
            &(new.size_bytes, new.cache, new.limits, &new.labels, new.protected, &new.serial),
        )
        .and_if(new.pool.is_some() || new.tier.is_some(), &(&new.pool, &new.tier));
        let project =
            projects::find(self.view.map, new.project.as_deref().unwrap_or(DEFAULT_PROJECT))?;
        let made = made_before(self.view.map, (&new.name, &project.name), token, seen)?;
        if made.is_none() && self.volumes.iter().all(|other| other.spec.name != new.name) {
            let volume = self.blank(new, token)?;
            projects::check_quota(self.view.map, &project, volume.charge())?;
            let tier_of = |it: &VolumeRecord| self.view.map.tier_of(self.view.map.pool_of(it));
            let (tier, size) = (tier_of(&volume), volume.charge().size_bytes);
            projects::check_tier_quota(self.view.map, &project, &tier, size)?;
            // The others may yet fail, so they only put this one off.
            let others = self.volumes.iter().filter(|it| it.tenancy.project == project.name);
            let in_tier = others.clone().filter(|it| tier_of(it) == tier);
            let in_tier = size + in_tier.map(|it| it.charge().size_bytes).sum::<u128>();
            let together = others.map(VolumeRecord::charge).fold(volume.charge(), Charge::plus);
            if projects::check_quota(self.view.map, &project, together).is_ok()
                && projects::check_tier_quota(self.view.map, &project, &tier, in_tier).is_ok()
                && self.volumes.len() + self.tallies.len() < MOST_RECORDS
            {
                self.tallies.extend(projects::tally(&project));
                self.volumes.push(volume);
            }
        }
        Ok(made)
    }

    /// It must be saved together with [`Record::LastVolume`].
    pub fn blank(&mut self, new: &NewVolume, token: Token) -> Result<VolumeRecord, Error> {
        let project = new.project.as_deref().unwrap_or(DEFAULT_PROJECT);
        let tenancy = tenancy::new(self.view, project, &new.labels, new.protected)?;
        new.serial.as_deref().map(checks::check_serial).transpose()?;
        let last = self.volumes.last().map_or(self.view.map.last_volume, |last| last.spec.id);
        let id = id_after(last, self.entropy)?;
        new.hypervisor.as_deref().map(|it| checks::check_name(it, "gateway")).transpose()?;
        let hypervisor = new.hypervisor.as_deref().map(GatewayId::named);
        let added = |pool| {
            let there = self.volumes.iter().filter(|it| self.view.map.pool_of(it) == pool);
            there.map(|it| it.spec.size_bytes).sum()
        };
        let pool = pools::choose(
            self.view,
            (new.pool.as_deref(), new.tier.as_deref()),
            hypervisor,
            added,
        )?;
        let view = self.view.of_pool(pool);
        let stripes = stripes_for(&self.config, view.group_count(), new.size_bytes);
        let placer = self.placers.entry(pool);
        let placer = placer.or_insert_with(|| Placer::new(view, self.most_volumes, &self.config));
        let groups = placer
            .spread((new.size_bytes, stripes), &self.config)
            .unwrap_or_else(|| placer.place((new.size_bytes, stripes), hypervisor, id.0));
        if groups.is_empty() {
            return Err(no_groups());
        }
        let spec = VolumeSpec {
            id,
            name: new.name.clone(),
            size_bytes: new.size_bytes,
            groups,
            layer: LayerId(0),
            below: Layers::default(),
            cache: new.cache,
            limits: new.limits,
            serial: new.serial.clone().or_else(|| super::names::serial_for(&new.name)).into(),
            reconnected_at_bytes: 0.into(),
            bodies: Default::default(),
        };
        let (history, attachments) = (History::default(), Attachments::default());
        let (token, generation, released, doubts) = (token.stamp, 0, 0, Vec::new());
        Ok(VolumeRecord {
            spec,
            token,
            generation,
            released,
            attachments,
            history,
            doubts,
            tenancy,
            trashed: None,
            errand: None,
        })
    }

    pub fn into_edit(self) -> Edit {
        let Self { view: View { map, .. }, volumes, tallies, .. } = self;
        let counter = volumes.last().map(|last| map.put(Record::LastVolume(last.spec.id)));
        let saves = volumes.into_iter().map(|volume| layers::save(map, volume));
        let tallies = tallies.into_iter().map(|slot| map.put(Record::Tally(slot)));
        saves.chain(tallies).fold(counter.unwrap_or_default(), Edit::and)
    }
}

pub fn no_groups() -> Error {
    ErrorKind::Unavailable
        .because("the cluster has no groups yet; start servers in at least three racks")
}

/// The volume that an earlier try of the same request made. An error if the name cannot be had.
pub fn made_before<'a>(
    map: &'a Mirror,
    (name, project): (&str, &str),
    token: Token,
    seen: Option<Revision>,
) -> Result<Option<&'a VolumeRecord>, Error> {
    names::check_new(name)?;
    match map.volume_named(name) {
        Some(volume)
            if volume.tenancy.project != project || !token.is_repeat_of(&[volume.token])? =>
        {
            Err(names::name_is_taken(name))
        }
        Some(made) => Ok(Some(made)),
        None => check_unspent(map, project, &[Birth::of(project, token.stamp)].into(), seen)
            .map(|()| None),
    }
}

/// A stamp leaves the name out, so a match is either a repeat after a rename or a token's second use.
pub fn check_unspent(
    map: &Mirror,
    project: &str,
    births: &BTreeSet<Birth>,
    seen: Option<Revision>,
) -> Result<(), Error> {
    let (id, fate) = if let Some(made) = births.iter().find_map(|&it| map.volume_born(it)) {
        let fate = match (made.tenancy.project == project, &made.trashed) {
            (false, _) => "is now in another project".to_owned(),
            (true, Some(_)) => format!("is now in the trash as {:?}", made.own_name()),
            (true, None) => format!("is now named {:?}", made.own_name()),
        };
        (made.spec.id, fate)
    // A caller that names a revision has either seen the purge, or is refused as too late.
    } else if let Some(id) = seen.is_none().then(|| map.purged_volume_born(births)).flatten() {
        (id, "has been purged".to_owned())
    } else {
        return Ok(());
    };
    Err(ErrorKind::Conflict.because(format!(
        "this token has made the volume {id} already, which {fate}; draw a new token for another"
    )))
}

/// `entropy` is the manager's own and fresh for each call. A caller's token would not do, because
/// a caller may bring the same one twice.
pub fn id_after(last: VolumeId, entropy: u64) -> Result<VolumeId, Error> {
    let id = last.next(shuffle(last.0, entropy));
    id.ok_or(ErrorKind::Conflict.because("this cluster has used every volume id"))
}

/// Two requests that add the same amount ask for the same size. Only a `token` tells one from the other's repeat.
pub fn resize<'a>(view: View<'a>, name: &str, size_bytes: u64, token: Option<u64>) -> Outcome<'a> {
    check_size(size_bytes)?;
    let map = view.map;
    let volume = lookup::volume(map, name)?;
    let is_as_asked = size_bytes == volume.spec.size_bytes;
    if is_as_asked && (token.is_none() || token == *volume.history.grown_by) {
        return Ok(Step::Done(volume));
    }
    if token.is_some()
        && (size_bytes <= volume.spec.size_bytes || token == *volume.history.grown_by)
    {
        return Err(ErrorKind::Outdated.because(format!(
            "{name} has been resized to {} bytes meanwhile, so this command has gone no further. \
             Look again, and repeat it if it is still wanted",
            volume.spec.size_bytes
        )));
    }
    if size_bytes < volume.spec.size_bytes {
        return Err(ErrorKind::Invalid.because(format!(
            "{name} has {} bytes and can only grow; to shrink it, copy it to a smaller volume",
            volume.spec.size_bytes
        )));
    }
    // Writes go into that snapshot until its instant, and must not land beyond its end.
    if volume.history.open_joint().is_some() {
        return Err(ErrorKind::Conflict.because(format!(
            "a snapshot of {name} with others is still pending; try again, or delete that"
        )));
    }
    check_no_migration(view, volume)?;
    if let Some(edit) = loss::bound_losses(view, &volume.spec)? {
        return Ok(Step::Edit(edit));
    }
    let mut grown = volume.clone();
    (grown.spec.size_bytes, *grown.history.grown_by) = (size_bytes, token);
    Ok(Step::Edit(projects::save_within_quota(map, grown)?))
}

/// A destination's QEMU learns the size once, as it starts.
fn check_no_migration(view: View, volume: &VolumeRecord) -> Result<(), Error> {
    let is_within_host = states::of(view, volume).1.is_some_and(|it| *it.has_two_machines);
    if volume.attachments.is_migrating() || is_within_host {
        return Err(ErrorKind::Conflict.because(format!(
            "the guest of {} is migrating, and its destination would keep the old size. Try again once \
             the source has quit or been released, or the destination if the migration failed",
            volume.spec.name
        )));
    }
    Ok(())
}

pub fn reconnect<'a>(view: View<'a>, name: &str) -> Outcome<'a> {
    let map = view.map;
    let volume = lookup::volume(map, name)?;
    check_no_migration(view, volume)?;
    let mut next = volume.clone();
    *next.spec.reconnected_at_bytes = volume.spec.size_bytes;
    Ok(layers::change(map, volume, next))
}

pub fn limit<'a>(map: &'a Mirror, name: &str, new: NewLimits) -> Outcome<'a> {
    if new == NewLimits::default() {
        let why =
            "name `iops` or `bytes_per_second`; null lifts a limit, and one that is left out stays";
        return Err(ErrorKind::Invalid.because(why));
    }
    let volume = lookup::volume(map, name)?;
    let limits = new.over(volume.spec.limits);
    check_limits(limits)?;
    let spec = VolumeSpec { limits, ..volume.spec.clone() };
    Ok(layers::change(map, volume, VolumeRecord { spec, ..volume.clone() }))
}

fn check_limits(limits: RateLimits) -> Result<(), Error> {
    let pairs = [
        (limits.iops, *limits.burst_iops),
        (limits.bytes_per_second, *limits.burst_bytes_per_second),
    ];
    if pairs
        .iter()
        .any(|&(sustained, burst)| burst.is_some() && (sustained.is_none() || burst < sustained))
    {
        return Err(ErrorKind::Invalid.because("a burst needs a sustained limit of its kind, and cannot be lower than that; change both, or lift the burst"));
    } else if limits.seconds_of_burst() > LONGEST_BURST_S {
        return Err(ErrorKind::Invalid.because("a burst can last a day at most"));
    }
    match limits.bytes_per_second {
        Some(rate) if rate.get() < LEAST_BYTES_PER_SECOND => Err(ErrorKind::Invalid.because(
            format!("{rate} bytes a second would look like a hung disk; allow at least 1M"),
        )),
        _ => Ok(()),
    }
}

pub fn remember_delete(map: &Mirror, (volume, groups): BodyRef, birth: Option<Birth>) -> Edit {
    map.remember_delete(Deleted { volume, groups: groups.to_vec(), birth: birth.into() })
}

/// Strikes a group from those that still hold a body's data.
pub fn purged(map: &Mirror, body: VolumeId, group: GroupId) -> Option<Edit> {
    let id = map.owner_of(body);
    let Some(mut purge) = map.purges.get(&id).cloned() else {
        return moves::erased(map, map.volumes.get(&id)?, body, group);
    };
    if let Some(first) = purge.first.as_mut() {
        let place = first.groups.iter().position(|&it| (first.id, it) == (body, group))?;
        let remembered = remember_delete(map, first.as_ref(), None);
        first.groups.remove(place);
        purge.first.take_if(|it| it.groups.is_empty());
        return Some(map.put(Record::Purge(id, purge)).saved(Saving::Never).and(remembered));
    } else if purge.body_id(id) != body || !purge.groups.contains(&group) {
        return None;
    }
    let remembered = remember_delete(map, (body, &purge.groups), *purge.birth);
    purge.groups.retain(|&other| other != group);
    purge.groups_purged = purge.groups_purged.saturating_add(1);
    let last = purge.groups.is_empty();
    let edit = if last { map.delete(Key::Purge(id)) } else { map.put(Record::Purge(id, purge)) };
    Some(edit.saved(Saving::Never).and(remembered))
}

pub fn describe(view: View, volume: &VolumeRecord) -> VolumeInfo {
    let spec = &volume.spec;
    let gateway = view.map.gateway_of(volume).map(|gateway| &gateway.info);
    let (state, report) = states::of(view, volume);
    let live = attachments::live(view, volume);
    VolumeInfo {
        id: spec.id,
        name: spec.name.clone(),
        project: volume.tenancy.project.clone(),
        pool: view.map.pool_name(view.map.pool_of(volume)),
        tier: view.map.tier_of(view.map.pool_of(volume)),
        labels: volume.owners_labels(),
        unfinished: super::unfinished::state(view.map, volume),
        created_at: volume.tenancy.created_at,
        schedules: volume.tenancy.schedules.into(),
        scheduled_with: super::sets::describe(view.map, volume),
        backup_folders: Some(volume.tenancy.backup_folders.to_vec()),
        protected: volume.tenancy.is_protected,
        size_bytes: spec.size_bytes,
        used_bytes: usage::used_bytes(view, volume),
        freeable_bytes: usage::freeable_bytes(view, volume),
        cache: spec.cache,
        limits: spec.limits,
        serial: spec.serial_number(),
        groups: spec.groups.clone(),
        generation: volume.generation,
        released: volume.released,
        saved_generations: volume.saved_generations().collect(),
        usage: Use::of(&live),
        gateway: gateway.map(|info| info.name.clone()),
        uri: gateway.zip(volume.attachments.holder_id()).map(|(it, id)| it.uri(&spec.name, id)),
        state,
        clients: live.iter().map(|it| it.clients).fold(0, u32::saturating_add),
        has_remote_clients: live.iter().any(|it| it.has_remote_clients),
        attachments: live,
        attached_at_revision: None,
        deposed: attachments::deposed(view, &spec.name),
        fencing: volume
            .attachments
            .deposed
            .iter()
            .any(|it| attachments::is_fencing(view, volume, it.gateway)),
        visitors: attachments::visitors(view, volume),
        failure: match report.map(|report| &report.state) {
            Some(control::VolumeState::Failed(why)) => Some(why.clone()),
            _ => None,
        },
        snapshots: volume.history.live_snapshots().count(),
        parents: (volume.history.parents.iter())
            .filter_map(|parent| lookup::snapshot_at(view.map, parent))
            .map(|(parent, snapshot)| {
                let note = if parent.trashed.is_some() || snapshot.trashed.is_some() {
                    "(deleted)"
                } else {
                    ""
                };
                format!("{}@{}{note}", parent.own_name(), snapshot.own_name())
            })
            .collect(),
        flattening: volume.history.flattening,
        attached_to_flatten: view.map.errand_of(volume) == Some(&Work::Detach),
        moving_to: view.map.goal_of(volume).map(|it| view.map.pool_name(it)),
        merging: layers::is_merging(volume),
    }
}

fn check_size(bytes: u64) -> Result<(), Error> {
    let sound = (1..=LARGEST_BYTES).contains(&bytes) && bytes.is_multiple_of(BLOCK_BYTES as u64);
    sound.then_some(()).ok_or_else(|| {
        ErrorKind::Invalid.because(format!(
            "a volume cannot have {bytes} bytes; give a multiple of 4K from 4K to {}T",
            LARGEST_BYTES >> 40
        ))
    })
}
