//! From what each layer holds to what volumes, snapshots and the cluster use. All are bytes of one copy.
//!
//! Invariant: nothing here reads a drive, so nothing knows *which* blocks a layer has. What one layer hides of
//! another is therefore an upper bound.

use std::collections::BTreeMap;

use holdfast_block::{BLOCK_BYTES, LayerId, Layers};

use super::{layers, lookup};
use crate::COPIES;
use crate::api::{Duty, VolumeUse};
use crate::fleet::View;
use crate::mirror::{Snapshot, TrashId, VolumeRecord};

/// What guests' data may fill.
pub const PROMISED_PERCENT: u64 = 85;

pub fn bytes(blocks: u64) -> u64 {
    blocks.saturating_mul(BLOCK_BYTES as u64)
}

pub fn used_bytes(view: View, volume: &VolumeRecord) -> Option<u64> {
    Some(bytes(match volume.spec.second_home() {
        None => view.fleet.ledger.account(volume.spec.body_id(), &volume.spec.groups)?.blocks,
        Some(_) => Contents::of(view, volume)?.layers.values().map(|it| it.data).sum(),
    }))
}

/// All but what its clones read.
pub fn freeable_bytes(view: View, volume: &VolumeRecord) -> Option<u64> {
    if !lookup::has_clones(view.map, volume) {
        return used_bytes(view, volume);
    }
    let needed =
        volume.history.snapshots.iter().filter(|it| lookup::is_needed(view.map, (volume, it)));
    let needed = Layers::union(needed.map(|it| &it.layers));
    let layers = Contents::of(view, volume)?.layers.into_iter();
    Some(bytes(layers.filter(|(layer, _)| !needed.contains(*layer)).map(|(_, it)| it.data).sum()))
}

pub fn freeable_in_trash(view: View, id: TrashId) -> Option<u64> {
    let volume = view.map.volumes.get(&id.volume)?;
    match id.snapshot {
        Some(top) => {
            Some(Contents::of(view, volume)?.freeable_by(volume.history.snapshot_at(top)?))
        }
        None => freeable_bytes(view, volume),
    }
}

pub fn describe(view: View, volume: &VolumeRecord) -> Option<VolumeUse> {
    let (body, groups) = volume.spec.writing_body();
    let account = view.fleet.ledger.account(body, groups)?;
    Some(VolumeUse {
        id: volume.spec.id,
        name: volume.spec.name.clone(),
        project: volume.tenancy.project.clone(),
        used_bytes: used_bytes(view, volume)?,
        bytes_per_second: (account.rate(view.now) * BLOCK_BYTES as f64) as u64,
    })
}

#[derive(Clone, Copy, Default)]
struct Blocks {
    data: u64,
    covered: u64,
}

/// One volume's layers, summed over its groups.
pub struct Contents<'a> {
    volume: &'a VolumeRecord,
    layers: BTreeMap<LayerId, Blocks>,
    /// By each snapshot's top layer, the data that no older snapshot has.
    first_kept: BTreeMap<LayerId, u64>,
}

impl<'a> Contents<'a> {
    pub fn of(view: View, volume: &'a VolumeRecord) -> Option<Self> {
        let (ledger, spec) = (&view.fleet.ledger, &volume.spec);
        spec.homes().try_for_each(|(body, groups)| ledger.account(body, groups).map(drop))?;
        let (mut layers, mut first_kept) = (BTreeMap::<_, Blocks>::new(), BTreeMap::new());
        let parts = crate::mirror::stripes_of(spec.homes())
            .flat_map(|(group, body)| ledger.layers_in(group, body));
        for part in parts.filter(|it| spec.home_of(it.layer).0 == it.volume) {
            let sum = layers.entry(part.layer).or_default();
            (sum.data, sum.covered) =
                (sum.data + part.data_blocks, sum.covered + part.covered_blocks);
        }
        for (&layer, blocks) in &layers {
            if let Some(oldest) = readers_of(volume, layer).next() {
                *first_kept.entry(oldest.top()).or_default() += blocks.data;
            }
        }
        Some(Self { volume, layers, first_kept })
    }

    pub fn used_by(&self, snapshot: &Snapshot) -> u64 {
        bytes(self.first_kept.get(&snapshot.top()).copied().unwrap_or(0))
    }

    /// A block is freed only if whatever comes next has replaced it.
    pub fn freeable_by(&self, snapshot: &Snapshot) -> u64 {
        let (top, live) = (snapshot.top(), layers::live(self.volume));
        let next = readers_of(self.volume, top)
            .nth(1)
            .map(|it| &it.layers)
            .or(live.contains(top).then_some(&live));
        let replaced = next.map(|next| {
            let above = self.layers.range(top..=next.highest().unwrap_or(top));
            above
                .filter(|&(&layer, _)| layer > top && next.contains(layer))
                .map(|(_, it)| it.covered)
                .sum()
        });
        let unplaced = self.unplaced_bytes();
        let is_oldest =
            readers_of(self.volume, LayerId(0)).next().is_some_and(|it| it.top() == top);
        let own = self.used_by(snapshot) + if is_oldest { 0 } else { unplaced };
        own.min(replaced.map_or(u64::MAX, |it| bytes(it) + unplaced))
    }

    /// What release 1 wrote is counted in layer 0, and may lie in any. Only its volumes have no date.
    fn unplaced_bytes(&self) -> u64 {
        let first = self.layers.get(&LayerId(0));
        first.filter(|_| self.volume.tenancy.created_at.is_none()).map_or(0, |it| bytes(it.data))
    }

    /// Whether anything has been written or trimmed in the writing layer.
    pub fn has_new_writes(&self) -> bool {
        self.layers.get(&self.volume.spec.layer).is_some_and(|it| it.covered > 0)
    }

    /// What the layers hold that only the volume itself reads, and how much of that its writing layer may hide.
    pub fn left_by_deleted_snapshots(&self) -> (u64, u64) {
        let blocks = |layer| self.layers.get(&layer).copied().unwrap_or_default();
        let left = layers::read_only_by_the_volume(self.volume).map(|it| blocks(it).data).sum();
        (bytes(left), bytes(blocks(self.volume.spec.layer).covered.min(left)))
    }
}

/// Oldest first.
fn readers_of(volume: &VolumeRecord, layer: LayerId) -> impl Iterator<Item = &Snapshot> {
    let all = &volume.history.snapshots;
    all[all.partition_point(|it| it.top() < layer)..]
        .iter()
        .filter(move |it| it.layers.contains(layer))
}

/// What guests can still write before the drives hold what they are promised to. No rack takes two copies.
pub fn room_bytes(view: View) -> u64 {
    let usable = view.pools().filter(|it| it.pool.is_some_and(|it| view.map.pool(it).is_some()));
    usable.map(room_in_pool).fold(0, u64::saturating_add)
}

fn room_in_pool(view: View) -> u64 {
    let mut by_rack = BTreeMap::<_, u64>::new();
    let drives =
        view.drives().filter(|&(id, _)| view.is_up(id) && view.map.duty(id) == Duty::InService);
    for (drive, bay) in drives.filter_map(|(id, drive)| Some((drive, view.bay(id)?))) {
        let room = (bytes(bay.capacity_blocks) / 100 * PROMISED_PERCENT)
            .saturating_sub(bytes(bay.used_blocks));
        let sum = by_rack.entry(&drive.rack).or_default();
        *sum = sum.saturating_add(room);
    }
    let mut rooms = Vec::from_iter(by_rack.into_values());
    rooms.sort_unstable();
    let copies = COPIES.min(rooms.len());
    let without_largest = |count| {
        rooms[..rooms.len() - count].iter().copied().fold(0, u64::saturating_add)
            / (copies - count) as u64
    };
    (0..copies).map(without_largest).min().unwrap_or(0)
}
