//! Starting processes.
//!
//! Invariant: starting waits for no other process, so any order works. The one exception is an
//! etcd member that has lost its data, which only the other two can let back in.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_block::DriveId;
use holdfast_drive::Kind;
use holdfast_drive::sim::Latency;
use holdfast_offline::NewStore;
use holdfast_runtime::{HeldReloads, entropy, host_id};
use holdfast_store::{Identity, Owner};

use crate::process::{Process, wait_until};
use crate::{DOWN_MARK, DriveKind, LocalCluster, Member, Role};

const START_LIMIT: Duration = Duration::from_secs(60);

impl LocalCluster {
    /// Starts those of the named processes that are stopped, or all if there are no names, and
    /// returns once they listen.
    pub fn start(&self, names: &[String]) -> Result<()> {
        let mut members = self.layout.select(names)?;
        let _lock = self.lock()?;
        members.retain(|member| match self.running(member) {
            Some(process) if process.is_dying() => wait_until(START_LIMIT, || !process.is_alive()),
            running => running.is_none(),
        });
        fs::remove_file(self.dir.join(DOWN_MARK)).ok();
        self.make_drives(&members)?;

        let (rejoining, ordinary): (Vec<&Member>, _) = members
            .iter()
            .partition(|member| member.role == Role::Etcd && self.must_rejoin(member));
        let launched = ordinary.iter().map(|member| self.launch(member));
        for (member, process) in ordinary.iter().zip(launched.collect::<Result<Vec<_>>>()?) {
            self.await_start(member, &process)?;
        }
        rejoining.into_iter().try_for_each(|member| self.rejoin(member))
    }

    pub(crate) fn check_running(&self, member: &Member) -> Result<()> {
        let log = self.log(member);
        let stopped =
            || format!("{} has stopped. {} ends:{}", member.name(), log.display(), tail(&log));
        self.running(member).map(drop).with_context(stopped)
    }

    fn make_drives(&self, members: &[&Member]) -> Result<()> {
        let kind = match self.shape().drive_kind {
            DriveKind::File => Kind::File,
            DriveKind::Sim => Kind::Sim(Latency::default()),
        };
        let prepare = |member: &Member| {
            let drives = self.drives(member).into_iter().zip(self.layout.drive_sizes(member));
            for (path, bytes) in drives.filter(|(path, _)| path.symlink_metadata().is_err()) {
                fs::create_dir_all(path.with_file_name(""))
                    .with_context(|| format!("cannot make the directory of {}", path.display()))?;
                holdfast_drive::create(&path, bytes, kind)?;
            }
            self.drives(member).iter().try_for_each(|path| self.format_if_blank(member, path))
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                members.iter().map(|member| scope.spawn(|| prepare(member))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    }

    /// Its server will say what is wrong with a drive that cannot be opened or formatted.
    fn format_if_blank(&self, server: &Member, path: &Path) -> Result<()> {
        let host = self.shape().settings.get("server.host-id").cloned().map_or_else(host_id, Ok)?;
        let (cluster, key) = (self.file.id, self.file.checksum_key());
        let identity = Identity { cluster, drive: DriveId(entropy()), key };
        if let Ok(mut drive) = holdfast_drive::open(path, Kind::File) {
            let owner = Owner::new(&host, &server.name());
            let new = NewStore {
                identity,
                owner,
                pool: server.pool.clone().unwrap_or_default(),
                tears_cleanly: self.shape().tears_cleanly,
            };
            holdfast_offline::format_if_blank(&mut *drive, new).ok();
        }
        Ok(())
    }

    fn launch(&self, member: &Member) -> Result<Process> {
        if member.role == Role::Etcd {
            return self.launch_etcd(member);
        }
        let config = self.config(member);
        let header = "# Written afresh by every `holdfast local start`.\n";
        fs::write(&config, format!("{header}{}", self.settings(member)?))?;
        let mut command = self.command(member, &std::env::current_exe()?);
        command.arg(member.role.to_string()).arg("--config").arg(config);
        // Its pid is known before its first instruction has run.
        let _held = (member.role != Role::Manager).then(HeldReloads::new).transpose()?;
        self.spawn(member, &mut command)
    }

    fn settings(&self, member: &Member) -> Result<toml::Table> {
        let shape = self.shape();
        let mut settings = toml::Table::new();
        macro_rules! set {
            ($key:literal, $value:expr) => {
                settings.insert($key.into(), toml::Value::try_from($value)?)
            };
        }
        set!("cluster", self.file_path());
        if let Some(address) = member.metrics {
            set!("metrics-listen", address);
        }
        match member.role {
            Role::Manager => {
                set!("index", member.number - 1);
                if let Some(grace) = &shape.rebuild_grace {
                    set!("rebuild-grace", grace);
                }
            }
            Role::Server => {
                set!("name", member.name());
                set!("rack", &member.rack);
                set!("listen", member.addresses[0]);
                set!("shards", member.addresses.len());
                set!("drive", self.drives(member));
                set!("drive-kind", shape.drive_kind);
                if let Some(latency) = shape.sim_latency_in(member.pool.as_deref()) {
                    set!("sim-latency", latency);
                }
            }
            Role::Gateway => {
                set!("name", member.name());
                set!("socket-dir", self.dir.join(member.name()));
                set!("retain-dir", self.retain_dir(member));
                if self.boots(member) > 0 {
                    set!("simulated-boot", self.boots(member));
                }
            }
            Role::Etcd => unreachable!("etcd takes flags of its own"),
        }
        for (name, value) in &shape.settings {
            if let Some(key) = name.strip_prefix(&format!("{}.", member.role)) {
                settings.insert(key.into(), value.clone().into());
            }
        }
        Ok(settings)
    }

    /// A command that runs `program` in the member's rack.
    pub(crate) fn command(&self, member: &Member, program: &Path) -> Command {
        let prefix = member.rack.as_ref().and_then(|rack| self.shape().rack_prefixes.get(rack));
        let own = self.shape().role_prefixes.get(&member.role.to_string());
        let prefix = prefix.into_iter().chain(own).flat_map(|prefix| prefix.split_whitespace());
        let mut words = prefix.map(Path::new).chain([program]);
        let mut command = Command::new(words.next().expect("there is at least the program"));
        command.args(words).current_dir(&self.dir);
        // Settings meant for another etcd, or for reaching the internet, would only do harm.
        for (name, _) in std::env::vars_os() {
            let upper = name.to_string_lossy().to_uppercase();
            if upper.starts_with("ETCD") || upper.ends_with("_PROXY") {
                command.env_remove(name);
            }
        }
        command
    }

    pub(crate) fn spawn(&self, member: &Member, command: &mut Command) -> Result<Process> {
        Process::spawn(command, &self.log(member), &self.pid_file(member))
            .with_context(|| format!("cannot start {}", member.name()))
    }

    pub(crate) fn await_start(&self, member: &Member, process: &Process) -> Result<()> {
        let is_etcd = member.role == Role::Etcd;
        let started = || {
            member.addresses.iter().all(|address| process.listens_on(address.port()))
                && (!is_etcd || self.has_log(member))
        };
        ensure!(
            wait_until(START_LIMIT, || started() || !process.is_alive()),
            "{} is taking too long to start; see {}",
            member.name(),
            self.log(member).display()
        );
        self.check_running(member)?;
        if is_etcd { self.stamp(member) } else { Ok(()) }
    }
}

fn tail(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().rev().take(8).collect();
    lines.iter().rev().flat_map(|line| ["\n  ", line]).collect()
}
