//! Descriptors that QEMU has passed. Closing one can take for ever: a socket may linger, a file may
//! be on FUSE, and the last close of a guest's memory frees all of it.
//!
//! Invariant: on the device's own thread, no close is the last one except an eventfd's, and no
//! descriptor of an unknown kind is touched at all.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use rustix::net::AddressFamily;

use crate::Error;

const MOST_THREADS: usize = 12;
/// The control socket and the back channel, with some to spare.
const MOST_SOCKETS: usize = 8;
const MOST_MEMORY_FILES: usize = 32;

/// Closes descriptors on threads of its own. Give each tenant one.
#[derive(Clone, Default)]
pub struct Closer {
    threads: Arc<Threads>,
    is_trusting: bool,
}

/// Each thread holds a clone of what is inside.
#[derive(Default)]
struct Threads(Arc<()>);

impl Closer {
    /// Closes on the caller's thread, for tests that make thousands of harmless connections.
    pub fn trusting() -> Self {
        Self { is_trusting: true, ..Self::default() }
    }

    pub fn close(&self, files: Vec<OwnedFd>) {
        if self.is_trusting {
            return;
        }
        let busy = Arc::clone(&self.threads.0);
        // If there is no thread to be had, they are closed here after all.
        let _ = std::thread::Builder::new().name("closer".into()).spawn(|| drop((files, busy)));
    }

    /// Meanwhile, take no connection from this tenant.
    pub fn is_backed_up(&self) -> bool {
        Arc::strong_count(&self.threads.0) > MOST_THREADS
    }
}

/// Holds duplicates, so it must be dropped after all else that a device has.
pub struct Keeper {
    closer: Closer,
    sockets: Vec<OwnedFd>,
    others: Vec<OwnedFd>,
}

impl Keeper {
    pub fn new(closer: Closer) -> Self {
        Self { closer, sockets: Vec::new(), others: Vec::new() }
    }

    /// Gives back a descriptor that is safe to use and to drop.
    pub fn vet(&mut self, file: OwnedFd) -> Result<OwnedFd, Error> {
        let name = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
        if name.is_ok_and(|name| name.as_os_str() == "anon_inode:[eventfd]") {
            return Ok(file);
        }
        if self.others.len() >= MOST_MEMORY_FILES && !self.closer.is_backed_up() {
            self.closer.close(std::mem::take(&mut self.others));
        }
        // Neither question reaches a file system's daemon. Only tmpfs and hugetlbfs have seals.
        let is_memory = rustix::fs::fcntl_get_seals(&file).is_ok();
        let is_socket = rustix::net::sockopt::socket_domain(&file) == Ok(AddressFamily::UNIX);
        let (kept, most) = match is_socket {
            true => (&mut self.sockets, MOST_SOCKETS),
            false => (&mut self.others, MOST_MEMORY_FILES),
        };
        let duplicate = match is_memory || is_socket {
            false => Err(Error::UnsuitableMemory),
            true if kept.len() >= most => Err(Error::Protocol("it passes too many descriptors")),
            true => file.try_clone().map_err(Error::from),
        };
        kept.push(file);
        duplicate
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.closer.close(self.sockets.drain(..).chain(self.others.drain(..)).collect());
    }
}
