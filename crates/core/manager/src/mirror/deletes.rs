//! When a delete is final, and the latest ones, which the map remembers after their groups have erased them.
//!
//! A group's gaps remember a delete for ever, unless the group goes on from a copy that missed it. The
//! lack of a record must not stand in for them, since a restored etcd lacks live volumes too.
//!
//! Invariant: no group erases a volume until every rebuild of the map would find its delete, in the catalogs
//! or posted on the drives. It is listed only after that, so no map that can still be confirmed has it.

use holdfast_block::{GroupId, VolumeId};
use holdfast_format::Since;
use holdfast_wire::catalog::Subject;
use holdfast_wire::control::PostedDeletes;
use serde::{Deserialize, Serialize};

use super::{Birth, Edit, Key, Mirror, Record};
use crate::etcd::Revision;

/// Each delete rewrites one of these.
const SHARES: u32 = 64;
const KEPT_IN_EACH: usize = 256;
/// While their groups have old copies. Even then a share must fit in one transaction.
const MOST_IN_EACH: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deleted {
    pub volume: VolumeId,
    pub groups: Vec<GroupId>,
    pub birth: Since<3, Option<Birth>>,
}

impl Deleted {
    pub fn share_of(volume: VolumeId) -> u8 {
        (volume.number() % SHARES) as u8
    }
}

impl Mirror {
    /// A read quorum of drives has noted the revision.
    pub(super) fn is_delete_final(&self, volume: VolumeId, noted: Revision) -> bool {
        let is_posted = self.posted_deletes.volumes.contains(&volume);
        !self.is_delete_unsaved(volume) || (is_posted && self.modified(Key::PostedDeletes) <= noted)
    }

    fn is_delete_unsaved(&self, volume: VolumeId) -> bool {
        self.purges.contains_key(&volume) && self.intents.contains_key(&Subject::Volume(volume))
    }

    /// For a delete that a read quorum has noted. `None` if there is no need, or no room until another is saved.
    pub fn post_delete(&self, volume: VolumeId) -> Option<Edit> {
        if !self.is_delete_unsaved(volume) || self.posted_deletes.volumes.contains(&volume) {
            return None;
        }
        let mut volumes = self.posted_deletes.volumes.clone();
        volumes.retain(|&it| self.is_delete_unsaved(it));
        volumes.push(volume);
        let posted = PostedDeletes { revision: self.revision, volumes };
        (posted.volumes.len() <= PostedDeletes::MOST)
            .then(|| self.put(Record::PostedDeletes(posted)))
    }

    pub fn deleted_from(&self, group: GroupId) -> impl Iterator<Item = VolumeId> {
        let all = self.deleted.values().flatten();
        all.filter(move |it| it.groups.contains(&group)).map(|it| it.volume)
    }

    pub fn is_listed_as_deleted(&self, volume: VolumeId) -> bool {
        let share = self.deleted.get(&Deleted::share_of(volume));
        share.is_some_and(|all| all.iter().any(|it| it.volume == volume))
    }

    /// A share that has dropped one stays full.
    pub fn may_have_forgotten_a_delete(&self) -> bool {
        self.deleted.values().any(|share| share.len() >= KEPT_IN_EACH)
    }

    /// It changes nothing if the volume is listed already.
    pub fn remember_delete(&self, deleted: Deleted) -> Edit {
        if self.is_listed_as_deleted(deleted.volume) {
            return Edit::default();
        }
        let share = Deleted::share_of(deleted.volume);
        let mut listed = self.deleted.get(&share).cloned().unwrap_or_default();
        let surplus = (listed.len() + 1).saturating_sub(KEPT_IN_EACH);
        let is_settled = |it: &mut Deleted| !it.groups.iter().any(|&it| self.has_an_old_copy(it));
        listed.extract_if(.., is_settled).take(surplus).for_each(drop);
        listed.drain(..(listed.len() + 1).saturating_sub(MOST_IN_EACH));
        listed.push(deleted);
        self.put(Record::Deleted(share, listed))
    }

    fn has_an_old_copy(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|it| {
            it.counted().count() < it.members.len()
                || !it.let_go.is_empty()
                || !it.overruled.is_empty()
        })
    }
}
