//! Who runs which release, and which one is active. docs/design/formats.md has the rules.
//!
//! Invariant: once there are groups, the active release rises only when every process is up and speaks the
//! new one, or when most managers cannot speak the old one. Nothing is heard from a process that cannot speak it.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::Time;
use holdfast_map::{Endpoint, LaneId, ManagerId, ShardId};
use holdfast_wire::notice::Notice;
use holdfast_wire::{Build, Message, Release};

use super::Manager;
use crate::api::{Error, ErrorKind, FinishUpgrade, Problem, ProcessBuild, Severity, UpgradeStatus};
use crate::decide::Step;
use crate::decide::attachments::gateways;
use crate::fleet::View;
use crate::mirror::{Edit, Record, Saving};

const MOST_NAMED: usize = 5;

/// Its role, its name, whether it is up, and what it last ran.
pub type Process = (&'static str, String, bool, Option<Build>);

impl Manager {
    /// What the peer of a new connection runs. Call it before passing on any of its messages.
    pub fn handle_build(&mut self, from: Endpoint, build: Build) {
        self.fleet.builds.hear(from, build);
    }

    /// The active release, if this manager's own build cannot speak it. It must then stop.
    pub fn unspoken_release(&self) -> Option<Release> {
        let active = self.map.active_release();
        (self.session.has_map() && active > self.config.build.release).then_some(active)
    }

    /// Why this manager must leave the map alone, if its first edit could shut out processes that other
    /// managers are serving. It cannot hear those: they are too old.
    pub(super) fn unfinished_upgrade(&self, now: Time) -> Option<Problem> {
        if !self.map.is_at_an_unspoken_release() || self.map.groups.is_empty() {
            return None;
        }
        let (all, own) = (self.processes(self.view(now)), self.config.build.release);
        let managers = all.iter().filter(|it| it.0 == "manager");
        let alike = managers.clone().filter(|it| it.3.is_some_and(|it| it.release >= own));
        let may_raise = 2 * alike.count() > managers.count() || all.iter().all(|it| it.3.is_some());
        let previous = Release::PREVIOUS;
        (!may_raise).then(|| Problem {
            severity: Severity::Critical,
            what: format!(
                "The cluster has not reached {previous}, and this manager cannot serve an earlier one. \
                 It has changed nothing."
            ),
            remedy: format!(
                "Install {previous} here and everywhere, and run `holdfast upgrade finish` first. Or \
                 stop every process, and start them all with {own}."
            ),
        })
    }

    /// Tells the sender, if so.
    pub(super) fn turns_away(&mut self, from: Endpoint) -> bool {
        let active = self.map.active_release();
        let is_refused = self.fleet.builds.of(from).is_some_and(|it| it.release < active);
        if is_refused {
            self.send(from, Message::Notice(Notice::Unspoken(active)));
        }
        is_refused
    }

    fn processes(&self, view: View) -> Vec<Process> {
        [self.manager_processes(view.now), servers_and_gateways(view)].concat()
    }

    pub(super) fn manager_processes(&self, now: Time) -> Vec<Process> {
        let builds = &self.fleet.builds;
        let others = BTreeSet::from_iter(self.testimonies.others());
        let managers = (0..=others.len()).map(|index| {
            let (id, name) = (ManagerId(index as u16), index.to_string());
            if !others.contains(&id) {
                return ("manager", name, true, Some(self.config.build));
            }
            (
                "manager",
                name,
                self.has_testified_lately(index, now),
                builds.of(Endpoint::Manager(id)),
            )
        });
        managers.collect()
    }

    pub(super) fn upgrade_status(&self, view: View) -> UpgradeStatus {
        let active = view.map.decided_release();
        let describe = |(role, name, up, build): Process| ProcessBuild {
            role: role.to_owned(),
            name,
            up,
            refused: build.is_some_and(|it| it.release < active),
            release: build.map(|it| it.release.number()),
            commit: build.map(Build::commit),
        };
        let processes = Vec::from_iter(self.processes(view).into_iter().map(describe));
        let running = processes.iter().filter(|it| it.up).filter_map(|it| it.release);
        let newest_release = running.fold(active.number(), u8::max);
        let awaited = awaited(&processes, newest_release);
        UpgradeStatus { active_release: active.number(), newest_release, awaited, processes }
    }

    /// For the swap that founds a cluster's first groups, or its first pool: the newest release that all its known processes
    /// speak. It holds no data yet, so an older process that comes later loses nothing by being refused.
    pub(super) fn first_release(&self, view: View) -> Option<Edit> {
        let releases = view.fleet.builds.all().map(|it| it.release);
        let release = releases.fold(self.config.build.release, Release::min);
        (view.map.groups.is_empty() && release > view.map.decided_release())
            .then(|| view.map.put(Record::ActiveRelease(release)).saved(Saving::Afterwards))
    }

    pub(super) fn finish_upgrade(
        &self,
        view: View,
        FinishUpgrade { release }: FinishUpgrade,
    ) -> Result<Step<UpgradeStatus>, Error> {
        let status = self.upgrade_status(view);
        let active = status.active_release;
        if release == active {
            return Ok(Step::Done(status));
        } else if release < active {
            let why = format!("the cluster is at release {active}, and cannot go back");
            return Err(ErrorKind::Conflict.because(why));
        }
        let awaited = awaited(&status.processes, release);
        if awaited.is_empty() {
            return Ok(Step::Edit(view.map.put(Record::ActiveRelease(Release::numbered(release)))));
        }
        let named = awaited[..awaited.len().min(MOST_NAMED)].join(", ");
        Err(ErrorKind::Conflict.because(format!(
            "not every process is up and running release {release}: {named}. Upgrade and start them, or \
             remove those that are gone for good; `holdfast upgrade status` lists them all"
        )))
    }
}

fn awaited(processes: &[ProcessBuild], release: u8) -> Vec<String> {
    let is_ready = |it: &ProcessBuild| it.up && it.release >= Some(release);
    processes
        .iter()
        .filter(|it| !is_ready(it))
        .map(|it| format!("{} {}", it.role, it.name))
        .collect()
}

/// All but those that an operator has removed.
pub fn servers_and_gateways(view: View) -> Vec<Process> {
    let (map, builds) = (view.map, &view.fleet.builds);
    let heard = BTreeSet::from_iter(view.reports().map(|(shard, _)| shard.server));
    let drives = map.drives.iter().filter(|(id, _)| !map.notices.removed.contains(id));
    let servers = BTreeMap::from_iter(drives.map(|(_, it)| (&it.server, it.shard.server)));
    let servers = servers.into_iter().map(|(name, server)| {
        let build = builds.of(Endpoint::Shard(ShardId { server, index: 0 }));
        ("server", name.clone(), heard.contains(&server), build)
    });
    let gateways = map.present_gateways().map(|it| {
        let build = builds.of(Endpoint::Lane(LaneId { gateway: it.id(), index: 0 }));
        ("gateway", it.info.name.clone(), gateways::is_up(view, it), build)
    });
    servers.chain(gateways).collect()
}
