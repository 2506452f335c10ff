use holdfast_manager::api::AttachmentState::{Deposed, Incoming, Offered};

use crate::attachments::{attach_for, offered, show, states};

#[test]
fn an_offer_left_from_an_earlier_try_does_not_keep_a_migration_open() {
    let mut world = offered();
    let source = show(&mut world).attachments.remove(0).id;
    let to_c = attach_for("c", None, Some(&source));
    world.volume(0, to_c.clone());
    let open = world.volume(0, attach_for("b", Some("vm-7"), Some(&source)));
    assert_eq!(states(&open)[1..], [("b", Incoming), ("c", Offered)]);
    assert_eq!(states(&world.volume(0, to_c))[1..], [("c", Offered), ("b", Deposed)]);
}
