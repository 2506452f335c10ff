//! Replacing whatever etcd holds with a rebuilt map, in many transactions.
//!
//! Invariant: from the first transaction until the last, one record holds a marker, which makes
//! every manager refuse the map. All the others are guarded by that marker. So no manager acts on a
//! part of the map, a rebuild that is cut off can be run again, and of two at once only one finishes.
//! The map that is written comes from a survey that began after the marker was set, so however long
//! a rebuild is held up, it cannot undo a later change. And the marker is taken away only from an etcd
//! that has been seen to hold the whole map, since another can have got some of the transactions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_format::Release;
use holdfast_map::WriterId;

use super::Recovered;
use crate::etcd::{Change, Entry, Event, Request, Revision, Swap, revision_base};
use crate::mirror::{Key, Record, UNFINISHED, successor_of};

const MARKED: Key = Key::LastVolume;
/// Within etcd's default limits of 128 operations and 1.5 MiB.
const BATCH_CHANGES: usize = 100;
const BATCH_BYTES: usize = 512 << 10;
const MOST_FLIGHTS: usize = 8;
/// Doubles while answers come too late.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
const LAST_TIMEOUT: Duration = Duration::from_secs(60);
/// For the next page of a load that has begun to arrive.
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

pub struct Refill {
    nonce: u64,
    next_id: u64,
    stage: Stage,
    /// `None` is a load.
    unsent: VecDeque<Option<Swap>>,
    flights: BTreeMap<u64, Flight>,
    timeout: Duration,
}

struct Flight {
    swap: Option<Swap>,
    again_at: Time,
}

enum Stage {
    /// Reading what etcd holds, to see whether it has our marker.
    Looking {
        has_marked: bool,
    },
    Marking,
    /// Waiting to be given the map.
    Marked(Marked),
    Filling(Filled),
    /// Reading what etcd holds, to see whether it has all of that.
    Verifying(Filled),
    Finishing {
        requires: Vec<(String, Revision)>,
    },
    Checking,
    Ended(RefillOutcome),
}

/// etcd, as it was once the marker had been set.
struct Marked {
    guards: Vec<(String, Revision)>,
    revision: Revision,
    keys: Vec<String>,
}

struct Filled {
    /// All that etcd is to hold beside the marker, and beside what `last` rewrites.
    keys: BTreeSet<String>,
    last: Swap,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RefillOutcome {
    Written,
    /// Another rebuild has taken this one's place, or etcd has been replaced again.
    Overtaken,
}

impl Refill {
    /// `nonce` is random.
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            // The session's ids are in the lower half.
            next_id: nonce >> 2 | 3 << 62,
            stage: Stage::Looking { has_marked: false },
            unsent: [None].into(),
            flights: BTreeMap::new(),
            timeout: FIRST_TIMEOUT,
        }
    }

    pub fn outcome(&self) -> Option<RefillOutcome> {
        if let Stage::Ended(outcome) = self.stage { Some(outcome) } else { None }
    }

    pub fn progress(&self) -> String {
        match self.stage {
            Stage::Looking { .. } | Stage::Marking => "waiting for etcd".to_owned(),
            _ => format!("{} transactions are left", self.unsent.len() + self.flights.len()),
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.flights.values().map(|flight| flight.again_at).min()
    }

    pub fn poll_request(&mut self, now: Time) -> Option<Request> {
        let late = self.flights.extract_if(.., |_, flight| flight.again_at <= now).next();
        let swap = match late {
            Some((_, flight)) => {
                self.timeout = (self.timeout * 3 / 2).min(LAST_TIMEOUT);
                flight.swap
            }
            None if self.flights.len() < MOST_FLIGHTS => self.unsent.pop_front()?,
            None => return None,
        };
        self.next_id = self.next_id.wrapping_add(1);
        let (id, again_at) = (self.next_id, now + self.timeout);
        self.flights.insert(id, Flight { swap: swap.clone(), again_at });
        let requires = match &self.stage {
            Stage::Finishing { requires } => requires.clone(),
            _ => Vec::new(),
        };
        Some(match swap {
            Some(swap) => Request::Transact { id, requires, swaps: vec![swap] },
            None => Request::Load { id },
        })
    }

    pub fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Snapshot { id, revision, entries } if self.flights.remove(&id).is_some() => {
                self.handle_contents(revision, &entries);
            }
            Event::Done { id, .. } | Event::Diverged { id }
                if self.flights.remove(&id).is_some() =>
            {
                self.timeout = (self.timeout * 9 / 10).max(FIRST_TIMEOUT);
                if self.flights.is_empty() && self.unsent.is_empty() {
                    self.end_stage();
                }
            }
            Event::Loading { id, .. } => {
                if let Some(flight) = self.flights.get_mut(&id) {
                    flight.again_at = now + LOAD_TIMEOUT.max(self.timeout);
                }
            }
            Event::Failed { id } => {
                if let Some(flight) = self.flights.get_mut(&id) {
                    (flight.again_at, self.timeout) =
                        (now + PAUSE_AFTER_FAILURE, self.timeout * 2 / 3);
                    self.timeout = self.timeout.max(FIRST_TIMEOUT);
                }
            }
            _ => {}
        }
    }

    /// Nobody is told whether a swap took effect, so each stage ends with a look.
    fn end_stage(&mut self) {
        self.stage = match std::mem::replace(&mut self.stage, Stage::Checking) {
            Stage::Marking => Stage::Looking { has_marked: true },
            Stage::Filling(filled) => Stage::Verifying(filled),
            _ => Stage::Checking,
        };
        self.unsent.push_back(None);
    }

    fn handle_contents(&mut self, revision: Revision, entries: &[Entry]) {
        let find = |key: Key| {
            let key = key.to_string();
            entries.iter().find(|entry| entry.key == key)
        };
        let marker = [&[UNFINISHED][..], &self.nonce.to_le_bytes()].concat();
        let guards = vec![(MARKED.to_string(), find(MARKED).map_or(0, |entry| entry.modified))];
        self.stage = match std::mem::replace(&mut self.stage, Stage::Checking) {
            Stage::Verifying(filled) => match filled.newest_if_all_are_in(entries) {
                Some(newest) => {
                    self.unsent.push_back(Some(filled.last));
                    Stage::Finishing { requires: vec![(newest.key.clone(), newest.modified)] }
                }
                None => Stage::Ended(RefillOutcome::Overtaken),
            },
            Stage::Looking { .. } if find(MARKED).is_some_and(|entry| entry.value == marker) => {
                let keys = entries.iter().map(|it| it.key.clone()).filter(|it| Key::is_ours(it));
                let (revision, keys) = (revision + revision_base(entries), keys.collect());
                Stage::Marked(Marked { guards, revision, keys })
            }
            Stage::Looking { has_marked: false } => {
                let writes = vec![Change { key: MARKED.to_string(), value: Some(marker) }];
                self.unsent.push_back(Some(Swap { guards, writes }));
                Stage::Marking
            }
            Stage::Checking if find(Key::of_writer(WriterId(self.nonce))).is_some() => {
                Stage::Ended(RefillOutcome::Written)
            }
            _ => Stage::Ended(RefillOutcome::Overtaken),
        };
    }

    pub fn awaits_map(&self) -> bool {
        matches!(self.stage, Stage::Marked(_))
    }

    /// Before the survey is made again, with an embargo against a map that may have replaced our marker.
    pub fn look_again(&mut self) {
        assert!(self.awaits_map(), "only a survey is made again");
        self.stage = Stage::Looking { has_marked: true };
        self.unsent.push_back(None);
    }

    pub fn fill(&mut self, mut recovered: Recovered) {
        let stage = std::mem::replace(&mut self.stage, Stage::Checking);
        let Stage::Marked(Marked { guards, revision, keys }) = stage else {
            panic!("a map was to be written without a marker");
        };
        let release = settle_release(&mut recovered);
        let highest = recovered.highest_revision.max(revision);
        let versions = successor_of(highest, self.nonce);
        let [Record::RevisionBase(base), ..] = versions else { unreachable!("that comes first") };
        let last = versions.into_iter().chain(recovered.records.remove(&MARKED));
        let last: Vec<_> = last.flat_map(|record| record.entries(release)).collect();
        let puts: Vec<_> = recovered.into_records(base).map(|it| it.entries(release)).collect();
        let kept: BTreeSet<_> =
            puts.iter().flatten().chain(&last).map(|change| &change.key).collect();
        let stale = keys.into_iter().filter(|key| !kept.contains(key));
        let deletes: Vec<_> = stale.map(|key| vec![Change { key, value: None }]).collect();
        let keys = puts.iter().flatten().map(|change| change.key.clone()).collect();
        let swap = |writes| Swap { guards: guards.clone(), writes };
        self.unsent
            .extend(batches(deletes.into_iter().chain(puts)).into_iter().map(swap).map(Some));
        self.stage = Stage::Filling(Filled { keys, last: swap(last) });
    }
}

impl Filled {
    fn newest_if_all_are_in<'a>(&self, entries: &'a [Entry]) -> Option<&'a Entry> {
        let (_, marked_at) = self.last.guards[0];
        let is_last = |entry: &Entry| self.last.writes.iter().any(|it| it.key == entry.key);
        let found = || entries.iter().filter(|it| Key::is_ours(&it.key) && !is_last(it));
        let is_new = |entry: &Entry| entry.modified > marked_at && self.keys.contains(&entry.key);
        let is_whole = found().all(is_new) && found().count() == self.keys.len();
        found().max_by_key(|it| it.modified).filter(|_| is_whole)
    }
}

/// The active release of the rebuilt map. Its own record may have been lost, while others need it.
fn settle_release(recovered: &mut Recovered) -> Release {
    let raise = |release: Release, record: &Record| match record {
        Record::ActiveRelease(active) => release.max(*active),
        record => release.raised_for(record),
    };
    let release = recovered.records.values().fold(Release::PREVIOUS, raise);
    recovered.records.insert(Key::ActiveRelease, Record::ActiveRelease(release));
    release
}

/// The keys of one record are never parted. A manager takes the newest of their revisions for the
/// record's, and guards each later change by comparing that with the revision of the first key.
fn batches(records: impl Iterator<Item = Vec<Change>>) -> Vec<Vec<Change>> {
    let (mut batches, mut bytes) = (Vec::<Vec<Change>>::new(), 0);
    for changes in records {
        let size: usize = changes.iter().map(Change::size_bytes).sum();
        bytes += size;
        let has_room = |batch: &Vec<_>| batch.len() + changes.len() <= BATCH_CHANGES;
        match batches.last_mut().filter(|it| has_room(it) && bytes <= BATCH_BYTES) {
            Some(batch) => batch.extend(changes),
            None => {
                bytes = size;
                batches.push(changes);
            }
        }
    }
    batches
}
