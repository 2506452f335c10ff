//! Tells when most gateways hold work back. Servers see little of such an overload, since its queue is in the gateways.
//!
//! Invariant: it takes the word of most busy gateways, and of two at least. Even then it clears no limper by itself.

use std::collections::BTreeMap;

use holdfast_block::Time;
use holdfast_map::GatewayId;
use holdfast_wire::control::Backlog;

use super::congestion::DRAINS_WITHIN;

#[derive(Clone, Default)]
pub struct Backlogs {
    /// The worst that any of each one's lanes has said in this round.
    round: BTreeMap<GatewayId, Backlog>,
    last_seen: Option<Time>,
}

impl Backlogs {
    pub fn hear(&mut self, gateway: GatewayId, backlog: Backlog) {
        if backlog != Backlog::Unknown {
            let worst = self.round.entry(gateway).or_default();
            *worst = backlog.max(*worst);
        }
    }

    pub fn end_round(&mut self, now: Time) {
        let round = std::mem::take(&mut self.round);
        let standing = round.values().filter(|&&it| it == Backlog::Standing).count();
        if standing > 1 && standing * 2 > round.len() {
            self.last_seen = Some(now);
        }
        self.last_seen.take_if(|at| now - *at > DRAINS_WITHIN);
    }

    pub fn are_standing(&self) -> bool {
        self.last_seen.is_some()
    }
}
