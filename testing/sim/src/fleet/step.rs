//! Running the processes that have something to do in one step.
//!
//! Invariant: nothing is sent until all of them have run, and then in a fixed order. So they can
//! run on many threads, and a seed still means the same whatever their number.

use std::iter::from_fn;
use std::mem::take;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::Drive;
use holdfast_drive::sim::SimDrive;
use holdfast_gateway::{ClientId, Lane};
use holdfast_manager::{Manager, api, etcd};
use holdfast_map::Endpoint;
use holdfast_replica::{Bay, Shard};
use holdfast_wire::{Node, Outgoing};
use rayon::prelude::*;
use tracing::Dispatch;

use super::guests::Guest;
use super::world::{Event, STEP, World};
use crate::dice::millis;
use crate::world::{Core, Input, Pid};

/// Fewer turns than this are done sooner than other threads could be woken.
const WORTH_THREADS: usize = 16;
/// A timer that is further off than this fires on a whole millisecond, as it does under `epoll`.
/// That gathers the shards' ticks into steps that are worth sharing out.
const COARSE_BEYOND: Duration = millis(5);

/// A process that has been taken out of the world, to run on any thread.
struct Turn {
    pid: Pid,
    core: Movable,
    inbox: Vec<Input>,
}

/// Lanes share the dice, so they stay on the world's own thread.
enum Movable {
    Shard(Box<Shard>, Box<SimDrive>),
    Manager(Box<Manager>),
}

struct Output {
    pid: Pid,
    messages: Vec<Outgoing>,
    requests: Vec<etcd::Request>,
    responses: Vec<(api::CallId, Result<api::Response, api::Error>)>,
    due: Option<Time>,
}

impl Output {
    fn of(pid: Pid, node: &mut dyn Node, due: Option<Time>) -> Self {
        let messages = from_fn(|| node.poll_message()).collect();
        let due = due.into_iter().chain(node.wake_at()).min();
        Self { pid, messages, requests: Vec::new(), responses: Vec::new(), due }
    }
}

impl Turn {
    fn run(&mut self, now: Time, endpoints: &[Endpoint]) -> Output {
        let inbox = take(&mut self.inbox).into_iter();
        match &mut self.core {
            Movable::Shard(shard, drive) => {
                inbox.for_each(|input| input.give_to(&mut **shard, now, |pid| endpoints[pid]));
                let mut completions = Vec::from_iter(from_fn(|| drive.poll(now)));
                loop {
                    completions.drain(..).for_each(|it| shard.handle_completion(now, Bay(0), it));
                    shard.advance(now);
                    from_fn(|| shard.poll_io()).for_each(|(_, it)| drive.submit(now, it));
                    completions.extend(from_fn(|| drive.poll(now)));
                    if completions.is_empty() {
                        break;
                    }
                }
                Output::of(self.pid, &mut **shard, drive.wake_at())
            }
            Movable::Manager(manager) => {
                inbox.for_each(|input| input.give_to_manager(manager, now, |pid| endpoints[pid]));
                manager.advance(now);
                manager.look_here(now);
                let requests = from_fn(|| manager.poll_etcd()).collect();
                let responses = from_fn(|| manager.poll_response()).collect();
                Output { requests, responses, ..Output::of(self.pid, &mut **manager, None) }
            }
        }
    }
}

impl World {
    pub(super) fn run_ready(&mut self) {
        let (mut turns, mut lanes) = (Vec::new(), Vec::new());
        for pid in take(&mut self.ready) {
            let process = &mut self.processes[pid];
            process.is_ready = false;
            let core = match process.core.take() {
                Some(Core::Shard(shard)) => {
                    Movable::Shard(shard, process.drive.take().expect("a shard has a drive"))
                }
                Some(Core::Manager(manager)) => Movable::Manager(manager),
                Some(Core::Lane(lane)) => {
                    lanes.push((pid, lane));
                    continue;
                }
                None => continue,
            };
            turns.push(Turn { pid, core, inbox: take(&mut process.inbox) });
        }
        let outputs = self.run_side_by_side(&mut turns, lanes);
        for Turn { pid, core, .. } in turns {
            let process = &mut self.processes[pid];
            (process.core, process.drive) = match core {
                Movable::Shard(shard, drive) => (Some(Core::Shard(shard)), Some(drive)),
                Movable::Manager(manager) => (Some(Core::Manager(manager)), None),
            };
        }
        outputs.into_iter().for_each(|output| self.pass_on(output));
    }

    fn run_side_by_side(
        &mut self,
        turns: &mut [Turn],
        lanes: Vec<(Pid, Box<Lane>)>,
    ) -> Vec<Output> {
        let (now, endpoints) = (self.now, self.endpoints.clone());
        let run_lanes =
            || Vec::from_iter(lanes.into_iter().map(|(pid, it)| self.run_lane(pid, it)));
        let mut outputs = Vec::new();
        let mut of_lanes = if turns.len() < WORTH_THREADS {
            outputs.extend(turns.iter_mut().map(|turn| turn.run(now, &endpoints)));
            run_lanes()
        } else {
            let logs = tracing::dispatcher::get_default(Dispatch::clone);
            let run = |turn: &mut Turn| {
                tracing::dispatcher::with_default(&logs, || turn.run(now, &endpoints))
            };
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| turns.par_iter_mut().map(run).collect_into_vec(&mut outputs));
                run_lanes()
            })
        };
        outputs.append(&mut of_lanes);
        outputs
    }

    fn pass_on(&mut self, Output { pid, messages, requests, responses, due }: Output) {
        let rounded = |at: Time| match at - self.now > COARSE_BEYOND {
            true => Time(at.0.next_multiple_of(1_000_000)),
            false => at.max(self.now + STEP),
        };
        let (due, process) = (due.map(rounded), &mut self.processes[pid]);
        if let Some(at) = due.filter(|&at| process.wake_at.is_none_or(|next| at < next)) {
            process.wake_at = Some(at);
            self.event_queue.push(at, Event::Wake(pid));
        }
        messages.into_iter().for_each(|outgoing| self.send(pid, outgoing));
        requests.into_iter().for_each(|request| self.ask_etcd(pid, request));
        self.responses.extend(responses);
    }

    fn run_lane(&mut self, pid: Pid, mut lane: Box<Lane>) -> Output {
        for input in take(&mut self.processes[pid].inbox) {
            input.give_to(&mut *lane, self.now, |pid| self.endpoints[pid]);
        }
        let due = self.run_guests(pid, &mut lane);
        let output = Output::of(pid, &mut *lane, due);
        self.processes[pid].core = Some(Core::Lane(lane));
        output
    }

    fn run_guests(&mut self, pid: Pid, lane: &mut Lane) -> Option<Time> {
        let Self { now, mood, dice, processes, .. } = self;
        let guests = &mut processes[pid].guests;
        let mut due = guests.iter_mut().filter_map(|it| it.act(*now, *mood, lane, dice)).min();
        lane.advance(*now);
        while let Some(event) = lane.poll_event() {
            if let holdfast_gateway::Event::Attached(volume) = event {
                guests.push(Guest::connect(lane, ClientId(guests.len() as u64), volume.id));
            } else if let holdfast_gateway::Event::Verdict(client, verdict) = event {
                guests[client.0 as usize].verdict = Some(verdict);
                due = Some(*now);
            }
        }
        while let Some(done) = lane.poll_completion() {
            done.receipt.into_iter().for_each(|it| lane.confirm_delivery(it));
            let guest = &mut guests[done.client.0 as usize];
            guest.handle(*now, *mood, done, dice);
            due = Some(due.map_or(guest.due, |other| other.min(guest.due)));
        }
        due
    }
}
