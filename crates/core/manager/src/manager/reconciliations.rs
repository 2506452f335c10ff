//! Holding a group's fences against the map, when they may have parted.
//!
//! Managers tell a group each fact once. But a group that goes on from an old copy has forgotten some: that
//! a volume was deleted, a layer sealed, or a permit ended.
//!
//! Invariant: only what the map has a record of is told, and telling it twice changes nothing. So each
//! manager goes through it all by itself, and again when it restarts or the group has another primary.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId, Time, VolumeId};
use holdfast_wire::control::CopyReport;

use super::{Manager, PendingOrders};
use crate::decide::layers;

const VOLUMES_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Reconciliations(BTreeMap<GroupId, Reconciliation>);

struct Reconciliation {
    /// The config in which the group's history begins, and its primary.
    of: (u32, DriveId),
    unanswered: BTreeSet<VolumeId>,
}

impl Reconciliations {
    pub fn unanswered_among(&self, copies: &[&CopyReport]) -> impl Iterator<Item = GroupId> {
        let is_unanswered =
            |id: &GroupId| self.0.get(id).is_some_and(|it| !it.unanswered.is_empty());
        copies.iter().map(|it| it.group).filter(is_unanswered)
    }

    pub fn note_answer(&mut self, group: GroupId, volume: VolumeId) {
        if let Some(it) = self.0.get_mut(&group) {
            it.unanswered.remove(&volume);
        }
    }
}

impl Manager {
    /// The group's primary has reported that it serves in this config.
    pub(super) fn reconcile(
        &mut self,
        now: Time,
        id: GroupId,
        config: u32,
        orders: &mut PendingOrders,
    ) {
        let map = &self.map;
        // No rebuild has a base of 0. And a manager that cannot reach etcd is sent no answers.
        if (map.revision_base == 0 && map.permits_from == 0) || !self.session.is_usable(now) {
            return;
        }
        let Some(group) = map.groups.get(&id).filter(|it| it.config == config) else { return };
        let of = (group.history_from, group.primary);
        if self.reconciliations.0.get(&id).is_none_or(|it| it.of != of) {
            let is_lost = |volume: &VolumeId| group.loss_of(*volume).is_some();
            let live = map.bodies_in(id).filter(is_lost);
            let deleted = group.lost.iter().flat_map(|_| map.deleted_from(id)).filter(is_lost);
            let unanswered = live.chain(deleted).collect();
            self.reconciliations.0.insert(id, Reconciliation { of, unanswered });
        }
        let unanswered = &mut self.reconciliations.0.get_mut(&id).expect("just seen").unanswered;
        // Live volumes go first, since guests may be waiting for those.
        let owner = |body| {
            map.volume_with_body(body).filter(|it| it.being_erased().is_none_or(|it| it.id != body))
        };
        let live =
            unanswered.iter().filter_map(|&body| Some(layers::fence_task(owner(body)?, body)));
        orders.layer_tasks.extend(live.take(VOLUMES_AT_ONCE).map(|it| (id, it)));
        unanswered.retain(|&it| owner(it).is_some() || map.is_listed_as_deleted(it));
        let deleted = unanswered.iter().rev().filter(|&&it| owner(it).is_none());
        orders.purges.extend(deleted.take(VOLUMES_AT_ONCE).map(|&it| (id, it)));
    }
}
