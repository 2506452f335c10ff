//! A lane's part in live migrations: what it asks of the managers, and how it changes its role.
//!
//! Invariant: it yields a volume only when it retains nothing of it and will start nothing more,
//! and a handover costs its clients neither their connections nor a request.

use holdfast_block::VolumeId;
use holdfast_map::{Endpoint, GatewayId, Grant, Handover, Move, Reason, ShardId};
use holdfast_wire::relay::{Answer, Body, Question, Relay};
use holdfast_wire::{Message, Outgoing};

use super::Lane;
use super::clients::ClientState;
use crate::context::{Context, Rare};
use crate::migration::{Usage, Visit};
use crate::volume::Volume;
use crate::{Error, Origin, Program, Resident};

impl Lane {
    pub(super) fn handle_relay(&mut self, via: ShardId, Relay { peer, id, body, .. }: Relay) {
        self.shun_if_stranger(via, peer.gateway, id.volume);
        match body {
            Body::Answer(answer) => {
                if let Some(visit) = self.visits.get_mut(&id.volume)
                    && visit.grant.visiting == Some(peer)
                {
                    let flush = match answer {
                        Answer::Flushed { newest_writer } => {
                            visit.flusher(id).zip(Some(newest_writer))
                        }
                        _ => None,
                    };
                    visit.handle_answer(&mut self.cx, id, answer);
                    flush.into_iter().for_each(|(client, writer)| self.note_flush(client, writer));
                }
            }
            Body::Question(question) => {
                let Some(Volume { grant, stays, usage, newest_writer, .. }) =
                    self.volumes.get(&id.volume).filter(|it| it.knows_its_writers())
                else {
                    return;
                };
                if question != Question::Flush
                    && self.volumes[&id.volume].visitor_must_wait(self.cx.now)
                {
                    return;
                }
                // The visitor may not have heard yet.
                let newest = grant.visits.newest_writer.max(*newest_writer);
                let is_overtaken = id.last_writer.is_some_and(|it| it < newest)
                    || id
                        .joined
                        .is_some_and(|it| it < newest.max(grant.visits.least_date(peer.gateway)));
                let may_read = stays.may_read(peer.gateway, &self.cx.config.timing, *usage);
                if grant.visits.visitor(peer.gateway).is_some()
                    && (may_read || question == Question::Flush)
                    && grant.visits.handover.is_none()
                    && let Some((caller, request)) =
                        self.proxied.begin((peer, via), id, question, newest)
                {
                    self.with_volume(id.volume, |volume, cx| {
                        if is_overtaken {
                            return caller.answer(cx, Err(Error::Superseded));
                        }
                        volume.submit(cx, caller, Origin::Remote, request);
                    });
                }
            }
        }
    }

    /// A former peer still has its permit to relay, so the shard must be told that it has ended.
    fn shun_if_stranger(&mut self, via: ShardId, gateway: GatewayId, volume: VolumeId) {
        let is_shared = |grant: &Grant| {
            grant.visiting.is_some_and(|owner| owner.gateway == gateway)
                || grant.visits.visitor(gateway).is_some()
        };
        let served = [&volume].into_iter().chain(self.visits.keys()).chain(self.volumes.keys());
        if let Some(revision) = self.steering.revision
            && !served.filter_map(|&id| self.grant_of(id)).any(is_shared)
        {
            let (to, message) = (Endpoint::Shard(via), Message::Shun { gateway, revision });
            self.cx.outbox.messages.push_back(Outgoing { to, address: None, message });
        }
    }

    /// The guests on this host that have the volume, or will be given it.
    fn guests_of(&self, volume: &Volume) -> impl Iterator<Item = Resident> {
        let (id, term) = (volume.spec().id, volume.grant.visits.terms.current);
        // A guest that ends before it reconnects leaves a note until the next sweep, and a
        // refusal is for good.
        let is_there = move |guest| self.is_connected(id, guest) || self.cx.host.is_running(guest);
        (self.residents.of(&self.cx, &volume.grant))
            .filter(move |it| it.term.is_none_or(|it| it == term) && is_there(it.guest))
    }

    /// A missing client does not count. It may well have ended, and a refusal is for good.
    fn has_guest(&self, volume: &Volume) -> bool {
        let term = volume.grant.visits.terms.current;
        self.guests_of(volume).next().is_some()
            || (volume.remote_clients.is_none() && volume.expects_remote_client())
            || self.has_client(volume.spec().id, |it| it == ClientState::Resident(term))
    }

    /// Whether a guest may only have lost its connection. It could not have the volume back.
    fn may_regain_guest(&self, volume: &Volume) -> bool {
        let Context { host, now, config, .. } = &self.cx;
        let term = Some(volume.grant.visits.terms.current);
        let reconnects = |guest| host.program(guest).map_or(true, Program::reconnects);
        volume.nameless_left_at.is_some_and(|at| *now - at < config.timing.visit)
            || volume.missing_client.is_some()
            || (self.residents.hung_up(volume.spec().id))
                .any(|it| it.term == term && host.is_running(it.guest) && reconnects(it.guest))
    }

    pub(super) fn owners_move(&self, volume: &Volume) -> Option<Move> {
        let (id, visits) = (volume.spec().id, &volume.grant.visits);
        let (now, timing) = (self.cx.now, &self.cx.config.timing);
        let dismissal = volume.stays.dismissal(now, timing, volume.usage);
        if dismissal.is_some() && !visits.is_yielded {
            return dismissal;
        }
        let has_guest = || self.has_guest(volume);
        // Visitors' guests must learn of it, and so must the next owner's. One that waits takes the writer's
        // date, which no later guest here may share. So today's is named only once this move has ended it.
        let new_writer = (volume.newest_writer > visits.newest_writer)
            .then_some(Move::NewWriter(volume.newest_writer.min(visits.date().saturating_sub(1))));
        let Some(handover) = visits.handover else {
            if let Some(step) = self.usage_move(volume) {
                return Some(step);
            }
            // The visitor must ask, since a host that has died still seems to be present.
            let is_news = !visits.is_vacant && volume.had_guest;
            let is_vacant = || is_news && !has_guest() && !self.may_regain_guest(volume);
            let step = || new_writer.or(is_vacant().then_some(Move::Vacant));
            let step = visits.is_any_present().then(step).flatten();
            let heard = (visits.is_any_present() && !visits.is_heard()).then_some(Move::Heard);
            return step.or_else(|| volume.stays.extension(now, timing)).or(heard);
        };
        let is_invited = visits.visitor(handover.to).is_some_and(|it| it.is_invited);
        let is_wanted = match handover.reason {
            _ if !is_invited && !volume.usage.is_unused => true,
            Reason::Arrival => false,
            Reason::Stranger => self
                .guests_of(volume)
                .any(|it| self.cx.host.program(it.guest).map_or(true, Program::is_qemu)),
            Reason::Return => volume.usage.written_at.is_some(),
            Reason::Vacancy => has_guest() || (handover.asker.is_none() && !volume.had_guest),
        };
        if (is_wanted && !visits.is_yielded) || self.parked.of(id).any(|it| it.request.is_write()) {
            return Some(Move::Keep);
        }
        assert!(!volume.is_at_rest || volume.used_bytes() == 0, "it would yield with work in hand");
        let may_yield = volume.is_at_rest && volume.knows_its_writers() && !visits.is_yielded;
        new_writer.or(may_yield.then_some(Move::Yield))
    }

    pub(super) fn visitors_move(&self, visit: &Visit) -> Option<Move> {
        let (id, visits) = (visit.grant.volume.id, &visit.grant.visits);
        let me = visits.visitor(self.cx.config.id.gateway)?;
        // The first request to be parked is always one that needs the volume.
        let wish = self.parked.of(id).next().and_then(|first| {
            let client = first.caller.client;
            let reason = self.clients[&client].state.reason(visits.terms)?;
            Some(Handover { to: me.gateway, reason, asker: Some(self.asker(client)) })
        });
        if let Some(pending) = visits.handover {
            let is_abandoned = pending.asker.is_some() && wish != Some(pending);
            let step = if is_abandoned {
                Some(Move::Withdraw)
            } else {
                visits.is_yielded.then_some(Move::Take)
            };
            return step.filter(|_| pending.to == me.gateway);
        }
        // After the gateway's restart, QEMU reconnects an idle disk only when the guest next uses it.
        let is_expected = |it: Resident| {
            it.term.is_none()
                && !it.is_overtaken(visits, me.gateway)
                && !self.is_connected(id, it.guest)
        };
        let is_of_today = |it: Resident| it.term.is_none() && it.joined == visits.date();
        let residents = || self.residents.of(&self.cx, &visit.grant);
        let is_present = me.is_invited
            && (self.has_client(id, ClientState::reads_through_owner)
                || residents().any(is_expected));
        let is_idle = visit.clients == 0
            && residents().next().is_none()
            && self.cx.now - visit.used_at >= self.cx.config.timing.visit;
        match wish {
            Some(wish) => Some(Move::Ask(wish)),
            None if is_present && visits.is_vacant => {
                Some(Move::Ask(Handover { to: me.gateway, reason: Reason::Vacancy, asker: None }))
            }
            // It moves the date on, or a guest that starts later could share this one's.
            None if is_present && (!me.is_present || residents().any(is_of_today)) => {
                Some(Move::Present)
            }
            None if !is_present && me.is_present => Some(Move::Absent),
            None => is_idle.then_some(Move::Leave),
        }
    }

    /// Whether the clients that the lane has under its present grant can go on under `new`.
    pub(super) fn can_go_on(&self, old: &Grant, new: &Grant) -> bool {
        let is_same_tenancy = old.visits.terms.first == new.visits.terms.first;
        match (old.visiting, new.visiting) {
            (None, None) => old.generation == new.generation,
            (None, Some(_)) => is_same_tenancy && self.volumes[&old.volume.id].is_at_rest,
            (Some(_), Some(_)) => is_same_tenancy,
            // The operator may force a volume onto its visitor, when the owner's host is dead.
            (Some(_), None) => is_same_tenancy || new.generation == old.generation + 1,
        }
    }

    /// Obeys a grant to visit, whatever the lane has been doing with the volume.
    pub(super) fn visit(&mut self, grant: Grant, start: u64) {
        let id = grant.volume.id;
        if let Some(visit) = self.visits.get_mut(&id) {
            return visit.follow(&mut self.cx, grant);
        }
        let mut visit = Visit::begin(&mut self.cx, grant, start);
        if let Some(volume) = self.give_up(id, "it has been handed over to another gateway") {
            (visit.clients, visit.outer_fault) = (volume.clients, volume.outer_fault);
        }
        self.visits.insert(id, visit);
    }

    /// Ends the visit, if there was one, to a volume that has just been attached here.
    pub(super) fn move_in(&mut self, id: VolumeId) {
        let Some(mut visit) = self.visits.remove(&id) else { return };
        let is_unused = !self.has_guest(&self.volumes[&id]);
        let volume = self.volumes.get_mut(&id).expect("it has just been attached");
        let is_forced = volume.grant.visits.terms.previous.is_none();
        (volume.clients, volume.outer_fault) = (visit.clients, visit.outer_fault.take());
        // This process saw the generation begin, so no earlier one has written in it.
        volume.usage = Usage { is_unused, written_at: None };
        volume.had_guest = true;
        tracing::info!(volume = volume.spec().name, is_forced, "moved here");
        let terms = volume.grant.visits.terms;
        let is_back = terms.current != volume.grant.generation;
        self.cx.rare.count(if is_back { Rare::VolumeTakenBack } else { Rare::VolumeMovedHere });
        self.review_clients(id);
        self.count_remote_clients(id);
        // What was being asked of the last owner came before all that is parked.
        let unanswered = visit.end(&mut self.cx).into_iter().chain(self.parked.take(id));
        unanswered.for_each(|waiting| self.route(waiting));
    }
}
