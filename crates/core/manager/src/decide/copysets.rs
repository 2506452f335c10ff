//! Copysets: the distinct sets of three drives that hold some group. journal/copysets.md has the reasons.
//!
//! When many drives die at once, data is lost if they include a whole copyset. That chance grows with
//! the number of copysets, so a large cluster puts several groups on each. A small cluster has too few
//! groups for that to matter, and nothing here applies to it.
//!
//! Invariant: a group is listed under the drives that it will have once its moves have ended.

use std::collections::BTreeSet;

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, Relocation, ServerId};
use rustc_hash::FxHashMap;

use crate::fleet::View;
use crate::mirror::{DriveRecord, shuffle};
use crate::{COPIES, Config};

/// How many groups a copyset may take beyond the usual number. A lost drive's groups are rebuilt from
/// the other drives of their copysets, so this bounds what one of those has to supply.
const EXTRA_GROUPS: usize = 3;

/// Its drives are in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Copyset([DriveId; COPIES]);

impl Copyset {
    /// `None` unless there are exactly three.
    pub fn new(drives: impl IntoIterator<Item = DriveId>) -> Option<Self> {
        let mut drives = drives.into_iter();
        let mut three = [drives.next()?, drives.next()?, drives.next()?];
        three.sort_unstable();
        drives.next().is_none().then_some(Self(three))
    }

    /// `None` while the group is being rebuilt.
    pub fn of(group: &GroupRecord) -> Option<Self> {
        let is_leaving = |drive| group.moving.is_some_and(|moving| moving.from == drive);
        let staying = group.members.iter().map(|it| it.drive).filter(|&drive| !is_leaving(drive));
        Some(group.onward.iter().fold(Self::new(staying)?, |set, &step| set.after(step)))
    }

    pub fn after(self, Relocation { from, to }: Relocation) -> Self {
        let mut drives = self.0.map(|drive| if drive == from { to } else { drive });
        drives.sort_unstable();
        Self(drives)
    }

    pub fn drives(self) -> impl Iterator<Item = DriveId> + Clone {
        self.0.into_iter()
    }

    pub fn contains(self, drive: DriveId) -> bool {
        self.0.contains(&drive)
    }

    /// Its drives that `other` lacks.
    pub fn without(self, other: Self) -> impl Iterator<Item = DriveId> + Clone {
        self.drives().filter(move |&drive| !other.contains(drive))
    }

    /// Breaks ties the same way on every manager.
    pub fn lot(self) -> u64 {
        self.drives().fold(0, |lot, drive| shuffle(drive.0, lot))
    }
}

/// Whether the pool is large enough for its copysets to be limited.
pub fn are_limited(view: View, config: &Config) -> bool {
    view.drive_count() * config.groups_per_drive > config.copysets * COPIES
}

/// Every copyset in use. It is built for one batch of choices, and counts each towards the next.
pub struct Copysets {
    groups: FxHashMap<Copyset, Vec<GroupId>>,
    by_drive: FxHashMap<DriveId, Vec<Copyset>>,
    servers: FxHashMap<DriveId, ServerId>,
    /// How many copysets span each two servers, the lower first.
    between_servers: FxHashMap<(ServerId, ServerId), usize>,
    /// Likewise, how many groups.
    groups_between_servers: FxHashMap<(ServerId, ServerId), usize>,
    /// Somewhat more copysets than span the average two.
    most_between_servers: usize,
    /// How many a cluster of this size is founded with.
    pub usual_count: usize,
    /// How many groups each of them then has.
    pub usual_groups: usize,
}

impl Copysets {
    /// For a cluster that has, or is about to have, so many `groups`. `None` in a small cluster.
    pub fn limited(view: View, config: &Config, groups: usize) -> Option<Self> {
        let map = view.map;
        if !are_limited(view, config) {
            return None;
        }
        let in_use = |&(drive, _): &(DriveId, _)| {
            map.load(drive) > 0 || (view.is_up(drive) && !map.is_leaving(drive))
        };
        let with_server = |(drive, it): (_, &DriveRecord)| (drive, it.shard.server);
        let servers: FxHashMap<_, _> = view.drives().filter(in_use).map(with_server).collect();
        let usual_count = servers.len().max(config.copysets).max(1);
        let pairs_of_servers = (BTreeSet::from_iter(servers.values()).len().pow(2) / 2).max(1);
        let mut copysets = Self {
            groups: FxHashMap::default(),
            by_drive: FxHashMap::default(),
            servers,
            between_servers: FxHashMap::default(),
            groups_between_servers: FxHashMap::default(),
            most_between_servers: (usual_count * COPIES).div_ceil(pairs_of_servers) + 1,
            usual_count,
            usual_groups: groups.div_ceil(usual_count).max(1),
        };
        for group in view.groups() {
            Copyset::of(group).into_iter().for_each(|set| copysets.add(group.id, set));
        }
        Some(copysets)
    }

    pub fn count(&self) -> usize {
        self.groups.len()
    }

    /// Rebuilds and drains scatter their copies, which makes more. Beyond this, some are dissolved.
    pub fn most(&self) -> usize {
        self.usual_count + self.usual_count / 4
    }

    pub fn all(&self) -> impl Iterator<Item = Copyset> + '_ {
        self.groups.keys().copied()
    }

    pub fn groups(&self, set: Copyset) -> &[GroupId] {
        self.groups.get(&set).map_or(&[], Vec::as_slice)
    }

    pub fn has_room(&self, set: Copyset) -> bool {
        self.groups(set).len() < self.usual_groups + EXTRA_GROUPS
    }

    pub fn on(&self, drive: DriveId) -> &[Copyset] {
        self.by_drive.get(&drive).map_or(&[], Vec::as_slice)
    }

    /// The copysets that share a drive with it.
    pub fn around(&self, set: Copyset) -> BTreeSet<Copyset> {
        set.drives().flat_map(|drive| self.on(drive)).copied().filter(|&it| it != set).collect()
    }

    /// How many copysets span the servers of these two drives. When one of those servers is lost, the
    /// other's link has to carry a part of each of them to be rebuilt.
    pub fn between_servers_of(&self, a: DriveId, b: DriveId) -> usize {
        self.servers_of(a, b).and_then(|pair| self.between_servers.get(&pair)).map_or(0, |&it| it)
    }

    pub fn may_have_another(&self, a: DriveId, b: DriveId) -> bool {
        self.between_servers_of(a, b) < self.most_between_servers
    }

    pub fn most_groups_between_servers(&self) -> usize {
        self.most_between_servers * self.usual_groups
    }

    /// Whether a group can go that way without two servers sharing more groups than their copysets
    /// would usually hold. Copysets grow, and a rebuild makes them between any servers.
    pub fn may_share_another_group(&self, from: Copyset, to: Copyset) -> bool {
        let (before, most) = (self.pairs_of(from), self.most_groups_between_servers());
        self.pairs_of(to)
            .into_iter()
            .filter(|pair| !before.contains(pair))
            .flatten()
            .all(|pair| self.groups_between_servers.get(&pair).is_none_or(|&groups| groups < most))
    }

    fn pairs_of(&self, Copyset([a, b, c]): Copyset) -> [Option<(ServerId, ServerId)>; COPIES] {
        [(a, b), (a, c), (b, c)].map(|(a, b)| self.servers_of(a, b))
    }

    fn servers_of(&self, a: DriveId, b: DriveId) -> Option<(ServerId, ServerId)> {
        let (&a, &b) = (self.servers.get(&a)?, self.servers.get(&b)?);
        Some((a.min(b), a.max(b)))
    }

    fn count_between_servers(&mut self, set: Copyset, copysets: bool, change: fn(usize) -> usize) {
        for pair in self.pairs_of(set).into_iter().flatten() {
            let groups = self.groups_between_servers.entry(pair).or_default();
            *groups = change(*groups);
            if copysets {
                let count = self.between_servers.entry(pair).or_default();
                *count = change(*count);
            }
        }
    }

    pub fn add(&mut self, group: GroupId, set: Copyset) {
        let groups = self.groups.entry(set).or_default();
        groups.push(group);
        let is_first = groups.len() == 1;
        self.count_between_servers(set, is_first, |count| count + 1);
        if is_first {
            set.drives().for_each(|drive| self.by_drive.entry(drive).or_default().push(set));
        }
    }

    pub fn remove(&mut self, group: GroupId, set: Copyset) {
        let groups = self.groups.get_mut(&set).expect("the group is listed under it");
        groups.retain(|&other| other != group);
        let was_last = groups.is_empty();
        self.count_between_servers(set, was_last, |count| count - 1);
        if was_last {
            self.groups.remove(&set);
            for drive in set.drives() {
                self.by_drive.entry(drive).or_default().retain(|&other| other != set);
            }
        }
    }
}
