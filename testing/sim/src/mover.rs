//! A colleague who keeps moving volumes from one pool to the other, and cancels some of those moves.
//!
//! Invariant: the story does not wait for the colleague, except that no move begins in a calm. So every step of a
//! move can fall amid any of the story's deeds and faults.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, VolumeId};
use holdfast_manager::Manager;
use holdfast_manager::api::{DEFAULT_POOL, JobRequest, NewJob, Request};

use crate::Profile;
use crate::dice::{micros, millis};
use crate::errands::Purpose;
use crate::pools::SECOND;
use crate::world::{Event, World};

#[derive(Default)]
pub struct Mover {
    pub rests: bool,
    is_awake: bool,
    /// Every body that any manager has known a moving volume to have, with that volume and its groups.
    bodies: BTreeMap<VolumeId, (VolumeId, Vec<GroupId>)>,
}

impl Mover {
    pub fn watch(&mut self, manager: &Manager) {
        for (volume, (body, groups)) in manager.moving_bodies() {
            self.bodies.entry(body).or_insert_with(|| (volume, groups.to_vec()));
        }
    }

    pub fn owner_of(&self, body: VolumeId) -> VolumeId {
        self.bodies.get(&body).map_or(body, |it| it.0)
    }

    /// Oldest first. A volume that has never moved has none.
    pub fn bodies_of(&self, volume: VolumeId) -> impl Iterator<Item = (VolumeId, &[GroupId])> {
        self.bodies.iter().filter(move |it| it.1.0 == volume).map(|(&body, it)| (body, &it.1[..]))
    }
}

impl World<'_> {
    pub(crate) fn wake_mover(&mut self) {
        self.mover.rests = false;
        if self.scenario.has_moves
            && self.scenario.profile != Profile::MovePlots
            && !self.disks.is_empty()
            && !std::mem::replace(&mut self.mover.is_awake, true)
        {
            self.after(micros(100), Event::Mover);
        }
    }

    pub(crate) fn run_mover(&mut self) {
        self.mover.is_awake = !self.mover.rests;
        if self.mover.rests {
            return;
        }
        let disk = self.dice.within(0..=self.disks.len() as u64 - 1) as usize;
        let (id, volume) = (self.disks[disk].info.id, self.disks[disk].info.name.clone());
        let latest = self.mover.bodies_of(id).last().map(|it| it.0);
        let request = match latest.filter(|_| self.dice.chance(0.12)) {
            Some(body) => JobRequest::Cancel { id: format!("move:{id}:{body}") },
            None => {
                let pool = Some(self.dice.pick(&[DEFAULT_POOL, SECOND]).to_owned());
                JobRequest::Begin { volume, job: NewJob::Move { pool, tier: None } }
            }
        };
        self.send_errand(micros(1), Request::Job(request), None, Purpose::Stray);
        let gap = self.dice.span(millis(5), self.scenario.timers.shard.silence * 4);
        self.after(gap, Event::Mover);
    }
}
