//! A cluster made by `holdfast local`, in a folder of its own.
//!
//! Invariant: its processes end when it is dropped, or when this process dies. Its folder goes too,
//! unless the run never reached [`Cluster::finish`]: then the logs are evidence.

mod activity;
mod cache;
mod evidence;
mod faults;
mod listing;
mod network;
mod pauses;
mod unpack;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use holdfast_nbd::client::Uri;

pub use self::activity::Lookout;
pub use self::cache::Cache;
pub use self::listing::{DriveStatus, Problem, Process, Role, Status};
use self::network::Network;
pub use self::network::Site;
use self::pauses::{Paused, Pauses};
use crate::shell::{self, Cleanup};
use crate::{PATIENCE, eventually};

/// After a failure, etcd's data is moved out of memory, to be kept with the rest.
const TEAR_DOWN: &str = r#""$1" local down --dir "$2" --discard-retained
    if [ -e "$2/passed" ]; then rm -r "$2"
    elif [ -L "$2/etcd" ]; then rm "$2/etcd" && cp -a --sparse=always "$3/etcd" "$2"; fi
    rm -rf "$3""#;
const MOVE_ETCD: &str =
    r#"mkdir -p "$1/etcd"; mkdir -m 700 "$2"; mv "$1/etcd" "$2"; ln -s "$2/etcd" "$1/etcd""#;

/// The cluster's own folder in memory.
fn memory_for(dir: &Path) -> PathBuf {
    Path::new("/dev/shm").join(dir.file_name().unwrap_or_default()).with_extension("etcd")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drives {
    /// Holdfast's simulated drive, with its volatile cache and its faults.
    Sim,
    /// The production path, on ordinary files. Their power cannot be cut.
    File,
    /// The production path, over a volatile cache that is not Holdfast's code.
    Cached,
}

#[derive(Clone, Debug)]
pub struct Spec {
    /// The `holdfast` program.
    pub program: PathBuf,
    /// Where to make the cluster's folder.
    pub parent: PathBuf,
    pub racks: usize,
    pub servers_per_rack: usize,
    pub drives_per_server: usize,
    pub drive_bytes: u64,
    pub drives: Drives,
    /// What a power cut does to simulated drives.
    pub cut: holdfast_drive::sim::Cut,
    /// Whether each rack gets a network namespace, so that it can be cut off. Needs root.
    pub namespaces: bool,
    /// Whether servers log what their drives are in the middle of, for a [`Lookout`].
    // Lets a test cut the power in a chosen state; its cost was not measured. No reason for the
    // default is recorded, but it logs every change of every drive's activity. Turn it on for a
    // disaster that needs such a state. No journal entry covers it; see testing/README.md.
    pub logs_activity: bool,
    /// Keeps etcd clear of a disk that other work may be flooding. No fault here takes away the
    /// kernel's cache, so only a measurement of etcd can tell the difference.
    pub etcd_in_memory: bool,
    /// Further arguments for `holdfast local up`.
    pub options: Vec<String>,
}

impl Spec {
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            parent: std::env::temp_dir(),
            racks: 3,
            servers_per_rack: 1,
            drives_per_server: 2,
            drive_bytes: 256 << 20,
            drives: Drives::Sim,
            cut: Default::default(),
            namespaces: false,
            logs_activity: false,
            etcd_in_memory: true,
            options: Vec::new(),
        }
    }
}

pub struct Cluster {
    spec: Spec,
    dir: PathBuf,
    /// The processes that were ended on purpose. Any other that is not running has crashed.
    stopped: BTreeSet<String>,
    frozen: BTreeSet<String>,
    paused: Paused,
    // These are dropped in this order.
    pauses: Option<Pauses>,
    _down: Cleanup,
    /// Removes the shared memory of a cluster that was unpacked.
    memory: Option<Cleanup>,
    /// A lock, held by one that was unpacked and must keep some of its addresses.
    turn: Option<fs::File>,
    caches: BTreeMap<PathBuf, Cache>,
    network: Option<Network>,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !self.dir.join("passed").exists() {
            evidence::print_logs(&self.dir);
            evidence::print_volumes(&self.processes().unwrap_or_default());
        }
    }
}

impl Cluster {
    fn in_new_folder(spec: Spec) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("holdfast-").tempdir_in(&spec.parent);
        let dir = dir.with_context(|| format!("cannot use {}", spec.parent.display()))?.keep();
        let dir = std::path::absolute(dir)?;
        eprintln!("cluster in {} (kept if the run fails)", dir.display());
        Ok(Self {
            paused: Paused::default(),
            pauses: None,
            _down: Cleanup::new(TEAR_DOWN, [&spec.program, &dir, &memory_for(&dir)])?,
            memory: None,
            turn: None,
            network: spec.namespaces.then(|| Network::create(spec.racks)).transpose()?,
            stopped: BTreeSet::new(),
            frozen: BTreeSet::new(),
            caches: BTreeMap::new(),
            spec,
            dir,
        })
    }

    /// Before anything runs.
    fn prepare(&mut self) -> Result<()> {
        if self.spec.etcd_in_memory {
            shell::script(MOVE_ETCD, [&self.dir, &memory_for(&self.dir)])?;
        }
        fs::create_dir_all(self.dir.join("logs"))?;
        self.pauses = Pauses::start_if_asked(&self.dir, self.paused.clone())?;
        Ok(())
    }

    /// One that has yet to be made, by `holdfast local up --dir`.
    pub fn unmade(spec: Spec) -> Result<Self> {
        let mut cluster = Self::in_new_folder(spec)?;
        cluster.prepare()?;
        Ok(cluster)
    }

    pub fn up(spec: Spec) -> Result<Self> {
        let mut cluster = Self::unmade(spec)?;
        cluster.run_local_up()?;
        if cluster.spec.drives == Drives::Cached {
            let servers = cluster.having(Role::Server)?;
            cluster.kill(&servers)?;
            // Behind its cache, each is another file.
            shell::run(cluster.command("drive adopt --newest").args(cluster.drive_paths()?))?;
            cluster.drive_paths()?.iter().try_for_each(|drive| Cache::make_room(drive))?;
            cluster.start(&servers)?;
        }
        cluster.wait_healthy()?;
        Ok(cluster)
    }

    /// Runs `holdfast local up`, which restarts a cluster that exists.
    pub fn run_local_up(&mut self) -> Result<()> {
        let Spec { racks, servers_per_rack, drives_per_server, drive_bytes, .. } = self.spec;
        let kind = if self.spec.drives == Drives::Sim { "sim" } else { "file" };
        let mut command = self.command(&format!(
            "local up --detach --racks {racks} --servers-per-rack {servers_per_rack} \
             --drives-per-server {drives_per_server} --drive-size {drive_bytes} --drive-kind {kind}"
        ));
        command.arg("--dir").arg(&self.dir).args(&self.spec.options);
        if let Some(network) = &self.network {
            for rack in (1..=racks).map(Site::Rack) {
                command.arg(format!("--rack-address={rack}={}", rack.address()));
                command.arg(format!("--rack-exec={rack}={}", network.prefix(rack).join(" ")));
            }
        }
        shell::run(&mut command)?;
        self.stopped.clear();
        Ok(())
    }

    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The folder with every member's data. The cluster's own `etcd` may be only a link to it, so
    /// copy this one, and keep the copy beside it.
    pub fn etcd_dir(&self) -> PathBuf {
        let parent =
            if self.spec.etcd_in_memory { memory_for(&self.dir) } else { self.dir.clone() };
        parent.join("etcd")
    }

    /// `holdfast` with these space-separated arguments, aimed at this cluster.
    pub fn command(&self, arguments: &str) -> Command {
        self.command_at(Site::Hypervisor, arguments)
    }

    /// The same, in a site's network namespace if the cluster has them.
    pub fn command_at(&self, site: Site, arguments: &str) -> Command {
        let mut command = match &self.network {
            Some(network) => {
                let [program, namespace] = network.prefix(site);
                let mut command = Command::new(program);
                command.arg(namespace).arg(&self.spec.program);
                command
            }
            None => Command::new(&self.spec.program),
        };
        command.env("HOLDFAST_CLUSTER", self.dir.join("cluster.toml"));
        command.envs(self.spec.logs_activity.then_some(("HOLDFAST_LOG", activity::LOG_FILTER)));
        command.args(arguments.split_whitespace());
        command
    }

    /// Runs a command that must succeed, and gives its output.
    pub fn run(&self, arguments: &str) -> Result<String> {
        shell::run(&mut self.command(arguments))
    }

    pub fn processes(&self) -> Result<Vec<Process>> {
        serde_json::from_str(&self.run("local ps --json")?)
            .context("cannot parse `local ps --json`")
    }

    pub fn process(&self, name: &str) -> Result<Process> {
        let process = self.processes()?.into_iter().find(|process| process.name == name);
        process.with_context(|| format!("the cluster has no process named {name}"))
    }

    pub fn names(&self, wanted: impl Fn(&Process) -> bool) -> Result<Vec<String>> {
        Ok(self.processes()?.into_iter().filter(wanted).map(|process| process.name).collect())
    }

    pub fn having(&self, role: Role) -> Result<Vec<String>> {
        self.names(|process| process.role == role)
    }

    pub fn drive_paths(&self) -> Result<Vec<PathBuf>> {
        Ok(self.processes()?.into_iter().flat_map(|process| process.drives).collect())
    }

    /// Waits for etcd to have a leader.
    pub fn etcd_leader(&self) -> Result<Process> {
        let file: toml::Table = fs::read_to_string(self.dir.join("cluster.toml"))?.parse()?;
        let path = |key: &str| self.dir.join(file["etcd"][key].as_str().unwrap_or_default());
        let leads = |member: &Process| {
            let mut etcdctl = Command::new("etcdctl");
            etcdctl.args([
                "endpoint",
                "status",
                &format!("--endpoints=https://{}", member.addresses[0]),
            ]);
            etcdctl.arg("--cacert").arg(path("ca")).arg("--cert").arg(path("certificate"));
            let status = shell::run(etcdctl.arg("--key").arg(path("key")));
            status.is_ok_and(|line| line.split(", ").nth(4) == Some("true"))
        };
        eventually("etcd to have a leader", || {
            Ok(self.processes()?.into_iter().find(|it| it.role == Role::Etcd && leads(it)))
        })
    }

    /// `status` exits non-zero when it has bad news, so only its output matters here.
    pub fn status(&self) -> Result<Status> {
        let finished = shell::attempt(&mut self.command("status --json"))?;
        serde_json::from_str(&finished.stdout)
            .with_context(|| format!("`status --json` gave no status: {}", finished.stderr))
    }

    pub fn wait_healthy(&self) -> Result<()> {
        let limit = PATIENCE.as_secs() - 10;
        let healthy = self.run(&format!("wait healthy --timeout {limit}s"));
        self.check_for_crashes()?;
        healthy.map(drop)
    }

    /// Creates a volume and attaches it. `options` go to `volume create`.
    pub fn volume(&self, name: &str, options: &str) -> Result<Uri> {
        self.run(&format!("volume create {name} {options}"))?;
        Ok(self.run(&format!("volume uri {name}"))?.trim().parse()?)
    }

    /// Fails if any process has panicked, or has ended without being told to.
    pub fn check_for_crashes(&self) -> Result<()> {
        for Process { name, pid, log, .. } in self.processes()? {
            let text = String::from_utf8_lossy(&fs::read(&log)?).into_owned();
            if let Some(at) = text.find("panicked at") {
                let message: Vec<_> = text[at..].lines().take(4).collect();
                bail!("{name} {}\nSee {}", message.join("\n"), log.display());
            }
            let last_words = text.lines().last().unwrap_or_default();
            ensure!(
                pid.is_some() || self.stopped.contains(&name),
                "{name} ended by itself, saying: {last_words}\nSee {}",
                log.display()
            );
        }
        Ok(())
    }

    /// Ends a run that went well, and removes the cluster's folder.
    pub fn finish(mut self) -> Result<()> {
        self.pauses = None;
        self.check_for_crashes()?;
        self.kill(&self.having(Role::Server)?)?;
        self.caches.clear();
        Ok(fs::write(self.dir.join("passed"), "")?)
    }
}
