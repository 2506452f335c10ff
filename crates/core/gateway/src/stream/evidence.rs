//! What one stream can say, for a flush, of whether its group is still there.
//!
//! Invariant: it vouches for no flush that arrives a second into its group's outage, or 50 ms after a
//! write that has got nowhere.

use holdfast_block::Time;
use holdfast_wire::stream::Stints;

use super::channel::Channel;
use super::word::{Need, Quiet, just_before};
use super::{State, Stream};
use crate::context::Context;
use crate::shared_word::Place;

impl State {
    fn writable(&self) -> Option<&Channel> {
        match self {
            Self::Open(channel) if !channel.is_read_only => Some(channel),
            _ => None,
        }
    }
}

impl Stream {
    /// Whether a guest has been told of a write here since this was last called.
    pub fn take_written(&mut self) -> bool {
        self.pipeline.take_written()
    }

    pub fn place(&self) -> Option<Place> {
        self.state.writable().map(Channel::place)
    }

    pub fn has_word_for(&self, need: Need) -> bool {
        self.word.heard.meets(need)
    }

    /// A check leaves only when the lane next advances, so that flushes which came together share it.
    pub fn seek_word(&mut self, cx: &mut Context, need: Need) {
        if !self.has_word_for(need) {
            self.word.want(need);
            self.pursue_word(cx, false);
        }
    }

    /// The same for a flush that has nothing to save. `None` calls that off.
    pub fn seek_word_idly(&mut self, cx: &mut Context, need: Option<Need>) {
        self.word.want_idly(cx, self.key, need);
        self.pursue_word(cx, false);
    }

    pub fn seeks_word_idly(&self) -> bool {
        self.word.is_wanted_idly()
    }

    /// Whether it is open, and no check is late or has just been lost.
    pub fn may_be_asked(&self, cx: &Context) -> bool {
        let late = cx.lateness.search_after(&cx.config.timing);
        self.is_open()
            && self.word.checking_since().is_none_or(|since| cx.now - since < late)
            && self.word.lost_at.is_none_or(|at| cx.now - at >= late)
    }

    /// The word that it listened for has come, or will not.
    pub fn hear_word(&mut self, cx: &mut Context) {
        self.word.note_woken();
        self.pursue_word(cx, true);
    }

    pub fn take_idle_turn(&mut self, cx: &mut Context) {
        self.word.note_turn();
        if !self.is_open() {
            self.word.end_check(cx, self.key, None);
        }
        self.pursue_word(cx, true);
    }

    pub(super) fn pursue_word(&mut self, cx: &mut Context, may_send: bool) {
        let Some(channel) = self.state.writable() else { return };
        let owed_nothing = self.oldest_sent_at().is_none();
        if let Some(at) = self.word.pursue(cx, channel, may_send) {
            self.wake_by(cx, at);
        } else if self.word.checking_since() == Some(cx.now) {
            self.quiet_since = if owed_nothing { cx.now } else { self.quiet_since };
            self.wake_when_late(cx);
        }
    }

    pub(super) fn note_report(&mut self, cx: &mut Context, sent_at: Time, stints: Stints) {
        self.place().into_iter().for_each(|it| self.word.note_report(cx, it, sent_at, stints));
    }

    /// When the oldest request that the primary still owes something for was sent.
    pub(super) fn oldest_sent_at(&self) -> Option<Time> {
        self.pipeline.oldest_sent_at().into_iter().chain(self.word.checking_since()).min()
    }

    /// The stream is about to close. Most groups are back in a moment, so flushes that have nothing to do
    /// with this one may go on for that long, if they could have while it was open.
    pub(super) fn note_closing(&mut self, cx: &mut Context) {
        if let Some(channel) = self.state.writable()
            && let Some(vouched) = cx.routes.last_vouched(self.id.group, channel.site.shard)
        {
            let timing = &cx.config.timing;
            let owed_since = self.oldest_sent_at().map_or(cx.now, |_| self.quiet_since);
            let until = (vouched + timing.silence).min(owed_since + timing.owing);
            self.excused_until = self.excused_until.max(Some(until.min(cx.now + timing.changing)));
        }
        self.word.end_check(cx, self.key, None);
    }

    /// The last time at which a flush can arrive and find no reason to doubt the group. Judging by that
    /// moment, and not by the present, keeps later trouble from starving a flush. If a liveness proof
    /// is what one of `asked_at` lacks, its volume is woken by the next.
    pub fn vouches_until(&self, cx: &mut Context, asked_at: Time) -> Option<Time> {
        let has_writes = self.has_writes();
        let excused_until = self.excused_until.filter(|_| !has_writes);
        let Some(&Channel { site, .. }) = self.state.writable() else { return excused_until };
        let (timing, at, volume) = (&cx.config.timing, (cx.now, asked_at), self.key.volume);
        cx.routes.was_alive(site.shard, at, volume, timing, &mut cx.outbox, &mut cx.timers);
        let alive =
            cx.routes.vouched(site.shard).map(|it| it + timing.silence).max(excused_until)?;
        let patience = if has_writes { timing.doubt } else { timing.owing };
        let quiet = self.oldest_sent_at().map(|_| self.quiet_since + patience);
        // A primary answers reads and refuses writes on its own, which says nothing of the others.
        let stuck_since = self.pipeline.writes_stuck_since();
        let overdue = quiet.into_iter().chain(stuck_since.map(|since| since + timing.doubt));
        Some(overdue.map(just_before).fold(alive, Time::min))
    }

    pub fn quiet(&self, cx: &Context) -> Option<Quiet> {
        let channel = self.state.writable()?;
        let vouches_until = cx.routes.vouched(channel.site.shard)? + cx.config.timing.silence;
        let is_quiet = self.pipeline.is_quiet()
            && self.word.checking_since().is_none()
            && self.may_be_asked(cx);
        is_quiet.then_some(Quiet { place: channel.place(), heard: self.word.heard, vouches_until })
    }
}
