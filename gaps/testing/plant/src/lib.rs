//! The switch for planted bugs. README.md beside this crate explains them.
//!
//! Invariant: no other crate depends on this one, except in the planted copy of the project that
//! `scripts/planted-bugs` makes. So no bug can reach a shipped program.

use std::sync::LazyLock;

/// Whether the bug called `name` is switched on, by `HOLDFAST_PLANT=name`.
pub fn planted(name: &str) -> bool {
    // It shows that a test can fail; there is no gain to measure. Unset by default, because each
    // bug breaks a rule on purpose. Set it only in the planted copy, to try one bug. See
    // journal/planted-bugs-as-patches.md.
    static CHOSEN: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("HOLDFAST_PLANT").ok());
    CHOSEN.as_deref() == Some(name)
}
