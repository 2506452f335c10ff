//! The client's operations on snapshots and clones.
//!
//! Invariant: success means that the effect was seen, and a volume that had to be attached or
//! detached for the purpose is left as it was found.

use std::time::Duration;

use holdfast_manager::api::{
    Error, ErrorKind, ExportInfo, Listing, NewClone, NewJob, Owners, SnapshotInfo, SnapshotName,
    SnapshotState, VolumeInfo, VolumeState,
};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::IgnoredAny;

use super::Client;
use super::attachments::SETTLE;
use super::{Call, Deletion, listing_path, volume_path};
use crate::api::bodies::{Export, NewSnapshot, Rollback};
use crate::entropy;

impl Client {
    /// Waits until the snapshot is ready.
    pub fn create_snapshot(
        &self,
        new: &SnapshotName,
        timeout: Duration,
    ) -> Result<SnapshotInfo, Error> {
        Ok(self.create_snapshots(new, &[], Owners::new(), timeout)?.remove(0))
    }

    /// Likewise, together with snapshots of that name of the other volumes. If one fails, all are deleted.
    pub fn create_snapshots(
        &self,
        new: &SnapshotName,
        with: &[String],
        owners: Owners,
        timeout: Duration,
    ) -> Result<Vec<SnapshotInfo>, Error> {
        let body = NewSnapshot {
            name: new.name.clone(),
            with: with.into(),
            owners,
            token: Some(entropy()),
        };
        let mut asked = Some(self.add(&Call::post(volume_path(&new.volume, "/snapshots"), &body))?);
        let of = |volume: &String| SnapshotName { volume: volume.clone(), ..new.clone() };
        let names = Vec::from_iter([&new.volume].into_iter().chain(with).map(of));
        let is_over = |now: &SnapshotInfo| now.state != SnapshotState::Pending;
        let outcome = |name| {
            let first = asked.take().map_or_else(|| self.show_snapshot(name), Ok)?;
            let snapshot = self.poll(first, timeout, |_| self.show_snapshot(name), is_over)?;
            is_over(&snapshot).then_some(snapshot).ok_or_else(|| {
                ErrorKind::Unavailable.because(format!(
                    "{name} is still waiting for the volume's gateway or one of its groups, and will be \
                     taken when they answer; see `holdfast status`, or give it up with `holdfast \
                     snapshot delete {name}`"
                ))
            })
        };
        let snapshots = names.iter().map(outcome).collect::<Result<Vec<_>, _>>()?;
        if let Some(failed) = snapshots.iter().find(|it| it.state == SnapshotState::Failed) {
            names.iter().try_for_each(|name| self.delete_snapshot(name))?;
            return Err(ErrorKind::Conflict.because(format!(
                "no snapshot was kept, because {} missed the instant: its gateway was restarted or cut \
                 off, or a volume left it. Try again",
                failed.volume
            )));
        }
        Ok(snapshots)
    }

    pub fn show_snapshot(&self, snapshot: &SnapshotName) -> Result<SnapshotInfo, Error> {
        self.call(&Call::get(path(snapshot, "")))
    }

    pub fn list_snapshots(&self, volume: Option<&str>) -> Result<Vec<SnapshotInfo>, Error> {
        match volume {
            Some(volume) => self.call(&Call::get(volume_path(volume, "/snapshots"))),
            None => Ok(self
                .all_snapshots(&Listing::default())
                .collect::<Result<Vec<_>, _>>()?
                .into_iter()
                .flatten()
                .collect()),
        }
    }

    /// Those of the chosen volumes, a page at a time.
    pub fn all_snapshots(
        &self,
        listing: &Listing,
    ) -> impl Iterator<Item = Result<Vec<SnapshotInfo>, Error>> {
        self.pages(
            listing_path("snapshots", listing),
            listing.after.clone(),
            |snapshot: &SnapshotInfo| &snapshot.volume,
        )
    }

    /// Its exports end, and its space comes back afterwards.
    pub fn delete_snapshot(&self, snapshot: &SnapshotName) -> Result<(), Error> {
        let looking = self.looking()?;
        looking.delete_snapshot_by_id(snapshot, self.show_snapshot(snapshot)?.id)
    }

    /// It spares a later snapshot of that name.
    pub fn delete_snapshot_by_id(&self, snapshot: &SnapshotName, id: u64) -> Result<(), Error> {
        self.change(&Call::delete(path(snapshot, &format!("?id={id}")))).map(|IgnoredAny| ())
    }

    /// A volume that is attached but has no client is detached meanwhile. With `force`, any is, and
    /// stays so: its guest must not carry on with a disk that has gone back in time.
    pub fn rollback(
        &self,
        to: &SnapshotName,
        Deletion { force, purge, .. }: Deletion,
        timeout: Duration,
    ) -> Result<VolumeInfo, Error> {
        let (looking, id) = (self.looking()?, self.show_snapshot(to)?.id);
        let before = self.show(&to.volume)?;
        let (token, same) = (entropy(), self.about(&before));
        let job = |force| NewJob::Rollback { snapshot: to.name.clone(), id, token, purge, force };
        // A protected one is refused at once, so that nobody stops its guest in vain.
        match before.gateway.clone().filter(|_| !before.protected) {
            Some(_) if force => {
                looking.begin_job(&before.name, &job(true)).and_then(|_| same.show(&to.volume))
            }
            Some(gateway) => {
                looking.run_job(before, &job(false), timeout)?;
                Ok(same.await_guests(same.show(&to.volume)?, &gateway, timeout)?.volume)
            }
            None => {
                let rollback = Rollback { id: Some(id), token: Some(token), purge };
                looking.change(&Call::post(path(to, "/rollback"), &rollback))
            }
        }
    }

    pub fn clone_snapshot(&self, of: &SnapshotName, new: NewClone) -> Result<VolumeInfo, Error> {
        let new = NewClone { token: Some(entropy()), ..new };
        self.add(&Call::post(path(of, "/clone"), &new))
    }

    /// Waits, however long the copying takes, as long as the volume's gateway keeps answering. A
    /// detached clone is attached here meanwhile.
    pub fn flatten(&self, name: &str, timeout: Duration) -> Result<VolumeInfo, Error> {
        let before = self.show(name)?;
        let same = self.about(&before);
        let job = same.begin_job(name, &NewJob::Flatten { gateway: self.gateway.clone() })?;
        let mut volume = same.show(name)?;
        while volume.flattening {
            // With no time at all it would never look again.
            let patience = timeout.max(Duration::from_secs(1));
            volume = same.watch(volume, patience, |now| !now.flattening)?;
            if volume.flattening && volume.state != VolumeState::Serving {
                return Err(ErrorKind::Unavailable.because(format!(
                    "{name} is not being served, and its flattening will go on when it is; see \
                     `holdfast volume show {name}`"
                )));
            }
        }
        if before.gateway.is_none() {
            self.watch_job(job, timeout, |_| {})?;
            volume =
                same.watch(same.show(name)?, timeout, |now| now.state != VolumeState::Detaching)?;
        }
        volume.parents.is_empty().then_some(volume).ok_or_else(|| {
            ErrorKind::Conflict.because(format!(
                "the flattening of {name} has been called off, so it still needs its parents"
            ))
        })
    }

    pub fn cancel_flatten(&self, name: &str) -> Result<VolumeInfo, Error> {
        self.change(&Call::delete(volume_path(name, "/flatten")))
    }

    /// Where the snapshot can be read, once it can, on this machine's gateway.
    pub fn export(&self, snapshot: &SnapshotName, timeout: Duration) -> Result<String, Error> {
        self.await_export(snapshot, &self.ask_export(snapshot)?, timeout)
    }

    /// Returns once etcd has the export, without waiting for the gateway.
    pub fn ask_export(&self, snapshot: &SnapshotName) -> Result<ExportInfo, Error> {
        let export = Export { gateway: self.gateway.clone() };
        let asked: SnapshotInfo = self.add(&Call::post(path(snapshot, "/export"), &export))?;
        let is_wanted =
            |it: &ExportInfo| export.gateway.as_ref().is_none_or(|wanted| *wanted == it.gateway);
        asked.exports.into_iter().find(is_wanted).ok_or_else(|| export_has_ended(snapshot))
    }

    /// Tries once to keep a copy that made the export from ending it. A guest can start without that.
    pub fn share_export(&self, snapshot: &SnapshotName) {
        let export = Export { gateway: self.gateway.clone() };
        drop(self.change_once::<SnapshotInfo>(&Call::post(path(snapshot, "/export"), &export)));
    }

    /// Gives its URI.
    pub fn await_export(
        &self,
        snapshot: &SnapshotName,
        export: &ExportInfo,
        timeout: Duration,
    ) -> Result<String, Error> {
        match self.watch_export(snapshot, export, timeout, |it| it.serving)? {
            Some(export) if export.serving => Ok(self.uri_from_here(export.uri)),
            Some(_) => Err(ErrorKind::Unavailable.because(format!(
                "the gateway that is to serve {snapshot} does not answer; start it"
            ))),
            None => Err(export_has_ended(snapshot)),
        }
    }

    /// As [`Self::end_idle_export`]. It also stays if another has asked for it, whose guest need not be connected.
    pub fn end_own_export(
        &self,
        snapshot: &SnapshotName,
        export: &ExportInfo,
    ) -> Result<bool, Error> {
        let now = self.watch_export(snapshot, export, SETTLE, |it| it.shared || it.clients == 0)?;
        Ok(!now.is_some_and(|it| it.shared) && self.end_idle_export(snapshot, export)?)
    }

    /// Whether it has ended. It stays if it has a reader.
    pub fn end_idle_export(
        &self,
        snapshot: &SnapshotName,
        export: &ExportInfo,
    ) -> Result<bool, Error> {
        let now = self.watch_export(snapshot, export, SETTLE, |it| it.clients == 0)?;
        if now.is_some_and(|it| it.clients > 0) {
            return Ok(false);
        }
        self.change(&Call::delete(path(snapshot, &format!("/export?id={}", export.id))))
            .map(|IgnoredAny| true)
    }

    /// `None` once it has ended.
    fn watch_export(
        &self,
        snapshot: &SnapshotName,
        export: &ExportInfo,
        timeout: Duration,
        done: impl Fn(&ExportInfo) -> bool,
    ) -> Result<Option<ExportInfo>, Error> {
        let look =
            || Ok(self.show_snapshot(snapshot)?.exports.into_iter().find(|it| it.id == export.id));
        self.poll(look()?, timeout, |_| look(), |now| now.as_ref().is_none_or(&done))
    }

    /// Whether the managers say that this host's gateway does not export it.
    pub fn lacks_export(&self, snapshot: &SnapshotName) -> bool {
        self.gateway.as_ref().is_some_and(|here| {
            let shown = self.show_snapshot(snapshot);
            shown.is_ok_and(|shown| shown.exports.iter().all(|it| it.gateway != *here))
        })
    }

    pub fn unexport(&self, snapshot: &SnapshotName) -> Result<SnapshotInfo, Error> {
        self.change(&Call::delete(path(snapshot, "/export")))
    }
}

fn export_has_ended(snapshot: &SnapshotName) -> Error {
    ErrorKind::Conflict
        .because(format!("the export of {snapshot} has been ended meanwhile; try again"))
}

fn path(snapshot: &SnapshotName, rest: &str) -> String {
    let name = utf8_percent_encode(&snapshot.name, NON_ALPHANUMERIC);
    volume_path(&snapshot.volume, &format!("/snapshots/{name}{rest}"))
}
