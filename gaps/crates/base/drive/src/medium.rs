//! What tells a device or a file from a copy of it.
//!
//! Invariant: a medium that still has any one of its names is the same. Drives record them, so their form must never
//! change. At least one of them outlasts a boot, and a change of path or bay.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::IpAddr;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::{AccessError, sysfs};

/// Where NVMe, SCSI and SATA, and virtio name a disk.
const NAMES: [&str; 3] = ["wwid", "device/wwid", "serial"];
/// What `statfs` calls Btrfs and ZFS. Each of their snapshots has the same inodes, and an id of its own.
const WITH_SNAPSHOTS: [u32; 2] = [0x9123_683e, 0x2fc1_2fc1];
/// It is on no disk, so its names are copied with none.
const TMPFS: u32 = 0x0102_1994;

/// Of what a path leads to.
#[derive(Clone, Debug, Default)]
pub struct Names {
    /// Some of these are copied with a disk. They are all that release 2 knows.
    pub medium: BTreeSet<String>,
    /// None of these is. Each ends in a disk's name, or failing that in one of the machine's.
    pub footing: BTreeSet<String>,
    /// Which device or file it is to the running kernel.
    node: (u64, Option<String>, Option<u64>),
}

impl Names {
    /// `ip` is the server's address.
    pub fn of(path: &Path, ip: IpAddr) -> Result<Self, AccessError> {
        let found = fs::metadata(path).map_err(AccessError::during("examine", path))?;
        let (device, inode) = match found.file_type().is_block_device() {
            true => (found.rdev(), None),
            false => (found.dev(), Some(found.ino())),
        };
        // Within a boot, the kernel never gives this number to a second disk.
        let disk = ["diskseq", "../diskseq"]
            .iter()
            .find_map(|it| sysfs::setting(&sysfs::of_device(device), it));
        let at_address = format!("a device at {ip}");
        let mut medium = Naming::Medium.of_path(path);
        if medium.is_empty() {
            medium = beside(network_cards()).chain([at_address.clone()]).collect();
        }
        // A static address is copied with a machine's settings. A container may see cards that are not its own.
        let own = fs::read_to_string("/proc/net/dev").unwrap_or_default();
        let own = Vec::from_iter(own.lines().filter_map(|it| Some(it.split_once(':')?.0.trim())));
        let cards = network_cards().filter(|card| own.iter().any(|it| card.ends_with(it)));
        let mut machine = BTreeSet::from_iter(beside(cards));
        if machine.is_empty() {
            machine.insert(at_address);
        }
        // So a container that is started again with another address keeps its drives.
        let boot = sysfs::setting("/proc/sys/kernel/random".as_ref(), "boot_id");
        machine.extend(
            disk.as_ref().zip(boot).map(|(disk, boot)| format!("a device as {disk} of {boot}")),
        );
        let (naming, node) = (Naming::Footing { machine }, (device, disk, inode));
        Ok(Self { medium, footing: naming.or_machine(naming.of_path(path)), node })
    }

    /// For two looks within one boot.
    pub fn are_of_the_same(&self, other: &Self) -> bool {
        self.node == other.node && !self.medium.is_disjoint(&other.medium)
    }
}

/// A clone of a virtual machine is given others.
fn network_cards() -> impl Iterator<Item = PathBuf> {
    let cards = fs::read_dir("/sys/class/net").into_iter().flatten().flatten().map(|it| it.path());
    cards.filter(|it| it.join("device").exists())
}

fn beside(cards: impl Iterator<Item = PathBuf>) -> impl Iterator<Item = String> {
    cards.filter_map(|it| Some(format!("a device beside {}", sysfs::setting(&it, "address")?)))
}

enum Naming {
    Medium,
    Footing { machine: BTreeSet<String> },
}

impl Naming {
    fn of_path(&self, path: &Path) -> BTreeSet<String> {
        let Ok(node) = fs::metadata(path) else { return BTreeSet::new() };
        if node.file_type().is_block_device() {
            return self.of_device(&sysfs::of_device(node.rdev()));
        }
        // An inode's number is soon used again.
        let born = node.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let mut own = format!("file {} {}", node.ino(), born.unwrap_or_default().as_nanos());
        let mut devices = vec![sysfs::of_device(node.dev())];
        let kind = rustix::fs::statfs(path).map_or(0, |it| it.f_type as u32);
        if kind == TMPFS {
            return [own].into();
        } else if matches!(self, Self::Footing { .. }) && WITH_SNAPSHOTS.contains(&kind) {
            own += &format!(" in {}", rustix::fs::statvfs(path).map_or(0, |it| it.f_fsid));
            devices.extend(File::open(path).iter().flat_map(sysfs::beneath_btrfs));
        }
        self.on_each(own, devices.iter().flat_map(|it| self.of_device(it)).collect())
    }

    fn or_machine(&self, disks: BTreeSet<String>) -> BTreeSet<String> {
        match self {
            Self::Footing { machine } if disks.is_empty() => machine.clone(),
            _ => disks,
        }
    }

    /// Its own name is copied with its disks, so theirs count too. It may be extended to others.
    fn on_each(&self, own: String, disks: BTreeSet<String>) -> BTreeSet<String> {
        let disks = self.or_machine(disks);
        match disks.is_empty() {
            true => [own].into(),
            false => disks.iter().map(|it| format!("{own} on {it}")).collect(),
        }
    }

    fn of_device(&self, device: &Path) -> BTreeSet<String> {
        let setting = |name| sysfs::setting(device, name).filter(|it| !it.is_empty());
        if let Some(number) = setting("partition") {
            let disks = self.of_device(&device.join(".."));
            return disks.iter().map(|it| format!("{it} part {number}")).collect();
        }
        let mut disks =
            BTreeSet::from_iter(sysfs::beneath(device).iter().flat_map(|it| self.of_device(it)));
        disks.extend(setting("loop/backing_file").iter().flat_map(|it| self.of_path(it.as_ref())));
        // Half of a mirror may be an old copy of the whole.
        if device.join("md").exists() && !disks.is_empty() {
            disks = [Vec::from_iter(disks).join(", ")].into();
        }
        match (NAMES.into_iter().find_map(setting), setting("dm/uuid")) {
            (Some(own), _) => Self::Medium.on_each(own, disks),
            (None, Some(own)) if !is_passing(&own) => self.on_each(own, disks),
            (None, _) => disks,
        }
    }
}

/// dm-crypt's has the name that it was opened under. LVM slips a `-real` beneath a volume that has a snapshot.
fn is_passing(name: &str) -> bool {
    name.starts_with("CRYPT-") || (name.starts_with("LVM-") && name.ends_with("-real"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of_device(device: &Path) -> BTreeSet<String> {
        Naming::Medium.of_device(device)
    }

    fn names(path: &Path) -> [BTreeSet<String>; 2] {
        let Names { medium, footing, .. } = Names::of(path, [127, 0, 0, 1].into()).unwrap();
        [medium, footing]
    }

    #[test]
    fn a_footing_goes_by_the_machine_only_where_no_disk_has_a_name() {
        let device = tempfile::tempdir().unwrap();
        let on = |machine: &str| {
            let naming = Naming::Footing { machine: [machine.to_owned()].into() };
            naming.or_machine(naming.of_device(device.path()))
        };
        assert!(on("original").is_disjoint(&on("clone")));
        for (file, is_named) in [("dm/uuid", false), ("slaves/vda/serial", true)] {
            let file = device.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "name").unwrap();
            assert_eq!(on("original").is_disjoint(&on("clone")), !is_named);
        }
    }

    #[test]
    fn a_file_keeps_its_name_when_it_is_renamed_or_rewritten_and_a_copy_has_another() {
        let folder = tempfile::tempdir().unwrap();
        let [first, renamed, copy] = ["a", "b", "c"].map(|it| folder.path().join(it));
        fs::write(&first, "old").unwrap();
        let name = names(&first);
        fs::rename(&first, &renamed).unwrap();
        fs::write(&renamed, "newer").unwrap();
        fs::copy(&renamed, &copy).unwrap();
        assert_eq!(names(&renamed), name);
        assert_ne!(names(&copy), name);
    }

    #[test]
    fn a_device_is_named_with_all_beneath_it_however_many_paths_they_have() {
        let device = tempfile::tempdir().unwrap();
        assert!(of_device(device.path()).is_empty());
        for (file, text) in [
            ("dm/uuid", "LVM-1"),
            ("slaves/sda/device/wwid", "naa.5"),
            ("slaves/sdb/device/wwid", "naa.5"),
            ("p2/partition", "2"),
        ] {
            let file = device.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, format!("{text}\n")).unwrap();
        }
        let names = |path: &str| Vec::from_iter(of_device(&device.path().join(path)));
        assert_eq!(names(""), ["LVM-1 on naa.5"]);
        assert_eq!(names("p2"), ["LVM-1 on naa.5 part 2"]);
    }

    /// Of an encrypted logical volume.
    fn names_of(mapping: &str, volume: &str, beneath: &[(&str, &str)]) -> BTreeSet<String> {
        let device = tempfile::tempdir().unwrap();
        for (file, text) in [("dm/uuid", volume), ("../../dm/uuid", mapping)].iter().chain(beneath)
        {
            let file = device.path().join("slaves/lv").join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        of_device(device.path())
    }

    #[test]
    fn a_volume_keeps_a_name_when_it_is_extended_snapshotted_or_opened_as_another() {
        let (disk, other) = (("slaves/a/wwid", "eui.1"), ("slaves/b/wwid", "eui.2"));
        let real = [("slaves/r/dm/uuid", "LVM-1-real"), ("slaves/r/slaves/a/wwid", "eui.1")];
        let is_same = |it| !names_of("CRYPT-LUKS2-7-data", "LVM-1", &[disk]).is_disjoint(&it);
        assert!(is_same(names_of("CRYPT-LUKS2-7-data", "LVM-1", &[disk, other])));
        assert!(is_same(names_of("CRYPT-LUKS2-7-data", "LVM-1", &real)));
        assert!(is_same(names_of("CRYPT-LUKS2-7-renamed", "LVM-1", &[disk])));
        assert!(!is_same(names_of("CRYPT-LUKS2-7-data", "LVM-1", &[other])));
        assert!(!is_same(names_of("CRYPT-LUKS2-7-data", "LVM-2", &real)), "its snapshot");
    }
}
