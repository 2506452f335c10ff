//! Servers with no drives behind them: each is a thread that enrols, reports and proposes over the
//! real transport. Invariant: they learn of a failed rack at once, so only the managers are timed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{Endpoint, GroupRecord, ManagerId, Proposal, Route, ServerId, ShardId};
use holdfast_runtime::{ClusterFile, Incoming, Reactor};
use holdfast_trust::Role;
use holdfast_wire::control::Author;
use holdfast_wire::control::*;
use holdfast_wire::{Message, Outgoing};

const NO_RACK: usize = usize::MAX;
const TURN: Duration = Duration::from_millis(10);
const ASK_EVERY: Duration = Duration::from_millis(200);
const REPORT_EVERY: Duration = Duration::from_secs(1);

pub struct Fleet(Arc<Shared>);

struct Shared {
    racks: usize,
    failed_rack: AtomicUsize,
    /// For each server, the failed rack that all its routes reflect.
    caught_up: Vec<AtomicUsize>,
    stop: AtomicBool,
}

struct StandIn {
    number: usize,
    shared: Arc<Shared>,
    reactor: Reactor,
    drives: Vec<DriveId>,
    unenrolled: BTreeSet<DriveId>,
    routes: BTreeMap<GroupId, Route>,
    map_versions: holdfast_map::KnownVersions,
    failed_rack: usize,
    /// When each manager last answered a ping.
    pongs: [Time; 3],
    turn: usize,
}

impl Fleet {
    /// Server `n` is in rack `n % racks`.
    pub fn start(file: &ClusterFile, racks: usize, servers: usize, drives: u64) -> Result<Self> {
        let caught_up = (0..servers).map(|_| NO_RACK.into()).collect();
        let shared = Shared { racks, failed_rack: NO_RACK.into(), caught_up, stop: false.into() };
        let fleet = Self(Arc::new(shared));
        for number in 0..servers {
            let id = ShardId { server: ServerId::named(&format!("server{number}")), index: 0 };
            let drives: Vec<_> =
                (0..drives).map(|bay| DriveId(number as u64 * 256 + bay)).collect();
            let keyring = file.keyring(Role::Server, &format!("server{number}"))?;
            let stand_in = StandIn {
                number,
                shared: Arc::clone(&fleet.0),
                reactor: Reactor::new(Endpoint::Shard(id), file, &keyring, None)?,
                unenrolled: drives.iter().copied().collect(),
                drives,
                routes: BTreeMap::new(),
                map_versions: Default::default(),
                failed_rack: NO_RACK,
                pongs: Default::default(),
                turn: number,
            };
            spawn(|| stand_in.run());
        }
        Ok(fleet)
    }

    pub fn fail_rack(&self, rack: usize, limit: Duration) -> Result<Duration> {
        let began = Instant::now();
        self.0.failed_rack.store(rack, SeqCst);
        while self.0.caught_up.iter().any(|server| server.load(SeqCst) != rack) {
            ensure!(began.elapsed() < limit, "the map never changed");
            sleep(Duration::from_millis(1));
        }
        Ok(began.elapsed())
    }

    pub fn restore(&self) {
        self.0.failed_rack.store(NO_RACK, SeqCst);
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.0.stop.store(true, SeqCst);
    }
}

impl StandIn {
    fn run(mut self) {
        let (mut ask_at, mut wake_at) = (Time(0), Time(0));
        let mut report_at = holdfast_runtime::now() + REPORT_EVERY * self.number as u32 / 300;
        while !self.shared.stop.load(SeqCst) {
            let now = self.reactor.wait(Some(wake_at)).expect("the reactor works");
            wake_at = now + TURN;
            let mut changed = self.receive(now);
            let failed_rack = self.shared.failed_rack.load(SeqCst);
            if std::mem::replace(&mut self.failed_rack, failed_rack) != failed_rack {
                (ask_at, changed) = (now, true);
            }
            let failed = self.has_failed(self.drives[0]);
            if changed && (failed || self.proposals().next().is_none()) {
                self.shared.caught_up[self.number].store(failed_rack, SeqCst);
            }
            if now >= ask_at && !failed {
                ask_at = now + ASK_EVERY;
                self.ask();
                self.send_to_all(Message::ping(now));
            }
            if now >= report_at && !failed {
                report_at = now + REPORT_EVERY;
                self.send_to_all(Message::ToManager(ToManager::Report(self.report())));
            }
            self.reactor.flush();
        }
    }

    /// Whether any route has changed.
    fn receive(&mut self, now: Time) -> bool {
        let mut routes = Vec::new();
        while let Some(incoming) = self.reactor.receive() {
            let Incoming::Message(Endpoint::Manager(from), message) = incoming else { continue };
            match message {
                Message::Ping { sent } => self.send(from, Message::Pong { sent }),
                Message::Pong { .. } => self.pongs[usize::from(from.0)] = now,
                Message::FromManager(FromManager::Orders(orders)) => {
                    self.map_versions = self.map_versions.hearing(orders.versions.newest());
                    routes.extend(orders.routes);
                    if !orders.announcements.is_empty() {
                        let taken = orders.announcements.iter().map(|&(drive, announcement)| {
                            (
                                drive,
                                holdfast_map::KnownVersions { announcement, ..self.map_versions },
                            )
                        });
                        self.send(from, Message::ToManager(ToManager::Announced(taken.collect())));
                    }
                    if !orders.must_note.is_empty() {
                        let noted = orders.must_note.iter().map(|&it| (it, self.map_versions));
                        self.send(from, Message::ToManager(ToManager::Announced(noted.collect())));
                    }
                    if !orders.entries.is_empty() {
                        let saved = orders.entries.iter().map(|(group, it)| it.saved_in(*group));
                        self.send(from, Message::ToManager(ToManager::Saved(saved.collect())));
                    }
                }
                Message::FromManager(FromManager::Enrolled { drive, .. }) => {
                    self.unenrolled.remove(&drive);
                }
                _ => {}
            }
        }
        let mut changed = false;
        for route in routes {
            if self.routes.get(&route.record.id).is_none_or(|r| r.freshness() < route.freshness()) {
                self.routes.insert(route.record.id, route);
                changed = true;
            }
        }
        changed
    }

    fn has_failed(&self, drive: DriveId) -> bool {
        drive.0 as usize / 256 % self.shared.racks == self.failed_rack
    }

    fn proposal(&self, group: &GroupRecord) -> Option<Proposal> {
        let able =
            || group.members.iter().map(|m| m.drive).filter(|&drive| !self.has_failed(drive));
        (group.open_vote || group.unannounced || !able().eq(group.counted())).then(|| Proposal {
            group: group.id,
            config: group.config,
            primary: able().next().expect("only one rack fails"),
            counted: able().collect(),
            witnesses: Vec::new(),
            close_vote: true,
        })
    }

    fn proposals(&self) -> impl Iterator<Item = Proposal> {
        self.routes.values().filter_map(|route| self.proposal(&route.record))
    }

    /// Like a real shard, it takes turns among the managers that have answered lately.
    fn ask(&mut self) {
        let ours = self.proposals().filter(|proposal| self.drives.contains(&proposal.primary));
        let proposals = Some(ours.collect::<Vec<_>>()).filter(|all| !all.is_empty());
        let enrolments = self.unenrolled.iter().map(|&drive| Enrolment {
            medium: Default::default(),
            is_duplicate: false,
            starter: Default::default(),
            past: Default::default(),
            pool: Default::default(),
            map_versions: Default::default(),
            nonce: 0,
            server: format!("server{}", self.number),
            rack: format!("rack{}", self.number % self.shared.racks),
            address: ([127, 0, 0, 1], 1).into(),
            drive,
            slot: drive.to_string(),
            capacity_blocks: 1 << 32,
            starts: 1,
            groups: Vec::new(),
        });
        let requests: Vec<_> =
            enrolments.map(ToManager::Enrol).chain(proposals.map(proposing)).collect();
        let latest = self.pongs.into_iter().max().unwrap_or_default();
        let alive: Vec<_> = (0..3).filter(|&n| latest - self.pongs[n] < ASK_EVERY / 2).collect();
        self.turn += 1;
        for request in requests {
            self.send(
                ManagerId(alive[self.turn % alive.len()] as u16),
                Message::ToManager(request),
            );
        }
    }

    fn report(&self) -> Report {
        let copy = |drive, route: &Route| CopyReport {
            group: route.record.id,
            route: route.freshness(),
            blocks: 0,
            stands_in: false,
            head: Default::default(),
            needs: Vec::new(),
            awaits_repair: false,
            is_damaged: false,
            failed_readers: Vec::new(),
            is_verified: true,
            state: match route.record.primary == drive {
                _ if self.proposal(&route.record).is_some() => CopyState::Peering,
                true => CopyState::Serving,
                false => CopyState::Following,
            },
        };
        let describe = |&drive: &DriveId| DriveReport {
            start: Default::default(),
            blocks_beyond: 0,
            tears: Default::default(),
            arrival: None,
            slot: drive.to_string(),
            drive: Some(drive),
            state: match self.unenrolled.contains(&drive) {
                true => DriveState::Starting,
                false => DriveState::Up,
            },
            capacity_blocks: 1 << 32,
            used_blocks: 0,
            full: false,
            headroom: Default::default(),
            hiding_trims: Default::default(),
            shortage: Default::default(),
            marks: Default::default(),
            copies: (self.routes.values())
                .filter(|route| route.record.member(drive).is_some())
                .map(|route| copy(drive, route))
                .collect(),
            scrubbed_round: 0,
            map_versions: self.map_versions,
            losses: Vec::new(),
            disagreements: Vec::new(),
            estranged: Vec::new(),
            counters: DriveCounters::default(),
        };
        let drives = self.drives.iter().map(describe).collect();
        Report {
            server: format!("server{}", self.number),
            place: 0,
            drives,
            sequel: Default::default(),
        }
    }

    fn send(&mut self, manager: ManagerId, message: Message) {
        self.reactor.send(Outgoing { to: Endpoint::Manager(manager), address: None, message });
    }

    fn send_to_all(&mut self, message: Message) {
        (0..3).for_each(|manager| self.send(ManagerId(manager), message.clone()));
    }
}

fn proposing(proposals: Vec<Proposal>) -> ToManager {
    let sign = |it: Proposal| (Author { drive: it.primary, starts: u64::MAX }, it);
    ToManager::Propose(proposals.into_iter().map(sign).collect())
}
