//! Whether an attachment has a client over TCP. Such a client outlives this host's memory, so the record
//! says so, and cannot be known again, so only its own goodbye ends that.
//!
//! Invariant: none is admitted unless the record has it, and will go on having it. The record is cleared only
//! by a process that has seen every such client come, and say goodbye.

use holdfast_map::Move;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RemoteUse {
    Unrecorded,
    /// It is recorded, and every connection that has not said goodbye is still there.
    Watched,
    /// The last has said goodbye, and the record is being cleared.
    Ending,
    /// One has gone without a goodbye, or was an earlier process's. No later client cancels that.
    Unaccounted,
}

impl RemoteUse {
    pub fn found(is_recorded: bool) -> Self {
        if is_recorded { Self::Unaccounted } else { Self::Unrecorded }
    }

    /// The record has changed, which voids any move that was on its way.
    pub fn follow(&mut self, is_recorded: bool) {
        *self = match *self {
            _ if !is_recorded => Self::Unrecorded,
            Self::Unaccounted => Self::Unaccounted,
            _ => Self::Watched,
        };
    }

    pub fn note_unexplained_end(&mut self) {
        if *self == Self::Watched {
            *self = Self::Unaccounted;
        }
    }

    pub fn note_none_connected(&mut self) {
        if *self == Self::Watched {
            *self = Self::Ending;
        }
    }

    pub fn admits(self) -> bool {
        matches!(self, Self::Watched | Self::Unaccounted)
    }

    pub fn step(self, is_wanted: bool) -> Option<Move> {
        match self {
            Self::Ending => Some(Move::RemoteClient(false)),
            Self::Unrecorded if is_wanted => Some(Move::RemoteClient(true)),
            _ => None,
        }
    }
}
