//! CPU time, as Linux accounts for it. Invariant: user and kernel time both count.

use std::collections::BTreeMap;
use std::str::FromStr;

use rustix::time::{ClockId, clock_gettime};

use crate::{CpuPerWrite, Error};

/// `NAME=PID`. Processes that share a name are summed.
#[derive(Clone, Debug)]
pub struct WatchedProcess {
    pub name: String,
    pub pid: u32,
}

impl FromStr for WatchedProcess {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, pid) = text.split_once('=').unwrap_or((text, text));
        Ok(Self { name: name.into(), pid: pid.parse().map_err(|_| "write PID or NAME=PID")? })
    }
}

/// Seconds used so far.
pub struct CpuSample {
    machine: f64,
    generator: f64,
    processes: BTreeMap<String, Option<f64>>,
}

impl CpuSample {
    pub fn take(watched: &[WatchedProcess]) -> Result<Self, Error> {
        let mut processes = BTreeMap::new();
        for WatchedProcess { name, pid } in watched {
            let total = processes.entry(name.clone()).or_insert(Some(0.0));
            *total = total.zip(process_seconds(*pid).ok()).map(|(sum, more)| sum + more);
        }
        // Of user, nice, system, idle, iowait, irq and softirq, all but the two kinds of waiting.
        let machine = seconds(read("/proc/stat")?.split_whitespace(), &[1, 2, 3, 6, 7]);
        let own = clock_gettime(ClockId::ProcessCPUTime);
        Ok(Self { machine, generator: own.tv_sec as f64 + own.tv_nsec as f64 / 1e9, processes })
    }

    pub fn per_write_since(&self, before: &Self, writes: u64) -> CpuPerWrite {
        let each = |after: f64, before: f64| {
            ((after - before) * 1e7 / writes.max(1) as f64).round() / 10.0
        };
        let process = |(name, after): (&String, &Option<f64>)| {
            (
                name.clone(),
                after.zip(before.processes[name]).map(|(after, before)| each(after, before)),
            )
        };
        CpuPerWrite {
            machine: each(self.machine, before.machine),
            generator: each(self.generator, before.generator),
            processes: self.processes.iter().map(process).collect(),
        }
    }
}

pub fn process_seconds(pid: u32) -> Result<f64, Error> {
    let stat = read(&format!("/proc/{pid}/stat"))?;
    // The program's name may hold spaces, so fields are counted from its closing bracket.
    Ok(seconds(stat.rsplit(')').next().unwrap_or_default().split_whitespace(), &[11, 12]))
}

fn read(path: &str) -> Result<String, Error> {
    std::fs::read_to_string(path).map_err(|source| Error::Cpu { path: path.into(), source })
}

fn seconds<'a>(fields: impl Iterator<Item = &'a str>, wanted: &[usize]) -> f64 {
    let fields = fields.enumerate().filter(|(index, _)| wanted.contains(index));
    let ticks: u64 = fields.filter_map(|(_, field)| field.parse::<u64>().ok()).sum();
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}
