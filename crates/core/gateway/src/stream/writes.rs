//! A stream's writes, from when they are first sent until they are durable.
//!
//! Invariant: they stay in the order in which they were first sent, and every new stream replays
//! all of them in that order before any other write. They are retained in that order, and released
//! in it too. Only while a resend has no room may writes pass it, and then only those that overlap
//! none that they pass. A patch has a place here only on the stream that it was sent on, until it is merged:
//! what is replayed or retained is always whole blocks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::{Extent, LayerId, Time};
use holdfast_map::CopyProof;
use holdfast_wire::stream::{Merge, ParentRelation, Request, WINDOW_BLOCKS, Write};

use super::channel::Channel;
use super::outstanding::Outstanding;
use super::piece::{Ack, Piece, overlap};
use crate::Origin;
use crate::context::{Context, Rare};
use crate::parent_read::RequestKey;
use crate::retention::{Contents, Kept, Recovered};
use crate::scheduler::Ticket;

struct Unsaved {
    extent: Extent,
    contents: Contents,
    /// Until the primary has said what replaces the padding in `contents`.
    merge: Option<Box<Merge>>,
    proof: Option<Arc<CopyProof>>,
    debt: Debt,
    /// Only one that is [`Ack::Insisted`] outlives a refusal.
    was_refused: bool,
    /// It was sent on an earlier stream too. It may have taken effect there, even if it is now refused.
    is_repeat: bool,
    is_heavy: bool,
    /// Only on its first stream. Whatever was on its way may go again at once.
    ticket: Option<Ticket>,
    /// These two are of its latest sending.
    number: u64,
    sent_at: Time,
}

/// What the gateway owes for a write.
enum Debt {
    Answer(RequestKey, Ack),
    Durability(Kept),
}

#[derive(Default)]
pub struct Writes {
    queue: VecDeque<Unsaved>,
    /// The first this many have been sent on the present stream...
    sent: usize,
    /// ...and the first this many have been reported held on it.
    held: usize,
    /// The last this many are not sent for the present: resends that found no room, and whatever
    /// must follow them.
    postponed: usize,
    window_blocks: u32,
    last_number: u64,
    refusals: u64,
    /// When a write last got further, or the primary began to owe one.
    moved_at: Time,
    /// A guest has been told of a write since the last flush arrived.
    pub is_written: bool,
}

/// The primary said something that cannot be squared with what the lane has seen.
pub struct OutOfStep;

impl Unsaved {
    /// Only the guest that made a write knows that it is unsaved. Any other would take it for the
    /// disk's settled contents, and could see it undone by a power cut.
    fn may_be_shown_to(&self, reader: Option<Origin>) -> bool {
        let Debt::Durability(kept) = &self.debt else { return false };
        reader.is_none_or(|reader| reader == Origin::Local(kept.guest))
    }

    /// Whether it must take effect, although its drive is full.
    fn is_owed(&self) -> bool {
        self.was_refused || matches!(self.debt, Debt::Durability(_))
    }

    fn parent_relation(&self) -> ParentRelation {
        match self.debt {
            Debt::Answer(_, Ack::CopyUp) => ParentRelation::CopyUp,
            _ if self.contents.covers_parents() => ParentRelation::Covering,
            _ => ParentRelation::Ground,
        }
    }

    /// Whether the primary is to say when it is held, and not only when it is durable.
    fn wants_held(&self) -> bool {
        !matches!(self.debt, Debt::Answer(_, Ack::WhenDurable | Ack::CopyUp))
            || self.ticket.as_ref().is_some_and(|it| it.wants_arrival)
    }

    fn window_blocks(&self) -> u32 {
        if self.contents.payload().is_some() { self.extent.count.into() } else { 1 }
    }
}

impl Writes {
    pub fn inherit(&mut self, Recovered { extent, contents, kept }: Recovered) {
        self.push(extent, (contents, None), None, Debt::Durability(kept), true);
        self.is_written = true;
    }

    fn push(
        &mut self,
        extent: Extent,
        (contents, merge): (Contents, Option<Box<Merge>>),
        proof: Option<Arc<CopyProof>>,
        debt: Debt,
        is_repeat: bool,
    ) {
        let (was_refused, number, sent_at) = (false, 0, Time(0));
        let write = Unsaved {
            extent,
            contents,
            merge,
            proof,
            debt,
            was_refused,
            is_repeat,
            is_heavy: true,
            ticket: None,
            number,
            sent_at,
        };
        self.queue.insert(self.queue.len() - self.postponed, write);
    }

    /// Forgets all that the last stream said, and the patches that it had not merged.
    pub fn rewind(&mut self, cx: &mut Context) {
        self.queue.iter_mut().for_each(|write| cx.scheduler.cancel(cx.now, write.ticket.take()));
        self.queue.range_mut(..self.sent).for_each(|write| write.is_repeat = true);
        self.queue.retain(|write| write.merge.is_none());
        *self = Self {
            queue: std::mem::take(&mut self.queue),
            postponed: self.postponed,
            is_written: self.is_written,
            ..Self::default()
        };
    }

    /// Moves the acknowledged writes to the back, with all that overlaps them. Call it after `rewind`.
    pub fn postpone_resends(&mut self) {
        assert_eq!(self.sent, 0, "a stream's writes changed places");
        let mut postponed = Vec::new();
        for write in std::mem::take(&mut self.queue) {
            let follows = |earlier: &Unsaved| overlap(earlier.extent, write.extent);
            match write.is_owed() || postponed.iter().any(follows) {
                true => postponed.push(write),
                false => self.queue.push_back(write),
            }
        }
        self.postponed = postponed.len();
        self.queue.extend(postponed);
    }

    pub fn end_postponement(&mut self) {
        self.postponed = 0;
    }

    pub fn overlaps_postponed(&self, extent: Extent) -> bool {
        self.queue.iter().rev().take(self.postponed).any(|write| overlap(write.extent, extent))
    }

    /// Sends what earlier streams left unsaved, as far as the window allows. Returns whether that
    /// is now all sent.
    pub fn resend(&mut self, cx: &mut Context, channel: &Channel) -> bool {
        while let Some(write) = self.queue.get(self.sent).filter(|_| !self.all_sent()) {
            if !self.has_room(write.window_blocks()) {
                return false;
            }
            match write.debt {
                Debt::Durability(_) => cx.rare.count(Rare::AcknowledgedWriteResent),
                Debt::Answer(..) => cx.rare.count(Rare::UnansweredWriteResent),
            }
            self.transmit(cx, channel);
        }
        true
    }

    /// Apart from those that are postponed.
    pub fn all_sent(&self) -> bool {
        self.sent + self.postponed == self.queue.len()
    }

    pub fn has_room(&self, blocks: u32) -> bool {
        self.window_blocks + blocks <= WINDOW_BLOCKS
    }

    pub fn send(
        &mut self,
        cx: &mut Context,
        channel: &Channel,
        piece: &Piece,
        contents: (Contents, Option<Box<Merge>>),
        ack: Ack,
        ticket: Option<Ticket>,
    ) {
        assert!(self.all_sent(), "a new write must not overtake a resend");
        assert!(!self.overlaps_postponed(piece.extent), "a write passed one that it overlaps");
        let debt = Debt::Answer(piece.request, ack);
        self.push(piece.extent, contents, piece.proof.clone(), debt, piece.is_repeat);
        let write = &mut self.queue[self.sent];
        (write.is_heavy, write.ticket) = (piece.class.is_heavy(), ticket);
        self.transmit(cx, channel);
    }

    /// The primary has merged the patch that it was asked to under `id`, and writes this.
    pub fn note_merged(&mut self, id: u64, merged: Contents) {
        let position = self.position_of_patch(id);
        let write = &mut self.queue[position];
        (write.contents, write.merge) = (merged, None);
    }

    /// The primary could not merge that patch, and has dropped it.
    pub fn note_dropped(&mut self, cx: &mut Context, id: u64) {
        self.remove_unheld(cx, self.position_of_patch(id));
    }

    fn position_of_patch(&self, id: u64) -> usize {
        let is_it = |write: &Unsaved| write.merge.as_ref().is_some_and(|merge| merge.id == id);
        let position = self.queue.range(self.held..self.sent).position(is_it);
        self.held + position.expect("a patch is not held until it is merged")
    }

    fn remove_unheld(&mut self, cx: &mut Context, position: usize) -> Unsaved {
        let mut write = self.queue.remove(position).expect("it has been sent");
        self.window_blocks -= write.window_blocks();
        cx.scheduler.cancel(cx.now, write.ticket.take());
        self.sent -= 1;
        write
    }

    /// Whether a report on the writes up to `number` has overtaken the answer to a patch.
    fn has_missed_a_merge(&self, number: u64) -> bool {
        let unheld = self.queue.range(self.held..self.sent);
        unheld.take_while(|write| write.number <= number).any(|write| write.merge.is_some())
    }

    fn transmit(&mut self, cx: &mut Context, channel: &Channel) {
        if self.sent == 0 {
            self.moved_at = cx.now;
        }
        let write = &mut self.queue[self.sent];
        self.sent += 1;
        self.last_number += 1;
        self.window_blocks += write.window_blocks();
        assert!(self.window_blocks <= WINDOW_BLOCKS, "a stream's writes exceed its window");
        (write.number, write.sent_at) = (self.last_number, cx.now);
        let message = Write {
            epoch: channel.epoch,
            number: write.number,
            extent: channel.in_body(write.extent),
            payload: (write.contents.payload())
                .map(|it| channel.payload(&cx.config.key, write.extent, it)),
            merge: write.merge.clone(),
            parent_relation: write.parent_relation(),
            proof: write.proof.as_deref().cloned().map(Box::new),
            acknowledged: write.is_owed(),
            heavy: write.is_heavy,
            report_held: write.wants_held(),
        };
        if message.report_held && !message.heavy && message.merge.is_none() {
            cx.word.expect(channel.place(), cx.now);
        }
        channel.ask(cx, Request::Write(message));
    }

    /// Applies a report that the writes up to `held` are held, and those up to `durable` durable.
    /// Returns when the newest was sent of those that it is the first to call held.
    pub fn progress(
        &mut self,
        cx: &mut Context,
        outstanding: &mut Outstanding,
        (held, durable): (u64, u64),
        refusals: u64,
    ) -> Result<Option<Time>, OutOfStep> {
        let missed_refusal = refusals > self.refusals;
        let furthest = held.max(durable);
        if missed_refusal || furthest > self.last_number || self.has_missed_a_merge(furthest) {
            return Err(OutOfStep);
        }
        let before = (self.sent, self.held);
        let awaited = self.queue.range(self.held..self.sent);
        let newest = awaited.take_while(|it| it.number <= furthest).last().map(|it| it.sent_at);
        self.note_arrivals(cx, furthest);
        let is_durable = |write: &&Unsaved| write.number <= durable;
        let count = self.queue.range(..self.sent).take_while(is_durable).count();
        for write in self.queue.drain(..count) {
            self.window_blocks -= write.window_blocks();
            cx.lateness.note_durable(cx.now - write.sent_at);
            cx.scheduler.finish(cx.now, write.ticket);
            self.is_written |= matches!(write.debt, Debt::Answer(_, ack) if ack != Ack::CopyUp);
            cx.meter.note_answered_write(cx.now, write.sent_at);
            Self::settle(cx, outstanding, write.debt);
        }
        self.sent -= count;
        self.held = self.held.saturating_sub(count);

        // A write that is durable by the time it is reported held is thus never copied at all.
        while self.held < self.sent && self.queue[self.held].number <= held {
            self.is_written |= Self::acknowledge(cx, outstanding, &mut self.queue[self.held]);
            self.held += 1;
        }
        assert!(self.held <= self.sent && self.sent <= self.queue.len());
        assert_eq!(self.sent == 0, self.window_blocks == 0, "the window has leaked");
        if (self.sent, self.held) != before {
            self.moved_at = cx.now;
        }
        Ok(newest)
    }

    fn note_arrivals(&mut self, cx: &mut Context, through: u64) {
        let unheld = self.queue.range_mut(self.held..self.sent);
        for write in unheld.take_while(|it| it.number <= through).filter(|it| it.wants_held()) {
            cx.scheduler.note_arrival(cx.now, &mut write.ticket, Duration::ZERO);
        }
    }

    fn settle(cx: &mut Context, outstanding: &mut Outstanding, debt: Debt) {
        match debt {
            Debt::Answer(request, _) => outstanding.requests.finish(cx, request, Ok(())),
            Debt::Durability(kept) => {
                outstanding.retention.release(kept);
                // A migration's destination is waiting for this.
                cx.has_news |= outstanding.retention.is_spent();
            }
        }
    }

    /// Returns whether it did.
    fn acknowledge(cx: &mut Context, outstanding: &mut Outstanding, write: &mut Unsaved) -> bool {
        let Debt::Answer(request, Ack::WhenHeld(guest)) = write.debt else { return false };
        match outstanding.retention.keep(cx, guest, write.extent, &write.contents) {
            Some(kept) => {
                write.debt = Debt::Durability(kept);
                cx.meter.note_answered_write(cx.now, write.sent_at);
                outstanding.requests.finish(cx, request, Ok(()));
            }
            // For good: retained later, it would be replayed over the writes that follow it.
            None => write.debt = Debt::Answer(request, Ack::WhenDurable),
        }
        matches!(write.debt, Debt::Durability(_))
    }

    /// Fails a write that the primary refused, and returns where it would have gone. It was never
    /// retained, so it has displaced nothing.
    pub fn refuse(
        &mut self,
        cx: &mut Context,
        outstanding: &mut Outstanding,
        number: u64,
    ) -> Result<Option<Extent>, OutOfStep> {
        let sent = self.queue.range(..self.sent);
        let Some(position) = sent.map(|write| write.number).position(|sent| sent == number) else {
            return Ok(None);
        };
        let write = &self.queue[position];
        let Debt::Answer(request, ack) = write.debt else { return Err(OutOfStep) };
        if position < self.held || write.merge.is_some() || write.was_refused {
            return Err(OutOfStep);
        }
        let extent = write.extent;
        let write = self.remove_unheld(cx, position);
        self.refusals += 1;
        cx.rare.count(Rare::WriteRefused);
        if ack == Ack::Insisted {
            // It keeps its place before all that is unsent, where its own higher layers may be.
            self.queue.insert(self.sent, Unsaved { was_refused: true, ..write });
        } else {
            outstanding.requests.refuse(cx, request, extent, write.is_repeat);
        }
        Ok(Some(extent))
    }

    /// Whether a read of `extent` must wait: it could miss a write that has been acknowledged, or
    /// see one that might yet vanish. A patch has no `reader`, since it shows nobody what it reads.
    pub fn must_delay_read(&self, extent: Extent, reader: Option<Origin>) -> bool {
        self.queue.iter().enumerate().any(|(position, write)| {
            overlap(write.extent, extent)
                && !(position < self.held && write.may_be_shown_to(reader))
        })
    }

    /// Since when writes have been waiting without any of them getting further.
    pub fn stuck_since(&self) -> Option<Time> {
        (self.sent > 0).then_some(self.moved_at)
    }

    pub fn oldest_sent_at(&self) -> Option<Time> {
        self.queue.front().filter(|_| self.sent > 0).map(|write| write.sent_at)
    }

    pub fn with_data(&self) -> impl Iterator<Item = Extent> {
        self.queue.iter().filter(|it| matches!(it.contents, Contents::Data(_))).map(|it| it.extent)
    }

    pub fn any_below(&self, layer: LayerId) -> bool {
        self.queue.iter().any(|it| {
            it.extent.object.layer < layer && it.parent_relation() != ParentRelation::CopyUp
        })
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn shrink(&mut self) {
        self.queue.shrink_to_fit();
    }
}
