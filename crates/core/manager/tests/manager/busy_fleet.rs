//! A fleet in which every volume is being written, as one manager hears it.
//!
//! Invariant: it sends what real servers and gateways would each second, as bytes. It has no sockets or TLS.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_block::{Epoch, LayerId};
use holdfast_manager::api::{Attach, Request, Response, VolumeInfo};
use holdfast_map::{AttachmentId, Endpoint, LaneId, Move, Proposal, RackId};
use holdfast_wire::control::{
    CopyState, FromManager, GatewayInfo, LaneReport, Report, Sequel, ToManager, VolumeReport,
    VolumeState, pause_between_whole_reports,
};
use holdfast_wire::lateness::{Lateness, LatenessReport};
use holdfast_wire::usage::{GroupUsage, LayerUsage};

use crate::server::proposing;
use crate::volumes::{lane, volume_report};
use crate::world::{World, create};

const TICKS_A_SECOND: usize = 100;
const CALLS_AT_ONCE: usize = 1000;

pub struct BusyFleet {
    pub world: World,
    lanes: Vec<Lane>,
    /// For each group.
    layers: Vec<Vec<LayerUsage>>,
    last_reports: BTreeMap<usize, Report>,
    ticks: usize,
}

struct Lane {
    id: LaneId,
    report: LaneReport,
    attachments: Vec<AttachmentId>,
}

fn call_all(world: &mut World, requests: Vec<Request>) -> Vec<VolumeInfo> {
    let mut volumes = Vec::new();
    for some in requests.chunks(CALLS_AT_ONCE) {
        for call in Vec::from_iter(some.iter().map(|it| world.ask(0, it.clone()))) {
            let Ok(Response::Volume(volume)) = world.answer_soon(call) else { panic!() };
            volumes.push(volume);
        }
    }
    volumes
}

impl BusyFleet {
    /// With twelve drives and a gateway for each server.
    pub fn new(servers: usize, volumes: usize) -> Self {
        let mut world = World::new(15, servers, 12);
        world.managers.truncate(1);
        world.script.standbys_report = true;
        world.run_until_healthy(200);
        let name = |number: usize| format!("g{}", number % servers);
        for number in 0..servers {
            let (name, socket_dir, incarnation) = (name(number), "/run".into(), <_>::default());
            let from = Endpoint::Lane(lane(&name));
            let gateway = GatewayInfo { name, host: 1, incarnation, lanes: 1, socket_dir };
            let start =
                ToManager::StartLane { nonce: 1, gateway, receipt: None, old_guests: vec![] };
            world.tell(0, from, start);
        }
        world.run(1);
        call_all(
            &mut world,
            (0..volumes).map(|it| create(&format!("v{it}"), 1 << 36, 1)).collect(),
        );
        let attach = |number| Request::Attach {
            name: format!("v{number}"),
            how: Attach { gateway: Some(name(number)), ..Attach::default() },
        };
        let blank = |it| Lane { id: lane(&name(it)), report: <_>::default(), attachments: vec![] };
        let mut lanes = Vec::from_iter((0..servers).map(blank));
        let mut layers = vec![Vec::new(); world.groups().len()];
        for (number, it) in
            call_all(&mut world, (0..volumes).map(attach).collect()).iter().enumerate()
        {
            lanes[number % servers].report.volumes.push(volume_report(it, VolumeState::Serving));
            let (volume, layer) = (it.id, LayerId(0));
            for group in &it.groups {
                layers[group.0 as usize].push(LayerUsage {
                    volume,
                    layer,
                    data_blocks: 0,
                    covered_blocks: 0,
                });
            }
        }
        world.script.nobody_reports = true;
        let mut fleet = Self { world, lanes, layers, last_reports: BTreeMap::new(), ticks: 0 };
        fleet.run(TICKS_A_SECOND * 2);
        fleet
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
                let is_whole = self.is_due_whole(index);
                let report = &self.lanes[index].report;
                let sequel = Sequel { number: 0, follows: (!is_whole).then_some(0) }.into();
                let mut report = LaneReport { sequel, ..report.clone() };
                report.volumes.retain(|_| is_whole);
                self.tell(Endpoint::Lane(self.lanes[index].id), ToManager::LaneReport(report));
            }
            self.world.tick();
            self.take_grants();
        }
    }

    fn is_due_whole(&self, index: usize) -> bool {
        let pause = pause_between_whole_reports(self.layers.len() as u32).as_secs() as usize + 1;
        self.ticks <= TICKS_A_SECOND || (self.ticks / TICKS_A_SECOND + index).is_multiple_of(pause)
    }

    fn take_grants(&mut self) {
        for (to, message) in std::mem::take(&mut self.world.to_lanes) {
            let FromManager::Grants { receipt, grants, .. } = message else { continue };
            let lane = self.lanes.iter_mut().find(|it| it.id == to).unwrap();
            (lane.report.revision, lane.report.receipt) = (receipt.version.revision, Some(receipt));
            if grants.len() == lane.report.volumes.len() {
                lane.attachments = grants.iter().map(|it| it.attachment).collect();
            }
        }
    }

    fn report_shard(&mut self, index: usize, mut report: Report) {
        let (server, writes) = (&self.world.servers[index], self.ticks as u64);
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
            let Lane { id, report, attachments } = &self.lanes[index];
            let step = Some(Move::Admit { id: attachments[place], ticket: 1 });
            let volumes = vec![VolumeReport { step, ..report.volumes[place].clone() }];
            let sequel = Sequel { number: 0, follows: Some(0) }.into();
            let report = LaneReport { volumes, sequel, ..report.clone() };
            self.tell(Endpoint::Lane(*id), ToManager::LaneReport(report));
        }
        self.run(5);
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

#[inline(never)]
fn decode(bytes: &[u8]) -> ToManager {
    postcard::from_bytes(bytes).unwrap()
}

#[test]
#[ignore = "a benchmark, which takes minutes"]
fn time_a_manager_of_300_servers() {
    let mut fleet = BusyFleet::new(300, 40_000);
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
    time("settling", &|it| it.run(10 * TICKS_A_SECOND));
    time("writing", &|it| it.run(20 * TICKS_A_SECOND));
    time("a status each second", &|fleet| {
        for _ in 0..10 {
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
