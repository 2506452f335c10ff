//! The notes that release 1 left of guests that are still running.

use holdfast_gateway::*;
use holdfast_map::{Attachment, AttachmentId, Attachments, Move};

use crate::attachment::{KEPT, usage};
use crate::identity::{NEWCOMER, SECOND, ask_by_name, attach_anew};
use crate::rig::*;

/// The volume was attached in generation 3, went to another host, and came back in generation 5.
const ID: AttachmentId = AttachmentId { volume: VOLUME, number: 3 };

fn upgraded(generation: u64, term: Option<u64>) -> Rig {
    let mut rig = Rig::unstarted(HERE, Limits::default());
    let grant = rig.grant.as_mut().unwrap();
    let holder = grant.attachments.holder.as_mut().unwrap();
    (holder.id, holder.release_1_term) = (ID, Some(5));
    (grant.attachment, grant.generation) = (ID, 5);
    let note = Note {
        attachment: AttachmentId { number: 0, ..ID },
        guest: GUEST,
        name: Name::new("db"),
        is_named: false,
        tenure: rig.tenure.since,
        program: Program::BootedQemu,
        frontend: Frontend::VhostUser,
        standing: Standing::Release1 { generation, term },
        is_unaccounted: false,
        is_paused: false,
    };
    rig.host.put_note(None, note).unwrap();
    rig.kill();
    rig
}

fn read_as(rig: &mut Rig, asked: Asked) -> Option<Result<Answer, Error>> {
    ask_by_name(rig, Origin::Local(GUEST), asked, read(0))
}

#[test]
fn the_guest_of_the_last_term_has_its_disk_and_goes_on() {
    for asked in [Asked::Bare, Asked::Attachment(ID)] {
        let mut rig = upgraded(5, Some(5));
        rig.order(Attachments::detaching);
        assert_eq!(usage(&mut rig), KEPT);
        rig.kill();
        assert_eq!(read_as(&mut rig, asked), filled(0));
    }
}

/// A source that has been left, a destination that was never given the volume, and a guest of an earlier
/// attachment. The first two know it by the present id.
#[test]
fn a_guest_that_was_deposed_before_the_upgrade_stays_out() {
    for (generation, term, number) in [(3, Some(3), 3), (4, None, 3), (1, Some(1), 1)] {
        let mut rig = upgraded(generation, term);
        for asked in [Asked::Attachment(AttachmentId { number, ..ID }), Asked::Bare] {
            assert_eq!(read_as(&mut rig, asked), BARRED);
            rig.kill();
        }
    }
}

#[test]
fn a_guest_whose_volume_was_taken_before_its_gateway_was_upgraded_stays_out() {
    let mut rig = upgraded(5, Some(5));
    attach_anew(&mut rig, VOLUME);
    assert_eq!(read_as(&mut rig, Asked::Attachment(ID)), BARRED);
    assert_eq!(rig.lane.report().still_run, [ID]);
}

#[test]
fn no_migration_is_heard_of_beside_a_guest_that_was_deposed_before_the_upgrade() {
    for (generation, term) in [(3, Some(3)), (1, Some(1))] {
        let mut rig = upgraded(generation, term);
        rig.settle();
        rig.open(SECOND, VOLUME, Origin::Local(NEWCOMER));
        rig.order(|it| it.offering(Attachment::new(AttachmentId::drawn(VOLUME, 1), THERE)));
        rig.order(|it| it.after(THERE, it.serial, Move::Open { migrates: true }));
        rig.pass(4000);
        assert_eq!(usage(&mut rig), KEPT);
    }
}

#[test]
fn a_note_of_an_earlier_tenure_binds_nobody() {
    let mut rig = upgraded(5, Some(5));
    rig.tenure.since += 1;
    assert_eq!(read_as(&mut rig, Asked::Attachment(ID)), BARRED);
}
