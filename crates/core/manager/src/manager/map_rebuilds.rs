//! The course of `holdfast map rebuild`: survey and show, then mark etcd, survey again and write.
//!
//! Invariant: writing begins only if this manager refuses what etcd holds, or drives have returned that
//! it was rebuilt without, and a survey has just shown that enough drives are here to finish. The marker
//! stops only the managers of this etcd, so the second survey embargoes the drives against all others.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{Endpoint, MapVersion};
use holdfast_wire::Message;
use holdfast_wire::catalog::{Answer, Inquiry};
use holdfast_wire::control::FromManager;

use super::Manager;
use crate::api::{Findings, MapRebuild, MapRebuildState as State, RebuildMap};
use crate::etcd;
use crate::fleet::View;
use crate::map_rebuild::{Recovered, Refill, RefillOutcome, Survey};
use crate::mirror::{Refusal, shuffle};

/// A survey that is older than this is made again before etcd is touched.
const SURVEY_LIFE: Duration = Duration::from_secs(5);
/// How long to wait to learn whether etcd's map is good, and for this manager to load the new one.
const PATIENCE: Duration = Duration::from_secs(60);
/// Every server and gateway that runs has reported within this.
const REPORTS_DUE: Duration = Duration::from_millis(1500);
const CHECK_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct MapRebuilds {
    request: RebuildMap,
    stage: Stage,
    findings: Option<Findings>,
    /// For the second survey, from what the first has found.
    embargo: Option<MapVersion>,
    nonces_drawn: u64,
    check_at: Time,
    pub etcd_requests: VecDeque<etcd::Request>,
}

#[derive(Default)]
enum Stage {
    #[default]
    NotBegun,
    /// The map seems good, but etcd may have been replaced since it last answered, and a drive's
    /// next report may refute it. Any answer from etcd to a question after `since` settles both.
    Checking {
        since: Time,
    },
    Surveying(Box<Survey>),
    Surveyed {
        at: Time,
    },
    /// With the second survey, while that is under way.
    Writing(Box<Refill>, Option<Box<Survey>>),
    Loading {
        since: Time,
    },
    Ended(State, String),
}

impl Stage {
    fn checking(now: Time) -> Self {
        Self::Checking { since: now + REPORTS_DUE }
    }

    fn not_needed() -> Self {
        let why = "etcd holds a map that the drives have confirmed, so it has every change that was \
                   saved. If a silent drive returns with a later one, `status` will ask for a rebuild";
        Self::Ended(State::NotNeeded, why.to_owned())
    }
}

impl MapRebuilds {
    /// The session must send etcd nothing meanwhile, because its loads would supersede the refill's.
    pub fn is_writing(&self) -> bool {
        matches!(self.stage, Stage::Writing(..))
    }

    pub fn handle_etcd(&mut self, now: Time, event: etcd::Event) {
        if let Stage::Writing(refill, _) = &mut self.stage {
            refill.handle(now, event);
        }
    }

    pub fn handle_answer(&mut self, now: Time, inquiry: Inquiry, answer: Answer) {
        if let Stage::Surveying(survey) | Stage::Writing(_, Some(survey)) = &mut self.stage {
            survey.handle_answer(now, inquiry, answer);
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        match &self.stage {
            Stage::NotBegun | Stage::Ended(..) => None,
            Stage::Surveying(survey) | Stage::Writing(_, Some(survey)) => Some(survey.wake_at()),
            Stage::Writing(refill, None) => refill.wake_at(),
            Stage::Checking { .. } | Stage::Surveyed { .. } | Stage::Loading { .. } => {
                Some(self.check_at)
            }
        }
    }

    fn describe(&self) -> MapRebuild {
        let (state, detail) = match &self.stage {
            Stage::NotBegun => (State::NotBegun, String::new()),
            Stage::Surveying(survey) => (State::Surveying, survey.progress()),
            Stage::Checking { .. } | Stage::Surveyed { .. } => {
                (State::Surveying, "waiting for etcd".to_owned())
            }
            Stage::Writing(_, Some(survey)) => (State::Writing, survey.progress()),
            Stage::Writing(refill, None) => (State::Writing, refill.progress()),
            Stage::Loading { .. } => (State::Writing, "loading the new map".to_owned()),
            Stage::Ended(state, detail) => (*state, detail.clone()),
        };
        let is_shown = matches!(self.stage, Stage::Surveyed { .. }) && !self.request.apply;
        let state = if is_shown { State::Surveyed } else { state };
        MapRebuild { state, detail, findings: self.findings.clone() }
    }
}

impl Manager {
    /// A repeat joins the rebuild that is under way.
    pub fn rebuild_map(&mut self, now: Time, request: RebuildMap) -> MapRebuild {
        let is_under_way = match self.map_rebuilds.stage {
            Stage::NotBegun | Stage::Ended(..) => false,
            Stage::Surveyed { at, .. } => request.apply && now - at < SURVEY_LIFE,
            Stage::Checking { .. } | Stage::Surveying(_) => true,
            Stage::Writing(..) | Stage::Loading { .. } => true,
        };
        if !self.map_rebuilds.is_writing() {
            self.map_rebuilds.request = request;
        }
        if !is_under_way {
            self.map_rebuilds.findings = None;
            self.map_rebuilds.stage = Stage::checking(now);
        }
        self.advance_map_rebuild(now);
        self.map_rebuilds.describe()
    }

    /// How the last one that this manager was asked for is going, or has ended.
    pub fn map_rebuild(&self) -> MapRebuild {
        self.map_rebuilds.describe()
    }

    fn new_survey(&mut self, now: Time, embargo: Option<MapVersion>) -> Box<Survey> {
        Box::new(Survey::new(now, self.draw_nonce(), embargo))
    }

    fn draw_nonce(&mut self) -> u64 {
        self.map_rebuilds.nonces_drawn += 1;
        shuffle(self.map_rebuilds.nonces_drawn, !self.entropy)
    }

    pub(super) fn advance_map_rebuild(&mut self, now: Time) {
        self.map_rebuilds.check_at = now + CHECK_PERIOD;
        let is_map_good = self.is_map_good(now);
        self.map_rebuilds.stage = match std::mem::take(&mut self.map_rebuilds.stage) {
            Stage::Checking { since } => self.check_map(now, since),
            Stage::Surveying(_) | Stage::Surveyed { .. } if is_map_good => Stage::checking(now),
            Stage::Surveying(mut survey) => match self.go_on_surveying(now, &mut survey) {
                Some(recovered) => match self.objection_to(&recovered) {
                    Some(why) => Stage::Ended(State::Refused, why),
                    None => {
                        self.map_rebuilds.embargo = Some(recovered.embargo());
                        self.decide(now, now)
                    }
                },
                None => Stage::Surveying(survey),
            },
            Stage::Surveyed { at } => self.decide(now, at),
            Stage::Writing(refill, survey) => self.go_on_writing(now, refill, survey),
            Stage::Loading { .. } if self.is_map_in_use(now) || self.awaits_drives(now) => {
                Stage::Ended(State::Done, String::new())
            }
            Stage::Loading { since } if now - since > PATIENCE => {
                let why = self.why_not_current(now).what;
                Stage::Ended(
                    State::Interrupted,
                    format!("the new map is not in use. {}", why.trim_end_matches('.')),
                )
            }
            stage => stage,
        };
    }

    fn is_map_good(&self, now: Time) -> bool {
        self.is_map_in_use(now) && self.view(now).unsurveyed_drives().is_empty()
    }

    fn is_map_in_use(&self, now: Time) -> bool {
        self.session.is_usable(now) && !self.map.groups.is_empty()
    }

    fn check_map(&mut self, now: Time, since: Time) -> Stage {
        // Such a map is not damaged, and a rebuild would replace it.
        if let Some(refusal @ Refusal::UnknownFormat(..)) = self.session.refusal() {
            return Stage::Ended(State::Refused, format!("{refusal}. {}", refusal.remedy()));
        }
        match (self.is_map_good(now), self.session.has_checked_since(since)) {
            (false, _) => Stage::Surveying(self.new_survey(now, None)),
            (true, false) => Stage::Checking { since },
            (true, true) => Stage::not_needed(),
        }
    }

    /// The new map is loaded, and too few drives are here to confirm it.
    fn awaits_drives(&self, now: Time) -> bool {
        self.session.awaits_confirmation(now) && self.map_rebuilds.request.accept_missing
    }

    /// Gives the map once the survey has finished.
    fn go_on_surveying(&mut self, now: Time, survey: &mut Survey) -> Option<Recovered> {
        let view = View::new(now, &self.map, &self.fleet);
        if survey.is_finished() {
            let recovered = Recovered::new(view, survey);
            self.map_rebuilds.findings = Some(recovered.findings(&self.config));
            return Some(recovered);
        }
        for (shard, inquiry) in survey.advance(view) {
            self.send(Endpoint::Shard(shard), Message::FromManager(FromManager::Inquiry(inquiry)));
        }
        None
    }

    fn objection_to(&self, recovered: &Recovered) -> Option<String> {
        let MapRebuilds { request, findings, .. } = &self.map_rebuilds;
        let doubtful = findings.as_ref().filter(|it| !it.doubts.is_empty());
        let why = doubtful.and_then(|found| match request.agreed {
            _ if !request.accept_missing => Some("too few drives have answered to be sure"),
            Some(agreed) if agreed != found.digest => {
                Some("the drives no longer give the answers that were agreed to")
            }
            _ => None,
        });
        recovered.fault().or(why.map(str::to_owned))
    }

    /// The survey that ended at `at` found enough.
    fn decide(&mut self, now: Time, at: Time) -> Stage {
        let is_refused = self
            .session
            .refusal()
            .is_some_and(|it| !matches!(it, Refusal::Replaced | Refusal::UnknownFormat(..)));
        match (self.map_rebuilds.request.apply, now - at < SURVEY_LIFE) {
            (true, true) if is_refused || (self.is_map_in_use(now) && !self.is_map_good(now)) => {
                self.session.refuse(now, Refusal::Rebuilding);
                tracing::warn!("replacing the map in etcd with one rebuilt from the drives");
                let MapRebuilds { request, findings, .. } = &mut self.map_rebuilds;
                request.agreed = request.agreed.or(findings.as_ref().map(|it| it.digest));
                let refill = Box::new(Refill::new(self.draw_nonce()));
                self.go_on_writing(now, refill, None)
            }
            (_, true) => Stage::Surveyed { at },
            (true, false) => Stage::Ended(State::Refused, self.unavailable(now).message),
            (false, false) => Stage::Ended(State::Surveyed, String::new()),
        }
    }

    fn go_on_writing(
        &mut self,
        now: Time,
        mut refill: Box<Refill>,
        survey: Option<Box<Survey>>,
    ) -> Stage {
        if refill.awaits_map() {
            let mut survey =
                survey.unwrap_or_else(|| self.new_survey(now, self.map_rebuilds.embargo));
            let Some(recovered) = self.go_on_surveying(now, &mut survey) else {
                return Stage::Writing(refill, Some(survey));
            };
            if let Some(why) = self.objection_to(&recovered) {
                return Stage::Ended(State::Interrupted, why);
            }
            if self.map_rebuilds.embargo.is_some_and(|it| recovered.has_outgrown(it)) {
                self.map_rebuilds.embargo = Some(recovered.embargo());
                refill.look_again();
                return self.go_on_writing(now, refill, None);
            }
            refill.fill(recovered);
        }
        self.map_rebuilds.etcd_requests.extend(std::iter::from_fn(|| refill.poll_request(now)));
        match refill.outcome() {
            None => Stage::Writing(refill, None),
            Some(RefillOutcome::Written) => Stage::Loading { since: now },
            Some(RefillOutcome::Overtaken) => {
                let why = "another rebuild has taken over, or etcd has been replaced again";
                Stage::Ended(State::Interrupted, why.to_owned())
            }
        }
    }
}
