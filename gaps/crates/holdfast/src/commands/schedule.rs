//! `holdfast snapshot schedule` and `holdfast backup schedule`. Invariant: each leaves the other's as it is.

use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_manager::api::{Schedule, VolumeInfo, VolumeSettings};
use holdfast_runtime::client::Client;

use crate::listing::print_json;
use crate::units::parse_duration;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Several, such as all the disks of one guest, are taken at one instant.
    #[arg(value_name = "VOLUME", required = true)]
    volumes: Vec<String>,
    /// How often, such as 1h or 1d.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, required_unless_present = "off")]
    every: Option<Duration>,
    /// How many of the newest stay.
    #[arg(long, value_name = "COUNT", required_unless_present = "off")]
    keep: Option<NonZeroU16>,
    /// End the schedule for these volumes. What it has made stays.
    #[arg(long, conflicts_with_all = ["every", "keep"])]
    off: bool,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Snapshots,
    Backups,
}

impl Kind {
    fn partners(self, volume: &VolumeInfo) -> &[String] {
        match (self, &volume.scheduled_with) {
            (_, None) => &[],
            (Self::Snapshots, Some(with)) => &with.snapshots,
            (Self::Backups, Some(with)) => &with.backups,
        }
    }

    /// The volume's schedule of this kind, if it has one.
    pub fn describe(self, volume: &VolumeInfo) -> Option<String> {
        let Schedule { every_seconds, keep } = match self {
            Self::Snapshots => volume.schedules.snapshots?,
            Self::Backups => volume.schedules.backups?,
        };
        let every = humantime::format_duration(Duration::from_secs(every_seconds.get().into()));
        Some(match self.partners(volume) {
            [] => format!("every {every}, keeping {keep}"),
            with => format!("every {every}, keeping {keep}, together with {}", with.join(" and ")),
        })
    }
}

impl Args {
    pub fn set(self, client: &Client, json: bool, kind: Kind) -> Result<()> {
        let in_seconds = |(every, keep): (Duration, _)| {
            let seconds = u32::try_from(every.as_secs()).and_then(TryInto::try_into).ok();
            anyhow::Ok(Schedule {
                every_seconds: seconds.context("--every takes from 60s to 100 years")?,
                keep,
            })
        };
        let schedule = self.every.zip(self.keep).map(in_seconds).transpose()?;
        let (first, with) = (&self.volumes[0], &self.volumes[1..]);
        let mut settings = VolumeSettings { scheduled_with: with.into(), ..Default::default() };
        match kind {
            Kind::Snapshots => settings.snapshot_schedule = Some(schedule),
            Kind::Backups => settings.backup_schedule = Some(schedule),
        }
        let before = client.show(first)?;
        ensure!(
            with.is_empty() || before.scheduled_with.is_some(),
            "volumes can be scheduled together only once the upgrade to release 4 is finished; see `holdfast upgrade status`"
        );
        let mut volumes = vec![client.set(first, &settings)?];
        for name in with {
            volumes.push(client.show(name)?);
        }
        for volume in &volumes {
            let schedule = kind.describe(volume).unwrap_or("never".to_owned());
            eprintln!("Scheduled for {}: {schedule}", volume.name);
        }
        for left in kind.partners(&before).iter().filter(|it| !self.volumes.contains(it)) {
            eprintln!("The schedule goes on for {left}, without {first}");
        }
        if let Some(apart) = volumes.iter().find(|it| !self.off && it.gateway != volumes[0].gateway)
        {
            eprintln!(
                "warning: nothing can be taken until one gateway has both {first} and {}, or both are detached",
                apart.name
            );
        }
        match &volumes[..] {
            _ if !json => Ok(()),
            [one] => print_json(one),
            _ => print_json(&volumes),
        }
    }
}
