//! How much of an object a merge moves in one operation, and what that is charged.
//!
//! Invariant: blocks that are not neighbours cost as much as if they were in separate objects. Each
//! has its own read, and its own entry in every copy's index.

use std::collections::VecDeque;

use holdfast_block::{BlockSet, Content};
use holdfast_share::cost_of;

use crate::context::{BATCH_BLOCKS, BATCH_OBJECTS};

/// How many of the first blocks fill a batch.
pub fn length(blocks: &VecDeque<(u16, Content)>) -> usize {
    let data = data_among(blocks);
    let next_run = data.runs().nth(BATCH_OBJECTS).map(|run| run.start);
    let end = next_run.into_iter().chain(data.iter().nth(BATCH_BLOCKS.into())).min();
    end.map_or(blocks.len(), |end| blocks.partition_point(|it| it.0 < end))
}

pub fn data_among(blocks: &VecDeque<(u16, Content)>) -> BlockSet {
    blocks.iter().filter(|it| matches!(it.1, Content::Data { .. })).map(|it| it.0).collect()
}

/// As many neighbouring blocks as would cost the same.
pub fn weight(data: BlockSet) -> u32 {
    data.len() as u32 + data.runs().skip(1).count() as u32 * cost_of(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_blocks_go_in_smaller_pieces_and_cost_more() {
        let data = Content::Data { checksum: Default::default(), bytes: Default::default() };
        for (step, expected) in [(1, (8, 20)), (2, (4, 77))] {
            let blocks = (0..20).map(|it| (it * step, data.clone())).collect();
            assert_eq!((length(&blocks), weight(data_among(&blocks))), expected);
        }
    }
}
