//! What a group's copies have said, as evidence for a flush that they are still there.
//!
//! Invariant: word is dated from when the lane asked for it, and never from when it came. So an
//! answer that lay in a socket while the gateway was paused is not fresh. Word that the primary
//! already had is older still, by the age that it gives.

use std::time::Duration;

use holdfast_block::{Epoch, GroupId, Time};
use holdfast_map::ShardId;

/// When a flush arrived.
#[derive(Clone, Copy)]
pub struct Arrival {
    /// One of the lane's numbers, which tell what came first even if the clock cannot.
    pub number: u64,
    pub at: Time,
    /// How old word may be by then: at most [`holdfast_wire::stream::FRESH_FOR`].
    pub within: Duration,
    /// It came from another gateway, so only a check that is sent after it will do.
    pub is_relayed: bool,
}

impl Arrival {
    pub fn closely_follows(self, sent_at: Time) -> bool {
        !self.is_relayed && self.at - sent_at <= self.within
    }
}

#[derive(Clone, Copy, Default)]
pub struct Heard {
    /// The copies have all been there at this time, or since.
    as_of: Option<Time>,
    /// The latest check that was answered.
    checked: u64,
}

impl Heard {
    pub fn is_fresh_for(&self, flush: Arrival) -> bool {
        self.checked > flush.number || self.as_of.is_some_and(|at| flush.closely_follows(at))
    }
}

/// What stays true of a stream with nothing under way, for as long as it is left alone.
#[derive(Clone, Copy)]
pub struct Quiet {
    pub group: GroupId,
    pub epoch: Epoch,
    pub shard: ShardId,
    pub heard: Heard,
    /// It vouches for any flush that has come by then.
    pub vouches_until: Time,
}

/// Each `u64` is one of the lane's numbers.
#[derive(Default)]
pub struct Word {
    pub heard: Heard,
    /// The one that is under way, and when it was sent.
    checking: Option<(u64, Time)>,
    /// Word that is fresh for this is fresh for all the flushes that wait for a check.
    wanted: Option<Arrival>,
}

impl Word {
    pub fn as_of(&self) -> Option<Time> {
        self.heard.as_of
    }

    pub fn is_fresh_for(&self, flush: Arrival) -> bool {
        self.heard.is_fresh_for(flush)
    }

    pub fn note(&mut self, as_of: Time) {
        self.heard.as_of = self.heard.as_of.max(Some(as_of));
        self.wanted = self.wanted.filter(|&flush| !self.is_fresh_for(flush));
    }

    pub fn want_check(&mut self, flush: Arrival) {
        let is_relayed = flush.is_relayed || self.wanted.is_some_and(|it| it.is_relayed);
        self.wanted = Some(Arrival { is_relayed, ..flush });
    }

    /// One check is under way at a time, so the flushes that arrive meanwhile share it or the next.
    pub fn is_check_due(&self) -> bool {
        self.wanted.is_some() && self.checking.is_none()
    }

    /// Whether the check that is due is for a flush that follows no write of this lane's.
    pub fn is_check_idle(&self) -> bool {
        self.wanted.is_some_and(|it| it.is_relayed)
    }

    /// Returns how old the primary's word may be.
    pub fn note_check(&mut self, id: u64, now: Time) -> Duration {
        self.checking = Some((id, now));
        self.wanted.expect("a check is due").within
    }

    /// Returns when it was sent, if it is the one under way.
    pub fn note_checked(&mut self, id: u64, age: Duration) -> Option<Time> {
        let (_, sent_at) = self.checking.take_if(|(asked, _)| *asked == id)?;
        self.heard.checked = id;
        self.note(sent_at.earlier_by(age));
        Some(sent_at)
    }

    pub fn checking_since(&self) -> Option<Time> {
        self.checking.map(|(_, since)| since)
    }

    /// Its stream has ended.
    pub fn forget_check(&mut self) {
        self.checking = None;
    }
}
