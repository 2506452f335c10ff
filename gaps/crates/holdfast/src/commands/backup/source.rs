//! The volume that is backed up, and the snapshots that are taken of it for that.
//!
//! Invariant: before a snapshot is taken, those that earlier commands took and no backup needs are deleted.
//! So however commands fail, their snapshots neither pile up nor keep the next from being taken.
//! A snapshot is deleted only if its owner in the map, or the catalog's record of its id, says that a backup took it.

use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_backup::Origin;
use holdfast_manager::api::{Error, SnapshotInfo, SnapshotName, SnapshotState, VolumeInfo};
use holdfast_runtime::client::Client;
use holdfast_runtime::entropy;
use twox_hash::XxHash3_64;

use super::Settings;
use super::gateway::Gateway;
use crate::commands::images::if_found;

/// A command that has its snapshot connects to it, and its gateway reports that, within about this long.
const CONNECTS_WITHIN: Duration = Duration::from_secs(3);

/// A series has eight hexadecimal digits there.
pub const STREAM_TAG: &str = "stream";

/// How the owners begin of all snapshots that are taken for backups.
const OWNERS: &str = "backup.";

pub struct Source<'a> {
    pub gateway: &'a Gateway,
    pub client: Client,
    pub volume: VolumeInfo,
    pub settings: Settings,
    /// Tells this place from any other.
    tag: String,
    /// The snapshots that this place's catalog has named. Before release 4, nothing else shows whose one is.
    pub recorded: Vec<Origin>,
}

/// Takes one snapshot of them all for `then`, and deletes it again if either fails.
pub fn with_new_snapshots<T>(
    sources: &[&Source],
    then: impl FnOnce(Vec<SnapshotInfo>) -> Result<T>,
) -> Result<T> {
    let (first, others) = (sources[0], &sources[1..]);
    let name = match &*first.tag {
        STREAM_TAG => format!("backup-{STREAM_TAG}-{:016x}", entropy()),
        // Release 3 takes one with more digits for a stray.
        tag => format!("backup-{tag}-{:08x}", entropy() as u32),
    };
    let with = Vec::from_iter(others.iter().map(|it| it.volume.name.clone()));
    let can_own = sources.iter().filter(|it| it.volume.scheduled_with.is_some());
    let owners = can_own.map(|it| (it.volume.name.clone(), it.owner())).collect();
    let taken =
        first.client.create_snapshots(&first.name(&name), &with, owners, first.gateway.timeout);
    let checked = taken.and_then(|taken| {
        // Each fails if its name has passed to another volume.
        others.iter().try_for_each(|it| it.client.show(&it.volume.name).map(drop)).and(Ok(taken))
    });
    checked.map_err(Into::into).and_then(then).inspect_err(|_| {
        for name in sources.iter().map(|it| it.name(&name)) {
            warn_if_it_stays(&name, first.gateway.client.delete_snapshot(&name));
        }
    })
}

fn warn_if_it_stays(name: &SnapshotName, deleted: Result<(), Error>) {
    if let Err(error) = if_found(deleted) {
        eprintln!("warning: {name} has not been deleted: {error}");
    }
}

impl<'a> Source<'a> {
    pub fn new(gateway: &'a Gateway, volume: VolumeInfo, tag: &str) -> Result<Self> {
        let client = gateway.client.about(&volume);
        let settings = Settings::now(&client, &volume)?;
        Ok(Self { gateway, settings, client, volume, tag: tag.to_owned(), recorded: Vec::new() })
    }

    pub fn discard(&self, snapshot: &SnapshotInfo) {
        let name = self.name(&snapshot.name);
        warn_if_it_stays(&name, self.client.delete_snapshot_by_id(&name, snapshot.id));
    }

    /// Deletes those of them that were taken for backups. One that has a reader stays until a later backup.
    pub fn discard_own<'s>(&self, snapshots: impl Iterator<Item = &'s SnapshotInfo>) {
        snapshots.filter(|it| self.is_own(it) && !has_reader(it)).for_each(|it| self.discard(it));
    }

    fn name_digest(&self) -> String {
        format!("{:08x}", XxHash3_64::oneshot(self.volume.name.as_bytes()) as u32)
    }

    fn owner(&self) -> String {
        format!("{OWNERS}{}.{}", self.tag, self.name_digest())
    }

    /// Whether it was taken for a backup to this place, or to any place under an earlier name of the volume.
    fn is_own(&self, snapshot: &SnapshotInfo) -> bool {
        match &snapshot.owner {
            Some(owner) => {
                let fields = owner.strip_prefix(OWNERS).and_then(|it| it.split_once('.'));
                fields.is_some_and(|(tag, digest)| tag == self.tag || digest != self.name_digest())
            }
            None => self.recorded.iter().any(|it| self.is_origin(snapshot, it) && self.took(it)),
        }
    }

    /// Releases 2 and 3 recorded that only by putting the catalog's random tag in the snapshot's name.
    fn took(&self, origin: &Origin) -> bool {
        origin.is_own_snapshot().unwrap_or_else(|| {
            let id = origin.snapshot.strip_prefix(&format!("backup-{}-", self.tag));
            id.is_some_and(|it| [8, 16].contains(&it.len()) && u64::from_str_radix(it, 16).is_ok())
        })
    }

    /// No catalog lists the streams that are running, so only a reader shows that a snapshot is needed.
    pub fn discard_unread(&self) -> Result<()> {
        let mut unread = self.snapshots()?;
        unread.retain(|it| {
            it.owner == Some(self.owner()) && it.state != SnapshotState::Pending && !has_reader(it)
        });
        if !unread.is_empty() {
            std::thread::sleep(CONNECTS_WITHIN);
            self.discard_own(
                self.snapshots()?.iter().filter(|it| unread.iter().any(|old| old.id == it.id)),
            );
        }
        Ok(())
    }

    /// `read` is given its URI.
    pub fn while_exported<T>(
        &self,
        name: &SnapshotName,
        read: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        let client = &self.client;
        let before = client.show_snapshot(name)?;
        let export = client.ask_export(name)?;
        let outcome =
            client.await_export(name, &export, self.gateway.timeout).map(|uri| read(&uri));
        if (self.is_own(&before) || before.exports.iter().all(|it| it.id != export.id))
            && let Err(error) = if_found(match self.is_own(&before) {
                true => client.end_idle_export(name, &export),
                false => client.end_own_export(name, &export),
            })
        {
            eprintln!("warning: {error}; end the export with `holdfast volume detach {name}`");
        }
        outcome?
    }

    pub fn name(&self, snapshot: &str) -> SnapshotName {
        SnapshotName { volume: self.volume.name.clone(), name: snapshot.to_owned() }
    }

    pub fn cluster(&self) -> String {
        self.gateway.cluster.id.to_string()
    }

    pub fn snapshots(&self) -> Result<Vec<SnapshotInfo>> {
        Ok(self.client.list_snapshots(Some(&self.volume.name))?)
    }

    pub fn origin(&self, snapshot: SnapshotInfo) -> Result<Origin> {
        let name = self.name(&snapshot.name);
        ensure!(
            snapshot.state == SnapshotState::Ready,
            "{name} is not ready; see `holdfast status`"
        );
        Ok(Origin {
            cluster: self.cluster(),
            volume_id: self.volume.id.0,
            snapshot_id: snapshot.id,
            snapshot: snapshot.name,
            unix_time: snapshot.unix_time,
            size_bytes: snapshot.size_bytes,
            settings: serde_json::to_string(&self.settings)?,
        })
    }

    pub fn is_volume_of(&self, origin: &Origin) -> bool {
        origin.cluster == self.cluster() && origin.volume_id == self.volume.id.0
    }

    pub fn is_origin(&self, snapshot: &SnapshotInfo, origin: &Origin) -> bool {
        self.is_volume_of(origin)
            && snapshot.name == origin.snapshot
            && (snapshot.id, snapshot.unix_time) == (origin.snapshot_id, origin.unix_time)
    }

    pub fn has(&self, origin: &Origin) -> Result<bool> {
        let snapshot = if_found(self.client.show_snapshot(&self.name(&origin.snapshot)))?;
        // This fails if that was asked of another volume, which has taken the name.
        self.client.show(&self.volume.name)?;
        Ok(snapshot.is_some_and(|it| self.is_origin(&it, origin)))
    }
}

fn has_reader(snapshot: &SnapshotInfo) -> bool {
    snapshot.exports.iter().any(|it| it.clients > 0)
}
