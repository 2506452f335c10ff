//! Checks both copies of each page and node, the bitmap and the saved sums against the tree, and
//! optionally all data against its checksums.
//!
//! Invariant: an audit runs only while no checkpoint can start, and its sums count only if the overlays are empty. It reads
//! nodes from the drive, never from the cache, and changes nothing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use holdfast_block::{GroupId, ObjectKey};

use crate::Audit;
use crate::disk::entry::{ALL_KEYS, Entry, Key, ObjectId, Prefix};
use crate::disk::node::{Child, Node, Totals, keys_of_child};
use crate::disk::rows::{Row, Usage};
use crate::disk::slot::{Marker, Value};
use crate::io::{Fetched, Fetcher, Finished, Purpose, Want};
use crate::roots::want_page;
use crate::space::Blocks;
use crate::store::State;
use crate::tree::entries;

const JOBS_IN_FLIGHT: usize = 32;
const PAGES_PER_JOB: usize = 128;

enum Job {
    Node { number: u64, child: Child },
    Data(GroupId, ObjectKey),
    Pages,
}

/// A part of the tree that has yet to be checked.
struct Subtree {
    child: Child,
    keys: Range<Key>,
    /// What the buffers above it hold for it.
    newer: Vec<Entry>,
    /// Once its node has been asked for.
    number: Option<u64>,
}

pub struct Auditor {
    with_data: bool,
    fetcher: Fetcher<Job>,
    unchecked_pages: Range<u32>,
    /// In key order, which is also the order of checking.
    subtrees: VecDeque<Subtree>,
    nodes_asked_for: u64,
    /// By their numbers, and `None` if both copies are bad.
    arrived: BTreeMap<u64, Option<Node>>,
    last_object: Option<ObjectId>,
    /// The blocks that the tree names, as a bitmap.
    named: Vec<u64>,
    totals: Totals,
    usage: BTreeMap<Prefix, Usage>,
    report: Audit,
}

impl Auditor {
    pub fn new(state: &State, with_data: bool) -> Self {
        let whole = |child| Subtree { child, keys: ALL_KEYS, newer: Vec::new(), number: None };
        Self {
            with_data,
            fetcher: Fetcher::new(Purpose::ReadForAudit),
            unchecked_pages: 0..state.superblock.layout.pages(),
            subtrees: state.index.tree.root.map(whole).into_iter().collect(),
            nodes_asked_for: 0,
            arrived: BTreeMap::new(),
            last_object: None,
            named: vec![0; state.space.segments().end],
            totals: Totals::default(),
            usage: BTreeMap::new(),
            report: Audit::default(),
        }
    }

    pub fn nodes_seen(&self) -> u64 {
        self.totals.nodes
    }

    /// Does what it can without waiting. Returns the report once there is nothing left to look at.
    pub fn step(&mut self, state: &mut State) -> Option<Audit> {
        while self.fetcher.jobs() < JOBS_IN_FLIGHT {
            let first = self.subtrees.front().and_then(|first| first.number);
            if !self.unchecked_pages.is_empty() {
                self.check_some_pages(state);
            } else if let Some(node) = first.and_then(|number| self.arrived.remove(&number)) {
                let subtree = self.subtrees.pop_front().expect("it was just seen");
                self.check_subtree(state, subtree, node);
            } else if !self.ask_for_a_node(state) {
                break;
            }
        }
        (self.fetcher.jobs() == 0).then(|| self.conclude(state))
    }

    pub fn finish(&mut self, state: &mut State, finished: Finished) {
        let done = self.fetcher.finish(&mut state.io, &state.identity.key, finished);
        if let Some((job, fetched)) = done {
            self.resume(state, job, fetched);
        }
    }

    fn fetch(&mut self, state: &mut State, job: Job, wants: impl IntoIterator<Item = Want>) {
        // A job that wants nothing has nothing to report either.
        let _ = self.fetcher.start(&mut state.io, job, wants);
    }

    fn resume(&mut self, state: &State, job: Job, fetched: Fetched) {
        let bad = fetched.iter().filter(|outcome| outcome.is_err()).count() as u64;
        match job {
            Job::Node { number, child } => {
                let size = state.superblock.layout.node_size;
                let block = fetched.iter().flatten().next();
                let node = block.and_then(|block| Node::decode(size, block, &child.summary));
                self.report.damaged_copies += if node.is_some() { bad } else { 0 };
                self.arrived.insert(number, node);
            }
            Job::Data(group, object) if bad > 0 => self.report.damaged.push((group, object)),
            Job::Data(..) => {}
            Job::Pages => self.report.damaged_copies += bad,
        }
    }

    fn check_some_pages(&mut self, state: &mut State) {
        let mut wants = Vec::new();
        for page in self.unchecked_pages.by_ref().take(PAGES_PER_JOB) {
            wants.extend((0..2).filter_map(|copy| want_page(state, page, copy)));
        }
        wants.sort_unstable_by_key(|want| want.address);
        self.fetch(state, Job::Pages, wants);
    }

    /// False if all that will be checked soon has been asked for.
    fn ask_for_a_node(&mut self, state: &mut State) -> bool {
        let mut soon = self.subtrees.iter_mut().take(JOBS_IN_FLIGHT);
        let Some(subtree) = soon.find(|subtree| subtree.number.is_none()) else { return false };
        self.nodes_asked_for += 1;
        let (number, child) = (*subtree.number.insert(self.nodes_asked_for), subtree.child);
        self.fetch(state, Job::Node { number, child }, [0, 1].map(|n| Want::node(child.node, n)));
        true
    }

    fn check_subtree(&mut self, state: &mut State, subtree: Subtree, node: Option<Node>) {
        let Subtree { child, keys, newer, .. } = subtree;
        self.report.index_blocks += 2;
        child.node.copies.iter().for_each(|copy| self.note_use(copy.get()));
        let Some(node) = node.filter(|node| node.ends_before(keys.end)) else {
            return self.report.lost_nodes += 1;
        };
        self.totals.add(node.totals(state.superblock.layout.node_size));
        node.add_usage_to(&mut self.usage);
        node.entries.iter().filter_map(|it| it.slot.address()).for_each(|at| self.note_use(at));

        let merged = entries::merge(&node.entries, &newer, |_| self.report.replaced_blocks += 1);
        if node.is_leaf() {
            let present: Vec<Entry> =
                merged.into_iter().filter(|it| !it.slot.is_absent()).collect();
            let objects = present.chunk_by(|left, right| left.object == right.object);
            return objects.for_each(|entries| self.check_object(state, entries));
        }
        let lists = entries::cut(&merged, node.children[1..].iter().map(|it| it.summary.first));
        for (position, newer) in lists.into_iter().enumerate().rev() {
            let keys = keys_of_child(&node.children, position, &keys);
            let child = node.children[position];
            self.subtrees.push_front(Subtree { child, keys, newer, number: None });
        }
    }

    /// Checks what one leaf has of an object.
    fn check_object(&mut self, state: &mut State, entries: &[Entry]) {
        let id @ ObjectId { prefix, index, layer } = entries[0].object;
        let Some(row) = state.index.volumes.saved.get(prefix) else { return };
        let (group, object) = (row.group(), ObjectKey { volume: row.volume(), index, layer });
        self.report.objects += u64::from(self.last_object.replace(id) != Some(id));
        if entries.iter().any(|entry| entry.slot.value == Value::Marker(Marker::Lost)) {
            self.report.damaged.push((group, object));
        }
        let data = || entries.iter().filter_map(|it| Want::data(object, it.first.into(), it.slot));
        self.report.data_blocks += data().count() as u64;
        if self.with_data {
            self.fetch(state, Job::Data(group, object), data());
        }
    }

    fn note_use(&mut self, address: u64) {
        let Blocks { segment, mask } = Blocks::one(address);
        match self.named.get_mut(segment) {
            Some(word) if *word & mask != 0 => self.report.doubly_used += 1,
            Some(word) => *word |= mask,
            None => self.report.unallocated += 1,
        }
    }

    fn conclude(&mut self, state: &State) -> Audit {
        assert!(self.subtrees.is_empty(), "the audit ended before the tree did");
        let mut report = std::mem::take(&mut self.report);
        report.damaged.sort_unstable();
        report.damaged.dedup();
        report.unallocated += state.space.contradictions;
        let mut unnamed = 0;
        for (segment, named) in self.named.iter().enumerate() {
            report.unallocated +=
                u64::from((named & !state.space.referenced(segment)).count_ones());
            if state.space.segments().contains(&segment) {
                unnamed += u64::from((state.space.busy(segment) & !named).count_ones());
            }
        }
        // What lies beneath a lost node is unknown, so nothing can be expected to add up.
        if report.lost_nodes == 0 {
            report.leaked = unnamed.saturating_sub(state.superblock.blocks_for_shadows());
            report.wrong_sums = self.wrong_sums(state);
        }
        report
    }

    fn wrong_sums(&mut self, state: &State) -> u64 {
        let rows = state.index.volumes.saved.iter().filter(|row| row.layer().is_none());
        let wrong =
            rows.filter(|row| self.usage.remove(&row.key()).unwrap_or_default() != row.usage());
        wrong.count() as u64
            + self.usage.len() as u64
            + u64::from(self.totals != state.index.tree.totals)
    }
}
