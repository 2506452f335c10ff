//! A drive's recovery as its shard sees it, on whichever thread the work is done.
//!
//! Invariant: the shard makes every request itself, so dropping this stops the recovery.

use holdfast_drive::blocking::Machine;
use holdfast_store::{OpenError, Recovery, Store};

pub trait Recover: Machine<Output = Result<Store, OpenError>> + Send {
    fn is_replaying(&self) -> bool;

    /// Whether another thread is at work, so that `poll_done` may find news without any completion.
    fn is_computing(&self) -> bool;
}

/// Leaves the work to the shard's own thread.
pub fn recover_in_place(recovery: Recovery) -> Box<dyn Recover> {
    Box::new(recovery)
}

impl Recover for Recovery {
    fn is_replaying(&self) -> bool {
        self.is_replaying()
    }

    fn is_computing(&self) -> bool {
        false
    }
}
