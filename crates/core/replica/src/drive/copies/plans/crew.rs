//! The four drives of one group, each with its own store. The test is their network and their manager.

use std::time::Duration;

use holdfast_block::{DriveId, GroupId, LayerId, Version, VolumeId};
use holdfast_format::Release;
use holdfast_map::{GroupRecord, Proposal, RackId, Route};
use holdfast_wire::control::{CopyState, LayerTask, ToManager};
use holdfast_wire::peer::{Body, Envelope, ReplicaInfo};

use crate::context::fixture::{A, B, C, Fixture, W};
use crate::drive::copies::Copies;

pub const GROUP: GroupId = GroupId(0);
pub const DRIVES: [DriveId; 4] = [A, B, C, W];

pub struct Crew {
    /// A fixture has its drive's store only while that does its work.
    drives: Vec<(Fixture, Copies)>,
    pub route: Route,
    /// The messages for which this is true are put in `held`.
    pub holds: fn(&Envelope) -> bool,
    pub held: Vec<Envelope>,
    pub accepts_proposals: bool,
    written: u32,
    /// The last write that the primary has called saved.
    pub saved: u32,
}

impl Crew {
    /// `A` leads `B` and `C`, and has saved a write.
    pub fn serving() -> Self {
        let members = [A, B, C].map(|drive| (drive, RackId(drive.0)));
        let record = GroupRecord { standbys: vec![W], ..GroupRecord::found(GROUP, &members) };
        let drives = Vec::from_iter(DRIVES.map(|drive| {
            let [it, Fixture { mut local, .. }] = [(); 2].map(|()| Fixture::new(record.clone()));
            local.id = drive;
            local.store.raise_release(Release::FOUR);
            (it, Copies::new(local))
        }));
        let route = drives[0].0.route.clone();
        let (held, accepts_proposals) = (Vec::new(), true);
        let mut crew =
            Self { drives, route, holds: |_| false, held, accepts_proposals, written: 0, saved: 0 };
        for (it, copies) in &mut crew.drives {
            it.shared.last_nonce = copies.local.id.0 << 32;
        }
        crew.tell(&DRIVES);
        crew.run(10);
        crew.write();
        assert_eq!(crew.saved, 1);
        crew
    }

    pub fn drive(&mut self, drive: DriveId) -> (&mut crate::context::Shared, &mut Copies) {
        let (it, copies) = &mut self.drives[drive.0 as usize - 1];
        (&mut it.shared, copies)
    }

    pub fn tell(&mut self, drives: &[DriveId]) {
        let route = self.route.clone();
        for &drive in drives {
            let (shared, copies) = self.drive(drive);
            copies.learn(shared, &route, true);
        }
    }

    pub fn excuse(&mut self, drives: &[DriveId]) {
        let record = &mut self.route.record;
        (record.excused, *record.advice) = (drives.to_vec(), *record.advice + 1);
        self.route.sites_revision = record.sites_revision(0);
        self.tell(&DRIVES);
    }

    /// Tells nobody. The first of `counted` leads.
    pub fn swap(&mut self, counted: &[DriveId], witnesses: &[DriveId]) {
        let (config, primary) = (self.route.record.config, counted[0]);
        let (counted, witnesses) = (counted.to_vec(), witnesses.to_vec());
        assert!(self.accept(&Proposal {
            group: GROUP,
            config,
            primary,
            counted,
            witnesses,
            close_vote: false
        }));
    }

    fn accept(&mut self, proposal: &Proposal) -> bool {
        let record = &mut self.route.record;
        let Ok(mut next) = record.after(proposal) else { return false };
        if next.possible_step_after(record).is_some() {
            *next.planned = next.config;
        }
        *record = next;
        true
    }

    /// Has the primary number one operation, if it serves.
    pub fn write(&mut self) {
        self.written += 1;
        let (volume, sealed_below) = (VolumeId(1), LayerId(self.written));
        let task = LayerTask {
            volume,
            shape: 0,
            ended: Default::default(),
            sealed_below,
            merge: None,
            carry: Default::default(),
        };
        for (it, copies) in &mut self.drives {
            copies.with(&mut it.shared, GROUP, |roles, _| roles.handle_layer_task(task.clone()));
        }
        self.settle();
    }

    pub fn run(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds / 10 {
            self.settle();
            for (it, copies) in &mut self.drives {
                it.pass(Duration::from_millis(10));
                copies.tick(&mut it.shared);
            }
        }
        self.settle();
    }

    /// Lets everything happen that takes no time.
    pub fn settle(&mut self) {
        for _ in 0..32 {
            let (mut messages, mut proposals) = (Vec::new(), Vec::new());
            for (it, copies) in &mut self.drives {
                copies.advance(&mut it.shared);
                std::mem::swap(&mut it.local, &mut copies.local);
                let found = it.found();
                std::mem::swap(&mut it.local, &mut copies.local);
                for (purpose, found) in found {
                    copies.with(&mut it.shared, GROUP, |roles, cx| {
                        roles.handle_found(cx, purpose, found)
                    });
                }
                let post = &mut it.shared.post;
                messages.extend(post.local.drain(..));
                proposals.extend(post.proposals.drain(..).map(|(_, (_, proposal))| proposal));
                for request in post.for_manager.drain(..) {
                    if let ToManager::LayerTaskDone { layer_task, .. } = request {
                        self.saved = self.saved.max(layer_task.sealed_below.0);
                    }
                }
            }
            for envelope in messages {
                if (self.holds)(&envelope) {
                    self.held.push(envelope)
                } else {
                    self.deliver(envelope)
                }
            }
            if self.accepts_proposals && proposals.iter().any(|it| self.accept(it)) {
                self.tell(&DRIVES);
            }
        }
    }

    pub fn deliver(&mut self, envelope: Envelope) {
        let (shared, copies) = self.drive(envelope.to);
        if let Body::Prepare { route, .. } | Body::Poll { route, .. } | Body::News(route) =
            &envelope.body
        {
            copies.learn_from_peer(shared, route);
        }
        if let Ok(envelope) = copies.follow_plan(shared, envelope) {
            copies.with(shared, GROUP, |roles, cx| roles.handle_peer(cx, envelope));
        }
    }

    pub fn release_all(&mut self) {
        self.holds = |_| false;
        std::mem::take(&mut self.held).into_iter().for_each(|it| self.deliver(it));
        self.settle();
    }

    /// What the drive would say to a peering.
    pub fn info(&mut self, drive: DriveId) -> ReplicaInfo {
        self.settle();
        let (shared, copies) = self.drive(drive);
        copies.with(shared, GROUP, |roles, cx| {
            let body = Body::Poll { route: Box::new(cx.route.clone()), nonce: 0, adrift: false };
            let (start, epoch) = Default::default();
            roles.handle_peer(
                cx,
                Envelope { group: GROUP, from: drive, start, to: drive, epoch, body },
            );
        });
        match shared.post.local.pop_back().map(|it| it.body) {
            Some(Body::Answer { info, .. }) => *info,
            other => panic!("{other:?}"),
        }
    }

    pub fn head(&mut self, drive: DriveId) -> Version {
        self.drive(drive).1.local.store.head(GROUP)
    }

    pub fn state(&mut self, drive: DriveId) -> CopyState {
        let (shared, copies) = self.drive(drive);
        let mut state = None;
        copies.with(shared, GROUP, |roles, cx| state = Some(roles.state(cx)));
        state.unwrap()
    }
}
