//! A store on the model drive, in an event loop with a virtual clock.
//!
//! Invariant: a turn's time is the store's alone. The model drive does its work between turns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use holdfast_block::{BlockSet, Content, Epoch, Extent, Payload, Time};
use holdfast_drive::{Operation, blocking};

use super::KEY;
use super::aged::{self, Aged, DATA, mix};
use super::drive::ModelDrive;
use crate::checkpoint::rewrite_page;
use crate::disk::flips::{BITS_PER_PAGE, PAGES_PER_FLIP_PAGE};
use crate::disk::rows::VolumeRow;
use crate::space::{Allocator, BitmapChanges, Blocks};
use crate::store::State;
use crate::{Change, Entry, Event, Format, OpenOptions, Read, Recovery, Store};

static WHOLE_OBJECT: [[u8; DATA.len()]; 256] = [DATA; 256];

pub struct Machine {
    pub store: Store,
    pub drive: ModelDrive,
    pub now: Time,
    pub turns: Vec<Duration>,
    /// In each second: all but data, journal blocks and barriers.
    pub background_requests: BTreeMap<u64, u64>,
    sequence: u64,
}

fn run_to_its_end<M: blocking::Machine>(drive: &mut ModelDrive, mut machine: M) -> M::Output {
    loop {
        std::iter::from_fn(|| machine.poll_io()).for_each(|request| drive.submit(Time(0), request));
        match drive.poll(Time(u64::MAX)) {
            Some(completion) => machine.handle_completion(completion),
            None => return machine.poll_done().expect("it waits for nothing"),
        }
    }
}

impl Machine {
    pub fn blank(blocks: u64) -> Self {
        let mut drive = ModelDrive::default();
        run_to_its_end(&mut drive, Format::new(blocks, super::identity()).unwrap()).unwrap();
        Self::start(drive, blocks)
    }

    /// Formats a drive, puts the aged tree into its store, and has that checkpoint.
    pub fn aged_drive(blocks: u64) -> ModelDrive {
        let mut machine = Self::blank(blocks);
        let layout = machine.store.layout().clone();
        let aged = Arc::new(Aged::new(&layout));
        let state = machine.store.state_mut();
        state.space = Allocator::new(&layout, aged.bitmap(), BitmapChanges::new(&layout));
        state.index.tree = aged.tree();
        for (&prefix, &usage) in &aged.usage {
            let (group, volume) = aged::volume(prefix);
            state.index.volumes.save(VolumeRow::new(prefix, group, volume, false));
            state.index.volumes.change_usage(prefix, |_| usage);
        }
        machine.drive.aged = Some(aged);

        // Twice, so that the pages in use lie on both sides.
        for share in [1, 2] {
            let pages = layout
                .bitmap_pages
                .clone()
                .filter(|page| mix((*page).into()).is_multiple_of(share));
            pages.for_each(|page| rewrite_page(machine.store.state_mut(), page));
            machine.checkpoint();
        }
        // Flip pages are nearly full. Flipping a bit twice changes nothing.
        let most = layout.tuning.flips_per_page / PAGES_PER_FLIP_PAGE as u64;
        for page in layout.bitmap_pages.clone().map(u64::from) {
            for bit in (0..2 * (mix(!page) % most))
                .map(|n| mix((page << 16) + n / 2) % BITS_PER_PAGE as u64)
            {
                machine
                    .store
                    .state_mut()
                    .space
                    .changes
                    .flip(Blocks::one(page * BITS_PER_PAGE as u64 + bit));
            }
        }
        machine.checkpoint();
        machine.drive
    }

    /// Recovers, and waits until the cache is warm.
    pub fn start(mut drive: ModelDrive, blocks: u64) -> Self {
        let store =
            run_to_its_end(&mut drive, Recovery::new(blocks, OpenOptions::default())).unwrap();
        let (turns, background_requests) = Default::default();
        let mut machine =
            Self { store, drive, now: Time(0), turns, background_requests, sequence: 0 };
        machine.run_while(|store| store.activity().reading_index);
        machine
    }

    pub fn state(&self) -> &State {
        self.store.state()
    }

    pub fn write(&mut self, object: u64, first: u16) {
        self.write_together([(object, first, 1)]);
    }

    /// Each write is an object, a first block and a count.
    pub fn write_together(&mut self, writes: impl IntoIterator<Item = (u64, u16, u16)>) {
        let entry = |(object, first, count)| {
            let (group, object) = aged::object(object);
            self.sequence += 1;
            let extent = Extent { object, first, count };
            let version = Epoch { config: 201, round: 1 }.at((1 << 30) + self.sequence);
            let bytes = Bytes::from_static(WHOLE_OBJECT[..count.into()].as_flattened());
            let payload = Payload::checksummed(&KEY, extent, bytes);
            Entry { group, change: Change::Write { extent, version, payload }, head: Some(version) }
        };
        let entries: Vec<_> = writes.into_iter().map(entry).collect();
        self.turn(|store| entries.into_iter().for_each(|entry| _ = store.submit(entry).unwrap()));
    }

    /// Reads the object's first block, and returns how many requests that took.
    pub fn read(&mut self, object: u64) -> u64 {
        let (group, object) = aged::object(object);
        let before = self.store.stats().read_requests;
        self.store.read(Read {
            token: 0,
            group,
            object,
            blocks: BlockSet::range(0..1),
            with_data: true,
        });
        self.run_while(|store| match store.poll_event() {
            Some(Event::Read { blocks, .. })
                if matches!(blocks[0].content, Content::Data { .. }) =>
            {
                false
            }
            Some(other) => panic!("{other:?}"),
            None => true,
        });
        self.store.stats().read_requests - before
    }

    pub fn run_until(&mut self, end: Time) {
        while let Some(at) = self.wake_at().filter(|at| *at <= end) {
            self.now = self.now.max(at);
            self.turn(|_| {});
        }
        self.now = end;
    }

    fn checkpoint(&mut self) {
        let before = self.store.stats().checkpoints;
        self.store.request_checkpoint();
        self.run_while(|store| store.stats().checkpoints == before || store.activity().checkpoint);
    }

    fn run_while(&mut self, mut goes_on: impl FnMut(&mut Store) -> bool) {
        self.turn(|_| {});
        while goes_on(&mut self.store) {
            self.now = self.now.max(self.wake_at().expect("the store has not failed"));
            self.turn(|_| {});
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.store.wake_at().into_iter().chain(self.drive.wake_at()).min()
    }

    fn turn(&mut self, work: impl FnOnce(&mut Store)) {
        let (now, store) = (self.now, &mut self.store);
        let completions: Vec<_> = std::iter::from_fn(|| self.drive.poll(now)).collect();
        let began = Instant::now();
        completions.into_iter().for_each(|completion| store.handle_completion(now, completion));
        work(store);
        let requests: Vec<_> = std::iter::from_fn(|| store.poll_io(now)).collect();
        self.turns.push(began.elapsed());
        for request in requests {
            let is_background = match &request.operation {
                Operation::Write { block, buffer, .. } => {
                    !store.layout().journal.contains(block) && *buffer.block(0) != DATA
                }
                other => matches!(other, Operation::Read { .. }),
            };
            *self.background_requests.entry(now.0 / 1_000_000_000).or_default() +=
                u64::from(is_background);
            self.drive.submit(now, request);
        }
    }
}
