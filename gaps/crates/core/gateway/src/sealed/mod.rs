//! Reading sealed layers, for all of a lane's clones and exports together.
//!
//! Invariant: what is sealed never changes, so these reads need no stream and no order, and any can
//! be asked again. Each asking has a new id, so only the present primary's answer is believed.

use std::collections::{BTreeMap, VecDeque};

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::{Claim, Pass};
use holdfast_wire::stream::{Closure, Reply, StreamId, WINDOW_BLOCKS};

use crate::config::pause_after;
use crate::config::{MAX_BAD_ANSWERS, MAX_STRIKES};
use crate::context::{Context, Rare};
use crate::flow;
use crate::parent_read::{Obstacle, ParentRead};
use crate::scheduler::{Bid, Direction, Ticket};
use crate::timers::{Alarm, RouteUser, Sleeper};

/// The primary may still be counting reads that the lane has given up on.
const WINDOW: u32 = WINDOW_BLOCKS / 2;

#[derive(Default)]
pub struct Sealed {
    readers: BTreeMap<GroupId, Reader>,
    /// For their volumes to take.
    pub finished: VecDeque<ParentRead>,
}

/// The lane's reads in one group.
struct Reader {
    group: GroupId,
    claim: Claim,
    /// Most urgent first.
    waiting: VecDeque<ParentRead>,
    /// By id, which rises with time.
    asked: BTreeMap<u64, (Time, ParentRead)>,
    tickets: BTreeMap<u64, Ticket>,
    asked_blocks: u32,
    /// By clone and parent: the newest shape in which the clone's snapshot is known to exist.
    proven_shapes: BTreeMap<(VolumeId, VolumeId), u64>,
    /// The latest for each clone or export.
    passes: BTreeMap<VolumeId, Pass>,
    /// When the primary last answered, or began to owe an answer.
    quiet_since: Time,
    /// The primary has refused, and is left alone until then.
    paused_until: Time,
    strikes: u32,
    alarm: Alarm,
}

/// No attachment has generation 0, so these replies cannot be taken for a stream's.
pub fn is_sealed_read(id: StreamId) -> bool {
    id.claim.generation == 0
}

impl Sealed {
    /// Follows the routes of these groups, each of which holds the volume given with it.
    pub fn follow(&mut self, cx: &mut Context, start: u64, groups: &BTreeMap<GroupId, VolumeId>) {
        let claim = Claim { generation: 0, start };
        for (&group, &volume) in groups {
            self.readers.entry(group).or_insert_with(|| {
                cx.routes.join(group, RouteUser::Sealed(group), (volume, claim));
                Reader::new(cx.now, group, claim)
            });
        }
        for (group, mut reader) in
            self.readers.extract_if(.., |group, _| !groups.contains_key(group))
        {
            cx.routes.leave(group, RouteUser::Sealed(group));
            reader.rewind(cx, cx.now);
            self.finished
                .extend(reader.waiting.into_iter().map(|it| it.stopped_by(Obstacle::Gone)));
        }
    }

    pub fn read_parent(&mut self, cx: &mut Context, mut parent_read: ParentRead) {
        let Some(group) = parent_read.next_group() else {
            return self.finished.push_back(parent_read);
        };
        let Some(reader) = self.readers.get_mut(&group) else {
            return self.finished.push_back(parent_read.stopped_by(Obstacle::Gone));
        };
        if reader.waiting.is_empty() && reader.asked.is_empty() {
            reader.quiet_since = cx.now;
        }
        if let Some(shape) = parent_read.proven_shape.take() {
            let known = reader.proven_shapes.entry(parent_read.parties()).or_default();
            *known = shape.max(*known);
        }
        reader.passes.extend(parent_read.pass.take().map(|it| (parent_read.parties().0, it)));
        let place = reader.waiting.iter().rposition(|it| it.class <= parent_read.class);
        reader.waiting.insert(place.map_or(0, |it| it + 1), parent_read);
        reader.dispatch(cx);
    }

    pub fn dispatch(&mut self, cx: &mut Context, group: GroupId) {
        self.readers.entry(group).and_modify(|reader| reader.dispatch(cx));
    }

    /// Drops the parent reads of a volume whose attachment has ended.
    pub fn forget(&mut self, volume: VolumeId) {
        let is_others = |parent_read: &ParentRead| parent_read.extent.object.volume != volume;
        self.finished.retain(is_others);
        for reader in self.readers.values_mut() {
            reader.proven_shapes.retain(|&(clone, _), _| clone != volume);
            reader.passes.remove(&volume);
            reader.waiting.retain(is_others);
            reader.asked.retain(|_, (_, parent_read)| is_others(parent_read));
            reader.asked_blocks = reader.asked.values().map(|(_, it)| it.window_blocks()).sum();
        }
    }

    pub fn handle_reply(&mut self, cx: &mut Context, id: StreamId, reply: Reply) {
        let reader = self.readers.get_mut(&id.group).filter(|it| it.claim == id.claim);
        if let Some(parent_read) =
            reader.and_then(|reader| reader.handle_reply(cx, id.number, reply))
        {
            self.read_parent(cx, parent_read);
        }
    }

    /// The group's primary has moved, or its link has come or gone.
    pub fn ask_again(&mut self, cx: &mut Context, group: GroupId) {
        if let Some(reader) = self.readers.get_mut(&group) {
            reader.rewind(cx, cx.now);
            reader.dispatch(cx);
        }
    }

    pub fn handle_timeout(&mut self, cx: &mut Context, group: GroupId, at: Time) {
        if let Some(reader) = self.readers.get_mut(&group)
            && reader.alarm.take(at)
        {
            reader.handle_timeout(cx);
        }
    }
}

impl Reader {
    fn new(now: Time, group: GroupId, claim: Claim) -> Self {
        Self {
            group,
            claim,
            waiting: VecDeque::new(),
            asked: BTreeMap::new(),
            tickets: BTreeMap::new(),
            asked_blocks: 0,
            proven_shapes: BTreeMap::new(),
            passes: BTreeMap::new(),
            quiet_since: now,
            paused_until: now,
            strikes: 0,
            alarm: Alarm::default(),
        }
    }

    fn dispatch(&mut self, cx: &mut Context) {
        let site = cx.routes.reachable_primary(self.group).filter(|_| self.paused_until <= cx.now);
        while let (Some(site), Some(next)) = (site, self.waiting.front())
            && self.asked_blocks + next.window_blocks() <= WINDOW
        {
            let bid = Bid {
                volume: next.extent.object.volume,
                sender: RouteUser::Sealed(self.group),
                shard: site.shard,
                direction: Direction::Read,
                class: next.class,
                cost: flow::cost(next.extent.count.into(), next.with_data),
                since: cx.now,
            };
            let Some(ticket) = cx.try_send(bid) else { break };
            let parent_read = self.waiting.pop_front().expect("just seen");
            let (number, volume) = (cx.next_number(), parent_read.parties().1);
            let proven = self.proven_shapes.get(&parent_read.parties()).copied().unwrap_or(0);
            let id = StreamId { group: self.group, volume, claim: self.claim, number };
            let permit = cx.outbox.permits.of(parent_read.parties());
            let pass = self.passes.get(&parent_read.parties().0).copied();
            cx.outbox.ask_with(&site, id, parent_read.question(number, proven, pass), permit);
            self.asked_blocks += parent_read.window_blocks();
            self.asked.insert(number, (cx.now, parent_read));
            self.tickets.insert(number, ticket);
        }
        if !(self.waiting.is_empty() && self.asked.is_empty()) {
            let (doubt, trouble) = (cx.config.timing.doubt, cx.now - self.quiet_since);
            let at = match self.paused_until > cx.now {
                true => self.paused_until,
                false => cx.now + if trouble < doubt { doubt } else { pause_after(trouble) },
            };
            cx.timers.wake_by(at, Sleeper::Sealed(self.group), &mut self.alarm);
        }
    }

    fn rewind(&mut self, cx: &mut Context, resume_at: Time) {
        for ticket in std::mem::take(&mut self.tickets).into_values() {
            cx.scheduler.cancel(cx.now, Some(ticket));
        }
        for (_, parent_read) in std::mem::take(&mut self.asked).into_values().rev() {
            self.waiting.push_front(parent_read);
        }
        (self.asked_blocks, self.paused_until) = (0, resume_at);
    }

    /// Returns the parent read that has no more to ask of this group.
    fn handle_reply(&mut self, cx: &mut Context, number: u64, reply: Reply) -> Option<ParentRead> {
        let ticket = self.tickets.remove(&number);
        match &reply {
            Reply::Blocks { blocks, load, .. } => {
                cx.scheduler.finish_read(cx.now, ticket, load.in_store, blocks)
            }
            _ => cx.scheduler.cancel(cx.now, ticket),
        }
        let (_, parent_read) = self.asked.get_mut(&number)?;
        match reply {
            Reply::Blocks { blocks, attestation, empty_after, .. }
                if parent_read.accepts(&cx.config.key, &blocks) =>
            {
                parent_read.attestations.extend(attestation.map(|it| *it));
                parent_read.absorb(blocks, empty_after);
            }
            Reply::Blocks { .. } if parent_read.bad_answers + 1 >= MAX_BAD_ANSWERS => {
                parent_read.give_up()
            }
            Reply::Closed(Closure::Reshaped { shape }) => {
                parent_read.obstacle = Some(Obstacle::Reshaped(shape))
            }
            Reply::Closed(Closure::Challenged(challenge)) => {
                parent_read.obstacle = Some(Obstacle::Challenged(challenge))
            }
            Reply::Countersigned(pass) => {
                (parent_read.detour, parent_read.pass) = (None, Some(pass))
            }
            Reply::Closed(Closure::Fenced) => parent_read.obstacle = Some(Obstacle::Fenced),
            Reply::Closed(Closure::Deleted) => parent_read.obstacle = Some(Obstacle::Gone),
            refusal => {
                parent_read.bad_answers += u8::from(matches!(refusal, Reply::Blocks { .. }));
                let trouble = cx.now - self.quiet_since;
                cx.rare.count(Rare::SealedReadRepeated);
                cx.routes.search(
                    cx.now,
                    self.group,
                    trouble,
                    &cx.config.timing,
                    &mut cx.outbox,
                    &mut cx.timers,
                );
                self.rewind(cx, cx.now + pause_after(trouble));
                self.dispatch(cx);
                return None;
            }
        }
        let (_, parent_read) = self.asked.remove(&number)?;
        self.asked_blocks -= parent_read.window_blocks();
        (self.quiet_since, self.strikes) = (cx.now, 0);
        self.dispatch(cx);
        Some(parent_read)
    }

    fn handle_timeout(&mut self, cx: &mut Context) {
        let (timing, trouble) = (cx.config.timing, cx.now - self.quiet_since);
        let oldest = self.asked.values().next().map(|&(asked_at, _)| asked_at);
        if trouble >= timing.doubt && (oldest.is_some() || !self.waiting.is_empty()) {
            cx.routes.search(
                cx.now,
                self.group,
                trouble,
                &cx.config.timing,
                &mut cx.outbox,
                &mut cx.timers,
            );
        }
        if oldest.is_some_and(|at| cx.now - at >= timing.give_up * (1 << self.strikes)) {
            cx.rare.count(Rare::GaveUp);
            self.strikes = (self.strikes + 1).min(MAX_STRIKES);
            self.rewind(cx, cx.now);
        }
        self.dispatch(cx);
    }
}
