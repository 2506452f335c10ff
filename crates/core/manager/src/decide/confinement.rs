//! Keeping a project's credential within its project.
//!
//! Invariant: a request that is not named here is refused. Any other is judged against the very map from which
//! its edit is planned, and what lies outside the project is answered for as if it did not exist.

use holdfast_block::VolumeId;
use holdfast_map::AttachmentId;

use super::jobs::{self, JobId};
use super::{lookup, names, projects, trash};
use crate::api::{
    Error, ErrorKind, JobRequest, NewClone, NewJob, NewVolume, ProjectRequest, Request, Response,
    SnapshotInfo, TrashRequest, VolumeInfo,
};
use crate::mirror::{Mirror, OrphanList, VolumeRecord};

/// What a request is about.
enum Target<'a> {
    Nothing,
    Project(&'a str),
    /// Of this name. With an id, it acts on that volume or on none.
    Volume(&'a str, Option<VolumeId>),
    Attachment(&'a str),
    Trash(&'a str),
    Job(&'a str),
}

/// With the project that it lists or fills, if it has a field for one.
fn target(request: &mut Request) -> Result<(Target<'_>, Option<&mut Option<String>>), Error> {
    use Request::*;
    Ok(match request {
        ShowRevision => (Target::Nothing, None),
        Create(new) => (Target::Nothing, Some(&mut new.project)),
        List(listing) | ListAllSnapshots(listing) => (Target::Nothing, Some(&mut listing.project)),
        Trash(TrashRequest::List(listing)) => (Target::Nothing, Some(&mut listing.project)),
        Job(JobRequest::List(listing)) => (Target::Nothing, Some(&mut listing.project)),
        Job(JobRequest::Show { id } | JobRequest::Cancel { id }) => (Target::Job(id), None),
        Job(JobRequest::Begin {
            volume,
            job: NewJob::Delete { id, .. } | NewJob::Rename { id, .. },
        }) => (Target::Volume(volume, Some(*id)), None),
        Job(JobRequest::Begin { volume, .. }) => (Target::Volume(volume, None), None),
        Project(ProjectRequest::List { only, .. }) => (Target::Nothing, Some(only)),
        Project(ProjectRequest::Show { name }) => (Target::Project(name), None),
        Set { name, settings } => (Target::Volume(name, None), Some(&mut settings.project)),
        Clone { snapshot, clone } => {
            (Target::Volume(&snapshot.volume, None), Some(&mut clone.project))
        }
        Finish { name, how } => (Target::Volume(name, Some(how.id)), None),
        Rename { name, id, .. } => (Target::Volume(name, Some(*id)), None),
        Delete { name, id, .. } | MoveToTrash { name, id, .. } => (Target::Volume(name, *id), None),
        Show { name }
        | Resize { name, .. }
        | Grow { name, .. }
        | Limit { name, .. }
        | CheckDelete { name, .. }
        | ListSlowCommits { name }
        | Attach { name, .. }
        | Invite { name, .. }
        | Dismiss { name }
        | Reconnect { name }
        | Detach { name, .. }
        | Flatten { name }
        | CancelFlatten { name }
        | ListSnapshots { volume: name } => (Target::Volume(name, None), None),
        CreateSnapshot { snapshot, .. }
        | CreateJointSnapshot { snapshot, .. }
        | ShowSnapshot { snapshot }
        | DeleteSnapshot { snapshot, .. }
        | Rollback { snapshot, .. }
        | Export { snapshot, .. }
        | Unexport { snapshot }
        | EndExport { snapshot, .. } => (Target::Volume(&snapshot.volume, None), None),
        ShowAttachment { id } | Release { id, .. } => (Target::Attachment(id), None),
        Trash(TrashRequest::Undelete { id, .. } | TrashRequest::Purge { id }) => {
            (Target::Trash(id), None)
        }
        _ => {
            return Err(ErrorKind::Forbidden
                .because("a project's credential may not ask this; use an administrator's"));
        }
    })
}

/// Has the request name the credential's project. It needs no map, so it can come before all else.
pub fn admit(project_id: &str, request: &mut Request) -> Result<(), Error> {
    let own = name_in(project_id);
    check_new_name(own, request)?;
    if matches!(
        request,
        Request::Create(NewVolume { pool: Some(_), .. })
            | Request::Clone { clone: NewClone { pool: Some(_), .. }, .. }
            | Request::Job(JobRequest::Begin { job: NewJob::Move { pool: Some(_), .. }, .. })
    ) {
        let why = "a project's credential may not name a pool; name a tier instead";
        return Err(ErrorKind::Forbidden.because(why));
    }
    let named = target(request)?.1.map(|field| field.get_or_insert_with(|| own.to_owned()));
    named.filter(|it| *it != own).map_or(Ok(()), |other| Err(projects::no_such(other)))
}

fn check_new_name(own: &str, request: &Request) -> Result<(), Error> {
    let name = match request {
        Request::Create(NewVolume { name, .. })
        | Request::Clone { clone: NewClone { name, .. }, .. }
        | Request::Rename { to: name, .. }
        | Request::Finish { how: crate::api::Finish { name: Some(name), .. }, .. }
        | Request::Job(JobRequest::Begin { job: NewJob::Rename { to: name, .. }, .. })
        | Request::Trash(TrashRequest::Undelete { name: Some(name), .. }) => name,
        _ => return Ok(()),
    };
    names::check_is_open_to(own, name)
}

fn name_in(project_id: &str) -> &str {
    project_id.rsplit_once(':').unwrap_or_default().0
}

/// For a request that has been admitted. Gives the project's name.
pub fn confine(map: &Mirror, project_id: &str, request: &mut Request) -> Result<String, Error> {
    let project = map.project(name_in(project_id));
    let gone =
        "this credential's project has been deleted; have one issued for a project that exists";
    let own = project
        .filter(|it| projects::id_of(it) == project_id)
        .ok_or(ErrorKind::Forbidden.because(gone))?
        .name;
    let is_foreign = |it: Option<&VolumeRecord>| it.is_some_and(|it| it.tenancy.project != own);
    match target(request)?.0 {
        Target::Project(name) if name != own => Err(projects::no_such(name)),
        Target::Volume(name, None)
            if lookup::volume(map, name).is_err() || is_foreign(map.volume_named(name)) =>
        {
            Err(lookup::no_such_volume(name))
        }
        Target::Volume(name, Some(id)) if is_foreign(map.volumes.get(&id)) => {
            Err(names::no_such_pair(name, id))
        }
        Target::Trash(id)
            if id.parse().is_ok_and(|it: crate::mirror::TrashId| {
                is_foreign(map.volumes.get(&it.volume))
            }) =>
        {
            Err(trash::no_such(id))
        }
        Target::Job(id)
            if JobId::parse(id)
                .and_then(|it| it.volume())
                .is_none_or(|it| is_foreign(map.volumes.get(&it))) =>
        {
            Err(jobs::no_such(id))
        }
        Target::Attachment(id) if id.parse().is_ok_and(|id| is_anothers(map, &own, id)) => {
            Err(ErrorKind::NotFound
                .because(format!("attachment {id} has ended, or has never been")))
        }
        _ => Ok(own),
    }
}

/// Release 2 did not record whose a purged volume's was.
fn is_anothers(map: &Mirror, own: &str, id: AttachmentId) -> bool {
    match map.volumes.get(&id.volume) {
        Some(volume) => volume.tenancy.project != own,
        None => map.orphans.lists_with(id).any(|it| it != OrphanList::of(own)),
    }
}

/// An administrator can clone across projects, and a name can pass from one to another.
pub fn redact(map: &Mirror, own: &str, mut response: Response) -> Response {
    let is_own = |it: Option<&VolumeRecord>| it.is_some_and(|it| it.tenancy.project == own);
    let of_volume = |volume: &mut VolumeInfo| {
        volume.deposed.retain(|it| it.id.parse().is_ok_and(|id| !is_anothers(map, own, id)));
        let sources = map.volumes[&volume.id].history.parents.iter();
        for (name, (parent, _)) in
            volume.parents.iter_mut().zip(sources.filter_map(|it| lookup::snapshot_at(map, it)))
        {
            if !is_own(Some(parent)) {
                *name = "(another project's)".to_owned();
            }
        }
    };
    let of_snapshot =
        |it: &mut SnapshotInfo| it.clones.retain(|name| is_own(map.volume_named(name)));
    match &mut response {
        Response::Volume(volume) => of_volume(volume),
        Response::Volumes(volumes) => volumes.iter_mut().for_each(of_volume),
        Response::SlowCommits(commits) => commits.iter_mut().for_each(|it| it.drive = None),
        Response::Snapshot(snapshot) => of_snapshot(snapshot),
        Response::Snapshots(snapshots) => snapshots.iter_mut().for_each(of_snapshot),
        _ => {}
    }
    response
}
