//! A fleet's processes, and the steps in which they run.
//!
//! Invariant: what is sent in one step arrives in the next, and no step costs anything for the
//! processes that have nothing to do in it.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::{ChecksumKey, GroupId, Time};
use holdfast_drive::sim::{Latency, SimConfig, SimDrive};
use holdfast_gateway::Lane;
use holdfast_host::SimulatedHost;
use holdfast_manager::{Manager, api, etcd};
use holdfast_map::{Endpoint, GatewayId, LaneId, ManagerId, PermitKey, ServerId, ShardId};
use holdfast_replica::Shard;
use holdfast_wire::control::GatewayInfo;
use rustc_hash::FxHashMap;

use super::etcd::Etcd;
use super::guests::{Guest, Mood};
use super::network::{Connection, Port};
use super::tcp::{Tcp, TcpEvent};
use super::{Costs, Fleet};
use crate::dice::{Dice, micros};
use crate::world::{CLUSTER, Core, EventQueue, Input, Limp, Pid};

/// The network's latency. All times are rounded up to it.
pub const STEP: Duration = micros(50);
const DRIVE_BLOCKS: u64 = 32 << 10;
pub const MANAGERS: usize = 3;

pub enum Event {
    Wake(Pid),
    Reset(Pid, Pid, Connection),
    /// What a limp has delayed.
    Arrival(Pid, Box<Input>),
    Tcp(TcpEvent),
    Theft(Pid, Thief),
    Etcd((Pid, u32), etcd::Request),
}

/// A host that takes a process's core away for a share of the time, in spans of up to `longest`.
#[derive(Clone, Copy)]
pub struct Thief {
    pub share: f64,
    pub longest: Duration,
}

pub struct Process {
    pub core: Option<Core>,
    /// Gateways stand in none.
    pub rack: Option<usize>,
    pub guests: Vec<Guest>,
    pub drive: Option<Box<SimDrive>>,
    pub inbox: Vec<Input>,
    pub is_ready: bool,
    pub wake_at: Option<Time>,
    /// Only its delay and its pauses apply.
    pub limp: Limp,
    /// Its place among the world's, if its network has a limit.
    pub port: Option<usize>,
    /// Those of [`Tcp::queues`] that its packets pass.
    pub queues: Vec<usize>,
    /// When it will have dealt with all that has reached it.
    pub busy_until: Time,
    /// What a shard or a lane takes for each message that it gets, where the network has queues.
    pub for_each_message: Duration,
    /// Its core has been taken away until then.
    stopped_until: Time,
    name: String,
    starts: u32,
}

impl Process {
    /// 0 while it is off.
    pub fn life(&self) -> u32 {
        if self.core.is_some() { self.starts } else { 0 }
    }
}

pub struct World {
    pub now: Time,
    pub dice: Dice,
    pub mood: Mood,
    drive_latency: Latency,
    pub costs: Costs,
    /// Managers first.
    pub processes: Vec<Process>,
    pub responses: Vec<(api::CallId, Result<api::Response, api::Error>)>,
    pub endpoints: Arc<Vec<Endpoint>>,
    pub pids: FxHashMap<Endpoint, Pid>,
    pub connections: FxHashMap<(Pid, Pid), Connection>,
    pub in_flight: Vec<(Pid, Input)>,
    pub event_queue: EventQueue<Event>,
    pub ports: Vec<Port>,
    pub tcp: Tcp,
    /// The latest config in which each group has opened a stream.
    pub served_in: FxHashMap<GroupId, u32>,
    pub managers_take_time: bool,
    pub etcd: Etcd,
    pub ready: Vec<Pid>,
    key: ChecksumKey,
    managers_config: holdfast_manager::Config,
}

impl World {
    /// Every process is built and off. A server has a shard for each drive, and a gateway one lane.
    pub fn new(fleet: &Fleet) -> Self {
        let mut dice = Dice::new(fleet.seed);
        let mut managers_config = holdfast_manager::Config::default();
        let holdfast_manager::Config { copysets, fewest_groups_per_volume: fewest, .. } =
            &mut managers_config;
        *copysets = fleet.copysets.unwrap_or(*copysets);
        *fewest = fleet.fewest_groups_per_volume.unwrap_or(*fewest);
        // Its drives stand for far larger ones.
        managers_config.groups_per_large_volume = 0;
        managers_config.groups_per_volume =
            fleet.groups_per_volume.unwrap_or(managers_config.groups_per_volume);
        let mut world = Self {
            managers_config,
            drive_latency: if fleet.instant_drives {
                Latency::INSTANT
            } else {
                Latency::CONSUMER_NVME
            },
            now: Time(0),
            key: ChecksumKey::new(std::array::from_fn(|_| dice.word() as u8)),
            dice,
            mood: Mood::Resting,
            costs: Costs::default(),
            processes: Vec::new(),
            responses: Vec::new(),
            endpoints: Arc::default(),
            pids: FxHashMap::default(),
            connections: FxHashMap::default(),
            in_flight: Vec::new(),
            event_queue: EventQueue::default(),
            ports: Vec::new(),
            tcp: Tcp::default(),
            served_in: FxHashMap::default(),
            managers_take_time: false,
            etcd: Etcd::default(),
            ready: Vec::new(),
        };
        for number in 0..MANAGERS {
            let endpoint = Endpoint::Manager(ManagerId(number as u16));
            world.build(format!("m{number}"), endpoint, Some(number));
        }
        for (number, index) in
            (0..fleet.servers).flat_map(|number| (0..fleet.drives).map(move |it| (number, it)))
        {
            let name = format!("s{number}");
            let endpoint = Endpoint::Shard(ShardId { server: ServerId::named(&name), index });
            world.build(name, endpoint, Some(number % fleet.racks));
        }
        for name in (0..fleet.gateways).map(|number| format!("gw{number}")) {
            let endpoint = Endpoint::Lane(LaneId { gateway: GatewayId::named(&name), index: 0 });
            world.build(name, endpoint, None);
        }
        world
    }

    fn build(&mut self, name: String, endpoint: Endpoint, rack: Option<usize>) {
        let (seed, latency) = (self.dice.word(), self.drive_latency);
        let drive = || SimDrive::new(DRIVE_BLOCKS, SimConfig { seed, latency, ..<_>::default() });
        self.pids.insert(endpoint, self.processes.len());
        Arc::make_mut(&mut self.endpoints).push(endpoint);
        self.processes.push(Process {
            core: None,
            rack,
            guests: Vec::new(),
            name,
            starts: 0,
            drive: matches!(endpoint, Endpoint::Shard(_)).then(|| Box::new(drive())),
            inbox: Vec::new(),
            is_ready: false,
            wake_at: None,
            limp: Limp::default(),
            port: None,
            queues: Vec::new(),
            busy_until: Time(0),
            for_each_message: Duration::ZERO,
            stopped_until: Time(0),
        });
    }

    pub fn start(&mut self, pid: Pid) {
        let (now, entropy, key) = (self.now, self.dice.word(), self.key.clone());
        let managers = (0..MANAGERS as u16).map(ManagerId).collect();
        let process = &mut self.processes[pid];
        process.starts += 1;
        process.core = Some(match self.endpoints[pid] {
            Endpoint::Shard(id) => {
                let config = holdfast_replica::Config {
                    permits: PermitKey::new([7; 32]),
                    id,
                    server: process.name.clone(),
                    rack: format!("r{}", process.rack.expect("servers stand in racks")),
                    address: (Ipv4Addr::from_bits(0x0a00_0000 + pid as u32), 7400).into(),
                    cluster: CLUSTER,
                    key,
                    managers,
                    timing: Default::default(),
                    host: process.name.clone(),
                    recover: holdfast_replica::recover_in_place,
                    claims: Default::default(),
                    place: 0,
                    entropy,
                    build: Default::default(),
                };
                let drive = process.drive.as_mut().expect("a shard has a drive");
                let tuning = holdfast_store::Tuning::for_drive(DRIVE_BLOCKS);
                crate::formatting::format_if_blank(drive, (0, ""), &config, tuning, false);
                let mut shard = Shard::new(now, config);
                shard.add_drive(format!("slot{}", id.index), DRIVE_BLOCKS, Default::default());
                Core::Shard(Box::new(shard))
            }
            Endpoint::Lane(id) => {
                let (name, socket_dir) = (process.name.clone(), "/run".to_owned());
                let gateway = GatewayInfo {
                    name,
                    host: 1,
                    incarnation: Default::default(),
                    lanes: 1,
                    socket_dir,
                };
                let (timing, limits) = Default::default();
                let config = holdfast_gateway::Config {
                    id,
                    gateway,
                    key,
                    managers,
                    timing,
                    limits,
                    meetings: Default::default(),
                    entropy,
                    build: Default::default(),
                };
                Core::Lane(Box::new(Lane::new(now, config, Box::new(SimulatedHost::default()))))
            }
            Endpoint::Manager(_) => {
                let (config, key) = (self.managers_config.clone(), PermitKey::new([7; 32]));
                let mut manager = Manager::new(now, config, key, entropy);
                manager.expect_managers(pid, (0..MANAGERS).map(|it| (it, format!("manager{it}"))));
                Core::Manager(Box::new(manager))
            }
        });
        self.prod(pid);
    }

    /// Returns how many writes the drive's cache dropped or tore.
    pub fn cut_power(&mut self, pid: Pid) -> u64 {
        let process = &mut self.processes[pid];
        process.core = None;
        process.inbox.clear();
        let Some(drive) = &mut process.drive else { return 0 };
        let report = drive.power_cut();
        report.dropped + report.torn
    }

    pub fn give(&mut self, pid: Pid, input: Input) {
        if self.processes[pid].core.is_some() {
            self.processes[pid].inbox.push(input);
            self.prod(pid);
        }
    }

    pub fn prod(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        let paused = process.limp.pauses.and_then(|pauses| pauses.end_after(self.now));
        if let Some(end) = paused.or(Some(process.stopped_until).filter(|&it| it > self.now)) {
            if process.wake_at.replace(end) != Some(end) {
                self.event_queue.push(end, Event::Wake(pid));
            }
        } else if !std::mem::replace(&mut process.is_ready, true) {
            self.ready.push(pid);
        }
    }

    fn steal(&mut self, pid: Pid, thief: Thief) {
        let span = self.dice.span(thief.longest / 6, thief.longest);
        let process = &mut self.processes[pid];
        process.stopped_until = self.now + span;
        process.busy_until = process.busy_until.max(self.now) + span;
        let mean = span.div_f64(thief.share) - span;
        let rest = mean * self.dice.within(1..=200) / 100;
        self.event_queue.push(self.now + span + rest, Event::Theft(pid, thief));
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + STEP;
            for (pid, input) in std::mem::take(&mut self.in_flight) {
                self.give(pid, input);
            }
            while let Some((at, event)) = self.event_queue.pop_by(self.now) {
                match event {
                    Event::Wake(pid) if self.processes[pid].wake_at == Some(at) => {
                        self.processes[pid].wake_at = None;
                        self.prod(pid);
                    }
                    Event::Wake(_) => {}
                    Event::Reset(own, peer, connection) => self.reset(own, peer, connection),
                    Event::Arrival(pid, input) => self.give(pid, *input),
                    Event::Theft(pid, thief) => self.steal(pid, thief),
                    Event::Tcp(event) => self.handle_tcp(event),
                    Event::Etcd(client, request) => self.serve_etcd(client, request),
                }
            }
            self.run_ready();
            self.send_written();
        }
    }
}
