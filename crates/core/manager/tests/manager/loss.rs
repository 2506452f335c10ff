use holdfast_block::{DriveId, Epoch, GroupId, Version};
use holdfast_manager::api::{
    AcceptLoss, Affected, ErrorKind, Maintenance, NewClone, Place, PlaceKind, Request, Response,
    SnapshotName, TrustSurvivors,
};
use holdfast_map::{Endpoint, Overruled, Proposal};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::{
    CopyState, DriveState, FromManager, LaneReport, Loss, Stall, ToManager,
};

use crate::old_maps::{restart_managers, set_up};
use crate::server::{Bay, proposing};
use crate::volumes::{attach, lane, start};
use crate::world::{GRACE_S, World, assert_says, create};

const SAVED: Version = Epoch { config: 2, round: 1 }.at(9);

fn behind(holder: Option<DriveId>) -> Option<CopyState> {
    Some(CopyState::Stalled(Stall::BehindGateway { saved: SAVED, holder }))
}

pub fn accept(groups: &[GroupId]) -> AcceptLoss {
    AcceptLoss { groups: groups.to_vec(), ..AcceptLoss::default() }
}

pub fn trust(groups: &[GroupId]) -> Request {
    Request::TrustSurvivors(TrustSurvivors { groups: groups.to_vec() })
}

/// Every drive but the first group's primary is replaced. Returns that one.
pub fn leave_one_drive(world: &mut World, it_votes: bool) -> DriveId {
    let survivor = world.groups()[0].primary;
    let voters = it_votes.then_some(survivor).into_iter().collect();
    let stall = Stall::TooFewVotes { voters, outdated: vec![], missing: vec![] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    for server in world.servers.iter_mut().filter(|server| server.bays[0].drive != survivor) {
        server.bays[0] = Bay::blank(DriveId(server.bays[0].drive.0 + 1));
    }
    world.run(2 * GRACE_S);
    survivor
}

/// Nothing can be deleted until the group serves, so there is no other way to make room.
#[test]
fn a_loss_is_accepted_even_if_the_only_drives_in_other_racks_are_full() {
    let mut world = World::healthy(3, 3, 1);
    let survivor = world.groups()[0].primary;
    let stall = Stall::TooFewVotes { voters: vec![], outdated: vec![], missing: vec![] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    for server in world.servers.iter_mut().filter(|server| server.bays[0].drive != survivor) {
        server.bays[0] = Bay::blank(DriveId(server.bays[0].drive.0 + 1));
        server.bays[0].full = true;
    }
    world.run(2 * GRACE_S);
    world.call(0, Request::AcceptLoss(accept(&[GroupId(0)]))).unwrap();
    assert_eq!(world.groups()[0].counted().count(), 2);
}

#[test]
fn a_loss_is_accepted_only_for_a_group_that_has_lost_its_vote() {
    let mut world = World::healthy(3, 3, 1);
    let accept = Request::AcceptLoss(accept(&[GroupId(0)]));
    assert_eq!(world.call(0, accept.clone()).unwrap_err().kind, ErrorKind::Conflict);

    let survivor = leave_one_drive(&mut world, false);
    let status = world.status(0);
    assert_says(&status, "accept-loss");
    assert!(status.stalled_groups.contains(&GroupId(0)) && status.groups_with_survivor.is_empty());
    assert_eq!(world.call(0, trust(&[GroupId(0)])).unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(world.groups()[0].history_from, 1);

    let config = world.groups()[0].config + 1;
    world.call(0, accept).unwrap();
    let group = &world.groups()[0];
    assert!(group.open_vote && group.history_from == config && group.primary == survivor);
    assert_eq!(group.lost.as_ref().unwrap().believed_from, config);
}

#[test]
fn an_accepted_loss_ends_all_permits_and_the_owner_gets_a_new_one() {
    let mut world = World::healthy(3, 3, 1);
    world.volume(0, create("db", 1 << 20, 1));
    start(&mut world, 0, "host", 1);
    world.volume(0, attach("host", false));
    let permitted_at = |world: &mut World| {
        world.run(1);
        let newest = world.to_lanes.iter().rev().find_map(|(_, message)| match message {
            FromManager::Grants { permits, .. } => permits.first()?.1.permit.map_version,
            _ => None,
        });
        newest.unwrap().revision
    };
    let revision = permitted_at(&mut world);
    leave_one_drive(&mut world, false);
    world.call(0, Request::AcceptLoss(accept(&[GroupId(0)]))).unwrap();
    let permits_from = world.groups()[0].permits_from();
    assert!(revision < permits_from);

    let report = LaneReport { revision, ..LaneReport::default() };
    world.tell(0, Endpoint::Lane(lane("host")), ToManager::LaneReport(report));
    assert!(permitted_at(&mut world) >= permits_from);

    // A list from between the decision and its swap may only have named the grant.
    for manager in 0..world.managers.len() {
        let report = LaneReport { revision: permits_from, ..LaneReport::default() };
        world.tell(manager, Endpoint::Lane(lane("host")), ToManager::LaneReport(report));
    }
    world.to_lanes.clear();
    assert!(permitted_at(&mut world) >= permits_from);
}

#[test]
fn a_counted_survivor_is_trusted_and_nothing_is_given_up() {
    let mut world = World::healthy(3, 3, 1);
    let survivor = leave_one_drive(&mut world, true);
    let status = world.status(0);
    assert_says(&status, "Nothing is lost, unless a surviving drive was restored from an image");
    assert!(status.groups_with_survivor.contains(&GroupId(0)));
    let refusal = world.call(0, Request::AcceptLoss(accept(&[GroupId(0)]))).unwrap_err();
    assert!(refusal.message.contains("trust-survivor"), "{refusal}");

    world.call(0, trust(&[GroupId(0)])).unwrap();
    let group = &world.groups()[0];
    assert_eq!((group.trusted, group.lost.clone(), group.history_from), (Some(survivor), None, 1));

    // The operator's word is for this once.
    world.script.primaries_say = None;
    world.run_until_healthy(20);
    assert_eq!(world.groups()[0].trusted, None);
}

/// It takes a few seconds to know that a drive has been replaced, and the operator is quicker.
#[test]
fn a_survivor_that_is_trusted_before_a_drive_is_known_to_be_gone_goes_on() {
    let mut world = World::healthy(3, 3, 1);
    let survivor = world.servers[0].bays[0].drive;
    let stall = Stall::TooFewVotes { voters: vec![survivor], outdated: vec![], missing: vec![] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.servers[1..].iter_mut().for_each(|server| server.up = false);
    world.run(5);
    let led = world.groups().into_iter().find(|it| it.primary == survivor).unwrap().id;
    world.call(0, trust(&[led])).unwrap();

    let server = &mut world.servers[1];
    (server.bays[0], server.up) = (Bay::blank(DriveId(server.bays[0].drive.0 + 1)), true);
    world.script.primaries_say = None;
    world.run(10);
    let group = world.groups().into_iter().find(|it| it.id == led).unwrap();
    assert!(group.counts(world.servers[1].bays[0].drive) && !group.unannounced, "{group:?}");
}

#[test]
fn a_drive_that_returns_with_overruled_writes_is_named_until_they_are_given_up() {
    let mut world = World::healthy(5, 5, 1);
    let group = world.groups().remove(0);
    let (survivor, away) = (group.primary, group.members[2].drive);
    let server = world.servers.iter().position(|it| it.bays[0].drive == away).unwrap();
    let stall =
        Stall::TooFewVotes { voters: vec![survivor], outdated: vec![], missing: vec![away] };
    (world.script.primaries_say, world.servers[server].up) =
        (Some(CopyState::Stalled(stall)), false);
    world.run(5);
    world.call(0, trust(&[group.id])).unwrap();
    (world.script.primaries_say, world.script.slow_catch_up) = (None, true);
    world.run(5);
    (world.script.overruled_have_more, world.servers[server].up) = (true, true);
    world.run(5);
    let status = world.status(0);
    assert_says(&status, "without writes that are back");
    assert_eq!(status.groups_with_newer_copy, [group.id]);
    assert_eq!(world.groups()[0].members.len(), 4, "it is rebuilt elsewhere");

    let discard = AcceptLoss { discard_newer: true, ..accept(&[group.id]) };
    world.call(0, Request::AcceptLoss(discard)).unwrap();
    world.script.slow_catch_up = false;
    world.run_until_healthy(20);
    assert_eq!((&world.groups()[0].overruled[..], world.groups()[0].lost.clone()), (&[][..], None));
}

#[test]
fn one_call_decides_for_more_groups_than_one_transaction_holds() {
    let mut world = World::healthy(3, 6, 6);
    let stall = Stall::NewestIsDamaged { intact: DriveId(0) };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    let groups = world.status(0).groups_with_survivor;
    assert!(groups.len() > 256, "{}", groups.len());
    world.call(0, trust(&groups)).unwrap();
    assert!(world.groups().iter().all(|group| group.trusted.is_some()));

    world.run(1);
    let loss = AcceptLoss { distrust_survivors: true, ..accept(&groups) };
    world.call(0, Request::AcceptLoss(loss)).unwrap();
    assert!(world.groups().iter().all(|group| group.lost.is_some() && group.trusted.is_none()));
}

#[test]
fn drives_that_failed_a_flush_are_to_be_restarted_and_not_given_up() {
    let mut world = World::healthy(3, 3, 1);
    for server in &mut world.servers {
        server.bays[0].state = DriveState::Failed("a flush failed".into());
    }
    let status = world.status(0);
    assert_says(&status, "Restart the server of drives");
    assert!(!status.problems.iter().any(|it| it.remedy.contains("accept-loss")), "{status:#?}");
    assert_eq!(status.stalled_groups, []);
    let refusal = world.call(0, Request::AcceptLoss(accept(&[GroupId(0)]))).unwrap_err();
    assert!(refusal.message.contains("may bring the data back"), "{refusal}");
}

/// The witness may prove the survivor, or repair it if it is a recent image.
#[test]
fn nothing_is_decided_while_a_witness_is_starting() {
    let mut world = World::healthy(4, 4, 1);
    let group = world.groups().remove(0);
    let (survivor, witness) = (group.primary, group.standbys[0]);
    let counted = group.counted().take(2).collect();
    let proposal = Proposal {
        group: group.id,
        config: group.config,
        primary: survivor,
        counted,
        witnesses: vec![witness],
        close_vote: true,
    };
    let stall =
        Stall::TooFewVotes { voters: vec![survivor], outdated: vec![], missing: vec![witness] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    for server in &mut world.servers {
        match server.bays[0].drive {
            drive if drive == witness => server.bays[0].state = DriveState::Starting,
            drive => server.up = drive == survivor,
        }
    }
    let shard = world.servers.iter().find(|it| it.bays[0].drive == survivor).unwrap().id;
    world.tell(0, Endpoint::Shard(shard), proposing(vec![proposal]));
    world.run(5);
    assert!(world.groups()[0].is_witness(witness));

    let loss = AcceptLoss { distrust_survivors: true, ..accept(&[group.id]) };
    for decision in [trust(&[group.id]), Request::AcceptLoss(loss)] {
        let refusal = world.call(0, decision).unwrap_err();
        assert!(refusal.message.contains("may bring the data back"), "{refusal}");
    }
}

#[test]
fn a_clone_is_named_although_only_its_parent_is_in_the_group() {
    let mut world = World::healthy(3, 6, 6);
    let image = world.volume(0, create("image", 1 << 30, 1));
    let snapshot: SnapshotName = "image@gold".parse().unwrap();
    let take = Request::CreateSnapshot {
        snapshot: snapshot.clone(),
        owners: [].into(),
        token: None,
        unix_time: 0,
    };
    world.call(0, take).unwrap();
    world.run(5);
    let clone = NewClone {
        name: "vm".into(),
        cache: Default::default(),
        token: None,
        ..Default::default()
    };
    let clone = world.volume(0, Request::Clone { snapshot, clone });
    world.volume(0, create("bystander", 1 << 30, 2));
    let group = *image.groups.iter().find(|group| !clone.groups.contains(group)).unwrap();

    world.script.primaries_say = behind(None);
    let expected = Affected {
        trash: Vec::new(),
        volumes: vec!["image".into(), "vm".into()],
        snapshots: vec!["image@gold".into()],
    };
    for dry_run in [true, false] {
        assert_eq!(world.status(0).damaged, Affected::default());
        let answer = world.call(0, Request::AcceptLoss(AcceptLoss { dry_run, ..accept(&[group]) }));
        assert_eq!(answer, Ok(Response::Affected(expected.clone())));
    }
    assert_eq!(world.status(0).damaged, expected);
}

#[test]
fn a_revocation_is_saved_again_after_a_loss_although_the_cluster_has_grown_since() {
    let mut world = World::healthy(3, 6, 2);
    world.run(1);
    let others = world.catalogs.entries.clone();
    world.call(0, Request::Revoke { serials: vec![holdfast_wire::notice::Serial(1)] }).unwrap();
    let holders = world.catalogs.entries.keys().filter(|it| !others.contains_key(it));
    let holders: Vec<_> = holders.copied().collect();
    world.servers.extend((6..12).map(|number| crate::server::Server::new(number, number % 3, 5)));
    world.run(10);
    world.run_until_healthy(60);

    let stall = Stall::NewestIsDamaged { intact: DriveId(0) };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    for (group, subject) in holders {
        world.catalogs.entries.retain(|key, _| key.1 != subject);
        let loss = AcceptLoss { distrust_survivors: true, ..accept(&[group]) };
        world.call(0, Request::AcceptLoss(loss)).unwrap();
        world.run(2);
        assert!(world.catalogs.entries.keys().any(|key| key.1 == subject), "{group}");
    }
}

#[test]
fn a_volume_is_saved_again_after_a_loss_although_its_record_changes_meanwhile() {
    use holdfast_manager::etcd::{Change, Swap};

    let mut world = World::healthy(3, 3, 1);
    let subject = Subject::Volume(world.volume(0, create("db", 1 << 30, 1)).id);
    world.run(2);
    world.catalogs.entries.retain(|key, _| key.1 != subject);
    world.managers.iter_mut().for_each(|it| it.held_edits = Some(Vec::new()));
    for mut group in world.groups() {
        group.config += 1;
        group.history_from = group.config;
        world.put_group(&group);
    }
    world.run(1);
    let mut entries = world.etcd.entries.iter();
    let (key, entry) = entries.find(|it| it.0.starts_with("holdfast/volumes/")).unwrap();
    let writes = vec![Change { key: key.clone(), value: Some(entry.value.clone()) }];
    world.etcd.transact(&[Swap { guards: Vec::new(), writes }]);
    (0..world.managers.len()).for_each(|it| world.release_edits(it));
    world.run(5);
    assert!(world.catalogs.entries.keys().any(|key| key.1 == subject));

    let revision = world.etcd.revision();
    world.run(5);
    assert_eq!(world.etcd.revision(), revision, "it is saved for ever");
}

#[test]
fn a_volume_is_saved_again_after_a_loss_although_every_manager_restarts_first() {
    let mut world = World::healthy(3, 3, 1);
    let subject = Subject::Volume(world.volume(0, create("db", 1 << 30, 1)).id);
    world.run(2);
    world.catalogs.entries.retain(|key, _| key.1 != subject);
    for mut group in world.groups() {
        group.config += 1;
        group.history_from = group.config;
        world.put_group(&group);
    }
    world.managers.fill_with(|| crate::world::ManagerNode::new(world.now));
    world.run(10);
    assert!(world.catalogs.entries.keys().any(|key| key.1 == subject));

    let revision = world.etcd.revision();
    world.run(5);
    assert_eq!(world.etcd.revision(), revision, "it is saved for ever");
}

/// Its witness may be about to bring an old copy up to date.
#[test]
fn a_lone_survivor_is_not_given_up_while_its_witness_reports_no_stall() {
    let mut world = World::healthy(4, 4, 1);
    (world.script.slow_catch_up, world.script.survivors_go_on) = (true, true);
    (world.servers[2].up, world.servers[3].up) = (false, false);
    world.run(GRACE_S);
    let group = world.groups().into_iter().find(|it| it.has_one_whole_copy()).unwrap();
    let survivor = world.servers.iter_mut().find(|it| it.bays[0].drive == group.primary);
    survivor.unwrap().up = false;
    world.run(10);
    let refusal = world.call(0, Request::AcceptLoss(accept(&[group.id]))).unwrap_err();
    assert!(refusal.message.contains("no loss to accept"), "{refusal:?}");
}

#[test]
fn a_group_stays_behind_until_its_loss_is_accepted() {
    let mut world = World::healthy(3, 3, 1);
    world.script.primaries_say = behind(None);
    world.run(2);
    // Its primary has restarted, and the gateway with the receipt is gone.
    world.script.primaries_say = Some(CopyState::Peering);
    world.run(5);
    assert!(world.groups().iter().all(|group| group.behind == Some(SAVED)));

    world.script.primaries_say = behind(Some(DriveId(0)));
    assert_says(&world.status(0), "--keep-old-data` goes on from that copy");
    let id = world.groups()[0].id;
    let call = world.ask(0, Request::AcceptLoss(accept(&[id])));
    while world.groups()[0].history_from == 1 {
        world.tick();
    }
    world.script.primaries_say = None;
    world.answer_soon(call).unwrap();
    world.run(5);
    assert!(world.groups().iter().all(|group| group.behind.is_some() == (group.id != id)));
}

/// The first group drops its third copy for a witness. Then the other two fall silent, and that copy
/// returns. Gives the servers of the two.
fn leave_an_old_copy_and_a_witness(world: &mut World) -> [usize; 2] {
    let group = world.groups().remove(0);
    let (counted, witness): (Vec<_>, _) = (group.counted().take(2).collect(), group.standbys[0]);
    let server_of = |drive| world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap();
    let servers = [counted[0], counted[1]].map(server_of);
    let (voters, outdated) = (vec![witness], vec![group.members[2].drive]);
    let stall = Stall::TooFewVotes { voters, outdated, missing: counted.clone() };
    (world.script.slow_catch_up, world.script.uncounted_say) =
        (true, Some(CopyState::Stalled(stall)));
    let (group, config, primary, witnesses) = (group.id, group.config, counted[0], vec![witness]);
    let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: true };
    let shard = world.servers[servers[0]].id;
    world.tell(0, Endpoint::Shard(shard), proposing(vec![proposal]));
    world.run(5);
    assert!(world.groups()[0].is_witness(witness));
    assert!(world.status(0).stalled_groups.is_empty(), "a copy that is cut off speaks for nobody");
    servers.into_iter().for_each(|it| world.servers[it].up = false);
    world.run(GRACE_S / 2);
    servers
}

/// The old copy's report still names it.
#[test]
fn a_drive_that_has_just_gone_away_is_not_both_trusted_and_overruled() {
    let mut world = World::healthy(4, 8, 1);
    leave_an_old_copy_and_a_witness(&mut world);
    let group = world.groups().remove(0);
    let witness = group.witnesses().next().unwrap();
    let server = world.servers.iter().position(|it| it.bays[0].drive == witness).unwrap();
    world.servers[server].up = false;
    world.run(5);
    let refusal = world.call(0, trust(&[group.id])).unwrap_err();
    assert!(refusal.message.contains("do not hear"), "{refusal}");
    world.servers[server].up = true;
    world.run(3);
    world.call(0, trust(&[group.id])).unwrap();
    assert!(!world.groups()[0].names_as_overruled(witness));
}

#[test]
fn an_old_copy_and_a_witness_are_trusted_and_no_loss_is_advised() {
    let mut world = World::healthy(4, 8, 1);
    leave_an_old_copy_and_a_witness(&mut world);
    let status = world.status(0);
    let problem = status.problems.iter().find(|it| it.what.contains("an old copy and a witness"));
    let problem = format!("{:?}", problem.unwrap());
    assert!(problem.contains("trust-survivor") && !problem.contains("accept-loss"), "{problem}");
    assert!(status.groups_with_survivor.contains(&GroupId(0)));
    let refusal = world.call(0, Request::AcceptLoss(accept(&[GroupId(0)]))).unwrap_err();
    assert!(refusal.message.contains("trust-survivor"), "{refusal}");
    world.call(0, trust(&[GroupId(0)])).unwrap();
    let group = &world.groups()[0];
    assert_eq!((group.trusted, group.lost.clone()), (group.witnesses().next(), None));
}

/// The group last said why it stalls before its old copy was back.
#[test]
fn no_loss_is_accepted_before_an_old_copy_that_runs_has_been_heard() {
    let mut world = World::healthy(4, 8, 1);
    leave_an_old_copy_and_a_witness(&mut world);
    let group = world.groups().remove(0);
    let (old_copy, missing) = (group.members[2].drive, group.counted().collect());
    let stall = Stall::TooFewVotes { voters: vec![], outdated: vec![], missing };
    world.script.uncounted_say = Some(CopyState::Stalled(stall));
    world.run(3);
    assert!(!world.status(0).stalled_groups.contains(&group.id), "a loss is advised");
    let refusal = world.call(0, Request::AcceptLoss(accept(&[group.id]))).unwrap_err();
    assert!(refusal.message.contains(&format!("drive {old_copy} of")), "{refusal}");
}

#[test]
fn an_old_copy_is_waited_for_beside_a_witness_that_has_been_relieved() {
    let mut world = World::healthy(4, 8, 1);
    let group = world.groups().remove(0);
    let counted: Vec<_> = group.counted().take(2).collect();
    let server_of = |drive| world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap();
    let [first, second] = [counted[0], counted[1]].map(server_of);
    let (outdated, missing) = (vec![counted[0]], vec![counted[1]]);
    let stall = Stall::TooFewVotes { voters: vec![], outdated, missing };
    (world.script.slow_catch_up, world.script.primaries_say) =
        (true, Some(CopyState::Stalled(stall)));
    for witnesses in [vec![group.standbys[0]], vec![]] {
        let (group, config, primary) = (group.id, world.groups()[0].config, counted[0]);
        let counted = counted.clone();
        let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: true };
        world.tell(0, Endpoint::Shard(world.servers[first].id), proposing(vec![proposal]));
        world.run(2);
    }
    world.servers[second].up = false;
    world.run(5);
    assert!(world.groups()[0].witnesses.is_empty());
    let refusal = world.call(0, Request::AcceptLoss(accept(&[group.id]))).unwrap_err();
    let old_copy = group.members[2].drive;
    assert!(refusal.message.contains(&format!("drive {old_copy} of")), "{refusal}");
}

#[test]
fn status_says_how_to_use_a_copy_that_is_both_awaited_and_left_alone() {
    let mut world = World::healthy(4, 8, 1);
    leave_an_old_copy_and_a_witness(&mut world);
    world.servers.iter_mut().for_each(|it| it.up = true);
    let group = world.groups().remove(0);
    let missing = vec![group.members[2].drive];
    world.script.uncounted_say = Some(CopyState::LeftAlone);
    world.script.primaries_say = Some(CopyState::Stalled(Stall::TailInDoubt { missing }));
    world.run(3);
    assert_says(&world.status(0), "so that use can be made of");
}

/// The old copy was away when an operator trusted a survivor, and has come back with a later write.
#[test]
fn no_loss_is_accepted_while_the_old_copy_is_left_alone() {
    let mut world = World::healthy(4, 8, 1);
    leave_an_old_copy_and_a_witness(&mut world);
    let group = world.groups().remove(0);
    world.script.uncounted_say = Some(CopyState::LeftAlone);
    world.run(3);
    let status = world.status(0);
    assert!(!status.stalled_groups.contains(&group.id), "a loss is advised");
    assert_says(&status, "so that use can be made of");
    let refusal = world.call(0, Request::AcceptLoss(accept(&[group.id]))).unwrap_err();
    assert!(refusal.message.contains("is still there"), "{refusal}");
}

#[test]
fn a_witness_that_is_off_is_named_before_a_loss_is_advised() {
    let mut world = World::healthy(4, 8, 1);
    leave_an_old_copy_and_a_witness(&mut world);
    let group = world.groups().remove(0);
    let (outdated, missing) = (vec![group.members[2].drive], group.counted().collect());
    let stall = Stall::TooFewVotes { voters: vec![], outdated, missing };
    world.script.uncounted_say = Some(CopyState::Stalled(stall));
    let witness = group.witnesses().next().unwrap();
    world.servers.iter_mut().find(|it| it.bays[0].drive == witness).unwrap().up = false;
    world.run(10);
    let status = world.status(0);
    let advice = status.problems.iter().find(|it| it.what.contains("too few copies")).unwrap();
    assert!(advice.remedy.contains(&witness.to_string()), "{advice}");
}

#[test]
fn silent_copies_are_written_off_after_the_grace_and_no_sooner() {
    let mut world = World::healthy(4, 8, 1);
    let servers = leave_an_old_copy_and_a_witness(&mut world);
    assert!(!world.groups()[0].copies_written_off);
    world.run(GRACE_S);
    assert!(world.groups()[0].copies_written_off);
    servers.into_iter().for_each(|it| world.servers[it].up = true);
    world.run(10);
    assert!(!world.groups()[0].copies_written_off, "the group serves again");
}

#[test]
fn a_drive_that_hangs_while_it_opens_on_another_server_does_not_put_that_off() {
    let mut world = World::healthy(4, 8, 1);
    leave_an_old_copy_and_a_witness(&mut world);
    let running = world.servers.iter_mut().find(|it| it.up).unwrap();
    running.bays.push(crate::openings::opening());
    world.run(GRACE_S);
    assert!(world.groups()[0].copies_written_off);
}

#[test]
fn copies_are_written_off_at_once_when_both_have_failed() {
    let mut world = World::healthy(4, 8, 1);
    for (server, is_last) in
        leave_an_old_copy_and_a_witness(&mut world).into_iter().zip([false, true])
    {
        let server = &mut world.servers[server];
        (server.up, server.bays[0].state) = (true, DriveState::Failed("it is dead".into()));
        world.run(3);
        assert_eq!(world.groups()[0].copies_written_off, is_last);
    }
}

/// A copy that returned after the grace period would have its blocks overwritten by markers.
#[test]
fn a_damaged_survivor_waits_until_an_operator_gives_the_other_copies_up() {
    let mut world = World::healthy(4, 8, 1);
    let (away, _) = stall_without_the_third_copy(&mut world);
    let (survivor, missing) = (world.groups()[0].primary, vec![away]);
    let stall = Stall::SurvivorIsDamaged { survivor, missing };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.run(2 * GRACE_S);
    assert!(world.groups()[0].tail_given_up_on.is_empty());
    let status = world.status(0);
    let advice = status.problems.iter().find(|it| it.what.contains("are damaged")).unwrap();
    assert!(advice.remedy.contains(&away.to_string()) && advice.remedy.contains("holdfast drain"));

    let place = Place { kind: PlaceKind::Drive, name: away.to_string() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.run(2 * GRACE_S);
    assert!(world.groups()[0].tail_given_up_on.is_empty(), "a plain drain gives nothing up");
    world.call(0, Request::GiveUp { place }).unwrap();
    world.run(10);
    assert!(!world.groups()[0].tail_given_up_on.is_empty());
    world.script.primaries_say = None;
    world.run(10);
    assert!(world.groups()[0].tail_given_up_on.is_empty(), "the group serves again");
}

/// With three racks, any other drain of that drive would be refused.
#[test]
fn a_doubted_tail_is_given_up_by_a_drain_although_no_rack_is_to_spare() {
    let mut world = World::healthy(3, 3, 1);
    let (away, _) = stall_without_the_third_copy(&mut world);
    let stall = Stall::TailInDoubt { missing: vec![away] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.run(2 * GRACE_S);
    assert!(world.groups()[0].tail_given_up_on.is_empty());
    assert_says(&world.status(0), "--give-up-blocks` gives them up. That loses nothing");
    let place = Place { kind: PlaceKind::Drive, name: away.to_string() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap_err();
    world.call(0, Request::GiveUp { place }).unwrap();
    world.run(10);
    assert!(!world.groups()[0].tail_given_up_on.is_empty());
}

/// The group says nothing of what it waits for while it takes in the first.
#[test]
fn two_drives_can_be_given_up_one_straight_after_the_other() {
    let mut world = World::healthy(4, 8, 1);
    let (away, _) = stall_without_the_third_copy(&mut world);
    let group = world.groups().remove(0);
    let missing = vec![away, group.counted().find(|&it| it != group.primary).unwrap()];
    world.servers.iter_mut().for_each(|it| it.up = !missing.contains(&it.bays[0].drive));
    let stall = Stall::SurvivorIsDamaged { survivor: group.primary, missing: missing.clone() };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.run(2 * GRACE_S);
    for drive in &missing {
        assert!(!world.groups()[0].can_spare_the_tails_of(&missing));
        let place = Place { kind: PlaceKind::Drive, name: drive.to_string() };
        world.call(0, Request::GiveUp { place }).unwrap();
        world.script.primaries_say = Some(CopyState::Peering);
    }
    assert!(world.groups()[0].can_spare_the_tails_of(&missing));
}

/// A late drive's name goes to another as the server boots. That one has started only once, or is new.
#[test]
fn a_drive_that_takes_a_late_ones_name_does_not_give_its_doubted_tail_up() {
    for is_enrolled in [false, true] {
        let mut world = World::healthy(3, 3, 1);
        let (late, server) = stall_without_the_third_copy(&mut world);
        let neighbour = Bay::blank(DriveId(late.0 + 1));
        world.servers[server].bays.push(neighbour);
        world.servers[server].up = true;
        world.run(5);

        let bays = &mut world.servers[server].bays;
        bays.swap(0, 1);
        if is_enrolled {
            (bays[1].is_open, bays[1].state) = (false, DriveState::Unopened("absent".into()));
        } else {
            bays[0].state = DriveState::Starting;
            bays.truncate(1);
        }
        let stall = Stall::TailInDoubt { missing: vec![late] };
        world.script.primaries_say = Some(CopyState::Stalled(stall));
        world.run(2 * GRACE_S);
        assert!(
            world.groups().iter().all(|it| it.tail_given_up_on.is_empty()),
            "enrolled: {is_enrolled}"
        );

        world.servers[server].bays.truncate(1);
        world.servers[server].bays[0].state = DriveState::Up;
        world.run(2 * GRACE_S);
        assert!(
            !world.groups()[0].tail_given_up_on.is_empty(),
            "no slot is left in which it could appear"
        );
    }
}

/// A planned drain does not say that the drive is gone for good. Nor does that of a drive that came back.
#[test]
fn a_drive_that_goes_dark_during_its_drain_is_waited_for_by_a_damaged_survivor() {
    for was_away_before in [false, true] {
        let mut world = World::healthy(4, 8, 1);
        world.script.slow_catch_up = true;
        let group = world.groups().remove(0);
        let (survivor, away) = (group.primary, group.members[2].drive);
        let server = world.servers.iter().position(|it| it.bays[0].drive == away).unwrap();
        let drain =
            Request::GiveUp { place: Place { kind: PlaceKind::Drive, name: away.to_string() } };
        world.servers[server].up = !was_away_before;
        world.run(5);
        let seen = world.status(0).revision;
        world.call(0, drain.clone()).unwrap();
        world.servers[server].up = true;
        world.run(3);

        let stall = Stall::SurvivorIsDamaged { survivor, missing: vec![away] };
        (world.script.primaries_say, world.servers[server].up) =
            (Some(CopyState::Stalled(stall)), false);
        world.run(2 * GRACE_S);
        world.call_as_of(0, drain.clone(), seen).expect_err("it is a late repeat");
        world.run(5);
        // Its server is back, but cannot find it yet.
        let server = &mut world.servers[server];
        (server.up, server.bays[0].is_open) = (true, false);
        server.bays[0].state = DriveState::Failed("no such device".into());
        world.run(15);
        assert!(world.groups()[0].tail_given_up_on.is_empty(), "nobody has given the drive up");
        assert_says(&world.status(0), "`holdfast drain --give-up-blocks` gives them up");
        let seen = world.status(0).revision;
        world.call_as_of(0, drain, seen).unwrap();
        world.run(10);
        assert!(!world.groups()[0].tail_given_up_on.is_empty());
    }
}

/// The first group's survivor waits for an operator, and its third copy is away. Gives that copy's
/// drive and server.
fn stall_without_the_third_copy(world: &mut World) -> (DriveId, usize) {
    let group = world.groups().remove(0);
    let (voters, away) = (vec![group.primary], group.members[2].drive);
    let server = world.servers.iter().position(|it| it.bays[0].drive == away).unwrap();
    let stall = Stall::TooFewVotes { voters, outdated: vec![], missing: vec![away] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.servers[server].up = false;
    world.run(5);
    (away, server)
}

/// The drives of earlier decisions have returned with nothing newer, and were never counted again. This
/// one has been pulled from its slot, and may be put back.
#[test]
fn old_names_do_not_crowd_out_a_drive_that_has_just_been_overruled() {
    let mut world = World::healthy(4, 12, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let mut group = world.groups().remove(0);
    let drives = world.servers.iter().map(|server| server.bays[0].drive);
    let strangers = Vec::from_iter(drives.filter(|&it| group.member(it).is_none()));
    group.config += 1;
    assert!(group.overrule(&strangers, Version::ZERO));
    world.put_group(&group);
    world.run(2);

    let (pulled, server) = stall_without_the_third_copy(&mut world);
    let server = &mut world.servers[server];
    (server.bays[0], server.up) = (Bay::blank(DriveId(pulled.0 + 1)), true);
    world.run(15);
    world.call(0, trust(&[group.id])).unwrap();
    assert!(world.groups()[0].overruled.iter().any(|it| it.drive == pulled));
}

/// One decision after another goes on without drives that may all come back.
#[test]
fn no_overruled_drive_is_forgotten_until_an_operator_removes_it() {
    let mut world = World::healthy(4, 12, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let mut group = world.groups().remove(0);
    let drives = world.servers.iter().map(|server| server.bays[0].drive);
    let first = drives.into_iter().find(|&it| !group.lists(it)).unwrap();
    let others = (1..Overruled::MOST as u64).map(|it| DriveId(90_000 + it));
    group.config += 1;
    for drive in [first].into_iter().chain(others) {
        group.overruled.push(Overruled { drive, config: group.config, went_on_from: SAVED });
    }
    world.put_group(&group);
    world.run(2);

    stall_without_the_third_copy(&mut world);
    let outcome = world.call(0, trust(&[group.id]));
    assert_eq!(world.groups()[0].overruled, group.overruled, "a drive would erase its newer copy");
    let refusal = outcome.unwrap_err().message;
    assert!(refusal.contains("holdfast remove") && refusal.contains(&first.to_string()));

    let place = Place { kind: PlaceKind::Drive, name: first.to_string() };
    world.script.primaries_say = None;
    for server in &mut world.servers {
        server.up = server.bays[0].drive != first;
    }
    world.run(GRACE_S + 20);
    world.call(0, Request::Remove { place, give_up_blocks: false }).unwrap();
    let (away, _) = stall_without_the_third_copy(&mut world);
    world.call(0, trust(&[group.id])).unwrap();
    let is_named = |drive| world.groups()[0].overruled.iter().any(|it| it.drive == drive);
    assert!(is_named(away) && !is_named(first));
}

/// It may be the only drive left to show that the survivor was an old image.
#[test]
fn a_witness_that_is_away_is_overruled_like_a_copy() {
    let mut world = World::healthy(5, 5, 1);
    let group = world.groups().remove(0);
    let (counted, witness) = (group.counted().take(2).collect(), group.standbys[0]);
    let (config, primary, witnesses) = (group.config, group.primary, vec![witness]);
    let drop = Proposal { group: group.id, config, primary, counted, witnesses, close_vote: true };
    world.script.slow_catch_up = true;
    let shard = world.servers.iter().find(|it| it.bays[0].drive == primary).unwrap().id;
    world.tell(0, Endpoint::Shard(shard), proposing(vec![drop]));
    world.run(2);
    let stall = Stall::TooFewVotes { voters: vec![primary], outdated: vec![], missing: vec![] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.servers.iter_mut().find(|it| it.bays[0].drive == witness).unwrap().up = false;
    world.run(5);
    assert!(world.groups()[0].is_witness(witness));
    world.call(0, trust(&[group.id])).unwrap();
    let is_named = world.groups()[0].overruled.iter().any(|it| it.drive == witness);
    assert!(is_named, "it would erase newer writes in silence");
}

#[test]
fn nobody_is_told_to_overwrite_a_block_that_a_copy_which_is_left_alone_may_have() {
    let mut world = World::healthy(5, 5, 1);
    let volume = world.volume(0, create("db", 1 << 30, 1)).id;
    let away = leave_the_third_copy_alone(&mut world);
    let group = world.groups().remove(0);
    assert!(!group.lists(away));
    let primary = world.servers.iter_mut().find(|it| it.bays[0].drive == group.primary).unwrap();
    primary.bays[0].losses.push(Loss { group: group.id, volume, block: 3 });
    world.run(3);
    assert_says(&world.status(0), "a copy that is left alone may have it");
    assert!(world.groups()[0].may_have_old_copies(), "a merge would move the marker");
}

#[test]
fn a_drained_drive_is_not_called_empty_while_it_keeps_newer_writes() {
    let mut world = World::healthy(5, 5, 1);
    let away = leave_the_third_copy_alone(&mut world);
    let place = Place { kind: PlaceKind::Drive, name: away.to_string() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(60);
    let drain = world.status(0).drains.remove(0);
    assert!(drain.copies_left == 0 && drain.may_have_lost_blocks, "{drain:?}");
}

/// Such a drive takes no role in the group, so it would never answer a call to be its witness.
#[test]
fn a_drive_that_is_left_alone_is_given_no_role() {
    let mut world = World::healthy(5, 5, 1);
    let (away, server) = stall_without_the_third_copy(&mut world);
    world.call(0, trust(&[GroupId(0)])).unwrap();
    (world.script.primaries_say, world.script.slow_catch_up) = (None, true);
    world.run(5);
    (world.script.overruled_have_more, world.servers[server].up) = (true, true);
    world.script.standbys_report = true;
    world.run(5);
    world.script.slow_catch_up = false;
    world.run(30);
    assert_eq!(world.status(0).groups_with_newer_copy, [GroupId(0)]);
    assert!(!world.groups()[0].standbys.contains(&away), "a drive that is left alone is a standby");

    // It is the emptiest drive, and so the first choice for any new copy.
    assert_eq!(world.groups()[0].member(away), None);
    let next = world.groups()[0].members[1].drive;
    world.servers.iter_mut().find(|it| it.bays[0].drive == next).unwrap().up = false;
    for _ in 0..GRACE_S + 30 {
        world.run(1);
        assert_eq!(world.groups()[0].member(away), None, "it would never catch up");
    }
    assert_eq!(world.groups()[0].member(next), None);
}

/// At first no other drive could take the copy.
#[test]
fn no_copy_is_moved_to_a_drive_that_is_left_alone() {
    let mut world = World::healthy(5, 5, 1);
    let (away, server) = stall_without_the_third_copy(&mut world);
    world.call(0, trust(&[GroupId(0)])).unwrap();
    (world.script.primaries_say, world.script.slow_catch_up) = (None, true);
    world.run(5);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    (world.script.overruled_have_more, world.servers[server].up) = (true, true);
    world.run(5);
    (world.script.standbys_report, world.script.slow_catch_up) = (true, false);
    world.run(30);
    assert_eq!(world.status(0).groups_with_newer_copy, [GroupId(0)]);

    let leaving = world.groups()[0].members[1].drive;
    let mut drives = world.servers.iter().map(|server| server.bays[0].drive);
    let other = drives.find(|&it| it != away && world.groups()[0].member(it).is_none()).unwrap();
    let place = |drive: DriveId| Place { kind: PlaceKind::Drive, name: drive.to_string() };
    for drive in [other, leaving] {
        world.call(0, Request::Drain { place: place(drive) }).unwrap();
    }
    for _ in 0..6000 {
        world.tick();
        assert_eq!(world.groups()[0].member(away), None, "it would never catch up");
    }
    world.call(0, Request::Undrain { place: place(other) }).unwrap();
    world.run(30);
    assert_eq!(world.groups()[0].member(leaving), None);
}

/// A new record makes the survivor peer again. Until it finds that it is still stalled, the group seems
/// to need no decision, although `--all` has just seen it in status.
#[test]
fn trust_survivor_does_not_pass_over_a_group_whose_record_has_just_changed() {
    let mut world = World::healthy(5, 5, 1);
    let (_, server) = stall_without_the_third_copy(&mut world);
    assert!(world.status(0).groups_with_survivor.contains(&GroupId(0)));

    let edition = world.groups()[0].edition();
    let place = Place { kind: PlaceKind::Server, name: world.servers[server].name.clone() };
    let maintenance = Maintenance { seconds: 600, token: Some(1) };
    world.ask(0, Request::StartMaintenance { place, maintenance });
    let has_changed = (0..500).any(|_| {
        world.tick();
        world.groups()[0].edition() > edition
    });
    assert!(has_changed);
    let stall = world.script.primaries_say.replace(CopyState::Peering);
    let call = world.ask(0, trust(&[GroupId(0)]));
    world.run(1);
    world.script.primaries_say = stall;
    let is_done = world.answer_soon(call).is_ok();

    world.run(2);
    assert!(world.status(0).groups_with_survivor.contains(&GroupId(0)));
    assert!(
        !is_done || world.groups()[0].trusted.is_some(),
        "the command succeeded, but passed the group over"
    );
    world.call(0, trust(&[GroupId(0)])).unwrap();
    assert!(world.groups()[0].trusted.is_some());
}

/// An operator trusts the first group's survivor, and the drive of its third copy returns with newer writes.
fn leave_the_third_copy_alone(world: &mut World) -> DriveId {
    let (away, server) = stall_without_the_third_copy(world);
    world.call(0, trust(&[GroupId(0)])).unwrap();
    (world.script.primaries_say, world.script.overruled_have_more) = (None, true);
    world.run(5);
    world.servers[server].up = true;
    world.run(GRACE_S);
    away
}

/// Its rack has two drives. The first decision moves the copy to the second, and the next leaves that
/// one alone too, so that neither will take the copy. Only `accept-loss --discard-newer` ends this.
#[test]
fn no_rebuild_is_promised_if_the_whole_rack_is_left_alone() {
    let mut world = World::healthy(3, 6, 1);
    world.script.standbys_report = true;
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let first = leave_the_third_copy_alone(&mut world);
    let group = world.groups().remove(0);
    assert!(group.counted().count() == 3 && group.member(first).is_none(), "{group:?}");
    let second = leave_the_third_copy_alone(&mut world);
    assert_eq!(first.0.abs_diff(second.0), 3 * 256, "they share a rack");
    assert_eq!(world.groups()[0].counted().count(), 2);

    let problems = world.status(0).problems;
    let is_promised =
        problems.iter().any(|it| it.remedy.contains("It is rebuilt on another drive"));
    assert!(!is_promised, "status promises a rebuild that no drive can take");
    assert_says(&world.status(0), "cannot be rebuilt");

    let (groups, discard_newer) = (vec![GroupId(0)], true);
    let discard = AcceptLoss { groups, discard_newer, ..AcceptLoss::default() };
    world.call(0, Request::AcceptLoss(discard)).unwrap();
    world.run(10);
    assert_eq!(world.groups()[0].counted().count(), 3);
}

/// To a manager this looks like a delete that an old copy has missed, but the volume was never deleted.
/// The follower has its entry, and only its primary's word for the version that made it.
#[test]
fn a_loss_under_a_restored_etcd_deletes_no_volume_that_it_lacks() {
    let mut world = World::healthy(9, 9, 1);
    let old = world.etcd.clone();
    let known = Vec::from_iter(world.servers.iter().map(|it| it.bays[0].map_versions));
    let db = world.volume(0, create("db", 1 << 20, 1));
    let group = world.catalogs.entries.keys().find(|it| it.1 == Subject::Volume(db.id)).unwrap().0;
    let group = world.groups().remove(group.0 as usize);
    let follower = group.counted().find(|&it| it != group.primary).unwrap().0 as usize / 256;
    let holds = |it: usize| group.lists(DriveId(it as u64 * 256));
    let others = Vec::from_iter((0..9).filter(|&it| !holds(it)).take(3));
    // Five drives noted the creation. Three heard nothing of it.
    others.iter().for_each(|&it| world.servers[it].bays[0].map_versions = known[it]);
    let heard = known[follower].hearing(Some(world.etcd.version()));

    set_up(&mut world, |it| others.contains(&it));
    world.etcd = old;
    restart_managers(&mut world);
    world.run(7);
    world.call(0, Request::ConfirmMap).unwrap();
    for name in ["a", "b"] {
        world.call(0, create(name, 1 << 20, 2)).ok();
    }
    // A peer's route reaches the follower before a manager does.
    world.servers[follower].bays[0].map_versions = heard.hearing(Some(world.etcd.version()));
    world.servers[follower].up = true;
    let stall = Stall::TooFewVotes { voters: vec![], outdated: vec![], missing: vec![] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.run(2 * GRACE_S);
    let loss = AcceptLoss { distrust_survivors: true, keep_old_data: true, ..accept(&[group.id]) };
    world.call(0, Request::AcceptLoss(loss)).unwrap();
    world.script.primaries_say = None;
    world.run(30);
    let fences = world.catalogs.fences.get(&group.id);
    assert!(fences.is_none_or(|it| !it.contains_key(&db.id)), "a live volume is purged");
}

#[test]
fn a_group_that_is_refused_keeps_no_other_from_being_trusted() {
    let mut world = World::healthy(4, 4, 1);
    let voters = vec![world.groups()[0].primary];
    let stall = Stall::TooFewVotes { voters: voters.clone(), outdated: vec![], missing: vec![] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    let groups = world.groups();
    let is_stranger = |drive: &DriveId| groups[0].member(*drive).is_none();
    let mut others = groups.iter().filter(|it| !is_stranger(&it.primary));
    let (other, hung) =
        others.find_map(|it| Some((it.id, it.counted().find(is_stranger)?))).unwrap();
    world.servers[hung.0 as usize / 256].bays[0].state = DriveState::Hung;
    world.run(2);
    let refusal = world.call(0, trust(&[other, groups[0].id])).unwrap_err().message;
    assert!(refusal.contains("1 of the 2 groups") && refusal.contains("still there"), "{refusal}");
    assert_eq!(world.groups()[0].trusted, Some(voters[0]));
}

#[test]
fn status_says_what_a_group_that_is_full_of_old_copies_waits_for() {
    let mut world = World::healthy(3, 12, 1);
    let mut group = world.groups().remove(0);
    let drives = world.servers.iter().map(|it| it.bays[0].drive);
    let strangers = Vec::from_iter(drives.filter(|&it| !group.lists(it)).take(3));
    let follower = *group.members.iter().find(|it| it.drive != group.primary).unwrap();
    for &drive in &strangers {
        group.members.push(holdfast_map::Member { drive, counted_since: None, ..follower });
    }
    let dark = [&strangers[..], &[follower.drive]].concat();
    world.servers.iter_mut().for_each(|it| it.up = !dark.contains(&it.bays[0].drive));
    group.members.iter_mut().filter(|it| **it == follower).for_each(|it| it.counted_since = None);
    world.run(2);
    group.config = world.groups()[0].config + 1;
    world.put_group(&group);
    world.run(3 * GRACE_S);
    assert_eq!(world.groups()[0].counted().count(), 2);
    assert_says(&world.status(0), "`holdfast drain` gives them up");

    let place = Place { kind: PlaceKind::Drive, name: follower.drive.to_string() };
    world.call(0, Request::Drain { place }).unwrap();
    world.run(3 * GRACE_S);
    assert_eq!(world.groups()[0].counted().count(), 3);
}
