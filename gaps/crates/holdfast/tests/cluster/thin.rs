//! Work on a huge, thin volume finds the little that it holds. Object by object, this would take minutes.

use anyhow::Result;
use holdfast_campaign::{Cluster, shell};
use holdfast_nbd::Command;
use serde_json::Value;

use crate::support::*;

const GIB: usize = 1024 * MIB;
const PLACES: [usize; 4] =
    [32 * MIB, 77 * GIB + 5 * MIB - BLOCK, 300 * GIB + MIB, 500 * GIB - BLOCK];

/// Where the runs of this type begin.
fn map(cluster: &Cluster, name: &str, context: &str, kind: u64) -> Result<Vec<usize>> {
    let uri = cluster.run(&format!("volume uri {name}"))?;
    let map = shell::script(r#"nbdinfo --json --map="$2" "$1""#, [uri.trim(), context])?;
    let runs =
        serde_json::from_str::<Vec<Value>>(&map)?.into_iter().filter(|it| it["type"] == kind);
    Ok(runs.map(|it| it["offset"].as_u64().unwrap() as usize).collect())
}

#[test]
fn a_thin_volume_is_mapped_compared_flattened_and_discarded_by_its_data() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (mut disk, data) = (connect(&cluster.volume("db", "--size 500G")?)?, noise(0, BLOCK));
    for (name, places) in ["old", "new"].into_iter().zip(PLACES.chunks(2)) {
        places.iter().try_for_each(|&at| disk.write(at as u64, data.clone()))?;
        cluster.run(&format!("snapshot create db@{name}"))?;
    }
    drop(disk);
    assert_eq!(map(&cluster, "db@new", "qemu:dirty-bitmap:old", 1)?, PLACES[2..]);
    cluster.run("volume clone db@new clone")?;
    cluster.run("volume clone db@new flat")?;
    cluster.run("volume flatten flat")?;
    for name in ["db", "clone", "flat"] {
        assert_eq!(map(&cluster, name, "base:allocation", 0)?, PLACES, "{name}");
        let mut disk = open(&cluster, name)?;
        PLACES.iter().try_for_each(|&at| expect_at(&mut disk, at, &data))?;
        for at in (0..500 * GIB).step_by(2 * GIB) {
            disk.call(Command::zero(at as u64, 2 << 30, false))?;
        }
        PLACES.iter().try_for_each(|&at| expect_at(&mut disk, at, &[0; BLOCK]))?;
    }
    cluster.finish()
}
