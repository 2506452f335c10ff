//! When to checkpoint, compact and seal, and how fast.
//!
//! Invariant: one poll does at most one bounded step of each job. Every job is set off by a change
//! and ends, so a store that is left alone goes quiet.

use std::time::Duration;

use holdfast_block::Time;

use super::checkpoint_pace::{CheckpointPace, is_late};
use super::compaction_pace::CompactionPace;
use super::{Room, State};
use crate::Audit;
use crate::audit::Auditor;
use crate::checkpoint::{Census, Checkpoint, Progress};
use crate::io::{Finished, Purpose};

/// Without a change for this long, background work has the drive to itself.
const LULL: Duration = Duration::from_millis(20);
/// Long enough that a busy database's next commit does the sealing for nothing.
const SEAL_AFTER: Duration = Duration::from_millis(100);
const CHECKPOINT_AFTER: Duration = Duration::from_millis(500);

/// Whether a job may go on, and with how much.
pub enum Turn<T> {
    Now(T),
    NotBefore(Time),
}

enum Auditing {
    No,
    Requested { with_data: bool },
    Running(Box<Auditor>),
    Done(Audit),
}

pub struct Background {
    checkpoint: Option<Checkpoint>,
    checkpoint_requested: bool,
    /// Where the newest checkpoint cut the journal.
    cut_sequence: u64,
    cut_ticket: u64,
    audit: Auditing,
    /// The newest change that a poll has seen, and when.
    last_change: Option<(u64, Time)>,
    checkpoint_pace: CheckpointPace,
    compaction_pace: CompactionPace,
    wake_at: Option<Time>,
}

impl Background {
    pub fn new(state: &State, needs_checkpoint: bool) -> Self {
        Self {
            checkpoint: None,
            checkpoint_requested: needs_checkpoint,
            cut_sequence: state.superblock.journal_start,
            cut_ticket: 0,
            audit: Auditing::No,
            last_change: None,
            checkpoint_pace: CheckpointPace::default(),
            compaction_pace: CompactionPace::default(),
            wake_at: Some(Time(0)),
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }

    pub fn request_checkpoint(&mut self) {
        self.checkpoint_requested = true;
        self.wake(Time(0));
    }

    pub fn request_audit(&mut self, with_data: bool) {
        if !matches!(self.audit, Auditing::Running(_)) {
            self.audit = Auditing::Requested { with_data };
            self.wake(Time(0));
        }
    }

    pub fn audited_objects(&self) -> u64 {
        match &self.audit {
            Auditing::Running(auditor) => auditor.objects_seen(),
            _ => 0,
        }
    }

    pub fn take_audit(&mut self) -> Option<Audit> {
        match std::mem::replace(&mut self.audit, Auditing::No) {
            Auditing::Done(audit) => return Some(audit),
            other => self.audit = other,
        }
        None
    }

    pub fn is_reclaiming(&self, state: &State) -> bool {
        self.checkpoint.is_some() || could_reclaim(state)
    }

    /// Whether changes arrive so much faster than they are folded that memory would not hold them.
    pub fn must_throttle(&self, state: &State) -> bool {
        let due = state.superblock.layout.tuning.checkpoint_blocks;
        self.checkpoint.as_ref().is_some_and(Checkpoint::will_trim)
            && state.index.active.tally.weight > due + (due / 2).max(due.min(128 << 10)).max(4096)
    }

    pub fn finish(&mut self, state: &mut State, finished: Finished) {
        match (finished.purpose, &mut self.audit, &mut self.checkpoint) {
            (Purpose::ReadToMove | Purpose::WriteMoved, ..) => {
                state.compactor.finish(&mut state.io, finished);
            }
            (Purpose::ReadForAudit, Auditing::Running(auditor), _) => {
                auditor.finish(state, finished)
            }
            (_, _, Some(checkpoint)) => checkpoint.finish(state, finished),
            (purpose, ..) => unreachable!("nothing waits for a request to {purpose:?}"),
        }
    }

    pub fn poll(&mut self, now: Time, state: &mut State, room: &mut Room) {
        self.wake_at = None;
        let submitted = state.journal.submitted();
        let changed_at = match self.last_change {
            Some((seen, at)) if seen == submitted => at,
            _ => self.last_change.insert((submitted, now)).1,
        };
        if state.journal.needs_seal() && self.is_due(now, changed_at + SEAL_AFTER) {
            state.journal.seal(&mut state.io);
        }
        if self.poll_audit(now, state) {
            return;
        }
        let is_short = room.is_short(state);
        if self.checkpoint.is_none() {
            // A sweep costs the same however few segments it frees, so a round fills up first.
            let wants_to_copy = has_copying_to_do(state);
            let has_work = submitted > self.cut_ticket
                || state.journal.end() > self.cut_sequence
                || state.compactor.is_active() && !wants_to_copy;
            let must_finish = matches!(self.audit, Auditing::Requested { .. })
                || is_short && could_reclaim(state)
                || has_work && self.is_due(now, changed_at + CHECKPOINT_AFTER);
            if must_finish || self.checkpoint_requested || self.checkpoint_is_due(state) {
                let checkpoint = self.checkpoint.insert(Checkpoint::begin(state, must_finish));
                (self.cut_sequence, self.cut_ticket) = (checkpoint.cut().sequence, submitted);
                self.checkpoint_requested = false;
                self.checkpoint_pace.took_turn(now, state);
            }
        }
        let hurries = now - changed_at >= LULL || is_short;
        self.step_checkpoint(now, state, room, hurries);
        if !is_late(state) && matches!(self.audit, Auditing::No | Auditing::Done(_)) {
            self.step_compaction(now, state);
        }
    }

    fn checkpoint_is_due(&self, state: &State) -> bool {
        let (tuning, index) = (state.superblock.layout.tuning, &state.index);
        index.active.tally.weight >= tuning.checkpoint_blocks
            || state.journal.end() - self.cut_sequence >= tuning.journal_blocks / 2
            || state.journal.is_blocked()
            || !index.active.deletions.is_empty()
            || state.compactor.sweep().is_some()
            || index.has_graves()
            || Census::is_due(state)
    }

    fn step_checkpoint(&mut self, now: Time, state: &mut State, room: &mut Room, hurries: bool) {
        let Some(checkpoint) = &mut self.checkpoint else { return };
        let pace = match self.checkpoint_pace.turn(now, state, checkpoint.objects(), hurries) {
            Turn::Now(pace) => pace,
            Turn::NotBefore(at) => return self.wake(at),
        };
        match checkpoint.step(state, pace) {
            Progress::Worked => {
                self.checkpoint_pace.took_turn(now, state);
                self.wake(now);
            }
            Progress::Done => {
                self.checkpoint = None;
                state.compactor.end_checkpoint();
                *room = Room::measure(state);
                self.wake(now);
            }
            Progress::Waiting => {}
        }
    }

    fn step_compaction(&mut self, now: Time, state: &mut State) {
        let turn = self.compaction_pace.turn(now, state);
        if !has_copying_to_do(state) {
            return;
        }
        let State { compactor, io, space, stored_maps, .. } = state;
        match turn {
            Turn::NotBefore(at) => self.wake(at),
            Turn::Now(most) => {
                if let Some(started) = compactor.step(io, space, *stored_maps, most) {
                    self.compaction_pace.took_turn(now, started);
                    self.wake(now);
                }
            }
        }
    }

    /// True while an audit has the store to itself.
    fn poll_audit(&mut self, now: Time, state: &mut State) -> bool {
        if let Auditing::Requested { with_data } = self.audit
            && !self.is_reclaiming(state)
        {
            self.audit = Auditing::Running(Box::new(Auditor::new(state, with_data)));
        }
        let Auditing::Running(auditor) = &mut self.audit else { return false };
        match auditor.step(state) {
            Some(audit) => self.audit = Auditing::Done(audit),
            None if auditor.is_waiting() => return true,
            None => {}
        }
        self.wake(now);
        true
    }

    /// Whether `at` has come. If not, asks to be woken then.
    fn is_due(&mut self, now: Time, at: Time) -> bool {
        if now < at {
            self.wake(at);
        }
        now >= at
    }

    fn wake(&mut self, at: Time) {
        self.wake_at = Some(self.wake_at.map_or(at, |earlier| earlier.min(at)));
    }
}

fn has_copying_to_do(state: &mut State) -> bool {
    state.compactor.has_work(&state.io.stats, &state.space, state.stored_maps)
}

fn could_reclaim(state: &State) -> bool {
    state.index.active.changes_objects()
        || state.compactor.is_active()
        || state.index.has_graves()
        || state.census.is_some()
        || Census::is_due(state)
}
