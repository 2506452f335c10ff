//! Recording how a delete, a rename or a rollback has ended.
//!
//! Invariant: that follows from the change of the record alone, whichever request or gateway made it.

use twox_hash::XxHash3_64;

use super::job_ids::{Aim, JobId};
use crate::mirror::{Mirror, VolumeRecord};

/// For a record that is about to be written.
pub fn note_endings(map: &Mirror, new: &mut VolumeRecord) {
    let Some(old) = map.volumes.get(&new.spec.id) else { return };
    let (before, after) = (waiting(old), waiting(new));
    let done = match (&old.trashed, &new.trashed) {
        (None, Some(_)) => Some(Aim::Delete),
        (None, None) if old.spec.name != new.spec.name => Some(Aim::Rename(new.spec.name.clone())),
        _ => (new.history.rollbacks.first().copied())
            .filter(|stamp| !old.history.rollbacks.contains(stamp))
            .map(Aim::Rollback),
    };
    let errands = [(before.clone(), Some(false)), (after.clone(), None)];
    for (aim, was_done) in
        errands.into_iter().filter(|_| before != after).chain([(done, Some(true))])
    {
        if let Some(job) = aim.map(|it| digest(new, &it)) {
            map.note_job(new, job, was_done);
        }
    }
}

/// Of a job that is not running. `None` if the record does not say.
pub fn was_done(volume: &VolumeRecord, aim: &Aim) -> Option<bool> {
    // A rebuild of the map ends an errand without striking it out.
    let has_lapsed = waiting(volume).as_ref() == Some(aim);
    has_lapsed.then_some(false).or(volume.history.outcomes.was_done(digest(volume, aim)))
}

fn waiting(volume: &VolumeRecord) -> Option<Aim> {
    volume.errand.as_ref().filter(|it| !it.work.only_tidies()).map(|it| Aim::of(&it.work))
}

fn digest(volume: &VolumeRecord, aim: &Aim) -> u64 {
    XxHash3_64::oneshot(JobId::Volume(volume.spec.id, aim.clone()).to_string().as_bytes())
}
