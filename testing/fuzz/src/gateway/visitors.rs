//! A visit ends without the visitor's help, and a migration's source sees nothing that comes after it.

use holdfast_block::LayerId;
use holdfast_gateway::Timing;
use holdfast_manager::api::VolumeInfo;
use holdfast_map::{Handover, Move, Reason};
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
        self.send(MANAGER, Message::ToManager(ToManager::LaneReport(LaneReport::default())));
        self.cluster.run_until(Duration::from_millis(100), |_| false);
        let grant = self.cluster.outside.iter().rev().find_map(|message| match message {
            Message::FromManager(FromManager::Grants { grants, .. }) => {
                grants.iter().find(|it| it.volume.id == volume)
            }
            _ => None,
        });
        let grant = grant.expect("it has the volume, or visits it");
        let volumes = vec![VolumeReport {
            volume,
            generation: grant.generation,
            size_bytes: VOLUME_BYTES,
            state: VolumeState::Serving,
            clients: 0,
            vacated_below: LayerId(0),
            parents: Parents::Needed,
            visits_serial: grant.visits.serial,
            step: Some(step),
        }];
        self.take(Step::Report(LaneReport { volumes, ..LaneReport::default() }));
        self.take(Step::Wait { millis: 1500 });
    }

    fn is_answered(&mut self, volume: VolumeId, question: Question) -> bool {
        let permit = Some(Box::new(self.newest_permit(volume)));
        let id = QuestionId {
            volume,
            start: 1,
            number: self.cluster.now.0,
            joined: None,
            last_writer: None,
        };
        let relay = Relay { peer: lane_of(HONEST), id, body: Body::Question(question), permit };
        self.send(self.endpoint(0), Message::Relay(relay));
        self.cluster.run_until(Duration::from_secs(2), |_| false);
        self.cluster.outside.drain(..).any(|it| matches!(it, Message::Relay(_)))
    }

    /// Its guest migrates to the honest gateway, and writes there.
    fn after_a_migration() -> (Self, VolumeId) {
        let mut it = Self::new();
        let db = it.cluster.create("db", HOSTILE);
        it.order(api::Request::Invite { name: "db".into(), gateway: Some(HONEST.into()) });
        it.cluster.lane.connect(MIGRANT, db, Origin::Local(GuestId(2))).unwrap();
        let write = guest::Request::Write { offset: 0, data: vec![1; 512].into(), fua: true };
        it.cluster.lane.submit(it.cluster.now, MIGRANT, 0, write);
        it.take(Step::Wait { millis: 1500 });
        it.make_move(db, Move::Yield);
        assert_eq!(it.show("db").gateway.as_deref(), Some(HONEST));
        (it, db)
    }
}

#[test]
fn a_visitor_without_a_guest_is_sent_away() {
    let mut it = Intruder::new();
    it.cluster.run_until(Timing::default().visit, |_| false);
    assert_eq!(it.show("shared").visitors.len(), 1);
    it.cluster.run_until(Timing::default().visit, |_| false);
    assert!(it.show("shared").visitors.is_empty(), "it is still a visitor");
}

#[test]
fn a_migrations_source_can_neither_read_on_nor_take_the_volume_back() {
    let (mut it, db) = Intruder::after_a_migration();
    let (to, read) = (lane_of(HOSTILE).gateway, Question::Read { offset: 0, length: 512 });
    assert!(it.is_answered(db, Question::Flush));
    assert!(!it.is_answered(db, read), "it reads on");
    it.cluster.lane.disconnect(MIGRANT);
    for reason in [Reason::Arrival, Reason::Stranger, Reason::Return, Reason::Vacancy] {
        for step in [Move::Present, Move::Ask(Handover { to, reason, asker: None }), Move::Take] {
            it.make_move(db, step);
        }
        assert_eq!(it.show("db").gateway.as_deref(), Some(HONEST), "{reason:?}");
    }
    it.cluster.run_until(Timing::default().visit, |_| false);
    assert!(it.show("db").visitors.is_empty(), "it is still a visitor");
}

#[test]
fn a_migrations_source_can_be_invited_back() {
    let (mut it, db) = Intruder::after_a_migration();
    it.order(Deed::Invite.on("db"));
    it.make_move(db, Move::Present);
    it.cluster.run_until(2 * Timing::default().visit, |_| false);
    assert!(it.is_answered(db, Question::Read { offset: 0, length: 512 }));
    let (to, reason) = (lane_of(HOSTILE).gateway, Reason::Arrival);
    it.make_move(db, Move::Ask(Handover { to, reason, asker: None }));
    it.make_move(db, Move::Take);
    assert_eq!(it.show("db").gateway.as_deref(), Some(HOSTILE));
}

/// The volume follows its guest when the source says that its own has gone.
#[test]
fn a_source_cannot_take_the_volume_back_from_a_guest_that_has_not_written() {
    let mut it = Intruder::new();
    let db = it.cluster.create("db", HOSTILE);
    it.order(api::Request::Invite { name: "db".into(), gateway: Some(HONEST.into()) });
    it.cluster.lane.connect(MIGRANT, db, Origin::Local(GuestId(2))).unwrap();
    it.take(Step::Wait { millis: 1500 });
    [Move::Vacant, Move::Yield].into_iter().for_each(|step| it.make_move(db, step));
    let to = lane_of(HOSTILE).gateway;
    for reason in [Reason::Arrival, Reason::Return, Reason::Stranger, Reason::Vacancy] {
        for step in [Move::Ask(Handover { to, reason, asker: None }), Move::Take] {
            it.make_move(db, step);
        }
        assert_eq!(it.show("db").gateway.as_deref(), Some(HONEST), "{reason:?}");
        if reason == Reason::Return {
            it.cluster.lane.disconnect(MIGRANT);
        }
    }
    it.cluster.run_until(Timing::default().visit, |_| false);
    assert!(it.show("db").visitors.is_empty(), "it is still a visitor");
}
