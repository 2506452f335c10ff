//! Pools share no group, and each is placed, rebuilt and judged by itself.

use holdfast_block::DriveId;
use holdfast_manager::api::{
    Error, ErrorKind, MapRebuildState, NewPool, NewVolume, Place, PlaceKind, PoolInfo, PoolRequest,
    Request, Response, VolumeInfo,
};
use holdfast_manager::{Config, format_size};
use holdfast_map::PoolId;
use holdfast_wire::{Build, Release};

use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::server::Bay;
use crate::world::{GRACE_S, ManagerNode, World, create};

const SIZE: u64 = 1 << 30;

fn add_pool(world: &mut World, name: &str, tier: &str) -> Result<Response, Error> {
    let new = NewPool { name: name.into(), tier: Some(tier.into()), token: Some(1) };
    world.call(0, Request::Pool(PoolRequest::Create(new)))
}

/// In three racks. Each pool has so many servers, of two drives each.
pub fn world_of(pools: &[(&'static str, &str, usize)]) -> World {
    let mut world = World::new(3, pools.iter().map(|it| it.2).sum(), 2);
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
