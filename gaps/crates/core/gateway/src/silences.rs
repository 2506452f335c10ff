//! How long a lane says that it has not heard a server. Followers depose a primary on that word.
//!
//! Invariant: a silence belongs to the server, so it outlasts the groups that were led from there. And it
//! counts only beyond what the other servers take, since a new primary would be no quicker than they are.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{ServerId, ShardId};
use rustc_hash::FxHashMap;

use crate::Timing;
use crate::link::Link;

/// A server is allowed this many times the usual delay.
const MARGIN: u32 = 4;

#[derive(Default)]
pub struct Silences {
    /// When each began, and when it was last found to go on.
    by_server: BTreeMap<ServerId, (Time, Time)>,
    /// With when it was worked out, which takes a look at every link.
    usual_delay: Option<(Time, Duration)>,
}

impl Silences {
    pub fn hear(&mut self, server: ServerId) {
        self.by_server.remove(&server);
    }

    /// When the server fell silent, unless it has been heard since.
    pub fn began(&self, server: ServerId) -> Option<Time> {
        self.by_server.get(&server).map(|it| it.0)
    }

    /// One of the server's links has been silent for `unheard_for`.
    pub fn complaint(
        &mut self,
        now: Time,
        server: ServerId,
        unheard_for: Duration,
        links: &FxHashMap<ShardId, Link>,
        timing: &Timing,
    ) -> Duration {
        if unheard_for.is_zero() {
            return Duration::ZERO;
        }
        let began = now.earlier_by(unheard_for);
        let earlier = self.by_server.get(&server).filter(|it| now - it.1 < timing.give_up);
        let began = earlier.map_or(began, |it| it.0.min(began));
        self.by_server.insert(server, (began, now));

        let known = self.usual_delay.filter(|it| now - it.0 < timing.doubt);
        let known = known.unwrap_or_else(|| (now, usual_delay(now, links, timing)));
        let (_, usual) = *self.usual_delay.insert(known);
        (now - began).saturating_sub((usual * MARGIN).min(timing.give_up))
    }
}

/// The lower median of the servers', so that one which is cut off does not raise it. A server that is
/// alone has nothing to be compared with.
fn usual_delay(now: Time, links: &FxHashMap<ShardId, Link>, timing: &Timing) -> Duration {
    let mut by_server = BTreeMap::new();
    for (shard, link) in links {
        let Some(delay) = link.delay(now, timing) else { continue };
        by_server.entry(shard.server).and_modify(|it| *it = delay.min(*it)).or_insert(delay);
    }
    let mut delays = Vec::from_iter(by_server.into_values());
    match delays.len() {
        ..2 => Duration::ZERO,
        servers => *delays.select_nth_unstable((servers - 1) / 2).1,
    }
}
