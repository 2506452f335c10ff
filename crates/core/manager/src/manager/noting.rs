//! Having a write quorum of drives note the version of the map that ordered a change.
//!
//! An entry is saved in only a few groups, which a read quorum need not include. Without this, the
//! other drives could later confirm a map that lacks the change. Unlike an announcement it needs no
//! transaction, and says nothing of a drive's routes.
//!
//! Invariant: a revision counts as noted only once a write quorum of drives has durably stored a
//! version of this map that is at least as new. No map that lacks it can then be confirmed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::{MapVersion, ServerId};

use super::Manager;
use super::tasks::TASK_LIFE;
use crate::api::{CallId, ErrorKind, Response};
use crate::decide::quorum;
use crate::etcd::Revision;
use crate::mirror::shuffle;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// With more drives than this, one server in [`SAMPLED`] is nearly always a write quorum. The others
/// are asked only if that has not been enough.
const MOST_ASKED_AT_FIRST: usize = 1024;
const SAMPLED: u64 = 4;

#[derive(Default)]
pub struct Noting {
    /// The newest that each drive has made durable.
    by_drive: BTreeMap<DriveId, Revision>,
    /// The newest that a write quorum has.
    pub complete: Revision,
    /// The newest that anything waits for.
    wanted: Revision,
    /// What was wanted when the drives were last asked.
    asked: Revision,
    asked_at: Time,
    counted_at: Time,
    has_news: bool,
    /// Answers to calls, each with its deadline and the revision that must be noted first.
    pub answers: VecDeque<(Time, Revision, (CallId, Response))>,
}

impl Manager {
    pub(super) fn hold_answer(&mut self, now: Time, until: Revision, answer: (CallId, Response)) {
        self.noting.answers.push_back((now + TASK_LIFE, until, answer));
    }

    /// Those that are overdue fail. So do all if the map is in doubt, since it may be another by now.
    pub(super) fn release_answers(&mut self, now: Time) {
        let why = "the change has been made, but too few drives have noted it for it to outlast a \
                   loss of etcd. Repeat the command when more are running; see `holdfast status`";
        for (deadline, revision, (id, response)) in std::mem::take(&mut self.noting.answers) {
            if self.session.has_map() && revision <= self.noting.complete {
                self.responses.push_back((id, Ok(response)));
            } else if self.session.has_map() && now < deadline {
                self.noting.answers.push_back((deadline, revision, (id, response)));
            } else {
                self.responses.push_back((id, Err(ErrorKind::Unavailable.because(why))));
            }
        }
    }

    /// A version that the mirror lacks is a fork's, or answers another manager's question.
    pub(super) fn handle_noted(&mut self, drive: DriveId, version: MapVersion) {
        if self.map.versions.contains(version) {
            let noted = self.noting.by_drive.entry(drive).or_default();
            *noted = version.revision.max(*noted);
            self.noting.has_news |= version.revision > self.noting.complete;
        }
    }

    /// Whether the revision has been noted. If not, the drives are asked to note it.
    pub(super) fn seek_note_of(&mut self, revision: Revision) -> bool {
        self.noting.wanted = self.noting.wanted.max(revision);
        revision <= self.noting.complete
    }

    pub(super) fn noting_wake_at(&self) -> Option<Time> {
        let is_waiting = self.session.has_map() && self.noting.wanted > self.noting.complete;
        let count_at = self.noting.has_news.then(|| self.noting.counted_at + self.count_period());
        is_waiting.then(|| count_at.into_iter().fold(self.next_round_at(), Time::min))
    }

    fn next_round_at(&self) -> Time {
        self.noting.asked_at
            + if self.is_asking_again() { ASK_AGAIN_AFTER } else { self.count_period() }
    }

    /// Whether the last round has not been enough for what was wanted then. So one round is under way
    /// at a time, and all that is wanted meanwhile shares the next.
    fn is_asking_again(&self) -> bool {
        self.noting.complete < self.noting.asked
    }

    /// Says whether more has been noted.
    pub(super) fn advance_noting(&mut self, now: Time) -> bool {
        if self.noting_wake_at().is_none_or(|at| now < at) {
            return false;
        }
        // Drives can also complete a quorum by being found to have failed, which no answer shows.
        let must_count = self.noting.has_news || self.is_asking_again();
        let newest = must_count.then(|| self.newest_noted(now)).flatten();
        self.noting.complete = newest.unwrap_or(self.noting.complete);
        (self.noting.counted_at, self.noting.has_news) = (now, false);
        if self.noting.wanted > self.noting.complete && now >= self.next_round_at() {
            let asks_all = self.is_asking_again() || self.map.drives.len() <= MOST_ASKED_AT_FIRST;
            (self.noting.asked, self.noting.asked_at) = (self.noting.wanted, now);
            let is_asked =
                |server: ServerId| asks_all || shuffle(server.0, now.0).is_multiple_of(SAMPLED);
            for (&id, drive) in self.map.drives.iter().filter(|it| is_asked(it.1.shard.server)) {
                let has_noted = self.noting.by_drive.get(&id) >= Some(&self.noting.wanted);
                if !has_noted && self.map.load(id) > 0 {
                    self.orders.entry(drive.shard).or_default().must_note.insert(id);
                }
            }
        }
        newest.is_some()
    }

    /// `None` if it is no newer than at the last count.
    fn newest_noted(&self, now: Time) -> Option<Revision> {
        let Noting { by_drive, complete, wanted, .. } = &self.noting;
        let mut revisions: Vec<_> =
            by_drive.values().chain([wanted]).filter(|&it| it > complete).collect();
        revisions.sort_unstable();
        revisions.dedup();
        let noted = revisions.partition_point(|&revision| {
            quorum::can_announce(self.view(now), |drive| by_drive.get(&drive) >= Some(revision))
        });
        revisions[..noted].last().map(|&&it| it)
    }
}
