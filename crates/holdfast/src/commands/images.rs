//! The steps of `holdfast volume import` and `export`.
//!
//! Invariant: an import's volume gets its name only once it is complete and durable. An import deletes
//! nothing but its own volume, or an idle one that an import to the same name has left unfinished.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use holdfast_backup::disk::Pipeline;
use holdfast_block::BLOCK_BYTES;
use holdfast_hypervisor::{Format, Image, KeyFile, LUKS_HEADER_BYTES};
use holdfast_manager::api::{
    AttachmentState, Error, ErrorKind, NewVolume, SnapshotName, VolumeInfo, import_name,
};
use holdfast_map::AttachmentId;
use holdfast_nbd::{Errno, client as nbd};
use holdfast_runtime::client::{Client, Deletion, Guest, Opening};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::holds::{end_stopped_try, finishing, give_back, hold};
use crate::listing::binary_stdout;

const RECONNECT_AFTER: Duration = Duration::from_millis(100);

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
    let cleared = end_stopped_try(client, &unfinished, timeout)
        .and_then(|()| Ok(if_found(client.delete(&unfinished, Deletion::default(), timeout))?));
    cleared.with_context(|| {
        format!(
            "another import of {name} has not finished. Wait for it, or end it with `holdfast volume \
             delete --force {unfinished}`"
        )
    })?;
    // Protection would keep a failed one from being cleared away.
    Ok(client.create_volume(NewVolume { name: unfinished, protected: false, ..new })?)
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

/// Afterwards the gateway serves only what it did before.
pub fn export(
    client: &Client,
    name: &str,
    (file, format): (&Path, Format),
    timeout: Duration,
) -> Result<()> {
    // A volume might be written while its gateway restarts, so only a snapshot waits for that.
    let is_snapshot = name.contains('@');
    let patience = if is_snapshot { timeout } else { Duration::ZERO };
    let copy = |uri: String| match file == Path::new("-") {
        true => pour(&uri, is_snapshot, timeout),
        false => {
            holdfast_hypervisor::export(&uri.parse()?, (file, format), patience, progress_bar()?)
        }
    };
    if let Ok(snapshot) = name.parse::<SnapshotName>() {
        let before = client.show_snapshot(&snapshot)?.exports;
        let export = client.ask_export(&snapshot)?;
        let copied =
            client.await_export(&snapshot, &export, timeout).map_err(Into::into).and_then(copy);
        if before.iter().all(|it| it.id != export.id) {
            let ended = if_found(client.end_own_export(&snapshot, &export));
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
    let elsewhere = || {
        format!(
            "{name} is attached to another host, from which a copy here would take it. Export it there, or \
             take a snapshot and export that"
        )
    };
    ensure!(
        volume.gateway.as_deref().zip(client.gateway()).is_none_or(|(a, b)| a == b),
        elsewhere()
    );
    let own = client.open(name, &Guest::default(), timeout)?.attachment;
    ensure!(own.state == AttachmentState::Active, elsewhere());
    // The managers refuse the detach if anyone asks for the volume after this.
    let undoing = volume.gateway.is_none().then(|| client.as_of_now()).transpose()?;
    let alone = own.uri.replacen(&own.id, &[&own.id, AttachmentId::ALONE].concat(), 1);
    // This connection keeps clients out between those of the readings.
    let copied = nbd::Client::connect(&alone.parse()?).map_err(Into::into).and_then(|keeper| {
        let copied = copy(alone);
        keeper.disconnect();
        copied
    });
    if let Some(undoing) = undoing {
        match undoing.ask_detach(name, false) {
            Err(why) if why.kind == ErrorKind::Outdated => {
                eprintln!("{name} stays attached, since it may have been asked for meanwhile");
            }
            asked => drop(asked.and_then(|_| undoing.detach(name, false, timeout))?),
        }
    }
    copied
}

/// Every byte of the disk, to standard output.
fn pour(uri: &str, is_snapshot: bool, timeout: Duration) -> Result<()> {
    let (mut out, uri, mut progress) = (binary_stdout()?, uri.parse()?, progress_bar()?);
    let (mut done, mut heard_at) = (0, None);
    loop {
        let poured = nbd::Client::connect(&uri).map_err(Into::into).and_then(|disk| {
            let size = disk.info().size;
            heard_at.get_or_insert_with(Instant::now);
            Pipeline::new(disk, timeout).read_from(done, |data| {
                out.write_all(&data).context("cannot write the image")?;
                (done, heard_at) = (done + data.len() as u64, Some(Instant::now()));
                progress(done as f64 * 100.0 / size as f64);
                Ok(())
            })
        });
        let Err(why) = poured else { return out.flush().context("cannot write the image") };
        let is_cut_off = why.is::<nbd::Error>()
            || why.downcast_ref::<nbd::Failure>().is_some_and(|it| it.errno == Errno::Shutdown);
        if !is_snapshot || !is_cut_off || heard_at.is_none_or(|it| it.elapsed() >= timeout) {
            return Err(why);
        }
        std::thread::sleep(RECONNECT_AFTER);
    }
}

pub fn progress_bar() -> Result<impl FnMut(f64)> {
    let style = ProgressStyle::with_template("copying {wide_bar} {percent}%, {eta} left")?;
    let bar = ProgressBar::new(100).with_style(style).with_finish(ProgressFinish::AndClear);
    Ok(move |percent| bar.set_position(percent as u64))
}
