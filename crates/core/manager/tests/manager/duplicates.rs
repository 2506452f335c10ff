//! A drive that was copied to another medium takes its original's place only if no group needs that.

use holdfast_wire::control::{Medium, Standing};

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
