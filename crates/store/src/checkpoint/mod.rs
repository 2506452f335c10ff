//! Saves an exact cut of the journal, in small steps, while new changes go on being committed.
//!
//! Invariant: nothing that the last durable checkpoint or its journal refers to is overwritten
//! until both copies of the new superblock are durable. The phases below are that order.

mod census;
mod fold;
mod pages;

use std::ops::Bound::{Excluded, Included, Unbounded};

pub use census::Census;
use fold::Folder;
use holdfast_plant::planted;
pub use pages::rewrite_page;

use crate::disk::rows::{GRAVEYARD, Name, NoteKey, NoteRow, Row};
use crate::disk::superblock::{End, Superblock};
use crate::io::{Finished, Purpose};
use crate::journal::{BarrierNumber, Mark};
use crate::space::Blocks;
use crate::store::{Pace, State};

/// Work in memory alone is this many times cheaper, for each item, than folding an object.
const MEMORY_FACTOR: usize = 16;
/// Deleted objects freed by one checkpoint at most, which bounds the memory for retired blocks.
const MAX_REAPED: u64 = 16 << 10;

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// Waits for the data before the cut to be written.
    Settle,
    SaveNotes,
    /// Moves deleted objects to the graveyard.
    Bury {
        after: Option<Name>,
    },
    /// Frees the blocks of some of the graveyard's objects.
    Reap {
        quota: u64,
    },
    /// Visits some more objects on behalf of compaction.
    Sweep {
        quota: u64,
    },
    Fold,
    /// Retires the held blocks that no map will name.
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
    objects: u64,
    notes: Vec<(NoteKey, Option<NoteRow>)>,
    superblock: Superblock,
    folder: Folder,
    writes_in_flight: usize,
}

impl Checkpoint {
    /// Cuts the journal and freezes the overlay.
    ///
    /// With `must_finish`, compaction's round ends too, however little it has to show.
    pub fn begin(state: &mut State, must_finish: bool) -> Self {
        if Census::is_due(state) && state.compactor.sweep().is_none() {
            Census::begin(state);
            state.compactor.start_sweep();
        }
        state.compactor.begin_checkpoint(state.stored_maps, must_finish);
        let cut = state.journal.cut(&mut state.io);
        pages::refresh_some(state);
        let index = &mut state.index;
        index.frozen = std::mem::take(&mut index.active);
        let notes = index.notes.cut(std::mem::take(&mut index.frozen.notes).into_iter());
        let mut superblock = state.superblock.clone();
        superblock.generation += 1;
        superblock.starts = index.starts;
        superblock.trim_journal(cut.sequence);
        let folder = Folder::new();
        let objects = match state.compactor.sweep() {
            Some(_) => index.objects().min(superblock.layout.tuning.checkpoint_blocks),
            None => index.frozen.patches.len() as u64,
        };
        Self { phase: Phase::Settle, cut, objects, notes, superblock, folder, writes_in_flight: 0 }
    }

    pub fn cut(&self) -> Mark {
        self.cut
    }

    /// About how many objects it has to visit in all.
    pub fn objects(&self) -> u64 {
        self.objects
    }

    /// Objects whose data has been moved, for as long as that is not durable.
    pub fn objects_rewriting(&self) -> u64 {
        if self.will_trim() { self.folder.objects_moved } else { 0 }
    }

    /// True until it is durable and has trimmed the journal.
    pub fn will_trim(&self) -> bool {
        !matches!(self.phase, Phase::AwaitReaders | Phase::Release)
    }

    pub fn finish(&mut self, state: &mut State, finished: Finished) {
        match finished.purpose {
            Purpose::ReadMaps => self.folder.finish_read(state, finished),
            Purpose::WriteMaps => self.folder.finish_write(state),
            _ => self.writes_in_flight -= 1,
        }
    }

    /// Does one bounded piece of work.
    pub fn step(&mut self, state: &mut State, pace: Pace) -> Progress {
        loop {
            if self.folder.is_busy() || self.writes_in_flight > 0 {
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
        let next_unless = |worked: bool, phase| match worked {
            true => Step::Stop(Progress::Worked),
            false => Step::Next(phase),
        };
        let items = pace.objects * MEMORY_FACTOR;
        let checkpoint_blocks = state.superblock.layout.tuning.checkpoint_blocks;
        match self.phase {
            Phase::Settle => {
                let awaits_copies =
                    state.compactor.sweep().is_some() && state.compactor.is_copying();
                next_if(state.journal.has_settled(self.cut) && !awaits_copies, Phase::SaveNotes)
            }
            Phase::SaveNotes => {
                next_unless(self.save_notes(state, items), Phase::Bury { after: None })
            }
            Phase::Bury { after } => {
                let quota = (checkpoint_blocks / 8).clamp(16, MAX_REAPED);
                next_unless(self.bury(state, after, items / 4), Phase::Reap { quota })
            }
            Phase::Reap { quota } => {
                let next = Phase::Sweep { quota: checkpoint_blocks.max(64) };
                next_unless(self.reap(state, quota, pace), next)
            }
            Phase::Sweep { quota } => next_unless(self.sweep(state, quota, pace), Phase::Fold),
            Phase::Fold => next_unless(self.fold(state, pace), Phase::Retire),
            Phase::Retire => {
                if state.compactor.has_swept() && state.census.is_some() {
                    self.superblock.maps_lost -= Census::judge_some(state, items * 16).unwrap_or(0);
                    return Step::Stop(Progress::Worked);
                }
                if retire(state, items) {
                    return Step::Stop(Progress::Worked);
                }
                state.reader.begin_era();
                Step::Next(Phase::WritePages)
            }
            Phase::WritePages => match pages::write_some(state, pace.objects) {
                Some(writes) => {
                    self.writes_in_flight = writes;
                    Step::Stop(Progress::Worked)
                }
                None => Step::Next(Phase::FlushPages(state.journal.barriers.request())),
            },
            Phase::FlushPages(barrier) => {
                if !state.journal.barriers.has_completed(barrier) {
                    return Step::Stop(Progress::Waiting);
                }
                self.superblock.root = state.pages.root().0;
                self.superblock.maps_lost += self.folder.maps_lost;
                if self.superblock.maps_lost == 0 {
                    state.censuses_in_vain = 0;
                }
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
            Phase::AwaitReaders => next_if(state.reader.earlier_era_has_ended(), Phase::Release),
            Phase::Release => match state.space.release_some(items * 4) {
                true => Step::Stop(Progress::Worked),
                false => Step::Stop(Progress::Done),
            },
        }
    }

    fn write_superblock(&mut self, state: &mut State, end: End) -> Step {
        state.io.write_superblock(&self.superblock, end);
        self.writes_in_flight += 1;
        if planted("superblocks-written-together") && end == End::Front {
            return self.write_superblock(state, End::Back);
        }
        Step::Next(Phase::WriteSuperblock(end))
    }

    // Each of the following returns whether it found work, and leaves its place in `self.phase`.

    fn save_notes(&mut self, state: &mut State, most: usize) -> bool {
        let rest = self.notes.len().saturating_sub(most);
        for (key, row) in self.notes.drain(rest..).rev() {
            match row {
                Some(row) => state.index.notes.saved.put(row),
                None => state.index.notes.saved.remove(key),
            }
        }
        rest > 0
    }

    fn bury(&mut self, state: &mut State, after: Option<Name>, most: usize) -> bool {
        let index = &mut state.index;
        let Some(&scope) = index.frozen.deletions.first() else { return false };
        let from = index.directory.iter_from(after.map_or(Included(scope.first()), Excluded));
        let rows: Vec<_> =
            from.take_while(|row| scope.covers(row.key())).take(most).copied().collect();
        let last_grave = index.directory.last().and_then(|row| row.key().grave_number());
        for (grave, row) in (last_grave.map_or(0, |last| last + 1)..).zip(&rows) {
            index.directory.remove(row.key());
            index.directory.put(row.renamed(Name::grave(grave)));
        }
        let after = rows.last().map(Row::key).filter(|_| rows.len() == most);
        if after.is_none() {
            index.frozen.deletions.pop_first();
        }
        self.phase = Phase::Bury { after };
        true
    }

    fn reap(&mut self, state: &mut State, quota: u64, pace: Pace) -> bool {
        let graves = state.index.directory.iter_from(Included(Name::first_in(GRAVEYARD)));
        let most = (pace.objects / 4).min(quota as usize);
        let names: Vec<Name> = graves.map(Row::key).take(most).collect();
        self.phase =
            Phase::Reap { quota: if pace.is_late { 0 } else { quota - names.len() as u64 } };
        self.folder.start(state, &names, true);
        !names.is_empty()
    }

    fn sweep(&mut self, state: &mut State, quota: u64, pace: Pace) -> bool {
        let Some(after) = state.compactor.sweep().filter(|_| quota > 0) else { return false };
        let rows = state.index.directory.iter_from(after.map_or(Unbounded, Excluded));
        let living = rows.map(Row::key).take_while(|name| name.group != GRAVEYARD);
        let names: Vec<Name> = living.take(pace.objects).collect();
        let Some(&last) = names.last() else {
            if !state.index.has_graves() {
                state.compactor.end_sweep();
            }
            return false;
        };
        let left = quota.saturating_sub(names.len() as u64);
        self.phase = Phase::Sweep { quota: if pace.is_late { 0 } else { left } };
        self.folder.start(state, &names, true);
        state.compactor.swept_through(last);
        true
    }

    fn fold(&mut self, state: &mut State, pace: Pace) -> bool {
        let patched = state.index.frozen.patches.keys();
        let names: Vec<Name> = patched.take(pace.objects).copied().collect();
        self.folder.start(state, &names, false);
        !names.is_empty()
    }
}

fn retire(state: &mut State, most: usize) -> bool {
    let superseded = &mut state.index.frozen.tally.superseded;
    for address in superseded.drain(superseded.len().saturating_sub(most)..) {
        state.space.retire_held(Blocks::one(address));
    }
    !superseded.is_empty() || state.compactor.retire_victims(&mut state.space, most / 4)
}
