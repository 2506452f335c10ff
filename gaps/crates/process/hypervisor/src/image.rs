//! Image files, and copying one to a new volume.
//!
//! Invariant: a copy that reports success is durable and exact. It has read no file but the one that was named,
//! which was whole, and read the same twice.

use std::fs::File;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use holdfast_nbd::client::{Client, Uri};

use crate::disk::nbd_options;
use crate::pinned::Pinned;
use crate::{Passphrase, luks, qcow2, qemu_img};

const NO_QEMU_NBD: &str = "cannot run qemu-nbd; on Debian, install qemu-utils";
/// Of `qemu-img check`. A crash leaves such clusters, and so does the loss of a table.
const ONLY_LEAKS: i32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Raw,
    Qcow2,
}

impl Format {
    pub(crate) fn name(self) -> &'static str {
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
    name: String,
    pinned: Pinned,
    is_device: bool,
    format: Format,
    /// Only qcow2 has them.
    cluster_bytes: Option<u64>,
    /// From before it was first read.
    stamp: Stamp,
    pub size_bytes: u64,
}

/// It changes when a file is cut, or written to other than through a mapping.
#[derive(PartialEq)]
struct Stamp {
    length: u64,
    changed_at: (i64, i64),
}

impl Stamp {
    fn of(file: &File) -> Result<Self> {
        let it = file.metadata()?;
        Ok(Self { length: it.len(), changed_at: (it.ctime(), it.ctime_nsec()) })
    }
}

impl Image {
    pub fn open(path: &Path, format: Format) -> Result<Self> {
        let name = path.display().to_string();
        let pinned = File::open(path).and_then(Pinned::new);
        let pinned = pinned.with_context(|| format!("cannot read {name}"))?;
        let stamp = Stamp::of(&pinned.file)?;
        let info = ["info", "--output=json", "-f", format.name(), &pinned.path];
        let info = qemu_img::output(&mut qemu_img::command(info));
        let info = info.map_err(|why| anyhow!(format!("{why:#}").replace(&pinned.path, &name)))?;
        let info: serde_json::Value = serde_json::from_slice(&info)?;
        let details = &info["format-specific"]["data"];
        ensure!(
            info["backing-filename"].is_null() && details["data-file"].is_null(),
            "{name} refers to another file. If you trust it, first make it whole with `qemu-img convert`"
        );
        let size_bytes = info["virtual-size"].as_u64().context("qemu-img gave no size")?;
        ensure!(size_bytes > 0, "{name} is an image of 0 bytes");
        if format == Format::Qcow2 {
            check_qcow2(&name, &pinned, details["corrupt"] == true)?;
        }
        let is_device = pinned.file.metadata()?.file_type().is_block_device();
        let cluster_bytes = info["cluster-size"].as_u64().filter(|_| format == Format::Qcow2);
        Ok(Self { name, pinned, is_device, format, cluster_bytes, stamp, size_bytes })
    }

    /// The volume must never have been written, since zeros are skipped unless they are to be encrypted.
    pub fn import(
        &self,
        volume: &Uri,
        key: Option<&Passphrase>,
        mut progress: impl FnMut(f64),
    ) -> Result<()> {
        let (image, object) = (self.options(), key.map(Passphrase::object));
        let mut command = qemu_img::command(["convert", "-p", "-n", "-W", "-t", "writeback"]);
        command.args(["--image-opts", &image]);
        let options = match key {
            Some(key) => {
                key.format(volume)?;
                let options = luks::options(volume);
                command.args([
                    "--object",
                    &key.object(),
                    "--target-image-opts",
                    &options.join(","),
                ]);
                options
            }
            None => {
                command.args(["-O", "raw", "--target-is-zero", &volume.to_string()]);
                [vec!["driver=nbd".to_owned()], nbd_options(volume)].concat()
            }
        };
        qemu_img::copy(&mut command, |it| progress(it / 2.0))?;
        // qemu-img does not report a failure of its last flush. Ours covers every connection.
        let mut client = Client::connect(volume)
            .context("the volume was detached by force, or its gateway has stopped")?;
        client.flush()?;
        client.disconnect();
        // The rest of an encrypted volume reads as noise.
        let copy = format!("driver=raw,size={},file.{}", self.size_bytes, options.join(",file."));
        let progress = |it| progress(50.0 + it / 2.0);
        self.check_unchanged(qemu_img::are_same([&image, &copy], object.as_deref(), progress)?)
    }

    /// A device's cache would hide what a file system, or another machine, writes to it.
    pub(crate) fn options(&self) -> String {
        let driver = if self.is_device { "host_device,file.cache.direct=on" } else { "file" };
        let (format, path) = (self.format.name(), &self.pinned.path);
        // QEMU would map a large file by sixteenths of a table, and ask the volume about 2 GiB after each.
        let tables = self.cluster_bytes.map(|it| format!(",l2-cache-entry-size={it}"));
        let tables = tables.unwrap_or_default();
        format!("driver={format}{tables},file.filename={path},file.driver={driver}")
    }

    /// Has `qemu-nbd` serve it to one client. That ends when the client hangs up.
    pub(crate) fn serve(&self) -> Result<Client> {
        let folder = tempfile::tempdir()?;
        let socket = folder.path().join("image.sock");
        let mut command = Command::new("qemu-nbd");
        command.args(["--fork", "--read-only", "--image-opts", "--socket"]);
        let started = command.arg(&socket).arg(self.options()).status();
        ensure!(started.context(NO_QEMU_NBD)?.success(), "cannot read {}", self.name);
        Ok(Client::connect(&format!("nbd+unix:///?socket={}", socket.display()).parse()?)?)
    }

    /// Two readings can agree on a file that was cut, or written to, after it was checked.
    pub(crate) fn check_unchanged(&self, reads_the_same: bool) -> Result<()> {
        let is_untouched = Stamp::of(&self.pinned.file)? == self.stamp;
        check_steady(&self.name, reads_the_same && is_untouched)
    }
}

pub(crate) fn check_steady(name: &str, is_steady: bool) -> Result<()> {
    ensure!(
        is_steady,
        "{name} changed while it was being read. Stop whatever is writing it, or import a snapshot of it"
    );
    Ok(())
}

fn check_qcow2(name: &str, pinned: &Pinned, is_flagged: bool) -> Result<()> {
    let is_whole = qcow2::is_whole(&pinned.file).with_context(|| format!("cannot read {name}"))?;
    ensure!(is_whole, "{name} is cut short: part of its data lies beyond its end. Copy it again");
    let mut command = qemu_img::command(["check", "-f", "qcow2", &pinned.path]);
    command.stdout(Stdio::null()).stderr(Stdio::null());
    let verdict = command.status().context(qemu_img::MISSING)?.code();
    ensure!(
        verdict != Some(ONLY_LEAKS) || is_flagged,
        "{name} has clusters that none of its tables points to, so it may have lost a table. Copy it again. If \
         you know that only a crash has touched it, mend a copy of it with `qemu-img check -r leaks`"
    );
    ensure!(
        verdict == Some(0) && !is_flagged,
        "{name} is damaged, as `qemu-img check` or `info` shows. Copy it again. If there is no other, or \
         only a crash has touched it, `qemu-img check -r all` on a copy of it saves what it can"
    );
    Ok(())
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
    fn a_large_one_is_compared_a_whole_table_at_a_time() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("disk.qcow2");
        qemu_img::output(qemu_img::command(["create", "-f", "qcow2"]).arg(&path).arg("500G"))
            .unwrap();
        let image = Image::open(&path, Format::Qcow2).unwrap();
        let script = r#"nbdkit -v -U - null 500G --run "qemu-img compare --image-opts $0 driver=nbd,path=\$unixsocket""#;
        let compared = Command::new("sh").args(["-c", script, &image.options()]).output().unwrap();
        let questions = String::from_utf8_lossy(&compared.stderr).matches("null: extents").count();
        assert!(compared.status.success() && (1..2000).contains(&questions), "{questions}");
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
    fn one_that_has_lost_a_table_or_is_flagged_as_corrupt_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("disk.qcow2");
        // The fifth cluster is its only second-level table, and byte 79 has the flag.
        for (at, bytes, words) in [(4 << 16, &[0; 4096][..], "-r leaks"), (79, &[2], "-r all")] {
            make_qcow2(&path, "compat=1.1", "128k 128k").write_all_at(bytes, at).unwrap();
            assert!(complaint(&path).contains(words), "{words}");
            qemu_img::output(qemu_img::command(["check"]).args(words.split(' ')).arg(&path))
                .unwrap();
            assert_eq!(complaint(&path), "");
        }
    }
}
