//! Two etcds run at once, and the network is split between them. No group may go on in both parts.

use std::ops::Range;

use holdfast_block::{DriveId, GroupId};
use holdfast_manager::api::{MapRebuildState, Request};
use holdfast_map::{Endpoint, GroupRecord, Member, Proposal, RackId};
use holdfast_wire::control::{CopyState, LeaseRequest, Stall, ToManager};
use holdfast_wire::{Message, Node};

use crate::announcements::{gone_on_alone, with_survivors_that_go_on};
use crate::etcd::Etcd;
use crate::loss::accept;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::old_maps::{restart_managers, set_up};
use crate::server::{Server, latest_start, proposing};
use crate::volumes::{attach, start};
use crate::world::{GRACE_S, ManagerNode, World, assert_says, create};

/// The last one or two `managers` have an etcd of their own, and reach only the servers from `first` on.
fn fork(world: &mut World, managers: usize, first: usize, servers: usize) {
    world.managers[2].fork = Some(world.etcd.clone());
    for (number, node) in world.managers.iter_mut().enumerate() {
        (node.shares_the_fork, node.is_walled_off) = (number + managers >= 3, true);
        node.deaf_to = if node.shares_the_fork { 0..first } else { first..servers }.collect();
    }
}

/// Each part runs in turn, so that its servers take the others for dead. Gives the groups under the last
/// manager's map.
fn split(world: &mut World, managers: usize, first: usize, servers: usize) -> Vec<GroupRecord> {
    fork(world, managers, first, servers);
    run_only(world, first..servers);
    world.managers[2].core.groups().cloned().collect()
}

fn run_only(world: &mut World, servers: Range<usize>) {
    set_up(world, |server| servers.contains(&server));
    world.run(20);
}

fn is_held(world: &World, group: &GroupRecord) -> bool {
    group.unannounced
        || group.open_vote
        || world.servers[server(group.primary)].awaits_endorsement(group)
}

fn assert_that_none_has_parted(world: &World, before: &[GroupRecord], theirs: &[GroupRecord]) {
    let mut rivals = 0;
    for ((old, a), b) in before.iter().zip(&world.groups()).zip(theirs) {
        let are_apart = a.awaited().all(|drive| !b.awaits(drive));
        if a.config > old.config && b.config > old.config && are_apart {
            assert!(is_held(world, a) || is_held(world, b), "a group has gone on under both maps");
            rivals += 1;
        }
    }
    assert!(rivals > 0, "no group has tried to");
}

#[test]
fn no_group_goes_on_in_both_parts_whether_or_not_they_are_halves() {
    for first in [3, 4] {
        let mut world = with_survivors_that_go_on(6, 6, 1);
        let before = world.groups();
        let theirs = split(&mut world, 1, first, 6);
        run_only(&mut world, 0..first);
        assert_that_none_has_parted(&world, &before, &theirs);
    }
}

fn assert_that_the_map_can_be_rebuilt(world: &mut World) {
    lose_etcd_and_managers(world);
    set_up(world, |_| true);
    let rebuilt = rebuild(world, 0, APPLY);
    assert_eq!(rebuilt.state, MapRebuildState::Done, "{rebuilt:?}");
}

#[test]
fn a_rebuild_after_the_split_sets_aside_the_survivors_that_were_held_back() {
    let (mut world, ..) = split_with_one_manager_on_this_side();
    assert!(world.groups().iter().any(|it| it.unannounced));
    assert_that_the_map_can_be_rebuilt(&mut world);
}

#[test]
fn a_rebuild_after_the_split_keeps_the_survivors_that_went_on() {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    split(&mut world, 1, 4, 6);
    run_only(&mut world, 0..4);
    let served = gone_on_alone(&world);
    assert!(!served.is_empty() && !served.iter().any(|it| is_held(&world, it)));
    assert_that_the_map_can_be_rebuilt(&mut world);
    let rebuilt = world.groups();
    assert!(served.iter().all(|it| rebuilt[it.id.0 as usize].counted().eq(it.counted())));
}

/// Two managers have endorsed failovers under the other etcd. One of them has forgotten that.
#[test]
fn a_manager_that_has_restarted_on_this_side_does_not_release_a_survivor() {
    let (mut world, before, theirs) = split_with_one_manager_on_this_side();
    world.managers[1] = ManagerNode::new(world.now);
    world.run(20);
    assert_that_none_has_parted(&world, &before, &theirs);
}

/// Its rivals wrote those reports before the split, so they say nothing of what that manager has forgotten.
#[test]
fn reports_that_arrive_after_a_managers_restart_do_not_release_a_survivor() {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    let before = world.groups();
    let working = world.servers.iter().flat_map(Server::working).collect();
    let late = [4, 5].map(|it| (it, world.servers[it].report(&working, &world.script)));
    let theirs = split(&mut world, 2, 4, 6);
    run_only(&mut world, 0..4);
    world.managers[1] = ManagerNode::new(world.now);
    world.run(5);
    for (it, report) in late {
        world.tell(0, Endpoint::Shard(world.servers[it].id), ToManager::Report(report));
    }
    world.run(20);
    assert_that_none_has_parted(&world, &before, &theirs);
}

/// The survivor waits for its rivals to be heard again. Their reports also expose the fork, but only once
/// etcd has been asked.
#[test]
fn the_reports_that_end_a_split_do_not_release_a_survivor() {
    let (mut world, before, theirs) = split_with_one_manager_on_this_side();
    world.managers[1] = ManagerNode::new(world.now);
    world.run(20);
    for it in 4..6 {
        let from = Endpoint::Shard(world.servers[it].id);
        let report =
            ToManager::Report(world.servers[it].report(&Default::default(), &world.script));
        world.tell(0, from, report.clone());
        world.managers[0].core.handle_message(world.now, from, Message::Pong { sent: world.now.0 });
        world.tell(0, from, report);
    }
    for it in world.groups().into_iter().filter(|it| it.unannounced) {
        let GroupRecord { id: group, config, primary, .. } = it;
        let (counted, witnesses) = (it.counted().collect(), it.witnesses().collect());
        let done = Proposal { group, config, primary, counted, witnesses, close_vote: true };
        let from = Endpoint::Shard(world.servers[server(primary)].id);
        world.tell(0, from, proposing(vec![done]));
    }
    world.run(1);
    assert_that_none_has_parted(&world, &before, &theirs);
}

#[test]
fn no_group_goes_on_in_both_parts_if_the_smaller_has_most_managers() {
    let (world, before, theirs) = split_with_one_manager_on_this_side();
    assert_that_none_has_parted(&world, &before, &theirs);
}

/// The other two have only two of the six servers. Gives the groups before, and as those two have them.
fn split_with_one_manager_on_this_side() -> (World, Vec<GroupRecord>, Vec<GroupRecord>) {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    let before = world.groups();
    let theirs = split(&mut world, 2, 4, 6);
    assert!(theirs.iter().any(|it| it.counted().all(|it| server(it) >= 4) && !is_held(&world, it)));
    run_only(&mut world, 0..4);
    (world, before, theirs)
}

/// The smaller part has one server, a volume's gateway and so many managers. An operator tries to take that
/// volume by force in the larger. Gives whether the new guest can write, and whether the old one can read.
fn take_over(their_managers: usize) -> (bool, bool) {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    ["old", "new"].into_iter().for_each(|it| _ = start(&mut world, 0, it, 1));
    let groups = world.volume(0, create("db", 1 << 30, 1)).groups;
    world.volume(0, attach("old", false));
    world.run(3);
    let is_parted = |it: &&GroupRecord| groups.contains(&it.id) && it.counts(drive(5));
    let group = world.groups().iter().find(is_parted).unwrap().id;

    fork(&mut world, their_managers, 5, 6);
    world.wall = Some(5);
    world.run(20);
    let call = world.ask(0, attach("new", true));
    world.run(20);
    let has_succeeded = world.answer_soon(call).is_ok();
    let is_serving = !is_stalled(&world, &world.groups()[group.0 as usize]);
    assert_eq!(has_succeeded, is_serving);
    (is_serving, may_read_alone(&mut world, 3 - their_managers..3, group, drive(5)))
}

pub fn may_read_alone(
    world: &mut World,
    managers: Range<usize>,
    group: GroupId,
    drive: DriveId,
) -> bool {
    for manager in managers {
        let config =
            world.managers[manager].core.groups().find(|it| it.id == group).unwrap().config;
        let request = ToManager::AskLease(LeaseRequest {
            author: latest_start(drive),
            group,
            config,
            nonce: 1,
        });
        world.tell(manager, Endpoint::Shard(world.servers[server(drive)].id), request);
    }
    world.run(1);
    world.servers[server(drive)].may_read_alone(group)
}

#[test]
fn a_survivor_beyond_a_split_answers_no_reads_of_a_volume_that_was_taken_by_force() {
    assert_eq!(take_over(1), (true, false));
    assert_eq!(take_over(2), (false, true));
}

/// It may have endorsed a failover under another etcd, whose primary is the copy that it has not heard.
#[test]
fn a_manager_gives_no_lease_until_it_has_heard_both_other_copies() {
    for has_heard_both in [false, true] {
        let mut world = with_survivors_that_go_on(6, 6, 1);
        let group = world.groups().remove(0);
        let [survivor, _, unheard] = Vec::from_iter(group.counted())[..] else { panic!() };
        lose_manager(&mut world, 2);
        world.managers[1] = ManagerNode::new(world.now);
        world.managers[1].deaf_to.extend((!has_heard_both).then_some(server(unheard)));
        world.introduce_managers();
        world.run(3);
        assert_eq!(may_read_alone(&mut world, 0..2, group.id, survivor), has_heard_both);
    }
}

/// A rack is dark, so each group waits for only two drives. The split parts those.
#[test]
fn two_copies_do_not_each_go_on_without_the_other() {
    let mut world = with_survivors_that_go_on(5, 5, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    run_only(&mut world, 0..4);
    world.call(0, Request::ConfirmMap).unwrap();
    world.run(5);
    let before = world.groups();
    let theirs = split(&mut world, 1, 2, 4);
    run_only(&mut world, 0..2);
    assert_that_none_has_parted(&world, &before, &theirs);
}

/// Most managers would endorse the one that the dropped copy returns to. One of them then restarts on this
/// side, and would endorse the other.
#[test]
fn two_copies_do_not_each_go_on_if_the_smaller_part_has_most_managers() {
    let mut world = with_survivors_that_go_on(7, 7, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    run_only(&mut world, 0..6);
    let before = world.groups();
    let theirs = split(&mut world, 2, 4, 7);
    run_only(&mut world, 0..4);
    assert_that_none_has_parted(&world, &before, &theirs);
    world.managers[1] = ManagerNode::new(world.now);
    world.run(20);
    assert_that_none_has_parted(&world, &before, &theirs);
}

/// A group in the middle of a move counts four copies, so each half can take the other's two for silent.
#[test]
fn two_pairs_of_copies_do_not_each_go_on_with_half_of_the_managers() {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    lose_manager(&mut world, 1);
    [0, 2].into_iter().for_each(|own| world.list_managers(own, &[0, 2]));
    world.run(3);
    let has_two_here = |it: &GroupRecord| it.counted().filter(|&it| server(it) < 3).count() == 2;
    let mut group = world.groups().into_iter().find(has_two_here).unwrap();
    let fourth = (3..6).map(drive).find(|&it| !group.counts(it)).unwrap();
    group.config += 1;
    group.standbys.retain(|&it| it != fourth);
    let rack = RackId::named(&world.servers[server(fourth)].rack);
    let counted_since = Some(group.config);
    group.members.push(Member { drive: fourth, rack, counted_since, was_counted: true });
    world.put_group(&group);

    let theirs = split(&mut world, 1, 3, 6).remove(group.id.0 as usize);
    run_only(&mut world, 0..3);
    let ours = world.groups().remove(group.id.0 as usize);
    assert!(ours.awaited().all(|it| !theirs.awaits(it)), "they have not tried to");
    assert!(is_held(&world, &ours) || is_held(&world, &theirs), "it has gone on under both maps");
}

/// A dropped copy has returned. The other side counts it before it drops this side's, and so seems to keep two.
#[test]
fn a_copy_that_first_recruits_another_does_not_go_on_beside_its_rival() {
    [1, 2].into_iter().for_each(recruit_before_dropping);
}

fn recruit_before_dropping(their_managers: usize) {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    run_only(&mut world, 0..5);
    world.servers[5].up = true;
    world.run(3);
    let before = world.groups();
    let is_hit = |it: &&GroupRecord| it.counts(drive(4)) && it.member(drive(5)).is_some();
    let group = before.iter().find(is_hit).unwrap();
    let ours = group.counted().find(|&it| it != drive(4)).unwrap();
    fork(&mut world, their_managers, 4, 6);
    propose(&mut world, 2, group, &[drive(4), drive(5), ours], &[]);
    run_only(&mut world, 4..6);
    let theirs = Vec::from_iter(world.managers[2].core.groups().cloned());
    assert!(theirs.iter().any(|it| it.id == group.id && !it.awaits(ours)));
    run_only(&mut world, 0..4);
    assert_that_none_has_parted(&world, &before, &theirs);
    world.managers[1] = ManagerNode::new(world.now);
    world.run(20);
    assert_that_none_has_parted(&world, &before, &theirs);
}

fn drive(server: u64) -> DriveId {
    DriveId(server * 256)
}

pub fn server(drive: DriveId) -> usize {
    drive.0 as usize / 256
}

/// The first of `counted` proposes to wait for these drives.
fn propose(
    world: &mut World,
    manager: usize,
    group: &GroupRecord,
    counted: &[DriveId],
    witnesses: &[DriveId],
) {
    let (group, config, primary) = (group.id, group.config, counted[0]);
    let (counted, witnesses) = (counted.to_vec(), witnesses.to_vec());
    let proposal = Proposal { group, config, primary, counted, witnesses, close_vote: false };
    let from = Endpoint::Shard(world.servers[server(primary)].id);
    world.tell(manager, from, proposing(vec![proposal]));
}

pub fn lose_manager(world: &mut World, number: usize) {
    let node = &mut world.managers[number];
    (node.is_mute, node.cut_from_etcd, node.is_walled_off) = (true, true, true);
    node.deaf_to = (0..world.servers.len()).collect();
}

pub fn is_stalled(world: &World, group: &GroupRecord) -> bool {
    let is_dark = |drive: DriveId| !world.servers[server(drive)].up;
    is_held(world, group) || group.awaited().any(is_dark)
}

/// Two servers fall silent together with these managers. Gives the groups that had a copy on each.
fn lose_two_copies_and(managers: &[usize]) -> (World, Vec<GroupRecord>) {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    let mut hit = world.groups();
    hit.retain(|it| it.counted().filter(|it| [1, 2].contains(&server(*it))).count() == 2);
    assert!(!hit.is_empty());
    managers.iter().for_each(|&it| lose_manager(&mut world, it));
    set_up(&mut world, |server| server != 1 && server != 2);
    world.run(25);
    (world, hit)
}

/// With a new member it could answer no reads, and the others could no longer do without it.
#[test]
fn a_survivor_that_waits_for_a_manager_stays_as_it_is_until_that_returns() {
    let (mut world, hit) = lose_two_copies_and(&[1, 2]);
    for old in hit {
        let now = world.groups().into_iter().find(|it| it.id == old.id).unwrap();
        assert_eq!(now.members, old.members);
    }
    assert_says(&world.status(0), "the other managers are silent");

    let node = &mut world.managers[1];
    (node.is_mute, node.cut_from_etcd, node.is_walled_off) = (false, false, false);
    node.deaf_to.clear();
    world.run(15);
    assert!(!world.groups().iter().any(|it| is_stalled(&world, it)));
}

/// Those two may have endorsed a failover of the silent copies under another etcd, and forgotten it.
#[test]
fn if_that_manager_has_restarted_it_waits_until_a_copy_returns_or_an_operator_says_so() {
    for is_confirmed in [false, true] {
        let (mut world, hit) = lose_two_copies_and(&[1, 2]);
        world.managers[1] = ManagerNode::new(world.now);
        world.introduce_managers();
        world.run(10);
        assert!(hit.iter().all(|it| is_stalled(&world, &world.groups()[it.id.0 as usize])));
        match is_confirmed {
            true => drop(world.call(0, Request::ConfirmMap).unwrap()),
            false => world.servers[1].up = true,
        }
        world.run(5);
        assert!(!world.groups().iter().any(|it| is_stalled(&world, it)));
    }
}

#[test]
fn two_copies_that_fall_silent_with_a_manager_need_no_operator() {
    let (world, _) = lose_two_copies_and(&[2]);
    assert!(!world.groups().iter().any(|it| is_stalled(&world, it)), "a survivor takes no writes");
}

#[test]
fn nor_do_they_if_that_manager_restarts_at_once() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    set_up(&mut world, |server| server != 1 && server != 2);
    world.managers[2] = ManagerNode::new(world.now);
    world.run(25);
    assert!(!world.groups().iter().any(|it| is_stalled(&world, it)), "a survivor takes no writes");
}

/// The copies have been heard since those managers restarted, although nobody asked for a fresh report.
#[test]
fn nor_do_they_if_the_other_managers_have_restarted_a_little_earlier() {
    let mut world = with_survivors_that_go_on(3, 12, 2);
    for it in [1, 2] {
        world.managers[it] = ManagerNode::new(world.now);
        world.managers[it].deaf_to = [1, 2].into();
    }
    world.run(3);
    set_up(&mut world, |server| server != 1 && server != 2);
    world.run(25);
    assert!(!world.groups().iter().any(|it| is_stalled(&world, it)), "a survivor takes no writes");
}

/// The other two could be leasing to the dropped copies under another etcd.
#[test]
fn a_failover_waits_for_a_second_manager() {
    let mut world = with_survivors_that_go_on(3, 6, 1);
    [1, 2].into_iter().for_each(|it| lose_manager(&mut world, it));
    set_up(&mut world, |server| server % 3 != 0);
    world.run(10);
    assert!(world.groups().iter().all(|it| is_stalled(&world, it)));
    world.managers[1] = ManagerNode::new(world.now);
    world.run(5);
    assert!(!world.groups().iter().any(|it| is_stalled(&world, it)));
}

/// Likewise, although more than half of the servers have taken the announcement.
#[test]
fn so_does_a_survivor_that_leaves_one_copy_behind() {
    let (mut world, [survivor, second, witness]) = with_a_witness();
    [1, 2].into_iter().for_each(|it| lose_manager(&mut world, it));
    [second, witness].into_iter().for_each(|it| world.servers[server(it)].up = false);
    assert!(!goes_on_alone(&mut world, survivor));
    world.managers[1] = ManagerNode::new(world.now);
    world.run(5);
    assert!(!is_stalled(&world, &world.groups()[0]));
}

/// The first group has dropped a dead copy, and serves with a standby. Gives its two copies, and that.
fn with_a_witness() -> (World, [DriveId; 3]) {
    let mut world = with_survivors_that_go_on(5, 10, 1);
    world.run(GRACE_S);
    let group = world.groups().remove(0);
    let [survivor, second, first] = Vec::from_iter(group.counted())[..] else { panic!() };
    let witness = group.pure_standbys().next().unwrap();
    world.servers[server(first)].up = false;
    propose(&mut world, 0, &group, &[survivor, second], &[witness]);
    world.run(3);
    assert!(world.groups()[0].is_witness(witness));
    (world, [survivor, second, witness])
}

/// The first group's survivor tries that with whichever member it has been given.
fn goes_on_alone(world: &mut World, survivor: DriveId) -> bool {
    world.run(20);
    let group = world.groups().remove(0);
    let recruit = group.members.last().unwrap().drive;
    let standby = group.witnesses().filter(|&it| world.servers[server(it)].up && it != recruit);
    let witnesses = Vec::from_iter(standby.chain([recruit]));
    propose(world, 0, &group, &[survivor], &witnesses);
    world.run(5);
    !is_stalled(world, &world.groups()[0])
}

/// Its primary asks only once, and the servers answer the announcement before the other managers testify.
#[test]
fn a_change_goes_on_with_the_answer_that_rules_out_a_fork() {
    let mut world = with_survivors_that_go_on(5, 10, 1);
    let [survivor, second, third] = Vec::from_iter(world.groups()[0].counted())[..] else {
        panic!()
    };
    world.servers[server(second)].up = false;
    [1, 2].into_iter().for_each(|it| world.managers[it].is_mute = true);
    world.script.nobody_reports = true;
    let pass = |world: &mut World| (0..4).for_each(|_| world.tick());
    for partner in [second, third] {
        let group = world.groups().remove(0);
        propose(&mut world, 0, &group, &[survivor, partner], &[]);
        pass(&mut world);
    }

    let GroupRecord { id: group, config, .. } = world.groups().remove(0);
    let (counted, witnesses) = (vec![survivor, third], Vec::new());
    let done = Proposal { group, config, primary: survivor, counted, witnesses, close_vote: true };
    let from = Endpoint::Shard(world.servers[server(survivor)].id);
    world.tell(0, from, proposing(vec![done]));
    pass(&mut world);
    assert!(world.groups()[0].unannounced, "the servers alone rule out no fork");

    world.managers[1].is_mute = false;
    pass(&mut world);
    assert!(!world.groups()[0].unannounced, "it waits for the primary to ask again");
}

/// A copy and a standby could not make an ordinary failover, so nobody need testify that they have not.
#[test]
fn a_survivor_needs_no_third_manager_if_its_copies_went_one_after_another() {
    let (mut world, [survivor, second, witness]) = with_a_witness();
    lose_manager(&mut world, 2);
    [second, witness].into_iter().for_each(|it| world.servers[server(it)].up = false);
    assert!(goes_on_alone(&mut world, survivor));
}

/// Only the other etcd has made the witness a member, so this side takes it for no rival to speak of.
#[test]
fn a_copy_and_a_witness_that_has_just_become_a_member_make_no_ordinary_failover() {
    let (mut world, [survivor, second, witness]) = with_a_witness();
    let (mut group, ours) = (world.groups().remove(0), world.etcd.clone());
    let is_theirs = |it: &usize| [second, witness].map(server).contains(it);
    group.config += 1;
    group
        .members
        .push(Member::uncounted(witness, RackId::named(&world.servers[server(witness)].rack)));
    world.put_group(&group);
    world.managers[2].fork = Some(std::mem::replace(&mut world.etcd, ours));
    world.managers[1].shares_the_fork = true;
    for (number, node) in world.managers.iter_mut().enumerate() {
        node.deaf_to = (0..10).filter(|it| is_theirs(it) == (number == 0)).collect();
        node.is_walled_off = true;
    }
    world.run(4);
    propose(&mut world, 2, &group, &[second], &[witness]);
    world.run(1);
    let theirs = world.managers[2].core.groups().next().unwrap().clone();
    let have_gone_on = !theirs.awaits(survivor) && !is_held(&world, &theirs);

    [second, witness].into_iter().for_each(|it| world.servers[server(it)].up = false);
    world.managers[1] = ManagerNode::new(world.now);
    assert!(goes_on_alone(&mut world, survivor));
    assert!(!have_gone_on, "the group has gone on under both maps");
}

/// Such a group's copies are activated before the vote is closed, so its drops are not endorsed.
#[test]
fn a_new_group_does_not_first_serve_in_both_halves() {
    let mut world = World::new(6, 6, 1);
    world.script.primaries_say = Some(CopyState::Stalled(Stall::NeedsManager));
    world.introduce_managers();
    world.run(10);
    let before = world.groups();
    assert!(!before.is_empty() && before.iter().all(GroupRecord::is_new));
    world.script.primaries_say = None;
    (world.script.slow_catch_up, world.script.survivors_go_on) = (true, true);
    let theirs = split(&mut world, 1, 3, 6);
    run_only(&mut world, 0..3);
    let have_both = |(a, b): (&GroupRecord, &GroupRecord)| !a.is_new() && !b.is_new();
    assert!(world.groups().iter().any(|it| it.has_one_whole_copy() && !it.is_new()));
    assert!(!world.groups().iter().zip(&theirs).any(have_both), "it has gone on under both maps");
}

/// The managers have restarted, so only the survivor's last write shows that the group has served.
#[test]
fn a_write_between_two_drops_spares_a_return_from_a_power_cut_the_operator() {
    for has_written in [false, true] {
        let (mut world, [survivor, second, _]) = with_a_witness();
        let group = world.groups().remove(0);
        world.script.written_in.extend(has_written.then_some((group.id, group.config)));
        world.servers[server(second)].up = false;
        let stall = Stall::NoSecondCopy { survivor, missing: vec![second] };
        world.script.primaries_say = Some(CopyState::Stalled(stall));
        restart_managers(&mut world);
        world.introduce_managers();
        assert_eq!(goes_on_alone(&mut world, survivor), has_written);
    }
}

/// The first drop never reaches the second copy, which goes on with the first under the other etcd.
fn drop_two_without_serving(their_managers: usize, do_managers_restart: bool) {
    let mut world = with_survivors_that_go_on(6, 6, 1);
    let before = world.groups();
    let theirs = split(&mut world, their_managers, 4, 6);
    let is_theirs = |drive: &DriveId| drive.0 >= 4 * 256;
    let group = before.iter().find(|it| it.counted().filter(is_theirs).count() == 2).unwrap();
    let primary = group.counted().find(|it| !is_theirs(it)).unwrap();
    propose(&mut world, 0, group, &[primary, group.counted().find(is_theirs).unwrap()], &[]);
    run_only(&mut world, 0..4);
    if do_managers_restart {
        for node in &mut world.managers[..3 - their_managers] {
            *node = ManagerNode::new(world.now);
        }
        world.run(10);
        assert_that_none_has_parted(&world, &before, &theirs);
        // The other side's managers come over too, so that this side has a majority which knows nothing.
        restart_managers(&mut world);
        world.run(20);
    }
    assert_that_none_has_parted(&world, &before, &theirs);
}

#[test]
fn a_survivor_that_dropped_its_copies_one_by_one_waits_too() {
    [1, 2].into_iter().for_each(|it| drop_two_without_serving(it, false));
}

#[test]
fn managers_that_restart_in_a_split_do_not_forget_that_a_drop_never_served() {
    [1, 2].into_iter().for_each(|it| drop_two_without_serving(it, true));
}

/// The silent one could have gone on only by an announcement, which the others would know of.
#[test]
fn the_survivor_of_two_drives_goes_on_although_the_managers_have_restarted() {
    let mut world = with_survivors_that_go_on(3, 3, 1);
    run_only(&mut world, 0..2);
    assert!(world.groups().iter().all(|group| group.awaited().count() == 2));
    set_up(&mut world, |server| server != 1);
    restart_managers(&mut world);
    world.run(20);
    let silent = world.servers[1].bays[0].drive;
    assert!(world.groups().iter().all(|it| !it.awaits(silent) && !it.unannounced));
}

/// A group waits for two drives. One is cut off, and a loss is accepted while only those servers run that
/// hold its other copies or that `also_runs` names. Gives a copy of etcd from before, and the three drives.
fn accept_a_loss_beside_a_copy_that_is_cut_off(
    also_runs: impl Fn(usize) -> bool,
) -> (World, Etcd, [DriveId; 3]) {
    let mut world = with_survivors_that_go_on(7, 7, 1);
    world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    let group = world.groups().remove(0);
    let [partner, cut_off, old_copy] = Vec::from_iter(group.counted())[..] else { panic!() };
    set_up(&mut world, |it| it != server(old_copy));
    world.run(5);
    assert_eq!(world.groups()[0].awaited().count(), 2);
    world.script.written_in.insert(group.id, world.groups()[0].config);
    let backup = world.etcd.clone();

    let has_a_copy = |it| it == server(partner) || it == server(old_copy);
    set_up(&mut world, |it| has_a_copy(it) || (also_runs(it) && it != server(cut_off)));
    let (outdated, missing) = (vec![partner, old_copy], vec![cut_off]);
    let stall = Stall::TooFewVotes { voters: Vec::new(), outdated, missing };
    world.script.survivors_go_on = false;
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    world.run(5);
    world.call(0, Request::AcceptLoss(accept(&[group.id]))).unwrap();
    world.script.primaries_say = None;
    world.run(10);
    (world, backup, [partner, cut_off, old_copy])
}

fn has_gone_on_without(world: &World, drive: DriveId) -> bool {
    let group = world.groups().remove(0);
    !group.awaits(drive) && !group.unannounced && !group.open_vote
}

/// The two drives that heard of it are dark when etcd is restored.
#[test]
fn a_survivor_of_two_does_not_go_on_beside_an_accepted_loss() {
    let (mut world, backup, [partner, cut_off, old_copy]) =
        accept_a_loss_beside_a_copy_that_is_cut_off(|_| false);
    let has_the_loss_served = has_gone_on_without(&world, cut_off);

    set_up(&mut world, |it| it != server(partner) && it != server(old_copy));
    (world.etcd, world.script.survivors_go_on) = (backup, true);
    restart_managers(&mut world);
    world.run(GRACE_S + 30);
    assert!(has_gone_on_without(&world, partner));
    assert!(!has_the_loss_served, "the group has two histories");
}

#[test]
fn an_accepted_loss_serves_once_half_of_the_servers_know_of_it_or_are_given_up() {
    let (world, _, [_, cut_off, _]) = accept_a_loss_beside_a_copy_that_is_cut_off(|_| true);
    assert!(has_gone_on_without(&world, cut_off));

    let (mut world, ..) = accept_a_loss_beside_a_copy_that_is_cut_off(|_| false);
    assert_says(&world.status(0), "after an accepted loss");
    world.call(0, Request::ConfirmMap).unwrap();
    world.run(5);
    assert!(has_gone_on_without(&world, cut_off));
}
