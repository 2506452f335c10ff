//! libFuzzer around the target that `HOLDFAST_FUZZ` names. `scripts/fuzz` builds and runs it.
#![no_main]

use std::sync::LazyLock;

use holdfast_fuzz::Target;

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("HOLDFAST_FUZZ").unwrap_or_default();
    holdfast_fuzz::target(&name).expect("HOLDFAST_FUZZ names a target")
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| TARGET(bytes));
