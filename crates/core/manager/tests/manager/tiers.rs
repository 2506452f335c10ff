//! No slip in a tier's name lifts a quota.

use holdfast_manager::api::{
    Error, NewPool, NewProject, PoolRequest, PoolSettings, ProjectRequest, ProjectSettings,
    Request, Response,
};

use crate::pools::world_of;
use crate::world::World;

fn set_tier(world: &mut World, pool: &str, tier: &str) -> Result<Response, Error> {
    let settings = PoolSettings { tier: tier.into() };
    world.call(0, Request::Pool(PoolRequest::Set { name: pool.into(), settings }))
}

#[test]
fn a_tier_has_one_spelling() {
    let mut world = world_of(&[("a", "nvme", 3), ("b", "sata", 3)]);
    let mut create = |name: &str, tier: Option<&str>| {
        let new = NewPool { name: name.into(), tier: tier.map(Into::into), token: None };
        world.call(0, Request::Pool(PoolRequest::Create(new)))
    };
    for (name, tier) in [("c", Some("NVMe")), ("NVME", None), ("c", Some("nvme_"))] {
        assert!(create(name, tier).unwrap_err().message.contains("`--tier nvme`"));
    }
    assert!(create("c d", None).unwrap_err().message.contains("up to 32"));
    create("c", Some("nvme")).unwrap();
    assert!(set_tier(&mut world, "b", "NVMe").unwrap_err().message.contains("`--tier nvme`"));
    set_tier(&mut world, "b", "SATA").unwrap();
}

#[test]
fn renaming_a_tier_lifts_no_quota_unasked() {
    let mut world = world_of(&[("a", "nvme", 3), ("b", "nvme", 3)]);
    let tier_quotas = [("nvme".to_owned(), 1 << 30)].into();
    let new = NewProject { name: "acme".into(), tier_quotas, ..NewProject::default() };
    world.call(0, Request::Project(ProjectRequest::Create(new))).unwrap();
    set_tier(&mut world, "a", "sata").unwrap();
    let refusal = set_tier(&mut world, "b", "quick").unwrap_err().message;
    assert!(refusal.contains("project acme") && refusal.contains("nvme=none"), "{refusal}");

    let tier_quotas = [("nvme".to_owned(), None)].into();
    let settings = ProjectSettings { tier_quotas, ..ProjectSettings::default() };
    world.call(0, Request::Project(ProjectRequest::Set { name: "acme".into(), settings })).unwrap();
    set_tier(&mut world, "b", "quick").unwrap();
}
