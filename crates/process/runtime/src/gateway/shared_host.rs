//! The directory in shared memory that outlives a gateway process.
//!
//! Invariant: it is in memory, one process at a time uses it, and only files made since the machine
//! last started are believed.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use holdfast_block::{ClusterId, VolumeId};
use holdfast_gateway::{EVERY_VOLUME, GuestId, Host, Note, Program, Region};
use holdfast_map::{AttachmentId, GatewayId};
use holdfast_wire::control::Incarnation;
use rustix::fs::{CWD, FileType, Mode, mknodat, statfs};
use rustix::io::Errno;

use super::ledger::Ledger;
use super::mapped_region::MappedRegion;
use super::notes::{self, BARRED, line_of};
use super::{GatewayError, guest_process, lock, make_own_dir};
use crate::entropy;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The kernel's numbers for tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// The files are `VOLUME.retained`, and `MEMORY.identity` with the [`Ledger`]. That has the notes and
/// the bars, except that a bar on processes which the gateway cannot see is an empty file,
/// `GUEST.NAME.barred`: they never seem to end, so an operator must be able to lift it.
#[derive(Clone)]
pub struct SharedHost {
    /// Only a process that looks for its files in the same place has the same.
    pub place: u64,
    pub incarnation: Incarnation,
    dir: PathBuf,
    max_region_bytes: usize,
    /// As they were when the process started.
    regions: Arc<[VolumeId]>,
    ledger: Arc<Ledger>,
    /// As in the ledger.
    notes: Arc<Mutex<BTreeSet<Note>>>,
    _lock: Arc<File>,
}

/// Makes an empty file. It needs no descriptor, of which there may be none to spare.
fn touch(path: &Path) -> io::Result<()> {
    match mknodat(CWD, path, FileType::RegularFile, Mode::RUSR | Mode::WUSR, 0) {
        Ok(()) | Err(Errno::EXIST) => Ok(()),
        Err(_) => File::create(path).map(drop),
    }
}

fn bar_line(guest: GuestId, name: &str) -> String {
    format!("{}.{name}{BARRED}", guest.0)
}

/// The memory's identity, and its ledger.
fn open_ledger(dir: &Path, names: &[String]) -> io::Result<(u64, Ledger)> {
    let path = |memory: u64| dir.join(format!("{memory}.identity"));
    if let Some(memory) = names.iter().find_map(|it| it.strip_suffix(".identity")?.parse().ok()) {
        if let Some(ledger) = Ledger::open(&path(memory))? {
            return Ok((memory, ledger));
        }
        tracing::error!("{} is damaged, so the memory counts as lost", dir.display());
        fs::remove_file(path(memory))?;
    }
    let (memory, draft) = (entropy(), dir.join("draft"));
    let ledger = Ledger::create(&draft)?;
    // What they hold can no longer be sent, but it tells whose writes are lost.
    for name in names {
        if let Some(volume) = name.strip_suffix(".retained").and_then(|it| it.parse().ok()) {
            ledger.record_length(VolumeId(volume), dir.join(name).metadata()?.len() as usize)?;
        }
    }
    fs::rename(draft, path(memory))?;
    Ok((memory, ledger))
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
        let kind = statfs(root).map_err(|it| GatewayError::at(root)(it.into()))?.f_type;
        if !IN_MEMORY.contains(&(kind as u32)) {
            return Err(GatewayError::NotInMemory(root.to_owned()));
        }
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
        let (memory, ledger) = open_ledger(&dir, &names).map_err(GatewayError::at(&dir))?;
        let program = |it: &Note| guest_process::program(it.guest, it.name.as_str(), it.attachment);
        let notes = notes::recall(&ledger, program)
            .map_err(|source| GatewayError::Notes { dir: dir.clone(), source })?;
        let regions: BTreeSet<_> = ids.map(VolumeId).chain(ledger.volumes()).collect();
        Ok(Self {
            place: GatewayId::named(&format!("{device}:{}", path.display())).0,
            incarnation: Incarnation {
                boot: GatewayId::named(boot.trim()).0,
                memory,
                uptime: guest_process::uptime(),
            },
            dir,
            max_region_bytes,
            regions: regions.into_iter().collect(),
            ledger: Arc::new(ledger),
            notes: Arc::new(Mutex::new(notes)),
            _lock,
        })
    }

    /// Leaves nothing behind unless it is still needed, as the directory's identity always is.
    pub fn close(mut self) {
        self.forget_dead_guests();
    }

    pub fn receipts_path(&self) -> PathBuf {
        self.dir.join("receipts")
    }

    fn region_path(&self, volume: VolumeId) -> PathBuf {
        self.dir.join(format!("{}.retained", volume.0))
    }

    fn known(&self) -> MutexGuard<'_, BTreeSet<Note>> {
        self.notes.lock().expect("a panic ends the process")
    }

    fn forget_dead_guests(&mut self) {
        for name in file_names(&self.dir).into_iter().flatten().chain(self.ledger.after("")) {
            let guest = name.strip_suffix(BARRED).and_then(|it| it.split('.').next()?.parse().ok());
            if guest.is_some_and(|guest| !guest_process::may_be_running(GuestId(guest))) {
                let _ = (self.ledger.remove(&name), fs::remove_file(self.dir.join(name)));
            }
        }
        let dead = self.notes().into_iter().filter(|it| !guest_process::may_be_running(it.guest));
        dead.for_each(|note| self.remove_note(note));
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
        Ok(Box::new(MappedRegion::new(file, self.max_region_bytes, volume, self.ledger.clone())?))
    }

    fn remove(&mut self, volume: VolumeId) {
        let path = self.region_path(volume);
        if let Err(error) =
            self.ledger.record_length(volume, 0).and_then(|()| fs::remove_file(&path))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!("cannot remove {}: {error}", path.display());
        }
    }

    fn bar(&mut self, guest: GuestId, name: &str) -> io::Result<()> {
        self.forget_dead_guests();
        if guest_process::may_be_running(guest) {
            let (line, pid) = (bar_line(guest, name), guest_process::pid(guest));
            let name = if name == EVERY_VOLUME { "every volume" } else { name };
            if !guest_process::started_at(guest).is_zero() && self.ledger.put(None, &line).is_ok() {
                tracing::error!("process {pid} is barred from {name} for as long as it runs");
                return Ok(());
            }
            let path = self.dir.join(line);
            touch(&path)?;
            tracing::error!("process {pid} is barred from {name} while {} exists", path.display());
        }
        Ok(())
    }

    fn is_barred(&self, guest: GuestId, name: &str) -> bool {
        let line = bar_line(guest, name);
        self.ledger.contains(&line) || self.dir.join(line).try_exists().unwrap_or(true)
    }

    fn notes(&self) -> Vec<Note> {
        self.known().iter().copied().collect()
    }

    /// Each new client is looked up, so this copies nobody else's.
    fn notes_of(&self, guest: GuestId) -> Vec<Note> {
        self.known().iter().filter(|it| it.guest == guest).copied().collect()
    }

    fn put_note(&mut self, old: Option<Note>, new: Note) -> io::Result<()> {
        self.ledger.put(old.map(line_of).as_deref(), &line_of(new))?;
        let mut notes = self.known();
        old.inspect(|old| _ = notes.remove(old));
        notes.insert(new);
        Ok(())
    }

    fn remove_note(&mut self, note: Note) {
        self.known().remove(&note);
        let _ = self.ledger.remove(&line_of(note));
    }

    fn is_running(&self, guest: GuestId) -> bool {
        guest_process::may_be_running(guest)
    }

    fn started_at(&self, guest: GuestId) -> Duration {
        guest_process::started_at(guest)
    }

    fn qemu_started_before(&self, uptime: Duration) -> io::Result<Option<GuestId>> {
        let found = guest_process::qemu_started_before(uptime)?;
        Ok(found.inspect(|&guest| {
            tracing::warn!(
                pid = guest_process::pid(guest),
                "this QEMU is older than the loss of the shared memory; no guest can migrate from here until it ends"
            );
        }))
    }

    fn program(&self, guest: GuestId, name: &str, id: AttachmentId) -> io::Result<Program> {
        guest_process::program(guest, name, id)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use holdfast_gateway::{Frontend, Name, Standing};

    use super::*;

    const CLUSTER: ClusterId = ClusterId(7);

    fn in_memory() -> tempfile::TempDir {
        tempfile::tempdir_in("/dev/shm").unwrap()
    }

    fn note_of(guest: GuestId) -> Note {
        Note {
            attachment: AttachmentId { volume: VolumeId(3), number: 5 },
            guest,
            name: Name::new("db.1@a.2"),
            is_named: false,
            tenure: 6,
            program: Program::BootedQemu,
            frontend: Frontend::Nbd,
            standing: Standing::Open,
            is_unaccounted: false,
            is_paused: false,
        }
    }

    #[test]
    fn regions_and_bars_outlive_the_process_but_not_the_boot() {
        let root = in_memory();
        let guest = guest_process::at_far_end(UnixStream::pair().unwrap().0).unwrap();
        let mut host = SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
        let mut region = host.open(VolumeId(3)).unwrap();
        region.resize(8192).and_then(|()| region.confirm_length()).unwrap();
        region.write(4096, b"kept");
        region.commit(8, 0x0102);
        host.bar(guest, "db.1").unwrap();
        let (open, closed) =
            (note_of(guest), Note { standing: Standing::Closed, ..note_of(guest) });
        host.put_note(None, open).and_then(|()| host.put_note(Some(open), closed)).unwrap();
        drop((region, host));

        let mut host = SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
        assert_eq!((host.regions(), host.notes()), (vec![VolumeId(3)], vec![closed]));
        assert!(host.is_barred(guest, "db.1") && !host.is_barred(guest, "db"));
        let mut bytes = [0; 8192];
        host.open(VolumeId(3)).unwrap().read(0, &mut bytes);
        assert_eq!((&bytes[8..10], &bytes[4096..4100]), (&[2, 1][..], &b"kept"[..]));

        fs::rename(&host.dir, root.path().join(format!("{CLUSTER}-an-earlier-boot"))).unwrap();
        drop(host);
        assert_eq!(SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap().regions(), []);
    }

    #[test]
    fn an_emptied_directory_is_another_memory() {
        let root = in_memory();
        let start_and_stop = || {
            let host = SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
            let found = (host.incarnation.memory, host.dir.clone());
            host.close();
            found
        };
        let (memory, dir) = start_and_stop();
        assert_eq!(start_and_stop().0, memory);
        fs::remove_dir_all(dir).unwrap();
        assert_ne!(start_and_stop().0, memory);
    }

    #[test]
    fn a_region_that_has_been_removed_or_cut_short_cannot_be_opened() {
        for left in [None, Some(0), Some(4096)] {
            let (root, [lost, other]) = (in_memory(), [3, 4].map(VolumeId));
            let start = || SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
            let mut host = start();
            for (volume, length) in [(lost, 8192), (other, 8192), (other, 4096)] {
                let mut region = host.open(volume).unwrap();
                region.resize(length).and_then(|()| region.confirm_length()).unwrap();
            }
            let path = host.region_path(lost);
            match left {
                Some(length) => fs::write(path, vec![0; length]).unwrap(),
                None => fs::remove_file(path).unwrap(),
            }
            for _ in 0..2 {
                drop(host);
                host = start();
                assert_eq!(host.regions(), [lost, other]);
                assert!(host.open(lost).is_err() && host.open(other).is_ok());
            }
            host.remove(lost);
            drop(host);
            assert_eq!(start().regions(), [other]);
        }
    }

    #[test]
    fn a_length_that_was_not_confirmed_is_forgotten() {
        let root = in_memory();
        let start = || SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
        let mut region = start().open(VolumeId(3)).unwrap();
        region.resize(4096).and_then(|()| region.confirm_length()).unwrap();
        region.resize(8192).unwrap();
        assert_eq!(start().open(VolumeId(3)).unwrap().length(), 4096);
    }

    /// Each file in turn is removed, cut short, or has one of its sectors zeroed.
    #[test]
    fn no_note_or_bar_can_be_lost_unless_the_whole_memory_is() {
        let guest = guest_process::at_far_end(UnixStream::pair().unwrap().0).unwrap();
        let note = note_of(guest);
        for way in 0.. {
            let root = in_memory();
            let start = || SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
            let mut host = start();
            host.put_note(None, note).and_then(|()| host.bar(guest, "db")).unwrap();
            let (memory, dir) = (host.incarnation.memory, host.dir.clone());
            drop(host);
            let names = file_names(&dir).unwrap();
            let path = dir.join(&names[way % names.len()]);
            let (mut bytes, way) = (fs::read(&path).unwrap(), way / names.len());
            let sector = (way / 2).saturating_sub(1) * 512;
            match way {
                0 | 1 => fs::remove_file(&path).unwrap(),
                _ if sector >= bytes.len() => break,
                _ if way % 2 == 0 => fs::write(&path, &bytes[..sector]).unwrap(),
                _ => {
                    bytes.iter_mut().skip(sector).take(512).for_each(|it| *it = 0);
                    fs::write(&path, bytes).unwrap();
                }
            }
            let host = start();
            let is_known = host.notes() == [note] && host.is_barred(guest, "db");
            assert!(is_known || host.incarnation.memory != memory, "a guest passes for a new one");
        }
    }

    #[test]
    fn a_directory_on_a_disk_is_refused() {
        let beside_this_program = std::env::current_exe().unwrap().with_file_name("");
        let root = tempfile::tempdir_in(beside_this_program).unwrap();
        let kind = std::process::Command::new("stat").args(["-fc", "%T"]).arg(root.path()).output();
        let is_in_memory = [&b"tmpfs\n"[..], b"ramfs\n"].contains(&&kind.unwrap().stdout[..]);
        let opened = SharedHost::open(root.path(), CLUSTER, 1 << 20);
        assert_eq!(matches!(opened, Err(GatewayError::NotInMemory(_))), !is_in_memory);
    }

    #[test]
    fn two_gateways_cannot_share_a_directory() {
        let root = in_memory();
        let _first = SharedHost::open(root.path(), CLUSTER, 1 << 20).unwrap();
        let second = SharedHost::open(root.path(), CLUSTER, 1 << 20);
        assert!(matches!(second, Err(GatewayError::InUse(_))));
    }
}
