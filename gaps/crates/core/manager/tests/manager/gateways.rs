//! Listing gateways, and what is done about a dead one.

use holdfast_manager::api::{Attach, AttachmentState, ErrorKind, GatewayInfo, Request, Response};
use holdfast_wire::control::LaneReport;

use crate::attachments::{attach_for, detached, migrating, offered, show, states, tell};
use crate::etcd::Etcd;
use crate::late_calls::revision;
use crate::map_rebuild::{APPLY, rebuild};
use crate::snapshots::{run, take};
use crate::volumes::{attach, grants, refusal, start};
use crate::world::{ManagerNode, World, create};

fn evacuate(gateway: &str, force: bool) -> Request {
    Request::Evacuate { gateway: gateway.into(), force }
}

fn remove(gateway: &str) -> Request {
    Request::RemoveGateway { gateway: gateway.into() }
}

fn listed(world: &mut World, name: &str) -> Option<GatewayInfo> {
    let Ok(Response::Gateways(all)) = world.call(0, Request::ListGateways) else { panic!() };
    all.into_iter().find(|it| it.name == name)
}

#[test]
fn an_evacuation_frees_every_volume_and_export_of_one_gateway() {
    let mut world = detached();
    let export = Request::Export { snapshot: "db@s".parse().unwrap(), gateway: Some("a".into()) };
    run(&mut world, [take("db@s"), export, attach_for("a", Some("vm-7"), None)]);
    for number in 0..40 {
        let (name, gateway) = (format!("v{number}"), Some(["a", "b"][number % 2].into()));
        world.volume(0, create(&name, 1 << 30, 2));
        world.volume(0, Request::Attach { name, how: Attach { gateway, ..Attach::default() } });
    }
    let counts = |world: &mut World, name| {
        listed(world, name).map(|it| (it.volumes, it.exports, it.deposed))
    };
    assert_eq!(counts(&mut world, "a"), Some((21, 1, 0)));
    world.call(0, evacuate("a", false)).unwrap();
    assert_eq!(["a", "b"].map(|it| counts(&mut world, it)), [Some((0, 0, 21)), Some((20, 0, 0))]);
    assert_eq!(grants(&mut world, "a"), []);
    world.volume(0, attach("c", false));
}

#[test]
fn a_gateway_that_reports_is_evacuated_only_by_force() {
    let mut world = offered();
    tell(&mut world, "a", LaneReport::default());
    assert_eq!(refusal(&mut world, evacuate("a", false)), ErrorKind::Conflict);
    assert_eq!(refusal(&mut world, evacuate("typo", true)), ErrorKind::NotFound);
    world.call(0, evacuate("a", true)).unwrap();
    assert_eq!(show(&mut world).gateway, None);
}

#[test]
fn an_evacuation_of_one_end_of_a_migration_spares_the_other() {
    for (dead, other) in [("a", "b"), ("b", "a")] {
        let mut world = migrating();
        world.run(4);
        world.call(0, evacuate(dead, false)).unwrap();
        let after = show(&mut world);
        assert_eq!(
            states(&after),
            [(other, AttachmentState::Active), (dead, AttachmentState::Deposed)]
        );
    }
}

#[test]
fn an_evacuation_is_on_the_drives_when_it_is_answered() {
    let mut world = offered();
    world.call(0, evacuate("a", false)).unwrap();
    world.etcd = Etcd::default();
    world.managers.fill_with(|| ManagerNode::new(world.now));
    rebuild(&mut world, 0, APPLY);
    world.run(10);
    assert_eq!(states(&show(&mut world)), [("a", AttachmentState::Deposed)]);
}

#[test]
fn a_late_evacuation_spares_what_the_gateway_has_been_given_since() {
    let mut world = offered();
    let seen = revision(&mut world);
    world.call_as_of(0, evacuate("a", true), seen).unwrap();
    world.volume(0, attach("a", false));
    assert_eq!(
        world.call_as_of(1, evacuate("a", true), seen).unwrap_err().kind,
        ErrorKind::Outdated
    );
}

#[test]
fn a_removed_gateway_has_no_guests_and_goes_on_counting_if_it_returns() {
    let mut world = offered();
    assert_eq!(refusal(&mut world, remove("a")), ErrorKind::Conflict);
    run(&mut world, [evacuate("a", false), remove("a"), remove("a")]);
    assert_eq!((listed(&mut world, "a"), show(&mut world).deposed), (None, vec![]));
    assert!(world.status(0).gateways.iter().all(|it| it.name != "a"));
    assert_eq!(refusal(&mut world, attach("a", false)), ErrorKind::NotFound);
    assert_eq!(start(&mut world, 0, "a", 2), 2);
    world.volume(0, attach("a", false));
}
