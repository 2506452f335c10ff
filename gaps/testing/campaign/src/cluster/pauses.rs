//! Pauses a cluster's processes at random, as a busy machine would.
//!
//! Invariant: one at most is paused at a time, and one that the test has frozen stays so.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use holdfast_local::{LocalCluster, Role};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::process::{Pid, Signal, kill_process};

use super::listing::threads_are;

// The mean time between pauses, in milliseconds. It finds the tests which assume that no server is
// ever dropped for its silence, and would otherwise fail once in hundreds of runs. It is off because
// it slows every test. Set it when you write or change a test; see journal/chance-failures.md.
const SWITCH: &str = "HOLDFAST_TEST_PAUSES";
/// Longer than the silence after which a server is dropped.
const PAUSE_MS: std::ops::RangeInclusive<u64> = 100..=300;

/// The process that is paused, and that nobody else has frozen since.
#[derive(Clone, Default)]
pub(super) struct Paused(Arc<Mutex<Option<i32>>>);

impl Paused {
    /// No pause begins or ends while this is held.
    pub fn hold(&self) -> MutexGuard<'_, Option<i32>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The pauses end when this is dropped.
pub(super) struct Pauses(Sender<()>, Option<JoinHandle<()>>);

impl Pauses {
    /// They are listed in the cluster's `logs/pauses.log`.
    pub fn start_if_asked(dir: &Path, paused: Paused) -> Result<Option<Self>> {
        let Ok(gap) = std::env::var(SWITCH) else { return Ok(None) };
        let gap_ms = gap.parse().with_context(|| format!("{SWITCH} must be in milliseconds"))?;
        let (dir, log) = (dir.to_owned(), File::create(dir.join("logs/pauses.log"))?);
        let (end, ended) = mpsc::channel();
        let thread = thread::spawn(move || pause_at_random(&dir, gap_ms, &paused, &ended, log));
        Ok(Some(Self(end, Some(thread))))
    }
}

impl Drop for Pauses {
    fn drop(&mut self) {
        // One message ends a pause, and the next the wait that follows it.
        for _ in 0..2 {
            self.0.send(()).ok();
        }
        self.1.take().map(JoinHandle::join);
    }
}

fn pause_at_random(dir: &Path, gap_ms: u64, paused: &Paused, ended: &Receiver<()>, mut log: File) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(holdfast_runtime::entropy());
    let wait = |ms| ended.recv_timeout(Duration::from_millis(ms)) == Err(RecvTimeoutError::Timeout);
    // It can only fail if the test has killed that process.
    let signal = |pid, signal| Pid::from_raw(pid).map(|pid| kill_process(pid, signal));
    while wait(random.random_range(0..=2 * gap_ms)) {
        let all = LocalCluster::open(dir).map(|cluster| cluster.list()).unwrap_or_default();
        // Half of the pauses fall on servers.
        let wants_server = random.random_bool(0.5);
        let some = all.into_iter().filter(|it| (it.role == Role::Server) == wants_server);
        let some: Vec<_> = some.filter_map(|it| Some((it.name, it.pid?))).collect();
        let Some(&(ref name, pid)) = some.choose(&mut random) else { continue };
        {
            let mut paused = paused.hold();
            if !threads_are(pid, "RSD") || is_being_started(pid) {
                continue;
            }
            signal(pid, Signal::STOP);
            *paused = Some(pid);
        }
        let ms = random.random_range(PAUSE_MS);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() % 86_400.0;
        let (hours, minutes) = (now as u32 / 3600, now as u32 / 60 % 60);
        writeln!(log, "{hours:02}:{minutes:02}:{:06.3} {name} for {ms} ms", now % 60.0).ok();
        wait(ms);
        if let Some(pid) = paused.hold().take() {
            signal(pid, Signal::CONT);
        }
    }
}

/// If it were stopped when the command that started it ends, the kernel would send it SIGHUP.
fn is_being_started(pid: i32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let parent = status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap_or_default();
    fs::read(format!("/proc/{}/comm", parent.trim())).is_ok_and(|it| it.starts_with(b"holdfast"))
}
