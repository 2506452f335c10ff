//! Saving a write with one flush, on a drive that tears cleanly (journal/shadows.md).
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! Every history of one drive is visited, with seals, with shadows, or with a switch between them. What its
//! recovery says of a write is a [`Finding`]. Drives are independent, so a group is any three of those.

mod drive;
mod recovery;

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A shadow's stamps seal only the batches that were durable when it was written.
    StampsSealOnlyWhatIsDurable,
    /// A batch has a shadow only if all before it are durable, or have their own.
    ShadowWaitsForEarlierBatches,
    /// The places take turns, and all but one may be in flight.
    PlacesTakeTurns,
    /// A batch without a shadow is reported only behind a seal or a later shadow.
    LargeBatchIsSealed,
    /// A bad frame is doubted unless each place shows that it never held the frame's whole shadow or seal.
    GarbledShadowIsDoubted,
    /// An old sector shows that only if the shadow would have covered it.
    OnlySectorsOfTheShadowCount,
    /// What is taken from a shadow is durable in its own place before the superblock disowns that shadow.
    RepairsGoFirst,
    /// The places are stamped afresh only behind that superblock.
    PlacesAreStampedLast,
}

/// How a session proves that a batch was durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Proof {
    Seals,
    Shadows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cut {
    /// Each sector is old or new. A block of several may still fail its checksum.
    Clean,
    /// A sector that is being written may also hold garbage, or be unreadable.
    Dirty,
}

/// What a drive has done wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Harms {
    /// Each is a frame, its data, a seal, or any sectors of a shadow.
    pub rots: u8,
    pub lost_writes: u8,
    pub ignored_barriers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Finding {
    Has,
    /// It knows that it had the write, which reads as an error. Or it knows that it has lost history.
    HasLost,
    Doubts,
    Lacks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Outcome {
    pub is_reported: bool,
    pub finding: Finding,
    pub harms: Harms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reading {
    Written,
    Older,
    Error,
    /// For the third drive, or for an operator.
    Waits,
}

#[derive(Clone, Debug)]
pub struct Shadows {
    /// Rules to leave out, to show that they are needed.
    pub without: Vec<Rule>,
    /// The drive begins with the first, and each recovery may choose any.
    pub proofs: Vec<Proof>,
    /// For shadows. With more than two, they overlap.
    pub places: u8,
    pub cut: Cut,
    pub batches: u8,
    pub cuts: u8,
    pub harms: u8,
}

impl Harms {
    pub fn count(self) -> u8 {
        self.rots + self.lost_writes + self.ignored_barriers
    }

    pub fn is_within(self, other: Self) -> bool {
        self.rots <= other.rots
            && self.lost_writes <= other.lost_writes
            && self.ignored_barriers <= other.ignored_barriers
    }
}

impl Shadows {
    /// All that a finished recovery can say of some write.
    pub fn outcomes(&self) -> BTreeSet<Outcome> {
        drive::search(self)
    }

    fn obeys(&self, rule: Rule) -> bool {
        !self.without.contains(&rule)
    }
}

/// What a group makes of two or three drives' findings, by the rules of `replica/src/copy/doubt.rs`.
pub fn reading(findings: &[Finding]) -> Reading {
    let count = |finding| findings.iter().filter(|&&it| it == finding).count();
    let are_all = findings.len() == 3;
    match (count(Finding::Has), count(Finding::HasLost), count(Finding::Lacks)) {
        (1.., ..) => Reading::Written,
        (0, 1.., _) if are_all => Reading::Error,
        (0, 0, 2..) => Reading::Older,
        (0, 0, 1) if are_all => Reading::Older,
        _ => Reading::Waits,
    }
}
