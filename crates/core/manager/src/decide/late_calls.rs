//! Refusing a call that has been overtaken on its way.
//!
//! A caller that gets no answer repeats its call at another manager. The first may still arrive, long
//! after the second has succeeded and others have built on that. So a call names the revision of the
//! map that its caller saw before the first try.
//!
//! Invariant: such a call changes nothing if what it depends on has changed since that revision. A
//! repeat that finds the map as it wants it has nothing to change, and so still succeeds. A call that names
//! no revision relies on its token, and so changes nothing once tokens like it may have been forgotten.

use holdfast_block::LayerId;
use holdfast_map::{GatewayId, PoolId};

use super::job_ids::{Aim, JobId};
use super::{affected, lookup, slots, snapshots};
use crate::api::{
    Error, ErrorKind, JobRequest, NewClone, NewJob, NewVolume, ProjectRequest, Request,
    SnapshotName,
};
use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{Aspect, Edit, Key, Mirror, ProjectRecord, Topic};

/// `edit` is what the request would do.
pub fn check(view: View, request: &Request, edit: &Edit, seen: Revision) -> Result<(), Error> {
    if topics(view, request, edit).iter().all(|topic| view.map.last_change(topic) <= seen) {
        return Ok(());
    }
    Err(outdated())
}

/// For a call that names no revision, and has found work to do. Only its token could show it to be a repeat.
pub fn check_token_would_be_known(map: &Mirror, request: &Request) -> Result<(), Error> {
    let forgotten = match request {
        Request::Create(NewVolume { token: Some(_), .. })
        | Request::Clone { clone: NewClone { token: Some(_), .. }, .. }
            if map.may_have_forgotten_a_delete() =>
        {
            "volumes have been purged"
        }
        Request::Rollback { snapshot, token: Some(_), .. }
            if map.volume_named(&snapshot.volume).is_some_and(snapshots::may_forget_a_rollback) =>
        {
            "rollbacks of this volume have been made"
        }
        Request::Job(JobRequest::Begin { volume, job }) => {
            return job.main_step(volume).map_or(Ok(()), |it| check_token_would_be_known(map, &it));
        }
        _ => return Ok(()),
    };
    Err(ErrorKind::Invalid.because(format!(
        "so many {forgotten} that a token no longer shows whether this request is a repeat. Nothing \
         has changed. Get /v1/revision before the first try, and send it as the header holdfast-seen"
    )))
}

pub fn outdated() -> Error {
    ErrorKind::Outdated.because(
        "what this command is about has changed since the command was given, so it has gone no \
         further. An earlier try of it may have taken effect. Look again, and repeat it if it is \
         still wanted",
    )
}

fn topics(view: View, request: &Request, edit: &Edit) -> Vec<Topic> {
    use Aspect::*;
    let map = view.map;
    match request {
        Request::Create(new) => vec![Topic::name(&new.name)],
        Request::Clone { snapshot, clone } => {
            [of_snapshot(map, snapshot, |_| Vec::new()), vec![Topic::name(&clone.name)]].concat()
        }
        Request::Rename { name, to, .. } => {
            [of_volume(map, name, &[Attachment]), vec![Topic::name(to)]].concat()
        }
        // It names the volume and its generation.
        Request::Finish { how, .. } => Vec::from_iter(how.name.as_deref().map(Topic::name)),
        Request::Reconnect { name } | Request::Resize { name, .. } | Request::Grow { name, .. } => {
            of_volume(map, name, &[Size])
        }
        Request::Flatten { name } | Request::CancelFlatten { name } => {
            of_volume(map, name, &[Flattening])
        }
        Request::Limit { name, .. } => of_volume(map, name, &[Limits]),
        Request::Attach { name, how } if how.holder.is_some() || how.from.is_some() => {
            of_volume(map, name, &[Attachment, Generation, OtherBegun, OtherEnded])
        }
        Request::Attach { name, how } if how.force => {
            of_volume(map, name, &[Attachment, Generation, OtherBegun])
        }
        Request::Attach { name, .. } => of_volume(map, name, &[Attachment, Generation]),
        Request::Dismiss { name } => of_volume(map, name, &[Attachment, OtherBegun]),
        Request::Invite { name, .. } => of_volume(map, name, &[Attachment, OtherEnded]),
        Request::Detach { name, force: true } => of_volume(map, name, &[Attachment]),
        Request::Detach { name, force: false } => of_volume(map, name, &[Attachment, Release]),
        // It is taking its removal back, because the gateway has been given something.
        Request::RemoveGateway { gateway } if lookup::gateway(map, Some(gateway)).is_err() => {
            Vec::new()
        }
        // It spares what has been given to the gateway since.
        Request::Evacuate { gateway, .. } | Request::RemoveGateway { gateway } => {
            vec![Topic::Gateway(GatewayId::named(gateway))]
        }
        Request::Set { name, settings } => {
            let names = settings.scheduled_with.iter().chain([name]);
            names.flat_map(|name| of_volume(map, name, &[Tenancy])).collect()
        }
        Request::Project(request) => {
            let topics = |name| [Topic::name(name), Topic::Project(ProjectRecord::slot(name))];
            let is_new = matches!(request, ProjectRequest::Create(_));
            request
                .project_changed()
                .into_iter()
                .flat_map(topics)
                .skip(usize::from(!is_new))
                .collect()
        }
        Request::Pool(request) => {
            Vec::from_iter(request.pool_changed().map(|it| Topic::Pool(PoolId::named(it))))
        }
        // It may have been brought back, used and deleted again.
        Request::Trash(request) => Vec::from_iter(
            request
                .id()
                .map(|it| Topic::Volume(it.volume, it.snapshot.map_or(Created, SnapshotTaken))),
        ),
        // It has gone to the trash, and all that is left is to free what no clone needs.
        &Request::Delete { id: Some(id), .. }
            if map.volumes.get(&id).is_some_and(|it| it.trashed.is_some()) =>
        {
            let is_purged = map.volumes[&id].trashed.as_ref().is_some_and(|it| it.is_purged());
            Vec::from_iter((!is_purged).then_some(Topic::Volume(id, Created)))
        }
        Request::Delete { name, .. } | Request::MoveToTrash { name, .. } => {
            of_volume(map, name, &[Substance])
        }
        Request::CreateSnapshot { snapshot, .. } => {
            of_volume(map, &snapshot.volume, &[SnapshotDeleted])
        }
        Request::CreateJointSnapshot { snapshot, with, .. } => {
            let names = with.iter().chain([&snapshot.volume]);
            names.flat_map(|name| of_volume(map, name, &[SnapshotDeleted])).collect()
        }
        Request::DeleteSnapshot { snapshot, .. } => {
            of_snapshot(map, snapshot, |it| vec![ExportBegun(it)])
        }
        Request::Rollback { snapshot, .. } => of_snapshot(map, snapshot, |_| vec![Substance]),
        Request::Export { snapshot, .. } => of_snapshot(map, snapshot, |it| vec![ExportEnded(it)]),
        Request::Unexport { snapshot } => of_snapshot(map, snapshot, |it| vec![ExportBegun(it)]),
        Request::DismissLoss { name } => {
            let losses =
                map.volume_named(name).into_iter().flat_map(|it| affected::losses(map, it));
            losses.map(|(group, _)| Topic::Group(group)).chain(of_volume(map, name, &[])).collect()
        }
        // These take several edits, and pass over the groups that they have dealt with.
        Request::TrustSurvivors(_) | Request::AcceptLoss(_) => {
            let group = |key| if let Key::Group(id) = key { Some(Topic::Group(id)) } else { None };
            edit.keys().filter_map(group).collect()
        }
        Request::Drain { place }
        | Request::GiveUp { place }
        | Request::Undrain { place }
        | Request::StartMaintenance { place, .. }
        | Request::EndMaintenance { place } => {
            slots::find(view, place).map(|it| map.duties_around(&it)).unwrap_or_default()
        }
        Request::Job(JobRequest::Begin { volume, job: NewJob::Flatten { .. } }) => {
            of_volume(map, volume, &[Flattening, Attachment])
        }
        Request::Job(JobRequest::Begin { volume, job }) => match job.main_step(volume) {
            Some(step) => {
                [topics(view, &step, edit), of_volume(map, volume, &[Attachment, Release, Errand])]
                    .concat()
            }
            None => of_volume(map, volume, &[Move]),
        },
        // The same work may have been asked for again.
        Request::Job(JobRequest::Cancel { id }) => match JobId::parse(id) {
            Some(JobId::Drain(it) | JobId::Remove(it)) => map.duties_around(&it),
            // Its id is never another move's.
            Some(JobId::Volume(_, Aim::Move(_))) => Vec::new(),
            Some(JobId::Volume(id, Aim::Import)) => vec![Topic::Volume(id, Substance)],
            Some(JobId::Volume(id, _)) => {
                [Flattening, Errand].map(|it| Topic::Volume(id, it)).into()
            }
            Some(JobId::Scrub(_)) | None => Vec::new(),
        },
        Request::Remove { place, .. } | Request::Job(JobRequest::Remove { place }) => {
            let scope = slots::find_to_remove(view, place);
            scope.map(|it| map.duties_around(&it)).unwrap_or_default()
        }
        Request::PauseBalancer { .. } => vec![Topic::Balancer],
        Request::ConfirmMap => vec![Topic::Return],
        // Nothing undoes these, so they are never too late.
        Request::Scrub
        | Request::GiveUpManagers
        | Request::Job(JobRequest::Advance { .. })
        | Request::FinishUpgrade(_)
        | Request::Revoke { .. }
        | Request::Release { .. }
        | Request::EndExport { .. } => Vec::new(),
        // These make no edit.
        Request::List { .. }
        | Request::Job(JobRequest::List(_) | JobRequest::Show { .. })
        | Request::Show { .. }
        | Request::CheckDelete { .. }
        | Request::ListSlowCommits { .. }
        | Request::ShowAttachment { .. }
        | Request::ListGateways
        | Request::ShowUpgrade
        | Request::ShowSnapshot { .. }
        | Request::ListSnapshots { .. }
        | Request::ListAllSnapshots { .. }
        | Request::Status { .. }
        | Request::FindToRemove { .. }
        | Request::ShowRevision
        | Request::Activity
        | Request::RebuildMap(_)
        | Request::ShowMapRebuild => Vec::new(),
    }
}

/// The volume must also be the one that had the name then.
fn of_volume(map: &Mirror, name: &str, aspects: &[Aspect]) -> Vec<Topic> {
    let Some(volume) = map.volume_named(name) else { return Vec::new() };
    let aspects = aspects.iter().chain([&Aspect::Created]);
    aspects.map(|&aspect| Topic::Volume(volume.spec.id, aspect)).collect()
}

/// Likewise the snapshot. `aspects` is given its top layer.
fn of_snapshot(
    map: &Mirror,
    name: &SnapshotName,
    aspects: impl Fn(LayerId) -> Vec<Aspect>,
) -> Vec<Topic> {
    let Ok((_, snapshot)) = lookup::snapshot(map, name) else { return Vec::new() };
    let top = snapshot.top();
    of_volume(map, &name.volume, &[aspects(top), vec![Aspect::SnapshotTaken(top)]].concat())
}

#[cfg(test)]
mod tests {
    use holdfast_block::VolumeId;

    use super::*;
    use crate::mirror::Deleted;

    #[test]
    fn a_creation_relies_on_its_token_only_while_no_purge_is_forgotten() {
        let deleted = Deleted { volume: VolumeId(0), groups: Vec::new(), birth: None.into() };
        for (listed, token, passes) in
            [(255, Some(1), true), (256, Some(1), false), (256, None, true)]
        {
            let mut map = Mirror::default();
            map.deleted.insert(0, vec![deleted.clone(); listed]);
            let request = Request::Create(NewVolume { token, ..Default::default() });
            assert_eq!(check_token_would_be_known(&map, &request).is_ok(), passes);
        }
    }
}
