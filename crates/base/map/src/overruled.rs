//! The drives that an operator has had a group go on without.
//!
//! Invariant: a drive is named here until it is counted again, or an operator gives up what it holds.
//! That outlasts its membership, because it may return long after its copy has been rebuilt. No name makes
//! way for another: a drive that finds its name gone takes that for an operator's word.

use holdfast_block::{DriveId, Version};
use serde::{Deserialize, Serialize};

use crate::GroupRecord;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overruled {
    pub drive: DriveId,
    /// The config that the decision made.
    pub config: u32,
    /// The last write that the group went on with. After an accepted loss, none can be vouched for.
    pub went_on_from: Version,
}

impl Overruled {
    /// In one record. A drive has 24 KB for each route that it saves.
    pub const MOST: usize = 64;
}

impl GroupRecord {
    /// Notes that this record's config goes on without these drives. If there is no room for all their
    /// names, it notes none, and says so by `false`.
    #[must_use]
    pub fn overrule(&mut self, drives: &[DriveId], went_on_from: Version) -> bool {
        let (config, fits) = (self.config, self.overruled.len() + drives.len() <= Overruled::MOST);
        let names = drives.iter().map(|&drive| Overruled { drive, config, went_on_from });
        self.overruled.extend(names.filter(|_| fits));
        fits
    }

    pub fn names_as_overruled(&self, drive: DriveId) -> bool {
        self.overruled.iter().any(|it| it.drive == drive)
    }

    /// Whether the drive holds writes that the group has gone on without. Its `head` is its last, and
    /// it was last whole under the history that began in config `settled_under`.
    ///
    /// Any of them may have been saved. A drive learns that afterwards, and a power cut can come first.
    pub fn has_overruled(&self, drive: DriveId, head: Version, settled_under: u32) -> bool {
        let is_newer =
            |it: &Overruled| head > it.went_on_from && head.config().max(settled_under) < it.config;
        !self.awaits(drive) && self.overruled.iter().any(|it| it.drive == drive && is_newer(it))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::{Epoch, GroupId};

    use super::*;
    use crate::RackId;

    #[test]
    fn later_decisions_push_out_no_name() {
        let mut record =
            GroupRecord::found(GroupId(0), &[998, 999].map(|it| (DriveId(it), RackId(it))));
        let named: Vec<_> = (0..2 * Overruled::MOST as u64)
            .map(DriveId)
            .filter(|&drive| record.overrule(&[drive], Version::ZERO))
            .collect();
        assert!(named.iter().all(|&drive| record.names_as_overruled(drive)));
        assert_eq!((named.len(), record.overruled.len()), (Overruled::MOST, Overruled::MOST));
    }

    #[test]
    fn only_writes_from_before_the_decision_that_the_group_lacks_are_newer() {
        let [a, b, c] = [1, 2, 3].map(DriveId);
        let found = GroupRecord::found(GroupId(0), &[a, b].map(|it| (it, RackId(it.0))));
        let mut record = GroupRecord { config: 5, ..found };
        let version = |config, sequence| Epoch { config, round: 1 }.at(sequence);
        assert!(record.overrule(&[b, c], version(3, 7)));
        assert!(
            record.has_overruled(c, version(3, 8), 1) && record.has_overruled(c, version(4, 1), 1)
        );
        assert!(!record.has_overruled(c, version(3, 7), 1), "the survivor had it all");
        assert!(!record.has_overruled(c, version(5, 1), 1), "it has caught up since");
        assert!(!record.has_overruled(c, version(3, 8), 5), "likewise, in an idle group");
        assert!(!record.has_overruled(b, version(3, 8), 1), "it still votes, and is believed");
    }
}
