//! What becomes of a migration whose destination has been admitted.
//!
//! Invariant: of two copies of one guest, exactly one keeps the disk.

use holdfast_checker::{BLOCK, Request};
use holdfast_manager::api::{self, Attach};

use super::super::PATIENCE;
use super::{INTERRUPTED, Migration, Told};
use crate::Failure;
use crate::dice::{micros, millis};
use crate::guest::{Part, Workload};
use crate::trace::trace;
use crate::world::{Role, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Finished,
    /// The guest arrives, and does not write.
    Quiet,
    Cancelled,
    /// The operator says that the guest has left the source, which is still running.
    Released,
    /// The source's host is out of reach, and the operator gives the destination the volume.
    Forced,
    /// The destination is killed just after it starts, and the source is told to go on.
    Abandoned,
    /// Both ends run: the source is told to go on, or the destination has a saved state and a false `--from`.
    Twins,
}

impl World<'_> {
    pub(super) fn end(&mut self, migration: Migration, ending: Ending) -> Told {
        let Migration { disk, from, to, source, destination } = migration;
        // Within one host both ends have the same attachment.
        let is_by_operator = matches!(ending, Ending::Released | Ending::Forced);
        let ending = if is_by_operator && from == to { Ending::Finished } else { ending };
        let part = match ending {
            Ending::Finished => Part::Running,
            Ending::Quiet => Part::Reading,
            _ => self.dice.pick(&[Part::Running, Part::Reading]),
        };
        if ending == Ending::Twins && self.dice.chance(0.5) {
            return self.run_both(migration);
        }
        if ending == Ending::Cancelled || !self.switch_over(migration, part)? {
            self.stop_guests(|it| it.id == destination);
            self.cast(source, Part::Running);
            self.clear_the_destination(migration)?;
            return Ok("cancelled");
        }
        let held = self.guest(source).expect("no time has passed").attachment;
        match ending {
            Ending::Abandoned => return self.abandon(migration),
            Ending::Twins => return self.run_both(migration),
            Ending::Forced => self.force(migration)?,
            Ending::Released => self.release(held, false)?,
            _ => {}
        }
        self.interlude(disk)?;
        if self.dice.chance(0.3) {
            self.stop_guests(|it| it.id == source);
            self.interlude(disk)?;
        }
        if ending == Ending::Quiet {
            return Ok("quiet");
        }
        self.cast(destination, Part::Running);
        if self.commit(destination)? && self.dice.chance(0.3) && self.cast(source, Part::Running) {
            self.commit(source)?;
            self.cast(source, Part::Left);
        }
        Ok(match ending {
            Ending::Forced => "forced",
            Ending::Released => "released",
            _ => "finished",
        })
    }

    /// Stops the source and starts the destination, unless a power cut has ended either.
    fn switch_over(&mut self, migration: Migration, part: Part) -> Result<bool, Failure> {
        let Migration { disk, to, source, destination, .. } = migration;
        self.cast(source, Part::Stopped);
        self.await_idle(source)?;
        // Over vhost-user, QEMU stops its guest without a flush.
        if self.dice.chance(0.5) {
            self.tell(source, [Request::Flush]);
            self.await_idle(source)?;
        }
        if self.guest(source).is_none() || !self.cast(destination, part) {
            return Ok(false);
        }
        trace!(self, "operator", "SWITCHES to {destination:?}");
        let left = self.guest_mut(source).expect("it has just been seen");
        (left.part, left.source) = (Part::Left, None);
        self.disks[disk].host = Some(to);
        let events = self.dice.scale(10, 600);
        self.rush_for(events);
        Ok(true)
    }

    /// What a platform does for a destination that has ended.
    fn clear_the_destination(&mut self, migration: Migration) -> Result<(), Failure> {
        let Migration { disk, from, to, .. } = migration;
        match self.attachment_at(disk, to) {
            Some(id) if from != to && self.disks[disk].holder.is_some() => self.release(id, false),
            _ => Ok(()),
        }
    }

    fn force(&mut self, migration: Migration) -> Result<(), Failure> {
        let Migration { disk, from, to, source, .. } = migration;
        let held = self.guest(source).expect("no time has passed").attachment;
        self.let_lose(source);
        let silence = self.scenario.timers.shard.silence;
        let span = self.dice.span(silence, silence * 8);
        if self.dice.chance(0.5) {
            self.cut_for(from, span);
        } else {
            let server = self.dice.pick(&self.machines_of(Role::Server));
            self.partition_for(vec![from, server], (0..self.machines.len()).collect(), span);
        }
        if self.dice.chance(0.5) {
            return self.release(held, true);
        }
        let name = self.disks[disk].info.name.clone();
        let how = Attach { force: true, ..self.attachment_for(disk, to) };
        self.call(api::Request::Attach { name, how }).map(drop)
    }

    fn abandon(&mut self, migration: Migration) -> Told {
        let write = self.disks[migration.disk].workload.write(&mut self.dice);
        self.tell(migration.destination, [write]);
        let gap = self.dice.span(micros(100), self.scenario.physics.etcd * 8 + millis(5));
        self.run_for(gap)?;
        self.go_back_to_the_source(migration)
    }

    /// The source must keep the disk, unless the destination's gateway had asked to take it, or cannot
    /// tell that the destination has gone.
    fn go_back_to_the_source(&mut self, migration: Migration) -> Told {
        let Migration { disk, from, to, source, destination } = migration;
        let Some(has_taken) = self.guest(destination).map(|it| it.has_taken) else {
            return INTERRUPTED;
        };
        self.stop_guests(|it| it.id == destination);
        let is_missed = from != to && !self.disks[disk].remote && self.disks[disk].holder.is_none();
        let Some(guest) = self.guest_mut(source) else { return INTERRUPTED };
        guest.may_lose &= has_taken || !is_missed;
        self.cast(source, Part::Running);
        self.disks[disk].host = Some(from);
        self.interlude(disk)?;
        self.clear_the_destination(migration)?;
        Ok(if self.commit(source)? { "abandoned" } else { "abandoned-too-late" })
    }

    /// The destination's guest dies just as its gateway is given the volume.
    pub(in crate::story) fn abandon_a_handover(&mut self) -> Result<(), Failure> {
        while self.disks.last().is_some_and(|it| it.remote) {
            let workload = Workload::tiny(&mut self.dice);
            self.create_volume(workload)?;
        }
        self.quiesce()?;
        let disk = self.disks.len() - 1;
        let source = self.begin_episode(disk)?;
        let to = self.another_host(self.disks[disk].host.expect("it is attached"));
        let migration = self.start_destination(disk, source, to)?.expect("nothing is wrong");
        self.switch_over(migration, Part::Reading)?;
        let write = self.disks[disk].workload.write(&mut self.dice);
        self.tell(migration.destination, [write]);
        // Until etcd has the holder's yield, but the destination's gateway has yet to hear so.
        let pid = self.lane_of(disk, migration.from);
        self.run_until(PATIENCE, |world| world.is_yielding(pid))?;
        let revision = self.etcd.contents.revision();
        self.run_until(PATIENCE, |world| world.etcd.contents.revision() > revision)?;
        let told = self.go_back_to_the_source(migration)?;
        self.tally.add("migration", told, 1);
        self.settle(disk)?;
        self.calm()
    }

    /// The source's last write is only in its host's memory, and out of the servers' reach, when the
    /// destination starts. That host dies as soon as the guest has left it without a flush.
    pub(in crate::story) fn outlive_a_source(&mut self) -> Result<(), Failure> {
        let disk = self.disks.len() - 1;
        self.quiesce()?;
        let source = self.begin_episode(disk)?;
        let from = self.host_of(source).expect("no time has passed");
        self.cast(source, Part::Stopped);
        let extent = self.disks[disk].workload.regions().next().expect("it has one");
        self.tell(source, [Request::write(extent.offset, BLOCK)]);
        self.await_idle(source)?;
        let servers = self.machines_of(Role::Server);
        let wall = self.build_wall(&[from], &servers, (true, true));
        self.undo_after(PATIENCE / 6, wall);
        servers.into_iter().for_each(|it| self.cut_for(it, millis(1)));
        let to = self.another_host(from);
        let migration = self.start_destination(disk, source, to)?.expect("nothing is wrong");
        self.cast(source, Part::Left);
        self.cast(migration.destination, Part::Reading);
        self.disks[disk].host = Some(to);
        self.cut_for(from, millis(1));
        self.tell(migration.destination, [Request::Read(extent)]);
        self.await_idle(migration.destination)?;
        self.settle(disk)?;
        self.calm()
    }

    fn run_both(&mut self, migration: Migration) -> Told {
        let Migration { disk, source, destination, .. } = migration;
        let twins = [source, destination];
        if twins.iter().any(|&it| self.guest(it).is_none()) {
            self.stop_guests(|it| it.id == destination && it.part == Part::Incoming);
            return INTERRUPTED;
        }
        self.let_lose(destination);
        twins.into_iter().for_each(|it| _ = self.cast(it, Part::Running));
        for _ in 0..3 {
            self.interlude(disk)?;
            let guest = self.dice.pick(&twins);
            self.commit(guest)?;
        }
        let kept = [self.commit(destination)?, self.commit(source)?];
        if twins.iter().any(|&it| self.guest(it).is_none()) {
            self.stop_guests(|it| twins.contains(&it.id));
            return INTERRUPTED;
        }
        let (winner, loser, told) = match kept {
            [true, false] => (destination, source, "destination-beat-its-twin"),
            [false, true] => (source, destination, "source-beat-its-twin"),
            _ => return Err(self.failure("two twins have no one winner", format!("{twins:?}"))),
        };
        self.cast(loser, Part::Left);
        self.guest_mut(loser).expect("it has just been seen").source = None;
        self.guest_mut(winner).expect("likewise").may_lose = false;
        self.disks[disk].host = self.host_of(winner);
        Ok(told)
    }
}
