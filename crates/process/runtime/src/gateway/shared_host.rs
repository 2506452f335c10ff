//! The directory in shared memory that outlives a gateway process.
//!
//! Invariant: one process at a time uses it, and only files made since the machine last started are
//! believed. After a reboot, a directory that was wrongly put on a disk could hold any mixture of
//! old and new pages.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use holdfast_block::{ClusterId, VolumeId};
use holdfast_gateway::{GuestId, Host, Program, Region, Resident};
use holdfast_map::GatewayId;

use super::mapped_region::MappedRegion;
use super::{GatewayError, guest_process, lock, make_own_dir};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The files are `VOLUME.retained` and, empty, `GUEST.NAME.barred` and
/// `GUEST.VOLUME.TERM.HAS_HUNG_UP.NAME_HASH.resident`.
#[derive(Clone)]
pub struct SharedHost {
    /// Only a process that finds the same files has the same.
    pub identity: u64,
    dir: PathBuf,
    max_region_bytes: usize,
    /// As they were when the process started.
    regions: Arc<[VolumeId]>,
    _lock: Arc<File>,
}

fn file_names(dir: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

impl SharedHost {
    pub fn open(
        root: &Path,
        cluster: ClusterId,
        max_region_bytes: usize,
    ) -> Result<Self, GatewayError> {
        make_own_dir(root, 0o700)?;
        let _lock = Arc::new(lock(root, "retained.lock")?);
        let boot = fs::read_to_string(BOOT_ID).map_err(GatewayError::at(Path::new(BOOT_ID)))?;
        let (prefix, current) = (format!("{cluster}-"), format!("{cluster}-{}", boot.trim()));
        let dir = root.join(&current);
        make_own_dir(&dir, 0o700)?;
        for name in file_names(root).map_err(GatewayError::at(root))? {
            if name.starts_with(&prefix) && name != current {
                fs::remove_dir_all(root.join(name)).map_err(GatewayError::at(root))?;
            }
        }
        let names = file_names(&dir).map_err(GatewayError::at(&dir))?;
        let ids = names.iter().filter_map(|name| name.strip_suffix(".retained")?.parse().ok());
        let device = dir.metadata().map_err(GatewayError::at(&dir))?.dev();
        let path = dir.canonicalize().map_err(GatewayError::at(&dir))?;
        let identity = GatewayId::named(&format!("{device}:{}", path.display())).0;
        let host =
            Self { identity, dir, max_region_bytes, regions: ids.map(VolumeId).collect(), _lock };
        host.forget_dead_guests();
        Ok(host)
    }

    /// Leaves nothing behind unless it is still needed.
    pub fn close(self) {
        self.forget_dead_guests();
        let _ = fs::remove_dir(&self.dir);
    }

    fn region_path(&self, volume: VolumeId) -> PathBuf {
        self.dir.join(format!("{}.retained", volume.0))
    }

    fn bar_path(&self, guest: GuestId, name: &str) -> PathBuf {
        self.dir.join(format!("{}.{name}.barred", guest.0))
    }

    fn resident_path(&self, resident: Resident) -> PathBuf {
        let Resident { volume, guest, term, has_hung_up, name_hash } = resident;
        let term = term.map_or("new".to_owned(), |term| term.to_string());
        self.dir.join(format!("{}.{}.{term}.{has_hung_up}.{name_hash}.resident", guest.0, volume.0))
    }

    fn forget_dead_guests(&self) {
        for name in file_names(&self.dir).unwrap_or_default() {
            let stem = name.strip_suffix(".barred").or(name.strip_suffix(".resident"));
            let guest = stem.and_then(|stem| stem.split('.').next()?.parse().ok());
            if guest.is_some_and(|guest| !guest_process::may_be_running(GuestId(guest))) {
                let _ = fs::remove_file(self.dir.join(name));
            }
        }
    }
}

impl Host for SharedHost {
    fn regions(&self) -> Vec<VolumeId> {
        self.regions.to_vec()
    }

    fn open(&mut self, volume: VolumeId) -> io::Result<Box<dyn Region>> {
        let path = self.region_path(volume);
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Box::new(MappedRegion::new(file, self.max_region_bytes)?))
    }

    fn remove(&mut self, volume: VolumeId) {
        let path = self.region_path(volume);
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!("cannot remove {}: {error}", path.display());
        }
    }

    fn bar(&mut self, guest: GuestId, name: &str) -> io::Result<()> {
        self.forget_dead_guests();
        if guest_process::may_be_running(guest) {
            let (path, pid) = (self.bar_path(guest, name), guest_process::pid(guest));
            File::create(&path)?;
            tracing::error!("process {pid} is barred from {name} while {} exists", path.display());
        }
        Ok(())
    }

    fn is_barred(&self, guest: GuestId, name: &str) -> bool {
        self.bar_path(guest, name).exists()
    }

    fn residents(&self) -> Vec<Resident> {
        let parse = |name: String| {
            let mut parts = name.strip_suffix(".resident")?.split('.');
            let guest = GuestId(parts.next()?.parse().ok()?);
            let volume = VolumeId(parts.next()?.parse().ok()?);
            let (term, has_hung_up) = (parts.next()?.parse().ok(), parts.next()?.parse().ok()?);
            Some(Resident {
                volume,
                guest,
                term,
                has_hung_up,
                name_hash: parts.next()?.parse().ok()?,
            })
        };
        let names = file_names(&self.dir).unwrap_or_default();
        let mut all: Vec<_> = names.into_iter().filter_map(parse).collect();
        all.sort();
        all
    }

    fn add_resident(&mut self, resident: Resident) -> io::Result<()> {
        File::create(self.resident_path(resident)).map(drop)
    }

    fn remove_resident(&mut self, resident: Resident) {
        let _ = fs::remove_file(self.resident_path(resident));
    }

    fn is_running(&self, guest: GuestId) -> bool {
        guest_process::may_be_running(guest)
    }

    fn program(&self, guest: GuestId) -> Program {
        guest_process::program(guest)
    }

    fn was_started_with(&self, guest: GuestId, name: &str) -> bool {
        guest_process::was_started_with(guest, name)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    #[test]
    fn regions_and_bars_outlive_the_process_but_not_the_boot() {
        let root = tempfile::tempdir().unwrap();
        let guest = guest_process::at_far_end(UnixStream::pair().unwrap().0);
        let mut host = SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
        let mut region = host.open(VolumeId(3)).unwrap();
        region.resize(8192).unwrap();
        region.write(4096, b"kept");
        region.commit(8, 0x0102);
        host.bar(guest, "db.1").unwrap();
        let resident =
            Resident { volume: VolumeId(3), guest, term: Some(9), has_hung_up: true, name_hash: 4 };
        host.add_resident(resident).unwrap();
        drop((region, host));

        let mut host = SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
        assert_eq!((host.regions(), host.residents()), (vec![VolumeId(3)], vec![resident]));
        assert!(host.is_barred(guest, "db.1") && !host.is_barred(guest, "db"));
        let mut bytes = [0; 8192];
        host.open(VolumeId(3)).unwrap().read(0, &mut bytes);
        assert_eq!((&bytes[8..10], &bytes[4096..4100]), (&[2, 1][..], &b"kept"[..]));

        fs::rename(&host.dir, root.path().join(format!("{CLUSTER}-an-earlier-boot"))).unwrap();
        drop(host);
        assert_eq!(SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap().regions(), []);
    }

    #[test]
    fn two_gateways_cannot_share_a_directory() {
        let root = tempfile::tempdir().unwrap();
        let _first = SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
        let second = SharedHost::open(root.path(), CLUSTER, 1 << 20);
        assert!(matches!(second, Err(GatewayError::InUse(_))));
    }
}
