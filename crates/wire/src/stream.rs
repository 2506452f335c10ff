//! Between a gateway's lane and a group's primary.
//!
//! Invariant: a stream belongs to one epoch, its writes take effect in the order of their numbers
//! with no gap, and nothing from it takes effect once a higher stream has opened.

use holdfast_block::{Block, DriveId, Epoch, Extent, GroupId, Payload, Version, VolumeId};
use holdfast_map::{Claim, Route};
use serde::{Deserialize, Serialize};

/// The most blocks of data in one write. Zeroes and reads may span a whole object.
pub const MAX_WRITE_BLOCKS: u16 = 64;
/// A stream may have this many blocks in writes not yet reported durable (a zero counts as one),
/// and as many in unanswered reads (a read without data counts as one). Beyond that it is reset.
pub const WINDOW_BLOCKS: u32 = 2048;

/// One volume's conversation with one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub group: GroupId,
    pub volume: VolumeId,
    pub claim: Claim,
    /// Rises with every new stream under the same claim.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToPrimary {
    pub drive: DriveId,
    pub stream: StreamId,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered with `Opened` once the claim is durably fenced in, which can take over a second
    /// after a failover. A primary that is still peering keeps the request and answers when it can;
    /// any other copy answers `Closed`. Repeating it is harmless.
    Open {
        /// The highest version that the lane was ever told is durable in this group. A group whose
        /// history is shorter has lost data, and refuses.
        saved: Version,
    },
    Write(Write),
    /// Sees every write of the stream that has been reported held.
    Read {
        epoch: Epoch,
        id: u64,
        extent: Extent,
        with_data: bool,
    },
    /// Asks any copy for the route, without touching the stream. A follower that has no news holds
    /// the question for a moment, and answers at once if the route changes meanwhile.
    Locate {
        known_config: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub epoch: Epoch,
    /// 1 for the stream's first write.
    pub number: u64,
    pub extent: Extent,
    /// `None` writes zeros.
    pub payload: Option<Payload>,
    /// It may have taken effect on an earlier stream, so it waits for room and is never refused.
    pub resend: bool,
    /// Report when it is held, and not only when it is durable.
    pub report_held: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToLane {
    pub stream: StreamId,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Opened {
        epoch: Epoch,
    },
    Progress(Progress),
    /// The write had no effect, because a copy's drive is full. Its number is used up.
    NoSpace {
        epoch: Epoch,
        number: u64,
    },
    /// One block for each in the extent. `Content::Lost` means that no copy has it.
    Blocks {
        epoch: Epoch,
        id: u64,
        blocks: Vec<Block>,
    },
    /// The stream is over, and what it had not reported durable may be lost.
    Closed(Closure),
    Located(Route),
}

/// Sent unasked: every copy starts a barrier as soon as it can, so there is no flush message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub epoch: Epoch,
    /// Every counted copy holds the writes up to this number, the refused ones aside.
    pub held: u64,
    /// Every counted copy has durably flushed the writes up to this number, likewise.
    pub durable: u64,
    /// How many `NoSpace` replies the stream has been sent so far. A lane that has seen fewer must
    /// not believe this report.
    pub refused: u64,
    /// The group's durable watermark.
    pub saved: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closure {
    /// Open a new stream at the same primary: the epoch ended, or a message went missing.
    Reset,
    /// This copy does not lead the group. The route is its best knowledge, if it has any.
    NotPrimary(Option<Route>),
    /// A higher claim has been made. This one is void for ever.
    Fenced,
    /// The volume has been deleted.
    Deleted,
    /// The group holds less than `saved`. Keep trying: a better copy or an operator may come.
    Behind,
}
