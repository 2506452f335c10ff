//! The contents of a drive that is 80% full and has been overwritten at random for years.
//!
//! Invariant: every node is a function of its number, so a tree of three billion entries needs no
//! storage. It is a true tree all the same: each checksum, summary and total is right, and the
//! bitmap has exactly the blocks that it names.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_block::{BLOCK_BYTES, Checksum, Epoch, GroupId, LayerId, ObjectKey, VolumeId};

use super::KEY;
use crate::disk::entry::{Entry, ObjectId, Prefix, sizes};
use crate::disk::layout::{Layout, SEGMENT_BLOCKS, WORDS_PER_PAGE};
use crate::disk::node::{Child, Node, NodeRef, Totals, Tree};
use crate::disk::rows::Usage;
use crate::disk::slot::{Address, Slot};

/// What every data block holds.
pub const DATA: [u8; BLOCK_BYTES] = [0xDA; BLOCK_BYTES];
/// A volume of 350 GB has this much in each of its 16 groups.
const OBJECTS_PER_VOLUME: u64 = 21_000;
const GROUPS: u64 = 32;
/// Nodes are between half full and full, as splits leave them.
const ENTRIES_PER_LEAF: u64 = 128;
const CHILD_BYTES_WITH_SLACK: u64 = 56;
/// More entries than a buffer can hold.
const NUMBERS_PER_BUFFER: u64 = 128;
/// About what leaves a buffer when it overflows.
const FLUSHED_BYTES: u64 = 200;

pub struct Aged {
    layout: Layout,
    pub guest_blocks: u64,
    /// How many nodes each level has, from the leaves up.
    widths: Vec<u64>,
    /// The nodes of each level but the leaves, which are too many.
    levels: Vec<Vec<Child>>,
    /// How many entries each of those nodes has.
    buffered: Vec<u8>,
    pub totals: Totals,
    pub usage: BTreeMap<Prefix, Usage>,
}

pub fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 31).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (value ^ value >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 8
}

pub fn volume(prefix: Prefix) -> (GroupId, VolumeId) {
    (GroupId(prefix.0 % GROUPS as u32), VolumeId(prefix.0.into()))
}

/// The guests' objects are numbered from 0.
pub fn object(number: u64) -> (GroupId, ObjectKey) {
    let ObjectId { prefix, index, layer } = object_id(number);
    let (group, volume) = volume(prefix);
    (group, ObjectKey { volume, index, layer })
}

fn object_id(number: u64) -> ObjectId {
    let (prefix, index) = (number / OBJECTS_PER_VOLUME, number % OBJECTS_PER_VOLUME * 16);
    ObjectId { prefix: Prefix(prefix as u32), index: index as u32, layer: LayerId(0) }
}

/// Does `work` for each of so many shares, on every core.
fn in_parallel<T: Send>(count: u64, work: impl Fn(Range<u64>) -> T + Sync) -> Vec<T> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let (work, share) = (&work, |n| count * n / threads..count * (n + 1) / threads);
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|n| scope.spawn(move || work(share(n)))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

impl Aged {
    pub fn new(layout: &Layout) -> Self {
        let guest_blocks = layout.blocks * 80 / 100 / 256 * 256;
        let (totals, usage) = Default::default();
        let widths = vec![guest_blocks / ENTRIES_PER_LEAF];
        let mut aged = Self {
            layout: layout.clone(),
            guest_blocks,
            widths,
            levels: vec![Vec::new()],
            buffered: Vec::new(),
            totals,
            usage,
        };
        while let Some(&width @ 2..) = aged.widths.last() {
            aged.widths.push(
                (width / aged.fanout()).max(1)
                    + u64::from(width < 2 * aged.fanout() && width > aged.fanout()),
            );
        }
        for height in 1..aged.widths.len() {
            let shares = in_parallel(aged.widths[height], |positions| {
                let (mut totals, mut usage, mut buffered) =
                    (Totals::default(), BTreeMap::new(), Vec::new());
                let mut count = |node: &Node| {
                    totals.add(node.totals(layout.node_size));
                    node.add_usage_to(&mut usage);
                    buffered.extend((!node.is_leaf()).then_some(node.entries.len() as u8));
                };
                let nodes: Vec<_> =
                    positions.map(|at| aged.node(height, at, &mut count).0).collect();
                (nodes, buffered, totals, usage)
            });
            aged.levels.push(Vec::new());
            for (nodes, buffered, totals, usage) in shares {
                aged.levels[height].extend(nodes);
                aged.buffered.extend(buffered);
                aged.totals.add(totals);
                for (prefix, added) in usage {
                    let sum = aged.usage.entry(prefix).or_default();
                    *sum = sum.plus(added);
                }
            }
        }
        aged
    }

    pub fn tree(&self) -> Tree {
        Tree { root: self.levels.last().map(|level| level[0]), totals: self.totals }
    }

    pub fn bitmap(&self) -> Vec<u64> {
        let is_used =
            |address| self.layout.data.contains(&address) && self.is_used(self.number_at(address));
        let word = |at| {
            (0..SEGMENT_BLOCKS).map(|n| u64::from(is_used(at * SEGMENT_BLOCKS + n)) << n).sum()
        };
        let words = (self.layout.bitmap_pages.len() * WORDS_PER_PAGE) as u64;
        in_parallel(words, |share| share.map(word).collect::<Vec<u64>>()).concat()
    }

    /// `None` if the block holds no node.
    pub fn node_at(&self, address: u64) -> Option<Vec<u8>> {
        let number = self.layout.data.contains(&address).then(|| self.number_at(address))?;
        let mut position = number.checked_sub(self.first_node_block())? / 2;
        for (height, width) in self.widths.iter().enumerate() {
            match position.checked_sub(*width) {
                Some(higher) => position = higher,
                None => return Some(self.node(height, position, &mut |_| {}).1),
            }
        }
        None
    }

    /// Shows `count` the node, and its children too if they are leaves.
    fn node(&self, height: usize, position: u64, count: &mut dyn FnMut(&Node)) -> (Child, Vec<u8>) {
        let below = self.first_below(height, position)..self.first_below(height, position + 1);
        let number = self.widths[..height].iter().sum::<u64>() + position;
        let (entries, children) = match height {
            0 => (below.map(|block| self.entry(block, block)).collect(), Vec::new()),
            1 => (
                self.buffer(height, number, &below),
                below.map(|at| self.node(0, at, count).0).collect(),
            ),
            _ => {
                let children =
                    self.levels[height - 1][below.start as usize..below.end as usize].to_vec();
                (self.buffer(height, number, &below), children)
            }
        };
        let (node, block) = Node::encode(self.layout.node_size, entries, children);
        count(&node);
        let copy =
            |copy| Address::new(self.address_of(self.first_node_block() + 2 * number + copy));
        let name = NodeRef { copies: [0, 1].map(copy), checksum: KEY.of_bytes(&block) };
        (Child { node: name, summary: node.summary(self.layout.node_size) }, block)
    }

    /// A buffer in its steady state: somewhere between just flushed and about to overflow. Its
    /// children were flushed at different times, so some have much waiting and some little.
    fn buffer(&self, height: usize, number: u64, children: &Range<u64>) -> Vec<Entry> {
        let first_block =
            |child| (0..height).rev().fold(child, |at, height| self.first_below(height, at));
        let first_number = self.guest_blocks + (number - self.widths[0]) * NUMBERS_PER_BUFFER;
        let limit = (self.layout.node_size.buffer_bytes() as u64)
            .saturating_sub(mix(number) % FLUSHED_BYTES);
        let mut waiting = vec![Vec::<Entry>::new(); (children.end - children.start) as usize];
        let bytes_of = |entries: &[Entry]| sizes(entries).sum::<usize>() as u64;
        let (mut bytes, mut next_number) = (0, first_number);
        for draw in number << 20.. {
            let position = mix(draw) as usize % waiting.len();
            let (child, entries) = (children.start + position as u64, &mut waiting[position]);
            let (first, end) = (first_block(child), first_block(child + 1));
            let entry = self.entry(first + mix(mix(draw)) % (end - first), next_number);
            let place = entries.binary_search_by_key(&entry.first_key(), Entry::first_key);
            let (Err(place), true) = (place, mix(!draw) % 64 <= mix(child) % 64) else { continue };
            bytes -= bytes_of(entries);
            entries.insert(place, entry);
            bytes += bytes_of(entries);
            if bytes > limit {
                entries.remove(place);
                break;
            }
            next_number += 1;
        }
        waiting.concat()
    }

    /// Only the first block of each object has a true checksum, since they take too long to make.
    fn entry(&self, block: u64, number: u64) -> Entry {
        let checksum = match block % 256 {
            0 => KEY.of_block(object(block / 256).1, 0, &DATA),
            _ => Checksum(number),
        };
        let version = Epoch { config: 200, round: 3 }.at(1 + mix(number) % (1 << 30));
        let slot = Slot::data(self.address_of(number), checksum, version);
        Entry { object: object_id(block / 256), first: block as u8, last: block as u8, slot }
    }

    /// The first child of a node, or the first guest's block of a leaf.
    fn first_below(&self, height: usize, position: u64) -> u64 {
        let count = if height == 0 { self.guest_blocks } else { self.widths[height - 1] };
        let (width, uneven) = (self.widths[height], count / self.widths[height] / 4);
        let is_even = position == 0 || position == width || width < 16;
        position * count / width + if is_even { 0 } else { mix(position) % (uneven + 1) }
    }

    fn fanout(&self) -> u64 {
        self.layout.node_size.children_bytes() as u64 / CHILD_BYTES_WITH_SLACK
    }

    // The blocks in use are numbered: the leaves' data, the buffers' data, and then the nodes.
    // A permutation scatters them over the data area, so that its holes are as short as they can be.

    fn first_node_block(&self) -> u64 {
        self.guest_blocks + self.widths[1..].iter().sum::<u64>() * NUMBERS_PER_BUFFER
    }

    fn is_used(&self, number: u64) -> bool {
        let Some(later) = number.checked_sub(self.guest_blocks) else { return true };
        match self.buffered.get((later / NUMBERS_PER_BUFFER) as usize) {
            Some(entries) => later % NUMBERS_PER_BUFFER < u64::from(*entries),
            None => number - self.first_node_block() < 2 * self.totals.nodes,
        }
    }

    fn address_of(&self, number: u64) -> u64 {
        self.layout.data.start + self.permute(number, FACTOR)
    }

    fn number_at(&self, address: u64) -> u64 {
        self.permute(address - self.layout.data.start, INVERSE_FACTOR)
    }

    /// Folding is its own inverse, so the inverse factor undoes the whole.
    fn permute(&self, mut value: u64, factor: u64) -> u64 {
        let count = self.layout.data.end - self.layout.data.start;
        let bits = count.next_power_of_two().ilog2();
        let fold = |value: u64| value ^ value >> bits.div_ceil(2);
        let round = |value: u64| fold(value.wrapping_mul(factor) & ((1 << bits) - 1));
        loop {
            value = round(round(fold(value)));
            if value < count {
                return value;
            }
        }
    }
}

const FACTOR: u64 = 0x9E37_79B9_7F4A_7C15;
const INVERSE_FACTOR: u64 = 0xF1DE_83E1_9937_733D;
const _: () = assert!(FACTOR.wrapping_mul(INVERSE_FACTOR) == 1);
