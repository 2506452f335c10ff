//! Flushes that cannot be answered yet.
//!
//! Invariant: a flush reads state and consumes none. It is answered once every write acknowledged
//! before it is durable, and every group has given a recent sign of serving.

use std::collections::VecDeque;

use holdfast_block::Time;

use super::requests::Caller;
use crate::context::{Context, Rare};
use crate::retention::{Mark, Retention};
use crate::stream::Stream;
use crate::{Answer, Error};

/// What a waiting flush is charged.
const FLUSH_BYTES: usize = 256;

struct Flush {
    caller: Caller,
    needs: Mark,
    asked_at: Time,
}

/// In order of arrival. A later flush needs all that an earlier one does, so only the first is
/// ever looked at.
#[derive(Default)]
pub struct Flushes(VecDeque<Flush>);

impl Flushes {
    pub fn push(&mut self, cx: &mut Context, caller: Caller, retention: &Retention) {
        let needs = retention.mark();
        assert!(self.0.back().is_none_or(|last| last.needs <= needs), "a later flush needs less");
        self.0.push_back(Flush { caller, needs, asked_at: cx.now });
    }

    pub fn answer_ready(&mut self, cx: &mut Context, retention: &Retention, streams: &[Stream]) {
        while let Some(flush) = self.0.front()
            && retention.has_released(flush.needs)
        {
            let vouched = streams.iter().all(|stream| stream.vouches_for(cx, flush.asked_at));
            if !vouched {
                return cx.rare.count(Rare::FlushDoubted);
            }
            flush.caller.answer(cx, Ok(Answer::Done));
            self.0.pop_front();
        }
    }

    pub fn fail_all(&mut self, cx: &mut Context, error: Error) {
        self.0.drain(..).for_each(|flush| flush.caller.answer(cx, Err(error)));
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn used_bytes(&self) -> usize {
        self.0.len() * FLUSH_BYTES
    }

    pub fn shrink(&mut self) {
        self.0.shrink_to_fit();
    }
}
