//! Which processes a local cluster has, and where each listens.
//!
//! Invariant: a process's place is decided once, so that names and ports stay the same across restarts.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use holdfast_drive::sim::Latency;
use holdfast_runtime::Encryption;
use holdfast_runtime::server::default_shards;
use serde::{Deserialize, Serialize};

use crate::ports::{BLOCK_PORTS, Ports};

/// Of etcd's members and of managers alike, and the fewest racks that can hold a group.
const THREE: usize = 3;
const MIN_DRIVE_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DriveKind {
    File,
    Sim,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub racks: usize,
    pub servers_per_rack: usize,
    pub drives_per_server: u16,
    pub shards_per_server: Option<u16>,
    pub gateways: usize,
    pub drive_bytes: u64,
    pub drive_kind: DriveKind,
    pub drive_dir: Option<PathBuf>,
    pub sim_latency: Option<String>,
    /// What new drives are declared to do.
    #[serde(default)]
    pub tears_cleanly: bool,
    pub rebuild_grace: Option<String>,
    pub encryption: Encryption,
    /// Where a rack's processes listen, if not on loopback.
    pub rack_addresses: BTreeMap<String, IpAddr>,
    /// A command that a rack's processes are started through. It must end by executing them.
    pub rack_prefixes: BTreeMap<String, String>,
    /// The same for a role, after the rack's.
    #[serde(default)]
    pub role_prefixes: BTreeMap<String, String>,
    /// Further settings for every process of a role, by `ROLE.SETTING`.
    #[serde(default)]
    pub settings: BTreeMap<String, String>,
    /// Each has as many servers again as the default pool, with its own [`Self::sim_latency`] if it names one.
    #[serde(default)]
    pub pools: Vec<(String, Option<String>)>,
}

impl Shape {
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.racks >= THREE, "--racks must be at least 3: each copy needs its own rack");
        ensure!(self.servers_per_rack > 0, "--servers-per-rack must be at least 1");
        ensure!(self.gateways > 0, "--gateways must be at least 1");
        ensure!(self.shards_per_server != Some(0), "--shards-per-server must be at least 1");
        check_drives(self.drives_per_server.into(), self.drive_bytes)?;
        for latency in self.pools.iter().flat_map(|it| &it.1).chain(&self.sim_latency) {
            ensure!(self.drive_kind == DriveKind::Sim, "--sim-latency needs --drive-kind sim");
            latency.parse::<Latency>().map_err(anyhow::Error::msg)?;
        }
        let settings =
            self.settings.keys().map(|it| it.split_once('.').map_or("", |(role, _)| role));
        for role in settings.chain(self.role_prefixes.keys().map(String::as_str)) {
            ensure!(
                matches!(role, "server" | "gateway" | "manager"),
                "--set and --role-exec must name a role: server, gateway or manager"
            );
        }
        let mut named = self.rack_addresses.keys().chain(self.rack_prefixes.keys());
        named.try_for_each(|rack| self.check_rack(rack))
    }

    pub(crate) fn sim_latency_in(&self, pool: Option<&str>) -> Option<&String> {
        let own = self.pools.iter().find(|it| Some(&*it.0) == pool).and_then(|it| it.1.as_ref());
        own.or(self.sim_latency.as_ref())
    }

    pub(crate) fn check_rack(&self, rack: &str) -> Result<()> {
        if (1..=self.racks).any(|number| self.rack_of(number) == rack) {
            return Ok(());
        }
        bail!("there is no rack `{rack}`; they are rack1 to rack{}", self.racks)
    }

    pub(crate) fn shards_for(&self, drives: u16) -> Result<u16> {
        let cores = std::thread::available_parallelism()?.get().try_into().unwrap_or(u16::MAX);
        let usual = cores.min(default_shards(drives.into()).try_into()?);
        Ok(self.shards_per_server.unwrap_or(usual).min(drives))
    }

    /// Processes of each role are dealt out to the racks in turn.
    fn rack_of(&self, number: usize) -> String {
        format!("rack{}", (number - 1) % self.racks + 1)
    }
}

pub(crate) fn check_drives(count: usize, bytes: u64) -> Result<()> {
    ensure!(
        (1..=BLOCK_PORTS.into()).contains(&count),
        "--drives-per-server must be between 1 and {BLOCK_PORTS}"
    );
    ensure!(bytes >= MIN_DRIVE_BYTES, "--drive-size must be at least {}M", MIN_DRIVE_BYTES >> 20);
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Etcd,
    Manager,
    Server,
    Gateway,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Etcd => "etcd",
            Self::Manager => "manager",
            Self::Server => "server",
            Self::Gateway => "gateway",
        })
    }
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub role: Role,
    /// From 1, within its role.
    pub number: usize,
    /// Gateways run on hypervisors, which are in none of the storage racks.
    pub rack: Option<String>,
    /// For etcd: clients, then peers. For a manager: wire, then HTTP. For a server: its shards'.
    pub addresses: Vec<SocketAddr>,
    /// The size of each of a server's drives, if they are not as the shape says.
    pub drive_bytes: Option<Vec<u64>>,
    pub metrics: Option<SocketAddr>,
    /// That of a server's drives, if it is not the default one.
    #[serde(default)]
    pub pool: Option<String>,
}

impl Member {
    pub fn name(&self) -> String {
        format!("{}{}", self.role, self.number)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Layout {
    pub shape: Shape,
    pub members: Vec<Member>,
}

impl Layout {
    pub fn plan(shape: Shape, ports: &mut Ports) -> Result<Self> {
        let shards = shape.shards_for(shape.drives_per_server)?;
        let (mut members, in_a_pool) =
            (Vec::new(), shape.racks.saturating_mul(shape.servers_per_rack));
        for (role, count, port_count) in [
            (Role::Etcd, THREE, 2),
            (Role::Manager, THREE, 2),
            (Role::Server, in_a_pool.saturating_mul(1 + shape.pools.len()), shards),
            (Role::Gateway, shape.gateways, 0),
        ] {
            for number in 1..=count {
                let rack = (role != Role::Gateway).then(|| shape.rack_of(number));
                let host = rack.as_ref().and_then(|rack| shape.rack_addresses.get(rack));
                let host = host.copied().unwrap_or(Ipv4Addr::LOCALHOST.into());
                let addresses = ports.take(port_count)?.map(|port| (host, port).into()).collect();
                let metrics =
                    ports.take((role != Role::Etcd).into())?.next().map(|port| (host, port).into());
                let pool =
                    ((number - 1) / in_a_pool).checked_sub(1).filter(|_| role == Role::Server);
                let pool = pool.map(|it| shape.pools[it].0.clone());
                members.push(Member {
                    role,
                    number,
                    rack,
                    addresses,
                    metrics,
                    drive_bytes: None,
                    pool,
                });
            }
        }
        Ok(Self { shape, members })
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.role == role)
    }

    pub fn drive_sizes(&self, member: &Member) -> Vec<u64> {
        let count = if member.role == Role::Server { self.shape.drives_per_server } else { 0 };
        member.drive_bytes.clone().unwrap_or_else(|| vec![self.shape.drive_bytes; count.into()])
    }

    /// Its position among the members.
    pub fn server_named(&self, name: &str) -> Result<usize> {
        let position =
            self.members.iter().position(|it| it.role == Role::Server && it.name() == name);
        position
            .with_context(|| format!("there is no server `{name}`; `holdfast local ps` lists them"))
    }

    /// Each named member once, or all of them if there are no names.
    pub fn select(&self, names: &[String]) -> Result<Vec<&Member>> {
        for name in names {
            self.members.iter().find(|member| member.name() == *name).with_context(|| {
                format!("there is no process `{name}`; `holdfast local ps` lists them")
            })?;
        }
        let wanted = |member: &&Member| names.is_empty() || names.contains(&member.name());
        Ok(self.members.iter().filter(wanted).collect())
    }
}
