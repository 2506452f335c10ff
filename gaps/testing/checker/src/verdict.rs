//! What the judge found.
//!
//! Invariant: a verdict says how much was looked at, so that an empty run cannot pass for a clean
//! one, and it keeps examples of every promise that was broken, however many violations there are.

use std::fmt;

use serde::{Deserialize, Serialize};

const EXAMPLES_PER_PROMISE: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    SavedMeansSaved,
    WholeBlocks,
    FreshReads,
    NoSilentCorruption,
    NoFalseSuccess,
}

impl Promise {
    pub const ALL: [Self; 5] = [
        Self::SavedMeansSaved,
        Self::WholeBlocks,
        Self::FreshReads,
        Self::NoSilentCorruption,
        Self::NoFalseSuccess,
    ];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::SavedMeansSaved => "promise 1 (saved means saved)",
            Self::WholeBlocks => "promise 2 (whole blocks)",
            Self::FreshReads => "promise 3 (fresh reads)",
            Self::NoSilentCorruption => "promise 4 (no silent corruption)",
            Self::NoFalseSuccess => "promise 5 (no false success)",
        })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub volume: String,
    /// The byte at which it shows; none for a flush.
    pub offset: Option<u64>,
    pub explanation: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} is broken on volume {}", self.promise, self.volume)?;
        if let Some(offset) = self.offset {
            write!(f, " at byte {offset} (block {})", offset / crate::BLOCK)?;
        }
        write!(f, ": {}", self.explanation)
    }
}

/// How much there was to judge. The first three count successes only.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Counts {
    pub reads: u64,
    pub writes: u64,
    pub flushes: u64,
    pub failed: u64,
    pub unanswered: u64,
    /// Those of the unanswered that were sent again as new requests, after a lost connection.
    pub repeated: u64,
    /// Those of the rest whose guests died.
    pub orphaned: u64,
    pub guest_deaths: u64,
    /// Writes and flushes that were sent while too few copies were reachable.
    pub sent_during_outages: u64,
    /// Those that were read.
    pub snapshots: u64,
    pub snapshot_reads: u64,
    /// Clean spans of dirty bitmaps.
    pub snapshot_comparisons: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    pub counts: Counts,
    /// The number of violations of each promise, in the order of [`Promise::ALL`].
    pub violations: [u64; 5],
    /// The first few violations of each promise.
    pub examples: Vec<Violation>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.violations == [0; 5]
    }

    pub fn broke(&self, promise: Promise) -> bool {
        self.violations[promise as usize] > 0
    }

    /// Adds another volume's verdict to this one.
    pub fn merge(&mut self, other: Verdict) {
        let (ours, theirs) = (&mut self.counts, other.counts);
        ours.reads += theirs.reads;
        ours.writes += theirs.writes;
        ours.flushes += theirs.flushes;
        ours.failed += theirs.failed;
        ours.unanswered += theirs.unanswered;
        ours.repeated += theirs.repeated;
        ours.orphaned += theirs.orphaned;
        ours.guest_deaths += theirs.guest_deaths;
        ours.sent_during_outages += theirs.sent_during_outages;
        ours.snapshots += theirs.snapshots;
        ours.snapshot_reads += theirs.snapshot_reads;
        ours.snapshot_comparisons += theirs.snapshot_comparisons;
        let wanted = self.violations.map(|count| count < EXAMPLES_PER_PROMISE);
        self.examples.extend(other.examples.into_iter().filter(|v| wanted[v.promise as usize]));
        for (count, more) in self.violations.iter_mut().zip(other.violations) {
            *count += more;
        }
    }

    pub(crate) fn add(&mut self, violation: Violation) {
        let count = &mut self.violations[violation.promise as usize];
        *count += 1;
        if *count <= EXAMPLES_PER_PROMISE {
            self.examples.push(violation);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.examples {
            writeln!(f, "{violation}\n")?;
        }
        let Counts { reads, writes, flushes, failed, unanswered, repeated, orphaned, .. } =
            self.counts;
        let waiting = unanswered - repeated - orphaned;
        write!(f, "{reads} reads, {writes} writes and {flushes} flushes succeeded; ")?;
        write!(f, "{failed} requests failed and {waiting} were never answered")?;
        if waiting < unanswered {
            write!(f, "\nBesides, {repeated} lost their connections and were sent again, ")?;
            write!(f, "and {orphaned} died with their guests")?;
        }
        if let Counts { snapshots: snapshots @ 1.., snapshot_reads, snapshot_comparisons, .. } =
            self.counts
        {
            write!(f, "\n{snapshots} snapshots were judged on {snapshot_reads} reads ")?;
            write!(f, "and {snapshot_comparisons} clean spans of dirty bitmaps")?;
        }
        for (promise, count) in Promise::ALL.into_iter().zip(self.violations) {
            match count {
                0 => write!(f, "\n  {promise:34} kept")?,
                _ => write!(f, "\n  {promise:34} BROKEN ({count})")?,
            }
        }
        Ok(())
    }
}
