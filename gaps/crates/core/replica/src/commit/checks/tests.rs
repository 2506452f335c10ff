use std::time::Duration;

use holdfast_block::{DriveId, Epoch, GroupId, VolumeId};
use holdfast_map::{Endpoint, GatewayId, ServerId, ShardId};
use holdfast_wire::peer::{Ack, Follow, Stint};
use holdfast_wire::stream::ToLane;
use holdfast_wire::{Message, Outgoing};

use self::Said::*;
use super::*;
use crate::commit::{Activated, Follower};
use crate::context::fixture::{A, B, C, Fixture, INSTANT, record};

const EPOCH: Epoch = Epoch { config: 2, round: 1 };
/// That of all three shards, at first.
const STINT: Stint = Stint(0);
const FRESH: Duration = Duration::from_millis(2);

#[derive(Debug, PartialEq)]
enum Said {
    Hail(DriveId),
    Ask(DriveId),
    Answer(Duration),
}

struct Rig {
    it: Fixture,
    sequencer: Sequencer,
    checks: Checks,
    /// What the lane asks for.
    within: Duration,
}

fn shard(drive: DriveId) -> ShardId {
    ShardId { server: ServerId(drive.0), index: 0 }
}

impl Rig {
    /// Three copies on three shards, which have just answered.
    fn new() -> Self {
        let mut it = Fixture::new(record(&[A, B, C], &[]));
        it.pass(Duration::from_secs(1));
        it.route.sites.iter_mut().for_each(|site| site.shard = shard(site.drive));
        let offer = |drive| Follower::offer(&mut it.cx(), EPOCH, (drive, 1), Follow::default());
        let (followers, now) = ([A, B, C].map(offer).into(), it.shared.now);
        let mut sequencer =
            Sequencer::new(now, Activated { epoch: EPOCH, lineage: Default::default(), followers });
        for drive in [A, B, C] {
            let ack = Ack { serial: 1, echo: Some(now.0), stint: STINT, ..Ack::default() };
            sequencer.handle_ack(&mut it.cx(), drive, 1, ack);
        }
        let mut rig = Self { it, sequencer, checks: Checks::default(), within: FRESH * 100 };
        rig.said();
        rig
    }

    fn check(&mut self, after: Duration, volume: u64) -> Vec<Said> {
        self.it.pass(after);
        let (group, volume, claim) = (GroupId(0), VolumeId(volume), Default::default());
        let (lane, stream) = (
            LaneId { gateway: GatewayId(1), index: 0 },
            StreamId { group, volume, claim, number: 1 },
        );
        self.checks.add(&mut self.it.cx(), &mut self.sequencer, lane, stream, 1, self.within);
        self.said()
    }

    fn hear(&mut self, drive: DriveId, stint: Stint, sent: Time) -> Vec<Said> {
        self.it.shared.word.handle_hailed(shard(drive), stint, sent);
        while self.it.shared.word.next_woken().is_some() {
            self.advance();
        }
        self.said()
    }

    fn advance(&mut self) {
        self.checks.advance(&mut self.it.cx(), &mut self.sequencer);
    }

    fn said(&mut self) -> Vec<Said> {
        let local = self.it.addressed().into_iter().map(Ask);
        let kind = |Outgoing { to, message, .. }| match (to, message) {
            (Endpoint::Shard(shard), Message::Hail { .. }) => Hail(DriveId(shard.server.0)),
            (_, Message::Peer(envelope)) => Ask(envelope.to),
            (_, Message::ToLane(ToLane { reply: Reply::Checked { age, .. }, .. })) => Answer(age),
            other => panic!("{other:?}"),
        };
        local.chain(self.it.shared.post.outgoing.drain(..).map(kind)).collect()
    }
}

#[test]
fn a_check_is_answered_at_once_on_word_up_to_2_ms_old_and_tells_its_age() {
    let mut rig = Rig::new();
    assert_eq!(rig.check(FRESH, 1), [Answer(FRESH)]);
    assert_eq!(rig.check(INSTANT, 1), [Hail(B), Hail(C)]);
}

#[test]
fn a_check_is_answered_only_when_every_awaited_copy_has_been_heard_of() {
    let mut rig = Rig::new();
    assert_eq!(rig.check(FRESH * 2, 1), [Hail(B), Hail(C)]);
    let sent = rig.it.shared.now;
    assert_eq!((rig.hear(B, STINT, sent), rig.hear(B, STINT, sent)), (vec![], vec![]));
    assert_eq!(rig.hear(C, STINT, sent), [Answer(Duration::ZERO)]);
}

#[test]
fn a_hail_serves_the_checks_that_arrive_within_2_ms_of_when_it_was_sent() {
    let mut rig = Rig::new();
    assert_eq!(rig.check(FRESH * 2, 1), [Hail(B), Hail(C)]);
    let sent = rig.it.shared.now;
    assert_eq!(rig.check(FRESH, 2), []);
    assert_eq!(rig.check(INSTANT, 3), [Hail(B), Hail(C)]);
    let later = rig.it.shared.now;
    rig.it.pass(FRESH * 5);
    assert_eq!(rig.hear(B, STINT, later), []);
    assert_eq!(rig.hear(C, STINT, sent), [Answer(Duration::ZERO), Answer(FRESH)]);
    assert_eq!(rig.hear(C, STINT, later), [Answer(Duration::ZERO)]);
}

#[test]
fn an_answer_to_a_hail_that_was_never_sent_is_no_word() {
    let mut rig = Rig::new();
    rig.it.pass(FRESH * 2);
    let now = rig.it.shared.now;
    [B, C].into_iter().for_each(|drive| _ = rig.hear(drive, STINT, now));
    assert_eq!(rig.check(INSTANT, 1), [Hail(B), Hail(C)]);
}

#[test]
fn a_shard_with_a_new_stint_speaks_for_a_copy_only_once_the_copy_has_given_it() {
    let mut rig = Rig::new();
    rig.check(FRESH * 2, 1);
    let sent = rig.it.shared.now;
    rig.hear(B, STINT, sent);
    assert_eq!(rig.hear(C, Stint(1), sent), [Ask(C)]);
    rig.sequencer.handle_checked(&mut rig.it.cx(), C, 1, (Stint(1), sent));
    rig.advance();
    assert_eq!(rig.said(), [Answer(Duration::ZERO)]);
    assert_eq!(rig.check(FRESH * 2, 1), [Hail(B), Hail(C)]);
}

#[test]
fn the_primarys_own_copy_is_asked_too_once_any_on_its_shard_has_stopped_following() {
    let mut rig = Rig::new();
    drop(rig.it.shared.word.presence());
    assert_eq!(rig.check(FRESH * 2, 1), [Ask(A), Hail(B), Hail(C)]);
}

#[test]
fn a_hail_that_may_have_been_lost_is_repeated() {
    let mut rig = Rig::new();
    rig.check(FRESH * 2, 1);
    rig.hear(B, STINT, rig.it.shared.now);
    rig.it.pass(rig.it.shared.timing.heartbeat + INSTANT);
    rig.advance();
    assert_eq!(rig.said(), [Hail(C)]);
}

#[test]
fn a_check_can_ask_for_newer_word_and_holds_up_no_other() {
    let mut rig = Rig::new();
    rig.within = FRESH / 4;
    assert_eq!(rig.check(FRESH / 2, 1), [Hail(B), Hail(C)]);
    rig.within = FRESH;
    assert_eq!(rig.check(Duration::ZERO, 2), [Answer(FRESH / 2)]);
    let sent = rig.it.shared.now;
    assert_eq!(rig.hear(B, STINT, sent), []);
    assert_eq!(rig.hear(C, STINT, sent), [Answer(Duration::ZERO)]);
}

#[test]
fn a_lone_survivor_answers_no_check() {
    let mut rig = Rig::new();
    rig.sequencer = Sequencer::read_only(rig.it.shared.now, EPOCH, Default::default());
    assert_eq!(rig.check(INSTANT, 1), []);
}
