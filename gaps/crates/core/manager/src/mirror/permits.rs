//! The permits that go with a grant.
//!
//! Invariant: they allow all that the grant asks of a gateway, and as little else as they can.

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
            let shape = self.volumes.get(&it.volume).map_or(it.shape, |it| it.history.shape);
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
        let parents = volume.history.parents.iter().filter(|_| grant.visiting.is_none());
        let mut permits: Vec<_> = parents
            .map(|it| {
                to_read_parent(it, (spec.id, volume.history.shape), volume.history.may_copy())
            })
            .collect();
        let (right, peers) = match grant.visiting {
            Some(owner) => (Right::Visit, vec![owner.gateway]),
            None => {
                // A copying that began before the grant stopped asking for it may still finish.
                let underlay_shape = volume.history.may_copy().then_some(volume.history.shape);
                let layers = spec.below.clone().with(spec.layer);
                let tenure = self.gateways.get(&gateway).map_or(0, |it| it.tenure().since);
                let (size_bytes, parents) = (spec.size_bytes, volume.history.parents.clone());
                let copies_since = volume.history.copies_since;
                let scope =
                    Scope { size_bytes, layers, parents, underlay_shape, copies_since, tenure };
                // An offer is answered nothing.
                let successor = grant.attachments.successor.iter().map(|it| it.attachment.gateway);
                (Right::Attachment { generation: grant.generation, scope }, successor.collect())
            }
        };
        permits.push(Permit {
            gateway,
            volume: spec.id,
            groups: spec.groups.clone(),
            right,
            peers,
            map_version,
        });
        permits
    }
}
