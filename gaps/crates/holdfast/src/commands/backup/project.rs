//! The steps of `holdfast backup restore --all-of`.
//!
//! Invariant: every volume that was last backed up in a project of that name is restored, under the name that it had
//! then, or else the command names it and fails.

use std::collections::HashSet;
use std::num::NonZeroUsize;

use anyhow::{Result, bail, ensure};
use holdfast_backup::Backup;
use holdfast_manager::api::VolumeInfo;
use rayon::prelude::*;

use super::restore::Pin;
use super::together::{Chosen, Restorer};
use super::{Named, Settings};

impl Restorer<'_> {
    /// Each volume that the project had when it was last backed up. Gives those that it has restored, even if some fail.
    pub fn all_of(&self, project: &str, jobs: NonZeroUsize) -> (Vec<VolumeInfo>, Result<()>) {
        let (mut restored, mut failures) = (Vec::new(), 0);
        let mut fail = |what: &str, error: anyhow::Error| {
            eprintln!("holdfast: {what}: {error:#}");
            failures += 1;
        };
        let outcome = self.plan(project, &mut fail).and_then(|tasks| {
            let threads = jobs.get().min(tasks.len() + 1);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
            let restore = |task: &Vec<Chosen>| match &task[..] {
                [(volume, backup)] => {
                    let target = self.target(self.new_name(volume));
                    target.restore(self.repository, (volume, backup), None).map(|it| vec![it])
                }
                set => self.restore_set(set),
            };
            let outcomes: Vec<_> =
                pool.install(|| tasks.iter().par_bridge().map(|it| (it, restore(it))).collect());
            for (task, outcome) in outcomes {
                match outcome {
                    Ok(volumes) => restored.extend(volumes),
                    Err(error) => fail(&task[0].0, error),
                }
            }
            Ok(())
        });
        let outcome = outcome.and_then(|()| {
            let count = restored.len();
            ensure!(
                failures == 0,
                "that failed for {failures} of the volumes or sets, and restored {count}"
            );
            eprintln!("Restored {count} of the volumes of {project}");
            Ok(())
        });
        (restored, outcome)
    }

    /// Each task is one volume or one set.
    fn plan(
        &self,
        project: &str,
        fail: &mut impl FnMut(&str, anyhow::Error),
    ) -> Result<Vec<Vec<Chosen>>> {
        let mut newest = self.newest_of(project, fail)?;
        // Sets come first, and of those the latest, since it has the members that are current.
        newest.sort_by_cached_key(|(_, it)| {
            (Settings::belongs_with(&it.origin).is_empty(), std::cmp::Reverse(it.origin.unix_time))
        });
        let (mut tasks, mut planned) = (Vec::new(), HashSet::new());
        for (volume, backup) in &newest {
            if planned.contains(volume) {
                continue;
            }
            match self.task_for(volume, backup, &newest, &mut planned) {
                Ok(task) => {
                    planned.extend(task.iter().map(|it| it.0.clone()));
                    tasks.extend((!task.is_empty()).then_some(task));
                }
                Err(error) => fail(volume, error),
            }
        }
        Ok(tasks)
    }

    /// It is empty if an earlier run has done it, or the volume's set has gone on with it under another name.
    fn task_for(
        &self,
        volume: &str,
        newest: &Backup,
        others: &[Chosen],
        planned: &mut HashSet<String>,
    ) -> Result<Vec<Chosen>> {
        if let Some(existing) = self.existing(volume)?.filter(|it| Pin::on(it).is_none()) {
            let project = self.project.clone().unwrap_or(Settings::of(&newest.origin)?.project);
            ensure!(
                existing.project == project,
                "project {} has a volume of that name",
                existing.project
            );
            eprintln!("{} exists already, and stays as it is", existing.name);
            return Ok(Vec::new());
        } else if Settings::belongs_with(&newest.origin).is_empty() {
            let series = self.repository.series(volume)?;
            return Ok(vec![(
                volume.into(),
                series.newest_for(&self.gateway.cluster.id.to_string())?,
            )]);
        }
        if let Some((partner, later)) = self.partner_that_went_on(volume, newest)? {
            let (own, partners) = (newest.name(), Settings::belongs_with(&newest.origin));
            if Settings::belongs_with(&later.origin).is_empty()
                && Settings::of(&newest.origin)?.scheduled_with.is_empty()
            {
                planned.extend(partners);
                bail!(
                    "{partner} has been backed up alone since they were together, so neither is restored. Run \
                     `holdfast backup restore {volume} --together` if they still belong together, or else restore each"
                );
            }
            // The store cannot tell a volume that was deleted from one that still runs, and whose partner has left.
            let is_renamed = |(name, it): &&Chosen| {
                name != volume
                    && it.origin.volume() == newest.origin.volume()
                    && it.origin.unix_time >= newest.origin.unix_time
            };
            let Some((name, _)) = others.iter().find(is_renamed) else {
                bail!(
                    "it is not restored, because {partner} has since been backed up without it. If you want it, run \
                     `holdfast backup restore {volume}@{own} {}`. To have it at one instant with others, name them \
                     instead of the new name, and add --together",
                    self.new_name(volume)
                );
            };
            eprintln!("note: this leaves out {volume}, which has been renamed to {name}");
            return Ok(Vec::new());
        }
        let set = self.choose(&[Named { volume: volume.into(), name: None }])?;
        if let Some((taken, _)) = set.iter().find(|it| planned.contains(&it.0)) {
            bail!(
                "it belongs with {taken}, which is restored with other volumes; restore it by itself"
            );
        }
        Ok(set)
    }

    /// One whose newest backup is later than this one, and does not belong with it.
    fn partner_that_went_on(&self, volume: &str, own: &Backup) -> Result<Option<Chosen>> {
        let mut sets = self.repository.sets();
        for partner in Settings::belongs_with(&own.origin) {
            let shared = sets.counterpart(&partner, &own.origin)?;
            if let Some((_, newest)) = self.newest(&partner)?
                && shared.map_or(newest.origin.unix_time > own.origin.unix_time, |it| it != newest)
                && Settings::belongs_with(&newest.origin).iter().all(|it| it != volume)
            {
                return Ok(Some((partner, newest)));
            }
        }
        Ok(None)
    }

    /// The newest backup of each volume, if that is of the project with this id, or of the last with this name.
    fn newest_of(
        &self,
        project: &str,
        fail: &mut impl FnMut(&str, anyhow::Error),
    ) -> Result<Vec<Chosen>> {
        let mut found = Vec::new();
        for volume in self.repository.volumes()? {
            match self.newest(&volume) {
                Ok(Some((it, backup)))
                    if it.project == project || it.project_id.as_deref() == Some(project) =>
                {
                    found.push((it.project_id, volume, backup));
                }
                Ok(_) => {}
                Err(error) => fail(&volume, error),
            }
        }
        let url = self.repository.url();
        ensure!(
            !found.is_empty(),
            "{url} has no backups of a project {project}; see `holdfast backup list`"
        );
        // Release 2 recorded no id.
        let last = found.iter().filter(|it| it.0.is_some()).max_by_key(|it| it.2.origin.unix_time);
        let id = last.and_then(|it| it.0.clone());
        let (own, others): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|it| it.0.is_none() || it.0 == id);
        for (id, volume, _) in others {
            eprintln!(
                "warning: this leaves out {volume}, of another project of that name. `--all-of {}` restores it",
                id.unwrap_or_default()
            );
        }
        Ok(own.into_iter().map(|(_, volume, backup)| (volume, backup)).collect())
    }

    /// What an earlier run has restored may have been backed up since, under the new project's id. That is passed over.
    fn newest(&self, volume: &str) -> Result<Option<(Settings, Backup)>> {
        let mut backups = self.repository.series(volume)?.backups()?;
        let cluster = self.gateway.cluster.id.to_string();
        if let Some(last) = backups.iter().rposition(|it| it.origin.cluster != cluster)
            && last + 1 < backups.len()
            && self.existing(volume)?.is_some()
        {
            backups.truncate(last + 1);
        }
        backups.pop().map(|it| Ok((Settings::of(&it.origin)?, it))).transpose()
    }
}
