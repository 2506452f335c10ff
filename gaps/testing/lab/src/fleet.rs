//! `holdfast-lab fleet`. Invariant: it prints every figure before it fails for any of them.

use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;
use holdfast_campaign::Spec;
use holdfast_campaign::fleet::{self, Plan, Report};

use crate::figures::{self, Figure};
use holdfast::units::parse_size;

#[derive(clap::Args)]
pub struct Fleet {
    /// Where to make its folder, which is kept if the run fails. At the default size it takes
    /// about 15G there.
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    #[arg(long, default_value_t = 15)]
    racks: usize,
    #[arg(long, default_value_t = 20)]
    servers_per_rack: usize,
    #[arg(long, default_value_t = 12)]
    drives_per_server: usize,
    #[arg(long, default_value = "64M", value_parser = parse_size)]
    drive_size: u64,
    #[arg(long, default_value_t = 8)]
    gateways: usize,
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(1..))]
    volumes: u32,
    /// How many of them to attach, write to and read back.
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    attached: u32,
    /// How many calls to have under way at once. On idle drives each makes about five a second.
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u16).range(1..=256))]
    callers: u16,
    /// How many racks to kill in turn. The second, fourth and sixth hold an etcd member and a manager.
    #[arg(long, default_value_t = 4)]
    rack_failures: usize,
    /// The servers'. One machine cannot carry 300 servers' heartbeats at the usual rate.
    #[arg(long, default_value = "1s")]
    heartbeat: humantime::Duration,
    /// Print the figures as JSON.
    #[arg(long)]
    json: bool,
}

impl Fleet {
    pub fn run(self) -> Result<()> {
        let options = format!(
            "--gateways={} --shards-per-server=1 --set=server.heartbeat={} --set=server.poll=0s \
             --set=gateway.poll=0s --set=gateway.lanes=1",
            self.gateways,
            self.heartbeat.to_string().replace(' ', "")
        );
        // On machines of their own, managers and etcd would not queue behind 300 servers for a core.
        let options = options
            .split(' ')
            .chain(["--role-exec=server=nice -n 15", "--role-exec=gateway=nice -n 10"]);
        let spec = Spec {
            parent: self.dir,
            etcd_in_memory: false,
            racks: self.racks,
            servers_per_rack: self.servers_per_rack,
            drives_per_server: self.drives_per_server,
            drive_bytes: self.drive_size,
            options: options.map(String::from).collect(),
            ..Spec::new(crate::product()?)
        };
        let report = fleet::run(&Plan {
            spec,
            fullest_used_limit: f64::INFINITY,
            volumes: self.volumes as usize,
            attached: self.attached.min(self.volumes) as usize,
            callers: self.callers.into(),
            rack_failures: self.rack_failures,
            servers_patience: *self.heartbeat * 18,
        })?;
        if !self.json {
            println!(
                "{} drives, {} groups, {} volumes",
                report.drives, report.groups, self.volumes
            );
        }
        figures::conclude(&figures_of(&report), self.json.then_some(&report))
    }
}

fn figures_of(report: &Report) -> Vec<Figure> {
    let slowest_status = report.status_ms.iter().max().map_or(0.0, |&ms| ms as f64);
    let kibibytes = (report.gateway_bytes_per_volume >> 10) as f64;
    let mut figures = vec![
        ("healthy after, s", report.healthy_after_s.round(), None),
        ("volumes created in, s", (report.created_in_s * 10.0).round() / 10.0, Some(60.0)),
        ("attached and serving in, s", report.attached_in_s.round(), None),
        ("a client of each opened in, s", (report.opened_in_s * 10.0).round() / 10.0, None),
        ("map rebuilt in, s", report.map_rebuilt_in_s.round(), Some(300.0)),
        ("  and all groups healthy, s", report.healthy_after_rebuild_s.round(), None),
        ("slowest status, ms", slowest_status, Some(1000.0)),
        ("fullest drive / mean, provisioned", report.fullest_provisioned, Some(1.1)),
        ("gateway's memory for an idle volume, KiB", kibibytes, Some(256.0)),
    ];
    figures.extend(report.fullest_used.map(|it| ("fullest drive / mean, written", it, Some(1.1))));
    for failover in &report.rack_failures {
        figures.extend([
            ("a rack fails: changes to the map", failover.changes as f64, None),
            ("  first proposal to last commit, ms", failover.took_ms as f64, Some(500.0)),
            ("  longest wait of one proposal, ms", failover.longest_wait_ms as f64, None),
        ]);
    }
    figures
}
