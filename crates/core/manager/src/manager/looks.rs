//! All that looks at the whole fleet: `status`, the metrics, the balancer's survey, and whether an election is due.
//!
//! Each takes longer than a failover may wait, so the runtime has it done on another thread, from a copy of the map
//! and the reports.
//!
//! Invariant: one look is under way at a time, and whatever waits shares the next. It changes nothing, and what it
//! finds is held against the map again before anything is done about it.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{GroupRecord, MapVersion, PoolId};

use super::Manager;
use super::constituency::Constituency;
use super::statuses::Circumstances;
use crate::Config;
use crate::api::{CallId, ProjectInfo, Rebuild, Response, Status, VolumeUse};
use crate::decide::balance::{self, Need};
use crate::decide::{elections, projects, usage};
use crate::etcd::Revision;
use crate::fleet::{Fleet, View};
use crate::mirror::{Key, Mirror};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// Rebuilds go first, and may keep a survey waiting while its drives fail.
const SURVEY_LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Looks {
    /// Each with when its reports must have been written, and whether the map has been found current for it.
    statuses: Vec<(Option<Time>, bool, CallId)>,
    figures: Question<(), Figures>,
    survey: Question<PoolId, Survey>,
    /// Given the electorate's age: whether it, or the list of drives that are given up, should change.
    election: Question<Duration, bool>,
    constituency: Constituency,
    is_under_way: bool,
    wake_at: Option<Time>,
}

#[derive(Default)]
enum Question<Q, A> {
    #[default]
    Unasked,
    Asked(Q),
    UnderWay,
    Answered(A),
}

/// What the metrics show.
pub struct Figures {
    pub status: Status,
    pub rebuild: Option<Rebuild>,
    pub projects: Vec<ProjectInfo>,
    /// Of those that are not in the trash, as far as they are known.
    pub volumes: Vec<VolumeUse>,
}

struct Survey {
    pool: PoolId,
    need: Need,
    /// Of the map that it was made from.
    revision: Revision,
    version: Option<MapVersion>,
    handed_back: Time,
}

/// Work for another thread.
pub struct Look {
    now: Time,
    map: Mirror,
    fleet: Fleet,
    config: Config,
    statuses: Vec<(Option<Time>, Circumstances, Vec<CallId>)>,
    figures: Option<(Circumstances, Option<Rebuild>)>,
    survey: Option<PoolId>,
    election: Option<Duration>,
}

/// For [`Manager::handle_findings`].
pub struct Findings {
    statuses: Vec<(CallId, Response)>,
    figures: Option<Figures>,
    survey: Option<Survey>,
    election: Option<bool>,
    /// As [`Manager::records_read`].
    pub records_read: u64,
}

impl<Q, A> Question<Q, A> {
    /// Gives the answer if it has come, and otherwise sees that it will.
    fn ask(&mut self, question: Q) -> Option<A> {
        match std::mem::take(self) {
            Self::Answered(answer) => return Some(answer),
            Self::UnderWay => *self = Self::UnderWay,
            Self::Unasked | Self::Asked(_) => *self = Self::Asked(question),
        }
        None
    }

    fn is_asked(&self) -> bool {
        matches!(self, Self::Asked(_))
    }

    fn begin(&mut self) -> Option<Q> {
        match self.is_asked().then(|| std::mem::replace(self, Self::UnderWay)) {
            Some(Self::Asked(question)) => Some(question),
            _ => None,
        }
    }

    fn end(&mut self, answer: Option<A>) {
        if let Some(answer) = answer {
            *self = Self::Answered(answer);
        }
    }
}

impl Looks {
    pub fn ask_for_status(&mut self, id: CallId, since: Option<Time>, is_current: bool) {
        self.statuses.push((since, is_current, id));
    }

    /// Ask until it is given. It leaves out the groups that have changed since the look.
    pub fn need(&mut self, now: Time, map: &Mirror, wanted: PoolId) -> Option<Need> {
        let Survey { pool, need, revision, version, handed_back } = self.survey.ask(wanted)?;
        let is_as_it_was = |key| map.modified(key) <= revision;
        if pool != wanted
            || now - handed_back > SURVEY_LIFE
            || version.is_some_and(|it| !map.versions.contains(it))
            || ![Key::Notices, Key::BalanceRound].into_iter().all(is_as_it_was)
        {
            return self.need(now, map, wanted);
        }
        let unchanged = |mut groups: Vec<GroupRecord>| {
            groups.retain(|it| is_as_it_was(Key::Group(it.id)));
            (!groups.is_empty()).then_some(groups)
        };
        Some(match need {
            Need::Drain(groups) => unchanged(groups).map_or(Need::Patience, Need::Drain),
            Need::Even(groups) => unchanged(groups).map_or(Need::Patience, Need::Even),
            need => need,
        })
    }

    /// The last survey went by other drives than there are now.
    pub fn forget_need(&mut self) {
        self.survey = Question::Unasked;
    }

    /// Ask until it is given.
    pub fn is_election_due(&mut self, view: View, age: Duration) -> Option<bool> {
        if matches!(self.election, Question::Unasked) && self.constituency.is_settled(view) {
            return Some(false);
        }
        self.election.ask(age).inspect(|&is_due| self.constituency.note_look(view.now, is_due))
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn begin_turn(&mut self) {
        self.wake_at = None;
    }

    fn is_wanted(&self) -> bool {
        !self.statuses.is_empty()
            || self.figures.is_asked()
            || self.survey.is_asked()
            || self.election.is_asked()
    }
}

impl Look {
    /// In a large fleet this takes tenths of a second.
    pub fn take(self) -> Findings {
        let (map, config, read_before) = (&self.map, &self.config, self.map.records_read());
        let view = View::new(self.now, map, &self.fleet);
        let statuses = self.statuses.into_iter().flat_map(|(since, circumstances, calls)| {
            let status = Box::new(circumstances.diagnose(View { since, ..view }, config));
            calls.into_iter().map(move |id| (id, Response::Status(status.clone())))
        });
        let figures = |(circumstances, rebuild): (Circumstances, _)| Figures {
            status: circumstances.diagnose(view, config),
            rebuild,
            projects: projects::describe_each(view, projects::all(map)),
            volumes: map.volumes_by_name().filter_map(|it| usage::describe(view, it)).collect(),
        };
        let (revision, version) = (map.revision, map.version());
        let is_election_due = |age| {
            elections::review(view, config, age).is_some()
                || elections::give_up(view, &elections::found_gone_since_a_decision(view)).is_some()
        };
        Findings {
            statuses: statuses.collect(),
            figures: self.figures.map(figures),
            survey: self.survey.map(|pool| Survey {
                pool,
                need: balance::need(view.of_pool(pool), config),
                revision,
                version,
                handed_back: self.now,
            }),
            election: self.election.map(is_election_due),
            records_read: map.records_read() - read_before,
        }
    }
}

impl Manager {
    /// Call it after each `advance`. There is no other until this one's findings have been handed back.
    ///
    /// None begins in a failover's first second, which would then have to copy what it changes.
    pub fn poll_look(&mut self, now: Time) -> Option<Look> {
        if self.looks.is_under_way || !self.looks.is_wanted() {
            return None;
        } else if self.is_failing_over(now) {
            self.looks.wake_at = Some(now + ASK_AGAIN_AFTER);
            return None;
        }
        self.looks.is_under_way = true;
        let mut calls = std::mem::take(&mut self.looks.statuses);
        calls.sort_unstable();
        let statuses = calls.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).map(|alike| {
            let (since, is_current, _) = alike[0];
            let circumstances = self.circumstances(now, is_current && self.session.has_map());
            (since, circumstances, alike.iter().map(|it| it.2).collect())
        });
        let statuses = Vec::from_iter(statuses);
        let figures = self.looks.figures.begin().map(|()| {
            (self.circumstances(now, self.session.is_usable(now)), self.chronicle.rebuild())
        });
        let mut fleet = self.fleet.clone();
        // Each pool has a survey of its own. Only a diagnosis reads these, and every report would have to copy them.
        if statuses.is_empty() && figures.is_none() {
            (fleet.ledger, fleet.sightings, fleet.marks) = Default::default();
        }
        Some(Look {
            now,
            map: self.map.clone(),
            fleet,
            config: self.config.clone(),
            statuses,
            figures,
            survey: self.looks.survey.begin(),
            election: self.looks.election.begin(),
        })
    }

    pub fn handle_findings(&mut self, now: Time, findings: Findings) {
        let Findings { statuses, figures, survey, election, records_read: _ } = findings;
        self.responses.extend(statuses.into_iter().map(|(id, status)| (id, Ok(status))));
        let looks = &mut self.looks;
        looks.figures.end(figures);
        let survey = survey.filter(|_| matches!(looks.survey, Question::UnderWay));
        looks.survey.end(survey.map(|it| Survey { handed_back: now, ..it }));
        looks.election.end(election);
        (looks.is_under_way, looks.wake_at) = (false, Some(now));
    }

    /// For a caller that has no second thread.
    pub fn look_here(&mut self, now: Time) {
        if let Some(look) = self.poll_look(now) {
            self.handle_findings(now, look.take());
        }
    }

    /// Ask until they are given.
    pub fn poll_figures(&mut self) -> Option<Figures> {
        self.looks.figures.ask(())
    }
}
