//! Volumes that QEMU encrypts. We do no cryptography, and no gateway sees a key.
//!
//! Invariant: a passphrase is named by a file, so it appears in no command line or message. A volume is
//! encrypted with the very bytes that were checked.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use holdfast_nbd::client::Uri;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::disk::{escape, nbd_options};
use crate::pinned::Pinned;
use crate::qemu_img;

/// A little more than QEMU's header takes.
pub const LUKS_HEADER_BYTES: u64 = 2 << 20;

/// All of it is the passphrase, with any final newline, as for cryptsetup and libvirt.
///
/// Its path means the same in every process.
#[derive(Clone)]
pub struct KeyFile(PathBuf);

/// A copy of one, for a new volume.
pub struct Passphrase(Pinned);

impl KeyFile {
    pub fn at(path: &Path) -> Result<Self> {
        let name = path.display();
        let found = path.metadata().with_context(|| format!("cannot find {name}"))?;
        check_holds_one(path, found.is_file() && found.len() > 0)?;
        path.canonicalize().map(Self).with_context(|| format!("{name} has no lasting name"))
    }

    pub fn read(&self) -> Result<Passphrase> {
        let bytes =
            fs::read(&self.0).with_context(|| format!("cannot read {}", self.0.display()))?;
        check_holds_one(&self.0, !bytes.trim_ascii().is_empty())?;
        let mut copy = File::from(memfd_create("key", MemfdFlags::CLOEXEC)?);
        copy.write_all(&bytes)?;
        Ok(Passphrase(Pinned::new(copy)?))
    }

    pub(crate) fn object(&self, id: &str) -> String {
        format!("secret,id={id},file={}", escape(&self.0.to_string_lossy()))
    }
}

fn check_holds_one(path: &Path, holds_one: bool) -> Result<()> {
    ensure!(
        holds_one,
        "{} must be a file that holds a passphrase, such as `openssl rand -hex 32` prints",
        path.display()
    );
    Ok(())
}

impl Passphrase {
    /// Writes only a header. The guest gets all that follows it, whatever size is named here.
    pub fn format(&self, volume: &Uri) -> Result<()> {
        let (key, uri) = (self.object(), volume.to_string());
        let create = ["create", "-f", "luks", "-o", "key-secret=key", "--object", &key, &uri, "0"];
        qemu_img::output(&mut qemu_img::command(create)).map(drop)
    }

    pub(crate) fn object(&self) -> String {
        format!("secret,id=key,file={}", self.0.path)
    }
}

/// What opens a formatted volume, with [`Passphrase::object`].
pub(crate) fn options(volume: &Uri) -> Vec<String> {
    let below = nbd_options(volume).into_iter().map(|it| format!("file.{it}"));
    ["driver=luks", "key-secret=key", "file.driver=nbd"]
        .map(String::from)
        .into_iter()
        .chain(below)
        .collect()
}
