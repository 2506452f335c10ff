//! The open store: its public methods, and the routing of completions to its parts.
//!
//! Invariant: after a failure the store issues nothing, accepts nothing and makes nothing durable.

mod admission;
mod background;
mod checkpoint_pace;
mod compaction_pace;
#[cfg(test)]
mod full_size;

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::Bytes;
pub use checkpoint_pace::Pace;
use holdfast_block::{Extent, GroupId, LayerId, Layers, ObjectKey, Time, Version};
use holdfast_drive::{Completion, Request};

use crate::checkpoint::Census;
use crate::compaction::Compactor;
use crate::disk::layout::Layout;
use crate::disk::map::MAPS_PER_OBJECT;
use crate::disk::record::Record;
use crate::disk::rows::Name;
use crate::disk::superblock::Superblock;
use crate::index::{Index, PageTree, maps_to_zero};
use crate::io::{Io, Purpose};
use crate::journal::Journal;
use crate::reader::{self, Reader};
use crate::space::Allocator;
use crate::{
    Activity, Audit, Durable, Entry, Event, Failure, Identity, List, Read, Refusal, Space, Stats,
    Ticket,
};
use admission::Room;
use background::Background;

/// The parts that commits, reads and background work share.
pub struct State {
    pub identity: Identity,
    /// The newest durable one.
    pub superblock: Superblock,
    pub io: Io,
    pub journal: Journal,
    pub index: Index,
    pub space: Allocator,
    pub pages: PageTree,
    pub compactor: Compactor,
    /// Rides on the compactor's sweep.
    pub census: Option<Census>,
    /// Those begun since no lost map was last owed one.
    pub censuses_in_vain: u32,
    pub reader: Reader,
    /// Blocks that the directory's maps take.
    pub stored_maps: u64,
    pub events: VecDeque<Event>,
    pub has_failed: bool,
}

impl State {
    pub fn fail(&mut self, failure: Failure) {
        self.has_failed = true;
        self.events.push_back(Event::Failed(failure));
    }
}

pub struct Store {
    state: Box<State>,
    room: Room,
    background: Box<Background>,
}

impl Store {
    /// With `needs_checkpoint`, the journal holds changes or a page needs rewriting.
    pub(crate) fn new(state: State, needs_checkpoint: bool) -> Self {
        Self {
            room: Room::measure(&state),
            background: Box::new(Background::new(&state, needs_checkpoint)),
            state: Box::new(state),
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.state.identity
    }

    pub fn layout(&self) -> &Layout {
        &self.state.superblock.layout
    }

    /// Accepts a change, which is visible at once and becomes durable without further asking.
    /// Never "busy": changes queue inside, and the caller bounds what is not yet durable.
    ///
    /// Data is refused as full beyond [`Space::writable`]. Other changes are refused only if they
    /// add an object, a map or a note, and a further reserve for those is used up too.
    pub fn submit(&mut self, entry: Entry) -> Result<Ticket, Refusal> {
        if self.state.has_failed {
            return Err(Refusal::Failed);
        }
        admission::admit(&mut self.state, &mut self.room, entry)
    }

    pub fn durable(&self) -> Durable {
        Durable { through: self.state.journal.durable_ticket() }
    }

    pub fn read(&mut self, read: Read) {
        self.read_through(read, &Layers::default());
    }

    /// Reads each block from the highest layer, of the object's own and `below`, in which it is not
    /// absent. It costs no more I/O than reading from one layer.
    pub fn read_through(&mut self, read: Read, below: &Layers) {
        if !self.state.has_failed {
            reader::start(&mut self.state, read, below);
        }
    }

    pub fn list(&mut self, list: List) {
        if self.state.has_failed {
            return;
        }
        let List { token, group, after, newer_than, limit } = list;
        let one_more = limit.saturating_add(1);
        let mut objects = self.state.index.newer_objects(group, after, newer_than, one_more);
        let more = objects.len() > limit;
        objects.truncate(limit);
        self.state.events.push_back(Event::Listed { token, objects, more });
    }

    /// The group's first object after `after`. It needs no I/O.
    pub fn next_object(&self, group: GroupId, after: Option<ObjectKey>) -> Option<ObjectKey> {
        self.state.index.newer_objects(group, after, Version::ZERO, 1).pop()
    }

    /// False only if every block of the object is absent. It needs no I/O.
    pub fn may_hold(&self, group: GroupId, object: ObjectKey) -> bool {
        self.state.index.may_hold(Name { group, object })
    }

    /// How much of [`Space::writable`] it would take to zero the extent. Markers hold no data, but
    /// may need a new directory row or new maps.
    pub fn room_to_zero(&self, group: GroupId, extent: Extent) -> u64 {
        let name = Name { group, object: extent.object };
        let growth = self.state.index.growth(name, maps_to_zero(extent));
        growth.objects.max(growth.maps)
    }

    /// Every layer for which [`Store::may_hold`] is true at the object's volume and index, ascending.
    pub fn layers_at(&self, group: GroupId, object: ObjectKey) -> impl Iterator<Item = LayerId> {
        let layers =
            self.state.index.layers(Name { group, object }, LayerId(0)..=LayerId(u32::MAX));
        layers.into_iter().filter(|layer| !layer.is_erased()).map(|layer| layer.id)
    }

    /// Makes the next read of the object take its maps from the drive, so that damage there shows.
    pub fn distrust_cache(&mut self, group: GroupId, object: ObjectKey) {
        let index = &mut self.state.index;
        let Some(row) = index.row(Name { group, object }).copied() else { return };
        let stored = (0..MAPS_PER_OBJECT).filter_map(|half| row.map(half).address());
        stored.for_each(|address| index.cache.forget(address));
    }

    pub fn space(&self) -> Space {
        Space {
            capacity: self.layout().capacity(),
            used: self.room.used(),
            writable: self.room.writable(&self.state),
            is_crowded: self.room.is_crowded(&self.state),
            is_overcrowded: self.room.is_overcrowded(&self.state),
            reclaiming: self.background.is_reclaiming(&self.state),
        }
    }

    /// How many of a group's blocks were present at the last checkpoint. Trimmed blocks count
    /// unless half an object was trimmed whole.
    pub fn blocks_of(&self, group: GroupId) -> u64 {
        self.state.index.directory.blocks_of(group)
    }

    /// Every group with a head, a note or an object, ascending.
    pub fn groups(&self) -> Vec<GroupId> {
        self.state.index.groups()
    }

    pub fn head(&self, group: GroupId) -> Version {
        self.state.index.notes.head(group)
    }

    pub fn note(&self, group: GroupId, name: u64) -> Option<&Bytes> {
        self.state.index.notes.note(group, name)
    }

    /// Ascending by name.
    pub fn notes(&self, group: GroupId) -> impl Iterator<Item = (u64, &Bytes)> {
        self.notes_among(group, 0..=u64::MAX)
    }

    pub fn notes_among(
        &self,
        group: GroupId,
        names: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, &Bytes)> {
        self.state.index.notes.among(group, names)
    }

    /// This many more notes will be accepted. Each group's head counts as one.
    pub fn notes_free(&self) -> u64 {
        admission::notes_free(&self.state)
    }

    /// A number the caller keeps on the drive to notice an old image of it. 0 after a format.
    pub fn starts(&self) -> u64 {
        self.state.index.starts
    }

    /// Ordered with the other changes.
    pub fn set_starts(&mut self, starts: u64) -> Result<Ticket, Refusal> {
        if self.state.has_failed {
            return Err(Refusal::Failed);
        }
        let record = Record::Starts(starts);
        self.state.index.apply(&record);
        Ok(self.state.journal.append(&record))
    }

    /// Call until `None` after each batch of other calls: what was submitted since the last time
    /// is written together. Also runs timers.
    pub fn poll_io(&mut self, now: Time) -> Option<Request> {
        if self.state.has_failed {
            return None;
        }
        let state = &mut *self.state;
        state.io.pop().or_else(|| {
            let throttle = self.background.must_throttle(state);
            state.journal.poll(now, &mut state.io, throttle);
            self.background.poll(now, state, &mut self.room);
            // A checkpoint may just have asked for a barrier.
            state.journal.poll(now, &mut state.io, throttle);
            state.io.pop()
        })
    }

    pub fn handle_completion(&mut self, now: Time, completion: Completion) {
        if self.state.has_failed {
            return;
        }
        let state = &mut *self.state;
        let finished = match state.io.finish(completion) {
            Ok(finished) => finished,
            Err(failure) => return state.fail(failure),
        };
        match finished.purpose {
            Purpose::Barrier => state.journal.finish_barrier(now),
            Purpose::WriteData | Purpose::WriteJournal => state.journal.finish_write(finished.id),
            Purpose::ReadForCaller => reader::finish(state, finished),
            _ => self.background.finish(state, finished),
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.state.events.pop_front()
    }

    /// When to call `poll_io` even if nothing happens, which may be at once. `None` once an idle
    /// store has gone quiet.
    pub fn wake_at(&self) -> Option<Time> {
        self.background.wake_at().filter(|_| !self.state.has_failed)
    }

    pub fn stats(&self) -> Stats {
        self.state.io.stats
    }

    pub fn activity(&self) -> Activity {
        let state = &self.state;
        let checkpoint = self.background.checkpoint();
        let objects_rewriting = checkpoint.map_or(0, |checkpoint| checkpoint.objects_rewriting());
        Activity {
            barrier: state.journal.barriers.in_flight(),
            checkpoint: checkpoint.is_some(),
            compaction: state.compactor.is_active() || objects_rewriting > 0,
            objects_rewriting,
            objects: state.index.objects(),
            journal_wrapping: state.journal.is_wrapping(),
        }
    }

    /// Starts a checkpoint of all that has been submitted, as soon as none is running.
    pub fn request_checkpoint(&mut self) {
        self.background.request_checkpoint();
    }

    /// Folds everything, then reads every map, and `with_data` every block. Submit nothing until
    /// [`Store::poll_audit`] has answered.
    pub fn start_audit(&mut self, with_data: bool) {
        self.background.request_audit(with_data);
    }

    /// How many objects the running audit has reached.
    pub fn audited_objects(&self) -> u64 {
        self.background.audited_objects()
    }

    pub fn poll_audit(&mut self) -> Option<Audit> {
        self.background.take_audit()
    }
}
