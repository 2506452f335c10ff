//! The permits that go with a grant.
//!
//! Invariant: they allow all that the grant asks of a gateway, and as little else as they can.

use holdfast_map::{GatewayId, Grant, Permit, Right, Scope, Source};

use super::Mirror;

impl Mirror {
    pub fn permits(&self, gateway: GatewayId, grant: &Grant) -> Vec<Permit> {
        let (spec, map_version) = (&grant.volume, self.version());
        let to_read = |Source { volume, groups, layers, shape, .. }: Source| {
            let right = match spec.is_export() {
                true => Right::Export { layers, shape },
                false => Right::Parent { layers },
            };
            Permit { gateway, volume, groups, right, peers: Vec::new(), map_version }
        };
        let mut permits: Vec<_> = grant.backing.sources.iter().cloned().map(to_read).collect();
        let Some(volume) = self.volumes.get(&spec.id) else { return permits };
        let (right, peers) = match grant.visiting {
            Some(owner) => (Right::Visit, vec![owner.gateway]),
            None => {
                // A copying that began before the grant stopped asking for it may still finish.
                let may_underlay = volume.history.flattening;
                let scope =
                    Scope { size_bytes: spec.size_bytes, top_layer: spec.layer, may_underlay };
                let visitors = grant.visits.visitors.iter().map(|it| it.gateway);
                (Right::Attachment { generation: grant.generation, scope }, visitors.collect())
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
