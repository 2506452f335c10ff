//! The nodes that are in memory.
//!
//! Invariant: together they take no more than the budget, and one node more. A node is found by its
//! addresses and checksum together, so one left over from an earlier use of a block is never taken
//! for the present one.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::disk::node::{Child, Node, NodeRef};

/// Nodes of this height and above are kept in preference to the others. A read then needs at most
/// two nodes from the drive.
pub const UPPER_HEIGHT: u8 = 2;
/// What it costs to keep track of a node.
const OVERHEAD_BYTES: usize = 192;
/// The nodes are divided among hash tables, one for so much of the budget. A table that grows moves
/// all of its contents at once, which took 30 ms when a large drive's nodes were all in one.
const BYTES_PER_TABLE: usize = 1 << 20;

struct Cached {
    node: Arc<Node>,
    is_upper: bool,
    /// Its place in its queue.
    turn: u64,
    /// Spares it from eviction once.
    was_used: Cell<bool>,
}

/// Nodes in the order of their eviction.
#[derive(Default)]
struct Queue {
    nodes: BTreeMap<u64, NodeRef>,
    bytes: usize,
}

pub struct NodeCache {
    tables: Vec<FxHashMap<NodeRef, Cached>>,
    /// For lower nodes, and for upper ones.
    queues: [Queue; 2],
    turns: u64,
    budget_bytes: usize,
}

impl NodeCache {
    pub fn new(budget_bytes: usize) -> Self {
        let tables = (0..=budget_bytes / BYTES_PER_TABLE).map(|_| FxHashMap::default()).collect();
        Self { tables, queues: Default::default(), turns: 0, budget_bytes }
    }

    pub fn get(&self, node: NodeRef) -> Option<&Arc<Node>> {
        let cached = self.tables[self.table_of(node)].get(&node)?;
        cached.was_used.set(true);
        Some(&cached.node)
    }

    /// Upper nodes leave an eighth of the budget to the others.
    pub fn has_room_for_upper(&self) -> bool {
        self.queues[1].bytes < self.budget_bytes - self.budget_bytes / 8
    }

    pub fn insert(&mut self, child: &Child, node: Arc<Node>) {
        self.remove(child.node);
        while self.queues[0].bytes + self.queues[1].bytes > self.budget_bytes {
            let from_upper = !self.has_room_for_upper() && self.queues[1].bytes > 0;
            let (_, &oldest) = (self.queues[usize::from(from_upper)].nodes.first_key_value())
                .expect("a cache beyond its budget holds something");
            let cached = self.remove(oldest).expect("the queues list what is cached");
            if cached.was_used.get() {
                self.enqueue(oldest, cached.node, cached.is_upper);
            }
        }
        self.enqueue(child.node, node, child.summary.height >= UPPER_HEIGHT);
    }

    pub fn forget(&mut self, node: NodeRef) {
        self.remove(node);
    }

    fn table_of(&self, node: NodeRef) -> usize {
        node.checksum.0 as usize % self.tables.len()
    }

    fn enqueue(&mut self, name: NodeRef, node: Arc<Node>, is_upper: bool) {
        self.turns += 1;
        let queue = &mut self.queues[usize::from(is_upper)];
        queue.bytes += node.memory_bytes() + OVERHEAD_BYTES;
        queue.nodes.insert(self.turns, name);
        let table = self.table_of(name);
        self.tables[table]
            .insert(name, Cached { node, is_upper, turn: self.turns, was_used: false.into() });
    }

    fn remove(&mut self, node: NodeRef) -> Option<Cached> {
        let table = self.table_of(node);
        let cached = self.tables[table].remove(&node)?;
        let queue = &mut self.queues[usize::from(cached.is_upper)];
        queue.bytes -= cached.node.memory_bytes() + OVERHEAD_BYTES;
        queue.nodes.remove(&cached.turn);
        Some(cached)
    }
}
