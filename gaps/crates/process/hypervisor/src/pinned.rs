//! A file as a child process must be told of it.
//!
//! Invariant: the child opens the very file that we have open. A user's path may mean another there, as
//! `/dev/stdin` does, or come to mean another.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;

pub struct Pinned {
    pub file: File,
    /// It holds while this lives.
    pub path: String,
}

impl Pinned {
    pub fn new(file: File) -> io::Result<Self> {
        let folder = fs::canonicalize("/proc/self/fd")?;
        Ok(Self { path: format!("{}/{}", folder.display(), file.as_raw_fd()), file })
    }
}
