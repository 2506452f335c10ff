//! The routes that a drive's copies act on.
//!
//! Invariant: a copy's route only ever moves forward, and its data is erased only for a manager's
//! route that leaves it out and is newer than any config it has been part of. That route may be old
//! news, so a manager must also release the copy. A copy with writes that an operator has overruled,
//! and that may have been saved, is neither erased nor given a role. Nor does a copy follow a history
//! that lacks the config in which it took its last write.

use std::net::SocketAddr;

use holdfast_block::{DriveId, GroupId, Version};
use holdfast_map::{GroupRecord, Route, edition_of};
use holdfast_store::{Change, Entry, Refusal};

use super::{Copies, Held};
use crate::context::{Context, Local, Peer, Rare, Shared};
use crate::copy::metadata::HardState;
use crate::copy::{Roles, saved_routes};

pub enum Learned {
    Nothing,
    Erased,
    /// Only a route that is certain to be current can settle it, as when it would start a new copy.
    NeedsManager,
    /// A drive with this one's identity has started there since.
    Displaced(SocketAddr),
}

impl Copies {
    /// Makes up for any earlier refusal to save one.
    pub fn save_routes(&mut self) -> Result<(), Refusal> {
        let held = self.copies.values().map(|held| &*held.copy);
        let mut routes =
            held.map(|(route, roles)| roles.plan.as_ref().map_or(route, |it| &it.route));
        routes.try_for_each(|route| saved_routes::save(&mut self.local.store, route))
    }

    /// Forgets the routes of groups that the drive only stands by for, as a restart would. A rebuild of
    /// the map is not told of those, so they could refute its result. Managers send them again.
    pub fn forget_idle_routes(&mut self, shared: &mut Shared) {
        let Local { id, store, .. } = &self.local;
        let is_idle = |it: &GroupRecord| {
            it.member(*id).is_none() && !it.awaits(*id) && !store.has_group(it.id)
        };
        let idle = self.copies.extract_if(.., |_, held| is_idle(&held.copy.0.record));
        for (group, (route, mut roles)) in
            idle.map(|(group, held)| (group, *held.copy)).collect::<Vec<_>>()
        {
            roles.leave_role(&mut Context { shared, local: &mut self.local, route: &route });
            self.note_change(shared, group);
        }
    }

    /// A copy without a role has not saved the route that took it away, so a rebuilt map may have a lower
    /// config. Such a copy waits for that map's word, as one that has been let go does.
    pub fn forget_routes_without_role(&mut self) {
        self.let_go.append(&mut self.left_alone);
        self.let_go.values_mut().for_each(|freshness| *freshness = (0, 0));
    }

    /// A peer cannot show which map its route is from, so its word is not enough to erase this copy, or
    /// to replace a route that the other did not grow out of, or one that a rebuild of the map has read.
    /// The managers are asked instead.
    pub fn learn_from_peer(&mut self, shared: &mut Shared, route: &Route) -> Learned {
        self.local.note_map_version(route.map_version);
        let known = self.route(route.record.id).filter(|it| it.freshness() < route.freshness());
        let is_doubtful = known.is_some_and(|known| {
            !route.record.lists(self.local.id)
                || route.site(self.local.id).is_some_and(|it| self.local.start.is_before(it.start))
                || known.record.has_parted_from(&route.record)
                || self.local.map_versions.embargo().is_some()
        });
        if is_doubtful { Learned::NeedsManager } else { self.learn(shared, route, false) }
    }

    /// `is_current` says that a manager has just read the route from etcd.
    pub fn learn(&mut self, shared: &mut Shared, route: &Route, is_current: bool) -> Learned {
        let (group, record) = (route.record.id, &route.record);
        let without_role = self.left_alone.get(&group).or(self.let_go.get(&group)).copied();
        let known = self.route(group).map(Route::freshness).or(without_role);
        let is_news = known.is_none_or(|known| route.freshness() > known);
        if !is_news || !route.is_sound() {
            return Learned::Nothing;
        }
        let store = &self.local.store;
        let HardState { activated, settled, settled_under, .. } = HardState::load(store, group);
        let head = store.head(group);
        let been_in = activated.config.max(head.config());
        if record.config < been_in {
            if is_current && self.gone_backwards.insert(group, route.freshness()).is_none() {
                tracing::error!(%group, record.config, been_in, "refusing a map that went backwards");
            }
            return Learned::Nothing;
        }
        let is_known = self.copies.contains_key(&group);
        // A namesake has moved this server. Only a manager knows whether it has taken this drive too.
        if let Some(own) = self.route(group).and_then(|it| it.site(self.local.id))
            && let Some(site) = route.site(self.local.id)
            && site.shard.server == own.shard.server
            && site.address != own.address
            && !is_current
        {
            return Learned::NeedsManager;
        }
        // Only a new start moves a drive, and every route adopted here is from after our own.
        if let Some(site) = route.site(self.local.id)
            && site.shard != shared.post.me
            && (is_known || is_current)
        {
            return Learned::Displaced(site.address);
        }
        if record.has_overruled(self.local.id, head.max(settled), settled_under) {
            if is_known || is_current || without_role.is_some() {
                self.leave_alone(shared, route);
                return Learned::Nothing;
            }
        } else if self.left_alone.contains_key(&group) && !is_current {
            return Learned::NeedsManager;
        } else if !self.left_alone.contains_key(&group) && self.has_written_apart_from(record) {
            if self.estranged.insert(group) {
                tracing::error!(%group, drive = %self.local.id, "this copy has another history");
            }
            return Learned::Nothing;
        }
        match record.lists(self.local.id) {
            false if is_known || is_current => self.let_go(shared, route),
            false => Learned::Nothing,
            true if is_known || is_current => {
                if self.left_alone.contains_key(&group) && !record.awaits(self.local.id) {
                    // A member is overwritten as it catches up. Nothing would ever overwrite a standby.
                    match record.member(self.local.id).is_none() && self.predates_a_loss(record) {
                        true => drop(self.erase(shared, group)),
                        false => self.disown_writes(group),
                    }
                }
                self.adopt(shared, route);
                Learned::Nothing
            }
            true => Learned::NeedsManager,
        }
    }

    /// A rebuild of the map that went on without this drive can have missed that config, and its own may
    /// be higher by now. The copy keeps its route and its writes, for the next rebuild to judge.
    fn has_written_apart_from(&self, record: &GroupRecord) -> bool {
        let store = &self.local.store;
        let config = store.head(record.id).config();
        let is_apart = |own: &Route| {
            own.record.has_parted_from(record)
                && record.terms_in(config).any(|term| !own.record.has_term(term, config))
        };
        record.history_from <= config
            && match self.route(record.id) {
                Some(own) => is_apart(own),
                None => saved_routes::load(store, record.id).as_ref().is_some_and(is_apart),
            }
    }

    fn adopt(&mut self, shared: &mut Shared, route: &Route) {
        if !self.put_off(shared, route) {
            self.adopt_at_once(shared, route);
        }
    }

    pub(super) fn adopt_at_once(&mut self, shared: &mut Shared, route: &Route) {
        let is_hung = self.is_hung;
        self.replace_route(shared, route, |roles, cx, earlier| {
            if let Some(plan) = roles.plan.take() {
                plan.early.refuse_all(cx);
            }
            match earlier.filter(|it| it.config == route.record.config) {
                _ if is_hung => {}
                None => {
                    roles.leave_role(cx);
                    roles.take_role(cx);
                }
                Some(earlier) if earlier.advice != route.record.advice => roles.go_on(cx, earlier),
                Some(_) => {}
            }
        });
    }

    /// `follow_up` tells the roles, and is given the record that they had.
    pub(super) fn replace_route(
        &mut self,
        shared: &mut Shared,
        route: &Route,
        follow_up: impl FnOnce(&mut Roles, &mut Context, Option<&GroupRecord>),
    ) {
        let (group, me) = (route.record.id, self.local.id);
        let old = self.take(group);
        let is_newer = old.as_ref().is_none_or(|(old, _)| old.freshness() < route.freshness());
        assert!(is_newer, "a copy's route only moves forward");
        if old.as_ref().is_some_and(|(old, _)| is_dropped(me, &old.record, &route.record)) {
            shared.timings.note_dropped(shared.now, me);
            self.local.resting_until =
                self.stability.handle_drop(shared.now, group, &shared.timing);
        }
        self.local.peer_starts.learn(route);
        // After a refusal the copy describes itself as newer than its route, which a rebuild notices.
        let _ = saved_routes::save(&mut self.local.store, route);
        for (shard, peer) in Peer::all_in(route, me).filter(|(shard, _)| *shard != shared.post.me) {
            shared.links.watch_also(shared.now, shard, peer);
        }
        let cx = &mut Context { shared, local: &mut self.local, route };
        let (earlier, roles) = old.map(|(route, roles)| (route.record, roles)).unzip();
        let mut roles = roles.unwrap_or_else(|| Roles::new(cx));
        follow_up(&mut roles, cx, earlier.as_ref());
        self.copies.insert(group, Held::new(route.clone(), roles));
        self.note_change(shared, group);
    }

    fn leave_alone(&mut self, shared: &mut Shared, route: &Route) {
        let (group, drive) = (route.record.id, self.local.id);
        if let Some((_, mut roles)) = self.take(group) {
            roles.leave_role(&mut Context { shared, local: &mut self.local, route });
        }
        if !self.left_alone.contains_key(&group) {
            tracing::error!(%group, %drive, "this copy has writes that the group lacks");
        }
        self.note_change(shared, group);
        self.left_alone.insert(group, route.freshness());
    }

    fn predates_a_loss(&self, record: &GroupRecord) -> bool {
        let settled_under = HardState::load(&self.local.store, record.id).settled_under;
        settled_under != 0 && settled_under < record.history_from
    }

    /// An operator has given them up. If the copy still called them settled, the next peering would
    /// take every other copy for an old image.
    fn disown_writes(&mut self, group: GroupId) {
        let store = &mut self.local.store;
        let kept = HardState { displaced: false.into(), ..HardState::load(store, group) };
        let change = HardState { settled: Version::ZERO, ..kept }.as_change(store.release());
        // A refusal means that the store has failed, which it reports by itself.
        let _ = store.submit(Entry { group, change, head: None });
    }

    /// The group could spare this copy when it left the drive out, but may have lost blocks since.
    fn let_go(&mut self, shared: &mut Shared, route: &Route) -> Learned {
        let group = route.record.id;
        assert!(!route.record.lists(self.local.id), "a member never erases its copy");
        if let Some((_, mut roles)) = self.take(group) {
            roles.leave_role(&mut Context { shared, local: &mut self.local, route });
        }
        if !self.local.store.has_group(group) {
            return self.erase(shared, group);
        }
        // An operator has given up its newer writes. The group may still need its older ones, unless
        // those went with an accepted loss.
        if self.left_alone.contains_key(&group) {
            if self.predates_a_loss(&route.record) {
                return self.erase(shared, group);
            }
            self.disown_writes(group);
        }
        self.note_change(shared, group);
        self.let_go.insert(group, route.freshness());
        Learned::Nothing
    }

    /// A manager has found that the group can spare the copy, in this edition of the record.
    pub fn release(&mut self, shared: &mut Shared, group: GroupId, edition: u32) -> Learned {
        match self.let_go.get(&group) {
            Some(&known) if edition_of(known) <= edition => self.erase(shared, group),
            _ => {
                self.with(shared, group, |roles, cx| roles.release(cx, edition));
                Learned::Nothing
            }
        }
    }

    fn erase(&mut self, shared: &mut Shared, group: GroupId) -> Learned {
        assert!(!self.copies.contains_key(&group), "a copy that has a role is never erased");
        tracing::info!(%group, drive = %self.local.id, "erasing a copy that has moved elsewhere");
        shared.rare.count(Rare::CopyErased);
        // A refusal means that the store has failed, which it reports by itself.
        let _ = self.local.store.submit(Entry { group, change: Change::DropGroup, head: None });
        self.note_change(shared, group);
        Learned::Erased
    }

    fn note_change(&mut self, shared: &mut Shared, group: GroupId) {
        self.gone_backwards.remove(&group);
        self.left_alone.remove(&group);
        self.let_go.remove(&group);
        self.estranged.remove(&group);
        let me = self.local.id;
        let takes_writes = |it: &GroupRecord| it.member(me).is_some() || it.is_witness(me);
        self.local.reservations.groups =
            self.iter().filter(|(route, _)| takes_writes(&route.record)).count();
        shared.links.are_outdated = true;
        shared.post.has_news = true;
    }
}

/// Whether writes have stopped waiting for the drive through some fault of its own. A witness that
/// makes way for a returning copy is not at fault.
fn is_dropped(drive: DriveId, old: &GroupRecord, new: &GroupRecord) -> bool {
    let is_relieved = old.is_witness(drive) && new.counted().count() > old.counted().count();
    // Where there are standbys, a copy on probation goes without a witness only if it has got stuck.
    // It is called back once it has caught up, so it needs a rest like any other.
    let was_stuck = new.on_probation == Some(drive)
        && new.witnesses.len() < new.witnesses_wanted(new.counted())
        && new.pure_standbys().next().is_some();
    let is_excused = (new.excused.contains(&drive) && !was_stuck) || new.has_moved_from(drive);
    old.awaits(drive) && !new.awaits(drive) && !is_excused && !is_relieved
}

#[cfg(test)]
mod tests;
