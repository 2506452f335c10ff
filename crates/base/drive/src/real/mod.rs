//! The real drive: a block device or a pre-written file.
//!
//! Invariant: every barrier reaches the kernel as an fdatasync of its own, whatever the drive says
//! about its cache, and a failed one is reported and never retried.

mod discarder;
mod flusher;
mod inline;
mod ring;
mod syscalls;
mod threads;

use std::path::Path;

use rustix::fs::{Advice, fadvise, fstatfs};

use crate::Drive;
use crate::access::{self, AccessError, Locked};

const TMPFS_MAGIC: u64 = 0x0102_1994;
const FUSE_MAGIC: u64 = 0x6573_5546;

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

/// Opens a drive with `engine`, or with the one that suits it best.
pub fn open(path: &Path, engine: Option<Engine>) -> Result<Box<dyn Drive + Send>, AccessError> {
    let failed = AccessError::during("set up", path);
    let locked = access::lock(path)?;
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
    // A device node lives on a tmpfs itself, which says nothing about the device.
    let file_system = match locked.is_device {
        true => None,
        false => Some(fstatfs(&locked.file).map_err(|e| failed(e.into()))?.f_type as u64),
    };
    let in_memory = file_system == Some(TMPFS_MAGIC);
    if !in_memory && !access::bypass_page_cache(&locked.file).map_err(&failed)? {
        tracing::warn!(drive = %path.display(), "O_DIRECT is refused; using the page cache");
        // After a failed sync the cache can hold clean pages that the drive never got.
        let _ = fadvise(&locked.file, 0, None, Advice::DontNeed);
    }

    let engine = engine.unwrap_or(if in_memory { Engine::Inline } else { Engine::Ring });
    match engine {
        Engine::Inline => return Ok(Box::new(inline::Inline::new(locked))),
        Engine::Ring => match ring::set_up() {
            Ok(ring) => {
                // FUSE may take a direct write's RWF_DSYNC without syncing anything.
                let trust_fua = file_system != Some(FUSE_MAGIC);
                return Ok(Box::new(ring::Ring::new(ring, locked, trust_fua)));
            }
            Err(error) => tracing::warn!(
                drive = %path.display(),
                %error,
                "io_uring is refused; falling back to threads, which is as safe but slower"
            ),
        },
        Engine::Threads => tracing::info!(drive = %path.display(), "using threads, not io_uring"),
    }
    Ok(Box::new(threads::Threads::start(locked).map_err(failed)?))
}
