//! Copying between image files and volumes, with `qemu-img`.
//!
//! Invariant: a copy that reports success is durable, an export never replaces a file, and an
//! import reads no file but the one that was named, which was whole and did not change meanwhile.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use holdfast_nbd::client::{Client, Uri};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_default;
use signal_hook::iterator::Signals;

use crate::{KeyFile, qcow2};

pub(crate) const NO_QEMU_IMG: &str = "cannot run qemu-img; on Debian, install qemu-utils";
const NO_QEMU_NBD: &str = "cannot run qemu-nbd; on Debian, install qemu-utils";
/// Of `qemu-img check`, for clusters that only waste space, as after a crash.
const ONLY_LEAKS: i32 = 3;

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
        match path.extension()?.to_ascii_lowercase().to_str()? {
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
    /// From before it was first read.
    stamp: Stamp,
    pub size_bytes: u64,
}

/// It changes when a file is written to, cut or replaced.
#[derive(PartialEq)]
struct Stamp {
    inode: (u64, u64),
    length: u64,
    changed_at: (i64, i64),
}

impl Stamp {
    fn of(path: &Path) -> Result<Self> {
        let it = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (inode, changed_at) = ((it.dev(), it.ino()), (it.ctime(), it.ctime_nsec()));
        Ok(Self { inode, length: it.len(), changed_at })
    }
}

impl Image {
    pub fn open(path: &Path, format: Format) -> Result<Self> {
        // An absolute path cannot be taken for an option or a protocol.
        let path = std::path::absolute(path)?;
        let stamp = Stamp::of(&path)?;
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
        if format == Format::Qcow2 {
            check_qcow2(&path)?;
        }
        Ok(Self { path, format, stamp, size_bytes })
    }

    /// The volume must never have been written, since zeros are skipped unless they are to be encrypted.
    pub fn import(
        &self,
        volume: &Uri,
        key: Option<&KeyFile>,
        progress: impl FnMut(f64),
    ) -> Result<()> {
        let mut command = convert(self.format);
        command.args(["-n", "-W", "-t", "writeback"]).arg(&self.path);
        match key {
            Some(key) => key.format(volume).map(|()| command.args(key.target(volume)))?,
            None => command.args(["-O", "raw", "--target-is-zero", &volume.to_string()]),
        };
        follow(&mut command, progress)?;
        self.check_unchanged()?;
        // qemu-img does not report a failure of its last flush. Ours covers every connection.
        let mut client = Client::connect(volume)?;
        client.flush()?;
        client.disconnect();
        Ok(())
    }

    /// Has `qemu-nbd` serve it to one client. That ends when the client hangs up.
    pub(crate) fn serve(&self) -> Result<Client> {
        let folder = tempfile::tempdir()?;
        let socket = folder.path().join("image.sock");
        let mut command = Command::new("qemu-nbd");
        command.args(["--fork", "--read-only", "-f", self.format.name(), "--socket"]);
        let started = command.arg(&socket).arg(&self.path).status();
        ensure!(started.context(NO_QEMU_NBD)?.success(), "cannot read {}", self.path.display());
        Ok(Client::connect(&format!("nbd+unix:///?socket={}", socket.display()).parse()?)?)
    }

    pub(crate) fn check_unchanged(&self) -> Result<()> {
        ensure!(
            Stamp::of(&self.path)? == self.stamp,
            "{} changed while it was being read. Wait for whatever is writing it, and try again",
            self.path.display()
        );
        Ok(())
    }
}

fn check_qcow2(path: &Path) -> Result<()> {
    let name = path.display();
    let is_whole = File::open(path).and_then(|file| qcow2::is_whole(&file));
    let is_whole = is_whole.with_context(|| format!("cannot read {name}"))?;
    ensure!(is_whole, "{name} is cut short: part of its data lies beyond its end. Copy it again");
    let mut command = Command::new("qemu-img");
    command.args(["check", "-f", "qcow2"]).arg(path).stdout(Stdio::null()).stderr(Stdio::null());
    ensure!(
        matches!(command.status().context(NO_QEMU_IMG)?.code(), Some(0 | ONLY_LEAKS)),
        "{name} is damaged; `qemu-img check` says how. Copy it again. If there is no other, \
         `qemu-img check -r all` on a copy of it saves what it can"
    );
    Ok(())
}

/// The file appears only once it is complete.
pub fn export(volume: &Uri, path: &Path, format: Format, progress: impl FnMut(f64)) -> Result<()> {
    let path = std::path::absolute(path)?;
    ensure!(!path.exists(), "{} exists. Remove it, or choose another name", path.display());
    let folder = path.parent().context("that is no file's name")?;
    let partial = tempfile::Builder::new().prefix(".holdfast-export-").tempfile_in(folder);
    let partial = partial.with_context(|| format!("cannot write in {}", folder.display()))?;
    let mut command = convert(Format::Raw);
    follow(command.args(["-O", format.name(), &volume.to_string()]).arg(partial.path()), progress)?;
    partial.as_file().sync_all()?;
    partial.persist_noclobber(&path)?;
    Ok(File::open(folder)?.sync_all()?)
}

fn convert(from: Format) -> Command {
    let mut command = Command::new("qemu-img");
    command.args(["convert", "-p", "-f", from.name()]);
    command
}

/// Runs a conversion, which prints `(12.34/100%)\r` as it goes. `progress` is given percentages.
/// Meanwhile Ctrl-C ends only the conversion, so that the caller can clear up.
fn follow(command: &mut Command, mut progress: impl FnMut(f64)) -> Result<()> {
    let mut errors = tempfile::tempfile()?;
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(errors.try_clone()?);
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let mut child = command.spawn().context(NO_QEMU_IMG)?;
    let reports = BufReader::new(child.stdout.take().expect("it was piped")).split(b'\r');
    let (pid, watching) = (Pid::from_child(&child), signals.handle());
    thread::scope(|scope| {
        scope.spawn(|| signals.forever().for_each(|_| _ = kill_process(pid, Signal::KILL)));
        reports.map_while(Result::ok).filter_map(|report| percent(&report)).for_each(&mut progress);
        watching.close();
    });
    for signal in [SIGINT, SIGTERM] {
        register_conditional_default(signal, Arc::new(true.into()))?;
    }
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
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Its last cluster is not full, and its data is written out of order.
    fn make_qcow2(path: &Path, options: &str, write: &str) -> File {
        let script = format!(
            r#"qemu-img create -f qcow2 -o {options} "$0" 1034K
            qemu-io "$0" -c 'write 1M 10k' -c 'write -z 0 64k' -c 'write {write}'"#
        );
        assert!(
            Command::new("sh").args(["-ec", &script]).arg(path).output().unwrap().status.success()
        );
        File::options().write(true).open(path).unwrap()
    }

    fn complaint(path: &Path) -> String {
        Image::open(path, Format::Qcow2).err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[test]
    fn a_qcow2_file_is_refused_wherever_it_is_cut() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("disk.qcow2");
        for (options, write) in [
            ("compat=1.1", "128k 128k"),
            ("compat=0.10", "128k 128k"),
            ("cluster_size=512", "128k 128k"),
            ("extended_l2=on", "128k 6k"),
        ] {
            let file = make_qcow2(&path, options, write);
            assert_eq!(complaint(&path), "", "{options}");
            let length = file.metadata().unwrap().len();
            for cut in [length - 1, length - 4096, length - 100_000] {
                file.set_len(cut).unwrap();
                assert!(complaint(&path).contains("cut short"), "{options}, {cut} of {length}");
            }
        }
    }

    #[test]
    fn sound_ones_are_accepted_however_they_were_made() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("disk.qcow2");
        for script in [
            "create 16T",
            "create -o preallocation=falloc,extended_l2=on 3000K",
            "create -o cluster_size=2M,lazy_refcounts=on 1G; io 'write 5M 512'",
            "create 1G; io 'write 0 1M'; qemu-img snapshot -c a $0; io 'write 900M 512'",
            "create 1G; io 'write 0 1M'; qemu-img snapshot -c a $0",
            "create 1M; io 'write 0 1M'; qemu-img resize $0 8T; io 'write 7T 4k'",
            "create 1G; io 'write 900M 1M'; io 'write 0 1M'; qemu-img resize --shrink $0 10K",
            "create 1G; io 'write 0 1M'; io 'write -z 512k 512k'; io 'discard 0 64k'",
            "create -o compression_type=zstd 1G; io 'write -c 0 64k'",
            "create 1G; io 'write -c 0 64k'; io 'write -c 64k 64k'",
        ] {
            let script = format!(
                r#"create() {{ qemu-img create -f qcow2 $0 "$@"; }}; io() {{ qemu-io $0 -c "$1"; }}; {script}"#
            );
            let made = Command::new("sh").args(["-ec", &script]).arg(&path).output().unwrap();
            assert!(made.status.success(), "{made:?}");
            assert_eq!(complaint(&path), "", "{script}");
        }
    }

    #[test]
    fn a_compressed_or_damaged_one_is_checked_too() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("disk.qcow2");
        for options in ["compression_type=zlib", "compression_type=zstd"] {
            let file = make_qcow2(&path, options, "-c 128k 64k");
            assert_eq!(complaint(&path), "", "{options}");
            file.set_len(file.metadata().unwrap().len() - 8).unwrap();
            assert!(complaint(&path).contains("cut short"), "{options}");
        }
        let file = make_qcow2(&path, "preallocation=metadata", "128k 128k");
        assert_eq!(complaint(&path), "");
        // The third cluster counts the references to each.
        file.write_all_at(&[0; 64], 2 << 16).unwrap();
        assert!(complaint(&path).contains("is damaged"));
    }

    #[test]
    fn progress_is_understood() {
        assert_eq!(super::percent(b"    (12.50/100%)"), Some(12.5));
        assert_eq!(super::percent(b"\n"), None);
    }
}
