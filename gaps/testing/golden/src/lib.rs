//! Real bytes of frozen releases, and the checks that this build still reads them.
//! docs/design/formats.md says how a format may change.
//!
//! Invariant: a file under `release-N/` never changes. The release that is being built has none.

pub mod input;
mod values;

pub use values::{fixed, still_read, values};
