//! Goes round the volumes, taking and expiring their scheduled snapshots.
//!
//! Invariant: once it has seen a snapshot appear, it takes no other for half a period by its steady clock.
//! So managers that disagree on the date cannot take turns until all the old snapshots have been pushed out.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{LayerId, Time, VolumeId};
use holdfast_wire::catalog::Subject;

use crate::decide::{lookup, schedules, sets};
use crate::fleet::View;
use crate::mirror::{Edit, VolumeRecord};
use crate::{Config, diagnosis};

const PERIOD: Duration = Duration::from_millis(250);
const LOOKED_AT_ONCE: usize = 1024;
const CHANGED_AT_ONCE: usize = lookup::MOST_VOLUMES;

#[derive(Default)]
pub struct Scheduler {
    look_at: Time,
    next: Option<VolumeId>,
    /// Each volume's latest scheduled snapshot, and when it appeared, if this manager saw that.
    seen: BTreeMap<VolumeId, (Option<LayerId>, Option<Time>)>,
}

enum Due {
    Expiry(Edit),
    Snapshots(Vec<VolumeRecord>),
}

impl Due {
    fn volumes(&self) -> usize {
        if let Self::Snapshots(set) = self { set.len() } else { 1 }
    }
}

impl Scheduler {
    /// Each list is for one swap.
    pub fn plan(&mut self, view: View, config: &Config) -> Vec<Vec<Edit>> {
        if view.now < self.look_at {
            return Vec::new();
        }
        self.look_at = view.now + PERIOD;
        let may_take = diagnosis::etcd_is_crowded(view, config).is_none();
        let (mut swaps, mut by_project) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let volumes = view.map.volumes.range(self.next.take().unwrap_or(VolumeId(0))..);
        let mut changed = 0;
        for (looked_at, (&id, volume)) in volumes.enumerate() {
            let due = self.plan_for(view, volume, may_take);
            changed += due.as_ref().map_or(0, Due::volumes);
            if looked_at == LOOKED_AT_ONCE || changed > CHANGED_AT_ONCE {
                self.next = Some(id);
                break;
            }
            match due {
                None => {}
                Some(Due::Expiry(edit)) => swaps.push(vec![edit]),
                Some(Due::Snapshots(set)) => {
                    by_project.entry(&volume.tenancy.project).or_default().push(set)
                }
            }
        }
        swaps
            .extend(by_project.into_values().flat_map(|it| schedules::save_together(view.map, it)));
        if self.next.is_none() {
            self.seen.retain(|id, _| view.map.volumes.contains_key(id));
        }
        swaps
    }

    /// A set has its turn with its first member.
    fn plan_for(&mut self, view: View, volume: &VolumeRecord, may_take: bool) -> Option<Due> {
        let schedule = volume.tenancy.schedules.snapshots?;
        let latest = schedules::taken(volume).next().map(|it| it.top());
        let (known, appeared) = self.seen.entry(volume.spec.id).or_insert((latest, None));
        if latest > *known {
            (*known, *appeared) = (latest, Some(view.now));
        }
        let set = sets::members(view.map, volume, sets::Of::Snapshots);
        if set[0].spec.id != volume.spec.id || set.iter().any(|it| must_be_left_alone(view, it)) {
            return None;
        }
        let period = Duration::from_secs(schedule.every_seconds.get().into());
        let may_take = may_take && appeared.is_none_or(|at| view.now - at >= period / 2);
        let take = || may_take.then(|| schedules::take_if_due(view, &set, schedule))?;
        let expiry = schedules::expire(view, &set, schedule).map(Due::Expiry);
        expiry.or_else(|| take().map(Due::Snapshots))
    }
}

fn must_be_left_alone(view: View, volume: &VolumeRecord) -> bool {
    let is_changing = view.map.lock_on(Subject::Volume(volume.spec.id)).is_some();
    // A record that a rebuild missed can come back only if the volume is unchanged.
    let may_be_replaced = !volume.doubts.is_empty() && view.map.awaits_unsurveyed_drives();
    volume.is_unfinished() || volume.trashed.is_some() || is_changing || may_be_replaced
}
