//! What a volume allows while it may hold only part of an image, and how that ends.
//!
//! Invariant: it is given to nothing but a filler, and no copy is made of it. Only [`finish`] and a rollback make
//! it whole again.

use super::{Step, affected, checks, layers, lookup, names, tenancy};
use crate::api::{
    Error, ErrorKind, FILLER, Finish, JobRequest, NewJob, Request, TrashRequest, Unfinished,
};
use crate::mirror::{MIXTURE, Mirror, VolumeRecord, is_an_old_filler};

pub fn state(map: &Mirror, volume: &VolumeRecord) -> Option<Unfinished> {
    match names::is_of_an_import(&volume.spec.name) {
        true if affected::losses(map, volume).is_empty() => Some(Unfinished::New),
        true => Some(Unfinished::Damaged),
        false => volume.is_mixed().then_some(Unfinished::Mixed),
    }
}

/// Every request passes this before each of its edits is planned. Give it no wildcard.
pub fn check_allows(map: &Mirror, request: &Request) -> Result<(), Error> {
    use Request::*;
    let needs_whole = |name: &str| map.volume_named(name).map_or(Ok(()), check_whole);
    let needs_its_name =
        |name: &str| if names::is_of_an_import(name) { needs_whole(name) } else { Ok(()) };
    match request {
        Attach { name, how } => {
            let Some(volume) = map.volume_named(name) else { return Ok(()) };
            if !how.holder.as_ref().is_some_and(|it| it.starts_with(FILLER)) {
                return check_whole(volume);
            } else if how.from.is_some() {
                return Err(ErrorKind::Invalid.because("an import does not migrate"));
            } else if how.holder.as_deref().is_some_and(is_an_old_filler) {
                return Err(ErrorKind::Invalid
                    .because("release 2's `holdfast` cannot fill a volume here; upgrade it"));
            }
            tenancy::check_unprotected(volume)
        }
        // Protection would not stop a filler that has the volume already.
        Set { name, settings } if settings.protected == Some(true) => {
            map.volume_named(name).filter(|it| it.is_attached()).map_or(Ok(()), check_whole)
        }
        // Each makes an attachment that any guest on its host could open.
        Invite { name, .. }
        | Job(JobRequest::Begin { volume: name, job: NewJob::Flatten { .. } }) => needs_whole(name),
        // A repeat takes nothing.
        CreateSnapshot { snapshot, .. } | CreateJointSnapshot { snapshot, .. }
            if lookup::snapshot(map, snapshot).is_ok() =>
        {
            Ok(())
        }
        CreateSnapshot { snapshot, .. } => needs_whole(&snapshot.volume),
        CreateJointSnapshot { snapshot, with, .. } => {
            // Of another project's volume, its caller must learn nothing.
            let project = |name: &str| map.volume_named(name).map(|it| &it.tenancy.project);
            let others = with.iter().filter(|it| project(it) == project(&snapshot.volume));
            others.chain([&snapshot.volume]).try_for_each(|it| needs_whole(it))
        }
        // An overwritten volume's snapshots are from before, and its mark does not go with its name.
        Export { snapshot, .. } | Clone { snapshot, .. } => needs_its_name(&snapshot.volume),
        Rename { name, .. }
        | Job(JobRequest::Begin { volume: name, job: NewJob::Rename { .. } }) => {
            needs_its_name(name)
        }
        Trash(undelete @ TrashRequest::Undelete { name: None, .. }) => {
            let trashed = undelete.id().and_then(|it| map.trashed(it));
            trashed.filter(|it| it.1.name.starts_with(MIXTURE)).map_or(Ok(()), |_| {
                Err(ErrorKind::Conflict.because(
                    "that is what an unfinished import left, and may be a mixture of two images. To have it \
                     even so, give it a name with --name",
                ))
            })
        }
        // These end the state.
        Finish { .. }
        | Rollback { .. }
        | Job(JobRequest::Begin { job: NewJob::Rollback { .. }, .. }) => Ok(()),
        // The mark outlasts these.
        Job(JobRequest::Begin { job: NewJob::Move { .. }, .. })
        | Detach { .. }
        | Dismiss { .. }
        | Release { .. }
        | Evacuate { .. }
        | RemoveGateway { .. }
        | MoveToTrash { .. }
        | Trash(TrashRequest::Undelete { .. })
        | Set { .. }
        | Resize { .. }
        | Grow { .. }
        | Reconnect { .. }
        | Limit { .. }
        | Flatten { .. }
        | CancelFlatten { .. }
        | Job(JobRequest::Cancel { .. } | JobRequest::Advance { .. })
        | RebuildMap(_)
        | AcceptLoss(_)
        | DismissLoss { .. } => Ok(()),
        // These end only what their caller names.
        Delete { .. }
        | Job(JobRequest::Begin { job: NewJob::Delete { .. }, .. })
        | Trash(TrashRequest::Purge { .. })
        | DeleteSnapshot { .. }
        | Unexport { .. }
        | EndExport { .. } => Ok(()),
        // These change no volume that exists.
        Create(_)
        | Pool(_)
        | Project(_)
        | List(_)
        | Show { .. }
        | ListSlowCommits { .. }
        | CheckDelete { .. }
        | ShowAttachment { .. }
        | ListGateways
        | ShowSnapshot { .. }
        | ListSnapshots { .. }
        | ListAllSnapshots(_)
        | Trash(TrashRequest::List(_))
        | Job(JobRequest::List(_) | JobRequest::Show { .. } | JobRequest::Remove { .. })
        | Status { .. }
        | ShowRevision
        | Activity
        | ShowMapRebuild
        | ConfirmMap
        | GiveUpManagers
        | ShowUpgrade
        | FinishUpgrade(_)
        | Scrub
        | Drain { .. }
        | GiveUp { .. }
        | Undrain { .. }
        | FindToRemove { .. }
        | Remove { .. }
        | StartMaintenance { .. }
        | EndMaintenance { .. }
        | PauseBalancer { .. }
        | Revoke { .. }
        | TrustSurvivors(_) => Ok(()),
    }
}

pub fn check_whole(volume: &VolumeRecord) -> Result<(), Error> {
    if !volume.is_unfinished() {
        return Ok(());
    }
    let name = &volume.spec.name;
    Err(ErrorKind::Conflict.because(if names::is_of_an_import(name) {
        format!(
            "{name} is unfinished, and may be a mixture of an image and zeros. If its import or restore has \
             stopped, repeat that, or delete the volume"
        )
    } else {
        let release = volume.attachments.holder_id();
        let release = release.map(|id| format!("run `holdfast volume release {id}`, and "));
        format!(
            "an import has not finished overwriting {name}, so it may be a mixture of two images. If the \
             import has stopped, repeat it. To give up, {}roll back to a snapshot, or keep the mixture with \
             `holdfast volume accept-partial {name}`",
            release.unwrap_or_default()
        )
    }))
}

pub fn finish<'a>(
    map: &'a Mirror,
    name: &str,
    how: &Finish,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let to = how.name.as_deref().unwrap_or(name);
    let volume = names::find_either(map, (name, how.id), to)?;
    let conflict = |why| Err(ErrorKind::Conflict.because(why));
    if !volume.is_unfinished() {
        return match volume.spec.name == to {
            true => Ok(Step::Done(volume)),
            false => conflict(format!("{name} is not unfinished; use `holdfast volume rename`")),
        };
    } else if volume.generation != how.generation {
        return conflict(format!("another import has had {name} meanwhile"));
    } else if names::is_of_an_import(to) {
        return Err(ErrorKind::Invalid.because(format!("{name} needs a name; give --name")));
    }
    checks::check_detached(map, volume)?;
    if !how.accept_partial && volume.released != volume.generation {
        return conflict(format!(
            "{name} was taken from its gateway by force, so some of the copy may be missing"
        ));
    } else if !how.accept_partial && state(map, volume) == Some(Unfinished::Damaged) {
        return conflict(format!("an accepted loss may have taken some of {name}; begin again"));
    }
    let mut whole = volume.clone();
    whole.mark_mixed(false);
    whole.tenancy.is_protected |= how.protect;
    Ok(Step::Edit(match names::change(map, &whole, to)? {
        Step::Edit(renaming) => renaming,
        Step::Done(_) => layers::save(map, whole),
    }))
}
