//! Live migrations, finished, cancelled and botched, while faults strike.
//!
//! Invariant: both ends are one guest to the checker, so nothing that either was told is done may be
//! lost. A guest may get an error only if another really was started beside it, or if it is a
//! destination that started before its source had opened the disk, or flushed before its source had
//! written. Those two are known issues.

use holdfast_checker::Request;
use holdfast_gateway::{GuestId, Host, Program};
use holdfast_manager::api::{self, Attach, VolumeInfo};
use holdfast_map::Move;

use super::PATIENCE;
use super::snapshots::Deed;
use crate::Failure;
use crate::dice::{micros, millis};
use crate::guest::{Guest, Part, Workload};
use crate::trace::trace;
use crate::world::{Core, MachineId, Role, World};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Finished,
    Cancelled,
    /// The source's host is out of reach, and the operator gives the destination the volume.
    Forced,
    /// The destination is killed just after it starts, and the source is told to go on.
    Abandoned,
    /// No migration: a second guest is simply started.
    Mistaken,
}

const ENDINGS: [(Ending, u32); 5] = [
    (Ending::Finished, 10),
    (Ending::Cancelled, 1),
    (Ending::Forced, 1),
    (Ending::Abandoned, 3),
    (Ending::Mistaken, 3),
];

const DEEDS: [Deed; 7] = [
    Deed::Snapshot,
    Deed::Snapshot,
    Deed::DeleteSnapshot,
    Deed::Backup,
    Deed::Clone,
    Deed::Flatten,
    Deed::Grow,
];

#[derive(Clone, Copy)]
struct Migration {
    disk: usize,
    from: MachineId,
    to: MachineId,
    source: GuestId,
    destination: GuestId,
}

impl World<'_> {
    pub(super) fn migration_storms(&mut self) -> Result<(), Failure> {
        let before = self.dice.within(0..=2);
        for step in 0..before + self.dice.within(2..=12) {
            if step >= before && self.nemesis.is_over() {
                self.start_storm();
            }
            let disk = self.dice.pick(&self.live_disks());
            let deed = self.migrate(disk)?;
            self.tally.add("migration", deed, 1);
        }
        self.settle_archive()
    }

    fn migrate(&mut self, disk: usize) -> Result<&'static str, Failure> {
        let from = self.disks[disk].host.expect("a live volume is attached");
        let mut others = self.machines_of(Role::Gateway);
        others.retain(|&it| it != from);
        let to = self.dice.pick(&others);
        // A gateway cannot know a TCP client again, so it cannot tell two of them apart.
        let endings = if self.disks[disk].remote { &ENDINGS[..2] } else { &ENDINGS };
        let ending = self.dice.weighted(endings);
        self.invite(disk, to)?;
        let source = self.guests().find(|it| it.disk == disk).expect("it has a guest").id;
        let destination = self.add_guest(disk, to, Part::Incoming);
        let migration = Migration { disk, from, to, source, destination };
        trace!(self, "operator", "MIGRATES {source:?} to {destination:?}");
        if ending == Ending::Mistaken {
            return self.start_by_mistake(migration);
        }
        let has_booted = self.machines[from].memory.residents().iter().any(|it| it.guest == source);
        self.guest_mut(destination).expect("it has just been added").started_first =
            !has_booted && !self.disks[disk].remote;
        self.interlude()?;
        // Over vhost-user, QEMU stops its guest without a flush.
        let flushes = ending == Ending::Forced || self.dice.chance(0.5);
        if ending == Ending::Cancelled || !self.switch_over(migration, flushes)? {
            self.stop_guests(|it| it.id == destination);
            self.cast(source, Part::Running);
            return self.settle(disk).map(|()| "cancelled");
        }
        if ending == Ending::Abandoned {
            return self.abandon(migration);
        }
        if ending == Ending::Forced {
            self.force(migration)?;
        }
        self.interlude()?;
        if self.dice.chance(0.3) {
            self.stop_guests(|it| it.id == source);
            self.interlude()?;
        }
        self.settle(disk)?;
        self.end_early_start(migration)?;
        if !self.disks[disk].remote && self.dice.chance(0.3) && self.cast(source, Part::Rival) {
            self.commit(source)?;
        }
        self.stop_guests(|it| it.id == source);
        Ok(if ending == Ending::Forced { "forced" } else { "finished" })
    }

    /// The destination's guest dies just as its gateway takes the volume, so the source must get it back.
    pub(super) fn take_a_volume_back(&mut self) -> Result<(), Failure> {
        while self.disks.last().is_some_and(|it| it.remote) {
            let workload = Workload::tiny(&mut self.dice);
            self.create_volume(workload)?;
        }
        self.quiesce()?;
        let disk = self.disks.len() - 1;
        let from = self.disks[disk].host.expect("it is attached");
        let to = self.machines_of(Role::Gateway).into_iter().find(|&it| it != from);
        let to = to.expect("there are two gateways");
        self.invite(disk, to)?;
        let source = self.guests().find(|it| it.disk == disk).expect("it has a guest").id;
        let destination = self.add_guest(disk, to, Part::Incoming);
        self.run_for(self.silence())?;
        let migration = Migration { disk, from, to, source, destination };
        self.switch_over(migration, true)?;
        let write = self.disks[disk].workload.write(&mut self.dice);
        self.tell(destination, [write]);
        let pid = self.lane_of(disk, to);
        self.run_until(PATIENCE, |world| {
            let Some(Core::Lane(lane)) = &world.processes[pid].core else { return false };
            lane.report().volumes.iter().any(|it| it.step == Some(Move::Take))
        })?;
        // Until etcd has that, but the gateway has yet to hear so.
        let revision = self.etcd.contents.revision();
        self.run_until(PATIENCE, |world| world.etcd.contents.revision() > revision)?;
        self.go_back_to_the_source(migration)?;
        self.calm()
    }

    /// Only a destination that has been refused for starting or flushing first is started again.
    fn end_early_start(&mut self, migration: Migration) -> Result<(), Failure> {
        let mut was_refused = false;
        for guest in self.processes.iter_mut().flat_map(|process| &mut process.guests) {
            let was_early =
                std::mem::take(&mut guest.started_first) | guest.flushed_before.take().is_some();
            was_refused |= was_early && guest.refusals > 0;
        }
        if was_refused { self.start_afresh(migration) } else { Ok(()) }
    }

    /// As `holdfast volume uri` does on that host.
    fn invite(&mut self, disk: usize, host: MachineId) -> Result<(), Failure> {
        let (name, here) = (self.disks[disk].info.name.clone(), self.machines[host].name.clone());
        self.call(api::Request::Invite { name, gateway: Some(here.clone()) })?;
        self.await_volume(disk, "a visitor does not become ready", |info| {
            info.gateway.as_ref() == Some(&here)
                || info.visitors.iter().any(|it| it.gateway == here && it.ready)
        })
    }

    fn await_volume(
        &mut self,
        disk: usize,
        goal: &str,
        is_reached: impl Fn(&VolumeInfo) -> bool,
    ) -> Result<(), Failure> {
        let name = self.disks[disk].info.name.clone();
        self.disks[disk].info = self.insist(goal, |world| {
            let info = world.call_about_volume(api::Request::Show { name: name.clone() })?;
            Ok(is_reached(&info).then_some(info))
        })?;
        Ok(())
    }

    /// From no time at all to long enough for a failover, and perhaps something else to do.
    fn interlude(&mut self) -> Result<(), Failure> {
        let events = self.dice.scale(10, 600);
        self.rush_for(events);
        if self.dice.chance(0.25) {
            let deed = self.dice.pick(&DEEDS);
            self.perform(deed)?;
        }
        let gap = self.dice.span(micros(10), self.scenario.timers.shard.silence * 2);
        self.run_for(gap)
    }

    /// Stops the source and starts the destination, unless a power cut has ended either.
    fn switch_over(&mut self, migration: Migration, flushes: bool) -> Result<bool, Failure> {
        let Migration { disk, from, to, source, destination } = migration;
        self.cast(source, Part::Stopped);
        self.await_idle(source)?;
        if flushes {
            self.tell(source, [Request::Flush]);
            self.await_idle(source)?;
        }
        if self.guest_mut(source).is_none() || !self.cast(destination, Part::Running) {
            return Ok(false);
        }
        trace!(self, "operator", "SWITCHES to {destination:?}");
        self.cast(source, Part::Left);
        self.disks[disk].is_written_since_switch = false;
        (self.disks[disk].host, self.disks[disk].also_at) = (Some(to), (!flushes).then_some(from));
        let events = self.dice.scale(10, 600);
        self.rush_for(events);
        Ok(true)
    }

    fn force(
        &mut self,
        Migration { disk, from, to, source, .. }: Migration,
    ) -> Result<(), Failure> {
        let silence = self.scenario.timers.shard.silence;
        let span = self.dice.span(silence, silence * 8);
        if self.dice.chance(0.5) {
            self.cut_for(from, span);
        } else {
            let server = self.dice.pick(&self.machines_of(Role::Server));
            self.partition_for(vec![from, server], (0..self.machines.len()).collect(), span);
        }
        self.stop_guests(|it| it.id == source && !it.is_connected());
        if let Some(guest) = self.guest_mut(source) {
            (guest.is_forced_out, guest.may_be_refused) = (true, true);
        }
        let (name, gateway) = (self.disks[disk].info.name.clone(), self.machines[to].name.clone());
        let how = Attach { gateway: Some(gateway), force: true, cache: None };
        self.call(api::Request::Attach { name, how }).map(drop)
    }

    /// The source must get the volume back, unless the destination may have written.
    fn abandon(&mut self, migration: Migration) -> Result<&'static str, Failure> {
        let write = self.disks[migration.disk].workload.write(&mut self.dice);
        self.tell(migration.destination, [write]);
        let gap = self.dice.span(micros(100), self.scenario.physics.etcd * 8 + millis(5));
        self.run_for(gap)?;
        self.go_back_to_the_source(migration)
    }

    fn go_back_to_the_source(&mut self, migration: Migration) -> Result<&'static str, Failure> {
        let Migration { disk, from, to, source, destination } = migration;
        let pid = self.lane_of(disk, to);
        let has_moved =
            self.generation_at(pid, disk).is_none_or(|it| it > self.disks[disk].info.generation);
        self.stop_guests(|it| it.id == destination);
        let life = self.processes[pid].life;
        if let Some(guest) = self.guest_mut(source) {
            (guest.part, guest.may_be_refused) = (Part::Running, has_moved);
            guest.depends_on = Some((pid, life));
            (self.disks[disk].host, self.disks[disk].also_at) = (Some(from), Some(to));
            self.interlude()?;
            self.commit(source)?;
        }
        let was_refused = self.guest_mut(source).is_none_or(|it| it.refusals > 0);
        self.start_afresh(migration)?;
        Ok(if was_refused { "abandoned-too-late" } else { "abandoned" })
    }

    /// Only another migration's destination could be taken for this guest's own.
    fn start_by_mistake(&mut self, migration: Migration) -> Result<&'static str, Failure> {
        let Migration { disk, to, source, destination, .. } = migration;
        let program = self.dice.pick(&[Program::IncomingQemu, Program::BootedQemu, Program::Other]);
        self.machines[to].memory.set_program(destination, program);
        let is_hot_plugged = self.dice.chance(0.3);
        if is_hot_plugged {
            self.machines[to].memory.set_hot_plugged(destination);
        }
        let may_win = program == Program::IncomingQemu && !is_hot_plugged;
        self.guest_mut(source).expect("no time has passed").may_be_refused = may_win;
        self.cast(destination, Part::Rival);
        self.disks[disk].also_at = Some(to);
        for _ in 0..3 {
            self.interlude()?;
            let guest = self.dice.pick(&[source, destination]);
            self.commit(guest)?;
        }
        self.start_afresh(migration).map(|()| "second-guest")
    }

    /// The operator stops every guest of the disk, looks for trouble, and boots one on either host.
    fn start_afresh(&mut self, Migration { disk, from, to, .. }: Migration) -> Result<(), Failure> {
        let (host, other) = self.dice.pick(&[(from, to), (to, from)]);
        self.stop_guests(|it| it.disk == disk);
        (self.disks[disk].host, self.disks[disk].also_at) = (Some(host), Some(other));
        self.invite(disk, other)?;
        self.invite(disk, host)?;
        self.await_volume(disk, "a handover is never decided", |info| {
            info.visitors.iter().all(|it| !it.awaits_handover)
        })?;
        let guest = self.add_guest(disk, host, Part::Running);
        self.machines[host].memory.set_program(guest, Program::BootedQemu);
        self.settle(disk)
    }

    /// Waits until the disk's running guest has written and flushed, and so has the volume.
    fn settle(&mut self, disk: usize) -> Result<(), Failure> {
        loop {
            let running = self.guests().find(|it| it.disk == disk && it.part == Part::Running);
            let guest = running.expect("a power cut restarts it").id;
            self.commit(guest)?;
            if self.guest_mut(guest).is_some() {
                self.disks[disk].also_at = None;
                return Ok(());
            }
        }
    }

    fn commit(&mut self, id: GuestId) -> Result<(), Failure> {
        let Some(&mut Guest { disk, part, .. }) = self.guest_mut(id) else { return Ok(()) };
        self.cast(id, Part::Stopped);
        for request in [self.disks[disk].workload.write(&mut self.dice), Request::Flush] {
            self.tell(id, [request]);
            self.await_idle(id)?;
        }
        self.cast(id, part);
        Ok(())
    }

    fn await_idle(&mut self, id: GuestId) -> Result<(), Failure> {
        let is_idle = |world: &Self| world.guests().all(|it| it.id != id || it.is_idle());
        self.insist("a migrating guest is not answered", |world| {
            Ok(world.run_until(millis(200), is_idle)?.then_some(()))
        })
    }
}
