//! The steps of `holdfast backup create`.
//!
//! Invariant: an increment is made only against the very snapshot that the newest backup is a copy of.
//! Names can pass to other snapshots, so each is checked by its id once the connections are open.

use anyhow::{Context, Result, ensure};
use holdfast_backup::disk::{Pipeline, Reader};
use holdfast_backup::{Backup, Key, Origin, Repository, Upload, stream};
use holdfast_manager::api::{SnapshotInfo, SnapshotName, SnapshotState, VolumeInfo};
use holdfast_nbd::{BASE_ALLOCATION, DIRTY_BITMAP};
use holdfast_runtime::client::Client;
use holdfast_runtime::entropy;

use super::gateway::{Gateway, connect, read_whole};
use super::{Named, Settings, progress};
use crate::commands::images::if_found;
use crate::listing::binary_stdout;
use crate::units::format_size;

struct Source<'a> {
    gateway: &'a Gateway,
    client: Client,
    volume: VolumeInfo,
    /// How the names begin of the snapshots that are taken for backups to this place.
    prefix: String,
}

pub fn run(
    repository: &Repository,
    gateway: &Gateway,
    named: &Named,
    mut full: bool,
) -> Result<Backup> {
    let volume = gateway.client.show(&named.volume)?;
    let series = repository.series(&named.volume)?;
    let (client, prefix) = (gateway.client.about(&volume), format!("backup-{}-", series.tag()?));
    let source = Source { gateway, client, volume, prefix };
    let chosen =
        named.name.as_ref().map(|it| source.client.show_snapshot(&source.name(it))).transpose()?;

    if let Some(upload) = series.unfinished()?
        && chosen.as_ref().is_none_or(|it| source.is_origin(it, upload.origin()))
        && !(full && upload.base().is_some())
        && source.can_feed(&upload)?
    {
        eprintln!("Resuming the backup of {}", source.name(&upload.origin().snapshot));
        let backup = source.copy(upload)?;
        if chosen.is_some() {
            return Ok(backup);
        }
        full = false;
    }

    let newest = series.backups()?.pop();
    if let Some(newest) = &newest {
        if !full && chosen.as_ref().is_some_and(|it| source.is_origin(it, &newest.origin)) {
            eprintln!("That snapshot is already backed up as {}@{}", named.volume, newest.name());
            return Ok(newest.clone());
        }
        source.check_successor(&newest.origin, chosen.as_ref())?;
    }
    let snapshot = chosen.map_or_else(|| source.take_snapshot(), Ok)?;
    let base = match newest.filter(|it| !full && it.origin.size_bytes <= snapshot.size_bytes) {
        Some(newest) if !source.has(&newest.origin)? => {
            eprintln!(
                "{} lacks the snapshot of its last backup, so this one is full",
                named.volume
            );
            None
        }
        newest => newest,
    };
    source.copy(series.begin(source.origin(snapshot)?, base.as_ref())?)
}

/// To standard output. Nothing can build on such a backup, so the snapshot that was taken for it goes.
pub fn send(key: Option<&Key>, gateway: &Gateway, named: &Named) -> Result<()> {
    let (out, volume) = (binary_stdout()?, gateway.client.show(&named.volume)?);
    let (client, prefix) = (gateway.client.about(&volume), "backup-stream-".to_owned());
    let source = Source { gateway, client, volume, prefix };
    let snapshot = match &named.name {
        Some(name) => source.client.show_snapshot(&source.name(name))?,
        None => source.take_snapshot()?,
    };
    let (name, origin) = (source.name(&snapshot.name), source.origin(snapshot)?);
    let sent = source.while_exported(&name, |uri| {
        let (_, pieces) = read_whole(uri, format!("backing up {name}"), gateway.timeout)?;
        ensure!(source.has(&origin)?, "{name} has been deleted");
        stream::send(out, key, (&named.volume, origin), pieces)
    });
    if named.name.is_none()
        && let Err(error) = if_found(source.client.delete_snapshot(&name))
    {
        eprintln!("warning: {error}; run `holdfast snapshot delete {name}`");
    }
    eprintln!("Backed up {}: {} in all", named.volume, format_size(sent?));
    Ok(())
}

impl Source<'_> {
    fn take_snapshot(&self) -> Result<SnapshotInfo> {
        let name = self.name(&format!("{}{:08x}", self.prefix, entropy() as u32));
        Ok(self.client.create_snapshot(&name, self.gateway.timeout)?)
    }

    /// `read` is given its URI.
    fn while_exported<T>(
        &self,
        name: &SnapshotName,
        read: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        let client = &self.client;
        let exports_before = client.show_snapshot(name)?.exports;
        let export = client.ask_export(name)?;
        let outcome =
            client.await_export(name, &export, self.gateway.timeout).map(|uri| read(&uri));
        if (name.name.starts_with(&self.prefix)
            || exports_before.iter().all(|it| it.id != export.id))
            && let Err(error) = if_found(client.end_idle_export(name, &export))
        {
            eprintln!("warning: {error}; end the export with `holdfast volume detach {name}`");
        }
        outcome?
    }

    fn name(&self, snapshot: &str) -> SnapshotName {
        SnapshotName { volume: self.volume.name.clone(), name: snapshot.to_owned() }
    }

    fn cluster(&self) -> String {
        self.gateway.cluster.id.to_string()
    }

    fn snapshots(&self) -> Result<Vec<SnapshotInfo>> {
        Ok(self.client.list_snapshots(Some(&self.volume.name))?)
    }

    fn origin(&self, snapshot: SnapshotInfo) -> Result<Origin> {
        let name = self.name(&snapshot.name);
        ensure!(
            snapshot.state == SnapshotState::Ready,
            "{name} is not ready; see `holdfast status`"
        );
        let VolumeInfo { id, cache, limits, project, labels, serial, .. } = self.volume.clone();
        Ok(Origin {
            cluster: self.cluster(),
            volume_id: id.0,
            snapshot_id: snapshot.id,
            snapshot: snapshot.name,
            unix_time: snapshot.unix_time,
            size_bytes: snapshot.size_bytes,
            settings: serde_json::to_string(&Settings { cache, limits, project, labels, serial })?,
        })
    }

    fn is_volume_of(&self, origin: &Origin) -> bool {
        origin.cluster == self.cluster() && origin.volume_id == self.volume.id.0
    }

    fn is_origin(&self, snapshot: &SnapshotInfo, origin: &Origin) -> bool {
        self.is_volume_of(origin)
            && snapshot.name == origin.snapshot
            && (snapshot.id, snapshot.unix_time) == (origin.snapshot_id, origin.unix_time)
    }

    fn has(&self, origin: &Origin) -> Result<bool> {
        let snapshot = if_found(self.client.show_snapshot(&self.name(&origin.snapshot)))?;
        // This fails if that was asked of another volume, which has taken the name.
        self.client.show(&self.volume.name)?;
        Ok(snapshot.is_some_and(|it| self.is_origin(&it, origin)))
    }

    fn can_feed(&self, upload: &Upload) -> Result<bool> {
        Ok(self.has(upload.origin())? && upload.base().map_or(Ok(true), |it| self.has(it))?)
    }

    /// The new backup will be the one that a restore takes, and will push older ones out.
    fn check_successor(&self, newest: &Origin, chosen: Option<&SnapshotInfo>) -> Result<()> {
        let (name, owner) = (&self.volume.name, Settings::of(newest)?.project);
        if !self.is_volume_of(newest) {
            ensure!(
                owner == self.volume.project,
                "the backups there are of an earlier {name}, in project {owner}. Use another folder or \
                 prefix, or remove them with `holdfast backup prune {name} --keep-none`"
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

    fn copy(&self, upload: Upload) -> Result<Backup> {
        let timeout = self.gateway.timeout;
        let name = self.name(&upload.origin().snapshot);
        let reader = |uri: &str, start| {
            let connect = |context: &str| connect(uri, context, timeout);
            let (data, allocation) = (connect(BASE_ALLOCATION)?, connect(BASE_ALLOCATION)?);
            let changes =
                upload.base().map(|it| connect(&format!("{DIRTY_BITMAP}{}", it.snapshot)));
            let changes = changes.transpose()?;
            ensure!(self.can_feed(&upload)?, "a snapshot that it needs has been deleted");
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
        if let Err(error) = self.delete_snapshots_before(&backup.origin) {
            eprintln!("warning: an earlier backup's snapshot stays until the next backup: {error}");
        }
        Ok(backup)
    }

    /// Only those that were taken for backups to this place. A later one may be another command's.
    fn delete_snapshots_before(&self, origin: &Origin) -> Result<()> {
        let snapshots = self.snapshots()?;
        let own = snapshots.iter().position(|it| self.is_origin(it, origin)).unwrap_or(0);
        for old in snapshots[..own].iter().filter(|it| it.name.starts_with(&self.prefix)) {
            if_found(self.client.delete_snapshot(&self.name(&old.name)))?;
        }
        Ok(())
    }
}
