//! The volume that is backed up, and the snapshots that are taken of it for that.
//!
//! Invariant: before a snapshot is taken, those that earlier commands took and no backup needs are deleted.
//! So however commands fail, their snapshots neither pile up nor keep the next from being taken.

use std::time::Duration;

use anyhow::{Result, ensure};
use holdfast_backup::Origin;
use holdfast_manager::api::{SnapshotInfo, SnapshotName, SnapshotState, VolumeInfo};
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

pub struct Source<'a> {
    pub gateway: &'a Gateway,
    pub client: Client,
    pub volume: VolumeInfo,
    pub settings: Settings,
    /// How the names begin of the snapshots that are taken for backups to this place.
    prefix: String,
}

impl<'a> Source<'a> {
    pub fn new(gateway: &'a Gateway, volume: VolumeInfo, tag: &str) -> Result<Self> {
        let (client, prefix) = (gateway.client.about(&volume), format!("backup-{tag}-"));
        Ok(Self { gateway, settings: Settings::now(&client, &volume)?, client, volume, prefix })
    }

    /// Takes a snapshot for `then`, and deletes it again if either fails.
    pub fn with_new_snapshot<T>(&self, then: impl FnOnce(SnapshotInfo) -> Result<T>) -> Result<T> {
        let name = format!("{}{}{:08x}", self.prefix, self.name_digest(), entropy() as u32);
        let taken = self.client.create_snapshot(&self.name(&name), self.gateway.timeout);
        taken.map_err(Into::into).and_then(then).inspect_err(|_| self.discard(&name))
    }

    pub fn discard(&self, snapshot: &str) {
        let name = self.name(snapshot);
        if let Err(error) = if_found(self.client.delete_snapshot(&name)) {
            eprintln!("warning: {name} stays until the next backup: {error}");
        }
    }

    /// Deletes those of them that were taken for backups. One that has a reader stays until a later backup.
    pub fn discard_own<'s>(&self, snapshots: impl Iterator<Item = &'s SnapshotInfo>) {
        for old in snapshots.filter(|it| self.is_for_backups(&it.name) && !has_reader(it)) {
            self.discard(&old.name);
        }
    }

    fn name_digest(&self) -> String {
        format!("{:08x}", XxHash3_64::oneshot(self.volume.name.as_bytes()) as u32)
    }

    /// Whether it was taken for a backup to this place, or to any place under an earlier name of the volume.
    fn is_for_backups(&self, snapshot: &str) -> bool {
        let is_hex =
            |it: &str, digits| it.len() == digits && it.bytes().all(|it| it.is_ascii_hexdigit());
        let fields = snapshot.strip_prefix("backup-").and_then(|it| it.split_once('-'));
        let Some((tag, id)) = fields else { return false };
        match snapshot.starts_with(&self.prefix) {
            // People choose such names too, with a date for the digits.
            true if tag == STREAM_TAG => is_hex(id, 16) && id.starts_with(&self.name_digest()),
            // Release 2's have no digest.
            true => is_hex(id, 16) || is_hex(id, 8),
            false => is_hex(tag, 8) && is_hex(id, 16) && !id.starts_with(&self.name_digest()),
        }
    }

    /// No catalog lists the streams that are running, so only a reader shows that a snapshot is needed.
    pub fn discard_unread(&self) -> Result<()> {
        let mut unread = self.snapshots()?;
        unread.retain(|it| {
            it.name.starts_with(&self.prefix)
                && it.state != SnapshotState::Pending
                && !has_reader(it)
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
        let exports_before = client.show_snapshot(name)?.exports;
        let export = client.ask_export(name)?;
        let outcome =
            client.await_export(name, &export, self.gateway.timeout).map(|uri| read(&uri));
        if (self.is_for_backups(&name.name) || exports_before.iter().all(|it| it.id != export.id))
            && let Err(error) = if_found(match self.is_for_backups(&name.name) {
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
