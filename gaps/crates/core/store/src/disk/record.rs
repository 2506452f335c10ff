//! What the journal says of a change: all of it but the data, and where the data went.
//!
//! Invariant: a submitted change and its replay after a crash take effect through the same record,
//! so the two cannot differ.

use bytes::Bytes;
use holdfast_block::{Checksum, Extent, GroupId, OBJECT_BLOCKS, ObjectKey, Version, VolumeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::entry::growth_bytes;
use super::slot::{Marker, Slot};
use crate::{MAX_METADATA_BYTES, Unsettled};

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    Entry {
        group: GroupId,
        head: Option<Version>,
        action: Action,
    },
    Starts(u64),
    /// An entry that joins its group's tail.
    Unsettled {
        group: GroupId,
        head: Option<Version>,
        action: Action,
        terms: Unsettled,
    },
    Settle {
        group: GroupId,
        through: Version,
    },
    TakeBack {
        group: GroupId,
        object: ObjectKey,
        block: u8,
        after: Version,
    },
    /// An entry that goes beneath those changes of its group's tail that are newer than `newer_than`.
    Beneath {
        group: GroupId,
        action: Action,
        newer_than: Version,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Action {
    Write {
        extent: Extent,
        version: Version,
        checksums: Vec<Checksum>,
        runs: Runs,
    },
    Zero {
        extent: Extent,
        version: Version,
    },
    Restore {
        object: ObjectKey,
        blocks: Vec<(u16, Version, Restored)>,
    },
    Delete {
        volume: VolumeId,
    },
    Metadata {
        name: u64,
        value: Option<Bytes>,
    },
    DropGroup,
    /// A restore of every block to absent.
    Erase {
        object: ObjectKey,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Restored {
    Marker(Marker),
    Data { address: u64, checksum: Checksum },
}

/// Consecutive blocks of the drive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Run {
    pub start: u64,
    pub count: u16,
}

pub type Runs = SmallVec<[Run; 2]>;

pub fn addresses(runs: &[Run]) -> impl Iterator<Item = u64> {
    runs.iter().flat_map(|run| run.start..run.start.saturating_add(run.count.into()))
}

impl Record {
    pub fn append_to(&self, frame: &mut Vec<u8>) {
        super::append(self, frame);
    }

    pub fn action(&self) -> Option<&Action> {
        match self {
            Self::Entry { action, .. }
            | Self::Unsettled { action, .. }
            | Self::Beneath { action, .. } => Some(action),
            Self::Starts(_) | Self::Settle { .. } | Self::TakeBack { .. } => None,
        }
    }

    /// The records of a frame, if all are well-formed.
    pub fn decode_all(mut frame: &[u8]) -> Option<Vec<Self>> {
        let mut records = Vec::new();
        while !frame.is_empty() {
            let (record, rest) = super::take::<Self>(frame)?;
            if record.action().is_some_and(|action| !action.is_well_formed()) {
                return None;
            }
            records.push(record);
            frame = rest;
        }
        Some(records)
    }
}

impl Action {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Write { extent, checksums, runs, .. } => {
                let count = usize::from(extent.count);
                extent.is_valid()
                    && checksums.len() == count
                    && addresses(runs).take(count + 1).count() == count
            }
            Self::Zero { extent, .. } => extent.is_valid(),
            Self::Restore { blocks, .. } => {
                blocks.is_sorted_by(|before, after| before.0 < after.0)
                    && blocks.iter().all(|block| block.0 < OBJECT_BLOCKS)
            }
            Self::Metadata { value, .. } => {
                value.as_ref().is_none_or(|v| v.len() <= MAX_METADATA_BYTES)
            }
            Self::Delete { .. } | Self::DropGroup | Self::Erase { .. } => true,
        }
    }

    /// The most that it can add to the tree's leaves. An erasure only ever takes entries away.
    pub fn growth_bytes(&self) -> u64 {
        match self {
            Self::Write { extent, .. } => growth_bytes(extent.blocks(), extent.count.into(), 0),
            Self::Zero { extent, .. } => growth_bytes(extent.blocks(), 0, 1),
            Self::Restore { blocks, .. } => {
                let data = blocks.iter().filter(|it| matches!(it.2, Restored::Data { .. })).count();
                growth_bytes(blocks.iter().map(|it| it.0).collect(), data, blocks.len() - data)
            }
            _ => 0,
        }
    }

    /// Calls `visit` for each block that a write or a restore sets.
    pub fn for_each_slot(&self, mut visit: impl FnMut(ObjectKey, u16, Slot)) {
        match self {
            Self::Write { extent, version, checksums, runs } => {
                for ((index, address), sum) in extent.indices().zip(addresses(runs)).zip(checksums)
                {
                    visit(extent.object, index, Slot::data(address, *sum, *version));
                }
            }
            Self::Restore { object, blocks } => {
                for &(index, version, restored) in blocks {
                    let slot = match restored {
                        Restored::Marker(marker) => Slot::marked(marker, version),
                        Restored::Data { address, checksum } => {
                            Slot::data(address, checksum, version)
                        }
                    };
                    visit(*object, index, slot);
                }
            }
            _ => {}
        }
    }
}
