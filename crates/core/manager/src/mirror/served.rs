//! What each gateway serves, and how much room that takes in its lists of grants.
//!
//! Invariant: it is the sum of the volumes that have been entered and not struck, so nothing here is ever recounted.

use std::collections::BTreeMap;

use holdfast_block::{Layers, VolumeId};
use holdfast_map::GatewayId;

use super::VolumeRecord;
use crate::etcd::Revision;

/// For a whole gateway, because it may restart with fewer lanes. With the baselines and a message's routes, it
/// is less than [`holdfast_wire::frame::MAX_BODY_BYTES`].
const GRANTS_BYTES: usize = 16 << 20;
/// The most that each of these takes in a message, with its permit.
const GRANT_BYTES: usize = 512;
/// Beyond a holder with no name.
const ATTACHMENT_BYTES: usize = 96;
const SOURCE_BYTES: usize = 256;
pub const RUN_BYTES: usize = 10;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Served(BTreeMap<GatewayId, AtGateway>);

#[derive(Clone, Debug, Default, PartialEq)]
struct AtGateway {
    /// By the id of the attached volume, or of the export.
    entries: BTreeMap<VolumeId, Entry>,
    bytes: usize,
    /// The part of that which each project's exports take.
    export_bytes: BTreeMap<String, usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entry {
    /// The volume whose record has it.
    pub owner: VolumeId,
    /// That record's revision, unless its grant also depends on a parent's record or on another gateway's.
    pub changed_at: Option<Revision>,
    bytes: usize,
}

impl Served {
    pub fn enter(&mut self, volume: &VolumeRecord, revision: Revision) {
        for (gateway, id) in volume.served() {
            let (owner, at) = (volume.spec.id, self.0.entry(gateway).or_default());
            if at.entries.contains_key(&id) {
                continue;
            }
            let is_visit = id == owner && volume.holding_gateway() != Some(gateway);
            let changed_at = (!is_visit && volume.history.parents.is_empty()).then_some(revision);
            let bytes = grant_bytes(volume, id);
            at.entries.insert(id, Entry { owner, changed_at, bytes });
            at.bytes += bytes;
            if id != owner {
                *at.export_bytes.entry(volume.tenancy.project.clone()).or_default() += bytes;
            }
        }
    }

    pub fn strike(&mut self, volume: &VolumeRecord) {
        for (gateway, id) in volume.served() {
            let Some(at) = self.0.get_mut(&gateway) else { continue };
            let own = |_: &_, it: &mut Entry| it.owner == volume.spec.id;
            let Some((_, entry)) = at.entries.extract_if(id..=id, own).next() else { continue };
            at.bytes -= entry.bytes;
            if id != entry.owner {
                let project = &volume.tenancy.project;
                let left = at.export_bytes.remove(project).unwrap_or(0) - entry.bytes;
                at.export_bytes.extend((left > 0).then(|| (project.clone(), left)));
            }
            if at.entries.is_empty() {
                self.0.remove(&gateway);
            }
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (GatewayId, VolumeId)> {
        self.0.iter().flat_map(|(&gateway, at)| at.entries.keys().map(move |&id| (gateway, id)))
    }

    pub fn at(&self, gateway: GatewayId) -> impl Iterator<Item = (VolumeId, Entry)> + Clone {
        self.0.get(&gateway).into_iter().flat_map(|at| &at.entries).map(|(&id, &it)| (id, it))
    }

    pub fn count_at(&self, gateway: GatewayId) -> usize {
        self.0.get(&gateway).map_or(0, |at| at.entries.len())
    }

    pub fn get(&self, gateway: GatewayId, id: VolumeId) -> Option<Entry> {
        self.0.get(&gateway)?.entries.get(&id).copied()
    }

    /// For an export, give its project. No quota bounds a project's exports, so they must leave as much as they take.
    pub fn has_room(&self, gateway: GatewayId, exporter: Option<&str>) -> bool {
        self.0.get(&gateway).is_none_or(|at| {
            at.bytes + exporter.and_then(|it| at.export_bytes.get(it)).unwrap_or(&0) < GRANTS_BYTES
        })
    }
}

fn grant_bytes(volume: &VolumeRecord, id: VolumeId) -> usize {
    let source_bytes = |layers: &Layers| SOURCE_BYTES + 2 * RUN_BYTES * layers.run_count();
    let exported = (id != volume.spec.id).then(|| volume.history.exported_as(id)).flatten();
    let parents = volume.history.parents.iter().map(|parent| &parent.layers);
    let sources = exported.map(|it| &it.layers).into_iter().chain(parents);
    let names = volume.attachments.live().flat_map(|(_, it)| &it.name).map(String::len);
    GRANT_BYTES * (1 + usize::from(volume.history.last_move.is_some()))
        + ATTACHMENT_BYTES * volume.attachments.live().skip(1).count()
        + names.sum::<usize>()
        + 2 * RUN_BYTES * volume.spec.below.run_count()
        + sources.map(source_bytes).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mirror::Snapshot;

    #[test]
    fn one_projects_exports_leave_room_at_a_gateway() {
        let (mut served, gateway) = (Served::default(), GatewayId(1));
        let mut volume: VolumeRecord = postcard::from_bytes(&[0; 256]).unwrap();
        volume.tenancy.project = "rival".into();
        let mut snapshot: Snapshot = postcard::from_bytes(&[0; 256]).unwrap();
        let exports = 1..=GRANTS_BYTES.div_ceil((GRANT_BYTES + SOURCE_BYTES) * 2) as u64;
        snapshot.exports.extend(exports.map(|it| (gateway, VolumeId(it))));
        volume.history.snapshots.push(snapshot);
        served.enter(&volume, 1);
        let has_room = [Some("rival"), Some("acme"), None].map(|it| served.has_room(gateway, it));
        assert_eq!(has_room, [false, true, true]);
        served.strike(&volume);
        assert_eq!(served, Served::default());
    }
}
