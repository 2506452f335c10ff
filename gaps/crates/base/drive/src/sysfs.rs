//! What the kernel says about a block device.
//!
//! Invariant: it is only ever read. Changing a setting would change the kernel and not the drive.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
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

/// The devices that a logical volume or a RAID is made of.
pub(crate) fn beneath(device: &Path) -> Vec<PathBuf> {
    fs::read_dir(device.join("slaves"))
        .into_iter()
        .flatten()
        .flatten()
        .map(|it| it.path())
        .collect()
}

/// The devices of the Btrfs that a file is on, if it is on one. Its files name none of them.
pub(crate) fn beneath_btrfs(file: &File) -> Vec<PathBuf> {
    let mounted = mounted_btrfs_device(file).and_then(|it| of_device(it).canonicalize().ok());
    let Some(mounted) = mounted else { return Vec::new() };
    let list = |folder: &Path| -> Vec<PathBuf> {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.path().canonicalize().ok()).collect()
    };
    (list("/sys/fs/btrfs".as_ref()).iter())
        .map(|file_system| list(&file_system.join("devices")))
        .find(|devices| devices.contains(&mounted))
        .unwrap_or_default()
}

/// The one device that the table of mounts gives for it.
fn mounted_btrfs_device(file: &File) -> Option<u64> {
    let mount = mount_of(file)?;
    let source = mount.split_once(" - btrfs ")?.1.split(' ').next()?;
    Some(fs::metadata(source).ok()?.rdev())
}

/// The folder that takes a file's writes, if it is on an overlay. A container cannot see it.
pub(crate) fn upper_folder(file: &File) -> Option<PathBuf> {
    let mount = mount_of(file)?;
    let mut options = mount.split_once(" - overlay ")?.1.split([' ', ',']);
    Some(options.find_map(|it| it.strip_prefix("upperdir="))?.replace(r"\040", " ").into())
}

/// Its line in the table of mounts.
fn mount_of(file: &File) -> Option<String> {
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).ok()?;
    let mount = about.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim();
    let mounts = fs::read("/proc/self/mountinfo").ok()?;
    let mounts = String::from_utf8_lossy(&mounts);
    mounts.lines().find(|line| line.split(' ').next() == Some(mount)).map(String::from)
}
