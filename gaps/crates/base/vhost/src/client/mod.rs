//! A QEMU and its guest in one, for benchmarks and tests. Its messages are the `vhost` crate's.
//!
//! Invariant: like QEMU, it resends nothing. After a reconnection it is for the device to find what
//! is unanswered.

pub(crate) mod driver;

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::RecvFlags;
use vhost::vhost_user::message::{
    VhostUserHeaderFlag, VhostUserInflight, VhostUserProtocolFeatures, VhostUserVirtioFeatures,
};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use vmm_sys_util::eventfd::EventFd;

use self::driver::{AVAILABLE, DESCRIPTORS, Driver, MEMORY_BYTES, SLOTS, USED};
use crate::{Command, Error, Outcome};

/// Where it claims to have the guest's memory.
pub(crate) const OWN_ADDRESS: u64 = 1 << 40;

impl From<vhost::Error> for Error {
    fn from(error: vhost::Error) -> Self {
        Self::Io(io::Error::other(error))
    }
}

/// Requests are of at most 1 MiB. virtio has no FUA, so a command's is ignored.
pub struct Client {
    pub(crate) frontend: Frontend,
    pub(crate) driver: Driver,
    pub(crate) features: u64,
    /// The in-flight region, which QEMU keeps for the next gateway and does not migrate.
    pub(crate) memo: Option<(VhostUserInflight, File)>,
    socket: UnixStream,
    kick: EventFd,
    interrupt: EventFd,
    /// What the ring has no room for.
    backlog: VecDeque<(u64, Command)>,
}

impl Client {
    /// Blocks until the ring has started.
    pub fn connect(path: &Path) -> Result<Self, Error> {
        Self::over(UnixStream::connect(path)?, true)
    }

    /// As a firmware's driver would.
    pub fn connect_without_flush(path: &Path) -> Result<Self, Error> {
        Self::over(UnixStream::connect(path)?, false)
    }

    pub(crate) fn over(socket: UnixStream, can_flush: bool) -> Result<Self, Error> {
        let mut client = Self {
            frontend: Frontend::from_stream(socket.try_clone()?, 1),
            driver: Driver::new()?,
            features: !(u64::from(!can_flush) << VIRTIO_BLK_F_FLUSH
                | VhostUserVirtioFeatures::LOG_ALL.bits()),
            memo: None,
            socket,
            kick: EventFd::new(libc::EFD_NONBLOCK | libc::EFD_CLOEXEC)?,
            interrupt: EventFd::new(libc::EFD_NONBLOCK | libc::EFD_CLOEXEC)?,
            backlog: VecDeque::new(),
        };
        client.start().map(|()| client)
    }

    /// Keeps its memory, with all that is unanswered there.
    pub fn reconnect(&mut self, socket: UnixStream) -> Result<(), Error> {
        (self.frontend, self.socket) = (Frontend::from_stream(socket.try_clone()?, 1), socket);
        self.start()
    }

    pub(crate) fn start(&mut self) -> Result<(), Error> {
        let frontend = &mut self.frontend;
        self.features &= frontend.get_features()?;
        let protocol = frontend.get_protocol_features()?;
        frontend.set_protocol_features(protocol)?;
        frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
        frontend.set_owner()?;
        frontend.set_features(self.features)?;
        if protocol.contains(VhostUserProtocolFeatures::INFLIGHT_SHMFD) {
            let (layout, file) = match &mut self.memo {
                Some(memo) => memo,
                none => {
                    none.insert(frontend.get_inflight_fd(&VhostUserInflight::new(0, 0, 1, SLOTS))?)
                }
            };
            frontend.set_inflight_fd(layout, file.as_raw_fd())?;
        }
        frontend.set_mem_table(&[VhostUserMemoryRegionInfo {
            guest_phys_addr: 0,
            memory_size: MEMORY_BYTES,
            userspace_addr: OWN_ADDRESS,
            mmap_offset: 0,
            mmap_handle: self.driver.file.as_raw_fd(),
        }])?;
        frontend.set_vring_num(0, SLOTS)?;
        frontend.set_vring_base(0, self.driver.answered())?;
        let ring = VringConfigData {
            desc_table_addr: OWN_ADDRESS + DESCRIPTORS,
            avail_ring_addr: OWN_ADDRESS + AVAILABLE,
            used_ring_addr: OWN_ADDRESS + USED,
            ..VringConfigData::default()
        };
        frontend.set_vring_addr(0, &ring)?;
        frontend.set_vring_kick(0, &self.kick)?;
        frontend.set_vring_call(0, &self.interrupt)?;
        Ok(frontend.set_vring_enable(0, true)?)
    }

    /// As QEMU does when a guest is paused or leaves. Blocks until the device says that it has.
    pub fn stop(&mut self) -> Result<(), Error> {
        Ok(self.frontend.get_vring_base(0).map(drop)?)
    }

    /// The guest's memory.
    pub fn memory(&self) -> &File {
        &self.driver.file
    }

    pub fn submit(&mut self, cookie: u64, command: Command) {
        self.backlog.push_back((cookie, command));
    }

    /// Puts in the ring all that fits.
    pub fn send(&mut self) -> Result<(), Error> {
        while let Some((cookie, command)) = self.backlog.pop_front_if(|_| self.driver.has_room()) {
            self.driver.offer(cookie, &command);
        }
        if self.driver.publish() { Ok(self.kick.write(1)?) } else { Ok(()) }
    }

    /// When either is readable, call [`receive`](Self::receive) and then drain the completions.
    #[allow(unsafe_code)]
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 2] {
        // SAFETY: the descriptor is open for as long as `self` is borrowed.
        let interrupt = unsafe { BorrowedFd::borrow_raw(self.interrupt.as_raw_fd()) };
        [interrupt, self.socket.as_fd()]
    }

    pub fn receive(&mut self) -> Result<(), Error> {
        if self.interrupt.read().is_ok() {
            return Ok(());
        }
        match rustix::net::recv(&self.socket, &mut [0], RecvFlags::DONTWAIT) {
            Err(rustix::io::Errno::AGAIN) => Ok(()),
            _ => Err(Error::Closed),
        }
    }

    pub fn next_completion(&mut self) -> Result<Option<(u64, Outcome)>, Error> {
        self.driver.collect()
    }

    /// Sends and receives until a command completes, or gives `None` after `timeout`.
    pub fn wait(&mut self, timeout: Duration) -> Result<Option<(u64, Outcome)>, Error> {
        let start = Instant::now();
        loop {
            self.send()?;
            if let Some(completion) = self.next_completion()? {
                return Ok(Some(completion));
            }
            let Some(left) = timeout.checked_sub(start.elapsed()) else { return Ok(None) };
            let mut files =
                self.descriptors().map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
            match rustix::event::poll(&mut files, Timespec::try_from(left).ok().as_ref()) {
                Ok(0) => return Ok(None),
                Ok(_) | Err(rustix::io::Errno::INTR) => self.receive()?,
                Err(error) => return Err(error.into()),
            }
        }
    }
}
