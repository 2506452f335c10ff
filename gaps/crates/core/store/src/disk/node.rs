//! One block of the index tree.
//!
//! Invariant: a node carries no checksum of its own. Its parent holds that, with a summary of all
//! that lies beneath, and a node that disagrees with either is never used.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_block::{BLOCK_BYTES, BlockSet, Checksum, LayerId, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::entry::{self, ALL_KEYS, Entry, Key, Prefix};
use super::rows::{LayerBlocks, Usage};
use super::slot::Address;
use super::{append, encoded_bytes};

/// The counts of children and entries.
const HEADER_BYTES: usize = 8;
/// More runs than this take more room than a bit for each block.
const MAX_RUNS: usize = 16;
/// A child is seldom larger than this, and never larger than [`MAX_CHILD_BYTES`].
const LARGE_CHILD_BYTES: usize = 64;
const MAX_CHILD_BYTES: usize = 92;
/// More than the largest drive needs with the smallest nodes.
const MAX_HEIGHT: u8 = 64;

/// How the bytes of a node are shared out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeSize(usize);

impl NodeSize {
    /// Small nodes let a test's tiny drive grow a tall tree.
    pub fn new(bytes: u64) -> Option<Self> {
        let size = Self(usize::try_from(bytes).ok().filter(|bytes| *bytes <= BLOCK_BYTES)?);
        // Halving a full list of children must leave more than a quarter on each side.
        (size.0 > HEADER_BYTES && size.children_bytes() > 2 * MAX_CHILD_BYTES).then_some(size)
    }

    pub fn leaf_bytes(self) -> usize {
        self.0 - HEADER_BYTES
    }

    pub fn children_bytes(self) -> usize {
        self.leaf_bytes() * 3 / 8
    }

    pub fn buffer_bytes(self) -> usize {
        self.leaf_bytes() - self.children_bytes()
    }

    /// About the least that a leaf holds after it has been split.
    pub fn half_leaf_bytes(self) -> u64 {
        (self.leaf_bytes() / 2 - entry::MAX_DATA_BYTES) as u64
    }

    /// The most nodes that leaves of this [`Totals::leaf_bytes`] can come to need, however they
    /// are split, with the inner nodes above them.
    pub fn most_nodes(self, leaf_bytes: u64) -> f64 {
        let least_fanout = self.children_bytes() as f64 / (2 * LARGE_CHILD_BYTES) as f64;
        leaf_bytes as f64 / self.half_leaf_bytes() as f64 * least_fanout / (least_fanout - 1.0)
    }
}

/// Where a node's two copies are, and what they must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeRef {
    pub copies: [Address; 2],
    pub checksum: Checksum,
}

/// What a parent knows of a node and everything beneath it, so that searches can pass it by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// 0 for a leaf.
    pub height: u8,
    /// The least key. All are below the next sibling's least.
    pub first: Key,
    /// The blocks that any layer has at the place of `first`. Where one place has so many layers
    /// that they fill several nodes, this says which of those a read has to look into.
    #[serde(with = "compact_set")]
    pub first_blocks: BlockSet,
    pub newest: Version,
    /// Whether the node itself is less than a quarter full.
    pub is_underfull: bool,
    /// Whether no entry waits in a buffer, and no node beneath waits to be merged with a sibling.
    pub is_drained: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub node: NodeRef,
    pub summary: Summary,
}

impl Child {
    pub fn encoded_bytes(&self) -> usize {
        encoded_bytes(self)
    }
}

/// Sums over a whole tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub nodes: u64,
    /// The bytes of the leaves, each taken to be at least half full. Splitting a leaf leaves this
    /// as it is, and merging leaves lowers it.
    pub leaf_bytes: u64,
    /// Entries in inner nodes.
    pub buffered: u64,
    /// About how many objects the leaves hold.
    pub objects: u64,
}

impl Totals {
    pub fn add(&mut self, other: Self) {
        self.nodes += other.nodes;
        self.leaf_bytes += other.leaf_bytes;
        self.buffered += other.buffered;
        self.objects += other.objects;
    }

    /// Stops at zero, since the totals came from the drive and may be wrong.
    pub fn subtract(&mut self, other: Self) {
        self.nodes = self.nodes.saturating_sub(other.nodes);
        self.leaf_bytes = self.leaf_bytes.saturating_sub(other.leaf_bytes);
        self.buffered = self.buffered.saturating_sub(other.buffered);
        self.objects = self.objects.saturating_sub(other.objects);
    }
}

/// A whole tree, as a superblock names it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tree {
    pub root: Option<Child>,
    pub totals: Totals,
}

impl Tree {
    pub fn is_drained(&self) -> bool {
        self.root.is_none_or(|root| root.summary.is_drained)
    }
}

#[derive(Debug)]
pub struct Node {
    /// Ascending, and none overlaps another. In an inner node these are its buffer: changes that
    /// are newer than anything beneath it, and wait for company on their way down.
    pub entries: Vec<Entry>,
    /// Ascending. A leaf has none.
    pub children: Vec<Child>,
    /// What the entries take on the drive.
    entry_bytes: usize,
}

impl Node {
    /// Makes a node and its block.
    pub fn encode(size: NodeSize, entries: Vec<Entry>, children: Vec<Child>) -> (Self, Vec<u8>) {
        let mut block = Vec::with_capacity(BLOCK_BYTES);
        append(&(&children, entries.len() as u16), &mut block);
        let before_entries = block.len();
        entry::encode(&entries, &mut block);
        let node = Self { entries, children, entry_bytes: block.len() - before_entries };
        assert!(block.len() <= size.0, "a node of {} bytes was not split", block.len());
        assert!(node.is_well_formed(), "a node is out of order: {node:?}");
        block.resize(BLOCK_BYTES, 0);
        (node, block)
    }

    /// `None` unless the block is a node that `expected` describes.
    pub fn decode(size: NodeSize, block: &[u8], expected: &Summary) -> Option<Self> {
        let used = block.get(..size.0)?;
        let ((mut children, count), mut rest) = super::take(used)?;
        Vec::shrink_to_fit(&mut children);
        let with_entries = rest.len();
        let entries = entry::decode(&mut rest, count)?;
        let node = Self { entries, children, entry_bytes: with_entries - rest.len() };
        (node.is_well_formed() && node.summary(size) == *expected).then_some(node)
    }

    pub fn is_leaf(&self) -> bool {
        self.children.is_empty()
    }

    /// Whether nothing in the node itself lies at or beyond `end`.
    pub fn ends_before(&self, end: Key) -> bool {
        self.entries.last().is_none_or(|entry| entry.last_key() < end)
            && self.children.last().is_none_or(|child| child.summary.first < end)
    }

    pub fn summary(&self, size: NodeSize) -> Summary {
        let below = || self.children.iter().map(|child| &child.summary);
        let firsts =
            [self.entries.first().map(Entry::first_key), below().next().map(|it| it.first)];
        let first = firsts.into_iter().flatten().min().expect("a node is never empty");
        let is_first_place = |key: Key| key.object.place() == first.object.place();
        let own = self.entries.iter().take_while(|entry| is_first_place(entry.first_key()));
        let theirs = below().take_while(|it| is_first_place(it.first)).map(|it| it.first_blocks);
        let versions = self.entries.iter().map(|entry| entry.slot.version);
        let children_bytes = || self.children.iter().map(Child::encoded_bytes).sum::<usize>();
        let is_alone = self.children.len() == 1;
        Summary {
            height: below().next().map_or(0, |child| child.height + 1),
            first,
            first_blocks: own
                .map(Entry::blocks)
                .chain(theirs)
                .fold(BlockSet::EMPTY, BlockSet::union),
            newest: versions.chain(below().map(|it| it.newest)).max().unwrap_or_default(),
            is_underfull: match self.is_leaf() {
                true => self.entry_bytes < size.leaf_bytes() / 4,
                false => children_bytes() < size.children_bytes() / 4,
            },
            is_drained: self.is_leaf()
                || self.entries.is_empty()
                    && below().all(|it| it.is_drained && (is_alone || !it.is_underfull)),
        }
    }

    /// This node's own share of its tree's totals.
    pub fn totals(&self, size: NodeSize) -> Totals {
        if !self.is_leaf() {
            return Totals { nodes: 1, buffered: self.entries.len() as u64, ..Totals::default() };
        }
        let objects = self.entries.chunk_by(|left, right| left.object == right.object);
        // A leaf that begins among an object's entries has probably got the rest of a neighbour's.
        let is_rest = matches!(objects.clone().next(), Some([Entry { first: 1.., .. }, _, ..]));
        Totals {
            nodes: 1,
            leaf_bytes: size.half_leaf_bytes().max(self.entry_bytes as u64),
            buffered: 0,
            objects: objects.count() as u64 - u64::from(is_rest),
        }
    }

    /// Adds this node's own share of each volume's usage.
    pub fn add_usage_to(&self, usage: &mut BTreeMap<Prefix, Usage>) {
        for entries in
            self.entries.chunk_by(|left, right| left.object.prefix == right.object.prefix)
        {
            let data_blocks =
                entries.iter().filter_map(|entry| entry.slot.address()).count() as u64;
            // A volume's first key is written in full, whatever comes before it.
            let entry_bytes = match entries.len() == self.entries.len() {
                true => self.entry_bytes,
                false => entry::sizes(entries).sum(),
            };
            let sum = usage.entry(entries[0].object.prefix).or_default();
            *sum = sum.plus(Usage { entry_bytes: entry_bytes as u64, data_blocks });
        }
    }

    /// Likewise for each of their layers but 0.
    pub fn add_layers_to(&self, layers: &mut BTreeMap<(Prefix, LayerId), LayerBlocks>) {
        let name = |entry: &Entry| (entry.object.prefix, entry.object.layer);
        let runs = self.entries.chunk_by(|left, right| name(left) == name(right));
        for entries in runs.filter(|it| it[0].object.layer != LayerId(0)) {
            let sum = layers.entry(name(&entries[0])).or_default();
            for entry in entries.iter().filter(|it| !it.slot.is_absent()) {
                sum.data += u64::from(entry.slot.address().is_some());
                sum.covered += entry.block_count();
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.entries.capacity() * size_of::<Entry>()
            + self.children.capacity() * size_of::<Child>()
    }

    fn is_well_formed(&self) -> bool {
        let is_next = |left: &Child, right: &Child| {
            left.summary.first < right.summary.first && left.summary.height == right.summary.height
        };
        let is_in_order = self.children.is_sorted_by(is_next)
            && self.entries.is_sorted_by(|left, right| left.last_key() < right.first_key());
        is_in_order
            && self.ends_before(ALL_KEYS.end)
            && match self.children.first() {
                Some(child) => child.summary.height < MAX_HEIGHT,
                None => {
                    !self.entries.is_empty() && !self.entries.iter().any(|it| it.slot.is_absent())
                }
            }
    }
}

/// The keys that belong to the child at `position`, of the `keys` that belong to its parent.
pub fn keys_of_child(children: &[Child], position: usize, keys: &Range<Key>) -> Range<Key> {
    let start = if position == 0 { keys.start } else { children[position].summary.first };
    start..children.get(position + 1).map_or(keys.end, |next| next.summary.first)
}

/// The positions of the children that can hold any of `keys`.
pub fn children_within(children: &[Child], keys: &Range<Key>) -> Range<usize> {
    let start = children.partition_point(|child| child.summary.first <= keys.start);
    let start = start.saturating_sub(1);
    start..start + short_prefix(&children[start..], |child| child.summary.first < keys.end)
}

/// As `partition_point`, but from the front. A read wants an item or two, and each probe of a cold
/// node misses the processor's cache.
pub fn short_prefix<T>(items: &[T], is_in: impl Fn(&T) -> bool) -> usize {
    let mut end = 1;
    while items.get(end).is_some_and(&is_in) {
        end *= 4;
    }
    items[..end.min(items.len())].partition_point(is_in)
}

/// Writes a set as its runs where that is shorter, which is nearly always.
mod compact_set {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Stored {
        /// First and last, both included.
        Runs(SmallVec<[(u8, u8); MAX_RUNS]>),
        Bits([u8; 32]),
    }

    pub fn serialize<S: Serializer>(set: &BlockSet, serializer: S) -> Result<S::Ok, S::Error> {
        let runs = set.runs().take(MAX_RUNS).map(|run| (run.start as u8, (run.end - 1) as u8));
        let stored = match runs.collect::<SmallVec<_>>() {
            runs if runs.len() < MAX_RUNS => Stored::Runs(runs),
            _ => Stored::Bits(set.to_bytes()),
        };
        stored.serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BlockSet, D::Error> {
        let run = |(first, last): (u8, u8)| BlockSet::range(first.into()..u16::from(last) + 1);
        Ok(match Stored::deserialize(deserializer)? {
            Stored::Runs(runs) => runs.into_iter().map(run).fold(BlockSet::EMPTY, BlockSet::union),
            Stored::Bits(bytes) => BlockSet::from_bytes(bytes),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::entry::ObjectId;

    #[test]
    fn a_child_is_read_back_and_is_no_larger_than_stated() {
        let object = ObjectId { prefix: Prefix::LIMIT, index: u32::MAX, layer: LayerId(u32::MAX) };
        for stride in 1..=256 {
            let summary = Summary {
                height: MAX_HEIGHT,
                first: object.at(255),
                first_blocks: (0..256).step_by(stride).collect(),
                newest: Version::MAX,
                is_underfull: true,
                is_drained: true,
            };
            let node = NodeRef { copies: [Address::new(9); 2], checksum: Checksum(9) };
            let (child, mut bytes) = (Child { node, summary }, Vec::new());
            append(&child, &mut bytes);
            assert!(bytes.len() <= MAX_CHILD_BYTES);
            assert_eq!(crate::disk::take(&bytes), Some((child, &[][..])));
        }
    }
}
