//! Making, opening and locking the device or file behind a drive.
//!
//! Invariant: the lock belongs to the descriptor that does the I/O. Requests in flight keep that
//! descriptor alive after their process is killed, so whoever gets the lock knows they have ended.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, FileTypeExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use holdfast_block::BLOCK_BYTES;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use tempfile::NamedTempFile;

use crate::Buffer;

const LOCK_PATIENCE: Duration = Duration::from_secs(5);
const LOCK_RETRY: Duration = Duration::from_millis(2);
const PREWRITE_BLOCKS: usize = 1024;

/// Why a path could not be used as a drive.
#[derive(Debug, thiserror::Error)]
pub enum AccessError {
    #[error("drive {} does not exist; check the path", path.display())]
    Missing { path: PathBuf },
    #[error("{} is neither a block device nor a file; check the path", path.display())]
    NotADrive { path: PathBuf },
    #[error("drive {} is locked or mounted; stop whatever is using it", path.display())]
    Locked { path: PathBuf },
    #[error(
        "drive {} does not begin on a physical sector, so a power cut could damage saved blocks \
         beside those being written; use the whole device, or a partition that begins on a whole MiB",
        path.display()
    )]
    Misaligned { path: PathBuf },
    #[error(
        "drive {} lies on physical sectors of {bytes} bytes, so a power cut could damage saved \
         blocks beside those being written; use a device whose sectors are no larger than 4 KiB",
        path.display()
    )]
    LargeSectors { path: PathBuf, bytes: i64 },
    #[error("{} already exists; remove it or choose another path", path.display())]
    Exists { path: PathBuf },
    #[error("cannot {action} {}: {error}", path.display())]
    Io { action: &'static str, path: PathBuf, error: io::Error },
}

impl AccessError {
    pub(crate) fn during(action: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io { action, path: path.into(), error }
    }
}

/// A device or file that no other Holdfast process can use.
pub(crate) struct Locked {
    pub file: File,
    pub blocks: u64,
    pub is_device: bool,
}

pub(crate) fn lock(path: &Path) -> Result<Locked, AccessError> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Err(AccessError::Missing { path: path.into() });
        }
        other => other.map_err(AccessError::during("examine", path))?,
    };
    let kind = metadata.file_type();
    let is_device = kind.is_block_device();
    if !is_device && !kind.is_file() {
        return Err(AccessError::NotADrive { path: path.into() });
    }
    let started = Instant::now();
    let mut file = loop {
        match try_lock(path, is_device).map_err(AccessError::during("open", path))? {
            Some(file) => break file,
            None if started.elapsed() < LOCK_PATIENCE => std::thread::sleep(LOCK_RETRY),
            None => return Err(AccessError::Locked { path: path.into() }),
        }
    };
    let bytes = file.seek(SeekFrom::End(0)).map_err(AccessError::during("measure", path))?;
    Ok(Locked { file, blocks: bytes / BLOCK_BYTES as u64, is_device })
}

fn try_lock(path: &Path, is_device: bool) -> io::Result<Option<File>> {
    // On a device, O_EXCL is the lock, and also keeps out mounts, LVM and RAID. A flock there would hold udev up.
    let flags = if is_device { OFlags::EXCL } else { OFlags::empty() };
    let opened =
        OpenOptions::new().read(true).write(true).custom_flags(flags.bits() as i32).open(path);
    let file = match opened {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => return Ok(None),
        other => other?,
    };
    if is_device {
        return Ok(Some(file));
    }
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Turns on O_DIRECT if the file system really honours it. Some accept the flag and then refuse
/// every request, hence the trial read.
pub(crate) fn bypass_page_cache(file: &File) -> io::Result<bool> {
    let flags = fcntl_getfl(file)?;
    if fcntl_setfl(file, flags | OFlags::DIRECT).is_err() {
        return Ok(false);
    }
    match file.read_at(&mut Buffer::zeroed(1), 0) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            fcntl_setfl(file, flags)?;
            Ok(false)
        }
        // A bad first sector is the store's to deal with.
        _ => Ok(true),
    }
}

/// `path` with `suffix` added to its name.
pub(crate) fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

pub(crate) fn create(path: &Path, bytes: u64, sparse: bool) -> Result<(), AccessError> {
    if path.symlink_metadata().is_ok() {
        return Err(AccessError::Exists { path: path.into() });
    }
    let directory = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(".".as_ref());
    let prefix = beside(path.file_name().unwrap_or_default().as_ref(), ".holdfast-partial-");
    let make = || {
        remove_leftovers(directory, prefix.as_os_str())?;
        let partial = NamedTempFile::with_prefix_in(&prefix, directory)?;
        fill(partial.as_file(), bytes / BLOCK_BYTES as u64, sparse)?;
        partial.persist_noclobber(path)?;
        File::open(directory)?.sync_all()
    };
    make().map_err(AccessError::during("create", path))
}

/// Of earlier tries at the same path. One that still runs then fails.
fn remove_leftovers(directory: &Path, prefix: &OsStr) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(prefix.as_encoded_bytes()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Really writes the zeros. In space that was only reserved, the first write to each block would
/// make the next barrier wait for the file system's own journal too.
fn fill(file: &File, blocks: u64, sparse: bool) -> io::Result<()> {
    let bytes = blocks * BLOCK_BYTES as u64;
    file.set_len(bytes)?;
    if !sparse {
        bypass_page_cache(file)?;
        let zeros = Buffer::zeroed(PREWRITE_BLOCKS);
        for offset in (0..bytes).step_by(zeros.len()) {
            let length = (bytes - offset).min(zeros.len() as u64) as usize;
            file.write_all_at(&zeros[..length], offset)?;
        }
    }
    file.sync_all()
}
