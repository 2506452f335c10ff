//! A drive that may hold the last good copy of a block stays in its group's record.

use holdfast_block::{DriveId, Epoch, GroupId, Version};
use holdfast_manager::api::{AcceptLoss, Place, PlaceKind, Request, Response};
use holdfast_map::{Endpoint, Overruled, Proposal};
use holdfast_wire::control::{CopyState, DriveState, Headroom, LayerMerge, Loss};

use crate::server::{Bay, proposing};
use crate::snapshots::{clone, delete, run, take, world_with};
use crate::world::{GRACE_S, World, assert_notes, assert_says, create};

/// The first server has been rebuilt elsewhere, but the new copies lack a block that it may have.
fn missing_a_block() -> (World, DriveId) {
    let mut world = World::healthy(4, 8, 1);
    let (volume, drive) =
        (world.volume(0, create("db", 1 << 30, 1)).id, world.servers[0].bays[0].drive);
    let group = world.groups().into_iter().find(|it| it.member(drive).is_some()).unwrap().id;
    world.servers[1].bays[0].losses.push(Loss { group, volume, block: 3 });
    (world.servers[0].up, world.script.needs) = (false, vec![drive]);
    let load = world.load(drive);
    world.run(GRACE_S + 20);
    assert!(world.groups().iter().all(|group| group.counted().count() == 3));
    assert_eq!(world.load(drive), load);
    (world, drive)
}

/// The removal must be refused until it is told to give blocks up.
fn give_up(world: &mut World, place: Place) {
    let remove = |give_up_blocks| Request::Remove { place: place.clone(), give_up_blocks };
    let refusal = world.call(0, remove(false)).unwrap_err();
    assert!(refusal.message.contains("blocks that the others lack"), "{refusal}");
    world.call(0, remove(true)).unwrap();
}

#[test]
fn an_old_copy_is_kept_until_it_has_been_asked_for_a_lost_block() {
    let (mut world, drive) = missing_a_block();
    let status = world.status(0);
    assert_says(&status, "An old copy is kept");
    assert_says(&status, "a drive that is away may have it");
    assert!(status.problems.iter().all(|problem| !problem.remedy.contains("backup")));
    world.script.needs.clear();
    world.run_until_healthy(10);
    assert_eq!(world.load(drive), 0);
}

#[test]
fn nobody_is_told_to_overwrite_a_block_that_a_running_drive_has_not_been_asked_for() {
    let mut world = World::healthy(4, 8, 1);
    let (volume, drive) =
        (world.volume(0, create("db", 1 << 30, 1)).id, world.servers[0].bays[0].drive);
    let holder = world.servers[1].bays[0].drive;
    let group = world.groups().into_iter().find(|it| it.counts(holder)).unwrap().id;
    world.servers[1].bays[0].losses.push(Loss { group, volume, block: 3 });
    world.script.needs = vec![drive];
    world.run(3);
    let status = world.status(0);
    assert_says(&status, "not every drive has been asked");
    assert!(status.problems.iter().all(|problem| !problem.remedy.contains("backup")));
    world.script.needs.clear();
    world.run(3);
    assert_says(&world.status(0), "has no good copy");
}

/// The guest has written there since, and reads that well.
#[test]
fn nobody_is_told_to_overwrite_a_block_that_may_be_lost_only_in_a_snapshot() {
    let mut world = World::healthy(4, 8, 1);
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    let holder = world.servers[1].bays[0].drive;
    let group = world.groups().into_iter().find(|it| it.counts(holder)).unwrap().id;
    world.servers[1].bays[0].losses.push(Loss { group, volume, block: 3 });
    let is_unconditional = |world: &mut World| {
        world.run(3);
        let status = world.status(0);
        assert_says(&status, "has no good copy");
        status.problems.iter().any(|it| it.remedy.contains("Write there again"))
    };
    assert!(is_unconditional(&mut world));
    world.call(0, crate::snapshots::take("db@old")).unwrap();
    assert!(!is_unconditional(&mut world), "good data is to be replaced from a backup");
}

#[test]
fn nobody_is_told_to_overwrite_a_block_that_cannot_be_read_only_in_a_snapshot() {
    let mut world = World::healthy(4, 8, 1);
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    world.call(0, take("db@old")).unwrap();
    let holder = world.servers[1].bays[0].drive;
    let group = world.groups().into_iter().find(|it| it.counts(holder)).unwrap().id;
    world.servers[1].bays[0].losses.push(Loss { group, volume, block: 3 });
    world.servers[1].bays[0].failed_readers = vec![holder];
    world.run(3);
    let status = world.status(0);
    assert_says(&status, "whose reads fail");
    let mut advice = status.problems.iter().filter(|it| it.remedy.contains("backup"));
    assert!(advice.all(|it| it.remedy.contains("So read there")));
}

#[test]
fn an_old_copy_is_given_up_by_its_removal_and_not_by_a_drain() {
    let (mut world, drive) = missing_a_block();
    let place = Place { kind: PlaceKind::Server, name: "server0".to_owned() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.run(20);
    assert!(world.load(drive) > 0);
    assert_eq!(world.status(0).drains[0].copies_left, 0);
    give_up(&mut world, place);
    world.run_until_healthy(10);
    assert_eq!(world.load(drive), 0);
}

#[test]
fn an_old_copy_is_not_given_up_because_another_drive_has_its_name() {
    let (mut world, drive) = missing_a_block();
    let load = world.load(drive);
    (world.servers[0].up, world.servers[0].bays[0]) = (true, Bay::blank(DriveId(99)));
    world.run(2 * GRACE_S);
    assert_eq!(world.load(drive), load, "it may be late, and missing from its server's list");
    assert_says(&world.status(0), "--give-up-blocks");
    let place = Place { kind: PlaceKind::Drive, name: drive.to_string() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.run(5);
    give_up(&mut world, place);
    world.run_until_healthy(30);
    assert_eq!(world.load(drive), 0);
}

#[test]
fn an_old_copy_is_not_given_up_because_its_drive_fails_in_its_recovery() {
    let (mut world, drive) = missing_a_block();
    let load = world.load(drive);
    world.servers[0].up = true;
    let bay = &mut world.servers[0].bays[0];
    (bay.state, bay.is_open) = (DriveState::Failed("its reads fail".into()), false);
    world.run(20);
    assert_eq!(world.load(drive), load, "a restart may cure it");
    assert!(world.status(0).problems.iter().all(|problem| !problem.remedy.contains("backup")));
}

/// The third copy of the first group is dropped, and then says that it has writes which the group lacks.
fn find_the_group_behind(world: &mut World) -> (DriveId, u32) {
    let group = world.groups().remove(0);
    let (counted, witnesses) = (group.counted().take(2).collect(), vec![group.standbys[0]]);
    let (config, primary, ahead) = (group.config, group.primary, group.members[2].drive);
    let drop = Proposal { group: group.id, config, primary, counted, witnesses, close_vote: true };
    (world.script.slow_catch_up, world.script.uncounted_say) = (true, Some(CopyState::LeftAlone));
    let shard = world.servers.iter().find(|it| it.bays[0].drive == primary).unwrap().id;
    world.tell(0, Endpoint::Shard(shard), proposing(vec![drop]));
    world.run(3);
    (ahead, config)
}

#[test]
fn a_copy_that_finds_its_group_behind_is_named_before_it_is_rebuilt_elsewhere() {
    let mut world = World::healthy(4, 8, 1);
    let (ahead, config) = find_the_group_behind(&mut world);
    let group = world.groups().remove(0);
    assert!(group.has_overruled(ahead, Epoch { config, round: 1 }.at(1), 1), "{group:?}");
}

#[test]
fn a_returning_copy_that_names_a_lost_write_stops_its_group_until_an_operator_chooses() {
    for discard_newer in [false, true] {
        let mut world = World::healthy(4, 8, 1);
        let group = world.groups().remove(0);
        let write = Epoch { config: group.config, round: 1 }.at(1);
        world.script.written_in.insert(group.id, group.config);
        world.servers.iter_mut().for_each(|it| it.bays[0].marks.raise(&group, write));
        let (ahead, _) = find_the_group_behind(&mut world);
        assert_eq!(world.groups()[0].behind, Some(write));

        let stall = holdfast_wire::control::Stall::BehindGateway { saved: write, holder: None };
        world.script.primaries_say = Some(CopyState::Stalled(stall));
        world.run(3);
        assert_says(&world.status(0), "which a copy that was away has");
        let (groups, keep_old_data) = (vec![group.id], !discard_newer);
        let choice = AcceptLoss { groups, discard_newer, keep_old_data, ..AcceptLoss::default() };
        world.call(0, Request::AcceptLoss(choice)).unwrap();
        let group = world.groups().remove(0);
        assert_eq!((group.counts(ahead), group.lost.is_some()), (keep_old_data, keep_old_data));
    }
}

#[test]
fn such_a_copy_stays_a_member_if_the_record_has_no_room_for_its_name() {
    let mut world = World::healthy(4, 8, 1);
    let mut group = world.groups().remove(0);
    let others = Vec::from_iter((0..Overruled::MOST as u64).map(|it| DriveId(90_000 + it)));
    group.config += 1;
    assert!(group.overrule(&others, Version::ZERO));
    world.put_group(&group);
    world.run(2);
    let (ahead, _) = find_the_group_behind(&mut world);

    let mut group = world.groups().remove(0);
    group.config += 1;
    group.members.truncate(4);
    group.members[3].counted_since = Some(group.config);
    assert_eq!(group.counted().count(), 3);
    world.put_group(&group);
    world.run(20);
    assert!(world.groups()[0].member(ahead).is_some(), "it would erase its newer writes");
}

/// A group that has a merge to do drops a copy, and names a witness. Gives that copy's server.
fn drop_a_copy_before_a_merge(world: &mut World) -> (GroupId, usize) {
    let id = world.volume(0, create("db", 1 << 30, 1)).groups[0];
    (world.script.merges_wait, world.script.slow_catch_up) = (true, true);
    run(world, [take("db@a"), take("db@b"), delete("db@a")]);
    let group = world.groups().remove(id.0 as usize);
    let (counted, witnesses) = (group.counted().take(2).collect(), vec![group.standbys[0]]);
    let (config, primary, old) = (group.config, group.primary, group.members[2].drive);
    let drop = Proposal { group: id, config, primary, counted, witnesses, close_vote: true };
    let server_of = |drive| world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap();
    let (shard, away) = (world.servers[server_of(primary)].id, server_of(old));
    world.tell(0, Endpoint::Shard(shard), proposing(vec![drop]));
    (id, away)
}

/// A restart may cure it, and it could then restore the group together with the witness.
#[test]
fn merges_wait_for_a_drive_that_has_failed_in_its_recovery_while_its_copy_is_rebuilt() {
    let mut world = World::healthy(4, 8, 1);
    let (id, failed) = drop_a_copy_before_a_merge(&mut world);
    let bay = &mut world.servers[failed].bays[0];
    (bay.state, bay.is_open) = (DriveState::Failed("its reads fail".into()), false);
    world.run(GRACE_S + 20);
    let record = world.groups().remove(id.0 as usize);
    assert!(record.members.len() == 4 && !record.may_merge(), "{record:?}");
}

#[test]
fn merges_wait_for_an_old_copy_until_it_is_given_up() {
    let mut world = World::healthy(4, 8, 1);
    let (id, away) = drop_a_copy_before_a_merge(&mut world);
    let record = |world: &World| world.groups().remove(id.0 as usize);
    world.servers[away].up = false;
    world.run(GRACE_S + 20);
    assert!(!record(&world).may_merge());

    let place = Place { kind: PlaceKind::Server, name: format!("server{away}") };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(10);
    assert!(!record(&world).witnesses.is_empty() && record(&world).may_merge());
}

#[test]
fn a_record_that_is_full_of_kept_copies_gives_up_one_that_is_drained() {
    let mut world = World::healthy(5, 20, 1);
    world.script.needs = world.servers.iter().flat_map(|server| server.working()).collect();
    let first = |world: &World| world.groups().remove(0);
    let mut dead = Vec::new();
    for _ in 0..4 {
        let drive = first(&world).counted().last().unwrap();
        dead.push(world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap());
        world.servers[*dead.last().unwrap()].up = false;
        world.run(GRACE_S + 20);
    }
    assert_eq!((first(&world).members.len(), first(&world).counted().count()), (6, 2));
    let place = Place { kind: PlaceKind::Server, name: format!("server{}", dead[0]) };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(20);
    assert_eq!(first(&world).counted().count(), 3);
}

#[test]
fn a_standby_that_was_a_witness_stays_listed_until_three_copies_serve() {
    let mut world = World::healthy(3, 9, 1);
    world.script.slow_catch_up = true;
    let server_of = |world: &World, drive| {
        world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap()
    };
    let first = |world: &World| world.groups().remove(0);
    let (witness, absent) = (first(&world).standbys[0], first(&world).members[2].drive);
    let server = server_of(&world, witness);
    for witnesses in [vec![witness], Vec::new()] {
        let (config, primary) = (first(&world).config, first(&world).primary);
        let counted = first(&world).counted().filter(|&it| it != absent).collect();
        let proposal =
            Proposal { group: GroupId(0), config, primary, counted, witnesses, close_vote: true };
        world.tell(0, Endpoint::Shard(world.servers[0].id), proposing(vec![proposal]));
        world.run(2);
    }
    assert!(first(&world).may_hold_blocks(witness) && !first(&world).is_witness(witness));
    let place = Place { kind: PlaceKind::Server, name: format!("server{server}") };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(60);
    assert!(first(&world).lists(witness));
    world.script.slow_catch_up = false;
    world.run(120);
    assert!(!first(&world).lists(witness));
}

#[test]
fn damage_that_awaits_its_repair_is_not_called_a_loss() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[2].bays[0].awaits_repair = true;
    let status = world.status(0);
    assert_says(&status, "not repaired yet");
    assert_eq!(status.drives_awaiting_repair, [world.servers[2].bays[0].drive]);
    assert_eq!(status.lost_blocks, []);
}

/// The first server is dark, and its copy of this group has been rebuilt elsewhere and unlisted.
fn let_go_while_dark() -> (World, DriveId, GroupId) {
    let mut world = World::healthy(4, 8, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let drive = world.servers[0].bays[0].drive;
    let group = world.groups().into_iter().find(|it| it.member(drive).is_some()).unwrap().id;
    world.servers[0].bays[0].kept.insert(group);
    world.servers[0].up = false;
    world.run(GRACE_S + 20);
    assert!(!world.groups()[group.0 as usize].lists(drive));
    (world, drive, group)
}

fn servers_counted_in(world: &World, group: GroupId) -> Vec<usize> {
    let record = world.groups().remove(group.0 as usize);
    (0..world.servers.len()).filter(|&it| record.counts(world.servers[it].bays[0].drive)).collect()
}

#[test]
fn a_drive_that_was_let_go_while_dark_is_released_only_once_three_copies_serve() {
    let (mut world, _, group) = let_go_while_dark();
    let away = servers_counted_in(&world, group)[0];
    world.servers[away].up = false;
    world.run(5);
    world.servers[0].up = true;
    world.run(5);
    assert!(world.servers[0].bays[0].kept.contains(&group));
    world.servers[away].up = true;
    world.run(5);
    assert!(world.servers[0].bays[0].kept.is_empty());
}

#[test]
fn a_drive_that_was_let_go_is_not_called_spare_while_its_groups_copies_are_away() {
    let (mut world, _, group) = let_go_while_dark();
    let place = Place { kind: PlaceKind::Server, name: "server0".to_owned() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(5);
    assert!(!world.status(0).drains[0].may_have_lost_blocks);
    for server in servers_counted_in(&world, group) {
        world.servers[server].up = false;
    }
    world.run(5);
    assert!(world.status(0).drains[0].may_have_lost_blocks);

    for server in servers_counted_in(&world, group) {
        (world.servers[server].up, world.servers[server].bays[0].has_unlisted_damage) =
            (true, true);
    }
    world.run(5);
    assert!(world.status(0).drains[0].may_have_lost_blocks, "they have yet to list what they lack");
}

#[test]
fn a_copy_that_was_let_go_is_released_only_once_another_has_been_read_in_full() {
    let (mut world, _, group) = let_go_while_dark();
    (world.servers[0].up, world.script.slow_verification) = (true, true);
    world.run(20);
    assert!(world.servers[0].bays[0].kept.contains(&group));
    let status = world.status(0);
    assert!(status.healthy && status.notes.iter().any(|it| it.contains("read in full: 1.")));
    world.script.slow_verification = false;
    world.run(3);
    assert!(world.servers[0].bays[0].kept.is_empty());
}

/// Where one block has been lost on three drives, others may have been too.
#[test]
fn an_old_copy_that_has_been_asked_for_a_block_stays_until_another_has_been_read_in_full() {
    let (mut world, _) = missing_a_block();
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let members = |world: &World| Vec::from_iter(world.groups().iter().map(|it| it.members.len()));
    let before = members(&world);
    (world.servers[0].up, world.script.slow_verification) = (true, true);
    world.run(5);
    world.script.needs.clear();
    world.run(20);
    assert_eq!(members(&world), before);
    world.script.slow_verification = false;
    world.run_until_healthy(10);
}

/// One manager takes the drive for dark, and the others hear it.
#[test]
fn a_copy_that_was_unlisted_as_dark_is_not_released_with_that_change() {
    let (mut world, drive) = missing_a_block();
    let group = world.groups().into_iter().find(|it| it.member(drive).is_some()).unwrap().id;
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    (world.script.slow_verification, world.script.slow_catch_up) = (true, true);
    world.managers[0].deaf_to.insert(0);
    world.servers[0].up = true;
    world.servers[0].bays[0].kept.insert(group);
    world.run(5);
    world.script.needs.clear();
    world.servers[1].bays[0].losses.clear();
    world.run(20);
    assert!(!world.groups()[group.0 as usize].lists(drive));
    assert!(world.servers[0].bays[0].kept.contains(&group));
}

#[test]
fn the_source_of_a_move_stays_until_another_copy_has_been_read_in_full() {
    let mut world = World::healthy(4, 8, 1);
    world.script.slow_verification = true;
    let drive = world.servers[0].bays[0].drive;
    let (load, place) =
        (world.load(drive), Place { kind: PlaceKind::Drive, name: drive.to_string() });
    world.call(0, Request::Drain { place }).unwrap();
    world.run(60);
    assert_eq!(world.load(drive), load);
    world.script.slow_verification = false;
    world.run(60);
    assert_eq!(world.load(drive), 0);
}

#[test]
fn a_drain_waits_until_a_copy_that_was_let_go_has_been_released() {
    let (mut world, drive, _) = let_go_while_dark();
    let place = Place { kind: PlaceKind::Drive, name: drive.to_string() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    (world.servers[0].up, world.script.slow_verification) = (true, true);
    world.run(20);
    assert_eq!(world.status(0).drains[0].copies_left, 1);
    world.call(0, Request::Remove { place, give_up_blocks: false }).unwrap_err();
    world.script.slow_verification = false;
    world.run(5);
    assert_eq!(world.status(0).drains[0].copies_left, 0);
}

#[test]
fn a_drive_that_was_let_go_while_dark_is_taken_back_until_it_has_been_asked_for_a_lost_block() {
    let (mut world, drive, group) = let_go_while_dark();
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    for server in servers_counted_in(&world, group) {
        world.servers[server].bays[0].losses.push(Loss { group, volume, block: 3 });
    }
    world.run(3);
    (world.servers[0].up, world.script.needs) = (true, vec![drive]);
    world.script.slow_catch_up = true;
    world.run(20);
    assert!(world.servers[0].bays[0].kept.contains(&group));
    assert!(world.groups()[group.0 as usize].member(drive).is_some());

    // It lacks the block too, which must not get it taken back again and again.
    world.script.needs.clear();
    world.run(5);
    assert!(world.servers[0].bays[0].kept.is_empty());
    assert!(world.groups()[group.0 as usize].member(drive).is_none());
}

/// Merges and flattenings wait at a lost block for as long as the record names such a drive.
#[test]
fn a_drive_that_was_let_go_is_waited_for_at_a_lost_block_only_while_it_may_have_it() {
    for is_removed in [true, false] {
        let (mut world, drive, group) = let_go_while_dark();
        let is_awaited = |world: &World| world.groups()[group.0 as usize].may_have_old_copies();
        if !is_removed {
            world.servers[0].up = true;
            world.run(5);
            assert!(world.servers[0].bays[0].kept.is_empty());
        }
        let volume = world.volume(0, create("db", 1 << 30, 1)).id;
        for server in servers_counted_in(&world, group) {
            world.servers[server].bays[0].losses.push(Loss { group, volume, block: 3 });
        }
        world.run(3);
        if is_removed {
            assert!(is_awaited(&world));
            let place = Place { kind: PlaceKind::Drive, name: drive.to_string() };
            give_up(&mut world, place);
            world.run(3);
        }
        assert!(!is_awaited(&world), "a merge would wait for ever");
    }
}

/// Seven of a group's drives go dark in turn, and each copy is rebuilt. All but the first then return.
#[test]
fn a_seventh_drive_that_is_let_go_does_not_make_a_group_forget_the_first() {
    let (mut world, group) = (World::healthy(4, 20, 1), GroupId(0));
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let mut dark = Vec::new();
    for turn in 0..7 {
        let server = servers_counted_in(&world, group)[turn % 3];
        world.servers[server].bays[0].kept.insert(group);
        world.servers[server].up = false;
        world.run(GRACE_S + 20);
        assert!(!world.groups()[0].lists(world.servers[server].bays[0].drive));
        dark.push(server);
    }
    dark[1..].iter().for_each(|&server| world.servers[server].up = true);
    world.run(10);
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    for server in servers_counted_in(&world, group) {
        world.servers[server].bays[0].losses.push(Loss { group, volume, block: 3 });
    }
    world.run(3);
    assert!(world.servers[dark[0]].bays[0].kept.contains(&group));
    assert!(world.groups()[0].may_have_old_copies(), "a merge would not wait for the drive");

    // The others are asked and released, and the first is still named. The wait ends once it is too.
    dark[1..].iter().for_each(|&server| world.servers[server].bays[0].kept.clear());
    world.run(10);
    assert_eq!(world.groups()[0].let_go, [world.servers[dark[0]].bays[0].drive]);
    let place = Place { kind: PlaceKind::Drive, name: world.groups()[0].let_go[0].to_string() };
    give_up(&mut world, place);
    world.run(3);
    assert!(!world.groups()[0].may_have_old_copies(), "a merge would wait for ever");
}

/// With half of the servers dark no member is added, so the drive cannot be taken back yet.
#[test]
fn nobody_is_told_to_overwrite_a_block_that_a_drive_which_was_let_go_may_have() {
    let (mut world, drive, group) = let_go_while_dark();
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    let counted = servers_counted_in(&world, group);
    for (index, server) in world.servers.iter_mut().enumerate() {
        server.bays[0].losses.extend(counted.contains(&index).then_some(Loss {
            group,
            volume,
            block: 3,
        }));
        server.up = counted.contains(&index);
    }
    world.run(3);
    assert_says(&world.status(0), "a drive that is away may have it");
    world.servers[0].up = true;
    world.run(3);
    assert!(world.groups()[group.0 as usize].member(drive).is_none());
    assert_says(&world.status(0), "not every drive has been asked");
}

#[test]
fn a_drained_drive_is_not_called_empty_while_it_may_have_a_lost_block() {
    let (mut world, _, group) = let_go_while_dark();
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    let place = Place { kind: PlaceKind::Server, name: "server0".to_owned() };
    world.call(0, Request::Drain { place }).unwrap();
    assert_notes(&world.status(0), "Nothing is left on server server0");
    for server in servers_counted_in(&world, group) {
        world.servers[server].bays[0].losses.push(Loss { group, volume, block: 3 });
    }
    world.run(3);
    let status = world.status(0);
    assert_says(&status, "a drive that is away may have it");
    assert_notes(&status, "it may have blocks that the others lack");
    assert!(status.drains[0].may_have_lost_blocks);
}

/// The drive already says that it is a member again, and the copies have yet to say that they need it.
#[test]
fn nobody_is_told_to_overwrite_a_block_in_the_instant_after_a_drive_is_taken_back() {
    let (mut world, drive, group) = let_go_while_dark();
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    let counted = servers_counted_in(&world, group);
    for &server in &counted {
        world.servers[server].bays[0].losses.push(Loss { group, volume, block: 3 });
    }
    world.script.slow_catch_up = true;
    world.run(3);
    let old_route = world.servers[counted[0]].routes[&group].clone();
    (world.servers[0].up, world.script.needs) = (true, vec![drive]);
    world.run(5);
    assert!(world.groups()[group.0 as usize].member(drive).is_some());
    world.script.needs.clear();
    for server in counted {
        world.servers[server].routes.insert(group, old_route.clone());
    }
    // One report from each server.
    (0..50).for_each(|_| world.tick());
    let Ok(Response::Status(status)) = world.call(0, Request::Status { fresh: false }) else {
        panic!("there is no status")
    };
    assert_says(&status, "not every drive has been asked");
}

#[test]
fn a_copy_that_was_let_go_before_a_loss_was_accepted_is_left_to_an_operator() {
    let (mut world, drive, group) = let_go_while_dark();
    for server in servers_counted_in(&world, group) {
        world.servers[server].bays[0] = Bay::blank(DriveId(9000 + server as u64));
    }
    world.run(5);
    let loss = AcceptLoss { groups: vec![group], ..AcceptLoss::default() };
    world.call(0, Request::AcceptLoss(loss)).unwrap();
    world.run(GRACE_S + 20);
    assert_eq!(world.groups()[group.0 as usize].counted().count(), 3);
    world.servers[0].up = true;
    world.run(5);
    assert!(world.servers[0].bays[0].kept.contains(&group));
    let record = world.groups().remove(group.0 as usize);
    assert!(record.has_overruled(drive, Epoch { config: 1, round: 1 }.at(1), 1));
}

#[test]
fn an_original_that_was_let_go_while_its_duplicate_ran_is_left_to_an_operator() {
    let (mut world, drive, group) = let_go_while_dark();
    let bay = &mut world.servers[0].bays[0];
    (bay.starts, bay.known_starts, bay.medium.0) = (0, None, 1);
    world.servers[0].up = true;
    world.run(10);
    assert!(world.servers[0].bays[0].kept.contains(&group));
    let record = world.groups().remove(group.0 as usize);
    assert!(record.has_overruled(drive, Epoch { config: 1, round: 1 }.at(1), 1));
}

/// Its drive runs, and has failed to read a block that all the other copies have lost.
#[test]
fn a_drive_whose_reads_fail_is_given_up_by_its_removal_and_not_by_a_drain() {
    let mut world = World::healthy(4, 8, 1);
    let (volume, drive) =
        (world.volume(0, create("db", 1 << 30, 1)).id, world.servers[0].bays[0].drive);
    let holder = world.servers[1].bays[0].drive;
    let is_shared = |it: &holdfast_map::GroupRecord| it.counts(drive) && it.counts(holder);
    let group = world.groups().into_iter().find(is_shared).unwrap().id;
    world.servers[1].bays[0].losses.push(Loss { group, volume, block: 3 });
    world.servers[1].bays[0].failed_readers = vec![drive];
    let place = Place { kind: PlaceKind::Server, name: "server0".to_owned() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.run(60);
    assert!(world.load(drive) > 0, "the last copy of a block is erased");
    let status = world.status(0);
    assert_says(&status, "whose reads fail");
    assert_eq!((status.drains[0].copies_left, status.drains[0].may_have_lost_blocks), (0, true));
    give_up(&mut world, place);
    world.run(20);
    assert_eq!(world.load(drive), 0);
}

/// The group goes on with its first two copies, and these witnesses.
fn go_on_with_two(world: &mut World, id: GroupId, witnesses: Vec<DriveId>) {
    let group = world.groups().remove(id.0 as usize);
    let (config, primary, counted) =
        (group.config, group.primary, group.counted().take(2).collect());
    let proposal = Proposal { group: id, config, primary, counted, witnesses, close_vote: true };
    let shard = world.servers.iter().find(|it| it.bays[0].drive == primary).unwrap().id;
    world.script.slow_catch_up = true;
    world.tell(0, Endpoint::Shard(shard), proposing(vec![proposal]));
    world.run(2);
}

/// A fourth server is the first group's witness, and a member of none.
fn with_a_pure_witness() -> (World, DriveId) {
    let mut world = World::healthy(4, 4, 1);
    let witness = world.servers[3].bays[0].drive;
    let place = Place { kind: PlaceKind::Drive, name: witness.to_string() };
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.run(120);
    world.call(0, Request::Undrain { place }).unwrap();
    world.run(10);
    go_on_with_two(&mut world, GroupId(0), vec![witness]);
    assert!(world.groups()[0].is_witness(witness));
    assert_eq!(world.load(witness), 0);
    (world, witness)
}

#[test]
fn a_former_witness_is_not_removed_while_it_has_the_third_copy_of_saved_writes() {
    for is_missed in [false, true] {
        let (mut world, witness) = with_a_pure_witness();
        go_on_with_two(&mut world, GroupId(0), Vec::new());
        let place = Place { kind: PlaceKind::Drive, name: witness.to_string() };
        let remove = || Request::Remove { place: place.clone(), give_up_blocks: false };
        world.call(0, Request::Drain { place: place.clone() }).unwrap();
        world.run(30);
        assert_eq!(world.status(0).drains[0].copies_left, 1);
        world.call(0, remove()).unwrap_err();
        if is_missed {
            (world.servers[3].up, world.script.needs) = (false, vec![witness]);
            world.run(10);
            give_up(&mut world, place);
        } else {
            world.script.slow_catch_up = false;
            world.run(10);
            world.call(0, remove()).unwrap();
        }
    }
}

/// It is relieved by the third copy, or has left for want of room.
#[test]
fn a_former_witness_is_released_only_once_a_copy_has_been_read_in_full() {
    for lacks_room in [false, true] {
        let (mut world, _) = with_a_pure_witness();
        (world.script.standbys_report, world.script.slow_verification) = (true, true);
        world.script.written_in.insert(GroupId(0), world.groups()[0].config);
        world.servers[3].bays[0].kept.insert(GroupId(0));
        go_on_with_two(&mut world, GroupId(0), Vec::new());
        match lacks_room {
            true => world.servers[3].bays[0].headroom = Headroom::Critical,
            false => world.script.slow_catch_up = false,
        }
        world.run(20);
        assert!(world.servers[3].bays[0].kept.contains(&GroupId(0)));
        world.script.slow_verification = false;
        world.run(5);
        assert!(world.servers[3].bays[0].kept.is_empty());
    }
}

#[test]
fn a_scrub_waits_for_a_drive_that_is_only_a_witness() {
    let (mut world, _) = with_a_pure_witness();
    assert_eq!(world.status(0).unscrubbed(1).count(), 4);
    world.script.slow_catch_up = false;
    world.run(10);
    assert_eq!(world.status(0).unscrubbed(1).count(), 3);
}

#[test]
fn merges_wait_for_an_old_copy_without_a_witness_unless_it_needs_their_room() {
    let mut world = World::healthy(3, 3, 1);
    let id = world.volume(0, create("db", 1 << 30, 1)).groups[0];
    world.script.merges_wait = true;
    run(&mut world, [take("db@a"), take("db@b"), delete("db@a")]);
    go_on_with_two(&mut world, id, Vec::new());
    let record = |world: &World| world.groups().remove(id.0 as usize);
    world.run(20);
    assert!(!record(&world).may_merge());
    assert_says(&world.status(0), "is out");

    let old = record(&world).members[2].drive;
    let server = world.servers.iter_mut().find(|it| it.bays[0].drive == old).unwrap();
    server.bays[0].headroom = Headroom::Low;
    world.run(5);
    assert!(record(&world).may_merge());
}

#[test]
fn what_a_flattening_had_copied_is_dropped_only_once_its_parent_has_been_read_in_full() {
    for has_rotted in [false, true] {
        let (mut world, name) = (world_with("db"), || "vm".to_owned());
        let is_dropped = |world: &World| {
            let mut merges = world.servers.iter().flat_map(|it| &it.merges);
            merges.any(|it| matches!(it, LayerMerge::DropCopies(_)))
        };
        world.script.slow_verification = true;
        run(&mut world, [take("db@a"), clone("db@a", "vm")]);
        run(
            &mut world,
            [Request::Flatten { name: name() }, Request::CancelFlatten { name: name() }],
        );
        world.run(20);
        assert!(!is_dropped(&world));
        world.servers.iter_mut().for_each(|it| it.bays[0].has_unlisted_damage = has_rotted);
        world.script.slow_verification = false;
        world.run(20);
        assert_eq!(is_dropped(&world), !has_rotted);
    }
}

/// What it read first may have rotted by the time that it ends.
#[test]
fn a_reading_that_took_long_is_made_again_before_copies_are_dropped() {
    let (mut world, name) = (world_with("db"), || "vm".to_owned());
    run(&mut world, [take("db@a"), clone("db@a", "vm"), Request::Flatten { name: name() }]);
    world.script.slow_verification = true;
    run(&mut world, [Request::CancelFlatten { name: name() }]);
    world.run(20);
    world.script.slow_verification = false;
    world.run(9);
    world.servers.iter_mut().for_each(|it| it.bays[0].has_unlisted_damage = true);
    world.run(10);
    assert!(world.servers.iter().all(|it| it.merges.is_empty()));
    assert!(world.status(0).notes.iter().any(|it| it.contains("had copied is kept")));
}

/// These servers' verifications do not end meanwhile, and their earlier ones have lapsed.
fn run_while_reading(world: &mut World, servers: &[usize], seconds: u64) {
    let until = world.now + std::time::Duration::from_secs(seconds);
    while world.now < until {
        servers.iter().for_each(|&it| world.servers[it].bays[0].verifications.clear());
        world.tick();
    }
}

#[test]
fn no_copies_are_dropped_on_a_reading_that_has_grown_old() {
    for has_rotted in [false, true] {
        let (mut world, name) = (world_with("db"), || "vm".to_owned());
        let is_merging = |it: &mut World| it.volume(0, Request::Show { name: name() }).merging;
        run(&mut world, [take("db@a"), clone("db@a", "vm"), Request::Flatten { name: name() }]);
        world.script.slow_verification = true;
        run(&mut world, [Request::CancelFlatten { name: name() }]);
        world.script.slow_verification = false;
        run_while_reading(&mut world, &[0], 20);
        run_while_reading(&mut world, &[1, 2], 20);
        assert!(is_merging(&mut world), "two servers last read the parent 20 s ago");
        world.servers[1].bays[0].has_unlisted_damage = has_rotted;
        world.run(20);
        assert!(!is_merging(&mut world));
        let notes = world.status(0).notes;
        assert_eq!(notes.iter().any(|it| it.contains("had copied is kept")), has_rotted);
    }
}

#[test]
fn the_drain_of_a_dead_drive_lets_merges_go_on_although_its_copies_have_nowhere_to_go() {
    let mut world = World::healthy(3, 3, 1);
    let id = world.volume(0, create("db", 1 << 30, 1)).groups[0];
    world.script.merges_wait = true;
    run(&mut world, [take("db@a"), take("db@b"), delete("db@a")]);
    world.servers[2].up = false;
    world.run(GRACE_S + 20);
    assert!(!world.groups()[id.0 as usize].may_merge());
    let place = Place { kind: PlaceKind::Server, name: "server2".to_owned() };
    run(&mut world, [Request::Drain { place: place.clone() }, Request::Drain { place }]);
    assert!(world.groups()[id.0 as usize].may_merge());
}

#[test]
fn a_flattening_that_waits_for_an_absent_copy_is_named_and_goes_on_once_that_is_drained() {
    let mut world = world_with("base");
    crate::volumes::start(&mut world, 0, "a", 1);
    run(&mut world, [take("base@gold"), clone("base@gold", "db")]);
    let id = world.volume(0, crate::volumes::attach("a", false)).groups[0];
    world.servers[2].up = false;
    world.run(GRACE_S + 20);
    run(&mut world, [Request::Flatten { name: "db".into() }]);
    assert_says(&world.status(0), "is out");
    let place = Place { kind: PlaceKind::Server, name: "server2".to_owned() };
    run(&mut world, [Request::Drain { place }]);
    assert!(world.groups()[id.0 as usize].has_no_old_copy);
}

#[test]
fn a_lost_block_names_the_clones_that_may_read_it() {
    let mut world = world_with("db");
    run(&mut world, [take("db@a"), clone("db@a", "vm"), take("vm@b"), clone("vm@b", "next")]);
    let db = world.volume(0, Request::Show { name: "db".into() });
    world.servers[1].bays[0].losses.push(Loss { group: db.groups[0], volume: db.id, block: 3 });
    world.run(3);
    let status = world.status(0);
    let named = Vec::from_iter(status.lost_blocks.iter().map(|it| it.volume.as_str()));
    assert_eq!(named, ["db", "next", "vm"]);
    assert_says(&status, "clones next, vm");
}

#[test]
fn a_loss_names_what_is_in_the_trash() {
    let mut world = world_with("db");
    run(&mut world, [crate::trash::trash("db")]);
    for (number, server) in world.servers.iter_mut().enumerate() {
        server.bays[0] = Bay::blank(DriveId(9000 + number as u64));
    }
    world.run(10);
    let groups = world.groups().iter().map(|it| it.id).collect();
    let loss = AcceptLoss { groups, dry_run: true, ..AcceptLoss::default() };
    let Response::Affected(affected) = world.call(0, Request::AcceptLoss(loss)).unwrap() else {
        panic!("it says what is affected")
    };
    assert_eq!(affected.trash, ["db"]);
}

/// It took saved writes as the witness, and then ran out of room as the new copy.
#[test]
fn a_new_copy_that_was_a_witness_makes_way_only_after_a_verification() {
    let (mut world, witness) = with_a_pure_witness();
    go_on_with_two(&mut world, GroupId(0), Vec::new());
    let mut group = world.groups().remove(0);
    let (counted_since, was_counted) = (None, false);
    group.members.push(holdfast_map::Member {
        drive: witness,
        counted_since,
        was_counted,
        ..group.members[2]
    });
    group.config += 1;
    world.put_group(&group);
    world.script.slow_verification = true;
    world.servers[3].bays[0].kept.insert(GroupId(0));
    world.run(3);
    assert!(!world.servers[3].bays[0].kept.is_empty());
    world.servers[3].bays[0].headroom = Headroom::Critical;
    world.run(10);
    assert!(!world.servers[3].bays[0].kept.is_empty(), "it is erased unverified");
    world.script.slow_verification = false;
    world.run(20);
    assert!(world.groups()[0].member(witness).is_none(), "guests never get its room");
}

/// Blocks that then rot on the other two have versions which it cannot prove.
#[test]
#[should_panic(expected = "the merge forfeits the third copy")]
fn known_bug_a_merge_does_not_wait_for_an_old_copy_that_lacks_room() {
    let mut world = World::healthy(3, 3, 1);
    let id = world.volume(0, create("db", 1 << 30, 1)).groups[0];
    world.script.merges_wait = true;
    run(&mut world, [take("db@a"), take("db@b"), delete("db@a")]);
    go_on_with_two(&mut world, id, Vec::new());
    world.servers.iter_mut().for_each(|it| it.bays[0].headroom = Headroom::Low);
    world.run(5);
    assert!(!world.groups()[id.0 as usize].may_merge(), "the merge forfeits the third copy");
}
