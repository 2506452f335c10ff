//! A witness goes dark with a write that the group then goes on without, and the counted copies are destroyed.

use holdfast_store::Change;
use holdfast_wire::peer::{Gap, Holder};

use super::*;

const LATER: Epoch = Epoch { config: 9, round: 1 };

fn zeroed(version: Version) -> Block {
    Block { version, content: Content::Zero }
}

impl Rig {
    /// An old copy that has taken this witness's delta as far as `reached`, where the next one's begins.
    fn joined_to_an_old_copy(self, reached: Version) -> Self {
        let mut rig = Self::copy();
        rig.take_earlier_delta(self, reached);
        rig
    }

    fn take_earlier_delta(&mut self, mut witness: Self, reached: Version) {
        witness.member = Member::load(&witness.it.cx());
        witness.promise(Epoch { config: witness.it.route.record.config, round: 99 });
        let link = Supplier { incarnation: witness.token, is_link: true, ..standby_at(reached) };
        self.recount(&[B, A], &[W]);
        self.earlier_witness = Some(witness.into());
        let follow = Follow { roll_forward: vec![link], background: false, ..in_the_background() };
        self.follow(Epoch { round: 2, ..EPOCH }, follow);
        assert!(self.ack.ready, "the successor waits for ever");
    }

    /// A lone survivor's witness, which holds the writes up to `BASE` and lacks that of block 1, which
    /// came next. It has its delta, and nothing more of its catch-up is answered.
    fn with_a_gap() -> Self {
        let mut rig = Self::copy();
        rig.recount(&[B], &[A]);
        rig.source = [(0, BASE), (1, BEFORE.at(6))].into();
        rig.oldest_listing = Some(BEFORE.at(7));
        rig.follow(EPOCH, Follow { base: Some(BEFORE.at(7)), ..in_the_background() });
        rig
    }

    fn can_take_back(&mut self, block: u8, after: Version) -> bool {
        self.it.local.store.take_back(GroupId(0), OBJECT, block, after)
    }
}

/// Only the witness has the block beneath the first of them, and only the old copy that beneath the second.
#[test]
fn the_block_beneath_a_witnesss_cut_off_write_outlives_the_counted_copies() {
    let mut witness = Rig::standby();
    witness.write(2, BEFORE.at(7));
    witness.write(2, EPOCH.at(1));
    witness.write(0, EPOCH.at(1));
    let mut rig = witness.joined_to_an_old_copy(EPOCH.at(1));
    assert_eq!([2, 0].map(|it| rig.block(it)), [zeroed(EPOCH.at(1)), zeroed(BASE)]);
    let witness = rig.earlier_witness.as_mut().unwrap();
    assert_eq!(witness.block(2), zeroed(EPOCH.at(2)), "a source gives nothing up");
}

/// What a successor gets for the block beneath, if the witness has been named again after this many epochs.
fn block_from_a_witness_that_missed(epochs: u32) -> Block {
    let mut witness = Rig::standby();
    witness.write(2, BEFORE.at(7));
    witness.write(2, BEFORE.at(7));
    witness.source.insert(2, EPOCH.at(1));
    let follow = in_the_background();
    let ends = (0..=epochs).map(|it| Epoch { round: 1 + it, ..EPOCH }.at(1));
    let lineage = ends.fold(follow.lineage.clone(), Lineage::extended_to);
    let settled = lineage.last();
    witness.oldest_listing = Some(settled);
    witness.follow(Epoch { round: 9, ..EPOCH }, Follow { lineage, settled, ..follow });
    witness.write(3, settled);
    witness.settle();
    witness.joined_to_an_old_copy(EPOCH.at(1)).block(2)
}

/// Its next delta begins after that write, so nothing else would undo it.
#[test]
fn a_witness_that_is_named_again_takes_its_cut_off_write_back() {
    assert_eq!(block_from_a_witness_that_missed(3), zeroed(EPOCH.at(1)));
}

/// The lineage no longer says where that write's epoch ended.
#[test]
fn a_witness_that_misses_four_epochs_compares_its_last_writes() {
    assert_eq!(block_from_a_witness_that_missed(4), zeroed(EPOCH.at(1)), "a saved block is lost");
}

/// Its writes to blocks 3 and 4 were cut off. The source never had the first block, and has written the other since.
#[test]
fn a_witness_that_compares_its_last_writes_keeps_only_those_that_the_source_has() {
    let mut witness = Rig::standby();
    (2..=4).for_each(|block| witness.write(block, BEFORE.at(7)));
    let end = |round| Epoch { round, ..EPOCH }.at(1);
    witness.source.extend([(2, end(1)), (4, end(3))]);
    let follow = in_the_background();
    let lineage = (1..=5).map(end).fold(follow.lineage.clone(), Lineage::extended_to);
    witness.oldest_listing = Some(end(5));
    witness.follow(Epoch { round: 9, ..EPOCH }, Follow { lineage, settled: end(5), ..follow });
    assert_eq!([2, 3, 4].map(|it| witness.block(it).version), [end(1), Version::ZERO, end(3)]);
}

/// Only a break still says where its epoch ended. The next witness's delta begins there, so the group
/// would be lost with its counted copies if this one vouched for less.
#[test]
fn a_witness_keeps_its_saved_writes_when_only_a_break_shows_that_the_last_was_cut_off() {
    let mut witness = Rig::standby();
    witness.write(2, BEFORE.at(7));
    witness.write(2, BEFORE.at(7));
    witness.source.insert(2, EPOCH.at(1));
    let (follow, epoch) = (in_the_background(), |round| Epoch { round, ..EPOCH });
    let broken = follow.lineage.clone().extended_to(EPOCH.at(1)).resumed_in(epoch(2));
    let lineage = (2..=5).map(|round| epoch(round).at(1)).fold(broken, Lineage::extended_to);
    let settled = lineage.last();
    witness.oldest_listing = Some(settled);
    witness.follow(epoch(9), Follow { lineage, settled, ..follow });
    let stretch = Stretch { base: BASE, through: EPOCH.at(1), config: EPOCH.config };
    assert_eq!((witness.block(2), witness.info().stretches), (zeroed(EPOCH.at(1)), vec![stretch]));
}

/// An attempt at peering gave it the authority's last write. It may have missed the one before.
#[test]
fn a_write_that_came_with_a_delta_is_taken_back_as_far_as_the_last_delta_reached() {
    for (reached, is_lost) in [(EPOCH.at(1), false), (EPOCH.at(2), true)] {
        let mut witness = Rig::standby();
        witness.write(2, BEFORE.at(7));
        witness.source.insert(2, EPOCH.at(3));
        let follow = in_the_background();
        let lineage = follow.lineage.clone().extended_to(EPOCH.at(3));
        witness.follow(Epoch { round: 2, ..EPOCH }, Follow { lineage, ..follow });
        assert_eq!(witness.block(2), zeroed(EPOCH.at(3)));
        let block = witness.joined_to_an_old_copy(reached).block(2);
        assert_eq!((block.version, block.content == Content::Lost), (reached, is_lost));
    }
}

/// The pull has passed over block 1, so the saved write beneath is only on the earlier witness.
#[test]
fn a_delta_is_widened_only_once_the_writes_over_its_gap_are_settled() {
    let mut witness = Rig::replacing();
    witness.write(1, BEFORE.at(7));
    witness.answer_everything();
    witness.write(1, BEFORE.at(7));
    assert_eq!(witness.base(), Some(BEFORE.at(7)));
    witness.write(3, EPOCH.at(1));
    assert_eq!(witness.base(), Some(BASE));
    assert_eq!(witness.joined_to_an_old_copy(EPOCH.at(1)).block(1), zeroed(EPOCH.at(1)));
}

#[test]
fn a_witness_is_whole_only_once_the_writes_over_its_gap_are_settled() {
    let mut rig = Rig::with_a_gap();
    rig.write(1, BEFORE.at(7));
    rig.answer_everything();
    rig.write(0, BEFORE.at(7));
    assert!(!rig.ack.ready && !rig.info().is_whole);
    rig.write(2, EPOCH.at(1));
    assert!(rig.ack.ready && !rig.can_take_back(1, BEFORE.at(7)));
    assert!(rig.can_take_back(0, EPOCH.at(1)), "it was whole beneath this write");
}

/// The group peers, and the witness's catch-up goes on meanwhile. Its last write is in that attempt's history.
fn catches_up_while_peering(witness: &mut Rig, base: Option<Version>) {
    witness.write(2, BEFORE.at(7));
    witness.write(2, EPOCH.at(1));
    (witness.oldest_listing, _) = (None, witness.source.insert(2, EPOCH.at(2)));
    let lineage = in_the_background().lineage.extended_to(EPOCH.at(2));
    let follow = Follow { lineage, base, settled: EPOCH.at(1), ..in_the_background() };
    witness.follow(Epoch { round: 2, ..EPOCH }, follow);
    assert!(!witness.ack.owes_delta, "the group waits for ever");
}

fn witnesses_that_catch_up_while_peering() -> [Rig; 2] {
    [(Rig::replacing(), None), (Rig::with_a_gap(), Some(BEFORE.at(7)))].map(
        |(mut witness, base)| {
            catches_up_while_peering(&mut witness, base);
            witness
        },
    )
}

/// The attempt fails, and the last write is cut off after all.
#[test]
fn a_witness_that_catches_up_while_peering_keeps_the_block_beneath() {
    for mut witness in witnesses_that_catch_up_while_peering() {
        assert!(witness.can_take_back(2, EPOCH.at(1)), "a saved block is lost");
        assert_eq!(witness.block(2), zeroed(EPOCH.at(1)));
        assert!(witness.base() == Some(BEFORE.at(7)) && !witness.info().is_whole);
    }
}

/// No guest need write anything.
#[test]
fn a_catch_up_that_waited_for_the_peering_ends_once_the_group_serves() {
    let [mut standby, mut member] = witnesses_that_catch_up_while_peering();
    for witness in [&mut standby, &mut member] {
        witness.append(Operation::Nothing, EPOCH.at(2));
        assert!(!witness.can_take_back(2, EPOCH.at(1)));
    }
    assert!(standby.base() == Some(BASE) && member.info().is_whole);
}

/// While the group peers, nothing can be settled. The write agrees with the source, so no pull replaces it.
#[test]
fn a_gap_beneath_a_write_is_filled_only_once_the_group_serves() {
    let lineage = in_the_background().lineage.extended_to(EPOCH.at(1));
    let follow = Follow { lineage, ..in_the_background() };
    let as_a_recruit = Follow { background: false, ..follow.clone() };
    let from_an_earlier_base = Follow { base: Some(BASE), ..follow };
    for follow in [as_a_recruit, from_an_earlier_base.clone()] {
        let mut rig = Rig::with_a_gap();
        rig.write(1, BEFORE.at(7));
        rig.source.insert(1, EPOCH.at(1));
        rig.oldest_listing = None;
        rig.follow(Epoch { round: 2, ..EPOCH }, follow);
        assert!(!rig.ack.owes_delta && !rig.info().is_whole && rig.base() == Some(BEFORE.at(7)));
        rig.follow(Epoch { round: 3, ..EPOCH }, from_an_earlier_base.clone());
        rig.append(Operation::Nothing, EPOCH.at(1));
        assert!(rig.ack.ready && !rig.can_take_back(1, BEFORE.at(7)), "a stale block is uncovered");
    }
}

/// After an accepted loss, the group cannot serve until this drive is whole.
#[test]
fn a_write_over_a_gap_is_final_once_the_drive_claims_to_have_filled_it() {
    let mut rig = Rig::with_a_gap();
    rig.write(1, BEFORE.at(7));
    (rig.oldest_listing, _) = (None, rig.source.insert(1, EPOCH.at(1)));
    rig.it.route.record.open_vote = true;
    let lineage = in_the_background().lineage.extended_to(EPOCH.at(1));
    let follow = Follow { lineage, background: false, ..in_the_background() };
    rig.follow(Epoch { round: 2, ..EPOCH }, follow);
    assert!(rig.ack.ready && !rig.can_take_back(1, BEFORE.at(7)));
}

/// A successor with a write over its gap, which the last delta may have too. An earlier witness has the block beneath.
fn successor_with_a_gap(later_epochs: u32, is_cut_off: bool) -> Rig {
    let (mut witness, mut rig) = (Rig::named(), Rig::with_a_gap());
    witness.source = [(1, BEFORE.at(6))].into();
    witness.follow(EPOCH, in_the_background());
    witness.promise(Epoch { round: 2, ..EPOCH });
    rig.write(1, BEFORE.at(7));
    rig.source.extend((!is_cut_off).then_some((1, EPOCH.at(1))));
    let link = Supplier { incarnation: witness.token, is_link: true, ..standby_at(BEFORE.at(7)) };
    let latest = Supplier { drive: C, newer_than: BEFORE.at(7), ..standby_at(LATER.at(0)) };
    let end = |round| Epoch { config: 3, round }.at(1);
    let ends = (!is_cut_off).then_some(EPOCH.at(1)).into_iter().chain((0..later_epochs).map(end));
    let lineage = ends.fold(in_the_background().lineage, Lineage::extended_to);
    (rig.earlier_witness, rig.oldest_listing) = (Some(witness.into()), None);
    rig.recount(&[B, A], &[W]);
    let follow = Follow { lineage, background: false, ..in_the_background() };
    rig.follow(
        Epoch { config: 3, round: 9 },
        Follow { roll_forward: vec![link, latest], ..follow },
    );
    assert!(rig.ack.ready, "the successor waits for ever");
    rig
}

/// After four epochs the lineage has forgotten where this drive's ended, and only the last delta shows
/// that the write was cut off.
#[test]
fn a_successor_that_misses_four_epochs_passes_over_no_block_in_its_gap() {
    for later_epochs in [1, 4] {
        let block = successor_with_a_gap(later_epochs, true).block(1);
        assert_eq!(block, zeroed(BEFORE.at(6)), "a saved block is lost");
    }
}

/// The counted copies may yet return, go on without that write, and be destroyed.
#[test]
fn a_successor_fills_its_gap_beneath_its_unsettled_writes() {
    for later_epochs in [1, 4] {
        let mut rig = successor_with_a_gap(later_epochs, false);
        assert_eq!(rig.block(1), zeroed(EPOCH.at(1)));
        assert!(rig.can_take_back(1, BEFORE.at(7)), "a saved block is lost");
        assert_eq!(rig.block(1), zeroed(BEFORE.at(6)), "a stale block is uncovered");
    }
}

impl Rig {
    /// Begins to succeed to this history. `W` has its writes in the gap, and `C` the rest, unless it is silent.
    fn succeed_to(&mut self, round: u32, writes: &[(u16, Version)], is_silent: bool) {
        let (base, last) = (BEFORE.at(7), writes[writes.len() - 1].1);
        let incarnation = self.earlier_witness.as_ref().unwrap().token;
        let link = Supplier { incarnation, is_link: true, ..standby_at(base) };
        let latest = Supplier { drive: C, newer_than: base, ..standby_at(last) };
        self.source = writes.iter().copied().filter(|it| it.1 > base).collect();
        self.oldest_listing = is_silent.then_some(Version::MAX);
        self.member = Member::load(&self.it.cx());
        let lineage = writes.iter().map(|it| it.1).fold(Lineage::default(), Lineage::extended_to);
        let (roll_forward, background) = (vec![link, latest], false);
        let follow = Follow { lineage, roll_forward, background, ..in_the_background() };
        self.follow(Epoch { config: 3, round }, follow);
        assert_eq!(self.ack.ready, !is_silent);
    }
}

/// Two writes in the gap, three over it and one of a later epoch go to either of two blocks. The successor
/// may have begun or finished with all three, before the counted copies returned and went on with fewer.
#[test]
fn a_successor_has_the_right_blocks_wherever_its_writes_were_cut_off() {
    let later = Epoch { config: 3, round: 1 }.at(1);
    let versions = [BEFORE.at(6), BEFORE.at(7), EPOCH.at(1), EPOCH.at(2), EPOCH.at(3), later];
    for (blocks, kept) in (0..64).flat_map(|blocks| (2..=5).map(move |kept| (blocks, kept))) {
        let writes = Vec::from_iter((0..).zip(versions).map(|(at, it)| (blocks >> at & 1, it)));
        for first_attempt in [None, Some(true), Some(false)] {
            let (mut witness, mut rig) = (Rig::named(), Rig::with_a_gap());
            witness.source = writes[..2].iter().copied().collect();
            witness.follow(EPOCH, in_the_background());
            witness.promise(Epoch { round: 2, ..EPOCH });
            writes[2..5].iter().for_each(|it| rig.write(it.0, BEFORE.at(7)));
            rig.earlier_witness = Some(witness.into());
            rig.recount(&[B, A], &[W]);
            if let Some(is_silent) = first_attempt {
                rig.succeed_to(8, &writes[..5], is_silent);
            }
            let history = [&writes[..kept], &writes[5..]].concat();
            rig.succeed_to(9, &history, false);
            let mut expected = [zeroed(BASE), Block::ABSENT];
            history.iter().for_each(|&(at, it)| expected[usize::from(at)] = zeroed(it));
            assert_eq!([0, 1].map(|it| rig.block(it)), expected, "{history:?} {first_attempt:?}");
        }
    }
}

/// The last delta reaches into the gap, and shows only the write on top.
#[test]
fn a_successor_uncovers_nothing_stale_beneath_a_write_over_its_gap() {
    let mut rig = Rig::with_a_gap();
    rig.write(1, BEFORE.at(7));
    (rig.oldest_listing, _) = (None, rig.source.insert(1, EPOCH.at(1)));
    rig.recount(&[B, A], &[W]);
    let lineage = in_the_background().lineage.extended_to(EPOCH.at(1));
    let follow = Follow { lineage, background: false, ..in_the_background() };
    let roll_forward = vec![standby_at(EPOCH.at(1))];
    rig.follow(Epoch { config: 3, round: 1 }, Follow { roll_forward, ..follow });
    assert!(rig.ack.ready && !rig.can_take_back(1, BEFORE.at(7)));
    assert_eq!(rig.block(1), zeroed(EPOCH.at(1)));
}

/// The earlier witness lacks a write that lies beneath, so that one was cut off. The one on top may be saved.
#[test]
fn a_successor_takes_no_later_write_back_along_with_a_cut_off_one() {
    let mut rig = Rig::copy();
    rig.write(0, BASE);
    let change = Change::Restore { object: OBJECT, blocks: vec![(0, zeroed(LATER.at(1)))] };
    rig.it.cx().submit_unsettled(change, None, Default::default()).unwrap();
    rig.take_earlier_delta(Rig::standby(), EPOCH.at(0));
    assert_eq!(rig.block(0), zeroed(LATER.at(1)));
}

/// A repair would find that write on another old copy, after a guest has read the block beneath.
#[test]
fn a_successor_keeps_no_marker_of_a_cut_off_write() {
    let mut rig = Rig::copy();
    let blocks = vec![(1, Block { version: BEFORE.at(6), content: Content::Lost })];
    rig.it.cx().submit(Change::Restore { object: OBJECT, blocks }, None).unwrap();
    rig.succeed(BASE);
    assert_eq!(rig.block(1), Block { version: BASE, content: Content::Lost });
}

/// Another copy had the write in its cache, and lost it when the power went.
#[test]
fn the_block_beneath_a_cut_off_write_outlives_the_repair_of_that_write() {
    let mut rig = Rig::copy();
    rig.append(Operation::Set { object: OBJECT, blocks: vec![(0, Content::Lost)] }, BASE);
    rig.source.insert(0, BEFORE.at(6));
    rig.it.pass(rig.it.shared.timing.silence);
    rig.member.advance(&mut rig.it.cx());
    for (_, body) in rig.it.sent() {
        let Body::Pull { id, query, .. } = body else { continue };
        let answer = Some(rig.answer(query));
        rig.member.handle_pulled(&mut rig.it.cx(), id, answer, Version::ZERO);
    }
    assert_eq!(rig.block(0), zeroed(BEFORE.at(6)));
    rig.source.clear();
    rig.succeed(BASE);
    assert_eq!(rig.block(0), zeroed(BASE));
}

/// The old copy has a write to that volume from after the base, and a drive answers no question about
/// the blocks of a volume that it has deleted.
#[test]
fn a_successor_learns_from_an_earlier_witness_that_a_volume_is_deleted() {
    let (mut witness, mut rig) = (Rig::standby(), Rig::copy());
    let holder = Holder::Nobody(Gap::of(OBJECT.volume));
    let fence = Fence { holder, ..Fence::default() };
    witness.append(Operation::Fence { volume: OBJECT.volume, fence }, BEFORE.at(7));
    rig.write(0, BASE);
    rig.take_earlier_delta(witness, EPOCH.at(1));
    assert!(saved_fences::is_deleted(&rig.it.cx(), OBJECT.volume));
}

/// Some drive has shown that its last write was never saved.
#[test]
fn a_source_takes_back_the_writes_that_its_new_history_lacks() {
    let mut rig = Rig::copy();
    (0..2).for_each(|_| rig.write(0, BASE));
    let lineage = Lineage::default().extended_to(BEFORE.at(6));
    let follow = Follow { source: A, lineage, background: false, ..in_the_background() };
    rig.follow(Epoch { round: 2, ..BEFORE }, follow);
    assert_eq!((rig.block(0), rig.info().head), (zeroed(BEFORE.at(6)), BEFORE.at(6)));
}

/// While the group peers, the witness is given an earlier base. That attempt fails, and its last write is
/// cut off after all. It had the saved write beneath, which was never in its gap.
#[test]
fn a_witness_that_is_given_an_earlier_base_keeps_the_block_beneath() {
    let mut witness = Rig::with_a_gap();
    witness.write(2, BEFORE.at(7));
    witness.write(2, EPOCH.at(1));
    (witness.oldest_listing, _) = (None, witness.source.insert(2, EPOCH.at(2)));
    let lineage = in_the_background().lineage.extended_to(EPOCH.at(2));
    let follow = Follow { lineage, base: Some(BASE), settled: EPOCH.at(1), ..in_the_background() };
    witness.follow(Epoch { round: 2, ..EPOCH }, follow);
    let block = witness.joined_to_an_old_copy(EPOCH.at(1)).block(2);
    assert_eq!(block, zeroed(EPOCH.at(1)), "a saved block is lost");
}

/// The write had made it forget that damage.
#[test]
fn a_witness_that_uncovers_a_marker_knows_of_its_damage_again() {
    let mut rig = Rig::standby();
    rig.append(Operation::Set { object: OBJECT, blocks: vec![(2, Content::Lost)] }, BEFORE.at(7));
    rig.write(2, EPOCH.at(1));
    rig.member.damage = Default::default();
    let follow = in_the_background();
    let lineage = follow.lineage.clone().extended_to(EPOCH.at(1));
    rig.oldest_listing = Some(Version::MAX);
    rig.follow(Epoch { round: 2, ..EPOCH }, Follow { lineage, ..follow });
    assert!(rig.block(2).content == Content::Lost && !rig.member.damage.is_empty());
}

/// Block 1 has three layers: a cut-off write that is final, the block that an abandoned sync put in its
/// place, and a write of this witness's term. It lacks the saved write that came between the last two.
#[test]
fn a_write_over_a_gap_is_final_even_if_a_newer_block_lies_further_down() {
    let mut rig = Rig::copy();
    rig.recount(&[B], &[A]);
    let (epoch, follow) = (|round| Epoch { round, ..EPOCH }, in_the_background());
    let blocks = vec![(1, zeroed(BEFORE.at(9)))];
    rig.it.cx().submit(Change::Restore { object: OBJECT, blocks }, None).unwrap();
    (rig.source, rig.source_head) = ([(0, BASE), (1, BEFORE.at(6))].into(), Version::MAX);
    let lineage = Lineage::default().extended_to(BEFORE.at(6));
    rig.follow(epoch(1), Follow { lineage, background: false, ..follow.clone() });
    assert_eq!(rig.block(1), zeroed(BEFORE.at(6)));

    (rig.source_head, rig.oldest_listing) = (Version::ZERO, Some(BEFORE.at(7)));
    rig.source.insert(1, BEFORE.at(7));
    rig.follow(epoch(2), Follow { base: Some(BEFORE.at(7)), ..follow.clone() });
    rig.write(1, Version::ZERO);

    (rig.oldest_listing, _) = (None, rig.source.insert(1, epoch(2).at(1)));
    let lineage = follow.lineage.clone().extended_to(epoch(2).at(1));
    rig.it.route.record.open_vote = true;
    rig.follow(epoch(3), Follow { lineage, background: false, ..follow });
    assert!(rig.ack.ready);
    rig.can_take_back(1, BEFORE.at(7));
    assert_eq!(rig.block(1), zeroed(epoch(2).at(1)), "a stale block is uncovered");
}

/// The witness is given an earlier base while the group peers, and its first write to a block is then cut
/// off. The old copy has the block beneath, and nothing was written to it in the gap.
#[test]
fn a_witness_that_is_given_an_earlier_base_hides_no_block_of_the_old_copy() {
    let mut witness = Rig::with_a_gap();
    witness.write(0, BEFORE.at(7));
    (witness.oldest_listing, _) = (None, witness.source.insert(0, EPOCH.at(1)));
    let lineage = in_the_background().lineage.extended_to(EPOCH.at(1));
    let follow = Follow { lineage, base: Some(BASE), ..in_the_background() };
    witness.follow(Epoch { round: 2, ..EPOCH }, follow);
    let block = witness.joined_to_an_old_copy(BEFORE.at(7)).block(0);
    assert_eq!(block, zeroed(BASE), "a saved block is lost");
}

/// A successor pulled the seventh write and not the sixth. The counted copies returned and went on from the
/// sixth, with a new witness, and were destroyed. The first witness has this of the sixth write.
fn succeeds_again(sixth: u16, is_abandoned: bool) -> Rig {
    let (mut witness, mut rig) = (Rig::named(), Rig::copy());
    witness.source = [(sixth, BEFORE.at(6))].into();
    witness.follow(EPOCH, in_the_background());
    witness.promise(Epoch { round: 2, ..EPOCH });
    rig.source = [(0, BEFORE.at(7))].into();
    let follow = Follow { background: false, ..in_the_background() };
    rig.follow(Epoch { round: 2, ..BEFORE }, follow.clone());

    let lineage = Lineage::default().extended_to(BEFORE.at(6)).extended_to(LATER.at(1));
    let (own, base) = (rig.info(), BEFORE.at(6));
    let latest = ReplicaInfo { lineage: lineage.clone(), ..ReplicaInfo::default() };
    let answers = [(A, &own), (W, &witness.info())];
    let links =
        successor::deltas_to_take(&rig.it.route.record, &answers, (A, &own), (&latest, base));
    let link = |it: successor::Link| Supplier {
        incarnation: witness.token,
        newer_than: it.base,
        is_link: true,
        ..standby_at(it.through)
    };
    let latest = Supplier { drive: C, newer_than: base, ..standby_at(LATER.at(1)) };
    let roll_forward = links.unwrap().into_iter().map(link).chain([latest]).collect();
    rig.source.clear();
    rig.oldest_listing = is_abandoned.then_some(Version::MAX);
    rig.earlier_witness = (!is_abandoned).then(|| witness.into());
    rig.recount(&[B, A], &[W]);
    rig.follow(Epoch { round: 2, ..EPOCH }, Follow { roll_forward, lineage, ..follow });
    rig
}

#[test]
fn a_cut_off_write_that_came_by_a_sync_is_taken_back_with_an_earlier_witnesss_help() {
    assert_eq!(succeeds_again(1, false).block(0), zeroed(BASE), "a saved block is lost");
    assert_eq!(
        succeeds_again(0, false).block(0),
        zeroed(BEFORE.at(6)),
        "a stale block is uncovered"
    );
}

#[test]
fn a_successor_that_has_gone_back_that_far_claims_nothing_later() {
    let mut rig = succeeds_again(0, true);
    rig.member = Member::load(&rig.it.cx());
    let own = rig.info();
    let holds = |it| successor::holds_through(&rig.it.route.record, &own, it);
    assert!(holds(BASE) && !holds(BEFORE.at(6)));
}
