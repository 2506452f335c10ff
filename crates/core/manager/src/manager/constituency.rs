//! Whether anything has happened that may call for an election.
//!
//! Invariant: it only puts a look off, by at most [`REST_PER_DRIVE`] for each drive. That covers what it does not
//! watch, such as a drained drive's last copy going, or the end of a grace.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_wire::control::DriveState;

use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{Key, shuffle};

/// Nine seconds for 3,600, and in a small cluster nothing.
const REST_PER_DRIVE: Duration = Duration::from_micros(2500);
/// Longer than a tie must last, and than a replaced drive takes to be believed.
const SETTLES_WITHIN: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Constituency {
    /// A digest of the drives that are up, and the revisions of the records that an election goes by.
    seen: (u64, [Revision; 2]),
    changed_at: Time,
    looked_at: Time,
}

impl Constituency {
    pub fn is_settled(&mut self, view: View) -> bool {
        let bays = view.reports().flat_map(|(_, report)| &report.drives);
        let up = bays.filter(|it| it.state == DriveState::Up).filter_map(|it| it.drive);
        let digest = up.fold(0, |digest, drive| digest ^ shuffle(drive.0, 0));
        let seen = (digest, [Key::Electorate, Key::Notices].map(|it| view.map.modified(it)));
        if std::mem::replace(&mut self.seen, seen) != seen {
            self.changed_at = view.now;
        }
        self.looked_at - self.changed_at >= SETTLES_WITHIN
            && view.now - self.looked_at < REST_PER_DRIVE * view.map.drives.len() as u32
    }

    pub fn note_look(&mut self, now: Time, is_election_due: bool) {
        self.looked_at = now;
        if is_election_due {
            self.changed_at = now;
        }
    }
}
