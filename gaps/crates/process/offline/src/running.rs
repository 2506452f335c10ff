//! The smallest event loop that can run a store.
//!
//! Invariant: the thread sleeps only when neither the store nor the drive has anything for it.

use std::time::Instant;

use holdfast_block::Time;
use holdfast_drive::{Drive, SyncMethod, blocking};
use holdfast_store::{Event, OpenOptions, Recovery, Store};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::Error;

/// A store on a real drive.
pub struct Running<'a> {
    pub store: Store,
    drive: &'a mut dyn Drive,
    /// When the clock read `clock_start`.
    started: Instant,
    clock_start: Time,
    in_flight: usize,
}

impl<'a> Running<'a> {
    pub fn open(drive: &'a mut dyn Drive, sync_method: SyncMethod) -> Result<Self, Error> {
        let options =
            OpenOptions { entropy: rand::random(), sync_method, ..OpenOptions::default() };
        let recovery = Recovery::new(drive.blocks(), options);
        let mut now = Time(0);
        let store = blocking::run(drive, &mut now, recovery)?;
        Ok(Self { store, drive, started: Instant::now(), clock_start: now, in_flight: 0 })
    }

    pub fn now(&self) -> Time {
        self.clock_start + self.started.elapsed()
    }

    /// Starts the store's requests and hands it what has completed. If nothing has, waits for that,
    /// but no later than `deadline`. False if the store is quiet and there is no deadline.
    pub fn turn(&mut self, deadline: Option<Time>) -> Result<bool, Error> {
        let now = self.now();
        while let Some(request) = self.store.poll_io(now) {
            self.drive.submit(now, request);
            self.in_flight += 1;
        }
        self.drive.kick();
        if !self.complete() {
            let timers = [deadline, self.store.wake_at(), self.drive.wake_at()];
            let wake_at = timers.into_iter().flatten().min();
            if wake_at.is_none() && self.in_flight == 0 {
                return Ok(false);
            }
            self.sleep(wake_at);
            self.complete();
        }
        while let Some(event) = self.store.poll_event() {
            if let Event::Failed(failure) = event {
                return Err(failure.into());
            }
        }
        Ok(true)
    }

    /// Runs until the store has nothing more to do.
    pub fn settle(&mut self) -> Result<(), Error> {
        while self.turn(None)? {}
        Ok(())
    }

    fn complete(&mut self) -> bool {
        let (now, before) = (self.now(), self.in_flight);
        while let Some(completion) = self.drive.poll(now) {
            self.store.handle_completion(now, completion);
            self.in_flight -= 1;
        }
        self.in_flight < before
    }

    fn sleep(&self, until: Option<Time>) {
        let span = until.map(|until| until - self.now());
        if span.is_some_and(|span| span.is_zero()) {
            return;
        }
        let mut fd = self.drive.wake_fd().map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        let timeout = span.and_then(|span| Timespec::try_from(span).ok());
        // An interrupted wait only means looking again.
        let _ = poll(fd.as_mut_slice(), timeout.as_ref());
    }
}
