//! The steps of `holdfast backup restore`.
//!
//! Invariant: it is an import, so it replaces nothing. The unfinished volume's label marks only what has been flushed.

use std::io::{IsTerminal, stdin};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use holdfast_backup::disk::Pipeline;
use holdfast_backup::stream::Stream;
use holdfast_backup::{Backup, Key, Origin, Repository, is_damage};
use holdfast_manager::api::{NewVolume, Unfinished, VolumeInfo, VolumeSettings, import_name};
use holdfast_map::RateLimits;
use holdfast_nbd::BASE_ALLOCATION;
use holdfast_runtime::client::Opening;

use super::gateway::{Gateway, connect};
use super::{Named, Settings, progress};
use crate::commands::images::{self, if_found};
use crate::commands::pool::Placing;
use crate::units::format_size;

const MARK_LABEL: &str = "holdfast/restored";
/// A mark costs a flush and a change to the map, so the time between two doubles up to the second.
const MARK_PERIODS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

/// A member of a set has this in place of its own labels, until all have their names. See [`Pin`].
const PIN_LABEL: &str = "holdfast/restoring-together";

pub struct Target<'a> {
    pub gateway: &'a Gateway,
    pub name: String,
    pub project: Option<String>,
    pub placing: Placing,
}

/// What a member of a set has been filled from, and in which of its generations.
pub struct Pin {
    pub backup: String,
    pub generation: u64,
}

impl Pin {
    pub fn on(volume: &VolumeInfo) -> Option<Self> {
        let (backup, generation) = volume.labels.get(PIN_LABEL)?.split_once(' ')?;
        Some(Self { backup: backup.to_owned(), generation: generation.parse().ok()? })
    }
}

impl Target<'_> {
    /// For a member of a set, `rest` restores the members that follow. This one gets its name only after that, and its
    /// labels only by [`Self::give_labels`].
    pub fn restore(
        &self,
        repository: &Repository,
        (source, backup): (&str, &Backup),
        rest: Option<&dyn Fn() -> Result<()>>,
    ) -> Result<VolumeInfo> {
        let Gateway { client, timeout, .. } = self.gateway;
        let series = repository.series(source)?;
        let (from, new) = (format!("{source}@{}", backup.name()), self.blank(&backup.origin)?);
        let unfinished = import_name(&self.name)?;
        let resumable = || {
            anyhow::Ok(if_found(client.show(&unfinished))?.filter(|it| {
                (it.size_bytes, Some(&it.project)) == (new.size_bytes, new.project.as_ref())
                    && it.unfinished == Some(Unfinished::New)
                    && it.labels.get(MARK_LABEL).is_some_and(|mark| backup.has_made(mark))
            }))
        };
        let volume = match resumable()? {
            Some(volume) if if_found(client.show(&self.name))?.is_none() => {
                eprintln!("Resuming the restore of {from}");
                volume
            }
            _ => images::create_unfinished(client, new.clone(), *timeout)?,
        };
        let copy = |opening: &Opening| {
            let (mut disk, progress) = (self.open(opening)?, progress(format!("restoring {from}")));
            let (mut marked_at, mut period, mut reached) = (Instant::now(), MARK_PERIODS[0], None);
            series.resume(
                backup,
                volume.labels.get(MARK_LABEL).map(String::as_str),
                |pieces, mark| {
                    pieces
                        .into_iter()
                        .try_for_each(|it| it.write_with(|at, data| disk.write(at, data)))?;
                    progress(mark.parts_done, mark.parts);
                    reached = Some(mark.to_string());
                    if marked_at.elapsed() >= period {
                        disk.save()?;
                        self.label(&volume, [(MARK_LABEL.into(), reached.clone())])?;
                        (marked_at, period) = (Instant::now(), (period * 2).min(MARK_PERIODS[1]));
                    }
                    Ok(())
                },
            )?;
            let Some(rest) = rest else {
                disk.flush()?;
                self.give_limits(&volume, &backup.origin)?;
                return self.give_labels(&volume, &backup.origin).map(drop);
            };
            // The connection stays, which shows other commands that this one is still at work.
            disk.save()?;
            if reached.is_some() {
                self.label(&volume, [(MARK_LABEL.into(), reached)])?;
            }
            rest()?;
            disk.flush()?;
            self.give_limits(&volume, &backup.origin)?;
            let pin = format!("{from} {}", opening.volume.generation);
            self.label(&volume, [(PIN_LABEL.into(), Some(pin))]).map(drop)
        };
        let is_worth_keeping =
            |why: &anyhow::Error| !is_damage(why) && !matches!(resumable(), Ok(None));
        let volume = images::complete(client, (&volume, &new), *timeout, copy, is_worth_keeping)?;
        announce(&from, &volume);
        Ok(volume)
    }

    pub fn restore_stream(&self, key: Option<&Key>, named: &Named) -> Result<VolumeInfo> {
        ensure!(!stdin().is_terminal(), "nothing is piped to this command");
        let stream = Stream::open(stdin().lock(), key)?;
        let origin = stream.origin().clone();
        let from = format!("{}@{}", stream.volume(), origin.snapshot);
        let is_meant = named.volume == stream.volume()
            && named.name.as_ref().is_none_or(|it| *it == origin.snapshot);
        ensure!(is_meant, "the stream is a backup of {from:?}; name that volume to restore it");
        let Gateway { client, timeout, .. } = self.gateway;
        let volume = images::create_filled(client, self.blank(&origin)?, *timeout, |opening| {
            let (mut disk, progress) = (self.open(opening)?, progress(format!("restoring {from}")));
            stream.restore(|at, data| {
                progress(at, origin.size_bytes);
                disk.write(at, data)
            })?;
            disk.flush()?;
            self.give_limits(&opening.volume, &origin)?;
            self.give_labels(&opening.volume, &origin).map(drop)
        })?;
        announce(&from, &volume);
        Ok(volume)
    }

    pub fn blank(&self, origin: &Origin) -> Result<NewVolume> {
        let Settings { cache, serial, .. } = Settings::of(origin)?;
        Ok(NewVolume {
            name: self.name.clone(),
            size_bytes: origin.size_bytes,
            cache,
            project: Some(
                self.project
                    .clone()
                    .map_or_else(|| Settings::own_project(origin, self.gateway), Ok)?,
            ),
            serial: Some(serial),
            pool: self.placing.pool.clone(),
            tier: self.placing.tier.clone(),
            ..NewVolume::default()
        })
    }

    fn open(&self, opening: &Opening) -> Result<Pipeline> {
        let timeout = self.gateway.timeout;
        Ok(Pipeline::new(connect(&opening.attachment.uri, BASE_ALLOCATION, timeout)?, timeout))
    }

    /// Any sooner, they would slow the restore.
    fn give_limits(&self, volume: &VolumeInfo, origin: &Origin) -> Result<()> {
        let limits = Settings::of(origin)?.limits;
        if limits != RateLimits::default() {
            let limits = serde_json::from_value(serde_json::to_value(limits)?)?;
            self.gateway.client.about(volume).limit(&volume.name, limits)?;
        }
        Ok(())
    }

    /// Any sooner, they might leave no room for the restore's own.
    pub fn give_labels(&self, volume: &VolumeInfo, origin: &Origin) -> Result<VolumeInfo> {
        let labels =
            Settings::of(origin)?.labels.into_iter().filter(|it| it.0 != Unfinished::LABEL);
        let labels = labels.map(|(key, value)| (key, Some(value)));
        self.label(volume, labels.chain([MARK_LABEL, PIN_LABEL].map(|it| (it.into(), None))))
    }

    fn label(
        &self,
        volume: &VolumeInfo,
        labels: impl IntoIterator<Item = (String, Option<String>)>,
    ) -> Result<VolumeInfo> {
        let settings =
            VolumeSettings { labels: labels.into_iter().collect(), ..Default::default() };
        Ok(self.gateway.client.about(volume).set(&volume.name, &settings)?)
    }
}

fn announce(from: &str, VolumeInfo { name, size_bytes, project, .. }: &VolumeInfo) {
    eprintln!("Restored {from} as {name} ({}), in project {project}", format_size(*size_bytes));
}
