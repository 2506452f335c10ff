//! How long requests take. The classes follow published figures (`docs/design/drives.md`).
//!
//! Invariant: each request's latency is drawn apart from the others', so completions reorder.

use std::str::FromStr;
use std::time::Duration;

use rand::Rng;

use super::Random;

/// A latency drawn evenly between two bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    least_nanos: u64,
    most_nanos: u64,
}

impl Span {
    pub const fn micros(least: u64, most: u64) -> Self {
        assert!(least <= most);
        Self { least_nanos: least * 1000, most_nanos: most * 1000 }
    }

    pub(super) fn draw(self, random: &mut Random) -> Duration {
        Duration::from_nanos(random.random_range(self.least_nanos..=self.most_nanos))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latency {
    pub read: Span,
    pub write: Span,
    /// Also added to a write with FUA.
    pub barrier: Span,
    /// Barriers run one at a time, and those that had to wait share the next, as under Linux.
    pub barriers_queue: bool,
    /// As a SATA drive under Linux: a write with FUA is followed by a barrier that queues, nothing else is served
    /// during a barrier, and each takes [`Latency::PER_DIRTY_BLOCK`] longer for each block that it saves.
    // Off, the drive is as kind as NVMe with FUA of its own can be. Turn it on for the other bound of any
    // figure. See journal/shadows.md.
    pub is_harsh: bool,
    /// One request in this many takes [`Latency::STRAGGLE`] times as long. 0 for none.
    pub straggler_one_in: u32,
}

impl Latency {
    pub const STRAGGLE: u32 = 20;
    /// 500 MB a second.
    pub const PER_DIRTY_BLOCK: Duration = Duration::from_micros(8);

    pub const INSTANT: Self = Self::class((0, 0), (0, 0), (0, 0));
    pub const DATACENTER_NVME: Self = Self::class((60, 100), (15, 40), (1, 12));
    pub const CONSUMER_NVME: Self = Self::class((50, 100), (15, 60), (500, 4000));
    pub const SATA_SSD: Self = Self::class((100, 200), (40, 100), (40, 2500));
    pub const HDD: Self = Self::class((4000, 12_000), (100, 500), (15_000, 25_000));
    /// No real drive: anything overtakes anything, to reach every order that is allowed.
    pub const ERRATIC: Self = Self {
        barriers_queue: false,
        straggler_one_in: 16,
        ..Self::class((1, 200), (1, 200), (1, 200))
    };

    /// Reads and writes take no time, and every barrier takes `flush`.
    pub fn flushing_in(flush: Duration) -> Self {
        let nanos = flush.as_nanos().try_into().unwrap_or(u64::MAX);
        Self { barrier: Span { least_nanos: nanos, most_nanos: nanos }, ..Self::INSTANT }
    }

    const fn class(read: (u64, u64), write: (u64, u64), barrier: (u64, u64)) -> Self {
        Self {
            read: Span::micros(read.0, read.1),
            write: Span::micros(write.0, write.1),
            barrier: Span::micros(barrier.0, barrier.1),
            barriers_queue: true,
            is_harsh: false,
            straggler_one_in: 0,
        }
    }
}

impl Default for Latency {
    /// Slow enough that a cut under load finds writes in the cache, and no slower.
    fn default() -> Self {
        Self::flushing_in(Duration::from_micros(500))
    }
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(kinder) = text.strip_suffix("-harsh") {
            return Ok(Self { is_harsh: true, barriers_queue: true, ..kinder.parse()? });
        }
        Ok(match text {
            "instant" => Self::INSTANT,
            "datacenter-nvme" => Self::DATACENTER_NVME,
            "consumer-nvme" => Self::CONSUMER_NVME,
            "sata-ssd" => Self::SATA_SSD,
            "hdd" => Self::HDD,
            "erratic" => Self::ERRATIC,
            _ => Self::flushing_in(humantime::parse_duration(text).map_err(|_| {
                format!(
                    "`{text}` is not a drive latency; give a flush time such as 2ms, or instant, \
                     datacenter-nvme, consumer-nvme, sata-ssd, hdd or erratic; any may end in -harsh"
                )
            })?),
        })
    }
}
