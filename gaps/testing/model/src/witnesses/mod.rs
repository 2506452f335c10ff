//! The rules about witnesses (docs/design/protocol.md), checked in every interleaving at small bounds.
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! It has three members, up to two standbys, and two blocks, so that a witness can hold one block
//! and lack the other. To afford that, it takes for granted what the main model proves: promises
//! leave one epoch able to write at a time, and a copy activates an epoch only once it is identical
//! to the authority. Every vote is taken as if all drives had just restarted, which is the hard case.

mod in_epoch;
mod properties;
mod state;
mod steps;
mod successor;
mod votes;

use stateright::{Model, Property};

pub use self::state::State;
pub use self::steps::Step;
use crate::Verdict;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A write is durable only when every witness has flushed it too.
    WaitForWitnesses,
    /// A witness is never the authority, however far ahead it is.
    WitnessIsNoAuthority,
    /// A witness with no write since it was named cannot second a copy on its own.
    EmptyWitnessSecondsNobody,
    /// A copy that is behind its second takes the missing writes from it.
    RollForward,
    /// It may do so only within the last epoch that it activated.
    RollForwardWithinAnEpoch,
    /// It takes no block of an earlier epoch, which may have been cut off since.
    TakeOnlyThatEpoch,
    /// The record remembers drives that writes no longer wait for.
    RememberPastTerms,
    /// Such a drive seconds only if others show that nothing has been saved since its term ended.
    PastTermsMustReachThePresent,
    /// A standby erases its data only once every drive that writes wait for has served.
    EraseOnlyOnceRelieved,
    /// A drive that is known to be an old image says nothing, not even that it is empty.
    KnownImageAbstains,
    /// A witness takes the authority's unsettled writes into its delta.
    DeltaHoldsTheTail,
    /// It does so before the group serves.
    WritesWaitForTheDelta,
    /// It keeps the base of its last delta only if it has missed no saved write since.
    DeltaGoesOnOnlyWithoutAGap,
    /// An earlier witness's delta makes up for what lies before a later one's base.
    DeltasAreJoined,
    /// But only if it reaches that base.
    JoinedDeltasMeet,
    /// A witness that is named again remembers the saved writes that its last delta held.
    WitnessKeepsItsStretches,
    /// But it claims none that it missed.
    StretchEndsAtTheGap,
    /// The head of a drive that has taken a delta says nothing of the writes before the base.
    DeltaIsNoWholeCopy,
    /// The drive with the newest writes could be an old image, so it needs a second too.
    DeltaNeedsASecond,
    /// Two drives must show that nothing was saved in a config that did not wait for that drive.
    TwoMustShowThatNothingWasSaved,
    /// An old copy succeeds the survivor only if it holds everything up to the delta's base.
    SuccessorHoldsTheBase,
    /// It gives up the blocks of its own last writes, which the survivor never had.
    SuccessorDropsItsTail,
    /// But it keeps those of the delta's own epoch, if it is itself the second that has them.
    SuccessorKeepsWhatItSeconds,
    /// A standby that has taken a delta is no whole copy, and records nothing that says so.
    StandbyIsNeverWhole,
    /// A delta that is widened in the background leaves the head where the epoch's writes have put it.
    DeltaLeavesTheHead,
    /// It is recorded only once the writes that it skipped, as still to arrive, have arrived.
    DeltaAwaitsWhatItSkipped,
    /// A version names the config that its operation waited for, which release 3 takes to be its epoch's.
    VersionsNameTheirConfig,
    /// A change within an epoch leaves the operations before it waiting for the old drives.
    EarlierWritesKeepTheirDrives,
    /// The change itself waits for the old drives and the new.
    ChangeWaitsForBoth,
    /// A copy is counted within an epoch only once it has caught up in that epoch.
    CountedOnlyOnceWhole,
    /// A standby is named within an epoch only once it follows it, from a delta.
    NamedOnlyOnceFollowing,
    /// A witness that joined in the middle of an epoch rolls forward no voter from before then.
    SecondReachesBack,
    /// A copy that skips operations of an epoch which it has activated records that first.
    SkipIsRecorded,
}

/// How many of each event one run may contain.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub standbys: usize,
    pub writes: u8,
    pub peerings: u8,
    pub swaps: u8,
    /// Whether the record may count one copy alone, with a member as its witness.
    pub lone_survivor: bool,
    /// Whether every other witness takes a delta too, and an operator may trust a drive.
    pub all_take_deltas: bool,
    /// Whether the first two copies always count and answer, so that longer runs can be searched.
    pub only_witnesses_change: bool,
    /// Whether a running epoch may take up the next record, instead of ending. It needs `all_take_deltas`.
    pub changes_in_epoch: bool,
    /// Drives that may go back to an earlier image of themselves. Nothing exposes the first; the
    /// count of starts exposes the second.
    pub old_images: u8,
}

#[derive(Clone, Debug)]
pub struct Witnesses {
    pub bounds: Bounds,
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

impl Witnesses {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }
}

impl Model for Witnesses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::serving()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.candidates(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = properties::ALWAYS.map(|(name, holds)| Property::always(name, holds));
        let sometimes = properties::SOMETIMES.map(|(name, holds)| Property::sometimes(name, holds));
        always.into_iter().chain(sometimes).collect()
    }
}
