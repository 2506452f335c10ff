//! A drive that was copied to another medium takes its original's place only if no group needs that.

use holdfast_map::Endpoint;
use holdfast_wire::control::{Author, LeaseRequest, Medium, Standing, ToManager};

use crate::map::without;
use crate::world::World;

fn standing_of_a_duplicate(others_run: bool) -> Standing {
    let mut world = World::healthy(3, 3, 1);
    world.servers[0].up = false;
    world.run(5);
    world.servers.iter_mut().skip(1).for_each(|it| it.up = others_run);
    world.run(5);
    let bay = &mut world.servers[0].bays[0];
    (bay.is_duplicate, bay.known_starts) = (true, None);
    world.servers[0].up = true;
    world.run(2);
    world.servers[0].bays[0].standing
}

#[test]
fn a_duplicate_stands_aside_unless_its_groups_serve() {
    assert_eq!(standing_of_a_duplicate(true), Standing::Clear);
    assert_eq!(standing_of_a_duplicate(false), Standing::OriginalIsNeeded);
}

#[test]
fn of_two_media_that_count_the_same_start_the_second_is_told_so() {
    let mut world = World::healthy(3, 3, 1);
    let first = world.servers[0].bays[0].medium;
    for (medium, expected) in [(Medium(7), Standing::Displaced), (first, Standing::Clear)] {
        let bay = &mut world.servers[0].bays[0];
        (bay.medium, bay.known_starts) = (medium, None);
        world.run(2);
        assert_eq!(world.servers[0].bays[0].standing, expected);
    }
}

#[test]
fn an_earlier_start_of_a_drive_gets_no_lease_and_changes_no_group() {
    for (behind, asks_for_lease) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut world = World::healthy(3, 3, 1);
        let record = world.groups().remove(0);
        let (drive, group, config) = (record.primary, record.id, record.config);
        let server = world.servers.iter().position(|it| it.bays[0].drive == drive).unwrap();
        let from = Endpoint::Shard(world.servers[server].id);
        let author = Author { drive, starts: world.servers[server].bays[0].starts - behind };
        let is_granted = if asks_for_lease {
            let lease = LeaseRequest { author, group, config, nonce: 1 };
            (0..3).for_each(|manager| world.tell(manager, from, ToManager::AskLease(lease)));
            world.run(1);
            world.servers[server].may_read_alone(group)
        } else {
            let proposal = without(&record, 1);
            world.tell(0, from, ToManager::Propose(vec![(author, proposal.clone())]));
            (0..2).for_each(|_| world.tick());
            let after = world.groups().remove(0);
            after.counted().all(|it| proposal.counted.contains(&it))
        };
        assert_eq!(is_granted, behind == 0, "lease: {asks_for_lease}");
    }
}
