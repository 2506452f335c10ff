//! One module for each command. Invariant: a command parses, calls a library and prints.

mod about;
mod backup;
mod bench;
mod credential;
mod drive;
mod export;
mod gateway;
mod gateways;
mod holds;
mod host_id;
mod hypervisor;
mod images;
mod import;
mod init;
mod job;
mod libvirt_hook;
mod local;
mod loss;
mod manager;
mod map;
mod moves;
mod places;
mod pool;
mod project;
mod pull_test;
mod repair;
mod schedule;
mod server;
mod snapshot;
mod status;
mod sync_method;
mod tears;
mod top;
mod trash;
mod tune_tcp;
mod upgrade;
mod verify;
mod via;
mod volume;
mod waiting;

use std::net::SocketAddr;
use std::path::Path;

use clap::Subcommand;

/// A flag of every long-running process.
#[derive(clap::Args)]
struct Metrics {
    /// Serve Prometheus metrics at /metrics here. Anyone who can reach it sees the figures, with volumes' ids for their names.
    // Gives Prometheus this process's figures; the cost of serving them was not measured alone. No
    // reason for the default is recorded, but the page needs no credential and names volumes. Turn
    // it on in production, at an address that tenants cannot reach. See journal/watching.md and
    // docs/operating/monitoring.md.
    #[arg(long, value_name = "ADDRESS:PORT")]
    metrics_listen: Option<SocketAddr>,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine.
    Local(local::Local),
    /// Create, attach and delete virtual disks.
    Volume(volume::Args),
    /// Take, list, delete and roll back to snapshots of volumes.
    Snapshot(snapshot::Args),
    /// Keep kinds of drives apart, so that each volume is on one kind.
    Pool(pool::Args),
    /// Keep tenants apart, and give them quotas.
    Project(project::Args),
    /// List or purge what has been deleted and can still be brought back.
    Trash(trash::Args),
    /// Copy volumes to a folder or to S3, and bring them back into any cluster.
    Backup(backup::Args),
    /// List, watch or cancel the work that goes on in the managers.
    Job(job::Args),
    /// Say how the cluster is, and what to do about anything that is wrong.
    Status(status::Args),
    /// Watch commit waits, the busiest volumes, rebuilds and events as they happen.
    Top(top::Args),
    /// Print a link to the web dashboard. It holds a read-only token.
    Dashboard,
    /// Wait for the cluster to reach a state.
    #[command(subcommand)]
    Wait(status::Wait),
    /// Move every copy off a drive, server or rack, while guests carry on.
    Drain(places::Drain),
    /// Drain a drive, server or rack, and then retire it for good. It may be dead already.
    Remove(places::Remove),
    /// Take a drive, server or rack out for a reboot or a repair, with no stall and no rebuild.
    #[command(subcommand)]
    Maintenance(places::Maintenance),
    /// Pause or resume the evening out of data and primaries.
    #[command(subcommand)]
    Balancer(places::Balancer),
    /// Check every block on every drive now, and repair what is damaged.
    Scrub(repair::Scrub),
    /// Restart groups that have one counted copy left. Nothing is lost, unless its drive was
    /// restored from an image, or `status` says that their last writes are damaged.
    TrustSurvivor(loss::Groups),
    /// Restart groups that have no whole copy left. Their data reads as errors until it is rewritten.
    AcceptLoss(loss::AcceptLoss),
    /// Stop listing volumes as damaged by an accepted loss, once they have been restored.
    DismissLoss(loss::DismissLoss),
    /// Rebuild the map, which is all that etcd holds, from the drives.
    #[command(subcommand)]
    Map(map::Map),
    /// Show who runs which release, and finish an upgrade.
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    /// Write the cluster file and credentials for an installation on many machines.
    Init(init::Init),
    /// Issue, list, rotate and revoke credentials.
    #[command(subcommand)]
    Credential(credential::Credential),
    /// Show who has changed what, and who has been refused.
    Audit(credential::Audit),
    /// Keep the map in etcd, and serve the API. Run three, in different racks.
    Manager(manager::Args),
    /// Serve this machine's drives.
    Server(server::Server),
    /// Serve attached volumes to this machine's guests, over NBD.
    Gateway(gateway::Args),
    /// For libvirt to run: offer a guest's volumes on this host before it starts or migrates here.
    LibvirtHook(libvirt_hook::LibvirtHook),
    /// Before Linux 6.15: let this cgroup's servers and gateways resend lost packets sooner.
    ///
    /// Run it as root, before they start. The package's services do so by themselves.
    TuneTcp,
    /// Format, inspect, check or measure one drive, while no server uses it.
    Drive(drive::Drive),
    /// Measure commit waits on any NBD server under open-loop load, checking every answer.
    Bench(bench::Args),
    /// Load NBD disks, record every answer, and judge the record against the five promises.
    Verify(verify::Verify),
    /// Print the newest version of each format that this build knows.
    Formats,
    /// Print the HTTP API's OpenAPI document.
    Openapi,
    /// Print a script that completes these commands in a shell.
    Completions { shell: clap_complete::Shell },
    /// Write the man pages into a directory.
    #[command(hide = true)]
    Manual { dir: std::path::PathBuf },
}

impl Command {
    pub fn run(self, cluster: Option<&Path>) -> anyhow::Result<()> {
        match self {
            Self::Local(local) => local.run(cluster),
            Self::Volume(args) => volume::run(args, cluster),
            Self::Snapshot(args) => snapshot::run(args, cluster),
            Self::Pool(args) => pool::run(args, cluster),
            Self::Project(args) => project::run(args, cluster),
            Self::Trash(args) => trash::run(args, cluster),
            Self::Backup(args) => backup::run(args, cluster),
            Self::Job(args) => job::run(args, cluster),
            Self::Status(args) => status::run(args, cluster),
            Self::Top(args) => top::run(args, cluster),
            Self::Dashboard => top::dashboard(cluster),
            Self::Wait(wait) => status::wait(wait, cluster),
            Self::Drain(drain) => drain.run(cluster),
            Self::Remove(remove) => remove.run(cluster),
            Self::Maintenance(maintenance) => maintenance.run(cluster),
            Self::Balancer(balancer) => balancer.run(cluster),
            Self::Scrub(args) => repair::scrub(args, cluster),
            Self::TrustSurvivor(args) => loss::trust_survivor(args, cluster),
            Self::AcceptLoss(args) => loss::accept_loss(args, cluster),
            Self::DismissLoss(args) => loss::dismiss_loss(args, cluster),
            Self::Manager(args) => manager::run(args, cluster),
            Self::Map(map) => map.run(cluster),
            Self::Upgrade(upgrade) => upgrade.run(cluster),
            Self::TuneTcp => tune_tcp::run(),
            Self::Openapi => about::openapi(),
            Self::Formats => about::formats(),
            Self::Completions { shell } => about::completions(shell),
            Self::Manual { dir } => about::manual(&dir),
            Self::Init(init) => init.run(),
            Self::Credential(credential) => credential.run(cluster),
            Self::Audit(audit) => audit.run(cluster),
            Self::Server(server) => server.run(cluster),
            Self::Gateway(args) => gateway::run(args, cluster),
            Self::Drive(drive) => drive.run(cluster),
            Self::Bench(args) => bench::run(args, cluster),
            Self::Verify(verify) => verify.run(),
            Self::LibvirtHook(hook) => hook.run(cluster),
        }
    }
}
