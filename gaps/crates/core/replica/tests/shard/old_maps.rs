//! A drive obeys no manager whose map lacks what the drive has seen.

use std::time::Duration;

use holdfast_block::{DriveId, Epoch, GroupId, Time};
use holdfast_drive::sim::SimDrive;
use holdfast_drive::{Drive, Operation};
use holdfast_map::{Endpoint, KnownVersions, Proposal};
use holdfast_map::{GroupRecord, MapVersion, RackId, Route, Site, VersionVector, WriterId};
use holdfast_replica::Shard;
use holdfast_wire::catalog::{Inquiry, Question};
use holdfast_wire::control::ToManager;
use holdfast_wire::control::{CopyState, FromManager, Orders};
use holdfast_wire::peer::{Body, Envelope};
use holdfast_wire::{Message, Node};

use crate::scrub::{
    GROUP, MANAGER, enrol, enrol_with, first_route, trimmed_drive, trimmed_drive_with,
};
use crate::{BLOCKS, new_shard, run};

/// A later config of the drive's group, which leaves the drive out.
fn eviction() -> Route {
    let drives = [2, 3, 4].map(DriveId);
    let founded = GroupRecord::found(GROUP, &drives.map(|it| (it, RackId(it.0))));
    let shard = holdfast_map::ShardId { server: holdfast_map::ServerId::named("other"), index: 0 };
    let sites = drives.map(|drive| Site {
        drive,
        start: Default::default(),
        rack: RackId(drive.0),
        shard,
        address: ([127, 0, 0, 1], 1).into(),
    });
    Route {
        record: GroupRecord { config: 9, ..founded },
        sites: sites.into(),
        sites_revision: 0,
        map_version: None,
    }
}

#[test]
fn a_copy_is_not_erased_on_the_word_of_a_fork() {
    let (mut shard, mut drives, mut now) = enrolled();
    let [seen, forked] = [(10, 1), (1000, 2)]
        .map(|(revision, writer)| MapVersion { revision, writer: WriterId(writer) });
    let mut copies_after = |latest: &[MapVersion], routes| {
        let versions =
            VersionVector { horizon: 0, latest: latest.to_vec(), groups: 1, ..<_>::default() };
        let releases = vec![(DriveId(1), GROUP, eviction().record.config)];
        let orders =
            FromManager::Orders(Orders { versions, routes, releases, ..Orders::default() });
        shard.handle_message(now, MANAGER, Message::FromManager(orders));
        run(&mut shard, &mut drives, &mut now);
        shard.report().drives[0].copies.len()
    };
    assert_eq!(copies_after(&[seen], Vec::new()), 1);
    assert_eq!(copies_after(&[forked], vec![eviction()]), 1);
    assert_eq!(copies_after(&[seen, forked], vec![eviction()]), 0);
}

pub fn enrolled() -> (Shard, [SimDrive; 1], Time) {
    let (mut shard, mut drives, mut now) = (new_shard(), [trimmed_drive()], Time(0));
    shard.add_drive("trimmed".into(), BLOCKS, Default::default());
    for _ in 0..3 {
        run(&mut shard, &mut drives, &mut now);
        enrol(&mut shard, now);
    }
    (shard, drives, now)
}

/// The config after the route's, which counts drive 2 and one other.
fn counting(route: &Route, other: u64) -> Route {
    let (config, primary) = (route.record.config, DriveId(2));
    let (counted, witnesses) = (vec![primary, DriveId(other)], Vec::new());
    let proposal = Proposal { group: GROUP, config, primary, counted, witnesses, close_vote: true };
    Route { record: route.record.after(&proposal).unwrap(), ..route.clone() }
}

#[test]
fn a_peers_route_brings_its_version_but_erases_nothing_and_joins_no_other_history() {
    let (mut shard, mut drives, mut now) = enrolled();
    let peer = Endpoint::Shard(eviction().sites[0].shard);
    let mut after_hearing = |route| {
        let (from, to, body) = (DriveId(2), DriveId(1), Body::News(Box::new(route)));
        let envelope = Envelope {
            group: GROUP,
            from,
            start: Default::default(),
            to,
            epoch: Epoch::ZERO,
            body,
        };
        shard.handle_message(now, peer, Message::Peer(envelope));
        run(&mut shard, &mut drives, &mut now);
        let drive = shard.report().drives.remove(0);
        (drive.copies.first().map(|copy| copy.route.0), drive.map_versions.newest)
    };
    let map_version = Some(MapVersion { revision: 10, writer: WriterId(1) });
    let ours = Route { map_version, ..counting(&first_route(), 1) };
    assert_eq!(after_hearing(ours), (Some(2), map_version));
    assert_eq!(after_hearing(counting(&counting(&first_route(), 3), 3)).0, Some(2));
    assert_eq!(after_hearing(eviction()).0, Some(2));
}

/// The drive took writes in config 2, which had dropped drive 3. The map was rebuilt from drive 3's
/// record, and has since passed that config. It may or may not list the drive.
#[test]
fn a_copy_with_writes_of_its_own_history_follows_no_manager_into_another() {
    let ours = counting(&first_route(), 1);
    let overtaking =
        Route { record: GroupRecord { config: 9, ..first_route().record }, ..first_route() };
    for (written_in, theirs) in [(2, &overtaking), (2, &eviction()), (1, &overtaking)] {
        let head = Epoch { config: written_in, round: 1 }.at(1);
        let (mut drives, mut now) = ([trimmed_drive_with(Some(head))], Time(0));
        let mut config_after_a_start = |routes: &[Route]| {
            let mut shard = new_shard();
            shard.add_drive("trimmed".into(), BLOCKS, Default::default());
            for _ in 0..4 {
                run(&mut shard, &mut drives, &mut now);
                enrol_with(&mut shard, now, routes);
            }
            let config = shard.report().drives[0].copies.first().map(|copy| copy.route.0);
            assert_eq!(shard.report().drives[0].estranged == [GROUP], written_in == 2);
            drives[0].kill();
            config
        };
        let (both, expected) =
            ([ours.clone(), theirs.clone()], if written_in == 2 { 2 } else { 9 });
        assert_eq!(config_after_a_start(&both), Some(expected));
        assert_eq!(config_after_a_start(&both[1..]), (written_in == 1).then_some(9));
    }
}

#[test]
fn an_announcement_is_confirmed_only_once_it_is_durable() {
    let (mut shard, mut drives, mut now) = enrolled();
    let orders = Orders { announcements: vec![(DriveId(1), 7)], ..Orders::default() };
    shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Orders(orders)));
    let confirmed = |shard: &mut Shard| {
        std::iter::from_fn(|| shard.poll_message()).find_map(|it| match it.message {
            Message::ToManager(ToManager::Announced(drives)) => Some(drives[0].1.announcement),
            _ => None,
        })
    };
    shard.advance(now);
    assert_eq!(confirmed(&mut shard), None);
    run(&mut shard, &mut drives, &mut now);
    assert_eq!(confirmed(&mut shard), Some(7));
}

#[test]
fn a_version_is_said_to_be_noted_only_once_it_is_durable() {
    let (mut shard, mut drives, mut now) = enrolled();
    let version = MapVersion { revision: 10, writer: WriterId(1) };
    let versions = VersionVector { horizon: 0, latest: vec![version], groups: 5, ..<_>::default() };
    let orders = Orders { versions, must_note: vec![DriveId(1)], ..Orders::default() };
    shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Orders(orders)));
    let noted = |shard: &mut Shard| {
        std::iter::from_fn(|| shard.poll_message()).find_map(|it| match it.message {
            Message::ToManager(ToManager::Announced(drives)) => Some(drives[0].1),
            _ => None,
        })
    };
    shard.advance(now);
    assert_eq!(noted(&mut shard), None);
    run(&mut shard, &mut drives, &mut now);
    let (newest, obeyed) = (Some(version), Some(version));
    assert_eq!(
        noted(&mut shard),
        Some(KnownVersions { newest, obeyed, announcement: 0, groups: 5 })
    );
}

/// The group has just been founded, and none but this standby has heard of it.
#[test]
fn a_drive_that_is_surveyed_keeps_no_route_that_it_does_not_describe() {
    let (mut shard, mut drives, mut now) = (new_shard(), [trimmed_drive()], Time(0));
    let mut founded = eviction();
    (founded.record.id, founded.record.standbys) = (GroupId(GROUP.0 + 1), vec![DriveId(1)]);
    founded.sites.push(first_route().sites[1]);
    shard.add_drive("trimmed".into(), BLOCKS, Default::default());
    for _ in 0..3 {
        run(&mut shard, &mut drives, &mut now);
        enrol_with(&mut shard, now, &[first_route(), founded.clone()]);
    }
    assert_eq!(shard.report().drives[0].copies.len(), 2);

    let inquiry =
        Inquiry { nonce: 1, drive: DriveId(1), question: Question::Copies, embargo: None };
    shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Inquiry(inquiry)));
    run(&mut shard, &mut drives, &mut now);
    let reported = Vec::from_iter(shard.report().drives[0].copies.iter().map(|it| it.group));
    assert_eq!(reported, [GROUP]);
}

fn embargo(shard: &mut Shard, now: Time, revision: u64) {
    let embargo = Some(MapVersion { revision, writer: WriterId(0) });
    let inquiry = Inquiry { nonce: 1, drive: DriveId(1), question: Question::Copies, embargo };
    shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Inquiry(inquiry)));
}

fn order(shard: &mut Shard, now: Time, (horizon, revision): (u64, u64), route: Route) {
    let latest = vec![MapVersion { revision, writer: WriterId(1) }];
    let versions = VersionVector { horizon, latest, groups: 1, ..<_>::default() };
    let orders = Orders { versions, routes: vec![route], ..Orders::default() };
    shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Orders(orders)));
}

#[test]
fn a_drive_that_a_rebuild_has_embargoed_obeys_only_the_rebuilt_map() {
    let (mut shard, mut drives, mut now) = enrolled();
    embargo(&mut shard, now, 100);
    for (map, config) in [((0, 10), 1), ((0, 150), 1), ((200, 300), 2)] {
        order(&mut shard, now, map, counting(&first_route(), 1));
        run(&mut shard, &mut drives, &mut now);
        assert_eq!(shard.report().drives[0].copies[0].route.0, config);
    }
}

/// All the drives that know of config 9 are missing, so the map is rebuilt with this copy's own route. Managers
/// refuse a map if any drive reports a later config than it has.
#[test]
fn a_copy_that_is_left_alone_does_not_refute_the_map_that_is_rebuilt_from_it() {
    let head = Epoch { config: 1, round: 1 }.at(1);
    let (mut shard, mut drives, mut now) = (new_shard(), [trimmed_drive_with(Some(head))], Time(0));
    shard.add_drive("trimmed".into(), BLOCKS, Default::default());
    for _ in 0..3 {
        run(&mut shard, &mut drives, &mut now);
        enrol(&mut shard, now);
    }
    let mut without = eviction();
    without.record.history_from = 9;
    assert!(without.record.overrule(&[DriveId(1)], Default::default()));
    order(&mut shard, now, (0, 10), without.clone());
    let reported = |shard: &mut Shard| {
        let copy = shard.report().drives.remove(0).copies.remove(0);
        (copy.route.0, copy.state == CopyState::LeftAlone)
    };
    assert_eq!(reported(&mut shard), (9, true));

    embargo(&mut shard, now, 100);
    assert_eq!(reported(&mut shard), (0, false));
    order(&mut shard, now, (200, 300), without);
    assert_eq!(reported(&mut shard), (9, true), "a rebuilt map that has the decision keeps it");
}

/// Its last write is from config 1, which both sides share. Its side dropped drive 3 and forgot it, and
/// never served.
#[test]
fn a_copy_that_has_forgotten_a_term_on_a_losing_side_says_that_it_ignores_its_routes() {
    let head = Epoch { config: 1, round: 1 }.at(1);
    let (mut shard, mut drives, mut now) = (new_shard(), [trimmed_drive_with(Some(head))], Time(0));
    let mut losing = counting(&first_route(), 1);
    losing.record.members.retain(|it| it.drive != DriveId(3));
    losing.record.forget_strangers();
    shard.add_drive("trimmed".into(), BLOCKS, Default::default());
    for _ in 0..3 {
        run(&mut shard, &mut drives, &mut now);
        enrol_with(&mut shard, now, &[losing.clone()]);
    }
    let rebuilt = GroupRecord { config: 1026, ..first_route().record };
    order(&mut shard, now, (200, 300), Route { record: rebuilt, ..first_route() });
    let drive = shard.report().drives.remove(0);
    assert_eq!((drive.copies[0].route.0, drive.estranged), (2, vec![GROUP]));
}

#[test]
fn a_drive_soon_asks_for_routes_again_if_newer_orders_have_overtaken_the_answer() {
    let (mut shard, mut drives, mut now) = enrolled();
    let latest = vec![MapVersion { revision: 10, writer: WriterId(1) }];
    let (versions, mut route) =
        (VersionVector { horizon: 0, latest, groups: 2, ..<_>::default() }, first_route());
    route.record.id = GroupId(1);
    let orders = Orders { versions, routes: vec![route], ..Orders::default() };
    shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Orders(orders)));
    run(&mut shard, &mut drives, &mut now);
    enrol(&mut shard, now);
    shard.advance(now + std::time::Duration::from_millis(10));
    let mut said = std::iter::from_fn(|| shard.poll_message());
    assert!(said.any(|it| matches!(it.message, Message::ToManager(ToManager::Enrol(_)))));
}

#[test]
fn a_stream_of_commands_costs_a_drive_ten_writes_a_second() {
    // A tiny drive's journal would need a checkpoint every few writes.
    let (owner, blocks) =
        (holdfast_store::Owner { host: crate::HOST.into(), server: None }, 1 << 18);
    let (mut shard, mut drives, mut now) =
        (new_shard(), [crate::formatted_as(Some(owner), 1, blocks)], Time(0));
    shard.add_drive("large".into(), blocks, Default::default());
    for _ in 0..3 {
        run(&mut shard, &mut drives, &mut now);
        enrol(&mut shard, now);
    }
    let (began, mut writes, mut noted) = (now, 0, 0);
    for revision in 1..=2000 {
        now = now.max(began + Duration::from_millis(5 * revision));
        let latest = vec![MapVersion { revision, writer: WriterId(1) }];
        let versions = VersionVector { horizon: 0, latest, groups: 1, ..<_>::default() };
        let orders = Orders { versions, must_note: vec![DriveId(1)], ..Orders::default() };
        shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Orders(orders)));
        shard.advance(now);
        let writes_before = writes;
        while let Some((_, request)) = shard.poll_io() {
            writes += u32::from(matches!(request.operation, Operation::Write { .. }));
            drives[0].submit(now, request);
        }
        run(&mut shard, &mut drives, &mut now);
        while let Some(outgoing) = shard.poll_message() {
            if let Message::ToManager(ToManager::Announced(drives)) = outgoing.message {
                assert!(writes > writes_before, "version {revision} was noted without a write");
                noted = drives[0].1.newest.unwrap().revision;
            }
        }
        assert!(revision - noted <= 20, "version {noted} is over 100 ms behind {revision}");
    }
    assert!(writes <= 110, "{writes} writes in ten seconds");
}

#[test]
fn a_note_waits_for_the_deletes_even_if_its_version_is_durable_already() {
    let (mut shard, mut drives, mut now) = enrolled();
    let latest = vec![MapVersion { revision: 10, writer: WriterId(1) }];
    let first = Orders {
        versions: VersionVector { horizon: 0, latest, groups: 1, ..<_>::default() },
        ..Orders::default()
    };
    let posted = holdfast_wire::control::PostedDeletes {
        revision: 9,
        volumes: vec![holdfast_block::VolumeId(1)],
    };
    let second = Orders { posted: posted.into(), must_note: vec![DriveId(1)], ..first.clone() };
    let has_noted = |shard: &mut Shard| {
        let mut sent = std::iter::from_fn(|| shard.poll_message());
        sent.any(|it| matches!(it.message, Message::ToManager(ToManager::Announced(_))))
    };
    for orders in [first, second] {
        now = now + Duration::from_millis(100);
        shard.handle_message(now, MANAGER, Message::FromManager(FromManager::Orders(orders)));
        shard.advance(now);
        assert!(!has_noted(&mut shard));
        run(&mut shard, &mut drives, &mut now);
    }
    assert!(has_noted(&mut shard));
}
