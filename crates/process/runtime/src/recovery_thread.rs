//! Gives each drive's recovery a thread of its own.
//!
//! A full drive of 15 TB takes a second or two of computing to recover. On the shard's thread, its
//! drives would take turns, and one that was already serving would stall behind the others.
//!
//! Invariant: the thread only computes. The shard still makes every request, and takes in the
//! thread's results only in `poll_done`.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;

use holdfast_block::DriveId;
use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Request};
use holdfast_replica::Recover;
use holdfast_store::{OpenError, Recovery, Store};

/// What came of one completion.
struct Progress {
    requests: Vec<Request>,
    drive: Option<DriveId>,
    is_replaying: bool,
    outcome: Option<Result<Store, OpenError>>,
}

struct RecoveryThread {
    completions: Sender<Completion>,
    progress: Receiver<Progress>,
    /// Completions whose progress has not been taken in.
    unanswered: usize,
    requests: VecDeque<Request>,
    drive: Option<DriveId>,
    is_replaying: bool,
}

/// The thread ends when the result is dropped.
pub(crate) fn recover_on_a_thread(mut recovery: Recovery) -> Box<dyn Recover> {
    let requests = std::iter::from_fn(|| recovery.poll_io()).collect();
    let ((completions, arrivals), (reports, progress)) = (mpsc::channel(), mpsc::channel());
    let work =
        move || arrivals.iter().try_for_each(|it| reports.send(step(&mut recovery, it)).ok());
    thread::Builder::new().name("recovery".into()).spawn(work).expect("a thread can be started");
    let (unanswered, drive, is_replaying) = Default::default();
    Box::new(RecoveryThread { completions, progress, unanswered, requests, drive, is_replaying })
}

fn step(recovery: &mut Recovery, completion: Completion) -> Progress {
    recovery.handle_completion(completion);
    Progress {
        requests: std::iter::from_fn(|| recovery.poll_io()).collect(),
        drive: recovery.drive(),
        is_replaying: recovery.is_replaying(),
        outcome: recovery.poll_done(),
    }
}

impl Machine for RecoveryThread {
    type Output = Result<Store, OpenError>;

    fn poll_io(&mut self) -> Option<Request> {
        self.requests.pop_front()
    }

    fn handle_completion(&mut self, completion: Completion) {
        self.unanswered += 1;
        self.completions.send(completion).expect("the recovery's thread has not panicked");
    }

    fn poll_done(&mut self) -> Option<Self::Output> {
        loop {
            let Progress { requests, drive, is_replaying, outcome } = match self.progress.try_recv()
            {
                Ok(progress) => progress,
                Err(TryRecvError::Empty) => return None,
                Err(TryRecvError::Disconnected) => panic!("the recovery's thread has panicked"),
            };
            self.unanswered -= 1;
            self.requests.extend(requests);
            (self.drive, self.is_replaying) = (drive, is_replaying);
            if outcome.is_some() {
                return outcome;
            }
        }
    }
}

impl Recover for RecoveryThread {
    fn drive(&self) -> Option<DriveId> {
        self.drive
    }

    fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    fn is_computing(&self) -> bool {
        self.unanswered > 0
    }
}
