//! Machines, their processes, and the queue of what happens next.
//!
//! Invariant: events happen one at a time, in the order of their times and then of their making.

mod clock;
mod etcd;
mod event_queue;
mod limps;
mod machine;
mod network;
mod process;
mod releases;
mod twins;

use std::time::Duration;

use holdfast_block::{ChecksumKey, ClusterId, Time};
use holdfast_manager::api;
use holdfast_map::Endpoint;
use rustc_hash::FxHashMap;

use crate::auditor::Auditor;
use crate::dice::Dice;
use crate::errands::{Answer, ErrandId, Errands};
use crate::excuses::Excuses;
use crate::guest::{Archive, Disk};
use crate::nemesis::{Nemesis, Undo};
use crate::scenario::Scenario;
use crate::trace::trace;
use crate::{Failure, Profile, Tally, Trace};
pub use etcd::{Contents, Fork};
pub use event_queue::EventQueue;
pub use limps::{Limp, Pauses};
pub use machine::{Machine, MachineId, Role, Slot};
pub use network::Wall;
pub use process::{Core, Input, Pid, Process};
pub use releases::{NEW_RELEASE, Upgrade};

pub const CLUSTER: ClusterId = ClusterId(1);
/// Far more than any seed needs. Beyond it, something feeds on itself.
const MAX_EVENTS: u64 = 30_000_000;

#[allow(clippy::large_enum_variant, reason = "nearly every event is a message")]
pub enum Event {
    Run(Pid),
    Mover,
    Network(network::Event),
    Etcd(etcd::Event),
    /// The guests may send a little more.
    Pace,
    Undo(Undo),
    Errand(ErrandId),
}

pub struct World<'a> {
    pub scenario: Scenario,
    pub dice: Dice,
    pub now: Time,
    pub key: ChecksumKey,
    pub machines: Vec<Machine>,
    pub processes: Vec<Process>,
    pub slots: Vec<Slot>,
    /// Servers that are off because they are not in the cluster, yet or any more.
    pub shelved: Vec<MachineId>,
    pub network: network::Network,
    pub etcd: etcd::Etcd,
    pub disks: Vec<Disk>,
    /// Of flushes and FUA writes, while a story is measuring them.
    pub commit_waits: Option<Vec<Duration>>,
    /// The guests of this pool are left out of those.
    pub unmeasured_pool: Option<&'static str>,
    pub archive: Archive,
    pub nemesis: Nemesis,
    pub auditor: Auditor,
    pub excuses: Excuses,
    /// The one call that the story waits for, and its answer.
    pub awaited_call: Option<api::CallId>,
    pub response: Option<Answer>,
    pub errands: Errands,
    pub releases: releases::Releases,
    pub tally: Tally,
    pub trace: Option<Trace<'a>>,
    pub digest: u64,
    pub mover: crate::mover::Mover,
    pub events: u64,
    pids: FxHashMap<Endpoint, Pid>,
    event_queue: EventQueue<Event>,
    failure: Option<Failure>,
    last_number: u64,
}

impl<'a> World<'a> {
    /// Every machine is built and off.
    pub fn new(scenario: Scenario, trace: Option<Trace<'a>>) -> Self {
        let mut dice = Dice::new(!scenario.seed);
        let mut world = Self {
            key: ChecksumKey::new(std::array::from_fn(|_| dice.word() as u8)),
            releases: releases::Releases::new(
                scenario.seed | u64::from(scenario.is_serviced() || scenario.has_moves),
            ),
            scenario,
            dice,
            now: Time(0),
            machines: Vec::new(),
            processes: Vec::new(),
            slots: Vec::new(),
            shelved: Vec::new(),
            network: Default::default(),
            etcd: Default::default(),
            disks: Vec::new(),
            commit_waits: None,
            unmeasured_pool: None,
            archive: Archive::default(),
            nemesis: Nemesis::default(),
            auditor: Auditor::default(),
            excuses: Excuses::default(),
            awaited_call: None,
            response: None,
            errands: Errands::default(),
            tally: Tally::watching(),
            trace,
            digest: 0,
            mover: Default::default(),
            events: 0,
            pids: FxHashMap::default(),
            event_queue: EventQueue::default(),
            failure: None,
            last_number: 0,
        };
        trace!(world, "seed", "{:?}", world.scenario);
        world.build_machines();
        world.after(Duration::ZERO, Event::Pace);
        world
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.event_queue.push(self.now + delay, event);
    }

    /// Never the same twice.
    pub fn fresh_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn elapsed(&self) -> Duration {
        self.now - Time(0)
    }

    /// Ends the run after the current event.
    pub fn fail(&mut self, kind: &str, details: String) {
        let failure = self.failure(kind, details);
        self.failure.get_or_insert(failure);
    }

    pub fn failure(&self, kind: &str, details: String) -> Failure {
        Failure { kind: kind.to_owned(), details: format!("at {:.6?}: {details}", self.elapsed()) }
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Failure> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Asks `done` after every event, and returns whether it agreed within `limit`.
    pub fn run_until(
        &mut self,
        limit: Duration,
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool, Failure> {
        let end = self.now + limit;
        while !done(self) {
            let Some((at, event)) = self.event_queue.pop_by(end) else {
                self.now = end;
                return Ok(false);
            };
            self.now = at;
            self.handle(event);
            self.audit();
            self.step_nemesis();
            if let Some(failure) = self.failure.take() {
                return Err(failure);
            }
        }
        Ok(true)
    }

    fn handle(&mut self, event: Event) {
        self.events += 1;
        self.digest = (self.digest.rotate_left(5) ^ self.now.0).wrapping_mul(0x517c_c1b7_2722_0a95);
        match event {
            Event::Run(pid) => self.wake(pid),
            Event::Network(event) => self.handle_network(event),
            Event::Etcd(event) => self.handle_etcd(event),
            Event::Pace => self.pace_guests(),
            Event::Undo(undo) => self.undo(undo),
            Event::Mover => self.run_mover(),
            Event::Errand(id) => self.run_errand(id),
        }
        if self.events == MAX_EVENTS && self.scenario.profile != Profile::Endurance {
            self.fail("the run does not end", format!("{MAX_EVENTS} events"));
        }
    }

    pub fn into_tally(mut self) -> Tally {
        (0..self.processes.len()).for_each(|pid| self.retire_core(pid));
        self.tally_drives();
        for (excuse, &count) in &self.excuses.used {
            self.tally.add("excused", excuse.name(), count);
        }
        self.tally.add("work", "events", self.events);
        self.tally.virtual_time = self.elapsed();
        self.tally
    }
}
