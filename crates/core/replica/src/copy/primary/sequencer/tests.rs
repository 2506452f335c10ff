use holdfast_wire::catalog::{Entry, Subject};
use holdfast_wire::lateness::Lateness;
use holdfast_wire::peer::{Body, Follow, Order, ReplicaInfo, Reserve};
use holdfast_wire::stream::{ParentRelation, Write};

use super::*;
use crate::context::fixture::{A, B, C, Fixture, INSTANT, W, record};
use crate::context::{Found, Purpose};
use crate::copy::member::Damage;
use crate::copy::prepare_round::Answer;
use crate::copy::primary::cataloguer::Cataloguer;
use crate::copy::primary::layer_merge::{LayerMerger, copy_some};
use crate::copy::primary::need::{Need, Survey};
use crate::copy::primary::roster::Roster;

const EPOCH: Epoch = Epoch { config: 2, round: 1 };
const EARLIER: Epoch = Epoch { config: 1, round: 1 };
const WRITE: Origin =
    Origin::Write { volume: VolumeId(1), stream: 1, number: 1, blocks: 1, report_held: true };

struct Rig {
    it: Fixture,
    sequencer: Sequencer,
}

impl Rig {
    /// All three follow, and writes wait for the `counted`.
    fn new(counted: &[DriveId]) -> Self {
        let it = Fixture::new(record(counted, &[]));
        let now = it.shared.now;
        let followers = [A, B, C].map(|drive| FollowerProgress {
            drive,
            incarnation: 1,
            is_awaited: counted.contains(&drive),
            may_use_headroom: true,
            backlog: (!counted.contains(&drive)).then(Backlog::default),
            latecomer: Default::default(),
            ack: Ack { credits: 10, ..Ack::default() },
            word: None,
            checked_at: None,
            spent: 0,
            wanted: 0,
            told_settled: EARLIER.at(9),
            quiet_since: now,
            debt: Duration::ZERO,
        });
        let lineage = Lineage::default().extended_to(EARLIER.at(9));
        let activated = Activated { epoch: EPOCH, lineage, followers: followers.into() };
        Self { it, sequencer: Sequencer::new(now, activated) }
    }

    fn append(&mut self) {
        self.sequencer.append(&mut self.it.cx(), Operation::Nothing, WRITE);
    }

    fn follower(&mut self, drive: DriveId) -> &mut FollowerProgress {
        self.sequencer.followers.iter_mut().find(|it| it.drive == drive).unwrap()
    }

    fn hear(&mut self, drive: DriveId, change: impl FnOnce(&mut Ack)) {
        let mut ack = self.follower(drive).ack;
        ack.serial += 1;
        change(&mut ack);
        self.sequencer.handle_ack(&mut self.it.cx(), drive, 1, ack);
    }

    /// Returns whether that made one more operation held, and one more durable.
    fn ack(&mut self, drive: DriveId, held: u64, durable: u64) -> (bool, bool) {
        self.hear(drive, |ack| (ack.held, ack.durable) = (held, durable));
        (
            self.sequencer.next_held().is_some(),
            self.sequencer.next_durable(&mut self.it.cx()).is_some(),
        )
    }

    /// Every operation so far becomes durable on `A` and `B`.
    fn save(&mut self) {
        let last = self.sequencer.last;
        [A, B].into_iter().for_each(|drive| _ = self.ack(drive, last, last));
        while self.sequencer.next_durable(&mut self.it.cx()).is_some() {}
    }

    fn prodded_after(&mut self, span: Duration) -> Vec<DriveId> {
        self.it.sent();
        self.it.pass(span);
        self.sequencer.tick(&mut self.it.cx());
        self.it.addressed()
    }
}

#[test]
fn an_operation_is_held_and_then_durable_once_it_is_so_on_every_drive_that_is_awaited() {
    let mut rig = Rig::new(&[A, B]);
    rig.append();
    let asks_if_held = |(_, body)| {
        matches!(body, Body::Order { order: Order::Append { report_held: true, .. }, .. })
    };
    assert_eq!(Vec::from_iter(rig.it.sent().into_iter().map(asks_if_held)), [true, true]);
    assert_eq!([rig.ack(C, 1, 1), rig.ack(A, 1, 1)], [(false, false); 2]);
    assert_eq!(rig.ack(B, 1, 0), (true, false));
    assert_eq!((rig.sequencer.settled(), rig.sequencer.is_idle()), (EARLIER.at(9), false));
    assert_eq!(rig.sequencer.lineage().last(), EPOCH.at(1));
    assert_eq!(rig.ack(B, 1, 1), (false, true));
    assert_eq!((rig.sequencer.settled(), rig.sequencer.is_idle()), (EPOCH.at(1), true));
    assert_eq!(Vec::from_iter(rig.it.sent().into_iter().map(asks_if_held)), [false]);
}

#[test]
fn an_ack_that_cannot_be_true_is_ignored() {
    for (held, durable) in [(0, 1), (2, 1), (2, 2)] {
        let mut rig = Rig::new(&[A, B]);
        rig.append();
        rig.ack(A, 1, 1);
        assert_eq!(rig.ack(B, held, durable), (false, false));
    }
}

#[test]
fn the_group_has_the_room_of_its_fullest_awaited_drive() {
    let mut rig = Rig::new(&[A, B]);
    for (drive, room, share) in [(B, Room::Reclaiming, 7), (C, Room::Full, 0)] {
        let reserve = Reserve { size: 100, for_a_merge: 0, left: share, groups: 1 };
        rig.hear(drive, |ack| (ack.room, ack.reserve, ack.credits) = (room, Some(reserve), 0));
        assert_eq!(rig.sequencer.room(), Room::Reclaiming);
        assert_eq!(rig.sequencer.allowance(Tier::Freeing), Some(Allowance { blocks: 7, share: 7 }));
    }
}

#[test]
fn operations_without_data_are_bounded_too() {
    let mut rig = Rig::new(&[A, B, C]);
    for _ in 0..MAX_IN_FLIGHT {
        assert!(rig.sequencer.make_room(&mut rig.it.cx(), 0));
        rig.append();
    }
    assert!(!rig.sequencer.make_room(&mut rig.it.cx(), 0));
}

#[test]
fn only_an_idle_group_is_sounded_out() {
    let mut rig = Rig::new(&[A, B, C]);
    (0..2).for_each(|_| rig.sequencer.sound_out(&mut rig.it.cx()));
    assert_eq!(rig.sequencer.last, 1);
}

#[test]
fn the_lease_is_renewed_after_half_its_time_and_ends_with_the_oldest_echo() {
    let mut rig = Rig::new(&[A, B]);
    let sent = rig.it.shared.now.0;
    [A, B].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.echo = Some(sent)));
    let retry = rig.it.shared.timing.retry();
    let mut after = |span| {
        rig.it.pass(span);
        (rig.sequencer.holds_lease(&mut rig.it.cx()), rig.it.addressed().len())
    };
    assert_eq!([after(LEASE / 2), after(INSTANT)], [(true, 0), (true, 2)]);
    assert_eq!([after(retry - INSTANT), after(INSTANT)], [(true, 0), (true, 2)]);
    assert_eq!([after(LEASE / 2 - retry - 2 * INSTANT), after(INSTANT)], [(true, 2), (false, 0)]);
}

#[test]
fn a_follower_that_owes_nothing_is_prodded_seldom() {
    let mut rig = Rig::new(&[A, B, C]);
    let idle_check = rig.it.shared.timing.idle_check();
    assert_eq!(rig.prodded_after(idle_check - INSTANT), []);
    assert_eq!(rig.prodded_after(INSTANT), [A, B, C]);
    assert_eq!(rig.follower(B).spent, 0, "a drive with plenty of room keeps its credits");
}

#[test]
fn a_follower_that_owes_anything_is_prodded_after_a_heartbeat() {
    let debts: [fn(&mut Rig); 5] = [
        |rig| {
            rig.append();
            [A, C].into_iter().for_each(|drive| _ = rig.ack(drive, 1, 1));
        },
        |rig| rig.follower(B).wanted = 11,
        |rig| (rig.follower(B).ack.room, rig.follower(B).spent) = (Room::Full, 10),
        |rig| rig.follower(B).told_settled = Version::ZERO,
        |rig| rig.follower(B).is_awaited = false,
    ];
    for (number, debt) in debts.into_iter().enumerate() {
        let mut rig = Rig::new(&[A, B, C]);
        rig.follower(C).wanted = 10;
        debt(&mut rig);
        let heartbeat = rig.it.shared.timing.heartbeat;
        assert_eq!(rig.prodded_after(heartbeat - INSTANT), [], "debt {number}");
        assert_eq!(rig.prodded_after(INSTANT), [B], "debt {number}");
    }
}

#[test]
fn a_followers_silence_counts_from_the_oldest_operation_that_it_owes() {
    let mut rig = Rig::new(&[A, B, C]);
    let half = rig.it.shared.timing.heartbeat / 2;
    rig.it.pass(10 * half);
    for prodded in [vec![], vec![A, B, C]] {
        rig.append();
        assert_eq!(rig.prodded_after(half), prodded);
    }
}

#[test]
fn an_idle_group_gives_a_full_drives_credits_back_unless_it_is_asking_for_anothers() {
    let cases = [
        ((|_| {}) as fn(&mut Rig), true),
        (|rig| rig.follower(C).wanted = 10, true),
        (|rig| rig.follower(C).wanted = 11, false),
        (Rig::append, false),
    ];
    for (circumstance, gives_back) in cases {
        let mut rig = Rig::new(&[A, B, C]);
        rig.follower(B).ack.room = Room::Reclaiming;
        circumstance(&mut rig);
        assert_eq!(rig.prodded_after(INSTANT), Vec::from_iter(gives_back.then_some(B)));
        assert_eq!(rig.follower(B).spent, if gives_back { 10 } else { 0 });
    }
}

#[test]
fn an_object_may_be_held_from_when_its_write_is_numbered_until_the_store_says_otherwise() {
    let mut rig = Rig::new(&[A, B, C]);
    let at = |layer| ObjectKey { layer: LayerId(layer), ..ObjectKey::default() };
    let extent = holdfast_block::Extent { object: at(1), first: 0, count: 1 };
    let payload =
        holdfast_block::Payload { checksums: Default::default(), bytes: Default::default() };
    rig.sequencer.append(&mut rig.it.cx(), Operation::Write { extent, payload }, WRITE);
    let top_layer = |rig: &mut Rig, from| rig.sequencer.top_layer(&rig.it.cx(), at(from));
    assert_eq!(
        [2, 0].map(|from| top_layer(&mut rig, from)),
        [Peek::Layer(LayerId(1)), Peek::Nothing]
    );
    let nothing = holdfast_store::Change::Metadata { name: 0, value: None };
    rig.it.cx().submit(nothing, Some(EPOCH.at(1))).unwrap();
    assert_eq!(top_layer(&mut rig, 2), Peek::Nothing);
}

#[test]
fn a_catalog_entry_is_reported_saved_only_once_its_block_is_durable_everywhere() {
    let (mut rig, mut cataloguer) = (Rig::new(&[A, B]), Cataloguer::default());
    let entry = Entry { subject: Subject::Record(1), version: 1, bytes: vec![7].into() };
    let mut damage = Damage::default();
    cataloguer.add(&entry);
    cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
    cataloguer.handle_blocks(&[], &mut damage);
    for (drive, durable, is_saved) in [(A, 0, false), (A, 1, false), (B, 0, false), (B, 1, true)] {
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        rig.ack(drive, 1, durable);
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        assert_eq!(rig.it.shared.post.saved.len(), usize::from(is_saved));
    }
}

#[test]
fn a_catalog_of_an_unknown_version_is_never_written_to() {
    let (mut rig, mut cataloguer) = (Rig::new(&[A, B]), Cataloguer::default());
    let mut damage = Damage::default();
    let bytes = vec![crate::CATALOG_FORMAT + 1; 4096].into();
    let content = holdfast_block::Content::Data { checksum: holdfast_block::Checksum(0), bytes };
    let blocks =
        [holdfast_block::Block { version: EARLIER.at(1), content }, holdfast_block::Block::ABSENT];
    for _ in 0..2 {
        cataloguer.add(&Entry { subject: Subject::Record(1), version: 1, bytes: vec![7].into() });
        cataloguer.overwrite(0);
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        cataloguer.handle_blocks(&blocks, &mut damage);
        cataloguer.advance(&mut rig.it.cx(), &mut rig.sequencer, &damage);
        assert!(rig.sequencer.last == 0 && !cataloguer.is_waiting());
    }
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

fn trim_of(volume: u64, layer: u32, first: u16, count: u16) -> Write {
    let object = ObjectKey { volume: VolumeId(volume), index: 0, layer: LayerId(layer) };
    Write {
        epoch: EPOCH,
        number: 1,
        extent: holdfast_block::Extent { object, first, count },
        payload: None,
        merge: None,
        parent_relation: ParentRelation::Ground,
        proof: None,
        acknowledged: false,
        report_held: false,
        heavy: false,
    }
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

impl Rig {
    /// `B` is full, has granted nothing, and has so much of a reserve of 400 blocks left.
    fn hear_of_reserve(&mut self, left: u64) {
        let reserve = Some(Reserve { size: 400, for_a_merge: 0, left, groups: 1 });
        self.hear(B, |ack| (ack.room, ack.reserve, ack.credits) = (Room::Full, reserve, 0));
    }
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

/// The ack that grants credits also says what is left, so the last group to be granted them knows.
#[test]
fn groups_that_ask_at_once_for_what_each_heard_was_left_do_not_spend_the_last_of_it() {
    let mut left = 128;
    let spendable = [(); 2].map(|()| {
        let mut rig = Rig::new(&[A, B]);
        rig.hear_of_reserve(128);
        assert!(rig.sequencer.allowance(Tier::Upkeep).unwrap().blocks >= 64);
        left -= 64;
        let reserve = Some(Reserve { size: 400, for_a_merge: 0, left, groups: 2 });
        rig.hear(B, |ack| (ack.credits, ack.reserve) = (64, reserve));
        rig.sequencer.allowance(Tier::Upkeep).unwrap().blocks.min(64)
    });
    assert_eq!(spendable, [64, 60]);
}

#[test]
fn a_request_that_a_full_drive_cannot_grant_holds_up_no_smaller_one() {
    let mut rig = Rig::new(&[A, B]);
    [A, C].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.credits = 100));
    rig.hear_of_reserve(10);
    let asked = [64, 1, 64].map(|blocks| {
        assert!(!rig.sequencer.make_room(&mut rig.it.cx(), blocks));
        rig.follower(B).wanted
    });
    assert_eq!(asked, [64, 1, 1]);
}

#[test]
fn a_merge_takes_room_for_a_whole_object_or_for_none_of_it() {
    let mut rig = Rig::new(&[A, B]);
    rig.hear(A, |ack| ack.credits = 1000);
    let data =
        holdfast_block::Content::Data { checksum: Default::default(), bytes: Default::default() };
    let mut blocks: VecDeque<_> = (0..200).map(|index| (index, data.clone())).collect();
    let object = trim_of(1, 0, 0, 1).extent.object;
    let mut step = |rig: &mut Rig, left, credits, replacing| {
        let reserve = Some(Reserve { size: 400, for_a_merge: 256, left, groups: 1 });
        rig.hear(B, |ack| (ack.room, ack.reserve, ack.credits) = (Room::Full, reserve, credits));
        let before = blocks.len();
        copy_some(&mut rig.it.cx(), &mut rig.sequencer, object, &mut blocks, replacing);
        before - blocks.len()
    };
    let none = holdfast_block::BlockSet::EMPTY;
    assert_eq!(step(&mut rig, 100, 64, none), 0, "it took room for a part");
    assert_eq!((step(&mut rig, 300, 64, none), rig.follower(B).wanted), (0, 200));
    assert_eq!(step(&mut rig, 100, 200, none), 64);

    // What replaces other blocks gives its room back, and so goes a little at a time.
    assert_eq!(step(&mut rig, 4, 70, none), 0);
    assert_eq!(step(&mut rig, 4, 70, (100..110).collect()), 6);
    assert_eq!(step(&mut rig, 4, 76, (100..110).collect()), 4);
}

/// An earlier epoch took the room, and moved so many of the object's 20 blocks before it ended.
#[test]
fn an_object_that_was_moved_and_not_pruned_needs_no_room_for_a_second_copy() {
    use holdfast_wire::control::{LayerMerge, LayerTask};
    for (moved, is_finished) in [(0, false), (18, true), (20, true)] {
        let mut rig = Rig::new(&[A, B]);
        for extent in [trim_of(1, 0, 0, moved).extent, trim_of(1, 1, 0, 20).extent] {
            let data = vec![7; usize::from(extent.count) * holdfast_block::BLOCK_BYTES].into();
            let key = &rig.it.local.store.identity().key;
            let payload = holdfast_block::Payload::checksummed(key, extent, data);
            let write = holdfast_store::Change::Write { extent, version: EARLIER.at(1), payload };
            (extent.count > 0).then(|| rig.it.cx().submit(write, None).unwrap());
        }
        let merge = Some(LayerMerge::Merge([LayerId(0), LayerId(1)].into_iter().collect()));
        let (volume, ended, sealed_below) = (VolumeId(1), Default::default(), LayerId(2));
        let task = LayerTask { volume, shape: 1, ended, sealed_below, merge };
        let mut merger = LayerMerger::start(task).unwrap();
        let (mut fences, mut damage) = (Default::default(), Damage::default());
        let has_finished = (0..50).any(|_| {
            for drive in [A, B] {
                let credits = rig.follower(drive).spent + 10;
                let reserve = Some(Reserve { size: 400, for_a_merge: 256, left: 0, groups: 1 });
                rig.hear(drive, |ack| {
                    (ack.room, ack.reserve, ack.credits) = (Room::Full, reserve, credits);
                    ack.room_for_fences = holdfast_wire::peer::FenceRoom::Plenty;
                });
            }
            rig.save();
            for (purpose, found) in rig.it.found() {
                let crate::context::Purpose::LayerMerger { id } = purpose else { continue };
                merger.handle_found(&rig.it.cx(), id, found, &mut damage);
            }
            merger.advance(&mut rig.it.cx(), &mut rig.sequencer, &mut fences, &damage)
        });
        assert_eq!(has_finished, is_finished, "after {moved} blocks");
    }
}

/// Each of 100 objects has one block in each of two layers, and a barrier takes 4 ms.
#[test]
fn a_merge_moves_many_objects_in_a_barrier_and_prunes_each_only_after_it() {
    use holdfast_wire::control::{LayerMerge, LayerTask};
    let mut rig = Rig::new(&[A, B]);
    for (index, layer) in (0..100).flat_map(|index| [(index, 1), (index, 2)]) {
        let object = ObjectKey { volume: VolumeId(1), index, layer: LayerId(layer) };
        let extent = holdfast_block::Extent { object, first: 0, count: 1 };
        let data = vec![7; holdfast_block::BLOCK_BYTES].into();
        let key = &rig.it.local.store.identity().key;
        let payload = holdfast_block::Payload::checksummed(key, extent, data);
        let write = holdfast_store::Change::Write { extent, version: EARLIER.at(1), payload };
        rig.it.cx().submit(write, None).unwrap();
    }
    let merge = Some(LayerMerge::Merge((0..3).map(LayerId).collect()));
    let (volume, ended, sealed_below) = (VolumeId(1), Default::default(), LayerId(3));
    let task = LayerTask { volume, shape: 1, ended, sealed_below, merge };
    let mut merger = LayerMerger::start(task).unwrap();
    let (mut fences, mut damage) = (Default::default(), Damage::default());
    let (mut moved, mut pruned, mut pruned_in) = (std::collections::BTreeMap::new(), 0, None);
    let barriers = (0..500).position(|barrier| {
        rig.it.pass(Duration::from_millis(4));
        rig.it.local.pace.note_guest(rig.it.shared.now);
        for drive in [A, B] {
            let plenty = holdfast_wire::peer::FenceRoom::Plenty;
            rig.hear(drive, |ack| (ack.credits, ack.room_for_fences) = (1000, plenty));
        }
        rig.save();
        let is_finished = (0..200).any(|_| {
            for (purpose, found) in rig.it.found() {
                let crate::context::Purpose::LayerMerger { id } = purpose else { continue };
                merger.handle_found(&rig.it.cx(), id, found, &mut damage);
            }
            merger.advance(&mut rig.it.cx(), &mut rig.sequencer, &mut fences, &damage)
        });
        for (_, body) in rig.it.sent().into_iter().filter(|it| it.0 == B) {
            let Body::Order { order: Order::Append { operation, .. }, .. } = body else { continue };
            if let Operation::Set { object, .. } = operation {
                assert_eq!(moved.insert(object.index, barrier), None, "two layers move at once");
                assert!(pruned >= 100 || pruned + moved.len() <= 100, "the next pass has begun");
            } else if let Operation::Prune { object } = operation {
                assert!(moved.remove(&object.index).is_some_and(|it| it < barrier));
                (pruned, pruned_in) = (pruned + 1, Some(barrier));
            } else {
                assert!(pruned_in < Some(barrier), "it ends before its prunes are durable");
            }
        }
        is_finished
    });
    assert!(pruned == 200 && barriers.is_some_and(|it| it < 30), "{pruned} in {barriers:?}");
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

fn ten_blocks() -> Operation {
    let extent = holdfast_block::Extent { object: ObjectKey::default(), first: 0, count: 10 };
    let key = holdfast_block::ChecksumKey::new(Default::default());
    let data = vec![0; 10 * holdfast_block::BLOCK_BYTES].into();
    Operation::Write { extent, payload: holdfast_block::Payload::checksummed(&key, extent, data) }
}

/// The sequence numbers in the orders that have been sent to the drive, and whether each is an append.
fn orders_to(rig: &mut Rig, drive: DriveId) -> Vec<(u64, bool)> {
    let sent = rig.it.sent().into_iter().filter(|(to, _)| *to == drive);
    let describe = |(_, body)| match body {
        Body::Order { order: Order::Append { header, .. }, .. } => (header.sequence, true),
        Body::Order { order: Order::Confirm { header, .. }, .. } => (header.sequence, false),
        Body::Order { order: Order::Follow(follow), .. } => (follow.after, false),
        other => panic!("{other:?}"),
    };
    sent.map(describe).collect()
}

/// No standby can relieve it, and only a copy that writes do not wait for can show that it no longer limps.
#[test]
fn a_witness_on_probation_is_counted_once_it_is_whole() {
    let mut rig = Rig::new(&[A, B, C]);
    rig.it.route.record = holdfast_map::GroupRecord {
        standbys: Vec::new(),
        excused: vec![C],
        on_probation: Some(C),
        ..record(&[A, B], &[C])
    };
    let mut roster = crate::copy::primary::roster::Roster::new(&rig.it.cx());
    rig.hear(C, |ack| ack.ready = true);
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    [A, B, C].into_iter().for_each(|drive| _ = rig.ack(drive, 1, 1));
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    assert_eq!(rig.it.proposed(), Some((vec![A, B, C], vec![])));
}

/// It was called back when `B` failed, and became a witness because it had much to pull.
#[test]
fn a_copy_in_maintenance_catches_up_and_is_counted_beside_a_lone_survivor() {
    let mut rig = Rig::new(&[A, C]);
    rig.sequencer.followers.retain(|it| it.drive != B);
    rig.it.route.record =
        holdfast_map::GroupRecord { standbys: Vec::new(), excused: vec![C], ..record(&[A], &[C]) };
    let mut roster = Roster::new(&rig.it.cx());
    rig.hear(C, |ack| ack.ready = true);
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    let last = rig.sequencer.last;
    [A, C].into_iter().for_each(|drive| _ = rig.ack(drive, last, last));
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    for (drive, body) in rig.it.sent() {
        let Body::Poll { nonce, .. } = body else { continue };
        let answer = Answer { drive, incarnation: None, info: ReplicaInfo::default() };
        roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
    }
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    assert_eq!(rig.it.proposed(), Some((vec![A, C], vec![])));
}

#[test]
fn a_copy_on_probation_gets_every_operation_in_order_but_holds_none_back() {
    let mut rig = Rig::new(&[A, B]);
    rig.follower(C).backlog = Some(Backlog::new(None, true));
    [A, B].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.credits = 10_000));
    let write = |rig: &mut Rig| {
        assert!(rig.sequencer.make_room(&mut rig.it.cx(), 10));
        rig.sequencer.append(&mut rig.it.cx(), ten_blocks(), WRITE);
        rig.save();
    };
    (0..3).for_each(|_| write(&mut rig));
    rig.append();
    rig.save();
    assert_eq!(orders_to(&mut rig, C), [(1, true), (1, false)]);
    rig.hear(C, |ack| ack.credits = 30);
    assert_eq!(orders_to(&mut rig, C), [(2, true), (3, true), (4, true)]);

    (0..200).for_each(|_| write(&mut rig));
    assert!(rig.follower(C).backlog.as_ref().is_some_and(|it| it.has_overflowed()));
    rig.hear(C, |ack| ack.credits = 10_000);
    assert_eq!(orders_to(&mut rig, C), [(4, false)]);
}

/// It would pull the first write, as one from before it joined, and be sent the second.
#[test]
fn a_joiner_hears_of_nothing_that_is_not_saved() {
    let mut rig = Rig::new(&[A, B]);
    rig.sequencer.dismiss(C);
    rig.append();
    let follow = Follow { source: A, after: 1, ..Follow::default() };
    let joiner = FollowerProgress::offer(&mut rig.it.cx(), EPOCH, C, 1, follow);
    rig.sequencer.enlist(&mut rig.it.cx(), joiner);
    rig.append();
    rig.ack(A, 2, 2);
    assert_eq!(orders_to(&mut rig, C), []);
    assert!(!rig.prodded_after(Duration::from_secs(1)).contains(&C));

    rig.ack(B, 2, 1);
    assert_eq!(orders_to(&mut rig, C), [(1, false)]);
    rig.ack(B, 2, 2);
    assert_eq!(orders_to(&mut rig, C), [(2, true)]);
}

#[test]
fn a_joiner_holds_writes_back_only_while_its_backlog_is_full_of_saved_ones() {
    let mut rig = Rig::new(&[A, B]);
    [A, B].into_iter().for_each(|drive| rig.hear(drive, |ack| ack.credits = 10_000));
    for _ in 0..200 {
        assert!(rig.sequencer.make_room(&mut rig.it.cx(), 10));
        rig.sequencer.append(&mut rig.it.cx(), ten_blocks(), WRITE);
    }
    rig.save();
    assert!(!rig.sequencer.make_room(&mut rig.it.cx(), 10));
    rig.hear(C, |ack| ack.credits = 1000);
    assert!(rig.sequencer.make_room(&mut rig.it.cx(), 10));
}

#[test]
fn a_joiner_is_not_late_for_having_waited_until_the_others_were_done() {
    let mut rig = Rig::new(&[A, B]);
    rig.hear(C, |ack| ack.ready = true);
    for (sequence, took) in [(1, 15), (2, 25)] {
        rig.append();
        rig.it.pass(Duration::from_millis(10));
        rig.save();
        rig.it.pass(Duration::from_millis(took));
        rig.ack(C, sequence, sequence);
    }
    let report = rig.it.shared.timings.take_report(holdfast_map::RackId(0)).unwrap();
    let (_, joiner) = report.drives.iter().find(|(drive, _)| *drive == C).unwrap();
    assert_eq!((joiner.operations, joiner.on_the_way.late[0]), (2, 1));
}

#[test]
fn only_the_last_copy_is_late_and_only_if_it_doubles_the_wait() {
    let mut rig = Rig::new(&[A, B, C]);
    // When the first two answer, how much later the third does, and how long its drive took.
    for (sequence, (both, later, drive)) in (1..).zip([(1, 5, 0), (1, 9, 9), (30, 20, 50)]) {
        rig.append();
        rig.it.pass(Duration::from_millis(both));
        [A, B].into_iter().for_each(|drive| _ = rig.ack(drive, sequence, sequence));
        rig.it.pass(Duration::from_millis(later));
        rig.hear(C, |ack| {
            (ack.held, ack.durable, ack.drive_micros) = (sequence, sequence, drive * 1000)
        });
        assert!(rig.sequencer.next_durable(&mut rig.it.cx()).is_some());
    }
    let report = rig.it.shared.timings.take_report(holdfast_map::RackId(0)).unwrap();
    for (drive, it) in report.drives {
        let late =
            if drive == C { ([1, 1, 1, 0, 0, 0], [1, 1, 0, 0, 0, 0]) } else { Default::default() };
        assert_eq!((it.operations, (it.in_drive.late, it.on_the_way.late)), (3, late));
    }
}

/// The new guest's claim came with a dead guest's last writes, and the old copy has neither. If it read
/// those now, and both copies died, an idle witness would let the old copy go on without them.
#[test]
fn beside_a_witness_an_unsaved_claim_opens_nothing_before_the_first_operation_is_saved() {
    use crate::copy::primary::fences::Fences;
    use crate::copy::saved_fences;
    let (mut rig, volume) = (Rig::new(&[A, B]), VolumeId(1));
    let version = Epoch { config: 1, round: 1 }.at(9);
    let fence = holdfast_wire::peer::Fence { version, ..Default::default() };
    saved_fences::set(&mut rig.it.cx(), volume, Some(fence), None).unwrap();
    assert!(Fences::at_start(&rig.it.cx()).is_durable(&rig.sequencer, volume));

    rig.it.route.record = record(&[A, B], &[crate::context::fixture::W]);
    let fences = Fences::at_start(&rig.it.cx());
    rig.append();
    assert!(!fences.is_durable(&rig.sequencer, volume));
    rig.save();
    assert!(fences.is_durable(&rig.sequencer, volume));
}

/// The dropped copy, or the relieved witness, lacks that claim. It could later show that it was never saved.
#[test]
fn nor_does_one_that_a_drive_which_has_been_left_out_may_lack() {
    use crate::copy::primary::fences::Fences;
    use crate::copy::{metadata, saved_fences};
    for (counted, opens) in [(&[A, B][..], false), (&[A, B, C], true)] {
        let (mut rig, volume) = (Rig::new(counted), VolumeId(1));
        let version = Epoch { config: 1, round: 1 }.at(9);
        let fence = holdfast_wire::peer::Fence { version, ..Default::default() };
        saved_fences::set(&mut rig.it.cx(), volume, Some(fence), None).unwrap();
        rig.it.cx().submit(metadata::nothing(), Some(version)).unwrap();
        assert_eq!(Fences::at_start(&rig.it.cx()).is_durable(&rig.sequencer, volume), opens);
    }
}

/// `C` is on probation, and takes `delay` longer than the others over each write. Gives the first proposal.
fn proposal_beside_a_slow_copy(delay: u32, standby_rests: bool) -> Option<Vec<DriveId>> {
    let mut rig = Rig::new(&[A, B, C]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    let mut roster = Roster::new(&rig.it.cx());
    for sequence in 1..=20 {
        rig.append();
        [A, B].into_iter().for_each(|drive| _ = rig.ack(drive, sequence, sequence));
        for _ in 0..delay / 10 {
            rig.it.pass(Duration::from_millis(10));
            roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
            for (drive, body) in rig.it.sent() {
                let Body::Poll { nonce, .. } = body else { continue };
                let info =
                    ReplicaInfo { resting: drive == W && standby_rests, ..Default::default() };
                let answer = Answer { drive, incarnation: None, info };
                roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
            }
            if let Some((counted, witnesses)) = rig.it.proposed() {
                return Some([counted, witnesses].concat());
            }
        }
        rig.ack(C, sequence, sequence);
    }
    None
}

#[test]
fn a_limping_copy_is_waited_for_until_a_witness_can_take_its_place_or_it_is_stuck() {
    for delay in [10, 200, 1500] {
        assert_eq!(proposal_beside_a_slow_copy(delay, false), Some(vec![A, B, W]));
        assert_eq!(proposal_beside_a_slow_copy(delay, true), None);
    }
    assert_eq!(proposal_beside_a_slow_copy(2000, true), Some(vec![A, B]));
}

/// `C` is on probation and not counted. It has caught up by the time that `W` has answered a poll.
fn proposal_without_a_witness(change: fn(&mut Rig), standby_rests: bool) -> Option<Vec<DriveId>> {
    let mut rig = Rig::new(&[A, B]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    rig.hear(C, |ack| ack.ready = false);
    let mut roster = Roster::new(&rig.it.cx());
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    for (drive, body) in rig.it.sent() {
        let Body::Poll { nonce, .. } = body else { continue };
        let info = ReplicaInfo { resting: drive == W && standby_rests, ..Default::default() };
        let answer = Answer { drive, incarnation: None, info };
        roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
    }
    rig.hear(C, |ack| ack.ready = true);
    change(&mut rig);
    roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    rig.it.proposed().map(|(counted, witnesses)| [counted, witnesses].concat())
}

#[test]
fn a_group_that_has_no_witness_calls_its_limping_copy_back_once_that_has_caught_up() {
    assert_eq!(proposal_without_a_witness(|_| (), true), Some(vec![A, B, C]));
    assert_eq!(proposal_without_a_witness(|_| (), false), Some(vec![A, B, W]));
    let is_behind = |rig: &mut Rig| rig.hear(C, |ack| ack.ready = false);
    assert_eq!(proposal_without_a_witness(is_behind, true), None);
    let has_three_drives = |rig: &mut Rig| rig.it.route.record.standbys.clear();
    assert_eq!(proposal_without_a_witness(has_three_drives, true), None);
}

/// `B` led the group, and has been replaced without being dropped. Managers have yet to say that it limps.
#[test]
fn a_copy_that_was_called_back_stays_until_managers_could_have_judged_the_other() {
    let mut rig = Rig::new(&[A, B, C]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    record.members.swap(0, 1);
    record.members[2].counted_since = Some(record.config);
    let mut roster = Roster::new(&rig.it.cx());
    let waited = (1..=100).find_map(|tenths| {
        rig.it.pass(Duration::from_millis(100));
        for _ in 0..2 {
            roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
            for (drive, body) in rig.it.sent() {
                let Body::Poll { nonce, .. } = body else { continue };
                let answer = Answer { drive, incarnation: None, info: ReplicaInfo::default() };
                roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
            }
            if let Some(proposed) = rig.it.proposed() {
                return Some((tenths, proposed));
            }
        }
        None
    });
    let (tenths, proposed) = waited.expect("it is counted for ever");
    assert!((64..80).contains(&tenths), "the change was undone after {tenths} tenths of a second");
    assert_eq!(proposed, (vec![A, B], vec![W]));
}

/// Every drive answers at once for a tenth of a second. Gives what is proposed meanwhile.
fn prompt_proposal(rig: &mut Rig) -> Option<(Vec<DriveId>, Vec<DriveId>)> {
    let mut roster = Roster::new(&rig.it.cx());
    (0..10).find_map(|_| {
        rig.it.pass(Duration::from_millis(10));
        roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
        let last = rig.sequencer.last;
        [A, B, C].into_iter().for_each(|drive| _ = rig.ack(drive, last, last));
        for (drive, body) in rig.it.sent() {
            let Body::Poll { nonce, .. } = body else { continue };
            let answer = Answer { drive, incarnation: None, info: ReplicaInfo::default() };
            roster.handle_answer(&mut rig.it.cx(), &mut rig.sequencer, nonce, answer);
        }
        rig.it.proposed()
    })
}

/// `B` was called back from its probation, and `C` was then dropped for being late. That has emptied
/// its thin link, so it catches up at once. Its drive does not rest after a first drop.
#[test]
#[should_panic(expected = "counted again before managers could have judged it")]
fn known_bug_a_thin_link_beside_a_probation_is_counted_again_before_it_is_convicted() {
    let mut rig = Rig::new(&[A, B]);
    rig.it.route.record = record(&[A, B], &[W]);
    rig.it.route.record.members[1].counted_since = Some(rig.it.route.record.config);
    rig.it.shared.timings.note_overdue(rig.it.shared.now, C);
    rig.hear(C, |ack| ack.ready = true);
    let is_counted = prompt_proposal(&mut rig).is_some_and(|(counted, _)| counted.contains(&C));
    assert!(!is_counted, "counted again before managers could have judged it");
}

/// `C` has been called back, and a second takeover changes the record once more.
#[test]
#[should_panic(expected = "dropped again before managers could have judged the other")]
fn known_bug_a_thin_link_beside_a_probation_has_the_wrong_copy_dropped_again() {
    let mut rig = Rig::new(&[A, B, C]);
    let record = &mut rig.it.route.record;
    (record.on_probation, record.excused) = (Some(C), vec![C]);
    record.members[2].counted_since = Some(record.config);
    assert_eq!(prompt_proposal(&mut rig), None);
    rig.it.route.record.config += 1;
    let is_dropped = prompt_proposal(&mut rig).is_some_and(|(counted, _)| !counted.contains(&C));
    assert!(!is_dropped, "dropped again before managers could have judged the other");
}

/// `C` takes `millis` over one write, while the roster ticks. Gives what managers are told of it.
fn report_on_one_wait(rig: &mut Rig, millis: u32) -> Lateness {
    let mut roster = Roster::new(&rig.it.cx());
    let sequence = rig.sequencer.last + 1;
    rig.append();
    [A, B].into_iter().for_each(|drive| _ = rig.ack(drive, sequence, sequence));
    rig.sequencer.next_durable(&mut rig.it.cx());
    for _ in 0..millis / 10 {
        rig.it.pass(Duration::from_millis(10));
        roster.tick(&mut rig.it.cx(), &mut rig.sequencer);
    }
    rig.hear(C, |ack| {
        (ack.held, ack.durable, ack.drive_micros) = (sequence, sequence, millis * 1000)
    });
    rig.sequencer.next_durable(&mut rig.it.cx());
    let report = rig.it.shared.timings.take_report(holdfast_map::RackId(0)).unwrap();
    report.drives.iter().find(|(drive, _)| *drive == C).map(|it| it.1).unwrap_or_default()
}

/// The group has been idle, so the last that was heard of the copy's server is old.
#[test]
fn a_drives_hiccup_is_one_late_write_and_is_not_held_against_its_server() {
    for counted in [&[A, B, C][..], &[A, B]] {
        for (millis, is_hiccup) in [(190, true), (400, false)] {
            let mut rig = Rig::new(counted);
            rig.hear(C, |ack| (ack.ready, ack.echo) = (true, Some(0)));
            rig.it.pass(Duration::from_secs(1));
            let said = report_on_one_wait(&mut rig, millis);
            let is_once = (said.operations, said.in_drive.late[0]) == (1, 1);
            assert_eq!(is_once, is_hiccup, "{counted:?} {said:?}");
        }
    }
}

#[test]
fn a_copy_that_is_catching_up_is_judged_by_its_quick_writes_too() {
    let mut rig = Rig::new(&[A, B]);
    rig.hear(C, |ack| ack.ready = false);
    for (millis, late) in [(0, 0), (40, 0), (60, 1)] {
        let said = report_on_one_wait(&mut rig, millis);
        assert_eq!(
            (said.operations, said.in_drive.late[0], said.in_drive.took[0]),
            (1, late, late)
        );
    }
}
