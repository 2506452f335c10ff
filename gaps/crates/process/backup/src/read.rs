//! Restoring and verifying.
//!
//! Invariant: parts are taken newest first, so each byte of the disk is given once, with its last value.
//! Nothing is written, so a key that can only read the store is enough.

use std::fmt;
use std::thread::{self, Scope};

use anyhow::{Context, Result};
use bytes::Bytes;
use rangemap::RangeSet;
use twox_hash::XxHash3_128;

use crate::catalog::{Catalog, Writer};
use crate::part::{Index, Live, Part};
use crate::repository::BadFile;
use crate::{Backup, Piece, Series, parallel};

/// How far a restore has got.
pub struct Mark {
    backup: Writer,
    /// Stands for the list of parts, which a prune may change.
    order: u128,
    pub parts_done: u64,
    pub parts: u64,
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:032x}/{}", self.backup, self.order, self.parts_done)
    }
}

impl Backup {
    pub fn has_made(&self, mark: &str) -> bool {
        mark.starts_with(&format!("{}/", self.id))
    }
}

/// Describes a file that is lost. Any other error is no verdict.
pub(crate) fn judge(error: anyhow::Error) -> Result<String> {
    if BadFile::is_loss(&error) { Ok(error.to_string()) } else { Err(error) }
}

impl<'a> Series<'a> {
    /// Gives `write` the offset and data of all but the disk's zeros. `progress` is told how many parts
    /// are done, and of how many. If `prune` moves the data meanwhile, it starts again.
    pub fn restore(
        self,
        backup: &Backup,
        mut write: impl FnMut(u64, Bytes) -> Result<()>,
        progress: impl Fn(u64, u64),
    ) -> Result<()> {
        self.resume(backup, None, |pieces, mark| {
            progress(mark.parts_done, mark.parts);
            pieces.into_iter().try_for_each(|it| it.write_with(&mut write))
        })
    }

    /// Likewise, but `take` is given a part at a time, with a mark. Given the text of that as `from`, a later
    /// call passes over the parts up to there.
    pub fn resume(
        self,
        backup: &Backup,
        from: Option<&str>,
        mut take: impl FnMut(Vec<Piece>, Mark) -> Result<()>,
    ) -> Result<()> {
        let restored = self.despite_pruning(|catalog| {
            let chain = catalog.chain(backup.id).context("it has been pruned")?;
            let parts = self.parts_of_all(chain)?;
            let order =
                XxHash3_128::oneshot(&Vec::from_iter(chain.iter().flat_map(|it| it.manifest.1)));
            let mark = |parts_done| Mark {
                backup: backup.id,
                order,
                parts_done,
                parts: parts.len() as u64,
            };
            let passed = from
                .and_then(|text| {
                    text.rsplit('/').next()?.parse().ok().filter(|&it| mark(it).to_string() == text)
                })
                .unwrap_or(0);
            thread::scope(|scope| {
                let parts_in_use = self.live_ranges(scope, &parts, backup.origin.size_bytes);
                // An index that cannot be read leaves it unknown which older ranges are dead.
                let parts_left =
                    (0..).zip(parts_in_use).filter(|it| it.0 >= passed || it.1.is_err());
                let fetch = move |(number, (part, index, live)): (u64, (Part, _, _))| {
                    Ok((number, part.pieces(self, &index, live)?))
                };
                parallel::and_then(scope, parts_left.map(|(number, it)| Ok((number, it?))), fetch)
                    .try_for_each(|it| {
                        it.and_then(|(number, pieces)| take(pieces, mark(number + 1)))
                    })
            })
        });
        restored.with_context(|| format!("cannot restore {}@{}", self.volume, backup.name()))
    }

    /// Reads every byte that one backup, or each, depends on. Gives each with the files of those that
    /// are missing or damaged. `progress` is told the stored bytes that are done, and of how many.
    pub fn verify(
        self,
        only: Option<&Backup>,
        progress: impl Fn(u64, u64),
    ) -> Result<Vec<(Backup, Vec<String>)>> {
        self.despite_pruning(|catalog| {
            let backups = match only {
                Some(only) => catalog.chain(only.id).context("the backup has been pruned")?,
                None => &catalog.backups,
            };
            let total = backups.iter().map(|it| it.stored_bytes).fold(0, u64::saturating_add);
            let (mut verdicts, mut faults, mut done) = (Vec::new(), Vec::new(), 0);
            for backup in backups {
                if backup.is_full {
                    faults.clear();
                }
                faults.extend(self.faults_in(backup, |bytes| {
                    done += bytes;
                    progress(done, total);
                })?);
                if only.is_none_or(|it| it.id == backup.id) {
                    verdicts.push((backup.clone(), faults.clone()));
                }
            }
            let is_sound = verdicts.iter().all(|it| it.1.is_empty());
            anyhow::ensure!(
                is_sound || !self.was_pruned_since(catalog)?,
                "it was pruned meanwhile"
            );
            Ok(verdicts)
        })
    }

    /// Checks both of the catalog's files. The copy is absent while a change is made, or if it was cut off.
    pub fn verify_catalog(self) -> Result<()> {
        let revision = self.catalog()?.revision;
        for (read, is_copy) in self.copies_of(revision).zip([false, true]) {
            if let Err(error) = read
                && !(is_copy && BadFile::is_missing(&error))
                && revision > 0
                && self.newest_revision()? == revision
            {
                anyhow::bail!(
                    "{error}. Its twin is sound, and `holdfast backup prune` or `create` will write both anew"
                );
            }
        }
        Ok(())
    }

    /// Why no increment may build on that backup, if anything shows it without reading the data.
    pub fn flaw_as_a_base(self, backup: &Backup) -> Result<Option<String>> {
        if backup.is_suspect() {
            return Ok(Some("release 2 made the last, and may have left a hole in it".to_owned()));
        }
        let checked = self.despite_pruning(|catalog| {
            let chain =
                catalog.chain(backup.id).context("the last backup has been pruned; try again")?;
            let listed = self.repository.list(&self.data_folder())?;
            self.expect_parts(&self.parts_of_all(chain)?, &listed.into_iter().collect())
        });
        checked.err().map(judge).transpose()
    }

    pub(crate) fn faults_in(
        self,
        backup: &Backup,
        mut advance: impl FnMut(u64),
    ) -> Result<Vec<String>> {
        let parts = match self.parts_of(backup) {
            Ok(parts) => parts,
            Err(error) => return Ok(vec![judge(error)?]),
        };
        let check = |part: Part| {
            let fault = part.read_all(self, backup.origin.size_bytes).err();
            Ok((part, fault.map(judge).transpose()?))
        };
        thread::scope(|scope| {
            let mut faults = Vec::new();
            for checked in parallel::map(scope, parts, check) {
                let (part, fault) = checked?;
                advance(part.stored_bytes.into());
                faults.extend(fault);
            }
            Ok(faults)
        })
    }

    fn was_pruned_since(self, catalog: &Catalog) -> Result<bool> {
        Ok(!self.catalog()?.backups.starts_with(&catalog.backups))
    }

    /// A reader holds nothing back from `prune`, so it must not take that for damage.
    pub(crate) fn despite_pruning<T>(
        self,
        mut read: impl FnMut(&Catalog) -> Result<T>,
    ) -> Result<T> {
        loop {
            let catalog = self.catalog()?;
            let outcome = read(&catalog);
            if outcome.is_ok() || !self.was_pruned_since(&catalog)? {
                return outcome;
            }
        }
    }

    /// Newest first.
    pub(crate) fn parts_of_all(self, backups: &[Backup]) -> Result<Vec<Part>> {
        let lists: Result<Vec<_>> = thread::scope(|scope| {
            parallel::map(scope, backups.iter().rev(), move |it| self.parts_of(it)).collect()
        });
        Ok(lists?.concat())
    }

    /// Each part, with the ranges that no part before it has.
    pub(crate) fn live_ranges<'scope>(
        self,
        scope: &'scope Scope<'scope, '_>,
        parts: &'scope [Part],
        size_bytes: u64,
    ) -> impl Iterator<Item = Result<(Part, Index, Vec<Live>)>>
    where
        'a: 'scope,
    {
        let mut covered = RangeSet::new();
        let read = move |part: &Part| anyhow::Ok((*part, part.index(self, size_bytes)?));
        parallel::map(scope, parts, read).map(move |read| {
            let (part, index) = read?;
            let live = index.cover(&mut covered);
            Ok((part, index, live))
        })
    }
}
