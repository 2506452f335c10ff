//! The nodes that a pass makes and those that it replaces.
//!
//! Invariant: the tree's root changes only once every new node is on the drive, so a reader can
//! always fetch what it needs. The new nodes stay held until then, which keeps compaction from
//! copying a block that has yet to be written.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_block::LayerId;

use crate::Failure;
use crate::disk::entry::{Entry, MAX_KEY_BYTES, Prefix, sizes};
use crate::disk::node::{Child, Node, NodeRef, Totals};
use crate::disk::rows::{LayerBlocks, Usage};
use crate::disk::slot::Address;
use crate::io::Purpose;
use crate::space::Stream;
use crate::store::State;
use crate::tree::entries;

/// Nodes wait for as long as their neighbours on the drive follow, to share a request of up to this
/// many blocks.
const MAX_RUN_BLOCKS: usize = 64;

/// What some nodes add up to.
#[derive(Default)]
struct Tally {
    nodes: Vec<NodeRef>,
    totals: Totals,
    usage: BTreeMap<Prefix, Usage>,
    layers: BTreeMap<(Prefix, LayerId), LayerBlocks>,
}

#[derive(Default)]
pub struct Output {
    made: Tally,
    replaced: Tally,
    /// For each copy, consecutive blocks.
    unsent: [Vec<(u64, Bytes)>; 2],
}

impl Tally {
    fn add(&mut self, state: &State, name: NodeRef, node: &Node) {
        self.nodes.push(name);
        self.totals.add(node.totals(state.superblock.layout.node_size));
        node.add_usage_to(&mut self.usage);
        node.add_layers_to(&mut self.layers);
    }
}

impl Output {
    pub fn nodes_made(&self) -> u64 {
        self.made.totals.nodes
    }

    /// Readers may go on using the node, since its blocks are not free before the checkpoint ends.
    pub fn replace(&mut self, state: &mut State, name: NodeRef, node: &Node) {
        self.replaced.add(state, name, node);
        name.copies.iter().for_each(|copy| state.compactor.give_up(&mut state.space, copy.get()));
    }

    /// Makes as many leaves as the entries need, which may be none.
    pub fn make_leaves(&mut self, state: &mut State, entries: &[Entry]) -> Vec<Child> {
        // The first entry of each leaf will have its whole key.
        let limit = state.superblock.layout.node_size.leaf_bytes() - MAX_KEY_BYTES;
        let parts = halve(sizes(entries), limit).into_iter();
        parts.filter_map(|part| self.make(state, entries[part].to_vec(), Vec::new())).collect()
    }

    /// Makes as many inner nodes as the children need. `buffer` fits in one.
    pub fn make_parents(
        &mut self,
        state: &mut State,
        children: &[Child],
        buffer: &[Entry],
    ) -> Vec<Child> {
        assert!(!children.is_empty() || buffer.is_empty(), "a buffer outlived all of its children");
        let limit = state.superblock.layout.node_size.children_bytes();
        let parts = halve(children.iter().map(Child::encoded_bytes), limit);
        let cuts = parts.iter().skip(1).map(|part| children[part.start].summary.first);
        let parts = entries::cut(buffer, cuts).into_iter().zip(parts);
        parts
            .filter_map(|(buffer, part)| self.make(state, buffer, children[part].to_vec()))
            .collect()
    }

    pub fn send(&mut self, state: &mut State) {
        self.unsent.iter_mut().for_each(|run| send(state, run));
    }

    /// Marks up to `most` of the new nodes as referenced, and returns how many. All must have been written.
    pub fn claim_some(&mut self, state: &mut State, most: usize) -> usize {
        assert!(self.unsent.iter().all(Vec::is_empty), "a node was claimed but never written");
        let count = most.min(self.made.nodes.len());
        for name in self.made.nodes.drain(self.made.nodes.len() - count..) {
            name.copies.iter().for_each(|copy| state.space.claim(copy.get()));
        }
        count
    }

    /// Makes `root` the tree's, and returns the nodes that are no longer in it.
    pub fn install(self, state: &mut State, root: Option<Child>) -> Vec<NodeRef> {
        let Self { mut made, replaced, .. } = self;
        assert!(made.nodes.is_empty(), "the tree names a node that the bitmap does not");
        let index = &mut state.index;
        index.tree.root = root;
        index.tree.totals.add(made.totals);
        index.tree.totals.subtract(replaced.totals);
        for (prefix, added) in made.usage {
            index.volumes.change_usage(prefix, |usage| usage.plus(added));
        }
        for (prefix, removed) in replaced.usage {
            index.volumes.change_usage(prefix, |usage| usage.minus(removed));
        }
        replaced.layers.keys().for_each(|&name| _ = made.layers.entry(name).or_default());
        for (name, added) in made.layers {
            let removed = replaced.layers.get(&name).copied().unwrap_or_default();
            if added != removed {
                index.volumes.change_layer(name, added, removed);
            }
        }
        replaced.nodes
    }

    /// `None` if the store has failed.
    fn make(
        &mut self,
        state: &mut State,
        mut entries: Vec<Entry>,
        children: Vec<Child>,
    ) -> Option<Child> {
        // Room for the whole tree is kept back, so only a bitmap or totals that lie can lack it.
        if state.space.free() < 2 {
            state.fail(Failure::Metadata { what: "the free-space bitmap".into() });
            return None;
        }
        entries.shrink_to_fit();
        let size = state.superblock.layout.node_size;
        let (node, block) = Node::encode(size, entries, children);
        let copies = [Stream::Nodes, Stream::NodeCopies];
        let copies = copies.map(|stream| Address::new(state.space.allocate_one(stream)));
        let name = NodeRef { copies, checksum: state.identity.key.of_bytes(&block) };
        let child = Child { node: name, summary: node.summary(size) };
        self.made.add(state, name, &node);
        state.pager.remember(&child, Arc::new(node));
        let block = Bytes::from(block);
        for (run, address) in self.unsent.iter_mut().zip(copies.map(Address::get)) {
            if run.len() == MAX_RUN_BLOCKS
                || run.last().is_some_and(|(last, _)| last + 1 != address)
            {
                send(state, run);
            }
            run.push((address, block.clone()));
        }
        Some(child)
    }
}

fn send(state: &mut State, run: &mut Vec<(u64, Bytes)>) {
    state.io.write_blocks(Purpose::WriteNodes, 0, run);
    run.clear();
}

/// Halves a list of items with these sizes, again and again, until each part is within `limit`.
fn halve(sizes: impl Iterator<Item = usize>, limit: usize) -> Vec<Range<usize>> {
    let mut starts = vec![0];
    starts.extend(sizes.scan(0, |sum, size| {
        *sum += size;
        Some(*sum)
    }));
    let (mut parts, mut unchecked) = (Vec::new(), Vec::new());
    unchecked.extend(Some(0..starts.len() - 1).filter(|all| !all.is_empty()));
    while let Some(Range { start, end }) = unchecked.pop() {
        if starts[end] - starts[start] <= limit {
            parts.push(start..end);
            continue;
        }
        let half = starts[start].midpoint(starts[end]);
        let after = starts.partition_point(|at| *at < half);
        let middle =
            if starts[after] - half <= half - starts[after - 1] { after } else { after - 1 };
        unchecked.extend([middle..end, start..middle]);
    }
    parts
}
