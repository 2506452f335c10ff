//! How long a lane says that it has not heard a server. Followers depose a primary on that word.
//!
//! Invariant: a silence belongs to the server, so it outlasts the groups that were led from there. And it
//! counts only beyond what the other servers take, since a new primary would be no quicker than they are.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::ServerId;

use crate::Timing;

#[derive(Default)]
pub struct Silences {
    /// When each began, and when it was last found to go on.
    by_server: BTreeMap<ServerId, (Time, Time)>,
}

impl Silences {
    pub fn hear(&mut self, server: ServerId) {
        self.by_server.remove(&server);
    }

    /// When the server fell silent, unless it has been heard since.
    pub fn began(&self, server: ServerId) -> Option<Time> {
        self.by_server.get(&server).map(|it| it.0)
    }

    /// One of the server's links has been silent for `unheard_for`, of which any server is `allowed` some.
    pub fn complaint(
        &mut self,
        now: Time,
        server: ServerId,
        unheard_for: Duration,
        allowed: Duration,
        timing: &Timing,
    ) -> Duration {
        if unheard_for.is_zero() {
            return Duration::ZERO;
        }
        let began = now.earlier_by(unheard_for);
        let earlier = self.by_server.get(&server).filter(|it| now - it.1 < timing.give_up);
        let began = earlier.map_or(began, |it| it.0.min(began));
        self.by_server.insert(server, (began, now));
        (now - began).saturating_sub(allowed.min(timing.give_up))
    }
}
