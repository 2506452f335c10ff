//! Between a gateway's lane and a group's primary.
//!
//! Invariant: a stream belongs to one epoch at a time, its writes take effect in the order of their numbers
//! with no gap, and nothing from it takes effect once a higher stream has opened.

use std::time::Duration;

use holdfast_block::{Block, DriveId, Epoch, Extent, GroupId, Layers, Padding, Payload, VolumeId};
use holdfast_format::Since;
use holdfast_map::{
    Attestation, Challenge, Claim, CopyProof, CopyReceipt, Pass, Route, SavedReceipt, Signed, Start,
};
use serde::{Deserialize, Serialize};

use crate::peer::Stint;
use crate::slow_commits::DriveWait;

/// The most blocks of data in one write. Zeroes and reads may span a whole object.
pub const MAX_WRITE_BLOCKS: u16 = 64;
/// A stream may have this many blocks in writes not yet reported durable (a zero counts as one),
/// and as many in unanswered reads (a read without data counts as one). Beyond that it is reset.
pub const WINDOW_BLOCKS: u32 = 2048;
/// No flush succeeds that arrives longer than this after its copies have gone. It stands for a
/// message's time in flight, and promise 5 does not allow it to be raised.
pub const FRESH_FOR: Duration = Duration::from_millis(2);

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
    /// As in the lane's route. No earlier start of the drive may answer.
    pub start: Start,
    pub stream: StreamId,
    pub request: Request,
    /// For every request that needs no open stream.
    pub permit: Option<Box<Signed>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered with `Opened` once the claim is durably fenced in, which can take over a second
    /// after a failover. A primary that is still peering keeps the request and answers when it can;
    /// any other copy answers `Closed`. Repeating it is harmless, and renews the stream's permit.
    Open {
        /// The highest version that the lane was ever told is durable in this group. A group whose
        /// history is shorter has lost data, and refuses.
        saved: SavedReceipt,
        /// The generation before the claim's yielded the volume, and so has stopped reading.
        handed_over: bool,
    },
    Write(Write),
    /// Sees every write of the stream that has been reported held.
    Read {
        epoch: Epoch,
        read: Read,
    },
    /// Reads sealed layers, for a snapshot's export or for a clone. It needs no open stream: the
    /// stream id names the layers' volume, and is otherwise only echoed. A lane's reads of this kind
    /// share one window in each group. A `Closed` reply concerns one or more of them.
    ReadSealed {
        read: Read,
        /// A shape of the volume in which the reader knows its snapshot to exist.
        shape: u64,
        /// For flattening: the answer is to come with an attestation.
        attest: bool,
        /// For a clone's parent. Without a good one, the answer is [`Closure::Challenged`].
        pass: Option<Box<Pass>>,
    },
    /// Asks any copy for the route, without touching the stream. A follower that has no news holds
    /// the question for a moment, and answers at once if the route changes meanwhile.
    Locate {
        known_config: u32,
        /// How long the primary's server has left the lane's pings unanswered. If the others still
        /// hear it, one of them takes over for the lane's sake. If `known_config` is 0, it speaks of the
        /// group's first member instead, and asks that stand-in to stay.
        unheard_for: Duration,
    },
    /// Asks, for a flush, whether the group's copies are still there. It needs an open stream.
    Check {
        epoch: Epoch,
        id: u64,
        /// How old the primary's word of them may be. More than [`FRESH_FOR`] counts as that.
        within: Duration,
    },
    /// Asks one of a clone's own groups for a pass, with the permit of an attachment or an export. The
    /// stream id is as for `ReadSealed`.
    Countersign {
        challenge: Challenge,
        /// For an export, as in `ReadSealed`.
        shape: u64,
    },
}

/// Each block comes from the highest layer that has it, among the extent's own and `below`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub id: u64,
    pub extent: Extent,
    pub below: Layers,
    pub with_data: bool,
    /// As in [`Write`].
    pub heavy: bool,
    /// It also asks how far off the next object is.
    pub looks_ahead: bool,
}

impl Read {
    pub fn window_blocks(&self) -> u32 {
        if self.with_data { self.extent.count.into() } else { 1 }
    }
}

/// How a write's layer stands to the rest of its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParentRelation {
    /// Only the volume's own layers lie beneath it, so zeros need no marker where those are empty.
    Ground,
    /// It is zeros, and a clone's parent may have data there.
    Covering,
    /// It copies a clone's parent into the layer beneath all the clone's own. That changes nothing
    /// that anyone reads, so the layer may be sealed. Without a payload, it marks those that are lost.
    /// One that its proof or its permit does not bear out is refused, like one that has no room.
    CopyUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub epoch: Epoch,
    /// 1 for the stream's first write.
    pub number: u64,
    pub extent: Extent,
    /// `None` writes zeros.
    pub payload: Option<Payload>,
    /// Only if it begins or ends inside a block.
    pub merge: Option<Box<Merge>>,
    pub parent_relation: ParentRelation,
    /// Only for [`ParentRelation::CopyUp`].
    pub proof: Option<Box<CopyProof>>,
    /// The guest has been told that it succeeded, so it is never refused. See [`Closure::NoRoomToResend`].
    pub acknowledged: bool,
    /// Report when it is held, and not only when it is durable.
    pub report_held: bool,
    /// It is bulk work, for which other bulk work need not make way.
    pub heavy: bool,
}

/// Asks the primary to replace a write's padding with what those blocks hold. Like a read, it sees
/// the writes that have been reported held, and takes the write's blocks from the window for reads.
///
/// The primary first answers `Blocks`, with just the blocks that have padding. If
/// [`Padding::merge`] succeeds on them, it goes on as with any write. If not, the write has no
/// effect and its number is used up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    /// Of the answer, as for a read.
    pub id: u64,
    pub padding: Padding,
    pub below: Layers,
    /// The volume is a clone, so a block that is absent here need not be zeros.
    pub has_parents: bool,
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
    /// From a lone survivor. Writes wait until a later stream, and this one says nothing of whether
    /// the group could save them. No copy has activated the epoch, so a lower one may follow.
    OpenedForReading {
        epoch: Epoch,
    },
    Progress(Progress),
    /// The write was not carried out, because a copy's drive is full. Its number is used up. If an
    /// earlier stream carried it out, that is durable by now.
    NoSpace {
        epoch: Epoch,
        number: u64,
    },
    /// One block for each that was read. `Content::Lost` means that no copy has it.
    Blocks {
        epoch: Epoch,
        id: u64,
        blocks: Vec<Block>,
        load: Load,
        /// The group has nothing, in the read's layers, of so many of the volume's objects after the
        /// read's own. It may be too few, and is 0 unless the read looks ahead.
        empty_after: u32,
        attestation: Option<Box<Attestation>>,
    },
    /// Comes before the `Progress` that reports a flattening's writes durable.
    Copied(CopyReceipt),
    /// The stream is over, and what it had not reported durable may be lost.
    Closed(Closure),
    Located(Box<Route>),
    /// Every copy that writes wait for still followed the epoch at most `age` before the `Check` arrived.
    Checked {
        epoch: Epoch,
        id: u64,
        /// At most [`FRESH_FOR`].
        age: Duration,
        #[serde(serialize_with = "Since::if_spoken")]
        stints: Since<4, Stints>,
    },
    Countersigned(Pass),
    /// Since release 4. It speaks for all the lane's streams that are open in the epoch `from`. They are now open
    /// at this route's primary, in the [next epoch](Epoch::handed_over), and begin there as a new stream does.
    HandedOver {
        from: Epoch,
        route: Box<Route>,
    },
}

impl Reply {
    pub fn rivals(&self) -> Option<u8> {
        match *self {
            Self::Progress(Progress { rivals, .. })
            | Self::Blocks { load: Load { rivals, .. }, .. } => Some(rivals),
            _ => None,
        }
    }
}

/// What a read met at its shard. It only advises the lane's scheduler.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// As in [`Progress`].
    pub rivals: u8,
    pub in_store: Duration,
}

/// Sent unasked: every copy starts a barrier as soon as it can, so no message asks for one.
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
    /// Over the writes that this report is the first to call durable. It is only shown to operators.
    pub drive_wait: Option<DriveWait>,
    /// The group's durable watermark.
    pub saved: SavedReceipt,
    /// 0 unless another volume has lately made a light request of the primary's shard. Otherwise how
    /// many have bulk work there, and at least 1.
    pub rivals: u8,
    /// As of when the newest of those writes was held, or later.
    #[serde(serialize_with = "Since::if_spoken")]
    pub stints: Since<4, Stints>,
}

/// The stints under which all the copies that writes wait for have followed, or else none. Word of those
/// shards is then word of the group, whichever group it came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stints([Stint; 4]);

impl Stints {
    /// It fills the unused places. A shard that happens to have it shares no word meanwhile.
    const NONE: Stint = Stint(0);

    /// There are none if one copy has none to give, or if they are too many.
    pub fn of(copies: impl IntoIterator<Item = Option<Stint>>) -> Self {
        let mut all = [Self::NONE; 4];
        for (index, stint) in copies.into_iter().enumerate() {
            match all.get_mut(index).zip(stint.filter(|&it| it != Self::NONE)) {
                Some((place, stint)) => *place = stint,
                None => return Self::default(),
            }
        }
        Self(all)
    }

    pub fn all(&self) -> &[Stint] {
        &self.0[..self.0.iter().take_while(|&&it| it != Self::NONE).count()]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closure {
    /// Open a new stream at the same primary: the epoch ended, or a message went missing.
    Reset,
    /// This copy does not lead the group. The route is its best knowledge, if it has any.
    NotPrimary(Option<Box<Route>>),
    /// A higher claim has been made, or the attachment has ended. This claim is void for ever.
    Fenced,
    /// The volume has been deleted.
    Deleted,
    /// A stream's write or read named a sealed layer, and had no effect. The lane's grant is out of date.
    Sealed,
    /// A snapshot of the volume has been deleted since the shape that the reader named.
    Reshaped { shape: u64 },
    /// A copy's drive lists as many volumes as it can. Keep trying: some may be deleted.
    TooManyVolumes,
    /// The group holds less than `saved`. Keep trying: a better copy or an operator may come.
    Behind,
    /// The lane has shown no permit for that.
    Forbidden,
    /// A read of a clone's parent needs a new pass.
    Challenged(Challenge),
    /// An acknowledged write can be neither refused nor given room. Send other writes first, since
    /// they may be the trims that make it.
    NoRoomToResend,
}
