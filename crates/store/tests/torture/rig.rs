//! A store on a simulated drive, with the model watching.
//!
//! Invariant: every answer that the store gives is checked as it appears, against what the model
//! held when the question was asked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use holdfast_block::{
    Block, BlockSet, ChecksumKey, ClusterId, Content, DriveId, GroupId, Layers, ObjectKey, Time,
    Version,
};
use holdfast_drive::sim::{Image, Latency, Sector, SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_store::{
    Audit, Change, Event, Failure, Format, Identity, List, OpenError, OpenOptions, Read, Recovery,
    Refusal, Store, Tuning,
};
use rand::{Rng, SeedableRng};

use crate::model::{Cell, Damage, History, Place, State, Step, Value};
use crate::workload::{Random, pick};

pub static KEY: LazyLock<ChecksumKey> = LazyLock::new(|| ChecksumKey::new([7; 32]));
pub const CLUSTER: ClusterId = ClusterId(0xC1);
/// 4 MiB, the smallest store.
pub const SMALL: u64 = 1024;
/// Far more turns than any of these small stores needs to finish all that it has to do.
const PATIENCE: u32 = 1_000_000;

pub fn identity(drive: u64) -> Identity {
    Identity { cluster: CLUSTER, drive: DriveId(drive), key: KEY.clone() }
}

enum Question {
    Read {
        place: Place,
        with_data: bool,
        truth: Vec<(u16, Cell)>,
    },
    List {
        list: List,
        truth: Vec<ObjectKey>,
    },
    /// Part of finding out what a store holds, so not checked on its own.
    Survey(Place),
}

pub struct Rig {
    pub drive: SimDrive,
    pub now: Time,
    pub history: History,
    pub damage: Damage,
    pub failure: Option<Failure>,
    /// Objects that the store has reported as damaged, or lost a block of.
    pub damaged: BTreeSet<Place>,
    store: Option<Store>,
    random: Random,
    questions: BTreeMap<u64, Question>,
    next_token: u64,
    surveyed: State,
    listed: Option<(Vec<ObjectKey>, bool)>,
}

impl Rig {
    /// A drive that holds `image`, with no store running.
    pub fn on(image: Image, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let latencies = [Latency::INSTANT, Latency::DATACENTER_NVME, Latency::CONSUMER_NVME];
        let latency = match random.random_bool(0.6) {
            true => Latency::ERRATIC,
            false => pick(&mut random, &latencies),
        };
        let sector = pick(&mut random, &[Sector::Bytes512, Sector::Bytes4096]);
        let config = SimConfig { seed, sector, latency, power_loss_protection: false };
        Self {
            drive: SimDrive::with_image(image, config),
            now: Time(0),
            history: History::default(),
            damage: Damage::None,
            failure: None,
            damaged: BTreeSet::new(),
            store: None,
            random,
            questions: BTreeMap::new(),
            next_token: 0,
            surveyed: State::default(),
            listed: None,
        }
    }

    /// An empty, running store.
    pub fn formatted(seed: u64, blocks: u64, tuning: Tuning) -> Self {
        let mut rig = Self::on(Image::blank(blocks), seed);
        let format = Format::with_tuning(blocks, identity(seed), tuning).unwrap();
        blocking::run(&mut rig.drive, &mut rig.now, format).unwrap();
        rig.open(false).unwrap();
        rig
    }

    pub fn small(seed: u64) -> Self {
        Self::formatted(seed, SMALL, Tuning::for_drive(SMALL))
    }

    /// An empty, running store whose size and tuning follow from the seed.
    pub fn varied(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(!seed);
        let blocks = pick(&mut random, &[SMALL, SMALL, SMALL + 77, 2 * SMALL, 4 * SMALL]);
        let mut tuning = Tuning::for_drive(blocks);
        if random.random_bool(0.4) {
            tuning.free_run_blocks = blocks;
        }
        Self::formatted(seed, blocks, tuning)
    }

    /// Now and then, large enough for a deeper page tree and a journal read in several windows.
    pub fn varied_or_large(seed: u64) -> Self {
        let journal_blocks = match seed % 80 {
            39 => 48,
            79 => 2100,
            _ => return Self::varied(seed),
        };
        Self::formatted(seed, 300 * SMALL, Tuning { journal_blocks, ..Tuning::for_drive(SMALL) })
    }

    /// Another machine, with the same expectations of `image` as this one has of its drive.
    pub fn twin(&self, image: Image, seed: u64) -> Self {
        Self { history: self.history.clone(), damage: self.damage, ..Self::on(image, seed) }
    }

    pub fn store(&mut self) -> &mut Store {
        self.store.as_mut().expect("the store is running")
    }

    pub fn take_store(&mut self) -> Store {
        self.store.take().expect("the store is running")
    }

    pub fn power_cut(&mut self) {
        self.store = None;
        self.drive.power_cut();
    }

    pub fn kill(&mut self) {
        self.store = None;
        self.drive.kill();
    }

    pub fn recovery(&mut self, salvage: bool) -> Recovery {
        let options =
            OpenOptions { cluster: Some(CLUSTER), salvage, entropy: self.random.random() };
        Recovery::new(self.drive.blocks(), options)
    }

    pub fn open(&mut self, salvage: bool) -> Result<(), OpenError> {
        self.open_within(salvage, u32::MAX).expect("recovery ends")
    }

    /// `None` if the recovery was still going after `events` submissions and completions.
    pub fn open_within(&mut self, salvage: bool, events: u32) -> Option<Result<(), OpenError>> {
        let mut recovery = self.recovery(salvage);
        self.questions.clear();
        self.failure = None;
        for _ in 0..events {
            if let Some(request) = recovery.poll_io() {
                self.drive.submit(self.now, request);
            } else if let Some(result) = recovery.poll_done() {
                assert_eq!(self.drive.in_flight().count(), 0, "recovery left I/O in flight");
                return Some(result.map(|store| self.store = Some(store)));
            } else {
                let completion = blocking::wait(&mut self.drive, &mut self.now);
                recovery.handle_completion(completion.expect("recovery waits for nothing"));
            }
        }
        None
    }

    /// Checks a store that has just opened against the history, and returns how many changes the
    /// crash took.
    pub fn verify(&mut self) -> usize {
        let found = self.survey();
        self.history.resume_from(&found, self.damage)
    }

    /// As [`Rig::verify`] for a store that crashed with nothing owed. Returns what it holds.
    pub fn verify_whole(&mut self) -> State {
        assert_eq!(self.history.unacknowledged(), 0);
        let found = self.survey();
        self.history.resume_from(&found, self.damage);
        found
    }

    pub fn submit(&mut self, step: Step) -> Result<(), Refusal> {
        let room = self.store().space().writable;
        let answer = match step.clone() {
            Step::Entry(entry) => self.store().submit(entry),
            Step::Starts(starts) => self.store().set_starts(starts),
        };
        match &answer {
            Ok(ticket) => {
                assert!(!self.store().durable().covers(*ticket), "durable before any I/O");
                self.history.push(*ticket, step);
            }
            Err(Refusal::Full) => assert!(self.may_refuse(&step, room), "refused with {room} free"),
            Err(Refusal::Failed) => assert!(self.failure.is_some(), "failed without saying so"),
            Err(Refusal::Invalid) => panic!("a valid change was refused: {step:?}"),
        }
        answer.map(drop)
    }

    /// Whatever frees space or restores service must always be accepted.
    fn may_refuse(&self, step: &Step, room: u64) -> bool {
        let Step::Entry(entry) = step else { return false };
        let state = &self.history.current;
        let has_data = |object, index| {
            matches!(state.cell((entry.group, object), index).value, Value::Data { .. })
        };
        match &entry.change {
            Change::Write { extent, .. } => u64::from(extent.count) > room,
            Change::Zero { extent, .. } => {
                room == 0 && !extent.indices().all(|n| has_data(extent.object, n))
            }
            Change::Restore { blocks, .. } => {
                let data = blocks.iter().filter(|(_, b)| matches!(b.content, Content::Data { .. }));
                data.count() as u64 > room || room == 0
            }
            Change::Note { name, value } => {
                value.is_some() && !state.notes.contains_key(&(entry.group, *name))
            }
            Change::Delete { .. } | Change::DropGroup => false,
        }
    }

    pub fn read(&mut self, place: Place, blocks: BlockSet, with_data: bool) {
        let truth = blocks.iter().map(|n| (n, self.history.current.cell(place, n))).collect();
        let token = self.ask(Question::Read { place, with_data, truth });
        self.store().read(Read { token, group: place.0, object: place.1, blocks, with_data });
    }

    pub fn read_through(&mut self, (group, object): Place, blocks: BlockSet, below: &Layers) {
        let layers = below.clone().with(object.layer);
        let cell = |layer, n| self.history.current.cell((group, ObjectKey { layer, ..object }), n);
        let topmost = |n| {
            let mut cells = layers.iter().rev().map(|layer| cell(layer, n));
            cells.find(|cell| cell.value != Value::Absent).unwrap_or(cell(object.layer, n))
        };
        let truth = blocks.iter().map(|n| (n, topmost(n))).collect();
        let token = self.ask(Question::Read { place: (group, object), with_data: true, truth });
        self.store().read_through(Read { token, group, object, blocks, with_data: true }, below);
    }

    pub fn list(
        &mut self,
        group: GroupId,
        after: Option<ObjectKey>,
        newer_than: Version,
        limit: usize,
    ) {
        let list = List { token: self.next_token, group, after, newer_than, limit };
        let truth = self.history.current.objects.iter().filter(|((owner, key), cells)| {
            *owner == group && Some(*key) > after && cells.values().any(|c| c.version > newer_than)
        });
        let truth = truth.map(|((_, key), _)| *key).collect();
        self.ask(Question::List { list, truth });
        self.store().list(list);
    }

    fn ask(&mut self, question: Question) -> u64 {
        self.questions.insert(self.next_token, question);
        self.next_token += 1;
        self.next_token - 1
    }

    /// Hands one of the store's requests to the drive, if it has any.
    pub fn start_one(&mut self) -> bool {
        let now = self.now;
        let request = self.store().poll_io(now);
        assert!(request.is_none() || self.failure.is_none(), "a failed store went on with its I/O");
        let started = request.map(|request| self.drive.submit(now, request)).is_some();
        self.observe();
        started
    }

    /// Waits for the drive's next completion, if it has anything in flight.
    pub fn complete_one(&mut self) -> bool {
        let Some(completion) = blocking::wait(&mut self.drive, &mut self.now) else { return false };
        let now = self.now;
        self.store().handle_completion(now, completion);
        self.observe();
        true
    }

    /// One turn of an event loop. False once the store has gone quiet.
    pub fn turn(&mut self) -> bool {
        while self.start_one() {}
        match (self.store().wake_at(), self.drive.wake_at()) {
            (Some(timer), drive) if drive.is_none_or(|drive| timer < drive) => {
                self.now = self.now.max(timer);
                true
            }
            _ => self.complete_one() || self.expect_nothing_owed(),
        }
    }

    fn expect_nothing_owed(&self) -> bool {
        let owed = (self.history.unacknowledged(), self.questions.len());
        assert!(self.failure.is_some() || owed == (0, 0), "wedged with {owed:?} changes and reads");
        false
    }

    pub fn idle(&mut self, turns: u32) {
        let _ = (0..turns).all(|_| self.turn());
    }

    /// Runs until `done`, or until the store is quiet.
    pub fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let ended = (0..PATIENCE).any(|_| done(self) || !self.turn());
        assert!(ended, "the store never goes quiet: {:?}", self.store().activity());
    }

    pub fn settle(&mut self) {
        self.run_until(|_| false);
    }

    pub fn commit(&mut self, step: Step) {
        self.submit(step).unwrap();
        self.run_until(|rig| rig.history.unacknowledged() == 0);
    }

    fn observe(&mut self) {
        let durable = self.store().durable();
        self.history.acknowledge(|ticket| durable.covers(ticket));
        while let Some(event) = self.store().poll_event() {
            match event {
                Event::Read { token, blocks } => self.check_read(token, &blocks),
                Event::Listed { token, objects, more } => self.check_list(token, objects, more),
                Event::Damaged { group, object } => {
                    assert_eq!(
                        self.damage,
                        Damage::Possible,
                        "{group} {object:?} is called damaged"
                    );
                    self.damaged.insert((group, object));
                }
                Event::Failed(failure) => {
                    let counters = self.drive.counters();
                    let excuses = counters.write_errors + counters.barrier_errors;
                    assert!(excuses > 0 || self.damage == Damage::Possible, "{failure}");
                    self.failure = Some(failure);
                }
            }
        }
    }

    fn check_read(&mut self, token: u64, blocks: &[Block]) {
        let (place, with_data, truth) = match self.questions.remove(&token) {
            Some(Question::Read { place, with_data, truth }) => (place, with_data, truth),
            Some(Question::Survey(place)) => {
                return self.surveyed.set(place, (0..).zip(blocks.iter().map(Cell::of)));
            }
            _ => panic!("an answer to a read that nobody is waiting for"),
        };
        assert_eq!(blocks.len(), truth.len());
        for ((index, truth), block) in truth.into_iter().zip(blocks) {
            if let (Content::Data { checksum, bytes }, Value::Data { stamp }) =
                (&block.content, truth.value)
            {
                let right = KEY.of_block(place.1, index, &crate::model::pattern(stamp));
                assert_eq!((*checksum, block.version), (right, truth.version), "{place:?} {index}");
                assert_eq!(bytes.is_empty(), !with_data);
                if !with_data {
                    continue;
                }
            }
            let found = Cell::of(block);
            assert!(
                truth.allows(found, self.damage),
                "{place:?} {index}: {found:?}, not {truth:?}"
            );
            if found != truth {
                self.damaged.insert(place);
            }
        }
    }

    fn check_list(&mut self, token: u64, objects: Vec<ObjectKey>, more: bool) {
        let Some(Question::List { list, truth }) = self.questions.remove(&token) else {
            panic!("an answer to a listing that nobody is waiting for");
        };
        assert!(objects.is_sorted_by(|a, b| a < b) && objects.len() <= list.limit);
        assert!(objects.iter().all(|key| Some(*key) > list.after));
        assert!(!more || !objects.is_empty(), "a listing cannot be continued");
        for key in truth.iter().filter(|key| !more || Some(*key) <= objects.last()) {
            assert!(objects.contains(key), "{list:?} left out {key:?}");
        }
        self.listed = Some((objects, more));
    }

    /// Everything that the store holds, whether it lists it or not.
    pub fn survey(&mut self) -> State {
        let history = std::mem::take(&mut self.history);
        self.surveyed = State { starts: self.store().starts(), ..State::default() };
        let mut listed = BTreeSet::new();
        for group in self.store().groups() {
            let store = self.store.as_ref().unwrap();
            let head = Some(store.head(group)).filter(|head| *head != Version::ZERO);
            self.surveyed.heads.extend(head.map(|head| (group, head)));
            for (name, value) in store.notes(group) {
                assert_eq!(store.note(group, name), Some(value));
                self.surveyed.notes.insert((group, name), value.clone());
            }
            listed.extend(self.list_all(group).into_iter().map(|key| (group, key)));
        }
        for &(group, object) in listed.union(&history.places()) {
            let token = self.ask(Question::Survey((group, object)));
            self.store().read(Read {
                token,
                group,
                object,
                blocks: BlockSet::ALL,
                with_data: true,
            });
        }
        self.run_until(|rig| rig.questions.is_empty());
        assert_eq!(self.failure, None);
        let found = std::mem::take(&mut self.surveyed);
        assert!(
            found.objects.keys().all(|place| listed.contains(place)),
            "an object is not listed"
        );
        self.history = history;
        found
    }

    fn list_all(&mut self, group: GroupId) -> Vec<ObjectKey> {
        let mut all = Vec::new();
        loop {
            self.list(group, all.last().copied(), Version::ZERO, 64);
            self.run_until(|rig| rig.questions.is_empty());
            let (objects, more) = self.listed.take().expect("the listing was answered");
            all.extend(objects);
            if !more {
                return all;
            }
        }
    }

    /// Checks a running store against all that was submitted to it.
    pub fn expect_current(&mut self) -> State {
        self.run_until(|rig| rig.history.unacknowledged() == 0 && rig.questions.is_empty());
        let found = self.survey();
        assert_eq!(self.history.current.difference(&found, self.damage), None);
        found
    }

    /// Checks that no block is leaked or used twice: by the store's own audit, and by its count of
    /// data against the model's.
    pub fn audit(&mut self) -> Audit {
        self.store().start_audit(false);
        let mut audit = None;
        self.run_until(|rig| {
            audit = rig.store().poll_audit();
            audit.is_some()
        });
        let audit = audit.or_else(|| self.store().poll_audit()).expect("the audit ends");
        assert!(audit.is_sound(), "{audit:?}");
        if self.damage == Damage::None {
            assert_eq!(audit.data_blocks, self.history.current.data_blocks(), "{audit:?}");
        }
        audit
    }
}
