//! What a lane will probably hear next, so that its thread can choose how to wait.
//!
//! Invariant: it is a guess that changes no answer.

/// Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outlook {
    /// A primary owes an answer.
    Answer,
    /// The last request was a write, which has been answered.
    Flush,
    /// Nothing is under way.
    Request,
}
