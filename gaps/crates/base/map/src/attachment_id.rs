//! The name of one attachment, which nothing else can take.
//!
//! Invariant: no two attachments ever have the same [`AttachmentId`]. Its number is drawn at random and
//! not counted, so that this also holds after etcd has been lost or restored.

use std::fmt;
use std::str::FromStr;

use holdfast_block::{LayerId, VolumeId};
use serde::{Deserialize, Serialize};

/// No volume's name has it, and neither a URI nor a shell needs it escaped.
const SEPARATOR: char = '~';
const DRAWN: u64 = 1 << 62;

/// Written as in `1f3a09c2e.7046029254386353131`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttachmentId {
    pub volume: VolumeId,
    /// An export has a volume id of its own, and here a number that stands for its snapshot.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not an attachment's id, which looks like 1f3a09c2e.7046029254386353131; `holdfast volume \
     show NAME` lists them"
)]
pub struct BadAttachmentId(String);

impl AttachmentId {
    /// After a full name on a Unix socket, it keeps out all clients that lack it while this one is connected.
    pub const ALONE: &str = "~alone";

    /// Its number is above any that release 1 gave, which were the volume's generations.
    pub fn drawn(volume: VolumeId, entropy: u64) -> Self {
        Self { volume, number: entropy | DRAWN }
    }

    /// Stands for any that the volume had in release 1, whose notes of guests do not say which.
    pub fn any_of_release_1(volume: VolumeId) -> Self {
        Self { volume, number: 0 }
    }

    pub fn is_of_release_1(self) -> bool {
        self.number < DRAWN
    }

    /// Of an export of the snapshot of `volume` whose highest layer is `top`. Every export of that
    /// snapshot has the same number, on any host, and no export of another has it.
    pub fn of_export(export: VolumeId, volume: VolumeId, top: LayerId) -> Self {
        Self { volume: export, number: volume.0 ^ u64::from(top.0) }
    }

    /// What a guest's settings hold, since they outlast an attachment that has no name. It stands for any of the
    /// same volume or snapshot, on any host. `name` is that disk's.
    pub fn lasting(self, name: &str) -> Self {
        match name.contains('@') {
            true => Self { volume: VolumeId(0), ..self },
            false => Self { number: 0, ..self },
        }
    }

    pub fn is_lasting(self) -> bool {
        self.volume == VolumeId(0) || self.number == 0
    }

    /// The highest layer of the snapshot that this lasting id stands for, if that is one of `volume`.
    pub fn top_in(self, volume: VolumeId) -> Option<LayerId> {
        (self.number ^ volume.0).try_into().ok().map(LayerId).filter(|_| self.volume == VolumeId(0))
    }

    /// What an NBD client asks for, if it wants this attachment of the volume called `name`.
    pub fn full_name(self, name: &str) -> String {
        format!("{name}{SEPARATOR}{self}")
    }

    /// A vhost-user socket is called this, since a path has no room for a full name.
    pub fn socket_stem(self) -> String {
        self.full_name("")
    }

    /// Undoes [`Self::full_name`] and [`Self::socket_stem`]. Anything else is a bare name.
    pub fn split(asked: &str) -> (&str, Option<Self>) {
        let parse = || {
            let (name, id) = asked.split_once(SEPARATOR)?;
            Some((name, Some(id.parse().ok()?)))
        };
        parse().unwrap_or((asked, None))
    }
}

impl fmt::Display for AttachmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}.{}", self.volume.0, self.number)
    }
}

impl FromStr for AttachmentId {
    type Err = BadAttachmentId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (volume, number) = text.split_once('.')?;
            let volume = VolumeId(u64::from_str_radix(volume, 16).ok()?);
            Some(Self { volume, number: number.parse().ok()? })
        };
        parse().ok_or_else(|| BadAttachmentId(text.to_owned()))
    }
}
