//! Moves a volume's layers along: vacated by its gateway, sealed by its groups, and then merged or
//! dropped once no reader tells them apart.
//!
//! Invariant: every record that is written already holds its next chores, so progress needs no
//! timer. A tidy concerns only sealed layers, and each one that finishes leaves fewer occupied.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, LayerId, Layers, VolumeId};
use holdfast_plant::planted;
use holdfast_wire::control::{Chore, Tidy};

use crate::mirror::{Edit, Errand, Mirror, Record, VolumeRecord};

/// The only way in which a volume's record is written.
pub fn save(map: &Mirror, mut volume: VolumeRecord) -> Edit {
    if volume.attachment.is_none() || planted("sealed-before-vacated") {
        volume.history.vacated_below = volume.spec.layer;
    }
    // Until its layer is sealed, a deposed gateway can still read layers that a rollback gave up.
    let is_sealed = volume.history.sealed_below >= volume.history.vacated_below
        || planted("tidied-before-sealed");
    let may_tidy = volume.history.tidying.is_none() && is_sealed;
    let tidy = may_tidy.then(|| next_tidy(&volume)).flatten();
    let VolumeRecord { spec, history, .. } = &mut volume;
    let shape = history.shape;
    let errand = |sealed_below, tidy| {
        let chore = Chore { volume: spec.id, shape, sealed_below, tidy };
        Some(Errand { chore, groups: spec.groups.clone() })
    };
    if history.sealing.is_none() && history.sealed_below < history.vacated_below {
        history.sealing = errand(history.vacated_below, None);
    }
    if tidy.is_some() {
        history.tidying = errand(history.sealed_below, tidy);
    }
    map.put(Record::Volume(Box::new(volume)))
}

/// Leaves the writing layer for a new one, through which `below` shows.
pub fn start_layer(volume: &mut VolumeRecord, below: Layers) {
    volume.history.occupied.push(volume.spec.layer);
    volume.spec.layer.0 += 1;
    volume.spec.below = below;
}

/// All that the volume itself reads.
pub fn live(volume: &VolumeRecord) -> Layers {
    volume.spec.below.clone().with(volume.spec.layer)
}

/// Only sealed layers merge, so the writing layer must be left before it can join those that only
/// the volume itself reads.
pub fn absorb_writing_layer(volume: &mut VolumeRecord) {
    let history = &volume.history;
    let is_only_live = |&layer: &LayerId| {
        volume.spec.below.contains(layer)
            && !history.snapshots.iter().any(|snapshot| snapshot.layers.contains(layer))
    };
    if history.occupied.iter().any(is_only_live) {
        start_layer(volume, live(volume));
    }
}

fn next_tidy(volume: &VolumeRecord) -> Option<Tidy> {
    let history = &volume.history;
    let readers: Vec<_> =
        history.snapshots.iter().map(|it| &it.layers).chain([&volume.spec.below]).collect();
    // Layers form a tree, so two with a reader in common and as many readers have the same ones.
    let mut by_readers = BTreeMap::<_, Vec<LayerId>>::new();
    for &layer in history.occupied.iter().filter(|&&layer| layer < history.sealed_below) {
        let first = readers.iter().position(|reader| reader.contains(layer));
        let count = readers.iter().filter(|reader| reader.contains(layer)).count();
        let count = if planted("merge-crosses-branch") { 0 } else { count };
        by_readers.entry((first, count)).or_default().push(layer);
    }
    by_readers.into_iter().find_map(|((first_reader, _), layers)| match first_reader {
        None => Some(Tidy::Drop(layers.into_iter().collect())),
        Some(_) => (layers.len() > 1).then(|| Tidy::Merge(layers.into_iter().collect())),
    })
}

pub fn is_tidying(volume: &VolumeRecord) -> bool {
    volume.history.tidying.is_some() || {
        let mut sealed = volume.clone();
        sealed.history.sealed_below = volume.spec.layer;
        next_tidy(&sealed).is_some()
    }
}

/// The gateway of this generation has finished with the layers beneath `layer`.
pub fn vacated(map: &Mirror, id: VolumeId, generation: u64, layer: LayerId) -> Option<Edit> {
    let mut volume =
        map.volumes.get(&id).filter(|it| awaits_gateway(it, generation, layer))?.clone();
    volume.history.vacated_below = layer;
    Some(save(map, volume))
}

pub fn awaits_gateway(volume: &VolumeRecord, generation: u64, layer: LayerId) -> bool {
    volume.generation == generation
        && volume.history.vacated_below < layer
        && layer <= volume.spec.layer
}

/// Strikes off the groups that have done their chores.
pub fn chores_done(map: &Mirror, id: VolumeId, done: &BTreeSet<(Chore, GroupId)>) -> Option<Edit> {
    let old = map.volumes.get(&id)?;
    let mut volume = old.clone();
    let history = &mut volume.history;
    let finish = |errand: &mut Errand| {
        errand.groups.retain(|&group| !done.contains(&(errand.chore.clone(), group)));
        errand.groups.is_empty()
    };
    if let Some(Errand { chore, .. }) = history.sealing.take_if(finish) {
        history.sealed_below = chore.sealed_below;
    }
    if let Some(tidy) = history.tidying.take_if(finish).and_then(|errand| errand.chore.tidy) {
        let kept = if let Tidy::Merge(layers) = &tidy { layers.lowest() } else { None };
        history.occupied.retain(|&layer| !tidy.layers().contains(layer) || Some(layer) == kept);
    }
    (volume != *old).then(|| save(map, volume))
}
