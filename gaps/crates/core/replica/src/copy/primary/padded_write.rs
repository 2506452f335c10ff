//! The primary's part in a write that begins or ends inside a block.
//!
//! Invariant: only whole blocks are ever numbered. A padded write is merged with exactly the blocks
//! that its gateway is sent, or else it is dropped.

use holdfast_block::{Block, Payload};
use holdfast_wire::stream::{ParentRelation, Write};

use crate::context::{Context, Rare};

/// A write that was acknowledged has been merged already, and a copy of a parent needs no merge.
pub fn is_sound(write: &Write) -> bool {
    write.merge.as_ref().is_none_or(|merge| {
        merge.padding.fits(write.extent)
            && write.payload.is_some()
            && !write.acknowledged
            && write.parent_relation != ParentRelation::CopyUp
    })
}

/// Replaces the write's padding with what the read of its ends has `found`. Returns `false` if that
/// cannot be done, which the gateway can tell from the same blocks.
pub fn merge(cx: &mut Context, write: &mut Write, found: &[Block]) -> bool {
    let merge = write.merge.take().expect("only a padded write has its ends read");
    let (extent, key) = (write.extent, &cx.local.store.identity().key);
    let payload = write.payload.as_mut().expect("a padded write has data");
    // The new checksums would vouch for whatever the old ones had failed to.
    let is_intact = |(index, block): (u16, &Block)| block.is_intact(key, extent.object, index);
    if !merge.padding.blocks(extent).iter().zip(found).all(is_intact) {
        return false;
    }
    let Ok(merged) = merge.padding.merge(extent, &payload.bytes, found, merge.has_parents) else {
        cx.count(Rare::PaddedWriteDropped);
        return false;
    };
    *payload = Payload::checksummed(key, extent, merged);
    cx.count(Rare::PaddedWriteMerged);
    true
}
