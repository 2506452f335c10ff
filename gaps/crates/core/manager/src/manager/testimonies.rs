//! What the other managers say that they have acted on.
//!
//! etcd may have lost a change, or another etcd may have one that this one lacks. But nothing is done on
//! a change's word unless some manager has acted on it, and each remembers the newest version that it has
//! acted on for as long as it runs. The crate's README has the argument.
//!
//! Invariant: a testimony is dated by its question, and counts only while the map contains its version.
//! Majorities are those of the map's council, whatever the cluster file lists.
//! A silence of etcd counts as harmless only if every other manager has run since before it began, has
//! been asked since it ended, and has acted on nothing that the map lacks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ManagerId, ShardId, Vote};
use holdfast_wire::Message;
use holdfast_wire::control::Testimony;

use super::Manager;
use crate::api;
use crate::etcd::Revision;
use crate::mirror::{Council, Managers, address_digest, shuffle};
use crate::peers::Peers;

/// Managers that run have testified long before this.
pub const TESTIMONY_DUE: Duration = Duration::from_secs(5);
/// Between questions that nothing waits for.
const PERIOD: Duration = Duration::from_millis(500);
/// The others' mirrors are usually no further behind. It doubles while they are.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
/// One that has not testified for this long would hold up a call.
const OUT_OF_REACH: Duration = Duration::from_secs(2);
const MOST_KEPT: usize = 8;

#[derive(Default)]
pub struct Testimonies {
    own: Option<ManagerId>,
    /// Each one's last that the map contained, and any later ones, since the mirror may always be a little
    /// behind the latest. `None` if it is not known who the others are.
    others: Option<BTreeMap<ManagerId, VecDeque<Heard>>>,
    asked_at: Time,
    /// Until the next question, if something waits.
    pause: Duration,
}

struct Heard {
    testimony: Testimony,
    asked: Time,
    /// When this very process was first heard.
    known_since: Time,
}

impl Testimonies {
    /// Has the others asked at once. Gives a time that no earlier question bears, and that one will.
    pub fn call_for(&mut self, now: Time) -> Time {
        self.pause = Duration::ZERO;
        now.max(self.asked_at + Duration::from_nanos(1))
    }

    pub fn others(&self) -> impl Iterator<Item = ManagerId> {
        self.others.iter().flat_map(BTreeMap::keys).copied()
    }

    fn each(&self) -> impl Iterator<Item = &VecDeque<Heard>> {
        self.others.iter().flat_map(BTreeMap::values)
    }

    /// None, unless they are from that address.
    fn of(&self, id: ManagerId, address: &str) -> impl Iterator<Item = &Heard> {
        let (kept, address) =
            (self.others.as_ref().and_then(|it| it.get(&id)), address_digest(address));
        kept.into_iter().flatten().filter(move |it| it.testimony.address == address)
    }
}

impl Manager {
    /// Names every manager, of which this is number `own`, and every etcd member.
    pub fn expect_peers(&mut self, own: usize, addresses: BTreeMap<api::Peer, String>) {
        self.expect_managers(
            own,
            addresses.iter().filter_map(|(&peer, address)| match peer {
                api::Peer::Manager(index) => Some((index, address.clone())),
                _ => None,
            }),
        );
        self.fleet.peers = Peers::new(own, addresses);
    }

    /// What one of those answered, to a question that was sent at `asked`.
    pub fn handle_probe(&mut self, peer: api::Peer, asked: Time, mut state: api::PeerState) {
        if matches!(peer, api::Peer::Manager(it) if !self.has_testified_lately(it, asked))
            && state.condition == api::PeerCondition::Ready
        {
            state = api::PeerCondition::Silent
                .because("it answers on its HTTP port, but not on its wire port");
        }
        self.fleet.peers.hear(peer, asked, state);
    }

    /// Names every manager in the cluster file, with its address. [`Self::expect_peers`] does this too.
    pub fn expect_managers(&mut self, own: usize, all: impl Iterator<Item = (usize, String)>) {
        let all = Managers::from_iter(all.map(|(index, it)| (ManagerId(index as u16), it)));
        let own = ManagerId(own as u16);
        let mut known = self.testimonies.others.take().unwrap_or_default();
        let others = all.keys().filter(|&&id| id != own);
        let others = others.map(|&id| (id, known.remove(&id).unwrap_or_default()));
        (self.testimonies.own, self.testimonies.others) = (Some(own), Some(others.collect()));
        self.fleet.listed = Council::of(all);
    }

    fn council(&self) -> &Council {
        self.map.council.as_ref().unwrap_or(&self.fleet.listed)
    }

    fn own_place(&self) -> Option<(ManagerId, &str)> {
        let own = self.testimonies.own?;
        Some((own, self.fleet.listed.members.get(&own)?))
    }

    /// For servers, which add up the managers' words themselves.
    pub(super) fn vote(&self) -> Vote {
        self.own_place().map_or(Vote::default(), |(id, it)| self.council().vote_of(id, it))
    }

    pub(super) fn is_most_by_itself(&self) -> bool {
        self.is_true_of_most(|_| false)
    }

    fn is_true_of_most(&self, counts: impl Fn(&Heard) -> bool) -> bool {
        self.most_run_since(self.council(), counts).is_some()
    }

    /// Whether most of such a council follow this map, and have the same managers in their cluster files.
    pub(super) fn do_most_list_the_same(&self, now: Time, council: &Council) -> bool {
        let agrees =
            |it: &Heard| self.lists_the_same(now, it) && self.follows(it, 0, Time::default());
        self.most_run_since(council, agrees).is_some()
    }

    /// Of those that it lists. They need not have a map yet.
    pub(super) fn do_most_run_with_this_file(&self, now: Time) -> bool {
        self.most_run_since(&self.fleet.listed, |it| self.lists_the_same(now, it)).is_some()
    }

    fn lists_the_same(&self, now: Time, heard: &Heard) -> bool {
        heard.testimony.listed == self.fleet.listed.digest() && now - heard.asked < OUT_OF_REACH
    }

    /// Why a caller had better try another manager, if it had.
    pub fn unreadiness(&self, now: Time) -> Option<String> {
        self.hindrance(now).or_else(|| {
            let is_alone = !self.is_true_of_most(|it| now - it.asked < OUT_OF_REACH);
            is_alone.then(|| "This manager reaches too few of the others.".to_owned())
        })
    }

    pub(super) fn has_testified_lately(&self, manager: usize, now: Time) -> bool {
        let kept =
            self.testimonies.others.as_ref().and_then(|it| it.get(&ManagerId(manager as u16)));
        kept.and_then(VecDeque::back).is_some_and(|it| now - it.asked < OUT_OF_REACH)
    }

    pub(super) fn testimonies_wake_at(&self) -> Option<Time> {
        let Testimonies { asked_at, pause, .. } = self.testimonies;
        let is_awaited =
            pause.is_zero() || self.answers.are_held() || self.announcements.tasks_held() > 0;
        let pause = if is_awaited { pause.max(Duration::from_nanos(1)) } else { PERIOD };
        self.testimonies.others().next().map(|_| asked_at + pause)
    }

    pub(super) fn ask_for_testimonies(&mut self, now: Time) {
        if self.testimonies_wake_at().is_none_or(|at| now < at) {
            return;
        }
        let Testimonies { others, asked_at, pause, .. } = &mut self.testimonies;
        (*asked_at, *pause) = (now, (*pause * 2).clamp(FIRST_PAUSE, PERIOD));
        for other in Vec::from_iter(others.iter().flat_map(BTreeMap::keys).copied()) {
            self.send(Endpoint::Manager(other), Message::Testify { sent: now.0 });
        }
    }

    /// A manager that refuses its map has evidence that its testimony would not show.
    pub(super) fn testify(&mut self, to: Endpoint, sent: u64) {
        if self.session.refusal().is_none() {
            let testimony = Testimony {
                process: shuffle(self.entropy, 1),
                acted_on: self.session.acted_on(),
                address: self.own_place().map_or(0, |(_, address)| address_digest(address)),
                listed: self.fleet.listed.digest(),
            };
            self.send(to, Message::Testimony { sent, testimony });
        }
    }

    /// What another manager answered, to a question that was sent at `asked`.
    pub(super) fn handle_testimony(
        &mut self,
        now: Time,
        from: ManagerId,
        asked: Time,
        testimony: Testimony,
    ) {
        let kept = self.testimonies.others.as_mut().and_then(|all| all.get_mut(&from));
        let Some(kept) = kept.filter(|it| it.back().is_none_or(|last| last.asked < asked)) else {
            return;
        };
        kept.retain(|it| it.testimony.process == testimony.process);
        let earlier = kept.back().map(|it| it.known_since);
        kept.truncate(MOST_KEPT - 1);
        kept.push_back(Heard { testimony, asked, known_since: earlier.unwrap_or(now) });
        let is_in_map =
            |it: &Heard| it.testimony.acted_on.is_none_or(|it| self.map.versions.contains(it));
        kept.drain(..kept.iter().rposition(is_in_map).unwrap_or(0));
        self.announcements.has_news = true;
        if earlier.is_none() {
            let shards = Vec::from_iter(self.view(now).reports().map(|(shard, _)| shard));
            shards.into_iter().for_each(|shard| self.date_reports(now, shard));
        }
    }

    pub(super) fn was_silence_harmless(&self) -> bool {
        let (Some(silence), Some(all)) = (self.session.silence(), &self.testimonies.others) else {
            return false;
        };
        let are_all_asked = self.council().lists() == [&self.fleet.listed.members; 2];
        are_all_asked
            && all.keys().all(|id| {
                self.testimonies.of(*id, &self.fleet.listed.members[id]).last().is_some_and(
                    |Heard { testimony, asked, known_since }| {
                        *known_since <= silence.start
                            && *asked >= silence.end
                            && testimony.acted_on.is_none_or(|it| self.map.versions.contains(it))
                    },
                )
            })
    }

    /// Whether most managers, asked at `since` or later, had followed this map as far as `revision`, and
    /// acted on nothing that it lacks. None of those can act on a map without that revision unless it
    /// restarts, and then the drives must confirm that map.
    pub(super) fn do_most_managers_follow(&self, revision: Revision, since: Time) -> bool {
        self.is_true_of_most(|it| self.follows(it, revision, since))
    }

    pub(super) fn knows_the_managers(&self) -> bool {
        self.testimonies.others.is_some()
    }

    /// Like [`Self::managers_run_since`], but of those that had.
    pub(super) fn followers_run_since(&self, revision: Revision, since: Time) -> Option<Time> {
        self.testimonies.others.as_ref()?;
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
        let newest = self.testimonies.each().flatten().map(|it| it.known_since).max();
        let newest = newest.max(self.councils.changed_at());
        if newest.is_some_and(|since| self.fleet.needs_a_ping(shard, since)) {
            self.send(Endpoint::Shard(shard), Message::ping(now));
        }
    }

    fn enough_run_since(&self, counts: impl Fn(&Heard) -> bool) -> Option<Time> {
        let since = self.most_run_since(self.council(), counts)?;
        Some(since.max(self.councils.changed_at().unwrap_or_default()))
    }

    /// `None` unless most of the council count. This one does if it is a member, and has heard no drive
    /// before it started.
    fn most_run_since(&self, council: &Council, counts: impl Fn(&Heard) -> bool) -> Option<Time> {
        let Some(own) = self.own_place() else { return Some(Time::default()) };
        let start = |(&id, address): (&ManagerId, &String)| match (id, address.as_str()) == own {
            true => Some(Time::default()),
            false => {
                self.testimonies.of(id, address).find(|it| counts(it)).map(|it| it.known_since)
            }
        };
        let [old, new] = council.lists().map(|list| {
            let mut starts = Vec::from_iter(list.iter().filter_map(start));
            starts.sort_unstable();
            starts.get(list.len() / 2).copied()
        });
        Some(old?.max(new?))
    }

    /// One that has acted on nothing may have restarted, and forgotten.
    fn follows(&self, heard: &Heard, revision: Revision, since: Time) -> bool {
        let acted_on = heard.testimony.acted_on.filter(|_| heard.asked >= since);
        acted_on.is_some_and(|it| it.revision >= revision && self.map.versions.contains(it))
    }
}
