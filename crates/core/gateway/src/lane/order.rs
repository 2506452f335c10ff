//! The order of overlapping requests, kept so that a write which is sent twice does no harm.
//!
//! Invariant: no read or write starts while it overlaps an earlier write whose answer has not left
//! the gateway. A client resends a write for which it has no answer, whole, although part of it may
//! have taken effect. Nobody has seen that part or written over it, so the repeat changes nothing.

use std::ops::Range;

use holdfast_block::VolumeId;

use super::Lane;
use super::table::{OpenWrite, overlap};
use crate::context::Rare;
use crate::guest::NOBODY;
use crate::retention::Remains;
use crate::stream::{Caller, ClientCall, Waiting};
use crate::{Completion, Error, Receipt, Request};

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
            let table = self.tables.entry(id).or_default();
            if table.is_written(&part.bytes) {
                continue;
            }
            let (offset, length) = (part.bytes.start, (part.bytes.end - part.bytes.start) as u32);
            let request = match part.data.clone() {
                Some(data) => Request::Write { offset, data, fua: true },
                None => Request::zero(offset, length, true),
            };
            let stamp = self.cx.meter.arrive(self.cx.now, id, &request);
            let receipt = table.open((id, NOBODY), &request, 0);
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

    /// Drain it after `advance`.
    pub fn poll_completion(&mut self) -> Option<Completion> {
        while let Some(completion) = self.cx.completions.pop_front() {
            let is_awaited = self.clients.contains_key(&completion.client);
            if let Some(receipt) = completion.receipt {
                let outcome = completion.result.as_ref().map(drop).map_err(|&error| error);
                if receipt.read.is_none() {
                    self.table(receipt.volume).note_outcome(receipt, outcome);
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
        let Some(table) = self.tables.get_mut(&receipt.volume) else { return };
        let write = table.close(receipt);
        if table.parked().is_empty() {
            return;
        }
        let is_refused =
            |it: &OpenWrite| it.outcome == Some(Err(Error::NoSpace)) && it.client != NOBODY;
        if let Some(write) = write.filter(is_refused) {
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
        for Waiting { caller, request } in self.table(volume).take_parked() {
            let is_write = request.is_write();
            match request.bytes().filter(|_| is_write || caller.waits_for_space) {
                Some(own)
                    if refused.iter().any(|it| (it.1 || is_write) && overlap(&it.0, &own)) =>
                {
                    self.cx.rare.count(Rare::FollowerRefused);
                    caller.answer(&mut self.cx, Err(Error::NoSpace));
                    refused.push((own, is_write));
                }
                _ => self.table(volume).park(Waiting { caller, request }),
            }
        }
    }
}
