//! Guests that share a disk with another process: the ends of a migration, and mistakes.
//!
//! Invariant: once one process's write has succeeded, no process that wrote before it reads or
//! writes the disk again.

use holdfast_checker::Request;
use holdfast_gateway::{GuestId, Host, Resident};

use super::{Disk, Guest};
use crate::dice::Dice;
use crate::world::{Core, MachineId, Pid, World};

/// What a guest's process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Running,
    /// A migration's destination, which only reads and flushes.
    Incoming,
    /// It sends nothing of its own accord.
    Stopped,
    /// A migration's source afterwards, which only flushes.
    Left,
    /// It runs, though another does too.
    Rival,
}

impl Part {
    /// What it sends when a running guest would send `usual`.
    pub(super) fn adapt(self, usual: Request, disk: &Disk, dice: &mut Dice) -> Request {
        match (self, usual.extent()) {
            (Self::Left, _) => Request::Flush,
            (Self::Incoming, Some(extent)) if disk.touched.is_empty() => Request::Read(extent),
            (Self::Incoming, Some(_)) => Request::Read(dice.pick(&disk.touched)),
            _ => usual,
        }
    }
}

impl Disk {
    pub(super) fn note_writer(&mut self, guest: GuestId) {
        if !self.writers.contains(&guest) {
            self.writers.push(guest);
        }
    }

    pub(super) fn has_superseded(&self, guest: GuestId) -> bool {
        self.writers.contains(&guest) && self.writers.last() != Some(&guest)
    }
}

impl World<'_> {
    pub fn lane_of(&self, disk: usize, host: MachineId) -> Pid {
        let lanes = &self.machines[host].pids;
        lanes.start + usize::from(self.disks[disk].info.id.lane_among(lanes.len() as u16))
    }

    /// Of the lane's grant, if it is running and has one.
    pub fn generation_at(&self, pid: Pid, disk: usize) -> Option<u64> {
        let Some(Core::Lane(lane)) = &self.processes[pid].core else { return None };
        let mut reports = lane.report().volumes.into_iter();
        Some(reports.find(|it| it.volume == self.disks[disk].info.id)?.generation)
    }

    /// The disk's running guest, if none of its writes has succeeded yet.
    pub(super) fn unwritten_source(&self, disk: usize) -> Option<GuestId> {
        let is_source = |it: &&Guest| it.disk == disk && !it.deposed && it.part != Part::Incoming;
        let source = self.guests().find(is_source)?.id;
        (!self.disks[disk].writers.contains(&source)).then_some(source)
    }

    fn note_of(&self, id: GuestId) -> Option<Resident> {
        self.machines.iter().flat_map(|it| it.memory.residents()).find(|it| it.guest == id)
    }

    /// Its note may be gone by the time that a destination is refused because of it.
    pub(super) fn note_would_be_writer(&mut self, disk: usize, id: GuestId) {
        self.disks[disk].is_written_since_switch = true;
        let is_first = !self.disks[disk].writers.contains(&id);
        if let Some(note) = is_first.then(|| self.note_of(id)).flatten() {
            self.disks[disk].would_be_writers.insert(id, note.joined);
        }
    }

    /// Whether this lane's guest flushed while it waited, and its source then wrote for the first time,
    /// with a later date than the writer that the flush was told of.
    ///
    /// Each counts a little before its guest hears of it: the flush once the gateway has noted the
    /// answer, and the write once the owner has begun it.
    pub(super) fn has_flushed_first(&self, pid: Pid, id: GuestId) -> bool {
        let Some(guest) = self.processes[pid].guests.iter().find(|it| it.id == id) else {
            return false;
        };
        let newest_writer = guest.flushed_before.and_then(|source| {
            let &date = self.disks[guest.disk].would_be_writers.get(&source)?;
            // A write that had to wait may have been given a later date since.
            Some(self.note_of(source).map_or(date, |it| it.joined.max(date)))
        });
        let last_writer = self.note_of(id).and_then(|it| it.last_writer);
        last_writer.zip(newest_writer).is_some_and(|(last, newest)| last < newest)
    }

    pub fn guest_mut(&mut self, id: GuestId) -> Option<&mut Guest> {
        self.processes.iter_mut().flat_map(|process| &mut process.guests).find(|it| it.id == id)
    }

    /// Returns whether the guest is still there.
    pub fn cast(&mut self, id: GuestId, part: Part) -> bool {
        let Some(guest) = self.guest_mut(id) else { return false };
        guest.part = part;
        guest.may_be_refused |= part == Part::Rival;
        self.prod_guests();
        true
    }

    pub fn tell(&mut self, id: GuestId, requests: impl IntoIterator<Item = Request>) {
        if let Some(guest) = self.guest_mut(id) {
            guest.backlog.extend(requests);
        }
        self.prod_guests();
    }

    /// The host has lost power. A disk whose unflushed writes it may have held keeps one guest, which
    /// boots again; any other only loses the processes that were there.
    pub(super) fn bury_movers(&mut self, host: MachineId) {
        for number in 0..self.disks.len() {
            let Disk { remote, host: Some(home), also_at, .. } = self.disks[number] else {
                continue;
            };
            let guests_at = |host| self.processes[self.lane_of(number, host)].guests.iter();
            let ids_at = |host| guests_at(host).filter(|it| it.disk == number).map(|it| it.id);
            let (here, at_home): (Vec<_>, Vec<_>) =
                (ids_at(host).collect(), ids_at(home).collect());
            if remote {
            } else if home == host {
                self.stop_guests(|it| it.disk == number && !it.deposed && !here.contains(&it.id));
                here.into_iter().for_each(|id| _ = self.cast(id, Part::Running));
            } else if also_at == Some(host) {
                let old = at_home.first().and_then(|&id| self.guest_mut(id));
                // Another cut invites nobody.
                let had_rival =
                    |it: &Guest| it.may_be_refused || it.depends_on.is_some() || it.boots_uninvited;
                let old = old.map(|it| (had_rival(it), it.generation));
                self.stop_guests(|it| it.disk == number);
                self.disks[number].history.guest_died();
                if let Some((had_rival, generation)) = old {
                    let id = self.add_guest(number, home, Part::Running);
                    let guest = self.guest_mut(id).expect("it has just been added");
                    if had_rival {
                        // The operator may have seen the rival's generation since.
                        (guest.boots_uninvited, guest.generation) = (true, generation);
                    }
                }
            } else {
                self.stop_guests(|it| !it.deposed && here.contains(&it.id));
            }
        }
    }
}
