//! Guests trim in far more places than they have written, as `mkfs` does on a large volume.
//!
//! Invariant: a trim leaves markers only if it has something to hide, and is never refused on a
//! drive that has room.

use holdfast_checker::Request;

use crate::Failure;
use crate::guest::Workload;
use crate::world::{Role, World};

const REGIONS: u64 = 300;
const SNAPSHOTS: usize = 12;
/// On one drive, after the first rounds of trims. Markers over nothing would make many more.
const MOST_OBJECTS: usize = 600;

impl World<'_> {
    pub(super) fn discard_vastly(&mut self) -> Result<(), Failure> {
        let workload = Workload::vast(&mut self.dice, REGIONS);
        let vast = self.create_volume(workload)?;
        self.write_here_and_there(vast, 10)?;
        let snapshot = self.take_snapshot_of(vast)?;
        self.settle_archive()?;
        for _ in 0..3 {
            let host = self.dice.pick(&self.machines_of(Role::Gateway));
            self.clone_from(snapshot, host)?;
        }
        self.start_storm();
        for _ in 0..3 {
            (vast..self.disks.len()).for_each(|disk| self.trim_everything(disk));
            self.rush(2000)?;
            self.take_snapshot_of(vast)?;
        }
        self.settle_archive()?;
        if !self.may_be_damaged(vast) {
            self.expect_few_objects()?;
        }
        if !self.may_be_damaged(vast) && self.dice.chance(0.5) {
            self.trim_over_many_snapshots(vast)?;
        }
        self.give_everything_back()
    }

    /// Over each new snapshot, every object that was ever written needs another marker.
    fn trim_over_many_snapshots(&mut self, vast: usize) -> Result<(), Failure> {
        self.write_here_and_there(vast, 100)?;
        for _ in 0..SNAPSHOTS {
            self.take_snapshot_of(vast)?;
            self.trim_everything(vast);
            self.rush(1000)?;
            self.quiesce()?;
            self.nemesis.guests_rest = false;
        }
        self.tally.add("judged", "trims-over-many-snapshots", 1);
        self.settle_archive()
    }

    fn expect_few_objects(&mut self) -> Result<(), Failure> {
        match self.objects_on_drives()?.iter().map(Vec::len).max() {
            Some(objects) if objects > MOST_OBJECTS => {
                Err(self.failure("trims leave markers over nothing", format!("{objects} objects")))
            }
            _ => Ok(()),
        }
    }

    fn write_here_and_there(&mut self, disk: usize, count: u64) -> Result<(), Failure> {
        let regions = self.disks[disk].workload.regions().step_by((REGIONS / count) as usize);
        let writes: Vec<_> = regions.map(|extent| Request::Write { extent, fua: true }).collect();
        self.dictate(disk, &writes);
        self.quiesce()?;
        self.nemesis.guests_rest = false;
        Ok(())
    }

    fn trim_everything(&mut self, disk: usize) {
        let regions = self.disks[disk].workload.regions();
        let trims: Vec<_> = regions.map(|extent| Request::Zero { extent, fua: false }).collect();
        self.dictate(disk, &trims);
    }
}
