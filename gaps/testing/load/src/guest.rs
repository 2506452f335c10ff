//! The timed traffic of one volume.
//!
//! Invariant: due times come from the seed alone. Work that finds the volume full starts late and
//! is timed from when it was due; work that never starts is counted with the wait it had reached.

use holdfast_nbd::Command;
use holdfast_nbd::client::Answer;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::ledger::{Ledger, SECTOR};
use crate::link::{Link, Outstanding};
use crate::log::Log;
use crate::pages::Pages;
use crate::tally::{Histogram, Tally};
use crate::worker::Traffic;
use crate::{Nanos, Problem, Shape, Workload};

const NEVER: Nanos = Nanos::MAX;
/// How long after the run's end a backlog may still be started.
const GRACE: Nanos = 1_000_000_000;

const LOG_RECORD_BYTES: std::ops::RangeInclusive<u64> = 8 << 10..=32 << 10;
const SMALL_COMMIT_SHARE: f64 = 0.1;
const CHECKPOINT_PERIOD: Nanos = 2_000_000_000;
const COMMITS_PER_DIRTY_PAGE: u64 = 4;
const CHECKPOINT_DEPTH: usize = 32;

#[derive(Clone, Copy)]
pub enum Purpose {
    /// A write to one page, and then its flush.
    Commit {
        due: Nanos,
    },
    /// A write to the log, and then its flush.
    Append,
    Checkpoint,
    Read {
        due: Nanos,
    },
    CleanFlush {
        due: Nanos,
    },
}

/// A Poisson process that stops at the end of the run.
struct Arrivals {
    due: Nanos,
    end: Nanos,
    rate: f64,
    random: Random,
}

impl Arrivals {
    fn new(rate: f64, end: Nanos, seeds: &mut Random) -> Self {
        let mut arrivals = Self { due: 0, end, rate, random: Random::from_rng(seeds) };
        arrivals.pop();
        arrivals
    }

    fn pop(&mut self) -> Nanos {
        let gap = self.random.sample::<f64, _>(Exp1) * 1e9 / self.rate;
        let next = self.due.saturating_add(gap.round() as Nanos);
        std::mem::replace(&mut self.due, if next < self.end { next } else { NEVER })
    }
}

#[derive(Default)]
struct Checkpoint {
    due: Nanos,
    commits_since: u64,
    pages_left: u64,
    writing: usize,
}

pub struct Guest<'a> {
    pub index: usize,
    pub commit_waits: Histogram,
    ledger: &'a mut Ledger,
    random: Random,
    depth: usize,
    end: Nanos,
    commits: Arrivals,
    reads: Arrivals,
    clean_flushes: Arrivals,
    pages: Pages,
    /// Only a database has one.
    log: Option<Log>,
    checkpoint: Checkpoint,
    /// Writes and flushes in flight. Every write leads to a flush, so at zero the volume is clean.
    unsettled: usize,
    /// Until this time the volume had no room, so lateness up to it is the server's doing.
    full_until: Nanos,
}

impl<'a> Guest<'a> {
    pub fn new(index: usize, ledger: &'a mut Ledger, workload: &Workload, share: f64) -> Self {
        let mut random = Random::seed_from_u64(workload.seed ^ ((index as u64) << 32));
        let (rate, end, span) = (workload.rate * share, workload.window().end, ledger.span());
        let database = workload.shape == Shape::Database;
        let (paged, page_bytes) = if database { (span / 8 * 7, 8192) } else { (span, 4096) };
        let first_checkpoint = random.random_range(0..CHECKPOINT_PERIOD);
        Self {
            index,
            commit_waits: Histogram::default(),
            ledger,
            depth: workload.depth,
            end,
            commits: Arrivals::new(rate, end, &mut random),
            reads: Arrivals::new(rate * workload.reads_per_commit, end, &mut random),
            clean_flushes: Arrivals::new(workload.clean_flush_rate, end, &mut random),
            pages: Pages::new(paged, page_bytes, workload.shape != Shape::Uniform, &mut random),
            log: database.then(|| Log::new(paged..span)),
            checkpoint: Checkpoint {
                due: if database && first_checkpoint < end { first_checkpoint } else { NEVER },
                ..Checkpoint::default()
            },
            unsettled: 0,
            full_until: 0,
            random,
        }
    }

    fn has_room(&self, link: &Link<Purpose>) -> bool {
        link.in_flight() + self.log.as_ref().map_or(0, Log::waiting) < self.depth
    }

    fn start_commit(&mut self, now: Nanos, link: &mut Link<Purpose>) {
        let due = self.commits.pop();
        self.checkpoint.commits_since += 1;
        match &mut self.log {
            None => self.write_page(now, Purpose::Commit { due }, link),
            Some(_) if self.random.random_bool(SMALL_COMMIT_SHARE) => {
                let sectors = self.random.random_range(1..8);
                let skipped = self.random.random_range(0..=8 - sectors) * SECTOR;
                let offset = self.pages.take(&mut self.random) + skipped as u64;
                self.write(now, Purpose::Commit { due }, offset, (sectors * SECTOR) as u32, link);
            }
            Some(log) => log.add(due, self.random.random_range(LOG_RECORD_BYTES)),
        }
    }

    /// On a volume that was not filled, reads turn to pages that this run wrote.
    fn start_read(&mut self, now: Nanos, link: &mut Link<Purpose>) {
        let (due, length) = (self.reads.pop(), self.pages.page_bytes);
        let mut offset = self.pages.take(&mut self.random);
        if self.ledger.known_bytes(offset, length) < length {
            self.pages.release(offset);
            let Some(written) = self.pages.take_written(&mut self.random) else { return };
            offset = written;
        }
        link.submit(now, Purpose::Read { due }, Command::Read { offset, length });
    }

    fn continue_checkpoint(&mut self, now: Nanos, link: &mut Link<Purpose>) {
        let checkpoint = &mut self.checkpoint;
        if checkpoint.due <= now {
            checkpoint.pages_left +=
                std::mem::take(&mut checkpoint.commits_since) / COMMITS_PER_DIRTY_PAGE;
            checkpoint.due += CHECKPOINT_PERIOD;
            if checkpoint.due >= self.end {
                checkpoint.due = NEVER;
            }
        }
        while self.checkpoint.pages_left > 0 && self.checkpoint.writing < CHECKPOINT_DEPTH {
            self.checkpoint.pages_left -= 1;
            self.checkpoint.writing += 1;
            self.write_page(now, Purpose::Checkpoint, link);
        }
    }

    fn write_page(&mut self, now: Nanos, purpose: Purpose, link: &mut Link<Purpose>) {
        let offset = self.pages.take(&mut self.random);
        self.pages.note_written(offset, &mut self.random);
        self.write(now, purpose, offset, self.pages.page_bytes, link);
    }

    fn write(
        &mut self,
        now: Nanos,
        tag: Purpose,
        offset: u64,
        length: u32,
        link: &mut Link<Purpose>,
    ) {
        self.unsettled += 1;
        let data = self.ledger.write(offset, length);
        link.submit(now, tag, Command::Write { offset, data, fua: false });
    }

    fn written(&mut self, now: Nanos, purpose: Purpose, offset: u64, link: &mut Link<Purpose>) {
        if !matches!(purpose, Purpose::Append) {
            self.pages.release(offset);
        }
        if let Purpose::Checkpoint = purpose {
            self.checkpoint.writing -= 1;
            if self.checkpoint.writing > 0 || self.checkpoint.pages_left > 0 {
                return self.unsettled -= 1;
            }
        }
        link.submit(now, purpose, Command::Flush);
    }

    fn flushed(&mut self, now: Nanos, purpose: Purpose, tally: &mut Tally) {
        self.unsettled -= 1;
        match (purpose, &mut self.log) {
            (Purpose::Commit { due }, _) => tally.committed(due, now, &mut self.commit_waits),
            (Purpose::Append, Some(log)) => {
                log.finish_append()
                    .for_each(|due| tally.committed(due, now, &mut self.commit_waits));
            }
            _ => {}
        }
    }

    fn abandon_backlog(&mut self, now: Nanos, tally: &mut Tally) {
        while self.commits.due != NEVER {
            tally.abandoned(self.commits.pop(), now, &mut self.commit_waits);
        }
        while self.reads.due != NEVER {
            tally.read(self.reads.pop(), now);
        }
    }
}

impl Traffic for Guest<'_> {
    type Tag = Purpose;
    type Tally = Tally;

    fn advance(&mut self, now: Nanos, link: &mut Link<Purpose>, tally: &mut Tally) -> Nanos {
        if now >= self.end + GRACE {
            self.abandon_backlog(now, tally);
        }
        while let due = self.commits.due.min(self.reads.due)
            && due <= now
            && self.has_room(link)
        {
            tally.started(due, now - due.max(self.full_until));
            match due == self.commits.due {
                true => self.start_commit(now, link),
                false => self.start_read(now, link),
            }
        }
        if let Some((offset, length)) = self.log.as_mut().and_then(Log::start_append) {
            self.write(now, Purpose::Append, offset, length, link);
        }
        self.continue_checkpoint(now, link);
        while self.clean_flushes.due <= now {
            let due = self.clean_flushes.pop();
            if self.unsettled == 0 && self.has_room(link) {
                link.submit(now, Purpose::CleanFlush { due }, Command::Flush);
            }
        }
        let arrival = match self.commits.due.min(self.reads.due) {
            due if due == NEVER || self.has_room(link) => due,
            _ => self.end + GRACE,
        };
        arrival.min(self.clean_flushes.due).min(self.checkpoint.due)
    }

    fn answered(
        &mut self,
        now: Nanos,
        Outstanding { command, tag, since }: Outstanding<Purpose>,
        answer: Answer,
        link: &mut Link<Purpose>,
        tally: &mut Tally,
    ) -> Result<(), Problem> {
        tally.answered(since, now);
        if link.in_flight() + 1 + self.log.as_ref().map_or(0, Log::waiting) >= self.depth {
            self.full_until = now;
        }
        match (command, tag, answer) {
            (Command::Write { offset, data, .. }, ..) => {
                tally.wrote(now, data.len());
                self.written(now, tag, offset, link);
            }
            (Command::Read { offset, .. }, Purpose::Read { due }, Answer::Data(data)) => {
                self.ledger.check(offset, &data)?;
                self.pages.release(offset);
                tally.read(due, now);
            }
            (_, Purpose::CleanFlush { due }, _) => tally.flushed_clean(due, now),
            _ => self.flushed(now, tag, tally),
        }
        Ok(())
    }

    fn is_exhausted(&self) -> bool {
        [self.commits.due, self.reads.due, self.clean_flushes.due, self.checkpoint.due]
            == [NEVER; 4]
    }
}
