//! For tests: works the indexes out again from the records alone.
//!
//! Invariant: it shares no state with the indexes that it checks.

use std::collections::BTreeSet;

use super::placements::Placements;
use super::pools::Pools;
use super::served::Served;
use super::{Key, Leftovers, Mirror};

impl Mirror {
    pub fn assert_indexes_are_right(&self) {
        let (mut served, mut placements) = (Served::default(), Placements::default());
        for (&id, volume) in self.volumes.iter() {
            served.enter(volume, self.modified(Key::Volume(id)));
        }
        assert_eq!(*self.served, served);
        for (&id, drive) in self.drives.iter() {
            placements.move_drive(id, None, drive.shard.server);
        }
        self.groups.values().for_each(|group| placements.change_group(None, group));
        assert_eq!(*self.placements, placements);
        for &drive in self.drives.keys() {
            let bytes = self.groups_on(drive).map(|it| self.provisions.of(it));
            assert_eq!(self.provisions.of_drive(drive), bytes.fold(0, u64::saturating_add));
        }
        let mut pools = Pools::default();
        self.drives.iter().for_each(|(&id, it)| pools.move_drive(id, None, *it.pool));
        self.groups.iter().for_each(|(&id, it)| pools.move_group(id, None, *it.pool));
        assert_eq!(*self.pools, pools);
        let irregular = self.groups.values().filter(|it| !self.is_regular(it));
        assert!(self.summaries.irregular().eq(irregular.map(|it| it.id)));
        let unsettled = self.volumes.values().filter(|it| it.history.leftovers != Leftovers::None);
        assert_eq!(self.with_leftovers, BTreeSet::from_iter(unsettled.map(|it| it.spec.id)));
    }
}
