//! The few facts about each group that every report is checked against.
//!
//! Invariant: a summary is recomputed whenever its group's record, or a member's, changes. They lie
//! side by side by number, because a large fleet reports a hundred thousand copies a second.

use std::collections::BTreeSet;

use holdfast_block::GroupId;
use holdfast_map::GroupRecord;

use super::Mirror;
use crate::COPIES;
use crate::lending::Lent;

#[derive(Clone, Copy, Default)]
pub struct Summary {
    /// As [`holdfast_map::Route::freshness`]. Zeros for a group that is not in the map.
    pub freshness: (u32, u64),
    /// Three members, all counted, in three racks: nothing is wrong and nothing is going on.
    pub is_regular: bool,
}

#[derive(Clone, Default)]
pub struct Summaries {
    by_number: Lent<Vec<Summary>>,
    irregular: BTreeSet<GroupId>,
}

impl Summaries {
    fn set(&mut self, id: GroupId, summary: Summary) {
        let position = id.0 as usize;
        if position >= self.by_number.len() {
            self.by_number.resize(position + 1, Summary::default());
        }
        self.by_number[position] = summary;
        match summary.is_regular {
            true => self.irregular.remove(&id),
            false => self.irregular.insert(id),
        };
    }

    pub(super) fn irregular(&self) -> impl Iterator<Item = GroupId> {
        self.irregular.iter().copied()
    }
}

impl Mirror {
    pub fn irregular_groups(&self) -> impl Iterator<Item = &GroupRecord> {
        self.summaries.irregular().map(|id| &self.groups[&id])
    }

    pub fn summary(&self, group: GroupId) -> Summary {
        self.summaries.by_number.get(group.0 as usize).copied().unwrap_or_default()
    }

    pub(super) fn summarise(&mut self, id: GroupId) {
        self.news.stirred.insert(id);
        let group = &self.groups[&id];
        // Its drives are fixed within an edition and their `moves` only rise, so the sum does too.
        let drives = group.drives().filter_map(|drive| self.drives.get(&drive));
        let freshness = (group.config, group.sites_revision(drives.map(|it| it.moves).sum()));
        self.summaries.set(id, Summary { freshness, is_regular: self.is_regular(group) });
    }

    pub(super) fn is_regular(&self, group: &GroupRecord) -> bool {
        let [a, b, c] = group.members[..] else { return false };
        let [x, y, z] = [a, b, c].map(|member| member.rack);
        group.members.iter().all(|member| member.rack == self.rack_id(member.drive))
            && group.trusted.is_none()
            && !group.copies_written_off
            && group.tail_given_up_on.is_empty()
            && group.counted().count() == COPIES
            && group.excused.is_empty()
            && x != y
            && y != z
            && x != z
    }
}
