//! A drive's recovery as its shard sees it, on whichever thread the work is done.
//!
//! Invariant: the shard learns the drive's identity no later than in the `poll_done` before the
//! first write, so it can stop a twin from writing.

use holdfast_block::DriveId;
use holdfast_drive::blocking::Machine;
use holdfast_store::{OpenError, Recovery, Store};

/// The first three methods are those of [`Recovery`].
pub trait Recover: Machine<Output = Result<Store, OpenError>> + Send {
    fn drive(&self) -> Option<DriveId>;

    fn is_new(&self) -> bool;

    fn is_replaying(&self) -> bool;

    /// Whether another thread is at work, so that `poll_done` may find news without any completion.
    fn is_computing(&self) -> bool;
}

/// Leaves the work to the shard's own thread.
pub fn recover_in_place(recovery: Recovery) -> Box<dyn Recover> {
    Box::new(recovery)
}

impl Recover for Recovery {
    fn drive(&self) -> Option<DriveId> {
        self.drive()
    }

    fn is_new(&self) -> bool {
        self.is_new()
    }

    fn is_replaying(&self) -> bool {
        self.is_replaying()
    }

    fn is_computing(&self) -> bool {
        false
    }
}
