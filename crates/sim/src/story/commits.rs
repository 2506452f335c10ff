//! Commit waits in virtual time, for the designs on trial.
//!
//! `HOLDFAST_COMMITS=LATENCY,BLOCKS,WRITES,CACHE holdfast simulate --profile stall --seed 1` has 64
//! guests commit 5,000 times a second in all, at random moments. A commit is WRITES writes of BLOCKS
//! blocks, one after another, and then a flush.
//!
//! Invariant: neither CPU nor bandwidth is modelled, only round trips and the drives' latencies.

use std::time::Duration;

use holdfast_checker::{BLOCK, Extent, Request};
use holdfast_drive::sim::Latency;

use crate::Failure;
use crate::world::World;

pub struct Commits {
    pub latency: Latency,
    blocks: u64,
    writes: usize,
    pub write_through: bool,
}

impl Commits {
    pub fn wanted() -> Option<Self> {
        let text = std::env::var("HOLDFAST_COMMITS").ok()?;
        let [latency, blocks, writes, cache] = text.split(',').collect::<Vec<_>>()[..] else {
            return None;
        };
        Some(Self {
            latency: latency.parse().ok()?,
            blocks: blocks.parse().ok()?,
            writes: writes.parse().ok()?,
            write_through: cache == "write-through",
        })
    }
}

impl World<'_> {
    pub(super) fn measure_commits(&mut self, commits: &Commits) -> Result<(), Failure> {
        self.disks.iter_mut().for_each(|disk| disk.workload.depth = 1);
        self.quiesce()?;
        self.run_for(Duration::from_secs(2))?;
        let barriers = |world: &mut Self| -> u64 {
            world.drive_reports().iter().map(|(_, drive)| drive.counters.barriers).sum()
        };
        let before = barriers(self);
        for _ in 0..10_000 {
            let uniform = (self.dice.within(1..=1_000_000u32) as f64) / 1e6;
            self.run_for(Duration::from_secs_f64(-uniform.ln() / 5000.0))?;
            let guests = self.processes.iter_mut().flat_map(|process| &mut process.guests);
            let mut idle: Vec<_> = guests.filter(|guest| guest.is_idle()).collect();
            if idle.is_empty() {
                continue;
            }
            let guest = idle.swap_remove(self.dice.below(idle.len()));
            let regions: Vec<_> = self.disks[guest.disk].workload.regions().collect();
            let writes = (0..commits.writes).map(|_| {
                let offset = self.dice.pick(&regions).offset;
                let extent = Extent { offset, length: commits.blocks * BLOCK };
                Request::Write { extent, fua: false }
            });
            guest.commit(self.now, writes);
            self.prod_guests();
        }
        self.await_answers()?;
        let mut waits: Vec<_> = self.guests().flat_map(|guest| guest.waits.clone()).collect();
        waits.sort();
        let at = |percent: usize| waits[waits.len() * percent / 100].as_micros();
        let each = (barriers(self) - before) as f64 / waits.len() as f64;
        println!(
            "{} commits: p50 {} p99 {} µs, {each:.2} barriers each",
            waits.len(),
            at(50),
            at(99)
        );
        Ok(())
    }
}
