//! The map, the two bodies and the two gateways, and what guests have been promised.
//!
//! Invariant: a block's value is the number of the write that made it, so a later one is greater.

pub const BODIES: usize = 2;
pub const OLD: usize = 0;
pub const NEW: usize = 1;
pub const GATEWAYS: usize = 2;
/// Two at first, and one each for the beginning, the turn, the turn back and a snapshot.
pub const LAYERS: usize = 6;

pub const ABSENT: u8 = 0;
/// What the first snapshot has, in layer 0.
pub const FIRST: u8 = 1;
/// A read of it is an error.
pub const GARBLED: u8 = u8::MAX;

/// The block, in each layer.
pub type Blocks = [u8; LAYERS];

/// Where a volume's layers are. A grant has this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Homes {
    pub writing: u8,
    /// One bit for each layer.
    pub in_new: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Before,
    Moving { goal: u8 },
    Ended { goal: u8 },
    Deleted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub phase: Phase,
    pub is_turning: bool,
    pub homes: Homes,
    pub holder: u8,
    /// One bit for the top layer of each.
    pub snapshots: u8,
}

/// A manager's order to merge the sealed layers that no snapshot tells apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MergeOrder {
    pub snapshots: u8,
    pub below: u8,
    pub has_the_moves_shape: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contents {
    pub blocks: Blocks,
    /// It has all that it was to take from the other body beneath this layer.
    pub carried_below: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Body {
    pub held: Contents,
    pub durable: Contents,
    /// The gateway with the highest claim.
    pub fence: Option<u8>,
    pub sealed_below: u8,
    pub has_the_moves_shape: bool,
    /// Its id lies in a gap.
    pub is_erased: bool,
    pub is_full: bool,
    /// In its catalog.
    pub entry: Option<Record>,
    /// One bit for each layer that it has ever been told to take.
    pub copy_orders: u8,
    pub merge_order: Option<MergeOrder>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gateway {
    pub grant: Option<Homes>,
    pub is_open: [bool; BODIES],
    pub retained: Blocks,
    /// The last write that it has acknowledged.
    pub acknowledged: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) map: Record,
    pub(super) bodies: [Body; BODIES],
    /// The body whose entry has the higher version.
    pub(super) newest_entry: u8,
    pub(super) gateways: [Gateway; GATEWAYS],
    /// The layers that began in the new body. An export or a clone may go by that for ever.
    pub(super) born_in_new: u8,
    pub(super) writes: u8,
    pub(super) cuts: u8,
    /// The last write that a flush has covered.
    pub(super) saved: u8,
    /// What the second snapshot had when it became ready.
    pub(super) second_snapshot: Option<u8>,
    pub(super) was_deleted: bool,
}

impl Homes {
    pub fn of(self, layer: u8) -> usize {
        usize::from(self.in_new >> layer & 1)
    }

    pub fn writing_body(self) -> usize {
        self.of(self.writing)
    }

    pub fn has(self, body: usize) -> bool {
        self.layers_in(body) != 0
    }

    pub fn layers_in(self, body: usize) -> u8 {
        let all = (2 << self.writing) - 1;
        all & if body == NEW { self.in_new } else { !self.in_new }
    }

    pub fn with_a_layer_in(self, body: usize) -> Self {
        let writing = self.writing + 1;
        Self { writing, in_new: self.in_new | (body as u8) << writing }
    }

    pub fn all_in(self, body: usize) -> Self {
        Self { in_new: if body == NEW { (2 << self.writing) - 1 } else { 0 }, ..self }
    }
}

impl Record {
    pub fn needs(self, body: usize) -> bool {
        match self.phase {
            Phase::Before => body == OLD,
            Phase::Moving { .. } => true,
            Phase::Ended { goal } => body == usize::from(goal),
            Phase::Deleted => false,
        }
    }

    pub fn second_snapshot(self) -> Option<u8> {
        (self.snapshots >> 1).checked_ilog2().map(|it| it as u8 + 1)
    }
}

impl State {
    pub(super) fn new() -> Self {
        let homes = Homes { writing: 1, in_new: 0 };
        let map =
            Record { phase: Phase::Before, is_turning: false, homes, holder: 0, snapshots: 1 };
        let mut held = Contents::default();
        held.blocks[0] = FIRST;
        let (fence, entry) = (Some(0), Some(map));
        let old = Body { held, durable: held, fence, sealed_below: 1, entry, ..Body::default() };
        let holder = Gateway { grant: Some(homes), is_open: [true, false], ..Gateway::default() };
        Self {
            map,
            bodies: [old, Body::default()],
            newest_entry: OLD as u8,
            gateways: [holder, Gateway::default()],
            born_in_new: 0,
            writes: 0,
            cuts: 0,
            saved: FIRST,
            second_snapshot: None,
            was_deleted: false,
        }
    }

    /// Nothing reads these, so forgetting them lets more states merge.
    pub(super) fn forget_what_cannot_matter(&mut self) {
        for (id, body) in self.bodies.iter_mut().enumerate() {
            if body.is_erased {
                *body = Body { is_erased: true, ..Body::default() };
            }
            for (claim, gateway) in (0..).zip(&mut self.gateways) {
                gateway.is_open[id] &= body.fence == Some(claim);
            }
        }
    }
}

/// The highest of these layers that has the block.
pub fn topmost(layers: impl DoubleEndedIterator<Item = u8>, block_in: impl Fn(u8) -> u8) -> u8 {
    layers.rev().map(block_in).find(|&it| it != ABSENT).unwrap_or(ABSENT)
}
