//! A whole cluster on one machine: the same processes that many machines would run.
//!
//! Invariant: there is no supervisor. All that is known about a cluster is in its directory, so any
//! later command can pick it up, and nothing restarts by itself.

mod elections;
mod etcd;
mod growth;
mod layout;
mod ports;
mod process;
mod service;
mod start;
mod stop;

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use holdfast_runtime::{ClusterFile, ManagerAddress};
use serde::Serialize;

pub use layout::{DriveKind, Role, Shape};
use layout::{Layout, Member};
pub use ports::claim_address;
use process::Process;
pub use stop::{Cut, Victims};

const LAYOUT: &str = "layout.json";
const CLUSTER_FILE: &str = "cluster.toml";
/// Present from a `down` until the next start.
const DOWN_MARK: &str = "run/down";

pub struct LocalCluster {
    dir: PathBuf,
    layout: Layout,
    file: ClusterFile,
}

/// One line of `holdfast local ps`.
#[derive(Serialize)]
pub struct Listing {
    pub name: String,
    pub role: Role,
    pub rack: Option<String>,
    pub pid: Option<i32>,
    pub drives: Vec<PathBuf>,
    pub addresses: Vec<SocketAddr>,
    /// Where it serves `/metrics`.
    pub metrics: Option<SocketAddr>,
    pub log: PathBuf,
    pub config: Option<PathBuf>,
    pub data_dir: Option<PathBuf>,
}

impl LocalCluster {
    /// Makes the cluster's directory and credentials, unless it exists already.
    pub fn open_or_create(dir: &Path, shape: Shape) -> Result<Self> {
        shape.check()?;
        for folder in ["config", "etcd", "logs", "run"] {
            fs::create_dir_all(dir.join(folder))
                .with_context(|| format!("cannot make the directory {}", dir.display()))?;
        }
        let dir = dir.canonicalize()?;
        let _lock = lock(&dir.join("run/lock"))?;
        if !dir.join(LAYOUT).exists() {
            create(&dir, shape)?;
        }
        Self::open(&dir)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join(LAYOUT);
        let text = fs::read(&path).with_context(|| {
            format!("{} holds no local cluster; make one with `holdfast local up`", dir.display())
        })?;
        let layout = serde_json::from_slice(&text)
            .with_context(|| format!("{} is damaged", path.display()))?;
        let file = ClusterFile::load(&dir.join(CLUSTER_FILE))?;
        Ok(Self { dir: dir.canonicalize()?, layout, file })
    }

    pub fn shape(&self) -> &Shape {
        &self.layout.shape
    }

    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    pub fn file_path(&self) -> PathBuf {
        self.dir.join(CLUSTER_FILE)
    }

    /// Whether the last word was `down`, as opposed to a crash or a power cut.
    pub fn was_shut_down(&self) -> bool {
        self.dir.join(DOWN_MARK).exists() || !self.dir.exists()
    }

    pub fn list(&self) -> Vec<Listing> {
        let describe = |member: &Member| Listing {
            name: member.name(),
            role: member.role,
            rack: member.rack.clone(),
            pid: self.running(member).map(|process| process.pid()),
            drives: self.drives(member),
            addresses: member.addresses.clone(),
            metrics: member.metrics,
            log: self.log(member),
            config: (member.role != Role::Etcd).then(|| self.config(member)),
            data_dir: (member.role == Role::Etcd).then(|| self.data_dir(member)),
        };
        self.layout.members.iter().map(describe).collect()
    }

    /// Keeps two commands from starting or stopping processes at once.
    fn lock(&self) -> Result<File> {
        lock(&self.dir.join("run/lock"))
    }

    fn running(&self, member: &Member) -> Option<Process> {
        Process::find(&self.pid_file(member))
    }

    fn pid_file(&self, member: &Member) -> PathBuf {
        self.dir.join(format!("run/{}.pid", member.name()))
    }

    fn log(&self, member: &Member) -> PathBuf {
        self.dir.join(format!("logs/{}.log", member.name()))
    }

    fn config(&self, member: &Member) -> PathBuf {
        self.dir.join(format!("config/{}.toml", member.name()))
    }

    fn data_dir(&self, member: &Member) -> PathBuf {
        self.dir.join("etcd").join(member.name())
    }

    fn drives(&self, member: &Member) -> Vec<PathBuf> {
        let count = self.layout.drive_sizes(member).len();
        let folder = self.shape().drive_dir.clone().unwrap_or_else(|| self.dir.join("drives"));
        (1..=count).map(|n| folder.join(format!("{}-drive{n}.img", member.name()))).collect()
    }

    /// Stands for the memory of the gateway's host: it outlives the process, but not a power cut.
    fn retain_dir(&self, gateway: &Member) -> PathBuf {
        format!("/dev/shm/holdfast-{}-{}", self.file.id, gateway.name()).into()
    }

    /// It grows by a byte whenever the gateway's machine is taken to have rebooted.
    fn boots_file(&self, gateway: &Member) -> PathBuf {
        self.config(gateway).with_extension("boots")
    }

    fn boots(&self, gateway: &Member) -> u64 {
        self.boots_file(gateway).metadata().map_or(0, |file| file.len())
    }
}

fn create(dir: &Path, shape: Shape) -> Result<()> {
    ensure!(
        !dir.join(CLUSTER_FILE).exists(),
        "{} has a {CLUSTER_FILE} that is not a local cluster's; choose another directory",
        dir.display()
    );
    let layout = Layout::plan(shape, &mut ports::Ports::for_cluster(dir)?)?;
    let managers = layout
        .with_role(Role::Manager)
        .map(|manager| ManagerAddress { wire: manager.addresses[0], http: manager.addresses[1] });
    let endpoints = layout.with_role(Role::Etcd).map(etcd::client_url).collect();
    let mut file = ClusterFile::generate(dir, managers.collect(), endpoints);
    file.encryption = layout.shape.encryption;
    file.found_authority()?;
    // Members check a caller's source address, which on loopback is always the first one.
    let hosts = layout.with_role(Role::Etcd).map(|member| member.addresses[0].ip());
    let hosts = hosts.chain([Ipv4Addr::LOCALHOST.into()]).map(|host| host.to_string());
    file.etcd.issue_certificate(dir, hosts.collect())?;
    for gateway in layout.with_role(Role::Gateway) {
        file.gateway = Some(gateway.name());
        let name = format!("{}.toml", gateway.name());
        file.create(&dir.join(if gateway.number == 1 { CLUSTER_FILE } else { &name }))?;
    }
    write_durably(&dir.join(LAYOUT), &serde_json::to_string_pretty(&layout)?)
}

fn lock(path: &Path) -> Result<File> {
    let locked = File::create(path).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}", path.display()))
}

fn write_durably(path: &Path, text: &str) -> Result<()> {
    Ok(holdfast_trust::write_private(path, text)?)
}
