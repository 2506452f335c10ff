//! The steps of `holdfast backup create`.
//!
//! Invariant: an increment is made only against the very snapshot that the newest backup is a copy of.
//! Names can pass to other snapshots, so each is checked by its id once the connections are open.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use holdfast_backup::disk::{Pipeline, Reader, lost_range};
use holdfast_backup::{Backup, Key, Origin, Repository, Upload, stream};
use holdfast_manager::api::{SnapshotInfo, VolumeInfo};
use holdfast_nbd::{BASE_ALLOCATION, DIRTY_BITMAP};

use super::gateway::{Gateway, connect, read_whole};
use super::source::{STREAM_TAG, Source};
use super::{Named, Settings, folders, progress};
use crate::listing::binary_stdout;
use crate::units::format_size;

#[derive(Clone, Copy)]
pub enum Order<'a> {
    Now,
    Snapshot(&'a str),
    /// As the volume is now, unless this period has had its backup. The function says when the period ends.
    Scheduled(&'a dyn Fn() -> u64),
}

pub fn run(
    repository: &Repository,
    gateway: &Gateway,
    volume: &VolumeInfo,
    order: Order,
    mut full: bool,
) -> Result<Backup> {
    let series = repository.series(&volume.name)?;
    let source = Source::new(gateway, volume.clone(), &series.tag()?)?;
    folders::record(repository, &source.client, volume)?;
    let chosen = match order {
        Order::Snapshot(name) => Some(source.client.show_snapshot(&source.name(name))?),
        Order::Now | Order::Scheduled(_) => None,
    };
    let period_end = || if let Order::Scheduled(end) = order { Some(end()) } else { None };

    // An unfinished backup, and the range that its snapshot has lost. It stays until a new snapshot has that.
    let mut stuck = None;
    if let Some(upload) = series.unfinished()?
        && chosen.as_ref().is_none_or(|it| source.is_origin(it, upload.origin()))
        && !(full && upload.base().is_some())
        && source.can_feed(&upload)?
    {
        eprintln!("Resuming the backup of {}", source.name(&upload.origin().snapshot));
        match source.copy(&upload) {
            outcome if chosen.is_some() => return outcome,
            Ok(_) => full = false,
            Err(error) => stuck = Some((upload, lost_range(&error).ok_or(error)?)),
        }
    }

    // These are listed first, so one that another command has backed up meanwhile is seen to be needed.
    let snapshots = source.snapshots()?;
    let newest = series.backups()?.pop();
    if let Some(newest) = &newest {
        source.check_successor(&newest.origin, chosen.as_ref())?;
        if !full && source.is_volume_of(&newest.origin) {
            if let Some(flaw) = series.flaw_as_a_base(newest)? {
                eprintln!("This backup of {} is full, because {flaw}", volume.name);
                full = true;
            } else if chosen.as_ref().is_some_and(|it| source.is_origin(it, &newest.origin))
                || period_end().is_some_and(|it| newest.origin.period_end() == Some(it))
            {
                let snapshot = source.name(&newest.origin.snapshot);
                eprintln!("{snapshot} is already backed up as {}@{}", volume.name, newest.name());
                source.discard_before(&newest.origin, &snapshots);
                return Ok(newest.clone());
            }
        }
    }
    let is_needed = |it: &SnapshotInfo| {
        chosen.as_ref().is_some_and(|chosen| chosen.id == it.id)
            || stuck.as_ref().is_some_and(|(upload, _)| source.is_origin(it, upload.origin()))
            || newest.as_ref().is_some_and(|newest| source.is_origin(it, &newest.origin))
    };
    source.discard_own(snapshots.iter().filter(|it| !is_needed(it)));

    let begin = |snapshot: SnapshotInfo| {
        if let Some((_, lost)) = stuck {
            source.check_is_rewritten(&snapshot, lost)?;
        }
        let base = match newest.filter(|it| !full && it.origin.size_bytes <= snapshot.size_bytes) {
            Some(newest) if !source.has(&newest.origin)? => {
                eprintln!(
                    "{} lacks the snapshot of its last backup, so this one is full",
                    volume.name
                );
                None
            }
            newest => newest,
        };
        series.begin(source.origin(snapshot)?.with_period_end(period_end()), base.as_ref())
    };
    source.copy(&match chosen {
        Some(snapshot) => begin(snapshot)?,
        None => source.with_new_snapshot(begin)?,
    })
}

/// To standard output. Nothing can build on such a backup, so the snapshot that was taken for it goes.
pub fn send(key: Option<&Key>, gateway: &Gateway, named: &Named) -> Result<()> {
    let out = binary_stdout()?;
    let source = Source::new(gateway, gateway.client.show(&named.volume)?, STREAM_TAG)?;
    let send = |snapshot: SnapshotInfo| {
        let (name, origin) = (source.name(&snapshot.name), source.origin(snapshot)?);
        source.while_exported(&name, |uri| {
            let (_, pieces) = read_whole(uri, format!("backing up {name}"), gateway.timeout)?;
            ensure!(source.has(&origin)?, "{name} has been deleted");
            stream::send(out, key, (&named.volume, origin), pieces)
        })
    };
    let sent = match &named.name {
        Some(name) => send(source.client.show_snapshot(&source.name(name))?)?,
        None => {
            source.discard_unread()?;
            source.with_new_snapshot(|it| send(it.clone()).inspect(|_| source.discard(&it.name)))?
        }
    };
    eprintln!("Backed up {}: {} in all", named.volume, format_size(sent));
    Ok(())
}

impl Source<'_> {
    fn can_feed(&self, upload: &Upload) -> Result<bool> {
        Ok(self.has(upload.origin())? && upload.base().map_or(Ok(true), |it| self.has(it))?)
    }

    fn check_is_rewritten(
        &self,
        snapshot: &SnapshotInfo,
        Range { start, end }: Range<u64>,
    ) -> Result<()> {
        self.while_exported(&self.name(&snapshot.name), |uri| {
            let mut disk = connect(uri, BASE_ALLOCATION, self.gateway.timeout)?;
            let read = disk.read(start, (end - start) as u32);
            disk.disconnect();
            read.map(drop).with_context(|| {
                format!(
                    "{} cannot be backed up while it cannot be read between bytes {start} and {end} (see `holdfast status`)",
                    self.volume.name
                )
            })
        })
    }

    /// The new backup will be the one that a restore takes, and will push older ones out.
    fn check_successor(&self, newest: &Origin, chosen: Option<&SnapshotInfo>) -> Result<()> {
        let (name, owner) = (&self.volume.name, Settings::of(newest)?);
        if !self.is_volume_of(newest) {
            ensure!(
                owner.project == self.settings.project
                    && !owner.is_of_a_namesake(newest, &self.cluster(), &self.settings.project_id),
                "the backups there are of an earlier {name}, in project {}. Use another folder or \
                 prefix, or remove them with `holdfast backup prune {name} --keep-none`",
                owner.project_id.as_ref().unwrap_or(&owner.project)
            );
        } else if let Some(chosen) = chosen {
            ensure!(
                chosen.unix_time >= newest.unix_time
                    && !(self.snapshots()?.iter().skip_while(|it| it.id != chosen.id))
                        .skip(1)
                        .any(|it| self.is_origin(it, newest)),
                "{name}@{} is older than the newest backup there; use another folder or prefix",
                chosen.name
            );
        }
        Ok(())
    }

    fn copy(&self, upload: &Upload) -> Result<Backup> {
        let timeout = self.gateway.timeout;
        let name = self.name(&upload.origin().snapshot);
        let reader = |uri: &str, start| {
            let connect = |context: &str| connect(uri, context, timeout);
            let (data, allocation) = (connect(BASE_ALLOCATION)?, connect(BASE_ALLOCATION)?);
            let changes =
                upload.base().map(|it| connect(&format!("{DIRTY_BITMAP}{}", it.snapshot)));
            let changes = changes.transpose()?;
            ensure!(self.can_feed(upload)?, "a snapshot that it needs has been deleted");
            ensure!(
                changes.as_ref().is_none_or(|it| it.info().can_block_status),
                "the gateway cannot compare it with the last backup's snapshot; use --full"
            );
            let (size, progress) = (data.info().size, progress(format!("backing up {name}")));
            ensure!(size == upload.origin().size_bytes, "the gateway shows it with another size");
            let data = Pipeline::new(data, timeout);
            Ok(Reader::new(data, allocation, changes, start, move |at| progress(at, size)))
        };
        let copied = self.while_exported(&name, |uri| upload.finish(|start| reader(uri, start)));
        let backup = copied.with_context(|| {
            format!("the backup of {name} has stopped (repeat the command to resume it, or delete that snapshot to start afresh)")
        })?;
        eprintln!(
            "Backed up {}@{}: {} {}, stored in {}",
            name.volume,
            backup.name(),
            format_size(backup.data_bytes),
            if backup.is_full { "in all" } else { "changed" },
            format_size(backup.stored_bytes),
        );
        match self.snapshots() {
            Ok(snapshots) => self.discard_before(&backup.origin, &snapshots),
            Err(error) => eprintln!(
                "warning: an earlier backup's snapshot stays until the next backup: {error}"
            ),
        }
        Ok(backup)
    }

    /// A later one may be another command's.
    fn discard_before(&self, origin: &Origin, snapshots: &[SnapshotInfo]) {
        let own = snapshots.iter().position(|it| self.is_origin(it, origin)).unwrap_or(0);
        self.discard_own(snapshots[..own].iter());
    }
}
