use holdfast_manager::api::{Attach, AttachmentState, ErrorKind, Request, VolumeInfo};
use holdfast_manager::etcd;
use holdfast_map::{AttachmentId, Attachments, Endpoint, GatewayId, Move, Phase};
use holdfast_wire::control::{
    FromManager, LaneReport, Parents, ToManager, VolumeReport, VolumeState,
};

use crate::late_calls::revision;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::volumes::{attach, grants, lane, refusal, start, start_with, volume_report};
use crate::world::{World, assert_notes, create};

const HEAR: Move = Move::Hear { is_qemu: false };
const MIGRATION: Move = Move::Open { migrates: true };
const BOOT: Move = Move::Open { migrates: false };

pub fn invite(gateway: &str) -> Request {
    Request::Invite { name: "db".into(), gateway: Some(gateway.into()) }
}

pub fn attach_for(gateway: &str, holder: Option<&str>, from: Option<&str>) -> Request {
    let [gateway, holder, from] = [Some(gateway), holder, from].map(|it| it.map(String::from));
    Request::Attach {
        name: "db".into(),
        how: Attach { gateway, holder, from, ..Attach::default() },
    }
}

fn detach(force: bool) -> Request {
    Request::Detach { name: "db".into(), force }
}

fn release(world: &mut World, id: &str, force: bool) -> VolumeInfo {
    world.call(0, Request::Release { id: id.into(), force }).unwrap();
    show(world)
}

pub fn show(world: &mut World) -> VolumeInfo {
    world.volume(0, Request::Show { name: "db".into() })
}

/// Gateways `a` to `f` have started.
pub fn detached() -> World {
    let mut world = World::healthy(3, 3, 1);
    "abcdef".chars().for_each(|name| _ = start(&mut world, 0, &name.to_string(), 1));
    world.volume(0, create("db", 1 << 30, 1));
    world
}

/// Gateway `a` holds the volume, and `b` has an offer.
pub fn offered() -> World {
    let mut world = detached();
    assert_eq!(refusal(&mut world, invite("b")), ErrorKind::Conflict);
    world.volume(0, attach("a", false));
    world.volume(0, invite("b"));
    world
}

/// And `a` has heard of a migration to `b`.
pub fn migrating() -> World {
    let mut world = offered();
    moves(&mut world, [("b", MIGRATION), ("a", HEAR)]);
    world
}

/// As the holder is told it.
fn record(world: &mut World) -> Attachments {
    let holder = show(world).gateway.unwrap();
    grants(world, &holder).remove(0).attachments
}

fn id_at(world: &mut World, gateway: &str) -> String {
    show(world).attachments.into_iter().find(|it| it.gateway == gateway).unwrap().id
}

pub fn states(volume: &VolumeInfo) -> Vec<(&str, AttachmentState)> {
    volume.attachments.iter().chain(&volume.deposed).map(|it| (&*it.gateway, it.state)).collect()
}

pub fn tell(world: &mut World, gateway: &str, report: LaneReport) {
    world.tell(0, Endpoint::Lane(lane(gateway)), ToManager::LaneReport(report));
    world.run(1);
}

fn make_in(
    world: &mut World,
    (gateway, start): (&str, u64),
    serial: u64,
    step: Move,
) -> VolumeInfo {
    let blank = volume_report(&show(world), VolumeState::Serving);
    let volumes = vec![VolumeReport { serial, step: Some(step), ..blank }];
    tell(world, gateway, LaneReport { start, volumes, ..LaneReport::default() });
    show(world)
}

fn make(world: &mut World, gateway: &str, serial: u64, step: Move) -> VolumeInfo {
    make_in(world, (gateway, 1), serial, step)
}

pub fn make_now(world: &mut World, gateway: &str, step: Move) -> VolumeInfo {
    let serial = record(world).serial;
    make(world, gateway, serial, step)
}

fn moves<const N: usize>(world: &mut World, steps: [(&str, Move); N]) -> VolumeInfo {
    steps.map(|(by, step)| make_now(world, by, step)).into_iter().last().unwrap()
}

fn hand_over(world: &mut World) -> VolumeInfo {
    moves(world, [("b", Move::Ask), ("a", Move::Yield), ("b", Move::Take)])
}

fn assert_void(world: &mut World, gateway: &str, step: Move) {
    let before = record(world);
    make_now(world, gateway, step);
    assert_eq!(record(world), before, "{gateway} made the move {step:?}");
}

/// What the gateway was last told to forget.
fn deposed_at(world: &mut World, gateway: &str) -> Vec<AttachmentId> {
    tell(world, gateway, LaneReport::default());
    let listed = |(to, message): &(_, FromManager)| match message {
        FromManager::Grants { deposed, .. } if *to == lane(gateway) => {
            Some(deposed.iter().map(|it| it.1).collect())
        }
        _ => None,
    };
    world.to_lanes.iter().rev().find_map(listed).unwrap()
}

fn forget(world: &mut World, gateway: &str, forgotten: Vec<AttachmentId>) {
    tell(world, gateway, LaneReport { forgotten, ..LaneReport::default() });
}

#[test]
fn a_migration_ends_its_source_for_good() {
    let mut world = migrating();
    let [source, destination] = ["a", "b"].map(|it| id_at(&mut world, it));
    let moved = hand_over(&mut world);
    assert_eq!((moved.generation, &moved.attachments[0].id), (2, &destination));
    assert_eq!(states(&moved), [("b", AttachmentState::Active), ("a", AttachmentState::Deposed)]);
    assert!(record(&mut world).is_handed_over);
    assert_eq!(grants(&mut world, "a"), []);
    world.volume(0, invite("a"));
    assert_ne!(id_at(&mut world, "a"), source);
}

/// Only the handover shows that it is late.
#[test]
fn a_late_forced_attach_does_not_undo_a_handover() {
    let mut world = migrating();
    let seen = revision(&mut world);
    assert_eq!(hand_over(&mut world).gateway.unwrap(), "b");
    assert_eq!(world.call_as_of(1, attach("a", true), seen).unwrap_err().kind, ErrorKind::Outdated);
}

#[test]
fn a_handover_does_not_save_a_volume_from_a_forced_detach() {
    let mut world = migrating();
    let seen = revision(&mut world);
    hand_over(&mut world);
    world.call_as_of(0, detach(true), seen).unwrap();
    assert_eq!(show(&mut world).gateway, None);
}

#[test]
fn a_late_yield_does_not_answer_a_later_request() {
    let mut world = migrating();
    make_now(&mut world, "b", Move::Ask);
    let first = record(&mut world).serial;
    moves(&mut world, [("b", Move::Withdraw), ("b", MIGRATION), ("a", HEAR), ("b", Move::Ask)]);
    make(&mut world, "a", first, Move::Yield);
    assert_void(&mut world, "b", Move::Take);
    assert_eq!(moves(&mut world, [("a", Move::Yield), ("b", Move::Take)]).gateway.unwrap(), "b");
}

#[test]
fn each_move_is_one_gateways_to_make_and_in_its_turn() {
    let mut world = offered();
    world.volume(0, invite("c"));
    let all = [MIGRATION, HEAR, Move::Ask, Move::Yield, Move::Take];
    let turns = [
        ("b", MIGRATION, vec![("c", MIGRATION)]),
        ("a", HEAR, vec![("a", Move::Yield)]),
        ("b", Move::Ask, vec![("a", Move::Yield)]),
        ("a", Move::Yield, vec![]),
        ("b", Move::Take, vec![]),
    ];
    for (by, due, also_allowed) in turns {
        for tried in ["a", "b", "c", "d"].into_iter().flat_map(|by| all.map(|step| (by, step))) {
            if tried != (by, due) && !also_allowed.contains(&tried) {
                assert_void(&mut world, tried.0, tried.1);
            }
        }
        make_now(&mut world, by, due);
    }
    assert_eq!(show(&mut world).gateway.unwrap(), "b");
}

/// Its host lost power with the request on its way.
#[test]
fn a_successor_that_dies_after_asking_is_not_given_the_volume() {
    let mut world = migrating();
    assert_eq!(moves(&mut world, [("b", Move::Ask), ("a", Move::Yield)]).gateway.unwrap(), "a");
    let after = make_now(&mut world, "b", Move::Withdraw);
    assert_eq!(states(&after), [("a", AttachmentState::Active), ("b", AttachmentState::Offered)]);
    assert!(!record(&mut world).is_letting_go());
}

#[test]
fn a_refused_migration_ends_and_a_refused_boot_may_try_again() {
    let mut world = offered();
    let kept = moves(&mut world, [("b", BOOT), ("a", HEAR), ("a", Move::Keep)]);
    assert!(kept.visitors[0].was_refused && kept.deposed.is_empty());
    let kept =
        moves(&mut world, [("b", MIGRATION), ("a", HEAR), ("b", Move::Ask), ("a", Move::Keep)]);
    assert_eq!(states(&kept), [("a", AttachmentState::Active), ("b", AttachmentState::Deposed)]);
}

#[test]
fn only_the_holder_charges_an_offer_and_only_a_renewed_one_is_free() {
    let mut world = offered();
    let offer = |world: &mut World| record(world).offers.remove(0);
    let (id, since) = (offer(&mut world).id, offer(&mut world).since);
    for (by, extensions) in [("a", 5), ("a", 2), ("b", 0), ("b", 9)] {
        make(&mut world, by, 0, Move::Extend { id, since, extensions });
        assert_eq!(offer(&mut world).extensions, 5);
    }
    world.volume(0, invite("b"));
    assert_void(&mut world, "a", Move::Extend { id, since, extensions: 6 });
    assert_void(&mut world, "a", Move::Dismiss { id, since });
    let since = offer(&mut world).since;
    assert_eq!((offer(&mut world).id, offer(&mut world).extensions), (id, 0));
    assert_eq!(make(&mut world, "a", 0, Move::Dismiss { id, since }).attachments.len(), 1);
}

#[test]
fn an_idle_offer_makes_room_and_a_detach_ends_them_all() {
    let mut world = migrating();
    start(&mut world, 0, "g", 1);
    let last = ["c", "d", "e", "f", "g"].map(|gateway| world.volume(0, invite(gateway)));
    let others: Vec<_> = last[4].visitors.iter().map(|it| &*it.gateway).collect();
    assert_eq!(others, ["b", "d", "e", "f", "g"]);
    assert_eq!(refusal(&mut world, detach(false)), ErrorKind::Conflict);
    world.volume(0, detach(true));
    assert_eq!(["b", "g"].map(|it| grants(&mut world, it)), [[], []]);
}

/// A guest that has lost the volume can migrate without a word to anybody.
#[test]
fn while_a_guest_is_deposed_a_destination_must_say_where_its_guest_is() {
    let mut world = offered();
    let taken = world.volume(0, attach("b", true));
    world.volume(0, invite("c"));
    assert_void(&mut world, "c", MIGRATION);
    assert_notes(&world.status(0), &taken.deposed[0].id);
    assert_eq!(
        refusal(&mut world, attach_for("c", None, Some(&taken.deposed[0].id))),
        ErrorKind::Conflict
    );
    world.volume(0, attach_for("c", None, Some(&taken.attachments[0].id)));
    assert_eq!(
        make_now(&mut world, "c", MIGRATION).attachments[1].state,
        AttachmentState::Incoming
    );
}

#[test]
fn a_release_does_not_strike_out_a_guest_that_its_gateway_sees() {
    let mut world = offered();
    let id = world.volume(0, attach("b", true)).deposed.remove(0).id;
    let still_run = deposed_at(&mut world, "a");
    tell(&mut world, "a", LaneReport { still_run, ..LaneReport::default() });
    assert_eq!(release(&mut world, &id, false).deposed.len(), 1);
    assert_eq!(release(&mut world, &id, true).deposed, []);
}

#[test]
fn only_its_own_gateway_or_an_operator_strikes_out_a_deposed_attachment() {
    let mut world = offered();
    world.volume(0, attach("b", true));
    let second = world.volume(0, attach("c", true)).deposed.remove(1).id;
    let first = deposed_at(&mut world, "a");
    forget(&mut world, "b", first.clone());
    assert_eq!(show(&mut world).deposed.len(), 2);
    forget(&mut world, "a", first);
    assert_eq!(states(&show(&mut world))[1..], [("b", AttachmentState::Deposed)]);
    assert_eq!(release(&mut world, &second, false).deposed, []);
    assert_eq!(["a", "b"].map(|it| deposed_at(&mut world, it)), [[], []]);
}

#[test]
fn the_deposed_outlast_a_delete_and_a_rebuild_of_the_map() {
    deposed_outlast(Request::Delete { name: "db".into(), id: None, with_snapshots: true });
    deposed_outlast(crate::trash::trash("db"));
}

fn deposed_outlast(delete: Request) {
    let mut world = offered();
    let lost = id_at(&mut world, "a");
    world.volume(0, detach(true));
    world.call(0, delete).unwrap();
    world.volume(0, create("db", 1 << 30, 2));
    let holder = world.volume(0, attach("b", false)).attachments.remove(0).id;
    lose_etcd_and_managers(&mut world);
    rebuild(&mut world, 0, APPLY);
    world.run(10);
    let rebuilt = world.volume(0, invite("c"));
    assert_eq!((&rebuilt.attachments[0].id, &rebuilt.deposed[0].id), (&holder, &lost));
    assert_void(&mut world, "c", MIGRATION);
    let listed = deposed_at(&mut world, "a");
    assert_eq!(listed, [lost.parse().unwrap()]);
    forget(&mut world, "a", listed);
    assert_eq!(record(&mut world).deposed, []);
    assert_eq!(
        make_now(&mut world, "c", MIGRATION).attachments[1].state,
        AttachmentState::Incoming
    );
}

fn as_of_release_1(world: &mut World) {
    // A gateway's record ends with whether it has started since release 1.
    let records = world.etcd.entries.iter().filter(|it| it.0.starts_with("holdfast/gateways/"));
    let writes = Vec::from_iter(records.map(|(key, it)| {
        let value = Some([&it.value[..it.value.len() - 1], &[0]].concat());
        etcd::Change { key: key.clone(), value }
    }));
    world.etcd.transact(&[etcd::Swap { guards: Vec::new(), writes }]);
    world.run(1);
}

#[test]
fn no_destination_is_trusted_until_every_gateway_has_named_its_guests_of_release_1() {
    let mut world = offered();
    as_of_release_1(&mut world);
    ["a", "b", "c", "d", "e"].into_iter().for_each(|it| _ = start(&mut world, 0, it, 2));
    assert_void(&mut world, "b", MIGRATION);
    assert_notes(&world.status(0), "gateway f");
    let told = grants(&mut world, "b").remove(0).attachments;
    assert!(told.may_open(&told.offers[0], true).unwrap_err().to_string().contains("upgrade"));

    start(&mut world, 0, "f", 2);
    let opened = make_now(&mut world, "b", MIGRATION);
    assert_eq!(opened.attachments[1].state, AttachmentState::Incoming);
}

/// With copies of its only entry, each of another volume.
fn fill_the_list_of_orphans(world: &mut World) {
    use holdfast_manager::Record::ProjectOrphans;
    let release = holdfast_wire::Release::LATEST;
    let mut entries = world.etcd.entries.iter();
    let (_, stored) = entries.find(|it| it.0.starts_with("holdfast/orphans/")).unwrap();
    let Ok(ProjectOrphans(slot, mut list)) = release.decode(&stored.value[1..]) else { panic!() };
    let mut other = list.iter().next().unwrap().1;
    list.extend((1..4096).map(|number| {
        other.id.volume.0 += 1 << 32;
        (format!("v{number}"), other)
    }));
    let writes = ProjectOrphans(slot, list).entries(release);
    world.etcd.transact(&[etcd::Swap { guards: Vec::new(), writes }]);
    world.run(1);
}

#[test]
fn a_full_list_of_orphans_refuses_a_delete_and_forgets_nobody() {
    let mut world = detached();
    world.volume(0, attach("a", false));
    let delete = || Request::Delete { name: "db".into(), id: None, with_snapshots: true };
    make_now(&mut world, "a", Move::RemoteClient(true));
    let first = world.volume(0, detach(true));
    world.call(0, delete()).unwrap();
    fill_the_list_of_orphans(&mut world);

    world.volume(0, create("db", 1 << 30, 2));
    let second = world.volume(0, attach("b", false)).attachments.remove(0).id;
    world.volume(0, detach(true));
    let refused = world.call(0, delete()).unwrap_err();
    assert!(refused.message.contains(&format!("release {second}")), "{refused}");
    assert_eq!(release(&mut world, &second, false).deposed, first.deposed);
    world.call(0, delete()).unwrap();
}

#[test]
fn a_gateway_names_its_guests_of_release_1_at_its_first_start_and_never_again() {
    let mut world = offered();
    let old_guests = vec![("db".to_owned(), show(&mut world).id)];
    as_of_release_1(&mut world);
    ["a", "b", "e", "f"].into_iter().for_each(|it| _ = start(&mut world, 0, it, 2));
    for gateway in ["c", "d"] {
        start_with(&mut world, 0, gateway, 2, old_guests.clone());
    }
    assert_eq!(show(&mut world).deposed.len(), 2);
    let listed = deposed_at(&mut world, "c");
    forget(&mut world, "c", listed.clone());
    assert_eq!(states(&show(&mut world))[2..], [("d", AttachmentState::Deposed)]);
    assert_void(&mut world, "b", MIGRATION);

    release(&mut world, &listed[0].to_string(), false);
    start_with(&mut world, 0, "d", 3, old_guests);
    assert_eq!(show(&mut world).deposed, []);
}

#[test]
fn only_an_operator_strikes_out_an_attachment_that_was_taken_from_a_tcp_client() {
    let mut world = offered();
    make_now(&mut world, "a", Move::RemoteClient(true));
    let id = world.volume(0, attach("b", true)).deposed.remove(0).id;
    forget(&mut world, "a", vec![id.parse().unwrap()]);
    assert!(world.volume(0, invite("c")).deposed[0].has_remote_clients);
    assert_void(&mut world, "c", MIGRATION);
    assert_eq!(release(&mut world, &id, false).deposed, []);
}

#[test]
fn only_a_gateways_latest_process_says_that_a_tcp_client_has_gone() {
    let mut world = offered();
    assert!(make_now(&mut world, "a", Move::RemoteClient(true)).has_remote_clients);
    let (latest, serial) = (start(&mut world, 0, "a", 77), record(&mut world).serial);
    assert!(make(&mut world, "a", serial, Move::RemoteClient(false)).has_remote_clients);
    assert!(
        !make_in(&mut world, ("a", latest), serial, Move::RemoteClient(false)).has_remote_clients
    );
}

#[test]
fn a_dead_processs_late_start_does_not_silence_the_running_one() {
    let mut world = offered();
    make_now(&mut world, "a", Move::RemoteClient(true));
    let running = start(&mut world, 0, "a", 77);
    let before = world.managers[0].core.map_version().unwrap().revision;
    start(&mut world, 0, "a", 76);
    let (after, serial) =
        (world.managers[0].core.map_version().unwrap().revision, record(&mut world).serial);
    for (revision, is_in_use) in [(before, true), (after, false)] {
        let blank = volume_report(&show(&mut world), VolumeState::Serving);
        let volumes = vec![VolumeReport { serial, step: Some(Move::RemoteClient(false)), ..blank }];
        tell(
            &mut world,
            "a",
            LaneReport { start: running, revision, volumes, ..LaneReport::default() },
        );
        assert_eq!(show(&mut world).has_remote_clients, is_in_use);
    }
}

#[test]
fn a_gateway_that_has_outlived_the_map_can_still_say_so() {
    let mut world = offered();
    make_now(&mut world, "a", Move::RemoteClient(true));
    let serial = record(&mut world).serial;
    lose_etcd_and_managers(&mut world);
    rebuild(&mut world, 0, APPLY);
    world.run(10);
    assert!(show(&mut world).has_remote_clients);
    assert!(!make(&mut world, "a", serial, Move::RemoteClient(false)).has_remote_clients);
}

#[test]
fn a_named_attachment_is_in_use_until_it_is_released() {
    let mut world = detached();
    let id = world.volume(0, attach_for("a", Some("vm-7"), None)).attachments.remove(0).id;
    assert_eq!(world.volume(1, attach_for("a", Some("vm-7"), None)).attachments[0].id, id);
    let others = [
        attach("a", false),
        attach_for("a", Some("vm-8"), None),
        attach_for("b", Some("vm-8"), None),
    ];
    for request in others.into_iter().chain([invite("a"), invite("b"), detach(false)]) {
        let error = world.call(0, request).unwrap_err();
        assert!(error.message.contains(&format!("volume release {id}")), "{error}");
    }
    assert_eq!(states(&release(&mut world, &id, false)), [("a", AttachmentState::Releasing)]);
    assert_void(&mut world, "a", Move::Keep);
    let released = make_now(&mut world, "a", Move::Yield);
    assert_eq!((released.gateway, released.released), (None, 1));
    assert_eq!(states(&release(&mut world, &id, false)), []);
}

/// As in a cold migration, where no guest ever opens the second before the first is released.
#[test]
fn the_same_name_elsewhere_is_the_successor_and_a_release_promotes_it() {
    let mut world = detached();
    let source = world.volume(0, attach_for("a", Some("vm-7"), None)).attachments.remove(0).id;
    let destination = world.volume(0, attach_for("b", Some("vm-7"), None)).attachments.remove(1).id;
    assert_eq!(world.volume(1, attach_for("b", Some("vm-7"), None)).attachments[1].id, destination);
    assert_eq!(refusal(&mut world, attach_for("c", Some("vm-7"), None)), ErrorKind::Conflict);
    assert_void(&mut world, "b", Move::Withdraw);
    assert_eq!(release(&mut world, &source, false).gateway.unwrap(), "a");
    let moved = make_now(&mut world, "a", Move::Yield);
    assert_eq!((moved.generation, &moved.attachments[0].id), (2, &destination));
}

#[test]
fn saying_where_the_guest_is_settles_an_open_migration() {
    let mut world = migrating();
    let source = id_at(&mut world, "a");
    let failed = world.volume(0, attach_for("c", None, Some(&source)));
    assert_eq!(
        states(&failed)[1..],
        [("c", AttachmentState::Offered), ("b", AttachmentState::Deposed)]
    );

    let mut world = migrating();
    let onward = attach_for("a", None, Some(&id_at(&mut world, "b")));
    assert_eq!(refusal(&mut world, onward.clone()), ErrorKind::Unavailable);
    assert_eq!(record(&mut world).phase(), Some(Phase::Asked));
    moves(&mut world, [("a", Move::Yield), ("b", Move::Take)]);
    world.volume(0, onward);
    assert_eq!(
        make_now(&mut world, "a", MIGRATION).attachments[1].state,
        AttachmentState::Incoming
    );
}

/// A second guest would otherwise pass for the destination that never came.
#[test]
fn a_plain_offer_does_not_inherit_the_word_that_was_given_for_a_migration() {
    let mut world = offered();
    let source = id_at(&mut world, "a");
    let declared = world.volume(0, attach_for("b", None, Some(&source))).attachments.remove(1);
    assert_eq!(
        world.volume(0, attach_for("b", None, Some(&source))).attachments[1].id,
        declared.id
    );
    let plain = world.volume(0, invite("b")).attachments.remove(1);
    assert_eq!((declared.from.as_ref(), plain.from), (Some(&source), None));

    // Over TCP a destination that is cancelled says no goodbye, and so stays the successor.
    world.volume(0, attach_for("b", None, Some(&source)));
    moves(&mut world, [("b", MIGRATION), ("a", HEAR), ("b", Move::RemoteClient(true))]);
    let refused = world.call(0, invite("b")).unwrap_err();
    assert!(refused.message.contains("still open"), "{refused}");
}

#[test]
fn a_migration_within_one_host_keeps_its_attachment_and_one_elsewhere_its_name() {
    let mut world = detached();
    let before = world.volume(0, attach_for("a", Some("vm-7"), None));
    let id = &before.attachments[0].id;
    assert_eq!(world.volume(0, attach_for("a", None, Some(id))), before);
    let onward = world.volume(0, attach_for("b", None, Some(id)));
    assert_eq!(onward.attachments[1].holder.as_deref(), Some("vm-7"));
}

/// Until the holder has heard of a migration, it acknowledges writes that only its own memory has.
#[test]
fn force_promotes_only_a_migration_that_was_heard_of() {
    for is_heard in [false, true] {
        let mut world = offered();
        make_now(&mut world, "b", MIGRATION);
        if is_heard {
            make_now(&mut world, "a", HEAR);
        }
        let destination = id_at(&mut world, "b");
        let taken = world.volume(0, attach("b", true));
        assert_eq!(taken.attachments[0].id == destination, is_heard);
        assert!(!record(&mut world).is_handed_over);
    }
}

#[test]
fn only_the_successor_may_ask_the_holder_anything() {
    let mut world = migrating();
    world.volume(0, invite("c"));
    grants(&mut world, "a");
    let permits = world.to_lanes.iter().rev().find_map(|(to, message)| match message {
        FromManager::Grants { permits, .. } if *to == lane("a") => Some(permits),
        _ => None,
    });
    assert_eq!(permits.unwrap()[0].1.permit.peers, [GatewayId::named("b")]);
}

#[test]
fn bad_ids_and_holders_are_refused() {
    let mut world = offered();
    for id in ["", "db", "1.", "g.1", "1.-1"] {
        assert_eq!(
            refusal(&mut world, attach_for("b", None, Some(id))),
            ErrorKind::Invalid,
            "{id}"
        );
        assert_eq!(
            refusal(&mut world, Request::Release { id: id.into(), force: true }),
            ErrorKind::Invalid
        );
    }
    for holder in ["", "a b", "\x1b[2J", &"x".repeat(254)] {
        assert_eq!(refusal(&mut world, attach_for("b", Some(holder), None)), ErrorKind::Invalid);
    }
}

#[test]
fn no_report_from_a_gateway_spoils_the_managers_answers() {
    let mut world = offered();
    let show = || Request::Show { name: "db".into() };
    let VolumeInfo { id: volume, generation, size_bytes, .. } = world.volume(0, show());
    for gateway in ["a", "b"] {
        let volumes = vec![VolumeReport {
            volume,
            generation,
            size_bytes,
            state: VolumeState::Failed("\x1b[2J".repeat(1 << 20)),
            clients: u32::MAX,
            remote_clients: 0,
            is_writing: false,
            vacated_below: Default::default(),
            left_jointly: None,
            has_two_machines: false.into(),
            parents: Parents::Needed,
            serial: 0,
            step: None,
            has_opened: Default::default(),
        }];
        let report = LaneReport { volumes, ..LaneReport::default() };
        world.tell(0, Endpoint::Lane(lane(gateway)), ToManager::LaneReport(report));
    }
    let VolumeInfo { clients, failure, .. } = world.volume(0, show());
    assert_eq!(clients, u32::MAX);
    assert!(failure.is_some_and(|why| why.len() < 2000 && !why.contains('\x1b')));
}

#[test]
fn a_holder_that_has_yielded_is_left_to_its_successor_to_fence_out() {
    let mut world = migrating();
    let generation = hand_over(&mut world).generation;
    world.run(2);
    assert_eq!(world.catalogs.last_ended, generation - 2);
    world.volume(0, attach("c", true));
    world.run(2);
    assert_eq!(world.catalogs.last_ended, generation);
}

#[test]
fn a_volume_does_not_grow_while_its_guest_migrates() {
    let resize = Request::Resize { name: "db".into(), size_bytes: 2 << 30 };
    let (mut between_hosts, mut within_host) = (migrating(), offered());
    let blank = volume_report(&show(&mut within_host), VolumeState::Serving);
    let volumes = vec![VolumeReport { has_two_machines: true.into(), ..blank }];
    tell(&mut within_host, "a", LaneReport { start: 1, volumes, ..LaneReport::default() });
    for world in [&mut between_hosts, &mut within_host] {
        for request in [resize.clone(), Request::Reconnect { name: "db".into() }] {
            assert_eq!(refusal(world, request), ErrorKind::Conflict);
        }
    }
    hand_over(&mut between_hosts);
    assert_eq!(between_hosts.volume(0, resize).size_bytes, 2 << 30);
}
