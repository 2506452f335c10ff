//! The end of every story: etcd is lost, and the map is rebuilt from the drives.
//!
//! Invariant: the rebuilt map has the same volumes, snapshots, groups and duties as the one that was
//! lost. In one story of four, a [`Loss`] first gives the managers some way to get that wrong.

use holdfast_manager::api::{Request, Response};
use holdfast_wire::Message;
use holdfast_wire::control::{LaneReport, ToManager};

use crate::Failure;
use crate::dice::millis;
use crate::trace::trace;
use crate::world::{Contents, Input, MachineId, Role, World};

const ONE_IN: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub(super) enum Loss {
    Plain,
    /// Managers read an empty etcd, and then a copy takes its place while every server is off.
    EmptyThenOld,
    /// A volume is changed while a rack or more is off. Then a copy is restored, and only those start.
    CommandInTheDark,
    /// A server is off for so long that its copies move, and returns only for the rebuild.
    LongOutage,
    /// A gateway claims to have seen an absurd revision.
    LyingGateway,
}

impl World<'_> {
    pub(super) fn check_rebuilt_map(&mut self) -> Result<(), Failure> {
        use Loss::*;
        let seed = self.scenario.seed;
        if !self.nemesis.is_over() || !self.nemesis.harmed.is_empty() {
            self.calm()?;
        }
        self.insist("a lost block of a catalog is not made good", |world| {
            let problems = world.current_status()?.problems;
            Ok(problems.iter().all(|it| !it.what.contains("of the catalog")).then_some(()))
        })?;
        let losses = [
            ("plain", Plain),
            ("empty-then-old", EmptyThenOld),
            ("command-in-the-dark", CommandInTheDark),
            ("long-outage", LongOutage),
            ("lying-gateway", LyingGateway),
        ];
        let is_hard = seed % ONE_IN == 1 && !self.excuses.has_filled_drives;
        let (name, loss) =
            losses[if is_hard { (seed / ONE_IN) as usize % losses.len() } else { 0 }];
        self.lose_the_map(name, loss)
    }

    pub(super) fn lose_the_map(&mut self, name: &'static str, loss: Loss) -> Result<(), Failure> {
        use Loss::*;
        self.nemesis.lost_map.note_last_loss();
        self.nemesis.guests_rest = true;
        self.call(Request::PauseBalancer { paused: true })?;
        let mut before = self.describe_map()?;
        trace!(self, "nemesis", "LAST LOSS OF THE MAP: {loss:?}");
        let mut dark = Vec::new();
        match loss {
            Plain | LyingGateway => {}
            EmptyThenOld => self.start_managers_on_an_empty_etcd_and_then_a_copy()?,
            CommandInTheDark => {
                let mut lit = self.working_servers();
                lit.truncate(self.dice.within(1..=lit.len() as u64 - 1) as usize);
                before = self.change_a_volume_in_the_dark(lit)?;
            }
            LongOutage => {
                dark.push(self.dice.pick(&self.working_servers()));
                let members = |world: &Self| {
                    Vec::from_iter(
                        world.groups().into_iter().flat_map(|it| it.members).map(|it| it.drive),
                    )
                };
                let first_members = members(self);
                self.kill(dark[0]);
                self.run_for(self.scenario.timers.rebuild_grace.min(millis(5000)) + millis(3000))?;
                self.tally.add(
                    "rebuilt-map",
                    "copies-moved",
                    (members(self) != first_members).into(),
                );
                before = self.describe_map()?;
            }
        }
        self.empty_etcd()?;
        dark.into_iter().for_each(|server| self.revive(server));
        self.begin_rebuild_of_map();
        while matches!(loss, LyingGateway) && !self.nemesis.is_over() {
            self.lie_about_the_revision();
            self.run_for(millis(50))?;
        }
        self.compare_map(name, &before)?;
        self.await_answers()
    }

    pub(super) fn empty_etcd(&mut self) -> Result<(), Failure> {
        self.etcd.contents = Contents::default();
        self.restart_managers()
    }

    pub(super) fn compare_rebuilt_map(
        &mut self,
        name: &'static str,
        before: &str,
    ) -> Result<(), Failure> {
        self.begin_rebuild_of_map();
        self.compare_map(name, before)
    }

    fn compare_map(&mut self, name: &'static str, before: &str) -> Result<(), Failure> {
        self.wait_out_storm()?;
        let after = self.describe_map()?;
        let is_removed = |line: &&str| {
            self.nemesis.places_removed.iter().any(|it| it == line)
                && !after.lines().any(|it| it == *line)
        };
        if after.lines().ne(before.lines().filter(|line| !is_removed(line))) {
            let detail = format!("{name}: it was\n{before}\nand is\n{after}");
            return Err(self.failure("the rebuilt map differs", detail));
        }
        self.tally.add("rebuilt-map", name, 1);
        Ok(())
    }

    /// All that no rebuild may change, and that does not change by itself.
    pub(super) fn describe_map(&mut self) -> Result<String, Failure> {
        let status = self.current_status()?;
        let mut lines = Vec::from_iter(status.drains.iter().map(|it| it.place.to_string()));
        let Response::Volumes(volumes) = self.call(Request::List(Default::default()))? else {
            return Err(self.failure("a call got the wrong answer", "to a list".to_owned()));
        };
        for it in volumes {
            let record = (it.size_bytes, it.cache, it.limits, it.groups, it.gateway, it.generation);
            lines.push(format!("{} {} {record:?}", it.id, it.name));
        }
        let request = Request::ListAllSnapshots(Default::default());
        let Response::Snapshots(snapshots) = self.call(request)? else {
            return Err(self.failure("a call got the wrong answer", "to a list".to_owned()));
        };
        let snapshots = snapshots.iter();
        lines.extend(
            snapshots.map(|it| format!("{} {}@{} {}", it.id, it.volume, it.name, it.size_bytes)),
        );
        let used = self.live_disks().into_iter().flat_map(|it| self.disks[it].info.groups.clone());
        let groups = self.groups();
        lines.extend(used.map(|id| {
            let group = groups.iter().find(|it| it.id == id);
            format!("{id} {:?}", group.map(|it| (it.origin, it.history_from, &it.lost)))
        }));
        Ok(lines.join("\n"))
    }

    pub(super) fn restart_managers(&mut self) -> Result<(), Failure> {
        self.machines_of(Role::Manager).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        self.run_for(millis(10))
    }

    fn start_managers_on_an_empty_etcd_and_then_a_copy(&mut self) -> Result<(), Failure> {
        let servers = self.working_servers();
        servers.iter().for_each(|&server| self.kill(server));
        self.freeze_gateways(true);
        let copy = std::mem::take(&mut self.etcd.contents);
        self.restart_managers()?;
        self.run_for(millis(3000))?;
        self.etcd.contents = copy;
        self.check_that_no_map_is_confirmed()?;
        self.freeze_gateways(false);
        servers.into_iter().for_each(|server| self.revive(server));
        Ok(())
    }

    /// The limits are set again once all have returned, unless the command has succeeded by then.
    pub(super) fn change_a_volume_in_the_dark(
        &mut self,
        lit: Vec<MachineId>,
    ) -> Result<String, Failure> {
        let Some(&disk) = self.live_disks().first() else { return self.describe_map() };
        let (copy, dark) = (self.etcd.contents.clone(), self.all_but(&lit));
        dark.iter().for_each(|&server| self.kill(server));
        let request = self.draw_limits(disk);
        let pid = self.machines[self.machines_of(Role::Manager)[0]].pids.start;
        let id = self.fresh_number();
        self.awaited_call = Some(id);
        self.give(pid, Input::Call(id, request.clone()));
        self.run_until(super::PATIENCE, |world| world.response.is_some())?;
        if !matches!(self.response.take(), Some(Ok(_))) {
            dark.into_iter().for_each(|server| self.revive(server));
            self.call(request)?;
            return self.describe_map();
        }
        let changed = self.describe_map()?;
        lit.iter().for_each(|&server| self.kill(server));
        self.freeze_gateways(true);
        self.etcd.contents = copy;
        self.restart_managers()?;
        dark.into_iter().for_each(|server| self.revive(server));
        self.check_that_no_map_is_confirmed()?;
        self.freeze_gateways(false);
        lit.into_iter().for_each(|server| self.revive(server));
        Ok(changed)
    }

    /// A change that shows in the map, and that no guest notices.
    pub(super) fn draw_limits(&mut self, disk: usize) -> Request {
        let iops = std::num::NonZeroU64::new(self.dice.within(1_000_000..=2_000_000));
        let limits =
            holdfast_map::RateLimits { iops, bytes_per_second: None, ..Default::default() };
        Request::Limit { name: self.disks[disk].info.name.clone(), limits: limits.into() }
    }

    pub(super) fn all_but(&self, servers: &[MachineId]) -> Vec<MachineId> {
        self.working_servers().into_iter().filter(|it| !servers.contains(it)).collect()
    }

    /// Their receipts would expose a map that the drives cannot.
    fn freeze_gateways(&mut self, is_frozen: bool) {
        for id in self.machines_of(Role::Gateway) {
            if is_frozen { self.pause(id) } else { self.resume(id) }
        }
    }

    fn check_that_no_map_is_confirmed(&mut self) -> Result<(), Failure> {
        self.run_for(millis(3000))?;
        match self.status()?.map_current {
            true => Err(self.explain("too few drives confirm a map", String::new())),
            false => Ok(()),
        }
    }

    fn lie_about_the_revision(&mut self) {
        let lane = self.machines[self.machines_of(Role::Gateway)[0]].pids.start;
        for manager in self.machines_of(Role::Manager) {
            let report = LaneReport { revision: u64::MAX, ..LaneReport::default() };
            let message = Message::ToManager(ToManager::LaneReport(report));
            self.give(self.machines[manager].pids.start, Input::Message(lane, message));
        }
    }
}
