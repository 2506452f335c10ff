//! The virtio disk: what it offers, and what its requests mean. It makes no system call.
//!
//! Invariant: a guest that cannot flush has every write made durable before it is answered, and a
//! guest that can has no way to tell us that it will stop.

use std::mem::offset_of;

use holdfast_request::Data;
pub use holdfast_request::SECTOR_BYTES;
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};
use vm_memory::GuestAddress;

use crate::memory::Memory;
use crate::ring::{Buffers, Chain, LongChain};
use crate::{Command, Error};

/// The protocol has eight bits for a ring's number.
pub const MAX_RINGS: u16 = 256;
const MAX_DATA_BYTES: usize = holdfast_request::MAX_DATA_BYTES as usize;
/// With its header and status, a request then fits QEMU's usual ring even with no indirect table.
const MAX_SEGMENTS: u32 = 126;
const MAX_SEGMENT_BYTES: u32 = MAX_DATA_BYTES as u32 / 128;
const MAX_ZEROED_SECTORS: u32 = (1 << 30) / SECTOR_BYTES as u32;
const SECTORS_PER_BLOCK: u16 = 8;

#[derive(Clone, Debug)]
pub struct Disk {
    /// For the log.
    pub name: String,
    /// The guest sees its first 20 bytes.
    pub serial: String,
    pub size_bytes: u64,
    pub read_only: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    Data(Data),
    Failed,
    Unsupported,
}

/// Where a request's outcome goes.
pub struct Reply {
    data: Buffers,
    status: GuestAddress,
    _long: Option<LongChain>,
}

impl Disk {
    /// The switch for the write cache is left out on purpose. QEMU tells only the gateway of the
    /// moment that a guest has turned it off, so after a restart or a migration we would cache the
    /// writes of a guest that no longer flushes.
    pub(crate) fn features(&self) -> u64 {
        let always = [
            VIRTIO_F_VERSION_1,
            VIRTIO_RING_F_EVENT_IDX,
            VIRTIO_RING_F_INDIRECT_DESC,
            VIRTIO_BLK_F_SIZE_MAX,
            VIRTIO_BLK_F_SEG_MAX,
            VIRTIO_BLK_F_BLK_SIZE,
            VIRTIO_BLK_F_TOPOLOGY,
            VIRTIO_BLK_F_MQ,
            VIRTIO_BLK_F_FLUSH,
        ];
        let access: &[u32] = match self.read_only {
            true => &[VIRTIO_BLK_F_RO],
            false => &[VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES],
        };
        always.iter().chain(access).map(|bit| 1 << bit).sum()
    }

    pub(crate) fn config_space(&self) -> [u8; 256] {
        let mut space = [0; 256];
        macro_rules! set {
            ($($field:ident: $value:expr,)*) => {$(
                let bytes = $value.to_le_bytes();
                space[offset_of!(virtio_blk_config, $field)..][..bytes.len()].copy_from_slice(&bytes);
            )*};
        }
        set! {
            capacity: self.size_bytes / SECTOR_BYTES,
            size_max: MAX_SEGMENT_BYTES,
            seg_max: MAX_SEGMENTS,
            blk_size: SECTOR_BYTES as u32,
            physical_block_exp: SECTORS_PER_BLOCK.ilog2() as u8,
            min_io_size: SECTORS_PER_BLOCK,
            wce: 1_u8,
            num_queues: MAX_RINGS,
            max_discard_sectors: MAX_ZEROED_SECTORS,
            max_discard_seg: 1_u32,
            discard_sector_alignment: u32::from(SECTORS_PER_BLOCK),
            max_write_zeroes_sectors: MAX_ZEROED_SECTORS,
            max_write_zeroes_seg: 1_u32,
            write_zeroes_may_unmap: 1_u8,
        }
        space
    }

    /// Gives the command, or else the outcome of a request that needs none.
    pub(crate) fn parse(
        &self,
        memory: &Memory,
        agreed_features: u64,
        Chain { readable, writable, status, long }: Chain,
    ) -> (Result<Command, Outcome>, Reply) {
        let can_flush = agreed_features & 1 << VIRTIO_BLK_F_FLUSH != 0;
        let fua = !can_flush;
        let command = self.command(memory, readable, &writable, fua);
        (command, Reply { data: writable, status, _long: long })
    }

    fn command(
        &self,
        memory: &Memory,
        mut readable: Buffers,
        writable: &Buffers,
        fua: bool,
    ) -> Result<Command, Outcome> {
        let header = u128::from_le_bytes(readable.take(memory).ok_or(Outcome::Failed)?);
        let (kind, sector) = (header as u32, (header >> 64) as u64);
        match (kind, readable.length(), writable.length()) {
            (VIRTIO_BLK_T_IN, 0, length @ ..=MAX_DATA_BYTES) if writable.are_in(memory) => {
                Ok(Command::Read { offset: self.offset(sector, length)?, length: length as u32 })
            }
            (VIRTIO_BLK_T_OUT, length @ ..=MAX_DATA_BYTES, 0)
                if !self.read_only && readable.are_in(memory) =>
            {
                let offset = self.offset(sector, length)?;
                let data = readable.copy_out(memory).ok_or(Outcome::Failed)?.into();
                Ok(Command::Write { offset, data, fua })
            }
            (VIRTIO_BLK_T_FLUSH, _, _) => Ok(Command::Flush),
            (VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES, 16, 0) if !self.read_only => {
                let range = u128::from_le_bytes(readable.take(memory).ok_or(Outcome::Failed)?);
                let (sector, sectors, flags) =
                    (range as u64, (range >> 64) as u32, (range >> 96) as u32);
                let may_unmap = u32::from(kind == VIRTIO_BLK_T_WRITE_ZEROES);
                if flags & !(may_unmap * VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP) != 0 {
                    return Err(Outcome::Unsupported);
                } else if sectors > MAX_ZEROED_SECTORS {
                    return Err(Outcome::Failed);
                }
                let length = sectors * SECTOR_BYTES as u32;
                let make = if kind == VIRTIO_BLK_T_DISCARD { Command::trim } else { Command::zero };
                Ok(make(self.offset(sector, length as usize)?, length, fua))
            }
            (VIRTIO_BLK_T_GET_ID, _, _) => {
                let padded = self.serial.bytes().chain(std::iter::repeat(0));
                Err(Outcome::Data(Vec::from_iter(padded.take(VIRTIO_BLK_ID_BYTES as usize)).into()))
            }
            (VIRTIO_BLK_T_IN | VIRTIO_BLK_T_OUT, _, _)
            | (VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES, _, _) => Err(Outcome::Failed),
            _ => Err(Outcome::Unsupported),
        }
    }

    fn offset(&self, sector: u64, length: usize) -> Result<u64, Outcome> {
        let length = length as u64;

        let fits = |at: &u64| at.checked_add(length).is_some_and(|end| end <= self.size_bytes);
        match sector.checked_mul(SECTOR_BYTES).filter(fits) {
            Some(_) if length == 0 => Err(Outcome::Done),
            Some(offset) if length.is_multiple_of(SECTOR_BYTES) => Ok(offset),
            _ => Err(Outcome::Failed),
        }
    }
}

impl Reply {
    /// Returns how many bytes it wrote.
    pub fn write(&self, memory: &Memory, outcome: &Outcome) -> Result<u32, Error> {
        let (status, length) = match outcome {
            Outcome::Done => (VIRTIO_BLK_S_OK, 0),
            Outcome::Data(data) => match self.data.fill(memory, data)? {
                Some(length) => (VIRTIO_BLK_S_OK, length as u32),
                None => (VIRTIO_BLK_S_IOERR, 0),
            },
            Outcome::Failed => (VIRTIO_BLK_S_IOERR, 0),
            Outcome::Unsupported => (VIRTIO_BLK_S_UNSUPP, 0),
        };
        memory.write(self.status, &[status as u8])?;
        Ok(length + 1)
    }
}
