//! Two real copies sync from each other in the middle of a merge. The test plays their primary.

use holdfast_block::{DriveId, Epoch, Extent, GroupId, LayerId, VolumeId};
use holdfast_format::Release;
use holdfast_map::GroupRecord;
use holdfast_wire::control::CopyState;
use holdfast_wire::peer::{AppendHeader, Body, Fence, Follow, Operation, Order, Pulled, Query};

use super::*;
use crate::context::fixture::{A, B, C, Fixture, record};
use crate::copy::member::Member;
use crate::copy::metadata;

const DRIVES: [DriveId; 2] = [A, B];
const OBJECTS: u32 = 200;
const CENSUS: Cost = Cost { listed: OBJECTS as usize, compared: 0 };

struct Replica {
    it: Fixture,
    member: Member,
    token: u64,
}

struct Rig {
    copies: [Replica; 2],
    epoch: Epoch,
    last: u64,
    settled: Version,
    cost: Cost,
}

/// The objects that a source has listed, and those whose blocks it was asked for.
#[derive(Debug, Default, PartialEq)]
struct Cost {
    listed: usize,
    compared: usize,
}

fn object(index: u32) -> ObjectKey {
    ObjectKey { volume: VolumeId(1), index, layer: LayerId(1) }
}

impl Rig {
    /// Both have all the objects, and a merge has begun.
    fn merging(release: Release) -> Self {
        let copies = DRIVES.map(|drive| {
            let mut it = Fixture::new(GroupRecord { primary: C, ..record(&[A, B, C], &[]) });
            it.local.id = drive;
            it.local.store.raise_release(release);
            Replica { member: Member::load(&it.cx()), it, token: 0 }
        });
        let (epoch, settled, cost) =
            (Epoch { config: 2, round: 0 }, Version::ZERO, Cost::default());
        let mut rig = Self { copies, epoch, last: 0, settled, cost };
        rig.peer(0, &[0, 1]);
        for index in 0..OBJECTS {
            let extent = Extent { object: object(index), first: 0, count: 1 };
            rig.save(Operation::Zero { extent });
        }
        let fence = Fence { merged: Version::MAX, ..Fence::default() };
        rig.save(Operation::Fence { volume: VolumeId(1), fence });
        rig
    }

    fn order(&mut self, copy: usize, order: Order) {
        let Replica { it, member, token } = &mut self.copies[copy];
        member.handle_order(&mut it.cx(), C, self.epoch, *token, order);
        // A change takes a round to be submitted, and another to be seen durable.
        while (0..3).any(|_| self.run()) {}
    }

    fn header(&self) -> AppendHeader {
        AppendHeader { sequence: self.last, settled: self.settled, sent: 0, map_version: None }
    }

    /// It reaches only these copies.
    fn append(&mut self, operation: Operation, copies: &[usize]) {
        self.last += 1;
        for &copy in copies {
            let (header, operation) = (self.header(), operation.clone());
            self.order(copy, Order::Append { header, operation, report_held: false });
        }
    }

    fn save(&mut self, operation: Operation) {
        self.append(operation, &[0, 1]);
        self.settled = self.epoch.at(self.last);
        for copy in 0..2 {
            self.order(copy, Order::Confirm { header: self.header(), wanted: 0, spent: 0 });
        }
    }

    fn prune(&mut self, index: u32, copies: &[usize]) {
        self.append(Operation::Prune { object: object(index) }, copies);
    }

    /// Starts an epoch in which these copies take the history of `source`, which comes first.
    fn peer(&mut self, source: usize, copies: &[usize]) -> Cost {
        (self.epoch.round, self.last, self.cost) = (self.epoch.round + 1, 0, Cost::default());
        let lineage = metadata::lineage(&self.copies[source].it.local.store, GroupId(0));
        let follow =
            Follow { source: DRIVES[source], lineage, settled: self.settled, ..Follow::default() };
        for &copy in copies {
            let Replica { it, member, token } = &mut self.copies[copy];
            member.handle_prepare(&mut it.cx(), C, self.epoch, self.epoch.round.into());
            let Some((_, Body::Answer { incarnation: Some(promise), .. })) = it.sent().pop() else {
                panic!("it makes no promise")
            };
            *token = promise;
            self.order(copy, Order::Follow(follow.clone()));
            assert_eq!(self.copies[copy].member.state(), CopyState::Following);
        }
        std::mem::take(&mut self.cost)
    }

    fn restart(&mut self, copy: usize) {
        let Replica { it, member, .. } = &mut self.copies[copy];
        member.end_incarnation(&mut it.cx());
        *member = Member::load(&it.cx());
    }

    /// Says whether anything happened.
    fn run(&mut self) -> bool {
        let mut is_busy = false;
        for (from, sender) in DRIVES.into_iter().enumerate() {
            let Replica { it, member, .. } = &mut self.copies[from];
            member.advance(&mut it.cx());
            for (purpose, found) in it.found() {
                is_busy = true;
                member.handle_found(&mut it.cx(), purpose, found);
            }
            member.advance(&mut it.cx());
            for (_, body) in it.sent() {
                is_busy = true;
                let Replica { it, member, .. } = &mut self.copies[1 - from];
                match body {
                    Body::Pull { id, source, query } => {
                        self.cost.compared += usize::from(matches!(query, Query::Blocks { .. }));
                        member.handle_pull(&mut it.cx(), sender, self.epoch, id, source, query);
                    }
                    Body::Pulled { id, answer, head } => {
                        if let Some(Pulled::Objects { objects, .. }) = &answer {
                            self.cost.listed += objects.len();
                        }
                        member.handle_pulled(&mut it.cx(), id, answer, head);
                    }
                    _ => {}
                }
            }
        }
        is_busy
    }

    /// The objects that each copy lacks.
    fn lacking(&self) -> [Vec<u32>; 2] {
        self.copies.each_ref().map(|Replica { it, .. }| {
            let top = |index| it.local.store.top_layer(GroupId(0), object(index));
            (0..OBJECTS).filter(|&index| top(index) == holdfast_store::Peek::Nothing).collect()
        })
    }
}

#[test]
fn copies_that_have_settled_the_same_prunes_list_and_compare_nothing() {
    let mut rig = Rig::merging(Release::LATEST);
    (0..50).for_each(|index| rig.save(Operation::Prune { object: object(index) }));
    for _ in 0..2 {
        assert_eq!(rig.peer(0, &[0, 1]), Cost::default());
    }
}

#[test]
fn copies_that_differ_by_prunes_compare_only_those_whichever_is_the_source() {
    for (source, lacking) in [(0, vec![3, 7]), (1, vec![])] {
        let mut rig = Rig::merging(Release::LATEST);
        [3, 7].into_iter().for_each(|index| rig.prune(index, &[0]));
        assert_eq!(rig.peer(source, &[source, 1 - source]), Cost { listed: 0, compared: 2 });
        assert_eq!(rig.lacking(), [lacking.clone(), lacking]);
    }
}

/// The second copy has the prune only by its sync. It may be the source of a third, which lacks it.
#[test]
fn a_copy_passes_on_the_prunes_that_a_sync_has_brought_it() {
    let mut rig = Rig::merging(Release::LATEST);
    rig.prune(3, &[0]);
    let prune = (rig.epoch.at(rig.last), object(3));
    rig.peer(0, &[0, 1]);
    assert_eq!(rig.copies[1].member.history.prunes.after(rig.settled), Some(vec![prune]));
}

#[test]
fn a_restart_of_either_copy_brings_a_census_until_the_group_has_written_again() {
    for restarted in 0..2 {
        let mut rig = Rig::merging(Release::LATEST);
        rig.prune(3, &[0]);
        rig.restart(restarted);
        assert_eq!(rig.peer(0, &[0, 1]), Cost { listed: CENSUS.listed - 1, compared: 1 });
        assert_eq!(rig.lacking(), [[3], [3]]);
        let known = rig.copies[1].member.history.prunes.after(rig.settled);
        assert_eq!(known, None, "a census does not say which prunes it has brought");
        rig.save(Operation::Nothing);
        assert_eq!(rig.peer(0, &[0, 1]), Cost::default());
    }
}

#[test]
fn no_copy_is_asked_for_its_prunes_until_release_4_is_active() {
    assert_eq!(Rig::merging(Release::THREE).peer(0, &[0, 1]), CENSUS);
}

#[test]
fn a_list_of_prunes_answers_only_for_as_far_back_as_it_reaches() {
    let (mut prunes, epoch) = (Prunes::default(), Epoch { config: 1, round: 1 });
    prunes.resume_from(epoch.at(0));
    (1..=MOST as u64 + 2).for_each(|sequence| prunes.note(epoch.at(sequence), object(0)));
    let length = |floor| prunes.after(epoch.at(floor)).map(|it| it.len());
    assert_eq!([1, 2, 3].map(length), [None, Some(MOST), Some(MOST - 1)]);
}
