//! Beginning, listing, advancing and cancelling jobs.
//!
//! Invariant: a step and a cancellation change the same record, so only one of them takes effect.

mod errands;
mod moving;
mod progress;

use std::ops::Bound;

use holdfast_block::VolumeId;

pub use self::moving::awaited as awaited_by_move;
use self::progress::describe;
pub use super::job_ids::{Aim, JobId};
use super::{Step, checks, clones, erasure, lookup, moves, notices, projects, slots};
use crate::Config;
use crate::api::{
    Error, ErrorKind, JobInfo, JobListing, JobRequest, JobState, NewJob, PAGE_ITEMS, Response,
};
use crate::fleet::View;
use crate::mirror::{Mirror, Scope, Work};

/// `first` remembers what the call found on its first look.
pub fn decide(
    view: View,
    config: &Config,
    request: &JobRequest,
    entropy: u64,
    first: &mut Option<u64>,
) -> Result<Step<Response>, Error> {
    let step = match request {
        JobRequest::List(listing) => return Ok(Step::Done(Response::Jobs(list(view, listing)?))),
        JobRequest::Show { id } => Step::Done(find(view.map, id)?),
        JobRequest::Cancel { id } => {
            let id = find(view.map, id)?;
            let step = cancel(view, &id)?;
            let was_running = *first.get_or_insert(matches!(step, Step::Edit(_)).into()) == 1;
            return Ok(step.map(|()| match describe(view, &id) {
                job if job.state == JobState::Unknown && was_running => {
                    Response::Job(JobInfo { state: JobState::Cancelled, ..job })
                }
                job => Response::Job(job),
            }));
        }
        JobRequest::Advance { id } => {
            return Ok(advance(view, config, &parse(id)?, entropy)?.map(|()| Response::Done {}));
        }
        JobRequest::Begin { volume, job: NewJob::Move { pool, tier } } => {
            let id = lookup::volume(view.map, volume)?.spec.id;
            let step = moves::begin(
                view,
                config,
                (volume, pool.as_deref(), tier.as_deref()),
                entropy,
                first,
            )?;
            step.map(|body| JobId::Volume(id, Aim::Move(body)))
        }
        JobRequest::Begin { volume, job } => errands::begin(view, (volume, job), entropy, first)?,
        JobRequest::Remove { place } => notices::begin_removal(view, place)?.map(JobId::Remove),
    };
    Ok(step.map(|id| Response::Job(describe(view, &id))))
}

fn parse(id: &str) -> Result<JobId, Error> {
    JobId::parse(id).ok_or_else(|| no_such(id))
}

fn find(map: &Mirror, id: &str) -> Result<JobId, Error> {
    let id = parse(id)?;
    id.volume().map(|it| checks::check_was_made(map, it)).transpose().and(Ok(id))
}

pub fn no_such(id: &str) -> Error {
    ErrorKind::NotFound.because(format!("there is no job {id:?}; see `holdfast job list`"))
}

fn list(view: View, JobListing { after, project }: &JobListing) -> Result<Vec<JobInfo>, Error> {
    project.as_ref().map(|name| projects::find(view.map, name)).transpose()?;
    let after = after.as_deref().map(parse).transpose()?;
    let ids = progress::candidates(view.map, project.as_deref());
    let ids = ids.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
    let running = ids.map(|id| describe(view, id)).filter(|it| it.state == JobState::Running);
    Ok(running.take(PAGE_ITEMS).collect())
}

/// From that volume on, and then from the first.
pub fn due_errands(map: &Mirror, first: VolumeId) -> impl Iterator<Item = JobId> {
    let ids = map.errands.range(first..).chain(map.errands.range(..first));
    ids.filter_map(|&id| Some(JobId::Volume(id, Aim::of(errands::due(map, &map.volumes[&id])?))))
}

pub fn due_moves(view: View) -> impl Iterator<Item = JobId> {
    let due = view
        .map
        .moving
        .iter()
        .map(|id| &view.map.volumes[id])
        .filter(move |it| moves::due(view, it).is_some());
    due.filter_map(|it| Some(JobId::Volume(it.spec.id, Aim::Move(it.moving()?.id))))
}

pub fn due_removals(view: View) -> impl Iterator<Item = JobId> {
    let is_empty = move |scope: &&Scope| {
        erasure::copies_in(view, scope).0 == 0 && !erasure::may_have_lost_blocks(view, scope)
    };
    view.map.notices.removing.iter().filter(is_empty).cloned().map(JobId::Remove)
}

fn advance(view: View, config: &Config, id: &JobId, entropy: u64) -> Result<Step<()>, Error> {
    Ok(match id {
        JobId::Remove(scope) if view.map.notices.removing.contains(scope) => {
            notices::remove(view, &scope.place(), false)?.map(drop)
        }
        JobId::Volume(id, Aim::Move(_)) => {
            let edit = view.map.volumes.get(id).and_then(|it| moves::advance(view, config, it));
            edit.map_or(Step::Done(()), Step::Edit)
        }
        _ => {
            let volume = id.volume().and_then(|id| view.map.volumes.get(&id));
            volume
                .and_then(|it| errands::advance(view, it, entropy))
                .map_or(Step::Done(()), Step::Edit)
        }
    })
}

/// One that has ended stays as it is.
fn cancel(view: View, id: &JobId) -> Result<Step<()>, Error> {
    let map = view.map;
    let refuse = |why| Err(ErrorKind::Conflict.because(format!("{id} cannot be cancelled: {why}")));
    // A misspelt name must not pass for a job that has been stopped.
    if let JobId::Drain(scope) | JobId::Remove(scope) = id {
        slots::find(view, &scope.place())?;
    }
    if describe(view, id).state != JobState::Running {
        return Ok(Step::Done(()));
    }
    let (volume, aim) = match id {
        JobId::Drain(scope) | JobId::Remove(scope) => {
            return Ok(notices::undrain(view, &scope.place())?.map(drop));
        }
        JobId::Scrub(_) => return refuse("it makes way for guests, and ends by itself"),
        JobId::Volume(_, Aim::Erase | Aim::Merge) => {
            return refuse("it only frees the space of what has been deleted already");
        }
        JobId::Volume(id, aim) => (&map.volumes[id], aim),
    };
    Ok(match aim {
        Aim::Snapshot(_) => return refuse("give the snapshot up with `holdfast snapshot delete`"),
        Aim::Flatten => clones::cancel_flattening(view, volume)?.map(drop),
        Aim::Move(_) => moves::cancel(map, volume)?,
        Aim::Import => {
            let layer = volume.spec.layer;
            errands::by_force(
                view,
                volume,
                &Work::Delete { with_snapshots: false, purge: true, layer },
            )?
        }
        _ => Step::Edit(errands::cancel(map, volume)),
    })
}
