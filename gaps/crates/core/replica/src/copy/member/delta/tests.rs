use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{
    Block, BlockSet, Content, DriveId, Extent, GroupId, LayerId, ObjectKey, Time, VolumeId,
};
use holdfast_map::{GroupRecord, Proposal, RackId};
use holdfast_wire::peer::{
    Ack, AppendHeader, Body, Fence, Operation, Order, Pulled, Query, SourceKind, Supplier,
};

use super::*;
use crate::context::fixture::{A, B, C, Fixture, W};
use crate::context::{Found, Purpose};
use crate::copy::member::Member;
use crate::copy::metadata::HardState;
use crate::copy::saved_fences;

mod cut_off_writes;

/// With three copies, and then with a witness.
const BEFORE: Epoch = Epoch { config: 1, round: 1 };
const EPOCH: Epoch = Epoch { config: 2, round: 1 };
const BASE: Version = Version { epoch: BEFORE, sequence: 5 };
const OBJECT: ObjectKey = ObjectKey { volume: VolumeId(1), index: 0, layer: LayerId(0) };

/// In config 1, led by `B`. This drive is a standby unless it is among the members.
fn founded(members: [DriveId; 3]) -> GroupRecord {
    let found = GroupRecord::found(GroupId(0), &members.map(|drive| (drive, RackId(drive.0))));
    GroupRecord { standbys: vec![A, W], open_vote: false, ..found }
}

/// This drive, following `B`. The test plays every source, which has one object.
struct Rig {
    it: Fixture,
    member: Member,
    token: u64,
    epoch: Epoch,
    held: u64,
    source: BTreeMap<u16, Version>,
    source_head: Version,
    ack: Ack,
    /// No listing is answered that reaches further back than this.
    oldest_listing: Option<Version>,
    /// If given, this drive answers for `W`, from its own store.
    earlier_witness: Option<Box<Rig>>,
}

impl Rig {
    fn new(record: GroupRecord) -> Self {
        let mut it = Fixture::new(record);
        let member = Member::load(&it.cx());
        let (token, epoch, held, source, source_head, ack, oldest_listing) = Default::default();
        let earlier_witness = None;
        Self {
            it,
            member,
            token,
            epoch,
            held,
            source,
            source_head,
            ack,
            oldest_listing,
            earlier_witness,
        }
    }

    /// It has taken the place of `W`. Block 0 is from before the base, and block 1 from after it.
    fn named() -> Self {
        let mut rig = Self::new(founded([B, C, W]));
        rig.recount(&[B, C], &[A]);
        rig.source = [(0, BEFORE.at(2)), (1, BEFORE.at(7))].into();
        rig
    }

    fn standby() -> Self {
        let mut rig = Self::named();
        rig.follow(EPOCH, in_the_background());
        rig
    }

    /// Another witness has saved block 1. This one has its own delta, and has yet to widen it.
    fn replacing() -> Self {
        let mut rig = Self::named();
        rig.oldest_listing = Some(BEFORE.at(7));
        rig.follow(EPOCH, Follow { settled: BEFORE.at(7), ..in_the_background() });
        rig
    }

    fn answer_everything(&mut self) {
        self.oldest_listing = None;
        self.it.pass(self.it.shared.timing.silence);
        self.run();
    }

    fn base(&mut self) -> Option<Version> {
        self.info().delta.map(|delta| delta.base)
    }

    /// One of three copies, which has the writes up to the base and has not heard that they are settled.
    fn copy() -> Self {
        let mut rig = Self::new(founded([B, C, A]));
        let empty = Follow {
            lineage: Lineage::default(),
            shared_by_three: Version::ZERO,
            ..in_the_background()
        };
        rig.follow(BEFORE, Follow { background: false, ..empty });
        (0..BASE.sequence).for_each(|_| rig.write(0, Version::ZERO));
        rig
    }

    fn recount(&mut self, counted: &[DriveId], witnesses: &[DriveId]) {
        let record = &mut self.it.route.record;
        let (counted, witnesses) = (counted.to_vec(), witnesses.to_vec());
        let (group, config) = (record.id, record.config);
        let proposal = Proposal { group, config, primary: B, counted, witnesses, close_vote: true };
        *record = record.after(&proposal).unwrap();
    }

    fn promise(&mut self, epoch: Epoch) {
        let nonce = self.it.shared.nonce();
        self.member.handle_prepare(&mut self.it.cx(), B, epoch, nonce);
        let [(_, Body::Answer { incarnation: Some(token), .. })] = self.it.sent()[..] else {
            panic!("it makes no promise")
        };
        (self.token, self.epoch) = (token, epoch);
    }

    fn follow(&mut self, epoch: Epoch, follow: Follow) {
        self.promise(epoch);
        self.held = follow.after;
        self.order(Order::Follow(follow));
    }

    fn append(&mut self, operation: Operation, settled: Version) {
        self.held += 1;
        let header = AppendHeader { sequence: self.held, settled, sent: 0, map_version: None };
        self.order(Order::Append { header, operation, report_held: false });
    }

    fn write(&mut self, first: u16, settled: Version) {
        self.append(
            Operation::Zero { extent: Extent { object: OBJECT, first, count: 1 } },
            settled,
        );
    }

    /// The primary says that every operation so far is saved.
    fn settle(&mut self) {
        let (sequence, settled) = (self.held, self.epoch.at(self.held));
        let header = AppendHeader { sequence, settled, sent: 0, map_version: None };
        self.order(Order::Confirm { header, wanted: 0, spent: 0 });
    }

    fn order(&mut self, order: Order) {
        self.member.handle_order(&mut self.it.cx(), B, self.epoch, self.token, order);
        self.run();
    }

    fn run(&mut self) {
        for _ in 0..20 {
            self.member.advance(&mut self.it.cx());
            for (purpose, found) in self.it.found() {
                self.member.handle_found(&mut self.it.cx(), purpose, found);
            }
            for (to, body) in self.it.sent() {
                match body {
                    Body::Pull { id, source, query }
                        if to == W
                            && let Some(witness) = &mut self.earlier_witness =>
                    {
                        let answer = witness.supply(source, query);
                        self.member.handle_pulled(&mut self.it.cx(), id, answer, Version::ZERO);
                    }
                    Body::Ack { ack, .. } => self.ack = ack,
                    // No repair is answered, so a marker stays.
                    Body::Pull { query: Query::Blocks { held, newer_than: None, .. }, .. }
                        if held.contains(&None) => {}
                    Body::Pull { query: Query::Objects { newer_than, .. }, .. }
                        if Some(newer_than) < self.oldest_listing => {}
                    Body::Pull { id, query, .. } => {
                        let (answer, head) = (Some(self.answer(query)), self.source_head);
                        self.member.handle_pulled(&mut self.it.cx(), id, answer, head);
                    }
                    _ => {}
                }
            }
        }
    }

    fn supply(&mut self, source: SourceKind, query: Query) -> Option<Pulled> {
        self.member.handle_pull(&mut self.it.cx(), B, self.epoch, 0, source, query);
        for _ in 0..2 {
            for (purpose, found) in self.it.found() {
                self.member.handle_found(&mut self.it.cx(), purpose, found);
            }
        }
        match self.it.sent().pop() {
            Some((_, Body::Pulled { answer, .. })) => answer,
            other => panic!("{other:?}"),
        }
    }

    fn answer(&self, query: Query) -> Pulled {
        match query {
            Query::Fences { .. } => Pulled::Fences { fences: Vec::new(), more: false },
            Query::Blocks { blocks, held, newer_than, .. } => {
                let differing = blocks.iter().zip(held).filter_map(|(index, held)| {
                    let version = self.source.get(&index).copied().unwrap_or_default();
                    let is_wanted =
                        held.is_none_or(|it| it != version && Some(it.max(version)) > newer_than);
                    is_wanted.then_some((index, Block { version, content: Content::Zero }))
                });
                Pulled::Blocks {
                    marked: BlockSet::EMPTY,
                    blocks: differing.collect(),
                    rest: BlockSet::EMPTY,
                    unreadable: BlockSet::EMPTY,
                    settled: Version::ZERO,
                }
            }
            _ => Pulled::Objects { objects: vec![OBJECT], more: false },
        }
    }

    fn info(&mut self) -> ReplicaInfo {
        self.member.info(&self.it.cx())
    }

    fn versions<const N: usize>(&mut self) -> [Version; N] {
        self.it.local.read(GroupId(0), OBJECT, BlockSet::ALL, false, Purpose::OwnSide { id: 0 });
        let Some((_, Found::Blocks { blocks, .. })) = self.it.found().pop() else { panic!() };
        std::array::from_fn(|index| blocks[index].version)
    }

    fn block(&mut self, index: u16) -> Block {
        let blocks = BlockSet::range(index..index + 1);
        self.it.local.read(GroupId(0), OBJECT, blocks, true, Purpose::Scrub);
        let Some((_, Found::Blocks { mut blocks, .. })) = self.it.found().pop() else { panic!() };
        blocks.remove(0)
    }

    /// From a standby whose delta has this base, and which has had one write since.
    fn succeed(&mut self, base: Version) {
        self.recount(&[B, A], &[W]);
        let roll_forward = vec![Supplier { newer_than: base, ..standby_at(EPOCH.at(1)) }];
        let follow = Follow { roll_forward, background: false, ..in_the_background() };
        self.follow(Epoch { round: 2, ..EPOCH }, follow);
        assert!(self.ack.ready);
    }

    fn saved(&self) -> HardState {
        HardState::load(&self.it.local.store, GroupId(0))
    }
}

fn in_the_background() -> Follow {
    Follow {
        source: B,
        lineage: Lineage::default().extended_to(BEFORE.at(7)),
        after: 0,
        background: true,
        may_object: false,
        may_use_headroom: true,
        roll_forward: Vec::new(),
        tail_after: None,
        check_after: None,
        base: None,
        settled: BASE,
        shared_by_three: BASE,
        pruned_through: Version::ZERO,
    }
}

fn standby_at(reached: Version) -> Supplier {
    Supplier {
        drive: W,
        incarnation: 1,
        newer_than: BASE,
        has_delta: true,
        reached,
        is_overtaken: false,
        is_link: false,
    }
}

/// Were both copies lost after its first write, nothing else could say what the epoch began with.
#[test]
fn the_group_waits_until_a_standby_has_its_delta() {
    let mut rig = Rig::named();
    rig.oldest_listing = Some(Version::MAX);
    rig.follow(EPOCH, in_the_background());
    assert!(rig.ack.serial > 0 && rig.ack.owes_delta && rig.base().is_none());
    rig.answer_everything();
    assert!(!rig.ack.owes_delta);
    rig.write(2, BEFORE.at(7));
    assert_eq!(rig.versions(), [Version::ZERO, BEFORE.at(7), EPOCH.at(1)]);
    let delta = rig.info().delta.unwrap();
    assert_eq!((delta.base, delta.epoch, delta.is_of_survivor), (BASE, EPOCH, false));
}

/// After a restart, a successor or a recruit needs room twice for every write that is not known to be settled.
#[test]
fn what_is_settled_is_saved_every_thousand_blocks_however_fast_they_come() {
    for mut rig in [Rig::copy(), Rig::standby()] {
        for _ in 0..3000 {
            rig.write(2, rig.epoch.at(rig.held));
            let delta = crate::copy::metadata::delta(&rig.it.local.store, GroupId(0));
            let saved = delta.map_or(rig.saved().settled, |it| it.settled);
            let forgotten = rig.held - if saved.epoch == rig.epoch { saved.sequence } else { 0 };
            assert!(
                forgotten <= 1024,
                "a restart would forget that {forgotten} writes are settled"
            );
        }
    }
}

#[test]
fn nobody_waits_for_what_an_earlier_witness_has_saved() {
    let mut rig = Rig::replacing();
    assert_eq!((rig.ack.owes_delta, rig.base()), (false, Some(BEFORE.at(7))));
    rig.answer_everything();
    assert_eq!((rig.base(), rig.versions()), (Some(BASE), [Version::ZERO, BEFORE.at(7)]));
}

#[test]
fn a_delta_keeps_its_base_in_the_next_epoch_only_if_it_has_missed_no_saved_write() {
    for (settled, base) in [(EPOCH.at(1), BASE), (EPOCH.at(2), EPOCH.at(2))] {
        let mut rig = Rig::standby();
        rig.write(2, BEFORE.at(7));
        let follow = in_the_background();
        let lineage = follow.lineage.clone().extended_to(EPOCH.at(2));
        rig.oldest_listing = Some(settled);
        rig.follow(Epoch { round: 2, ..EPOCH }, Follow { lineage, settled, ..follow });
        assert_eq!((rig.ack.owes_delta, rig.base()), (false, Some(base)));
    }
}

/// Another witness saved the second write, and was replaced by this one again before it had widened its
/// delta. This one still holds the first write, which the other lacks.
#[test]
fn a_witness_that_is_named_again_keeps_what_its_earlier_delta_held() {
    let mut rig = Rig::standby();
    rig.write(2, BEFORE.at(7));
    let (follow, epoch) = (in_the_background(), Epoch { round: 2, ..EPOCH });
    let lineage = follow.lineage.clone().extended_to(EPOCH.at(1)).extended_to(epoch.at(1));
    rig.oldest_listing = Some(epoch.at(1));
    rig.follow(Epoch { round: 3, ..EPOCH }, Follow { lineage, settled: epoch.at(1), ..follow });
    rig.member = Member::load(&rig.it.cx());
    let (own, old) = (rig.info(), ReplicaInfo { settled: BASE, ..ReplicaInfo::default() });
    let delta = own.delta.map(|it| Delta { base: EPOCH.at(1), epoch, ..it });
    let other = ReplicaInfo { delta, stretches: Vec::new(), ..own.clone() };
    let answers = [(A, &own), (W, &old), (DriveId(5), &other)];
    let links = successor::earlier_deltas(&rig.it.route.record, &answers, W, epoch.at(1));
    let links = links.expect("nothing joins the first write to the old copy");
    let ends = Vec::from_iter(links.iter().map(|it| (it.drive, it.base, it.through)));
    assert_eq!(ends, [(A, BASE, EPOCH.at(1)), (DriveId(5), EPOCH.at(1), epoch.at(1))]);
}

/// In each turn it takes one write, and then misses one that another witness saves.
#[test]
fn a_witness_that_is_named_again_and_again_forgets_no_saved_write() {
    let mut rig = Rig::standby();
    let (mut follow, mut saved) = (in_the_background(), Vec::new());
    for round in 2..12 {
        rig.write(2, follow.settled);
        saved.push(rig.epoch.at(1));
        follow.settled = rig.epoch.at(2);
        follow.lineage = follow.lineage.extended_to(follow.settled);
        rig.oldest_listing = Some(BEFORE.at(8));
        rig.follow(Epoch { round, ..EPOCH }, follow.clone());
        let info = rig.info();
        let delta = info.delta.unwrap();
        assert!(!rig.ack.owes_delta && delta.epoch == rig.epoch);
        for &write in &saved {
            let is_in = |it: &Stretch| it.base < write && write <= it.through;
            assert!(
                write > delta.base || info.stretches.iter().any(is_in),
                "{write:?} in {info:?}"
            );
        }
        assert!(
            info.stretches.iter().all(|it| it.through.sequence == 1),
            "it claims what it missed"
        );
        assert!(info.stretches.len() <= Stretch::MOST);
    }
    rig.answer_everything();
    assert_eq!((rig.base(), rig.info().stretches), (Some(BASE), Vec::new()));
}

/// The attempt is abandoned, and the history that has the second write may win after all.
#[test]
fn a_delta_does_not_reach_a_write_that_the_next_one_may_have_taken_back() {
    let mut rig = Rig::standby();
    (0..2).for_each(|_| rig.write(2, BEFORE.at(7)));
    let lineage = in_the_background().lineage.extended_to(EPOCH.at(1));
    rig.oldest_listing = Some(Version::MAX);
    rig.follow(Epoch { round: 2, ..EPOCH }, Follow { lineage, ..in_the_background() });
    rig.member = Member::load(&rig.it.cx());
    let info = rig.info();
    let reaches = |it| successor::delta_reaches(&rig.it.route.record, &info, EPOCH.at(it));
    assert!(reaches(1) && !reaches(2));
}

/// Made a member later, it would skip every object that is older than its `settled`, and serve zeros.
#[test]
fn a_standby_with_a_delta_claims_nothing_older() {
    let mut rig = Rig::standby();
    (0..3).for_each(|_| rig.write(2, EPOCH.at(rig.held).max(BEFORE.at(7))));
    let info = rig.info();
    assert!(info.delta.is_some_and(|delta| !delta.is_whole) && !rig.ack.ready);
    assert_eq!((info.settled, info.caught_up_in), (Version::ZERO, Epoch::ZERO));
    assert!(!successor::holds_through(&rig.it.route.record, &info, BASE));
}

/// With an older head it would second an image that lacks this epoch's saved writes.
#[test]
fn a_delta_leaves_the_head_where_the_writes_have_put_it() {
    let mut rig = Rig::replacing();
    rig.write(2, BEFORE.at(7));
    rig.settle();
    rig.answer_everything();
    assert_eq!((rig.base(), rig.info().head), (Some(BASE), EPOCH.at(1)));
}

/// Block 1 has been written again, so the source no longer shows the write that the delta lacks. If
/// the later one never came, a successor would keep its own stale block.
#[test]
fn a_delta_is_not_recorded_before_the_write_for_which_it_skipped_a_block() {
    let mut rig = Rig::replacing();
    rig.source_head = EPOCH.at(2);
    rig.source.insert(1, rig.source_head);
    rig.write(2, BEFORE.at(7));
    rig.settle();
    rig.answer_everything();
    assert_eq!((rig.base(), rig.versions()), (Some(BEFORE.at(7)), [Version::ZERO; 2]));
    rig.write(1, BEFORE.at(7));
    rig.settle();
    assert_eq!(rig.base(), Some(BASE));
}

/// The old copy was given up, and returns after all. It would keep an object that a merge has removed.
#[test]
fn a_delta_reaches_no_further_back_than_the_last_prune() {
    let mut rig = Rig::standby();
    rig.write(2, BEFORE.at(7));
    rig.append(Operation::Prune { object: OBJECT }, EPOCH.at(1));
    rig.member = Member::load(&rig.it.cx());
    assert_eq!(rig.base(), Some(EPOCH.at(1)));
}

/// It is a lone survivor's witness. That delta is from a later base, which this copy does not hold.
#[test]
fn an_old_copy_records_that_it_holds_the_base_before_its_head_moves() {
    let mut rig = Rig::copy();
    rig.recount(&[B], &[A]);
    rig.follow(EPOCH, Follow { base: Some(BEFORE.at(7)), ..in_the_background() });
    assert_eq!(rig.saved().settled, BASE);
}

#[test]
fn the_base_stays_where_it_was_when_three_copies_were_last_counted() {
    let mut rig = Rig::copy();
    rig.write(0, BASE);
    rig.recount(&[B, A], &[W]);
    rig.source.insert(0, BEFORE.at(6));
    let follow = Follow { shared_by_three: BEFORE.at(3), ..in_the_background() };
    rig.follow(EPOCH, Follow { background: false, ..follow });
    rig.write(0, BEFORE.at(7));
    let info = rig.info();
    assert_eq!((info.base, info.shared_by_three), (BEFORE.at(7), BASE));
}

/// The standby lacks the last write and the last fence. If it is an old image, they were saved.
#[test]
fn a_successor_keeps_the_writes_with_which_it_seconds_the_delta() {
    let mut rig = Rig::copy();
    rig.recount(&[B], &[A, W]);
    rig.source.insert(0, BASE);
    rig.follow(EPOCH, in_the_background());
    rig.write(1, BASE);
    rig.write(0, BASE);
    let fence = Fence { version: EPOCH.at(3), ..Fence::default() };
    rig.append(Operation::Fence { volume: OBJECT.volume, fence }, BASE);

    rig.recount(&[B, A], &[W]);
    rig.source = [(1, EPOCH.at(1)), (2, BEFORE.at(7))].into();
    let standby = Supplier { is_overtaken: true, ..standby_at(EPOCH.at(1)) };
    let mut follow =
        Follow { roll_forward: vec![standby], background: false, ..in_the_background() };
    follow.lineage = follow.lineage.extended_to(EPOCH.at(3));
    rig.follow(Epoch { config: 3, round: 1 }, follow);
    assert!(rig.ack.ready);
    assert_eq!(rig.versions(), [EPOCH.at(2), EPOCH.at(1), BEFORE.at(7)]);
    assert_eq!(saved_fences::get(&rig.it.cx(), OBJECT.volume), Some(fence));
}

/// It was being recruited, and pulled a last write that the standby never had. An older write that
/// the standby lacks was cut off, and a guest may since have read what it replaced.
#[test]
fn a_successor_gives_up_only_the_writes_that_an_epoch_has_gone_on_without() {
    let mut rig = Rig::copy();
    rig.write(1, BASE);
    let blocks = vec![(2, Block { version: EPOCH.at(2), content: Content::Zero })];
    rig.it.cx().submit(holdfast_store::Change::Restore { object: OBJECT, blocks }, None).unwrap();
    rig.recount(&[B, A], &[W]);
    rig.recount(&[B, A], &[W]);
    let roll_forward = vec![standby_at(EPOCH.at(1))];
    let follow = Follow { roll_forward, background: false, ..in_the_background() };
    rig.follow(Epoch { config: 3, round: 1 }, follow);
    assert_eq!(rig.versions(), [BASE, Version::ZERO, EPOCH.at(2)], "block 1 is taken back");
}

/// This copy went dark with a write that no other drive had, and its hypervisor died too. The drives
/// that had the block beneath are destroyed.
#[test]
fn the_block_beneath_a_cut_off_write_outlives_the_other_copies() {
    let mut rig = Rig::copy();
    rig.write(0, BASE);
    rig.succeed(BASE);
    assert_eq!(rig.block(0), Block { version: BASE, content: Content::Zero });
}

/// Its store was short of rows, and kept nothing beneath the write.
#[test]
fn a_successor_that_cannot_take_a_write_back_marks_its_block_as_lost() {
    let mut rig = Rig::copy();
    rig.write(1, BASE);
    rig.it.local.store.settle(GroupId(0), Version::MAX);
    rig.succeed(BASE);
    assert_eq!(rig.versions(), [BASE, BASE]);
}

/// An attempt at peering gave it the authority's last write, and the group then went on without both. It
/// may have missed the write between them, so what it kept is right only as of its old head.
#[test]
fn a_cut_off_write_that_came_by_a_sync_is_taken_back_as_far_as_the_copy_was_whole() {
    for (base, left) in [(BASE, BASE), (BEFORE.at(6), BEFORE.at(6))] {
        let mut rig = Rig::copy();
        rig.source = [(0, BEFORE.at(7))].into();
        rig.follow(
            Epoch { round: 2, ..BEFORE },
            Follow { background: false, ..in_the_background() },
        );
        assert_eq!(rig.versions(), [BEFORE.at(7)]);
        rig.source.clear();
        rig.succeed(base);
        assert_eq!(rig.block(0).version, left);
        assert_eq!(rig.block(0).content == Content::Lost, base != BASE);
    }
}

/// Its catch-up skips a block that a write has touched, so what lay beneath that write stays stale.
#[test]
fn a_copy_that_is_not_whole_keeps_nothing_beneath_a_write() {
    let mut rig = Rig::copy();
    rig.recount(&[B, C], &[W]);
    rig.source_head = EPOCH.at(1);
    rig.source = [(0, rig.source_head)].into();
    rig.follow(EPOCH, in_the_background());
    rig.write(0, BEFORE.at(7));
    assert!(rig.ack.ready && !rig.it.local.store.take_back(GroupId(0), OBJECT, 0, BEFORE.at(7)));
}

/// With its delta it holds every write, although its catch-up has yet to show that.
#[test]
fn an_old_copy_that_is_a_witness_keeps_what_lies_beneath_a_write() {
    let mut rig = Rig::copy();
    rig.recount(&[B], &[A]);
    (rig.source, rig.oldest_listing) = ([(0, BASE)].into(), Some(BEFORE.at(6)));
    let last = Version { sequence: 6, ..BASE };
    rig.it.cx().submit(metadata::nothing(), Some(last)).unwrap();
    rig.follow(
        EPOCH,
        Follow { base: Some(last), shared_by_three: Version::ZERO, ..in_the_background() },
    );
    rig.write(0, BASE);
    assert!(!rig.ack.ready && rig.it.local.store.take_back(GroupId(0), OBJECT, 0, BASE));
}

/// This copy has the later delta itself, so nothing follows that could correct the earlier one's word.
#[test]
fn an_earlier_witness_is_believed_only_up_to_the_next_deltas_base() {
    let mut rig = Rig::copy();
    let own = [(3, EPOCH.at(9), Content::Zero), (4, EPOCH.at(9), Content::Lost)];
    let blocks = own.map(|(index, version, content)| (index, Block { version, content })).into();
    rig.it.cx().submit(holdfast_store::Change::Restore { object: OBJECT, blocks }, None).unwrap();
    saved_fences::set(&mut rig.it.cx(), VolumeId(2), Some(Fence::default()), None).unwrap();
    rig.recount(&[B, A], &[W]);
    rig.recount(&[B, A], &[W]);
    rig.source = [(1, 2), (2, 4), (3, 1), (4, 1)].map(|(at, it)| (at, EPOCH.at(it))).into();
    let link = Supplier { is_link: true, ..standby_at(EPOCH.at(3)) };
    let follow = Follow { roll_forward: vec![link], background: false, ..in_the_background() };
    rig.follow(Epoch { config: 3, round: 1 }, follow);
    assert!(rig.ack.ready);
    let left = [BASE, EPOCH.at(2), EPOCH.at(3), EPOCH.at(9), EPOCH.at(9)];
    assert_eq!(rig.versions(), left, "block 2 is marked as lost");
    assert!(saved_fences::get(&rig.it.cx(), VolumeId(2)).is_some());
}

/// An epoch that served without it would leave nothing to show what the old copy lacks.
#[test]
fn a_member_whose_drive_is_full_still_takes_a_survivors_delta() {
    let mut rig = Rig::new(founded([B, C, A]));
    rig.recount(&[B], &[A]);
    let (space, reservations) = (rig.it.local.store.space(), &mut rig.it.local.reservations);
    assert!(reservations.try_reserve(space, reservations.spare(space)));
    reservations.tick(Time(0), Duration::ZERO, space);
    reservations.tick(Time(1), Duration::ZERO, space);
    // Its catch-up does not end.
    rig.oldest_listing = Some(BASE);
    rig.follow(EPOCH, Follow { base: Some(BASE), ..in_the_background() });
    let (own, old) = (rig.info(), ReplicaInfo { settled: BASE, ..ReplicaInfo::default() });
    let search = successor::find(&rig.it.route.record, &[(A, &own), (C, &old)]);
    let succession = successor::Succession { successor: C, latest: A, second: None };
    assert_eq!((rig.ack.owes_delta, search), (false, successor::Search::Found(succession)));
}

/// The write does not fit. The group waits, since it could not outlive its survivor otherwise.
#[test]
fn a_member_owes_a_survivors_delta_until_it_has_room_for_it() {
    let mut rig = Rig::new(founded([B, C, A]));
    rig.recount(&[B], &[A]);
    let (space, reservations) = (rig.it.local.store.space(), &mut rig.it.local.reservations);
    let taken = reservations.spare(space);
    assert!(reservations.try_reserve(space, taken));
    reservations.tick(Time(0), Duration::ZERO, space);
    reservations.tick(Time(1), Duration::ZERO, space);
    (rig.source, rig.oldest_listing) = ([(1, BEFORE.at(7))].into(), Some(BASE));
    rig.follow(EPOCH, Follow { base: Some(BASE), ..in_the_background() });
    assert!(rig.ack.owes_delta);
    rig.it.local.reservations.release(taken);
    rig.answer_everything();
    assert_eq!((rig.ack.owes_delta, rig.base()), (false, Some(BASE)));
}
