//! Reading everything on a drive now and then, so that damage is repaired while other copies are
//! still good. Each object's versions are also compared with another copy's. A manager can have one copy
//! read out of turn, which is a verification.
//!
//! Invariant: one small read is under way at a time. A round that an operator asked for is
//! reported finished only when all of it has been read since, and the repairs are over or stuck. The same
//! goes for a verification, which then counts only for a short while.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_block::{Block, Content, Extent, GroupId, OBJECT_BLOCKS, ObjectKey, Time};
use holdfast_map::GroupRecord;
use holdfast_store::Entry;

use super::copies::Copies;
use crate::context::{Found, Purpose, Shared, Work, lost_among};
use crate::copy::metadata;

const BOOKMARK: u64 = 0;
const STEP_BLOCKS: u16 = 64;
/// A step through trimmed blocks needs no I/O, so without a pause now and then a drive full of them
/// would keep its thread from everything else.
const EMPTY_STEPS_AT_ONCE: u32 = 128;
/// Time enough for a manager to act on a verification. If none has, it is made again.
const VERIFIED_FOR: Duration = Duration::from_secs(10);

pub struct Scrub {
    pub finished_round: u64,
    /// The round that this pass began after. Higher than `finished_round` while someone waits.
    round: u64,
    asked_round: u64,
    place: Place,
    /// Where the pass goes on after the verification that is now at `place`.
    put_aside: Option<Place>,
    /// The first may be under way.
    to_verify: VecDeque<GroupId>,
    /// In which edition of the record, and when.
    verified: BTreeMap<GroupId, (u32, Time)>,
    reading_since: Option<Time>,
    /// Since the last pause.
    empty_steps: u32,
    next_at: Time,
}

#[derive(Default)]
struct Place {
    /// Groups below this are done.
    group: u32,
    listed_through: Option<ObjectKey>,
    is_listed: bool,
    objects: VecDeque<ObjectKey>,
    /// In the first of `objects`.
    block: u16,
    /// It is past the last group, and the store has been told to check its own pages and superblocks.
    is_at_roots: bool,
}

impl Scrub {
    pub fn load(shared: &Shared, copies: &Copies) -> Self {
        let (round, group) = metadata::load(&copies.local.store, metadata::OF_THE_DRIVE, BOOKMARK)
            .unwrap_or_default();
        let place = Place { group, ..Place::default() };
        let next_at = shared.now + leisurely_pause(shared, copies);
        Self {
            finished_round: round,
            round,
            asked_round: round,
            place,
            put_aside: None,
            to_verify: VecDeque::new(),
            verified: BTreeMap::new(),
            reading_since: None,
            empty_steps: 0,
            next_at,
        }
    }

    pub fn is_hurried(&self) -> bool {
        self.asked_round > self.finished_round || !self.to_verify.is_empty()
    }

    pub fn verify(&mut self, now: Time, copies: &Copies, group: GroupId) {
        let is_due = copies.route(group).is_some_and(|it| !self.has_verified(now, &it.record));
        if is_due && !self.to_verify.contains(&group) {
            self.to_verify.push_back(group);
        }
    }

    pub fn has_verified(&self, now: Time, record: &GroupRecord) -> bool {
        let is_fresh =
            |&(edition, at): &(u32, Time)| edition == record.edition() && now - at < VERIFIED_FOR;
        self.verified.get(&record.id).is_some_and(is_fresh)
    }

    pub fn handle_round(&mut self, round: u64) {
        self.asked_round = self.asked_round.max(round);
    }

    pub fn handle_found(&mut self, shared: &mut Shared, copies: &mut Copies, found: Found) {
        let began = self.reading_since.take().expect("a read was made");
        match found {
            Found::Objects { objects, more } => {
                (self.place.listed_through, self.place.is_listed) =
                    (objects.last().copied(), !more);
                self.place.objects = objects.into();
            }
            Found::Blocks { blocks, .. } => self.handle_blocks(shared, copies, began, &blocks),
        }
    }

    fn handle_blocks(
        &mut self,
        shared: &mut Shared,
        copies: &mut Copies,
        began: Time,
        blocks: &[Block],
    ) {
        let extent = self.place.extent().expect("a read was made of it");
        let lost = lost_among(extent.blocks(), blocks);
        if !lost.is_empty() {
            let group = GroupId(self.place.group);
            copies.with(shared, group, |roles, _| roles.suspect_damage(extent.object, lost));
        }
        let read =
            blocks.iter().filter(|it| matches!(it.content, Content::Data { .. })).count() as u32;
        copies.local.counters.scrubbed_blocks += u64::from(read);
        self.place.block = (self.place.block + STEP_BLOCKS) % OBJECT_BLOCKS;
        if self.place.block == 0 {
            self.place.objects.pop_front();
        }
        if read > 0 {
            copies.local.pace.charge(began, Work::Scrub, read);
        }
        let pause =
            if self.is_hurried() { Duration::ZERO } else { leisurely_pause(shared, copies) };
        self.next_at = shared.now + pause * read / STEP_BLOCKS.into();
        self.empty_steps = if read == 0 { self.empty_steps + 1 } else { 0 };
        if self.empty_steps == EMPTY_STEPS_AT_ONCE {
            (self.empty_steps, self.next_at) =
                (0, shared.now + pause.max(Duration::from_micros(1)));
        }
    }

    pub fn advance(&mut self, shared: &mut Shared, copies: &mut Copies) {
        if self.reading_since.is_none() && self.put_aside.is_none() {
            if let Some(&GroupId(group)) = self.to_verify.front() {
                let place = Place { group, ..Place::default() };
                self.put_aside = Some(std::mem::replace(&mut self.place, place));
                self.next_at = shared.now;
            } else if self.asked_round > self.round {
                (self.round, self.place) = (self.asked_round, Place::default());
                self.next_at = shared.now;
            }
        }
        if self.reading_since.is_some()
            || shared.now < self.next_at
            || !copies.local.pace.is_open(shared.now, Work::Scrub, GroupId(self.place.group))
        {
            return;
        }
        // Repairs keep up with the scrub, so none is forgotten and none outlasts the round.
        // Those that are stuck are reported instead, or one stalled group would stop it for all.
        if copies.iter().any(|(_, roles)| roles.has_repairs_under_way()) {
            return;
        }
        if self.place.block == 0 && copies.iter().any(|(_, roles)| roles.is_comparing()) {
            return;
        }
        let is_through = self.place.is_listed && self.place.objects.is_empty();
        let is_gone = copies.route(GroupId(self.place.group)).is_none();
        if let Some(place) = self.put_aside.take_if(|_| is_through || is_gone) {
            self.place = place;
            self.finish_verification(shared, copies);
            return self.advance(shared, copies);
        } else if is_through {
            self.place = Place { group: self.place.group + 1, ..Place::default() };
            self.save(copies);
        }
        let mut groups = copies.iter().map(|(route, _)| route.record.id);
        let Some(group) = groups.find(|group| group.0 >= self.place.group) else {
            drop(groups);
            return self.finish_pass(shared, copies);
        };
        drop(groups);
        if group.0 != self.place.group {
            self.place = Place { group: group.0, ..Place::default() };
        }
        self.reading_since = Some(shared.now);
        match self.place.extent() {
            Some(extent) => {
                if extent.first == 0 {
                    copies.local.store.verify_index(group, extent.object);
                }
                if extent.first == 0 && self.put_aside.is_none() {
                    copies.with(shared, group, |roles, cx| roles.compare(cx, extent.object));
                }
                copies.local.read(group, extent.object, extent.blocks(), true, Purpose::Scrub)
            }
            None => copies.local.list_few(group, self.place.listed_through, Purpose::Scrub),
        }
    }

    fn finish_verification(&mut self, shared: &mut Shared, copies: &Copies) {
        let (now, group) = (shared.now, self.to_verify.pop_front().expect("it was under way"));
        self.verified.retain(|_, &mut (_, at)| now - at < VERIFIED_FOR);
        self.verified.extend(copies.route(group).map(|it| (group, (it.record.edition(), now))));
        shared.post.has_news = true;
        if !self.is_hurried() {
            self.next_at = now + leisurely_pause(shared, copies);
        }
    }

    fn finish_pass(&mut self, shared: &mut Shared, copies: &mut Copies) {
        if !std::mem::replace(&mut self.place.is_at_roots, true) {
            copies.local.store.verify_roots();
        }
        if copies.local.store.is_verifying_roots() {
            return;
        }
        shared.post.has_news |= self.is_hurried();
        (self.finished_round, self.place) = (self.round, Place::default());
        self.next_at = shared.now + leisurely_pause(shared, copies);
        self.save(copies);
    }

    fn save(&self, copies: &mut Copies) {
        let release = copies.local.store.release();
        let change = metadata::set(release, BOOKMARK, &(self.finished_round, self.place.group));
        // Without its bookmark, the scrub only repeats some work.
        let _ =
            copies.local.store.submit(Entry { group: metadata::OF_THE_DRIVE, change, head: None });
    }
}

impl Place {
    fn extent(&self) -> Option<Extent> {
        self.objects.front().map(|&object| Extent { object, first: self.block, count: STEP_BLOCKS })
    }
}

/// Between steps, so that a full drive is read once in each period.
fn leisurely_pause(shared: &Shared, copies: &Copies) -> Duration {
    let steps = copies.local.store.space().capacity / u64::from(STEP_BLOCKS);
    shared.timing.scrub_period / u32::try_from(steps.max(1)).unwrap_or(u32::MAX)
}
