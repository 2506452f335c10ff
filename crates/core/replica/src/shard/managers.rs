//! A shard's dealings with the managers: which one to ask, and when to report.
//!
//! Invariant: nothing here is on the I/O path. Requests go to the managers that seem alive in
//! turn, so one that is repeated finds another.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, ManagerId, Proposal, RackId};
use holdfast_wire::control::{Author, Report, Sequel, ToManager};
use holdfast_wire::notice::Notice;
use holdfast_wire::{Message, Release};

use crate::config::Timing;
use crate::context::Shared;

const NOTES_GATHER_FOR: Duration = Duration::from_millis(4);

type InTurn = (usize, (Author, Proposal));

pub struct Managers {
    /// Each with the sending time of the last ping that it answered.
    known: Vec<(ManagerId, Option<Time>)>,
    turn: usize,
    pinged: Time,
    /// When the ping before that was sent.
    pinged_before: Time,
    reported: Option<Time>,
    /// When the last regular report was made. It has every mark.
    reported_regularly: Option<Time>,
    /// Until then regular reports too have only the copies that have changed, where they can.
    whole_at: Time,
    last_report: Option<Report>,
    notes_due: Option<Time>,
    /// Those that have been sent that, and have not asked for a whole one since.
    up_to_date: BTreeSet<ManagerId>,
    /// The proposals of the last heartbeat, with when each was sent, to whom, and its turn. They go to
    /// another manager as soon as theirs seems to be gone.
    proposed: Vec<(Time, ManagerId, InTurn)>,
    /// Likewise for those that name no witness, which travel alone.
    unwitnessed: Vec<(Time, ManagerId, ToManager)>,
}

impl Managers {
    pub fn new(managers: &[ManagerId], entropy: u64) -> Self {
        let known = managers.iter().map(|&manager| (manager, None)).collect();
        Self {
            known,
            turn: entropy as u8 as usize,
            pinged: Time::default(),
            pinged_before: Time::default(),
            reported: None,
            reported_regularly: None,
            whole_at: Time::default(),
            last_report: None,
            notes_due: None,
            up_to_date: BTreeSet::new(),
            proposed: Vec::new(),
            unwitnessed: Vec::new(),
        }
    }

    pub fn expect(&mut self, managers: &[ManagerId]) {
        let answered = |id| self.known.iter().find(|it| it.0 == id)?.1;
        self.known = managers.iter().map(|&id| (id, answered(id))).collect();
    }

    pub fn is_first_answer_to(&self, ping: Time) -> bool {
        self.known.iter().all(|&(_, answered)| answered < Some(ping))
    }

    pub fn handle_pong(&mut self, manager: ManagerId, sent: Time) {
        self.set(manager, |answered| answered.max(Some(sent)));
    }

    pub fn handle_down(&mut self, manager: ManagerId) {
        self.set(manager, |_| None);
        self.owe_whole_report(manager);
    }

    pub fn owe_whole_report(&mut self, manager: ManagerId) {
        self.up_to_date.remove(&manager);
    }

    fn set(&mut self, manager: ManagerId, update: impl FnOnce(Option<Time>) -> Option<Time>) {
        if let Some((_, answered)) = self.known.iter_mut().find(|(id, _)| *id == manager) {
            *answered = update(*answered);
        }
    }

    /// A failover may be coming when a link is in doubt, so it is worth knowing who is alive.
    pub fn tick(&mut self, shared: &mut Shared) {
        let Shared { now, timing, links, .. } = &*shared;
        self.proposed.retain(|&(sent, ..)| *now - sent < timing.heartbeat);
        self.unwitnessed.retain(|&(sent, ..)| *now - sent < timing.heartbeat);
        if *now - self.pinged >= timing.heartbeat && links.in_doubt(*now, timing) {
            self.ping(shared);
        }
    }

    fn ping(&mut self, shared: &mut Shared) {
        (self.pinged_before, self.pinged) = (self.pinged, shared.now);
        self.to_all(shared, &Message::ping(self.pinged));
    }

    pub fn to_all(&self, shared: &mut Shared, message: &Message) {
        for &(manager, _) in &self.known {
            shared.post.send(Endpoint::Manager(manager), None, message.clone());
        }
    }

    pub fn is_report_due(&self, shared: &Shared) -> bool {
        let Shared { links, timing, post, .. } = shared;
        let for_news = links.repeat_after(timing.retry(), Default::default(), timing);
        let has_waited = self.reported.is_none_or(|reported| shared.now - reported >= for_news);
        (post.has_news && has_waited) || self.is_regular_report_due(shared)
    }

    fn is_regular_report_due(&self, shared: &Shared) -> bool {
        self.reported_regularly.is_none_or(|at| shared.now - at >= shared.timing.report())
    }

    /// `active` is the cluster's release, as far as the drives know it.
    pub fn report(
        &mut self,
        shared: &mut Shared,
        rack: RackId,
        mut report: Report,
        active: Option<Release>,
    ) {
        let is_regular = self.is_regular_report_due(shared);
        (self.reported, shared.post.has_news) = (Some(shared.now), false);
        shared.endorsements.reported = self.reported;
        self.ping(shared);
        let has_sequels = active >= Some(Release::FOUR);
        if has_sequels {
            report.drives.iter_mut().for_each(|it| it.copies.sort_by_key(|copy| copy.group));
            *report.sequel = Sequel { number: shared.now.0, follows: None };
        }
        let is_whole = is_regular && shared.now >= self.whole_at;
        if is_whole {
            self.whole_at = shared.now + report.pause();
        }
        let last = self.last_report.take().filter(|_| has_sequels && !is_whole);
        let mut changes = last.and_then(|it| report.changes_since(&it));
        for changes in changes.iter_mut().filter(|_| is_regular) {
            let bays = changes.drives.iter_mut().zip(&report.drives);
            bays.for_each(|(told, whole)| told.marks.clone_from(&whole.marks));
        }
        for &(manager, _) in &self.known {
            let is_up_to_date = !self.up_to_date.insert(manager);
            let told = changes.as_ref().filter(|_| is_up_to_date).unwrap_or(&report).clone();
            shared.post.send(
                Endpoint::Manager(manager),
                None,
                Message::ToManager(ToManager::Report(told)),
            );
        }
        self.last_report = has_sequels.then_some(report);
        if is_regular {
            self.reported_regularly = self.reported;
            if let Some(lateness) = shared.timings.take_report(rack) {
                self.to_all(shared, &Message::ToManager(ToManager::Lateness(lateness)));
            }
        }
    }

    /// Those that have answered the last ping that is due, or else the last that any has. A rack's cut can
    /// take a manager too, and every proposal that is sent there costs its guests a repeat.
    fn alive(&self, now: Time, timing: &Timing) -> Vec<ManagerId> {
        let latest = self.known.iter().filter_map(|&(_, answered)| answered).max();
        let is_due = now - self.pinged >= timing.redial();
        let expected = latest.min(Some(if is_due { self.pinged } else { self.pinged_before }));
        let is_alive = |answered: Option<Time>| answered >= expected;
        self.known.iter().filter(|(_, answered)| is_alive(*answered)).map(|&(id, _)| id).collect()
    }

    /// Shards may disagree on whether some manager is alive. They still agree on all the turns that
    /// are not that one's, so two copies of a group seldom propose to different managers.
    fn whose_turn(&self, turn: usize, alive: &[ManagerId]) -> ManagerId {
        let (usual, _) = self.known[turn % self.known.len()];
        if alive.contains(&usual) { usual } else { alive[turn / self.known.len() % alive.len()] }
    }

    /// The drives of a shard are asked together, so they answer together unless one is slow.
    pub fn send_notes(&mut self, shared: &mut Shared, are_more_coming: impl FnOnce() -> bool) {
        if shared.post.announced.is_empty() {
            return;
        }
        let due = *self.notes_due.get_or_insert(shared.now + NOTES_GATHER_FOR);
        if shared.now >= due || !are_more_coming() {
            let announced = ToManager::Announced(take(&mut shared.post.announced));
            self.to_all(shared, &Message::ToManager(announced));
            self.notes_due = None;
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.notes_due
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
        let needs_most =
            |it: &mut _| matches!(it, ToManager::AskLease(_) | ToManager::AskToEndorse(_));
        for request in Vec::from_iter(shared.post.for_manager.extract_if(.., needs_most)) {
            self.to_all(shared, &Message::ToManager(request));
        }
        let post = &shared.post;
        let awaits_none = self.proposed.is_empty() && self.unwitnessed.is_empty();
        if post.proposals.is_empty() && post.for_manager.is_empty() && awaits_none {
            return;
        }
        let is_unwitnessed = |it: &&ToManager| matches!(it, ToManager::ProposeUnwitnessed(..));
        let proposes =
            !post.proposals.is_empty() || post.for_manager.iter().any(|it| is_unwitnessed(&it));
        // If the manager that gets them is silent, that then shows before the copies repeat them.
        if proposes && shared.now - self.pinged >= shared.timing.redial() {
            self.ping(shared);
        }
        let (alive, post) = (self.alive(shared.now, &shared.timing), &mut shared.post);
        let lost = self.proposed.extract_if(.., |(_, manager, _)| !alive.contains(manager));
        post.proposals.extend(lost.map(|(.., proposal)| proposal));
        let lost = self.unwitnessed.extract_if(.., |(_, manager, _)| !alive.contains(manager));
        post.for_manager.extend(lost.map(|(.., proposal)| proposal));
        if post.proposals.is_empty() && post.for_manager.is_empty() {
            return;
        }
        self.turn += 1;
        let (mut requests, mut proposals) =
            (take(&mut post.for_manager), take(&mut post.proposals));
        for &manager in &alive {
            let is_its = |turn: usize| self.whose_turn(turn, &alive) == manager;
            let its: Vec<_> = proposals.extract_if(.., |it| is_its(it.0)).collect();
            let others = if is_its(self.turn) { take(&mut requests) } else { Vec::new() };
            self.proposed.extend(its.iter().map(|it| (shared.now, manager, it.clone())));
            let unwitnessed = others.iter().filter(is_unwitnessed);
            self.unwitnessed.extend(unwitnessed.map(|it| (shared.now, manager, it.clone())));
            let its: Vec<_> = its.into_iter().map(|(_, proposal)| proposal).collect();
            for request in
                others.into_iter().chain((!its.is_empty()).then_some(ToManager::Propose(its)))
            {
                post.send(Endpoint::Manager(manager), None, Message::ToManager(request));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::GroupId;

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};

    const IDS: [ManagerId; 3] = [ManagerId(0), ManagerId(1), ManagerId(2)];

    /// A second after all had answered a ping, a proposal has gone to manager 1.
    fn after_proposing() -> (Managers, Shared) {
        let mut shared = Fixture::new(record(&[A, B, C], &[])).shared;
        let mut managers = Managers::new(&IDS, 0);
        managers.ping(&mut shared);
        IDS.into_iter().for_each(|id| managers.handle_pong(id, shared.now));
        shared.now = shared.now + Duration::from_secs(1);
        let (group, counted, witnesses) = (GroupId(1), vec![A, B], Vec::new());
        let proposal =
            Proposal { group, config: 1, primary: A, counted, witnesses, close_vote: false };
        shared.post.proposals.push((1, (Author { drive: A, starts: 1 }, proposal)));
        assert_eq!(proposed_to(&mut managers, &mut shared), [Endpoint::Manager(IDS[1])]);
        (managers, shared)
    }

    fn proposed_to(managers: &mut Managers, shared: &mut Shared) -> Vec<Endpoint> {
        managers.flush(shared);
        let sent = shared.post.outgoing.drain(..);
        sent.filter(|it| matches!(it.message, Message::ToManager(_))).map(|it| it.to).collect()
    }

    #[test]
    fn a_proposal_goes_to_another_manager_as_soon_as_its_own_hangs_up() {
        let (mut managers, mut shared) = after_proposing();
        managers.handle_down(IDS[1]);
        assert_eq!(proposed_to(&mut managers, &mut shared), [Endpoint::Manager(IDS[0])]);
    }

    #[test]
    fn a_proposal_that_names_no_witness_does_so_too() {
        let (mut managers, mut shared) = after_proposing();
        let (.., (_, (author, proposal))) = managers.proposed.remove(0);
        shared.now = shared.now + Duration::from_secs(1);
        IDS.into_iter().for_each(|id| managers.handle_pong(id, managers.pinged));
        shared.post.for_manager.push(ToManager::ProposeUnwitnessed(author, proposal));
        assert_eq!(proposed_to(&mut managers, &mut shared), [Endpoint::Manager(IDS[2])]);
        managers.handle_pong(IDS[1], shared.now);
        assert_eq!(proposed_to(&mut managers, &mut shared), []);
        shared.now = shared.now + shared.timing.redial();
        assert_eq!(proposed_to(&mut managers, &mut shared), [Endpoint::Manager(IDS[1])]);
    }

    #[test]
    fn a_proposal_goes_to_another_manager_once_its_own_has_had_time_to_answer_a_ping() {
        let (mut managers, mut shared) = after_proposing();
        managers.handle_pong(IDS[2], shared.now);
        assert_eq!(proposed_to(&mut managers, &mut shared), []);
        shared.now = shared.now + shared.timing.redial();
        assert_eq!(proposed_to(&mut managers, &mut shared), [Endpoint::Manager(IDS[2])]);
    }
}
