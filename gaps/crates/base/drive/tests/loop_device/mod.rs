//! A real block device, made from a file.
//!
//! Invariant: root always gets a device or a failure. Only for other users is a test skipped.

use std::path::{Path, PathBuf};
use std::process::Command;

pub struct LoopDevice(PathBuf);

impl LoopDevice {
    pub fn attach(file: &Path) -> Option<Self> {
        if !rustix::process::geteuid().is_root() {
            eprintln!("skipped: a loop device needs root");
            return None;
        }
        let name = run(Command::new("losetup").args(["--find", "--show", "--partscan"]).arg(file));
        Some(Self(name.trim().into()))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Adds a partition of 1 MiB that begins at a 512-byte sector, and returns its path.
    #[allow(dead_code, reason = "not every test program uses it")]
    pub fn add_partition(&self, number: u32, start: u32) -> PathBuf {
        self.add_partition_of(number, start, 2048)
    }

    pub fn add_partition_of(&self, number: u32, start: u32, sectors: u32) -> PathBuf {
        run(Command::new("addpart")
            .arg(&self.0)
            .args([number, start, sectors].map(|n| n.to_string())));
        format!("{}p{number}", self.0.display()).into()
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        let _ = Command::new("losetup").arg("--detach").arg(&self.0).status();
    }
}

pub fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
