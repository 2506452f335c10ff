//! The part of a guest's request that one message can carry.
//!
//! Invariant: a piece lies within one object, and a patch within one block.

use std::sync::Arc;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Block, ChecksumKey, Content, Extent, LayerId, Payload};
use holdfast_plant::planted;

use crate::volume::{Beneath, RequestKey};
use crate::{GuestId, Origin};

pub struct Piece {
    pub request: RequestKey,
    pub extent: Extent,
    pub work: Work,
    /// How many answers to it have failed their checksums.
    pub bad_answers: u8,
    /// It began as a patch.
    pub merged: bool,
    /// Only for work that reads, and for zeros until a clone's parents have been asked about them.
    pub beneath: Option<Arc<Beneath>>,
    /// A clone's parents are being asked what they have in its place.
    pub awaits_parents: bool,
    /// It is zeros, and they may have data there.
    pub covers_parents: bool,
    /// It seems to be part of an append to a log, so a commit is waiting for it.
    pub is_append: bool,
}

#[derive(Clone)]
pub enum Work {
    Read {
        with_data: bool,
        reader: Origin,
    },
    /// Whole blocks. Without data, zeros.
    Write {
        data: Option<Bytes>,
        ack: Ack,
    },
    /// Less than a block. It reads the block, and then becomes a write.
    Patch {
        at: usize,
        data: Bytes,
        ack: Ack,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ack {
    /// Once every counted copy holds it and it has been retained for this guest.
    WhenHeld(GuestId),
    WhenDurable,
    /// Likewise, but only to slow a burst down. The primary still reports when it is held, so that
    /// the stream's window goes on timing the network and not the drives.
    Paced,
    /// Likewise, but the write is the gateway's own, and copies a clone's parents.
    CopyUp,
}

/// What a write puts in its blocks.
pub enum Contents {
    Data(Payload),
    Zeros {
        /// A clone's parents may have data in their place.
        covers_parents: bool,
    },
}

impl Contents {
    pub fn payload(&self) -> Option<&Payload> {
        match self {
            Self::Data(payload) => Some(payload),
            Self::Zeros { .. } => None,
        }
    }

    pub fn covers_parents(&self) -> bool {
        matches!(self, Self::Zeros { covers_parents: true })
    }
}

impl Work {
    pub fn moves_data(&self) -> bool {
        !matches!(self, Self::Read { with_data: false, .. } | Self::Write { data: None, .. })
    }
}

pub fn overlap(a: Extent, b: Extent) -> bool {
    a.object.index == b.object.index && a.first < b.first + b.count && b.first < a.first + a.count
}

impl Piece {
    pub fn new(
        request: RequestKey,
        extent: Extent,
        work: Work,
        beneath: &Option<Arc<Beneath>>,
    ) -> Self {
        assert!(extent.is_valid(), "a piece must lie within one object");
        match &work {
            Work::Patch { at, data, .. } => {
                assert!(extent.count == 1 && at + data.len() <= BLOCK_BYTES)
            }
            Work::Write { data: Some(data), .. } => {
                assert_eq!(data.len(), usize::from(extent.count) * BLOCK_BYTES)
            }
            Work::Write { data: None, .. } | Work::Read { .. } => {}
        }
        let is_needed = |beneath: &&Arc<Beneath>| match &work {
            Work::Write { data, .. } => data.is_none() && beneath.sources.is_some(),
            _ => true,
        };
        let beneath = beneath.as_ref().filter(is_needed).cloned();
        Self {
            request,
            extent,
            work,
            bad_answers: 0,
            merged: false,
            beneath,
            awaits_parents: false,
            covers_parents: false,
            is_append: false,
        }
    }

    pub fn is_read(&self) -> bool {
        matches!(self.work, Work::Read { .. })
    }

    /// Whether it is a guest's, and for a lower layer.
    pub fn is_below(&self, layer: LayerId) -> bool {
        self.extent.object.layer < layer
            && !matches!(self.work, Work::Write { ack: Ack::CopyUp, .. })
    }

    /// Whether it matters which of the two goes first.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        overlap(self.extent, other.extent) && !(self.is_read() && other.is_read())
    }

    /// Its share of the stream's window.
    pub fn window_blocks(&self) -> u32 {
        if self.work.moves_data() { self.extent.count.into() } else { 1 }
    }

    /// Whether `blocks` is an intact answer to this read or patch.
    pub fn accepts(&self, key: &ChecksumKey, blocks: &[Block]) -> bool {
        let intact = |(index, block): (u16, &Block)| match &block.content {
            Content::Data { checksum, bytes } if self.work.moves_data() => {
                bytes.len() == BLOCK_BYTES
                    && (key.of_block(self.extent.object, index, bytes) == *checksum
                        || planted("read-not-verified"))
            }
            _ => true,
        };
        blocks.len() == usize::from(self.extent.count)
            && self.extent.indices().zip(blocks).all(intact)
    }

    /// Turns a patch into a write of the whole block. No `base` means zeros.
    pub fn merge(&mut self, base: Option<&Bytes>) {
        let Work::Patch { at, data, ack } = &self.work else { unreachable!("only patches merge") };
        let mut block = base.map_or_else(|| vec![0; BLOCK_BYTES], |base| base.to_vec());
        block[*at..][..data.len()].copy_from_slice(data);
        self.work = Work::Write { data: Some(block.into()), ack: *ack };
        (self.merged, self.beneath, self.awaits_parents) = (true, None, false);
    }
}
