//! A thread that makes one drive's barriers on the core of whoever asks.
//!
//! io_uring gives each fsync to a worker on some idle core, and that core has to be woken twice:
//! to start the flush, and when it ends. The caller's core is awake already.
//!
//! Invariant: each request is one fdatasync, begun after the request. Its outcome is the only thing
//! ever written to the pipe, and a pipe that closes instead counts as a failure.

use std::fs::File;
use std::io::{self, ErrorKind, PipeReader, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use rustix::thread::{CpuSet, Pid, gettid, sched_getcpu, sched_setaffinity};

use crate::DriveError;

pub(super) struct Flusher {
    requests: SyncSender<()>,
    /// An errno for each request, or zero for success.
    outcomes: PipeReader,
    thread: Pid,
    core: Option<usize>,
}

impl Flusher {
    /// The thread keeps the file, and so its lock, until its last barrier has ended.
    pub fn start(file: File) -> io::Result<Self> {
        let (outcomes, mut answer) = io::pipe()?;
        rustix::io::ioctl_fionbio(&outcomes, true)?;
        let (requests, queue) = mpsc::sync_channel(1);
        let (introduce, introduction) = mpsc::channel();
        thread::Builder::new().name("flusher".into()).spawn(move || {
            let _ = introduce.send(gettid());
            for () in queue {
                let errno = sync(&file).map_or_else(errno_of, |()| 0);
                if answer.write_all(&errno.to_ne_bytes()).is_err() {
                    return;
                }
            }
        })?;
        let thread = introduction.recv().map_err(io::Error::other)?;
        Ok(Self { requests, outcomes, thread, core: None })
    }

    /// Starts a barrier. The last one must have had its outcome taken.
    pub fn request(&mut self) {
        let core = sched_getcpu();
        if self.core.replace(core) != Some(core) && core < CpuSet::MAX_CPU {
            let mut only = CpuSet::new();
            only.set(core);
            // Where this is refused, barriers only take longer.
            let _ = sched_setaffinity(Some(self.thread), &only);
        }
        // If the thread has gone, so has its end of the pipe.
        let _ = self.requests.try_send(());
    }

    /// Readable once there is an outcome.
    pub fn wake_fd(&self) -> RawFd {
        self.outcomes.as_raw_fd()
    }

    pub fn take_outcome(&mut self) -> Option<Result<(), DriveError>> {
        let mut errno = [0; 4];
        match self.outcomes.read_exact(&mut errno).map(|()| i32::from_ne_bytes(errno)) {
            Ok(0) => Some(Ok(())),
            Ok(errno) => Some(Err(DriveError::Os { errno })),
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            Err(error) => Some(Err(error.into())),
        }
    }
}

fn sync(file: &File) -> io::Result<()> {
    file.sync_data()
}

fn errno_of(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(rustix::io::Errno::IO.raw_os_error())
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;

    fn flush(flusher: &mut Flusher) -> Result<(), DriveError> {
        assert_eq!(flusher.take_outcome(), None);
        flusher.request();
        while poll(&mut [PollFd::new(&flusher.outcomes.as_fd(), PollFlags::IN)], None).is_err() {}
        flusher.take_outcome().expect("the pipe was readable")
    }

    #[test]
    fn it_follows_its_caller_from_core_to_core() {
        let mut flusher = Flusher::start(tempfile::tempfile().unwrap()).unwrap();
        let allowed = rustix::thread::sched_getaffinity(None).unwrap();
        for core in (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).take(2) {
            let mut only = CpuSet::new();
            only.set(core);
            sched_setaffinity(None, &only).unwrap();
            flush(&mut flusher).unwrap();
            assert_eq!(rustix::thread::sched_getaffinity(Some(flusher.thread)), Ok(only));
        }
    }

    #[test]
    fn a_thread_that_has_gone_is_a_failure() {
        let mut flusher = Flusher::start(tempfile::tempfile().unwrap()).unwrap();
        // The thread ends when nobody can send it requests any more.
        flusher.requests = mpsc::sync_channel(1).0;
        while poll(&mut [PollFd::new(&flusher.outcomes.as_fd(), PollFlags::IN)], None).is_err() {}
        assert_eq!(flusher.take_outcome(), Some(Err(DriveError::IO)));
    }

    #[test]
    fn each_request_gets_the_kernels_own_answer_once() {
        let mut good = Flusher::start(tempfile::tempfile().unwrap()).unwrap();
        let mut unflushable = Flusher::start(File::open("/dev/null").unwrap()).unwrap();
        let errno = rustix::io::Errno::INVAL.raw_os_error();
        for _ in 0..3 {
            assert_eq!(flush(&mut good), Ok(()));
            assert_eq!(flush(&mut unflushable), Err(DriveError::Os { errno }));
        }
    }
}
