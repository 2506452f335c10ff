//! What the tests share.

use std::fs;
use std::io::Read;
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, Load, PATIENCE, Process, Role, Spec, eventually, shell};
use holdfast_nbd::client::{Client, Options, Uri};
use holdfast_verify::Workload;
use rand::{RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::Value;

pub const BLOCK: usize = 4096;
pub const MIB: usize = 1 << 20;

/// For a libvirt domain. Without room for a second, QEMU leaves out the guest's memory barriers.
pub const PROCESSOR: &str = "<vcpu current='1'>2</vcpu>";

pub fn spec() -> Spec {
    Spec::new(env!("CARGO_BIN_EXE_holdfast"))
}

pub fn one_drive_each() -> Spec {
    Spec { drives_per_server: 1, ..spec() }
}

pub fn spec_with(options: &str) -> Spec {
    Spec { options: options.split(' ').map(String::from).collect(), ..spec() }
}

pub fn workload() -> Workload {
    Workload { span: 16 << 20, rate: Some(1500), ..Workload::default() }
}

/// A cluster with guests on two write-back volumes and a write-through one.
pub fn loaded(spec: Spec) -> Result<(Cluster, Load)> {
    let cluster = Cluster::up(spec)?;
    let load = Load::start(&cluster, 3, &workload())?;
    Ok((cluster, load))
}

/// For a scene in which images must pass for current. That they cannot if a busy machine has made a group drop
/// a copy since they were taken, so the scene is then set anew. `set` checks nothing. It ends with the servers
/// stopped, and gives what [`proposals`] was when it took the images.
pub fn undisturbed<T>(set: impl Fn() -> Result<(Cluster, usize, T)>) -> Result<(Cluster, T)> {
    for _ in 0..50 {
        let (cluster, before, rest) = set()?;
        if proposals(&cluster)? == before {
            return Ok((cluster, rest));
        }
        eprintln!("a group has changed its members, so the scene is set anew");
        cluster.finish()?;
    }
    anyhow::bail!("the groups keep changing their members")
}

/// How many times a group has asked for other counted copies.
pub fn proposals(cluster: &Cluster) -> Result<usize> {
    let is_one = |it: &&str| it.contains(" proposing ") && !it.contains("PrimaryHandedBack");
    let count = |it: &Process| Ok(fs::read_to_string(&it.log)?.lines().filter(is_one).count());
    cluster.processes()?.iter().filter(|it| it.role == Role::Server).map(count).sum()
}

pub fn connect(uri: &Uri) -> Result<Client> {
    Ok(Client::connect_with(uri, &Options { timeout: PATIENCE, ..Options::default() })?)
}

/// Returns once the gateway that serves `local` has let go of a connection which it cannot pass on.
pub fn await_reload(local: &Uri, reload: impl FnOnce() -> Result<()>) -> Result<()> {
    let socket = local.to_string().split_once("socket=").expect("it is local").1.to_owned();
    let mut in_handshake = UnixStream::connect(socket)?;
    in_handshake.set_read_timeout(Some(PATIENCE))?;
    in_handshake.read_exact(&mut [0; 18])?;
    reload()?;
    ensure!(in_handshake.read(&mut [0])? == 0, "the gateway spoke out of turn");
    Ok(())
}

pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut data = vec![0; bytes];
    Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut data);
    data
}

/// Writes `data` at the start of the disk, and flushes.
pub fn save(disk: &mut Client, data: &[u8]) -> Result<()> {
    for (index, piece) in data.chunks(MIB).enumerate() {
        disk.write((index * MIB) as u64, piece.to_vec())?;
    }
    Ok(disk.flush()?)
}

/// Checks that the disk holds `data` at `offset`.
pub fn expect_at(disk: &mut Client, offset: usize, data: &[u8]) -> Result<()> {
    for (at, piece) in (offset..).step_by(MIB).zip(data.chunks(MIB)) {
        ensure!(disk.read(at as u64, piece.len() as u32)? == piece, "wrong data near byte {at}");
    }
    Ok(())
}

/// Connects to a volume or a snapshot, attaching or exporting it if need be.
pub fn open(cluster: &Cluster, name: &str) -> Result<Client> {
    connect(&cluster.run(&format!("volume uri {name}"))?.trim().parse()?)
}

/// Makes the same change to the disk and to `model`. Without a seed for data, it is a trim.
pub fn change(
    disk: &mut Client,
    model: &mut [u8],
    at: usize,
    length: usize,
    seed: Option<u64>,
) -> Result<()> {
    let data = seed.map_or(vec![0; length], |seed| noise(seed, length));
    model[at..][..length].copy_from_slice(&data);
    let trim = holdfast_nbd::Command::trim(at as u64, length as u32, false);
    if seed.is_some() { disk.write(at as u64, data) } else { disk.call(trim).map(drop) }?;
    Ok(())
}

pub fn json(cluster: &Cluster, arguments: &str) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.run(&format!("{arguments} --json"))?)?)
}

/// Of the server's first drive.
pub fn drive_id(cluster: &Cluster, server: &str) -> Result<String> {
    let status = json(cluster, "status")?;
    let mut drives = status["drives"].as_array().into_iter().flatten();
    let id = drives.find(|it| it["server"] == server).and_then(|it| it["id"].as_str());
    id.map(String::from).ok_or_else(|| anyhow::anyhow!("{server} has no drive"))
}

pub fn await_merge(cluster: &Cluster, volume: &str) -> Result<()> {
    let is_merged =
        || anyhow::Ok(json(cluster, &format!("volume show {volume}"))?["merging"] == false);
    eventually("layers to be merged", || Ok(is_merged()?.then_some(())))
}

/// Waits until every group needs an operator's decision.
pub fn await_stalled_groups(cluster: &Cluster) -> Result<()> {
    eventually("every group to stall", || {
        let status = json(cluster, "status")?;
        let stalled = status["stalled_groups"].as_array().map_or(0, Vec::len);
        Ok((status["groups"]["total"] == stalled).then_some(()))
    })
}

/// Of one copy, since every rack holds one.
pub fn used_bytes(cluster: &Cluster) -> Result<usize> {
    Ok(cluster.status()?.drives.iter().map(|drive| drive.used_bytes as usize).sum::<usize>() / 3)
}

/// Runs a command that must fail in good order, with a message that contains `needle`.
pub fn refused(command: &mut Command, needle: &str) -> Result<()> {
    let shell::Finished { code, stderr, .. } = shell::attempt(command)?;
    ensure!(matches!(code, Some(1 | 2)), "{command:?} ended with {code:?}: {stderr}");
    ensure!(stderr.contains(needle), "{command:?} did not mention `{needle}`: {stderr}");
    Ok(())
}

/// Loop devices, mounts and network namespaces need root.
pub fn is_root() -> bool {
    let root = rustix::process::geteuid().is_root();
    if !root {
        eprintln!("not root, so the parts of this test that need it are skipped");
    }
    root
}

pub fn acting_as(cluster: &Cluster, who: &str, arguments: &str) -> Command {
    let mut command = cluster.command(arguments);
    command.env("HOLDFAST_CREDENTIAL", cluster.dir().join(format!("credentials/{who}.pem")));
    command
}
