//! Merges and catch-ups that go through many pages of small objects, while the power fails.

use anyhow::Result;
use holdfast_campaign::{Cluster, Role};

use crate::support::{BLOCK, MIB, await_merge, change, expect_at, one_drive_each, open};

const OBJECTS: usize = 600;
const LAYERS: usize = 4;

#[test]
fn every_pair_of_copies_has_the_right_blocks_after_interrupted_merges() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    cluster.volume("db", &format!("--size {OBJECTS}M"))?;
    let (mut disk, mut model) = (open(&cluster, "db")?, vec![0; OBJECTS * MIB]);
    for layer in 1..=LAYERS {
        if layer == LAYERS {
            cluster.kill(&["server3"])?;
        }
        for object in (0..OBJECTS).filter(|it| it % (layer + 1) != 0) {
            let seed = Some((object * LAYERS + layer) as u64).filter(|it| it % 7 != 0);
            change(&mut disk, &mut model, object * MIB + object * layer % 2 * BLOCK, BLOCK, seed)?;
        }
        disk.flush()?;
        cluster.run(&format!("snapshot create db@s{layer}"))?;
    }
    drop(disk);
    for (seed, layer) in (0..).zip([2, 3, 1, 4]) {
        cluster.run(&format!("snapshot delete db@s{layer}"))?;
        cluster.cut_servers(seed)?;
        let is_lit = |name: &str| seed > 0 || name != "server3";
        cluster.start(&cluster.names(|it| it.role == Role::Server && is_lit(&it.name))?)?;
    }
    await_merge(&cluster, "db")?;
    for dark in cluster.having(Role::Server)? {
        cluster.wait_healthy()?;
        cluster.kill(&[&dark])?;
        let mut disk = open(&cluster, "db")?;
        for at in (0..model.len()).step_by(MIB) {
            expect_at(&mut disk, at, &model[at..][..2 * BLOCK])?;
        }
        cluster.start(&[&dark])?;
    }
    cluster.finish()
}
