//! What must be true of the whole map after every commit. It knows only what the API shows.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::VolumeId;
use holdfast_manager::api::*;
use holdfast_manager::etcd::Revision;

use super::Order;
use super::draw::MOST_OF_EACH;
use crate::world::Commit;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Delete,
    Rollback,
}

#[derive(Default)]
pub struct Judge {
    pub now: Commit,
    pub orders: Vec<Order>,
    lives: BTreeMap<VolumeId, Life>,
    /// Each request that makes a volume gives it a serial number of its own.
    serials: BTreeSet<String>,
    /// The orders whose operators were told that they had succeeded.
    succeeded: BTreeSet<usize>,
}

#[derive(Default)]
struct Life {
    /// When it last changed in a way that ends even a job that has begun.
    claimed: Revision,
    /// Likewise in any way that its owner would care about.
    changed: Revision,
    /// Each order that has cancelled its delete, and a revision from after it succeeded.
    cancels: Vec<(usize, Revision)>,
    /// When it was last in the trash, or else live.
    last_trashed: Revision,
    last_live: Revision,
}

pub fn is_trashed(volume: &VolumeInfo) -> bool {
    volume.name.starts_with("_trash")
}

/// With the number of its volume, and whether it may wait for a gateway.
fn harm_of(request: &Request) -> Option<(Harm, u32, bool)> {
    Some(match *request {
        Request::Delete { id, .. } | Request::MoveToTrash { id, .. } => {
            (Harm::Delete, id?.number(), false)
        }
        Request::Rollback { id, .. } => (Harm::Rollback, (id? >> 32) as u32, false),
        Request::Job(JobRequest::Begin { job: NewJob::Delete { id, force, .. }, .. }) => {
            (Harm::Delete, id.number(), !force)
        }
        Request::Job(JobRequest::Begin { job: NewJob::Rollback { id, force, .. }, .. }) => {
            (Harm::Rollback, (id >> 32) as u32, !force)
        }
        _ => return None,
    })
}

pub fn serial_of(request: &Request) -> Option<&String> {
    match request {
        Request::Create(new) => new.serial.as_ref(),
        Request::Clone { clone, .. } => clone.serial.as_ref(),
        _ => None,
    }
}

fn purges(request: &Request, volume: VolumeId) -> bool {
    match request {
        Request::Delete { id: Some(id), .. }
        | Request::Job(JobRequest::Begin { job: NewJob::Delete { id, purge: true, .. }, .. }) => {
            *id == volume
        }
        Request::Trash(TrashRequest::Purge { id }) => *id == volume.to_string(),
        _ => false,
    }
}

impl Judge {
    pub fn volume(&self, id: VolumeId) -> Option<&VolumeInfo> {
        self.now.volumes.iter().find(|it| it.id == id)
    }

    pub fn note_success(&mut self, order: usize, revision: Revision) {
        self.succeeded.insert(order);
        if let Request::Job(JobRequest::Cancel { id }) = &self.orders[order].request
            && let Some(volume) = id.strip_prefix("delete:")
        {
            self.lives.entry(volume.parse().unwrap()).or_default().cancels.push((order, revision));
        }
    }

    /// What each caller was told has been so at some time since it looked.
    pub fn check_successes(&self) {
        for Order { request, seen } in self.succeeded.iter().map(|&it| &self.orders[it]) {
            let was_true = match request {
                Request::Delete { id: Some(id), .. }
                | Request::MoveToTrash { id: Some(id), .. } => {
                    self.volume(*id).is_none() || self.lives[id].last_trashed >= *seen
                }
                Request::Trash(TrashRequest::Undelete { id, .. }) => {
                    self.lives[&id.parse().unwrap()].last_live >= *seen
                }
                _ => serial_of(request).is_none_or(|it| self.serials.contains(it)),
            };
            assert!(was_true, "{request:?} succeeded and did nothing");
        }
    }

    pub fn check_rebuilt(&self, volumes: &[VolumeInfo], projects: &[ProjectInfo]) {
        let of_volume = |it: &VolumeInfo| {
            let VolumeInfo { id, name, project, labels, protected, size_bytes, .. } = it;
            let VolumeInfo {
                limits,
                serial,
                gateway,
                snapshots,
                schedules,
                parents,
                unfinished,
                ..
            } = it;
            format!(
                "{id} {name} {project} {labels:?} {protected} {size_bytes} {limits:?} {serial} {gateway:?} \
                 {snapshots} {schedules:?} {parents:?} {unfinished:?}"
            )
        };
        let of_project = |it: &ProjectInfo| format!("{} {:?} {:?}", it.id, it.quota, it.charged);
        let all = |volumes: &[VolumeInfo], projects: &[ProjectInfo]| {
            BTreeSet::from_iter(
                volumes.iter().map(of_volume).chain(projects.iter().map(of_project)),
            )
        };
        let (before, after) = (all(&self.now.volumes, &self.now.projects), all(volumes, projects));
        assert_eq!(
            Vec::from_iter(&before - &after),
            Vec::from_iter(&after - &before),
            "the rebuilt map differs"
        );
    }

    pub fn check(&mut self, commit: Commit) {
        let before = std::mem::replace(&mut self.now, commit);
        let Commit { volumes, projects, .. } = &self.now;
        assert_eq!(BTreeSet::from_iter(volumes.iter().map(|it| &it.name)).len(), volumes.len());
        for project in projects.iter().filter(|it| it.quota != Quota::default()) {
            assert!(
                project.charged.volumes.max(project.charged.snapshots) <= MOST_OF_EACH,
                "{project:?}"
            );
        }
        for volume in volumes {
            assert!(
                projects.iter().any(|it| it.name == volume.project),
                "{volume:?} has no project"
            );
            let life = self.lives.entry(volume.id).or_default();
            *if is_trashed(volume) { &mut life.last_trashed } else { &mut life.last_live } =
                self.now.revision;
            let is_new = before.volumes.iter().all(|it| it.id != volume.id);
            assert!(
                !is_new || self.serials.insert(volume.serial.clone()),
                "{volume:?} was made twice"
            );
        }
        before.volumes.iter().for_each(|old| self.check_volume(old));
    }

    fn check_volume(&mut self, old: &VolumeInfo) {
        let (new, revision) = (self.volume(old.id).cloned(), self.now.revision);
        if !is_trashed(old) && new.as_ref().is_none_or(is_trashed) {
            self.check_harm(old, Harm::Delete);
        }
        let Some(new) = new else {
            return assert!(
                is_of_an_import(&old.name)
                    || self.orders.iter().any(|it| purges(&it.request, old.id)),
                "nobody purged {old:?}"
            );
        };
        // An attach that was ended by force while it waited to be saved also leaves a new generation.
        let was_there = |it: &AttachmentInfo| {
            old.attachments.iter().chain(&old.deposed).any(|was| was.id == it.id)
        };
        if new.generation > old.generation
            && new.gateway.is_none()
            && new.deposed.iter().all(was_there)
        {
            self.check_harm(old, Harm::Rollback);
        }
        let life = self.lives.entry(old.id).or_default();
        if (&new.name, &new.project, new.generation, new.protected)
            != (&old.name, &old.project, old.generation, old.protected)
        {
            (life.claimed, life.changed) = (revision, revision);
        } else if new.snapshots > old.snapshots
            || (new.size_bytes, &new.labels) != (old.size_bytes, &old.labels)
        {
            life.changed = revision;
        }
    }

    fn check_harm(&mut self, volume: &VolumeInfo, harm: Harm) {
        let (life, revision) = (self.lives.entry(volume.id).or_default(), self.now.revision);
        let stands = |(number, order): (usize, &Order)| {
            harm_of(&order.request).is_some_and(|(meant, target, may_wait)| {
                (meant, target) == (harm, volume.id.number())
                    && order.seen >= if may_wait { life.claimed } else { life.changed }
                    && !life.cancels.iter().any(|&(cancel, at)| {
                        harm == Harm::Delete && cancel > number && at < revision
                    })
            })
        };
        assert!(
            !volume.protected && self.orders.iter().enumerate().any(stands),
            "no order that still stands explains the {harm:?} at {revision} of {volume:?}"
        );
    }
}
