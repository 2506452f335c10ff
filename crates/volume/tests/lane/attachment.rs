//! Volumes that grow, leave, and are taken away.

use holdfast_volume::{ClientId, Error, Event, GuestId, Host, Origin, Request};
use holdfast_wire::control::VolumeState;

use crate::rig::*;

#[test]
fn a_volume_grows_under_its_client() {
    let mut rig = Rig::new();
    let beyond = (128 << 20) / BLOCK;
    assert_eq!(rig.ask(write(beyond, 1)), Some(Err(Error::OutOfRange)));
    rig.change_grant(|grant| grant.volume.size_bytes *= 2);
    assert_eq!(rig.ask(write(beyond, 1)), DONE);
    let events = [rig.lane.poll_event(), rig.lane.poll_event(), rig.lane.poll_event()];
    assert!(matches!(events, [Some(Event::Attached(_)), Some(Event::Grown(_)), None]));
}

#[test]
fn a_detach_waits_until_every_write_is_durable() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    rig.change_grant(|grant| grant.releasing = true);
    assert_eq!(rig.ask(write(1, 2)), Some(Err(Error::Releasing)));
    assert_eq!(rig.state(), VolumeState::Serving);
    rig.save();
    assert_eq!((rig.state(), rig.ask(Request::Flush)), (VolumeState::Released, DONE));

    rig.push_grants(rig.revision + 1, None);
    assert_eq!(rig.ask(read(0)), Some(Err(Error::Revoked)));
    assert!(rig.host.regions().is_empty() && !rig.host.is_barred(GUEST, "db"));
}

#[test]
fn a_fenced_gateway_fails_everything() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask(write(0, 1)), DONE);
    let flush = rig.begin(Request::Flush);
    rig.groups[1].fence.generation += 1;
    let revoked = Some(Err(Error::Revoked));
    assert_eq!((rig.ask(read(FAR)), rig.answer(flush)), (revoked.clone(), revoked.clone()));
    assert_eq!((rig.ask(Request::Flush), rig.ask(read(0))), (revoked.clone(), revoked));
    assert!(matches!(rig.state(), VolumeState::Failed(_)));
}

#[test]
fn writes_of_an_old_attachment_are_discarded_and_their_guest_is_told() {
    for gateway_was_down in [false, true] {
        let mut rig = Rig::new();
        assert_eq!(rig.ask(write(0, 1)), DONE);
        rig.groups[0].cut_power();
        rig.groups[0].outbox.clear();
        if gateway_was_down {
            rig.grant.as_mut().unwrap().generation += 2;
            rig.kill();
            rig.settle();
        } else {
            rig.change_grant(|grant| grant.generation += 2);
            assert_eq!(rig.ask(read(0)), Some(Err(Error::Revoked)));
        }
        rig.restart();
        assert_eq!(rig.ask(Request::Flush), Some(Err(Error::WritesLost)));
        rig.lane.connect(ClientId(2), VOLUME, Origin::Local(GuestId(78))).unwrap();
        let tag = rig.submit_as(ClientId(2), read(0));
        assert_eq!(rig.answer(tag), filled(0));
    }
}
