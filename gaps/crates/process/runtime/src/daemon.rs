//! What every long-running process does first.
//!
//! Invariant: a process that has panicked in any thread is gone, so that its peers see a death
//! and not a half-working machine.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::{io, panic, process, thread};

use nix::sys::signal::{SigSet, Signal};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::{Log, memory};

/// From sysexits.h. The systemd units do not restart a process that ends with it.
pub(crate) const EX_CONFIG: i32 = 78;
/// More than a gateway or a server has in a fleet of a thousand. Their table takes 512 KiB.
const DESCRIPTORS: u64 = 1 << 16;

/// The operator's request to stop, once it comes.
pub struct Termination(Signals);

#[derive(PartialEq, Eq)]
pub enum Wish {
    Stop,
    Reload,
}

impl Termination {
    /// From now on SIGTERM and SIGINT no longer end the process by themselves.
    pub fn catch() -> io::Result<Self> {
        Signals::new([SIGTERM, SIGINT]).map(Self)
    }

    pub fn wait(mut self) -> Wish {
        self.next_wish()
    }

    pub fn next_wish(&mut self) -> Wish {
        if self.0.forever().next() == Some(SIGHUP) { Wish::Reload } else { Wish::Stop }
    }

    /// From now on SIGHUP too ends a wait, as a request to reload.
    pub fn catch_reloads(&self) -> io::Result<()> {
        self.0.add_signal(SIGHUP)?;
        Ok(SigSet::from(Signal::SIGHUP).thread_unblock()?)
    }

    /// It passes over any request to reload.
    pub fn must_stop(&mut self) -> bool {
        self.0.pending().any(|it| it != SIGHUP)
    }

    pub fn requested(&mut self) -> bool {
        self.0.pending().next().is_some()
    }
}

/// Gives the log and the release of memory a thread each, makes panics abort, allows as many
/// connections as the system does, and catches SIGTERM.
pub fn become_daemon() -> io::Result<Termination> {
    memory::release_in_background()?;
    Log::detach()?;
    panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (thread::current(), Backtrace::capture());
        Log::line(format_args!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>")));
        if trace.status() == BacktraceStatus::Captured {
            Log::line(trace);
        }
        Log::drain();
        process::abort();
    }));
    if let Err(error) = make_room_for_descriptors() {
        tracing::warn!("could not raise the limit on open files: {error}");
    }
    Termination::catch()
}

/// When the kernel doubles a process's table of descriptors, it stops the thread for tens of
/// milliseconds. So that is done now, and not by a worker that accepts a connection.
fn make_room_for_descriptors() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let highest = maximum.map_or(DESCRIPTORS, |it| it.min(DESCRIPTORS)) - 1;
    Ok(rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest as i32).map(drop)?)
}

/// A number that no earlier start has drawn.
pub fn entropy() -> u64 {
    rand::random()
}
