//! What a request leaves in the map if it finds nothing to change, so that it still stops earlier ones.
//!
//! A cancel may come before the request that begins its job, and a protect before an unprotect that was sent
//! first. [`super::late_calls`] judges by changes, and would see none. So each raises a bar: it rewrites a key
//! that holds nothing.
//!
//! Invariant: an edit that a bar stops also guards its key. So it either lands first, and the other request
//! finds it, or does not land.

use holdfast_block::VolumeId;

use super::job_ids::{Aim, JobId};
use super::{late_calls, lookup};
use crate::api::{
    Attach, Error, JobRequest, NewJob, ProjectRequest, Request, SnapshotName, TrashRequest,
};
use crate::etcd::Revision;
use crate::mirror::{Edit, Key, Mirror, ProjectRecord, Record, shuffle};

/// Bars share so many tallies, which no project has. Now and then that refuses a request needlessly.
const SLOTS: u64 = 4096;

/// What it is a bar to.
#[derive(Clone, Copy)]
pub enum Bar {
    /// A delete, a rollback, a rename, or anything that takes the volume from its gateway.
    Disposal(VolumeId),
    /// The delete of the snapshot with this id, or the end of its exports.
    Snapshot(u64),
    Settings(VolumeId),
    Limits(VolumeId),
    Flattening(VolumeId),
    Move(VolumeId),
    Project(u64),
    Drains,
    Maintenance,
    Balancer,
}

impl Bar {
    pub fn raised_by(map: &Mirror, request: &Request) -> Option<Self> {
        let id = |name| map.volume_named(name).map(|it| it.spec.id);
        Some(match request {
            Request::Job(JobRequest::Cancel { id }) => match JobId::parse(id)? {
                JobId::Volume(id, Aim::Flatten) => Self::Flattening(id),
                JobId::Volume(id, Aim::Move(_)) => Self::Move(id),
                JobId::Volume(id, _) => Self::Disposal(id),
                JobId::Drain(_) | JobId::Remove(_) => Self::Drains,
                JobId::Scrub(_) => return None,
            },
            Request::Attach { name, .. } => Self::Disposal(id(name)?),
            Request::Export { snapshot, .. } => Self::of_a_snapshot(map, snapshot)?,
            Request::Trash(it @ TrashRequest::Undelete { .. }) => Self::Disposal(it.id()?.volume),
            Request::CancelFlatten { name } => Self::Flattening(id(name)?),
            Request::Undrain { .. } => Self::Drains,
            Request::EndMaintenance { .. } => Self::Maintenance,
            _ => return Self::of_a_setting(map, request),
        })
    }

    fn stopping(map: &Mirror, request: &Request) -> Option<Self> {
        let id = |name| map.volume_named(name).map(|it| it.spec.id);
        Some(match request {
            Request::Job(JobRequest::Begin { volume, job }) => match job.main_step(volume) {
                Some(step) => return Self::stopping(map, &step),
                None => Self::Move(id(volume)?),
            },
            Request::Delete { name, .. }
            | Request::MoveToTrash { name, .. }
            | Request::Rename { name, .. }
            | Request::Detach { name, .. }
            | Request::Attach { name, how: Attach { force: true, .. } } => {
                Self::Disposal(id(name)?)
            }
            Request::DeleteSnapshot { snapshot, .. } | Request::Unexport { snapshot } => {
                Self::of_a_snapshot(map, snapshot)?
            }
            Request::Rollback { snapshot, .. } => Self::Disposal(id(&snapshot.volume)?),
            Request::Flatten { name } => Self::Flattening(id(name)?),
            Request::Drain { .. }
            | Request::GiveUp { .. }
            | Request::Remove { .. }
            | Request::Job(JobRequest::Remove { .. }) => Self::Drains,
            Request::StartMaintenance { .. } => Self::Maintenance,
            _ => return Self::of_a_setting(map, request),
        })
    }

    fn of_a_snapshot(map: &Mirror, name: &SnapshotName) -> Option<Self> {
        let (volume, snapshot) = lookup::snapshot(map, name).ok()?;
        Some(Self::Snapshot(volume.snapshot_number(snapshot)))
    }

    /// These stop each other.
    fn of_a_setting(map: &Mirror, request: &Request) -> Option<Self> {
        let id = |name| map.volume_named(name).map(|it| it.spec.id);
        Some(match request {
            Request::Set { name, .. } => Self::Settings(id(name)?),
            Request::Limit { name, .. } => Self::Limits(id(name)?),
            Request::Job(JobRequest::Begin { volume, job: NewJob::Move { .. } }) => {
                Self::Move(id(volume)?)
            }
            Request::Project(ProjectRequest::Set { name, .. }) => {
                Self::Project(ProjectRecord::slot(name))
            }
            Request::PauseBalancer { .. } => Self::Balancer,
            _ => return None,
        })
    }

    /// `None` once anyone has raised it after that revision.
    pub fn raise(self, map: &Mirror, after: Revision) -> Option<Edit> {
        (map.modified(Key::Tally(self.slot())) <= after)
            .then(|| map.put(Record::Tally(self.slot())))
    }

    /// Every manager, of whatever build, must find the same.
    fn slot(self) -> u64 {
        let (kind, subject) = match self {
            Self::Disposal(id) => (0, id.0),
            Self::Settings(id) => (1, id.0),
            Self::Limits(id) => (2, id.0),
            Self::Flattening(id) => (3, id.0),
            Self::Project(slot) => (4, slot),
            Self::Drains => (5, 0),
            Self::Maintenance => (6, 0),
            Self::Balancer => (7, 0),
            Self::Snapshot(id) => (8, id),
            Self::Move(id) => (9, id.0),
        };
        shuffle(subject, 0).wrapping_add(kind) % SLOTS
    }
}

/// The request's edit, unless a bar has been raised since the revision that its caller saw.
pub fn pass(map: &Mirror, request: &Request, edit: Edit, seen: Revision) -> Result<Edit, Error> {
    match Bar::stopping(map, request).map(|it| Key::Tally(it.slot())) {
        Some(key) if map.modified(key) > seen => Err(late_calls::outdated()),
        Some(key) => Ok(edit.and(map.guard(key))),
        None => Ok(edit),
    }
}
