//! A mistyped rack is not another rack.

use holdfast_manager::api::{Place, PlaceKind, Request};
use holdfast_manager::plain_name;
use holdfast_map::ServerId;

use crate::server::Server;
use crate::world::{World, assert_says};

fn server_in(number: usize, rack: &str) -> Server {
    let mut server = Server::new(number, 0, 1);
    server.rack = rack.into();
    server
}

#[test]
fn only_case_punctuation_and_leading_zeros_are_overlooked() {
    for name in ["Rack1", "RACK 1", "rack-1", "rack_01", " rack1\u{a0}", "rack1.", "\u{feff}rack1"]
    {
        assert_eq!(plain_name(name), plain_name("rack1"), "{name:?}");
    }
    assert_eq!(plain_name("Стойка1"), plain_name("стойка1"));
    for [one, other] in [["rack1", "rack10"], ["r1-11", "r11-1"], ["r0", "r"], ["架甲", "架乙"]]
    {
        assert_ne!(plain_name(one), plain_name(other));
    }
}

#[test]
fn a_letter_of_another_script_that_looks_the_same_makes_no_other_name() {
    for name in ["r\u{430}ck1", "RA\u{421}K1", "rac\u{3ba}1"] {
        assert_eq!(plain_name(name), plain_name("rack1"), "{name:?}");
    }
    let racks = ('А'..='Я').map(|letter| plain_name(&format!("стойка {letter}")));
    assert_eq!(std::collections::BTreeSet::from_iter(racks).len(), 32);
}

#[test]
fn a_new_spelling_of_a_rack_gets_no_copies_until_it_is_mended() {
    let mut world = World::healthy(3, 3, 1);
    world.servers.push(server_in(3, "Rack1"));
    world.run(60);
    let drive = world.servers[3].bays[0].drive;
    assert_eq!(world.load(drive), 0);
    assert!(world.servers[3].objections.iter().any(|it| it.contains(r#"spell it "rack1""#)));
    world.servers[3].rack = "rack1".into();
    world.run(60);
    assert!(world.load(drive) > 0);
}

#[test]
fn an_old_server_cannot_bring_a_new_spelling_unless_it_has_the_rack_to_itself() {
    let mut world = World::healthy(3, 4, 1);
    for (server, rack, is_refused) in [(0, "Rack0", true), (1, "Rack1", false)] {
        let server = &mut world.servers[server];
        (server.rack, server.bays[0].starts, server.bays[0].known_starts) = (rack.into(), 2, None);
        let name = server.name.clone();
        world.run(3);
        let server = world.servers.iter().find(|it| it.name == name).unwrap();
        assert_eq!(server.bays[0].known_starts.is_none(), is_refused);
    }
}

/// Each is planned before the other is in etcd.
#[test]
fn two_spellings_that_come_at_once_do_not_both_start() {
    let mut world = World::healthy(3, 3, 1);
    world.servers.extend([server_in(3, "rack7"), server_in(4, "Rack7")]);
    for starts in [0, 1] {
        for number in [3, 4] {
            let server = &mut world.servers[number];
            (server.up, server.bays[0].starts, server.bays[0].known_starts) = (true, starts, None);
            let (from, enrolment) = (holdfast_map::Endpoint::Shard(server.id), server.enrolment(0));
            world.tell(0, from, holdfast_wire::control::ToManager::Enrol(enrolment));
        }
        world.run(3);
    }
    assert!(world.servers[3..].iter().any(|it| it.bays[0].known_starts.is_none()));
}

#[test]
fn a_server_cannot_take_a_spelling_of_anothers_name_until_that_is_removed() {
    let mut world = World::healthy(3, 4, 1);
    let mut new = Server::new(4, 0, 1);
    (new.name, new.id.server) = ("Server3".into(), ServerId::named("Server3"));
    world.servers.push(new);
    world.run(5);
    assert!(world.servers[4].objections.iter().any(|it| it.contains(r#"a server "server3""#)));
    let place = Place { kind: PlaceKind::Server, name: "server3".into() };
    world.call(0, Request::Drain { place: place.clone() }).unwrap();
    world.run(120);
    world.call(0, Request::Remove { place, give_up_blocks: false }).unwrap();
    world.run(5);
    assert!(world.servers[4].bays[0].known_starts.is_some());
}

#[test]
fn a_pair_that_release_1_let_in_goes_on_serving_and_is_not_called_healthy() {
    let mut world = World::healthy(4, 5, 1);
    for entry in world.etcd.entries.values_mut().filter(|it| it.key.starts_with("holdfast/drives/"))
    {
        let mut value = entry.value.to_vec();
        if let Some(at) = value.windows(5).position(|it| it == b"rack3") {
            value[at..][..5].copy_from_slice(b"Rack0");
        }
        entry.value = value;
    }
    world.servers[3].rack = "Rack0".into();
    crate::old_maps::restart_managers(&mut world);
    for server in &mut world.servers {
        (server.bays[0].starts, server.bays[0].known_starts) = (2, None);
    }
    world.run(10);
    let status = world.status(0);
    assert!(world.servers.iter().all(|it| it.objections.is_empty()) && !status.healthy);
    assert_eq!(status.groups.not_serving, 0);
    assert_says(&status, r#""Rack0" and "rack0""#);

    let server = &mut world.servers[3];
    (server.rack, server.bays[0].starts, server.bays[0].known_starts) = ("rack0".into(), 3, None);
    world.run(5);
    world.run_until_healthy(300);
    assert!(world.groups().iter().all(|group| world.racks_of(group) == 3));
}
