//! Part of somebody else's file, mapped into memory.
//!
//! Invariant: touching a mapping never kills the process. If its owner has cut the file short,
//! private zeros take the whole mapping's place and its [`Fuse`] blows.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering, compiler_fence};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::{mem, ptr};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous, munmap};
use vm_memory::VolatileSlice;

use crate::Error;

const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// The handler may lock it: SIGBUS comes of touching a mapping, and no thread does that while it
/// holds this lock.
static GUARDED: Mutex<Vec<Guarded>> = Mutex::new(Vec::new());
static EARLIER_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

fn guarded() -> MutexGuard<'static, Vec<Guarded>> {
    GUARDED.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Guarded {
    start: usize,
    length: usize,
    fuse: Fuse,
}

/// Shared by all the mappings of one connection.
#[derive(Clone, Default)]
pub struct Fuse(Arc<AtomicBool>);

impl Fuse {
    /// Whatever was read before this succeeds came from the real file.
    pub fn check(&self) -> Result<(), Error> {
        compiler_fence(Ordering::SeqCst);
        if self.0.load(Ordering::Relaxed) { Err(Error::MemoryLost) } else { Ok(()) }
    }
}

pub struct Mapping {
    /// This and `mapped` cover whole pages, which may be huge ones.
    start: *mut c_void,
    mapped: usize,
    skipped: usize,
    length: usize,
}

// SAFETY: the pointer is to memory that this value alone maps, and any thread may use or unmap it.
unsafe impl Send for Mapping {}
// SAFETY: it lends its bytes only for volatile or atomic access, since another process shares them.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(file: &OwnedFd, offset: u64, length: u64, fuse: &Fuse) -> Result<Self, Error> {
        // On any other file system a page fault could wait for a disk, a network or a daemon.
        let kind = rustix::fs::fstatfs(file)?;
        if ![libc::TMPFS_MAGIC, libc::HUGETLBFS_MAGIC]
            .map(|it| it as u32)
            .contains(&(kind.f_type as u32))
        {
            return Err(Error::UnsuitableMemory);
        }
        let file_bytes = rustix::fs::fstat(file)?.st_size as u64;
        if length == 0 || offset.checked_add(length).is_none_or(|end| end > file_bytes) {
            return Err(Error::Protocol("shared memory is empty, or longer than its file"));
        }
        EARLIER_HANDLER.get_or_init(install_handler);
        let skipped = offset % kind.f_bsize as u64;
        let mapped = (skipped + length).next_multiple_of(kind.f_bsize as u64) as usize;
        let flags = MapFlags::SHARED | MapFlags::NORESERVE;
        // SAFETY: the kernel chooses the address, so nothing is replaced.
        let start =
            unsafe { mmap(ptr::null_mut(), mapped, READ_WRITE, flags, file, offset - skipped) }?;
        guarded().push(Guarded { start: start.addr(), length: mapped, fuse: fuse.clone() });
        let mapping = Self { start, mapped, skipped: skipped as usize, length: length as usize };
        // SAFETY: this only keeps a guest's secrets out of the gateway's core dumps.
        unsafe { madvise(start, mapped, Advice::LinuxDontDump) }?;
        Ok(mapping)
    }

    pub fn bytes(&self) -> VolatileSlice<'_> {
        // SAFETY: the range stays mapped for as long as `self` is borrowed, and no Rust reference
        // to it is ever made but to an atomic, so the other process may change it at any time.
        unsafe { VolatileSlice::new(self.start.cast::<u8>().add(self.skipped), self.length) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        guarded().retain(|it| it.start != self.start.addr());
        // SAFETY: the range is this value's own, and every slice of it has ended.
        let _ = unsafe { munmap(self.start, self.mapped) };
    }
}

fn install_handler() -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the form that SA_SIGINFO calls.
    unsafe {
        let (mut ours, mut earlier): (libc::sigaction, libc::sigaction) = mem::zeroed();
        ours.sa_sigaction = handle_sigbus as *const () as usize;
        ours.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        assert_eq!(libc::sigaction(libc::SIGBUS, &ours, &mut earlier), 0);
        earlier
    }
}

/// When it returns, the instruction that faulted runs again.
extern "C" fn handle_sigbus(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, and for SIGBUS it holds an address.
    let address = unsafe { (*info).si_addr() }.addr();
    let replace = |all: &[Guarded]| {
        let hit = all.iter().find(|it| address.wrapping_sub(it.start) < it.length)?;
        hit.fuse.0.store(true, Ordering::Relaxed);
        let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
        // SAFETY: the range is a live mapping's, whose users expect its bytes to change.
        unsafe {
            mmap_anonymous(ptr::without_provenance_mut(hit.start), hit.length, READ_WRITE, flags)
        }
        .ok()
    };
    if replace(&guarded()).is_none()
        && let Some(earlier) = EARLIER_HANDLER.get()
    {
        // SAFETY: this puts back what `sigaction` returned, which will get the repeated fault.
        unsafe { libc::sigaction(libc::SIGBUS, earlier, ptr::null_mut()) };
    }
}
