//! Goes round the volumes, taking and expiring their scheduled snapshots.
//!
//! Invariant: once it has seen a snapshot appear, it takes no other for half a period by its steady clock.
//! So managers that disagree on the date cannot take turns until all the old snapshots have been pushed out.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{LayerId, Time, VolumeId};
use holdfast_wire::catalog::Subject;

use crate::decide::schedules;
use crate::fleet::View;
use crate::mirror::{Edit, VolumeRecord};
use crate::{Config, diagnosis};

const PERIOD: Duration = Duration::from_millis(250);
const LOOKED_AT_ONCE: usize = 1024;
const CHANGED_AT_ONCE: usize = 16;

#[derive(Default)]
pub struct Scheduler {
    look_at: Time,
    next: Option<VolumeId>,
    /// Each volume's latest scheduled snapshot, and when it appeared, if this manager saw that.
    seen: BTreeMap<VolumeId, (Option<LayerId>, Option<Time>)>,
}

enum Due {
    Expiry(Edit),
    Snapshot(Box<VolumeRecord>),
}

impl Scheduler {
    /// Each list is for one swap.
    pub fn plan(&mut self, view: View, config: &Config) -> Vec<Vec<Edit>> {
        if view.now < self.look_at {
            return Vec::new();
        }
        self.look_at = view.now + PERIOD;
        let may_take = diagnosis::etcd_is_crowded(view, config).is_none();
        let mut volumes = view.map.volumes.range(self.next.unwrap_or(VolumeId(0))..);
        let some = volumes.by_ref().take(LOOKED_AT_ONCE);
        let (mut swaps, mut by_project) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for due in
            some.filter_map(|(_, it)| self.plan_for(view, it, may_take)).take(CHANGED_AT_ONCE)
        {
            match due {
                Due::Expiry(edit) => swaps.push(vec![edit]),
                Due::Snapshot(it) => {
                    by_project.entry(it.tenancy.project.clone()).or_default().push(*it)
                }
            }
        }
        swaps
            .extend(by_project.into_values().flat_map(|it| schedules::save_together(view.map, it)));
        self.next = volumes.next().map(|(&id, _)| id);
        if self.next.is_none() {
            self.seen.retain(|id, _| view.map.volumes.contains_key(id));
        }
        swaps
    }

    fn plan_for(&mut self, view: View, volume: &VolumeRecord, may_take: bool) -> Option<Due> {
        let schedule = volume.tenancy.schedules.snapshots?;
        let latest = schedules::taken(volume).next().map(|it| it.top());
        let (known, appeared) = self.seen.entry(volume.spec.id).or_insert((latest, None));
        if latest > *known {
            (*known, *appeared) = (latest, Some(view.now));
        }
        let is_changing = view.map.lock_on(Subject::Volume(volume.spec.id)).is_some();
        // A record that a rebuild missed can come back only if the volume is unchanged.
        let may_be_replaced = !volume.doubts.is_empty() && view.map.awaits_unsurveyed_drives();
        if volume.is_unfinished() || volume.trashed.is_some() || is_changing || may_be_replaced {
            return None;
        }
        let period = Duration::from_secs(schedule.every_seconds.get().into());
        let may_take = may_take && appeared.is_none_or(|at| view.now - at >= period / 2);
        let take = || may_take.then(|| schedules::take_if_due(view, volume, schedule))?;
        let expiry = schedules::expire(view, volume, schedule).map(Due::Expiry);
        expiry.or_else(|| take().map(|it| Due::Snapshot(Box::new(it))))
    }
}
