//! Hints that memory is about to be used.
//!
//! A server has so many groups that each one's state has left the cache by its next message. Fetched
//! field by field, it costs dozens of waits for memory in a row. Asked for together, they overlap.
//!
//! Invariant: a hint changes nothing but time.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;

/// The value's own bytes, and not what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let end = start.addr().wrapping_add(size_of_val(value));
    for line in start.addr() / LINE_BYTES..end.div_ceil(LINE_BYTES) {
        prefetch_line(start.with_addr(line.wrapping_mul(LINE_BYTES)));
    }
}

/// Its first item, or the place where that will go.
#[inline]
pub fn prefetch_front<T>(queue: &VecDeque<T>) {
    let start = queue.as_slices().0.as_ptr().cast::<u8>();
    (0..size_of::<T>()).step_by(LINE_BYTES).for_each(|at| prefetch_line(start.wrapping_add(at)));
}

#[inline]
#[allow(unsafe_code)]
fn prefetch_line(address: *const u8) {
    // SAFETY: these instructions read nothing into a register, and never fault.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly));
    }
}
