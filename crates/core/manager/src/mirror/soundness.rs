//! Whether records from outside etcd, as the catalogs' are, can be worked with.
//!
//! Invariant: all that managers can ever write passes. So the bounds are absurd ones, and a record
//! need refer only to those kinds that are never deleted.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::{GroupId, LayerId, Layers};
use holdfast_map::GroupRecord;

use super::{Key, Record, Stage, VolumeRecord};

pub const MOST_GROUPS: u32 = 1 << 20;
pub const MOST_COUNTED: u64 = 1 << 56;
const MOST_COUNTED_IN_32_BITS: u32 = u32::MAX - (1 << 20);
const MOST_LAYERS: usize = 1 << 16;
const MOST_BYTES: u64 = 1 << 50;

/// The first record that cannot be right.
pub fn find_unsound(records: &BTreeMap<Key, Record>) -> Option<Key> {
    let keys = records.keys().copied().collect();
    records.values().find(|record| !is_sound(record, &keys)).map(Record::key)
}

fn is_sound(record: &Record, keys: &BTreeSet<Key>) -> bool {
    match record {
        Record::Drive(_, drive) => {
            drive.moves.max(drive.starts) < MOST_COUNTED && drive.capacity_blocks < 1 << 40
        }
        Record::Group(group) => is_sound_group(group, keys),
        Record::Gateway(gateway) => gateway.starts.values().all(|it| it.start < MOST_COUNTED),
        Record::Volume(volume) => is_sound_volume(volume, keys),
        Record::Purge(id, purge) => purge.bodies(*id).all(|it| all_exist(it.1, keys)),
        Record::Deleted(..) | Record::Project(_) | Record::Tally(_) => true,
        Record::Pool(_) => true,
        Record::ActiveRelease(release) => *release > holdfast_format::Release::ONE,
        Record::ScrubRound(round) | Record::BalanceRound(round) => *round < MOST_COUNTED,
        Record::RevisionBase(revision) | Record::Horizon(revision) => *revision < MOST_COUNTED,
        Record::Council(council) => {
            council.changes < MOST_COUNTED && council.lists().iter().all(|it| !it.is_empty())
        }
        Record::Electorate(electorate) => electorate.announcement < MOST_COUNTED,
        Record::Notices(notices) => notices.first_unused_config < MOST_COUNTED_IN_32_BITS,
        Record::PostedDeletes(it) => it.revision < MOST_COUNTED,
        Record::Writer(..) | Record::LastVolume(_) | Record::Revoked(_) => true,
        Record::Orphans(_) | Record::ProjectOrphans(..) => true,
        Record::Unclaimed(_) | Record::Announcement | Record::Intent(_) => true,
    }
}

fn all_exist(groups: &[GroupId], keys: &BTreeSet<Key>) -> bool {
    groups.iter().all(|&group| keys.contains(&Key::Group(group)))
}

fn is_sound_group(group: &GroupRecord, keys: &BTreeSet<Key>) -> bool {
    let drives: BTreeSet<_> = group.members.iter().map(|member| member.drive).collect();
    group.id.0 < MOST_GROUPS
        && (1..MOST_COUNTED_IN_32_BITS).contains(&group.config)
        && *group.advice < MOST_COUNTED_IN_32_BITS
        && drives.len() == group.members.len()
        && drives.contains(&group.primary)
        && group.drives().all(|drive| keys.contains(&Key::Drive(drive)))
}

fn is_sound_volume(volume: &VolumeRecord, keys: &BTreeSet<Key>) -> bool {
    let VolumeRecord { spec, history, attachments, .. } = volume;
    let is_used = |layers: &Layers| layers.highest() <= Some(spec.layer);
    let is_striped = |groups: &[GroupId]| !groups.is_empty() && all_exist(groups, keys);
    spec.size_bytes < MOST_BYTES
        && spec.layer < LayerId(MOST_COUNTED_IN_32_BITS)
        && [volume.generation, history.shape, attachments.serial]
            .iter()
            .all(|&it| it < MOST_COUNTED)
        && history.ended.generation <= volume.generation
        && history.ended.least_shape <= history.shape
        && volume.bodies().all(|it| is_striped(it.1))
        && spec.has_sound_bodies()
        && spec.new_body().is_some()
            == volume
                .moving()
                .is_some_and(|it| matches!(it.stage, Stage::Carrying | Stage::Turning))
        && is_used(&spec.below)
        && history.snapshots.iter().all(|snapshot| is_used(&snapshot.layers))
        && history.snapshots.is_sorted_by(|a, b| a.top() < b.top())
        && is_used(&history.occupied)
        && history.occupied.iter().nth(MOST_LAYERS).is_none()
        && history.parents.iter().all(|parent| is_striped(&parent.groups))
        && history.pending_tasks().all(|pending_task| all_exist(&pending_task.groups, keys))
}
