//! Guests trim in more places than a drive can list, as `mkfs` does on a large volume.
//!
//! Invariant: a trim is refused only if it has something to hide, and then nothing else is.

use holdfast_checker::Request;

use crate::Failure;
use crate::guest::Workload;
use crate::world::{Role, World};

/// These drives list 896 objects, so a few rounds of trims would be too many.
const REGIONS: u64 = 300;
const MOST_SNAPSHOTS: usize = 12;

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
        if !self.may_be_damaged(vast) && self.dice.chance(0.5) {
            self.trim_too_much(vast)?;
        }
        self.give_everything_back()
    }

    /// Over each new snapshot, every object that was ever written needs another marker.
    fn trim_too_much(&mut self, vast: usize) -> Result<(), Failure> {
        self.write_here_and_there(vast, 100)?;
        self.excuses.trims_too_much = Some(vast);
        let mut refused_rounds = 0;
        for _ in 0..MOST_SNAPSHOTS {
            self.take_snapshot_of(vast)?;
            self.trim_everything(vast);
            self.rush(1000)?;
            self.quiesce()?;
            self.nemesis.guests_rest = false;
            refused_rounds += u32::from(self.tally.count("guest-error", "no-space") > 0);
            if refused_rounds == 2 {
                self.tally.add("judged", "others-wrote-beside-refused-trims", 1);
                return self.settle_archive();
            }
        }
        Err(self.explain("no trim is ever refused", String::new()))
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
