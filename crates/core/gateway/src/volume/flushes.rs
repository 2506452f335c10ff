//! Flushes that cannot be answered yet.
//!
//! Invariant: a flush reads state and consumes none. It is answered once every write acknowledged
//! before it is durable, the groups that took writes since the last flush have sent fresh word, and
//! every other group has given a recent sign of serving. If none took any, it needs word from any one.
//! A flush that merely repeats the last one needs word from after that one's answer.

use std::collections::VecDeque;
use std::ops::Range;

use holdfast_block::Time;
use holdfast_wire::stream::FRESH_FOR;
use smallvec::SmallVec;

use super::stripes::Stripes;
use crate::context::{Context, Rare};
use crate::retention::{Mark, Retention};
use crate::stream::{Caller, Need};
use crate::{Answer, Error};

/// What a waiting flush is charged.
const FLUSH_BYTES: usize = 256;

struct Flush {
    caller: Caller,
    needs: Mark,
    arrived: Time,
    word: Need,
    /// The positions of the streams that it needs fresh word on. If there are none, any one will do.
    stripes: SmallVec<[usize; 4]>,
}

impl Flush {
    /// An export has no groups, and nothing to save.
    fn has_word(&self, cx: &Context, streams: &Stripes) -> bool {
        if self.stripes.is_empty() && !streams.is_empty() {
            return streams.any_has_word_for(cx, self.word);
        }
        self.stripes.iter().all(|&stripe| streams[stripe].has_word_for(self.word))
    }
}

/// In order of arrival. A later flush needs all that an earlier one does, so only the first is
/// ever looked at.
#[derive(Default)]
pub struct Flushes {
    queue: VecDeque<Flush>,
    /// Where the last commit turned. A clean flush that waits behind it does the same, so that they can share a check.
    last_stripe: usize,
    /// The number of the last flush that followed a write.
    last_commit: u64,
    last_answered_at: Time,
    /// The stream that was last asked on behalf of a flush with nothing to save.
    asked_idly: Option<usize>,
}

impl Flushes {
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
        let as_of = match stripes.is_empty() && self.queue.is_empty() {
            true => cx.now.earlier_by(FRESH_FOR).max(self.last_answered_at),
            false => cx.now.earlier_by(FRESH_FOR),
        };
        let word = Need { number: cx.next_number(), as_of, is_relayed };
        for &stripe in &stripes {
            streams[stripe].seek_word(cx, word);
            (self.last_stripe, self.last_commit) = (stripe, word.number);
        }
        let flush = Flush { caller, needs, arrived: cx.now, word, stripes };
        // An earlier flush may have taken the writes that this one was sent for.
        let may_commit = self.queue.front().is_some_and(|it| it.word.number <= self.last_commit);
        if may_commit && flush.stripes.is_empty() && !flush.has_word(cx, streams) {
            streams[self.last_stripe].seek_word(cx, word);
        }
        self.queue.push_back(flush);
    }

    pub fn answer_ready(&mut self, cx: &mut Context, retention: &Retention, streams: &mut Stripes) {
        let mut idle = None;
        while let Some(flush) = self.queue.front()
            && retention.has_released(flush.needs)
        {
            let vouched = streams.all_vouch_for(cx, flush.arrived);
            if !vouched {
                cx.rare.count(Rare::FlushDoubted);
            }
            if !flush.has_word(cx, streams) {
                idle = flush.stripes.is_empty().then_some(flush.word);
                break;
            }
            if !vouched {
                break;
            }
            flush.caller.answer(cx, Ok(Answer::Done));
            self.queue.pop_front();
            self.last_answered_at = cx.now;
        }
        self.ask_any(cx, idle, streams);
    }

    /// One stream at a time seeks word for the first flush, if any will do. Another takes over if it is in trouble.
    fn ask_any(&mut self, cx: &mut Context, need: Option<Need>, streams: &mut Stripes) {
        let asked = self.asked_idly.filter(|&it| streams[it].seeks_word_idly());
        let sound = asked.filter(|&it| streams[it].may_be_asked(cx));
        self.asked_idly = need.map(|need| {
            sound.or_else(|| streams.favourite(cx, need)).or(asked).unwrap_or(streams.len() - 1)
        });
        if let Some(stripe) = asked.filter(|&it| Some(it) != self.asked_idly) {
            streams[stripe].seek_word_idly(cx, None);
        }
        if let Some(stripe) = self.asked_idly.filter(|&it| Some(it) != asked) {
            streams[stripe].seek_word_idly(cx, need);
        }
    }

    /// Only the streams at these positions go on. The others' writes were all carried, and so are durable elsewhere.
    pub fn keep(&mut self, kept: Range<usize>) {
        let moved = |stripe: usize| kept.contains(&stripe).then(|| stripe - kept.start);
        for flush in &mut self.queue {
            flush.stripes = flush.stripes.iter().filter_map(|&it| moved(it)).collect();
        }
        (self.last_stripe, self.asked_idly) =
            (moved(self.last_stripe).unwrap_or(0), self.asked_idly.and_then(moved));
    }

    pub fn fail_all(&mut self, cx: &mut Context, error: Error) {
        self.asked_idly = None;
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
