//! Seeded changes, reads and listings.
//!
//! Invariant: each seed draws its own mix, with some kinds left out and others exaggerated, because
//! one even mix never fills a drive, never empties one, and never hammers one block.

use bytes::Bytes;
use holdfast_block::{
    Block, BlockSet, Content, Epoch, Extent, GroupId, LayerId, OBJECT_BLOCKS, ObjectKey, Payload,
    Version, VolumeId,
};
use holdfast_store::{Change, Entry, MAX_METADATA_BYTES, Unsettled};
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::{Place, Step, pattern};
use crate::rig::{KEY, Rig};

pub type Random = rand_xoshiro::Xoshiro256PlusPlus;

pub const GROUP: GroupId = GroupId(1);

pub fn object(index: u32) -> ObjectKey {
    ObjectKey { volume: VolumeId(1), index, layer: LayerId(0) }
}

pub fn version(sequence: u64) -> Version {
    Epoch { config: 1 + (sequence / 1000) as u32, round: 1 }.at(sequence)
}

pub fn settling(sequence: u64) -> Unsettled {
    Unsettled { settled: version(sequence), complete_through: None }
}

pub fn payload(extent: Extent, stamp: impl FnMut(u16) -> u64) -> Payload {
    let blocks: Vec<_> = extent.indices().map(stamp).map(pattern).collect();
    Payload::checksummed(&KEY, extent, blocks.into_flattened().into())
}

/// A write in [`GROUP`] whose version, head and data all follow from `sequence`.
pub fn write(object: ObjectKey, first: u16, count: u16, sequence: u64) -> Step {
    let extent = Extent { object, first, count };
    let payload = payload(extent, |index| sequence << 8 | u64::from(index));
    change(Change::Write { extent, version: version(sequence), payload }, sequence)
}

pub fn change(change: Change, sequence: u64) -> Step {
    Step::Entry(Entry { group: GROUP, change, head: Some(version(sequence)) })
}

#[derive(Clone, Copy)]
enum Kind {
    Write,
    Zero,
    Restore,
    Delete,
    Metadata,
    DropGroup,
    Starts,
}

const USUAL_WEIGHTS: [(Kind, u32); 7] = [
    (Kind::Write, 400),
    (Kind::Zero, 30),
    (Kind::Restore, 30),
    (Kind::Delete, 3),
    (Kind::Metadata, 30),
    (Kind::DropGroup, 1),
    (Kind::Starts, 3),
];

pub struct Workload {
    pub random: Random,
    /// Gives every entry a head of its own, so that a prefix is known even with blocks lost.
    pub always_move_head: bool,
    kinds: WeightedIndex<u32>,
    places: Vec<Place>,
    /// Only this many blocks of each object are used, from `lowest_index` on.
    width: u16,
    lowest_index: u16,
    longest_write: u16,
    note_names: u64,
    /// The chance that a block's data is one of very few, so that stale copies of it lie about.
    repeats: f64,
    /// Changes that may wait for a barrier at once.
    depth: usize,
    read_chance: f64,
    sequence: u64,
}

impl Workload {
    /// For a store that can hold `capacity` blocks.
    pub fn new(seed: u64, capacity: u64) -> Self {
        let mut random = Random::seed_from_u64(seed ^ 0x776f_726b);
        let weights = USUAL_WEIGHTS.map(|(kind, weight)| match kind {
            Kind::Write => weight,
            _ => weight * pick(&mut random, &[0, 1, 1, 1, 10]),
        });
        let width = pick(&mut random, &[2, 8, 32, 64, OBJECT_BLOCKS]);
        let fill_percent = pick(&mut random, &[5, 30, 60, 85, 150]);
        let most_objects = pick(&mut random, &[20, 100, 100, 400]);
        let objects = (capacity * fill_percent / 100 / u64::from(width)).clamp(2, most_objects);
        let places = (0..objects).map(|_| {
            let volume = VolumeId(pick(&mut random, &[0, 1, VolumeId::MAX.0]));
            let layer = LayerId(pick(&mut random, &[0, 0, 1, u32::MAX]));
            let index = random.random_range(0..objects as u32).wrapping_sub(1);
            (GroupId(pick(&mut random, &[0, 1, 1, u32::MAX])), ObjectKey { volume, index, layer })
        });
        Self {
            places: places.collect(),
            always_move_head: false,
            kinds: WeightedIndex::new(weights).unwrap(),
            width,
            lowest_index: pick(&mut random, &[0, OBJECT_BLOCKS - width]),
            longest_write: pick(&mut random, &[1, 1, 4, 16, OBJECT_BLOCKS]).min(width),
            note_names: pick(&mut random, &[2, 20, 200]),
            repeats: pick(&mut random, &[0.0, 0.1, 0.9]),
            depth: pick(&mut random, &[1, 2, 8, 32, 128]),
            read_chance: pick(&mut random, &[0.0, 0.05, 0.3]),
            sequence: 0,
            random,
        }
    }

    /// Does one thing that a server's event loop might do next.
    pub fn act(&mut self, rig: &mut Rig) {
        if self.random.random_bool(self.read_chance) {
            self.read(rig);
        }
        match self.random.random_range(0..1000) {
            0..3 => rig.store().request_checkpoint(),
            3..6 => rig.idle(self.random.random_range(0..200)),
            6..350 if rig.history.unacknowledged() < self.depth => {
                let step = self.step();
                // A full store may refuse; the rig checks that it had the right to.
                let _ = rig.submit(step);
            }
            // Completions pile up before the store is next asked for I/O.
            350..500 => drop(rig.complete_one()),
            500..600 => drop(rig.start_one()),
            _ => drop(rig.turn()),
        }
    }

    pub fn run(&mut self, rig: &mut Rig, actions: u32) {
        for _ in 0..actions {
            if rig.failure.is_none() {
                self.act(rig);
            }
        }
    }

    fn read(&mut self, rig: &mut Rig) {
        let place = pick(&mut self.random, &self.places);
        let blocks = self.extent(place.1, self.width.min(16)).blocks();
        match self.random.random_range(0..20) {
            0 => rig.read(place, BlockSet::ALL, self.random.random()),
            1 => rig.read(place, blocks.iter().step_by(2).collect(), false),
            2..4 => {
                let after = self.random.random_bool(0.5).then_some(place.1);
                let age = pick(&mut self.random, &[1, 5, 50, u64::MAX]);
                let newer_than = version(self.sequence.saturating_sub(age));
                rig.list(place.0, after, newer_than, pick(&mut self.random, &[1, 3, 1000]));
            }
            _ => rig.read(place, blocks, true),
        }
    }

    fn step(&mut self) -> Step {
        self.sequence += 1;
        let version = version(self.sequence);
        let (group, object) = pick(&mut self.random, &self.places);
        let kind = USUAL_WEIGHTS[self.random.sample(&self.kinds)].0;
        let change = match kind {
            Kind::Starts => return Step::Starts(self.sequence),
            Kind::DropGroup => {
                return Step::Entry(Entry { group, change: Change::DropGroup, head: None });
            }
            Kind::Write => {
                let extent = self.extent(object, self.longest_write);
                Change::Write { extent, version, payload: payload(extent, |_| self.stamp()) }
            }
            Kind::Zero => Change::Zero { extent: self.extent(object, self.width), version },
            Kind::Restore => self.restore(object),
            Kind::Delete if self.random.random_bool(0.7) => {
                let blocks = BlockSet::ALL.iter().map(|index| (index, Block::ABSENT)).collect();
                Change::Restore { object, blocks }
            }
            Kind::Delete => Change::Delete { volume: object.volume },
            Kind::Metadata => {
                let length = pick(&mut self.random, &[0, 8, 50, MAX_METADATA_BYTES]);
                let value = Bytes::copy_from_slice(&pattern(self.sequence)[..length]);
                let name = self.random.random_range(0..self.note_names).wrapping_sub(1);
                Change::Metadata { name, value: self.random.random_bool(0.8).then_some(value) }
            }
        };
        let head = match self.random.random_range(0..10) {
            0 if !self.always_move_head => None,
            1 if !self.always_move_head => Some(self.older_version()),
            _ => Some(version),
        };
        Step::Entry(Entry { group, change, head })
    }

    fn restore(&mut self, object: ObjectKey) -> Change {
        let erase = self.random.random_ratio(1, 8);
        let extent = match erase {
            true => Extent { object, first: self.lowest_index, count: self.width },
            false => self.extent(object, self.width),
        };
        let stride = if erase { 1 } else { self.random.random_range(1..4) };
        let blocks = extent.indices().step_by(stride).map(|index| {
            let content = match if erase { 0 } else { self.random.random_range(0..8) } {
                0..2 => return (index, Block::ABSENT),
                2 if index % 8 == 7 => Content::GivenUp,
                2 => Content::Zero,
                3 => Content::Lost,
                _ => {
                    let extent = Extent { object, first: index, count: 1 };
                    let Payload { checksums, bytes } = payload(extent, |_| self.stamp());
                    Content::Data { checksum: checksums[0], bytes }
                }
            };
            (index, Block { version: self.older_version(), content })
        });
        Change::Restore { object, blocks: blocks.collect() }
    }

    fn older_version(&mut self) -> Version {
        version(self.random.random_range(1..=self.sequence))
    }

    fn extent(&mut self, object: ObjectKey, longest: u16) -> Extent {
        // Long extents are kept rare, or they would take all of the time.
        let longest = if self.random.random_ratio(1, 8) { longest } else { longest.min(8) };
        let count = self.random.random_range(1..=longest);
        let first = self.lowest_index + self.random.random_range(0..=self.width - count);
        Extent { object, first, count }
    }

    fn stamp(&mut self) -> u64 {
        match self.random.random_bool(self.repeats) {
            true => self.random.random_range(0..2),
            false => self.random.random(),
        }
    }
}

pub fn pick<T: Copy>(random: &mut Random, choices: &[T]) -> T {
    *choices.choose(random).expect("there is a choice")
}
