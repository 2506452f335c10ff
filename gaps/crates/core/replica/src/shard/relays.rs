//! Passes messages between the two gateways of a migration.
//!
//! Invariant: a gateway reaches another only with a permit that names it, and that is newer than any
//! map in which the other has found their migrations to be over. Otherwise one gateway could bury
//! another in messages.

use std::collections::BTreeMap;

use holdfast_map::{GatewayId, LaneId, PermitKey};
use holdfast_wire::relay::Relay;

use super::gate;

const MOST_SHUNNED_BY_A_LANE: usize = 256;

#[derive(Default)]
pub struct Relays {
    /// For each connected lane, the revision up to which it refuses each gateway's permits.
    shunned: BTreeMap<LaneId, BTreeMap<GatewayId, u64>>,
}

impl Relays {
    /// Says whether to pass it on, and takes the permit out of it. The error is for the audit log.
    pub fn admit(
        &self,
        key: &PermitKey,
        lane: LaneId,
        relay: &mut Relay,
    ) -> Result<bool, &'static str> {
        let signed = relay.permit.take();
        let permit = gate::genuine(key, lane, signed.as_deref())?;
        if permit.volume != relay.id.volume || !permit.peers.contains(&relay.peer.gateway) {
            return Err("it is in no migration with that gateway");
        }
        // An honest gateway may not have heard yet that the migration is over.
        let shunned = self.shunned.get(&relay.peer).and_then(|it| it.get(&lane.gateway));
        Ok(shunned.is_none_or(|&until| permit.map_version.is_some_and(|it| it.revision > until)))
    }

    pub fn shun(&mut self, lane: LaneId, gateway: GatewayId, revision: u64) {
        let shunned = self.shunned.entry(lane).or_default();
        if shunned.len() >= MOST_SHUNNED_BY_A_LANE {
            shunned.clear();
        }
        shunned.insert(gateway, revision);
    }

    pub fn handle_lane_down(&mut self, lane: LaneId) {
        self.shunned.remove(&lane);
    }
}
