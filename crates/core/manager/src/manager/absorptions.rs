//! Gives back the room that a volume's own writes and trims have hidden.
//!
//! A volume whose snapshot was deleted goes on in a layer above the snapshot's blocks. Overwriting or
//! trimming those frees nothing until the two layers are merged, which `volume flatten` asks for. The
//! managers do the same by themselves once much may be hidden, and for the volumes of a drive that is filling up.
//! A lost block that has been rewritten is reported until then too, so they also do it for a volume that has one.
//!
//! Invariant: it is set off only by what guests have done since the last time, so an idle cluster
//! merges nothing however full it is. It waits until a volume's groups have all their copies, because
//! a copy that misses a merge is of less use if the others are then lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, LayerId, Time, VolumeId};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::{DriveReport, Headroom};

use crate::decide::layers;
use crate::decide::states;
use crate::decide::usage::{Contents, PROMISED_PERCENT};
use crate::fleet::View;
use crate::mirror::{Edit, VolumeRecord};

const PERIOD: Duration = Duration::from_secs(1);
const VOLUMES_AT_ONCE: usize = 16;
const WEIGHED_AT_ONCE: usize = 1024;
/// A merge writes the volume's new data once more. So a volume may hide one part in so many while its guest
/// is writing, and far less at rest.
const PARTS_WHILE_WRITTEN: u64 = 4;
const PARTS_AT_REST: u64 = 64;
const LEAST_HIDDEN_BYTES: u64 = 1 << 20;
/// Between two merges of a volume whose guest keeps pausing.
const REST_PERIOD: Duration = Duration::from_secs(3600);
/// The same for one with a lost block. Managers cannot tell which of its guest's writes are to that block.
const LOSS_PERIOD: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Absorptions {
    drives: BTreeMap<DriveId, Watch>,
    /// Each with its writing layer at that time. It is done with once that layer has been left.
    due: BTreeMap<VolumeId, LayerId>,
    look_at: Time,
    /// The volume that is weighed next.
    next: VolumeId,
    /// When each was last due because it was at rest.
    rested: BTreeMap<VolumeId, Time>,
    /// When each was last due because of a lost block.
    mended: BTreeMap<VolumeId, Time>,
}

/// What a drive has reported since its volumes were last due.
struct Watch {
    least_used: u64,
    /// Until it has headroom again.
    has_been_full: bool,
    hiding_trims: BTreeMap<VolumeId, u64>,
}

impl Watch {
    /// Whether it has become full, or has lost a quarter of its room and is beyond what is promised.
    fn is_filling_up(&mut self, bay: &DriveReport) -> bool {
        let (used, hundredth) = (bay.used_blocks, bay.capacity_blocks / 100);
        self.least_used = self.least_used.min(used);
        let step = (bay.capacity_blocks.saturating_sub(self.least_used) / 4).max(hundredth);
        let has_grown = used - self.least_used > step && used > hundredth * PROMISED_PERCENT;
        let is_filling_up = has_grown || (bay.full && !self.has_been_full);
        self.has_been_full = bay.full || (self.has_been_full && bay.headroom != Headroom::Enough);
        if is_filling_up {
            self.least_used = used;
        }
        is_filling_up
    }
}

impl Absorptions {
    pub fn plan(&mut self, view: View) -> Vec<Edit> {
        if view.now < self.look_at {
            return Vec::new();
        }
        self.look_at = view.now + PERIOD;
        self.drives.retain(|drive, _| view.map.drives.contains_key(drive));
        for &drive in view.map.drives.keys().filter(|&&drive| view.is_up(drive)) {
            view.bay(drive).into_iter().for_each(|bay| self.look_at_drive(view, drive, bay));
        }
        self.weigh_volumes(view);
        self.look_at_losses(view);
        let volumes = &view.map.volumes;
        self.due.retain(|id, layer| {
            volumes.get(id).is_some_and(|it| it.spec.layer == *layer && has_own_layers(it))
        });
        let ready = self.due.keys().map(|id| &volumes[id]).filter(|it| is_ready(view, it));
        let absorb = |volume: &VolumeRecord| {
            let mut next = volume.clone();
            layers::absorb_writing_layer(view.map, &mut next);
            layers::save(view.map, next)
        };
        ready.take(VOLUMES_AT_ONCE).map(absorb).collect()
    }

    /// Goes round them all, a part at a time.
    fn weigh_volumes(&mut self, view: View) {
        let mut all = view.map.volumes.range(self.next..).map(|(_, volume)| volume);
        for volume in all.by_ref().take(WEIGHED_AT_ONCE).filter(|it| has_own_layers(it)) {
            let Some(contents) = Contents::of(view, volume) else { continue };
            let (id, (left, hidden)) = (volume.spec.id, contents.left_by_deleted_snapshots());
            let hides = |parts| hidden >= LEAST_HIDDEN_BYTES.max(left / parts);
            let rests = !volume.is_attached()
                || states::of(view, volume).1.is_some_and(|it| !it.is_writing);
            if hides(PARTS_WHILE_WRITTEN) {
                self.due.insert(id, volume.spec.layer);
            } else if rests && hides(PARTS_AT_REST) && !self.rested.contains_key(&id) {
                self.due.insert(id, volume.spec.layer);
                self.rested.insert(id, view.now);
            }
        }
        self.next = all.next().map(|it| it.spec.id).unwrap_or_default();
        self.rested.retain(|_, at| view.now - *at < REST_PERIOD);
    }

    fn look_at_losses(&mut self, view: View) {
        self.mended.retain(|_, at| view.now - *at < LOSS_PERIOD);
        let bays = view.reports().flat_map(|(_, report)| &report.drives);
        for id in BTreeSet::from_iter(
            bays.flat_map(|bay| &bay.losses).map(|it| view.map.owner_of(it.volume)),
        ) {
            if let Some(volume) =
                view.map.volumes.get(&id).filter(|_| !self.mended.contains_key(&id))
                && Contents::of(view, volume).is_some_and(|it| it.has_new_writes())
                && has_own_layers(volume)
            {
                self.due.insert(id, volume.spec.layer);
                self.mended.insert(id, view.now);
            }
        }
    }

    fn look_at_drive(&mut self, view: View, drive: DriveId, bay: &DriveReport) {
        let watch = self.drives.entry(drive).or_insert_with(|| Watch {
            least_used: bay.used_blocks,
            has_been_full: false,
            hiding_trims: BTreeMap::new(),
        });
        let before = std::mem::replace(&mut watch.hiding_trims, bay.hiding_trims.clone());
        let trimmed = bay.hiding_trims.iter().filter(|&(id, count)| before.get(id) != Some(count));
        // If its drives have room, the volume is due when they next fill up.
        let is_cramped = |id: &VolumeId| {
            view.map.volumes.get(id).is_some_and(|it| view.lacks_headroom(&it.spec.groups))
        };
        let mut due: Vec<_> =
            trimmed.map(|(&id, _)| view.map.owner_of(id)).filter(is_cramped).collect();
        if watch.is_filling_up(bay) {
            due.extend(view.map.groups_on(drive).flat_map(|group| view.map.volumes_in(group)));
        }
        let due = due.iter().filter_map(|id| view.map.volumes.get(id));
        self.due.extend(due.map(|volume| (volume.spec.id, volume.spec.layer)));
    }
}

fn has_own_layers(volume: &VolumeRecord) -> bool {
    layers::read_only_by_the_volume(volume).next().is_some()
}

fn is_ready(view: View, volume: &VolumeRecord) -> bool {
    let is_whole = |id| {
        view.map.groups.get(id).is_some_and(|group| {
            view.is_serving(group) && group.counted().count() == group.members.len()
        })
    };
    volume.history.sealed_below == volume.spec.layer
        && volume.attachments.successor.is_none()
        && !layers::is_merging(volume)
        && !volume.holds_merges_back()
        && view.map.lock_on(Subject::Volume(volume.spec.id)).is_none()
        && volume.spec.groups.iter().all(is_whole)
}
