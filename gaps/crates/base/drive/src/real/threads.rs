//! The engine for hosts that refuse io_uring.
//!
//! Invariant: a worker queues its completion before it signals, and `poll` clears the signal before
//! its last look, so no completion is left without a wake-up. Each worker holds the drive's lock.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};

use holdfast_block::Time;
use rustix::event::{EventfdFlags, eventfd};

use super::Target;
use super::syscalls::{self, Syncs};
use crate::{Completion, Drive, Request, Route, SyncMethod};

const TRANSFER_THREADS: usize = 8;
/// Barriers have threads of their own, so that a commit never queues behind background work.
const BARRIER_THREADS: usize = 2;

struct Shared {
    drive: Target,
    finished: Sender<Completion>,
    signal: OwnedFd,
}

pub(super) struct Threads {
    shared: Arc<Shared>,
    transfers: Sender<Request>,
    barriers: Sender<Request>,
    finished: Receiver<Completion>,
    syncs: Syncs,
}

impl Threads {
    pub fn start(drive: Target) -> io::Result<Self> {
        let signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let (sender, finished) = channel();
        let shared = Arc::new(Shared { drive, finished: sender, signal });
        let transfers = start_pool(&shared, TRANSFER_THREADS)?;
        let barriers = start_pool(&shared, BARRIER_THREADS)?;
        Ok(Self { shared, transfers, barriers, finished, syncs: Syncs::default() })
    }
}

fn start_pool(shared: &Arc<Shared>, threads: usize) -> io::Result<Sender<Request>> {
    let (sender, receiver) = channel();
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..threads {
        let (shared, receiver) = (shared.clone(), receiver.clone());
        let next = move || receiver.lock().ok()?.recv().ok();
        std::thread::Builder::new().name("drive-io".into()).spawn(move || {
            while let Some(request) = next() {
                if shared.finished.send(syscalls::perform(&shared.drive, request)).is_err() {
                    break;
                }
                // Fails only if the count is at its limit, when the signal is raised already.
                let _ = rustix::io::write(&shared.signal, &1_u64.to_ne_bytes());
            }
        })?;
    }
    Ok(sender)
}

impl Drive for Threads {
    fn blocks(&self) -> u64 {
        self.shared.drive.blocks
    }

    fn sync_methods(&self) -> &'static [SyncMethod] {
        self.shared.drive.sync_methods
    }

    fn submit(&mut self, _now: Time, request: Request) {
        self.syncs.count(&self.shared.drive, &request.operation);
        let pool =
            if request.operation.range().is_empty() { &self.barriers } else { &self.transfers };
        pool.send(request).expect("workers live as long as the drive");
    }

    fn poll(&mut self, _now: Time) -> Option<Completion> {
        self.finished.try_recv().ok().or_else(|| {
            rustix::io::read(&self.shared.signal, &mut [0; 8]).ok()?;
            self.finished.try_recv().ok()
        })
    }

    fn syncs(&self, route: Route) -> u64 {
        match route {
            Route::Pool => self.syncs.fdatasyncs,
            Route::PoolDsync => self.syncs.dsync_writes,
            _ => 0,
        }
    }

    fn wake_fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.shared.signal.as_fd())
    }
}
