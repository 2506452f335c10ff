//! Reads: from the overlays if they know the block, else through its map, then the data itself.
//!
//! Invariant: a read takes its slots and map addresses at the call, and belongs to that era. No
//! block that it may refer to is reused until every read of its era has finished.

use bytes::Bytes;
use holdfast_block::{Block, Content, ObjectKey};
use smallvec::SmallVec;

use crate::disk::map::{MAP_SLOTS, MAPS_PER_OBJECT, Slot, as_map, map_of};
use crate::disk::rows::{MapRef, Name};
use crate::io::{Expect, Fetched, Fetcher, Finished, Purpose, Want};
use crate::store::State;
use crate::{Event, Read};

/// A read that waits for maps.
struct Locating {
    read: Read,
    era: usize,
    /// For each block asked for, its slot if that is known.
    slots: SmallVec<[(u16, Option<Slot>); 1]>,
    /// The maps being read: which half, and where.
    maps: SmallVec<[(usize, MapRef); MAPS_PER_OBJECT]>,
    lost: Slot,
}

/// A read that waits for data, which belongs wherever `blocks` has empty bytes.
struct Loading {
    token: u64,
    era: usize,
    blocks: Vec<Block>,
}

enum Job {
    Locating(Box<Locating>),
    Loading(Loading),
}

pub struct Reader {
    fetcher: Fetcher<Job>,
    era: usize,
    /// Unfinished reads, for this era and the one before.
    reads: [u64; 2],
}

impl Reader {
    pub fn new() -> Self {
        Self { fetcher: Fetcher::new(Purpose::ReadForCaller), era: 0, reads: [0; 2] }
    }

    /// Reads from now on cannot refer to any block that is retired by now.
    pub fn begin_era(&mut self) {
        assert!(self.earlier_era_has_ended());
        self.era = 1 - self.era;
    }

    pub fn earlier_era_has_ended(&self) -> bool {
        self.reads[1 - self.era] == 0
    }
}

pub fn start(state: &mut State, read: Read) {
    let name = Name { group: read.group, object: read.object };
    let era = state.reader.era;
    state.reader.reads[era] += 1;
    let patches = state.index.patches(name);
    let pending = |index| patches.iter().flatten().find_map(|patch| patch.get(index));
    let slots = read.blocks.iter().map(|index| (index, pending(index))).collect();
    let row = state.index.row(name).copied();
    let lost = row.map_or_else(Slot::absent, |row| row.lost_slot());
    let mut job = Locating { read, era, slots, maps: SmallVec::new(), lost };
    let mut wants = SmallVec::<[Want; MAPS_PER_OBJECT]>::new();
    for half in 0..MAPS_PER_OBJECT {
        if job.unknown_in(half).next().is_none() {
            continue;
        }
        match row.map_or(MapRef::Uniform(Slot::absent()), |row| row.map(half)) {
            MapRef::Uniform(slot) => job.learn(half, |_| slot),
            map @ MapRef::Stored { address, checksum } => {
                if let Some(cached) = state.index.cache.get(address, checksum) {
                    job.learn(half, |at| as_map(cached)[at]);
                } else {
                    job.maps.push((half, map));
                    wants.push(Want { address, expect: Expect::Map(checksum) });
                }
            }
        }
    }
    if wants.is_empty() {
        load(state, &job);
    } else {
        fetch(state, Job::Locating(Box::new(job)), wants);
    }
}

pub fn finish(state: &mut State, finished: Finished) {
    let done = state.reader.fetcher.finish(&mut state.io, &state.identity.key, finished);
    if let Some((job, fetched)) = done {
        resume(state, job, fetched);
    }
}

impl Locating {
    fn unknown_in(&mut self, half: usize) -> impl Iterator<Item = &mut (u16, Option<Slot>)> {
        self.slots.iter_mut().filter(move |(index, slot)| map_of(*index) == half && slot.is_none())
    }

    fn learn(&mut self, half: usize, slot_at: impl Fn(usize) -> Slot) {
        for (index, slot) in self.unknown_in(half) {
            *slot = Some(slot_at(usize::from(*index) % MAP_SLOTS));
        }
    }
}

fn fetch(state: &mut State, job: Job, wants: impl IntoIterator<Item = Want>) {
    if let Some((job, fetched)) = state.reader.fetcher.start(&mut state.io, job, wants) {
        resume(state, job, fetched);
    }
}

fn resume(state: &mut State, job: Job, fetched: Fetched) {
    match job {
        Job::Locating(mut job) => {
            for ((half, map), outcome) in std::mem::take(&mut job.maps).into_iter().zip(fetched) {
                let lost = job.lost;
                job.learn(half, |at| outcome.as_ref().map_or(lost, |bytes| as_map(bytes)[at]));
                if let (MapRef::Stored { address, checksum }, Ok(bytes)) = (map, outcome) {
                    state.index.cache.insert(address, checksum, Bytes::copy_from_slice(&bytes));
                }
            }
            load(state, &job);
        }
        Job::Loading(Loading { token, era, mut blocks }) => {
            let awaiting = blocks.iter_mut().map(|block| &mut block.content).filter(
                |content| matches!(content, Content::Data { bytes, .. } if bytes.is_empty()),
            );
            for (content, outcome) in awaiting.zip(fetched) {
                match (&mut *content, outcome) {
                    (Content::Data { bytes, .. }, Ok(data)) => *bytes = data,
                    _ => *content = Content::Lost,
                }
            }
            state.reader.reads[era] -= 1;
            state.events.push_back(Event::Read { token, blocks });
        }
    }
}

fn load(state: &mut State, job: &Locating) {
    let Read { token, object, with_data, .. } = job.read;
    let mut wants = SmallVec::<[Want; 1]>::new();
    let blocks = job.slots.iter().map(|(index, slot)| {
        let slot = slot.expect("every slot has been learnt");
        let mut block = slot.outline();
        if let (Content::Data { bytes, .. }, Some(address)) = (&mut block.content, slot.address())
            && with_data
        {
            match state.journal.unwritten(address) {
                Some(data) => *bytes = data.clone(),
                None => wants.push(want_data(object, *index, address, slot)),
            }
        }
        block
    });
    let loading = Loading { token, era: job.era, blocks: blocks.collect() };
    fetch(state, Job::Loading(loading), wants);
}

pub fn want_data(object: ObjectKey, index: u16, address: u64, slot: Slot) -> Want {
    Want { address, expect: Expect::Data { object, index, checksum: slot.checksum() } }
}
