//! What each lane is told to serve: its attached and visited volumes, and its exports of snapshots.
//!
//! Invariant: an export names the present shape of every volume that it reads.

use holdfast_block::{LayerId, Layers, VolumeId};
use holdfast_map::{Backing, CacheMode, GatewayId, Grant, LaneId, Source, Visits, VolumeSpec};

use super::{History, Mirror, Snapshot, VolumeRecord};
use crate::LONGEST_NAME;

impl Mirror {
    pub fn grants(&self, lane: LaneId) -> Vec<Grant> {
        let served = (lane.gateway, VolumeId(0))..=(lane.gateway, VolumeId::MAX);
        (self.served_by_gateway.range(served))
            .filter(|&(&(gateway, id), _)| self.lane_at(gateway, id) == Some(lane))
            .filter_map(|(&(_, id), owner)| {
                let volume = self.volumes.get(owner)?;
                match self.lane_of(volume) {
                    _ if id != *owner => self.export(volume, id),
                    Some(owner) if owner != lane => Some(visit(volume, owner)),
                    owner => owner.map(|_| attachment(volume)),
                }
            })
            .collect()
    }

    /// The lane that would serve a volume or export on this gateway.
    pub fn lane_at(&self, gateway: GatewayId, id: VolumeId) -> Option<LaneId> {
        Some(self.gateways.get(&gateway)?.lane_of(id))
    }

    fn export(&self, volume: &VolumeRecord, id: VolumeId) -> Option<Grant> {
        let history = &volume.history;
        let (.., snapshot) = history.exports().find(|&(_, export, _)| export == id)?;
        let shaped = |source: Source| {
            let shape = self.volumes.get(&source.volume)?.history.shape;
            Some(Source { shape, ..source })
        };
        let sources = volume.sources(snapshot).map(shaped).collect::<Option<_>>()?;
        let baselines = (history.snapshots.iter())
            .filter(|other| other.name != snapshot.name && history.is_ready(other))
            .map(|other| (other.name.clone(), other.layers.differences(&snapshot.layers)));
        let spec = VolumeSpec {
            id,
            name: volume.export_name(snapshot, id),
            size_bytes: snapshot.size_bytes,
            groups: Vec::new(),
            layer: LayerId(0),
            below: Layers::default(),
            cache: CacheMode::WriteThrough,
            limits: Default::default(),
        };
        let backing = Backing { sources, flatten: false, baselines: baselines.collect() };
        let (visiting, visits) = (None, Visits::default());
        Some(Grant { volume: spec, generation: 1, releasing: false, backing, visiting, visits })
    }
}

fn attachment(volume: &VolumeRecord) -> Grant {
    let History { parents, flattening, copied, .. } = &volume.history;
    let (sources, flatten) =
        if *copied { (Vec::new(), false) } else { (parents.clone(), *flattening) };
    Grant {
        volume: volume.spec.clone(),
        generation: volume.generation,
        releasing: volume.attachment.is_some_and(|attachment| attachment.releasing),
        backing: Backing { sources, flatten, baselines: Vec::new() },
        visiting: None,
        visits: volume.visits.clone(),
    }
}

fn visit(volume: &VolumeRecord, owner: LaneId) -> Grant {
    Grant { visiting: Some(owner), backing: Backing::default(), ..attachment(volume) }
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

    /// `VOLUME@NAME`, unless that is too long for a socket's path.
    pub fn export_name(&self, snapshot: &Snapshot, id: VolumeId) -> String {
        let name = format!("{}@{}", self.spec.name, snapshot.name);
        if name.len() <= LONGEST_NAME { name } else { format!("@{id}") }
    }

    /// The gateways that serve it or its snapshots, and the id that each knows it by.
    pub(super) fn served(&self) -> impl Iterator<Item = (GatewayId, VolumeId)> {
        let owner = self.attachment.map(|attachment| attachment.gateway);
        let gateways = owner.into_iter().chain(self.visits.visitors.iter().map(|it| it.gateway));
        gateways
            .map(|gateway| (gateway, self.spec.id))
            .chain(self.history.exports().map(|(gateway, id, _)| (gateway, id)))
    }

    /// Groups report their layer tasks one by one, and gateways need not hear of each.
    pub(super) fn grants_as(&self, other: &Self) -> bool {
        fn granted(it: &VolumeRecord) -> impl PartialEq {
            let history = &it.history;
            let layers = (&history.snapshots, history.shape, history.sealed_below);
            let backing = (&history.parents, history.flattening, history.copied);
            (&it.spec, it.generation, it.attachment, it.visits.serial, layers, backing)
        }
        granted(self) == granted(other)
    }
}
