//! Copying a volume to an image file.
//!
//! Invariant: the file gets its name only once it is durable, and has been read back and found the same. It
//! replaces nothing.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_nbd::client::Uri;

use crate::disk::nbd_options;
use crate::{Format, Image, qemu_img};

/// It waits for `patience` if the gateway restarts. `progress` is given percentages.
pub fn export(
    volume: &Uri,
    (path, format): (&Path, Format),
    patience: Duration,
    mut progress: impl FnMut(f64),
) -> Result<()> {
    let path = std::path::absolute(path)?;
    ensure!(!path.exists(), "{} exists. Remove it, or choose another name", path.display());
    let folder = path.parent().context("that is no file's name")?;
    let partial = tempfile::Builder::new().prefix(".holdfast-export-").tempfile_in(folder);
    let partial = partial.with_context(|| format!("cannot write in {}", folder.display()))?;
    let (server, seconds) = (nbd_options(volume).join(","), patience.as_secs());
    let volume = format!("driver=nbd,{server},reconnect-delay={seconds},open-timeout={seconds}");

    let mut command = qemu_img::command(["convert", "-p", "-O", format.name(), "--image-opts"]);
    qemu_img::copy(command.arg(&volume).arg(partial.path()), |it| progress(it / 2.0))?;
    partial.as_file().sync_all()?;
    let unsaved =
        || format!("the image was not saved whole; see that {} has room", folder.display());
    let image = Image::open(partial.path(), format).with_context(unsaved)?;
    let is_same =
        qemu_img::are_same([&image.options(), &volume], None, |it| progress(50.0 + it / 2.0));
    ensure!(is_same?, "the volume changed meanwhile, or {}", unsaved());
    partial.persist_noclobber(&path)?;
    Ok(File::open(folder)?.sync_all()?)
}
