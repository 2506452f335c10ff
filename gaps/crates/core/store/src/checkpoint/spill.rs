//! Writes the tails that do not fit into rows.
//!
//! Invariant: the spill's blocks stay held until the next checkpoint, which writes a new one. They
//! come out of the room that is kept for the tails' entries in the index. That is about nine times
//! their size, and two spills of two copies each take less.

use holdfast_block::GroupId;

use crate::Failure;
use crate::disk::node::NodeRef;
use crate::disk::slot::Address;
use crate::disk::{append, spill};
use crate::io::Purpose;
use crate::space::Stream;
use crate::store::State;

/// Returns the chain's first block, and the number of requests.
pub fn replace(state: &mut State, tails: &[(GroupId, Vec<u8>)]) -> (Option<NodeRef>, usize) {
    let index = &mut state.index;
    index.frozen.superseded.append(&mut index.tails.spill_blocks);
    let mut bytes = Vec::new();
    tails.iter().for_each(|tail| append(tail, &mut bytes));

    let (mut next, mut blocks) = (None, Vec::new());
    for part in bytes.chunks(spill::PART_BYTES).rev() {
        // Only a bitmap or totals that lie can lack the room.
        if state.space.free() < 2 {
            state.fail(Failure::Metadata { what: "the free-space bitmap".into() });
            return (None, 0);
        }
        let block = spill::encode(next, part);
        let copies = [Stream::Nodes, Stream::NodeCopies].map(|it| state.space.allocate_one(it));
        let checksum = state.identity.key.of_bytes(&block);
        next = Some(NodeRef { copies: copies.map(Address::new), checksum });
        state.index.tails.spill_blocks.extend(copies);
        blocks.extend(copies.map(|address| (address, block.clone())));
    }
    blocks.sort_unstable_by_key(|(address, _)| *address);
    (next, state.io.write_blocks(Purpose::WritePages, 0, &blocks))
}
