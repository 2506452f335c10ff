//! Identifiers of processes, the cluster map and volume records.
//!
//! Invariant: these are plain values. Managers keep them in etcd; servers and gateways only ever
//! see the few [`Route`]s and [`Grant`]s that concern them.

mod advice;
mod attachment_id;
mod attachments;
mod body;
mod copy_up;
mod drops;
mod endpoint;
mod group;
mod loss;
mod overruled;
mod pass;
mod permit;
mod progress;
mod receipt;
mod start;
mod step;
mod version;
mod volume;
mod vote;
mod witness;

pub use advice::edition_of;
pub use attachment_id::{AttachmentId, BadAttachmentId};
pub use attachments::{
    Attachment, Attachments, Deposed, Leaving, MOST_OFFERS, Move, Phase, Refusal, Role, Successor,
};
pub use body::{Bodies, Body, BodyRef, NewBody};
pub use copy_up::{Attestation, CopyProof, CopyReceipt, ProvenCopy, objects_to_copy};
pub use drops::Dropped;
pub use endpoint::{Endpoint, GatewayId, LaneId, ManagerId, PoolId, RackId, ServerId, ShardId};
pub use group::{
    COPIES, GroupRecord, MIN_COUNTED, Member, Proposal, Rejection, Relocation, Route, Site,
};
pub use loss::AcceptedLoss;
pub use overruled::Overruled;
pub use pass::{Challenge, Pass};
pub use permit::{MapReceipt, Permit, PermitKey, Right, Scope, Signed, Stripe, Tag};
pub use progress::ProgressMarks;
pub use receipt::{ReceiptKey, SavedReceipt};
pub use start::Start;
pub use step::Step;
pub use version::{KnownVersions, MapVersion, VersionVector, WriterId};
pub use volume::{
    Backing, Baseline, CacheMode, Claim, Grant, Joint, RateLimits, Source, VolumeSpec,
};
pub use vote::{Share, Vote};
pub use witness::{Term, Witness};
