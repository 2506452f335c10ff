//! Where things are: each server's drives, and the groups that list each drive.
//!
//! Invariant: it is what the drives' and groups' present records say, whatever they said before.

use std::collections::BTreeSet;
use std::hash::Hash;

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, ServerId};
use rustc_hash::FxHashMap;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Placements {
    drives: Index<ServerId, DriveId>,
    members: Index<DriveId, GroupId>,
    standbys: Index<DriveId, GroupId>,
}

impl Placements {
    pub(super) fn move_drive(&mut self, drive: DriveId, from: Option<ServerId>, to: ServerId) {
        self.drives.replace(drive, from.into_iter(), [to].into_iter());
    }

    pub(super) fn change_group(&mut self, old: Option<&GroupRecord>, new: &GroupRecord) {
        fn members(group: &GroupRecord) -> impl Iterator<Item = DriveId> {
            group.members.iter().map(|it| it.drive)
        }
        self.members.replace(new.id, old.into_iter().flat_map(members), members(new));
        let before = old.into_iter().flat_map(GroupRecord::pure_standbys);
        self.standbys.replace(new.id, before, new.pure_standbys());
    }

    pub fn drives_of(&self, server: ServerId) -> &BTreeSet<DriveId> {
        self.drives.0.get(&server).unwrap_or(const { &BTreeSet::new() })
    }

    /// The groups that it is a member of.
    pub fn groups_on(&self, drive: DriveId) -> &BTreeSet<GroupId> {
        self.members.0.get(&drive).unwrap_or(const { &BTreeSet::new() })
    }

    /// The groups that name it only as a standby.
    pub fn stood_by_for(&self, drive: DriveId) -> &BTreeSet<GroupId> {
        self.standbys.0.get(&drive).unwrap_or(const { &BTreeSet::new() })
    }
}

/// No set is empty.
#[derive(Clone, Debug, PartialEq)]
struct Index<K: Eq + Hash, V>(FxHashMap<K, BTreeSet<V>>);

impl<K: Eq + Hash, V> Default for Index<K, V> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<K: Eq + Hash + Copy, V: Ord + Copy> Index<K, V> {
    fn replace(&mut self, value: V, old: impl Iterator<Item = K>, new: impl Iterator<Item = K>) {
        let (old, new) = (Vec::from_iter(old), Vec::from_iter(new));
        for key in old.iter().filter(|it| !new.contains(it)) {
            if self.0.get_mut(key).is_some_and(|set| set.remove(&value) && set.is_empty()) {
                self.0.remove(key);
            }
        }
        for &key in new.iter().filter(|it| !old.contains(it)) {
            self.0.entry(key).or_default().insert(value);
        }
    }
}
