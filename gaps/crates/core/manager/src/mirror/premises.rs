//! The records that a change of a volume rests on, besides the volume's own.
//!
//! Invariant: they follow from the change itself, and every edit is given their guards on its way to etcd. So no
//! decision can forget one.

use std::collections::BTreeSet;

use super::changes::given;
use super::{Edit, Key, Mirror, ProjectRecord, Record, VolumeRecord};
use crate::api::Charge;

impl Mirror {
    /// Those that the edit does not compare already.
    pub(super) fn guard_premises(&self, edit: &Edit) -> Edit {
        let mut keys = BTreeSet::new();
        for write in &edit.0 {
            // A new volume swaps the counter of ids, as every change of a project does.
            if let Key::Volume(id) = write.key
                && let Some(old) = self.volumes.get(&id)
                && let Some(Record::Volume(new)) = self.record_after(write.key, &write.changes)
            {
                keys.extend(premises(old, &new));
            }
        }
        edit.keys().for_each(|key| _ = keys.remove(&key));
        keys.into_iter().map(|key| self.guard(key)).fold(Edit::default(), Edit::and)
    }
}

/// Its project, if that has more to count or to keep, and each gateway that it is given to.
fn premises(old: &VolumeRecord, new: &VolumeRecord) -> Vec<Key> {
    let project = &new.tenancy.project;
    let asks_more = old.tenancy.project != *project
        || new.charge().beyond(old.charge()) != Charge::default()
        || old.trashed.is_some() != new.trashed.is_some();
    let project = asks_more.then(|| Key::Project(ProjectRecord::slot(project)));
    given(new)
        .difference(&given(old))
        .map(|&(gateway, _)| Key::Gateway(gateway))
        .chain(project)
        .collect()
}
