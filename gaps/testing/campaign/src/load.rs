//! Recording guests on several volumes of a cluster.
//!
//! Invariant: a load passes only if the checker finds its history clean, and no guest ever got an
//! error. Faults may cost a guest time, and nothing else.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use anyhow::{Result, ensure};
use holdfast_checker::{History, Limits, OutageId, Verdict};
use holdfast_verify::{Activity, Guest, Recorder, Workload, record};

use crate::{Cluster, PATIENCE};

/// The histories of volumes that come and go, or lie at rest.
#[derive(Clone, Default)]
pub(crate) struct Annals(Arc<Mutex<Vec<Recorder>>>);

impl Annals {
    pub fn add(&self, recorder: Recorder) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).push(recorder);
    }

    fn histories(&self) -> Vec<History> {
        let recorders = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        recorders.iter().map(|recorder| recorder.with(|history, _| history.clone())).collect()
    }
}

pub struct Load {
    pub guests: Vec<Guest>,
    /// When time zero of the histories was.
    pub origin: Instant,
    /// They are judged along with the guests'.
    pub(crate) annals: Annals,
    outages: Vec<OutageId>,
}

impl Load {
    /// Creates volumes named `vol0`, `vol1` and so on. Every third one is write-through.
    pub fn start(cluster: &Cluster, volumes: usize, workload: &Workload) -> Result<Self> {
        let (origin, mut guests) = (Instant::now(), Vec::new());
        for index in 0..volumes {
            let write_through = index % 3 == 2;
            let cache = if write_through { "write-through" } else { "write-back" };
            let options = format!("--size {} --cache {cache}", workload.span);
            let uri = cluster.volume(&format!("vol{index}"), &options)?;
            let seed = workload.seed.wrapping_mul(1000).wrapping_add(index as u64);
            let workload = Workload { write_through, seed, ..workload.clone() };
            guests.push(Guest::start(&uri, &workload, origin)?);
        }
        let mut load = Self { guests, origin, annals: Annals::default(), outages: Vec::new() };
        load.wait_for_service()?;
        Ok(load)
    }

    /// Waits until every guest has made progress, and no request from before is still unanswered.
    pub fn wait_for_service(&mut self) -> Result<()> {
        let now = Instant::now();
        let before = self.guests.iter_mut().map(Guest::progress).collect::<Result<Vec<_>, _>>()?;
        for (guest, before) in self.guests.iter_mut().zip(before) {
            guest.wait_until(PATIENCE, |progress| {
                progress.failed > 0
                    || progress.writes >= before.writes + 200
                        && progress.flushes > before.flushes
                        && progress.oldest_unanswered.is_none_or(|since| since > now)
            })?;
        }
        self.check_for_errors()
    }

    pub fn set_activity(&mut self, activity: Activity) -> Result<()> {
        Ok(self.guests.iter_mut().try_for_each(|guest| guest.set_activity(activity))?)
    }

    /// Call this after the hypervisor has lost power, and before it starts again.
    pub fn reboot(&mut self) -> Result<()> {
        Ok(self.guests.iter_mut().try_for_each(Guest::reboot)?)
    }

    /// Call this once too few copies are surely reachable.
    pub fn outage_began(&mut self) {
        if self.outages.is_empty() {
            self.outages.extend(self.guests.iter().map(Guest::outage_began));
        }
    }

    /// Call this before mending anything.
    pub fn outage_ended(&mut self) {
        self.guests
            .iter()
            .zip(self.outages.drain(..))
            .for_each(|(guest, id)| guest.outage_ended(id));
    }

    /// Stops the load, and reads every volume in full.
    pub fn read_back(&mut self) -> Result<()> {
        self.set_activity(Activity::Idle)?;
        self.guests.iter_mut().try_for_each(|guest| guest.read_back(PATIENCE).map(drop))?;
        self.check_for_errors()
    }

    /// Judges the history so far. If it is not clean, it is saved in the cluster's folder.
    pub fn judge(&self, cluster: &Cluster) -> Result<Verdict> {
        let histories: Vec<_> =
            self.guests.iter().map(Guest::history).chain(self.annals.histories()).collect();
        let verdict = record::judge(&histories, &Limits::default());
        let path = cluster.dir().join("history");
        if !verdict.is_clean() {
            record::save(&path, &histories)?;
        }
        ensure!(
            verdict.is_clean(),
            "{verdict}\nThe history is in {}. Its clock started {:.3?} ago.",
            path.display(),
            self.origin.elapsed()
        );
        Ok(verdict)
    }

    /// Ends a test: waits for health, reads everything back, judges, and removes the cluster.
    pub fn conclude(mut self, cluster: Cluster) -> Result<Verdict> {
        let completed = cluster.wait_healthy().and_then(|()| self.read_back());
        // A broken promise matters more than whatever else went wrong.
        let verdict = self.judge(&cluster)?;
        completed?;
        cluster.finish()?;
        Ok(verdict)
    }

    fn check_for_errors(&mut self) -> Result<()> {
        for (index, guest) in self.guests.iter_mut().enumerate() {
            let progress = guest.progress()?;
            ensure!(progress.failed == 0, "the guest of vol{index} got errors: {progress:?}");
        }
        Ok(())
    }
}
