//! Reads: the blocks' slots from the overlays or the tree, and then their data.
//!
//! Invariant: a read takes what it needs of the overlays, and the tree's root, at the call. Later
//! changes cannot reach it.

use holdfast_block::{Block, BlockSet, Content, LayerId, Layers, Version};
use smallvec::SmallVec;

use super::Era;
use crate::disk::slot::Slot;
use crate::io::{Fetched, Finished, Unavailable, Want};
use crate::store::State;
use crate::tree::{Arrival, Awaited, Lookup, Waiter};
use crate::{Event, Read};

/// A read that waits for nodes.
pub struct Locating {
    read: Read,
    era: Era,
    lookup: Lookup,
    awaited: Awaited,
}

/// A read that waits for data, which belongs wherever `blocks` has empty bytes.
pub struct Loading {
    token: u64,
    era: Era,
    asked: BlockSet,
    blocks: Vec<Block>,
    /// The layer that each block comes from.
    layers: SmallVec<[LayerId; 4]>,
}

pub fn start(state: &mut State, read: Read, below: &Layers, as_of: Version) {
    state.io.stats.reads += 1;
    let era = state.reader.eras.enter();
    let Some(object) = state.index.id(read.group, read.object) else {
        return load(state, read, era, read.blocks.iter().map(|index| (index, None)));
    };
    let lookup = state.index.look_up_as_of(read.group, object, below, read.blocks, as_of);
    locate(state, Locating { read, era, lookup, awaited: Awaited::default() });
}

pub fn receive(state: &mut State, id: usize, arrival: &Arrival) {
    if state.reader.locating[id].awaited.receive(arrival) {
        let job = state.reader.locating.remove(id);
        locate(state, *job);
    }
}

pub fn finish(state: &mut State, finished: Finished) {
    let done = state.reader.loading.finish(&mut state.io, &state.identity.key, finished);
    if let Some((job, fetched)) = done {
        answer(state, job, fetched);
    }
}

fn locate(state: &mut State, mut job: Locating) {
    let missing = job.lookup.advance(|node| job.awaited.node(&state.pager, node));
    if missing.is_empty() {
        return load(state, job.read, job.era, job.lookup.slots());
    }
    let place = state.reader.locating.vacant_entry();
    job.awaited.let_go(0);
    job.awaited.ask(&mut state.pager, &mut state.io, &missing, Waiter::Read(place.key()));
    place.insert(Box::new(job));
}

fn load(
    state: &mut State,
    Read { token, object, with_data, blocks: asked, .. }: Read,
    era: Era,
    slots: impl Iterator<Item = (u16, Option<(LayerId, Slot)>)>,
) {
    let mut wants = SmallVec::<[Want; 1]>::new();
    let blocks = Vec::with_capacity(asked.len());
    let mut job = Loading { token, era, asked, blocks, layers: SmallVec::new() };
    for (index, found) in slots {
        let (layer, slot) = found.unwrap_or((object.layer, Slot::ABSENT));
        let mut block = slot.outline();
        if let Content::Data { bytes, .. } = &mut block.content
            && let Some(want) = Want::data(object, index, slot).filter(|_| with_data)
        {
            match state.journal.unwritten(want.address) {
                Some(data) => *bytes = data.clone(),
                None => wants.push(want),
            }
        }
        job.blocks.push(block);
        job.layers.push(layer);
    }
    if let Some((job, fetched)) = state.reader.loading.start(&mut state.io, job, wants) {
        answer(state, job, fetched);
    }
}

fn answer(
    state: &mut State,
    Loading { token, era, asked, mut blocks, layers }: Loading,
    fetched: Fetched,
) {
    let contents = asked.iter().zip(blocks.iter_mut().map(|block| &mut block.content));
    let awaiting =
        contents.filter(|(_, it)| matches!(it, Content::Data { bytes, .. } if bytes.is_empty()));
    let mut unreadable = BlockSet::EMPTY;
    for ((index, content), outcome) in awaiting.zip(fetched) {
        if outcome == Err(Unavailable::Unreadable) {
            unreadable.insert(index);
        }
        match (&mut *content, outcome) {
            (Content::Data { bytes, .. }, Ok(data)) => *bytes = data,
            _ => *content = Content::Lost,
        }
    }
    let found = || blocks.iter().map(|block| &block.content).zip(layers.iter().copied());
    let lost_in = found().filter(|(it, _)| **it == Content::Lost).map(|(_, layer)| layer).collect();
    let top_layer = found().filter(|(it, _)| **it != Content::Absent).map(|(_, layer)| layer).max();
    state.reader.eras.leave(era);
    state.events.push_back(Event::Read { token, blocks, lost_in, unreadable, top_layer });
}
