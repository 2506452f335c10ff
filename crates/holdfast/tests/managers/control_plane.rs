//! Three etcd members and three managers. Invariant: dropping it stops them all.

use std::process::Command;

use anyhow::{Context, Result};
use holdfast_campaign::{eventually, shell};
use holdfast_local::{DriveKind, Listing, LocalCluster, Role, Shape};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub struct ControlPlane {
    pub file: ClusterFile,
    pub client: Client,
    local: LocalCluster,
    dir: TempDir,
}

/// Stopped processes, which resume when this is dropped.
pub struct Frozen(Vec<Pid>);

impl ControlPlane {
    pub fn start() -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let shape = Shape {
            pools: Vec::new(),
            racks: 3,
            servers_per_rack: 1,
            drives_per_server: 1,
            shards_per_server: None,
            gateways: 1,
            drive_bytes: 1 << 30,
            drive_kind: DriveKind::Sim,
            drive_dir: None,
            tears_cleanly: false,
            sim_latency: None,
            rebuild_grace: None,
            encryption: Default::default(),
            rack_addresses: Default::default(),
            rack_prefixes: Default::default(),
            role_prefixes: Default::default(),
            settings: Default::default(),
        };
        let local = LocalCluster::open_or_create(dir.path(), shape)?;
        let file = local.file().clone();
        let plane = Self { client: Client::new(&file), file, local, dir };
        // The managers go first, to show that they need not wait for etcd.
        plane.run(&["start", "manager1", "manager2", "manager3"])?;
        plane.run(&["start", "etcd1", "etcd2", "etcd3"])?;
        Ok(plane)
    }

    fn run(&self, arguments: &[&str]) -> Result<String> {
        let mut holdfast = Command::new(env!("CARGO_BIN_EXE_holdfast"));
        shell::run(holdfast.arg("local").arg("--dir").arg(self.dir.path()).args(arguments))
    }

    fn leads(&self, member: &Listing) -> bool {
        let (mut etcdctl, tls) = (Command::new("etcdctl"), &self.file.etcd);
        etcdctl.args(["endpoint", "status", "--endpoints"]);
        etcdctl.arg(format!("https://{}", member.addresses[0])).arg("--cacert").arg(&tls.ca);
        etcdctl.arg("--cert").arg(&tls.certificate).arg("--key").arg(&tls.key);
        shell::run(&mut etcdctl).is_ok_and(|line| line.split(", ").nth(4) == Some("true"))
    }

    pub fn freeze_leaders_rack(&self) -> Result<Frozen> {
        let processes = self.local.list();
        let leader = eventually("etcd to have a leader", || {
            Ok(processes.iter().find(|it| it.role == Role::Etcd && self.leads(it)))
        })?;
        let rack = processes.iter().filter(|process| process.rack == leader.rack);
        let frozen = Frozen(rack.filter_map(|process| Pid::from_raw(process.pid?)).collect());
        for &pid in &frozen.0 {
            kill_process(pid, Signal::STOP).context("cannot freeze a process")?;
        }
        Ok(frozen)
    }
}

impl Drop for ControlPlane {
    fn drop(&mut self) {
        self.run(&["down"]).ok();
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        for &pid in &self.0 {
            kill_process(pid, Signal::CONT).ok();
        }
    }
}
