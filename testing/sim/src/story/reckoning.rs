//! After a storm among snapshots: all that was begun must finish, and all space must come back.
//!
//! Invariant: space is judged by what the stores hold, not by what the managers believe.

use holdfast_block::VolumeId;
use holdfast_manager::api::{Request, Response, VolumeInfo};

use crate::Failure;
use crate::guest::Backup;
use crate::opened::{Contents, Opened};
use crate::world::{Role, World};

/// All that was sealed, merged into one, and the layer that takes writes.
const LAYERS_WITHOUT_SNAPSHOTS: usize = 2;
/// Room for the records of every volume that a run makes.
const MOST_CATALOG_BLOCKS: usize = 4;

impl World<'_> {
    /// A calm in which every snapshot is read in full too.
    pub(super) fn settle_archive(&mut self) -> Result<(), Failure> {
        self.wait_out_storm()?;
        self.restart_harmed_drives();
        self.mover.rests = true;
        self.await_health()?;
        self.await_moves()?;
        self.insist("a snapshot does not become ready", |world| {
            Ok(world.confirm_snapshots()?.then_some(()))
        })?;
        self.await_layer_tasks()?;
        for snapshot in self.live_snapshots() {
            let host = self.dice.pick(&self.machines_of(Role::Gateway));
            self.back_up(snapshot, host)?;
        }
        self.insist("a backup is not answered", |world| {
            Ok(world.archive.backups.iter().all(Backup::is_idle).then_some(()))
        })?;
        self.calm()
    }

    /// Also checks that exactly the volumes and snapshots that should exist do.
    fn await_layer_tasks(&mut self) -> Result<(), Failure> {
        self.insist("flattening or merging does not finish", |world| {
            let Response::Volumes(volumes) = world.call(Request::List(Default::default()))? else {
                return Err(world.failure("a call got the wrong answer", "to a list".to_owned()));
            };
            let snapshots_of = |name: &str| {
                let all = world.live_snapshots().into_iter();
                all.filter(|&it| world.archive.snapshots[it].name.volume == name).count()
            };
            let disk_of = |listed: &VolumeInfo| {
                world.live_disks().into_iter().find(|&it| world.disks[it].info.id == listed.id)
            };
            let is_known =
                |it: &VolumeInfo| disk_of(it).is_some() && it.snapshots == snapshots_of(&it.name);
            if volumes.len() != world.live_disks().len() || !volumes.iter().all(is_known) {
                return Err(
                    world.failure("a volume or snapshot came or went", format!("{volumes:?}"))
                );
            }
            let is_done = !volumes.iter().any(|it| it.merging || it.flattening);
            Ok(is_done.then_some(()))
        })
    }

    pub(super) fn give_everything_back(&mut self) -> Result<(), Failure> {
        let disks = self.live_disks();
        if self.dice.chance(0.7) && !disks.iter().any(|&disk| self.may_be_damaged(disk)) {
            disks.iter().try_for_each(|&disk| self.flatten(disk).map(drop))?;
            self.await_layer_tasks()?;
            disks.iter().for_each(|&disk| self.disks[disk].ancestors.clear());
            for snapshot in self.live_snapshots() {
                self.delete_snapshot(snapshot)?;
            }
            self.empty_trash()?;
            self.settle_archive()?;
            self.check_layers(&disks)?;
        }
        // A clone's name is later than its parent's, though a rollback may have reordered them.
        let mut disks = disks;
        disks.sort_by_key(|&disk| std::cmp::Reverse(self.disks[disk].info.id));
        disks.into_iter().try_for_each(|disk| self.delete_with_snapshots(disk).map(drop))?;
        self.settle_archive()?;
        self.insist("space does not come back", |world| {
            Ok((0..world.slots.len()).all(|slot| world.holds_only_catalogs(slot)).then_some(()))
        })?;
        self.tally.add("judged", "all-space-came-back", 1);
        Ok(())
    }

    /// The groups' catalogs stay, for they still have the gateways' records.
    fn holds_only_catalogs(&self, slot: usize) -> bool {
        let Some(store) = self.bay_of(slot).and_then(|(shard, bay)| shard.store(bay)) else {
            return true;
        };
        let Ok(mut opened) = Opened::new(&self.slots[slot].drive) else { return false };
        let (mut blocks, mut objects) = (0, 0);
        for group in opened.store.groups() {
            let Ok(contents) = opened.contents(group).map(Contents::into_keys) else {
                return false;
            };
            let all = contents.len();
            let kept = contents.filter(|(object, _)| object.volume == VolumeId::CATALOG).count();
            // Every body that a move leaves is listed as deleted.
            let most = MOST_CATALOG_BLOCKS * (1 + usize::from(self.scenario.has_moves));
            if kept > most || kept < all {
                return false;
            }
            (blocks, objects) = (blocks + kept as u64, objects + u64::from(kept > 0));
        }
        // The count of objects is an estimate, which can miss one that begins a leaf.
        store.space().used == blocks && store.activity().objects <= objects
    }

    fn check_layers(&self, disks: &[usize]) -> Result<(), Failure> {
        let is_live =
            |body| disks.iter().any(|&disk| self.disks[disk].info.id == self.mover.owner_of(body));
        for objects in self.objects_on_drives()? {
            let places = objects.chunk_by(|a, b| (a.volume, a.index) == (b.volume, b.index));
            let mut places = places.filter(|layers| is_live(layers[0].volume));
            if let Some(layers) = places.find(|layers| layers.len() > LAYERS_WITHOUT_SNAPSHOTS) {
                return Err(
                    self.failure("a deleted snapshot's layer remains", format!("{layers:?}"))
                );
            }
        }
        Ok(())
    }
}
