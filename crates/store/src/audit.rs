//! Checks both copies of each page, the free-space bitmap against the maps, and optionally all
//! data against its checksums.
//!
//! Invariant: an audit runs only while everything is folded and no checkpoint can start. It reads
//! maps from the drive, never from the cache, and changes nothing.

use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use crate::Audit;
use crate::disk::map::{MAP_SLOTS, MAPS_PER_OBJECT, Marker, as_map};
use crate::disk::rows::{MapRef, Name, ObjectRow, Row};
use crate::io::{Expect, Fetched, Fetcher, Finished, Purpose, Want};
use crate::reader::want_data;
use crate::space::Blocks;
use crate::store::State;

const OBJECTS_IN_FLIGHT: usize = 32;
/// Objects without stored maps need no I/O, so this bounds a step instead.
const OBJECTS_PER_STEP: usize = 1024;
const PAGES_PER_JOB: usize = 128;

enum Job {
    Maps(ObjectRow),
    Data(Name),
    Pages,
}

pub struct Auditor {
    with_data: bool,
    fetcher: Fetcher<Job>,
    unchecked_pages: Range<u32>,
    after: Option<Name>,
    /// The blocks that maps name, as a bitmap.
    named: Vec<u64>,
    unreadable_maps: u64,
    report: Audit,
}

impl Auditor {
    pub fn new(state: &State, with_data: bool) -> Self {
        Self {
            with_data,
            fetcher: Fetcher::new(Purpose::ReadForAudit),
            unchecked_pages: 0..state.superblock.layout.pages(),
            after: None,
            named: vec![0; state.space.segments().end],
            unreadable_maps: 0,
            report: Audit::default(),
        }
    }

    pub fn objects_seen(&self) -> u64 {
        self.report.objects
    }

    pub fn is_waiting(&self) -> bool {
        self.fetcher.jobs() > 0
    }

    /// Returns the report once there is nothing left to look at.
    pub fn step(&mut self, state: &mut State) -> Option<Audit> {
        for _ in 0..OBJECTS_PER_STEP {
            if self.fetcher.jobs() >= OBJECTS_IN_FLIGHT {
                break;
            }
            if !self.unchecked_pages.is_empty() {
                self.check_some_pages(state);
                continue;
            }
            let from = self.after.map_or(Unbounded, Excluded);
            let Some(&row) = state.index.directory.iter_from(from).next() else {
                return (!self.is_waiting()).then(|| self.conclude(state));
            };
            self.after = Some(row.key());
            self.report.objects += 1;
            let wants = (0..MAPS_PER_OBJECT).filter_map(|half| match row.map(half) {
                MapRef::Stored(map) => Some(Want::map(map)),
                MapRef::Uniform(_) => None,
            });
            self.fetch(state, Job::Maps(row), wants.collect());
        }
        None
    }

    pub fn finish(&mut self, state: &mut State, finished: Finished) {
        let done = self.fetcher.finish(&mut state.io, &state.identity.key, finished);
        if let Some((job, fetched)) = done {
            self.resume(state, job, fetched);
        }
    }

    fn fetch(&mut self, state: &mut State, job: Job, wants: Vec<Want>) {
        if let Some((job, fetched)) = self.fetcher.start(&mut state.io, job, wants) {
            self.resume(state, job, fetched);
        }
    }

    fn resume(&mut self, state: &mut State, job: Job, fetched: Fetched) {
        match job {
            Job::Maps(row) => {
                let wants = self.check_maps(&row, fetched);
                if self.with_data {
                    self.fetch(state, Job::Data(row.key()), wants);
                }
            }
            Job::Data(name) if fetched.iter().any(Result::is_err) => self.note_damage(name),
            Job::Data(_) => {}
            Job::Pages => {
                let damaged = fetched.iter().filter(|outcome| outcome.is_err());
                self.report.damaged_page_copies += damaged.count() as u64;
            }
        }
    }

    fn check_some_pages(&mut self, state: &mut State) {
        let mut wants = Vec::new();
        for page in self.unchecked_pages.by_ref().take(PAGES_PER_JOB) {
            let saved = state.pages.get(page);
            let Some(side) = saved.side() else { continue };
            wants.extend((0..2).map(|copy| Want {
                address: state.superblock.layout.page_address(copy, side, page),
                expect: Expect::Page(saved),
            }));
        }
        wants.sort_unstable_by_key(|want| want.address);
        self.fetch(state, Job::Pages, wants);
    }

    /// Returns the object's data blocks.
    fn check_maps(&mut self, row: &ObjectRow, fetched: Fetched) -> Vec<Want> {
        let name = row.key();
        let mut fetched = fetched.into_iter();
        let mut data = Vec::new();
        let mut is_damaged = false;
        for half in 0..MAPS_PER_OBJECT {
            let address = match row.map(half) {
                MapRef::Stored(map) => map.address,
                MapRef::Uniform(slot) => {
                    is_damaged |= slot.marker() == Some(Marker::Lost);
                    continue;
                }
            };
            self.report.map_blocks += 1;
            self.note_use(address);
            let Some(Ok(map)) = fetched.next() else {
                self.unreadable_maps += 1;
                is_damaged = true;
                continue;
            };
            for (index, slot) in ((half * MAP_SLOTS) as u16..).zip(as_map(&map)) {
                is_damaged |= slot.marker() == Some(Marker::Lost);
                if let Some(address) = slot.address() {
                    self.report.data_blocks += 1;
                    self.note_use(address);
                    data.push(want_data(name.object, index, address, *slot));
                }
            }
        }
        if is_damaged {
            self.note_damage(name);
        }
        data
    }

    fn note_use(&mut self, address: u64) {
        let Blocks { segment, mask } = Blocks::one(address);
        match self.named.get_mut(segment) {
            Some(word) if *word & mask != 0 => self.report.doubly_used += 1,
            Some(word) => *word |= mask,
            None => self.report.unallocated += 1,
        }
    }

    fn note_damage(&mut self, name: Name) {
        self.report.damaged.push((name.group, name.object));
    }

    fn conclude(&mut self, state: &State) -> Audit {
        let mut report = std::mem::take(&mut self.report);
        report.damaged.sort_unstable();
        report.damaged.dedup();
        report.unallocated += state.space.contradictions;
        let mut unnamed = 0;
        for (segment, named) in self.named.iter().enumerate() {
            report.unallocated +=
                u64::from((named & !state.space.referenced(segment)).count_ones());
            if state.space.segments().contains(&segment) {
                unnamed += u64::from((state.space.busy(segment) & !named).count_ones());
            }
        }
        let lost_maps = state.superblock.maps_lost + self.unreadable_maps;
        report.stranded = unnamed.min(lost_maps.saturating_mul(MAP_SLOTS as u64));
        report.leaked = unnamed - report.stranded;
        report
    }
}
