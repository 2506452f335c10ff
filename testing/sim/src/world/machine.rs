//! Servers, hypervisors and the managers' and etcd's machines: their power and their programs.
//!
//! Invariant: a machine's program runs exactly when no fault holds it down. Faults are counted, so
//! that they may overlap and end in any order.

use std::ops::Range;

use holdfast_drive::sim::{Counters, Image, Sector, SimConfig, SimDrive};
use holdfast_host::SimulatedHost;
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId, ServerId, ShardId};

use super::clock::Clock;
use super::limps::{Limp, Uplink};
use super::{Pid, Process, World};
use crate::Profile;
use crate::tearing::Tears;
use crate::trace::trace;

pub type MachineId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Server,
    Gateway,
    Manager,
    Etcd,
}

pub struct Machine {
    pub name: String,
    pub role: Role,
    /// What it runs, or last ran.
    pub build: holdfast_wire::Build,
    /// Servers and managers stand in racks that can fail.
    pub rack: Option<usize>,
    /// Its program's threads, each simulated as a process.
    pub pids: Range<Pid>,
    pub clock: Clock,
    /// What outlives a gateway's process, and dies with the power.
    pub memory: SimulatedHost,
    pub meetings: holdfast_gateway::Meetings,
    /// A server may come back on another port.
    pub port: u16,
    /// Of all its drives.
    pub medium: holdfast_wire::control::Medium,
    pub cuts: u32,
    pub kills: u32,
    pub pauses: u32,
    /// How often it has lost power.
    pub boots: u32,
    pub limp: Limp,
    pub(super) uplink: Uplink,
}

impl Machine {
    pub fn is_up(&self) -> bool {
        self.cuts + self.kills == 0
    }
}

pub struct Slot {
    pub pid: Pid,
    pub drive: SimDrive,
    pub tears: Tears,
    /// An earlier image, to roll back to.
    pub snapshot: Option<Image>,
    /// What had gone wrong with it by the last calm.
    pub counters_at_calm: Counters,
}

impl World<'_> {
    pub(super) fn build_machines(&mut self) {
        let topology = self.scenario.topology;
        for number in 0..topology.racks * topology.servers_per_rack {
            let name = format!("s{number}");
            let server = ServerId::named(&name);
            let shards = (0..topology.shards_per_server as u16)
                .map(|index| Endpoint::Shard(ShardId { server, index }));
            let pids = self.build(name, Role::Server, Some(number % topology.racks), shards);
            pids.for_each(|pid| self.build_drives(pid));
        }
        for number in 0..topology.gateways {
            let name = format!("gw{number}");
            let gateway = GatewayId::named(&name);
            let lanes = (0..topology.lanes_per_gateway as u16)
                .map(|index| Endpoint::Lane(LaneId { gateway, index }));
            self.build(name, Role::Gateway, None, lanes);
        }
        for number in 0..topology.managers {
            let manager = [Endpoint::Manager(ManagerId(number as u16))];
            self.build(format!("m{number}"), Role::Manager, Some(number), manager);
        }
        self.etcd.machine = self.machines.len();
        self.build("etcd".to_owned(), Role::Etcd, None, []);
    }

    fn build(
        &mut self,
        name: String,
        role: Role,
        rack: Option<usize>,
        endpoints: impl IntoIterator<Item = Endpoint>,
    ) -> Range<Pid> {
        let first = self.processes.len();
        for (index, endpoint) in endpoints.into_iter().enumerate() {
            self.pids.insert(endpoint, self.processes.len());
            let name = if index == 0 { name.clone() } else { format!("{name}.{index}") };
            self.processes.push(Process::new(name, endpoint, self.machines.len()));
        }
        let pids = first..self.processes.len();
        self.machines.push(Machine {
            build: Default::default(),
            meetings: Default::default(),
            name,
            role,
            rack,
            pids: pids.clone(),
            clock: Clock::draw(&mut self.dice, self.now, 0),
            memory: SimulatedHost::default(),
            port: 7000,
            medium: Default::default(),
            cuts: 1,
            kills: 0,
            pauses: 0,
            boots: 0,
            limp: Limp::default(),
            uplink: Uplink::default(),
        });
        pids
    }

    fn build_drives(&mut self, pid: Pid) {
        let first = self.slots.len();
        for _ in 0..self.scenario.topology.drives_per_shard {
            let tears = Tears::draw(self.scenario.seed, self.slots.len());
            let config = SimConfig {
                seed: self.dice.word(),
                sector: self.dice.pick(&[Sector::Bytes512, Sector::Bytes4096]),
                cut: tears.cut,
                latency: self.scenario.physics.drive,
                power_loss_protection: self.dice.chance(0.05),
            };
            let is_large = self.scenario.profile == Profile::Reshape && self.dice.chance(0.3);
            let drive =
                SimDrive::new(self.scenario.topology.drive_blocks << u8::from(is_large), config);
            self.slots.push(Slot {
                pid,
                drive,
                tears,
                snapshot: None,
                counters_at_calm: Counters::default(),
            });
        }
        self.processes[pid].slots = first..self.slots.len();
    }

    pub fn machines_of(&self, role: Role) -> Vec<MachineId> {
        (0..self.machines.len()).filter(|&id| self.machines[id].role == role).collect()
    }

    pub fn machine_of_slot(&self, slot: usize) -> MachineId {
        self.processes[self.slots[slot].pid].machine
    }

    pub fn cut_power(&mut self, id: MachineId) {
        trace!(self, self.machines[id].name, "POWER OFF");
        self.machines[id].cuts += 1;
        if self.machines[id].cuts > 1 {
            return;
        }
        self.machines[id].boots += 1;
        for pid in self.machines[id].pids.clone() {
            self.stop_process(pid);
            for slot in self.processes[pid].slots.clone() {
                self.slots[slot].drive.power_cut();
                self.perhaps_declare_anew(slot);
            }
        }
        if self.machines[id].role == Role::Gateway {
            self.machines[id].memory = SimulatedHost::default();
            self.bury_guests(id);
        }
        self.track_outage();
    }

    pub fn restore_power(&mut self, id: MachineId) {
        self.machines[id].cuts -= 1;
        if self.machines[id].cuts == 0 {
            let skew = self.scenario.physics.skew;
            self.machines[id].clock = Clock::draw(&mut self.dice, self.now, skew);
            self.start_program(id);
            self.retransmit();
        }
    }

    pub fn kill(&mut self, id: MachineId) {
        trace!(self, self.machines[id].name, "KILLED");
        if self.machines[id].is_up() {
            for pid in self.machines[id].pids.clone() {
                self.close_links(pid);
                self.stop_process(pid);
                for slot in self.processes[pid].slots.clone() {
                    self.slots[slot].drive.kill();
                }
            }
            self.machines[id].memory.revive();
        }
        self.machines[id].kills += 1;
        self.track_outage();
    }

    pub fn revive(&mut self, id: MachineId) {
        self.machines[id].kills -= 1;
        self.start_program(id);
    }

    pub fn pause(&mut self, id: MachineId) {
        trace!(self, self.machines[id].name, "PAUSED");
        self.machines[id].pauses += 1;
    }

    pub fn resume(&mut self, id: MachineId) {
        trace!(self, self.machines[id].name, "RESUMED");
        self.machines[id].pauses -= 1;
        self.machines[id].pids.clone().for_each(|pid| self.prod(pid));
    }

    fn start_program(&mut self, id: MachineId) {
        if self.machines[id].is_up() {
            self.machines[id].build = self.releases.install(id, self.machines[id].role);
            trace!(self, self.machines[id].name, "STARTED");
            self.track_outage();
            self.machines[id].pids.clone().for_each(|pid| self.start_process(pid));
        }
    }

    pub(super) fn tally_drives(&mut self) {
        for slot in &self.slots {
            let counters = slot.drive.counters();
            for (name, count) in [
                ("cached-write-dropped", counters.volatile_writes.dropped),
                ("cached-write-kept", counters.volatile_writes.kept),
                ("cached-write-torn", counters.volatile_writes.torn),
                ("cached-block-unreadable", counters.volatile_writes.unreadable),
                ("write-landed-after-kill", counters.landed_after_kill),
                ("write-with-fua", counters.fua_writes),
                ("request-overtaken", counters.reordered),
                ("request-delayed", counters.delayed),
                ("read-error", counters.read_errors),
                ("write-error", counters.write_errors),
                ("barrier-error", counters.barrier_errors),
                ("barrier-ignored", counters.ignored_barriers),
                ("block-rotted", counters.rotted_blocks),
                ("write-lost", counters.lost_writes),
                ("write-misdirected", counters.misdirected_writes),
            ] {
                self.tally.add("drive", name, count);
            }
        }
    }
}
