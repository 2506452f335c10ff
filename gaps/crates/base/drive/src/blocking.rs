//! Waiting for a drive, for tools, tests and start-up. Nothing on the I/O path uses this.
//!
//! Invariant: `now` only advances. It follows the real clock for a drive with a descriptor to wait
//! on, and jumps to the next completion for one in memory.

use std::time::Instant;

use holdfast_block::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::{Buffer, Completion, Drive, DriveError, Operation, Request};

/// A job that does no I/O itself and has an end, such as a format or a recovery.
pub trait Machine {
    type Output;

    fn poll_io(&mut self) -> Option<Request>;
    fn handle_completion(&mut self, completion: Completion);
    /// `Some` once, when no I/O is in flight.
    fn poll_done(&mut self) -> Option<Self::Output>;
}

/// Runs `machine` to its end, on a drive with nothing else in flight.
pub fn run<M: Machine>(drive: &mut dyn Drive, now: &mut Time, mut machine: M) -> M::Output {
    let mut in_flight = 0_usize;
    loop {
        while let Some(request) = machine.poll_io() {
            drive.submit(*now, request);
            in_flight += 1;
        }
        if let Some(output) = machine.poll_done() {
            return output;
        }
        assert!(in_flight > 0, "the job is not done, yet waits for nothing");
        machine.handle_completion(wait(drive, now).expect("the simulated drive hangs"));
        in_flight -= 1;
    }
}

/// Starts what is queued and waits for one completion. `None` if a drive in memory has none to
/// give; a real drive with nothing in flight waits for ever.
pub fn wait(drive: &mut dyn Drive, now: &mut Time) -> Option<Completion> {
    drive.kick();
    loop {
        if let Some(completion) = drive.poll(*now) {
            return Some(completion);
        }
        let Some(fd) = drive.wake_fd() else {
            *now = drive.wake_at()?.max(*now);
            continue;
        };
        let timeout = drive.wake_at().and_then(|at| Timespec::try_from(at - *now).ok());
        let started = Instant::now();
        // An interrupted wait only means looking again.
        let _ = poll(&mut [PollFd::from_borrowed_fd(fd, PollFlags::IN)], timeout.as_ref());
        *now = *now + started.elapsed();
    }
}

/// Does one operation, on a drive with nothing else in flight.
pub fn execute(
    drive: &mut dyn Drive,
    now: &mut Time,
    operation: Operation,
) -> Result<Buffer, DriveError> {
    drive.submit(*now, Request { tag: 0, operation });
    let completion = wait(drive, now).expect("the simulated drive hangs");
    completion.result.map(|()| completion.buffer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::{SimConfig, SimDrive};

    /// Submits some barriers, and is done after some completions.
    struct Job {
        unsent: u64,
        awaited: u64,
    }

    impl Machine for Job {
        type Output = ();

        fn poll_io(&mut self) -> Option<Request> {
            self.unsent = self.unsent.checked_sub(1)?;
            Some(Request { tag: 0, operation: Operation::Barrier })
        }

        fn handle_completion(&mut self, _: Completion) {
            self.awaited -= 1;
        }

        fn poll_done(&mut self) -> Option<()> {
            (self.awaited == 0).then_some(())
        }
    }

    #[test]
    fn a_job_runs_to_its_end() {
        let mut drive = SimDrive::new(1, SimConfig::default());
        run(&mut drive, &mut Time(0), Job { unsent: 3, awaited: 3 });
        assert_eq!(drive.counters().barriers, 3);
    }

    /// On a real drive it would hang instead.
    #[test]
    #[should_panic(expected = "waits for nothing")]
    fn a_job_that_waits_for_nothing_is_caught() {
        run(
            &mut SimDrive::new(1, SimConfig::default()),
            &mut Time(0),
            Job { unsent: 3, awaited: 4 },
        );
    }
}
