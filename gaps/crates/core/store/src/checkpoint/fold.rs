//! A checkpoint's work on the tree: passes that fold the frozen overlay into it, and then as many
//! passes of upkeep as there is time and room for.
//!
//! Invariant: entries leave the frozen overlay in the same step in which the tree that holds them
//! is installed. A reader at any moment sees the same blocks.

use std::ops::Bound::{Excluded, Unbounded};

use super::pass::{NODES_PER_UNIT, Pass, Task, Upkeep};
use super::{Progress, take_last};
use crate::disk::entry::{ALL_KEYS, Entry, Key, Prefix};
use crate::disk::node::NodeRef;
use crate::disk::rows::Usage;
use crate::store::{Pace, State, most_nodes};
use crate::tree::Arrival;

/// In one pass. Each rewrites the way down from the root, so fewer would waste writes, and more
/// would make the root's visit a long turn.
const MAX_BATCH_OBJECTS: u64 = 256;
const MAX_BATCH_ENTRIES: usize = 1024;
/// Gathering so many entries, or objects, takes about as long as rewriting a node. An object's blocks
/// are usually neighbours in the bitmap, and different objects' are not.
const OBJECTS_PER_UNIT: u64 = 8;
const ENTRIES_PER_UNIT: u64 = 64;
/// About what a pass of upkeep takes.
const UNITS_PER_UPKEEP: u64 = 64;

/// Where upkeep goes on, from one checkpoint to the next. A start forgets it.
pub struct UpkeepCursors {
    drain: Key,
    reap: Option<(Prefix, Key)>,
}

impl Default for UpkeepCursors {
    fn default() -> Self {
        Self { drain: ALL_KEYS.start, reap: None }
    }
}

pub struct Folder {
    /// The entries of the frozen overlay's first objects, which go into the next pass.
    batch: Vec<Entry>,
    batch_objects: u64,
    pass: Option<Pass>,
    /// Nodes that the last pass replaced, which have yet to be dropped from the cache.
    replaced: Vec<NodeRef>,
    objects_folded: u64,
    upkeep_passes: u64,
    max_upkeep_passes: u64,
    /// These three leave out the running pass.
    nodes_made: u64,
    work_done: u64,
    objects_moved: u64,
}

impl Folder {
    pub fn new(state: &State) -> Self {
        // A pass frees a few thousand blocks, so this bounds the memory for retired ones.
        let checkpoint_blocks = state.superblock.layout.tuning.checkpoint_blocks;
        Self {
            batch: Vec::new(),
            batch_objects: 0,
            pass: None,
            replaced: Vec::new(),
            objects_folded: 0,
            upkeep_passes: 0,
            max_upkeep_passes: (checkpoint_blocks / 256).clamp(8, 1024),
            nodes_made: 0,
            work_done: 0,
            objects_moved: 0,
        }
    }

    pub fn work_done(&self) -> u64 {
        self.work_done + self.pass.as_ref().map_or(0, |pass| pass.work_done)
    }

    /// An estimate, from what the objects so far have taken.
    pub fn work_left(&self, state: &State, drains: bool) -> u64 {
        let objects = state.index.frozen.objects.len() as u64;
        let folding = objects * (self.work_done + 1) / (self.objects_folded + 1);
        let passes =
            next_upkeep(state, drains).map_or(0, |_| self.max_upkeep_passes - self.upkeep_passes);
        folding + (passes * UNITS_PER_UPKEEP).min(2 * state.index.tree.totals.nodes)
    }

    pub fn objects_moved(&self) -> u64 {
        self.objects_moved + self.pass.as_ref().map_or(0, |pass| pass.objects_moved.len() as u64)
    }

    pub fn receive(&mut self, visit: usize, arrival: &Arrival) {
        self.pass.as_mut().expect("a pass asked for the node").receive(visit, arrival);
    }

    /// Works until it has used the pace's units, or has to wait.
    pub fn step(&mut self, state: &mut State, pace: Pace) -> Progress {
        let (enough, mut so_far) = (self.work_done() + pace.units, Progress::Waiting);
        while let units @ 1.. = enough.saturating_sub(self.work_done()) {
            match self.advance(state, Pace { units, ..pace }) {
                Progress::Worked => so_far = Progress::Worked,
                // The next phase begins with a step of its own.
                Progress::Done if so_far == Progress::Waiting => return Progress::Done,
                Progress::Done | Progress::Waiting => break,
            }
        }
        so_far
    }

    fn advance(&mut self, state: &mut State, pace: Pace) -> Progress {
        match self.pass.as_mut().map(|pass| pass.step(state, pace)) {
            Some(Progress::Done) => self.end_pass(state),
            Some(progress) => return progress,
            None if !self.replaced.is_empty() => self.forget_replaced(state, pace.units),
            None if !state.index.frozen.objects.is_empty() => self.gather(state, pace.units),
            None => {
                match next_upkeep(state, pace.drains).filter(|_| self.may_do_upkeep(state, pace)) {
                    Some(upkeep) => {
                        self.upkeep_passes += 1;
                        self.pass = Some(Pass::new(state, Vec::new(), Some(upkeep)));
                    }
                    None => return Progress::Done,
                }
            }
        }
        Progress::Worked
    }

    /// Adds objects to the batch, and starts a pass once it is full.
    fn gather(&mut self, state: &mut State, units: u64) {
        let State { index, space, superblock, .. } = state;
        let after = self.batch.last().map_or(Unbounded, |entry| Excluded(entry.object));
        let work_in = |entries: usize, objects| {
            entries as u64 / ENTRIES_PER_UNIT + objects / OBJECTS_PER_UNIT
        };
        let enough = self.work_done + units;
        let most_objects = MAX_BATCH_OBJECTS.min(superblock.layout.tuning.checkpoint_blocks);
        for (_, entries) in index.frozen.objects.range((after, Unbounded)) {
            if self.batch_objects == most_objects || self.batch.len() >= MAX_BATCH_ENTRIES {
                break;
            } else if self.work_done >= enough {
                return;
            }
            entries.iter().filter_map(|entry| entry.slot.address()).for_each(|at| space.claim(at));
            let before = work_in(self.batch.len(), self.batch_objects);
            self.batch.extend_from_slice(entries);
            self.batch_objects += 1;
            self.work_done += work_in(self.batch.len(), self.batch_objects) - before;
        }
        self.pass = Some(Pass::new(state, std::mem::take(&mut self.batch), None));
    }

    fn end_pass(&mut self, state: &mut State) {
        (self.work_done, self.objects_moved) = (self.work_done(), self.objects_moved());
        let pass = self.pass.take().expect("a pass is running");
        self.nodes_made += pass.nodes_made();
        let upkeep_done = pass.upkeep_done();
        self.replaced = pass.install(state);
        if let Some((upkeep, reached)) = upkeep_done {
            note_progress(state, upkeep, reached);
        }
        self.objects_folded += self.batch_objects;
        for _ in 0..std::mem::take(&mut self.batch_objects) {
            state.index.frozen.objects.pop_first();
        }
    }

    fn forget_replaced(&mut self, state: &mut State, units: u64) {
        let most = (units * NODES_PER_UNIT) as usize;
        self.work_done += self.replaced.len().min(most) as u64 / NODES_PER_UNIT;
        take_last(&mut self.replaced, most).for_each(|name| state.pager.forget(name));
    }

    /// No node that this checkpoint replaces is free before it ends, and the room that is kept for
    /// it is that of one whole tree and one more pass. A late checkpoint still does one pass, so
    /// that no load can put upkeep off for ever.
    fn may_do_upkeep(&self, state: &State, pace: Pace) -> bool {
        let most = if pace.is_late { 1 } else { self.max_upkeep_passes };
        self.upkeep_passes < most && self.nodes_made <= most_nodes(state)
    }
}

fn next_upkeep(state: &State, drains: bool) -> Option<Upkeep> {
    let repair = state
        .pager
        .first_damaged()
        .map(|(address, from)| Upkeep { task: Task::Repair { address }, from });
    let reap = state.index.volumes.first_grave().map(|prefix| {
        let begun = state.cursors.reap.filter(|(reaping, _)| *reaping == prefix);
        Upkeep {
            task: Task::Reap(prefix),
            from: begun.map_or(prefix.keys().start, |(_, from)| from),
        }
    });
    let drain = Upkeep { task: Task::Drain, from: state.cursors.drain };
    let drain = (drains && !state.index.tree.is_drained()).then_some(drain);
    let sweep = state.compactor.sweep().map(|from| Upkeep { task: Task::Sweep, from });
    repair.or(reap).or(drain).or(sweep)
}

fn note_progress(state: &mut State, upkeep: Upkeep, reached: Key) {
    assert!(reached > upkeep.from, "{upkeep:?} made no progress");
    match upkeep.task {
        Task::Repair { address } => state.pager.forget_damage(address),
        Task::Reap(prefix) if reached < prefix.keys().end => {
            state.cursors.reap = Some((prefix, reached));
        }
        Task::Reap(prefix) => {
            state.index.volumes.change_usage(prefix, |left| {
                state.space.contradictions += left.entry_bytes;
                Usage::default()
            });
        }
        Task::Drain if reached < ALL_KEYS.end => state.cursors.drain = reached,
        Task::Drain => state.cursors.drain = ALL_KEYS.start,
        Task::Sweep => state.compactor.swept_to(reached),
    }
}
