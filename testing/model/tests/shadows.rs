//! Shadows serve older data for no fewer faults than seals, but for one case, and each of their rules is needed.

use std::collections::BTreeSet;

use holdfast_model::shadows::Cut::{self, *};
use holdfast_model::shadows::Finding::{self, *};
use holdfast_model::shadows::Proof::{self, Seals, Shadows};
use holdfast_model::shadows::Rule::{self, *};
use holdfast_model::shadows::{self, Harms, Outcome, Reading, reading};

type Outcomes = BTreeSet<Outcome>;

const ONE_IGNORED_BARRIER: Harms = Harms { rots: 0, lost_writes: 0, ignored_barriers: 1 };

/// Long histories with few harms, and short ones with many.
fn outcomes(proofs: &[Proof], cut: Cut, without: &[Rule]) -> Outcomes {
    within(&[(3, 2, 0), (2, 3, 0), (2, 1, 2), (1, 2, 2), (1, 1, 4)], proofs, cut, without)
}

/// Each bound is so many batches, cuts and harms.
fn within(bounds: &[(u8, u8, u8)], proofs: &[Proof], cut: Cut, without: &[Rule]) -> Outcomes {
    with_places(2, bounds, proofs, cut, without)
}

fn with_places(
    places: u8,
    bounds: &[(u8, u8, u8)],
    proofs: &[Proof],
    cut: Cut,
    without: &[Rule],
) -> Outcomes {
    let search = |&(batches, cuts, harms)| {
        let (proofs, without) = (proofs.into(), without.into());
        shadows::Shadows { without, proofs, places, cut, batches, cuts, harms }.outcomes()
    };
    bounds.iter().flat_map(search).collect()
}

/// The least harms after which a drive says this of a write that it had reported.
fn least_harms(outcomes: &Outcomes, finding: Finding) -> Vec<Harms> {
    let all = outcomes.iter().filter(|it| it.is_reported && it.finding == finding);
    let all = Vec::from_iter(all.map(|it| it.harms));
    let is_least = |it: &Harms| all.iter().all(|other| other == it || !other.is_within(*it));
    all.iter().copied().filter(is_least).collect()
}

fn after_cuts_alone(outcomes: &Outcomes, is_reported: bool) -> Vec<Finding> {
    let is_wanted = |it: &&Outcome| it.harms.count() == 0 && it.is_reported == is_reported;
    outcomes.iter().filter(is_wanted).map(|it| it.finding).collect()
}

/// The harms for which these take a reported write for a torn or a doubtful one, and seals do not.
fn weaker_than_seals(these: &Outcomes, seals: &Outcomes) -> BTreeSet<Harms> {
    let mut weaker = BTreeSet::new();
    for (finding, as_bad) in [(Lacks, &[Lacks][..]), (Doubts, &[Doubts, Lacks])] {
        let known = Vec::from_iter(as_bad.iter().flat_map(|&it| least_harms(seals, it)));
        let is_new = |it: &Harms| !known.iter().any(|known| known.is_within(*it));
        weaker.extend(least_harms(these, finding).into_iter().filter(is_new));
    }
    weaker
}

/// What groups of these kinds of drive read, with all three there or the third away.
fn readings(kinds: [&Outcomes; 3], is_wanted: impl Fn(&[&Outcome]) -> bool) -> BTreeSet<Reading> {
    let mut readings = BTreeSet::new();
    for a in kinds[0] {
        for (b, c) in kinds[1].iter().flat_map(|b| kinds[2].iter().map(move |c| (b, c))) {
            if is_wanted(&[a, b, c]) {
                let findings = [a, b, c].map(|it| it.finding);
                readings.extend([reading(&findings), reading(&findings[..2])]);
            }
        }
    }
    readings
}

fn is_saved(group: &[&Outcome]) -> bool {
    group.iter().all(|it| it.is_reported)
}

fn harmed(group: &[&Outcome]) -> usize {
    group.iter().filter(|it| it.harms.count() > 0).count()
}

#[test]
fn a_drive_forgets_a_write_for_no_fewer_faults_but_one_ignored_barrier() {
    for cut in [Clean, Dirty] {
        let seals = outcomes(&[Seals], cut, &[]);
        assert!(least_harms(&seals, Lacks).iter().all(|it| it.count() == 2));
        for proofs in [&[Shadows, Seals], &[Seals, Shadows]] {
            let weaker = weaker_than_seals(&outcomes(proofs, cut, &[]), &seals);
            assert_eq!(weaker, [ONE_IGNORED_BARRIER].into(), "{proofs:?} and {cut:?} cuts");
        }
    }
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_it_in_longer_histories() {
    let seals = outcomes(&[Seals], Dirty, &[]);
    let shadows = within(&[(3, 1, 2), (2, 2, 2), (2, 1, 3)], &[Shadows, Seals], Dirty, &[]);
    assert_eq!(weaker_than_seals(&shadows, &seals), [ONE_IGNORED_BARRIER].into());
}

fn overlapping_shadows_are_as_safe(bounds: &[(u8, u8, u8)], cut: Cut) {
    let (seals, shadows) =
        (outcomes(&[Seals], cut, &[]), with_places(3, bounds, &[Shadows], cut, &[]));
    assert_eq!(weaker_than_seals(&shadows, &seals), [ONE_IGNORED_BARRIER].into());
    assert_eq!(after_cuts_alone(&shadows, true), [Has]);
    let of_unreported = if cut == Clean { &[Has, Lacks][..] } else { &[Has, Doubts, Lacks] };
    assert_eq!(after_cuts_alone(&shadows, false), of_unreported);
}

#[test]
fn nor_does_it_if_shadows_overlap() {
    for cut in [Clean, Dirty] {
        overlapping_shadows_are_as_safe(&[(3, 1, 0), (2, 1, 2)], cut);
    }
}

#[test]
#[ignore = "takes minutes"]
fn nor_if_they_overlap_and_go_round_their_places() {
    overlapping_shadows_are_as_safe(&[(4, 1, 0), (2, 2, 0), (3, 1, 1)], Clean);
}

#[test]
fn in_any_mix_of_drives_no_saved_write_goes_back_unless_two_are_faulty_and_one_lies() {
    let kinds = [(Seals, Dirty), (Shadows, Clean), (Shadows, Dirty)];
    let kinds = kinds.map(|(proof, cut)| outcomes(&[proof], cut, &[]));
    for mix in 0..27 {
        let picks = [mix % 3, mix / 3 % 3, mix / 9];
        let group = picks.map(|it| &kinds[it]);
        let with_one_faulty = readings(group, |it| is_saved(it) && harmed(it) <= 1);
        assert_eq!(with_one_faulty, [Reading::Written].into());
        let only_rots = |it: &[&Outcome]| it.iter().all(|it| it.harms.count() == it.harms.rots);
        assert!(!readings(group, |it| is_saved(it) && only_rots(it)).contains(&Reading::Older));

        let of_unsaved = readings(group, |it| harmed(it) == 0);
        let is_declared_wrongly = picks[..2].contains(&2);
        assert!(!of_unsaved.contains(&Reading::Error));
        assert_eq!(of_unsaved.contains(&Reading::Waits), is_declared_wrongly, "{picks:?}");
    }
}

#[test]
fn clean_cuts_leave_no_doubt_even_in_a_recovery_or_a_switch() {
    for proofs in [&[Shadows, Seals], &[Seals, Shadows]] {
        for (cut, of_unreported) in [(Clean, &[Has, Lacks][..]), (Dirty, &[Has, Doubts, Lacks])] {
            let outcomes = within(&[(3, 2, 0), (2, 3, 0)], proofs, cut, &[]);
            assert_eq!(after_cuts_alone(&outcomes, true), [Has]);
            assert_eq!(after_cuts_alone(&outcomes, false), of_unreported, "{proofs:?}");
        }
    }
}

#[test]
fn without_any_of_six_rules_a_write_is_forgotten_for_fewer_faults() {
    let seals = outcomes(&[Seals], Dirty, &[]);
    let rules = [
        ShadowWaitsForEarlierBatches,
        PlacesTakeTurns,
        LargeBatchIsSealed,
        GarbledShadowIsDoubted,
        OnlySectorsOfTheShadowCount,
        PlacesAreStampedLast,
    ];
    for rule in rules {
        let weaker = weaker_than_seals(&outcomes(&[Shadows], Dirty, &[rule]), &seals);
        assert!(weaker.iter().any(|it| it.ignored_barriers == 0), "{rule:?}");
    }
}

#[test]
fn without_either_of_the_others_a_clean_cut_costs_the_block_beneath() {
    for (rule, places) in [(StampsSealOnlyWhatIsDurable, 3), (RepairsGoFirst, 2)] {
        let outcomes = with_places(places, &[(2, 2, 0)], &[Shadows], Clean, &[rule]);
        assert!(after_cuts_alone(&outcomes, false).contains(&HasLost), "{rule:?}");
    }
}
