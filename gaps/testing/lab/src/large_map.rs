//! `holdfast-lab large-map`. Invariant: it prints every figure before it fails for any of them.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::value_parser;
use holdfast_campaign::Spec;
use holdfast_campaign::large_map::{self, Plan, Report};

use crate::figures::{self, Figure};

#[derive(clap::Args)]
pub struct LargeMap {
    /// Where to make its folder, which is kept if the run fails. At the default size it takes
    /// about 4G there.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(2..))]
    volumes: u32,
    /// How many snapshots each volume has.
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u16).range(1..=1000))]
    snapshots: u16,
    /// How many the first volume has instead. It gets a tenth of the new ones.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u16).range(1..=1000))]
    largest: u16,
    /// How many snapshots to take after the cut. Each replaces its volume's oldest.
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u32).range(1..))]
    rotations: u32,
    /// How many of those are due each second.
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Print the figures as JSON.
    #[arg(long)]
    json: bool,
}

impl LargeMap {
    pub fn run(self) -> Result<()> {
        let plan = Plan {
            spec: Spec {
                parent: self.dir,
                etcd_in_memory: false,
                drives_per_server: 4,
                drive_bytes: 1 << 30,
                ..Spec::new(crate::product()?)
            },
            volumes: self.volumes as usize,
            snapshots: self.snapshots.into(),
            largest: self.largest.into(),
            rotations: self.rotations as usize,
            rotations_per_second: self.rate,
        };
        ensure!(
            plan.rotations <= plan.most_rotations(),
            "these volumes have old snapshots for only {} rotations; ask for fewer",
            plan.most_rotations()
        );
        let report = large_map::run(&plan)?;
        figures::conclude(&figures_of(&report), self.json.then_some(&report))
    }
}

fn figures_of(report: &Report) -> Vec<Figure> {
    let mebibytes = |bytes: u64| (bytes >> 20) as f64;
    vec![
        ("volumes created in, s", report.created_in_s, Some(60.0)),
        ("keys of the volumes", report.map_keys as f64, None),
        ("their size, MiB", mebibytes(report.map_bytes as u64), None),
        ("after the cut: a guest served in, s", report.guest_served_after_s, Some(30.0)),
        ("  every manager ready in, s", report.managers_ready_after_s, Some(30.0)),
        ("rotations a second", report.rotations_per_second, None),
        ("  from due until ready: median, s", report.median_wait_s, None),
        // A backlog would show here.
        ("  longest, s", report.longest_wait_s, Some(5.0)),
        ("every volume listed in, s", report.listed_in_s, None),
        ("a manager's peak memory, MiB", mebibytes(report.manager_peak_bytes), Some(2048.0)),
        ("an etcd member's peak memory, MiB", mebibytes(report.etcd_peak_bytes), None),
        ("  its database, MiB", mebibytes(report.etcd_database_bytes), None),
        ("  its whole folder, MiB", mebibytes(report.etcd_folder_bytes), None),
    ]
}
