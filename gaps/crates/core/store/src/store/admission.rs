//! Decides whether a change fits, gives its data addresses, and applies it.
//!
//! Invariant: nothing here waits for the drive. A change is charged the most that it can take,
//! whatever the tree turns out to hold.

use bytes::Bytes;
use holdfast_block::{
    BLOCK_BYTES, Block, ChecksumKey, Content, GroupId, Layers, OBJECT_BLOCKS, ObjectKey, Version,
};

use super::State;
use super::room::{Cost, Room};
use crate::disk::entry::growth_bytes;
use crate::disk::record::{Action, Record, Restored, Run, Runs};
use crate::disk::slot::Marker;
use crate::space::{LONG_BLOCKS, Stream};
use crate::{Change, Entry, MAX_METADATA_BYTES, Refusal, Stats, Ticket, Unsettled};

/// Where a change goes, as against its group's tail.
#[derive(Clone, Copy)]
pub enum Standing {
    Final,
    Unsettled(Unsettled),
    /// Final, but the unsettled changes that are newer than this stay on top of it.
    Beneath(Version),
}

pub fn admit(
    state: &mut State,
    room: &mut Room,
    entry: Entry,
    standing: Standing,
) -> Result<Ticket, Refusal> {
    let Entry { group, change, head } = entry;
    if !is_valid(&state.identity.key, &change) {
        return Err(Refusal::Invalid);
    }
    if !metadata_fits(state, group, &change, head) {
        return Err(Refusal::Full);
    }
    if let Some((object, cost)) = cost_of(&change) {
        let new_volumes = u64::from(state.index.id(group, object).is_none());
        let fits = room.fits(state, cost) || frees_data(state, group, &change);
        if !fits || new_volumes > room.volumes_left {
            return Err(Refusal::Full);
        }
        room.take(cost);
        room.volumes_left -= new_volumes;
        state.io.stats.guest_blocks += cost.data_blocks;
    }
    let action = place(state, change);
    let record = match standing {
        Standing::Final => Record::Entry { group, head, action },
        Standing::Unsettled(terms) => Record::Unsettled { group, head, action, terms },
        Standing::Beneath(newer_than) => Record::Beneath { group, action, newer_than },
    };
    state.index.apply(&record);
    Ok(state.journal.append(&record))
}

fn is_valid(key: &ChecksumKey, change: &Change) -> bool {
    match change {
        Change::Write { extent, payload, .. } => payload.verifies(key, *extent),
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
        Change::Metadata { value, .. } => {
            value.as_ref().is_none_or(|v| v.len() <= MAX_METADATA_BYTES)
        }
        Change::Erase { .. } | Change::Delete { .. } | Change::DropGroup => true,
    }
}

/// The object that a change adds entries to, and what it takes.
fn cost_of(change: &Change) -> Option<(ObjectKey, Cost)> {
    let (object, blocks, data, markers) = match change {
        Change::Write { extent, .. } => (extent.object, extent.blocks(), extent.count.into(), 0),
        Change::Zero { extent, .. } => (extent.object, extent.blocks(), 0, 1),
        Change::Restore { object, blocks } if !blocks.is_empty() && !erases(blocks) => {
            let data = data_in(blocks);
            (*object, blocks.iter().map(|it| it.0).collect(), data, blocks.len() - data)
        }
        _ => return None,
    };
    Some((
        object,
        Cost { data_blocks: data as u64, growth_bytes: growth_bytes(blocks, data, markers) },
    ))
}

/// Whether memory shows that a trim covers data. Its marker then takes the place of a larger entry.
fn frees_data(state: &State, group: GroupId, change: &Change) -> bool {
    let Change::Zero { extent, .. } = change else { return false };
    let Some(object) = state.index.id(group, extent.object) else { return false };
    let mut lookup = state.index.look_up(group, object, &Layers::default(), extent.blocks());
    lookup.advance(|node| state.pager.cached(node).map(AsRef::as_ref));
    lookup.slots().any(|(_, found)| found.is_some_and(|(_, slot)| slot.address().is_some()))
}

fn data_in(blocks: &[(u16, Block)]) -> usize {
    blocks.iter().filter(|(_, block)| matches!(block.content, Content::Data { .. })).count()
}

fn erases(blocks: &[(u16, Block)]) -> bool {
    blocks.len() == usize::from(OBJECT_BLOCKS)
        && blocks.iter().all(|(_, block)| block.content == Content::Absent)
}

/// Values leave some rows to heads and to the drive itself. So they stop neither a new group's writes, nor the
/// deletes that would free rows.
pub fn metadata_free(state: &State) -> u64 {
    let limit = state.superblock.layout.max_metadata;
    (limit - (limit / 16).min(1024)).saturating_sub(state.index.metadata.count())
}

fn metadata_fits(state: &State, group: GroupId, change: &Change, head: Option<Version>) -> bool {
    let (metadata, limit) = (&state.index.metadata, state.superblock.layout.max_metadata);
    if let Change::Metadata { name, value: Some(_) } = change
        && metadata.value(group, *name).is_none()
    {
        return metadata_free(state) > 0
            || (group == crate::OF_THE_DRIVE && metadata.count() < limit);
    }
    metadata.count() < limit
        || head.is_none_or(|head| head == Version::ZERO)
        || metadata.head(group) != Version::ZERO
}

/// Allocates blocks for the change's data and stages it for the next batch.
fn place(state: &mut State, change: Change) -> Action {
    match change {
        Change::Write { extent, version, payload } => {
            let stream = Stream::for_write(extent, state.journal.expects_lone_write());
            let runs = place_blocks(state, stream, payload.bytes);
            count_extra_pieces(&mut state.io.stats, stream, extent.count.into(), &runs);
            Action::Write { extent, version, checksums: payload.checksums, runs }
        }
        Change::Restore { object, blocks } if erases(&blocks) => Action::Erase { object },
        Change::Restore { object, blocks } => {
            let stream = Stream::for_restore(data_in(&blocks) as u64);
            let blocks = blocks.into_iter().map(|(index, Block { version, content })| {
                let restored = match content {
                    Content::Absent => Restored::Marker(Marker::Absent),
                    Content::Zero => Restored::Marker(Marker::Zero),
                    Content::Lost => Restored::Marker(Marker::Lost),
                    Content::GivenUp => Restored::Marker(Marker::GivenUp),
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
        Change::Erase { object } => Action::Erase { object },
        Change::Delete { volume } => Action::Delete { volume },
        Change::Metadata { name, value } => Action::Metadata { name, value },
        Change::DropGroup => Action::DropGroup,
    }
}

/// A write counts as whole if its pieces are long on average.
fn count_extra_pieces(stats: &mut Stats, stream: Stream, blocks: u64, runs: &Runs) {
    let extra = (runs.len() as u64).saturating_sub(1 + blocks / LONG_BLOCKS);
    match stream {
        Stream::Medium => stats.extra_medium_pieces += extra,
        Stream::Large => stats.extra_large_pieces += extra,
        _ => {}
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
