//! Blocks that are damaged.
//!
//! Invariant: nobody is told to overwrite a block while some drive may still have it, or if a newer one
//! may lie above it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{BLOCK_BYTES, DriveId, GroupId, VolumeId};

use super::some;
use crate::api::{LostBlock, Status};
use crate::decide::{affected, erasure, loss};
use crate::fleet::View;

/// An image can have thousands of clones. Each is listed with one of its lost blocks, and with more up to this many in all.
const MOST_OF_CLONES: usize = 1024;

pub fn examine(view: View, status: &mut Status) {
    let bays = || view.reports().flat_map(|(_, report)| &report.drives);
    let mut let_go = BTreeMap::<_, Vec<_>>::new();
    let mut left_alone = BTreeSet::new();
    let mut failed_readers = BTreeMap::<_, BTreeSet<DriveId>>::new();
    let mut by_volume = BTreeMap::<_, (BTreeSet<_>, BTreeSet<DriveId>)>::new();
    for (bay, loss) in bays().flat_map(|bay| bay.losses.iter().map(move |loss| (bay, loss))) {
        if let Some(volume) = view.map.volume_with_body(loss.volume) {
            let (offsets, unasked) =
                by_volume.entry((&volume.spec.name, volume.spec.id)).or_default();
            offsets.insert(loss.block.saturating_mul(BLOCK_BYTES as u64));
            unasked.extend(erasure::unasked(view, bay, loss.group));
            failed_readers
                .entry(&volume.spec.name)
                .or_default()
                .extend(bay.failed_readers(loss.group));
            let kept = let_go.entry(loss.group).or_insert_with(|| {
                let group = view.map.groups.get(&loss.group).into_iter();
                group.flat_map(|it| erasure::unreleased(view, it)).collect()
            });
            unasked.extend(&*kept);
            let aside = kept.iter().filter(|&&drive| view.is_left_alone(loss.group, drive));
            left_alone.extend(aside.map(|&drive| (&volume.spec.name, drive)));
        }
    }
    for ((volume, id), (offsets, unasked)) in by_volume {
        let offsets: Vec<_> = offsets.into_iter().collect();
        let at = some("offset", &offsets);
        let missed: Vec<_> = unasked.iter().copied().filter(|&drive| !view.is_up(drive)).collect();
        if unasked.is_empty() && !failed_readers[volume].is_empty() {
            status.critical(
                format!("Volume {volume} cannot read the 4K at {at}, but a drive whose reads fail may have it."),
                format!(
                    "Leave that data alone, and check the kernel log for {}. The reads are tried again \
                     by themselves, and no move, rebuild or drain erases those copies meanwhile. Only if the reads \
                     will never succeed, `holdfast remove --give-up-blocks` gives a drive up, or go on as follows. {}",
                    name(view, failed_readers[volume].iter().copied()),
                    advice_to_rewrite(view, volume)
                ),
            );
        } else if unasked.is_empty() {
            status.critical(
                format!("Volume {volume} has no good copy of the 4K at {at}."),
                advice_to_rewrite(view, volume),
            );
        } else if unasked.iter().all(|&drive| left_alone.contains(&(volume, drive))) {
            status.critical(
                format!("Volume {volume} cannot read the 4K at {at}, but a copy that is left alone may have it."),
                format!(
                    "Leave that data alone until you have decided about the newer writes on {}.",
                    name(view, unasked)
                ),
            );
        } else if missed.is_empty() {
            status.critical(
                format!("Volume {volume} cannot read the 4K at {at}, but not every drive has been asked."),
                format!(
                    "Leave that data alone. If this lasts, check the network around {}.",
                    name(view, unasked)
                ),
            );
        } else {
            status.critical(
                format!("Volume {volume} cannot read the 4K at {at}, but a drive that is away may have it."),
                format!(
                    "Bring back {}, and leave that data alone. Only if that cannot be done, `holdfast \
                     remove --give-up-blocks` gives a drive up.",
                    name(view, missed)
                ),
            );
        }
        let lost = |&offset_bytes| LostBlock { volume: volume.clone(), offset_bytes };
        status.lost_blocks.extend(offsets.iter().map(lost));
        name_clones(view, volume, id, &offsets, status);
    }

    let damaged = bays().filter(|bay| bay.copies.iter().any(|copy| copy.awaits_repair));
    status.drives_awaiting_repair = damaged.filter_map(|bay| bay.drive).collect();
    if !status.drives_awaiting_repair.is_empty() {
        let drives = name(view, status.drives_awaiting_repair.iter().copied());
        status.warn(
            format!("Some blocks on {drives} are damaged, and not repaired yet."),
            "Leave the data alone. They are repaired from the other copies once the drive's groups \
             serve with it again, as after its maintenance.",
        );
    }
}

/// Managers know neither the block's layer nor what a clone has written since, so they may name too many.
fn name_clones(view: View, parent: &str, id: VolumeId, offsets: &[u64], status: &mut Status) {
    let snapshots = view.map.volumes[&id].history.snapshots.iter();
    let readers = snapshots
        .flat_map(|it| view.map.readers_of((id, it.top())).map(|clone| (clone, it.size_bytes)));
    let clones: BTreeMap<_, _> = readers
        .filter_map(|(clone, size)| Some((view.map.volumes.get(&clone)?, size)))
        .filter(|(clone, size)| clone.trashed.is_none() && offsets[0] < *size)
        .map(|(clone, size)| (&clone.spec.name, size))
        .collect();
    if clones.is_empty() {
        return;
    }
    status.critical(
        format!(
            "The 4K of {parent} at {} may also be missing from its {}.",
            some("offset", offsets),
            some("clone", &Vec::from_iter(clones.keys()))
        ),
        "Bringing the block back mends them too, but writing to their parent does not. If it has no good \
         copy, read there in each clone, and rewrite it only in those that give an error. `holdfast status \
         --json` lists them all under `lost_blocks`.",
    );
    let lost = offsets.iter().flat_map(|&offset_bytes| {
        let within = clones.iter().filter(move |(_, size)| offset_bytes < **size);
        within.map(move |(&name, _)| LostBlock { volume: name.clone(), offset_bytes })
    });
    status.lost_blocks.extend(lost.take(MOST_OF_CLONES.max(clones.len())));
}

/// A copy knows which of its blocks are lost, but not whether the volume still reads them.
fn advice_to_rewrite(view: View, volume: &str) -> &'static str {
    match view.map.volume_named(volume).is_some_and(|it| it.spec.below.is_empty()) {
        true => "Reading there gives an error. Write there again, from a backup if you have one.",
        false => {
            "That may be an old block, which only a snapshot still reads. So read there, and leave it \
             alone unless that gives an error. If it does, write there again, from a backup if you have one."
        }
    }
}

pub fn examine_newer_copies(view: View, status: &mut Status) {
    let (groups, drives): (BTreeSet<_>, BTreeSet<_>) = loss::left_alone(view).unzip();
    if !drives.is_empty() {
        let volumes = affected::by_groups(view.map, &groups).volumes;
        status.groups_with_newer_copy = groups.into_iter().collect();
        status.critical(
            format!(
                "Service went on in {} without writes that are back on {}. If those had been \
                 saved, guests of {} may have read old data.",
                some("group", &status.groups_with_newer_copy),
                name(view, drives),
                some("volume", &volumes)
            ),
            "Those copies are left alone. Take an image of any drive whose data you may want. Then \
             `holdfast accept-loss --discard-newer --all` lets them be overwritten. Where a group has \
             stopped for them, `holdfast accept-loss --all --keep-old-data` goes back to them instead. But if duplicates \
             are running in place of their originals, stop them and start all the originals.",
        );
    }
}

/// A drive that the map was rebuilt without is named anyway, with other advice.
pub fn examine_other_histories(view: View, status: &mut Status) {
    let (mut groups, mut drives) = (BTreeSet::<GroupId>::new(), BTreeSet::new());
    let bays = view.reports().flat_map(|(_, report)| &report.drives);
    for bay in bays.filter(|bay| !bay.estranged.is_empty()) {
        let is_asked_for = |it: &DriveId| view.map.is_unsurveyed(*it);
        if let Some(drive) = bay.drive.filter(|it| !is_asked_for(it)) {
            groups.extend(&bay.estranged);
            drives.insert(drive);
        }
    }
    if !drives.is_empty() {
        status.critical(
            format!(
                "Copies of {} on {} last wrote under a history that the map lacks, so they take no \
                 part. They may have saved writes that the others do not.",
                some("group", &Vec::from_iter(groups)),
                name(view, drives)
            ),
            "Take an image of any drive whose data you may want. Then drain those drives, or take \
             them out if a group is stalled, and wipe them before they return.",
        );
    }
}

pub fn name(view: View, drives: impl IntoIterator<Item = DriveId>) -> String {
    let records = drives.into_iter().filter_map(|id| Some((id, view.map.drives.get(&id)?)));
    let names = records.map(|(id, drive)| format!("{id} ({}:{})", drive.server, drive.slot));
    some("drive", &Vec::from_iter(names))
}
