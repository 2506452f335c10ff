//! Each gateway's share of a manager, however many lanes it opens.
//!
//! Invariant: a gateway holds at most [`MOST_FOR_A_GATEWAY`] tasks for its volumes, and a few for each
//! lane. Its volumes that are stuck cannot use up that share by repeating themselves. And it can
//! change the map only so often, since every drive may have to note each change.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::{Time, VolumeId};
use holdfast_map::GatewayId;

use crate::etcd::Revision;
use crate::mirror::Key;

const MOST_FOR_A_GATEWAY: usize = 1024;
/// A lane repeats a request until it sees the effect, and may have a new one before the old has ended.
const MOST_FOR_A_TOPIC: usize = 4;
const PERIOD: Duration = Duration::from_secs(1);
/// In each period. A list of grants counts as [`ROUTES_FOR_A_LIST`] routes.
const MOST_ROUTES_ASKED: usize = 1 << 16;
const ROUTES_FOR_A_LIST: usize = 128;

/// Of one record by one gateway: so many at once, which is four starts of 256 lanes, and then one in each gap.
const CHANGES_AT_ONCE: u32 = 1024;
const GAP_BETWEEN_CHANGES: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// Of the lane with this index.
    Start(u16),
    Volume(VolumeId),
}

/// A task's place in its gateway's share. Dropping it gives that back, wherever the task ends.
pub struct Place {
    _counted: [Arc<()>; 2],
}

#[derive(Default)]
pub struct Quotas {
    /// Each is also held by every task that counts towards it. `None` stands for all topics.
    tasks: BTreeMap<(GatewayId, Option<Topic>), Arc<()>>,
    routes_asked: BTreeMap<GatewayId, usize>,
    /// The revision of the record that it last changed, and when its changes will all have been paid for.
    changes: BTreeMap<(GatewayId, Key), (Revision, Time)>,
    period_ends_at: Time,
}

impl Quotas {
    pub fn take_place(&mut self, now: Time, gateway: GatewayId, topic: Topic) -> Option<Place> {
        self.tidy(now);
        let mut count = |topic, most| {
            let counter = self.tasks.entry((gateway, topic)).or_default();
            (Arc::strong_count(counter) <= most).then(|| counter.clone())
        };
        let of_topic = count(Some(topic), MOST_FOR_A_TOPIC)?;
        // There are few starts, and a lane that has none serves nobody.
        let most = if let Topic::Start(_) = topic { usize::MAX } else { MOST_FOR_A_GATEWAY };
        Some(Place { _counted: [of_topic, count(None, most)?] })
    }

    /// Whether the gateway may ask for a list of grants with so many extra routes. The lists that
    /// changes in the map bring it are not counted.
    pub fn may_ask_for_grants(&mut self, now: Time, gateway: GatewayId, routes: usize) -> bool {
        self.tidy(now);
        let asked = self.routes_asked.entry(gateway).or_default();
        let is_allowed = *asked < MOST_ROUTES_ASKED;
        *asked += if is_allowed { ROUTES_FOR_A_LIST + routes } else { 0 };
        is_allowed
    }

    /// Whether the gateway may change this record, which was last `modified` then. Only one change to
    /// that revision can succeed, so it pays once however many of its tasks try.
    pub fn may_change(&mut self, now: Time, by: GatewayId, key: Key, modified: Revision) -> bool {
        let (paid_for, paid_until) = self.changes.entry((by, key)).or_insert((Revision::MAX, now));
        if *paid_for != modified && *paid_until - now < GAP_BETWEEN_CHANGES * CHANGES_AT_ONCE {
            (*paid_for, *paid_until) = (modified, now.max(*paid_until) + GAP_BETWEEN_CHANGES);
        }
        *paid_for == modified
    }

    fn tidy(&mut self, now: Time) {
        if now >= self.period_ends_at {
            self.period_ends_at = now + PERIOD;
            self.tasks.retain(|_, counter| Arc::strong_count(counter) > 1);
            self.routes_asked.clear();
            self.changes.retain(|_, &mut (_, paid_until)| paid_until > now);
        }
    }
}
