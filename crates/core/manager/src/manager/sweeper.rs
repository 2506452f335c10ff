//! Purges the trash when its time is up, or sooner if its own project's guests need the room.
//!
//! Invariant: it purges nothing that an operator may have brought back unseen. A wrong clock cannot hasten
//! the end of what this manager saw being deleted, and nor can another project's guests alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::Headroom;

use crate::decide::{trash, usage, volumes};
use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{Edit, Key, Mirror, TrashId, Trashed, VolumeRecord};

const PERIOD: Duration = Duration::from_millis(250);
const LOOKED_AT_ONCE: usize = 1024;
const PURGED_AT_ONCE: usize = 16;
/// How long a manager must have run before it takes its clock's word for the age of what it found.
const LEAST_WATCH: Duration = Duration::from_secs(3600);
/// One purge for room aims to free one part in so many.
const PARTS_OF_A_DRIVE: u64 = 32;
/// For the room that a purge has made to show in a drive's reports.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Sweeper {
    look_at: Time,
    /// Of the map at the first look.
    first_revision: Option<Revision>,
    next: TrashId,
    watches: BTreeMap<TrashId, Watch>,
    /// Until when each project is left alone, whichever manager has purged for it.
    pauses: BTreeMap<String, Time>,
    /// The drive that is looked at next.
    next_drive: Option<DriveId>,
}

struct Watch {
    of: Trashed,
    since: Time,
    /// It was deleted before this manager started.
    is_inherited: bool,
}

impl Watch {
    fn is_over(&self, view: View) -> bool {
        let (watched, Trashed { deleted_at, keep_seconds, .. }) = (view.now - self.since, &self.of);
        let is_old = view.fleet.unix_time.saturating_sub(*deleted_at) >= *keep_seconds;
        watched.as_secs() >= *keep_seconds
            || (self.is_inherited && watched >= LEAST_WATCH && is_old)
    }
}

impl Sweeper {
    pub fn note_freeing(&mut self, now: Time, project: String) {
        self.pauses.insert(project, now + PAUSE);
    }

    pub fn plan(&mut self, view: View) -> Vec<Edit> {
        if view.now < self.look_at {
            return Vec::new();
        }
        self.look_at = view.now + PERIOD;
        let (cramping, expired) = (self.cramping(view), self.expired(view));
        let mut volumes = BTreeSet::new();
        let edits = cramping
            .into_iter()
            .chain(expired)
            .filter_map(|id| Some((id, trash::purge(view.map, id)?)));
        let edits = edits.filter(|(id, _)| volumes.insert(id.volume)).take(PURGED_AT_ONCE);
        edits
            .inspect(|(id, _)| tracing::info!("purging {id} from the trash"))
            .map(|(_, edit)| edit)
            .collect()
    }

    /// Goes round the trash, a part at a time.
    fn expired(&mut self, view: View) -> Vec<TrashId> {
        let map = view.map;
        let first_revision = *self.first_revision.get_or_insert(map.revision);
        let mut ids = map.trash.range(self.next..).copied();
        let is_due = |&id: &TrashId| {
            let (volume, trashed) = map.trashed(id).expect("it is listed");
            let is_inherited = map.modified(Key::Volume(id.volume)) <= first_revision;
            if self.watches.get(&id).is_none_or(|it| it.of != *trashed) {
                self.watches
                    .insert(id, Watch { of: trashed.clone(), since: view.now, is_inherited });
            }
            self.watches[&id].is_over(view) && is_settled(map, volume)
        };
        let due = ids.by_ref().take(LOOKED_AT_ONCE).filter(is_due).collect();
        self.next = ids.next().unwrap_or_else(|| {
            self.watches.retain(|id, _| map.trash.contains(id));
            TrashId::default()
        });
        due
    }

    /// On each drive that is nearly full, the oldest of each project that is writing there.
    fn cramping(&mut self, view: View) -> Vec<TrashId> {
        let (map, mut due, mut looked_at) = (view.map, Vec::new(), 0);
        self.pauses.retain(|_, until| view.now < *until);
        let drives =
            map.drives.range(self.next_drive.take().unwrap_or(DriveId(0))..).map(|(&id, _)| id);
        for drive in drives
            .take_while(|_| !map.trash.is_empty())
            .filter(|&it| view.headroom(it) != Headroom::Enough)
        {
            if looked_at >= 8 * LOOKED_AT_ONCE {
                self.next_drive = Some(drive);
                break;
            }
            let is_awaited = |group: &GroupId| map.groups[group].awaits(drive);
            let ids = BTreeSet::from_iter(
                map.groups_on(drive).filter(is_awaited).flat_map(|it| map.volumes_in(it)),
            );
            looked_at += ids.len();
            let here = || ids.iter().map(|id| &map.volumes[id]);
            let is_writing =
                |it: &&VolumeRecord| volumes::state(view, it).1.is_some_and(|it| it.is_writing);
            let mut needy =
                BTreeSet::from_iter(here().filter(is_writing).map(|it| &it.tenancy.project));
            needy.retain(|&project| !self.pauses.contains_key(project));
            let theirs =
                here().filter(|it| needy.contains(&it.tenancy.project) && is_settled(map, it));
            let mut entries =
                Vec::from_iter(theirs.flat_map(VolumeRecord::trash_ids).filter_map(|id| {
                    let (volume, trashed) = map.trashed(id).filter(|it| !it.1.is_purged())?;
                    Some((
                        trashed.deleted_at,
                        map.modified(Key::Volume(id.volume)),
                        id,
                        &volume.tenancy.project,
                    ))
                }));
            entries.sort_unstable();
            let enough = usage::bytes(map.drives[&drive].capacity_blocks) / PARTS_OF_A_DRIVE;
            let mut freed = BTreeMap::<_, u64>::new();
            for (.., id, project) in entries {
                let (freed, groups) =
                    (freed.entry(project).or_default(), &map.volumes[&id.volume].spec.groups);
                if *freed < enough {
                    let here = groups.iter().filter(|it| is_awaited(it)).count() as u64;
                    *freed += usage::freeable_in_trash(view, id)
                        .map_or(enough, |all| all / groups.len() as u64 * here);
                    due.push(id);
                }
            }
        }
        due
    }
}

/// Otherwise an undelete may be waiting to be saved, or lie on drives that a rebuild of the map did not read.
fn is_settled(map: &Mirror, volume: &VolumeRecord) -> bool {
    map.lock_on(Subject::Volume(volume.spec.id)).is_none() && volume.doubts.is_empty()
}
