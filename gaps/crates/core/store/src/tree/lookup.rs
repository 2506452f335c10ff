//! Finds the slots of some blocks at one place of a volume, each in the highest layer that has it.
//!
//! Invariant: entries are taken in newest first: the overlays, then each node before its children.
//! A child is looked into only if its summary allows it to hold something better than what has been
//! found, so a read through any number of layers needs only the leaf with the answer.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_block::{BlockSet, LayerId, Layers, OBJECT_BLOCKS};
use smallvec::{SmallVec, smallvec};

use super::{Missing, entries};
use crate::disk::entry::{ALL_KEYS, Entry, Key, ObjectId};
use crate::disk::node::{Child, Node, NodeRef, children_within};
use crate::disk::slot::Slot;

/// A part of the tree that has yet to be looked into.
struct Subtree {
    child: Child,
    /// All of its keys are below this.
    end: Key,
}

pub struct Lookup {
    /// In the highest of `layers`.
    top: ObjectId,
    layers: Layers,
    wanted: BlockSet,
    /// From the first wanted block in the lowest layer to the last in the highest.
    keys: Range<Key>,
    /// For each block from the first wanted to the last.
    slots: SmallVec<[Option<(LayerId, Slot)>; 1]>,
    found: BlockSet,
    /// What tombstones have hidden in each layer.
    hidden: BTreeMap<LayerId, BlockSet>,
    /// The highest keys come last, and are looked into first.
    subtrees: SmallVec<[Subtree; 2]>,
}

impl Lookup {
    /// Looks in the layer of `object`, and in `others`.
    pub fn new(object: ObjectId, others: &Layers, wanted: BlockSet, root: Option<Child>) -> Self {
        let layers = others.clone().with(object.layer);
        let in_layer =
            |layer: Option<_>| ObjectId { layer: layer.unwrap_or(object.layer), ..object };
        let (bottom, top) = (in_layer(layers.lowest()), in_layer(layers.highest()));
        let first = wanted.iter().next().unwrap_or(0);
        let end = wanted.runs().last().map_or(0, |run| run.end);
        Self {
            top,
            layers,
            wanted,
            keys: bottom.at(first as u8)
                ..u8::try_from(end).map_or(top.keys().end, |end| top.at(end)),
            slots: smallvec![None; usize::from(end - first)],
            found: BlockSet::EMPTY,
            hidden: BTreeMap::new(),
            subtrees: root.map(|child| Subtree { child, end: ALL_KEYS.end }).into_iter().collect(),
        }
    }

    pub fn objects(&self) -> std::ops::RangeInclusive<ObjectId> {
        self.keys.start.object..=self.top
    }

    /// Whether any block is known to be present. That can no longer change.
    pub fn has_found_any(&self) -> bool {
        !self.found.is_empty()
    }

    /// For each wanted block, ascending, its slot and layer unless it is absent from them all.
    pub fn slots(&self) -> impl Iterator<Item = (u16, Option<(LayerId, Slot)>)> {
        self.wanted.iter().map(|index| (index, self.slots[self.position(index)]))
    }

    /// Takes in entries that are older than any before them for the same blocks.
    pub fn take_in(&mut self, entries: &[Entry]) {
        for entry in &entries[entries::within(entries, &self.keys)] {
            let (layer, blocks) = (entry.object.layer, entry.blocks().intersection(self.wanted));
            if blocks.is_empty() || !self.layers.contains(layer) {
                continue;
            }
            if entry.slot.is_absent() {
                let hidden = self.hidden.entry(layer).or_default();
                *hidden = hidden.union(blocks);
                continue;
            }
            let visible = blocks.without(self.hidden.get(&layer).copied().unwrap_or_default());
            for index in self.still_open(visible, layer).iter() {
                let position = self.position(index);
                self.slots[position] = Some((layer, entry.slot));
                self.found.insert(index);
            }
        }
    }

    /// Goes as far as the nodes at hand allow. It is complete if no node is missing.
    pub fn advance<'a>(&mut self, node_at: impl Fn(NodeRef) -> Option<&'a Node>) -> Missing {
        let (mut missing, mut awaited) = (Missing::new(), BlockSet::EMPTY);
        let mut postponed = SmallVec::<[Subtree; 2]>::new();
        while let Some(subtree) = self.subtrees.pop() {
            let blocks = self.might_answer(&subtree);
            if blocks.is_empty() {
                continue;
            }
            if let Some(node) = node_at(subtree.child.node) {
                self.enter(node, subtree.end);
                continue;
            }
            // A higher layer will probably answer for the blocks that are awaited already.
            if !blocks.without(awaited).is_empty() {
                missing.push(subtree.child);
            }
            awaited = awaited.union(blocks);
            postponed.push(subtree);
        }
        self.subtrees.extend(postponed.into_iter().rev());
        missing
    }

    fn enter(&mut self, node: &Node, end: Key) {
        self.take_in(&node.entries);
        for position in children_within(&node.children, &self.keys) {
            let end = node.children.get(position + 1).map_or(end, |next| next.summary.first);
            self.subtrees.push(Subtree { child: node.children[position], end });
        }
    }

    /// The wanted blocks that the subtree may have in a higher layer than they have been found in.
    fn might_answer(&self, Subtree { child, end }: &Subtree) -> BlockSet {
        let (mut blocks, mut lowest) = (self.wanted, self.keys.start.object.layer);
        if child.summary.first.object.place() == self.top.place() {
            lowest = lowest.max(child.summary.first.object.layer);
            blocks = blocks.intersection(child.summary.first_blocks);
        }
        let up_to = |blocks, highest: Option<LayerId>| match highest {
            Some(highest) if highest >= lowest => self.still_open(blocks, highest),
            _ => BlockSet::EMPTY,
        };
        if end.object > self.top {
            return up_to(blocks, Some(self.top.layer));
        }
        // The subtree ends part of the way through one of the layers.
        let beyond_end = BlockSet::range(end.block.into()..OBJECT_BLOCKS);
        let layer = end.object.layer;
        up_to(blocks.without(beyond_end), Some(layer))
            .union(up_to(blocks.intersection(beyond_end), layer.0.checked_sub(1).map(LayerId)))
    }

    /// Those of `blocks` that have not been found in `layer` or above.
    fn still_open(&self, blocks: BlockSet, layer: LayerId) -> BlockSet {
        let is_lower =
            |index: &u16| self.slots[self.position(*index)].is_some_and(|it| it.0 < layer);
        let found_lower = blocks.intersection(self.found).iter().filter(is_lower).collect();
        blocks.without(self.found).union(found_lower)
    }

    fn position(&self, index: u16) -> usize {
        usize::from(index) - usize::from(self.keys.start.block)
    }
}
