//! Beginning the jobs that detach or attach a volume on their way, and taking their next steps.
//!
//! Invariant: a main step is decided just as its own request would be. It is first tried on a detached
//! likeness of the volume, so that no gateway is made to let go in vain.

use holdfast_map::{Attachment, AttachmentId, GatewayId};

use crate::api::{Error, ErrorKind, NewJob, SnapshotName};
use crate::decide::job_ids::{Aim, JobId};
use crate::decide::{Step, attachments, checks, clones, layers, lookup, names, snapshots, trash};
use crate::fleet::View;
use crate::mirror::{Edit, Key, Mirror, VolumeRecord, Work};

/// `first` remembers what the call found on its first look.
pub fn begin(
    view: View,
    (name, job): (&str, &NewJob),
    entropy: u64,
    first: &mut Option<u64>,
) -> Result<Step<JobId>, Error> {
    let map = view.map;
    // A repeat may find that the name has gone, or is another's.
    let id = match *job {
        NewJob::Delete { id, .. } | NewJob::Rename { id, .. } => id,
        _ => lookup::volume(map, name)?.spec.id,
    };
    checks::check_was_made(map, id)?;
    let volume = map.volume_named(name).filter(|it| it.spec.id == id);
    let work = match job.clone() {
        NewJob::Flatten { gateway } => {
            let step = flatten(map, name, gateway.as_deref(), entropy, first)?;
            return Ok(step.map(|()| JobId::Volume(id, Aim::Flatten)));
        }
        NewJob::Delete { with_snapshots, purge, .. } => {
            let layer = volume.map(|it| it.spec.layer).unwrap_or_default();
            Work::Delete { with_snapshots, purge, layer }
        }
        NewJob::Move { .. } => unreachable!("a move needs no errand"),
        NewJob::Rename { to, .. } => Work::Rename { to },
        NewJob::Rollback { snapshot, id, token, purge, force } => {
            let gateway = volume.and_then(VolumeRecord::holding_gateway).filter(|_| !force);
            Work::Rollback { snapshot, id, token, purge, gateway }
        }
    };
    let begun = JobId::Volume(id, Aim::of(&work));
    let step = match (volume, work) {
        (Some(volume), work) if job.is_forced() => by_force(view, volume, &work)?,
        (Some(volume), work) => after_a_detach(view, volume, work, first)?,
        (None, Work::Delete { with_snapshots, purge, .. }) => {
            trash::delete(view, (name, &mut Some(id)), with_snapshots, purge)?
        }
        (None, Work::Rename { to }) => names::rename(map, (name, id), &to)?.map(drop),
        (None, _) => unreachable!("the others have looked the volume up"),
    };
    Ok(step.map(|()| begun))
}

/// One edit both detaches the volume and makes the main step.
pub fn by_force(view: View, volume: &VolumeRecord, work: &Work) -> Result<Step<()>, Error> {
    let detached = layers::with_tasks(Some(volume), attachments::detached(volume));
    let step = main_step(view, &detached, work)?;
    let first = trash::end_exports(view.map, volume).filter(|_| Aim::of(work) == Aim::Delete);
    Ok(match step {
        Step::Edit(edit) if edit.keys().any(|it| it == Key::Purge(volume.spec.id)) => {
            Step::Edit(edit)
        }
        step => first.map_or(step, Step::Edit),
    })
}

fn after_a_detach(
    view: View,
    volume: &VolumeRecord,
    work: Work,
    serial: &mut Option<u64>,
) -> Result<Step<()>, Error> {
    let (map, name) = (view.map, &volume.spec.name);
    match map.errand_of(volume) {
        None | Some(Work::Detach) => {}
        Some(it) if *it == work => return Ok(Step::Done(())),
        Some(it) if Aim::of(it) == Aim::of(&work) && Aim::of(it) != Aim::Delete => {
            return Ok(Step::Done(()));
        }
        Some(other) => {
            let other = JobId::Volume(volume.spec.id, Aim::of(other));
            return Err(ErrorKind::Conflict.because(format!(
                "{name} has another job; wait for that, or run `holdfast job cancel {other}`"
            )));
        }
    }
    if !volume.is_attached() {
        return main_step(view, volume, &work);
    }
    let mut next = volume.clone();
    next.attachments.holder = None;
    if let Step::Done(()) = main_step(view, &next, &work)? {
        return Ok(Step::Done(()));
    }
    attachments::detach(map, name, false, &mut None)?;
    // The gateway's refusal can land before this call has seen its own edit.
    if volume.attachments.serial > *serial.get_or_insert(volume.attachments.serial) + 1 {
        return Ok(Step::Done(()));
    }
    next.attachments = volume.attachments.detaching().unwrap_or_else(|| volume.attachments.clone());
    map.give_errand(&mut next, work);
    Ok(Step::Edit(layers::save(map, next)))
}

fn flatten(
    map: &Mirror,
    name: &str,
    gateway: Option<&str>,
    entropy: u64,
    layer: &mut Option<u64>,
) -> Result<Step<()>, Error> {
    let volume = lookup::volume(map, name)?;
    let mut next = clones::flattening(map, volume, layer)?;
    if next.history.flattening && !next.is_attached() {
        next = attached(
            map,
            layers::with_tasks(Some(volume), next),
            lookup::gateway(map, gateway)?.id(),
            entropy,
        )?;
        map.give_errand(&mut next, Work::Detach);
    }
    Ok(layers::change(map, volume, next).map(drop))
}

/// The errand's work, if nothing is left to wait for.
pub fn due<'a>(map: &Mirror, volume: &'a VolumeRecord) -> Option<&'a Work> {
    map.errand_of(volume).filter(|work| match work {
        Work::Detach => !volume.history.flattening,
        _ => !volume.is_attached(),
    })
}

/// A step that is refused ends the job.
pub fn advance(view: View, volume: &VolumeRecord, entropy: u64) -> Option<Edit> {
    let map = view.map;
    let save = |next| Step::Edit(layers::save(map, next));
    let step = match due(map, volume)? {
        &Work::Reattach { gateway, .. } => {
            attached(map, volume.clone(), gateway, entropy).map(save)
        }
        Work::Detach => Ok(volume.attachments.detaching().map_or(Step::Done(()), |attachments| {
            save(VolumeRecord { attachments, ..volume.clone() })
        })),
        work => main_step(view, volume, work),
    };
    match step
        .inspect_err(|why| tracing::warn!("a job of {} is cancelled: {why}", volume.spec.name))
    {
        Ok(Step::Edit(edit)) => Some(edit),
        _ => Some(cancel(map, volume)),
    }
}

pub fn cancel(map: &Mirror, volume: &VolumeRecord) -> Edit {
    layers::save(map, VolumeRecord { errand: None, ..volume.clone() })
}

fn main_step(view: View, volume: &VolumeRecord, work: &Work) -> Result<Step<()>, Error> {
    match *work {
        Work::Delete { with_snapshots, purge, .. } => {
            trash::put(view, volume, with_snapshots, purge).map(Step::Edit)
        }
        Work::Rename { ref to } => Ok(names::change(view.map, volume, to)?.map(drop)),
        Work::Rollback { ref snapshot, id, token, purge, gateway } => {
            let to = SnapshotName { volume: volume.spec.name.clone(), name: snapshot.clone() };
            let Some(mut next) =
                snapshots::rolled_back(view, volume, (&to, Some(id)), token, purge)?
            else {
                return Ok(Step::Done(()));
            };
            if let Some(gateway) = gateway {
                let stamp = next.history.rollbacks[0];
                view.map.give_errand(&mut next, Work::Reattach { stamp, gateway });
            }
            snapshots::save_rollback(view.map, next).map(Step::Edit)
        }
        Work::Reattach { .. } | Work::Detach => unreachable!("those follow a main step"),
    }
}

fn attached(
    map: &Mirror,
    mut volume: VolumeRecord,
    gateway: GatewayId,
    entropy: u64,
) -> Result<VolumeRecord, Error> {
    lookup::gateway(map, Some(map.gateways.get(&gateway).map_or("?", |it| &it.info.name)))?;
    checks::check_room_to_attach(map, &volume, gateway)?;
    let holder = Attachment::new(AttachmentId::drawn(volume.spec.id, entropy), gateway);
    volume.attachments = volume.attachments.attaching(holder).expect("it is detached");
    volume.generation += 1;
    Ok(volume)
}
