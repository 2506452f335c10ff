//! Writes that begin or end inside a block. They travel padded to whole blocks, and the padding is
//! then replaced by what those blocks held before.
//!
//! Invariant: the outcome depends on nothing but the arguments. A primary and a gateway merge the
//! same write apart from each other, and must come to the same bytes or give up for the same reason.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, Block, BlockSet, Content, Extent};

/// How many bytes at the start of an extent, and at its end, a write leaves as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Padding {
    pub head: u16,
    pub tail: u16,
}

/// Why the old contents of a padded block are not to be had from the volume's own group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unmergeable {
    Lost,
    InParent,
}

impl Padding {
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// There is some, each end is less than a block, and the write has something between them.
    pub fn fits(self, extent: Extent) -> bool {
        let (head, tail) = (usize::from(self.head), usize::from(self.tail));
        !self.is_empty()
            && head.max(tail) < BLOCK_BYTES
            && head + tail < usize::from(extent.count) * BLOCK_BYTES
    }

    /// The one or two blocks of `extent` that it lies in.
    pub fn blocks(self, extent: Extent) -> BlockSet {
        let ends = [(self.head, extent.first), (self.tail, extent.first + extent.count - 1)];
        ends.into_iter().filter(|(bytes, _)| *bytes > 0).map(|(_, index)| index).collect()
    }

    /// Replaces the padding that lies in block `index` of the object with the `old` contents of that
    /// block, and returns what padding is left.
    #[must_use]
    pub fn fill(mut self, extent: Extent, padded: &mut [u8], index: u16, old: &[u8]) -> Self {
        if index == extent.first {
            let head = usize::from(std::mem::take(&mut self.head));
            padded[..head].copy_from_slice(&old[..head]);
        }
        if index == extent.first + extent.count - 1 {
            let (tail, end) = (usize::from(std::mem::take(&mut self.tail)), padded.len());
            padded[end - tail..].copy_from_slice(&old[BLOCK_BYTES - tail..]);
        }
        self
    }

    /// The whole blocks to write. `found` has one block for each of [`Self::blocks`], verified.
    pub fn merge(
        mut self,
        extent: Extent,
        padded: &[u8],
        found: &[Block],
        has_parents: bool,
    ) -> Result<Bytes, Unmergeable> {
        if found.iter().any(|block| matches!(block.content, Content::Lost | Content::GivenUp)) {
            return Err(Unmergeable::Lost);
        }
        let mut merged = padded.to_vec();
        for (index, block) in self.blocks(extent).iter().zip(found) {
            let old: &[u8] = match &block.content {
                Content::Data { bytes, .. } => bytes,
                Content::Absent if has_parents => return Err(Unmergeable::InParent),
                _ => &[0; BLOCK_BYTES],
            };
            self = self.fill(extent, &mut merged, index, old);
        }
        assert!(self.is_empty(), "padding must never be stored as data");
        Ok(merged.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Checksum, ObjectKey, Version};

    fn extent(count: u16) -> Extent {
        Extent { object: ObjectKey::default(), first: 7, count }
    }

    fn block(content: Content) -> Block {
        Block { version: Version::ZERO, content }
    }

    fn data(byte: u8) -> Block {
        block(Content::Data { checksum: Checksum(0), bytes: vec![byte; BLOCK_BYTES].into() })
    }

    /// Merges a write of nines, and returns the first byte of each sector.
    fn merge(head: u16, tail: u16, count: u16, found: &[Block]) -> Result<Vec<u8>, Unmergeable> {
        let padded = vec![9; usize::from(count) * BLOCK_BYTES];
        let merged = Padding { head, tail }.merge(extent(count), &padded, found, true)?;
        Ok(merged.iter().step_by(512).copied().collect())
    }

    #[test]
    fn only_the_padding_takes_the_old_contents() {
        assert_eq!(merge(512, 1024, 1, &[data(1)]), Ok(vec![1, 9, 9, 9, 9, 9, 1, 1]));
        let two_blocks = |first: [u8; 8], second: [u8; 8]| Ok([first, second].concat());
        let (head, tail) = ([1, 9, 9, 9, 9, 9, 9, 9], [9, 0, 0, 0, 0, 0, 0, 0]);
        assert_eq!(merge(512, 3584, 2, &[data(1), block(Content::Zero)]), two_blocks(head, tail));
        assert_eq!(merge(0, 3584, 2, &[data(0)]), two_blocks([9; 8], tail));
    }

    #[test]
    fn a_loss_counts_before_a_parent() {
        let [absent, lost] = [Content::Absent, Content::Lost].map(block);
        assert_eq!(merge(1, 1, 2, &[data(1), absent.clone()]), Err(Unmergeable::InParent));
        assert_eq!(merge(1, 1, 2, &[absent, lost]), Err(Unmergeable::Lost));
    }

    #[test]
    fn padding_leaves_something_to_write_in_each_block() {
        let fits = |head, tail, count| Padding { head, tail }.fits(extent(count));
        assert!(fits(4095, 0, 1) && fits(4095, 4095, 2));
        assert!(!fits(0, 0, 1) && !fits(2048, 2048, 1) && !fits(4096, 0, 2) && !fits(0, 4096, 2));
    }
}
