//! The simulated drive under a real process, and the handles that other processes have on it.
//!
//! Invariant: a request is counted in `PATH.counters` before its completion is handed out, and a
//! change to `PATH.faults` takes hold within [`FAULT_CHECK_INTERVAL`].

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use holdfast_block::Time;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use twox_hash::XxHash3_64;

use super::files::Files;
use super::{Counters, Cut, CutReport, Faults, Latency, SimConfig, SimDrive};
use crate::access::{AccessError, beside};
use crate::{Completion, Drive, Request, SyncMethod};

pub const FAULT_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const FAULTS_SUFFIX: &str = ".faults";
const COUNTERS_SUFFIX: &str = ".counters";

/// Keeps, drops or tears each volatile write of a drive whose process has just been killed. A
/// dirty cut may also leave its blocks garbled or unreadable.
pub fn power_cut(path: &Path, cut: Cut, seed: u64) -> Result<CutReport, AccessError> {
    let Some(files) = Files::open_if_cached(path)? else { return Ok(CutReport::default()) };
    let mut drive = SimDrive::over(files, SimConfig { seed, cut, ..SimConfig::default() });
    drive.cut_power().map_err(AccessError::during("cut the power of", path))
}

/// Makes the drive misbehave, whether it is running or not, until the next call.
pub fn set_faults(path: &Path, faults: Faults) -> Result<(), AccessError> {
    let (partial, whole) = (beside(path, ".faults.partial"), beside(path, FAULTS_SUFFIX));
    let json = serde_json::to_vec(&faults).expect("faults are plain numbers");
    let written = fs::write(&partial, json).and_then(|()| fs::rename(&partial, &whole));
    written.map_err(AccessError::during("write", &whole))
}

/// What the drive has done since a process last opened it.
pub fn counters(path: &Path) -> Result<Counters, AccessError> {
    let path = beside(path, COUNTERS_SUFFIX);
    let failed = AccessError::during("read", &path);
    // The file is rewritten in place, so a read can see parts of two versions.
    for _ in 0..1000 {
        let bytes = fs::read(&path).map_err(&failed)?;
        if let Some((checksum, json)) = bytes.split_first_chunk()
            && u64::from_le_bytes(*checksum) == XxHash3_64::oneshot(json)
        {
            return serde_json::from_slice(json).map_err(|error| failed(error.into()));
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Err(failed(io::ErrorKind::InvalidData.into()))
}

pub(crate) struct FileDrive {
    drive: SimDrive<Files>,
    faults_path: PathBuf,
    next_fault_check: Time,
    counters: File,
    /// Event loops round their timeouts up to a millisecond, which would swamp the latency asked for.
    timer: OwnedFd,
    armed_for: Option<Time>,
    now: Time,
}

impl FileDrive {
    pub fn open(path: &Path, latency: Latency) -> Result<Self, AccessError> {
        let failed = AccessError::during("simulate a drive on", path);
        let seed = XxHash3_64::oneshot(path.as_os_str().as_encoded_bytes());
        let config = SimConfig { seed, latency, ..SimConfig::default() };
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let drive = Self {
            drive: SimDrive::over(Files::open(path)?, config),
            faults_path: beside(path, FAULTS_SUFFIX),
            next_fault_check: Time(0),
            counters: File::create(beside(path, COUNTERS_SUFFIX)).map_err(&failed)?,
            timer: timerfd_create(TimerfdClockId::Monotonic, flags)
                .map_err(|e| failed(e.into()))?,
            armed_for: None,
            now: Time(0),
        };
        drive.publish_counters().map_err(failed)?;
        Ok(drive)
    }

    /// Counters only grow, so each version covers the last.
    fn publish_counters(&self) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(512);
        bytes.extend([0; 8]);
        serde_json::to_writer(&mut bytes, &self.drive.counters())?;
        let checksum = XxHash3_64::oneshot(&bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        self.counters.write_all_at(&bytes, 0)
    }

    fn advance(&mut self, now: Time) {
        self.now = now;
        if now >= self.next_fault_check {
            self.next_fault_check = now + FAULT_CHECK_INTERVAL;
            let json = fs::read(&self.faults_path).unwrap_or_default();
            self.drive.set_faults(serde_json::from_slice(&json).unwrap_or_default());
        }
    }

    /// Setting the timer also clears its readiness.
    fn arm(&mut self) {
        let due = self.wake_at();
        if std::mem::replace(&mut self.armed_for, due) == due {
            return;
        }
        let wait = due.map_or(Duration::ZERO, |due| (due - self.now).max(Duration::from_nanos(1)));
        let it_value = Timespec::try_from(wait).expect("a wait is under 600 years");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).expect("a valid timer");
    }
}

impl Drive for FileDrive {
    fn blocks(&self) -> u64 {
        self.drive.blocks()
    }

    fn sync_methods(&self) -> &'static [SyncMethod] {
        self.drive.sync_methods()
    }

    fn submit(&mut self, now: Time, request: Request) {
        self.advance(now);
        self.drive.submit(now, request);
    }

    fn kick(&mut self) {
        // A caller polls after it kicks, so what is due already needs no timer.
        if self.wake_at().is_some_and(|due| due > self.now) {
            self.arm();
        }
    }

    fn poll(&mut self, now: Time) -> Option<Completion> {
        self.advance(now);
        let Some(completion) = self.drive.poll(now) else {
            self.arm();
            return None;
        };
        if let Err(error) = self.publish_counters() {
            tracing::debug!(%error, "the simulated drive's counters are out of date");
        }
        Some(completion)
    }

    fn wake_fd(&self) -> Option<BorrowedFd<'_>> {
        Some(self.timer.as_fd())
    }

    fn wake_at(&self) -> Option<Time> {
        let hanging = || self.drive.in_flight().next().map(|_| self.next_fault_check);
        self.drive.wake_at().or_else(hanging)
    }
}
