//! The things that a drive can be, each built on a volatile cache whose power can be cut.
//!
//! Invariant: nothing but a sync from the drive moves its writes into the image. So ext4 is mounted
//! with no commits of its own.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Result;
use holdfast_campaign::Cache;
use holdfast_campaign::shell::{self, Cleanup};
use holdfast_drive::Kind;
use tempfile::TempDir;

pub const DRIVE_BYTES: u64 = 8 << 20;
/// For two drive files, and the file system's own needs.
const EXT4_BYTES: u64 = 24 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    /// The cache itself, which is a file on FUSE.
    FuseFile,
    /// A loop device over the cache.
    Device,
    /// A file on ext4 on such a device.
    Ext4File,
}

impl Medium {
    pub const ALL: [Self; 3] = [Self::FuseFile, Self::Device, Self::Ext4File];

    pub fn is_available(self) -> bool {
        let is_available = self == Self::FuseFile || rustix::process::geteuid().is_root();
        if !is_available {
            eprintln!("skipped: {self:?} needs root");
        }
        is_available
    }
}

/// Its parts are dropped from the top down.
pub struct Stack {
    path: PathBuf,
    image: PathBuf,
    _release: Option<Cleanup>,
    cache: Option<Cache>,
    _directory: TempDir,
}

impl Stack {
    pub fn build(medium: Medium) -> Result<Self> {
        // In memory, because nbdkit syncs the image at every flush.
        let directory = TempDir::new_in("/dev/shm")?;
        let (file, mount) = (directory.path().join("disk"), directory.path().join("ext4"));
        let is_ext4 = medium == Medium::Ext4File;
        File::create(&file)?.set_len(if is_ext4 { EXT4_BYTES } else { DRIVE_BYTES })?;
        if is_ext4 {
            shell::script(r#"mkfs.ext4 -q -b 4096 -N 16 -E lazy_itable_init=0 "$1""#, [&file])?;
        }
        Cache::make_room(&file)?;
        let cache = Some(Cache::power_on(&file)?);
        let (path, _release) = match medium {
            Medium::FuseFile => (file.clone(), None),
            Medium::Device => {
                let device = shell::script(r#"losetup --find --show "$1""#, [&file])?;
                let detach = Cleanup::new(r#"losetup --detach "$1""#, [device.trim()])?;
                (device.trim().into(), Some(detach))
            }
            Medium::Ext4File => {
                let unmount = Cleanup::new(r#"umount -l "$1""#, [&mount])?;
                let script = r#"mkdir "$2"; mount -t ext4 -o loop,commit=3600 "$1" "$2""#;
                shell::script(script, [&file, &mount])?;
                holdfast_drive::create(&mount.join("drive"), DRIVE_BYTES, Kind::File)?;
                (mount.join("drive"), Some(unmount))
            }
        };
        Ok(Self { path, image: Cache::image(&file), _release, cache, _directory: directory })
    }

    /// What to open as the drive.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A file that holds, at any moment, just what a cut at that moment would leave.
    pub fn image(&self) -> &Path {
        &self.image
    }

    /// The cache is lost, and every request from now on fails.
    pub fn cut_power(&mut self) {
        self.cache = None;
    }
}
