//! `holdfast volume import`.
//!
//! Invariant: it calls a volume finished only if that holds the whole image, or all that it held before.

use std::fs::File;
use std::io::IsTerminal;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use holdfast_block::BLOCK_BYTES;
use holdfast_hypervisor::{Applied, Image, KeyFile, Source};
use holdfast_manager::api::{
    AttachmentInfo, DEFAULT_PROJECT, NewVolume, Unfinished, VolumeInfo, import_name,
};
use holdfast_map::VolumeSpec;
use holdfast_nbd::client as nbd;
use holdfast_runtime::client::Client;

use super::holds::{finishing, give_back, hold};
use super::hypervisor::{FormatName, choose, parse_key_file};
use super::images::{self, if_found};
use super::project::Owner;
use crate::listing::print_json;
use crate::units::{format_size, parse_size};

#[derive(clap::Args)]
pub struct Import {
    /// A file, an NBD URI such as nbd://HOST:PORT/EXPORT, or - for raw bytes on standard input.
    source: PathBuf,
    name: String,
    #[command(flatten)]
    owner: Owner,
    /// Only a file can be qcow2. [default: by a file's extension, .raw or .qcow2]
    #[arg(long, value_enum)]
    format: Option<FormatName>,
    /// The exact length of a pipe, without which one that broke would pass for a whole image.
    #[arg(long, value_parser = parse_size)]
    size: Option<u64>,
    /// Replace the contents of the existing volume NAME, which must be of the same size and not in use. Only
    /// blocks that differ are written, and its snapshots stay. Nothing can attach it until an import has succeeded.
    #[arg(long, conflicts_with_all = ["project", "labels", "serial"])]
    overwrite: bool,
    /// Encrypt a file's contents with the passphrase in this one. Its zeros then take space.
    #[arg(long, value_name = "FILE", value_parser = parse_key_file, conflicts_with = "overwrite")]
    key_file: Option<KeyFile>,
}

enum Input {
    File(Image),
    Stream(Source),
}

impl Import {
    pub fn run(self, client: &Client, timeout: Duration, json: bool) -> Result<()> {
        client.check_may_fill()?;
        let (input, name) = (self.open()?, &self.name);
        let new = NewVolume { name: name.clone(), ..self.owner.into() };
        let volume = match (input, self.overwrite) {
            (Input::File(image), false) => {
                images::import(client, &image, self.key_file.as_ref(), new, timeout)
            }
            (Input::Stream(source), false) => create(client, source, new, timeout),
            (Input::File(image), true) => overwrite(client, image.into(), name, timeout),
            (Input::Stream(source), true) => overwrite(client, source, name, timeout),
        }?;
        eprintln!("Imported {name} ({})", format_size(volume.size_bytes));
        if json { print_json(&volume) } else { Ok(()) }
    }

    fn open(&self) -> Result<Input> {
        let Self { source, format, size, .. } = self;
        let (text, kind) = (source.to_string_lossy(), source.metadata().map(|it| it.file_type()));
        let is_pipe = text == "-" || kind.as_ref().is_ok_and(|it| it.is_fifo());
        ensure!(
            is_pipe || size.is_none(),
            "--size is only for a pipe; {text} has a size of its own"
        );
        let is_uri = kind.is_err() && (text.contains("://") || text.starts_with("nbd:"));
        if !is_pipe && !is_uri {
            kind.with_context(|| {
                format!("{text} is neither a file, nor -, nor a URI such as nbd://HOST:PORT/EXPORT")
            })?;
            return Image::open(source, choose(*format, source)?).map(Input::File);
        }
        ensure!(
            !matches!(format, Some(FormatName::Qcow2)),
            "only a file can be qcow2. Save it as one, or serve it with `qemu-nbd --read-only -f qcow2`"
        );
        let is_raw = format.is_some();
        ensure!(
            self.key_file.is_none(),
            "only a file can be encrypted as it is imported; save it as one"
        );
        if is_uri {
            return Source::nbd(&text.trim().parse()?, is_raw).map(Input::Stream);
        }
        let size = size.context("a pipe does not tell its length: give that as --size")?;
        Ok(Input::Stream(if text == "-" {
            ensure!(!std::io::stdin().is_terminal(), "nothing is piped to this command");
            Source::pipe(std::io::stdin(), size, is_raw)
        } else {
            Source::pipe(
                File::open(source).with_context(|| format!("cannot read {text}"))?,
                size,
                is_raw,
            )
        }))
    }
}

fn size_for(source: &Source) -> Result<u64> {
    source
        .size_bytes
        .checked_next_multiple_of(BLOCK_BYTES as u64)
        .context("no volume is that large")
}

/// What an earlier try has left is used, if it was made in the same way. Taking its hold makes that try fail.
fn create(
    client: &Client,
    source: Source,
    new: NewVolume,
    timeout: Duration,
) -> Result<VolumeInfo> {
    let (name, unfinished) = (&new.name.clone(), &import_name(&new.name)?);
    if if_found(client.show(name))?.is_some() {
        bail!("a volume named {name:?} already exists; choose another name, or give --overwrite");
    }
    let new = NewVolume { size_bytes: size_for(&source)?, ..new };
    // A restore always gives a serial number, and none that is given begins as this name does.
    let serial = new.serial.clone().unwrap_or(format!("{unfinished:.*}", VolumeSpec::SERIAL_BYTES));
    let project = new.project.as_deref().or((!client.is_confined()).then_some(DEFAULT_PROJECT));
    let is_alike = |it: &VolumeInfo| {
        it.unfinished != Some(Unfinished::Damaged)
            && (it.size_bytes, &it.labels, &it.serial) == (new.size_bytes, &new.labels, &serial)
            && it.generation > 0
            && project.is_none_or(|project| project == it.project)
    };
    let volume = match if_found(client.show(unfinished))?.filter(is_alike) {
        Some(volume) => volume,
        None => images::create_unfinished(client, new, timeout)?,
    };
    let own = client.about(&volume);
    let filled = hold(&own, &volume, timeout).and_then(|held| {
        copy(source, &held.attachment, &mut Applied::default())?;
        give_back(&own, &held.attachment, timeout)?;
        Ok(client.finish(unfinished, &finishing(&held.volume, name, false))?)
    });
    filled.with_context(|| {
        format!("{name} is unfinished. Repeat the import to resume it, or delete {unfinished}")
    })
}

fn overwrite(client: &Client, source: Source, name: &str, timeout: Duration) -> Result<VolumeInfo> {
    let (volume, size) = (client.count_clients(name, timeout)?, size_for(&source)?);
    // The managers refuse the hold too, but only after the volume has been detached for it.
    ensure!(
        !volume.protected,
        "{name} is protected; if you mean this, first run `holdfast volume unprotect {name}`"
    );
    let sizes = format!("the image takes {size} bytes, and {name} has {}", volume.size_bytes);
    ensure!(
        size >= volume.size_bytes,
        "{sizes}. A volume cannot shrink, so import it as a new one"
    );
    ensure!(
        size == volume.size_bytes,
        "{sizes}. If it is the right one, first run `holdfast volume resize {name} --size {size}`"
    );
    let client = client.about(&volume);
    let (held, mut applied) = (hold(&client, &volume, timeout)?, Applied::default());
    let was_whole = volume.unfinished.is_none() && held.volume.generation == volume.generation + 1;
    let finish = || {
        give_back(&client, &held.attachment, timeout)?;
        anyhow::Ok(client.finish(name, &finishing(&held.volume, name, false))?)
    };
    match copy(source, &held.attachment, &mut applied) {
        Err(why) if was_whole && applied == Applied::default() && finish().is_ok() => {
            Err(why.context(format!("{name} is unchanged, and is left detached")))
        }
        copied => copied.and_then(|()| finish()).with_context(|| {
            format!(
                "{name} may hold part of the image, so nothing can attach it. Repeat the import to resume it. To \
                 give up, run `holdfast volume release {}`, and roll back to a snapshot",
                held.attachment.id
            )
        }),
    }
}

fn copy(source: Source, own: &AttachmentInfo, applied: &mut Applied) -> Result<()> {
    let volume = nbd::Client::connect(&own.uri.parse()?).with_context(|| {
        format!("cannot open it on gateway {}, which must be this machine's", own.gateway)
    })?;
    holdfast_hypervisor::apply(source, volume, applied, images::progress_bar()?)?;
    let Applied { written_bytes, zeroed_bytes } = *applied;
    eprintln!("Wrote {} and zeroed {}", format_size(written_bytes), format_size(zeroed_bytes));
    Ok(())
}
