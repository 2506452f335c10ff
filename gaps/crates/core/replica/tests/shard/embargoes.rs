//! A rebuild of the map has read two copies of a group. It cannot reach the primary, but the managers of
//! another etcd can, and they hear nobody else. What the two have described must stay true.

use std::time::Duration;

use holdfast_block::{DriveId, Time, VolumeId};
use holdfast_drive::sim::SimDrive;
use holdfast_map::{
    Endpoint, GroupRecord, MapVersion, Proposal, RackId, Route, ServerId, ShardId, Site,
    VersionVector, WriterId,
};
use holdfast_replica::{Claims, Shard};
use holdfast_wire::catalog::{Answer, Entry, Inquiry, Question, Saved, Subject};
use holdfast_wire::control::{CopyState, FromManager, Orders, PostedDeletes, ToManager};
use holdfast_wire::{Message, Node};

use crate::scrub::{GROUP, MANAGER};
use crate::{BLOCKS, formatted, run, shard_on};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const PRIMARY: usize = 0;
const THEIRS: MapVersion = MapVersion { revision: 10, writer: WriterId(1) };
const EMBARGO: MapVersion = MapVersion::embargo(100);
const REBUILT: MapVersion = MapVersion { revision: 300, writer: WriterId(2) };

struct Group {
    now: Time,
    /// Each has the drive with its own number.
    servers: Vec<(Shard, [SimDrive; 1])>,
    route: Route,
    /// All that the managers have been told.
    told: Vec<ToManager>,
}

fn shard_id(server: usize) -> ShardId {
    ShardId { server: ServerId::named(SERVERS[server]), index: 0 }
}

fn drive_id(server: usize) -> DriveId {
    DriveId(server as u64 + 1)
}

fn started(server: usize) -> Shard {
    let mut shard = shard_on(SERVERS[server], &Claims::default(), 0);
    shard.add_drive("slot".into(), BLOCKS, Default::default());
    shard
}

fn map_at(version: MapVersion) -> VersionVector {
    let horizon = if version == REBUILT { 200 } else { 0 };
    VersionVector { horizon, latest: vec![version], groups: 1, ..<_>::default() }
}

impl Group {
    fn serving() -> Self {
        let sites = [0, 1, 2].map(|it| Site {
            drive: drive_id(it),
            start: Default::default(),
            rack: RackId(it as u64),
            shard: shard_id(it),
            address: ([127, 0, 0, 1], 7400).into(),
        });
        let record = GroupRecord::found(GROUP, &sites.map(|it| (it.drive, it.rack)));
        let route =
            Route { record, sites: sites.into(), sites_revision: 0, map_version: Some(THEIRS) };
        let servers = (0..3).map(|it| (started(it), [formatted(drive_id(it).0)])).collect();
        let mut group = Self { now: Time(0), servers, route, told: Vec::new() };
        group.run();
        group.count(&[0, 1, 2]);
        group.send_route(PRIMARY);
        assert!(group.serves());
        group
    }

    fn run(&mut self) {
        for _ in 0..200 {
            self.now = self.now + Duration::from_millis(5);
            for from in 0..3 {
                let (shard, drive) = &mut self.servers[from];
                run(shard, drive, &mut self.now);
                self.deliver(from);
            }
        }
    }

    fn deliver(&mut self, from: usize) {
        while let Some(outgoing) = self.servers[from].0.poll_message() {
            let to = (0..3).find(|&it| outgoing.to == Endpoint::Shard(shard_id(it)));
            match (to, outgoing.message) {
                (Some(to), message) => {
                    let from = Endpoint::Shard(shard_id(from));
                    self.servers[to].0.handle_message(self.now, from, message);
                }
                (_, Message::ToManager(ToManager::Enrol(it))) => {
                    let (nonce, drive, starts) = (it.nonce, it.drive, it.starts);
                    let (routes, versions) = (vec![self.route.clone()], map_at(THEIRS));
                    self.tell(
                        from,
                        FromManager::Enrolled {
                            marks: <_>::default(),
                            nonce,
                            drive,
                            starts,
                            standing: Default::default(),
                            routes,
                            versions,
                        },
                    );
                }
                (_, Message::ToManager(message)) => self.told.push(message),
                _ => {}
            }
        }
    }

    fn tell(&mut self, server: usize, message: FromManager) {
        self.servers[server].0.handle_message(self.now, MANAGER, Message::FromManager(message));
    }

    fn order(&mut self, server: usize, orders: Orders) {
        let versions = map_at(self.route.map_version.unwrap());
        self.tell(server, FromManager::Orders(Orders { versions, ..orders }));
        self.run();
    }

    /// Changes the group's record in the map.
    fn count(&mut self, servers: &[usize]) {
        let GroupRecord { id: group, config, primary, .. } = self.route.record;
        let (counted, witnesses) = (servers.iter().copied().map(drive_id).collect(), Vec::new());
        let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: true };
        self.route.record = self.route.record.after(&proposal).unwrap();
    }

    fn send_route(&mut self, server: usize) {
        self.order(server, Orders { routes: vec![self.route.clone()], ..Orders::default() });
    }

    fn serves(&mut self) -> bool {
        self.servers[PRIMARY].0.report().drives[0].copies[0].state == CopyState::Serving
    }

    fn embargo(&mut self, server: usize) {
        let (drive, embargo) = (drive_id(server), Some(EMBARGO));
        let inquiry = Inquiry { nonce: 1, drive, question: Question::Copies, embargo };
        self.tell(server, FromManager::Inquiry(inquiry));
    }

    fn embargo_the_followers(&mut self) {
        self.embargo(1);
        self.embargo(2);
        self.run();
    }

    fn has_answered(&self) -> bool {
        self.told.iter().any(|it| matches!(it, ToManager::Answer(..)))
    }

    /// What the drive tells a rebuild.
    fn posted_on(&mut self, server: usize) -> PostedDeletes {
        let inquiry = Inquiry {
            nonce: 2,
            drive: drive_id(server),
            question: Question::Copies,
            embargo: None,
        };
        self.tell(server, FromManager::Inquiry(inquiry));
        self.run();
        let posted = std::mem::take(&mut self.told).into_iter().find_map(|it| match it {
            ToManager::Answer(_, Answer::Copies(described)) => Some(described.posted),
            _ => None,
        });
        posted.unwrap()
    }

    fn save(&mut self, volume: u64) -> Option<Saved> {
        let subject = Subject::Volume(VolumeId(volume));
        let entry = Entry { subject, version: THEIRS.revision, bytes: vec![1].into() };
        self.order(PRIMARY, Orders { entries: vec![(GROUP, entry)], ..Orders::default() });
        std::mem::take(&mut self.told).into_iter().find_map(|it| match it {
            ToManager::Saved(saved) => saved.first().copied(),
            _ => None,
        })
    }
}

#[test]
fn a_drive_that_loses_power_as_soon_as_it_has_answered_keeps_its_embargo() {
    let mut group = Group::serving();
    group.embargo(1);
    group.deliver(1);
    if !group.has_answered() {
        let (shard, drive) = &mut group.servers[1];
        run(shard, drive, &mut group.now);
        group.deliver(1);
    }
    assert!(group.has_answered());

    let (shard, drive) = &mut group.servers[1];
    drive[0].power_cut();
    *shard = started(1);
    run(shard, drive, &mut group.now);
    assert_eq!(shard.report().drives[0].map_versions.newest, Some(EMBARGO));
}

/// The entry was noted before the embargo. It could be a snapshot, after which guests write to a layer that
/// the rebuilt map lacks. Or it gives votes to drives that the other etcd has enrolled, and that the rebuild
/// knows nothing of. A manager lets no entry take effect while it lacks the version that came with it.
#[test]
fn an_entry_that_is_saved_on_an_embargoed_drive_tells_its_managers_of_the_embargo() {
    let mut group = Group::serving();
    assert_eq!(group.save(1).unwrap().map_version, Some(THEIRS));
    group.embargo_the_followers();
    let saved = group.save(2);
    assert!(saved.is_none_or(|it| it.map_version == Some(EMBARGO)), "{saved:?}");
}

/// The rebuilt map would count the dropped copy, which lacks all that is written from then on.
#[test]
fn an_embargoed_drive_takes_no_part_in_a_failover_until_the_map_is_rebuilt() {
    let mut group = Group::serving();
    let described = group.route.record.clone();
    group.embargo_the_followers();
    assert!(group.serves(), "guests go on during a rebuild");
    group.count(&[0, 1]);
    group.send_route(PRIMARY);
    assert!(!group.serves());

    group.route.record = GroupRecord { config: 1026, ..described };
    group.route.map_version = Some(REBUILT);
    group.send_route(PRIMARY);
    assert!(group.serves());
}

#[test]
fn a_drive_keeps_the_newest_posted_deletes_through_a_power_cut() {
    let mut group = Group::serving();
    let list = |revision, count| PostedDeletes {
        revision,
        volumes: (0..count as u64).map(|it| VolumeId(VolumeId::MAX.0 - it)).collect(),
    };
    let longest = list(7, PostedDeletes::MOST);
    for (told, kept) in
        [(longest.clone(), longest), (list(9, 2), list(9, 2)), (list(0, 0), list(9, 2))]
    {
        group.order(
            1,
            Orders { posted: told.into(), must_note: vec![drive_id(1)], ..Orders::default() },
        );
        group.servers[1].1[0].power_cut();
        group.servers[1].0 = started(1);
        group.run();
        assert_eq!(group.posted_on(1), kept);
    }
}
