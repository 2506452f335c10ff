//! The gateway process: a few lanes, with NBD and vhost-user-blk in front.
//! docs/design/gateway.md explains it.
//!
//! Invariant: a guest's request is read, sent on and answered by one lane, which takes no lock
//! to do so. Lanes share only the directory of sockets, when volumes come and go, and the marks of
//! a vhost-user guest while it migrates.

mod directory;
mod frontend;
mod guest_process;
mod lane_loop;
mod ledger;
mod mapped_region;
mod notes;
mod receipts;
mod remote;
mod shared_host;
mod succession;

use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use holdfast_block::VolumeId;
use holdfast_gateway::{Lane, Limits, Timing};
use holdfast_map::{Endpoint, GatewayId, LaneId};
use holdfast_trust::{Keyring, Role};
use holdfast_vhost::Migrations;
use holdfast_wire::control::{GatewayInfo, Incarnation};
use mio::Waker;

use self::directory::Directory;
pub use self::directory::volume_at;
use self::lane_loop::LaneLoop;
pub use self::ledger::{forget_guests, is_in_use as is_memory_in_use};
pub use self::notes::{NoteError, VERSION as NOTES_FORMAT};
use self::remote::Knock;
pub use self::remote::NbdAccess;
use self::shared_host::SharedHost;
use self::succession::Connections;
/// For the fuzzer.
#[doc(hidden)]
pub use self::{ledger::Ledger, notes::recall as recall_notes};
use crate::daemon::{Termination, Wish};
use crate::http_server::HttpServer;
use crate::tls::Task;
use crate::{ClusterFile, Reactor, Waiting, entropy, listen, metrics, now, workers};

/// A killed predecessor keeps its locks until the kernel has torn it down.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);
/// One guest must not keep its host from being upgraded.
const MIGRATION_PATIENCE: Duration = Duration::from_secs(600);

pub struct GatewayConfig {
    pub name: String,
    /// At least one.
    pub lanes: u16,
    pub waiting: Waiting,
    pub socket_dir: PathBuf,
    /// For writes that are acknowledged and not yet durable. It must be on a tmpfs.
    pub retain_dir: PathBuf,
    /// For a pretended machine: how often it has been rebooted, which no guest survives.
    pub simulated_boot: u64,
    /// Where to offer the volumes over TCP as well, write-through.
    pub nbd_listen: Option<SocketAddr>,
    pub nbd_access: NbdAccess,
    pub metrics_listen: Option<SocketAddr>,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("cannot use {path}; check that it is a directory that this user may write")]
    Directory { path: PathBuf, source: io::Error },
    #[error("{0} belongs to another user, who could tamper with it; remove it or choose another")]
    NotOurs(PathBuf),
    #[error("another gateway is using {0}; stop it, or give this one directories of its own")]
    InUse(PathBuf),
    #[error(
        "--retain-dir {0} is not in memory, so a slow or failing disk would stall guests or lose their \
         writes. Choose a directory on a tmpfs, such as one in /dev/shm. If guests are running, move \
         this one there with all that it holds"
    )]
    NotInMemory(PathBuf),
    #[error("cannot read the notes of guests in {dir}")]
    Notes { dir: PathBuf, source: NoteError },
    #[error("cannot listen for NBD on {address}; choose another address")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(transparent)]
    Metrics(io::Error),
    #[error(transparent)]
    Credential(#[from] holdfast_trust::Error),
    #[error("cannot start a lane; check the limits on threads and open files")]
    Lane(#[from] io::Error),
}

impl GatewayError {
    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Directory { path: path.to_owned(), source }
    }
}

/// What the lanes share.
struct Shared {
    directory: Directory,
    keyring: Arc<Keyring>,
    /// One for each lane.
    doors: Vec<Door>,
    stopping: AtomicBool,
    /// Set before that, if at all.
    is_reloading: AtomicBool,
    migrations: Migrations,
    receipts: receipts::Bequest,
    connections: Mutex<Connections>,
}

impl Shared {
    fn connections(&self) -> MutexGuard<'_, Connections> {
        self.connections.lock().expect("a panic ends the process")
    }

    fn lane_of(&self, volume: VolumeId) -> usize {
        volume.lane_among(self.doors.len() as u16).into()
    }
}

/// The way to a lane for a TCP client, whose volume is known only after its handshake.
struct Door {
    arrivals: mpsc::SyncSender<Knock>,
    waker: Waker,
}

pub struct Gateway {
    shared: Arc<Shared>,
    host: SharedHost,
    /// Each lane holds a sender until it has stopped.
    lanes: mpsc::Receiver<Infallible>,
    _remote: Option<Task>,
    _metrics: Option<HttpServer>,
}

impl Gateway {
    /// Returns at once. Guests of the last process can connect already, and wait for their volumes.
    pub fn start(cluster: &ClusterFile, config: GatewayConfig) -> Result<Self, GatewayError> {
        let keyring = cluster.keyring(Role::Hypervisor, &config.name)?;
        let limits = Limits::default();
        let host = SharedHost::open(&config.retain_dir, cluster.id, limits.region_bytes())?;
        let is_plain = config.nbd_listen.is_some() && matches!(config.nbd_access, NbdAccess::Plain);
        let (listeners, connections) = succession::inherit(is_plain);
        let directory = Directory::open(&config.socket_dir, config.lanes, listeners)?;
        let listen =
            |address| listen(address).map_err(|source| GatewayError::Listen { address, source });
        let tcp = config.nbd_listen.map(listen).transpose()?;

        let gateway = GatewayId::named(&config.name);
        let socket_dir = directory.socket_dir();
        let boot = host.incarnation.boot.wrapping_add(config.simulated_boot);
        let info = GatewayInfo {
            name: config.name,
            host: host.place,
            incarnation: Incarnation { boot, ..host.incarnation },
            lanes: config.lanes,
            socket_dir,
        };
        let (mut doors, mut lanes) = (Vec::new(), Vec::new());
        for id in (0..config.lanes).map(|index| LaneId { gateway, index }) {
            let reactor = Reactor::new(Endpoint::Lane(id), cluster, &keyring, None)?;
            let (arrivals, door) = mpsc::sync_channel(lane_loop::MAX_CONNECTIONS);
            doors.push(Door { arrivals, waker: Waker::new(reactor.registry(), lane_loop::DOOR)? });
            lanes.push((id, reactor, door));
        }
        let shared = Arc::new(Shared {
            directory,
            keyring: keyring.clone(),
            doors,
            stopping: AtomicBool::new(false),
            is_reloading: AtomicBool::new(false),
            migrations: Migrations::default(),
            receipts: receipts::Bequest::default(),
            connections: Mutex::new(connections),
        });
        let _remote =
            tcp.map(|tcp| remote::offer(tcp, config.nbd_access, shared.clone())).transpose()?;

        let (metrics, boards) = metrics::serve(config.metrics_listen, &keyring, lanes.len())
            .map_err(GatewayError::Metrics)?;
        let (mut loops, (running, stopped)) = (Vec::new(), mpsc::channel());
        let inherited = receipts::inherit(&host.receipts_path())
            .inspect_err(|error| tracing::error!("the reload has lost the receipts: {error}"))
            .unwrap_or_default();
        let meetings = holdfast_gateway::Meetings::default();
        for ((id, reactor, door), board) in lanes.into_iter().zip(boards) {
            let config = holdfast_gateway::Config {
                id,
                gateway: info.clone(),
                key: cluster.checksum_key(),
                managers: cluster.manager_ids(),
                timing: Timing::default(),
                limits,
                meetings: meetings.clone(),
                entropy: entropy(),
                build: crate::own_build(),
            };
            let mut lane = Lane::new(now(), config, Box::new(host.clone()));
            lane.inherit_receipts(inherited.clone());
            loops.push(LaneLoop::new(
                id.index.into(),
                lane,
                reactor,
                shared.clone(),
                door,
                board,
                running.clone(),
            )?);
        }
        workers::start(loops, &config.waiting)?;
        tracing::info!(lanes = info.lanes, "volumes will be at {}/NAME.sock", info.socket_dir);
        Ok(Self { shared, host, lanes: stopped, _remote, _metrics: metrics })
    }

    /// Waits until no guest's migration depends on its present connection, or else for ten minutes.
    pub fn await_migrations(&self, termination: &mut Termination) -> Wish {
        let (guests, began) = (self.shared.migrations.close_if_none(), Instant::now());
        if guests > 0 {
            tracing::info!(
                guests,
                "the reload waits for migrations to end, or for a stale guest's QEMU to be killed"
            );
        }
        while self.shared.migrations.close_if_none() > 0 && began.elapsed() < MIGRATION_PATIENCE {
            if termination.must_stop() {
                return Wish::Stop;
            }
            thread::sleep(Duration::from_millis(50));
        }
        Wish::Reload
    }

    /// Takes no more requests, and gives those in progress a moment to finish. Writes that are
    /// still not durable then stay retained for the next process, just as after a kill.
    pub fn stop(self) -> io::Result<()> {
        self.stop_lanes()?;
        self.shared.directory.close();
        self.host.close();
        Ok(())
    }

    /// Stops likewise, and becomes `program`, with the same arguments.
    pub fn replace_with(self, program: &Path) -> io::Result<Infallible> {
        self.shared.is_reloading.store(true, Ordering::Relaxed);
        self.stop_lanes()?;
        if let Err(error) = self.shared.receipts.leave_at(&self.host.receipts_path(), program) {
            tracing::error!("the reload will lose the receipts: {error}");
        }
        let sockets = self.shared.directory.take_nbd_sockets();
        Err(succession::exec(program, &sockets, &self.shared.connections()))
    }

    fn stop_lanes(&self) -> io::Result<()> {
        self.shared.stopping.store(true, Ordering::Release);
        self.shared.doors.iter().try_for_each(|door| door.waker.wake())?;
        let Err(mpsc::RecvError) = self.lanes.recv();
        Ok(())
    }
}

/// Locks `dir` for one purpose, until the file is closed or the process dies.
fn lock(dir: &Path, file_name: &str) -> Result<File, GatewayError> {
    let file = File::create(dir.join(file_name)).map_err(GatewayError::at(dir))?;
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(5));
            }
            Err(TryLockError::WouldBlock) => return Err(GatewayError::InUse(dir.to_owned())),
            Err(TryLockError::Error(error)) => return Err(GatewayError::at(dir)(error)),
        }
    }
}

/// Makes a directory in a place where anyone may have made it first, such as `/dev/shm`.
fn make_own_dir(dir: &Path, mode: u32) -> Result<(), GatewayError> {
    use std::os::unix::fs::{DirBuilderExt, MetadataExt};
    let made = std::fs::DirBuilder::new().recursive(true).mode(mode).create(dir);
    let owner = made.and_then(|()| dir.symlink_metadata()).map_err(GatewayError::at(dir))?.uid();
    if owner != 0 && owner != rustix::process::geteuid().as_raw() {
        return Err(GatewayError::NotOurs(dir.to_owned()));
    }
    Ok(())
}
