//! Guests start, lose their gateway, are deposed and die.
//!
//! Invariant: the history hears of each of these at the moment it happens, and of nothing else that
//! would excuse a lost write.

use std::collections::{BTreeMap, VecDeque};

use holdfast_checker::{Request, Scope};
use holdfast_gateway::{GuestId, Parting, Program};
use holdfast_map::AttachmentId;

use super::connections::lane_in;
use super::{Guest, Part};
use crate::Profile;
use crate::trace::trace;
use crate::world::{Event, MachineId, Pid, World};

impl World<'_> {
    pub fn guests(&self) -> impl Iterator<Item = &Guest> {
        self.processes.iter().flat_map(|process| &process.guests)
    }

    /// On the attachment that the disk's `info` shows there.
    pub fn start_guest(&mut self, disk: usize, host: MachineId) {
        self.disks[disk].host = Some(host);
        let id = GuestId(self.fresh_number());
        self.add_guest(id, disk, host, Part::Running);
    }

    pub fn attachment_at(&self, disk: usize, host: MachineId) -> Option<AttachmentId> {
        let mut all = self.disks[disk].info.attachments.iter();
        all.find(|it| it.gateway == self.machines[host].name)?.id.parse().ok()
    }

    /// It begins by reading everything.
    pub fn add_guest(
        &mut self,
        id: GuestId,
        disk: usize,
        host: MachineId,
        part: Part,
    ) -> &mut Guest {
        let pid = self.lane_of(disk, host);
        self.prod(pid);
        let attachment = self.attachment_at(disk, host).expect("the operator has made one");
        let own = &self.disks[disk];
        self.processes[pid].guests.push(Guest {
            disk,
            id,
            part,
            program: Program::BootedQemu,
            attachment,
            is_announced: false,
            has_disk: false,
            source: None,
            names_source: false,
            may_be_refused: false,
            may_lose: false,
            is_released: false,
            has_taken: false,
            greetings: 0,
            is_stale: false,
            deposed: false,
            connections: Vec::new(),
            knock: None,
            unanswered: BTreeMap::new(),
            resends: VecDeque::new(),
            backlog: own.workload.regions().map(Request::Read).collect(),
            credit: 0,
            refusals: 0,
        });
        self.processes[pid].guests.last_mut().expect("it has just been added")
    }

    /// Disconnects without waiting for answers, and without a flush.
    pub fn stop_guests(&mut self, which: impl Fn(&Guest) -> bool) {
        for pid in 0..self.processes.len() {
            let stopped = Vec::from_iter(self.processes[pid].guests.extract_if(.., |it| which(it)));
            for mut guest in stopped {
                let how = self.draw_parting(guest.disk, guest.program);
                trace!(
                    self,
                    self.disks[guest.disk].info.name, "guest {} ends: {how:?}", guest.id.0
                );
                let (process, disk) = (&mut self.processes[pid], &mut self.disks[guest.disk]);
                self.machines[process.machine].memory.end_guest(guest.id);
                let lane = lane_in(&mut process.core);
                match self.scenario.profile {
                    Profile::Migrations => guest.lose_connections(disk, lane, how),
                    _ => guest.part(disk, lane, how),
                }
            }
            self.prod(pid);
        }
    }

    pub fn stop_deposed_guests(&mut self) {
        self.stop_guests(|guest| guest.deposed);
    }

    pub fn depose_guest(&mut self, disk: usize) {
        self.disks[disk].history.guest_died();
        self.disks[disk].host = None;
        for process in &mut self.processes {
            for guest in process.guests.iter_mut().filter(|guest| guest.disk == disk) {
                guest.deposed = true;
            }
        }
        self.stop_guests(|guest| guest.deposed && !guest.is_connected());
    }

    pub(crate) fn disconnect_guests(&mut self, pid: Pid) {
        for guest in &mut self.processes[pid].guests {
            guest.lose_connections(&mut self.disks[guest.disk], None, Parting::CutOff);
        }
        let memory = &mut self.machines[self.processes[pid].machine].memory;
        let guests = &mut self.processes[pid].guests;
        for guest in guests.extract_if(.., |guest| guest.deposed) {
            memory.end_guest(guest.id);
        }
    }

    /// The hypervisor lost power. Its guests boot again with it, and remember nothing.
    pub(crate) fn bury_guests(&mut self, host: MachineId) {
        self.bury_movers(host);
        for disk in self.disks.iter_mut().filter(|disk| disk.host == Some(host) && !disk.remote) {
            trace!(self, disk.info.name, "GUEST DIED");
            disk.history.guest_died();
        }
        for pid in self.machines[host].pids.clone() {
            let id = self.fresh_number();
            for guest in &mut self.processes[pid].guests {
                if !self.disks[guest.disk].remote {
                    guest.id = GuestId(id << 32 | guest.disk as u64);
                    (guest.resends, guest.backlog) = Default::default();
                    (guest.part, guest.program) = (Part::Running, Program::BootedQemu);
                    (guest.source, guest.refusals) = (None, 0);
                    (guest.has_disk, guest.may_lose, guest.is_stale) = (false, false, false);
                    guest.may_be_refused = self.disks[guest.disk].is_unsettled;
                }
            }
        }
    }

    /// Only what is read is judged, so this follows every fault that could have lost a write.
    pub fn read_back(&mut self, everything: bool) {
        for pid in 0..self.processes.len() {
            let is_running = |guest: &&mut Guest| !guest.deposed && guest.part == Part::Running;
            for guest in self.processes[pid].guests.iter_mut().filter(is_running) {
                let disk = &mut self.disks[guest.disk];
                let mut extents = std::mem::take(&mut disk.touched);
                if everything {
                    extents = disk.workload.regions().collect();
                }
                guest.backlog.extend(extents.into_iter().map(Request::Read));
                guest.backlog.extend(everything.then_some(Request::Flush));
            }
        }
        self.prod_guests();
    }

    /// Has the disk's guest send these before anything new.
    pub fn dictate(&mut self, disk: usize, requests: &[Request]) {
        let guests = self.processes.iter_mut().flat_map(|process| &mut process.guests);
        for guest in guests.filter(|guest| guest.disk == disk && !guest.deposed) {
            guest.backlog.extend(requests);
        }
        self.prod_guests();
    }

    pub fn read_as_deposed_guests(&mut self) {
        let guests = self.processes.iter_mut().flat_map(|process| &mut process.guests);
        for guest in guests.filter(|guest| guest.deposed) {
            guest.backlog.extend(self.disks[guest.disk].workload.regions().map(Request::Read));
        }
    }

    pub(crate) fn pace_guests(&mut self) {
        if !self.nemesis.guests_rest {
            for guest in self.processes.iter_mut().flat_map(|process| &mut process.guests) {
                guest.credit = self.dice.within(0..=2);
            }
            self.prod_guests();
            self.pace_backups();
        }
        let pace = self.scenario.load.pace;
        let gap = self.dice.span(pace / 2, pace * 2);
        self.after(gap, Event::Pace);
    }

    pub fn prod_guests(&mut self) {
        for pid in 0..self.processes.len() {
            if !self.processes[pid].guests.is_empty() {
                self.prod(pid);
            }
        }
    }

    /// With fewer than two drives running, no group has enough copies, wherever they are.
    pub(crate) fn track_outage(&mut self) {
        let up = (0..self.slots.len()).filter(|&s| self.machines[self.machine_of_slot(s)].is_up());
        let (too_few, now) = (up.take(2).count() < 2, self.elapsed());
        for disk in &mut self.disks {
            if too_few {
                disk.outage.get_or_insert_with(|| disk.history.outage_began(now, Scope::Volume));
            } else if let Some(outage) = disk.outage.take() {
                disk.history.outage_ended(outage);
            }
        }
    }
}
