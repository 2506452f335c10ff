//! Guests that QEMU has paused, because a write found no space.

use holdfast_gateway::Error;

use crate::rig::*;

#[test]
fn a_guest_that_is_paused_for_space_is_named_through_restarts_until_it_runs() {
    let mut rig = Rig::new();
    rig.groups[0].full = true;
    assert_eq!(rig.ask(write(0, 1)), Some(Err(Error::NoSpace)));
    for is_paused in [true, false] {
        rig.pass(4000);
        rig.restart();
        rig.pass(7000);
        let state = rig.lane.report().volumes.remove(0).state;
        assert_eq!(state == holdfast_wire::control::VolumeState::StoppedForSpace, is_paused);
        assert_eq!(rig.ask(read(0)), filled(0));
    }
}

#[test]
#[should_panic(expected = "the paused guest is forgotten")]
fn known_bug_a_restart_forgets_a_paused_guest_over_tcp() {
    let is_paused = |rig: &Rig| rig.state() == holdfast_wire::control::VolumeState::StoppedForSpace;
    let mut rig = Rig::unstarted(HERE, Default::default());
    let connect = |rig: &mut Rig| {
        rig.settle();
        rig.open(CLIENT, VOLUME, holdfast_gateway::Origin::Remote);
    };
    connect(&mut rig);
    rig.groups[0].full = true;
    assert_eq!(rig.ask(write(0, 1)), Some(Err(Error::NoSpace)));
    rig.pass(11_000);
    assert!(is_paused(&rig));
    rig.kill();
    connect(&mut rig);
    rig.pass(7000);
    assert!(is_paused(&rig), "the paused guest is forgotten");
}
