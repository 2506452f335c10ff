//! Planned changes are safe in every state within each of these bounds, and within the same bounds they
//! fail as soon as any one rule is left out.

use holdfast_model::Verdict;
use holdfast_model::planned::{Bounds, Planned, Rule, Step};

const OUT_AND_BACK: Bounds = Bounds {
    members: 3,
    counted: 3,
    writes: 1,
    swaps: 2,
    peerings: 1,
    restarts: 1,
    // Each of these multiplies the states by three to fifteen, so a search turns on only those that
    // its rules need. journal/changing-members-in-an-epoch.md has the sizes, and the larger searches.
    advice: 0,
    moves_the_lead: false,
    rebuilds_the_map: false,
    has_an_old_member: false,
};
const MOVE: Bounds = Bounds { members: 4, swaps: 3, restarts: 0, ..OUT_AND_BACK };
const ADVICE: Bounds = Bounds { counted: 2, advice: 2, ..OUT_AND_BACK };
const HANDOVER: Bounds = Bounds { moves_the_lead: true, ..OUT_AND_BACK };
const TWO_WRITES: Bounds = Bounds { writes: 2, swaps: 1, ..HANDOVER };
const THREE_SWAPS: Bounds = Bounds { swaps: 3, restarts: 0, ..HANDOVER };
const RETURN: Bounds = Bounds { counted: 2, peerings: 0, ..THREE_SWAPS };
const LOST_MAP: Bounds = Bounds { rebuilds_the_map: true, restarts: 0, ..HANDOVER };
const MIXED: Bounds = Bounds { has_an_old_member: true, advice: 1, ..HANDOVER };

fn check(bounds: Bounds, without: Option<Rule>) -> Verdict<Step> {
    let verdict = Planned { bounds, without }.check(2);
    println!("{bounds:?} without {without:?}: {verdict:?}");
    verdict
}

macro_rules! holds {
    ($($name:ident: $bounds:expr, reaching $situation:literal;)*) => {$(
        #[test]
        fn $name() {
            let verdict = check($bounds, None);
            assert_eq!(verdict.violation, None);
            assert!(verdict.reached.contains(&$situation));
        }
    )*};
}

holds! {
    holds_while_a_copy_goes_and_returns: OUT_AND_BACK, reaching "a write is saved after two changes in one epoch";
    holds_while_a_copy_moves: MOVE, reaching "a write is saved after two changes in one epoch";
    holds_whatever_is_advised: ADVICE, reaching "a copy is counted that advice took off and put back";
    holds_when_the_lead_is_handed_over: HANDOVER, reaching "the first stream saves a write under another primary";
    holds_for_a_stream_with_two_writes: TWO_WRITES, reaching "the first stream saves a write under another primary";
    holds_through_three_swaps: THREE_SWAPS, reaching "a write is saved after a change in a later epoch";
    holds_when_a_copy_returns_to_lead: RETURN, reaching "the first stream saves a write under another primary";
    holds_when_the_map_is_rebuilt: LOST_MAP, reaching "a rebuilt map lacks a change that a drive has taken";
    holds_beside_release_3: MIXED, reaching "a change is peered beside release 3";
}

macro_rules! fails {
    ($($name:ident: $rule:ident within $bounds:expr;)*) => {$(
        #[test]
        fn $name() {
            assert!(check($bounds, Some(Rule::$rule)).violation.is_some());
        }
    )*};
}

fails! {
    fails_if_a_drop_is_mere_advice: AdviceCountsNobody within MIXED;
    fails_if_an_erased_copy_follows_on: ErasedCopyLeaves within ADVICE;
    fails_if_a_joiner_votes_from_the_swap: VoteComesWithTheChange within OUT_AND_BACK;
    fails_if_a_joiner_is_not_awaited: JoinerIsAwaited within OUT_AND_BACK;
    fails_if_an_epoch_skips_configs: ChangesGoOneByOne within THREE_SWAPS;
    fails_if_changes_overlap: LastChangeIsSaved within RETURN;
    fails_if_a_copy_is_dropped_behind_its_back: DroppedCopyHears within OUT_AND_BACK;
    fails_if_a_change_passes_an_embargo: EmbargoHolds within LOST_MAP;
    fails_if_a_change_is_hidden_from_release_3: OldMemberLeaves within MIXED;
    fails_if_a_late_handover_is_taken: HandoverNeedsThePromise within HANDOVER;
    fails_if_a_handover_overtakes_a_write: HandoverNeedsEveryOperation within TWO_WRITES;
    fails_if_the_heir_writes_at_once: HeirWaitsToWrite within TWO_WRITES;
    fails_if_queued_writes_count_as_sent: UnsavedWritesAreSentAgain within TWO_WRITES;
}
