//! A small cluster with a map of millions of snapshots, through a site-wide cut and a run of more.
//!
//! Invariant: every process is the real one, and all that is timed is asked for as an operator would.
//! Only the old snapshots are made up, and written straight into etcd.

mod ageing;

use std::path::Path;
use std::sync::Mutex;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_manager::api::{Attach, ErrorKind, SnapshotName};
use holdfast_manager::synthetic::snapshot_name;
use holdfast_nbd::client::{self as nbd, Options, Uri};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use serde::Serialize;

use crate::{Cluster, PATIENCE, Role, Spec, eventually, in_parallel};

const CALLERS: usize = 64;
const VOLUME_BYTES: u64 = 100 << 30;
/// Of the volumes that get new snapshots, these first ones are attached.
const ATTACHED: usize = 50;
/// One new snapshot in this many is of the volume that has the most.
const LARGEST_EVERY: usize = 10;
const SAVED: [u8; 4096] = [0x5a; 4096];

pub struct Plan {
    pub spec: Spec,
    pub volumes: usize,
    /// Of each volume but the first.
    pub snapshots: usize,
    /// The snapshots of the first volume.
    pub largest: usize,
    /// How many times, after the cut, a volume's oldest snapshot is deleted and a new one is taken.
    pub rotations: usize,
    pub rotations_per_second: u32,
}

impl Plan {
    /// With more, some volume would run out of old snapshots to delete.
    pub fn most_rotations(&self) -> usize {
        (self.largest * LARGEST_EVERY).min((self.volumes - 1) * self.snapshots)
    }
}

#[derive(Default, Serialize)]
pub struct Report {
    pub created_in_s: f64,
    pub map_keys: usize,
    pub map_bytes: usize,
    /// From the return of power until every manager can change the map.
    pub managers_ready_after_s: f64,
    /// From the return of power until a guest has read what it saved.
    pub guest_served_after_s: f64,
    pub rotations_per_second: f64,
    /// From when each rotation was due until its new snapshot was ready.
    pub median_wait_s: f64,
    pub longest_wait_s: f64,
    /// The most that any manager, or any etcd member, has had resident since the cut.
    pub manager_peak_bytes: u64,
    pub etcd_peak_bytes: u64,
    /// Of the largest member: its database, and its whole folder.
    pub etcd_database_bytes: u64,
    pub etcd_folder_bytes: u64,
    pub listed_in_s: f64,
}

pub fn run(plan: &Plan) -> Result<Report> {
    let origin = Instant::now();
    let say = |what: &str| eprintln!("{:7.1}s  {what}", origin.elapsed().as_secs_f64());
    let mut cluster = Cluster::up(plan.spec.clone())?;
    let file = ClusterFile::find(Some(&cluster.dir().join("cluster.toml")))?;
    let (client, mut report) = (Client::new(&file), Report::default());
    let uri = cluster.volume("db", "--size 32M")?;
    let mut disk = connect(&uri)?;
    disk.write(0, SAVED.to_vec())?;
    disk.flush()?;
    disk.disconnect();

    say("creating volumes");
    let began = Instant::now();
    in_parallel(CALLERS, 0..plan.volumes, |number| {
        Ok(client.create(&name_of(number), VOLUME_BYTES, Default::default()).map(drop)?)
    })?;
    report.created_in_s = began.elapsed().as_secs_f64();
    say("writing old snapshots into etcd");
    (report.map_keys, report.map_bytes) = ageing::add_snapshots(&file.etcd, |name| match name {
        "db" => 0,
        _ if name == name_of(0) => plan.largest,
        _ => plan.snapshots,
    })?;
    client.wait_control_plane(PATIENCE, |_| {})?;
    in_parallel(CALLERS, 0..ATTACHED.min(plan.volumes), |number| {
        // This is not timed. After those writes, a busy machine's managers can lag for longer than a client waits.
        let attach = || match client.attach(&name_of(number), Attach::default(), PATIENCE) {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error.into()),
            outcome => Ok(Some(outcome)),
        };
        Ok(eventually("a volume to be attached", attach)?.map(drop)?)
    })?;

    say("cutting the whole site's power");
    cut_and_return(&mut cluster, &client, &uri, &mut report)?;
    say("rotating snapshots");
    rotate(plan, &client, &mut report)?;
    say("listing");
    count_everything(plan, &client, &mut report)?;
    measure_sizes(&cluster, &client, &mut report)?;
    cluster.finish()?;
    Ok(report)
}

fn name_of(number: usize) -> String {
    format!("v{number:06}")
}

fn connect(uri: &Uri) -> Result<nbd::Client> {
    Ok(nbd::Client::connect_with(uri, &Options { timeout: PATIENCE, ..Options::default() })?)
}

fn cut_and_return(
    cluster: &mut Cluster,
    client: &Client,
    uri: &Uri,
    report: &mut Report,
) -> Result<()> {
    cluster.cut_everything(1)?;
    let began = Instant::now();
    cluster.start(&cluster.out_of_action())?;
    let read = eventually("the guest's volume", || Ok(Some(connect(uri)?.read(0, 4096)?)))?;
    ensure!(read[..] == SAVED, "the guest does not read what it saved");
    report.guest_served_after_s = began.elapsed().as_secs_f64();
    for manager in client.of_each_manager() {
        eventually("a manager to be ready", || Ok(Some(manager.readiness(PATIENCE)??)))?;
    }
    report.managers_ready_after_s = began.elapsed().as_secs_f64();
    cluster.wait_healthy()
}

/// Each is due at its own time, whether or not the earlier ones have finished.
fn rotate(plan: &Plan, client: &Client, report: &mut Report) -> Result<()> {
    let (began, waits) = (Instant::now(), Mutex::new(Vec::new()));
    in_parallel(CALLERS * 4, 0..plan.rotations, |turn| {
        let due = began + Duration::from_secs(turn as u64) / plan.rotations_per_second;
        sleep(due.saturating_duration_since(Instant::now()));
        let others = plan.volumes - 1;
        let (volume, oldest) = match turn % LARGEST_EVERY {
            0 => (0, turn / LARGEST_EVERY),
            _ => (1 + turn % others, turn / others),
        };
        let named = |name| SnapshotName { volume: name_of(volume), name };
        client.delete_snapshot(&named(snapshot_name(oldest)))?;
        client.create_snapshot(&named(format!("new-{turn}")), PATIENCE)?;
        waits.lock().expect("no panic under this lock").push(due.elapsed());
        Ok(())
    })?;
    report.rotations_per_second = plan.rotations as f64 / began.elapsed().as_secs_f64();
    let mut waits = waits.into_inner().expect("no panic under this lock");
    waits.sort_unstable();
    report.median_wait_s = waits[waits.len() / 2].as_secs_f64();
    report.longest_wait_s = waits[waits.len() - 1].as_secs_f64();
    Ok(())
}

fn count_everything(plan: &Plan, client: &Client, report: &mut Report) -> Result<()> {
    let began = Instant::now();
    let volumes = client.list()?;
    report.listed_in_s = began.elapsed().as_secs_f64();
    ensure!(volumes.len() == plan.volumes + 1, "{} volumes are listed", volumes.len());
    let expected = plan.largest + (plan.volumes - 1) * plan.snapshots;
    let counted: usize = volumes.iter().map(|volume| volume.snapshots).sum();
    ensure!(counted == expected, "the volumes have {counted} snapshots of {expected}");
    let mut listed = 0;
    for page in client.all_snapshots(&Default::default()) {
        listed += page?.len();
    }
    ensure!(listed == expected, "{listed} snapshots are listed of {expected}");
    Ok(())
}

fn measure_sizes(cluster: &Cluster, client: &Client, report: &mut Report) -> Result<()> {
    for process in cluster.processes()? {
        let peak = match process.role {
            Role::Manager => &mut report.manager_peak_bytes,
            Role::Etcd => {
                let folder = folder_bytes(&cluster.etcd_dir().join(&process.name))?;
                report.etcd_folder_bytes = report.etcd_folder_bytes.max(folder);
                &mut report.etcd_peak_bytes
            }
            _ => continue,
        };
        *peak = process.memory_bytes("VmHWM").context("a process has stopped")?.max(*peak);
    }
    let members = client.status(true)?.etcd_members;
    let databases = members.iter().filter_map(|member| member.state.database);
    report.etcd_database_bytes =
        databases.map(|it| it.file_bytes).max().context("etcd is silent")?;
    Ok(())
}

fn folder_bytes(path: &Path) -> Result<u64> {
    let metadata = path.metadata()?;
    if !metadata.is_dir() {
        return Ok(metadata.len());
    }
    path.read_dir()?.map(|entry| folder_bytes(&entry?.path())).sum()
}
