//! One volume's requests, from when they arrive until their answers have left the gateway.
//!
//! A request is **parked** until it may start, and then **open**. It waits for a handover to be decided,
//! for the answer to one that it overlaps, or for shared memory.
//!
//! Invariant: no two open writes overlap, nor does a write overlap an earlier open read of the same client,
//! which would see it if it were sent again. Parked requests have had no effect, and keep their order. Each
//! is charged the most that it can cost once it has started, because they may all start together.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use holdfast_block::VolumeId;

use crate::stream::Waiting;
use crate::{ClientId, Error, MAX_DATA_BYTES, Receipt, Request};

/// A request may overtake this many that have to wait. The bound keeps each decision cheap.
const MAX_OVERTAKEN: usize = 32;

#[derive(Default)]
pub struct Table {
    /// By their first bytes.
    writes: BTreeMap<u64, OpenWrite>,
    /// Their ends, by client, start and number.
    reads: BTreeMap<(ClientId, u64, u64), u64>,
    /// No open read is longer, so none that begins further back can reach a write.
    longest_read: u64,
    parked: VecDeque<Waiting>,
    parked_bytes: usize,
}

pub struct OpenWrite {
    pub end: u64,
    pub client: ClientId,
    /// Absent until its completion has been polled.
    pub outcome: Option<Result<(), Error>>,
}

pub fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

/// Whether it matters which of the two goes first.
fn conflict(a: &Request, b: &Request) -> bool {
    (a.is_write() || b.is_write()) && a.bytes().zip(b.bytes()).is_some_and(|(a, b)| overlap(&a, &b))
}

impl Table {
    pub fn is_written(&self, bytes: &Range<u64>) -> bool {
        self.writes.range(..bytes.end).next_back().is_some_and(|(_, it)| it.end > bytes.start)
    }

    fn is_read_by(&self, client: ClientId, bytes: &Range<u64>) -> bool {
        let earliest = bytes.start.saturating_sub(self.longest_read);
        let near = || self.reads.range((client, earliest, 0)..(client, bytes.end, 0));
        !self.reads.is_empty() && near().any(|(_, &end)| end > bytes.start)
    }

    /// Whether the request must be parked behind an earlier one.
    pub fn holds_up(&self, client: ClientId, request: &Request) -> bool {
        let Some(bytes) = request.bytes() else { return false };
        self.is_written(&bytes)
            || request.is_write() && self.is_read_by(client, &bytes)
            || self.parked.len() > MAX_OVERTAKEN
            || self.parked.iter().any(|it| conflict(&it.request, request))
    }

    /// Notes that a request starts, which no open write may overlap. A read or a write gets a receipt.
    pub fn open(
        &mut self,
        (volume, client): (VolumeId, ClientId),
        request: &Request,
        number: u64,
    ) -> Option<Receipt> {
        let Range { start: offset, end } = request.bytes()?;
        if request.is_write() {
            let displaced = self.writes.insert(offset, OpenWrite { end, client, outcome: None });
            assert!(displaced.is_none(), "a write started over an unanswered one");
            return Some(Receipt { volume, offset, read: None });
        }
        matches!(request, Request::Read { .. }).then(|| {
            let others = if self.reads.is_empty() { 0 } else { self.longest_read };
            self.longest_read = others.max(end - offset).min(MAX_DATA_BYTES.into());
            self.reads.insert((client, offset, number), end);
            Receipt { volume, offset, read: Some((client, number)) }
        })
    }

    pub fn note_outcome(&mut self, write: Receipt, outcome: Result<(), Error>) {
        self.writes.get_mut(&write.offset).expect("it is answered once").outcome = Some(outcome);
    }

    /// Returns the write that it was for, if any.
    pub fn close(&mut self, Receipt { offset, read, .. }: Receipt) -> Option<OpenWrite> {
        let Some((client, number)) = read else { return self.writes.remove(&offset) };
        self.reads.remove(&(client, offset, number));
        None
    }

    /// A client that has gone confirms nothing. Its unfinished writes end when they complete.
    pub fn forget(&mut self, client: ClientId) {
        self.writes.retain(|_, it| it.client != client || it.outcome.is_none());
        let own = (client, 0, 0)..=(client, u64::MAX, u64::MAX);
        self.reads.extract_if(own, |_, _| true).for_each(drop);
    }

    pub fn park(&mut self, waiting: Waiting) {
        self.parked_bytes += waiting.cost_bytes();
        self.parked.push_back(waiting);
    }

    pub fn take_parked(&mut self) -> VecDeque<Waiting> {
        self.parked_bytes = 0;
        std::mem::take(&mut self.parked)
    }

    pub fn parked(&self) -> &VecDeque<Waiting> {
        &self.parked
    }

    pub fn parked_bytes(&self) -> usize {
        self.parked_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.reads.is_empty() && self.parked.is_empty()
    }
}
