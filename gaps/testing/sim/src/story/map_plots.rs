//! Conspiracies against the rebuild of the map, which storms and losses of etcd would seldom hatch.
//!
//! Invariant: each ends with a rebuilt map that has every command which succeeded under the real one.
//!
//! The cluster is that of the plots against witnesses, with four racks. Some servers may be held back.

use std::collections::BTreeSet;

use holdfast_block::{DriveId, GroupId};
use holdfast_manager::api::{MapRebuildState as State, RebuildMap, Request};

use super::rebuilt_map::Loss;
use super::witnesses::{Cast, Plot};
use crate::Failure;
use crate::dice::millis;
use crate::guest::Workload;
use crate::scenario::MapPlot;
use crate::world::{Core, MachineId, Role, World};

impl<'a> World<'a> {
    pub(super) fn plot_against_the_map(&mut self, plot: MapPlot) -> Result<(), Failure> {
        let plot: (_, Plot<'a>) = match plot {
            MapPlot::NewGroupIsDark => ("new-group-is-dark", Self::new_group_is_dark),
            MapPlot::OldServersReturn => ("old-servers-return", Self::old_servers_return),
            MapPlot::OneGroupIsLit => ("one-group-is-lit", Self::one_group_is_lit),
            MapPlot::OldMapIsChanged => ("old-map-is-changed", Self::old_map_is_changed),
            MapPlot::CatalogRots => ("catalog-rots", Self::catalog_rots),
            MapPlot::VoterIsAnOldImage => ("voter-is-an-old-image", Self::voter_is_an_old_image),
            MapPlot::EmptyThenOld => {
                return self.lose_the_map("empty-then-old", Loss::EmptyThenOld);
            }
            MapPlot::GatewayLies => return self.lose_the_map("lying-gateway", Loss::LyingGateway),
        };
        self.hatch(plot)
    }

    /// Adds the servers that were held back, and gives the last of the groups that are founded for them.
    /// No copy moves until the balancer is resumed.
    fn grow(&mut self) -> Result<GroupId, Failure> {
        self.call(Request::PauseBalancer { paused: true })?;
        let before = self.groups().len();
        while self.unshelve()? {}
        self.insist("no group is founded", |world| {
            Ok((world.groups().len() > before).then_some(()))
        })?;
        self.run_for(millis(3000))?;
        self.await_health()?;
        Ok(self.groups().last().expect("there are some").id)
    }

    fn servers_of(&self, group: GroupId) -> Vec<MachineId> {
        let record = self.groups().into_iter().find(|it| it.id == group).expect("it is in the map");
        record.members.iter().map(|it| self.slot_of(it.drive)).collect()
    }

    /// A read quorum answers, and every group that it has a copy of is certain.
    fn new_group_is_dark(&mut self, _: Cast) -> Result<(), Failure> {
        let group = self.grow()?;
        for _ in 0..self.groups().len() {
            let workload = Workload::sparse(&mut self.dice);
            self.create_volume(workload)?;
        }
        self.work()?;
        self.rebuild_only_with(&self.servers_of(group))?;
        self.call(Request::PauseBalancer { paused: false }).map(drop)
    }

    /// They were most of the cluster before it grew, and their third copy has gone on without them.
    fn old_servers_return(&mut self, [a, b, _]: Cast) -> Result<(), Failure> {
        self.grow()?;
        let rest = self.all_but(&[a, b]);
        [a, b].into_iter().for_each(|id| self.cut_power(id));
        self.work()?;
        rest.iter().for_each(|&id| self.cut_power(id));
        [a, b].into_iter().for_each(|id| self.cut_for(id, millis(100)));
        [a, b].into_iter().for_each(|id| self.restore_power(id));
        self.empty_etcd()?;
        self.check_that_a_rebuild_is_refused()?;
        rest.into_iter().for_each(|id| self.restore_power(id));
        self.begin_rebuild_of_map();
        self.wait_out_storm()?;
        self.call(Request::PauseBalancer { paused: false }).map(drop)
    }

    /// The site loses power and etcd. The rebuild must wait until the `late` servers are back.
    fn rebuild_only_with(&mut self, late: &[MachineId]) -> Result<(), Failure> {
        let before = self.describe_map()?;
        self.cut_site(late);
        self.empty_etcd()?;
        self.check_that_a_rebuild_is_refused()?;
        late.iter().for_each(|&id| self.restore_power(id));
        self.compare_rebuilt_map("after-a-refusal", &before)
    }

    fn check_that_a_rebuild_is_refused(&mut self) -> Result<(), Failure> {
        let (pid, mut has_asked) =
            (self.machines[self.machines_of(Role::Manager)[0]].pids.start, false);
        let answer = self.insist("a survey does not end", |world| {
            let now = world.clock_of(pid);
            let Some(Core::Manager(manager)) = &mut world.processes[pid].core else {
                return Ok(None);
            };
            let answer = match std::mem::replace(&mut has_asked, true) {
                true => manager.map_rebuild(),
                false => manager.rebuild_map(now, RebuildMap::default()),
            };
            world.prod(pid);
            Ok(Some(answer).filter(|it| it.state != State::Surveying))
        })?;
        match answer.state {
            State::Refused => Ok(()),
            _ => Err(self.failure("a rebuild trusts too few drives", format!("{answer:#?}"))),
        }
    }

    /// The volume's group could save a command, but the other servers could confirm a map without it.
    fn one_group_is_lit(&mut self, cast: Cast) -> Result<(), Failure> {
        let before = self.change_a_volume_in_the_dark(cast.to_vec())?;
        self.empty_etcd()?;
        self.compare_rebuilt_map("command-in-the-dark", &before)
    }

    /// An operator overrules the drives, and changes the volume under an old map. The entry with the
    /// highest version is then from before the takeover that the volume's other group has seen.
    fn old_map_is_changed(&mut self, _: Cast) -> Result<(), Failure> {
        let second = self.servers_of(self.disks[0].info.groups[1]);
        let (first, volume) = (self.disks[0].info.groups[0], self.disks[0].info.id);
        if self.servers_of(first).iter().any(|it| second.contains(it)) {
            return Ok(());
        }
        let (stale, mut copy) = (&second[1..], self.etcd.contents.clone());
        // The first of them has restarted, so it does not go on alone.
        second.iter().for_each(|&id| self.cut_power(id));
        self.restore_power(second[0]);
        let host = self.disks[0].host.expect("it is attached");
        self.take_over(0, host)?;
        self.read_everything();
        let generation = self.disks[0].info.generation;
        self.insist("a group does not let the new guest in", |world| {
            Ok((world.auditor.fencing.generation_let_in(first, volume) == generation).then_some(()))
        })?;
        let before = self.describe_map()?;

        let others = [self.all_but(stale), self.machines_of(Role::Gateway)].concat();
        others.iter().for_each(|&id| self.cut_power(id));
        copy.write_foreign_keys(10_000);
        self.etcd.contents = copy;
        self.restart_managers()?;
        stale.iter().for_each(|&id| self.restore_power(id));
        self.run_for(millis(7000))?;
        self.call(Request::ConfirmMap)?;
        let request = self.draw_limits(0);
        self.call(request)?;

        self.cut_site(&[]);
        self.empty_etcd()?;
        others.into_iter().for_each(|id| self.restore_power(id));
        self.compare_rebuilt_map("old-map-changed", &before)
    }

    /// No running copy can read the block that has the volume's record, and other records are saved.
    fn catalog_rots(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.cut_power(c);
        self.work()?;
        let request = self.draw_limits(0);
        self.call(request)?;
        self.run_for(millis(1000))?;
        self.cut_power(b);
        self.list_as_harmed(a, self.drive_in(a).expect("its server runs"));
        let (name, drive) = (self.disks[0].info.name.as_bytes(), &mut self.slots[a].drive);
        for at in drive.image().written() {
            if drive.image().block(at).windows(name.len()).any(|it| it == name) {
                drive.rot(at);
            }
        }
        self.restore_power(c);
        let counts_two_that_run = |world: &mut Self| {
            let counted: BTreeSet<DriveId> = world.first_group().counted().collect();
            Ok(world.drive_in(c).filter(|it| counted.contains(it)))
        };
        self.insist("a survivor does not go on", counts_two_that_run)?;
        self.run_for(millis(5000))?;
        self.restore_power(b);
        Ok(())
    }

    /// Of the drives that answer, only the witness has the last command.
    fn voter_is_an_old_image(&mut self, [a, b, c]: Cast) -> Result<(), Failure> {
        self.lose_copy(c)?;
        self.take_snapshot(a);
        let request = self.draw_limits(0);
        self.call(request)?;
        let before = self.describe_map()?;
        self.restore_image(a, &[b]);
        self.empty_etcd()?;
        self.restore_power(c);
        self.compare_rebuilt_map("old-image", &before)?;
        self.restore_power(b);
        Ok(())
    }
}
