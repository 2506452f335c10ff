//! Guests start, lose their gateway, are deposed and die.
//!
//! Invariant: the history hears of each of these at the moment it happens, and of nothing else that
//! would excuse a lost write.

use std::collections::{BTreeMap, VecDeque};

use holdfast_checker::{Request, Scope};
use holdfast_gateway::GuestId;

use super::{Disk, Guest, Part};
use crate::Profile;
use crate::trace::trace;
use crate::world::{Core, Event, MachineId, Pid, World};

impl Guest {
    /// It will send again whatever is unanswered.
    pub(super) fn lose_connections(&mut self, disk: &mut Disk) {
        self.connections.drain(..).for_each(|(_, it)| disk.history.connection_lost(it));
        self.unannounced.clear();
        let unanswered = std::mem::take(&mut self.unanswered).into_values();
        unanswered.rev().for_each(|sent| self.resends.push_front((sent.op, sent.request)));
    }
}

impl World<'_> {
    pub fn guests(&self) -> impl Iterator<Item = &Guest> {
        self.processes.iter().flat_map(|process| &process.guests)
    }

    pub fn start_guest(&mut self, disk: usize, host: MachineId) {
        (self.disks[disk].host, self.disks[disk].has_gateway_stopped) = (Some(host), false);
        self.add_guest(disk, host, Part::Running);
    }

    /// It begins by reading everything.
    pub fn add_guest(&mut self, disk: usize, host: MachineId, part: Part) -> GuestId {
        let (id, pid) = (GuestId(self.fresh_number()), self.lane_of(disk, host));
        let own = &self.disks[disk];
        self.processes[pid].guests.push(Guest {
            disk,
            generation: own.info.generation,
            id,
            part,
            is_forced_out: false,
            may_be_refused: false,
            depends_on: None,
            started_first: false,
            flushed_before: None,
            boots_uninvited: false,
            deposed: false,
            connections: Vec::new(),
            unannounced: Vec::new(),
            unanswered: BTreeMap::new(),
            resends: VecDeque::new(),
            backlog: own.workload.regions().map(Request::Read).collect(),
            credit: 0,
            refusals: 0,
        });
        self.prod(pid);
        id
    }

    /// Disconnects without waiting for answers, and without a flush.
    pub fn stop_guests(&mut self, which: impl Fn(&Guest) -> bool) {
        for pid in 0..self.processes.len() {
            let process = &mut self.processes[pid];
            for guest in process.guests.extract_if(.., |guest| which(guest)) {
                self.machines[process.machine].memory.end_guest(guest.id);
                for (client, connection) in guest.connections {
                    if self.scenario.profile == Profile::Migrations {
                        self.disks[guest.disk].history.connection_lost(connection);
                    }
                    if let Some(Core::Lane(lane)) = &mut process.core {
                        lane.disconnect(client);
                    }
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
        let host = Some(self.processes[pid].machine);
        let served = self.disks.iter_mut().filter(|disk| disk.host == host);
        served.for_each(|disk| disk.has_gateway_stopped = true);
        let guests = &mut self.processes[pid].guests;
        guests.iter_mut().for_each(|guest| guest.lose_connections(&mut self.disks[guest.disk]));
        let memory = &mut self.machines[self.processes[pid].machine].memory;
        let guests = &mut self.processes[pid].guests;
        for guest in guests.extract_if(.., |guest| guest.deposed || guest.is_forced_out) {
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
