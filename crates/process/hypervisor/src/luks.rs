//! Volumes that QEMU encrypts. We do no cryptography, and no gateway sees a key.
//!
//! Invariant: a passphrase is named by its file, so it appears in no command line or message.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use holdfast_nbd::client::Uri;

use crate::disk::{escape, nbd_options};
use crate::image::NO_QEMU_IMG;

/// A little more than QEMU's header takes.
pub const LUKS_HEADER_BYTES: u64 = 2 << 20;

/// All of it is the passphrase, with any final newline, as for cryptsetup and libvirt.
#[derive(Clone)]
pub struct KeyFile(PathBuf);

impl KeyFile {
    pub fn at(path: &Path) -> Result<Self> {
        let found = path.metadata().with_context(|| format!("cannot find {}", path.display()))?;
        ensure!(
            found.is_file() && found.len() > 0,
            "{} must be a file that holds a passphrase, such as `openssl rand -hex 32` prints",
            path.display()
        );
        Ok(Self(std::path::absolute(path)?))
    }

    /// Writes only a header. The guest gets all that follows it, whatever size is named here.
    pub fn format(&self, volume: &Uri) -> Result<()> {
        let mut command = Command::new("qemu-img");
        command.args(["create", "-f", "luks", "-o", "key-secret=key", "--object"]);
        command.args([&self.object("key"), &volume.to_string(), "0"]);
        let output = command.output().context(NO_QEMU_IMG)?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(())
    }

    /// The end of a `qemu-img convert` that writes to a formatted volume.
    pub(crate) fn target(&self, volume: &Uri) -> [String; 4] {
        let below = nbd_options(volume).join(",file.");
        let target = format!("driver=luks,key-secret=key,file.driver=nbd,file.{below}");
        ["--object".into(), self.object("key"), "--target-image-opts".into(), target]
    }

    pub(crate) fn object(&self, id: &str) -> String {
        format!("secret,id={id},file={}", escape(&self.0.to_string_lossy()))
    }
}
