//! The index as it is on the drive: a copy-on-write Bε-tree.
//!
//! It is a B-tree whose inner nodes also have a buffer of entries. A change enters at the root, and
//! moves down only when a buffer overflows, together with all else that waits for the same child.
//! So rewriting a node pays for about ten changes, even if no two of them are near each other.
//!
//! Invariant: of two entries for one block, the one nearer the root is the newer. A node is never
//! changed: `checkpoint::pass` writes its successor elsewhere.

mod cache;
pub mod entries;
mod lookup;
mod pager;
mod search;

pub use lookup::Lookup;
pub use pager::{Arrival, Awaited, Pager, Waiter};
pub use search::first_newer;

use crate::disk::node::Child;

/// The nodes that must be read before a search can go on.
pub type Missing = smallvec::SmallVec<[Child; 1]>;
