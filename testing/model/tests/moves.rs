//! The move of a volume holds in every state within these bounds, and fails as soon as any one
//! rule is left out.

use holdfast_model::moves::Rule::*;
use holdfast_model::moves::{Bounds, Moves, Rule};

const PLAIN: Bounds = Bounds {
    writes: 1,
    cuts: 0,
    hands_over: false,
    snapshots: false,
    mishaps: false,
    dark_bodies: false,
};
const CUT: Bounds = Bounds { writes: 2, cuts: 1, ..PLAIN };
const HANDOVER: Bounds = Bounds { cuts: 1, hands_over: true, ..PLAIN };
const SNAPSHOTS: Bounds = Bounds { snapshots: true, ..PLAIN };
const MISHAPS: Bounds = Bounds { cuts: 1, mishaps: true, ..PLAIN };
const DARK: Bounds = Bounds { mishaps: true, dark_bodies: true, ..PLAIN };

fn assert_holds(bounds: Bounds) {
    let verdict = Moves { bounds, without: None }.check(2);
    println!("{bounds:?}: {verdict:?}");
    assert_eq!(verdict.violation, None);
    // The last situation takes two writes.
    assert_eq!(verdict.reached.len(), if bounds.writes > 1 { 3 } else { 2 });
}

fn assert_breaks(property: &'static str, cases: &[(Rule, Bounds)]) {
    for &(rule, bounds) in cases {
        let verdict = Moves { bounds, without: Some((rule, property)) }.check(1);
        println!("without {rule:?}: {verdict:?}");
        assert_eq!(verdict.violation.map(|it| it.0), Some(property), "{rule:?}");
    }
}

#[test]
fn holds_through_a_power_cut() {
    assert_holds(CUT);
}

#[test]
fn holds_through_a_migration_or_a_forced_detach() {
    assert_holds(HANDOVER);
}

#[test]
fn holds_beside_snapshots_and_merges() {
    assert_holds(SNAPSHOTS);
}

#[test]
fn holds_if_the_destination_fills_or_garbles_or_the_volume_is_deleted() {
    assert_holds(MISHAPS);
}

#[test]
fn holds_if_the_map_is_rebuilt_without_either_body() {
    assert_holds(DARK);
}

#[test]
#[ignore = "takes minutes"]
fn holds_within_wider_bounds() {
    assert_holds(Bounds { writes: 2, ..HANDOVER });
    assert_holds(Bounds { writes: 2, cuts: 1, ..SNAPSHOTS });
    assert_holds(Bounds { hands_over: true, ..SNAPSHOTS });
}

#[test]
fn fails_if_a_gap_or_an_entry_is_misread() {
    let cases = [
        (SaveInTheWritingBody, PLAIN),
        (RetiredBodyIsNoDelete, PLAIN),
        (EraseTheWritingBodyLast, MISHAPS),
    ];
    assert_breaks("only a delete ends a volume, and for good", &cases);
}

#[test]
fn fails_if_a_rebuild_can_miss_the_turn() {
    assert_breaks("each layer has one owner", &[(SaveTheTurnFirst, PLAIN)]);
    assert_breaks("saved stays saved", &[(DoubtTheTurn, DARK), (DoubtTheTurnBack, DARK)]);
}

#[test]
fn fails_if_a_write_is_left_behind() {
    let cases = [
        (SaveTheEndFirst, PLAIN),
        (FlushBothBodies, PLAIN),
        (ResendToTheHome, PLAIN),
        (CopyOnlySealed, PLAIN),
        (StopMerges, SNAPSHOTS),
        (HoldMerges, SNAPSHOTS),
        (CarryOnce, SNAPSHOTS),
        (CarryEveryLayer, PLAIN),
    ];
    assert_breaks("saved stays saved", &cases);
}

#[test]
fn fails_if_a_read_goes_to_the_wrong_body() {
    let cases = [
        (FenceEveryHome, HANDOVER),
        (ReadOnStreams, CUT),
        (SealOnlyVacated, CUT),
        (ReadOnlyHomes, PLAIN),
        (WaitAtAnErasedBody, PLAIN),
        (HoldMergesUntilErased, SNAPSHOTS),
    ];
    assert_breaks("reads are fresh", &cases);
}

#[test]
fn fails_if_a_snapshots_reader_is_forgotten() {
    let cases =
        [(WaitAtAnErasedBody, PLAIN), (CarryingSeals, Bounds { hands_over: true, ..SNAPSHOTS })];
    assert_breaks("snapshots never change", &cases);
}

#[test]
fn fails_if_the_source_is_erased_too_soon() {
    let cases = [(Verify, MISHAPS), (EndOnlyWhenDurable, PLAIN)];
    assert_breaks("a body is erased only when the other has everything", &cases);
}

#[test]
fn fails_if_there_is_no_way_on_or_back() {
    assert_breaks(
        "with room, the move can finish",
        &[(FreshId, MISHAPS), (GapsSpareBothBodies, MISHAPS)],
    );
    assert_breaks("without room, it can be cancelled", &[(TurnBack, PLAIN)]);
}
