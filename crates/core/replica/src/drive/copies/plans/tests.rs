use holdfast_block::{DriveId, Epoch};
use holdfast_map::MapVersion;
use holdfast_wire::control::CopyState;
use holdfast_wire::peer::Operation;

use super::crew::{Crew, DRIVES, GROUP};
use super::*;
use crate::context::fixture::{A, B, C, W};

fn is_change(envelope: &Envelope) -> bool {
    matches!(
        &envelope.body,
        Body::Order { order: Order::Append { operation: Operation::Change(_), .. }, .. }
    )
}

fn is_handover(envelope: &Envelope) -> bool {
    matches!(envelope.body, Body::Order { order: Order::Handover(_), .. })
}

fn is_ack_of(drive: DriveId, envelope: &Envelope) -> bool {
    envelope.from == drive && matches!(envelope.body, Body::Ack { .. })
}

fn is_pulled(envelope: &Envelope) -> bool {
    matches!(envelope.body, Body::Pulled { .. })
}

/// `W` has taken the place of `C`, and there has been a second write.
fn witnessed() -> (Crew, Epoch) {
    let mut crew = Crew::serving();
    let epoch = crew.head(A).epoch;
    crew.excuse(&[C]);
    crew.run(50);
    crew.write();
    assert!(crew.route.record.is_witness(W) && crew.saved == 2);
    (crew, epoch)
}

#[test]
fn a_copy_goes_and_returns_within_one_epoch_whose_versions_name_their_configs() {
    let (mut crew, epoch) = witnessed();
    assert_eq!([A, W, C].map(|it| crew.head(it)), [3, 3, 2].map(|it| epoch.at_after(it, 1)));
    assert_eq!(crew.info(W).config(), 0, "a witness activates nothing");
    assert_eq!(crew.info(C).caught_up_in, Epoch::ZERO, "the next peering would count it");
    crew.excuse(&[]);
    crew.run(200);
    crew.write();
    let config = crew.route.record.config;
    assert!(crew.route.record.counts(C) && crew.saved == 3 && crew.state(A) == CopyState::Serving);
    assert_eq!(
        [A, B, C].map(|it| (crew.head(it).epoch, crew.info(it).config())),
        [(epoch, config); 3]
    );
    assert_eq!(crew.state(W), CopyState::StandingBy);
}

#[test]
fn a_change_waits_for_the_copy_that_it_drops_and_for_the_witness() {
    let holds: [fn(&Envelope) -> bool; 2] =
        [|it| it.to == C && is_change(it), |it| it.to == W && is_change(it)];
    for holds in holds {
        let mut crew = Crew::serving();
        crew.holds = holds;
        crew.excuse(&[C]);
        while crew.held.is_empty() {
            crew.run(10);
        }
        assert_eq!(crew.state(A), CopyState::Peering, "managers would take it for saved");
        crew.release_all();
        assert_eq!(crew.state(A), CopyState::Serving);
        crew.holds = |it| is_ack_of(W, it);
        crew.write();
        assert_eq!(crew.saved, 1);
        crew.release_all();
        assert_eq!((crew.saved, crew.head(A).changes()), (2, 1));
    }
}

#[test]
fn a_change_or_a_handover_ends_the_stints_that_spoke_for_the_group() {
    let stints = |crew: &mut Crew| [A, B].map(|it| crew.drive(it).0.word.own_stint());
    let hand_over = |crew: &mut Crew| {
        crew.swap(&[B, A, C], &[]);
        crew.tell(&DRIVES);
    };
    let steps: [fn(&mut Crew); 2] = [|crew| crew.excuse(&[C]), hand_over];
    for step in steps {
        let mut crew = Crew::serving();
        let before = stints(&mut crew);
        step(&mut crew);
        crew.run(50);
        assert!(stints(&mut crew).iter().zip(before).all(|(&now, before)| now != before));
    }
}

#[test]
fn the_group_peers_if_the_dropped_copy_does_not_answer() {
    let mut crew = Crew::serving();
    let epoch = crew.head(A).epoch;
    crew.holds = |it| it.to == C && is_change(it);
    crew.excuse(&[C]);
    crew.run(150);
    crew.write();
    assert!(crew.saved == 2 && crew.head(A).epoch > epoch);
}

/// `C` follows again, and has skipped the second write.
fn catching_up() -> (Crew, Epoch) {
    let (mut crew, epoch) = witnessed();
    crew.holds = is_pulled;
    crew.excuse(&[]);
    crew.run(20);
    crew.write();
    assert_eq!((crew.state(C), crew.head(C)), (CopyState::CatchingUp, crew.head(A)));
    (crew, epoch)
}

#[test]
fn a_copy_that_skips_operations_of_its_own_epoch_does_not_claim_them() {
    let (mut crew, epoch) = catching_up();
    assert_eq!(crew.info(C).intact_through, Some(epoch.at_after(2, 1)));
}

#[test]
fn no_change_is_numbered_for_a_copy_that_has_not_caught_up() {
    let (mut crew, _) = catching_up();
    crew.swap(&[A, B, C], &[]);
    crew.tell(&DRIVES);
    crew.holds = |it| is_pulled(it) || is_change(it);
    crew.settle();
    assert!(!crew.held.iter().any(is_change));
}

/// Sends the drive the change to the present record, in the place of the write that it would have had next.
fn send_change_to(crew: &mut Crew, drive: DriveId, swap: impl FnOnce(&mut Crew)) {
    crew.holds = |it| {
        is_pulled(it)
            || matches!(it.body, Body::Order { order: Order::Append { .. }, .. }) && it.to > B
    };
    let is_for_it = |it: &Envelope| it.to == drive && !is_pulled(it);
    crew.write();
    while let Some(other) = crew.held.iter().position(|it| !is_pulled(it) && it.to != drive) {
        let other = crew.held.remove(other);
        crew.deliver(other);
        crew.settle();
    }
    swap(crew);
    let mut envelope = crew.held.iter().find(|it| is_for_it(it)).unwrap().clone();
    if let Body::Order { order: Order::Append { operation, .. }, .. } = &mut envelope.body {
        *operation = Operation::Change(Box::new(crew.route.clone()));
    }
    crew.holds = |_| true;
    crew.deliver(envelope);
}

#[test]
fn a_copy_gets_no_vote_from_a_change_unless_it_is_whole() {
    let (mut crew, _) = catching_up();
    send_change_to(&mut crew, C, |crew| crew.swap(&[A, B, C], &[]));
    assert!(crew.info(C).config() < crew.route.record.config);
}

#[test]
fn a_standby_takes_no_change_that_names_it_unless_it_has_a_delta() {
    let mut crew = Crew::serving();
    (crew.holds, crew.accepts_proposals) = (is_pulled, false);
    crew.excuse(&[C]);
    crew.run(30);
    send_change_to(&mut crew, W, |crew| crew.swap(&[A, B], &[W]));
    assert_eq!(crew.head(W).changes(), 0);
}

#[test]
fn a_copy_that_has_caught_up_votes_only_from_the_change_on() {
    let (mut crew, _) = witnessed();
    crew.holds = |it| it.to == C && is_change(it);
    crew.excuse(&[]);
    while crew.held.is_empty() {
        crew.run(10);
    }
    let config = crew.route.record.config;
    assert!(crew.info(C).config() < config);
    crew.release_all();
    assert_eq!(crew.info(C).config(), config);
}

#[test]
fn a_witness_that_follows_its_epoch_again_claims_nothing_of_what_it_missed() {
    let (mut crew, _) = witnessed();
    crew.excuse(&[]);
    crew.run(200);
    let relieved_at = crew.head(W);
    crew.write();
    crew.holds = is_pulled;
    crew.excuse(&[C]);
    crew.run(30);
    crew.write();
    let said = crew.info(W);
    assert_eq!((said.head, said.delta.unwrap().intact_through), (crew.head(A), Some(relieved_at)));
}

#[test]
fn a_standby_that_is_about_to_be_named_erases_nothing() {
    let mut crew = Crew::serving();
    crew.accepts_proposals = false;
    crew.excuse(&[C]);
    crew.run(50);
    let edition = crew.route.record.edition();
    let (shared, copies) = crew.drive(W);
    copies.release(shared, GROUP, edition);
    crew.run(50);
    assert!(crew.info(W).delta.is_some() && crew.state(W) == CopyState::StandingBy);
}

#[test]
fn a_drive_that_a_rebuild_of_the_map_has_read_takes_no_change() {
    let mut crew = Crew::serving();
    crew.accepts_proposals = false;
    crew.excuse(&[C]);
    crew.run(50);
    crew.drive(B).1.local.note_map_version(Some(MapVersion::embargo(7)));
    crew.swap(&[A, B], &[W]);
    crew.tell(&[A]);
    crew.settle();
    assert_eq!([A, B].map(|it| crew.head(it).changes()), [1, 0]);
}

#[test]
fn an_excused_primary_hands_over_and_is_dropped_with_no_peering() {
    let mut crew = Crew::serving();
    let epoch = Epoch::handed_over(crew.route.record.config + 1);
    crew.excuse(&[A]);
    crew.run(100);
    crew.write();
    assert!(crew.route.record.primary == B && !crew.route.record.counts(A));
    assert_eq!((crew.saved, crew.head(W)), (2, epoch.at_after(2, 1)));
}

/// The lead has been handed to `B`, and `C` has had its order as `spoil` leaves it. Says whether `C` has activated.
fn takes_handover(spoil: impl FnOnce(&mut Vec<Envelope>)) -> bool {
    let mut crew = Crew::serving();
    crew.holds = |it| it.to == C;
    crew.write();
    crew.swap(&[B, A, C], &[]);
    crew.tell(&DRIVES);
    crew.settle();
    assert_eq!(crew.state(B), CopyState::Peering, "the heir serves without every copy");
    let mut orders = std::mem::take(&mut crew.held);
    assert!(orders.last().is_some_and(is_handover));
    spoil(&mut orders);
    crew.holds = |it| !matches!(it.body, Body::Ack { .. });
    orders.into_iter().for_each(|it| crew.deliver(it));
    let has_activated = crew.info(C).activated == Epoch::handed_over(crew.route.record.config);
    assert_eq!(crew.state(B) == CopyState::Serving, has_activated);
    has_activated
}

#[test]
fn a_handover_is_taken_only_with_every_operation_and_under_the_promise() {
    assert!(takes_handover(|_| {}));
    assert!(!takes_handover(|orders| orders.retain(is_handover)));
    assert!(!takes_handover(|orders| {
        if let Some(Envelope { body: Body::Order { incarnation, .. }, .. }) = orders.last_mut() {
            *incarnation += 1;
        }
    }));
}

#[test]
fn acks_that_come_before_the_heirs_own_order_are_kept() {
    let mut crew = Crew::serving();
    crew.holds = |it| it.to == B && is_handover(it);
    crew.swap(&[B, A, C], &[]);
    crew.tell(&DRIVES);
    crew.settle();
    crew.release_all();
    assert_eq!((crew.state(B), crew.info(B).activated.round), (CopyState::Serving, 0));
}

#[test]
fn nothing_planned_follows_a_change_until_that_is_saved() {
    for (counted, witnesses) in [(&[B, A][..], &[][..]), (&[A, B], &[W])] {
        let mut crew = Crew::serving();
        crew.accepts_proposals = false;
        crew.excuse(&[C]);
        crew.run(50);
        crew.holds = |it| it.to == C;
        crew.swap(&[A, B], &[]);
        crew.tell(&DRIVES);
        crew.settle();
        let first = crew.head(A);
        crew.swap(counted, witnesses);
        crew.tell(&[A, B, W]);
        assert_eq!(
            (first.changes(), crew.info(A).activated, crew.head(A)),
            (1, first.epoch, first)
        );
        crew.release_all();
        assert_eq!(crew.info(A).config(), crew.route.record.config);
    }
}
