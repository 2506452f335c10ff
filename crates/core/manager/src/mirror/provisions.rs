//! How much each group and each drive would hold, if all volumes were written in full.
//!
//! Invariant: a drive's figure is the sum of those of the groups that it is a member of.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::GroupRecord;
use rustc_hash::FxHashMap;

use super::{Mirror, shuffle};

/// A drive is crowded if its groups have this many times as much as the mean group.
const CROWDED: f64 = 1.02;

#[derive(Default)]
pub struct Provisions {
    by_group: BTreeMap<GroupId, u64>,
    emptiest: BTreeSet<Provision>,
    /// Each with how many groups that is in.
    by_drive: FxHashMap<DriveId, (u128, usize)>,
    total: u128,
}

/// A group and its provisioned bytes, ordered by those.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Provision {
    pub bytes: u64,
    lot: u64,
    pub group: GroupId,
}

impl Provision {
    pub fn new(group: GroupId, bytes: u64) -> Self {
        Self { bytes, lot: shuffle(group.0.into(), bytes), group }
    }
}

impl Provisions {
    pub fn on_drive(&self, drive: DriveId) -> u64 {
        self.by_drive.get(&drive).map_or(0, |it| it.0.try_into().unwrap_or(u64::MAX))
    }

    pub fn emptiest(&self) -> impl Iterator<Item = Provision> + '_ {
        self.emptiest.iter().copied()
    }

    pub fn has_a_crowded_drive(&self, group: &GroupRecord) -> bool {
        let most = CROWDED * self.total as f64 / self.by_group.len() as f64;
        let mut drives = group.members.iter().map(|it| self.by_drive[&it.drive]);
        drives.any(|(bytes, groups)| bytes as f64 > most * groups as f64)
    }

    pub(super) fn change_members(&mut self, old: Option<&GroupRecord>, new: &GroupRecord) {
        let bytes = u128::from(self.by_group.get(&new.id).copied().unwrap_or(0));
        for member in old.iter().flat_map(|it| &it.members) {
            let held = self.by_drive.entry(member.drive).or_default();
            *held = (held.0 - bytes, held.1 - 1);
        }
        for member in &new.members {
            let held = self.by_drive.entry(member.drive).or_default();
            *held = (held.0 + bytes, held.1 + 1);
        }
    }
}

impl Mirror {
    pub(super) fn provision(&mut self, group: GroupId, change: impl FnOnce(u64) -> u64) {
        let Provisions { by_group, emptiest, by_drive, total } = &mut self.provisions;
        let bytes = by_group.entry(group).or_default();
        let (old, new) = (*bytes, change(*bytes));
        *bytes = new;
        emptiest.remove(&Provision::new(group, old));
        emptiest.insert(Provision::new(group, new));
        let follow = |sum: &mut u128| *sum = *sum + u128::from(new) - u128::from(old);
        follow(total);
        for member in self.groups.get(&group).into_iter().flat_map(|it| &it.members) {
            follow(&mut by_drive.entry(member.drive).or_default().0);
        }
    }
}
