//! What failure detection must achieve with the shipped timers: act fast, and not too soon.
//!
//! Invariant: these are in virtual time, so they hold or fail alike on any machine.

use std::time::Duration;

use holdfast_drive::sim::Faults;

use crate::Failure;
use crate::dice::millis;
use crate::trace::trace;
use crate::world::{MachineId, Role, World};

/// No seed may stall a guest for longer than `most`. A seed misses the `target` only by bad luck,
/// such as a slow etcd, or a fault that comes in the middle of a change of primary.
pub(super) struct Budget {
    target: Duration,
    pub most: Duration,
}

pub(super) const AFTER_A_KILL: Budget = Budget { target: millis(30), most: millis(100) };
const AFTER_SILENCE: Budget = Budget { target: millis(150), most: millis(600) };
/// A drive that stops while its group is peering gets the long silence, since a sync may be slow.
const AFTER_A_DRIVE_STOPS: Budget = Budget { target: millis(150), most: millis(800) };
/// A gateway's word moves a primary only after the long silence.
const AFTER_A_COMPLAINT: Budget = Budget { target: millis(650), most: millis(1000) };

impl World<'_> {
    /// The stall counts until the victim is back and counted, since rejoining can stall too.
    pub(super) fn measure_stalls(&mut self) -> Result<(), Failure> {
        let warm_up = self.dice.span(millis(1500), millis(3000));
        self.run_for(warm_up)?;
        let (server, slot) =
            (self.dice.pick(&self.machines_of(Role::Server)), self.dice.below(self.slots.len()));
        self.measure_stall(server, slot)
    }

    /// Strikes either the server or the drive.
    pub(super) fn measure_stall(&mut self, server: MachineId, slot: usize) -> Result<(), Failure> {
        self.disks.iter_mut().for_each(|disk| disk.longest_wait = Duration::ZERO);
        let span = self.dice.span(millis(1500), millis(3000));
        let (fault, budget) = match self.dice.below(8) {
            0 => {
                self.kill_for(server, span);
                ("server killed", AFTER_A_KILL)
            }
            1 => {
                self.cut_for(server, span);
                ("server loses power", AFTER_SILENCE)
            }
            2 => {
                self.pause_for(server, span);
                ("server frozen", AFTER_SILENCE)
            }
            3 => {
                self.partition_for(vec![server], (0..self.machines.len()).collect(), span);
                ("server cut off, one way or both", AFTER_SILENCE)
            }
            4 => {
                self.rack_of(server).into_iter().for_each(|id| self.cut_for(id, span));
                ("rack loses power, with a manager", AFTER_SILENCE)
            }
            5 => {
                self.afflict(slot, Faults::hung(), span);
                ("drive hangs", AFTER_A_DRIVE_STOPS)
            }
            6 => {
                self.partition_for(vec![server], self.machines_of(Role::Gateway), span);
                ("server cut off from gateways only", AFTER_A_COMPLAINT)
            }
            _ => {
                let delay = self.dice.span(millis(200), millis(2000));
                self.afflict(slot, Faults::slow(delay), span);
                ("drive turns slow", AFTER_A_DRIVE_STOPS)
            }
        };
        trace!(self, "nemesis", "{fault}");
        self.calm()?;
        if self.disks.iter().any(|disk| disk.longest_wait > budget.target) {
            self.tally.add("judged", "stalls-over-their-target", 1);
        }
        self.check_stall(fault, budget.most)
    }

    /// Judges the longest wait since that was last reset.
    pub(super) fn check_stall(
        &mut self,
        fault: &'static str,
        budget: Duration,
    ) -> Result<(), Failure> {
        let stall = self.disks.iter().map(|disk| disk.longest_wait).max().unwrap_or_default();
        self.tally.note_stall(fault, stall);
        if stall > budget {
            let details = format!("a guest waited {stall:?}, and the budget is {budget:?}");
            return Err(self.failure(&format!("too long a stall: {fault}"), details));
        }
        Ok(())
    }

    /// Slow drives, slow processes and guests that never let up.
    pub(super) fn overload(&mut self) -> Result<(), Failure> {
        self.nemesis.saw_eviction = false;
        self.disks.iter_mut().for_each(|disk| disk.workload.depth = 64);
        self.nemesis.guests_rush = true;
        self.run_for(millis(3000))?;
        self.nemesis.guests_rush = false;
        self.calm()?;
        if self.nemesis.saw_eviction {
            return Err(self.explain("a busy cluster evicted a copy", String::new()));
        }
        self.tally.add("judged", "overloads-without-eviction", 1);
        Ok(())
    }
}
