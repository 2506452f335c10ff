//! A merge that waits at an unreadable block is told in which layers a rewrite hides that block.

use std::collections::BTreeSet;

use holdfast_block::{GroupId, LayerId, VolumeId};
use holdfast_manager::api::VolumeInfo;
use holdfast_map::Endpoint;
use holdfast_wire::control::{Loss, ToManager};

use crate::snapshots::{delete, rollback, run, take};
use crate::world::{World, create};

struct Scene {
    world: World,
    db: VolumeId,
    /// It has a part of both `older` and `db`.
    group: GroupId,
}

impl Scene {
    /// Each volume has the snapshots `a`, `b` and `c`, which end its layers 0, 1 and 2.
    fn new() -> Self {
        let mut world = World::healthy(3, 3, 1);
        let [older, db]: [VolumeInfo; 2] = [("older", 1), ("db", 2)].map(|(name, token)| {
            let volume = world.volume(0, create(name, 1 << 30, token));
            run(&mut world, ["a", "b", "c"].map(|it| take(&format!("{name}@{it}"))));
            volume
        });
        let group = *db.groups.iter().find(|it| older.groups.contains(it)).unwrap();
        Self { world, db: db.id, group }
    }

    /// The merge of layers 0 and 1 of `db` stops at a block of layer 1.
    fn stop_a_merge(&mut self) {
        self.world.script.merges_wait = true;
        run(&mut self.world, [delete("db@a")]);
        self.fail_to_read();
    }

    fn fail_to_read(&mut self) {
        let primary = self.world.groups()[self.group.0 as usize].primary;
        let mut bays = self.world.servers.iter_mut().flat_map(|it| &mut it.bays);
        let bay = bays.find(|it| it.drive == primary).unwrap();
        bay.losses.push(Loss { group: self.group, volume: self.db, block: 0 });
        bay.failed_readers = vec![primary];
    }

    /// The layers that the group is now told to look in for each reader, for the merge of `db`.
    fn covering(&mut self) -> BTreeSet<Vec<u32>> {
        self.world.servers.iter_mut().for_each(|it| it.covers.clear());
        self.world.run(10);
        let covers = self.world.servers.iter().flat_map(|it| &it.covers);
        let ours = covers.filter(|it| it.0 == self.group && it.1.layer_task.volume == self.db);
        let readers = ours.flat_map(|(_, cover)| &cover.readers);
        readers.map(|layers| layers.iter().map(|LayerId(it)| it).collect()).collect()
    }
}

#[test]
fn a_rewrite_covers_a_merge_once_no_snapshot_has_the_old_block() {
    let mut scene = Scene::new();
    scene.stop_a_merge();
    assert_eq!(scene.covering(), [vec![1]].into());
    run(&mut scene.world, [delete("db@b")]);
    assert_eq!(scene.covering(), [vec![1, 2]].into());
}

/// The primary keeps the merge that it began, and ignores a cover for any other.
#[test]
fn a_merge_is_told_of_a_rewrite_once_an_older_volume_has_a_merge_too() {
    let mut scene = Scene::new();
    scene.stop_a_merge();
    run(&mut scene.world, [delete("db@b")]);
    assert_eq!(scene.covering(), [vec![1, 2]].into());
    run(&mut scene.world, [delete("older@a")]);
    assert_eq!(scene.covering(), [vec![1, 2]].into(), "the waiting merge is offered no cover");
}

/// The block is in layer 2 and its rewrite in layer 3. Their snapshots go while another merge is under way.
#[test]
fn a_merge_is_told_of_a_rewrite_in_one_of_its_own_layers() {
    let mut scene = Scene::new();
    scene.stop_a_merge();
    let world = &mut scene.world;
    run(world, [take("db@d"), delete("db@b"), delete("db@c")]);
    let (_, first) = world.servers.iter().find_map(|it| it.covers.first()).unwrap().clone();
    for group in world.groups() {
        let shard = world.servers[group.primary.0 as usize / 256].id;
        let done =
            ToManager::LayerTaskDone { group: group.id, layer_task: first.layer_task.clone() };
        world.tell(0, Endpoint::Shard(shard), done);
    }
    world.run(10);
    let mut merges = world.servers.iter().flat_map(|it| &it.merges);
    assert!(merges.any(|it| (0..=3).all(|layer| it.layers().contains(LayerId(layer)))));
    let covering = scene.covering();
    assert!(scene.world.servers.iter().any(|it| !it.covers.is_empty()));
    assert!(
        covering.len() == 1 && covering.iter().all(|it| it.contains(&3)),
        "the rewrite's layer is not looked in"
    );
}

/// The block has two readers left. `c` has rewritten it in layer 2, and the volume in layer 4.
#[test]
fn a_merge_is_told_of_a_rewrite_in_each_branch_of_a_rollback() {
    let mut scene = Scene::new();
    scene.stop_a_merge();
    run(&mut scene.world, [rollback("db@b", 1), delete("db@b")]);
    let covering = scene.covering();
    assert!(scene.world.servers.iter().any(|it| !it.covers.is_empty()));
    assert_eq!(covering, [vec![1, 2], vec![1, 4]].into());
}
