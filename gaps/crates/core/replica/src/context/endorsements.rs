//! Who has vouched for the last drops of the groups that are led from here.
//!
//! One manager with an etcd of its own can drop a copy, which meanwhile goes on alone under the other etcd.
//! A manager that sends a drop has acted on it, and so will neither testify for that copy nor lease to it.
//! docs/design/old-maps.md has the argument.
//!
//! Invariant: a drop counts as endorsed only once most managers have sent it. A manager counts only if that
//! very process has outlived this shard's last report without the drop. Otherwise it could have restarted,
//! and be testifying on the strength of that report.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, Time};
use holdfast_map::{Dropped, ManagerId, ShardId, Vote};
use holdfast_wire::control::Orders;

#[derive(Default)]
pub struct Endorsements {
    /// Each manager's last word.
    sent: BTreeMap<(GroupId, ManagerId), (Dropped, Vote)>,
    /// When the last ping was sent that each has answered on its present connection.
    answered: BTreeMap<ManagerId, Time>,
    /// When the last report was written. A ping goes with each.
    pub reported: Option<Time>,
}

impl Endorsements {
    /// Gives the groups that it may be news for.
    pub fn handle_pong(&mut self, from: ManagerId, sent: Time) -> Vec<GroupId> {
        let answered = self.answered.get(&from).copied();
        self.answered.insert(from, answered.map_or(sent, |it| it.max(sent)));
        let words = self.sent.keys().filter(|key| key.1 == from && answered < self.reported);
        words.map(|key| key.0).collect()
    }

    /// The next connection may be to another process.
    pub fn handle_down(&mut self, manager: ManagerId) {
        self.answered.remove(&manager);
        self.sent.retain(|key, _| key.1 != manager);
    }

    /// The orders need not be obeyed. Those of the second manager are often older than a drive's map.
    /// Gives the groups that they have news for.
    pub fn hear(&mut self, me: ShardId, from: ManagerId, orders: &Orders) -> Vec<GroupId> {
        let mut news = Vec::new();
        for route in &orders.routes {
            let (record, key) = (&route.record, (route.record.id, from));
            let is_ours = route.site(record.primary).is_some_and(|it| it.shard == me);
            self.sent.remove(&key);
            if let Some(dropped) = record.drop_to_endorse().filter(|_| is_ours) {
                self.sent.insert(key, (dropped, orders.vote));
                news.push(record.id);
            }
        }
        news
    }

    /// Every report after that of `reported` must show the drop.
    pub fn has(&self, group: GroupId, dropped: Dropped, reported: Option<Time>) -> bool {
        let words = self.sent.range((group, ManagerId(0))..=(group, ManagerId(u16::MAX)));
        let words = words.filter(|(_, word)| word.0 == dropped);
        let has_outlived = |manager| self.answered.get(&manager).copied() >= reported;
        Vote::are_most(words.filter(|(key, _)| has_outlived(key.1)).map(|(_, word)| word.1))
    }
}
