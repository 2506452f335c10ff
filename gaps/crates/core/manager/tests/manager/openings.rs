//! A drive that is opening on a running server is not taken for absent, nor waited for without end.

use holdfast_block::DriveId;
use holdfast_manager::api::{
    AcceptLoss, ErrorKind, MapRebuildState as State, Place, PlaceKind, RebuildMap, Request,
};
use holdfast_map::KnownVersions;
use holdfast_wire::control::{CopyState, DriveState, Stall};

use crate::loss::{accept, leave_one_drive, trust};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::old_maps::{restart_managers, set_up};
use crate::server::Bay;
use crate::world::{GRACE_S, World, assert_says, create};

const SHORT_WAIT_S: u64 = 60;
const LONG_WAIT_S: u64 = 600;

/// It says neither which drive it is nor which maps it has seen.
pub fn opening() -> Bay {
    let (state, map_versions) = (DriveState::Starting, KnownVersions::default());
    Bay { state, map_versions, is_open: false, ..Bay::blank(DriveId(9999)) }
}

/// Gives the drive, for when it has opened.
fn boot(world: &mut World, server: usize) -> Bay {
    world.servers[server].up = true;
    std::mem::replace(&mut world.servers[server].bays[0], opening())
}

#[track_caller]
fn assert_waits(world: &mut World, request: Request) {
    let refusal = world.call(0, request).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Unavailable);
    assert!(refusal.message.contains("still opening"), "{refusal}");
}

#[test]
fn an_old_map_is_not_confirmed_over_drives_that_are_opening() {
    let mut world = World::healthy(3, 3, 1);
    set_up(&mut world, |server| server > 0);
    let old = world.etcd.clone();
    world.volume(0, create("db", 1 << 30, 1));
    world.run(2);
    (world.etcd, world.servers[0].up) = (old, true);
    restart_managers(&mut world);
    let drives = [1, 2].map(|server| (server, boot(&mut world, server)));
    world.run(2 * SHORT_WAIT_S);
    assert_says(&world.status(0), "still opening");
    assert_waits(&mut world, Request::ConfirmMap);
    assert!(world.call(0, Request::List(Default::default())).is_err());
    drives.into_iter().for_each(|(server, bay)| world.servers[server].bays[0] = bay);
    world.run(3);
    assert_says(&world.status(0), "holdfast map rebuild");
}

#[test]
fn a_confirmation_gives_up_no_drive_that_is_opening_unless_it_never_ends() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[2].up = false;
    boot(&mut world, 1);
    world.run(10);
    assert_waits(&mut world, Request::ConfirmMap);
    // Restarts do not prolong the wait.
    for _ in 0..LONG_WAIT_S / 20 {
        for is_up in [false, true] {
            world.servers[1].up = is_up;
            world.run(10);
        }
    }
    world.call(0, Request::ConfirmMap).unwrap();
    // A boot long afterwards is waited for again.
    world.servers[1].up = false;
    world.run(40);
    world.servers[1].up = true;
    world.run(2);
    assert_waits(&mut world, Request::ConfirmMap);
}

#[test]
fn a_decision_waits_only_for_slots_that_may_have_a_drive_which_it_overrules() {
    for is_loss in [false, true] {
        let mut world = World::healthy(3, 3, 1);
        let group = world.groups().remove(0);
        let survivor = leave_one_drive(&mut world, true);
        let missing = group.counted().find(|&it| it != survivor).unwrap();
        let [elsewhere, home] = [survivor, missing].map(|drive| drive.0 as usize / 256);
        let loss = AcceptLoss { distrust_survivors: true, ..accept(&[group.id]) };
        let decision = if is_loss { Request::AcceptLoss(loss) } else { trust(&[group.id]) };
        let adopted = Bay { drive: missing, is_identified: true, ..opening() };
        for (server, bay) in [(home, opening()), (elsewhere, adopted)] {
            world.servers[server].bays.push(bay);
            world.run(2 * SHORT_WAIT_S);
            assert_waits(&mut world, decision.clone());
            world.servers[server].bays.pop();
        }
        world.servers[elsewhere].bays.push(opening());
        world.servers[home].bays.push(Bay { is_identified: true, ..opening() });
        world.run(2);
        world.call(0, decision).unwrap();
    }
}

/// It gets as far as knowing its drive each time.
#[test]
fn a_server_that_keeps_crashing_before_it_enrols_is_not_waited_for_without_end() {
    let mut world = World::healthy(3, 3, 1);
    world.servers[2].up = false;
    boot(&mut world, 1);
    world.servers[1].bays[0].known_starts = Some(1);
    world.run(10);
    assert_waits(&mut world, Request::ConfirmMap);
    for _ in 0..LONG_WAIT_S / 20 {
        for is_open in [true, false] {
            world.servers[1].bays[0].is_open = is_open;
            world.run(10);
        }
    }
    world.call(0, Request::ConfirmMap).unwrap();
}

#[test]
fn a_drive_that_returns_as_its_grace_ends_is_rebuilt_only_if_it_never_opens() {
    // Its slot may have gone to a neighbour.
    for has_changed_slots in [false, true] {
        let mut world = World::healthy(3, 6, 1);
        let drive = world.servers[0].bays[0].drive;
        let before = world.groups();
        let is_untouched = |world: &World| {
            world.groups().iter().zip(&before).all(|(a, b)| a.members.len() == b.members.len())
                && world.load(drive)
                    == before.iter().filter(|it| it.member(drive).is_some()).count()
        };
        world.servers[0].up = false;
        world.run(GRACE_S - 5);
        boot(&mut world, 0);
        if has_changed_slots {
            let state = DriveState::Failed("its reads fail".into());
            world.servers[0].bays.insert(0, Bay { state, known_starts: Some(1), ..opening() });
        }
        world.run(SHORT_WAIT_S - 5);
        assert!(is_untouched(&world));
        world.run(30);
        assert_eq!(world.load(drive), 0);
    }
}

#[test]
fn a_drain_does_not_give_up_the_last_writes_of_a_drive_that_is_opening() {
    let mut world = World::healthy(3, 6, 1);
    let group = world.groups().remove(0);
    let (survivor, away) = (group.primary, group.members[2].drive);
    let server = world.servers.iter().position(|it| it.bays[0].drive == away).unwrap();
    let stall = Stall::SurvivorIsDamaged { survivor, missing: vec![away] };
    world.script.primaries_say = Some(CopyState::Stalled(stall));
    boot(&mut world, server);
    world.run(2 * SHORT_WAIT_S);
    let place = Place { kind: PlaceKind::Drive, name: away.to_string() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.call(0, Request::GiveUp { place }).unwrap_err();
    world.run(10);
    assert!(world.groups()[0].tail_given_up_on.is_empty());
}

#[test]
fn a_survey_waits_for_drives_that_are_opening() {
    let mut world = World::healthy(3, 3, 1);
    lose_etcd_and_managers(&mut world);
    let drives = [1, 2].map(|server| (server, boot(&mut world, server)));
    world.run(2);
    world.managers[0].core.rebuild_map(world.now, APPLY);
    world.run(2 * SHORT_WAIT_S);
    let survey = world.managers[0].core.map_rebuild();
    assert!(survey.state == State::Surveying && survey.detail.contains("still opening"));
    drives.into_iter().for_each(|(server, bay)| world.servers[server].bays[0] = bay);
    assert_eq!(rebuild(&mut world, 0, APPLY).state, State::Done);
}

#[test]
fn a_survey_ends_although_a_drive_never_opens() {
    for (stuck, wait, end) in [(1, SHORT_WAIT_S, State::Surveyed), (2, LONG_WAIT_S, State::Refused)]
    {
        let mut world = World::healthy(3, 3, 1);
        lose_etcd_and_managers(&mut world);
        (0..stuck).for_each(|server| drop(boot(&mut world, server)));
        world.run(2);
        world.managers[0].core.rebuild_map(world.now, RebuildMap::default());
        world.run(wait + 5);
        assert_eq!(world.managers[0].core.map_rebuild().state, end);
    }
}
