//! Something limps under a database's load, with the shipped timers. Guests must stop noticing.
//!
//! Invariant: waits are in virtual time, and are judged against a calm stretch of the same run.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use holdfast_drive::sim::Faults;
use holdfast_manager::api::{Duty, LimpAction, LimpKind, LimpStatus};
use holdfast_map::COPIES;
use holdfast_wire::control::CopyState;

use crate::Failure;
use crate::dice::millis;
use crate::trace::trace;
use crate::world::{Limp, MachineId, Pauses, Role, World};

/// From when a limp begins until guests must no longer notice it.
pub(super) const GRACE: Duration = seconds(10);
pub(super) const MOST_MEMBER_CHANGES: u32 = 3;
/// In a second, at the size that Holdfast is meant for: two million writes on 3,600 drives.
const PEAK_WRITES_PER_DRIVE: f64 = 1670.0;
/// In a database's workload. The others are reads and flushes.
const REQUESTS_PER_WRITE: f64 = 1.4;
/// More than a copy holds for its catalog alone.
const LEAST_WRITTEN_BLOCKS: u64 = 16;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ailment {
    Loss,
    Delay,
    Pauses,
    SlowDrive,
    ThinLink,
    /// Between the server and this rack.
    SlowPath(usize),
}

impl Ailment {
    const OF_ONE_SERVER: [Self; 5] =
        [Self::Loss, Self::Delay, Self::Pauses, Self::SlowDrive, Self::ThinLink];
    /// Those that are grave enough to be found on any hardware, and that take a copy out.
    const GRAVE: [Self; 4] = [Self::Delay, Self::Pauses, Self::SlowDrive, Self::ThinLink];

    fn kind(self) -> LimpKind {
        match self {
            Self::SlowDrive => LimpKind::Drive,
            Self::SlowPath(_) => LimpKind::Path,
            _ => LimpKind::Server,
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Patient {
    server: MachineId,
    ailment: Ailment,
}

impl World<'_> {
    pub(super) fn limp(&mut self) -> Result<(), Failure> {
        let calm = self.calm_p99()?;
        let server = self.dice.pick(&self.machines_of(Role::Server));
        let grave = Patient { server, ailment: self.dice.pick(&Ailment::GRAVE) };
        match self.scenario.seed % 12 {
            plot @ 0..5 => {
                let ailment = Ailment::OF_ONE_SERVER[plot as usize];
                self.limp_steadily(Patient { server, ailment }, calm)?
            }
            5 => {
                let (server, rack) = self.path_with_writes();
                self.limp_steadily(Patient { server, ailment: Ailment::SlowPath(rack) }, calm)?
            }
            6 | 7 => self.come_and_go(grave, calm, seconds(60))?,
            8 => self.limp_for_good(grave, calm)?,
            9 => self.limp_everywhere()?,
            10 => self.limp_in_two_racks(server)?,
            _ => self.limp_through_a_storm(grave)?,
        }
        self.recover()
    }

    /// Five minutes of a limp that comes and goes, or an hour of peak load with nothing wrong.
    pub(super) fn endure(&mut self) -> Result<(), Failure> {
        let calm = self.calm_p99()?;
        let server = self.dice.pick(&self.machines_of(Role::Server));
        if self.scenario.seed.is_multiple_of(2) {
            let ailment = self.dice.pick(&Ailment::GRAVE);
            self.come_and_go(Patient { server, ailment }, calm, seconds(300))?;
        } else {
            let copies_written = PEAK_WRITES_PER_DRIVE * self.slots.len() as f64;
            self.offer(copies_written / COPIES as f64 * REQUESTS_PER_WRITE);
            self.drop_nobody_for(seconds(3600))?;
        }
        self.recover()
    }

    /// From either end of the way between a primary that takes writes and one of its followers. A
    /// path that carries nothing begins to limp only when the balancer happens to put it to use.
    pub(super) fn path_with_writes(&mut self) -> (MachineId, usize) {
        let mut ends = BTreeMap::<_, Vec<_>>::new();
        for (slot, drive) in self.drive_reports() {
            for copy in drive.copies.iter().filter(|copy| copy.blocks >= LEAST_WRITTEN_BLOCKS) {
                let is_primary = copy.state == CopyState::Serving;
                ends.entry(copy.group).or_default().push((is_primary, self.machine_of_slot(slot)));
            }
        }
        let mut paths = Vec::new();
        for (a, b) in
            ends.values().flat_map(|it| it.iter().flat_map(move |a| it.iter().map(move |b| (a, b))))
        {
            let ((a_leads, server), (b_leads, other)) = (*a, *b);
            let rack =
                self.machines[other].rack.filter(|&it| Some(it) != self.machines[server].rack);
            paths.extend(rack.filter(|_| a_leads != b_leads).map(|rack| (server, rack)));
        }
        self.dice.pick(&paths)
    }

    fn limp_steadily(&mut self, patient: Patient, calm: Duration) -> Result<(), Failure> {
        self.set_limping(patient, true);
        self.run_for(GRACE)?;
        self.check_p99(calm, |world| world.run_for(seconds(8)))?;
        let limps = self.status()?.limps;
        // What is lost in the noise of slow drives need not be found, since it costs little.
        if limps.is_empty() && !Ailment::GRAVE.contains(&patient.ailment) {
            return Ok(());
        }
        self.check_blame(patient, &limps)?;
        if patient.ailment.kind() == LimpKind::Path && self.auditor.most_member_changes() > 0 {
            return Err(self.explain("a slow path cost a copy", String::new()));
        }
        Ok(())
    }

    fn come_and_go(&mut self, it: Patient, calm: Duration, span: Duration) -> Result<(), Failure> {
        let (began, spell) = (self.now, self.dice.span(seconds(2), seconds(4)));
        let go_on_until = |world: &mut Self, end: Duration| {
            while world.now - began < end {
                let spells = (world.now - began).div_duration_f64(spell) as u64;
                world.set_limping(it, spells.is_multiple_of(2));
                world.run_for(millis(100))?;
            }
            Ok(())
        };
        go_on_until(self, GRACE)?;
        self.check_p99(calm, |world| go_on_until(world, span))?;
        let changes = self.auditor.most_member_changes();
        trace!(self, "operator", "LIMP: no group changed members more than {changes} times");
        if changes > MOST_MEMBER_CHANGES {
            return Err(self.explain("a limp churned a group", format!("{changes} changes")));
        }
        self.tally.add("judged", "limps-that-came-and-went", 1);
        Ok(())
    }

    fn limp_for_good(&mut self, patient: Patient, calm: Duration) -> Result<(), Failure> {
        self.set_limping(patient, true);
        self.run_for(GRACE)?;
        self.check_p99(calm, |world| world.run_for(seconds(50)))?;
        self.await_health()?;
        let limps = self.status()?.limps;
        self.check_blame(patient, &limps)?;
        if limps.iter().any(|limp| limp.action != LimpAction::Emptied) {
            return Err(self.explain("a lasting limp was not rebuilt elsewhere", String::new()));
        }
        self.tally.add("judged", "limps-rebuilt-elsewhere", 1);
        Ok(())
    }

    fn limp_everywhere(&mut self) -> Result<(), Failure> {
        let ailment = self.dice.pick(&[Ailment::Loss, Ailment::Delay, Ailment::SlowDrive]);
        for server in self.machines_of(Role::Server) {
            match ailment {
                Ailment::Loss => self.machines[server].limp.loss = 0.003,
                Ailment::Delay => self.machines[server].limp.delay = millis(10),
                _ => self.set_drive_faults(server, usize::MAX, Faults::slow(millis(5))),
            }
        }
        self.drop_nobody_for(seconds(20))
    }

    fn drop_nobody_for(&mut self, span: Duration) -> Result<(), Failure> {
        self.run_for(span)?;
        if self.auditor.most_member_changes() > 0 || !self.status()?.limps.is_empty() {
            return Err(self.explain("one was blamed where all are alike", String::new()));
        }
        self.tally.add("judged", "stretches-with-nobody-blamed", 1);
        Ok(())
    }

    /// A whole rack, and then a server of another.
    fn limp_in_two_racks(&mut self, server: MachineId) -> Result<(), Failure> {
        let (rack, servers) = (self.rack_of(server), self.machines_of(Role::Server));
        let (inside, outside): (Vec<_>, Vec<_>) = servers.iter().partition(|it| rack.contains(it));
        for (patients, ailment) in
            [(&inside[..], Ailment::Pauses), (&outside[..1], Ailment::SlowDrive)]
        {
            patients.iter().for_each(|&server| self.set_limping(Patient { server, ailment }, true));
            self.run_for(GRACE)?;
        }
        let status = self.status()?;
        let out = status.drives.iter().filter(|drive| drive.duty == Duty::Limping).count();
        if out > self.slots.len() / self.scenario.topology.racks {
            return Err(self.explain("more than a rack is out for limping", String::new()));
        }
        let is_left_in = status.limps.iter().any(|limp| limp.action == LimpAction::StillCounted);
        self.tally.add("judged", "limps-beyond-the-limit", u64::from(is_left_in));
        Ok(())
    }

    /// Once the limper is out, the racks lose power one after another, or anything else happens.
    fn limp_through_a_storm(&mut self, patient: Patient) -> Result<(), Failure> {
        self.set_limping(patient, true);
        self.run_for(GRACE)?;
        if self.dice.chance(0.5) {
            return self.storm();
        }
        let (first, racks) = (self.dice.below(8), self.scenario.topology.racks);
        for turn in 0..racks {
            let rack = Some((first + turn) % racks);
            let machines = (0..self.machines.len()).filter(|&id| self.machines[id].rack == rack);
            machines.collect::<Vec<_>>().into_iter().for_each(|id| self.cut_for(id, seconds(5)));
            let gap = self.dice.span(millis(1), seconds(1));
            self.run_for(gap)?;
        }
        self.tally.add("judged", "staggered-cuts-during-a-probation", 1);
        self.wait_out_storm()
    }

    /// Whatever is out must come back by itself.
    pub(super) fn recover(&mut self) -> Result<(), Failure> {
        for server in self.machines_of(Role::Server) {
            self.machines[server].limp = Limp::default();
            self.set_drive_faults(server, usize::MAX, Faults::default());
        }
        let cured = self.now;
        self.calm()?;
        trace!(self, "operator", "LIMP: whole again {:?} after the cure", self.now - cured);
        Ok(())
    }

    fn set_limping(&mut self, Patient { server, ailment }: Patient, is_limping: bool) {
        let mut limp = Limp::default();
        let mut faults = Faults::default();
        match ailment {
            _ if !is_limping => {}
            Ailment::Loss => limp.loss = 0.02,
            Ailment::Delay => limp.delay = millis(10),
            Ailment::Pauses => {
                limp.pauses = Some(Pauses { length: millis(20), every: millis(100) })
            }
            Ailment::SlowDrive => faults.requests_per_second = NonZeroU32::new(200),
            Ailment::ThinLink => limp.bytes_per_second = Some(1 << 20),
            Ailment::SlowPath(rack) => (limp.delay, limp.only_towards) = (millis(10), Some(rack)),
        }
        self.machines[server].limp = limp;
        self.set_drive_faults(server, 1, faults);
    }

    /// On the first `drives` of the server's drives.
    fn set_drive_faults(&mut self, server: MachineId, drives: usize, faults: Faults) {
        let slots = (0..self.slots.len()).filter(|&slot| self.machine_of_slot(slot) == server);
        for slot in slots.take(drives).collect::<Vec<_>>() {
            self.slots[slot].drive.set_faults(faults);
        }
    }

    fn check_blame(&mut self, patient: Patient, limps: &[LimpStatus]) -> Result<(), Failure> {
        let name = &self.machines[patient.server].name;
        let is_right = |limp: &LimpStatus| {
            // Both ends of a path find it slow.
            limp.kind == patient.ailment.kind()
                && (limp.kind == LimpKind::Path || limp.name.split(':').next() == Some(name))
        };
        if limps.is_empty() || !limps.iter().all(is_right) {
            return Err(self.explain("status blames the wrong one", format!("{patient:?}")));
        }
        self.tally.add("judged", "limps-rightly-blamed", 1);
        Ok(())
    }

    pub(super) fn calm_p99(&mut self) -> Result<Duration, Failure> {
        self.await_balance()?;
        self.auditor.forget_member_changes();
        self.commit_p99(|world| world.run_for(seconds(3)))
    }

    pub(super) fn commit_p99(
        &mut self,
        stretch: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<Duration, Failure> {
        self.commit_waits = Some(Vec::new());
        stretch(self)?;
        let mut waits = self.commit_waits.take().unwrap_or_default();
        waits.sort_unstable();
        let p99 = waits.get(waits.len() * 99 / 100).copied();
        p99.ok_or_else(|| self.failure("nothing was committed", String::new()))
    }

    pub(super) fn check_p99(
        &mut self,
        calm: Duration,
        stretch: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let p99 = self.commit_p99(stretch)?;
        let details = format!("p99 is {p99:?}, and was {calm:?} in the calm");
        trace!(self, "operator", "LIMP: {details}");
        if p99 > (calm * 2).max(calm + millis(2)) {
            return Err(self.explain("a limp slows the guests", details));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use holdfast_manager::api::DriveCondition;

    use super::*;
    use crate::Profile;
    use crate::scenario::Scenario;

    /// A calm cluster under a database's load, and a server that takes writes.
    fn under_load(seed: u64) -> (World<'static>, MachineId) {
        let mut world = World::new(Scenario::draw(seed, Some(Profile::Limp)), None);
        world.boot().unwrap();
        world.calm_p99().unwrap();
        let (server, _) = world.path_with_writes();
        (world, server)
    }

    /// Only a server's own word counts against it, and each crash wipes its count of drops.
    #[test]
    #[should_panic = "nobody is named"]
    fn known_bug_a_server_that_keeps_crashing_is_let_back_each_time() {
        let (mut world, server) = under_load(1);
        for _ in 0..8 {
            world.kill_for(server, millis(200));
            world.run_for(seconds(1)).and_then(|()| world.await_health()).unwrap();
        }
        assert!(!world.status().unwrap().limps.is_empty(), "nobody is named");
    }

    #[test]
    #[should_panic = "the drive is not named"]
    fn known_bug_a_drive_that_fails_many_reads_is_not_named() {
        let (mut world, server) = under_load(1);
        world.set_drive_faults(server, usize::MAX, Faults { read_error: 0.3, ..Faults::default() });
        world.run_for(GRACE * 2).unwrap();
        let (status, name) = (world.status().unwrap(), &world.machines[server].name);
        let drives = (0..world.slots.len()).filter(|&it| world.machine_of_slot(it) == server);
        assert!(drives.map(|it| world.slots[it].drive.counters().read_errors).sum::<u64>() > 100);
        let is_named = status.drives.iter().any(|it| {
            it.server == *name && (it.duty == Duty::Limping || it.condition != DriveCondition::Up)
        });
        assert!(is_named, "the drive is not named: {:?}", status.limps);
    }
}
