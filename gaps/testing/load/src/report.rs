//! What one timed run measured. Invariant: the JSON field names carry their units, and scripts
//! rely on them.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::Shape;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub shape: Shape,
    pub threads: usize,
    pub duration_s: f64,
    /// When the measured part began, to line the series up with faults.
    pub start_unix_s: f64,
    pub offered_commits_s: f64,
    pub commits_s: f64,
    pub writes_s: f64,
    pub written_mib_s: f64,
    /// From when a transaction was due until its flush returned.
    pub commit: Waits,
    pub worst_volume: VolumeReport,
    pub read: Waits,
    pub clean_flush: Waits,
    /// How late the generator itself was in starting work. The waits above include it.
    pub lateness: Waits,
    /// How much of the time the generator's busiest thread had work to do.
    pub generator_busy_percent: u64,
    /// The longest that any one request went unanswered, reconnections included.
    pub longest_stall_us: u64,
    /// Commits still not started a second after the end. Their waits are counted up to then.
    pub abandoned_commits: u64,
    pub reconnects: u64,
    pub cpu_us_per_write: CpuPerWrite,
    pub volumes: Vec<VolumeReport>,
    pub series: Vec<Interval>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Waits {
    pub count: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub p999_us: u64,
    pub max_us: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct VolumeReport {
    pub uri: String,
    pub commit: Waits,
}

#[derive(Clone, Debug, Serialize)]
pub struct Interval {
    pub start_s: f64,
    pub commits_ended: u64,
    /// The waits of the commits that were due in this interval.
    pub commit: Waits,
    /// The same as pairs of a wait and a count. Unlike percentiles, they add up over machines.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub histogram_us: Vec<(u64, u64)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct CpuPerWrite {
    /// Everything on this machine, the generator included.
    pub machine: f64,
    pub generator: f64,
    /// The watched processes by name; `None` if one of that name ended during the run.
    pub processes: BTreeMap<String, Option<f64>>,
}

impl Report {
    /// Says so if the figures are more the generator's than the server's.
    pub fn caveat(&self) -> Option<&'static str> {
        if self.generator_busy_percent >= 85 {
            Some("the generator could not keep up; give it more --threads or --volumes")
        } else if self.lateness.p99_us * 3 > self.commit.p99_us {
            Some("the generator's lateness is much of the p99; try --spin or a quieter machine")
        } else {
            None
        }
    }
}

struct Micros(u64);

impl fmt::Display for Micros {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&match self.0 {
            micros @ ..10_000 => format!("{micros} µs"),
            micros @ ..10_000_000 => format!("{:.1} ms", micros as f64 / 1e3),
            micros => format!("{:.1} s", micros as f64 / 1e6),
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "{:.0} commits/s of {:.0} offered; {:.0} writes/s, {:.1} MiB/s\n",
            self.commits_s, self.offered_commits_s, self.writes_s, self.written_mib_s
        )?;
        writeln!(
            out,
            "{:20}{:>10}{:>11}{:>11}{:>11}{:>11}",
            "", "count", "p50", "p99", "p99.9", "max"
        )?;
        for (name, waits) in [
            ("commit", self.commit),
            ("  on worst volume", self.worst_volume.commit),
            ("read", self.read),
            ("clean flush", self.clean_flush),
            ("generator lateness", self.lateness),
        ] {
            write!(out, "{name:20}{:>10}", waits.count)?;
            for wait in [waits.p50_us, waits.p99_us, waits.p999_us, waits.max_us] {
                write!(out, "{:>11}", Micros(wait))?;
            }
            writeln!(out)?;
        }
        writeln!(out, "\nworst volume    {}", self.worst_volume.uri)?;
        let stall = Micros(self.longest_stall_us);
        writeln!(out, "longest stall   {stall} ({} reconnections)", self.reconnects)?;
        let (threads, busy) = (self.threads, self.generator_busy_percent);
        writeln!(out, "generator       {threads} threads, at most {busy}% busy")?;
        let CpuPerWrite { machine, generator, processes } = &self.cpu_us_per_write;
        write!(out, "CPU per write   machine {machine:.1} µs, generator {generator:.1} µs")?;
        for (name, micros) in processes {
            match micros {
                Some(micros) => write!(out, ", {name} {micros:.1} µs")?,
                None => write!(out, ", {name} unknown (it ended)")?,
            }
        }
        if self.abandoned_commits > 0 {
            let count = self.abandoned_commits;
            write!(
                out,
                "\noverloaded      {count} commits never started, so the true waits are longer"
            )?;
        }
        if let Some(caveat) = self.caveat() {
            write!(out, "\nbeware          {caveat}")?;
        }
        Ok(())
    }
}
