//! Invariant: buffers for payloads come from memory that the process already has.
//!
//! By default glibc gives a few free megabytes back to the kernel at once, and a stream of large
//! writes then takes a page fault for every block.
#![allow(unsafe_code)]

#[cfg(target_env = "gnu")]
pub(crate) fn keep_freed_memory() {
    const KEPT_BYTES_PER_THREAD: i32 = 32 << 20;
    const OWN_MAPPING_FROM_BYTES: i32 = 4 << 20;
    // SAFETY: these only set two numbers, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, KEPT_BYTES_PER_THREAD);
        libc::mallopt(libc::M_MMAP_THRESHOLD, OWN_MAPPING_FROM_BYTES);
    }
}

#[cfg(not(target_env = "gnu"))]
pub(crate) fn keep_freed_memory() {}
