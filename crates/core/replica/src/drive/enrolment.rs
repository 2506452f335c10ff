//! Finding out from the managers whether this drive is an old image of itself, and which groups
//! it is in.
//!
//! Invariant: the count of starts is raised on the drive before it is in etcd, and only behind the
//! marks that an outdated drive must carry. So a lower count than etcd's always means an old image,
//! and an old image can never shed that knowledge by restarting. A duplicate is outdated whatever its count.
//! Doubts are recorded ahead of that count too.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{ManagerId, Route, Start};
use holdfast_store::{Entry, Refusal, Store, Ticket};
use holdfast_wire::control::{self, Holder, Past, Standing, ToManager};

use super::contest::{Contest, Verdict};
use super::medium;
use crate::config::Config;
use crate::context::{Rare, Shared, stored_map_versions};
use crate::copy::doubt::Doubt;
use crate::copy::metadata::{HardState, OF_THE_DRIVE};
use crate::copy::saved_fences;

/// Each question costs a transaction in etcd, and the wait may be long.
const DUPLICATE_ASKS_EVERY: Duration = Duration::from_secs(1);

pub struct Enrolment {
    /// The parts of the request that never change.
    pub form: control::Enrolment,
    step: Step,
    /// The last start that a manager has said is this one's own.
    pub accepted: Start,
    /// The request that is out, and when to repeat it.
    asking: Option<(u64, Time)>,
    /// When the last refresh began.
    refreshed_at: Time,
    /// The last that another server has made to this drive.
    rival_claim: Option<u64>,
    /// A duplicate that stood aside gave up its identity, and must win it again once its groups can do
    /// without the original. That is likely to be starting together with those that have just returned.
    contest: Option<Contest>,
}

enum Step {
    Presenting,
    StandingAside(Aside),
    Raising(Ticket),
    Confirming,
    Enrolled,
    /// It is enrolled, and counts another start if no other has been counted since its own.
    Outdating,
    RaisingAgain(Ticket),
}

/// Why a drive leaves its identity to another.
#[derive(Clone, Copy)]
pub enum Aside {
    OriginalIsNeeded { known_starts: u64 },
    OriginalIsBack { is_namesake: bool },
    CopyHasStarted { is_namesake: bool },
}

impl Enrolment {
    pub fn new(shared: &mut Shared, form: control::Enrolment) -> Self {
        let asking = Some((shared.nonce(), shared.now));
        Self {
            form,
            step: Step::Presenting,
            accepted: Start::UNNAMED,
            asking,
            refreshed_at: Time(0),
            rival_claim: None,
            contest: None,
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.step, Step::Enrolled | Step::Outdating | Step::RaisingAgain(_))
    }

    pub fn aside(&self) -> Option<Aside> {
        if let Step::StandingAside(why) = self.step { Some(why) } else { None }
    }

    pub fn is_busy(&self) -> bool {
        self.asking.is_some()
    }

    /// Fetches routes that are certain to be current. Only such a route may start a copy: with an
    /// old one, a deposed primary could recruit a drive that has forgotten the group.
    pub fn refresh(&mut self, shared: &mut Shared) {
        if matches!(self.step, Step::Enrolled | Step::Outdating) && self.asking.is_none() {
            (self.asking, self.refreshed_at) = (Some((shared.nonce(), shared.now)), shared.now);
        }
    }

    /// An answer lacked a version that the drive has seen. In a failover another manager's news has usually
    /// overtaken it, and a group is waiting. If that goes on the map is old, and there is no hurry.
    pub fn handle_stale_answer(&mut self, shared: &Shared) {
        if let Some((_, again_at)) = &mut self.asking
            && shared.now - self.refreshed_at < shared.timing.heartbeat
        {
            *again_at = (*again_at).min(shared.now + shared.timing.tick());
        }
    }

    /// A copy that was taken since this start has the same count, and would pass for current whenever this
    /// server is off. So the count is raised.
    pub fn outdate_copies(&mut self, shared: &mut Shared, claim: u64) {
        if matches!(self.step, Step::Enrolled) && self.rival_claim.replace(claim) != Some(claim) {
            self.step = Step::Outdating;
            self.refresh(shared);
        }
    }

    /// A copy was erased, which an answer already on its way would undo.
    pub fn disown_answers(&mut self, shared: &mut Shared) {
        if let Some((nonce, _)) = &mut self.asking {
            *nonce = shared.nonce();
        }
    }

    /// Whether that request is the one that would let the drive serve.
    pub fn is_waiting_on(&self, nonce: u64) -> bool {
        !self.is_done() && self.asking.is_some_and(|(asked, _)| asked == nonce)
    }

    /// Says whether the routes that came with the answer may be used.
    pub fn handle_answer(
        &mut self,
        shared: &mut Shared,
        store: &mut Store,
        nonce: u64,
        (known_starts, standing): (u64, Standing),
        routes: &[Route],
    ) -> Result<bool, Refusal> {
        if self.asking.take_if(|(asked, _)| *asked == nonce).is_none() {
            return Ok(false);
        }
        // Another has counted the very same start first.
        let has_lost_a_tie = standing == Standing::Displaced
            && (matches!(self.step, Step::Confirming) || medium::past(store) == Past::Recorded);
        let is_outdated = store.starts() < known_starts;
        let is_outdated = is_outdated || medium::is_duplicate(store, &self.form);
        let is_outdated = is_outdated || has_lost_a_tie;
        let site = routes.iter().find_map(|it| it.site(self.form.drive));
        let is_namesake = site.is_some_and(|it| it.shard.server == shared.post.me.server);
        let is_displaced = standing != Standing::Clear || known_starts > store.starts();
        match self.step {
            _ if self.is_done() && is_displaced => {
                self.step = Step::StandingAside(Aside::CopyHasStarted { is_namesake });
            }
            Step::Enrolled | Step::RaisingAgain(_) => {}
            Step::StandingAside(Aside::OriginalIsNeeded { known_starts: before })
                if before < known_starts =>
            {
                self.step = Step::StandingAside(Aside::OriginalIsBack { is_namesake });
                self.contest = None;
            }
            _ if standing == Standing::OriginalIsNeeded => {
                shared.post.has_news |= self.aside().is_none();
                medium::note_latest_start(store, known_starts);
                self.step = Step::StandingAside(Aside::OriginalIsNeeded { known_starts });
                self.contest = None;
                self.asking = Some((shared.nonce(), shared.now + DUPLICATE_ASKS_EVERY));
            }
            Step::StandingAside(_) => {
                self.contest.get_or_insert_with(|| Contest::new(shared.now, true));
                self.asking = Some((shared.nonce(), shared.now + DUPLICATE_ASKS_EVERY));
            }
            Step::Outdating if is_outdated => self.step = Step::Enrolled,
            Step::Outdating => {
                self.step = Step::RaisingAgain(store.set_starts(store.starts() + 1)?)
            }
            Step::Confirming if !is_outdated => self.step = Step::Enrolled,
            _ => {
                if is_outdated {
                    tracing::warn!(
                        slot = self.form.slot,
                        "the drive is outdated and will catch up"
                    );
                    shared.rare.count(Rare::OutdatedDriveNoticed);
                }
                // An image from before a group's writes waited for it would seem to show that
                // nothing was saved.
                let has_term =
                    |it: &&Route| it.record.terms().any(|it| it.drive == self.form.drive);
                let with_terms: BTreeSet<_> =
                    routes.iter().filter(has_term).map(|route| route.record.id).collect();
                let mut groups: BTreeSet<_> = store.groups().into_iter().collect();
                groups.remove(&OF_THE_DRIVE);
                for &group in groups.union(&with_terms) {
                    saved_fences::finish_purges(store, group)?;
                    let saved = HardState::load(store, group);
                    let mut marked = saved;
                    marked.outdated |= is_outdated;
                    marked.displaced.0 |= is_outdated && standing == Standing::Displaced;
                    marked.doubt.0 = saved.doubt.0.max(Doubt::of(store.dropped(group)));
                    if marked != saved
                        && (saved != HardState::default() || with_terms.contains(&group))
                    {
                        store.submit(Entry {
                            group,
                            change: marked.as_change(store.release()),
                            head: None,
                        })?;
                    }
                }
                medium::record(store, &self.form);
                self.form.starter.opening = Some(nonce);
                self.step = Step::Raising(store.set_starts(known_starts.max(store.starts()) + 1)?);
            }
        }
        if self.is_done() {
            self.accepted = Start::number(known_starts);
        }
        Ok(self.is_done())
    }

    pub fn handle_holder(&mut self, shared: &mut Shared, from: ManagerId, holder: Option<&Holder>) {
        match self.contest.as_mut().and_then(|it| it.hear(shared.now, from, holder)) {
            None => return,
            Some(Verdict::Free) => {
                (self.step, self.asking) = (Step::Presenting, Some((shared.nonce(), shared.now)));
            }
            Some(Verdict::InUse(holder)) => {
                let is_namesake = holder.server == self.form.server;
                self.step = Step::StandingAside(Aside::OriginalIsBack { is_namesake });
            }
        }
        (self.contest, shared.post.has_news) = (None, true);
    }

    pub fn advance(&mut self, shared: &mut Shared, config: &Config, store: &Store) {
        if let Some(contest) = &mut self.contest {
            contest.ask_if_due(shared, config, &self.form.slot, self.form.drive);
        }
        if let Step::Raising(ticket) | Step::RaisingAgain(ticket) = self.step
            && store.durable().covers(ticket)
        {
            let step = if self.is_done() { Step::Enrolled } else { Step::Confirming };
            (self.step, self.asking) = (step, Some((shared.nonce(), shared.now)));
        }
        if let Some((nonce, again_at)) = self.asking
            && shared.now >= again_at
        {
            self.asking = Some((nonce, shared.now + shared.timing.heartbeat * 2));
            shared.post.for_manager.push(ToManager::Enrol(self.request(store, nonce)));
        }
    }

    pub fn request(&self, store: &Store, nonce: u64) -> control::Enrolment {
        let mut groups = store.groups();
        groups.retain(|&group| group != OF_THE_DRIVE);
        control::Enrolment {
            nonce,
            starts: store.starts(),
            is_duplicate: medium::is_duplicate(store, &self.form),
            past: medium::past(store).into(),
            groups,
            map_versions: stored_map_versions(store),
            ..self.form.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use holdfast_wire::control::Medium;

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};

    /// One start on this medium, with the count of starts that the managers know. Gives the copy's state,
    /// and whether the start was counted.
    fn start(it: &mut Fixture, step: Step, medium: u128, standing: Standing) -> (HardState, bool) {
        start_on(it, step, (medium, None), standing)
    }

    fn start_on(
        it: &mut Fixture,
        step: Step,
        (medium, footing): (u128, Option<u128>),
        standing: Standing,
    ) -> (HardState, bool) {
        let form = control::Enrolment {
            nonce: 0,
            server: "server".into(),
            rack: "rack".into(),
            address: ([127, 0, 0, 1], 7400).into(),
            drive: A,
            slot: "slot".into(),
            capacity_blocks: 0,
            starts: 0,
            medium: Medium(medium),
            is_duplicate: false,
            groups: Vec::new(),
            map_versions: Default::default(),
            starter: control::Starter { footing: footing.map(Medium), opening: None }.into(),
            past: Default::default(),
            pool: Default::default(),
        };
        let (shared, store) = (&mut it.shared, &mut it.local.store);
        let (mut enrolment, starts) = (Enrolment::new(shared, form), store.starts());
        enrolment.step = step;
        let (nonce, routes) = (shared.last_nonce, [it.route.clone()]);
        enrolment.handle_answer(shared, store, nonce, (starts, standing), &routes).unwrap();
        (HardState::load(store, it.route.record.id), store.starts() > starts)
    }

    #[test]
    fn a_drive_whose_start_another_has_counted_first_counts_a_further_one_as_outdated() {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        for (standing, expected) in [(Standing::Clear, false), (Standing::Displaced, true)] {
            let (copy, is_counted) = start(&mut it, Step::Confirming, 1, standing);
            assert_eq!([copy.outdated, copy.displaced.0, is_counted], [expected; 3]);
        }
    }

    #[test]
    fn a_store_of_release_2_takes_its_first_footing_and_is_a_duplicate_on_any_other() {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        for (footing, expected) in
            [(None, false), (Some(5), false), (Some(5), false), (Some(6), true)]
        {
            let (copy, _) = start_on(&mut it, Step::Presenting, (1, footing), Standing::Clear);
            assert_eq!(copy.outdated, expected, "{footing:?}");
        }
    }

    #[test]
    fn a_footing_is_void_once_release_2_has_recorded_another_medium() {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        start_on(&mut it, Step::Presenting, (1, Some(5)), Standing::Clear);
        medium::forget_medium(&mut it.local.store).unwrap();
        start_on(&mut it, Step::Presenting, (2, None), Standing::Clear);
        assert!(!start_on(&mut it, Step::Presenting, (2, Some(6)), Standing::Clear).0.outdated);
    }

    /// It may have died just after raising its count, which its clone then counted too.
    #[test]
    fn a_displaced_drive_with_the_known_count_is_outdated_unless_an_operator_has_vouched_for_it() {
        for is_vouched_for in [false, true] {
            let mut it = Fixture::new(record(&[A, B, C], &[]));
            start(&mut it, Step::Presenting, 1, Standing::Clear);
            if is_vouched_for {
                medium::forget_medium(&mut it.local.store).unwrap();
            }
            let (copy, _) = start(&mut it, Step::Presenting, 1, Standing::Displaced);
            assert_eq!(copy.outdated, !is_vouched_for);
        }
    }

    #[test]
    fn a_duplicate_counts_a_start_only_if_it_may_and_then_has_no_vote() {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        for (medium, standing, expected) in [
            (1, Standing::Clear, (false, true)),
            (1, Standing::Clear, (false, true)),
            (1 << 32 | 3, Standing::Clear, (false, true)),
            (3, Standing::Clear, (false, true)),
            (2, Standing::OriginalIsNeeded, (false, false)),
            (2, Standing::Clear, (true, true)),
        ] {
            let (copy, is_counted) = start(&mut it, Step::Presenting, medium, standing);
            assert_eq!((copy.outdated, is_counted), expected, "{medium} {standing:?}");
        }
    }
}
