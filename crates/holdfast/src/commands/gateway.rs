//! `holdfast gateway`. Invariant: it runs in the foreground until SIGTERM or SIGINT.
//! SIGHUP makes it start afresh, as whatever program is then installed at its path.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use holdfast_runtime::gateway::{Gateway, GatewayConfig, NbdAccess};
use holdfast_runtime::{ClusterFile, Wish, become_daemon};

/// Each lane has its own connections, so fewer lanes mean larger batches.
const CORES_PER_LANE: usize = 8;
const MAX_DEFAULT_LANES: usize = 4;

pub const SOCKET_DIR: &str = "/run/holdfast";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub action: Option<super::gateways::Action>,

    /// The name that volumes are attached to. [default: the cluster file's `gateway`]
    #[arg(long)]
    name: Option<String>,

    /// Where each volume gets its socket, VOLUME.sock. Whoever can connect can use the volume.
    #[arg(long, value_name = "DIR", default_value = SOCKET_DIR)]
    socket_dir: PathBuf,

    /// Shared memory for writes that are not yet durable. It must outlast every guest.
    /// [default: /dev/shm/holdfast-CLUSTER-NAME]
    #[arg(long, value_name = "DIR")]
    retain_dir: Option<PathBuf>,

    /// For `holdfast local down`, which removes the shared memory as a reboot would.
    // Lets a local cluster pretend that a host has rebooted; there is no gain to measure. 0 by
    // default, because it tells the gateway that no guest has survived. Never set it on a real
    // host. See journal/bugs/lost-shared-memory-is-not-noticed.md.
    #[arg(long, hide = true, default_value_t = 0)]
    simulated_boot: u64,

    /// The most threads that the volumes are spread over. A light load uses one.
    /// [default: one for every 8 cores, at most 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    lanes: Option<u16>,

    #[command(flatten)]
    waiting: super::waiting::WaitingFlags,

    /// Also serve attached volumes over TCP, write-through. A client needs TLS, and a certificate
    /// from `holdfast credential issue nbd-client` that names its volume.
    // Lets clients on other machines, such as a backup host, use volumes. No gain was measured, and
    // no reason for the default is recorded. It opens a port, is always write-through, and gives a
    // writable volume one TCP client at a time
    // (journal/bugs/dead-tcp-connection-overwrites-saved-data.md). Turn it on for a client that
    // cannot use the unix socket: docs/operating/security.md.
    #[arg(long, value_name = "ADDRESS:PORT")]
    nbd_listen: Option<SocketAddr>,

    /// Do without TLS there, so that anyone on this machine can use every volume. Loopback only.
    // Admits clients that have no certificate; no gain in speed was measured. Off because any local
    // user could then open any volume. Turn it on for a client such as `nbd-client`, on a machine
    // whose users are all trusted. No journal entry covers the choice (see
    // docs/operating/security.md); journal/bugs/bare-name-enters-the-next-volume.md has a risk.
    #[arg(long, requires = "nbd_listen")]
    nbd_plain: bool,

    #[command(flatten)]
    metrics: super::Metrics,
}

pub fn run(args: Args, cluster: Option<&Path>) -> anyhow::Result<()> {
    if let Some(action) = args.action {
        return action.run(cluster);
    }
    let is_loopback = args.nbd_listen.is_some_and(|address| address.ip().is_loopback());
    anyhow::ensure!(is_loopback || !args.nbd_plain, "--nbd-plain needs a loopback address");
    let cluster = ClusterFile::find(cluster)?;
    let name = args.name.or_else(|| cluster.gateway.clone());
    let name = name.context("the gateway has no name; give it one with --name")?;
    let default_retain_dir = || format!("/dev/shm/holdfast-{}-{name}", cluster.id).into();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let config = GatewayConfig {
        retain_dir: args.retain_dir.unwrap_or_else(default_retain_dir),
        lanes: args.lanes.unwrap_or((cores / CORES_PER_LANE).clamp(1, MAX_DEFAULT_LANES) as u16),
        simulated_boot: args.simulated_boot,
        waiting: args.waiting.checked()?,
        socket_dir: args.socket_dir,
        nbd_listen: args.nbd_listen,
        nbd_access: if args.nbd_plain { NbdAccess::Plain } else { NbdAccess::Certificates },
        metrics_listen: args.metrics.metrics_listen,
        name,
    };
    let mut termination = become_daemon()?;
    termination.catch_reloads()?;
    // Asked after an upgrade, the system would name the file that was deleted.
    let program = std::env::current_exe()?;
    let gateway = Gateway::start(&cluster, config)?;
    // libvirt starts next, and its hook must find the directory of sockets.
    sd_notify::notify(&[sd_notify::NotifyState::Ready])?;
    if termination.next_wish() == Wish::Reload
        && gateway.await_migrations(&mut termination) == Wish::Reload
    {
        let Err(error) = gateway.replace_with(&program);
        anyhow::bail!("cannot run {}: {error}; start the gateway again", program.display());
    }
    Ok(gateway.stop()?)
}
