//! Flushes that cannot be answered yet.
//!
//! Invariant: a flush reads state and consumes none. It is answered once every write acknowledged
//! before it is durable, the groups that took writes since the last flush have sent fresh word, and
//! every other group has given a recent sign of serving. If none took any, it needs word from any one.
//! A flush that merely repeats the last one needs word from after that one's answer.

use std::collections::VecDeque;

use holdfast_block::{Time, VolumeId};
use holdfast_wire::stream::FRESH_FOR;
use smallvec::SmallVec;

use super::stripes::Stripes;
use crate::context::{Context, Rare};
use crate::retention::{Mark, Retention};
use crate::stream::{Arrival, Caller};
use crate::{Answer, Error};

/// What a waiting flush is charged.
const FLUSH_BYTES: usize = 256;

struct Flush {
    caller: Caller,
    needs: Mark,
    arrival: Arrival,
    /// The positions of the streams that it needs fresh word on. If there are none, any one will do.
    stripes: SmallVec<[usize; 4]>,
}

impl Flush {
    /// An export has no groups, and nothing to save.
    fn has_word(&self, streams: &Stripes) -> bool {
        if self.stripes.is_empty() && !streams.is_empty() {
            return streams.any_has_word_for(self.arrival);
        }
        self.stripes.iter().all(|&stripe| streams[stripe].has_word_for(self.arrival))
    }

    fn borrow_word(&self, cx: &mut Context, streams: &mut Stripes) -> bool {
        streams.is_empty() || streams.borrow_word(cx, self.arrival)
    }
}

/// The volume's place among those that check for flushes which have nothing to save.
enum Turn {
    None,
    Awaited,
    /// It lasts until the flush of this number has been answered.
    UsedFor(u64),
}

/// In order of arrival. A later flush needs all that an earlier one does, so only the first is
/// ever looked at.
pub struct Flushes {
    volume: VolumeId,
    queue: VecDeque<Flush>,
    /// Where the last commit turned. A clean flush that waits behind it does the same, so that they can share a check.
    last_stripe: usize,
    /// The number of the last flush that followed a write.
    last_commit: u64,
    last_answered_at: Time,
    turn: Turn,
}

impl Flushes {
    pub fn new(volume: VolumeId) -> Self {
        Self {
            volume,
            queue: VecDeque::new(),
            last_stripe: 0,
            last_commit: 0,
            last_answered_at: Time(0),
            turn: Turn::None,
        }
    }

    pub fn push(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        retention: &Retention,
        streams: &mut Stripes,
    ) {
        let needs = retention.mark();
        assert!(
            self.queue.back().is_none_or(|last| last.needs <= needs),
            "a later flush needs less"
        );
        let is_relayed = matches!(caller, Caller::Visitor(_));
        let stripes = streams.take_written();
        let within = match stripes.is_empty() && self.queue.is_empty() {
            true => FRESH_FOR.min(cx.now - self.last_answered_at),
            false => FRESH_FOR,
        };
        let arrival = Arrival { number: cx.next_number(), at: cx.now, within, is_relayed };
        for &stripe in &stripes {
            streams[stripe].seek_word(cx, arrival);
            (self.last_stripe, self.last_commit) = (stripe, arrival.number);
        }
        let flush = Flush { caller, needs, arrival, stripes };
        // An earlier flush may have taken the writes that this one was sent for.
        let may_commit = self.queue.front().is_some_and(|it| it.arrival.number <= self.last_commit);
        if flush.stripes.is_empty() && !flush.borrow_word(cx, streams) && may_commit {
            streams[self.last_stripe].seek_word(cx, arrival);
        }
        self.queue.push_back(flush);
    }

    pub fn answer_ready(&mut self, cx: &mut Context, retention: &Retention, streams: &mut Stripes) {
        while let Some(flush) = self.queue.front()
            && retention.has_released(flush.needs)
        {
            let vouched = streams.all_vouch_for(cx, flush.arrival.at);
            if !vouched {
                cx.rare.count(Rare::FlushDoubted);
                break;
            }
            if !flush.has_word(streams) {
                break;
            }
            flush.caller.answer(cx, Ok(Answer::Done));
            self.queue.pop_front();
            self.last_answered_at = cx.now;
        }
        self.take_turns(cx, streams);
    }

    fn take_turns(&mut self, cx: &mut Context, streams: &mut Stripes) {
        if let Turn::UsedFor(number) = self.turn
            && self.queue.front().is_none_or(|it| it.arrival.number > number)
        {
            cx.idle_checks.give_back(self.volume);
            self.turn = Turn::None;
        }
        if matches!(self.turn, Turn::None) && self.needs_turn(streams) {
            self.turn = Turn::Awaited;
            if cx.idle_checks.try_take(cx.now, self.volume) {
                self.use_turn(cx, streams);
            }
        }
    }

    fn needs_turn(&self, streams: &Stripes) -> bool {
        self.queue.front().is_some_and(|it| it.stripes.is_empty() && !it.has_word(streams))
    }

    /// One check serves all the flushes that are waiting. A write's report may have served them meanwhile.
    pub fn use_turn(&mut self, cx: &mut Context, streams: &mut Stripes) {
        let Some(last) = self.queue.back().filter(|_| self.needs_turn(streams)) else {
            self.turn = Turn::None;
            return cx.idle_checks.give_back(self.volume);
        };
        self.turn = Turn::UsedFor(last.arrival.number);
        streams.favourite().check(cx, last.arrival);
    }

    pub fn fail_all(&mut self, cx: &mut Context, error: Error) {
        self.queue.drain(..).for_each(|flush| flush.caller.answer(cx, Err(error)));
    }

    pub fn count(&self) -> usize {
        self.queue.len()
    }

    pub fn used_bytes(&self) -> usize {
        self.queue.len() * FLUSH_BYTES
    }

    pub fn shrink(&mut self) {
        self.queue.shrink_to_fit();
    }
}
