//! Choosing a new volume's groups.
//!
//! A volume that names its hypervisor gets its last group in that one's **home**, a copyset that is
//! drawn by a hash of the name. One check of those three drives then serves the empty flushes of all
//! such volumes. journal/one-check-for-many-volumes.md has the figures.
//!
//! Invariant: the name is only advice. It is recorded nowhere, and a home that is too full is passed over.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{BLOCK_BYTES, DriveId, GroupId};
use holdfast_map::{COPIES, GatewayId, Member};
use rustc_hash::FxHashMap;

use crate::Config;
use crate::fleet::View;
use crate::mirror::{Provision, Ranking, shuffle};

const MOST_PASSED_OVER: usize = 256;
/// With up to this many groups, which is 16 servers of 12 drives, a gateway needs few connections even
/// if it talks to every drive.
const GROUPS_OF_A_SMALL_CLUSTER: usize = 2048;
/// A volume has one group for each of these in its size, so that no group grows too large to move.
const STRIPE_BYTES: u64 = 128 << 30;

/// And one for each such part of a drive, so that its share of any drive fits there. Not in a pool that is promised
/// more than it has, whose volumes must stay thin anyway.
pub const STRIPES_IN_A_DRIVE: u64 = 4;
/// A large volume's groups are chosen among this many times as many.
const CHOICES: usize = 8;

/// A home's drives may be ahead of the mean by this many volumes' shares. On 300 servers that is 15%.
const HOME_SLACK: u64 = 20;
/// And one of its groups may have that, and this many times the mean.
const LARGEST_HOME_GROUP: u64 = 3;
const MOST_HOMES: usize = 32;
/// How many groups are drawn to compete with the emptiest, whose drives may be somebody's home.
const RIVALS: usize = 16;

/// How many groups a new volume gets. A gateway keeps a connection to the primary of each, and needs
/// its word for flushes, so a large cluster gives fewer. journal/cells.md has the figures.
pub fn stripes_for(config: &Config, cluster_groups: usize, size_bytes: u64) -> usize {
    let most = config.groups_per_volume;
    let for_cluster = most * GROUPS_OF_A_SMALL_CLUSTER / cluster_groups.max(1);
    let for_size = size_bytes.div_ceil(STRIPE_BYTES) as usize;
    for_cluster.max(for_size).max(config.fewest_groups_per_volume).min(most).max(1)
}

/// Places some volumes in its view's pool, each as if the earlier ones were there.
pub struct Placer<'a> {
    view: View<'a>,
    ranking: &'a Ranking,
    /// Those that have been given a share, and as many others as one volume can need.
    emptiest: BTreeSet<Provision>,
    /// The others after those, in order. Each takes a look at a report, so it is found only on need.
    rest: Box<dyn Iterator<Item = Provision> + 'a>,
    added: FxHashMap<GroupId, u64>,
    added_to_drives: FxHashMap<DriveId, u64>,
    /// Of what the pool has promised, what is no reason to doubt that a volume will be filled.
    pub discounted: u64,
}

impl<'a> Placer<'a> {
    /// Groups that are not serving are passed over if enough others are, so that a volume is not
    /// born stalled.
    pub fn new(view: View<'a>, most_volumes: usize, config: &Config) -> Self {
        let ranking = view.map.provisions.ranking(view.pool.unwrap_or_default());
        let stripes = config.groups_per_volume.max(1);
        let wanted = most_volumes * stripes;
        let nearly_emptiest = ranking.emptiest().take(wanted + MOST_PASSED_OVER);
        let mut rest: Box<dyn Iterator<Item = _>> =
            Box::new(nearly_emptiest.filter(move |it| is_serving(view, it.group)).take(wanted));
        let mut emptiest = BTreeSet::from_iter(rest.by_ref().take(stripes));
        if emptiest.len() < stripes {
            rest = Box::new(ranking.emptiest().take(wanted));
            emptiest = rest.by_ref().take(stripes).collect();
        }
        let (added, added_to_drives) = Default::default();
        Self { view, ranking, emptiest, rest, added, added_to_drives, discounted: 0 }
    }

    /// For a volume that is too large for the `usual` number of groups: enough of them, on as many drives as can be.
    pub fn spread(
        &mut self,
        (size_bytes, usual): (u64, usize),
        config: &Config,
    ) -> Option<Vec<GroupId>> {
        let (view, map) = (self.view, self.view.map);
        let anchor = map.groups.get(&self.emptiest.first()?.group)?;
        let smallest = anchor
            .members
            .iter()
            .filter_map(|it| map.drives.get(&it.drive))
            .map(|it| it.capacity_blocks)
            .min()?;
        let drive_bytes = smallest * BLOCK_BYTES as u64;
        let promised =
            map.provisions.of_pool(*anchor.pool).saturating_add(self.added.values().sum());
        let could_be_filled = promised.saturating_add(size_bytes).saturating_sub(self.discounted)
            / view.drive_count().max(1) as u64
            <= drive_bytes / COPIES as u64;
        let part = if could_be_filled { drive_bytes / STRIPES_IN_A_DRIVE } else { STRIPE_BYTES };
        let part = part.clamp(1, STRIPE_BYTES);
        let stripes = (size_bytes.div_ceil(part) as usize)
            .min(config.groups_per_large_volume)
            .min(view.group_count());
        if stripes <= usual {
            return None;
        }
        let choices =
            self.ranking.emptiest().take(stripes * CHOICES + self.added.len()).map(|it| it.group);
        let mut choices = Vec::from_iter(choices.filter_map(|it| map.groups.get(&it)));
        choices.sort_by_cached_key(|it| (!is_serving(view, it.id), self.bytes_in(it.id)));
        let serving = choices.partition_point(|it| is_serving(view, it.id));
        choices.truncate(if serving >= stripes { serving } else { stripes });
        let (mut groups, mut shares) = (Vec::new(), BTreeMap::<DriveId, usize>::new());
        // No drive gets another share while a group can still be found whose drives all have fewer.
        for most in 1..=stripes {
            choices.retain(|group| {
                let has_room = |it: &Member| shares.get(&it.drive).is_none_or(|&it| it < most);
                let is_taken = groups.len() < stripes && group.members.iter().all(has_room);
                if is_taken {
                    groups.push(group.id);
                    group.members.iter().for_each(|it| *shares.entry(it.drive).or_default() += 1);
                }
                !is_taken
            });
        }
        self.charge(&groups, size_bytes / groups.len().max(1) as u64);
        Some(groups)
    }

    /// There are fewer than `stripes` only if the cluster has no more. `entropy` is the volume's own.
    pub fn place(
        &mut self,
        (size_bytes, stripes): (u64, usize),
        hypervisor: Option<GatewayId>,
        entropy: u64,
    ) -> Vec<GroupId> {
        let mut groups: Vec<_> = self.emptiest.iter().take(stripes).map(|it| it.group).collect();
        let Some(share) = size_bytes.checked_div(groups.len() as u64) else { return groups };
        if let Some(home) = hypervisor.and_then(|it| self.home(it, share)) {
            groups = self.beside(home, groups, entropy);
        }
        self.charge(&groups, share);
        groups
    }

    fn charge(&mut self, groups: &[GroupId], share: u64) {
        for &group in groups {
            let was_listed = self.emptiest.remove(&Provision::new(group, self.bytes_in(group)));
            if was_listed && !self.added.contains_key(&group) {
                self.emptiest.extend(self.rest.find(|it| !self.added.contains_key(&it.group)));
            }
            *self.added.entry(group).or_default() += share;
            self.emptiest.insert(Provision::new(group, self.bytes_in(group)));
            for member in self.view.map.groups.get(&group).into_iter().flat_map(|it| &it.members) {
                *self.added_to_drives.entry(member.drive).or_default() += share;
            }
        }
    }

    /// The emptiest group of the hypervisor's first home that has room.
    fn home(&self, hypervisor: GatewayId, share: u64) -> Option<GroupId> {
        let (view, map) = (self.view, self.view.map);
        let slack = HOME_SLACK * self.ranking.mean_share().unwrap_or(share).min(STRIPE_BYTES);
        let mean = self.ranking.mean_of_a_group();
        let has_room = |drive| {
            let (bytes, groups) = self.load_of(drive);
            bytes <= mean.saturating_mul(groups).saturating_add(slack)
        };
        let anchors = self.ranking.ring_from(hypervisor.0).take(MOST_HOMES);
        anchors.filter_map(|it| map.groups.get(&it)).find_map(|anchor| {
            let drives = anchor.members.iter().map(|it| it.drive);
            if !drives.clone().all(has_room) || view.lacks_headroom(&[anchor.id]) {
                return None;
            }
            let serving = map.groups_on_all(drives).filter(|&it| is_serving(view, it));
            let emptiest = serving.map(|it| Provision::new(it, self.bytes_in(it))).min()?;
            let most = mean.saturating_mul(LARGEST_HOME_GROUP).saturating_add(slack);
            (emptiest.bytes <= most).then_some(emptiest.group)
        })
    }

    /// The other groups make up for the homes, by keeping off full drives. The home comes last, since
    /// the start of a disk is often its busiest part.
    fn beside(&self, home: GroupId, mut groups: Vec<GroupId>, entropy: u64) -> Vec<GroupId> {
        let (view, others) = (self.view, groups.len() - 1);
        let rivals = self.ranking.ring_from(shuffle(entropy, 0)).take(RIVALS);
        groups.extend(rivals.filter(|&it| is_serving(view, it)));
        groups.retain(|&it| it != home);
        groups.sort_by_cached_key(|&it| (self.fullness(it), shuffle(it.0.into(), entropy), it));
        groups.dedup();
        groups.truncate(others);
        groups.push(home);
        groups
    }

    /// Mostly that of its fullest drive. Its own counts too, so that groups stay of a size.
    fn fullness(&self, group: GroupId) -> u64 {
        let members = self.view.map.groups.get(&group).into_iter().flat_map(|it| &it.members);
        let drives = members.map(|it| self.load_of(it.drive)).map(|(bytes, groups)| bytes / groups);
        drives.max().unwrap_or(0) + self.bytes_in(group) / 16
    }

    /// Its provisioned bytes, and its count of groups, which goes by its size.
    fn load_of(&self, drive: DriveId) -> (u64, u64) {
        let added = self.added_to_drives.get(&drive).copied().unwrap_or(0);
        let bytes = self.view.map.provisions.of_drive(drive).saturating_add(added);
        (bytes, self.view.map.load(drive).max(1) as u64)
    }

    fn bytes_in(&self, group: GroupId) -> u64 {
        self.view.map.provisions.of(group) + self.added.get(&group).unwrap_or(&0)
    }
}

fn is_serving(view: View, group: GroupId) -> bool {
    view.map.groups.get(&group).is_some_and(|it| view.is_serving(it) && view.has_all_members_of(it))
}
