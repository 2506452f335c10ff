//! Whose work leaves the lane next. docs/design/sharing.md argues it.
//!
//! Sockets and drives serve in order of arrival, so whatever must wait does so here. Each link has a
//! gate that keeps its queue too short to pass for a failure. The lane has far narrower ones, which
//! busy and bulk work must pass as well while it is in anybody's way.
//!
//! Invariant: only work that is on the wire holds a place in a gate, so work that waits for anything
//! else holds nobody up. Whoever is refused stands in that gate's line, and is called when it opens.

mod ceiling;
mod floods;
mod gate;
mod link;
mod lone_turns;
mod overload;
mod path;
mod throat;

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{Block, Content, OBJECT_BLOCKS, Time, VolumeId};
use holdfast_map::ShardId;
use holdfast_share::{Crowd, Funnel, Line, Rank, Turn, Window, cost_of};
use holdfast_wire::control::Backlog;
use holdfast_wire::lateness::Losses;
use rustc_hash::FxHashMap;

use crate::config::Fairness;
use crate::flow::{Class, Conditions};
use crate::timers::RouteUser;
use floods::Floods;
pub use gate::Direction;
use gate::Gate;
use link::{Link, PROMPT_QUEUE, Surroundings, Tier};
use throat::Throat;

/// A lane that is later than this has been stopped, and is not merely busy.
const LEAST_STOP: Duration = Duration::from_millis(10);
/// A check has no data, and needs no drive.
const CHECK_COST: u32 = 1;
/// In a line, work is charged this many times its cost. Background work is charged so many times more again, and
/// prompt work only its cost while the queue is held short for it.
const PRICE: u32 = 4;
/// Smaller pieces would cost the servers more than they spare other tenants.
const LEAST_PIECE_BLOCKS: u32 = 16;
const LEAST_SPARSE_PIECE_BLOCKS: u32 = 64;

/// A message that would like to leave.
#[derive(Clone, Copy)]
pub struct Bid {
    pub volume: VolumeId,
    /// Who is to be called if it must wait.
    pub sender: RouteUser,
    pub shard: ShardId,
    pub direction: Direction,
    pub class: Class,
    pub cost: u32,
    /// When its request arrived.
    pub since: Time,
}

/// A message's places in the gates. Give it to [`Scheduler::finish`] or [`Scheduler::cancel`].
#[must_use]
pub struct Ticket {
    volume: VolumeId,
    shard: ShardId,
    direction: Direction,
    sent_at: Time,
    /// [`Scheduler::stopped`] as it was then.
    stopped: Duration,
    class: Class,
    cost: u32,
    rank: Option<Rank>,
    link: Option<Turn>,
    lane: Option<(Place, Turn)>,
    /// The link's gate or the funnel is filling, so it needs to hear when a write is held.
    pub wants_arrival: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// Its line is called first, or those whom their links call would pass it.
    Funnel,
    Link(ShardId, Tier),
    /// The lane's own, for each of these classes.
    Busy,
    Bulk,
}

type GateId = (Place, Direction);

pub struct Scheduler {
    rules: Fairness,
    /// For how long the lane has been kept from running, in all, and when that last ended. Answers lay unread meanwhile.
    stopped: Duration,
    resumed: Time,
    throats: [Throat; 2],
    links: FxHashMap<ShardId, Link>,
    /// The gates whose lines are not empty.
    contended: BTreeSet<GateId>,
    /// Who may send one message past the lines.
    called: Option<(RouteUser, GateId)>,
    crowd: Crowd,
    /// Its last read found no data, so its next probably moves none either.
    sparse: Option<VolumeId>,
    floods: Floods,
}

impl Scheduler {
    pub fn new(rules: Fairness) -> Self {
        Self {
            rules,
            stopped: Duration::ZERO,
            resumed: Time(0),
            throats: [1, 2].map(|round_trips| Throat::new(round_trips, rules.first_funnel)),
            links: FxHashMap::default(),
            contended: BTreeSet::new(),
            called: None,
            crowd: Crowd::default(),
            sparse: None,
            floods: Floods::new(rules.bulk_window),
        }
    }

    fn link(&mut self, shard: ShardId) -> &mut Link {
        self.links.entry(shard).or_insert_with(|| Link::new(self.rules.first_window))
    }

    fn gate(&mut self, (place, direction): GateId) -> &mut Gate {
        let gates = match place {
            Place::Link(shard, tier) => &mut self.link(shard).gates[tier as usize],
            Place::Funnel => unreachable!("it has no plain window"),
            Place::Busy => &mut self.floods.busy,
            Place::Bulk => &mut self.floods.bulk,
        };
        &mut gates[direction as usize]
    }

    fn line(&mut self, id: GateId) -> &mut Line<VolumeId, RouteUser> {
        match id {
            (Place::Funnel, direction) => &mut self.throats[direction as usize].line,
            _ => &mut self.gate(id).line,
        }
    }

    fn funnel(&mut self, direction: Direction) -> &mut Funnel {
        &mut self.throats[direction as usize].funnel
    }

    fn opens_at(&self, (place, direction): GateId) -> Time {
        let gates = match place {
            Place::Funnel => return self.throats[direction as usize].funnel.opens_at(),
            Place::Link(shard, tier) => &self.links[&shard].gates[tier as usize],
            Place::Busy => &self.floods.busy,
            Place::Bulk => &self.floods.bulk,
        };
        gates[direction as usize].window.opens_at()
    }

    /// The lane has woken so much later than it meant to.
    pub fn note_own_delay(&mut self, now: Time, delay: Duration) {
        if delay > LEAST_STOP {
            (self.stopped, self.resumed) = (self.stopped + delay, now);
        }
    }

    pub fn note_losses(&mut self, now: Time, losses: Losses) {
        self.throats.iter_mut().for_each(|it| it.note_losses(now, losses));
    }

    pub fn backlog(&self, now: Time) -> Backlog {
        self.throats.iter().map(|it| it.backlog(now)).max().unwrap_or_default()
    }

    pub fn note_light(&mut self, now: Time, volume: VolumeId) {
        self.crowd.note_light(now, volume);
    }

    pub fn note_rivals(&mut self, shard: ShardId, rivals: u8) {
        self.link(shard).rivals = rivals;
    }

    /// Whether any of the lane's guests has lately made a request that it waits for.
    pub fn is_awaited(&self, now: Time) -> bool {
        self.crowd.is_present(now)
    }

    /// Whether the volume's bulk work is in anybody's way, in this lane or at that shard.
    pub fn is_crowded(&self, now: Time, volume: VolumeId, shard: Option<ShardId>) -> bool {
        self.crowd.surrounds(now, volume)
            || shard.and_then(|it| self.links.get(&it)).is_some_and(|link| link.rivals > 0)
    }

    pub fn conditions(
        &self,
        now: Time,
        shard: Option<ShardId>,
        direction: Direction,
    ) -> Conditions {
        let link = shard.and_then(|it| self.links.get(&it));
        Conditions {
            leeway: self.rules.leeway * self.floods.slowness(direction),
            busy_leeway: self.rules.leeway * self.floods.present_slowness(direction),
            is_congested: self.throats[direction as usize].is_congested(now)
                || link.is_some_and(|it| it.paths[direction as usize].is_congested(now)),
            is_committing: false,
            unsaved: 0,
        }
    }

    /// How much bulk work the lane lets out while that is in anybody's way.
    pub fn bulk_window(&self, direction: Direction) -> u32 {
        self.floods.bulk[direction as usize].window.size()
    }

    pub fn holds_back_writes_of(&self, volume: VolumeId) -> bool {
        let write = Direction::Write as usize;
        self.floods.bulk[write].line.has(volume) || self.throats[write].line.has(volume)
    }

    /// The size to which bulk work is cut, so that several pieces fit its narrowest gate.
    pub fn piece_blocks(
        &self,
        now: Time,
        (volume, shard): (VolumeId, Option<ShardId>),
        direction: Direction,
    ) -> u16 {
        let link = shard.and_then(|it| self.links.get(&it));
        let mut size = link.map_or(self.rules.first_window, |it| {
            it.gates[Tier::Bulk as usize][direction as usize].window.size()
        });
        size = size.min(self.throats[direction as usize].funnel.window().size());
        if self.is_crowded(now, volume, shard) {
            size = size.min(self.bulk_window(direction) / 2);
        }
        let least = match direction == Direction::Read && self.sparse == Some(volume) {
            true => LEAST_SPARSE_PIECE_BLOCKS,
            false => LEAST_PIECE_BLOCKS.min(self.rules.first_window),
        };
        1 << (size / 2).clamp(least, OBJECT_BLOCKS.into()).ilog2()
    }

    /// If the message may not leave now, its sender will be called.
    pub fn try_send(&mut self, now: Time, bid: Bid) -> Option<Ticket> {
        let Bid { volume, sender, shard, direction, class, cost, since } = bid;
        let link = Place::Link(shard, Tier::of(class));
        let lane = Some(if class == Class::Busy { Place::Busy } else { Place::Bulk })
            .filter(|_| class >= Class::Busy && self.is_crowded(now, volume, Some(shard)));
        let goes_by =
            class.is_prompt() && self.throats[direction as usize].lets_prompt_work_by(now);
        let needed = [link].into_iter().chain(lane).chain((!goes_by).then_some(Place::Funnel));
        let throat = &self.throats[direction as usize];
        let is_free = class <= Class::Light
            && self.called == Some((sender, (Place::Funnel, direction)))
            && throat.lone_turns.is_free(volume, since);
        let price = match class {
            _ if is_free => 0,
            Class::Prompt { .. } if throat.is_held(now) => 1,
            Class::Background => PRICE * PRICE,
            _ => PRICE,
        };
        self.link(shard);
        if !self.admit(now, needed.map(|it| (it, direction)), (volume, sender, since), cost * price)
        {
            return None;
        }
        self.throats[direction as usize].note_turn(now, volume, is_free);
        if class.is_heavy() {
            self.floods.note_heavy(now, volume, shard);
        }
        let lane = lane.map(|it| (it, self.gate((it, direction)).window.take(now, cost)));
        let funnel = self.funnel(direction);
        let rank = (!goes_by).then(|| funnel.take(now, cost));
        let is_filling = |it: &Window| it.in_flight() > it.size() / 2;
        let is_funnel_filling = is_filling(funnel.window());
        let gate = self.gate((link, direction));
        let link = Some(gate.window.take(now, cost));
        let wants_arrival = is_funnel_filling
            || is_filling(&gate.window)
            || self.links[&shard].paths[direction as usize].is_congested(now);
        Some(Ticket {
            volume,
            shard,
            direction,
            sent_at: now,
            stopped: self.stopped,
            class,
            cost,
            rank,
            link,
            lane,
            wants_arrival,
        })
    }

    /// The same for a check that no write has paid for. It passes only the funnel, before its volume's other work.
    pub fn try_check(&mut self, now: Time, volume: VolumeId, sender: RouteUser) -> Option<Rank> {
        let needed = [(Place::Funnel, Direction::Write)].into_iter();
        let is_admitted = self.admit(now, needed, (volume, sender, Time(0)), cost_of(0) * PRICE);
        is_admitted.then(|| self.funnel(Direction::Write).take(now, CHECK_COST))
    }

    /// `took` is `None` if the check will not be answered.
    pub fn finish_check(&mut self, now: Time, rank: Rank, took: Option<Duration>) {
        match took {
            Some(took) if now - self.resumed < took => {
                _ = self.funnel(Direction::Write).pass(now, rank)
            }
            Some(took) => self.throats[Direction::Write as usize].note_answer(now, rank, took),
            None => self.funnel(Direction::Write).cancel(now, rank),
        }
    }

    /// Whether it may pass all these gates. If not, it stands in the line of the first that refuses.
    fn admit(
        &mut self,
        now: Time,
        needed: impl Iterator<Item = GateId> + Clone,
        (volume, sender, since): (VolumeId, RouteUser, Time),
        price: u32,
    ) -> bool {
        let call =
            self.called.filter(|&(who, id)| who == sender && needed.clone().any(|it| it == id));
        for id in needed {
            if self.opens_at(id) > now || !(call.is_some() || self.line(id).is_empty()) {
                self.line(id).join(volume, sender, since);
                self.contended.insert(id);
                return false;
            }
        }
        if let Some((_, id)) = call {
            if price > 0 {
                self.line(id).charge(volume, price);
            }
            self.called = None;
        }
        true
    }

    /// The message and its answer have crossed the network. It spent `in_store` at a drive.
    pub fn note_arrival(&mut self, now: Time, ticket: &mut Option<Ticket>, in_store: Duration) {
        let Some(ticket) = ticket else { return };
        let Some(turn) = ticket.link.take() else { return };
        // Slow drives need depth, and delay no pings. But not even they may queue without end.
        let running = (now - ticket.sent_at).saturating_sub(self.stopped - ticket.stopped);
        let took = running.saturating_sub(in_store.min(PROMPT_QUEUE * 2));
        // One drive's queue is its link's affair. A funnel that it narrowed would keep the other drives idle.
        let on_the_way = running.saturating_sub(in_store);
        let (tier, throat) = (Tier::of(ticket.class), &mut self.throats[ticket.direction as usize]);
        ticket.rank.take().into_iter().for_each(|it| throat.note_answer(now, it, on_the_way));
        if tier == Tier::Awaited {
            throat.note_carried(now, ticket.cost, on_the_way);
        }
        let (links, is_awaited) = (self.links.len(), self.crowd.is_present(now));
        let around = Surroundings { throats: &self.throats, links, is_awaited };
        let link = self.links.get_mut(&ticket.shard).expect("it has a gate");
        link.finish(now, (tier, ticket.direction, turn), (ticket.sent_at, took), around);
    }

    pub fn finish_read(
        &mut self,
        now: Time,
        mut ticket: Option<Ticket>,
        in_store: Duration,
        blocks: &[Block],
    ) {
        let has_data =
            |it: &Block| matches!(&it.content, Content::Data { bytes, .. } if !bytes.is_empty());
        let has_data = blocks.iter().any(has_data);
        if let Some(ticket) = &mut ticket {
            self.sparse.take_if(|it| *it == ticket.volume);
            if !has_data {
                ticket.rank.iter_mut().for_each(|it| it.refund(CHECK_COST));
                ticket.link.iter_mut().for_each(|it| it.refund(CHECK_COST));
                self.sparse =
                    Some(ticket.volume).filter(|_| ticket.class >= Class::Bulk).or(self.sparse);
            }
        }
        self.note_arrival(now, &mut ticket, in_store);
        // Holes are read without the drive, and would make it seem quicker than it is.
        match has_data {
            true => self.finish(now, ticket),
            false => self.cancel(now, ticket),
        }
    }

    /// The drives have read its data, or made it durable.
    pub fn finish(&mut self, now: Time, ticket: Option<Ticket>) {
        let Some(mut ticket) = ticket else { return };
        let took = now - ticket.sent_at;
        if let Some(rank) = ticket.rank.take() {
            self.funnel(ticket.direction).pass(now, rank);
        }
        self.floods.note_answer(now, (ticket.direction, ticket.class, ticket.cost), took);
        if let Some((place, turn)) = ticket.lane.take() {
            let rivals = self.links[&ticket.shard].rivals;
            self.floods.finish(now, (place == Place::Busy, ticket.direction, turn), took, rivals);
        }
        self.cancel(now, Some(ticket));
    }

    /// Gives up its places, and learns nothing from it.
    pub fn cancel(&mut self, now: Time, ticket: Option<Ticket>) {
        let Some(Ticket { shard, direction, class, rank, link, lane, .. }) = ticket else { return };
        rank.into_iter().for_each(|rank| self.funnel(direction).cancel(now, rank));
        let link = link.map(|turn| (Place::Link(shard, Tier::of(class)), turn));
        for (place, turn) in link.into_iter().chain(lane) {
            self.gate((place, direction)).window.cancel(now, turn);
        }
    }

    /// Whoever is named must bid again, for all that it has, before this is next asked.
    pub fn call_next(&mut self, now: Time) -> Option<RouteUser> {
        self.called = None;
        let id = self.contended.iter().copied().find(|&id| self.opens_at(id) <= now)?;
        let line = self.line(id);
        let sender = line.call().expect("it is contended");
        if line.is_empty() {
            self.contended.remove(&id);
        }
        if let (Place::Funnel, direction) = id {
            self.throats[direction as usize].note_call(now);
        }
        self.called = Some((sender, id));
        Some(sender)
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        self.contended.iter().map(|&id| self.opens_at(id).max(now)).min()
    }
}
