//! Invariant: without the `enabled` feature, [`planted`] is the constant `false`, so neither a
//! planted bug nor its name reaches a shipped binary.
//!
//! A test that cannot fail is a defect. Each call site marks a mistake that a storage system has
//! really made, and `scripts/planted-bugs` switches them on one at a time to see each caught.

/// Whether the bug called `name` is switched on, by `HOLDFAST_PLANT=name`.
#[cfg(feature = "enabled")]
pub fn planted(name: &str) -> bool {
    static CHOSEN: std::sync::LazyLock<Option<String>> =
        std::sync::LazyLock::new(|| std::env::var("HOLDFAST_PLANT").ok());
    CHOSEN.as_deref() == Some(name)
}

/// Whether the bug called `name` is switched on: in this build, never.
#[cfg(not(feature = "enabled"))]
#[inline(always)]
pub const fn planted(_name: &str) -> bool {
    false
}
