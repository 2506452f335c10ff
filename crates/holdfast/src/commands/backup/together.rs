//! Which backups a restore takes: of one volume, or of a set.
//!
//! Invariant: the members of a set get their names only once all are filled, and all from one instant, however often
//! the command is cut off and repeated. A member is restored from an instant that its partners lack only if that is named.

use anyhow::{Context, Result, bail, ensure};
use holdfast_backup::{Backup, Repository};
use holdfast_manager::api::{VolumeInfo, import_name};

use super::gateway::Gateway;
use super::restore::{Pin, Target};
use super::{Named, Settings};
use crate::commands::images::if_found;
use crate::commands::pool::Placing;

pub struct Restorer<'a> {
    pub repository: &'a Repository,
    pub gateway: &'a Gateway,
    pub project: Option<String>,
    pub placing: Placing,
    /// Each new volume is called as the old one was, with this added.
    pub suffix: String,
}

/// A volume's name in the store, and one of its backups.
pub type Chosen = (String, Backup);

impl Restorer<'_> {
    pub(super) fn target(&self, name: String) -> Target<'_> {
        Target {
            gateway: self.gateway,
            name,
            project: self.project.clone(),
            placing: self.placing.clone(),
        }
    }

    pub(super) fn new_name(&self, volume: &str) -> String {
        format!("{volume}{}", self.suffix)
    }

    pub(super) fn existing(&self, volume: &str) -> Result<Option<VolumeInfo>> {
        Ok(if_found(self.gateway.client.show(&self.new_name(volume)))?)
    }

    pub fn alone(&self, Named { volume, name }: &Named, new: String) -> Result<VolumeInfo> {
        let (series, mut sets) = (self.repository.series(volume)?, self.repository.sets());
        let backup = match name {
            Some(name) => series.find(Some(name))?,
            None => series.newest_for(&self.gateway.cluster.id.to_string())?,
        };
        let partners = Settings::belongs_with(&backup.origin);
        let together = format!("`holdfast backup restore {volume} --together`");
        ensure!(
            !partners.contains(&new),
            "that would give {volume}'s data the name of {new}, which it belongs with. To restore both, run {together}"
        );
        let by_name = format!("to restore {volume} alone, name it as {volume}@{}", backup.name());
        if name.is_none()
            && let missing @ [_, ..] = &sets.missing(&backup).with_context(|| by_name.clone())?[..]
        {
            bail!(
                "the newest backup of {volume} was to be made together with {}, which has none of that instant. \
                 {together} takes the newest that all have; {by_name}",
                missing.join(" and ")
            );
        }
        for partner in partners {
            match sets.counterpart(&partner, &backup.origin) {
                Ok(Some(it)) => eprintln!(
                    "note: this is only {volume}. It belongs with {partner}@{}, which --together restores too",
                    it.name()
                ),
                _ => eprintln!(
                    "warning: {volume} belongs with {partner}, of which no backup of this instant was found"
                ),
            }
        }
        self.target(new).restore(self.repository, (volume, &backup), None)
    }

    pub fn together(&self, named: &[Named]) -> Result<Vec<VolumeInfo>> {
        Named::check_are_distinct(named)?;
        self.restore_set(&self.choose(named)?)
    }

    /// An earlier try that has named some member has thereby fixed the instant.
    pub(super) fn choose(&self, named: &[Named]) -> Result<Vec<Chosen>> {
        let (mut sets, cluster) = (self.repository.sets(), self.gateway.cluster.id.to_string());
        let mut wishes = Vec::from_iter(named.iter().map(|it| (&*it.volume, it.name.as_deref())));
        let mut chosen = sets.choose(&wishes, &cluster)?;
        let mut pinned = None;
        for (volume, _) in &chosen {
            let pin = self.existing(volume)?.as_ref().and_then(Pin::on);
            if let Some((_, name)) = pin.as_ref().and_then(|it| it.backup.split_once('@')) {
                let backups = sets.backups(volume)?;
                pinned = pinned.or(backups.into_iter().find(|it| it.name() == name));
            }
        }
        if let Some(pinned) = pinned.filter(|_| wishes.iter().all(|it| it.1.is_none()))
            && let Some(own) = sets.counterpart(wishes[0].0, &pinned.origin)?
        {
            let name = own.name();
            wishes[0].1 = Some(&name);
            chosen = sets.choose(&wishes, &cluster)?;
        }

        let origin = &chosen[0].1.origin;
        let names = Vec::from_iter(chosen.iter().map(|it| &*it.0));
        eprintln!("The instant of {} is {}", names.join(" and "), origin.time());
        for partner in origin.partners().iter().filter(|it| !names.contains(&&*it.name)) {
            eprintln!("warning: this leaves out {}, which belongs with them", partner.name);
        }
        for (volume, backup) in &chosen {
            if let Some(later) = sets.backups(volume)?.pop().filter(|it| it != backup) {
                eprintln!("note: {volume}'s newest backup is another, {}", later.name());
            }
        }
        Ok(chosen)
    }

    pub(super) fn restore_set(&self, chosen: &[Chosen]) -> Result<Vec<VolumeInfo>> {
        let (mut to_fill, mut existing) = (Vec::new(), Vec::new());
        for member @ (volume, backup) in chosen {
            // These would otherwise fail only after the members before it had been copied.
            import_name(&self.new_name(volume))?;
            self.target(self.new_name(volume)).blank(&backup.origin)?;
            match self.existing(volume)? {
                Some(new) => existing.push((new, member)),
                None => to_fill.push(member),
            }
        }
        let pin_of = |new: &VolumeInfo, (volume, backup): &Chosen| {
            Pin::on(new).filter(|it| it.backup == format!("{volume}@{}", backup.name()))
        };
        let only_labels_are_left = to_fill.is_empty()
            && existing.iter().any(|(new, member)| pin_of(new, member).is_some());
        for (new, member) in existing.iter().filter(|_| !only_labels_are_left) {
            let name = &new.name;
            ensure!(
                Pin::on(new).is_some(),
                "a volume named {name:?} already exists; give --suffix, such as --suffix=-restored, to restore beside it"
            );
            ensure!(
                pin_of(new, member).is_some_and(|it| it.generation == new.generation),
                "an earlier restore has left {name}, which is of another instant or has been attached since. Delete \
                 it, or give --suffix"
            );
        }
        self.fill(&to_fill)?;
        let finish = |member @ (volume, backup): &Chosen| {
            let new = self.gateway.client.show(&self.new_name(volume))?;
            if only_labels_are_left && Pin::on(&new).is_none() {
                return Ok(new);
            }
            ensure!(pin_of(&new, member).is_some(), "another command has restored {}", new.name);
            self.target(new.name.clone()).give_labels(&new, &backup.origin)
        };
        chosen.iter().map(finish).collect()
    }

    fn fill(&self, members: &[&Chosen]) -> Result<()> {
        let [(volume, backup), rest @ ..] = members else { return Ok(()) };
        let target = self.target(self.new_name(volume));
        target.restore(self.repository, (volume, backup), Some(&|| self.fill(rest))).map(drop)
    }
}
