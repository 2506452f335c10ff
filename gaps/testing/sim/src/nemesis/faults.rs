//! What can go wrong with machines, the network and etcd, and how each fault ends.
//!
//! Invariant: every fault schedules its own undoing.

use std::time::Duration;

use crate::Tally;
use crate::dice::{micros, millis};
use crate::trace::trace;
use crate::world::{Event, MachineId, Role, Wall, World};

macro_rules! faults {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fault {
            $($(#[$doc])* $variant,)*
        }

        impl Fault {
            pub const ALL: [Self; [$($name),*].len()] = [$(Self::$variant),*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

faults! {
    CutServer = "cut-server",
    CutRack = "cut-rack",
    /// Guests live on, and never learn of it.
    CutServers = "cut-all-servers",
    CutEverything = "cut-everything",
    CutHypervisor = "cut-hypervisor",
    KillServer = "kill-server",
    /// The drives keep their caches, until a later cut.
    KillServers = "kill-all-servers",
    KillGateway = "kill-gateway",
    /// Between two stores to its shared memory.
    KillGatewayMidway = "kill-gateway-midway",
    KillManagers = "kill-managers",
    MoveServer = "move-server-to-another-port",
    Pause = "pause",
    Isolate = "isolate-one-machine",
    Split = "split-the-network",
    /// Between two machines that everyone else still reaches.
    CutPath = "cut-one-path",
    ResetLinks = "reset-links",
    BadNetwork = "bad-network",
    /// Messages are recorded now, and all arrive again later.
    Replay = "replay-old-messages",
    EtcdDown =  "etcd-down",
    BadEtcd = "bad-etcd",
    FillSharedMemory = "fill-shared-memory",
    HangDrive = "hang-drive",
    SlowDrive = "slow-drive",
    /// Errors from reads, writes or barriers.
    FailDrive = "fail-drive",
    RotDrive = "rot-drive",
    /// It ignores barriers, or loses or misdirects writes.
    LyingDrive = "lying-drive",
    WipeDrive = "wipe-drive",
    RollBackDrive = "roll-back-drive",
}

#[derive(Clone, Copy, Debug)]
pub enum Undo {
    Power(MachineId),
    Kill(MachineId),
    Pause(MachineId),
    Wall(u64),
    Network,
    Recording,
    Etcd,
    /// The next step of a rebuild.
    LostMap,
    Fork,
    SharedMemory(MachineId),
    Drive(usize),
}

impl World<'_> {
    pub(super) fn strike(&mut self, fault: Fault) {
        trace!(self, "nemesis", "{}", fault.name());
        self.tally.add("fault", fault.name(), 1);
        let span = self.fault_span();
        let (servers, gateways) = (self.machines_of(Role::Server), self.machines_of(Role::Gateway));
        let (server, gateway) = (self.dice.pick(&servers), self.dice.pick(&gateways));
        let everyone: Vec<_> = (0..self.machines.len()).collect();
        let other = self.dice.pick(&everyone);
        let anyone = self.dice.pick(&[server, server, gateway, other]);
        match fault {
            Fault::CutServer => self.cut_for(server, span),
            Fault::CutRack => {
                self.rack_of(server).into_iter().for_each(|id| self.cut_for(id, span))
            }
            Fault::CutServers => self.cut_cluster(&servers),
            Fault::CutEverything => self.cut_cluster(&everyone),
            Fault::CutHypervisor => self.cut_for(gateway, span),
            Fault::KillServer => self.kill_for(server, span),
            Fault::KillServers => servers.into_iter().for_each(|id| self.kill_for(id, span / 8)),
            Fault::KillGateway => self.kill_for(gateway, span),
            Fault::KillGatewayMidway => {
                self.machines[gateway].memory.kill_after(self.dice.scale(1, 40) - 1);
                self.undo_after(span, Undo::SharedMemory(gateway));
            }
            Fault::KillManagers => {
                for id in self.machines_of(Role::Manager) {
                    if self.dice.chance(0.7) {
                        self.kill_for(id, span);
                    }
                }
            }
            Fault::MoveServer => {
                self.kill_for(server, span);
                self.machines[server].port += 1;
            }
            Fault::Pause => self.pause_for(anyone, span),
            Fault::Isolate => self.partition_for(vec![anyone], everyone, span),
            Fault::Split => {
                let side = everyone.iter().copied().filter(|_| self.dice.chance(0.4)).collect();
                self.partition_for(side, everyone, span);
            }
            Fault::CutPath => {
                let peer = self.dice.pick(&servers);
                self.partition_for(vec![anyone], vec![peer], span);
            }
            Fault::ResetLinks => {
                let share = self.dice.pick(&[0.1, 0.5, 1.0]);
                self.reset_some_links(share);
            }
            Fault::BadNetwork => {
                self.network.mischief = self.dice.pick(&[0.005, 0.03, 0.2]);
                self.undo_after(span, Undo::Network);
            }
            Fault::Replay => {
                self.start_recording();
                self.reset_some_links(0.5);
                self.undo_after(span * 2, Undo::Recording);
            }
            Fault::EtcdDown => self.cut_for(self.etcd.machine, span),
            Fault::BadEtcd => {
                self.etcd.mischief = self.dice.pick(&[0.05, 0.3]);
                self.undo_after(span * 2, Undo::Etcd);
            }
            Fault::FillSharedMemory => {
                self.machines[gateway].memory.set_full(true);
                self.undo_after(span, Undo::SharedMemory(gateway));
            }
            Fault::HangDrive | Fault::SlowDrive => self.hinder_drive(fault, span),
            Fault::FailDrive
            | Fault::RotDrive
            | Fault::LyingDrive
            | Fault::WipeDrive
            | Fault::RollBackDrive => self.harm_drive(fault, self.nemesis.victim, span),
        }
    }

    /// From a blink, through what the failure detectors just notice, to past the grace period.
    fn fault_span(&mut self) -> Duration {
        let silence = self.scenario.timers.shard.silence;
        if self.scenario.hardships.long_outages && self.dice.chance(0.35) {
            self.tally.add("hardship", "long-outage", 1);
            return self.dice.span(millis(4000), millis(14_000));
        }
        let (least, most) = self.dice.weighted(&[
            ((micros(100), silence), 8),
            ((silence / 2, silence * 6), 11),
            ((silence * 4, millis(12_000)), 1),
        ]);
        self.dice.span(least, most)
    }

    pub fn rack_of(&self, server: MachineId) -> Vec<MachineId> {
        let rack = self.machines[server].rack;
        (0..self.machines.len()).filter(|&id| self.machines[id].rack == rack).collect()
    }

    /// The machines come back in any order, now and then too far apart to wait for each other.
    pub(super) fn cut_cluster(&mut self, machines: &[MachineId]) {
        let running = self.machines.iter().any(|m| m.role == Role::Server && m.is_up());
        let loaded = self.guests().any(|guest| guest.is_writing() || self.disks[guest.disk].dirty);
        self.tally.add(Tally::CUTS.0, Tally::CUTS.1, u64::from(running && loaded));
        let longest = match self.dice.chance(0.1) {
            true => self.scenario.timers.shard.silence * 4,
            false => millis(3),
        };
        for &id in machines {
            let span = self.dice.span(micros(100), longest);
            self.cut_for(id, span);
        }
    }

    pub fn cut_for(&mut self, id: MachineId, span: Duration) {
        self.cut_power(id);
        self.undo_after(span, Undo::Power(id));
    }

    pub fn kill_for(&mut self, id: MachineId, span: Duration) {
        self.kill(id);
        self.undo_after(span, Undo::Kill(id));
    }

    pub fn pause_for(&mut self, id: MachineId, span: Duration) {
        self.pause(id);
        self.undo_after(span, Undo::Pause(id));
    }

    pub(crate) fn gateway_died_midway(&mut self, id: MachineId) {
        self.tally.add("fault", "gateway-died-between-two-stores", 1);
        let span = self.fault_span();
        self.kill_for(id, span);
    }

    /// Both ways, or only one.
    pub fn partition_for(
        &mut self,
        side: Vec<MachineId>,
        mut rest: Vec<MachineId>,
        span: Duration,
    ) {
        rest.retain(|id| !side.contains(id));
        let ways = self.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        self.tally.add("fault", "one-way-partition", u64::from(ways.0 != ways.1));
        let wall = self.build_wall(&side, &rest, ways);
        self.undo_after(span, wall);
    }

    pub fn build_wall(
        &mut self,
        side: &[MachineId],
        rest: &[MachineId],
        (outward, inward): (bool, bool),
    ) -> Undo {
        let id = self.fresh_number();
        for (built, from, to) in [(outward, side, rest), (inward, rest, side)] {
            if built {
                let names = |ids: &[MachineId]| -> Vec<_> {
                    ids.iter().map(|&id| self.machines[id].name.clone()).collect()
                };
                trace!(self, "nemesis", "WALL {id} from {:?} to {:?}", names(from), names(to));
                self.network.walls.push(Wall { id, from: from.to_vec(), to: to.to_vec() });
            }
        }
        Undo::Wall(id)
    }

    pub fn undo_after(&mut self, span: Duration, undo: Undo) {
        self.nemesis.in_force += 1;
        self.after(span, Event::Undo(undo));
    }

    pub(crate) fn undo(&mut self, undo: Undo) {
        trace!(self, "nemesis", "undoes {undo:?}");
        self.nemesis.in_force -= 1;
        match undo {
            Undo::Power(id) => self.restore_power(id),
            Undo::Kill(id) => self.revive(id),
            Undo::Pause(id) => self.resume(id),
            Undo::Wall(id) => {
                self.network.walls.retain(|wall| wall.id != id);
                self.retransmit();
            }
            Undo::Network => self.network.mischief = 0.0,
            Undo::Recording => {
                let recording = self.stop_recording();
                self.replay(recording);
            }
            Undo::Fork => self.end_fork(),
            Undo::LostMap => self.go_on_rebuilding_map(),
            Undo::Etcd => self.etcd.mischief = 0.0,
            Undo::SharedMemory(id) => {
                self.machines[id].memory.set_full(false);
                if self.machines[id].memory.is_killed() {
                    self.gateway_died_midway(id);
                }
                self.machines[id].memory.revive();
            }
            Undo::Drive(slot) => {
                self.slots[slot].drive.set_faults(Default::default());
                self.prod(self.slots[slot].pid);
            }
        }
    }
}
