//! Attacks that take too many steps for a fuzzer to find, written by hand.

use holdfast_block::{Extent, LayerId, OBJECT_BLOCKS, ObjectKey, Padding, Version};
use holdfast_map::SavedReceipt;
use holdfast_wire::stream::{Merge, ParentRelation, Write};

use super::*;

/// A new write that calls itself acknowledged.
pub(super) fn false_resend(extent: Extent, payload: Option<Payload>) -> Write {
    Write {
        epoch: Epoch::ZERO,
        number: 0,
        extent,
        payload,
        merge: None,
        parent_relation: ParentRelation::Ground,
        proof: None,
        acknowledged: true,
        report_held: false,
        heavy: false,
    }
}

impl Intruder {
    /// The place of its permit for this volume, once it has asked for its grants again.
    pub(super) fn permit_for(&mut self, volume: VolumeId) -> u8 {
        self.take(Step::Report(Box::default()));
        let place = self.permits.iter().rposition(|it| it.permit.volume == volume);
        place.expect("the volume is attached to it") as u8
    }

    fn ask(&mut self, permit: u8, group: u8, astray: bool, request: Request) {
        self.take(Step::Stream { permit, group, number: 1, start: 1, astray, request });
    }

    fn open(&mut self, permit: u8, group: u8, saved: SavedReceipt) {
        self.ask(permit, group, false, Request::Open { saved, handed_over: false });
        self.take(Step::Wait { millis: 20 });
    }

    /// On the stream that opened last.
    fn send_write(&mut self, extent: Extent, payload: Option<Payload>) {
        self.take(Step::InTurn(Request::Write(false_resend(extent, payload))));
    }

    /// Says whether the write was saved.
    fn force_write(&mut self, index: u32, first: u16, count: u16) -> bool {
        let (stream, _) = self.opened.expect("a stream is open");
        let object = ObjectKey { volume: stream.volume, layer: LayerId(0), index };
        let extent = Extent { object, first, count };
        let data = vec![6; usize::from(count) * BLOCK_BYTES];
        self.send_write(extent, Some(Payload::checksummed(&self.cluster.key, extent, data.into())));
        let is_saved = |it: &Self| it.durable.get(&stream) == it.written.get(&stream);
        (0..20).any(|_| {
            self.take(Step::Wait { millis: 100 });
            is_saved(self)
        })
    }
}

#[test]
fn a_forged_claim_of_lost_writes_stalls_no_group() {
    let mut intruder = Intruder::new();
    let own = intruder.cluster.create("forger", HOSTILE);
    let permit = intruder.permit_for(own);
    let mut forged = SavedReceipt::NONE;
    forged.version = Version::MAX;
    intruder.open(permit, 0, forged);
    assert_eq!(intruder.opened, None);
    intruder.take(Step::Wait { millis: 1500 });
    intruder.check_manager();
}

#[test]
fn a_write_beyond_its_object_harms_nobody() {
    let mut intruder = Intruder::new();
    let own = intruder.cluster.create("overrunner", HOSTILE);
    let permit = intruder.permit_for(own);
    intruder.open(permit, 0, SavedReceipt::NONE);
    assert!(intruder.force_write(0, 0, 1));
    let object = ObjectKey { volume: own, layer: LayerId(0), index: 0 };
    intruder.send_write(Extent { object, first: OBJECT_BLOCKS - 1, count: 2 }, None);
    intruder.take(Step::Wait { millis: 1500 });
    let (_, before) = intruder.opened.take().expect("it was open");
    let request = Request::Open { saved: SavedReceipt::NONE, handed_over: false };
    intruder.take(Step::Stream { permit, group: 0, number: 2, start: 1, astray: false, request });
    assert_eq!(intruder.opened.map(|(_, epoch)| epoch), Some(before), "the group peered again");
    intruder.check_manager();
}

#[test]
fn a_padded_write_is_saved_only_if_it_makes_sense() {
    let mut intruder = Intruder::new();
    let own = intruder.cluster.create("padder", HOSTILE);
    let permit = intruder.permit_for(own);
    let object = ObjectKey { volume: own, layer: LayerId(0), index: 0 };
    let extent = Extent { object, first: OBJECT_BLOCKS - 1, count: 1 };
    let data = Payload::checksummed(&intruder.cluster.key, extent, vec![6; BLOCK_BYTES].into());
    let cases = [
        (0, 0, Some(&data), false),
        (4096, 0, Some(&data), false),
        (1, u16::MAX, Some(&data), false),
        (2048, 2048, Some(&data), false),
        (512, 0, None, false),
        (512, 512, Some(&data), true),
    ];
    for (number, (head, tail, payload, is_saved)) in (1..).zip(cases) {
        let request = Request::Open { saved: SavedReceipt::NONE, handed_over: false };
        intruder.take(Step::Stream { permit, group: 0, number, start: 1, astray: false, request });
        intruder.take(Step::Wait { millis: 20 });
        let padding = Padding { head, tail };
        let merge = Merge { id: 1, padding, below: Default::default(), has_parents: false };
        let (merge, acknowledged) = (Some(Box::new(merge)), false);
        let write = Write { merge, acknowledged, ..false_resend(extent, payload.cloned()) };
        intruder.take(Step::InTurn(Request::Write(write)));
        intruder.take(Step::Wait { millis: 100 });
        let (stream, _) = intruder.opened.expect("it was open");
        assert_eq!(intruder.durable.get(&stream) == Some(&1), is_saved, "{padding:?}");
    }
    intruder.check_manager();
}

#[test]
fn endless_false_complaints_move_a_primary_only_a_few_times() {
    let mut intruder = Intruder::new();
    let own = intruder.cluster.create("complainer", HOSTILE);
    let permit = intruder.permit_for(own);
    let configs = |it: &Intruder| it.cluster.manager.groups().map(|it| it.config).sum::<u32>();
    let mut complain_for_two_minutes = || {
        let before = configs(&intruder);
        for _ in 0..1200 {
            let (known_config, unheard_for) = (u32::MAX, Duration::from_secs(3600));
            intruder.ask(permit, 0, true, Request::Locate { known_config, unheard_for });
            intruder.take(Step::Wait { millis: 100 });
        }
        configs(&intruder) - before
    };
    // Each of the three copies takes over four times. Two of them hand back after three of those.
    // From then on, each primary leads for 12.8 s.
    for most in [3 * 4 + 2 * 3 + 9, 10] {
        let moves = complain_for_two_minutes();
        assert!((1..=most).contains(&moves), "{moves} moves");
    }
}

#[test]
fn false_resends_leave_some_of_a_full_drives_reserve_to_other_volumes() {
    let mut intruder = Intruder::new();
    let [hog, neighbour] = ["hog", "neighbour"].map(|it| intruder.cluster.create(it, HOSTILE));
    let resize = api::Request::Resize { name: "hog".into(), size_bytes: 1 << 30 };
    intruder.cluster.call(resize).expect("a volume can grow");
    let permit = intruder.permit_for(hog);
    let groups = intruder.permits[usize::from(permit)].permit.groups.len();
    for group in 0..groups {
        intruder.open(permit, group as u8, SavedReceipt::NONE);
        let objects = (group as u32..1024).step_by(groups);
        let mut places =
            objects.flat_map(|it| (0..OBJECT_BLOCKS).step_by(8).map(move |at| (it, at)));
        assert!(!places.all(|(index, first)| intruder.force_write(index, first, 8)));
    }
    let permit = intruder.permit_for(neighbour);
    intruder.open(permit, 0, SavedReceipt::NONE);
    assert!(intruder.force_write(0, 0, 8));
}

/// A stream's writes are numbered in order, so the trim goes first on the next one, as a lane's would.
#[test]
fn a_resend_that_has_no_room_makes_way_for_its_volumes_trims() {
    let mut intruder = Intruder::new();
    let volume = intruder.cluster.create("hog", HOSTILE);
    let resize = api::Request::Resize { name: "hog".into(), size_bytes: 1 << 30 };
    intruder.cluster.call(resize).expect("a volume can grow");
    let permit = intruder.permit_for(volume);
    let groups = intruder.permits[usize::from(permit)].permit.groups.len();
    intruder.open(permit, 0, SavedReceipt::NONE);
    let objects = (0..1024).step_by(groups);
    let mut places = objects.flat_map(|it| (0..OBJECT_BLOCKS).step_by(8).map(move |at| (it, at)));
    assert!(!places.all(|(index, first)| intruder.force_write(index, first, 8)));

    let (stream, _) = intruder.opened.expect("a stream has opened");
    assert_eq!(intruder.closures.get(&stream), Some(&Closure::NoRoomToResend));
    assert_eq!(intruder.durable[&stream] + 1, intruder.written[&stream]);

    let request = Request::Open { saved: SavedReceipt::NONE, handed_over: false };
    intruder.take(Step::Stream { permit, group: 0, number: 2, start: 1, astray: false, request });
    intruder.take(Step::Wait { millis: 20 });
    let object = ObjectKey { volume, layer: LayerId(0), index: 0 };
    intruder.send_write(Extent { object, first: 0, count: OBJECT_BLOCKS }, None);
    (0..5).for_each(|_| intruder.take(Step::Wait { millis: 1000 }));
    let durable = intruder.durable.get(&StreamId { number: 2, ..stream });
    assert_eq!(durable, Some(&1), "the volume cannot free its own room");
    let (index, first) = places.next().expect("the drives are smaller than the volume");
    assert!(intruder.force_write(index, first, 8));
}
