//! Brings nodes from the drive into memory, once however many wait for them.
//!
//! Invariant: a node is handed on only if it matches its parent's checksum and summary. One bad
//! copy costs nothing, and is noted for the next checkpoint to replace. If both are bad the store
//! fails, because it can no longer tell which blocks it holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use holdfast_block::ChecksumKey;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Missing;
use super::cache::{NodeCache, UPPER_HEIGHT};
use crate::Failure;
use crate::disk::entry::Key;
use crate::disk::layout::Layout;
use crate::disk::node::{Child, Node, NodeRef, NodeSize};
use crate::io::{Fetched, Fetcher, Finished, Io, Purpose, Unavailable, Want};

/// Beyond this many, damaged nodes are left for the next read or scrub to find again.
const MAX_DAMAGED: usize = 4096;

/// Who wants a node. Each must keep the node's blocks from being reused until it has arrived.
#[derive(Clone, Copy, Debug)]
pub enum Waiter {
    Read(usize),
    Listing(usize),
    Walk(usize),
    Pass(usize),
}

pub struct Arrival {
    pub name: NodeRef,
    pub node: Arc<Node>,
    pub waiters: SmallVec<[Waiter; 1]>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Copies {
    /// And then the second, if that is bad.
    First,
    Both,
}

struct Load {
    child: Child,
    asked_for: Copies,
    /// The outcome for each copy so far.
    fetched: Fetched,
}

pub struct Pager {
    size: NodeSize,
    cache: NodeCache,
    fetcher: Fetcher<Load>,
    waiters: FxHashMap<(NodeRef, Copies), SmallVec<[Waiter; 1]>>,
    /// Nodes with a bad copy, by the address of their first, and a key that leads to each.
    damaged: BTreeMap<u64, Key>,
}

impl Pager {
    pub fn new(layout: &Layout) -> Self {
        Self {
            size: layout.node_size,
            cache: NodeCache::new(layout.tuning.cache_bytes as usize),
            fetcher: Fetcher::new(Purpose::ReadNodes),
            waiters: FxHashMap::default(),
            damaged: BTreeMap::new(),
        }
    }

    pub fn cached(&self, node: NodeRef) -> Option<&Arc<Node>> {
        self.cache.get(node)
    }

    /// Whether nodes of this height are worth reading before anyone asks for them.
    pub fn would_keep(&self, height: u8) -> bool {
        height >= UPPER_HEIGHT && self.cache.has_room_for_upper()
    }

    pub fn is_loading(&self) -> bool {
        self.fetcher.jobs() > 0
    }

    /// Takes in a node that has just been made.
    pub fn remember(&mut self, child: &Child, node: Arc<Node>) {
        self.cache.insert(child, node);
    }

    /// For a node that is no longer in the tree.
    pub fn forget(&mut self, node: NodeRef) {
        self.cache.forget(node);
        self.forget_damage(node.copies[0].get());
    }

    pub fn is_damaged(&self, node: NodeRef) -> bool {
        self.damaged.contains_key(&node.copies[0].get())
    }

    /// The address of a node with a bad copy, and a key that leads to it.
    pub fn first_damaged(&self) -> Option<(u64, Key)> {
        self.damaged.first_key_value().map(|(address, key)| (*address, *key))
    }

    /// The node has been replaced, or had left the tree by the time its damage was found.
    pub fn forget_damage(&mut self, address: u64) {
        self.damaged.remove(&address);
    }

    pub fn load(&mut self, io: &mut Io, child: &Child, waiter: Waiter) {
        self.start(io, child, Copies::First, waiter);
    }

    /// Reads both copies, even of a node that is cached, so that damage to either shows.
    pub fn verify(&mut self, io: &mut Io, child: &Child, waiter: Waiter) {
        self.start(io, child, Copies::Both, waiter);
    }

    /// Returns a node with the last completion that it takes.
    pub fn finish(
        &mut self,
        io: &mut Io,
        key: &ChecksumKey,
        finished: Finished,
    ) -> Result<Option<Arrival>, Failure> {
        let Some((mut load, fetched)) = self.fetcher.finish(io, key, finished) else {
            return Ok(None);
        };
        load.fetched.extend(fetched);
        if let [Err(_)] = load.fetched[..] {
            self.fetch(io, load, 1..2);
            return Ok(None);
        }
        let (node, name) = (self.node_from(&load)?, load.child.node);
        let has_bad_copy = load.fetched.iter().any(Result::is_err);
        if has_bad_copy && self.damaged.len() < MAX_DAMAGED {
            self.damaged.insert(name.copies[0].get(), load.child.summary.first);
        }
        self.cache.insert(&load.child, Arc::clone(&node));
        let waiters = self.waiters.remove(&(name, load.asked_for)).expect("somebody asked for it");
        Ok(Some(Arrival { name, node, waiters }))
    }

    fn node_from(&self, Load { child, fetched, .. }: &Load) -> Result<Arc<Node>, Failure> {
        let blocks = child.node.copies.map(|copy| copy.get());
        let decode = |block: &bytes::Bytes| Node::decode(self.size, block, &child.summary);
        let read = || fetched.iter().flatten().next().and_then(decode).map(Arc::new);
        self.cached(child.node).cloned().or_else(read).ok_or_else(|| {
            match fetched.contains(&Err(Unavailable::Unreadable)) {
                true => Failure::Unreadable { blocks },
                false => Failure::LostNode { blocks },
            }
        })
    }

    fn start(&mut self, io: &mut Io, child: &Child, asked_for: Copies, waiter: Waiter) {
        let waiters = self.waiters.entry((child.node, asked_for)).or_default();
        waiters.push(waiter);
        if waiters.len() == 1 {
            let copies = if asked_for == Copies::Both { 0..2 } else { 0..1 };
            self.fetch(io, Load { child: *child, asked_for, fetched: Fetched::new() }, copies);
        }
    }

    fn fetch(&mut self, io: &mut Io, load: Load, copies: std::ops::Range<usize>) {
        let node = load.child.node;
        let at_once = self.fetcher.start(io, load, copies.map(|copy| Want::node(node, copy)));
        assert!(at_once.is_none(), "a copy was asked for");
    }
}

/// The nodes that one search has asked for. It keeps those that have arrived, so that it gets on
/// however small the cache is.
#[derive(Default)]
pub struct Awaited {
    outstanding: usize,
    arrived: Vec<(NodeRef, Arc<Node>)>,
}

impl Awaited {
    pub fn ask(&mut self, pager: &mut Pager, io: &mut Io, missing: &Missing, waiter: Waiter) {
        self.outstanding += missing.len();
        missing.iter().for_each(|child| pager.load(io, child, waiter));
    }

    /// True if that was the last.
    pub fn receive(&mut self, arrival: &Arrival) -> bool {
        self.arrived.push((arrival.name, Arc::clone(&arrival.node)));
        self.outstanding -= 1;
        self.outstanding == 0
    }

    pub fn node<'a>(&'a self, pager: &'a Pager, name: NodeRef) -> Option<&'a Node> {
        let kept = || self.arrived.iter().find(|(kept, _)| *kept == name).map(|(_, node)| node);
        pager.cached(name).or_else(kept).map(Arc::as_ref)
    }

    /// Drops all but the `kept` nodes that arrived last.
    pub fn let_go(&mut self, kept: usize) {
        self.arrived.drain(..self.arrived.len().saturating_sub(kept));
    }
}
