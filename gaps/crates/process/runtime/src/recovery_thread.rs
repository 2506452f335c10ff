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

use holdfast_drive::blocking::Machine;
use holdfast_drive::{Completion, Request};
use holdfast_replica::Recover;
use holdfast_store::{OpenError, Recovery, Store};

/// What came of one completion.
struct Progress {
    requests: Vec<Request>,
    is_replaying: bool,
    outcome: Option<Result<Store, OpenError>>,
}

struct RecoveryThread {
    completions: Sender<Completion>,
    progress: Receiver<Progress>,
    /// Completions whose progress has not been taken in.
    unanswered: usize,
    requests: VecDeque<Request>,
    is_replaying: bool,
}

/// The thread ends when the result is dropped.
pub(crate) fn recover_on_a_thread(mut recovery: Recovery) -> Box<dyn Recover> {
    let requests = std::iter::from_fn(|| recovery.poll_io()).collect();
    let ((completions, arrivals), (reports, progress)) = (mpsc::channel(), mpsc::channel());
    let work = move || {
        crate::workers::unpin();
        arrivals.iter().try_for_each(|it| reports.send(step(&mut recovery, it)).ok())
    };
    thread::Builder::new().name("recovery".into()).spawn(work).expect("a thread can be started");
    Box::new(RecoveryThread { completions, progress, unanswered: 0, requests, is_replaying: false })
}

fn step(recovery: &mut Recovery, completion: Completion) -> Progress {
    recovery.handle_completion(completion);
    Progress {
        requests: std::iter::from_fn(|| recovery.poll_io()).collect(),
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
            let Progress { requests, is_replaying, outcome } = match self.progress.try_recv() {
                Ok(progress) => progress,
                Err(TryRecvError::Empty) => return None,
                Err(TryRecvError::Disconnected) => panic!("the recovery's thread has panicked"),
            };
            self.unanswered -= 1;
            self.requests.extend(requests);
            self.is_replaying = is_replaying;
            if outcome.is_some() {
                return outcome;
            }
        }
    }
}

impl Recover for RecoveryThread {
    fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    fn is_computing(&self) -> bool {
        self.unanswered > 0
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{ChecksumKey, ClusterId, DriveId, Time};
    use holdfast_drive::sim::{SimConfig, SimDrive};
    use holdfast_drive::{Drive, blocking};
    use holdfast_store::{Format, Identity, OpenOptions};

    use super::*;

    #[test]
    fn the_store_comes_back_from_its_thread() {
        const BLOCKS: u64 = 1024;
        let (mut drive, mut now) = (SimDrive::new(BLOCKS, SimConfig::default()), Time(0));
        let key = ChecksumKey::new([1; 32]);
        let identity = Identity { cluster: ClusterId(1), drive: DriveId(7), key };
        let format = Format::new(BLOCKS, identity.clone()).unwrap();
        blocking::run(&mut drive, &mut now, format).unwrap();

        let mut recovery = recover_on_a_thread(Recovery::new(BLOCKS, OpenOptions::default()));
        let store = loop {
            if let Some(outcome) = recovery.poll_done() {
                break outcome.unwrap();
            }
            while let Some(request) = recovery.poll_io() {
                drive.submit(now, request);
            }
            match blocking::wait(&mut drive, &mut now) {
                Some(completion) => recovery.handle_completion(completion),
                None => assert!(recovery.is_computing(), "nothing would wake the shard"),
            }
        };
        assert_eq!(*store.identity(), identity);
    }
}
