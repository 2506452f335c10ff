//! How a server claims a drive that it has found, and enrols it.

use std::net::SocketAddr;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId};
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
}

/// Stands for a device or a file. Its bytes can be copied, but this is not copied with them.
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
    /// It is a duplicate, and some group cannot serve without its original. It must not count a start, which
    /// would make that an old image.
    OriginalIsNeeded,
    /// It is no duplicate, but its last start was in another place. That one may have lacked its writes.
    Displaced,
}
