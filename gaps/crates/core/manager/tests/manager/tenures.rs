//! One gateway's name, and the processes and shared memories that come to have it.

use std::time::Duration;

use holdfast_map::Endpoint;
use holdfast_wire::control::{FromManager, GatewayInfo, Incarnation, Tenure, ToManager};

use crate::volumes::{date_from_release_1, lane};
use crate::world::World;

/// Each `uptime` is another process.
fn ask(world: &mut World, manager: usize, process @ [boot, ..]: [u64; 3]) -> Option<Tenure> {
    ask_from(world, manager, boot, process)
}

fn ask_from(
    world: &mut World,
    manager: usize,
    host: u64,
    [boot, memory, uptime]: [u64; 3],
) -> Option<Tenure> {
    let incarnation = Incarnation { boot, memory, uptime: Duration::from_secs(uptime) };
    let gateway =
        GatewayInfo { name: "a".into(), host, incarnation, lanes: 1, socket_dir: "".into() };
    world.to_lanes.clear();
    let request =
        ToManager::StartLane { nonce: uptime, gateway, receipt: None, old_guests: vec![] };
    world.tell(manager, Endpoint::Lane(lane("a")), request);
    world.run(1);
    world.to_lanes.iter().find_map(|(_, message)| match message {
        FromManager::LaneStarted { tenure, .. } => Some(*tenure),
        _ => None,
    })
}

/// Asks until a twin would have been admitted.
fn start(world: &mut World, boot: u64, memory: u64, uptime: u64) -> Option<Tenure> {
    (0..8).find_map(|_| ask(world, 0, [boot, memory, uptime]))
}

fn tenure(since: u64, unknown_before: u64) -> Option<Tenure> {
    Some(Tenure { since, unknown_before: Duration::from_secs(unknown_before) })
}

#[test]
fn a_tenure_ends_with_each_change_of_memory_and_never_comes_back() {
    let world = &mut World::healthy(3, 3, 1);
    assert_eq!([10, 20].map(|uptime| start(world, 1, 1, uptime)), [tenure(1, 0); 2]);
    // A twin on another machine, and then the first machine again.
    assert_eq!(start(world, 2, 2, 5), tenure(3, 0));
    assert_eq!(start(world, 1, 1, 30), tenure(4, 0));
    // The memory is lost under running guests.
    assert_eq!([40, 50].map(|uptime| start(world, 1, 3, uptime)), [tenure(5, 40); 2]);
    // Likewise, while the twin has the name.
    assert_eq!(start(world, 2, 2, 6), tenure(7, 0));
    assert_eq!(start(world, 1, 4, 60), tenure(8, 60));
}

#[test]
fn a_dead_process_is_not_started_after_its_successor() {
    let world = &mut World::healthy(3, 3, 1);
    assert_eq!(start(world, 1, 1, 20), tenure(1, 0));
    assert_eq!(start(world, 1, 1, 10), None);
}

#[test]
fn a_late_request_from_an_earlier_boot_displaces_nobody() {
    let world = &mut World::healthy(3, 3, 1);
    assert_eq!(start(world, 1, 1, 10), tenure(1, 0));
    assert_eq!(ask(world, 1, [2, 2, 11]), None);
    assert_eq!(start(world, 3, 3, 12), tenure(2, 0));
    assert_eq!(ask(world, 1, [2, 2, 11]), None);
}

/// Later, a directory in another place may be an old copy.
#[test]
fn a_memory_may_move_only_on_leaving_release_1() {
    let world = &mut World::healthy(3, 3, 1);
    assert_eq!(start(world, 1, 1, 10), tenure(1, 0));
    date_from_release_1(world, "a");
    let mut moved = |host, uptime| (0..8).find_map(|_| ask_from(world, 0, host, [1, 1, uptime]));
    assert_eq!([moved(2, 20), moved(1, 30)], [tenure(1, 0), tenure(3, 0)]);
}
