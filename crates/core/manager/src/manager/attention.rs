//! Which copies a report that has only changes must still be checked for.
//!
//! Invariant: a copy is passed over only if the last check found nothing to do for it, and neither it nor its group has
//! changed since. A whole report is checked whole, so a copy that was passed over wrongly waits ten seconds at most.

use std::collections::BTreeSet;

use holdfast_block::{DriveId, GroupId};
use holdfast_wire::control::{CopyReport, CopyState, DriveReport, DriveState, Headroom};
use rustc_hash::FxHashMap;

use crate::decide::erasure;
use crate::mirror::{Mirror, News};

/// A drive that is not listed needs a check of all its copies.
#[derive(Default)]
pub struct Attention(FxHashMap<DriveId, Focus>);

pub type Focus = BTreeSet<GroupId>;

impl Attention {
    /// `None` stands for all. `changed` are the copies that the report has told of, unless it was whole.
    pub fn take(&mut self, drive: DriveId, changed: Option<&[GroupId]>) -> Option<Focus> {
        let (mut focus, changed) = self.0.remove(&drive).zip(changed)?;
        focus.extend(changed);
        Some(focus)
    }

    /// The report has not been checked, so the next must be for its sake too.
    pub fn put_off(&mut self, drive: DriveId, changed: Option<&[GroupId]>) {
        if let Some(focus) = self.take(drive, changed) {
            self.0.insert(drive, focus);
        }
    }

    /// These copies have been checked. `owed` are the groups for which something has been ordered.
    pub fn keep(
        &mut self,
        map: &Mirror,
        drive: DriveId,
        checked: &[&CopyReport],
        owed: impl Iterator<Item = GroupId>,
    ) {
        let restless = checked.iter().filter(|it| !is_at_rest(map, it)).map(|it| it.group);
        self.0.insert(drive, restless.chain(owed).collect());
    }

    pub fn hear(&mut self, map: &Mirror, news: &News) {
        if news.notices {
            return self.0.clear();
        }
        let stirred = news.stirred.iter().filter_map(|id| map.groups.get(id));
        let stirred = stirred.flat_map(|group| group.drives().map(|drive| (drive, group.id)));
        for (drive, group) in stirred.chain(news.routes.iter().copied()) {
            self.0.entry(drive).and_modify(|focus| _ = focus.insert(group));
        }
    }
}

/// Whether nothing about the drive itself bears on its copies.
pub fn is_ordinary(map: &Mirror, drive: DriveId, bay: &DriveReport) -> bool {
    bay.state == DriveState::Up
        && bay.headroom == Headroom::Enough
        && !bay.full
        && !map.is_noted(drive)
}

fn is_at_rest(map: &Mirror, copy: &CopyReport) -> bool {
    let (id, summary) = (copy.group, map.summary(copy.group));
    let is_idle = match copy.state {
        CopyState::Serving => {
            map.purges_in(id).next().is_none() && map.layer_tasks_in(id).next().is_none()
        }
        CopyState::Following | CopyState::StandingBy => !erasure::tells_of_a_delta(copy),
        _ => false,
    };
    is_idle
        && summary.is_regular
        && summary.freshness == copy.route
        && !copy.is_damaged
        && copy.failed_readers.is_empty()
}
