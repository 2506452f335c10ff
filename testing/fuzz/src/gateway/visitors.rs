//! An offer ends without its gateway's help, and a migration's source sees nothing that comes after it.

use holdfast_block::LayerId;
use holdfast_gateway::{Timing, Verdict};
use holdfast_manager::api::VolumeInfo;
use holdfast_map::Move;
use holdfast_wire::control::{Parents, VolumeReport, VolumeState};
use holdfast_wire::relay::Question;

use super::*;

impl Intruder {
    fn show(&mut self, name: &str) -> VolumeInfo {
        match self.cluster.call(api::Request::Show { name: name.into() }) {
            Ok(api::Response::Volume(volume)) => volume,
            other => panic!("{other:?}"),
        }
    }

    /// Makes the move in the volume's present state, and lets the honest gateway answer it.
    fn make_move(&mut self, volume: VolumeId, step: Move) {
        self.take(Step::Report(Box::default()));
        self.take(Step::Wait { millis: 100 });
        self.propose(volume, self.grants[&volume].attachments.serial, step);
        self.take(Step::Wait { millis: 1500 });
    }

    /// Without a grant it can only guess the state, so it tries every move in each.
    fn try_to_take(&mut self, volume: VolumeId) {
        let [open, migrate] = [false, true].map(|migrates| Move::Open { migrates });
        for step in [open, migrate, Move::Keep, Move::Ask, Move::Yield, Move::Take] {
            (0..20).for_each(|serial| self.propose(volume, serial, step));
            self.take(Step::Wait { millis: 1500 });
        }
    }

    fn propose(&mut self, volume: VolumeId, serial: u64, step: Move) {
        let volumes = vec![VolumeReport {
            volume,
            generation: self.grants[&volume].generation,
            size_bytes: VOLUME_BYTES,
            state: VolumeState::Serving,
            clients: 0,
            is_writing: false,
            vacated_below: LayerId(0),
            left_jointly: None,
            has_two_machines: false.into(),
            parents: Parents::Needed,
            remote_clients: 0,
            serial,
            step: Some(step),
            has_opened: Default::default(),
        }];
        self.take(Step::Report(Box::new(LaneReport { volumes, ..LaneReport::default() })));
    }

    pub(super) fn question_about(&self, volume: VolumeId) -> QuestionId {
        let attachment = self.grants[&volume].attachment;
        QuestionId { volume, start: 1, number: self.cluster.now.0, attachment }
    }

    fn is_answered(&mut self, volume: VolumeId, question: Question) -> bool {
        let permit = Some(Box::new(self.newest_permit(volume)));
        let id = self.question_about(volume);
        let relay = Relay { peer: lane_of(HONEST), id, body: Body::Question(question), permit };
        self.send(self.endpoint(0), Message::Relay(relay));
        self.cluster.run_until(Duration::from_secs(2), |_| false);
        self.cluster.outside.drain(..).any(|it| matches!(it, Message::Relay(_)))
    }

    /// Its offer becomes a migration's destination, whose source is on the honest gateway.
    pub(super) fn be_heard(&mut self, volume: VolumeId) {
        self.take(Step::Wait { millis: 1500 });
        self.cluster.admit(ClientId(2), Hello::local(volume, GuestId(3)));
        self.make_move(volume, Move::Open { migrates: true });
        self.take(Step::Report(Box::default()));
        assert_eq!(self.grants[&volume].attachments.phase(), Some(holdfast_map::Phase::Heard));
    }

    fn greet_a_destination(&mut self, name: &str, volume: VolumeId) {
        let from = Some(self.show(name).attachments[0].id.clone());
        let how = Attach { gateway: Some(HONEST.into()), from, ..Attach::default() };
        self.order(api::Request::Attach { name: name.into(), how });
        assert_eq!(self.cluster.lane.greet(MIGRANT, Hello::local(volume, GuestId(2))), None);
        self.take(Step::Wait { millis: 1500 });
    }

    /// Of a migration from the hostile gateway.
    pub(super) fn await_the_honest_destination(&mut self, name: &str, volume: VolumeId) {
        self.greet_a_destination(name, volume);
        self.make_move(volume, Move::Hear { is_qemu: false });
        assert_eq!(self.cluster.await_verdict(MIGRANT), Some(Verdict::Admitted));
        self.take(Step::Report(Box::default()));
    }

    /// Its guest migrates to the honest gateway, and writes there.
    fn after_a_migration() -> (Self, VolumeId) {
        let mut it = Self::new();
        let db = it.cluster.create("db", HOSTILE);
        it.await_the_honest_destination("db", db);
        let write = guest::Request::Write { offset: 0, data: vec![1; 512].into(), fua: true };
        it.cluster.lane.submit(it.cluster.now, MIGRANT, 0, write);
        it.take(Step::Wait { millis: 1500 });
        it.make_move(db, Move::Yield);
        assert_eq!(it.show("db").gateway.as_deref(), Some(HONEST));
        (it, db)
    }
}

const READ: Question = Question::Read { offset: 0, length: 512 };

#[test]
fn an_offer_reads_nothing_and_is_ended_for_it() {
    let mut it = Intruder::new();
    assert!(!it.is_answered(it.shared, READ));
    it.cluster.run_until(Timing::default().offer, |_| false);
    assert_eq!(it.show("shared").visitors.len(), 1);
    it.cluster.run_until(Timing::default().offer, |_| false);
    assert!(it.show("shared").visitors.is_empty(), "it is still a visitor");
}

#[test]
fn a_migrations_source_can_neither_read_on_nor_take_the_volume_back() {
    let (mut it, db) = Intruder::after_a_migration();
    assert!(!it.is_answered(db, READ), "it reads on");
    assert!(!it.is_answered(db, Question::Flush), "its guest could migrate again");
    it.cluster.lane.disconnect(MIGRANT, Parting::Goodbye);
    it.try_to_take(db);
    let volume = it.show("db");
    assert_eq!((volume.gateway.as_deref(), volume.visitors.len()), (Some(HONEST), 0));
}

#[test]
fn a_migrations_source_can_be_invited_back() {
    let (mut it, db) = Intruder::after_a_migration();
    let (ended, from) = (it.question_about(db), Some(it.show("db").attachments[0].id.clone()));
    let how = Attach { gateway: Some(HOSTILE.into()), from, ..Attach::default() };
    it.order(api::Request::Attach { name: "db".into(), how });
    it.make_move(db, Move::Open { migrates: true });
    it.cluster.run_until(2 * Timing::default().offer, |_| false);
    assert!(it.is_answered(db, READ));
    assert_ne!(it.question_about(db).attachment, ended.attachment);
    [Move::Ask, Move::Take].into_iter().for_each(|step| it.make_move(db, step));
    assert_eq!(it.show("db").gateway.as_deref(), Some(HOSTILE));
}

/// The volume follows its guest when the source says that its own has gone.
#[test]
fn a_source_cannot_take_the_volume_back_from_a_guest_that_has_not_written() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HOSTILE);
    it.greet_a_destination("db", db);
    it.make_move(db, Move::Yield);
    assert_eq!(it.cluster.await_verdict(MIGRANT), Some(Verdict::Admitted));
    for _ in 0..2 {
        it.try_to_take(db);
        let volume = it.show("db");
        assert_eq!((volume.gateway.as_deref(), volume.visitors.len()), (Some(HONEST), 0));
        it.cluster.lane.disconnect(MIGRANT, Parting::Goodbye);
    }
}
