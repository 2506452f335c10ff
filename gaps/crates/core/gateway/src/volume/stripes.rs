//! A volume's streams, one for each of its groups, and what a flush needs to know of them all.
//!
//! Most have done nothing since the last flush, and have left the cache. So a flush reads a short
//! summary of each that is **quiet**: it is open, has nothing under way, and has taken no write.
//!
//! Invariant: a summary is dropped before its stream can change, since no other way leads to one.

use std::hash::BuildHasher;
use std::ops::{Deref, Index, IndexMut};

use holdfast_block::Time;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::context::Context;
use crate::stream::{Arrival, Quiet, Stream};

#[derive(Default)]
pub struct Stripes {
    streams: Vec<Stream>,
    summaries: Vec<Summary>,
}

#[derive(Clone, Copy)]
struct Summary {
    quiet: Option<Quiet>,
    /// By its primary's shard when it was last quiet. See [`Stripes::favourite`].
    rank: u64,
}

impl Stripes {
    pub fn get_mut(&mut self, stripe: usize) -> Option<&mut Stream> {
        self.summaries.get_mut(stripe)?.quiet = None;
        self.streams.get_mut(stripe)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.summaries.iter_mut().for_each(|it| it.quiet = None);
        self.streams.iter_mut()
    }

    pub fn end(self, cx: &mut Context) {
        self.streams.into_iter().for_each(|stream| stream.end(cx));
    }

    /// Those in which a guest has been told of a write since this was last called.
    pub fn take_written(&mut self) -> SmallVec<[usize; 4]> {
        let stirred = (0..self.streams.len()).filter(|&it| self.summaries[it].quiet.is_none());
        stirred.filter(|&it| self.streams[it].take_written()).collect()
    }

    /// Whether one has word for a flush, or can borrow it from the lane's other volumes.
    pub fn borrow_word(&mut self, cx: &mut Context, flush: Arrival) -> bool {
        (0..self.len()).any(|stripe| {
            let may_have = self.summaries[stripe].quiet.is_none_or(|quiet| {
                let word = cx.routes.group(quiet.group).word_in(quiet.epoch);
                word.is_some_and(|as_of| flush.closely_follows(as_of))
            });
            may_have && self[stripe].borrow_word(cx, flush)
        })
    }

    /// The one to check when any will do. A lane's volumes all prefer the same shards, whose word of their
    /// followers then serves many checks. Other lanes prefer others.
    pub fn favourite(&mut self) -> &mut Stream {
        let first = (0..self.len()).min_by_key(|&stripe| self.summaries[stripe].rank);
        &mut self[first.expect("an export needs no check")]
    }

    pub fn any_has_word_for(&self, flush: Arrival) -> bool {
        self.streams.iter().zip(&self.summaries).any(|(stream, summary)| match summary.quiet {
            Some(quiet) => quiet.heard.is_fresh_for(flush),
            None => stream.has_word_for(flush),
        })
    }

    /// See [`Stream::vouches_for`].
    pub fn all_vouch_for(&mut self, cx: &mut Context, asked_at: Time) -> bool {
        self.streams.iter().zip(&mut self.summaries).all(|(stream, summary)| {
            if summary.quiet.is_some_and(|it| asked_at <= it.vouches_until) {
                return true;
            }
            summary.quiet = stream.quiet(cx);
            if let Some(Quiet { shard, group, .. }) = summary.quiet {
                summary.rank =
                    FxBuildHasher.hash_one((cx.config.id, shard)) << 32 | u64::from(group.0);
            }
            stream.vouches_for(cx, asked_at)
        })
    }
}

impl FromIterator<Stream> for Stripes {
    fn from_iter<I: IntoIterator<Item = Stream>>(streams: I) -> Self {
        let streams = Vec::from_iter(streams);
        Self { summaries: vec![Summary { quiet: None, rank: u64::MAX }; streams.len()], streams }
    }
}

impl Deref for Stripes {
    type Target = [Stream];

    fn deref(&self) -> &[Stream] {
        &self.streams
    }
}

impl Index<usize> for Stripes {
    type Output = Stream;

    fn index(&self, stripe: usize) -> &Stream {
        &self.streams[stripe]
    }
}

impl IndexMut<usize> for Stripes {
    fn index_mut(&mut self, stripe: usize) -> &mut Stream {
        self.get_mut(stripe).expect("the volume has that stripe")
    }
}
