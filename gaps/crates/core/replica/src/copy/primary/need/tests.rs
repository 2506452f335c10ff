use holdfast_block::VolumeId;

use super::*;
use crate::commit::rig::{EARLIER, EPOCH, Rig, WRITE, trim_of};
use crate::context::Found;
use crate::context::fixture::{A, B, C, Fixture, record};

#[test]
fn an_object_may_be_held_from_when_its_write_is_numbered_until_the_store_says_otherwise() {
    let mut rig = Rig::new(&[A, B, C]);
    let at = |layer| ObjectKey { layer: LayerId(layer), ..ObjectKey::default() };
    let extent = holdfast_block::Extent { object: at(1), first: 0, count: 1 };
    let payload =
        holdfast_block::Payload { checksums: Default::default(), bytes: Default::default() };
    rig.sequencer.append(&mut rig.it.cx(), Operation::Write { extent, payload }, WRITE);
    let top_layer = |rig: &mut Rig, from| top_layer(&rig.it.cx(), &rig.sequencer, at(from));
    assert_eq!(
        [2, 0].map(|from| top_layer(&mut rig, from)),
        [Peek::Layer(LayerId(1)), Peek::Nothing]
    );
    let nothing = holdfast_store::Change::Metadata { name: 0, value: None };
    rig.it.cx().submit(nothing, Some(EPOCH.at(1))).unwrap();
    assert_eq!(top_layer(&mut rig, 2), Peek::Nothing);
}

#[test]
fn a_trim_waits_until_the_store_knows_what_lies_beneath_it() {
    let in_layer = |layer| {
        let object = ObjectKey { volume: VolumeId(1), index: 0, layer: LayerId(layer) };
        holdfast_block::Extent { object, first: 0, count: 1 }
    };
    let change = holdfast_store::Change::Zero { extent: in_layer(0), version: EARLIER.at(1) };
    let saved = holdfast_store::Entry { group: holdfast_block::GroupId(0), change, head: None };
    let mut rig = Rig::new(&[A, B, C]);
    rig.it = Fixture::restarted_after(record(&[A, B, C], &[]), Some(saved));
    let trim = Write {
        epoch: EPOCH,
        number: 1,
        extent: in_layer(1),
        payload: None,
        merge: None,
        parent_relation: ParentRelation::Ground,
        proof: None,
        acknowledged: false,
        report_held: false,
        heavy: false,
    };
    assert!(Need::of(&rig.it.cx(), &rig.sequencer, &trim, None).is_none());
}

#[test]
fn a_trim_counts_as_freeing_only_over_data_of_its_own_layer() {
    use holdfast_store::Change;
    let (mut it, version) = (Fixture::new(record(&[A, B, C], &[])), EARLIER.at(1));
    // Blocks 0 and 1 have data in the layer beneath. The trim's layer hides block 1, and has block 2.
    for extent in [trim_of(1, 0, 0, 2).extent, trim_of(1, 1, 2, 1).extent] {
        let data = vec![7; usize::from(extent.count) * holdfast_block::BLOCK_BYTES].into();
        let key = &it.local.store.identity().key;
        let payload = holdfast_block::Payload::checksummed(key, extent, data);
        it.cx().submit(Change::Write { extent, version, payload }, None).unwrap();
    }
    it.cx().submit(Change::Zero { extent: trim_of(1, 1, 1, 1).extent, version }, None).unwrap();
    let mut need = |first, count, parent_relation| {
        let trim = Write { parent_relation, ..trim_of(1, 1, first, count) };
        let mut survey = Survey::ask(&mut it.cx(), trim.extent);
        for answer in it.found() {
            assert_eq!(Need::surveyed(&it.cx(), &trim, &survey), None);
            let (Purpose::Trim { id }, Found::Blocks { blocks, .. }) = answer else { panic!() };
            assert!(survey.handle_answer(id, &blocks));
        }
        Need::surveyed(&it.cx(), &trim, &survey).unwrap()
    };
    let each_block = [Need::Marker, Need::Nothing, Need::Freeing, Need::Nothing];
    assert_eq!([0, 1, 2, 3].map(|first| need(first, 1, ParentRelation::Ground)), each_block);
    assert_eq!(need(0, 2, ParentRelation::Ground), Need::Marker);
    assert_eq!(need(0, 256, ParentRelation::Ground), Need::Freeing);
    assert_eq!(need(1, 1, ParentRelation::Covering), Need::Nothing);
    assert_eq!(need(3, 1, ParentRelation::Covering), Need::Marker);
}

/// Each volume goes on until it is stopped, and each of its writes keeps the block that it took.
#[test]
fn no_number_of_volumes_gets_the_last_of_a_reserve_without_freeing_anything() {
    let (mut rig, mut left) = (Rig::new(&[A, B]), 400);
    for (acknowledged, first_stops_at, all_stop_at, then) in
        [(false, 222, 200, Room::Full), (true, 149, 100, Room::Reclaiming)]
    {
        for volume in 0..200 {
            let trim = Write { acknowledged, ..trim_of(volume, 0, 0, 1) };
            rig.hear_of_reserve(left);
            while left > 0 && Need::Marker.room(&rig.it.cx(), &rig.sequencer, &trim) == Room::Plenty
            {
                Need::Marker.charge_to_reserve(&mut rig.it.cx(), &rig.sequencer, &trim);
                left -= 1;
                rig.hear_of_reserve(left);
            }
            assert!(volume > 0 || left == first_stops_at, "one volume left {left}");
            assert_eq!(Need::Marker.room(&rig.it.cx(), &rig.sequencer, &trim), then);
            assert_eq!(Need::Freeing.room(&rig.it.cx(), &rig.sequencer, &trim), Room::Plenty);
        }
        assert_eq!(left, all_stop_at);
    }
}

/// On a drive that is all but full, room comes and goes from one moment to the next.
#[test]
fn a_trim_is_reported_even_if_it_found_room_or_room_came_back_before_the_report() {
    for is_short in [false, true] {
        let (mut rig, trim) = (Rig::new(&[A, B]), trim_of(7, 0, 0, 1));
        if is_short {
            rig.hear_of_reserve(400);
        }
        Need::Marker.charge_to_reserve(&mut rig.it.cx(), &rig.sequencer, &trim);
        let cx = rig.it.cx();
        cx.local.reservations.reserve_used.clear();
        assert!(cx.local.reservations.hiding_trims().contains_key(&trim.extent.object.volume));
    }
}

#[test]
fn flattening_leaves_a_drives_headroom_to_guests() {
    let mut rig = Rig::new(&[A, B]);
    rig.hear(B, |ack| ack.lacks_headroom = true);
    let rooms = [ParentRelation::Ground, ParentRelation::CopyUp].map(|parent_relation| {
        let write = Write { parent_relation, ..trim_of(1, 0, 0, 1) };
        Need::Data { blocks: 1 }.room(&rig.it.cx(), &rig.sequencer, &write)
    });
    assert_eq!(rooms, [Room::Plenty, Room::Full]);
}
