//! What one stream can say, for a flush, of whether its group is still there.

use holdfast_block::Time;

use super::channel::Channel;
use super::word::{Arrival, Quiet};
use super::{State, Stream};
use crate::context::Context;

impl Stream {
    /// Whether a guest has been told of a write here since this was last called.
    pub fn take_written(&mut self) -> bool {
        self.pipeline.take_written()
    }

    /// Takes what the lane's other volumes have heard from the group. Says whether the flush has its word.
    pub fn borrow_word(&mut self, cx: &mut Context, flush: Arrival) -> bool {
        if let State::Open(channel) = &self.state
            && let Some(as_of) = cx.routes.group(self.id.group).word_in(channel.epoch)
        {
            self.pipeline.word().note(as_of);
        }
        self.has_word_for(flush)
    }

    /// A check leaves only when the lane next advances, so that flushes which came together share it.
    pub fn seek_word(&mut self, cx: &mut Context, flush: Arrival) {
        if self.has_word_for(flush) || self.borrow_word(cx, flush) {
            return;
        }
        self.pipeline.seek_word(flush);
        if self.pipeline.is_check_due() && self.is_open() {
            self.wake_by(cx, cx.now);
        }
    }

    /// Gets word for this flush and all earlier ones, relayed ones too, by a check that follows them.
    pub fn check(&mut self, cx: &mut Context, last: Arrival) {
        self.seek_word(cx, Arrival { is_relayed: true, ..last });
    }

    pub fn has_word_for(&self, flush: Arrival) -> bool {
        self.pipeline.has_word_for(flush)
    }

    /// Whether there was no reason to doubt the group at `asked_at`, or any has since been removed.
    /// Judging by that moment, and not by the present, keeps later trouble from starving a flush.
    pub fn vouches_for(&self, cx: &mut Context, asked_at: Time) -> bool {
        let State::Open(channel) = &self.state else { return false };
        let timing = &cx.config.timing;
        let quiet_since = self.pipeline.oldest_sent_at().map(|_| self.quiet_since);
        // A primary answers reads and refuses writes on its own, which says nothing of the others.
        let stuck_since = self.pipeline.writes_stuck_since();
        let overdue = quiet_since
            .into_iter()
            .chain(stuck_since)
            .any(|since| asked_at - since >= timing.doubt);
        !overdue
            && !channel.is_read_only
            && cx.routes.was_alive(
                channel.site.shard,
                (cx.now, asked_at),
                self.key.volume,
                timing,
                &mut cx.outbox,
                &mut cx.timers,
            )
    }

    pub fn quiet(&self, cx: &Context) -> Option<Quiet> {
        let State::Open(Channel { site, epoch, is_read_only: false, .. }) = self.state else {
            return None;
        };
        let vouches_until = cx.routes.vouched(site.shard)? + cx.config.timing.silence;
        self.pipeline.is_quiet().then_some(Quiet {
            group: self.id.group,
            epoch,
            shard: site.shard,
            heard: self.pipeline.heard(),
            vouches_until,
        })
    }
}
