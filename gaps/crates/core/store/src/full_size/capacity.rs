//! Fills a drive with each of several patterns, under 1,000 snapshots, until it refuses a write.
//! Run it with `scripts/bench-capacity`.
//!
//! Invariant: the store is the real one, and only distinct blocks count as guests' data. No drive of
//! 15 TB can be filled in minutes, but a smaller one is the harder case: its reserves are a larger
//! share of it, and from 53 GB on its checkpoints take as much memory as the largest drive's.

use std::time::Duration;

use bytes::Bytes;
use holdfast_block::{
    BLOCK_BYTES, Epoch, Extent, GroupId, LayerId, OBJECT_BLOCKS, ObjectKey, Payload, Time, VolumeId,
};
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;

use super::aged::DATA;
use super::instant_drive::InstantDrive;
use super::{KEY, Random, identity, memory_bytes, setting};
use crate::{Change, Entry, Format, OpenOptions, Recovery, Store};

const SNAPSHOTS: u64 = 1000;
const GROUPS: u64 = 32;
/// Changes in a batch, and the time between batches.
const BATCH: u64 = 64;
const BATCH_INTERVAL: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, Debug)]
enum Pattern {
    /// Whole objects.
    Streams,
    /// Pages of 8 KiB, most of them among a few that are overwritten again and again.
    Databases,
    /// Two blocks far apart in each object, which is the least that must still fill 85%.
    Pairs,
    /// Every other block of an object, with a trim of each block between.
    Checkerboards,
    /// Every block is alone in its object and layer.
    LoneBlocks,
}

struct Guests {
    store: Store,
    drive: InstantDrive,
    now: Time,
    random: Random,
    changes: u64,
    /// The distinct blocks that have been written, in all layers.
    blocks: u64,
    layer: LayerId,
    /// Those of them in the present layer, by the number of their object.
    in_layer: FxHashSet<(u64, u16)>,
}

/// What a guest sees as ENOSPC.
struct NoSpace;

impl Guests {
    fn new(blocks: u64) -> Self {
        let mut drive = InstantDrive::new(blocks);
        drive.run(Format::new(blocks, identity()).unwrap()).unwrap();
        let store = drive.run(Recovery::new(blocks, OpenOptions::default())).unwrap();
        let (now, changes, blocks, layer, in_layer) = Default::default();
        let random = Random::seed_from_u64(1);
        Self { store, drive, now, random, changes, blocks, layer, in_layer }
    }

    /// The thousandth snapshot is taken before the drive is 70% full.
    fn take_snapshot_if_due(&mut self) {
        let due = self.blocks * SNAPSHOTS * 10 / (self.store.layout().blocks * 7);
        if due > self.layer.0.into() {
            self.layer.0 += 1;
            self.in_layer.clear();
        }
    }

    fn act(&mut self, pattern: Pattern) -> Result<(), NoSpace> {
        // Thin volumes, which together are 64 times the size of the drive.
        let anywhere = self.random.random_range(0..self.store.layout().blocks / 4);
        let first = self.random.random_range(0..OBJECT_BLOCKS / 2);
        match pattern {
            Pattern::Streams => self.write(anywhere, 0, OBJECT_BLOCKS),
            Pattern::Databases => {
                let objects = if self.random.random_ratio(2, 3) { 8 } else { 4096 };
                self.write(anywhere % objects, 2 * first, 2)
            }
            Pattern::Pairs => {
                self.write(anywhere, first, 1)?;
                self.write(anywhere, first + OBJECT_BLOCKS / 2, 1)
            }
            Pattern::Checkerboards => (0..OBJECT_BLOCKS).step_by(2).try_for_each(|first| {
                self.write(anywhere, first, 1)?;
                self.submit(anywhere, first + 1, 1, false)
            }),
            Pattern::LoneBlocks => self.write(anywhere, first, 1),
        }
    }

    fn write(&mut self, object: u64, first: u16, count: u16) -> Result<(), NoSpace> {
        self.submit(object, first, count, true)?;
        let is_new = |index: &u16| self.in_layer.insert((object, *index));
        self.blocks += (first..first + count).filter(is_new).count() as u64;
        Ok(())
    }

    fn submit(
        &mut self,
        number: u64,
        first: u16,
        count: u16,
        has_data: bool,
    ) -> Result<(), NoSpace> {
        self.wait_for_room(count.into())?;
        let volume = VolumeId(number % 1000);
        let object = ObjectKey { volume, index: (number / 1000 * 16) as u32, layer: self.layer };
        let extent = Extent { object, first, count };
        // The versions of a group that is years old take more bytes than a new one's.
        self.changes += 1;
        let version = Epoch { config: 200, round: 3 }.at((1 << 36) + self.changes);
        let change = if has_data {
            let bytes = Bytes::from(DATA.repeat(count.into()));
            Change::Write { extent, version, payload: Payload::checksummed(&KEY, extent, bytes) }
        } else {
            Change::Zero { extent, version }
        };
        let group = GroupId((volume.0 % GROUPS) as u32);
        let ticket = self.store.submit(Entry { group, change, head: Some(version) }).unwrap();
        while (count > 2 || self.changes.is_multiple_of(BATCH))
            && !self.store.durable().covers(ticket)
        {
            self.turn();
        }
        Ok(())
    }

    /// As a primary does, which keeps a 150th of the capacity for resends.
    fn wait_for_room(&mut self, blocks: u64) -> Result<(), NoSpace> {
        loop {
            let space = self.store.space();
            if space.writable >= space.capacity / 150 + blocks {
                return Ok(());
            } else if !space.reclaiming {
                return Err(NoSpace);
            }
            self.turn();
        }
    }

    fn turn(&mut self) {
        self.now = self.now + BATCH_INTERVAL;
        while let Some(request) = self.store.poll_io(self.now) {
            self.store.handle_completion(self.now, self.drive.perform(request));
        }
    }
}

fn fill(pattern: Pattern, least_percent: f64) {
    let gigabytes = setting("GIGABYTES", 64);
    let blocks = gigabytes * 1_000_000_000 / BLOCK_BYTES as u64;
    let (memory_before, mut most_memory) = (memory_bytes(), 0);
    let mut guests = Guests::new(blocks);
    let mut measured_at = 0;
    while guests.act(pattern).is_ok() {
        guests.take_snapshot_if_due();
        if guests.changes >= measured_at + 1024 {
            measured_at = guests.changes;
            let memory = memory_bytes() - memory_before - guests.drive.memory_bytes();
            most_memory = most_memory.max(memory / 1_000_000);
        }
    }
    let percent = 100.0 * guests.blocks as f64 / blocks as f64;
    let (stats, allowed) = (guests.store.stats(), 256 + gigabytes * 128 / 1000);
    println!(
        "{pattern:?} on {gigabytes} GB: no space at {percent:.1}% (at least {least_percent}%), after {} \
         snapshots and {:.2} writes for each block. At most {most_memory} MB (of {allowed}).",
        guests.layer.0,
        stats.guest_blocks as f64 / guests.blocks as f64,
    );
    assert!(percent >= least_percent && most_memory <= allowed);
}

#[test]
#[ignore = "a benchmark, which takes some minutes and a process to itself"]
fn streams() {
    fill(Pattern::Streams, 85.0);
}

#[test]
#[ignore = "a benchmark, which takes some minutes and a process to itself"]
fn databases() {
    fill(Pattern::Databases, 85.0);
}

#[test]
#[ignore = "a benchmark, which takes some minutes and a process to itself"]
fn pairs() {
    fill(Pattern::Pairs, 85.0);
}

#[test]
#[ignore = "a benchmark, which takes some minutes and a process to itself"]
fn checkerboards() {
    fill(Pattern::Checkerboards, 85.0);
}

#[test]
#[ignore = "a benchmark, which takes some minutes and a process to itself"]
fn lone_blocks() {
    fill(Pattern::LoneBlocks, 70.0);
}
