//! A sequencer whose followers are played by a test.

use std::time::Duration;

use holdfast_block::{DriveId, Epoch, LayerId, ObjectKey, VolumeId};
use holdfast_wire::peer::{Ack, Follow, Lineage, Operation, Reserve, Room};
use holdfast_wire::stream::{ParentRelation, Write};

use super::trailer::Trailer;
use super::{Activated, Backlog, Follower, Origin, Sequencer, ack};
use crate::context::fixture::{A, B, C, Fixture, record};

pub const EPOCH: Epoch = Epoch { config: 2, round: 1 };
pub const EARLIER: Epoch = Epoch { config: 1, round: 1 };
pub const WRITE: Origin =
    Origin::Write { volume: VolumeId(1), stream: 1, number: 1, blocks: 1, report_held: true };

pub struct Rig {
    pub it: Fixture,
    pub sequencer: Sequencer,
}

impl Rig {
    /// All three follow, and writes wait for the `counted`.
    pub fn new(counted: &[DriveId]) -> Self {
        Self::of(record(counted, &[]), &[A, B, C])
    }

    /// These drives follow, and writes wait for those that the record says.
    pub fn of(record: holdfast_map::GroupRecord, drives: &[DriveId]) -> Self {
        let it = Fixture::new(record);
        let (now, follow) = (it.shared.now, Follow { may_use_headroom: true, ..Follow::default() });
        let follower = |&drive| {
            let mut follower = Follower::new(now, EPOCH, (drive, 1), &follow);
            (follower.progress.credits, follower.told_settled) = (10, EARLIER.at(9));
            follower
        };
        let (followers, trailing): (Vec<_>, _) = drives
            .iter()
            .map(follower)
            .partition(|follower| it.route.record.awaits(follower.drive()));
        let lineage = Lineage::default().extended_to(EARLIER.at(9));
        let mut sequencer = Sequencer::new(now, Activated { epoch: EPOCH, lineage, followers });
        sequencer
            .trailers
            .extend(trailing.into_iter().map(|it| Trailer::new(it, Backlog::default())));
        Self { it, sequencer }
    }

    pub fn append(&mut self) {
        self.sequencer.append(&mut self.it.cx(), Operation::Nothing, WRITE);
    }

    pub(super) fn follower(&mut self, drive: DriveId) -> &mut Follower {
        let trailers = self.sequencer.trailers.iter_mut().map(|it| &mut it.follower);
        self.sequencer.awaited.iter_mut().chain(trailers).find(|it| it.drive() == drive).unwrap()
    }

    pub fn wanted(&mut self, drive: DriveId) -> u64 {
        self.follower(drive).wanted
    }

    pub fn spent(&mut self, drive: DriveId) -> u64 {
        self.follower(drive).spent
    }

    pub fn hear(&mut self, drive: DriveId, change: impl FnOnce(&mut Ack)) {
        let follower = self.follower(drive);
        let mut ack = ack::join(follower.progress, follower.status);
        ack.serial += 1;
        change(&mut ack);
        self.sequencer.handle_ack(&mut self.it.cx(), drive, 1, ack);
    }

    /// `B` is full, has granted nothing, and has so much of a reserve of 400 blocks left.
    pub fn hear_of_reserve(&mut self, left: u64) {
        let reserve = Some(Reserve { size: 400, for_a_merge: 0, left, groups: 1 });
        self.hear(B, |ack| (ack.room, ack.reserve, ack.credits) = (Room::Full, reserve, 0));
    }

    /// Returns whether that made one more operation held, and one more durable.
    pub fn ack(&mut self, drive: DriveId, held: u64, durable: u64) -> (bool, bool) {
        self.hear(drive, |ack| (ack.held, ack.durable) = (held, durable));
        (self.sequencer.next_held().is_some(), self.next_is_durable())
    }

    pub fn next_is_durable(&mut self) -> bool {
        self.sequencer.next_durable(&mut self.it.cx()).is_some()
    }

    /// Every operation so far becomes durable on `A` and `B`.
    pub fn save(&mut self) {
        let last = self.sequencer.last();
        [A, B].into_iter().for_each(|drive| _ = self.ack(drive, last, last));
        while self.next_is_durable() {}
    }

    pub fn prodded_after(&mut self, span: Duration) -> Vec<DriveId> {
        self.it.sent();
        self.it.pass(span);
        self.sequencer.tick(&mut self.it.cx());
        self.it.addressed()
    }
}

pub fn trim_of(volume: u64, layer: u32, first: u16, count: u16) -> Write {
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
