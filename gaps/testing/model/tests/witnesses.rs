//! The rules about witnesses hold in every state within each of these bounds, and within the same
//! bounds they fail as soon as any one is left out.

use holdfast_model::Verdict;
use holdfast_model::witnesses::{Bounds, Rule, Step, Witnesses};

const ONE_DROP: Bounds = Bounds {
    standbys: 1,
    writes: 2,
    peerings: 2,
    swaps: 1,
    // This and `all_take_deltas` add the rules for lost copies, and `only_witnesses_change` narrows
    // a search so that it can go deeper. No reason for the defaults is recorded, but searches grow:
    // one with a lone survivor and three changes of the record had 19.7 million states
    // (journal/witnesses.md). Turn each on for the rules that need it.
    lone_survivor: false,
    all_take_deltas: false,
    only_witnesses_change: false,
    changes_in_epoch: false,
    old_images: 1,
};
const TWO_SWAPS: Bounds = Bounds { standbys: 2, writes: 1, swaps: 2, ..ONE_DROP };
const THREE_SWAPS: Bounds = Bounds { swaps: 3, ..TWO_SWAPS };
const TWO_IMAGES: Bounds = Bounds { old_images: 2, ..ONE_DROP };
const LONE_SURVIVOR: Bounds = Bounds { lone_survivor: true, ..ONE_DROP };
const LONE_AND_BACK: Bounds = Bounds { standbys: 0, writes: 1, swaps: 2, ..LONE_SURVIVOR };
const SUCCESSION: Bounds = Bounds { writes: 1, swaps: 2, ..LONE_SURVIVOR };
const TWO_LOST: Bounds = Bounds { all_take_deltas: true, ..ONE_DROP };
const TWO_LOST_IN_TWO_EPOCHS: Bounds = Bounds { writes: 3, old_images: 0, ..TWO_LOST };
const TWO_LOST_AFTER_SWAPS: Bounds = Bounds { all_take_deltas: true, ..TWO_SWAPS };
const TWO_WITNESSES: Bounds = Bounds { writes: 2, old_images: 0, ..TWO_LOST_AFTER_SWAPS };
const TWO_WITNESSES_AND_AN_IMAGE: Bounds = Bounds { old_images: 1, ..TWO_WITNESSES };
const A_WITNESS_RETURNS: Bounds = Bounds { writes: 1, swaps: 3, peerings: 3, ..TWO_WITNESSES };
const WITNESSES_TAKE_TURNS: Bounds =
    Bounds { writes: 2, only_witnesses_change: true, ..A_WITNESS_RETURNS };
const TWO_LOST_IN_TURN: Bounds = Bounds { all_take_deltas: true, ..LONE_SURVIVOR };
const DROP_IN_EPOCH: Bounds = Bounds { changes_in_epoch: true, writes: 1, peerings: 1, ..TWO_LOST };
const TWO_WRITES_IN_EPOCH: Bounds = Bounds { writes: 2, peerings: 0, ..DROP_IN_EPOCH };
const OUT_AND_BACK_IN_EPOCH: Bounds = Bounds { swaps: 2, peerings: 0, ..DROP_IN_EPOCH };
const BACK_AFTER_A_FAILURE: Bounds = Bounds { swaps: 2, old_images: 0, ..DROP_IN_EPOCH };
const TWO_WITNESSES_IN_EPOCH: Bounds = Bounds { standbys: 2, peerings: 0, ..BACK_AFTER_A_FAILURE };
const LONE_IN_EPOCH: Bounds =
    Bounds { standbys: 0, swaps: 2, lone_survivor: true, ..DROP_IN_EPOCH };

fn check(bounds: Bounds, without: Option<Rule>) -> Verdict<Step> {
    let verdict = Witnesses { bounds, without }.check(2);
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
    holds_while_a_copy_is_out: ONE_DROP, reaching "a witness repairs an old image";
    holds_when_the_witness_is_replaced: TWO_SWAPS, reaching "a witness repairs an old image";
    holds_through_three_swaps: THREE_SWAPS, reaching "a witness repairs an old image";
    holds_beside_a_known_old_image: TWO_IMAGES, reaching "the witness is a known old image";
    holds_for_a_lone_survivor: LONE_SURVIVOR, reaching "a write is saved with one whole copy";
    holds_while_members_come_and_go: LONE_AND_BACK, reaching "a write is saved with one whole copy";
    holds_when_a_survivor_is_lost: SUCCESSION, reaching "an old copy succeeds a survivor that saved a write";
    holds_when_two_copies_are_lost: TWO_LOST, reaching "an old copy and a standby restore a saved write";
    holds_when_they_are_lost_in_a_later_epoch: TWO_LOST_IN_TWO_EPOCHS, reaching "an old copy and a standby restore a saved write";
    holds_when_they_are_lost_after_a_second_swap: TWO_LOST_AFTER_SWAPS, reaching "an old copy and a standby restore a saved write";
    holds_when_they_are_lost_after_a_witness_is_replaced: TWO_WITNESSES_AND_AN_IMAGE, reaching "an old copy and two standbys restore a saved write";
    holds_when_a_witness_is_named_again: WITNESSES_TAKE_TURNS, reaching "an old copy and two standbys restore a saved write";
    holds_for_a_drop_within_an_epoch: DROP_IN_EPOCH, reaching "a witness that was named within the epoch repairs an old image";
    holds_for_writes_on_both_sides_of_a_change: TWO_WRITES_IN_EPOCH, reaching "an old copy and a standby restore a saved write";
    holds_when_a_copy_goes_and_returns_within_an_epoch: OUT_AND_BACK_IN_EPOCH, reaching "a copy votes that was counted within its epoch";
    holds_when_a_failed_copy_returns_within_an_epoch: BACK_AFTER_A_FAILURE, reaching "a copy votes that was counted within its epoch";
    holds_when_the_witness_is_replaced_within_an_epoch: TWO_WITNESSES_IN_EPOCH, reaching "an old copy and a standby restore a saved write";
    holds_when_a_survivors_witness_is_counted_within_an_epoch: LONE_IN_EPOCH, reaching "a copy votes that was counted within its epoch";
    holds_when_they_are_lost_in_turn: TWO_LOST_IN_TURN, reaching "an old copy and a standby restore a saved write";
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
    fails_if_a_witness_may_lag: WaitForWitnesses within ONE_DROP;
    fails_if_the_second_drive_may_lag: WaitForWitnesses within LONE_AND_BACK;
    fails_if_a_witness_is_the_authority: WitnessIsNoAuthority within ONE_DROP;
    fails_if_the_second_drive_votes_on_old_writes: WitnessIsNoAuthority within LONE_SURVIVOR;
    fails_if_an_empty_witness_seconds: EmptyWitnessSecondsNobody within ONE_DROP;
    fails_without_rolling_forward: RollForward within ONE_DROP;
    fails_if_a_copy_rolls_across_epochs: RollForwardWithinAnEpoch within ONE_DROP;
    fails_if_a_cut_off_write_returns: TakeOnlyThatEpoch within ONE_DROP;
    fails_if_dropped_copies_are_forgotten: RememberPastTerms within ONE_DROP;
    fails_if_any_dropped_copy_seconds: PastTermsMustReachThePresent within ONE_DROP;
    fails_if_a_standby_erases_at_once: EraseOnlyOnceRelieved within TWO_SWAPS;
    fails_if_a_known_image_is_believed: KnownImageAbstains within TWO_IMAGES;
    fails_if_a_delta_lacks_the_survivors_tail: DeltaHoldsTheTail within LONE_SURVIVOR;
    fails_if_a_delta_passes_for_a_whole_copy: DeltaIsNoWholeCopy within LONE_SURVIVOR;
    fails_if_a_delta_needs_no_second: DeltaNeedsASecond within LONE_SURVIVOR;
    fails_if_one_idle_drive_is_believed: TwoMustShowThatNothingWasSaved within LONE_SURVIVOR;
    fails_if_any_old_copy_succeeds: SuccessorHoldsTheBase within LONE_SURVIVOR;
    fails_if_a_successor_keeps_its_tail: SuccessorDropsItsTail within LONE_SURVIVOR;
    fails_if_a_successor_forgets_what_it_seconds: SuccessorKeepsWhatItSeconds within TWO_LOST_IN_TURN;
    fails_if_a_standby_is_sealed_as_whole: StandbyIsNeverWhole within TWO_LOST;
    fails_if_a_delta_takes_the_head_back: DeltaLeavesTheHead within TWO_WITNESSES_AND_AN_IMAGE;
    fails_if_a_delta_is_sealed_early: DeltaAwaitsWhatItSkipped within TWO_WITNESSES;
    fails_if_writes_do_not_wait_for_a_delta: WritesWaitForTheDelta within TWO_LOST;
    fails_if_a_delta_goes_on_across_a_gap: DeltaGoesOnOnlyWithoutAGap within A_WITNESS_RETURNS;
    fails_if_a_replaced_witness_is_of_no_use: DeltasAreJoined within TWO_WITNESSES;
    fails_if_a_witness_forgets_its_earlier_delta: WitnessKeepsItsStretches within WITNESSES_TAKE_TURNS;
    fails_if_a_stretch_covers_a_gap: StretchEndsAtTheGap within WITNESSES_TAKE_TURNS;
    fails_if_deltas_are_joined_across_a_gap: JoinedDeltasMeet within TWO_WITNESSES_AND_AN_IMAGE;
    fails_if_a_change_is_judged_as_release_3_would: VersionsNameTheirConfig within DROP_IN_EPOCH;
    fails_if_a_change_reaches_back: EarlierWritesKeepTheirDrives within DROP_IN_EPOCH;
    fails_if_a_change_waits_only_for_the_new_drives: ChangeWaitsForBoth within DROP_IN_EPOCH;
    fails_if_a_copy_is_counted_before_it_is_whole: CountedOnlyOnceWhole within OUT_AND_BACK_IN_EPOCH;
    fails_if_a_standby_begins_at_the_change: NamedOnlyOnceFollowing within DROP_IN_EPOCH;
    fails_if_a_late_witness_supplies_the_whole_epoch: SecondReachesBack within DROP_IN_EPOCH;
    fails_if_a_copy_skips_operations_in_silence: SkipIsRecorded within TWO_WITNESSES_IN_EPOCH;
}
