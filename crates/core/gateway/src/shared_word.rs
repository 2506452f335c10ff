//! What a lane knows of groups and their shards, so that word which one stream has had serves others.
//!
//! Invariant: word of a shard speaks for a group only under the [`Stint`] that the group's own primary
//! has given for it, in the same epoch, and only beside such word of all the group's other shards.
//! What is merely expected decides who waits, and never who is answered.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use holdfast_block::{Epoch, GroupId, Time};
use holdfast_wire::peer::Stint;
use holdfast_wire::stream::Stints;
use rustc_hash::FxHashMap;

use crate::timers::StreamKey;

const ANSWERS_AVERAGED: u32 = 32;
const LEAST_PATIENCE: Duration = Duration::from_millis(1);
const MOST_PATIENCE: Duration = Duration::from_millis(25);
/// What is older may be forgotten, which costs one check.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// A group, in the epoch that a stream is open in.
pub type Place = (GroupId, Epoch);

#[derive(Default)]
pub struct SharedWord {
    groups: FxHashMap<GroupId, Group>,
    shards: FxHashMap<Stint, Shard>,
    woken: Vec<StreamKey>,
    /// From a question to its answer.
    mean: Duration,
    entries_after_sweep: usize,
}

#[derive(Default)]
struct Group {
    epoch: Epoch,
    as_of: Time,
    stints: Stints,
}

#[derive(Default)]
struct Shard {
    /// It has had the stint at this time, or since.
    heard: Option<Time>,
    /// An answer that is on its way should bring word as of this time.
    expected: Option<Time>,
    /// When a check was sent that is still under way. Its word may be older than that.
    checked_at: Option<Time>,
    /// Each with the oldest word that is of use to it.
    listeners: BinaryHeap<Reverse<(Time, StreamKey)>>,
}

impl Shard {
    fn wake(&mut self, up_to: Time, woken: &mut Vec<StreamKey>) {
        while let Some(&Reverse((_, key))) = self.listeners.peek().filter(|it| it.0.0 <= up_to) {
            self.listeners.pop();
            woken.push(key);
        }
    }
}

impl SharedWord {
    fn group(&self, (id, epoch): Place) -> Option<&Group> {
        self.groups.get(&id).filter(|it| it.epoch == epoch)
    }

    fn stints(&self, place: Place) -> Stints {
        self.group(place).map(|it| it.stints).unwrap_or_default()
    }

    /// The copies have all been there at the time that this returns, which is `needed` or later.
    pub fn since(&self, place: Place, needed: Time) -> Option<Time> {
        let group = self.group(place)?;
        let heard = |stint| self.shards.get(stint)?.heard.filter(|&at| at >= needed);
        let mut shards = group.stints.all().iter().map(heard);
        let of_shards = shards
            .next()
            .and_then(|first| shards.try_fold(first?, |oldest, at| Some(oldest.min(at?))));
        of_shards.max(Some(group.as_of).filter(|&at| at >= needed))
    }

    /// The group has answered what was sent at `sent_at`, with word of that `age`.
    pub fn note(&mut self, now: Time, place: Place, (sent_at, age): (Time, Duration), new: Stints) {
        self.mean = self.mean - self.mean / ANSWERS_AVERAGED + (now - sent_at) / ANSWERS_AVERAGED;
        self.sweep(now);
        let (as_of, (id, epoch)) = (sent_at.earlier_by(age), place);
        let group = self.groups.entry(id).or_default();
        if epoch > group.epoch {
            *group = Group { epoch, ..Group::default() };
        }
        if epoch < group.epoch {
            return;
        }
        group.as_of = group.as_of.max(as_of);
        if !new.all().is_empty() && new != group.stints {
            let old = std::mem::replace(&mut group.stints, new);
            for ended in old.all().iter().filter(|it| !new.all().contains(it)) {
                let Some(shard) = self.shards.get_mut(ended) else { continue };
                (shard.expected, shard.checked_at) = (None, None);
                shard.wake(now, &mut self.woken);
            }
        }
        for &stint in new.all() {
            let shard = self.shards.entry(stint).or_default();
            shard.heard = shard.heard.max(Some(as_of));
            shard.wake(as_of, &mut self.woken);
        }
    }

    /// Something has been sent to the group whose answer should soon bring word as of that time.
    pub fn expect(&mut self, place: Place, as_of: Time) {
        for &stint in self.stints(place).all() {
            let shard = self.shards.entry(stint).or_default();
            shard.expected = shard.expected.max(Some(as_of));
        }
    }

    /// Give what this returns to [`Self::end_check`].
    pub fn begin_check(&mut self, now: Time, place: Place, within: Duration) -> Stints {
        self.expect(place, now.earlier_by(within));
        let (stints, overdue) = (self.stints(place), now.earlier_by(self.patience()));
        for &stint in stints.all() {
            let checked_at = &mut self.shards.entry(stint).or_default().checked_at;
            *checked_at = checked_at.filter(|&at| at > overdue).or(Some(now));
        }
        stints
    }

    pub fn end_check(&mut self, now: Time, stints: Stints, sent_at: Time) {
        for stint in stints.all() {
            if let Some(shard) = self.shards.get_mut(stint)
                && shard.checked_at.take_if(|at| *at == sent_at).is_some()
            {
                shard.wake(now, &mut self.woken);
            }
        }
    }

    /// If all the word that the group lacks is on its way, a shard to listen for. A flush that has
    /// nothing to save `can_wait` for any check of those shards, and then share the next.
    pub fn coming(&self, now: Time, place: Place, needed: Time, can_wait: bool) -> Option<Stint> {
        let (mut lacking, overdue) = (None, now.earlier_by(self.patience()));
        for stint in self.group(place)?.stints.all() {
            let shard = self.shards.get(stint)?;
            if shard.heard < Some(needed) {
                let is_checked = can_wait && shard.checked_at > Some(overdue);
                (is_checked || shard.expected >= Some(needed)).then_some(())?;
                lacking = Some(*stint);
            }
        }
        lacking
    }

    /// It is woken by word as of `needed`, or if that turns out not to be on its way.
    pub fn listen(&mut self, stint: Stint, needed: Time, listener: StreamKey) {
        self.shards.entry(stint).or_default().listeners.push(Reverse((needed, listener)));
    }

    /// How long another stream's answer is waited for. That one may be stuck for reasons of its own.
    pub fn patience(&self) -> Duration {
        (self.mean * 2).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    pub fn next_woken(&mut self) -> Option<StreamKey> {
        self.woken.pop()
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        (!self.woken.is_empty()).then_some(now)
    }

    fn sweep(&mut self, now: Time) {
        if self.groups.len() + self.shards.len() > 2 * self.entries_after_sweep + 64 {
            let oldest = now.earlier_by(KEPT_FOR);
            self.groups.retain(|_, it| it.as_of >= oldest);
            self.shards.retain(|_, it| it.heard.max(it.expected) >= Some(oldest));
            self.entries_after_sweep = self.groups.len() + self.shards.len();
        }
    }
}
