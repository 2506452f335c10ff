//! Moves a volume's layers along: vacated by its gateway, sealed by its groups, and then merged or
//! dropped once no reader tells them apart.
//!
//! Invariant: every record that is written already holds its next layer tasks, so progress needs no
//! timer. A merge concerns only sealed layers, and each one that finishes leaves fewer occupied.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, LayerId, Layers, VolumeId};
use holdfast_wire::control::{LayerMerge, LayerTask};

use super::{Step, moves};
use crate::mirror::{
    Edit, History, Leftovers, Mirror, PendingLayerTask, Record, Saving, VolumeRecord,
};

/// Every rollback leaves a gap in the layers that a volume reads, and every read names those. Beyond
/// this many runs, the gaps whose layers have been dropped are closed.
const MANY_RUNS: usize = 16;

/// With [`save_without_tasks`], the only way in which a volume's record is written.
pub fn save(map: &Mirror, volume: VolumeRecord) -> Edit {
    let old = map.volumes.get(&volume.spec.id);
    save_without_tasks(map, with_tasks(old, volume))
}

/// For a change that must give no group a task.
pub fn save_without_tasks(map: &Mirror, mut volume: VolumeRecord) -> Edit {
    super::endings::note_endings(map, &mut volume);
    map.put(Record::Volume(Box::new(volume)))
}

/// Adds the layer tasks that the change from `old` calls for.
pub fn with_tasks(old: Option<&VolumeRecord>, mut volume: VolumeRecord) -> VolumeRecord {
    volume.strike_lapsed_errand();
    if !volume.is_attached() {
        volume.history.vacated_below = volume.spec.layer;
    }
    // Groups give such a task up once further permits have ended, so it is given anew.
    let least_shape = volume.history.ended.least_shape;
    volume.history.merging.take_if(|PendingLayerTask { layer_task, .. }| {
        matches!(layer_task.merge, Some(LayerMerge::DropCopies(_)))
            && layer_task.ended.least_shape < least_shape
    });
    // Until its layer is sealed, a deposed gateway can still read layers that a rollback gave up.
    let is_sealed = volume.history.sealed_below >= volume.history.vacated_below;
    let may_merge = volume.history.merging.is_none() && is_sealed && !volume.holds_merges_back();
    let merge = may_merge.then(|| next_merge(&volume, volume.history.sealed_below)).flatten();
    volume.history.ended.generation = volume.history.ended.generation.max(last_ended(&volume));
    let VolumeRecord { spec, history, .. } = &mut volume;
    let (shape, ended) = (history.shape, history.ended);
    // That does not wait for an earlier seal, which one stalled group could hold up.
    let ends_permits =
        old.is_some_and(|old| (old.history.shape, old.history.ended) != (shape, ended));
    let task = |sealed_below, merge| LayerTask {
        volume: spec.body_id(),
        shape,
        ended,
        sealed_below,
        merge,
        carry: None.into(),
    };
    let pending_task = |sealed_below, merge| {
        Some(PendingLayerTask {
            layer_task: task(sealed_below, merge),
            groups: spec.groups.clone(),
        })
    };
    let turn = spec.second_home().and_then(|it| it.from);
    let to_seal = turn.map_or(history.vacated_below, |it| it.min(history.vacated_below));
    if ends_permits || (history.sealing.is_none() && history.sealed_below < to_seal) {
        history.sealing = pending_task(to_seal, None);
    }
    if let Some(highest) = merge.as_ref().and_then(|merge| merge.layers().highest()) {
        assert!(highest < history.sealed_below, "a layer that may be written would be merged");
        history.merging = pending_task(history.sealed_below, merge);
    }
    let sealing = task(history.vacated_below, None);
    moves::add_tasks(&mut volume, &sealing, ends_permits);
    volume
}

/// All that the groups of one of its bodies have been told of it, for one that may have forgotten.
pub fn fence_task(volume: &VolumeRecord, body: VolumeId) -> LayerTask {
    let History { shape, ended, sealed_below, .. } = volume.history;
    let other = volume.moving().filter(|_| body != volume.spec.body_id());
    let sealed_below = other.map_or(sealed_below, |it| it.sealed_below);
    LayerTask { volume: body, shape, ended, sealed_below, merge: None, carry: None.into() }
}

/// The last generation whose permits the groups must be told to refuse. One that has yielded is left to
/// its successor to fence out. A fence from us would hide who had held it, so a group that has just failed
/// over would keep the migrated guest waiting for a read lease.
fn last_ended(volume: &VolumeRecord) -> u64 {
    let spared = u64::from(volume.is_attached()) + u64::from(volume.attachments.is_handed_over);
    volume.generation.saturating_sub(spared)
}

/// Leaves the writing layer for a new one, through which `below` shows.
pub fn start_layer(map: &Mirror, volume: &mut VolumeRecord, below: Layers) {
    volume.history.occupied.insert(volume.spec.layer);
    volume.spec.layer.0 += 1;
    volume.spec.below = match below.run_count() > MANY_RUNS && !may_have_leftovers(map, volume) {
        true => below.bridged(&volume.history.occupied),
        false => below,
    };
}

/// Whether layers that were dropped may hold blocks after all, because an accepted loss has brought
/// back a copy that missed the drop. Those would hide newer blocks that were merged to beneath them.
pub fn may_have_leftovers(map: &Mirror, volume: &VolumeRecord) -> bool {
    moves::has_lost_data(map, volume)
}

/// All that the volume itself reads.
pub fn live(volume: &VolumeRecord) -> Layers {
    volume.spec.below.clone().with(volume.spec.layer)
}

/// Only sealed layers merge, so the writing layer must be left before it can join those that only
/// the volume itself reads.
pub fn absorb_writing_layer(map: &Mirror, volume: &mut VolumeRecord) {
    if read_only_by_the_volume(volume).next().is_some() {
        start_layer(map, volume, live(volume));
    }
}

/// The occupied layers that the volume reads and no snapshot does.
pub fn read_only_by_the_volume(volume: &VolumeRecord) -> impl Iterator<Item = LayerId> {
    let in_snapshots = Layers::union(volume.history.snapshots.iter().map(|it| &it.layers));
    let occupied = volume.history.occupied.iter();
    occupied.filter(move |&it| volume.spec.below.contains(it) && !in_snapshots.contains(it))
}

/// The first merge or drop that is due among the layers beneath `sealed_below`.
fn next_merge(volume: &VolumeRecord, sealed_below: LayerId) -> Option<LayerMerge> {
    let history = &volume.history;
    if history.leftovers == Leftovers::Dropping {
        assert!(!history.copied && !history.parents.is_empty(), "the clone needs its copies");
        return Some(LayerMerge::DropCopies(Layers::up_to(LayerId(0))));
    }
    let readers: Vec<_> =
        history.snapshots.iter().map(|it| &it.layers).chain([&volume.spec.below]).collect();
    // Where each reader begins or ceases to read. One sweep then finds every layer's readers.
    let mut edges: Vec<_> = (readers.iter().enumerate())
        .flat_map(|(reader, layers)| layers.edges().map(move |edge| (edge, reader)))
        .collect();
    edges.sort_unstable();
    let (mut edges, mut reading) = (edges.into_iter().peekable(), BTreeSet::new());
    // Layers form a tree, so two with a reader in common and as many readers have the same ones.
    let mut by_readers = BTreeMap::<_, Vec<LayerId>>::new();
    for layer in history.occupied.iter().take_while(|&layer| layer < sealed_below) {
        while let Some((_, reader)) = edges.next_if(|&(edge, _)| edge <= layer.0.into()) {
            if !reading.remove(&reader) {
                reading.insert(reader);
            }
        }
        let count = reading.len();
        by_readers.entry((reading.first().copied(), count)).or_default().push(layer);
    }
    by_readers.into_iter().find_map(|((first_reader, _), layers)| match first_reader {
        None => Some(LayerMerge::Drop(layers.into_iter().collect())),
        Some(_) if layers.len() == 1 => None,
        Some(reader) => Some(LayerMerge::Merge(spanning(readers[reader], &layers))),
    })
}

/// All of the reader's layers from the first of `occupied` to the last. The others among them were
/// merged away before, but a copy that an accepted loss brought back may have missed that. Left
/// where they are, its old blocks would hide the newer ones that move beneath them.
fn spanning(reader: &Layers, occupied: &[LayerId]) -> Layers {
    let span = occupied[0]..=occupied[occupied.len() - 1];
    reader.iter().filter(|layer| span.contains(layer)).collect()
}

/// As in [`Cover`](holdfast_wire::control::Cover). There is one for each branch that rollbacks have left.
pub fn covering(volume: &VolumeRecord, merged: &Layers) -> Vec<Layers> {
    let (live, mut least) = (live(volume), Vec::<Layers>::new());
    let holds_blocks = volume.history.occupied.clone().with(volume.spec.layer);
    let is_above = |&layer: &LayerId| Some(layer) > merged.lowest();
    let readers = volume.history.snapshots.iter().map(|it| &it.layers).chain([&live]);
    for reader in readers.filter(|it| merged.iter().any(|at| it.contains(at))) {
        let above = holds_blocks.iter().filter(|it| is_above(it) && reader.contains(*it)).collect();
        if !least.iter().any(|it| Layers::includes(&above, it)) {
            least.retain(|it| !it.includes(&above));
            least.push(above);
        }
    }
    least
}

pub fn is_merging(volume: &VolumeRecord) -> bool {
    volume.history.merging.is_some()
        || volume.history.leftovers == Leftovers::Checking
        || next_merge(volume, volume.spec.layer).is_some()
}

/// The gateway of this generation has finished with the layers beneath `layer`.
pub fn vacated(
    map: &Mirror,
    id: VolumeId,
    generation: u64,
    (layer, left_jointly): (LayerId, Option<LayerId>),
) -> Option<Edit> {
    let mut volume =
        map.volumes.get(&id).filter(|it| awaits_gateway(it, generation, layer))?.clone();
    if let Some(top) = left_jointly.filter(|&top| top < layer) {
        volume.history.note_meeting(top);
    }
    volume.history.vacated_below = layer;
    Some(save(map, volume))
}

pub fn awaits_gateway(volume: &VolumeRecord, generation: u64, layer: LayerId) -> bool {
    volume.generation == generation
        && volume.history.vacated_below < layer
        && layer <= volume.spec.layer
}

/// Strikes off the groups that have done their layer tasks.
pub fn layer_tasks_done(
    map: &Mirror,
    body: VolumeId,
    done: &BTreeSet<(LayerTask, GroupId)>,
) -> Option<Edit> {
    let old = map.volume_with_body(body)?;
    let mut volume = old.clone();
    let history = &mut volume.history;
    let finish = |pending_task: &mut PendingLayerTask| {
        pending_task
            .groups
            .retain(|&group| !done.contains(&(pending_task.layer_task.clone(), group)));
        pending_task.groups.is_empty()
    };
    if let Some(PendingLayerTask { layer_task, .. }) = history.sealing.take_if(finish) {
        history.sealed_below = layer_task.sealed_below;
    }
    for moving in history.last_move.iter_mut() {
        if let Some(PendingLayerTask { layer_task, .. }) = moving.sealing.take_if(finish) {
            moving.sealed_below = layer_task.sealed_below;
        }
        if let Some(PendingLayerTask { layer_task, .. }) = moving.carrying.take_if(finish) {
            moving.carried_below = layer_task.sealed_below;
        }
    }
    if let Some(merge) =
        history.merging.take_if(finish).and_then(|pending_task| pending_task.layer_task.merge)
    {
        let kept = if let LayerMerge::Merge(layers) = &merge { layers.lowest() } else { None };
        let stays = |&layer: &LayerId| !merge.layers().contains(layer) || Some(layer) == kept;
        history.occupied = history.occupied.iter().filter(stays).collect();
        if matches!(merge, LayerMerge::DropCopies(_)) {
            // That makes any repeat of the task void, before another flattening copies anything.
            history.end_permits_of_this_shape();
            (history.leftovers, history.copies_since) = (Leftovers::None, history.shape);
        }
    }
    let is_any_finished =
        volume.history.pending_tasks().count() < old.history.pending_tasks().count();
    let edit = (volume != *old).then(|| save(map, volume))?;
    Some(if is_any_finished { edit } else { edit.saved(Saving::Never) })
}

/// Saves the volume only if it differs from what the map has.
pub fn change<'a>(
    map: &Mirror,
    old: &'a VolumeRecord,
    new: VolumeRecord,
) -> Step<&'a VolumeRecord> {
    if *old == new { Step::Done(old) } else { Step::Edit(save(map, new)) }
}
