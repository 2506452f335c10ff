//! The bytes of a region: chunks of one page of descriptors and fifteen pages of data.
//!
//! Invariant: each record begins with a word that is [`BLANK`] until all the rest has been stored, so
//! one committed word brings it to life and one ends it. No word is ever zero, so zeros are damage.

use holdfast_block::{BLOCK_BYTES, ChecksumKey};
use holdfast_format::{Format, Release, UnknownVersion};
use holdfast_map::MapReceipt;
use smallvec::SmallVec;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::Region;

const VERSIONS: Format = Format::new("retained-writes", &[(6, Release::ONE)]);
pub const FORMAT: u8 = VERSIONS.newest();
/// A region's first word is this and a version, which the region keeps for life.
const MAGIC: u64 = u64::from_le_bytes(*b"HFKEEP\0\0");
const VERSION_SHIFT: u32 = 56;
/// The word of a place that holds no record.
pub const BLANK: u64 = u64::from_le_bytes(*b"HF-BLANK");
pub const CHUNK_SLOTS: usize = 15;
pub const CHUNK_BYTES: usize = (CHUNK_SLOTS + 1) * BLOCK_BYTES;
/// The label comes before the first chunk's descriptors. Other chunks leave that space unused.
const LABEL_BYTES: usize = 1024;
const DESCRIPTOR_BYTES: usize = 64;
const WORD_BYTES: usize = 8;

/// Whose writes the region holds. Its word is [`first_word`], and it never changes.
#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Label {
    pub volume: U64,
    pub generation: U64,
    /// Of the gateway.
    pub tenure: U64,
    /// Padded with zeros.
    pub name: [u8; 256],
}

impl Label {
    pub fn name(&self) -> String {
        String::from_utf8_lossy(&self.name).trim_end_matches('\0').to_owned()
    }
}

/// Two places for the receipt of the newest map that the writes were made under. They are used in
/// turn, so that a kill leaves one whole. Each one's word is its revision.
const RECEIPT_OFFSETS: [usize; 2] = [512, 640];
type ReceiptBytes = [u8; 64];

/// A region that does not begin with a version passes, and is found to be damaged when it is read.
pub fn check_version(region: &dyn Region) -> Result<(), UnknownVersion> {
    let word = if region.length() < WORD_BYTES { 0 } else { word_at(region, 0) };
    version_in(word).map_or(Ok(()), |it| VERSIONS.check(&[it]))
}

pub fn first_word(release: Release) -> u64 {
    MAGIC | u64::from(VERSIONS.version(release)) << VERSION_SHIFT
}

fn version_in(word: u64) -> Option<u8> {
    (word % (1 << VERSION_SHIFT) == MAGIC).then_some((word >> VERSION_SHIFT) as u8)
}

/// The one whose shapes a labelled region has.
pub fn release_of(region: &dyn Region) -> Result<Release, Garbled> {
    let version = version_in(word_at(region, 0)).ok_or(Garbled)?;
    VERSIONS.release_of(version.into()).map_err(|_| Garbled)
}

/// Readies bytes that have been added at the end of a region.
pub fn blank_from(region: &mut dyn Region, start: usize) {
    let slots = start / CHUNK_BYTES * CHUNK_SLOTS..region.length() / CHUNK_BYTES * CHUNK_SLOTS;
    let descriptors = slots.map(|slot| Slot(slot as u32).descriptor_offset());
    let receipts = RECEIPT_OFFSETS.into_iter().filter(|_| start == 0);
    descriptors.chain(receipts).for_each(|offset| region.commit(offset, BLANK));
}

/// Does nothing if the region has a receipt that is as new.
pub fn store_receipt(region: &mut dyn Region, key: &ChecksumKey, receipt: MapReceipt) {
    let revision_at = |offset| Some(word_at(region, offset)).filter(|&it| it != BLANK);
    let mut places = RECEIPT_OFFSETS.map(|offset| (revision_at(offset).unwrap_or(0), offset));
    places.sort_unstable();
    let [(_, older), (newest, _)] = places;
    if newest < receipt.version.revision
        && let Ok(release) = release_of(region)
    {
        let mut bytes = ReceiptBytes::new_zeroed();
        let encoded = release.encode(&receipt).expect("every release has receipts");
        bytes[..encoded.len()].copy_from_slice(&encoded);
        region.commit(older, BLANK);
        store(region, key, older, receipt.version.revision, &bytes);
    }
}

pub fn load_receipt(region: &dyn Region, key: &ChecksumKey) -> Result<Option<MapReceipt>, Garbled> {
    let [first, second] = RECEIPT_OFFSETS.map(|offset| load::<ReceiptBytes>(region, key, offset));
    let newest = first?.max(second?);
    newest
        .map(|(_, bytes)| release_of(region)?.take(&bytes).map(|it| it.0).map_err(|_| Garbled))
        .transpose()
}

/// One block of data, or one run of zeros. Its word is a ticket, which rises in stream order.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Descriptor {
    pub guest: U64,
    /// The block's own checksum, made when the guest handed it over.
    pub checksum: U64,
    pub object: U32,
    pub layer: U32,
    pub first: U16,
    /// How many blocks to zero, or 0 if the slot holds data.
    pub zeros: U16,
    /// 1 if zeros may hide data of a clone's parents.
    pub covers_parents: u8,
    /// How many more blocks its piece has. They have the next tickets.
    pub following: U16,
}

/// Set in a descriptor's word, it makes that a [`Part`].
pub const STAGED: u64 = 1 << 63;

/// Marks the data of a write whose client would be told of a want of space.
pub const MAY_FAIL: u8 = 2;

/// One slot's share of a staged write. Its word is [`STAGED`] and the write's number.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Part {
    /// Of the slot's bytes.
    pub checksum: U64,
    /// These four describe the whole write. Zeros have one part, with no bytes.
    pub offset: U64,
    pub length: U32,
    pub layer: U32,
    /// 0 for zeros, and 1 or [`MAY_FAIL`] for data. Releases 1 and 2 take those two alike.
    pub has_data: u8,
    pub index: U32,
}

pub fn word_at(region: &dyn Region, offset: usize) -> u64 {
    let mut word = U64::ZERO;
    region.read(offset, word.as_mut_bytes());
    word.get()
}

/// Where one descriptor and its block live.
#[derive(Clone, Copy, Debug)]
pub struct Slot(pub u32);

pub type Slots = SmallVec<[Slot; 4]>;

impl Slot {
    fn place(self) -> (usize, usize) {
        let slot = self.0 as usize;
        (slot / CHUNK_SLOTS * CHUNK_BYTES, slot % CHUNK_SLOTS)
    }

    pub fn descriptor_offset(self) -> usize {
        let (chunk, index) = self.place();
        chunk + LABEL_BYTES + index * DESCRIPTOR_BYTES
    }

    pub fn data_offset(self) -> usize {
        let (chunk, index) = self.place();
        chunk + (index + 1) * BLOCK_BYTES
    }
}

/// The record's checksum is wrong. Kills cannot cause that, but a stray writer or bad RAM can.
pub struct Garbled;

/// Stores a record as `word`, checksum, `body`, with the word last.
pub fn store<T>(region: &mut dyn Region, key: &ChecksumKey, offset: usize, word: u64, body: &T)
where
    T: IntoBytes + Immutable,
{
    let checksum = key.of_bytes(body.as_bytes()).0 ^ word;
    region.write(offset + 2 * WORD_BYTES, body.as_bytes());
    region.commit(offset + WORD_BYTES, checksum);
    region.commit(offset, word);
}

pub fn load<T>(
    region: &dyn Region,
    key: &ChecksumKey,
    offset: usize,
) -> Result<Option<(u64, T)>, Garbled>
where
    T: FromBytes + IntoBytes + Immutable,
{
    let mut words = [U64::ZERO; 2];
    region.read(offset, words.as_mut_bytes());
    let [word, checksum] = words.map(U64::get);
    if word == BLANK {
        return Ok(None);
    }
    let mut body = T::new_zeroed();
    region.read(offset + 2 * WORD_BYTES, body.as_mut_bytes());
    let intact = key.of_bytes(body.as_bytes()).0 ^ word == checksum;
    if intact { Ok(Some((word, body))) } else { Err(Garbled) }
}

const _: () = {
    assert!(BLANK & STAGED == 0);
    assert!(2 * WORD_BYTES + size_of::<Label>() <= RECEIPT_OFFSETS[0]);
    assert!(2 * WORD_BYTES + size_of::<ReceiptBytes>() <= RECEIPT_OFFSETS[1] - RECEIPT_OFFSETS[0]);
    assert!(RECEIPT_OFFSETS[1] + 2 * WORD_BYTES + size_of::<ReceiptBytes>() <= LABEL_BYTES);
    assert!(2 * WORD_BYTES + size_of::<Descriptor>() <= DESCRIPTOR_BYTES);
    assert!(2 * WORD_BYTES + size_of::<Part>() <= DESCRIPTOR_BYTES);
    assert!(LABEL_BYTES + CHUNK_SLOTS * DESCRIPTOR_BYTES <= BLOCK_BYTES);
};

#[cfg(test)]
mod tests {
    use holdfast_golden::{fixed, values};

    use super::*;

    #[test]
    fn golden_bytes() {
        let label =
            Label { volume: 1.into(), generation: 2.into(), tenure: 3.into(), name: [4; 256] };
        let descriptor = Descriptor {
            guest: 1.into(),
            checksum: 2.into(),
            object: 3.into(),
            layer: 4.into(),
            first: 5.into(),
            zeros: 6.into(),
            covers_parents: 7,
            following: 8.into(),
        };
        let part = Part {
            checksum: 1.into(),
            offset: 2.into(),
            length: 3.into(),
            layer: 4.into(),
            has_data: 5,
            index: 6.into(),
        };
        let places = [
            Slot(17).descriptor_offset(),
            Slot(17).data_offset(),
            RECEIPT_OFFSETS[0],
            RECEIPT_OFFSETS[1],
        ];
        let parts = [
            label.as_bytes(),
            descriptor.as_bytes(),
            part.as_bytes(),
            places.as_bytes(),
            BLANK.as_bytes(),
        ];
        fixed("retained-layout", &parts.concat());
        values::<MapReceipt>("retained-receipt");
    }
}
