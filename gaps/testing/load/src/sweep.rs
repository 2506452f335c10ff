//! The untimed passes over a volume: the fill before, and the read-back after.
//!
//! Invariant: the read-back checks every sector that the benchmark ever wrote.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use holdfast_nbd::Command;
use holdfast_nbd::client::Answer;

use crate::ledger::Ledger;
use crate::link::{Link, Outstanding};
use crate::worker::Traffic;
use crate::{Nanos, Problem};

const BLOCK: u32 = 4096;
const LONGEST_REQUEST: u32 = 1 << 20;
const BYTES_IN_FLIGHT: u32 = 4 << 20;
const DEPTH: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    Fill,
    ReadBack,
}

pub struct Sweep<'a> {
    pass: Pass,
    ledger: &'a mut Ledger,
    next: u64,
    bytes_in_flight: u32,
    /// Bytes of the span that have been passed, over all volumes.
    progress: &'a AtomicU64,
}

impl<'a> Sweep<'a> {
    pub fn new(pass: Pass, ledger: &'a mut Ledger, progress: &'a AtomicU64) -> Self {
        Self { pass, ledger, next: 0, bytes_in_flight: 0, progress }
    }

    fn wants(&self, offset: u64) -> bool {
        offset < self.ledger.span()
            && (self.pass == Pass::Fill || self.ledger.known_bytes(offset, BLOCK) > 0)
    }
}

impl Traffic for Sweep<'_> {
    /// The request's length.
    type Tag = u32;
    /// Bytes checked.
    type Tally = u64;

    fn advance(&mut self, now: Nanos, link: &mut Link<u32>, _: &mut u64) -> Nanos {
        let start = self.next;
        while !self.is_exhausted()
            && link.in_flight() < DEPTH
            && self.bytes_in_flight < BYTES_IN_FLIGHT
        {
            let (offset, mut length) = (self.next, 0);
            while length < LONGEST_REQUEST && self.wants(offset + u64::from(length)) {
                length += BLOCK;
            }
            self.next += u64::from(length.max(BLOCK));
            let command = match self.pass {
                _ if length == 0 => continue,
                Pass::Fill => {
                    Command::Write { offset, data: self.ledger.write(offset, length), fua: false }
                }
                Pass::ReadBack => Command::Read { offset, length },
            };
            self.bytes_in_flight += length;
            link.submit(now, length, command);
        }
        self.progress.fetch_add(self.next - start, Relaxed);
        Nanos::MAX
    }

    fn answered(
        &mut self,
        now: Nanos,
        request: Outstanding<u32>,
        answer: Answer,
        link: &mut Link<u32>,
        checked: &mut u64,
    ) -> Result<(), Problem> {
        self.bytes_in_flight -= request.tag;
        match (request.command, answer) {
            (Command::Read { offset, length }, Answer::Data(data)) => {
                self.ledger.check(offset, &data)?;
                *checked += u64::from(self.ledger.known_bytes(offset, length));
            }
            (Command::Write { .. }, _) if self.is_exhausted() && link.in_flight() == 0 => {
                link.submit(now, 0, Command::Flush);
            }
            _ => {}
        }
        Ok(())
    }

    fn is_exhausted(&self) -> bool {
        self.next == self.ledger.span()
    }
}
