//! A large fleet's processes on one machine, to measure the managers and etcd at that size.
//!
//! Invariant: every process is the real one, and every figure comes from what an operator can ask
//! of the cluster or of the kernel. Only the drives are simulated, and the load is next to none.

mod volumes;
mod work;

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use holdfast_manager::api::{DriveStatus, Failover, Status};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use serde::Serialize;

pub use self::work::Work;
use crate::{Cluster, PATIENCE, Process, Role, Spec, eventually};

/// Longer than a gateway takes to give back an idle volume's memory.
const IDLE: Duration = Duration::from_secs(12);
const STATUS_TRIES: usize = 10;

pub struct Plan {
    pub spec: Spec,
    pub volumes: usize,
    /// How many of them to attach, write to and read back.
    pub attached: usize,
    /// How many calls to have under way at once.
    pub callers: usize,
    /// How many racks to kill: the last, the first, the last but one, and so on.
    pub rack_failures: usize,
    /// How long servers that have just started wait for silent copies, instead of dropping them.
    pub servers_patience: Duration,
    /// What [`Report::fullest_used`] must come down to. A server that was late for a moment leaves
    /// extra blocks on its witnesses, and the cluster is healthy before those are erased.
    pub fullest_used_limit: f64,
}

#[derive(Default, Serialize)]
pub struct Report {
    pub drives: usize,
    pub groups: usize,
    pub healthy_after_s: f64,
    pub created_in_s: f64,
    /// Until every volume serves.
    pub attached_in_s: f64,
    /// Until each has had a client, which only connects.
    pub opened_in_s: f64,
    /// Of the whole command, from its start to its exit.
    pub status_ms: Vec<u128>,
    /// The fullest drive against the mean, if the volumes were written in full.
    pub fullest_provisioned: f64,
    /// The same for the samples, if every volume was given one.
    pub fullest_used: Option<f64>,
    /// What the gateways' resident memory has grown by, once the volumes were used and left idle.
    pub gateway_bytes_per_volume: u64,
    pub rack_failures: Vec<Failover>,
    /// What the busiest manager's core took in each phase.
    pub managers_work: Vec<Work>,
    /// From when etcd is started empty until `holdfast map rebuild` returns.
    pub map_rebuilt_in_s: f64,
    /// From the same moment.
    pub healthy_after_rebuild_s: f64,
}

pub fn run(plan: &Plan) -> Result<Report> {
    let origin = Instant::now();
    let say = |what: &str| eprintln!("{:7.1}s  {what}", origin.elapsed().as_secs_f64());
    let mut cluster = Cluster::up(plan.spec.clone())?;
    let client = Client::new(&ClusterFile::find(Some(&cluster.dir().join("cluster.toml")))?);
    let mut report =
        Report { healthy_after_s: origin.elapsed().as_secs_f64(), ..Report::default() };
    let mut gateways = cluster.processes()?;
    gateways.retain(|process| process.role == Role::Gateway);
    let bare = resident_bytes(&gateways)?;

    let fleet = volumes::Volumes::new(&client, plan, &gateways);
    let mut phase = |cluster: &Cluster, name, act: &dyn Fn() -> Result<()>| {
        let work = Work::of(cluster, name, act)?;
        say(&work.to_string());
        report.managers_work.push(work);
        anyhow::Ok(work.took_s)
    };
    let created_in_s = phase(&cluster, "creating volumes", &|| fleet.create())?;
    let attached_in_s = phase(&cluster, "attaching them", &|| fleet.attach())?;
    let volumes = fleet.attached()?;
    let opened_in_s = phase(&cluster, "opening a client of each", &|| fleet.open(&volumes))?;
    phase(&cluster, "writing a sample of each", &|| fleet.write_samples(&volumes))?;
    phase(&cluster, "idle", &|| {
        sleep(IDLE);
        Ok(())
    })?;
    report = Report { created_in_s, attached_in_s, opened_in_s, ..report };
    let growth = resident_bytes(&gateways)?.saturating_sub(bare);
    report.gateway_bytes_per_volume = growth / plan.attached as u64;

    say(&format!("an idle volume costs {} bytes", report.gateway_bytes_per_volume));
    for _ in 0..STATUS_TRIES {
        report.status_ms.push(timed(|| cluster.run("status").map(drop))?.as_millis());
    }
    let status = eventually("the drives to be evenly used", || {
        let status = client.wait_healthy(PATIENCE, |_| {})?;
        let used = fullest(&status, |drive| drive.used_bytes);
        ensure!(used < plan.fullest_used_limit, "the fullest drive has {used:.3} of the mean");
        Ok(Some(status))
    })?;
    (report.drives, report.groups) = (status.drives.len(), status.groups.total);
    report.fullest_provisioned = fullest(&status, |drive| drive.provisioned_bytes);
    report.fullest_used =
        (plan.attached == plan.volumes).then(|| fullest(&status, |drive| drive.used_bytes));

    say(&format!("status took {:?} ms", report.status_ms));
    say(&format!("the fullest drive has {:.3} of the mean", report.fullest_provisioned));

    let racks = (1..=plan.spec.racks).flat_map(|rack| [plan.spec.racks + 1 - rack, rack]);
    for rack in racks.cycle().take(plan.rack_failures) {
        let failover = fail_rack(&mut cluster, &client, rack, plan.servers_patience)?;
        say(&format!("rack{rack} was killed: {failover:?}"));
        report.rack_failures.push(failover);
    }
    say("destroying etcd, and rebuilding the map");
    rebuild_map(&mut cluster, &client, &mut report)?;
    say("reading the samples back");
    fleet.check_samples(&fleet.attached()?)?;
    cluster.finish()?;
    Ok(report)
}

/// The first three racks take an etcd member and a manager with them.
fn fail_rack(
    cluster: &mut Cluster,
    client: &Client,
    rack: usize,
    rest: Duration,
) -> Result<Failover> {
    sleep(rest);
    client.wait_balanced(PATIENCE, |_| {})?;
    sleep(Failover::GAP);
    let victims = cluster.names(|process| process.is_in_rack(rack))?;
    cluster.kill(&victims)?;
    let status = eventually("the other racks to serve", || {
        sleep(Failover::GAP);
        let status = client.status(true)?;
        Ok((status.groups.degraded > 0 && status.groups.not_serving == 0).then_some(status))
    })?;
    let failover = status.last_failover.context("the manager saw no failover")?;
    // It misses the few that other managers committed before its own first proposal came.
    ensure!(
        failover.changes * 20 >= status.groups.degraded * 19,
        "{} groups lost a copy, but the manager's account is {failover:?}",
        status.groups.degraded
    );
    cluster.start(&victims)?;
    cluster.wait_healthy()?;
    Ok(failover)
}

/// The managers lose their memory too.
fn rebuild_map(cluster: &mut Cluster, client: &Client, report: &mut Report) -> Result<()> {
    let identities = || -> Result<Vec<_>> {
        Ok(client
            .list()?
            .into_iter()
            .map(|it| (it.name, it.id, it.size_bytes, it.gateway))
            .collect())
    };
    let (before, members) = (identities()?, cluster.having(Role::Etcd)?);
    let victims = [members, cluster.having(Role::Manager)?].concat();
    cluster.kill(&victims)?;
    cluster.wipe_all_of_etcd()?;
    let began = Instant::now();
    cluster.start(&victims)?;
    cluster.run("map rebuild --yes")?;
    report.map_rebuilt_in_s = began.elapsed().as_secs_f64();
    client.wait_healthy(PATIENCE, |_| {})?;
    report.healthy_after_rebuild_s = began.elapsed().as_secs_f64();
    ensure!(identities()? == before, "the volumes are not as they were");
    Ok(())
}

fn timed(act: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let began = Instant::now();
    act().map(|()| began.elapsed())
}

fn fullest(status: &Status, bytes: impl Fn(&DriveStatus) -> u64) -> f64 {
    let all = || status.drives.iter().map(|drive| bytes(drive) as f64);
    all().fold(0.0, f64::max) * status.drives.len() as f64 / all().sum::<f64>()
}

fn resident_bytes(processes: &[Process]) -> Result<u64> {
    let of = |process: &Process| process.memory_bytes("VmRSS");
    processes.iter().map(of).sum::<Option<_>>().context("a gateway has stopped")
}
