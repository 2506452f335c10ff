//! Keeps a request to reload from ending a process that has yet to catch such requests.
//!
//! Invariant: a SIGHUP that is held back is not lost. It stays pending until it is let through.

use std::io;

use nix::sys::signal::{SigSet, SigmaskHow, Signal};

/// While it lives, SIGHUP is blocked in this thread. The threads and programs that start meanwhile inherit that.
pub struct HeldReloads {
    before: SigSet,
}

impl HeldReloads {
    pub fn new() -> io::Result<Self> {
        let before = SigSet::from(Signal::SIGHUP).thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
        Ok(Self { before })
    }
}

impl Drop for HeldReloads {
    fn drop(&mut self) {
        self.before.thread_set_mask().expect("it was this thread's mask");
    }
}
