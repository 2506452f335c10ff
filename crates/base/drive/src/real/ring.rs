//! The io_uring engine.
//!
//! Invariant: from the push of an entry until its completion is reaped, the buffer it points to
//! stays in its slot, untouched. If the ring is dropped sooner, the buffer is never freed.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, Time};
use io_uring::{IoUring, opcode, squeue, types};
use rustc_hash::FxHashMap;
use rustix::event::PollFlags;
use rustix::io::{Errno, ReadWriteFlags};

use super::Target;
use super::flusher::Flusher;
use super::pieces::Pieces;
use crate::{Completion, Drive, DriveError, Operation, Request, Route, SyncMethod};

/// Requests in the kernel at once.
const DEPTH: u32 = 256;
/// Each request has at most one entry in each queue, and all pieces together have the rest. So neither overflows.
const ENTRIES: u32 = 2 * DEPTH;
const LONGEST_TRANSFER_BYTES: usize = 1 << 30;
/// How soon to try again when the kernel would not take entries, as when it is short of memory.
const RESUBMIT_AFTER: Duration = Duration::from_millis(1);
/// With more requests than this for each barrier, the caller may be too busy to share its core.
const MOST_REQUESTS_TO_SHARE_CORE: u32 = 4;

pub(super) fn set_up() -> io::Result<IoUring> {
    // Cooperative completions (Linux 5.19) spare a running thread an interrupt for each one.
    let cooperative = IoUring::builder().setup_coop_taskrun().setup_taskrun_flag().build(ENTRIES);
    let ring = cooperative.or_else(|_| IoUring::new(ENTRIES))?;
    if !ring.params().is_feature_rw_cur_pos() {
        return Err(io::Error::other("it needs Linux 5.6 or later"));
    }
    // A sandbox may allow making a ring and refuse entering it.
    ring.submit_and_wait(0)?;
    Ok(ring)
}

struct Slot {
    request: Request,
    done_bytes: usize,
    /// While its first try is under way in several entries.
    pieces: Option<Pieces>,
    /// A barrier, or a transferred write whose FUA has to be done with one.
    syncing: bool,
}

pub(super) struct Ring {
    ring: IoUring,
    drive: Target,
    /// `None` if no thread was to be had.
    flusher: Option<Flusher>,
    /// The slot whose barrier the flusher is making.
    flushing: Option<usize>,
    requests_since_barrier: u32,
    syncs: FxHashMap<Route, u64>,
    slots: Vec<Option<Slot>>,
    free: Vec<usize>,
    /// For pieces.
    spare_entries: usize,
    /// Waiting for a slot. The caller bounds what it has outstanding.
    backlog: VecDeque<Request>,
    /// Answered without the kernel.
    settled: VecDeque<Completion>,
    unsubmitted: bool,
    now: Time,
}

impl Ring {
    pub fn new(ring: IoUring, drive: Target) -> Self {
        Self {
            ring,
            flusher: drive.file.try_clone().and_then(Flusher::start).ok(),
            flushing: None,
            requests_since_barrier: 0,
            syncs: FxHashMap::default(),
            drive,
            slots: (0..DEPTH).map(|_| None).collect(),
            free: (0..DEPTH as usize).rev().collect(),
            spare_entries: (ENTRIES - DEPTH) as usize,
            backlog: VecDeque::new(),
            settled: VecDeque::new(),
            unsubmitted: false,
            now: Time(0),
        }
    }

    fn start(&mut self, index: usize, request: Request) {
        let syncing = matches!(request.operation, Operation::Barrier);
        let is_light = self.requests_since_barrier <= MOST_REQUESTS_TO_SHARE_CORE;
        self.requests_since_barrier =
            if syncing { 0 } else { self.requests_since_barrier.saturating_add(1) };
        if syncing
            && is_light
            && self.flushing.is_none()
            && let Some(flusher) = &mut self.flusher
        {
            flusher.request();
            *self.syncs.entry(Route::Flusher).or_default() += 1;
            self.flushing = Some(index);
        }
        let (count, blocks) = (self.pieces_for(&request), request.operation.range().count());
        let pieces = (count > 1).then(|| Pieces::new(count, blocks * BLOCK_BYTES));
        self.slots[index] = Some(Slot { request, done_bytes: 0, pieces, syncing });
        match self.drive.longest_transfer.filter(|_| count > 1) {
            Some(longest) => {
                self.spare_entries -= count;
                (0..count).for_each(|piece| self.push_part(index, piece * longest, longest));
            }
            None => self.push(index),
        }
    }

    /// Into how many entries a transfer is cut, each of which its device takes at once.
    fn pieces_for(&self, request: &Request) -> usize {
        let bytes = request.operation.range().count() * BLOCK_BYTES;
        let count = self.drive.longest_transfer.map_or(1, |longest| bytes.div_ceil(longest));
        if count <= self.spare_entries && bytes <= LONGEST_TRANSFER_BYTES { count } else { 1 }
    }

    /// Queues what is left of the request in slot `index`.
    fn push(&mut self, index: usize) {
        let slot = self.slots[index].as_ref().expect("only occupied slots are pushed");
        self.push_part(index, slot.done_bytes, LONGEST_TRANSFER_BYTES);
    }

    /// Queues at most `longest` of its bytes, from `done` on.
    fn push_part(&mut self, index: usize, done: usize, longest: usize) {
        let slot = self.slots[index].as_mut().expect("only occupied slots are pushed");
        let fd = types::Fd(self.drive.file.as_raw_fd());
        let offset = slot.request.operation.range().start * BLOCK_BYTES as u64 + done as u64;
        let length = |rest: &[u8]| rest.len().min(longest) as u32;
        let entry = match &mut slot.request.operation {
            Operation::Read { buffer, .. } => {
                let length = length(&buffer[done..]);
                opcode::Read::new(fd, buffer[done..].as_mut_ptr(), length).offset(offset).build()
            }
            Operation::Write { buffer, fua, .. } if !slot.syncing => {
                let mut flags = 0;
                if *fua && self.drive.trusts_dsync {
                    *self.syncs.entry(Route::RingDsync).or_default() += 1;
                    flags = ReadWriteFlags::DSYNC.bits();
                }
                let write =
                    opcode::Write::new(fd, buffer[done..].as_ptr(), length(&buffer[done..]));
                write.offset(offset).rw_flags(flags as i32).build()
            }
            _ => match self.flusher.as_ref().filter(|_| self.flushing == Some(index)) {
                Some(flusher) => {
                    let readable = PollFlags::IN.bits().into();
                    opcode::PollAdd::new(types::Fd(flusher.wake_fd()), readable).build()
                }
                None => {
                    *self.syncs.entry(Route::RingFsync).or_default() += 1;
                    fsync(fd)
                }
            },
        };
        // SAFETY: the entry covers only the slot's own buffer, whose heap memory stays in place
        // and is not accessed until `reap` sees all its entries complete; `drop` leaks it otherwise.
        // The descriptors are open as long as `self`, and entries are submitted only through `self`.
        let pushed = unsafe { self.ring.submission().push(&entry.user_data(index as u64)) };
        pushed.expect("the queue has an entry for every slot");
        self.unsubmitted = true;
    }

    fn reap(&mut self) -> Option<Completion> {
        loop {
            let entry = self.ring.completion().next()?;
            let index = entry.user_data() as usize;
            let slot = self.slots[index].as_mut().expect("a completion names an occupied slot");
            let mut answer = entry.result();
            if let Some(pieces) = &mut slot.pieces {
                self.spare_entries += 1;
                let bytes = slot.request.operation.range().count() * BLOCK_BYTES;
                let Some(whole) = pieces.finish_one(answer, bytes) else { continue };
                (answer, slot.pieces) = (whole, None);
            }
            let result = match self.flusher.as_mut().filter(|_| self.flushing == Some(index)) {
                Some(flusher) => flusher.take_outcome(),
                None => slot.advance(answer, self.drive.trusts_dsync),
            };
            let Some(result) = result else {
                self.push(index);
                continue;
            };
            self.flushing.take_if(|flushing| *flushing == index);
            let completion = self.slots[index].take().map(|slot| slot.request.complete(result));
            match self.backlog.pop_front() {
                Some(request) => self.start(index, request),
                None => self.free.push(index),
            }
            return completion;
        }
    }
}

/// Whether the kernel's error only says to try again.
pub(super) fn is_passing(answer: i32) -> bool {
    [Errno::INTR, Errno::AGAIN].contains(&Errno::from_raw_os_error(-answer))
}

fn fsync(fd: types::Fd) -> squeue::Entry {
    opcode::Fsync::new(fd).flags(types::FsyncFlags::DATASYNC).build()
}

impl Slot {
    /// Takes the kernel's answer. `None` if the request needs another entry.
    fn advance(&mut self, answer: i32, trust_fua: bool) -> Option<Result<(), DriveError>> {
        let Ok(bytes) = usize::try_from(answer) else {
            return (self.syncing || !is_passing(answer))
                .then_some(Err(DriveError::Os { errno: -answer }));
        };
        if self.syncing {
            return Some(Ok(()));
        }
        let wanted = self.request.operation.range().count() * BLOCK_BYTES;
        self.done_bytes += bytes;
        if self.done_bytes < wanted {
            return (bytes == 0)
                .then_some(Err(DriveError::Short { done: self.done_bytes, wanted }));
        }
        let fua = matches!(self.request.operation, Operation::Write { fua: true, .. });
        self.syncing = fua && !trust_fua;
        (!self.syncing).then_some(Ok(()))
    }
}

impl Drive for Ring {
    fn blocks(&self) -> u64 {
        self.drive.blocks
    }

    fn sync_methods(&self) -> &'static [SyncMethod] {
        self.drive.sync_methods
    }

    fn submit(&mut self, now: Time, request: Request) {
        self.now = now;
        if request.operation.range().end > self.drive.blocks {
            self.settled.push_back(request.complete(Err(DriveError::OutOfRange)));
        } else if matches!(request.operation, Operation::Discard { .. }) {
            self.settled.push_back(request.complete(Err(DriveError::CannotDiscard)));
        } else if let Some(index) = self.free.pop() {
            self.start(index, request);
        } else if matches!(request.operation, Operation::Barrier) {
            self.backlog.push_front(request);
        } else {
            self.backlog.push_back(request);
        }
    }

    fn kick(&mut self) {
        // The kernel may also be holding completions back until this thread next enters it.
        if self.unsubmitted || self.ring.submission().taskrun() {
            // What was not taken stays queued, and `wake_at` brings us back for it.
            let _ = self.ring.submit();
            self.unsubmitted = !self.ring.submission().is_empty();
        }
    }

    fn poll(&mut self, now: Time) -> Option<Completion> {
        self.now = now;
        self.settled.pop_front().or_else(|| self.reap()).or_else(|| {
            self.kick();
            self.reap()
        })
    }

    fn syncs(&self, route: Route) -> u64 {
        self.syncs.get(&route).copied().unwrap_or(0)
    }

    fn wake_fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.ring.as_fd())
    }

    fn wake_at(&self) -> Option<Time> {
        if !self.settled.is_empty() {
            return Some(self.now);
        }
        self.unsubmitted.then(|| self.now + RESUBMIT_AFTER)
    }
}

impl Drop for Ring {
    /// Does not wait: a drive is often dropped because it hangs.
    fn drop(&mut self) {
        self.slots.drain(..).for_each(std::mem::forget);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Buffer;

    fn writing(fua: bool) -> Slot {
        let operation = Operation::Write { block: 0, buffer: Buffer::zeroed(2), fua };
        Slot { request: Request { tag: 0, operation }, done_bytes: 0, pieces: None, syncing: false }
    }

    #[test]
    fn long_transfers_go_in_pieces_while_there_are_entries_and_every_byte_finds_its_place() {
        const BLOCKS: u64 = 7;
        const REQUESTS: u64 = 300;
        // Where io_uring is refused, this engine is not used either.
        let Ok(ring) = set_up() else { return };
        let target = Target {
            file: tempfile::tempfile().unwrap(),
            blocks: BLOCKS * REQUESTS,
            in_memory: false,
            longest_transfer: Some(2 * BLOCK_BYTES),
            trusts_dsync: true,
            sync_methods: &[],
        };
        let mut ring = Ring::new(ring, target);
        let contents = |tag: u64| {
            let blocks = (tag * BLOCKS..).take(BLOCKS as usize);
            Vec::from_iter(blocks.flat_map(|it| it.to_le_bytes().repeat(BLOCK_BYTES / 8)))
        };
        let writing = |tag| {
            let buffer = Buffer::copy_of(&contents(tag));
            Operation::Write { block: tag * BLOCKS, buffer, fua: false }
        };
        let read =
            |tag| Operation::Read { block: tag * BLOCKS, buffer: Buffer::zeroed(BLOCKS as usize) };
        for operation in [&writing as &dyn Fn(u64) -> Operation, &read] {
            (0..REQUESTS)
                .for_each(|tag| ring.submit(Time(0), Request { tag, operation: operation(tag) }));
            assert_eq!(ring.spare_entries, 0);
            for done in
                std::iter::repeat_with(|| ring.poll(Time(0))).flatten().take(REQUESTS as usize)
            {
                assert!(done.result.is_ok() && done.buffer[..] == contents(done.tag));
            }
            assert_eq!(ring.spare_entries, (ENTRIES - DEPTH) as usize);
        }
    }

    #[test]
    fn a_short_transfer_goes_on_while_it_makes_progress() {
        let mut slot = writing(false);
        assert_eq!(slot.advance(4096, true), None);
        assert_eq!(slot.advance(-Errno::INTR.raw_os_error(), true), None);
        assert_eq!(
            slot.advance(0, true),
            Some(Err(DriveError::Short { done: 4096, wanted: 8192 }))
        );
    }

    #[test]
    fn a_write_is_done_once_transferred_unless_its_fua_is_untrusted() {
        for (fua, trust_fua) in [(false, false), (false, true), (true, true)] {
            assert_eq!(writing(fua).advance(8192, trust_fua), Some(Ok(())));
        }
    }

    #[test]
    fn untrusted_fua_takes_a_sync_which_is_never_retried() {
        let (mut slot, errno) = (writing(true), Errno::AGAIN.raw_os_error());
        assert_eq!(slot.advance(8192, false), None);
        assert_eq!(slot.advance(-errno, false), Some(Err(DriveError::Os { errno })));
    }
}
