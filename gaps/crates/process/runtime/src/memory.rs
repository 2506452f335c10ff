//! Gives freed memory back to the kernel, on a thread of its own.
//!
//! Left to itself, mimalloc does that a second after the memory was freed, on whichever thread frees
//! next. After a burst of large reads, that stopped a worker for up to 43 ms.
//!
//! Invariant: no other thread gives memory back. Until this one does, freed memory is the pool that
//! the next buffers come from, without a page fault. So a process never holds more than it has needed
//! at some moment of the last [`RELEASE_EVERY`].
#![allow(unsafe_code)]

use std::ffi::c_long;
use std::time::Duration;
use std::{io, thread};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_thread_init};

/// A load that lasts pays for its buffers' page faults this often.
const RELEASE_EVERY: Duration = Duration::from_secs(30);
/// From mimalloc.h. The crate does not name it.
const PURGE_DELAY: mi_option_t = 15;
/// Each release starts it afresh, so it never ends. "Never" itself would turn releases off too.
const A_WEEK_IN_MS: c_long = 7 * 24 * 3600 * 1000;

pub(crate) fn release_in_background() -> io::Result<()> {
    keep_freed();
    // What has been freed so far is still due in a second, on any thread.
    release();
    let release_for_ever = || {
        loop {
            thread::sleep(RELEASE_EVERY);
            release();
        }
    };
    thread::Builder::new().name("memory".into()).spawn(release_for_ever).map(drop)
}

fn keep_freed() {
    // SAFETY: it stores one word, and other threads can work with either value.
    unsafe { mi_option_set(PURGE_DELAY, A_WEEK_IN_MS) }
}

fn release() {
    // SAFETY: any thread may call these at any time.
    unsafe {
        // Otherwise a thread that has never allocated collects nothing.
        mi_thread_init();
        mi_collect(true);
    }
}

#[cfg(test)]
mod tests {
    use libmimalloc_sys::{mi_free, mi_malloc_aligned};

    use super::*;

    const BYTES: usize = 16 << 20;
    /// At least a page, on any machine.
    const ALIGNMENT: usize = 64 << 10;

    #[test]
    fn freed_memory_stays_until_another_thread_releases_it() {
        keep_freed();
        // SAFETY: only the bytes that were allocated are written, and afterwards only their address is used.
        let freed = unsafe {
            let buffer = mi_malloc_aligned(BYTES, ALIGNMENT);
            buffer.cast::<u8>().write_bytes(1, BYTES);
            mi_free(buffer);
            buffer
        };
        let is_resident = || {
            let mut page = 0;
            // SAFETY: the kernel writes one byte for the one page.
            let result = unsafe { libc::mincore(freed.wrapping_byte_add(BYTES / 2), 1, &mut page) };
            assert_eq!(result, 0);
            page & 1 == 1
        };

        // Past mimalloc's own delay, this is what it does now and then on a thread that allocates.
        thread::sleep(Duration::from_millis(1200));
        // SAFETY: as in `release`.
        unsafe { mi_collect(false) };
        assert!(is_resident());

        thread::spawn(release).join().unwrap();
        assert!(!is_resident());
    }
}
