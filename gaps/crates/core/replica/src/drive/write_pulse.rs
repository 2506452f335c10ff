//! Noticing a drive that still answers reads, but no longer takes writes.
//!
//! A drive that has finished no write for a while is sent a *write probe*: zeros, to one of a few
//! blocks that are set aside for that. As with [reads](super::pulse), probes do not wait for each
//! other, so a drive that is merely slow keeps finishing them.
//!
//! Invariant: a drive counts as silent within a second of its last write. A probe touches nothing
//! of the store's. It never has FUA, which can take a flush of the whole cache: if that failed, the
//! error would come to the probe, and the store's next barrier could pass for a success.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::{Buffer, Completion, Operation, Request};
use holdfast_store::PROBE_ADDRESSES;

use super::pulse::{FALTERS_AFTER, PROBE_AFTER, SILENT_AFTER};

/// A probe's tag is this and its block. It is beyond those of the store and of read probes.
const FIRST_TAG: u64 = 1 << 62;

pub struct WritePulse {
    /// The blocks that no probe is writing. The last is probed next.
    free: Vec<u64>,
    probe_at: Time,
    /// When the first probe since the drive's last write was due.
    owed_since: Option<Time>,
    /// The tags of the store's writes in flight.
    writes: Vec<u64>,
}

impl WritePulse {
    pub fn new(now: Time) -> Self {
        let free = PROBE_ADDRESSES.collect();
        Self { free, probe_at: now + PROBE_AFTER, owed_since: None, writes: Vec::new() }
    }

    /// For each of the store's requests.
    pub fn note(&mut self, request: &Request) {
        if matches!(request.operation, Operation::Write { .. }) {
            self.writes.push(request.tag);
        }
    }

    pub fn poll_probe(&mut self, now: Time) -> Option<Request> {
        if now < self.probe_at {
            return None;
        }
        self.probe_at = now + PROBE_AFTER;
        self.owed_since.get_or_insert(now);
        let block = self.free.pop()?;
        assert!(PROBE_ADDRESSES.contains(&block), "a probe would overwrite the store");
        let operation = Operation::Write { block, buffer: Buffer::zeroed(1), fua: false };
        Some(Request { tag: FIRST_TAG + block, operation })
    }

    /// Returns the completion unless it is a probe's.
    pub fn handle_completion(&mut self, now: Time, completion: Completion) -> Option<Completion> {
        let is_ok = completion.result.is_ok();
        if let Some(block) = completion.tag.checked_sub(FIRST_TAG) {
            // It may be one bad sector, so the others are tried first.
            self.free.insert(if is_ok { self.free.len() } else { 0 }, block);
            self.owed_since.take_if(|_| is_ok);
            return None;
        }
        if let Some(at) = self.writes.iter().position(|&tag| tag == completion.tag) {
            self.writes.swap_remove(at);
            self.owed_since.take_if(|_| is_ok);
            if is_ok && self.free.len() == PROBE_ADDRESSES.count() {
                self.probe_at = now + PROBE_AFTER;
            }
        }
        Some(completion)
    }

    pub fn excuse(&mut self, span: Duration) {
        self.owed_since = self.owed_since.map(|since| since + span);
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.owed_since.is_some_and(|since| now - since >= SILENT_AFTER)
    }

    /// When it will be about to fall silent, unless it finishes a write first.
    pub fn falters_at(&self) -> Option<Time> {
        self.owed_since.map(|since| since + FALTERS_AFTER)
    }

    pub fn wake_at(&self, now: Time) -> Time {
        let silent_at = self.owed_since.map(|since| since + SILENT_AFTER).filter(|&at| at > now);
        silent_at.map_or(self.probe_at, |at| at.min(self.probe_at))
    }
}
