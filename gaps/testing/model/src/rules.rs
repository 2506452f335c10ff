//! The protocol's rules by name, and the bounds of one search.
//!
//! Invariant: every [`Rule`] has a test that shows a property failing without it.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A write is durable only when every counted copy has flushed it, not the primary alone.
    DurableOnEveryCopy,
    /// A new stream first resends what was not reported durable.
    Resend,
    /// The gateway never accepts an epoch lower than one it has seen.
    GatewayEpochsRise,
    /// A copy that has promised takes nothing more from older epochs.
    Promise,
    /// Messages name the incarnation that promised, so a restarted copy ignores them.
    Incarnations,
    /// A restarted copy fetches the current record before it answers anyone.
    FetchRecordOnStart,
    /// A copy votes only if it has been activated since it became counted.
    VoteOnlyOnceActivated,
    /// A copy that has restarted is not enough alone.
    TwoVotes,
    /// The authority is chosen by activated epoch first, and only then by head.
    ActivatedBeforeHead,
    /// A sync also covers what only the puller has written since `settled`.
    SyncTakesBack,
    /// A copy syncs even if what it says of its history equals the authority's.
    SyncOnEqualHistory,
    /// Activation is flushed before it is acknowledged.
    DurableActivation,
    /// The primary serves only when every counted copy has been activated.
    ActivateEveryCopy,
    /// A group with an open vote does not serve.
    CloseVoteFirst,
    /// The record changes only by compare-and-swap.
    CompareAndSwap,
    /// A proposal keeps two copies that already vote.
    KeepTwoVoters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Just founded, with an open vote.
    New,
    /// Serving with three counted copies.
    Whole,
    /// Serving with two, and an empty third member.
    Degraded,
}

/// How many of each event one run may contain.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub start: Start,
    pub writes: u8,
    /// Attempts at a new epoch.
    pub peerings: u8,
    /// Changes to the record.
    pub swaps: u8,
    /// Whether a proposal takes effect at any later time, rather than at once. It multiplies the
    /// states by ten.
    pub delayed_proposals: bool,
    /// Power cuts, each of one copy or of all at once.
    pub cuts: u8,
    /// Whether one drive may come back from a cut empty, or as any earlier image of itself. Nothing
    /// exposes it, which is harsher than life: drive ids and start counts expose most.
    pub bad_drive: bool,
    /// Whether the gateway may die with its guest, and so never resend.
    pub guest_dies: bool,
}
