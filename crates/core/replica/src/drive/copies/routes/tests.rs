use holdfast_block::{Epoch, Extent, LayerId, ObjectKey, VolumeId};
use holdfast_map::{Member, Proposal};
use holdfast_wire::control::CopyState;
use holdfast_wire::peer::{Body, Envelope};

use super::*;
use crate::context::fixture::{A, B, C, Fixture, W, record};

#[test]
fn a_copy_on_probation_is_at_fault_only_if_it_goes_without_the_witness_that_it_should_have() {
    let is_at_fault = |standbys: &[DriveId], witnesses| {
        let (standbys, on_probation, excused) = (standbys.to_vec(), Some(C), vec![C]);
        let new = GroupRecord { standbys, on_probation, excused, ..record(&[A, B], witnesses) };
        is_dropped(C, &record(&[A, B, C], &[]), &new)
    };
    assert!(is_at_fault(&[W], &[]) && !is_at_fault(&[W], &[W]) && !is_at_fault(&[], &[]));
}

/// This drive was away when an operator had the group go on from its seventh write.
fn returning_with(settled: u64) -> (Copies, Shared, Route) {
    let (mut it, before) = (Fixture::new(record(&[A, B, C], &[])), Epoch { config: 1, round: 1 });
    let hard_state =
        HardState { settled: before.at(settled), settled_under: 1, ..HardState::default() };
    it.cx().submit(hard_state.as_change(<_>::default()), None).unwrap();
    let Fixture { mut shared, local, mut route, .. } = it;
    (route.record.primary, route.record.members[0].counted_since) = (B, None);
    assert!(route.record.overrule(&[A], before.at(7)));
    let mut copies = Copies::new(local);
    copies.learn(&mut shared, &route, true);
    (copies, shared, route)
}

#[test]
fn a_copy_with_overruled_writes_is_left_alone_until_an_operator_gives_them_up() {
    let (copies, _, route) = returning_with(7);
    assert!(copies.route(route.record.id).is_some() && copies.left_alone.is_empty());

    let (mut copies, mut shared, mut route) = returning_with(8);
    let group = route.record.id;
    assert!(copies.route(group).is_none() && copies.left_alone.contains_key(&group));
    route.record.members.remove(0);
    route.record.config += 1;
    copies.learn(&mut shared, &route, true);
    assert!(copies.local.store.has_group(group));

    route.record.overruled.clear();
    route.record.config += 1;
    assert!(matches!(copies.learn(&mut shared, &route, false), Learned::NeedsManager));
    copies.learn(&mut shared, &route, true);
    assert!(copies.local.store.has_group(group), "its older blocks may be the last");
    assert!(matches!(copies.release(&mut shared, group, route.record.config), Learned::Erased));
    assert!(!copies.local.store.has_group(group) && copies.left_alone.is_empty());
}

/// No manager would release it. It would be left alone again, and the operator asked for ever.
#[test]
fn a_copy_from_before_an_accepted_loss_is_erased_once_an_operator_gives_it_up() {
    let (mut copies, mut shared, mut route) = returning_with(8);
    route.record.history_from = route.record.config;
    route.record.members.remove(0);
    route.record.overruled.clear();
    route.record.config += 1;
    assert!(matches!(copies.learn(&mut shared, &route, true), Learned::Erased));
}

/// Managers name it a standby as soon as it is no longer left alone. Only an accepted loss has given its
/// older blocks up.
#[test]
fn such_a_copy_is_erased_even_if_its_drive_has_become_a_standby() {
    for has_lost in [true, false] {
        let (mut copies, mut shared, mut route) = returning_with(8);
        let record = &mut route.record;
        record.history_from = if has_lost { record.config } else { 1 };
        record.members[0] = Member { drive: W, counted_since: Some(1), ..record.members[0] };
        (record.standbys, record.overruled) = (vec![A], Vec::new());
        record.config += 1;
        copies.learn(&mut shared, &route, true);
        let is_kept = copies.local.store.has_group(route.record.id);
        assert!(is_kept != has_lost && copies.route(route.record.id).is_some());
    }
}

/// It was dark when its copy moved away. Three drives of the group have been harmed since, so the one
/// that is left may lack blocks which this drive has.
#[test]
fn a_drive_that_was_let_go_while_dark_keeps_its_copy_until_it_is_released() {
    let (mut copies, mut shared, mut route) = returning_with(7);
    let (group, config) = (route.record.id, route.record.config);
    let (counted, witnesses) = (vec![B], vec![C]);
    let alone = Proposal { group, config, primary: B, counted, witnesses, close_vote: true };
    route.record = route.record.after(&alone).unwrap();
    route.record.overruled.clear();
    route.record.members.remove(0);
    route.record.forget_strangers();
    assert!(route.is_sound());
    let is_erased = matches!(copies.learn(&mut shared, &route, true), Learned::Erased);
    assert!(!is_erased, "a whole copy is erased while its group has one other");
    assert!(copies.route(group).is_none());

    copies.release(&mut shared, group, route.record.config - 1);
    assert!(copies.local.store.has_group(group), "a late release is obeyed");
    copies.release(&mut shared, group, route.record.config);
    assert!(!copies.local.store.has_group(group) && copies.let_go.is_empty());
}

#[test]
fn a_copy_that_was_let_go_is_left_alone_once_the_record_says_so() {
    let (mut copies, mut shared, mut route) = returning_with(7);
    route.record.members.remove(0);
    route.record.config += 1;
    copies.learn(&mut shared, &route, true);
    assert!(copies.let_go.contains_key(&route.record.id));
    route.record.config += 1;
    assert!(route.record.overrule(&[A], Version::ZERO));
    copies.learn(&mut shared, &route, false);
    assert!(copies.left_alone.contains_key(&route.record.id) && copies.let_go.is_empty());
}

/// After an accepted loss, managers release no whole copy, and wait for its drive to say that it has
/// writes which the group lacks. This one never would.
#[test]
fn a_copy_that_never_took_a_write_is_not_kept_for_an_operator() {
    let mut it = Fixture::new(record(&[A, B, C], &[]));
    let activated = Epoch { config: 1, round: 1 };
    it.cx()
        .submit(HardState { activated, ..HardState::default() }.as_change(<_>::default()), None)
        .unwrap();
    let state = crate::copy::let_go_state(&it.local.store, it.route.record.id);
    assert!(matches!(state, CopyState::LetGo { was_whole: false, .. }));
}

/// It was named a standby before it could say what it holds. No repair knows that it should ask it.
#[test]
fn a_drive_that_was_let_go_and_is_now_a_standby_keeps_its_copy_until_it_is_released() {
    let (mut copies, mut shared, mut route) = returning_with(7);
    let group = route.record.id;
    let counted_since = Some(1);
    route.record.members[0] = Member { drive: W, counted_since, ..route.record.members[0] };
    (route.record.standbys, route.record.overruled) = (vec![A], Vec::new());
    route.record.config += 1;
    copies.learn(&mut shared, &route, true);
    shared.post.local.clear();
    copies.with(&mut shared, group, |roles, cx| {
        roles.tick(cx);
        assert!(matches!(roles.state(cx), CopyState::LetGo { was_whole: true, .. }));
    });
    let asks = |it: &Envelope| matches!(it.body, Body::Poll { adrift: false, .. });
    assert!(!shared.post.local.iter().any(asks), "it means to erase by itself");

    copies.release(&mut shared, group, route.record.config - 1);
    assert!(copies.local.store.has_group(group));
    copies.release(&mut shared, group, route.record.config);
    assert!(!copies.local.store.has_group(group) && copies.route(group).is_some());
}

#[test]
fn a_copy_whose_writes_are_given_up_no_longer_calls_them_settled() {
    let (mut copies, mut shared, mut route) = returning_with(8);
    route.record.overruled.clear();
    route.record.config += 1;
    copies.learn(&mut shared, &route, true);
    assert!(copies.route(route.record.id).is_some());
    assert_eq!(HardState::load(&copies.local.store, route.record.id).settled, Version::ZERO);
}

/// The eighth write was saved, but the power went before the drive had saved that it was settled,
/// which it does once a second. The trusted image was taken just before that write.
#[test]
fn a_returning_drive_notices_an_image_that_is_under_a_second_old() {
    let (mut it, before) = (Fixture::new(record(&[A, B, C], &[])), Epoch { config: 1, round: 1 });
    let hard_state = HardState { settled: before.at(7), settled_under: 1, ..HardState::default() };
    it.cx().submit(hard_state.as_change(<_>::default()), Some(before.at(7))).unwrap();
    let object = ObjectKey { volume: VolumeId(1), index: 0, layer: LayerId(0) };
    let (extent, version) = (Extent { object, first: 0, count: 1 }, before.at(8));
    it.cx().submit(Change::Zero { extent, version }, Some(version)).unwrap();
    it.finish_io();

    let Fixture { mut shared, local, mut route, .. } = it;
    assert_eq!(local.store.head(route.record.id), version);
    (route.record.primary, route.record.members[0].counted_since) = (B, None);
    assert!(route.record.overrule(&[A], before.at(7)));
    let mut copies = Copies::new(local);
    copies.learn(&mut shared, &route, true);
    assert!(
        copies.left_alone.contains_key(&route.record.id),
        "a copy with a saved write that the group lacks is overwritten"
    );
}

/// It was taken off, put back to be asked for a block, and taken off again while the first release was on its way.
#[test]
fn a_release_holds_only_for_the_advice_that_it_was_given_under() {
    let (mut copies, mut shared, mut route) = returning_with(7);
    let (group, own) = (route.record.id, route.record.members[0]);
    let mut advise = |copies: &mut Copies, is_listed: bool| {
        let record = &mut route.record;
        record.members.retain(|it| it.drive != A);
        record.members.extend(is_listed.then_some(own));
        *record.advice += 1;
        route.sites_revision = record.sites_revision(0);
        copies.learn(&mut shared, &route, true);
        route.record.edition()
    };
    let [first, listed, last] = [false, true, false].map(|it| advise(&mut copies, it));
    assert_eq!(saved_routes::load(&copies.local.store, group).unwrap().record.edition(), listed);
    assert!(matches!(copies.release(&mut shared, group, first), Learned::Nothing));
    assert!(matches!(copies.release(&mut shared, group, last), Learned::Erased));
}
