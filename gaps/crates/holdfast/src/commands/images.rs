//! The steps of `holdfast volume import` that a restore shares.
//!
//! Invariant: an import's volume gets its name only once it is complete and durable. An import deletes
//! nothing but its own volume, or an idle one that an import to the same name has left unfinished.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use holdfast_block::BLOCK_BYTES;
use holdfast_hypervisor::{Image, KeyFile, LUKS_HEADER_BYTES};
use holdfast_manager::api::{Error, ErrorKind, NewVolume, VolumeInfo, import_name};
use holdfast_runtime::client::{Client, Deletion, Opening};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::holds::{end_stopped_try, finishing, give_back, hold};

pub fn import(
    client: &Client,
    image: &Image,
    key: Option<&KeyFile>,
    new: NewVolume,
    timeout: Duration,
) -> Result<VolumeInfo> {
    let key = key.map(KeyFile::read).transpose()?;
    let header_bytes = key.as_ref().map_or(0, |_| LUKS_HEADER_BYTES);
    let size_bytes = header_bytes + image.size_bytes.next_multiple_of(BLOCK_BYTES as u64);
    create_filled(client, NewVolume { size_bytes, ..new }, timeout, |opening| {
        image.import(&opening.attachment.uri.parse()?, key.as_ref(), progress_bar()?)
    })
}

pub fn create_encrypted(
    client: &Client,
    key: &KeyFile,
    new: NewVolume,
    timeout: Duration,
) -> Result<VolumeInfo> {
    ensure!(
        new.size_bytes > LUKS_HEADER_BYTES,
        "an encrypted volume must be larger than its header, which takes 2M"
    );
    let key = key.read()?;
    create_filled(client, new, timeout, |opening| key.format(&opening.attachment.uri.parse()?))
}

/// `copy` is given a volume of zeros, under another name.
pub fn create_filled(
    client: &Client,
    new: NewVolume,
    timeout: Duration,
    copy: impl FnOnce(&Opening) -> Result<()>,
) -> Result<VolumeInfo> {
    let volume = create_unfinished(client, new.clone(), timeout)?;
    complete(client, (&volume, &new), timeout, copy, |_| false)
}

pub fn create_unfinished(client: &Client, new: NewVolume, timeout: Duration) -> Result<VolumeInfo> {
    client.check_may_fill()?;
    let name = &new.name;
    let unfinished = import_name(name)?;
    if if_found(client.show(name))?.is_some() {
        bail!("a volume named {name:?} already exists; choose another name");
    }
    let afresh = || {
        let cleared = end_stopped_try(client, &unfinished, timeout)
            .and_then(|()| Ok(if_found(client.delete(&unfinished, Deletion::default(), timeout))?));
        cleared.with_context(|| {
            format!(
                "another import of {name} has not finished. Wait for it, or end it with `holdfast volume \
                 delete --force {unfinished}`"
            )
        })?;
        // Protection would keep a failed one from being cleared away.
        let blank = NewVolume { name: unfinished.clone(), protected: false, ..new.clone() };
        anyhow::Ok(client.create_volume(blank))
    };
    Ok(match afresh()? {
        // The create of a try that was killed may have landed between those two steps.
        Err(why) if why.kind == ErrorKind::Conflict => afresh()??,
        created => created?,
    })
}

/// Fills the volume, and gives it the name and protection of `new`. If the copy fails, the volume is deleted,
/// unless that can be resumed or another command has had it since.
pub fn complete(
    client: &Client,
    (volume, new): (&VolumeInfo, &NewVolume),
    timeout: Duration,
    copy: impl FnOnce(&Opening) -> Result<()>,
    can_resume: impl FnOnce(&anyhow::Error) -> bool,
) -> Result<VolumeInfo> {
    let (own, unfinished, name) = (client.about(volume), &volume.name, &new.name);
    // No other command takes up a volume that has never been held.
    let mut generation = u64::from(volume.generation == 0);
    let filled = hold(&own, volume, timeout).and_then(|opening| {
        generation = opening.volume.generation;
        ensure!(
            generation == volume.generation + 1,
            "another command has had {unfinished} meanwhile"
        );
        copy(&opening)?;
        give_back(&own, &opening.attachment, timeout)?;
        Ok(finishing(&opening.volume, name, new.protected))
    });
    let error = match filled.map(|how| client.finish(unfinished, &how)) {
        Ok(Ok(named)) => return Ok(named),
        Ok(Err(error)) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Outdated) => {
            return Err(error).context(format!(
                "the copy is complete, but may not have got its name. If `holdfast volume list` does not \
                 show {name} once the cluster is well, repeat the import"
            ));
        }
        Ok(Err(error)) => error.into(),
        Err(error) if can_resume(&error) => {
            return Err(error).context(format!(
                "{name} is unfinished. Repeat the command to resume it, or delete {unfinished}"
            ));
        }
        Err(error) => error,
    };
    let by_force = Deletion { force: true, with_snapshots: false, purge: true };
    let delete = || {
        let looking = own.as_of_now()?;
        let is_own = looking.show(unfinished)?.generation <= generation;
        is_own.then(|| looking.delete(unfinished, by_force, timeout)).transpose()
    };
    Err(error.context(match if_found(delete()) {
        Ok(_) => "nothing was imported".to_owned(),
        Err(_) => format!("nothing was imported; repeat the import, or delete {unfinished}"),
    }))
}

pub fn if_found<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub fn progress_bar() -> Result<impl FnMut(f64)> {
    let style = ProgressStyle::with_template("copying {wide_bar} {percent}%, {eta} left")?;
    let bar = ProgressBar::new(100).with_style(style).with_finish(ProgressFinish::AndClear);
    Ok(move |percent| bar.set_position(percent as u64))
}
