//! A forced attach on the holder's own gateway.

use holdfast_manager::api::AttachmentState::{Active, Deposed};
use holdfast_manager::api::ErrorKind;
use holdfast_map::Move;

use crate::attachments::{attach_for, detached, invite, make_now, migrating, states};
use crate::late_calls::revision;
use crate::volumes::{attach, refusal};

#[test]
fn it_deposes_a_holder_that_it_does_not_name() {
    let mut world = detached();
    world.volume(0, attach_for("a", Some("vm"), None));
    assert_eq!(states(&world.volume(0, attach("a", true))), [("a", Active), ("a", Deposed)]);
}

#[test]
fn it_shuts_out_every_other_host_but_none_that_is_invited_later() {
    let mut world = migrating();
    let seen = revision(&mut world);
    assert_eq!(states(&world.volume(0, attach("a", true))), [("a", Active), ("b", Deposed)]);
    world.volume(0, invite("c"));
    assert_eq!(world.call_as_of(0, attach("a", true), seen).unwrap_err().kind, ErrorKind::Outdated);
}

#[test]
fn a_repeat_never_deposes_the_guest_that_force_has_promoted() {
    let mut world = detached();
    world.volume(0, attach_for("a", Some("vm"), None));
    world.volume(0, attach_for("b", Some("vm"), None));
    let destination =
        make_now(&mut world, "a", Move::Hear { is_qemu: true }).attachments.remove(1).id;
    let seen = revision(&mut world);
    assert_eq!(world.volume(0, attach("b", true)).attachments[0].id, destination);
    world.call_as_of(1, attach("b", true), seen).unwrap();
    assert_eq!(refusal(&mut world, attach("b", true)), ErrorKind::Conflict);
    let kept = world.volume(0, attach_for("b", Some("vm"), None));
    assert_eq!(states(&kept), [("b", Active), ("a", Deposed)]);
    assert_eq!(kept.attachments[0].id, destination);
}
