//! The order of overlapping requests, kept so that a write which is sent twice does no harm.
//!
//! Invariant: no read or write starts while it overlaps an earlier write whose answer has not left
//! the gateway. A client resends a write for which it has no answer, whole, although part of it may
//! have taken effect. Nobody has seen that part or written over it, so the repeat changes nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use holdfast_block::VolumeId;

use super::Lane;
use crate::context::Rare;
use crate::migration::Waiting;
use crate::retention::Remains;
use crate::volume::{Caller, ClientCall};
use crate::{ClientId, Completion, Error, Request};

/// A request may overtake this many that have to wait. The bound keeps each decision cheap.
const MAX_OVERTAKEN: usize = 32;

/// Stands for the clients of an earlier process, and others that have left a write half done.
const NOBODY: ClientId = ClientId(u64::MAX);

/// Comes with the answer to a write. Give it to [`Lane::confirm_delivery`] once the answer is in the
/// client's socket or ring, where it would outlive this process. Over TCP that is at the client's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt {
    volume: VolumeId,
    offset: u64,
}

/// The writes that have started, and whose answers have not been delivered. No two overlap.
#[derive(Default)]
pub struct OpenWrites(BTreeMap<Receipt, OpenWrite>);

struct OpenWrite {
    end: u64,
    client: ClientId,
    /// Absent until its completion has been polled.
    outcome: Option<Result<(), Error>>,
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

/// Whether it matters which of the two goes first.
fn conflict(a: &Request, b: &Request) -> bool {
    (a.is_write() || b.is_write()) && a.bytes().zip(b.bytes()).is_some_and(|(a, b)| overlap(&a, &b))
}

impl OpenWrites {
    /// Of the volume's writes that begin within `starts`.
    fn keys(volume: VolumeId, starts: Range<u64>) -> Range<Receipt> {
        Receipt { volume, offset: starts.start }..Receipt { volume, offset: starts.end }
    }

    fn overlaps(&self, volume: VolumeId, bytes: &Range<u64>) -> bool {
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
        let receipt = Receipt { volume, offset: bytes.start };
        self.0.insert(receipt, OpenWrite { end: bytes.end, client, outcome: None });
        Some(receipt)
    }

    /// A client that has gone confirms nothing. Its unfinished writes end when they complete.
    pub fn forget_answers_to(&mut self, volume: VolumeId, client: ClientId) {
        let is_answer = |_: &_, it: &mut OpenWrite| it.client == client && it.outcome.is_some();
        self.0.extract_if(Self::keys(volume, 0..u64::MAX), is_answer).for_each(drop);
    }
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
                None => Request::Zero { offset, length, fua: true },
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
                let write = self.open_writes.0.get_mut(&receipt).expect("it is answered once");
                write.outcome = Some(completion.result.as_ref().map(drop).map_err(|&error| error));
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
        let Some(write) = self.open_writes.0.remove(&receipt) else { return };
        if write.outcome == Some(Err(Error::NoSpace)) && write.client != NOBODY {
            self.refuse_followers(receipt.volume, receipt.offset..write.end);
        }
        self.unpark(receipt.volume);
        self.finish_parent_reads();
    }

    /// A write that found no space will be tried again. The writes that were waiting for it fail
    /// too, and so are tried after it; if they went ahead, it would land on top of them.
    fn refuse_followers(&mut self, volume: VolumeId, bytes: Range<u64>) {
        let mut refused = vec![bytes];
        for Waiting { caller, request } in self.parked.take(volume) {
            match request.bytes().filter(|_| request.is_write()) {
                Some(own) if refused.iter().any(|it| overlap(it, &own)) => {
                    self.cx.rare.count(Rare::FollowerRefused);
                    caller.answer(&mut self.cx, Err(Error::NoSpace));
                    refused.push(own);
                }
                _ => self.parked.push(volume, Waiting { caller, request }),
            }
        }
    }
}
