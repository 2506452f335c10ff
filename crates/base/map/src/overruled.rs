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
        let config = self.config;
        self.overruled.extend(drives.map(|drive| Overruled { drive, config, went_on_from }));
        self.overruled.drain(..self.overruled.len().saturating_sub(MOST_OVERRULED));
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
