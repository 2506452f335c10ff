//! What a server's shards tell managers about their drives and copies.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{DriveId, GroupId, Version, VolumeId};
use holdfast_format::Since;
use holdfast_map::{KnownVersions, Start};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub server: String,
    /// No two processes that run at one time have the same. A restart keeps it, and a boot does not.
    pub place: u64,
    pub drives: Vec<DriveReport>,
    pub sequel: Since<4, super::Sequel>,
}

/// A drive whose superblock has been read, and whose store has yet to open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub drive: DriveId,
    /// Its [`Claim`](super::Claim) has met no objection, so it may be written to.
    pub is_admitted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveReport {
    pub slot: String,
    /// Unknown until the store has opened.
    pub drive: Option<DriveId>,
    pub start: Start,
    pub arrival: Option<Arrival>,
    pub state: DriveState,
    pub capacity_blocks: u64,
    pub used_blocks: u64,
    /// By how much the device has grown since its format.
    pub blocks_beyond: u64,
    /// New writes are being refused.
    pub full: bool,
    pub headroom: Headroom,
    /// In the groups that it leads: the volumes that have lately been trimmed, each with a number that
    /// changes at every such trim. Merging their layers may free what the trims hide. Up to a bound.
    pub hiding_trims: BTreeMap<VolumeId, u64>,
    #[serde(serialize_with = "Since::if_spoken")]
    pub shortage: Since<3, Shortage>,
    pub copies: Vec<CopyReport>,
    /// What its copies know to be saved: those that lead and serve, and those that have found it lacking in their groups.
    #[serde(serialize_with = "Since::if_spoken")]
    pub marks: Since<3, holdfast_map::ProgressMarks>,
    /// The last round of `holdfast scrub` that the drive finished, repairs included.
    pub scrubbed_round: u64,
    /// What a map must contain, or else it is old or a fork.
    pub map_versions: KnownVersions,
    /// Blocks of its counted copies that no drive which answers could restore, up to a bound.
    pub losses: Vec<Loss>,
    /// Blocks of which a scrub found another version on another counted copy, up to a bound. Each
    /// is a volume, and a block's number within it.
    pub disagreements: Vec<(VolumeId, u64)>,
    /// Groups whose routes it ignores, because they contradict the history of its copy's last write.
    pub estranged: Vec<GroupId>,
    pub counters: DriveCounters,
    #[serde(serialize_with = "Since::if_spoken")]
    pub tears: Since<4, Tears>,
}

/// What a power cut is taken to leave of the sectors that a drive was writing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Tears {
    /// Anything. A commit takes two flushes.
    #[default]
    Dirtily,
    /// Each is old or new, as an operator has declared. A commit takes one flush.
    Cleanly,
    /// It was declared to tear cleanly, and a start then found garbage. A commit takes two flushes.
    FoundDirty,
}

/// What managers must hear before they purge the trash for room.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// New writes find no room, and none is coming back by itself.
    pub is_out_of_room: bool,
    /// In the groups that it leads: the volumes of which a guest's write with data is waiting for room,
    /// or has just been refused. Up to a bound.
    pub held_up: BTreeSet<(GroupId, VolumeId)>,
}

/// How much of the room that a drive keeps for guests' writes is left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Headroom {
    #[default]
    Enough,
    /// Copies that are catching up have paused, and the drive is to be given no more.
    Low,
    /// Guests will soon be refused, so unfinished copies should be given up to make room.
    Critical,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriveState {
    Starting,
    Up,
    /// It has requests that it has not finished for a long time.
    Hung,
    /// Out of service until its server restarts. The text says why and what to do.
    Failed(String),
    /// The server cannot open it, or may not, and the text says why. That says nothing of what it holds, and
    /// the server goes on trying.
    Unopened(String),
}

/// Since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DriveCounters {
    pub reads: u64,
    pub writes: u64,
    pub barriers: u64,
    /// Data received from other copies to catch up.
    pub caught_up_blocks: u64,
    pub repaired_blocks: u64,
    pub scrubbed_blocks: u64,
    /// Objects of counted copies that scrubs have read, but could not compare with another copy.
    pub uncompared_objects: u64,
    pub compacted_blocks: u64,
    pub discarded_blocks: u64,
}

impl DriveReport {
    /// Of a slot that speaks for no drive.
    pub fn of_slot(slot: String, state: DriveState) -> Self {
        Self {
            slot,
            drive: None,
            start: Start::UNNAMED,
            arrival: None,
            state,
            capacity_blocks: 0,
            used_blocks: 0,
            blocks_beyond: 0,
            full: false,
            headroom: Default::default(),
            hiding_trims: Default::default(),
            shortage: Default::default(),
            marks: Default::default(),
            copies: Vec::new(),
            scrubbed_round: 0,
            map_versions: Default::default(),
            losses: Vec::new(),
            disagreements: Vec::new(),
            estranged: Vec::new(),
            counters: DriveCounters::default(),
            tears: Default::default(),
        }
    }

    /// As its copy of the group reports them.
    pub fn failed_readers(&self, group: GroupId) -> &[DriveId] {
        let at = self.copies.binary_search_by_key(&group, |copy| copy.group);
        at.map_or(&[], |at| &self.copies[at].failed_readers)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub group: GroupId,
    /// [`holdfast_map::Route::freshness`] of the route that the copy acts on; zeros if it has none.
    pub route: (u32, u64),
    pub state: CopyState,
    /// The version of the last operation that it has applied.
    pub head: Version,
    /// Roughly how much of a drive's capacity it takes, its index included.
    pub blocks: u64,
    /// It keeps the lead for minutes, because a gateway has again and again failed to reach the
    /// group's first member.
    pub stands_in: bool,
    /// The drives that may have a block which this copy lacks, and have yet to be asked for it.
    pub needs: Vec<DriveId>,
    /// It has damaged blocks, and cannot ask the other copies for them at present.
    pub awaits_repair: bool,
    /// It lacks some block, whether or not every drive has been asked for it.
    pub is_damaged: bool,
    /// The drives that have data for a block which this copy lacks, and have failed to read it.
    pub failed_readers: Vec<DriveId>,
    /// It has just been read in full, so the fields above tell of all its damage.
    pub is_verified: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// It leads, and every counted copy of the reported config is activated and following.
    Serving,
    Following,
    CatchingUp,
    /// It is a standby, and not a witness now.
    StandingBy,
    /// It holds saved writes that an operator has had the group go on without. It takes no part in the
    /// group, and is neither overwritten nor erased, until an operator gives those up.
    LeftAlone,
    /// The record no longer says that the drive holds anything, though it may have been named a standby
    /// since. It keeps what it has until a manager releases it.
    LetGo {
        /// A duplicate has run in its place, so it may have saved writes that the group lacks.
        is_displaced: bool,
        was_whole: bool,
        /// The record's `history_from` when it was last whole.
        history_from: u32,
    },
    /// Between epochs, which normally takes milliseconds.
    Peering,
    Stalled(Stall),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stall {
    /// Too few copies with a trustworthy history answer. One of `missing` must return, or an
    /// operator must accept a possible loss.
    TooFewVotes { voters: Vec<DriveId>, outdated: Vec<DriveId>, missing: Vec<DriveId> },
    /// The history is safe on `survivor`, but there is no second drive to write to. Once the
    /// survivor is the primary, it answers reads.
    NoSecondCopy { survivor: DriveId, missing: Vec<DriveId> },
    /// A change of membership has been proposed, and no manager has answered.
    NeedsManager,
    /// A gateway was told that this write is saved, and the group lacks it. Managers put that in the
    /// record. `holder` is a member that has it, and is not counted.
    BehindGateway { saved: Version, holder: Option<DriveId> },
    /// The route is older than an epoch that this copy has been in.
    MapWentBackwards,
    /// The copies that have the last writes are damaged, and nobody can vouch that `intact`, which
    /// lacks those writes, is not an old image. An operator must accept a possible loss.
    NewestIsDamaged { intact: DriveId },
    /// As `NoSecondCopy`, but there is a drive to write to. Some of the last writes are damaged on `survivor`,
    /// and no drive that answers has them. The `missing` may have those writes, or the blocks beneath.
    SurvivorIsDamaged { survivor: DriveId, missing: Vec<DriveId> },
    /// The same wait, but every drive that answers has dropped the last writes as torn. They may have been
    /// saved and have rotted, which only the `missing` can tell. So nothing may be read either.
    TailInDoubt { missing: Vec<DriveId> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub group: GroupId,
    pub volume: VolumeId,
    /// The block's number within the volume.
    pub block: u64,
}
