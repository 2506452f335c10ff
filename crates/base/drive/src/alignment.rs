//! Whether each 4 KiB block of a drive has the physical sectors beneath it to itself.
//!
//! If the sectors are larger, or are shifted, one of them holds parts of several blocks. A power cut
//! that ruins the sector being written then takes a neighbour with it, which may be a saved block.
//!
//! Invariant: a drive is refused only on the kernel's word. Where sysfs is missing, it is taken.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use holdfast_block::BLOCK_BYTES;

use crate::{AccessError, sysfs};

/// The unit of a partition's `start`, whatever the device's sectors are.
const SYSFS_SECTOR_BYTES: i64 = 512;

/// A loop device's file is known by a path, which in another root can lead back to that device.
const MOST_LOOPS: u32 = 8;

/// A file is judged by the devices that its file system is on, and a loop device by its file too.
pub(crate) fn check(path: &Path, drive: &File) -> Result<(), AccessError> {
    check_through(path, drive, MOST_LOOPS)
}

fn check_through(path: &Path, file: &File, loops_left: u32) -> Result<(), AccessError> {
    for device in devices_of(file).map_err(AccessError::during("examine", path))? {
        check_at(path, &device)?;
        let of_loop =
            |name| ["loop", "../loop"].iter().find_map(|it| sysfs::setting(&device.join(it), name));
        let offset = of_loop("offset").and_then(|it| it.parse().ok()).unwrap_or(0_usize);
        if !offset.is_multiple_of(BLOCK_BYTES) {
            return Err(AccessError::Misaligned { path: path.into() });
        }
        let backing = of_loop("backing_file").and_then(|it| File::open(it).ok());
        if let Some(backing) = backing.filter(|_| loops_left > 0) {
            check_through(path, &backing, loops_left - 1)?;
        }
    }
    Ok(())
}

fn devices_of(file: &File) -> io::Result<Vec<PathBuf>> {
    let metadata = file.metadata()?;
    if metadata.file_type().is_block_device() {
        return Ok(vec![sysfs::of_device(metadata.rdev())]);
    }
    let upper = sysfs::upper_folder(file).and_then(|it| File::open(it).ok());
    let file = upper.as_ref().unwrap_or(file);
    Ok([vec![sysfs::of_device(file.metadata()?.dev())], sysfs::beneath_btrfs(file)].concat())
}

fn check_at(path: &Path, device: &Path) -> Result<(), AccessError> {
    let number = |text: Option<String>| text?.parse::<i64>().ok();
    let read = |name| number(sysfs::setting(device, name));
    let physical = number(sysfs::queue_setting(device, "physical_block_size"));
    let block = BLOCK_BYTES as i64;
    let logical = number(sysfs::queue_setting(device, "logical_block_size")).unwrap_or(block);
    let physical = physical.filter(|&it| it <= block || logical > block || !is_nvme(device));
    let is_aligned = match physical.filter(|physical| *physical >= block) {
        Some(bytes) if bytes > block => {
            return Err(AccessError::LargeSectors { path: path.into(), bytes });
        }
        // The offset is -1 for a stack of devices that disagree with each other.
        Some(physical) => read("alignment_offset").unwrap_or(0) % physical == 0,
        // Many drives with 4 KiB sectors say that they have small ones.
        None => starts_on_a_block(device),
    };
    if is_aligned { Ok(()) } else { Err(AccessError::Misaligned { path: path.into() }) }
}

/// Of a partition, and of every one that a logical volume or a RAID is made of.
fn starts_on_a_block(device: &Path) -> bool {
    let start = sysfs::setting(device, "start").and_then(|it| it.parse().ok()).unwrap_or(0_i64);
    start * SYSFS_SECTOR_BYTES % BLOCK_BYTES as i64 == 0
        && sysfs::beneath(device).iter().all(|it| starts_on_a_block(it))
}

/// Or lies wholly on NVMe. There the kernel's "physical sector" is a size that the drive promises to write
/// whole or not at all in a power cut.
fn is_nvme(device: &Path) -> bool {
    let beneath = sysfs::beneath(device);
    ["nsid", "../nsid"].iter().any(|it| device.join(it).exists())
        || !beneath.is_empty() && beneath.iter().all(|it| is_nvme(it))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Judges a disk, or a partition of it that begins at `start`.
    fn judge(physical: u32, start: Option<u64>, alignment_offset: i32) -> bool {
        let disk = tempfile::tempdir().unwrap();
        let device = disk.path().join(if start.is_some() { "partition" } else { "" });
        fs::create_dir_all(&device).unwrap();
        fs::create_dir(disk.path().join("queue")).unwrap();
        fs::write(disk.path().join("queue/physical_block_size"), format!("{physical}\n")).unwrap();
        fs::write(device.join("alignment_offset"), format!("{alignment_offset}\n")).unwrap();
        if let Some(start) = start {
            fs::write(device.join("start"), format!("{start}\n")).unwrap();
        }
        check_at(&device, &device).is_ok()
    }

    #[test]
    fn only_blocks_that_straddle_physical_sectors_are_refused() {
        assert!(judge(512, None, 0) && judge(4096, None, 0));
        assert!(judge(512, Some(2048), 0) && judge(4096, Some(2048), 0));
        assert!(!judge(512, Some(63), 0) && !judge(4096, Some(63), 512));
        // A disk that is shifted to suit partitions at sector 63.
        assert!(judge(4096, Some(63), 0) && !judge(4096, None, 3584));
        // Off a RAID's stripe, which is slow but safe; and off a larger sector, which is not.
        assert!(judge(4096, Some(8), 61440) && !judge(16384, Some(8), 12288));
        assert!(!judge(4096, None, -1));
    }

    #[test]
    fn an_nvme_drive_that_promises_large_atomic_writes_is_taken() {
        let volume = tempfile::tempdir().unwrap();
        let disk = volume.path().join("slaves/nvme0n1");
        for device in [volume.path(), &disk] {
            fs::create_dir_all(device.join("queue")).unwrap();
            fs::write(device.join("queue/physical_block_size"), "16384").unwrap();
        }
        fs::write(disk.join("nsid"), "1").unwrap();
        let is_taken = |device: &Path| check_at(device, device).is_ok();
        assert!(is_taken(&disk) && is_taken(volume.path()));
        fs::create_dir(volume.path().join("slaves/sda")).unwrap();
        fs::write(disk.join("queue/logical_block_size"), "16384").unwrap();
        assert!(!is_taken(&disk) && !is_taken(volume.path()));
    }

    /// The kernel reports no offset, since the disk says that its sectors are small.
    #[test]
    fn a_misaligned_partition_is_refused_at_any_depth() {
        for path in ["slaves/sda1", "slaves/md0/slaves/sda1"] {
            let volume = tempfile::tempdir().unwrap();
            let partition = volume.path().join(path);
            fs::create_dir_all(&partition).unwrap();
            for (start, is_taken) in [("2048", true), ("63", false)] {
                fs::write(partition.join("start"), start).unwrap();
                assert_eq!(check_at(volume.path(), volume.path()).is_ok(), is_taken, "{path}");
            }
        }
    }

    #[test]
    fn sectors_that_hold_several_blocks_are_refused() {
        for physical in [8192, 16384, 65536] {
            assert!(!judge(physical, None, 0) && !judge(physical, Some(2048), 0));
        }
    }
}
