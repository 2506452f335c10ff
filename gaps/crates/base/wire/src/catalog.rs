//! What drives hold of the map, and how a manager reads it back. docs/design/map.md explains it.
//!
//! Invariant: one version of one subject always has the same records, and in one encoding the same
//! bytes. A higher version replaces every lower one. So entries may be stored in any number of groups,
//! and collected in any order.

use std::collections::BTreeMap;

use bytes::Bytes;
use holdfast_block::{DriveId, Epoch, GroupId, Version, VolumeId};
use holdfast_format::Since;
use holdfast_map::{MapVersion, Route};
use serde::{Deserialize, Serialize};

use crate::control::Enrolment;
use crate::peer::Fence;

/// What a catalog entry is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Volume(VolumeId),
    /// Any other record of the map, by a hash of its key.
    Record(u64),
}

/// All that the map says of one subject. Only managers understand the bytes, which are not empty.
/// The first of them names their encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub subject: Subject,
    /// The revision of the map that ordered the change.
    pub version: u64,
    pub bytes: Bytes,
}

impl Entry {
    /// `bytes` are those of the entry from `offset` on, or the first of them.
    pub fn fragment(&self, offset: usize, bytes: Bytes) -> Fragment {
        Fragment {
            subject: self.subject,
            version: self.version,
            encoding: Since(self.bytes[0]),
            length: self.bytes.len() as u32,
            offset: offset as u32,
            bytes,
        }
    }

    pub fn saved_in(&self, group: GroupId) -> Saved {
        Saved { group, subject: self.subject, version: self.version, map_version: None }
    }
}

/// The entry is durable on every counted copy of the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub group: GroupId,
    pub subject: Subject,
    pub version: u64,
    /// The newest that the primary knows. Every manager is sent this, so one on the other side of a
    /// fork hears of the change before its caller does.
    pub map_version: Option<MapVersion>,
}

/// The part of an entry that lies in one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub subject: Subject,
    pub version: u64,
    /// The entry's first byte, or 0 from release 1. A save that an upgrade cuts off is done again in
    /// another encoding, and pieces of the two must not be joined.
    pub encoding: Since<2, u8>,
    /// Of the whole entry.
    pub length: u32,
    pub offset: u32,
    pub bytes: Bytes,
}

/// The newest whole entry of each subject. A write that was cut off and done again leaves fragments
/// that overlap, and one that was not done again leaves too few.
pub fn assemble<'a>(fragments: impl Iterator<Item = &'a Fragment>) -> BTreeMap<Subject, Entry> {
    let mut fragments: Vec<_> = fragments.collect();
    let whole = |it: &Fragment| (it.subject, it.version, it.encoding);
    fragments.sort_unstable_by_key(|it| (whole(it), it.offset));
    let versions = fragments.chunk_by(|a, b| whole(a) == whole(b));
    versions.filter_map(join).map(|entry| (entry.subject, entry)).collect()
}

/// `fragments` are of one version and encoding, in order.
fn join(fragments: &[&Fragment]) -> Option<Entry> {
    let &&Fragment { subject, version, length, .. } = fragments.first()?;
    let mut bytes = Vec::new();
    for fragment in fragments {
        let known = bytes.len().checked_sub(fragment.offset as usize)?;
        bytes.extend_from_slice(fragment.bytes.get(known..).unwrap_or_default());
    }
    (bytes.len() == length as usize).then(|| Entry { subject, version, bytes: bytes.into() })
}

/// A manager's question to a drive. It changes no copy, so even a drive that has not enrolled answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    pub nonce: u64,
    pub drive: DriveId,
    pub question: Question,
    /// Set once the map is being replaced. It is a version that only the rebuilt map will contain, so a
    /// drive that has heard of it obeys no other, and what it describes stays true.
    pub embargo: Option<MapVersion>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    Copies,
    /// One object of the group's catalog.
    Catalog {
        group: GroupId,
        object: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Copies(Box<DriveDescription>),
    Catalog(CatalogPart),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveDescription {
    pub posted: crate::control::PostedDeletes,
    /// As the drive would enrol.
    pub enrolment: Enrolment,
    pub copies: Vec<CopyDescription>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyDescription {
    pub group: GroupId,
    /// The last that it acted on. `None` if the drive had no room to note any.
    pub route: Option<Route>,
    pub activated: Epoch,
    pub head: Version,
    pub outdated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogPart {
    pub fragments: Vec<Fragment>,
    /// Some of the object's blocks could not be read.
    pub is_damaged: bool,
    /// Why a block that is not damaged could not be understood, and the remedy.
    pub unknown_format: Option<String>,
    pub is_last: bool,
    /// All of the copy's, with the last part. Their gaps say which volumes are deleted.
    pub fences: Vec<(VolumeId, Fence)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUBJECT: Subject = Subject::Record(1);

    fn fragment(version: u64, offset: u32, bytes: &'static [u8]) -> Fragment {
        Fragment {
            subject: SUBJECT,
            version,
            encoding: Since(0),
            length: 6,
            offset,
            bytes: bytes.into(),
        }
    }

    #[test]
    fn pieces_of_two_encodings_are_not_joined() {
        let again = |offset, bytes| Fragment { encoding: Since(14), ..fragment(1, offset, bytes) };
        let mut fragments = vec![fragment(1, 0, b"abcd"), again(3, b"DEF")];
        assert!(assemble(fragments.iter()).is_empty());
        fragments.push(again(0, b"ABC"));
        assert_eq!(&assemble(fragments.iter())[&SUBJECT].bytes[..], b"ABCDEF");
    }

    #[test]
    fn the_newest_whole_version_wins() {
        let fragments = [
            fragment(3, 4, b"EF"),
            fragment(2, 3, b"def"),
            fragment(1, 0, b"uvwxyz"),
            fragment(2, 0, b"abcd"),
            fragment(3, 0, b"ABC"),
            fragment(2, 1, b"b"),
        ];
        let entry = &assemble(fragments.iter())[&SUBJECT];
        assert_eq!((entry.version, &entry.bytes[..]), (2, &b"abcdef"[..]));
    }
}
