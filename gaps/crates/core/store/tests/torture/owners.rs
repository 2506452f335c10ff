//! Whose a drive is.
//!
//! Invariant: a cut leaves the old owner or the new one, and every saved change.

use holdfast_drive::blocking;
use holdfast_store::{
    Identify, LONGEST_HOST_ID, LONGEST_SERVER_NAME, Label, OpenError, Opener, Owner,
};

use crate::golden::drive_of_release_1;
use crate::rig::{CLUSTER, Rig, SMALL};
use crate::workload::Workload;

fn label(rig: &mut Rig) -> Label {
    let writes = rig.drive.counters().writes;
    let label = blocking::run(&mut rig.drive, &mut rig.now, Identify::new(SMALL, Some(CLUSTER)));
    assert_eq!(rig.drive.counters().writes, writes);
    label.unwrap()
}

/// Cuts the power at every point of an opening, and then opens the drive for good.
fn change_hands(new_rig: impl Fn(u64) -> Rig, opener: &Opener, new: &Owner) {
    let mut whole = new_rig(0);
    let old = label(&mut whole).owner;
    whole.open(false).unwrap();
    let expected = format!("{:?}", whole.survey());
    let mut seen = Vec::new();
    for events in 0.. {
        let mut has_ended = false;
        for seed in 0..8 {
            let mut rig = new_rig(seed);
            rig.opener = opener.clone();
            has_ended = rig.open_within(false, events).is_some();
            rig.power_cut();
            let owner = label(&mut rig).owner;
            assert!(owner.as_ref() == Some(new) || (owner == old && !has_ended), "{owner:?}");
            seen.push(owner);
            rig.open(false).unwrap();
            assert_eq!(rig.store().owner(), Some(new));
            assert!(format!("{:?}", rig.survey()) == expected, "a cut after {events} lost data");
        }
        if has_ended {
            return assert!(seen.contains(&old));
        }
    }
}

#[test]
fn a_drive_of_release_1_gets_its_owner_whenever_the_power_is_cut() {
    let (image, owner) = (drive_of_release_1(), Owner::new("host", "server"));
    let found = label(&mut Rig::on(image.clone(), 0));
    assert_eq!((found.owner, found.format), (None, 10));
    change_hands(|seed| Rig::on(image.clone(), seed), &Opener::Server(owner.clone()), &owner);
}

#[test]
fn only_an_adoption_changes_the_owner_and_it_can_be_cut_anywhere() {
    let mut rig = Rig::small(1);
    rig.kill();
    rig.opener = Opener::Server(Owner::new("host", "server"));
    rig.open(false).unwrap();
    Workload::new(1, 20).run(&mut rig, 150);
    rig.settle();
    assert!(rig.store().stats().checkpoints > 0, "these must keep the owner");
    rig.kill();

    let writes = rig.drive.counters().writes;
    for stranger in [Owner::new("host", "other"), Owner::new("other", "server")] {
        rig.opener = Opener::Server(stranger);
        assert_eq!(rig.open(true), Err(OpenError::OtherOwner(Owner::new("host", "server"))));
    }
    assert_eq!(rig.drive.counters().writes, writes);

    let new = Owner::new(&"h".repeat(LONGEST_HOST_ID), &"s".repeat(LONGEST_SERVER_NAME));
    let image = rig.drive.image().clone();
    change_hands(|seed| Rig::on(image.clone(), seed), &Opener::Adopter(new.clone()), &new);
}
