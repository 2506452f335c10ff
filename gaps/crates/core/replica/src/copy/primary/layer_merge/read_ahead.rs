//! Reads several small objects at once, so that they can be moved in one batch.
//!
//! Invariant: it hands over only an object in which no block is lost. Its layer is sealed, so that
//! is what a later read would find. Any other is read again when its turn comes.

use std::collections::VecDeque;

use holdfast_block::{Block, BlockSet, Content, ObjectKey};

use crate::context::{BATCH_BLOCKS, BATCH_OBJECTS, Context, Found, Purpose, lost_among};

#[derive(Default)]
pub struct ReadAhead {
    reads: VecDeque<Read>,
    /// How many objects in a row have been small, and the most data that any of the last few had.
    small_in_a_row: usize,
    most_blocks: usize,
}

struct Read {
    id: u64,
    object: ObjectKey,
    found: Option<Found>,
}

impl ReadAhead {
    pub fn note_object(&mut self, blocks: &[Block]) {
        let data = blocks.iter().filter(|it| matches!(it.content, Content::Data { .. })).count();
        self.most_blocks = self.most_blocks.max(data);
        self.small_in_a_row = if data < BATCH_BLOCKS.into() { self.small_in_a_row + 1 } else { 0 };
    }

    /// Beside one that is being read, it reads as many of the `next` as should fill a batch.
    pub fn start(&mut self, cx: &mut Context, next: impl Iterator<Item = ObjectKey>) {
        let fitting = usize::from(BATCH_BLOCKS) / std::mem::take(&mut self.most_blocks).max(1);
        let count = fitting.min(BATCH_OBJECTS).saturating_sub(1).min(self.small_in_a_row);
        self.reads.clear();
        for object in next.take(count) {
            let (id, group) = (cx.shared.nonce(), cx.group());
            cx.local.read(group, object, BlockSet::ALL, true, Purpose::LayerMerger { id });
            self.reads.push_back(Read { id, object, found: None });
        }
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.reads.iter().any(|it| it.id == id)
    }

    pub fn handle_found(&mut self, id: u64, found: Found) {
        if let Some(read) = self.reads.iter_mut().find(|it| it.id == id) {
            read.found = Some(found);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn is_reading(&self) -> bool {
        self.reads.iter().any(|it| it.found.is_none())
    }

    pub fn take(&mut self, object: ObjectKey) -> Option<Vec<Block>> {
        match self.reads.pop_front_if(|it| it.object == object)?.found? {
            Found::Blocks { blocks, .. } if lost_among(BlockSet::ALL, &blocks).is_empty() => {
                Some(blocks)
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::Epoch;
    use holdfast_store::Change;

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};

    #[test]
    fn an_object_with_a_lost_block_is_left_to_be_read_again() {
        let (mut it, mut ahead) = (Fixture::new(record(&[A, B, C], &[])), ReadAhead::default());
        let objects = [0, 1, 2].map(|index| ObjectKey { index, ..ObjectKey::default() });
        let contents = [Content::Zero, Content::Lost, Content::Zero];
        for (object, content) in objects.into_iter().zip(contents) {
            let blocks = vec![(0, Block { version: Epoch { config: 1, round: 1 }.at(1), content })];
            it.cx().submit(Change::Restore { object, blocks }, None).unwrap();
            ahead.note_object(&[]);
        }
        ahead.start(&mut it.cx(), objects.into_iter());
        for (purpose, found) in it.found() {
            let Purpose::LayerMerger { id } = purpose else { continue };
            ahead.handle_found(id, found);
        }
        assert_eq!(objects.map(|object| ahead.take(object).is_some()), [true, false, true]);
    }
}
