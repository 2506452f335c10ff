//! What the groups' primaries have said that each volume holds, and how fast that is growing.
//!
//! Invariant: it is lost with the process, and whole again within seconds. A volume has a figure only once
//! all of its groups have been heard, since a part would pass for the whole.

use std::time::Duration;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_wire::usage::{GroupUsage, LayerUsage};

use crate::lending::LentMap;

/// A rate is the mean over one to two of these.
const SPAN: Duration = Duration::from_secs(600);
/// What has been watched for less counts as having been still before.
const LEAST_SPAN: Duration = Duration::from_secs(10);
/// The largest volume's. Sums of many such cannot overflow.
const MOST_BLOCKS: u64 = 1 << 36;

#[derive(Clone, Default)]
pub struct Ledger {
    /// Each is in order.
    groups: LentMap<GroupId, Vec<LayerUsage>>,
    volumes: LentMap<VolumeId, Account>,
    pub cluster: Account,
}

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub blocks: u64,
    /// The sum of the changes that have been seen. A group's first word is no change.
    gained: i64,
    /// That, at two earlier times.
    samples: Option<[(Time, i64); 2]>,
}

impl Account {
    fn add(&mut self, now: Time, blocks: i64, is_change: bool) {
        let [older, newer] = self.samples.get_or_insert([(now, 0); 2]);
        if now - newer.0 >= SPAN {
            *older = if now - newer.0 < 2 * SPAN { *newer } else { (now, self.gained) };
            *newer = (now, self.gained);
        }
        self.blocks = self.blocks.saturating_add_signed(blocks);
        self.gained += if is_change { blocks } else { 0 };
    }

    /// In blocks each second, or 0 if it is not growing.
    pub fn rate(&self, now: Time) -> f64 {
        let sample = self.samples.into_iter().flatten().find(|(at, _)| now - *at < 2 * SPAN);
        sample.map_or(0.0, |(at, then)| {
            (self.gained - then).max(0) as f64 / (now - at).max(LEAST_SPAN).as_secs_f64()
        })
    }
}

impl Ledger {
    pub fn hear(&mut self, now: Time, GroupUsage { group, mut layers }: GroupUsage) {
        layers.retain(|it| it.data_blocks.max(it.covered_blocks) <= MOST_BLOCKS);
        layers.sort_unstable();
        if self.groups.get(&group) == Some(&layers) {
            return;
        }
        let old = self.groups.remove(&group);
        let added = layers.iter().map(|it| (it.volume, it.data_blocks as i64));
        let removed = old.iter().flatten().map(|it| (it.volume, -(it.data_blocks as i64)));
        self.cluster.add(
            now,
            added.clone().chain(removed.clone()).map(|it| it.1).sum(),
            old.is_some(),
        );
        for (volume, blocks) in added.chain(removed) {
            let account = self.volumes.get_or_default(volume);
            account.add(now, blocks, old.is_some());
            if account.blocks == 0 {
                self.volumes.remove(&volume);
            }
        }
        self.groups.insert(group, layers);
    }

    pub fn account(&self, volume: VolumeId, groups: &[GroupId]) -> Option<Account> {
        let is_whole = groups.iter().all(|it| self.groups.contains_key(it));
        is_whole.then(|| self.volumes.get(&volume).copied().unwrap_or_default())
    }

    pub fn layers_in(&self, group: GroupId, volume: VolumeId) -> impl Iterator<Item = &LayerUsage> {
        let all = self.groups.get(&group).map_or(&[][..], Vec::as_slice);
        all[all.partition_point(|it| it.volume < volume)..]
            .iter()
            .take_while(move |it| it.volume == volume)
    }

    /// In no order.
    pub fn rates(&self, now: Time) -> impl Iterator<Item = (VolumeId, f64)> {
        self.volumes.iter().map(move |(&id, it)| (id, it.rate(now))).filter(|it| it.1 > 0.0)
    }
}
