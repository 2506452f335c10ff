//! Finding a series' catalog, and changing it.
//!
//! Invariant: the catalog with the highest revision is the truth. A change creates the next revision,
//! which the store lets only one writer do. So there is no lock to go stale, and no clock to trust.
//!
//! A listing only says where to start looking. It must reach every revision that this command has seen, and
//! a revision is the newest only if the store, asked by name, lacks the next.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;

use crate::Series;
use crate::catalog::Catalog;
use crate::envelope::{self, Fault};
use crate::repository::BadFile;

/// Older ones are of no use, but a listing that races a change must still find some revision.
const REVISIONS_KEPT: u64 = 3;
const MOST_RACES: usize = 100;
const MOST_LISTINGS: usize = 3;

impl Series<'_> {
    /// Losing the catalog would lose every backup, so each revision has a copy.
    pub(crate) fn catalog_paths(&self, revision: u64) -> [String; 2] {
        ["", ".copy"].map(|ending| format!("{}/catalog/{revision:012}{ending}", self.volume))
    }

    /// Oldest first.
    fn revisions(&self) -> Result<Vec<(u64, String)>> {
        let (seen, folder) =
            (self.repository.see(self.volume, 0), format!("{}/catalog", self.volume));
        let parse = |(path, _): (String, u64)| {
            let revision = path.rsplit('/').next()?.get(..12)?.parse().ok()?;
            self.catalog_paths(revision).contains(&path).then_some((revision, path))
        };
        for _ in 0..MOST_LISTINGS {
            let mut found =
                Vec::from_iter(self.repository.list(&folder)?.into_iter().filter_map(parse));
            found.sort();
            if found.last().map_or(0, |it| it.0) >= seen {
                return Ok(found);
            }
        }
        bail!(
            "{}/{folder} is missing revision {seen}, which it had a moment ago. See that the store \
             is well, and try again",
            self.repository.url()
        )
    }

    /// 0 if there is none.
    pub(crate) fn newest_revision(&self) -> Result<u64> {
        let mut newest = self.revisions()?.last().map_or(0, |it| it.0);
        loop {
            let [next, copy] = self.catalog_paths(newest + 1);
            if !self.repository.has(&next)? && !self.repository.has(&copy)? {
                return Ok(newest);
            }
            newest += 1;
        }
    }

    /// Reads each of the two files in turn, and gives its bytes too.
    pub(crate) fn copies_of(
        &self,
        revision: u64,
    ) -> impl Iterator<Item = Result<(Catalog, Bytes)>> {
        self.catalog_paths(revision).into_iter().map(move |path| {
            self.repository.read(&path, None, |bytes| {
                let catalog: Catalog = envelope::decode(self.repository.key(), bytes.clone())?;
                let is_here = catalog.volume == self.volume && catalog.revision == revision;
                match (catalog.is_sound(), is_here) {
                    (false, _) => Err(Fault::Damaged),
                    (true, false) => Err(Fault::Misplaced),
                    (true, true) => Ok((catalog, bytes)),
                }
            })
        })
    }

    /// An empty one, of revision 0, if the series is new.
    pub(crate) fn catalog(&self) -> Result<Catalog> {
        let mut newest = self.newest_revision()?;
        loop {
            self.repository.see(self.volume, newest);
            let outcome = match newest {
                0 if self.repository.list(&self.data_folder())?.is_empty() => {
                    Ok(Catalog { volume: self.volume.to_owned(), ..Catalog::default() })
                }
                0 => {
                    Err(self.repository.blame(&format!("{}/catalog", self.volume), Fault::Missing))
                }
                revision => self.either_copy(revision).map(|it| it.0),
            };
            let Err(error) = outcome else { return outcome };
            // Others may have gone on, and deleted that revision.
            let now = self.newest_revision()?;
            if now <= newest {
                return Err(error);
            }
            newest = now;
        }
    }

    fn either_copy(&self, revision: u64) -> Result<(Catalog, Bytes)> {
        let mut copies = self.copies_of(revision);
        match copies.next().expect("there are two") {
            Err(error) if BadFile::is_loss(&error) => {
                let copy = copies.next().expect("there are two");
                copy.map_err(|other| if other.is::<BadFile>() { error } else { other })
            }
            first => first,
        }
    }

    /// Applies `edit` to the newest catalog until it changes nothing. That a file was created proves
    /// too little: its revision may be one that has come and gone meanwhile.
    pub(crate) fn change(&self, edit: impl Fn(&mut Catalog) -> Result<()>) -> Result<Catalog> {
        for _ in 0..MOST_RACES {
            let before = self.catalog()?;
            let mut after = before.clone();
            edit(&mut after)?;
            if after == before {
                self.settle(before.revision)?;
                return Ok(before);
            }
            after.revision += 1;
            assert!(after.is_sound());
            let sealed = Bytes::from(envelope::encode(self.repository.key(), &after));
            let [path, copy] = self.catalog_paths(after.revision);
            if self.repository.create(&path, sealed.clone().into())? {
                ensure!(
                    !self.repository.create(&path, sealed.clone().into())?
                        || self.newest_revision()? > after.revision,
                    "{} ignores If-None-Match, so commands that run at once could lose backups there; \
                     use a store that has conditional writes",
                    self.repository.url()
                );
                self.repository.put(&copy, sealed.into())?;
                self.repository.see(self.volume, after.revision);
            }
        }
        bail!("other commands keep changing the backups of {}; try again", self.volume)
    }

    /// Writes the copy, if its writer was cut off or lost the store's reply. Deletes old revisions.
    fn settle(&self, newest: u64) -> Result<()> {
        let (revisions, [_, copy]) = (self.revisions()?, self.catalog_paths(newest));
        if revisions.last().is_some_and(|(revision, path)| *revision == newest && *path != copy) {
            match self.either_copy(newest) {
                Err(_) if self.newest_revision()? > newest => {}
                read => self.repository.put(&copy, read?.1.into())?,
            }
        }
        self.delete_revisions(&revisions, newest.saturating_sub(REVISIONS_KEPT))
    }

    /// In a full store, this leaves room for the next revisions.
    pub(crate) fn delete_all_old_revisions(&self) -> Result<()> {
        self.delete_revisions(&self.revisions()?, self.catalog()?.revision.saturating_sub(1))
    }

    /// Oldest first, so that each that is left has its successor.
    fn delete_revisions(&self, revisions: &[(u64, String)], up_to: u64) -> Result<()> {
        let mut old = revisions.iter().take_while(|it| it.0 <= up_to);
        old.try_for_each(|(_, path)| self.repository.delete(path))
    }
}
