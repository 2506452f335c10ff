//! Who has vouched for the last drops of the groups that are led from here.
//!
//! One manager with an etcd of its own can drop a copy, which meanwhile goes on alone under the other etcd.
//! A manager that sends a drop has acted on it, and so will not testify for that copy.
//! docs/design/old-maps.md has the argument.
//!
//! Invariant: a drop counts as endorsed only once most managers have sent it, or one has said that a read
//! quorum of drives has noted it.

use std::collections::BTreeMap;

use holdfast_block::GroupId;
use holdfast_map::{Dropped, ManagerId, ShardId};
use holdfast_wire::control::Orders;

pub struct Endorsements {
    managers: usize,
    /// Each manager's last word, and whether it spoke for a read quorum too.
    sent: BTreeMap<(GroupId, ManagerId), (Dropped, bool)>,
}

impl Endorsements {
    pub fn new(managers: usize) -> Self {
        Self { managers, sent: BTreeMap::new() }
    }

    /// The orders need not be obeyed. Those of the second manager are often older than a drive's map.
    /// Gives the groups that they have news for.
    pub fn hear(&mut self, me: ShardId, from: ManagerId, orders: &Orders) -> Vec<GroupId> {
        let mut news = Vec::new();
        for route in &orders.routes {
            let (record, key) = (&route.record, (route.record.id, from));
            let is_ours = route.site(record.primary).is_some_and(|it| it.shard == me);
            let earlier = self.sent.remove(&key);
            if let Some(dropped) = record.drop_to_endorse().filter(|_| is_ours) {
                let is_noted = earlier == Some((dropped, true))
                    || orders.noted_drops.contains(&(record.id, dropped));
                self.sent.insert(key, (dropped, is_noted));
                news.push(record.id);
            }
        }
        news
    }

    pub fn has(&self, group: GroupId, dropped: Dropped) -> bool {
        let words = self.sent.range((group, ManagerId(0))..=(group, ManagerId(u16::MAX)));
        let mut words = words.map(|it| it.1).filter(|it| it.0 == dropped);
        2 * words.clone().count() > self.managers || words.any(|it| it.1)
    }
}
