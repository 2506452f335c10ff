//! Invariant: whatever gives one of these ends the copy's incarnation.

use holdfast_store::Refusal;

use crate::commit::Fault;

/// Why a copy cannot go on in its epoch.
#[derive(Debug)]
pub enum Broken {
    Gap,
    Overdrawn,
    NoRoomToWitness,
    WriteBeforeDelta,
    /// It has not taken up the route of a change, or is not ready for its part in it.
    UnfitForChange,
    /// It has saved the change that drops it, and has said so.
    Dropped,
    /// The source lacks a write that this copy knows to be saved.
    HoldsLostWrite,
    Store(Refusal),
}

impl From<Fault> for Broken {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Gap => Self::Gap,
            Fault::Overdrawn => Self::Overdrawn,
            Fault::Store(refusal) => Self::Store(refusal),
        }
    }
}

impl From<Refusal> for Broken {
    fn from(refusal: Refusal) -> Self {
        Self::Store(refusal)
    }
}
