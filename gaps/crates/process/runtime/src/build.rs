//! Which program this is.
//!
//! Invariant: only the crate of the command is compiled with the commit, so a new one rebuilds no other.

use std::sync::OnceLock;

use holdfast_wire::Build;

static COMMIT: OnceLock<u32> = OnceLock::new();

/// Call it before anything is started.
pub fn declare_commit(commit: u32) {
    COMMIT.get_or_init(|| commit);
}

pub fn own_build() -> Build {
    Build { commit: COMMIT.get().copied().unwrap_or(0), ..Build::default() }
}
