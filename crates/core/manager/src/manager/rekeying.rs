//! Giving every gateway new permits when their key is retired.
//!
//! Invariant: grants are never signed with a key that their own map has retired. A lane takes only one
//! list for each revision, so it would keep those permits.

use holdfast_block::Time;
use holdfast_map::PermitKey;
use holdfast_wire::notice::Serial;

use super::Manager;
use crate::etcd::Revision;
use crate::mirror::Key;

impl Manager {
    /// For when the manager's credential, or what it knows to be revoked, has changed.
    pub fn handle_permit_key(&mut self, now: Time, key: PermitKey) {
        let before = std::mem::replace(&mut self.key, key).edition();
        self.renew_permits_unless_still_of(now, before);
    }

    pub(super) fn follow_revocations(&mut self, now: Time) {
        self.renew_permits_unless_still_of(now, self.key.edition());
    }

    fn renew_permits_unless_still_of(&mut self, now: Time, edition: Option<u32>) {
        if self.key_edition() != edition {
            for lane in Vec::from_iter(self.fleet.lanes_heard()) {
                self.grant(now, lane, Vec::new());
            }
        }
    }

    /// `None` if this manager lacks the one that is in force.
    pub(super) fn key_edition(&mut self) -> Option<u32> {
        self.key.retire(|serial| self.map.revoked.contains(&Serial(serial)));
        self.key.edition()
    }

    /// A lane whose list is older may have permits of a retired key.
    pub(super) fn rekeyed_at(&self) -> Revision {
        if self.key.edition() == Some(0) { 0 } else { self.map.modified(Key::Revoked) }
    }
}
