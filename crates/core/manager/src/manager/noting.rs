//! Having a quorum of drives note the version of the map that ordered a change.
//!
//! An entry is saved in only a few groups, which a read quorum need not include. Without this, the
//! other drives could later confirm a map that lacks the change. Unlike an announcement it needs no
//! transaction, and says nothing of a drive's routes.
//!
//! Invariant: a revision counts as noted by a quorum only once that many drives have durably stored a
//! version of this map that is at least as new. No map that lacks it can then be confirmed. And those
//! drives obey no map that lacks it, so if they are a read quorum, no fork can have anything noted.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{MapVersion, ServerId};
use rustc_hash::FxHashMap;

use super::Manager;
use super::rounds::{self, Rounds};
use crate::decide::quorum::{self, Ladder, Quorum};
use crate::etcd::Revision;
use crate::mirror::{Key, Mirror};

/// A drive that has nothing else to write can take 100 ms over it.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(120);
/// A count looks only at the few revisions that drives have noted last.
const COUNT_PERIOD: Duration = Duration::from_millis(1);
/// With more drives than this, they are asked in [rounds](super::rounds).
const MOST_ASKED_AT_FIRST: usize = 1024;

#[derive(Default)]
pub struct Noting {
    /// The newest that each drive has made durable.
    by_drive: FxHashMap<DriveId, Revision>,
    /// The same for each electorate, with the revisions of the records that those are from.
    ladders: (Vec<Ladder>, Option<[Revision; 2]>),
    /// By [`Quorum`].
    marks: [Marks; 2],
    rounds: Rounds,
    asked_at: Time,
    counted_at: Time,
    has_news: bool,
}

#[derive(Clone, Copy, Default)]
struct Marks {
    /// The newest that such a quorum has.
    complete: Revision,
    /// The newest that anything waits for.
    wanted: Revision,
    /// What was wanted when the drives were last asked.
    asked: Revision,
}

impl Noting {
    pub fn has(&self, revision: Revision, quorum: Quorum) -> bool {
        revision <= self.marks[quorum as usize].complete
    }

    pub fn newest(&self, quorum: Quorum) -> Revision {
        self.marks[quorum as usize].complete
    }

    fn hear(&mut self, drive: DriveId, revision: Revision) {
        let noted = self.by_drive.entry(drive).or_default();
        if revision > *noted {
            self.ladders.0.iter_mut().for_each(|it| it.climb(drive, *noted, revision));
            *noted = revision;
        }
        self.has_news |= self.marks.iter().any(|it| revision > it.complete);
    }

    /// Says whether more has been noted.
    fn count(&mut self, map: &Mirror) -> bool {
        let next = Key::Electorate.subject().and_then(|it| map.intent_version(it));
        let elected_at = Some([map.modified(Key::Electorate), next.unwrap_or(0)]);
        if self.ladders.1 != elected_at {
            let noted = |drive| self.by_drive.get(&drive).copied().unwrap_or(0);
            let ladders = quorum::electorates(map).map(|it| Ladder::new(it, noted));
            self.ladders = (ladders.collect(), elected_at);
        }
        let mut is_more_noted = false;
        for quorum in [Quorum::Read, Quorum::Write] {
            let marks = &mut self.marks[quorum as usize];
            let newest = match map.groups.is_empty() {
                // Such a map has nothing to protect.
                true => self.by_drive.values().copied().fold(marks.wanted, Revision::max),
                false => self.ladders.0.iter().map(|it| it.newest(quorum)).min().unwrap_or(0),
            };
            is_more_noted |= newest > marks.complete;
            marks.complete = marks.complete.max(newest);
        }
        is_more_noted
    }

    /// The newest that is still waited for.
    fn awaited(&self) -> Option<Revision> {
        self.marks.iter().filter(|it| it.wanted > it.complete).map(|it| it.wanted).max()
    }
}

impl Manager {
    /// A version that the mirror lacks is a fork's, or answers another manager's question.
    pub(super) fn handle_noted(&mut self, now: Time, drive: DriveId, version: MapVersion) {
        if self.map.versions.contains(version) {
            self.noting.rounds.hear_answer(now);
            self.noting.hear(drive, version.revision);
        }
    }

    /// Whether the revision has been noted. If not, the drives are asked to note it.
    pub(super) fn seek_note_of(&mut self, revision: Revision, quorum: Quorum) -> bool {
        let marks = &mut self.noting.marks[quorum as usize];
        marks.wanted = marks.wanted.max(revision);
        self.noting.has(revision, quorum)
    }

    pub(super) fn noting_wake_at(&self) -> Option<Time> {
        let is_waiting = self.session.has_map() && self.noting.awaited().is_some();
        let count_at = self
            .noting
            .has_news
            .then(|| self.noting.counted_at + self.count_period().min(COUNT_PERIOD));
        is_waiting.then(|| count_at.into_iter().fold(self.next_round_at(), Time::min))
    }

    /// A round does not wait for the last, since a drive notes all that it has been told in one write.
    fn next_round_at(&self) -> Time {
        let pause = if self.is_asking_again() { ASK_AGAIN_AFTER } else { self.count_period() * 2 };
        match self.map.drives.len() <= MOST_ASKED_AT_FIRST || self.is_asking_again() {
            true => self.noting.asked_at + pause,
            false => self.noting.rounds.next_at(self.entropy),
        }
    }

    /// Whether the drives have already been asked for all that is awaited.
    fn is_asking_again(&self) -> bool {
        self.noting.marks.iter().all(|it| it.wanted <= it.asked.max(it.complete))
    }

    fn servers_to_ask(&self, now: Time) -> BTreeSet<ServerId> {
        let noted = |drive| self.noting.by_drive.get(drive).copied().unwrap_or(0);
        let drives = self.map.drives.iter().filter(|it| !self.map.notices.removed.contains(it.0));
        let is_running = |server| self.view(now).bays(server).next().is_some();
        rounds::whose_turn(drives.map(|(id, it)| (it.shard.server, noted(id))), is_running)
    }

    /// Says whether more has been noted.
    pub(super) fn advance_noting(&mut self, now: Time) -> bool {
        if self.noting_wake_at().is_none_or(|at| now < at) {
            return false;
        }
        // A new electorate can also complete a quorum, which no answer shows.
        let must_count =
            self.noting.has_news || self.noting.marks.iter().any(|it| it.complete < it.asked);
        let is_more_noted = must_count && self.noting.count(&self.map);
        (self.noting.counted_at, self.noting.has_news) = (now, false);
        if is_more_noted {
            self.noting.rounds.complete(now);
        }
        if let Some(wanted) = self.noting.awaited().filter(|_| now >= self.next_round_at()) {
            let asks_all = self.is_asking_again() || self.map.drives.len() <= MOST_ASKED_AT_FIRST;
            self.noting.marks.iter_mut().for_each(|it| it.asked = it.wanted);
            self.noting.asked_at = now;
            self.noting.rounds.begin(now);
            let some = (!asks_all).then(|| self.servers_to_ask(now));
            let is_asked = |server| some.as_ref().is_none_or(|it| it.contains(&server));
            for (&id, drive) in self.map.drives.iter().filter(|it| is_asked(it.1.shard.server)) {
                let has_noted = self.noting.by_drive.get(&id) >= Some(&wanted);
                if !has_noted && !self.map.notices.removed.contains(&id) {
                    self.orders.entry(drive.shard).or_default().must_note.insert(id);
                }
            }
        }
        is_more_noted
    }
}
