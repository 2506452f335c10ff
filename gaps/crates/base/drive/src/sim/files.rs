//! A medium that outlives its process: the drive file, and an undo log beside it.
//!
//! Invariant: a block's old contents are in the log before the drive file changes, so a kill at any
//! moment leaves the two consistent. The drive file alone is a complete image, and a log that does
//! not describe it is ignored. Nothing is ever synced: the machine's own power is not simulated.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use holdfast_block::BLOCK_BYTES;
use rustc_hash::FxHashSet;
use twox_hash::XxHash3_64;
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::image::{BlockBytes, Page};
use super::medium::{Cached, Medium};
use crate::access::{self, AccessError, Locked};

/// 32 MiB. Beyond that the oldest writes become durable unasked, as on a real drive.
const CACHE_BLOCKS: u64 = 8192;
const RUN_BLOCKS: u64 = 16;
/// The log opens with the number of the oldest volatile record.
const HEADER_BYTES: u64 = 8;

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Record {
    /// Of all that follows.
    checksum: U64,
    number: U64,
    block: U64,
    after_checksum: U64,
    first: u8,
    forced: u8,
    before: BlockBytes,
}

impl Record {
    fn checksum(&self) -> u64 {
        XxHash3_64::oneshot(&self.as_bytes()[size_of::<U64>()..])
    }

    fn offset(number: u64) -> u64 {
        HEADER_BYTES + number % CACHE_BLOCKS * size_of::<Self>() as u64
    }
}

pub(super) struct Files {
    drive: Locked,
    log: File,
    /// The volatile records are those numbered from `flushed` up to `next`.
    flushed: u64,
    next: u64,
}

fn log_of(path: &Path) -> PathBuf {
    access::beside(path, ".cache")
}

impl Files {
    pub fn open(path: &Path) -> Result<Self, AccessError> {
        let (mut files, has_cache) = Self::open_as_found(access::lock(path)?, path)?;
        if !has_cache {
            files.log.set_len(0).map_err(AccessError::during("use", &log_of(path)))?;
            (files.flushed, files.next) = (0, 0);
        }
        Ok(files)
    }

    /// `None` if nothing is in its cache. It may then be no simulated drive, so nothing beside it is touched.
    pub fn open_if_cached(path: &Path) -> Result<Option<Self>, AccessError> {
        let drive = access::lock(path)?;
        if !log_of(path).exists() {
            return Ok(None);
        }
        let (files, has_cache) = Self::open_as_found(drive, path)?;
        Ok(has_cache.then_some(files))
    }

    /// Also says whether the log has volatile writes of this drive.
    fn open_as_found(drive: Locked, path: &Path) -> Result<(Self, bool), AccessError> {
        let log_path = log_of(path);
        let failed = AccessError::during("use", &log_path);
        let mut options = File::options();
        let log = options.read(true).write(true).create(true).mode(0o600).open(&log_path);
        let mut files = Self { drive, log: log.map_err(&failed)?, flushed: 0, next: 0 };
        files.resume().map_err(&failed)?;
        let has_cache =
            files.next != files.flushed && files.log_describes_drive().map_err(&failed)?;
        Ok((files, has_cache))
    }

    fn resume(&mut self) -> io::Result<()> {
        let mut flushed = U64::ZERO;
        self.log.read_at(flushed.as_mut_bytes(), 0)?;
        (self.flushed, self.next) = (flushed.get(), flushed.get());
        while self.record(self.next)?.is_some() {
            self.next += 1;
        }
        Ok(())
    }

    /// Whether each logged block holds its newest write or, had the kill come first, what that
    /// replaced. If not, someone changed the drive file while no process had it.
    fn log_describes_drive(&self) -> io::Result<bool> {
        let mut seen = FxHashSet::default();
        let mut current = [0; BLOCK_BYTES];
        for record in self.records()?.iter().rev().filter(|record| seen.insert(record.block)) {
            if record.block.get() >= self.drive.blocks {
                return Ok(false);
            }
            self.read(record.block.get(), &mut current)?;
            if current != record.before && record.after_checksum != XxHash3_64::oneshot(&current) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn record(&self, number: u64) -> io::Result<Option<Record>> {
        let mut record = Record::new_zeroed();
        self.log.read_at(record.as_mut_bytes(), Record::offset(number))?;
        Ok((record.number == number && record.checksum == record.checksum()).then_some(record))
    }

    /// Logs as much of a write as one system call can take, and returns how many bytes that was.
    fn log_run(
        &mut self,
        start: u64,
        bytes: &[u8],
        is_first: bool,
        fua: bool,
    ) -> io::Result<usize> {
        if self.next - self.flushed == CACHE_BLOCKS {
            self.flush(self.flushed + CACHE_BLOCKS / 8)?;
        }
        let room = CACHE_BLOCKS - (self.next - self.flushed).max(self.next % CACHE_BLOCKS);
        let bytes = &bytes[..bytes.len().min(room.min(RUN_BLOCKS) as usize * BLOCK_BYTES)];
        let mut before = vec![0; bytes.len()];
        self.read(start, &mut before)?;
        let blocks = before.as_chunks().0.iter().zip(bytes.chunks_exact(BLOCK_BYTES));
        let records = (0..).zip(blocks).map(|(n, (before, after))| {
            let mut record = Record {
                checksum: U64::ZERO,
                number: (self.next + n).into(),
                block: (start + n).into(),
                after_checksum: XxHash3_64::oneshot(after).into(),
                first: (is_first && n == 0).into(),
                forced: fua.into(),
                before: *before,
            };
            record.checksum = record.checksum().into();
            record
        });
        let records: Vec<_> = records.collect();
        self.log.write_all_at(records.as_bytes(), Record::offset(self.next))?;
        self.next += records.len() as u64;
        Ok(bytes.len())
    }

    fn records(&self) -> io::Result<Vec<Record>> {
        (self.flushed..self.next).filter_map(|number| self.record(number).transpose()).collect()
    }
}

impl Medium for Files {
    fn blocks(&self) -> u64 {
        self.drive.blocks
    }

    fn read(&self, block: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.drive.file.read_exact_at(bytes, block * BLOCK_BYTES as u64)
    }

    fn write(&mut self, start: u64, bytes: &[u8], fua: bool) -> io::Result<()> {
        let mut logged = 0;
        while logged < bytes.len() {
            let block = start + (logged / BLOCK_BYTES) as u64;
            logged += self.log_run(block, &bytes[logged..], logged == 0, fua)?;
        }
        self.drive.file.write_all_at(bytes, start * BLOCK_BYTES as u64)
    }

    fn overwrite(&mut self, block: u64, bytes: &BlockBytes) -> io::Result<()> {
        self.drive.file.write_all_at(bytes, block * BLOCK_BYTES as u64)
    }

    fn mark(&self) -> u64 {
        self.next
    }

    fn flush(&mut self, mark: u64) -> io::Result<()> {
        if mark > self.flushed {
            // An empty log starts again at its beginning, so its file grows only as the cache does.
            let mark = if mark == self.next { mark.next_multiple_of(CACHE_BLOCKS) } else { mark };
            self.log.write_all_at(&mark.to_le_bytes(), 0)?;
            (self.flushed, self.next) = (mark, self.next.max(mark));
        }
        Ok(())
    }

    fn cached(&self) -> io::Result<Vec<Cached>> {
        let cached = self.records()?.into_iter().map(|record| Cached {
            block: record.block.get(),
            before: Page::new(&record.before),
            first: record.first != 0,
            forced: record.forced != 0,
        });
        Ok(cached.collect())
    }
}
