//! A second opinion on a peer that has gone quiet: a sample of the other peers are pinged, and asked whether
//! they still hear from its server.
//!
//! Invariant: the answers can only lengthen the wait for a peer up to the long silence, so a peer that
//! lies about what it has heard delays a failover no more than one that says nothing. Another shard's call
//! can halve our wait, but nobody is given up without having missed our own.

use std::hash::BuildHasher;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ServerId, ShardId};
use holdfast_wire::Message;
use rustc_hash::FxBuildHasher;

use super::{Link, Links};
use crate::config::Timing;
use crate::context::Post;

/// More than a rack's servers. When even more are missing, the fault is probably our own.
const MOST_MISSING: usize = 64;
/// So many peers are asked besides those that are missing, however large the fleet.
const SAMPLE: usize = 24;

impl Links {
    pub(super) fn call_the_roll(&mut self, now: Time, timing: &Timing, post: &mut Post) {
        self.roll_call = now;
        let is_missing = |link: &Link| {
            !link.is_given_up && link.owed_for(now) >= self.short_silence(link, now, timing) / 4
        };
        let missing = self.peers.iter().filter(|(_, link)| is_missing(link));
        let mut missing: Vec<_> = missing.map(|(shard, _)| shard.server).collect();
        missing.sort_unstable();
        missing.dedup();
        missing.truncate(MOST_MISSING);
        let is_overdue =
            |link: &Link| link.owed_for(now) >= self.short_silence(link, now, timing) / 2;
        let overdue = self.peers.iter().filter(|(_, link)| is_overdue(link));
        let mut overdue = Vec::from_iter(overdue.map(|(shard, _)| shard.server));
        overdue.sort_unstable();
        self.note_missing(now, &overdue, timing);
        let in_touch = self.peers.iter().filter(|(_, link)| link.is_in_touch());
        let mut sample = Vec::from_iter(in_touch.map(|(&shard, _)| shard));
        if sample.len() > SAMPLE {
            sample.select_nth_unstable_by_key(SAMPLE, |it| FxBuildHasher.hash_one((now.0, it)));
            sample.truncate(SAMPLE);
        }
        for (&shard, link) in self.peers.iter_mut().filter(|(_, link)| link.is_in_touch()) {
            if sample.contains(&shard) {
                link.sampled = now;
            } else if missing.binary_search(&shard.server).is_err() {
                continue;
            }
            link.ask(now, shard, Message::RollCall { sent: now.0, missing: missing.clone() }, post);
        }
    }

    fn note_missing(&mut self, now: Time, missing: &[ServerId], timing: &Timing) {
        for (shard, link) in &mut self.peers {
            if missing.binary_search(&shard.server).is_ok() && !link.is_missed(now, timing) {
                link.missed = now;
            }
        }
    }

    /// Says which of the missing servers have lately spoken to us, and then answers as to a ping.
    pub fn answer_roll_call(
        &mut self,
        (sent, now): (u64, Time),
        caller: ShardId,
        missing: &[ServerId],
        timing: &Timing,
        post: &mut Post,
    ) {
        self.note_missing(now, missing, timing);
        let is_recent = |link: &Link| now - link.heard < timing.silence;
        let recent = self.peers.iter().filter(|(_, link)| is_recent(link));
        let asked_for = recent.filter(|(it, _)| missing.binary_search(&it.server).is_ok());
        let mut servers: Vec<_> =
            asked_for.map(|(it, link)| (it.server, now - link.heard)).collect();
        servers.sort_unstable();
        servers.dedup_by_key(|&mut (server, _)| server);
        if !servers.is_empty() {
            post.send(Endpoint::Shard(caller), None, Message::Heard { sent, servers });
        }
        post.send(Endpoint::Shard(caller), None, Message::Pong { sent });
        // In an overload, a server that is only late would otherwise have no reason to speak to us.
        if self.is_congested(timing) {
            let is_missing = |it: &ShardId| missing.binary_search(&it.server).is_ok();
            let in_touch = self.peers.iter().filter(|(_, link)| link.is_in_touch());
            for shard in Vec::from_iter(in_touch.map(|(&it, _)| it).filter(is_missing)) {
                self.look_in_on(now, shard, post);
            }
        }
    }

    /// Each span is counted back from our own question, so a slow answer makes nobody seem more alive.
    pub fn handle_heard(&mut self, now: Time, sent: Time, servers: &[(ServerId, Duration)]) {
        for (shard, link) in self.peers.iter_mut().filter(|(_, link)| link.owed_since.is_some()) {
            if let Some((_, ago)) = servers.iter().find(|(server, _)| *server == shard.server) {
                let ago = u64::try_from(ago.as_nanos()).unwrap_or(u64::MAX);
                let heard = Time(sent.min(now).0.saturating_sub(ago));
                link.heard_by_others = link.heard_by_others.max(heard);
            }
        }
    }

    /// Whether the shard's whole server has missed the last roll call, nobody has heard from it, and a
    /// fair share of the others have answered as quickly as usual. With three racks, half of our peers
    /// can fall silent together.
    pub(super) fn missed_roll_call(
        &self,
        shard: ShardId,
        short_silence: Duration,
        timing: &Timing,
    ) -> bool {
        if self.roll_call - self.peers[&shard].heard_by_others < short_silence / 4 {
            return false;
        }
        let (mut asked, mut answered) = (0, 0);
        for (other, link) in self.peers.iter().filter(|(_, link)| link.is_in_touch()) {
            let has_answered = link.echoed >= self.roll_call;
            let is_usual = |(_, took)| timing.short_silence(took) <= short_silence;
            let is_quick = link.round_trip.is_some_and(is_usual);
            if other.server == shard.server && has_answered {
                return false;
            }
            // Those that were asked only because they are missing are no sample of the fleet.
            if other.server != shard.server && link.sampled == self.roll_call {
                (asked, answered) = (asked + 1, answered + usize::from(has_answered && is_quick));
            }
        }
        answered > 0 && answered * 3 >= asked
    }
}

impl Link {
    fn is_missed(&self, now: Time, timing: &Timing) -> bool {
        let heard = self.heard.max(self.heard_by_others).max(self.echoed);
        self.missed > heard && now - self.missed < timing.silence
    }

    /// Whether half a short silence has passed since a roll call, which comes after the first half. Whoever
    /// comes to need that server only now does not wait the whole of another.
    pub(super) fn has_long_been_missed(&self, now: Time, short: Duration, timing: &Timing) -> bool {
        let is_unheard = now - self.heard.max(self.heard_by_others) > short;
        self.is_missed(now, timing) && now - self.missed > short / 2 && is_unheard
    }

    /// One roll call serves all peers that had been quiet for a while when it was made. In an overload
    /// it convicts nobody, but shows that the idle peers are slow too.
    ///
    /// What others have heard may have been a server's last words, so they are asked again. Once they
    /// have heard it long after it stopped answering us, the fault is in our own connection.
    pub(super) fn needs_roll_call(&self, now: Time, short: Duration, last_call: Time) -> bool {
        let quiet_for = self.owed_for(now).min(now - self.heard_by_others);
        let is_surely_there = self.owed_for(self.heard_by_others) > short / 2;
        !self.is_given_up
            && !is_surely_there
            && quiet_for >= short / 2
            && (now - last_call) + short / 4 > quiet_for
    }
}
