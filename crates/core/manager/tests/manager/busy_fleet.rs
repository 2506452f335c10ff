//! A fleet in which every volume is being written, as one manager hears it.
//!
//! Invariant: it sends what real servers and gateways would each second, as bytes. It has no sockets or TLS.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_block::{Epoch, GroupId, LayerId};
use holdfast_manager::api::{self, Attach, NewVolume, Place, PlaceKind, Request, Response};
use holdfast_map::{AttachmentId, Endpoint, Grant, LaneId, Move, Proposal, RackId};
use holdfast_wire::Node;
use holdfast_wire::control::{
    CopyState, FromManager, GatewayInfo, LaneReport, Parents, Report, Sequel, ToManager,
    VolumeReport, VolumeState, pause_between_whole_reports,
};
use holdfast_wire::lateness::{Lateness, LatenessReport};
use holdfast_wire::slow_commits::{Causes, SlowCommit};
use holdfast_wire::usage::{GroupUsage, LayerUsage};

use crate::pools::add_pool;
use crate::server::proposing;
use crate::volumes::lane;
use crate::world::World;

const TICKS_A_SECOND: usize = 100;
const RACKS: usize = 15;

pub struct BusyFleet {
    pub world: World,
    /// None, if there is only the default one.
    pools: Vec<&'static str>,
    lanes: Vec<Lane>,
    /// For each group.
    layers: Vec<Vec<LayerUsage>>,
    last_reports: BTreeMap<usize, Report>,
    ticks: usize,
    is_written: bool,
}

struct Lane {
    id: LaneId,
    report: LaneReport,
    attachments: Vec<AttachmentId>,
    first_groups: Vec<GroupId>,
    /// The tick in which it last got a volume.
    changed_in: usize,
}

impl BusyFleet {
    /// With twelve drives and a gateway for each server, dealt out as `scripts/many-machines` does. It has no volumes.
    pub fn new(servers: usize, pools: usize) -> Self {
        let mut world = World::new(RACKS, servers, 12);
        world.managers.truncate(1);
        world.script.standbys_report = true;
        let pools =
            Vec::from_iter((0..pools).filter(|_| pools > 1).map(|it| &*format!("p{it}").leak()));
        for (number, server) in world.servers.iter_mut().enumerate() {
            server.rack = format!("rack{}", number / pools.len().max(1) % RACKS);
            for bay in &mut server.bays {
                bay.pool = pools.iter().cycle().nth(number).unwrap_or(&"");
            }
        }
        world.run(2);
        for name in &pools {
            add_pool(&mut world, name, "nvme").unwrap();
        }
        world.run_until_healthy(200);
        let lanes = (0..servers).map(|number| {
            let (name, socket_dir, incarnation) =
                (format!("g{number}"), "/run".into(), <_>::default());
            let id = lane(&name);
            let gateway = GatewayInfo { name, host: 1, incarnation, lanes: 1, socket_dir };
            let start =
                ToManager::StartLane { nonce: 1, gateway, receipt: None, old_guests: vec![] };
            world.tell(0, Endpoint::Lane(id), start);
            Lane {
                id,
                report: <_>::default(),
                attachments: vec![],
                first_groups: vec![],
                changed_in: 0,
            }
        });
        let lanes = lanes.collect();
        world.run(5);
        (world.script.nobody_reports, world.managers[0].is_prompt) = (true, true);
        let layers = vec![Vec::new(); world.groups().len()];
        let last_reports = BTreeMap::new();
        let mut fleet =
            Self { world, pools, lanes, layers, last_reports, ticks: 0, is_written: false };
        fleet.run(TICKS_A_SECOND * 2);
        fleet
    }

    /// Two callers for each gateway make the calls of `volume create` and `volume attach`, one after another.
    pub fn make_volumes(&mut self, volumes: usize) {
        let callers = self.lanes.len() * 2;
        let mut all = Vec::from_iter((0..callers.min(volumes)).map(|it| (it, 0, self.ask(it, 0))));
        while !all.is_empty() {
            self.run(1);
            all.retain_mut(|(number, step, call)| {
                let Some(answer) = self.world.answer_if_given(*call) else { return true };
                (*number, *step) = match (*step, answer.unwrap()) {
                    (4, Response::Volume(it)) if it.state == api::VolumeState::Serving => {
                        for group in &it.groups {
                            let (volume, layer) = (it.id, LayerId(0));
                            let usage =
                                LayerUsage { volume, layer, data_blocks: 0, covered_blocks: 0 };
                            self.layers[group.0 as usize].push(usage);
                        }
                        (*number + callers, 0)
                    }
                    (step, _) => (*number, 4.min(step + 1)),
                };
                *number < volumes && {
                    *call = self.ask(*number, *step);
                    true
                }
            });
        }
    }

    fn ask(&mut self, volume: usize, step: usize) -> u64 {
        let (name, index) = (format!("v{volume}"), volume % self.lanes.len());
        let gateway = Some(format!("g{index}"));
        let request = match step {
            0 | 2 => Request::ShowRevision,
            1 => Request::Create(NewVolume {
                name,
                size_bytes: (50 + volume as u64 * 7919 % 451) << 30,
                hypervisor: gateway,
                pool: self.pools.iter().cycle().nth(index).map(ToString::to_string),
                ..NewVolume::default()
            }),
            3 => Request::Attach { name, how: Attach { gateway, ..Attach::default() } },
            _ => Request::Show { name },
        };
        let began = Instant::now();
        let call = self.world.ask(0, request);
        self.world.managers[0].core.advance(self.world.now);
        self.world.managers[0].work.add(began);
        call
    }

    fn tell(&mut self, from: Endpoint, message: ToManager) {
        let (bytes, began) = (postcard::to_stdvec(&message).unwrap(), Instant::now());
        let message = decode(&bytes);
        self.world.managers[0].work.add(began);
        self.world.tell(0, from, message);
    }

    pub fn run(&mut self, ticks: usize) {
        let working = BTreeSet::from_iter(self.world.servers.iter().flat_map(|it| it.working()));
        for _ in 0..ticks {
            self.ticks += 1;
            for index in (self.ticks % TICKS_A_SECOND..self.lanes.len()).step_by(TICKS_A_SECOND) {
                if self.world.servers[index].up {
                    self.report_shard(
                        index,
                        self.world.servers[index].report(&working, &self.world.script),
                    );
                }
                self.report_lane(index);
            }
            self.world.tick();
            self.take_grants();
        }
    }

    fn is_due_whole(&self, index: usize) -> bool {
        let pause = pause_between_whole_reports(self.layers.len() as u32).as_secs() as usize + 1;
        self.ticks <= TICKS_A_SECOND || (self.ticks / TICKS_A_SECOND + index).is_multiple_of(pause)
    }

    /// The regular report. A new slow commit comes as seldom as a record does.
    fn report_lane(&mut self, index: usize) {
        let Lane { id, report, changed_in, .. } = &self.lanes[index];
        let is_whole = self.is_due_whole(index) || self.ticks < changed_in + 3 * TICKS_A_SECOND;
        let sequel = Sequel { number: 0, follows: (!is_whole).then_some(0) }.into();
        let mut report = LaneReport { sequel, ..report.clone() };
        let causes = Causes { network: self.ticks as u32, ..Causes::default() };
        let slow = report.volumes.iter().skip(self.ticks / TICKS_A_SECOND % 4).step_by(4);
        let slow =
            slow.filter(|_| self.is_written).map(|it| (it.volume, SlowCommit { ended: 0, causes }));
        report.traffic.slow_commits = slow.collect();
        report.volumes.retain(|_| is_whole);
        self.tell(Endpoint::Lane(*id), ToManager::LaneReport(report));
    }

    fn take_grants(&mut self) {
        for (to, message) in std::mem::take(&mut self.world.to_lanes) {
            let began = Instant::now();
            drop(postcard::to_stdvec(&message));
            self.world.managers[0].work.add(began);
            let FromManager::Grants { receipt, grants, .. } = message else { continue };
            let lane = self.lanes.iter_mut().find(|it| it.id == to).unwrap();
            (lane.report.revision, lane.report.receipt) = (receipt.version.revision, Some(receipt));
            let known = lane.report.volumes.len();
            for grant in &grants {
                if !lane.attachments.contains(&grant.attachment) {
                    lane.attachments.push(grant.attachment);
                    lane.report.volumes.push(serving(grant));
                    lane.first_groups.push(grant.volume.groups[0]);
                    lane.changed_in = self.ticks;
                }
            }
            let sequel = Sequel { number: 0, follows: Some(0) }.into();
            let volumes = lane.report.volumes[known..].to_vec();
            let report = LaneReport { volumes, sequel, lost_groups: vec![], ..lane.report.clone() };
            self.tell(Endpoint::Lane(to), ToManager::LaneReport(report));
        }
    }

    fn report_shard(&mut self, index: usize, mut report: Report) {
        let (server, writes) =
            (&self.world.servers[index], if self.is_written { self.ticks as u64 } else { 1 });
        let mut lateness = LatenessReport::empty(RackId::named(&server.rack));
        let (mut usages, mut timed) = (Vec::new(), BTreeSet::new());
        for bay in &mut report.drives {
            for copy in bay.copies.iter_mut().filter(|it| it.state != CopyState::StandingBy) {
                let record = &server.routes[&copy.group].record;
                (copy.head, copy.blocks) =
                    (Epoch { config: record.config, round: 1 }.at(writes), 10_000 + writes / 100);
                if copy.state == CopyState::Serving {
                    bay.marks.raise(record, copy.head);
                    timed.extend(record.counted());
                    let mut layers = self.layers[copy.group.0 as usize].clone();
                    layers.iter_mut().for_each(|it| it.data_blocks = writes);
                    usages.push(GroupUsage { group: copy.group, layers });
                }
            }
        }
        let usual = Lateness { operations: 500, blocks: 500, ..Lateness::default() };
        lateness.drives.extend(timed.into_iter().map(|it| (it, usual)));
        let (from, is_whole) = (Endpoint::Shard(server.id), self.is_due_whole(index));
        let last = self.last_reports.insert(index, report.clone()).filter(|_| !is_whole);
        if let Some(mut changes) = last.and_then(|it| report.changes_since(&it)) {
            changes.drives.iter_mut().zip(report.drives).for_each(|(it, all)| it.marks = all.marks);
            (report, usages) = (changes, Vec::new());
        }
        for message in
            [ToManager::Report(report), ToManager::Lateness(lateness), ToManager::Usage(usages)]
        {
            self.tell(from, message);
        }
    }

    /// Each lane admits one client, to the volume at this place among its own.
    pub fn open_clients(&mut self, place: usize) {
        for index in 0..self.lanes.len() {
            let Lane { id, report, attachments, .. } = &self.lanes[index];
            let step = Some(Move::Admit { id: attachments[place], ticket: 1 });
            let volumes = vec![VolumeReport { step, ..report.volumes[place].clone() }];
            let sequel = Sequel { number: 0, follows: Some(0) }.into();
            let report = LaneReport { volumes, sequel, ..report.clone() };
            self.tell(Endpoint::Lane(*id), ToManager::LaneReport(report));
        }
        self.run(5);
    }

    /// As in an overload, each lane says that it cannot find the first group of each of its volumes.
    pub fn lose_groups(&mut self, ticks: usize) {
        for lane in &mut self.lanes {
            lane.report.lost_groups.clone_from(&lane.first_groups);
        }
        self.run(ticks);
        self.lanes.iter_mut().for_each(|it| it.report.lost_groups.clear());
    }

    /// Every group with a copy there proposes to drop it.
    pub fn fail_rack(&mut self, rack: &str) {
        self.world.servers.iter_mut().for_each(|it| it.up &= it.rack != rack);
        let working = BTreeSet::from_iter(self.world.servers.iter().flat_map(|it| it.working()));
        for it in self
            .world
            .groups()
            .into_iter()
            .filter(|it| !it.counted().all(|it| working.contains(&it)))
        {
            let counted = Vec::from_iter(it.counted().filter(|it| working.contains(it)));
            let witnesses = it.pure_standbys().filter(|it| working.contains(it)).take(1).collect();
            let (group, config, primary) = (it.id, it.config, counted[0]);
            let from = Endpoint::Shard(self.world.servers[primary.0 as usize / 256].id);
            self.tell(
                from,
                proposing(vec![Proposal {
                    group,
                    config,
                    primary,
                    counted,
                    witnesses,
                    close_vote: false,
                }]),
            );
        }
        self.run(15);
    }
}

fn serving(grant: &Grant) -> VolumeReport {
    VolumeReport {
        serial: 0,
        step: None,
        volume: grant.volume.id,
        generation: grant.generation,
        size_bytes: grant.volume.size_bytes,
        state: VolumeState::Serving,
        clients: 0,
        remote_clients: 0,
        is_writing: false,
        vacated_below: Default::default(),
        left_jointly: None,
        has_two_machines: false.into(),
        parents: Parents::Needed,
        has_opened: Default::default(),
    }
}

#[inline(never)]
fn decode(bytes: &[u8]) -> ToManager {
    postcard::from_bytes(bytes).unwrap()
}

#[test]
#[ignore = "a benchmark, which takes minutes"]
fn time_a_manager_of_300_servers() {
    time_a_manager(1);
}

#[test]
#[ignore = "a benchmark, which takes minutes"]
fn time_a_manager_of_25_pools() {
    time_a_manager(25);
}

fn time_a_manager(pools: usize) {
    let mut fleet = BusyFleet::new(300, pools);
    let mut time = |what: &str, act: &dyn Fn(&mut BusyFleet)| {
        println!("{what}...");
        let began = fleet.world.now;
        fleet.world.managers[0].work = Default::default();
        act(&mut fleet);
        let (lasted, work) = (fleet.world.now - began, &fleet.world.managers[0].work);
        println!(
            "  {lasted:?}: it worked for {} ms, {} at a stretch, and {} aside",
            work.total.as_millis(),
            work.longest.as_millis(),
            work.aside.as_millis()
        );
    };
    time("creating and attaching", &|it| it.make_volumes(40_000));
    time("settling", &|fleet| {
        fleet.is_written = true;
        fleet.run(10 * TICKS_A_SECOND);
    });
    time("writing", &|it| it.run(10 * TICKS_A_SECOND));
    time("every volume waiting", &|it| it.lose_groups(10 * TICKS_A_SECOND));
    time("a status each second", &|fleet| {
        for _ in 0..4 {
            let call = fleet.world.ask(0, Request::Status { fresh: false });
            fleet.run(TICKS_A_SECOND);
            assert!(
                matches!(fleet.world.answer_soon(call), Ok(Response::Status(it)) if it.healthy)
            );
        }
    });
    time("opening every volume", &|fleet| (0..133).for_each(|it| fleet.open_clients(it)));
    time("a rack's failover", &|it| it.fail_rack("rack3"));
    time("writing without the rack", &|it| it.run(10 * TICKS_A_SECOND));
    time("rebuilding it, with no copy ever finished", &|fleet| {
        let place = Place { kind: PlaceKind::Rack, name: "rack3".into() };
        let call = fleet.world.ask(0, Request::Drain { place });
        fleet.run(10 * TICKS_A_SECOND);
        fleet.world.answer_soon(call).unwrap();
    });
}

/// The time that a manager's deciding thread would have run.
#[derive(Default)]
pub struct Work {
    total: Duration,
    longest: Duration,
    /// On its other thread.
    pub aside: Duration,
}

impl Work {
    pub fn add(&mut self, began: Instant) {
        let took = began.elapsed();
        (self.total, self.longest) = (self.total + took, self.longest.max(took));
    }
}
