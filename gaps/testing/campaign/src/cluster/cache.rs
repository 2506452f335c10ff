//! A volatile cache beneath a drive file, made of other people's code: nbdkit's cache filter,
//! shown as a file by nbdfuse.
//!
//! Invariant: a write reaches the image only through a flush or FUA, and dropping this loses the
//! rest. nbdkit dies first, because nbdfuse flushes whenever its file is closed.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;

use crate::eventually;
use crate::shell::{Cleanup, Running};

pub struct Cache {
    _nbdkit: Running,
    _nbdfuse: Running,
    _unmount: Cleanup,
}

impl Cache {
    /// Moves the contents of `drive` to its image, and leaves a link to where the cache shows it.
    pub fn make_room(drive: &Path) -> Result<()> {
        let home = home(drive);
        fs::create_dir_all(home.join("mount"))?;
        fs::rename(drive, Self::image(drive))?;
        Ok(std::os::unix::fs::symlink(home.join("mount/disk"), drive)?)
    }

    /// What survives a power cut.
    pub fn image(drive: &Path) -> PathBuf {
        home(drive).join("image")
    }

    pub fn power_on(drive: &Path) -> Result<Self> {
        let home = home(drive);
        for leftover in ["socket", "nbdkit.ready", "nbdfuse.ready"].map(|name| home.join(name)) {
            if leftover.exists() {
                fs::remove_file(leftover)?;
            }
        }
        let start = |program: &str, arguments: &str| {
            let ready = format!("{program}.ready");
            let mut command = Command::new(program);
            command.args(["--pidfile", &ready]).args(arguments.split(' '));
            command.current_dir(&home).env("TMPDIR", &home).stderr(Stdio::null());
            let running = Running::start(&mut command)?;
            eventually(program, || Ok(home.join(&ready).exists().then_some(())))?;
            anyhow::Ok(running)
        };
        let _unmount = Cleanup::new(r#"fusermount3 -uz "$1""#, [home.join("mount")])?;
        let _nbdkit = start(
            "nbdkit",
            "--exit-with-parent --unix socket --filter=cache file image cache=writeback \
             cache-min-block-size=4096",
        )?;
        let _nbdfuse = start("nbdfuse", "mount/disk --unix socket")?;
        Ok(Self { _nbdkit, _nbdfuse, _unmount })
    }
}

fn home(drive: &Path) -> PathBuf {
    drive.with_extension("cached")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_cut_loses_exactly_what_was_not_synced() {
        let dir = tempfile::tempdir().unwrap();
        let drive = dir.path().join("drive.img");
        fs::write(&drive, [0; 8192]).unwrap();
        Cache::make_room(&drive).unwrap();
        let cache = Cache::power_on(&drive).unwrap();
        let file = fs::File::options().write(true).open(&drive).unwrap();
        file.write_all_at(&[1; 4096], 0).unwrap();
        file.sync_data().unwrap();
        file.write_all_at(&[2; 4096], 4096).unwrap();
        assert_eq!(fs::read(Cache::image(&drive)).unwrap(), [[1; 4096], [0; 4096]].concat());
        drop(cache);
        drop(file);
        let _cache = Cache::power_on(&drive).unwrap();
        assert_eq!(fs::read(&drive).unwrap(), [[1; 4096], [0; 4096]].concat());
    }
}
