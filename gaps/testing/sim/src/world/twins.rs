//! A server's clone, which has its name and its address.
//!
//! Invariant: only one of the two is on the network. The other is suspended, with all its memory, or is off.

use holdfast_drive::Drive;
use holdfast_drive::sim::{SimConfig, SimDrive};
use holdfast_wire::control::Medium;

use super::clock::Clock;
use super::{Core, Input, MachineId, World};
use crate::trace::trace;

/// The one that is not on the network.
pub struct Twin {
    id: MachineId,
    medium: Medium,
    clock: Clock,
    cores: Vec<Option<Core>>,
    drives: Vec<(usize, SimDrive)>,
}

impl World<'_> {
    /// Copies the server's disks to others with this name.
    pub fn clone_server(&mut self, id: MachineId, medium: Medium) -> Twin {
        let mut drives = Vec::new();
        for slot in 0..self.slots.len() {
            if self.machine_of_slot(slot) == id {
                let (seed, latency) = (self.dice.word(), self.scenario.physics.drive);
                let original = &self.slots[slot].drive;
                let mut drive = SimDrive::new(
                    original.blocks(),
                    SimConfig { seed, latency, ..SimConfig::default() },
                );
                drive.restore(original.image().clone());
                drives.push((slot, drive));
            }
        }
        let machine = &self.machines[id];
        let cores = machine.pids.clone().map(|_| None).collect();
        Twin { id, medium, clock: machine.clock, cores, drives }
    }

    /// Suspends the server, which must be running, and wakes or starts its twin. They change places.
    pub fn swap_twin(&mut self, twin: &mut Twin) {
        trace!(self, self.machines[twin.id].name, "SWAPPED WITH ITS TWIN");
        let machine = &mut self.machines[twin.id];
        std::mem::swap(&mut machine.medium, &mut twin.medium);
        std::mem::swap(&mut machine.clock, &mut twin.clock);
        for (slot, drive) in &mut twin.drives {
            std::mem::swap(&mut self.slots[*slot].drive, drive);
        }
        for (pid, parked) in machine.pids.clone().zip(&mut twin.cores) {
            let woken = std::mem::replace(parked, self.processes[pid].core.take());
            self.stop_process(pid);
            if woken.is_none() {
                self.start_process(pid);
                continue;
            }
            self.processes[pid].core = woken;
            self.processes[pid].life += 1;
            for peer in (0..self.processes.len()).filter(|&it| it != pid) {
                self.give(pid, Input::LinkDown(peer));
            }
        }
    }
}
