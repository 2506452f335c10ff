//! Three servers limp at once, each in its own way and its own rack, while every guest commits.
//!
//! Invariant: only the volumes that have a copy on one of the three are judged. Among the whole
//! fleet's commits, theirs would be too few to show in a percentile.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_drive::sim::Faults;

use super::Story;
use super::guests::{Guest, Mood};
use super::world::MANAGERS;
use crate::dice::millis;
use crate::world::{Core, Limp, Pauses, Pid};

/// From when the limps begin until guests must no longer notice them.
const GRACE: Duration = Duration::from_secs(10);
const MEASURED_FOR: Duration = Duration::from_secs(2);
/// The servers, by number: one delays all that it sends, one keeps pausing, and one has a slow drive.
const PATIENTS: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Limping {
    pub volumes_touched: usize,
    /// Of those volumes' commits: before the limps, just after they began, and after the grace.
    pub calm_p99: Duration,
    pub first_p99: Duration,
    pub settled_p99: Duration,
    /// Of any guest's requests.
    pub longest_wait: Duration,
}

impl Story<'_> {
    pub(super) fn three_limps(&mut self) -> Result<Limping, String> {
        let touched = self.volumes_on_patients();
        let mut outcome = Limping { volumes_touched: touched.len(), ..Limping::default() };
        self.stretch("committing", |story| {
            outcome.calm_p99 = story.commit_p99(&touched, MEASURED_FOR);
            Ok(())
        })?;
        outcome.longest_wait = self.stretch("three servers limp", |story| {
            story.begin_limps();
            outcome.first_p99 = story.commit_p99(&touched, MEASURED_FOR);
            story.world.run_for(GRACE - MEASURED_FOR);
            outcome.settled_p99 = story.commit_p99(&touched, MEASURED_FOR);
            Ok(())
        })?;
        self.stretch("reading back", |story| {
            story.set_mood(Mood::ReadingBack);
            story.until("all is read", |story| story.guests().all(|it| it.has_read_all_back()))
        })?;
        Ok(outcome)
    }

    fn shards_of(&self, server: usize) -> std::ops::Range<Pid> {
        let drives = usize::from(self.fleet.drives);
        MANAGERS + server * drives..MANAGERS + (server + 1) * drives
    }

    fn volumes_on_patients(&self) -> BTreeSet<VolumeId> {
        let Some(Core::Manager(manager)) = &self.world.processes[0].core else {
            unreachable!("no manager is off")
        };
        let drive_of: BTreeMap<_, _> = self.drives().into_iter().collect();
        let [delayed, pausing, slow] = PATIENTS.map(|server| self.shards_of(server));
        let drives: Vec<_> =
            delayed.chain(pausing).chain(slow.take(1)).map(|it| drive_of[&it]).collect();
        let groups = manager.groups().filter(|it| drives.iter().any(|&drive| it.counts(drive)));
        let groups: BTreeSet<_> = groups.map(|group| group.id).collect();
        let touched =
            self.groups_of.iter().filter(|(_, its)| its.iter().any(|it| groups.contains(it)));
        touched.map(|(&volume, _)| volume).collect()
    }

    fn begin_limps(&mut self) {
        let [delayed, pausing, slow] = PATIENTS.map(|server| self.shards_of(server));
        let pauses = Some(Pauses { length: millis(20), every: millis(100) });
        let processes = &mut self.world.processes;
        delayed.for_each(|pid| processes[pid].limp = Limp { delay: millis(10), ..Limp::default() });
        pausing.for_each(|pid| processes[pid].limp = Limp { pauses, ..Limp::default() });
        let drive = processes[slow.start].drive.as_mut().expect("a shard has a drive");
        drive.set_faults(Faults { requests_per_second: NonZeroU32::new(200), ..Faults::default() });
    }

    fn commit_p99(&mut self, volumes: &BTreeSet<VolumeId>, span: Duration) -> Duration {
        self.guests().for_each(|guest| guest.commit_waits.clear());
        self.set_mood(Mood::Committing);
        self.world.run_for(span);
        let guests = self.guests().filter(|guest| volumes.contains(&guest.volume));
        let mut waits: Vec<_> = guests.flat_map(|it: &mut Guest| it.commit_waits.clone()).collect();
        waits.sort_unstable();
        waits.get(waits.len() * 99 / 100).copied().expect("the guests have committed")
    }
}
