//! What is held whole in memory and saved in pages with fixed homes: the free-space bitmap, the
//! volumes and the groups' metadata.
//!
//! Invariant: a running store never reads these pages. Only a start does.

mod page_set;
mod page_tree;
mod table;

pub use page_set::PageSet;
pub use page_tree::{PageRef, PageTree};
pub use table::Table;
