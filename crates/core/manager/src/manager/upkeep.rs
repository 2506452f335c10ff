//! The changes that nobody waits for: founding groups, rebuilding them and moving them.
//!
//! Invariant: one batch is under way at a time, so each is planned from a map that shows the last,
//! and it is small enough that a proposal never waits long behind it. Rebuilds go first.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{GroupId, Time};
use holdfast_map::{COPIES, GroupRecord, PoolId};
use holdfast_wire::control::{DriveState, Headroom};

use super::absorptions::Absorptions;
use super::agenda::Agenda;
use super::leftovers::LeftoverChecks;
use super::pace::Pace;
use super::scheduler::Scheduler;
use super::sweeper::Sweeper;
use super::{Job, Manager, Task};
use crate::api::{DriveCondition, Duty};
use crate::decide::balance::Need;
use crate::decide::founding::Plan;
use crate::decide::standbys::Candidates;
use crate::decide::{advice, elections, erasure, limps, notices, placement, pools, rebuild};
use crate::etcd::{Priority, Revision};
use crate::fleet::View;
use crate::mirror::{Edit, Key, Mirror, Record, is_elective, shuffle};

const BATCH: usize = 480;
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
const LIMPS_PERIOD: Duration = Duration::from_millis(250);
/// How many times `settle` to wait for a drive that is still starting.
const PATIENCE: u32 = 10;
/// A survey looks at every group, so a large cluster that needs nothing has one less often.
const SURVEY_PERIOD_PER_GROUP: Duration = Duration::from_micros(200);
/// How many groups have their standbys looked at in each review period: Harrowgate's in 15 s.
const STANDBYS_AT_ONCE: usize = 256;

pub struct Upkeep {
    /// Groups that a report has shown to be stalled or irregular.
    pub agenda: Agenda,
    pub pace: Pace,
    review_at: Time,
    repeat_at: Time,
    /// The groups that the last review would have given a new member, each with its config then.
    growing: BTreeMap<GroupId, u32>,
    /// The group whose standbys are looked at next, and when.
    next_standbys: (GroupId, Time),
    limps_at: Time,
    election_at: Time,
    /// The revision of the electorate, and when that was first seen.
    elected: (Revision, Time),
    started_at: Time,
    /// Each that has drives.
    pools: BTreeMap<PoolId, Growth>,
    absorptions: Absorptions,
    pub leftovers: LeftoverChecks,
    pub sweeper: Sweeper,
    scheduler: Scheduler,
    under_way: usize,
}

/// No pool waits for another to settle.
struct Growth {
    survey_at: Time,
    drive_added_at: Time,
    /// Once begun, founding goes on until there are enough groups.
    founding: Option<Founding>,
    /// Since when every survey has found the pool uneven.
    uneven_since: Option<Time>,
}

struct Founding {
    /// How many drives it is laid out for.
    drives_up: usize,
    /// When so many were last up.
    complete_at: Time,
    plan: Plan,
}

impl Growth {
    fn quiet_for(&self, view: View) -> Duration {
        (view.now - self.drive_added_at).min(view.listened_for())
    }
}

impl Founding {
    fn new(now: Time, drives_up: usize) -> Self {
        Self { drives_up, complete_at: now, plan: Plan::default() }
    }
}

impl Upkeep {
    pub fn new(now: Time) -> Self {
        Self {
            agenda: Agenda::default(),
            pace: Pace::new(now),
            review_at: now,
            repeat_at: now,
            growing: BTreeMap::new(),
            next_standbys: (GroupId(0), now),
            limps_at: now,
            election_at: now,
            elected: (0, now),
            started_at: now,
            pools: BTreeMap::new(),
            absorptions: Absorptions::default(),
            leftovers: LeftoverChecks::default(),
            sweeper: Sweeper::default(),
            scheduler: Scheduler::default(),
            under_way: 0,
        }
    }

    pub fn pool_grew(&mut self, now: Time, pool: PoolId) {
        let uneven_since = self.pools.get(&pool).and_then(|it| it.uneven_since);
        let growth = Growth { survey_at: now, drive_added_at: now, founding: None, uneven_since };
        self.pools.insert(pool, growth);
    }

    pub fn notices_changed(&mut self, now: Time) {
        self.pools.values_mut().for_each(|it| it.survey_at = now);
        self.agenda.forget_reviews();
    }

    pub fn edit_ended(&mut self) {
        self.under_way -= 1;
    }
}

impl Manager {
    pub(super) fn keep_up(&mut self, now: Time) {
        self.upkeep.leftovers.expire(now);
        self.upkeep.pace.advance(now, self.map.groups.len(), self.fleet.limps.is_congested());
        if self.upkeep.under_way > 0 || !self.session.is_usable(now) {
            return;
        }
        // An etcd that may have been emptied is left as it is.
        if let Some(raise) =
            self.map.leave_unspoken_release().filter(|_| !self.map.drives.is_empty())
        {
            self.upkeep.under_way = 1;
            let task = Task { job: Job::Upkeep, deadline: now, current: false, place: None };
            return self.session.submit(task, raise, Priority::Urgent);
        }
        // The first load of the map brings no news.
        for pool in self.map.pools.with_drives() {
            if !self.upkeep.pools.contains_key(&pool) {
                self.upkeep.pool_grew(self.upkeep.started_at, pool);
            }
        }
        let mut batch = self.plan_rebuilds(now);
        batch.extend(notices::expire(self.view(now)).or_else(|| self.plan_limps(now)));
        batch.extend(self.map.forget_idle_writers());
        if batch.is_empty() && self.upkeep.pace.room() > 0 {
            batch = pools::hand_over(self.view(now));
        }
        if batch.is_empty() && !self.failovers.is_in_full_swing(now) {
            let idle = self.upkeep.pools.iter().filter(|it| it.1.founding.is_none());
            let longest_due = idle.min_by_key(|it| it.1.survey_at).map(|it| *it.0);
            batch.extend(longest_due.and_then(|pool| self.survey(now, pool)));
        }
        let founding = self.upkeep.pools.iter().filter(|it| it.1.founding.is_some());
        let founding = Vec::from_iter(founding.map(|it| *it.0));
        // Without a write quorum, the others could give the same numbers to groups of their own.
        if batch.is_empty() && !founding.is_empty() && self.has_write_quorum(now) {
            // The first groups wait for an electorate that has their drives.
            let is_first = self.map.groups.is_empty();
            let election = is_first.then(|| self.plan_election(now));
            // The pools share the numbers, so one founds at a time.
            let found = || founding.into_iter().find_map(|pool| self.plan_founding(now, pool));
            batch = Vec::from_iter(election.flatten().or_else(found));
        }
        if batch.is_empty() && !self.failovers.is_in_full_swing(now) {
            batch = self.plan_standbys(now);
            let view = View::new(now, &self.map, &self.fleet);
            batch.extend(self.upkeep.absorptions.plan(view));
        }
        let mut scheduled = Vec::new();
        if !self.failovers.is_in_full_swing(now) {
            let view = View::new(now, &self.map, &self.fleet);
            let (edits, to_verify) = self.upkeep.leftovers.plan(view);
            batch.extend(edits);
            let swaps = self.upkeep.scheduler.plan(view, &self.config);
            scheduled.extend(swaps.into_iter().map(|it| self.map.write_ahead_apart(it)));
            to_verify.into_iter().for_each(|group| self.order_verification(group));
        }
        batch.extend(self.upkeep.sweeper.plan(View::new(now, &self.map, &self.fleet)));
        if now >= self.upkeep.election_at
            && !self.map.groups.is_empty()
            && let age = self.electorates_age(now)
            && let Some(is_due) =
                self.looks.is_election_due(View::new(now, &self.map, &self.fleet), age)
        {
            self.upkeep.election_at = now + REVIEW_PERIOD.max(self.count_period() * 50);
            batch.extend(self.plan_council(now));
            if is_due {
                batch.extend(self.plan_election(now));
                let gone = elections::found_gone_since_a_decision(self.view(now));
                batch.extend(elections::give_up(self.view(now), &gone));
            }
        }
        let mut batch: Vec<_> = batch.into_iter().flat_map(|it| self.map.write_ahead(it)).collect();
        batch.extend(scheduled);
        batch.extend(self.plan_refreshes());
        batch.retain(|edit| self.check_edit(now, edit).is_ok());
        self.upkeep.under_way = batch.len();
        for edit in batch {
            let task = Task { job: Job::Upkeep, deadline: now, current: false, place: None };
            self.session.submit(task, edit, Priority::Background);
        }
    }

    fn plan_rebuilds(&mut self, now: Time) -> Vec<Edit> {
        let view = View::new(now, &self.map, &self.fleet);
        let (mut batch, mut shared) = (Vec::new(), BTreeMap::new());
        if now < self.upkeep.review_at {
            return batch;
        }
        let managers_run_since = self.managers_run_since(now);
        // A change to any one group fails their whole swap. So those that have changed since the last
        // plan go after the others, or one that kept changing would hold up every rebuild.
        let (mut steady, mut changed) = (Vec::new(), Vec::new());
        let last_plan = std::mem::take(&mut self.upkeep.growing);
        // If their swap has failed, they wait neither for another report nor for their turn.
        last_plan.keys().for_each(|&id| self.upkeep.agenda.remove(id));
        if now >= self.upkeep.repeat_at {
            self.upkeep.repeat_at = now + REVIEW_PERIOD;
            self.upkeep.agenda.begin_period();
        }
        let mut room = self.upkeep.pace.room();
        let mut planned = last_plan.keys().copied();
        for _ in 0..last_plan.len() + BATCH {
            let Some(id) = planned.next().or_else(|| self.upkeep.agenda.pop()) else { break };
            let Some(group) = self.map.groups.get(&id) else { continue };
            let view = view.of_pool(*group.pool);
            let shared = shared.entry(*group.pool);
            let shared = shared.or_insert_with(|| rebuild::Batch::new(view, managers_run_since));
            let next = rebuild::review(view, &self.config, group, shared);
            self.upkeep.agenda.note_review(id, group.config, next.is_none());
            if next.as_ref().is_some_and(|it| is_elective(group, it) && can_wait(view, group)) {
                // Its next report puts it back on the agenda.
                let Some(rest) = room.checked_sub(1) else { continue };
                room = rest;
            }
            match next {
                Some(next) if takes_room(group, &next) => {
                    self.upkeep.growing.insert(id, group.edition());
                    let has_changed = last_plan.get(&id).is_some_and(|&it| it != group.edition());
                    if has_changed { &mut changed } else { &mut steady }.push(view.succeed(next));
                }
                Some(next) => batch.push(advice::put(&self.map, view.succeed(next))),
                None => {}
            }
            if steady.len() == placement::MOST_AT_ONCE {
                break;
            }
        }
        if self.upkeep.agenda.is_empty() || self.is_failing_over(now) {
            self.upkeep.review_at = now + REVIEW_PERIOD;
        }
        // Failing those, any one of the others. It cannot be told which of them will change again.
        let lot = shuffle(now.0, 0) as usize % changed.len().max(1);
        let grown = match steady.is_empty() {
            true => Vec::from_iter(changed.into_iter().nth(lot)),
            false => steady,
        };
        batch.extend((!grown.is_empty()).then(|| give_out_room(&self.map, grown)));
        batch
    }

    fn electorates_age(&mut self, now: Time) -> Duration {
        let revision = self.map.modified(Key::Electorate);
        if self.upkeep.elected.0 != revision {
            self.upkeep.elected = (revision, now);
        }
        now - self.upkeep.elected.1
    }

    fn plan_election(&mut self, now: Time) -> Option<Edit> {
        let age = self.electorates_age(now);
        elections::review(self.view(now), &self.config, age)
    }

    fn plan_limps(&mut self, now: Time) -> Option<Edit> {
        if now < self.upkeep.limps_at {
            return None;
        }
        self.upkeep.limps_at = now + LIMPS_PERIOD;
        limps::review_notices(self.view(now), &self.config)
    }

    /// Goes round all the groups, a few at a time. Nothing reports a standby that has become unfit.
    fn plan_standbys(&mut self, now: Time) -> Vec<Edit> {
        let view = View::new(now, &self.map, &self.fleet);
        let (first, due) = self.upkeep.next_standbys;
        let is_quiet = |it: &Growth| it.quiet_for(view) >= self.config.settle;
        let pools = &self.upkeep.pools;
        if now < due || !pools.values().any(is_quiet) || !self.upkeep.pace.allows_tidying() {
            return Vec::new();
        }
        let mut groups = self.map.groups.range(first..).map(|(_, group)| group);
        let (mut batch, mut candidates) = (Vec::new(), Candidates::new(view));
        for group in groups.by_ref().take(STANDBYS_AT_ONCE).filter(|it| view.is_serving(it)) {
            if !pools.get(&group.pool).is_some_and(is_quiet) {
                continue;
            }
            let standbys = candidates.standbys_for(&self.config, group);
            if standbys == group.standbys {
                continue;
            }
            let mut next = GroupRecord { config: group.config + 1, standbys, ..group.clone() };
            erasure::enforce(view, group, &mut next);
            if next.standbys != group.standbys {
                next.forget_strangers();
                batch.push(advice::put(&self.map, view.succeed(next)));
            }
        }
        let next = groups.next().map_or(GroupId(0), |group| group.id);
        self.upkeep.next_standbys = (next, now + REVIEW_PERIOD);
        batch
    }

    /// Begins moves, or decides that it is time to found groups.
    fn survey(&mut self, now: Time, pool: PoolId) -> Option<Edit> {
        let view = View::new(now, &self.map, &self.fleet).of_pool(pool);
        let (upkeep, pace) = (self.upkeep.pools.get_mut(&pool)?, &self.upkeep.pace);
        let (quiet, settle) = (upkeep.quiet_for(view), self.config.settle);
        if now < upkeep.survey_at {
            return None;
        } else if quiet < settle {
            // Another pool is due before it now.
            upkeep.survey_at = now;
            return None;
        }
        let need = self.looks.need(now, &self.map, pool)?;
        upkeep.survey_at = now + settle;
        let is_paused = self.map.notices.balancer_paused;
        let rest = settle.max(SURVEY_PERIOD_PER_GROUP * self.map.groups.len() as u32);
        match need {
            Need::Drain(_) if pace.room() == 0 => {}
            Need::Drain(groups) => return Some(begin_moves(&self.map, groups)),
            Need::Even(_) if is_paused => upkeep.survey_at = now + rest,
            Need::Even(_) if self.fleet.limps.defers_balancing(now) => upkeep.uneven_since = None,
            Need::Even(groups) => {
                let since = *upkeep.uneven_since.get_or_insert(now);
                let is_due = now - since >= self.config.balance_after && pace.allows_tidying();
                return is_due.then(|| begin_moves(&self.map, groups));
            }
            Need::Found if quiet >= settle * PATIENCE || !awaits_a_drive(view) => {
                upkeep.founding = Some(Founding::new(now, drives_up(view)));
            }
            Need::Found | Need::Patience => {}
            Need::Nothing => (upkeep.uneven_since, upkeep.survey_at) = (None, now + rest),
        }
        None
    }

    /// In one swap. Each group's place depends on those before it, so parts of two managers' plans would
    /// not add up to an even whole. Nor would a plan that leaves out drives which are silent for a moment.
    fn plan_founding(&mut self, now: Time, pool: PoolId) -> Option<Edit> {
        let view = View::new(now, &self.map, &self.fleet).of_pool(pool);
        let growth = self.upkeep.pools.get_mut(&pool)?;
        let (up, founding) = (drives_up(view), growth.founding.as_mut()?);
        if up < founding.drives_up && now - founding.complete_at < self.config.settle * PATIENCE {
            return None;
        }
        if up != founding.drives_up {
            *founding = Founding::new(now, up);
        }
        founding.complete_at = now;
        let mut batch = founding.plan.next_batch(view, &self.config);
        Candidates::new(view).name_for_new(&self.config, &mut batch);
        match batch.first() {
            Some(first) => tracing::info!("founding {} groups from {}", batch.len(), first.id),
            None => growth.founding = None,
        }
        let groups = batch.into_iter().map(|group| self.map.put(Record::Group(group)));
        let founding = groups.reduce(Edit::and)?;
        Some(self.first_release(view).into_iter().fold(founding, Edit::and))
    }
}

fn drives_up(view: View) -> usize {
    view.drives().filter(|it| view.is_up(it.0)).count()
}

/// A drive that has just enrolled may not have reported yet.
fn awaits_a_drive(view: View) -> bool {
    let is_awaited = |(drive, _)| {
        view.map.load(drive) == 0
            && view.map.duty(drive) == Duty::InService
            && matches!(view.condition(drive), DriveCondition::Starting | DriveCondition::Silent)
    };
    view.reported_bays().any(|it| it.state == DriveState::Starting) || view.drives().any(is_awaited)
}

fn can_wait(view: View, group: &GroupRecord) -> bool {
    view.is_serving(group) && lacks_nothing(view, group)
}

/// Whether it is neither short of a copy nor about to be.
pub(super) fn lacks_nothing(view: View, group: &GroupRecord) -> bool {
    let is_well = |drive| {
        view.is_up(drive)
            && view.headroom(drive) == Headroom::Enough
            && matches!(view.map.duty(drive), Duty::InService | Duty::Limping)
    };
    group.awaited().count() >= COPIES
        && group.awaited().chain(group.members.iter().map(|it| it.drive)).all(is_well)
}

fn takes_room(old: &GroupRecord, new: &GroupRecord) -> bool {
    new.members.iter().any(|member| old.member(member.drive).is_none())
}

/// All in one swap with a counter. Managers hear different reports and so plan different rebuilds and
/// moves, each for the same room. Only one of their plans may take effect.
fn give_out_room(map: &Mirror, groups: Vec<GroupRecord>) -> Edit {
    let round = map.put(Record::BalanceRound(map.balance_round + 1));
    groups.into_iter().fold(round, |edit, group| edit.and(advice::put(map, group)))
}

fn begin_moves(map: &Mirror, groups: Vec<GroupRecord>) -> Edit {
    for group in &groups {
        match group.moving {
            Some(it) => {
                tracing::info!(group = %group.id, from = %it.from, to = %it.to, "moving a copy")
            }
            None if !map.groups[&group.id].onward.is_empty() && group.onward.is_empty() => {
                tracing::info!(group = %group.id, "calling off its further moves")
            }
            None => {
                tracing::info!(group = %group.id, to = %group.members[0].drive, "moving a lead")
            }
        }
    }
    give_out_room(map, groups)
}
