//! The data that checked clients write.
//!
//! Invariant: every sector names its volume, its place and its write, and the rest of it follows
//! from those three, so any sector can be identified, or found corrupt, by looking at it alone.

use serde::{Deserialize, Serialize};

use crate::{OpId, SECTOR};

const HEADER_WORDS: usize = 3;
const BODY_WORDS: usize = SECTOR as usize / 8 - HEADER_WORDS;

/// Makes the words of a body differ from each other, so that shifted data does not verify.
const WHITENING: [u64; BODY_WORDS] = {
    let mut words = [0; BODY_WORDS];
    let mut index = 0;
    while index < BODY_WORDS {
        words[index] = mix(index as u64);
        index += 1;
    }
    words
};

/// What one sector of a read turned out to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Seen {
    Zeros,
    Write(OpId),
    /// Intact data that belongs to another volume or another place.
    Misplaced {
        same_volume: bool,
        sector: u64,
    },
    Garbage,
}

/// Names a write among those of all volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub volume: u64,
    pub write: OpId,
}

pub(crate) struct Garbage;

/// The finaliser of SplitMix64.
const fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn body_seed([volume, sector, write]: [u64; HEADER_WORDS]) -> u64 {
    mix(mix(mix(volume) ^ sector) ^ write)
}

pub(crate) fn fill(volume: u64, first_sector: u64, write: OpId, payload: &mut [u8]) {
    for (bytes, sector) in payload.chunks_exact_mut(SECTOR as usize).zip(first_sector..) {
        let header = [volume, sector, u64::from(write.0)];
        let seed = body_seed(header);
        let (head, body) = bytes.as_chunks_mut::<8>().0.split_at_mut(HEADER_WORDS);
        for (word, value) in head.iter_mut().zip(header) {
            *word = value.to_le_bytes();
        }
        for (word, whitening) in body.iter_mut().zip(WHITENING) {
            *word = (seed ^ whitening).to_le_bytes();
        }
    }
}

/// Who wrote `bytes`, and to which sector. `None` if they are zeros.
pub(crate) fn stamp(bytes: &[u8]) -> Result<Option<(Stamp, u64)>, Garbage> {
    let words = bytes.as_chunks::<8>().0;
    let header = [0, 1, 2].map(|index| u64::from_le_bytes(words[index]));
    let body = words[HEADER_WORDS..].iter().map(|word| u64::from_le_bytes(*word));
    if header == [0; HEADER_WORDS] && body.clone().fold(0, |any, word| any | word) == 0 {
        return Ok(None);
    }
    let seed = body_seed(header);
    let wrong_bits = body.zip(WHITENING).fold(0, |any, (word, white)| any | (word ^ white ^ seed));
    match u32::try_from(header[2]) {
        Ok(write) if wrong_bits == 0 => {
            Ok(Some((Stamp { volume: header[0], write: OpId(write) }, header[1])))
        }
        _ => Err(Garbage),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identify(volume: u64, sector: u64, bytes: &[u8]) -> Seen {
        crate::History::new("any", volume).identify(sector, bytes)
    }

    #[test]
    fn any_flipped_bit_makes_a_sector_garbage() {
        let mut sector = [0; SECTOR as usize];
        fill(0, 0, OpId(0), &mut sector);
        assert_eq!(identify(0, 0, &sector), Seen::Write(OpId(0)));
        for bit in 0..sector.len() * 8 {
            let mut damaged = sector;
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(identify(0, 0, &damaged), Seen::Garbage, "bit {bit}");
        }
    }

    #[test]
    fn a_sector_knows_where_it_belongs() {
        let mut sector = [0; SECTOR as usize];
        assert_eq!(identify(1, 2, &sector), Seen::Zeros);
        fill(1, 2, OpId(3), &mut sector);
        assert_eq!(identify(1, 9, &sector), Seen::Misplaced { same_volume: true, sector: 2 });
        assert_eq!(identify(9, 2, &sector), Seen::Misplaced { same_volume: false, sector: 2 });
    }
}
