//! Volumes come and go, and then there are more than one drive can list.
//!
//! Invariant: what a group keeps grows with its live volumes, never with those it has had, and a
//! volume that cannot be listed is refused alone.

use holdfast_block::OBJECT_BYTES;
use holdfast_drive::sim::{Image, Latency};
use holdfast_manager::LIMP_WINDOW;
use holdfast_manager::api::{Attach, NewVolume, Request, VolumeInfo, VolumeState};
use holdfast_replica::{Timing, list_rows, route_rows};
use holdfast_store::Store;

use crate::Failure;
use crate::dice::{micros, millis};
use crate::guest::Workload;
use crate::world::{Role, World};

const MOST_GUESTS: usize = 4;
/// The ledger, the lineage, and the gap above the last volume.
const FIXED_ROWS: usize = 3;
/// Far more than the small drive has room for. A volume has a row of metadata in each of its groups.
const MOST_FENCES: usize = 1200;
/// Enough to have tried the groups in which the small drive only follows.
const REFUSALS_IN_A_ROW: usize = 6;

impl World<'_> {
    pub(super) fn churn(&mut self) -> Result<(), Failure> {
        for _ in 0..self.dice.within(15..=40) {
            if self.nemesis.is_over() && self.dice.chance(0.3) {
                self.start_storm();
            }
            let workload = Workload::tiny(&mut self.dice);
            self.create_volume(workload)?;
            let gap = self.dice.span(micros(100), self.scenario.timers.shard.silence * 4);
            self.run_for(gap)?;
            while self.live_disks().len() > self.dice.within(1..=MOST_GUESTS) {
                self.delete_under_a_guest()?;
            }
        }
        self.calm()?;
        self.check_metadata()?;
        if self.dice.chance(0.3) { self.overcrowd() } else { Ok(()) }
    }

    /// Often its gateway hears nothing until the fence has been collected, and then reaches the
    /// servers first.
    fn delete_under_a_guest(&mut self) -> Result<(), Failure> {
        let disk = self.dice.pick(&self.live_disks());
        if self.dice.chance(0.3) {
            let host = self.disks[disk].host.expect("a live volume is attached");
            let silence = self.scenario.timers.shard.silence;
            let span = self.scenario.physics.link_timeout + silence * 4;
            for (role, span) in [(Role::Server, span), (Role::Manager, span + silence * 8)] {
                let wall = self.build_wall(&[host], &self.machines_of(role), (true, true));
                self.undo_after(span, wall);
            }
        }
        self.delete_volume(disk)
    }

    fn check_metadata(&mut self) -> Result<(), Failure> {
        // An accepted loss can bring back a fence whose delete the managers have forgotten.
        if self.tally.count("operator", "accept-loss") > 0 {
            return Ok(());
        }
        for group in self.groups().into_iter().map(|record| record.id) {
            let is_here = |&disk: &usize| self.disks[disk].info.groups.contains(&group);
            let live = self.live_disks().into_iter().filter(is_here).count();
            let beside_route = |store: &Store| {
                store.metadata(group).count() - route_rows(store, group) - list_rows(store, group)
            };
            let rows = self.stores().map(beside_route).max().unwrap_or(0);
            if rows > FIXED_ROWS + 2 * live {
                let details = format!("{group} has {rows} rows of metadata for {live} volumes");
                return Err(self.failure("deleted volumes' fences remain", details));
            }
        }
        self.tally.add("judged", "fences-were-collected", 1);
        Ok(())
    }

    /// One drive is smaller than the others, so it runs out first, as a follower too.
    fn overcrowd(&mut self) -> Result<(), Failure> {
        let slot = self.dice.below(self.slots.len());
        self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
        self.swap_image(slot, Image::blank(self.scenario.topology.drive_blocks / 2), millis(1));
        self.calm()?;
        self.attach_too_many()
    }

    fn attach_too_many(&mut self) -> Result<(), Failure> {
        self.outlast_evidence_of_limps()?;

        // Leaders may still be handing back, but a copy that was dropped would be counted anew.
        let members = |world: &Self| world.groups().into_iter().flat_map(|it| it.members).collect();
        let before: Vec<_> = members(self);
        let (mut fillers, mut refusals) = (Vec::new(), 0);
        let refused = loop {
            let filler = self.add_filler(fillers.len())?;
            refusals = if filler.state == VolumeState::Failed { refusals + 1 } else { 0 };
            if refusals == REFUSALS_IN_A_ROW {
                break filler;
            } else if fillers.len() * filler.groups.len() >= MOST_FENCES {
                return Err(self.explain("volumes start without end", String::new()));
            }
            fillers.push(filler);
        };
        self.rush(500)?;
        self.quiesce()?;
        let has_changed = members(self) != before;
        if has_changed && !self.excuses.straggler(self.may_outlast_timers()) {
            return Err(self.explain("a refused volume harmed its groups", String::new()));
        }
        self.nemesis.guests_rest = false;
        while !fillers.is_empty() {
            let filler = fillers.swap_remove(self.dice.below(fillers.len()));
            self.remove_filler(filler)?;
        }
        self.await_state(&refused.name, &[VolumeState::Serving])?;
        self.remove_filler(refused)?;
        self.calm()?;
        if has_changed {
            self.restart_with_shipped_timers()?;
            return self.attach_too_many();
        }
        self.tally.add("judged", "a-refused-volume-started-later", 1);
        self.check_metadata()
    }

    /// Whether one write to a sound drive can take long enough to get its copy dropped.
    fn may_outlast_timers(&self) -> bool {
        self.scenario.physics.drive == Latency::ERRATIC
            && self.silence() <= Timing::default().silence / 10
    }

    fn restart_with_shipped_timers(&mut self) -> Result<(), Failure> {
        let (timers, shipped) = (&mut self.scenario.timers.shard, Timing::default());
        (timers.heartbeat, timers.silence) = (shipped.heartbeat, shipped.silence);
        self.machines_of(Role::Server).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        self.await_health()
    }

    /// A drive that was slow in a storm can be left out for it some seconds after the storm.
    fn outlast_evidence_of_limps(&mut self) -> Result<(), Failure> {
        self.quiesce()?;
        self.run_for(LIMP_WINDOW)?;
        self.await_health()?;
        self.nemesis.guests_rest = false;
        Ok(())
    }

    /// A volume that is attached, and has no guest.
    fn add_filler(&mut self, number: usize) -> Result<VolumeInfo, Failure> {
        let (name, token) = (format!("filler{number}"), Some(self.fresh_number()));
        self.call(Request::Create(NewVolume {
            tier: self.tier_for(0),
            name: name.clone(),
            size_bytes: OBJECT_BYTES as u64,
            cache: Default::default(),
            limits: Default::default(),
            token,
            ..Default::default()
        }))?;
        let host = self.dice.pick(&self.machines_of(Role::Gateway));
        let how = Attach { gateway: Some(self.machines[host].name.clone()), ..Attach::default() };
        self.call(Request::Attach { name: name.clone(), how })?;
        self.await_state(&name, &[VolumeState::Serving, VolumeState::Failed])
    }

    fn remove_filler(&mut self, VolumeInfo { name, id, .. }: VolumeInfo) -> Result<(), Failure> {
        self.call(Request::Detach { name: name.clone(), force: true })?;
        self.call(Request::Delete { name, id: Some(id), with_snapshots: true }).map(drop)
    }

    fn await_state(&mut self, name: &str, states: &[VolumeState]) -> Result<VolumeInfo, Failure> {
        self.insist("a volume neither starts nor is refused", |world| {
            let info = world.call_about_volume(Request::Show { name: name.to_owned() })?;
            Ok(states.contains(&info.state).then_some(info))
        })
    }
}
