//! A removal that names a slot never takes the drive that has replaced the one that was meant.

use holdfast_block::DriveId;
use holdfast_manager::api::{Duty, Error, Place, PlaceKind, Request, Response};

use crate::server::Bay;
use crate::world::{World, assert_notes};

const NEW: DriveId = DriveId(9999);

fn named(name: impl ToString) -> Place {
    Place { kind: PlaceKind::Drive, name: name.to_string() }
}

/// As `holdfast remove` does.
fn remove(world: &mut World, place: Place) -> Result<Place, Error> {
    let Response::Place(place) = world.call(0, Request::FindToRemove { place })? else { panic!() };
    world.call(0, Request::Drain { place: place.clone() })?;
    world.run(120);
    world.call(0, Request::Remove { place: place.clone(), give_up_blocks: false }).map(|_| place)
}

#[test]
fn a_slot_stands_for_its_drained_drive_and_never_for_the_successor() {
    for is_drained in [true, false] {
        let mut world = World::healthy(3, 3, 2);
        let (old, slot) = (world.servers[0].bays[0].drive, named("server0:slot0"));
        if is_drained {
            world.call(0, Request::Drain { place: slot.clone() }).unwrap();
            world.run(120);
        }
        world.servers[0].bays[0] = Bay::blank(NEW);
        world.run(120);
        let drain = world.call(0, Request::Drain { place: slot.clone() }).unwrap_err().message;
        assert!(drain.contains("`holdfast drain --drive ID`"), "{drain}");
        if is_drained {
            assert_notes(&world.status(0), &format!("`holdfast remove --drive {old}`"));
            assert_eq!(remove(&mut world, slot.clone()).unwrap(), named(old));
        }
        let refusal = remove(&mut world, slot.clone()).unwrap_err().message;
        assert!(refusal.contains(&format!("{NEW} is there now")), "{refusal}");
        let direct =
            world.call(0, Request::Remove { place: slot, give_up_blocks: false }).unwrap_err();
        assert_eq!(direct.message, refusal);
        assert!(world.status(0).drives.iter().all(|drive| drive.duty == Duty::InService));
        assert_eq!(remove(&mut world, named(NEW)).unwrap(), named(NEW));
    }
}
