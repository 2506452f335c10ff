//! Decides which children of a node a pass visits, and which entries stay in the node's buffer.
//!
//! Invariant: what stays fits the buffer, and a child that is visited takes all that waited for it.

use std::ops::Range;

use crate::disk::entry::{Entry, Key, Prefix, sizes};
use crate::disk::node::{Child, NodeSize, keys_of_child};
use crate::tree::entries;

/// Entries that cover this many blocks of one child go down at once. They may free as many, and the
/// child is worth rewriting for them.
const PROMPT_BLOCKS: u64 = 64;

/// Work that no change demands. A pass does it for one node of height 1, with its leaves: the first
/// that has any to do at or beyond the key `from`.
#[derive(Clone, Copy, Debug)]
pub struct Upkeep {
    pub task: Task,
    pub from: Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Replaces the nodes on the way to `from` that have a bad copy, for the sake of this one.
    Repair { address: u64 },
    /// Frees the blocks of a deleted volume.
    Reap(Prefix),
    /// Moves buffered entries down, which frees what they replace, and merges underfull nodes.
    Drain,
    /// Shows every address to compaction.
    Sweep,
}

/// Some neighbouring children. If they are visited, they are rewritten as one.
pub struct Branch {
    pub children: Range<usize>,
    pub keys: Range<Key>,
    pub entries: Vec<Entry>,
    pub is_visited: bool,
    /// Whether the pass's upkeep goes on there.
    pub has_upkeep: bool,
}

/// Divides an inner node, which owns `keys`, into branches.
pub fn branches(
    size: NodeSize,
    keys: &Range<Key>,
    children: &[Child],
    entries: &[Entry],
    upkeep: Option<Upkeep>,
) -> Vec<Branch> {
    let lists = entries::cut(entries, children[1..].iter().map(|child| child.summary.first));
    let branch = |(position, entries): (usize, Vec<Entry>)| Branch {
        children: position..position + 1,
        keys: keys_of_child(children, position, keys),
        is_visited: entries.iter().map(Entry::block_count).sum::<u64>() >= PROMPT_BLOCKS,
        has_upkeep: false,
        entries,
    };
    let mut branches: Vec<Branch> = lists.into_iter().enumerate().map(branch).collect();
    if let Some(upkeep) = upkeep {
        let most = if children[0].summary.height == 0 { children.len() } else { 1 };
        let wanted = branches.iter_mut().filter(|branch| upkeep.has_work_in(branch, children));
        wanted.take(most).for_each(|branch| (branch.is_visited, branch.has_upkeep) = (true, true));
    }
    relieve_buffer(size, &mut branches);
    join_underfull(children, branches)
}

impl Upkeep {
    fn has_work_in(self, branch: &Branch, children: &[Child]) -> bool {
        let summary = children[branch.children.start].summary;
        branch.keys.end > self.from
            && match self.task {
                Task::Repair { .. } => branch.keys.start <= self.from,
                Task::Reap(prefix) => branch.keys.start < prefix.keys().end,
                Task::Drain => {
                    !branch.entries.is_empty()
                        || !summary.is_drained
                        || summary.is_underfull && children.len() > 1
                }
                Task::Sweep => true,
            }
    }
}

/// Visits the children for which most waits, until the rest fits the buffer.
fn relieve_buffer(size: NodeSize, branches: &mut [Branch]) {
    let staying = branches.iter_mut().filter(|branch| !branch.is_visited);
    let mut staying: Vec<_> = staying.map(|it| (sizes(&it.entries).sum::<usize>(), it)).collect();
    staying.sort_by_key(|(bytes, _)| *bytes);
    let mut buffered = 0;
    for (bytes, branch) in staying {
        buffered += bytes;
        branch.is_visited = buffered > size.buffer_bytes();
    }
}

/// An underfull child that is visited anyway is rewritten together with a neighbour.
fn join_underfull(children: &[Child], branches: Vec<Branch>) -> Vec<Branch> {
    let wants_company = |branch: &Branch| {
        branch.is_visited
            && branch.children.len() == 1
            && children[branch.children.start].summary.is_underfull
    };
    let mut joined: Vec<Branch> = Vec::with_capacity(branches.len());
    for branch in branches {
        match joined.last_mut() {
            Some(last) if wants_company(last) || wants_company(&branch) => {
                (last.children.end, last.keys.end) = (branch.children.end, branch.keys.end);
                last.entries.extend(branch.entries);
                last.is_visited = true;
                last.has_upkeep |= branch.has_upkeep;
            }
            _ => joined.push(branch),
        }
    }
    joined
}
