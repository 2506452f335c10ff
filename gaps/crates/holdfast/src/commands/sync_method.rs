//! `--sync-method`, for every command that commits to a drive.
//!
//! Invariant: it means the same in all of them, so the tools exercise what a server would do.

use clap::{Args, ValueEnum};
use holdfast_drive::SyncMethod;

#[derive(Args)]
pub struct SyncMethodFlag {
    /// How commits are made durable. All choices are safe; they differ in speed.
    #[arg(long, value_enum, default_value_t = Choice::Auto)]
    sync_method: Choice,
}

#[derive(Clone, Copy, ValueEnum)]
enum Choice {
    /// FUA on a drive that has it natively or has no volatile cache, and barriers on any other.
    Auto,
    /// Write, and then flush the drive's cache.
    // Not the default, because where `auto` picks FUA, barriers cost more: 76 system calls for a
    // lone commit against 44, on ext4 over a stand-in device. Choose it if `holdfast drive bench`
    // shows FUA to be slower, as it may be on consumer NVMe under a flood. That gain was not
    // measured. See journal/fua.md.
    Barrier,
    /// Send each write with force unit access (RWF_DSYNC).
    // On a disk with a cache and no native FUA, forcing it cut p99 at 20,000 writes a second from
    // 4.9 to 3.3 ms. Not the default, because the best rate there fell from 76,000 to 45,000.
    // Choose it if `holdfast drive bench` shows a gain at your load. No drive with native FUA was
    // measured. See journal/fua.md.
    Fua,
}

impl SyncMethodFlag {
    pub fn wanted(&self) -> Option<SyncMethod> {
        match self.sync_method {
            Choice::Auto => None,
            Choice::Barrier => Some(SyncMethod::Barrier),
            Choice::Fua => Some(SyncMethod::Fua),
        }
    }
}
