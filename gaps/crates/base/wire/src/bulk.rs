//! The guests' data in a message, which travels behind it and is never copied into a frame.
//!
//! Invariant: only data whose keyed checksums stay in the message, and which its receiver verifies
//! before any use, is bulk. That is why a frame's own checksum can leave it out.

use std::mem;

use bytes::Bytes;
use holdfast_block::{BLOCK_BYTES, Block, Content};

use crate::Message;
use crate::peer::{Body, Envelope, Operation, Order};
use crate::stream::{Reply, Request, ToLane, ToPrimary};

enum Place<'a> {
    Write(&'a mut Bytes),
    Read(&'a mut [Block]),
}

impl Message {
    /// Moves the data out, part by part.
    pub fn take_bulk(&mut self, mut take: impl FnMut(Bytes)) {
        match self.place() {
            Some(Place::Write(bytes)) if !bytes.is_empty() => take(mem::take(bytes)),
            Some(Place::Read(blocks)) => {
                let has_whole_blocks = data(blocks).all(|bytes| bytes.len() == BLOCK_BYTES);
                data(blocks).filter(|_| has_whole_blocks).for_each(|bytes| take(mem::take(bytes)));
            }
            _ => {}
        }
    }

    /// Puts back what [`Self::take_bulk`] took. Returns whether it fits the message.
    pub fn put_bulk(&mut self, mut bulk: Bytes) -> bool {
        match self.place() {
            Some(Place::Write(bytes)) => mem::replace(bytes, bulk).is_empty(),
            Some(Place::Read(blocks)) => {
                let fill = |bytes: &mut Bytes| {
                    bulk.len() >= BLOCK_BYTES
                        && mem::replace(bytes, bulk.split_to(BLOCK_BYTES)).is_empty()
                };
                data(blocks).all(fill) && bulk.is_empty()
            }
            None => false,
        }
    }

    fn place(&mut self) -> Option<Place<'_>> {
        match self {
            Self::ToPrimary(ToPrimary { request: Request::Write(write), .. }) => {
                Some(Place::Write(&mut write.payload.as_mut()?.bytes))
            }
            Self::Peer(Envelope {
                body:
                    Body::Order {
                        order: Order::Append { operation: Operation::Write { payload, .. }, .. },
                        ..
                    },
                ..
            }) => Some(Place::Write(&mut payload.bytes)),
            Self::ToLane(ToLane { reply: Reply::Blocks { blocks, .. }, .. }) => {
                Some(Place::Read(blocks))
            }
            _ => None,
        }
    }
}

fn data(blocks: &mut [Block]) -> impl Iterator<Item = &mut Bytes> {
    blocks.iter_mut().filter_map(|block| match &mut block.content {
        Content::Data { bytes, .. } => Some(bytes),
        _ => None,
    })
}
