//! Reads: from the overlays if they know the block, else through its map, then the data itself.
//!
//! Invariant: a read takes its slots and map addresses at the call, and belongs to that era. No
//! block that it may refer to is reused until every read of its era has finished.

use bytes::Bytes;
use holdfast_block::{Block, Content, Layers, ObjectKey};
use smallvec::SmallVec;

use crate::disk::map::{MAP_SLOTS, Slot, as_map};
use crate::disk::rows::{Name, StoredMap};
use crate::index::Whereabouts;
use crate::io::{Expect, Fetched, Fetcher, Finished, Purpose, Want};
use crate::store::State;
use crate::{Event, Read};

/// A read that waits for maps.
struct Locating {
    read: Read,
    era: usize,
    blocks: SmallVec<[(u16, Whereabouts); 1]>,
    /// The maps being read.
    maps: SmallVec<[StoredMap; 1]>,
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

pub fn start(state: &mut State, read: Read, below: &Layers) {
    let era = state.reader.era;
    state.io.stats.reads += 1;
    state.reader.reads[era] += 1;
    let own = read.object.layer;
    let ids = below.lowest().unwrap_or(own).min(own)..=below.highest().unwrap_or(own).max(own);
    let mut layers = state.index.layers(Name { group: read.group, object: read.object }, ids);
    layers.retain(|layer| layer.id == own || below.contains(layer.id));
    let find = |index| layers.iter().rev().find_map(|layer| layer.find(index));
    let absent = Whereabouts::Known(Slot::absent());
    let blocks = read.blocks.iter().map(|index| (index, find(index).unwrap_or(absent))).collect();
    drop(layers);

    let mut job = Locating { read, era, blocks, maps: SmallVec::new() };
    for n in 0..job.blocks.len() {
        if let Whereabouts::InMap { map, .. } = job.blocks[n].1
            && !job.maps.contains(&map)
        {
            match state.index.cache.get(map) {
                Some(cached) => job.learn(map, Some(cached)),
                None => job.maps.push(map),
            }
        }
    }
    if job.maps.is_empty() {
        load(state, &job);
    } else {
        let wants: SmallVec<[Want; 1]> = job.maps.iter().map(|map| Want::map(*map)).collect();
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
    /// Takes in a map's contents, or with `None` its loss.
    fn learn(&mut self, learnt: StoredMap, bytes: Option<&Bytes>) {
        for (index, whereabouts) in &mut self.blocks {
            if let Whereabouts::InMap { map, if_lost } = *whereabouts
                && map == learnt
            {
                let at = usize::from(*index) % MAP_SLOTS;
                *whereabouts = Whereabouts::Known(bytes.map_or(if_lost, |map| as_map(map)[at]));
            }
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
            for (map, outcome) in std::mem::take(&mut job.maps).into_iter().zip(fetched) {
                job.learn(map, outcome.as_ref().ok());
                if let Ok(bytes) = outcome {
                    state.index.cache.insert(map, Bytes::copy_from_slice(&bytes));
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
    let blocks = job.blocks.iter().map(|(index, whereabouts)| {
        let Whereabouts::Known(slot) = *whereabouts else { unreachable!("every map was learnt") };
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
