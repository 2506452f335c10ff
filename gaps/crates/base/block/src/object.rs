//! Where a block lives in a volume.
//!
//! Invariant: block indices are below [`OBJECT_BLOCKS`]; an [`Extent`] from outside the process
//! is checked with [`Extent::is_valid`] before use.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{LayerId, OBJECT_BLOCKS, VolumeId};

/// One MiB of one layer of a volume. The order keeps a place's layers next to each other.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ObjectKey {
    pub volume: VolumeId,
    pub index: u32,
    pub layer: LayerId,
}

impl ObjectKey {
    /// The number, within the volume, of this object's block `index`.
    pub fn volume_block(self, index: u16) -> u64 {
        u64::from(self.index) * u64::from(OBJECT_BLOCKS) + u64::from(index)
    }
}

/// Consecutive blocks of one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub object: ObjectKey,
    pub first: u16,
    pub count: u16,
}

impl Extent {
    /// Not empty, and inside its object.
    pub fn is_valid(self) -> bool {
        self.count > 0 && self.first.checked_add(self.count).is_some_and(|end| end <= OBJECT_BLOCKS)
    }

    pub fn indices(self) -> Range<u16> {
        self.first..self.first + self.count
    }

    pub fn blocks(self) -> BlockSet {
        BlockSet::range(self.indices())
    }
}

/// Any subset of one object's blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockSet([u64; OBJECT_BLOCKS as usize / 64]);

impl BlockSet {
    pub const EMPTY: Self = Self([0; _]);
    pub const ALL: Self = Self([u64::MAX; _]);

    pub fn range(indices: Range<u16>) -> Self {
        let below = |end: u16, word: usize| {
            let bits = usize::from(end).saturating_sub(64 * word).min(64);
            ((1u128 << bits) - 1) as u64
        };
        Self(std::array::from_fn(|word| below(indices.end, word) & !below(indices.start, word)))
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word])))
    }

    pub fn to_bytes(self) -> [u8; 32] {
        std::array::from_fn(|at| self.0[at / 8].to_le_bytes()[at % 8])
    }

    pub fn insert(&mut self, index: u16) {
        self.0[usize::from(index / 64)] |= 1 << (index % 64);
    }

    pub fn remove(&mut self, index: u16) {
        self.0[usize::from(index / 64)] &= !(1 << (index % 64));
    }

    pub fn contains(&self, index: u16) -> bool {
        self.0[usize::from(index / 64)] & (1 << (index % 64)) != 0
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::EMPTY
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }

    /// The runs of consecutive indices, ascending.
    pub fn runs(mut self) -> impl Iterator<Item = Range<u16>> {
        std::iter::from_fn(move || {
            let start = self.iter().next()?;
            let beyond = Self::range(start..OBJECT_BLOCKS).without(self);
            let run = start..beyond.iter().next().unwrap_or(OBJECT_BLOCKS);
            self = self.without(Self::range(run.clone()));
            Some(run)
        })
    }

    /// The indices, ascending.
    pub fn iter(self) -> impl Iterator<Item = u16> {
        (0u16..).step_by(64).zip(self.0).flat_map(|(base, mut word)| {
            std::iter::from_fn(move || {
                let bit = (word != 0).then(|| word.trailing_zeros() as u16)?;
                word &= word - 1;
                Some(base + bit)
            })
        })
    }
}

impl FromIterator<u16> for BlockSet {
    fn from_iter<I: IntoIterator<Item = u16>>(indices: I) -> Self {
        let mut set = Self::EMPTY;
        indices.into_iter().for_each(|index| set.insert(index));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_yields_what_was_put_in() {
        let indices = [0, 63, 64, 200, 255];
        let set: BlockSet = indices.into_iter().collect();
        assert_eq!(set.iter().collect::<Vec<_>>(), indices);
        assert_eq!(BlockSet::ALL.without(set).len(), 251);
        assert_eq!(set.runs().collect::<Vec<_>>(), [0..1, 63..65, 200..201, 255..256]);
        assert_eq!(set.runs().map(BlockSet::range).reduce(BlockSet::union), Some(set));
    }

    #[test]
    fn an_extent_stays_inside_its_object() {
        let extent = |first, count| Extent { object: ObjectKey::default(), first, count };
        assert!(extent(255, 1).is_valid());
        assert!(!extent(255, 2).is_valid() && !extent(0, 0).is_valid());
        assert!(!extent(u16::MAX, 2).is_valid());
    }
}
