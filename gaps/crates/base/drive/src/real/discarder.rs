//! Adds discards to any engine.
//!
//! Invariant: a discard runs on a thread of its own, so no other request waits for it in this
//! process. That thread holds the drive's lock, so a discard cannot land after the next user has
//! opened the drive.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use rustix::io::Errno;
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};

use crate::{Completion, Drive, DriveError, Operation, Request, Route, SyncMethod};

const BLKDISCARD: Opcode = opcode::none(0x12, 119);
/// Nobody waits for a discard, so its completion is looked for now and then instead of signalled.
const CHECK_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct Discarder {
    engine: Box<dyn Drive + Send>,
    requests: Sender<Request>,
    finished: Receiver<Completion>,
    in_flight: usize,
    now: Time,
}

impl Discarder {
    /// `device` shares its lock with the engine's descriptor.
    pub fn start(engine: Box<dyn Drive + Send>, device: File) -> io::Result<Self> {
        let ((requests, queue), (answers, finished)) = (channel::<Request>(), channel());
        std::thread::Builder::new().name("drive-discard".into()).spawn(move || {
            queue.into_iter().try_for_each(|request| {
                let result = discard(&device, request.operation.range());
                answers.send(request.complete(result))
            })
        })?;
        Ok(Self { engine, requests, finished, in_flight: 0, now: Time(0) })
    }
}

fn discard(device: &File, blocks: Range<u64>) -> Result<(), DriveError> {
    let start_and_length =
        [blocks.start, blocks.end - blocks.start].map(|n| n * BLOCK_BYTES as u64);
    // SAFETY: BLKDISCARD reads two 64-bit integers through its pointer, and writes to no memory.
    let outcome = unsafe { ioctl(device, Setter::<BLKDISCARD, [u64; 2]>::new(start_and_length)) };
    outcome.map_err(|errno| match errno {
        Errno::OPNOTSUPP => DriveError::CannotDiscard,
        errno => DriveError::Os { errno: errno.raw_os_error() },
    })
}

impl Drive for Discarder {
    fn blocks(&self) -> u64 {
        self.engine.blocks()
    }

    fn sync_methods(&self) -> &'static [SyncMethod] {
        self.engine.sync_methods()
    }

    fn submit(&mut self, now: Time, request: Request) {
        self.now = now;
        let is_in_range = request.operation.range().end <= self.blocks();
        if matches!(request.operation, Operation::Discard { .. }) && is_in_range {
            self.in_flight += 1;
            self.requests.send(request).expect("the thread lives as long as the drive");
        } else {
            self.engine.submit(now, request);
        }
    }

    fn kick(&mut self) {
        self.engine.kick();
    }

    fn poll(&mut self, now: Time) -> Option<Completion> {
        self.now = now;
        self.engine.poll(now).or_else(|| {
            let finished = (self.in_flight > 0).then(|| self.finished.try_recv().ok())??;
            self.in_flight -= 1;
            Some(finished)
        })
    }

    fn wake_fd(&self) -> Option<BorrowedFd<'_>> {
        self.engine.wake_fd()
    }

    fn syncs(&self, route: Route) -> u64 {
        self.engine.syncs(route)
    }

    fn wake_at(&self) -> Option<Time> {
        let check = (self.in_flight > 0).then(|| self.now + CHECK_INTERVAL);
        self.engine.wake_at().into_iter().chain(check).min()
    }
}
