//! Tells when most gateways hold work back. Servers see little of such an overload, since its queue is in the gateways.
//!
//! Invariant: it takes the word of most busy gateways, and of two at least for more than one rack's link. Even then it clears no limper by itself.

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

    /// In this round, and if only one is busy, by its word alone.
    pub fn most_hold_back(&self) -> bool {
        self.round.values().filter(|&&it| it == Backlog::Standing).count() * 2 > self.round.len()
    }

    pub fn end_round(&mut self, now: Time) {
        if self.round.len() > 1 && self.most_hold_back() {
            self.last_seen = Some(now);
        }
        self.round.clear();
        self.last_seen.take_if(|at| now - *at > DRAINS_WITHIN);
    }

    pub fn are_standing(&self) -> bool {
        self.last_seen.is_some()
    }
}
