//! The steps of `holdfast volume export`.
//!
//! Invariant: a writer can get in while a gateway restarts. So nothing that was read of a volume before that
//! counts, unless it has been read again.

use std::hash::Hasher;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_backup::disk::Pipeline;
use holdfast_hypervisor::Format;
use holdfast_manager::api::{AttachmentState, ErrorKind, SnapshotName};
use holdfast_map::AttachmentId;
use holdfast_nbd::Errno;
use holdfast_nbd::client::{self as nbd, Uri};
use holdfast_runtime::client::{Client, Guest};
use twox_hash::XxHash3_64;

use super::images::{if_found, progress_bar};
use crate::listing::binary_stdout;

const RECONNECT_AFTER: Duration = Duration::from_millis(100);
/// The copy itself may be what ends the gateway.
const MOST_RESTARTS: usize = 100;

type Target<'a> = (&'a Path, Format);

/// Afterwards the gateway serves only what it did before.
pub fn run(client: &Client, name: &str, target: Target, timeout: Duration) -> Result<()> {
    match name.parse() {
        Ok(snapshot) => of_a_snapshot(client, &snapshot, target, timeout),
        Err(_) => of_a_volume(client, name, target, timeout),
    }
}

fn of_a_snapshot(
    client: &Client,
    name: &SnapshotName,
    target: Target,
    timeout: Duration,
) -> Result<()> {
    let copy = |uri: String| match target.0 == Path::new("-") {
        true => pour(&uri.parse()?, false, timeout),
        false => holdfast_hypervisor::export(&uri.parse()?, target, timeout, progress_bar()?),
    };
    let before = client.show_snapshot(name)?.exports;
    let export = client.ask_export(name)?;
    let copied = client.await_export(name, &export, timeout).map_err(Into::into).and_then(copy);
    if before.iter().all(|it| it.id != export.id) {
        let ended = if_found(client.end_own_export(name, &export));
        let left = format!("{name} can still be read on gateway {}", export.gateway);
        let remedy = format!("end that with `holdfast volume detach {name}`");
        match ended {
            Ok(Some(false)) => eprintln!("warning: {left}, where it has another reader; {remedy}"),
            Ok(_) => {}
            Err(error) => {
                return copied.and(Err(error.into())).context(format!("{left}; {remedy}"));
            }
        }
    }
    copied
}

fn of_a_volume(client: &Client, name: &str, target: Target, timeout: Duration) -> Result<()> {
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
    let (own, undoing) = match volume.gateway {
        Some(_) => (client.open(name, &Guest::default(), timeout)?.attachment, None),
        None => client.borrow(name, timeout).map(|(own, it)| (own.attachment, Some(it)))?,
    };
    ensure!(own.state == AttachmentState::Active, elsewhere());
    let alone = &own.uri.replacen(&own.id, &[&own.id, AttachmentId::ALONE].concat(), 1).parse()?;
    let copied = match target.0 == Path::new("-") {
        true => pour(alone, true, timeout),
        false => despite_restarts(alone, timeout, |keeper| save(keeper, alone, target)),
    };
    if let Some(undoing) = undoing {
        match undoing.ask_detach(name, false) {
            Err(why) if why.kind == ErrorKind::Outdated => {
                eprintln!("{name} stays attached, since it may have been asked for meanwhile");
            }
            asked => {
                let detached = asked.and_then(|_| undoing.detach(name, false, timeout));
                return copied.and(detached.map(drop).map_err(Into::into));
            }
        }
    }
    copied
}

/// `keeper` keeps clients out between the connections of the readings, and shows whether the gateway has stayed.
fn save(mut keeper: nbd::Client, alone: &Uri, target: Target) -> Result<()> {
    let export = || holdfast_hypervisor::export(alone, target, Duration::ZERO, progress_bar()?);
    nbd::Client::connect(alone)?.disconnect();
    let saved = export();
    if saved.is_err()
        && let Some(cut) = keeper.flush().err().map(Into::into).filter(is_cut_off)
    {
        return Err(cut);
    }
    keeper.disconnect();
    saved
}

/// Every byte of the disk, to standard output. What has been sent cannot be taken back.
fn pour(uri: &Uri, can_change: bool, timeout: Duration) -> Result<()> {
    let (mut out, mut progress) = (binary_stdout()?, progress_bar()?);
    let (mut sent, mut digest) = (0, XxHash3_64::new());
    despite_restarts(uri, timeout, |disk| {
        let (size, mut again) = (disk.info().size, XxHash3_64::new());
        let mut read = if can_change { 0 } else { sent };
        Pipeline::new(disk, timeout).read_from(read, |data| {
            let (old, new) = data.split_at((sent - read).min(data.len() as u64) as usize);
            read += data.len() as u64;
            again.write(old);
            ensure!(
                old.is_empty() || read < sent || again.finish() == digest.finish(),
                "the volume was written to while its gateway restarted, so the image is incomplete"
            );
            out.write_all(new).context("cannot write the image")?;
            digest.write(new);
            sent += new.len() as u64;
            progress(read as f64 * 100.0 / size as f64);
            Ok(())
        })
    })?;
    out.flush().context("cannot write the image")
}

/// `copy` is given a connection, and another each time that the gateway has ended the last.
fn despite_restarts(
    uri: &Uri,
    timeout: Duration,
    mut copy: impl FnMut(nbd::Client) -> Result<()>,
) -> Result<()> {
    let mut outcome = copy(nbd::Client::connect(uri)?);
    for _ in 0..MOST_RESTARTS {
        if !outcome.as_ref().is_err_and(is_cut_off) {
            break;
        }
        let cut_at = Instant::now();
        outcome = copy(loop {
            std::thread::sleep(RECONNECT_AFTER);
            match nbd::Client::connect(uri) {
                Err(why)
                    if cut_at.elapsed() < timeout && !matches!(why, nbd::Error::Refused(_)) => {}
                disk => break disk.context("lost the gateway, and could not go on")?,
            }
        });
    }
    outcome
}

fn is_cut_off(why: &anyhow::Error) -> bool {
    match (why.downcast_ref(), why.downcast_ref::<nbd::Failure>()) {
        (Some(nbd::Error::Failed(it)), _) | (_, Some(it)) => it.errno == Errno::Shutdown,
        (Some(nbd::Error::Closed | nbd::Error::Io(_)), _) => true,
        _ => false,
    }
}
