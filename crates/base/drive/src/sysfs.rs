//! What the kernel says about a block device.
//!
//! Invariant: it is only ever read. Changing a setting would change the kernel and not the drive.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};

pub(crate) fn of_device(device: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", major(device), minor(device)).into()
}

pub(crate) fn setting(device: &Path, name: &str) -> Option<String> {
    Some(fs::read_to_string(device.join(name)).ok()?.trim().to_owned())
}

/// A partition has no queue of its own, and uses its disk's.
pub(crate) fn queue_setting(device: &Path, name: &str) -> Option<String> {
    ["queue", "../queue"].into_iter().find_map(|queue| setting(&device.join(queue), name))
}
