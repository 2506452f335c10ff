//! Reading a snapshot, and filling a new volume, over NBD.
//!
//! Invariant: several requests are in flight, up to a bound, and their answers are taken in order.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use holdfast_nbd::client::{Answer, Client, Error, Failure};
use holdfast_nbd::{Command, Errno, Extent, PREFERRED_BLOCK};

use crate::Piece;

const BLOCK: usize = PREFERRED_BLOCK as usize;
/// No request crosses a multiple of this.
const REQUEST_BYTES: u64 = 256 << 10;
const WINDOW_BYTES: u64 = 4 << 20;
const WINDOW_REQUESTS: usize = 64;
/// NBD's lengths have 32 bits.
const STATUS_BYTES: u64 = (4 << 30) - (1 << 20);
/// A changed run that is shorter is read without asking whether it was trimmed.
const LONG_RUN: u64 = 1 << 20;

type Outcome = Result<Answer, Failure>;

#[derive(Debug, thiserror::Error)]
#[error("the disk failed at byte {}", .0.start)]
struct FailedAt(Range<u64>);

/// The range that the disk has answered with `EIO`, if that is the error.
pub fn lost_range(error: &anyhow::Error) -> Option<Range<u64>> {
    let is_lost = error.downcast_ref::<Failure>()?.errno == Errno::Io;
    error.downcast_ref().filter(|_| is_lost).map(|FailedAt(range)| range.clone())
}

/// A connection, and the ranges that it has been asked for.
pub struct Pipeline {
    client: Client,
    timeout: Duration,
    waiting: VecDeque<(Range<u64>, Option<Outcome>)>,
    first_cookie: u64,
}

impl Pipeline {
    /// It waits that long for each answer.
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self { client, timeout, waiting: VecDeque::new(), first_cookie: 0 }
    }

    /// Returns before the data is written. [`Self::flush`] reports every failure.
    pub fn write(&mut self, offset: u64, mut data: Bytes) -> Result<()> {
        let mut rest = offset..offset + data.len() as u64;
        while let Some(range) = take_request(&mut rest) {
            while self.is_full() {
                self.next_answer()?;
            }
            let data = data.split_to((range.end - range.start) as usize);
            self.submit(range.clone(), Command::Write { offset: range.start, data, fua: false });
        }
        Ok(())
    }

    /// Makes all that it has been given durable.
    pub fn save(&mut self) -> Result<()> {
        while self.next_answer()?.is_some() {}
        Ok(self.client.flush()?)
    }

    /// Likewise, and hangs up.
    pub fn flush(mut self) -> Result<()> {
        self.save()?;
        self.client.disconnect();
        Ok(())
    }

    /// Gives `take` every byte of the disk in order, from `start` on.
    pub fn read_from(
        mut self,
        start: u64,
        mut take: impl FnMut(Bytes) -> Result<()>,
    ) -> Result<()> {
        let mut unread = start..self.client.info().size;
        loop {
            while !self.is_full() && self.ask_to_read(&mut unread) {}
            let Some((_, data)) = self.next_data()? else { break };
            take(data)?;
        }
        self.client.disconnect();
        Ok(())
    }

    /// Takes one request's worth from the range, unless that is empty.
    fn ask_to_read(&mut self, unread: &mut Range<u64>) -> bool {
        let Some(Range { start, end }) = take_request(unread) else { return false };
        self.submit(start..end, Command::Read { offset: start, length: (end - start) as u32 });
        true
    }

    fn next_data(&mut self) -> Result<Option<(u64, Bytes)>> {
        Ok(self.next_answer()?.map(|answer| match answer {
            (offset, Answer::Data(data)) => (offset, data),
            (_, other) => unreachable!("a read ended in {other:?}"),
        }))
    }

    fn is_full(&self) -> bool {
        self.waiting.len() >= WINDOW_REQUESTS
            || self.waiting.iter().map(|(it, _)| it.end - it.start).sum::<u64>() >= WINDOW_BYTES
    }

    fn submit(&mut self, range: Range<u64>, command: Command) {
        self.client.submit(self.first_cookie + self.waiting.len() as u64, command);
        self.waiting.push_back((range, None));
    }

    /// The oldest request's offset and answer.
    fn next_answer(&mut self) -> Result<Option<(u64, Answer)>> {
        while let Some((_, None)) = self.waiting.front() {
            let done = self.client.wait(self.timeout).and_then(|it| it.ok_or(Error::TimedOut));
            let done = done.context("lost the gateway")?;
            self.waiting[(done.cookie - self.first_cookie) as usize].1 = Some(done.result);
        }
        let Some((range, Some(answer))) = self.waiting.pop_front() else {
            return Ok(None);
        };
        self.first_cookie += 1;
        Ok(Some((range.start, answer.context(FailedAt(range))?)))
    }
}

fn take_request(rest: &mut Range<u64>) -> Option<Range<u64>> {
    let end = rest.end.min((rest.start + 1).next_multiple_of(REQUEST_BYTES));
    (!rest.is_empty()).then(|| std::mem::replace(&mut rest.start, end)..end)
}

/// One metadata context of a disk, read from front to back.
struct Runs {
    client: Client,
    known: VecDeque<(Range<u64>, u32)>,
}

impl Runs {
    /// The flags at the start of `range`, and how much of it has them.
    fn first_in(&mut self, range: Range<u64>) -> Result<(Range<u64>, u32)> {
        while self.known.pop_front_if(|(run, _)| run.end <= range.start).is_some() {}
        if self.known.is_empty() {
            let (mut start, length) = (range.start, (range.end - range.start).min(STATUS_BYTES));
            let extents = self.client.block_status(start, length as u32);
            for Extent { length, flags } in
                extents.with_context(|| format!("cannot map the disk at byte {start}"))?
            {
                self.known.push_back((start..start + u64::from(length), flags));
                start += u64::from(length);
            }
        }
        let (run, flags) =
            self.known.front().filter(|it| !it.0.is_empty()).context("the gateway maps nothing")?;
        Ok((range.start..run.end.min(range.end), *flags))
    }
}

/// What a backup must hold, in order.
pub struct Reader {
    data: Pipeline,
    allocation: Runs,
    changes: Option<Runs>,
    /// These follow each other on the disk: what is known to be data, what is known to have changed,
    /// and the rest.
    unread: Range<u64>,
    changed: Range<u64>,
    unmapped: Range<u64>,
    /// It comes after the reads that are in flight, and nothing more is asked until they are answered.
    hole: Option<Range<u64>>,
    ready: VecDeque<Piece>,
    progress: Box<dyn Fn(u64)>,
}

impl Reader {
    /// All are connections to one snapshot. An increment has `changes`, whose context is a dirty bitmap.
    /// `progress` is told how far along the disk it is.
    pub fn new(
        data: Pipeline,
        allocation: Client,
        changes: Option<Client>,
        start: u64,
        progress: impl Fn(u64) + 'static,
    ) -> Self {
        let runs = |client| Runs { client, known: VecDeque::new() };
        Self {
            unread: 0..0,
            changed: 0..0,
            unmapped: start..allocation.info().size,
            data,
            allocation: runs(allocation),
            changes: changes.map(runs),
            hole: None,
            ready: VecDeque::new(),
            progress: Box::new(progress),
        }
    }

    fn ask_ahead(&mut self) -> Result<()> {
        while self.hole.is_none() && !self.data.is_full() {
            if self.data.ask_to_read(&mut self.unread) {
                (self.progress)(self.unread.start);
            } else if !self.changed.is_empty() {
                let (run, flags) = match self.changed.end - self.changed.start < LONG_RUN {
                    true => (self.changed.clone(), 0),
                    false => self.allocation.first_in(self.changed.clone())?,
                };
                self.changed.start = run.end;
                (self.progress)(run.start);
                if flags & Extent::ZERO == 0 {
                    self.unread = run;
                } else if self.changes.is_some() {
                    self.hole = Some(run);
                }
            } else if !self.unmapped.is_empty() {
                let (run, flags) = match &mut self.changes {
                    Some(changes) => changes.first_in(self.unmapped.clone())?,
                    None => (self.unmapped.clone(), Extent::DIRTY),
                };
                self.unmapped.start = run.end;
                (self.progress)(run.start);
                if flags & Extent::DIRTY != 0 {
                    self.changed = run;
                }
            } else {
                break;
            }
        }
        Ok(())
    }

    fn next_piece(&mut self) -> Result<Option<Piece>> {
        while self.ready.is_empty() {
            self.ask_ahead()?;
            match self.data.next_data()? {
                Some((offset, data)) => self.sort_out(offset, data),
                None => return Ok(self.hole.take().map(Piece::Zeros)),
            }
        }
        Ok(self.ready.pop_front())
    }

    /// Blocks of zeros are not kept as data, so a restored volume is thin.
    fn sort_out(&mut self, mut offset: u64, mut data: Bytes) {
        let is_zero = |block: &[u8]| block == &[0; BLOCK][..block.len()];
        while let Some(are_zeros) = data.chunks(BLOCK).next().map(is_zero) {
            let alike = data.chunks(BLOCK).take_while(|it| is_zero(it) == are_zeros);
            let run = data.split_to(alike.map(<[u8]>::len).sum());
            let end = offset + run.len() as u64;
            if !are_zeros {
                self.ready.push_back(Piece::Data { offset, data: run });
            } else if self.changes.is_some() {
                self.ready.push_back(Piece::Zeros(offset..end));
            }
            offset = end;
        }
    }
}

impl Iterator for Reader {
    type Item = Result<Piece>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_piece().transpose()
    }
}
