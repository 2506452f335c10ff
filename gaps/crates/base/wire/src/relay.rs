//! Between a volume's successor and its holder, by way of any shard that both are connected to.
//!
//! Invariant: no question changes anything, so each may be asked any number of times, and any of
//! its answers will do.

use bytes::Bytes;
use holdfast_block::{Checksum, VolumeId};
use holdfast_map::{AttachmentId, LaneId, Signed};
use serde::{Deserialize, Serialize};

/// The most that one question may read, since other tenants' writes queue behind its answer.
pub const MAX_READ_BYTES: u32 = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    /// On the way to the shard, whom it is for. On the way from there, who sent it.
    pub peer: LaneId,
    pub id: QuestionId,
    pub body: Body,
    /// On the way to the shard only.
    pub permit: Option<Box<Signed>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuestionId {
    pub volume: VolumeId,
    /// Of the successor's lane.
    pub start: u64,
    pub number: u64,
    /// The asker's. The holder answers only its successor.
    pub attachment: AttachmentId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Question(Question),
    Answer(Answer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    Read { offset: u64, length: u32 },
    Status { offset: u64, length: u32 },
    Flush,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Data {
        bytes: Bytes,
        checksum: Checksum,
    },
    /// Lengths, and whether each is a hole.
    Spans(Vec<(u32, bool)>),
    Flushed,
    Damaged,
}
