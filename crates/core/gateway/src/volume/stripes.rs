//! A volume's streams, one for each group of each of its bodies, and what a flush needs to know of them all.
//!
//! Most have done nothing since the last flush, and have left the cache. So a flush reads a short
//! summary of each that is **quiet**: it is open, has nothing under way, and has taken no write.
//!
//! Invariant: a summary is dropped before its stream can change, since no other way leads to one.

use std::ops::{Deref, Index, IndexMut, Range};

use holdfast_block::{Time, VolumeId};
use smallvec::SmallVec;

use crate::context::Context;
use crate::shared_word::Place;
use crate::stream::{Need, Quiet, Stream, just_before};
use crate::timers::StreamKey;

#[derive(Default)]
pub struct Stripes {
    streams: Vec<Stream>,
    summaries: Vec<Option<Quiet>>,
    /// All vouch for a flush that has come by then, whatever has happened to them since.
    vouched_until: Option<Time>,
    is_hurried: bool,
    /// The first so many are to homes. The others wait for the volume to turn, and nothing depends on them.
    in_use: usize,
    /// So many have been taken from the front. The others keep their keys.
    first_key: usize,
}

impl Stripes {
    pub fn get_mut(&mut self, stripe: usize) -> Option<&mut Stream> {
        *self.summaries.get_mut(stripe)? = None;
        self.streams.get_mut(stripe)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.summaries.fill(None);
        self.streams.iter_mut()
    }

    /// A flush needs them all.
    pub fn hurry(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_hurried, true) {
            self.iter_mut().for_each(|stream| stream.hurry(cx));
        }
    }

    pub fn end(self, cx: &mut Context) {
        self.streams.into_iter().for_each(|stream| drop(stream.end(cx)));
    }

    pub fn all(&self) -> &[Stream] {
        &self.streams
    }

    pub fn position_of(&self, key: StreamKey) -> Option<usize> {
        key.stripe.checked_sub(self.first_key)
    }

    /// Makes a stream for the next position.
    pub fn push(&mut self, volume: VolumeId, new: impl FnOnce(StreamKey) -> Stream) {
        self.streams.push(new(StreamKey { volume, stripe: self.first_key + self.streams.len() }));
        self.summaries.push(None);
    }

    /// Returns all but those at these positions.
    pub fn keep(&mut self, kept: Range<usize>) -> Vec<Stream> {
        let mut others = self.streams.split_off(kept.end);
        others.extend(self.streams.drain(..kept.start));
        (self.summaries, self.in_use) = (vec![None; kept.len()], 0);
        self.first_key += kept.start;
        others
    }

    pub fn use_first(&mut self, count: usize) {
        (self.in_use, self.vouched_until) = (count, None);
    }

    /// Those in which a guest has been told of a write since this was last called.
    pub fn take_written(&mut self) -> SmallVec<[usize; 4]> {
        let stirred = (0..self.in_use).filter(|&it| self.summaries[it].is_none());
        stirred.filter(|&it| self.streams[it].take_written()).collect()
    }

    fn place(&self, stripe: usize) -> Option<Place> {
        self.summaries[stripe].map(|it| it.place).or_else(|| self.streams[stripe].place())
    }

    /// Whether any has word for a flush, or can borrow it from the lane's other streams.
    pub fn any_has_word_for(&self, cx: &Context, need: Need) -> bool {
        let has_its_own = |(stream, summary): (&Stream, &Option<Quiet>)| {
            summary.map_or_else(|| stream.has_word_for(need), |quiet| quiet.heard.meets(need))
        };
        let can_borrow = |stripe| {
            self.place(stripe).is_some_and(|place| cx.word.since(place, need.as_of).is_some())
        };
        (!need.is_relayed && (0..self.len()).rev().any(can_borrow))
            || self.iter().zip(&self.summaries).any(has_its_own)
    }

    /// The one to ask when any will do: one whose word is on its way, or else the last that is in no
    /// trouble. That is where managers put what a hypervisor's volumes have in common.
    pub fn favourite(&self, cx: &Context, need: Need) -> Option<usize> {
        let is_sound = |&it: &usize| self.summaries[it].is_some() || self[it].may_be_asked(cx);
        let is_coming = |&it: &usize| {
            self.place(it).and_then(|it| cx.word.coming(cx.now, it, need.as_of, true)).is_some()
        };
        let mut sound = (0..self.len()).rev().filter(is_sound);
        sound.clone().find(is_coming).or_else(|| sound.next())
    }

    /// See [`Stream::vouches_until`]. No new trouble holds up flushes sooner than a new write can be in
    /// doubt, so the streams are asked only that often.
    pub fn all_vouch_for(&mut self, cx: &mut Context, asked_at: Time) -> bool {
        if Some(asked_at) <= self.vouched_until {
            return true;
        }
        let mut until = just_before(cx.now + cx.config.timing.doubt);
        for (stream, summary) in self.streams[..self.in_use].iter().zip(&mut self.summaries) {
            let known = summary.map(|it| it.vouches_until).filter(|&it| asked_at <= it);
            let own = known.or_else(|| {
                *summary = stream.quiet(cx);
                stream.vouches_until(cx, asked_at)
            });
            let Some(own) = own.filter(|&own| asked_at <= own) else { return false };
            until = until.min(own);
        }
        self.vouched_until = Some(until);
        true
    }
}

/// To those that are in use.
impl Deref for Stripes {
    type Target = [Stream];

    fn deref(&self) -> &[Stream] {
        &self.streams[..self.in_use]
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
