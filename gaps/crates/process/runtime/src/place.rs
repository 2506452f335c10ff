//! Where a server runs: its host, which its drives name, and its place, which tells it from a clone.
//!
//! Invariant: two processes that listen on one IP address at one time have different places.
//!
//! A place is a port, in one network namespace, in one boot of one machine. `/etc/machine-id` would
//! outlast a reboot, but machines that are cloned from one image can share it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use holdfast_block::ChecksumKey;

use crate::entropy;

/// This machine's, through all its boots. It is a hash, since machine-id(5) asks that the id be kept private.
/// Machines that have none, as many containers do, all get the same, and their servers' names tell them apart.
pub fn host_id() -> io::Result<String> {
    let id = match fs::read_to_string("/etc/machine-id") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        read => read.map_err(|error| {
            io::Error::other(format!("cannot read /etc/machine-id ({error}); give --host-id"))
        })?,
    };
    Ok(format!("{:016x}", ChecksumKey::new([0; 32]).of_bytes(id.trim().as_bytes()).0))
}

/// `proc` is where procfs is mounted.
pub(crate) fn place(proc: &Path, port: u16) -> u64 {
    read_place(proc, port).unwrap_or_else(|error| {
        tracing::warn!(
            %error,
            "the boot id or the network namespace cannot be read in /proc, so a restart waits \
             2 s for its drives. Let the server read them"
        );
        entropy()
    })
}

fn read_place(proc: &Path, port: u16) -> io::Result<u64> {
    let boot = fs::read_to_string(proc.join("sys/kernel/random/boot_id"))?;
    if boot.trim().is_empty() {
        return Err(io::Error::other("the boot id is empty"));
    }
    let network = fs::metadata(proc.join("self/ns/net"))?.ino();
    Ok(ChecksumKey::new([0; 32]).of_bytes(format!("{boot} {network} {port}").as_bytes()).0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_restart_has_the_same_place() {
        let [one, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [one, other] = [one.path(), other.path()];
        let boot = |proc: &Path, id| fs::write(proc.join("sys/kernel/random/boot_id"), id).unwrap();
        assert_ne!(place(one, 7400), place(one, 7400), "nothing is known of the machine");
        for proc in [one, other] {
            fs::create_dir_all(proc.join("sys/kernel/random")).unwrap();
            fs::create_dir_all(proc.join("self/ns")).unwrap();
            fs::write(proc.join("self/ns/net"), "").unwrap();
            boot(proc, "first");
        }
        let first = place(one, 7400);
        assert_eq!(first, place(one, 7400));
        assert_ne!(first, place(one, 7500), "another port");
        assert_ne!(first, place(other, 7400), "another network namespace");
        boot(one, "second");
        assert_ne!(first, place(one, 7400), "another machine");
        assert_eq!(place(Path::new("/proc"), 7400), place(Path::new("/proc"), 7400));
    }
}
