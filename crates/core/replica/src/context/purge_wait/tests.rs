use holdfast_store::Space;
use holdfast_wire::peer::Room;

use super::*;
use crate::context::room::Reservations;

const TICK: Duration = Duration::from_millis(100);
const FULL: Space = Space { capacity: 60_000, used: 60_000, writable: 0, reclaiming: false };
const ROOMY: Space = Space { used: 59_000, writable: 1000, ..FULL };

/// A drive that has heard of trash.
struct Rig {
    now: Time,
    drive: Reservations,
}

impl Rig {
    fn new() -> Self {
        let mut drive = Reservations::default();
        drive.purge_wait.hear_of_trash(Time(0), true);
        Self { now: Time(0), drive }
    }

    /// Returns what a primary is told then.
    fn tick(&mut self, space: Space) -> Room {
        self.now = self.now + TICK;
        self.drive.tick(self.now, TICK, space);
        self.drive.tell_room(self.now, space)
    }

    /// The drive has room in one tick out of five. Returns how long it went on until a write was refused.
    fn stay_at_the_brim(&mut self, most: Duration) -> Option<Duration> {
        let began = self.now + TICK;
        while self.now + TICK < began + most {
            for _ in 0..4 {
                if self.tick(FULL) == Room::Full {
                    return Some(self.now - began);
                }
            }
            assert_eq!(self.tick(ROOMY), Room::Plenty);
        }
        None
    }

    fn wait_for_a_refusal(&mut self) -> Option<Duration> {
        self.stay_at_the_brim(10 * WAIT_FOR_A_PURGE)
    }
}

#[test]
fn a_little_room_now_and_then_does_not_prolong_the_wait_for_a_purge() {
    assert_eq!(Rig::new().wait_for_a_refusal(), Some(WAIT_FOR_A_PURGE));
}

#[test]
fn each_purge_that_frees_something_begins_the_wait_anew_once_it_has() {
    let mut rig = Rig::new();
    for _ in 0..5 {
        assert_eq!(rig.stay_at_the_brim(WAIT_FOR_A_PURGE / 2), None);
        rig.drive.purge_wait.note_purge();
        for _ in 0..200 {
            assert_eq!(rig.tick(Space { reclaiming: true, ..FULL }), Room::Reclaiming);
        }
        rig.tick(ROOMY);
    }
    assert_eq!(rig.wait_for_a_refusal(), Some(WAIT_FOR_A_PURGE));
}

#[test]
fn a_drive_that_has_had_room_for_a_while_has_a_whole_wait_for_a_purge() {
    let mut rig = Rig::new();
    assert_eq!(rig.stay_at_the_brim(WAIT_FOR_A_PURGE / 2), None);
    let until = rig.now + TO_ANSWER_ALL;
    while rig.now < until {
        rig.tick(ROOMY);
    }
    assert_eq!(rig.wait_for_a_refusal(), Some(WAIT_FOR_A_PURGE));
}

/// They may be of another project, which has trash.
#[test]
fn later_writes_wait_for_a_purge_once_the_earlier_ones_have_been_refused() {
    let mut rig = Rig::new();
    rig.wait_for_a_refusal();
    let until = rig.now + TO_ANSWER_ALL;
    while rig.now < until {
        assert_eq!(rig.tick(FULL), Room::Full);
    }
    rig.tick(ROOMY);
    assert_eq!(rig.wait_for_a_refusal(), Some(WAIT_FOR_A_PURGE));
}

#[test]
fn a_drive_that_stays_full_waits_for_a_purge_only_once() {
    let mut rig = Rig::new();
    let told = Vec::from_iter((0..500).map(|_| rig.tick(FULL)));
    assert_eq!(told, [vec![Room::Reclaiming; 80], vec![Room::Full; 420]].concat());
}
