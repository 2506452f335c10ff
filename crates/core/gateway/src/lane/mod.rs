//! One event loop's share of a gateway: its volumes, their clients, and the inputs that reach them.
//!
//! Invariant: a client belongs to one attachment, and gets only errors once
//! that has ended. The work for one request or reply does not grow with the number of volumes.

mod clients;
mod course;
mod order;
mod relaying;
mod reporting;
mod requests;
mod steering;
mod table;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use holdfast_block::{Epoch, GroupId, Time, VolumeId};
use holdfast_map::{AttachmentId, Endpoint, Grant, Route, SavedReceipt, ShardId, VolumeSpec};
use holdfast_wire::stream::{Closure, Reply, ToLane};
use holdfast_wire::{Message, Node, Outgoing};
use rustc_hash::FxHashMap;

use crate::attachment::{Access, Attachment, Notes};
use crate::context::{Context, Rare};
use crate::outlook::Outlook;
use crate::relay::{ProxiedRequests, Visit};
use crate::routes::SavedReceipts;
use crate::scheduler::Scheduler;
use crate::sealed::{Sealed, is_sealed_read};
use crate::stream::{Revocation, Stream};
use crate::timers::{RouteUser, Sleeper, StreamKey};
use crate::volume::Volume;
use crate::{ClientId, Config, Event, Frontend, Host, Life, Meter, Origin};
use course::Steering;
use table::Table;

#[derive(Clone, Copy)]
struct Client {
    volume: VolumeId,
    origin: Origin,
    frontend: Frontend,
    /// Its attachment, if that has ended by a migration.
    left_behind: Option<AttachmentId>,
    access: Access,
    life: Life,
    broken_queue: Option<u8>,
}

pub struct Lane {
    cx: Context,
    steering: Steering,
    attachments: BTreeMap<VolumeId, Attachment>,
    /// Of the attachments that are holders or exports.
    volumes: FxHashMap<VolumeId, Volume>,
    /// Of the others.
    visits: BTreeMap<VolumeId, Visit>,
    /// One outlasts its volume while any answer has yet to be delivered.
    tables: FxHashMap<VolumeId, Table>,
    proxied: ProxiedRequests,
    notes: Notes,
    sealed: Sealed,
    clients: FxHashMap<ClientId, Client>,
    events: VecDeque<Event>,
    last_was_write: bool,
    /// The sum over `volumes`.
    used_bytes: usize,
}

impl Lane {
    pub fn new(now: Time, config: Config, host: Box<dyn Host>) -> Self {
        assert!(!config.managers.is_empty() && config.id.index < config.gateway.lanes);
        let mut cx = Context {
            now,
            scheduler: Scheduler::new(config.limits.fairness),
            config,
            host,
            routes: Default::default(),
            outbox: Default::default(),
            idle_checks: Default::default(),
            word: Default::default(),
            timers: Default::default(),
            completions: VecDeque::new(),
            parent_reads: VecDeque::new(),
            owners: FxHashMap::default(),
            for_visitors: VecDeque::new(),
            receipt: None,
            release: Default::default(),
            tenure: Default::default(),
            elder: Default::default(),
            last_number: 0,
            turn: 0,
            has_news: false,
            lateness: Default::default(),
            meter: Meter::default(),
            rare: Default::default(),
        };
        Self {
            steering: Steering::new(&mut cx),
            notes: Notes::recall(&mut cx),
            cx,
            attachments: BTreeMap::new(),
            visits: BTreeMap::new(),
            tables: FxHashMap::default(),
            proxied: ProxiedRequests::default(),
            volumes: FxHashMap::default(),
            sealed: Sealed::default(),
            clients: FxHashMap::default(),
            events: VecDeque::new(),
            last_was_write: false,
            used_bytes: 0,
        }
    }

    fn grant_of(&self, volume: VolumeId) -> Option<&Grant> {
        self.attachments.get(&volume).map(Attachment::grant)
    }

    pub fn volume(&self, volume: VolumeId) -> Option<&VolumeSpec> {
        self.grant_of(volume).map(|grant| &grant.volume)
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn outlook(&self) -> Outlook {
        match self.used_bytes {
            0 if self.last_was_write => Outlook::Flush,
            0 => Outlook::Request,
            _ => Outlook::Answer,
        }
    }

    /// No request is unanswered and every write is durable.
    pub fn is_drained(&self) -> bool {
        self.volumes.values().all(Volume::is_drained)
    }

    /// Tells the operator why guests cannot reach a volume, or that they can again.
    pub fn report_fault(&mut self, volume: VolumeId, why: Option<String>) {
        self.attachments.entry(volume).and_modify(|it| it.outer_fault = why);
    }

    /// Removes the regions that hold nothing. The rest stay for the next process. Drop the lane next.
    pub fn close(&mut self) {
        self.volumes.values_mut().for_each(|volume| volume.close(&mut self.cx));
    }

    /// For the lanes that follow a reload. A group may come twice.
    pub fn saved_receipts(&self) -> impl Iterator<Item = (GroupId, SavedReceipt)> {
        self.cx.routes.receipts()
    }

    /// Before its first message.
    pub fn inherit_receipts(&mut self, receipts: SavedReceipts) {
        self.cx.routes.inherited = receipts;
    }

    /// The last time that it was told.
    pub fn now(&self) -> Time {
        self.cx.now
    }

    pub fn meter(&self) -> &Meter {
        &self.cx.meter
    }

    /// How often each rare path has run, by name.
    pub fn rare_paths(&self) -> Vec<(&'static str, u64)> {
        self.cx.rare.named()
    }

    /// The only way to change what a volume holds, so that `used_bytes` stays true.
    fn with_volume<T>(
        &mut self,
        id: VolumeId,
        act: impl FnOnce(&mut Volume, &mut Context) -> T,
    ) -> Option<T> {
        let volume = self.volumes.get_mut(&id)?;
        self.used_bytes -= volume.used_bytes();
        let outcome = act(volume, &mut self.cx);
        while let Some(parent_read) = self.cx.parent_reads.pop_front() {
            if let Some(parent_read) = volume.read_run(&mut self.cx, parent_read) {
                self.sealed.read_parent(&mut self.cx, parent_read);
            }
        }
        volume.unstage_ended();
        volume.note_rest(&mut self.cx);
        self.used_bytes += volume.used_bytes();
        Some(outcome)
    }

    fn with_stream(&mut self, key: StreamKey, act: impl FnOnce(&mut Stream, &mut Context)) {
        self.with_volume(key.volume, |volume, cx| {
            volume.with_stream(cx, volume.position_of(key), |stream, cx, _| act(stream, cx));
        });
    }

    fn finish_parent_reads(&mut self) {
        while let Some(parent_read) = self.sealed.finished.pop_front() {
            let id = parent_read.extent.object.volume;
            self.with_volume(id, |volume, cx| volume.finish_parent_read(cx, parent_read));
        }
    }

    fn reopen(&mut self, users: Vec<RouteUser>) {
        for user in users {
            match user {
                RouteUser::Sealed(group) => self.sealed.ask_again(&mut self.cx, group),
                RouteUser::Visit(id, group) => {
                    self.visits.entry(id).and_modify(|visit| visit.reroute(&mut self.cx, group));
                }
                RouteUser::Stream(key) => self.with_stream(key, Stream::reopen),
            }
        }
    }

    /// Lets out whatever has been waiting for a gate that is now open.
    fn give_turns(&mut self) {
        while let Some(key) = self.cx.word.next_woken() {
            self.with_stream(key, Stream::hear_word);
        }
        while let Some(key) = self.cx.idle_checks.call_next(self.cx.now) {
            self.with_stream(key, Stream::take_idle_turn);
        }
        while let Some(sender) = self.cx.scheduler.call_next(self.cx.now) {
            match sender {
                RouteUser::Sealed(group) => self.sealed.dispatch(&mut self.cx, group),
                RouteUser::Stream(key) => {
                    self.with_volume(key.volume, |volume, cx| {
                        volume.dispatch(cx, volume.position_of(key))
                    });
                }
                RouteUser::Visit(..) => unreachable!("the holder schedules a visitor's reads"),
            }
        }
    }

    fn adopt(&mut self, route: Route) -> bool {
        let moved = self.cx.routes.adopt(self.cx.now, route, &mut self.cx.timers);
        let has_moved = !moved.is_empty();
        self.reopen(moved);
        has_moved
    }

    /// The group's primary has ended the epoch `from`, and has passed its streams on to the route's.
    fn follow_handover(&mut self, from: Epoch, route: Route) {
        let to = Epoch::handed_over(route.record.config);
        for user in self.cx.routes.adopt(self.cx.now, route, &mut self.cx.timers) {
            let RouteUser::Stream(key) = user else {
                self.reopen(vec![user]);
                continue;
            };
            self.with_volume(key.volume, |volume, cx| {
                volume.with_stream(cx, volume.position_of(key), |stream, cx, _| {
                    stream.move_on(cx, from, to)
                });
            });
        }
    }

    fn handle_reply(&mut self, ToLane { stream: id, mut reply }: ToLane) {
        if let Reply::HandedOver { from, route } = reply {
            return self.follow_handover(from, *route);
        }
        let route = match &mut reply {
            Reply::Located(route) => Some(route.clone()),
            Reply::Closed(Closure::NotPrimary(route)) => route.take(),
            _ => None,
        };
        if route.is_some_and(|route| self.adopt(*route)) {
            return self.cx.rare.count(Rare::PrimaryMoved);
        }
        if is_sealed_read(id) {
            self.sealed.handle_reply(&mut self.cx, id, reply);
            return self.finish_parent_reads();
        }
        let owner = self.cx.owners.get(&id.volume).copied().unwrap_or(id.volume);
        self.with_volume(owner, |volume, cx| {
            let Revocation(why) = volume.handle_reply(cx, id, reply)?;
            // The new holder's fence can outrun the news of the handover, and is no cause for alarm.
            if !volume.is_at_rest() {
                volume.revoke(cx, why);
            }
            Some(())
        });
    }

    fn set_time(&mut self, now: Time) {
        let due = self.cx.timers.next_alarm().map_or(now, |at| at.max(self.cx.now));
        self.cx.routes.lag.note_own_delay(now, now - due);
        self.cx.scheduler.note_own_delay(now, now - due);
        self.cx.now = now;
    }

    fn handle_pong(&mut self, shard: ShardId, sent: Time, age: Option<Duration>) {
        self.cx.routes.lag.note_echo(self.cx.now, shard.server, sent, &self.cx.config.timing);
        // An echo from the future was meant for an earlier process.
        if sent <= self.cx.now {
            let Context { now, routes, config, timers, .. } = &mut self.cx;
            let vouched = age.map(|age| sent.earlier_by(age));
            let (streams, listeners) = routes.echo(*now, shard, vouched, &config.timing, timers);
            self.reopen(streams);
            for id in listeners {
                self.with_volume(id, Volume::answer_flushes);
            }
        }
    }

    fn cut(&mut self, shard: ShardId) {
        let streams = self.cx.routes.link_down(self.cx.now, shard, &mut self.cx.timers);
        self.reopen(streams);
    }
}

/// Such a reply does not show that the shard hears this lane. A follower sends a route only when asked.
fn may_be_unasked(reply: &Reply, from: ShardId) -> bool {
    match reply {
        Reply::Closed(_) | Reply::HandedOver { .. } => true,
        Reply::Located(route) => {
            route.site(route.record.primary).is_some_and(|it| it.shard.server == from.server)
        }
        _ => false,
    }
}

impl Node for Lane {
    fn handle_message(&mut self, now: Time, from: Endpoint, message: Message) {
        self.set_time(now);
        match (from, message) {
            (Endpoint::Shard(shard), Message::ToLane(reply)) => {
                if !may_be_unasked(&reply.reply, shard) {
                    self.cx.routes.hear(now, shard);
                }
                if let Some(rivals) = reply.reply.rivals() {
                    self.cx.scheduler.note_rivals(shard, rivals);
                }
                self.handle_reply(reply);
            }
            (Endpoint::Shard(shard), Message::Pong { sent }) => {
                self.handle_pong(shard, Time(sent), None)
            }
            (Endpoint::Shard(shard), Message::LivenessProof { sent, age }) => {
                self.handle_pong(shard, Time(sent), Some(age))
            }
            (Endpoint::Shard(shard), Message::Losses(losses)) => {
                self.cx.routes.lossy_paths.hear(now, shard.server, losses);
                self.cx.scheduler.note_losses(now, losses);
            }
            (Endpoint::Shard(shard), Message::Relay(relay)) => self.handle_relay(shard, relay),
            (Endpoint::Manager(id), Message::Ping { .. }) => self.handle_managers_ping(id),
            (Endpoint::Manager(id), Message::FromManager(message)) => {
                self.handle_manager(id, message)
            }
            _ => {}
        }
    }

    fn handle_link_down(&mut self, now: Time, peer: Endpoint) {
        self.set_time(now);
        match peer {
            Endpoint::Shard(shard) => self.cut(shard),
            Endpoint::Manager(id) => self.handle_manager_down(id),
            Endpoint::Lane(_) => {}
        }
    }

    fn handle_manager_count(&mut self, count: u16) {
        self.cx.config.managers = (0..count).map(holdfast_map::ManagerId).collect();
        self.cx.has_news = true;
    }

    fn advance(&mut self, now: Time) {
        self.cx.turn += 1;
        self.set_time(now);
        while let Some((at, sleeper)) = self.cx.timers.pop_due(now) {
            match sleeper {
                Sleeper::Stream(key) => self.with_stream(key, |it, cx| it.handle_timeout(cx, at)),
                Sleeper::Sealed(group) => self.sealed.handle_timeout(&mut self.cx, group, at),
                Sleeper::Throttle(id) => {
                    if self.with_volume(id, |volume, cx| volume.handle_timeout(cx, at))
                        == Some(true)
                    {
                        self.events.push_back(Event::Unthrottled(id));
                    }
                }
                Sleeper::Visit(id) => {
                    self.visits
                        .entry(id)
                        .and_modify(|visit| visit.handle_timeout(&mut self.cx, at));
                }
                Sleeper::Attachment(id) => {
                    if self.attachments.get_mut(&id).is_some_and(|it| it.take_alarm(at)) {
                        self.review(id);
                    }
                }
                Sleeper::Link(shard) => {
                    let Context { routes, config, outbox, timers, .. } = &mut self.cx;
                    if routes.handle_timeout((now, at), shard, &config.timing, outbox, timers) {
                        self.cx.rare.count(Rare::GaveUp);
                        self.cut(shard);
                    }
                }
            }
        }
        self.steer();
        self.give_turns();
        self.finish_parent_reads();
        self.proxied.send_answers(&mut self.cx);
    }

    fn poll_message(&mut self) -> Option<Outgoing> {
        self.cx.outbox.messages.pop_front()
    }

    fn wake_at(&self) -> Option<Time> {
        let Context { now, timers, scheduler, idle_checks, word, .. } = &self.cx;
        let others = [
            timers.next_alarm(),
            scheduler.wake_at(*now),
            idle_checks.wake_at(*now),
            word.wake_at(*now),
        ];
        others.into_iter().flatten().chain([self.steer_at()]).min()
    }
}
