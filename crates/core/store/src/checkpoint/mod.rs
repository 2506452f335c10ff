//! Saves an exact cut of the journal, in small steps, while new changes go on being committed.
//!
//! Invariant: nothing that the last durable checkpoint or its journal refers to is overwritten
//! until both copies of the new superblock are durable. The phases below are that order.

mod fold;
mod pages;
mod pass;
mod spill;

use fold::Folder;
pub use fold::UpkeepCursors;
pub use pages::rewrite_page;

use crate::disk::entry::Prefix;
use crate::disk::rows::{MetadataKey, MetadataRow, VolumeRow};
use crate::disk::superblock::{End, Superblock};
use crate::journal::{BarrierNumber, Mark};
use crate::space::Blocks;
use crate::store::{Pace, State};
use crate::tree::Arrival;

/// So many rows or segments, in memory alone, take about as long as a unit of work on the tree.
const ITEMS_PER_UNIT: u64 = 12;
/// A page is two requests. At this price, pages make about as many requests a second as folding does.
const UNITS_PER_PAGE: u64 = 3;

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// Waits for the data before the cut to be written.
    Settle,
    SaveRows,
    Fold,
    /// Removes the rows of volumes that have nothing left in the tree.
    RemoveVolumes,
    /// Retires the held blocks that the tree will never name.
    Retire,
    WritePages,
    FlushPages(BarrierNumber),
    WriteSuperblock(End),
    FlushSuperblock(End, BarrierNumber),
    /// Waits for reads that may still refer to retired blocks.
    AwaitReaders,
    Release,
}

/// What a call to [`Checkpoint::step`] came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Worked,
    Waiting,
    Done,
}

enum Step {
    Next(Phase),
    Stop(Progress),
}

pub struct Checkpoint {
    phase: Phase,
    cut: Mark,
    metadata: Vec<(MetadataKey, Option<MetadataRow>)>,
    volumes: Vec<VolumeRow>,
    empty_volumes: Vec<Prefix>,
    superblock: Superblock,
    folder: Folder,
    writes_in_flight: usize,
    /// The units of all phases but folding, which counts its own.
    work_done: u64,
}

impl Checkpoint {
    /// Cuts the journal and freezes the overlay.
    ///
    /// With `must_finish`, compaction's round ends too, however little it has to show.
    pub fn begin(state: &mut State, must_finish: bool) -> Self {
        state.compactor.begin_checkpoint(state.index.tree.totals.nodes, must_finish);
        let cut = state.journal.cut(&mut state.io);
        pages::refresh_some(state);
        let folder = Folder::new(state);
        let index = &mut state.index;
        assert!(index.frozen.objects.is_empty(), "the last checkpoint left changes unfolded");
        let free_rows = state.superblock.layout.max_metadata.saturating_sub(index.metadata.count());
        let [in_rows, spilled] = index.tails.cut(free_rows);
        index.frozen = std::mem::take(&mut index.active);
        let (spill, writes_in_flight) = spill::replace(state, &spilled);
        let index = &mut state.index;
        let mut superblock = Superblock { spill, ..state.superblock.clone() };
        superblock.generation += 1;
        (superblock.starts, superblock.release) = (index.starts, state.release);
        superblock.trim_journal(cut.sequence);
        Self {
            phase: Phase::Settle,
            cut,
            metadata: index.metadata.cut(&in_rows),
            volumes: index.volumes.cut(),
            empty_volumes: Vec::new(),
            superblock,
            folder,
            writes_in_flight,
            work_done: 0,
        }
    }

    pub fn cut(&self) -> Mark {
        self.cut
    }

    pub fn work_done(&self) -> u64 {
        self.work_done + self.folder.work_done()
    }

    /// An estimate of the work until it is durable, in the units of [`Pace`].
    pub fn work_left(&self, state: &State, drains: bool) -> u64 {
        let rows = self.metadata.len() + self.volumes.len() + self.empty_volumes.len();
        let items = (rows + state.index.frozen.superseded.len()) as u64;
        let folding = match self.phase {
            Phase::Settle | Phase::SaveRows | Phase::Fold => self.folder.work_left(state, drains),
            _ => 0,
        };
        folding + items / ITEMS_PER_UNIT + pages::unsaved(state) * UNITS_PER_PAGE
    }

    /// Objects whose data has been moved, for as long as that is not durable.
    pub fn objects_rewriting(&self) -> u64 {
        if self.will_trim() { self.folder.objects_moved() } else { 0 }
    }

    /// True until it is durable and has trimmed the journal.
    pub fn will_trim(&self) -> bool {
        !matches!(self.phase, Phase::AwaitReaders | Phase::Release)
    }

    pub fn awaits_readers(&self) -> bool {
        matches!(self.phase, Phase::AwaitReaders)
    }

    /// Whether it has begun to write pages, and has yet to make its superblock durable.
    pub fn is_writing_roots(&self) -> bool {
        use Phase::*;
        matches!(self.phase, WritePages | FlushPages(_) | WriteSuperblock(_) | FlushSuperblock(..))
    }

    pub fn receive(&mut self, visit: usize, arrival: &Arrival) {
        self.folder.receive(visit, arrival);
    }

    /// For a page, a part of the spill or a superblock.
    pub fn finish_write(&mut self) {
        self.writes_in_flight -= 1;
    }

    /// Does one bounded piece of work.
    pub fn step(&mut self, state: &mut State, pace: Pace) -> Progress {
        loop {
            if self.writes_in_flight > 0 {
                return Progress::Waiting;
            }
            match self.try_phase(state, pace) {
                Step::Next(phase) => self.phase = phase,
                Step::Stop(progress) => return progress,
            }
        }
    }

    fn try_phase(&mut self, state: &mut State, pace: Pace) -> Step {
        let next_if = |ready: bool, phase| match ready {
            true => Step::Next(phase),
            false => Step::Stop(Progress::Waiting),
        };
        let items = (pace.units * ITEMS_PER_UNIT) as usize;
        match self.phase {
            Phase::Settle => {
                let awaits_copies =
                    state.compactor.sweep().is_some() && state.compactor.is_copying();
                next_if(state.journal.has_settled(self.cut) && !awaits_copies, Phase::SaveRows)
            }
            Phase::SaveRows => {
                let has_more = self.save_rows(state, items);
                self.next_unless(has_more, pace, Phase::Fold)
            }
            Phase::Fold => match self.folder.step(state, pace) {
                Progress::Done => {
                    self.empty_volumes = state.index.volumes.empty_rows();
                    Step::Next(Phase::RemoveVolumes)
                }
                progress => Step::Stop(progress),
            },
            Phase::RemoveVolumes => {
                let has_more = self.remove_volumes(state, items);
                self.next_unless(has_more, pace, Phase::Retire)
            }
            Phase::Retire => {
                let has_more = retire(state, items);
                if !has_more {
                    state.reader.eras.begin_next();
                }
                self.next_unless(has_more, pace, Phase::WritePages)
            }
            Phase::WritePages => {
                let most = pace.units.div_ceil(UNITS_PER_PAGE);
                match pages::write_some(state, most) {
                    Some(writes) => {
                        self.writes_in_flight = writes;
                        self.work_done += most * UNITS_PER_PAGE;
                        Step::Stop(Progress::Worked)
                    }
                    None => Step::Next(Phase::FlushPages(state.journal.barriers.request())),
                }
            }
            Phase::FlushPages(barrier) => {
                let is_flushed = state.journal.barriers.has_completed(barrier);
                if !is_flushed {
                    return Step::Stop(Progress::Waiting);
                }
                self.superblock.root_pages = state.pages.root_pages(&self.superblock.layout);
                self.superblock.index = state.index.tree;
                self.write_superblock(state, End::Front)
            }
            Phase::WriteSuperblock(end) => {
                Step::Next(Phase::FlushSuperblock(end, state.journal.barriers.request()))
            }
            Phase::FlushSuperblock(End::Front, barrier) => {
                match state.journal.barriers.has_completed(barrier) {
                    true => self.write_superblock(state, End::Back),
                    false => Step::Stop(Progress::Waiting),
                }
            }
            Phase::FlushSuperblock(End::Back, barrier) => {
                let is_durable = state.journal.barriers.has_completed(barrier);
                if is_durable {
                    state.superblock = self.superblock.clone();
                    state.journal.trim(&mut state.io, self.cut, self.superblock.generation);
                    state.io.stats.checkpoints += 1;
                }
                next_if(is_durable, Phase::AwaitReaders)
            }
            Phase::AwaitReaders => next_if(state.reader.eras.earlier_has_ended(), Phase::Release),
            Phase::Release => match state.space.release_some(items) {
                true => self.next_unless(true, pace, Phase::Release),
                false => Step::Stop(Progress::Done),
            },
        }
    }

    fn write_superblock(&mut self, state: &mut State, end: End) -> Step {
        state.io.write_superblock(&self.superblock, end);
        self.writes_in_flight += 1;
        Step::Next(Phase::WriteSuperblock(end))
    }

    /// Ends the step if the phase has more to do, since it has then used up the step's units.
    fn next_unless(&mut self, has_more: bool, pace: Pace, next: Phase) -> Step {
        if !has_more {
            return Step::Next(next);
        }
        self.work_done += pace.units;
        Step::Stop(Progress::Worked)
    }

    /// True if there are more.
    fn save_rows(&mut self, state: &mut State, most: usize) -> bool {
        for (key, row) in take_last(&mut self.metadata, most) {
            match row {
                Some(row) => state.index.metadata.saved.put(row),
                None => state.index.metadata.saved.remove(key),
            }
        }
        take_last(&mut self.volumes, most).for_each(|row| state.index.volumes.save(row));
        !(self.metadata.is_empty() && self.volumes.is_empty())
    }

    /// True if there are more.
    fn remove_volumes(&mut self, state: &mut State, most: usize) -> bool {
        for prefix in take_last(&mut self.empty_volumes, most) {
            if !state.index.has_changes_under(prefix) {
                state.index.volumes.remove_empty(prefix);
            }
        }
        !self.empty_volumes.is_empty()
    }
}

/// True if there are more.
fn retire(state: &mut State, most: usize) -> bool {
    let superseded = &mut state.index.frozen.superseded;
    take_last(superseded, most).for_each(|address| state.space.retire_held(Blocks::one(address)));
    !superseded.is_empty() || state.compactor.retire_victims(&mut state.space, most / 8)
}

/// The last comes first.
fn take_last<T>(items: &mut Vec<T>, most: usize) -> impl Iterator<Item = T> {
    items.drain(items.len().saturating_sub(most)..).rev()
}
