//! Brings a few objects' maps up to date: read them, apply the frozen overlay and compaction's new
//! addresses, and write them to free blocks.
//!
//! Invariant: a row enters the directory, and its patch leaves the overlay, in one step and only
//! after its maps are written. A reader at any moment sees the same blocks.

use bytes::Bytes;
use holdfast_plant::planted;
use zerocopy::IntoBytes;

use crate::disk::map::{MAP_SLOTS, MAPS_PER_OBJECT, Map, Marker, Slot, as_map};
use crate::disk::rows::{GRAVEYARD, MapRef, Name, ObjectRow, Row, StoredMap};
use crate::io::{Fetched, Fetcher, Finished, Purpose, Unavailable, Want};
use crate::space::Stream;
use crate::store::State;
use crate::{Event, Failure};

/// Beyond this the drive, and not a sector, is at fault. It may recover, and a checkpoint that went
/// on would turn every map it met into a lasting loss.
const MAX_UNREADABLE_MAPS: u64 = 16;

struct Job {
    row: ObjectRow,
    maps: [Source; MAPS_PER_OBJECT],
}

enum Source {
    /// The map stays as it is.
    Skipped,
    /// The row says all there is to know.
    Uniform(Slot),
    Reading(StoredMap),
    Read(Bytes),
    Damaged(StoredMap),
}

/// Works on one set of objects at a time.
pub struct Folder {
    fetcher: Fetcher<Vec<Job>>,
    /// Rows whose maps are being written.
    rows: Vec<ObjectRow>,
    /// Those maps. They stay held until written, which keeps compaction from copying them.
    new_maps: Vec<u64>,
    writes_in_flight: usize,
    /// Objects whose data compaction has moved.
    pub objects_moved: u64,
    pub maps_lost: u64,
    maps_unreadable: u64,
}

impl Folder {
    pub fn new() -> Self {
        Self {
            fetcher: Fetcher::new(Purpose::ReadMaps),
            rows: Vec::new(),
            new_maps: Vec::new(),
            writes_in_flight: 0,
            objects_moved: 0,
            maps_lost: 0,
            maps_unreadable: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.fetcher.jobs() > 0 || self.writes_in_flight > 0
    }

    /// With `every_map`, also looks into the maps that the overlay does not touch.
    pub fn start(&mut self, state: &mut State, names: &[Name], every_map: bool) {
        let mut wants = Vec::new();
        let index = &mut state.index;
        let jobs = names.iter().map(|name| {
            let row =
                index.directory.get(*name).copied().unwrap_or_else(|| ObjectRow::empty(*name));
            let patch = index.frozen.patches.get(name);
            let maps = std::array::from_fn(|half| {
                let is_patched = patch.is_some_and(|patch| patch.touches(half));
                match row.map(half) {
                    MapRef::Uniform(slot) if is_patched => Source::Uniform(slot),
                    MapRef::Stored(map) if is_patched || every_map => match index.cache.get(map) {
                        Some(cached) => Source::Read(cached.clone()),
                        None => {
                            wants.push(Want::map(map));
                            Source::Reading(map)
                        }
                    },
                    _ => Source::Skipped,
                }
            });
            Job { row, maps }
        });
        let jobs = jobs.collect();
        if let Some((jobs, fetched)) = self.fetcher.start(&mut state.io, jobs, wants) {
            self.rewrite(state, jobs, fetched);
        }
    }

    pub fn finish_read(&mut self, state: &mut State, finished: Finished) {
        let done = self.fetcher.finish(&mut state.io, &state.identity.key, finished);
        if let Some((jobs, fetched)) = done {
            self.rewrite(state, jobs, fetched);
        }
    }

    pub fn finish_write(&mut self, state: &mut State) {
        self.writes_in_flight -= 1;
        self.install_if_written(state);
    }

    fn rewrite(&mut self, state: &mut State, jobs: Vec<Job>, fetched: Fetched) {
        let mut fetched = fetched.into_iter();
        let mut writes = Vec::new();
        for Job { mut row, maps } in jobs {
            let name = row.key();
            let (mut moved, mut damaged) = (false, false);
            for (half, mut source) in maps.into_iter().enumerate() {
                if let Source::Reading(map) = source {
                    let read = fetched.next().expect("one outcome for each map that was read");
                    self.maps_unreadable += u64::from(read == Err(Unavailable::Unreadable));
                    source = read.map_or(Source::Damaged(map), Source::Read);
                }
                let mut map: Map = match &source {
                    Source::Skipped | Source::Reading(_) => continue,
                    Source::Uniform(slot) => [*slot; MAP_SLOTS],
                    Source::Read(bytes) => *as_map(bytes),
                    Source::Damaged(map) => std::array::from_fn(|at| match map.has(at as u16) {
                        true => row.lost_slot(),
                        false => Slot::absent(),
                    }),
                };
                let is_lost = matches!(source, Source::Damaged(_));
                let is_patched = apply_patch(state, name, half, &mut map);
                let is_forwarded = forward(state, name, &mut map);
                let is_in_the_way =
                    row.map(half).address().is_some_and(|at| state.compactor.is_vacating(at));
                if is_lost || is_patched || is_forwarded || is_in_the_way {
                    // Room for every map is kept back, so only a bitmap that lies can lack it.
                    if state.space.free() == 0 && !is_uniform(&map) {
                        let what = "the free-space bitmap".into();
                        return state.fail(Failure::Metadata { what });
                    }
                    writes.extend(replace_map(state, &mut row, half, &map));
                }
                if let Some(census) = &mut state.census {
                    census.see(&map, row.map(half).address());
                }
                self.maps_lost += u64::from(is_lost);
                damaged |= is_lost;
                moved |= is_forwarded;
            }
            if let Some(patch) = state.index.frozen.patches.get(&name) {
                row.raise_newest(patch.newest);
            }
            if damaged && name.group != GRAVEYARD {
                state.events.push_back(Event::Damaged { group: name.group, object: name.object });
            }
            self.objects_moved += u64::from(moved);
            self.rows.push(row);
        }
        if self.maps_unreadable > MAX_UNREADABLE_MAPS {
            state.fail(Failure::Unreadable { maps: self.maps_unreadable });
        }
        self.new_maps.extend(writes.iter().map(|(address, _)| *address));
        self.writes_in_flight = state.io.write_blocks(Purpose::WriteMaps, 0, &writes);
        self.install_if_written(state);
    }

    fn install_if_written(&mut self, state: &mut State) {
        if self.writes_in_flight > 0 {
            return;
        }
        self.new_maps.drain(..).for_each(|address| state.space.claim(address));
        for row in self.rows.drain(..) {
            let index = &mut state.index;
            if let Some(patch) = index.frozen.patches.remove(&row.key()) {
                index.frozen.tally.added_objects -= u64::from(patch.adds_object);
            }
            if row.is_empty() || row.key().group == GRAVEYARD {
                index.directory.remove(row.key());
            } else {
                index.directory.put(row);
            }
        }
        if planted("block-reused-early") {
            state.space.release_some(usize::MAX);
        }
    }
}

/// True if there was anything to apply. A deleted object's patch, in effect, is to be absent.
fn apply_patch(state: &mut State, name: Name, half: usize, map: &mut Map) -> bool {
    let State { index, space, compactor, .. } = state;
    let patch = index.frozen.patches.get(&name);
    let fill = match patch {
        Some(patch) => patch.fill(half),
        None => (name.group == GRAVEYARD).then(Slot::absent),
    };
    let filled = fill.into_iter().flat_map(|slot| (0..MAP_SLOTS).map(move |at| (at, slot)));
    let slots = patch.map_or(&[][..], |patch| patch.slots_in(half));
    let set = slots.iter().map(|(index, slot)| (usize::from(*index) % MAP_SLOTS, *slot));
    for (at, slot) in filled.chain(set) {
        if let Some(old) = std::mem::replace(&mut map[at], slot).address() {
            compactor.give_up(space, old);
        }
        if let Some(new) = slot.address() {
            space.claim(new);
        }
    }
    fill.is_some() || !slots.is_empty()
}

/// Points slots at the copies that compaction has made. True if there were any.
fn forward(state: &mut State, name: Name, map: &mut Map) -> bool {
    if state.compactor.sweep().is_none() {
        return false;
    }
    let mut any = false;
    for slot in map {
        let copy = slot.address().and_then(|at| state.compactor.forward(&mut state.space, at));
        if let Some(copy) = copy {
            slot.move_to(copy);
            any = true;
            if planted("compaction-overwrites-newer") {
                state.index.active.patches.remove(&name);
            }
        }
    }
    any
}

fn is_uniform(map: &Map) -> bool {
    map[0].marker().is_some() && map.iter().all(|slot| *slot == map[0])
}

/// Gives up a row's old map for `map`. Returns the block to write, if it needs one.
fn replace_map(
    state: &mut State,
    row: &mut ObjectRow,
    half: usize,
    map: &Map,
) -> Option<(u64, Bytes)> {
    if let Some(address) = row.map(half).address() {
        state.compactor.give_up(&mut state.space, address);
        state.index.cache.forget(address);
        state.stored_maps -= 1;
    }
    if is_uniform(map) {
        row.set_map(half, MapRef::Uniform(map[0]));
        return None;
    }
    let bytes = Bytes::copy_from_slice(map.as_bytes());
    let checksum = state.identity.key.of_bytes(&bytes);
    let address = state.space.allocate_one(Stream::Maps);
    let is_present = |slot: &Slot| u128::from(slot.marker() != Some(Marker::Absent));
    let present = map.iter().rev().fold(0, |bits, slot| bits << 1 | is_present(slot));
    let stored = StoredMap { address, checksum, present };
    state.index.cache.insert(stored, bytes.clone());
    state.stored_maps += 1;
    row.set_map(half, MapRef::Stored(stored));
    Some((address, bytes))
}
