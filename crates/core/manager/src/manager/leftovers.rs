//! Frees what a flattening had copied before it was called off.
//!
//! Invariant: the clone has not read those blocks from its parents since, so they may have rotted there unseen. They
//! are dropped only once every group of every parent has been read in full. A manager that restarts begins that again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::GroupRecord;

use crate::decide::{clones, layers};
use crate::fleet::View;
use crate::mirror::{Edit, Leftovers};

/// Well within the time for which a verification counts.
const PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct LeftoverChecks {
    /// For each clone, its parents' groups that have been read.
    verified: BTreeMap<VolumeId, BTreeSet<GroupId>>,
    look_at: Time,
}

impl LeftoverChecks {
    /// Also gives the groups that are to be verified.
    pub fn plan(&mut self, view: View) -> (Vec<Edit>, Vec<GroupId>) {
        let (mut edits, mut to_verify) = (Vec::new(), Vec::new());
        if view.now < self.look_at {
            return (edits, to_verify);
        }
        self.look_at = view.now + PERIOD;
        let record = |id: &GroupId| view.map.groups.get(id);
        let is_verified =
            |it: &GroupRecord| view.copy_report(it, it.primary).is_some_and(|it| it.is_verified);
        let mut before = std::mem::take(&mut self.verified);
        for clone in
            view.map.volumes.values().filter(|it| it.history.leftovers == Leftovers::Checking)
        {
            // The drop would wait for those, and the reading would grow old.
            if !clone.spec.groups.iter().filter_map(record).all(GroupRecord::may_merge) {
                continue;
            }
            let groups =
                || clone.history.parents.iter().flat_map(|it| &it.groups).filter_map(record);
            let mut verified = before.remove(&clone.spec.id).unwrap_or_default();
            verified.extend(groups().filter(|it| is_verified(it)).map(|it| it.id));
            to_verify.extend(groups().map(|it| it.id).filter(|id| !verified.contains(id)));
            if groups().all(|it| verified.contains(&it.id) && view.is_serving(it)) {
                let mut next = clone.clone();
                next.history.leftovers = match clones::has_sound_parents(view, clone) {
                    true => Leftovers::Dropping,
                    false => Leftovers::Kept,
                };
                edits.push(layers::save(view.map, next));
            }
            self.verified.insert(clone.spec.id, verified);
        }
        (edits, to_verify)
    }
}
