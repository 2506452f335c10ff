//! Judges a store's answers, and finds out all that it holds.
//!
//! Invariant: a block may be lost only if the drive has done something to excuse it.

use std::collections::BTreeSet;

use holdfast_block::{Block, BlockSet, Content, GroupId, ObjectKey, Version};
use holdfast_drive::{Drive, Operation};
use holdfast_store::{Audit, Event, List, Read};

use super::{KEY, Question, Rig};
use crate::model::{Cell, Damage, State, Value};

impl Rig {
    pub(super) fn observe(&mut self) {
        let durable = self.store().durable();
        self.history.acknowledge(|ticket| durable.covers(ticket));
        while let Some(event) = self.store().poll_event() {
            match event {
                Event::Read { token, blocks, lost_in, .. } => {
                    assert_eq!(
                        lost_in.is_empty(),
                        blocks.iter().all(|it| it.content != Content::Lost)
                    );
                    self.check_read(token, &blocks);
                }
                Event::Listed { token, objects, more } => self.check_list(token, objects, more),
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
        let (list, required, allowed) = match self.questions.remove(&token) {
            Some(Question::List { list, required, allowed }) => (list, required, allowed),
            Some(Question::SurveyListing) => return self.listed = Some((objects, more)),
            _ => panic!("an answer to a listing that nobody is waiting for"),
        };
        assert!(objects.is_sorted_by(|a, b| a < b) && objects.len() <= list.limit);
        assert!(objects.iter().all(|key| Some(*key) > list.after));
        assert!(!more || !objects.is_empty(), "a listing cannot be continued");
        assert!(objects.iter().all(|key| allowed.contains(key)), "{list:?} has an empty object");
        for key in required.iter().filter(|key| !more || Some(*key) <= objects.last()) {
            assert!(objects.contains(key), "{list:?} left out {key:?}");
        }
    }

    /// Everything that the store holds, whether it lists it or not.
    pub fn survey(&mut self) -> State {
        let found = self.try_survey();
        assert_eq!(self.failure, None);
        found.expect("the store has not failed")
    }

    /// `None` if the store fails meanwhile.
    pub fn try_survey(&mut self) -> Option<State> {
        let history = std::mem::take(&mut self.history);
        self.surveyed = State { starts: self.store().starts(), ..State::default() };
        let mut listed = BTreeSet::new();
        for group in self.store().groups() {
            let store = self.store.as_ref().unwrap();
            let head = Some(store.head(group)).filter(|head| *head != Version::ZERO);
            self.surveyed.heads.extend(head.map(|head| (group, head)));
            for (name, value) in store.metadata(group) {
                assert_eq!(store.metadata_value(group, name), Some(value));
                self.surveyed.metadata.insert((group, name), value.clone());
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
        self.history = history;
        if self.failure.is_some() {
            return None;
        }
        let found = std::mem::take(&mut self.surveyed);
        assert!(found.objects.keys().eq(&listed), "the listings are not of the objects that exist");
        Some(found)
    }

    pub fn list_all(&mut self, group: GroupId) -> Vec<ObjectKey> {
        let mut all = Vec::new();
        loop {
            self.listed = None;
            self.ask(Question::SurveyListing);
            let (token, after) = (self.next_token - 1, all.last().copied());
            self.store().list(List { token, group, after, newer_than: Version::ZERO, limit: 64 });
            self.run_until(|rig| rig.questions.is_empty());
            let Some((objects, more)) = self.listed.take() else { return all };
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

    /// The blocks of each node of a quiet store's index, found by making the audit read them.
    pub fn index_nodes(&mut self) -> Vec<[u64; 2]> {
        let (data, mut blocks) = (self.store().layout().data.clone(), Vec::new());
        self.store().start_audit(false);
        while self.store().poll_audit().is_none() {
            let now = self.now;
            while let Some(request) = self.store().poll_io(now) {
                if let Operation::Read { block, .. } = request.operation {
                    blocks.extend(Some(block).filter(|block| data.contains(block)));
                }
                self.drive.submit(now, request);
            }
            self.complete_one();
        }
        blocks.as_chunks().0.to_vec()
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
