//! Decides whether a change fits, gives its data addresses, and applies it.
//!
//! Invariant: whatever has been accepted can be folded. Room is set aside for two copies of every
//! map and for every directory row, so a checkpoint never runs out of space, and only accepting a
//! change takes room away.

use bytes::Bytes;
use holdfast_block::{
    BLOCK_BYTES, Block, ChecksumKey, Content, GroupId, OBJECT_BLOCKS, ObjectKey, Version,
};
use holdfast_plant::planted;

use super::State;
use crate::disk::map::{Marker, map_of};
use crate::disk::record::{Action, Record, Restored, Run, Runs};
use crate::disk::rows::{GRAVEYARD, Name};
use crate::index::{MapsNeeded, maps_to_write, maps_to_zero};
use crate::space::{LARGE_WRITE_BLOCKS, Stream};
use crate::{Change, Entry, MAX_NOTE_BYTES, Refusal, Ticket};

/// The old and the new copy, during a checkpoint.
const BLOCKS_PER_MAP: i64 = 2;

pub struct Room {
    /// Blocks left for data and its maps. Changes without data may take it below zero.
    blocks: i64,
    used: u64,
}

impl Room {
    /// Only between checkpoints, when nothing is retired.
    pub fn measure(state: &State) -> Self {
        let layout = &state.superblock.layout;
        let unused = state.space.free() + state.compactor.borrowed();
        let for_maps =
            state.stored_maps + BLOCKS_PER_MAP as u64 * state.index.active.tally.added_maps;
        Self {
            blocks: unused as i64 - (for_maps + layout.reserved_blocks()) as i64,
            used: (layout.data.end - layout.data.start).saturating_sub(unused + state.stored_maps),
        }
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    /// At worst each block is the only one of a new object.
    pub fn writable(&self, state: &State) -> u64 {
        (self.blocks / (1 + BLOCKS_PER_MAP)).min(objects_left(state)).max(0) as u64
    }

    pub fn is_crowded(&self, state: &State) -> bool {
        objects_left(state) < self.rows_kept_for_data(state)
    }

    pub fn is_overcrowded(&self, state: &State) -> bool {
        objects_left(state) < self.rows_kept_for_data(state) * 3 / 4
    }

    /// A quarter of the directory, unless less would list all the data that fits.
    fn rows_kept_for_data(&self, state: &State) -> i64 {
        let layout = &state.superblock.layout;
        let to_fill = self.blocks / i64::from(OBJECT_BLOCKS) + 2 * layout.spare_objects() as i64;
        to_fill.min(layout.max_objects as i64 / 4).max(low_water(state))
    }

    /// Whether writers may soon wait for the space that overwritten blocks still take.
    pub fn is_short(&self, state: &State) -> bool {
        let low_water = low_water(state);
        let until_reclaimed = state.index.active.tally.weight as i64 * 3 / 2;
        objects_left(state) < low_water
            || self.blocks - until_reclaimed < low_water * (1 + BLOCKS_PER_MAP)
    }

    fn fits(&self, state: &State, name: Name, data: usize, maps: MapsNeeded) -> bool {
        let (mut blocks, mut objects) = (self.blocks - data as i64, objects_left(state));
        if objects > 0 && blocks >= BLOCKS_PER_MAP * maps.len() as i64 {
            return true;
        }
        // Promised data is never refused: the maps for any markers beside it come from the spares.
        if data as u64 <= self.writable(state) {
            let layout = &state.superblock.layout;
            blocks = (blocks + layout.spare_blocks() as i64).max(0);
            objects += layout.spare_objects() as i64;
        }
        let growth = state.index.growth(name, maps);
        growth.objects as i64 <= objects.max(0) && BLOCKS_PER_MAP * growth.maps as i64 <= blocks
    }
}

/// Callers promise room to their writers in advance, so they run short well above zero.
fn low_water(state: &State) -> i64 {
    (state.superblock.layout.capacity() / 32).clamp(96, 112 << 10) as i64
}

fn objects_left(state: &State) -> i64 {
    let layout = &state.superblock.layout;
    (layout.max_objects - layout.spare_objects()) as i64 - state.index.objects() as i64
}

pub fn admit(state: &mut State, room: &mut Room, entry: Entry) -> Result<Ticket, Refusal> {
    let Entry { group, change, head } = entry;
    if group == GRAVEYARD || !is_valid(&state.identity.key, &change) {
        return Err(Refusal::Invalid);
    }
    let mut data = 0;
    if let Some((object, blocks, maps)) = needs(&change) {
        if !room.fits(state, Name { group, object }, blocks, maps) {
            return Err(Refusal::Full);
        }
        data = blocks as u64;
    }
    if !notes_fit(state, group, &change, head) {
        return Err(Refusal::Full);
    }

    let record = Record::Entry { group, head, action: place(state, change) };
    let maps_before = state.index.active.tally.added_maps as i64;
    state.index.apply(&record);
    let maps_added = state.index.active.tally.added_maps as i64 - maps_before;
    room.blocks -= data as i64 + BLOCKS_PER_MAP * maps_added;
    room.used += data;
    state.io.stats.guest_blocks += data;
    Ok(state.journal.append(&record))
}

fn is_valid(key: &ChecksumKey, change: &Change) -> bool {
    match change {
        Change::Write { extent, payload, .. } => {
            payload.verifies(key, *extent) || planted("store-trusts-payload")
        }
        Change::Zero { extent, .. } => extent.is_valid(),
        Change::Restore { object, blocks } => {
            let is_intact = |(index, block): &(u16, Block)| match &block.content {
                Content::Data { checksum, bytes } => {
                    bytes.len() == BLOCK_BYTES && key.of_block(*object, *index, bytes) == *checksum
                }
                _ => true,
            };
            blocks.is_sorted_by(|before, after| before.0 < after.0)
                && blocks.iter().all(|block| block.0 < OBJECT_BLOCKS && is_intact(block))
        }
        Change::Note { value, .. } => value.as_ref().is_none_or(|v| v.len() <= MAX_NOTE_BYTES),
        Change::Delete { .. } | Change::DropGroup => true,
    }
}

/// The object that a change touches, its data blocks and the maps it needs.
fn needs(change: &Change) -> Option<(ObjectKey, usize, MapsNeeded)> {
    match change {
        Change::Write { extent, .. } => {
            Some((extent.object, extent.count.into(), maps_to_write(*extent)))
        }
        Change::Zero { extent, .. } => Some((extent.object, 0, maps_to_zero(*extent))),
        Change::Restore { object, blocks } if !blocks.is_empty() && !erases(blocks) => {
            let maps = std::array::from_fn(|half| blocks.iter().any(|b| map_of(b.0) == half));
            Some((*object, data_in(blocks), maps))
        }
        _ => None,
    }
}

fn data_in(blocks: &[(u16, Block)]) -> usize {
    blocks.iter().filter(|(_, block)| matches!(block.content, Content::Data { .. })).count()
}

fn erases(blocks: &[(u16, Block)]) -> bool {
    blocks.len() == usize::from(OBJECT_BLOCKS)
        && blocks.iter().all(|(_, block)| block.content == Content::Absent)
}

/// Notes leave some rows to heads, so that many notes cannot stop a new group's writes.
pub fn notes_free(state: &State) -> u64 {
    let limit = state.superblock.layout.max_notes;
    (limit - (limit / 16).min(1024)).saturating_sub(state.index.notes.count())
}

fn notes_fit(state: &State, group: GroupId, change: &Change, head: Option<Version>) -> bool {
    let (notes, limit) = (&state.index.notes, state.superblock.layout.max_notes);
    if let Change::Note { name, value: Some(_) } = change
        && notes.note(group, *name).is_none()
    {
        return notes_free(state) > 0;
    }
    notes.count() < limit
        || head.is_none_or(|head| head == Version::ZERO)
        || notes.head(group) != Version::ZERO
}

/// Allocates blocks for the change's data and stages it for the next batch.
fn place(state: &mut State, change: Change) -> Action {
    match change {
        Change::Write { extent, version, payload } => {
            let stream = stream_for(state, extent.count.into());
            let runs = place_blocks(state, stream, payload.bytes);
            Action::Write { extent, version, checksums: payload.checksums, runs }
        }
        Change::Restore { object, blocks } if erases(&blocks) => Action::Erase { object },
        Change::Restore { object, blocks } => {
            let stream = stream_for(state, data_in(&blocks) as u64);
            let blocks = blocks.into_iter().map(|(index, Block { version, content })| {
                let restored = match content {
                    Content::Absent => Restored::Marker(Marker::Absent),
                    Content::Zero => Restored::Marker(Marker::Zero),
                    Content::Lost => Restored::Marker(Marker::Lost),
                    Content::Data { checksum, bytes } => {
                        let address = place_blocks(state, stream, bytes)[0].start;
                        Restored::Data { address, checksum }
                    }
                };
                (index, version, restored)
            });
            Action::Restore { object, blocks: blocks.collect() }
        }
        Change::Zero { extent, version } => Action::Zero { extent, version },
        Change::Delete { volume } => Action::Delete { volume },
        Change::Note { name, value } => Action::Note { name, value },
        Change::DropGroup => Action::DropGroup,
    }
}

fn stream_for(state: &mut State, blocks: u64) -> Stream {
    match blocks {
        1 if state.journal.expects_lone_block() => Stream::Lone,
        ..LARGE_WRITE_BLOCKS => Stream::Crowd,
        _ => {
            // A database's log reaches 64 KiB when it is being delayed. Compaction would add to that.
            if blocks >= 2 * LARGE_WRITE_BLOCKS {
                state.io.stats.large_write_blocks += blocks;
            }
            Stream::Large
        }
    }
}

fn place_blocks(state: &mut State, stream: Stream, mut bytes: Bytes) -> Runs {
    let mut runs = Runs::new();
    while !bytes.is_empty() {
        let wanted = (bytes.len() / BLOCK_BYTES) as u64;
        for address in state.space.allocate(stream, wanted).addresses() {
            state.journal.stage(address, bytes.split_to(BLOCK_BYTES));
            match runs.last_mut() {
                Some(run) if run.start + u64::from(run.count) == address => run.count += 1,
                _ => runs.push(Run { start: address, count: 1 }),
            }
        }
    }
    runs
}
