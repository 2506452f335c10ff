//! An NBD client has no reason to pass a descriptor. The kernel would close it on the lane's thread,
//! and closing a socket that lingers takes as long as its owner likes.
//!
//! Invariant: from Linux 6.16, the attempt fails at the sender. Before, nothing changes.
#![allow(unsafe_code)]

use std::os::fd::AsRawFd;

const SO_PASSRIGHTS: libc::c_int = 83;

/// For every connection that the listener accepts.
pub fn on(listener: &impl AsRawFd) {
    let off: libc::c_int = 0;
    let (value, length) = ((&raw const off).cast(), size_of_val(&off) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `off`, during the call.
    unsafe {
        libc::setsockopt(listener.as_raw_fd(), libc::SOL_SOCKET, SO_PASSRIGHTS, value, length)
    };
}
