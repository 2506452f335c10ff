//! Trouble that the cure can make worse: a fault in the middle of a change, and paths or gateways that
//! are slow only because they are busy.
//!
//! Invariant: the budgets are those of the `stall` and `limp` stories. Only the moment differs.

use std::time::Duration;

use holdfast_manager::api::{LimpKind, PlaceKind, Request};
use holdfast_map::GroupRecord;

use super::limps::{GRACE, MOST_MEMBER_CHANGES};
use crate::Failure;
use crate::dice::{micros, millis};
use crate::world::{Limp, Pauses, Role, World};

impl World<'_> {
    /// A drain keeps changing groups' records, and one of a group's drives is struck just after a change.
    pub(super) fn strike_during_a_change(&mut self) -> Result<(), Failure> {
        self.await_balance()?;
        self.run_for(millis(2000))?;
        let server = self.dice.pick(&self.machines_of(Role::Server));
        self.call(Request::Drain { place: self.place_of(server, PlaceKind::Server) })?;
        let mut changed = Vec::new();
        for _ in 0..self.dice.within(1..=4) {
            let before = self.groups();
            if !self.run_until(millis(2000), |world| world.groups() != before)? {
                break;
            }
            changed = self.groups();
            changed.retain(|group| !before.contains(group));
        }
        let is_concerned = |&slot: &usize| {
            let counts = |drive| changed.iter().any(|group| group.counts(drive));
            changed.is_empty() || self.drive_in(slot).is_some_and(counts)
        };
        let slots = Vec::from_iter((0..self.slots.len()).filter(is_concerned));
        let (slot, delay) = (self.dice.pick(&slots), self.dice.span(micros(10), millis(10)));
        self.run_for(delay)?;
        self.measure_stall(self.machine_of_slot(slot), slot)
    }

    pub(super) fn strain(&mut self) -> Result<(), Failure> {
        if self.scenario.has_erratic_probation() {
            return self.serve_an_erratic_probation();
        }
        let calm = self.calm_p99()?;
        let (server, rack) = self.path_with_writes();
        let bytes_per_second = Some(self.dice.within(128..=1024) << 10);
        match self.scenario.seed % 3 {
            _ if self.scenario.seed % 12 == 10 => {
                self.put_another_rack_on_probation(server)?;
                let limp = Limp { bytes_per_second, is_thin_only_inwards: true, ..Limp::default() };
                self.outlast(server, limp, calm)?
            }
            0 => {
                let limp = Limp { bytes_per_second, only_towards: Some(rack), ..Limp::default() };
                self.outlast(server, limp, calm)?
            }
            1 => {
                let limp = Limp { bytes_per_second, is_thin_only_inwards: true, ..Limp::default() };
                self.outlast(server, limp, calm)?
            }
            _ => self.slow_every_gateway()?,
        }
        self.recover()
    }

    /// Every drive has hiccups of up to 200 ms. They must not keep a server out once its link is cured.
    fn serve_an_erratic_probation(&mut self) -> Result<(), Failure> {
        let server = self.dice.pick(&self.machines_of(Role::Server));
        self.machines[server].limp.delay = millis(40);
        self.insist("a slow link is not found", |world| {
            Ok(world.status()?.limps.iter().any(|it| it.kind == LimpKind::Server).then_some(()))
        })?;
        self.tally.add("judged", "probations-among-erratic-drives", 1);
        self.recover()
    }

    /// A server that shares groups with this one has had a mild limp, and has yet to be let back.
    fn put_another_rack_on_probation(&mut self, server: usize) -> Result<(), Failure> {
        let (rack, mut others) = (self.rack_of(server), self.machines_of(Role::Server));
        others.retain(|it| !rack.contains(it));
        let other = self.dice.pick(&others);
        self.machines[other].limp.pauses = Some(Pauses { length: millis(20), every: millis(100) });
        self.run_for(GRACE)?;
        self.machines[other].limp = Limp::default();
        let is_out = self.groups().iter().any(|group| group.on_probation.is_some());
        self.tally.add("judged", "thin-links-beside-a-probation", u64::from(is_out));
        self.auditor.forget_member_changes();
        Ok(())
    }

    /// A copy that is dropped for a full link must not fill it again by catching up, over and over.
    fn outlast(&mut self, server: usize, limp: Limp, calm: Duration) -> Result<(), Failure> {
        self.machines[server].limp = limp;
        self.run_for(GRACE)?;
        self.check_p99(calm, |world| world.run_for(GRACE * 2))?;
        let changes = self.auditor.most_member_changes();
        if changes > MOST_MEMBER_CHANGES {
            return Err(self.explain("a full link churned a group", format!("{changes} changes")));
        }
        Ok(())
    }

    /// As when thousands of volumes attach at once, every server takes long to answer every gateway,
    /// although the servers hear each other well. Another primary would be no better.
    fn slow_every_gateway(&mut self) -> Result<(), Failure> {
        let (before, delay) = (self.groups(), self.dice.span(millis(500), millis(1500)));
        // The balancer may move a first member at any time, and the lead then goes to the new copy.
        let has_another_primary = |(now, then): (&GroupRecord, &GroupRecord)| {
            let is_new = then.member(now.primary).is_none()
                || then.moving.is_some_and(|it| it.to == now.primary);
            now.primary != then.primary && !(is_new && now.members[0].drive == now.primary)
        };
        for gateway in self.machines_of(Role::Gateway) {
            self.machines[gateway].limp.delay = delay;
        }
        let has_moved = self.run_until(millis(6000), |world| {
            world.groups().iter().zip(&before).any(has_another_primary)
        })?;
        self.machines.iter_mut().for_each(|machine| machine.limp = Limp::default());
        match has_moved {
            true => {
                Err(self.explain("primaries moved for gateways that were only slow", String::new()))
            }
            false => Ok(()),
        }
    }
}
