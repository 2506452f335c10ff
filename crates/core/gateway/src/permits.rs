//! The permits that a lane shows to servers.
//!
//! Invariant: a volume's permits last as long as its grant, even those that later grants leave out:
//! a read that began before a clone was flattened may still need its parent.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, VolumeId};
use holdfast_map::{LaneId, Signed};

#[derive(Default)]
pub struct Permits {
    /// By the granted volume, and the body that it reads or writes.
    held: BTreeMap<(VolumeId, VolumeId), Signed>,
    /// For each group, one of those that names it.
    by_group: BTreeMap<GroupId, (VolumeId, VolumeId)>,
}

impl Permits {
    pub fn renew(
        &mut self,
        permits: Vec<(VolumeId, Signed)>,
        is_granted: impl Fn(VolumeId) -> bool,
    ) {
        let mut has_lost_groups = false;
        for (id, signed) in permits {
            let key = (id, signed.permit.volume);
            self.by_group.extend(signed.permit.groups.iter().map(|&group| (group, key)));
            let count = signed.permit.groups.len();
            has_lost_groups |=
                self.held.insert(key, signed).is_some_and(|it| it.permit.groups.len() > count);
        }
        if self.held.extract_if(.., |&(id, _), _| !is_granted(id)).count() > 0 || has_lost_groups {
            self.by_group.clear();
            for (&key, signed) in &self.held {
                self.by_group.extend(signed.permit.groups.iter().map(|&group| (group, key)));
            }
        }
    }

    pub fn of(&self, parties: (VolumeId, VolumeId)) -> Option<Box<Signed>> {
        self.held.get(&parties).cloned().map(Box::new)
    }

    pub fn in_group(&self, group: GroupId) -> Option<Box<Signed>> {
        self.of(*self.by_group.get(&group)?)
    }

    pub fn to_relay(&self, volume: VolumeId, peer: LaneId) -> Option<Box<Signed>> {
        self.of((volume, volume)).filter(|it| it.permit.peers.contains(&peer.gateway))
    }
}
