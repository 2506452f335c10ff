//! Joint snapshots of which a rebuild finds only some members.
//!
//! Invariant: a member is left out only if another's newest record is from before the snapshot. None takes effect
//! until all are saved, so nobody was told of such a one.

use holdfast_block::VolumeId;

use super::recovery::Recovered;
use crate::decide::layers;
use crate::mirror::{Key, Record, VolumeRecord};

impl Recovered {
    pub(super) fn leave_out_partial_joints(&mut self) {
        let (mut mended, mut losses) = (Vec::new(), Vec::new());
        for volume in self.volumes() {
            let members = &*volume.history.last_joint;
            let own = members.iter().find(|it| it.0 == volume.spec.id);
            let Some(snapshot) = own.and_then(|it| volume.history.snapshot_at(it.1)) else {
                continue;
            };
            let behind = members
                .iter()
                .filter_map(|&(id, top)| self.volume(id).filter(|it| it.spec.layer <= top));
            match behind.map(|it| self.may_lack_a_change_of(it)).min() {
                None => {}
                Some(false) if snapshot.top() >= volume.history.sealed_below => {
                    let mut without = volume.clone();
                    without.history.snapshots.retain(|it| it.top() != snapshot.top());
                    without.history.shape += 1;
                    mended.push(layers::with_tasks(Some(volume), without));
                }
                Some(_) => losses.push(format!(
                    "The snapshot {}@{} was taken together with others, not all of which were found.",
                    volume.own_name(),
                    snapshot.own_name()
                )),
            }
        }
        self.losses.extend(losses);
        let records = mended.into_iter().map(|it| Record::Volume(Box::new(it)));
        self.records.extend(records.map(|it| (it.key(), it)));
    }

    fn volume(&self, id: VolumeId) -> Option<&VolumeRecord> {
        if let Record::Volume(it) = self.records.get(&Key::Volume(id))? { Some(it) } else { None }
    }
}
