//! How stored and sent structures are encoded, and how they change between releases.
//! docs/design/formats.md says how to change one.
//!
//! Invariant: bytes are always made and read for a named [`Release`], and those of a frozen release
//! keep their meaning for ever. No other crate that ships depends on postcard.

mod fields;
mod release;
mod versions;

pub use fields::{Replaces, Since, Until};
/// For `#[serde(with = ...)]`, on numbers that are seldom small.
pub use postcard::fixint;
pub use release::{Garbled, Release, TooNew};
pub use versions::{Format, UnknownVersion, Unreadable};

#[doc(hidden)]
pub mod for_macros {
    pub use serde;

    pub use crate::fields::{deserialize, serialize};
}
