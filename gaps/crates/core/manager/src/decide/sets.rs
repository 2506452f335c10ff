//! Volumes that follow one schedule together, such as the disks of one database.
//!
//! Invariant: all members of a set agree on who is in it, and on the schedule. A volume leaves only if its own
//! schedule is ended or it is deleted, and never as the side effect of another change.

use holdfast_block::VolumeId;
use holdfast_format::Release;

use super::{checks, layers, lookup};
use crate::api::{Error, ErrorKind, PerSchedule, Schedule, VolumeSettings};
use crate::fleet::View;
use crate::mirror::{Edit, Mirror, Tenancy, VolumeRecord};

#[derive(Clone, Copy)]
pub enum Of {
    Snapshots,
    Backups,
}

impl Of {
    const BOTH: [Self; 2] = [Self::Snapshots, Self::Backups];

    fn pick<T>(self, snapshots: T, backups: T) -> T {
        match self {
            Self::Snapshots => snapshots,
            Self::Backups => backups,
        }
    }

    fn set_in(self, tenancy: &Tenancy) -> &[VolumeId] {
        self.pick(&tenancy.sets.snapshots, &tenancy.sets.backups)
    }

    fn order_in(self, settings: &VolumeSettings) -> Option<Option<Schedule>> {
        self.pick(settings.snapshot_schedule, settings.backup_schedule)
    }
}

/// The volume and its partners, in order of id. One that comes back from the trash is a member again.
pub fn members<'a>(map: &'a Mirror, volume: &'a VolumeRecord, of: Of) -> Vec<&'a VolumeRecord> {
    let (own, set) = (&volume.tenancy, of.set_in(&volume.tenancy));
    let schedule = |it: &Tenancy| of.pick(it.schedules.snapshots, it.schedules.backups);
    let is_partner = |it: &&VolumeRecord| {
        it.spec.id != volume.spec.id
            && it.trashed.is_none()
            && it.tenancy.project == own.project
            && (of.set_in(&it.tenancy), schedule(&it.tenancy)) == (set, schedule(own))
    };
    let partners = set.iter().filter_map(|id| map.volumes.get(id)).filter(is_partner);
    let mut members = Vec::from_iter(partners.chain([volume]));
    members.sort_by_key(|it| it.spec.id);
    members
}

fn partners<'a>(
    map: &'a Mirror,
    volume: &'a VolumeRecord,
    of: Of,
) -> impl Iterator<Item = &'a VolumeRecord> {
    members(map, volume, of).into_iter().filter(|it| it.spec.id != volume.spec.id)
}

pub fn describe(map: &Mirror, volume: &VolumeRecord) -> Option<Box<PerSchedule<String>>> {
    let [snapshots, backups] =
        Of::BOTH.map(|of| partners(map, volume, of).map(|it| it.spec.name.clone()).collect());
    (map.active_release() >= Release::FOUR).then(|| Box::new(PerSchedule { snapshots, backups }))
}

/// Enters the sets that the settings declare in the volume's `next` tenancy. Gives the edit of the other members.
pub fn change(
    view: View,
    volume: &VolumeRecord,
    next: &mut Tenancy,
    settings: &VolumeSettings,
) -> Result<Edit, Error> {
    let map = view.map;
    let named = lookup::together(map, &volume.spec.name, &settings.scheduled_with)?;
    let moves = next.project != volume.tenancy.project;
    if named.len() > 1 {
        checks::check_is_release_4(map, "volumes can be scheduled together")?;
        if moves || Of::BOTH.iter().all(|of| of.order_in(settings).is_none()) {
            let why = "scheduled_with goes with a schedule, and not with a move to another project";
            return Err(ErrorKind::Invalid.because(why));
        }
    }
    for of in Of::BOTH {
        if of.order_in(settings).map_or(moves, |schedule| schedule.is_some()) {
            check_leaves_nobody_behind(map, &named, of, moves)?;
        }
    }

    let mut ids = Vec::from_iter(named.iter().map(|it| it.spec.id).filter(|_| named.len() > 1));
    ids.sort_unstable();
    let enter = |tenancy: &mut Tenancy| {
        let PerSchedule { snapshots, backups } = &mut *tenancy.sets;
        // A new set has had no backup, whatever its members have.
        if settings.backup_schedule.flatten().is_some() && !ids.is_empty() && ids != *backups {
            tenancy.schedules.backed_up_at = None;
            tenancy.schedules.backups_since = view.fleet.unix_time;
        }
        for (of, set) in Of::BOTH.into_iter().zip([snapshots, backups]) {
            if let Some(schedule) = of.order_in(settings) {
                *set = schedule.map_or_else(Vec::new, |_| ids.clone());
            }
        }
    };
    enter(next);
    let settings = VolumeSettings { backed_up_at: None, ..settings.clone() };
    named[1..].iter().try_fold(Edit::default(), |edit, &partner| {
        let mut next = partner.clone();
        next.tenancy.schedules.change(&settings, view.fleet.unix_time)?;
        enter(&mut next.tenancy);
        Ok(if next == *partner { edit } else { edit.and(layers::save(map, next)) })
    })
}

fn check_leaves_nobody_behind(
    map: &Mirror,
    named: &[&VolumeRecord],
    of: Of,
    moves: bool,
) -> Result<(), Error> {
    let is_named = |volume: &VolumeRecord| named.iter().any(|it| it.spec.id == volume.spec.id);
    let left = named.iter().find_map(|volume| {
        let partner = partners(map, volume, of).find(|it| !is_named(it))?;
        Some((&volume.spec.name, &partner.spec.name))
    });
    left.map_or(Ok(()), |(name, partner)| {
        let kind = of.pick("snapshot", "backup");
        let remedy = match moves {
            true => format!("To move it, first run `holdfast {kind} schedule {name} --off`"),
            false => format!(
                "Name {partner} too, or part them with `holdfast {kind} schedule {partner} --off`"
            ),
        };
        let why = format!("{name} has its {kind}s together with {partner}. {remedy}");
        Err(ErrorKind::Conflict.because(why))
    })
}
