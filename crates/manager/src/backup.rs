//! Copies the map out, and judges whether a copy may be put back.
//!
//! Invariant: a copy is refused if anyone has seen a later map, or if too few drives have been
//! asked. An old map could count a stale copy, hide a layer of saved writes, or give a new volume
//! an earlier one's id.

use std::collections::BTreeSet;

use holdfast_block::VolumeId;
use holdfast_plant::planted;

use crate::api::{Excerpt, Records, Testimony};
use crate::diagnosis::some;
use crate::etcd::{Change, Entry, Revision};
use crate::fleet::View;
use crate::mirror::{Key, Mirror, Record, Refusal, find_unsound, successor_of};

/// More volumes than can be created in the moment that no drive has yet heard of.
const IDS_SKIPPED: u32 = 1 << 16;
/// The value of [`Plan::last`]'s key until a restore is complete.
pub const UNFINISHED: &[u8] = b"";

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("the backup cannot be used: {0}")]
    Unreadable(String),
    #[error(
        "the backup is of revision {backup}, but the cluster has been at {seen}. Restoring it could \
         undo saved writes. Take a new one from a manager that still runs, or find a newer file"
    )]
    Old { backup: Revision, seen: Revision },
    #[error(
        "no drive of {0} is reporting, so the backup may be older than it seems. Start the servers \
         of all racks but one, and a manager"
    )]
    TooFewWitnesses(String),
}

/// What to write to an empty etcd. Managers refuse the map until `last` is there.
#[derive(Debug)]
pub struct Plan {
    pub records: Vec<Change>,
    pub last: Change,
}

pub(crate) fn excerpt(map: &Mirror, after: Revision) -> Excerpt {
    let revision = revision(map);
    let changed = map.modified_after(after).filter(|_| revision > after);
    let records = changed.map(|record| (record.key().to_string(), hex::encode(record.encode())));
    Excerpt { revision, records: records.collect(), count: map.record_count() }
}

/// An etcd that has been emptied may be at any revision, and proves nothing.
fn revision(map: &Mirror) -> Revision {
    if map.groups.is_empty() { 0 } else { map.revision }
}

pub(crate) fn testimony(view: View) -> Testimony {
    let bays = || view.reports().flat_map(|(_, report)| &report.drives);
    let seen =
        bays().filter_map(|bay| Some(bay.map_version?.revision)).chain(view.lane_revisions());
    Testimony {
        revision: seen.fold(revision(view.map), Revision::max),
        drives: bays()
            .filter(|bay| bay.map_version.is_some())
            .filter_map(|bay| bay.drive)
            .collect(),
    }
}

pub fn plan_restore(
    revision: Revision,
    records: &Records,
    witnesses: &[Testimony],
    entropy: u64,
) -> Result<Plan, Objection> {
    let records = records.iter().map(|(key, value)| {
        let record = || Record::decode(Key::parse(key)?, &hex::decode(value).ok()?);
        record().ok_or_else(|| Objection::Unreadable(format!("its record {key} is damaged")))
    });
    let (records, mut map) = (records.collect::<Result<Vec<_>, _>>()?, Mirror::default());
    if let Some(key) = find_unsound(&records) {
        return Err(Objection::Unreadable(format!("its record {key} cannot be right")));
    }
    let entries: Vec<_> = (records.iter().flat_map(Record::entries))
        .filter_map(|it| Some(Entry { key: it.key, value: it.value?, modified: revision }))
        .collect();
    map.reload(revision, &entries)
        .map_err(|why: Refusal| Objection::Unreadable(why.to_string()))?;

    let seen = witnesses.iter().map(|witness| witness.revision).max().unwrap_or(0);
    if seen > revision && !planted("old-backup-restored") {
        return Err(Objection::Old { backup: revision, seen });
    }
    let in_use = map.drives.keys().filter(|&&drive| map.load(drive) > 0);
    let mut unheard: BTreeSet<_> = in_use.map(|&drive| map.rack(drive)).collect();
    for &drive in witnesses.iter().flat_map(|witness| &witness.drives) {
        unheard.remove(map.rack(drive));
    }
    if unheard.len() > 1 {
        return Err(Objection::TooFewWitnesses(some("rack", &Vec::from_iter(unheard))));
    }

    let number = map.last_volume.number().saturating_add(IDS_SKIPPED);
    let last_volume = Record::LastVolume(VolumeId::new(number, u64::MAX));
    let last = Change { key: Key::LastVolume.to_string(), value: Some(last_volume.encode()) };
    let is_kept = |entry: &Entry| {
        let key = Key::parse(&entry.key);
        !matches!(key, Some(Key::LastVolume | Key::RevisionBase | Key::Horizon | Key::Writer(_)))
    };
    let kept = entries.into_iter().filter(is_kept);
    let kept = kept.map(|it| Change { key: it.key, value: Some(it.value) });
    let versions = successor_of(revision, entropy).into_iter().flat_map(|it| it.entries());
    Ok(Plan { records: kept.chain(versions).collect(), last })
}

/// Whether etcd's having this key means that it holds a map that is worth keeping.
pub fn is_part_of_a_map(key: &str) -> bool {
    matches!(Key::parse(key), Some(Key::Group(_) | Key::Volume(_)))
}
