//! A server that holds no data, but reports and proposes as a real one would.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, Epoch, GroupId, Version, VolumeId};
use holdfast_map::{GroupRecord, KnownVersions, Proposal, Route, ServerId, ShardId, Start};
use holdfast_wire::control::Author;
use holdfast_wire::control::*;

pub const DRIVE_BLOCKS: u64 = 1 << 20;

pub struct Server {
    pub id: ShardId,
    pub name: String,
    pub rack: String,
    pub up: bool,
    pub port: u16,
    /// The last byte of its address.
    pub host: u8,
    pub bays: Vec<Bay>,
    pub routes: BTreeMap<GroupId, Route>,
    pub purges: BTreeSet<(GroupId, VolumeId)>,
    pub layer_tasks: BTreeSet<(GroupId, LayerTask)>,
    /// Every merge that it has been asked for.
    pub merges: BTreeSet<LayerMerge>,
    /// What was sealed when each of them was.
    pub merged_under: BTreeSet<holdfast_block::LayerId>,
    /// Every cover that it has been offered.
    pub covers: Vec<(GroupId, Cover)>,
    pub scrub_round: u64,
    /// Why its drives have not been enrolled.
    pub objections: BTreeSet<String>,
    /// The groups for which it has been given a lease.
    pub leases: BTreeSet<GroupId>,
    /// Who has sent each drop, by its group, drive and config.
    endorsements: BTreeMap<(GroupId, DriveId, u32), BTreeSet<usize>>,
    /// Who has given each lease.
    pub lessors: BTreeSet<(GroupId, usize)>,
    /// Of the managers.
    majority: usize,
}

pub struct Bay {
    pub drive: DriveId,
    pub starts: u64,
    /// What a manager last answered to its enrolment.
    pub known_starts: Option<u64>,
    pub standing: Standing,
    pub medium: Medium,
    pub is_duplicate: bool,
    pub starter: Starter,
    pub past: Past,
    pub pool: &'static str,
    /// What it names in its reports.
    pub start: Start,
    pub map_versions: KnownVersions,
    pub takes_announcements: bool,
    pub notes_versions: bool,
    pub posted: PostedDeletes,
    pub state: DriveState,
    pub losses: Vec<Loss>,
    pub disagreements: Vec<(VolumeId, u64)>,
    pub estranged: Vec<GroupId>,
    pub awaits_repair: bool,
    /// In every copy, as after a restart.
    pub has_unlisted_damage: bool,
    pub failed_readers: Vec<DriveId>,
    /// Groups whose copies it keeps if they no longer list it, until a manager releases them.
    pub kept: BTreeSet<GroupId>,
    /// In which config it was last told to read all of a copy.
    pub verifications: BTreeMap<GroupId, u32>,
    pub full: bool,
    /// If not, its server cannot say which drive it is.
    pub is_open: bool,
    /// Its superblock has been read, although it is not open.
    pub is_identified: bool,
    pub headroom: Headroom,
    pub shortage: holdfast_wire::control::Shortage,
    pub marks: holdfast_map::ProgressMarks,
    pub blocks: u64,
}

/// How the groups behave.
#[derive(Default)]
pub struct Script {
    /// What every drive reports.
    pub hiding_trims: BTreeMap<holdfast_block::VolumeId, u64>,
    /// New members never finish catching up.
    pub slow_catch_up: bool,
    /// No copy is ever read to its end.
    pub slow_verification: bool,
    /// Primaries find no witness, and so keep a copy that is on probation.
    pub standbys_are_unfit: bool,
    /// A lone survivor makes an uncounted member its witness.
    pub survivors_go_on: bool,
    /// Primaries say that they keep the lead for a gateway's sake.
    pub primaries_stand_in: bool,
    /// Primaries say this instead of `Serving`.
    pub primaries_say: Option<CopyState>,
    /// Uncounted members of a group that has a witness say this instead of `CatchingUp`.
    pub uncounted_say: Option<CopyState>,
    /// Servers only save catalog entries.
    pub nobody_reports: bool,
    pub nobody_proposes: bool,
    /// Standbys report their routes, and so are not sent them again and again.
    pub standbys_report: bool,
    /// Every copy lacks a block, and has yet to ask these drives for it.
    pub needs: Vec<DriveId>,
    /// Drives that an operator has overruled return with newer writes.
    pub overruled_have_more: bool,
    /// No merge is reported done.
    pub merges_wait: bool,
    /// The config of each group's last write.
    pub written_in: BTreeMap<GroupId, u32>,
    /// In blocks.
    pub sizes: BTreeMap<GroupId, u64>,
    /// If it is set, only these copies have had a checkpoint, and so report that.
    pub checkpointed: Option<BTreeSet<(GroupId, DriveId)>>,
    /// How much of that is not data, but the larger index that sparse data needs.
    pub index_percent: u64,
}

impl Script {
    fn head(&self, group: GroupId) -> Version {
        self.written_in
            .get(&group)
            .map_or(Version::ZERO, |&config| Epoch { config, round: 1 }.at(1))
    }

    pub fn size(&self, group: GroupId) -> u64 {
        self.sizes.get(&group).copied().unwrap_or(0)
    }
}

impl Bay {
    pub fn blank(drive: DriveId) -> Self {
        let state = DriveState::Up;
        Self {
            drive,
            starts: 1,
            known_starts: None,
            standing: Standing::Clear,
            medium: Medium(0),
            is_duplicate: false,
            starter: Starter::default(),
            pool: "",
            past: Past::default(),
            start: Start::UNNAMED,
            map_versions: KnownVersions::default(),
            takes_announcements: true,
            notes_versions: true,
            posted: PostedDeletes::default(),
            state,
            losses: Vec::new(),
            disagreements: Vec::new(),
            estranged: Vec::new(),
            awaits_repair: false,
            has_unlisted_damage: false,
            failed_readers: Vec::new(),
            kept: BTreeSet::new(),
            verifications: BTreeMap::new(),
            full: false,
            is_open: true,
            is_identified: false,
            headroom: Headroom::Enough,
            shortage: Default::default(),
            marks: Default::default(),
            blocks: DRIVE_BLOCKS,
        }
    }
}

impl Server {
    pub fn new(number: usize, rack: usize, drives: u64) -> Self {
        let name = format!("server{number}");
        Self {
            id: ShardId { server: ServerId::named(&name), index: 0 },
            name,
            rack: format!("rack{rack}"),
            up: true,
            port: 1,
            host: 1,
            bays: (0..drives).map(|bay| Bay::blank(DriveId(number as u64 * 256 + bay))).collect(),
            routes: BTreeMap::new(),
            purges: BTreeSet::new(),
            layer_tasks: BTreeSet::new(),
            merges: BTreeSet::new(),
            merged_under: BTreeSet::new(),
            covers: Vec::new(),
            scrub_round: 0,
            objections: BTreeSet::new(),
            leases: BTreeSet::new(),
            endorsements: BTreeMap::new(),
            lessors: BTreeSet::new(),
            majority: 1,
        }
    }

    pub fn working(&self) -> impl Iterator<Item = DriveId> + '_ {
        let works =
            |bay: &&Bay| self.up && bay.known_starts.is_some() && bay.state == DriveState::Up;
        self.bays.iter().filter(works).map(|bay| bay.drive)
    }

    pub fn groups_on(&self, drive: DriveId) -> impl Iterator<Item = &Route> {
        self.routes.values().filter(move |route| route.record.member(drive).is_some())
    }

    pub fn take_embargo(&mut self, message: &FromManager) {
        let FromManager::Inquiry(inquiry) = message else { return };
        for bay in self.bays.iter_mut().filter(|bay| bay.drive == inquiry.drive) {
            bay.map_versions = bay.map_versions.hearing(inquiry.embargo);
        }
    }

    pub fn note_sender(&mut self, manager: usize, managers: usize, message: &FromManager) {
        self.majority = managers / 2 + 1;
        if let FromManager::Lease { request, .. } = message {
            self.lessors.insert((request.group, manager));
        }
        let FromManager::Orders(Orders { routes, .. }) = message else { return };
        let sent =
            routes.iter().filter_map(|it| Some((it.record.id, it.record.drop_to_endorse()?)));
        for (group, dropped) in sent {
            self.endorsements
                .entry((group, dropped.drive, dropped.since))
                .or_default()
                .insert(manager);
        }
    }

    pub fn may_read_alone(&self, group: GroupId) -> bool {
        self.lessors.iter().filter(|it| it.0 == group).count() >= self.majority
    }

    /// Whether it could not activate this record, if it led the group.
    pub fn awaits_endorsement(&self, group: &GroupRecord) -> bool {
        group.drop_to_endorse().is_some_and(|dropped| {
            let by = self.endorsements.get(&(group.id, dropped.drive, dropped.since));
            by.is_none_or(|by| by.len() < self.majority)
        })
    }

    /// Gives its answer to any announcements.
    pub fn hear(&mut self, message: FromManager) -> Option<ToManager> {
        if let FromManager::Enrolled { versions, .. }
        | FromManager::Orders(Orders { versions, .. }) = &message
        {
            if !self.bays.iter().all(|bay| bay.map_versions.obeying(versions).is_some()) {
                return None;
            }
            self.bays
                .iter_mut()
                .for_each(|bay| bay.map_versions = bay.map_versions.obeying(versions).unwrap());
        }
        let mut announced = Vec::new();
        let routes = match message {
            FromManager::Enrolled { drive, starts, standing, routes, .. } => {
                let bay = self.bays.iter_mut().find(|bay| bay.drive == drive);
                bay.into_iter()
                    .for_each(|bay| (bay.known_starts, bay.standing) = (Some(starts), standing));
                routes
            }
            FromManager::Orders(orders) => {
                self.purges.extend(orders.purges.iter().map(|(group, it)| (*group, it.volume)));
                self.merges.extend(
                    orders
                        .layer_tasks
                        .iter()
                        .filter_map(|(_, layer_task)| layer_task.merge.clone()),
                );
                let merging =
                    orders.layer_tasks.iter().filter(|(_, layer_task)| layer_task.merge.is_some());
                self.merged_under.extend(merging.map(|(_, layer_task)| layer_task.sealed_below));
                self.layer_tasks.extend(orders.layer_tasks);
                self.covers.extend(orders.covers);
                self.scrub_round = self.scrub_round.max(orders.scrub_round);
                let is_unknown = |it: &&mut Bay| orders.unknown_drives.contains(&it.drive);
                self.bays.iter_mut().filter(is_unknown).for_each(|bay| bay.known_starts = None);
                for (drive, revision) in orders.announcements {
                    let takes_it = |it: &&mut Bay| it.drive == drive && it.takes_announcements;
                    let Some(bay) = self.bays.iter_mut().find(takes_it) else { continue };
                    bay.map_versions.announcement = bay.map_versions.announcement.max(revision);
                    announced.push((drive, bay.map_versions));
                }
                for bay in &mut self.bays {
                    if orders.posted.revision >= bay.posted.revision {
                        bay.posted.clone_from(&orders.posted);
                    }
                    let is_released =
                        |id| orders.releases.iter().any(|it| (it.0, it.1) == (bay.drive, id));
                    bay.kept.retain(|&id| !is_released(id));
                    for &(_, id) in orders.verifications.iter().filter(|it| it.0 == bay.drive) {
                        bay.verifications
                            .extend(self.routes.get(&id).map(|it| (id, it.record.config)));
                    }
                    bay.losses.retain(|it| !orders.replaced_blocks.contains(&(it.group, it.block)));
                }
                let notes = |it: &&Bay| orders.must_note.contains(&it.drive) && it.notes_versions;
                announced
                    .extend(self.bays.iter().filter(notes).map(|it| (it.drive, it.map_versions)));
                orders.routes
            }
            FromManager::Inquiry(_) => return None,
            FromManager::NotEnrolled { why, .. } => {
                self.objections.insert(why);
                return None;
            }
            FromManager::Lease { request, .. } => {
                self.leases.insert(request.group);
                return None;
            }
            other => panic!("{other:?} is for a lane"),
        };
        for route in routes {
            assert!(route.is_sound());
            let known = self.routes.entry(route.record.id).or_insert(route.clone());
            if route.record.edition() == known.record.edition() {
                assert_eq!(route.record, known.record, "one edition has two records");
            }
            if route.freshness() > known.freshness() {
                *known = route;
            }
        }
        (!announced.is_empty()).then_some(ToManager::Announced(announced))
    }

    pub fn enrolment(&self, index: usize) -> Enrolment {
        let bay = &self.bays[index];
        Enrolment {
            medium: bay.medium,
            is_duplicate: bay.is_duplicate,
            starter: bay.starter.into(),
            past: bay.past.into(),
            pool: bay.pool.to_owned().into(),
            map_versions: bay.map_versions,
            nonce: bay.starts,
            server: self.name.clone(),
            rack: self.rack.clone(),
            address: ([127, 0, 0, self.host], self.port).into(),
            drive: bay.drive,
            slot: format!("slot{index}"),
            capacity_blocks: bay.blocks,
            starts: bay.starts,
            groups: self.groups_on(bay.drive).map(|route| route.record.id).collect(),
        }
    }

    /// What it would send to one manager.
    pub fn requests(&mut self, working: &BTreeSet<DriveId>, script: &Script) -> Vec<ToManager> {
        let purges = std::mem::take(&mut self.purges).into_iter();
        let mut requests: Vec<_> =
            purges.map(|(group, volume)| ToManager::Purged { group, volume }).collect();
        let layer_tasks = std::mem::take(&mut self.layer_tasks).into_iter();
        let layer_tasks = layer_tasks.filter(|(_, it)| it.merge.is_none() || !script.merges_wait);
        requests.extend(
            layer_tasks.map(|(group, layer_task)| ToManager::LayerTaskDone { group, layer_task }),
        );
        let unenrolled = (0..self.bays.len()).filter(|&it| self.bays[it].known_starts.is_none());
        let unenrolled = unenrolled.filter(|&it| self.bays[it].is_open);
        requests.extend(unenrolled.map(|index| ToManager::Enrol(self.enrolment(index))));
        let is_ours = |drive| self.bays.iter().any(|bay| bay.drive == drive);
        let led = self.routes.values().map(|it| &it.record).filter(|it| is_ours(it.primary));
        requests.extend(
            led.filter(|it| self.awaits_endorsement(it)).map(|it| ToManager::AskToEndorse(it.id)),
        );
        let counted = self.routes.values().filter(|route| route.record.counted().any(is_ours));
        let counted = counted.filter(|_| !script.nobody_proposes);
        let proposals = counted.filter_map(|route| proposal(&route.record, working, script));
        let ours = |proposal: &Proposal| self.working().any(|drive| drive == proposal.primary);
        requests.push(proposing(proposals.filter(ours).collect()));
        requests
    }

    pub fn report(&self, working: &BTreeSet<DriveId>, script: &Script) -> Report {
        let mut listed = BTreeMap::<DriveId, Vec<&Route>>::new();
        for route in self.routes.values() {
            for drive in route.sites.iter().filter(|it| it.shard == self.id).map(|it| it.drive) {
                if script.standbys_report || route.record.member(drive).is_some() {
                    listed.entry(drive).or_default().push(route);
                }
            }
        }
        // A drive goes on reporting a copy that it has left alone, even if the group no longer lists it.
        for route in self.routes.values().filter(|_| script.overruled_have_more) {
            for it in route.record.overruled.iter().filter(|it| !route.record.lists(it.drive)) {
                listed.entry(it.drive).or_default().push(route);
            }
        }
        let routes_of = |bay: &Bay| listed.get(&bay.drive).into_iter().flatten();
        let size = |route: &Route, bay: &Bay| {
            let copy = (route.record.id, bay.drive);
            let is_known = script.checkpointed.as_ref().is_none_or(|it| it.contains(&copy));
            route
                .record
                .member(bay.drive)
                .filter(|_| is_known)
                .map_or(0, |_| script.size(route.record.id))
        };
        let let_go = |bay: &Bay| {
            let is_listed = |id| routes_of(bay).any(|route| route.record.id == id);
            let report = |&group| CopyReport {
                group,
                route: (0, 0),
                state: CopyState::LetGo {
                    is_displaced: bay.standing == Standing::Displaced,
                    was_whole: true,
                    history_from: 1,
                },
                head: Default::default(),
                blocks: 0,
                stands_in: false,
                needs: Vec::new(),
                awaits_repair: false,
                is_damaged: false,
                failed_readers: Vec::new(),
                is_verified: false,
            };
            Vec::from_iter(bay.kept.iter().filter(|&&id| !is_listed(id)).map(report))
        };
        let describe = |(index, bay): (usize, &Bay)| DriveReport {
            start: bay.start,
            blocks_beyond: 0,
            tears: Default::default(),
            arrival: bay.is_identified.then_some(Arrival { drive: bay.drive, is_admitted: true }),
            slot: format!("slot{index}"),
            drive: bay.is_open.then_some(bay.drive),
            state: bay.known_starts.map_or(DriveState::Starting, |_| bay.state.clone()),
            capacity_blocks: bay.blocks,
            used_blocks: routes_of(bay).map(|route| size(route, bay)).sum::<u64>()
                * (100 - script.index_percent)
                / 100,
            full: bay.full,
            headroom: bay.headroom,
            shortage: bay.shortage.clone().into(),
            marks: bay.marks.clone().into(),
            hiding_trims: script.hiding_trims.clone(),
            copies: routes_of(bay)
                .map(|route| CopyReport {
                    group: route.record.id,
                    route: route.freshness(),
                    blocks: size(route, bay),
                    stands_in: script.primaries_stand_in,
                    head: script.head(route.record.id),
                    needs: script.needs.clone(),
                    awaits_repair: bay.awaits_repair,
                    is_damaged: bay.has_unlisted_damage
                        || bay.losses.iter().any(|it| it.group == route.record.id),
                    failed_readers: bay.failed_readers.clone(),
                    is_verified: !script.slow_verification
                        && bay.verifications.get(&route.record.id) == Some(&route.record.config),
                    state: match route.record.overruled.iter().any(|it| it.drive == bay.drive) {
                        true if script.overruled_have_more => CopyState::LeftAlone,
                        _ => match state(&route.record, bay.drive, working, script) {
                            CopyState::Serving if self.awaits_endorsement(&route.record) => {
                                CopyState::Peering
                            }
                            state => state,
                        },
                    },
                })
                .chain(let_go(bay))
                .collect(),
            scrubbed_round: self.scrub_round,
            map_versions: bay.map_versions,
            losses: bay.losses.clone(),
            disagreements: bay.disagreements.clone(),
            estranged: bay.estranged.clone(),
            counters: DriveCounters::default(),
        };
        let drives = self.bays.iter().enumerate().map(describe).collect();
        Report {
            server: self.name.clone(),
            place: self.id.server.0,
            drives,
            sequel: Default::default(),
        }
    }
}

fn proposal(group: &GroupRecord, working: &BTreeSet<DriveId>, script: &Script) -> Option<Proposal> {
    let able = |drive: &DriveId| {
        let is_left_alone =
            script.overruled_have_more && group.overruled.iter().any(|it| it.drive == *drive);
        let catches_up = !script.slow_catch_up && !is_left_alone;
        working.contains(drive) && (group.counts(*drive) || catches_up)
    };
    let mut counted: Vec<_> = group.members.iter().map(|it| it.drive).filter(able).collect();
    let staying: Vec<_> =
        counted.iter().copied().filter(|it| !group.excused.contains(it)).collect();
    if group.suffices(&staying) && !script.standbys_are_unfit {
        counted = staying;
    }
    let primary = group.counted().find(|drive| counted.contains(drive))?;
    if group.unannounced && group.awaited().all(|drive| working.contains(&drive)) {
        let (counted, witnesses) = (group.counted().collect(), group.witnesses().collect());
        let GroupRecord { id: group, config, primary, .. } = *group;
        return Some(Proposal { group, config, primary, counted, witnesses, close_vote: true });
    }
    if counted.len() == 1 && script.survivors_go_on && group.witnesses.is_empty() {
        let mut members = group.members.iter().map(|it| it.drive);
        let witnesses = vec![members.find(|&it| it != primary && working.contains(&it))?];
        let (group, config, close_vote) = (group.id, group.config, !group.is_new());
        return Some(Proposal { group, config, primary, counted, witnesses, close_vote });
    }
    let differs =
        group.open_vote || primary != group.primary || !group.counted().eq(counted.iter().copied());
    let stalled = matches!(script.primaries_say, Some(CopyState::Stalled(_)));
    // A new group's vote is closed only once all whom it waits for have been activated.
    let close_vote = !group.is_new() || group.counted().all(|it| counted.contains(&it));
    (differs && counted.len() >= 2 && !stalled).then_some(Proposal {
        group: group.id,
        config: group.config,
        primary,
        counted,
        witnesses: Vec::new(),
        close_vote,
    })
}

fn state(
    group: &GroupRecord,
    own: DriveId,
    working: &BTreeSet<DriveId>,
    script: &Script,
) -> CopyState {
    let missing: Vec<_> = group.awaited().filter(|drive| !working.contains(drive)).collect();
    if group.member(own).is_none() {
        CopyState::StandingBy
    } else if !group.counts(own) {
        let said = script.uncounted_say.clone().filter(|_| !group.witnesses.is_empty());
        said.unwrap_or(CopyState::CatchingUp)
    } else if let Some(state) = script.primaries_say.clone().filter(|_| own == group.primary) {
        state
    } else if group.awaited().count() - missing.len() < 2 {
        CopyState::Stalled(Stall::NoSecondCopy { survivor: own, missing })
    } else if !missing.is_empty() || group.open_vote || group.unannounced {
        CopyState::Peering
    } else if own == group.primary {
        CopyState::Serving
    } else {
        CopyState::Following
    }
}

pub fn latest_start(drive: DriveId) -> Author {
    Author { drive, starts: u64::MAX }
}

pub fn proposing(proposals: Vec<Proposal>) -> ToManager {
    ToManager::Propose(proposals.into_iter().map(|it| (latest_start(it.primary), it)).collect())
}
