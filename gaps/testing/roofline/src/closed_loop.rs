//! A guest that starts an operation as soon as one ends.
//!
//! Invariant: the model and a real volume are timed by this same loop.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use hdrhistogram::Histogram;

/// Long enough for Holdfast to settle how many threads it needs.
const WARM_UP: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Request {
    Write,
    Flush,
    Read,
}

/// Names one of the operations that are under way.
pub type Tag = u8;

pub trait Disk {
    fn ask(&mut self, tag: Tag, request: Request) -> Result<()>;

    /// Sends what has been asked and adds what has been answered, without waiting.
    fn exchange(&mut self, answered: &mut Vec<Tag>) -> Result<()>;
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Operation {
    /// A write and then a flush.
    Commit,
    Write,
    Read,
}

#[derive(clap::Args)]
pub struct Load {
    #[arg(long, value_enum, default_value_t = Operation::Commit)]
    operation: Operation,
    /// The size of each.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..=1024))]
    kib: u16,
    /// How many are under way.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(Tag).range(1..))]
    depth: Tag,
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

impl Load {
    pub fn bytes(&self) -> usize {
        usize::from(self.kib) << 10
    }

    pub fn offer(&self, disk: &mut dyn Disk) -> Result<serde_json::Value> {
        let first = if self.operation == Operation::Read { Request::Read } else { Request::Write };
        let (mut waits, mut answered) = (Histogram::<u64>::new(3)?, Vec::new());
        let mut under_way = vec![(Instant::now(), first); self.depth.into()];
        (0..self.depth).try_for_each(|tag| disk.ask(tag, first))?;
        let start = Instant::now() + WARM_UP;
        while Instant::now() < start + self.duration {
            disk.exchange(&mut answered)?;
            for tag in answered.drain(..) {
                let ((began, request), now) = (&mut under_way[usize::from(tag)], Instant::now());
                if (self.operation, *request) == (Operation::Commit, Request::Write) {
                    *request = Request::Flush;
                } else {
                    if now >= start {
                        waits.record((now - *began).as_nanos() as u64)?;
                    }
                    (*began, *request) = (now, first);
                }
                disk.ask(tag, *request)?;
            }
        }
        ensure!(!waits.is_empty(), "nothing was answered");
        let [p50, p99] = [0.5, 0.99].map(|share| waits.value_at_quantile(share) / 1000);
        let rate = (waits.len() as f64 / self.duration.as_secs_f64()) as u64;
        Ok(
            serde_json::json!({ "rate": rate, "p50": p50, "p99": p99, "longest": waits.max() / 1000 }),
        )
    }
}
