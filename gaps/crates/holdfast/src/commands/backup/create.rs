//! The steps of `holdfast backup create`.
//!
//! Invariant: an increment is made only against the very snapshot that the newest backup is a copy of.
//! Names can pass to other snapshots, so each is checked by its id once the connections are open.
//! Several volumes are copied from one joint snapshot, or not at all.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use holdfast_backup::disk::{Pipeline, Reader, lost_range};
use holdfast_backup::{Backup, Key, Member, Origin, Repository, Series, Together, Upload, stream};
use holdfast_manager::api::{SnapshotInfo, SnapshotName, VolumeInfo};
use holdfast_nbd::{BASE_ALLOCATION, DIRTY_BITMAP};

use super::gateway::{Gateway, connect, read_whole};
use super::source::{STREAM_TAG, Source, with_new_snapshots};
use super::{Named, Settings, folders, progress};
use crate::listing::binary_stdout;
use crate::units::format_size;

/// What is asked of one volume. Either all the orders of a command name a snapshot, or none does.
pub struct Order {
    pub volume: VolumeInfo,
    pub snapshot: Option<SnapshotInfo>,
    pub full: bool,
}

impl Order {
    /// Refuses any that cannot be of one instant, before anything is written.
    pub fn all(gateway: &Gateway, named: &[Named], full: bool) -> Result<Vec<Self>> {
        Named::check_are_distinct(named)?;
        let order = |Named { volume, name }: &Named| {
            let name = name.clone().map(|name| SnapshotName { volume: volume.clone(), name });
            let volume = gateway.client.show(volume)?;
            let snapshot = name.map(|it| gateway.client.about(&volume).show_snapshot(&it));
            anyhow::Ok(Self { volume, snapshot: snapshot.transpose()?, full })
        };
        let orders = named.iter().map(order).collect::<Result<Vec<_>>>()?;
        let first = &orders[0];
        for other in &orders[1..] {
            let (one, another) = (&first.volume.name, &other.volume.name);
            ensure!(
                first.volume.project == other.volume.project,
                "{one} and {another} are in different projects, so they cannot be backed up together"
            );
            match (&first.snapshot, &other.snapshot) {
                (None, None) => {}
                (Some(a), Some(b)) => ensure!(
                    a.instant.is_some() && a.instant == b.instant,
                    "{one}@{} and {another}@{} do not hold one instant. Take them in one `holdfast snapshot \
                     create`, or name only the volumes",
                    a.name,
                    b.name
                ),
                _ => bail!("name a snapshot of both {one} and {another}, or of neither"),
            }
        }
        Ok(orders)
    }
}

/// Gives the backups in the same order. If a schedule asks for them, `period_end` says when the present period ends,
/// and those that it has had already will do.
pub fn run(
    repository: &Repository,
    gateway: &Gateway,
    orders: &[Order],
    period_end: Option<&dyn Fn() -> u64>,
) -> Result<Vec<Backup>> {
    let member = |it: &Order| Member { name: it.volume.name.clone(), id: it.volume.id.0 };
    let members = Vec::from_iter(orders.iter().map(member));
    let new = |order| Plan::new(repository, gateway, order, &members);
    let mut plans = orders.iter().map(new).collect::<Result<Vec<_>>>()?;
    plans.iter_mut().try_for_each(Plan::resume)?;
    plans.iter_mut().filter(|it| it.made.is_none()).try_for_each(Plan::survey)?;

    let period_end = || period_end.map(|end| end());
    let is_period_served = period_end().is_some_and(|end| is_served(&plans, end));
    for plan in plans.iter_mut().filter(|it| it.made.is_none()) {
        plan.tidy(is_period_served);
    }

    let mut open = Vec::from_iter(plans.iter_mut().filter(|it| it.made.is_none()));
    // All enter their catalogs before any is copied, so that a repeat can finish the same instant.
    let begin = |snapshots: Vec<SnapshotInfo>| {
        let end = period_end();
        open.iter().zip(snapshots).map(|(plan, it)| plan.begin(it, end)).collect::<Result<Vec<_>>>()
    };
    let uploads = match open.iter().map(|it| it.chosen.cloned()).collect() {
        Some(chosen) => begin(chosen)?,
        None => with_new_snapshots(&Vec::from_iter(open.iter().map(|it| &it.source)), begin)?,
    };
    for (plan, upload) in open.iter_mut().zip(uploads) {
        plan.source.recorded.push(upload.origin().clone());
        plan.made = Some(plan.source.copy(&upload)?);
    }
    Ok(plans.into_iter().map(|it| it.made.expect("each has been made")).collect())
}

/// Whether the newest backups are of that period, and of one instant.
fn is_served(plans: &[Plan], period_end: u64) -> bool {
    let newest = plans.iter().map(|it| it.reusable().map(|it| &it.origin));
    newest.collect::<Option<Vec<_>>>().is_some_and(|all| {
        all[0].period_end() == Some(period_end)
            && all[1..].iter().all(|it| it.is_same_instant(all[0]))
    })
}

/// One volume's part in a command.
struct Plan<'a> {
    series: Series<'a>,
    source: Source<'a>,
    members: &'a [Member],
    chosen: Option<&'a SnapshotInfo>,
    full: bool,
    /// An unfinished backup, and the range that its snapshot has lost. It stays until a new snapshot has that.
    stuck: Option<(Upload<'a>, Range<u64>)>,
    snapshots: Vec<SnapshotInfo>,
    newest: Option<Backup>,
    made: Option<Backup>,
}

impl<'a> Plan<'a> {
    fn new(
        repository: &'a Repository,
        gateway: &'a Gateway,
        Order { volume, snapshot, full }: &'a Order,
        members: &'a [Member],
    ) -> Result<Self> {
        let series = repository.series(&volume.name)?;
        let mut source = Source::new(gateway, volume.clone(), &series.tag()?)?;
        folders::record(repository, &source.client, volume)?;
        source.recorded = series.origins()?;
        let (chosen, full, snapshots) = (snapshot.as_ref(), *full, Vec::new());
        Ok(Self {
            series,
            source,
            members,
            chosen,
            full,
            stuck: None,
            snapshots,
            newest: None,
            made: None,
        })
    }

    /// Whether it names all the volumes that this command's backups would.
    fn names_the_partners(&self, origin: &Origin) -> bool {
        let partners = origin.partners();
        self.members.iter().all(|it| it.id == self.source.volume.id.0 || partners.contains(it))
    }

    fn is_chosen(&self, origin: &Origin) -> bool {
        self.chosen.is_some_and(|it| self.source.is_origin(it, origin))
    }

    fn resume(&mut self) -> Result<()> {
        let source = &self.source;
        if let Some(upload) = self.series.unfinished()?
            && (self.chosen.is_none()
                || (self.is_chosen(upload.origin()) && self.names_the_partners(upload.origin())))
            && !(self.full && upload.base().is_some())
            && source.can_feed(&upload)?
        {
            eprintln!("Resuming the backup of {}", source.name(&upload.origin().snapshot));
            match source.copy(&upload) {
                outcome if self.chosen.is_some() => self.made = Some(outcome?),
                Ok(_) => self.full = false,
                Err(error) => self.stuck = Some((upload, lost_range(&error).ok_or(error)?)),
            }
        }
        Ok(())
    }

    fn survey(&mut self) -> Result<()> {
        // These are listed first, so one that another command has backed up meanwhile is seen to be needed.
        self.snapshots = self.source.snapshots()?;
        self.newest = self.series.backups()?.pop();
        let Some(newest) = &self.newest else { return Ok(()) };
        self.source.recorded.push(newest.origin.clone());
        self.source.check_successor(&newest.origin, self.chosen)?;
        if !self.full
            && self.source.is_volume_of(&newest.origin)
            && let Some(flaw) = self.series.flaw_as_a_base(newest)?
        {
            eprintln!("This backup of {} is full, because {flaw}", self.source.volume.name);
            self.full = true;
        }
        Ok(())
    }

    /// The newest backup, if it may stand for a new one of the same snapshot or period.
    fn reusable(&self) -> Option<&Backup> {
        self.newest.as_ref().filter(|it| {
            !self.full
                && self.source.is_volume_of(&it.origin)
                && self.names_the_partners(&it.origin)
        })
    }

    /// Sees whether its backup exists, and deletes the snapshots that are no longer needed.
    fn tidy(&mut self, is_period_served: bool) {
        let source = &self.source;
        let made = self.reusable().filter(|it| is_period_served || self.is_chosen(&it.origin));
        if let Some(made) = made.cloned() {
            let snapshot = source.name(&made.origin.snapshot);
            eprintln!("{snapshot} is already backed up as {}@{}", snapshot.volume, made.name());
            source.discard_before(&made.origin, &self.snapshots);
            self.made = Some(made);
            return;
        }
        let is_needed = |it: &SnapshotInfo| {
            self.chosen.is_some_and(|chosen| chosen.id == it.id)
                || self.stuck.as_ref().is_some_and(|stuck| source.is_origin(it, stuck.0.origin()))
                || self.newest.as_ref().is_some_and(|newest| source.is_origin(it, &newest.origin))
        };
        source.discard_own(self.snapshots.iter().filter(|it| !is_needed(it)));
    }

    fn begin(&self, snapshot: SnapshotInfo, period_end: Option<u64>) -> Result<Upload<'a>> {
        let source = &self.source;
        if let Some((_, lost)) = &self.stuck {
            source.check_is_rewritten(&snapshot, lost.clone())?;
        }
        let is_a_base = |Backup { origin, .. }: &&Backup| {
            !self.full && origin.size_bytes <= snapshot.size_bytes && !self.is_chosen(origin)
        };
        let base = match self.newest.as_ref().filter(is_a_base) {
            Some(newest) if !source.has(&newest.origin)? => {
                eprintln!(
                    "{} lacks the snapshot of its last backup, so this one is full",
                    source.volume.name
                );
                None
            }
            newest => newest,
        };
        let together =
            snapshot.instant.map(|instant| Together { instant, members: self.members.into() });
        let origin = source.origin(snapshot)?.with_period_end(period_end).with_together(together);
        self.series.begin(origin.with_own_snapshot(self.chosen.is_none()), base)
    }
}

/// To standard output. Nothing can build on such a backup, so the snapshot that was taken for it goes.
pub fn send(key: Option<&Key>, gateway: &Gateway, named: &Named) -> Result<()> {
    let out = binary_stdout()?;
    let source = Source::new(gateway, gateway.client.show(&named.volume)?, STREAM_TAG)?;
    let send = |snapshot: SnapshotInfo| {
        let (name, origin) = (source.name(&snapshot.name), source.origin(snapshot)?);
        source.while_exported(&name, |uri| {
            let (_, pieces) = read_whole(uri, format!("backing up {name}"), gateway.timeout)?;
            ensure!(source.has(&origin)?, "{name} has been deleted");
            stream::send(out, key, (&named.volume, origin), pieces)
        })
    };
    let sent = match &named.name {
        Some(name) => send(source.client.show_snapshot(&source.name(name))?)?,
        None => {
            source.discard_unread()?;
            with_new_snapshots(&[&source], |taken| {
                send(taken[0].clone()).inspect(|_| source.discard(&taken[0]))
            })?
        }
    };
    eprintln!("Backed up {}: {} in all", named.volume, format_size(sent));
    Ok(())
}

impl Source<'_> {
    fn can_feed(&self, upload: &Upload) -> Result<bool> {
        Ok(self.has(upload.origin())? && upload.base().map_or(Ok(true), |it| self.has(it))?)
    }

    fn check_is_rewritten(
        &self,
        snapshot: &SnapshotInfo,
        Range { start, end }: Range<u64>,
    ) -> Result<()> {
        self.while_exported(&self.name(&snapshot.name), |uri| {
            let mut disk = connect(uri, BASE_ALLOCATION, self.gateway.timeout)?;
            let read = disk.read(start, (end - start) as u32);
            disk.disconnect();
            read.map(drop).with_context(|| {
                format!(
                    "{} cannot be backed up while it cannot be read between bytes {start} and {end} (see `holdfast status`)",
                    self.volume.name
                )
            })
        })
    }

    /// The new backup will be the one that a restore takes, and will push older ones out.
    fn check_successor(&self, newest: &Origin, chosen: Option<&SnapshotInfo>) -> Result<()> {
        let (name, owner) = (&self.volume.name, Settings::of(newest)?);
        if !self.is_volume_of(newest) {
            ensure!(
                owner.project == self.settings.project
                    && !owner.is_of_a_namesake(newest, &self.cluster(), &self.settings.project_id),
                "the backups there are of an earlier {name}, in project {}. Use another folder or \
                 prefix, or remove them with `holdfast backup prune {name} --keep-none`",
                owner.project_id.as_ref().unwrap_or(&owner.project)
            );
        } else if let Some(chosen) = chosen {
            ensure!(
                chosen.unix_time >= newest.unix_time
                    && !(self.snapshots()?.iter().skip_while(|it| it.id != chosen.id))
                        .skip(1)
                        .any(|it| self.is_origin(it, newest)),
                "{name}@{} is older than the newest backup there; use another folder or prefix",
                chosen.name
            );
        }
        Ok(())
    }

    fn copy(&self, upload: &Upload) -> Result<Backup> {
        let timeout = self.gateway.timeout;
        let name = self.name(&upload.origin().snapshot);
        let reader = |uri: &str, start| {
            let connect = |context: &str| connect(uri, context, timeout);
            let (data, allocation) = (connect(BASE_ALLOCATION)?, connect(BASE_ALLOCATION)?);
            let changes =
                upload.base().map(|it| connect(&format!("{DIRTY_BITMAP}{}", it.snapshot)));
            let changes = changes.transpose()?;
            ensure!(self.can_feed(upload)?, "a snapshot that it needs has been deleted");
            ensure!(
                changes.as_ref().is_none_or(|it| it.info().can_block_status),
                "the gateway cannot compare it with the last backup's snapshot; use --full"
            );
            let (size, progress) = (data.info().size, progress(format!("backing up {name}")));
            ensure!(size == upload.origin().size_bytes, "the gateway shows it with another size");
            let data = Pipeline::new(data, timeout);
            Ok(Reader::new(data, allocation, changes, start, move |at| progress(at, size)))
        };
        let copied = self.while_exported(&name, |uri| upload.finish(|start| reader(uri, start)));
        let backup = copied.with_context(|| {
            format!("the backup of {name} has stopped (repeat the command to resume it, or delete that snapshot to start afresh)")
        })?;
        eprintln!(
            "Backed up {}@{}: {} {}, stored in {}",
            name.volume,
            backup.name(),
            format_size(backup.data_bytes),
            if backup.is_full { "in all" } else { "changed" },
            format_size(backup.stored_bytes),
        );
        match self.snapshots() {
            Ok(snapshots) => self.discard_before(&backup.origin, &snapshots),
            Err(error) => eprintln!(
                "warning: an earlier backup's snapshot stays until the next backup: {error}"
            ),
        }
        Ok(backup)
    }

    /// A later one may be another command's.
    fn discard_before(&self, origin: &Origin, snapshots: &[SnapshotInfo]) {
        let own = snapshots.iter().position(|it| self.is_origin(it, origin)).unwrap_or(0);
        self.discard_own(snapshots[..own].iter());
    }
}
