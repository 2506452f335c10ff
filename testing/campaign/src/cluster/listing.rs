//! The parts of `--json` output that faults and tests rely on.
//!
//! Invariant: these types are not shared with the code that prints them, so a change that would
//! break an operator's script breaks the tests too.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::Deserialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Etcd,
    Server,
    Gateway,
    Manager,
}

/// One entry of `holdfast local ps --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    pub rack: Option<String>,
    pub pid: Option<i32>,
    pub drives: Vec<PathBuf>,
    pub log: PathBuf,
    pub addresses: Vec<SocketAddr>,
    pub metrics: Option<SocketAddr>,
    pub config: Option<PathBuf>,
    pub data_dir: Option<PathBuf>,
}

impl Process {
    /// A figure of the kernel's, such as `VmRSS`. `None` if the process has stopped.
    pub fn memory_bytes(&self, figure: &str) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid?)).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix(figure)?.strip_prefix(':'))?;
        Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    }

    pub fn is_in_rack(&self, number: usize) -> bool {
        self.role != Role::Gateway && self.rack == Some(format!("rack{number}"))
    }
}

/// Whether every thread that a process still has is in one of `states`, as `ps` names them.
pub(super) fn threads_are(pid: i32, states: &str) -> bool {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    tasks.flat_map(|task| fs::read_to_string(task.path().join("stat"))).all(|stat| {
        let state = stat.rsplit_once(") ").and_then(|(_, rest)| rest.chars().next());
        state.is_none_or(|state| states.contains(state))
    })
}

/// `holdfast status --json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub healthy: bool,
    pub problems: Vec<Problem>,
    pub lost_blocks: Vec<LostBlock>,
    pub drives: Vec<DriveStatus>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Problem {
    pub what: String,
    pub remedy: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct LostBlock {
    pub volume: String,
    pub offset_bytes: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct DriveStatus {
    pub id: Option<String>,
    pub server: String,
    pub condition: String,
    pub used_bytes: u64,
    pub full: bool,
    pub groups: usize,
    pub counters: Counters,
    pub tears: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Counters {
    pub caught_up_blocks: u64,
    pub repaired_blocks: u64,
}
