//! Copying between image files and volumes, with `qemu-img`.
//!
//! Invariant: a copy that reports success is durable, an export never replaces a file, and an
//! import reads no file but the one that was named.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use holdfast_nbd::client::{Client, Uri};

const NO_QEMU_IMG: &str = "cannot run qemu-img; on Debian, install qemu-utils";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Raw,
    Qcow2,
}

impl Format {
    fn name(self) -> &'static str {
        match self {
            Self::Raw => "raw",
            Self::Qcow2 => "qcow2",
        }
    }

    /// Goes by the name, never the contents: a guest can write any header into its raw disk.
    pub fn by_extension(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()? {
            "raw" => Some(Self::Raw),
            "qcow2" => Some(Self::Qcow2),
            _ => None,
        }
    }
}

/// A file that is fit to be imported.
pub struct Image {
    path: PathBuf,
    format: Format,
    pub size_bytes: u64,
}

impl Image {
    pub fn open(path: &Path, format: Format) -> Result<Self> {
        // An absolute path cannot be taken for an option or a protocol.
        let path = std::path::absolute(path)?;
        let mut command = Command::new("qemu-img");
        command.args(["info", "--output=json", "-f", format.name()]).arg(&path);
        let output = command.output().context(NO_QEMU_IMG)?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        let info: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        ensure!(
            info["backing-filename"].is_null()
                && info["format-specific"]["data"]["data-file"].is_null(),
            "{} refers to another file. If you trust it, first make it whole with `qemu-img convert`",
            path.display()
        );
        let size_bytes = info["virtual-size"].as_u64().context("qemu-img gave no size")?;
        Ok(Self { path, format, size_bytes })
    }

    /// The volume must never have been written, since zeros are skipped.
    pub fn import(&self, volume: &Uri, progress: impl FnMut(f64)) -> Result<()> {
        let mut command = convert(self.format, Format::Raw);
        command.args(["-n", "--target-is-zero", "-W", "-t", "writeback"]);
        follow(command.arg(&self.path).arg(volume.to_string()), progress)?;
        // qemu-img does not report a failure of its last flush. Ours covers every connection.
        let mut client = Client::connect(volume)?;
        client.flush()?;
        client.disconnect();
        Ok(())
    }
}

/// The file appears only once it is complete.
pub fn export(volume: &Uri, path: &Path, format: Format, progress: impl FnMut(f64)) -> Result<()> {
    let path = std::path::absolute(path)?;
    ensure!(!path.exists(), "{} exists. Remove it, or choose another name", path.display());
    let folder = path.parent().context("that is no file's name")?;
    let partial = tempfile::Builder::new().prefix(".holdfast-export-").tempfile_in(folder);
    let partial = partial.with_context(|| format!("cannot write in {}", folder.display()))?;
    follow(convert(Format::Raw, format).arg(volume.to_string()).arg(partial.path()), progress)?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(&path)?;
    Ok(File::open(folder)?.sync_all()?)
}

fn convert(from: Format, to: Format) -> Command {
    let mut command = Command::new("qemu-img");
    command.args(["convert", "-p", "-f", from.name(), "-O", to.name()]);
    command
}

/// Runs a conversion, which prints `(12.34/100%)\r` as it goes. `progress` is given percentages.
fn follow(command: &mut Command, mut progress: impl FnMut(f64)) -> Result<()> {
    let mut errors = tempfile::tempfile()?;
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(errors.try_clone()?);
    let mut child = command.spawn().context(NO_QEMU_IMG)?;
    let reports = BufReader::new(child.stdout.take().expect("it was piped")).split(b'\r');
    reports.map_while(Result::ok).filter_map(|report| percent(&report)).for_each(&mut progress);
    let status = child.wait()?;
    let mut message = String::new();
    errors.rewind()?;
    errors.read_to_string(&mut message)?;
    ensure!(status.success(), "the copy failed ({status}): {}", message.trim());
    Ok(())
}

fn percent(report: &[u8]) -> Option<f64> {
    str::from_utf8(report).ok()?.trim().strip_prefix('(')?.strip_suffix("/100%)")?.parse().ok()
}

#[cfg(test)]
mod tests {
    #[test]
    fn progress_is_understood() {
        assert_eq!(super::percent(b"    (12.50/100%)"), Some(12.5));
        assert_eq!(super::percent(b"\n"), None);
    }
}
