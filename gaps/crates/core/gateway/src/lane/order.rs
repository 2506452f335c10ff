//! The order of overlapping requests, kept so that a write which is sent twice does no harm.
//!
//! Invariant: no read or write starts while it overlaps an earlier write whose answer has not left
//! the gateway. A client resends a write for which it has no answer, whole, although part of it may
//! have taken effect. Nobody has seen that part or written over it, so the repeat changes nothing.

use std::ops::Range;

use holdfast_block::VolumeId;

use super::Lane;
use crate::context::Rare;
use crate::guest::NOBODY;
use crate::retention::Remains;
use crate::stream::{Caller, ClientCall, Waiting};
use crate::{Completion, Error, Receipt, Request};

/// A request may overtake this many that have to wait. The bound keeps each decision cheap.
const MAX_OVERTAKEN: usize = 32;

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

/// Whether it matters which of the two goes first.
fn conflict(a: &Request, b: &Request) -> bool {
    (a.is_write() || b.is_write()) && a.bytes().zip(b.bytes()).is_some_and(|(a, b)| overlap(&a, &b))
}

impl Lane {
    /// Takes on what an earlier process left.
    pub(super) fn inherit(&mut self, id: VolumeId, remains: Remains) {
        self.with_volume(id, |volume, cx| volume.inherit(cx, remains));
        self.finish_half_done(id, false);
    }

    /// Tries to finish the writes that are half done, and are awaited or have lost their clients. Each
    /// try comes before any request that overlaps it, like a write of a client that has hung up.
    pub(super) fn finish_half_done(&mut self, id: VolumeId, only_awaited: bool) {
        let parts = self.with_volume(id, |volume, cx| volume.due_parts(cx, only_awaited));
        for part in parts.unwrap_or_default() {
            if self.open_writes.overlaps(id, &part.bytes) {
                continue;
            }
            let (offset, length) = (part.bytes.start, (part.bytes.end - part.bytes.start) as u32);
            let request = match part.data.clone() {
                Some(data) => Request::Write { offset, data, fua: true },
                None => Request::zero(offset, length, true),
            };
            let stamp = self.cx.meter.arrive(self.cx.now, id, &request);
            let receipt = self.open_writes.begin(id, NOBODY, &request);
            let caller = ClientCall {
                client: NOBODY,
                tag: 0,
                stamp,
                receipt,
                pin: None,
                waits_for_space: true,
            };
            self.with_volume(id, |volume, cx| {
                volume.finish_orphan(cx, Caller::Client(caller), &part)
            });
        }
    }

    /// Whether the request must be parked behind an earlier one.
    pub(super) fn must_follow(&self, volume: VolumeId, request: &Request) -> bool {
        let Some(bytes) = request.bytes() else { return false };
        let mut parked = self.parked.of(volume).enumerate();
        self.open_writes.overlaps(volume, &bytes)
            || parked.any(|(place, it)| place >= MAX_OVERTAKEN || conflict(&it.request, request))
    }

    /// Drain it after `advance`.
    pub fn poll_completion(&mut self) -> Option<Completion> {
        while let Some(completion) = self.cx.completions.pop_front() {
            let is_awaited = self.clients.contains_key(&completion.client);
            if let Some(receipt) = completion.receipt {
                let outcome = completion.result.as_ref().map(drop).map_err(|&error| error);
                if receipt.read.is_none() {
                    self.open_writes.note_outcome(receipt, outcome);
                }
                if !is_awaited {
                    self.confirm_delivery(receipt);
                }
            }
            if is_awaited {
                return Some(completion);
            }
        }
        None
    }

    /// Starts the requests that waited for this answer, so the lane may have more to say afterwards.
    /// The receipts of a client that has disconnected are void.
    pub fn confirm_delivery(&mut self, receipt: Receipt) {
        if self.open_reads.end(receipt) {
            self.unpark(receipt.volume);
            return self.finish_parent_reads();
        }
        let Some(write) = self.open_writes.end(receipt) else { return };
        if write.outcome == Some(Err(Error::NoSpace)) && write.client != NOBODY {
            self.refuse_followers(receipt.volume, receipt.offset..write.end);
        }
        self.unpark(receipt.volume);
        self.finish_parent_reads();
    }

    /// A write that found no space will be tried again. The writes that were waiting for it fail
    /// too, and so are tried after it; if they went ahead, it would land on top of them. So do the
    /// reads of a client that tries them again itself.
    fn refuse_followers(&mut self, volume: VolumeId, bytes: Range<u64>) {
        let mut refused = vec![(bytes, true)];
        for Waiting { caller, request } in self.parked.take(volume) {
            let is_write = request.is_write();
            match request.bytes().filter(|_| is_write || caller.waits_for_space) {
                Some(own)
                    if refused.iter().any(|it| (it.1 || is_write) && overlap(&it.0, &own)) =>
                {
                    self.cx.rare.count(Rare::FollowerRefused);
                    caller.answer(&mut self.cx, Err(Error::NoSpace));
                    refused.push((own, is_write));
                }
                _ => self.parked.push(volume, Waiting { caller, request }),
            }
        }
    }
}
