//! Backups of several volumes at one instant. Each is in its own series, and names the others.
//!
//! Invariant: an instant is whole only if each member's catalog lists it. A set is restored only from one instant,
//! and no rule of retention takes a set's newest whole instant, or one that is still being backed up.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};

use crate::catalog::Catalog;
use crate::{Backup, Member, Origin, Repository, Retention};

/// It reads each catalog once, so make a new one after any change.
pub struct Sets<'a> {
    repository: &'a Repository,
    catalogs: BTreeMap<String, Catalog>,
}

impl Repository {
    pub fn sets(&self) -> Sets<'_> {
        Sets { repository: self, catalogs: BTreeMap::new() }
    }
}

impl Sets<'_> {
    fn catalog(&mut self, volume: &str) -> Result<&Catalog> {
        if !self.catalogs.contains_key(volume) {
            self.catalogs.insert(volume.to_owned(), self.repository.series(volume)?.catalog()?);
        }
        Ok(&self.catalogs[volume])
    }

    /// Oldest first.
    pub fn backups(&mut self, volume: &str) -> Result<Vec<Backup>> {
        Ok(self.catalog(volume)?.backups.clone())
    }

    /// That volume's backup of the same instant.
    pub fn counterpart(&mut self, volume: &str, of: &Origin) -> Result<Option<Backup>> {
        Ok(self.catalog(volume)?.backups.iter().rfind(|it| it.origin.is_same_instant(of)).cloned())
    }

    /// The partners that have no backup of its instant.
    pub fn missing(&mut self, backup: &Backup) -> Result<Vec<String>> {
        let mut missing = Vec::new();
        for Member { name, .. } in backup.origin.partners() {
            let found = self.counterpart(&name, &backup.origin);
            if found.with_context(|| format!("it was backed up together with {name}"))?.is_none() {
                missing.push(name);
            }
        }
        Ok(missing)
    }

    /// Those that have partners, and lack none.
    fn whole(&mut self, backups: &[Backup]) -> Result<Vec<Backup>> {
        let mut whole = Vec::new();
        for backup in backups.iter().filter(|it| !it.origin.partners().is_empty()) {
            if self.missing(backup)?.is_empty() {
                whole.push(backup.clone());
            }
        }
        Ok(whole)
    }

    /// Backups of one instant: of these volumes, or if there is only one, of it and its partners. Any of them may
    /// name its backup. Otherwise they are the newest that all have.
    pub fn choose(
        &mut self,
        named: &[(&str, Option<&str>)],
        cluster: &str,
    ) -> Result<Vec<(String, Backup)>> {
        let (first, series) = (named[0].0, |it| self.repository.series(it));
        let mut wanted = Vec::new();
        for &(volume, name) in named {
            wanted.extend(name.map(|_| series(volume)?.find(name)).transpose()?);
            // A volume that has no backups at all is more likely a slip than a gap.
            series(volume)?.find(None)?;
        }
        if wanted.is_empty() {
            series(first)?.newest_for(cluster)?;
        }
        let is_wanted = |it: &&Backup| {
            wanted.iter().all(|other| other == *it || other.origin.is_same_instant(&it.origin))
        };
        let mut asked = Vec::from_iter(named.iter().map(|it| it.0.to_owned()));
        for backup in self.backups(first)?.iter().rev().filter(is_wanted) {
            if named.len() == 1 {
                let members = backup.origin.together().map(|it| it.members);
                let Some(members) = members.filter(|it| it.len() > 1) else { continue };
                asked = members.into_iter().map(|it| it.name).collect();
            }
            let mut chosen = Vec::new();
            for volume in &asked {
                chosen.extend(
                    self.counterpart(volume, &backup.origin)?.map(|it| (volume.clone(), it)),
                );
            }
            if chosen.len() == asked.len() {
                if wanted.is_empty() {
                    self.check_is_current(&chosen)?;
                }
                return Ok(chosen);
            }
        }
        let advice = format!("see `holdfast backup list --from {}`", self.repository.url());
        let which = if wanted.is_empty() { "no" } else { "no such" };
        ensure!(
            asked.len() > 1,
            "{first} has {which} backup that was made together with another volume's; {advice}"
        );
        bail!(
            "{} have {which} backups of one instant, so nothing was restored; {advice}",
            asked.join(" and ")
        )
    }

    /// Members come and go. What was once a set must not pass for the present one.
    fn check_is_current(&mut self, chosen: &[(String, Backup)]) -> Result<()> {
        let names = Vec::from_iter(chosen.iter().map(|it| &*it.0)).join(" and ");
        for (volume, backup) in chosen {
            let mut later = self.backups(volume)?;
            later.retain(|it| it.number > backup.number);
            let why = match self.whole(&later)?.last() {
                Some(other) => {
                    let partners = other.origin.partners().into_iter().map(|it| it.name);
                    format!(
                        "{volume} has a later one with {}",
                        Vec::from_iter(partners).join(" and ")
                    )
                }
                None if later.iter().any(|it| it.origin.volume() != backup.origin.volume()) => {
                    format!("another volume has been backed up as {volume} since")
                }
                None => continue,
            };
            bail!(
                "the newest instant of {names} is from {}, but {why}. If you mean the earlier, name it as {}@{}",
                backup.origin.time(),
                chosen[0].0,
                chosen[0].1.name()
            );
        }
        Ok(())
    }

    /// Those of one series that no rule keeps. The rules also count its whole instants by themselves, so a member's
    /// backups that were made alone, or whose partners' were cut off, push out none of those.
    pub fn expired(&mut self, retention: &Retention, backups: &[Backup]) -> Result<Vec<Backup>> {
        let mut expired = retention.expired(backups);
        if expired.iter().all(|it| it.origin.partners().is_empty()) {
            return Ok(expired);
        }
        let whole = self.whole(backups)?;
        let may_go = retention.expired(&whole);
        let mut kept = Vec::new();
        for backup in &expired {
            let is_kept = match whole.iter().position(|it| it == backup) {
                Some(at) => !may_go.contains(backup) || !is_replaced(backup, &whole[at + 1..]),
                None => self.is_being_completed(backup)?,
            };
            kept.extend(is_kept.then_some(backup.number));
        }
        expired.retain(|it| !kept.contains(&it.number));
        Ok(expired)
    }

    /// All members enter their catalogs before any is copied. So it cannot become whole unless this says so.
    fn is_being_completed(&mut self, backup: &Backup) -> Result<bool> {
        let missing = self.missing(backup)?;
        for volume in &missing {
            let unfinished = self.catalog(volume)?.unfinished.as_ref();
            if !unfinished.is_some_and(|it| it.origin.is_same_instant(&backup.origin)) {
                return Ok(false);
            }
        }
        Ok(!missing.is_empty())
    }

    /// An instant is lost with any one member. So each partner must pass the check that it would have to pass to
    /// lose its own backups of those instants.
    pub fn check_partners_can_do_without(&mut self, doomed: &[Backup]) -> Result<()> {
        let doomed = self.whole(doomed)?;
        let partners = doomed.iter().flat_map(|it| it.origin.partners()).map(|it| it.name);
        for volume in BTreeSet::from_iter(partners) {
            let is_lost =
                |it: &Backup| doomed.iter().any(|own| own.origin.is_same_instant(&it.origin));
            let checked =
                self.repository.series(&volume)?.check_kept(self.catalog(&volume)?, is_lost);
            checked
                .with_context(|| format!("backups that were made together with {volume}'s stay"))?;
        }
        Ok(())
    }

    /// The partners that would be left with no whole instant, if those of one series were removed.
    pub fn stranded(&mut self, backups: &[Backup], doomed: &[Backup]) -> Result<Vec<String>> {
        let lost = self.whole(doomed)?;
        if lost.is_empty() {
            return Ok(Vec::new());
        }
        let mut kept = self.whole(backups)?;
        kept.retain(|it| !doomed.contains(it));
        let last = lost.iter().filter(|it| !is_replaced(it, &kept));
        let names = BTreeSet::from_iter(last.flat_map(|it| it.origin.partners()).map(|it| it.name));
        Ok(names.into_iter().collect())
    }
}

/// Whether one of the others has all the same volumes, under whatever names.
fn is_replaced(backup: &Backup, others: &[Backup]) -> bool {
    let partners = backup.origin.partners();
    others.iter().filter(|it| it.origin.volume() == backup.origin.volume()).any(|other| {
        let theirs = other.origin.partners();
        partners.iter().all(|own| theirs.iter().any(|it| it.id == own.id))
    })
}
