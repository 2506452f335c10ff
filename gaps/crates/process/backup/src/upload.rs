//! Making a backup.
//!
//! Invariant: a backup enters the catalog only when all its files are durable, its parts leave no gap,
//! and it has been the unfinished one all along, so that nobody can have swept them away.

use std::ops::Range;
use std::thread;

use anyhow::{Result, ensure};

use crate::catalog::{Unfinished, Writer};
use crate::part::{self, Part};
use crate::repository::BadFile;
use crate::{Backup, Origin, Piece, Series, parallel};

pub struct Upload<'a> {
    series: Series<'a>,
    record: Unfinished,
    base: Option<Origin>,
}

impl<'a> Series<'a> {
    /// An increment's `base` must be the newest backup. Any unfinished backup is given up.
    pub fn begin(self, origin: Origin, base: Option<&Backup>) -> Result<Upload<'a>> {
        assert!(base.is_none_or(|it| it.origin.size_bytes <= origin.size_bytes));
        ensure!(
            !base.is_some_and(Backup::is_suspect),
            "no increment may build on release 2's backups"
        );
        let record = Unfinished { id: Writer::new(), origin, base: base.map(|it| it.id) };
        let before = self.catalog()?;
        self.change(|catalog| {
            // Were it put back after another had taken its place, two commands could take turns for ever.
            let is_as_seen = catalog.unfinished == before.unfinished
                && catalog.last_number == before.last_number
                && (base.is_none() || record.base == catalog.newest());
            ensure!(is_as_seen || catalog.unfinished.as_ref() == Some(&record), self.overtaken());
            catalog.unfinished = Some(record.clone());
            Ok(())
        })?;
        Ok(Upload { series: self, record, base: base.map(|it| it.origin.clone()) })
    }

    /// The backup that was cut off, or that another command is still making. Both may finish it.
    /// One that builds on release 2's backups is never finished.
    pub fn unfinished(self) -> Result<Option<Upload<'a>>> {
        let mut catalog = self.catalog()?;
        let Some(record) = catalog.unfinished else { return Ok(None) };
        let base = record.base.and(catalog.backups.pop());
        let is_safe = base.as_ref().is_none_or(|it| !it.is_suspect());
        Ok(is_safe.then(|| Upload { series: self, record, base: base.map(|it| it.origin) }))
    }

    fn overtaken(&self) -> String {
        format!(
            "another command has begun a backup of {}, or removed them all; try again",
            self.volume
        )
    }
}

impl Upload<'_> {
    pub fn origin(&self) -> &Origin {
        &self.record.origin
    }

    /// `None` for a full backup.
    pub fn base(&self) -> Option<&Origin> {
        self.base.as_ref()
    }

    /// `read_from` is told where to go on. It must give, in order, all that differs from the base from
    /// there to the end of the disk. Without a base, that is all but zeros.
    pub fn finish<I>(&self, read_from: impl FnOnce(u64) -> Result<I>) -> Result<Backup>
    where
        I: Iterator<Item = Result<Piece>>,
    {
        let (mut parts, reached) = self.saved_parts()?;
        let (series, record) = (self.series, &self.record);
        let batches = part::batches(reached, self.in_order(reached, read_from(reached)?));
        thread::scope(|scope| {
            parallel::and_then(scope, batches, |batch| Part::save(series, record.id, batch))
                .try_for_each(|part| part.map(|it| parts.push(it)))
        })?;

        let manifest = series.save_manifest(record.id, &parts);
        // The files of one that has been replaced may have been swept away.
        let is_replaced = || anyhow::Ok(series.catalog()?.unfinished.as_ref() != Some(record));
        ensure!(manifest.is_ok() || !is_replaced()?, series.overtaken());
        let manifest = manifest?;
        let (data_bytes, stored_bytes) = part::totals(&parts);
        let catalog = series.change(|catalog| {
            if catalog.chain(record.id).is_none() {
                ensure!(catalog.unfinished.take().as_ref() == Some(record), series.overtaken());
                catalog.last_number += 1;
                catalog.backups.push(Backup {
                    id: record.id,
                    number: catalog.last_number,
                    origin: record.origin.as_gapless(),
                    is_full: record.base.is_none(),
                    data_bytes,
                    stored_bytes,
                    manifest,
                });
            }
            Ok(())
        })?;
        Ok(catalog.backups.into_iter().find(|it| it.id == record.id).expect("the edit is done"))
    }

    fn in_order(
        &self,
        mut reached: u64,
        pieces: impl Iterator<Item = Result<Piece>>,
    ) -> impl Iterator<Item = Result<Piece>> {
        pieces.inspect(move |piece| {
            if let Ok(Range { start, end }) = piece.as_ref().map(Piece::range) {
                assert!(reached <= start && end <= self.record.origin.size_bytes);
                reached = end;
            }
        })
    }

    /// Reads all of the part, since only its name vouches for it. `None` if it is another backup's.
    fn span_of(&self, part: Part) -> Result<Option<Range<u64>>> {
        let index = part.read_all(self.series, self.record.origin.size_bytes)?;
        Ok(Some(self.record.id.bind(index.span))
            .filter(|it| it.end <= self.record.origin.size_bytes))
    }

    /// What earlier runs saved, as far as it goes without a gap, and where on the disk it ends.
    fn saved_parts(&self) -> Result<(Vec<Part>, u64)> {
        let Self { series, record, .. } = self;
        let files = series.repository.list(&series.folder_of(record.id))?;
        let whole = files.iter().filter_map(|(path, bytes)| {
            Part::from_path(record.id, path).filter(|it| u64::from(it.stored_bytes) == *bytes)
        });
        let mut found: Vec<_> = thread::scope(|scope| {
            let span = |part: Part| match self.span_of(part) {
                Err(error) if BadFile::is_loss(&error) => Ok(None),
                span => Ok(span?.map(|it| (it, part))),
            };
            parallel::map(scope, whole, span).filter_map(Result::transpose).collect::<Result<_>>()
        })?;
        found.sort_by_key(|(span, _)| span.start);
        let (mut parts, mut reached) = (Vec::new(), 0);
        for (span, part) in found {
            if span.start == reached {
                parts.push(part);
                reached = span.end;
            }
        }
        Ok((parts, reached))
    }
}
