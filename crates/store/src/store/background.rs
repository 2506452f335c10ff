//! When to checkpoint, compact and seal, and how fast.
//!
//! Invariant: one poll does at most one bounded step of each job. Every job is set off by a change
//! and ends, so a store that is left alone goes quiet.

use std::time::Duration;

use holdfast_block::Time;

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
/// Between unhurried steps, so that a commit rarely finds one in its way.
const PAUSE: Duration = Duration::from_micros(400);
/// Compaction starts on one segment, at most, for so many blocks that guests write.
const GUEST_BLOCKS_PER_COPY: u64 = 10;
/// Segments being copied at once.
const MAX_COPIES: u64 = 4;

/// How much one step of a checkpoint may do.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub objects: usize,
    /// The next checkpoint is already due, so this one should leave what it can to later ones.
    pub is_late: bool,
    pause: Duration,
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
    checkpoint_paused_until: Time,
    guest_blocks_at_last_copy: u64,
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
            checkpoint_paused_until: Time(0),
            guest_blocks_at_last_copy: 0,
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
            let has_work = submitted > self.cut_ticket
                || state.journal.end() > self.cut_sequence
                || state.compactor.is_active();
            let must_finish = matches!(self.audit, Auditing::Requested { .. })
                || is_short && could_reclaim(state)
                || has_work && self.is_due(now, changed_at + CHECKPOINT_AFTER);
            if must_finish || self.checkpoint_requested || self.checkpoint_is_due(state) {
                let checkpoint = self.checkpoint.insert(Checkpoint::begin(state, must_finish));
                (self.cut_sequence, self.cut_ticket) = (checkpoint.cut().sequence, submitted);
                self.checkpoint_requested = false;
            }
        }
        let has_drive = now - changed_at >= LULL;
        let pace = pace(state, has_drive || is_short);
        self.step_checkpoint(now, state, room, pace);
        if !pace.is_late && matches!(self.audit, Auditing::No | Auditing::Done(_)) {
            self.step_compaction(now, state, has_drive);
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

    fn step_checkpoint(&mut self, now: Time, state: &mut State, room: &mut Room, pace: Pace) {
        if self.checkpoint.is_none() || !self.is_due(now, self.checkpoint_paused_until) {
            return;
        }
        match self.checkpoint.as_mut().map(|checkpoint| checkpoint.step(state, pace)) {
            Some(Progress::Worked) => {
                self.checkpoint_paused_until = now + pace.pause;
                self.wake(self.checkpoint_paused_until);
            }
            Some(Progress::Done) => {
                self.checkpoint = None;
                state.compactor.end_checkpoint();
                *room = Room::measure(state);
                self.wake(now);
            }
            Some(Progress::Waiting) | None => {}
        }
    }

    fn step_compaction(&mut self, now: Time, state: &mut State, has_drive: bool) {
        let State { compactor, io, space, stored_maps, .. } = state;
        // While guests are active, compaction keeps step with them, even if it is far behind.
        let written = io.stats.guest_blocks - self.guest_blocks_at_last_copy;
        let earned = if has_drive { u64::MAX } else { written / GUEST_BLOCKS_PER_COPY };
        if compactor.step(io, space, *stored_maps, earned.min(MAX_COPIES) as usize) {
            self.guest_blocks_at_last_copy = io.stats.guest_blocks;
            self.wake(now);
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

fn could_reclaim(state: &State) -> bool {
    state.index.active.changes_objects()
        || state.compactor.is_active()
        || state.index.has_graves()
        || state.census.is_some()
        || Census::is_due(state)
}

/// Small steps with pauses while there is time, and large ones back to back as it runs out.
fn pace(state: &State, hurries: bool) -> Pace {
    let tuning = state.superblock.layout.tuning;
    let overlay_percent = 100 * state.index.active.tally.weight / tuning.checkpoint_blocks;
    // A checkpoint starts when half the ring is used, and must end well before the rest is.
    let journal_percent =
        (300 * state.journal.blocks_in_use() / tuning.journal_blocks).saturating_sub(150);
    let percent = overlay_percent.max(journal_percent);
    let is_late = percent >= 100;
    match percent {
        _ if hurries || state.journal.is_blocked() => {
            Pace { objects: 64, is_late, pause: Duration::ZERO }
        }
        0..25 => Pace { objects: 8, is_late, pause: PAUSE },
        25..50 => Pace { objects: 16, is_late, pause: Duration::ZERO },
        50..100 => Pace { objects: 64, is_late, pause: Duration::ZERO },
        _ => Pace { objects: 256, is_late, pause: Duration::ZERO },
    }
}
