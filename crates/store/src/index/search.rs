//! Finding a group's objects.
//!
//! Invariant: a search may name an object that has nothing new enough, but never misses one.

use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use holdfast_block::{GroupId, ObjectKey, Version};

use super::{Index, Overlay, Scope};
use crate::disk::rows::{GRAVEYARD, Name, Row};

impl Index {
    /// The first `limit` objects after `after` that may hold a block newer than `version`.
    pub fn newer_objects(
        &self,
        group: GroupId,
        after: Option<ObjectKey>,
        version: Version,
        limit: usize,
    ) -> Vec<ObjectKey> {
        let start = match after {
            Some(object) => Excluded(Name { group, object }),
            None => Included(Name::first_in(group)),
        };
        let newer = |(name, newest): (Name, Version)| (newest > version).then_some(name);
        let exists = |name: &Name| self.may_hold(*name);
        let active = patched(&self.active, start, group).filter_map(newer);
        let frozen = patched(&self.frozen, start, group).filter_map(newer);
        let mut names: Vec<Name> = active.filter(exists).take(limit).collect();
        names.extend(frozen.filter(exists).take(limit));
        if !self.hides_saved(group) {
            let saved = self.directory.newer_from(start, version, |name| name.group == group);
            names.extend(saved.map(Row::key).filter(exists).take(limit));
        }
        names.sort_unstable();
        names.dedup();
        names.into_iter().take(limit).map(|name| name.object).collect()
    }

    /// Every group with a head, a note or an object, ascending.
    pub fn groups(&self) -> Vec<GroupId> {
        let mut groups: BTreeSet<GroupId> = self.notes.groups().collect();
        let mut from = GroupId(0);
        while let Some(group) = self.next_group(from) {
            if !groups.contains(&group) && self.has_objects(group) {
                groups.insert(group);
            }
            from = GroupId(group.0 + 1);
        }
        groups.into_iter().collect()
    }

    fn next_group(&self, from: GroupId) -> Option<GroupId> {
        let start = Name::first_in(from);
        let in_overlay = |overlay: &Overlay| overlay.patches.range(start..).next().map(|p| *p.0);
        let saved = self.directory.iter_from(Included(start)).next().map(Row::key);
        let first = [in_overlay(&self.active), in_overlay(&self.frozen), saved];
        first.into_iter().flatten().map(|name| name.group).filter(|g| *g != GRAVEYARD).min()
    }

    fn has_objects(&self, group: GroupId) -> bool {
        let start = Included(Name::first_in(group));
        let saved = self.directory.iter_from(start).map(Row::key);
        let pending =
            patched(&self.active, start, group).chain(patched(&self.frozen, start, group));
        let saved = saved.take_while(|name| name.group == group && !self.hides_saved(group));
        pending.map(|(name, _)| name).chain(saved).any(|name| self.may_hold(name))
    }

    fn hides_saved(&self, group: GroupId) -> bool {
        let dropped = |overlay: &Overlay| overlay.deletions.contains(&Scope::whole(group));
        group == GRAVEYARD || dropped(&self.active) || dropped(&self.frozen)
    }
}

fn patched(
    overlay: &Overlay,
    start: Bound<Name>,
    group: GroupId,
) -> impl Iterator<Item = (Name, Version)> {
    let patches = overlay.patches.range((start, Unbounded));
    patches.take_while(move |(name, _)| name.group == group).map(|(name, p)| (*name, p.newest))
}
