//! The way to stderr, for a process that must not depend on it.
//!
//! Invariant: no write fails, and in a daemon none waits. A log that is blocked, closed or full
//! costs lines, and never a guest's request.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{io, thread};

use rustix::io::Errno;

const MOST_QUEUED_BYTES: usize = 4 << 20;
/// How long a process that is ending waits for its last lines to be written.
const LAST_WORDS: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { has_thread: false, lines: VecDeque::new(), unwritten_bytes: 0, dropped: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    has_thread: bool,
    lines: VecDeque<Vec<u8>>,
    /// Including the line that is being written.
    unwritten_bytes: usize,
    /// How many lines have found no room since that was last reported.
    dropped: u64,
}

impl Queue {
    fn push(&mut self, line: Vec<u8>) {
        self.unwritten_bytes += line.len();
        self.lines.push_back(line);
        CHANGED.notify_all();
    }
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Each write should be a whole line.
pub struct Log;

impl Log {
    pub fn line(text: impl std::fmt::Display) {
        let _ = io::Write::write_all(&mut Self, format!("{text}\n").as_bytes());
    }

    /// From now on a thread of its own does the writing.
    pub(crate) fn detach() -> io::Result<()> {
        thread::Builder::new().name("log".into()).spawn(write_for_ever)?;
        queue().has_thread = true;
        Ok(())
    }

    /// Call it before the process ends.
    pub fn drain() {
        drop(CHANGED.wait_timeout_while(queue(), LAST_WORDS, |it| it.unwritten_bytes > 0));
    }
}

impl io::Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = queue();
        if !queue.has_thread {
            drop(queue);
            write_out(line);
        } else if queue.unwritten_bytes < MOST_QUEUED_BYTES {
            queue.push(line.to_vec());
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_for_ever() {
    loop {
        let waited = CHANGED.wait_while(queue(), |it| it.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
        let line = line.expect("it has waited for one");
        write_out(&line);
        let mut queue = queue();
        queue.unwritten_bytes -= line.len();
        CHANGED.notify_all();
        if queue.dropped > 0 && queue.lines.is_empty() {
            let dropped = std::mem::take(&mut queue.dropped);
            drop(queue);
            tracing::warn!(dropped, "lines are missing here, because stderr was not being read");
        }
    }
}

/// It takes no lock, since a thread may be stuck here for good.
fn write_out(mut bytes: &[u8]) {
    while !bytes.is_empty() {
        match rustix::io::write(io::stderr(), bytes) {
            Ok(written @ 1..) => bytes = &bytes[written..],
            Err(Errno::INTR) => {}
            _ => return,
        }
    }
}
