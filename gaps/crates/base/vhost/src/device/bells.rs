//! The event descriptors by which a guest and its disk wake each other.
//!
//! Invariant: a kick is in the owner's poller exactly as long as it is held. Closing it would not
//! be enough, since QEMU keeps it open.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::Error;

/// It is never read: every write brings an edge-triggered poller a new event regardless.
pub struct Kick {
    file: OwnedFd,
    registry: Arc<Registry>,
}

impl Kick {
    pub fn new(file: OwnedFd, registry: Arc<Registry>, token: Token) -> Result<Self, Error> {
        registry.register(&mut SourceFd(&file.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { file, registry })
    }
}

impl Drop for Kick {
    fn drop(&mut self) {
        let _ = self.registry.deregister(&mut SourceFd(&self.file.as_raw_fd()));
    }
}

pub struct Interrupt(OwnedFd);

impl Interrupt {
    pub fn new(file: OwnedFd) -> Result<Self, Error> {
        rustix::io::ioctl_fionbio(&file, true)?;
        Ok(Self(file))
    }

    pub fn raise(&self) -> Result<(), Error> {
        Ok(super::signal::raise(self.0.as_fd())?)
    }
}
