//! Purges the trash when its time is up, or sooner if its own project's guests need the room.
//!
//! Invariant: it purges nothing that an operator may have brought back unseen. It counts only time that a
//! manager has watched pass, and never reads a date.

mod shortages;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, Time};

use self::shortages::{is_room_coming, projects_held_up_by, relief};
use crate::decide::trash;
use crate::fleet::View;
use crate::mirror::{Edit, TrashId, Trashed};

const PERIOD: Duration = Duration::from_millis(250);
const LOOKED_AT_ONCE: usize = 1024;
const PURGED_AT_ONCE: usize = 16;
/// The time that has been watched is saved whenever it comes to one part in so many of the whole, but
/// no more than hourly. So restarts of every manager lose little of it.
const SAVED_IN_PARTS: u64 = 8;
const LEAST_SAVED_S: u64 = 3600;
/// For the room that a purge has made to show in a drive's reports.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Sweeper {
    look_at: Time,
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
        let for_room = self.cramping(view).into_iter().filter_map(|id| purge(view, id, "for room"));
        let mut volumes = BTreeSet::new();
        let edits = for_room.chain(self.aged(view)).filter(|(id, _)| volumes.insert(id.volume));
        edits.take(PURGED_AT_ONCE).map(|(_, edit)| edit).collect()
    }

    /// Goes round the trash, a part at a time.
    fn aged(&mut self, view: View) -> Vec<(TrashId, Edit)> {
        let map = view.map;
        let mut ids = map.trash.range(self.next..).copied();
        let age = |id: TrashId| {
            let (volume, trashed) = map.trashed(id).expect("it is listed");
            if self.watches.get(&id).is_none_or(|it| it.of != *trashed) {
                self.watches.insert(id, Watch { of: trashed.clone(), since: view.now });
            }
            let watched = (view.now - self.watches[&id].since).as_secs();
            if !trash::is_settled(map, volume) {
                None
            } else if watched >= trashed.keep_seconds.saturating_sub(*trashed.kept_seconds) {
                purge(view, id, "in its time")
            } else if watched >= LEAST_SAVED_S.max(trashed.keep_seconds / SAVED_IN_PARTS) {
                Some((id, trash::note_time_kept(map, id, watched)?))
            } else {
                None
            }
        };
        let due = ids.by_ref().take(LOOKED_AT_ONCE).filter_map(age).take(PURGED_AT_ONCE).collect();
        self.next = ids.next().unwrap_or_else(|| {
            self.watches.retain(|id, _| map.trash.contains(id));
            TrashId::default()
        });
        due
    }

    /// Each project is relieved on one drive at a time, since that may relieve it on others too.
    fn cramping(&mut self, view: View) -> Vec<TrashId> {
        let (map, mut due, mut looked_at) = (view.map, BTreeMap::new(), 0);
        self.pauses.retain(|_, until| view.now < *until);
        let drives =
            map.drives.range(self.next_drive.take().unwrap_or(DriveId(0))..).map(|(&id, _)| id);
        for drive in drives.take_while(|_| !map.trash.is_empty()) {
            if looked_at >= 8 * LOOKED_AT_ONCE as u64 {
                self.next_drive = Some(drive);
                break;
            }
            for project in projects_held_up_by(view, drive) {
                looked_at += map.charged_to(project).volumes;
                if is_room_coming(view, project, drive) {
                    self.note_freeing(view.now, project.to_owned());
                } else if !self.pauses.contains_key(project) && !due.contains_key(project) {
                    let ids = relief(view, project, drive);
                    due.extend((!ids.is_empty()).then_some((project, ids)));
                }
            }
        }
        due.into_values().flatten().collect()
    }
}

fn purge(view: View, id: TrashId, why: &str) -> Option<(TrashId, Edit)> {
    let edit = trash::purge(view.map, id)?;
    tracing::info!("purging {id} from the trash {why}");
    Some((id, edit))
}
