//! A file of retained writes, mapped into memory.
//!
//! Invariant: every byte below `length` has had its page allocated, so no store can raise SIGBUS
//! however full the file system is, and nothing at or above `length` is ever touched.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering, compiler_fence};

use holdfast_block::VolumeId;
use holdfast_gateway::Region;
use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::{FallocateFlags, fallocate};

use super::ledger::Ledger;

pub struct MappedRegion {
    file: File,
    /// As long as the file can ever become, so that it never has to move.
    map: MmapRaw,
    length: usize,
    volume: VolumeId,
    ledger: Arc<Ledger>,
}

impl MappedRegion {
    /// The caller holds the lock that keeps every other gateway away from `file`.
    pub fn new(
        file: File,
        max_length: usize,
        volume: VolumeId,
        ledger: Arc<Ledger>,
    ) -> io::Result<Self> {
        let length = ledger.length(volume);
        if file.metadata()?.len() < length as u64 {
            return Err(io::Error::other("it has been removed, or cut short"));
        }
        // The last process may have been killed between a change of length and its record.
        file.set_len(length as u64)?;
        let map = MmapOptions::new().len(length.max(max_length)).map_raw(&file)?;
        Ok(Self { file, map, length, volume, ledger })
    }

    fn pointer_to(&self, offset: usize, length: usize) -> *mut u8 {
        assert!(offset.checked_add(length).is_some_and(|end| end <= self.length));
        self.map.as_mut_ptr().wrapping_add(offset)
    }
}

impl Region for MappedRegion {
    fn length(&self) -> usize {
        self.length
    }

    fn resize(&mut self, length: usize) -> io::Result<()> {
        assert!(length <= self.map.len());
        if length > self.length {
            // The size is raised only afterwards, so that a failure or a kill leaves no hole.
            let (start, added) = (self.length as u64, (length - self.length) as u64);
            fallocate(&self.file, FallocateFlags::KEEP_SIZE, start, added)?;
        }
        self.ledger.record_length(self.volume, length.min(self.ledger.length(self.volume)))?;
        self.file.set_len(length as u64)?;
        self.length = length;
        Ok(())
    }

    fn confirm_length(&mut self) -> io::Result<()> {
        self.ledger.record_length(self.volume, self.length)
    }

    fn read(&self, offset: usize, into: &mut [u8]) {
        let from = self.pointer_to(offset, into.len());
        // SAFETY: the range is inside both the mapping and the file. Only this value stores there,
        // and it lends out no reference, so `into` cannot overlap it.
        unsafe { from.copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) {
        let to = self.pointer_to(offset, bytes.len());
        // SAFETY: as in `read`, and the mapping is writable.
        unsafe { to.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    fn commit(&mut self, offset: usize, word: u64) {
        assert!(offset.is_multiple_of(size_of::<u64>()));
        let to = self.pointer_to(offset, size_of::<u64>()).cast::<u64>();
        // SAFETY: as in `write`. The mapping starts on a page, so the word is aligned.
        let cell = unsafe { AtomicU64::from_ptr(to) };
        // A kill stops a thread between two instructions, and all its earlier stores still reach
        // memory. So only the compiler has to be kept from reordering, as for a signal handler.
        compiler_fence(Ordering::SeqCst);
        cell.store(word.to_le(), Ordering::Relaxed);
        compiler_fence(Ordering::SeqCst);
    }
}
