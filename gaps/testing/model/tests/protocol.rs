//! The protocol holds in every state within each of these bounds, and within the same bounds it
//! fails as soon as any one rule is left out.

use holdfast_model::{Bounds, Protocol, Rule, Start, Verdict};

const PLAIN: Bounds = Bounds {
    start: Start::Whole,
    writes: 1,
    peerings: 2,
    swaps: 1,
    // This, `bad_drive` and `guest_dies` each add a kind of fault, and are off here because states
    // multiply: searches with two writes, three peerings and a bad drive gave no verdict in five
    // minutes. Turn one on in a search for a rule that needs it. journal/modelling-the-protocol.md
    // has the size of each search.
    delayed_proposals: false,
    cuts: 1,
    bad_drive: false,
    guest_dies: false,
};
const TWO_WRITES: Bounds = Bounds { writes: 2, ..PLAIN };
const BAD_DRIVE: Bounds = Bounds { bad_drive: true, ..PLAIN };
const TWO_CUTS: Bounds = Bounds { swaps: 0, cuts: 2, guest_dies: true, ..BAD_DRIVE };
const FOUNDING: Bounds = Bounds { start: Start::New, swaps: 2, ..BAD_DRIVE };
const JOINING: Bounds = Bounds { start: Start::Degraded, swaps: 2, ..BAD_DRIVE };
const DELAYED_PROPOSALS: Bounds = Bounds { delayed_proposals: true, bad_drive: false, ..JOINING };
const THREE_PEERINGS: Bounds = Bounds { start: Start::Degraded, peerings: 3, ..PLAIN };

fn check(bounds: Bounds, without: Option<Rule>) -> Verdict {
    let verdict = Protocol { bounds, without }.check(2);
    println!("{bounds:?} without {without:?}: {verdict:#?}");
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
    holds_for_two_writes: TWO_WRITES, reaching "two primaries serve at once";
    holds_with_a_bad_drive: BAD_DRIVE, reaching "a write is saved after a cut";
    holds_through_two_cuts: TWO_CUTS, reaching "an acknowledged write is missing until it is resent";
    holds_for_a_new_group: FOUNDING, reaching "a write is saved after a cut";
    holds_while_a_copy_joins: JOINING, reaching "a copy that joined serves";
    holds_with_delayed_proposals: DELAYED_PROPOSALS, reaching "a copy that joined serves";
    holds_through_three_peerings: THREE_PEERINGS, reaching "a copy that joined serves";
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
    fails_if_the_primary_alone_flushes: DurableOnEveryCopy within BAD_DRIVE;
    fails_without_resends: Resend within BAD_DRIVE;
    fails_if_the_gateway_goes_back: GatewayEpochsRise within BAD_DRIVE;
    fails_without_promises: Promise within BAD_DRIVE;
    fails_without_incarnations: Incarnations within BAD_DRIVE;
    fails_on_a_remembered_record: FetchRecordOnStart within THREE_PEERINGS;
    fails_if_a_joiner_votes_at_once: VoteOnlyOnceActivated within JOINING;
    fails_on_one_vote: TwoVotes within BAD_DRIVE;
    fails_if_the_head_alone_decides: ActivatedBeforeHead within TWO_CUTS;
    fails_if_sync_only_adds: SyncTakesBack within BAD_DRIVE;
    fails_if_equal_histories_skip_sync: SyncOnEqualHistory within BAD_DRIVE;
    fails_on_an_unflushed_activation: DurableActivation within BAD_DRIVE;
    fails_if_the_primary_serves_early: ActivateEveryCopy within BAD_DRIVE;
    fails_if_an_open_vote_serves: CloseVoteFirst within FOUNDING;
    fails_without_compare_and_swap: CompareAndSwap within BAD_DRIVE;
    fails_if_one_voter_is_kept: KeepTwoVoters within DELAYED_PROPOSALS;
}
