//! Carries messages between the managers, etcd and the servers, in steps of virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use holdfast_block::{DriveId, Time};
use holdfast_manager::api::{self, NewVolume, Request, Response, Status, VolumeInfo};
use holdfast_manager::etcd::{self, Event, Revision};
use holdfast_manager::{Config, Look, Manager};
use holdfast_map::{Endpoint, GroupRecord, LaneId, ManagerId, PermitKey};
use holdfast_wire::control::{DriveReport, FromManager, Report, ToManager};
use holdfast_wire::notice::Serial;
use holdfast_wire::{Message, Node};

use crate::busy_fleet::Work;
use crate::catalogs::Catalogs;
use crate::etcd::Etcd;
use crate::server::{Script, Server};

const TICK: Duration = Duration::from_millis(10);
pub const GRACE_S: u64 = 60;

thread_local! {
    /// So that no two managers of a test have the same entropy.
    static SEATS_MADE: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

pub struct ManagerNode {
    pub core: Manager,
    /// The last revision that its watch has delivered.
    watched: Option<Revision>,
    /// Until the next load.
    pub watch_stalled: bool,
    pub cut_from_etcd: bool,
    /// An etcd of its own, which it uses in place of the world's.
    pub fork: Option<Etcd>,
    /// It uses the last manager's.
    pub shares_the_fork: bool,
    /// Transactions take effect, but it is told that they failed.
    pub answers_lost: u32,
    /// While there is a list, its transactions that write wait in that.
    pub held_edits: Option<Vec<etcd::Request>>,
    released_edits: Vec<etcd::Request>,
    /// While there is a list, its map after each revision is added to that.
    pub commits: Option<Vec<Commit>>,
    /// The servers that it cannot hear.
    pub deaf_to: BTreeSet<usize>,
    /// Those servers do not hear it either.
    pub is_walled_off: bool,
    /// The other managers get no testimony from it.
    pub is_mute: bool,
    /// It is so busy that it acts only once in so many ticks.
    pub ticks_per_turn: usize,
    pub work: Work,
    /// It also takes a turn after each message, as one does that has time to spare.
    pub is_prompt: bool,
    /// It is handed back in the next turn, or as soon after that as `holds_looks` is off.
    look: Option<Look>,
    pub holds_looks: bool,
    /// By the looks that have been handed back.
    pub records_read_aside: u64,
    /// From each server. It is told only changes from then on, so every test shows that it passes nothing over.
    last_reports: BTreeMap<Endpoint, Report>,
    has_read_its_file: bool,
}

#[derive(Default)]
pub struct Commit {
    pub revision: Revision,
    pub volumes: Vec<VolumeInfo>,
    pub projects: Vec<api::ProjectInfo>,
}

pub struct World {
    pub now: Time,
    pub etcd: Etcd,
    pub managers: Vec<ManagerNode>,
    pub servers: Vec<Server>,
    pub script: Script,
    pub catalogs: Catalogs,
    pub to_lanes: Vec<(LaneId, FromManager)>,
    /// The managers that have answered a ping.
    pub pongs: BTreeSet<usize>,
    /// The servers from this one on do not hear the others, and nor do the fork's managers.
    pub wall: Option<usize>,
    responses: BTreeMap<u64, Result<Response, api::Error>>,
    cluster_files: BTreeMap<usize, Vec<usize>>,
    ticks: usize,
    calls: u64,
}

impl ManagerNode {
    pub fn new(now: Time) -> Self {
        Self::with(now, Config::default())
    }

    pub fn with(now: Time, config: Config) -> Self {
        let entropy = SEATS_MADE.replace(SEATS_MADE.get() + 1) << 32;
        let config = Config { rebuild_grace: Duration::from_secs(GRACE_S), ..config };
        Self {
            core: Manager::new(now, config, PermitKey::new([7; 32]), entropy),
            watched: None,
            watch_stalled: false,
            cut_from_etcd: false,
            fork: None,
            shares_the_fork: false,
            answers_lost: 0,
            held_edits: None,
            commits: None,
            released_edits: Vec::new(),
            deaf_to: BTreeSet::new(),
            is_walled_off: false,
            is_mute: false,
            ticks_per_turn: 1,
            work: Work::default(),
            is_prompt: false,
            look: None,
            holds_looks: false,
            records_read_aside: 0,
            last_reports: BTreeMap::new(),
            has_read_its_file: false,
        }
    }

    fn hear(&mut self, now: Time, from: Endpoint, message: Message) {
        self.timed(|it| it.handle_message(now, from, message));
        if self.is_prompt {
            self.timed(|it| it.advance(now));
        }
    }

    fn hear_report(&mut self, now: Time, from: Endpoint, mut report: Report) {
        report.drives.iter_mut().for_each(|it| it.copies.sort_by_key(|it| it.group));
        let sizes = |it: &Report| {
            let copies = it.drives.iter().flat_map(|it: &DriveReport| &it.copies);
            Vec::from_iter(copies.map(|it| (it.head, it.blocks)))
        };
        let last = self.last_reports.insert(from, report.clone());
        let last = last.filter(|it| sizes(it) == sizes(&report));
        if let Some(mut changes) = last.and_then(|it| report.changes_since(&it)) {
            changes.drives.iter_mut().zip(report.drives).for_each(|(it, all)| it.marks = all.marks);
            report = changes;
        }
        self.hear(now, from, Message::ToManager(ToManager::Report(report)));
    }

    fn take_turn(&mut self, now: Time) {
        if let Some(look) = self.look.take_if(|_| !self.holds_looks) {
            let began = Instant::now();
            let findings = look.take();
            self.work.aside += began.elapsed();
            self.records_read_aside += findings.records_read;
            self.timed(|it| it.handle_findings(now, findings));
        }
        let mut look = None;
        self.timed(|it| {
            it.advance(now);
            look = it.poll_look(now);
        });
        self.look = self.look.take().or(look);
    }

    fn timed(&mut self, act: impl FnOnce(&mut Manager)) {
        let began = Instant::now();
        act(&mut self.core);
        self.work.add(began);
    }

    fn hear_etcd(&mut self, now: Time, event: Event) {
        self.timed(|it| it.handle_etcd(now, event));
    }

    fn exchange(&mut self, now: Time, etcd: &mut Etcd) {
        while let Some(request) = self.released_edits.pop().or_else(|| self.core.poll_etcd()) {
            if let Some(held) = &mut self.held_edits
                && matches!(&request, etcd::Request::Transact { swaps, .. } if !swaps.is_empty())
            {
                held.push(request);
                continue;
            }
            let event = match request {
                _ if self.cut_from_etcd => continue,
                etcd::Request::Load { id } => {
                    (self.watched, self.watch_stalled) = (Some(etcd.revision()), false);
                    etcd.snapshot(id)
                }
                etcd::Request::Transact { id, requires, .. } if !etcd.has(&requires) => {
                    Event::Diverged { id }
                }
                etcd::Request::Transact { id, swaps, .. } => {
                    // The runtime may send it to two members.
                    etcd.transact(&swaps);
                    etcd.transact(&etcd::attempt(&swaps, 1));
                    let lost = self.answers_lost > 0 && !swaps.is_empty();
                    self.answers_lost -= u32::from(lost);
                    let revision = etcd.revision();
                    if lost { Event::Failed { id } } else { Event::Done { id, revision } }
                }
            };
            self.hear_etcd(now, event);
        }
        let flowing = !self.watch_stalled && !self.cut_from_etcd;
        while let Some(watched) =
            self.watched.as_mut().filter(|at| flowing && **at < etcd.revision())
        {
            *watched += 1;
            let revision = *watched;
            self.hear_etcd(now, etcd.change(revision));
            if let Some(commits) = &mut self.commits {
                let (volumes, projects) = (self.core.volumes(now), self.core.projects(now));
                commits.push(Commit { revision, volumes, projects });
            }
        }
    }
}

impl World {
    /// Server `n` is in rack `n % racks`.
    pub fn new(racks: usize, servers: usize, drives_per_server: u64) -> Self {
        Self {
            now: Time(0),
            etcd: Etcd::default(),
            managers: (0..3).map(|_| ManagerNode::new(Time(0))).collect(),
            servers: (0..servers).map(|n| Server::new(n, n % racks, drives_per_server)).collect(),
            script: Script::default(),
            catalogs: Catalogs::default(),
            to_lanes: Vec::new(),
            pongs: BTreeSet::new(),
            wall: None,
            responses: BTreeMap::new(),
            cluster_files: BTreeMap::new(),
            ticks: 0,
            calls: 0,
        }
    }

    pub fn healthy(racks: usize, servers: usize, drives_per_server: u64) -> Self {
        let mut world = Self::new(racks, servers, drives_per_server);
        world.run_until_healthy(20);
        world
    }

    pub fn run(&mut self, seconds: u64) {
        (0..seconds * 100).for_each(|_| self.tick());
        self.managers[0].core.assert_indexes_are_right();
    }

    pub fn run_until_healthy(&mut self, seconds: u64) {
        let deadline = self.now + Duration::from_secs(seconds);
        while !self.status(0).healthy {
            assert!(self.now < deadline, "{:#?}", self.status(0).problems);
        }
    }

    pub fn tick(&mut self) {
        self.now = self.now + TICK;
        self.ticks += 1;
        for (own, machines) in self.cluster_files.clone() {
            if self.managers.get(own).is_some_and(|it| !it.has_read_its_file) {
                self.list_managers(own, &machines);
            }
        }
        let (near, far) = self.servers.split_at(self.wall.unwrap_or(0));
        let sides = [near, far].map(|it| BTreeSet::from_iter(it.iter().flat_map(Server::working)));
        for index in 0..self.servers.len() {
            let working = &sides[usize::from(Some(index) >= self.wall)];
            let (server, phase) = (&mut self.servers[index], self.ticks + index);
            if !server.up || self.script.nobody_reports || !phase.is_multiple_of(50) {
                continue;
            }
            let from = Endpoint::Shard(server.id);
            let report = server.report(working, &self.script);
            let (requests, nodes) = (server.requests(working, &self.script), self.managers.len());
            for (number, node) in self.managers.iter_mut().enumerate() {
                let is_its_turn = (phase / 50 + index) % nodes == number;
                let asked = (requests.iter())
                    .filter(|it| is_its_turn || matches!(it, ToManager::AskToEndorse(_)));
                let is_heard = !node.deaf_to.contains(&index);
                for message in asked.filter(|_| is_heard) {
                    node.hear(self.now, from, Message::ToManager(message.clone()));
                }
                if is_heard {
                    node.hear_report(self.now, from, report.clone());
                }
            }
        }
        // All plan before any is heard by etcd, so that they collide.
        let has_turn = |node: &&mut ManagerNode| self.ticks.is_multiple_of(node.ticks_per_turn);
        self.managers.iter_mut().filter(has_turn).for_each(|node| node.take_turn(self.now));
        for number in 0..self.managers.len() {
            let owner = if self.managers[number].shares_the_fork { 2 } else { number };
            let mut fork = self.managers[owner].fork.take();
            self.managers[number].exchange(self.now, fork.as_mut().unwrap_or(&mut self.etcd));
            self.managers[owner].fork = fork;
            self.deliver(number);
        }
    }

    fn deliver(&mut self, number: usize) {
        let managers = self.managers.len();
        let node = &mut self.managers[number];
        self.responses.extend(std::iter::from_fn(|| node.core.poll_response()));
        let mut to_managers = Vec::new();
        while let Some(outgoing) = node.core.poll_message() {
            let server = self
                .servers
                .iter_mut()
                .enumerate()
                .find(|it| Endpoint::Shard(it.1.id) == outgoing.to);
            let server = server
                .filter(|it| !(node.is_walled_off && node.deaf_to.contains(&it.0)))
                .map(|it| it.1);
            match (outgoing.to, server.filter(|server| server.up), outgoing.message) {
                (_, _, Message::Pong { .. }) => drop(self.pongs.insert(number)),
                (Endpoint::Manager(to), _, message) => to_managers.push((to.0.into(), message)),
                (Endpoint::Lane(lane), _, Message::FromManager(m)) => self.to_lanes.push((lane, m)),
                (from, Some(server), Message::FromManager(message)) => {
                    server.take_embargo(&message);
                    server.note_sender(number, managers, &message);
                    let saved = self.catalogs.hear(server, &message);

                    for answer in saved.into_iter().chain(server.hear(message)) {
                        node.hear(self.now, from, Message::ToManager(answer));
                    }
                }
                (from, Some(_), Message::Ping { sent }) => {
                    node.last_reports.remove(&from);
                    node.hear(self.now, from, Message::Pong { sent });
                }
                _ => {}
            }
        }
        for (to, message) in to_managers {
            self.pass_between_managers(number, to, message);
        }
    }

    /// From now on the managers ask each other for their testimonies.
    pub fn introduce_managers(&mut self) {
        (0..self.managers.len()).for_each(|own| self.list_managers(own, &[0, 1, 2]));
        self.run(1);
    }

    /// Gives one manager another cluster file, which outlasts its restarts. The last digit of each
    /// machine is its manager's index.
    pub fn list_managers(&mut self, own: usize, machines: &[usize]) {
        let all = machines.iter().map(|&it| (it % 10, format!("manager{it}")));
        self.managers[own].core.expect_managers(own, all);
        self.managers[own].has_read_its_file = true;
        self.cluster_files.insert(own, machines.to_vec());
    }

    fn pass_between_managers(&mut self, from: usize, to: usize, message: Message) {
        if to >= self.managers.len() {
            return;
        }
        let is_beyond = |it: usize| it == 2 || self.managers[it].shares_the_fork;
        let is_parted = self.wall.is_some() && is_beyond(from) != is_beyond(to);
        let is_muted = self.managers[from].is_mute && matches!(message, Message::Testimony { .. });
        if !is_parted && !is_muted {
            self.managers[to].hear(self.now, Endpoint::Manager(ManagerId(from as u16)), message);
        }
    }

    pub fn tell(&mut self, manager: usize, from: Endpoint, message: ToManager) {
        if matches!(message, ToManager::Report(_)) {
            self.managers[manager].last_reports.remove(&from);
        }
        self.managers[manager].hear(self.now, from, Message::ToManager(message));
    }

    pub fn ask(&mut self, manager: usize, request: Request) -> u64 {
        self.calls += 1;
        self.managers[manager].core.handle_call(self.now, self.calls, request);
        self.calls
    }

    /// For a caller that saw the map at revision `seen`.
    pub fn call_as_of(
        &mut self,
        manager: usize,
        request: Request,
        seen: Revision,
    ) -> Result<Response, api::Error> {
        let call = self.ask_as_of(manager, request, seen);
        self.answer(call)
    }

    pub fn ask_as_of(&mut self, manager: usize, request: Request, seen: Revision) -> u64 {
        self.calls += 1;
        self.managers[manager].core.handle_call_as_of(self.now, self.calls, request, Some(seen));
        self.calls
    }

    #[track_caller]
    pub fn release_edits(&mut self, manager: usize) {
        let node = &mut self.managers[manager];
        node.released_edits = node.held_edits.take().unwrap();
        assert!(!node.released_edits.is_empty(), "no edit was held");
    }

    /// With a credential that is confined to the project with this id.
    pub fn call_within(&mut self, project: &str, request: Request) -> Result<Response, api::Error> {
        self.calls += 1;
        let caller =
            api::Caller { serials: [1, 2].map(Serial).into(), project: Some(project.to_owned()) };
        self.managers[0].core.handle_call_by(self.now, self.calls, request, None, Some(caller));
        self.answer(self.calls)
    }

    pub fn answer_if_given(&mut self, call: u64) -> Option<Result<Response, api::Error>> {
        self.responses.remove(&call)
    }

    /// Takes no time if the call has been answered already.
    pub fn answer_soon(&mut self, call: u64) -> Result<Response, api::Error> {
        self.responses.remove(&call).unwrap_or_else(|| self.answer(call))
    }

    pub fn answer(&mut self, call: u64) -> Result<Response, api::Error> {
        for _ in 0..1000 {
            self.tick();
            if let Some(response) = self.responses.remove(&call) {
                return response;
            }
        }
        panic!("the call was never answered");
    }

    pub fn call(&mut self, manager: usize, request: Request) -> Result<Response, api::Error> {
        let call = self.ask(manager, request);
        self.answer(call)
    }

    pub fn volume(&mut self, manager: usize, request: Request) -> VolumeInfo {
        match self.call(manager, request) {
            Ok(Response::Volume(volume)) => volume,
            other => panic!("{other:?}"),
        }
    }

    pub fn status(&mut self, manager: usize) -> Status {
        match self.call(manager, Request::Status { fresh: true }) {
            Ok(Response::Status(status)) => *status,
            other => panic!("{other:?}"),
        }
    }

    pub fn groups(&self) -> Vec<GroupRecord> {
        self.managers[0].core.groups().cloned().collect()
    }

    /// Writes it straight to etcd, as another manager would.
    pub fn put_group(&mut self, group: &GroupRecord) {
        let key = format!("holdfast/groups/{}", group.id.0);
        let format_and_kind = self.etcd.entries[&key].value[..2].to_vec();
        let value = Some(postcard::to_extend(group, format_and_kind).unwrap());
        let writes = vec![etcd::Change { key, value }];
        self.etcd.transact(&[etcd::Swap { guards: Vec::new(), writes }]);
    }

    pub fn racks_of(&self, group: &GroupRecord) -> usize {
        let rack = |drive: DriveId| &self.servers[drive.0 as usize / 256].rack;
        group.members.iter().map(|member| rack(member.drive)).collect::<BTreeSet<_>>().len()
    }

    pub fn load(&self, drive: DriveId) -> usize {
        self.managers[0].core.groups().filter(|group| group.member(drive).is_some()).count()
    }

    pub fn most_members(&self) -> usize {
        self.managers[0].core.groups().map(|group| group.members.len()).max().unwrap_or(0)
    }
}

/// A token serves for only one volume.
pub fn token_for(name: &str, number: u64) -> u64 {
    twox_hash::XxHash3_64::oneshot(format!("{name} {number}").as_bytes())
}

pub fn create(name: &str, size_bytes: u64, token: u64) -> Request {
    let cache = Default::default();
    Request::Create(NewVolume {
        name: name.into(),
        size_bytes,
        cache,
        limits: Default::default(),
        token: Some(token_for(name, token)),
        ..Default::default()
    })
}

#[track_caller]
pub fn assert_says(status: &Status, words: &str) {
    let said = status.problems.iter().any(|p| p.what.contains(words) || p.remedy.contains(words));
    assert!(said, "no {words:?} in {:#?}", status.problems);
}

#[track_caller]
pub fn assert_notes(status: &Status, words: &str) {
    assert!(
        status.notes.iter().any(|it| it.contains(words)),
        "no {words:?} in {:#?}",
        status.notes
    );
}
