//! Going on after etcd has been silent, on the word of the other managers.
//!
//! During a silence another manager may have changed the map, and etcd may have lost that again. But
//! nothing is done on a change's word unless some manager has acted on it, and each remembers the
//! newest version that it has acted on for as long as it runs.
//!
//! Invariant: a silence counts as harmless only if every other manager has run since before it began,
//! has been asked since it ended, and has acted on nothing that the map lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, MapVersion, ShardId, WriterId};
use holdfast_wire::Message;

use super::Manager;
use crate::api::Testimony;
use crate::etcd::Revision;
use crate::mirror::shuffle;

/// Managers that run have testified long before this.
pub const TESTIMONY_DUE: Duration = Duration::from_secs(5);

/// By the other managers' positions in the cluster file. `None` if it is not known who they are.
#[derive(Default)]
pub struct Testimonies(Option<BTreeMap<usize, Option<Heard>>>);

struct Heard {
    testimony: Testimony,
    asked: Time,
    /// When this very process was first heard.
    known_since: Time,
}

impl Manager {
    /// Names all the other managers. [`Self::expect_peers`] does this too.
    pub fn expect_testimonies(&mut self, others: impl Iterator<Item = usize>) {
        self.testimonies = Testimonies(Some(others.map(|index| (index, None)).collect()));
    }

    /// A manager that refuses its map has evidence that its testimony would not show.
    pub fn testimony(&self) -> Option<Testimony> {
        let acted_on = self.session.acted_on().map(|it| (it.revision, it.writer.0));
        self.session
            .refusal()
            .is_none()
            .then_some(Testimony { process: shuffle(self.entropy, 1), acted_on })
    }

    /// What another manager answered, to a question that was sent at `asked`.
    pub fn handle_testimony(&mut self, now: Time, from: usize, asked: Time, testimony: Testimony) {
        if let Some(heard) = self.testimonies.0.as_mut().and_then(|all| all.get_mut(&from)) {
            let same = heard.as_ref().filter(|it| it.testimony.process == testimony.process);
            let earlier = same.map(|it| it.known_since);
            *heard = Some(Heard { testimony, asked, known_since: earlier.unwrap_or(now) });
            if earlier.is_none() {
                let shards = Vec::from_iter(self.view(now).reports().map(|(shard, _)| shard));
                shards.into_iter().for_each(|shard| self.date_reports(now, shard));
            }
        }
    }

    pub(super) fn was_silence_harmless(&self) -> bool {
        let (Some(silence), Some(all)) = (self.session.silence(), &self.testimonies.0) else {
            return false;
        };
        all.values().all(|heard| {
            heard.as_ref().is_some_and(|Heard { testimony, asked, known_since }| {
                *known_since <= silence.start
                    && *asked >= silence.end
                    && testimony.acted_on.is_none_or(|it| self.is_in_map(it))
            })
        })
    }

    /// Whether most managers, asked after `since`, had followed this map as far as `revision`. None of
    /// those can act on a fork without restarting, and then the drives must confirm that fork.
    pub(super) fn do_most_managers_follow(&self, revision: Revision, since: Time) -> bool {
        let Some(others) = &self.testimonies.0 else { return false };
        let followers = others.values().flatten().filter(|it| self.follows(it, revision, since));
        2 * (1 + followers.count()) > 1 + others.len()
    }

    /// Like [`Self::managers_run_since`], but of those that had.
    pub(super) fn followers_run_since(&self, revision: Revision, since: Time) -> Option<Time> {
        self.testimonies.0.as_ref()?;
        self.enough_run_since(|it| self.follows(it, revision, since))
    }

    /// Since when so many managers remember what they have acted on that the rest could endorse no drop.
    /// `None` if too many have fallen silent.
    pub(super) fn managers_run_since(&self, now: Time) -> Option<Time> {
        self.enough_run_since(|it| now - it.asked < TESTIMONY_DUE)
    }

    /// A manager can testify only about drives that have been heard since it started. A report that
    /// follows the answer to a ping shows that.
    pub(super) fn date_reports(&mut self, now: Time, shard: ShardId) {
        let others = self.testimonies.0.iter().flat_map(BTreeMap::values).flatten();
        let newest = others.map(|it| it.known_since).max();
        if newest.is_some_and(|since| self.fleet.needs_a_ping(shard, since)) {
            self.send(Endpoint::Shard(shard), Message::ping(now));
        }
    }

    /// That is at least half of them. This one counts too, since it has heard no drive before it started.
    fn enough_run_since(&self, counts: impl Fn(&Heard) -> bool) -> Option<Time> {
        let others = || self.testimonies.0.iter().flat_map(BTreeMap::values);
        let starts = others().flatten().filter(|it| counts(it)).map(|it| it.known_since);
        let mut starts = Vec::from_iter(starts.chain([Time::default()]));
        starts.sort_unstable();
        starts.get(others().count() / 2).copied()
    }

    fn follows(&self, heard: &Heard, revision: Revision, since: Time) -> bool {
        let acted_on = heard.testimony.acted_on.filter(|_| heard.asked > since);
        acted_on.is_some_and(|it| it.0 >= revision && self.is_in_map(it))
    }

    fn is_in_map(&self, (revision, writer): (Revision, u64)) -> bool {
        self.map.versions.contains(MapVersion { revision, writer: WriterId(writer) })
    }
}
