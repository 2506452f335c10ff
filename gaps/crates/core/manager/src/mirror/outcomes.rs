//! How a volume's latest holders and jobs have ended, which its present state cannot show.
//!
//! Invariant: what is not listed is unknown. Nothing is listed until release 3 is active.

use serde::{Deserialize, Serialize};

use super::{Mirror, VolumeRecord};

const JOBS_REMEMBERED: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcomes {
    /// Bit `n` is set if the generation that lies `n + 1` before [`VolumeRecord::released`] was saved too.
    saved_earlier: u64,
    /// The latest first: a digest of each job's id, and whether it was done.
    jobs: Vec<(u64, bool)>,
}

impl Outcomes {
    pub fn was_done(&self, job: u64) -> Option<bool> {
        self.jobs.iter().find(|it| it.0 == job).map(|it| it.1)
    }
}

impl VolumeRecord {
    /// The latest first.
    pub fn saved_generations(&self) -> impl Iterator<Item = u64> {
        let bits = u128::from(self.history.outcomes.saved_earlier) << 1 | 1;
        let generations = (1..=self.released).rev().zip(0..=u64::BITS);
        generations.filter(move |(_, age)| bits >> age & 1 == 1).map(|it| it.0)
    }
}

impl Mirror {
    /// That generation's holder has let go, with every write durable.
    pub fn note_saved(&self, volume: &mut VolumeRecord, generation: u64) {
        let ages = volume.saved_generations().filter_map(|it| generation.checked_sub(it + 1));
        let earlier =
            ages.filter(|&age| age < u64::BITS.into()).fold(0, |bits, age| bits | 1 << age);
        volume.released = generation;
        volume.history.outcomes.saved_earlier = earlier;
    }

    /// `None` for a job that begins anew.
    pub fn note_job(&self, volume: &mut VolumeRecord, job: u64, was_done: Option<bool>) {
        let jobs = &mut volume.history.outcomes.jobs;
        jobs.retain(|it| it.0 != job);
        jobs.splice(..0, was_done.map(|it| (job, it)));
        jobs.truncate(JOBS_REMEMBERED);
    }
}
