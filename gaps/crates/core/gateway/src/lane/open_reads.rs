//! The reads that have started, and whose answers have not been delivered.
//!
//! Invariant: a client's write does not start while it overlaps one of that client's. If the answer were lost,
//! the client would send the read again, and see the later write. No client holds up another in this way.

use std::collections::BTreeMap;

use holdfast_block::VolumeId;

use crate::{ClientId, MAX_DATA_BYTES, Receipt, Request};

#[derive(Default)]
pub struct OpenReads {
    /// By client, start and number.
    ends: BTreeMap<(ClientId, u64, u64), u64>,
    last_number: u64,
}

impl OpenReads {
    pub fn hold_up(&self, client: ClientId, request: &Request) -> bool {
        request.changed_bytes().is_some_and(|bytes| {
            let earliest = bytes.start.saturating_sub(MAX_DATA_BYTES.into());
            let mut near = self.ends.range((client, earliest, 0)..(client, bytes.end, 0));
            near.any(|(_, &end)| end > bytes.start)
        })
    }

    /// Notes that a request starts, and returns its receipt if it is a read.
    pub fn begin(
        &mut self,
        volume: VolumeId,
        client: ClientId,
        request: &Request,
    ) -> Option<Receipt> {
        let bytes = request.bytes().filter(|_| matches!(request, Request::Read { .. }))?;
        self.last_number += 1;
        self.ends.insert((client, bytes.start, self.last_number), bytes.end);
        Some(Receipt { volume, offset: bytes.start, read: Some((client, self.last_number)) })
    }

    /// Returns whether it was an open read's.
    pub fn end(&mut self, Receipt { offset, read, .. }: Receipt) -> bool {
        read.and_then(|(client, number)| self.ends.remove(&(client, offset, number))).is_some()
    }

    pub fn forget(&mut self, client: ClientId) {
        let own = (client, 0, 0)..=(client, u64::MAX, u64::MAX);
        self.ends.extract_if(own, |_, _| true).for_each(drop);
    }
}
