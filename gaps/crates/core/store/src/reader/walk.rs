//! Reads nodes that nobody is waiting for: the upper ones after a start, so that the first reads
//! are as short as later ones, and both copies of those that a scrub passes.
//!
//! Invariant: only a few reads are in flight at once, and every walk ends.

use std::ops::Range;

use slab::Slab;

use super::Era;
use crate::disk::entry::{ALL_KEYS, Key, ObjectId};
use crate::disk::node::{Child, Node, NodeRef, children_within};
use crate::store::State;
use crate::tree::{Arrival, Waiter};

const MAX_IN_FLIGHT: usize = 16;

#[derive(Clone, Copy)]
enum Reason {
    Warm,
    Verify(ObjectId),
}

struct Visit {
    child: Child,
    reason: Reason,
    era: Era,
}

#[derive(Default)]
pub struct Walker {
    waiting: Vec<Visit>,
    in_flight: Slab<Visit>,
    /// The last object whose nodes were verified, and the last such node of each height. A scrub
    /// goes through objects in order, so the next one shares most of them.
    verified_object: Option<ObjectId>,
    verified_nodes: Vec<Option<NodeRef>>,
}

impl Reason {
    fn keys(self) -> Range<Key> {
        match self {
            Self::Warm => ALL_KEYS,
            Self::Verify(object) => object.keys(),
        }
    }
}

pub fn warm_cache(state: &mut State) {
    start(state, Reason::Warm);
}

pub fn verify(state: &mut State, object: ObjectId) {
    let walker = &mut state.reader.walker;
    if walker.verified_object.replace(object) >= Some(object) {
        walker.verified_nodes.clear();
    }
    start(state, Reason::Verify(object));
}

pub fn receive(state: &mut State, id: usize, arrival: &Arrival) {
    let visit = state.reader.walker.in_flight.remove(id);
    descend(state, visit, &arrival.node);
    advance(state);
}

fn start(state: &mut State, reason: Reason) {
    if let Some(child) = state.index.tree.root {
        let era = state.reader.eras.enter();
        state.reader.walker.waiting.push(Visit { child, reason, era });
        advance(state);
    }
}

fn advance(state: &mut State) {
    while state.reader.walker.in_flight.len() < MAX_IN_FLIGHT
        && let Some(visit) = state.reader.walker.waiting.pop()
    {
        let (walker, child) = (&mut state.reader.walker, visit.child);
        let must_verify = matches!(visit.reason, Reason::Verify(_)) && walker.is_news(&child);
        if !must_verify && let Some(node) = state.pager.cached(child.node).cloned() {
            descend(state, visit, &node);
            continue;
        }
        let waiter = Waiter::Walk(walker.in_flight.insert(visit));
        match must_verify {
            true => state.pager.verify(&mut state.io, &child, waiter),
            false => state.pager.load(&mut state.io, &child, waiter),
        }
    }
}

fn descend(state: &mut State, Visit { reason, era, .. }: Visit, node: &Node) {
    let children = node.children[children_within(&node.children, &reason.keys())].iter().rev();
    for &child in children {
        if matches!(reason, Reason::Verify(_)) || state.pager.would_keep(child.summary.height) {
            let era = state.reader.eras.share(&era);
            state.reader.walker.waiting.push(Visit { child, reason, era });
        }
    }
    state.reader.eras.leave(era);
}

impl Walker {
    /// Notes that a node is being verified. False if it has just been.
    fn is_news(&mut self, child: &Child) -> bool {
        let height = usize::from(child.summary.height);
        if self.verified_nodes.len() <= height {
            self.verified_nodes.resize(height + 1, None);
        }
        self.verified_nodes[height].replace(child.node) != Some(child.node)
    }
}
