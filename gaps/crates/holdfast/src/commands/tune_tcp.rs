//! Invariant: it changes nothing where TCP's timer can be shortened already.

use anyhow::{Context, Result, ensure};
use holdfast_runtime::{allow_short_timer, has_short_timer};

use crate::listing::print;

pub fn run() -> Result<()> {
    const ADVICE: &str = "a lost packet can cost 200 ms. Run this as root, or set `rto_min 8ms` on \
                          the storage network's route";
    if !has_short_timer() {
        allow_short_timer().with_context(|| format!("cannot attach a BPF program, so {ADVICE}"))?;
        ensure!(has_short_timer(), "the kernel refuses a short timer, so {ADVICE}");
    }
    print("Processes in this cgroup can resend a lost packet after 8 ms.\n")
}
