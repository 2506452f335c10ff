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
