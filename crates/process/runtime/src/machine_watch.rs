//! Follows what can change around a running process: the managers in its cluster file, and the room
//! for its state. Its transports tell the managers, so that `status` can name it.
//!
//! Invariant: a file that is damaged, missing or another cluster's changes nothing. Threads that carry
//! I/O never wait for a file here.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rustix::fs::Access;

use crate::{ClusterFile, EtcdAccess, ManagerAddress};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A file system counts as full with less than this free, or less than a fiftieth if it is small.
const LEAST_FREE_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct MachineWatch {
    /// Of the cluster file, if it was read from one and is not yet being followed.
    path: Mutex<Option<PathBuf>>,
    seen: Mutex<Seen>,
    changes: AtomicU64,
    has_write_failed: AtomicBool,
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Seen {
    /// `None` until the file has been read again.
    pub control_plane: Option<(Vec<ManagerAddress>, EtcdAccess)>,
    /// etcd's authorities, certificate and key. Only managers' machines have them.
    pub etcd_files: Option<Vec<u8>>,
    pub lacks_cluster_file: bool,
    pub cannot_save: bool,
}

impl MachineWatch {
    pub(crate) fn of(cluster_file: PathBuf) -> Arc<Self> {
        Arc::new(Self { path: Mutex::new(Some(cluster_file)), ..Self::default() })
    }

    /// Rises whenever [`Self::seen`] has changed. It costs no lock.
    pub(crate) fn changes(&self) -> u64 {
        self.changes.load(Ordering::Acquire)
    }

    pub(crate) fn seen(&self) -> Seen {
        self.seen.lock().expect("no panic under this lock").clone()
    }

    /// How the last write to the state folder went.
    pub(crate) fn note_write(&self, succeeded: bool) {
        self.has_write_failed.store(!succeeded, Ordering::Relaxed);
    }

    /// Starts the thread, unless there is one already.
    pub(crate) fn start(cluster: &ClusterFile) -> io::Result<()> {
        let path = cluster.watch.path.lock().expect("no panic under this lock").take();
        let Some(path) = path else { return Ok(()) };
        let (watch, id, state) =
            (Arc::downgrade(&cluster.watch), cluster.id, cluster.state_folder());
        let follow = move || {
            while let Some(watch) = watch.upgrade() {
                watch.look(ClusterFile::load(&path).ok().filter(|it| it.id == id), &state);
                drop(watch);
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("machine".into()).spawn(follow).map(drop)
    }

    fn look(&self, file: Option<ClusterFile>, state: &Path) {
        let before = self.seen();
        let now = Seen {
            lacks_cluster_file: file.is_none(),
            etcd_files: (file.as_ref().and_then(|it| it.etcd.read_files()))
                .or(before.etcd_files.clone()),
            control_plane: file.map(|it| (it.managers, it.etcd)).or(before.control_plane.clone()),
            cannot_save: self.has_write_failed.load(Ordering::Relaxed) || !has_room(state),
        };
        if now != before {
            *self.seen.lock().expect("no panic under this lock") = now;
            self.changes.fetch_add(1, Ordering::Release);
        }
    }
}

fn has_room(folder: &Path) -> bool {
    let is_roomy = rustix::fs::statvfs(folder).is_ok_and(|it| {
        it.f_bavail * it.f_frsize >= LEAST_FREE_BYTES.min(it.f_blocks * it.f_frsize / 50)
            && (it.f_favail > 0 || it.f_files == 0)
    });
    is_roomy && rustix::fs::access(folder, Access::WRITE_OK).is_ok()
}
