//! A process that an earlier command may have started.
//!
//! Invariant: a pid counts only together with its start time and the boot it belongs to, so a
//! stranger that inherits the number is never signalled.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

/// In a task's flags, from the moment it begins to exit.
const PF_EXITING: u64 = 4;
const TCP_LISTEN: &str = "0A";

pub(crate) struct Process {
    pid: i32,
    birth: String,
}

/// What we need of /proc/PID/stat.
struct Stat {
    state: String,
    flags: u64,
    threads: u64,
    birth: String,
}

impl Stat {
    fn of(pid: i32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Some(Self {
            state: fields[0].into(),
            flags: fields.get(6)?.parse().ok()?,
            threads: fields.get(17)?.parse().ok()?,
            birth: format!("{}@{}", fields.get(19)?, boot.trim()),
        })
    }
}

impl Process {
    /// Starts it in a process group of its own, out of reach of the terminal's Ctrl-C.
    pub fn spawn(command: &mut Command, log: &Path, pid_file: &Path) -> Result<Self> {
        let log = File::options().append(true).create(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let mut child = command.spawn().with_context(|| {
            format!(
                "cannot run {}; scripts/setup installs what is needed",
                command.get_program().display()
            )
        })?;
        let pid = child.id().try_into()?;
        let birth = Stat::of(pid).context("cannot read /proc")?.birth;
        // While we live, nobody else would collect it.
        std::thread::spawn(move || child.wait());
        fs::write(pid_file, format!("{pid} {birth}\n"))?;
        Ok(Self { pid, birth })
    }

    pub fn find(pid_file: &Path) -> Option<Self> {
        let text = fs::read_to_string(pid_file).ok()?;
        let (pid, birth) = text.trim().split_once(' ')?;
        Some(Self { pid: pid.parse().ok()?, birth: birth.into() }).filter(Self::is_alive)
    }

    pub fn pid(&self) -> i32 {
        self.pid
    }

    fn stat(&self) -> Option<Stat> {
        Stat::of(self.pid).filter(|stat| stat.birth == self.birth)
    }

    /// Its files and ports are free only once its last thread has gone.
    pub fn is_alive(&self) -> bool {
        self.stat().is_some_and(|stat| stat.state != "Z" || stat.threads > 1)
    }

    pub fn is_frozen(&self) -> bool {
        self.stat().is_none_or(|stat| stat.state == "T")
    }

    /// It has been killed, even if it has not noticed yet.
    pub fn is_dying(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1)
            || self.stat().is_none_or(|stat| stat.flags & PF_EXITING != 0)
    }

    /// Asks the kernel and not the network, because the process may be behind a partition.
    pub fn listens_on(&self, port: u16) -> bool {
        let ending = format!(":{port:04X}");
        let matches = |line: String| {
            let fields: Vec<_> = line.split_whitespace().collect();
            matches!(fields[..], [_, local, _, TCP_LISTEN, ..] if local.ends_with(&ending))
        };
        ["tcp", "tcp6"]
            .into_iter()
            .flat_map(|table| File::open(format!("/proc/{}/net/{table}", self.pid)))
            .any(|table| BufReader::new(table).lines().map_while(Result::ok).any(matches))
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid) {
            // It can only fail by having died, which is what every signal here is for.
            kill_process(pid, signal).ok();
        }
    }
}

/// Whether `done` came true within `limit`.
pub(crate) fn wait_until(limit: Duration, mut done: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    while !done() {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep((began.elapsed() / 10).min(Duration::from_millis(200)));
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pid_counts_only_for_the_process_that_was_started() {
        let dir = tempfile::tempdir().unwrap();
        let (log, pid_file) = (dir.path().join("log"), dir.path().join("pid"));
        let child = Process::spawn(Command::new("sleep").arg("600"), &log, &pid_file).unwrap();
        assert!(Process::find(&pid_file).is_some_and(|found| !found.is_dying()));
        child.signal(Signal::KILL);
        assert!(child.is_dying());
        assert!(wait_until(Duration::from_secs(60), || Process::find(&pid_file).is_none()));

        fs::write(&pid_file, format!("1 {}", child.birth)).unwrap();
        assert!(Process::find(&pid_file).is_none());
    }
}
