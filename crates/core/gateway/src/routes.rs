//! Who leads each group, and whether that shard can be heard.
//!
//! Invariant: a group's route, epoch and saved version never go backwards, and there is a link
//! exactly for each shard that leads some group in use.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{Epoch, GroupId, Time, VolumeId};
use holdfast_map::{Claim, Endpoint, Route, SavedReceipt, ServerId, ShardId, Site};
use holdfast_wire::stream::{Request, StreamId};
use holdfast_wire::{Message, Outgoing};
use rustc_hash::FxHashMap;

use crate::Timing;
use crate::lag::{Lag, stretched};
use crate::link::Link;
use crate::lossy_paths::LossyPaths;
use crate::outbox::Outbox;
use crate::silences::Silences;
use crate::timers::{RouteUser, Timers};

/// After this long, the copies that the lane knows of may all be gone, so managers are asked too.
const LOST_AFTER: Duration = Duration::from_secs(1);

pub type SavedReceipts = BTreeMap<GroupId, SavedReceipt>;

#[derive(Default)]
pub struct Routes {
    groups: FxHashMap<GroupId, Group>,
    links: FxHashMap<ShardId, Link>,
    lost: BTreeSet<GroupId>,
    silences: Silences,
    pub lag: Lag,
    pub lossy_paths: LossyPaths,
    /// From before a reload, for the streams of the first grants.
    pub inherited: SavedReceipts,
}

#[derive(Default)]
pub struct Group {
    route: Option<Route>,
    /// The highest that any stream has opened in.
    pub epoch: Epoch,
    /// The highest that was ever reported durable.
    pub saved: SavedReceipt,
    /// The last shard that has stopped leading it, and the time that it had vouched for.
    former: Option<(ShardId, Time)>,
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

impl Routes {
    pub fn join(&mut self, id: GroupId, stream: RouteUser, asker: (VolumeId, Claim)) {
        let group = self.groups.entry(id).or_default();
        if let RouteUser::Stream(_) = stream {
            group.saved = group.saved.max(self.inherited.remove(&id).unwrap_or_default());
        }
        group.streams.insert(stream);
        group.asker = Some(asker);
    }

    pub fn leave(&mut self, id: GroupId, stream: RouteUser) {
        let group = self.group(id);
        group.streams.remove(&stream);
        // Only a stream gets a receipt renewed, and one that grows too old can no longer be checked.
        if !group.streams.iter().any(|it| matches!(it, RouteUser::Stream(_))) {
            group.saved = SavedReceipt::NONE;
        }
        if group.streams.is_empty() {
            let primary = group.primary();
            self.groups.remove(&id);
            self.unlink(id, primary);
        }
    }

    pub fn receipts(&self) -> impl Iterator<Item = (GroupId, SavedReceipt)> {
        self.groups.iter().map(|(&id, group)| (id, group.saved)).chain(self.inherited.clone())
    }

    /// Of a group that has been joined.
    pub fn group(&mut self, id: GroupId) -> &mut Group {
        self.groups.get_mut(&id).expect("a stream keeps its group known")
    }

    /// Where to open a stream, unless it is known to be pointless.
    pub fn reachable_primary(&self, id: GroupId) -> Option<Site> {
        let site = self.groups.get(&id)?.primary()?;
        (!self.links[&site.shard].is_down()).then_some(site)
    }

    /// A manager's route may be no fresher than the lane's, and yet know of later starts.
    pub fn take_starts(&mut self, current: &Route) {
        let known = self.groups.get_mut(&current.record.id).and_then(|it| it.route.as_mut());
        let known = known.filter(|it| it.freshness() == current.freshness());
        for site in known.into_iter().flat_map(|it| &mut it.sites) {
            site.start = current.site(site.drive).map_or(site.start, |it| it.start);
        }
    }

    /// Takes the route if it is news. Returns the streams that must move to another primary.
    pub fn adopt(&mut self, now: Time, route: Route, timers: &mut Timers) -> Vec<RouteUser> {
        let id = route.record.id;
        let Some(group) = self.groups.get_mut(&id) else { return Vec::new() };
        let is_news = group.route.as_ref().is_none_or(|old| old.freshness() < route.freshness());
        if !is_news || !route.is_sound() {
            return Vec::new();
        }
        if group.saved.version.epoch.config < route.record.history_from {
            group.saved = SavedReceipt::NONE;
        }
        let old = group.primary();
        (group.route, group.searched_at) = (Some(route), None);
        let has_moved = |new: &Site| old.is_none_or(|old| Site { start: new.start, ..old } != *new);
        let Some(new) = group.primary().filter(has_moved) else { return Vec::new() };
        let streams = group.streams.iter().copied().collect();
        group.former = old.and_then(|it| Some((it.shard, self.links[&it.shard].vouched?)));
        self.unlink(id, old);
        let link =
            self.links.entry(new.shard).or_insert_with(|| Link::new(now, new.shard, new.address));
        link.address = new.address;
        link.groups.insert(id);
        link.wake_by(now, timers);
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
    pub fn search(
        &mut self,
        now: Time,
        id: GroupId,
        trouble: Duration,
        timing: &Timing,
        outbox: &mut Outbox,
        timers: &mut Timers,
    ) {
        let mut is_overdue = trouble >= self.lag.of_requests(now, timing);
        let mut unheard_for = Duration::ZERO;
        if let Some(Site { shard, .. }) = self.groups[&id].primary()
            && let Some(link) = self.links.get_mut(&shard)
        {
            let lag = self.lag.of_server(now, shard.server, timing);
            if trouble < lag && !link.is_down() {
                return;
            }
            let timing = &stretched(timing, lag);
            let silence = link.doubt(now, trouble, timing, outbox, timers);
            is_overdue |= silence > lag || link.is_down();
            unheard_for = self.silences.complaint(now, shard.server, silence, &self.links, timing);
        }
        if !is_overdue {
            return;
        }
        if trouble >= LOST_AFTER {
            self.lost.insert(id);
        }
        let timing = &stretched(timing, self.lag.usual());
        let group = self.group(id);
        let (Some(route), Some((volume, claim))) = (&group.route, group.asker) else { return };
        if group.searched_at.is_some_and(|at| now - at < timing.reminder(trouble)) {
            return;
        }
        group.searched_at = Some(now);
        let stream = StreamId { group: id, volume, claim, number: 0 };
        let record = &route.record;
        let is_follower =
            |it: &&Site| it.drive != record.primary && record.member(it.drive).is_some();
        for site in route.sites.iter().filter(is_follower) {
            let known_config = record.config;
            outbox.ask(site, stream, Request::Locate { known_config, unheard_for });
        }
    }

    /// Call it about once a second. Where a group's usual primary is silent only to this lane, or lies
    /// behind a lossy path, it pings that, and asks the stand-in to stay. Returns those servers.
    pub fn try_unreached(&mut self, now: Time, outbox: &mut Outbox) -> Vec<ServerId> {
        let mut unreached = BTreeMap::new();
        for (&id, group) in &self.groups {
            let (Some(route), Some((volume, claim))) = (&group.route, group.asker) else {
                continue;
            };
            let stream = StreamId { group: id, volume, claim, number: 0 };
            let lossy_since = |site: &Site| self.lossy_paths.convicted_at(site.shard.server);
            let mut others = route.record.counted().filter_map(|drive| route.site(drive));
            if let Some(since) = group.primary().as_ref().and_then(lossy_since)
                && let Some(relief) = others.find(|it| lossy_since(it).is_none())
            {
                let (known_config, unheard_for) = (route.record.config, now - since);
                outbox.ask(relief, stream, Request::Locate { known_config, unheard_for });
            }
            let first = route.record.members[0].drive;
            if first != route.record.primary
                && route.record.counts(first)
                && let Some((usual, stand_in)) = route.site(first).zip(group.primary())
                && let Some(began) = self.silences.began(usual.shard.server).or(lossy_since(usual))
            {
                outbox.ask(
                    &stand_in,
                    stream,
                    Request::Locate { known_config: 0, unheard_for: now - began },
                );
                unreached.insert(usual.shard.server, *usual);
            }
        }
        for site in unreached.values() {
            let (to, address) = (Endpoint::Shard(site.shard), Some(site.address));
            outbox.messages.push_back(Outgoing { to, address, message: Message::ping(now) });
        }
        unreached.into_keys().collect()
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

    /// Whether the shard's groups were in touch with their copies shortly before `at`. If that is not
    /// yet known, `volume` will be among those returned by the next [`Self::echo`].
    pub fn was_alive(
        &mut self,
        shard: ShardId,
        (now, at): (Time, Time),
        volume: VolumeId,
        timing: &Timing,
        outbox: &mut Outbox,
        timers: &mut Timers,
    ) -> bool {
        self.links
            .get_mut(&shard)
            .is_some_and(|link| link.was_alive((now, at), volume, timing, outbox, timers))
    }

    /// The latest time that the shard has vouched for.
    pub fn vouched(&self, shard: ShardId) -> Option<Time> {
        self.links.get(&shard)?.vouched
    }

    /// The same, even if the lane has just stopped talking to it because the group has another primary.
    pub fn last_vouched(&self, id: GroupId, shard: ShardId) -> Option<Time> {
        let former = self.groups.get(&id)?.former.filter(|&(it, _)| it == shard);
        self.vouched(shard).or(former.map(|(_, at)| at))
    }

    pub fn hear(&mut self, now: Time, shard: ShardId) {
        self.silences.hear(shard.server);
        self.links.entry(shard).and_modify(|link| link.heard = now);
    }

    /// Records a pong, or a liveness proof for some time. Returns the streams that can now open, and the
    /// volumes that waited for it.
    pub fn echo(
        &mut self,
        now: Time,
        shard: ShardId,
        vouched: Option<Time>,
        timing: &Timing,
        timers: &mut Timers,
    ) -> (Vec<RouteUser>, BTreeSet<VolumeId>) {
        self.silences.hear(shard.server);
        let Some(link) = self.links.get_mut(&shard) else { return Default::default() };
        let was_down = link.is_down();
        let listeners = link.handle_echo(
            now,
            vouched,
            &stretched(timing, self.lag.of_server(now, shard.server, timing)),
            timers,
        );
        (if was_down { self.streams_at(shard) } else { Vec::new() }, listeners)
    }

    /// Returns the streams that have just been cut.
    pub fn link_down(&mut self, now: Time, shard: ShardId, timers: &mut Timers) -> Vec<RouteUser> {
        let Some(link) = self.links.get_mut(&shard).filter(|link| !link.is_down()) else {
            return Vec::new();
        };
        link.handle_down(now, timers);
        self.streams_at(shard)
    }

    fn streams_at(&self, shard: ShardId) -> Vec<RouteUser> {
        let groups = self.links[&shard].groups.iter();
        groups.flat_map(|id| self.groups[id].streams.iter().copied()).collect()
    }

    /// Pings the shard if that is due, and looks for its successors if it is in trouble. Returns
    /// whether it has been silent for so long that it should be taken for down.
    pub fn handle_timeout(
        &mut self,
        (now, at): (Time, Time),
        shard: ShardId,
        timing: &Timing,
        outbox: &mut Outbox,
        timers: &mut Timers,
    ) -> bool {
        let Some(link) = self.links.get_mut(&shard) else { return false };
        let timing = &stretched(timing, self.lag.of_server(now, shard.server, timing));
        let Some(trouble) = link.handle_timeout(now, at, timing, outbox, timers) else {
            return false;
        };
        let hopeless = !link.is_down() && trouble.min(now - link.heard) >= timing.give_up;
        for id in link.groups.clone() {
            self.search(now, id, trouble, timing, outbox, timers);
        }
        hopeless
    }
}

#[cfg(test)]
mod tests {
    use holdfast_map::PermitKey;

    use super::*;
    use crate::timers::StreamKey;

    #[test]
    fn a_receipt_ends_with_the_last_stream_that_could_have_it_renewed() {
        let (mut routes, group, volume) = (Routes::default(), GroupId(0), VolumeId(1));
        let streams = [0, 1].map(|stripe| RouteUser::Stream(StreamKey { volume, stripe }));
        for user in streams.into_iter().chain([RouteUser::Sealed(group)]) {
            routes.join(group, user, (volume, Claim::default()));
        }
        let version = Epoch { config: 1, round: 1 }.at(1);
        let receipt = PermitKey::new([7; 32]).for_saved_receipts().sign(group, version);
        routes.group(group).saved = receipt;
        for (stream, left) in streams.into_iter().zip([receipt, SavedReceipt::NONE]) {
            routes.leave(group, stream);
            assert_eq!(routes.group(group).saved, left);
        }
    }
}
