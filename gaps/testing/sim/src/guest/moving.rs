//! Guests that share a disk with another process: the ends of a migration, and mistakes.
//!
//! Invariant: once one process's write has succeeded, no other that had the disk reads, writes or flushes
//! it again, but for a destination that its guest has yet to be seen to reach. And no process is admitted
//! beside another, but as its destination.

use holdfast_checker::Request;
use holdfast_gateway::{Frontend, GuestId, Parting};
use holdfast_map::Move;
use holdfast_wire::control::LaneReport;

use super::connections::lane_in;
use super::{Disk, Guest};
use crate::Profile;
use crate::dice::Dice;
use crate::world::{Core, MachineId, Pid, World};

/// What a guest's process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Running,
    /// A migration's destination, which only reads and flushes.
    Incoming,
    /// It runs, and has nothing to write.
    Reading,
    /// It sends nothing of its own accord.
    Stopped,
    /// A migration's source afterwards, which only flushes.
    Left,
}

impl Part {
    /// What it sends when a running guest would send `usual`.
    pub(super) fn adapt(self, usual: Request, disk: &Disk, dice: &mut Dice) -> Request {
        match (self, usual.extent()) {
            (Self::Left, _) => Request::Flush,
            (Self::Incoming | Self::Reading, Some(extent)) if disk.touched.is_empty() => {
                Request::Read(extent)
            }
            (Self::Incoming | Self::Reading, Some(_)) => Request::Read(dice.pick(&disk.touched)),
            _ => usual,
        }
    }
}

impl World<'_> {
    pub fn lane_of(&self, disk: usize, host: MachineId) -> Pid {
        let lanes = &self.machines[host].pids;
        lanes.start + usize::from(self.disks[disk].info.id.lane_among(lanes.len() as u16))
    }

    pub fn guest(&self, id: GuestId) -> Option<&Guest> {
        self.guests().find(|it| it.id == id)
    }

    pub fn host_of(&self, id: GuestId) -> Option<MachineId> {
        Some(self.processes.iter().find(|it| it.guests.iter().any(|it| it.id == id))?.machine)
    }

    fn guests_mut(&mut self) -> impl Iterator<Item = &mut Guest> {
        self.processes.iter_mut().flat_map(|process| &mut process.guests)
    }

    /// A new process has just been admitted.
    pub(super) fn judge_admission(&mut self, id: GuestId) {
        let new = self.guest(id).expect("it has just been admitted");
        let is_local = !self.disks[new.disk].remote;
        let is_in_the_way = |it: &&Guest| match new.source {
            Some(source) if source == it.id => false,
            // It could migrate without a word, and be the one to arrive.
            Some(_) if is_local && !new.names_source => !it.is_released,
            _ => !it.may_lose,
        };
        let others = self.guests().filter(|it| it.disk == new.disk && it.id != id);
        let other = others.filter(|it| it.has_disk && !it.deposed).find(is_in_the_way);
        if let Some(other) = other.map(|it| it.id) {
            self.fail("a second guest is admitted", format!("{id:?} beside {other:?}"));
        }
    }

    /// A destination's write is what takes the volume from its source.
    pub(super) fn note_writes_sent(&mut self, pid: Pid) {
        let writers = self.processes[pid].guests.iter().filter(|it| it.source.is_some());
        let sources = Vec::from_iter(writers.filter(|it| it.is_writing()).flat_map(|it| it.source));
        sources.into_iter().for_each(|id| self.let_lose(id));
    }

    pub fn let_lose(&mut self, id: GuestId) {
        self.guest_mut(id).into_iter().for_each(|it| it.may_lose = true);
    }

    /// One of this guest's writes has succeeded.
    pub(super) fn note_write_by(&mut self, pid: Pid, id: GuestId) {
        if self.scenario.profile != Profile::Migrations {
            return;
        }
        if self.excuses.overlapping_write(self.guest(id).is_some_and(|it| it.is_stale)) {
            return;
        }
        let writer = self.guest_mut(id).expect("it has just been answered");
        writer.source = None;
        let disk = writer.disk;
        self.disks[disk].written_at = Some(self.processes[pid].machine);
        for other in self.guests_mut().filter(|it| it.disk == disk && it.id != id && it.has_disk) {
            other.is_stale |= other.source != Some(id);
        }
    }

    pub(crate) fn note_moves(&mut self, pid: Pid, report: &LaneReport) {
        for taken in report.volumes.iter().filter(|it| it.step == Some(Move::Take)) {
            let guests = self.processes[pid].guests.iter_mut();
            guests.for_each(|it| it.has_taken |= it.attachment.volume == taken.volume);
        }
    }

    pub fn is_yielding(&self, pid: Pid) -> bool {
        let Some(Core::Lane(lane)) = &self.processes[pid].core else { return false };
        lane.report().volumes.iter().any(|it| it.step == Some(Move::Yield))
    }

    /// The process closes the disk, and runs on. Returns whether its gateway has seen each connection end so.
    pub fn unplug(&mut self, id: GuestId) -> bool {
        let Some(host) = self.host_of(id) else { return false };
        let number = self.guest(id).expect("it has a host").disk;
        let pid = self.lane_of(number, host);
        let (process, disk) = (&mut self.processes[pid], &mut self.disks[number]);
        let mut guest = process.guests.extract_if(.., |it| it.id == id).next().expect("likewise");
        let closes_all = guest.is_connected() && guest.connections.len() == guest.greetings;
        let how = if disk.frontend == Frontend::Nbd { Parting::Goodbye } else { Parting::HangUp };
        guest.lose_connections(disk, lane_in(&mut process.core), how);
        self.prod(pid);
        closes_all && !self.machines[host].memory.is_killed()
    }

    pub fn guest_mut(&mut self, id: GuestId) -> Option<&mut Guest> {
        self.guests_mut().find(|it| it.id == id)
    }

    /// Returns whether the guest is still there.
    pub fn cast(&mut self, id: GuestId, part: Part) -> bool {
        let Some(guest) = self.guest_mut(id) else { return false };
        guest.part = part;
        self.prod_guests();
        true
    }

    pub fn tell(&mut self, id: GuestId, requests: impl IntoIterator<Item = Request>) {
        if let Some(guest) = self.guest_mut(id) {
            guest.backlog.extend(requests);
        }
        self.prod_guests();
    }

    /// The host has lost power. A disk whose guest ran there keeps one process, which boots again. Any
    /// other only loses the processes that were there, and must lose no write if its guest has gone on.
    pub(super) fn bury_movers(&mut self, host: MachineId) {
        for number in 0..self.disks.len() {
            let Disk { remote: false, host: Some(home), written_at, .. } = self.disks[number]
            else {
                continue;
            };
            let guests = self.processes[self.lane_of(number, host)].guests.iter();
            let here = Vec::from_iter(guests.filter(|it| it.disk == number).map(|it| it.id));
            let is_its = |it: &Guest| it.disk == number && !it.deposed;
            let is_heir = |it: &Guest| {
                let runs = !matches!(it.part, Part::Incoming | Part::Left);
                is_its(it) && runs && it.has_disk && !it.is_stale && !here.contains(&it.id)
            };
            if home == host {
                self.stop_guests(|it| is_its(it) && here.last() != Some(&it.id));
            } else if written_at == Some(host) && !self.guests().any(is_heir) {
                self.stop_guests(is_its);
                self.disks[number].history.guest_died();
            } else {
                self.stop_guests(|it| is_its(it) && here.contains(&it.id));
            }
        }
    }
}
