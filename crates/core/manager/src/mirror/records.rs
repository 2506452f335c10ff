//! The keys and values in etcd. A value is one byte of format version, then postcard.
//!
//! Invariant: a value that cannot be read in full is an error, never a default.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_format::{Format, Release, Since};
use holdfast_map::{
    Attachments, Body, GatewayId, GroupRecord, LaneId, PoolId, ShardId, VolumeSpec, WriterId,
};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::PostedDeletes;
use holdfast_wire::control::{Enrolment, GatewayInfo, Medium, Starter, Tenure};
use holdfast_wire::notice::Serial;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{
    Birth, Council, Deleted, Electorate, Errand, History, Intent, Notices, Orphans, PoolRecord,
    ProjectRecord, SnapshotId, Tenancy, Trashed,
};

const PREFIX: &str = "holdfast/";
pub(super) const VERSIONS: Format = Format::new(
    "map",
    &[(13, Release::ONE), (14, Release::TWO), (15, Release::THREE), (16, Release::FOUR)],
);
pub const FORMAT: u8 = VERSIONS.newest();
/// In the place of the format, it marks a map that is being rebuilt.
pub const UNFINISHED: u8 = 0;

/// In this order, a record refers only to earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    RevisionBase,
    Horizon,
    Writer(WriterId),
    Drive(DriveId),
    Group(GroupId),
    Gateway(GatewayId),
    Volume(VolumeId),
    Purge(VolumeId),
    LastVolume,
    ScrubRound,
    Notices,
    BalanceRound,
    Revoked,
    Unclaimed,
    Announcement,
    Electorate,
    Intent(Subject),
    Deleted(u8),
    Orphans,
    PostedDeletes,
    Project(u64),
    Tally(u64),
    ActiveRelease,
    Council,
    ProjectOrphans(u64),
    Pool(PoolId),
}

/// When a change is saved in the groups' catalogs, from which a lost map is rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saving {
    /// Before it takes effect. Choose this unless there is a reason not to.
    First,
    /// Just after it takes effect, because it may be needed while no group serves. It cancels a
    /// change to the same record that is still waiting to be saved.
    Afterwards,
    /// The drives know it in some other way, or losing it only has some work done again.
    Never,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most records are groups")]
pub enum Record {
    Drive(DriveId, DriveRecord),
    Group(GroupRecord),
    Gateway(GatewayRecord),
    Volume(Box<VolumeRecord>),
    Purge(VolumeId, PurgeRecord),
    /// Every creation swaps this, which keeps names unique and ids from being reused.
    LastVolume(VolumeId),
    ScrubRound(u64),
    Notices(Notices),
    /// Every batch of moves swaps this, so that managers do not each make their own.
    BalanceRound(u64),
    Revoked(BTreeSet<Serial>),
    /// Volumes that a rebuild of the map found on the drives, and could not recover. No delete's gap
    /// may cover them, so that a later rebuild still can.
    Unclaimed(BTreeSet<VolumeId>),
    /// Rewritten to have every drive note the map as it then is. Only its revision matters.
    Announcement,
    /// Added to etcd's revisions. A new etcd counts from 1, but a rebuilt map must go on rising.
    RevisionBase(u64),
    /// See [`holdfast_map::VersionVector`].
    Horizon(u64),
    /// Rewritten by each of the writer's transactions. It holds the revision of the writer's
    /// change before this one, or 0 if there was none.
    Writer(WriterId, u64),
    Intent(Box<Intent>),
    Electorate(Electorate),
    /// One share of the latest deletes.
    Deleted(u8, Vec<Deleted>),
    Orphans(Orphans),
    PostedDeletes(PostedDeletes),
    Project(ProjectRecord),
    /// Rewritten by every change that counts against this project's quota. Only its revision matters.
    Tally(u64),
    /// It only rises. A map without it is at release 2.
    ActiveRelease(Release),
    /// Until a map has one, each manager goes by its cluster file.
    Council(Council),
    /// Since release 3. Of the project with this slot.
    ProjectOrphans(u64, Orphans),
    /// Since release 4.
    Pool(PoolRecord),
}

/// Never deleted: `starts` must outlive any old image of the drive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveRecord {
    pub rack: String,
    pub server: String,
    pub slot: String,
    pub shard: ShardId,
    pub address: SocketAddr,
    /// How often `shard` or `address` has changed.
    pub moves: u64,
    pub capacity_blocks: u64,
    pub starts: u64,
    /// That of its last start.
    pub medium: Since<2, Option<Medium>>,
    pub starter: Since<3, Starter>,
    /// The drives that were recorded in its slot at its first start, with their counts of starts then.
    pub replaces: Since<3, Vec<(DriveId, u64)>>,
    /// It never changes. A drive goes to another pool by a format, which gives it a new id.
    pub pool: Since<4, PoolId>,
    /// Empty for the default pool, and in a stand-in.
    pub pool_name: Since<4, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayRecord {
    pub info: GatewayInfo,
    /// Each lane's latest start, by its index.
    pub starts: BTreeMap<u16, LaneStart>,
    /// The last in each of the few boots that have had one lately. The present one is at the end.
    pub tenures: Vec<TenureRecord>,
    /// By an operator, until it next starts.
    pub is_removed: Since<2, bool>,
    /// It has said which guests of release 1 its host runs, or has had none.
    pub is_upgraded: Since<2, bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenureRecord {
    pub boot: u64,
    pub memory: u64,
    pub tenure: Tenure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneStart {
    pub nonce: u64,
    pub start: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct VolumeRecord {
    pub spec: VolumeSpec,
    /// Of the request that created it.
    pub token: u64,
    pub generation: u64,
    /// The latest generation that ended with its gateway's word that every write was durable, or 0.
    pub released: u64,
    pub attachments: Attachments,
    pub history: History,
    /// Of the rebuilds of the map that could not read enough of its groups, the latest first.
    pub doubts: Vec<Doubt>,
    pub tenancy: Tenancy,
    pub trashed: Option<Trashed>,
    pub errand: Option<Box<Errand>>,
}

/// Drives that a rebuild went on without may have a later entry of the volume than it found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// That entry's version would lie between these two.
    pub after: u64,
    pub before: u64,
    /// Of the record that was found. It shows whether the volume has been changed since.
    pub digest: u64,
}

/// What is left of a deleted volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeRecord {
    /// Those that still hold its data.
    pub groups: Vec<GroupId>,
    /// How many have erased it. Each has a gap, which proves the delete as well as an entry does.
    pub groups_purged: usize,
    /// The snapshots that it read through to, if it was a clone.
    pub parents: Vec<SnapshotId>,
    pub birth: Since<3, Option<Birth>>,
    /// The id of the body in those groups, unless that is the volume's.
    pub body: Since<4, Option<VolumeId>>,
    /// Of a volume that was moving. It is erased before the other, whose groups keep this record. Otherwise a
    /// rebuild of the map could find only an older record, in this one.
    pub first: Since<4, Option<Body>>,
}

impl DriveRecord {
    /// As the drive describes itself. `known` is the record that it has had.
    pub fn enrolling(shard: ShardId, enrolment: &Enrolment, known: Option<&Self>) -> Self {
        let moved = |known: &Self| (known.shard, known.address) != (shard, enrolment.address);
        let pool = PoolId::named(&enrolment.pool);
        Self {
            pool: pool.into(),
            pool_name: Some(&enrolment.pool)
                .filter(|_| pool != PoolId::DEFAULT)
                .cloned()
                .unwrap_or_default(),
            rack: enrolment.rack.clone(),
            server: enrolment.server.clone(),
            slot: enrolment.slot.clone(),
            shard,
            address: enrolment.address,
            moves: known.map_or(0, |known| known.moves + u64::from(moved(known))),
            capacity_blocks: enrolment.capacity_blocks,
            starts: enrolment.starts,
            medium: Some(enrolment.medium).into(),
            starter: enrolment.starter,
            replaces: known.map(|it| it.replaces.clone()).unwrap_or_default(),
        }
    }

    /// For a member that a rebuild of the map knows only from its group's route.
    pub fn stand_in(drive: DriveId, shard: ShardId, address: SocketAddr, pool: PoolId) -> Self {
        let [rack, server, slot] = [(); 3].map(|()| format!("unknown-{drive}"));
        Self {
            rack,
            server,
            slot,
            shard,
            address,
            moves: 0,
            capacity_blocks: 0,
            starts: 0,
            medium: None.into(),
            starter: Since::default(),
            replaces: Since::default(),
            pool: pool.into(),
            pool_name: Since::default(),
        }
    }

    pub fn is_stand_in(&self) -> bool {
        self.capacity_blocks == 0
    }
}

impl PurgeRecord {
    pub fn of(volume: &VolumeRecord) -> Self {
        let (id, groups) = volume.spec.writing_body();
        let first =
            volume.bodies().find(|it| it.0 != id).map(|(id, it)| Body { id, groups: it.to_vec() });
        Self {
            groups: groups.to_vec(),
            body: Some(id).filter(|&it| it != volume.spec.id).into(),
            first: first.into(),
            groups_purged: 0,
            parents: volume.history.parent_ids().collect(),
            birth: volume.history.birth,
        }
    }
}

impl LaneStart {
    /// Stands for all the starts that a lost map gave, which were lower.
    pub fn bound(start: u64) -> Self {
        Self { nonce: start, start }
    }
}

impl VolumeRecord {
    pub fn is_attached(&self) -> bool {
        self.attachments.holder.is_some()
    }

    pub fn holding_gateway(&self) -> Option<GatewayId> {
        self.attachments.holder.as_ref().map(|it| it.gateway)
    }
}

impl GatewayRecord {
    pub fn id(&self) -> GatewayId {
        GatewayId::named(&self.info.name)
    }

    pub fn tenure(&self) -> Tenure {
        self.tenures.last().map(|it| it.tenure).unwrap_or_default()
    }

    /// A rebuilt map has only a bound on the starts that were given, so until the next it takes any.
    pub fn is_latest_start(&self, lane: u16, start: u64) -> bool {
        self.starts
            .get(&lane)
            .is_none_or(|it| it.start == start || *it == LaneStart::bound(it.start))
    }

    pub fn lane_of(&self, volume: VolumeId) -> LaneId {
        LaneId { gateway: self.id(), index: volume.lane_among(self.info.lanes) }
    }
}

impl Key {
    pub fn of_writer(writer: WriterId) -> Self {
        Self::Writer(writer.without_count())
    }

    pub fn saving(self) -> Saving {
        match self {
            Self::Volume(_) | Self::Purge(_) | Self::Gateway(_) | Self::Electorate => Saving::First,
            Self::Drive(_) | Self::Notices | Self::Revoked | Self::ScrubRound => Saving::Afterwards,
            Self::Deleted(_) => Saving::Afterwards,
            Self::Orphans | Self::ProjectOrphans(_) => Saving::Afterwards,
            Self::Project(_) | Self::ActiveRelease | Self::Council => Saving::First,
            Self::Pool(_) => Saving::First,
            Self::Tally(_) => Saving::Never,
            Self::Group(_) | Self::Announcement | Self::Intent(_) => Saving::Never,
            Self::PostedDeletes => Saving::Never,
            Self::RevisionBase | Self::Horizon | Self::Writer(_) => Saving::Never,
            Self::LastVolume | Self::BalanceRound | Self::Unclaimed => Saving::Never,
        }
    }

    /// Whose catalog entry holds the record, if any does.
    pub fn subject(self) -> Option<Subject> {
        match self {
            Self::Volume(id) | Self::Purge(id) => Some(Subject::Volume(id)),
            _ if self.saving() == Saving::Never => None,
            _ => Some(Subject::Record(XxHash3_64::oneshot(self.to_string().as_bytes()))),
        }
    }

    pub fn is_ours(text: &str) -> bool {
        text.starts_with(PREFIX)
    }

    /// `None` for a key that is not one of ours.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.strip_prefix(PREFIX)?;
        Some(match text.split_once('/').unwrap_or((text, "")) {
            ("revision-base", "") => Self::RevisionBase,
            ("horizon", "") => Self::Horizon,
            ("writers", id) => Self::Writer(WriterId(u64::from_str_radix(id, 16).ok()?)),
            ("drives", id) => Self::Drive(DriveId(u64::from_str_radix(id, 16).ok()?)),
            ("groups", id) => Self::Group(GroupId(id.parse().ok()?)),
            ("gateways", id) => Self::Gateway(GatewayId(u64::from_str_radix(id, 16).ok()?)),
            ("volumes", id) => Self::Volume(VolumeId(id.parse().ok()?)),
            ("purges", id) => Self::Purge(VolumeId(id.parse().ok()?)),
            ("deleted", share) => Self::Deleted(share.parse().ok()?),
            ("projects", slot) => Self::Project(u64::from_str_radix(slot, 16).ok()?),
            ("pools", id) => Self::Pool(PoolId(u32::from_str_radix(id, 16).ok()?)),
            ("tallies", slot) => Self::Tally(u64::from_str_radix(slot, 16).ok()?),
            ("last-volume", "") => Self::LastVolume,
            ("scrub-round", "") => Self::ScrubRound,
            ("active-release", "") => Self::ActiveRelease,
            ("notices", "") => Self::Notices,
            ("balance-round", "") => Self::BalanceRound,
            ("revoked", "") => Self::Revoked,
            ("orphans", "") => Self::Orphans,
            ("orphans", slot) => Self::ProjectOrphans(u64::from_str_radix(slot, 16).ok()?),
            ("posted-deletes", "") => Self::PostedDeletes,
            ("unclaimed", "") => Self::Unclaimed,
            ("council", "") => Self::Council,
            ("electorate", "") => Self::Electorate,
            ("announcement", "") => Self::Announcement,
            ("volume-intents", id) => Self::Intent(Subject::Volume(id.parse().ok()?)),
            ("intents", hash) => Self::Intent(Subject::Record(u64::from_str_radix(hash, 16).ok()?)),
            _ => return None,
        })
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::RevisionBase => write!(f, "{PREFIX}revision-base"),
            Self::Horizon => write!(f, "{PREFIX}horizon"),
            Self::Writer(id) => write!(f, "{PREFIX}writers/{:x}", id.0),
            Self::Drive(id) => write!(f, "{PREFIX}drives/{:x}", id.0),
            Self::Group(id) => write!(f, "{PREFIX}groups/{}", id.0),
            Self::Gateway(id) => write!(f, "{PREFIX}gateways/{:x}", id.0),
            Self::Volume(id) => write!(f, "{PREFIX}volumes/{}", id.0),
            Self::Purge(id) => write!(f, "{PREFIX}purges/{}", id.0),
            Self::Deleted(share) => write!(f, "{PREFIX}deleted/{share}"),
            Self::Project(slot) => write!(f, "{PREFIX}projects/{slot:x}"),
            Self::Pool(id) => write!(f, "{PREFIX}pools/{:x}", id.0),
            Self::Tally(slot) => write!(f, "{PREFIX}tallies/{slot:x}"),
            Self::LastVolume => write!(f, "{PREFIX}last-volume"),
            Self::ScrubRound => write!(f, "{PREFIX}scrub-round"),
            Self::ActiveRelease => write!(f, "{PREFIX}active-release"),
            Self::Notices => write!(f, "{PREFIX}notices"),
            Self::BalanceRound => write!(f, "{PREFIX}balance-round"),
            Self::Revoked => write!(f, "{PREFIX}revoked"),
            Self::Orphans => write!(f, "{PREFIX}orphans"),
            Self::ProjectOrphans(slot) => write!(f, "{PREFIX}orphans/{slot:x}"),
            Self::PostedDeletes => write!(f, "{PREFIX}posted-deletes"),
            Self::Unclaimed => write!(f, "{PREFIX}unclaimed"),
            Self::Council => write!(f, "{PREFIX}council"),
            Self::Electorate => write!(f, "{PREFIX}electorate"),
            Self::Announcement => write!(f, "{PREFIX}announcement"),
            Self::Intent(Subject::Volume(id)) => write!(f, "{PREFIX}volume-intents/{id}"),
            Self::Intent(Subject::Record(hash)) => write!(f, "{PREFIX}intents/{hash:x}"),
        }
    }
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Self::RevisionBase(_) => Key::RevisionBase,
            Self::Horizon(_) => Key::Horizon,
            Self::Writer(id, _) => Key::of_writer(*id),
            Self::Drive(id, _) => Key::Drive(*id),
            Self::Group(group) => Key::Group(group.id),
            Self::Gateway(gateway) => Key::Gateway(gateway.id()),
            Self::Volume(volume) => Key::Volume(volume.spec.id),
            Self::Purge(id, _) => Key::Purge(*id),
            Self::Deleted(share, _) => Key::Deleted(*share),
            Self::Project(project) => Key::Project(ProjectRecord::slot(&project.name)),
            Self::Pool(pool) => Key::Pool(pool.id()),
            Self::Tally(slot) => Key::Tally(*slot),
            Self::LastVolume(_) => Key::LastVolume,
            Self::ScrubRound(_) => Key::ScrubRound,
            Self::ActiveRelease(_) => Key::ActiveRelease,
            Self::Notices(_) => Key::Notices,
            Self::BalanceRound(_) => Key::BalanceRound,
            Self::Revoked(_) => Key::Revoked,
            Self::Orphans(_) => Key::Orphans,
            Self::ProjectOrphans(slot, _) => Key::ProjectOrphans(*slot),
            Self::PostedDeletes(_) => Key::PostedDeletes,
            Self::Unclaimed(_) => Key::Unclaimed,
            Self::Council(_) => Key::Council,
            Self::Electorate(_) => Key::Electorate,
            Self::Announcement => Key::Announcement,
            Self::Intent(intent) => Key::Intent(intent.subject),
        }
    }

    /// The whole record in one value. etcd has a volume in several: see [`Record::entries`].
    pub fn encode(&self, release: Release) -> Vec<u8> {
        encode(release, self)
    }

    /// The same in every build that can hold the record.
    pub fn digest(&self) -> u64 {
        let (release, bytes) = Release::earliest_for(self);
        XxHash3_64::oneshot(&[&[VERSIONS.version(release)], &bytes[..]].concat())
    }

    /// The one whose shapes an encoded record has.
    pub fn release_of(value: &[u8]) -> Option<Release> {
        VERSIONS.release_of((*value.first()?).into()).ok()
    }

    pub fn decode(key: Key, value: &[u8]) -> Option<Self> {
        decode(value).filter(|record: &Self| record.key() == key)
    }
}

pub(super) fn encode(release: Release, value: &impl Serialize) -> Vec<u8> {
    VERSIONS.encode(release, value).expect("no record uses what the active release lacks")
}

pub(super) fn decode<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    VERSIONS.decode(value).ok()
}

#[test]
fn a_digest_that_release_1_stored_still_matches() {
    assert_eq!(Record::ScrubRound(5).digest(), XxHash3_64::oneshot(&[13, 6, 5]));
}
