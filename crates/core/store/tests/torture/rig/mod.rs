//! A store on a simulated drive, with the model watching.
//!
//! Invariant: every answer that the store gives is checked as it appears, against what the model
//! held when the question was asked.

mod checks;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use holdfast_block::{
    BlockSet, ChecksumKey, ClusterId, Content, DriveId, GroupId, Layers, ObjectKey, Time, Version,
};
use holdfast_drive::sim::{Image, Latency, Sector, SimConfig, SimDrive};
use holdfast_drive::{Drive, Operation, Request, SyncMethod, blocking};
use holdfast_store::{
    Change, Failure, Format, Identity, List, OpenError, OpenOptions, Opener, Read, Recovery,
    Refusal, Space, Store, Tuning,
};
use rand::{Rng, SeedableRng};

use crate::campaign::{cut_of, has_shadows, sync_method_of};
use crate::model::{Cell, Damage, History, Place, State, Step, Value};
use crate::workload::{Random, pick, settling};

pub static KEY: LazyLock<ChecksumKey> = LazyLock::new(|| ChecksumKey::new([7; 32]));
pub const CLUSTER: ClusterId = ClusterId(0xC1);
/// 4 MiB, the smallest store.
pub const SMALL: u64 = 1024;
/// Far more turns than any of these small stores needs to finish all that it has to do.
const PATIENCE: u32 = 1_000_000;

pub fn identity(drive: u64) -> Identity {
    Identity { cluster: CLUSTER, drive: DriveId(drive), key: KEY.clone() }
}

/// The objects that a listing must have at this moment, and those that it may.
fn listable(state: &State, list: &List) -> (BTreeSet<ObjectKey>, BTreeSet<ObjectKey>) {
    let objects = state.objects.iter();
    let objects =
        objects.filter(|((group, key), _)| *group == list.group && Some(*key) > list.after);
    let newer =
        objects.clone().filter(|(_, cells)| cells.values().any(|it| it.version > list.newer_than));
    (newer.map(|((_, key), _)| *key).collect(), objects.map(|((_, key), _)| *key).collect())
}

enum Question {
    Read {
        place: Place,
        with_data: bool,
        truth: Vec<(u16, Cell)>,
    },
    List {
        list: List,
        /// Those that have been new enough ever since the call.
        required: BTreeSet<ObjectKey>,
        /// Those that have existed at some moment since.
        allowed: BTreeSet<ObjectKey>,
    },
    /// Part of finding out what a store holds, so not checked on its own.
    Survey(Place),
    SurveyListing,
}

pub struct Rig {
    pub drive: SimDrive,
    /// For the next opening of the store.
    pub sync_method: SyncMethod,
    pub tears_cleanly: Option<bool>,
    pub opener: Opener,
    pub now: Time,
    pub history: History,
    pub damage: Damage,
    /// If it is set, every third read of a whole segment gives wrong data.
    pub segments_read: Option<u64>,
    /// The tags of those that are in flight.
    misread: BTreeSet<u64>,
    pub failure: Option<Failure>,
    /// If given, most changes are submitted as unsettled, and up to so many stay so.
    pub longest_tail: Option<u64>,
    /// Objects that the store has reported as damaged, or lost a block of.
    pub damaged: BTreeSet<Place>,
    store: Option<Store>,
    /// Whether the running store has itself made every node of its index.
    has_made_whole_index: bool,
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
        let config =
            SimConfig { seed, sector, cut: cut_of(seed), latency, power_loss_protection: false };
        Self {
            drive: SimDrive::with_image(image, config),
            sync_method: sync_method_of(seed),
            tears_cleanly: None,
            opener: Opener::Tool,
            now: Time(0),
            history: History::default(),
            damage: Damage::None,
            segments_read: None,
            misread: BTreeSet::new(),
            failure: None,
            longest_tail: None,
            damaged: BTreeSet::new(),
            store: None,
            has_made_whole_index: false,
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
        let is_declared_at_once = has_shadows(seed) && seed % 5 == 4;
        let format = if is_declared_at_once { format.tearing_cleanly() } else { format };
        blocking::run(&mut rig.drive, &mut rig.now, format).unwrap();
        rig.open(false).unwrap();
        if has_shadows(seed) && !is_declared_at_once {
            rig.store().raise_release(holdfast_format::Release::FOUR);
            rig.store().request_checkpoint();
            rig.settle();
            rig.kill();
            rig.tears_cleanly = Some(true);
            rig.open(false).unwrap();
            rig.tears_cleanly = None;
        }
        rig.has_made_whole_index = true;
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
        // Small nodes make a tree of several levels, and a small cache makes it page.
        tuning.node_bytes =
            pick(&mut random, &[4096, 1024, if blocks < 2 * SMALL { 4096 } else { 768 }]);
        tuning.cache_bytes =
            pick(&mut random, &[0, 8 << 10, tuning.cache_bytes, tuning.cache_bytes]);
        tuning.flips_per_page = pick(&mut random, &[0, 200, 2000]);
        Self::formatted(seed, blocks, tuning)
    }

    /// Now and then, large enough for a deeper page tree and a journal read in several windows.
    pub fn varied_or_large(seed: u64) -> Self {
        let journal_blocks = match seed % 80 {
            39 => 48,
            79 => 2100,
            _ => return Self::varied(seed),
        };
        Self::formatted(
            seed,
            300 * SMALL,
            Tuning { journal_blocks, flips_per_page: 200, ..Tuning::for_drive(SMALL) },
        )
    }

    /// Another machine, with the same expectations of `image` as this one has of its drive.
    pub fn twin(&self, image: Image, seed: u64) -> Self {
        Self {
            history: self.history.clone(),
            damage: self.damage,
            sync_method: self.sync_method,
            ..Self::on(image, seed)
        }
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
        let options = OpenOptions {
            cluster: Some(CLUSTER),
            opener: self.opener.clone(),
            salvage,
            entropy: self.random.random(),
            sync_method: self.sync_method,
            tears_cleanly: self.tears_cleanly,
        };
        Recovery::new(self.drive.blocks(), options)
    }

    pub fn open(&mut self, salvage: bool) -> Result<(), OpenError> {
        self.open_within(salvage, u32::MAX).expect("recovery ends")
    }

    /// `None` if the recovery was still going after `events` submissions and completions.
    pub fn open_within(&mut self, salvage: bool, events: u32) -> Option<Result<(), OpenError>> {
        let mut recovery = self.recovery(salvage);
        self.questions.clear();
        self.has_made_whole_index = false;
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
        let space = self.store().space();
        let answer = match step.clone() {
            Step::Entry(entry) => match self.longest_tail.zip(entry.head) {
                Some((longest, head)) if self.random.random_bool(0.9) => {
                    let lag = self.random.random_range(0..=longest) + longest;
                    self.store()
                        .submit_unsettled(entry, settling(head.sequence.saturating_sub(lag / 2)))
                }
                _ => self.store().submit(entry),
            },
            Step::Starts(starts) => self.store().set_starts(starts),
        };
        match &answer {
            Ok(ticket) => {
                assert!(!self.store().durable().covers(*ticket), "durable before any I/O");
                self.history.push(*ticket, step);
                self.update_listings();
            }
            Err(Refusal::Full) => assert!(self.may_refuse(&step, space), "refused with {space:?}"),
            Err(Refusal::Failed) => assert!(self.failure.is_some(), "failed without saying so"),
            Err(Refusal::Invalid) => panic!("a valid change was refused: {step:?}"),
        }
        answer.map(drop)
    }

    pub fn has_whole_index_cached(&self) -> bool {
        let store = self.store.as_ref().expect("the store is running");
        self.has_made_whole_index && store.layout().tuning.cache_bytes >= 64 << 20
    }

    /// Whatever frees space or restores service must always be accepted. A store that would have
    /// to read its index may put off a trim of data, but only while it says that room is on its way.
    fn may_refuse(&self, step: &Step, Space { writable: room, reclaiming, .. }: Space) -> bool {
        let Step::Entry(entry) = step else { return false };
        let state = &self.history.current;
        let has_data = |object, index| {
            matches!(state.cell((entry.group, object), index).value, Value::Data { .. })
        };
        match &entry.change {
            Change::Write { extent, .. } => u64::from(extent.count) > room,
            Change::Zero { extent, .. } => {
                let frees_data = extent.indices().any(|n| has_data(extent.object, n));
                room == 0 && (!frees_data || (reclaiming && !self.has_whole_index_cached()))
            }
            Change::Restore { blocks, .. } => {
                let data = blocks.iter().filter(|(_, b)| matches!(b.content, Content::Data { .. }));
                data.count() as u64 > room || room == 0
            }
            Change::Metadata { name, value } => {
                value.is_some() && !state.metadata.contains_key(&(entry.group, *name))
            }
            Change::Erase { .. } | Change::Delete { .. } | Change::DropGroup => false,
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
        let (required, allowed) = listable(&self.history.current, &list);
        self.ask(Question::List { list, required, allowed });
        self.store().list(list);
        self.observe();
    }

    /// For a test that keeps a model of its own: the store now holds this.
    pub fn expect(&mut self, state: State) {
        self.history.current = state;
        self.update_listings();
    }

    fn update_listings(&mut self) {
        for question in self.questions.values_mut() {
            if let Question::List { list, required, allowed } = question {
                let (newer, existing) = listable(&self.history.current, list);
                required.retain(|key| newer.contains(key));
                allowed.extend(existing);
            }
        }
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
        if let Some(Request { tag, operation: Operation::Read { buffer, .. } }) = &request
            && let Some(count) = self.segments_read.as_mut().filter(|_| buffer.blocks() == 64)
        {
            *count += 1;
            self.misread.extend(count.is_multiple_of(3).then_some(*tag));
        }
        let started = request.map(|request| self.drive.submit(now, request)).is_some();
        self.observe();
        started
    }

    /// Waits for the drive's next completion, if it has anything in flight.
    pub fn complete_one(&mut self) -> bool {
        let Some(mut completion) = blocking::wait(&mut self.drive, &mut self.now) else {
            return false;
        };
        if self.misread.remove(&completion.tag) {
            completion.buffer.fill(0);
        }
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
}
