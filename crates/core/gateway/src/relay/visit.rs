//! A volume that this lane offers to its guests, but that another gateway holds.
//!
//! Invariant: it keeps no data. Every answer is the holder's, to a question that was first asked
//! after the guest's request arrived.

use std::collections::VecDeque;

use holdfast_block::{GroupId, Time};
use holdfast_map::{Claim, Endpoint, Grant, LaneId};
use holdfast_wire::relay::{self, Body, MAX_READ_BYTES, Question, QuestionId, Relay};
use holdfast_wire::{Message, Outgoing};

use crate::config::pause_after;
use crate::context::{Context, Rare};
use crate::stream::Waiting;
use crate::timers::{Alarm, RouteUser, Sleeper};
use crate::volume::{checked_range, status_range};
use crate::{Answer, Error, MAX_DATA_BYTES, Request, Span};

/// How many questions the holder is asked at once.
const WINDOW: usize = 8;

pub struct Visit {
    pub grant: Grant,
    start: u64,
    /// Oldest first. Those in the window have been asked.
    queue: VecDeque<Relayed>,
    used_bytes: usize,
    /// The position of the group whose primary carries the questions.
    carrier: usize,
    alarm: Alarm,
}

struct Relayed {
    waiting: Waiting,
    /// A long read takes several questions.
    gathered: Vec<u8>,
    asking: Option<Asking>,
}

#[derive(Clone, Copy)]
struct Asking {
    number: u64,
    since: Time,
    again_at: Time,
}

impl Relayed {
    fn question(&self) -> Question {
        match self.waiting.request {
            Request::Read { offset, length } => {
                let (done, most) = (self.gathered.len() as u32, u64::from(MAX_READ_BYTES));
                let offset = offset + u64::from(done);
                // Cut between blocks, so that each is read whole.
                Question::Read {
                    offset,
                    length: (length - done).min((most - offset % most) as u32),
                }
            }
            Request::Status { offset, length } => Question::Status { offset, length },
            _ => Question::Flush,
        }
    }
}

fn join_groups(cx: &mut Context, grant: &Grant, start: u64) {
    let id = grant.volume.id;
    for &group in &grant.volume.groups {
        cx.routes.join(group, RouteUser::Visit(id, group), (id, Claim { generation: 0, start }));
    }
}

fn leave_groups(cx: &mut Context, grant: &Grant) {
    for &group in &grant.volume.groups {
        cx.routes.leave(group, RouteUser::Visit(grant.volume.id, group));
    }
}

impl Visit {
    /// It follows the volume's groups from now on, so a handover finds their primaries connected.
    pub fn begin(cx: &mut Context, grant: Grant, start: u64) -> Self {
        join_groups(cx, &grant, start);
        Self {
            grant,
            start,
            queue: VecDeque::new(),
            used_bytes: 0,
            carrier: 0,
            alarm: Alarm::default(),
        }
    }

    /// Returns the requests that are unanswered.
    pub fn end(self, cx: &mut Context) -> Vec<Waiting> {
        leave_groups(cx, &self.grant);
        self.queue.into_iter().map(|relayed| relayed.waiting).collect()
    }

    pub fn follow(&mut self, cx: &mut Context, mut grant: Grant) {
        grant.volume.size_bytes = grant.volume.size_bytes.max(self.grant.volume.size_bytes);
        let has_news = grant.attachments.serial != self.grant.attachments.serial;
        if grant.volume.groups != self.grant.volume.groups {
            leave_groups(cx, &self.grant);
            join_groups(cx, &grant, self.start);
            self.carrier = 0;
        }
        self.grant = grant;
        if has_news {
            self.ask(cx, |_| true);
        }
    }

    fn holder(&self) -> LaneId {
        self.grant.visiting.expect("a visit has a holder")
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Takes anything but a write.
    pub fn submit(&mut self, cx: &mut Context, waiting: Waiting) {
        assert!(!waiting.request.is_write(), "a visitor keeps no data");
        let spec = &self.grant.volume;
        let checked = match waiting.request {
            Request::Read { offset, length } => {
                checked_range(spec, offset, length as usize, MAX_DATA_BYTES).map(drop)
            }
            Request::Status { offset, length } => status_range(spec, offset, length).map(drop),
            Request::Flush => Ok(()),
            _ => Err(Error::NoBaseline),
        };
        if let Err(error) = checked {
            return waiting.caller.answer(cx, Err(error));
        }
        let relayed = Relayed { waiting, gathered: Vec::new(), asking: None };
        self.used_bytes += relayed.waiting.cost_bytes();
        self.queue.push_back(relayed);
        self.ask(cx, |_| false);
    }

    /// Asks what is new in the window, and again what `is_due`.
    fn ask(&mut self, cx: &mut Context, is_due: impl Fn(Asking) -> bool) {
        let (volume, groups, peer) =
            (self.grant.volume.id, &self.grant.volume.groups, self.holder());
        let mut places = (0..groups.len()).map(|step| (self.carrier + step) % groups.len());
        let carrier = places.find_map(|it| Some((it, cx.routes.reachable_primary(groups[it])?)));
        self.carrier = carrier.map_or(self.carrier, |(place, _)| place);
        for relayed in self.queue.iter_mut().take(WINDOW) {
            if relayed.asking.is_none_or(&is_due) {
                let (number, since) = relayed.asking.map_or_else(
                    || (cx.next_number(), cx.now),
                    |asking| (asking.number, asking.since),
                );
                let again_at = cx.now + pause_after(cx.now - since).max(cx.config.timing.doubt);
                relayed.asking = Some(Asking { number, since, again_at });
                if let Some((_, site)) = carrier {
                    let attachment = self.grant.attachment;
                    let id = QuestionId { volume, start: self.start, number, attachment };
                    cx.outbox.messages.push_back(Outgoing {
                        to: Endpoint::Shard(site.shard),
                        address: Some(site.address),
                        message: Message::Relay(Relay {
                            peer,
                            id,
                            body: Body::Question(relayed.question()),
                            permit: cx.outbox.permits.to_relay(volume, peer),
                        }),
                    });
                }
            }
            let again_at = relayed.asking.expect("just asked").again_at;
            cx.timers.wake_by(again_at, Sleeper::Visit(volume), &mut self.alarm);
        }
    }

    /// The group's primary has moved, or its link has come or gone.
    pub fn reroute(&mut self, cx: &mut Context, group: GroupId) {
        if self.grant.volume.groups[self.carrier] == group {
            self.ask(cx, |_| true);
        }
    }

    pub fn handle_timeout(&mut self, cx: &mut Context, at: Time) {
        if !self.alarm.take(at) {
            return;
        }
        let (now, groups) = (cx.now, &self.grant.volume.groups);
        let mut askings = self.queue.iter().take(WINDOW).filter_map(|relayed| relayed.asking);
        if let Some(overdue) = askings.find(|asking| asking.again_at <= now) {
            cx.rare.count(Rare::OwnerAskedAgain);
            // After a while this also fetches a new grant, in case the holder's lanes have changed.
            cx.routes.search(
                now,
                groups[self.carrier],
                now - overdue.since,
                &cx.config.timing,
                &mut cx.outbox,
                &mut cx.timers,
            );
            self.carrier = (self.carrier + 1) % groups.len();
        }
        self.ask(cx, |asking| asking.again_at <= now);
    }

    fn position_of(&self, id: QuestionId) -> Option<usize> {
        let is_meant = |relayed: &Relayed| {
            let Some(asking) = relayed.asking else { return false };
            (self.start, asking.number) == (id.start, id.number)
        };
        self.queue.iter().take(WINDOW).position(is_meant)
    }

    pub fn handle_answer(&mut self, cx: &mut Context, id: QuestionId, answer: relay::Answer) {
        let Some(position) = self.position_of(id) else { return };
        let relayed = &mut self.queue[position];
        let result = match (relayed.question(), answer) {
            (Question::Read { length, .. }, relay::Answer::Data { bytes, checksum })
                if bytes.len() == length as usize && cx.config.key.of_bytes(&bytes) == checksum =>
            {
                relayed.gathered.extend_from_slice(&bytes);
                relayed.asking = None;
                if !matches!(relayed.question(), Question::Read { length: 0, .. }) {
                    return self.ask(cx, |_| false);
                }
                Ok(Answer::Data(std::mem::take(&mut relayed.gathered).into()))
            }
            (Question::Status { length, .. }, relay::Answer::Spans(spans))
                if covers(&spans, length) =>
            {
                let span = |(length, hole)| Span { length, hole };
                Ok(Answer::Status(spans.into_iter().map(span).collect()))
            }
            (Question::Flush, relay::Answer::Flushed) => Ok(Answer::Done),
            (_, relay::Answer::Damaged) => Err(Error::Damaged),
            _ => return,
        };
        let relayed = self.queue.remove(position).expect("just seen");
        self.used_bytes -= relayed.waiting.cost_bytes();
        relayed.waiting.caller.answer(cx, result);
        self.ask(cx, |_| false);
    }
}

/// Whether these are spans that a status request of this length could get.
fn covers(spans: &[(u32, bool)], length: u32) -> bool {
    let total: u64 = spans.iter().map(|&(length, _)| u64::from(length)).sum();
    total == u64::from(length.min(MAX_DATA_BYTES)) && spans.iter().all(|&(length, _)| length > 0)
}
