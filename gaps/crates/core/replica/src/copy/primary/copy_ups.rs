//! The writes of one stream that copy a clone's parents into its layer 0.
//!
//! Invariant: only a write whose proof holds is numbered, and a receipt covers only durable ones.

use std::collections::{BTreeMap, VecDeque};

use holdfast_block::{Content, OBJECT_BLOCKS, VolumeId};
use holdfast_map::{CopyReceipt, ProvenCopy};

use crate::context::Context;

#[derive(Default)]
pub struct CopyUps {
    /// The queued writes whose proofs hold, by their numbers in the stream.
    pub proven: BTreeMap<u64, ProvenCopy>,
    /// How far the copying will have got when each write that is under way is durable.
    under_way: VecDeque<(u64, u64)>,
    up_to: u64,
    /// Those that have overtaken a write to the same object, which was waiting for a guest's request.
    early: Vec<ProvenCopy>,
}

impl CopyUps {
    /// The write is about to be numbered. Returns its markers of loss.
    pub fn begin(&mut self, number: u64) -> Vec<(u16, Content)> {
        let mut copy =
            self.proven.remove(&number).expect("only what is proven lies beneath a seal");
        let markers = std::mem::take(&mut copy.markers);
        self.early.truncate(OBJECT_BLOCKS.into());
        self.early.insert(self.early.partition_point(|it| it.span.start < copy.span.start), copy);
        self.early.retain(|copy| {
            self.up_to = copy.extend(self.up_to);
            self.up_to < copy.span.start
        });
        self.under_way.push_back((number, self.up_to));
        markers
    }

    /// A new receipt, if the stream's writes up to `durable` have earned one.
    pub fn receipt(
        &mut self,
        cx: &Context,
        clone: (VolumeId, u64),
        durable: u64,
    ) -> Option<CopyReceipt> {
        let count = self.under_way.partition_point(|&(number, _)| number <= durable);
        let (_, up_to) = self.under_way.drain(..count).next_back()?;
        Some(cx.shared.permits.copy_receipt(cx.group(), clone, up_to))
    }
}
