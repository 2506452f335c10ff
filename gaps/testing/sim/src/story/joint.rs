//! One snapshot across the disks of a guest that writes to them in turn, often while faults strike.
//!
//! Invariant: each write is sent only when the one before has been answered, so those snapshots that
//! become ready must together hold the first so many, and no others. Only a write that died unsaved
//! with its guest, so that the volume itself is without it, may be missing among them.

use holdfast_block::BLOCK_BYTES;
use holdfast_checker::{Extent, Request as GuestRequest};
use holdfast_manager::api::{Request, SnapshotName, SnapshotState};

use super::PATIENCE;
use crate::Failure;
use crate::dice::{micros, millis};
use crate::errands::Purpose;
use crate::guest::{Snapshot, Workload};
use crate::world::World;

const BLOCKS: u64 = 100;

impl World<'_> {
    pub(super) fn snapshot_across_disks(&mut self) -> Result<(), Failure> {
        let mut members = Vec::new();
        for _ in 0..self.dice.within(2..=4) {
            let workload = Workload::filler(&mut self.dice, BLOCKS);
            let disk = self.create_volume(workload)?;
            let name =
                SnapshotName { volume: self.disks[disk].info.name.clone(), name: "joint".into() };
            let record = self.disks[disk].history.snapshot_asked(name.to_string());
            self.excuses.note_snapshot(disk, members.len());
            members.push(Snapshot {
                disk,
                record,
                name,
                id: None,
                is_ready: false,
                is_deleted: false,
            });
        }
        self.quiesce()?;
        self.network.lag_per_lane = self.dice.span(millis(1), millis(20));
        let is_stormy = self.dice.chance(0.6);
        if is_stormy {
            self.start_storm();
        }
        let request = Request::CreateJointSnapshot {
            snapshot: members[0].name.clone(),
            with: members[1..].iter().map(|it| it.name.volume.clone()).collect(),
            owners: [].into(),
            token: Some(self.dice.word()),
            unix_time: 0,
        };
        let delay = self.dice.span(millis(1), millis(20));
        let errand = self.send_errand(delay, request.clone(), None, Purpose::Race);
        let writes = self.write_in_turn(&Vec::from_iter(members.iter().map(|it| it.disk)))?;
        self.network.lag_per_lane = Default::default();
        self.call(request)?;
        self.insist("a call is not answered", |world| {
            Ok(world.errands.answers.remove(&errand).map(drop))
        })?;

        for (index, member) in members.into_iter().enumerate() {
            self.calm()?;
            let info = self.insist("a joint snapshot stays pending", |world| {
                let info = world
                    .call_about_snapshot(Request::ShowSnapshot { snapshot: member.name.clone() })?;
                Ok((info.state != SnapshotState::Pending).then_some(info))
            })?;
            self.archive.snapshots.push(Snapshot { id: Some(info.id), ..member });
            if info.state == SnapshotState::Failed {
                if !is_stormy {
                    return Err(self.explain("a joint snapshot failed in peace", String::new()));
                }
                self.tally.add("joint", "failed", 1);
                self.delete_snapshot(index)?;
            }
        }
        self.settle_archive()?;
        self.check_prefix(&writes)?;
        self.give_everything_back()
    }

    /// It stops after a write that may not have succeeded.
    fn write_in_turn(&mut self, disks: &[usize]) -> Result<Vec<(usize, Extent)>, Failure> {
        let (mut writes, length) = (Vec::new(), self.dice.pick(&[512, BLOCK_BYTES as u64]));
        let pause = self.dice.span(micros(1), self.scenario.physics.etcd / 8);
        let write = self.dice.pick(&[GuestRequest::write, GuestRequest::write_fua]);
        for (block, &disk) in (0..BLOCKS).flat_map(|block| disks.iter().map(move |it| (block, it)))
        {
            let region = self.disks[disk].workload.regions().next().expect("it has one");
            let offset = region.offset + block * BLOCK_BYTES as u64;
            let before = self.disks[disk].history.successful_writes();
            writes.push((disk, Extent { offset, length }));
            self.dictate(disk, &[write(offset, length)]);
            self.run_until(PATIENCE, |world| {
                world.guests().all(|it| it.disk != disk || it.is_idle())
            })?;
            if self.disks[disk].history.successful_writes() == before {
                break;
            }
            self.run_for(pause)?;
        }
        Ok(writes)
    }

    fn check_prefix(&mut self, writes: &[(usize, Extent)]) -> Result<(), Failure> {
        let is_held = |&(disk, extent): &(usize, Extent)| {
            let snapshot =
                self.archive.snapshots.iter().find(|it| it.disk == disk && !it.is_deleted)?;
            let history = &self.disks[disk].history;
            let is_held = history.image(snapshot.record).has_data_at(extent.offset)?;
            (is_held || !history.died_unsaved(extent.offset)).then_some(is_held)
        };
        let held = Vec::from_iter(writes.iter().filter_map(is_held));
        if !held.iter().rev().is_sorted() {
            return Err(self.failure("a joint snapshot is of no one instant", format!("{held:?}")));
        }
        self.tally.add("joint", "amid-writes", (held.first() != held.last()).into());
        Ok(())
    }
}
