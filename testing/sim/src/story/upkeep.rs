//! A rack's maintenance and return, a rebuild and a drain, with the shipped timers and busy guests.
//! Or the same deeds at random, each of which meets a storm.
//!
//! Invariant: each deed is tallied by itself, from a calm to a calm. The failure that a rebuild follows is not.

use std::time::Duration;

use holdfast_manager::api::{Maintenance, PlaceKind, Request};

use crate::Failure;
use crate::dice::millis;
use crate::errands::Purpose;
use crate::nemesis::Fault;
use crate::world::World;

/// Longer than a primary waits before it hands a group back.
const SETTLING: Duration = millis(1500);

impl World<'_> {
    pub(super) fn keep_up(&mut self) -> Result<(), Failure> {
        self.await_balance()?;
        self.call(Request::PauseBalancer { paused: true })?;
        self.run_for(millis(3000))?;
        let servers = self.working_servers();
        for rack in [servers[0], servers[servers.len() - 1]] {
            let place = self.place_of(rack, PlaceKind::Rack);
            self.count_pauses("maintenance", |world| {
                let maintenance = Maintenance { seconds: 600, token: Some(world.dice.word()) };
                world.call(Request::StartMaintenance { place: place.clone(), maintenance })?;
                world.insist("a rack is never safe to stop", |world| {
                    let windows = world.status()?.maintenance;
                    Ok(windows.iter().all(|it| it.groups_relying == 0).then_some(()))
                })?;
                let stopped = world.rack_of(rack).into_iter().filter(|it| servers.contains(it));
                stopped.for_each(|server| world.kill_for(server, millis(1000)));
                world.run_for(millis(2000))
            })?;
            self.count_pauses("return", |world| {
                world.call(Request::EndMaintenance { place })?;
                world.await_health()
            })?;
        }

        self.shelve(servers[1]);
        self.run_for(self.scenario.timers.rebuild_grace / 2)?;
        self.count_pauses("rebuild", |world| {
            world.insist("the groups are not rebuilt", |world| {
                let is_whole = |it: &holdfast_map::GroupRecord| it.is_counted_in_three_racks();
                Ok(world
                    .groups()
                    .iter()
                    .all(|it| is_whole(it) && it.members.len() == 3)
                    .then_some(()))
            })
        })?;
        self.unshelve()?;
        self.await_health()?;
        self.run_for(SETTLING)?;

        self.count_pauses("drain", |world| {
            world.call(Request::Drain { place: world.place_of(servers[2], PlaceKind::Server) })?;
            world.insist("the server is not drained", |world| {
                Ok(world.status()?.drains.iter().all(|it| it.copies_left == 0).then_some(()))
            })
        })?;
        self.call(Request::PauseBalancer { paused: false })?;
        self.calm()
    }

    /// Each storm begins between an order for a change or a handover and its last acknowledgement, or soon after.
    pub(super) fn strike_at_planned_steps(&mut self) -> Result<(), Failure> {
        for fault in [Fault::CutServers, Fault::CutServer, Fault::CutRack, Fault::KillServer] {
            self.scenario.faults.push((fault, self.dice.within(1..=10)));
        }
        while self.unshelve()? {}
        self.rush(1000)?;
        for _ in 0..3 {
            for _ in 0..3 {
                self.await_planned_order()?;
                self.scenario.faults_per_storm = self.dice.within(1..=3);
                self.start_storm();
                let events = self.dice.scale(1, 200);
                self.strike_after(events - 1);
                self.wait_out_storm()?;
            }
            self.calm()?;
            self.remove_what_is_drained()?;
        }
        self.calm()
    }

    fn await_planned_order(&mut self) -> Result<(), Failure> {
        if self.dice.chance(0.15) {
            self.drain_something()?;
        } else if self.dice.chance(0.7) {
            // It is left to run out.
            let maintenance = Maintenance { seconds: 1, token: Some(self.dice.word()) };
            let request = Request::StartMaintenance { place: self.draw_place(), maintenance };
            self.send_errand(millis(1), request, None, Purpose::Stray);
        }
        self.auditor.pauses.count = Default::default();
        // A newcomer is invited first. Guests must be busy by the time that it is counted.
        self.run_until(millis(1500), |world| world.auditor.pauses.count.prepares > 0)?;
        self.rush_for(4000);
        let orders = self.dice.scale(1, 20);
        let has_struck =
            self.run_until(millis(1500), |it| it.auditor.pauses.count.planned_orders >= orders)?;
        self.tally.add("judged", "storms-at-a-planned-step", has_struck.into());
        Ok(())
    }

    fn count_pauses(
        &mut self,
        deed: &'static str,
        act: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let before = self.groups();
        self.auditor.pauses.count = Default::default();
        self.disks.iter_mut().for_each(|disk| disk.longest_wait = Duration::ZERO);
        act(self)?;
        self.run_for(SETTLING)?;
        let (after, count) = (self.groups(), self.auditor.pauses.count);
        let recounted =
            before.iter().zip(&after).filter(|(old, new)| !old.counted().eq(new.counted()));
        let promoted =
            before.iter().zip(&after).filter(|(old, new)| old.witnesses().any(|it| new.counts(it)));
        for (name, count) in [
            ("witnesses-made-members", promoted.count() as u64),
            ("groups", recounted.count() as u64),
            ("peerings", count.peerings),
            ("handovers", count.handovers),
            ("streams-opened", count.openings),
        ] {
            self.tally.add(deed, name, count);
        }
        self.check_stall(deed, super::reshaping::UNNOTICED)
    }
}
