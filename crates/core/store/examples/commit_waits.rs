//! How long commits wait for three stores on simulated drives, in virtual time and with no network.
//!
//! `commit_waits LATENCY barrier|fua seals|shadows` prints a row for each load. LATENCY is a flush
//! time or a class of drive, as in docs/design/drives.md.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::{
    BLOCK_BYTES, ChecksumKey, ClusterId, DriveId, Epoch, Extent, GroupId, ObjectKey, Payload, Time,
    VolumeId,
};
use holdfast_drive::sim::{Latency, SimConfig, SimDrive};
use holdfast_drive::{Drive, SyncMethod, blocking};
use holdfast_store::{Change, Entry, Format, Identity, OpenOptions, Recovery, Store, Ticket};
use rand::{Rng, SeedableRng};

const DRIVE_BLOCKS: u64 = 64 << 18;
static DATA: [u8; 256 * BLOCK_BYTES] = [7; _];

#[derive(Clone, Copy)]
enum Arrivals {
    PerSecond(f64),
    /// So many are always under way.
    Depth(usize),
}

/// Each with the blocks in a write, and how many writes are timed.
const LOADS: [(&str, Arrivals, u16, usize); 4] = [
    ("lone", Arrivals::Depth(1), 1, 2000),
    ("peak", Arrivals::PerSecond(1667.0), 1, 20_000),
    ("ten times peak", Arrivals::PerSecond(16_670.0), 1, 20_000),
    ("stream", Arrivals::Depth(8), 256, 400),
];

struct Copy {
    drive: SimDrive,
    store: Store,
}

impl Copy {
    fn new(seed: u64, latency: Latency, options: &OpenOptions, now: &mut Time) -> Self {
        let mut drive = SimDrive::new(DRIVE_BLOCKS, SimConfig { seed, latency, ..<_>::default() });
        let identity = Identity { cluster: ClusterId(1), drive: DriveId(seed), key: key() };
        blocking::run(&mut drive, now, Format::new(DRIVE_BLOCKS, identity).unwrap()).unwrap();
        let recovery = Recovery::new(DRIVE_BLOCKS, options.clone());
        let store = blocking::run(&mut drive, now, recovery).unwrap();
        Self { drive, store }
    }

    /// Does all that is due, and says when more will be.
    fn run(&mut self, now: Time) -> Option<Time> {
        loop {
            std::iter::from_fn(|| self.store.poll_io(now))
                .for_each(|it| self.drive.submit(now, it));
            let done = Vec::from_iter(std::iter::from_fn(|| self.drive.poll(now)));
            if done.is_empty() {
                return self.drive.wake_at().into_iter().chain(self.store.wake_at()).min();
            }
            done.into_iter().for_each(|it| self.store.handle_completion(now, it));
        }
    }
}

fn key() -> ChecksumKey {
    ChecksumKey::new([1; 32])
}

fn write(sequence: u64, count: u16, random: &mut impl Rng) -> Entry {
    let (index, first) = (random.random_range(0..400), random.random_range(0..=256 - count));
    let object = ObjectKey { volume: VolumeId(1), index, ..ObjectKey::default() };
    let (extent, version) =
        (Extent { object, first, count }, Epoch { config: 1, round: 1 }.at(sequence));
    let payload =
        Payload::checksummed(&key(), extent, DATA[..usize::from(count) * BLOCK_BYTES].into());
    Entry {
        group: GroupId(1),
        change: Change::Write { extent, version, payload },
        head: Some(version),
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [latency, method, proof] = &arguments[..] else {
        return eprintln!("usage: commit_waits LATENCY barrier|fua seals|shadows");
    };
    let sync_method = if method == "fua" { SyncMethod::Fua } else { SyncMethod::Barrier };
    let options =
        OpenOptions { sync_method, tears_cleanly: Some(proof == "shadows"), ..<_>::default() };
    for (name, arrivals, blocks, count) in LOADS {
        let (mut now, mut random) = (Time(0), rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1));
        let mut copies =
            [1, 2, 3].map(|it| Copy::new(it, latency.parse().unwrap(), &options, &mut now));
        let (began, mut due, mut waits) = (now, now, Vec::new());
        let mut under_way = VecDeque::<(Time, [Ticket; 3])>::new();
        while waits.len() < count {
            while match arrivals {
                Arrivals::PerSecond(_) => due <= now,
                Arrivals::Depth(depth) => under_way.len() < depth,
            } {
                let entry = write((waits.len() + under_way.len() + 1) as u64, blocks, &mut random);
                let tickets = copies.each_mut().map(|it| it.store.submit(entry.clone()).unwrap());
                under_way.push_back((now, tickets));
                due = match arrivals {
                    Arrivals::PerSecond(rate) => {
                        due + Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate)
                    }
                    Arrivals::Depth(_) => Time(u64::MAX),
                };
            }
            let next = copies.iter_mut().filter_map(|it| it.run(now)).fold(due, Time::min);
            let is_saved = |(_, tickets): &mut (_, [Ticket; 3])| {
                copies.iter().zip(tickets).all(|(copy, it)| copy.store.durable().covers(*it))
            };
            let before = waits.len();
            waits.extend(
                std::iter::from_fn(|| under_way.pop_front_if(is_saved)).map(|it| now - it.0),
            );
            if waits.len() == before {
                now = now.max(next);
            }
        }
        waits.sort();
        let [p50, p99] = [50, 99].map(|share| waits[waits.len() * share / 100].as_micros());
        let (stats, writes) = (copies[0].store.stats(), waits.len() as f64);
        println!(
            "{name:15} p50 {p50:6} µs, p99 {p99:6} µs, {:7.0} writes/s, {:.2} requests a write, {:.2} blocks a block",
            writes / (now - began).as_secs_f64(),
            stats.write_requests as f64 / writes,
            stats.device_blocks() as f64 / stats.data_blocks as f64,
        );
    }
}
