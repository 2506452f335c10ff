//! How a server claims a drive that it has found, and enrols it.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId};
use holdfast_format::Since;
use holdfast_map::KnownVersions;
use serde::{Deserialize, Serialize};

/// A server has found a drive, and asks whether one with that identity is in use elsewhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub nonce: u64,
    pub drive: DriveId,
    /// As in [`super::Report`].
    pub place: u64,
    pub server: String,
    pub slot: String,
    pub address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub server: String,
    pub slot: String,
    /// If the map has it.
    pub address: Option<SocketAddr>,
    /// Since its last report.
    pub silent_for: Duration,
}

impl Holder {
    /// A report that arrives this long after another did, or after a claim, was not merely delayed.
    pub const ALIVE_AFTER: Duration = Duration::from_millis(1500);
}

/// A drive presents itself twice at each start: with the `starts` it found, and again after it has
/// durably raised it. If the managers know a higher one, the drive is an old image of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub nonce: u64,
    pub server: String,
    pub rack: String,
    pub address: SocketAddr,
    pub drive: DriveId,
    /// The drive's path. A new drive in a known slot replaces the old one without a grace period.
    pub slot: String,
    pub capacity_blocks: u64,
    pub starts: u64,
    pub medium: Medium,
    /// The store last enrolled on another medium, so its original may have later writes.
    pub is_duplicate: bool,
    pub groups: Vec<GroupId>,
    /// As in [`super::DriveReport`].
    pub map_versions: KnownVersions,
    #[serde(serialize_with = "Since::if_spoken")]
    pub starter: Since<3, Starter>,
    #[serde(serialize_with = "Since::if_spoken")]
    pub past: Since<3, Past>,
    /// The name that it was formatted with, if any. An older manager is never sent such an enrolment, since it
    /// would mix the drive with its others.
    pub pool: Since<4, String>,
}

/// What tells two users of a drive's identity apart where their media have the same name. Each part may be unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Starter {
    /// What the medium rests on. Unlike some of a medium's names, it is never copied with a disk.
    pub footing: Option<Medium>,
    /// A number that each opening of the drive draws when it first raises the count.
    pub opening: Option<u64>,
}

impl Starter {
    pub fn differs_from(self, other: Self) -> bool {
        self.footing.zip(other.footing).is_some_and(|(own, other)| !own.is(other))
            || self.opening.zip(other.opening).is_some_and(|(own, other)| own != other)
    }
}

/// What a store has recorded about where it ran before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Past {
    /// An operator has chosen it over a later start. A server of release 2 gives no reason to doubt that.
    #[default]
    VouchedFor,
    Recorded,
    /// It is new, or is release 1's, or has an operator's word from before it knew of any later start.
    Unrecorded,
}

/// Stands for the names of a device or a file, or of what it rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Medium(pub u128);

impl Medium {
    /// It keeps 32 bits of each of the first four names.
    pub fn named<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        let key = holdfast_block::ChecksumKey::new([0; 32]);
        let hashes = names.into_iter().map(|it| (key.of_bytes(it.as_bytes()).0 as u32).max(1));
        Self(hashes.take(4).fold(0, |all, it| all << 32 | u128::from(it)))
    }

    /// Whether they share a name.
    pub fn is(self, other: Self) -> bool {
        let hashes = |it: Self| [0, 32, 64, 96].map(|shift| (it.0 >> shift) as u32);
        self == other || hashes(self).iter().any(|it| *it != 0 && hashes(other).contains(it))
    }
}

/// How an enrolling drive stands to others that have its identity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Clear,
    /// It is a duplicate or is displaced, and some group cannot serve without the drive that made the last start. It
    /// must not count a start, which would make that an old image.
    OriginalIsNeeded,
    /// It is no duplicate, but its last start was in another place. That one may have lacked its writes.
    Displaced,
}
