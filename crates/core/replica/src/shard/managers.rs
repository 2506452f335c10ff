//! A shard's dealings with the managers: which one to ask, and when to report.
//!
//! Invariant: nothing here is on the I/O path. Requests go to the managers that seem alive in
//! turn, so one that is repeated finds another.

use std::mem::take;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ManagerId, RackId};
use holdfast_wire::Message;
use holdfast_wire::control::{Report, ToManager};
use holdfast_wire::notice::Notice;

use crate::config::Timing;
use crate::context::Shared;

pub struct Managers {
    /// Each with the sending time of the last ping that it answered.
    known: Vec<(ManagerId, Option<Time>)>,
    turn: usize,
    pinged: Time,
    reported: Option<Time>,
}

impl Managers {
    pub fn new(managers: &[ManagerId], entropy: u64) -> Self {
        let known = managers.iter().map(|&manager| (manager, None)).collect();
        Self { known, turn: entropy as u8 as usize, pinged: Time::default(), reported: None }
    }

    pub fn handle_pong(&mut self, manager: ManagerId, sent: Time) {
        self.set(manager, |answered| answered.max(Some(sent)));
    }

    pub fn handle_down(&mut self, manager: ManagerId) {
        self.set(manager, |_| None);
    }

    fn set(&mut self, manager: ManagerId, update: impl FnOnce(Option<Time>) -> Option<Time>) {
        if let Some((_, answered)) = self.known.iter_mut().find(|(id, _)| *id == manager) {
            *answered = update(*answered);
        }
    }

    /// A failover may be coming when a link is in doubt, so it is worth knowing who is alive.
    pub fn tick(&mut self, shared: &mut Shared) {
        let Shared { now, timing, links, .. } = &*shared;
        if *now - self.pinged >= timing.heartbeat && links.in_doubt(*now, timing) {
            self.ping(shared);
        }
    }

    fn ping(&mut self, shared: &mut Shared) {
        self.pinged = shared.now;
        self.to_all(shared, &Message::ping(self.pinged));
    }

    fn to_all(&self, shared: &mut Shared, message: &Message) {
        for &(manager, _) in &self.known {
            shared.post.send(Endpoint::Manager(manager), None, message.clone());
        }
    }

    pub fn is_report_due(&self, shared: &Shared) -> bool {
        let every =
            if shared.post.has_news { shared.timing.retry() } else { shared.timing.report() };
        self.reported.is_none_or(|reported| shared.now - reported >= every)
    }

    pub fn report(&mut self, shared: &mut Shared, rack: RackId, report: Report) {
        (self.reported, shared.post.has_news) = (Some(shared.now), false);
        self.ping(shared);
        self.to_all(shared, &Message::ToManager(ToManager::Report(report)));
        if let Some(lateness) = shared.timings.take_report(rack) {
            self.to_all(shared, &Message::ToManager(ToManager::Lateness(lateness)));
        }
    }

    /// Those that have answered the latest ping that any has, or that may yet. A rack's cut can take a
    /// manager too, and every proposal that is sent there costs its guests a repeat.
    fn alive(&self, now: Time, timing: &Timing) -> Vec<ManagerId> {
        let latest = self.known.iter().filter_map(|&(_, answered)| answered).max();
        let is_alive = |answered: Option<Time>| match (answered, latest) {
            (Some(answered), Some(latest)) if now - latest < timing.redial() => {
                latest - answered < timing.heartbeat * 2
            }
            _ => answered == latest,
        };
        self.known.iter().filter(|(_, answered)| is_alive(*answered)).map(|&(id, _)| id).collect()
    }

    /// Shards may disagree on whether some manager is alive. They still agree on all the turns that
    /// are not that one's, so two copies of a group seldom propose to different managers.
    fn whose_turn(&self, turn: usize, alive: &[ManagerId]) -> ManagerId {
        let (usual, _) = self.known[turn % self.known.len()];
        if alive.contains(&usual) { usual } else { alive[turn / self.known.len() % alive.len()] }
    }

    /// Sends what the copies have asked for to the managers that answered most recently.
    pub fn flush(&mut self, shared: &mut Shared) {
        for refusal in std::mem::take(&mut shared.post.refused) {
            self.to_all(shared, &Message::Notice(Notice::Refusal(refusal)));
        }
        if !shared.post.saved.is_empty() {
            let saved = ToManager::Saved(take(&mut shared.post.saved));
            self.to_all(shared, &Message::ToManager(saved));
        }
        if !shared.post.announced.is_empty() {
            let announced = ToManager::Announced(take(&mut shared.post.announced));
            self.to_all(shared, &Message::ToManager(announced));
        }
        let post = &mut shared.post;
        if post.proposals.is_empty() && post.for_manager.is_empty() {
            return;
        }
        let alive = self.alive(shared.now, &shared.timing);
        self.turn += 1;
        let (mut requests, mut proposals) =
            (take(&mut post.for_manager), take(&mut post.proposals));
        for &manager in &alive {
            let is_its = |turn: usize| self.whose_turn(turn, &alive) == manager;
            let its: Vec<_> = proposals.extract_if(.., |it| is_its(it.0)).map(|it| it.1).collect();
            let others = if is_its(self.turn) { take(&mut requests) } else { Vec::new() };
            for request in
                others.into_iter().chain((!its.is_empty()).then_some(ToManager::Propose(its)))
            {
                post.send(Endpoint::Manager(manager), None, Message::ToManager(request));
            }
        }
    }
}
