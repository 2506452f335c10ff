//! Measures the store alone, on the real drive path.
//!
//! Invariant: nothing is measured until the drive has been filled and then overwritten at random,
//! so free space is as scattered, and compaction as busy, as they will ever be. Each load runs
//! unmeasured for a while first, to use up what the previous one left.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hdrhistogram::Histogram;
use holdfast_block::{
    BLOCK_BYTES, ChecksumKey, ClusterId, DriveId, Epoch, Extent, GroupId, OBJECT_BLOCKS,
    OBJECT_BYTES, ObjectKey, Payload, Time,
};
use holdfast_drive::{Buffer, Drive, Operation, SyncMethod, blocking};
use holdfast_store::{Change, Entry, Failure, Format, Identity, Refusal, Ticket, Tuning};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use crate::{Error, Running};

/// As many as a drive has in a cluster.
const GROUPS: u32 = 32;
const FILL_DEPTH: usize = 8;
const AGEING_DEPTH: usize = 512;
/// A fixed rate that the drive cannot keep falls behind instead of using up memory.
const MAX_OUTSTANDING: usize = 16 << 10;

/// Uniform 4 KiB writes.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Load {
    /// This many are always waiting to become durable.
    Depth(usize),
    /// This many arrive each second, and each is timed from when it was due.
    Rate(u32),
}

pub struct Plan {
    pub fill_percent: u64,
    /// How many times over the data is rewritten before the first load.
    pub overwrites: f64,
    /// Without it, writes go to whatever holes overwrites leave.
    pub compaction: bool,
    pub loads: Vec<Load>,
    pub duration: Duration,
    pub sync_method: SyncMethod,
}

#[derive(Debug, Serialize)]
pub struct Timings {
    pub writes_per_second: f64,
    pub p50_micros: u64,
    pub p99_micros: u64,
    pub p999_micros: u64,
    pub max_micros: u64,
    /// The whole process's, with making and checksumming each payload.
    pub cpu_micros_per_write: f64,
}

#[derive(Debug, Serialize)]
pub struct Measured {
    pub load: Load,
    #[serde(flatten)]
    pub timings: Timings,
    pub device_bytes_per_guest_byte: f64,
    /// Three parts of that figure. The rest is the data itself and checkpoints' pages.
    pub of_which_journal: f64,
    pub of_which_index: f64,
    pub of_which_compaction: f64,
    pub requests_per_write: f64,
    pub writes_per_barrier: f64,
    pub checkpoints: u64,
}

#[derive(Debug, Serialize)]
pub struct Report {
    /// One 4 KiB write and one barrier at a time, with no store.
    pub bare_drive: Timings,
    pub loads: Vec<Measured>,
}

/// Erases the drive. `announce` hears of each stage as it begins.
pub fn run(
    drive: &mut dyn Drive,
    plan: &Plan,
    mut announce: impl FnMut(&str),
) -> Result<Report, Error> {
    announce("measuring the bare drive");
    let bare_drive = measure_bare(drive, plan.duration.min(Duration::from_secs(3)))?;
    let key = ChecksumKey::new(rand::random());
    let identity = Identity { cluster: ClusterId(0), drive: DriveId(rand::random()), key };
    let mut tuning = Tuning::for_drive(drive.blocks());
    if !plan.compaction {
        tuning.free_run_blocks = 0;
    }
    let format = Format::with_tuning(drive.blocks(), identity, tuning)?;
    blocking::run(drive, &mut Time(0), format)?;
    let mut guest = Guest::new(Running::open(drive, plan.sync_method)?, plan.fill_percent);

    announce("filling");
    guest.fill()?;
    announce("overwriting");
    let blocks = u64::from(guest.objects) * u64::from(OBJECT_BLOCKS);
    let writes = (blocks as f64 * plan.overwrites) as u64;
    guest.drive(Load::Depth(AGEING_DEPTH), |stopwatch| stopwatch.waits.len() >= writes)?;

    let mut loads = Vec::new();
    for &load in &plan.loads {
        announce(&format!("measuring {load:?}"));
        guest.drive(load, |stopwatch| stopwatch.started.elapsed() >= plan.duration / 2)?;
        loads.push(guest.measure(load, plan.duration)?);
    }
    guest.running.settle()?;
    Ok(Report { bare_drive, loads })
}

fn measure_bare(drive: &mut dyn Drive, duration: Duration) -> Result<Timings, Failure> {
    let (mut stopwatch, mut now) = (Stopwatch::start(), Time(0));
    while stopwatch.started.elapsed() < duration {
        let (started, block) = (Instant::now(), rand::random_range(0..drive.blocks().max(1)));
        let write = Operation::Write { block, buffer: Buffer::copy_of(&[1]), fua: false };
        blocking::execute(drive, &mut now, write)
            .map_err(|source| Failure::Write { block, source })?;
        blocking::execute(drive, &mut now, Operation::Barrier).map_err(Failure::Barrier)?;
        stopwatch.record(started.elapsed());
    }
    Ok(stopwatch.stop())
}

struct Guest<'a> {
    running: Running<'a>,
    random: Xoshiro256PlusPlus,
    /// Payloads are cut from this.
    noise: Bytes,
    objects: u32,
    sequence: u64,
    /// Writes that are not durable yet, and when each was due.
    outstanding: VecDeque<(Ticket, Time)>,
}

impl<'a> Guest<'a> {
    fn new(running: Running<'a>, fill_percent: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut noise = vec![0; OBJECT_BYTES];
        random.fill(&mut noise[..]);
        let blocks = running.store.space().capacity * fill_percent / 100;
        let objects = (blocks / u64::from(OBJECT_BLOCKS)).max(1) as u32;
        let outstanding = VecDeque::new();
        Self { running, random, noise: noise.into(), objects, sequence: 0, outstanding }
    }

    fn fill(&mut self) -> Result<(), Error> {
        let mut stopwatch = Stopwatch::start();
        let mut filled = 0;
        while filled < self.objects {
            let now = self.running.now();
            if self.outstanding.len() < FILL_DEPTH && self.write(filled, 0, OBJECT_BLOCKS, now)? {
                filled += 1;
            } else {
                self.turn(None, &mut stopwatch)?;
            }
        }
        Ok(())
    }

    fn measure(&mut self, load: Load, duration: Duration) -> Result<Measured, Error> {
        let before = self.running.store.stats();
        let timings = self.drive(load, |stopwatch| stopwatch.started.elapsed() >= duration)?;
        let after = self.running.store.stats();
        let writes = (after.guest_blocks - before.guest_blocks) as f64;
        let per_write = |count: fn(&holdfast_store::Stats) -> u64| {
            (count(&after) - count(&before)) as f64 / writes
        };
        Ok(Measured {
            load,
            timings,
            device_bytes_per_guest_byte: per_write(|stats| stats.device_blocks()),
            of_which_journal: per_write(|stats| stats.journal_blocks + stats.seal_blocks),
            of_which_index: per_write(|stats| stats.index_blocks),
            of_which_compaction: per_write(|stats| stats.compaction_blocks),
            requests_per_write: per_write(|stats| stats.write_requests),
            writes_per_barrier: 1.0 / per_write(|stats| stats.barriers),
            checkpoints: after.checkpoints - before.checkpoints,
        })
    }

    fn drive(
        &mut self,
        load: Load,
        is_done: impl Fn(&Stopwatch) -> bool,
    ) -> Result<Timings, Error> {
        let mut stopwatch = Stopwatch::start();
        let mut next_due = self.running.now();
        while !is_done(&stopwatch) {
            let now = self.running.now();
            let deadline = match load {
                Load::Depth(depth) => {
                    while self.outstanding.len() < depth && self.write_anywhere(now)? {}
                    None
                }
                Load::Rate(rate) => {
                    while next_due <= now
                        && self.outstanding.len() < MAX_OUTSTANDING
                        && self.write_anywhere(next_due)?
                    {
                        next_due = next_due + Duration::from_secs(1) / rate;
                    }
                    Some(next_due).filter(|due| *due > now)
                }
            };
            self.turn(deadline, &mut stopwatch)?;
        }
        let timings = stopwatch.stop();
        while !self.outstanding.is_empty() {
            self.turn(None, &mut stopwatch)?;
        }
        Ok(timings)
    }

    fn turn(&mut self, deadline: Option<Time>, stopwatch: &mut Stopwatch) -> Result<(), Error> {
        self.running.turn(deadline)?;
        let (durable, now) = (self.running.store.durable(), self.running.now());
        while let Some((_, due)) = self.outstanding.pop_front_if(|write| durable.covers(write.0)) {
            stopwatch.record(now - due);
        }
        Ok(())
    }

    fn write_anywhere(&mut self, due: Time) -> Result<bool, Error> {
        let object = self.random.random_range(0..self.objects);
        let first = self.random.random_range(0..OBJECT_BLOCKS);
        self.write(object, first, 1, due)
    }

    /// False if it has to wait for space.
    fn write(&mut self, index: u32, first: u16, count: u16, due: Time) -> Result<bool, Error> {
        let store = &mut self.running.store;
        let extent = Extent { object: ObjectKey { index, ..ObjectKey::default() }, first, count };
        let start = usize::from(first) * BLOCK_BYTES;
        let bytes = self.noise.slice(start..start + usize::from(count) * BLOCK_BYTES);
        let payload = Payload::checksummed(&store.identity().key, extent, bytes);
        self.sequence += 1;
        let version = Epoch { config: 1, round: 1 }.at(self.sequence);
        let change = Change::Write { extent, version, payload };
        match store.submit(Entry { group: GroupId(index % GROUPS), change, head: Some(version) }) {
            Ok(ticket) => self.outstanding.push_back((ticket, due)),
            Err(Refusal::Full) if store.space().reclaiming => return Ok(false),
            Err(refusal) => return Err(refusal.into()),
        }
        Ok(true)
    }
}

struct Stopwatch {
    started: Instant,
    cpu_at_start: Duration,
    waits: Histogram<u64>,
}

impl Stopwatch {
    fn start() -> Self {
        let waits = Histogram::new_with_max(3_600_000_000, 3).expect("the bounds are valid");
        Self { started: Instant::now(), cpu_at_start: process_cpu(), waits }
    }

    fn record(&mut self, wait: Duration) {
        self.waits.saturating_record(wait.as_micros() as u64);
    }

    fn stop(&self) -> Timings {
        let writes = self.waits.len() as f64;
        Timings {
            writes_per_second: writes / self.started.elapsed().as_secs_f64(),
            p50_micros: self.waits.value_at_quantile(0.5),
            p99_micros: self.waits.value_at_quantile(0.99),
            p999_micros: self.waits.value_at_quantile(0.999),
            max_micros: self.waits.max(),
            cpu_micros_per_write: (process_cpu() - self.cpu_at_start).as_secs_f64() * 1e6 / writes,
        }
    }
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
