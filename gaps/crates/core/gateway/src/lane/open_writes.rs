//! The writes that have started, and whose answers have not been delivered.
//!
//! Invariant: no two overlap.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_block::VolumeId;

use crate::{ClientId, Error, Receipt, Request};

#[derive(Default)]
pub struct OpenWrites(BTreeMap<Receipt, OpenWrite>);

pub struct OpenWrite {
    pub end: u64,
    pub client: ClientId,
    /// Absent until its completion has been polled.
    pub outcome: Option<Result<(), Error>>,
}

impl OpenWrites {
    /// Of the volume's writes that begin within `starts`.
    fn keys(volume: VolumeId, starts: Range<u64>) -> Range<Receipt> {
        Receipt { volume, offset: starts.start, read: None }..Receipt {
            volume,
            offset: starts.end,
            read: None,
        }
    }

    pub fn overlaps(&self, volume: VolumeId, bytes: &Range<u64>) -> bool {
        let last = self.0.range(Self::keys(volume, 0..bytes.end)).next_back();
        last.is_some_and(|(_, write)| write.end > bytes.start)
    }

    /// Notes that a request starts, and returns its receipt if it is a write.
    pub fn begin(
        &mut self,
        volume: VolumeId,
        client: ClientId,
        request: &Request,
    ) -> Option<Receipt> {
        let bytes = request.bytes().filter(|_| request.is_write())?;
        assert!(!self.overlaps(volume, &bytes), "a write started over an unanswered one");
        let receipt = Receipt { volume, offset: bytes.start, read: None };
        self.0.insert(receipt, OpenWrite { end: bytes.end, client, outcome: None });
        Some(receipt)
    }

    pub fn note_outcome(&mut self, receipt: Receipt, outcome: Result<(), Error>) {
        self.0.get_mut(&receipt).expect("it is answered once").outcome = Some(outcome);
    }

    pub fn end(&mut self, receipt: Receipt) -> Option<OpenWrite> {
        self.0.remove(&receipt)
    }

    /// A client that has gone confirms nothing. Its unfinished writes end when they complete.
    pub fn forget_answers_to(&mut self, volume: VolumeId, client: ClientId) {
        let is_answer = |_: &_, it: &mut OpenWrite| it.client == client && it.outcome.is_some();
        self.0.extract_if(Self::keys(volume, 0..u64::MAX), is_answer).for_each(drop);
    }
}
