//! The permits that go with a grant.
//!
//! Invariant: they allow all that the grant asks of a gateway, and as little else as they can.

use holdfast_block::VolumeId;
use holdfast_format::Since;
use holdfast_map::{GatewayId, Grant, Permit, Right, Scope, Source};

use super::Mirror;

impl Mirror {
    pub fn permits(&self, gateway: GatewayId, grant: &Grant) -> Vec<Permit> {
        let (spec, map_version) = (&grant.volume, self.version());
        let to_read = |source: &Source, right| {
            let (volume, groups) = (source.volume, source.groups.clone());
            Permit { gateway, volume, groups, right, peers: Vec::new(), map_version }
        };
        let to_read_parent = |it: &Source, (clone, clone_shape), is_flattening| {
            let shape = self.volume_with_body(it.volume).map_or(it.shape, |it| it.history.shape);
            let (layers, size_bytes) = (it.layers.clone(), it.size_bytes);
            to_read(
                it,
                Right::Parent { layers, size_bytes, shape, clone, clone_shape, is_flattening },
            )
        };
        let Some(volume) = self.volumes.get(&spec.id) else {
            let Some((own, parents)) = grant.backing.sources.split_first() else { return vec![] };
            let export = Right::Export { layers: own.layers.clone(), shape: own.shape };
            return [to_read(own, export)]
                .into_iter()
                .chain(parents.iter().map(|it| to_read_parent(it, (own.volume, own.shape), false)))
                .collect();
        };
        // Reads that began before the grant stopped naming the parents may still need them.
        let (history, parents) = (&volume.history, self.parents_of(volume));
        let clone = (spec.body_id(), history.shape);
        let read = parents.iter().filter(|_| grant.visiting.is_none());
        let mut permits =
            Vec::from_iter(read.map(|it| to_read_parent(it, clone, history.may_copy())));
        let right_in = |body: VolumeId| {
            // A copying that began before the grant stopped asking for it may still finish.
            let underlay_shape = history.may_copy().then_some(history.shape);
            let layers = spec.below.clone().with(spec.layer);
            let elsewhere = match spec.new_body() {
                Some(_) => layers.iter().filter(|&it| spec.home_of(it).0 != body).collect(),
                None => Default::default(),
            };
            let scope = Scope {
                size_bytes: spec.size_bytes,
                layers,
                parents: parents.clone(),
                underlay_shape,
                copies_since: history.copies_since,
                tenure: self.gateways.get(&gateway).map_or(0, |it| it.tenure().since),
                elsewhere: Since(elsewhere),
            };
            Right::Attachment { generation: grant.generation, scope }
        };
        // An offer is answered nothing.
        let successor = grant.attachments.successor.iter().map(|it| it.attachment.gateway);
        let peers = grant.visiting.map_or_else(|| successor.collect(), |owner| vec![owner.gateway]);
        // A relay names the volume, whichever bodies it has.
        let for_relays = spec.bodies.main.map(|_| (spec.id, &[][..]));
        permits.extend(spec.all_bodies().chain(for_relays).map(|(volume, groups)| {
            let is_held = grant.visiting.is_none() && !groups.is_empty();
            let right = if is_held { right_in(volume) } else { Right::Visit };
            Permit {
                gateway,
                volume,
                groups: groups.to_vec(),
                right,
                peers: peers.clone(),
                map_version,
            }
        }));
        permits
    }
}
