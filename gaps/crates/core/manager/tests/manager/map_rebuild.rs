//! The rules of a rebuild, each by itself. The simulator runs it against real drives.

use holdfast_block::{DriveId, GroupId, VolumeId};
use holdfast_manager::api::{
    ErrorKind, MapRebuild, MapRebuildState as State, Place, PlaceKind, RebuildMap, Request,
    Response, SnapshotName,
};
use holdfast_manager::etcd::{Change, Swap};
use holdfast_map::{Claim, Endpoint, GroupRecord, Member, Proposal, Route, Site};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::{CopyState, LaneReport, Loss, Stall, ToManager};
use holdfast_wire::notice::Serial;
use holdfast_wire::peer::{Fence, Holder};

use crate::etcd::Etcd;
use crate::intents::snapshot;
use crate::loss::accept;
use crate::old_maps::{restart_managers, set_up};
use crate::server::{DRIVE_BLOCKS, Server};
use crate::volumes::{attach, lane, start};
use crate::world::{GRACE_S, ManagerNode, World, assert_says, create};

const SIZE: u64 = 1 << 30;
pub const APPLY: RebuildMap = RebuildMap { apply: true, accept_missing: false, agreed: None };

pub fn lose_etcd_and_managers(world: &mut World) {
    world.run(1);
    world.etcd = Etcd::default();
    world.managers.fill_with(|| ManagerNode::new(world.now));
}

fn step(world: &mut World, manager: usize, how: RebuildMap) -> MapRebuild {
    world.tick();
    world.managers[manager].core.rebuild_map(world.now, how)
}

pub fn rebuild(world: &mut World, manager: usize, how: RebuildMap) -> MapRebuild {
    step(world, manager, how);
    for _ in 0..10_000 {
        match world.call(manager, Request::ShowMapRebuild) {
            Ok(Response::MapRebuild(it))
                if !matches!(it.state, State::Surveying | State::Writing) =>
            {
                return *it;
            }
            _ => {}
        }
    }
    panic!("the rebuild does not end");
}

pub fn names(world: &mut World) -> Vec<String> {
    let Ok(Response::Volumes(all)) = world.call(0, Request::List(Default::default())) else {
        panic!()
    };
    all.into_iter().map(|volume| volume.name).collect()
}

#[test]
fn a_detach_that_only_a_fence_remembers_is_kept() {
    use holdfast_wire::peer::{Fence, Holder};

    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    world.volume(0, create("db", SIZE, 1));
    let db = world.volume(0, attach("a", false));
    let holder = Holder::Gateway(holdfast_map::Claim::end_of(db.generation));
    let fences = world.catalogs.fences.entry(db.groups[0]).or_default();
    fences.insert(db.id, Fence { holder, ..Fence::default() });
    lose_etcd_and_managers(&mut world);
    world.run(5);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run_until_healthy(20);
    assert_eq!(world.volume(0, Request::Show { name: "db".into() }).gateway, None);
}

#[test]
fn the_newest_entry_wins_wherever_it_is_and_counters_go_on_rising() {
    let mut world = World::healthy(3, 6, 2);
    let last_start = (1..4).map(|nonce| start(&mut world, 0, "a", nonce)).max().unwrap();
    let before = world.volume(0, create("db", SIZE, 1));
    // Each change goes to other groups, which leaves old entries on both sides of the newest.
    for round in 0..4 {
        world.call(0, snapshot(&format!("s{round}"))).unwrap();
        let holders = world.catalogs.entries.keys().filter(|it| it.1 == Subject::Volume(before.id));
        world.catalogs.deaf_groups =
            holders.map(|it| it.0).take(if round < 3 { 12 } else { 0 }).collect();
    }
    let before = world.volume(0, attach("a", false));
    let mut groups = before.groups.clone();
    groups.sort();
    world.catalogs.deaf_groups.extend(&groups[..13]);
    world.volume(0, Request::Resize { name: "db".into(), size_bytes: 2 * SIZE });
    world.catalogs.deaf_groups.clear();
    lose_etcd_and_managers(&mut world);

    let survey = rebuild(&mut world, 1, RebuildMap::default());
    assert_eq!((survey.state, survey.findings.unwrap().snapshots), (State::Surveyed, 4));
    assert!(world.etcd.entries.is_empty(), "a survey changes nothing");
    assert_eq!(rebuild(&mut world, 1, APPLY).state, State::Done);
    world.run_until_healthy(10);
    let after = world.volume(0, Request::Show { name: "db".into() });
    assert_eq!((after.id, after.size_bytes, after.snapshots), (before.id, 2 * SIZE, 4));
    assert_eq!((after.gateway, after.generation), (before.gateway, before.generation));
    assert!(start(&mut world, 0, "a", 9) > last_start);
    assert!(world.volume(0, create("new", SIZE, 2)).id > before.id);
    assert_eq!(rebuild(&mut world, 2, APPLY).state, State::NotNeeded);
}

#[test]
fn one_gap_proves_a_delete_and_one_fence_exposes_an_old_record() {
    let mut world = World::healthy(3, 6, 2);
    let [deleted, stale, _] =
        ["deleted", "stale", "sound"].map(|it| world.volume(0, create(it, SIZE, 1)));
    let all: Vec<_> = world.groups().iter().map(|group| group.id).collect();
    world.catalogs.deaf_groups.extend(all);
    world
        .call(0, Request::Delete { name: deleted.name, id: Some(deleted.id), with_snapshots: true })
        .ok();
    lose_etcd_and_managers(&mut world);
    world.catalogs.deaf_groups.clear();
    world.catalogs.fences.retain(|&group, _| group == deleted.groups[5]);
    // Release 1 posted no deletes.
    world
        .servers
        .iter_mut()
        .flat_map(|it| &mut it.bays)
        .for_each(|it| it.posted = Default::default());
    let claimed =
        Fence { holder: Holder::Gateway(Claim { generation: 1, start: 1 }), ..Fence::default() };
    world.catalogs.fences.entry(stale.groups[0]).or_default().insert(stale.id, claimed);

    let found = rebuild(&mut world, 0, APPLY).findings.unwrap();
    assert!(found.unrecoverable[0].contains("Volume stale"), "{found:?}");
    assert_eq!(found.volumes, 1, "{found:?}");
    world.run(5);
    assert_eq!(names(&mut world), ["sound"]);
    assert!(
        deleted.groups.iter().all(|group| world.catalogs.fences[group].contains_key(&deleted.id))
    );
}

#[test]
fn two_absent_racks_are_named_and_an_old_image_does_not_stand_in_for_one() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", SIZE, 1));
    world.servers[1].bays[0].starts = 5;
    world.servers[1].bays[0].known_starts = None;
    world.run(2);
    lose_etcd_and_managers(&mut world);
    let needed = |world: &mut World| {
        let MapRebuild { state, findings, .. } = rebuild(world, 0, APPLY);
        assert!(state == State::Refused && world.etcd.entries.is_empty());
        Vec::from_iter(findings.unwrap().needed_drives.into_iter().map(|it| it.server))
    };
    (1..3).for_each(|server| world.servers[server].up = false);
    assert_eq!(needed(&mut world), ["server1", "server2"]);
    (world.servers[1].up, world.servers[1].bays[0].starts) = (true, 2);
    assert_eq!(needed(&mut world), ["server2"]);
    world.servers[2].up = true;
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
}

#[test]
fn a_start_that_only_a_peer_knows_of_is_in_the_rebuilt_map() {
    let mut world = World::healthy(3, 3, 1);
    let drive = world.servers[0].bays[0].drive;
    lose_etcd_and_managers(&mut world);
    let sites = world.servers[1].routes.values_mut().flat_map(|it| &mut it.sites);
    sites.filter(|it| it.drive == drive).for_each(|it| it.start = holdfast_map::Start::number(9));
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.servers[0].bays[0].known_starts = None;
    world.run(5);
    assert_eq!(world.servers[0].bays[0].known_starts, Some(9));
}

#[test]
fn what_a_newer_release_wrote_is_neither_rebuilt_over_nor_left_out() {
    let mistakes: [fn(&mut World); 3] = [
        |world| {
            let key = "holdfast/groups/0".to_owned();
            let writes = vec![Change { key, value: Some(vec![holdfast_manager::MAP_FORMAT + 1]) }];
            world.etcd.transact(&[Swap { guards: Vec::new(), writes }]);
        },
        |world| {
            lose_etcd_and_managers(world);
            world.catalogs.unknown_format = Some("a newer release wrote it".into());
        },
        |world| {
            lose_etcd_and_managers(world);
            let entry = world.catalogs.entries.values_mut().next().unwrap();
            entry.bytes = vec![holdfast_manager::MAP_FORMAT + 1].into();
        },
    ];
    for mistake in mistakes {
        let mut world = World::healthy(3, 3, 1);
        world.volume(0, create("db", SIZE, 1));
        mistake(&mut world);
        world.run(5);
        let keys = world.etcd.entries.len();
        let ended = rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
        assert_eq!((ended.state, world.etcd.entries.len()), (State::Refused, keys));
        assert!(ended.detail.contains("a newer release"), "{}", ended.detail);
    }
}

#[test]
fn a_damaged_catalog_is_read_from_another_copy() {
    for sound in 0..3 {
        let mut world = World::healthy(3, 3, 1);
        (0..20).for_each(|n| drop(world.volume(0, create(&format!("v{n}"), SIZE, n))));
        let others = (0..3).filter(|&server| server != sound);
        world.catalogs.rotten_drives = others.map(|it| world.servers[it].bays[0].drive).collect();
        lose_etcd_and_managers(&mut world);
        let MapRebuild { state, findings, .. } = rebuild(&mut world, 0, APPLY);
        assert_eq!((state, findings.unwrap().volumes), (State::Done, 20));
    }
}

#[test]
fn an_operator_can_go_on_without_drives_that_are_dead() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    (1..3).for_each(|server| world.servers[server].up = false);
    let done = rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
    assert_eq!(done.state, State::Done);
    assert!(done.findings.unwrap().doubts.iter().any(|it| it.contains("volume db")));
    world.run(10);
    world.call(0, Request::ConfirmMap).unwrap();
    assert_eq!(names(&mut world), ["db"]);
}

/// The other drives had gone on for many configs without the one that is left. Gateways remember that.
#[test]
fn a_group_in_doubt_goes_on_above_every_config_that_was_missed() {
    for is_given_up in [false, true] {
        let mut world = World::healthy(3, 6, 1);
        let GroupRecord { id, config, primary, .. } = world.groups()[0];
        let counted = Vec::from_iter(world.groups()[0].counted());
        let (dead, missed) = (counted.iter().find(|&&it| it != primary).unwrap(), config + 2000);
        lose_etcd_and_managers(&mut world);
        set_up(&mut world, |server| {
            let drive = DriveId(server as u64 * 256);
            drive == primary || !counted.contains(&drive)
        });
        let (voters, missing) = (Vec::new(), vec![*dead]);
        let stall = Stall::TooFewVotes { voters, outdated: vec![primary], missing };
        world.script.primaries_say = Some(CopyState::Stalled(stall));
        let accepting = RebuildMap { accept_missing: true, ..APPLY };
        assert_eq!(rebuild(&mut world, 0, accepting).state, State::Done);
        world.run(10);
        world.call(0, Request::ConfirmMap).unwrap();
        world.run(2 * GRACE_S);
        assert!(world.groups()[0].config < missed, "the missed one would no longer win");

        if is_given_up {
            world.call(0, Request::AcceptLoss(accept(&[id]))).unwrap();
            assert!(world.groups()[0].history_from > missed);
        } else {
            world.script.primaries_say = None;
            world.run(5);
            assert!(world.groups()[0].config > missed);
        }
    }
}

/// For each moment at which the first could be overtaken by a second, and then go on.
#[test]
fn a_rebuild_that_is_cut_off_leaves_no_map_and_cannot_spoil_the_next() {
    for ticks in 0.. {
        let mut world = World::healthy(3, 3, 1);
        world.volume(0, create("db", SIZE, 1));
        lose_etcd_and_managers(&mut world);
        while step(&mut world, 0, APPLY).state != State::Writing {}
        (0..ticks).for_each(|_| world.tick());
        if world.etcd.entries.contains_key("holdfast/horizon") {
            assert!(ticks > 3, "there were too few moments");
            break;
        }
        world.managers[0].cut_from_etcd = true;
        assert_says(&world.status(1), "holdfast map rebuild");
        assert_eq!(rebuild(&mut world, 1, APPLY).state, State::Done);
        world.volume(1, Request::Resize { name: "db".into(), size_bytes: 2 * SIZE });
        world.managers[0].cut_from_etcd = false;
        world.run(30);
        assert_eq!(world.volume(2, Request::Show { name: "db".into() }).size_bytes, 2 * SIZE);
    }
}

/// The copy is from just after the marker was set, so it passes every transaction's guard.
#[test]
fn a_rebuild_does_not_finish_in_an_etcd_that_has_lost_a_part_of_it() {
    for ticks in 0.. {
        let mut world = World::healthy(3, 3, 1);
        let old = world.etcd.clone();
        world.volume(0, create("db", SIZE, 1));
        lose_etcd_and_managers(&mut world);
        world.etcd = old.clone();
        while world.etcd.revision() == old.revision() {
            step(&mut world, 0, APPLY);
        }
        let copy = world.etcd.clone();
        while world.etcd.revision() == copy.revision() {
            world.tick();
        }
        (0..ticks).for_each(|_| world.tick());
        if world.etcd.entries.contains_key("holdfast/horizon") {
            return assert!(ticks > 1, "there were too few moments");
        }
        world.etcd = copy;
        world.run(5);
        assert!(!world.etcd.entries.contains_key("holdfast/horizon"), "a part passes for the map");
        assert_eq!(world.managers[0].core.map_rebuild().state, State::Interrupted);
        assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
        assert_eq!(names(&mut world), ["db"]);
    }
}

/// The manager's own share of the work. Drives and etcd answer within a tick of 10 ms.
#[test]
#[ignore = "a benchmark"]
fn the_map_of_a_whole_fleet() {
    let mut world = World::healthy(15, 300, 12);
    world.managers.truncate(1);
    for wave in 0..40 {
        let ask = |number| world.ask(0, create(&format!("v{number}"), 100 * SIZE, number));
        let calls: Vec<_> = (wave * 1000..(wave + 1) * 1000).map(ask).collect();
        calls.into_iter().for_each(|call| drop(world.answer_soon(call).unwrap()));
    }
    lose_etcd_and_managers(&mut world);
    let (began, clock) = (world.now, std::time::Instant::now());
    let done = rebuild(&mut world, 0, APPLY);
    let found = done.findings.unwrap();
    assert_eq!((done.state, found.drives, found.volumes), (State::Done, 3600, 40_000));
    let (groups, span) = (found.groups, world.now - began);
    println!("{groups} groups: {span:?} of virtual time, {:?} of real time", clock.elapsed());
}

#[test]
fn a_volume_that_was_left_out_survives_its_neighbours_deletes_and_a_later_rebuild_finds_it() {
    [true, false].into_iter().for_each(leave_out_a_volume);
}

#[test]
fn a_lost_catalog_block_is_kept_while_an_absent_copy_may_have_an_unclaimed_volumes_record() {
    let mut world = World::healthy(3, 3, 1);
    let volume = world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    // A fence exposes its only record as old, so it is left out.
    let claimed =
        Fence { holder: Holder::Gateway(Claim { generation: 1, start: 1 }), ..Fence::default() };
    world.catalogs.fences.entry(volume.groups[0]).or_default().insert(volume.id, claimed);
    world.servers[2].up = false;
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run(3);
    let GroupRecord { id: group, primary, .. } = world.groups()[0];
    let server = primary.0 as usize / 256;
    world.servers[server].bays[0].losses.push(Loss { group, volume: VolumeId::CATALOG, block: 0 });
    world.run(5);
    assert_eq!(world.servers[server].bays[0].losses.len(), 1);
}

#[test]
fn a_catalog_block_that_a_drive_fails_to_read_is_kept_while_a_volume_is_unclaimed() {
    let mut world = World::healthy(3, 3, 1);
    let volume = world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    let claimed =
        Fence { holder: Holder::Gateway(Claim { generation: 1, start: 1 }), ..Fence::default() };
    world.catalogs.fences.entry(volume.groups[0]).or_default().insert(volume.id, claimed);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run(30);
    let GroupRecord { id: group, primary, .. } = world.groups()[0];
    let server = primary.0 as usize / 256;
    world.servers[server].bays[0].losses.push(Loss { group, volume: VolumeId::CATALOG, block: 0 });
    for (failed_readers, left) in [(vec![primary], 1), (vec![], 0)] {
        world.servers[server].bays[0].failed_readers = failed_readers;
        world.run(5);
        assert_eq!(world.servers[server].bays[0].losses.len(), left);
    }
}

/// Either an old record of it is found, or none, with most drives absent.
fn leave_out_a_volume(has_old_record: bool) {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    let [before, lost, after] =
        ["before", "db", "after"].map(|it| world.volume(0, create(it, SIZE, 1)));
    let old_entries = world.catalogs.entries.clone();
    world.volume(0, attach("a", false));
    lose_etcd_and_managers(&mut world);
    let entries = &mut world.catalogs.entries;
    let away: Vec<_> = entries.extract_if(.., |it, _| it.1 == Subject::Volume(lost.id)).collect();
    if has_old_record {
        entries.extend(old_entries);
    }
    let claimed =
        Fence { holder: Holder::Gateway(Claim { generation: 1, start: 1 }), ..Fence::default() };
    world.catalogs.fences.entry(lost.groups[0]).or_default().insert(lost.id, claimed);
    world.servers[1..].iter_mut().for_each(|server| server.up = has_old_record);
    let found = rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
    assert!(found.findings.unwrap().unrecoverable[0].contains("its data"));
    world.servers.iter_mut().for_each(|server| server.up = true);
    world.run_until_healthy(10);

    for volume in [before, after] {
        world
            .call(
                0,
                Request::Delete { name: volume.name, id: Some(volume.id), with_snapshots: true },
            )
            .unwrap();
    }
    world.run(3);
    // A drive erases everything that lies in a gap.
    let fences = world.catalogs.fences.values().flat_map(|it| it.values());
    let gaps: Vec<_> = fences.filter_map(|fence| fence.holder.gap()).collect();
    assert!(!gaps.is_empty() && !gaps.iter().any(|gap| gap.contains(lost.id)), "{gaps:?}");

    lose_etcd_and_managers(&mut world);
    world.catalogs.entries.extend(away);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert_eq!(names(&mut world), ["db"]);
}

#[test]
fn a_revocation_that_one_rebuild_missed_is_found_by_the_next() {
    let mut world = World::healthy(3, 6, 2);
    let [first, second] = [1, 2].map(Serial);
    world.run(1);
    let before = world.catalogs.entries.clone();
    world.call(0, Request::Revoke { serials: vec![first] }).unwrap();
    lose_etcd_and_managers(&mut world);
    let away: Vec<_> =
        world.catalogs.entries.extract_if(.., |it, _| !before.contains_key(it)).collect();
    world.catalogs.deaf_groups.extend(away.iter().map(|((group, _), _)| group));
    assert_eq!(rebuild(&mut world, 0, APPLY).findings.unwrap().revoked_credentials, 0);
    world.call(0, Request::Revoke { serials: vec![second] }).unwrap();

    lose_etcd_and_managers(&mut world);
    world.catalogs.entries.extend(away);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert_eq!(world.managers[0].core.poll_revocations(), Some(&[first, second].into()));
}

/// The first revocation is never saved. The last manager knows of it, and is away for the rest.
#[test]
fn a_manager_that_missed_a_rebuild_spreads_a_new_list_of_revocations_that_is_no_longer() {
    let mut world = World::healthy(3, 3, 1);
    let [first, second] = [1, 2].map(Serial);
    world.catalogs.deaf_groups = world.groups().iter().map(|it| it.id).collect();
    world.call(0, Request::Revoke { serials: vec![first] }).unwrap_err();
    assert_eq!(world.managers[2].core.poll_revocations(), Some(&[first].into()));
    assert_eq!(world.managers[2].core.poll_revocations(), None);

    (world.etcd, world.managers[2].cut_from_etcd) = (Etcd::default(), true);
    world.managers[..2].fill_with(|| ManagerNode::new(world.now));
    world.run(10);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.catalogs.deaf_groups.clear();
    world.call(0, Request::Revoke { serials: vec![second] }).unwrap();
    assert_eq!(world.managers[2].core.poll_revocations(), None);
    world.managers[2].cut_from_etcd = false;
    world.run(70);
    assert_eq!(world.managers[2].core.poll_revocations(), Some(&[second].into()));
}

/// Its process let the call in, since it had not heard of the revocation.
#[test]
fn a_manager_that_catches_up_refuses_the_waiting_calls_of_a_revoked_credential() {
    let delete = Request::Delete { name: "db".into(), id: None, with_snapshots: true };
    for (request, revoked) in [(delete, Serial(1)), (create("new", SIZE, 2), Serial(2))] {
        let mut world = World::healthy(3, 3, 1);
        world.volume(0, create("db", SIZE, 1));
        world.managers[2].cut_from_etcd = true;
        world.call(0, Request::Revoke { serials: vec![revoked] }).unwrap();
        let (call, caller) = (
            u64::MAX,
            holdfast_manager::api::Caller { serials: [1, 2].map(Serial).into(), project: None },
        );
        world.managers[2].core.handle_call_by(world.now, call, request, None, Some(caller));
        world.managers[2].cut_from_etcd = false;
        let error = world.answer(call).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unauthorized, "{error}");
        world.run(5);
        world.volume(0, Request::Show { name: "db".into() });
        world.call(0, Request::Show { name: "new".into() }).unwrap_err();
    }
}

#[test]
fn groups_that_new_drives_founded_in_the_empty_etcd_do_not_displace_the_real_ones() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    world.servers.iter_mut().for_each(|server| server.up = false);
    world.servers.extend((3..6).map(|number| Server::new(number, number % 3, 1)));
    // The new groups have the old ones' numbers, but catalogs of their own.
    let old_entries = std::mem::take(&mut world.catalogs.entries);
    world.run_until_healthy(20);
    world.catalogs.entries = old_entries;
    // The old servers are heard, but what the managers tell them is of another map.
    world.servers.iter_mut().for_each(|server| server.up = true);
    world.run(3);
    let refusal = rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
    assert_eq!(refusal.state, State::Refused, "{:?}", world.groups());
    assert!(refusal.detail.contains("server0") && refusal.detail.contains("server3"));
    assert!(refusal.detail.contains("Stop the servers that have new drives"), "{}", refusal.detail);

    world.servers[3..].iter_mut().for_each(|server| server.up = false);
    world.run(5);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    let members = world.groups().into_iter().flat_map(|group| group.members);
    assert!(members.into_iter().all(|member| member.drive.0 < 3 * 256));
    assert_eq!(names(&mut world), ["db"]);
}

/// Two drives were away while the group was moved off all three, and still have their copies.
#[test]
fn a_group_that_has_moved_is_not_taken_for_two() {
    let mut world = World::healthy(3, 6, 1);
    world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    let mut routes = world.servers.iter().flat_map(|server| server.routes.values());
    let old = routes.find(|route| route.record.id.0 == 0).unwrap().clone();
    let mut moved = old.clone();
    moved.record.config += 20;
    (moved.record.standbys, moved.sites) = (Vec::new(), Vec::new());
    for member in &mut moved.record.members {
        let server = &world.servers[(member.drive.0 as usize / 256 + 3) % 6];
        member.drive = server.bays[0].drive;
        member.counted_since = Some(old.record.config + 10);
        let (drive, rack, shard) = (member.drive, member.rack, server.id);
        moved.sites.push(Site { drive, rack, shard, ..old.sites[0] });
    }
    moved.record.primary = moved.record.members[0].drive;
    for server in &mut world.servers {
        if moved.record.lists(server.bays[0].drive) {
            server.routes.insert(moved.record.id, moved.clone());
        }
    }
    let done = rebuild(&mut world, 0, APPLY);
    assert_eq!(done.state, State::Done, "{}", done.detail);
    assert_eq!(world.groups()[0].members, moved.record.members);
}

#[test]
fn a_rebuild_just_after_etcd_went_back_is_not_called_needless() {
    let mut world = World::healthy(3, 3, 1);
    let old = world.etcd.clone();
    world.volume(0, create("db", SIZE, 1));
    world.etcd = old;
    let call = world.ask(0, Request::RebuildMap(APPLY));
    let Ok(Response::MapRebuild(first)) = world.answer(call) else { panic!() };
    assert_eq!(first.state, State::Surveying);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert_eq!(names(&mut world), ["db"]);
}

/// The map is lost. Each server has one drive, and gets its own route of the first group.
fn part_ways(routes: impl Fn(&Route, [DriveId; 3]) -> [Route; 3]) -> World {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    let shared = world.servers[0].routes.values().next().unwrap().clone();
    let drives = [0, 1, 2].map(|server| world.servers[server].bays[0].drive);
    for (server, route) in world.servers.iter_mut().zip(routes(&shared, drives)) {
        server.routes.insert(route.record.id, route);
    }
    world
}

fn counting(route: &Route, counted: &[DriveId], witnesses: &[DriveId]) -> Route {
    let GroupRecord { id: group, config, .. } = route.record;
    let (primary, counted, witnesses) = (counted[0], counted.into(), witnesses.into());
    let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: true };
    Route { record: route.record.after(&proposal).unwrap(), ..route.clone() }
}

/// The first drive was dropped. An old map then raised its config, but never went on without the others.
#[test]
fn a_group_with_two_histories_gets_the_one_that_served() {
    let mut world = part_ways(|shared, [_, b, c]| {
        let (mut idle, served) = (shared.clone(), counting(shared, &[b, c], &[]));
        idle.record.config += 5;
        [idle, served.clone(), served]
    });
    let dropped = world.servers[0].bays[0].drive;
    let shared_config = world.servers[1].routes.values().next().unwrap().record.config - 1;
    world.catalogs.last_served.insert(dropped, shared_config);
    world.script.slow_catch_up = true;
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert!(!world.groups()[0].counts(dropped));
}

#[test]
fn a_group_with_two_histories_that_both_served_is_left_to_the_operator() {
    for (pairs_lead, survivors_lead) in [(0, 0), (3, 0), (0, 3)] {
        let mut world = part_ways(|shared, [a, b, c]| {
            let (mut grown, recruit) = (shared.clone(), DriveId(9999));
            let rack = shared.record.member(a).unwrap().rack;
            grown.record.members.push(Member::uncounted(recruit, rack));
            grown.sites.push(Site { drive: recruit, ..shared.sites[0] });
            let mut pair = counting(shared, &[a, b], &[]);
            let mut survivor = counting(&grown, &[c], &[recruit]);
            pair.record.config += pairs_lead;
            survivor.record.config += survivors_lead;
            [pair.clone(), pair, survivor]
        });
        let MapRebuild { state, detail, .. } =
            rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
        assert!(state == State::Refused && world.etcd.entries.is_empty(), "{state:?}");
        let named = ["g0 has one history", "server0:", "server1:", "server2:"];
        assert!(named.iter().all(|it| detail.contains(it)), "{detail}");

        world.servers[2].up = false;
        world.run(5);
        assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    }
}

/// The group's third copy went on with a recruit, which the rebuilt record does not name. That record's
/// config has overtaken theirs by the time that the recruit returns.
#[test]
fn the_return_of_a_drive_that_only_a_missed_history_names_calls_for_another_rebuild() {
    // The groups share no drive, so no other is in doubt.
    let mut world = World::new(9, 9, 1);
    let config = holdfast_manager::Config { groups_per_drive: 1, ..Default::default() };
    world.managers.fill_with(|| ManagerNode::with(world.now, config.clone()));
    world.run_until_healthy(20);
    world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    let server_of = |drive: DriveId| drive.0 as usize / 256;
    let shared = world.servers[0].groups_on(DriveId(0)).next().unwrap().clone();
    let GroupRecord { id, members, .. } = &shared.record;
    let [a, b, c] = [0, 1, 2].map(|it| members[it].drive);
    let drives = world.servers.iter().map(|server| server.bays[0].drive);
    let recruit = drives.into_iter().find(|&it| !shared.record.lists(it)).unwrap();
    let (mut grown, shard) = (shared.clone(), world.servers[server_of(recruit)].id);
    grown.record.members.push(Member::uncounted(recruit, members[0].rack));
    grown.sites.push(Site { drive: recruit, shard, ..shared.sites[0] });
    let served = counting(&grown, &[c, recruit], &[]);
    for drive in [c, recruit] {
        world.servers[server_of(drive)].routes.insert(*id, served.clone());
    }
    world.servers[server_of(a)].routes.get_mut(id).unwrap().record.config += 5;
    world.catalogs.last_served.insert(a, shared.record.config);
    set_up(&mut world, |server| ![b, c, recruit].map(server_of).contains(&server));
    let accepting = RebuildMap { accept_missing: true, ..APPLY };
    assert_eq!(rebuild(&mut world, 0, accepting).state, State::Done);

    world.servers[server_of(recruit)].up = true;
    world.run(5);
    assert_says(&world.status(0), "Run `holdfast map rebuild` again");
}

/// A rebuilt map is written in batches, and these volumes have enough keys for several.
#[test]
fn every_volume_with_snapshots_can_be_changed_after_a_rebuild() {
    let mut world = World::healthy(3, 6, 2);
    let mut volumes = Vec::new();
    for number in 0..120 {
        let volume = format!("db{number}");
        world.volume(0, create(&volume, SIZE, number));
        // With a page of snapshots it has two keys. A few have one, so that pairs start anywhere.
        if number % 40 != 0 {
            let snapshot = SnapshotName { volume: volume.clone(), name: "s".into() };
            world
                .call(
                    0,
                    Request::CreateSnapshot {
                        snapshot,
                        owners: [].into(),
                        token: None,
                        unix_time: 0,
                    },
                )
                .unwrap();
        }
        volumes.push(volume);
    }
    lose_etcd_and_managers(&mut world);
    assert_eq!(rebuild(&mut world, 1, APPLY).state, State::Done);
    world.run_until_healthy(10);
    for name in volumes {
        let resized = world.volume(0, Request::Resize { name, size_bytes: 2 * SIZE });
        assert_eq!(resized.size_bytes, 2 * SIZE);
    }
}

#[test]
fn the_drain_of_a_drive_whose_record_is_lost_is_forgotten() {
    let mut world = World::healthy(3, 4, 1);
    let place = Place { kind: PlaceKind::Drive, name: "server3:slot0".into() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(60);
    lose_etcd_and_managers(&mut world);
    world.servers[3].up = false;
    let is_its = |bytes: &[u8]| bytes.windows(7).any(|it| it == b"server3");
    world.catalogs.entries.retain(|_, entry| !is_its(&entry.bytes));
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run_until_healthy(10);
    assert_eq!(world.status(0).drains.len(), 0);
}

/// Each of three racks gets a second server, whose drive is so large that it takes all the new groups.
pub fn grow(world: &mut World) {
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let before = world.groups().len();
    world.servers.extend((3..6).map(|number| Server::new(number, number % 3, 1)));
    world.servers[3..].iter_mut().for_each(|server| server.bays[0].blocks = 100 * DRIVE_BLOCKS);
    world.run(20);
    let (groups, is_new) = (world.groups(), |member: &Member| member.drive.0 >= 3 * 256);
    assert!(
        groups.len() > before && groups[before..].iter().all(|it| it.members.iter().all(is_new))
    );
}

/// The old servers hold every group that they know a copy of. Two may have been left behind by the
/// other four, and all three lack the volumes that lie wholly in the new groups.
#[test]
fn the_old_servers_of_a_cluster_that_has_grown_cannot_rebuild_its_map() {
    for running in [2, 3] {
        let mut world = World::healthy(3, 3, 1);
        world.volume(0, create("db", SIZE, 1));
        grow(&mut world);
        lose_etcd_and_managers(&mut world);
        set_up(&mut world, |server| server < running);
        let MapRebuild { state, findings, .. } = rebuild(&mut world, 0, APPLY);
        assert!(state == State::Refused && world.etcd.entries.is_empty(), "{state:?}");
        assert!(findings.unwrap().needed_drives.iter().any(|it| it.server == "server5"));

        set_up(&mut world, |server| server % 3 != 2);
        assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
        assert_eq!(names(&mut world), ["db"]);
    }
}

/// The old servers and some empty ones are a read quorum, and hold no copy of the new groups.
#[test]
fn a_group_that_was_given_up_whole_is_not_taken_for_two_when_its_drives_return() {
    let mut world = World::new(9, 9, 1);
    let config = holdfast_manager::Config { groups_per_drive: 1, ..Default::default() };
    world.managers.fill_with(|| ManagerNode::with(world.now, config.clone()));
    world.run_until_healthy(20);
    world.volume(0, create("db", SIZE, 1));
    let lost = world.groups().remove(0);
    let away = Vec::from_iter(lost.counted().map(|drive| drive.0 as usize / 256));
    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |server| !away.contains(&server));
    let accepting = RebuildMap { accept_missing: true, ..APPLY };
    assert_eq!(rebuild(&mut world, 0, accepting).state, State::Done);
    world.run(5);
    world.call(0, Request::AcceptLoss(accept(&[lost.id]))).unwrap();
    world.run(5);
    let history_from = world.groups()[0].history_from;

    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |_| true);
    let again = rebuild(&mut world, 0, APPLY);
    assert_eq!(again.state, State::Done, "{}", again.detail);
    assert_eq!(world.groups()[0].history_from, history_from);
}

#[test]
fn a_read_quorum_does_not_overlook_groups_that_lie_wholly_on_the_others() {
    let mut world = World::healthy(3, 3, 1);
    grow(&mut world);
    world.servers.extend((6..9).map(|number| Server::new(number, number % 3, 1)));
    world.servers[6..].iter_mut().for_each(|server| server.bays[0].blocks = 1);
    world.run(2);
    // So that the catalogs of the old groups show who has a vote.
    let (old, entries) = (GroupId(0), world.catalogs.entries.clone().into_values());
    for entry in entries {
        let known = world.catalogs.entries.entry((old, entry.subject)).or_insert(entry.clone());
        *known = if known.version < entry.version { entry } else { known.clone() };
    }
    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |server| !(3..6).contains(&server));
    let MapRebuild { state, findings, .. } = rebuild(&mut world, 0, APPLY);
    assert_eq!(state, State::Refused);
    assert!(!findings.unwrap().doubts.iter().any(|it| it.contains("votes")));
}

/// As after an operator has confirmed an old map, and changed the volume under it.
#[test]
fn an_entry_that_fits_the_fences_is_preferred_to_a_higher_one_that_does_not() {
    let mut world = World::healthy(3, 6, 2);
    start(&mut world, 0, "a", 1);
    let volume = world.volume(0, create("db", SIZE, 1));
    let of_volume = |world: &World| {
        let mut entries = world.catalogs.entries.clone().into_iter();
        entries.find(|(key, _)| key.1 == Subject::Volume(volume.id)).unwrap()
    };
    let (place, mut stale) = of_volume(&world);
    world.volume(0, attach("a", false));
    lose_etcd_and_managers(&mut world);
    stale.version = of_volume(&world).1.version + 10;
    world.catalogs.entries.insert(place, stale);
    let claimed =
        Fence { holder: Holder::Gateway(Claim { generation: 1, start: 1 }), ..Fence::default() };
    world.catalogs.fences.entry(volume.groups[0]).or_default().insert(volume.id, claimed);

    let found = rebuild(&mut world, 0, APPLY).findings.unwrap();
    assert!(found.unrecoverable[0].contains("also changed under an old map"), "{found:?}");
    assert_eq!(world.volume(0, Request::Show { name: "db".into() }).generation, 1);
}

/// Every group has one whole copy, which is an image from before the last change, and a witness.
#[test]
fn the_catalog_of_a_witness_is_read_beside_a_voter_that_is_behind_it() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", SIZE, 1));
    let [voter, witness] = [0, 1].map(|server| world.servers[server].bays[0].drive);
    world.catalogs.images.insert(voter, world.catalogs.entries.clone());
    world.volume(0, Request::Resize { name: "db".into(), size_bytes: 2 * SIZE });
    lose_etcd_and_managers(&mut world);
    for route in world.servers.iter_mut().flat_map(|server| server.routes.values_mut()) {
        *route = counting(route, &[voter], &[witness]);
    }
    let found = rebuild(&mut world, 0, RebuildMap::default()).findings.unwrap();
    assert_eq!((found.first_volumes[0].size_bytes, found.doubts), (2 * SIZE, Vec::new()));
}

#[test]
fn a_gateways_bare_word_does_not_number_the_rebuilt_map() {
    for revision in [1 << 57, u64::MAX - (1 << 32) - 300, u64::MAX] {
        let mut world = World::healthy(3, 3, 1);
        start(&mut world, 0, "a", 1);
        lose_etcd_and_managers(&mut world);
        let mut state = step(&mut world, 0, APPLY).state;
        while matches!(state, State::Surveying | State::Writing) {
            let report = LaneReport { revision, ..LaneReport::default() };
            world.tell(0, Endpoint::Lane(lane("a")), ToManager::LaneReport(report));
            world.tick();
            state = world.managers[0].core.map_rebuild().state;
        }
        assert_eq!(state, State::Done);
        assert!(world.status(0).revision < 1 << 33);
    }
}

#[test]
fn a_lost_catalog_block_is_reported_and_given_up_only_once_its_records_are_saved_again() {
    let mut world = World::healthy(3, 3, 1);
    let volume = world.volume(0, create("db", SIZE, 1));
    world.run(2);
    world.catalogs.entries.retain(|key, _| key.1 != Subject::Volume(volume.id));
    world.catalogs.deaf_groups.extend(&volume.groups);
    let GroupRecord { id: group, primary, .. } = world.groups()[0];
    let server = primary.0 as usize / 256;
    world.servers[server].bays[0].losses.push(Loss { group, volume: VolumeId::CATALOG, block: 0 });
    world.run(5);
    assert_says(&world.status(0), "A block of the catalog of group g0");

    world.catalogs.deaf_groups.clear();
    world.run(5);
    assert_eq!(world.servers[server].bays[0].losses, []);
    lose_etcd_and_managers(&mut world);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert_eq!(names(&mut world), ["db"]);
}

/// A group is founded just as etcd is lost, and only a standby hears of it.
fn with_a_route_that_no_drive_holds() -> World {
    let mut world = World::healthy(3, 4, 1);
    world.script.standbys_report = true;
    world.volume(0, create("db", SIZE, 1));
    world.run(2);
    let (id, standby) = (GroupId(world.groups().len() as u32), world.servers[3].bays[0].drive);
    let mut routes = world.servers[3].routes.values();
    let mut route = routes.find(|it| it.record.standbys.contains(&standby)).unwrap().clone();
    route.record.id = id;
    world.servers[3].routes.insert(id, route);
    // The managers refuse the map for that reason, and keep it in mind whatever etcd holds later.
    world.run(2);
    assert_says(&world.status(0), "but etcd has 0");
    world
}

#[test]
fn managers_accept_a_rebuilt_map_without_a_group_that_only_a_standby_had_heard_of() {
    let mut world = with_a_route_that_no_drive_holds();
    world.servers[3].routes.pop_last();
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.run(2);
    (0..3).for_each(|manager| assert!(world.status(manager).map_current));
}

#[test]
fn a_rebuild_whose_map_is_refused_does_not_report_success() {
    let mut world = with_a_route_that_no_drive_holds();
    let mut state = step(&mut world, 0, APPLY).state;
    while matches!(state, State::Surveying | State::Writing) {
        // The drives never confirm it.
        world.script.nobody_reports |= world.etcd.entries.contains_key("holdfast/horizon");
        world.managers[0].cut_from_etcd |=
            world.managers[0].core.map_rebuild().detail.contains("loading");
        world.tick();
        state = world.managers[0].core.map_rebuild().state;
    }
    assert_eq!(state, State::Interrupted);
}

/// The operator agrees to go on without one drive of a group. Then another stops, or the same request
/// arrives again after the next loss of etcd.
#[test]
fn a_rebuild_accepts_only_the_doubts_that_were_agreed_to() {
    let mut world = World::healthy(3, 6, 1);
    world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |server| server < 3);
    let accepting = RebuildMap { accept_missing: true, ..APPLY };
    let shown = rebuild(&mut world, 0, RebuildMap { apply: false, ..accepting }).findings.unwrap();
    let agreed = RebuildMap { agreed: Some(shown.digest), ..accepting };
    set_up(&mut world, |server| server < 2);
    world.run(6);
    assert_eq!(rebuild(&mut world, 0, agreed).state, State::Refused);

    set_up(&mut world, |server| server < 3);
    assert_eq!(rebuild(&mut world, 0, agreed).state, State::Done);
    set_up(&mut world, |_| true);
    world.run_until_healthy(20);
    lose_etcd_and_managers(&mut world);
    set_up(&mut world, |server| server < 3);
    assert_eq!(rebuild(&mut world, 0, agreed).state, State::Refused);
}

/// Only the drives that were away have the last change to the volume.
#[test]
fn a_rebuild_that_went_on_without_drives_is_done_again_when_they_return() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", SIZE, 1));
    let old_entries = world.catalogs.entries.clone();
    world.volume(0, Request::Resize { name: "db".into(), size_bytes: 2 * SIZE });
    lose_etcd_and_managers(&mut world);
    let away = std::mem::replace(&mut world.catalogs.entries, old_entries);
    set_up(&mut world, |server| server == 0);
    let done = rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
    assert_eq!(done.state, State::Done);

    world.catalogs.deaf_groups.extend(world.groups().iter().map(|group| group.id));
    world.catalogs.entries = away;
    set_up(&mut world, |_| true);
    world.run(3);
    assert_says(&world.status(0), "Run `holdfast map rebuild` again");
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    assert_eq!(world.volume(0, Request::Show { name: "db".into() }).size_bytes, 2 * SIZE);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::NotNeeded);
}

/// The first etcd's revision is far ahead, and it is lost before any drive has heard of its new map.
#[test]
fn a_rebuilt_map_does_not_cover_the_changes_made_after_another_rebuild() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", SIZE, 1));
    lose_etcd_and_managers(&mut world);
    for value in 0..1000u16 {
        let writes = vec![Change { key: "other".into(), value: Some(value.to_le_bytes().into()) }];
        world.etcd.transact(&[Swap { guards: Vec::new(), writes }]);
    }
    let known = Vec::from_iter(world.servers.iter().map(|it| it.bays[0].map_versions));
    while !world.etcd.entries.contains_key("holdfast/horizon") {
        step(&mut world, 0, APPLY);
    }
    // The power fails before they have saved its embargo.
    world.servers.iter_mut().zip(known).for_each(|(it, known)| it.bays[0].map_versions = known);
    let first = std::mem::take(&mut world.etcd);
    restart_managers(&mut world);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.volume(0, Request::Resize { name: "db".into(), size_bytes: 2 * SIZE });

    world.etcd = first;
    restart_managers(&mut world);
    world.run(3);
    assert_says(&world.status(0), "the map has gone backwards");
}

/// The drives that were away have the last resize. Gives the size after they have returned and the
/// rebuild has been done again.
fn size_after_a_second_rebuild(groups_save_meanwhile: bool) -> u64 {
    let mut world = World::healthy(3, 3, 1);
    let groups = world.volume(0, create("db", SIZE, 1)).groups;
    let old_entries = world.catalogs.entries.clone();
    world.volume(0, Request::Resize { name: "db".into(), size_bytes: 2 * SIZE });
    lose_etcd_and_managers(&mut world);
    let away = std::mem::replace(&mut world.catalogs.entries, old_entries);
    world.catalogs.deaf_groups.extend(groups.iter().filter(|_| !groups_save_meanwhile));
    set_up(&mut world, |server| server == 0);
    let done = rebuild(&mut world, 0, RebuildMap { accept_missing: true, ..APPLY });
    assert_eq!(done.state, State::Done);

    // One group goes on from the copies that return, and the others from the one that stayed.
    world.run(10);
    world.catalogs.deaf_groups.insert(groups[0]);
    world.catalogs.entries.extend(away.into_iter().filter(|((group, _), _)| *group == groups[0]));
    set_up(&mut world, |_| true);
    world.run(10);
    assert_says(&world.status(0), "Run `holdfast map rebuild` again");
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
    world.volume(0, Request::Show { name: "db".into() }).size_bytes
}

/// The first rebuild saves the older record again, with a version above that of the one that returns.
#[test]
fn a_newer_record_that_returns_wins_over_the_rebuilt_one() {
    assert_eq!(size_after_a_second_rebuild(false), 2 * SIZE);
    assert!(size_after_a_second_rebuild(true) == 2 * SIZE, "a resize that succeeded is undone");
}

#[test]
fn an_entry_that_names_a_group_far_beyond_any_that_was_founded_is_refused() {
    let mut world = World::healthy(3, 3, 1);
    let groups = world.volume(0, create("db", SIZE, 1)).groups;
    lose_etcd_and_managers(&mut world);
    let listed = Vec::from_iter(groups.iter().map(|it| it.0 as u8));
    for entry in world.catalogs.entries.values_mut() {
        if let Some(at) = entry.bytes.windows(listed.len()).position(|it| it == listed) {
            let group_16384 = [0x80, 0x80, 0x01];
            entry.bytes =
                [&entry.bytes[..at], &group_16384, &entry.bytes[at + 1..]].concat().into();
        }
    }
    let outcome = format!("{:?}", rebuild(&mut world, 0, APPLY));
    assert!(
        outcome.contains("cannot have been founded") && world.etcd.entries.is_empty(),
        "{outcome}"
    );
}
