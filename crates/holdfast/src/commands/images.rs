//! The steps of `holdfast volume import` and `export`.
//!
//! Invariant: an import's volume gets its name only once it is complete and durable. An import deletes
//! nothing but its own volume, or an idle one that an import to the same name has left unfinished.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use holdfast_backup::disk::Pipeline;
use holdfast_block::BLOCK_BYTES;
use holdfast_hypervisor::{Format, Image, KeyFile, LUKS_HEADER_BYTES};
use holdfast_manager::api::{
    Error, ErrorKind, NewVolume, SnapshotName, VolumeInfo, VolumeSettings, import_name,
};
use holdfast_map::AttachmentId;
use holdfast_runtime::client::{Client, Deletion, Guest, Opening};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::holds::{end_stopped_try, give_back, hold};
use crate::listing::binary_stdout;

pub fn import(
    client: &Client,
    image: &Image,
    key: Option<&KeyFile>,
    new: NewVolume,
    timeout: Duration,
) -> Result<VolumeInfo> {
    let header_bytes = key.map_or(0, |_| LUKS_HEADER_BYTES);
    let size_bytes = header_bytes + image.size_bytes.next_multiple_of(BLOCK_BYTES as u64);
    create_filled(client, NewVolume { size_bytes, ..new }, timeout, |opening| {
        image.import(&opening.attachment.uri.parse()?, key, progress_bar()?)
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
    // Protection would keep a failed one from being cleared away.
    let settings = VolumeSettings { protected: Some(new.protected), ..Default::default() };
    let format = |opening: &Opening| key.format(&opening.attachment.uri.parse()?);
    let volume = create_filled(client, NewVolume { protected: false, ..new }, timeout, format)?;
    Ok(client.set(&volume.name, &settings)?)
}

/// `copy` is given a volume of zeros, under another name.
pub fn create_filled(
    client: &Client,
    new: NewVolume,
    timeout: Duration,
    copy: impl FnOnce(&Opening) -> Result<()>,
) -> Result<VolumeInfo> {
    let volume = create_unfinished(client, new.clone(), timeout)?;
    complete(client, (&volume, &new.name), timeout, copy, |_| false)
}

pub fn create_unfinished(client: &Client, new: NewVolume, timeout: Duration) -> Result<VolumeInfo> {
    let name = &new.name;
    let unfinished = import_name(name)?;
    if if_found(client.show(name))?.is_some() {
        bail!("a volume named {name:?} already exists; choose another name");
    }
    let cleared = end_stopped_try(client, &unfinished, timeout)
        .and_then(|()| Ok(if_found(client.delete(&unfinished, Deletion::default(), timeout))?));
    cleared.with_context(|| {
        format!(
            "another import of {name} has not finished. Wait for it, or end it with `holdfast volume \
             delete --force {unfinished}`"
        )
    })?;
    Ok(client.create_volume(NewVolume { name: unfinished, ..new })?)
}

/// Fills the volume and names it. If the copy fails, the volume is deleted unless that can be resumed.
pub fn complete(
    client: &Client,
    (volume, name): (&VolumeInfo, &str),
    timeout: Duration,
    copy: impl FnOnce(&Opening) -> Result<()>,
    can_resume: impl FnOnce(&anyhow::Error) -> bool,
) -> Result<VolumeInfo> {
    let (own, unfinished) = (client.about(volume), volume.name.clone());
    let error = match fill(&own, &unfinished, timeout, copy).map(|()| client.rename(volume, name)) {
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
    Err(error.context(match if_found(own.delete(&unfinished, by_force, timeout)) {
        Ok(_) => "nothing was imported".to_owned(),
        Err(_) => format!("nothing was imported; repeat the import, or delete {unfinished}"),
    }))
}

/// Leaves the volume detached.
fn fill(
    client: &Client,
    name: &str,
    timeout: Duration,
    copy: impl FnOnce(&Opening) -> Result<()>,
) -> Result<()> {
    // Over TCP nothing else keeps a rival out, or shows that a try which was killed has gone.
    if client.is_far_from_its_gateway() {
        let volume = client.show(name)?;
        let opening = Opening { attachment: hold(client, &volume, timeout)?, volume };
        return copy(&opening).and_then(|()| give_back(client, &opening.attachment, timeout));
    }
    let opening = client.open(name, &Guest::default(), timeout)?;
    copy(&opening)?;
    ensure!(
        client.detach(name, false, timeout)?.released == opening.volume.generation,
        "{name} was taken from its gateway by force, so some of the copy may be missing"
    );
    Ok(())
}

pub fn if_found<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Afterwards the gateway serves only what it did before.
pub fn export(
    client: &Client,
    name: &str,
    (file, format): (&Path, Format),
    timeout: Duration,
) -> Result<()> {
    let copy = |uri: String| match file == Path::new("-") {
        true => pour(&uri, timeout),
        false => holdfast_hypervisor::export(&uri.parse()?, file, format, progress_bar()?),
    };
    if let Ok(snapshot) = name.parse::<SnapshotName>() {
        let before = client.show_snapshot(&snapshot)?.exports;
        let export = client.ask_export(&snapshot)?;
        let copied =
            client.await_export(&snapshot, &export, timeout).map_err(Into::into).and_then(copy);
        if before.iter().all(|it| it.id != export.id) {
            let ended = if_found(client.end_idle_export(&snapshot, &export));
            let left = format!("{name} can still be read on gateway {}", export.gateway);
            let remedy = format!("end that with `holdfast volume detach {name}`");
            match ended {
                Ok(Some(false)) => {
                    eprintln!("warning: {left}, where it has another reader; {remedy}")
                }
                Ok(_) => {}
                Err(error) => {
                    return copied.and(Err(error.into())).context(format!("{left}; {remedy}"));
                }
            }
        }
        return copied;
    }
    ensure!(
        !client.is_far_from_its_gateway(),
        "from another machine, only a snapshot can be exported; take one of {name}"
    );
    let volume = client.count_clients(name, timeout)?;
    ensure!(
        volume.clients == 0,
        "{name} is in use, so a copy would mix old and new data. Take a snapshot, and export that"
    );
    let client = client.about(&volume);
    let own = client.open(name, &Guest::default(), timeout)?.attachment;
    let copied = copy(own.uri.replacen(&own.id, &[&own.id, AttachmentId::ALONE].concat(), 1));
    if volume.gateway.is_none() {
        client.detach(name, false, timeout)?;
    }
    copied
}

/// Every byte of the disk, to standard output.
fn pour(uri: &str, timeout: Duration) -> Result<()> {
    let (mut out, disk) = (binary_stdout()?, holdfast_nbd::client::Client::connect(&uri.parse()?)?);
    let (size, mut progress) = (disk.info().size, progress_bar()?);
    Pipeline::new(disk, timeout).read_all(|offset, data| {
        progress(offset as f64 * 100.0 / size as f64);
        out.write_all(&data).context("cannot write the image")
    })
}

pub fn progress_bar() -> Result<impl FnMut(f64)> {
    let style = ProgressStyle::with_template("copying {wide_bar} {percent}%, {eta} left")?;
    let bar = ProgressBar::new(100).with_style(style).with_finish(ProgressFinish::AndClear);
    Ok(move |percent| bar.set_position(percent as u64))
}
