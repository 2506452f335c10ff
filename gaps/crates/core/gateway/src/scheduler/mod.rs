//! Whose work leaves the lane next. docs/design/sharing.md argues it.
//!
//! Sockets and drives serve in order of arrival, so whatever must wait does so here. Each link has a
//! gate that keeps its queue too short to pass for a failure. The lane has far narrower ones, which
//! busy and bulk work must pass as well while it is in anybody's way.
//!
//! Invariant: only work that is on the wire holds a place in a gate, so work that waits for anything
//! else holds nobody up. Whoever is refused stands in that gate's line, and is called when it opens.

mod overload;
mod path;

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::{Block, Content, OBJECT_BLOCKS, Time, VolumeId};
use holdfast_map::ShardId;
use holdfast_share::{Baseline, Census, Crowd, Funnel, Line, Rank, Terms, Turn, Window, cost_of};
use rustc_hash::FxHashMap;

use crate::config::Fairness;
use crate::flow::{Class, Conditions};
use crate::timers::RouteUser;
use overload::Overload;
use path::Path;

/// Prompt work yields only to a longer queue than the rest does, in whatever lane that is.
const PROMPT_QUEUE: Duration = Duration::from_millis(40);
/// What the funnels allow for each round trip. A write or a check makes two.
const COMMON_QUEUE: Duration = Duration::from_millis(25);
/// What a funnel lets out however late every answer is.
const LEAST_FUNNEL: u32 = cost_of(1);
/// A check has no data, and needs no drive.
const CHECK_COST: u32 = 1;
/// Where answers usually take longer than this, the same rate keeps more work outstanding.
const QUICK_ANSWER: Duration = Duration::from_micros(600);
/// The same for the latest answers. The lane's gates let no flood delay them so long.
const SLOW_ANSWER: Duration = Duration::from_micros(1500);
/// Bulk work's guarantee grows with that up to so many times. Beyond, it must show that it makes no queue.
const MOST_SLOWNESS: f32 = 4.0;
/// A lane's busy work is guaranteed what so many shards would give it, and its bulk work what one would.
const MOST_SHARDS: f32 = 2.0;
/// Lanes that share a shard all hear the same good news, so each grows to only so many times its guarantee.
const MOST_GROWTH: f32 = 4.0;
/// The time of a larger message says more of its size than of the path.
const MOST_TYPICAL: u32 = cost_of(8);
/// Busy work is guaranteed this many times what bulk work is.
const BUSY_WINDOWS: u32 = 4;
/// In a line, other work is charged this many times what prompt work is, and background work so many times more again.
const PRICE: u32 = 4;
/// Smaller pieces would cost the servers more than they spare other tenants.
const LEAST_PIECE_BLOCKS: u32 = 16;

/// The two use different halves of a link, and take very different times.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Read,
    Write,
}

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
    shard: ShardId,
    direction: Direction,
    sent_at: Time,
    class: Class,
    cost: u32,
    rank: Option<Rank>,
    link: Option<(Place, Turn)>,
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

/// A link has a gate for each. The later yield to a shorter queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Prompt,
    Awaited,
    Bulk,
}

impl Tier {
    fn of(class: Class) -> Self {
        match class {
            Class::Prompt { .. } => Self::Prompt,
            Class::Light | Class::Busy => Self::Awaited,
            Class::Bulk | Class::Background => Self::Bulk,
        }
    }
}

type GateId = (Place, Direction);

struct Gate {
    window: Window,
    line: Line<VolumeId, RouteUser>,
}

struct Link {
    gates: [[Gate; 2]; 3],
    paths: [Path; 2],
    /// What the shard last said of them.
    rivals: u8,
}

pub struct Scheduler {
    rules: Fairness,
    funnels: [(Funnel, Line<VolumeId, RouteUser>); 2],
    busy: [Gate; 2],
    bulk: [Gate; 2],
    /// Until the drives have done.
    baselines: [Baseline; 2],
    /// The mean of the last dozen or so of those that were no bulk work, with whatever queue they met.
    latest: [Duration; 2],
    links: FxHashMap<ShardId, Link>,
    overloads: [Overload; 2],
    /// The gates whose lines are not empty.
    contended: BTreeSet<GateId>,
    /// Who may send one message past the lines.
    called: Option<(RouteUser, GateId)>,
    crowd: Crowd,
    /// The pairs of volume and shard between which the lane has bulk work.
    floods: Census,
}

impl Gate {
    fn pair(size: u32) -> [Self; 2] {
        [(); 2].map(|()| Self { window: Window::new(size), line: Line::default() })
    }
}

impl Scheduler {
    pub fn new(rules: Fairness) -> Self {
        Self {
            rules,
            funnels: [(); 2].map(|()| (Funnel::new(rules.first_funnel), Line::default())),
            busy: Gate::pair(rules.bulk_window * BUSY_WINDOWS),
            bulk: Gate::pair(rules.bulk_window),
            baselines: Default::default(),
            latest: Default::default(),
            overloads: Default::default(),
            links: FxHashMap::default(),
            contended: BTreeSet::new(),
            called: None,
            crowd: Crowd::default(),
            floods: Census::default(),
        }
    }

    fn link(&mut self, shard: ShardId) -> &mut Link {
        let pair = |halves| Gate::pair(halves * self.rules.first_window / 2);
        let new = || Link { gates: [3, 2, 2].map(pair), paths: Default::default(), rivals: 0 };
        self.links.entry(shard).or_insert_with(new)
    }

    fn gate(&mut self, (place, direction): GateId) -> &mut Gate {
        let gates = match place {
            Place::Link(shard, tier) => &mut self.link(shard).gates[tier as usize],
            Place::Funnel => unreachable!("it has no plain window"),
            Place::Busy => &mut self.busy,
            Place::Bulk => &mut self.bulk,
        };
        &mut gates[direction as usize]
    }

    fn line(&mut self, id: GateId) -> &mut Line<VolumeId, RouteUser> {
        match id {
            (Place::Funnel, direction) => &mut self.funnels[direction as usize].1,
            _ => &mut self.gate(id).line,
        }
    }

    fn funnel(&mut self, direction: Direction) -> &mut Funnel {
        &mut self.funnels[direction as usize].0
    }

    fn opens_at(&self, (place, direction): GateId) -> Time {
        let gates = match place {
            Place::Funnel => return self.funnels[direction as usize].0.opens_at(),
            Place::Link(shard, tier) => &self.links[&shard].gates[tier as usize],
            Place::Busy => &self.busy,
            Place::Bulk => &self.bulk,
        };
        gates[direction as usize].window.opens_at()
    }

    fn slowness(&self, direction: Direction) -> f32 {
        self.usual(direction).div_duration_f32(QUICK_ANSWER).max(1.0)
    }

    /// Busy work is judged by its rate and guaranteed one, however long answers take at present.
    fn present_slowness(&self, direction: Direction) -> f32 {
        let latest = self.latest[direction as usize];
        self.slowness(direction).max(latest.div_duration_f32(SLOW_ANSWER))
    }

    /// Reads that vary more than commits do have queued behind each other.
    fn usual(&self, direction: Direction) -> Duration {
        let spreads = self.baselines.iter().filter_map(Baseline::spread);
        let own = &self.baselines[direction as usize];
        let spread = if direction == Direction::Read { spreads.min() } else { own.spread() };
        own.quickest() + spread.unwrap_or_default()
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
            leeway: self.rules.leeway * self.slowness(direction),
            busy_leeway: self.rules.leeway * self.present_slowness(direction),
            is_congested: link.is_some_and(|it| it.paths[direction as usize].is_congested(now)),
            is_committing: false,
            unsaved: 0,
        }
    }

    /// How much bulk work the lane lets out while that is in anybody's way.
    pub fn bulk_window(&self, direction: Direction) -> u32 {
        self.bulk[direction as usize].window.size()
    }

    pub fn holds_back_writes_of(&self, volume: VolumeId) -> bool {
        let write = Direction::Write as usize;
        self.bulk[write].line.has(volume) || self.funnels[write].1.has(volume)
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
        size = size.min(self.funnels[direction as usize].0.window().size());
        if self.is_crowded(now, volume, shard) {
            size = size.min(self.bulk_window(direction) / 2);
        }
        let least = LEAST_PIECE_BLOCKS.min(self.rules.first_window);
        1 << (size / 2).clamp(least, OBJECT_BLOCKS.into()).ilog2()
    }

    /// If the message may not leave now, its sender will be called.
    pub fn try_send(&mut self, now: Time, bid: Bid) -> Option<Ticket> {
        let Bid { volume, sender, shard, direction, class, cost, since } = bid;
        let link = Place::Link(shard, Tier::of(class));
        let lane = Some(if class == Class::Busy { Place::Busy } else { Place::Bulk })
            .filter(|_| class >= Class::Busy && self.is_crowded(now, volume, Some(shard)));
        let needed = [link].into_iter().chain(lane).chain([Place::Funnel]);
        let price = match class {
            Class::Prompt { .. } => 1,
            Class::Background => PRICE * PRICE,
            _ => PRICE,
        };
        self.link(shard);
        if !self.admit(now, needed.map(|it| (it, direction)), (volume, sender, since), cost * price)
        {
            return None;
        }
        if class.is_heavy() {
            self.floods.note(now, [volume.0, shard.server.0 ^ u64::from(shard.index) << 48]);
        }
        let lane = lane.map(|it| (it, self.gate((it, direction)).window.take(now, cost)));
        let funnel = self.funnel(direction);
        let rank = Some(funnel.take(now, cost));
        let is_filling = |it: &Window| it.in_flight() > it.size() / 2;
        let is_funnel_filling = is_filling(funnel.window());
        let gate = self.gate((link, direction));
        let link = Some((link, gate.window.take(now, cost)));
        let wants_arrival = is_funnel_filling
            || is_filling(&gate.window)
            || self.links[&shard].paths[direction as usize].is_congested(now);
        Some(Ticket {
            shard,
            direction,
            sent_at: now,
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
        let is_admitted = self.admit(now, needed, (volume, sender, Time(0)), cost_of(0));
        is_admitted.then(|| self.funnel(Direction::Write).take(now, CHECK_COST))
    }

    /// `took` is `None` if the check will not be answered.
    pub fn finish_check(&mut self, now: Time, rank: Rank, took: Option<Duration>) {
        match took {
            Some(took) => self.time_funnel(now, Direction::Write, rank, took),
            None => self.funnel(Direction::Write).cancel(now, rank),
        }
    }

    fn time_funnel(&mut self, now: Time, direction: Direction, rank: Rank, took: Duration) {
        let allowed = if direction == Direction::Write { COMMON_QUEUE * 2 } else { COMMON_QUEUE };
        let terms = Terms { allowed, least: LEAST_FUNNEL as f32, most: f32::MAX };
        self.funnel(direction).finish(now, rank, took, terms);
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
            self.line(id).charge(volume, price);
            self.called = None;
        }
        true
    }

    /// The message and its answer have crossed the network. It spent `in_store` at a drive.
    pub fn note_arrival(&mut self, now: Time, ticket: &mut Option<Ticket>, in_store: Duration) {
        let Some(ticket) = ticket else { return };
        let Some((place, turn)) = ticket.link.take() else { return };
        // Slow drives need depth, and delay no pings. But not even they may queue without end.
        let took = (now - ticket.sent_at).saturating_sub(in_store.min(PROMPT_QUEUE * 2));
        ticket
            .rank
            .take()
            .into_iter()
            .for_each(|it| self.time_funnel(now, ticket.direction, it, took));
        let is_crowded = self.crowd.is_present(now) || self.link(ticket.shard).rivals > 0;
        let is_waiting = !self.gate((place, ticket.direction)).line.is_empty();
        let overload = &mut self.overloads[ticket.direction as usize];
        let paths = &mut self.links.get_mut(&ticket.shard).expect("it has a gate").paths;
        let path = &mut paths[ticket.direction as usize];
        path.note_answer(now, took, overload.is_held(now));
        if Tier::of(ticket.class) == Tier::Awaited {
            overload.note_answer(
                now,
                ticket.cost,
                path.long_queue_has_lasted(now, took),
                is_waiting,
            );
        }
        // Very many links may share one wire, so the rest is guaranteed under one small request.
        let allowed = path.allowed_queue(now, is_crowded && overload.is_held(now));
        let (queue, requests) = match Tier::of(ticket.class) {
            Tier::Prompt => (PROMPT_QUEUE, 1.0),
            // Floods alone may have the longer queue, in which their requests make larger batches.
            Tier::Bulk if is_crowded => (allowed / 2, 0.25),
            Tier::Awaited if overload.is_futile(now) => (allowed, 2.0),
            _ => (allowed, 0.25),
        };
        let least = requests * cost_of(1) as f32;
        let mut allowed = path.distance() + queue;
        // Scans that are a lane's only reads take their own queue for distance. Its commits know better.
        let writes = &paths[Direction::Write as usize];
        if ticket.class >= Class::Bulk && is_crowded && writes.is_congested(now) {
            let is_held = self.overloads[Direction::Write as usize].is_held(now);
            allowed = allowed.min(writes.distance() + writes.allowed_queue(now, is_held) / 2);
        }
        let terms = Terms { allowed, least, most: f32::MAX };
        self.gate((place, ticket.direction)).window.finish(now, turn, took, terms);
    }

    pub fn finish_read(
        &mut self,
        now: Time,
        mut ticket: Option<Ticket>,
        in_store: Duration,
        blocks: &[Block],
    ) {
        self.note_arrival(now, &mut ticket, in_store);
        let has_data =
            |it: &Block| matches!(&it.content, Content::Data { bytes, .. } if !bytes.is_empty());
        // Holes are read without the drive, and would make it seem quicker than it is.
        match blocks.iter().any(has_data) {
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
        if ticket.class < Class::Bulk {
            let latest = &mut self.latest[ticket.direction as usize];
            *latest = (*latest * 15 + took) / 16;
        }
        let baseline = &mut self.baselines[ticket.direction as usize];
        match !ticket.class.is_heavy() && ticket.cost <= MOST_TYPICAL {
            true => baseline.note(now, took),
            false => baseline.note_unusual(now, took),
        }
        if let Some((place, turn)) = ticket.lane.take() {
            let terms = self.terms(now, (place, ticket.direction), ticket.shard);
            if self.gate((place, ticket.direction)).window.size() as f32 >= terms.least * 2.0 {
                self.baselines[ticket.direction as usize].hold(now);
            }
            self.gate((place, ticket.direction)).window.finish(now, turn, took, terms);
        }
        self.cancel(now, Some(ticket));
    }

    /// For one of the lane's own gates.
    fn terms(&self, now: Time, (place, direction): GateId, shard: ShardId) -> Terms {
        // Each of the lane's floods has an equal part of its shard, whoever the others belong to.
        let rivals = self.links[&shard].rivals.max(1);
        let shards = f32::from(self.floods.count(now).max(1)) / f32::from(rivals);
        let windows = match place {
            Place::Busy => {
                BUSY_WINDOWS as f32 * shards.min(MOST_SHARDS) * self.present_slowness(direction)
            }
            _ => shards.min(1.0) * self.slowness(direction).min(MOST_SLOWNESS),
        };
        let allowed = self.usual(direction) * 9 / 8;
        let least = self.rules.bulk_window as f32 * windows;
        Terms { allowed, least, most: if shards < 1.0 { least * MOST_GROWTH } else { f32::MAX } }
    }

    /// Gives up its places, and learns nothing from it.
    pub fn cancel(&mut self, now: Time, ticket: Option<Ticket>) {
        let Some(Ticket { direction, rank, link, lane, .. }) = ticket else { return };
        rank.into_iter().for_each(|rank| self.funnel(direction).cancel(now, rank));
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
        self.called = Some((sender, id));
        Some(sender)
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        self.contended.iter().map(|&id| self.opens_at(id).max(now)).min()
    }
}
