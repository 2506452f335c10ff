//! What each lane is told to serve: its live attachments, and its exports of snapshots.
//!
//! Invariant: an export names the present shape of every volume that it reads. A lane's grants
//! fit in one message: a gateway is given only so many, and its exports share the room for baselines.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use holdfast_block::{LayerId, Layers, VolumeId};
use holdfast_map::{
    AttachmentId, Attachments, Backing, Baseline, CacheMode, GatewayId, Grant, LaneId, Source,
    VolumeSpec,
};
use holdfast_wire::control::Unchanged;

use super::served::{Entry, RUN_BYTES};
use super::{History, Mirror, Snapshot, VolumeRecord};
use crate::LONGEST_NAME;
use crate::etcd::Revision;

/// What a lane's exports share.
const BASELINES_BYTES: usize = 6 << 20;

impl Mirror {
    /// For a lane that has those of revision `since`.
    pub fn grants(&self, lane: LaneId, since: Revision) -> (Vec<Grant>, Unchanged) {
        let of_all = [self.gateways_changed_at, self.orphans.changed_at(), self.loss_recorded_at];
        let is_known = of_all.into_iter().all(|at| at <= since);
        let mut unchanged = Unchanged::default();
        let lanes = self.gateways.get(&lane.gateway).map(|it| it.info.lanes);
        let is_its =
            |&(id, _): &(VolumeId, Entry)| Some(lane.index) == lanes.map(|it| id.lane_among(it));
        let served = self.served.at(lane.gateway).filter(is_its);
        let exports = LazyCell::new(|| served.clone().filter(|(id, it)| *id != it.owner).count());
        let mut grants = Vec::new();
        for (id, Entry { owner, changed_at, .. }) in served.clone() {
            let is_as_it_was = || self.grants_as_at(since, lane, (id, &self.volumes[&owner]));
            if is_known && changed_at.map_or_else(is_as_it_was, |at| at <= since) {
                unchanged.since = since;
                unchanged.volumes.push(id);
            } else if id == owner {
                grants.extend(self.attachment(&self.volumes[&owner], lane));
            } else {
                grants.extend(self.export(&self.volumes[&owner], id, BASELINES_BYTES / *exports));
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

    /// The id of each volume or export that the gateway serves, and the record that has it.
    pub fn served_at(&self, gateway: GatewayId) -> impl Iterator<Item = (VolumeId, &VolumeRecord)> {
        self.served.at(gateway).map(|(id, it)| (id, &self.volumes[&it.owner]))
    }

    /// The record that has this volume or export, if the gateway serves it.
    pub fn served_as(&self, gateway: GatewayId, id: VolumeId) -> Option<&VolumeRecord> {
        self.volumes.get(&self.served.get(gateway, id)?.owner)
    }

    /// Whether the volume or export is among the lane's grants.
    pub fn is_granted(&self, lane: LaneId, id: VolumeId) -> bool {
        self.served.get(lane.gateway, id).is_some() && self.lane_at(lane.gateway, id) == Some(lane)
    }

    /// The lane that would serve a volume or export on this gateway.
    pub fn lane_at(&self, gateway: GatewayId, id: VolumeId) -> Option<LaneId> {
        Some(LaneId { gateway, index: id.lane_among(self.gateways.get(&gateway)?.info.lanes) })
    }

    fn attachment(&self, volume: &VolumeRecord, lane: LaneId) -> Option<Grant> {
        let visiting = Some(self.lane_of(volume)?).filter(|&holder| holder != lane);
        let History { copied, copies_since, .. } = &volume.history;
        let (sources, flatten) = if *copied {
            (Vec::new(), false)
        } else {
            (self.parents_of(volume), volume.history.may_copy())
        };
        let backing = Backing {
            sources,
            flatten,
            copies_since: *copies_since,
            baselines: Vec::new(),
            joint: volume.history.open_joint(),
            key_edition: Default::default(),
            origin: None.into(),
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
            Some(Source { shape, ..self.locate(&source) })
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
            serial: serial.into(),
            reconnected_at_bytes: 0.into(),
            bodies: Default::default(),
        };
        let origin = volume.spec.bodies.main.map(|_| volume.spec.id).into();
        let backing = Backing { sources, baselines, origin, ..Backing::default() };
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
    /// All that a reader of the snapshot looks at, nearest first. See [`Mirror::locate`].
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
