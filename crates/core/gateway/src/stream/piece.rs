//! The part of a guest's request that one message can carry.
//!
//! Invariant: a piece lies within one object, and its data is whole blocks.

use std::sync::Arc;

use bytes::Bytes;
use holdfast_block::{
    BLOCK_BYTES, Block, BlockSet, ChecksumKey, Content, Extent, LayerId, Layers, ObjectKey,
    Padding, Time, Unmergeable, VolumeId,
};
use holdfast_map::{CopyProof, Source, VolumeSpec};

use crate::flow::{self, Class};
use crate::parent_read::RequestKey;
use crate::parent_read::{ParentRead, Purpose};
use crate::scheduler::Direction;
use crate::{GuestId, Origin};

#[derive(Clone)]
pub struct Piece {
    pub request: RequestKey,
    pub extent: Extent,
    pub work: Work,
    /// How many answers to it have failed their checksums.
    pub bad_answers: u8,
    /// It began as a patch.
    pub merged: bool,
    /// As a patch it was sent on an earlier stream, where it may have taken effect.
    pub is_repeat: bool,
    /// Only for work that reads, and for zeros until a clone's parents have been asked about them.
    pub beneath: Option<Arc<Beneath>>,
    /// A clone's parents are being asked what they have in its place.
    pub awaits_parents: bool,
    /// It is zeros, and they may have data there.
    pub covers_parents: bool,
    pub class: Class,
    /// When it reached its stream.
    pub since: Time,
    /// How many light pieces have been put before it.
    pub times_passed: u8,
    /// Only for [`Ack::CopyUp`].
    pub proof: Option<Arc<CopyProof>>,
    pub sight: Sight,
}

/// What a read asks beyond its own blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sight {
    Own,
    /// How far off the next object is.
    Ahead,
    /// The same, for its request's zeros. Those from its object on wait for the answer.
    Scout,
    /// It is a step of a [`ParentRead`]: one run of the volume's own layers, in their home. Its extent names a
    /// higher layer only because no stream may read a sealed one.
    Run,
}

#[derive(Clone)]
pub enum Work {
    Read {
        with_data: bool,
        reader: Origin,
    },
    /// Whole blocks. Without data, zeros.
    Write {
        data: Option<Bytes>,
        ack: Ack,
    },
    /// It begins or ends inside a block. It becomes a write once its padding has been replaced by
    /// what those blocks hold.
    Patch {
        padded: Bytes,
        padding: Padding,
        ack: Ack,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ack {
    /// Once every counted copy holds it and it has been retained for this guest.
    WhenHeld(GuestId),
    WhenDurable,
    /// Likewise, but only to slow a burst down. The primary still reports when it is held, so that
    /// the stream's window goes on timing the network and not the drives.
    Paced,
    /// Likewise, but it is the rest of a half-done write that others wait for. If it is refused, it is
    /// sent again as a resend, which cannot be.
    Insisted,
    /// Likewise, but the write is the gateway's own, and copies a clone's parents.
    CopyUp,
}

/// Where a read looks for a block that its own layer lacks. Each piece keeps the one it began with.
pub struct Beneath {
    /// Those that have the same home.
    pub layers: Layers,
    /// While the volume moves: its lower layers, a run for each change of home.
    pub runs: Vec<Layers>,
    /// Given, even if empty, if there is anything beyond `layers`.
    pub sources: Option<Arc<[Source]>>,
}

impl Beneath {
    /// What shows through `layer`. `None` spares a volume with no history any cost.
    pub fn new(
        spec: &VolumeSpec,
        layer: LayerId,
        sources: Option<Arc<[Source]>>,
    ) -> Option<Arc<Self>> {
        let (layers, runs) = spec.runs_beneath(layer);
        let sources = sources.or_else(|| (!runs.is_empty()).then(Arc::default));
        let is_needed = sources.is_some() || !layers.is_empty();
        is_needed.then(|| Arc::new(Self { layers, runs, sources }))
    }

    pub fn only(layers: Layers) -> Option<Arc<Self>> {
        Some(Arc::new(Self { layers, runs: Vec::new(), sources: None }))
    }
}

impl Work {
    pub fn moves_data(&self) -> bool {
        !matches!(self, Self::Read { with_data: false, .. } | Self::Write { data: None, .. })
    }
}

pub fn overlap(a: Extent, b: Extent) -> bool {
    a.object.index == b.object.index && a.first < b.first + b.count && b.first < a.first + a.count
}

impl Piece {
    pub fn new(
        request: RequestKey,
        extent: Extent,
        work: Work,
        beneath: &Option<Arc<Beneath>>,
    ) -> Self {
        assert!(extent.is_valid(), "a piece must lie within one object");
        match &work {
            Work::Write { data: Some(data), .. } | Work::Patch { padded: data, .. } => {
                assert_eq!(data.len(), usize::from(extent.count) * BLOCK_BYTES)
            }
            Work::Write { data: None, .. } | Work::Read { .. } => {}
        }
        let is_needed = |beneath: &&Arc<Beneath>| match &work {
            Work::Write { data, .. } => data.is_none() && beneath.sources.is_some(),
            _ => true,
        };
        let beneath = beneath.as_ref().filter(is_needed).cloned();
        Self {
            request,
            extent,
            work,
            bad_answers: 0,
            merged: false,
            is_repeat: false,
            beneath,
            awaits_parents: false,
            covers_parents: false,
            class: Class::Light,
            since: Time(0),
            times_passed: 0,
            proof: None,
            sight: Sight::Own,
        }
    }

    pub fn is_read(&self) -> bool {
        matches!(self.work, Work::Read { .. })
    }

    pub fn is_zeros(&self) -> bool {
        matches!(self.work, Work::Write { data: None, .. })
    }

    /// Whether it is a scout, and the other waits for it.
    pub fn scouts_for(&self, other: &Self) -> bool {
        self.sight == Sight::Scout
            && self.request == other.request
            && other.is_zeros()
            && other.extent.object.index >= self.extent.object.index
    }

    /// Whether it is a guest's, and for a lower layer.
    pub fn is_below(&self, layer: LayerId) -> bool {
        self.extent.object.layer < layer
            && !matches!(self.work, Work::Write { ack: Ack::CopyUp, .. })
    }

    /// Whether it matters which of the two goes first.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.scouts_for(other)
            || overlap(self.extent, other.extent)
                && !(self.is_read() && other.is_read())
                && (other.sight != Sight::Run || self.extent.object.layer <= other.object().layer)
    }

    /// Its object, in the layer whose home it must go to.
    pub fn object(&self) -> ObjectKey {
        let run = self.beneath.as_ref().filter(|_| self.sight == Sight::Run);
        let layer = run.and_then(|it| it.layers.highest()).unwrap_or(self.extent.object.layer);
        ObjectKey { layer, ..self.extent.object }
    }

    pub fn direction(&self) -> Direction {
        if self.is_read() { Direction::Read } else { Direction::Write }
    }

    pub fn cost(&self) -> u32 {
        flow::cost(self.extent.count.into(), self.work.moves_data())
    }

    /// Its share of the stream's window.
    pub fn window_blocks(&self) -> u32 {
        if self.work.moves_data() { self.extent.count.into() } else { 1 }
    }

    /// The blocks that this read or patch needs to be told of.
    pub fn sought(&self) -> BlockSet {
        match self.work {
            Work::Patch { padding, .. } => padding.blocks(self.extent),
            _ => self.extent.blocks(),
        }
    }

    pub fn parents(&self) -> Option<&Arc<[Source]>> {
        self.beneath.as_ref()?.sources.as_ref()
    }

    pub fn has_parents(&self) -> bool {
        self.parents().is_some()
    }

    pub fn layers_below(&self) -> Layers {
        self.beneath.as_ref().map(|it| it.layers.clone()).unwrap_or_default()
    }

    /// Asks what lies beyond its own group: the volume's other body, and a clone's parents.
    pub fn look_beneath(&self, with_data: bool, purpose: Purpose) -> ParentRead {
        let Beneath { runs, sources, .. } =
            self.beneath.as_deref().expect("something lies beneath");
        let sources = sources.clone().unwrap_or_default();
        let mut read = ParentRead::new(self.extent, with_data, purpose, self.class, sources);
        read.runs.extend(runs.iter().cloned());
        read
    }

    /// Asks a clone's parents for those of a patch's blocks that its own group has not `found`.
    pub fn parent_read(&self, found: &[Block]) -> ParentRead {
        let mut read = self.look_beneath(true, Purpose::Piece(self.request));
        read.blocks.fill(Block { content: Content::Zero, ..Block::ABSENT });
        for (index, block) in self.sought().iter().zip(found) {
            read.blocks[usize::from(index - self.extent.first)].clone_from(block);
        }
        read
    }

    /// Whether `blocks` is an intact answer to this read or patch.
    pub fn accepts(&self, key: &ChecksumKey, body: VolumeId, blocks: &[Block]) -> bool {
        let (sought, object) = (self.sought(), ObjectKey { volume: body, ..self.extent.object });
        let intact = |(index, block): (u16, &Block)| block.is_intact(key, object, index);
        blocks.len() == sought.len()
            && (!self.work.moves_data() || sought.iter().zip(blocks).all(intact))
    }

    /// Turns a patch into a write, given a block for each that it has [`Self::sought`].
    pub fn merge(&mut self, found: &[Block], has_parents: bool) -> Result<(), Unmergeable> {
        let Work::Patch { ref padded, padding, ack } = self.work else {
            unreachable!("only patches merge")
        };
        let data = padding.merge(self.extent, padded, found, has_parents)?;
        self.become_write(data, ack);
        Ok(())
    }

    /// Gives a patch the contents of one block. If it needs no other, it becomes a write.
    pub fn merge_block(&mut self, index: u16, old: &[u8]) {
        let Work::Patch { ref padded, padding, ack } = self.work else {
            unreachable!("only patches merge")
        };
        let mut padded = padded.to_vec();
        match padding.fill(self.extent, &mut padded, index, old) {
            padding if padding.is_empty() => self.become_write(padded.into(), ack),
            padding => self.work = Work::Patch { padded: padded.into(), padding, ack },
        }
    }

    pub fn become_write(&mut self, data: Bytes, ack: Ack) {
        self.work = Work::Write { data: Some(data), ack };
        (self.merged, self.beneath, self.awaits_parents) = (true, None, false);
    }
}
