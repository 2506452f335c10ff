use holdfast_wire::peer::Reserve;

use super::*;
use crate::commit::rig::Rig;
use crate::context::fixture::{A, B, C};

#[test]
fn the_group_has_the_room_of_its_fullest_awaited_drive() {
    let mut rig = Rig::new(&[A, B]);
    for (drive, room, share) in [(B, Room::Reclaiming, 7), (C, Room::Full, 0)] {
        let reserve = Reserve { size: 100, for_a_merge: 0, left: share, groups: 1 };
        rig.hear(drive, |ack| (ack.room, ack.reserve, ack.credits) = (room, Some(reserve), 0));
        assert_eq!(rig.sequencer.room(), Room::Reclaiming);
        assert_eq!(
            allowance(&rig.sequencer, Tier::Freeing),
            Some(Allowance { blocks: 7, share: 7 })
        );
    }
}

/// The ack that grants credits also says what is left, so the last group to be granted them knows.
#[test]
fn groups_that_ask_at_once_for_what_each_heard_was_left_do_not_spend_the_last_of_it() {
    let mut left = 128;
    let spendable = [(); 2].map(|()| {
        let mut rig = Rig::new(&[A, B]);
        rig.hear_of_reserve(128);
        assert!(allowance(&rig.sequencer, Tier::Upkeep).unwrap().blocks >= 64);
        left -= 64;
        let reserve = Some(Reserve { size: 400, for_a_merge: 0, left, groups: 2 });
        rig.hear(B, |ack| (ack.credits, ack.reserve) = (64, reserve));
        allowance(&rig.sequencer, Tier::Upkeep).unwrap().blocks.min(64)
    });
    assert_eq!(spendable, [64, 60]);
}
