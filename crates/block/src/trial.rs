//! Designs on trial, chosen by `HOLDFAST_TRIAL` so that one binary can be compared with itself.
//!
//! Invariant: without that variable nothing changes. journal/commit-trade-offs.md has the verdicts.

use std::sync::LazyLock;

static TRIAL: LazyLock<String> =
    LazyLock::new(|| std::env::var("HOLDFAST_TRIAL").unwrap_or_default());

/// A write-back write starts no barrier until a guest's flush asks for one, or 20 ms have passed.
pub fn barriers_on_demand() -> bool {
    *TRIAL == "barriers-on-demand"
}

/// Gateways are told of a write as soon as any two counted copies have it. NOT SAFE.
pub fn fastest_two() -> bool {
    *TRIAL == "fastest-two"
}

/// Writes of up to 8 KiB go into the journal, and reach their blocks later, 1 MiB at a time.
pub fn payloads_in_journal() -> bool {
    *TRIAL == "payloads-in-journal"
}
