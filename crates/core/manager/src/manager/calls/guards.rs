//! What a call must wait for, and what it must pass, before it is decided and answered.
//!
//! Invariant: these only read the map. Each is asked again whenever the call is planned anew.

use std::borrow::Cow;

use holdfast_block::Time;
use holdfast_map::PoolId;
use holdfast_wire::catalog::Subject;

use super::{Call, FirstLook};
use crate::api::{DEFAULT_PROJECT, Error, ErrorKind, JobRequest, NewJob, Request, TrashRequest};
use crate::decide::attachments::gateways;
use crate::decide::bars::{self, Bar};
use crate::decide::jobs::{Aim, JobId};
use crate::decide::{Step, attachments, confinement, late_calls, lookup};
use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{Edit, Key, Locked, Mirror, VolumeRecord};

impl Call {
    /// An operator's change comes after any that was ordered before it, even if the map seems to
    /// show already what it asks for. One that takes effect at once is answered when it is saved.
    pub fn lock_awaited(&self, map: &Mirror) -> Option<Locked> {
        let request = &*self.judged_as(map);
        let unsaved = |key: Key| {
            let can_be_saved = |it: &_| map.intents.contains_key(it) && !map.groups.is_empty();
            key.subject().filter(can_be_saved).map(Locked)
        };
        let is_erasable = |it: &VolumeRecord| !lookup::has_clones(map, it);
        match request {
            Request::FinishUpgrade(_) => unsaved(Key::ActiveRelease),
            Request::Pool(request) => map.lock_on_pool(PoolId::named(request.pool_changed()?)),
            Request::Job(JobRequest::Begin { volume, job: NewJob::Move { .. } }) => {
                unsaved(Key::Volume(map.volume_named(volume)?.spec.id))
            }
            Request::Revoke { serials } => {
                unsaved(Key::Revoked).filter(|_| serials.iter().all(|it| map.revoked.contains(it)))
            }
            &Request::Delete { id: Some(id), .. } | &Request::MoveToTrash { id: Some(id), .. }
                if !map.volumes.contains_key(&id) =>
            {
                unsaved(Key::Purge(id))
            }
            &Request::Delete { id: Some(id), .. } | &Request::MoveToTrash { id: Some(id), .. }
                if map.volumes[&id].trashed.is_some() =>
            {
                let erases =
                    matches!(request, Request::Delete { .. }) && is_erasable(&map.volumes[&id]);
                unsaved(Key::Volume(id)).filter(|_| !erases)
            }
            Request::Trash(request) => {
                let id = request.id()?;
                let purges = matches!(request, TrashRequest::Purge { .. }) && id.snapshot.is_none();
                let erases = purges && map.trashed(id).is_some_and(|it| is_erasable(it.0));
                unsaved(Key::Volume(id.volume)).filter(|_| !erases)
            }
            // These two overtake a change that is stuck, as does all that erases a volume.
            Request::Delete { name, .. } if map.volume_named(name).is_some_and(is_erasable) => None,
            Request::Detach { force: true, .. } if briefly_awaited(request, map).is_none() => None,
            request => match briefly_awaited(request, map) {
                Some(key) => unsaved(key).filter(|_| !self.has_waited),
                None => (project_changed(request).and_then(|it| map.lock_on_project(it)))
                    .or_else(|| map.lock_on_name(volume_changed(request, map)?)),
            },
        }
    }

    /// A change that was still an intent when the map was confirmed may have been seen to take effect,
    /// if etcd is a copy from the middle of it. So a question waits until it has taken effect again.
    pub fn inherited_lock(&self, map: &Mirror, confirmed: Revision) -> Option<Locked> {
        let is_inherited = |&Locked(it): &Locked| map.intent_version(it) <= Some(confirmed);
        let lock = match &self.request {
            _ if self.has_waited && self.shows_volumes() => None,
            Request::Show { name } | Request::ListSnapshots { volume: name } => {
                map.lock_on_name(name)
            }
            Request::ShowSnapshot { snapshot } => map.lock_on_name(&snapshot.volume),
            Request::ShowAttachment { id } => {
                map.lock_on(Subject::Volume(attachments::parse_id(id).ok()?.volume))
            }
            Request::List { .. } | Request::ListAllSnapshots { .. } => {
                let of_volumes = map.intents.keys().filter(|it| matches!(it, Subject::Volume(_)));
                of_volumes.filter_map(|&it| map.lock_on(it)).find(is_inherited)
            }
            _ => None,
        };
        lock.filter(is_inherited)
    }

    /// The drives have noted the call's intent, but not its end. Until they have, a copy of etcd from
    /// between the two could be confirmed. It would not list the change, and a delete could cancel it.
    pub fn revision_to_note(&self, map: &Mirror) -> Option<Revision> {
        // A forced detach must not wait for the drives.
        if matches!(self.request, Request::Detach { force: true, .. }) {
            return None;
        }
        if matches!(&self.request, Request::Project(it) if it.project_changed().is_some())
            || matches!(&self.request, Request::Pool(it) if it.pool_changed().is_some())
        {
            return Some(map.version()?.revision);
        }
        let volume = map.volume_named(volume_changed(&self.judged_as(map), map)?)?;
        Some(map.modified(Key::Volume(volume.spec.id)).min(map.version()?.revision))
    }

    /// Whoever is told that a job's main step is done, or will not be, relies on that as its own caller would.
    fn judged_as(&self, map: &Mirror) -> Cow<'_, Request> {
        let id = match &self.request {
            Request::Job(JobRequest::Begin { volume, job }) => {
                return job.main_step(volume).map_or(Cow::Borrowed(&self.request), Cow::Owned);
            }
            Request::Job(
                JobRequest::Show { id } | JobRequest::Cancel { id } | JobRequest::Advance { id },
            ) => JobId::parse(id),
            _ => None,
        };
        match id {
            Some(JobId::Volume(
                id,
                Aim::Delete | Aim::Rename(_) | Aim::Rollback(_) | Aim::Flatten,
            )) => {
                // This waits for any change to that volume, and for the delete of one that has gone.
                let name = map.volumes.get(&id).map(|it| it.spec.name.clone()).unwrap_or_default();
                Cow::Owned(Request::MoveToTrash { name, id: Some(id), with_snapshots: false })
            }
            _ => Cow::Borrowed(&self.request),
        }
    }

    /// An operator needs these while groups are stalled, so they wait only once.
    pub(super) fn shows_volumes(&self) -> bool {
        use Request::{List, ListAllSnapshots, Show};
        matches!(self.request, Show { .. } | List { .. } | ListAllSnapshots { .. })
    }

    /// The process let it in by the revocations that it had heard of. `map` must be current.
    pub fn check_credential(&mut self, map: &Mirror) -> Result<(), Error> {
        if self.unchecked_serials.take().into_iter().flatten().any(|it| map.revoked.contains(&it)) {
            let why = "the request is refused, because its credential has been revoked";
            return Err(ErrorKind::Unauthorized.because(why));
        }
        Ok(())
    }

    /// Gives the project, if its credential is confined to one. Ask before each edit is planned.
    pub fn confine(&mut self, map: &Mirror) -> Result<Option<String>, Error> {
        self.project.as_ref().map(|id| confinement::confine(map, id, &mut self.request)).transpose()
    }

    /// Whether it may still make this edit.
    pub fn check_in_time(&self, view: View, edit: &Edit) -> Result<(), Error> {
        match self.seen {
            Some(seen) => late_calls::check(view, &self.request, edit, seen),
            None => late_calls::check_token_would_be_known(view.map, &self.request),
        }
    }

    /// Has the call undo no later request, and no earlier one undo it.
    pub fn keep_in_order<T>(&mut self, view: View, step: Step<T>) -> Result<Step<T>, Error> {
        let map = view.map;
        match step {
            Step::Edit(edit) => {
                self.first_look.get_or_insert(FirstLook::FoundWork);
                self.check_in_time(view, &edit)?;
                let Some(seen) = self.seen else { return Ok(Step::Edit(edit)) };
                bars::pass(map, &self.request, edit, seen).map(Step::Edit)
            }
            done => {
                Ok(match *self.first_look.get_or_insert(FirstLook::FoundItDone(map.revision)) {
                    FirstLook::FoundWork => done,
                    FirstLook::FoundItDone(then) => Bar::raised_by(map, &self.request)
                        .and_then(|bar| bar.raise(map, then))
                        .map_or(done, Step::Edit),
                })
            }
        }
    }

    pub(super) fn reports_since(&self) -> Option<Time> {
        let judges = matches!(
            self.request,
            Request::Status { fresh: true }
                | Request::TrustSurvivors(_)
                | Request::AcceptLoss(_)
                | Request::FinishUpgrade(_)
                | Request::Drain { .. }
                | Request::GiveUp { .. }
                | Request::Remove { .. }
                | Request::Job(JobRequest::Remove { .. })
        ) || matches!(&self.request, Request::Job(JobRequest::Advance { id }) if is_of_a_place(id));
        judges.then_some(self.arrived)
    }
}

fn volume_changed<'a>(request: &'a Request, map: &'a Mirror) -> Option<&'a str> {
    let id = match request {
        Request::Release { id, .. } => attachments::parse_id(id).ok()?.volume,
        Request::Trash(request) => request.id()?.volume,
        _ => return request.volume_changed(),
    };
    Some(&map.volumes.get(&id)?.spec.name)
}

fn is_of_a_place(job: &str) -> bool {
    matches!(JobId::parse(job), Some(JobId::Drain(_) | JobId::Remove(_)))
}

/// The project that it changes, or gives a volume.
fn project_changed(request: &Request) -> Option<&str> {
    match request {
        Request::Project(request) => request.project_changed(),
        Request::Create(new) => Some(new.project.as_deref().unwrap_or(DEFAULT_PROJECT)),
        Request::Clone { clone, .. } => clone.project.as_deref(),
        Request::Set { settings, .. } => settings.project.as_deref(),
        _ => None,
    }
}

/// The record, if the request must succeed even while no group serves. It then waits only once.
pub fn briefly_awaited(request: &Request, map: &Mirror) -> Option<Key> {
    match request {
        Request::Detach { name, force: true } => {
            let volume = map.volume_named(name).filter(|it| !it.is_attached())?;
            Some(Key::Volume(volume.spec.id))
        }
        Request::Evacuate { gateway, .. } => gateways::unsaved_detach(map, gateway),
        Request::Scrub => Some(Key::ScrubRound),
        Request::Job(JobRequest::Cancel { id }) => is_of_a_place(id).then_some(Key::Notices),
        Request::Job(JobRequest::Remove { .. })
        | Request::Drain { .. }
        | Request::GiveUp { .. }
        | Request::Undrain { .. }
        | Request::Remove { .. }
        | Request::StartMaintenance { .. }
        | Request::EndMaintenance { .. }
        | Request::PauseBalancer { .. } => Some(Key::Notices),
        _ => None,
    }
}
