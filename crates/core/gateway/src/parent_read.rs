//! One extent on its way down through the snapshots that a clone or an export rests on. While a volume
//! moves, its own layers in the other body come first.
//!
//! Invariant: each block comes from the first source that has it, and was checked against the
//! checksum that was made for it in that source's volume.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use holdfast_block::{
    Block, ChecksumKey, Content, Extent, GroupId, LayerId, Layers, ObjectKey, VolumeId,
};
use holdfast_map::{Attestation, Challenge, Pass, Source};
use holdfast_wire::stream::{Read, Request};

use crate::flow::Class;

/// Stands for a request that is waiting for its pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RequestKey(pub usize);

pub struct ParentRead {
    /// In the volume that asks.
    pub extent: Extent,
    pub with_data: bool,
    pub purpose: Purpose,
    pub class: Class,
    /// The volume's own layers that are still to be read, each run on a stream to its home. They precede the sources.
    pub runs: VecDeque<Layers>,
    pub sources: Arc<[Source]>,
    /// One for each block of the extent. Those still sought are absent.
    pub blocks: Vec<Block>,
    /// For flattening: one from each source that has answered.
    pub attestations: Vec<Attestation>,
    /// Why it has stopped short, if it has.
    pub obstacle: Option<Obstacle>,
    /// A newer shape of the present source, in which its snapshot is known to exist.
    pub proven_shape: Option<u64>,
    /// It must first have this countersigned by the clone, in one of that volume's groups.
    pub detour: Option<(VolumeId, GroupId, Challenge)>,
    /// What that has brought, for the present source.
    pub pass: Option<Pass>,
    pub bad_answers: u8,
    /// If it looks ahead: the fewest empty objects that any source has so far had after this one.
    pub ahead: Option<u32>,
    depth: usize,
}

#[derive(Clone)]
pub enum Purpose {
    Read(RequestKey),
    /// Which blocks differ from the snapshot of this name.
    Changes(RequestKey, LayerId),
    /// The rest of a block that is being partly written, or whether zeros have anything to hide.
    Piece(RequestKey),
    Flatten,
}

#[derive(Clone, Copy)]
pub enum Obstacle {
    /// Some snapshot of the present source has been deleted, and this is now its shape.
    Reshaped(u64),
    /// The present source wants proof that this gateway still has the clone.
    Challenged(Challenge),
    /// The clone's group has refused to give that.
    Fenced,
    Gone,
}

pub fn any_absent(blocks: &[Block]) -> bool {
    blocks.iter().any(is_absent)
}

fn is_absent(block: &Block) -> bool {
    block.content == Content::Absent
}

impl ParentRead {
    pub fn new(
        extent: Extent,
        with_data: bool,
        purpose: Purpose,
        class: Class,
        sources: Arc<[Source]>,
    ) -> Self {
        let blocks = vec![Block::ABSENT; extent.count.into()];
        Self {
            extent,
            with_data,
            purpose,
            class,
            runs: VecDeque::new(),
            sources,
            blocks,
            attestations: Vec::new(),
            obstacle: None,
            proven_shape: None,
            detour: None,
            pass: None,
            bad_answers: 0,
            ahead: None,
            depth: 0,
        }
    }

    pub fn stopped_by(self, obstacle: Obstacle) -> Self {
        Self { obstacle: Some(obstacle), ..self }
    }

    /// The volume that asks, and the one that is to be asked next.
    pub fn parties(&self) -> (VolumeId, VolumeId) {
        let asked = self.detour.map_or(self.sources[self.depth].volume, |(clone, ..)| clone);
        (self.extent.object.volume, asked)
    }

    /// The group to ask next, unless the parent read is over.
    pub fn next_group(&self) -> Option<GroupId> {
        let source = self.sources.get(self.depth).filter(|_| any_absent(&self.blocks))?;
        let group = self.detour.map_or(source.group_of(self.extent.object.index), |it| it.1);
        self.obstacle.is_none().then_some(group)
    }

    /// From the first block that is still sought to the last.
    pub fn missing(&self) -> Extent {
        let first = self.blocks.iter().position(is_absent).expect("it is not over");
        let last = self.blocks.iter().rposition(is_absent).expect("it is not over");
        Extent {
            first: self.extent.first + first as u16,
            count: (last - first + 1) as u16,
            ..self.extent
        }
    }

    /// Those, in the present source.
    pub fn sought(&self) -> Extent {
        let source = &self.sources[self.depth];
        let layer = source.layers.highest().expect("a sound source has a layer");
        let object = ObjectKey { volume: source.volume, index: self.extent.object.index, layer };
        Extent { object, ..self.missing() }
    }

    /// Goes on with the same snapshots, in the bodies that they have now.
    pub fn follow(&mut self, sources: Arc<[Source]>) {
        (self.sources, self.detour, self.proven_shape) = (sources, None, None);
    }

    /// Its share of the group's window, at most.
    pub fn window_blocks(&self) -> u32 {
        if self.with_data { self.extent.count.into() } else { 1 }
    }

    pub fn question(&self, id: u64, proven_shape: u64, pass: Option<Pass>) -> Request {
        if let Some((.., challenge)) = self.detour {
            return Request::Countersign { challenge, shape: self.sources[0].shape };
        }
        let Source { layers, shape, .. } = &self.sources[self.depth];
        let read = Read {
            id,
            extent: self.sought(),
            below: layers.clone(),
            with_data: self.with_data,
            heavy: self.class.is_heavy(),
            looks_ahead: self.ahead.is_some(),
        };
        let attest = matches!(self.purpose, Purpose::Flatten);
        Request::ReadSealed {
            read,
            shape: proven_shape.max(*shape),
            attest,
            pass: pass.map(Box::new),
        }
    }

    pub fn accepts(&self, key: &ChecksumKey, answer: &[Block]) -> bool {
        let sought = self.sought();
        let intact = |(index, block): (u16, &Block)| {
            !self.with_data || block.is_intact(key, sought.object, index)
        };
        answer.len() == usize::from(sought.count) && sought.indices().zip(answer).all(intact)
    }

    /// Takes an answer that it accepts, and moves on to the next source.
    pub fn absorb(&mut self, answer: Vec<Block>, empty_after: u32) {
        self.fill_in(answer, empty_after);
        self.depth += 1;
    }

    pub fn absorb_run(&mut self, answer: Vec<Block>) {
        self.fill_in(answer, 0);
        self.runs.pop_front();
    }

    fn fill_in(&mut self, answer: Vec<Block>, empty_after: u32) {
        self.ahead = self.ahead.map(|it| it.min(empty_after));
        let skipped = usize::from(self.missing().first - self.extent.first);
        let blocks = &mut self.blocks[skipped..][..answer.len()];
        let is_partly_hidden = !blocks.iter().all(is_absent);
        for (block, mut found) in blocks.iter_mut().zip(answer) {
            if is_absent(block) {
                // Otherwise a guest that reads no answers could pin a whole message from every source.
                if let (true, Content::Data { bytes, .. }) = (is_partly_hidden, &mut found.content)
                {
                    *bytes = Bytes::copy_from_slice(bytes);
                }
                *block = found;
            }
        }
    }

    /// So many objects after this one are in none of the groups that hold it, in any source.
    pub fn empty_after(&self) -> u32 {
        self.ahead.filter(|_| self.depth == self.sources.len()).unwrap_or(0)
    }

    /// Ends it, with every block that is still sought reported as damaged.
    pub fn give_up(&mut self) {
        self.attestations.clear();
        self.blocks.iter_mut().filter(|it| is_absent(it)).for_each(|it| it.content = Content::Lost);
    }
}
