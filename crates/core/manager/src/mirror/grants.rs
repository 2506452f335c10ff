//! What each lane is told to serve: its live attachments, and its exports of snapshots.
//!
//! Invariant: an export names the present shape of every volume that it reads. A lane's grants
//! fit in one message: a gateway is given only so many, and its exports share the room for baselines.

use std::collections::BTreeMap;

use holdfast_block::{LayerId, Layers, VolumeId};
use holdfast_format::Release;
use holdfast_map::{
    AttachmentId, Attachments, Backing, Baseline, CacheMode, GatewayId, Grant, LaneId, Source,
    VolumeSpec,
};
use holdfast_wire::control::Unchanged;

use super::{History, Mirror, Snapshot, VolumeRecord};
use crate::LONGEST_NAME;
use crate::etcd::Revision;

/// These two and a message's routes add up to less than [`holdfast_wire::frame::MAX_BODY_BYTES`].
/// The first is for a whole gateway, because it may restart with fewer lanes.
const GRANTS_BYTES: usize = 16 << 20;
const BASELINES_BYTES: usize = 6 << 20;
/// The most that each of these takes in a message, with its permit.
const GRANT_BYTES: usize = 512;
/// Beyond a holder with no name.
const ATTACHMENT_BYTES: usize = 96;
const SOURCE_BYTES: usize = 256;
const RUN_BYTES: usize = 10;

impl Mirror {
    /// For a lane that has those of revision `since`.
    pub fn grants(&self, lane: LaneId, since: Revision) -> (Vec<Grant>, Unchanged) {
        let of_all = [self.gateways_changed_at, self.orphans.changed_at(), self.loss_recorded_at];
        let is_known = of_all.into_iter().all(|at| at <= since);
        let mut unchanged = Unchanged::default();
        let served = || {
            let all = self.served_at(lane.gateway);
            all.filter(move |&(id, _)| self.lane_at(lane.gateway, id) == Some(lane))
        };
        let exports = served().filter(|(id, volume)| *id != volume.spec.id).count();
        let grant = |(id, volume): (VolumeId, &VolumeRecord)| match id == volume.spec.id {
            true => self.attachment(volume, lane),
            false => self.export(volume, id, BASELINES_BYTES / exports),
        };
        let mut grants = Vec::new();
        for (id, volume) in served() {
            if is_known && self.grants_as_at(since, lane, (id, volume)) {
                unchanged.since = since;
                unchanged.volumes.push(id);
            } else {
                grants.extend(grant((id, volume)));
            }
        }
        (grants, unchanged)
    }

    /// Whether every volume's record that this grant and its permits are made from is as it was then.
    /// A visit also depends on the holder's gateway, so it never counts.
    fn grants_as_at(
        &self,
        revision: Revision,
        lane: LaneId,
        (id, volume): (VolumeId, &VolumeRecord),
    ) -> bool {
        let parents = volume.history.parents.iter().map(|parent| parent.volume);
        (id != volume.spec.id || volume.holding_gateway() == Some(lane.gateway))
            && parents.chain([volume.spec.id]).all(|it| !self.may_have_changed(it, revision))
    }

    /// For an export, give its project. No quota bounds a project's exports, so they must leave as much as they take.
    pub fn has_room_for_a_grant(&self, gateway: GatewayId, exporter: Option<&str>) -> bool {
        let source_bytes = |layers: &Layers| SOURCE_BYTES + 2 * RUN_BYTES * layers.run_count();
        let size_bytes = |(id, volume): (VolumeId, &VolumeRecord)| {
            let exported = (id != volume.spec.id).then(|| volume.history.exported_as(id)).flatten();
            let parents = volume.history.parents.iter().map(|parent| &parent.layers);
            let sources = exported.map(|it| &it.layers).into_iter().chain(parents);
            let names = volume.attachments.live().flat_map(|(_, it)| &it.name).map(String::len);
            GRANT_BYTES
                + ATTACHMENT_BYTES * volume.attachments.live().skip(1).count()
                + names.sum::<usize>()
                + 2 * RUN_BYTES * volume.spec.below.run_count()
                + sources.map(source_bytes).sum::<usize>()
        };
        let is_exporters = |&(id, it): &(VolumeId, &VolumeRecord)| {
            id != it.spec.id && exporter == Some(&it.tenancy.project)
        };
        let counted =
            self.served_at(gateway).map(|it| size_bytes(it) * (1 + usize::from(is_exporters(&it))));
        counted.sum::<usize>() < GRANTS_BYTES
    }

    /// The id of each volume or export that the gateway serves, and the record that has it.
    pub fn served_at(&self, gateway: GatewayId) -> impl Iterator<Item = (VolumeId, &VolumeRecord)> {
        let served =
            self.served_by_gateway.range((gateway, VolumeId(0))..=(gateway, VolumeId::MAX));
        served.filter_map(|(&(_, id), owner)| Some((id, self.volumes.get(owner)?)))
    }

    /// The record that has this volume or export, if the gateway serves it.
    pub fn served_as(&self, gateway: GatewayId, id: VolumeId) -> Option<&VolumeRecord> {
        self.volumes.get(self.served_by_gateway.get(&(gateway, id))?)
    }

    /// Whether the volume or export is among the lane's grants.
    pub fn is_granted(&self, lane: LaneId, id: VolumeId) -> bool {
        self.served_by_gateway.contains_key(&(lane.gateway, id))
            && self.lane_at(lane.gateway, id) == Some(lane)
    }

    /// The lane that would serve a volume or export on this gateway.
    pub fn lane_at(&self, gateway: GatewayId, id: VolumeId) -> Option<LaneId> {
        Some(self.gateways.get(&gateway)?.lane_of(id))
    }

    fn attachment(&self, volume: &VolumeRecord, lane: LaneId) -> Option<Grant> {
        let visiting = Some(self.lane_of(volume)?).filter(|&holder| holder != lane);
        let History { parents, copied, copies_since, .. } = &volume.history;
        let (sources, flatten) = if *copied {
            (Vec::new(), false)
        } else {
            (parents.clone(), volume.history.may_copy())
        };
        let backing = Backing {
            sources,
            flatten,
            copies_since: *copies_since,
            baselines: Vec::new(),
            joint: volume.history.open_joint(),
        };
        Some(Grant {
            volume: volume.spec.clone(),
            generation: volume.generation,
            backing: if visiting.is_none() { backing } else { Backing::default() },
            attachment: volume.attachments.at(lane.gateway)?.1.id,
            visiting,
            attachments: self.attachments_of(volume),
        })
    }

    fn export(&self, volume: &VolumeRecord, id: VolumeId, baselines_bytes: usize) -> Option<Grant> {
        let snapshot = volume.history.exported_as(id)?;
        let shaped = |source: Source| {
            let shape = self.volumes.get(&source.volume)?.history.shape;
            Some(Source { shape, ..source })
        };
        let sources = volume.sources(snapshot).map(shaped).collect::<Option<_>>()?;
        let baselines = baselines(&volume.history, snapshot, baselines_bytes);
        let serial = crate::api::serial_for(&format!("{}@{}", volume.spec.name, snapshot.name));
        let spec = VolumeSpec {
            id,
            name: volume.export_name(snapshot),
            size_bytes: snapshot.size_bytes,
            groups: Vec::new(),
            layer: LayerId(0),
            below: Layers::default(),
            cache: CacheMode::WriteThrough,
            limits: Default::default(),
            serial: serial.filter(|_| self.active_release() >= Release::THREE).into(),
            reconnected_at_bytes: 0.into(),
        };
        let backing = Backing { sources, baselines, ..Backing::default() };
        let attachment = AttachmentId::of_export(id, volume.spec.id, snapshot.top());
        let (visiting, attachments) = (None, Attachments::default());
        Some(Grant { volume: spec, generation: 1, backing, attachment, visiting, attachments })
    }
}

/// The other snapshots, oldest first. If they do not all fit, those nearest in time are kept.
fn baselines(history: &History, own: &Snapshot, mut room_bytes: usize) -> Vec<Baseline> {
    let is_baseline = |other: &&Snapshot| other.top() != own.top() && history.is_ready(other);
    let mut others: Vec<_> = history.live_snapshots().filter(is_baseline).collect();
    others.sort_by_key(|other| other.top().0.abs_diff(own.top().0));
    let fitting = others.into_iter().map_while(|other| {
        let layers = other.layers.differences(&own.layers);
        room_bytes =
            room_bytes.checked_sub(other.name.len() + 8 + RUN_BYTES * layers.run_count())?;
        Some((other.top(), Baseline { id: other.top(), name: other.name.clone(), layers }))
    });
    fitting.collect::<BTreeMap<_, _>>().into_values().collect()
}

impl VolumeRecord {
    /// All that a reader of the snapshot looks at, nearest first.
    pub fn sources(&self, snapshot: &Snapshot) -> impl Iterator<Item = Source> {
        let own = Source {
            volume: self.spec.id,
            size_bytes: snapshot.size_bytes,
            groups: self.spec.groups.clone(),
            layers: snapshot.layers.clone(),
            shape: self.history.shape,
        };
        [own].into_iter().chain(self.history.parents.iter().cloned())
    }

    /// The snapshot's id in the API.
    pub fn snapshot_number(&self, snapshot: &Snapshot) -> u64 {
        u64::from(self.spec.id.number()) << 32 | u64::from(snapshot.top().0)
    }

    /// `VOLUME@NAME`, unless that is too long for a socket's path. It is the same on every host.
    pub fn export_name(&self, snapshot: &Snapshot) -> String {
        let name = format!("{}@{}", self.spec.name, snapshot.name);
        if name.len() <= LONGEST_NAME {
            name
        } else {
            format!("@{}", self.snapshot_number(snapshot))
        }
    }

    /// The gateways that serve it or its snapshots, and the id that each knows it by.
    pub fn served(&self) -> impl Iterator<Item = (GatewayId, VolumeId)> {
        (self.attachments.live().map(|(_, it)| (it.gateway, self.spec.id)))
            .chain(self.history.exports().map(|(gateway, id, _)| (gateway, id)))
    }

    /// Groups report their layer tasks one by one, and gateways need not hear of each.
    pub(super) fn grants_as(&self, other: &Self) -> bool {
        fn granted(it: &VolumeRecord) -> impl PartialEq {
            let history = &it.history;
            let layers = (&history.snapshots, history.shape, history.sealed_below);
            let backing = (&history.parents, history.may_copy(), history.copied);
            (&it.spec, it.generation, &it.attachments, layers, backing)
        }
        granted(self) == granted(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_projects_exports_leave_room_at_a_gateway() {
        let (mut map, gateway) = (Mirror::default(), GatewayId(1));
        let mut volume: VolumeRecord = postcard::from_bytes(&[0; 256]).unwrap();
        volume.tenancy.project = "rival".into();
        let exports = 1..=(GRANTS_BYTES / GRANT_BYTES / 2) as u64;
        map.served_by_gateway.extend(exports.map(|it| ((gateway, VolumeId(it)), volume.spec.id)));
        map.volumes.insert(volume.spec.id, volume);
        let has_room =
            [Some("rival"), Some("acme"), None].map(|it| map.has_room_for_a_grant(gateway, it));
        assert_eq!(has_room, [false, true, true]);
    }
}
