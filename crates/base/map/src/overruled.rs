//! The drives that an operator has had a group go on without.
//!
//! Invariant: a drive is named here until it is counted again, or an operator gives up what it holds.
//! That outlasts its membership, because it may return long after its copy has been rebuilt.

use holdfast_block::{DriveId, Version};
use serde::{Deserialize, Serialize};

use crate::GroupRecord;

/// Most of these drives never return, so the oldest are forgotten in the end.
const MOST_OVERRULED: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overruled {
    pub drive: DriveId,
    /// The config that the decision made.
    pub config: u32,
    /// The last write that the group went on with. After an accepted loss, none can be vouched for.
    pub went_on_from: Version,
}

impl GroupRecord {
    /// Notes that this record's config goes on without these drives.
    pub fn overrule(&mut self, drives: impl Iterator<Item = DriveId>, went_on_from: Version) {
        self.overrule_by_worth(drives, went_on_from, |_| ());
    }

    /// The same. If some names must be forgotten, those of least `worth` go first: a drive takes that for an
    /// operator's word that it may erase its copy.
    pub fn overrule_by_worth<T: Ord>(
        &mut self,
        drives: impl Iterator<Item = DriveId>,
        went_on_from: Version,
        worth: impl Fn(DriveId) -> T,
    ) {
        let config = self.config;
        self.overruled.extend(drives.map(|drive| Overruled { drive, config, went_on_from }));
        if let Some(surplus @ 1..) = self.overruled.len().checked_sub(MOST_OVERRULED) {
            self.overruled.sort_by_key(|it| worth(it.drive));
            self.overruled.drain(..surplus);
        }
    }

    /// Whether the drive holds writes that the group has gone on without. Its `head` is its last, and
    /// it was last whole under the history that began in config `settled_under`.
    ///
    /// Any of them may have been saved. A drive learns that afterwards, and a power cut can come first.
    pub fn has_overruled(&self, drive: DriveId, head: Version, settled_under: u32) -> bool {
        let is_newer = |it: &Overruled| {
            head > it.went_on_from && head.epoch.config.max(settled_under) < it.config
        };
        !self.awaits(drive) && self.overruled.iter().any(|it| it.drive == drive && is_newer(it))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{Epoch, GroupId};

    use super::*;
    use crate::RackId;

    #[test]
    fn later_decisions_do_not_push_out_the_name_of_a_copy_that_is_left_alone() {
        let mut record =
            GroupRecord::found(GroupId(0), &[98, 99].map(|it| (DriveId(it), RackId(it))));
        for drive in (0..20).map(DriveId) {
            record.overrule_by_worth([drive].into_iter(), Version::ZERO, |it| it == DriveId(0));
        }
        let is_named = |drive| record.overruled.iter().any(|it| it.drive == DriveId(drive));
        assert!(is_named(0) && is_named(19) && record.overruled.len() == MOST_OVERRULED);
    }

    #[test]
    fn only_writes_from_before_the_decision_that_the_group_lacks_are_newer() {
        let [a, b, c] = [1, 2, 3].map(DriveId);
        let found = GroupRecord::found(GroupId(0), &[a, b].map(|it| (it, RackId(it.0))));
        let mut record = GroupRecord { config: 5, ..found };
        let version = |config, sequence| Epoch { config, round: 1 }.at(sequence);
        record.overrule([b, c].into_iter(), version(3, 7));
        assert!(
            record.has_overruled(c, version(3, 8), 1) && record.has_overruled(c, version(4, 1), 1)
        );
        assert!(!record.has_overruled(c, version(3, 7), 1), "the survivor had it all");
        assert!(!record.has_overruled(c, version(5, 1), 1), "it has caught up since");
        assert!(!record.has_overruled(c, version(3, 8), 5), "likewise, in an idle group");
        assert!(!record.has_overruled(b, version(3, 8), 1), "it still votes, and is believed");
    }
}
