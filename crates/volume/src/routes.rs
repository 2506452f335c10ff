//! Who leads each group, and whether that shard can be heard.
//!
//! Invariant: a group's route, epoch and saved version never go backwards, and there is a link
//! exactly for each shard that leads some group in use.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{Epoch, GroupId, Time, Version, VolumeId};
use holdfast_map::{Claim, Endpoint, Route, ShardId, Site};
use holdfast_wire::stream::{Request, StreamId};
use holdfast_wire::{Message, Outgoing};
use rustc_hash::FxHashMap;

use crate::Timing;
use crate::config::pause_after;
use crate::context::{Agenda, Alarm, RouteUser, Sleeper};

/// After this long, the copies that the lane knows of may all be gone, so managers are asked too.
const LOST_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Routes {
    groups: FxHashMap<GroupId, Group>,
    links: FxHashMap<ShardId, Link>,
    lost: BTreeSet<GroupId>,
}

#[derive(Default)]
pub struct Group {
    route: Option<Route>,
    /// The highest that any stream has opened in.
    pub epoch: Epoch,
    /// The highest that was ever reported durable.
    pub saved: Version,
    /// A stream that speaks for the group when asking for its route.
    asker: Option<(VolumeId, Claim)>,
    streams: BTreeSet<RouteUser>,
    searched_at: Option<Time>,
}

impl Group {
    /// Whether its members may have changed by this config, unknown to the lane.
    pub fn is_older_than(&self, config: u32) -> bool {
        self.route.as_ref().is_some_and(|route| route.record.config < config)
    }

    fn primary(&self) -> Option<Site> {
        let route = self.route.as_ref()?;
        route.site(route.record.primary).copied()
    }
}

struct Link {
    address: SocketAddr,
    groups: BTreeSet<GroupId>,
    /// While it is down, streams wait and only pings are sent.
    down_since: Option<Time>,
    /// When the latest ping that has been echoed was sent. Unlike the time of a message's arrival,
    /// this cannot flatter a shard whose words sat in a queue or in a paused gateway.
    echoed: Option<Time>,
    /// When the first ping since the last echo was sent.
    owed_since: Option<Time>,
    /// Volumes with a flush that waits for the next echo.
    listeners: BTreeSet<VolumeId>,
    alarm: Alarm,
}

impl Routes {
    pub fn join(&mut self, group: GroupId, stream: RouteUser, asker: (VolumeId, Claim)) {
        let group = self.groups.entry(group).or_default();
        group.streams.insert(stream);
        group.asker = Some(asker);
    }

    pub fn leave(&mut self, id: GroupId, stream: RouteUser) {
        let group = self.group(id);
        group.streams.remove(&stream);
        if group.streams.is_empty() {
            let primary = group.primary();
            self.groups.remove(&id);
            self.unlink(id, primary);
        }
    }

    /// Of a group that has been joined.
    pub fn group(&mut self, id: GroupId) -> &mut Group {
        self.groups.get_mut(&id).expect("a stream keeps its group known")
    }

    /// Where to open a stream, unless it is known to be pointless.
    pub fn reachable_primary(&self, id: GroupId) -> Option<Site> {
        let site = self.groups.get(&id)?.primary()?;
        self.links[&site.shard].down_since.is_none().then_some(site)
    }

    /// Takes the route if it is news. Returns the streams that must move to another primary.
    pub fn adopt(&mut self, now: Time, route: Route, agenda: &mut Agenda) -> Vec<RouteUser> {
        let id = route.record.id;
        let Some(group) = self.groups.get_mut(&id) else { return Vec::new() };
        let is_news = group.route.as_ref().is_none_or(|old| old.freshness() < route.freshness());
        if !is_news || !route.is_sound() {
            return Vec::new();
        }
        if group.saved.epoch.config < route.record.history_from {
            group.saved = Version::ZERO;
        }
        let old = group.primary();
        group.route = Some(route);
        let Some(new) = group.primary().filter(|&new| Some(new) != old) else { return Vec::new() };
        let streams = group.streams.iter().copied().collect();
        self.unlink(id, old);
        let link = self.links.entry(new.shard).or_insert_with(|| Link::new(new.address));
        link.address = new.address;
        link.groups.insert(id);
        agenda.wake_by(now, Sleeper::Link(new.shard), &mut link.alarm);
        streams
    }

    fn unlink(&mut self, id: GroupId, primary: Option<Site>) {
        let Some(Site { shard, .. }) = primary else { return };
        let link = self.links.get_mut(&shard).expect("every primary has a link");
        link.groups.remove(&id);
        if link.groups.is_empty() {
            self.links.remove(&shard);
        }
    }

    /// Asks the other copies who leads, unless they were asked a moment ago.
    pub fn search(&mut self, now: Time, id: GroupId, trouble: Duration, agenda: &mut Agenda) {
        if trouble >= LOST_AFTER {
            self.lost.insert(id);
        }
        let link = self.groups[&id].primary().map(|site| &self.links[&site.shard]);
        let unheard_for = link.and_then(|link| link.trouble(now)).unwrap_or_default();
        let group = self.group(id);
        let (Some(route), Some((volume, claim))) = (&group.route, group.asker) else { return };
        if group.searched_at.is_some_and(|at| now - at < pause_after(trouble)) {
            return;
        }
        group.searched_at = Some(now);
        let stream = StreamId { group: id, volume, claim, number: 0 };
        for site in route.sites.iter().filter(|site| site.drive != route.record.primary) {
            let known_config = route.record.config;
            agenda.ask(site, stream, Request::Locate { known_config, unheard_for });
        }
    }

    /// Has the lane's next report ask for fresh grants and routes.
    pub fn report_lost(&mut self, id: GroupId) {
        self.lost.insert(id);
    }

    /// The groups to ask managers about.
    pub fn take_lost(&mut self) -> Vec<GroupId> {
        let unrouted = self.groups.iter().filter(|(_, group)| group.route.is_none());
        self.lost.extend(unrouted.map(|(&id, _)| id));
        std::mem::take(&mut self.lost).into_iter().collect()
    }

    /// Whether the shard was alive within `span` before `at`. If that is not yet known, `volume`
    /// will be among those returned by the next [`Self::echo`].
    pub fn was_alive(
        &mut self,
        shard: ShardId,
        at: Time,
        span: Duration,
        volume: VolumeId,
    ) -> bool {
        let Some(link) = self.links.get_mut(&shard) else { return false };
        let alive = link.echoed.is_some_and(|sent| at - sent <= span);
        if !alive {
            link.listeners.insert(volume);
        }
        alive
    }

    /// Records a pong. Returns the streams that can now open, and the volumes that waited for it.
    pub fn echo(&mut self, shard: ShardId, sent: Time) -> (Vec<RouteUser>, BTreeSet<VolumeId>) {
        let Some(link) = self.links.get_mut(&shard) else { return Default::default() };
        link.echoed = link.echoed.max(Some(sent));
        link.owed_since = None;
        let listeners = std::mem::take(&mut link.listeners);
        let was_down = link.down_since.take().is_some();
        (if was_down { self.streams_at(shard) } else { Vec::new() }, listeners)
    }

    /// Returns the streams that have just been cut.
    pub fn link_down(&mut self, now: Time, shard: ShardId, agenda: &mut Agenda) -> Vec<RouteUser> {
        let Some(link) = self.links.get_mut(&shard).filter(|link| link.down_since.is_none()) else {
            return Vec::new();
        };
        link.down_since = Some(now);
        // Not at once: a peer that answers a ping and then hangs up must not make the lane spin.
        agenda.wake_by(now + Duration::from_millis(1), Sleeper::Link(shard), &mut link.alarm);
        self.streams_at(shard)
    }

    fn streams_at(&self, shard: ShardId) -> Vec<RouteUser> {
        let groups = self.links[&shard].groups.iter();
        groups.flat_map(|id| self.groups[id].streams.iter().copied()).collect()
    }

    /// Pings the shard, and looks for its successors if it is in trouble. Returns whether it has
    /// been silent for so long that it should be taken for down.
    pub fn ring(
        &mut self,
        (now, at): (Time, Time),
        shard: ShardId,
        timing: &Timing,
        agenda: &mut Agenda,
    ) -> bool {
        let Some(link) = self.links.get_mut(&shard) else { return false };
        if !link.alarm.take(at) {
            return false;
        }
        let unanswered = link.owed_since.map(|since| now - since).filter(|&d| d >= timing.doubt);
        let trouble = unanswered.max(link.down_since.map(|since| now - since));
        let hopeless = link.down_since.is_none() && unanswered >= Some(timing.give_up);

        link.owed_since.get_or_insert(now);
        let (to, address) = (Endpoint::Shard(shard), Some(link.address));
        agenda.messages.push_back(Outgoing { to, address, message: Message::ping(now) });
        let pause = trouble.map_or(timing.ping, pause_after);
        agenda.wake_by(now + pause, Sleeper::Link(shard), &mut link.alarm);

        if let Some(trouble) = trouble {
            for id in link.groups.clone() {
                self.search(now, id, trouble, agenda);
            }
        }
        hopeless
    }
}

impl Link {
    /// How long it has been down or owed an echo.
    fn trouble(&self, now: Time) -> Option<Duration> {
        self.owed_since.into_iter().chain(self.down_since).min().map(|since| now - since)
    }

    fn new(address: SocketAddr) -> Self {
        Self {
            address,
            groups: BTreeSet::new(),
            down_since: None,
            echoed: None,
            owed_since: None,
            listeners: BTreeSet::new(),
            alarm: Alarm::default(),
        }
    }
}
