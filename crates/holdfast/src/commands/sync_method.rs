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
    Barrier,
    /// Send each write with force unit access (RWF_DSYNC).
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
