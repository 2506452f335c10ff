//! Frees what a flattening had copied before it was called off.
//!
//! Invariant: the clone has not read those blocks from its parents since, so they may have rotted there unseen. A group is
//! told to drop its copies only just after the groups that they came from have been read in full, and not much more slowly than
//! the time before. No drop can be undone, so all the parents are read once before the first. A manager that restarts
//! begins its readings again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::GroupRecord;
use holdfast_wire::control::{CopyReport, LayerMerge, LayerTask};

use crate::decide::{affected, clones, layers};
use crate::fleet::View;
use crate::mirror::{Edit, Leftovers, VolumeRecord};
use crate::verifications::LAPSED_AFTER;

/// Well within the time for which a verification counts.
const PERIOD: Duration = Duration::from_millis(500);
/// Time enough for a few of the primary's reports, each of which is answered with the task.
const CLEARED_FOR: Duration = Duration::from_secs(5);
/// A first reading that takes longer is made again.
const QUICK: Duration = Duration::from_secs(10);

/// For each clone as a whole, or for one of its groups.
type Readings = BTreeMap<(VolumeId, Option<GroupId>), Reading>;

#[derive(Default)]
pub struct LeftoverChecks {
    readings: Readings,
    /// Until when each group may be told to drop a clone's copies.
    cleared: BTreeMap<(VolumeId, GroupId), Time>,
    to_verify: Vec<GroupId>,
    look_at: Time,
}

struct Reading {
    /// Its first blocks were read then. A repeat waits until the last verifications have lapsed.
    begins: Time,
    verified: BTreeSet<GroupId>,
    /// How long ago that may be. Large groups never finish together, so each repeat allows for more.
    allowed_age: Duration,
}

impl LeftoverChecks {
    pub fn holds_back(&self, group: GroupId, task: &LayerTask) -> bool {
        drops_copies(task) && !self.cleared.contains_key(&(task.volume, group))
    }

    pub fn expire(&mut self, now: Time) {
        self.cleared.retain(|_, until| now < *until);
    }

    /// Also gives the groups that are to be verified.
    pub fn plan(&mut self, view: View) -> (Vec<Edit>, Vec<GroupId>) {
        if view.now < self.look_at {
            return Default::default();
        }
        self.look_at = view.now + PERIOD;
        let before = &mut std::mem::take(&mut self.readings);
        let clones = view.map.with_leftovers.iter().map(|id| &view.map.volumes[id]);
        let changed = clones.filter_map(|clone| match clone.history.leftovers {
            Leftovers::Checking => self.check(view, clone, before),
            Leftovers::Dropping => self.clear(view, clone, before),
            Leftovers::None | Leftovers::Kept => None,
        });
        let edits = changed.map(|next| layers::save(view.map, next)).collect();
        (edits, std::mem::take(&mut self.to_verify))
    }

    fn check(
        &mut self,
        view: View,
        clone: &VolumeRecord,
        before: &mut Readings,
    ) -> Option<VolumeRecord> {
        if !clone.spec.groups.iter().all(|it| may_merge(view, it)) {
            return None;
        }
        let key = (clone.spec.body_id(), None);
        let sources = view.map.parents_of(clone).into_iter().flat_map(|it| it.groups).collect();
        let mut reading = before.remove(&key).unwrap_or_else(|| Reading::at(view.now));
        let is_read = self.read(view, &mut reading, &sources);
        self.readings.insert(key, reading);
        let mut next = is_read.then(|| clone.clone())?;
        next.history.leftovers = match clones::has_sound_parents(view, clone) {
            true => Leftovers::Dropping,
            false => Leftovers::Kept,
        };
        Some(next)
    }

    /// Gives the clone's next record if no group that is left may drop its copies.
    fn clear(
        &mut self,
        view: View,
        clone: &VolumeRecord,
        before: &mut Readings,
    ) -> Option<VolumeRecord> {
        let left =
            &clone.history.merging.as_ref().filter(|it| drops_copies(&it.layer_task))?.groups;
        let (id, has_suffered) =
            (clone.spec.body_id(), !affected::losses(view.map, clone).is_empty());
        // The verifications of the first reading may still count.
        let begins = before.get(&(id, None)).map_or(view.now, |it| it.begins);
        let mut needed = 0;
        for (stripe, &group) in (0..).zip(&clone.spec.groups).filter(|it| left.contains(it.1)) {
            let sources = sources_of(view.map, clone, stripe);
            if has_suffered
                || sources.iter().any(|it| said(view, it).is_some_and(|it| it.is_damaged))
            {
                self.cleared.remove(&(id, group));
                needed += 1;
            } else if may_merge(view, &group) && !self.cleared.contains_key(&(id, group)) {
                let mut reading = before.remove(&(id, Some(group))).unwrap_or(Reading::at(begins));
                if self.read(view, &mut reading, &sources) && reading.conclude(view.now) {
                    self.cleared.insert((id, group), view.now + CLEARED_FOR);
                }
                self.readings.insert((id, Some(group)), reading);
            }
        }
        let mut next = (needed == left.len()).then(|| clone.clone())?;
        let history = &mut next.history;
        history.end_permits_of_this_shape();
        (history.merging, history.copies_since) = (None, history.shape);
        history.leftovers = if history.flattening { Leftovers::None } else { Leftovers::Kept };
        Some(next)
    }

    /// Says whether all of them have been read, and still serve.
    fn read(&mut self, view: View, reading: &mut Reading, sources: &BTreeSet<GroupId>) -> bool {
        if view.now < reading.begins {
            return false;
        }
        let is_verified = |id: &GroupId| said(view, id).is_some_and(|it| it.is_verified);
        let is_serving = |id| view.map.groups.get(id).is_some_and(|it| view.is_serving(it));
        let verified = &mut reading.verified;
        verified.extend(sources.iter().filter(|it| is_verified(it)));
        self.to_verify.extend(sources.iter().filter(|id| !verified.contains(id)));
        sources.iter().all(|id| verified.contains(id) && is_serving(id))
    }
}

impl Reading {
    fn at(begins: Time) -> Self {
        Self { begins, verified: BTreeSet::new(), allowed_age: QUICK }
    }

    /// Says whether all of it is recent enough. If not, it begins again.
    fn conclude(&mut self, now: Time) -> bool {
        let age = now - self.begins;
        let next = Self { allowed_age: age * 2, ..Self::at(now + LAPSED_AFTER) };
        age <= std::mem::replace(self, next).allowed_age
    }
}

/// The parents' groups that have the objects of one of the clone's.
fn sources_of(map: &crate::mirror::Mirror, clone: &VolumeRecord, stripe: u32) -> BTreeSet<GroupId> {
    let objects = (stripe..).step_by(clone.spec.groups.len());
    (map.parents_of(clone).iter())
        .flat_map(|it| objects.clone().take(it.groups.len()).map(|index| it.group_of(index)))
        .collect()
}

fn drops_copies(task: &LayerTask) -> bool {
    matches!(task.merge, Some(LayerMerge::DropCopies(_)))
}

fn may_merge(view: View, id: &GroupId) -> bool {
    view.map.groups.get(id).is_some_and(GroupRecord::may_merge)
}

fn said<'a>(view: View<'a>, id: &GroupId) -> Option<&'a CopyReport> {
    view.map.groups.get(id).and_then(|it| view.copy_report(it, it.primary))
}
