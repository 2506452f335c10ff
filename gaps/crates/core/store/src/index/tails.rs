//! Each group's **tail**: the changes that its caller may yet want to take back.
//!
//! Invariant: a tail lies over the overlays and the tree, and replaces nothing in them until it is
//! settled. So the blocks beneath it keep their data. Each of its own data blocks is held, and is named
//! by the journal or by what the last checkpoint has saved of the tail.

use std::collections::{BTreeSet, VecDeque};

use holdfast_block::{BlockSet, GroupId, ObjectKey, Version, VolumeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Overlay;
use crate::MAX_METADATA_BYTES;
use crate::disk::entry::{Entry, MAX_MARKER_BYTES, ObjectId, Prefix};
use crate::disk::{self, entry};

/// Of one group. It is several times what a caller has in flight, and every read looks through them.
const MOST_CHANGES: usize = 4096;

/// The room that an empty tail keeps.
const KEPT_CHANGES: usize = 4;

/// One change to one object.
pub struct Pending {
    pub volume: VolumeId,
    pub object: ObjectId,
    pub version: Version,
    /// As in [`Unsettled`](crate::Unsettled).
    pub complete_through: Option<Version>,
    /// Ascending.
    pub entries: Vec<Entry>,
    /// The most that it can add to the tree's leaves.
    pub growth_bytes: u64,
}

/// What precedes a change's entries in a saved tail.
#[derive(Serialize, Deserialize)]
struct Header {
    volume: VolumeId,
    version: Version,
    complete_through: Option<Version>,
    entries: u16,
    growth_bytes: u32,
}

#[derive(Default)]
pub struct Tails {
    /// Nearly every write settles the one before it, so an empty tail keeps its memory until the next cut.
    groups: FxHashMap<GroupId, Tail>,
    /// How many changes have joined a tail.
    joined: u64,
    /// Those that a recovery may find in some tail, even if the change has since been taken back.
    prefixes: BTreeSet<Prefix>,
    /// Both copies of the newest checkpoint's spill.
    pub spill_blocks: Vec<u64>,
}

#[derive(Default)]
struct Tail {
    /// Oldest first.
    changes: VecDeque<Pending>,
    /// What [`Tails::joined`] was after the last of them.
    last_joined: u64,
}

impl Pending {
    pub fn key(&self) -> ObjectKey {
        ObjectKey { volume: self.volume, index: self.object.index, layer: self.object.layer }
    }

    pub fn can_go_back_to(&self, version: Version) -> bool {
        version < self.version && self.complete_through.is_none_or(|through| version <= through)
    }

    fn has_any(&self, object: ObjectId, blocks: BlockSet) -> bool {
        self.object == object
            && self.entries.iter().any(|it| !it.blocks().intersection(blocks).is_empty())
    }

    /// Tells `freed` the address of each data block that goes.
    fn remove(&mut self, blocks: BlockSet, freed: &mut Vec<u64>) {
        for entry in std::mem::take(&mut self.entries) {
            let left = entry.blocks().without(blocks);
            freed.extend(entry.slot.address().filter(|_| left.is_empty()));
            let part = |run: std::ops::Range<u16>| Entry {
                first: run.start as u8,
                last: (run.end - 1) as u8,
                ..entry
            };
            self.entries.extend(left.runs().map(part));
            let divisions = left.runs().count().saturating_sub(1);
            self.growth_bytes += (divisions * (MAX_MARKER_BYTES + 1)) as u64;
        }
    }
}

impl Tails {
    /// Those that have a tail, ascending.
    pub fn groups(&self) -> Vec<GroupId> {
        let with_tail = self.groups.iter().filter(|(_, tail)| !tail.changes.is_empty());
        let mut groups = Vec::from_iter(with_tail.map(|(&group, _)| group));
        groups.sort_unstable();
        groups
    }

    /// Oldest first.
    pub fn of(&self, group: GroupId) -> impl DoubleEndedIterator<Item = &Pending> {
        self.groups.get(&group).into_iter().flat_map(|tail| &tail.changes)
    }

    pub fn may_name(&self, prefix: Prefix) -> bool {
        self.prefixes.contains(&prefix)
    }

    /// The tails as a checkpoint saves them: those that fit into `rows`, and those that it must spill.
    pub fn cut(&mut self, mut rows: u64) -> [Vec<(GroupId, Vec<u8>)>; 2] {
        self.prefixes = self.all().map(|change| change.object.prefix).collect();
        self.groups.retain(|_, tail| !tail.changes.is_empty());
        let tails = self.groups().into_iter().map(|group| (group, self.encode(group)));
        let (in_rows, spilled) = tails.partition(|(_, bytes)| {
            let left = rows.checked_sub(bytes.len().div_ceil(MAX_METADATA_BYTES) as u64);
            rows = left.unwrap_or(rows);
            left.is_some()
        });
        [in_rows, spilled]
    }

    /// Whether the spill holds nothing that is still wanted.
    pub fn has_outlived_its_spill(&self) -> bool {
        !self.spill_blocks.is_empty() && self.all().next().is_none()
    }

    fn all(&self) -> impl Iterator<Item = &Pending> {
        self.groups.values().flat_map(|tail| &tail.changes)
    }

    pub fn growth_bytes(&self) -> u64 {
        self.all().map(|change| change.growth_bytes).sum()
    }

    pub fn push(&mut self, group: GroupId, change: Pending) {
        self.prefixes.insert(change.object.prefix);
        self.joined += 1;
        let tail = self.groups.entry(group).or_default();
        tail.changes.push_back(change);
        tail.last_joined = self.joined;
    }

    /// A number that is greater for a tail that has grown more lately, and 0 if there is no tail.
    pub fn latest_growth(&self) -> u64 {
        let tails = self.groups.values().filter(|tail| !tail.changes.is_empty());
        tails.map(|tail| tail.last_joined).max().unwrap_or(0)
    }

    pub fn can_settle(&self, group: GroupId, through: Version) -> bool {
        self.of(group).next().is_some_and(|oldest| oldest.version <= through)
    }

    /// Moves the oldest changes into `overlay`, for as long as they are no newer than `through`,
    /// or leave no room for another.
    pub fn settle(&mut self, group: GroupId, through: Version, overlay: &mut Overlay) {
        self.edit(group, |tail| {
            while tail.len() >= MOST_CHANGES || tail.front().is_some_and(|it| it.version <= through)
            {
                let change = tail.pop_front().expect("it is not empty");
                overlay.growth_bytes += change.growth_bytes;
                overlay.insert(&change.entries);
            }
        });
    }

    pub fn has_newer(
        &self,
        group: GroupId,
        object: ObjectId,
        blocks: BlockSet,
        after: Version,
    ) -> bool {
        self.of(group).any(|it| it.can_go_back_to(after) && it.has_any(object, blocks))
    }

    /// Takes these blocks out of the changes that `picks` says.
    pub fn remove(
        &mut self,
        (group, object): (GroupId, ObjectId),
        blocks: BlockSet,
        picks: impl Fn(&Pending) -> bool,
        overlay: &mut Overlay,
    ) {
        self.edit(group, |tail| {
            tail.retain_mut(|change| {
                if picks(change) && change.has_any(object, blocks) {
                    change.remove(blocks, &mut overlay.superseded);
                }
                !change.entries.is_empty()
            });
        });
    }

    pub fn delete(&mut self, group: GroupId, volume: Option<VolumeId>, overlay: &mut Overlay) {
        self.edit(group, |tail| {
            for change in tail.iter_mut().filter(|it| volume.is_none_or(|id| id == it.volume)) {
                change.remove(BlockSet::ALL, &mut overlay.superseded);
            }
            tail.retain(|change| !change.entries.is_empty());
        });
    }

    fn encode(&self, group: GroupId) -> Vec<u8> {
        let mut bytes = Vec::new();
        for &Pending { volume, version, complete_through, ref entries, growth_bytes, .. } in
            self.of(group)
        {
            let (count, growth_bytes) = (entries.len() as u16, growth_bytes as u32);
            disk::append(
                &Header { volume, version, complete_through, entries: count, growth_bytes },
                &mut bytes,
            );
            entry::encode(entries, &mut bytes);
        }
        bytes
    }

    /// `None` if the bytes are malformed.
    pub fn decode(mut bytes: &[u8]) -> Option<Vec<Pending>> {
        let mut changes = Vec::new();
        while !bytes.is_empty() {
            let header: Header;
            (header, bytes) = crate::disk::take(bytes)?;
            let Header { volume, version, complete_through, entries, growth_bytes } = header;
            let entries = entry::decode(&mut bytes, entries)?;
            let object = entries.first()?.object;
            entries.iter().all(|it| it.object == object).then_some(())?;
            let growth_bytes = growth_bytes.into();
            changes.push(Pending {
                volume,
                object,
                version,
                complete_through,
                entries,
                growth_bytes,
            });
        }
        Some(changes)
    }

    fn edit(&mut self, group: GroupId, change: impl FnOnce(&mut VecDeque<Pending>)) {
        if let Some(tail) = self.groups.get_mut(&group) {
            change(&mut tail.changes);
            if tail.changes.is_empty() {
                tail.changes.shrink_to(KEPT_CHANGES);
            }
        }
    }
}

#[test]
fn golden_bytes() {
    holdfast_golden::values::<Header>("drive-tail");
}
