//! What `status` needs to know beside the map and the reports.
//!
//! Invariant: gathering it takes no look at the whole fleet while the map is current.

use std::collections::BTreeMap;

use holdfast_block::Time;

use super::Manager;
use super::announcements::Holds;
use super::upgrades::{self, Process};
use crate::api::{Failover, Problem, Status};
use crate::fleet::View;
use crate::mirror::Refusal;
use crate::{Config, diagnosis};

pub struct Circumstances {
    /// Why the map is not known to be current.
    hindrance: Option<Problem>,
    holds: Holds,
    refusal: Option<Refusal>,
    flaw: Option<Problem>,
    last_failover: Option<Failover>,
    managers: Vec<Process>,
}

impl Manager {
    /// From the reports at hand, which may be a few seconds old. It is for tests: it looks at the whole fleet.
    pub fn status(&self, now: Time) -> Status {
        self.circumstances(now, self.session.is_usable(now)).diagnose(self.view(now), &self.config)
    }

    pub(super) fn circumstances(&self, now: Time, is_current: bool) -> Circumstances {
        Circumstances {
            hindrance: (!is_current).then(|| self.why_not_current(now)),
            holds: self.holds(now),
            refusal: self.session.refusal().cloned(),
            flaw: self.flaws.problem(now),
            last_failover: self.failovers.last(now),
            managers: self.manager_processes(now),
        }
    }
}

impl Circumstances {
    pub fn diagnose(self, view: View, config: &Config) -> Status {
        let Self { hindrance, holds, refusal, flaw, last_failover, managers } = self;
        let mut status =
            diagnosis::status(view, config, (hindrance, holds.problem(view)), refusal.as_ref());
        if let Some(problem) = flaw {
            status.problems.push(problem);
            status.healthy = false;
        }
        let mut builds = BTreeMap::new();
        let processes = managers.into_iter().chain(upgrades::servers_and_gateways(view));
        for build in processes.filter_map(|(.., up, it)| it.filter(|_| up)) {
            *builds.entry(build.to_string()).or_default() += 1;
        }
        Status {
            last_failover,
            active_release: view.map.decided_release().number(),
            builds,
            map_outdated: refusal.is_some_and(|it| it.is_of_an_old_map()),
            ..status
        }
    }
}
