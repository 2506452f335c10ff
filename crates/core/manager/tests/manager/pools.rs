//! Pools share no group, and each is placed, rebuilt and judged by itself.

use holdfast_block::DriveId;
use holdfast_manager::api::{
    Error, ErrorKind, MapRebuildState, NewClone, NewPool, NewProject, NewVolume, Place, PlaceKind,
    PoolInfo, PoolRequest, ProjectRequest, Request, Response, VolumeInfo,
};
use holdfast_manager::{Config, format_size};
use holdfast_map::PoolId;
use holdfast_wire::lateness::{Lateness, Stage};
use holdfast_wire::{Build, Release};

use crate::intents::snapshot;
use crate::limps::{self, PUNCTUAL, SLOW_DRIVE, blamed, only_if};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::server::Bay;
use crate::world::{GRACE_S, ManagerNode, World, assert_notes, assert_says, create};

const SIZE: u64 = 1 << 30;

pub fn add_pool(world: &mut World, name: &str, tier: &str) -> Result<Response, Error> {
    let new = NewPool { name: name.into(), tier: Some(tier.into()), token: Some(1) };
    world.call(0, Request::Pool(PoolRequest::Create(new)))
}

/// In three racks. Each pool has so many servers, of two drives each.
pub fn world_of(pools: &[(&'static str, &str, usize)]) -> World {
    with_pools(World::new(3, pools.iter().map(|it| it.2).sum(), 2), pools)
}

pub fn with_pools(mut world: World, pools: &[(&'static str, &str, usize)]) -> World {
    let names = pools.iter().flat_map(|it| std::iter::repeat_n(it.0, it.2));
    for (server, name) in world.servers.iter_mut().zip(names) {
        server.bays.iter_mut().for_each(|bay| bay.pool = name);
    }
    world.introduce_managers();
    world.run(2);
    for &(name, tier, _) in pools.iter().filter(|it| !it.0.is_empty()) {
        add_pool(&mut world, name, tier).unwrap();
    }
    world.run(15);
    world.run_until_healthy(20);
    world
}

fn pools(world: &mut World) -> Vec<PoolInfo> {
    let Ok(Response::Pools(all)) = world.call(0, Request::Pool(PoolRequest::List)) else {
        panic!()
    };
    all
}

pub fn create_in(
    world: &mut World,
    name: &str,
    (pool, tier): (Option<&str>, Option<&str>),
) -> Result<VolumeInfo, Error> {
    let Request::Create(new) = create(name, SIZE, 1) else { unreachable!() };
    let new = NewVolume { pool: pool.map(Into::into), tier: tier.map(Into::into), ..new };
    let Response::Volume(made) = world.call(0, Request::Create(new))? else { panic!() };
    Ok(made)
}

fn pool_of(world: &World, volume: &VolumeInfo) -> PoolId {
    let groups = world.groups();
    let of = |id| *groups.iter().find(|it| it.id == id).unwrap().pool;
    assert!(volume.groups.iter().all(|&it| of(it) == of(volume.groups[0])));
    of(volume.groups[0])
}

#[track_caller]
fn assert_apart(world: &World) {
    for group in world.groups() {
        for bay in world.servers.iter().flat_map(|it| &it.bays).filter(|it| group.lists(it.drive)) {
            assert_eq!(PoolId::named(bay.pool), *group.pool, "{group:?}");
        }
    }
}

#[test]
fn each_pool_gets_the_groups_that_it_would_have_alone() {
    let alone = |servers| World::healthy(3, servers, 2).groups().len();
    let mut world = world_of(&[("", "", 3), ("fast", "nvme", 6)]);
    assert_apart(&world);
    let groups = Vec::from_iter(pools(&mut world).iter().map(|it| it.groups));
    assert_eq!(groups, [alone(3), alone(6)]);
    let room: u64 = pools(&mut world).iter().map(|it| it.room_bytes).sum();
    assert_eq!(format_size(world.status(0).room_bytes), format_size(room));
}

#[test]
fn copies_are_rebuilt_and_drained_within_their_pool_or_not_at_all() {
    let mut world = world_of(&[("", "", 3), ("fast", "nvme", 6)]);
    let server = |name: &str| Place { kind: PlaceKind::Server, name: name.into() };
    let refusal = world.call(0, Request::Drain { place: server("server0") }).unwrap_err().message;
    assert!(refusal.contains("only 2 racks") && refusal.contains("in pool default"), "{refusal}");
    world.call(0, Request::Drain { place: server("server4") }).unwrap();
    (world.servers[0].up, world.servers[3].up) = (false, false);
    world.run(GRACE_S + 60);
    assert_apart(&world);
    let load = |server: usize| world.load(world.servers[server].bays[0].drive);
    assert!(load(0) > 0, "its rack has no other drive of its pool");
    assert_eq!([load(3), load(4)], [0, 0]);
}

#[test]
fn a_volume_gets_the_pool_or_the_tier_that_it_asks_for() {
    let mut world = world_of(&[("a", "nvme", 3), ("b", "nvme", 6), ("c", "sata", 3)]);
    let named = create_in(&mut world, "named", (Some("c"), None)).unwrap();
    assert_eq!(pool_of(&world, &named), PoolId::named("c"));
    assert_eq!(create_in(&mut world, "named", (Some("c"), None)).unwrap().id, named.id);
    assert!(create_in(&mut world, "named", (Some("a"), None)).is_err(), "it is no repeat");
    let mut in_b = 0;
    for number in 0..12 {
        let made = create_in(&mut world, &format!("v{number}"), (None, Some("nvme"))).unwrap();
        assert_ne!(pool_of(&world, &made), PoolId::named("c"));
        in_b += usize::from(pool_of(&world, &made) == PoolId::named("b"));
    }
    assert_eq!(in_b, 8, "it has two thirds of the tier's drives");
    for (place, kind, words) in [
        ((None, None), ErrorKind::Invalid, "choose among nvme, sata"),
        ((None, Some("tape")), ErrorKind::NotFound, "choose among nvme, sata"),
        ((Some("d"), None), ErrorKind::NotFound, "no pool named"),
        ((Some("c"), Some("nvme")), ErrorKind::Conflict, "has the tier sata"),
    ] {
        let error = create_in(&mut world, "other", place).unwrap_err();
        assert!(error.kind == kind && error.message.contains(words), "{error:?}");
    }
}

#[test]
fn a_tier_passes_over_its_dark_pool() {
    let mut world = world_of(&[("a", "nvme", 3), ("b", "nvme", 6)]);
    world.servers[..3].iter_mut().for_each(|it| it.up = false);
    world.run(5);
    for number in 0..4 {
        let made = create_in(&mut world, &format!("v{number}"), (None, Some("nvme"))).unwrap();
        assert_eq!(pool_of(&world, &made), PoolId::named("b"));
    }
}

#[test]
fn drives_get_no_groups_until_their_pool_exists() {
    let mut world = World::new(3, 6, 2);
    world.servers[3..].iter_mut().flat_map(|it| &mut it.bays).for_each(|it| it.pool = "fast");
    world.run(30);
    assert_eq!(world.load(world.servers[3].bays[0].drive), 0);
    assert_says(&world.status(0), "`holdfast pool create fast`");
    add_pool(&mut world, "fast", "nvme").unwrap();
    world.run(15);
    assert!(world.load(world.servers[3].bays[0].drive) > 0);
    assert_apart(&world);
}

#[test]
fn a_replacement_that_names_no_pool_is_not_enrolled() {
    let mut world = world_of(&[("", "", 3), ("fast", "nvme", 3)]);
    world.servers[3].bays[0] = Bay::blank(DriveId(9000));
    world.servers[4].bays[0] = Bay { pool: "default", ..Bay::blank(DriveId(9001)) };
    world.run(GRACE_S + 60);
    let objection = world.servers[3].objections.first().unwrap();
    assert!(objection.contains("`--pool fast` or `--pool default`"), "{objection}");
    assert_eq!(world.load(DriveId(9000)), 0);
    assert!(world.servers[4].objections.is_empty() && world.load(DriveId(9001)) > 0);
    assert_apart(&world);
}

#[test]
fn pools_wait_for_release_4() {
    let mut world = World::new(3, 3, 1);
    let build = Build { release: Release::THREE, commit: 1 };
    world
        .managers
        .fill_with(|| ManagerNode::with(world.now, Config { build, ..Config::default() }));
    world.run_until_healthy(20);
    world.servers[0].bays.push(Bay { pool: "fast", ..Bay::blank(DriveId(9000)) });
    world.run(5);
    let refusal = add_pool(&mut world, "fast", "nvme").unwrap_err().message;
    assert!(refusal.contains("`holdfast upgrade finish`"), "{refusal}");
    assert!(world.servers[0].objections.first().unwrap().contains("need release 4"));
    assert!(world.status(0).drives.iter().all(|it| it.slot == "slot0" || it.groups == 0));
}

#[test]
fn a_rebuilt_map_has_the_pools_even_without_their_records() {
    for keeps_records in [true, false] {
        let mut world = world_of(&[("", "", 3), ("fast", "nvme", 3)]);
        let before = create_in(&mut world, "db", (None, Some("nvme"))).unwrap();
        lose_etcd_and_managers(&mut world);
        let names_the_tier = |bytes: &[u8]| bytes.windows(4).any(|it| it == b"nvme");
        world.catalogs.entries.retain(|_, it| keeps_records || !names_the_tier(&it.bytes));
        world.run(5);
        assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
        world.run_until_healthy(20);
        assert_apart(&world);
        assert_eq!(pools(&mut world)[1].tier, if keeps_records { "nvme" } else { "fast" });
        let after = create_in(&mut world, "new", (Some("fast"), None)).unwrap();
        assert_eq!(pool_of(&world, &before), pool_of(&world, &after));
    }
}

#[test]
fn with_one_tier_and_no_default_pool_nobody_need_name_either() {
    let mut world = world_of(&[("a", "nvme", 3), ("b", "nvme", 3)]);
    let made = ["one", "two"].map(|name| create_in(&mut world, name, (None, None)).unwrap().pool);
    assert_eq!(made, ["a", "b"]);
}

#[test]
fn a_clone_stays_in_its_parents_pool_unless_it_is_told() {
    let mut world = world_of(&[("a", "nvme", 3), ("b", "nvme", 3), ("c", "sata", 3)]);
    create_in(&mut world, "db", (Some("b"), None)).unwrap();
    let Request::CreateSnapshot { snapshot: of, .. } = snapshot("s") else { unreachable!() };
    world.call(0, snapshot("s")).unwrap();
    world.run(2);
    for (name, tier, pool) in [("x", None, "b"), ("y", Some("nvme"), "b"), ("z", Some("sata"), "c")]
    {
        let clone =
            NewClone { name: name.into(), tier: tier.map(Into::into), ..NewClone::default() };
        assert_eq!(world.volume(0, Request::Clone { snapshot: of.clone(), clone }).pool, pool);
    }
}

#[test]
fn creations_at_several_managers_race_for_the_last_of_a_tiers_quota() {
    let mut world = world_of(&[("", "", 3), ("a", "nvme", 3), ("b", "nvme", 3)]);
    let tier_quotas = [("nvme".to_owned(), 2 * SIZE)].into();
    let new = NewProject { name: "acme".into(), tier_quotas, ..NewProject::default() };
    world.call(0, Request::Project(ProjectRequest::Create(new))).unwrap();
    let order = |name: &str, pool: &str| {
        let Request::Create(new) = create(name, SIZE, 1) else { unreachable!() };
        Request::Create(NewVolume { project: Some("acme".into()), pool: Some(pool.into()), ..new })
    };
    let calls = [0, 1, 2, 3, 4, 5]
        .map(|it| world.ask(it % 3, order(&format!("v{it}"), ["a", "b"][it % 2])));
    let answers = calls.map(|it| world.answer(it));
    assert_eq!(answers.iter().flatten().count(), 2, "{answers:?}");
    assert!(
        answers.iter().flat_map(|it| it.as_ref().err()).all(|it| it.kind == ErrorKind::OverQuota)
    );
    let Some(Response::Volume(made)) = answers.into_iter().flatten().next() else { panic!() };
    let grown = world.call(0, Request::Resize { name: made.name, size_bytes: 2 * SIZE });
    assert!(grown.unwrap_err().message.contains("in the tier nvme"));
    world.call(0, order("plain", "default")).unwrap();
    let refusal = world.call_within("acme", order("own", "default")).unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Forbidden);
}

#[test]
fn a_deleted_pools_drives_are_emptied_and_the_map_is_rebuilt_without_them() {
    for (doomed, servers, other) in [("old", 3..6, "default"), ("default", 0..3, "old")] {
        let mut world = world_of(&[("", "", 3), ("old", "sata", 3)]);
        let delete = |name: &str| Request::Pool(PoolRequest::Delete { name: name.into() });
        let (groups, kept) =
            (world.groups().len(), create_in(&mut world, "kept", (Some(other), None)).unwrap());
        create_in(&mut world, "db", (Some(doomed), None)).unwrap();
        assert!(world.call(0, delete(doomed)).unwrap_err().message.contains("still has volume db"));
        world
            .call(0, Request::Delete { name: "db".into(), id: None, with_snapshots: false })
            .unwrap();
        world.call(0, delete(doomed)).unwrap();
        assert_eq!(
            create_in(&mut world, "late", (Some(doomed), None)).unwrap_err().kind,
            ErrorKind::NotFound
        );
        world.run(240);
        assert_apart(&world);
        assert!(world.groups().iter().all(|it| *it.pool == PoolId::named(other)));
        assert_notes(&world.status(0), "`holdfast remove` retires");
        for server in servers {
            let place = Place { kind: PlaceKind::Server, name: format!("server{server}") };
            world.call(0, Request::Drain { place: place.clone() }).unwrap();
            world.call(0, Request::Remove { place, give_up_blocks: false }).unwrap();
            world.servers[server].up = false;
        }
        lose_etcd_and_managers(&mut world);
        world.run(5);
        assert_eq!(rebuild(&mut world, 0, APPLY).state, MapRebuildState::Done);
        world.run_until_healthy(20);
        assert_eq!((world.groups().len(), pools(&mut world).len()), (groups, 1));
        assert_eq!(world.volume(0, Request::Show { name: "kept".into() }).id, kept.id);
        assert_eq!(create_in(&mut world, "new", (None, None)).unwrap().pool, other);
    }
}

/// All pools share one electorate, in which each server has a vote.
#[test]
#[should_panic = "the small pool waits"]
fn known_bug_a_dark_pool_with_most_servers_stops_the_others_changes() {
    let mut world = world_of(&[("large", "sata", 6), ("small", "nvme", 3)]);
    crate::volumes::start(&mut world, 0, "a", 1);
    create_in(&mut world, "db", (Some("small"), None)).unwrap();
    world.servers[..6].iter_mut().for_each(|it| it.up = false);
    world.run(10);
    assert!(world.call(0, crate::volumes::attach("a", false)).is_ok(), "the small pool waits");
}

#[test]
fn a_hypervisor_keeps_to_one_pool_of_a_tier_until_that_is_well_ahead() {
    let mut world = world_of(&[("a", "nvme", 3), ("b", "nvme", 3), ("c", "nvme", 3)]);
    let pools = Vec::from_iter((0..40).map(|number| {
        let Request::Create(new) = create(&format!("v{number}"), SIZE / 16, 1) else {
            unreachable!()
        };
        world.volume(0, Request::Create(NewVolume { hypervisor: Some("host".into()), ..new })).pool
    }));
    assert!(pools[..12].iter().all(|it| *it == pools[0]), "{pools:?}");
    assert_eq!(std::collections::BTreeSet::from_iter(&pools).len(), 3, "{pools:?}");
}

#[test]
fn one_volume_can_take_most_of_a_pools_room() {
    let mut world = World::healthy(3, 3, 32);
    let size_bytes = world.status(0).room_bytes / 10 * 7 / 4096 * 4096;
    assert!(world.volume(0, create("big", size_bytes, 1)).groups.len() > 16);
    for drive in world.status(0).drives {
        assert!(drive.provisioned_bytes < drive.capacity_bytes / 100 * 85, "{drive:?}");
    }
    assert_eq!(world.volume(0, create("largest", 256 << 40, 1)).groups.len(), 256);
    assert_eq!(world.volume(0, create("usual", SIZE, 1)).groups.len(), 16);
}

const ALWAYS_SLOW: Lateness =
    Lateness { in_drive: Stage { took: [100, 0, 0, 0, 0, 0], late: [0; 6] }, ..PUNCTUAL };

#[test]
fn a_slow_pool_is_no_limp_and_hides_none() {
    let mut world = world_of(&[("", "", 18), ("slow", "sata", 3)]);
    limps::run(&mut world, 15, &|_, to, _| only_if(to >= 18, SLOW_DRIVE));
    assert_eq!(blamed(&mut world), []);
    let mut world = world_of(&[("", "", 6), ("slow", "sata", 12)]);
    limps::run(&mut world, 15, &|_, to, bay| only_if(to >= 6 || (to, bay) == (1, 1), SLOW_DRIVE));
    assert_eq!(Vec::from_iter(blamed(&mut world).into_iter().map(|it| it.1)), ["server1:slot1"]);
}

#[test]
fn two_kinds_of_drive_are_named_only_if_they_share_a_pool() {
    let half_are_slow = |_, to, _| only_if(to >= 3, ALWAYS_SLOW);
    let mut world = World::healthy(3, 6, 2);
    limps::run(&mut world, 15, &half_are_slow);
    assert_says(&world.status(0), "give them a pool of their own");
    let mut world = world_of(&[("", "", 3), ("slow", "sata", 3)]);
    limps::run(&mut world, 15, &half_are_slow);
    assert_eq!(world.status(0).problems, []);
}

#[test]
fn an_emptied_etcd_does_not_deny_that_a_pool_or_a_tier_exists() {
    let mut world = world_of(&[("quick", "nvme", 3)]);
    lose_etcd_and_managers(&mut world);
    for place in [(Some("quick"), None), (None, Some("nvme"))] {
        let error = create_in(&mut world, "db", place).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
    }
}
