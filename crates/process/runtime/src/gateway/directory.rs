//! The volumes' unix sockets, and which volume goes by each name.
//!
//! Invariant: a volume's sockets have the same paths in every process, and those fit a socket
//! address. Only the volume that holds a name can remove its sockets.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::Hasher;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, symlink};
use std::os::unix::net::UnixListener as StdListener;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use holdfast_block::VolumeId;
use holdfast_map::{AttachmentId, VolumeSpec};
use holdfast_nbd::server::{Export, Exports};
use holdfast_vhost::Closer;
use holdfast_wire::control::GatewayInfo;
use mio::net::UnixListener;
use rustc_hash::FxHasher;

use super::frontend::{self, PROTOCOLS, Protocol, extension};
use super::{GatewayError, lock, make_own_dir};

fn socket_path(dir: &Path, stem: &str, protocol: Protocol) -> PathBuf {
    dir.join(format!("{stem}.{}", extension(protocol)))
}

fn id_socket_path(dir: &Path, id: AttachmentId) -> PathBuf {
    socket_path(dir, &id.socket_stem(), Protocol::VhostUser)
}

const LOCK_FILE: &str = "sockets.lock";
/// The highest ids stand for volumes of which only the names are known.
const MOST_STAND_INS: u64 = 4096;

fn is_stand_in(volume: VolumeId) -> bool {
    volume.0 > u64::MAX - MOST_STAND_INS
}

pub struct Directory {
    /// As guests are told it.
    dir: PathBuf,
    /// Whether `dir` is a link to the configured directory, whose own path would not do.
    is_alias: bool,
    /// Of the sockets that the last process left, each with an id that stands in for its volume's.
    pub former_names: Vec<(VolumeId, String)>,
    /// The ids for which it left sockets.
    pub former_ids: Vec<AttachmentId>,
    state: Mutex<State>,
    _lock: File,
}

struct State {
    volumes: BTreeMap<String, (VolumeId, Export)>,
    /// Each export of a snapshot, and the volume that the snapshot is of.
    origins: BTreeMap<VolumeId, VolumeId>,
    /// The last process's NBD sockets, listening again so that its guests wait instead of failing.
    /// Not its vhost-user ones: QEMU redials those by itself, and freezes while it awaits a reply.
    unclaimed: BTreeMap<PathBuf, UnixListener>,
    /// Names whose sockets only give errors, to the guests of a volume that has left.
    vacated: BTreeMap<String, VolumeId>,
    id_owners: BTreeMap<AttachmentId, VolumeId>,
    lanes_starting: u16,
    /// A second handle on each volume's NBD socket, which outlives its lane.
    spares: BTreeMap<String, OwnedFd>,
}

impl Directory {
    /// `inherited` are the listeners of the last program in this process.
    pub fn open(
        configured: &Path,
        lanes: u16,
        inherited: Vec<StdListener>,
    ) -> Result<Self, GatewayError> {
        let real = fs::create_dir_all(configured).and_then(|()| configured.canonicalize());
        let real = real.map_err(GatewayError::at(configured))?;
        let _lock = lock(&real, LOCK_FILE)?;
        let is_alias = !GatewayInfo::suits_a_uri(real.as_os_str().as_encoded_bytes());
        let dir = if is_alias { make_alias(&real)? } else { real };
        let unclaimed = listen_again(&dir, inherited).map_err(GatewayError::at(configured))?;
        let names = unclaimed.keys().filter_map(|it| Some(it.file_stem()?.to_str()?.to_owned()));
        let former_names =
            (0..MOST_STAND_INS).map(|it| VolumeId(u64::MAX - it)).zip(names).collect();
        let former_ids = remove_id_sockets(&dir).map_err(GatewayError::at(configured))?;
        let state = State {
            volumes: BTreeMap::new(),
            origins: BTreeMap::new(),
            unclaimed,
            vacated: BTreeMap::new(),
            id_owners: BTreeMap::new(),
            lanes_starting: lanes,
            spares: BTreeMap::new(),
        };
        Ok(Self { dir, is_alias, former_names, former_ids, state: Mutex::new(state), _lock })
    }

    /// The sockets stay, to tell the next process where guests will knock.
    pub fn close(&self) {
        if self.is_alias {
            let _ = fs::remove_file(&self.dir);
        }
    }

    /// For a successor in this same process.
    pub fn take_nbd_sockets(&self) -> Vec<OwnedFd> {
        let mut state = self.state();
        let unclaimed = std::mem::take(&mut state.unclaimed).into_values().map(OwnedFd::from);
        unclaimed.chain(std::mem::take(&mut state.spares).into_values()).collect()
    }

    pub fn socket_dir(&self) -> String {
        self.dir.display().to_string()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    /// Gives the volume its name, and one of the sockets that go with it.
    pub fn publish(&self, volume: &VolumeSpec, protocol: Protocol) -> io::Result<UnixListener> {
        let mut state = self.state();
        state.volumes.insert(volume.name.clone(), (volume.id, frontend::export(volume)));
        state.vacated.remove(&volume.name);
        let path = socket_path(&self.dir, &volume.name, protocol);
        let listener = state.unclaimed.remove(&path).map_or_else(|| bind(&path), Ok)?;
        if protocol == Protocol::Nbd {
            frontend::refuse_descriptors(&listener);
            state.spares.insert(volume.name.clone(), listener.as_fd().try_clone_to_owned()?);
        }
        Ok(listener)
    }

    /// It is forgotten when the export is withdrawn.
    pub fn note_origin(&self, export: VolumeId, origin: VolumeId) {
        self.state().origins.insert(export, origin);
    }

    pub fn origin(&self, export: VolumeId) -> Option<VolumeId> {
        self.state().origins.get(&export).copied()
    }

    /// Makes sockets for a volume that has left, unless the name is in use. Any volume may take it.
    pub fn publish_vacated(&self, volume: VolumeId, name: &str) -> Option<[UnixListener; 2]> {
        let mut state = self.state();
        let stays = |&old: &VolumeId| !is_stand_in(old) || is_stand_in(volume);
        if state.volumes.contains_key(name) || state.vacated.get(name).is_some_and(stays) {
            return None;
        }
        let [nbd, vhost] = PROTOCOLS.map(|it| bind(&socket_path(&self.dir, name, it)).ok());
        let listeners = [nbd?, vhost?];
        state.vacated.insert(name.to_owned(), volume);
        Some(listeners)
    }

    /// A vhost-user client cannot say what it wants, so each id has a socket of its own. A snapshot's passes
    /// from one export to the next, whichever lanes they have.
    pub fn publish_id(
        &self,
        id: AttachmentId,
        owner: VolumeId,
        is_live: bool,
    ) -> io::Result<UnixListener> {
        let mut state = self.state();
        if !is_live && state.id_owners.contains_key(&id) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        bind(&id_socket_path(&self.dir, id)).inspect(|_| _ = state.id_owners.insert(id, owner))
    }

    pub fn owner_of(&self, id: AttachmentId) -> Option<VolumeId> {
        self.state().id_owners.get(&id).copied()
    }

    pub fn withdraw_id(&self, id: AttachmentId, owner: VolumeId) {
        let mut state = self.state();
        if state.id_owners.get(&id) == Some(&owner) {
            state.id_owners.remove(&id);
            let _ = fs::remove_file(id_socket_path(&self.dir, id));
        }
    }

    pub fn is_vacated_by(&self, volume: VolumeId, name: &str) -> bool {
        self.state().vacated.get(name) == Some(&volume)
    }

    pub fn update(&self, volume: VolumeId, export: &Export) {
        if let Some((id, known)) = self.state().volumes.get_mut(&export.name)
            && *id == volume
        {
            *known = export.clone();
        }
    }

    /// Another lane may already have given the name to a newer volume.
    pub fn withdraw(&self, volume: VolumeId, name: &str) {
        let mut state = self.state();
        state.origins.remove(&volume);
        if state.volumes.get(name).is_some_and(|&(id, _)| id == volume)
            || state.vacated.get(name) == Some(&volume)
        {
            state.volumes.remove(name);
            state.vacated.remove(name);
            state.spares.remove(name);
            for protocol in PROTOCOLS {
                let _ = fs::remove_file(socket_path(&self.dir, name, protocol));
            }
        }
    }

    /// Once every lane has published its volumes, the sockets left over belong to none.
    pub fn lane_has_started(&self) {
        let mut state = self.state();
        state.lanes_starting -= 1;
        if state.lanes_starting == 0 {
            for (path, listener) in std::mem::take(&mut state.unclaimed) {
                Closer::default().close(vec![listener.into()]);
                let _ = fs::remove_file(path.with_extension(extension(Protocol::VhostUser)));
                let _ = fs::remove_file(path);
            }
        }
    }

    pub fn is_complete(&self) -> bool {
        self.state().lanes_starting == 0
    }

    pub fn has(&self, volume: VolumeId) -> bool {
        self.state().volumes.values().any(|&(id, _)| id == volume)
    }

    pub fn id_of(&self, name: &str) -> Option<VolumeId> {
        self.state().volumes.get(name).map(|&(id, _)| id)
    }
}

impl Exports for Directory {
    fn find(&self, name: &str) -> Option<Export> {
        self.state().volumes.get(name).map(|(_, export)| export.clone())
    }

    fn names(&self) -> Vec<String> {
        self.state().volumes.keys().cloned().collect()
    }
}

fn bind(path: &Path) -> io::Result<UnixListener> {
    if path.symlink_metadata().is_ok_and(|old| old.file_type().is_socket()) {
        fs::remove_file(path)?;
    }
    UnixListener::bind(path)
}

fn listen_again(
    dir: &Path,
    inherited: Vec<StdListener>,
) -> io::Result<BTreeMap<PathBuf, UnixListener>> {
    let inherited = inherited.into_iter().filter_map(|listener| {
        let path = listener.local_addr().ok()?.as_pathname()?.to_owned();
        (path.parent() == Some(dir)).then(|| (path, UnixListener::from_std(listener)))
    });
    let mut listeners: BTreeMap<_, _> = inherited.collect();
    for entry in fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()? {
        let path = entry.path();
        if path.extension() == Some(extension(Protocol::Nbd).as_ref())
            && !listeners.contains_key(&path)
            // One that answers is some other program's.
            && std::os::unix::net::UnixStream::connect(&path).is_err()
            && let Ok(listener) = bind(&path)
        {
            listeners.insert(path, listener);
        }
    }
    Ok(listeners)
}

fn remove_id_sockets(dir: &Path) -> io::Result<Vec<AttachmentId>> {
    let mut ids = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        let id = path.file_stem().and_then(|stem| AttachmentId::split(stem.to_str()?).1);
        if let Some(id) = id.filter(|&id| path == id_socket_path(dir, id)) {
            fs::remove_file(path)?;
            ids.push(id);
        }
    }
    Ok(ids)
}

/// The volume or export whose socket this would be, if it lies in a gateway's directory.
pub fn volume_at(socket: &Path) -> Option<&str> {
    socket.file_stem().filter(|_| socket.with_file_name(LOCK_FILE).exists())?.to_str()
}

/// A short link to `real`, the same each time.
fn make_alias(real: &Path) -> Result<PathBuf, GatewayError> {
    let parent = PathBuf::from(format!("/tmp/holdfast-{}", rustix::process::geteuid().as_raw()));
    make_own_dir(&parent, 0o755)?;
    let mut hasher = FxHasher::default();
    hasher.write(real.as_os_str().as_encoded_bytes());
    let alias = parent.join(format!("{:012x}", hasher.finish() >> 16));
    if !alias.read_link().is_ok_and(|target| target == real) {
        symlink(real, &alias).map_err(GatewayError::at(&alias))?;
    }
    Ok(alias)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    fn volume(id: u64, name: &str) -> VolumeSpec {
        VolumeSpec {
            id: VolumeId(id),
            name: name.to_owned(),
            size_bytes: 4096,
            groups: Vec::new(),
            layer: Default::default(),
            below: Default::default(),
            cache: Default::default(),
            limits: Default::default(),
            serial: None.into(),
            reconnected_at_bytes: 0.into(),
            bodies: Default::default(),
        }
    }

    fn connect(directory: &Directory, name: &str) -> io::Result<UnixStream> {
        UnixStream::connect(format!("{}/{name}.sock", directory.socket_dir()))
    }

    #[test]
    fn a_guest_waits_across_a_restart_even_in_a_deep_directory() {
        let root = tempfile::tempdir().unwrap();
        let (deep, name) = (root.path().join("deep & odd/".repeat(20)), "n".repeat(48));
        let first = Directory::open(&deep, 1, Vec::new()).unwrap();
        let dir = first.socket_dir();
        drop((
            first.publish(&volume(1, &name), Protocol::Nbd).unwrap(),
            first.publish(&volume(2, "gone"), Protocol::Nbd),
            first,
        ));

        let second = Directory::open(&deep, 1, Vec::new()).unwrap();
        assert_eq!(second.socket_dir(), dir);
        let _early_guest = connect(&second, &name).unwrap();
        second.publish(&volume(1, &name), Protocol::Nbd).unwrap().accept().unwrap();
        second.lane_has_started();
        assert_eq!(connect(&second, "gone").unwrap_err().kind(), io::ErrorKind::NotFound);
        second.close();
    }

    #[test]
    fn a_late_detach_spares_the_new_owner_of_the_name() {
        let root = tempfile::tempdir().unwrap();
        let directory = Directory::open(root.path(), 2, Vec::new()).unwrap();
        let _listeners =
            [1, 2].map(|id| directory.publish(&volume(id, "db"), Protocol::Nbd).unwrap());
        directory.withdraw(VolumeId(1), "db");
        assert!(connect(&directory, "db").is_ok());
        directory.withdraw(VolumeId(2), "db");
        assert!(connect(&directory, "db").is_err());
        directory.close();
    }
}
