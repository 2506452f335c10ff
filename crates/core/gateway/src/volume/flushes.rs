//! Flushes that cannot be answered yet.
//!
//! Invariant: a flush reads state and consumes none. It is answered once every write acknowledged
//! before it is durable, the groups that took writes since the last flush have sent fresh word, and
//! every other group has given a recent sign of serving. If none took any, it needs word from any one.

use std::collections::VecDeque;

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
    /// The positions of the streams that it needs fresh word on.
    stripes: SmallVec<[usize; 4]>,
}

/// In order of arrival. A later flush needs all that an earlier one does, so only the first is
/// ever looked at.
#[derive(Default)]
pub struct Flushes {
    queue: VecDeque<Flush>,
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
        let arrival = Arrival { number: cx.next_number(), at: cx.now, is_relayed };
        let mut stripes = streams.take_written();
        // An export has no groups, and nothing to save.
        if stripes.is_empty() {
            stripes.extend(streams.borrow_word(cx, arrival).or_else(|| streams.favourite()));
        }
        for &stripe in &stripes {
            streams[stripe].seek_word(cx, arrival);
        }
        self.queue.push_back(Flush { caller, needs, arrival, stripes });
    }

    pub fn answer_ready(&mut self, cx: &mut Context, retention: &Retention, streams: &mut Stripes) {
        while let Some(flush) = self.queue.front()
            && retention.has_released(flush.needs)
        {
            let vouched = streams.all_vouch_for(cx, flush.arrival.at);
            if !vouched {
                return cx.rare.count(Rare::FlushDoubted);
            }
            if !flush.stripes.iter().all(|&stripe| streams[stripe].has_word_for(flush.arrival)) {
                return;
            }
            flush.caller.answer(cx, Ok(Answer::Done));
            self.queue.pop_front();
        }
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
