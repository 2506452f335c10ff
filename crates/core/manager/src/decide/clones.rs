//! Clones: making them, keeping what they read, and setting them free.
//!
//! Invariant: a snapshot that a clone's gateway may read, or copy from, is not erased. The swap
//! that makes a clone also rewrites each such snapshot's volume, so a rival delete fails its compare.

use holdfast_block::{GroupId, LayerId, Layers, VolumeId};
use holdfast_map::PermitKey;
use holdfast_wire::control::Parents;

use super::tokens::Token;
use super::{Step, affected, checks, layers, lookup, moves, projects, snapshots, volumes};
use crate::Config;
use crate::api::{Error, ErrorKind, NewClone, NewVolume, SnapshotName};
use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{Edit, Leftovers, Mirror, PoolRecord, Record, VolumeRecord};

/// Each costs a round trip in a read that falls through, and an operation in one swap.
const MOST_PARENTS: usize = 5;

pub fn create<'a>(
    view: View<'a>,
    of: &SnapshotName,
    (new, token, seen): (&NewClone, u64, Option<Revision>),
    config: &Config,
    entropy: u64,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let (map, token) = (
        view.map,
        Token::new(token, &(of.to_string(), new.cache, &new.labels, new.protected, &new.serial))
            .and_if(new.pool.is_some() || new.tier.is_some(), &(&new.pool, &new.tier)),
    );
    // A repeat may come after the parent has gone.
    let kin = map.volume_named(&new.name).or(map.volume_named(&of.volume));
    let project = new.project.as_ref().or(kin.map(|it| &it.tenancy.project)).cloned();
    if let Some(made) =
        volumes::made_before(map, (&new.name, project.as_deref().unwrap_or_default()), token, seen)?
    {
        return Ok(Step::Done(made));
    }
    // It would have gone to its source's project, and the source may have moved since.
    if new.project.is_none() && seen.is_none() {
        let births = map.births_in_any_project(token.stamp);
        volumes::check_unspent(map, project.as_deref().unwrap_or_default(), &births, seen)?;
    }
    let (parent, snapshot) = lookup::ready_snapshot(map, of)?;
    if parent.history.parents.len() >= MOST_PARENTS {
        return Err(ErrorKind::Conflict.because(format!(
            "{0} already reads through {MOST_PARENTS} other volumes; run `holdfast volume flatten \
             {0}` first",
            of.volume
        )));
    }
    let (name, size_bytes) = (new.name.clone(), snapshot.size_bytes);
    let (cache, limits) = (new.cache.unwrap_or(parent.spec.cache), parent.spec.limits);
    let is_wanted = |it: &PoolRecord| new.tier.as_ref().is_none_or(|tier| *tier == it.tier);
    let at_home = map.pool(map.pool_of(parent)).filter(is_wanted);
    let (labels, protected) = (new.labels.clone(), new.protected);
    let mut clone = volumes::Creation::new(view, 1, config, entropy).blank(
        &NewVolume {
            name,
            size_bytes,
            cache,
            limits,
            project,
            pool: new.pool.clone().or(at_home.map(|it| it.name)),
            tier: new.tier.clone(),
            labels,
            protected,
            serial: new.serial.clone(),
            hypervisor: new.hypervisor.clone(),
            token: None,
        },
        token,
    )?;
    // Layer 0 is kept for flattening.
    (clone.spec.layer, clone.spec.below) = (LayerId(1), Layers::default().with(LayerId(0)));
    (clone.history.vacated_below, clone.history.sealed_below) = (LayerId(1), LayerId(1));
    clone.history.parents = parent.sources(snapshot).collect();

    let mut edit = map.put(Record::LastVolume(clone.spec.id));
    for (volume, snapshot) in
        clone.history.parents.iter().filter_map(|it| lookup::snapshot_at(map, it))
    {
        let volume = snapshots::with(volume, snapshot, |it| it.was_cloned = true);
        edit = edit.and(layers::save_without_tasks(map, volume));
    }
    Ok(Step::Edit(edit.and(projects::save_within_quota(map, clone)?)))
}

/// `layer` remembers the writing layer that this request found, so that it leaves only that one.
pub fn flatten<'a>(
    map: &'a Mirror,
    name: &str,
    layer: &mut Option<u64>,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let volume = lookup::volume(map, name)?;
    Ok(layers::change(map, volume, flattening(map, volume, layer)?))
}

pub fn flattening(
    map: &Mirror,
    volume: &VolumeRecord,
    layer: &mut Option<u64>,
) -> Result<VolumeRecord, Error> {
    if !volume.history.parents.is_empty() {
        moves::check_is_still(volume)?;
    }
    let mut next = volume.clone();
    next.history.flattening = !next.history.parents.is_empty();
    if matches!(next.history.leftovers, Leftovers::Kept | Leftovers::Checking) {
        next.history.leftovers = Leftovers::None;
    }
    if *layer.get_or_insert(volume.spec.layer.0.into()) == u64::from(volume.spec.layer.0) {
        checks::check_room_for_a_layer(volume)?;
        layers::absorb_writing_layer(map, &mut next);
    }
    Ok(next)
}

/// What has been copied shows just what the parents do, so it is dropped once they have proved sound.
pub fn cancel_flattening<'a>(
    view: View<'a>,
    volume: &'a VolumeRecord,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let (map, name) = (view.map, volume.own_name());
    if volume.history.copied {
        return Err(ErrorKind::Conflict.because(format!(
            "{name} has copied all of its parents already. Its flattening takes no more room, and \
             ends when it is next served"
        )));
    }
    let mut next = volume.clone();
    if std::mem::take(&mut next.history.flattening) {
        next.history.end_permits_of_this_shape();
    }
    if volume.history.may_copy() || volume.history.leftovers == Leftovers::Kept {
        moves::check_is_still(volume)?;
        next.history.leftovers = match has_sound_parents(view, volume) {
            true => Leftovers::Checking,
            false => Leftovers::Kept,
        };
    }
    Ok(layers::change(map, volume, next))
}

/// Whether the clone can read again from its parents all that it has copied, as far as anybody has noticed.
pub fn has_sound_parents(view: View, volume: &VolumeRecord) -> bool {
    let is_sound = |id: &GroupId| {
        view.map.groups.get(id).is_some_and(|group| {
            view.is_serving(group)
                && view.copy_report(group, group.primary).is_some_and(|it| !it.is_damaged)
        })
    };
    affected::losses(view.map, volume).is_empty()
        && view.map.parents_of(volume).iter().flat_map(|it| &it.groups).all(is_sound)
}

/// Whether a gateway's word takes the flattening a step further.
pub fn is_news(volume: &VolumeRecord, parents: Parents) -> bool {
    volume.history.may_copy()
        && match parents {
            Parents::Needed => false,
            Parents::Copied(_) => !volume.history.copied,
            Parents::Unused => volume.history.copied,
        }
}

/// Whether the clone's groups bear out a gateway's word that it has copied the parents. If it had left
/// any block out, the clone's snapshots would change.
pub fn is_proven(key: &PermitKey, volume: &VolumeRecord, parents: Parents) -> bool {
    let Parents::Copied(receipts) = parents else { return true };
    let clone = (volume.spec.body_id(), volume.history.copies_since);
    receipts == key.all_copied(clone, &volume.spec.groups, &volume.history.parents)
}

/// It takes two steps, because the gateway that did the copying may since have been restarted, and
/// its successor been told to read the parents.
pub fn flattened(map: &Mirror, id: VolumeId, parents: Parents) -> Option<Edit> {
    let mut volume = map.volumes.get(&id).filter(|it| is_news(it, parents))?.clone();
    let losses = affected::losses(map, &volume);
    let history = &mut volume.history;
    history.copied = matches!(parents, Parents::Copied(_));
    if !history.copied {
        (history.parents, history.flattening) = (Vec::new(), false);
        history.copied_losses = losses;
        history.end_permits_of_this_shape();
        // From now on it is a layer like any other, so what the clone has overwritten can be freed.
        history.occupied.insert(LayerId(0));
    }
    Some(layers::save(map, volume))
}
