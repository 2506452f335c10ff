//! The real drive: a block device or a pre-written file.
//!
//! Invariant: every barrier and every write's FUA reaches the kernel, whatever the drive says about
//! its cache, and a failed one is reported and never retried.

mod discarder;
mod flusher;
mod fua;
mod inline;
mod pieces;
mod ring;
mod syscalls;
mod threads;

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise, fstatfs};

use crate::access::{self, AccessError, Locked};
use crate::{Drive, SyncMethod, alignment};

const TMPFS_MAGIC: u64 = 0x0102_1994;
const FUSE_MAGIC: u64 = 0x6573_5546;
const EXT4_MAGIC: u64 = 0xEF53;
const XFS_MAGIC: u64 = 0x5846_5342;

/// How requests reach the kernel. `journal/drive-engines.md` has the measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Engine {
    /// io_uring, or threads if that is refused.
    Ring,
    /// Blocking calls on a pool of threads.
    Threads,
    /// Blocking calls on the caller's thread. Only for files in memory, which never make it wait.
    Inline,
}

/// The locked device or file, and what is known of the place where it lies.
struct Target {
    file: File,
    blocks: u64,
    in_memory: bool,
    /// The most bytes that its device takes in one request, if that is known.
    longest_transfer: Option<usize>,
    /// Otherwise a write's FUA is done with an fdatasync after it.
    trusts_dsync: bool,
    sync_methods: &'static [SyncMethod],
}

impl Target {
    fn examine(path: &Path, Locked { file, blocks, is_device }: Locked) -> io::Result<Self> {
        // A device node lives on a tmpfs itself, which says nothing about the device.
        let file_system = if is_device { None } else { Some(fstatfs(&file)?.f_type as u64) };
        let in_memory = file_system == Some(TMPFS_MAGIC);
        let is_cached = !in_memory && !access::bypass_page_cache(&file)?;
        if is_cached {
            tracing::warn!(drive = %path.display(), "O_DIRECT is refused; using the page cache");
            // After a failed sync the cache can hold clean pages that the drive never got.
            let _ = fadvise(&file, 0, None, Advice::DontNeed);
        }
        let is_fua_cheap = match file_system {
            None => fua::is_cheap_on(file.metadata()?.rdev()),
            // These pass the FUA of a direct overwrite on to their device.
            Some(EXT4_MAGIC | XFS_MAGIC) => fua::is_cheap_on(file.metadata()?.dev()),
            Some(_) => in_memory,
        };
        let sync_methods: &[_] = match (is_cached, is_fua_cheap) {
            // The page cache reports a failed write to just one of the syncs that run at once,
            // which need not be that write's own.
            (true, _) => &[SyncMethod::Barrier],
            (false, true) => &[SyncMethod::Fua, SyncMethod::Barrier],
            (false, false) => &[SyncMethod::Barrier, SyncMethod::Fua],
        };
        // FUSE may take a direct write's RWF_DSYNC without syncing anything.
        let trusts_dsync = file_system != Some(FUSE_MAGIC);
        let metadata = file.metadata()?;
        let longest_transfer =
            pieces::longest_on(if is_device { metadata.rdev() } else { metadata.dev() });
        Ok(Self { file, blocks, in_memory, longest_transfer, trusts_dsync, sync_methods })
    }
}

/// Opens a drive with `engine`, or with the one that suits it best.
pub fn open(path: &Path, engine: Option<Engine>) -> Result<Box<dyn Drive + Send>, AccessError> {
    let failed = AccessError::during("set up", path);
    let locked = access::lock(path)?;
    alignment::check(path, &locked.file)?;
    // A file takes no discards. Punching a hole in it would stall the writes beside it, and make
    // the next commit to that place wait for the file system's journal.
    let device = locked.is_device.then(|| locked.file.try_clone()).transpose().map_err(&failed)?;
    let engine = start_engine(path, locked, engine)?;
    Ok(match device {
        Some(device) => Box::new(discarder::Discarder::start(engine, device).map_err(failed)?),
        None => engine,
    })
}

fn start_engine(
    path: &Path,
    locked: Locked,
    engine: Option<Engine>,
) -> Result<Box<dyn Drive + Send>, AccessError> {
    let failed = AccessError::during("set up", path);
    let target = Target::examine(path, locked).map_err(&failed)?;
    match engine.unwrap_or(if target.in_memory { Engine::Inline } else { Engine::Ring }) {
        Engine::Inline => return Ok(Box::new(inline::Inline::new(target))),
        Engine::Ring => match ring::set_up() {
            Ok(ring) => return Ok(Box::new(ring::Ring::new(ring, target))),
            Err(error) => tracing::warn!(
                drive = %path.display(),
                %error,
                "io_uring is refused; falling back to threads, which is as safe but slower"
            ),
        },
        Engine::Threads => tracing::info!(drive = %path.display(), "using threads, not io_uring"),
    }
    Ok(Box::new(threads::Threads::start(target).map_err(failed)?))
}
