//! One pass over the tree: it takes a batch of entries down from the root, or does some upkeep, and
//! writes successors for the nodes that it changes.
//!
//! Each node that it comes to is a visit, in three steps. It is *read*. It is *opened*: the entries
//! from above are merged in, and some children are chosen for visits of their own. When those have
//! ended it is *closed*: its successors are written, and handed to its parent. Many visits wait for
//! the drive at once.
//!
//! Invariant: readers go on using the old tree until the pass ends. Every data block that an entry
//! ceases to name is given up exactly once, in the visit that drops the entry.

mod output;
mod route;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use output::Output;
pub use route::{Task, Upkeep};
use slab::Slab;
use smallvec::{SmallVec, smallvec};

use super::Progress;
use crate::Failure;
use crate::disk::entry::{ALL_KEYS, Entry, Key, ObjectId};
use crate::disk::node::{Child, Node, NodeRef};
use crate::store::{Pace, State};
use crate::tree::{Arrival, Waiter, entries};

/// Freeing so many blocks takes about as long as rewriting a node.
const FREED_PER_UNIT: u64 = 64;
/// So does dividing this many entries among a node's children.
const ROUTED_PER_UNIT: u64 = 256;
/// And so does claiming this many nodes, or dropping them from the cache.
pub const NODES_PER_UNIT: u64 = 8;

#[derive(Clone, Copy)]
enum Next {
    Read,
    Open,
    Close,
}

struct Visit {
    /// The parent's visit, and which of its branches this is.
    parent: Option<(usize, usize)>,
    keys: Range<Key>,
    /// Neighbours that are rewritten as one. An empty tree has none.
    nodes: SmallVec<[(Child, Option<Arc<Node>>); 1]>,
    /// Those from above. Once it is open, those that stay here.
    entries: Vec<Entry>,
    has_upkeep: bool,
    /// Once it is open, the children of each branch, or their successors.
    branches: Vec<SmallVec<[Child; 1]>>,
    /// Nodes being read, or branches being visited.
    awaited: usize,
}

pub struct Pass {
    upkeep: Option<Upkeep>,
    /// How far the upkeep has come.
    reached: Key,
    visits: Slab<Visit>,
    /// The last is taken first, so that the pass finishes one subtree before it starts on many.
    ready: Vec<(usize, Next)>,
    reads_in_flight: usize,
    output: Output,
    /// Once the root's visit has closed.
    new_root: Option<Option<Child>>,
    /// In units of about one node.
    pub work_done: u64,
    pub objects_moved: BTreeSet<ObjectId>,
}

impl Pass {
    /// The data blocks of `entries` must be referenced by now.
    pub fn new(state: &State, entries: Vec<Entry>, upkeep: Option<Upkeep>) -> Self {
        let mut visits = Slab::new();
        let root = visits.insert(Visit {
            parent: None,
            keys: ALL_KEYS,
            nodes: state.index.tree.root.map(|root| (root, None)).into_iter().collect(),
            entries,
            has_upkeep: upkeep.is_some(),
            branches: Vec::new(),
            awaited: 0,
        });
        Self {
            upkeep,
            reached: ALL_KEYS.end,
            visits,
            ready: vec![(root, Next::Read)],
            reads_in_flight: 0,
            output: Output::default(),
            new_root: None,
            work_done: 0,
            objects_moved: BTreeSet::new(),
        }
    }

    pub fn nodes_made(&self) -> u64 {
        self.output.nodes_made()
    }

    /// Works until `work_done` has grown by about the pace's units. Once it is done, call `install`.
    pub fn step(&mut self, state: &mut State, pace: Pace) -> Progress {
        let (enough, mut progress) = (self.work_done + pace.units, Progress::Waiting);
        let may_read = |pass: &Self, next| {
            !matches!(next, Next::Read) || pass.reads_in_flight < pace.most_requests()
        };
        while self.work_done < enough
            && state.io.node_writes() < pace.most_requests()
            && !state.has_failed
            && let Some(&(id, next)) = self.ready.last()
            && may_read(self, next)
        {
            self.ready.pop();
            progress = Progress::Worked;
            match next {
                Next::Read => self.read(state, id),
                Next::Open => self.open(state, id),
                Next::Close => self.close(state, id),
            }
        }
        if self.new_root.is_none() || progress == Progress::Worked {
            return progress;
        }
        if state.io.node_writes() > 0 {
            return Progress::Waiting;
        }
        let most = (pace.units * NODES_PER_UNIT) as usize;
        let claimed = self.output.claim_some(state, most);
        self.work_done += claimed as u64 / NODES_PER_UNIT;
        if claimed == most { Progress::Worked } else { Progress::Done }
    }

    pub fn receive(&mut self, id: usize, arrival: &Arrival) {
        let visit = &mut self.visits[id];
        let nodes = visit.nodes.iter_mut().filter(|(child, _)| child.node == arrival.name);
        nodes.for_each(|(_, node)| *node = Some(Arc::clone(&arrival.node)));
        self.reads_in_flight -= 1;
        visit.awaited -= 1;
        if visit.awaited == 0 {
            self.ready.push((id, Next::Open));
        }
    }

    /// The upkeep that the pass did, and the key from which it has yet to be done.
    pub fn upkeep_done(&self) -> Option<(Upkeep, Key)> {
        self.upkeep.map(|upkeep| (upkeep, self.reached))
    }

    /// Puts the new tree in the place of the old, and returns the nodes that only the old one had.
    pub fn install(self, state: &mut State) -> Vec<NodeRef> {
        assert!(self.visits.is_empty(), "a pass ended with visits still open");
        self.output.install(state, self.new_root.expect("the pass is done"))
    }

    fn read(&mut self, state: &mut State, id: usize) {
        let visit = &mut self.visits[id];
        for (child, node) in &mut visit.nodes {
            *node = state.pager.cached(child.node).cloned();
            if node.is_none() {
                state.pager.load(&mut state.io, child, Waiter::Pass(id));
                visit.awaited += 1;
            }
        }
        self.reads_in_flight += visit.awaited;
        self.work_done += 1;
        if visit.awaited == 0 {
            self.ready.push((id, Next::Open));
        }
    }

    fn open(&mut self, state: &mut State, id: usize) {
        if !self.visits[id].keeps_to_its_keys() {
            return state.fail(Failure::Metadata { what: "the order of the index".into() });
        }
        let children: Vec<Child> = self.visits[id].old_children().copied().collect();
        let entries = self.merge_entries(state, id, children.is_empty());
        let visit = &mut self.visits[id];
        let upkeep = self.upkeep.filter(|_| visit.has_upkeep);
        if upkeep.is_some() && (visit.parent.is_none() || !children.is_empty()) {
            self.reached = visit.keys.end;
        }
        if children.is_empty() {
            visit.entries = entries;
            return self.ready.push((id, Next::Close));
        }
        let size = state.superblock.layout.node_size;
        let branches = route::branches(size, &visit.keys, &children, &entries, upkeep);
        self.descend(id, &children, branches);
    }

    /// The visit's own entries under those from above, less what has no more use, and with the
    /// addresses that compaction has changed.
    fn merge_entries(&mut self, state: &mut State, id: usize, is_leaf: bool) -> Vec<Entry> {
        let State { index, space, compactor, .. } = state;
        let visit = &mut self.visits[id];
        let own: Vec<Entry> = visit.old_entries().copied().collect();
        let mut freed = 0;
        let mut give_up = |address| {
            compactor.give_up(space, address);
            freed += 1;
        };
        let merged = entries::merge(&own, &std::mem::take(&mut visit.entries), &mut give_up);
        let mut kept = Vec::with_capacity(merged.len());
        for volume in merged.chunk_by(|left, right| left.object.prefix == right.object.prefix) {
            if index.volumes.is_buried(volume[0].object.prefix) {
                volume.iter().filter_map(|entry| entry.slot.address()).for_each(&mut give_up);
            } else {
                kept.extend(volume.iter().filter(|it| !(is_leaf && it.slot.is_absent())));
            }
        }
        self.work_done += freed / FREED_PER_UNIT + kept.len() as u64 / ROUTED_PER_UNIT;
        if compactor.sweep().is_some() {
            forward(state, &mut kept, &mut self.objects_moved);
        }
        kept
    }

    fn descend(&mut self, id: usize, children: &[Child], branches: Vec<route::Branch>) {
        let first_ready = self.ready.len();
        self.visits[id].branches.reserve(branches.len());
        for (position, branch) in branches.into_iter().enumerate() {
            let children = &children[branch.children];
            let visit = &mut self.visits[id];
            visit.branches.push(SmallVec::from_slice(children));
            if !branch.is_visited {
                visit.entries.extend(branch.entries);
                continue;
            }
            visit.awaited += 1;
            let child = self.visits.insert(Visit {
                parent: Some((id, position)),
                keys: branch.keys,
                nodes: children.iter().map(|child| (*child, None)).collect(),
                entries: branch.entries,
                has_upkeep: branch.has_upkeep,
                branches: Vec::new(),
                awaited: 0,
            });
            self.ready.push((child, Next::Read));
        }
        self.ready[first_ready..].reverse();
        if self.visits[id].awaited == 0 {
            self.ready.push((id, Next::Close));
        }
    }

    fn close(&mut self, state: &mut State, id: usize) {
        let visit = self.visits.remove(id);
        let made_before = self.nodes_made();
        let mut successors = self.successors(state, &visit);
        if let Some((parent, position)) = visit.parent {
            let visit = &mut self.visits[parent];
            visit.branches[position] = successors;
            visit.awaited -= 1;
            if visit.awaited == 0 {
                self.ready.push((parent, Next::Close));
            }
        } else {
            while successors.len() > 1 {
                successors = self.output.make_parents(state, &successors, &[]).into();
            }
            self.output.send(state);
            self.new_root = Some(successors.pop());
        }
        self.work_done += self.nodes_made() - made_before;
    }

    /// The nodes that take the place of a visit's. If nothing has changed, that is the same node.
    fn successors(&mut self, state: &mut State, visit: &Visit) -> SmallVec<[Child; 1]> {
        let children: Vec<Child> = visit.branches.iter().flatten().copied().collect();
        let is_needless_root =
            visit.parent.is_none() && children.len() == 1 && visit.entries.is_empty();
        if let [(only, _)] = visit.nodes[..]
            && !is_needless_root
            && !must_move(state, &only)
            && visit.old_entries().eq(&visit.entries)
            && visit.old_children().eq(&children)
        {
            return smallvec![only];
        }
        visit.old_nodes().for_each(|(child, node)| self.output.replace(state, child.node, node));
        state.io.stats.node_merges += u64::from(visit.nodes.len() > 1);
        let successors = match visit.branches.is_empty() {
            true => self.output.make_leaves(state, &visit.entries),
            false if is_needless_root => children,
            false => self.output.make_parents(state, &children, &visit.entries),
        };
        state.io.stats.node_splits += u64::from(successors.len() > visit.nodes.len().max(1));
        successors.into()
    }
}

impl Visit {
    fn old_nodes(&self) -> impl Iterator<Item = (&Child, &Node)> {
        self.nodes.iter().map(|(child, node)| (child, node.as_deref().expect("it has been read")))
    }

    fn old_entries(&self) -> impl Iterator<Item = &Entry> {
        self.old_nodes().flat_map(|(_, node)| &node.entries)
    }

    fn old_children(&self) -> impl Iterator<Item = &Child> {
        self.old_nodes().flat_map(|(_, node)| &node.children)
    }

    /// A node's summary says where it begins, but only its neighbour's says where it must end.
    fn keeps_to_its_keys(&self) -> bool {
        let ends = self.nodes.iter().skip(1).map(|(next, _)| next.summary.first);
        self.old_nodes().zip(ends.chain([self.keys.end])).all(|((_, it), end)| it.ends_before(end))
    }
}

fn must_move(state: &State, child: &Child) -> bool {
    let is_in_the_way =
        child.node.copies.iter().any(|copy| state.compactor.is_vacating(copy.get()));
    is_in_the_way || state.pager.is_damaged(child.node)
}

/// Points entries at the copies that compaction has made. Adds their objects to `moved`.
fn forward(state: &mut State, entries: &mut [Entry], moved: &mut BTreeSet<ObjectId>) {
    for entry in entries {
        let address = entry.slot.address();
        if let Some(copy) = address.and_then(|at| state.compactor.forward(&mut state.space, at)) {
            entry.slot.move_to(copy);
            moved.insert(entry.object);
        }
    }
}
